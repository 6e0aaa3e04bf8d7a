//! Measures how long this node waits for each other voter, and learns the same of the followers of its groups.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use tokio::time::{self, Instant};

use crate::{
    link_latency::{LeaderEstimate, Link, PROBE_INTERVAL, Percentile},
    messages::{ProbeLatency, Trust},
    node::Node,
    open_groups::OpenGroups,
    raft_types::{Membership, ReplicaId, get_address, is_quorum},
    replica::Replica,
};

const PEER_UPDATE_INTERVAL: Duration = Duration::from_millis(500);

impl Replica {
    /// Returns the latency within which a quorum responds to this node, or `None` if too few links are measured.
    pub fn compute_quorum_latency(
        &self,
        membership: &Membership,
        percentile: Percentile,
    ) -> Option<Duration> {
        let last_tick = self.node.get_next_tick(PROBE_INTERVAL) - PROBE_INTERVAL;
        let (links, now) = (self.node.links.lock(), Instant::now());
        let compute_latency = |replica_id| {
            let link = links.get(get_address(membership, replica_id)?)?;
            Some((replica_id, link.compute_latency(last_tick, now, percentile)?))
        };
        let mut latencies = BTreeMap::from_iter(membership.voter_ids().filter_map(compute_latency));
        latencies.insert(self.id, Duration::ZERO);
        let is_sufficient = |limit: &&Duration| {
            is_quorum(membership, |id| latencies.get(&id).is_some_and(|latency| latency <= *limit))
        };
        latencies.values().filter(is_sufficient).min().copied()
    }

    /// Returns the follower's estimate, if it could lead and has just reported.
    pub fn get_reported_estimate(
        &self,
        membership: &Membership,
        replica_id: ReplicaId,
    ) -> Option<LeaderEstimate> {
        let links = self.node.links.lock();
        links.get(get_address(membership, replica_id)?)?.get_recent_estimate(self.group_id)
    }

    /// Returns the latency that this follower expects as leader, or `None` if it should not lead.
    pub fn estimate_leader_latency(&self) -> Option<LeaderEstimate> {
        let membership = self.get_active_membership()?;
        let latency = self.compute_quorum_latency(membership.membership(), Percentile::P85)?;
        let remembered_latency = self.node.slow_period.get_remembered_latency();
        (self.get_trust() == Trust::Verified && self.node.is_healthy()).then(|| LeaderEstimate {
            latency: latency.max(remembered_latency.unwrap_or_default()),
            was_slow_leader: remembered_latency.is_some(),
        })
    }
}

/// Probes each other voter of the node's groups. Never returns.
pub(crate) async fn probe_peers(node: Arc<Node>, groups: Arc<OpenGroups>) {
    let mut tasks = BTreeMap::<String, tokio::task::AbortHandle>::new();
    loop {
        let mut addresses = BTreeSet::new();
        for stored in groups.list_replicas().iter().filter_map(|it| it.get_active_membership()) {
            let get_voter_address = |id| Some(get_address(stored.membership(), id)?.to_owned());
            addresses.extend(stored.voter_ids().filter_map(get_voter_address));
        }
        addresses.remove(&node.config.address);
        for (address, task) in tasks.extract_if(.., |address, _| !addresses.contains(address)) {
            task.abort();
            node.links.lock().remove(&address);
        }
        for address in addresses {
            tasks.entry(address).or_insert_with_key(|address| {
                node.links.lock().insert(address.clone(), Link::default());
                tokio::spawn(probe_peer(node.clone(), groups.clone(), address.clone()))
                    .abort_handle()
            });
        }
        time::sleep_until(node.get_next_tick(PEER_UPDATE_INTERVAL)).await;
    }
}

/// Uses the connection of the heartbeats and votes, which is therefore open when an election needs it.
async fn probe_peer(node: Arc<Node>, groups: Arc<OpenGroups>, address: String) {
    loop {
        let interval =
            node.links.lock().get(&address).map_or(PROBE_INTERVAL, Link::get_probe_interval);
        time::sleep_until(node.get_next_tick(interval)).await;
        let (request, send_time) =
            (ProbeLatency { group_ids: groups.list_elected_ids() }, Instant::now());
        if let Ok(estimates) = node.control_rpc.send_request(&address, &request).await
            && let Some(link) = node.links.lock().get_mut(&address)
        {
            link.record_response(send_time, estimates);
        }
    }
}
