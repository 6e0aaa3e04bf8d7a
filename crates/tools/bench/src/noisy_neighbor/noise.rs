//! The loads of noisy tenants. Each connection of a load sends requests at a fixed rate, or as soon as
//! the previous one has ended if that is later, and does not back off after a refusal.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use pagefork_sdk::{ApiClient, Engine, QuotaUpdate, Statement, Usage};
use pagefork_types::MAIN_BRANCH;
use parking_lot::Mutex;
use rand::RngExt;
use serde::Serialize;
use tokio::{
    task::JoinSet,
    time::{self, MissedTickBehavior},
};

use super::tenant::{PAYLOAD_BYTES, Tenant, extract_request_error};
use crate::{
    postgres::format_random_bytes,
    random::{Random, create_random},
};

const PAGE_BYTES: u64 = 4096;
const ROWS_PER_INSERT: u64 = 1000;
const ROWS_PER_SCAN: u64 = 1000;
const STORM_TTL_SECONDS: u64 = 10;
/// One in this many forks of a storm is written to.
const FORKS_PER_WRITE: u32 = 4;
/// The client of a runaway query disconnects after this long, and sends it again.
const RUNAWAY_DURATION: Duration = Duration::from_secs(5);
const RUNAWAY_SQL: &str = "WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series) \
    SELECT max(n) FROM series";
/// Ends just after `RUNAWAY_DURATION`, because the PostgreSQL client waits for it before it disconnects.
const POSTGRES_RUNAWAY_SQL: &str = "DO $$ BEGIN \
    WHILE clock_timestamp() < statement_timestamp() + interval '5.2 s' LOOP END LOOP; END $$";
const INSERT_SQL: &str = "WITH RECURSIVE series(id) AS \
    (SELECT ?1 UNION ALL SELECT id + 1 FROM series WHERE id < ?2) \
    INSERT INTO rows SELECT id, randomblob(?3) FROM series";
const SCAN_SQL: &str =
    "SELECT count(*), sum(id), sum(length(payload)) FROM rows WHERE id BETWEEN ?1 AND ?2";

/// A kind of load, and the quota that limits it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Resource {
    BranchOps,
    ReadPages,
    SqlCpuMillis,
    WriteBytes,
}

impl Resource {
    pub const ALL: [Self; 4] =
        [Self::BranchOps, Self::ReadPages, Self::SqlCpuMillis, Self::WriteBytes];

    pub fn get_usage(self, usage: &Usage) -> u64 {
        match self {
            Self::BranchOps => usage.fork_count,
            Self::ReadPages => usage.read_pages,
            Self::SqlCpuMillis => usage.sql_cpu_millis,
            Self::WriteBytes => usage.written_bytes,
        }
    }

    pub fn get_quota(self, update: &mut QuotaUpdate) -> &mut Option<u64> {
        match self {
            Self::BranchOps => &mut update.branch_ops_per_second,
            Self::ReadPages => &mut update.read_pages_per_second,
            Self::SqlCpuMillis => &mut update.sql_cpu_millis_per_second,
            Self::WriteBytes => &mut update.write_bytes_per_second,
        }
    }

    fn get_use_per_request(self) -> u64 {
        match self {
            Self::BranchOps => 1,
            Self::ReadPages => ROWS_PER_SCAN,
            Self::SqlCpuMillis => RUNAWAY_DURATION.as_millis() as u64,
            Self::WriteBytes => ROWS_PER_INSERT * PAGE_BYTES,
        }
    }
}

pub struct NoisyTenant {
    pub tenant: Tenant,
    /// The rows of `main`, with IDs from 1.
    row_count: u64,
    /// The forks of `main` that scans read.
    scan_branches: Vec<String>,
    /// The forks that hold loaded data.
    load_branches: Mutex<Vec<String>>,
}

pub struct Load {
    pub tenant: Arc<NoisyTenant>,
    pub resource: Resource,
    /// In the unit of the resource's quota. `None` offers as much as the connections can.
    pub offered_per_second: Option<f64>,
    pub connection_count: usize,
    /// The data that a load of `WriteBytes` keeps.
    pub max_loaded_bytes: u64,
    pub counters: LoadCounters,
}

#[derive(Default)]
pub struct LoadCounters {
    pub completed_count: AtomicU64,
    /// Refusals, failures and timeouts.
    pub error_count: AtomicU64,
    pub last_error: Mutex<Option<String>>,
}

/// The fork that one connection of a bulk load fills.
struct LoadBranch {
    name: String,
    last_id: u64,
}

impl NoisyTenant {
    /// Loads `size_bytes` into `main`, and forks it `scan_branch_count` times.
    pub async fn create(
        admin_clients: &[ApiClient],
        name: String,
        engine: Engine,
        size_bytes: u64,
        scan_branch_count: usize,
    ) -> Result<Arc<Self>> {
        let tenant = Tenant::create(admin_clients, name, engine).await?;
        let mut noisy = Self {
            tenant,
            row_count: 0,
            scan_branches: Vec::new(),
            load_branches: Mutex::default(),
        };
        while noisy.row_count * PAGE_BYTES < size_bytes {
            noisy.insert_rows(0, MAIN_BRANCH, noisy.row_count).await?;
            noisy.row_count += ROWS_PER_INSERT;
        }
        for _ in 0..scan_branch_count {
            noisy.scan_branches.push(noisy.tenant.fork_main(0, None).await?);
        }
        Ok(Arc::new(noisy))
    }

    /// Deletes every `step`-th fork that holds loaded data.
    pub async fn delete_loaded_data(&self, step: usize) -> Result<()> {
        let names: Vec<_> = self.load_branches.lock().iter().step_by(step).cloned().collect();
        for name in names {
            self.delete_load_branch(&name).await?;
        }
        Ok(())
    }

    async fn delete_load_branch(&self, name: &str) -> Result<()> {
        self.load_branches.lock().retain(|other| other != name);
        Ok(self.tenant.get_client(0).delete_branch(&self.tenant.name, name, true).await?)
    }

    /// Inserts the rows after `last_id`, which must be the last row of `branch`.
    async fn insert_rows(&self, node_index: usize, branch: &str, last_id: u64) -> Result<()> {
        let arguments = [last_id + 1, last_id + ROWS_PER_INSERT, PAYLOAD_BYTES as u64];
        let sql = match self.tenant.engine {
            Engine::Sqlite => INSERT_SQL.to_owned(),
            Engine::Postgres => format!(
                "INSERT INTO rows SELECT id, {} FROM generate_series(?1, ?2) id",
                format_random_bytes(PAYLOAD_BYTES as i64, "id")
            ),
        };
        let insert = Statement::new(sql, arguments.map(|value| (value as i64).into()));
        let result = self.tenant.execute_sql(node_index, branch, insert).await?;
        ensure!(
            result.affected_row_count == ROWS_PER_INSERT,
            "WRONG ANSWER: {} rows were inserted, expected {ROWS_PER_INSERT}",
            result.affected_row_count
        );
        Ok(())
    }

    async fn check_last_id(&self, node_index: usize, branch: &LoadBranch) -> Result<()> {
        let sql = "SELECT coalesce(max(id), 0) FROM rows";
        let result = self.tenant.execute_sql(node_index, &branch.name, sql.into()).await?;
        self.tenant.check_row(&result, &[(branch.last_id as i64).into()])
    }

    async fn scan_rows(&self, node_index: usize, random: &mut Random) -> Result<()> {
        let branch = &self.scan_branches[random.random_range(0..self.scan_branches.len())];
        let first_id = random.random_range(1..=self.row_count - ROWS_PER_SCAN + 1) as i64;
        let (row_count, last_id) = (ROWS_PER_SCAN as i64, first_id + ROWS_PER_SCAN as i64 - 1);
        let statement = Statement::new(SCAN_SQL, [first_id.into(), last_id.into()]);
        let result = self.tenant.execute_sql(node_index, branch, statement).await?;
        let expected_row =
            [row_count, (first_id + last_id) * row_count / 2, row_count * PAYLOAD_BYTES as i64];
        self.tenant.check_row(&result, &expected_row.map(Into::into))
    }

    async fn fork_and_write(&self, node_index: usize, random: &mut Random) -> Result<()> {
        let branch = self.tenant.fork_main(node_index, Some(STORM_TTL_SECONDS)).await?;
        if random.random_ratio(1, FORKS_PER_WRITE) {
            let sql = "UPDATE counter SET value = value + 1 RETURNING value";
            let result = self.tenant.execute_sql(node_index, &branch, sql.into()).await?;
            self.tenant.check_row(&result, &[1.into()])?;
        }
        Ok(())
    }

    async fn run_runaway_query(&self, node_index: usize) -> Result<()> {
        let sql = match self.tenant.engine {
            Engine::Sqlite => RUNAWAY_SQL,
            Engine::Postgres => POSTGRES_RUNAWAY_SQL,
        };
        let query = self.tenant.execute_sql(node_index, MAIN_BRANCH, sql.into());
        if let Ok(result) = time::timeout(RUNAWAY_DURATION, query).await {
            bail!("WRONG ANSWER: an endless query returned {:?}", result?.rows);
        }
        Ok(())
    }
}

impl Load {
    /// A connection ends only with a wrong answer.
    pub fn spawn_connections(self: &Arc<Self>, seed: u64, connections: &mut JoinSet<Result<()>>) {
        for index in 0..self.connection_count {
            let random = create_random(seed, &[connections.len() as u64]);
            connections.spawn(self.clone().run_connection(index, connections.len(), random));
        }
    }

    pub fn get_completed_use(&self) -> u64 {
        self.counters.completed_count.load(Ordering::Relaxed) * self.resource.get_use_per_request()
    }

    async fn run_connection(
        self: Arc<Self>,
        index: usize,
        node_index: usize,
        mut random: Random,
    ) -> Result<()> {
        let use_per_round = self.resource.get_use_per_request() * self.connection_count as u64;
        let period = self.offered_per_second.map(|rate| use_per_round as f64 / rate.max(1.0));
        let mut interval = period.map(|seconds| {
            let period = Duration::from_secs_f64(seconds).max(Duration::from_micros(1));
            let offset = (index as f64 + random.random::<f64>()) / self.connection_count as f64;
            let mut interval =
                time::interval_at(time::Instant::now() + period.mul_f64(offset), period);
            interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
            interval
        });
        let mut load_branch = None;
        loop {
            if let Some(interval) = &mut interval {
                interval.tick().await;
            }
            let tenant = &self.tenant;
            let result = match self.resource {
                Resource::BranchOps => tenant.fork_and_write(node_index, &mut random).await,
                Resource::ReadPages => tenant.scan_rows(node_index, &mut random).await,
                Resource::SqlCpuMillis => tenant.run_runaway_query(node_index).await,
                Resource::WriteBytes => self.continue_load(node_index, &mut load_branch).await,
            };
            let Err(error) = result else {
                self.counters.completed_count.fetch_add(1, Ordering::Relaxed);
                continue;
            };
            let error = extract_request_error(error)
                .with_context(|| format!("the load {:?} failed", self.resource))?;
            if error.may_be_applied() {
                load_branch = None;
            }
            self.counters.error_count.fetch_add(1, Ordering::Relaxed);
            *self.counters.last_error.lock() = Some(error.to_string());
        }
    }

    async fn continue_load(&self, node_index: usize, state: &mut Option<LoadBranch>) -> Result<()> {
        let (tenant, max_bytes) =
            (&self.tenant, self.max_loaded_bytes / self.connection_count as u64);
        // Nothing is deleted before the connections together have loaded `max_loaded_bytes`.
        let is_full = |branch: &mut LoadBranch| {
            (branch.last_id - tenant.row_count) * PAGE_BYTES > max_bytes
                && self.get_completed_use() >= self.max_loaded_bytes + max_bytes / 8
        };
        if let Some(branch) = state.take_if(is_full) {
            tenant.delete_load_branch(&branch.name).await?;
        }
        let branch = match state {
            Some(branch) => branch,
            None => {
                let name = tenant.tenant.fork_main(node_index, None).await?;
                tenant.load_branches.lock().push(name.clone());
                state.insert(LoadBranch { name, last_id: tenant.row_count })
            }
        };
        tenant.check_last_id(node_index, branch).await?;
        tenant.insert_rows(node_index, &branch.name, branch.last_id).await?;
        branch.last_id += ROWS_PER_INSERT;
        Ok(())
    }
}
