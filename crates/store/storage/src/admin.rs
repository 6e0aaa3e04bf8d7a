//! Requests for benchmarks, tests and operators.

use std::sync::atomic::Ordering;

pub use pagefork_layers::StoreStatistics;
use pagefork_protocol::{define_request, metrics::Sample};
use serde::{Deserialize, Serialize};

use crate::node::Node;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetStorageStatistics;
define_request!(320, GetStorageStatistics => StorageStatistics);

/// Empties the block cache, so that the next reads come from the disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DropCaches;
define_request!(321, DropCaches => ());

/// Flushes every segment, merges it into one layer under the current retention snapshot, and frees
/// all dead space. Responds when that is durable. Collects nothing if garbage collection is off.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompactEverything;
define_request!(322, CompactEverything => ());

/// Responds when every record applied so far is in layer files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FlushEverything;
define_request!(323, FlushEverything => ());

/// Counters are totals since the node started.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct StorageStatistics {
    pub store: StoreStatistics,
    pub cache_capacity_bytes: u64,
    /// Pages in successful reads.
    pub page_read_count: u64,
    /// The encoded pages of applied records.
    pub ingested_bytes: u64,
    /// Records rejected for lack of memory.
    pub throttled_record_count: u64,
    /// Segments rewritten by a flush, by compaction, and by the sweep.
    pub flush_count: u64,
    pub compaction_count: u64,
    pub collection_count: u64,
    pub sweep_count: u64,
    /// The merges and garbage scans of large segments that are queued or running.
    pub pending_job_count: u64,
    /// The times that bulk work was slowed down because small reads were slow.
    pub congestion_count: u64,
    /// Segments copied from a peer.
    pub repair_count: u64,
    /// Segments with a corrupt block that await repair.
    pub damaged_segment_count: u64,
}

impl Node {
    pub(crate) fn list_samples(&self) -> Vec<Sample> {
        let statistics = self.get_statistics();
        let gauges = [
            ("storage_disk_bytes", "Size of the data files", statistics.store.disk_bytes),
            ("storage_segments", "Segment replicas", statistics.store.segment_count),
            (
                "storage_pending_jobs",
                "Queued or running merges and scans",
                statistics.pending_job_count,
            ),
            (
                "storage_bulk_limit_bytes_per_second",
                "The limit that slow reads have put on bulk work, or 0 if there is none",
                self.scheduler.get_bulk_limit().unwrap_or(0),
            ),
        ];
        let counters = [
            ("storage_served_pages", "Pages in successful reads", statistics.page_read_count),
            ("storage_disk_reads", "Disk reads for pages", statistics.store.disk_read_count),
            ("storage_ingested_bytes", "Page bytes of applied records", statistics.ingested_bytes),
            ("storage_written_bytes", "Bytes written to the disk", statistics.store.written_bytes),
            (
                "storage_bulk_slowdowns",
                "Reductions of the limit on bulk work",
                statistics.congestion_count,
            ),
            ("storage_repairs", "Segments copied from a peer", statistics.repair_count),
        ];
        let gauges = gauges.map(|(name, help, value)| Sample::from_gauge(name, help, value));
        let counters = counters.map(|(name, help, value)| Sample::from_counter(name, help, value));
        gauges.into_iter().chain(counters).collect()
    }

    pub(crate) fn get_statistics(&self) -> StorageStatistics {
        let counters = &self.counters;
        StorageStatistics {
            store: self.store.get_statistics(),
            cache_capacity_bytes: self.config.store.cache_bytes,
            page_read_count: counters.page_read_count.load(Ordering::Relaxed),
            ingested_bytes: counters.ingested_bytes.load(Ordering::Relaxed),
            throttled_record_count: counters.throttled_record_count.load(Ordering::Relaxed),
            flush_count: counters.flush_count.load(Ordering::Relaxed),
            compaction_count: counters.compaction_count.load(Ordering::Relaxed),
            collection_count: counters.collection_count.load(Ordering::Relaxed),
            sweep_count: counters.sweep_count.load(Ordering::Relaxed),
            pending_job_count: self.compaction_queue.count_jobs(),
            congestion_count: self.scheduler.get_congestion_count(),
            repair_count: counters.repair_count.load(Ordering::Relaxed),
            damaged_segment_count: self.repairs.damaged_segments.lock().len() as u64,
        }
    }
}
