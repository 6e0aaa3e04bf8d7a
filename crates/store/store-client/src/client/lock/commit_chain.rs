//! A chain is a sequence of commits of which each builds on the previous one. It appends them in groups.
//!
//! Invariants:
//! - One group is in flight at a time, and it is sent only after all its predecessors are durable.
//! - After one commit has failed or has an unknown outcome, no later commit of the chain is sent.
//! - Unacknowledged pages exist only here and in speculative snapshots, and never in the page cache.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use pagefork_protocol::lookup::SnapshotInfo;
use pagefork_types::{BranchId, Error, ErrorCode, Lsn, Result, TenantId, error};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, oneshot},
    time::{self, Instant},
};

use crate::{
    Client, Snapshot,
    chain_position::{ChainPosition, LsnSender},
    client::snapshot::SnapshotState,
    commit::{EncodedCommit, append_commits, create_purged_tenant_error},
};

/// No transaction builds on an older head without a lookup. This duration plus the delay before a snapshot's
/// lease is well below `RETENTION_GRACE_PERIOD`.
pub(super) const MAX_HEAD_AGE: Duration = Duration::from_secs(1);
/// A group that holds the branch lock admits waiting transactions for half as long as it has waited for that lock,
/// within these bounds. It then waits at most the minimum for the last of them.
const MIN_COLLECTION_DURATION: Duration = Duration::from_millis(8);
const MAX_COLLECTION_DURATION: Duration = Duration::from_millis(250);
const MAX_GROUP_LENGTH: usize = 256;
/// A larger commit has a record of its own.
const MAX_GROUP_PAGE_BYTES: usize = 256 << 10;
/// Beyond this size of unacknowledged page images, the next transaction waits until they are durable.
const MAX_PENDING_BYTES: usize = 16 << 20;

pub(super) struct Chain {
    pub branch_id: BranchId,
    state: Mutex<ChainState>,
    /// Signals a change of `phase` or `durable_count`.
    progress: Notify,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// The first transaction runs, and holds the branch lock.
    Locked {
        collection_duration: Duration,
    },
    /// The first commit still holds the lock, and waits for the queued transactions to join its group.
    Collecting {
        deadline: Instant,
    },
    /// Each further group takes the lock with its append.
    Appending,
    Failed,
}

struct ChainState {
    phase: Phase,
    /// The last durable position.
    head: SnapshotInfo,
    /// A time at which `head` had not been superseded.
    head_time: Instant,
    /// The position after the last commit, which may be unacknowledged.
    tip: ChainPosition,
    durable_count: u64,
    /// No transaction can build on the tip until this many commits are durable.
    min_durable_count: u64,
    /// Each commit has a record of its own until this many are durable.
    ungrouped_count: u64,
    pending_bytes: usize,
    unsent_commits: VecDeque<(EncodedCommit, Completion)>,
}

struct Completion {
    lsn_sender: LsnSender,
    sender: oneshot::Sender<Result<Lsn>>,
}

impl Chain {
    pub fn create_under_lock(head: SnapshotInfo, wait_duration: Duration) -> Arc<Self> {
        let collection_duration =
            (wait_duration / 2).clamp(MIN_COLLECTION_DURATION, MAX_COLLECTION_DURATION);
        Self::new(Phase::Locked { collection_duration }, head, Instant::now())
    }

    pub fn create_after_commit(head: SnapshotInfo, commit_time: Instant) -> Arc<Self> {
        Self::new(Phase::Appending, head, commit_time)
    }

    fn new(phase: Phase, head: SnapshotInfo, head_time: Instant) -> Arc<Self> {
        let state = ChainState {
            phase,
            head,
            head_time,
            tip: ChainPosition::from_durable_head(&head),
            durable_count: 0,
            min_durable_count: 0,
            ungrouped_count: 0,
            pending_bytes: 0,
            unsent_commits: VecDeque::new(),
        };
        Arc::new(Self { branch_id: head.branch_id, state: state.into(), progress: Notify::new() })
    }

    pub fn get_recent_lsn(&self, max_age: Duration) -> Option<Lsn> {
        let state = self.state.lock();
        (state.head_time.elapsed() < max_age).then_some(state.head.lsn)
    }

    /// Returns `None` if a commit on the tip is impossible or would probably fail.
    pub fn open_speculative_snapshot(
        &self,
        client: &Client,
        tenant_id: TenantId,
        is_contended: bool,
    ) -> Option<Snapshot> {
        let (view, state) = (client.0.views.get_view(tenant_id), self.state.lock());
        let is_open = match state.phase {
            Phase::Locked { .. } | Phase::Failed => false,
            Phase::Collecting { .. } => true,
            Phase::Appending => !is_contended && state.head_time.elapsed() < MAX_HEAD_AGE,
        };
        // The base of an unacknowledged commit keeps the view, which is therefore complete up to the head.
        let is_view_current = state.durable_count < state.tip.commit_count
            || view.read().changes.get_last_change_lsn(state.head.timeline.id)
                == Some(state.head.lsn);
        if !is_open || !is_view_current || state.durable_count < state.min_durable_count {
            return None;
        }
        let info = SnapshotInfo { attributes: state.tip.attributes, ..state.head };
        let speculation = state.tip.clone();
        drop(state);
        let snapshot =
            Snapshot::new(SnapshotState { client: client.clone(), tenant_id, view, info });
        Some(snapshot.add_speculation(speculation))
    }

    /// Makes `commit` the tip, and returns the future of its outcome. `has_waiters` says whether other
    /// transactions are queued.
    pub fn add_commit(
        self: Arc<Self>,
        commit: EncodedCommit,
        has_waiters: bool,
    ) -> Result<impl Future<Output = Result<Lsn>>> {
        let mut state = self.state.lock();
        let base_count = commit.base.get_speculation().map_or(0, |base| base.commit_count);
        if state.phase == Phase::Failed || state.tip.commit_count != base_count {
            return Err(create_predecessor_error());
        }
        let runtime = commit.base.0.client.0.runtime.clone();
        let receiver = state.extend_tip(commit);
        let (now, previous_phase) = (Instant::now(), state.phase);
        state.phase = match previous_phase {
            _ if !has_waiters || state.durable_count < state.min_durable_count => Phase::Appending,
            Phase::Locked { collection_duration } => {
                Phase::Collecting { deadline: now + collection_duration }
            }
            Phase::Collecting { deadline }
                if now < deadline && state.unsent_commits.len() < MAX_GROUP_LENGTH =>
            {
                previous_phase
            }
            _ => Phase::Appending,
        };
        let (has_new_phase, was_idle) =
            (state.phase != previous_phase, state.durable_count == base_count);
        drop(state);
        if has_new_phase {
            self.progress.notify_waiters();
        }
        let mut appender = was_idle.then(|| Appender(Some(self)));
        if let Some(appender) = appender.take_if(|_| has_waiters) {
            runtime.spawn(appender.append_all_groups());
        }
        Ok(async move {
            // A single writer needs no task.
            if let Some(mut appender) = appender {
                appender.append_group().await;
                if appender.0.is_some() {
                    runtime.spawn(appender.append_all_groups());
                }
            }
            receiver.await.unwrap_or_else(|_| {
                Err(error!(OutcomeUnknown, "the append of this commit's group was cancelled"))
            })
        })
    }

    pub fn close_first_group(&self) {
        let mut state = self.state.lock();
        if matches!(state.phase, Phase::Collecting { .. }) {
            state.phase = Phase::Appending;
            drop(state);
            self.progress.notify_waiters();
        }
    }

    /// Waits for the outcomes of all commits, at most until the head reaches `MAX_HEAD_AGE`.
    pub async fn wait_until_idle(&self) {
        self.close_first_group();
        let (deadline, commit_count) = {
            let state = self.state.lock();
            (state.head_time + MAX_HEAD_AGE, state.tip.commit_count)
        };
        let _ = time::timeout_at(deadline, self.wait_for_commits(commit_count)).await;
    }

    /// Returns whether the first `commit_count` commits have become durable.
    async fn wait_for_commits(&self, commit_count: u64) -> bool {
        let is_durable = |state: &ChainState| state.durable_count >= commit_count;
        self.wait_until(|state| is_durable(state) || state.phase == Phase::Failed).await;
        is_durable(&self.state.lock())
    }

    async fn wait_until(&self, condition: impl Fn(&ChainState) -> bool) {
        loop {
            let progress = self.progress.notified();
            if condition(&self.state.lock()) {
                return;
            }
            progress.await;
        }
    }
}

impl ChainState {
    fn extend_tip(&mut self, commit: EncodedCommit) -> oneshot::Receiver<Result<Lsn>> {
        let (tip, (sender, receiver)) = (&mut self.tip, oneshot::channel());
        let lsn_sender = tip.add_commit(commit.record.attributes);
        self.pending_bytes += commit.get_image_bytes();
        if commit.has_all_images() && self.pending_bytes <= MAX_PENDING_BYTES {
            for (page_number, page) in &commit.images {
                tip.pages.insert(*page_number, (tip.commit_count, page.clone()));
            }
        } else {
            self.min_durable_count = tip.commit_count;
        }
        self.unsent_commits.push_back((commit, Completion { lsn_sender, sender }));
        receiver
    }

    fn take_group(&mut self) -> (Vec<EncodedCommit>, Vec<Completion>) {
        let mut page_bytes = 0;
        let max_length =
            if self.durable_count < self.ungrouped_count { 1 } else { MAX_GROUP_LENGTH };
        let commits = self.unsent_commits.iter().take(max_length).take_while(|(commit, _)| {
            page_bytes += commit.get_record_bytes();
            page_bytes <= MAX_GROUP_PAGE_BYTES
        });
        let length = commits.count().max(1);
        let (mut commits, completions): (Vec<_>, _) = self.unsent_commits.drain(..length).unzip();
        commits[0].record.base_lsn = self.head.lsn;
        (commits, completions)
    }

    fn advance_head(&mut self, commit: &EncodedCommit, lsn: Lsn, send_time: Instant) {
        self.head = SnapshotInfo { lsn, attributes: commit.record.attributes, ..self.head };
        self.head_time = send_time;
        self.durable_count += 1;
        self.pending_bytes -= commit.get_image_bytes();
        for (page_number, _) in &commit.images {
            if self
                .tip
                .pages
                .get(page_number)
                .is_some_and(|(count, _)| *count == self.durable_count)
            {
                self.tip.pages.remove(page_number);
            }
        }
    }

    /// Returns the completions of the unsent commits.
    fn mark_failed(&mut self) -> impl Iterator<Item = Completion> + use<> {
        self.phase = Phase::Failed;
        self.tip.pages.clear();
        std::mem::take(&mut self.unsent_commits).into_iter().map(|(_, completion)| completion)
    }
}

/// Holds a chain exactly while it has unacknowledged commits. Dropping it in that time fails the chain.
struct Appender(Option<Arc<Chain>>);

impl Appender {
    async fn append_all_groups(mut self) {
        while self.0.is_some() {
            self.append_group().await;
        }
    }

    async fn append_group(&mut self) {
        let chain = self.0.clone().expect("the chain has unsent commits");
        let phase = chain.state.lock().phase;
        if let Phase::Collecting { deadline } = phase {
            let wait = chain.wait_until(|state| state.phase != phase);
            let _ = time::timeout_at(deadline + MIN_COLLECTION_DURATION, wait).await;
            chain.close_first_group();
        }
        let ((commits, completions), send_time) = (chain.state.lock().take_group(), Instant::now());
        let (lsns, error) = Box::pin(append_commits(&commits)).await;

        let mut state = chain.state.lock();
        let is_disk_full = error.as_ref().is_some_and(|error| error.code == ErrorCode::StorageFull);
        if is_disk_full && lsns.is_empty() && commits.len() > 1 {
            // A full disk refuses a whole record, and may still admit its commits one at a time.
            state.ungrouped_count = state.durable_count + commits.len() as u64;
            for entry in commits.into_iter().zip(completions).rev() {
                state.unsent_commits.push_front(entry);
            }
            return;
        }
        for ((commit, completion), &lsn) in commits.iter().zip(&completions).zip(&lsns) {
            completion.lsn_sender.send_replace(Some(lsn));
            state.advance_head(commit, lsn, send_time);
        }
        let unsent_completions = error.is_some().then(|| state.mark_failed()).into_iter().flatten();
        self.0.take_if(|_| error.is_some() || state.unsent_commits.is_empty());
        drop(state);
        chain.progress.notify_waiters();
        for (index, completion) in completions.into_iter().chain(unsent_completions).enumerate() {
            let _ = completion.sender.send(lsns.get(index).copied().ok_or_else(|| {
                let error = error.as_ref().expect("a commit without an LSN has an error");
                match index == lsns.len() {
                    true => error.clone(),
                    false => derive_successor_error(error, index < commits.len()),
                }
            }));
        }
    }
}

impl Drop for Appender {
    fn drop(&mut self) {
        if let Some(chain) = &self.0 {
            let completions = chain.state.lock().mark_failed();
            chain.progress.notify_waiters();
            completions.for_each(|it| _ = it.sender.send(Err(create_predecessor_error())));
        }
    }
}

/// Returns the error of a commit that follows one which failed with `error`.
fn derive_successor_error(error: &Error, is_in_same_record: bool) -> Error {
    match error.code {
        _ if !is_in_same_record && *error == create_purged_tenant_error() => {
            Error::new(ErrorCode::TenantNotFound, error.message.clone())
        }
        ErrorCode::OutcomeUnknown | ErrorCode::QuotaExceeded if !is_in_same_record => error!(
            Unavailable,
            "the commit was not applied, because the commit before it was not acknowledged: {}",
            error.message
        ),
        ErrorCode::OutcomeUnknown
        | ErrorCode::Unavailable
        | ErrorCode::Overloaded
        | ErrorCode::QuotaExceeded => error.clone(),
        _ => create_predecessor_error(),
    }
}

fn create_predecessor_error() -> Error {
    error!(HeadMoved, "the commit was built on another one that has failed or has been superseded")
}
