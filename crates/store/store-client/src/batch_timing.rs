//! Decides when a partition's queued requests are sent, and whether they share a message. It performs no I/O.
//!
//! Requests leave at once, except that reads wait for the previous batch of reads. A busy node with few cores and a
//! distant leader is *paced*: it sends one message per interval, because packets would cost it as much as its SQL.
//! Only timing depends on this module.

use std::time::Duration;

use tokio::time::Instant;

/// Bounds the time for which a batch holds the leader's catalog.
pub(crate) const MAX_LOOKUPS_PER_BATCH: usize = 256;
/// This many lookups need not wait for one unanswered batch. The stages of a lookup, on this node and on the leader,
/// then work on two batches at the same time.
pub(crate) const MIN_OVERLAPPING_LOOKUP_COUNT: usize = 32;
const _: () = assert!(MAX_LOOKUPS_PER_BATCH.is_multiple_of(MIN_OVERLAPPING_LOOKUP_COUNT));
/// This many records share the cost of a message well enough to wait for no others.
pub(crate) const MAX_APPENDS_PER_BATCH: usize = 16;
/// Reads wait for the previous batch, whose leader may have failed, at most this long for each unanswered
/// batch. An overloaded leader therefore gets fewer and larger batches.
const DELAY_PER_PENDING_BATCH: Duration = Duration::from_millis(5);
const MAX_READ_DELAY: Duration = Duration::from_millis(40);
const MAX_INTERVAL_OF_ONE_CORE: Duration = Duration::from_millis(12);
/// A shorter interval would not combine more requests than the wait for the previous batch does.
const MIN_INTERVAL: Duration = Duration::from_millis(3);
/// Bounds the interval relative to the latency that a request has anyway.
const ROUND_TRIPS_PER_INTERVAL: u32 = 4;
/// The round trip is the shortest of this many, so it grows with a standing queue and not with one stall.
const ROUND_TRIP_SAMPLE_COUNT: usize = 8;
const MIN_BUSY_REQUEST_COUNT: usize = 4;
/// With this many unanswered batches of records, the log's disks are slow, and reads do not wait for them.
const MIN_SLOW_RECORD_BATCH_COUNT: u32 = 2;

/// When a node is paced. The default is never.
#[derive(Clone, Copy, Debug, Default)]
pub struct BatchPacing {
    pub max_interval: Duration,
    /// A node is busy while this many of its requests to a partition are queued or unanswered.
    pub min_busy_request_count: usize,
}

impl BatchPacing {
    /// Gives the messages to a leader the same share of every node's CPU.
    pub fn from_core_count(core_count: usize) -> Self {
        Self {
            max_interval: MAX_INTERVAL_OF_ONE_CORE / core_count.max(1) as u32,
            min_busy_request_count: MIN_BUSY_REQUEST_COUNT,
        }
    }
}

#[derive(Clone, Copy, Default)]
pub(crate) struct RequestCounts {
    pub append_count: usize,
    pub lookup_count: usize,
    pub check_count: usize,
}

impl RequestCounts {
    pub fn compute_total(self) -> usize {
        self.append_count + self.lookup_count + self.check_count
    }
}

/// How the leader of a batch of reads is confirmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ConfirmationMethod {
    /// This node asks followers meanwhile, which takes the least time.
    AskFollowers,
    /// The leader asks them, once for all nodes.
    LeaderRound,
    /// The reads share the message of the records, and wait for their entry.
    SharedEntry,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Action {
    /// Send the queued records, and the reads unless this is `None`.
    Send(Option<ConfirmationMethod>),
    /// Wait for a request, a response, or this deadline.
    Wait(Option<Instant>),
}

pub(crate) struct BatchTiming {
    pacing: BatchPacing,
    /// Without the leader's own time, newest first.
    round_trips: [Duration; ROUND_TRIP_SAMPLE_COUNT],
    pending_request_count: usize,
    pending_record_batch_count: u32,
    /// The unanswered batches without records.
    pub pending_read_batch_count: u32,
    /// The requests that were queued or unanswered at the last response. Clients that each wait for their
    /// previous request cannot queue more, so this many end an interval.
    pub concurrent_request_count: usize,
    last_send_time: Instant,
    last_read_send_time: Instant,
}

impl BatchTiming {
    pub fn new(pacing: BatchPacing, now: Instant) -> Self {
        Self {
            pacing,
            round_trips: Default::default(),
            pending_request_count: 0,
            pending_record_batch_count: 0,
            pending_read_batch_count: 0,
            concurrent_request_count: 0,
            last_send_time: now,
            last_read_send_time: now,
        }
    }

    pub fn choose_action(&self, queued: RequestCounts, now: Instant) -> Action {
        let RequestCounts { append_count, lookup_count, check_count } = queued;
        if queued.compute_total() == 0 {
            return Action::Wait(None);
        }
        let is_lookup_batch_full = lookup_count >= MAX_LOOKUPS_PER_BATCH;
        let mut method = ConfirmationMethod::AskFollowers;
        // Every PostgreSQL statement waits for an ownership check.
        if let Some(interval) = self.compute_interval().filter(|_| check_count == 0) {
            let is_complete = is_lookup_batch_full
                || append_count >= MAX_APPENDS_PER_BATCH
                || queued.compute_total() >= self.concurrent_request_count;
            if !is_complete && now < self.last_send_time + interval {
                return Action::Wait(Some(self.last_send_time + interval));
            }
            if append_count > 0 && self.pending_record_batch_count < MIN_SLOW_RECORD_BATCH_COUNT {
                return Action::Send(Some(ConfirmationMethod::SharedEntry));
            }
            method = ConfirmationMethod::LeaderRound;
        }
        let may_overlap = check_count > 0
            || lookup_count >= MIN_OVERLAPPING_LOOKUP_COUNT && self.pending_read_batch_count == 1;
        let excess_count = self.pending_read_batch_count.saturating_sub(may_overlap.into());
        let read_time =
            self.last_read_send_time + MAX_READ_DELAY.min(DELAY_PER_PENDING_BATCH * excess_count);
        if is_lookup_batch_full || (lookup_count + check_count > 0 && read_time <= now) {
            Action::Send(Some(method))
        } else if append_count > 0 {
            Action::Send(None)
        } else {
            Action::Wait(Some(read_time))
        }
    }

    pub fn record_send(&mut self, batch: RequestCounts, now: Instant) {
        self.last_send_time = now;
        self.pending_request_count += batch.compute_total();
        if batch.append_count > 0 {
            self.pending_record_batch_count += 1;
        } else {
            self.pending_read_batch_count += 1;
            self.last_read_send_time = now;
        }
    }

    /// `round_trip` is `None` if the batch has failed.
    pub fn record_response(
        &mut self,
        batch: RequestCounts,
        round_trip: Option<Duration>,
        queued: RequestCounts,
    ) {
        self.concurrent_request_count = self.pending_request_count + queued.compute_total();
        self.pending_request_count -= batch.compute_total();
        if batch.append_count > 0 {
            self.pending_record_batch_count -= 1;
        } else {
            self.pending_read_batch_count -= 1;
        }
        if let Some(round_trip) = round_trip {
            self.round_trips.rotate_right(1);
            self.round_trips[0] = round_trip;
        }
    }

    /// Returns `None` unless the node is paced.
    fn compute_interval(&self) -> Option<Duration> {
        let round_trip = *self.round_trips.iter().min()?;
        let interval = self.pacing.max_interval.min(round_trip * ROUND_TRIPS_PER_INTERVAL);
        (self.concurrent_request_count >= self.pacing.min_busy_request_count
            && interval >= MIN_INTERVAL)
            .then_some(interval)
    }
}

#[cfg(test)]
mod tests {
    use super::{ConfirmationMethod::*, *};

    fn create_counts(append_count: usize, lookup_count: usize) -> RequestCounts {
        RequestCounts { append_count, lookup_count, check_count: 0 }
    }

    /// Returns the timing after batches of `lookup_count` lookups, of which the last was sent at `now`.
    fn create_timing(
        core_count: usize,
        round_trip_micros: u64,
        lookup_count: usize,
        now: Instant,
    ) -> BatchTiming {
        let mut timing = BatchTiming::new(BatchPacing::from_core_count(core_count), now);
        let (batch, round_trip) =
            (create_counts(0, lookup_count), Duration::from_micros(round_trip_micros));
        for _ in 0..ROUND_TRIP_SAMPLE_COUNT {
            timing.record_send(batch, now);
            timing.record_response(batch, Some(round_trip), RequestCounts::default());
        }
        timing
    }

    #[test]
    fn delay_reads_only_while_a_partition_has_unanswered_batches() {
        let (now, lookup) = (Instant::now(), create_counts(0, 1));
        let mut timing = BatchTiming::new(BatchPacing::default(), now);
        assert_eq!(timing.choose_action(lookup, now), Action::Send(Some(AskFollowers)));
        for (batch_count, expected_millis) in [(9, 40), (2, 10), (1, 5)] {
            timing.pending_read_batch_count = batch_count;
            let expected_time = now + Duration::from_millis(expected_millis);
            assert_eq!(timing.choose_action(lookup, now), Action::Wait(Some(expected_time)));
            assert_eq!(timing.choose_action(create_counts(1, 1), now), Action::Send(None));
        }
        let check = RequestCounts { check_count: 1, ..lookup };
        assert_eq!(timing.choose_action(check, now), Action::Send(Some(AskFollowers)));
    }

    #[test]
    fn overlap_a_large_batch_of_lookups_with_only_one_other() {
        let now = Instant::now();
        let choose_action = |batch_count, lookup_count| {
            let mut timing = BatchTiming::new(BatchPacing::default(), now);
            timing.pending_read_batch_count = batch_count;
            timing.choose_action(create_counts(0, lookup_count), now)
        };
        let wait_for_millis = |millis| Action::Wait(Some(now + Duration::from_millis(millis)));
        assert_eq!(choose_action(1, 31), wait_for_millis(5));
        assert_eq!(choose_action(1, 32), Action::Send(Some(AskFollowers)));
        assert_eq!(choose_action(2, 32), wait_for_millis(10));
    }

    #[test]
    fn pace_only_a_busy_node_with_few_cores_and_a_distant_leader() {
        let now = Instant::now();
        let choose_action = |core_count, round_trip_micros, lookup_count| {
            create_timing(core_count, round_trip_micros, lookup_count, now)
                .choose_action(create_counts(1, 1), now)
        };
        let wait_for_millis = |millis| Action::Wait(Some(now + Duration::from_millis(millis)));
        assert_eq!(choose_action(1, 50_000, 4), wait_for_millis(12));
        assert_eq!(choose_action(2, 50_000, 4), wait_for_millis(6));
        assert_eq!(choose_action(1, 1000, 4), wait_for_millis(4));
        for action in
            [choose_action(8, 50_000, 4), choose_action(1, 500, 4), choose_action(1, 50_000, 3)]
        {
            assert_eq!(action, Action::Send(Some(AskFollowers)));
        }
    }

    #[test]
    fn end_an_interval_at_its_deadline_or_when_every_client_waits() {
        let now = Instant::now();
        let (mut timing, end_time) =
            (create_timing(1, 3000, 5, now), now + MAX_INTERVAL_OF_ONE_CORE);
        assert_eq!(timing.choose_action(create_counts(1, 3), now), Action::Wait(Some(end_time)));
        assert_eq!(timing.choose_action(create_counts(1, 4), now), Action::Send(Some(SharedEntry)));
        assert_eq!(timing.choose_action(create_counts(0, 5), now), Action::Send(Some(LeaderRound)));
        let check = RequestCounts { check_count: 1, ..create_counts(1, 1) };
        assert_eq!(timing.choose_action(check, now), Action::Send(Some(AskFollowers)));
        for expected_method in [SharedEntry, SharedEntry, LeaderRound] {
            let action = timing.choose_action(create_counts(1, 1), end_time);
            assert_eq!(action, Action::Send(Some(expected_method)));
            timing.record_send(create_counts(1, 1), now);
        }
    }
}
