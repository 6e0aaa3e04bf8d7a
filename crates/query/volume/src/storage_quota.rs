//! Applies the tenant's storage quota to the processes that serve clients.

use std::sync::atomic::Ordering::Relaxed;

use pagefork_protocol::quota::StorageState;
use pagefork_types::{Result, ensure};
use rustix::process::{Signal, pidfd_send_signal};

use crate::{branch::Branch, policy::Phase};

/// A backend that writes this much WAL after the reserve is used up has its statement cancelled.
const MAX_EXCESS_WAL_BYTES: u64 = 64 << 20;

impl Branch {
    /// Writes are not throttled during a refused persist, so statements must not add pages then.
    fn get_storage_state(&self) -> StorageState {
        if *self.commits.is_data_refused.borrow() {
            return StorageState::ReserveExhausted;
        }
        self.quota.get_storage_state()
    }

    /// Returns whether the WAL of a scan that prunes dead rows would copy a parent's pages, or lack space.
    pub fn is_pruning_harmful(&self) -> bool {
        self.state.lock().policy.phase == Phase::Deferring
            || self.get_storage_state() != StorageState::WithinQuota
    }

    /// Returns whether a write can neither be refused nor have to wait for the node's disk.
    pub fn has_space_for_writes(&self) -> bool {
        self.get_storage_state() == StorageState::WithinQuota
            && !self.state.lock().file_system.needs_spill()
    }

    /// Precedes the copy of a template, whose commits the log would not refuse for the quota.
    pub async fn check_space_for_template(&self) -> Result<()> {
        self.quota.refresh_grant().await;
        ensure!(
            self.get_storage_state() == StorageState::WithinQuota,
            StorageFull,
            "an empty branch cannot be initialized, because the tenant has reached its quota \
             max_storage_bytes or the disks are full"
        );
        Ok(())
    }

    /// Returns the state by which the process accepts or refuses a writing statement.
    pub fn begin_backend_write(&self, pid: u32, is_freeing_space: bool) -> StorageState {
        let Some(backend) = self.backends.find_backend(pid) else {
            return StorageState::WithinQuota;
        };
        backend.is_freeing_space.store(is_freeing_space, Relaxed);
        self.get_storage_state()
    }

    /// Returns whether the process must not extend relations, which ends a statement that was accepted
    /// within the quota.
    pub fn is_growth_refused(&self, pid: u32) -> bool {
        self.get_storage_state() != StorageState::WithinQuota
            && (self.backends.find_backend(pid))
                .is_some_and(|backend| !backend.is_freeing_space.load(Relaxed))
    }

    /// Bounds a statement that was accepted within the quota, and extends no relation.
    pub fn record_wal_write(&self, pid: u32, size_bytes: u64) {
        if self.get_storage_state() == StorageState::ReserveExhausted
            && let Some(backend) = self.backends.find_backend(pid)
            && !backend.is_freeing_space.load(Relaxed)
            && backend.excess_wal_bytes.fetch_add(size_bytes, Relaxed) >= MAX_EXCESS_WAL_BYTES
        {
            backend.excess_wal_bytes.store(0, Relaxed);
            // The only possible error is that the process has exited.
            let _ = pidfd_send_signal(&backend.pidfd, Signal::INT);
        }
    }
}
