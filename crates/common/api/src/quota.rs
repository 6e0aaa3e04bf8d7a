use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// A tenant's limits across the cluster. A rate allows a burst of one second's worth.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Quota {
    /// Pages read from storage nodes. Hits in a query node's cache are free.
    pub read_pages_per_second: u64,
    /// Page writes, after delta encoding and compression.
    pub write_bytes_per_second: u64,
    /// Forks, updates, resets, deletions and restores of branches.
    pub branch_ops_per_second: u64,
    /// CPU time of SQL statements; 1000 is one core.
    pub sql_cpu_millis_per_second: u64,
    /// Open SQL connections.
    pub max_connections: u64,
    /// Live branches, `main` included.
    pub max_branches: u64,
    /// Stored bytes of one replica, history included. Data that branches share counts once.
    pub max_storage_bytes: u64,
}

/// The values are in the order of the fields.
impl From<[u64; 7]> for Quota {
    fn from(values: [u64; 7]) -> Self {
        let [read, write, branch_ops, sql_cpu, connections, branches, storage] = values;
        Self {
            read_pages_per_second: read,
            write_bytes_per_second: write,
            branch_ops_per_second: branch_ops,
            sql_cpu_millis_per_second: sql_cpu,
            max_connections: connections,
            max_branches: branches,
            max_storage_bytes: storage,
        }
    }
}

/// Changes to a `Quota`. Each value is from 1 to 10^15. An absent field keeps its value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct QuotaUpdate {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub read_pages_per_second: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub write_bytes_per_second: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub branch_ops_per_second: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sql_cpu_millis_per_second: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_connections: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_branches: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_storage_bytes: Option<u64>,
}

impl QuotaUpdate {
    /// Sets every quota to `value`.
    pub fn from_uniform_value(value: u64) -> Self {
        let value = Some(value);
        Self {
            read_pages_per_second: value,
            write_bytes_per_second: value,
            branch_ops_per_second: value,
            sql_cpu_millis_per_second: value,
            max_connections: value,
            max_branches: value,
            max_storage_bytes: value,
        }
    }

    /// Returns the values in the order of the fields.
    pub fn list_values(&self) -> [Option<u64>; 7] {
        [
            self.read_pages_per_second,
            self.write_bytes_per_second,
            self.branch_ops_per_second,
            self.sql_cpu_millis_per_second,
            self.max_connections,
            self.max_branches,
            self.max_storage_bytes,
        ]
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct TopOptions {
    /// The most tenants in the response: 1 to 1000, default 20.
    pub limit: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TopTenants {
    /// Recently active tenants, by descending `utilization`.
    pub tenants: Vec<TenantLoad>,
}

/// Rates are averages over the last 5 to 10 seconds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TenantLoad {
    pub id: u64,
    pub name: String,
    /// The largest fraction of a rate or connection quota that the tenant uses; 1 is all of it.
    pub utilization: f64,
    pub usage: QuotaUse,
    pub quota: Quota,
    /// The delays of concurrent requests add up, so this can exceed 1000.
    pub throttled_millis_per_second: f64,
    pub refusals_per_second: f64,
}

/// The current value of what each quota limits.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct QuotaUse {
    pub read_pages_per_second: f64,
    pub write_bytes_per_second: f64,
    pub branch_ops_per_second: f64,
    pub sql_cpu_millis_per_second: f64,
    pub connection_count: u64,
    pub branch_count: u64,
    pub storage_bytes: u64,
}
