//! Decides which replica a read tries first, and when it also tries the next.

mod read_balancer;

use std::time::Duration;

use pagefork_protocol::storage::ReadPages;
use pagefork_types::{NodeId, SegmentKey};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use self::read_balancer::ReadBalancer;

/// The bounds of the delay after which an unanswered read is also sent to the next replica.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(5);
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(100);
const HEDGE_DELAY_PER_PAGE: Duration = Duration::from_micros(100);
/// A response within the delay shortens it by this fraction, and a later one lengthens it by
/// `LATE_RESPONSE_WEIGHT` times as much. The delay so converges to the 97th percentile.
const DELAY_STEP_DIVISOR: u32 = 512;
const LATE_RESPONSE_WEIGHT: u32 = 32;
/// Each read earns one credit, and a hedge costs this many. Without this limit, an overload would
/// make every read slow, and hedging would then triple the load.
const HEDGE_COST: u32 = 20;
const MAX_HEDGE_CREDITS: u32 = 200 * HEDGE_COST;
/// A read that is unanswered for this long is hedged without credits.
pub(crate) const UNPAID_HEDGE_DELAY: Duration = Duration::from_millis(250);
/// The same for a bulk read, while its node keeps answering others. It is waiting for its turn, and a
/// hedge would only add to the overload.
const QUEUED_HEDGE_DELAY: Duration = Duration::from_secs(3);
/// A replica that failed is tried last for this long.
pub(crate) const DEMOTION_DURATION: Duration = Duration::from_millis(250);
/// A node with this many demoted replicas is tried last for every segment. One replica may only be
/// behind, and the other nodes do not cache what this one serves.
const NODE_DEMOTION_COUNT: usize = 3;

pub(crate) struct HedgePolicy {
    hedge_delay: Duration,
    hedge_credits: u32,
    balancer: ReadBalancer,
    nodes: FxHashMap<NodeId, NodeState>,
}

#[derive(Default)]
struct NodeState {
    /// The segments for which the node is tried last, each until a time.
    demotions: Vec<(SegmentKey, Instant)>,
    bulk_response_time: Option<Instant>,
}

impl Default for HedgePolicy {
    fn default() -> Self {
        let nodes = FxHashMap::default();
        Self {
            hedge_delay: MIN_HEDGE_DELAY,
            hedge_credits: MAX_HEDGE_CREDITS,
            balancer: ReadBalancer::default(),
            nodes,
        }
    }
}

impl HedgePolicy {
    /// Orders `replicas`, the demoted ones last. Returns the read's hedge delay, and the replica that should cache it.
    pub fn begin_read(
        &mut self,
        request: &ReadPages,
        replicas: &mut [NodeId],
        now: Instant,
    ) -> (Duration, NodeId) {
        self.hedge_credits = MAX_HEDGE_CREDITS.min(self.hedge_credits + 1);
        let is_demoted = |node_id: &NodeId| {
            self.nodes.get(node_id).is_some_and(|node| {
                let mut demotions = node.demotions.iter().filter(|(_, end_time)| now < *end_time);
                demotions.clone().count() >= NODE_DEMOTION_COUNT
                    || demotions.any(|(segment, _)| *segment == request.segment)
            })
        };
        self.balancer.choose_replica(request, replicas, is_demoted, now);
        let caching_id = replicas[0];
        replicas.sort_by_key(is_demoted);
        (self.get_hedge_delay(request), caching_id)
    }

    /// Returns about the 97th percentile of recent reads, within the bounds of the hedge delay.
    pub fn get_slow_read_latency(&self) -> Duration {
        self.hedge_delay
    }

    fn get_hedge_delay(&self, request: &ReadPages) -> Duration {
        self.hedge_delay + HEDGE_DELAY_PER_PAGE * request.page_numbers.len() as u32
    }

    /// Records the response that ends a read. A paused node ends none, so it does not lengthen the delay.
    pub fn record_response(&mut self, request: &ReadPages, node_id: NodeId, send_time: Instant) {
        let (now, step) = (Instant::now(), self.hedge_delay / DELAY_STEP_DIVISOR);
        self.hedge_delay = match now - send_time > self.get_hedge_delay(request) {
            true => MAX_HEDGE_DELAY.min(self.hedge_delay + step * LATE_RESPONSE_WEIGHT),
            false => MIN_HEDGE_DELAY.max(self.hedge_delay - step),
        };
        // One stall must not move reads to a cold replica.
        self.balancer.record_latency(node_id, (now - send_time).min(self.hedge_delay), now);
        if request.is_bulk() {
            self.nodes.entry(node_id).or_default().bulk_response_time = Some(now);
        }
    }

    /// Replaces the replica's demotion with one that lasts for `duration`.
    pub fn demote_replica(&mut self, node_id: NodeId, segment: SegmentKey, duration: Duration) {
        let (now, demotions) =
            (Instant::now(), &mut self.nodes.entry(node_id).or_default().demotions);
        demotions.retain(|&(other_segment, end_time)| other_segment != segment && now < end_time);
        if !duration.is_zero() && demotions.len() < NODE_DEMOTION_COUNT {
            demotions.push((segment, now + duration));
        }
    }

    /// Returns `false` if the credits are used up.
    pub fn pay_for_hedge(&mut self) -> bool {
        let credits = self.hedge_credits.checked_sub(HEDGE_COST);
        credits.inspect(|&credits| self.hedge_credits = credits).is_some()
    }

    /// Returns whether a bulk read that was sent at `send_time` is probably waiting for its turn.
    pub fn is_queued(&self, node_id: NodeId, send_time: Instant) -> bool {
        let response_time = self.nodes.get(&node_id).and_then(|node| node.bulk_response_time);
        response_time.is_some_and(|time| time.elapsed() < UNPAID_HEDGE_DELAY)
            && send_time.elapsed() < QUEUED_HEDGE_DELAY
    }
}

#[cfg(test)]
mod tests {
    use pagefork_protocol::retention::TimelineLink;
    use pagefork_types::{Lsn, SegmentIndex, TenantId, TimelineId};

    use super::*;

    const REPLICAS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

    fn create_request() -> ReadPages {
        ReadPages {
            segment: SegmentKey { tenant_id: TenantId(1), index: SegmentIndex(0) },
            timeline: TimelineLink { id: TimelineId(1), parent_id: None, fork_lsn: Lsn::ZERO },
            lsn: Lsn(2),
            wait_lsn: Lsn(2),
            page_numbers: vec![0],
            fork_point_pages: Vec::new(),
            is_fallback: false,
        }
    }

    #[tokio::test(start_paused = true)]
    async fn hedge_within_the_credits_at_any_round_trip_time() {
        let (mut policy, request) = (HedgePolicy::default(), create_request());
        for round_trip_ms in [8, 40, 1] {
            let (mut refused_count, mut hedge_delay) = (0, Duration::ZERO);
            for index in 0..5000 {
                let latency = Duration::from_micros(round_trip_ms * (1000 + index * 37 % 500));
                hedge_delay = policy.begin_read(&request, &mut REPLICAS.clone(), Instant::now()).0;
                refused_count += u32::from(latency > hedge_delay && !policy.pay_for_hedge());
                policy.record_response(&request, REPLICAS[0], Instant::now() - latency);
            }
            assert_eq!(refused_count, 0, "round_trip_ms={round_trip_ms}");
            let max_delay = Duration::from_millis((2 * round_trip_ms).max(6));
            assert!(hedge_delay < max_delay, "hedge_delay={hedge_delay:?}");
        }
    }

    /// Returns the reads of each replica among the last 3,000 of 6,000. `compute_micros` returns a replica's latency
    /// from its index and its share of the recent reads.
    async fn count_reads(
        read_interval: Duration,
        compute_micros: impl Fn(usize, f64) -> f64,
    ) -> [u32; 3] {
        let (mut policy, mut read_counts, mut shares) = (HedgePolicy::default(), [0; 3], [0.0; 3]);
        for index in 0..6000 {
            let request = ReadPages { page_numbers: vec![index * 64], ..create_request() };
            let (_, node_id) = policy.begin_read(&request, &mut REPLICAS.clone(), Instant::now());
            let replica_index = node_id.0 as usize - 1;
            shares = shares.map(|share| share * 0.98);
            shares[replica_index] += 0.02;
            let latency = compute_micros(replica_index, shares[replica_index]) / 1e6;
            policy.record_response(
                &request,
                node_id,
                Instant::now() - Duration::from_secs_f64(latency),
            );
            read_counts[replica_index] += u32::from(index >= 3000);
            tokio::time::advance(read_interval).await;
        }
        read_counts
    }

    #[tokio::test(start_paused = true)]
    async fn move_only_frequent_reads_of_a_slow_replica() {
        let count_reads = async |interval_ms, latencies: [f64; 3]| {
            count_reads(Duration::from_millis(interval_ms), |index, _| latencies[index]).await
        };
        assert_eq!(count_reads(2000, [4000.0, 300.0, 300.0]).await, [3000, 0, 0]);
        let read_counts = count_reads(1, [400.0, 200.0, 200.0]).await;
        assert!(read_counts[0] > 2950, "{read_counts:?}");
        let read_counts = count_reads(1, [3000.0; 3]).await;
        assert!(read_counts[0] > 2950, "{read_counts:?}");
        let read_counts = count_reads(1, [4000.0, 300.0, 300.0]).await;
        assert!((150..450).contains(&read_counts[0]), "{read_counts:?}");
        assert!(read_counts[1..].iter().all(|&count| count > 1200), "{read_counts:?}");
    }

    /// Each of many query nodes sends 25 reads a second, and one replica saturates at 45% of all.
    #[tokio::test(start_paused = true)]
    async fn spread_a_segment_that_is_hot_only_on_its_storage_node() {
        let compute_micros = |_, share: f64| 2500.0 + 500.0 / (1.0 - share / 0.45).max(0.01);
        let read_counts = count_reads(Duration::from_millis(40), compute_micros).await;
        assert!(read_counts.iter().all(|count| (750..1350).contains(count)), "{read_counts:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn keep_reads_cacheable_while_another_replica_is_down() {
        let mut policy = HedgePolicy::default();
        policy.demote_replica(REPLICAS[1], create_request().segment, DEMOTION_DURATION);
        for index in 0..500 {
            let request = ReadPages { page_numbers: vec![index * 20], ..create_request() };
            let mut replicas = REPLICAS;
            let (_, caching_id) = policy.begin_read(&request, &mut replicas, Instant::now());
            assert_eq!(replicas[0], caching_id, "index={index}");
            policy.record_response(&request, caching_id, Instant::now() - Duration::from_millis(3));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn demote_a_whole_node_only_for_several_segments() {
        let (mut policy, request) = (HedgePolicy::default(), create_request());
        let choose_replica = |policy: &mut HedgePolicy, delay| {
            let mut replicas = REPLICAS;
            policy.begin_read(&request, &mut replicas, Instant::now() + delay);
            replicas[0]
        };
        let demote_replica = |policy: &mut HedgePolicy, index, duration| {
            let segment = SegmentKey { index: SegmentIndex(index), ..request.segment };
            policy.demote_replica(REPLICAS[0], segment, duration);
        };
        demote_replica(&mut policy, 0, DEMOTION_DURATION);
        assert_eq!(choose_replica(&mut policy, Duration::ZERO), REPLICAS[1]);
        demote_replica(&mut policy, 0, Duration::ZERO);
        for index in 1..=3 {
            assert_eq!(choose_replica(&mut policy, Duration::ZERO), REPLICAS[0]);
            demote_replica(&mut policy, index, DEMOTION_DURATION);
        }
        assert_eq!(choose_replica(&mut policy, Duration::ZERO), REPLICAS[1]);
        assert_eq!(choose_replica(&mut policy, DEMOTION_DURATION), REPLICAS[0]);
    }
}
