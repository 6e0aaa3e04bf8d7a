//! A PostgreSQL tenant's default database, and the settings of the instances that run its branches.

use std::ops::RangeInclusive;

use pagefork_types::{Result, TenantId, ensure};
use serde::{Deserialize, Serialize};

use crate::{define_tenant_request, tenant::Principal};

pub const MIN_MEMORY_BYTES: u64 = 64 << 20;
pub const MAX_SESSION_COUNT: u64 = 1000;
const MAX_MEMORY_BYTES: u64 = 1 << 40;
const MAX_IDLE_TIMEOUT_SECONDS: u64 = 7 * 24 * 60 * 60;
const MAX_DATABASE_NAME_BYTES: usize = 63;

/// Without a value, a branch has that of its tenant, and a tenant that of the query node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InstanceSettings<T = Option<u64>> {
    pub memory_bytes: T,
    pub max_sessions: T,
    pub idle_timeout_seconds: T,
}

/// `None` keeps a value, and `Some(None)` removes it.
pub type InstanceSettingsUpdate = InstanceSettings<Option<Option<u64>>>;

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
        })
    }

    pub fn apply_defaults(self, defaults: Self) -> Self {
        Self {
            memory_bytes: self.memory_bytes.or(defaults.memory_bytes),
            max_sessions: self.max_sessions.or(defaults.max_sessions),
            idle_timeout_seconds: self.idle_timeout_seconds.or(defaults.idle_timeout_seconds),
        }
    }
}

pub fn validate_database_name(name: &str) -> Result<()> {
    ensure!(
        (1..=MAX_DATABASE_NAME_BYTES).contains(&name.len())
            && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
            && !matches!(name, "template0" | "template1"),
        InvalidArgument,
        "database=\"{name:.100}\" must have 1 to {MAX_DATABASE_NAME_BYTES} ASCII letters, digits, '-' and '_', \
         and must not be template0 or template1"
    );
    Ok(())
}

/// A part of the stored backup format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InstancesDescription {
    pub default_database: Option<String>,
    pub tenant_settings: InstanceSettings,
    /// By the name of a live branch.
    pub branch_settings: Vec<(String, InstanceSettings)>,
}

/// A linearizable lookup. A branch's settings include those that it has from its tenant.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetInstanceSettings {
    pub tenant_id: TenantId,
    pub principal: Principal,
    pub branch: Option<String>,
}
define_tenant_request!(276, GetInstanceSettings => InstanceSettings);

/// A linearizable lookup.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetDefaultDatabase {
    pub tenant_id: TenantId,
}
define_tenant_request!(277, GetDefaultDatabase => DefaultDatabase);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DefaultDatabase {
    pub name: Option<String>,
    /// It cannot change once it is set, or the tenant has a commit.
    pub is_final: bool,
}
