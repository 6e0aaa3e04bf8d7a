//! Serves the requests in each instance's shared memory. `pagefork-instance-memory` has the protocol.
//!
//! Invariant: the node trusts nothing in that memory. It copies a request before it checks it, and a request
//! names only paths and the handles that its instance has opened.

mod calls;
mod channel;
mod doorbell_threads;
mod open_files;
mod operations;
mod paths;
mod preloading;
mod queued_writes;
mod recording;

pub(crate) use self::{channel::ChannelTable, doorbell_threads::start_doorbell_threads};
pub(crate) use paths::VolumePath;
