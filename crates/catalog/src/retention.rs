//! Which positions can be read, and how they leave the retention window.
//!
//! A tenant's commits are grouped into epochs, and the cutoff moves only from the end of one epoch to
//! the end of the next. Each timeline records the head that preceded its first commit of an epoch. So
//! a position stays readable until the commit that superseded it leaves the window, however old the
//! position itself is, and the catalog needs no list of all commits.

use std::{collections::VecDeque, ops::Bound, time::Duration};

use imbl::OrdMap;
use pagefork_protocol::{
    record::RecordOutcome,
    retention::{LeaseId, RETENTION_GRACE_PERIOD, RetainedTimeline, RetentionSnapshot},
    tenant::{Position, TimelineAttributes},
};
use pagefork_types::{Lsn, Result, TimelineId, Timestamp, ensure, error};
use serde::{Deserialize, Serialize};

use crate::{
    RulesVersion, Tenant,
    deadlines::Deadline,
    timelines::{ForkPoint, Timeline},
};

const EPOCHS_PER_RETENTION_PERIOD: u32 = 64;
const MIN_EPOCH_DURATION: Duration = Duration::from_secs(1);
/// A timestamp this far in the future still resolves, for clients whose clock is slightly ahead.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(1);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RetentionState {
    version: u64,
    /// The end time and last LSN of each closed epoch that is still retained.
    epochs: VecDeque<(Timestamp, Lsn)>,
    last_closed_lsn: Lsn,
    /// Commits up to this LSN have left the retention window.
    cutoff_lsn: Lsn,
    has_open_epoch: bool,
    /// The time of the pending `Deadline::AdvanceRetention`.
    deadline: Option<Timestamp>,
    /// The head that a commit superseded, for a timeline's first commit in an epoch and for every
    /// commit that changed the attributes.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    superseded_heads: OrdMap<(TimelineId, Lsn), (Lsn, TimelineAttributes)>,
    /// The keys of `superseded_heads`, by LSN.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    commit_timelines: OrdMap<Lsn, TimelineId>,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    leases: OrdMap<LeaseId, Lease>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Lease {
    timeline_id: TimelineId,
    lsn: Lsn,
    expires_at: Timestamp,
}

impl RetentionState {
    pub fn increment_version(&mut self) {
        self.version += 1;
    }

    pub fn skip_versions(&mut self, min_version: u64) {
        self.version = self.version.max(min_version);
    }

    pub fn remove_history(&mut self, timeline_id: TimelineId) {
        while let Some((lsn, _)) = self.find_next_commit(timeline_id, Lsn::ZERO) {
            self.superseded_heads.remove(&(timeline_id, lsn));
            self.commit_timelines.remove(&lsn);
        }
    }

    pub fn get_cutoff_lsn(&self) -> Lsn {
        self.cutoff_lsn
    }

    /// Returns the recorded commits below `end_lsn`, each with the head that it superseded.
    pub fn list_commits(
        &self,
        timeline_id: TimelineId,
        end_lsn: Lsn,
    ) -> impl DoubleEndedIterator<Item = (Lsn, (Lsn, TimelineAttributes))> {
        let commits = self.superseded_heads.range((timeline_id, Lsn::ZERO)..(timeline_id, end_lsn));
        commits.map(|(&(_, commit_lsn), &head)| (commit_lsn, head))
    }

    /// Returns the first recorded commit after `lsn`, with the head that it superseded.
    pub fn find_next_commit(
        &self,
        timeline_id: TimelineId,
        lsn: Lsn,
    ) -> Option<(Lsn, (Lsn, TimelineAttributes))> {
        let bounds =
            (Bound::Excluded((timeline_id, lsn)), Bound::Included((timeline_id, Lsn::MAX)));
        self.superseded_heads
            .range(bounds)
            .next()
            .map(|(&(_, commit_lsn), &head)| (commit_lsn, head))
    }
}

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
        let timeline = self.get_timeline_mut(timeline_id);
        let base_lsn = std::mem::replace(&mut timeline.get_commits_mut().head_lsn, lsn);
        let base_attributes =
            std::mem::replace(&mut timeline.get_commits_mut().head_attributes, attributes);
        if base_lsn == timeline.link.fork_lsn
            || base_lsn <= self.retention.last_closed_lsn
            || base_attributes != attributes
        {
            self.retention.superseded_heads.insert((timeline_id, lsn), (base_lsn, base_attributes));
            self.retention.commit_timelines.insert(lsn, timeline_id);
        }
        self.time_index.add_entry(now, lsn);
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
        while let Some((_, cutoff_lsn)) =
            self.retention.epochs.pop_front_if(|(end_time, _)| *end_time + window <= now)
        {
            self.retention.cutoff_lsn = cutoff_lsn;
            self.advance_cutoff(cutoff_lsn);
        }
        self.schedule_retention(
            self.retention.epochs.front().map(|&(end_time, _)| end_time + window),
        );
    }

    fn schedule_retention(&mut self, time: Option<Timestamp>) {
        if let Some(previous_time) = std::mem::replace(&mut self.retention.deadline, time) {
            self.deadlines.remove(&(previous_time, Deadline::AdvanceRetention));
        }
        self.deadlines.extend(time.map(|time| (time, Deadline::AdvanceRetention)));
    }

    fn advance_cutoff(&mut self, cutoff_lsn: Lsn) {
        self.retention.increment_version();
        self.time_index.remove_before(cutoff_lsn);
        while let Some(&(lsn, timeline_id)) = self.retention.commit_timelines.get_min()
            && lsn <= cutoff_lsn
        {
            self.retention.commit_timelines.remove(&lsn);
            self.retention.superseded_heads.remove(&(timeline_id, lsn));
            let next_commit = self.retention.find_next_commit(timeline_id, cutoff_lsn);
            let timeline = self.get_timeline_mut(timeline_id);
            timeline.get_commits_mut().retained_from =
                next_commit.map_or(timeline.get_head_lsn(), |(_, (base_lsn, _))| base_lsn);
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
                lsn if lsn.0 < timeline_id.0 && rules_version >= RulesVersion::V2 => {
                    lsn.min(fork_lsn)
                }
                lsn => (self.find_ambiguous_range(timeline, Position::Lsn(lsn)))
                    .filter(|_| rules_version >= RulesVersion::V2)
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
        let lsn = self.time_index.find_lsn(time).ok_or_else(|| {
            error!(PositionNotRetained, "the timestamp precedes the tenant's retained history")
        })?;
        let min_lsn = if time >= timeline.created_at { timeline.link.fork_lsn } else { Lsn::ZERO };
        Ok(lsn.clamp(min_lsn, timeline.get_head_lsn()))
    }

    /// A lease ends with its branch.
    pub(crate) fn set_lease(
        &mut self,
        lease_id: LeaseId,
        timeline_id: TimelineId,
        lsn: Lsn,
        duration: Duration,
        now: Timestamp,
    ) -> Result<RecordOutcome> {
        if duration.is_zero() {
            self.release_lease(lease_id);
            return Ok(RecordOutcome::Done);
        }
        let is_renewal = self
            .retention
            .leases
            .get(&lease_id)
            .is_some_and(|lease| (lease.timeline_id, lease.lsn) == (timeline_id, lsn));
        let timeline =
            self.timelines.get(&timeline_id).filter(|timeline| timeline.branch.is_some());
        ensure!(
            lsn <= self.last_lsn
                && timeline.is_some_and(|timeline| is_renewal || timeline.is_retained(lsn)),
            PositionNotRetained,
            "lsn={lsn} of timeline_id={timeline_id} is not retained"
        );
        self.release_lease(lease_id);
        let lease = Lease { timeline_id, lsn, expires_at: now + duration };
        self.retention.leases.insert(lease_id, lease);
        self.retention.increment_version();
        self.deadlines.insert((lease.expires_at, Deadline::ReleaseLease(lease_id)));
        Ok(RecordOutcome::Done)
    }

    pub(crate) fn release_lease(&mut self, lease_id: LeaseId) {
        if let Some(lease) = self.retention.leases.remove(&lease_id) {
            self.retention.increment_version();
            self.deadlines.remove(&(lease.expires_at, Deadline::ReleaseLease(lease_id)));
        }
    }

    pub fn get_retention_version(&self) -> u64 {
        self.retention.version
    }

    /// Takes time proportional to the number of timelines.
    pub fn create_retention_snapshot(&self) -> RetentionSnapshot {
        let timelines = self.timelines.values().map(|timeline| RetainedTimeline {
            link: timeline.link,
            retained_from: timeline.branch.as_ref().map(|_| timeline.get_retained_from()),
        });
        let leases = (self.retention.leases.values())
            .filter(|lease| {
                self.timelines
                    .get(&lease.timeline_id)
                    .is_some_and(|timeline| timeline.branch.is_some())
            })
            .map(|lease| (lease.timeline_id, lease.lsn))
            .chain(self.list_replay_bases());
        let mut snapshot = RetentionSnapshot {
            version: self.retention.version,
            lsn: self.last_lsn,
            timelines: timelines.collect(),
            leases: leases.collect(),
        };
        self.add_pinned_positions(&mut snapshot);
        snapshot
    }
}
