//! Runs a script's statements in one transaction. The script's own transactions become savepoints.
//!
//! Invariant: no statement ends the transaction. The server accepts one statement per request, so the
//! first tokens of a request decide whether it is transaction control.

use anyhow::{Context, Result, bail, ensure};
use tokio_postgres::{Client, SimpleQueryMessage, types::Type};

use super::{
    ImportConnection,
    roles::{execute_statement, run_with_roles},
    session_state::{DefinitionSummary, SessionState},
};
use crate::client_commands::{
    postgres_splitter::{list_tokens, split_keywords},
    postgres_sql::convert_error,
};

const BEGIN_BLOCK: &str = "SAVEPOINT pagefork_block";
const COMMIT_BLOCK: &str =
    concat!(include_str!("check_constraints.sql"), "; RELEASE pagefork_block");
const CHECK_CONSTRAINTS: &str = include_str!("check_constraints.sql");
const FIRE_DEFERRED_TRIGGERS: &str = include_str!("fire_deferred_triggers.sql");
const COUNT_TRIGGER_EVENTS: &str = include_str!("count_trigger_events.sql");
const ROLL_BACK_BLOCK: &str = "ROLLBACK TO pagefork_block; RELEASE pagefork_block";
const ENABLE_WARNINGS: &str = "SET client_min_messages = warning";

pub struct ImportTransaction<'a> {
    pub client: &'a Client,
    connection: &'a ImportConnection,
    definitions: DefinitionSummary,
    state: SessionState,
    /// Whether an `INSERT` or `COPY` has run since `state` was read. One check covers a series of them.
    is_state_stale: bool,
    /// Whether `SET SESSION AUTHORIZATION` has selected a role other than the real session user.
    has_session_role: bool,
    /// Whether a `SET` has overridden a `SET LOCAL` in this block.
    has_overridden_setting: bool,
    /// Whether `SET CONSTRAINTS ALL` has run. Its mode also applies to constraints that are created later.
    has_default_constraint_mode: bool,
    /// Whether that mode has outlasted the script's transaction.
    is_constraint_mode_stale: bool,
    /// Whether the script is between its own `BEGIN` and `COMMIT`.
    is_in_block: bool,
    /// What `SET LOCAL` has replaced. Releasing a savepoint does not restore it.
    replaced_settings: Vec<(String, Option<String>)>,
    /// Those with `ON COMMIT DROP`. One that remained would hide a permanent table of its name.
    transaction_tables: Vec<String>,
}

impl<'a> ImportTransaction<'a> {
    pub async fn begin(connection: &'a ImportConnection) -> Result<Self> {
        let client = &connection.client;
        let sql = concat!("BEGIN;", include_str!("lock_sequences.sql"));
        let result = client.batch_execute(sql).await.map_err(convert_error);
        result.context("cannot begin the import's transaction")?;
        client.batch_execute(ENABLE_WARNINGS).await.map_err(convert_error)?;
        let definitions = DefinitionSummary::read_catalogs(client).await?;
        Ok(Self {
            client,
            connection,
            state: SessionState::read_state(client, &definitions).await?,
            definitions,
            is_state_stale: false,
            has_session_role: false,
            has_overridden_setting: false,
            has_default_constraint_mode: false,
            is_constraint_mode_stale: false,
            is_in_block: false,
            replaced_settings: Vec::new(),
            transaction_tables: Vec::new(),
        })
    }

    /// Returns a position that contains the import.
    pub async fn commit(mut self) -> Result<u64> {
        self.check_data_statements().await?;
        ensure!(!self.is_in_block, "the script ends inside a transaction; end it with COMMIT");
        let result = self.client.batch_execute("COMMIT").await;
        result.map_err(|error| match error.as_db_error().map(|error| error.severity()) {
            Some("ERROR") => convert_error(error),
            _ => convert_error(error).context("the commit failed; check whether it was applied"),
        })?;
        let read_lsn = async {
            // The script may have left a role or a statement_timeout.
            self.client.batch_execute("RESET ALL; RESET ROLE").await?;
            self.client.query_one_scalar("SELECT pg_catalog.pagefork_lsn()", &[]).await
        };
        let lsn: i64 = read_lsn.await.map_err(convert_error).context("the import was committed")?;
        Ok(lsn.try_into()?)
    }

    pub async fn run_statement(&mut self, sql: &str) -> Result<()> {
        // These can have millions of tokens.
        if list_tokens(sql).next().is_some_and(|token| token.eq_ignore_ascii_case("insert")) {
            if list_tokens(sql).any(|token| token.eq_ignore_ascii_case("set_config")) {
                self.add_definitions(sql).await?;
            }
            self.check_session_user(sql)?;
            execute_statement(self.client, sql).await.map_err(convert_error)?;
            return self.finish_data_statement().await;
        }
        self.add_definitions(sql).await?;
        self.check_session_user(sql)?;
        let keywords = split_keywords(sql);
        let tokens = Vec::from_iter(keywords.iter().map(String::as_str));
        if let ["begin" | "start", ..] = tokens[..] {
            // The server checks the syntax. Modes such as the isolation level do not apply.
            self.client.prepare(sql).await.map_err(convert_error)?;
            self.begin_block().await?;
        } else if let Some((end_sql, is_chained)) = parse_block_end(&tokens) {
            self.end_block(end_sql).await?;
            if is_chained {
                self.begin_block().await?;
            }
        } else if tokens.windows(4).any(|window| window == ["on", "commit", "delete", "rows"]) {
            bail!("ON COMMIT DELETE ROWS is not supported, because an import is one transaction");
        } else {
            ensure!(
                !(self.has_overridden_setting && tokens.starts_with(&["rollback"])),
                "ROLLBACK TO after both SET LOCAL and SET of one setting is not supported"
            );
            ensure!(
                !(self.is_constraint_mode_stale
                    && tokens.starts_with(&["create", "constraint", "trigger"])
                    && is_deferrable(&tokens)),
                "a deferrable trigger after a transaction with SET CONSTRAINTS ALL is not supported; \
                 name the constraints instead of ALL"
            );
            self.record_settings(&tokens).await?;
            run_with_roles(self.client, sql, &tokens).await?;
            self.transaction_tables.extend(find_transaction_table(&tokens).map(str::to_owned));
            self.finish_statement(&tokens).await?;
        }
        if let ["begin" | "start", modes @ ..] | ["set", "transaction", modes @ ..] = &tokens[..]
            && self.is_in_block
            && modes.windows(2).any(|window| window == ["read", "only"])
        {
            // The server restores the mode when the block's savepoint ends.
            self.client.batch_execute("SET TRANSACTION READ ONLY").await.map_err(convert_error)?;
            self.refresh_state().await?;
        }
        self.discard_block_state().await?;
        self.connection.check_privilege_warnings()
    }

    /// Precedes the execution of `sql`.
    async fn add_definitions(&mut self, sql: &str) -> Result<()> {
        self.check_data_statements().await?;
        let previous_definitions = self.definitions.clone();
        self.definitions.add_sql(sql);
        if self.definitions != previous_definitions {
            self.refresh_state().await?;
            // Until `sql`, these settings could only get local values.
            for name in &previous_definitions.list_local_settings()
                - &self.definitions.list_local_settings()
            {
                if self.is_in_block && self.state.get_setting(&name).is_some() {
                    // `check_settings` cannot detect a session assignment of the same value.
                    let keywords = split_keywords(sql);
                    let tokens = Vec::from_iter(keywords.iter().map(String::as_str));
                    ensure!(
                        list_assigned_settings(&tokens).contains(&(name.clone(), false)),
                        "the statement may assign {name} for the session while it has a local value, \
                         which is not supported; use a separate SET statement"
                    );
                    self.replaced_settings.insert(0, (name, None));
                }
            }
        }
        Ok(())
    }

    /// `SET ROLE` replaces `SET SESSION AUTHORIZATION`, and leaves `SESSION_USER` unchanged.
    pub fn check_session_user(&self, sql: &str) -> Result<()> {
        const COMMANDS_WITHOUT_EXPRESSIONS: [&str; 5] =
            ["comment", "grant", "reset", "revoke", "set"];
        if !self.has_session_role {
            return Ok(());
        }
        let command = list_tokens(sql).next().unwrap_or_default().to_ascii_lowercase();
        ensure!(
            (!self.definitions.has_session_user
                || COMMANDS_WITHOUT_EXPRESSIONS.contains(&&*command))
                && !list_tokens(sql).any(|token| token.eq_ignore_ascii_case("session_user")),
            "the statement may evaluate SESSION_USER, which is not supported after SET SESSION \
             AUTHORIZATION; use SET ROLE and CURRENT_USER"
        );
        Ok(())
    }

    /// Follows an `INSERT` or `COPY`.
    pub async fn finish_data_statement(&mut self) -> Result<()> {
        self.is_state_stale = true;
        if self.state.has_deferred_trigger {
            self.run_outside_block(FIRE_DEFERRED_TRIGGERS).await?;
        }
        self.reset_local_settings().await?;
        self.connection.check_privilege_warnings()
    }

    async fn check_data_statements(&mut self) -> Result<()> {
        if !self.is_state_stale {
            return Ok(());
        }
        let previous_state = self.refresh_state().await?;
        (self.state.check_settings(&previous_state, |_| false))
            .and(self.state.check_temporary_tables(&previous_state, |_| false))
            .context("in a preceding INSERT or COPY")
    }

    /// Fails if the statement has changed state that its `tokens` do not name.
    async fn finish_statement(&mut self, tokens: &[&str]) -> Result<()> {
        match tokens {
            ["set", "constraints", name, ..] => {
                self.has_default_constraint_mode |= *name == "all";
                self.run_outside_block(CHECK_CONSTRAINTS).await?;
            }
            ["grant", _, "on", target @ ..] | ["grant", "all", "privileges", "on", target @ ..]
                if matches!(
                    target,
                    ["function" | "procedure" | "routine", ..]
                        | ["all", "functions" | "procedures" | "routines", ..]
                ) && !tokens.windows(2).any(|window| window == ["grant", "option"]) =>
            {
                self.connection.discard_redundant_grant_warnings().await?;
            }
            ["alter" | "comment" | "grant" | "reset" | "revoke" | "set", ..] => {}
            _ if self.definitions.has_constraint_trigger => {
                self.run_outside_block(FIRE_DEFERRED_TRIGGERS).await?;
            }
            _ => {}
        }
        if let ["set" | "reset", "session", "authorization", ..] = tokens {
            let sql = "SELECT current_user <> session_user";
            self.has_session_role =
                self.client.query_one_scalar(sql, &[]).await.map_err(convert_error)?;
        }
        let previous_state = self.refresh_state().await?;
        if !matches!(tokens, ["set" | "reset" | "rollback", ..]) {
            let settings = list_assigned_settings(tokens);
            let is_assigned = |name: &str| settings.iter().any(|setting| setting.0 == name);
            self.state.check_settings(&previous_state, is_assigned)?;
        }
        if !matches!(tokens, ["rollback", ..]) {
            let is_named = |name: &str| {
                matches!(tokens, ["alter" | "create", ..])
                    && tokens.iter().any(|token| token.trim_matches('"') == name)
            };
            self.state.check_temporary_tables(&previous_state, is_named)?;
        }
        if self.state.get_setting("client_min_messages") == Some("error") {
            self.client.batch_execute(ENABLE_WARNINGS).await.map_err(convert_error)?;
            self.refresh_state().await?;
        }
        Ok(())
    }

    /// Returns the previous state.
    async fn refresh_state(&mut self) -> Result<SessionState> {
        let state = SessionState::read_state(self.client, &self.definitions).await?;
        self.is_state_stale = false;
        Ok(std::mem::replace(&mut self.state, state))
    }

    /// Outside a block, each statement is a transaction of the script.
    async fn run_outside_block(&self, sql: &str) -> Result<()> {
        if self.is_in_block {
            return Ok(());
        }
        self.fire_triggers(sql).await
    }

    /// `sql` makes constraints immediate. An event that one of their triggers causes then fires inside that
    /// trigger, whereas a commit defers it until the trigger has returned.
    async fn fire_triggers(&self, sql: &str) -> Result<()> {
        if !self.definitions.has_constraint_trigger {
            return self.client.batch_execute(sql).await.map_err(convert_error);
        }
        let sql = format!("{COUNT_TRIGGER_EVENTS}; {sql}; {COUNT_TRIGGER_EVENTS}");
        let messages = self.client.simple_query(&sql).await.map_err(convert_error)?;
        let mut event_counts = messages.iter().filter_map(|message| match message {
            SimpleQueryMessage::Row(row) => Some(row.get(0)),
            _ => None,
        });
        ensure!(
            event_counts.next() == event_counts.next_back(),
            "a deferred trigger that writes to a table with a deferrable trigger is not supported, \
             because an import is one transaction; use psql"
        );
        Ok(())
    }

    /// Returns whether it has reset a setting, which it does only outside a block.
    async fn reset_local_settings(&self) -> Result<bool> {
        let names = Vec::from_iter(self.definitions.list_local_settings());
        if self.is_in_block || names.is_empty() {
            return Ok(false);
        }
        let sql = include_str!("reset_local_settings.sql");
        let rows = self.client.query_typed(sql, &[(&names, Type::TEXT_ARRAY)]).await;
        Ok(!rows.map_err(convert_error)?.is_empty())
    }

    /// Outside a block, ends what would have ended with the script's transaction.
    async fn discard_block_state(&mut self) -> Result<()> {
        if self.is_in_block {
            return Ok(());
        }
        self.has_overridden_setting = false;
        self.is_constraint_mode_stale = self.has_default_constraint_mode;
        let has_reset_setting = self.reset_local_settings().await?;
        if !has_reset_setting
            && self.transaction_tables.is_empty()
            && self.replaced_settings.is_empty()
        {
            return Ok(());
        }
        while let Some(name) = self.transaction_tables.pop() {
            let sql = format!("DROP TABLE IF EXISTS pg_temp.{name} CASCADE");
            execute_statement(self.client, &sql).await.map_err(convert_error)?;
        }
        while let Some((name, value)) = self.replaced_settings.pop() {
            let sql = "SELECT pg_catalog.set_config($1, $2, false)";
            self.client.execute(sql, &[&name, &value]).await.map_err(convert_error)?;
        }
        self.refresh_state().await.map(drop)
    }

    /// Like PostgreSQL, this ignores a nested `BEGIN`.
    async fn begin_block(&mut self) -> Result<()> {
        if !std::mem::replace(&mut self.is_in_block, true) {
            self.client.batch_execute(BEGIN_BLOCK).await.map_err(convert_error)?;
        }
        Ok(())
    }

    async fn end_block(&mut self, end_sql: &str) -> Result<()> {
        if std::mem::take(&mut self.is_in_block) {
            match end_sql {
                COMMIT_BLOCK => self.fire_triggers(end_sql).await?,
                _ => self.client.batch_execute(end_sql).await.map_err(convert_error)?,
            }
        }
        let previous_state = self.refresh_state().await?;
        if end_sql == ROLL_BACK_BLOCK {
            self.replaced_settings.clear();
            self.transaction_tables.clear();
        } else {
            // Deferred triggers have run.
            self.state.check_settings(&previous_state, |name| name == "transaction_read_only")?;
            self.state.check_temporary_tables(&previous_state, |_| false)?;
        }
        self.discard_block_state().await
    }

    async fn record_settings(&mut self, tokens: &[&str]) -> Result<()> {
        for (name, is_local) in list_assigned_settings(tokens) {
            if is_local {
                let sql = "SELECT pg_catalog.current_setting($1, true)";
                let value = self.client.query_one_scalar(sql, &[&name]).await?;
                self.replaced_settings.push((name, value));
            } else {
                let setting_count = self.replaced_settings.len();
                self.replaced_settings.retain(|(replaced_name, _)| *replaced_name != name);
                self.has_overridden_setting |= self.replaced_settings.len() < setting_count;
            }
        }
        Ok(())
    }
}

/// Returns what replaces the statement, and whether it has `AND CHAIN`.
fn parse_block_end(tokens: &[&str]) -> Option<(&'static str, bool)> {
    let (end_sql, options) = match tokens {
        ["commit" | "end", options @ ..] => (COMMIT_BLOCK, options),
        ["rollback" | "abort", options @ ..] => (ROLL_BACK_BLOCK, options),
        _ => return None,
    };
    let (["work" | "transaction", options @ ..] | options) = options;
    match options {
        [] | ["and", "no", "chain"] => Some((end_sql, false)),
        ["and", "chain"] => Some((end_sql, true)),
        _ => None,
    }
}

fn is_deferrable(tokens: &[&str]) -> bool {
    tokens.windows(2).any(|window| {
        window == ["initially", "deferred"] || (window[0] != "not" && window[1] == "deferrable")
    })
}

/// Returns the name of the table that the statement creates with `ON COMMIT DROP`.
fn find_transaction_table<'a>(tokens: &[&'a str]) -> Option<&'a str> {
    if !tokens.windows(3).any(|window| window == ["on", "commit", "drop"]) {
        return None;
    }
    let tokens = tokens.splitn(2, |token| *token == "table").nth(1)?;
    let (["if", "not", "exists", tokens @ ..] | tokens) = tokens;
    let ([_, ".", tokens @ ..] | tokens) = tokens;
    tokens.first().copied()
}

/// Returns each setting's name, and whether its new value ends with the transaction.
fn list_assigned_settings(tokens: &[&str]) -> Vec<(String, bool)> {
    let (assignment, is_local) = match tokens {
        ["set", "local", assignment @ ..] => (assignment, true),
        ["set", "session", assignment @ ..] | ["set" | "reset", assignment @ ..] => {
            (assignment, false)
        }
        ["select", ..] => {
            let calls = tokens.split(|token| *token == "set_config").skip(1);
            return calls.filter_map(parse_set_config).collect();
        }
        _ => return Vec::new(),
    };
    let name = match assignment {
        ["time", "zone", ..] => "timezone".into(),
        ["schema", ..] => "search_path".into(),
        ["names", ..] => "client_encoding".into(),
        ["xml", "option", ..] => "xmloption".into(),
        [prefix, ".", name, ..] => format!("{prefix}.{name}"),
        [name, ..] => (*name).to_owned(),
        [] => return Vec::new(),
    };
    vec![(name.replace('"', "").to_ascii_lowercase(), is_local)]
}

/// `tokens` follow the function's name.
fn parse_set_config(tokens: &[&str]) -> Option<(String, bool)> {
    let ["(", name, ",", ..] = tokens else { return None };
    let name = name.strip_prefix('\'')?.strip_suffix('\'')?.to_ascii_lowercase();
    let mut depth = 0;
    let end_index = tokens.iter().position(|&token| {
        depth += i32::from(token == "(") - i32::from(token == ")");
        depth == 0
    })?;
    match tokens[..end_index] {
        [.., ",", "true" | "'t'" | "'true'"] => Some((name, true)),
        [.., ",", "false" | "'f'" | "'false'"] => Some((name, false)),
        _ => None,
    }
}
