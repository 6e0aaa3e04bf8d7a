//! Latency histograms and their summaries.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

const MAX_MICROSECONDS: u64 = 3_600_000_000;
const SIGNIFICANT_DIGITS: u8 = 3;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Buckets", into = "Buckets")]
pub struct LatencyHistogram(Histogram<u32>);

/// The microseconds and the count of each bucket that is not empty.
type Buckets = Vec<(u64, u32)>;

impl From<Buckets> for LatencyHistogram {
    fn from(buckets: Buckets) -> Self {
        let mut histogram = Self::default();
        buckets
            .into_iter()
            .for_each(|(value, count)| histogram.0.saturating_record_n(value, count));
        histogram
    }
}

impl From<LatencyHistogram> for Buckets {
    fn from(histogram: LatencyHistogram) -> Self {
        histogram
            .0
            .iter_recorded()
            .map(|it| (it.value_iterated_to(), it.count_at_value()))
            .collect()
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct LatencySummary {
    pub count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

impl Default for LatencyHistogram {
    fn default() -> Self {
        Self(
            Histogram::new_with_max(MAX_MICROSECONDS, SIGNIFICANT_DIGITS)
                .expect("the bounds are valid"),
        )
    }
}

impl LatencyHistogram {
    pub fn record_latency(&mut self, latency: Duration) {
        self.0.saturating_record(latency.as_micros() as u64);
    }

    pub fn add_histogram(&mut self, other: &Self) {
        self.0.add(&other.0).expect("all histograms have the same bounds");
    }

    pub fn get_summary(&self) -> LatencySummary {
        let get_milliseconds = |quantile| self.0.value_at_quantile(quantile) as f64 / 1000.0;
        LatencySummary {
            count: self.0.len(),
            p50_ms: get_milliseconds(0.5),
            p99_ms: get_milliseconds(0.99),
            p999_ms: get_milliseconds(0.999),
            max_ms: get_milliseconds(1.0),
        }
    }
}

pub fn compute_median(values: &[f64]) -> Option<f64> {
    let mut values = values.to_vec();
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied()
}
