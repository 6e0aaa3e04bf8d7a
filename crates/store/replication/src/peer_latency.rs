//! Measures how long this node waits for each other voter, and learns the same of the followers of its groups.
//!
//! A sample is the time from a tick until the response to a probe that was sent at or after it. It thus includes
//! the link's delay, retransmissions, and the time for which either node did not run.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::{self, Instant};

use crate::{
    messages::{LeaderEstimate, ProbeLatency, Trust},
    node::Node,
    open_groups::OpenGroups,
    raft_types::{Membership, ReplicaId, get_address, is_quorum},
    replica::Replica,
};

/// It does not divide the usual period of a CPU quota, 100 ms, so the ticks meet every phase of that period.
const PROBE_INTERVAL: Duration = Duration::from_millis(90);
const SAMPLE_COUNT: usize = 15;
/// A report that is older may predate a fault that affects all nodes.
const MAX_REPORT_AGE: Duration = Duration::from_millis(300);
const PEER_UPDATE_INTERVAL: Duration = Duration::from_millis(500);

/// Selects a sample by its index in ascending order.
#[derive(Clone, Copy)]
pub(crate) enum Percentile {
    /// A single stall raises it only if it exceeds the election timeout.
    P65 = 9,
    /// It rises before `P65` does, and after fewer losses.
    P85 = 12,
}

#[derive(Default)]
struct Link {
    /// The send and response times of the last `SAMPLE_COUNT` successful probes.
    probes: VecDeque<(Instant, Instant)>,
    /// From the last response. See `ProbeLatency`.
    estimates: BTreeMap<u32, LeaderEstimate>,
}

impl Link {
    /// Returns `None` if no probe precedes the samples. A sample without a response counts until `now`.
    fn compute_latency(
        &self,
        last_tick: Instant,
        now: Instant,
        percentile: Percentile,
    ) -> Option<Duration> {
        let first_tick = last_tick.checked_sub(PROBE_INTERVAL * (SAMPLE_COUNT as u32 - 1))?;
        if self.probes.front()?.0 > first_tick + PROBE_INTERVAL {
            return None;
        }
        let mut samples: [_; SAMPLE_COUNT] = std::array::from_fn(|index| {
            let tick = first_tick + PROBE_INTERVAL * index as u32;
            let probe = self.probes.iter().find(|(send_time, _)| *send_time >= tick);
            probe.map_or(now, |(_, response_time)| *response_time) - tick
        });
        Some(*samples.select_nth_unstable(percentile as usize).1)
    }
}

/// The links to the other voters of this node's groups, by address.
#[derive(Default)]
pub(crate) struct PeerLatencies(Mutex<BTreeMap<String, Link>>);

impl Replica {
    /// Returns the latency within which a quorum responds to this node, or `None` if too few links are measured.
    pub fn compute_quorum_latency(
        &self,
        membership: &Membership,
        percentile: Percentile,
    ) -> Option<Duration> {
        let last_tick = self.node.get_next_tick(PROBE_INTERVAL) - PROBE_INTERVAL;
        let (links, now) = (self.node.peer_latencies.0.lock(), Instant::now());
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
        let links = self.node.peer_latencies.0.lock();
        let link = links.get(get_address(membership, replica_id)?)?;
        link.probes
            .back()
            .filter(|(_, response_time)| response_time.elapsed() <= MAX_REPORT_AGE)?;
        link.estimates.get(&self.group_id).copied()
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
            node.peer_latencies.0.lock().remove(&address);
        }
        for address in addresses {
            tasks.entry(address).or_insert_with_key(|address| {
                node.peer_latencies.0.lock().insert(address.clone(), Link::default());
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
        time::sleep_until(node.get_next_tick(PROBE_INTERVAL)).await;
        let (request, send_time) =
            (ProbeLatency { group_ids: groups.list_elected_ids() }, Instant::now());
        if let Ok(estimates) = node.control_rpc.send_request(&address, &request).await
            && let Some(link) = node.peer_latencies.0.lock().get_mut(&address)
        {
            if link.probes.len() == SAMPLE_COUNT {
                link.probes.pop_front();
            }
            link.probes.push_back((send_time, Instant::now()));
            link.estimates = estimates;
        }
    }
}
