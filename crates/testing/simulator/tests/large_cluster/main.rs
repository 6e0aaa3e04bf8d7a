//! Starts, loads and restarts a whole simulated cluster at once, and counts each node's connections
//! and traffic. `docs/internals/testing.md` explains how to run the larger sizes.

mod cluster;
mod controller_overload;
mod growth;
mod network;

use std::{collections::BTreeMap, time::Duration};

use futures_util::future::join_all;
use pagefork_membership::{Cluster, ClusterHealth, QueryRoutes};
use pagefork_node::NODE_ROLES;
use pagefork_protocol::{
    cluster::{DrainNode, NodeRole},
    directory::CreateTenant,
    tenant::{Engine, Position, Principal, TenantSettings, TimelineAttributes},
};
use pagefork_simulated_platform::{Simulation, run_simulation};
use pagefork_store_client::{BranchAddress, Client, CommitBuilder};
use pagefork_types::{MAIN_BRANCH, TenantId};
use tokio::time::{self, Instant};

use crate::cluster::{Node, QueryHandles, create_nodes};

const TENANTS_PER_NODE: usize = 2;
const COMMIT_INTERVAL: Duration = Duration::from_secs(1);
const COMMIT_COUNT: u8 = 10;
/// Covers every periodic task of a node, apart from the full checks of all segments.
const IDLE_DURATION: Duration = Duration::from_secs(10);
const FLUSH_DURATION: Duration = Duration::from_secs(20);
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(120);
/// A cell has fewer than 24 storage nodes, and here about as many query nodes and a third as many
/// partitions. A log node serves up to four cells, with two connections per storage node and one per
/// query node, and has up to six connections with each of eight Raft peers.
const MAX_CONNECTIONS: [(NodeRole, u64); 3] =
    [(NodeRole::Log, 4 * 3 * 24 + 6 * 8), (NodeRole::Storage, 100), (NodeRole::Query, 80)];
const MAX_IDLE_CONTROLLER_WRITES_PER_SECOND: u64 = 800;

/// The highest values among the nodes of a role.
#[derive(Debug, Default)]
struct RoleTraffic {
    connection_count: u64,
    writes_per_second: u64,
    bytes_per_second: u64,
}

struct Trial {
    nodes: Vec<Node>,
    query_nodes: BTreeMap<String, QueryHandles>,
}

impl Trial {
    /// Its node is left out of the counts, because a status request goes to every partition.
    fn get_observer(&self) -> (&Node, &Cluster) {
        let node = self.nodes.last().unwrap();
        (node, &self.query_nodes[&node.config.descriptor.address].0)
    }

    async fn start_all_nodes(&mut self, phase: &str) {
        let start_time = Instant::now();
        let starts = join_all(self.nodes.iter().map(Node::start_process));
        let handles = time::timeout(CONVERGENCE_TIMEOUT, starts).await.unwrap();
        self.query_nodes = (self.nodes.iter().zip(handles))
            .filter_map(|(node, it)| Some((node.config.descriptor.address.clone(), it.unwrap()?)))
            .collect();
        let serving_duration = start_time.elapsed();
        self.wait_until_balanced().await;
        println!(
            "{phase}: serving after {serving_duration:?}, balanced after {:?}",
            start_time.elapsed()
        );
    }

    async fn wait_until_balanced(&self) {
        let (deadline, (node, cluster)) =
            (Instant::now() + CONVERGENCE_TIMEOUT, self.get_observer());
        loop {
            let cluster = cluster.clone();
            let health = node
                .host
                .run_task(async move { ClusterHealth::collect_health(&cluster).await })
                .await;
            let state = (health.map.nodes.len(), health.count_moves(), health.list_problems());
            if state == (self.nodes.len(), 0, Vec::new()) {
                return;
            }
            assert!(Instant::now() < deadline, "nodes, moves and problems: {state:?}");
            time::sleep(Duration::from_secs(1)).await;
        }
    }

    async fn create_tenants(&self) -> Vec<TenantId> {
        let (node, cluster) = self.get_observer();
        let create_tenant = |index| {
            let request = CreateTenant {
                request_key: index as u128,
                name: format!("tenant{index}"),
                engine: Engine::Sqlite,
                settings: TenantSettings::default(),
            };
            let cluster = cluster.clone();
            node.host.run_task(async move {
                let result = cluster.submit_to_controller(&request).await;
                result.unwrap().id
            })
        };
        join_all((0..self.nodes.len() * TENANTS_PER_NODE).map(create_tenant)).await
    }

    /// Runs `operation` for each tenant, on the first query node that it prefers.
    async fn run_on_tenants<F: Future<Output = ()> + Send + 'static>(
        &self,
        tenant_ids: &[TenantId],
        operation: impl Fn(Client, BranchAddress) -> F,
    ) {
        let map = self.get_observer().1.get_map();
        let routes = QueryRoutes::compute(&map);
        let run_operation = |&tenant_id: &TenantId| {
            let descriptor = &map.get_node(routes.list_nodes(tenant_id)[0]).unwrap().descriptor;
            let node =
                self.nodes.iter().find(|node| node.config.descriptor == *descriptor).unwrap();
            let branch =
                BranchAddress { tenant_id, principal: Principal::Admin, name: MAIN_BRANCH.into() };
            node.host.run_task(operation(self.query_nodes[&descriptor.address].1.clone(), branch))
        };
        join_all(tenant_ids.iter().map(run_operation)).await;
    }

    async fn measure_traffic(
        &self,
        phase: &str,
        work: impl Future<Output = ()>,
    ) -> BTreeMap<NodeRole, RoleTraffic> {
        let nodes = &self.nodes[..self.nodes.len() - 1];
        for mut traffic in nodes.iter().map(|node| node.traffic.lock()) {
            (traffic.write_count, traffic.sent_bytes) = (0, 0);
        }
        let start_time = Instant::now();
        work.await;
        let get_rate = |count: u64| (count as f64 / start_time.elapsed().as_secs_f64()) as u64;
        let mut roles = BTreeMap::<_, RoleTraffic>::new();
        for node in nodes {
            let (traffic, role) =
                (node.traffic.lock(), roles.entry(node.config.descriptor.role).or_default());
            role.connection_count = role.connection_count.max(traffic.connection_count);
            role.writes_per_second = role.writes_per_second.max(get_rate(traffic.write_count));
            role.bytes_per_second = role.bytes_per_second.max(get_rate(traffic.sent_bytes));
        }
        NODE_ROLES.iter().for_each(|role| println!("{phase}: {role:?} {:?}", roles[role]));
        roles
    }

    /// Drains one storage node in ten.
    async fn drain_storage_nodes(&self) {
        let (node, cluster) = self.get_observer();
        let map = cluster.get_map();
        let node_ids: Vec<_> =
            map.list_nodes(NodeRole::Storage).step_by(10).map(|it| it.id).collect();
        let cluster = cluster.clone();
        let drain_nodes = async move {
            let mut version = 0;
            for node_id in node_ids {
                let request = DrainNode { node_id, is_draining: true };
                version = cluster.submit_to_controller(&request).await.unwrap().version;
            }
            cluster.subscribe_to_map().wait_for(|map| map.version >= version).await.unwrap();
            time::sleep(map.get_heartbeat_interval()).await;
        };
        node.host.run_task(drain_nodes).await;
        self.wait_until_balanced().await;
    }
}

fn create_page(branch: &BranchAddress, version: u8, page_size: u32) -> Vec<u8> {
    let mut page = vec![version; page_size as usize];
    page[..8].copy_from_slice(&branch.tenant_id.0.to_le_bytes());
    page
}

async fn check_page(client: &Client, branch: &BranchAddress, version: u8) {
    let snapshot = client.open_snapshot(branch, Position::Head).await.unwrap();
    let expected_page = create_page(branch, version, snapshot.get_info().layout.page_size);
    assert!(snapshot.read_page_uncached(0).await.unwrap() == expected_page, "{branch:?}");
}

async fn write_and_check_pages(client: Client, branch: BranchAddress) {
    time::sleep(COMMIT_INTERVAL * (branch.tenant_id.0 % 100) as u32 / 100).await;
    for version in 1..=COMMIT_COUNT {
        let snapshot = client.open_snapshot(&branch, Position::Head).await.unwrap();
        let page = create_page(&branch, version, snapshot.get_info().layout.page_size);
        let mut builder = CommitBuilder::new(snapshot, Principal::Admin, Vec::new());
        builder.write_page(0, page.into()).await.unwrap();
        builder.commit(TimelineAttributes { page_count: 1, engine_tag: 0 }, None).await.unwrap();
        check_page(&client, &branch, version).await;
        time::sleep(COMMIT_INTERVAL).await;
    }
}

async fn run_trial(simulation: Simulation, node_count: usize) {
    let mut trial =
        Trial { nodes: create_nodes(&simulation, node_count), query_nodes: BTreeMap::new() };
    trial.start_all_nodes(&format!("{node_count} nodes, first start")).await;
    let tenant_ids = trial.create_tenants().await;

    let load = trial.run_on_tenants(&tenant_ids, write_and_check_pages);
    let traffic = trial.measure_traffic(&format!("{node_count} nodes, loaded"), load).await;
    for (role, max_count) in MAX_CONNECTIONS {
        assert!(traffic[&role].connection_count <= max_count, "{traffic:?}");
    }
    time::sleep(FLUSH_DURATION).await;
    let traffic = trial
        .measure_traffic(&format!("{node_count} nodes, idle"), time::sleep(IDLE_DURATION))
        .await;
    let controller_rate = traffic[&NodeRole::Controller].writes_per_second;
    assert!(controller_rate <= MAX_IDLE_CONTROLLER_WRITES_PER_SECOND, "{traffic:?}");
    trial
        .measure_traffic(&format!("{node_count} nodes, draining"), trial.drain_storage_nodes())
        .await;

    trial.nodes.iter().for_each(|node| node.host.get_disk().lose_power());
    trial.start_all_nodes(&format!("{node_count} nodes, after a power loss")).await;
    let check_tenant = async |client, branch| check_page(&client, &branch, COMMIT_COUNT).await;
    trial.run_on_tenants(&tenant_ids, check_tenant).await;
}

#[test]
fn run_30_nodes() {
    run_simulation(1, async |simulation| run_trial(simulation, 30).await);
}

#[test]
fn run_100_nodes() {
    run_simulation(1, async |simulation| run_trial(simulation, 100).await);
}

#[test]
#[ignore = "takes minutes"]
fn run_300_nodes() {
    run_simulation(1, async |simulation| run_trial(simulation, 300).await);
}

#[test]
#[ignore = "takes many minutes"]
fn run_1000_nodes() {
    run_simulation(1, async |simulation| run_trial(simulation, 1000).await);
}
