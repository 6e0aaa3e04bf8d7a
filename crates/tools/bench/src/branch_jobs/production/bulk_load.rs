//! The tenant that loads during the peak, and the scan that checks its rows afterwards.

use std::{
    ops::Range,
    sync::atomic::Ordering,
    time::{Duration, Instant, SystemTime},
};

use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

use crate::{
    branch_jobs::{
        backend::{Backend, BranchRef, JobError, Statement, Value},
        data_set::RowKey,
        loader::Loader,
        model::{BranchModel, Tenant},
        shards::Shard,
    },
    harness::get_unix_seconds,
};

const ROWS_PER_SCAN: u32 = 100_000;
const MAX_CONCURRENT_SCAN_COUNT: usize = 8;
const SCAN_TIMEOUT: Duration = Duration::from_secs(120);
/// `id, version, amount`.
const SUMMED_COLUMN_COUNT: usize = 3;

#[derive(Debug, Serialize)]
pub struct BulkLoad {
    pub start_unix_seconds: f64,
    pub seconds: f64,
    pub data_bytes: u64,
    pub rows: u64,
    /// The steps that failed and were repeated.
    pub retries: u64,
}

pub async fn run_bulk_load(loader: &Loader<'_>, tenant: &Tenant) -> Result<BulkLoad, JobError> {
    let (start_time, start) = (SystemTime::now(), Instant::now());
    let data_bytes = loader.load_tenants(std::slice::from_ref(tenant), Shard::default()).await?;
    eprintln!("The bulk load of {data_bytes} bytes took {:.0?}", start.elapsed());
    Ok(BulkLoad {
        start_unix_seconds: get_unix_seconds(start_time),
        seconds: start.elapsed().as_secs_f64(),
        data_bytes,
        rows: tenant.data.get_total_row_count(),
        retries: loader.retry_count.load(Ordering::Relaxed),
    })
}

/// Compares sums over all rows of `main` with the model, and returns the seconds that this took.
pub async fn check_all_rows(
    loader: &Loader<'_>,
    backend: &dyn Backend,
    tenant: &Tenant,
) -> Result<f64, JobError> {
    let start = Instant::now();
    let mut ranges = Vec::new();
    for table_index in 0..tenant.data.get_table_count() {
        let first_ids = (0..tenant.data.get_row_count(table_index)).step_by(ROWS_PER_SCAN as usize);
        ranges.extend(first_ids.map(|id| (table_index, id..id + ROWS_PER_SCAN)));
    }
    let scans = stream::iter(ranges).enumerate().map(|(node_index, (table_index, ids))| {
        let check = move || check_rows(backend, tenant, node_index, table_index, ids.clone());
        loader.repeat_request(SCAN_TIMEOUT, check)
    });
    scans.buffer_unordered(MAX_CONCURRENT_SCAN_COUNT).try_collect::<()>().await?;
    Ok(start.elapsed().as_secs_f64())
}

async fn check_rows(
    backend: &dyn Backend,
    tenant: &Tenant,
    node_index: usize,
    table_index: usize,
    ids: Range<u32>,
) -> Result<(), JobError> {
    let sql = format!(
        "SELECT sum(id), sum(version), sum(amount), sum(length(padding)) FROM table_{table_index} \
         WHERE id >= {} AND id < {}",
        ids.start, ids.end
    );
    let main = &tenant.parents[0];
    let branch = BranchRef { tenant: &tenant.name, name: &main.name, node_index };
    let answer =
        backend.execute_statements(branch, vec![Statement::from(sql.clone())], None).await?;
    let model = BranchModel::open(tenant, main, answer.get_position()?).await;
    let mut sums = [0; SUMMED_COLUMN_COUNT + 1];
    for key in ids.map(|id| RowKey { table_index, id }) {
        let Some(version) = model.get_version(key, &[]) else { break };
        let mut row = tenant.data.compute_row(key, version, SUMMED_COLUMN_COUNT);
        row.push(Value::Integer(tenant.data.padding_bytes.unwrap_or(0).into()));
        for (sum, value) in sums.iter_mut().zip(row) {
            *sum += value.as_integer().expect("the summed columns are integers");
        }
    }
    match &answer.results[0].rows {
        rows if *rows == [sums.map(Value::Integer)] => Ok(()),
        rows => Err(JobError::WrongAnswer(format!("{sql} returned {rows:?}, expected {sums:?}"))),
    }
}
