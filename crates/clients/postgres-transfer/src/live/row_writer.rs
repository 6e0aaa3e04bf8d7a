//! Writes changes to the branch, many statements in each request.

use std::{collections::HashMap, fmt::Write};

use anyhow::{Context, Result, ensure};
use tokio_postgres::{Client, SimpleQueryMessage};

use super::{
    pgoutput::RowChange,
    prefetch::{Prefetcher, RowKey},
    row_statements::Shape,
    sessions::Sessions,
    state::{Claim, commit_with},
    tables::{Table, format_truncation},
};
use crate::session::convert_error;

const REQUEST_BYTES: usize = 32 << 10;
/// Each prepared statement keeps a plan in the instance's memory.
const MAX_STATEMENT_COUNT: usize = 2_000;

pub struct RowWriter<'a> {
    pub target: &'a Client,
    claim: Claim,
    is_utf8: bool,
    is_in_transaction: bool,
    statement_numbers: HashMap<(u32, Shape), usize>,
    prefetcher: Prefetcher,
    /// The request that is being filled, and the one before it, whose rows have been prefetched.
    open_request: Request<'a>,
    prefetched_request: Request<'a>,
}

#[derive(Default)]
struct Request<'a> {
    sql: String,
    /// The table of each statement.
    tables: Vec<&'a Table>,
    keys: Vec<RowKey<'a>>,
}

impl<'a> RowWriter<'a> {
    pub async fn create_writer(
        sessions: &Sessions<'_>,
        target: &'a Client,
        claim: Claim,
    ) -> Result<Self> {
        // Statistics can describe a table that was much smaller, and a plan lasts as long as the session.
        let settings = "SET enable_seqscan = off; SET plan_cache_mode = force_generic_plan";
        target.batch_execute(settings).await.map_err(convert_error)?;
        Ok(Self {
            target,
            claim,
            is_utf8: sessions.encoding == "UTF8",
            is_in_transaction: false,
            statement_numbers: HashMap::new(),
            prefetcher: Prefetcher::connect(sessions).await?,
            open_request: Request::default(),
            prefetched_request: Request::default(),
        })
    }

    pub async fn write_change(&mut self, table: &'a Table, change: &RowChange) -> Result<()> {
        let shape = Shape::from_change(change);
        let number = self.prepare_statement(table, &shape).await?;
        let Request { sql, tables, keys } = &mut self.open_request;
        write!(sql, "EXECUTE change_{number}")?;
        table.append_arguments(sql, &shape, change, self.is_utf8)?;
        sql.push(';');
        tables.push(table);
        keys.extend(table.format_key(change, self.is_utf8).map(|key| (table, key)));
        if sql.len() >= REQUEST_BYTES {
            self.advance_requests().await?;
        }
        Ok(())
    }

    async fn prepare_statement(&mut self, table: &Table, shape: &Shape) -> Result<usize> {
        let key = (table.id, shape.clone());
        if let Some(&number) = self.statement_numbers.get(&key) {
            return Ok(number);
        }
        let mut sql = String::new();
        if self.statement_numbers.len() == MAX_STATEMENT_COUNT {
            self.flush_changes().await?;
            sql.extend(
                self.statement_numbers.drain().map(|it| format!("DEALLOCATE change_{};", it.1)),
            );
        }
        let number = self.statement_numbers.len();
        write!(sql, "PREPARE change_{number} {}", table.format_statement(shape))?;
        (self.target.batch_execute(&sql).await.map_err(convert_error))
            .with_context(|| format!("cannot prepare a change of table {}", table.name))?;
        self.statement_numbers.insert(key, number);
        Ok(number)
    }

    pub async fn truncate_tables(&mut self, tables: &[&Table]) -> Result<()> {
        self.flush_changes().await?;
        let names = Vec::from_iter(tables.iter().map(|table| &*table.name));
        let sql = format_truncation(self.target, &names).await?;
        self.target.batch_execute(&sql).await.map_err(convert_error)
    }

    /// Afterwards, the session is in the transaction that [`Self::commit_changes`] ends.
    pub async fn flush_changes(&mut self) -> Result<()> {
        self.advance_requests().await?;
        self.advance_requests().await
    }

    /// Runs the prefetched request while it prefetches the open one.
    async fn advance_requests(&mut self) -> Result<()> {
        if !std::mem::replace(&mut self.is_in_transaction, true) {
            self.claim.begin_transaction(self.target).await?;
        }
        let next_request = std::mem::take(&mut self.open_request);
        let request = std::mem::replace(&mut self.prefetched_request, next_request);
        let prefetch = self.prefetcher.read_rows(&self.prefetched_request.keys);
        tokio::join!(self.run_request(request), prefetch).0
    }

    async fn run_request(&self, Request { sql, tables, .. }: Request<'_>) -> Result<()> {
        if tables.is_empty() {
            return Ok(());
        }
        let messages = self.target.simple_query(&sql).await;
        let messages = messages.map_err(convert_error).context("cannot apply a change")?;
        let row_counts = messages.into_iter().filter_map(|message| match message {
            SimpleQueryMessage::CommandComplete(row_count) => Some(row_count),
            _ => None,
        });
        for (table, row_count) in tables.into_iter().zip(row_counts) {
            ensure!(
                row_count == 1,
                "a change of one row of table {} matches {row_count} rows on the branch; \
                 has another session written to the branch?",
                table.name
            );
        }
        Ok(())
    }

    /// `last_sql` runs in the same transaction.
    pub async fn commit_changes(&mut self, last_sql: &str) -> Result<()> {
        self.flush_changes().await?;
        self.is_in_transaction = false;
        commit_with(self.target, last_sql).await
    }
}
