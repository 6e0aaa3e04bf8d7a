//! Chooses the layers to merge. A merge extends to the newest file layer if the disk has space for that, which keeps the
//! chain lengths recorded in the layers close to exact.

use std::time::Duration;

use pagefork_layers::GarbageEstimate;

use crate::StorageConfig;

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

/// Returns the index from which to merge layers of these sizes, oldest first.
///
/// A layer is merged only with newer layers that together are at least as large, so each byte is
/// rewritten a logarithmic number of times.
pub(crate) fn choose_compaction(sizes: &[u64], config: &StorageConfig) -> Option<usize> {
    let last_index = sizes.len().checked_sub(config.min_merge_layers.max(2))?;
    let index = (0..=last_index).find(|&index| sizes[index] <= sizes[index + 1..].iter().sum());
    index.or((sizes.len() > config.max_layers).then_some(last_index))
}

/// Returns the index from which to merge, if at least `max_garbage_ratio` of the segment is garbage.
/// The layers that stay hold less than that ratio.
pub(crate) fn choose_collection(
    estimates: &[GarbageEstimate],
    max_garbage_ratio: f64,
) -> Option<usize> {
    let compute_excess = |index: usize| {
        let layers = estimates[index..].iter();
        layers
            .map(|layer| layer.garbage_bytes as f64 - max_garbage_ratio * layer.size_bytes as f64)
            .sum::<f64>()
    };
    let best_index = (0..estimates.len())
        .max_by(|&left, &right| compute_excess(left).total_cmp(&compute_excess(right)));
    best_index.filter(|_| compute_excess(0) > 0.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bound_layer_count_and_write_amplification() {
        let config = StorageConfig::default();
        let (mut sizes, mut written_bytes, flush_count) = (Vec::new(), 0, 10_000);
        for _ in 0..flush_count {
            sizes.push(1);
            if let Some(index) = choose_compaction(&sizes, &config) {
                let merged_size = sizes.drain(index..).sum();
                sizes.push(merged_size);
                written_bytes += merged_size;
            }
            assert!(sizes.len() <= config.max_layers, "sizes={sizes:?}");
        }
        assert!(written_bytes < 12 * flush_count, "written_bytes={written_bytes}");
    }

    #[test]
    fn collect_only_the_layers_that_hold_garbage() {
        let choose_index = |layers: &[(u64, u64)]| {
            let estimates: Vec<_> = (layers.iter())
                .map(|&(size_bytes, garbage_bytes)| GarbageEstimate { size_bytes, garbage_bytes })
                .collect();
            choose_collection(&estimates, 0.2)
        };
        assert_eq!(choose_index(&[]), None);
        assert_eq!(choose_index(&[(1000, 0), (100, 100)]), None);
        assert_eq!(choose_index(&[(1000, 10), (400, 400), (100, 0)]), Some(1));
        assert_eq!(choose_index(&[(1000, 500), (400, 400)]), Some(0));
    }
}
