//! What the log stores of the writes that [`crate::forwarding`] describes.

use bytes::Bytes;
use pagefork_types::{Lsn, PartitionId};
use serde::{Deserialize, Serialize};

use super::{Commit, RequestId};
use crate::tenant::Principal;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForwardedWriteId {
    /// Only this partition knows of a cancellation, so the write must not be sent to another.
    pub partition_id: PartitionId,
    pub request_id: RequestId,
}

/// The commits of a `Record::CommitGroup`, of which some are forwarded writes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ForwardedGroup {
    pub commits: Vec<(Principal, Commit)>,
    /// In the order of their commits.
    pub results: Vec<ForwardedResult>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ForwardedResult {
    pub commit_index: usize,
    pub write_id: ForwardedWriteId,
    pub result: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinishedWrite {
    /// `None` if the transaction wrote nothing.
    pub commit_lsn: Option<Lsn>,
    pub result: Bytes,
}
