//! Exchanges load reports between query nodes. A node asks only the peers that it is about to use, so an idle
//! cluster sends none.

use std::{sync::Arc, time::Duration};

use pagefork_protocol::define_request;
use pagefork_types::{NodeId, TenantId};
use serde::{Deserialize, Serialize};
use tokio::time::{self, Instant};

use super::{Homes, QueryLoad};

/// Applies to a peer that receives forks.
const REFRESH_INTERVAL: Duration = Duration::from_millis(100);
/// Applies to a peer that is only compared with others, because a node compares dozens for each fork.
const CANDIDATE_REFRESH_INTERVAL: Duration = Duration::from_secs(1);
const MAX_CANDIDATE_REPORT_AGE: Duration = Duration::from_millis(1300);
const REQUEST_TIMEOUT: Duration = Duration::from_millis(200);
/// No request waits for a peer that has failed within this time. By then the cluster map shows the failure.
const FAILURE_DURATION: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
pub(super) struct GetLoadReport {
    /// The tenant of each fork that the sender has placed on the receiver since its last request.
    placed_forks: Vec<TenantId>,
    /// The tenant of a fork that the receiver may refuse.
    requested_fork: Option<TenantId>,
}
// The response is `None` if the node is not in service.
define_request!(403, GetLoadReport => Option<Arc<LoadReport>>);

#[derive(Serialize, Deserialize)]
pub(super) struct LoadReport {
    pub load: QueryLoad,
    pub is_fork_admitted: bool,
}

#[derive(Default)]
pub(super) struct Peer {
    request_time: Option<Instant>,
    /// When the last request ended, and its report unless it failed.
    result: Option<(Instant, Option<Arc<LoadReport>>)>,
    placed_forks: Vec<TenantId>,
}

impl Peer {
    pub fn has_recently_failed(&self) -> bool {
        matches!(self.result, Some((time, None)) if time.elapsed() < FAILURE_DURATION)
    }
}

impl Homes {
    pub(super) fn create_report(&self, request: GetLoadReport) -> Option<Arc<LoadReport>> {
        let load = self.local_node.measure_load()?;
        for tenant_id in request.placed_forks {
            self.local_node.try_admit_fork(tenant_id);
        }
        let is_fork_admitted =
            request.requested_fork.is_some_and(|id| self.local_node.try_admit_fork(id));
        Some(Arc::new(LoadReport { load, is_fork_admitted }))
    }

    pub(super) fn has_recently_failed(&self, node_id: NodeId) -> bool {
        self.peers.lock().get(&node_id).is_some_and(Peer::has_recently_failed)
    }

    /// Returns the peer's load if its report is recent, and refreshes that in the background.
    pub(super) fn poll_candidate_load(self: &Arc<Self>, node_id: NodeId) -> Option<QueryLoad> {
        let mut peers = self.peers.lock();
        let peer = peers.entry(node_id).or_default();
        self.refresh_report(node_id, peer, CANDIDATE_REFRESH_INTERVAL);
        let (time, report) = peer.result.as_ref()?;
        report.as_ref().filter(|_| time.elapsed() < MAX_CANDIDATE_REPORT_AGE).map(|it| it.load)
    }

    /// Also refreshes the peer's report, so that few further forks reach it if it has failed.
    pub(super) fn record_placed_fork(self: &Arc<Self>, node_id: NodeId, tenant_id: TenantId) {
        let mut peers = self.peers.lock();
        let peer = peers.entry(node_id).or_default();
        peer.placed_forks.push(tenant_id);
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
        requested_fork: Option<TenantId>,
    ) -> Option<Arc<LoadReport>> {
        let placed_forks =
            std::mem::take(&mut self.peers.lock().entry(node_id).or_default().placed_forks);
        let request = GetLoadReport { placed_forks, requested_fork };
        let response = time::timeout(REQUEST_TIMEOUT, self.cluster.send_to_node(node_id, &request));
        let report = response.await.ok().and_then(Result::ok).flatten();
        self.peers.lock().entry(node_id).or_default().result =
            Some((Instant::now(), report.clone()));
        report
    }
}
