//! Runs a script's statements in one transaction. The script's own transactions become savepoints.
//!
//! Invariants:
//! - No statement ends the transaction. The server accepts one statement per request, so the first tokens
//!   of a request decide whether it is transaction control.
//! - Only the server ends the state of a script's transaction: its local settings, deferred triggers,
//!   cursors and `ON COMMIT` actions. See `import_commands.rs` of `pagefork-postgres-library`.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join;
use tokio_postgres::Client;

use super::{
    ImportConnection,
    roles::{check_syntax, execute_statement, run_with_roles},
};
use crate::{
    extension_tables::ExtensionTables,
    name_resolution::{NameResolution, set_local_setting},
    row_hashes::RowHashes,
    session::convert_error,
    splitter::{list_tokens, split_keywords},
    xml_columns::XmlColumns,
};

const BEGIN_IMPORT: &str = "RESET pagefork_import";
const BEGIN_BLOCK: &str = "SAVEPOINT pagefork_block";
const COMMIT_BLOCK: &str = "RELEASE pagefork_block";
const ROLL_BACK_BLOCK: &str = "ROLLBACK TO pagefork_block; RELEASE pagefork_block";
const END_TRANSACTION: &str = "RESET pagefork_transaction";
const END_TRANSACTION_WITHOUT_CHECKS: &str = "RESET pagefork_transaction_without_checks";
const FIND_DEFERRED_TRIGGER: &str =
    "SELECT EXISTS (SELECT FROM pg_catalog.pg_trigger WHERE tginitdeferred AND NOT tgisinternal)";
/// The counters include the import's earlier statements. 4, 8 and 16 are the event bits of `tgtype`.
const FIND_PENDING_TRIGGER: &str = "SELECT EXISTS (
    SELECT FROM pg_catalog.pg_trigger WHERE tginitdeferred AND NOT tgisinternal AND (
        NOT pg_catalog.current_setting('track_counts')::boolean OR EXISTS (
            SELECT FROM (VALUES
                (4, pg_catalog.pg_stat_get_xact_tuples_inserted(tgrelid)),
                (8, pg_catalog.pg_stat_get_xact_tuples_deleted(tgrelid)),
                (16, pg_catalog.pg_stat_get_xact_tuples_updated(tgrelid))) AS events (mask, row_count)
            WHERE (tgtype OPERATOR(pg_catalog.&) mask)::boolean AND row_count OPERATOR(pg_catalog.>) 0)))";
const ENABLE_WRITES: &str = "RESET pagefork_read_only";
const RESTORE_BLOCK_MODE: &str = "RESET pagefork_block_mode";
const IS_READ_ONLY: &str = "SELECT pg_catalog.current_setting('transaction_read_only')::boolean";
/// The server restores the mode when the block's savepoint ends.
const SET_READ_ONLY: &str = "SET TRANSACTION READ ONLY";
const ENABLE_WARNINGS: &str = "SET client_min_messages = warning";

pub struct ImportTransaction<'a> {
    pub client: &'a Client,
    connection: &'a ImportConnection,
    /// Whether the script or a definition in the database mentions `SESSION_USER`.
    has_session_user: bool,
    /// Whether `SET SESSION AUTHORIZATION` has selected a role other than the real session user.
    has_session_role: bool,
    /// Whether the script is between its own `BEGIN` and `COMMIT`.
    is_in_block: bool,
    /// Whether that block has had no query or savepoint, so that it can still become read-write.
    is_at_block_start: bool,
    series: Option<DataSeries>,
    /// Set for `--check`.
    pub skips_rows: bool,
    /// Present for the second pass of `--check`, which commits each statement and continues after an error.
    pub obstacles: Option<Vec<String>>,
    pub name_resolution: NameResolution,
    pub extension_tables: ExtensionTables,
    pub xml_columns: XmlColumns,
    pub row_hashes: RowHashes,
    pub skips_row_check: bool,
    /// Whether other transactions create some of the dump's objects, which therefore cannot be checked yet.
    pub is_partial_dump: bool,
    /// See `PostgresImportOptions::extension_versions`.
    pub extension_versions: BTreeMap<String, String>,
}

/// Consecutive `INSERT`, `COPY` and `SET` statements outside a block. Their deferred keys are checked
/// together, because a data-only dump can have circular references.
struct DataSeries {
    has_deferred_trigger: bool,
}

impl<'a> ImportTransaction<'a> {
    pub async fn begin(connection: &'a ImportConnection) -> Result<Self> {
        Self::begin_with_statement(connection, include_str!("lock_sequences.sql")).await
    }

    /// For a part of a dump that uses no sequence, so that several can run at once.
    pub async fn begin_partial_dump(connection: &'a ImportConnection) -> Result<Self> {
        Ok(Self { is_partial_dump: true, ..Self::begin_with_statement(connection, "").await? })
    }

    async fn begin_with_statement(connection: &'a ImportConnection, sql: &str) -> Result<Self> {
        let client = &connection.client;
        let sql = format!("BEGIN; SET search_path = pg_catalog; {sql}");
        let result = client.batch_execute(&sql).await.map_err(convert_error);
        result.context("cannot begin the import's transaction")?;
        let has_session_user =
            query_condition(client, include_str!("find_session_user.sql")).await?;
        client.batch_execute("RESET search_path").await.map_err(convert_error)?;
        client.batch_execute(BEGIN_IMPORT).await.map_err(convert_error)?;
        client.batch_execute(ENABLE_WARNINGS).await.map_err(convert_error)?;
        Ok(Self {
            client,
            connection,
            has_session_user,
            has_session_role: false,
            is_in_block: false,
            is_at_block_start: false,
            series: None,
            skips_rows: false,
            obstacles: None,
            extension_tables: ExtensionTables::default(),
            xml_columns: XmlColumns::default(),
            row_hashes: RowHashes::default(),
            skips_row_check: false,
            is_partial_dump: false,
            name_resolution: NameResolution::default(),
            extension_versions: BTreeMap::new(),
        })
    }

    /// Follows the script's last statement.
    pub fn check_block_end(&self) -> Result<()> {
        ensure!(!self.is_in_block, "the script ends inside a transaction; end it with COMMIT");
        Ok(())
    }

    /// Returns a position that contains the import.
    pub async fn commit(self) -> Result<u64> {
        let result = self.client.batch_execute("COMMIT").await;
        result.map_err(|error| match error.as_db_error().map(|error| error.severity()) {
            Some("ERROR") => convert_error(error),
            _ => convert_error(error).context("the commit failed; check whether it was applied"),
        })?;
        let read_lsn = async {
            // The script may have left a role or a statement_timeout.
            self.client.batch_execute("RESET ALL; RESET ROLE").await?;
            self.client.query_typed_one("SELECT pg_catalog.pagefork_lsn()", &[]).await?.try_get(0)
        };
        let lsn: i64 = read_lsn.await.map_err(convert_error).context("the import was committed")?;
        Ok(lsn.try_into()?)
    }

    /// Returns `result`, except during a check.
    pub async fn handle_result(&mut self, result: Result<()>) -> Result<()> {
        let Some(obstacles) = self.obstacles.as_mut().filter(|_| !self.client.is_closed()) else {
            return result;
        };
        if let Err(error) = result {
            obstacles.push(format!("{error:#}"));
            self.is_in_block &= self.client.batch_execute("SELECT").await.is_ok();
        }
        if !self.is_in_block {
            // It rolls a failed transaction back.
            self.client.batch_execute("COMMIT; BEGIN").await.map_err(convert_error)?;
        }
        Ok(())
    }

    /// Precedes each statement of `pg_dump`, which is a transaction of the script.
    pub async fn set_search_path(&mut self, sql: &str) -> Result<()> {
        let path = self.name_resolution.select_search_path(sql);
        let configuration = self.name_resolution.select_text_search_configuration(sql);
        if path.is_some() || configuration.is_some() {
            self.end_series(sql).await?;
        }
        for (name, value) in [("search_path", path), ("default_text_search_config", configuration)]
        {
            if let Some(value) = value {
                set_local_setting(self.client, name, &value).await?;
            }
        }
        Ok(())
    }

    /// Follows the last statement of `pg_dump`.
    pub async fn finish_dump(&mut self) -> Result<()> {
        if self.is_partial_dump {
            return Ok(());
        }
        self.xml_columns = XmlColumns::default();
        let name_resolution = std::mem::take(&mut self.name_resolution);
        if name_resolution.has_objects() {
            name_resolution.check_references(self.client).await?;
            self.finish_statement("").await?;
        }
        let row_hashes = std::mem::take(&mut self.row_hashes);
        if !row_hashes.is_empty() && !self.skips_rows && !self.skips_row_check {
            row_hashes.check_rows(self.client).await?;
            self.finish_statement("").await?;
        }
        Ok(())
    }

    pub async fn run_statement(&mut self, sql: &str) -> Result<()> {
        let client = self.client;
        // These can have millions of tokens.
        if list_tokens(sql).next().is_some_and(|token| token.eq_ignore_ascii_case("insert")) {
            self.begin_data_statement(sql).await?;
            // The two requests share one round trip.
            let (result, end_result) =
                join(execute_statement(client, sql), self.finish_statement(sql)).await;
            return result.map_err(convert_error).and(end_result);
        }
        self.has_session_user |= (sql.split(|it: char| !it.is_alphanumeric() && it != '_'))
            .any(|word| word.eq_ignore_ascii_case("session_user"));
        self.check_session_user(sql)?;
        let keywords = split_keywords(sql);
        let tokens = Vec::from_iter(keywords.iter().map(String::as_str));
        self.end_series(sql).await?;
        let access_mode = tokens.windows(2).rfind(|it| matches!(it, ["read", "only" | "write"]));
        let is_read_write = matches!(access_mode, Some([_, "write"]));
        self.is_at_block_start &=
            matches!(tokens[..], ["begin" | "reset" | "set" | "show" | "start", ..]);
        if self.is_at_block_start
            && is_read_write
            && matches!(tokens[..], ["begin" | "start", ..] | ["set", "transaction", ..])
        {
            client.batch_execute(ENABLE_WRITES).await.map_err(convert_error)?;
        }
        if let ["begin" | "start", ..] = tokens[..] {
            // The server checks the syntax. Modes such as the isolation level do not apply.
            check_syntax(client, sql).await?;
            if !self.is_in_block && is_read_write {
                client.batch_execute(ENABLE_WRITES).await.map_err(convert_error)?;
            }
            self.begin_block().await?;
        } else if let Some((end_sql, is_chained)) = parse_block_end(&tokens) {
            if is_chained && end_sql == ROLL_BACK_BLOCK {
                client.batch_execute(RESTORE_BLOCK_MODE).await.map_err(convert_error)?;
            }
            // A chained block inherits the access mode, regardless of the default.
            let is_read_only = is_chained && query_condition(client, IS_READ_ONLY).await?;
            if std::mem::take(&mut self.is_in_block) {
                client.batch_execute(end_sql).await.map_err(convert_error)?;
            }
            if is_chained {
                self.finish_statement(sql).await?;
                client.batch_execute(ENABLE_WRITES).await.map_err(convert_error)?;
                self.begin_block().await?;
            }
            if is_read_only {
                client.batch_execute(SET_READ_ONLY).await.map_err(convert_error)?;
            }
        } else if tokens.windows(4).any(|window| window == ["on", "commit", "delete", "rows"]) {
            bail!("ON COMMIT DELETE ROWS is not supported, because an import is one transaction");
        } else if let ["set", "transaction_read_only", ..]
        | ["set", "local" | "session", "transaction_read_only", ..] = tokens[..]
        {
            if self.is_in_block && self.is_at_block_start && !tokens.ends_with(&["from", "current"])
            {
                client.batch_execute(ENABLE_WRITES).await.map_err(convert_error)?;
            }
            // The savepoint of `run_with_roles` would restore the mode.
            execute_statement(client, sql).await.map_err(convert_error)?;
        } else {
            run_with_roles(client, sql, &tokens).await?;
        }
        if let ["set" | "reset", "session", "authorization", ..] = tokens[..] {
            self.has_session_role =
                query_condition(client, "SELECT current_user OPERATOR(pg_catalog.<>) session_user")
                    .await?;
        }
        if let ["begin" | "start", ..] | ["set", "transaction", ..] = tokens[..]
            && self.is_in_block
            && matches!(access_mode, Some([_, "only"]))
        {
            client.batch_execute(SET_READ_ONLY).await.map_err(convert_error)?;
        }
        let (result, warnings_result) =
            join(self.finish_statement(sql), client.batch_execute(ENABLE_WARNINGS)).await;
        result.and(warnings_result.map_err(convert_error))
    }

    /// `SET ROLE` replaces `SET SESSION AUTHORIZATION`, and leaves `SESSION_USER` unchanged.
    fn check_session_user(&self, sql: &str) -> Result<()> {
        const COMMANDS_WITHOUT_EXPRESSIONS: [&str; 5] =
            ["comment", "grant", "reset", "revoke", "set"];
        if !self.has_session_role {
            return Ok(());
        }
        let command = list_tokens(sql).next().unwrap_or_default().to_ascii_lowercase();
        ensure!(
            (!self.has_session_user || COMMANDS_WITHOUT_EXPRESSIONS.contains(&&*command))
                && !list_tokens(sql).any(|token| token.eq_ignore_ascii_case("session_user")),
            "the statement may evaluate SESSION_USER, which is not supported after SET SESSION \
             AUTHORIZATION; use SET ROLE and CURRENT_USER"
        );
        Ok(())
    }

    /// Precedes an `INSERT` or `COPY`.
    pub async fn begin_data_statement(&mut self, sql: &str) -> Result<()> {
        self.is_at_block_start = false;
        if !self.is_in_block && self.series.is_none() {
            let has_deferred_trigger = query_condition(self.client, FIND_DEFERRED_TRIGGER).await?;
            self.series = Some(DataSeries { has_deferred_trigger });
        }
        self.check_session_user(sql)
    }

    /// Checks the deferred keys of the current series, unless `next_sql` continues it.
    pub async fn end_series(&mut self, next_sql: &str) -> Result<()> {
        let command = list_tokens(next_sql).next().unwrap_or_default().to_ascii_lowercase();
        if ["copy", "insert", "set"].contains(&&*command) || self.series.take().is_none() {
            return Ok(());
        }
        let result = self.client.batch_execute(END_TRANSACTION).await;
        result.map_err(convert_error).context("in a preceding INSERT or COPY")
    }

    /// Outside a block, each statement is a transaction of the script.
    pub async fn finish_statement(&self, sql: &str) -> Result<()> {
        if !self.is_in_block {
            // Unlike the check of a key, a trigger can write, so that its result depends on when it runs.
            let must_fire_triggers = match &self.series {
                Some(series) => {
                    series.has_deferred_trigger
                        && query_condition(self.client, FIND_PENDING_TRIGGER).await?
                }
                None => true,
            };
            let end_sql =
                if must_fire_triggers { END_TRANSACTION } else { END_TRANSACTION_WITHOUT_CHECKS };
            self.client.batch_execute(end_sql).await.map_err(convert_error)?;
        }
        self.connection.check_privilege_warnings(sql).await
    }

    /// Like PostgreSQL, this ignores a nested `BEGIN`.
    async fn begin_block(&mut self) -> Result<()> {
        if !std::mem::replace(&mut self.is_in_block, true) {
            self.is_at_block_start = true;
            self.client.batch_execute(BEGIN_BLOCK).await.map_err(convert_error)?;
        }
        Ok(())
    }
}

async fn query_condition(client: &Client, sql: &str) -> Result<bool> {
    Ok(client.query_typed_one(sql, &[]).await.map_err(convert_error)?.try_get(0)?)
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
