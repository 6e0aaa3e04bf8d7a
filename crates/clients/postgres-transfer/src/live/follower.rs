//! Applies the source's transactions in their order, several in each transaction of the branch.
//!
//! Invariants:
//! - A commit of the branch has whole transactions, their end position, and sequences that are at least as
//!   new. So a fork has a state that the source had.
//! - The slot advances only to a position that the branch has committed.
//! - A table gets a transaction only if the snapshot of its copy lacked it.

use std::{cell::Cell, collections::HashMap, time::Duration};

use anyhow::{Context, Result, ensure};
use tokio::time::{self, Instant};
use tokio_postgres::{Client, types::PgLsn};

use super::{
    attempt::Attempt,
    pgoutput::Message,
    progress::{Lag, Progress},
    replication::ChangeStream,
    row_writer::RowWriter,
    schema_hashes::SchemaChange,
    sequences::Sequences,
    slot::mark_position,
    state::format_position_update,
    tables::Table,
};
use crate::session::convert_error;

/// A batch waits this long for changes. With a backlog it lasts longer, because its first prefetch and its commit
/// overlap with nothing.
const BATCH_DURATION: Duration = Duration::from_millis(200);
const MAX_BATCH_DURATION: Duration = Duration::from_secs(1);
/// A transaction cannot prune its own versions of a row, so each further update of that row takes longer.
const MAX_BATCH_TRANSACTIONS: u64 = 2_000;
/// Without changes, the position is stored only this often, to let the source recycle its WAL.
const IDLE_COMMIT_INTERVAL: Duration = Duration::from_secs(10);
const REPORT_INTERVAL: Duration = Duration::from_secs(2);
/// The checks of a large schema take at most this share of the time.
const SCHEMA_CHECK_TIME_DIVISOR: u32 = 20;
/// A round of [`Follower::catch_up`] that takes less leaves at most as much to drain.
const CATCH_UP_DURATION: Duration = Duration::from_secs(1);

pub struct Follower<'a> {
    attempt: &'a Attempt<'a>,
    stream: ChangeStream,
    /// A `Begin` at or after the end of the last batch.
    deferred_message: Option<Message>,
    writer: RowWriter<'a>,
    sequences: Sequences,
    /// Each table, with the position of its copy's snapshot.
    tables: HashMap<u32, (&'a Table, u64)>,
    /// The branch has each transaction that commits before it.
    position: u64,
    stored_position: u64,
    /// Counts the transactions that have changed a row.
    pub transaction_count: u64,
    last_commit_time: Instant,
    next_report_time: Instant,
    next_schema_check_time: Instant,
}

#[derive(Default)]
struct Batch {
    /// The position of the commit of the source's open transaction, and whether it has changed a row.
    transaction: Option<(u64, bool)>,
    /// The source's time of the last transaction that has changed a row.
    last_change_time: Option<i64>,
    /// A source that shuts down waits for the confirmation of its last position.
    is_reply_requested: bool,
}

impl<'a> Follower<'a> {
    /// `target` must have no other use.
    pub async fn start_stream(
        attempt: &'a Attempt<'a>,
        target: &'a Client,
        slot_name: &str,
    ) -> Result<Self> {
        let snapshot_lsns = attempt.read_snapshot_lsns().await?;
        let tables = attempt.tables.iter().filter_map(|table| {
            snapshot_lsns.get(&table.id).map(|&snapshot_lsn| (table.id, (table, snapshot_lsn)))
        });
        let (position, now) = (attempt.state.applied_lsn, Instant::now());
        let connection = attempt.sessions.connect_for_replication().await?;
        Ok(Self {
            attempt,
            stream: connection.start_stream(slot_name, position).await?,
            deferred_message: None,
            writer: RowWriter::create_writer(&attempt.sessions, target, attempt.claim).await?,
            sequences: Sequences::list_sequences(&attempt.source).await?,
            tables: tables.collect(),
            position,
            stored_position: position,
            transaction_count: 0,
            last_commit_time: now,
            next_report_time: now,
            next_schema_check_time: now + REPORT_INTERVAL,
        })
    }

    /// Afterwards all tables are at one position, although their copies may have had different snapshots.
    pub async fn align_tables(&mut self) -> Result<()> {
        self.apply_until(self.tables.values().map(|it| it.1).max().unwrap_or(0)).await
    }

    /// Applies exactly the remaining transactions that commit before `end_lsn`.
    pub async fn apply_until(&mut self, end_lsn: u64) -> Result<()> {
        while self.position < end_lsn {
            self.apply_batch(end_lsn).await?;
        }
        Ok(())
    }

    /// Applies every transaction that the source has acknowledged before this call.
    pub async fn drain_source(&mut self) -> Result<()> {
        self.apply_until(mark_position(&self.attempt.source).await?).await
    }

    /// Returns once the lag is small.
    pub async fn catch_up(&mut self) -> Result<()> {
        loop {
            let start_time = Instant::now();
            self.drain_source().await?;
            if start_time.elapsed() < CATCH_UP_DURATION {
                return Ok(());
            }
        }
    }

    /// Applies transactions until `task` has ended.
    pub async fn follow_during<T>(&mut self, task: impl Future<Output = Result<T>>) -> Result<T> {
        let has_ended = Cell::new(false);
        let run_task = async { task.await.inspect(|_| has_ended.set(true)) };
        let apply_batches = async {
            while !has_ended.get() {
                self.apply_batch(u64::MAX).await?;
            }
            Ok(())
        };
        Ok(tokio::try_join!(run_task, apply_batches)?.0)
    }

    /// Sets every sequence, and commits with `last_sql`.
    pub async fn commit_sequences(&mut self, last_sql: &str) -> Result<()> {
        self.sequences.forget_values();
        self.commit_batch(last_sql).await
    }

    async fn apply_batch(&mut self, end_lsn: u64) -> Result<()> {
        let (mut batch, start_time) = (Batch::default(), Instant::now());
        let (deadline, max_count) =
            (start_time + BATCH_DURATION, self.transaction_count + MAX_BATCH_TRANSACTIONS);
        while batch.transaction.is_some()
            || (self.position < end_lsn
                && self.transaction_count < max_count
                && start_time.elapsed() < MAX_BATCH_DURATION)
        {
            let message = match self.deferred_message.take() {
                Some(message) => message,
                None if batch.transaction.is_some() => self.stream.receive_message().await?,
                None => match time::timeout_at(deadline, self.stream.receive_message()).await {
                    Ok(message) => message?,
                    Err(_) => break,
                },
            };
            if matches!(message, Message::Begin { commit_lsn } if commit_lsn >= end_lsn) {
                (self.position, self.deferred_message) = (end_lsn, Some(message));
                break;
            }
            self.apply_message(&mut batch, message).await?;
        }
        let is_due =
            batch.is_reply_requested || self.last_commit_time.elapsed() >= IDLE_COMMIT_INTERVAL;
        if batch.last_change_time.is_some() || (is_due && self.position > self.stored_position) {
            self.commit_batch("").await?;
        }
        self.run_periodic_tasks(batch.last_change_time).await
    }

    async fn apply_message(&mut self, batch: &mut Batch, message: Message) -> Result<()> {
        let is_in_transaction = batch.transaction.is_some();
        // Returns the table unless its copy already has the transaction.
        let mut select_table = |table_id: u32| {
            let (commit_lsn, has_changes) =
                batch.transaction.as_mut().context("the source sent a change without Begin")?;
            let &(table, snapshot_lsn) = (self.tables.get(&table_id))
                .ok_or_else(|| SchemaChange("the publication".into()))?;
            *has_changes |= *commit_lsn >= snapshot_lsn;
            anyhow::Ok((*commit_lsn >= snapshot_lsn).then_some(table))
        };
        match message {
            Message::Keepalive { sent_lsn, requests_reply } if !is_in_transaction => {
                self.position = self.position.max(sent_lsn);
                batch.is_reply_requested |= requests_reply;
            }
            Message::Keepalive { .. } | Message::Metadata => {}
            Message::Begin { commit_lsn } => batch.transaction = Some((commit_lsn, false)),
            Message::Commit { end_lsn, commit_time } => {
                self.position = end_lsn;
                if let Some((_, true)) = batch.transaction.take() {
                    self.transaction_count += 1;
                    batch.last_change_time = Some(commit_time);
                }
            }
            // It can also describe a partition's ancestor, which has no rows.
            Message::Relation { table_id, has_full_identity, columns } => {
                if let Some((table, _)) = self.tables.get(&table_id) {
                    ensure!(
                        table.matches_relation(has_full_identity, &columns),
                        SchemaChange(format!("relation {}", table.name))
                    );
                }
            }
            Message::Change { table_id, change } => {
                if let Some(table) = select_table(table_id)? {
                    self.writer.write_change(table, &change).await?;
                }
            }
            Message::Truncate { table_ids } => {
                let tables = table_ids.into_iter().filter_map(|id| select_table(id).transpose());
                let tables = tables.collect::<Result<Vec<_>>>()?;
                if !tables.is_empty() {
                    self.writer.truncate_tables(&tables).await?;
                }
            }
        }
        Ok(())
    }

    async fn commit_batch(&mut self, last_sql: &str) -> Result<()> {
        self.writer.flush_changes().await?;
        self.sequences.copy_values(&self.attempt.source, self.writer.target).await?;
        let sql = format!("{}; {last_sql}", format_position_update(self.position));
        self.writer.commit_changes(&sql).await?;
        (self.stored_position, self.last_commit_time) = (self.position, Instant::now());
        self.stream.confirm_position(self.position);
        Ok(())
    }

    async fn run_periodic_tasks(&mut self, last_change_time: Option<i64>) -> Result<()> {
        const READ_LAG: &str = "SELECT pg_current_wal_lsn(),
            coalesce(extract(epoch FROM clock_timestamp() - '2000-01-01Z')::float8 - $1::bigint / 1e6::float8, 0)";
        let start_time = Instant::now();
        if start_time >= self.next_schema_check_time {
            self.attempt.check_schema(&self.attempt.source).await?;
            self.next_schema_check_time =
                start_time + REPORT_INTERVAL.max(start_time.elapsed() * SCHEMA_CHECK_TIME_DIVISOR);
        }
        if start_time >= self.next_report_time {
            let row = self.attempt.source.query_one(READ_LAG, &[&last_change_time]).await;
            let row = row.map_err(convert_error)?;
            (self.attempt.report_progress)(Progress::Lag(Lag {
                lag_bytes: u64::from(row.try_get::<_, PgLsn>(0)?).saturating_sub(self.position),
                lag_seconds: (row.try_get::<_, f64>(1)? * 1e3).round() / 1e3,
                applied_transactions: self.transaction_count,
            }));
            self.next_report_time = start_time + REPORT_INTERVAL;
        }
        Ok(())
    }
}
