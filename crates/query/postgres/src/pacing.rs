//! Limits an instance on a node that has no cgroups: it samples the processes' usage, and pauses them
//! while their tenant is in debt. See journal/decisions/postgres-sandbox.md.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use pagefork_protocol::quota::Rate;
use pagefork_sandbox::{KILL_MEMORY_FACTOR, ProcessTree};
use pagefork_scheduler::Priority;
use pagefork_types::{Error, error};
use tokio::{
    task,
    time::{self, Instant},
};

use crate::{Service, tenant::Tenant};

/// The interval doubles after a sample with little CPU time, so that idle instances are cheap.
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(25);
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_millis(800);
/// An instance is sampled more often once it has used this fraction of a core.
const BUSY_DIVISOR: u32 = 10;
/// Sessions above the tenant's share of the machine get a ninth of the default weight, so that they
/// delay other tenants less between pauses.
const HEAVY_NICE_VALUE: i32 = 10;

/// Returns only if the instance must be killed.
pub async fn pace_processes(
    service: &Service,
    tenant: &Tenant,
    processes: ProcessTree,
    priority: Priority,
    memory_limit_bytes: u64,
    extra_memory_bytes: &AtomicU64,
) -> Error {
    let quota = service.client.get_tenant_quota(tenant.id);
    let limit_bytes = memory_limit_bytes.saturating_mul(KILL_MEMORY_FACTOR);
    let (mut interval, mut charged_time) = (MIN_SAMPLE_INTERVAL, Duration::ZERO);
    loop {
        time::sleep(interval).await;
        let max_bytes = limit_bytes.saturating_add(extra_memory_bytes.load(Relaxed));
        // A read of `/proc` can wait for a process, which can wait for this node's file system.
        let usage = task::spawn_blocking(move || processes.measure_usage()).await;
        let usage = usage.unwrap_or_default();
        if usage.private_bytes > max_bytes {
            return error!(QuotaExceeded, "the instance exceeds its memory of {limit_bytes} bytes");
        }
        let cost = usage.cpu_time.saturating_sub(charged_time);
        charged_time += cost;
        let is_busy = cost >= interval / BUSY_DIVISOR;
        interval =
            if is_busy { MIN_SAMPLE_INTERVAL } else { MAX_SAMPLE_INTERVAL.min(interval * 2) };
        if cost.is_zero() {
            continue;
        }
        service.metrics.cpu_seconds.inc_by(cost.as_secs_f64());
        let cost_micros = cost.as_micros() as u64;
        quota.charge_work(Rate::SqlCpuMicros, cost_micros);
        let now = Instant::now();
        let share_delay = tenant.machine_share.lock().consume_tokens(cost_micros, now);
        let (_, has_debt) = quota.get_local_rate(Rate::SqlCpuMicros);
        if has_debt || !share_delay.is_zero() {
            let nice_value = (!share_delay.is_zero()).then_some(HEAVY_NICE_VALUE);
            let _paused = task::spawn_blocking(move || processes.pause_processes(nice_value)).await;
            let wait_for_quota = async {
                quota.throttle_work(Rate::SqlCpuMicros, 0, priority).await;
                time::sleep_until(now + share_delay).await;
            };
            // A paused server could not shut down before the node exits.
            tokio::select! {
                () = wait_for_quota => {}
                () = service.registry.wait_until_stopping() => {}
            }
        }
    }
}
