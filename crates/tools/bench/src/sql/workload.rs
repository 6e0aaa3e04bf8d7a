//! The statements of `sql`, and the answers that they must give. One client sends them in turn.

use std::time::Instant;

use anyhow::{Result, ensure};
use serde::Serialize;

use super::databases::Database;
use crate::latency::{LatencyHistogram, LatencySummary};

/// Random bytes, so that no layer can compress them. Four rows fill a page.
const PAYLOAD_BYTES: i64 = 1000;
const ROWS_PER_TRANSACTION: i64 = 32_000;
/// A prime, so that its multiples visit the rows in a scattered order.
const STRIDE: i64 = 2_654_435_761;
const MODULUS: i64 = 1_000_003;
/// 100 MB: far more than SQLite's own cache, and less than a query node's.
const MAX_WARM_ROW_COUNT: i64 = 100_000;
const STATEMENTS_PER_BATCH: usize = 1000;

const CREATE_TABLE: &str =
    "CREATE TABLE items (id INTEGER PRIMARY KEY, value INTEGER, payload BLOB)";
const INSERT_ROWS: &str =
    "WITH RECURSIVE ids(id) AS (SELECT ?1 UNION ALL SELECT id + 1 FROM ids WHERE id + 1 < ?2)
    INSERT INTO items SELECT id, id * id % ?3, randomblob(?4) FROM ids";
const SCAN_ROWS: &str = "SELECT count(*), sum(value), sum(length(payload)) FROM items";
const JOIN_ROWS: &str = "WITH RECURSIVE steps(step) AS (SELECT 0 UNION ALL SELECT step + 1 FROM steps WHERE step + 1 < ?1)
    SELECT sum(value) FROM steps CROSS JOIN items ON id = step * ?2 % ?3";
const READ_ROW: &str = "SELECT value FROM items WHERE id = ?1";
const UPDATE_ROW: &str = "UPDATE items SET value = value + 1 WHERE id = ?1";

#[derive(Clone, Copy)]
pub struct Workload {
    pub row_count: i64,
    pub request_count: i64,
    /// Shifts the rows that are read and written.
    pub seed: i64,
}

#[derive(Debug, Serialize)]
pub struct WarmFigures {
    /// One statement that looks up many rows.
    pub joined_read_micros: f64,
    /// One statement for each row, sent in batches.
    pub batched_read_micros: f64,
    /// One request and transaction for each row.
    pub single_read: LatencySummary,
    pub commit: LatencySummary,
}

fn compute_value(id: i64) -> i64 {
    id * id % MODULUS
}

fn check_answer(sql: &str, actual: &[i64], expected: &[i64]) -> Result<()> {
    ensure!(actual == expected, "WRONG ANSWER: {sql} returned {actual:?}, expected {expected:?}");
    Ok(())
}

impl Workload {
    fn compute_megabytes_per_second(self, start: Instant) -> f64 {
        (self.row_count * PAYLOAD_BYTES) as f64 / 1e6 / start.elapsed().as_secs_f64()
    }

    /// Returns the megabytes of payload per second.
    pub async fn measure_load(self, database: &mut impl Database) -> Result<f64> {
        database.execute(CREATE_TABLE, &[]).await?;
        let start = Instant::now();
        for first_id in (0..self.row_count).step_by(ROWS_PER_TRANSACTION as usize) {
            let end_id = self.row_count.min(first_id + ROWS_PER_TRANSACTION);
            database.execute(INSERT_ROWS, &[first_id, end_id, MODULUS, PAYLOAD_BYTES]).await?;
        }
        Ok(self.compute_megabytes_per_second(start))
    }

    /// Returns the megabytes of payload per second.
    pub async fn measure_scan(self, database: &mut impl Database) -> Result<f64> {
        let expected = [
            self.row_count,
            (0..self.row_count).map(compute_value).sum(),
            self.row_count * PAYLOAD_BYTES,
        ];
        let start = Instant::now();
        check_answer(SCAN_ROWS, &database.execute(SCAN_ROWS, &[]).await?, &expected)?;
        Ok(self.compute_megabytes_per_second(start))
    }

    /// Changes rows, so it must follow the scan.
    pub async fn measure_warm_access(self, database: &mut impl Database) -> Result<WarmFigures> {
        let warm_count = self.row_count.min(MAX_WARM_ROW_COUNT);
        let list_ids = |count| (0..count).map(move |step| step * STRIDE % warm_count);
        let get_micros = |start: Instant, count| start.elapsed().as_secs_f64() * 1e6 / count as f64;

        let lookup_count = 10 * warm_count;
        let expected_sum = list_ids(lookup_count).map(compute_value).sum();
        let mut joined_read_micros = 0.0;
        // The first pass fills the caches.
        for _ in 0..2 {
            let start = Instant::now();
            let sum = database.execute(JOIN_ROWS, &[lookup_count, STRIDE, warm_count]).await?;
            joined_read_micros = get_micros(start, lookup_count);
            check_answer(JOIN_ROWS, &sum, &[expected_sum])?;
        }

        let (ids, start) = (list_ids(warm_count).collect::<Vec<_>>(), Instant::now());
        for ids in ids.chunks(STATEMENTS_PER_BATCH) {
            let expected: Vec<_> = ids.iter().copied().map(compute_value).collect();
            check_answer(READ_ROW, &database.execute_many(READ_ROW, ids).await?, &expected)?;
        }
        let batched_read_micros = get_micros(start, warm_count);

        let (mut reads, mut commits) = (LatencyHistogram::default(), LatencyHistogram::default());
        for id in
            list_ids(self.request_count.min(warm_count)).map(|id| (id + self.seed) % warm_count)
        {
            let start = Instant::now();
            database.execute(UPDATE_ROW, &[id]).await?;
            commits.record_latency(start.elapsed());
            let start = Instant::now();
            let value = database.execute(READ_ROW, &[id]).await?;
            reads.record_latency(start.elapsed());
            check_answer(READ_ROW, &value, &[compute_value(id) + 1])?;
        }
        let (single_read, commit) = (reads.get_summary(), commits.get_summary());
        Ok(WarmFigures { joined_read_micros, batched_read_micros, single_read, commit })
    }
}
