mod commit_chain;
mod committer;
pub(crate) mod forwarding;
mod route;
pub(crate) mod write_queue;

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use pagefork_protocol::lookup::{LockOwner, LockRequest, ReleaseLock};
use pagefork_types::{NodeId, TimelineId};
use parking_lot::Mutex;

use self::write_queue::Turn;
use crate::{BranchAddress, Client, client::pinned::local_branch::LocalLock};

/// The advisory write lock of a branch. It is renewed until it is dropped or used for a commit.
pub struct BranchLock(pub(crate) Arc<LockState>, pub(crate) Option<Turn>);

pub(crate) struct LockState {
    pub client: Client,
    pub branch: BranchAddress,
    /// Whether the lock is requested only together with the commit.
    pub is_deferred: bool,
    pub owner: LockOwner,
    /// This node, if the transaction could be forwarded.
    pub node_id: Option<NodeId>,
    /// Set when the lock is granted.
    pub timeline_id: OnceLock<TimelineId>,
    pub is_released: AtomicBool,
    /// A renewal that reaches the leader after the commit takes the lock again.
    pub is_renewed: AtomicBool,
    pub stall_check: Mutex<Box<dyn Fn() -> bool + Send>>,
    /// Set if this node owns the pinned branch. The leader then knows nothing of the lock.
    pub local_lock: Option<Box<LocalLock>>,
}

impl BranchLock {
    /// Creates a lock that is not granted yet. Dropping it cancels the request for it.
    pub(crate) fn new(
        client: Client,
        branch: BranchAddress,
        is_deferred: bool,
        node_id: Option<NodeId>,
    ) -> Self {
        Self(Arc::new(LockState::new(client, branch, is_deferred, node_id)), None)
    }

    pub(crate) fn from_local_lock(client: Client, branch: BranchAddress, lock: LocalLock) -> Self {
        let mut state = LockState::new(client, branch, false, None);
        state.local_lock = Some(lock.into());
        Self(Arc::new(state), None)
    }

    /// Other writers may take the lock while `is_stalled` returns `true`. That is safe because the log
    /// refuses a commit whose snapshot is no longer the head. Replaces the previous check.
    pub fn set_stall_check(&self, is_stalled: impl Fn() -> bool + Send + 'static) {
        *self.0.stall_check.lock() = Box::new(is_stalled);
    }

    /// Records that a commit has released the lock.
    pub(crate) fn mark_released(&self) {
        self.0.is_released.store(true, Ordering::Relaxed);
    }
}

impl LockState {
    fn new(
        client: Client,
        branch: BranchAddress,
        is_deferred: bool,
        node_id: Option<NodeId>,
    ) -> Self {
        let owner = client.0.environment.random.generate_u64();
        Self {
            client,
            branch,
            is_deferred,
            owner,
            node_id,
            timeline_id: OnceLock::new(),
            is_released: is_deferred.into(),
            is_renewed: false.into(),
            stall_check: Mutex::new(Box::new(|| false)),
            local_lock: None,
        }
    }

    pub fn create_request(&self, timeout: Duration) -> LockRequest {
        let commit_lsn = self.client.0.write_queues.get_last_head_lsn(&self.branch);
        LockRequest { owner: self.owner, timeout, node_id: self.node_id, commit_lsn }
    }
}

impl Drop for LockState {
    fn drop(&mut self) {
        if self.local_lock.is_none() && (!*self.is_released.get_mut() || *self.is_renewed.get_mut())
        {
            let request = ReleaseLock { tenant_id: self.branch.tenant_id, owner: self.owner };
            let cluster = self.client.0.cluster.clone();
            // If the request fails, the lock's lease expires.
            self.client.0.runtime.spawn(async move { cluster.submit_to_tenant(&request).await });
        }
    }
}
