//! The processes that serve clients. Other processes, such as autovacuum workers, have no restrictions.

use std::{
    pin::Pin,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU64},
    },
};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

pub trait CommitAuthorizer: Send + Sync {
    /// Returns until when the backend's token counts as not revoked, or `None` if it is revoked.
    fn confirm_token(&self) -> Pin<Box<dyn Future<Output = Option<Instant>> + Send + '_>>;

    /// Like `confirm_token`, but also returns `None` once the token has expired or the session has ended.
    fn authorize_commit(&self) -> Pin<Box<dyn Future<Output = Option<Instant>> + Send + '_>>;
}

#[derive(Clone, Copy)]
pub(crate) struct PendingCommit {
    /// The number of the first commit of WAL that can contain the commit record.
    pub first_commit_number: u64,
    pub deadline: Instant,
}

pub struct ClientBackend {
    pub(crate) authorizer: Box<dyn CommitAuthorizer>,
    pub(crate) pending_commit: Mutex<Option<PendingCommit>>,
    /// Whether its last writing statement is one that may extend relations at the storage quota.
    pub(crate) is_freeing_space: AtomicBool,
    pub(crate) excess_wal_bytes: AtomicU64,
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
