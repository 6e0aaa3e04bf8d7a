//! Quotas, usage counters, and the exchange by which query nodes share a tenant's quota.

use std::ops::{Index, IndexMut};

use pagefork_types::{PartitionId, Result, TenantId, ensure};
use serde::{Deserialize, Serialize};

use crate::{define_request, metering::Meters};

/// The limits of one tenant across the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    pub read_pages_per_second: u64,
    pub write_bytes_per_second: u64,
    pub branch_ops_per_second: u64,
    pub sql_cpu_millis_per_second: u64,
    pub max_connections: u64,
    pub max_branches: u64,
    pub max_storage_bytes: u64,
}

impl Default for Quota {
    fn default() -> Self {
        Self {
            read_pages_per_second: 250_000,
            write_bytes_per_second: 256 << 20,
            branch_ops_per_second: 2_500,
            sql_cpu_millis_per_second: 16_000,
            max_connections: 8_192,
            max_branches: 1_000_000,
            max_storage_bytes: 4 << 40,
        }
    }
}

impl Quota {
    /// The largest value of a field. JavaScript represents it exactly.
    pub const MAX_VALUE: u64 = 1_000_000_000_000_000;
    pub const MAX: Self = Self::from_values([Self::MAX_VALUE; 7]);
    /// The names of the fields, in order.
    pub const NAMES: [&str; 7] = [
        "read_pages_per_second",
        "write_bytes_per_second",
        "branch_ops_per_second",
        "sql_cpu_millis_per_second",
        "max_connections",
        "max_branches",
        "max_storage_bytes",
    ];

    const fn from_values(values: [u64; 7]) -> Self {
        Self {
            read_pages_per_second: values[0],
            write_bytes_per_second: values[1],
            branch_ops_per_second: values[2],
            sql_cpu_millis_per_second: values[3],
            max_connections: values[4],
            max_branches: values[5],
            max_storage_bytes: values[6],
        }
    }

    /// Returns the fields in the order of [`Self::NAMES`].
    pub fn list_values(&self) -> [u64; 7] {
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

    pub fn apply_update(&self, update: &QuotaUpdate) -> Self {
        let values = self.list_values();
        Self::from_values(std::array::from_fn(|index| update[index].unwrap_or(values[index])))
    }

    pub fn validate_values(&self) -> Result<()> {
        for (name, value) in Self::NAMES.into_iter().zip(self.list_values()) {
            ensure!(
                (1..=Self::MAX_VALUE).contains(&value),
                InvalidArgument,
                "quota {name}={value} must be from 1 to {}",
                Self::MAX_VALUE
            );
        }
        Ok(())
    }

    /// Returns the limit per second, in the unit in which `rate` is charged.
    pub fn get_rate_limit(&self, rate: Rate) -> u64 {
        self.list_values()[rate as usize] * rate.get_units_per_quota_unit()
    }
}

/// New values in the order of [`Quota::NAMES`]. `None` keeps a value.
pub type QuotaUpdate = [Option<u64>; 7];

/// A resource whose use per second is limited.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rate {
    /// Pages requested from storage nodes. A hit in a query node's cache is free.
    ReadPages,
    /// Page writes after delta encoding and compression.
    WriteBytes,
    BranchOps,
    SqlCpuMicros,
}

impl Rate {
    pub const ALL: [Self; 4] =
        [Self::ReadPages, Self::WriteBytes, Self::BranchOps, Self::SqlCpuMicros];

    pub fn get_quota_name(self) -> &'static str {
        Quota::NAMES[self as usize]
    }

    /// CPU time is charged in microseconds, and its quota is in milliseconds.
    pub fn get_units_per_quota_unit(self) -> u64 {
        if self == Self::SqlCpuMicros { 1_000 } else { 1 }
    }
}

/// One value for each [`Rate`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PerRate<T>(pub [T; 4]);

impl<T> PerRate<T> {
    pub fn from_fn(create_value: impl FnMut(Rate) -> T) -> Self {
        Self(Rate::ALL.map(create_value))
    }
}

impl<T> Index<Rate> for PerRate<T> {
    type Output = T;

    fn index(&self, rate: Rate) -> &T {
        &self.0[rate as usize]
    }
}

impl<T> IndexMut<Rate> for PerRate<T> {
    fn index_mut(&mut self, rate: Rate) -> &mut T {
        &mut self.0[rate as usize]
    }
}

/// What query nodes count for a tenant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsageCounters {
    pub used: PerRate<u64>,
    /// The sum of the delays that quotas imposed on requests.
    pub throttled_micros: u64,
    pub refusal_count: u64,
}

impl UsageCounters {
    /// Applies `operation` to each pair of corresponding counters.
    pub fn combine_with(&self, other: &Self, operation: fn(u64, u64) -> u64) -> Self {
        Self {
            used: PerRate::from_fn(|rate| operation(self.used[rate], other.used[rate])),
            throttled_micros: operation(self.throttled_micros, other.throttled_micros),
            refusal_count: operation(self.refusal_count, other.refusal_count),
        }
    }
}

/// Reports a query node's use of tenants of one partition, and renews its grants. The response has
/// one element for each report: `None` if the tenant does not exist.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportUsage {
    pub partition_id: PartitionId,
    /// Random for each client process and partition.
    pub client_id: u64,
    /// Increases with each request, so that the leader counts a retry once.
    pub sequence_number: u64,
    pub reports: Vec<UsageReport>,
}
define_request!(240, ReportUsage => Vec<Result<QuotaGrant>>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UsageReport {
    pub tenant_id: TenantId,
    /// Since the previous report.
    pub usage: UsageCounters,
    /// Since the previous report.
    pub meters: Meters,
    /// The limits under which `usage` was admitted. If a limit has been lowered since, the leader
    /// scales the charge down, so that the tenant has no debt for work that was within its quota.
    pub rate_limits: PerRate<u64>,
    pub open_connection_count: u64,
    /// The peak of open and waiting connections since the previous report.
    pub requested_connection_count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QuotaGrant {
    pub quota: Quota,
    /// The tenant's tokens across the cluster, or its debt.
    pub balances: PerRate<f32>,
    /// The fraction of each balance and rate that this query node may use until its next report.
    pub shares: PerRate<f32>,
    /// The connections that are reserved for this query node.
    pub connection_count: u64,
    /// The connections that it may open beyond those, because the tenant is far below its quota.
    pub spare_connection_count: u64,
    pub storage_state: StorageState,
    /// Whether a storage node has lowered `write_bytes_per_second` in `quota` below the tenant's setting.
    pub has_storage_write_limit: bool,
}

/// A tenant's storage, relative to `max_storage_bytes`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum StorageState {
    #[default]
    WithinQuota,
    /// Also the state of a tenant that has used its share of nearly full storage disks.
    QuotaReached,
    /// It has also used up the reserve for deletions.
    ReserveExhausted,
}

/// Lists the recently active tenants of a partition, by descending [`TenantLoad::get_utilization`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListBusiestTenants {
    pub partition_id: PartitionId,
    pub limit: u32,
}
define_request!(241, ListBusiestTenants => Vec<TenantLoad>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TenantLoad {
    pub tenant_id: TenantId,
    pub quota: Quota,
    /// The increase of the tenant's counters in the last `window_seconds`.
    pub recent_usage: UsageCounters,
    pub window_seconds: f64,
    pub connection_count: u64,
    pub branch_count: u64,
    pub storage_bytes: u64,
}

impl TenantLoad {
    pub fn get_use_per_second(&self, rate: Rate) -> f64 {
        self.recent_usage.used[rate] as f64 / self.window_seconds
    }

    /// Keeps the first `limit` loads by descending utilization.
    pub fn retain_busiest(loads: &mut Vec<Self>, limit: usize) {
        // The bits of non-negative floats have the order of their values.
        loads.sort_by_cached_key(|load| (!load.get_utilization().to_bits(), load.tenant_id));
        loads.truncate(limit);
    }

    /// Returns the largest fraction of a rate or connection quota that the tenant uses.
    pub fn get_utilization(&self) -> f64 {
        Rate::ALL
            .map(|rate| self.get_use_per_second(rate) / self.quota.get_rate_limit(rate) as f64)
            .into_iter()
            .fold(self.connection_count as f64 / self.quota.max_connections as f64, f64::max)
    }
}
