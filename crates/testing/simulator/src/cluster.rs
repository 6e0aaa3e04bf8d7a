//! Starts the real nodes on simulated hosts.

use std::sync::Arc;

use pagefork_log::start_log_node;
use pagefork_membership::Cluster;
use pagefork_node::{NodeConfig, get_role_name, start_controller_node, start_node};
use pagefork_platform::Environment;
use pagefork_protocol::cluster::{NodeDescriptor, NodeRole};
use pagefork_simulated_platform::{Host, SeededRandom, Simulation};
use pagefork_storage::start_storage_node;
use pagefork_types::{Error, Result};
use parking_lot::Mutex;
use rand::SeedableRng;

use crate::{
    node_configs::{create_controller_config, create_log_config, create_storage_config},
    scenario::Scenario,
};

const PORT: u16 = 7000;
const FOUNDING_CONTROLLER_COUNT: u32 = 3;

#[derive(Clone)]
pub struct Node {
    pub host: Host,
    pub role: NodeRole,
    /// Why the last process exited before it served.
    pub start_error: Arc<Mutex<Option<Error>>>,
    config: NodeConfig,
    scenario: Scenario,
}

/// Returns the hosts of all nodes and clients, without processes. The last two are additional clients.
pub fn create_nodes(simulation: &Simulation, scenario: &Scenario) -> Vec<Node> {
    let get_host_name = |role, index| format!("{}{index}", get_role_name(role));
    let join_addresses: Vec<_> = (0..FOUNDING_CONTROLLER_COUNT)
        .map(|index| format!("{}:{PORT}", get_host_name(NodeRole::Controller, index)))
        .collect();
    let counts = [
        (NodeRole::Controller, scenario.controller_count),
        (NodeRole::Log, scenario.log_node_count),
        (NodeRole::Storage, scenario.storage_node_count),
        (NodeRole::Query, scenario.client_count + 2),
    ];
    let create_node = |role, index| {
        let name = get_host_name(role, index);
        let host = simulation.add_host(&name);
        let address = format!("{name}:{PORT}");
        let config = NodeConfig {
            release: Default::default(),
            descriptor: NodeDescriptor { role, address, failure_domain: name, public_url: None },
            join_addresses: join_addresses.clone(),
            cluster_id: 1,
            data_directory: "/data".into(),
            memory_budget_bytes: scenario.size_unit_bytes * scenario.memory_budget_units,
            isolation: Default::default(),
        };
        Node { host, role, start_error: Arc::default(), config, scenario: scenario.clone() }
    };
    let roles = counts.into_iter().flat_map(|(role, count)| (0..count).map(move |i| (role, i)));
    roles.map(|(role, index)| create_node(role, index)).collect()
}

impl Node {
    pub fn get_address(&self) -> &str {
        &self.config.descriptor.address
    }

    /// Returns a node of another role with the same host and address.
    pub fn create_successor(&self, role: NodeRole) -> Self {
        let mut successor = Self { role, ..self.clone() };
        successor.config.descriptor.role = role;
        successor
    }

    /// Starts a controller, log or storage process. It exits if the node cannot start.
    pub fn start_server(&self) {
        let (node, environment) = (self.clone(), self.host.start_process());
        self.host.spawn_task(async move {
            let result = node.run_server(environment).await;
            if let Err(error) = &result {
                tracing::error!(%error, "cannot start the node");
                node.host.crash_process();
            }
            *node.start_error.lock() = result.err();
        });
    }

    async fn run_server(&self, environment: Environment) -> Result<()> {
        let listener = environment.network.listen(self.get_address()).await?;
        let (config, scenario) = (self.config.clone(), &self.scenario);
        let random = &mut SeededRandom::seed_from_u64(environment.random.generate_u64());
        match self.role {
            NodeRole::Controller => {
                let controller_config = create_controller_config(scenario, random);
                start_controller_node(environment, listener, config, controller_config).await?;
            }
            NodeRole::Log => {
                let log_config = create_log_config(scenario, random);
                start_node(environment, listener, config, async move |context, router| {
                    start_log_node(context, log_config, router).await
                })
                .await?;
            }
            NodeRole::Storage => {
                let storage_config = create_storage_config(scenario, random);
                start_node(environment, listener, config, async move |context, router| {
                    start_storage_node(context, storage_config, router).await
                })
                .await?;
            }
            NodeRole::Query => unreachable!("a query host runs start_client"),
        }
        Ok(())
    }

    /// Starts a process that joins as a query node, and returns once it has a cluster map.
    pub async fn start_client(&self) -> (Environment, Cluster) {
        let (config, environment) = (self.config.clone(), self.host.start_process());
        let join = async move {
            let listener = environment.network.listen(&config.descriptor.address).await?;
            start_node(environment, listener, config, async |context, _| Ok(context)).await
        };
        let context = self.host.run_task(join).await.expect("no fault reaches a client's disk");
        (context.environment, context.cluster)
    }
}
