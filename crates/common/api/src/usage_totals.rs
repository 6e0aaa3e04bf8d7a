use std::collections::BTreeMap;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Engine;

/// A `deleted` tenant can be undeleted, and still occupies storage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum TenantState {
    Live,
    Deleted,
    Purged,
}

/// A tenant's usage since its creation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UsageTotals {
    /// With `created_at`, it identifies the tenant. A name can be reused.
    pub id: u64,
    /// `null` for a deleted tenant whose release did not record the name.
    pub name: Option<String>,
    pub engine: Engine,
    pub state: TenantState,
    #[schema(value_type = String, format = DateTime)]
    pub created_at: Timestamp,
    /// The current value.
    pub storage_bytes: u64,
    /// Cumulative values, such as `throwaway_instance_millis` and `permanent_storage_byte_seconds`. They can
    /// exceed 64 bits.
    pub counters: BTreeMap<String, u128>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UsageTotalsList {
    pub tenants: Vec<UsageTotals>,
    /// `null` on the last page.
    pub next_cursor: Option<String>,
}
