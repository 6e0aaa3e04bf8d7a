//! Detects the state that a function or `DO` block leaves in the session.
//!
//! The server reveals neither whether a setting is local nor whether a table has an `ON COMMIT` action.
//! The import cannot end such state with the script's transaction, and so refuses the script.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail, ensure};
use tokio_postgres::{Client, types::Type};

use crate::client_commands::postgres_sql::convert_error;

/// What the definitions in the database and the script mention, also in strings, which may be dynamic SQL.
#[derive(Clone, Default, PartialEq)]
pub struct DefinitionSummary {
    custom_settings: BTreeSet<String>,
    has_commit_action: bool,
    pub has_constraint_trigger: bool,
    pub has_session_user: bool,
}

impl DefinitionSummary {
    pub async fn read_catalogs(client: &Client) -> Result<Self> {
        let mut summary = Self::default();
        let rows = client.query_typed(include_str!("list_definitions.sql"), &[]).await;
        for row in rows.map_err(convert_error)? {
            summary.add_sql(row.try_get(0)?);
        }
        Ok(summary)
    }

    pub fn add_sql(&mut self, sql: &str) {
        let (sql, mut previous_word) = (sql.to_ascii_lowercase(), "");
        let words = sql.split(|it: char| !it.is_alphanumeric() && !"_.".contains(it));
        for word in words.filter(|word| !word.is_empty()) {
            let word = word.trim_start_matches("pg_catalog.");
            match (std::mem::replace(&mut previous_word, word), word) {
                ("set" | "local" | "set_config", name) if name.contains('.') => {
                    self.custom_settings.insert(name.to_owned());
                }
                ("commit", "drop" | "delete") => self.has_commit_action = true,
                ("constraint", "trigger") => self.has_constraint_trigger = true,
                (_, "session_user") => self.has_session_user = true,
                _ => {}
            }
        }
    }
}

#[derive(Default)]
pub struct SessionState {
    settings: BTreeMap<String, String>,
    temporary_tables: BTreeSet<String>,
}

impl SessionState {
    pub async fn read_state(client: &Client, definitions: &DefinitionSummary) -> Result<Self> {
        let names = Vec::from_iter(&definitions.custom_settings);
        let parameters =
            [(&names as _, Type::TEXT_ARRAY), (&definitions.has_commit_action as _, Type::BOOL)];
        let rows = client.query_typed(include_str!("read_session_state.sql"), &parameters).await;
        let mut state = Self::default();
        for row in rows.map_err(convert_error)? {
            match row.try_get(0)? {
                "table" => _ = state.temporary_tables.insert(row.try_get(1)?),
                _ => _ = state.settings.insert(row.try_get(1)?, row.try_get(2)?),
            }
        }
        Ok(state)
    }

    pub fn get_setting(&self, name: &str) -> Option<&str> {
        self.settings.get(name).map(String::as_str)
    }

    /// Fails if a setting differs from `previous`, unless `is_assigned` accepts its name.
    pub fn check_settings(
        &self,
        previous: &Self,
        is_assigned: impl Fn(&str) -> bool,
    ) -> Result<()> {
        for name in self.settings.keys().chain(previous.settings.keys()) {
            ensure!(
                self.get_setting(name) == previous.get_setting(name) || is_assigned(name),
                "changing {name} in a function or DO block is not supported, because an import is one \
                 transaction; use a separate SET statement, or the function's SET clause"
            );
        }
        Ok(())
    }

    /// Fails if `previous` lacks a table that may have an `ON COMMIT` action.
    pub fn check_temporary_tables(&self, previous: &Self) -> Result<()> {
        match self.temporary_tables.difference(&previous.temporary_tables).next() {
            Some(name) => bail!(
                "ON COMMIT in a function or DO block is not supported, because an import is one \
                 transaction; create the temporary table {name:?} in a separate statement"
            ),
            None => Ok(()),
        }
    }
}
