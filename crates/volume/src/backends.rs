//! The processes that serve clients. Other processes, such as autovacuum workers, have no restrictions.

use std::{
    pin::Pin,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::branch::Branch;

/// Returns whether the backend may write a commit record now.
pub type CommitAuthorizer =
    Box<dyn Fn() -> Pin<Box<dyn Future<Output = bool> + Send>> + Send + Sync>;

pub struct ClientBackend {
    authorize_commit: CommitAuthorizer,
}

/// The keys are process IDs in the node's namespace.
#[derive(Default)]
pub(crate) struct ClientBackends(Mutex<FxHashMap<u32, Weak<ClientBackend>>>);

impl ClientBackends {
    pub fn add_backend(&self, pid: u32, authorize_commit: CommitAuthorizer) -> Arc<ClientBackend> {
        let backend = Arc::new(ClientBackend { authorize_commit });
        let mut backends = self.0.lock();
        backends.retain(|_, backend| backend.strong_count() > 0);
        backends.insert(pid, Arc::downgrade(&backend));
        backend
    }

    fn find_backend(&self, pid: u32) -> Option<Arc<ClientBackend>> {
        self.0.lock().get(&pid)?.upgrade()
    }
}

impl Branch {
    /// Returns whether the process may write a commit record.
    pub async fn begin_backend_commit(&self, pid: u32) -> bool {
        let Some(backend) = self.backends.find_backend(pid) else { return true };
        self.fenced.run_until_cancelled((backend.authorize_commit)()).await == Some(true)
    }
}
