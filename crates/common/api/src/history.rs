use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PageOptions {
    /// The most entries in one response: 1 to 1000, default 1000.
    pub limit: Option<u32>,
    /// The `next_cursor` of the previous response.
    pub cursor: Option<String>,
}

/// A `schema_change` is a commit that changed the schema.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HistoryEvent {
    Create,
    Fork,
    Reset,
    Commit,
    SchemaChange,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HistoryEntry {
    pub event: HistoryEvent,
    /// The position after the event.
    pub lsn: u64,
    /// A position just before a commit: fork or reset here to undo it. `null` for other events.
    pub previous_lsn: Option<u64>,
    /// At most a second late. `null` for a head older than the retention period.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub time: Option<Timestamp>,
    pub logical_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct History {
    pub entries: Vec<HistoryEntry>,
    pub next_cursor: Option<String>,
}
