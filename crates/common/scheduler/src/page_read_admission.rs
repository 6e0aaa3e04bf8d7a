//! Refuses the forks of a tenant whose page reads queue at the storage nodes, so that its started jobs finish. See
//! journal/decisions/overload-admission.md.
//!
//! Invariants:
//! - Only the latency of a tenant's own reads limits its forks, whatever causes it. Tenants with warm caches give no
//!   samples, so the readers do not represent the others.
//! - No fork is refused while few reads wait, however slow they are, nor because of one stall.

use std::time::Duration;

use pagefork_types::TenantId;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::{adaptive_rate::AdaptiveRate, fork_admission::MIN_TENANT_FORKS_PER_SECOND};

const UPDATE_INTERVAL: Duration = Duration::from_millis(250);
/// A commit reads several pages with its branch's lock, so above this mean the writers of a busy parent time out.
const TARGET_LATENCY_SECONDS: f64 = 0.05;
/// The pressure exceeds 1 only if on average more of the tenant's reads than this are unanswered.
const MIN_QUEUE_LENGTH: f64 = 4.0;

#[derive(Clone, Copy, Default)]
struct LatencySamples {
    count: f64,
    sum_seconds: f64,
}

pub struct PageReadAdmission {
    update_time: Instant,
    /// Since `update_time`.
    samples: FxHashMap<TenantId, LatencySamples>,
    /// Only of the tenants that have recently exceeded the target.
    tenant_rates: FxHashMap<TenantId, AdaptiveRate>,
}

impl PageReadAdmission {
    pub fn new(now: Instant) -> Self {
        Self { update_time: now, samples: FxHashMap::default(), tenant_rates: FxHashMap::default() }
    }

    pub fn record_latency(&mut self, now: Instant, tenant_id: TenantId, latency: Duration) {
        let samples = self.samples.entry(tenant_id).or_default();
        samples.count += 1.0;
        samples.sum_seconds += latency.as_secs_f64();
        self.update_rates(now);
    }

    /// Returns whether the fork may proceed, and counts it if so.
    pub fn try_admit_fork(&mut self, now: Instant, tenant_id: TenantId) -> bool {
        self.update_rates(now);
        let Some(rate) = self.tenant_rates.get_mut(&tenant_id) else { return true };
        rate.check_arrival(now, 0.0).then(|| rate.record_admission()).is_some()
    }

    fn update_rates(&mut self, now: Instant) {
        let interval = now.saturating_duration_since(self.update_time);
        if interval < UPDATE_INTERVAL {
            return;
        }
        self.update_time = now;
        let seconds = interval.as_secs_f64();
        let compute_pressure = |&LatencySamples { count, sum_seconds }: &LatencySamples| {
            // By Little's law.
            let queue_length = sum_seconds / seconds;
            (sum_seconds / count / TARGET_LATENCY_SECONDS).min(queue_length / MIN_QUEUE_LENGTH)
        };
        for (&tenant_id, _) in self.samples.iter().filter(|it| compute_pressure(it.1) > 1.0) {
            let create_rate = || AdaptiveRate::new(MIN_TENANT_FORKS_PER_SECOND, now);
            self.tenant_rates.entry(tenant_id).or_insert_with(create_rate);
        }
        self.tenant_rates.retain(|tenant_id, rate| {
            let pressure = self.samples.get(tenant_id).map_or(0.0, compute_pressure);
            rate.update_limit(now, seconds, pressure);
            rate.has_pressure()
        });
        self.samples.clear();
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const STEP: Duration = Duration::from_millis(1);
    /// With one read a step, the capacity is 50 jobs a second.
    const READS_PER_JOB: u32 = 20;
    const TENANT_ID: TenantId = TenantId(1);

    /// A storage node with one queue. Each admitted job sends its reads one after another.
    struct StorageModel {
        admission: PageReadAdmission,
        now: Instant,
        /// The send time and the job's remaining reads.
        queue: VecDeque<(Instant, u32)>,
        is_paused: bool,
    }

    impl StorageModel {
        fn new() -> Self {
            let now = Instant::now();
            let admission = PageReadAdmission::new(now);
            Self { admission, now, queue: VecDeque::new(), is_paused: false }
        }

        /// Returns the admitted jobs a second, and the longest read.
        fn run_load(&mut self, rate: u32, seconds: u32) -> (u32, Duration) {
            let (mut admission_count, mut max_latency) = (0, Duration::ZERO);
            for step in 0..seconds * 1000 {
                for _ in rate * step / 1000..rate * (step + 1) / 1000 {
                    if self.admission.try_admit_fork(self.now, TENANT_ID) {
                        admission_count += 1;
                        self.queue.push_back((self.now, READS_PER_JOB));
                    }
                }
                self.now += STEP;
                if !self.is_paused
                    && let Some((send_time, read_count)) = self.queue.pop_front()
                {
                    self.admission.record_latency(self.now, TENANT_ID, self.now - send_time);
                    max_latency = max_latency.max(self.now - send_time);
                    self.queue.extend((read_count > 1).then_some((self.now, read_count - 1)));
                }
            }
            (admission_count / seconds, max_latency)
        }
    }

    #[test]
    fn keep_goodput_and_latency_level_while_storage_is_overloaded() {
        for rate in [60, 150, 500] {
            let mut storage = StorageModel::new();
            storage.run_load(rate, 60);
            let (admitted_rate, max_latency) = storage.run_load(rate, 120);
            assert!(admitted_rate >= 48, "rate={rate} admitted_rate={admitted_rate}");
            assert!(max_latency < STEP * 150, "rate={rate} max_latency={max_latency:?}");
            assert!((0..100).all(|_| storage.admission.try_admit_fork(storage.now, TenantId(2))));
            storage.run_load(10, 10);
            assert!((0..100).all(|_| storage.admission.try_admit_fork(storage.now, TENANT_ID)));
        }
    }

    #[test]
    fn refuse_nothing_after_a_stall_below_capacity() {
        let mut storage = StorageModel::new();
        for (is_paused, seconds) in [(false, 5), (true, 2), (false, 5)] {
            storage.is_paused = is_paused;
            assert_eq!(storage.run_load(25, seconds).0, 25);
        }
    }

    #[test]
    fn refuse_nothing_while_few_reads_are_slow() {
        let mut now = Instant::now();
        let mut admission = PageReadAdmission::new(now);
        for _ in 0..300 {
            now += STEP * 100;
            admission.record_latency(now, TENANT_ID, STEP * 300);
            assert!((0..10).all(|_| admission.try_admit_fork(now, TENANT_ID)));
        }
    }
}
