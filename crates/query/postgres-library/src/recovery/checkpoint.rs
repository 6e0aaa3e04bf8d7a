//! Makes the startup process take the checkpoint that ends a recovery itself, as it does in single-user mode. It has the
//! files open and the buffers mapped. The checkpointer has neither, and if it has not started yet, a request waits 100 ms.

use crate::bindings::*;

/// Precedes the replay, so that the checkpoint finds the process's own requests to sync or remove a file.
pub unsafe fn collect_sync_requests() {
    IsUnderPostmaster = false;
    InitSync();
    IsUnderPostmaster = true;
}

/// Follows the replay. In the rest of this process, only `RequestCheckpoint` depends on the variable.
pub unsafe fn bypass_checkpointer() {
    IsPostmasterEnvironment = false;
}
