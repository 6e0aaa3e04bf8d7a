//! The tenant directory.
//!
//! A change takes two commands. `begin_change` validates it and stores an [`Operation`] with the
//! record for the tenant's log partition. `finish_change` stores the partition's answer, and only
//! then does the change become visible here.
//!
//! Invariants:
//! - A name has at most one operation in progress, so a tenant's records reach its partition in the
//!   order of their `directory_version`, apart from duplicates, which the partition ignores.
//! - A live entry always refers to a tenant that its partition has created.
//! - A tenant ID is never reused, and keeps its name for life, unless `relisting` finds that name in use.
//! - A request key has one outcome, success or error, for [`OUTCOME_RETENTION`]. That covers a client's
//!   retries, each of which has a ticket of its own.

mod relisting;

use std::{collections::BTreeSet, ops::Bound, time::Duration};

use imbl::{OrdMap, OrdSet};
use pagefork_protocol::{
    cluster::ClusterMap,
    directory::{DirectoryEntry, DirectoryRequestKey, ListTenants, check_tenant_id},
    record::Record,
    tenant::{Engine, TenantSettings},
};
use pagefork_types::{
    Error, ErrorCode, PartitionId, Result, TenantId, TenantLayout, TenantLocation, Timestamp,
    ensure, error,
};
use serde::{Deserialize, Serialize};

pub(crate) use self::relisting::UnlistedTenant;
use super::{
    Membership,
    name_changes::NameChanges,
    placement::{choose_move_target, choose_partition},
    tenant_numbers::TenantNumbers,
};

pub(super) const OUTCOME_RETENTION: Duration = Duration::from_secs(10 * 60);
/// A mirror that is disconnected for longer keeps a stale entry, which the tenant's partition rejects.
pub(super) const REMOVAL_RETENTION: Duration = Duration::from_secs(60 * 60);
const MAX_OPERATIONS: usize = 4096;
const MAX_DEADLINES_PER_ENTRY: usize = 4096;
const MAX_LISTED_TENANTS: usize = 10_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum DirectoryChange {
    Create {
        engine: Engine,
        layout: TenantLayout,
        settings: TenantSettings,
    },
    Delete {
        purge: bool,
    },
    Restore {
        tenant_id: Option<TenantId>,
    },
    /// In an [`Operation`], applies to a deleted tenant.
    Purge {
        tenant_id: Option<TenantId>,
    },
    DeleteById {
        tenant_id: TenantId,
        purge: bool,
    },
    /// In an [`Operation`], `partition_id` is present.
    Move {
        tenant_id: Option<TenantId>,
        partition_id: Option<PartitionId>,
    },
}

/// A partition's final answer to a record. For a deletion, the value is `restorable_until`. For a move,
/// `PreconditionFailed` starts another attempt under a new operation ID.
pub(crate) type RecordResult = Result<Option<Timestamp>>;

/// A change that has begun. Its ID is also the record's `directory_version`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Operation {
    request_key: DirectoryRequestKey,
    pub entry: DirectoryEntry,
    change: DirectoryChange,
    /// Only the leader's choice of a result depends on it, so it may differ between replicas.
    #[serde(skip)]
    pub restart_count: u32,
}

impl Operation {
    pub fn create_action(&self, operation_id: u64) -> PartitionAction {
        let directory_version = operation_id;
        let record = match self.change.clone() {
            DirectoryChange::Create { engine, layout, settings } => {
                let creation_nonce = self.entry.created_at.0 ^ self.request_key as u64;
                Record::CreateTenant { engine, layout, settings, creation_nonce }
            }
            DirectoryChange::Delete { purge } | DirectoryChange::DeleteById { purge, .. } => {
                Record::DeleteTenant { directory_version, purge }
            }
            DirectoryChange::Restore { .. } => Record::RestoreTenant { directory_version },
            DirectoryChange::Purge { .. } => {
                Record::DeleteTenant { directory_version, purge: true }
            }
            DirectoryChange::Move { partition_id, .. } => {
                return PartitionAction::Move(create_destination(operation_id, partition_id));
            }
        };
        PartitionAction::Append(record.into())
    }
}

/// What an [`Operation`] asks of the tenant's partition.
pub(crate) enum PartitionAction {
    Append(Box<Record>),
    Move(TenantLocation),
}

fn create_destination(operation_id: u64, partition_id: Option<PartitionId>) -> TenantLocation {
    let partition_id = partition_id.expect("begin_change has chosen the partition");
    TenantLocation { epoch: operation_id, reclaim_count: 0, partition_id }
}

#[derive(Clone, Serialize, Deserialize)]
struct DeletedTenant {
    entry: DirectoryEntry,
    deletion_operation_id: u64,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Deadline {
    DeletedTenant(String, TenantId),
    Outcome(DirectoryRequestKey),
    NameChange(u64),
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Directory {
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    live_tenants: OrdMap<String, DirectoryEntry>,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    deleted_tenants: OrdMap<(String, TenantId), DeletedTenant>,
    pub name_changes: NameChanges,
    /// Includes tenants that are being created or can be restored.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    tenant_counts: OrdMap<PartitionId, u64>,
    /// Earlier releases, and the entries of theirs that a recovery lost, used no higher number.
    last_tenant_number: u32,

    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    operations: OrdMap<u64, Operation>,
    last_operation_id: u64,
    /// The names in `operations`.
    locked_names: OrdSet<String>,
    /// `None` while the operation is in progress.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    outcomes: OrdMap<DirectoryRequestKey, Option<Result<DirectoryEntry>>>,
    deadlines: OrdSet<(Timestamp, Deadline)>,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<4, _, _>")]
    tenant_numbers: TenantNumbers,
}

/// Restricts the ID of a new tenant. The commands of earlier releases have fewer restrictions.
pub(super) struct TenantIdConstraints<'a> {
    pub excluded_partition_ids: &'a BTreeSet<PartitionId>,
    pub min_number: Option<u32>,
}

impl Directory {
    pub fn resolve_tenant(&self, name: &str) -> Result<DirectoryEntry> {
        let entry = self.live_tenants.get(name).cloned();
        entry.ok_or_else(|| error!(TenantNotFound, "tenant {name:?} does not exist"))
    }

    /// Visits every live tenant.
    pub fn find_tenant_name(&self, tenant_id: TenantId) -> Option<String> {
        Some(self.live_tenants.values().find(|entry| entry.id == tenant_id)?.name.clone())
    }

    pub fn list_tenants(&self, request: ListTenants) -> Result<Vec<DirectoryEntry>> {
        let limit = request.limit as usize;
        ensure!(
            limit <= MAX_LISTED_TENANTS,
            InvalidArgument,
            "limit={limit} exceeds {MAX_LISTED_TENANTS}"
        );
        let after = request.after.unwrap_or_default();
        Ok(if request.deleted {
            let tenants = self.deleted_tenants.range((Bound::Excluded(after), Bound::Unbounded));
            tenants.take(limit).map(|(_, tenant)| tenant.entry.clone()).collect()
        } else {
            let entries = self.live_tenants.range(after.0.clone()..).map(|(_, entry)| entry);
            let entries = entries.filter(|entry| (&entry.name, entry.id) > (&after.0, after.1));
            entries.take(limit).cloned().collect()
        })
    }

    /// Omits the tenants that have an operation in progress. Visits every live tenant.
    pub fn check_tenants_are_live(&self, tenant_ids: Vec<TenantId>) -> Vec<(TenantId, bool)> {
        let live_ids = BTreeSet::from_iter(self.live_tenants.values().map(|entry| entry.id));
        let changing_ids = BTreeSet::from_iter(self.operations.values().map(|it| it.entry.id));
        let stable_ids = tenant_ids.into_iter().filter(|id| !changing_ids.contains(id));
        stable_ids.map(|id| (id, live_ids.contains(&id))).collect()
    }

    pub fn is_request_key_used(&self, request_key: DirectoryRequestKey) -> bool {
        self.outcomes.contains_key(&request_key)
    }

    pub fn get_outcome(&self, request_key: DirectoryRequestKey) -> Option<Result<DirectoryEntry>> {
        self.outcomes.get(&request_key)?.clone()
    }

    /// Returns the other tenants that have had the name of `entry` within [`OUTCOME_RETENTION`]. For a
    /// reused name, it visits every outcome.
    pub fn list_predecessors(&self, entry: &DirectoryEntry) -> Vec<TenantId> {
        if !self.name_changes.has_change(&entry.name) {
            return Vec::new();
        }
        let changed_entries = self.outcomes.values().flatten().flatten();
        let predecessors = changed_entries.filter(|it| it.name == entry.name && it.id != entry.id);
        BTreeSet::from_iter(predecessors.map(|it| it.id)).into_iter().collect()
    }

    /// Visits every outcome. A tenant without one has had its name for all of [`OUTCOME_RETENTION`].
    pub fn list_predecessors_by_id(&self, tenant_id: TenantId) -> Vec<TenantId> {
        let changed_entries = self.outcomes.values().flatten().flatten();
        let mut entries = changed_entries.chain(self.operations.values().map(|it| &it.entry));
        entries.find(|it| it.id == tenant_id).map_or(Vec::new(), |it| self.list_predecessors(it))
    }

    /// Returns the operations in progress whose ID is greater than `after_id`.
    pub fn list_operations(&self, after_id: u64) -> Vec<(u64, Operation)> {
        let operations = self.operations.range(after_id + 1..);
        operations.map(|(&id, operation)| (id, operation.clone())).collect()
    }

    pub fn list_pending_move_targets(&self) -> Vec<PartitionId> {
        let get_target = |operation: &Operation| match operation.change {
            DirectoryChange::Move { partition_id, .. } => partition_id,
            _ => None,
        };
        self.operations.values().filter_map(get_target).collect()
    }

    /// Returns whether a tenant ID in the partition has ever been assigned.
    pub(super) fn has_used_partition(&self, partition_id: PartitionId) -> bool {
        self.tenant_counts.contains_key(&partition_id)
    }

    /// Returns whether the partition has confirmed the creation of a live or restorable tenant.
    pub fn has_created_tenant(&self, partition_id: PartitionId) -> bool {
        let pending_creations = self.operations.values().filter(|operation| {
            matches!(operation.change, DirectoryChange::Create { .. })
                && operation.entry.id.get_initial_partition_id() == partition_id
        });
        let tenant_count = self.tenant_counts.get(&partition_id);
        tenant_count.is_some_and(|&count| count > pending_creations.count() as u64)
    }

    pub fn get_next_deadline(&self) -> Option<Timestamp> {
        self.deadlines.get_min().map(|&(time, _)| time)
    }

    pub(super) fn skip_lost_identifiers(&mut self, time: Timestamp) {
        // A reused tenant ID would give a new tenant a lost one's data. The step varies with the time.
        self.last_tenant_number += (1 << 20) + (time.0 % (1 << 24)) as u32;
        self.last_operation_id = self.last_operation_id.max(time.0);
        self.name_changes.skip_versions(time.0);
    }

    pub(super) fn apply_deadlines(&mut self, map: &ClusterMap, now: Timestamp) {
        for _ in 0..MAX_DEADLINES_PER_ENTRY {
            if self.get_next_deadline().is_none_or(|time| time > now) {
                break;
            }
            match self.deadlines.remove_min().expect("a deadline has passed").1 {
                Deadline::DeletedTenant(name, tenant_id) => {
                    self.deleted_tenants.remove(&(name, tenant_id));
                    self.release_tenant(map, tenant_id);
                }
                Deadline::Outcome(request_key) => drop(self.outcomes.remove(&request_key)),
                Deadline::NameChange(version) => self.name_changes.remove_change(version),
            }
        }
    }

    pub(super) fn begin_change(
        &mut self,
        request_key: DirectoryRequestKey,
        name: String,
        change: DirectoryChange,
        membership: &Membership,
        constraints: TenantIdConstraints,
        now: Timestamp,
    ) -> Result<()> {
        if self.is_request_key_used(request_key) {
            return Ok(());
        }
        membership.check_partitions_exist()?;
        self.check_name_is_unlocked(&name)?;
        ensure!(
            self.operations.len() < MAX_OPERATIONS,
            Unavailable,
            "{MAX_OPERATIONS} changes to tenants are in progress"
        );
        let mut change = match change {
            DirectoryChange::Purge { tenant_id: None } if self.live_tenants.contains_key(&name) => {
                DirectoryChange::Delete { purge: true }
            }
            change => change,
        };
        let entry = match &mut change {
            DirectoryChange::Create { engine, .. } => {
                membership.check_tenants_can_be_placed()?;
                let partition_id = choose_partition(
                    membership.get_map(),
                    &self.tenant_counts,
                    constraints.excluded_partition_ids,
                )
                .ok_or_else(|| error!(Unavailable, "no log partition has been founded yet"))?;
                self.allocate_tenant(&name, *engine, partition_id, constraints.min_number, now)
            }
            DirectoryChange::Delete { .. } => self.resolve_tenant(&name),
            DirectoryChange::DeleteById { tenant_id, .. } => self
                .resolve_tenant(&name)
                .and_then(|entry| check_tenant_id(&name, entry.id, *tenant_id).map(|()| entry)),
            DirectoryChange::Restore { tenant_id } => self
                .find_deleted_tenant(&name, *tenant_id)
                .and_then(|entry| self.check_name_is_free(&name).map(|()| entry)),
            DirectoryChange::Purge { tenant_id } => self.find_deleted_tenant(&name, *tenant_id),
            DirectoryChange::Move { tenant_id, partition_id } => {
                self.resolve_tenant(&name).and_then(|entry| {
                    check_tenant_id(&name, entry.id, tenant_id.unwrap_or(entry.id))?;
                    let map = membership.get_map();
                    *partition_id = Some(choose_move_target(
                        map,
                        &self.tenant_counts,
                        entry.id,
                        *partition_id,
                    )?);
                    Ok(entry)
                })
            }
        };
        match entry {
            Ok(entry) => {
                // From here on, a deleted tenant's partition decides whether it has expired.
                if let Some(deadline) = get_expiry_deadline(&entry) {
                    self.deadlines.remove(&deadline);
                }
                self.add_operation(Operation { request_key, entry, change, restart_count: 0 });
                self.locked_names.insert(name);
                self.outcomes.insert(request_key, None);
            }
            Err(error) => self.set_outcome(request_key, Err(error), now),
        }
        Ok(())
    }

    /// Makes `error` the outcome of `request_key`, unless that is used.
    pub(super) fn refuse_change(
        &mut self,
        request_key: DirectoryRequestKey,
        error: Error,
        now: Timestamp,
    ) {
        if !self.is_request_key_used(request_key) {
            self.set_outcome(request_key, Err(error), now);
        }
    }

    fn add_operation(&mut self, operation: Operation) {
        self.last_operation_id += 1;
        self.operations.insert(self.last_operation_id, operation);
    }

    pub(super) fn finish_change(
        &mut self,
        operation_id: u64,
        result: RecordResult,
        membership: &mut Membership,
        now: Timestamp,
    ) {
        let Some(operation) = self.operations.remove(&operation_id) else { return };
        if matches!(operation.change, DirectoryChange::Move { .. })
            && result.as_ref().is_err_and(|error| error.code == ErrorCode::PreconditionFailed)
        {
            let restart_count = operation.restart_count + 1;
            return self.add_operation(Operation { restart_count, ..operation });
        }
        let Operation { request_key, mut entry, change, .. } = operation;
        self.locked_names.remove(&entry.name);
        let key = (entry.name.clone(), entry.id);
        match (change, &result) {
            (DirectoryChange::Create { .. } | DirectoryChange::Restore { .. }, Ok(_)) => {
                entry.restorable_until = None;
                self.deleted_tenants.remove(&key);
                self.live_tenants.insert(entry.name.clone(), entry.clone());
                self.name_changes.add_change(&entry.name, Some(entry.id));
            }
            (
                DirectoryChange::Delete { .. } | DirectoryChange::DeleteById { .. },
                Ok(restorable_until),
            ) => {
                self.live_tenants.remove(&entry.name);
                let version = self.name_changes.add_change(&entry.name, None);
                self.deadlines.insert((now + REMOVAL_RETENTION, Deadline::NameChange(version)));
                entry.restorable_until = *restorable_until;
                match get_expiry_deadline(&entry) {
                    Some(deadline) => {
                        self.deadlines.insert(deadline);
                        let tenant = DeletedTenant {
                            entry: entry.clone(),
                            deletion_operation_id: operation_id,
                        };
                        self.deleted_tenants.insert(key, tenant);
                    }
                    None => self.release_tenant(membership.get_map(), entry.id),
                }
            }
            (DirectoryChange::Restore { .. } | DirectoryChange::Purge { .. }, Err(error))
                if error.code != ErrorCode::TenantNotFound =>
            {
                self.deadlines.extend(get_expiry_deadline(&entry));
            }
            (DirectoryChange::Create { .. } | DirectoryChange::Restore { .. }, Err(_))
            | (DirectoryChange::Purge { .. }, _) => {
                self.deleted_tenants.remove(&key);
                self.release_tenant(membership.get_map(), entry.id);
            }
            (DirectoryChange::Move { partition_id, .. }, Ok(_)) => {
                let destination = create_destination(operation_id, partition_id);
                self.release_tenant(membership.get_map(), entry.id);
                *self.tenant_counts.entry(destination.partition_id).or_default() += 1;
                membership.set_tenant_location(entry.id, destination);
            }
            (
                DirectoryChange::Delete { .. }
                | DirectoryChange::DeleteById { .. }
                | DirectoryChange::Move { .. },
                Err(_),
            ) => {}
        }
        self.set_outcome(request_key, result.map(|_| entry), now);
    }

    fn allocate_tenant(
        &mut self,
        name: &str,
        engine: Engine,
        partition_id: PartitionId,
        min_number: Option<u32>,
        now: Timestamp,
    ) -> Result<DirectoryEntry> {
        self.check_name_is_free(name)?;
        let number = (self.allocate_number(min_number))
            .ok_or_else(|| error!(TooLarge, "the cluster has used all its tenant IDs"))?;
        *self.tenant_counts.entry(partition_id).or_default() += 1;
        let id = TenantId::new(partition_id, number);
        Ok(DirectoryEntry {
            id,
            name: name.to_owned(),
            engine,
            created_at: now,
            restorable_until: None,
        })
    }

    fn allocate_number(&mut self, min_number: Option<u32>) -> Option<u32> {
        let next_number = self.last_tenant_number.checked_add(1)?;
        if let Some(min_number) = min_number {
            return self.tenant_numbers.allocate_number(min_number.max(next_number));
        }
        self.last_tenant_number = next_number;
        Some(next_number)
    }

    pub fn find_deleted_tenant(
        &self,
        name: &str,
        tenant_id: Option<TenantId>,
    ) -> Result<DirectoryEntry> {
        let first_key = (name.to_owned(), tenant_id.unwrap_or(TenantId(0)));
        let last_key = (name.to_owned(), tenant_id.unwrap_or(TenantId(u64::MAX)));
        let tenants = self.deleted_tenants.range(first_key..=last_key).map(|(_, tenant)| tenant);
        tenants
            .max_by_key(|tenant| tenant.deletion_operation_id)
            .map(|tenant| tenant.entry.clone())
            .ok_or_else(|| error!(TenantNotFound, "no deleted tenant {name:?} exists"))
    }

    pub fn check_name_is_unlocked(&self, name: &str) -> Result<()> {
        ensure!(
            !self.locked_names.contains(name),
            Unavailable,
            "another change to tenant {name:?} is in progress"
        );
        Ok(())
    }

    pub(super) fn is_live_or_restorable(&self, name: &str, tenant_id: TenantId) -> bool {
        self.live_tenants.get(name).is_some_and(|entry| entry.id == tenant_id)
            || self.deleted_tenants.contains_key(&(name.to_owned(), tenant_id))
    }

    fn check_name_is_free(&self, name: &str) -> Result<()> {
        ensure!(
            !self.live_tenants.contains_key(name),
            AlreadyExists,
            "tenant {name:?} already exists"
        );
        Ok(())
    }

    fn release_tenant(&mut self, map: &ClusterMap, tenant_id: TenantId) {
        self.tenant_counts[&map.locate_tenant(tenant_id).partition_id] -= 1;
    }

    fn set_outcome(
        &mut self,
        request_key: DirectoryRequestKey,
        outcome: Result<DirectoryEntry>,
        now: Timestamp,
    ) {
        self.outcomes.insert(request_key, Some(outcome));
        self.deadlines.insert((now + OUTCOME_RETENTION, Deadline::Outcome(request_key)));
    }
}

fn get_expiry_deadline(entry: &DirectoryEntry) -> Option<(Timestamp, Deadline)> {
    Some((entry.restorable_until?, Deadline::DeletedTenant(entry.name.clone(), entry.id)))
}
