//! Bounds the bytes of large records that this node has in flight to one leader, after that has refused one.
//!
//! A leader spends CPU time on each copy that it receives. Without this bound, the copies that it refuses take the time
//! that it needs for the others, and for its heartbeats. See journal/bugs/replication/concurrent-loads-time-out.md.
//!
//! Invariant: no record waits before the first refusal.

use std::{collections::BTreeMap, time::Duration};

use pagefork_types::{StageId, TenantId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::{
    sync::oneshot,
    time::{self, Instant},
};

/// The limit after a refusal.
const MIN_LIMIT_BYTES: usize = 1 << 20;
/// A record that is answered within this time raises the limit by its size.
const MAX_FAST_DURATION: Duration = Duration::from_millis(500);
/// A stage keeps its position in the queue for this many bytes. Stages thus finish one after another, and not all at
/// the end.
const STAGE_QUANTUM_BYTES: usize = 8 << 20;
/// A record that is no chunk precedes the chunks of the stages that have waited for less than this.
const STAGE_DELAY: Duration = Duration::from_secs(60);

/// A record that is large, or that its leader may delay for long.
#[derive(Clone, Copy)]
pub struct LargeRecord {
    pub size_bytes: usize,
    /// Present for a chunk.
    pub stage: Option<(TenantId, StageId)>,
}

/// The second field orders records with equal times.
type QueuePosition = (Instant, u64);

#[derive(Default)]
pub(crate) struct CongestionWindow(Mutex<WindowState>);

#[derive(Default)]
struct WindowState {
    /// `None` before the first refusal.
    limit_bytes: Option<usize>,
    in_flight_bytes: usize,
    response_time: Option<Instant>,
    waiters: BTreeMap<QueuePosition, (usize, oneshot::Sender<()>)>,
    next_sequence_number: u64,
    /// The time of each waiting stage's position, and the bytes that it has queued at that position.
    stages: FxHashMap<(TenantId, StageId), (Instant, usize)>,
}

impl WindowState {
    fn add_waiter(&mut self, record: LargeRecord, sender: oneshot::Sender<()>) -> QueuePosition {
        let now = Instant::now();
        let time = record.stage.map_or(now, |stage| {
            let new_entry = (now + STAGE_DELAY, 0);
            let entry = self.stages.entry(stage).or_insert(new_entry);
            if entry.1 >= STAGE_QUANTUM_BYTES {
                *entry = new_entry;
            }
            entry.1 += record.size_bytes;
            entry.0
        });
        self.next_sequence_number += 1;
        self.waiters.insert((time, self.next_sequence_number), (record.size_bytes, sender));
        (time, self.next_sequence_number)
    }

    fn admit_waiters(&mut self) {
        while self.limit_bytes.is_none_or(|limit| self.in_flight_bytes < limit)
            && let Some((_, (size_bytes, sender))) = self.waiters.pop_first()
        {
            self.in_flight_bytes += size_bytes;
            let _ = sender.send(());
        }
        let oldest_time = self.waiters.first_key_value().map(|(&(time, _), _)| time);
        self.stages.retain(|_, (time, _)| oldest_time.is_some_and(|it| it < *time + STAGE_DELAY));
    }
}

/// A record's position in the queue, and then its share of the window.
pub(crate) struct WindowPermit<'a> {
    window: &'a CongestionWindow,
    position: QueuePosition,
    size_bytes: usize,
    start_time: Instant,
}

impl CongestionWindow {
    /// Returns `None` once the leader has answered no record for `timeout` of the wait.
    pub async fn acquire_permit(
        &self,
        record: LargeRecord,
        timeout: Duration,
    ) -> Option<WindowPermit<'_>> {
        let ((sender, mut receiver), start_time) = (oneshot::channel(), Instant::now());
        let mut permit = {
            let mut state = self.0.lock();
            let position = state.add_waiter(record, sender);
            state.admit_waiters();
            WindowPermit { window: self, position, size_bytes: record.size_bytes, start_time }
        };
        let mut progress_time = start_time;
        while time::timeout_at(progress_time + timeout, &mut receiver).await.is_err() {
            progress_time = self.0.lock().response_time.filter(|&time| time > progress_time)?;
        }
        permit.start_time = Instant::now();
        Some(permit)
    }
}

impl WindowPermit<'_> {
    /// The leader has accepted the record, or refused it for a cause other than its load.
    pub fn record_response(self, is_applied: bool) {
        let mut state = self.window.0.lock();
        state.response_time = Some(Instant::now());
        // The leader delays a record before it refuses it for its tenant's backlog.
        if !is_applied || self.start_time.elapsed() <= MAX_FAST_DURATION {
            state.limit_bytes = state.limit_bytes.map(|it| it.saturating_add(self.size_bytes));
        }
    }

    pub fn record_refusal(self) {
        self.window.0.lock().limit_bytes = Some(MIN_LIMIT_BYTES);
    }
}

impl Drop for WindowPermit<'_> {
    fn drop(&mut self) {
        let mut state = self.window.0.lock();
        if state.waiters.remove(&self.position).is_none() {
            state.in_flight_bytes -= self.size_bytes;
        }
        state.admit_waiters();
    }
}

#[cfg(test)]
mod tests {
    use futures_util::{FutureExt, StreamExt, stream::FuturesUnordered};

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(10);

    fn create_record(stage_id: Option<u64>) -> LargeRecord {
        let stage = stage_id.map(|id| (TenantId(1), StageId(id)));
        LargeRecord { size_bytes: MIN_LIMIT_BYTES, stage }
    }

    fn count_free_permits(window: &CongestionWindow) -> usize {
        let acquire = |_| window.acquire_permit(create_record(None), TIMEOUT).now_or_never()?;
        Vec::from_iter((0..100).map_while(acquire)).len()
    }

    #[tokio::test(start_paused = true)]
    async fn limit_records_from_a_refusal_until_responses_are_fast() {
        let window = CongestionWindow::default();
        let acquire = async || window.acquire_permit(create_record(None), TIMEOUT).await.unwrap();
        assert_eq!(count_free_permits(&window), 100);
        acquire().await.record_refusal();
        let permit = acquire().await;
        time::sleep(2 * MAX_FAST_DURATION).await;
        permit.record_response(true);
        assert_eq!(count_free_permits(&window), 1);
        acquire().await.record_response(true);
        assert_eq!(count_free_permits(&window), 2);
    }

    #[tokio::test(start_paused = true)]
    async fn send_one_stage_after_another_and_wait_only_while_the_leader_responds() {
        let window = CongestionWindow::default();
        let acquire = |stage_id| window.acquire_permit(create_record(stage_id), TIMEOUT);
        acquire(None).await.unwrap().record_refusal();
        let stage_ids = [Some(1), Some(2)].repeat(10).into_iter().chain([None]);
        let sends = stage_ids.zip(0..).map(async |(stage_id, delay_ms)| {
            time::sleep(Duration::from_millis(delay_ms)).await;
            let permit = acquire(stage_id).await.unwrap();
            time::sleep(TIMEOUT / 5).await;
            permit.record_response(true);
            stage_id.unwrap_or(0)
        });
        let order: Vec<_> = FuturesUnordered::from_iter(sends).collect().await;
        assert_eq!(order, [&[1, 0][..], &[2; 8], &[1; 8], &[2, 2, 1]].concat());

        let _unanswered_permit = acquire(None).await;
        assert!(acquire(None).await.is_none());
    }
}
