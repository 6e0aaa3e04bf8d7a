//! Keeps an outage of the log from ending what its clients could not lease or renew meanwhile.
//!
//! A leader appends an entry at each deadline, so a late deadline shows an outage. Probes, which are deadlines
//! without another effect, cover the `RETENTION_GRACE_PERIOD` before each expiry.
//!
//! Invariant: the cutoff advances, and a lease or pin expires, only after a grace period without a late probe,
//! or after [`MAX_OUTAGE_COUNT`] outages without such a period.

use std::time::Duration;

use pagefork_protocol::retention::RETENTION_GRACE_PERIOD;
use pagefork_types::Timestamp;

use crate::{Tenant, tenant::Deadline};

/// Probes are at multiples of this interval, so one entry serves those of all tenants.
const PROBE_INTERVAL_MICROS: u64 = 2_000_000;
const MAX_DEADLINE_DELAY: Duration = Duration::from_secs(1);
/// Further consecutive outages postpone nothing, so that a log that is always late still frees storage.
const MAX_OUTAGE_COUNT: u32 = 64;

impl Tenant {
    /// Adds a deadline that ends the retention of a position.
    pub(crate) fn schedule_expiry(&mut self, time: Timestamp, deadline: Deadline, now: Timestamp) {
        self.deadlines.insert((time, deadline));
        self.schedule_probes(time, now);
    }

    pub(crate) fn schedule_probes(&mut self, expiry_time: Timestamp, now: Timestamp) {
        if self.retention.min_expiry_time.is_none() {
            return;
        }
        let start_micros = expiry_time.0.saturating_sub(RETENTION_GRACE_PERIOD.as_micros() as u64);
        let start_micros = start_micros.max(now.0 + 1).next_multiple_of(PROBE_INTERVAL_MICROS);
        for micros in (start_micros..expiry_time.0).step_by(PROBE_INTERVAL_MICROS as usize) {
            self.deadlines.insert((Timestamp(micros), Deadline::ProbeLog));
        }
    }

    pub(crate) fn detect_outage(&mut self, deadline_time: Timestamp, now: Timestamp) {
        let Some(min_expiry_time) = self.retention.min_expiry_time else { return };
        let is_new_outage = deadline_time + RETENTION_GRACE_PERIOD > min_expiry_time;
        if now <= deadline_time + MAX_DEADLINE_DELAY {
            if now >= min_expiry_time {
                self.retention.outage_count = 0;
            }
        } else if is_new_outage && self.retention.outage_count < MAX_OUTAGE_COUNT {
            self.retention.outage_count += 1;
            self.postpone_expiries(now);
        }
    }

    /// Gives the open snapshots a grace period from `now`, in which they take or renew their leases.
    pub(crate) fn postpone_expiries(&mut self, now: Timestamp) {
        if let Some(time) = &mut self.retention.min_expiry_time {
            *time = now + RETENTION_GRACE_PERIOD;
        }
    }

    /// Returns the time to which an expiry at `now` is postponed, if any.
    pub(crate) fn get_postponed_time(&self, now: Timestamp) -> Option<Timestamp> {
        self.retention.min_expiry_time.filter(|&time| time > now)
    }
}
