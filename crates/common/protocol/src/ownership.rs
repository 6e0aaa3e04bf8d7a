//! Branch ownership: at most one query node runs a PostgreSQL branch.
//!
//! Taking ownership is a commit without pages. It moves the head, so the catalog rejects every later
//! commit of the previous owner. A node may take over once the owner's node lease has expired. That lease
//! only decides when: it is in the memory of the partition's leader, and no read or commit relies on it.

use std::time::Duration;

use pagefork_types::{Lsn, NodeId, PartitionId, TenantId, TimelineId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{
    define_request, define_tenant_request,
    instances::InstanceSettings,
    lookup::SnapshotInfo,
    passwords::ProtectionEpoch,
    record::{AppendRecord, AppendResponse},
    tenant::Principal,
};

/// A query node's lease expires once another node has renewed its own for this long, and it has not.
pub const NODE_LEASE_DURATION: Duration = Duration::from_secs(3);
pub const NODE_LEASE_RENEWAL_INTERVAL: Duration = Duration::from_millis(250);
/// A node whose renewals are further apart has been paused or cut off, or the log or storage has failed.
pub const MAX_RENEWAL_GAP: Duration = Duration::from_millis(1500);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BranchOwner {
    /// The query node's RPC address.
    pub address: String,
    /// The LSN at which it took ownership.
    pub epoch: Lsn,
}

/// A linearizable lookup. Requires read access.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindOwner {
    pub tenant_id: TenantId,
    pub principal: Principal,
    pub branch: String,
}
define_tenant_request!(270, FindOwner => OwnerInfo);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OwnerInfo {
    pub branch_name: String,
    /// The branch's head.
    pub snapshot: SnapshotInfo,
    pub owner: Option<BranchOwner>,
    /// `Expired` if there is no owner.
    pub owner_lease: NodeLeaseState,
    /// Whether the branch has had a TTL since its creation.
    pub is_throwaway: bool,
    pub instance_settings: InstanceSettings,
    /// A reset, an undelete and a restore keep it.
    pub branch_created_at: Timestamp,
    /// For a restored tenant, the time of the restore.
    pub tenant_created_at: Timestamp,
    /// `None` until the partition has rules that record epochs.
    pub protection_epoch: Option<ProtectionEpoch>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeLeaseState {
    /// It was renewed within [`MAX_RENEWAL_GAP`].
    Current,
    /// The node has probably failed, but keeps its branches.
    Overdue,
    Expired,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnershipClaim {
    pub tenant_id: TenantId,
    pub timeline_id: TimelineId,
    pub epoch: Lsn,
}

/// Appends a `Record::AcquireOwnership`. Fails with `HeadMoved` if another node owns the branch, and its lease
/// has not expired.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TakeOwnership {
    pub append: AppendRecord,
}
define_tenant_request!(273, TakeOwnership => AppendResponse, append.tenant_id);

/// Renews a query node's one lease for all its branches in a partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RenewNodeLease {
    pub partition_id: PartitionId,
    pub address: String,
    pub condition: NodeCondition,
    pub replicas: ReplicaReport,
    pub watched_addresses: Vec<String>,
    /// The owners to which this node has failed to forward a login since its previous renewal.
    pub unreachable_addresses: Vec<String>,
    /// From the previous response.
    pub cursor: Option<OwnershipCursor>,
    /// Fills a whole packet, so that a link that drops the packets of commits also drops renewals.
    pub padding: String,
}
define_request!(272, RenewNodeLease => NodeLeaseResponse);

/// Tells the leader that a follower has received a [`RenewNodeLease`]. A query node sends copies to the followers
/// while the leader is late, so its lease depends on no single connection. It expires no other lease.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ForwardRenewal {
    pub partition_id: PartitionId,
    pub address: String,
    /// From the renewal's [`ReplicaReport`].
    pub silent_replica_ids: Vec<NodeId>,
}
define_request!(279, ForwardRenewal => ());

/// The results of a query node's last pings to single storage nodes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReplicaReport {
    /// The silent replicas of a segment whose read has failed. The lease is not renewed while another query
    /// node reaches one of them.
    pub silent_ids: Vec<NodeId>,
    /// The responding nodes among the last response's `suspected_replica_ids`.
    pub reached_ids: Vec<NodeId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeLeaseResponse {
    /// Those of `watched_addresses` whose leases have expired.
    pub expired_addresses: Vec<String>,
    /// The storage nodes that a query node has recently reported as silent.
    pub suspected_replica_ids: Vec<NodeId>,
    /// Whether the sender has recently been in another node's `unreachable_addresses`.
    pub is_reported_unreachable: bool,
    /// What has ended since the request's `cursor`. With `None` the leader does not know, and any ownership
    /// may have ended.
    pub ended_ownerships: Option<Vec<EndedOwnership>>,
    pub cursor: OwnershipCursor,
}

/// A deletion, expiry, reset or takeover of an owned timeline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EndedOwnership {
    pub tenant_id: TenantId,
    /// `None` stands for all of the tenant's timelines.
    pub timeline_id: Option<TimelineId>,
}

/// A position in the sequence of ownerships that have ended during one leader's term.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OwnershipCursor {
    pub term_nonce: u64,
    pub ended_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeCondition {
    /// The node reaches no storage, or accepts no connections. The lease is not renewed.
    CannotServe,
    /// The node has recently reached the log or storage again. Other nodes may still be reconnecting, so
    /// this renewal expires no lease.
    Recovering,
    Healthy,
}
