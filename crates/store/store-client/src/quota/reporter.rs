//! Reports the usage of all active tenants of a partition in one request, and applies the grants.
//!
//! Lock order: `Reporter::tenants`, then `Reporter::queues` or a tenant's state, then `ReportQueue::tenant_ids`.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use pagefork_membership::Cluster;
use pagefork_platform::Environment;
use pagefork_protocol::quota::{ReportUsage, UsageCounters};
use pagefork_types::{Error, ErrorCode, PartitionId, TenantId};
use parking_lot::{Mutex, RwLock};
use prometheus_client::registry::Registry;
use rustc_hash::FxHashMap;
use tokio::{
    runtime::Handle,
    sync::Notify,
    task::JoinSet,
    time::{self, Instant},
};

use super::{TenantQuota, metrics::QuotaMetrics};

/// The interval while a tenant needs a prompt report.
const REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// All usage is reported at least this often, and so are open connections, whose reservation would lapse.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// The state of a tenant that is unused for this long is dropped.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3600);
/// Bounds the time that one request occupies the leader.
const MAX_REPORTS_PER_REQUEST: usize = 512;

/// The tenants of one partition that have something to report.
#[derive(Default)]
pub(super) struct ReportQueue {
    tenant_ids: Mutex<Vec<TenantId>>,
    tenant_added: Notify,
    /// Notified when a request waits for the next grant.
    urgency: Notify,
}

impl ReportQueue {
    pub fn add_tenant(&self, tenant_id: TenantId) {
        self.tenant_ids.lock().push(tenant_id);
        self.tenant_added.notify_one();
    }

    pub fn mark_urgent(&self) {
        self.urgency.notify_one();
    }
}

/// The quotas of all tenants that this process has used recently.
pub(crate) struct Quotas(Arc<Reporter>);

struct Reporter {
    /// The same for all partitions, so that a reservation follows its tenant's move.
    client_id: u64,
    cluster: Cluster,
    runtime: Handle,
    metrics: Arc<QuotaMetrics>,
    tenants: RwLock<FxHashMap<TenantId, TenantQuota>>,
    queues: Mutex<FxHashMap<PartitionId, Arc<ReportQueue>>>,
    tasks: Mutex<JoinSet<()>>,
}

impl Quotas {
    pub fn new(environment: Environment, cluster: Cluster, registry: &mut Registry) -> Self {
        let reporter = Arc::new(Reporter {
            client_id: environment.random.generate_u64(),
            cluster,
            runtime: Handle::current(),
            metrics: QuotaMetrics::register(registry).into(),
            tenants: RwLock::default(),
            queues: Mutex::default(),
            tasks: Mutex::default(),
        });
        reporter.tasks.lock().spawn(run_renewals(Arc::downgrade(&reporter)));
        Self(reporter)
    }

    /// The first call for a tenant requests its grant.
    pub fn get_tenant_quota(&self, tenant_id: TenantId) -> TenantQuota {
        if let Some(quota) = self.0.tenants.read().get(&tenant_id) {
            return quota.clone();
        }
        let queue = self.0.get_queue(self.0.cluster.locate_tenant(tenant_id));
        let quota = (self.0.tenants.write().entry(tenant_id))
            .or_insert_with(|| TenantQuota::new(tenant_id, queue, self.0.metrics.clone()))
            .clone();
        quota.request_urgent_report();
        quota
    }
}

async fn run_renewals(reporter: Weak<Reporter>) {
    loop {
        time::sleep(RENEWAL_INTERVAL).await;
        reporter.upgrade().inspect(|reporter| reporter.renew_and_evict_tenants());
    }
}

async fn run_reports(reporter: Weak<Reporter>, queue: Arc<ReportQueue>, mut request: ReportUsage) {
    loop {
        queue.tenant_added.notified().await;
        let tenant_ids = std::mem::take(&mut *queue.tenant_ids.lock());
        for tenant_ids in tenant_ids.chunks(MAX_REPORTS_PER_REQUEST) {
            let Some(reporter) = reporter.upgrade() else { return };
            reporter.send_reports(&mut request, tenant_ids).await;
        }
        if !tenant_ids.is_empty() {
            let _ =
                time::timeout(RENEWAL_INTERVAL, wait_for_prompt_report(&reporter, &queue)).await;
        }
    }
}

async fn wait_for_prompt_report(reporter: &Weak<Reporter>, queue: &ReportQueue) {
    while time::timeout(REPORT_INTERVAL, queue.urgency.notified()).await.is_err() {
        let Some(reporter) = reporter.upgrade() else { return };
        let tenant_ids = queue.tenant_ids.lock().clone();
        let (tenants, now) = (reporter.tenants.read(), Instant::now());
        if tenant_ids.iter().any(|id| tenants[id].0.state.lock().needs_prompt_report(now)) {
            return;
        }
    }
}

impl Reporter {
    fn get_queue(self: &Arc<Self>, partition_id: PartitionId) -> Arc<ReportQueue> {
        let start_reports = || {
            let queue = Arc::<ReportQueue>::default();
            let client_id = self.client_id;
            let request =
                ReportUsage { partition_id, client_id, sequence_number: 0, reports: vec![] };
            let task = run_reports(Arc::downgrade(self), queue.clone(), request);
            self.tasks.lock().spawn_on(task, &self.runtime);
            queue
        };
        self.queues.lock().entry(partition_id).or_insert_with(start_reports).clone()
    }

    async fn send_reports(self: &Arc<Self>, request: &mut ReportUsage, tenant_ids: &[TenantId]) {
        let mut quotas = Vec::new();
        for &tenant_id in tenant_ids {
            let quota = self.tenants.read()[&tenant_id].clone();
            let partition_id = self.cluster.locate_tenant(tenant_id);
            if partition_id == request.partition_id {
                quotas.push(quota);
            } else {
                let queue = self.get_queue(partition_id);
                quota.0.state.lock().report_queue = queue.clone();
                queue.add_tenant(tenant_id);
                queue.mark_urgent();
            }
        }
        if quotas.is_empty() {
            return;
        }
        request.sequence_number += 1;
        request.reports = quotas.iter().map(TenantQuota::take_report).collect();
        let response = self.cluster.submit_to_partition(request.partition_id, request).await;
        let grants = response.inspect_err(|error| tracing::debug!(%error, "cannot report usage"));
        let (mut grants, mut usage) =
            (grants.unwrap_or_default().into_iter(), UsageCounters::default());
        for (quota, report) in quotas.iter().zip(&request.reports) {
            match grants.next() {
                Some(Err(Error {
                    code: ErrorCode::TenantMoved { tenant_id, location }, ..
                })) => {
                    self.cluster.record_tenant_location(tenant_id, location);
                    quota.repeat_report(report);
                }
                grant => {
                    usage = usage.combine_with(&report.usage, u64::saturating_add);
                    quota.apply_grant(grant.and_then(Result::ok));
                }
            }
        }
        self.metrics.record_usage(&usage);
    }

    fn renew_and_evict_tenants(&self) {
        let now = Instant::now();
        let is_idle = |quota: &TenantQuota| {
            let state = quota.0.state.lock();
            Arc::strong_count(&quota.0) == 1
                && !state.is_report_queued
                && now > state.reported_at + IDLE_TIMEOUT
        };
        let mut idle_tenant_ids = Vec::new();
        // A tenant without another handle has no connection.
        for (&tenant_id, quota) in self.tenants.read().iter() {
            if is_idle(quota) {
                idle_tenant_ids.push(tenant_id);
            } else if Arc::strong_count(&quota.0) > 1
                && quota.0.state.lock().connections.open_count > 0
            {
                drop(quota.lock_for_use());
            }
        }
        for tenant_id in idle_tenant_ids {
            let mut tenants = self.tenants.write();
            if is_idle(&tenants[&tenant_id]) {
                tenants.remove(&tenant_id);
            }
        }
    }
}
