//! Exchanges load reports between query nodes. A node asks only the peers that it is about to use, so an idle
//! cluster sends none.

use std::{sync::Arc, time::Duration};

use pagefork_protocol::define_request;
use pagefork_types::{NodeId, TenantId};
use serde::{Deserialize, Serialize};
use tokio::time::{self, Instant};

use super::{Homes, MIN_HOT_WRITE_COUNT, QueryLoad};

const REFRESH_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds the time for which a paused node still receives forwarded requests.
const MAX_REPORT_AGE: Duration = Duration::from_millis(300);
/// Applies to a peer that is only compared with others, because a node compares dozens for each fork.
const CANDIDATE_REFRESH_INTERVAL: Duration = Duration::from_secs(1);
const MAX_CANDIDATE_REPORT_AGE: Duration = Duration::from_millis(1300);
const REQUEST_TIMEOUT: Duration = Duration::from_millis(200);
/// No request waits for a peer that has failed within this time. By then the cluster map shows the failure.
const FAILURE_DURATION: Duration = Duration::from_secs(5);
const MAX_HOT_BRANCH_COUNT: usize = 256;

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
    pub hot_branch_hashes: Vec<u64>,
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
        *self.report_time.lock() = Some(Instant::now());
        for tenant_id in request.placed_forks {
            self.local_node.try_admit_fork(tenant_id);
        }
        let is_fork_admitted =
            request.requested_fork.is_some_and(|id| self.local_node.try_admit_fork(id));
        let mut writes = self.writes.lock();
        let hashes = writes.list_frequent_keys(MIN_HOT_WRITE_COUNT).take(MAX_HOT_BRANCH_COUNT);
        Some(Arc::new(LoadReport { load, hot_branch_hashes: hashes.collect(), is_fork_admitted }))
    }

    /// Waits until no peer forwards a new request to this node, which must be out of service already.
    pub async fn wait_for_report_expiry(&self) {
        let report_time = *self.report_time.lock();
        if let Some(time) = report_time {
            time::sleep_until(time + REQUEST_TIMEOUT + MAX_REPORT_AGE).await;
        }
    }

    /// Waits until the peer does not respond, or is out of service.
    pub async fn wait_for_failure(self: &Arc<Self>, node_id: NodeId) {
        while !self.has_recently_failed(node_id) {
            time::sleep(REFRESH_INTERVAL).await;
            self.poll_report(node_id);
        }
    }

    pub(super) fn has_recently_failed(&self, node_id: NodeId) -> bool {
        self.peers.lock().get(&node_id).is_some_and(Peer::has_recently_failed)
    }

    /// Returns the peer's report if it is recent, and refreshes it in the background.
    pub(super) fn poll_report(self: &Arc<Self>, node_id: NodeId) -> Option<Arc<LoadReport>> {
        self.poll_report_within(node_id, REFRESH_INTERVAL, MAX_REPORT_AGE)
    }

    /// Like [`Self::poll_report`], for a candidate for a fork's home.
    pub(super) fn poll_candidate_load(self: &Arc<Self>, node_id: NodeId) -> Option<QueryLoad> {
        Some(
            self.poll_report_within(node_id, CANDIDATE_REFRESH_INTERVAL, MAX_CANDIDATE_REPORT_AGE)?
                .load,
        )
    }

    /// Also refreshes the peer's report, so that few further forks reach it if it has failed.
    pub(super) fn record_placed_fork(self: &Arc<Self>, node_id: NodeId, tenant_id: TenantId) {
        self.peers.lock().entry(node_id).or_default().placed_forks.push(tenant_id);
        self.poll_report(node_id);
    }

    fn poll_report_within(
        self: &Arc<Self>,
        node_id: NodeId,
        refresh_interval: Duration,
        max_age: Duration,
    ) -> Option<Arc<LoadReport>> {
        let (now, mut peers) = (Instant::now(), self.peers.lock());
        let peer = peers.entry(node_id).or_default();
        if peer.request_time.is_none_or(|time| now - time >= refresh_interval) {
            peer.request_time = Some(now);
            let homes = self.clone();
            tokio::spawn(async move { homes.fetch_report(node_id, None).await });
        }
        peer.result.as_ref().filter(|(time, _)| now - *time < max_age)?.1.clone()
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
