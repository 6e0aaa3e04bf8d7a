//! Runs operations on a PostgreSQL tenant.
//!
//! PostgreSQL makes a commit durable, and so visible to a fork, shortly before it shows it to its own
//! sessions. Invariant: a writer holds an exclusive lock until both have happened, and a reader waits for
//! that lock. A reader's `pagefork_lsn()` is therefore a position of exactly the list that it read.

use std::time::Duration;

use pagefork_sdk::{ApiClient, CreateBranchRequest, StatementResult, Value};
use tokio::time;
use tokio_postgres::{Client, SimpleQueryMessage, SimpleQueryRow, error::Severity};

use crate::{
    client::OperationClient,
    history::{OperationError, Request, TransactionMode},
    postgres_schema::{LOCK_FOR_WRITING, format_snapshot_query},
};

const WAIT_FOR_WRITER: &str = "LOCK TABLE entries IN SHARE MODE";
const BEGIN_SNAPSHOT: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ";
/// `bt_index_check` reports damage as an error.
const CHECK_INTEGRITY: &str = "
    SELECT bt_index_check(name, true)
    FROM unnest('{entries_pkey,entries_by_counter,counters_pkey}'::regclass[]) name;
    SELECT coalesce(string_agg(msg, E'\\n'), 'ok')
    FROM unnest('{entries,counters}'::regclass[]) name, verify_heapam(name, check_toast => true)";
/// Removes the fork of a read at a position, if the client could not.
const POSITION_FORK_TTL_SECONDS: u64 = 120;

type Result<T> = std::result::Result<T, OperationError>;

/// `may_commit` says whether the request can commit a write.
async fn send_request<T>(
    request: impl Future<Output = std::result::Result<T, tokio_postgres::Error>>,
    timeout: Duration,
    may_commit: bool,
) -> Result<T> {
    let create_error = |code: &str, message, may_be_applied| OperationError {
        code: code.to_owned(),
        message,
        may_be_applied,
    };
    let result = time::timeout(timeout, request).await;
    let result = result.map_err(|error| create_error("no_response", error.to_string(), may_commit));
    result?.map_err(|error| match error.as_db_error() {
        // `ERROR` aborts the transaction. `FATAL` and `PANIC` say nothing about it.
        Some(error) => create_error(
            error.code().code(),
            error.to_string(),
            may_commit && error.parsed_severity() != Some(Severity::Error),
        ),
        None => create_error("no_response", format!("{:#}", anyhow::Error::new(error)), may_commit),
    })
}

impl OperationClient<'_> {
    /// `request` is one of those that run SQL.
    pub async fn send_postgres_requests(&mut self, request: Request) -> Result<()> {
        let branch_name = self.branch_name.clone();
        match request {
            Request::Read { lsn: Some(lsn) } => return self.read_through_fork(lsn).await,
            Request::ReadWithForeignToken => {
                let session = self.open_session(self.get_foreign_client(), &branch_name).await?;
                return self.read_rows(&session, "").await;
            }
            _ => {}
        }
        let session = match self.idle_sessions.take_session(self.url_index) {
            Some(session) => session,
            None => self.open_session(self.get_client(0), &branch_name).await?,
        };
        match request {
            Request::Append { mode, first_counter, counter_count } => {
                let (id, marker) = (self.id, &self.tenant.marker);
                let append = format!(
                    "CALL append_value({id}, {first_counter}, {counter_count}, '{marker}')"
                );
                self.append_value(&session, mode, &append).await?;
            }
            Request::Read { .. } => {
                let sql = format!("{WAIT_FOR_WRITER}; SELECT pagefork_lsn();");
                self.read_rows(&session, &sql).await?;
            }
            Request::RepeatRead { delay_ms } => {
                let sql = format!("BEGIN; {WAIT_FOR_WRITER}; COMMIT; {BEGIN_SNAPSHOT};");
                self.read_rows(&session, &sql).await?;
                time::sleep(Duration::from_millis(delay_ms)).await;
                self.read_rows(&session, "").await?;
                self.run_sql(&session, "COMMIT", false).await?;
            }
            Request::CheckIntegrity => {
                let rows = self.run_sql(&session, CHECK_INTEGRITY, false).await?;
                let result = rows.last().and_then(|row| row.get(0));
                self.reply.integrity_result = Some(result.unwrap_or_default().to_owned());
            }
            _ => unreachable!("request={request:?} runs no SQL"),
        }
        // Some sessions end, so that new ones keep being routed.
        if !self.id.is_multiple_of(4) {
            self.idle_sessions.return_session(self.url_index, session);
        }
        Ok(())
    }

    async fn append_value(
        &mut self,
        session: &Client,
        mode: TransactionMode,
        append: &str,
    ) -> Result<()> {
        let begin = match mode {
            TransactionMode::Autocommit => {
                return self.run_sql(session, append, true).await.map(drop);
            }
            TransactionMode::Batch => {
                let query = format_snapshot_query(self.known_length);
                let sql = format!("BEGIN; {LOCK_FOR_WRITING}; {query}; {append}; COMMIT");
                let rows = self.run_sql(session, &sql, true).await?;
                return self.record_rows(&rows);
            }
            TransactionMode::Immediate => format!("BEGIN; {LOCK_FOR_WRITING};"),
            TransactionMode::Deferred => {
                format!("BEGIN; {WAIT_FOR_WRITER}; COMMIT; {BEGIN_SNAPSHOT};")
            }
        };
        self.read_rows(session, &begin).await?;
        self.run_sql(session, append, false).await?;
        self.run_sql(session, "COMMIT", true).await.map(drop)
    }

    /// PostgreSQL reads only at the head, so this reads a fork at `lsn` that the history omits.
    async fn read_through_fork(&mut self, lsn: u64) -> Result<()> {
        let (client, tenant) = (self.get_client(0), &self.tenant.name);
        let name = format!("position/{}", self.id);
        let request = CreateBranchRequest {
            lsn: Some(lsn),
            ttl_seconds: Some(POSITION_FORK_TTL_SECONDS),
            ..CreateBranchRequest::new(&name, &self.branch_name)
        };
        self.reply.lsn = Some(client.create_branch(tenant, &request).await?.fork_lsn);
        let result = match self.open_session(client, &name).await {
            Ok(session) => self.read_rows(&session, "").await,
            Err(error) => Err(error),
        };
        let _ = client.delete_branch(tenant, &name, true).await;
        result
    }

    async fn open_session(&self, client: &ApiClient, branch_name: &str) -> Result<Client> {
        let url = client.format_postgres_url(&self.tenant.name, branch_name);
        send_request(client.connect_postgres(&url), client.get_timeout(), false).await
    }

    async fn run_sql(
        &self,
        session: &Client,
        sql: &str,
        may_commit: bool,
    ) -> Result<Vec<SimpleQueryRow>> {
        let timeout = self.get_client(0).get_timeout();
        let messages = send_request(session.simple_query(sql), timeout, may_commit).await?;
        let select_row = |message| match message {
            SimpleQueryMessage::Row(row) => Some(row),
            _ => None,
        };
        Ok(messages.into_iter().filter_map(select_row).collect())
    }

    /// Runs `preceding_sql` and the snapshot query in one request.
    async fn read_rows(&mut self, session: &Client, preceding_sql: &str) -> Result<()> {
        let sql = format!("{preceding_sql} {}", format_snapshot_query(self.known_length));
        let rows = self.run_sql(session, &sql, false).await?;
        self.record_rows(&rows)
    }

    /// The last row is a snapshot. A row before it is the snapshot's position.
    fn record_rows(&mut self, rows: &[SimpleQueryRow]) -> Result<()> {
        if let [position, _] = rows {
            self.reply.lsn = position.get(0).and_then(|text| text.parse().ok());
        }
        let convert_row = |row: &SimpleQueryRow| {
            let convert_value = |index| match (index, row.get(index)) {
                (0 | 1, Some(text)) => text.parse().map_or(Value::Null, Value::Integer),
                (_, text) => text.map_or(Value::Null, Value::from),
            };
            (0..row.len()).map(convert_value).collect()
        };
        let rows = Vec::from_iter(rows.last().map(convert_row));
        Ok(self.record_snapshot(&StatementResult { rows, ..StatementResult::default() })?)
    }
}
