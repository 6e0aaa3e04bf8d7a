use std::{sync::atomic::AtomicU64, time::Duration};

use prometheus_client::{
    metrics::{
        counter::Counter,
        gauge::Gauge,
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};

pub type CpuCounter = Counter<f64, AtomicU64>;

pub struct Metrics {
    instances: Gauge,
    sessions: Gauge,
    pooled_clients: Gauge,
    start_seconds: Histogram,
    pub cpu_seconds: CpuCounter,
    pub requests: RequestMetrics,
}

#[derive(Clone)]
pub struct RequestMetrics {
    pub seconds: Histogram,
    pub errors: Counter,
}

/// Decrements its gauge when it is dropped.
pub struct GaugeGuard(Gauge);

impl GaugeGuard {
    fn new(gauge: &Gauge) -> Self {
        gauge.inc();
        Self(gauge.clone())
    }
}

impl Drop for GaugeGuard {
    fn drop(&mut self) {
        self.0.dec();
    }
}

impl Metrics {
    pub fn register(registry: &mut Registry) -> Self {
        let metrics = Self {
            instances: Gauge::default(),
            sessions: Gauge::default(),
            pooled_clients: Gauge::default(),
            start_seconds: Histogram::new(exponential_buckets(0.01, 2.0, 12)),
            cpu_seconds: Counter::default(),
            requests: RequestMetrics {
                seconds: Histogram::new(exponential_buckets(0.00025, 3.0, 12)),
                errors: Counter::default(),
            },
        };
        let registry = registry.sub_registry_with_prefix("pagefork_postgres");
        registry.register("instances", "Running instances", metrics.instances.clone());
        registry.register("sessions", "Sessions on them", metrics.sessions.clone());
        registry.register(
            "pooled_clients",
            "Clients of their pools",
            metrics.pooled_clients.clone(),
        );
        registry.register("start_seconds", "Time to start one", metrics.start_seconds.clone());
        registry.register("cpu_seconds", "CPU time of all instances", metrics.cpu_seconds.clone());
        let help = "Latency of this node's clients' statements. A pipeline counts as one";
        registry.register("statement_seconds", help, metrics.requests.seconds.clone());
        registry.register("statement_errors", "Those that failed", metrics.requests.errors.clone());
        metrics
    }

    pub fn count_instance(&self, start_duration: Duration) -> GaugeGuard {
        self.start_seconds.observe(start_duration.as_secs_f64());
        GaugeGuard::new(&self.instances)
    }

    pub fn count_pooled_client(&self) -> GaugeGuard {
        GaugeGuard::new(&self.pooled_clients)
    }

    pub fn count_session(&self) -> GaugeGuard {
        GaugeGuard::new(&self.sessions)
    }
}
