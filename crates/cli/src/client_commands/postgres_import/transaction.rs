//! Runs a script's statements in one transaction. The script's own transactions become savepoints.
//!
//! Invariant: no statement ends the transaction. The server accepts one statement per request, so the
//! first tokens of a request decide whether it is transaction control.

use anyhow::{Context, Result, bail, ensure};
use tokio_postgres::Client;

use super::roles::{execute_statement, run_with_roles};
use crate::client_commands::{
    postgres_splitter::{list_tokens, split_keywords},
    postgres_sql::convert_error,
};

const BEGIN_BLOCK: &str = "SAVEPOINT pagefork_block";
const COMMIT_BLOCK: &str =
    concat!(include_str!("check_constraints.sql"), "; RELEASE pagefork_block");
const ROLL_BACK_BLOCK: &str = "ROLLBACK TO pagefork_block; RELEASE pagefork_block";

pub struct ImportTransaction<'a> {
    pub client: &'a Client,
    /// Whether the script is between its own `BEGIN` and `COMMIT`.
    is_in_block: bool,
    /// What `SET LOCAL` has replaced. Releasing a savepoint does not restore it.
    replaced_settings: Vec<(String, Option<String>)>,
    /// Those with `ON COMMIT DROP`. One that remained would hide a permanent table of its name.
    transaction_tables: Vec<String>,
}

impl<'a> ImportTransaction<'a> {
    pub async fn begin(client: &'a Client) -> Result<Self> {
        let sql = concat!("BEGIN;", include_str!("lock_sequences.sql"));
        let result = client.batch_execute(sql).await.map_err(convert_error);
        result.context("cannot begin the import's transaction")?;
        Ok(Self {
            client,
            is_in_block: false,
            replaced_settings: Vec::new(),
            transaction_tables: Vec::new(),
        })
    }

    /// Returns a position that contains the import.
    pub async fn commit(self) -> Result<u64> {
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
            return execute_statement(self.client, sql).await.map_err(convert_error);
        }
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
            self.record_settings(&tokens).await?;
            run_with_roles(self.client, sql, &tokens).await?;
            self.transaction_tables.extend(find_transaction_table(&tokens).map(str::to_owned));
        }
        self.discard_block_state().await
    }

    /// Outside a block, ends what would have ended with the script's transaction.
    async fn discard_block_state(&mut self) -> Result<()> {
        while let Some(name) = self.transaction_tables.pop_if(|_| !self.is_in_block) {
            let sql = format!("DROP TABLE IF EXISTS pg_temp.{name} CASCADE");
            execute_statement(self.client, &sql).await.map_err(convert_error)?;
        }
        while let Some((name, value)) = self.replaced_settings.pop_if(|_| !self.is_in_block) {
            let sql = "SELECT pg_catalog.set_config($1, $2, false)";
            self.client.execute(sql, &[&name, &value]).await.map_err(convert_error)?;
        }
        Ok(())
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
            self.client.batch_execute(end_sql).await.map_err(convert_error)?;
        }
        if end_sql == ROLL_BACK_BLOCK {
            self.replaced_settings.clear();
            self.transaction_tables.clear();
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
                self.replaced_settings.retain(|(replaced_name, _)| *replaced_name != name);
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
    tokens.windows(3).find_map(|window| match window {
        [",", flag @ ("true" | "false"), ")"] => Some((name.clone(), *flag == "true")),
        _ => None,
    })
}
