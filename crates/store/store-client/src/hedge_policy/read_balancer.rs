//! Moves a part of a hot segment's small reads from its preferred replica to one that responds sooner, because it
//! has less load or is nearer. See journal/decisions/home-nodes.md.

use std::time::Duration;

use pagefork_protocol::storage::ReadPages;
use pagefork_types::{NodeId, SegmentKey, mix_bits};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

/// Read counts are halved after this time, and the latency of a node without a response is forgotten.
const DECAY_INTERVAL: Duration = Duration::from_secs(1);
/// A segment with fewer reads is not worth a second replica's cache.
const MIN_HOT_READ_COUNT: u32 = 50;
/// Adjacent pages share a block, so they move together.
const PAGES_PER_RANGE: u32 = 64;
/// A range moves if the preferred replica's latency is its multiple of another's. A third of the ranges never move,
/// so that the load does not oscillate and that latency stays measured.
const LATENCY_RATIOS: [f32; 6] = [1.5, 2.0, 2.5, 3.0, f32::INFINITY, f32::INFINITY];
/// Added to each latency, because a smaller difference only reflects cache hits.
const LATENCY_OFFSET_SECONDS: f32 = 0.001;
const SAMPLE_WEIGHT: f32 = 1.0 / 64.0;

#[derive(Default)]
pub(super) struct ReadBalancer {
    decay_time: Option<Instant>,
    read_counts: FxHashMap<SegmentKey, u32>,
    /// The moving average in seconds, and the time of its last sample.
    latencies: FxHashMap<NodeId, (f32, Instant)>,
}

impl ReadBalancer {
    /// `replicas` starts with the preferred one. Swaps it with the one that should serve `request`.
    pub fn choose_replica(
        &mut self,
        request: &ReadPages,
        replicas: &mut [NodeId],
        is_demoted: impl Fn(&NodeId) -> bool,
        now: Instant,
    ) {
        let elapsed = now - *self.decay_time.get_or_insert(now);
        if elapsed >= DECAY_INTERVAL {
            self.decay_time = Some(now);
            let interval_count = elapsed.div_duration_f32(DECAY_INTERVAL) as u32;
            self.read_counts.retain(|_, count| {
                *count = count.unbounded_shr(interval_count);
                *count > 0
            });
            self.latencies.retain(|_, (_, time)| now - *time < DECAY_INTERVAL);
        }
        let read_count = self.read_counts.entry(request.segment).or_default();
        *read_count += 1;
        let is_hot = *read_count >= MIN_HOT_READ_COUNT && !request.is_bulk();
        let Some(page_number) = request.page_numbers.first().filter(|_| is_hot) else { return };
        let get_latency = |index: usize| {
            LATENCY_OFFSET_SECONDS + self.latencies.get(&replicas[index]).map_or(0.0, |it| it.0)
        };
        let hash = mix_bits(request.segment.tenant_id.0 ^ u64::from(page_number / PAGES_PER_RANGE));
        let ratio = LATENCY_RATIOS[hash as usize % LATENCY_RATIOS.len()];
        let other_count = replicas.len() - 1;
        let mut indexes =
            (0..other_count).map(|offset| 1 + (offset + (hash >> 48) as usize) % other_count);
        // A failed replica has no recent latency, so it would seem to be the fastest.
        let is_faster = |&index: &usize| {
            get_latency(0) > ratio * get_latency(index) && !is_demoted(&replicas[index])
        };
        if let Some(index) = indexes.find(is_faster) {
            replicas.swap(0, index);
        }
    }

    pub fn record_latency(&mut self, node_id: NodeId, latency: Duration, now: Instant) {
        let seconds = latency.as_secs_f32();
        let (mean_seconds, time) = self.latencies.entry(node_id).or_insert((seconds, now));
        *mean_seconds += (seconds - *mean_seconds) * SAMPLE_WEIGHT;
        *time = now;
    }
}
