//! Closes the gap between a transaction's durability and its visibility. A fork has a transaction once
//! the log has its WAL, but PostgreSQL's sessions see it only after its backend has learned that.
//!
//! Invariant: when [`Branch::wait_for_visibility`] returns, PostgreSQL shows every client's transaction
//! that the log had at `since`.

use std::time::Instant;

use pagefork_types::{Result, error};
use rustc_hash::FxHashMap;
use tokio::{sync::watch, time};

use crate::branch::{Branch, RETRY_TIMEOUT};

/// For each committing process, the number of the first commit of WAL that can contain its commit record.
pub(crate) type CommittingBackends = watch::Sender<FxHashMap<u32, u64>>;

impl Branch {
    /// Precedes the process's commit record.
    pub fn add_committing_backend(&self, pid: u32) {
        let state = &mut *self.state.lock();
        let commit_number = self.commits.get_frozen_wal_count(state) + 1;
        state.transaction_commit_number = commit_number;
        self.committing_backends
            .send_if_modified(|backends| backends.insert(pid, commit_number).is_some());
    }

    /// The process's transaction has become visible, or has aborted.
    pub fn remove_committing_backend(&self, pid: u32) {
        self.committing_backends.send_if_modified(|backends| backends.remove(&pid).is_some());
    }

    pub async fn wait_for_visibility(&self, since: Instant) -> Result<()> {
        let is_visible = |backends: &FxHashMap<u32, u64>, commit_count| {
            backends.values().all(|&commit_number| commit_number > commit_count)
        };
        let frozen_count = self.commits.get_frozen_wal_count(&self.state.lock());
        if is_visible(&self.committing_backends.borrow(), frozen_count) {
            return Ok(());
        }
        // A read must not wait for a commit that a quota or a full disk keeps out of the log.
        self.confirm_ownership(since).await?;
        let durable_count = {
            let state = self.state.lock();
            match state.confirmed_lsn > state.head.get_lsn() {
                true => frozen_count,
                false => frozen_count.min(state.head.wal_commit_count),
            }
        };
        let mut receiver = self.committing_backends.subscribe();
        tokio::select! {
            _ = receiver.wait_for(|backends| is_visible(backends, durable_count)) => Ok(()),
            error = self.wait_until_fenced() => Err(error),
            () = time::sleep(RETRY_TIMEOUT) => Err(error!(
                Unavailable,
                "another session's commit did not complete within {RETRY_TIMEOUT:?}"
            )),
        }
    }
}
