use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Quota, QuotaUpdate};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Engine {
    #[default]
    Sqlite,
    Postgres,
}

impl std::str::FromStr for Engine {
    type Err = serde_json::Error;

    fn from_str(name: &str) -> serde_json::Result<Self> {
        serde_json::from_value(name.into())
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateTenantRequest {
    /// 1 to 128 ASCII letters, digits, `-`, `_` and `.`, starting with a letter or digit.
    pub name: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub engine: Option<Engine>,
    /// The major version for the engine `postgres`. The default is the query node's first installation.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub postgres_version: Option<u8>,
    /// How long history and deleted branches are kept. The default is three days.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub retention_seconds: Option<u64>,
    /// The TTL of a fork that does not state one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub default_ttl_seconds: Option<u64>,
    /// An absent field has its default.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub quota: Option<QuotaUpdate>,
    /// Creates an unprotected branch with this name instead of `main`, so that `main` can be forked from it once it
    /// is filled.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub initial_branch: Option<String>,
}

impl CreateTenantRequest {
    pub fn new(name: impl Into<String>) -> Self {
        Self { name: name.into(), ..Self::default() }
    }
}

/// An absent field keeps its value.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UpdateTenantRequest {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub retention_seconds: Option<u64>,
    /// `null` removes the default TTL.
    #[serde(default, deserialize_with = "crate::deserialize_nullable")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub default_ttl_seconds: Option<Option<u64>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub quota: Option<QuotaUpdate>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UndeleteTenantRequest {
    /// Selects one of several deleted tenants with this name. The default is the last deleted.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub id: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MoveTenantRequest {
    /// A partition of `GET /v1/cluster`. The default is the least loaded of the other partitions.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub partition_id: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Tenant {
    /// Never reused.
    pub id: u64,
    pub name: String,
    pub engine: Engine,
    /// The major version, for the engine `postgres`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub postgres_version: Option<u8>,
    pub page_size: u32,
    /// The log partition that holds the tenant.
    #[serde(default)]
    pub partition_id: u32,
    pub retention_seconds: u64,
    pub default_ttl_seconds: Option<u64>,
    pub quota: Quota,
    /// The last position of the tenant's log.
    pub last_lsn: u64,
    #[schema(value_type = String, format = DateTime)]
    pub created_at: Timestamp,
    /// The SQL endpoint of the branch `main`.
    pub url: String,
    /// The base URLs of the query nodes that are most likely to have its pages cached. Any other
    /// query node serves it too.
    pub query_urls: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CreatedTenant {
    #[serde(flatten)]
    pub tenant: Tenant,
    /// The tenant token. It is not stored, so no other response contains it.
    pub token: String,
    pub token_id: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TenantSummary {
    pub id: u64,
    pub name: String,
    pub engine: Engine,
    #[schema(value_type = String, format = DateTime)]
    pub created_at: Timestamp,
    /// Present for a deleted tenant.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub restorable_until: Option<Timestamp>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TenantList {
    /// Ordered by name.
    pub tenants: Vec<TenantSummary>,
    /// `null` on the last page.
    pub next_cursor: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Usage {
    /// The sum of the live branches' sizes.
    pub logical_bytes: u64,
    /// The bytes that one storage replica holds, history included.
    pub physical_bytes: u64,
    /// What counts against `max_storage_bytes`. It can include history that was collected in the last ten minutes.
    pub storage_bytes: u64,
    /// Live branches.
    pub branch_count: u64,
    /// Deleted branches, and timelines that resets replaced, that can still be restored.
    #[serde(default)]
    pub restorable_branch_count: u64,
    /// Open SQL connections.
    pub connection_count: u64,
    /// Cumulative.
    pub fork_count: u64,
    /// Cumulative.
    pub commit_count: u64,
    /// Cumulative bytes of page writes, after delta encoding and compression.
    pub written_bytes: u64,
    /// Cumulative pages read from storage nodes. When a log leader fails, this counter and those
    /// below lose the last 5 seconds.
    pub read_pages: u64,
    /// Cumulative.
    pub branch_ops: u64,
    /// Cumulative.
    pub sql_cpu_millis: u64,
    /// Cumulative time that requests waited for a rate quota.
    pub throttled_millis: u64,
    /// Cumulative requests refused because of a quota.
    pub refusal_count: u64,
    pub quota: Quota,
    pub retention_seconds: u64,
    pub default_ttl_seconds: Option<u64>,
}

/// The billable fields of a tenant's `Usage`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UsageSummary {
    pub id: u64,
    pub name: String,
    pub logical_bytes: u64,
    pub storage_bytes: u64,
    pub branch_count: u64,
    pub fork_count: u64,
    pub commit_count: u64,
    pub written_bytes: u64,
    pub read_pages: u64,
    pub branch_ops: u64,
    pub sql_cpu_millis: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UsageList {
    pub tenants: Vec<UsageSummary>,
    pub next_cursor: Option<String>,
}
