//! The processes that serve clients. Other processes, such as autovacuum workers, have no restrictions.

use std::sync::{
    Arc, Weak,
    atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

use pagefork_protocol::quota::StorageState;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::process::{Pid, Signal, kill_process};

use crate::{
    authorization::{CommitAuthorizer, PendingCommit},
    branch::Branch,
};

/// A backend that writes this much WAL after the reserve is used up has its statement cancelled.
const MAX_EXCESS_WAL_BYTES: u64 = 64 << 20;

pub struct ClientBackend {
    pub(crate) authorizer: Box<dyn CommitAuthorizer>,
    pub(crate) pending_commit: Mutex<Option<PendingCommit>>,
    /// Whether its last writing statement is one that may extend relations at the storage quota.
    is_freeing_space: AtomicBool,
    excess_wal_bytes: AtomicU64,
}

/// The keys are process IDs in the node's namespace.
#[derive(Default)]
pub(crate) struct ClientBackends(Mutex<FxHashMap<u32, Weak<ClientBackend>>>);

impl ClientBackends {
    pub fn add_backend(
        &self,
        pid: u32,
        authorizer: Box<dyn CommitAuthorizer>,
    ) -> Arc<ClientBackend> {
        let backend = Arc::new(ClientBackend {
            authorizer,
            pending_commit: Mutex::default(),
            is_freeing_space: false.into(),
            excess_wal_bytes: 0.into(),
        });
        let mut backends = self.0.lock();
        backends.retain(|_, backend| backend.strong_count() > 0);
        backends.insert(pid, Arc::downgrade(&backend));
        backend
    }

    pub fn list_backends(&self) -> Vec<Arc<ClientBackend>> {
        self.0.lock().values().filter_map(Weak::upgrade).collect()
    }

    pub fn find_backend(&self, pid: u32) -> Option<Arc<ClientBackend>> {
        self.0.lock().get(&pid)?.upgrade()
    }
}

impl Branch {
    /// Returns the state by which the process accepts or refuses a writing statement.
    pub fn begin_backend_write(&self, pid: u32, is_freeing_space: bool) -> StorageState {
        let Some(backend) = self.backends.find_backend(pid) else {
            return StorageState::WithinQuota;
        };
        backend.is_freeing_space.store(is_freeing_space, Relaxed);
        self.quota.get_storage_state()
    }

    /// Returns whether the process must not extend relations, which ends a statement that was accepted
    /// within the quota.
    pub fn is_growth_refused(&self, pid: u32) -> bool {
        self.quota.get_storage_state() != StorageState::WithinQuota
            && (self.backends.find_backend(pid))
                .is_some_and(|backend| !backend.is_freeing_space.load(Relaxed))
    }

    /// Bounds a statement that was accepted within the quota, and extends no relation.
    pub fn record_wal_write(&self, pid: u32, size_bytes: u64) {
        if self.quota.get_storage_state() == StorageState::ReserveExhausted
            && let Some(backend) = self.backends.find_backend(pid)
            && !backend.is_freeing_space.load(Relaxed)
            && backend.excess_wal_bytes.fetch_add(size_bytes, Relaxed) >= MAX_EXCESS_WAL_BYTES
            && let Some(pid) = Pid::from_raw(pid as i32)
        {
            backend.excess_wal_bytes.store(0, Relaxed);
            // The process cannot exit while it waits for the reply to its write, so `pid` is valid.
            let _ = kill_process(pid, Signal::INT);
        }
    }
}
