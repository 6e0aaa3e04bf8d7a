//! The labels name quotas and never tenants, so the number of series is fixed.

use std::{sync::atomic::AtomicU64, time::Duration};

use pagefork_protocol::quota::{Quota, Rate, UsageCounters};
use prometheus_client::{
    metrics::{counter::Counter, family::Family},
    registry::Registry,
};

type QuotaLabel = [(&'static str, &'static str); 1];

#[derive(Clone, Default)]
pub(super) struct QuotaMetrics {
    used: Family<QuotaLabel, Counter<f64, AtomicU64>>,
    throttled_seconds: Family<QuotaLabel, Counter<f64, AtomicU64>>,
    refusals: Family<QuotaLabel, Counter>,
}

impl QuotaMetrics {
    pub fn register(registry: &mut Registry) -> Self {
        let metrics = Self::default();
        registry.register(
            "pagefork_quota_used",
            "Pages, bytes, operations or milliseconds charged to all tenants",
            metrics.used.clone(),
        );
        registry.register(
            "pagefork_quota_throttled_seconds",
            "Time that requests waited for a quota",
            metrics.throttled_seconds.clone(),
        );
        registry.register(
            "pagefork_quota_refusals",
            "Requests refused because of a quota",
            metrics.refusals.clone(),
        );
        for name in Quota::NAMES {
            metrics.refusals.get_or_create(&[("quota", name)]).inc_by(0);
        }
        Rate::ALL.into_iter().for_each(|rate| metrics.record_delay(rate, Duration::ZERO));
        metrics.record_usage(&UsageCounters::default());
        metrics
    }

    pub fn record_usage(&self, usage: &UsageCounters) {
        for rate in Rate::ALL {
            let amount = usage.used[rate] as f64 / rate.get_units_per_quota_unit() as f64;
            self.used.get_or_create(&[("quota", rate.get_quota_name())]).inc_by(amount);
        }
    }

    pub fn record_delay(&self, rate: Rate, delay: Duration) {
        let label = [("quota", rate.get_quota_name())];
        self.throttled_seconds.get_or_create(&label).inc_by(delay.as_secs_f64());
    }

    pub fn record_refusal(&self, quota_name: &'static str) {
        self.refusals.get_or_create(&[("quota", quota_name)]).inc();
    }
}
