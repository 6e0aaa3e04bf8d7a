//! Chooses the query node that should serve a branch, its *home*. See journal/decisions/home-nodes.md.
//!
//! Invariants:
//! - A home has no authority. Nodes that disagree about one lose only cache hits and group commits.
//! - No fork is placed on a peer, and no request is forwarded to one, without a recent report from it.

mod placement;
mod rate_window;
mod reports;

use std::{hash::BuildHasher, sync::Arc};

use pagefork_platform::Environment;
use pagefork_protocol::cluster::{ClusterMap, NodeRole};
use pagefork_rpc::Router;
use pagefork_types::{NodeId, TenantId};
use parking_lot::{Mutex, RwLock};
use rustc_hash::{FxBuildHasher, FxHashMap};
use tokio::time::Instant;

pub use self::placement::ForkHome;
use self::{rate_window::RateWindow, reports::Peer};
use crate::{
    Cluster, QueryRoutes,
    query_routes::{MIN_NODE_COUNT, hash_node},
};

/// In a cluster with at most this many query nodes, every node serves every tenant.
const MAX_SMALL_CLUSTER_SIZE: usize = 3;
/// A branch is *hot* on a node that receives this many of its writes in a [`RateWindow`]. A branch job has fewer.
const MIN_HOT_WRITE_COUNT: u32 = 8;
/// A node lists all of a tenant's nodes if it receives this many of its requests in a [`RateWindow`].
const MIN_SPREAD_REQUEST_COUNT: u32 = 100;
/// A node whose load exceeds another's by more than this loses work to it, although that costs cache misses.
const LOAD_TOLERANCE: f32 = 0.3;

/// The state of the query node that owns a [`Homes`].
pub trait LocalNode: Send + Sync {
    /// Returns `None` while the node should receive no new work.
    fn measure_load(&self) -> Option<QueryLoad>;

    /// Returns whether the node has capacity for the work on another fork, and counts the fork if so.
    fn try_admit_fork(&self, tenant_id: TenantId) -> bool;
}

#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub struct QueryLoad {
    /// 0 if no work is queued, and 1 at the queueing delay above which the node is overloaded.
    pub level: f32,
    pub may_refuse_forks: bool,
    /// Without recent reads, the other fields do not show a queue at the log.
    pub has_reads: bool,
}

pub struct Homes {
    environment: Environment,
    cluster: Cluster,
    address: String,
    local_node: Box<dyn LocalNode>,
    routes: RwLock<Arc<MapRoutes>>,
    peers: Mutex<FxHashMap<NodeId, Peer>>,
    /// When this node last reported to a peer that it is in service.
    report_time: Mutex<Option<Instant>>,
    /// By tenant ID.
    forks: Mutex<RateWindow>,
    /// By tenant ID. A small cluster counts none.
    requests: Mutex<RateWindow>,
    /// By [`hash_branch`]. It excludes the writes that other nodes have forwarded.
    writes: Mutex<RateWindow>,
}

/// What follows from one cluster map.
struct MapRoutes {
    map: Arc<ClusterMap>,
    routes: QueryRoutes,
    /// `None` after the node's removal.
    own_id: Option<NodeId>,
    is_small_cluster: bool,
}

impl MapRoutes {
    fn compute(map: Arc<ClusterMap>, address: &str) -> Arc<Self> {
        let own_id = map.find_node(address).map(|node| node.id);
        let is_small_cluster = map.list_nodes(NodeRole::Query).count() <= MAX_SMALL_CLUSTER_SIZE;
        Arc::new(Self { routes: QueryRoutes::compute(&map), map, own_id, is_small_cluster })
    }
}

fn hash_branch(tenant_id: TenantId, branch_name: &str) -> u64 {
    FxBuildHasher.hash_one((tenant_id.0, branch_name))
}

/// Rendezvous hashing, so that a branch keeps its home while that node stays one of its tenant's.
fn sort_nodes_for_branch(node_ids: &mut [NodeId], branch_hash: u64) {
    node_ids.sort_by_key(|&node_id| hash_node(branch_hash, node_id));
}

impl Homes {
    /// Adds to `router` the route by which query nodes exchange their load.
    pub fn new(
        environment: Environment,
        cluster: Cluster,
        address: String,
        local_node: impl LocalNode + 'static,
        router: &mut Router,
    ) -> Arc<Self> {
        let homes = Arc::new(Self {
            routes: MapRoutes::compute(cluster.get_map(), &address).into(),
            environment,
            cluster,
            address,
            local_node: Box::new(local_node),
            peers: Mutex::default(),
            report_time: Mutex::default(),
            forks: Mutex::default(),
            requests: Mutex::default(),
            writes: Mutex::default(),
        });
        router.add_route(homes.clone(), |homes, request| {
            std::future::ready(Ok(homes.create_report(request)))
        });
        homes
    }

    fn get_routes(&self) -> Arc<MapRoutes> {
        let (map, mut routes) = (self.cluster.get_map(), self.routes.read().clone());
        if !Arc::ptr_eq(&routes.map, &map) {
            routes = MapRoutes::compute(map, &self.address);
            *self.routes.write() = routes.clone();
        }
        routes
    }

    pub fn is_small_cluster(&self) -> bool {
        self.get_routes().is_small_cluster
    }

    /// Returns the nodes that should serve the tenant, best first: for `branch_name`, if there is one.
    pub fn list_nodes(&self, tenant_id: TenantId, branch_name: Option<&str>) -> Vec<NodeId> {
        let mut node_ids = self.get_routes().routes.list_nodes(tenant_id);
        if let Some(branch_name) = branch_name {
            sort_nodes_for_branch(&mut node_ids, hash_branch(tenant_id, branch_name));
            let peers = self.peers.lock();
            node_ids.sort_by_key(|id| peers.get(id).is_some_and(Peer::has_recently_failed));
        } else if self.requests.lock().get_count(tenant_id.0) < MIN_SPREAD_REQUEST_COUNT {
            // The other nodes take a quiet tenant's forks only when these are loaded, so their caches are cold.
            node_ids.truncate(MIN_NODE_COUNT);
        }
        node_ids
    }

    /// Returns the ID and address of the node to which a client's request should be forwarded, if any.
    ///
    /// A write goes to the first of the branch's nodes on which the branch is hot, so writes that all arrive at
    /// one node stay there. Any request leaves a node that is not one of its tenant's.
    pub fn find_forwarding_target(
        self: &Arc<Self>,
        tenant_id: TenantId,
        branch_name: &str,
        is_write: bool,
    ) -> Option<(NodeId, String)> {
        let branch_hash = hash_branch(tenant_id, branch_name);
        let is_hot = is_write && self.writes.lock().add_event(branch_hash) >= MIN_HOT_WRITE_COUNT;
        let MapRoutes { map, routes, own_id, is_small_cluster } = &*self.get_routes();
        if *is_small_cluster && !is_hot {
            return None;
        }
        if !is_small_cluster {
            self.requests.lock().add_event(tenant_id.0);
        }
        let mut node_ids = routes.list_nodes(tenant_id);
        let is_cold = !is_small_cluster && own_id.is_none_or(|id| !node_ids.contains(&id));
        if !is_cold && !is_hot {
            return None;
        }
        sort_nodes_for_branch(&mut node_ids, branch_hash);
        let list_reports = || {
            let preceding_ids = node_ids.iter().take_while(|&&id| Some(id) != *own_id);
            preceding_ids.filter_map(|&id| Some((id, self.poll_report(id)?)))
        };
        let find_writer = || {
            let mut reports = is_hot.then(list_reports)?;
            reports.find(|(_, report)| report.hot_branch_hashes.contains(&branch_hash))
        };
        let find_warm_node = || {
            let own_load = is_cold.then(|| self.local_node.measure_load())?;
            let max_level = own_load.map_or(f32::INFINITY, |load| load.level + LOAD_TOLERANCE);
            list_reports().find(|(_, report)| report.load.level <= max_level)
        };
        let (node_id, _) = find_writer().or_else(find_warm_node)?;
        Some((node_id, map.get_node(node_id)?.descriptor.address.clone()))
    }
}
