//! How each pragma is treated. One that is not listed does nothing, like an unknown one in SQLite.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PragmaPolicy {
    /// Runs as in SQLite.
    Native,
    /// A session setting that takes effect without accessing the database.
    Flag,
    /// A session setting that may depend on the database, or write to it.
    Setting,
    /// The value is managed by the engine. Setting it succeeds and does nothing.
    Fixed,
    /// Answered by the session.
    Emulated,
    Denied,
    Unknown,
}

/// `name` is in lower case.
pub(crate) fn get_pragma_policy(name: &str) -> PragmaPolicy {
    match name {
        "application_id" | "collation_list" | "compile_options" | "database_list"
        | "defer_foreign_keys" | "foreign_key_check" | "foreign_key_list" | "freelist_count"
        | "function_list" | "incremental_vacuum" | "index_info" | "index_list" | "index_xinfo"
        | "integrity_check" | "module_list" | "optimize" | "page_count" | "pragma_list"
        | "quick_check" | "schema_version" | "shrink_memory" | "table_info" | "table_list"
        | "table_xinfo" | "user_version" | "wal_checkpoint" => PragmaPolicy::Native,
        "automatic_index"
        | "case_sensitive_like"
        | "cell_size_check"
        | "count_changes"
        | "foreign_keys"
        | "full_column_names"
        | "ignore_check_constraints"
        | "legacy_alter_table"
        | "query_only"
        | "read_uncommitted"
        | "recursive_triggers"
        | "reverse_unordered_selects"
        | "short_column_names"
        | "trusted_schema"
        | "writable_schema" => PragmaPolicy::Flag,
        "analysis_limit" | "auto_vacuum" | "encoding" | "max_page_count" | "page_size" => {
            PragmaPolicy::Setting
        }
        "cache_size"
        | "cache_spill"
        | "checkpoint_fullfsync"
        | "default_cache_size"
        | "fullfsync"
        | "journal_size_limit"
        | "locking_mode"
        | "mmap_size"
        | "secure_delete"
        | "synchronous"
        | "temp_store"
        | "threads"
        | "wal_autocheckpoint" => PragmaPolicy::Fixed,
        "busy_timeout" | "data_version" | "journal_mode" => PragmaPolicy::Emulated,
        "data_store_directory" | "hard_heap_limit" | "soft_heap_limit" | "temp_store_directory" => {
            PragmaPolicy::Denied
        }
        _ => PragmaPolicy::Unknown,
    }
}

/// Returns whether statements can give other results with this `Flag` or `Setting` than in a new
/// session. `value` is in lower case.
pub(crate) fn changes_behavior(name: &str, value: &str) -> bool {
    let is_enabled = matches!(value, "on" | "yes" | "true" | "full" | "extra")
        || value.parse::<u32>().is_ok_and(|number| number != 0);
    match name {
        "analysis_limit" | "automatic_index" | "cell_size_check" | "read_uncommitted"
        | "trusted_schema" => false,
        "foreign_keys" | "short_column_names" => !is_enabled,
        "auto_vacuum" => !matches!(value, "none" | "0"),
        "encoding" => !matches!(value, "utf-8" | "utf8"),
        "page_size" => value != "4096",
        _ => is_enabled,
    }
}

/// Returns the value that a `Flag` or `Setting` has in a new connection to an empty database.
pub(crate) fn get_default_value(name: &str) -> &'static str {
    match name {
        "automatic_index" | "foreign_keys" | "short_column_names" | "trusted_schema" => "1",
        "encoding" => "utf-8",
        "max_page_count" => "4294967294",
        _ => "0",
    }
}

/// Like SQLite, ignores what follows the digits, and returns 0 for a negative number, an overflow or no digits.
pub(crate) fn parse_timeout_millis(value: &str) -> u32 {
    let (digits, radix) = match value.strip_prefix("0x") {
        Some(digits) => (digits, 16),
        None => (value.strip_prefix('+').unwrap_or(value), 10),
    };
    let digits = digits.split(|character: char| !character.is_digit(radix)).next();
    i32::from_str_radix(digits.unwrap_or_default(), radix).map_or(0, i32::unsigned_abs)
}

/// A pragma that SQLite parsed and did not run.
pub(crate) struct InterceptedPragma {
    pub name: String,
    pub value: Option<String>,
}

impl InterceptedPragma {
    /// Returns whether the value is one with which SQLite reports the setting and keeps it.
    pub fn is_query(&self) -> bool {
        let number = self.value.as_deref().and_then(|value| value.parse::<i64>().ok());
        matches!(
            (self.name.as_str(), number),
            ("analysis_limit", Some(..0)) | ("max_page_count", Some(..=0))
        )
    }

    /// Returns the statement that produces the pragma's result, if it has one.
    pub fn get_result_sql(&self, busy_timeout_millis: u32, lsn: u64) -> Option<String> {
        match self.name.as_str() {
            "busy_timeout" => Some(format!("SELECT {busy_timeout_millis} AS timeout")),
            // As in SQLite, it begins a read, which fixes the snapshot of the transaction.
            "data_version" => Some(format!(
                "SELECT {lsn} + count(*) AS data_version FROM main.sqlite_schema WHERE 0"
            )),
            // As in WAL mode, readers keep their snapshot and never block the writer.
            "journal_mode" => Some("SELECT 'wal' AS journal_mode".to_owned()),
            "mmap_size" => Some("SELECT 0 AS mmap_size".to_owned()),
            "analysis_limit" | "journal_size_limit" | "locking_mode" | "max_page_count"
            | "secure_delete" | "threads" | "wal_autocheckpoint" => {
                Some(format!("PRAGMA {}", self.name))
            }
            _ => None,
        }
    }
}

/// The value last assigned to each `Flag` and `Setting` pragma. Connections are pooled by these.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "BTreeMap<String, String>")]
pub(crate) struct PragmaSettings(pub BTreeMap<String, String>);

/// A holder of a retired join secret can forge a baton, so a baton sets only what its client could set.
impl TryFrom<BTreeMap<String, String>> for PragmaSettings {
    type Error = &'static str;

    fn try_from(values: BTreeMap<String, String>) -> Result<Self, Self::Error> {
        let mut policies = values.keys().map(|name| get_pragma_policy(name));
        let is_valid = policies.all(|it| matches!(it, PragmaPolicy::Flag | PragmaPolicy::Setting));
        is_valid.then_some(Self(values)).ok_or("a pragma is not a session setting")
    }
}

#[cfg(test)]
mod tests {
    use pagefork_types::codec;

    use super::*;

    #[test]
    fn decode_only_session_settings() {
        for (name, is_valid) in [("foreign_keys", true), ("hard_heap_limit", false)] {
            let settings = PragmaSettings([(name.to_owned(), "1".to_owned())].into());
            assert_eq!(codec::decode(&codec::encode(&settings)).ok(), is_valid.then_some(settings));
        }
    }
}
