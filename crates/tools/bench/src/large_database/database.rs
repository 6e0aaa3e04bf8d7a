//! The large database: its rows, their load, and their verification.
//!
//! A row's payload is the part of a random corpus that its ID selects. SQLite therefore generates and compares the
//! rows itself, and the rows of one storage block rarely share a byte range that compression could remove.

use std::{
    ops::Range,
    sync::atomic::{AtomicU64, Ordering},
    time::{Duration, Instant},
};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use pagefork_sdk::{ApiClient, CreateBranchRequest, Engine, Statement, StatementResult, Value};
use pagefork_types::MAIN_BRANCH;
use rand::Rng;

use crate::{
    latency::{LatencyHistogram, LatencySummary},
    noisy_neighbor::{Tenant, extract_request_error},
    random::create_random,
};

/// Four rows fill a page.
pub const PAYLOAD_BYTES: i64 = 1000;
pub const DEPTH: i64 = 30;
/// The number of distinct payloads, which is a prime.
const OFFSET_COUNT: i64 = 500_009;
const OFFSET_STRIDE: i64 = 190_979;
const ROWS_PER_REQUEST: i64 = 64_000;
const ROWS_PER_LEVEL: i64 = 16;
const MAX_ATTEMPT_COUNT: usize = 10;
const RETRY_DELAY: Duration = Duration::from_secs(1);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(20);

const INSERT_ROWS: &str =
    "WITH RECURSIVE ids(id) AS (SELECT ?1 UNION ALL SELECT id + 1 FROM ids WHERE id + 1 < ?2)
    INSERT OR IGNORE INTO rows SELECT id, substr(?3, 1 + id * ?4 % ?5, ?6) FROM ids";
const COUNT_CORRECT_ROWS: &str = "SELECT count(*), sum(payload = substr(?3, 1 + id * ?4 % ?5, ?6))
    FROM rows WHERE id >= ?1 AND id < ?2";

pub struct Database {
    tenant: Tenant,
    corpus: Vec<u8>,
    pub row_count: i64,
    /// The requests that failed and were sent again.
    pub retry_count: AtomicU64,
}

/// The deepest of a chain of forks.
pub struct DeepBranch {
    name: String,
    pub commit_latency: LatencySummary,
}

fn list_id_ranges(row_count: i64) -> impl Iterator<Item = Range<i64>> {
    let first_ids = (0..row_count).step_by(ROWS_PER_REQUEST as usize);
    first_ids.map(move |first_id| first_id..row_count.min(first_id + ROWS_PER_REQUEST))
}

impl Database {
    pub async fn create(admin_clients: &[ApiClient], name: String, seed: u64) -> Result<Self> {
        let mut corpus = vec![0; (OFFSET_COUNT + PAYLOAD_BYTES) as usize];
        create_random(seed, &[u64::MAX]).fill_bytes(&mut corpus);
        let tenant = Tenant::create(admin_clients, name, Engine::Sqlite).await?;
        Ok(Self { tenant, corpus, row_count: 0, retry_count: AtomicU64::new(0) })
    }

    /// Inserts `row_count` rows through the first query node, or as many as it can within `timeout`.
    pub async fn load_rows(&mut self, row_count: i64, timeout: Option<Duration>) -> Result<()> {
        let (start, mut progress_time) = (Instant::now(), Instant::now());
        for ids in list_id_ranges(row_count) {
            self.execute_sql(0, MAIN_BRANCH, self.bind_range(INSERT_ROWS, &ids)).await?;
            self.row_count = ids.end;
            if timeout.is_some_and(|timeout| start.elapsed() >= timeout) {
                break;
            }
            if progress_time.elapsed() >= PROGRESS_INTERVAL {
                progress_time = Instant::now();
                let megabytes = self.row_count * PAYLOAD_BYTES / 1_000_000;
                eprintln!("Loaded {megabytes} MB in {:.0?}", start.elapsed());
            }
        }
        Ok(())
    }

    /// Forks `main`, and checks one row of the fork. Returns the time of the fork request alone.
    pub async fn measure_fork(&self, number: i64) -> Result<Duration> {
        let start = Instant::now();
        let name = self.tenant.fork_main(0, Some(60)).await?;
        let duration = start.elapsed();
        let id = number * OFFSET_STRIDE % self.row_count;
        let offset = (id * OFFSET_STRIDE % OFFSET_COUNT) as usize;
        let payload = self.corpus[offset..][..PAYLOAD_BYTES as usize].to_vec();
        self.check_payload(0, &name, id, payload.into()).await.map(|()| duration)
    }

    /// Creates [`DEPTH`] levels. Each replaces the payloads of its own rows by its level, and `main` keeps them.
    pub async fn write_fork_chain(&self) -> Result<DeepBranch> {
        let (mut name, mut commits) = (MAIN_BRANCH.to_owned(), LatencyHistogram::default());
        for level in 1..=DEPTH {
            let request = CreateBranchRequest { parent: Some(name), ..Default::default() };
            name = self.tenant.get_client(0).create_branch(&self.tenant.name, &request).await?.name;
            let rows = self.list_overwritten_rows().filter(|&(_, row_level)| row_level == level);
            for (id, _) in Vec::from_iter(rows) {
                let sql = "UPDATE rows SET payload = ? WHERE id = ?";
                let start = Instant::now();
                self.execute_sql(0, &name, Statement::new(sql, [level.into(), id.into()])).await?;
                commits.record_latency(start.elapsed());
                self.check_range(0, MAIN_BRANCH, id..id + 1, 0).await?;
            }
        }
        Ok(DeepBranch { name, commit_latency: commits.get_summary() })
    }

    /// Checks every row of `branch`, through `node_count` query nodes at once.
    pub async fn verify_rows(&self, branch: &DeepBranch, node_count: usize) -> Result<()> {
        let verify_range = |(node_index, ids): (usize, Range<i64>)| async move {
            let rows =
                Vec::from_iter(self.list_overwritten_rows().filter(|it| ids.contains(&it.0)));
            for &(id, level) in &rows {
                self.check_payload(node_index, &branch.name, id, level.into()).await?;
            }
            self.check_range(node_index, &branch.name, ids, rows.len() as i64).await
        };
        let ranges = Vec::from_iter(list_id_ranges(self.row_count).enumerate());
        stream::iter(ranges).map(verify_range).buffer_unordered(node_count).try_collect().await
    }

    /// Returns IDs that are spread over the whole table, each with the level that overwrites it.
    fn list_overwritten_rows(&self) -> impl Iterator<Item = (i64, i64)> + use<> {
        let id_distance = self.row_count / (DEPTH * ROWS_PER_LEVEL);
        (0..DEPTH * ROWS_PER_LEVEL).map(move |index| (index * id_distance, 1 + index % DEPTH))
    }

    async fn check_range(
        &self,
        node_index: usize,
        branch: &str,
        ids: Range<i64>,
        overwritten_count: i64,
    ) -> Result<()> {
        let statement = self.bind_range(COUNT_CORRECT_ROWS, &ids);
        let result = self.execute_sql(node_index, branch, statement).await?;
        let row_count = ids.end - ids.start;
        self.tenant.check_row(&result, &[row_count.into(), (row_count - overwritten_count).into()])
    }

    async fn check_payload(
        &self,
        node_index: usize,
        branch: &str,
        id: i64,
        expected_payload: Value,
    ) -> Result<()> {
        let statement = Statement::new("SELECT payload FROM rows WHERE id = ?", [id.into()]);
        let result = self.execute_sql(node_index, branch, statement).await?;
        self.tenant.check_row(&result, &[expected_payload])
    }

    fn bind_range(&self, sql: &'static str, ids: &Range<i64>) -> Statement {
        let mut arguments = vec![ids.start.into(), ids.end.into(), self.corpus.clone().into()];
        arguments.extend([OFFSET_STRIDE, OFFSET_COUNT, PAYLOAD_BYTES].map(Value::from));
        Statement::new(sql, arguments)
    }

    /// Sends `statement`, which must be idempotent, again after an error that is no wrong answer.
    async fn execute_sql(
        &self,
        node_index: usize,
        branch: &str,
        statement: Statement,
    ) -> Result<StatementResult> {
        for _ in 1..MAX_ATTEMPT_COUNT {
            match self.tenant.execute_sql(node_index, branch, statement.clone()).await {
                Ok(result) => return Ok(result),
                Err(error) => eprintln!("Retrying after {}", extract_request_error(error.into())?),
            }
            self.retry_count.fetch_add(1, Ordering::Relaxed);
            tokio::time::sleep(RETRY_DELAY).await;
        }
        Ok(self.tenant.execute_sql(node_index, branch, statement).await?)
    }
}
