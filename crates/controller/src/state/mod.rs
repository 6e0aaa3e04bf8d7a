//! The controller's replicated state. It is deterministic, performs no I/O, and clones in O(1).
//!
//! Stored format: the `pagefork_types::codec` encoding of [`Command`] and [`ControllerState`], under
//! the state machine's `FORMAT_VERSION`.

mod audit_log;
mod cells;
mod directory;
mod membership;
mod name_changes;
mod placement;
#[cfg(test)]
pub(crate) mod tests;

pub(crate) use directory::{Directory, DirectoryChange, Operation, RecordResult};
pub(crate) use membership::{ClusterSettings, Membership};
use pagefork_protocol::{
    audit::AppendAuditEvents,
    cluster::{NodeDescriptor, NodeState},
    directory::DirectoryRequestKey,
    keys::ChangeTokenKeys,
};
use pagefork_types::{NodeId, PartitionId, Result, Timestamp};
pub(crate) use placement::{LogNodeLoads, can_join_replicas, has_domain_excess};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    /// Only applies the deadlines that have passed, as every entry does.
    AdvanceTime,
    /// Ignored unless it is the first.
    InitializeCluster(ClusterSettings),
    /// Adds or updates a node, and marks it healthy.
    RegisterNode(NodeDescriptor),
    /// Applies to healthy nodes.
    MarkUnreachable(Vec<NodeId>),
    /// Applies to unreachable nodes.
    MarkLost(Vec<NodeId>),
    /// Removes one lost controller from the group, if another has taken its place.
    RemoveReplacedController,
    SetDraining {
        node_id: NodeId,
        is_draining: bool,
    },
    /// Fails unless the node's entry in the map still has `version`.
    RemoveNode {
        node_id: NodeId,
        version: u64,
    },
    /// Ignored unless the partition's entry in the map still has `version`.
    SetReplicas {
        partition_id: PartitionId,
        version: u64,
        replicas: Vec<NodeId>,
    },
    ChangeLoad(LoadChange),
    /// Fails only with `Unavailable`. Otherwise the directory has, or will have, an outcome for
    /// `request_key`.
    BeginChange {
        request_key: DirectoryRequestKey,
        name: String,
        change: DirectoryChange,
    },
    /// Ignored if the operation has already finished.
    FinishChange {
        operation_id: u64,
        result: RecordResult,
    },
    ChangeTokenKeys(ChangeTokenKeys),
    AppendAuditEvents(AppendAuditEvents),
}

/// A measurement that has changed enough to be published in the map.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum LoadChange {
    Partition { partition_id: PartitionId, requests_per_second: u32 },
    StorageNode { node_id: NodeId, is_disk_full: bool, offloaded_percent: u8 },
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ControllerState {
    time: Timestamp,
    pub membership: Membership,
    pub directory: Directory,
    pub audit_log: audit_log::AuditLog,
}

impl ControllerState {
    pub fn apply_entry(&mut self, time: Timestamp, commands: Vec<Command>) -> Vec<Result<()>> {
        self.time = self.time.max(time);
        self.directory.apply_deadlines(self.time);
        commands.into_iter().map(|command| self.apply_command(command)).collect()
    }

    /// Moves every counter past the values that lost entries may have used. Versions continue from the
    /// time in microseconds, so that two recoveries from the same copy do not share any.
    pub fn skip_lost_identifiers(&mut self, time: Timestamp) {
        self.membership.skip_lost_identifiers(time);
        self.directory.skip_lost_identifiers(time);
    }

    fn apply_command(&mut self, command: Command) -> Result<()> {
        match command {
            Command::AdvanceTime => {}
            Command::InitializeCluster(settings) => self.membership.initialize_cluster(settings),
            Command::RegisterNode(descriptor) => self.membership.register_node(descriptor)?,
            Command::MarkUnreachable(node_ids) => {
                self.membership.change_states(&node_ids, NodeState::Healthy, NodeState::Unreachable)
            }
            Command::MarkLost(node_ids) => {
                self.membership.change_states(&node_ids, NodeState::Unreachable, NodeState::Lost)
            }
            Command::RemoveReplacedController => self.membership.remove_replaced_controller(),
            Command::SetDraining { node_id, is_draining } => {
                self.membership.set_draining(node_id, is_draining)?
            }
            Command::RemoveNode { node_id, version } => {
                self.membership.remove_node(node_id, version)?
            }
            Command::SetReplicas { partition_id, version, replicas } => {
                self.membership.set_replicas(partition_id, version, replicas)
            }
            Command::ChangeLoad(change) => self.membership.apply_load_change(change),
            Command::BeginChange { request_key, name, change } => self.directory.begin_change(
                request_key,
                name,
                change,
                &self.membership,
                self.time,
            )?,
            Command::ChangeTokenKeys(change) => {
                self.membership.change_token_keys(&change, self.time)?
            }
            Command::AppendAuditEvents(batch) => self.audit_log.append_events(batch),
            Command::FinishChange { operation_id, result } => {
                self.directory.finish_change(operation_id, result, self.time)
            }
        }
        Ok(())
    }
}
