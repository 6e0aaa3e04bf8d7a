use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// The answering query node's copy of the cluster map, and what the leaders report.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ClusterStatus {
    /// Increases with every change.
    pub version: u64,
    /// `problems` is empty.
    pub healthy: bool,
    /// The nodes without heartbeats that are not draining, and what lacks a replica or a leader.
    pub problems: Vec<String>,
    /// The segments and partitions whose replicas are moving, or waiting to.
    pub moving_count: u64,
    pub storage_replica_count: u32,
    pub nodes: Vec<Node>,
    pub partitions: Vec<Partition>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Node {
    pub id: u32,
    /// `controller`, `log`, `storage` or `query`.
    pub role: String,
    /// `healthy`, `unreachable` or `lost`. While the controller has no leader, `healthy` means that
    /// the node answered this query node just now.
    pub state: String,
    pub address: String,
    pub failure_domain: String,
    /// A query node's base URL.
    pub url: Option<String>,
    /// The cell of a storage or query node.
    pub cell: Option<u32>,
    pub draining: bool,
    /// A storage node that takes no new segments while others have space.
    pub disk_full: bool,
    /// The share of a storage node's segments that was moved away because of its load or disk use.
    pub offloaded_percent: u8,
    /// The segments, partitions or controller groups of which it holds a replica.
    pub replica_count: u64,
    /// Everything stays readable and writable if this node, and no other, stops now.
    pub safe_to_stop: bool,
    /// Why `safe_to_stop` is false.
    pub stop_blocker: Option<String>,
    /// Why the node cannot be removed now.
    pub removal_blocker: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Partition {
    pub id: u32,
    /// The IDs of its log nodes. The first is the preferred leader. A move lists one more.
    pub replicas: Vec<u32>,
    /// The replicas that vote and have caught up. `null` if the partition's leader did not respond.
    pub ready_replica_count: Option<u32>,
    pub cell: u32,
    /// Its recent load, to within a factor of two. Zero if it is light.
    pub requests_per_second: u32,
    /// The segments of its tenants. `null` if the partition's leader did not respond.
    pub segment_count: Option<u64>,
    /// The segments that have a replica on a node that does not respond, or one that awaits a copy.
    pub degraded_segment_count: Option<u64>,
}

/// A drain that has begun.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeDrain {
    pub id: u32,
    /// A status of at least this `version` shows the drain.
    pub version: u64,
}

impl ClusterStatus {
    /// Returns the number of segments without a full set of replicas, if every partition responded.
    pub fn count_degraded_segments(&self) -> Option<u64> {
        self.partitions.iter().map(|partition| partition.degraded_segment_count).sum()
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct VerifyOptions {
    /// The `next_cursor` of the previous response.
    pub cursor: Option<String>,
}

/// The result of verifying some segments. All are verified once `next_cursor` is `null`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Verification {
    pub segment_count: u64,
    /// The positions, summed over segments, at which at least two replicas were compared.
    pub compared_position_count: u64,
    pub problems: Vec<ReplicaProblem>,
    pub next_cursor: Option<String>,
}

impl Verification {
    /// Adds the result of the segments that follow.
    pub fn append_page(&mut self, page: Self) {
        self.segment_count += page.segment_count;
        self.compared_position_count += page.compared_position_count;
        self.problems.extend(page.problems);
        self.next_cursor = page.next_cursor;
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReplicaProblem {
    pub kind: ProblemKind,
    pub tenant_id: u64,
    pub segment_index: u32,
    pub node_id: u32,
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ProblemKind {
    /// The replica's pages differ from the majority's, or there is no majority.
    Mismatch,
    /// A block or page does not match its checksum.
    Corrupt,
    /// The replica is unreachable, missing or behind the log.
    Incomplete,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ClusterReleases {
    /// Selects the messages and the stored formats. Finalizing an upgrade raises it.
    pub cluster_version: u32,
    pub nodes: Vec<NodeRelease>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeRelease {
    pub id: u32,
    pub role: String,
    pub address: String,
    /// As `pagefork --version` prints it. `null` if the node does not respond.
    pub release: Option<String>,
    /// The newest cluster version that the release supports.
    pub max_cluster_version: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FinalizedUpgrade {
    pub cluster_version: u32,
}
