//! Descriptions of tenants, branches and the callers that act on them.

use pagefork_types::{
    BranchId, Lsn, Result, TenantId, TenantLayout, TimelineId, Timestamp, TokenId, codec, ensure,
    error, mix_bits,
};
use serde::{Deserialize, Serialize};

use crate::{
    keys::AdminRole,
    quota::{Quota, QuotaUpdate, UsageCounters},
};

/// The engine that interprets a tenant's pages. The store knows only its [`Self::get_policy`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Engine {
    #[default]
    Sqlite,
    Postgres {
        major_version: u8,
    },
}

impl Engine {
    pub fn get_postgres_version(self) -> Option<u8> {
        match self {
            Self::Sqlite => None,
            Self::Postgres { major_version } => Some(major_version),
        }
    }

    /// Another engine stays as it is.
    pub fn with_postgres_version(self, major_version: u8) -> Self {
        self.get_postgres_version().map_or(self, |_| Self::Postgres { major_version })
    }

    /// Fails unless `successor` is a later version of PostgreSQL.
    pub fn check_upgrade(self, successor: Self) -> Result<()> {
        let versions = self.get_postgres_version().zip(successor.get_postgres_version());
        let (version, new_version) = versions
            .ok_or_else(|| error!(InvalidArgument, "only a PostgreSQL branch can be upgraded"))?;
        ensure!(
            new_version > version,
            InvalidArgument,
            "source has postgres_version={new_version}, which must exceed the branch's {version}"
        );
        Ok(())
    }

    /// Returns the layout of a new tenant: segments of the same size as in `default_layout`, and
    /// for PostgreSQL its block size as the page size.
    pub fn get_layout(self, default_layout: TenantLayout) -> TenantLayout {
        let page_size = match self {
            Self::Sqlite => default_layout.page_size,
            Self::Postgres { .. } => 8192,
        };
        let segment_bytes =
            u64::from(default_layout.page_size) * u64::from(default_layout.pages_per_segment);
        let page_count = segment_bytes.div_ceil(page_size.into());
        TenantLayout { page_size, pages_per_segment: page_count.try_into().unwrap_or(u32::MAX) }
    }
}

/// The settings that can change after a tenant is created.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantSettings {
    pub retention_seconds: u64,
    /// The TTL of a fork that does not state one.
    pub default_ttl_seconds: Option<u64>,
    pub quota: Quota,
    /// A tenant that is created with this has no branch, and admits only the records of a restore.
    pub is_restoring: bool,
}

impl Default for TenantSettings {
    fn default() -> Self {
        Self {
            retention_seconds: 3 * 24 * 60 * 60,
            default_ttl_seconds: None,
            quota: Quota::default(),
            is_restoring: false,
        }
    }
}

/// A change to [`TenantSettings`]. `None` keeps a value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantSettingsUpdate {
    pub retention_seconds: Option<u64>,
    pub default_ttl_seconds: Option<Option<u64>>,
    pub quota: Box<QuotaUpdate>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantInfo {
    pub id: TenantId,
    pub engine: Engine,
    pub layout: TenantLayout,
    pub settings: TenantSettings,
    pub created_at: Timestamp,
    pub last_lsn: Lsn,
    /// Tokens of an earlier generation are revoked.
    pub token_generation: u16,
    pub usage: TenantUsage,
    /// What counts against `max_storage_bytes`.
    pub storage_bytes: u64,
    /// Known only in the response to `GetTenant`, and 0 elsewhere.
    pub connection_count: u64,
    /// Deleted branches, and timelines that resets replaced. Known only where `connection_count` is.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<5, _, _>")]
    pub restorable_branch_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantUsage {
    /// Live branches.
    pub branch_count: u64,
    /// The sum of the live branches' sizes at their heads.
    pub logical_bytes: u64,
    /// Cumulative.
    pub fork_count: u64,
    /// Cumulative.
    pub commit_count: u64,
    /// Cumulative encoded bytes of page writes.
    pub written_bytes: u64,
    /// Cumulative.
    pub counters: UsageCounters,
}

/// The attributes of a timeline that commits set and forks inherit. The catalog keeps their history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[repr(Rust, packed(4))] // The padding would move each timeline to a larger size class.
pub struct TimelineAttributes {
    /// Pages at or past this number read as zeros.
    pub page_count: u32,
    /// 0 in a new tenant. SQLite stores a value that identifies the schema, so that branches with the
    /// same schema can share parsed connections. PostgreSQL stores a [`PostgresTag`].
    pub engine_tag: u64,
}

/// The `engine_tag` of a PostgreSQL timeline.
#[derive(Clone, Copy)]
pub struct PostgresTag {
    /// The low half. Page numbers are sparse, so this is the branch's logical size.
    pub used_page_count: u32,
    /// The high half, without [`Self::TRANSACTION_BIT`]. It wraps around.
    pub schema_change_count: u32,
}

impl PostgresTag {
    /// Marks the first commit after a client's transaction has begun to commit. The catalog clears it.
    pub const TRANSACTION_BIT: u64 = 1 << 63;
}

impl From<u64> for PostgresTag {
    fn from(bits: u64) -> Self {
        Self { used_page_count: bits as u32, schema_change_count: (bits >> u32::BITS) as u32 }
    }
}

impl From<PostgresTag> for u64 {
    fn from(tag: PostgresTag) -> Self {
        (Self::from(tag.schema_change_count) << u32::BITS | Self::from(tag.used_page_count))
            & !PostgresTag::TRANSACTION_BIT
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BranchInfo {
    pub tenant_id: TenantId,
    pub id: BranchId,
    pub name: String,
    pub engine: Engine,
    pub timeline_id: TimelineId,
    /// The name of the branch that it was forked or last reset from, as of that time. A reset from
    /// itself or from a descendant does not count.
    pub parent: Option<String>,
    /// `Lsn::ZERO` for a tenant's first timeline.
    pub fork_lsn: Lsn,
    /// The LSN of its last commit, or `fork_lsn` before the first.
    pub head_lsn: Lsn,
    /// Its size at `head_lsn`.
    pub logical_bytes: u64,
    pub created_at: Timestamp,
    pub expires_at: Option<Timestamp>,
    pub protected: bool,
    /// `None` also if `parent` could not be identified after an upgrade or a restore from a backup.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<2, _, _>")]
    pub parent_id: Option<BranchId>,
    /// Whether the request's principal lacks the permission to delete it or change its TTL.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<2, _, _>")]
    pub is_deletion_denied: bool,
    /// Whether a live or restorable SQLite branch has this name followed by `/` and one more component.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<3, _, _>")]
    pub has_nested_name: bool,
    /// See `SnapshotInfo::undelete_lsn`. `None` for a deleted branch.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<3, _, _>")]
    pub undelete_lsn: Option<Lsn>,
    /// `None` without a TTL, and in the outcomes of records under the rules before `PackedTimelines`.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<5, _, _>")]
    pub ttl_origin: Option<TtlOrigin>,
}

/// When a branch got its TTL. A renewal does not change it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum TtlOrigin {
    /// A backup, or the rules before `PackedTimelines`, did not record it. The branch is not a throwaway.
    #[default]
    Unknown,
    /// The branch has had a TTL since its creation. It is a throwaway: its expiry or deletion purges it.
    Creation,
    /// The branch was permanent before.
    Update,
    /// Like `Creation`, for a pinned branch. See [`crate::pinned_branches`].
    Pinned,
}

impl TtlOrigin {
    pub fn is_throwaway(self) -> bool {
        matches!(self, Self::Creation | Self::Pinned)
    }
}

/// A deleted branch, or a timeline that a reset replaced, while it can be restored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeletedBranchInfo {
    pub branch: BranchInfo,
    pub was_replaced: bool,
    pub deleted_at: Timestamp,
    pub restorable_until: Timestamp,
}

/// A position on a branch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Position {
    #[default]
    Head,
    Lsn(Lsn),
    /// Resolves to a position at most one second before this time, and never after it.
    Timestamp(Timestamp),
}

/// The authenticated caller. The query node verifies a token's signature, expiry and tenant. The
/// catalog checks revocation and scope, atomically with the operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Principal {
    /// A node acting for the cluster. In the entries of earlier releases, also every admin token.
    Admin,
    Token {
        id: TokenId,
        scope: TokenScope,
    },
    /// A token that another token created. It ends with the revocation of any of its `creators`.
    DerivedToken {
        id: TokenId,
        scope: TokenScope,
        creators: TokenCreators,
    },
    /// The admin token of the key `key_id`. The unnamed one has `AdminRole::Full`.
    AdminToken {
        key_id: u64,
        role: AdminRole,
    },
}

impl Principal {
    pub fn from_token(id: TokenId, scope: TokenScope, creators: TokenCreators) -> Self {
        match creators.is_empty() {
            true => Self::Token { id, scope },
            false => Self::DerivedToken { id, scope, creators },
        }
    }

    /// Returns whether this is an admin token, or a node acting for the cluster.
    pub fn is_admin(&self) -> bool {
        self.get_token().is_none()
    }

    /// Separates the principals' idempotency keys, so it must not change. It is 0 for `Admin`.
    pub fn compute_key_space(&self) -> u64 {
        match *self {
            Self::Admin => 0,
            _ => codec::encode(self).iter().fold(1, |hash, &byte| mix_bits(hash ^ u64::from(byte))),
        }
    }

    /// Returns `None` for the administrator.
    pub fn get_token(&self) -> Option<(TokenId, TokenScope)> {
        match *self {
            Self::Admin | Self::AdminToken { .. } => None,
            Self::Token { id, scope } | Self::DerivedToken { id, scope, .. } => Some((id, scope)),
        }
    }

    pub fn get_creators(&self) -> TokenCreators {
        match self {
            Self::DerivedToken { creators, .. } => *creators,
            Self::Admin | Self::AdminToken { .. } | Self::Token { .. } => TokenCreators::default(),
        }
    }
}

/// The chain of tokens that led to a token, oldest first. The unused entries are zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TokenCreators([TokenId; Self::MAX_COUNT]);

impl TokenCreators {
    pub const MAX_COUNT: usize = 7;

    pub fn list_ids(self) -> impl Iterator<Item = TokenId> {
        self.0.into_iter().take_while(|id| id.0 != 0)
    }

    pub fn is_empty(&self) -> bool {
        self.list_ids().next().is_none()
    }

    /// Has no effect on an empty chain.
    pub fn map_first_id(mut self, convert_id: impl FnOnce(TokenId) -> TokenId) -> Self {
        if !self.is_empty() {
            self.0[0] = convert_id(self.0[0]);
        }
        self
    }

    /// Returns `None` if the chain has [`Self::MAX_COUNT`] entries.
    pub fn append_id(mut self, id: TokenId) -> Option<Self> {
        let count = self.list_ids().count();
        *self.0.get_mut(count)? = id;
        Some(self)
    }
}

/// What a token may do within its tenant. A `BranchId` restricts it to one branch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TokenScope {
    /// Manage, read and write every branch, and manage tokens.
    Tenant,
    Read(Option<BranchId>),
    Write(Option<BranchId>),
    /// A `Fork` that cannot fork or reset its own forks. Only the replay of an older WAL has it, because an
    /// entry encodes the variant's index, and a token its name.
    LegacyFork(Option<BranchId>),
    /// Fork the parent; read, write, fork, reset, update and delete the forks that this token's ID created.
    Fork(Option<BranchId>),
    /// Read, write and fork the branch, and use like `Fork` the forks that this ID created with this scope.
    Run(BranchId),
    /// Like `Read`, and use PostgreSQL's logical replication slots.
    Replication(Option<BranchId>),
}

impl TokenScope {
    pub fn get_branch_id(self) -> Option<BranchId> {
        match self {
            Self::Tenant => None,
            Self::Read(id)
            | Self::Write(id)
            | Self::LegacyFork(id)
            | Self::Fork(id)
            | Self::Replication(id) => id,
            Self::Run(id) => Some(id),
        }
    }
}
