use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct CreateBranchRequest {
    /// Any Git branch name of up to 255 bytes. The default is a generated name.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// The default is the branch of a `run` token, and otherwise `main`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub parent: Option<String>,
    /// Forks at this position instead of the parent's head.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lsn: Option<u64>,
    /// Forks at a position at most one second before this time. Excludes `lsn`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub timestamp: Option<Timestamp>,
    /// Deletes the branch permanently after this time. The default is the tenant's
    /// `default_ttl_seconds`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ttl_seconds: Option<u64>,
    /// Returns an existing branch with this name and parent, and renews its TTL.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub if_not_exists: bool,
    /// Deletes an existing branch with this name, which must have a TTL, if and only if the fork
    /// succeeds. Excludes `if_not_exists`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub replace: bool,
    /// The fork does not record `parent`. It still shares all its pages, deleted values included.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub orphan: bool,
    /// Creates an orphan with the empty database of a new tenant. The token must be able to fork `parent`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub empty: bool,
    /// Keeps the fork on one query node, which answers without asking the log. Requires a TTL, and excludes
    /// `replace`, `orphan` and `empty`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub pinned: bool,
    /// With `empty`, the major version of PostgreSQL. The default is that of `parent`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub postgres_version: Option<u8>,
}

impl CreateBranchRequest {
    pub fn new(name: impl Into<String>, parent: impl Into<String>) -> Self {
        Self { name: Some(name.into()), parent: Some(parent.into()), ..Self::default() }
    }
}

/// An absent field keeps its value.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UpdateBranchRequest {
    /// Expires the branch this long from now. `null` removes the TTL.
    #[serde(default, deserialize_with = "crate::deserialize_nullable")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ttl_seconds: Option<Option<u64>>,
    /// A protected branch cannot be deleted or reset.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub protected: Option<bool>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ResetBranchRequest {
    /// Any branch, the reset one included. The default is the branch itself with `lsn` or `timestamp`, and
    /// otherwise the branch whose `id` is its `parent_id`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub source: Option<String>,
    /// Resets to this position instead of the source's head.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lsn: Option<u64>,
    /// Resets to a position at most one second before this time. Excludes `lsn`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub timestamp: Option<Timestamp>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UpgradeBranchRequest {
    /// An unprotected branch of a later `postgres_version`, with a copy of the roles and databases. Its
    /// passwords are replaced, even if the request fails.
    pub source: String,
    /// The position that `source` is a copy of. The request fails if the branch has a later commit.
    pub head_lsn: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UndeleteBranchRequest {
    /// Selects one of several restorable timelines with this name. The default is the last.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub timeline_id: Option<u64>,
    /// Restores it under this name. Required while the old name is in use, as after a reset.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub new_name: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ReadPageOptions {
    /// The default is the branch's head.
    pub lsn: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Branch {
    /// A reset keeps the ID. A new branch with the same name has another.
    pub id: u64,
    pub name: String,
    /// `id` and `timeline_id` are unique only within this tenant.
    pub tenant_id: u64,
    /// Changes with every reset.
    pub timeline_id: u64,
    /// The name of the branch that it was forked or last reset from, as of that time. A reset from
    /// itself or from a descendant does not count.
    pub parent: Option<String>,
    /// The `id` of `parent`, which may have been deleted. `null` also if that is unknown.
    pub parent_id: Option<u64>,
    pub fork_lsn: u64,
    /// The position of its last commit, or `fork_lsn` before the first.
    pub head_lsn: u64,
    pub logical_bytes: u64,
    /// The major version. Absent in a SQLite tenant.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub postgres_version: Option<u8>,
    pub protected: bool,
    /// A pinned branch cannot be reset or replaced, and keeps its TTL.
    #[serde(default)]
    pub pinned: bool,
    /// Whether the request's token may delete the branch and change its TTL, unless it is protected.
    #[serde(default)]
    pub may_delete: bool,
    #[schema(value_type = String, format = DateTime)]
    pub created_at: Timestamp,
    #[schema(value_type = Option<String>, format = DateTime)]
    pub expires_at: Option<Timestamp>,
    /// `null` without a TTL.
    pub ttl_origin: Option<TtlOrigin>,
    /// The SQL endpoint. It contains no credential.
    pub url: String,
    /// For PostgreSQL, the endpoint whose clients share server processes between their transactions.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pooled_url: Option<String>,
    /// Present in a list of restorable branches.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub deletion: Option<Deletion>,
}

impl Branch {
    /// Returns whether the branch's expiry or deletion is permanent.
    pub fn is_throwaway(&self) -> bool {
        self.ttl_origin == Some(TtlOrigin::Creation)
    }
}

/// When a branch got its TTL. A renewal does not change it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TtlOrigin {
    /// The branch has had a TTL since its creation. It is a throwaway, and cannot be restored.
    Creation,
    /// The branch was permanent before. It stays restorable after its expiry or deletion.
    Update,
    /// A backup or an earlier release did not record it. The branch stays restorable too.
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Deletion {
    /// True if a reset replaced the timeline, false if the branch was deleted.
    pub replaced: bool,
    #[schema(value_type = String, format = DateTime)]
    pub deleted_at: Timestamp,
    #[schema(value_type = String, format = DateTime)]
    pub restorable_until: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BranchList {
    /// Ordered by name.
    pub branches: Vec<Branch>,
    /// `null` on the last page.
    pub next_cursor: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DeleteBranchOptions {
    /// Deletes permanently. If no live branch has the name, purges the last deleted one.
    pub purge: bool,
    /// With `purge`, purges this entry of the list of deleted branches, and no live branch.
    pub timeline_id: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PurgeBranchesRequest {
    /// Selects the names that start with this text. An empty one selects all.
    pub prefix: String,
    /// Selects those that were deleted or replaced before this time. It is required, so that a retried or delayed
    /// request spares later deletions.
    #[schema(value_type = String, format = DateTime)]
    pub deleted_before: Timestamp,
    /// The previous response's `next_cursor`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cursor: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PurgeBranchesResponse {
    /// The timelines that this request purged. It can be 0 although more remain.
    pub purged_count: u64,
    /// `null` after the last batch.
    pub next_cursor: Option<String>,
}
