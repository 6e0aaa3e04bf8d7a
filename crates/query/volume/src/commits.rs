//! Commits a branch's `Wal` and `Data` domains, each in its own task. Writes that arrive during a commit
//! share the next one.
//!
//! Invariant: a commit of the `Data` domain follows the commit of all WAL that was written before it.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use pagefork_pagefs::{Changes, Domain};
use pagefork_platform::poll_while_busy;
use pagefork_protocol::tenant::{PostgresTag, TimelineAttributes};
use pagefork_scheduler::{Stage, StageFutureExt};
use pagefork_types::{ErrorCode, Lsn, PageNumber, Result, ensure};
use tokio::{runtime::Handle, time};

use crate::{
    branch::{Branch, convert_file_error},
    commit_queues::CommitTicket,
    encoding::build_commit,
    persisted_pages::cache_persisted_pages,
    policy::{Phase, Urgency},
};

/// This much uncommitted WAL is committed although no flush asks for it. It fits one record.
const WAL_BATCH_BYTES: u64 = 768 << 10;
/// With this much uncommitted WAL, a write waits.
const MAX_DIRTY_WAL_BYTES: u64 = 8 << 20;
/// A commit of this size may be staged in several records.
const MIN_STAGED_BYTES: u64 = 1 << 20;
/// A commit wakes its task at least twice. At this rate, the commits of one client follow each other without a pause.
const BUSY_WAKES_PER_SECOND: u32 = 500;
/// Storage nodes need about this long to reclaim the space of an aborted stage.
const RESTAGING_DELAY: Duration = Duration::from_secs(10);

/// What a write to a WAL file says about the next flush.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Flush {
    /// The write only frees PostgreSQL's buffers.
    Unexpected,
    /// A commit that starts now overlaps the round trip of the `fdatasync` that follows.
    Expected,
    /// The file was opened with `O_DSYNC`.
    Required,
}

impl Flush {
    /// PostgreSQL writes a WAL page that is not full yet, and so ends in zeros, only to flush it.
    pub fn from_write(data: &[u8], is_synchronous: bool) -> Self {
        match (is_synchronous, data.ends_with(&[0; 32])) {
            (true, _) => Self::Required,
            (false, true) => Self::Expected,
            (false, false) => Self::Unexpected,
        }
    }
}

/// Each attempt stages its pages again, and the abort of its stage ends the tenant's refusal. Without a delay,
/// the attempts would fill nearly full disks, which stops the commits of WAL and those of other tenants.
async fn delay_restaging(
    domain: Domain,
    size_bytes: u64,
    attempt: impl Future<Output = Result<()>>,
) -> Result<()> {
    let result = attempt.await;
    if domain == Domain::Data
        && size_bytes >= MIN_STAGED_BYTES
        && result.as_ref().is_err_and(|error| error.code == ErrorCode::StorageFull)
    {
        time::sleep(RESTAGING_DELAY).await;
    }
    result
}

impl Branch {
    pub fn start_commit_tasks(self: &Arc<Self>) {
        for domain in [Domain::Wal, Domain::Data] {
            let (branch, meter, quota) = (self.clone(), self.cpu_meter.clone(), self.quota.clone());
            let task = async move {
                let commits = branch.fenced.run_until_cancelled(branch.run_commits(domain));
                if let Some(Err(error)) = commits.await {
                    branch.fence_branch(error);
                }
            };
            if domain == Domain::Wal {
                let charge_time = move |time| quota.charge_polling(time);
                let task = poll_while_busy(BUSY_WAKES_PER_SECOND, charge_time, task);
                tokio::spawn(meter.measure_task(task));
            } else {
                tokio::spawn(meter.measure_task(task));
            }
        }
    }

    /// Returns the head's LSN once it contains the domain's writes so far.
    pub async fn commit_domain(&self, domain: Domain) -> Result<Lsn> {
        let ticket = self.commits.request_commit(&self.state.lock(), domain);
        self.wait_for_commit(ticket).await?;
        Ok(self.state.lock().head.get_lsn())
    }

    /// Serves an `fdatasync` of WAL. The checkpoint that ends a recovery needs no commit: no client has connected
    /// yet, and the first commit of WAL or of `Data` includes it.
    pub async fn sync_wal(&self) -> Result<()> {
        if self.state.lock().policy.is_recovering {
            return Ok(());
        }
        self.commit_domain(Domain::Wal).await.map(drop)
    }

    /// Like [`Self::commit_domain`] for `Data`, but fails with `StorageFull` once full disks refuse it.
    pub async fn try_commit_data(&self) -> Result<()> {
        let ticket = self.commits.request_commit(&self.state.lock(), Domain::Data);
        self.wait_for_commit(CommitTicket { is_throttle: true, ..ticket }).await?;
        let committed_count = self.commits.data.committed_count.borrow().clone()?;
        ensure!(
            committed_count >= ticket.count,
            StorageFull,
            "the disks have no space for the branch's files"
        );
        Ok(())
    }

    pub async fn wait_for_commit(&self, ticket: CommitTicket) -> Result<()> {
        let CommitTicket { domain, count, is_throttle } = ticket;
        let mut receiver = self.commits.get_queue(domain).committed_count.subscribe();
        let is_done = |result: &Result<u64>| !result.as_ref().is_ok_and(|&done| done < count);
        // A scan that sets hint bits must end, or it would block the `DROP` that frees space.
        let wait_for_refusal = async {
            drop(self.commits.is_data_refused.subscribe().wait_for(|&is_refused| is_refused).await);
        };
        tokio::select! {
            biased;
            result = receiver.wait_for(is_done).count_as(Stage::Append) => {
                result.expect("the branch holds the sender").clone().map(drop)
            }
            () = wait_for_refusal, if is_throttle => Ok(()),
        }
    }

    /// Starts the commits that a write makes due. Returns one that the write must wait for.
    pub fn handle_write(&self, domain: Domain, flush: Flush) -> Option<CommitTicket> {
        let state = &mut *self.state.lock();
        match domain {
            Domain::Wal => {
                let dirty_bytes = state.file_system.get_dirty_pages(domain).get_size_bytes();
                let must_wait = flush == Flush::Required
                    || dirty_bytes >= MAX_DIRTY_WAL_BYTES
                    || state.file_system.requires_commit(domain);
                let is_flush_due = flush == Flush::Expected && !state.policy.is_recovering;
                (must_wait || is_flush_due || dirty_bytes >= WAL_BATCH_BYTES)
                    .then(|| self.commits.request_commit(state, domain))
                    .filter(|_| must_wait)
            }
            Domain::Data => {
                let urgency = state.policy.assess_urgency(&state.file_system);
                let is_throttle = urgency == Urgency::Throttling;
                (urgency != Urgency::NotDue)
                    .then(|| self.commits.request_commit(state, domain))
                    .filter(|_| urgency != Urgency::Due)
                    .map(|ticket| CommitTicket { is_throttle, ..ticket })
            }
            Domain::Local => None,
        }
    }

    /// Starts the commit that lets a removed WAL segment be purged, unless commits are deferred.
    pub fn handle_wal_removal(&self) {
        let state = self.state.lock();
        if state.policy.phase == Phase::Persisting && !state.policy.is_recovering {
            self.commits.request_commit(&state, Domain::Data);
        }
    }

    async fn run_commits(&self, domain: Domain) -> Result<()> {
        let queue = self.commits.get_queue(domain);
        loop {
            while queue.requested_count.load(Relaxed) <= queue.frozen_count.load(Relaxed) {
                queue.has_request.notified().await;
            }
            *queue.runtime.lock() = Some(Handle::current());
            let freeze = self.run_operation(|file_system, policy, source| {
                let changes = file_system.freeze_changes(domain, source)?;
                if domain == Domain::Data {
                    policy.record_freeze(file_system);
                }
                Ok((changes, queue.frozen_count.fetch_add(1, Relaxed) + 1))
            });
            let (changes, count) = freeze.await?.map_err(convert_file_error)?;
            if domain == Domain::Data {
                self.commit_domain(Domain::Wal).await?;
            } else if !changes.pages.is_empty() {
                self.find_committers(count);
            }
            if changes.pages.is_empty() {
                self.state.lock().file_system.release_changes(domain);
            } else {
                let commit = self.retry_or_fence(|| {
                    delay_restaging(domain, changes.pages.get_size_bytes(), async {
                        let result = self.commit_changes(domain, &changes).await;
                        if domain == Domain::Data {
                            self.record_data_attempt(&result);
                        }
                        result
                    })
                });
                let wal_commit_number = if domain == Domain::Wal { count } else { 0 };
                self.run_while_authorized(wal_commit_number, commit).await?;
            }
            for name in &changes.removed_wal_names {
                let purge = self.run_transaction(|transaction| transaction.purge_wal_segment(name));
                purge.await?.map_err(convert_file_error)?;
            }
            if !changes.removed_wal_names.is_empty() {
                self.commits.request_commit(&self.state.lock(), Domain::Wal);
            }
            queue.committed_count.send_modify(|result| {
                result.iter_mut().for_each(|committed_count| *committed_count = count);
            });
            if domain == Domain::Data {
                // Later commits of WAL have changed none of these pages.
                cache_persisted_pages(&self.get_snapshot(), &changes.pages).await;
            }
        }
    }

    fn record_data_attempt(&self, result: &Result<()>) {
        if result.as_ref().err().is_none_or(|error| error.code == ErrorCode::StorageFull) {
            self.commits.is_data_refused.send_replace(result.is_err());
        }
    }

    async fn commit_changes(&self, domain: Domain, changes: &Changes) -> Result<()> {
        let base = self.get_snapshot();
        let record_progress = || self.state.lock().operation_count += 1;
        let is_urgent = self.commits.is_urgent.subscribe();
        let mut builder = build_commit(base, &changes.pages, is_urgent, record_progress).await?;

        let mut writer = self.writer.lock().await;
        // Only the other domain has committed meanwhile, and the domains share no page.
        let (base, engine_tag) = {
            let state = self.state.lock();
            let mut tag = state.head.get_tag();
            match domain {
                Domain::Data => tag.used_page_count = changes.used_page_count,
                _ => tag.schema_change_count = state.schema_change_count,
            }
            let mut engine_tag = u64::from(tag);
            if domain == Domain::Wal
                && state.transaction_commit_number > state.head.wal_commit_count
            {
                engine_tag |= PostgresTag::TRANSACTION_BIT;
            }
            (state.head.snapshot.clone(), engine_tag)
        };
        let attributes = TimelineAttributes { page_count: PageNumber::MAX, engine_tag };
        builder.replace_base(base);
        if domain == Domain::Wal {
            let commit_number = self.commits.get_frozen_wal_count(&self.state.lock());
            builder.set_author_tokens(self.list_author_tokens(commit_number));
        }
        let start_time = Instant::now();
        let head = writer.commit_change(domain, builder, attributes).await?;

        let state = &mut *self.state.lock();
        state.head.snapshot = head;
        state.file_system.release_changes(domain);
        state.confirmed_time = state.confirmed_time.max(start_time);
        if domain == Domain::Data {
            state.head.data_lsn = state.head.get_lsn();
            state.policy.committed_control = changes.control;
        } else {
            state.head.wal_commit_count = self.commits.get_frozen_wal_count(state);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use pagefork_types::Error;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn delay_only_staged_data_that_full_disks_refuse() {
        for (domain, size_bytes, error_code, is_delayed) in [
            (Domain::Data, 32 << 20, Some(ErrorCode::StorageFull), true),
            (Domain::Data, 32 << 20, Some(ErrorCode::Unavailable), false),
            (Domain::Data, 32 << 20, None, false),
            (Domain::Data, 8 << 10, Some(ErrorCode::StorageFull), false),
            (Domain::Wal, 8 << 20, Some(ErrorCode::StorageFull), false),
        ] {
            let result = error_code.map_or(Ok(()), |code| Err(Error::new(code, "refused")));
            let start_time = time::Instant::now();
            assert_eq!(delay_restaging(domain, size_bytes, async { result.clone() }).await, result);
            assert_eq!(
                !start_time.elapsed().is_zero(),
                is_delayed,
                "size_bytes={size_bytes}, result={result:?}"
            );
        }
    }
}
