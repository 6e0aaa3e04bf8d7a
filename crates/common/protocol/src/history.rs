//! The history of a branch: a request to the leader of the tenant's partition.

use pagefork_types::{Lsn, TenantId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{define_tenant_request, tenant::Principal};

/// Lists the retained events of a branch's timeline below `before_lsn`, newest first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListHistory {
    pub tenant_id: TenantId,
    pub principal: Principal,
    pub name: String,
    pub before_lsn: Option<Lsn>,
    pub limit: u32,
}
define_tenant_request!(219, ListHistory => Vec<HistoryEntry>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HistoryEvent {
    Create,
    Fork,
    Reset,
    Commit,
    /// A commit that changed the part of the `engine_tag` that identifies the schema.
    SchemaChange,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryEntry {
    pub event: HistoryEvent,
    /// The position after the event.
    pub lsn: Lsn,
    /// The branch's head before a commit, where the catalog has recorded it.
    pub previous_lsn: Option<Lsn>,
    /// At most a second late. `None` once the commit has left the retention window.
    pub time: Option<Timestamp>,
    pub logical_bytes: u64,
}
