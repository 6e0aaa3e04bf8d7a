//! Bounds the true time from the voters' wall clocks, of which a minority may be wrong.
//!
//! Invariant: an entry's time is neither before the proposal of its commands nor in the future. So a
//! timestamp never selects a later command, and no period that a command starts ends early.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures_util::future::join_all;
use pagefork_types::{Result, Timestamp, ensure};
use parking_lot::Mutex;
use tokio::time::{self, Instant};

use crate::{
    admission::create_membership,
    group::GroupState,
    messages::{GetTime, ReplicaKey},
    raft_types::{Membership, ReplicaId, get_address, is_quorum},
    replica::Replica,
};

/// Correct clocks differ by at most this much. A leader whose clock differs more dates its entries
/// by the other clocks, which delays each entry by a round trip.
const MAX_CLOCK_OFFSET: Duration = Duration::from_millis(10);
/// An entry waits for at most this long. A less precise report confirms no clock.
const MAX_UNCERTAINTY: Duration = Duration::from_millis(500);
/// The monotonic clock, by which a report advances, drifts by at most one part in this many.
const MAX_DRIFT_DIVISOR: u32 = 5000;
const REPORT_REFRESH_AGE: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub(crate) struct TimeBounds {
    pub earliest: Timestamp,
    pub latest: Timestamp,
}

impl TimeBounds {
    const UNKNOWN: Self = Self { earliest: Timestamp(0), latest: Timestamp(u64::MAX) };

    fn get_uncertainty(self) -> Duration {
        self.latest.get_duration_since(self.earliest)
    }

    fn overlaps(self, other: Self) -> bool {
        self.is_within(other, MAX_CLOCK_OFFSET)
    }

    fn is_within(self, other: Self, max_offset: Duration) -> bool {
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
    fn record_time(&self, replica_id: ReplicaId, time: Timestamp, sent_at: Instant) {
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

    fn has_recent_report(&self, replica_id: ReplicaId) -> bool {
        let reports = self.0.lock();
        reports.get(&replica_id).is_some_and(|it| it.received_at.elapsed() < REPORT_REFRESH_AGE)
    }

    /// Every majority contains a correct clock. The result is therefore `own_time` if a majority agrees
    /// with it, and otherwise spans from a time that a majority has reached to one that it has not passed.
    /// If no majority is near that span, most clocks are wrong, and only the earliest clock is a bound.
    fn compute_bounds(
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
    fn forget_wrong_reports(&self, bounds: TimeBounds) {
        let now = Instant::now();
        self.0.lock().retain(|_, report| report.get_bounds(now).is_within(bounds, MAX_UNCERTAINTY));
    }
}

/// Detects that the wall clock has advanced by more than the monotonic clock. Either it was set, or the machine
/// was suspended, in which case every earlier report lags by the length of the suspension.
pub(crate) struct ClockStepDetector {
    last_reading: (Instant, Timestamp),
    /// When the last step was detected, and the peers that have answered a later request.
    pending_step: Option<(Instant, BTreeSet<ReplicaId>)>,
}

impl ClockStepDetector {
    pub fn new(own_time: Timestamp) -> Self {
        Self { last_reading: (Instant::now(), own_time), pending_step: None }
    }

    fn record_report(&mut self, replica_id: ReplicaId, sent_at: Instant) {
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

/// Returns whether a minority of the members can be a quorum, as after a forced recovery.
fn has_too_few_voters(membership: &Membership, member_count: usize) -> bool {
    membership
        .get_joint_config()
        .iter()
        .all(|voter_ids| 2 * (voter_ids.len() / 2 + 1) < member_count)
}

impl Replica {
    pub fn record_peer_time(&self, replica_id: ReplicaId, time: Timestamp, sent_at: Instant) {
        self.peer_clocks.record_time(replica_id, time, sent_at);
        self.clock_step_detector.lock().record_report(replica_id, sent_at);
    }

    /// Returns whether the wall clock has stepped forward since a quorum last reported its clocks.
    fn detect_clock_step(&self) -> bool {
        let mut detector = self.clock_step_detector.lock();
        let (own_time, now) = (self.node.environment.clock.get_time(), Instant::now());
        let (instant, time) = std::mem::replace(&mut detector.last_reading, (now, own_time));
        if own_time > time + (now - instant) + MAX_CLOCK_OFFSET {
            detector.pending_step = Some((now, BTreeSet::from([self.id])));
        }
        detector.pending_step.take_if(|(_, replica_ids)| {
            self.get_active_membership()
                .is_some_and(|it| is_quorum(it.membership(), |id| replica_ids.contains(&id)))
        });
        detector.pending_step.is_some()
    }

    /// Asks the voters that have not reported their clocks in responses to entries. After this replica
    /// succeeds a failed leader, that leader's clock thus still outvotes a wrong one. Never returns.
    pub async fn poll_peer_clocks(&self, group: &GroupState) {
        let mut member_ids = BTreeMap::new();
        loop {
            // Raft publishes its membership shortly after it starts.
            let mut interval = self.node.config.heartbeat_interval;
            if let Some(membership) = self.find_membership() {
                interval = POLL_INTERVAL;
                self.detect_clock_step();
                self.peer_clocks.forget_wrong_reports(group.get_time_bounds());
                self.select_clock_source(group, &membership, &mut member_ids).await;
                let poll_clock = async |replica_id| {
                    let address = get_address(&membership, replica_id)?;
                    let request = GetTime(ReplicaKey { group_id: self.group_id, replica_id });
                    let sent_at = Instant::now();
                    let time = self.node.control_rpc.call(address, &request, POLL_INTERVAL).await;
                    time.ok().map(|time| self.record_peer_time(replica_id, time, sent_at))
                };
                let needs_report =
                    |&id: &ReplicaId| id != self.id && !self.peer_clocks.has_recent_report(id);
                let replica_ids: Vec<_> = membership.voter_ids().filter(needs_report).collect();
                join_all(replica_ids.into_iter().map(poll_clock)).await;
            }
            time::sleep_until(self.node.get_next_tick(interval)).await;
        }
    }

    /// `member_ids` keeps the last replica ID of each member that has responded.
    async fn select_clock_source(
        &self,
        group: &GroupState,
        membership: &Membership,
        member_ids: &mut BTreeMap<String, ReplicaId>,
    ) {
        let mut members = BTreeSet::from_iter(group.list_members());
        // Successors of lost nodes become members only when those are drained.
        let survivors = self.node.config.get_named_survivors();
        let needs_members = has_too_few_voters(membership, members.len());
        if needs_members {
            members.extend(survivors.iter().cloned());
            member_ids.retain(|address, _| members.contains(address));
            let poll_member = async |address| {
                let sent_at = Instant::now();
                let (address, status) = group.collect_statuses([address]).await.pop_first()?;
                self.record_peer_time(status.replica_id, status.time, sent_at);
                Some((address, status.replica_id))
            };
            member_ids
                .extend(join_all(members.into_iter().map(poll_member)).await.into_iter().flatten());
        } else {
            member_ids.clear();
        }
        let nodes = member_ids.iter().map(|(address, id)| (*id, address.as_str()));
        *self.clock_source.lock() = match member_ids.len() > membership.voter_ids().count() {
            _ if needs_members && 2 * member_ids.len() < survivors.len() => ClockSource::Unknown,
            true => ClockSource::Members(create_membership(nodes)),
            false => ClockSource::Voters,
        };
    }
}

impl GroupState {
    pub fn get_time_bounds(&self) -> TimeBounds {
        let Ok(replica) = self.get_replica() else { return TimeBounds::UNKNOWN };
        let Some(membership) = replica.get_active_membership() else { return TimeBounds::UNKNOWN };
        let own_time = self.node.environment.clock.get_time();
        let clock_source = replica.clock_source.lock();
        let needs_members =
            has_too_few_voters(membership.membership(), self.members.borrow().len());
        let membership = match &*clock_source {
            ClockSource::Members(members) if needs_members => members,
            ClockSource::Unknown if needs_members => return TimeBounds::UNKNOWN,
            _ => membership.membership(),
        };
        replica.peer_clocks.compute_bounds(membership, replica.id, own_time)
    }

    /// Returns a time between the call and its return. Waits only if no majority confirms this node's
    /// clock, or after that has stepped forward. Fails with `Unavailable` if the clocks do not bound the time closely.
    pub async fn wait_for_entry_time(&self) -> Result<Timestamp> {
        let deadline = Instant::now() + MAX_UNCERTAINTY;
        while self.get_replica().is_ok_and(|replica| replica.detect_clock_step()) {
            ensure!(
                Instant::now() < deadline,
                Unavailable,
                "no majority of group {} has reported its clocks since this node's clock stepped",
                self.id
            );
            Box::pin(time::sleep(MAX_CLOCK_OFFSET)).await;
        }
        let bounds = self.get_time_bounds();
        let uncertainty = bounds.get_uncertainty();
        ensure!(
            uncertainty <= MAX_UNCERTAINTY,
            Unavailable,
            "no majority of the clocks of group {} agrees to within {MAX_UNCERTAINTY:?}; correct \
             the nodes' clocks, or start the members that are down",
            self.id
        );
        if !uncertainty.is_zero() {
            Box::pin(time::sleep(uncertainty)).await;
        }
        Ok(bounds.latest)
    }
}
