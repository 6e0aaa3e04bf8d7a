//! Finds a statement that would report success and have no effect, because its only effect is on a
//! session that ends with it.

use rusqlite::ffi;

use super::Session;
use crate::{SqlError, pragma::changes_behavior, sql_text::is_pragma_assignment};

/// What the last statements changed in the session, and no statement has used since.
#[derive(Default)]
pub(super) struct UnusedState {
    /// Before the last statement.
    was_autocommit: bool,
    pub setting_names: Vec<String>,
}

impl Session {
    /// Called before each statement.
    pub(super) fn update_unused_state(&mut self, sql: &str) {
        self.unused_state.was_autocommit = self.is_autocommit();
        if !self.unused_state.setting_names.is_empty() && !is_pragma_assignment(sql) {
            self.unused_state.setting_names.clear();
        }
    }

    /// Returns the error with which the last statement must fail if the session ends after it.
    pub fn find_unused_state(&self) -> Option<SqlError> {
        let message = if self.unused_state.was_autocommit && !self.is_autocommit() {
            "this transaction would end at once, because the client closes the stream after this \
             statement; use the client's transaction or batch API"
                .to_owned()
        } else {
            let (name, value) = (self.unused_state.setting_names.iter())
                .filter_map(|name| self.state.settings.0.get_key_value(name))
                .find(|(name, value)| changes_behavior(name, value))?;
            format!(
                "PRAGMA {name} = {value} would have no effect, because the client closes the stream \
                 before another statement; send it in one script with the statements that need it, \
                 as executeMultiple(), migrate(), executescript() and execute_batch() do"
            )
        };
        Some(SqlError::from_result_code(ffi::SQLITE_MISUSE, message))
    }
}
