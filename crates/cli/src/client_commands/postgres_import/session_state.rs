//! Detects the state that a function or `DO` block leaves in the session.
//!
//! The server reveals neither whether a setting is local nor whether a table has an `ON COMMIT` action.
//! The import cannot end such state with the script's transaction, and so refuses the script. The exception
//! is a custom setting whose assignments are all local.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail, ensure};
use tokio_postgres::{Client, types::Type};

use crate::client_commands::{postgres_splitter::list_tokens, postgres_sql::convert_error};

/// What the definitions in the database and the script mention, also in strings, which may be dynamic SQL.
#[derive(Clone, Default, PartialEq)]
pub struct DefinitionSummary {
    /// Those that are read or assigned.
    custom_settings: BTreeSet<String>,
    locally_assigned_settings: BTreeSet<String>,
    /// Those with an assignment that may outlast its transaction.
    session_settings: BTreeSet<String>,
    /// Whether such an assignment computes the name of its setting.
    has_computed_session_setting: bool,
    /// Whether any assignment does, so that a string literal may be such a name.
    has_computed_setting: bool,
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
        let (sql, mut previous_word) = (sql.to_ascii_lowercase().replace('"', ""), "");
        for call in sql.split("set_config").skip(1) {
            match parse_set_config_text(call) {
                (Some(name), is_local) => self.add_assignment(name, is_local),
                (None, is_local) => {
                    self.has_computed_setting = true;
                    self.has_computed_session_setting |= !is_local;
                }
            }
        }
        for (index, keyword) in sql.match_indices("set") {
            let (prefix, suffix) = (&sql[..index], &sql[index + keyword.len()..]);
            if !prefix.ends_with(is_name_character)
                && suffix.starts_with([' ', '\t', '\r', '\n', '/', '-'])
            {
                self.add_set_command(prefix, suffix);
            }
        }
        if self.has_computed_setting {
            let is_name = |text: &&str| text.contains('.') && text.chars().all(is_name_character);
            self.custom_settings.extend(sql.split('\'').filter(is_name).map(str::to_owned));
        }
        let words = sql.split(|character| !is_name_character(character));
        for word in words.filter(|word| !word.is_empty()) {
            let word = word.trim_start_matches("pg_catalog.");
            match (std::mem::replace(&mut previous_word, word), word) {
                ("set" | "session", name) => self.add_assignment(name, false),
                ("local", name) => self.add_assignment(name, true),
                ("current_setting" | "set_config", name) if name.contains('.') => {
                    self.custom_settings.insert(name.to_owned());
                }
                ("commit", "drop" | "delete") => self.has_commit_action = true,
                ("constraint", "trigger") => self.has_constraint_trigger = true,
                (_, "session_user") => self.has_session_user = true,
                _ => {}
            }
        }
    }

    /// `prefix` and `suffix` are the text before and after the keyword `SET`.
    fn add_set_command(&mut self, prefix: &str, suffix: &str) {
        let tokens = Vec::from_iter(list_tokens(suffix).take(4));
        let (["session", tokens @ ..] | tokens) = &tokens[..];
        match tokens {
            // A format specifier or the end of a string literal precedes the end of the name.
            [token, ..] | [_, ".", token, ..] if token.starts_with(['%', '\'', '$']) => {
                // The SET clause of a dynamic UPDATE is not at the start of a statement.
                let is_concatenated =
                    prefix.trim_end().trim_end_matches('\'').trim_end().ends_with("||");
                self.has_computed_session_setting |=
                    prefix.trim_end().ends_with(['\'', '$', ';']) && !is_concatenated;
            }
            [namespace, ".", name, ..] => {
                self.add_assignment(&format!("{namespace}.{name}"), false)
            }
            _ => {}
        }
    }

    fn add_assignment(&mut self, name: &str, is_local: bool) {
        if name.contains('.') {
            self.custom_settings.insert(name.to_owned());
            let names = if is_local {
                &mut self.locally_assigned_settings
            } else {
                &mut self.session_settings
            };
            names.insert(name.to_owned());
        }
    }

    /// Returns the custom settings that have their default at the start of each transaction.
    pub fn list_local_settings(&self) -> BTreeSet<String> {
        if self.has_computed_session_setting {
            return BTreeSet::new();
        }
        &self.locally_assigned_settings - &self.session_settings
    }
}

/// Returns the setting's name if it is a literal, and whether `is_local` is the literal `true`. `text`
/// follows the function's name, and its quotes are doubled if it is inside a string.
fn parse_set_config_text(text: &str) -> (Option<&str>, bool) {
    let Some(text) = text.trim_start().strip_prefix('(') else { return (None, false) };
    let mut depth = 1;
    let end_index = text.find(|character| {
        depth += i32::from(character == '(') - i32::from(character == ')');
        depth == 0
    });
    let mut arguments = text[..end_index.unwrap_or(0)].split(',').map(str::trim);
    let literal = arguments.next().and_then(|argument| argument.strip_prefix('\''));
    let name = literal.map(|literal| literal.trim_end_matches("::text").trim_matches('\''));
    (name.filter(|name| name.chars().all(is_name_character)), arguments.next_back() == Some("true"))
}

fn is_name_character(character: char) -> bool {
    character.is_alphanumeric() || "_.".contains(character)
}

#[derive(Default)]
pub struct SessionState {
    settings: BTreeMap<String, String>,
    temporary_tables: BTreeSet<String>,
    pub has_deferred_trigger: bool,
}

impl SessionState {
    pub async fn read_state(client: &Client, definitions: &DefinitionSummary) -> Result<Self> {
        let names =
            Vec::from_iter(&definitions.custom_settings - &definitions.list_local_settings());
        let parameters = [
            (&names as _, Type::TEXT_ARRAY),
            (&definitions.has_commit_action as _, Type::BOOL),
            (&definitions.has_constraint_trigger as _, Type::BOOL),
        ];
        let rows = client.query_typed(include_str!("read_session_state.sql"), &parameters).await;
        let mut state = Self::default();
        for row in rows.map_err(convert_error)? {
            match row.try_get(0)? {
                "table" => _ = state.temporary_tables.insert(row.try_get(1)?),
                "trigger" => state.has_deferred_trigger = true,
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

    /// Fails if `previous` lacks a table that may have an `ON COMMIT` action, unless `is_named` accepts it.
    pub fn check_temporary_tables(
        &self,
        previous: &Self,
        is_named: impl Fn(&str) -> bool,
    ) -> Result<()> {
        match self
            .temporary_tables
            .difference(&previous.temporary_tables)
            .find(|name| !is_named(name))
        {
            Some(name) => bail!(
                "ON COMMIT in a function or DO block is not supported, because an import is one \
                 transaction; create the temporary table {name:?} in a separate statement"
            ),
            None => Ok(()),
        }
    }
}
