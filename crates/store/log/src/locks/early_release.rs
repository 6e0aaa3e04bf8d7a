//! Passes a lock to the next waiter when its holder's record arrives, together with that record's pages.

use std::sync::{Arc, OnceLock};

use pagefork_protocol::{
    lookup::{LockOwner, LockRequest, PendingWrites},
    record::{Commit, Record, RecordOutcome},
};
use pagefork_types::{Lsn, TenantId};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::watch;

use super::{LockKey, LockTable};

#[derive(Default)]
pub(super) struct PendingRecords {
    by_key: FxHashMap<LockKey, Vec<Arc<PendingRecord>>>,
    accepting_owners: FxHashSet<LockOwner>,
    /// The record on which each holder builds, and the head at its grant.
    predecessors: FxHashMap<LockOwner, (Arc<PendingRecord>, Lsn)>,
}

struct PendingRecord {
    writes: PendingWrites,
    base_lsn: OnceLock<Lsn>,
    /// Closes without a value unless all commits are applied.
    last_lsn: watch::Receiver<Option<Lsn>>,
}

/// Tells a record's successor its outcome.
pub(crate) struct EarlyRelease {
    lsn_sender: watch::Sender<Option<Lsn>>,
    /// The head at the grant, if the record builds on pending ones.
    pub granted_lsn: Option<Lsn>,
}

impl PendingRecords {
    pub fn remove_owner(&mut self, owner: LockOwner) {
        self.accepting_owners.remove(&owner);
        self.predecessors.remove(&owner);
    }
}

impl LockTable {
    pub fn record_waiter(&self, request: LockRequest) {
        if request.accepts_pending_writes {
            self.locks.lock().pending.accepting_owners.insert(request.owner);
        }
    }

    pub fn list_pending_writes(
        &self,
        key: LockKey,
        request: LockRequest,
        head_lsn: Lsn,
    ) -> Option<PendingWrites> {
        let pending = &mut self.locks.lock().pending;
        let records = pending.by_key.get_mut(&key).filter(|_| request.accepts_pending_writes)?;
        records.retain(|it| {
            it.last_lsn.has_changed().is_ok()
                && it.base_lsn.get().is_none_or(|&lsn| lsn >= head_lsn)
        });
        let Some(last_record) = records.last().cloned() else {
            pending.by_key.remove(&key);
            return None;
        };
        let batches = records.iter().flat_map(|it| it.writes.batches.clone()).collect();
        let attributes = last_record.writes.attributes;
        pending.predecessors.insert(request.owner, (last_record, head_lsn));
        Some(PendingWrites { batches, attributes })
    }

    /// Passes the lock on if its next waiter accepts that. Then waits for the record's predecessor, and sets its base.
    pub async fn release_early(
        &self,
        tenant_id: TenantId,
        owner: LockOwner,
        record: &mut Record,
    ) -> Option<EarlyRelease> {
        let last_commit = record.list_commits().last()?;
        let (key, attributes) = ((tenant_id, last_commit.timeline_id), last_commit.attributes);
        let (lsn_sender, last_lsn) = watch::channel(None);
        let batches = record.list_page_batches().cloned().collect();
        let writes = PendingWrites { batches, attributes };
        let pending_record =
            Arc::new(PendingRecord { writes, base_lsn: OnceLock::new(), last_lsn });
        let is_plain = |commit: &Commit| commit.stage_id.is_none() && commit.discards.is_empty();
        let predecessor = {
            let locks = &mut *self.locks.lock();
            let predecessor = locks.pending.predecessors.remove(&owner);
            let lock = locks.by_key.get(&key).filter(|lock| lock.holder == Some(owner));
            if let Some(waiter) = lock.and_then(|lock| lock.waiters.front())
                && locks.pending.accepting_owners.contains(&waiter.owner)
                && record.list_commits().all(is_plain)
            {
                locks.pending.by_key.entry(key).or_default().push(pending_record.clone());
                locks.release_lock(owner);
            }
            predecessor
        };
        let commit = match record {
            Record::Commit(commit) => commit,
            Record::CommitGroup(commits) => &mut commits.first_mut()?.1,
            _ => return None,
        };
        let mut granted_lsn = None;
        if let Some((predecessor, head_lsn)) = predecessor.filter(|_| commit.base_lsn == Lsn::MAX) {
            let mut receiver = predecessor.last_lsn.clone();
            let lsn = receiver.wait_for(Option::is_some).await.ok().and_then(|lsn| *lsn);
            (commit.base_lsn, granted_lsn) = (lsn.unwrap_or(Lsn::MAX), Some(head_lsn));
        }
        pending_record.base_lsn.get_or_init(|| commit.base_lsn);
        Some(EarlyRelease { lsn_sender, granted_lsn })
    }
}

impl EarlyRelease {
    pub fn record_outcome(&self, outcome: &RecordOutcome) {
        if !matches!(outcome, RecordOutcome::GroupCommitted { rejection: Some(_), .. }) {
            self.lsn_sender.send_replace(outcome.get_commit_lsns().map(|(_, last_lsn)| last_lsn));
        }
    }
}
