//! Chooses the query node that should serve a branch, its *home*. See placement-by-delay.md in journal/decisions.
//!
//! Invariants:
//! - A home has no authority. Nodes that disagree about one lose only cache hits.
//! - No fork is placed on a peer without a recent report from it.

mod candidates;
#[cfg(test)]
mod model_tests;
mod placement;
mod rate_window;
mod reports;
mod tenant_nodes;

use std::{hash::BuildHasher, sync::Arc};

use pagefork_platform::Environment;
use pagefork_protocol::cluster::{ClusterMap, NodeRole};
use pagefork_rpc::Router;
use pagefork_types::{NodeId, TenantId};
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxBuildHasher;

pub use self::placement::ForkHome;
use self::{candidates::TenantWidths, rate_window::RateWindow, reports::Peers};
use crate::{Cluster, QueryRoutes, query_routes::hash_node};

/// In a cluster with at most this many query nodes, every node serves every tenant.
const MAX_SMALL_CLUSTER_SIZE: usize = 3;

/// The state of the query node that owns a [`Homes`].
pub trait LocalNode: Send + Sync {
    /// Returns `None` while the node should receive no new work.
    fn measure_load(&self) -> Option<QueryLoad>;

    /// Returns whether the node has capacity for the work on another fork, and counts the fork if so.
    fn try_admit_fork(&self, work: ForkWork) -> bool;

    /// Returns whether the tenant's storage nodes have capacity for another fork on any home, and counts the fork if so.
    fn try_admit_tenant(&self, tenant_id: TenantId) -> bool;

    /// Returns 0 while page reads do not queue at the storage nodes, and 1 more for about twice their delay.
    fn measure_storage_level(&self) -> f32;
}

#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub struct ForkWork {
    pub tenant_id: TenantId,
    /// Whether the fork may start a PostgreSQL instance. That costs far more than asking its home first.
    pub needs_instance: bool,
}

/// Each level is 0 if nothing waits, and 1 more is about twice the delay.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct QueryLoad {
    /// The wait for a free core. It does not depend on other nodes, and rises before any request queues.
    pub cpu_level: f32,
    /// The lack of idle time on the node's cores, and the time that a hypervisor withholds from them.
    pub machine_level: f32,
    /// The queueing delay of SQLite reads, also at the log. Above 1 the node is overloaded.
    pub read_level: f32,
    /// The unfinished and the expected PostgreSQL starts for each core, beyond half a start.
    pub start_level: f32,
    /// Rises as the node nears its limit of PostgreSQL instances, at which idle ones stop and must start again.
    pub instance_level: f32,
    pub may_refuse_forks: bool,
    /// Without recent reads, the other fields do not show a queue at the log.
    pub has_reads: bool,
}

impl QueryLoad {
    fn sum_levels(self) -> f32 {
        self.cpu_level
            + self.machine_level
            + self.read_level
            + self.start_level
            + self.instance_level
    }
}

pub struct Homes {
    environment: Environment,
    cluster: Cluster,
    address: String,
    local_node: Box<dyn LocalNode>,
    routes: RwLock<Arc<MapRoutes>>,
    peers: Mutex<Peers>,
    widths: Mutex<TenantWidths>,
    /// By tenant ID. A small cluster counts none.
    requests: Mutex<RateWindow>,
}

/// What follows from one cluster map.
struct MapRoutes {
    map: Arc<ClusterMap>,
    routes: QueryRoutes,
    /// `None` after the node's removal.
    own_id: Option<NodeId>,
    node_count: usize,
    is_small_cluster: bool,
}

impl MapRoutes {
    fn compute(map: Arc<ClusterMap>, address: &str) -> Arc<Self> {
        let own_id = map.find_node(address).map(|node| node.id);
        let node_count = map.list_nodes(NodeRole::Query).count();
        let (routes, is_small_cluster) =
            (QueryRoutes::compute(&map), node_count <= MAX_SMALL_CLUSTER_SIZE);
        Arc::new(Self { routes, map, own_id, node_count, is_small_cluster })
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
            widths: Mutex::default(),
            requests: Mutex::default(),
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

    /// Returns the nodes that should serve the branch, best first.
    pub fn list_branch_nodes(&self, tenant_id: TenantId, branch_name: &str) -> Vec<NodeId> {
        let mut node_ids = self.get_routes().routes.list_nodes(tenant_id);
        sort_nodes_for_branch(&mut node_ids, hash_branch(tenant_id, branch_name));
        let peers = self.peers.lock();
        node_ids.sort_by_key(|&id| peers.has_recently_failed(id));
        node_ids
    }

    /// Counts a client's SQLite request.
    pub fn record_request(&self, tenant_id: TenantId) {
        if !self.is_small_cluster() {
            self.requests.lock().add_event(tenant_id.0);
        }
    }
}
