use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LogEntry {
    #[schema(value_type = String, format = DateTime)]
    pub time: Timestamp,
    /// It begins with PostgreSQL's severity, and can have several lines.
    pub message: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BranchLogs {
    pub entries: Vec<LogEntry>,
    /// The query nodes whose entries are missing.
    pub unreachable_node_count: u32,
}
