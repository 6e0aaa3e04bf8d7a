//! Writes changes to the branch, many statements in each request.

use std::{collections::HashMap, fmt::Write};

use anyhow::{Context, Result, ensure};
use tokio_postgres::{Client, SimpleQueryMessage};

use super::{
    pgoutput::RowChange,
    row_statements::Shape,
    state::{Claim, commit_with},
    tables::Table,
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
    pending_sql: String,
    /// The table of each statement in `pending_sql`.
    pending_tables: Vec<&'a Table>,
}

impl<'a> RowWriter<'a> {
    pub async fn create_writer(target: &'a Client, claim: Claim, is_utf8: bool) -> Result<Self> {
        // Statistics can describe a table that was much smaller, and a plan lasts as long as the session.
        let settings = "SET enable_seqscan = off; SET plan_cache_mode = force_generic_plan";
        target.batch_execute(settings).await.map_err(convert_error)?;
        Ok(Self {
            target,
            claim,
            is_utf8,
            is_in_transaction: false,
            statement_numbers: HashMap::new(),
            pending_sql: String::new(),
            pending_tables: Vec::new(),
        })
    }

    pub async fn write_change(&mut self, table: &'a Table, change: &RowChange) -> Result<()> {
        let shape = Shape::from_change(change);
        let number = self.prepare_statement(table, &shape).await?;
        write!(self.pending_sql, "EXECUTE change_{number}")?;
        table.append_arguments(&mut self.pending_sql, &shape, change, self.is_utf8)?;
        self.pending_sql.push(';');
        self.pending_tables.push(table);
        if self.pending_sql.len() >= REQUEST_BYTES {
            self.flush_changes().await?;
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
        // A leaf cannot be truncated alone if a foreign key involves its partitioned table.
        const HAS_FOREIGN_KEY: &str = "SELECT EXISTS (SELECT FROM pg_constraint
            WHERE confrelid = ANY ($1::text[]::regclass[]) AND conrelid <> ALL ($1::text[]::regclass[]))";
        self.flush_changes().await?;
        let names = Vec::from_iter(tables.iter().map(|table| &*table.name));
        let has_foreign_key = self.target.query_one_scalar(HAS_FOREIGN_KEY, &[&names]).await;
        let sql = match has_foreign_key.map_err(convert_error)? {
            true => format!("DELETE FROM ONLY {}", names.join("; DELETE FROM ONLY ")),
            false => format!("TRUNCATE ONLY {}", names.join(", ONLY ")),
        };
        self.target.batch_execute(&sql).await.map_err(convert_error)
    }

    /// Afterwards, the session is in the transaction that [`Self::commit_changes`] ends.
    pub async fn flush_changes(&mut self) -> Result<()> {
        if !std::mem::replace(&mut self.is_in_transaction, true) {
            self.claim.begin_transaction(self.target).await?;
        }
        if self.pending_tables.is_empty() {
            return Ok(());
        }
        let messages = self.target.simple_query(&std::mem::take(&mut self.pending_sql)).await;
        let messages = messages.map_err(convert_error).context("cannot apply a change")?;
        let row_counts = messages.into_iter().filter_map(|message| match message {
            SimpleQueryMessage::CommandComplete(row_count) => Some(row_count),
            _ => None,
        });
        for (table, row_count) in self.pending_tables.drain(..).zip(row_counts) {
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
