//! Measures the capacity, and runs each phase's loads beside the quiet tenants.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use anyhow::Result;
use futures_util::future::try_join_all;
use pagefork_protocol::quota::Quota;
use pagefork_sdk::{ApiClient, QuotaUpdate, UpdateTenantRequest};
use tokio::{
    task::JoinSet,
    time::{self, Instant},
};
use tokio_util::sync::CancellationToken;

use super::{
    noise::{Load, NoisyTenant, Resource},
    options::{NoisyNeighborOptions, Phase},
    quiet::{QuietFigures, QuietTenants},
    report::{Capacity, NoiseFigures},
};

pub const MANY_TENANT_COUNT: usize = 20;
/// A noisy tenant offers this many times its quota, and the phase `overload` the capacity.
const OVERLOAD_FACTOR: f64 = 10.0;
/// The phase `many-tenants` offers this many times the capacity, half in scans and half in writes.
const MANY_TENANTS_FACTOR: f64 = 3.0;
/// A quota admits a burst at first, so throughput is measured after this part of a run.
const WARM_UP_FRACTION: f64 = 0.2;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub struct Workload {
    pub options: NoisyNeighborOptions,
    pub admin_client: ApiClient,
    pub quiet_tenants: Arc<QuietTenants>,
    /// The tenant that causes each kind of load, if a phase needs it.
    pub noisy_tenants: BTreeMap<Resource, Arc<NoisyTenant>>,
    pub many_tenants: Vec<Arc<NoisyTenant>>,
    pub capacities: BTreeMap<Resource, Capacity>,
}

type NoiseByResource = BTreeMap<Resource, NoiseFigures>;

pub fn list_resources(phase: Phase) -> &'static [Resource] {
    match phase {
        Phase::None | Phase::Drain => &[],
        Phase::BranchStorm => &[Resource::BranchOps],
        Phase::ScanFlood => &[Resource::ReadPages],
        Phase::RunawayQueries => &[Resource::SqlCpuMillis],
        Phase::BulkLoad => &[Resource::WriteBytes],
        Phase::All => &Resource::ALL,
        Phase::ManyTenants | Phase::Overload => &[Resource::ReadPages, Resource::WriteBytes],
    }
}

impl Workload {
    /// Gives the tenant the measured quota of `limited_resources`, and no other limit on a rate.
    async fn set_quota(&self, noisy: &NoisyTenant, limited_resources: &[Resource]) -> Result<()> {
        let mut quota = QuotaUpdate::default();
        for resource in Resource::ALL {
            *resource.get_quota(&mut quota) = Some(match limited_resources.contains(&resource) {
                true => (self.capacities[&resource].quota as u64).max(1),
                false => Quota::MAX_VALUE,
            });
        }
        let request = UpdateTenantRequest { quota: Some(quota), ..UpdateTenantRequest::default() };
        self.admin_client.update_tenant(&noisy.tenant.name, &request).await?;
        Ok(())
    }

    /// Returns the load of the one noisy tenant of `resource`.
    fn create_load(&self, resource: Resource, offered_per_second: Option<f64>) -> Load {
        let scan_count = usize::from(self.options.connections);
        let connection_count = match (resource, offered_per_second) {
            (Resource::SqlCpuMillis, Some(millis)) => (millis / 1000.0).ceil() as usize,
            (Resource::ReadPages | Resource::SqlCpuMillis, _) => scan_count,
            (Resource::BranchOps, _) => 4 * scan_count,
            (Resource::WriteBytes, _) => scan_count / 4,
        };
        Load {
            tenant: self.noisy_tenants[&resource].clone(),
            resource,
            offered_per_second,
            connection_count: connection_count.max(1),
            max_loaded_bytes: self.options.load_megabytes * 1_000_000,
            counters: Default::default(),
        }
    }

    /// Runs each load alone and without a quota.
    pub async fn measure_capacities(&mut self) -> Result<()> {
        let status = self.admin_client.get_cluster_status().await?;
        let count_nodes =
            |role| status.nodes.iter().filter(|node| node.role == role).count() as f64;
        for (resource, tenant) in self.noisy_tenants.clone() {
            self.set_quota(&tenant, &[]).await?;
            let loads = vec![self.create_load(resource, None)];
            let noise = self.run_loads(loads, self.options.calibration_seconds, 0).await?;
            tenant.delete_loaded_data(1).await?;
            let cluster = noise[&resource].used_per_second.max(1.0);
            let node_share = match resource {
                // One log leader serves a tenant.
                Resource::BranchOps | Resource::WriteBytes => 1.0,
                Resource::ReadPages => 1.0 / count_nodes("storage"),
                Resource::SqlCpuMillis => 1.0 / count_nodes("query"),
            };
            let quota = cluster * node_share * self.options.quota_fraction;
            eprintln!("Capacity of {resource:?}: {cluster:.0}/s, quota {quota:.0}/s");
            self.capacities.insert(resource, Capacity { cluster, quota });
        }
        Ok(())
    }

    /// Sets the quotas, deletes what earlier phases loaded, and returns the phase's loads.
    pub async fn prepare_phase(&self, phase: Phase) -> Result<Vec<Load>> {
        let resources = list_resources(phase);
        if let Some(loader) = self.noisy_tenants.get(&Resource::WriteBytes) {
            if phase == Phase::Drain {
                loader.delete_loaded_data(2).await?;
            } else if resources.contains(&Resource::WriteBytes) {
                loader.delete_loaded_data(1).await?;
            }
        }
        let mut loads = Vec::new();
        let (factor, limited_resources, connection_divisor) = match phase {
            Phase::ManyTenants => (MANY_TENANTS_FACTOR, resources, 8),
            Phase::Overload => (OVERLOAD_FACTOR, &[][..], 2),
            _ => {
                for &resource in resources {
                    self.set_quota(&self.noisy_tenants[&resource], &[resource]).await?;
                    let offered_per_second = OVERLOAD_FACTOR * self.capacities[&resource].quota;
                    loads.push(self.create_load(resource, Some(offered_per_second)));
                }
                return Ok(loads);
            }
        };
        for tenant in &self.many_tenants {
            self.set_quota(tenant, limited_resources).await?;
            tenant.delete_loaded_data(1).await?;
            for &resource in resources {
                let share = factor / (resources.len() * MANY_TENANT_COUNT) as f64;
                let load =
                    self.create_load(resource, Some(share * self.capacities[&resource].cluster));
                loads.push(Load {
                    tenant: tenant.clone(),
                    connection_count: load.connection_count.div_ceil(connection_divisor),
                    max_loaded_bytes: load.max_loaded_bytes / MANY_TENANT_COUNT as u64,
                    ..load
                });
            }
        }
        Ok(loads)
    }

    pub async fn run_phase(
        &self,
        phase: Phase,
        loads: Vec<Load>,
    ) -> Result<(QuietFigures, NoiseByResource)> {
        let is_completing = phase == Phase::BulkLoad && self.options.complete_load;
        let min_use = if is_completing { loads[0].max_loaded_bytes } else { 0 };
        let end = CancellationToken::new();
        let run_loads = async {
            let _guard = end.drop_guard_ref();
            self.run_loads(loads, self.options.phase_seconds, min_use).await
        };
        tokio::try_join!(self.quiet_tenants.measure(end.clone()), run_loads)
    }

    /// Runs for `duration`, and until each load has completed `min_use`.
    async fn run_loads(
        &self,
        loads: Vec<Load>,
        duration: Duration,
        min_use: u64,
    ) -> Result<NoiseByResource> {
        let (loads, mut connections) =
            (Vec::from_iter(loads.into_iter().map(Arc::new)), JoinSet::new());
        let seed = self.options.generator.seed;
        loads.iter().for_each(|load| load.spawn_connections(seed, &mut connections));
        let sample_load = async |load: &Arc<Load>| {
            let usage = self.admin_client.get_usage(&load.tenant.tenant.name).await?;
            anyhow::Ok((Instant::now(), load.resource.get_usage(&usage), load.get_completed_use()))
        };
        let measure_loads = async {
            let end = Instant::now() + duration;
            time::sleep(duration.mul_f64(WARM_UP_FRACTION)).await;
            let first_samples =
                try_join_all(Vec::from_iter(loads.iter().map(&sample_load))).await?;
            time::sleep_until(end).await;
            while loads.iter().any(|load| load.get_completed_use() < min_use) {
                time::sleep(POLL_INTERVAL).await;
            }
            let last_samples = try_join_all(Vec::from_iter(loads.iter().map(&sample_load))).await?;
            anyhow::Ok(first_samples.into_iter().zip(last_samples))
        };
        let samples = tokio::select! {
            samples = measure_loads => samples?,
            Some(result) = connections.join_next() => return result?.map(|()| BTreeMap::new()),
        };
        connections.shutdown().await;
        let mut noise = NoiseByResource::new();
        for (load, (first, last)) in loads.iter().zip(samples) {
            let (figures, seconds) =
                (noise.entry(load.resource).or_default(), (last.0 - first.0).as_secs_f64());
            figures.used_per_second += last.1.saturating_sub(first.1) as f64 / seconds;
            figures.completed_per_second += (last.2 - first.2) as f64 / seconds;
            figures.errors += load.counters.error_count.load(Ordering::Relaxed);
            figures.last_error =
                load.counters.last_error.lock().take().or(figures.last_error.take());
        }
        Ok(noise)
    }
}
