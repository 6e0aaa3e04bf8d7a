//! What both engines report about their sessions.

mod branch_logs;
mod sessions;

pub use branch_logs::{BranchLogs, LogKey, MAX_ENTRY_COUNT, collect_entries, redact_password};
pub use sessions::{MAX_SQL_BYTES, SessionPhase, SessionReport, StatementReport};
