//! Decides when a replica may take part in Raft. Every function here waits until it may.
//!
//! **Founding.** A group is created in two phases: every member durably records the same initial
//! membership, and only then does any of them start. After the first commit, every member that still
//! has its disk therefore reports that the group exists.
//!
//! **Fencing.** After a reboot, nothing shows whether a disk is current. The replica asks its peers
//! for the latest term and entry, which bound what it can have promised, and behaves as if it had made
//! those promises until its log has caught up.

use std::{collections::BTreeSet, time::Duration};

use openraft::BasicNode;
use tokio::time::{self, Instant};

use crate::{
    group::{GroupState, Statuses},
    identity::Origin,
    messages::{ReplicaStatus, Trust},
    raft_types::{LogId, Membership, ReplicaId, get_address, is_quorum},
    replica::Replica,
};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(250);
const FIRST_WARNING_DELAY: Duration = Duration::from_secs(3);
const WARNING_INTERVAL: Duration = Duration::from_secs(30);
pub(crate) const OVERRIDE_ADVICE: &str =
    "if those members are lost for good, restart the others with the force-recovery override";

/// Paces a polling loop, and logs why it waits.
pub(crate) struct Poller {
    group_id: u32,
    start: Instant,
    next_warning: Instant,
}

impl Poller {
    pub fn new(group_id: u32) -> Self {
        let start = Instant::now();
        Self { group_id, start, next_warning: start + FIRST_WARNING_DELAY }
    }

    pub async fn wait_for_next_poll(&mut self, reason: &str) {
        if Instant::now() >= self.next_warning {
            self.next_warning = Instant::now() + WARNING_INTERVAL;
            tracing::warn!(group_id = self.group_id, "waiting: {reason}");
        }
        time::sleep((self.start.elapsed() / 8).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)).await;
    }
}

pub(crate) fn list_addresses(membership: &Membership) -> impl Iterator<Item = String> {
    membership.nodes().map(|(_, node)| node.addr.clone())
}

pub(crate) fn create_membership<'a>(
    voters: impl Iterator<Item = (ReplicaId, &'a str)>,
) -> Membership {
    let nodes = voters.map(|(replica_id, address)| (replica_id, BasicNode::new(address)));
    nodes.collect::<std::collections::BTreeMap<_, _>>().into()
}

/// The first phase of founding: returns the initial membership that includes this unassigned replica.
/// The preferred leader chooses it, and the others adopt it.
pub(crate) async fn choose_founding_membership(
    group: &GroupState,
    replica: &Replica,
) -> Membership {
    let mut member_receiver = group.members.clone();
    // Former members may hold the group too.
    let mut known_addresses = BTreeSet::new();
    let mut poller = Poller::new(group.id);
    loop {
        let members = member_receiver.borrow_and_update().clone();
        if group.node.config.force_recovery.is_some() {
            known_addresses.clear();
        }
        known_addresses.extend(members.iter().cloned());
        if !members.contains(&group.node.config.address) {
            if member_receiver.changed().await.is_err() {
                std::future::pending::<()>().await;
            }
            poller = Poller::new(group.id);
            continue;
        }
        let statuses = group.collect_statuses(known_addresses.iter().cloned()).await;
        for status in statuses.values() {
            if let Origin::Founder(membership) = &status.origin
                && membership.get_node(&replica.id).is_some()
            {
                return membership.clone();
            }
        }
        let unreachable: Vec<_> =
            known_addresses.iter().filter(|address| !statuses.contains_key(*address)).collect();
        let reason = if statuses.values().any(|status| status.origin != Origin::Unassigned) {
            format!(
                "this disk is empty and the group exists, so a leader must add this node, which \
                 takes a majority of the members that hold the group; {OVERRIDE_ADVICE}"
            )
        } else if !unreachable.is_empty() {
            format!(
                "the group is created only when all members respond, and {unreachable:?} do not"
            )
        } else if members[0] != group.node.config.address {
            format!("node {} has not created the group yet", members[0])
        } else if let Err(reason) = group.node.founding_check.read()(group.id) {
            reason
        } else {
            let get_voter = |address| (statuses[address].replica_id, String::as_str(address));
            return create_membership(members.iter().map(get_voter));
        };
        poller.wait_for_next_poll(&reason).await;
    }
}

/// The second phase of founding: waits until every founder has recorded `membership` or lost its disk.
pub(crate) async fn wait_for_founders(group: &GroupState, membership: &Membership) {
    let origin = Origin::Founder(membership.clone());
    let mut poller = Poller::new(group.id);
    loop {
        let statuses = group.collect_statuses(list_addresses(membership)).await;
        let is_ready = |replica_id: ReplicaId, address: &str| {
            let status = statuses.get(address);
            status.is_some_and(|status| status.replica_id != replica_id || status.origin == origin)
        };
        let pending: Vec<_> = (membership.nodes())
            .filter_map(|(id, node)| (!is_ready(*id, &node.addr)).then_some(&node.addr))
            .collect();
        let has_started =
            |status: &ReplicaStatus| status.origin == origin && status.last_log_id.is_some();
        if pending.is_empty() || statuses.values().any(has_started) {
            return;
        }
        let reason = format!("the founders {pending:?} have not recorded the initial membership");
        poller.wait_for_next_poll(&reason).await;
    }
}

/// An upper bound on what a replica has promised.
#[derive(Debug, PartialEq)]
pub(crate) struct Fence {
    pub term: u64,
    pub last_log_id: Option<LogId>,
}

/// Returns the membership of the longest log that is not known to be stale.
pub(crate) fn find_latest_membership(statuses: &Statuses) -> Option<&Membership> {
    let candidates = statuses.values().filter(|status| status.trust != Trust::Stale);
    candidates.max_by_key(|status| status.last_log_id)?.membership.as_ref()
}

/// Returns a fence if the statuses include a witness of every quorum that ever formed. That holds for
/// a quorum of verified voters. It also holds for all voters, provided that the disks of a majority
/// are current, so a majority must not be known to be old or empty. No weaker condition is
/// sufficient; see "A reboot while a member is absent" in journal/replication.md.
pub(crate) fn compute_fence(statuses: &Statuses) -> Option<Fence> {
    let membership = find_latest_membership(statuses)?;
    let get_status = |replica_id| statuses.get(get_address(membership, replica_id)?);
    let get_usable_status = |replica_id| {
        get_status(replica_id)
            .filter(|status| status.replica_id == replica_id && status.trust != Trust::Stale)
    };
    let has_verified_quorum = is_quorum(membership, |replica_id| {
        get_usable_status(replica_id).is_some_and(|status| status.trust == Trust::Verified)
    });
    let has_all_voters = membership.voter_ids().all(|replica_id| get_status(replica_id).is_some())
        && is_quorum(membership, |replica_id| get_usable_status(replica_id).is_some());
    let usable_statuses = membership.voter_ids().filter_map(get_usable_status);
    (has_verified_quorum || has_all_voters).then(|| Fence {
        term: statuses.values().map(|status| status.term).max().unwrap_or_default(),
        last_log_id: usable_statuses.filter_map(|status| status.last_log_id).max(),
    })
}

/// Asks the members, `additional_addresses`, and the nodes of the latest membership that any of them knows.
pub(crate) async fn collect_all_statuses(
    group: &GroupState,
    replica: &Replica,
    additional_addresses: &[String],
) -> Statuses {
    let mut addresses: BTreeSet<_> = group.list_members().into_iter().collect();
    addresses.extend(additional_addresses.iter().cloned());
    addresses.insert(group.node.config.address.clone());
    addresses.extend(replica.find_membership().iter().flat_map(list_addresses));
    let mut statuses = group.collect_statuses(addresses.iter().cloned()).await;
    let other_addresses: BTreeSet<_> = (find_latest_membership(&statuses).into_iter())
        .flat_map(list_addresses)
        .filter(|address| !addresses.contains(address))
        .collect();
    statuses.extend(group.collect_statuses(other_addresses).await);
    statuses
}

pub(crate) async fn wait_for_fence(group: &GroupState, replica: &Replica) -> Fence {
    let mut poller = Poller::new(group.id);
    loop {
        let statuses = collect_all_statuses(group, replica, &[]).await;
        if let Some(fence) = compute_fence(&statuses) {
            replica.wait_reason.lock().take();
            return fence;
        }
        let absent_addresses: Vec<_> = (find_latest_membership(&statuses).into_iter())
            .flat_map(|membership| {
                membership.voter_ids().filter_map(|id| get_address(membership, id))
            })
            .filter(|address| !statuses.contains_key(*address))
            .collect();
        let reason = if absent_addresses.is_empty() {
            format!("most members' disks are empty, old or corrupt; {OVERRIDE_ADVICE}")
        } else {
            format!(
                "after a reboot this disk could be an old copy, and {absent_addresses:?} may hold \
                 commits that it lacks; start those members, on an empty disk if theirs is \
                 destroyed; {OVERRIDE_ADVICE}"
            )
        };
        *replica.wait_reason.lock() = Some(reason.clone());
        poller.wait_for_next_poll(&reason).await;
    }
}

/// Waits until the log of a running, fenced replica durably reaches its fence.
pub(crate) async fn wait_for_catch_up(group: &GroupState, replica: &Replica) {
    let mut poller = Poller::new(group.id);
    loop {
        let fence = *replica.fence.lock();
        if replica.log.get_last_log_id() >= fence {
            return group.node.wal.flush().await;
        }
        poller.wait_for_next_poll(&format!("the log has not caught up with entry {fence:?}")).await;
        // The fence can name an unsynced entry that its only holder has since lost. Every fence is
        // sufficient by itself, so the lower one applies.
        if let Some(new_fence) = compute_fence(&collect_all_statuses(group, replica, &[]).await) {
            *replica.fence.lock() = fence.min(new_fence.last_log_id);
        }
    }
}

#[cfg(test)]
mod tests {
    use Trust::{Stale, Unverified, Verified};

    use super::*;
    use crate::raft_types::create_log_id;

    /// Voter `n` has term `n` and last index `10 * n`. `None` does not respond.
    fn compute_fence_of(trusts: &[Option<Trust>]) -> Option<(u64, u64)> {
        let addresses: Vec<_> = (0..trusts.len()).map(|index| format!("host{index}")).collect();
        let membership = create_membership((0..).zip(addresses.iter().map(String::as_str)));
        let statuses = (0..).zip(addresses).zip(trusts).filter_map(|((id, address), trust)| {
            let status = ReplicaStatus {
                replica_id: id,
                format_version: 1,
                origin: Origin::Learner,
                trust: (*trust)?,
                term: id,
                last_log_id: Some(create_log_id(0, 10 * id)),
                membership: Some(membership.clone()),
                is_leader: false,
                is_healthy: true,
                is_override_pending: false,
            };
            Some((address, status))
        });
        compute_fence(&statuses.collect())
            .map(|fence| (fence.term, fence.last_log_id.unwrap().index))
    }

    #[test]
    fn require_a_verified_quorum_or_all_voters_with_an_intact_majority() {
        let (verified, unverified, stale) = (Some(Verified), Some(Unverified), Some(Stale));
        assert_eq!(compute_fence_of(&[unverified]), Some((0, 0)));
        assert_eq!(compute_fence_of(&[unverified, verified, None]), None);
        assert_eq!(compute_fence_of(&[unverified, unverified, unverified]), Some((2, 20)));
        assert_eq!(compute_fence_of(&[unverified, unverified, stale]), Some((2, 10)));
        assert_eq!(compute_fence_of(&[unverified, stale, stale]), None);
        assert_eq!(
            compute_fence_of(&[unverified, verified, verified, verified, None]),
            Some((3, 30))
        );
        assert_eq!(compute_fence_of(&[unverified, verified, verified, unverified, None]), None);
    }

    /// A forgotten quorum consists of voters that are absent, stale, or unverified and rolled back. At
    /// most a minority of the disks is stale or rolled back.
    #[test]
    fn wait_exactly_while_a_quorum_may_have_left_no_witness() {
        let choices = [None, Some(Stale), Some(Unverified), Some(Verified)];
        for voter_count in [1, 3, 5] {
            for combination in 0..1 << (2 * voter_count) {
                let trusts: Vec<_> =
                    (0..voter_count).map(|index| choices[combination >> (2 * index) & 3]).collect();
                let [absent_count, stale_count, unverified_count, _] =
                    choices.map(|choice| trusts.iter().filter(|trust| **trust == choice).count());
                let minority = voter_count / 2;
                let lost_count = (stale_count + unverified_count).min(minority).max(stale_count);
                let has_witness = absent_count + lost_count <= minority;
                assert_eq!(compute_fence_of(&trusts).is_some(), has_witness, "{trusts:?}");
            }
        }
    }
}
