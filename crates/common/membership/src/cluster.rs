use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicU64, Ordering},
};

use pagefork_protocol::{
    Request,
    cluster::{AnnounceShutdown, ClusterMap, NodeLoad, NodeRole},
    ticket::{IssueTicket, Ticketed},
};
use pagefork_rpc::{Attempts, Outcome, RpcClient};
use pagefork_types::{Error, NodeId, PartitionId, Result, TenantId, TenantLocation, error};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use tokio::{sync::watch, task::AbortHandle, time::Instant};

use crate::{
    LargeRecord,
    leader_route::{LeaderRoute, RetryPolicy},
    route_search::RouteSearches,
};

/// Bounds the pings of a route search in a large cluster.
const MAX_EXTERNAL_RELAYS: usize = 8;

/// A handle to the cluster. Clones share their state.
#[derive(Clone)]
pub struct Cluster(pub(crate) Arc<ClusterState>);

/// A location from a redirect that was later than the map's.
#[derive(Clone, Copy)]
pub(crate) struct LocationHint {
    pub location: TenantLocation,
    /// Set by the first redirect to an earlier location. Such a redirect after this time replaces the hint.
    pub expiry_time: Option<Instant>,
}

pub(crate) struct ClusterState {
    pub rpc: RpcClient,
    pub route_searches: Arc<RouteSearches>,
    join_addresses: Vec<String>,
    pub map: watch::Receiver<Arc<ClusterMap>>,
    pub tenant_locations: Arc<RwLock<FxHashMap<TenantId, LocationHint>>>,
    pub controller_route: Arc<LeaderRoute>,
    partition_routes: Arc<RwLock<FxHashMap<PartitionId, Arc<LeaderRoute>>>>,
    pub stored_keys_version: Arc<AtomicU64>,
    pub load_source: OnceLock<Box<dyn Fn() -> NodeLoad + Send + Sync>>,
    /// The node's address and heartbeat task, once it has joined.
    pub heartbeat: OnceLock<(String, AbortHandle)>,
}

impl ClusterState {
    /// Returns the nodes outside a log partition that may relay this node's requests to its leader. A
    /// storage node uses query nodes, because one that sends it a read has reached the log.
    fn list_external_relays(&self) -> Vec<String> {
        let map = self.map.borrow().clone();
        let node = self.heartbeat.get().and_then(|(address, _)| map.find_node(address));
        let Some(node) = node.filter(|node| node.descriptor.role == NodeRole::Storage) else {
            return Vec::new();
        };
        let mut relays = Vec::from_iter(map.list_nodes(NodeRole::Query));
        relays.sort_by_key(|it| {
            (!it.is_assignable(), it.assignment.cell_id != node.assignment.cell_id)
        });
        relays.iter().take(MAX_EXTERNAL_RELAYS).map(|it| it.descriptor.address.clone()).collect()
    }
}

impl Cluster {
    /// Creates a handle that follows `map`. A node uses [`crate::join_cluster`] instead.
    pub fn new(
        rpc: RpcClient,
        join_addresses: Vec<String>,
        map: watch::Receiver<Arc<ClusterMap>>,
    ) -> Self {
        Self(Arc::new(ClusterState {
            route_searches: Arc::new(RouteSearches::new(&rpc)),
            rpc,
            join_addresses,
            map,
            tenant_locations: Arc::default(),
            controller_route: Arc::default(),
            partition_routes: Arc::default(),
            stored_keys_version: Arc::default(),
            load_source: OnceLock::new(),
            heartbeat: OnceLock::new(),
        }))
    }

    /// Returns a handle that sends its requests through `rpc`. Both handles learn of a new leader when
    /// either finds it.
    pub fn with_rpc_client(&self, rpc: RpcClient) -> Self {
        Self(Arc::new(ClusterState {
            rpc,
            route_searches: self.0.route_searches.clone(),
            join_addresses: self.0.join_addresses.clone(),
            map: self.0.map.clone(),
            tenant_locations: self.0.tenant_locations.clone(),
            controller_route: self.0.controller_route.clone(),
            partition_routes: self.0.partition_routes.clone(),
            stored_keys_version: self.0.stored_keys_version.clone(),
            load_source: OnceLock::new(),
            heartbeat: OnceLock::new(),
        }))
    }

    pub fn get_rpc_client(&self) -> &RpcClient {
        &self.0.rpc
    }

    pub fn get_map(&self) -> Arc<ClusterMap> {
        self.0.map.borrow().clone()
    }

    /// Returns the version of the token keys that this process has synced with its cached map, or zero.
    pub fn get_stored_keys_version(&self) -> u64 {
        self.0.stored_keys_version.load(Ordering::Relaxed)
    }

    pub fn subscribe_to_map(&self) -> watch::Receiver<Arc<ClusterMap>> {
        self.0.map.clone()
    }

    /// Returns whether most log nodes of the map have joined another founding of the cluster.
    pub fn is_superseded(&self) -> bool {
        let map = self.get_map();
        let log_nodes = || map.list_nodes(NodeRole::Log);
        let foreign_nodes =
            log_nodes().filter(|it| self.0.rpc.has_foreign_peer(&it.descriptor.address));
        foreign_nodes.count() * 2 > log_nodes().count()
    }

    /// Makes each heartbeat carry the result of `measure_load`.
    pub fn set_load_source(&self, measure_load: impl Fn() -> NodeLoad + Send + Sync + 'static) {
        let result = self.0.load_source.set(Box::new(measure_load));
        assert!(result.is_ok(), "a node has one load source");
    }

    /// Ends the heartbeats, and with them the updates of the map. Tells the controller, so that other
    /// nodes stop sending clients here.
    pub async fn announce_shutdown(&self) -> Result<()> {
        let (address, task) = self.0.heartbeat.get().expect("the node has joined the cluster");
        task.abort();
        self.submit_to_controller(&AnnounceShutdown { address: address.clone() }).await
    }

    /// Sends `request` to one node, once, as [`RpcClient::send_request`] does.
    pub fn send_to_node<R: Request>(
        &self,
        node_id: NodeId,
        request: &R,
    ) -> impl Future<Output = Result<R::Response>> + Send + use<R> {
        let response = self
            .get_map()
            .get_node(node_id)
            .map(|node| self.0.rpc.send_request(&node.descriptor.address, request))
            .ok_or_else(|| {
                error!(Unavailable, "node_id={node_id} is not in this node's cluster map")
            });
        async move { response?.await }
    }

    /// Returns the address at which to call the node that advertises `address`: a relayed one if the node
    /// responds only through replicas of `partition_id`, and otherwise `address`.
    pub async fn find_node_route(&self, address: String, partition_id: PartitionId) -> String {
        let relays = self.get_map().list_replica_addresses(partition_id);
        self.0.route_searches.find_responding_route(&address, relays).await.unwrap_or(address)
    }

    /// Sends a change to the controller leader, with retries. One that needs no ticket must be harmless
    /// when it is repeated at any later time.
    pub async fn submit_to_controller<R: Request + Clone>(
        &self,
        request: &R,
    ) -> Result<R::Response> {
        let policy = RetryPolicy::default();
        if !R::NEEDS_TICKET {
            return self.call_controller(request, policy).await.into_result();
        }
        let ticket = self.query_controller(&IssueTicket).await?;
        self.call_controller(&Ticketed { ticket, request: request.clone() }, policy)
            .await
            .into_result()
    }

    /// Like [`Self::query_controller`], for a request that every node repeats for ever, and that the
    /// leader delays by the heartbeat interval.
    pub async fn wait_on_controller<R: Request>(&self, request: &R) -> Result<R::Response> {
        let interval = self.get_map().get_heartbeat_interval();
        let policy = RetryPolicy { expected_wait: interval, ..Default::default() };
        self.call_controller(request, policy).await.into_read_result()
    }

    async fn call_controller<R: Request>(
        &self,
        request: &R,
        policy: RetryPolicy,
    ) -> Outcome<R::Response> {
        let list_addresses = || {
            let map = self.get_map();
            let members =
                map.list_nodes(NodeRole::Controller).map(|node| node.descriptor.address.clone());
            let ClusterState { rpc, join_addresses, .. } = &*self.0;
            // A join address may be another name of a controller, such as a load balancer's.
            let resolved = join_addresses.iter().filter_map(|address| rpc.resolve_alias(address));
            let mut addresses: Vec<_> =
                members.chain(join_addresses.iter().cloned()).chain(resolved).collect();
            addresses.sort();
            addresses.dedup();
            addresses
        };
        let mut attempts = Attempts::new(policy.expected_wait * 2);
        // No external relays: their heartbeats would keep a storage node healthy that receives no records.
        let response = self.0.controller_route.call_leader(
            &self.0.rpc,
            &self.0.route_searches,
            (list_addresses, Vec::new),
            request,
            policy,
            &mut attempts,
        );
        name_unreachable_group(response.await, format_args!("the controller"))
    }

    /// Sends a read to the controller leader, with retries. Never fails with `OutcomeUnknown`.
    pub async fn query_controller<R: Request>(&self, request: &R) -> Result<R::Response> {
        self.call_controller(request, RetryPolicy::default()).await.into_read_result()
    }

    /// Sends an idempotent change to the leader of a log partition, with retries.
    pub async fn submit_to_partition<R: Request>(
        &self,
        partition_id: PartitionId,
        request: &R,
    ) -> Result<R::Response> {
        self.call_partition(partition_id, request, &mut Attempts::default()).await.into_result()
    }

    /// Sends a read to the leader of a log partition, with retries. Never fails with
    /// `OutcomeUnknown`.
    pub async fn query_partition<R: Request>(
        &self,
        partition_id: PartitionId,
        request: &R,
    ) -> Result<R::Response> {
        self.call_partition(partition_id, request, &mut Attempts::default())
            .await
            .into_read_result()
    }

    /// Sends `request` to the leader of a log partition until its outcome is definite or `attempts` times out.
    pub fn call_partition<R: Request>(
        &self,
        partition_id: PartitionId,
        request: &R,
        attempts: &mut Attempts,
    ) -> impl Future<Output = Outcome<R::Response>> {
        self.append_to_partition(partition_id, request, None, attempts)
    }

    /// Like [`Self::call_partition`]. The copies of a `large_record` are bounded, and no follower receives one while the leader delays it.
    pub async fn append_to_partition<R: Request>(
        &self,
        partition_id: PartitionId,
        request: &R,
        large_record: Option<LargeRecord>,
        attempts: &mut Attempts,
    ) -> Outcome<R::Response> {
        let large_record = large_record.map(|record| (partition_id, record));
        let list_addresses = || self.get_map().list_replica_addresses(partition_id);
        let route = self.0.partition_routes.read().get(&partition_id).cloned();
        let route = route.unwrap_or_else(|| {
            self.0.partition_routes.write().entry(partition_id).or_default().clone()
        });
        let list_relays = || self.0.list_external_relays();
        let response = route.call_leader(
            &self.0.rpc,
            &self.0.route_searches,
            (list_addresses, list_relays),
            request,
            RetryPolicy { large_record, ..Default::default() },
            attempts,
        );
        name_unreachable_group(response.await, format_args!("log partition {partition_id}"))
    }
}

fn name_unreachable_group<T>(outcome: Outcome<T>, group: std::fmt::Arguments<'_>) -> Outcome<T> {
    let add_context = |error: Error| error.add_context(format_args!("{group} is unavailable"));
    match outcome {
        Outcome::Retry(error) => Outcome::Retry(add_context(error)),
        Outcome::Unknown(error) => Outcome::Unknown(add_context(error)),
        outcome => outcome,
    }
}
