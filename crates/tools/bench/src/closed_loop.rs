//! Runs a fixed number of operations with a fixed concurrency.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Instant,
};

use anyhow::Result;
use serde::Serialize;
use tokio::task::JoinSet;

use crate::latency::{LatencyHistogram, LatencySummary};

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Throughput {
    pub per_second: f64,
    #[serde(flatten)]
    pub latency: LatencySummary,
}

/// Calls `operation` once for each index below `count`, and stops at the first error.
pub async fn run_closed_loop<C, F>(
    context: &Arc<C>,
    concurrency: usize,
    count: u64,
    operation: impl Fn(Arc<C>, u64) -> F + Copy + Send + 'static,
) -> Result<Throughput>
where
    C: Send + Sync + 'static,
    F: Future<Output = Result<()>> + Send,
{
    let next_index = Arc::new(AtomicU64::new(0));
    let latencies = Arc::new(parking_lot::Mutex::new(LatencyHistogram::default()));
    let start = Instant::now();
    let mut workers = JoinSet::new();
    for _ in 0..concurrency {
        let (context, next_index, latencies) =
            (context.clone(), next_index.clone(), latencies.clone());
        workers.spawn(async move {
            loop {
                let index = next_index.fetch_add(1, Ordering::Relaxed);
                if index >= count {
                    return anyhow::Ok(());
                }
                let start = Instant::now();
                operation(context.clone(), index).await?;
                latencies.lock().record_latency(start.elapsed());
            }
        });
    }
    while let Some(result) = workers.join_next().await {
        result??;
    }
    let per_second = count as f64 / start.elapsed().as_secs_f64();
    Ok(Throughput { per_second, latency: latencies.lock().get_summary() })
}
