//! The processes that serve clients. Other processes, such as autovacuum workers, have no restrictions.

use std::{
    os::fd::OwnedFd,
    pin::Pin,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
};

use pagefork_instance_memory::commit_table::{CommitSlot, CommitTable};
use pagefork_protocol::revocations::TokenIdentity;
use pagefork_types::Lsn;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::SharedMemory;

pub trait CommitAuthorizer: Send + Sync {
    /// Returns until when the backend's token counts as not revoked, or `None` if it is revoked.
    fn confirm_token(&self) -> Pin<Box<dyn Future<Output = Option<Instant>> + Send + '_>>;

    /// Like `confirm_token`, but also returns `None` once the token has expired or the session has ended.
    fn authorize_commit(&self) -> Pin<Box<dyn Future<Output = Option<Instant>> + Send + '_>>;

    /// Returns `None` for a password whose token is unknown.
    fn get_token(&self) -> Option<TokenIdentity>;
}

#[derive(Clone, Copy)]
pub(crate) struct PendingCommit {
    /// The number of the first commit of WAL that can contain the commit record.
    pub first_commit_number: u64,
    pub deadline: Instant,
    pub sequence_number: u64,
    /// The head when that commit of WAL began. No position up to it has the commit record.
    pub base_lsn: Option<Lsn>,
}

/// The last authorization of a backend's commits.
pub(crate) struct CommitPermit {
    pub memory: Arc<SharedMemory>,
    pub slot_index: usize,
    pub deadline: Instant,
}

impl CommitPermit {
    pub fn get_slot(&self) -> &CommitSlot {
        &self.memory.commit_table.slots[self.slot_index]
    }
}

pub struct ClientBackend {
    pub(crate) pidfd: Arc<OwnedFd>,
    pub(crate) authorizer: Box<dyn CommitAuthorizer>,
    pub(crate) permit: Mutex<Option<CommitPermit>>,
    pub(crate) pending_commit: Mutex<Option<PendingCommit>>,
    /// Whether its last writing statement is one that may extend relations at the storage quota.
    pub(crate) is_freeing_space: AtomicBool,
    pub(crate) excess_wal_bytes: AtomicU64,
}

impl ClientBackend {
    /// Returns whether a fork at `lsn` can have a commit that it has not completed.
    pub(crate) fn has_invisible_commit(&self, lsn: Lsn) -> bool {
        let sequence_number =
            self.permit.lock().as_ref().and_then(|it| it.get_slot().find_pending_commit());
        self.pending_commit.lock().is_some_and(|commit| {
            Some(commit.sequence_number) == sequence_number
                && commit.base_lsn.is_some_and(|base_lsn| base_lsn < lsn)
        })
    }

    /// Makes the backend's next commit ask its authorizer.
    pub fn revoke_permit(&self) {
        if let Some(permit) = &*self.permit.lock() {
            permit.get_slot().permit_end_nanos.store(0, SeqCst);
        }
    }
}

#[derive(Default)]
pub(crate) struct ClientBackends {
    /// The keys are process IDs in the instance's namespace.
    by_pid: Mutex<FxHashMap<u32, Weak<ClientBackend>>>,
    pub memory: OnceLock<Arc<SharedMemory>>,
}

impl ClientBackends {
    pub fn set_memory(&self, memory: SharedMemory) -> Arc<SharedMemory> {
        let memory = Arc::new(memory);
        assert!(self.memory.set(memory.clone()).is_ok(), "a volume has one instance");
        memory
    }

    pub fn find_commit_table(&self) -> Option<&CommitTable> {
        Some(&self.memory.get()?.commit_table)
    }

    pub fn add_backend(
        &self,
        pid: u32,
        pidfd: Arc<OwnedFd>,
        authorizer: Box<dyn CommitAuthorizer>,
    ) -> Arc<ClientBackend> {
        let backend = Arc::new(ClientBackend {
            pidfd,
            authorizer,
            permit: Mutex::default(),
            pending_commit: Mutex::default(),
            is_freeing_space: false.into(),
            excess_wal_bytes: 0.into(),
        });
        let mut backends = self.by_pid.lock();
        backends.retain(|_, backend| backend.strong_count() > 0);
        backends.insert(pid, Arc::downgrade(&backend));
        backend
    }

    pub fn list_backends(&self) -> Vec<Arc<ClientBackend>> {
        self.by_pid.lock().values().filter_map(Weak::upgrade).collect()
    }

    pub fn find_backend(&self, pid: u32) -> Option<Arc<ClientBackend>> {
        self.by_pid.lock().get(&pid)?.upgrade()
    }
}
