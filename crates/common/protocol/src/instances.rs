//! The settings of the instances that run a PostgreSQL tenant's branches.

use std::ops::RangeInclusive;

use pagefork_types::{Result, TenantId, ensure};
use serde::{Deserialize, Serialize};

use crate::{define_tenant_request, tenant::Principal};

pub const MIN_MEMORY_BYTES: u64 = 64 << 20;
const MAX_SESSION_COUNT: u64 = 1000;
const MAX_MEMORY_BYTES: u64 = 1 << 40;
const MAX_IDLE_TIMEOUT_SECONDS: u64 = 7 * 24 * 60 * 60;

/// Without a value, a branch has that of its tenant, and a tenant that of the query node. The catalog and backups
/// store it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InstanceSettings<T = Option<u64>, Flag = bool> {
    pub memory_bytes: T,
    pub max_sessions: T,
    pub idle_timeout_seconds: T,
    /// Only a branch has it.
    pub has_logical_replication: Flag,
}

/// `None` keeps a value, and `Some(None)` removes it.
pub type InstanceSettingsUpdate = InstanceSettings<Option<Option<u64>>, Option<bool>>;

impl InstanceSettings {
    pub fn apply_update(self, update: InstanceSettingsUpdate) -> Result<Self> {
        let check_range = |name: &str, value: Option<u64>, range: RangeInclusive<u64>| {
            if let Some(value) = value {
                let (min, max) = (range.start(), range.end());
                ensure!(
                    range.contains(&value),
                    InvalidArgument,
                    "{name}={value} must be from {min} to {max}"
                );
            }
            Ok(value)
        };
        Ok(Self {
            memory_bytes: check_range(
                "memory_bytes",
                update.memory_bytes.unwrap_or(self.memory_bytes),
                MIN_MEMORY_BYTES..=MAX_MEMORY_BYTES,
            )?,
            max_sessions: check_range(
                "max_sessions",
                update.max_sessions.unwrap_or(self.max_sessions),
                1..=MAX_SESSION_COUNT,
            )?,
            idle_timeout_seconds: check_range(
                "idle_timeout_seconds",
                update.idle_timeout_seconds.unwrap_or(self.idle_timeout_seconds),
                0..=MAX_IDLE_TIMEOUT_SECONDS,
            )?,
            has_logical_replication: (update.has_logical_replication)
                .unwrap_or(self.has_logical_replication),
        })
    }

    pub fn apply_defaults(self, defaults: Self) -> Self {
        Self {
            memory_bytes: self.memory_bytes.or(defaults.memory_bytes),
            max_sessions: self.max_sessions.or(defaults.max_sessions),
            idle_timeout_seconds: self.idle_timeout_seconds.or(defaults.idle_timeout_seconds),
            ..self
        }
    }
}

/// A linearizable lookup. A branch's settings include those that it has from its tenant.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetInstanceSettings {
    pub tenant_id: TenantId,
    pub principal: Principal,
    pub branch: Option<String>,
}
define_tenant_request!(276, GetInstanceSettings => InstanceSettings);
