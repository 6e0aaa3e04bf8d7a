//! Which positions can be read, and how they leave the retention window.
//!
//! A tenant's commits are grouped into epochs, and the cutoff moves only from the end of one epoch to
//! the end of the next. Each timeline records the head that preceded its first commit of an epoch. So
//! a position stays readable until the commit that superseded it leaves the window, however old the
//! position itself is, and the catalog needs no list of all commits.

pub(crate) mod head_index;
mod history;
mod outages;
mod pins;
pub(crate) mod state;
pub(crate) mod time_index;
mod updates;

use std::time::Duration;

use pagefork_protocol::{
    record::RecordOutcome,
    retention::{LeaseId, RETENTION_GRACE_PERIOD},
    tenant::{Position, TimelineAttributes},
};
use pagefork_types::{Lsn, Result, TimelineId, Timestamp, ensure, error};

use crate::{
    RulesVersion, Tenant,
    branches::timeline::{ForkPoint, Timeline},
    retention::state::Lease,
    tenant::Deadline,
};

const EPOCHS_PER_RETENTION_PERIOD: u32 = 64;
const MIN_EPOCH_DURATION: Duration = Duration::from_secs(1);
/// A timestamp this far in the future still resolves, for clients whose clock is slightly ahead.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(1);

impl Timeline {
    fn is_retained(&self, lsn: Lsn) -> bool {
        self.branch.is_some() && (lsn == self.link.fork_lsn || lsn >= self.get_retained_from())
    }
}

impl Tenant {
    /// Moves a timeline's head to the commit at `lsn`.
    pub(crate) fn advance_head(
        &mut self,
        timeline_id: TimelineId,
        lsn: Lsn,
        attributes: TimelineAttributes,
        now: Timestamp,
    ) {
        let timeline = self.timelines.get_timeline_mut(timeline_id);
        let base_lsn = std::mem::replace(&mut timeline.get_commits_mut().head_lsn, lsn);
        let base_attributes =
            std::mem::replace(&mut timeline.get_commits_mut().head_attributes, attributes);
        if base_lsn == timeline.link.fork_lsn
            || base_lsn <= self.retention.last_closed_lsn
            || base_attributes != attributes
        {
            if !self.retention.head_index.has_entries(timeline_id) {
                self.retention.commit_timelines.insert(lsn, timeline_id);
            }
            self.retention.head_index.append_entry(timeline_id, (lsn, (base_lsn, base_attributes)));
        }
        self.retention.time_index.add_entry(now, lsn);
        if !std::mem::replace(&mut self.retention.has_open_epoch, true) {
            let epoch_duration =
                (self.get_retention_period() / EPOCHS_PER_RETENTION_PERIOD).max(MIN_EPOCH_DURATION);
            self.schedule_retention(
                self.retention.deadline.into_iter().chain([now + epoch_duration]).min(),
            );
        }
    }

    /// Closes the open epoch, and moves the cutoff past the epochs that have left the window.
    pub(crate) fn advance_retention(&mut self, now: Timestamp) {
        self.evict_name_releases(now);
        if std::mem::take(&mut self.retention.has_open_epoch) {
            self.retention.epochs.push_back((now, self.last_lsn));
            self.retention.last_closed_lsn = self.last_lsn;
        }
        let window = self.get_retention_period() + RETENTION_GRACE_PERIOD;
        let min_expiry_time = self.retention.min_expiry_time.unwrap_or_default();
        let get_expiry_time = |end_time: Timestamp| (end_time + window).max(min_expiry_time);
        while let Some((_, cutoff_lsn)) =
            self.retention.epochs.pop_front_if(|(end_time, _)| get_expiry_time(*end_time) <= now)
        {
            self.retention.cutoff_lsn = cutoff_lsn;
            self.advance_cutoff(cutoff_lsn);
        }
        let expiry_time = self.retention.epochs.front().map(|&(time, _)| get_expiry_time(time));
        self.schedule_retention(expiry_time);
        if let Some(time) = expiry_time {
            self.schedule_probes(time, now);
        }
    }

    pub(crate) fn enable_outage_detection(&mut self, now: Timestamp) {
        self.retention.min_expiry_time = Some(Timestamp(0));
        if let Some(time) = self.retention.deadline {
            self.schedule_probes(time, now);
        }
    }

    /// Returns whether the commit that superseded the retained position `lsn` has left the window.
    pub(crate) fn is_in_grace_period(&self, timeline: &Timeline, lsn: Lsn, now: Timestamp) -> bool {
        if lsn >= timeline.get_head_lsn() || lsn == timeline.link.fork_lsn {
            return false;
        }
        (self.retention.epochs.iter())
            .take_while(|&&(end_time, _)| end_time + self.get_retention_period() <= now)
            .last()
            .is_some_and(|&(_, cutoff_lsn)| lsn < self.compute_retained_from(timeline, cutoff_lsn))
    }

    /// Returns the timeline's head as of `cutoff_lsn`, which is the end of an epoch.
    fn compute_retained_from(&self, timeline: &Timeline, cutoff_lsn: Lsn) -> Lsn {
        let next_commit = self.retention.find_next_commit(timeline.link.id, cutoff_lsn);
        next_commit.map_or(timeline.get_head_lsn(), |(_, (base_lsn, _))| base_lsn)
    }

    fn schedule_retention(&mut self, time: Option<Timestamp>) {
        if let Some(previous_time) = std::mem::replace(&mut self.retention.deadline, time) {
            self.deadlines.remove(&(previous_time, Deadline::AdvanceRetention));
        }
        self.deadlines.extend(time.map(|time| (time, Deadline::AdvanceRetention)));
    }

    fn advance_cutoff(&mut self, cutoff_lsn: Lsn) {
        self.retention.increment_version();
        self.retention.time_index.remove_before(cutoff_lsn);
        while let Some(&(lsn, timeline_id)) = self.retention.commit_timelines.get_min()
            && lsn <= cutoff_lsn
        {
            self.retention.commit_timelines.remove(&lsn);
            self.retention.head_index.remove_entries(timeline_id, cutoff_lsn);
            let next_commit = self.retention.find_next_commit(timeline_id, cutoff_lsn);
            self.retention.commit_timelines.extend(next_commit.map(|(lsn, _)| (lsn, timeline_id)));
            let retained_from = self
                .compute_retained_from(&self.timelines.get_unpacked()[&timeline_id], cutoff_lsn);
            self.timelines.get_timeline_mut(timeline_id).get_commits_mut().retained_from =
                retained_from;
            self.record_retention_change(timeline_id);
        }
    }

    pub(crate) fn resolve_position(
        &self,
        timeline: &Timeline,
        position: Position,
        now: Timestamp,
        rules_version: RulesVersion,
    ) -> Result<ForkPoint> {
        let (timeline_id, fork_lsn) = (timeline.link.id, timeline.link.fork_lsn);
        let lsn = match position {
            Position::Head => timeline.get_head_lsn(),
            Position::Lsn(lsn) => lsn,
            Position::Timestamp(time) => match self.resolve_timestamp(timeline, time, now)? {
                // Of the LSNs before the timeline's creation, only the fork point can always be requested.
                lsn if lsn.0 < timeline_id.0 && rules_version.tracks_name_history() => {
                    lsn.min(fork_lsn)
                }
                lsn => (self.find_ambiguous_range(timeline, Position::Lsn(lsn)))
                    .filter(|_| rules_version.tracks_name_history())
                    .map_or(lsn, |range| range.head_lsn),
            },
        };
        let last_lsn = self.last_lsn;
        ensure!(
            lsn <= last_lsn,
            InvalidArgument,
            "lsn={lsn} is past the tenant's last_lsn={last_lsn}"
        );
        ensure!(
            lsn >= fork_lsn,
            PositionNotRetained,
            "lsn={lsn} precedes the branch's fork_lsn={fork_lsn}"
        );
        ensure!(
            self.find_ambiguous_range(timeline, position).is_none(),
            PositionNotRetained,
            "the position precedes the branch's reset, creation or undelete, and its name may have had other \
             data then; use its parent, or undelete the replaced timeline under a new name and use that branch"
        );
        ensure!(
            timeline.is_retained(lsn),
            PositionNotRetained,
            "lsn={lsn} is no longer retained; the branch's history starts at lsn={}",
            timeline.get_retained_from()
        );
        let attributes = if lsn >= timeline.get_head_lsn() {
            timeline.get_head_attributes()
        } else if lsn == fork_lsn {
            timeline.fork_attributes
        } else {
            let next_commit = self.retention.find_next_commit(timeline_id, lsn);
            next_commit.map_or(timeline.get_head_attributes(), |(_, (_, attributes))| attributes)
        };
        Ok(ForkPoint { timeline_id: Some(timeline_id), lsn, attributes })
    }

    fn resolve_timestamp(
        &self,
        timeline: &Timeline,
        time: Timestamp,
        now: Timestamp,
    ) -> Result<Lsn> {
        ensure!(
            time <= now + MAX_CLOCK_SKEW,
            InvalidArgument,
            "the timestamp is {:?} in the future",
            time.get_duration_since(now)
        );
        let lsn = self.retention.time_index.find_lsn(time).ok_or_else(|| {
            error!(PositionNotRetained, "the timestamp precedes the tenant's retained history")
        })?;
        let min_lsn = if time >= timeline.created_at { timeline.link.fork_lsn } else { Lsn::ZERO };
        Ok(lsn.clamp(min_lsn, timeline.get_head_lsn()))
    }

    /// A lease ends with its branch, unless `is_export`.
    pub(crate) fn set_lease(
        &mut self,
        lease_id: LeaseId,
        timeline_id: TimelineId,
        lsn: Lsn,
        duration: Duration,
        is_export: bool,
        now: Timestamp,
    ) -> Result<RecordOutcome> {
        if duration.is_zero() {
            self.release_lease(lease_id, now);
            return Ok(RecordOutcome::Done);
        }
        let is_renewal = self
            .retention
            .leases
            .get(&lease_id)
            .is_some_and(|lease| (lease.timeline_id, lease.lsn) == (timeline_id, lsn));
        let timeline = self
            .find_timeline(timeline_id)
            .filter(|timeline| is_export || timeline.branch.is_some());
        ensure!(
            lsn <= self.last_lsn
                && timeline.is_some_and(|timeline| is_renewal || timeline.is_retained(lsn)),
            PositionNotRetained,
            "lsn={lsn} of timeline_id={timeline_id} is not retained"
        );
        if is_export {
            self.unpack_timeline(timeline_id);
            self.timelines.get_timeline_mut(timeline_id).child_count += 1;
        }
        self.release_lease(lease_id, now);
        let lease = Lease { timeline_id, lsn, expires_at: now + duration, is_export };
        self.retention.leases.insert(lease_id, lease);
        self.retention.increment_version();
        self.schedule_expiry(lease.expires_at, Deadline::ReleaseLease(lease_id), now);
        Ok(RecordOutcome::Done)
    }

    pub(crate) fn expire_lease(&mut self, lease_id: LeaseId, now: Timestamp) {
        let Some(time) = self.get_postponed_time(now) else {
            return self.release_lease(lease_id, now);
        };
        let Some(lease) = self.retention.leases.get_mut(&lease_id) else { return };
        lease.expires_at = time;
        self.schedule_expiry(time, Deadline::ReleaseLease(lease_id), now);
    }

    fn release_lease(&mut self, lease_id: LeaseId, now: Timestamp) {
        if let Some(lease) = self.retention.leases.remove(&lease_id) {
            self.retention.increment_version();
            self.deadlines.remove(&(lease.expires_at, Deadline::ReleaseLease(lease_id)));
            if lease.is_export {
                let timeline = self.timelines.get_timeline_mut(lease.timeline_id);
                timeline.child_count -= 1;
                if timeline.child_count == 0 && timeline.branch.is_none() {
                    self.deadlines.insert((now, Deadline::RemoveTimeline(lease.timeline_id)));
                }
            }
        }
    }

    pub fn get_retention_version(&self) -> u64 {
        self.retention.version
    }

    pub(crate) fn list_leased_positions(&self) -> impl Iterator<Item = (TimelineId, Lsn)> {
        let has_branch =
            |id| self.find_timeline(id).is_some_and(|timeline| timeline.branch.is_some());
        (self.retention.leases.values())
            .filter(move |lease| lease.is_export || has_branch(lease.timeline_id))
            .map(|lease| (lease.timeline_id, lease.lsn))
    }
}
