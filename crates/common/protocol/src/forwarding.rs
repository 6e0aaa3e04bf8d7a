//! Forwarded writes. One query node, the *committer*, runs the short transactions of a branch that several nodes
//! write, so that they share its group commits.
//!
//! Invariants:
//! - The committer has no authority. Any node may still write the branch, and `Commit::base_lsn` fences them all.
//! - The forwarding node names each write with a [`RequestId`] of its own. The catalog stores one outcome for that ID:
//!   the commit with its result, or else a cancellation. So that node never needs the committer's reply.

use std::time::Duration;

use bytes::Bytes;
use pagefork_types::{NodeId, TenantId, TimelineId};
use serde::{Deserialize, Serialize};

use crate::{
    define_request, define_tenant_request,
    record::{FinishedWrite, ForwardedWriteId, RequestId},
    tenant::Principal,
};

/// A longer request would delay the others on its connection.
pub const MAX_FORWARDED_REQUEST_BYTES: usize = 64 << 10;
pub const MAX_FORWARDED_RESULT_BYTES: usize = 4 << 10;
/// A branch has no committer once that node has been inactive for this long.
pub const COMMITTER_EXPIRY: Duration = Duration::from_secs(2);
/// A committer that has been inactive for this long is replaced if a write waits for it.
pub const COMMITTER_TIMEOUT: Duration = Duration::from_millis(200);

/// Asks the committer to run a transaction. After any error but `Unavailable`, it may be applied.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ForwardWrite {
    pub id: ForwardedWriteId,
    pub sender_id: NodeId,
    pub tenant_id: TenantId,
    pub principal: Principal,
    pub branch: String,
    /// Only the engine decodes this and the result.
    pub transaction: Bytes,
}
define_request!(470, ForwardWrite => ForwardedReply);

/// After any reply but `Finished`, the transaction is not applied, and never will be.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ForwardedReply {
    Finished(FinishedWrite),
    /// This other node is the committer now.
    Redirected(NodeId),
    /// The sender should become the committer.
    HandedOver,
    /// The sender must run this transaction itself.
    Refused,
}

/// Ends the committer's work on a write, whose commit would fail its successors after `Record::CancelForwardedWrite`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StopForwardedWrite(pub RequestId);
define_request!(471, StopForwardedWrite => ());

/// Shows that both nodes run. The sender repeats it while a write waits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbeCommitter {
    pub sender_id: NodeId,
}
define_request!(472, ProbeCommitter => ());

/// Makes `node_id` the timeline's committer, if that is `previous_id` or none. Returns the committer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplaceCommitter {
    pub tenant_id: TenantId,
    pub timeline_id: TimelineId,
    pub previous_id: NodeId,
    pub node_id: NodeId,
    /// Whether to replace `previous_id` even if it has been active within [`COMMITTER_TIMEOUT`].
    pub is_forced: bool,
}
define_tenant_request!(260, ReplaceCommitter => NodeId);
