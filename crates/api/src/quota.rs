use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A tenant's limits across the cluster. A rate allows a burst of one second's worth.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Quota {
    /// Pages read from storage nodes. Hits in a query node's cache are free.
    pub read_pages_per_second: u64,
    /// Page writes, after delta encoding and compression.
    pub write_bytes_per_second: u64,
    /// Forks, updates, resets, deletions and restores of branches, and token revocations.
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
