//! The controller's replicated state. It is deterministic, performs no I/O, and clones in O(1).
//!
//! Stored format: the `pagefork_types::codec` encoding of [`Command`] and [`ControllerState`], under
//! the state machine's `FORMAT_VERSION`.

mod audit_log;
mod directory;
mod membership;
mod name_changes;
mod placement;
#[cfg(test)]
mod tests;

pub(crate) use directory::{Directory, DirectoryChange, Operation, RecordResult};
pub(crate) use membership::{ClusterSettings, Membership};
use pagefork_protocol::{
    audit::AppendAuditEvents,
    cluster::{NodeDescriptor, NodeState},
    directory::DirectoryRequestKey,
    keys::ChangeTokenKeys,
};
use pagefork_types::{NodeId, Result, Timestamp};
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
    /// Replaces at most one lost log node in each partition, and one lost controller.
    ReplaceLostReplicas,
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
            Command::ReplaceLostReplicas => self.membership.replace_lost_replicas(self.time),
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
