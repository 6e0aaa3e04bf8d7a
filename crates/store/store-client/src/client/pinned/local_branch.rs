//! The head and the write lock of a pinned SQLite branch that this node owns.
//!
//! Invariant: `State::head` is the branch's head while no commit is pending and the ownership has not ended.
//! The catalog accepts only commits with the epoch, and each of those holds a [`PendingCommit`].

use std::sync::{Arc, OnceLock};

use pagefork_protocol::{
    lookup::SnapshotInfo,
    ownership::OwnershipClaim,
    pinned_branches::{MAX_VALIDATION_AGE, REVALIDATION_AGE},
    tenant::Principal,
};
use pagefork_types::Lsn;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, SetOnce},
    time::Instant,
};

use crate::{Snapshot, tenant_view::SharedTenantView};

pub(crate) struct LocalBranch {
    /// Set once the catalog has granted the ownership.
    pub claim: OnceLock<OwnershipClaim>,
    /// Closed when the ownership ends.
    pub write_lock: Arc<Semaphore>,
    pub end: SetOnce<()>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The view is complete up to the head.
    head: Option<(SnapshotInfo, SharedTenantView)>,
    pending_commit_count: usize,
    validations: FxHashMap<Principal, Validation>,
}

/// A lookup by one principal that found this ownership.
struct Validation {
    start_time: Instant,
    is_writable: bool,
    is_repeated: bool,
}

pub(super) struct LocalHead {
    pub info: SnapshotInfo,
    pub view: SharedTenantView,
    /// Whether the caller must start a lookup, and record its result.
    pub needs_revalidation: bool,
}

impl LocalBranch {
    pub fn new() -> Arc<Self> {
        let (claim, end, state) = Default::default();
        Arc::new(Self { claim, write_lock: Semaphore::new(1).into(), end, state })
    }

    /// No read that begins afterwards is answered locally.
    pub fn end_ownership(&self) {
        let _ = self.end.set(());
        self.write_lock.close();
    }

    pub fn get_epoch(&self) -> Option<Lsn> {
        self.claim.get().map(|claim| claim.epoch)
    }

    /// Returns `None` if only the log can answer. A fork or another node may already show a pending commit.
    pub(super) fn find_head(&self, principal: Principal) -> Option<LocalHead> {
        let state = &mut *self.state.lock();
        let (info, view) = state.head.as_ref()?;
        let validation = state.validations.get_mut(&principal)?;
        let age = validation.start_time.elapsed();
        if self.end.initialized() || state.pending_commit_count > 0 || age >= MAX_VALIDATION_AGE {
            return None;
        }
        Some(LocalHead {
            info: SnapshotInfo { is_writable: validation.is_writable, ..*info },
            view: view.clone(),
            needs_revalidation: age >= REVALIDATION_AGE
                && !std::mem::replace(&mut validation.is_repeated, true),
        })
    }

    /// `head` is the result of a lookup that began at `start_time`. Returns whether it names this ownership.
    pub fn record_lookup(
        &self,
        principal: Principal,
        head: &Snapshot,
        start_time: Instant,
    ) -> bool {
        let SnapshotInfo { pinned_epoch, is_writable, .. } = *head.get_info();
        if pinned_epoch.is_none() || pinned_epoch != self.get_epoch() {
            return false;
        }
        let mut state = self.state.lock();
        state.advance_head(*head.get_info(), &head.0.view);
        state.validations.retain(|_, it| it.start_time.elapsed() < MAX_VALIDATION_AGE);
        let validation = Validation { start_time, is_writable, is_repeated: false };
        state.validations.insert(principal, validation);
        true
    }

    /// Must precede the sending of a commit with this ownership's epoch.
    pub fn begin_commit(&self) -> PendingCommit<'_> {
        self.state.lock().pending_commit_count += 1;
        PendingCommit { branch: self, is_applied: false }
    }
}

impl State {
    fn advance_head(&mut self, info: SnapshotInfo, view: &SharedTenantView) {
        if self.head.as_ref().is_none_or(|(head, _)| head.lsn <= info.lsn) {
            self.head = Some((info, view.clone()));
        }
    }
}

/// Dropping it ends the ownership, unless the commit is known to be applied. A delayed copy of the commit
/// is then rejected once another epoch has begun.
pub(crate) struct PendingCommit<'a> {
    branch: &'a LocalBranch,
    is_applied: bool,
}

impl PendingCommit<'_> {
    pub fn record_head(mut self, info: SnapshotInfo, view: &SharedTenantView) {
        // The commit's base can precede the ownership.
        let info = SnapshotInfo { pinned_epoch: self.branch.get_epoch(), ..info };
        self.branch.state.lock().advance_head(info, view);
        self.is_applied = true;
    }
}

impl Drop for PendingCommit<'_> {
    fn drop(&mut self) {
        if !self.is_applied {
            self.branch.end_ownership();
        }
        self.branch.state.lock().pending_commit_count -= 1;
    }
}

/// The owner's substitute for the leader's branch lock. It too only orders writers.
pub(crate) struct LocalLock {
    pub branch: Arc<LocalBranch>,
    pub permit: Mutex<Option<OwnedSemaphorePermit>>,
}

impl LocalLock {
    /// Lets other writers proceed during a stall, and takes the lock again afterwards if it is free.
    pub fn update_permit(&self, is_stalled: bool) {
        let mut permit = self.permit.lock();
        *permit = (permit.take().filter(|_| !is_stalled)).or_else(|| {
            (!is_stalled).then(|| self.branch.write_lock.clone().try_acquire_owned().ok())?
        });
    }
}
