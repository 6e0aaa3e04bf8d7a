//! The heads that this node's own recent commits produced, by branch name. A writer can build on one
//! without a lookup, because the log refuses its commit unless that is still the head.

use std::time::Duration;

use pagefork_protocol::{lookup::SnapshotInfo, tenant::Principal};
use pagefork_types::TenantId;
use quick_cache::{UnitWeighter, sync::Cache};
use rustc_hash::FxBuildHasher;
use tokio::time::Instant;

use crate::{BranchAddress, BranchLock, Client, Snapshot, client::snapshot::SnapshotState};

const MAX_HEAD_COUNT: usize = 4096;
/// With the delay before a snapshot's lease, well below `RETENTION_GRACE_PERIOD`.
const MAX_HEAD_AGE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
struct RecentHead {
    principal: Principal,
    info: SnapshotInfo,
    /// Not after the commit.
    commit_time: Instant,
    /// Stays set if the guess was wrong, so that contending writers waste one commit per `MAX_HEAD_AGE`.
    is_guessed: bool,
}

pub(crate) struct RecentHeads(Cache<(TenantId, String), RecentHead, UnitWeighter, FxBuildHasher>);

impl RecentHeads {
    pub fn new() -> Self {
        Self(Cache::with(
            MAX_HEAD_COUNT,
            MAX_HEAD_COUNT as u64,
            UnitWeighter,
            FxBuildHasher,
            Default::default(),
        ))
    }

    fn get_head(&self, key: &(TenantId, String)) -> Option<RecentHead> {
        self.0.get(key).filter(|head| head.commit_time.elapsed() < MAX_HEAD_AGE)
    }

    /// Records a commit that held `lock`. `commit_time` must not follow it.
    pub fn add_head(&self, lock: &BranchLock, info: SnapshotInfo, commit_time: Instant) {
        let BranchAddress { tenant_id, principal, name } = lock.0.branch.clone();
        let key = (tenant_id, name);
        if lock.0.is_deferred || self.get_head(&key).is_none_or(|head| !head.is_guessed) {
            self.0.insert(key, RecentHead { principal, info, commit_time, is_guessed: false });
        }
    }
}

impl Client {
    /// Returns a snapshot that is probably the branch's head, and a lock that only its commit takes.
    /// Nothing that was read from the snapshot may be revealed unless that commit succeeds.
    pub fn get_speculative_head(&self, branch: &BranchAddress) -> Option<(Snapshot, BranchLock)> {
        let (tenant_id, key) = (branch.tenant_id, (branch.tenant_id, branch.name.clone()));
        let head @ RecentHead { info, .. } = self.0.recent_heads.get_head(&key)?;
        let view = self.0.views.get_view(tenant_id);
        let is_cache_current = !head.is_guessed
            && head.principal == branch.principal
            && view.read().changes.get_last_change_lsn(info.timeline.id) == Some(info.lsn);
        is_cache_current.then(|| {
            self.0.recent_heads.0.insert(key, RecentHead { is_guessed: true, ..head });
            let snapshot =
                Snapshot::new(SnapshotState { client: self.clone(), tenant_id, view, info });
            (snapshot, BranchLock::new(self.clone(), branch.clone(), true))
        })
    }
}
