//! The controller's replicated state. It is deterministic, performs no I/O, and clones in O(1).
//!
//! Stored format: the `pagefork_types::codec` encoding of [`Command`] and [`ControllerState`], under
//! the state machine's `FORMAT_VERSION`.

mod audit_log;
mod cells;
mod directory;
mod membership;
mod migration;
mod name_changes;
mod placement;
mod tenant_numbers;
mod tenant_refusals;
#[cfg(test)]
pub(crate) mod tests;

use std::collections::BTreeSet;

use directory::TenantIdConstraints;
use imbl::{OrdMap, Vector};
use pagefork_protocol::{
    audit::AppendAuditEvents,
    cluster::{NodeDescriptor, NodeState, ReadmitPartition},
    cluster_version::RaiseClusterVersion,
    directory::{DirectoryRequestKey, StoreTenantRefusal},
    keys::{ChangeTokenKeys, KeyKind, TokenKey},
    ticket::Ticket,
};
use pagefork_types::{
    BootstrapId, Error, ErrorCode, NodeId, PartitionId, Result, Timestamp, ensure,
};
use serde::{Deserialize, Serialize};

pub(crate) use directory::{
    Directory, DirectoryChange, Operation, PartitionAction, RecordResult, UnlistedTenant,
};
pub(crate) use membership::{ClusterSettings, Membership};
pub(crate) use placement::{
    LogNodeLoad, LogNodeLoads, can_join_replicas, has_domain_excess, is_partition_stable,
};
pub(crate) use tenant_numbers::choose_first_tenant_number;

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
    /// Like `BeginChange`, and may place a tenant on an unfounded partition. Only old logs hold it.
    LegacyBeginChange {
        request_key: DirectoryRequestKey,
        name: String,
        change: DirectoryChange,
    },
    /// Ignored if the operation has already finished.
    FinishChange {
        operation_id: u64,
        result: RecordResult,
    },
    /// Recognizes a repeated rotation only while its key exists. Only old logs hold it.
    LegacyChangeTokenKeys(ChangeTokenKeys),
    AppendAuditEvents(AppendAuditEvents),
    /// Like `BeginChangeInTerm`, and numbers tenants consecutively. Only old logs hold it.
    BeginChange {
        request_key: DirectoryRequestKey,
        name: String,
        change: DirectoryChange,
    },
    /// Applies `command`, unless `ticket` has expired or has a result other than `Unavailable`.
    ApplyOnce {
        ticket: Ticket,
        command: Box<Command>,
    },
    /// Ignored unless the cluster's ID can advance to it.
    SetBootstrapId(BootstrapId),
    MarkFounded(Vec<PartitionId>),
    /// Replaces an unfounded partition that has a failed member with a new partition, if one can be placed.
    ReplacePartition(PartitionId),
    /// Registers a node under the ID that it has in its map, if a forced recovery lost its registration.
    ReadmitNode {
        node_id: NodeId,
        descriptor: NodeDescriptor,
        map_version: u64,
    },
    /// Only old logs hold it with a rotation, which it ignores for as long as a key has its `request_key`.
    ChangeTokenKeys(ChangeTokenKeys),
    /// Applies `command`, unless `request_key` has had a result within [`directory::OUTCOME_RETENTION`].
    ApplyWithKey {
        request_key: u64,
        command: Box<Command>,
    },
    /// Records that the node has stored the cluster's `Upgraded` bootstrap ID.
    MarkUpgraded(NodeId),
    /// Ignored if the tenant is live.
    StoreTenantRefusal(Box<StoreTenantRefusal>),
    /// Fails only with `Unavailable`. Otherwise the directory has, or will have, an outcome for
    /// `request_key`. A leader uses one `min_tenant_number` throughout its term.
    BeginChangeInTerm {
        request_key: DirectoryRequestKey,
        name: String,
        change: DirectoryChange,
        min_tenant_number: u32,
    },
    /// Returns the leader's refusal, which makes it the result of an enclosing `ApplyWithKey`.
    RefuseRequest(Error),
    /// Like `ReplacePartition`, which only old logs hold, and also applies if a member is draining.
    ReplaceBlockedPartition(PartitionId),
    /// Like `SetBootstrapId`, and also salts a new cluster's first admin key.
    FoundCluster(BootstrapId),
    /// Applies a rotation, unless its `request_key` has created a key within [`directory::OUTCOME_RETENTION`].
    RotateTokenKey(ChangeTokenKeys),
    /// Ignored unless a forced recovery may have lost the partition, and enough of its replicas are known.
    ReadmitPartition(ReadmitPartition),
    RelistTenant(Box<UnlistedTenant>),
    /// Gives `request_key` the outcome `error`, unless it has an operation or an outcome.
    RefuseChange {
        request_key: DirectoryRequestKey,
        error: Error,
    },
    RaiseClusterVersion(RaiseClusterVersion),
}

/// A measurement that has changed enough to be published in the map.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum LoadChange {
    Partition {
        partition_id: PartitionId,
        requests_per_second: u32,
    },
    /// Also applies to a log node.
    StorageNode {
        node_id: NodeId,
        is_disk_full: bool,
        offloaded_percent: u8,
    },
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ControllerState {
    time: Timestamp,
    pub membership: Membership,
    pub directory: Directory,
    pub audit_log: audit_log::AuditLog,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    ticket_results: OrdMap<Ticket, Result<()>>,
    /// The keys that rotations have created within [`directory::OUTCOME_RETENTION`], oldest first.
    recent_keys: Vector<TokenKey>,
    pub tenant_refusals: tenant_refusals::TenantRefusals,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<9, _, _>")]
    extensions: pagefork_types::codec::NoExtensions,
}

/// Returns whether the request that created `key` can still be repeated.
fn is_recent(key: &TokenKey, now: Timestamp) -> bool {
    key.created_at.is_some_and(|time| now < time + directory::OUTCOME_RETENTION)
}

impl ControllerState {
    pub fn get_time(&self) -> Timestamp {
        self.time
    }

    /// Returns the replicas of the partition that `ReplacePartition` would create.
    pub fn plan_replacement(
        &self,
        partition_id: PartitionId,
        includes_draining: bool,
    ) -> Option<Vec<NodeId>> {
        let replicas = self.membership.plan_replacement(partition_id, includes_draining);
        replicas.filter(|_| !self.directory.has_used_partition(partition_id))
    }

    pub fn apply_entry(&mut self, time: Timestamp, commands: Vec<Command>) -> Vec<Result<()>> {
        self.time = self.time.max(time);
        self.directory.apply_deadlines(self.membership.get_map(), self.time);
        self.tenant_refusals.remove_expired_keys(self.time);
        while let Some(&(ticket, _)) = self.ticket_results.get_min()
            && ticket.deadline <= self.time
        {
            self.ticket_results.remove(&ticket);
        }
        while let Some(created_at) = self.recent_keys.front().and_then(|key| key.created_at)
            && created_at + directory::OUTCOME_RETENTION <= self.time
        {
            self.recent_keys.pop_front();
        }
        commands.into_iter().map(|command| self.apply_command(command)).collect()
    }

    /// Moves every counter past the values that lost entries may have used. Versions continue from the
    /// time in microseconds, so that two recoveries from the same copy do not share any.
    pub fn skip_lost_identifiers(&mut self, time: Timestamp) {
        self.membership.skip_lost_identifiers(time);
        self.directory.skip_lost_identifiers(time);
    }

    /// Returns the recent or existing key that the rotation with `request_key` created.
    pub fn find_created_key(&self, request_key: u128) -> Option<TokenKey> {
        let mut keys = self.membership.get_map().token_keys.keys.iter().chain(&self.recent_keys);
        keys.find(|key| key.request_key == request_key).cloned()
    }

    /// Returns whether a request with `request_key` is in progress, or has an outcome.
    pub fn is_request_key_used(&self, request_key: u128) -> bool {
        self.directory.is_request_key_used(request_key)
            || self.find_created_key(request_key).is_some_and(|key| is_recent(&key, self.time))
            || self.ticket_results.keys().any(|ticket| ticket.nonce == request_key as u64)
    }

    fn rotate_token_key(&mut self, change: &ChangeTokenKeys) -> Result<()> {
        if let ChangeTokenKeys::Rotate { request_key, .. } = *change {
            self.membership.expire_request_key(request_key, self.time);
        }
        self.change_token_keys(change)
    }

    fn change_token_keys(&mut self, change: &ChangeTokenKeys) -> Result<()> {
        let ChangeTokenKeys::Rotate { request_key, .. } = *change else {
            return self.membership.change_token_keys(change, self.time);
        };
        if self.find_created_key(request_key).is_none() {
            self.membership.change_token_keys(change, self.time)?;
            self.recent_keys.extend(self.find_created_key(request_key));
        }
        Ok(())
    }

    fn begin_change(
        &mut self,
        request_key: DirectoryRequestKey,
        name: String,
        change: DirectoryChange,
        min_number: Option<u32>,
    ) -> Result<()> {
        let Self { directory, membership, time, .. } = self;
        let excluded_partition_ids = &membership.get_map().unfounded_partition_ids;
        let constraints = TenantIdConstraints { excluded_partition_ids, min_number };
        directory.begin_change(request_key, name, change, membership, constraints, *time)
    }

    fn apply_once(&mut self, ticket: Ticket, command: Command) -> Result<()> {
        ensure!(
            ticket.deadline > self.time,
            Unavailable,
            "the request reached the controller {:?} after its deadline",
            self.time.get_duration_since(ticket.deadline)
        );
        if let Some(result) = self.ticket_results.get(&ticket) {
            return result.clone();
        }
        let result = self.apply_command(command);
        if !result.as_ref().is_err_and(|error| error.code == ErrorCode::Unavailable) {
            self.ticket_results.insert(ticket, result.clone());
        }
        result
    }

    fn apply_command(&mut self, command: Command) -> Result<()> {
        match command {
            Command::AdvanceTime => {}
            Command::RefuseRequest(error) => return Err(error),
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
            Command::BeginChange { request_key, name, change } => {
                self.begin_change(request_key, name, change, None)?
            }
            Command::BeginChangeInTerm { request_key, name, change, min_tenant_number } => {
                self.begin_change(request_key, name, change, Some(min_tenant_number))?
            }
            Command::LegacyBeginChange { request_key, name, change } => {
                let Self { directory, membership, time, .. } = self;
                let constraints = TenantIdConstraints {
                    excluded_partition_ids: &BTreeSet::new(),
                    min_number: None,
                };
                directory.begin_change(request_key, name, change, membership, constraints, *time)?
            }
            Command::ChangeTokenKeys(change) => self.change_token_keys(&change)?,
            Command::RotateTokenKey(change) => self.rotate_token_key(&change)?,
            Command::LegacyChangeTokenKeys(change) => {
                self.membership.change_token_keys(&change, self.time)?
            }
            Command::AppendAuditEvents(batch) => self.audit_log.append_events(batch),
            Command::FinishChange { operation_id, result } => {
                self.directory.finish_change(operation_id, result, &mut self.membership, self.time)
            }
            Command::ApplyOnce { ticket, command } => self.apply_once(ticket, *command)?,
            Command::ApplyWithKey { request_key: nonce, command } => {
                let deadline = self.time + directory::OUTCOME_RETENTION;
                let ticket = self.ticket_results.keys().find(|ticket| ticket.nonce == nonce);
                self.apply_once(ticket.copied().unwrap_or(Ticket { deadline, nonce }), *command)?
            }
            Command::SetBootstrapId(bootstrap_id) => {
                self.membership.set_bootstrap_id(bootstrap_id, &[KeyKind::Signing])
            }
            Command::FoundCluster(bootstrap_id) => {
                self.membership.set_bootstrap_id(bootstrap_id, &[KeyKind::Admin, KeyKind::Signing])
            }
            Command::RaiseClusterVersion(request) => self.membership.raise_version(&request)?,
            Command::MarkUpgraded(node_id) => self.membership.mark_upgraded(node_id),
            Command::StoreTenantRefusal(request) => {
                self.tenant_refusals.add_refusal(&request, &self.directory, self.time)?
            }
            Command::MarkFounded(partition_ids) => self.membership.mark_founded(&partition_ids),
            Command::ReplacePartition(partition_id)
            | Command::ReplaceBlockedPartition(partition_id) => {
                let includes_draining = matches!(command, Command::ReplaceBlockedPartition(_));
                if let Some(replicas) = self.plan_replacement(partition_id, includes_draining) {
                    self.membership.replace_partition(partition_id, replicas);
                }
            }
            Command::RelistTenant(tenant) => {
                self.directory.relist_tenant(*tenant, self.membership.get_map())?
            }
            Command::RefuseChange { request_key, error } => {
                self.directory.refuse_change(request_key, error, self.time)
            }
            Command::ReadmitPartition(request) => self.membership.readmit_partition(request),
            Command::ReadmitNode { node_id, descriptor, map_version } => {
                self.membership.readmit_node(node_id, descriptor, map_version)
            }
        }
        Ok(())
    }
}
