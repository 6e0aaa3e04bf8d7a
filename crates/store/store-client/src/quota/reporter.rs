//! Reports the usage of all active tenants of a partition in one request, and applies the grants.
//!
//! Lock order: a partition's `tenants`, then a tenant's state, then `ReportQueue::tenant_ids`.

use std::{sync::Arc, time::Duration};

use pagefork_membership::Cluster;
use pagefork_platform::Environment;
use pagefork_protocol::quota::{ReportUsage, UsageCounters};
use pagefork_types::{PartitionId, TenantId};
use parking_lot::{Mutex, RwLock};
use prometheus_client::registry::Registry;
use rustc_hash::FxHashMap;
use tokio::{
    runtime::Handle,
    sync::Notify,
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
pub(super) struct ReportQueue {
    tenant_ids: Mutex<Vec<TenantId>>,
    tenant_added: Notify,
    /// Notified when a request waits for the next grant.
    urgency: Notify,
    pub metrics: QuotaMetrics,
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

struct PartitionQuotas {
    tenants: RwLock<FxHashMap<TenantId, TenantQuota>>,
    report_queue: Arc<ReportQueue>,
}

/// The quotas of all tenants that this process has used recently.
pub(crate) struct Quotas {
    environment: Environment,
    cluster: Cluster,
    runtime: Handle,
    metrics: QuotaMetrics,
    partitions: RwLock<FxHashMap<PartitionId, Arc<PartitionQuotas>>>,
}

impl Quotas {
    pub fn new(environment: Environment, cluster: Cluster, registry: &mut Registry) -> Self {
        let metrics = QuotaMetrics::register(registry);
        Self {
            environment,
            cluster,
            runtime: Handle::current(),
            metrics,
            partitions: <_>::default(),
        }
    }

    /// The first call for a tenant requests its grant.
    pub fn get_tenant_quota(&self, tenant_id: TenantId) -> TenantQuota {
        let partition_id = tenant_id.get_partition_id();
        if let Some(partition) = self.partitions.read().get(&partition_id)
            && let Some(quota) = partition.tenants.read().get(&tenant_id)
        {
            return quota.clone();
        }
        let mut partitions = self.partitions.write();
        let partition =
            partitions.entry(partition_id).or_insert_with(|| self.start_reporter(partition_id));
        let quota = (partition.tenants.write().entry(tenant_id))
            .or_insert_with(|| TenantQuota::new(tenant_id, partition.report_queue.clone()))
            .clone();
        quota.request_urgent_report();
        quota
    }

    fn start_reporter(&self, partition_id: PartitionId) -> Arc<PartitionQuotas> {
        let report_queue = Arc::new(ReportQueue {
            tenant_ids: Mutex::default(),
            tenant_added: Notify::new(),
            urgency: Notify::new(),
            metrics: self.metrics.clone(),
        });
        let partition = Arc::new(PartitionQuotas { tenants: RwLock::default(), report_queue });
        let client_id = self.environment.random.generate_u64();
        let request = ReportUsage { partition_id, client_id, sequence_number: 0, reports: vec![] };
        self.runtime.spawn(partition.clone().run_reporter(self.cluster.clone(), request));
        partition
    }
}

impl PartitionQuotas {
    /// Returns once the client has been dropped.
    async fn run_reporter(self: Arc<Self>, cluster: Cluster, mut request: ReportUsage) {
        let queue = &self.report_queue;
        let mut renewal_time = Instant::now() + RENEWAL_INTERVAL;
        while Arc::strong_count(&self) > 1 {
            let _ = time::timeout_at(renewal_time, queue.tenant_added.notified()).await;
            if Instant::now() >= renewal_time {
                self.renew_and_evict_tenants();
                renewal_time = Instant::now() + RENEWAL_INTERVAL;
            }
            let tenant_ids = std::mem::take(&mut *queue.tenant_ids.lock());
            for tenant_ids in tenant_ids.chunks(MAX_REPORTS_PER_REQUEST) {
                self.send_reports(&cluster, &mut request, tenant_ids).await;
            }
            if !tenant_ids.is_empty() {
                let pause = self.wait_for_prompt_report();
                let _ = time::timeout_at(renewal_time, pause).await;
            }
        }
    }

    async fn wait_for_prompt_report(&self) {
        let queue = &self.report_queue;
        while time::timeout(REPORT_INTERVAL, queue.urgency.notified()).await.is_err() {
            let tenant_ids = queue.tenant_ids.lock().clone();
            let (tenants, now) = (self.tenants.read(), Instant::now());
            if tenant_ids.iter().any(|id| tenants[id].0.state.lock().needs_prompt_report(now)) {
                return;
            }
        }
    }

    async fn send_reports(
        &self,
        cluster: &Cluster,
        request: &mut ReportUsage,
        tenant_ids: &[TenantId],
    ) {
        let quotas: Vec<_> = {
            let tenants = self.tenants.read();
            tenant_ids.iter().map(|tenant_id| tenants[tenant_id].clone()).collect()
        };
        request.sequence_number += 1;
        request.reports = quotas.iter().map(TenantQuota::take_report).collect();
        let usage = request.reports.iter().fold(UsageCounters::default(), |sum, report| {
            sum.combine_with(&report.usage, u64::saturating_add)
        });
        self.report_queue.metrics.record_usage(&usage);
        let response = cluster.submit_to_partition(request.partition_id, request).await;
        let grants = response.inspect_err(|error| tracing::debug!(%error, "cannot report usage"));
        let mut grants = grants.unwrap_or_default().into_iter();
        quotas.iter().for_each(|quota| quota.apply_grant(grants.next().flatten()));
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
