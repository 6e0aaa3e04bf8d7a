//! Linearizable reads of the catalog, and branch locks: requests to the leader of a partition.

mod lock_owner;
mod tenant_update;

use std::time::Duration;

use pagefork_types::{
    BranchId, Lsn, NodeId, PageBatch, PageNumber, Result, TenantId, TenantLayout, TimelineId,
    TokenId,
};
use serde::{Deserialize, Serialize};

pub use self::tenant_update::{SegmentInfo, TenantUpdate, TimelineEvent};
use crate::{
    define_tenant_request,
    record::{AppendRecord, AppendResponse},
    retention::TimelineLink,
    tenant::{
        BranchInfo, DeletedBranchInfo, Engine, Position, Principal, TenantInfo, TimelineAttributes,
    },
};

/// The event of a commit with more pages reports one range that covers them.
pub const MAX_EVENT_PAGE_COUNT: usize = 1024;

pub use self::lock_owner::LockOwner;

/// A lock that is not renewed for this long passes to the next waiter.
pub const LOCK_LEASE_DURATION: Duration = Duration::from_secs(3);

/// Resolves a branch name and position to an immutable snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenSnapshot {
    pub tenant_id: TenantId,
    pub principal: Principal,
    pub branch: String,
    pub position: Position,
    /// Acquires the branch lock before the head is read. Requires write access and `Position::Head`.
    pub lock: Option<LockRequest>,
    /// Requests a [`TenantUpdate`] since this LSN.
    pub known_lsn: Option<Lsn>,
}
define_tenant_request!(210, OpenSnapshot => SnapshotResponse);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LockRequest {
    /// A repeated request by the holder succeeds at once.
    pub owner: LockOwner,
    /// The longest wait before `LockTimeout`.
    pub timeout: Duration,
    /// The requesting node, if it can forward the transaction. See [`SnapshotInfo::committer_id`].
    pub node_id: Option<NodeId>,
    /// The requesting node's last commit to the branch, if it is recent. See [`SnapshotResponse::recent_writes`].
    pub commit_lsn: Option<Lsn>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SnapshotResponse {
    pub snapshot: Result<SnapshotInfo>,
    /// Present if it was requested and the tenant exists, also if the lookup failed.
    pub update: Option<TenantUpdate>,
    /// With a grant of the lock, the timeline's page writes after `LockRequest::commit_lsn`, oldest first. Any may
    /// be missing: they only save the holder's reads from storage.
    pub recent_writes: Vec<(Lsn, PageBatch)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotInfo {
    pub engine: Engine,
    pub layout: TenantLayout,
    pub branch_id: BranchId,
    pub timeline: TimelineLink,
    /// The LSN of the timeline's last undelete. With the timeline's ID it identifies one period in which
    /// one branch had the timeline, so that a transaction cannot outlast a deletion or reset.
    pub undelete_lsn: Option<Lsn>,
    /// The head LSN, the requested LSN, or the LSN that the timestamp resolved to.
    pub lsn: Lsn,
    pub attributes: TimelineAttributes,
    /// Whether the principal may commit to the branch.
    pub is_writable: bool,
    /// Work on a protected branch precedes the tenant's other work.
    pub is_protected: bool,
    /// Whether the branch has had a TTL since its creation.
    pub is_throwaway: bool,
    /// The position has left the retention window, so less than `RETENTION_GRACE_PERIOD` remains to lease it.
    pub needs_lease: bool,
    /// Whether a forced recovery created the timeline, so that its `fork_lsn` is the branch's head at that recovery.
    pub has_lost_fork_point: bool,
    /// Set instead of a grant of the lock, if another node than `LockRequest::node_id` is the branch's committer.
    pub committer_id: Option<NodeId>,
    /// See [`crate::pinned_branches`].
    pub is_pinned: bool,
    /// The epoch of a pinned branch's owner, if it has one.
    pub pinned_epoch: Option<Lsn>,
}

/// Returns the update for a record whose tenant moved before the response. `None` for a purged tenant.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetTenantUpdate {
    pub tenant_id: TenantId,
    pub known_lsn: Lsn,
    /// See [`crate::record::RecordOutcome::get_commit_lsns`].
    pub commit_lsns: Option<(Lsn, Lsn)>,
}
define_tenant_request!(296, GetTenantUpdate => Option<TenantUpdate>);

/// Appends a commit that was built without a lookup. The leader takes the lock that `append` releases.
/// If another owner holds it, or `branch` names another timeline, the commit fails with `HeadMoved` or
/// another error of the catalog.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LockAndAppend {
    pub branch: String,
    /// The sender, which may be the branch's committer.
    pub node_id: Option<NodeId>,
    pub append: AppendRecord,
}
define_tenant_request!(202, LockAndAppend => AppendResponse, append.tenant_id);

/// Extends a held lock, or the wait for one, by [`LOCK_LEASE_DURATION`]. Takes a held lock again if it
/// is free after a leader change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RenewLock {
    pub tenant_id: TenantId,
    /// `None` while `owner` waits for the lock.
    pub timeline_id: Option<TimelineId>,
    pub owner: LockOwner,
}
define_tenant_request!(211, RenewLock => ());

/// Releases the lock that `owner` holds in the tenant, or cancels its wait for one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReleaseLock {
    pub tenant_id: TenantId,
    pub owner: LockOwner,
}
define_tenant_request!(212, ReleaseLock => ());

/// Requires `TokenScope::Tenant` or the administrator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetTenant {
    pub tenant_id: TenantId,
    pub principal: Principal,
}
define_tenant_request!(213, GetTenant => (TenantInfo, Vec<SegmentInfo>));

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetBranch {
    pub tenant_id: TenantId,
    pub principal: Principal,
    pub name: String,
}
define_tenant_request!(214, GetBranch => BranchInfo);

/// Lists the live branches that the principal can read, ordered by name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListBranches {
    pub tenant_id: TenantId,
    pub principal: Principal,
    pub after: Option<String>,
    pub limit: u32,
}
define_tenant_request!(215, ListBranches => Vec<BranchInfo>);

/// Lists restorable timelines, ordered by name and ID. Requires what [`GetTenant`] requires.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListDeletedBranches {
    pub tenant_id: TenantId,
    pub principal: Principal,
    pub after: Option<(String, TimelineId)>,
    pub limit: u32,
}
define_tenant_request!(216, ListDeletedBranches => Vec<DeletedBranchInfo>);

/// Returns whether the timeline has neither a live nor a restorable branch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IsTimelinePurged {
    pub tenant_id: TenantId,
    pub timeline_id: TimelineId,
}
define_tenant_request!(204, IsTimelinePurged => bool);

/// Describes a timeline and its nearest ancestors, so that a client that has not seen their events can
/// still share cached pages between them. Empty if the timeline has been removed. It may be stale.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetWrittenPages {
    pub tenant_id: TenantId,
    pub timeline_id: TimelineId,
}
define_tenant_request!(217, GetWrittenPages => Vec<WrittenPages>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WrittenPages {
    pub link: TimelineLink,
    pub head_lsn: Lsn,
    /// The tenant's last LSN. The timeline has no commit between `head_lsn` and it.
    pub last_lsn: Lsn,
    /// Every page that changed on the timeline itself, ascending. `None` if there are too many.
    pub page_numbers: Option<Vec<PageNumber>>,
}

/// Returns whether tokens that were created from `token_id` may not record that, like those of 0.1.0.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MayHaveLegacyDescendants {
    pub tenant_id: TenantId,
    pub token_id: TokenId,
}
define_tenant_request!(224, MayHaveLegacyDescendants => bool);
