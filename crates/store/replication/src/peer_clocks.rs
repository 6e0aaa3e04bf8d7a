//! The peers' clock reports, and the time bounds that follow from them. See `quorum_time`.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use pagefork_types::Timestamp;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::raft_types::{Membership, ReplicaId, is_quorum};

/// Correct clocks differ by at most this much. A leader whose clock differs more dates its entries
/// by the other clocks, which delays each entry by a round trip.
pub(crate) const MAX_CLOCK_OFFSET: Duration = Duration::from_millis(10);
/// An entry waits for at most this long. A less precise report confirms no clock.
pub(crate) const MAX_UNCERTAINTY: Duration = Duration::from_millis(500);
/// The monotonic clock, by which a report advances, drifts by at most one part in this many.
const MAX_DRIFT_DIVISOR: u32 = 5000;
const REPORT_REFRESH_AGE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub(crate) struct TimeBounds {
    pub earliest: Timestamp,
    pub latest: Timestamp,
}

impl TimeBounds {
    pub const UNKNOWN: Self = Self { earliest: Timestamp(0), latest: Timestamp(u64::MAX) };

    pub fn get_uncertainty(self) -> Duration {
        self.latest.get_duration_since(self.earliest)
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.is_within(other, MAX_CLOCK_OFFSET)
    }

    pub fn is_within(self, other: Self, max_offset: Duration) -> bool {
        self.earliest <= other.latest + max_offset && other.earliest <= self.latest + max_offset
    }
}

/// A peer's wall clock, which it read between the two instants.
struct ClockReport {
    time: Timestamp,
    sent_at: Instant,
    received_at: Instant,
}

impl ClockReport {
    /// Returns the part of `MAX_CLOCK_OFFSET` that the drift since the report has not used up.
    fn get_remaining_offset(&self, now: Instant) -> Option<Duration> {
        MAX_CLOCK_OFFSET.checked_sub((now - self.received_at) / MAX_DRIFT_DIVISOR)
    }

    /// Returns what the peer's clock shows at `now`.
    fn get_bounds(&self, now: Instant) -> TimeBounds {
        let age = now - self.received_at;
        let drift = age / MAX_DRIFT_DIVISOR;
        TimeBounds {
            earliest: self.time + (age - drift),
            latest: self.time + (now - self.sent_at + drift),
        }
    }
}

#[derive(Default)]
pub(crate) struct PeerClocks(Mutex<BTreeMap<ReplicaId, ClockReport>>);

impl PeerClocks {
    /// Keeps the previous report if it is more precise, and the new one does not contradict it. One that is
    /// too old to confirm a clock is replaced by any that can.
    pub fn record_time(&self, replica_id: ReplicaId, time: Timestamp, sent_at: Instant) {
        let (mut reports, now) = (self.0.lock(), Instant::now());
        let report = ClockReport { time, sent_at, received_at: now };
        let bounds = report.get_bounds(now);
        let old_report = reports.get(&replica_id).filter(|old| {
            old.get_remaining_offset(now).is_some() || bounds.get_uncertainty() > MAX_UNCERTAINTY
        });
        let old_bounds = old_report.map(|report| report.get_bounds(now));
        if old_bounds.is_none_or(|old| {
            old.get_uncertainty() >= bounds.get_uncertainty() || !old.overlaps(bounds)
        }) {
            reports.insert(replica_id, report);
        }
    }

    pub fn has_recent_report(&self, replica_id: ReplicaId) -> bool {
        let reports = self.0.lock();
        reports.get(&replica_id).is_some_and(|it| it.received_at.elapsed() < REPORT_REFRESH_AGE)
    }

    /// Every majority contains a correct clock. The result is therefore `own_time` if a majority agrees
    /// with it, and otherwise spans from a time that a majority has reached to one that it has not passed.
    /// If no majority is near that span, most clocks are wrong, and only the earliest clock is a bound.
    pub fn compute_bounds(
        &self,
        membership: &Membership,
        own_id: ReplicaId,
        own_time: Timestamp,
    ) -> TimeBounds {
        let (reports, now) = (self.0.lock(), Instant::now());
        let own_bounds = TimeBounds { earliest: own_time, latest: own_time };
        let get_bounds = |replica_id| match reports.get(&replica_id) {
            _ if replica_id == own_id => own_bounds,
            Some(report) => report.get_bounds(now),
            None => TimeBounds::UNKNOWN,
        };
        let confirms_own_time = |replica_id| {
            let bounds = get_bounds(replica_id);
            let max_offset = reports.get(&replica_id).and_then(|it| it.get_remaining_offset(now));
            replica_id == own_id
                || (bounds.get_uncertainty() <= MAX_UNCERTAINTY
                    && max_offset.is_some_and(|offset| bounds.is_within(own_bounds, offset)))
        };
        if is_quorum(membership, confirms_own_time) {
            return own_bounds;
        }
        let mut result = TimeBounds::UNKNOWN;
        for TimeBounds { earliest, latest } in membership.voter_ids().map(get_bounds) {
            if is_quorum(membership, |id| get_bounds(id).earliest >= earliest) {
                result.earliest = result.earliest.max(earliest);
            }
            if is_quorum(membership, |id| get_bounds(id).latest <= latest) {
                result.latest = result.latest.min(latest);
            }
        }
        let is_known = |replica_id| replica_id == own_id || reports.contains_key(&replica_id);
        if is_quorum(membership, |id| {
            is_known(id) && get_bounds(id).is_within(result, MAX_UNCERTAINTY)
        }) {
            return result;
        }
        let known_times =
            membership.voter_ids().filter(|id| is_known(*id)).map(|id| get_bounds(id).earliest);
        TimeBounds {
            earliest: known_times.fold(result.earliest, Timestamp::min),
            ..TimeBounds::UNKNOWN
        }
    }

    /// Drops the reports that `bounds` shows to be wrong. If their nodes then stop, they confirm no other clock.
    pub fn forget_wrong_reports(&self, bounds: TimeBounds) {
        let now = Instant::now();
        self.0.lock().retain(|_, report| report.get_bounds(now).is_within(bounds, MAX_UNCERTAINTY));
    }
}

/// Detects that the wall clock has advanced by more than the monotonic clock. Either it was set, or the machine
/// was suspended, in which case every earlier report lags by the length of the suspension.
pub(crate) struct ClockStepDetector {
    pub last_reading: (Instant, Timestamp),
    /// When the last step was detected, and the peers that have answered a later request.
    pub pending_step: Option<(Instant, BTreeSet<ReplicaId>)>,
}

impl ClockStepDetector {
    pub fn new(own_time: Timestamp) -> Self {
        Self { last_reading: (Instant::now(), own_time), pending_step: None }
    }

    pub fn record_report(&mut self, replica_id: ReplicaId, sent_at: Instant) {
        if let Some((detected_at, replica_ids)) = &mut self.pending_step
            && sent_at > *detected_at
        {
            replica_ids.insert(replica_id);
        }
    }
}

/// The nodes among whose clocks a majority decides.
#[derive(Default)]
pub(crate) enum ClockSource {
    /// The members have not been asked yet, or most of the listed survivors have not responded.
    #[default]
    Unknown,
    Voters,
    /// The members and listed survivors that have responded since the group has had too few voters.
    Members(Membership),
}
