//! When faults were injected, and what each kind of fault excuses.

use std::time::Duration;

use pagefork_protocol::quota::Rate;
use pagefork_types::{Error, ErrorCode, Timestamp};
use parking_lot::Mutex;

use super::Interval;

/// How far the catalog's time may trail the true time, without and with faults.
const MAX_CLOCK_LAG: Duration = Duration::from_secs(1);
const MAX_CLOCK_LAG_WITH_FAULTS: Duration = Duration::from_secs(10);
/// A leader with a wrong clock knows the time only from its followers' delayed reports.
const MAX_CLOCK_REPORT_DELAY: Duration = Duration::from_secs(1);
/// A leader can use the report of a wrong clock for this long after the clock is corrected.
const MAX_CLOCK_REPORT_AGE: Duration = Duration::from_secs(2);

/// A period in which a log node's clock, or a report of it, is wrong.
struct ClockFault {
    interval: Interval,
    /// The clock is behind among other faults. While another replica is unreachable too, no majority
    /// vouches for the time, and the catalog's time can trail by the age of its last entry.
    may_stall_time: bool,
}

#[derive(Default)]
pub struct FaultRecord {
    /// From the first fault until the cluster must serve again. Empty in a run without faults.
    pub outage_interval: Interval,
    clock_faults: Mutex<Vec<ClockFault>>,
}

impl FaultRecord {
    pub fn new(outage_interval: Interval) -> Self {
        Self { outage_interval, clock_faults: Mutex::default() }
    }

    /// Records that a log node's clock is wrong during `interval`.
    pub fn add_clock_fault(&self, interval: Interval, is_behind: bool) {
        let may_stall_time = is_behind && interval.start < self.outage_interval.end;
        let interval = Interval { end: interval.end + MAX_CLOCK_REPORT_AGE, ..interval };
        self.clock_faults.lock().push(ClockFault { interval, may_stall_time });
    }

    /// Returns whether faults have begun by `time`. Those after the outage only delay operations.
    pub fn has_faults_by(&self, time: Timestamp) -> bool {
        self.outage_interval.overlaps(Interval { start: Timestamp(0), end: time })
    }

    /// Returns whether `error` reports an outage that the injected faults explain, or a tight quota.
    pub fn is_caused_by_faults(&self, error: &Error, interval: Interval) -> bool {
        let is_rate_refusal = error.code == ErrorCode::QuotaExceeded
            && Rate::ALL.iter().any(|rate| error.message.contains(rate.get_quota_name()));
        is_rate_refusal || is_transient(error) && self.outage_interval.overlaps(interval)
    }

    pub fn may_time_stall(&self, interval: Interval) -> bool {
        let clock_faults = self.clock_faults.lock();
        clock_faults.iter().any(|fault| fault.may_stall_time && fault.interval.overlaps(interval))
    }

    /// Bounds how far the catalog's time trails the true time. It must never be ahead.
    pub fn get_max_clock_lag(&self, interval: Interval) -> Duration {
        match (self.may_time_stall(interval), self.has_faults_by(interval.end)) {
            (true, _) => Duration::MAX,
            (false, true) => MAX_CLOCK_LAG_WITH_FAULTS,
            (false, false) => MAX_CLOCK_LAG,
        }
    }

    /// Bounds how long before its request a record in `interval` may be dated.
    pub fn get_max_backdating(&self, interval: Interval) -> Duration {
        let has_jumped =
            self.clock_faults.lock().iter().any(|fault| fault.interval.overlaps(interval));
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
