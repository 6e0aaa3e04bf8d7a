//! When faults were injected, and what each kind of fault excuses.

use std::{sync::OnceLock, time::Duration};

use pagefork_types::{Error, ErrorCode, Timestamp};

use super::Interval;

/// How far the catalog's time may trail the true time, without and with faults.
const MAX_CLOCK_LAG: Duration = Duration::from_secs(1);
const MAX_CLOCK_LAG_WITH_FAULTS: Duration = Duration::from_secs(10);
/// A leader with a wrong clock knows the time only from its followers' delayed reports.
const MAX_CLOCK_REPORT_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct FaultRecord {
    /// From the first fault until the cluster must serve again. Empty in a run without faults.
    pub outage_interval: Interval,
    /// The first clock jump of a log node.
    pub first_clock_jump: OnceLock<Timestamp>,
    /// The first backward jump of a log node's clock during the outage. While another replica is
    /// unreachable too, no majority vouches for the time, and the catalog's time stops.
    pub first_time_stall: OnceLock<Timestamp>,
}

impl FaultRecord {
    /// Returns whether faults have begun by `time`. Those after the outage only delay operations.
    pub fn has_faults_by(&self, time: Timestamp) -> bool {
        self.outage_interval.overlaps(Interval { start: Timestamp(0), end: time })
    }

    /// Returns whether `error` reports an outage that the injected faults explain.
    pub fn is_caused_by_faults(&self, error: &Error, interval: Interval) -> bool {
        is_transient(error) && self.outage_interval.overlaps(interval)
    }

    pub fn may_time_stall(&self, interval: Interval) -> bool {
        let stall = self.first_time_stall.get();
        stall.is_some_and(|&start| interval.overlaps(Interval { start, ..self.outage_interval }))
    }

    /// Bounds how far the catalog's time trails the true time. It must never be ahead.
    pub fn get_max_clock_lag(&self, interval: Interval) -> Duration {
        match (self.may_time_stall(interval), self.has_faults_by(interval.end)) {
            (true, _) => Duration::MAX,
            (false, true) => MAX_CLOCK_LAG_WITH_FAULTS,
            (false, false) => MAX_CLOCK_LAG,
        }
    }

    /// Bounds how long before its request a commit in `interval` may be dated.
    pub fn get_max_commit_backdating(&self, interval: Interval) -> Duration {
        let has_jumped = self.first_clock_jump.get().is_some_and(|&time| time < interval.end);
        match (self.may_time_stall(interval), has_jumped) {
            (true, _) => Duration::MAX,
            (false, true) => MAX_CLOCK_REPORT_DELAY,
            (false, false) => Duration::ZERO,
        }
    }
}

pub fn is_transient(error: &Error) -> bool {
    use ErrorCode::*;
    matches!(error.code, Unavailable | OutcomeUnknown | QuotaExceeded | StorageFull)
}
