use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The settings of PostgreSQL instances. `null` stands for the query node's default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct InstanceSettings {
    pub memory_bytes: Option<u64>,
    pub max_sessions: Option<u64>,
    pub idle_timeout_seconds: Option<u64>,
    pub logical_replication: bool,
}

/// An absent field keeps its value. With `null`, a branch has the value of its tenant, and a tenant that of
/// the query node.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct UpdateInstanceRequest {
    /// From 64 MiB to 1 TiB. It requires the admin token.
    #[serde(deserialize_with = "crate::deserialize_nullable")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub memory_bytes: Option<Option<u64>>,
    /// From 1 to 1,000.
    #[serde(deserialize_with = "crate::deserialize_nullable")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_sessions: Option<Option<u64>>,
    /// How long an instance runs without a connection, up to 7 days.
    #[serde(deserialize_with = "crate::deserialize_nullable")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub idle_timeout_seconds: Option<Option<u64>>,
    /// For a branch: whether clients can create slots and stream its changes. It implies `restart`, and
    /// `false` drops the slots.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub logical_replication: Option<bool>,
    /// For a branch: if its instance runs with other settings, restart it now, which ends its sessions.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub restart: bool,
}
