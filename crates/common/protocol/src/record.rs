//! Log records: every change to a tenant is one record, appended at the leader of its partition.

mod forwarded_group;
mod session_generation;

use std::time::Duration;

use pagefork_types::{
    BranchId, Lsn, PageBatch, PageRange, PartitionId, Result, SegmentIndex, StageId, TenantId,
    TenantLayout, TimelineId, Timestamp, TokenId, ensure, error,
};
use serde::{Deserialize, Serialize};

pub use self::{
    forwarded_group::{FinishedWrite, ForwardedGroup, ForwardedResult, ForwardedWriteId},
    session_generation::{MIN_GENERATION_DURATION, SessionGeneration},
};
use crate::{
    backup::{PinAction, PinId, RestoreStep},
    chunk::ChunkReference,
    define_request, define_tenant_request,
    instances::InstanceSettingsUpdate,
    lookup::{LockOwner, TenantUpdate},
    retention::LeaseId,
    revocations::TokenIdentity,
    tenant::{
        BranchInfo, Engine, Position, Principal, TenantInfo, TenantSettings, TenantSettingsUpdate,
        TimelineAttributes, TokenScope,
    },
    token_list::TokenInfo,
};

/// The largest `PageBatch` in one record. A larger transaction is staged in chunks.
pub const MAX_RECORD_PAGE_BYTES: usize = 1024 * 1024;
pub const STAGE_TIMEOUT: Duration = Duration::from_secs(60);
pub const STAGE_RENEWAL_INTERVAL: Duration = Duration::from_secs(10);

/// Makes a retry of [`AppendRecord`] apply once. The catalog keeps each outcome until the client
/// acknowledges it, or has been silent for much longer than any client retries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestId {
    /// Random for each client process and partition.
    pub client_id: u64,
    pub sequence_number: u64,
    /// The client will not retry any request below this sequence number. The catalog discards their
    /// outcomes, and rejects a delayed duplicate.
    pub acknowledged_below: u64,
    /// A generation that the partition had reached before any copy of the request was sent. Two
    /// generations later the outcome may be forgotten, so the catalog refuses the request.
    pub generation: SessionGeneration,
}

/// Returns a generation that the partition has reached.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetSessionGeneration {
    pub partition_id: PartitionId,
}
define_request!(203, GetSessionGeneration => SessionGeneration);

/// A client's `Idempotency-Key` header. The catalog replays the outcome or the final refusal for the same
/// key and request for ten minutes, and rejects the same key with another request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdempotencyKey {
    pub key_hash: u128,
    pub request_hash: u64,
}

/// What the catalog keeps for an [`IdempotencyKey`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredOutcome {
    pub request_hash: u64,
    pub result: Result<RecordOutcome>,
}

impl StoredOutcome {
    /// Returns the outcome that [`Record::AddRefusals`] stores.
    pub fn create_tenant_refusal(request_hash: u64) -> Self {
        let result = Err(error!(
            PreconditionFailed,
            "this Idempotency-Key was refused while the tenant did not exist; use a new key"
        ));
        Self { request_hash, result }
    }

    /// Another outcome of the same key, in a former tenant of the name, takes precedence over such a refusal.
    pub fn is_tenant_refusal(&self) -> bool {
        *self == Self::create_tenant_refusal(self.request_hash)
    }

    /// Returns the response to a request with the same key.
    pub fn replay_result(self, request_hash: u64) -> Result<RecordOutcome> {
        ensure!(
            self.request_hash == request_hash,
            InvalidArgument,
            "the Idempotency-Key was already used for a different request"
        );
        self.result
    }
}

/// Looks up a key in tenants of one partition, which may be deleted or purged. It checks no revocation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindOutcome {
    pub partition_id: PartitionId,
    pub tenant_ids: Vec<TenantId>,
    pub principal: Principal,
    pub key_hash: u128,
}
define_request!(207, FindOutcome => OutcomeLookup);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OutcomeLookup {
    pub outcome: Option<StoredOutcome>,
    /// See [`Record::AddPredecessors`]. Those of the first tenant.
    pub predecessor_ids: Vec<TenantId>,
    /// Whether an earlier release may have given a tenant further predecessors, which `ListPredecessors` returns.
    pub has_unknown_predecessors: bool,
    /// Whether an earlier release may have purged a tenant together with an outcome of the key.
    pub has_discarded_outcomes: bool,
}

/// Answered once a majority has synced the record and the catalog has accepted it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AppendRecord {
    pub tenant_id: TenantId,
    pub principal: Principal,
    /// `None` only for the records that are marked as idempotent.
    pub request_id: Option<RequestId>,
    pub idempotency_key: Option<IdempotencyKey>,
    pub record: Record,
    /// For a `Commit` or `AcquireOwnership`, the `undelete_lsn` of the snapshot that it builds on. It is
    /// rejected with `TimelineReplaced` unless the timeline still has that value. While a pinned SQLite branch
    /// has an owner, a commit must have that owner's epoch here instead, and is otherwise rejected with `HeadMoved`.
    pub undelete_lsn: Option<Lsn>,
    /// The leader releases this branch lock once the catalog has accepted the record.
    pub release_lock: Option<LockOwner>,
    /// Requests a [`TenantUpdate`] since this LSN. That of a commit has only the commit's own event,
    /// because concurrent commits would each repeat the events of all others.
    pub known_lsn: Option<Lsn>,
    /// The tokens whose transactions the record's commits can contain. A commit is rejected if one of its tokens, or
    /// that token's key, has been revoked for longer than a token may still be used.
    pub author_tokens: Vec<TokenIdentity>,
}
define_tenant_request!(200, AppendRecord => AppendResponse);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AppendResponse {
    pub outcome: RecordOutcome,
    pub update: Option<TenantUpdate>,
    pub generation: SessionGeneration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Record {
    /// A `CreateTenant` without a nonce. Only the replay of an older WAL applies it.
    LegacyCreateTenant { engine: Engine, layout: TenantLayout, settings: TenantSettings },
    /// Outcome: `Tenant`.
    UpdateTenant(TenantSettingsUpdate),
    /// Idempotent: ignored if the tenant has seen this `directory_version` or a later one. Outcome:
    /// `TenantDeleted`.
    DeleteTenant { directory_version: u64, purge: bool },
    /// Idempotent like `DeleteTenant`. Outcome: `Tenant`.
    RestoreTenant { directory_version: u64 },

    /// A `Fork` from before nested names were refused. Only the replay of an older WAL applies it.
    LegacyFork(Fork),
    /// `ttl_seconds`: `Some(None)` removes the TTL, `Some(Some(n))` expires it `n` seconds from now.
    /// Outcome: `Branch`.
    UpdateBranch { name: String, ttl_seconds: Option<Option<u64>>, protected: Option<bool> },
    /// Points `name` at a new timeline forked from `source`. Outcome: `Branch`.
    ResetBranch { name: String, source: String, position: Position },
    /// Outcome: `BranchDeleted`.
    DeleteBranch { name: String, purge: bool },
    /// Permanently deletes the restorable timeline `timeline_id`, or else the live branch `name`, or
    /// else the last deleted one. Outcome: `BranchDeleted`.
    PurgeBranch { name: String, timeline_id: Option<TimelineId> },
    /// A `RestoreBranch` of the same age as `LegacyFork`.
    LegacyRestoreBranch { name: String, timeline_id: Option<TimelineId>, new_name: Option<String> },

    /// Outcome: `Committed`.
    Commit(Commit),
    /// Begins a transaction too large for one record. A stage without a chunk or a renewal for
    /// [`STAGE_TIMEOUT`] is aborted. Outcome: `StageBegun`.
    BeginStage { timeline_id: TimelineId, may_use_storage_reserve: bool },
    /// Adds page images. The chunks of a stage must not overlap, and may arrive in any order.
    /// Outcome: `Done`.
    AddStageChunk { stage_id: StageId, pages: PageBatch },
    /// Idempotent. Outcome: `Done`.
    AbortStage { stage_id: StageId },

    /// Creates or renews a lease that keeps `(timeline_id, lsn)` readable for `duration_seconds`; 0
    /// releases it. Idempotent. Outcome: `Done`.
    SetLease { lease_id: LeaseId, timeline_id: TimelineId, lsn: Lsn, duration_seconds: u32 },
    /// Idempotent. Outcome: `Done`.
    RevokeToken { token_id: TokenId },
    /// Revokes every token by starting a new `token_generation`. Outcome: `Tenant`.
    RevokeAllTokens,

    /// Makes the query node at `address` the owner. Rejected with `HeadMoved` unless the current owner
    /// has `previous_epoch`. Outcome: `OwnershipAcquired`.
    AcquireOwnership { timeline_id: TimelineId, previous_epoch: Option<Lsn>, address: String },
    /// Idempotent. Outcome: `Done`.
    ReleaseOwnership { timeline_id: TimelineId, epoch: Lsn },

    /// Outcome: `Done`.
    ChangePin { pin_id: PinId, action: PinAction },
    /// See [`RestoreStep`] for the outcomes.
    RestoreBackup(RestoreStep),

    /// Applies a `Fork`, `ReplaceBranch`, `UpdateBranch`, `ResetBranch`, `ResetToParent`, `DeleteBranch` or
    /// `PurgeBranch` if the precondition holds, and is otherwise rejected with `PreconditionFailed`. Nesting combines
    /// several preconditions.
    Conditional(Box<(BranchPrecondition, Record)>),
    /// Outcome: `Branch`.
    Fork(Fork),
    /// Restores the deleted or replaced timeline `timeline_id`, or else the last one called `name`,
    /// as a branch called `new_name` or else `name`. Outcome: `Branch`.
    RestoreBranch { name: String, timeline_id: Option<TimelineId>, new_name: Option<String> },
    /// Restarts the stage's [`STAGE_TIMEOUT`]. Idempotent. Outcome: `Done`.
    RenewStage { stage_id: StageId },
    /// Creates the tenant with a protected, empty branch `main`. Idempotent; never revives a purged
    /// tenant. Rejected with `AlreadyExists` if the ID belongs to a tenant without this `creation_nonce`.
    /// Outcome: `Tenant`.
    CreateTenant {
        engine: Engine,
        layout: TenantLayout,
        settings: TenantSettings,
        creation_nonce: u64,
    },
    /// Changes nothing, and has this result, which its [`IdempotencyKey`] then keeps.
    StoreOutcome(Box<Result<RecordOutcome>>),
    /// Names the tenants that recently had the tenant's name, and so may have outcomes of the administrator's
    /// requests for it. Precedes `CreateTenant` or `RestoreTenant`. Idempotent. Outcome: `Done`.
    AddPredecessors(Vec<TenantId>),
    /// A `RevokeToken` for a token that may have tenant scope, such as the first of a generation. Rejected if
    /// tokens that were created from it may not record that.
    RevokeInitialToken { token_id: TokenId },
    /// A `Fork` that also deletes a live branch of its name, which must have a TTL. Outcome: `Branch`.
    ReplaceBranch(Fork),
    /// Gives a refusal to each of these keys, which got `TenantNotFound`, unless it has an outcome.
    /// Precedes `CreateTenant` or `RestoreTenant`. Idempotent. Outcome: `Done`.
    AddRefusals(Vec<(Principal, IdempotencyKey)>),
    /// A `SetLease` whose lease outlives a purge of the branch. The timeline stays charged until it ends.
    SetExportLease { lease_id: LeaseId, timeline_id: TimelineId, lsn: Lsn, duration_seconds: u32 },
    /// Purges a bounded batch of restorable timelines. Outcome: `BranchesPurged`.
    PurgeDeletedBranches(BulkPurge),
    /// A `ResetBranch` from the head of the live branch that has the `parent_id` of `name`. Outcome: `Branch`.
    ResetToParent { name: String },
    /// Adds a token to the tenant's list. Outcome: `TokenCreated`.
    RegisterToken(Box<TokenInfo>),
    /// A `Fork` whose branch has no parent. Outcome: `Branch`.
    CreateOrphan { fork: Fork, content: OrphanContent },
    /// Commits of one timeline, each with its own principal and LSN. Each builds on the previous one, so only
    /// the first `base_lsn` counts. They apply in order until one is rejected. Outcome: `GroupCommitted`,
    /// unless the first is rejected.
    CommitGroup(Vec<(Principal, Commit)>),
    /// Stores the name under which the directory lists the tenant again if it loses it. Follows `CreateTenant`.
    /// Idempotent. Outcome: `Done`.
    SetTenantName(String),
    /// A `CommitGroup` that also gives each forwarded write the outcome `ForwardedWriteCommitted`. The commit of
    /// a write that already has an outcome is rejected with `PreconditionFailed`.
    ForwardedGroup(ForwardedGroup),
    /// Has the request ID of a forwarded write, so it returns that write's outcome if there is one. Outcome: `Done`.
    CancelForwardedWrite,
    /// An `AddStageChunk` whose pages, all of one segment, its replicas have received by
    /// [`crate::stage::UploadChunk`]. Outcome: `Done`.
    AddUploadedChunk(ChunkReference),
    /// Changes the settings of a branch's instance, or without `branch` the tenant's. Outcome: `Done`.
    ConfigureInstances { branch: Option<String>, update: Box<InstanceSettingsUpdate> },
    /// A `Fork` with `TtlOrigin::Pinned`, which requires a TTL. Outcome: `Branch`.
    PinnedFork(Fork),
    /// A `ResetBranch` from the head of `source`, which has a later version of PostgreSQL. It keeps the branch's
    /// parent and protection, and fails unless the branch's head is `head_lsn`. Outcome: `Branch`.
    UpgradeBranch { name: String, source: String, head_lsn: Lsn },
}

/// The first two variants have the encoding of the `bool` that earlier releases stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OrphanContent {
    ParentPages,
    /// The timeline is a new root, with the parent's engine.
    Empty,
    /// The same, with this major version of PostgreSQL.
    EmptyPostgres(u8),
}

/// Selects restorable timelines.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BulkPurge {
    pub name_prefix: String,
    pub max_deleted_at: Timestamp,
    /// The lowest name and timeline ID to inspect.
    pub start: (String, TimelineId),
}

/// What a client saw of the branches that its record names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BranchPrecondition {
    /// The timeline of the live branch that the record changes.
    pub timeline_id: Option<TimelineId>,
    /// The timeline of a fork's parent or of a reset's source.
    pub source_timeline_id: Option<TimelineId>,
    pub condition: BranchCondition,
}

/// A condition on the live branch that a record changes. Format version 1 has a `bool` in its place,
/// which is encoded like the first two variants.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum BranchCondition {
    #[default]
    None,
    /// The data that a deletion or reset removes stays restorable for a nonzero retention period.
    IsRestorable,
    HasTtl,
    HasId(BranchId),
    /// It expires within this many seconds.
    HasMaxTtl(u64),
}

pub fn check_branch_id(name: &str, branch_id: BranchId, expected_id: BranchId) -> Result<()> {
    ensure!(
        branch_id == expected_id,
        PreconditionFailed,
        "branch {name:?} was created again meanwhile: it has id={branch_id}, expected {expected_id}; \
         nothing was changed"
    );
    Ok(())
}

pub fn check_has_ttl(name: &str, expires_at: Option<Timestamp>) -> Result<()> {
    ensure!(
        expires_at.is_some(),
        PreconditionFailed,
        "branch {name:?} has no TTL; nothing was changed"
    );
    Ok(())
}

impl TokenInfo {
    pub fn create_outcome(&self, tenant_id: TenantId) -> RecordOutcome {
        let Self { id: token_id, scope, expires_at, .. } = *self;
        RecordOutcome::TokenCreated { tenant_id, token_id, scope, expires_at }
    }
}

impl Record {
    /// Returns the record that takes effect.
    pub fn strip_precondition(&self) -> &Self {
        if let Self::Conditional(conditional) = self {
            conditional.1.strip_precondition()
        } else {
            self
        }
    }

    /// Returns the name that the record requests for a new branch.
    pub fn get_new_branch_name(&self) -> Option<&str> {
        match self.strip_precondition() {
            Self::Fork(fork)
            | Self::PinnedFork(fork)
            | Self::ReplaceBranch(fork)
            | Self::CreateOrphan { fork, .. } => fork.name.as_deref(),
            Self::RestoreBranch { name, new_name, .. } => Some(new_name.as_ref().unwrap_or(name)),
            _ => None,
        }
    }

    /// Returns whether the record counts against `branch_ops_per_second`.
    pub fn is_branch_operation(&self) -> bool {
        matches!(
            self,
            Self::Fork(_)
                | Self::PinnedFork(_)
                | Self::ReplaceBranch(_)
                | Self::CreateOrphan { .. }
                | Self::UpdateBranch { .. }
                | Self::ResetBranch { .. }
                | Self::ResetToParent { .. }
                | Self::UpgradeBranch { .. }
                | Self::RegisterToken(_)
                | Self::ConfigureInstances { .. }
                | Self::DeleteBranch { .. }
                | Self::PurgeBranch { .. }
                | Self::PurgeDeletedBranches(_)
                | Self::RestoreBranch { .. }
                | Self::Conditional(_)
                | Self::StoreOutcome(_)
        )
    }

    /// Returns whether a tenant that is being restored admits the record.
    pub fn is_part_of_restore(&self) -> bool {
        matches!(
            self,
            Self::RestoreBackup(_)
                | Self::Commit(_)
                | Self::BeginStage { .. }
                | Self::AddStageChunk { .. }
                | Self::RenewStage { .. }
        )
    }

    /// Returns whether the record is a commit or a group of them.
    pub fn is_commit(&self) -> bool {
        matches!(self, Self::Commit(_) | Self::CommitGroup(_) | Self::ForwardedGroup(_))
    }

    pub fn list_forwarded_results(&self) -> &[ForwardedResult] {
        if let Self::ForwardedGroup(group) = self { &group.results } else { &[] }
    }

    pub fn get_result_bytes(&self) -> usize {
        self.list_forwarded_results().iter().map(|it| it.result.len()).sum()
    }

    pub fn list_commits(&self) -> impl Iterator<Item = &Commit> {
        let (commit, group) = match self {
            Self::Commit(commit) => (Some(commit), &[][..]),
            Self::CommitGroup(commits) | Self::ForwardedGroup(ForwardedGroup { commits, .. }) => {
                (None, &commits[..])
            }
            _ => (None, &[][..]),
        };
        commit.into_iter().chain(group.iter().map(|(_, commit)| commit))
    }

    /// Returns the page writes of the record's commits or of its staged chunk.
    pub fn list_page_batches(&self) -> impl Iterator<Item = &PageBatch> {
        let chunk = if let Self::AddStageChunk { pages, .. } = self { Some(pages) } else { None };
        self.list_commits().map(|commit| &commit.pages).chain(chunk)
    }

    /// Returns `None` for a kind of record that writes no pages.
    pub fn get_page_bytes(&self) -> Option<usize> {
        match self {
            Self::AddUploadedChunk(reference) => Some(reference.size_bytes as usize),
            _ => self.list_page_batches().next().map(|_| self.get_inline_page_bytes()),
        }
    }

    /// Returns the part of [`Self::get_page_bytes`] that the record itself contains.
    pub fn get_inline_page_bytes(&self) -> usize {
        self.list_page_batches().map(|pages| pages.as_bytes().len()).sum()
    }

    /// Returns each segment that the record writes pages to, once for each of its commits.
    pub fn list_written_segments(
        &self,
        layout: TenantLayout,
    ) -> impl Iterator<Item = SegmentIndex> {
        let uploaded_index = match self {
            Self::AddUploadedChunk(it) => Some(layout.get_segment_index(it.first_page_number)),
            _ => None,
        };
        let parts = self.list_page_batches().flat_map(move |pages| pages.split_by_segment(layout));
        parts.map(|(index, _)| index).chain(uploaded_index)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fork {
    /// `None` lets the catalog generate an unused name.
    pub name: Option<String>,
    pub parent: String,
    pub position: Position,
    /// `None` applies the tenant's `default_ttl_seconds`.
    pub ttl_seconds: Option<u64>,
    /// Returns an existing branch with this name and parent, and renews its TTL.
    pub if_not_exists: bool,
}

/// One atomic change to a timeline. Discards apply first, then the stage's pages and `pages`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Commit {
    /// Rejected with `TimelineReplaced` unless this timeline holds a branch name.
    pub timeline_id: TimelineId,
    /// Rejected with `HeadMoved` unless this is the timeline's head.
    pub base_lsn: Lsn,
    /// A smaller `page_count` than at `base_lsn` discards the pages past it. Every written page must
    /// be below it.
    pub attributes: TimelineAttributes,
    /// Pages that become zeros, masking ancestors too.
    pub discards: Vec<PageRange>,
    /// A stage whose chunks become visible at this commit's LSN. They must not overlap `pages`.
    pub stage_id: Option<StageId>,
    /// A delta applies to the page at `base_lsn`, or to zeros if this commit discards it.
    pub pages: PageBatch,
    /// Lets the commit exceed `max_storage_bytes`, within a bound, so that a tenant can delete data.
    pub may_use_storage_reserve: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecordOutcome {
    Done,
    Tenant(Box<TenantInfo>),
    /// `restorable_until` is `None` if the tenant was purged.
    TenantDeleted {
        restorable_until: Option<Timestamp>,
    },
    /// `created` is true only for a fork that made a new branch.
    Branch {
        branch: Box<BranchInfo>,
        created: bool,
    },
    BranchDeleted {
        was_throwaway: bool,
    },
    Committed(Lsn),
    StageBegun(StageId),
    /// `epoch` is also the timeline's new head, except on a pinned SQLite branch.
    OwnershipAcquired {
        epoch: Lsn,
        attributes: TimelineAttributes,
    },
    RestoreBegun {
        attempt: Lsn,
        layout: TenantLayout,
    },
    TimelinesCreated(Vec<TimelineId>),
    /// What a query node signs again for a repeated request.
    TokenCreated {
        tenant_id: TenantId,
        token_id: TokenId,
        scope: TokenScope,
        expires_at: Option<Timestamp>,
    },
    /// `remainder` selects the next batch, without the timelines that lose their name after this record.
    BranchesPurged {
        purged_count: u64,
        remainder: Option<Box<BulkPurge>>,
    },
    /// `lsns` are those of a group's first commits. The next one got `rejection`, and no later one was applied.
    GroupCommitted {
        lsns: Vec<Lsn>,
        rejection: Option<Box<pagefork_types::Error>>,
    },
    ForwardedWriteCommitted(FinishedWrite),
}

impl RecordOutcome {
    /// Returns the LSNs of the record's first and last commit.
    pub fn get_commit_lsns(&self) -> Option<(Lsn, Lsn)> {
        match self {
            &Self::Committed(lsn) => Some((lsn, lsn)),
            Self::GroupCommitted { lsns, .. } => Some((*lsns.first()?, *lsns.last()?)),
            _ => None,
        }
    }
}
