//! Counts the requested, frozen and finished commits of a branch's `Wal` and `Data` domains.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use pagefork_pagefs::Domain;
use pagefork_types::{Error, Result};
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::{Notify, watch},
};

use crate::branch_state::BranchState;

#[derive(Default)]
pub(crate) struct Commits {
    pub wal: CommitQueue,
    pub data: CommitQueue,
    /// Whether a commit record must reach the log before its token's last confirmation expires.
    pub is_urgent: watch::Sender<bool>,
    /// Whether an attempt of the pending commit of the `Data` domain has failed with `StorageFull`.
    pub is_data_refused: watch::Sender<bool>,
}

/// Commits are numbered from 1.
pub(crate) struct CommitQueue {
    /// This changes only under the lock of the branch's state.
    pub frozen_count: AtomicU64,
    pub requested_count: AtomicU64,
    pub has_request: Notify,
    pub committed_count: watch::Sender<Result<u64>>,
    /// Where the last commit ran. A task that waits there is woken without a wake-up of another thread.
    pub runtime: Mutex<Option<Handle>>,
}

impl Default for CommitQueue {
    fn default() -> Self {
        Self {
            frozen_count: AtomicU64::new(0),
            requested_count: AtomicU64::new(0),
            has_request: Notify::new(),
            committed_count: watch::Sender::new(Ok(0)),
            runtime: Mutex::default(),
        }
    }
}

impl CommitQueue {
    pub fn has_pending_commit(&self) -> bool {
        let requested_count = self.requested_count.load(Relaxed);
        self.committed_count.borrow().as_ref().is_ok_and(|&count| count < requested_count)
    }
}

/// Identifies the commit that contains all of a domain's writes up to some instant.
#[derive(Clone, Copy)]
pub(crate) struct CommitTicket {
    pub domain: Domain,
    pub count: u64,
    /// The wait only limits the dirty pages, and also ends with [`Commits::is_data_refused`].
    pub is_throttle: bool,
}

impl Commits {
    pub fn get_queue(&self, domain: Domain) -> &CommitQueue {
        if domain == Domain::Wal { &self.wal } else { &self.data }
    }

    pub fn fail_waiters(&self, cause: &Error) {
        for queue in [&self.wal, &self.data] {
            queue.committed_count.send_modify(|count| *count = Err(cause.clone()));
        }
    }

    /// Taking the state proves that the caller holds its lock.
    pub fn get_frozen_wal_count(&self, _: &BranchState) -> u64 {
        self.wal.frozen_count.load(Relaxed)
    }

    /// Taking `state` proves that the caller holds its lock.
    pub fn request_commit(&self, state: &BranchState, domain: Domain) -> CommitTicket {
        let queue = self.get_queue(domain);
        // A commit of the `Data` domain also purges WAL, so it is useful without dirty pages.
        let is_needed =
            domain == Domain::Data || !state.file_system.get_dirty_pages(domain).is_empty();
        let count = queue.frozen_count.load(Relaxed) + u64::from(is_needed);
        if queue.requested_count.fetch_max(count, Relaxed) < count {
            queue.has_request.notify_one();
        }
        CommitTicket { domain, count, is_throttle: false }
    }
}
