//! One PostgreSQL tenant's branching and overwriting in `churn`, with the checksum of every live branch.

use std::collections::VecDeque;

use anyhow::{Result, ensure};
use pagefork_sdk::{ApiClient, CreateBranchRequest, CreateTenantRequest, Engine};
use pagefork_types::MAIN_BRANCH;
use rand::RngExt;
use tokio_postgres::Client;

use super::churn_workload::{DAILY_OVERWRITE_RATIO, STEPS_PER_DAY};
use crate::{harness::create_peak_quota, postgres::format_random_bytes, random::Random};

const PAYLOAD_BYTES: i64 = 1000;
/// Each fork starts an instance, so there are fewer than in a tenant of generated pages.
const STEPS_PER_FORK: u32 = 10;
const MAX_LIVE_FORK_COUNT: usize = 3;
const ROWS_PER_FORK_COMMIT: i64 = 30;

struct Branch {
    name: String,
    session: Client,
    /// The sum of `id * version` over all rows.
    checksum: i64,
}

pub struct PostgresChurnWorkload {
    pub tenant_name: String,
    client: ApiClient,
    row_count: i64,
    main: Branch,
    /// Oldest first.
    forks: VecDeque<Branch>,
    random: Random,
}

impl Branch {
    async fn open(client: &ApiClient, tenant: &str, name: String, checksum: i64) -> Result<Self> {
        let session = client.connect_postgres(&client.format_postgres_url(tenant, &name)).await?;
        Ok(Self { name, session, checksum })
    }

    async fn overwrite_rows(&mut self, first_id: i64, row_count: i64) -> Result<()> {
        let (payload, end_id) = (format_random_bytes(PAYLOAD_BYTES, "id"), first_id + row_count);
        let sql = format!(
            "UPDATE rows SET version = version + 1, payload = {payload}
             WHERE id >= {first_id} AND id < {end_id}"
        );
        self.session.batch_execute(&sql).await?;
        self.checksum += (first_id..end_id).sum::<i64>();
        Ok(())
    }

    async fn verify_rows(&self, row_count: i64) -> Result<()> {
        let sql = "SELECT count(*), sum(id * version)::bigint FROM rows";
        let row = self.session.query_one(sql, &[]).await?;
        let actual: (i64, i64) = (row.try_get(0)?, row.try_get(1)?);
        let expected = (row_count, self.checksum);
        ensure!(
            actual == expected,
            "WRONG ANSWER: {} has (row_count, checksum)={actual:?}, expected {expected:?}",
            self.name
        );
        Ok(())
    }
}

impl PostgresChurnWorkload {
    pub async fn load_tenant(
        client: ApiClient,
        tenant_name: String,
        megabytes: u32,
        retention_seconds: u64,
        random: Random,
    ) -> Result<Self> {
        let request = CreateTenantRequest {
            engine: Some(Engine::Postgres),
            retention_seconds: Some(retention_seconds),
            quota: Some(create_peak_quota()),
            ..CreateTenantRequest::new(&tenant_name)
        };
        client.create_tenant(&request).await?;
        let main = Branch::open(&client, &tenant_name, MAIN_BRANCH.into(), 0).await?;
        let row_count = i64::from(megabytes) * 1_000_000 / PAYLOAD_BYTES;
        let sql = format!(
            "CREATE TABLE rows (id bigint PRIMARY KEY, version bigint, payload bytea);
             INSERT INTO rows SELECT id, 0, {} FROM generate_series(0, {row_count} - 1) id",
            format_random_bytes(PAYLOAD_BYTES, "id")
        );
        main.session.batch_execute(&sql).await?;
        Ok(Self { tenant_name, client, row_count, main, forks: VecDeque::new(), random })
    }

    /// Overwrites rows of `main`. Some steps also fork a branch, write to the fork, and check and
    /// delete the oldest one.
    pub async fn run_step(&mut self, step: u32) -> Result<()> {
        let count = self.row_count as f64 * DAILY_OVERWRITE_RATIO / f64::from(STEPS_PER_DAY);
        let first_id = self.random.random_range(0..self.row_count - count as i64);
        self.main.overwrite_rows(first_id, count as i64).await?;
        if !step.is_multiple_of(STEPS_PER_FORK) {
            return Ok(());
        }
        // Time is compressed, so these stand for autovacuum and for the periodic checkpoint.
        self.main.session.batch_execute("VACUUM rows").await?;
        self.main.session.batch_execute("CHECKPOINT").await?;

        let parent = self.forks.back().filter(|_| self.random.random()).unwrap_or(&self.main);
        let (client, tenant, name) = (&self.client, &self.tenant_name, format!("step-{step}"));
        client.create_branch(tenant, &CreateBranchRequest::new(&name, &parent.name)).await?;
        let mut fork = Branch::open(client, tenant, name, parent.checksum).await?;
        let first_id = self.random.random_range(0..self.row_count - ROWS_PER_FORK_COMMIT);
        fork.overwrite_rows(first_id, ROWS_PER_FORK_COMMIT).await?;
        self.forks.push_back(fork);
        if self.forks.len() > MAX_LIVE_FORK_COUNT
            && let Some(oldest) = self.forks.pop_front()
        {
            oldest.verify_rows(self.row_count).await?;
            client.delete_branch(tenant, &oldest.name, true).await?;
        }
        Ok(())
    }

    /// Checks every live branch, and purges the tenant.
    pub async fn verify_and_purge(self) -> Result<()> {
        for branch in self.forks.iter().chain([&self.main]) {
            branch.verify_rows(self.row_count).await?;
        }
        Ok(self.client.delete_tenant(&self.tenant_name, true).await?)
    }
}
