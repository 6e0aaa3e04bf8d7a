//! Ties a backend's commit to its token, from before its commit record until that record is durable.
//!
//! Invariant: WAL that can contain a backend's commit record is sent to the log only before the deadline
//! of a confirmation that the backend's token is not revoked. The token may expire once the commit has begun.
//! The request also names that token, so that the log refuses a copy which is delayed after it was sent.

use std::{
    future,
    pin::pin,
    sync::{Arc, atomic::Ordering::SeqCst},
    task::Poll,
    time::Duration,
};

use pagefork_protocol::revocations::TokenIdentity;
use pagefork_types::{Result, ensure};
use rustix::time::{ClockId, clock_gettime};
use tokio::time::{self, Instant};

use crate::{
    ClientBackend,
    backends::{CommitPermit, PendingCommit},
    branch::Branch,
};

/// It is short because a commit can begin this long after its token has expired or was found revoked.
const PERMIT_DURATION: Duration = Duration::from_millis(100);
const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(100);
/// The time in which a backend without a valid token can show that it has no commit record in flight.
const ABORT_TIMEOUT: Duration = Duration::from_secs(5);

impl Branch {
    /// Returns whether the process may begin a commit. It may then begin others for [`PERMIT_DURATION`].
    pub async fn permit_commits(&self, pid: u32, slot_index: usize) -> bool {
        let Some(memory) = self.backends.memory.get() else { return false };
        let Some(slot) = memory.commit_table.slots.get(slot_index) else { return false };
        let clock_reading =
            Duration::try_from(clock_gettime(ClockId::Monotonic)).unwrap_or_default();
        let mut duration = PERMIT_DURATION;
        if let Some(backend) = self.backends.find_backend(pid) {
            let authorization =
                self.fenced.run_until_cancelled(backend.authorizer.authorize_commit());
            let Some(deadline) = authorization.await.flatten() else { return false };
            duration = duration.min(deadline.saturating_duration_since(Instant::now()) / 2);
            *backend.permit.lock() =
                Some(CommitPermit { memory: memory.clone(), slot_index, deadline });
        }
        slot.permit_end_nanos.store((clock_reading + duration).as_nanos() as u64, SeqCst);
        true
    }

    /// Reads which backends are committing. A new one can have its record in the WAL of `commit_number` or
    /// a later one.
    fn read_announcements(&self, commit_number: u64) {
        for backend in self.backends.list_backends() {
            let Some(permit) = &*backend.permit.lock() else { continue };
            let sequence_number = permit.get_slot().find_pending_commit();
            let mut pending_commit = backend.pending_commit.lock();
            if pending_commit.map(|commit| commit.sequence_number) != sequence_number {
                *pending_commit = sequence_number.map(|sequence_number| PendingCommit {
                    first_commit_number: commit_number,
                    deadline: permit.deadline,
                    sequence_number,
                    base_lsn: None,
                });
            }
        }
    }

    /// Follows the freezing of the WAL of `commit_number`. A backend that has its commit record in that WAL
    /// has announced it before, and waits for it.
    pub fn find_committers(&self, commit_number: u64) {
        self.read_announcements(commit_number);
        let head_lsn = self.state.lock().head.get_lsn();
        for backend in self.backends.list_backends() {
            if let Some(commit) = &mut *backend.pending_commit.lock() {
                commit.base_lsn.get_or_insert(head_lsn);
            }
        }
        if self.backends.find_commit_table().is_some_and(|it| it.has_changes.swap(0, SeqCst) != 0) {
            self.state.lock().transaction_commit_number = commit_number;
        }
    }

    /// Polls `commit`, which sends the WAL of `commit_number`, only while the invariant permits that.
    /// WAL cannot omit a record, so this fails if a commit record has outlasted its token.
    /// For a commit without WAL, `commit_number` is 0.
    pub async fn run_while_authorized(
        &self,
        commit_number: u64,
        commit: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let (mut commit, mut expiry_time) = (pin!(commit), None);
        loop {
            let deadlines =
                self.list_committers(commit_number).into_iter().map(|(_, deadline)| deadline);
            let deadline = deadlines.min();
            let poll_commit = future::poll_fn(|context| match deadline {
                Some(deadline) if Instant::now() >= deadline => Poll::Pending,
                _ => commit.as_mut().poll(context),
            });
            if let Ok(result) = time::timeout(CONFIRMATION_INTERVAL, poll_commit).await {
                self.commits.is_urgent.send_if_modified(std::mem::take);
                return result;
            }
            if commit_number > 0 {
                self.read_announcements(commit_number + 1);
            }
            self.confirm_queued_commits(commit_number).await;
            let mut has_expired_commit = false;
            for (backend, _) in self.list_committers(commit_number) {
                let deadline = backend.authorizer.confirm_token().await;
                match (deadline, &mut *backend.pending_commit.lock()) {
                    (_, None) => {}
                    (Some(deadline), Some(pending_commit)) => pending_commit.deadline = deadline,
                    (None, Some(pending_commit)) => {
                        self.commits.is_urgent.send_replace(true);
                        has_expired_commit |= Instant::now() >= pending_commit.deadline;
                    }
                }
            }
            expiry_time = has_expired_commit.then(|| expiry_time.unwrap_or_else(Instant::now));
            ensure!(
                expiry_time.is_none_or(|time| time.elapsed() < ABORT_TIMEOUT),
                Unavailable,
                "the instance was stopped to discard a commit whose token was revoked; reconnect"
            );
        }
    }

    /// Renews the deadlines of the backends that wait behind `commit_number`, and ends the write quota's delay
    /// if one of them cannot be renewed at once. It does not wait, because that would delay other tokens' commits.
    async fn confirm_queued_commits(&self, commit_number: u64) {
        for backend in self.backends.list_backends() {
            let pending_commit = *backend.pending_commit.lock();
            if pending_commit.is_none_or(|commit| commit.first_commit_number <= commit_number) {
                continue;
            }
            let mut confirmation = backend.authorizer.confirm_token();
            let result =
                future::poll_fn(|context| Poll::Ready(confirmation.as_mut().poll(context))).await;
            match (result, &mut *backend.pending_commit.lock()) {
                (_, None) => {}
                (Poll::Ready(Some(deadline)), Some(commit)) => commit.deadline = deadline,
                (Poll::Pending | Poll::Ready(None), Some(_)) => {
                    self.commits.is_urgent.send_replace(true);
                }
            }
        }
    }

    /// Returns the tokens that the log checks when the WAL of `commit_number` arrives.
    pub fn list_author_tokens(&self, commit_number: u64) -> Vec<TokenIdentity> {
        let mut tokens = Vec::new();
        for (backend, _) in self.list_committers(commit_number) {
            tokens.extend(backend.authorizer.get_token().filter(|token| !tokens.contains(token)));
        }
        tokens
    }

    /// Returns each backend whose commit record can be in the WAL of `commit_number`, with its deadline.
    fn list_committers(&self, commit_number: u64) -> Vec<(Arc<ClientBackend>, Instant)> {
        let add_deadline = |backend: Arc<ClientBackend>| {
            let commit = (*backend.pending_commit.lock())?;
            (commit.first_commit_number <= commit_number).then_some((backend, commit.deadline))
        };
        self.backends.list_backends().into_iter().filter_map(add_deadline).collect()
    }
}
