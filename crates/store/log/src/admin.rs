//! Requests for tests, benchmarks and operators.

use pagefork_protocol::define_request;
use pagefork_types::PartitionId;
use serde::{Deserialize, Serialize};

/// Answered by the partition's leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetPartitionStatistics {
    pub partition_id: PartitionId,
}
define_request!(230, GetPartitionStatistics => PartitionStatistics);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartitionStatistics {
    /// The records that storage nodes have not made durable yet.
    pub backlog_bytes: u64,
    /// The encoded size of the catalog, backlog included.
    pub snapshot_bytes: u64,
}
