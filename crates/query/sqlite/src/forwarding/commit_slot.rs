//! Holds the commit of a forwarded write between SQLite's commit and the end of the statement. The record must
//! contain the write's result, and SQLite sets the change counters only after it has committed.

use std::time::Duration;

use pagefork_protocol::tenant::TimelineAttributes;
use pagefork_store_client::{BranchLock, CommitBuilder};
use parking_lot::Mutex;
use tokio::time::{self, Instant};

/// The sender runs a longer transaction itself, and so does not depend on the committer's storage reads.
const MAX_EXECUTION_DURATION: Duration = Duration::from_millis(250);

pub(crate) struct DeferredCommit {
    pub builder: CommitBuilder,
    pub attributes: TimelineAttributes,
    pub lock: Option<BranchLock>,
}

#[derive(Default)]
pub(crate) struct CommitSlot(Mutex<SlotState>);

#[derive(Default)]
struct SlotState {
    commit: Option<DeferredCommit>,
    /// When the running attempt got its snapshot.
    start_time: Option<Instant>,
}

impl CommitSlot {
    pub fn record_start(&self) {
        self.0.lock().start_time = Some(Instant::now());
    }

    pub fn store_commit(&self, commit: DeferredCommit) {
        self.0.lock().commit = Some(commit);
    }

    /// Ends an attempt.
    pub fn take_commit(&self) -> Option<DeferredCommit> {
        std::mem::take(&mut *self.0.lock()).commit
    }

    /// Resolves once an attempt has run for too long.
    pub async fn wait_for_timeout(&self) {
        loop {
            time::sleep(MAX_EXECUTION_DURATION / 2).await;
            if self.0.lock().start_time.is_some_and(|it| it.elapsed() >= MAX_EXECUTION_DURATION) {
                return;
            }
        }
    }
}
