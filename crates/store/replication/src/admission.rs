//! Decides when a replica may take part in Raft. Every function here waits until it may.
//!
//! **Founding.** A group is created in two phases: every member durably records the same initial
//! membership, and only then does any of them start. After the first commit, every member that still
//! has its disk therefore reports that the group exists.
//!
//! **Fencing.** After a reboot, nothing shows whether a disk is current. The replica asks its peers
//! for the latest term and entry, which bound what it can have promised, and behaves as if it had made
//! those promises until its log has caught up. See `fence` and `generations`.

use std::{collections::BTreeSet, time::Duration};

use futures_util::future::join_all;
use openraft::BasicNode;
use tokio::time::{self, Instant};

use crate::{
    fence::{
        Fence, OVERRIDE_ADVICE, compute_complete_fence, compute_fence, find_latest_membership,
        list_external_members,
    },
    generations::Generations,
    group_state::GroupState,
    history::DIVERGENCE_ADVICE,
    identity::Origin,
    messages::{RecordGeneration, ReplicaKey, ReplicaStatus, Statuses},
    raft_types::{Membership, ReplicaId, is_quorum},
    replica::Replica,
};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(250);
const RECORD_TIMEOUT: Duration = Duration::from_secs(5);
const FIRST_WARNING_DELAY: Duration = Duration::from_secs(3);
const WARNING_INTERVAL: Duration = Duration::from_secs(30);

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

/// The first phase of founding: returns the initial membership that includes this unassigned replica,
/// and the history ID. The preferred leader chooses them, and the others adopt them.
pub(crate) async fn choose_founding_membership(
    group: &GroupState,
    replica: &Replica,
) -> (Membership, Option<u64>) {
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
                return (membership.clone(), status.history_id);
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
            return (create_membership(members.iter().map(get_voter)), Some(replica.id));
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

/// Asks the members, `additional_addresses`, the nodes of the latest membership that any of them knows, and
/// those of [`list_external_members`]. A node that holds another history counts as unreachable.
pub(crate) async fn collect_all_statuses(
    group: &GroupState,
    replica: &Replica,
    additional_addresses: &[String],
) -> Statuses {
    let mut addresses: BTreeSet<_> = group.list_members().into_iter().collect();
    addresses.extend(additional_addresses.iter().cloned());
    addresses.extend(group.leader_hint.read().clone());
    addresses.insert(group.node.config.address.clone());
    addresses.extend(replica.find_membership().iter().flat_map(list_addresses));
    let collect_statuses = async |addresses: BTreeSet<String>| {
        let mut statuses = group.collect_statuses(addresses).await;
        let history = replica.compute_history();
        statuses.retain(|address, status| {
            if replica.is_other_history(status.history_id) {
                tracing::warn!(
                    group_id = group.id,
                    address,
                    "a node holds another founding of the group"
                );
                return false;
            }
            let has_diverged = history.has_diverged_from(&status.history);
            if has_diverged {
                tracing::error!(
                    group_id = group.id,
                    address,
                    "a node's log has diverged from this one: {DIVERGENCE_ADVICE}"
                );
            }
            !has_diverged
        });
        statuses
    };
    let mut statuses = collect_statuses(addresses.clone()).await;
    let list_required_addresses = |membership: &Membership| {
        let members = list_external_members(replica.id, &statuses, membership)
            .into_iter()
            .flatten()
            .map(str::to_owned);
        Vec::from_iter(list_addresses(membership).chain(members))
    };
    let other_addresses: BTreeSet<_> = (find_latest_membership(&statuses).into_iter())
        .flat_map(list_required_addresses)
        .filter(|address| !addresses.contains(address))
        .collect();
    statuses.extend(collect_statuses(other_addresses).await);
    statuses
}

/// Records a new generation on the voters, and returns the higher of the fences before and after that.
pub(crate) async fn wait_for_fence(group: &GroupState, replica: &Replica) -> Fence {
    let mut poller = Poller::new(group.id);
    let (mut term, mut last_log_id, mut generation) = (0, None, None);
    let (mut recorded_ids, mut synced_ids) = (BTreeSet::new(), BTreeSet::from([replica.id]));
    loop {
        let statuses = collect_all_statuses(group, replica, &[]).await;
        let reason = match compute_fence(replica.id, &statuses) {
            Err(reason) => reason,
            Ok(mut fence) => {
                (term, last_log_id) = (fence.term.max(term), fence.last_log_id.max(last_log_id));
                let next_generation =
                    fence.generations.get_generation(replica.id) + fence.generation_step;
                let generation = *generation.get_or_insert(next_generation);
                fence.generations.merge_from(&Generations::from_iter([(replica.id, generation)]));
                replica.log.merge_generations(&fence.generations);
                // A voter may have returned to an old disk since it recorded the generation.
                for status in statuses.values().filter(|status| status.replica_id != replica.id) {
                    if status.generations.get_generation(replica.id) < generation {
                        recorded_ids.remove(&status.replica_id);
                        synced_ids.remove(&status.replica_id);
                    }
                }
                fence.voters.retain(|id, _| !synced_ids.contains(id));
                if is_quorum(&fence.membership, |id| synced_ids.contains(&id)) {
                    fence.voters.retain(|id, _| !recorded_ids.contains(id));
                }
                if fence.voters.is_empty() {
                    replica.wait_reason.lock().take();
                    return Fence { term, last_log_id, ..fence };
                }
                let record_generation = async |(replica_id, address): (ReplicaId, String)| {
                    let target = ReplicaKey { group_id: group.id, replica_id };
                    let request = RecordGeneration { target, replica_id: replica.id, generation };
                    let result =
                        group.node.control_rpc.call(&address, &request, RECORD_TIMEOUT).await;
                    (replica_id, address, result)
                };
                let mut reason = None;
                for (id, address, result) in
                    join_all(fence.voters.into_iter().map(record_generation)).await
                {
                    recorded_ids.extend(result.is_ok().then_some(id));
                    let cause = match result {
                        Ok(true) => {
                            synced_ids.insert(id);
                            continue;
                        }
                        Ok(false) => "its WAL is stalled or unwritable".to_owned(),
                        Err(error) => error.to_string(),
                    };
                    reason = Some(format!(
                        "node {address} has not recorded this node's reboot: {cause}"
                    ));
                }
                let Some(reason) = reason else { continue };
                reason
            }
        };
        *replica.wait_reason.lock() = Some(reason.clone());
        poller.wait_for_next_poll(&reason).await;
    }
}

/// Waits until the log of a running, fenced replica durably reaches its fence.
pub(crate) async fn wait_for_catch_up(group: &GroupState, replica: &Replica) {
    let mut poller = Poller::new(group.id);
    let mut previous_log_id = *replica.fence.lock();
    loop {
        let fence = *replica.fence.lock();
        if replica.log.get_last_log_id() >= fence {
            return group.node.wal.flush().await;
        }
        poller.wait_for_next_poll(&format!("the log has not caught up with entry {fence:?}")).await;
        // The fence can name an unsynced entry that its only holder has since lost. Any two consecutive
        // complete rounds are sufficient by themselves, so the lower fence applies.
        let statuses = collect_all_statuses(group, replica, &[]).await;
        if let Ok(Fence { last_log_id, .. }) = compute_complete_fence(replica.id, &statuses) {
            *replica.fence.lock() = fence.min(last_log_id.max(previous_log_id));
            previous_log_id = last_log_id;
        }
    }
}
