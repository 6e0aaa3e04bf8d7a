//! Moves page ranges from a segment's preferred replica to the others, for as long as its node responds later than
//! theirs, because it has more load or is farther. See journal/decisions/placement-by-delay.md.
//!
//! Each storage node has a *penalty*, which integrates that excess. Each range has a fixed threshold for each other
//! replica, so all query nodes move the same ranges first, and a block is still cached once.

use std::time::Duration;

use pagefork_protocol::storage::ReadPages;
use pagefork_types::{NodeId, mix_bits};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

/// Adjacent pages share a block, so they move together.
const PAGES_PER_RANGE: u32 = 64;
/// The penalty rises above this ratio of the node's latency to that of the other replicas, and falls below it.
const TARGET_LATENCY_RATIO: f32 = 1.3;
const MAX_RATIO_EXCESS: f32 = 2.0;
/// The change of the penalty in a second, for a ratio that is 1 above the target.
const PENALTY_GAIN: f32 = 0.25;
/// A read counts for at most this time, so a node with few reads gets no penalty.
const MAX_READ_INTERVAL: Duration = Duration::from_millis(40);
const PENALTY_DECAY_PER_SECOND: f32 = 0.02;
/// Thresholds are from 0 to 1, so some ranges never move, and the node's latency stays measured.
const MAX_PENALTY: f32 = 0.7;
/// Added to each latency, because a smaller difference only reflects cache hits.
const LATENCY_OFFSET_SECONDS: f32 = 0.001;
const SAMPLE_WEIGHT: f32 = 1.0 / 16.0;
/// A node with an older latency counts as fast, so that some reads measure it again.
const MAX_LATENCY_AGE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct ReadBalancer {
    nodes: FxHashMap<NodeId, NodeDelay>,
}

struct NodeDelay {
    /// The moving average.
    latency_seconds: f32,
    response_time: Instant,
    /// As of `penalty_time`.
    penalty: f32,
    penalty_time: Instant,
}

impl NodeDelay {
    fn get_penalty(&self, now: Instant) -> f32 {
        (self.penalty - (now - self.penalty_time).as_secs_f32() * PENALTY_DECAY_PER_SECOND).max(0.0)
    }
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
        let Some(page_number) = request.page_numbers.first().filter(|_| !request.is_bulk()) else {
            return;
        };
        // A failed replica has no recent latency, so it would seem to be the fastest.
        let others = replicas.iter().enumerate().skip(1).filter(|(_, id)| !is_demoted(id));
        let (latency_sum, other_count) = (others.clone())
            .fold((0.0, 0.0), |(sum, count), (_, id)| {
                (sum + self.get_latency(id, now), count + 1.0)
            });
        if other_count == 0.0 {
            return;
        }
        let ratio = self.get_latency(&replicas[0], now) / (latency_sum / other_count);
        let penalty = self.update_penalty(&replicas[0], ratio, now);
        if penalty == 0.0 {
            return;
        }
        let hash = mix_bits(request.segment.tenant_id.0 ^ u64::from(page_number / PAGES_PER_RANGE));
        let costs = others.map(|(index, id)| {
            let threshold = f32::from(mix_bits(hash ^ u64::from(id.0)) as u16) / 65536.0;
            (index, threshold + self.nodes.get(id).map_or(0.0, |node| node.get_penalty(now)))
        });
        let cheapest = costs.min_by(|left, right| left.1.total_cmp(&right.1));
        if let Some((index, _)) = cheapest.filter(|&(_, cost)| cost < penalty) {
            replicas.swap(0, index);
        }
    }

    fn get_latency(&self, node_id: &NodeId, now: Instant) -> f32 {
        let node = self.nodes.get(node_id).filter(|it| now - it.response_time < MAX_LATENCY_AGE);
        LATENCY_OFFSET_SECONDS + node.map_or(0.0, |node| node.latency_seconds)
    }

    /// Returns the penalty before this read, so that a single read never moves.
    fn update_penalty(&mut self, node_id: &NodeId, latency_ratio: f32, now: Instant) -> f32 {
        let Some(node) = self.nodes.get_mut(node_id) else { return 0.0 };
        let seconds = (now - node.penalty_time).min(MAX_READ_INTERVAL).as_secs_f32();
        let excess = (latency_ratio - TARGET_LATENCY_RATIO).min(MAX_RATIO_EXCESS);
        let penalty = node.get_penalty(now);
        node.penalty = (penalty + PENALTY_GAIN * excess * seconds).clamp(0.0, MAX_PENALTY);
        node.penalty_time = now;
        penalty
    }

    pub fn record_latency(&mut self, node_id: NodeId, latency: Duration, now: Instant) {
        let latency_seconds = latency.as_secs_f32();
        let first_delay =
            NodeDelay { latency_seconds, response_time: now, penalty: 0.0, penalty_time: now };
        let node = self.nodes.entry(node_id).or_insert(first_delay);
        node.latency_seconds += (latency_seconds - node.latency_seconds) * SAMPLE_WEIGHT;
        node.response_time = now;
    }
}
