use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SessionList {
    pub sessions: Vec<SessionSummary>,
    /// The recent statements that took at least a second, newest first. Those of PostgreSQL are only in each branch's logs.
    pub slow_statements: Vec<SlowStatement>,
    /// The query nodes whose entries are missing, because they did not respond.
    pub unreachable_node_ids: Vec<u32>,
}

/// An open Hrana stream, or a PostgreSQL backend.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SessionSummary {
    /// Begins with the ID of its query node.
    pub id: String,
    pub branch: String,
    /// `null` for the admin token.
    pub token_id: Option<String>,
    /// `active`, `idle` or `idle_in_transaction`.
    pub state: String,
    /// The time since `state` last changed.
    pub state_millis: u64,
    /// For PostgreSQL, whether its transaction has written or locked a row.
    pub holds_write_lock: bool,
    /// The start of the running or last statement, without its arguments.
    pub sql: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SlowStatement {
    pub branch: String,
    /// `null` for the admin token.
    pub token_id: Option<String>,
    /// The time since it ended.
    pub age_seconds: u64,
    /// Includes its waits for the write lock, for quotas and for a cursor's reader.
    pub duration_millis: u64,
    /// The stages that took at least a millisecond of that time, such as `lock` and `page_read`. It is empty if the
    /// client left before the statement ended.
    #[serde(default)]
    pub stage_millis: BTreeMap<String, u64>,
    /// Its start, without its arguments.
    pub sql: String,
}
