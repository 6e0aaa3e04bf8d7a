//! Decides whether one round of statuses bounds what an unverified replica can have promised.
//! The safety argument is in journal/decisions/replica-generations.md.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    generations::Generations,
    identity::Origin,
    messages::{ReplicaStatus, Statuses, Trust},
    raft_types::{LogId, Membership, ReplicaId, get_address, is_quorum},
};

/// More than a leader can raise a generation by within one term, at one step for each interrupted
/// verification.
const TERM_ENDING_GENERATION_STEP: u64 = 1 << 20;

/// An upper bound on what a replica has promised.
#[derive(Debug)]
pub(crate) struct Fence {
    pub term: u64,
    pub last_log_id: Option<LogId>,
    pub generations: Generations,
    pub membership: Membership,
    /// The addresses of the voters that responded and hold their replicas.
    pub voters: BTreeMap<ReplicaId, String>,
    /// The replica's next generation exceeds the one in `generations` by this.
    pub generation_step: u64,
}

/// Returns the membership of the longest log that is not known to be stale.
pub(crate) fn find_latest_membership(statuses: &Statuses) -> Option<&Membership> {
    let candidates = statuses.values().filter(|status| status.trust != Trust::Stale);
    candidates.max_by_key(|status| status.last_log_id)?.membership.as_ref()
}

fn get_usable_status<'a>(
    statuses: &'a Statuses,
    membership: &Membership,
    replica_id: ReplicaId,
) -> Option<&'a ReplicaStatus> {
    (statuses.get(get_address(membership, replica_id)?))
        .filter(|status| status.replica_id == replica_id && status.trust != Trust::Stale)
}

/// Returns the further nodes that must respond if a voter has lost its replica, which may have been the only
/// one that knew of a later membership. The error is the reason to wait.
pub(crate) fn list_external_members<'a>(
    own_id: ReplicaId,
    statuses: &'a Statuses,
    membership: &Membership,
) -> Result<Vec<&'a str>, String> {
    let lost_voters: Vec<_> = (membership.voter_ids())
        .filter(|&id| get_usable_status(statuses, membership, id).is_none())
        .filter_map(|id| statuses.get(get_address(membership, id)?))
        .collect();
    let own_status =
        statuses.values().find(|it| it.replica_id == own_id && !lost_voters.is_empty());
    let own_list = own_status.map(|status| status.external_members.as_ref()).transpose()?;
    // An emptied node received its list after the loss, whereas `own_list` may come from an old disk.
    let lists = lost_voters.into_iter().flat_map(|status| &status.external_members).chain(own_list);
    Ok(lists.flatten().map(String::as_str).collect())
}

fn merge_generations(statuses: &Statuses) -> Generations {
    let mut generations = Generations::default();
    statuses.values().for_each(|status| generations.merge_from(&status.generations));
    generations
}

/// Returns whether a quorum can elect a leader without a fence.
pub(crate) fn has_verified_quorum(statuses: &Statuses) -> bool {
    let Some(membership) = find_latest_membership(statuses) else { return false };
    let generations = merge_generations(statuses);
    is_quorum(membership, |id| {
        get_usable_status(statuses, membership, id).is_some_and(|status| {
            status.trust == Trust::Verified
                && status.generations.get_generation(id) == generations.get_generation(id)
        })
    })
}

/// Returns the highest values in `statuses`, whether or not they are a bound.
fn combine_statuses(statuses: &Statuses, membership: &Membership) -> Fence {
    let usable_statuses = statuses.iter().filter(|(_, status)| {
        membership.voter_ids().any(|id| id == status.replica_id) && status.trust != Trust::Stale
    });
    Fence {
        term: statuses.values().map(|status| status.term).max().unwrap_or_default(),
        last_log_id: usable_statuses.clone().filter_map(|(_, status)| status.last_log_id).max(),
        generations: merge_generations(statuses),
        membership: membership.clone(),
        voters: usable_statuses.map(|(address, it)| (it.replica_id, address.clone())).collect(),
        generation_step: 1,
    }
}

/// Returns the fence of the replica `own_id`, or the reason to wait.
pub(crate) fn compute_fence(own_id: ReplicaId, statuses: &Statuses) -> Result<Fence, String> {
    compute_complete_fence(own_id, statuses).or_else(|reason| {
        let membership = find_latest_membership(statuses).filter(|_| has_verified_quorum(statuses));
        // An absent voter may still count a forgotten acknowledgement, so its term must end.
        let fence = combine_statuses(statuses, membership.ok_or(reason)?);
        Ok(Fence { generation_step: TERM_ENDING_GENERATION_STEP, ..fence })
    })
}

/// Like [`compute_fence`], for a fence that also holds if the current term continues.
pub(crate) fn compute_complete_fence(
    own_id: ReplicaId,
    statuses: &Statuses,
) -> Result<Fence, String> {
    let describe_loss =
        || format!("most members' disks are empty, old or corrupt; {OVERRIDE_ADVICE}");
    let membership = find_latest_membership(statuses).ok_or_else(describe_loss)?;
    let fence = combine_statuses(statuses, membership);
    if membership.voter_ids().all(|id| id != own_id)
        && statuses.values().any(|status| status.is_leader && status.term == fence.term)
        && has_verified_quorum(statuses)
    {
        return Ok(fence);
    }

    let mut required_addresses = BTreeSet::new();
    for replica_id in membership.voter_ids() {
        let address = get_address(membership, replica_id).ok_or_else(describe_loss)?;
        required_addresses.insert(address);
        let Some(status) = statuses.get(address) else { continue };
        if fence.voters.contains_key(&replica_id) {
            continue;
        }
        // Version 1 of the identity file records a removal without a tombstone.
        if status.tombstone > fence.last_log_id
            || (status.tombstone.is_none() && status.origin == Origin::Removed)
        {
            return Err(format!(
                "node {address} has left the membership that the responding nodes hold, so their \
                 disks are old; start the current members; {OVERRIDE_ADVICE}"
            ));
        }
    }
    required_addresses.extend(list_external_members(own_id, statuses, membership)?);
    let absent_addresses: Vec<_> =
        required_addresses.into_iter().filter(|address| !statuses.contains_key(*address)).collect();
    if !absent_addresses.is_empty() {
        return Err(format!(
            "after a reboot this disk could be an old copy, and {absent_addresses:?} may hold \
             commits that it lacks; start those members, on an empty disk if theirs is \
             destroyed; {OVERRIDE_ADVICE}"
        ));
    }
    is_quorum(membership, |id| fence.voters.contains_key(&id))
        .then_some(fence)
        .ok_or_else(describe_loss)
}

#[cfg(test)]
mod model;
#[cfg(test)]
mod tests;

pub(crate) const OVERRIDE_ADVICE: &str =
    "if those members are lost for good, restart the others with the force-recovery override";
