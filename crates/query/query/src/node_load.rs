//! The load by which forks are placed on this node.

use std::{fmt, ops::Range, sync::Arc};

use pagefork_membership::{ForkWork, LocalNode, QueryLoad};
use pagefork_postgres::PostgresService;
use pagefork_sqlite::SqliteEngine;
use pagefork_store_client::Client;
use pagefork_types::TenantId;
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric},
    metrics::{MetricType, counter::Counter, family::Family},
};

use crate::{cpu_probe::CpuProbe, machine_load::MachineLoad, readiness::Readiness};

/// The CPU headroom rises from 0 to 1 over this range of the idle share of the node's cores.
const HEADROOM_IDLE_SHARES: Range<f32> = 0.1..0.3;
/// It falls to 0 over this range of [`QueryLoad::cpu_level`], because the idle share does not show a cgroup's quota.
/// Stolen time alone raises that level to about 1.
const HEADROOM_CPU_LEVELS: Range<f32> = 1.5..3.0;
/// With less headroom, more concurrent PostgreSQL starts would not complete more.
const MIN_FREE_CORE_HEADROOM: f32 = 0.5;
/// The storage level is 1 if the slowest page reads take twice this long.
const UNLOADED_PAGE_READ_SECONDS: f32 = 0.01;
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
    /// By the label `queue`.
    pub refusals: Family<[(&'static str, &'static str); 1], Counter>,
}

impl NodeLoadSource {
    /// Returns 0 if the node's cores are saturated, and 1 if they cannot be the cause of a queue. Also gives that to
    /// the admission of SQLite forks.
    fn update_cpu_headroom(&self) -> f32 {
        let compute_fraction = |value: f32, Range { start, end }: Range<f32>| {
            ((value - start) / (end - start)).clamp(0.0, 1.0)
        };
        let headroom =
            compute_fraction(self.machine_load.measure_idle_share(), HEADROOM_IDLE_SHARES)
                .min(1.0 - compute_fraction(self.cpu_probe.measure_level(), HEADROOM_CPU_LEVELS));
        self.engine.set_cpu_headroom(headroom.into());
        headroom
    }

    /// Returns `is_admitted`.
    fn record_decision(&self, queue: &'static str, is_admitted: bool) -> bool {
        if !is_admitted {
            self.refusals.get_or_create(&[("queue", queue)]).inc();
        }
        is_admitted
    }
}

impl LocalNode for NodeLoadSource {
    fn measure_load(&self) -> Option<QueryLoad> {
        self.readiness
            .check_is_in_service()
            .ok()
            .filter(|()| self.client.is_storage_reachable() && self.client.is_log_reachable())?;
        self.update_cpu_headroom();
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
        let has_free_cores = self.update_cpu_headroom() >= MIN_FREE_CORE_HEADROOM;
        let has_room = !needs_instance || self.postgres.try_admit_fork(tenant_id, has_free_cores);
        self.record_decision("start", has_room)
            && self.record_decision("read", self.engine.try_admit_fork(tenant_id))
    }

    fn try_admit_tenant(&self, tenant_id: TenantId) -> bool {
        self.record_decision("storage", self.client.try_admit_fork(tenant_id))
    }

    /// The delays of this node's own CPUs and link lengthen page reads too, so its read level is subtracted.
    fn measure_storage_level(&self) -> f32 {
        let latency_seconds = self.client.get_slow_page_read_latency().as_secs_f32();
        let read_level = self.engine.measure_load().level as f32;
        ((latency_seconds / UNLOADED_PAGE_READ_SECONDS).log2() - read_level).max(0.0)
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
            ("storage", self.measure_storage_level()),
        ];
        for (kind, level) in levels {
            gauges.encode_family(&[("kind", kind)])?.encode_gauge(&f64::from(level))?;
        }
        let name = "pagefork_fork_refusals";
        let help = "Forks that this node has not admitted, by the queue that was too long.";
        self.refusals.encode(encoder.encode_descriptor(name, help, None, MetricType::Counter)?)
    }
}
