//! Limits concurrent starts, and orders the waiting ones fairly between tenants.

use std::{collections::BTreeSet, time::Duration};

use pagefork_scheduler::{FairSemaphore, Isolation, PermitRequest, Priority, SemaphoreConfig};
use pagefork_types::{Result, TenantId};
use parking_lot::Mutex;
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

/// With more waiting starts than this, the node refuses the forks of each tenant whose oldest start has
/// waited for [`MAX_QUEUE_DELAY`]. Otherwise the queue would grow until every client times out.
const MAX_WAITING_STARTS_PER_CORE: u64 = 4;
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(1);

pub struct StartQueue {
    semaphore: FairSemaphore,
    core_count: u64,
    /// Each waiting start, with its arrival time and a distinguishing number.
    waiters: Mutex<BTreeSet<(TenantId, Instant, u64)>>,
}

struct Waiter<'a>(&'a StartQueue, (TenantId, Instant, u64));

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.waiters.lock().remove(&self.1);
    }
}

/// Counts as a running start until it is dropped, or for [`MAX_PERMIT_DURATION`].
pub struct StartPermit {
    _sender: oneshot::Sender<()>,
}

impl StartQueue {
    pub fn new(isolation: Isolation, core_count: u64, max_instance_count: usize) -> Self {
        let semaphore = FairSemaphore::new(SemaphoreConfig {
            reserved_permit_count: core_count,
            max_light_cost: MAX_LIGHT_START_COUNT,
            ..SemaphoreConfig::new(isolation, STARTS_PER_CORE * core_count, max_instance_count)
        });
        Self { semaphore, core_count, waiters: Mutex::default() }
    }

    pub fn is_overloaded_for(&self, id: TenantId) -> bool {
        let waiters = self.waiters.lock();
        waiters.len() as u64 > MAX_WAITING_STARTS_PER_CORE * self.core_count
            && (waiters.iter().find(|waiter| waiter.0 == id))
                .is_some_and(|(_, time, _)| time.elapsed() >= MAX_QUEUE_DELAY)
    }

    pub fn count_waiting_starts(&self) -> usize {
        self.semaphore.get_waiter_count()
    }

    pub async fn acquire_permit(&self, id: TenantId, priority: Priority) -> Result<StartPermit> {
        let waiter = Waiter(self, (id, Instant::now(), rand::random()));
        self.waiters.lock().insert(waiter.1);
        let permit = self.semaphore.acquire_permit(PermitRequest::new(id, priority, 1)).await?;
        let (sender, receiver) = oneshot::channel();
        tokio::spawn(async move {
            let _ = time::timeout(MAX_PERMIT_DURATION, receiver).await;
            drop(permit);
        });
        Ok(StartPermit { _sender: sender })
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::try_join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn report_an_overload_only_to_the_tenant_that_waits() {
        let queue = StartQueue::new(Isolation::Enabled, 2, 1000);
        let starts =
            try_join_all((0..40).map(|_| queue.acquire_permit(TenantId(1), Priority::Low)));
        let list_overloads = || [1, 2].map(|id| queue.is_overloaded_for(TenantId(id)));
        let check_queue = async {
            for expected_overloads in [[false, false], [true, false]] {
                time::sleep(MAX_QUEUE_DELAY * 3 / 4).await;
                assert_eq!(list_overloads(), expected_overloads);
            }
        };
        tokio::join!(starts, check_queue).0.unwrap();
        assert_eq!(list_overloads(), [false, false]);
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
            assert!(queue.count_waiting_starts() >= 14);
            let _permit = acquire_permit(2).await.unwrap();
            start_time.elapsed()
        };
        let (heavy_duration, light_duration) = tokio::join!(start_heavy_tenant, start_light_tenant);
        assert!(heavy_duration >= 3 * MAX_PERMIT_DURATION, "{heavy_duration:?}");
        assert_eq!(light_duration, MAX_PERMIT_DURATION / 2);
    }
}
