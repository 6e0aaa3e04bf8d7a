//! Setup keys, with which many forks share the result of one migration.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Branch;

/// Identifies a setup, together with the request's token.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetupRequest {
    /// 1 to 1,024 bytes that change whenever the setup does, such as a hash of the migrations.
    pub key: String,
    /// The default is the branch of a `run` token, and otherwise `main`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub parent: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lsn: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub timestamp: Option<Timestamp>,
    /// The TTL of the branch that the request creates. The default is 60 for a claim, and 3,600 for a result.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ttl_seconds: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Setup {
    pub state: SetupState,
    pub branch: Branch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SetupState {
    /// `branch` holds the result. Fork it.
    Ready,
    /// The request has created `branch`. Run the setup on it, renew its TTL meanwhile, and complete the setup.
    Claimed,
    /// Another client is running the setup on `branch`. Repeat the request.
    Running,
}
