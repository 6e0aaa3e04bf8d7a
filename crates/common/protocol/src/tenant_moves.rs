//! Moves a tenant from one log partition, the *source*, to another, the *target*.
//! See docs/internals/tenant-moves.md.

use std::collections::BTreeSet;

use bytes::Bytes;
use pagefork_types::{Lsn, PartitionId, Result, TenantId, TenantLocation, TimelineId};
use serde::{Deserialize, Serialize};

use crate::{
    define_request, define_tenant_request,
    directory::{DirectoryEntry, DirectoryRequestKey},
    lookup::LockOwner,
    metering::Meters,
    quota::UsageCounters,
};

/// Asks the controller to move a live tenant. The inner error says why the tenant has stayed in its partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MoveTenant {
    pub request_key: DirectoryRequestKey,
    pub name: String,
    /// The request fails with `PreconditionFailed` if the tenant has another ID.
    pub tenant_id: Option<TenantId>,
    /// `None` selects the least loaded of the other partitions.
    pub partition_id: Option<PartitionId>,
}
define_request!(127, MoveTenant => Result<DirectoryEntry>, needs_ticket = true);

/// Makes the source perform a move. The inner result is final for every copy of the request: `Ok` comes from
/// the target once it serves the tenant, and an error from the source once it has cancelled the move.
/// That error is `PreconditionFailed` if an attempt with a later epoch may succeed, as after a change of leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TransferTenant {
    pub tenant_id: TenantId,
    pub destination: TenantLocation,
}
define_tenant_request!(290, TransferTenant => Result<()>);

/// One attempt of a source's leader to perform a [`TransferTenant`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TenantMove {
    pub tenant_id: TenantId,
    pub destination: TenantLocation,
    pub source_id: PartitionId,
    pub nonce: u64,
}

/// Appends a part of the encoded tenant to the target's log. Idempotent. The request that completes the copy
/// fails unless the copy can be decoded, and every replica of the target has stored it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreTenantChunk {
    pub tenant_move: TenantMove,
    /// The catalog's format version.
    pub format_version: u32,
    pub index: u32,
    pub chunk_count: u32,
    pub bytes: Bytes,
}
define_request!(292, StoreTenantChunk => ());

/// Tells the target that the source has committed the move, so that it need not ask for the [`MoveDecision`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResolveMove(pub TenantMove, pub VolatileTenantState);
define_request!(293, ResolveMove => ());

/// A linearizable read at the source.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetMoveDecision(pub TenantMove);
define_request!(294, GetMoveDecision => (MoveDecision, VolatileTenantState));

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MoveDecision {
    Pending,
    Committed,
    Cancelled,
}

/// What the source's leader has for a tenant outside the catalog.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VolatileTenantState {
    pub lock_holders: Vec<(TimelineId, LockOwner)>,
    pub counters: UsageCounters,
    pub meters: Meters,
    /// The reserved connections, by `ReportUsage::client_id`.
    pub reservations: Vec<(u64, u64)>,
}

/// A linearizable read of the last location that a partition knows for each tenant that has moved. Fails with
/// `Unavailable` while a move between it and `source_id` awaits its decision.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListTenantLocations {
    pub partition_id: PartitionId,
    pub source_id: PartitionId,
}
define_request!(295, ListTenantLocations => Vec<(TenantId, TenantLocation)>);

/// A linearizable read, with one result for each tenant.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetTenantResidences {
    pub partition_id: PartitionId,
    pub tenant_ids: Vec<TenantId>,
}
define_request!(285, GetTenantResidences => Vec<TenantResidence>);

/// What one partition has of a tenant.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TenantResidence {
    /// The last location that the partition knows.
    pub location: TenantLocation,
    /// Whether `location` names the partition, and it holds or has purged the tenant.
    pub is_resident: bool,
    pub has_incoming_copy: bool,
    pub is_purged: bool,
    /// If the partition holds the tenant, the LSN up to which storage nodes have made its records durable.
    pub durable_lsn: Option<Lsn>,
    /// If the partition keeps a copy from the tenant's departure, the epoch of that move.
    pub departed_epoch: Option<u64>,
}

/// Makes the partition of `location` continue a lost tenant from the copy of its departure. Has no effect if the
/// partition knows that location or a later one. Returns the location that it knows afterwards.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RestoreDepartedCopy {
    pub tenant_id: TenantId,
    pub location: TenantLocation,
}
define_request!(299, RestoreDepartedCopy => TenantLocation);

/// A linearizable read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetMoveState {
    pub partition_id: PartitionId,
}
define_request!(286, GetMoveState => MoveState);

/// Shows whether a tenant has entered or left a partition between two reads.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveState {
    /// Increases with each arrival and departure, because a tenant's location only increases.
    pub epoch_sum: u128,
    pub has_incoming_copy: bool,
    /// The partitions of the locations that this one knows.
    pub partition_ids: BTreeSet<PartitionId>,
}

/// Asks the partition of `location` to cede a tenant that it has lost to `holder_id`, which has an earlier copy.
/// The result is `location` if that partition holds or has purged the tenant, and otherwise a later location.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReclaimTenant {
    pub tenant_id: TenantId,
    pub location: TenantLocation,
    pub holder_id: PartitionId,
}
define_request!(298, ReclaimTenant => TenantLocation);

/// A linearizable read at the controller.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListTenantMoves;
define_request!(128, ListTenantMoves => TenantMoveList);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TenantMoveList {
    /// The results of the finished moves.
    pub locations: Vec<(TenantId, TenantLocation)>,
    /// The targets of the moves in progress.
    pub pending_target_ids: Vec<PartitionId>,
    /// Whether the controller may have lost a move.
    pub has_forced_recovery: bool,
}

/// Returns a partition's load since the previous such request to its leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TakePartitionLoad {
    pub partition_id: PartitionId,
}
define_request!(297, TakePartitionLoad => PartitionLoad);

/// Each rate is in records and lookups per second.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartitionLoad {
    pub request_rate: f64,
    /// The busiest of the tenants that a move would pause only briefly, by descending rate.
    pub tenant_rates: Vec<(TenantId, f64)>,
}
