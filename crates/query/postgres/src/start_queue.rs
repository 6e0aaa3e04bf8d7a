//! Limits concurrent starts, and orders the waiting ones fairly between tenants.

use std::time::Duration;

use pagefork_scheduler::{FairSemaphore, Isolation, PermitRequest, Priority, SemaphoreConfig};
use pagefork_types::{Result, TenantId};
use tokio::{sync::oneshot, time};

/// A start also waits for the log and for storage nodes.
const STARTS_PER_CORE: u64 = 2;
/// Starts that replay much WAL, are throttled or wait for a failed node must not block all others.
const MAX_PERMIT_DURATION: Duration = Duration::from_millis(500);
/// A tenant that is at most this many starts ahead of its share can use the reserved permits.
const MAX_LIGHT_START_COUNT: u64 = 2;

pub struct StartQueue(FairSemaphore);

/// Counts as a running start until it is dropped, or for [`MAX_PERMIT_DURATION`].
pub struct StartPermit {
    _sender: oneshot::Sender<()>,
}

impl StartQueue {
    pub fn new(isolation: Isolation, core_count: u64, max_instance_count: usize) -> Self {
        Self(FairSemaphore::new(SemaphoreConfig {
            reserved_permit_count: core_count,
            max_light_cost: MAX_LIGHT_START_COUNT,
            ..SemaphoreConfig::new(isolation, STARTS_PER_CORE * core_count, max_instance_count)
        }))
    }

    pub fn count_waiting_starts(&self) -> usize {
        self.0.get_waiter_count()
    }

    pub async fn acquire_permit(&self, id: TenantId, priority: Priority) -> Result<StartPermit> {
        let permit = self.0.acquire_permit(PermitRequest::new(id, priority, 1)).await?;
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
    use tokio::time::Instant;

    use super::*;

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
