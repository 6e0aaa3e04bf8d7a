//! Makes this node's lookups and appends leave together, at the times that a busy leader asks for.

use std::time::Duration;

use pagefork_protocol::lookup::SendSchedule;
use pagefork_types::PartitionId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::{self, Instant};

/// Only lookups renew a schedule, and a node may continue with appends alone.
const MAX_SCHEDULE_AGE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct SendSchedules {
    /// With the time of their receipt.
    schedules: Mutex<FxHashMap<PartitionId, (SendSchedule, Instant)>>,
    batch_times: Mutex<FxHashMap<PartitionId, Instant>>,
}

impl SendSchedules {
    /// Returns `false` at once if the partition has no schedule.
    pub async fn wait_for_send_time(&self, partition_id: PartitionId) -> bool {
        let Some((schedule, time)) = self.schedules.lock().get(&partition_id).copied() else {
            return false;
        };
        let age = time.elapsed();
        if age < MAX_SCHEDULE_AGE {
            Box::pin(time::sleep_until(time + age + schedule.get_wait(age))).await;
        }
        age < MAX_SCHEDULE_AGE
    }

    /// Returns the time since the partition's previous batch of lookups.
    pub fn record_batch(&self, partition_id: PartitionId) -> Duration {
        let now = Instant::now();
        now - self.batch_times.lock().insert(partition_id, now).unwrap_or(now)
    }

    pub fn set_schedule(&self, partition_id: PartitionId, schedule: Option<SendSchedule>) {
        let mut schedules = self.schedules.lock();
        match schedule {
            Some(schedule) => schedules.insert(partition_id, (schedule, Instant::now())),
            None => schedules.remove(&partition_id),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn send_at_the_scheduled_times_until_the_schedule_expires() {
        let (schedules, partition_id) = (SendSchedules::default(), PartitionId(1));
        let [delay, interval] = [2, 6].map(Duration::from_millis);
        schedules.set_schedule(partition_id, Some(SendSchedule { delay, interval }));
        let start = Instant::now();
        let send_request = async |arrival_ms| {
            time::sleep(Duration::from_millis(arrival_ms)).await;
            schedules.wait_for_send_time(partition_id).await;
            start.elapsed().as_millis()
        };
        let send_times = futures_util::future::join_all([1, 3, 7, 9, 1001].map(send_request));
        assert_eq!(send_times.await, [2, 8, 8, 14, 1001]);
    }
}
