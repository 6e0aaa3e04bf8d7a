//! Group commit. A node's short transactions on one branch run in arrival order, each on the unacknowledged
//! pages of its predecessors. Those that finish during one append share the next record.
//!
//! Invariants:
//! - Nothing that was read from a speculative snapshot may reach a client, unless its commit succeeds or
//!   [`Snapshot::confirm_speculation`] succeeds.
//! - Queues, turns, locks and timeouts only order writers. The catalog's check of `base_lsn` fences them.

use std::{sync::Arc, time::Duration};

use pagefork_protocol::{
    lookup::SnapshotInfo,
    tenant::{Position, Principal},
};
use pagefork_types::{BranchId, ErrorCode, Lsn, NodeId, Result, TenantId, ensure, error};
use parking_lot::Mutex;
use quick_cache::{UnitWeighter, sync::Cache};
use rustc_hash::{FxBuildHasher, FxHashMap};
use tokio::{
    sync::oneshot,
    time::{self, Instant},
};

use super::{
    LockState,
    commit_chain::{Chain, MAX_HEAD_AGE},
    route::WriteRoute,
};
use crate::{BranchAddress, BranchLock, Client, Snapshot, commit::EncodedCommit};

const MAX_QUEUE_COUNT: usize = 4096;
const MAX_PRINCIPAL_COUNT: usize = 1024;
/// The leader's backlog is unlikely to have the writes since an older head.
const MAX_CACHED_HEAD_AGE: Duration = Duration::from_secs(5);
/// The next transaction starts after this time even if its predecessor is still running. Of two that run on
/// the same pages, the later commit fails with `HeadMoved`.
const TURN_TIMEOUT: Duration = Duration::from_millis(50);

/// The eviction of a queue that is in use only makes its writers compete with those of a new queue.
pub(crate) struct WriteQueues(
    Cache<(TenantId, String), Arc<WriteQueue>, UnitWeighter, FxBuildHasher>,
);

/// Orders this node's writers of one branch name.
#[derive(Default)]
pub(super) struct WriteQueue {
    pub route: Mutex<WriteRoute>,
    /// The next writer holds this mutex. The receiver resolves when the current [`Turn`] ends.
    turn_end: tokio::sync::Mutex<Option<oneshot::Receiver<()>>>,
    /// Each writer holds a clone while it waits for its turn.
    waiter_token: Arc<()>,
    state: Mutex<QueueState>,
}

#[derive(Default)]
struct QueueState {
    chain: Option<Arc<Chain>>,
    /// The branch to which a lookup allowed each principal to write. The principal gets a speculative snapshot
    /// of no other branch, such as a later one with the same name.
    principals: FxHashMap<Principal, BranchId>,
    /// When a writer outside this queue was last detected. For `MAX_HEAD_AGE` after that, each group takes
    /// the branch lock before its transactions run.
    contention_time: Option<Instant>,
    /// The branch lock of a turn that has ended without a commit, with its `grant_time`. The writers that were waiting by
    /// then use it in turn, because each would otherwise begin again at the tail of the leader's queue.
    unused_lock: Option<(Arc<LockState>, Instant)>,
}

/// The right to add the next commit to a chain. Dropping it starts the next writer.
pub(crate) struct Turn {
    queue: Arc<WriteQueue>,
    chain: Arc<Chain>,
    /// When the leader granted the branch lock. `None` in a speculative turn.
    grant_time: Option<Instant>,
    end_sender: oneshot::Sender<()>,
}

impl WriteQueues {
    pub fn new() -> Self {
        let (capacity, lifecycle) = (MAX_QUEUE_COUNT as u64, Default::default());
        Self(Cache::with(MAX_QUEUE_COUNT, capacity, UnitWeighter, FxBuildHasher, lifecycle))
    }

    pub(super) fn get_queue(&self, branch: &BranchAddress) -> Arc<WriteQueue> {
        let key = (branch.tenant_id, branch.name.clone());
        let Ok(queue) =
            self.0.get_or_insert_with(&key, || Ok::<_, std::convert::Infallible>(Arc::default()));
        queue
    }

    /// Returns the last head that this node has written or locked, if that was recent.
    pub(super) fn get_last_head_lsn(&self, branch: &BranchAddress) -> Option<Lsn> {
        self.get_queue(branch).state.lock().chain.as_ref()?.get_recent_lsn(MAX_CACHED_HEAD_AGE)
    }

    /// Lets the next queued writer build on a commit that held no turn. `commit_time` must not follow it.
    pub fn record_head(&self, branch: &BranchAddress, head: SnapshotInfo, commit_time: Instant) {
        let queue = self.get_queue(branch);
        let mut state = queue.state.lock();
        state.add_principal(branch.principal, head.branch_id);
        if state.chain.as_ref().and_then(|chain| chain.get_recent_lsn(MAX_HEAD_AGE))
            < Some(head.lsn)
        {
            state.chain = Some(Chain::create_after_commit(head, commit_time));
        }
    }
}

impl QueueState {
    fn add_principal(&mut self, principal: Principal, branch_id: BranchId) {
        if self.principals.len() == MAX_PRINCIPAL_COUNT {
            self.principals.clear();
        }
        self.principals.insert(principal, branch_id);
    }

    /// Returns whether a lookup has allowed `principal` to write to the chain's branch, if there is a chain.
    fn is_authorized(&self, principal: Principal) -> bool {
        self.principals.get(&principal).is_some_and(|&branch_id| {
            self.chain.as_ref().is_none_or(|chain| chain.branch_id == branch_id)
        })
    }
}

impl WriteQueue {
    fn speculate_on_chain(
        &self,
        client: &Client,
        branch: &BranchAddress,
    ) -> Option<(Snapshot, Arc<Chain>)> {
        let state = self.state.lock();
        let is_contended = state.contention_time.is_some_and(|time| time.elapsed() < MAX_HEAD_AGE);
        let chain = state.chain.clone().filter(|_| state.is_authorized(branch.principal))?;
        Some((chain.open_speculative_snapshot(client, branch.tenant_id, is_contended)?, chain))
    }

    /// `head` is the result of a lookup by `principal` that took the branch lock after `wait_duration`.
    fn start_chain(
        &self,
        principal: Principal,
        head: SnapshotInfo,
        wait_duration: Duration,
    ) -> Arc<Chain> {
        let (mut state, chain) = (self.state.lock(), Chain::create_under_lock(head, wait_duration));
        let previous_lsn =
            state.chain.replace(chain.clone()).and_then(|it| it.get_recent_lsn(MAX_HEAD_AGE));
        if previous_lsn.is_some_and(|lsn| lsn != head.lsn) {
            state.contention_time = Some(Instant::now());
        }
        state.add_principal(principal, head.branch_id);
        chain
    }
}

impl Client {
    /// Like [`Self::lock_branch`], for a transaction that never waits for its client and can run again. The
    /// snapshot may be speculative; see [`Snapshot::is_speculative`].
    ///
    /// Fails with `HeadMoved` if another node is the branch's committer; see [`Self::forward_write`].
    pub async fn join_write_queue(
        &self,
        branch: &BranchAddress,
        timeout: Duration,
    ) -> Result<(Snapshot, BranchLock)> {
        if self.0.pinned.find_local_branch(branch).is_some() {
            return Box::pin(self.lock_branch(branch, timeout)).await;
        }
        let (queue, arrival_time) = (self.0.write_queues.get_queue(branch), Instant::now());
        let deadline = arrival_time + timeout;
        // The cache holds one reference. In an idle queue, the lookup that takes the lock checks the principal.
        if Arc::strong_count(&queue) > 2 && !queue.state.lock().is_authorized(branch.principal) {
            let head = Box::pin(self.open_snapshot(branch, Position::Head)).await?;
            let name = &branch.name;
            ensure!(
                head.get_info().is_writable,
                PermissionDenied,
                "the token may not write to {name:?}"
            );
            queue.state.lock().add_principal(branch.principal, head.get_info().branch_id);
        }

        let _waiter_token = queue.waiter_token.clone();
        let wait_for_turn = async {
            let mut turn_end = queue.turn_end.lock().await;
            if let Some(receiver) = &mut *turn_end {
                let _ = time::timeout(TURN_TIMEOUT, receiver).await;
                *turn_end = None;
            }
            let speculate = || queue.speculate_on_chain(self, branch);
            if let Some(speculation) = speculate() {
                return (turn_end, Some(speculation));
            }
            // A request for the lock would make the chain's unsent groups fail.
            let chain = queue.state.lock().chain.clone();
            if let Some(chain) = chain {
                chain.wait_until_idle().await;
            }
            (turn_end, speculate())
        };
        let Ok((mut turn_end, speculation)) = time::timeout_at(deadline, wait_for_turn).await
        else {
            // This distinguishes a busy branch from an unavailable log.
            return Box::pin(self.lock_branch(branch, Duration::ZERO)).await;
        };
        let create_redirect =
            |node_id| error!(HeadMoved, "node_id={node_id} commits the branch's writes");
        let (committer_id, node_id) = {
            let route = queue.route.lock();
            (route.get_committer_id(), self.get_node_id().filter(|_| !route.is_bypassed()))
        };
        if let Some(committer_id) = committer_id {
            return Err(create_redirect(committer_id));
        }
        let (snapshot, mut lock, chain, grant_time) = match speculation {
            Some((snapshot, chain)) => (
                snapshot,
                BranchLock::new(self.clone(), branch.clone(), true, node_id),
                chain,
                None,
            ),
            None => {
                let request_time = Instant::now();
                let acquisition =
                    self.acquire_queue_lock(&queue, branch, node_id, arrival_time, deadline);
                let (snapshot, lock, grant_time) = Box::pin(acquisition).await?;
                let info = snapshot.get_info();
                if let Some(committer_id) = info.committer_id {
                    lock.mark_released();
                    queue.route.lock().set_committer(committer_id, info.timeline.id);
                    return Err(create_redirect(committer_id));
                }
                if self.0.pinned.can_own(info) {
                    drop(turn_end);
                    return Box::pin(self.take_and_lock_branch(branch, lock, deadline)).await;
                }
                let chain = queue.start_chain(branch.principal, *info, request_time.elapsed());
                (snapshot, lock, chain, Some(grant_time))
            }
        };
        let (end_sender, receiver) = oneshot::channel();
        *turn_end = Some(receiver);
        lock.1 = Some(Turn { queue: queue.clone(), chain, grant_time, end_sender });
        Ok((snapshot, lock))
    }

    /// Also returns the lock's `grant_time`.
    async fn acquire_queue_lock(
        &self,
        queue: &WriteQueue,
        branch: &BranchAddress,
        node_id: Option<NodeId>,
        arrival_time: Instant,
        deadline: Instant,
    ) -> Result<(Snapshot, BranchLock, Instant)> {
        let unused_lock = queue.state.lock().unused_lock.take();
        if let Some((lock, grant_time)) = unused_lock.filter(|(_, time)| arrival_time <= *time) {
            // The lock may have been lost, and this writer needs its own authorization and head.
            match self.look_up_head(branch, Some(lock.clone())).await {
                Ok(head) if lock.timeline_id.get() == Some(&head.get_info().timeline.id) => {
                    return Ok((head, BranchLock(lock, None), grant_time));
                }
                Err(error) if error.code != ErrorCode::LockTimeout => return Err(error),
                _ => {}
            }
        }
        let timeout = deadline.saturating_duration_since(Instant::now());
        let (snapshot, lock) = self.lock_or_find_committer(branch, timeout, node_id).await?;
        Ok((snapshot, lock, Instant::now()))
    }
}

impl BranchLock {
    /// Returns whether the next writer of the queue has started, because this one has outlasted its turn.
    pub fn has_lost_turn(&self) -> bool {
        self.1.as_ref().is_some_and(|turn| turn.end_sender.is_closed())
    }
}

impl Drop for BranchLock {
    /// A commit has taken the turn out of its lock.
    fn drop(&mut self) {
        if let Some(turn @ Turn { grant_time: Some(grant_time), .. }) = &self.1
            && turn.has_waiters()
            && !self.has_lost_turn()
            && !self.0.is_deferred
        {
            self.set_stall_check(|| false);
            let (queue, owner) = (turn.queue.clone(), self.0.owner);
            queue.state.lock().unused_lock = Some((self.0.clone(), *grant_time));
            // The waiters may leave.
            self.0.client.0.runtime.spawn(async move {
                time::sleep(TURN_TIMEOUT).await;
                queue.state.lock().unused_lock.take_if(|(lock, _)| lock.owner == owner);
            });
        }
    }
}

impl Turn {
    fn has_waiters(&self) -> bool {
        Arc::strong_count(&self.queue.waiter_token) > 1
    }

    /// Ends the turn, and returns the LSN of `commit` once it is durable.
    pub async fn submit_commit(self, commit: EncodedCommit) -> Result<Lsn> {
        let (queue, chain, principal) = (self.queue.clone(), self.chain.clone(), commit.principal);
        let outcome = chain.add_commit(commit, self.has_waiters())?;
        drop(self);
        outcome.await.inspect_err(|error| match error.code {
            ErrorCode::HeadMoved => queue.state.lock().contention_time = Some(Instant::now()),
            _ => _ = queue.state.lock().principals.remove(&principal),
        })
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        if !self.has_waiters() {
            self.chain.close_first_group();
        }
    }
}

impl Snapshot {
    /// A speculative snapshot may contain commits that will fail, or lack those of other nodes. Its LSN is
    /// that of its last durable commit, so it does not identify its pages.
    pub fn is_speculative(&self) -> bool {
        self.get_speculation().is_some()
    }

    /// Validates a transaction that ended without a commit. Drop its lock first.
    ///
    /// Returns the LSN of this speculative snapshot's pages if they are durable, were the head at some time
    /// after the snapshot was opened, and `branch.principal` may still write.
    pub async fn confirm_speculation(&self, branch: &BranchAddress) -> Option<Lsn> {
        let (client, info, speculation) =
            (&self.0.client, self.get_info(), self.get_speculation()?);
        let lsn = speculation.wait_until_durable().await?;
        let head = client.open_same_branch(branch, info).await.map(|head| *head.get_info());
        let Some(head) = head.ok().filter(|head| head.is_writable) else {
            client
                .0
                .write_queues
                .get_queue(branch)
                .state
                .lock()
                .principals
                .remove(&branch.principal);
            return None;
        };
        (head.lsn == lsn || speculation.has_durable_successor().await).then_some(lsn)
    }
}
