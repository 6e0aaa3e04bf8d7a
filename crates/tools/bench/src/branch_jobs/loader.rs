//! Creates the tenants, their rows and their chains of parents.

use std::{
    sync::atomic::{AtomicUsize, Ordering},
    time::Duration,
};

use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use pagefork_sdk::Engine;

use super::{
    backend::{Answer, Backend, BranchRef, JobError, Statement, Value, apply_timeout},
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

/// Returns the total size of the databases of `shard`, in bytes.
pub async fn load_tenants(
    backend: &dyn Backend,
    tenants: &[Tenant],
    shard: Shard,
) -> Result<u64, JobError> {
    let mut order: Vec<_> = (0..tenants.len()).filter(|&index| shard.has_tenant(index)).collect();
    let progress = indicatif::ProgressBar::new(order.len() as u64);
    order.sort_by_key(|&index| std::cmp::Reverse(tenants[index].data.get_row_count(0)));
    let loads = stream::iter(order).map(|node_index| async move {
        let tenant = &tenants[node_index];
        let result = load_tenant(backend, tenant, node_index).await;
        result.map_err(|error| error.add_context(format_args!("loading {}", tenant.name)))
    });
    let sizes = loads.buffer_unordered(MAX_CONCURRENT_TENANT_COUNT).inspect(|_| progress.inc(1));
    Ok(sizes.try_collect::<Vec<_>>().await?.into_iter().sum())
}

async fn load_tenant(
    backend: &dyn Backend,
    tenant: &Tenant,
    node_index: usize,
) -> Result<u64, JobError> {
    backend.create_tenant(&tenant.name).await?;
    let main = BranchRef { tenant: &tenant.name, name: &tenant.parents[0].name, node_index };
    run_transaction(backend, tenant, main, tenant.data.build_schema_statements()).await?;

    let connection_count = match tenant.data.engine {
        // It has one writer at a time.
        Engine::Sqlite => 1,
        Engine::Postgres => (tenant.data.get_total_row_count() / MIN_ROWS_PER_CONNECTION)
            .clamp(1, MAX_CONNECTIONS_PER_TENANT) as usize,
    };
    let next_table_index = AtomicUsize::new(0);
    try_join_all(
        (0..connection_count).map(|_| load_tables(backend, tenant, main, &next_table_index)),
    )
    .await?;
    let final_sql: &[&str] = match tenant.data.engine {
        Engine::Sqlite => {
            &["SELECT page_count * page_size FROM pragma_page_count, pragma_page_size"]
        }
        // Autovacuum has done this in a database that has been in use.
        Engine::Postgres => &["VACUUM ANALYZE", "SELECT pg_database_size(current_database())"],
    };
    let statements = final_sql.iter().copied().map(Statement::from).collect();
    let request = backend.execute_statements(main, statements, None);
    let answer = apply_timeout(VACUUM_TIMEOUT, request).await?;
    let size_rows = answer.results.last().map(|result| result.rows.concat());
    let Some([Value::Integer(size_bytes)]) = size_rows.as_deref() else {
        return Err(JobError::WrongAnswer(format!("the database size is {size_rows:?}")));
    };

    for (level, parent) in tenant.parents.iter().enumerate() {
        let branch = BranchRef { name: &parent.name, ..main };
        if level > 0 {
            let request = backend.fork_branch(branch, &tenant.parents[level - 1].name, None);
            apply_timeout(TRANSACTION_TIMEOUT, request).await?;
        }
        let updates = parent.level_rows.map(|key| Query::Update(key, get_level_version(level)));
        let statements = updates.map(|update| update.build_statement(&tenant.data));
        run_transaction(backend, tenant, branch, statements.into()).await?;
        backend.close_connections(branch);
    }
    Ok(*size_bytes as u64)
}

/// Loads whole tables until none is left, so that each table's rows are in the order of their IDs.
async fn load_tables(
    backend: &dyn Backend,
    tenant: &Tenant,
    branch: BranchRef<'_>,
    next_table_index: &AtomicUsize,
) -> Result<Answer, JobError> {
    let (mut statements, mut pending_row_count) = (Vec::new(), 0);
    while let table_index = next_table_index.fetch_add(1, Ordering::Relaxed)
        && table_index < tenant.data.get_table_count()
    {
        let (mut first_id, row_count) = (0, tenant.data.get_row_count(table_index));
        while first_id < row_count {
            let count = (row_count - first_id).min(MAX_ROWS_PER_TRANSACTION - pending_row_count);
            statements
                .push(tenant.data.build_load_statement(table_index, first_id..first_id + count));
            first_id += count;
            pending_row_count += count;
            if pending_row_count == MAX_ROWS_PER_TRANSACTION
                || statements.len() == MAX_STATEMENTS_PER_TRANSACTION
            {
                run_transaction(backend, tenant, branch, std::mem::take(&mut statements)).await?;
                pending_row_count = 0;
            }
        }
    }
    run_transaction(backend, tenant, branch, statements).await
}

async fn run_transaction(
    backend: &dyn Backend,
    tenant: &Tenant,
    branch: BranchRef<'_>,
    mut statements: Vec<Statement>,
) -> Result<Answer, JobError> {
    statements.insert(0, Query::Begin.build_statement(&tenant.data));
    statements.push(Query::Commit.build_statement(&tenant.data));
    apply_timeout(TRANSACTION_TIMEOUT, backend.execute_statements(branch, statements, None)).await
}
