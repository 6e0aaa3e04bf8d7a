//! Creates the tenants, their rows and their chains of parents.

use std::{
    sync::atomic::{AtomicU64, AtomicUsize, Ordering},
    time::Duration,
};

use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use pagefork_sdk::Engine;
use tokio::time::{self, Instant};

use super::{
    backend::{Backend, BranchRef, JobError, Statement, Value, apply_timeout},
    model::{Tenant, get_level_version},
    queries::Query,
    shards::Shard,
};

const MAX_CONCURRENT_TENANT_COUNT: usize = 12;
/// The largest table has a fifth of the rows, so more connections would not finish sooner.
const MAX_CONNECTIONS_PER_TENANT: u64 = 5;
const MIN_ROWS_PER_CONNECTION: u64 = 500_000;
const MAX_ROWS_PER_TRANSACTION: u32 = 40_000;
/// Each statement carries the text corpus, so this bounds the size of a request.
const MAX_STATEMENTS_PER_TRANSACTION: usize = 16;
const TRANSACTION_TIMEOUT: Duration = Duration::from_secs(120);
const VACUUM_TIMEOUT: Duration = Duration::from_secs(1200);
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub struct Loader<'a> {
    backend: &'a dyn Backend,
    /// A failed step is repeated for this long after its first failure.
    retry_duration: Duration,
    pub loaded_tenant_count: AtomicU64,
    pub loaded_row_count: AtomicU64,
    pub retry_count: AtomicU64,
}

impl<'a> Loader<'a> {
    pub fn new(backend: &'a dyn Backend) -> Self {
        let (loaded_tenant_count, loaded_row_count, retry_count) = Default::default();
        let retry_duration = Duration::ZERO;
        Self { backend, retry_duration, loaded_tenant_count, loaded_row_count, retry_count }
    }

    pub fn with_retry_duration(self, retry_duration: Duration) -> Self {
        Self { retry_duration, ..self }
    }

    /// Returns the total size of the databases of `shard`, in bytes.
    pub async fn load_tenants(&self, tenants: &[Tenant], shard: Shard) -> Result<u64, JobError> {
        let mut order: Vec<_> =
            (0..tenants.len()).filter(|&index| shard.has_tenant(index)).collect();
        let progress = indicatif::ProgressBar::new(order.len() as u64);
        order.sort_by_key(|&index| std::cmp::Reverse(tenants[index].data.get_row_count(0)));
        let loads = stream::iter(order).map(|node_index| async move {
            let tenant = &tenants[node_index];
            let result = self.load_tenant(tenant, node_index).await;
            result.map_err(|error| error.add_context(format_args!("loading {}", tenant.name)))
        });
        let sizes = loads.buffer_unordered(MAX_CONCURRENT_TENANT_COUNT).inspect(|_| {
            progress.set_position(self.loaded_tenant_count.fetch_add(1, Ordering::Relaxed) + 1)
        });
        Ok(sizes.try_collect::<Vec<_>>().await?.into_iter().sum())
    }

    async fn load_tenant(&self, tenant: &Tenant, node_index: usize) -> Result<u64, JobError> {
        self.repeat_request(VACUUM_TIMEOUT, || self.backend.create_tenant(&tenant.name)).await?;
        let main = BranchRef { tenant: &tenant.name, name: &tenant.parents[0].name, node_index };
        self.run_transaction(tenant, main, tenant.data.build_schema_statements()).await?;

        let connection_count = match tenant.data.engine {
            // It has one writer at a time.
            Engine::Sqlite => 1,
            Engine::Postgres => (tenant.data.get_total_row_count() / MIN_ROWS_PER_CONNECTION)
                .clamp(1, MAX_CONNECTIONS_PER_TENANT) as usize,
        };
        let next_table_index = AtomicUsize::new(0);
        let loads =
            (0..connection_count).map(|_| self.load_tables(tenant, main, &next_table_index));
        try_join_all(loads).await?;
        let size_bytes = self.finish_tables(tenant, main).await?;

        for (level, parent) in tenant.parents.iter().enumerate() {
            let branch = BranchRef { name: &parent.name, ..main };
            if level > 0 {
                let parent_name = &tenant.parents[level - 1].name;
                self.apply_once(|| self.backend.fork_branch(branch, parent_name, None)).await?;
            }
            let updates = parent.level_rows.map(|key| Query::Update(key, get_level_version(level)));
            let statements = updates.map(|update| update.build_statement(&tenant.data));
            self.run_transaction(tenant, branch, statements.into()).await?;
            self.backend.close_connections(branch);
        }
        Ok(size_bytes)
    }

    /// Loads whole tables until none is left, so that each table's rows are in the order of their IDs.
    async fn load_tables(
        &self,
        tenant: &Tenant,
        branch: BranchRef<'_>,
        next_table_index: &AtomicUsize,
    ) -> Result<(), JobError> {
        let commit_rows = |statements, row_count: u32| async move {
            self.run_transaction(tenant, branch, statements).await?;
            self.loaded_row_count.fetch_add(row_count.into(), Ordering::Relaxed);
            Ok(())
        };
        let (mut statements, mut pending_row_count) = (Vec::new(), 0);
        while let table_index = next_table_index.fetch_add(1, Ordering::Relaxed)
            && table_index < tenant.data.get_table_count()
        {
            let (mut first_id, row_count) = (0, tenant.data.get_row_count(table_index));
            while first_id < row_count {
                let count =
                    (row_count - first_id).min(MAX_ROWS_PER_TRANSACTION - pending_row_count);
                let ids = first_id..first_id + count;
                statements.push(tenant.data.build_load_statement(table_index, ids));
                first_id += count;
                pending_row_count += count;
                if pending_row_count == MAX_ROWS_PER_TRANSACTION
                    || statements.len() == MAX_STATEMENTS_PER_TRANSACTION
                {
                    commit_rows(std::mem::take(&mut statements), pending_row_count).await?;
                    pending_row_count = 0;
                }
            }
        }
        commit_rows(statements, pending_row_count).await
    }

    /// Returns the size of the database in bytes.
    async fn finish_tables(&self, tenant: &Tenant, branch: BranchRef<'_>) -> Result<u64, JobError> {
        let final_sql: &[&str] = match tenant.data.engine {
            Engine::Sqlite => {
                &["SELECT page_count * page_size FROM pragma_page_count, pragma_page_size"]
            }
            // Autovacuum has done this in a database that has been in use.
            Engine::Postgres => &["VACUUM ANALYZE", "SELECT pg_database_size(current_database())"],
        };
        let statements = Vec::from_iter(final_sql.iter().copied().map(Statement::from));
        let send_request = || self.backend.execute_statements(branch, statements.clone(), None);
        let answer = self.repeat_request(VACUUM_TIMEOUT, send_request).await?;
        let size_rows = answer.results.last().map(|result| result.rows.concat());
        let Some([Value::Integer(size_bytes)]) = size_rows.as_deref() else {
            return Err(JobError::WrongAnswer(format!("the database size is {size_rows:?}")));
        };
        Ok(*size_bytes as u64)
    }

    async fn run_transaction(
        &self,
        tenant: &Tenant,
        branch: BranchRef<'_>,
        mut statements: Vec<Statement>,
    ) -> Result<(), JobError> {
        statements.insert(0, Query::Begin.build_statement(&tenant.data));
        statements.push(Query::Commit.build_statement(&tenant.data));
        self.apply_once(|| self.backend.execute_statements(branch, statements.clone(), None)).await
    }

    /// Repeats an atomic change that is idempotent or fails on a duplicate. After a failed attempt, a duplicate shows
    /// that the attempt was applied.
    async fn apply_once<T, F: Future<Output = Result<T, JobError>>>(
        &self,
        send_request: impl Fn() -> F,
    ) -> Result<(), JobError> {
        let mut attempt_count = 0;
        self.repeat_request(TRANSACTION_TIMEOUT, || {
            attempt_count += 1;
            let (request, is_repeated) = (send_request(), attempt_count > 1);
            async move {
                match request.await {
                    Err(error) if is_repeated && is_duplicate_error(&error) => Ok(()),
                    result => result.map(drop),
                }
            }
        })
        .await
    }

    pub async fn repeat_request<T, F: Future<Output = Result<T, JobError>>>(
        &self,
        timeout: Duration,
        mut send_request: impl FnMut() -> F,
    ) -> Result<T, JobError> {
        let mut first_failure_time = None;
        loop {
            match apply_timeout(timeout, send_request()).await {
                Err(error @ (JobError::Failure(_) | JobError::Overloaded(_)))
                    if first_failure_time.get_or_insert_with(Instant::now).elapsed()
                        < self.retry_duration =>
                {
                    eprintln!("Repeating a step of the load after {error}");
                    self.retry_count.fetch_add(1, Ordering::Relaxed);
                    time::sleep(RETRY_DELAY).await;
                }
                result => return result,
            }
        }
    }
}

fn is_duplicate_error(error: &JobError) -> bool {
    let message = error.to_string().to_lowercase();
    message.contains("already exists") || message.contains("unique constraint")
}
