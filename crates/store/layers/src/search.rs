//! Searches sorted slices that are not in the CPU's caches.

/// About as many loads as a core keeps in flight.
const PROBES_PER_ROUND: usize = 12;

/// Returns what [`slice::partition_point`] does. The probes of one round do not depend on each other,
/// so their cache misses overlap: 128 items take two memory latencies instead of seven.
pub(crate) fn find_partition_point<T>(items: &[T], is_before: impl Fn(&T) -> bool) -> usize {
    let (mut start, mut end) = (0, items.len());
    while start < end {
        let stride = (end - start).div_ceil(PROBES_PER_ROUND);
        let probes = items[start + stride - 1..end].iter().step_by(stride);
        start += stride * probes.filter(|item| is_before(item)).count();
        end = end.min(start + stride - 1);
    }
    start
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn find_every_partition_point() {
        for length in (0..200).chain([4096]) {
            let items: Vec<_> = (0..length).collect();
            for expected_index in 0..=length {
                let index = find_partition_point(&items, |&item| item < expected_index);
                assert_eq!(index, expected_index, "length={length}");
            }
        }
    }
}
