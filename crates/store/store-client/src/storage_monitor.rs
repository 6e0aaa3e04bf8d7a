//! Whether this query node reaches storage and the log. It pings one node of each role, and others only if that one is silent.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use futures_util::{StreamExt, future::join_all, stream::FuturesUnordered};
use pagefork_membership::Cluster;
use pagefork_protocol::cluster::{ClusterMap, NodeRole, NodeState, Ping};
use pagefork_types::{Error, NodeId, Result, error};
use tokio::{
    sync::watch,
    time::{self, Instant},
};

const PING_INTERVAL: Duration = Duration::from_millis(500);
const SEARCH_TIMEOUT: Duration = Duration::from_millis(1500);
/// A ping's timeout elapses in these steps, so a pause or CPU starvation of this process uses up only one.
const TIMEOUT_STEP: Duration = Duration::from_millis(100);
const MAX_SEARCHED_NODES: usize = 16;
/// Equals the timeout of a page read.
const WAIT_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct StorageMonitor {
    /// Has its own connections, so that a busy link is not taken for a cut one. Node leases use them too.
    pub cluster: Cluster,
    state: watch::Sender<Reachability>,
    log_state: watch::Sender<Reachability>,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Reachability {
    pub is_unreachable: bool,
    pub last_failure_time: Option<Instant>,
}

impl StorageMonitor {
    pub fn new(cluster: &Cluster) -> Arc<Self> {
        let cluster = cluster.with_rpc_client(cluster.get_rpc_client().create_separate_client());
        Arc::new(Self {
            cluster,
            state: watch::Sender::default(),
            log_state: watch::Sender::default(),
        })
    }

    pub fn get_reachability(&self) -> Reachability {
        *self.state.borrow()
    }

    pub fn is_log_reachable(&self) -> bool {
        !self.log_state.borrow().is_unreachable
    }

    pub async fn wait_until_reachable(&self) -> Result<()> {
        let mut states = self.state.subscribe();
        let result =
            time::timeout(WAIT_TIMEOUT, states.wait_for(|state| !state.is_unreachable)).await;
        result.map(drop).map_err(|_| {
            error!(
                Unavailable,
                "this query node has reached no storage node within {WAIT_TIMEOUT:?}"
            )
        })
    }

    pub async fn wait_until_unreachable(&self) -> Error {
        let _ = self.state.subscribe().wait_for(|state| state.is_unreachable).await;
        error!(Unavailable, "this query node reaches no storage node")
    }

    /// Returns those of `node_ids` that answer no ping within `timeout`.
    pub async fn list_silent_nodes(&self, node_ids: &[NodeId], timeout: Duration) -> Vec<NodeId> {
        let pings = node_ids.iter().map(|&node_id| async move {
            self.find_responding_node(&[node_id], timeout).await.is_none().then_some(node_id)
        });
        join_all(pings).await.into_iter().flatten().collect()
    }

    async fn find_responding_node(&self, node_ids: &[NodeId], timeout: Duration) -> Option<NodeId> {
        let mut pings = FuturesUnordered::new();
        for &node_id in node_ids {
            let response = self.cluster.send_to_node(node_id, &Ping);
            pings.push(async move { response.await.map(|()| node_id) });
        }
        let mut remaining_timeout = timeout;
        while !remaining_timeout.is_zero() {
            match time::timeout(TIMEOUT_STEP, pings.next()).await {
                Ok(Some(Ok(node_id))) => return Some(node_id),
                Ok(Some(Err(_))) => {}
                Ok(None) => break,
                Err(_) => remaining_timeout = remaining_timeout.saturating_sub(TIMEOUT_STEP),
            }
        }
        None
    }
}

pub(crate) async fn run_pings(monitor: Weak<StorageMonitor>, node_address: String, role: NodeRole) {
    let mut node_id = None;
    while let Some(monitor) = monitor.upgrade() {
        node_id = monitor.find_responding_node(node_id.as_slice(), PING_INTERVAL).await;
        if node_id.is_none() {
            let node_ids = list_nearest_nodes(&monitor.cluster.get_map(), &node_address, role);
            node_id = monitor.find_responding_node(&node_ids, SEARCH_TIMEOUT).await;
            let is_unreachable = node_id.is_none() && !node_ids.is_empty();
            let state = if role == NodeRole::Log { &monitor.log_state } else { &monitor.state };
            state.send_modify(|state| {
                if is_unreachable && !state.is_unreachable {
                    tracing::warn!(?role, "this query node reaches no node of a role");
                }
                state.is_unreachable = is_unreachable;
                state.last_failure_time =
                    is_unreachable.then(Instant::now).or(state.last_failure_time);
            });
        }
        time::sleep(if node_id.is_some() { PING_INTERVAL } else { PING_INTERVAL / 5 }).await;
    }
}

/// Prefers healthy nodes, and among them those in the cell of the node at `node_address`.
fn list_nearest_nodes(map: &ClusterMap, node_address: &str, role: NodeRole) -> Vec<NodeId> {
    let cell_id = map.find_node(node_address).map(|node| node.assignment.cell_id);
    let mut nodes = Vec::from_iter(map.list_nodes(role));
    nodes.sort_by_key(|node| {
        (node.state != NodeState::Healthy, Some(node.assignment.cell_id) != cell_id)
    });
    nodes.iter().take(MAX_SEARCHED_NODES).map(|node| node.id).collect()
}
