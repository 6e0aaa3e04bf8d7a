//! Decides when a partition's queued requests are sent. It performs no I/O.

use std::time::Duration;

use pagefork_protocol::batch::BatchSchedule;
use tokio::time::Instant;

/// Bounds the time for which a batch holds the leader's catalog.
pub(crate) const MAX_LOOKUPS_PER_BATCH: usize = 256;
/// This many records share the cost of a message well enough to wait for no others.
pub(crate) const MAX_APPENDS_PER_BATCH: usize = 16;
/// Reads wait for the previous batch, whose leader may have failed, at most this long for each unanswered
/// batch. An overloaded leader therefore gets fewer and larger batches.
const DELAY_PER_PENDING_BATCH: Duration = Duration::from_millis(5);
const MAX_READ_DELAY: Duration = Duration::from_millis(40);
/// With this many unanswered records, further ones wait for a batch of reads or for the timer's next tick, which is 1 ms.
const MIN_BUSY_APPEND_COUNT: usize = 3;
/// A schedule ends unless a response repeats it within this time.
const SCHEDULE_LIFETIME: Duration = Duration::from_millis(250);
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Default)]
pub(crate) struct QueueLengths {
    pub append_count: usize,
    pub lookup_count: usize,
    pub check_count: usize,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Action {
    /// Send all queued records, and the reads if `includes_reads`.
    Send { includes_reads: bool },
    /// Wait for a request, a response, or this deadline.
    Wait(Option<Instant>),
}

pub(crate) struct BatchTiming {
    pub pending_append_count: usize,
    pub pending_read_batch_count: u32,
    last_send_time: Instant,
    last_read_send_time: Instant,
    /// The leader's interval or this node's, and one of its instants.
    schedule: Option<(Duration, Instant)>,
    /// The end of the queued requests' wait for the next interval.
    interval_end_time: Option<Instant>,
    has_interval_ended: bool,
}

impl BatchTiming {
    pub fn new(now: Instant) -> Self {
        Self {
            pending_append_count: 0,
            pending_read_batch_count: 0,
            last_send_time: now,
            last_read_send_time: now,
            schedule: None,
            interval_end_time: None,
            has_interval_ended: false,
        }
    }

    pub fn has_schedule(&self) -> bool {
        self.schedule.is_some()
    }

    pub fn set_schedule(&mut self, schedule: Option<BatchSchedule>, now: Instant) {
        self.schedule = schedule.map(|schedule| (schedule.interval, now + schedule.next_delay));
    }

    /// Replaces the schedule by one of `interval`, unless the leader has set one.
    pub fn set_own_interval(&mut self, interval: Option<Duration>) {
        self.schedule = self.schedule.or(interval.map(|it| (it, self.last_send_time + it)));
    }

    /// Must be called when the deadline of `Action::Wait` has passed.
    pub fn handle_timeout(&mut self) {
        self.has_interval_ended = true;
    }

    pub fn choose_action(&mut self, lengths: QueueLengths, now: Instant) -> Action {
        let QueueLengths { append_count, lookup_count, check_count } = lengths;
        if append_count + lookup_count + check_count == 0 {
            return Action::Wait(None);
        }
        self.schedule.take_if(|(_, time)| now > *time + SCHEDULE_LIFETIME);
        let is_lookup_batch_full = lookup_count >= MAX_LOOKUPS_PER_BATCH;
        let read_time = self.compute_read_time(check_count > 0);
        let includes_reads =
            is_lookup_batch_full || (lookup_count + check_count > 0 && read_time <= now);
        if !includes_reads && append_count == 0 {
            return Action::Wait(Some(read_time));
        }
        // Every PostgreSQL statement waits for an ownership check. Lookups have already waited for the previous
        // batch, so only a schedule delays them further.
        let is_urgent = is_lookup_batch_full
            || append_count >= MAX_APPENDS_PER_BATCH
            || (includes_reads && (check_count > 0 || !self.has_schedule()));
        if !is_urgent && !self.has_interval_ended {
            self.interval_end_time =
                self.interval_end_time.or_else(|| self.compute_interval_end(now));
            if self.interval_end_time.is_some()
                && (self.has_schedule() || self.pending_append_count > 0)
            {
                return Action::Wait(self.interval_end_time);
            }
        }
        (self.last_send_time, self.interval_end_time, self.has_interval_ended) = (now, None, false);
        if includes_reads {
            self.last_read_send_time = now;
        }
        Action::Send { includes_reads }
    }

    /// Returns the time from which unanswered batches no longer delay reads.
    fn compute_read_time(&self, has_checks: bool) -> Instant {
        let expected_count = if self.has_schedule() { 2 } else { u32::from(has_checks) };
        let excess_count = self.pending_read_batch_count.saturating_sub(expected_count);
        self.last_read_send_time + MAX_READ_DELAY.min(DELAY_PER_PENDING_BATCH * excess_count)
    }

    fn compute_interval_end(&self, now: Instant) -> Option<Instant> {
        if let Some((interval, time)) = self.schedule {
            let interval_count = (now - time).as_nanos().div_ceil(interval.as_nanos().max(1));
            return Some(time + interval * interval_count as u32);
        }
        let is_busy = self.pending_append_count >= MIN_BUSY_APPEND_COUNT
            && now < self.last_send_time + TIMER_RESOLUTION;
        // The timer rounds this up to its next tick.
        is_busy.then(|| self.last_send_time + Duration::from_nanos(1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOOKUP: QueueLengths = QueueLengths { append_count: 0, lookup_count: 1, check_count: 0 };
    const APPEND: QueueLengths = QueueLengths { append_count: 1, lookup_count: 0, check_count: 0 };
    const CHECK: QueueLengths = QueueLengths { append_count: 0, lookup_count: 0, check_count: 1 };

    #[test]
    fn delay_reads_only_while_a_partition_has_unanswered_batches() {
        let now = Instant::now();
        let mut timing = BatchTiming::new(now);
        assert_eq!(timing.choose_action(LOOKUP, now), Action::Send { includes_reads: true });
        for (batch_count, expected_millis) in [(9, 40), (2, 10), (1, 5)] {
            timing.pending_read_batch_count = batch_count;
            let expected_time = now + Duration::from_millis(expected_millis);
            assert_eq!(timing.choose_action(LOOKUP, now), Action::Wait(Some(expected_time)));
            assert_eq!(timing.choose_action(APPEND, now), Action::Send { includes_reads: false });
        }
        assert_eq!(timing.choose_action(CHECK, now), Action::Send { includes_reads: true });
    }

    #[test]
    fn send_delayed_records_with_the_next_lookups() {
        let now = Instant::now();
        let mut timing = BatchTiming::new(now);
        timing.pending_append_count = MIN_BUSY_APPEND_COUNT;
        assert!(matches!(timing.choose_action(APPEND, now), Action::Wait(Some(_))));
        let lengths = QueueLengths { lookup_count: 1, ..APPEND };
        assert_eq!(timing.choose_action(lengths, now), Action::Send { includes_reads: true });
    }

    #[test]
    fn follow_a_schedule_until_it_expires() {
        let start_time = Instant::now();
        let get_time = |millis| start_time + Duration::from_millis(millis);
        let mut timing = BatchTiming::new(start_time);
        let [interval, next_delay] = [10, 4].map(Duration::from_millis);
        timing.set_schedule(Some(BatchSchedule { interval, next_delay }), start_time);
        assert_eq!(timing.choose_action(APPEND, get_time(15)), Action::Wait(Some(get_time(24))));
        timing.handle_timeout();
        assert_eq!(
            timing.choose_action(APPEND, get_time(25)),
            Action::Send { includes_reads: false }
        );
        assert_eq!(timing.choose_action(LOOKUP, get_time(26)), Action::Wait(Some(get_time(34))));
        assert_eq!(
            timing.choose_action(CHECK, get_time(27)),
            Action::Send { includes_reads: true }
        );
        assert_eq!(
            timing.choose_action(LOOKUP, get_time(300)),
            Action::Send { includes_reads: true }
        );
    }
}
