//! The one message that carries a query node's records, lookups and ownership checks to a leader.

use std::time::Duration;

use pagefork_types::{PartitionId, Result};
use serde::{Deserialize, Serialize};

use crate::{
    confirmation::Confirmation,
    define_request,
    lookup::{LockAndAppend, OpenSnapshot, SnapshotResponse},
    ownership::OwnershipClaim,
    record::{AppendRecord, AppendResponse},
};

/// The leader appends the records, and then answers the reads at one state of its catalog.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartitionBatch {
    pub partition_id: PartitionId,
    /// A random ID of the sending process.
    pub sender_id: u64,
    /// A record that would delay the others fails with `Unavailable`, and must be sent by itself.
    pub appends: Vec<Append>,
    pub reads: Option<BatchReads>,
}
define_request!(209, PartitionBatch => BatchResponse);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Append {
    Record(AppendRecord),
    WithLock(LockAndAppend),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BatchReads {
    /// Lookups of heads. A lock that is not free fails with `LockTimeout` at once.
    pub lookups: Vec<OpenSnapshot>,
    /// A claim is valid if its timeline is a live branch that is owned with its epoch.
    pub claims: Vec<OwnershipClaim>,
    /// The replicas that the client asks for their terms meanwhile.
    pub confirmation_ids: Vec<u64>,
    /// Set while the client has several unanswered batches. The leader then omits the events that it has
    /// sent in response to those.
    pub omits_sent_events: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BatchResponse {
    pub appends: Vec<Result<AppendResponse>>,
    /// `None` if there were no reads, or if they must be sent again without the records.
    pub reads: Option<ReadResults>,
    /// The leader's time for the batch, which the sender subtracts from its round trip.
    pub duration: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadResults {
    pub lookups: Vec<SnapshotResponse>,
    /// The only error is `TenantMoved`.
    pub claims: Vec<Result<bool>>,
    /// `None` if a record of the batch was committed. Its entry follows every change that was acknowledged
    /// before the batch arrived, and the reads have seen that entry.
    pub confirmation: Option<Confirmation>,
}

impl Append {
    pub fn get_record(&self) -> &AppendRecord {
        let (Self::Record(append) | Self::WithLock(LockAndAppend { append, .. })) = self;
        append
    }

    pub fn get_record_mut(&mut self) -> &mut AppendRecord {
        let (Self::Record(append) | Self::WithLock(LockAndAppend { append, .. })) = self;
        append
    }
}
