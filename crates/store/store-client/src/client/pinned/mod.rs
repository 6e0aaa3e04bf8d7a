//! Pinned SQLite branches. Their owner opens the head and takes the write lock without a request.
//!
//! Invariant: a [`LocalBranch`] is registered before its ownership is requested, and is ended before it is replaced,
//! removed or handed over. So after a handover, no ownership that this node has obtained so far answers a read.

mod handover;
pub(crate) mod local_branch;
mod routes;

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::future::join_all;
use pagefork_protocol::{
    lookup::SnapshotInfo,
    ownership::{OwnerInfo, OwnershipClaim},
    tenant::{Position, Principal},
};
use pagefork_types::{Error, ErrorCode, Result, TenantId, ensure, error};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use tokio::time::{self, Instant};

use self::{
    local_branch::{LocalBranch, LocalHead, LocalLock},
    routes::Routes,
};
use crate::{
    BranchAddress, BranchLock, Client, NodeLease, Snapshot, client::snapshot::SnapshotState,
    completion::run_to_completion,
};

/// Bounds the attempts of one writer while other nodes keep taking the branch.
const MAX_ACQUISITION_COUNT: usize = 16;

type BranchKey = (TenantId, String);

#[derive(Default)]
pub(crate) struct PinnedBranches {
    /// This node's RPC address. A client without one takes no ownership.
    address: OnceLock<String>,
    is_stopping: AtomicBool,
    /// Whether this node has seen a pinned branch. Until then, other branches pay for no search.
    is_used: AtomicBool,
    local_branches: RwLock<FxHashMap<BranchKey, Arc<LocalBranch>>>,
    routes: Routes,
}

fn get_branch_key(branch: &BranchAddress) -> BranchKey {
    (branch.tenant_id, branch.name.clone())
}

fn create_lock_timeout_error() -> Error {
    error!(LockTimeout, "another transaction holds the branch's write lock")
}

impl PinnedBranches {
    pub fn find_local_branch(&self, branch: &BranchAddress) -> Option<Arc<LocalBranch>> {
        let find = || self.local_branches.read().get(&get_branch_key(branch)).cloned();
        self.is_used.load(Relaxed).then(find)?.filter(|local| !local.end.initialized())
    }

    /// Returns whether this node may own the branch of `head`.
    pub fn can_own(&self, head: &SnapshotInfo) -> bool {
        head.is_pinned
            && !head.engine.get_policy().requires_owner
            && self.address.get().is_some()
            && !self.is_stopping.load(Relaxed)
    }
}

impl Client {
    /// Like [`Self::open_snapshot`], for a SQL statement. It makes this node the owner of a pinned branch that has none.
    /// An owner can still return the head of a branch that was deleted, or to a token that was revoked, seconds ago.
    pub async fn open_statement_snapshot(
        &self,
        branch: &BranchAddress,
        position: Position,
    ) -> Result<Snapshot> {
        let local = self.0.pinned.find_local_branch(branch).filter(|_| position == Position::Head);
        if let Some(local) = local {
            return Box::pin(self.open_local_head(branch, &local)).await;
        }
        let snapshot = self.open_snapshot(branch, position).await?;
        if position == Position::Head && self.0.pinned.can_own(snapshot.get_info()) {
            Box::pin(self.take_branch_if_free(branch, snapshot.get_info())).await;
        }
        Ok(snapshot)
    }

    async fn open_local_head(
        &self,
        branch: &BranchAddress,
        local: &Arc<LocalBranch>,
    ) -> Result<Snapshot> {
        let Some(LocalHead { info, view, needs_revalidation }) = local.find_head(branch.principal)
        else {
            return self.validate_head(branch, local).await;
        };
        if needs_revalidation {
            let (client, branch, local) = (self.clone(), branch.clone(), local.clone());
            self.0.runtime.spawn(async move { client.validate_head(&branch, &local).await });
        }
        let (client, tenant_id) = (self.clone(), branch.tenant_id);
        Ok(Snapshot::new(SnapshotState { client, tenant_id, view, info }))
    }

    async fn validate_head(&self, branch: &BranchAddress, local: &LocalBranch) -> Result<Snapshot> {
        let (start_time, was_granted) = (Instant::now(), local.claim.get().is_some());
        let head = self.look_up_head(branch, None).await?;
        if !local.record_lookup(branch.principal, &head, start_time) && was_granted {
            local.end_ownership();
        }
        Ok(head)
    }

    /// A read needs no ownership, so it ignores a failure, and waits for no writer.
    async fn take_branch_if_free(&self, branch: &BranchAddress, head: &SnapshotInfo) {
        let result = async {
            self.0.pinned.add_route(branch);
            if head.pinned_epoch.is_some() && !self.is_pinned_to_this_node(branch).await {
                return Ok(());
            }
            let admin_branch = BranchAddress { principal: Principal::Admin, ..branch.clone() };
            let (_, lock) =
                self.lock_or_find_committer(&admin_branch, Duration::ZERO, None).await?;
            let info = self.find_owner(branch).await?;
            if self.find_other_owner(&info).is_none() {
                let local = self.take_branch(branch, info).await?;
                drop(lock);
                self.validate_head(branch, &local).await?;
            }
            Ok::<_, Error>(())
        };
        if let Err(error) = result.await {
            tracing::debug!(%error, "cannot take a pinned branch");
        }
    }

    /// Replaces the leader's lock, which keeps other nodes from taking the branch meanwhile, with the owner's.
    pub(crate) async fn take_and_lock_branch(
        &self,
        branch: &BranchAddress,
        leader_lock: BranchLock,
        deadline: Instant,
    ) -> Result<(Snapshot, BranchLock)> {
        for _ in 0..MAX_ACQUISITION_COUNT {
            let info = self.find_owner(branch).await?;
            if !self.0.pinned.can_own(&info.snapshot) {
                drop(leader_lock);
                let timeout = deadline.saturating_duration_since(Instant::now());
                return Box::pin(self.lock_branch(branch, timeout)).await;
            }
            if let Some(owner) = self.find_other_owner(&info) {
                let claim = OwnershipClaim {
                    tenant_id: branch.tenant_id,
                    timeline_id: info.snapshot.timeline.id,
                    epoch: owner.epoch,
                };
                self.release_with_consent(&owner.address, &branch.name, claim, deadline).await?;
                continue;
            }
            let local = match self.take_branch(branch, info).await {
                Err(error) if error.code == ErrorCode::HeadMoved => continue,
                // The transaction has not begun.
                Err(error) if error.code == ErrorCode::OutcomeUnknown => {
                    return Err(Error::new(ErrorCode::Unavailable, error.message));
                }
                result => result?,
            };
            if let Some(result) = self.lock_owned_branch(branch, local, deadline).await? {
                return Ok(result);
            }
        }
        Err(create_lock_timeout_error())
    }

    /// Returns `None` if the ownership has ended.
    pub(crate) async fn lock_owned_branch(
        &self,
        branch: &BranchAddress,
        local: Arc<LocalBranch>,
        deadline: Instant,
    ) -> Result<Option<(Snapshot, BranchLock)>> {
        // A principal that may not write must not wait for the lock.
        let is_writable = self.open_local_head(branch, &local).await?.get_info().is_writable;
        ensure!(
            is_writable,
            PermissionDenied,
            "the token may not write to branch {:?}",
            branch.name
        );
        let acquisition = time::timeout_at(deadline, local.write_lock.clone().acquire_owned());
        let Ok(permit) = acquisition.await.map_err(|_| create_lock_timeout_error())? else {
            return Ok(None);
        };
        let head = self.open_local_head(branch, &local).await?;
        if local.get_epoch().is_none_or(|epoch| head.get_info().pinned_epoch != Some(epoch)) {
            return Ok(None);
        }
        let local_lock = LocalLock { branch: local, permit: Some(permit).into() };
        let lock = BranchLock::from_local_lock(self.clone(), branch.clone(), local_lock);
        self.0.renewals.add_lock(&lock.0);
        Ok(Some((head, lock)))
    }

    /// `info` names no other node as the owner.
    async fn take_branch(
        &self,
        branch: &BranchAddress,
        info: OwnerInfo,
    ) -> Result<Arc<LocalBranch>> {
        let (pinned, epoch) = (&self.0.pinned, info.snapshot.pinned_epoch);
        ensure!(pinned.can_own(&info.snapshot), HeadMoved, "the branch is no longer pinned");
        let current = pinned.find_local_branch(branch);
        if let Some(local) = current.filter(|it| epoch.is_some() && it.get_epoch() == epoch) {
            return Ok(local);
        }
        let (local, key) = (LocalBranch::new(), get_branch_key(branch));
        pinned.is_used.store(true, Relaxed);
        pinned.routes.remove_route(&key);
        {
            let mut local_branches = pinned.local_branches.write();
            if let Some(previous) = local_branches.insert(key.clone(), local.clone()) {
                previous.end_ownership();
            }
        }
        let address = pinned.address.get().expect("can_own requires an address").clone();
        let lease = self.hold_node_lease(branch.tenant_id, &address);
        let registration = Registration { client: self.clone(), key, local };
        let acquisition = Box::pin(async move {
            let Registration { client, key: (tenant_id, _), local } = &registration;
            let (claim, _) = client.request_ownership(*tenant_id, &info, address).await?;
            local.claim.get_or_init(|| claim);
            let (runtime, local) = (client.0.runtime.clone(), local.clone());
            runtime.spawn(registration.hold_ownership(lease, claim));
            Ok(local)
        });
        run_to_completion(&self.0.runtime, acquisition).await
    }

    /// Lets other nodes write to this node's pinned SQLite branches. It is for a node that is about to exit.
    pub async fn release_pinned_branches(&self) {
        self.0.pinned.is_stopping.store(true, Relaxed);
        let branches = Vec::from_iter(self.0.pinned.local_branches.read().values().cloned());
        branches.iter().for_each(|local| local.end_ownership());
        let claims = branches.iter().filter_map(|local| local.claim.get());
        join_all(claims.map(|&claim| self.release_ownership(claim))).await;
    }
}

/// Dropping it ends the ownership on this node.
struct Registration {
    client: Client,
    key: BranchKey,
    local: Arc<LocalBranch>,
}

impl Registration {
    /// The release also frees the name of a deleted branch. If it fails, the next user of the name asks for a handover.
    async fn hold_ownership(self, lease: NodeLease, claim: OwnershipClaim) {
        tokio::select! {
            biased;
            _ = self.local.end.wait() => {}
            () = self.client.wait_for_ownership_end(&lease, claim) => self.local.end_ownership(),
        }
        if let Err(error) = self.client.release_ownership(claim).await {
            tracing::debug!(%error, "cannot release a pinned branch");
        }
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.local.end_ownership();
        let mut local_branches = self.client.0.pinned.local_branches.write();
        if local_branches.get(&self.key).is_some_and(|it| Arc::ptr_eq(it, &self.local)) {
            local_branches.remove(&self.key);
        }
    }
}
