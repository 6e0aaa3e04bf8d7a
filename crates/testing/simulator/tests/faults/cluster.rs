//! Three controllers, log nodes and storage nodes on simulated hosts.

use std::time::Duration;

use futures_util::future::join_all;
use pagefork_controller::ControllerConfig;
use pagefork_log::{LogConfig, start_log_node};
use pagefork_membership::Cluster;
use pagefork_node::{NodeConfig, check_cluster_readiness, start_controller_node, start_node};
use pagefork_protocol::{
    Request,
    cluster::{NodeDescriptor, NodeRole},
    directory::CreateTenant,
    lookup::GetTenant,
    tenant::{Engine, Principal, TenantSettings},
};
use pagefork_scheduler::Isolation;
use pagefork_simulated_platform::{Host, Simulation};
use pagefork_storage::{StorageConfig, start_storage_node};
use pagefork_types::{ErrorCode, Result, TenantId};
use tokio::time;

pub const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);
pub const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct TestNode {
    pub host: Host,
    pub config: NodeConfig,
    pub controller_config: ControllerConfig,
    pub log_config: LogConfig,
}

impl TestNode {
    pub fn new(simulation: &Simulation, role: NodeRole, index: usize) -> Self {
        let name = format!("{role:?}{index}");
        let descriptor = NodeDescriptor {
            role,
            address: format!("{name}:1"),
            failure_domain: name.clone(),
            public_url: None,
        };
        let config = NodeConfig {
            release: Default::default(),
            descriptor,
            join_addresses: (0..3).map(|index| format!("Controller{index}:1")).collect(),
            cluster_id: 1,
            data_directory: "/data".into(),
            memory_budget_bytes: 64 << 20,
            isolation: Default::default(),
        };
        Self {
            host: simulation.add_host(&name),
            config,
            controller_config: ControllerConfig::default(),
            log_config: LogConfig::default(),
        }
    }

    /// A query node only joins the cluster.
    pub fn start_process(&self) -> tokio::task::JoinHandle<Cluster> {
        let (environment, config) = (self.host.start_process(), self.config.clone());
        let Self { controller_config, log_config, .. } = self.clone();
        self.host.spawn_task(async move {
            let listener = environment.network.listen(&config.descriptor.address).await.unwrap();
            let role = config.descriptor.role;
            let cluster = if role == NodeRole::Controller {
                start_controller_node(environment, listener, config, controller_config).await
            } else {
                start_node(environment, listener, config, async move |context, router| {
                    if role == NodeRole::Log {
                        start_log_node(context.clone(), log_config, router).await?;
                    } else if role == NodeRole::Storage {
                        start_storage_node(context.clone(), StorageConfig::default(), router)
                            .await?;
                    }
                    Ok(context.cluster)
                })
                .await
            };
            cluster.unwrap()
        })
    }

    pub fn erase_and_restart(&self) {
        self.host.get_disk().wipe_content();
        self.start_process();
    }
}

#[derive(Clone)]
pub struct TestCluster {
    /// The handle of the query node, which no test crashes.
    pub cluster: Cluster,
    pub controllers: Vec<TestNode>,
    pub log_nodes: Vec<TestNode>,
    pub storage_nodes: Vec<TestNode>,
    pub query_host: Host,
}

impl TestCluster {
    pub async fn start(simulation: &Simulation) -> Self {
        Self::start_with_isolation(simulation, Isolation::Enabled).await
    }

    /// `isolation` applies to every node but the query node.
    pub async fn start_with_isolation(simulation: &Simulation, isolation: Isolation) -> Self {
        Self::start_with_configuration(simulation, |node| node.config.isolation = isolation).await
    }

    /// `configure_node` is called for every node but the query node.
    pub async fn start_with_configuration(
        simulation: &Simulation,
        configure_node: impl Fn(&mut TestNode),
    ) -> Self {
        Self::start_with_nodes(simulation, 3, configure_node).await
    }

    pub async fn start_with_nodes(
        simulation: &Simulation,
        log_node_count: usize,
        configure_node: impl Fn(&mut TestNode),
    ) -> Self {
        let create_node = |role, index| {
            let mut node = TestNode::new(simulation, role, index);
            configure_node(&mut node);
            node
        };
        let [controllers, log_nodes, storage_nodes] =
            [(NodeRole::Controller, 3), (NodeRole::Log, log_node_count), (NodeRole::Storage, 3)]
                .map(|(role, count)| {
                    (0..count).map(|index| create_node(role, index)).collect::<Vec<_>>()
                });
        join_all(
            [&controllers, &log_nodes, &storage_nodes]
                .into_iter()
                .flatten()
                .map(TestNode::start_process),
        )
        .await;
        let query_node = TestNode::new(simulation, NodeRole::Query, 0);
        let cluster = query_node.start_process().await.unwrap();
        let test_cluster =
            Self { cluster, controllers, log_nodes, storage_nodes, query_host: query_node.host };
        test_cluster.wait_until_serving().await;
        test_cluster
    }

    pub async fn wait_until_serving(&self) {
        let nodes = self.controllers.iter().chain(&self.log_nodes);
        let addresses: Vec<_> = nodes.map(|node| node.config.descriptor.address.clone()).collect();
        let deadline = time::Instant::now() + RECOVERY_TIMEOUT;
        while let Err(error) =
            check_cluster_readiness(self.cluster.get_rpc_client(), &addresses).await
        {
            assert!(time::Instant::now() < deadline, "{error}");
            time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Repeats `request` until it has a definite outcome.
    pub async fn submit_request<R: Request + Clone>(
        &self,
        request: &R,
    ) -> Result<R::Response, ErrorCode> {
        let deadline = time::Instant::now() + RECOVERY_TIMEOUT;
        loop {
            match self.cluster.submit_to_controller(request).await {
                Err(error)
                    if matches!(error.code, ErrorCode::Unavailable | ErrorCode::OutcomeUnknown) =>
                {
                    assert!(time::Instant::now() < deadline, "{error}")
                }
                result => return result.map_err(|error| error.code),
            }
        }
    }

    pub async fn is_live_in_partition(&self, tenant_id: TenantId) -> bool {
        let request = GetTenant { tenant_id, principal: Principal::Admin };
        let result = self.cluster.query_tenant(&request).await;
        result.inspect_err(|error| assert_eq!(error.code, ErrorCode::TenantNotFound)).is_ok()
    }
}

pub fn create_request(request_key: u128, name: &str) -> CreateTenant {
    let (engine, settings) = (Engine::Sqlite, TenantSettings::default());
    CreateTenant { request_key, name: name.to_owned(), engine, settings }
}
