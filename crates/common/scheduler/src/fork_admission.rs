//! Refuses forks while a query node is overloaded, so that the jobs that it has admitted finish. See
//! journal/decisions/overload-admission.md.
//!
//! The input is the *start delay* of each read: the time until it has its snapshot, its memory and a thread.
//! It includes the queues of the query node and of the log, but no query's duration and no wait for a lock. The
//! *pressure* is the queueing part of that delay divided by its target, so above 1 the node is overloaded.
//!
//! Invariants:
//! - No fork is refused while few reads wait, however slow they are, nor because of one stall.
//! - A delay that most tenants do not have limits only the forks of the tenants that have it.
//! - The tenants that fork most are refused first, and no limit falls to zero.

use std::time::Duration;

use pagefork_types::{PartitionId, TenantId};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::adaptive_rate::AdaptiveRate;

const UPDATE_INTERVAL: Duration = Duration::from_millis(50);
/// No read starts during a stall either, so a short absence of samples must not raise a limit.
const IDLE_UPDATE_INTERVAL: Duration = Duration::from_millis(500);
const MIN_STALL_DURATION: Duration = Duration::from_millis(100);
/// The target is this plus the pacing interval and the partition's minimum delay, because a longer path also varies more.
const TARGET_QUEUE_SECONDS: f64 = 0.005;
/// While the node has free cores, its reads wait for the network or the log. Fewer forks would not shorten a wait that
/// only varies, so the target then grows by this times the minimum delay beyond [`LOCAL_PATH_SECONDS`].
const REMOTE_PATH_FACTOR: f64 = 25.0;
/// A shorter path varies little. A queue there is at a saturated thread, and a larger target would only lengthen it.
const LOCAL_PATH_SECONDS: f64 = 0.0005;
/// Bounds that growth, so that a job whose log is overloaded takes a few seconds at most.
const MAX_REMOTE_QUEUE_SECONDS: f64 = 0.05;
/// The pressure exceeds 1 only if on average more reads than this are queued.
const MIN_QUEUE_LENGTH: f64 = 24.0;
/// A minimum delay is forgotten after one to two of these, because a log leader can move.
const MIN_DELAY_WINDOW: Duration = Duration::from_secs(15);
/// Any delay beyond this is queueing, also on a node that has never seen a shorter one.
const MAX_PATH_SECONDS: f64 = 0.1;
/// Well below the capacity of a slow machine with one core, which is about 12 branch jobs a second.
const MIN_NODE_FORKS_PER_SECOND: f64 = 5.0;
pub(crate) const MIN_TENANT_FORKS_PER_SECOND: f64 = 5.0;
/// A tenant's own target is this multiple of the node's, so that a shared queue is left to the node's limit.
const TENANT_TARGET_FACTOR: f64 = 1.5;
/// The time constant with which a tenant's count of admitted forks decays.
const FORK_COUNT_DECAY_SECONDS: f64 = 2.0;
/// The weight of one fork in [`ForkAdmission::typical_fork_count`].
const TYPICAL_COUNT_WEIGHT: f64 = 0.02;
/// The time constant of [`ForkAdmission::load_level`].
const LOAD_LEVEL_SECONDS: f64 = 0.5;
/// Bounds each sample of that level, so that it recovers soon after a stall.
const MAX_LOAD_LEVEL: f64 = 6.0;

/// The start delays of one tenant since the last update.
struct DelaySamples {
    partition_id: PartitionId,
    count: f64,
    sum_seconds: f64,
    min_seconds: f64,
}

#[derive(Clone, Copy, Debug)]
pub struct ReadLoad {
    /// The binary logarithm of one plus the queueing delay divided by its target. A difference between two nodes
    /// is thus a ratio of their delays, also when both wait for a busy log.
    pub level: f64,
    /// Whether a fork may be refused now or soon.
    pub may_refuse_forks: bool,
    /// Without recent reads, the other fields do not show a queue at the log.
    pub has_reads: bool,
}

pub struct ForkAdmission {
    target_queue_seconds: f64,
    /// See [`Self::set_cpu_headroom`].
    cpu_headroom: f64,
    update_time: Instant,
    /// The update after a stall waits until this time, so that its interval includes the stalled reads.
    deferred_update_time: Option<Instant>,
    samples: FxHashMap<TenantId, DelaySamples>,
    window_start: Instant,
    /// Of the current window and the previous one.
    min_delay_seconds: FxHashMap<PartitionId, [f64; 2]>,
    node_rate: AdaptiveRate,
    /// Only of the tenants that have recently exceeded their own target.
    tenant_rates: FxHashMap<TenantId, AdaptiveRate>,
    /// Counted only under pressure.
    fork_counts: FxHashMap<TenantId, f64>,
    /// The mean, over recently admitted forks, of their tenant's entry in `fork_counts`.
    typical_fork_count: f64,
    /// The moving average of [`ReadLoad::level`], for the median tenant or else the most overloaded one.
    load_level: f64,
    /// Whether the last update had a sample.
    had_samples: bool,
}

impl ForkAdmission {
    /// A read may wait for `pacing_interval` on a node that is not overloaded.
    pub fn new(now: Instant, pacing_interval: Duration) -> Self {
        Self {
            target_queue_seconds: TARGET_QUEUE_SECONDS + pacing_interval.as_secs_f64(),
            cpu_headroom: 0.0,
            update_time: now,
            deferred_update_time: None,
            samples: FxHashMap::default(),
            window_start: now,
            min_delay_seconds: FxHashMap::default(),
            node_rate: AdaptiveRate::new(MIN_NODE_FORKS_PER_SECOND, now),
            tenant_rates: FxHashMap::default(),
            fork_counts: FxHashMap::default(),
            typical_fork_count: 1.0,
            load_level: 0.0,
            had_samples: false,
        }
    }

    /// `cpu_headroom` is 0 if the node's cores are saturated, and 1 if they cannot be the cause of a queue.
    pub fn set_cpu_headroom(&mut self, cpu_headroom: f64) {
        self.cpu_headroom = cpu_headroom;
    }

    pub fn record_start_delay(
        &mut self,
        now: Instant,
        tenant_id: TenantId,
        partition_id: PartitionId,
        delay: Duration,
    ) {
        let is_after_stall =
            delay >= MIN_STALL_DURATION && now - self.update_time >= MIN_STALL_DURATION;
        if is_after_stall {
            self.deferred_update_time.get_or_insert(now + UPDATE_INTERVAL);
        }
        self.update_rates(now);
        let seconds = delay.as_secs_f64();
        let empty_samples =
            DelaySamples { partition_id, count: 0.0, sum_seconds: 0.0, min_seconds: seconds };
        let samples = self.samples.entry(tenant_id).or_insert(empty_samples);
        samples.count += 1.0;
        samples.sum_seconds += seconds;
        samples.min_seconds = samples.min_seconds.min(seconds);
    }

    pub fn measure_load(&mut self, now: Instant) -> ReadLoad {
        self.update_rates(now);
        ReadLoad {
            level: self.load_level,
            may_refuse_forks: self.node_rate.has_pressure() || !self.tenant_rates.is_empty(),
            has_reads: self.had_samples || !self.samples.is_empty(),
        }
    }

    /// Returns whether the fork may proceed, and counts it if so.
    pub fn try_admit_fork(&mut self, now: Instant, tenant_id: TenantId) -> bool {
        self.update_rates(now);
        // The more a tenant has forked, the more of the node's tokens it leaves to the others.
        let fork_count = self.fork_counts.get(&tenant_id).copied().unwrap_or(0.0);
        let reserved_share = fork_count / (fork_count + self.typical_fork_count);
        let mut tenant_rate = self.tenant_rates.get_mut(&tenant_id);
        if tenant_rate.as_mut().is_some_and(|rate| !rate.check_arrival(now, 0.0))
            || !self.node_rate.check_arrival(now, reserved_share)
        {
            return false;
        }
        tenant_rate
            .into_iter()
            .chain([&mut self.node_rate])
            .for_each(AdaptiveRate::record_admission);
        if self.node_rate.has_pressure() {
            self.fork_counts.insert(tenant_id, fork_count + 1.0);
            self.typical_fork_count +=
                (fork_count + 1.0 - self.typical_fork_count) * TYPICAL_COUNT_WEIGHT;
        }
        true
    }

    fn update_rates(&mut self, now: Instant) {
        let interval = now.saturating_duration_since(self.update_time);
        if interval < if self.samples.is_empty() { IDLE_UPDATE_INTERVAL } else { UPDATE_INTERVAL } {
            return;
        }
        if self.deferred_update_time.is_some_and(|time| now < time) {
            return;
        }
        (self.update_time, self.deferred_update_time) = (now, None);
        self.had_samples = !self.samples.is_empty();
        let seconds = interval.as_secs_f64();
        // A standing queue must not become part of the minimum. If a longer path is the cause of the pressure
        // instead, the limit falls until this condition holds.
        let read_count = self.samples.values().map(|it| it.sum_seconds).sum::<f64>() / seconds;
        let has_pressure = self.node_rate.has_pressure()
            || self.samples.keys().all(|tenant_id| self.tenant_rates.contains_key(tenant_id));
        if now - self.window_start >= MIN_DELAY_WINDOW
            && (!has_pressure || read_count <= 2.0 * MIN_QUEUE_LENGTH)
        {
            self.window_start = now;
            self.min_delay_seconds.values_mut().for_each(|it| *it = [f64::INFINITY, it[0]]);
        }
        let (mut delay_ratios, mut node_queue_length) = (Vec::new(), 0.0);
        let (mut tenant_pressures, mut max_overloaded_ratio) = (FxHashMap::default(), 0.0);
        for (tenant_id, samples) in self.samples.drain() {
            let minimums =
                self.min_delay_seconds.entry(samples.partition_id).or_insert([f64::INFINITY; 2]);
            minimums[0] = minimums[0].min(samples.min_seconds);
            let min_seconds = minimums[0].min(minimums[1]).min(MAX_PATH_SECONDS);
            let queue_seconds = (samples.sum_seconds / samples.count - min_seconds).max(0.0);
            let remote_seconds = (REMOTE_PATH_FACTOR * (min_seconds - LOCAL_PATH_SECONDS))
                .clamp(0.0, MAX_REMOTE_QUEUE_SECONDS);
            let delay_ratio = queue_seconds
                / (self.target_queue_seconds + min_seconds + self.cpu_headroom * remote_seconds);
            // By Little's law.
            let queue_length = queue_seconds * samples.count / seconds;
            delay_ratios.push(delay_ratio);
            node_queue_length += queue_length;
            let pressure = delay_ratio.min(queue_length / MIN_QUEUE_LENGTH) / TENANT_TARGET_FACTOR;
            if pressure > 1.0 {
                max_overloaded_ratio = delay_ratio.max(max_overloaded_ratio);
            }
            if pressure > 1.0 || self.tenant_rates.contains_key(&tenant_id) {
                let create_rate = || AdaptiveRate::new(MIN_TENANT_FORKS_PER_SECOND, now);
                self.tenant_rates.entry(tenant_id).or_insert_with(create_rate);
                tenant_pressures.insert(tenant_id, pressure);
            }
        }
        // A few slow reads on an idle node are no load.
        let median_ratio = compute_lower_median(&mut delay_ratios).min(node_queue_length);
        // Fair queues give the whole delay of a saturated node to its heaviest tenants. It ends only if the others'
        // forks go elsewhere too.
        let level = (1.0 + median_ratio.max(max_overloaded_ratio)).log2();
        self.load_level +=
            (level.min(MAX_LOAD_LEVEL) - self.load_level) * (seconds / LOAD_LEVEL_SECONDS).min(1.0);
        // A single tenant's delay may come from a queue of its own, so only that tenant's limit reacts to it.
        if delay_ratios.len() == 1 {
            delay_ratios.clear();
        }
        let pressure =
            compute_lower_median(&mut delay_ratios).min(node_queue_length / MIN_QUEUE_LENGTH);
        self.node_rate.update_limit(now, seconds, pressure);
        self.tenant_rates.retain(|tenant_id, rate| {
            rate.update_limit(
                now,
                seconds,
                tenant_pressures.get(tenant_id).copied().unwrap_or(0.0),
            );
            rate.has_pressure()
        });
        let decay_factor = (-seconds / FORK_COUNT_DECAY_SECONDS).exp();
        self.fork_counts.retain(|_, count| {
            *count *= decay_factor;
            *count > 0.1
        });
    }
}

fn compute_lower_median(values: &mut [f64]) -> f64 {
    let Some(last_index) = values.len().checked_sub(1) else { return 0.0 };
    *values.select_nth_unstable_by(last_index / 2, f64::total_cmp).1
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const STEP: Duration = Duration::from_millis(1);
    /// With these two, the capacity is 1,000 jobs a second.
    const READS_PER_STEP: usize = 30;
    const READS_PER_JOB: u32 = 30;

    /// A node with one queue. Each admitted job sends its reads one after another.
    struct NodeModel {
        admission: ForkAdmission,
        now: Instant,
        /// The tenant, the arrival time and the job's remaining reads.
        queue: VecDeque<(TenantId, Instant, u32)>,
        reads_per_step: usize,
    }

    struct Outcome {
        /// By tenant.
        admitted_rates: Vec<f64>,
        refusal_count: u32,
        max_delay: Duration,
    }

    impl NodeModel {
        fn new() -> Self {
            let now = Instant::now();
            let admission = ForkAdmission::new(now, Duration::ZERO);
            Self { admission, now, queue: VecDeque::new(), reads_per_step: READS_PER_STEP }
        }

        fn run_load(&mut self, rates: &[u32], seconds: u32) -> Outcome {
            let mut outcome = Outcome {
                admitted_rates: vec![0.0; rates.len()],
                refusal_count: 0,
                max_delay: Duration::ZERO,
            };
            for step in 0..seconds * 1000 {
                for (index, rate) in rates.iter().enumerate() {
                    let tenant_id = TenantId(index as u64);
                    for _ in rate * step / 1000..rate * (step + 1) / 1000 {
                        if self.admission.try_admit_fork(self.now, tenant_id) {
                            outcome.admitted_rates[index] += 1.0 / f64::from(seconds);
                            self.queue.push_back((tenant_id, self.now, READS_PER_JOB));
                        } else {
                            outcome.refusal_count += 1;
                        }
                    }
                }
                self.now += STEP;
                for _ in 0..self.queue.len().min(self.reads_per_step) {
                    let (tenant_id, arrival_time, read_count) = self.queue.pop_front().unwrap();
                    self.admission.record_start_delay(
                        self.now,
                        tenant_id,
                        tenant_id.get_initial_partition_id(),
                        self.now - arrival_time,
                    );
                    outcome.max_delay = outcome.max_delay.max(self.now - arrival_time);
                    self.queue
                        .extend((read_count > 1).then(|| (tenant_id, self.now, read_count - 1)));
                }
            }
            outcome
        }
    }

    #[test]
    fn keep_goodput_and_delay_level_in_overload() {
        for factor in [2, 3, 10] {
            let mut node = NodeModel::new();
            assert_eq!(node.run_load(&[190; 5], 10).refusal_count, 0);
            node.run_load(&[200 * factor; 5], 15);
            let outcome = node.run_load(&[200 * factor; 5], 300);
            let goodput: f64 = outcome.admitted_rates.iter().sum();
            assert!(goodput > 970.0, "factor={factor} goodput={goodput}");
            assert!(
                outcome.max_delay < STEP * 20,
                "factor={factor} max_delay={:?}",
                outcome.max_delay
            );
            let ReadLoad { level, may_refuse_forks, .. } = node.admission.measure_load(node.now);
            assert!(level > 0.5 && may_refuse_forks, "level={level}");
            node.run_load(&[100; 5], 5);
            assert!(node.admission.measure_load(node.now).level < 0.1);
            assert_eq!(node.run_load(&[190; 5], 10).refusal_count, 0);
        }
    }

    #[test]
    fn refuse_only_the_tenants_above_the_fair_share() {
        let (mut node, rates) = (NodeModel::new(), [5000, 1000, 100, 10, 1]);
        node.run_load(&rates, 15);
        let admitted_rates = node.run_load(&rates, 30).admitted_rates;
        for (rate, expected_rate) in admitted_rates.iter().zip([445.0, 445.0, 100.0, 10.0, 1.0]) {
            assert!((rate / expected_rate - 1.0).abs() < 0.15, "{admitted_rates:?}");
        }
    }

    /// 3,000 reads a second take 3 to 43 ms, however many forks are admitted.
    #[test]
    fn refuse_nothing_because_of_a_varying_network_while_cores_are_free() {
        let count_refusals = |cpu_headroom| {
            let mut now = Instant::now();
            let mut admission = ForkAdmission::new(now, Duration::ZERO);
            admission.set_cpu_headroom(cpu_headroom);
            let is_refused = |&index: &u32| {
                now += STEP / 3;
                let (tenant_id, delay) = (TenantId((index % 7).into()), STEP * (3 + index % 41));
                admission.record_start_delay(now, tenant_id, PartitionId(0), delay);
                index.is_multiple_of(READS_PER_JOB) && !admission.try_admit_fork(now, tenant_id)
            };
            (0..90_000).filter(is_refused).count()
        };
        assert_eq!(count_refusals(1.0), 0);
        assert!(count_refusals(0.0) > 1000);
    }

    #[test]
    fn bound_the_queue_of_an_overloaded_log_while_cores_are_free() {
        let mut node = NodeModel::new();
        node.admission.set_cpu_headroom(1.0);
        node.run_load(&[600; 5], 15);
        let Outcome { admitted_rates, max_delay, .. } = node.run_load(&[600; 5], 60);
        assert!(admitted_rates.iter().sum::<f64>() > 970.0, "{admitted_rates:?}");
        assert!(max_delay < STEP * 60, "max_delay={max_delay:?}");
    }

    #[test]
    fn distinguish_nodes_that_all_exceed_the_target() {
        let measure_level = |delay_ms| {
            let start_time = Instant::now();
            let mut admission = ForkAdmission::new(start_time, Duration::ZERO);
            admission.record_start_delay(start_time, TenantId(0), PartitionId(0), STEP * 5);
            for step in 0..3000 {
                admission.record_start_delay(
                    start_time + STEP * step,
                    TenantId(0),
                    PartitionId(0),
                    STEP * delay_ms,
                );
            }
            admission.measure_load(start_time + STEP * 3000).level
        };
        let levels = [50, 100, 200].map(measure_level);
        assert!(levels.is_sorted_by(|lower, higher| higher - lower > 0.5), "{levels:?}");
    }

    #[test]
    fn admit_bursts_again_after_an_overload() {
        let mut node = NodeModel::new();
        node.run_load(&[3000], 10);
        let is_burst_admitted = |_| {
            node.run_load(&[0], 1);
            (0..100).all(|_| node.admission.try_admit_fork(node.now, TenantId(0)))
        };
        assert!((0..10).any(is_burst_admitted));
    }

    #[test]
    fn refuse_nothing_after_a_stall_below_capacity() {
        let mut node = NodeModel::new();
        for (reads_per_step, seconds) in [(READS_PER_STEP, 5), (0, 1), (READS_PER_STEP, 5)] {
            node.reads_per_step = reads_per_step;
            assert_eq!(node.run_load(&[100; 5], seconds).refusal_count, 0);
        }
    }

    #[test]
    fn limit_only_its_own_forks_if_a_single_tenant_reads() {
        let mut node = NodeModel::new();
        node.run_load(&[3000], 15);
        let Outcome { admitted_rates, max_delay, .. } = node.run_load(&[3000], 300);
        assert!(admitted_rates[0] > 970.0, "{admitted_rates:?}");
        assert!(max_delay < STEP * 30, "max_delay={max_delay:?}");
        assert!((0..100).all(|_| node.admission.try_admit_fork(node.now, TenantId(1))));
    }

    #[test]
    fn refuse_forks_during_repeated_stalls() {
        let mut undetected_cases = Vec::new();
        for reads_per_step in [5, 20] {
            for run_step_count in [30, 45, 60, 90, 150] {
                let mut now = Instant::now();
                let mut admission = ForkAdmission::new(now, Duration::ZERO);
                admission.record_start_delay(now, TenantId(0), PartitionId(0), STEP);
                let mut arrival_times = VecDeque::from([now; 200]);
                for _ in 0..30 {
                    now += STEP * 300;
                    for _ in 0..run_step_count {
                        now += STEP;
                        for _ in 0..reads_per_step {
                            let delay = now - arrival_times.pop_front().unwrap();
                            admission.record_start_delay(now, TenantId(0), PartitionId(0), delay);
                            arrival_times.push_back(now);
                        }
                    }
                }
                if (0..50).all(|_| admission.try_admit_fork(now, TenantId(0))) {
                    undetected_cases.push((reads_per_step, run_step_count));
                }
            }
        }
        assert_eq!(undetected_cases, []);
    }

    #[test]
    fn refuse_nothing_because_of_a_distant_log_or_another_tenant() {
        let mut now = Instant::now();
        let mut admission = ForkAdmission::new(now, Duration::ZERO);
        let [quiet_id, noisy_id, distant_id] = [1, 2, 1 << 32].map(TenantId);
        let mut noisy_refusal_count = 0;
        for _ in 0..20_000 {
            now += STEP;
            for (tenant_id, delay) in
                [(quiet_id, STEP), (noisy_id, STEP * 500), (distant_id, STEP * 80)]
            {
                admission.record_start_delay(
                    now,
                    tenant_id,
                    tenant_id.get_initial_partition_id(),
                    delay,
                );
            }
            assert!(admission.try_admit_fork(now, quiet_id));
            assert!(admission.try_admit_fork(now, distant_id));
            noisy_refusal_count += u32::from(!admission.try_admit_fork(now, noisy_id));
        }
        assert!(noisy_refusal_count > 15_000, "noisy_refusal_count={noisy_refusal_count}");
        let level = admission.measure_load(now).level;
        assert!(level > 5.0, "level={level}");
    }

    #[test]
    #[should_panic(expected = "the quiet tenant was refused")]
    fn expect_failure_two_slow_tenants_limit_the_forks_of_a_third() {
        let mut now = Instant::now();
        let mut admission = ForkAdmission::new(now, Duration::ZERO);
        let [quiet_id, first_id, second_id] = [1, 2, 3].map(TenantId);
        for step in 0..20_000 {
            now += STEP;
            for (tenant_id, delay) in
                [(quiet_id, STEP), (first_id, STEP * 500), (second_id, STEP * 500)]
            {
                let partition_id = tenant_id.get_initial_partition_id();
                admission.record_start_delay(now, tenant_id, partition_id, delay);
            }
            if step % 50 == 0 {
                assert!(admission.try_admit_fork(now, quiet_id), "the quiet tenant was refused");
            }
        }
    }
}
