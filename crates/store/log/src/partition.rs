//! One replica of a partition: its catalog, as the state machine of a Raft group.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use pagefork_catalog::{Catalog, Command, Effects, MoveStep, RecordCommand, RulesVersion};
use pagefork_protocol::{
    lookup::TenantUpdate,
    record::{Record, RecordOutcome},
    storage::MAX_SMALL_DELETION_BYTES,
    tenant_moves::TenantMove,
};
use pagefork_replication::{Group, StateMachine};
use pagefork_types::{Error, ErrorCode, Lsn, PartitionId, Result, TenantId, Timestamp};
use parking_lot::{Mutex, RwLock};
use tokio::{sync::Notify, time::Instant};

use crate::{
    admission::Admission,
    change_feed::{ChangeFeed, EventFilter},
    confirmations::Confirmations,
    delivery::Delivery,
    ended_ownerships::EndedOwnerships,
    locks::LockTable,
    quotas::Accounts,
    revocation_history::RecentRevocations,
    tenant_loads::TenantLoads,
};

const MAX_RESERVE_BACKLOG_BYTES: u64 = 1 << 20;
/// A node's files keep the pages of a commit for this long, unless they are still in the backlog. Their branch may
/// have been purged.
const PAGE_ERASURE_DELAY: Duration = Duration::from_secs(3600);

pub(crate) struct Partition {
    pub id: PartitionId,
    pub group: Group<PartitionMachine>,
    pub machine: Arc<PartitionMachine>,
    pub locks: LockTable,
    pub admission: Admission,
    pub accounts: Accounts,
    pub tenant_loads: TenantLoads,
    /// The moves that a task of this process is performing.
    pub running_moves: Mutex<BTreeMap<TenantId, TenantMove>>,
    /// The node's override, with its list of survivors. Under it, an empty log can replace one that had tenants.
    pub force_recovery: Option<Vec<String>>,
    /// Why the last check of the tenants' locations failed.
    pub location_wait_reason: Mutex<Option<String>>,
}

impl Partition {
    /// Fails unless this node believes that it leads, and that the catalog's tenants are in no other partition.
    pub fn check_is_serving(&self) -> Result<()> {
        self.group.check_leadership()?;
        self.require_checked_locations()
    }

    /// While the disks are nearly full, admits a small deletion only if the snapshots stay within the disks' reserve.
    pub fn check_disk_reserve(&self, record: &Record) -> Result<()> {
        if is_small_deletion(record)
            && self.machine.0.read().catalog.get_backlog_bytes() >= MAX_RESERVE_BACKLOG_BYTES
        {
            self.group.check_disk_space()?;
        }
        Ok(())
    }

    /// Returns once the catalog applies the rules of the cluster version. It precedes the proposal of each record.
    pub async fn install_rules(&self) -> Result<()> {
        let Some(command) = self.machine.get_upgrade_command() else { return Ok(()) };
        match Box::pin(self.group.propose(command)).await {
            // The caller's record has not been proposed.
            Err(error) if error.code == ErrorCode::OutcomeUnknown => {
                Err(Error::new(ErrorCode::Unavailable, error.message))
            }
            result => result.map(drop),
        }
    }
}

#[derive(Default)]
pub(crate) struct PartitionMachine(pub RwLock<PartitionState>);

#[derive(Default)]
pub(crate) struct PartitionState {
    pub catalog: Catalog,
    /// Present while this replica leads. It changes atomically with the catalog.
    pub leader: Option<LeaderState>,
    pub recent_revocations: RecentRevocations,
    /// See `LogConfig::checks_invariants`.
    pub checks_invariants: bool,
    /// The newest rules that every node of the cluster is known to support.
    allowed_rules_version: RulesVersion,
    /// Whether this node's files may hold pages of a purged tenant that no erasure covers yet.
    needs_erasure: AtomicBool,
    /// Whether an entry with pages was applied since the last call of `take_erasure_request`.
    has_new_pages: AtomicBool,
    /// When the pages in this node's files are due for erasure.
    page_erasure_time: Mutex<Option<Instant>>,
}

pub(crate) struct LeaderState {
    pub change_feed: ChangeFeed,
    pub ended_ownerships: EndedOwnerships,
    pub delivery: Arc<Delivery>,
    pub confirmations: Arc<Confirmations>,
    /// Notified when a tenant continues from its departed copy, which may precede its deletion.
    pub restored_copies: Arc<Notify>,
    /// See `PinHistory`.
    pub term_nonce: u64,
}

impl PartitionState {
    /// With `commit_lsn`, the update has only that commit's event. Returns `None` for a purged tenant.
    pub fn create_update(
        &self,
        tenant_id: TenantId,
        known_lsn: Lsn,
        event_filter: EventFilter,
    ) -> Option<TenantUpdate> {
        let tenant = self.catalog.get_tenant(tenant_id)?;
        let mut update = TenantUpdate {
            last_lsn: tenant.get_last_lsn(),
            generation: self.catalog.get_session_generation(),
            ..Default::default()
        };
        if update.last_lsn > known_lsn {
            update.segments = tenant.list_segments_changed_after(known_lsn);
        }
        if let Some(LeaderState { change_feed, .. }) = &self.leader {
            let get_lsns_after = |lsn: Lsn| Lsn(lsn.0.saturating_add(1))..=update.last_lsn;
            let event_lsns = match event_filter {
                EventFilter::All => get_lsns_after(known_lsn),
                EventFilter::Commits { first_lsn, last_lsn } => first_lsn..=last_lsn,
                EventFilter::UnsentToReader(reader_id) => {
                    let sent_lsn =
                        change_feed.advance_cursor(reader_id, tenant_id, update.last_lsn);
                    get_lsns_after(known_lsn.max(sent_lsn))
                }
            };
            update.events =
                change_feed.list_events(tenant_id, event_lsns, event_filter.get_max_write_bytes());
        }
        Some(update)
    }
}

/// Every small commit of PostgreSQL counts, because the start of an instance needs some. Its query node refuses
/// other statements than `DROP` and `TRUNCATE` by the tenant's storage state.
fn is_small_deletion(record: &Record) -> bool {
    record.is_commit()
        && record.list_commits().all(|it| it.may_use_storage_reserve && it.stage_id.is_none())
        && record.get_page_bytes() <= Some(MAX_SMALL_DELETION_BYTES)
}

/// Returns the tenant whose pages `command` contains.
fn get_writing_tenant(command: &Command) -> Option<TenantId> {
    let Command::Record(command) = command else { return None };
    command.record.get_page_bytes().map(|_| command.tenant_id)
}

impl PartitionMachine {
    pub fn allow_rules_version(&self, version: RulesVersion) {
        if version > self.0.read().allowed_rules_version {
            let allowed_version = &mut self.0.write().allowed_rules_version;
            *allowed_version = version.max(*allowed_version);
        }
    }
}

impl StateMachine for PartitionMachine {
    type Command = Command;
    type Output = Result<RecordOutcome>;
    type Snapshot = Catalog;

    const FORMAT_VERSION: u32 = pagefork_catalog::FORMAT_VERSION;

    fn decode_older_snapshot(format_version: u32, bytes: &[u8]) -> Result<Catalog> {
        Catalog::decode_snapshot(format_version, bytes)
    }

    fn get_command_size(command: &Command) -> usize {
        command.get_size_bytes()
    }

    fn may_use_disk_reserve(command: &Command) -> bool {
        let Command::Record(RecordCommand { record, .. }) = command else {
            return !matches!(command, Command::MoveTenant(MoveStep::StoreChunk(_)));
        };
        // `Partition::check_disk_reserve` bounds these.
        is_small_deletion(record)
            || !matches!(
                record.strip_precondition(),
                Record::Commit(_)
                    | Record::CommitGroup(_)
                    | Record::ForwardedGroup(_)
                    | Record::BeginStage { .. }
                    | Record::AddStageChunk { .. }
                    | Record::AddUploadedChunk(_)
                    | Record::Fork(_)
                    | Record::PinnedFork(_)
                    | Record::ReplaceBranch(_)
                    | Record::CreateOrphan { .. }
                    | Record::ResetBranch { .. }
                    | Record::ResetToParent { .. }
                    | Record::UpgradeBranch { .. }
            )
    }

    fn get_upgrade_command(&self) -> Option<Command> {
        let PartitionState { catalog, allowed_rules_version: version, .. } = &*self.0.read();
        (catalog.get_rules_version() < *version).then_some(Command::SetRulesVersion(*version))
    }

    fn apply_commands(&self, time: Timestamp, commands: Vec<Command>) -> Vec<Self::Output> {
        let PartitionState {
            catalog,
            leader,
            recent_revocations,
            needs_erasure,
            has_new_pages,
            checks_invariants,
            ..
        } = &mut *self.0.write();
        let (mut effects, mut arrived_ids) = (Effects::default(), Vec::new());
        let previous_catalog = checks_invariants.then(|| catalog.clone());
        catalog.start_entry(time, &commands, &mut effects);
        let outputs = commands
            .into_iter()
            .map(|command| {
                recent_revocations.observe_command(catalog, &command);
                let writer_id = get_writing_tenant(&command);
                if let Command::MoveTenant(
                    MoveStep::Activate { tenant_move, .. }
                    | MoveStep::LegacyActivate { tenant_move, .. },
                ) = &command
                {
                    arrived_ids.push(tenant_move.tenant_id);
                }
                if let (Command::MoveTenant(MoveStep::RestoreDepartedCopy(_)), Some(leader)) =
                    (&command, &leader)
                {
                    leader.restored_copies.notify_one();
                }
                let output = catalog.apply_command(command, &mut effects);
                // A rejected or repeated record is in the WAL too.
                *has_new_pages.get_mut() |= writer_id.is_some();
                *needs_erasure.get_mut() |= writer_id.is_some_and(|id| {
                    catalog.is_purged(id) || catalog.check_residence(id).is_err()
                });
                output
            })
            .collect();
        if let Some(previous_catalog) = previous_catalog {
            catalog.check_invariants();
            catalog.check_changed_tenants(&previous_catalog);
            catalog.check_retention_updates(&previous_catalog);
        }
        *needs_erasure.get_mut() |= effects.needs_erasure;
        if let Some(LeaderState {
            change_feed, delivery, confirmations, ended_ownerships, ..
        }) = leader
        {
            ended_ownerships.add_entries(effects.ended_ownerships);
            for (tenant_id, lsn, event) in effects.events {
                change_feed.add_event(tenant_id, lsn, event);
                confirmations.add_lsn(tenant_id, lsn);
            }
            effects
                .removed_tenants
                .into_iter()
                .for_each(|tenant_id| change_feed.remove_tenant(tenant_id));
            delivery.announce_records(&effects.segment_records);
            for tenant in arrived_ids.into_iter().filter_map(|id| catalog.get_tenant(id)) {
                delivery.request_tenant_check(tenant);
            }
        }
        outputs
    }

    fn handle_forced_recovery(&self, time: Timestamp) {
        // No leader is serving yet, and the next one checks every segment.
        self.0.write().catalog.start_new_history(time, &mut Effects::default());
    }

    fn get_transient_bytes(&self) -> u64 {
        self.0.read().catalog.get_backlog_bytes()
    }

    fn take_erasure_request(&self) -> bool {
        let (state, now) = (self.0.read(), Instant::now());
        let mut erasure_time = state.page_erasure_time.lock();
        let is_due = erasure_time.take_if(|time| *time <= now).is_some();
        // A snapshot keeps the pages of the backlog.
        if state.has_new_pages.swap(false, Ordering::Relaxed)
            || state.catalog.get_backlog_bytes() > 0
        {
            erasure_time.get_or_insert(now + PAGE_ERASURE_DELAY);
        }
        state.needs_erasure.swap(false, Ordering::Relaxed) || is_due
    }

    fn capture_snapshot(&self) -> Catalog {
        self.0.read().catalog.clone()
    }

    fn restore_snapshot(&self, catalog: Catalog) {
        // A restart may have interrupted an erasure, a leader's snapshot may contain purges, and a removed
        // replica learns of no later purge.
        let mut state = self.0.write();
        let restored_state = PartitionState {
            catalog,
            needs_erasure: true.into(),
            checks_invariants: state.checks_invariants,
            allowed_rules_version: state.allowed_rules_version,
            ..Default::default()
        };
        let previous_state = std::mem::replace(&mut *state, restored_state);
        // Freeing the previous catalog must not block readers.
        drop(state);
        drop(previous_state);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A replica restores a snapshot, or the initial state, each time its group opens.
    #[test]
    fn propose_the_allowed_rules_version_after_restoring_a_snapshot() {
        for allowed_version in [RulesVersion::AcyclicParents, RulesVersion::CURRENT] {
            let machine = PartitionMachine::default();
            machine.allow_rules_version(allowed_version);
            machine.restore_snapshot(Catalog::default());
            let Some(Command::SetRulesVersion(version)) = machine.get_upgrade_command() else {
                panic!("no upgrade command for allowed_version={allowed_version:?}");
            };
            assert_eq!(version, allowed_version);
        }
    }
}
