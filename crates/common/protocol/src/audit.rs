//! The audit log: requests to the controller leader.

use pagefork_types::{TenantId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::define_request;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditEvent {
    /// By the query node's clock, when the request ended.
    pub time: Timestamp,
    /// The tenant of the caller's token. For an admin token, an ID that no tenant has, or `None` in earlier releases.
    pub actor_tenant_id: Option<TenantId>,
    pub actor: String,
    /// The tenant that the request concerned.
    pub tenant: Option<String>,
    /// The HTTP method and path.
    pub action: String,
    pub detail: Option<String>,
    /// `ok` or an error code.
    pub outcome: String,
}

/// A repeated `batch_id` is ignored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AppendAuditEvents {
    pub batch_id: u64,
    pub events: Vec<AuditEvent>,
}
define_request!(153, AppendAuditEvents => (), needs_ticket = true);

/// Returns events with their IDs, newest first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListAuditEvents {
    pub tenant: Option<String>,
    pub before_id: Option<u64>,
    pub limit: u32,
}
define_request!(154, ListAuditEvents => Vec<(u64, AuditEvent)>);

/// Returns the time of the newest event that has `action` and the outcome `ok`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindLastSuccess {
    pub action: String,
}
define_request!(157, FindLastSuccess => Option<Timestamp>);
