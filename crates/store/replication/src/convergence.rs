//! The leader's loop that makes the Raft membership match the member list.
//!
//! Invariants:
//! - A replica ID enters the membership once, as a learner, right after the replica was created
//!   empty. An ID that a confirmed leader's membership lacks can therefore never vote again.
//! - A learner becomes a voter only when it has caught up.
//! - A move replaces a voter in one joint change. With both as voters, their failure domain would hold half
//!   of the votes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::Ordering,
    time::Duration,
};

use openraft::{BasicNode, ChangeMembers, Instant, async_runtime::WatchReceiver};
use pagefork_types::{ErrorCode, Result, ensure, error};
use parking_lot::Mutex;
use tokio::time;

use crate::{
    group_state::GroupState,
    messages::{RemovalProof, ReplicaKey, ResetReplica, Statuses, Trust},
    raft_types::{LogId, Membership, ReplicaId, get_address, is_quorum},
    replica::{Raft, Replica, convert_raft_error},
};

const STEP_INTERVAL: Duration = Duration::from_millis(200);
const CHANGE_TIMEOUT: Duration = Duration::from_secs(5);
/// Leadership moves to the preferred member once it has kept up for this many steps.
const MIN_HEALTHY_STEP_COUNT: u32 = 3;
/// It must also have responded as a voter for this long. After a partition, its connections to clients and
/// storage nodes wait for a retransmission, or until the RPC client replaces them within 9 s.
const MIN_RESPONSIVE_DURATION: Duration = Duration::from_secs(10);

impl GroupState {
    /// Returns a membership that was committed, and the group's latest, at a time during the call.
    pub async fn confirm_membership(&self) -> Result<(Membership, RemovalProof)> {
        let replica = self.get_replica()?;
        let term = self.get_leader_term()?;
        let raft = replica.get_raft()?;
        let state = raft.with_raft_state(|state| state.membership_state.clone());
        let state = state.await.map_err(convert_raft_error)?;
        self.confirm_leadership().await?;
        ensure!(
            state.committed() == state.effective() && self.get_leader_term()? == term,
            Unavailable,
            "the membership of group {} is changing",
            self.id
        );
        let proof = RemovalProof {
            history_id: replica.get_identity().history_id,
            history: replica.compute_history(),
            membership_log_id: *state.committed().log_id(),
        };
        Ok((state.committed().membership().clone(), proof))
    }
}

struct Convergence<'a> {
    group: &'a GroupState,
    replica: &'a Replica,
    raft: &'a Raft,
    /// The last entry that was committed at the previous step.
    previous_committed: Option<LogId>,
    preferred_healthy_step_count: u32,
    /// Since when each voter has responded without a gap, and has not been much slower than this node.
    responsive_since: BTreeMap<ReplicaId, time::Instant>,
    /// The voters that should take over because this node is partly cut off.
    successor_ids: &'a Mutex<BTreeSet<ReplicaId>>,
}

/// The leader's view at one step.
struct View {
    /// The members that should be voters.
    members: Vec<String>,
    /// The members beyond `max_voter_count`, which a move replaces.
    outgoing_members: Vec<String>,
    membership: Membership,
    /// The replicas that responded recently and hold what was committed at the previous step.
    current_ids: BTreeSet<ReplicaId>,
}

impl View {
    fn find_id(
        &self,
        mut ids: impl Iterator<Item = ReplicaId>,
        address: &str,
    ) -> Option<ReplicaId> {
        ids.find(|id| get_address(&self.membership, *id) == Some(address))
    }

    fn is_member(&self, replica_id: ReplicaId) -> bool {
        let address = get_address(&self.membership, replica_id);
        self.members.iter().any(|member| Some(member.as_str()) == address)
    }

    /// Returns the voters to move to. Former members stay until every member has a voter.
    /// Meanwhile a group with fewer voters than members, as after a forced recovery, promotes the
    /// learners that it has, so that its commits do not depend on one disk.
    fn compute_target_voters(&self) -> BTreeSet<ReplicaId> {
        let choose_voter = |address: &String| {
            let learner_ids =
                self.membership.non_write_voter_ids().filter(|id| self.current_ids.contains(id));
            self.find_id(learner_ids, address)
                .or(self.find_id(self.membership.voter_ids(), address))
        };
        if let Some(voter_ids) = self.members.iter().map(choose_voter).collect() {
            return voter_ids;
        }
        let replace_voter = |id| {
            let address = &self.membership.get_node(&id).expect("a voter has a node").addr;
            choose_voter(address).unwrap_or(id)
        };
        let mut voter_ids: BTreeSet<_> = self.membership.voter_ids().map(replace_voter).collect();
        for replica_id in self.members.iter().filter_map(choose_voter) {
            if voter_ids.len() < self.members.len() {
                voter_ids.insert(replica_id);
            }
        }
        voter_ids
    }
}

/// Never returns.
pub(crate) async fn converge_on_members(
    group: &GroupState,
    replica: &Replica,
    raft: &Raft,
) -> Result<()> {
    let mut leadership = group.leadership.subscribe();
    loop {
        let _ = leadership.wait_for(Option::is_some).await;
        let successor_ids = &Mutex::default();
        let mut convergence = Convergence {
            group,
            replica,
            raft,
            previous_committed: None,
            preferred_healthy_step_count: 0,
            responsive_since: BTreeMap::new(),
            successor_ids,
        };
        let perform_steps = async {
            while leadership.borrow().is_some() {
                if let Err(error) = convergence.perform_step().await {
                    tracing::debug!(%error, group_id = group.id, "cannot change the membership yet");
                }
                time::sleep_until(group.node.get_next_tick(STEP_INTERVAL)).await;
            }
        };
        tokio::select! {
            biased;
            () = perform_steps => {}
            () = group.monitor_reachability(replica, successor_ids) => {}
        }
    }
}

impl Convergence<'_> {
    fn capture_view(&mut self) -> View {
        let metrics = self.raft.metrics().borrow_watched().clone();
        let required_log_id = self.previous_committed.or(metrics.local_committed);
        self.previous_committed = metrics.local_committed;
        let timeout = self.group.node.config.max_election_timeout;
        let heartbeats = metrics.heartbeat.unwrap_or_default();
        let has_responded = |id: &ReplicaId| {
            heartbeats.get(id).copied().flatten().is_some_and(|time| time.elapsed() < timeout)
        };
        let current_ids = (metrics.replication.iter().flatten())
            .filter(|(id, matched)| **matched >= required_log_id && has_responded(id))
            .map(|(id, _)| *id)
            .chain([self.replica.id])
            .collect();
        let membership = metrics.membership_config.membership().clone();
        let is_responsive = |id: &ReplicaId| {
            has_responded(id) && !self.replica.is_follower_slower(&membership, *id)
        };
        self.responsive_since.retain(|id, _| is_responsive(id));
        for replica_id in membership.voter_ids().filter(is_responsive) {
            self.responsive_since.entry(replica_id).or_insert_with(time::Instant::now);
        }
        let mut members = self.group.list_members();
        let voter_count = self.group.node.max_voter_count.load(Ordering::Relaxed);
        let outgoing_members = members.split_off(voter_count.min(members.len()));
        View { members, outgoing_members, membership, current_ids }
    }

    async fn perform_step(&mut self) -> Result<()> {
        let mut view = self.capture_view();
        if let [.., _, target_ids] = view.membership.get_joint_config().as_slice() {
            // A previous leader left a joint configuration.
            return self
                .change_membership(ChangeMembers::ReplaceAllVoters(target_ids.clone()))
                .await;
        }
        let is_voter = view.membership.voter_ids().any(|id| id == self.replica.id);
        if !is_voter || self.group.node.wal.check_writable().is_err() {
            return self.transfer_to_any_voter(&view).await.map(drop);
        }
        let is_stopping = self.group.node.is_stopping.load(Ordering::Relaxed);
        if (is_stopping || self.group.node.is_space_low() || self.group.node.wal.is_stalled())
            && self.transfer_to_any_voter(&view).await?
        {
            return Ok(());
        }
        if view.members.is_empty() || self.transfer_to_better_connected_voter(&view).await? {
            return Ok(());
        }

        let is_lagging =
            |address: &&String| view.find_id(view.current_ids.iter().copied(), address).is_none();
        let lagging_addresses: BTreeSet<_> =
            view.members.iter().filter(is_lagging).cloned().collect();
        if self.add_learners(&view, self.group.collect_statuses(lagging_addresses).await).await? {
            return Ok(());
        }
        self.exclude_unhealthy_targets(&mut view).await;
        let target_ids = view.compute_target_voters();
        let current_count = target_ids.intersection(&view.current_ids).count();
        if !view.membership.voter_ids().eq(target_ids.iter().copied())
            && current_count > target_ids.len() / 2
            && is_quorum(&view.membership, |id| view.current_ids.contains(&id))
        {
            return self.change_membership(ChangeMembers::ReplaceAllVoters(target_ids)).await;
        }
        let obsolete_ids: BTreeSet<_> =
            view.membership.non_write_voter_ids().filter(|id| !view.is_member(*id)).collect();
        if !obsolete_ids.is_empty() {
            return self.change_membership(ChangeMembers::RemoveNodes(obsolete_ids)).await;
        }
        self.transfer_to_preferred_member(&view).await
    }

    /// Keeps a move's target from replacing a healthy voter while it is not healthy itself, as when it is
    /// low on space.
    async fn exclude_unhealthy_targets(&self, view: &mut View) {
        let Some(outgoing_address) = view.outgoing_members.first() else { return };
        let mut addresses = view.members.clone();
        addresses.retain(|address| {
            view.find_id(view.membership.voter_ids(), address).is_none()
                && view.find_id(view.current_ids.iter().copied(), address).is_some()
        });
        let outgoing_id = view.find_id(view.membership.voter_ids(), outgoing_address);
        if addresses.is_empty() || outgoing_id.is_none() {
            return;
        }
        let all_addresses = addresses.iter().chain([outgoing_address]).cloned();
        let statuses = self.group.collect_statuses(all_addresses).await;
        let find_healthy_id = |address: &String| {
            let status = statuses.get(address)?;
            (status.trust == Trust::Verified && status.is_healthy).then_some(status.replica_id)
        };
        // The outgoing voter need not be current: any voter lags for a moment, as after an election.
        if find_healthy_id(outgoing_address) != outgoing_id {
            return;
        }
        for address in addresses {
            if find_healthy_id(&address).is_none() {
                view.current_ids.retain(|id| get_address(&view.membership, *id) != Some(&address));
            }
        }
    }

    /// Replaces each replica that is stale or not in the membership. Returns whether it replaced any.
    async fn add_learners(&self, view: &View, mut statuses: Statuses) -> Result<bool> {
        let mut retain_replaceable = |membership: &Membership| {
            statuses.retain(|_, status| {
                status.trust == Trust::Stale || membership.get_node(&status.replica_id).is_none()
            });
            !statuses.is_empty()
        };
        if !retain_replaceable(&view.membership) {
            return Ok(false);
        }
        // The statuses predate the confirmation, so no newer leader has added these replicas.
        let (membership, proof) = self.group.confirm_membership().await?;
        retain_replaceable(&membership);
        let (mut new_learners, mut old_learner_ids) = (BTreeMap::new(), BTreeSet::new());
        for (address, status) in statuses {
            let target = ReplicaKey { group_id: self.group.id, replica_id: status.replica_id };
            let request = ResetReplica {
                target,
                proof: proof.clone(),
                expected_last_log_id: status.last_log_id,
            };
            match self.group.node.control_rpc.call(&address, &request, CHANGE_TIMEOUT).await {
                Ok(replica_id) => {
                    old_learner_ids
                        .extend(view.find_id(view.membership.non_write_voter_ids(), &address));
                    new_learners.insert(replica_id, BasicNode::new(address));
                }
                Err(error) if error.code == ErrorCode::InvalidArgument => {
                    tracing::error!(%error, "cannot create a learner");
                }
                Err(error) => tracing::debug!(%error, address, "cannot create a learner"),
            }
        }
        if new_learners.is_empty() {
            return Ok(false);
        }
        let changes = vec![
            ChangeMembers::RemoveNodes(old_learner_ids),
            ChangeMembers::AddNodes(new_learners),
        ];
        self.change_membership(ChangeMembers::Batch(changes)).await.map(|()| true)
    }

    async fn change_membership(&self, change: ChangeMembers<ReplicaId, BasicNode>) -> Result<()> {
        tracing::info!(group_id = self.group.id, %change, "changing the membership");
        time::timeout(CHANGE_TIMEOUT, self.raft.change_membership(change, false))
            .await
            .map_err(|_| error!(OutcomeUnknown, "no commit within {CHANGE_TIMEOUT:?}"))?
            .map(drop)
            .map_err(convert_raft_error)
    }

    async fn transfer_to_preferred_member(&mut self, view: &View) -> Result<()> {
        let address = &view.members[0];
        if *address == self.group.node.config.address {
            return Ok(());
        }
        let is_stable = |(id, time): (&ReplicaId, &time::Instant)| {
            get_address(&view.membership, *id) == Some(address)
                && time.elapsed() >= MIN_RESPONSIVE_DURATION
        };
        let successor_id = match self.responsive_since.iter().any(is_stable) {
            true => self.find_successor(view, address).await,
            false => None,
        };
        let Some(replica_id) = successor_id else {
            self.preferred_healthy_step_count = 0;
            return Ok(());
        };
        self.preferred_healthy_step_count += 1;
        if self.preferred_healthy_step_count < MIN_HEALTHY_STEP_COUNT {
            return Ok(());
        }
        // The probe can take a second, after which `view` is outdated.
        let is_connected = self.group.reaches_required_peers(address).await;
        let view = self.capture_view();
        if !is_connected {
            self.responsive_since.remove(&replica_id);
        } else if view.members.first() == Some(address)
            && self.find_successor(&view, address).await == Some(replica_id)
        {
            self.transfer_leadership(replica_id, address).await?;
        }
        Ok(())
    }

    /// Returns whether a voter could take over.
    async fn transfer_to_better_connected_voter(&mut self, view: &View) -> Result<bool> {
        let successor_ids = std::mem::take(&mut *self.successor_ids.lock());
        for address in &view.members {
            if view.find_id(successor_ids.iter().copied(), address).is_some()
                && let Some(replica_id) = self.find_successor(view, address).await
            {
                return self.transfer_leadership(replica_id, address).await.map(|()| true);
            }
        }
        Ok(false)
    }

    /// Returns whether a voter could take over.
    async fn transfer_to_any_voter(&mut self, view: &View) -> Result<bool> {
        // If a move is cancelled after it has removed the leader, no voter may be a member.
        let voter_addresses =
            view.membership.voter_ids().filter_map(|id| get_address(&view.membership, id));
        let other_addresses =
            voter_addresses.filter(|address| view.members.iter().all(|member| member != address));
        let mut addresses: Vec<_> =
            view.members.iter().map(String::as_str).chain(other_addresses).collect();
        addresses.retain(|address| *address != self.group.node.config.address);
        addresses.sort_by_cached_key(|address| {
            let replica_id = view.find_id(view.membership.voter_ids(), address);
            replica_id.is_some_and(|id| self.replica.is_follower_slower(&view.membership, id))
        });
        for address in addresses {
            if let Some(replica_id) = self.find_successor(view, address).await {
                return self.transfer_leadership(replica_id, address).await.map(|()| true);
            }
        }
        Ok(false)
    }

    /// Returns the voter at `address` if it can take over without delay.
    async fn find_successor(&self, view: &View, address: &str) -> Option<ReplicaId> {
        let voter_ids = view.membership.voter_ids().filter(|id| view.current_ids.contains(id));
        let replica_id = view.find_id(voter_ids, address)?;
        let (_, status) = self.group.collect_statuses([address.to_owned()]).await.pop_first()?;
        // An election takes several syncs, so leaders with equally slow disks must not replace each other.
        let is_equally_slow = status.has_stalled_recently && self.group.node.wal.is_stalled();
        (status.replica_id == replica_id
            && status.trust == Trust::Verified
            && status.is_healthy
            && !is_equally_slow)
            .then_some(replica_id)
    }

    async fn transfer_leadership(&mut self, replica_id: ReplicaId, address: &str) -> Result<()> {
        tracing::info!(group_id = self.group.id, address, "transferring leadership");
        self.preferred_healthy_step_count = 0;
        self.raft.trigger().transfer_leader(replica_id).await.map_err(convert_raft_error)
    }
}
