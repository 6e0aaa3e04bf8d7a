//! The CPU of one tenant's instances on this node.
//!
//! The kernel divides the CPU equally between tenants. To hold the quota, their cgroup's usage is
//! charged to it periodically, and the cgroup's limit follows the balance. Without cgroups, `pacing`
//! does both.

use std::{io, sync::Arc, time::Duration};

use pagefork_protocol::quota::Rate;
use pagefork_sandbox::TenantCgroup;
use pagefork_scheduler::TokenBucket;
use pagefork_store_client::TenantQuota;
use pagefork_types::{Result, TenantId};
use parking_lot::Mutex;
use tokio::{sync::OnceCell, task, time};

use crate::{Service, metrics::CpuCounter, runtime::Runtime};

const CHARGE_INTERVAL: Duration = Duration::from_millis(100);
/// Without debt, one interval can use the quota's burst of one second.
const BURST_FACTOR: u64 = 10;
/// With debt, the tenant runs at this fraction of its rate until it has paid.
const DEBT_DIVISOR: u64 = 2;
/// Without cgroups the kernel divides the CPU between processes, so a tenant gets half of each core.
const SHARE_MICROS_PER_CORE: u64 = 500_000;
const SHARE_BURST_DURATION: Duration = Duration::from_millis(200);

pub struct Tenant {
    pub id: TenantId,
    /// Microseconds of CPU time. It applies only without cgroups.
    pub machine_share: Mutex<TokenBucket>,
    cgroup: OnceCell<Arc<TenantCgroup>>,
}

impl Tenant {
    pub fn new(id: TenantId, core_count: u64) -> Arc<Self> {
        let rate = core_count * SHARE_MICROS_PER_CORE;
        let share = TokenBucket::new(rate, SHARE_BURST_DURATION, time::Instant::now());
        Arc::new(Self { id, machine_share: share.into(), cgroup: OnceCell::new() })
    }

    pub async fn get_cgroup(
        &self,
        service: &Service,
        runtime: &Runtime,
    ) -> Result<Option<Arc<TenantCgroup>>> {
        let Some(parent) = runtime.cgroup.clone() else { return Ok(None) };
        let create_cgroup = async || {
            let id = self.id;
            let cgroup = Arc::new(task::spawn_blocking(move || parent.create_tenant(id)).await??);
            let (quota, cpu_seconds) =
                (service.client.get_tenant_quota(id), service.metrics.cpu_seconds.clone());
            tokio::spawn(enforce_quota(cgroup.clone(), quota, cpu_seconds));
            io::Result::Ok(cgroup)
        };
        Ok(Some(self.cgroup.get_or_try_init(create_cgroup).await?.clone()))
    }
}

/// Returns after it has charged the last instance.
async fn enforce_quota(cgroup: Arc<TenantCgroup>, quota: TenantQuota, cpu_seconds: CpuCounter) {
    let (mut charged_time, mut current_limit) = (Duration::ZERO, None);
    while Arc::strong_count(&cgroup) > 1 {
        time::sleep(CHARGE_INTERVAL).await;
        let cpu_time = cgroup.read_cpu_time().unwrap_or(charged_time);
        let cost = cpu_time.saturating_sub(std::mem::replace(&mut charged_time, cpu_time));
        if cost.is_zero() {
            continue;
        }
        cpu_seconds.inc_by(cost.as_secs_f64());
        quota.charge_work(Rate::SqlCpuMicros, cost.as_micros() as u64);
        let limit = match quota.get_local_rate(Rate::SqlCpuMicros) {
            (limit, true) => limit / DEBT_DIVISOR,
            (limit, false) => limit.saturating_mul(BURST_FACTOR),
        };
        // The share changes a little with every grant, and a write visits every core.
        if current_limit.is_none_or(|current| limit.abs_diff(current) > current / 2) {
            current_limit = Some(limit);
            let cgroup = cgroup.clone();
            if let Ok(Err(error)) = task::spawn_blocking(move || cgroup.set_cpu_limit(limit)).await
            {
                tracing::warn!(%error, "cannot limit a tenant's CPU");
            }
        }
    }
    task::spawn_blocking(|| drop(cgroup));
}
