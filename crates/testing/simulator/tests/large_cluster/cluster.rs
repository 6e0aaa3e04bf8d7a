//! A simulated cluster with the default settings, whose nodes are in three failure domains.

use std::sync::Arc;

use pagefork_controller::ControllerConfig;
use pagefork_log::{LogConfig, start_log_node};
use pagefork_membership::{Cluster, NodeContext};
use pagefork_node::{NodeConfig, get_role_name, start_controller_node, start_node};
use pagefork_platform::Environment;
use pagefork_protocol::cluster::{NodeDescriptor, NodeRole};
use pagefork_replication::ReplicationConfig;
use pagefork_simulated_platform::{Host, Simulation};
use pagefork_storage::{StorageConfig, start_storage_node};
use pagefork_store_client::Client;
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tokio::task::JoinHandle;

use crate::network::{MeasuredNetwork, Traffic};

const CONTROLLER_COUNT: usize = 3;
const DOMAIN_COUNT: usize = 3;

pub struct Node {
    pub host: Host,
    pub config: NodeConfig,
    pub traffic: Arc<Mutex<Traffic>>,
}

/// What a query node's process holds.
pub type QueryHandles = (Cluster, Client);

/// Returns 15% log nodes, 45% storage nodes, three controllers, and query nodes for the rest.
pub fn create_nodes(simulation: &Simulation, node_count: usize) -> Vec<Node> {
    let (log_count, storage_count) = (node_count * 15 / 100, node_count * 45 / 100);
    let counts = [
        (NodeRole::Controller, CONTROLLER_COUNT),
        (NodeRole::Log, log_count),
        (NodeRole::Storage, storage_count),
        (NodeRole::Query, node_count - CONTROLLER_COUNT - log_count - storage_count),
    ];
    let create_node = |role, index: usize| {
        let name = format!("{}{index}", get_role_name(role));
        let failure_domain = format!("zone{}", index % DOMAIN_COUNT);
        let address = format!("{name}:1");
        let config = NodeConfig {
            release: Default::default(),
            descriptor: NodeDescriptor { role, address, failure_domain, public_url: None },
            join_addresses: (0..CONTROLLER_COUNT).map(|it| format!("controller{it}:1")).collect(),
            cluster_id: 1,
            data_directory: "/data".into(),
            memory_budget_bytes: 64 << 20,
            isolation: Default::default(),
        };
        Node { host: simulation.add_host(&name), config, traffic: Arc::default() }
    };
    let roles = counts.into_iter().flat_map(|(role, count)| (0..count).map(move |it| (role, it)));
    roles.map(|(role, index)| create_node(role, index)).collect()
}

/// Simulated disks are in memory.
fn shrink_wal(config: &mut ReplicationConfig) {
    config.wal_segment_bytes = 256 << 10;
    config.min_wal_retention_bytes = 1 << 20;
}

impl Node {
    /// The task ends once the node serves.
    pub fn start_process(&self) -> JoinHandle<Option<QueryHandles>> {
        let (environment, config) = (self.host.start_process(), self.config.clone());
        let network =
            MeasuredNetwork { environment: environment.clone(), traffic: self.traffic.clone() };
        let environment = Environment { network: Arc::new(network), ..environment };
        self.host.spawn_task(async move {
            let listener = environment.network.listen(&config.descriptor.address).await.unwrap();
            let (role, adjust_replication) = (config.descriptor.role, Arc::new(shrink_wal));
            if role == NodeRole::Controller {
                let settings = ControllerConfig { adjust_replication, ..Default::default() };
                start_controller_node(environment, listener, config, settings).await.unwrap();
                return None;
            }
            let node = start_node(environment, listener, config, async move |context, router| {
                if role == NodeRole::Log {
                    let config = LogConfig { adjust_replication, ..LogConfig::default() };
                    start_log_node(context, config, router).await.map(|_| None)
                } else if role == NodeRole::Storage {
                    start_storage_node(context, StorageConfig::default(), router)
                        .await
                        .map(|_| None)
                } else {
                    let NodeContext { environment, cluster, .. } = context;
                    let registry = &mut Registry::default();
                    let client = Client::new(environment, cluster.clone(), 1 << 20, registry);
                    Ok(Some((cluster, client)))
                }
            });
            node.await.unwrap()
        })
    }
}
