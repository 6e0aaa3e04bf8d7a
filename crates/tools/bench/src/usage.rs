//! Cumulative resource use of the server, and of the benchmark's own process.

use std::{collections::BTreeMap, os::unix::fs::MetadataExt, path::PathBuf};

use anyhow::{Context, Result};
use pagefork_launcher::ResourceUsage;
use serde::{Deserialize, Serialize};

use crate::{operation_counts::OperationCounts, stage_counters::StageCounters};

const PAGE_READ_BUCKET_PREFIX: &str = "pagefork_storage_read_seconds_bucket{";

#[derive(Clone, Default)]
pub struct UsageSample {
    /// Empty if the server's processes are not visible.
    pub roles: BTreeMap<&'static str, RoleUsage>,
    pub page_reads: PageReadHistogram,
    pub stages: StageCounters,
    /// `page_reads` and `stages` lack the recent requests of a query node.
    pub has_unreachable_node: bool,
    pub maintenance: Option<MaintenanceCounts>,
}

impl UsageSample {
    pub fn from_role(role: &'static str, usage: RoleUsage) -> Self {
        Self { roles: [(role, usage)].into(), ..Self::default() }
    }
}

/// The sum over the processes of one role.
#[derive(Clone, Copy, Default)]
pub struct RoleUsage {
    pub cpu_seconds: f64,
    pub resident_bytes: u64,
    pub peak_resident_bytes: u64,
    pub disk_read_bytes: u64,
    pub disk_written_bytes: u64,
    /// The space that the files occupy.
    pub disk_bytes: u64,
    pub operations: Option<OperationCounts>,
}

impl RoleUsage {
    pub fn add_process(&mut self, usage: ResourceUsage) {
        self.cpu_seconds += usage.cpu_time.as_secs_f64();
        self.resident_bytes += usage.resident_bytes;
        self.peak_resident_bytes += usage.peak_resident_bytes;
        self.disk_read_bytes += usage.disk_read_bytes;
        self.disk_written_bytes += usage.disk_written_bytes;
    }
}

pub fn read_own_usage() -> Result<RoleUsage> {
    let mut usage = RoleUsage::default();
    usage.add_process(ResourceUsage::read_process(std::process::id())?);
    Ok(usage)
}

/// Returns the allocated size of the files under `directory`. Skips a file that is removed meanwhile.
pub async fn measure_directory_bytes(directory: PathBuf) -> Result<u64> {
    let measure_files = move || {
        let entries = walkdir::WalkDir::new(directory).into_iter().flatten();
        entries.flat_map(|entry| entry.metadata()).map(|metadata| metadata.blocks() * 512).sum()
    };
    Ok(tokio::task::spawn_blocking(measure_files).await?)
}

/// The segments that all storage nodes have rewritten, by cause.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct MaintenanceCounts {
    pub flushes: u64,
    pub compactions: u64,
    pub collections: u64,
}

impl MaintenanceCounts {
    pub fn subtract_counts(self, earlier: Self) -> Self {
        Self {
            flushes: self.flushes - earlier.flushes,
            compactions: self.compactions - earlier.compactions,
            collections: self.collections - earlier.collections,
        }
    }

    pub fn list_idle_tasks(&self) -> Vec<&'static str> {
        let counts = [
            ("flush", self.flushes),
            ("compaction", self.compactions),
            ("garbage collection", self.collections),
        ];
        counts.into_iter().filter(|&(_, count)| count == 0).map(|(task, _)| task).collect()
    }
}

/// The query nodes' histogram of reads that reach a storage node: cumulative counts, by upper bound in
/// nanoseconds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PageReadHistogram(BTreeMap<u64, u64>);

impl PageReadHistogram {
    /// Parses one node's `/metrics` text.
    pub fn parse_metrics(metrics: &str) -> Result<Self> {
        let mut histogram = Self::default();
        let mut buckets = metrics
            .lines()
            .filter_map(|line| line.strip_prefix(PAGE_READ_BUCKET_PREFIX))
            .peekable();
        buckets.peek().context("/metrics has no histogram pagefork_storage_read_seconds")?;
        for bucket in buckets {
            let parse_bucket = || {
                let bound: f64 = bucket.split_once("le=\"")?.1.split_once('"')?.0.parse().ok()?;
                Some((
                    (bound * 1e9).round() as u64,
                    bucket.rsplit_once(' ')?.1.parse::<u64>().ok()?,
                ))
            };
            let (bound, count) =
                parse_bucket().with_context(|| format!("invalid bucket {bucket:?}"))?;
            *histogram.0.entry(bound).or_default() += count;
        }
        Ok(histogram)
    }

    pub fn add_histogram(&mut self, other: Self) {
        for (bound, count) in other.0 {
            *self.0.entry(bound).or_default() += count;
        }
    }

    pub fn subtract_histogram(&self, earlier: &Self) -> Self {
        let subtract_bucket = |(&bound, count): (&u64, &u64)| {
            (bound, count.saturating_sub(earlier.0.get(&bound).copied().unwrap_or(0)))
        };
        Self(self.0.iter().map(subtract_bucket).collect())
    }

    pub fn get_count(&self) -> u64 {
        self.0.values().copied().max().unwrap_or(0)
    }

    pub fn get_p99_bound_ms(&self) -> Option<f64> {
        self.get_quantile_bound(0.99).map(|seconds| seconds * 1000.0)
    }

    /// Returns the upper bound, in seconds, of the bucket that holds `quantile`.
    pub fn get_quantile_bound(&self, quantile: f64) -> Option<f64> {
        let rank = (self.get_count() as f64 * quantile).ceil().max(1.0) as u64;
        self.0.iter().find(|&(_, &count)| count >= rank).map(|(&bound, _)| bound as f64 / 1e9)
    }
}

/// Sums the metrics of each query node since its first sample, although nodes restart and miss samples.
#[derive(Default)]
pub struct QueryNodeTotals {
    /// By the node's URL.
    last_samples: BTreeMap<String, (PageReadHistogram, StageCounters)>,
    pub page_reads: PageReadHistogram,
    pub stages: StageCounters,
}

impl QueryNodeTotals {
    pub fn record_metrics(&mut self, url: &str, metrics: &str) -> Result<()> {
        let reads = PageReadHistogram::parse_metrics(metrics)?;
        let stages = StageCounters::parse_metrics(url, metrics)?;
        let previous = self.last_samples.insert(url.into(), (reads.clone(), stages.clone()));
        let Some(mut previous) = previous else { return Ok(()) };
        if reads.get_count() < previous.0.get_count() || stages.get_count() < previous.1.get_count()
        {
            // The node has restarted.
            previous = Default::default();
        }
        self.page_reads.add_histogram(reads.subtract_histogram(&previous.0));
        self.stages.add_counters(&stages.subtract_counters(&previous.1), 1.0);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn format_metrics(counts: [u64; 3]) -> String {
        let lines = ["0.001", "0.02", "+Inf"].into_iter().zip(counts);
        lines
            .map(|(bound, count)| format!("{PAGE_READ_BUCKET_PREFIX}le=\"{bound}\"}} {count}\n"))
            .collect()
    }

    fn create_histogram(counts: [u64; 3]) -> PageReadHistogram {
        PageReadHistogram::parse_metrics(&format_metrics(counts)).unwrap()
    }

    #[test]
    fn sum_reads_of_nodes_that_restart_or_miss_a_sample() {
        let mut totals = QueryNodeTotals::default();
        for (url, count) in [("a", 100), ("a", 110), ("b", 500), ("a", 3), ("b", 520)] {
            totals.record_metrics(url, &format_metrics([count; 3])).unwrap();
        }
        assert_eq!(totals.page_reads.get_count(), 10 + 3 + 20);
    }

    #[test]
    fn compute_quantile_of_reads_between_two_samples() {
        let earlier = create_histogram([0, 0, 500]);
        let difference = create_histogram([98, 100, 600]).subtract_histogram(&earlier);
        assert_eq!(difference.get_count(), 100);
        assert_eq!(difference.get_quantile_bound(0.5), Some(0.001));
        assert_eq!(difference.get_quantile_bound(0.99), Some(0.02));
        assert_eq!(earlier.subtract_histogram(&earlier).get_quantile_bound(0.99), None);
        assert!(PageReadHistogram::parse_metrics("other 1\n").is_err());
    }
}
