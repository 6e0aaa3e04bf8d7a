//! The load by which forks are placed on this node.

use std::{fmt, sync::Arc};

use pagefork_membership::{ForkWork, LocalNode, QueryLoad};
use pagefork_postgres::PostgresService;
use pagefork_sqlite::SqliteEngine;
use pagefork_store_client::Client;
use prometheus_client::{collector::Collector, encoding::DescriptorEncoder, metrics::MetricType};

use crate::{cpu_probe::CpuProbe, machine_load::MachineLoad, readiness::Readiness};

/// From this [`QueryLoad::cpu_level`] on, work often waits for a core. Instances have a low CPU weight,
/// so they raise the level only to about 1.
const BUSY_CPU_LEVEL: f32 = 0.75;
/// At half of the instance limit, the level is an eighth of this. A higher one would attract forks to a slow node,
/// because that has few instances.
const MAX_INSTANCE_LEVEL: f32 = 1.0;

#[derive(Clone)]
pub(crate) struct NodeLoadSource {
    pub readiness: Arc<Readiness>,
    pub client: Client,
    pub engine: SqliteEngine,
    pub postgres: PostgresService,
    pub cpu_probe: Arc<CpuProbe>,
    pub machine_load: Arc<MachineLoad>,
}

impl LocalNode for NodeLoadSource {
    fn measure_load(&self) -> Option<QueryLoad> {
        self.readiness
            .check_is_in_service()
            .ok()
            .filter(|()| self.client.is_storage_reachable() && self.client.is_log_reachable())?;
        let load = self.engine.measure_load();
        Some(QueryLoad {
            cpu_level: self.cpu_probe.measure_level(),
            machine_level: self.machine_load.measure_level(),
            read_level: load.level as f32,
            start_level: self.postgres.measure_load() as f32,
            instance_level: MAX_INSTANCE_LEVEL * self.postgres.measure_instance_share().powi(3),
            may_refuse_forks: load.may_refuse_forks || self.postgres.may_refuse_forks(),
            has_reads: load.has_reads,
        })
    }

    fn try_admit_fork(&self, ForkWork { tenant_id, needs_instance }: ForkWork) -> bool {
        let has_free_cores = self.cpu_probe.measure_level() < BUSY_CPU_LEVEL;
        (!needs_instance || self.postgres.try_admit_fork(tenant_id, has_free_cores))
            && self.engine.try_admit_fork(tenant_id)
    }
}

impl fmt::Debug for NodeLoadSource {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("NodeLoadSource").finish_non_exhaustive()
    }
}

impl Collector for NodeLoadSource {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let (name, help) = ("pagefork_load_level", "The delays by which forks are placed.");
        let mut gauges = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
        let QueryLoad { cpu_level, machine_level, read_level, start_level, instance_level, .. } =
            self.measure_load().unwrap_or_default();
        let levels = [
            ("cpu", cpu_level),
            ("machine", machine_level),
            ("read", read_level),
            ("start", start_level),
            ("instance", instance_level),
        ];
        for (kind, level) in levels {
            gauges.encode_family(&[("kind", kind)])?.encode_gauge(&f64::from(level))?;
        }
        Ok(())
    }
}
