//! Finds out whether another voter could serve the group's clients better than a partly cut off leader.
//!
//! Invariant: these probes only select the target of a leadership transfer or advise the operator, so no wrong result affects safety.

use std::{collections::BTreeSet, time::Duration};

use futures_util::future::join_all;
use pagefork_protocol::cluster::Ping;
use parking_lot::Mutex;
use tokio::time;

use crate::{
    group_state::{GroupState, RequiredPeers},
    messages::CountReachablePeers,
    node::Node,
    raft_types::{ReplicaId, get_address, is_quorum},
    replica::Replica,
};

const PROBE_INTERVAL: Duration = Duration::from_secs(2);
const PING_TIMEOUT: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_millis(1500);

impl Node {
    pub async fn count_reachable_peers(&self, addresses: &[String]) -> usize {
        let pings = addresses.iter().map(|it| self.ping_rpc.call(it, &Ping, PING_TIMEOUT));
        join_all(pings).await.iter().flatten().count()
    }
}

impl GroupState {
    /// Returns how many of `addresses` the node at `voter_address` reaches, if it responds.
    async fn probe_from_voter(&self, voter_address: &str, addresses: &[String]) -> Option<usize> {
        let request = CountReachablePeers { group_id: self.id, addresses: addresses.to_vec() };
        self.node.control_rpc.call(voter_address, &request, PROBE_TIMEOUT).await.ok()
    }

    /// Returns whether the node at `voter_address` exchanges pings with this one, and reaches as many required peers.
    pub async fn reaches_required_peers(&self, voter_address: &str) -> bool {
        let (addresses, own_addresses) =
            ([voter_address.to_owned()], [self.node.config.address.clone()]);
        let counts = tokio::join!(
            biased;
            self.node.count_reachable_peers(&addresses),
            self.probe_from_voter(voter_address, &own_addresses),
        );
        if counts != (1, Some(1)) {
            return false;
        }
        let addresses = self.required_peers.lock().addresses.clone();
        if addresses.is_empty() {
            return true;
        }
        let (own_count, voter_count) = tokio::join!(
            biased;
            self.node.count_reachable_peers(&addresses),
            self.probe_from_voter(voter_address, &addresses),
        );
        voter_count >= Some(own_count)
    }

    /// Returns whether the node at `voter_address` reports that it reaches fewer required peers than this one.
    pub async fn reaches_fewer_required_peers(&self, voter_address: &str) -> bool {
        let addresses = self.required_peers.lock().addresses.clone();
        if addresses.is_empty() {
            return false;
        }
        match self.probe_from_voter(voter_address, &addresses).await {
            Some(count) if count < addresses.len() => {
                count < self.node.count_reachable_peers(&addresses).await
            }
            _ => false,
        }
    }

    /// Returns whether one of `addresses` reaches so many of the others that they are a majority of `voter_count`.
    pub async fn has_connected_majority(&self, addresses: &[String], voter_count: usize) -> bool {
        let probe_others = async |index: usize| {
            let other_addresses = [&addresses[..index], &addresses[index + 1..]].concat();
            self.probe_from_voter(&addresses[index], &other_addresses).await
        };
        addresses.len() > voter_count / 2
            && join_all((0..addresses.len()).map(probe_others))
                .await
                .into_iter()
                .flatten()
                .any(|count| count >= voter_count / 2)
    }

    /// Keeps `successor_ids` equal to the voters that two consecutive probes have found. Never returns.
    pub async fn monitor_reachability(
        &self,
        replica: &Replica,
        successor_ids: &Mutex<BTreeSet<ReplicaId>>,
    ) {
        let mut previous_ids = BTreeSet::new();
        loop {
            time::sleep_until(self.node.get_next_tick(PROBE_INTERVAL)).await;
            let replica_ids = self.find_better_connected_voters(replica).await;
            *successor_ids.lock() = &replica_ids & &previous_ids;
            previous_ids = replica_ids;
        }
    }

    /// Returns the voters that cannot exchange pings with this node, if they are a quorum without it, alone or with
    /// the voters that only they reach. Otherwise returns those that reach more required peers.
    async fn find_better_connected_voters(&self, replica: &Replica) -> BTreeSet<ReplicaId> {
        let Some(membership) = replica.find_membership() else { return BTreeSet::new() };
        let probe_from_voters = async |addresses: Vec<String>| {
            let probe = async |replica_id| {
                let address = get_address(&membership, replica_id)?;
                Some((replica_id, self.probe_from_voter(address, &addresses).await?))
            };
            let voter_ids = Vec::from_iter(membership.voter_ids().filter(|id| *id != replica.id));
            Vec::from_iter(join_all(voter_ids.into_iter().map(probe)).await.into_iter().flatten())
        };
        let mut counts = probe_from_voters(vec![self.node.config.address.clone()]).await;
        // A link can drop large packets in one direction, and only a ping's request is large.
        join_all(counts.iter_mut().map(async |(replica_id, count)| {
            let addresses =
                Vec::from_iter(get_address(&membership, *replica_id).map(str::to_owned));
            *count = (*count).min(self.node.count_reachable_peers(&addresses).await);
        }))
        .await;
        let cut_ids = BTreeSet::from_iter(counts.iter().filter(|it| it.1 == 0).map(|it| it.0));
        if is_quorum(&membership, |id| cut_ids.contains(&id)) {
            return cut_ids;
        }
        let is_silent = |id: &ReplicaId| *id != replica.id && counts.iter().all(|it| it.0 != *id);
        let silent_ids = Vec::from_iter(membership.voter_ids().filter(is_silent));
        for &cut_id in &cut_ids {
            let probe_link = async |silent_id| {
                let addresses = [get_address(&membership, silent_id)?.to_owned()];
                let count = self.probe_from_voter(get_address(&membership, cut_id)?, &addresses);
                (count.await? > 0).then_some(silent_id)
            };
            let reached_ids = join_all(silent_ids.clone().into_iter().map(probe_link)).await;
            if is_quorum(&membership, |id| cut_ids.contains(&id) || reached_ids.contains(&Some(id)))
            {
                return BTreeSet::from([cut_id]);
            }
        }
        let RequiredPeers { addresses, has_failure } = self.required_peers.lock().clone();
        if !has_failure {
            return BTreeSet::new();
        }
        let (own_count, counts) = tokio::join!(
            biased;
            self.node.count_reachable_peers(&addresses),
            probe_from_voters(addresses.clone()),
        );
        // A successor may need this node's vote.
        let is_better = |&(id, count): &(_, usize)| count > own_count && !cut_ids.contains(&id);
        counts.into_iter().filter(is_better).map(|(id, _)| id).collect()
    }
}
