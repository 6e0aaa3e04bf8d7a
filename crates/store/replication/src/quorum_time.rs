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
use tokio::time::{self, Instant};

use crate::{
    admission::create_membership,
    forced_recovery::{remove_marker, write_marker},
    group_state::GroupState,
    messages::{GetTime, ReplicaKey},
    peer_clocks::{ClockSource, MAX_CLOCK_OFFSET, MAX_UNCERTAINTY, TimeBounds},
    raft_types::{Membership, ReplicaId, get_address, is_quorum},
    replica::Replica,
};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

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
        let (mut member_ids, mut has_marker) = (BTreeMap::new(), false);
        loop {
            // Raft publishes its membership shortly after it starts.
            let mut interval = self.node.config.heartbeat_interval;
            if let Some(membership) = self.find_membership() {
                interval = POLL_INTERVAL;
                self.detect_clock_step();
                self.peer_clocks.forget_wrong_reports(group.get_time_bounds());
                self.select_clock_source(group, &membership, &mut member_ids).await;
                // A group without a leader may need the same list again, which the marker would prevent.
                let needs_marker = !group.former_survivors.is_empty()
                    && has_too_few_voters(&membership, group.list_members().len());
                if needs_marker && !has_marker && group.get_leader_term().is_ok() {
                    has_marker = write_marker(group, &group.former_survivors).await.is_ok();
                } else if has_marker && !needs_marker {
                    has_marker = remove_marker(group).await.is_err();
                }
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
        let survivors = match self.node.config.get_named_survivors() {
            [] => &group.former_survivors[..],
            addresses => addresses,
        };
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
