use prometheus_client::{
    metrics::{counter::Counter, histogram::Histogram},
    registry::Registry,
};

/// The bucket bounds include the 1, 5 and 20 ms latency objectives.
const LATENCY_BUCKETS_SECONDS: [f64; 18] = [
    0.0001, 0.0002, 0.0003, 0.0005, 0.00075, 0.001, 0.0015, 0.002, 0.003, 0.005, 0.0075, 0.01,
    0.015, 0.02, 0.05, 0.1, 0.5, 2.0,
];

pub(crate) struct ClientMetrics {
    pub storage_read_seconds: Histogram,
    pub storage_read_pages: Counter,
    pub hedged_reads: Counter,
}

impl ClientMetrics {
    pub fn register(registry: &mut Registry) -> Self {
        let metrics = Self {
            storage_read_seconds: Histogram::new(LATENCY_BUCKETS_SECONDS),
            storage_read_pages: Counter::default(),
            hedged_reads: Counter::default(),
        };
        registry.register(
            "pagefork_storage_read_seconds",
            "Latency of page reads that reach a storage node, retries included",
            metrics.storage_read_seconds.clone(),
        );
        registry.register(
            "pagefork_storage_read_pages",
            "Pages read from storage nodes",
            metrics.storage_read_pages.clone(),
        );
        registry.register(
            "pagefork_hedged_reads",
            "Page reads sent to another replica because one was slow",
            metrics.hedged_reads.clone(),
        );
        metrics
    }
}
