//! Limits concurrent starts, and orders the waiting ones fairly between tenants. It also refuses forks
//! while instances start more slowly than they are requested, so that the admitted jobs finish.
//!
//! Invariants:
//! - A start counts in the backlog from its request until the server is ready or the start has failed.
//! - Forks that nobody connects to cause no overload.
//! - The starts of one tenant cause no refusal for a tenant that has none.

use std::{collections::VecDeque, time::Duration};

use pagefork_scheduler::{FairSemaphore, Isolation, PermitRequest, Priority, SemaphoreConfig};
use pagefork_types::{Result, TenantId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::{
    sync::oneshot,
    time::{self, Instant},
};

/// A start also waits for the log and for storage nodes.
const STARTS_PER_CORE: u64 = 2;
/// Starts that replay much WAL, are throttled or wait for a failed node must not block all others.
const MAX_PERMIT_DURATION: Duration = Duration::from_millis(500);
/// A tenant that is at most this many starts ahead of its share can use the reserved permits.
const MAX_LIGHT_START_COUNT: u64 = 2;

/// The backlog is never saturated with less than one start for each core, or than this many.
const MIN_BACKLOG_LIMIT: u64 = 4;
/// Beyond that, it is saturated with the starts that the node finishes in this time. While it has free cores, its
/// starts wait for storage nodes and the log, and more of them at once complete more.
const MAX_BACKLOG_SECONDS: f64 = 0.25;
const MAX_BACKLOG_SECONDS_WITH_FREE_CORES: f64 = 1.0;
/// The time constant of the rate at which starts finish.
const FINISH_RATE_SECONDS: f64 = 1.0;
/// This many starts for each core mostly wait for other nodes, so they are no load.
const WAITING_STARTS_PER_CORE: f64 = 0.5;
/// A tenant's forks are refused while it has [`MIN_BACKLOG_LIMIT`] starts that are older than this.
const MAX_START_AGE: Duration = Duration::from_secs(1);
/// For placement, an admitted fork counts as a start for only this long, because most clients log in at once.
const PROMPT_LOGIN_DELAY: Duration = Duration::from_millis(200);
/// A burst that saturates the backlog for less than this causes no refusal, unless it exceeds the next limit.
const MAX_BURST_DURATION: Duration = Duration::from_secs(1);
/// The jobs of this many starts need about a second of CPU time.
const MAX_BURST_STARTS_PER_CORE: u64 = 4;
/// Refusals shorten the backlog. For this long after one, a saturation does not count as a new burst.
const OVERLOAD_DURATION: Duration = Duration::from_secs(4);
/// An admitted fork counts as a start for this long, unless its tenant requests one.
const LOGIN_DELAY: Duration = Duration::from_secs(2);

pub struct StartQueue {
    semaphore: FairSemaphore,
    core_count: u64,
    backlog: Mutex<Backlog>,
}

#[derive(Default)]
struct Backlog {
    /// The waiting and the running starts.
    start_count: u64,
    /// The latest forks whose starts are expected, oldest first.
    admitted_forks: VecDeque<(TenantId, Instant)>,
    /// When each of those was requested, oldest first.
    start_times: FxHashMap<TenantId, Vec<Instant>>,
    /// As of the last fork.
    limit: u64,
    /// Starts a second, and the time at which the rate had that value.
    finish_rate: Option<(f64, Instant)>,
    /// Since when `start_count` has been at least `limit`.
    saturation_time: Option<Instant>,
    /// The last refusal during a saturation.
    refusal_time: Option<Instant>,
    /// The tenant that had all starts when a fork last found the backlog saturated.
    only_tenant_id: Option<TenantId>,
}

impl Backlog {
    fn get_finish_rate(&self) -> f64 {
        self.finish_rate.map_or(0.0, |(rate, time)| {
            rate * (-time.elapsed().as_secs_f64() / FINISH_RATE_SECONDS).exp()
        })
    }

    fn update_saturation(&mut self) {
        self.saturation_time = (self.start_count >= self.limit)
            .then(|| self.saturation_time.unwrap_or_else(Instant::now));
    }

    fn is_overloaded(&self, max_burst_count: u64) -> bool {
        let is_large = self.start_count + self.admitted_forks.len() as u64 > max_burst_count;
        self.saturation_time.is_some_and(|time| is_large || time.elapsed() >= MAX_BURST_DURATION)
            || self.refusal_time.is_some_and(|time| time.elapsed() < OVERLOAD_DURATION)
    }

    /// Returns how many starts would precede the tenant's next one if the tenants took turns.
    fn count_preceding_starts(&self, id: TenantId) -> u64 {
        let counts = self.start_times.iter().map(|(id, times)| (*id, times.len() as u64));
        let mut counts = FxHashMap::from_iter(counts);
        for (tenant_id, _) in &self.admitted_forks {
            *counts.entry(*tenant_id).or_default() += 1;
        }
        let round_count = counts.get(&id).unwrap_or(&0) + 1;
        counts.values().map(|&count| count.min(round_count)).sum()
    }

    /// The starts of one tenant can be slow while the others' are not, as when its storage nodes lag.
    fn has_late_starts(&self, id: TenantId) -> bool {
        let time = self.start_times.get(&id).and_then(|it| it.get(MIN_BACKLOG_LIMIT as usize - 1));
        time.is_some_and(|time| time.elapsed() > MAX_START_AGE)
    }

    fn remove_old_forks(&mut self, max_count: u64) {
        while let Some((_, time)) = self.admitted_forks.front()
            && (time.elapsed() >= LOGIN_DELAY || self.admitted_forks.len() as u64 > max_count)
        {
            self.admitted_forks.pop_front();
        }
    }
}

struct BacklogEntry<'a>(&'a StartQueue, TenantId, Instant);

impl Drop for BacklogEntry<'_> {
    fn drop(&mut self) {
        let backlog = &mut *self.0.backlog.lock();
        let times = backlog.start_times.get_mut(&self.1).expect("the start is in the backlog");
        times.remove(times.partition_point(|&time| time < self.2));
        if times.is_empty() {
            backlog.start_times.remove(&self.1);
        }
        backlog.start_count -= 1;
        backlog.update_saturation();
    }
}

/// Counts in the backlog until it is dropped. It delays other starts for at most [`MAX_PERMIT_DURATION`].
pub struct StartPermit<'a> {
    entry: BacklogEntry<'a>,
    _sender: oneshot::Sender<()>,
}

/// A start that is abandoned in the queue does not count as finished.
impl Drop for StartPermit<'_> {
    fn drop(&mut self) {
        let backlog = &mut *self.entry.0.backlog.lock();
        let rate = backlog.get_finish_rate() + 1.0 / FINISH_RATE_SECONDS;
        backlog.finish_rate = Some((rate, Instant::now()));
    }
}

impl StartQueue {
    pub fn new(isolation: Isolation, core_count: u64, max_instance_count: usize) -> Self {
        let semaphore = FairSemaphore::new(SemaphoreConfig {
            reserved_permit_count: core_count,
            max_light_cost: MAX_LIGHT_START_COUNT,
            ..SemaphoreConfig::new(isolation, STARTS_PER_CORE * core_count, max_instance_count)
        });
        let backlog = Backlog { limit: core_count.max(MIN_BACKLOG_LIMIT), ..Backlog::default() };
        Self { semaphore, core_count, backlog: backlog.into() }
    }

    fn get_max_burst_count(&self) -> u64 {
        MAX_BURST_STARTS_PER_CORE * self.core_count
    }

    pub fn may_refuse_forks(&self) -> bool {
        self.backlog.lock().is_overloaded(self.get_max_burst_count())
    }

    pub fn try_admit_fork(&self, id: TenantId, has_free_cores: bool) -> bool {
        let (mut backlog, max_burst_count) = (self.backlog.lock(), self.get_max_burst_count());
        backlog.remove_old_forks(max_burst_count);
        let seconds =
            if has_free_cores { MAX_BACKLOG_SECONDS_WITH_FREE_CORES } else { MAX_BACKLOG_SECONDS };
        backlog.limit = ((backlog.get_finish_rate() * seconds) as u64)
            .max(self.core_count)
            .max(MIN_BACKLOG_LIMIT);
        backlog.update_saturation();
        if backlog.saturation_time.is_some() {
            let times = &backlog.start_times;
            backlog.only_tenant_id = times.keys().next().copied().filter(|_| times.len() == 1);
        }
        if backlog.has_late_starts(id) {
            return false;
        }
        if backlog.is_overloaded(max_burst_count)
            && backlog.only_tenant_id.is_none_or(|only_id| only_id == id)
            && backlog.count_preceding_starts(id) >= backlog.limit
        {
            if backlog.saturation_time.is_some() {
                backlog.refusal_time = Some(Instant::now());
            }
            return false;
        }
        backlog.admitted_forks.push_back((id, Instant::now()));
        true
    }

    /// Returns the unfinished and the expected starts for each core, beyond [`WAITING_STARTS_PER_CORE`].
    pub fn measure_load(&self) -> f64 {
        let backlog = self.backlog.lock();
        let forks = backlog.admitted_forks.iter().rev();
        let fork_count = forks.take_while(|(_, time)| time.elapsed() < PROMPT_LOGIN_DELAY).count();
        let count = backlog.start_count as f64 + fork_count as f64;
        (count / self.core_count as f64 - WAITING_STARTS_PER_CORE).max(0.0)
    }

    fn add_to_backlog(&self, id: TenantId) -> BacklogEntry<'_> {
        let mut backlog = self.backlog.lock();
        if let Some(index) = backlog.admitted_forks.iter().position(|fork| fork.0 == id) {
            backlog.admitted_forks.remove(index);
        }
        let now = Instant::now();
        backlog.start_times.entry(id).or_default().push(now);
        backlog.start_count += 1;
        backlog.update_saturation();
        BacklogEntry(self, id, now)
    }

    pub async fn acquire_permit(
        &self,
        id: TenantId,
        priority: Priority,
    ) -> Result<StartPermit<'_>> {
        let entry = self.add_to_backlog(id);
        let permit = self.semaphore.acquire_permit(PermitRequest::new(id, priority, 1)).await?;
        let (sender, receiver) = oneshot::channel();
        tokio::spawn(async move {
            let _ = time::timeout(MAX_PERMIT_DURATION, receiver).await;
            drop(permit);
        });
        Ok(StartPermit { entry, _sender: sender })
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::try_join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn refuse_only_the_tenants_whose_starts_are_unfinished() {
        let queue = StartQueue::new(Isolation::Enabled, 2, 1000);
        let starts = (0..40).map(|index| queue.acquire_permit(TenantId(index % 2), Priority::Low));
        // No start waits for a permit any more.
        let permits = try_join_all(starts).await.unwrap();
        let list_admissions = || [0, 1, 2].map(|id| queue.try_admit_fork(TenantId(id), false));
        assert_eq!(list_admissions(), [false, false, true]);
        drop(permits);
        assert_eq!(list_admissions(), [true; 3]);
    }

    #[tokio::test(start_paused = true)]
    async fn admit_a_small_burst_unless_it_follows_a_refusal() {
        let queue = StartQueue::new(Isolation::Enabled, 16, 1000);
        let add_starts = || Vec::from_iter((0..20).map(|id| queue.add_to_backlog(TenantId(id))));
        let try_admit_fork = || queue.try_admit_fork(TenantId(99), false);
        let starts = add_starts();
        assert!(try_admit_fork());
        time::advance(MAX_BURST_DURATION).await;
        assert!(!try_admit_fork());
        drop(starts);
        assert!(try_admit_fork() && queue.may_refuse_forks());

        let starts = add_starts();
        assert!(!try_admit_fork());
        drop(starts);
        time::advance(OVERLOAD_DURATION).await;
        let _starts = add_starts();
        assert!(try_admit_fork() && !queue.may_refuse_forks());
        let _large_burst = [(); 3].map(|()| add_starts());
        assert!(!try_admit_fork());
    }

    #[tokio::test(start_paused = true)]
    async fn count_admitted_forks_only_during_an_overload() {
        let queue = StartQueue::new(Isolation::Enabled, 4, 1000);
        let count_admissions =
            || (0..100).filter(|_| queue.try_admit_fork(TenantId(1), false)).count();
        assert_eq!(count_admissions(), 100);
        let starts = [2; 4].map(|id| queue.add_to_backlog(TenantId(id)));
        assert!(!queue.try_admit_fork(TenantId(2), false));
        assert_eq!(count_admissions(), 100);
        let starts = (starts, queue.add_to_backlog(TenantId(3)));
        assert_eq!(count_admissions(), 0);
        drop(starts);
        time::advance(LOGIN_DELAY).await;
        assert_eq!(count_admissions(), 4);
        time::advance(OVERLOAD_DURATION - LOGIN_DELAY).await;
        assert_eq!(count_admissions(), 100);
    }

    #[tokio::test(start_paused = true)]
    async fn admit_forks_while_many_starts_wait_only_for_other_nodes() {
        let queue = StartQueue::new(Isolation::Enabled, 8, 1000);
        // 40 starts a second, each of which takes 400 ms.
        let mut permits = VecDeque::new();
        for id in (0..200).map(TenantId) {
            assert!(queue.try_admit_fork(id, true), "id={id:?}");
            permits.push_back(queue.acquire_permit(id, Priority::Low).await.unwrap());
            time::advance(Duration::from_millis(25)).await;
            permits.drain(..permits.len().saturating_sub(15));
        }
        assert!(queue.try_admit_fork(TenantId(200), false));
        time::advance(MAX_BURST_DURATION).await;
        assert!(!queue.try_admit_fork(TenantId(201), false));
    }

    #[tokio::test(start_paused = true)]
    async fn refuse_a_tenant_whose_starts_are_late_on_an_idle_node() {
        let queue = StartQueue::new(Isolation::Enabled, 32, 1000);
        let list_admissions = || [1, 2].map(|id| queue.try_admit_fork(TenantId(id), true));
        let mut starts = Vec::from([1, 1, 1, 1, 2].map(|id| queue.add_to_backlog(TenantId(id))));
        assert_eq!(list_admissions(), [true, true]);
        time::advance(2 * MAX_START_AGE).await;
        assert_eq!(list_admissions(), [false, true]);
        starts[0] = queue.add_to_backlog(TenantId(1));
        assert_eq!(list_admissions(), [true, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn admit_light_tenant_while_slow_starts_queue() {
        let (queue, start_time) = (StartQueue::new(Isolation::Enabled, 2, 1000), Instant::now());
        let acquire_permit = |id| queue.acquire_permit(TenantId(id), Priority::Low);
        let start_heavy_tenant = async {
            let _permits = try_join_all((0..20).map(|_| acquire_permit(1))).await.unwrap();
            start_time.elapsed()
        };
        let start_light_tenant = async {
            time::sleep(MAX_PERMIT_DURATION / 2).await;
            // The queue has four shared and two reserved permits.
            assert!(queue.semaphore.get_waiter_count() >= 14);
            let _permit = acquire_permit(2).await.unwrap();
            start_time.elapsed()
        };
        let (heavy_duration, light_duration) = tokio::join!(start_heavy_tenant, start_light_tenant);
        assert!(heavy_duration >= 3 * MAX_PERMIT_DURATION, "{heavy_duration:?}");
        assert_eq!(light_duration, MAX_PERMIT_DURATION / 2);
    }
}
