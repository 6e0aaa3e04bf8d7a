//! The quiet tenants, and their open-loop requests.
//!
//! Invariants:
//! - Arrival times depend only on the seed, and latency counts from the arrival.
//! - A failed request counts with at least `REQUEST_TIMEOUT`.
//! - No page is read again before every other page has been, so that caches hold few of them.

use std::{
    sync::{
        Arc,
        atomic::{AtomicI64, AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use pagefork_sdk::{ApiClient, Engine, Statement, Value};
use pagefork_types::MAIN_BRANCH;
use parking_lot::Mutex;
use rand::{Rng, RngExt};
use rand_distr::Exp1;
use serde::Serialize;
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use super::{
    options::NoisyNeighborOptions,
    tenant::{PAYLOAD_BYTES, Tenant, extract_request_error},
};
use crate::{
    latency::{LatencyHistogram, LatencySummary},
    page_request::{TimedPage, read_timed_page},
    random::create_random,
};

pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_ACTIVE_REQUESTS: usize = 4096;
const LOAD_CONCURRENCY: usize = 16;
/// The schema, `counter` and the root of `rows` precede the first row's page.
const FIRST_ROW_PAGE: u32 = 3;
/// A prime above the row count, so that consecutive reads of a tenant are not neighbors on the disk.
const ROW_STRIDE: u64 = 7919;

#[derive(Clone, Copy)]
enum RequestKind {
    PageRead,
    SqlRead,
    Commit,
}

struct QuietTenant {
    tenant: Tenant,
    sent_commit_count: AtomicI64,
    /// The greatest value of the counter that a commit has returned.
    acknowledged_value: AtomicI64,
}

pub struct QuietTenants {
    tenants: Vec<QuietTenant>,
    options: NoisyNeighborOptions,
    /// The requests so far, by `RequestKind`.
    request_counts: [AtomicU64; 3],
    pub verified_page_count: AtomicU64,
}

#[derive(Default)]
struct Samples {
    /// By `RequestKind`.
    latencies: [LatencyHistogram; 3],
    storage_reads: LatencyHistogram,
    /// The latency of each request, and of its storage read.
    page_reads_by_tenant: Vec<Vec<[Duration; 2]>>,
    dispatch_delays: LatencyHistogram,
    error_count: u64,
    first_error: Option<String>,
    wrong_answer: Option<anyhow::Error>,
}

#[derive(Debug, Serialize)]
pub struct QuietFigures {
    /// A whole REST request, which first asks the log for the head of the branch.
    pub page_request: LatencySummary,
    pub worst_tenant_request_p99_ms: f64,
    /// The part of it that reads the page from a storage node, as the query node reports it.
    pub page_read: LatencySummary,
    pub worst_tenant_p99_ms: f64,
    pub min_reads_per_tenant: usize,
    pub sql_read: LatencySummary,
    pub commit: LatencySummary,
    /// The load generator's own part of the latencies.
    pub dispatch_p99_ms: f64,
    pub errors: u64,
    pub first_error: Option<String>,
}

fn generate_payload(seed: u64, tenant_index: usize, row_id: u32) -> Vec<u8> {
    let mut payload = vec![0; PAYLOAD_BYTES];
    create_random(seed, &[tenant_index as u64, row_id.into()]).fill_bytes(&mut payload);
    payload
}

impl QuietTenants {
    pub async fn load(
        admin_clients: &[ApiClient],
        prefix: &str,
        options: &NoisyNeighborOptions,
    ) -> Result<Self> {
        let load_tenant = |index| {
            let (clients, name) = (admin_clients.to_vec(), format!("{prefix}quiet-{index}"));
            let (seed, row_count) = (options.generator.seed, options.quiet_rows);
            let task = tokio::spawn(async move {
                let tenant = Tenant::create(&clients, name, Engine::Sqlite).await?;
                let values: Vec<_> = (0..row_count).map(|id| format!("({id}, ?)")).collect();
                let payloads = (0..row_count).map(|id| generate_payload(seed, index, id).into());
                let sql = format!("INSERT INTO rows VALUES {}", values.join(", "));
                let statement = Statement::new(sql, payloads.collect::<Vec<Value>>());
                tenant.execute_sql(index, MAIN_BRANCH, statement).await?;
                let (sent_commit_count, acknowledged_value) = Default::default();
                anyhow::Ok(QuietTenant { tenant, sent_commit_count, acknowledged_value })
            });
            async { task.await? }
        };
        let loads = stream::iter(0..options.quiet_tenants as usize).map(load_tenant);
        let tenants = loads.buffered(LOAD_CONCURRENCY).try_collect().await?;
        let (request_counts, verified_page_count) = Default::default();
        Ok(Self { tenants, options: options.clone(), request_counts, verified_page_count })
    }

    /// Sends requests until `end` is cancelled, and waits for their responses.
    pub async fn measure(self: &Arc<Self>, end: CancellationToken) -> Result<QuietFigures> {
        let page_reads_by_tenant = vec![Vec::new(); self.tenants.len()];
        let samples = Arc::new(Mutex::new(Samples { page_reads_by_tenant, ..Samples::default() }));
        let (tenants, thread_samples) = (self.clone(), samples.clone());
        // A thread sleeps more precisely than Tokio's timer, whose resolution is a millisecond.
        let spawn_requests = move || tenants.spawn_requests(&thread_samples, &end);
        tokio::task::spawn_blocking(spawn_requests).await?.wait().await;

        let samples = std::mem::take(&mut *samples.lock());
        samples.wrong_answer.map_or(Ok(()), Err)?;
        let compute_worst_p99_ms = |index: usize| {
            let compute_p99 = |reads: &Vec<[Duration; 2]>| {
                let mut latencies: Vec<_> = reads.iter().map(|read| read[index]).collect();
                let rank = (latencies.len() * 99).div_ceil(100).checked_sub(1)?;
                Some(*latencies.select_nth_unstable(rank).1)
            };
            let worst_p99 = samples.page_reads_by_tenant.iter().filter_map(compute_p99).max();
            worst_p99.unwrap_or_default().as_micros() as f64 / 1000.0
        };
        let [page_request, sql_read, commit] = samples.latencies.map(|values| values.get_summary());
        Ok(QuietFigures {
            page_request,
            worst_tenant_request_p99_ms: compute_worst_p99_ms(0),
            page_read: samples.storage_reads.get_summary(),
            worst_tenant_p99_ms: compute_worst_p99_ms(1),
            min_reads_per_tenant: (samples.page_reads_by_tenant.iter().map(Vec::len).min())
                .unwrap_or(0),
            sql_read,
            commit,
            dispatch_p99_ms: samples.dispatch_delays.get_summary().p99_ms,
            errors: samples.error_count,
            first_error: samples.first_error,
        })
    }

    fn spawn_requests(
        self: Arc<Self>,
        samples: &Arc<Mutex<Samples>>,
        end: &CancellationToken,
    ) -> TaskTracker {
        let (read_rate, sql_rate) = (self.options.quiet_read_rate, self.options.quiet_sql_rate);
        let total_rate = read_rate + 2.0 * sql_rate;
        let first_number = self.request_counts[0].load(Ordering::Relaxed);
        let mut random = create_random(self.options.generator.seed, &[first_number]);
        let (requests, mut arrival) = (TaskTracker::new(), Instant::now());
        while !end.is_cancelled() {
            arrival += Duration::from_secs_f64(random.sample::<f64, _>(Exp1) / total_rate);
            std::thread::sleep(arrival.saturating_duration_since(Instant::now()));
            let kind = match random.random_range(0.0..total_rate) {
                value if value < sql_rate => RequestKind::Commit,
                value if value < 2.0 * sql_rate => RequestKind::SqlRead,
                _ => RequestKind::PageRead,
            };
            let number = self.request_counts[kind as usize].fetch_add(1, Ordering::Relaxed);
            let is_sent = requests.len() < MAX_ACTIVE_REQUESTS;
            let (tenants, samples) = (self.clone(), samples.clone());
            requests.spawn(async move {
                let dispatch_delay = arrival.elapsed();
                let request =
                    tokio::time::timeout(REQUEST_TIMEOUT, tenants.send_request(kind, number));
                let result = if is_sent { request.await.ok() } else { None };
                let tenant_index = number as usize % tenants.tenants.len();
                let latency = arrival.elapsed();
                let mut samples = samples.lock();
                samples.dispatch_delays.record_latency(dispatch_delay);
                samples.record_result(kind, tenant_index, latency, result);
            });
        }
        requests.close();
        requests
    }

    /// The tenants take turns, so that each has the same number of samples. Returns the time that a
    /// page read spent between the query node and the storage nodes.
    async fn send_request(&self, kind: RequestKind, number: u64) -> Result<Duration> {
        let tenant_count = self.tenants.len() as u64;
        let (tenant_index, round) = ((number % tenant_count) as usize, number / tenant_count);
        let QuietTenant { tenant, sent_commit_count, acknowledged_value } =
            &self.tenants[tenant_index];
        let row_id =
            ((round * ROW_STRIDE + kind as u64) % u64::from(self.options.quiet_rows)) as u32;
        let create_payload = || generate_payload(self.options.generator.seed, tenant_index, row_id);
        let node_index = tenant_index + round as usize;
        match kind {
            RequestKind::PageRead => {
                let page_number = FIRST_ROW_PAGE + row_id;
                let client = tenant.get_client(node_index);
                let TimedPage { page, storage_duration } =
                    read_timed_page(client, &tenant.name, MAIN_BRANCH, page_number).await?;
                ensure!(
                    page.ends_with(&create_payload()),
                    "WRONG ANSWER: page_number={page_number} of {} lacks its row",
                    tenant.name
                );
                self.verified_page_count.fetch_add(1, Ordering::Relaxed);
                Ok(storage_duration)
            }
            RequestKind::SqlRead => {
                let statement =
                    Statement::new("SELECT payload FROM rows WHERE id = ?", [row_id.into()]);
                let result = tenant.execute_sql(node_index, MAIN_BRANCH, statement).await?;
                tenant.check_row(&result, &[create_payload().into()]).map(|()| Duration::ZERO)
            }
            RequestKind::Commit => {
                let previous_value = acknowledged_value.load(Ordering::SeqCst);
                sent_commit_count.fetch_add(1, Ordering::SeqCst);
                let sql = "UPDATE counter SET value = value + 1 RETURNING value";
                let result = tenant.execute_sql(node_index, MAIN_BRANCH, sql.into()).await?;
                let value = result.rows.first().and_then(|row| row.first()?.as_integer());
                let expected_values = previous_value + 1..=sent_commit_count.load(Ordering::SeqCst);
                ensure!(
                    value.is_some_and(|value| expected_values.contains(&value)),
                    "WRONG ANSWER: the counter of {} is {value:?}, expected {expected_values:?}",
                    tenant.name
                );
                acknowledged_value.fetch_max(value.unwrap_or(0), Ordering::SeqCst);
                Ok(Duration::ZERO)
            }
        }
    }
}

impl Samples {
    /// `result` is `None` if the request timed out or could not be sent.
    fn record_result(
        &mut self,
        kind: RequestKind,
        tenant_index: usize,
        mut latency: Duration,
        result: Option<Result<Duration>>,
    ) {
        let mut storage_latency = REQUEST_TIMEOUT;
        let error = match result.map(|result| result.map_err(extract_request_error)) {
            Some(Ok(duration)) => {
                storage_latency = duration;
                None
            }
            Some(Err(Ok(error))) => Some(error.to_string()),
            Some(Err(Err(wrong_answer))) => return self.wrong_answer = Some(wrong_answer),
            None => {
                Some(format!("no response in {REQUEST_TIMEOUT:?}, or too many active requests"))
            }
        };
        if let Some(error) = error {
            (latency, self.error_count) = (latency.max(REQUEST_TIMEOUT), self.error_count + 1);
            self.first_error.get_or_insert(error);
        }
        self.latencies[kind as usize].record_latency(latency);
        if let RequestKind::PageRead = kind {
            self.storage_reads.record_latency(storage_latency);
            self.page_reads_by_tenant[tenant_index].push([latency, storage_latency]);
        }
    }
}
