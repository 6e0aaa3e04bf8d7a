//! The inputs and outputs of the state machine.

use std::sync::Arc;

use pagefork_protocol::{
    cluster::{Assignment, NodeState},
    lookup::TimelineEvent,
    metering::Meters,
    ownership::EndedOwnership,
    quota::UsageCounters,
    record::{IdempotencyKey, Record, RequestId},
    storage::SegmentRecord,
    tenant::Principal,
    tenant_moves::{ReclaimTenant, RestoreDepartedCopy, StoreTenantChunk, TenantMove},
};
use pagefork_types::{CellId, Lsn, NodeId, PartitionId, SegmentKey, TenantId, TenantLocation};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::RulesVersion;

const COMMAND_OVERHEAD_BYTES: usize = 96;
const USAGE_UPDATE_BYTES: usize = 48;
const TRIM_POINT_BYTES: usize = 24;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "nearly every command is a record")]
pub enum Command {
    /// A `Record` of format version 1. Only the replay of an older WAL applies it.
    LegacyRecord(LegacyRecordCommand),
    /// Does nothing. Its entry advances the time, so that deadlines pass in an idle partition.
    AdvanceTime,
    Configure(PartitionSettings),
    TrimBacklog(Vec<TrimPoint>),
    UpdateUsage(Vec<(TenantId, UsageUpdate)>),
    /// Takes the next step in moving a segment's replicas. Ignored unless the segment's placement
    /// still has `epoch`.
    ChangePlacement {
        segment: SegmentKey,
        epoch: u32,
        change: PlacementChange,
    },
    /// Applies to the commands and deadlines that follow. It never lowers the version.
    SetRulesVersion(RulesVersion),
    Record(RecordCommand),
    /// Applies the controller's answer for a deletion that a forced recovery has left unconfirmed.
    /// Ignored unless the tenant still has `directory_version`.
    ResolveDeletion {
        tenant_id: TenantId,
        directory_version: u64,
        is_live: bool,
    },
    /// States that each tenant's records up to the LSN were committed before this command was proposed.
    ConfirmLsns(Vec<(TenantId, Lsn)>),
    MoveTenant(MoveStep),
}

/// The source of a move applies `Freeze`, `Cancel` and `Commit`, and its target `StoreChunk`, `Activate` and `Discard`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MoveStep {
    /// Fails unless the tenant is live, and has not seen the move's epoch or a later one.
    Freeze(TenantMove),
    /// Ends or prevents the moves up to `epoch`, unless one is committed.
    Cancel {
        tenant_id: TenantId,
        epoch: u64,
    },
    /// Replaces the tenant with a tombstone. Fails unless the tenant is frozen for this move.
    Commit(TenantMove),
    StoreChunk(StoreTenantChunk),
    /// An `Activate` without `meters`. Only old logs hold it.
    LegacyActivate {
        tenant_move: TenantMove,
        counters: UsageCounters,
    },
    /// Follows the source's `Cancel`.
    Discard(TenantMove),
    /// Like `SetLocations` without `needs_check`, and does not store `partition_id`. Only old logs hold it.
    CorrectLocations {
        partition_id: PartitionId,
        locations: Vec<(TenantId, TenantLocation)>,
    },
    Reclaim(ReclaimTenant),
    /// Applies the moves that the log of `partition_id`, which is this one, has lost. With `needs_check`, it may
    /// have lost others, and the partition does not serve.
    SetLocations {
        partition_id: PartitionId,
        locations: Vec<(TenantId, TenantLocation)>,
        needs_check: bool,
    },
    /// Drops the backlog up to `durable_lsn` from the copy that a `Commit` has left in the source.
    TrimDepartedCopy {
        tenant_id: TenantId,
        durable_lsn: Lsn,
    },
    /// Ignored unless the tenant's tombstone still has `location`.
    DropDepartedCopy {
        tenant_id: TenantId,
        location: TenantLocation,
    },
    RestoreDepartedCopy(RestoreDepartedCopy),
    /// Follows the source's `Commit`. `counters` and `meters` are the cumulative values at the source's leader.
    Activate {
        tenant_move: TenantMove,
        counters: UsageCounters,
        meters: Meters,
    },
}

/// What the leader has learned about a tenant outside the log. Applying it twice changes nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum UsageUpdate {
    /// Cumulative values.
    Counters(UsageCounters),
    /// The tenant occupied `physical_bytes` when it had written `written_bytes` in total.
    Storage { physical_bytes: u64, written_bytes: u64 },
    /// Cumulative values.
    Meters(Meters),
}

impl UsageUpdate {
    pub(crate) fn raise_counters(&self, counters: &mut UsageCounters, meters: &mut Meters) {
        match self {
            Self::Counters(values) => *counters = counters.combine_with(values, u64::max),
            Self::Meters(values) => *meters = meters.combine_with(values, u64::max),
            Self::Storage { .. } => {}
        }
    }
}

/// Drops a segment's backlog up to `durable_lsn`. Ignored unless its placement still has `epoch`,
/// because the replicas that hold the records may have been removed since.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TrimPoint {
    pub segment: SegmentKey,
    pub epoch: u32,
    pub durable_lsn: Lsn,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PlacementChange {
    /// Adds a replica that receives records, but serves no reads yet.
    AddReplica(NodeId),
    /// Makes `replicas` the only ones. Ignored if records after `durable_lsn`, up to which all of
    /// them are complete, have left the backlog.
    KeepReplicas { replicas: SmallVec<[NodeId; 4]>, durable_lsn: Lsn },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordCommand {
    pub tenant_id: TenantId,
    pub principal: Principal,
    pub request_id: Option<RequestId>,
    pub idempotency_key: Option<IdempotencyKey>,
    pub record: Record,
    /// See `AppendRecord::undelete_lsn`.
    pub undelete_lsn: Option<Lsn>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LegacyRecordCommand {
    tenant_id: TenantId,
    principal: Principal,
    /// The first three fields of a [`RequestId`].
    request_id: Option<(u64, u64, u64)>,
    idempotency_key: Option<IdempotencyKey>,
    record: Record,
}

/// Under [`RulesVersion::Initial`], the generation stays 0 and no timeline has an `undelete_lsn`.
impl From<LegacyRecordCommand> for RecordCommand {
    fn from(command: LegacyRecordCommand) -> Self {
        let LegacyRecordCommand { tenant_id, principal, request_id, idempotency_key, record } =
            command;
        let request_id = request_id.map(|(client_id, sequence_number, acknowledged_below)| {
            RequestId { client_id, sequence_number, acknowledged_below, generation: 0 }
        });
        Self { tenant_id, principal, request_id, idempotency_key, record, undelete_lsn: None }
    }
}

impl Command {
    /// Returns the approximate encoded size.
    pub fn get_size_bytes(&self) -> usize {
        COMMAND_OVERHEAD_BYTES
            + match self {
                Self::Record(RecordCommand { record, .. })
                | Self::LegacyRecord(LegacyRecordCommand { record, .. }) => {
                    let successor_count = record.list_commits().skip(1).count();
                    record.get_inline_page_bytes()
                        + record.get_result_bytes()
                        + successor_count * COMMAND_OVERHEAD_BYTES
                }
                Self::UpdateUsage(updates) => updates.len() * USAGE_UPDATE_BYTES,
                Self::TrimBacklog(points) => points.len() * TRIM_POINT_BYTES,
                Self::ConfirmLsns(lsns) => size_of_val(&**lsns),
                Self::MoveTenant(MoveStep::StoreChunk(chunk)) => chunk.bytes.len(),
                Self::MoveTenant(
                    MoveStep::CorrectLocations { locations, .. }
                    | MoveStep::SetLocations { locations, .. },
                ) => size_of_val(&**locations),
                Self::AdvanceTime
                | Self::MoveTenant(_)
                | Self::SetRulesVersion(_)
                | Self::ResolveDeletion { .. }
                | Self::Configure(_)
                | Self::ChangePlacement { .. } => 0,
            }
    }
}

/// What the catalog needs to know about the cluster. The leader installs it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionSettings {
    /// The version of the cluster map that these settings come from.
    pub map_version: u64,
    /// The partition's cell.
    pub cell_id: CellId,
    /// Sorted by ID. A catalog holds those of other cells only if it needs them.
    pub storage_nodes: Vec<StorageNode>,
    pub storage_replica_count: u32,
    /// The memory for records that storage nodes have not made durable yet.
    pub max_backlog_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageNode {
    pub id: NodeId,
    pub failure_domain: String,
    pub state: NodeState,
    pub assignment: Assignment,
}

/// What applied commands produced, for the leader to pass on.
#[derive(Default)]
pub struct Effects {
    /// Each with the LSN at which it happened.
    pub events: Vec<(TenantId, Lsn, TimelineEvent)>,
    /// Records that entered a backlog, each with the segment's replicas.
    pub segment_records: Vec<(Arc<SegmentRecord>, SmallVec<[NodeId; 4]>)>,
    /// The tenants that were purged, or have moved away.
    pub removed_tenants: Vec<TenantId>,
    /// Whether the log holds pages that the catalog has dropped, and that no later purge here would erase.
    pub needs_erasure: bool,
    pub ended_ownerships: Vec<EndedOwnership>,
}
