use std::{sync::atomic::AtomicU64, time::Duration};

use pagefork_types::{Error, ErrorCode};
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
    pub logins: Counter,
    failed_logins: Counter,
    start_seconds: Histogram,
    pub cpu_seconds: CpuCounter,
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
            logins: Counter::default(),
            failed_logins: Counter::default(),
            start_seconds: Histogram::new(exponential_buckets(0.01, 2.0, 12)),
            cpu_seconds: Counter::default(),
        };
        let registry = registry.sub_registry_with_prefix("pagefork_postgres");
        registry.register("instances", "Running instances", metrics.instances.clone());
        registry.register("sessions", "Sessions on them", metrics.sessions.clone());
        registry.register(
            "pooled_clients",
            "Clients of their pools",
            metrics.pooled_clients.clone(),
        );
        registry.register("logins", "Authenticated logins", metrics.logins.clone());
        let help = "Those that failed for another cause than the request or a quota";
        registry.register("failed_logins", help, metrics.failed_logins.clone());
        registry.register("start_seconds", "Time to start one", metrics.start_seconds.clone());
        registry.register("cpu_seconds", "CPU time of all instances", metrics.cpu_seconds.clone());
        metrics
    }

    pub fn count_instance(&self, start_duration: Duration) -> GaugeGuard {
        self.start_seconds.observe(start_duration.as_secs_f64());
        GaugeGuard::new(&self.instances)
    }

    pub fn record_login_error(&self, error: &Error) {
        use ErrorCode::*;
        if !matches!(
            error.code,
            BranchNotFound | PermissionDenied | QuotaExceeded | TenantNotFound | Unauthenticated
        ) {
            self.failed_logins.inc();
        }
    }

    pub fn count_pooled_client(&self) -> GaugeGuard {
        GaugeGuard::new(&self.pooled_clients)
    }

    pub fn count_session(&self) -> GaugeGuard {
        GaugeGuard::new(&self.sessions)
    }
}
