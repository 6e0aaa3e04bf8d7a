//! Exchanges load reports between query nodes. A node asks only the peers that it is about to use, so an idle
//! cluster sends none.

use std::{sync::Arc, time::Duration};

use pagefork_protocol::define_request;
use pagefork_types::NodeId;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::time::{self, Instant};

use super::{ForkWork, Homes, QueryLoad};

/// Applies to a peer that receives forks.
pub(super) const REFRESH_INTERVAL: Duration = Duration::from_millis(100);
/// Applies to a peer that is only compared with others.
pub(super) const CANDIDATE_REFRESH_INTERVAL: Duration = Duration::from_secs(1);
pub(super) const MAX_REPORT_AGE: Duration = Duration::from_millis(1300);
/// The weight of one report in [`Peers::typical_level`].
pub(super) const TYPICAL_LEVEL_WEIGHT: f32 = 1.0 / 16.0;
const REQUEST_TIMEOUT: Duration = Duration::from_millis(200);
/// No request waits for a peer that has failed within this time. By then the cluster map shows the failure.
const FAILURE_DURATION: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
pub(super) struct GetLoadReport {
    /// The forks that the sender has placed on the receiver since its last request.
    placed_forks: Vec<ForkWork>,
    requested_fork: Option<ForkRequest>,
}
// The response is `None` if the node is not in service.
define_request!(403, GetLoadReport => Option<LoadReport>);

#[derive(Serialize, Deserialize)]
pub(super) struct ForkRequest {
    pub work: ForkWork,
    /// The receiver declines above this sum of its levels. It counts the forks of all senders, so they cannot all
    /// choose it on the same old report.
    pub max_level: Option<f32>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Admission {
    Admitted,
    /// The sender probably knows a better node.
    Declined,
    /// The receiver is overloaded, or the request had no fork.
    Refused,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct LoadReport {
    pub load: QueryLoad,
    pub admission: Admission,
}

#[derive(Default)]
pub(super) struct Peers {
    peers: FxHashMap<NodeId, Peer>,
    /// The moving average of the reports' sums of levels.
    typical_level: f32,
}

#[derive(Default)]
struct Peer {
    request_time: Option<Instant>,
    /// When the last request ended, and its load unless it failed.
    result: Option<(Instant, Option<QueryLoad>)>,
    placed_forks: Vec<ForkWork>,
}

impl Peers {
    pub fn has_recently_failed(&self, node_id: NodeId) -> bool {
        let result = self.peers.get(&node_id).and_then(|peer| peer.result);
        matches!(result, Some((time, None)) if time.elapsed() < FAILURE_DURATION)
    }

    pub fn get_typical_level(&self) -> f32 {
        self.typical_level
    }

    fn get_peer(&mut self, node_id: NodeId) -> &mut Peer {
        self.peers.entry(node_id).or_default()
    }
}

impl Homes {
    pub(super) fn create_report(&self, request: GetLoadReport) -> Option<LoadReport> {
        let load = self.local_node.measure_load()?;
        for work in request.placed_forks {
            self.local_node.try_admit_fork(work);
        }
        let admission = match request.requested_fork {
            Some(fork) if fork.max_level.is_some_and(|level| load.sum_levels() > level) => {
                Admission::Declined
            }
            Some(fork) if self.local_node.try_admit_fork(fork.work) => Admission::Admitted,
            _ => Admission::Refused,
        };
        Some(LoadReport { load, admission })
    }

    /// Returns the peer's load if its report is recent, and refreshes that in the background.
    pub(super) fn poll_peer_load(self: &Arc<Self>, node_id: NodeId) -> Option<QueryLoad> {
        let mut peers = self.peers.lock();
        let peer = peers.get_peer(node_id);
        self.refresh_report(node_id, peer, CANDIDATE_REFRESH_INTERVAL);
        let (time, load) = peer.result?;
        load.filter(|_| time.elapsed() < MAX_REPORT_AGE)
    }

    /// Also refreshes the peer's report, so that few further forks reach it if it has failed.
    pub(super) fn record_placed_fork(self: &Arc<Self>, node_id: NodeId, work: ForkWork) {
        let mut peers = self.peers.lock();
        let peer = peers.get_peer(node_id);
        peer.placed_forks.push(work);
        self.refresh_report(node_id, peer, REFRESH_INTERVAL);
    }

    fn refresh_report(self: &Arc<Self>, node_id: NodeId, peer: &mut Peer, interval: Duration) {
        if peer.request_time.is_none_or(|time| time.elapsed() >= interval) {
            peer.request_time = Some(Instant::now());
            let homes = self.clone();
            tokio::spawn(async move { homes.fetch_report(node_id, None).await });
        }
    }

    pub(super) async fn fetch_report(
        &self,
        node_id: NodeId,
        requested_fork: Option<ForkRequest>,
    ) -> Option<LoadReport> {
        let placed_forks = {
            let mut peers = self.peers.lock();
            let peer = peers.get_peer(node_id);
            peer.request_time = Some(Instant::now());
            std::mem::take(&mut peer.placed_forks)
        };
        let request = GetLoadReport { placed_forks, requested_fork };
        let response = time::timeout(REQUEST_TIMEOUT, self.cluster.send_to_node(node_id, &request));
        let report = response.await.ok().and_then(Result::ok).flatten();
        let (mut peers, load) = (self.peers.lock(), report.map(|report| report.load));
        peers.get_peer(node_id).result = Some((Instant::now(), load));
        if let Some(load) = load {
            peers.typical_level += (load.sum_levels() - peers.typical_level) * TYPICAL_LEVEL_WEIGHT;
        }
        report
    }
}
