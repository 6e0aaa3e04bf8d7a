//! A tenant's cumulative usage, as a partition lists it.

use pagefork_types::{PartitionId, TenantId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{
    define_request,
    metering::{Meters, PerBranchKind},
    tenant::{Engine, TenantUsage},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TenantState {
    Live,
    Deleted,
    Purged,
}

/// A tenant's durable usage since its creation. The catalog stores it after a purge.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsageTotals {
    pub id: TenantId,
    /// A tenant of an earlier release may lack it.
    pub name: Option<String>,
    pub engine: Engine,
    pub state: TenantState,
    pub created_at: Timestamp,
    pub storage_bytes: u64,
    /// It omits the forks and writes of the restore that created the tenant.
    pub usage: TenantUsage,
    pub meters: Meters,
    pub storage_byte_micros: PerBranchKind<u128>,
}

/// Lists a partition's live, deleted and recently purged tenants, by ascending ID.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListUsageTotals {
    pub partition_id: PartitionId,
    pub start: TenantId,
    pub limit: u32,
}
define_request!(242, ListUsageTotals => Vec<UsageTotals>);
