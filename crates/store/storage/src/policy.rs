//! Chooses the layers to merge. A compaction extends to the newest file layer if the disk has space for that, which keeps the
//! chain lengths recorded in the layers close to exact.

use std::{ops::Range, time::Duration};

use pagefork_layers::GarbageEstimate;

use crate::StorageConfig;

/// Searching a few more layers for one page takes about as long as merging this many bytes.
const MERGED_BYTES_PER_PAGE_READ: u64 = 1024;
const MIN_FLUSH_DELAY: Duration = Duration::from_millis(50);
/// The longest delay stays below the log's `replica_stall_timeout`.
const MAX_FLUSH_DELAY_DOUBLINGS: usize = 5;

/// Returns the least time between two flushes of a segment with `layer_count` layers.
///
/// The log slows a tenant whose records do not become durable. Compaction debt therefore slows its
/// own tenant's writes, until they match the share of compaction that the tenant gets.
pub(crate) fn compute_flush_delay(layer_count: usize, config: &StorageConfig) -> Duration {
    let excess_count = layer_count.checked_sub(config.max_layers + 1);
    excess_count.map_or(Duration::ZERO, |count| {
        MIN_FLUSH_DELAY * (1 << count.min(MAX_FLUSH_DELAY_DOUBLINGS))
    })
}

/// Returns the index from which to merge layers of these sizes, oldest first. `page_read_count` is that of
/// the segment's recent small reads.
///
/// A merge that is cheap, or that those reads pay for, takes a layer with newer ones that together are at least
/// as large. Other layers stay until they exceed `max_layers`, because forks often end before their pages are read again.
pub(crate) fn choose_compaction(
    sizes: &[u64],
    page_read_count: u64,
    config: &StorageConfig,
) -> Option<usize> {
    let indexes = 0..=sizes.len().checked_sub(config.min_merge_layers.max(2))?;
    let sum_sizes = |index: usize| sizes[index..].iter().sum::<u64>();
    let max_bytes = config.cheap_merge_bytes.max(page_read_count * MERGED_BYTES_PER_PAGE_READ);
    let is_profitable = |&index: &usize| (2 * sizes[index]..=max_bytes).contains(&sum_sizes(index));
    // Without the square, the newest layers would be merged again after every few flushes.
    let compute_cost =
        |&index: &usize| sum_sizes(index) / ((sizes.len() - index - 1) as u64).pow(2);
    let find_cheapest = || indexes.clone().min_by_key(compute_cost);
    (indexes.clone().find(is_profitable))
        .or_else(|| find_cheapest().filter(|_| sizes.len() > config.max_layers))
}

/// Returns the layers to merge, if at least `max_garbage_ratio` of the segment is garbage. The layers that stay
/// hold less than that ratio.
///
/// The newest layers stay if the older ones hold deleted forks, which a merge drops without them.
pub(crate) fn choose_collection(
    estimates: &[GarbageEstimate],
    max_garbage_ratio: f64,
) -> Option<Range<usize>> {
    let layer_count = estimates.len();
    let compute_excess = |range: &Range<usize>| {
        let compute_layer_excess = |layer: &GarbageEstimate| {
            let freed_bytes = if range.end == layer_count {
                layer.garbage_bytes
            } else {
                layer.independent_bytes
            };
            freed_bytes as f64 - max_garbage_ratio * layer.size_bytes as f64
        };
        estimates[range.clone()].iter().map(compute_layer_excess).sum::<f64>()
    };
    if compute_excess(&(0..layer_count)) <= 0.0 {
        return None;
    }
    let ranges = (1..=layer_count).flat_map(|end| (0..end).map(move |start| start..end));
    let candidates = ranges.map(|range| (compute_excess(&range), range));
    candidates.max_by(|left, right| left.0.total_cmp(&right.0)).map(|(_, range)| range)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the merged bytes for each flushed byte.
    fn merge_flushes(flush_count: u64, flush_bytes: u64, page_read_count: u64) -> f64 {
        let (config, mut sizes, mut written_bytes) = (StorageConfig::default(), Vec::new(), 0);
        for _ in 0..flush_count {
            sizes.push(flush_bytes);
            if let Some(index) = choose_compaction(&sizes, page_read_count, &config) {
                let merged_size = sizes.drain(index..).sum();
                sizes.push(merged_size);
                written_bytes += merged_size;
            }
            assert!(sizes.len() <= config.max_layers, "sizes={sizes:?}");
        }
        written_bytes as f64 / (flush_count * flush_bytes) as f64
    }

    #[test]
    fn bound_layer_count_and_write_amplification() {
        for flush_bytes in [1, 100 << 10, 64 << 20] {
            let amplification = merge_flushes(10_000, flush_bytes, 0);
            assert!(amplification < 12.0, "amplification={amplification}");
        }
    }

    #[test]
    fn merge_large_layers_early_only_if_they_are_read() {
        assert_eq!(merge_flushes(16, 64 << 20, 1000), 0.0);
        assert!(merge_flushes(100, 64 << 20, 1000) < 1.0);
        assert!(merge_flushes(300, 64 << 20, 1000) < 2.0);
        assert_eq!(merge_flushes(4, 64 << 20, 1_000_000), 1.0);
        assert_eq!(merge_flushes(4, 1 << 20, 0), 1.0);
    }

    #[test]
    fn collect_only_the_layers_that_hold_garbage() {
        let choose_range = |layers: &[(u64, u64, u64)]| {
            let create_estimate = |&(size_bytes, garbage_bytes, independent_bytes)| {
                GarbageEstimate { size_bytes, garbage_bytes, independent_bytes }
            };
            choose_collection(&Vec::from_iter(layers.iter().map(create_estimate)), 0.2)
        };
        assert_eq!(choose_range(&[]), None);
        assert_eq!(choose_range(&[(1000, 0, 0), (100, 100, 0)]), None);
        assert_eq!(choose_range(&[(1000, 10, 0), (400, 400, 0), (100, 0, 0)]), Some(1..3));
        assert_eq!(choose_range(&[(1000, 500, 0), (400, 400, 0)]), Some(0..2));
        assert_eq!(choose_range(&[(1000, 10, 0), (400, 400, 400), (100, 0, 0)]), Some(1..2));
        assert_eq!(choose_range(&[(1000, 500, 100), (400, 0, 0)]), Some(0..2));
    }
}
