use Trust::{Stale, Unverified, Verified};

use super::*;
use crate::{admission::create_membership, raft_types::create_log_id};

/// Returns the status of a verified replica with an empty log.
pub(super) fn create_status(replica_id: ReplicaId) -> ReplicaStatus {
    ReplicaStatus {
        replica_id,
        format_version: 1,
        origin: Origin::Learner,
        history_id: None,
        history: Default::default(),
        tombstone: None,
        trust: Verified,
        generations: Generations::default(),
        term: 0,
        last_log_id: None,
        membership: None,
        external_members: Ok(Vec::new()),
        is_leader: false,
        is_healthy: true,
        has_stalled_recently: false,
        is_override_pending: false,
        time: Default::default(),
    }
}

/// Voter `n` has term `n` and last index `10 * n`. `None` does not respond.
fn compute_fence_of(trusts: &[Option<Trust>]) -> Option<(u64, u64)> {
    let addresses: Vec<_> = (0..trusts.len()).map(|index| format!("host{index}")).collect();
    let membership = create_membership((0..).zip(addresses.iter().map(String::as_str)));
    let statuses = (0..).zip(addresses).zip(trusts).filter_map(|((id, address), trust)| {
        let status = ReplicaStatus {
            trust: (*trust)?,
            term: id,
            last_log_id: Some(create_log_id(0, 10 * id)),
            membership: Some(membership.clone()),
            ..create_status(id)
        };
        Some((address, status))
    });
    compute_fence(0, &statuses.collect())
        .ok()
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
    assert_eq!(compute_fence_of(&[unverified, verified, verified, verified, None]), Some((3, 30)));
    assert_eq!(compute_fence_of(&[unverified, verified, verified, unverified, None]), None);
}

/// A forgotten quorum consists of voters that are absent, stale, or unverified and rolled back. At
/// most a minority of the disks is stale or rolled back.
#[test]
fn wait_exactly_while_a_quorum_may_have_left_no_intact_replica() {
    let choices = [None, Some(Stale), Some(Unverified), Some(Verified)];
    for voter_count in [1, 3, 5] {
        for combination in 0..1 << (2 * voter_count) {
            let trusts: Vec<_> =
                (0..voter_count).map(|index| choices[combination >> (2 * index) & 3]).collect();
            let [absent_count, stale_count, unverified_count, _] =
                choices.map(|choice| trusts.iter().filter(|trust| **trust == choice).count());
            let minority = voter_count / 2;
            let lost_count = (stale_count + unverified_count).min(minority).max(stale_count);
            let has_intact_replica = absent_count + lost_count <= minority;
            assert_eq!(compute_fence_of(&trusts).is_some(), has_intact_replica, "{trusts:?}");
        }
    }
}
