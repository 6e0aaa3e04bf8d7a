//! Finds a statement that would report success and have no effect, because its only effect is on a
//! session that ends with it.

use rusqlite::ffi;

use super::Session;
use crate::{
    Arguments, SqlError, SqlResult,
    pragma::changes_behavior,
    sql_text::{is_pragma_assignment, may_commit},
};

/// A statement that relies on any other temporary object fails by itself once that is gone.
const OVERRIDING_OBJECT_QUERY: &str = "SELECT 1 FROM temp.sqlite_schema WHERE type = 'trigger'
    OR name COLLATE NOCASE IN (SELECT name FROM main.sqlite_schema WHERE sql NOTNULL) LIMIT 1";

/// What the last statements changed in the session, and no statement has used since.
#[derive(Default)]
pub(super) struct UnusedState {
    /// Before the last statement.
    was_autocommit: bool,
    pub has_new_temporary_object: bool,
    pub setting_names: Vec<String>,
}

impl UnusedState {
    pub fn add_setting_name(&mut self, name: &String) {
        if !self.setting_names.contains(name) {
            self.setting_names.push(name.clone());
        }
    }
}

impl Session {
    /// Called before each statement.
    pub(super) fn update_unused_state(&mut self, sql: &str) {
        self.unused_state.was_autocommit = self.is_autocommit();
        self.unused_state.has_new_temporary_object =
            self.unused_state.has_new_temporary_object && may_commit(sql);
        if !self.unused_state.setting_names.is_empty() && !is_pragma_assignment(sql) {
            self.unused_state.setting_names.clear();
        }
    }

    /// Returns the error with which the last statement must fail if the session ends after it.
    pub async fn find_unused_state(&mut self) -> SqlResult<Option<SqlError>> {
        if self.unused_state.was_autocommit && !self.is_autocommit() {
            let message = "this transaction would end at once, because the client closes the stream \
                           after this statement; use the client's transaction or batch API";
            return Ok(Some(SqlError::from_result_code(ffi::SQLITE_MISUSE, message)));
        }
        if let Some((name, value)) = self.list_unused_settings().next() {
            return Ok(Some(create_unused_state_error(&format!("PRAGMA {name} = {value}"))));
        }
        match self.unused_state.has_new_temporary_object && self.is_autocommit() {
            true => Box::pin(self.find_overriding_object()).await,
            false => Ok(None),
        }
    }

    fn list_unused_settings(&self) -> impl Iterator<Item = (&String, &String)> {
        (self.unused_state.setting_names.iter())
            .filter_map(|name| self.state.settings.0.get_key_value(name))
            .filter(|(name, value)| changes_behavior(name, value))
    }

    /// Returns whether `sql` can commit a transaction whose last statement created a temporary object.
    pub fn may_commit_unused_object(&self, sql: &str) -> bool {
        self.unused_state.has_new_temporary_object && !self.is_autocommit() && may_commit(sql)
    }

    /// Returns an error if statements on permanent objects depend on a temporary one.
    pub async fn find_overriding_object(&mut self) -> SqlResult<Option<SqlError>> {
        let mut rows = Vec::new();
        self.execute(OVERRIDING_OBJECT_QUERY, Arguments::default(), &mut rows).await?;
        let effect = "a temporary trigger, or a temporary object with the name of a permanent one,";
        Ok((!rows.is_empty()).then(|| create_unused_state_error(effect)))
    }
}

fn create_unused_state_error(effect: &str) -> SqlError {
    let message = format!(
        "{effect} would have no effect, because the client closes the stream before another \
         statement; send it in one script with the statements that need it, as executeMultiple() \
         and migrate() do"
    );
    SqlError::from_result_code(ffi::SQLITE_MISUSE, message)
}
