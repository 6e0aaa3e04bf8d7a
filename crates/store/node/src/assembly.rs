//! Starts a node: checks its data directory, joins the cluster, starts its role and serves requests.

use std::{
    path::PathBuf,
    sync::{Arc, OnceLock},
    time::Duration,
};

use pagefork_controller::{ControllerConfig, start_controller};
use pagefork_membership::{
    Cluster, NodeContext, RelayListener, add_reachability_route, join_cluster,
};
use pagefork_platform::{Environment, Listener};
use pagefork_protocol::{
    cluster::{GetCachedMap, NodeRole},
    metrics::{GetNodeMetrics, Sample},
};
use pagefork_rpc::{HandshakeQueue, Router};
use pagefork_types::{Result, error};

use crate::{NodeConfig, identity::IdentityFile, version_file::VersionFile};

/// Starts a log, storage or query node, and returns the result of `start_role` once the node serves
/// on `listener`. On an empty data directory it first waits for the controller, without a time limit.
pub async fn start_node<T>(
    environment: Environment,
    listener: Box<dyn Listener>,
    config: NodeConfig,
    start_role: impl AsyncFnOnce(NodeContext, &mut Router) -> Result<T>,
) -> Result<T> {
    let version_file = VersionFile::open(environment.clone(), &config).await?;
    let mut identity_file = IdentityFile::open(environment, &config).await?;
    let (environment, bootstrap_id) =
        (identity_file.environment.clone(), identity_file.bootstrap_id.clone());
    let NodeConfig {
        descriptor,
        release,
        join_addresses,
        data_directory,
        memory_budget_bytes,
        isolation,
        ..
    } = config;
    let address = descriptor.address.clone();
    let listener = Box::new(HandshakeQueue::new(listener));
    let listener: Box<dyn Listener> = match descriptor.role {
        NodeRole::Log | NodeRole::Query => {
            Box::new(RelayListener::new(listener, environment.network.clone()))
        }
        _ => listener,
    };
    let cluster = join_cluster(
        &environment,
        descriptor,
        release,
        bootstrap_id,
        join_addresses,
        &data_directory,
    )
    .await?;
    // Only now, so that a mistyped option of a node that never joined can be corrected.
    identity_file.write_changes().await?;
    tokio::spawn(identity_file.follow_bootstrap_id());
    version_file.clone().raise_version(cluster.get_map().get_cluster_version()).await?;

    let mut router = Router::default();
    router.set_bulk_runtime(environment.get_bulk_runtime());
    version_file.add_routes(&mut router);
    add_map_route(&mut router, Arc::new(cluster.clone().into()));
    add_metrics_route(&mut router, environment.clone(), data_directory.clone());
    add_reachability_route(&mut router, cluster.clone(), address.clone());
    let bootstrap_ids = environment.network.subscribe_to_bootstrap_id();
    let context = NodeContext {
        environment,
        cluster,
        address: address.clone(),
        data_directory,
        memory_budget_bytes,
        isolation,
    };
    let role = start_role(context, &mut router).await?;
    tokio::spawn(router.serve_as_node(listener, address, bootstrap_ids));
    Ok(role)
}

/// Starts a controller, and returns once it has joined the cluster. It serves on `listener` before
/// that, because joining needs a leader. `config` supplies the addresses and data directory of
/// `controller_config`.
pub async fn start_controller_node(
    environment: Environment,
    listener: Box<dyn Listener>,
    config: NodeConfig,
    controller_config: ControllerConfig,
) -> Result<Cluster> {
    let version_file = VersionFile::open(environment.clone(), &config).await?;
    let mut identity_file = IdentityFile::open(environment, &config).await?;
    let (environment, bootstrap_id) =
        (identity_file.environment.clone(), identity_file.bootstrap_id.clone());
    identity_file.write_changes().await?;
    tokio::spawn(identity_file.follow_bootstrap_id());
    let NodeConfig { descriptor, release, join_addresses, data_directory, .. } = config;
    let controller_config = ControllerConfig {
        address: descriptor.address.clone(),
        join_addresses: join_addresses.clone(),
        data_directory: data_directory.clone(),
        initial_cluster_version: release.max_cluster_version,
        ..controller_config
    };
    let mut router = Router::default();
    version_file.add_routes(&mut router);
    router.accept_upgrading_peers();
    let joined_cluster = Arc::new(OnceLock::new());
    add_map_route(&mut router, joined_cluster.clone());
    add_metrics_route(&mut router, environment.clone(), data_directory.clone());
    start_controller(environment.clone(), controller_config, bootstrap_id.clone(), &mut router)
        .await?;
    let listener = Box::new(HandshakeQueue::new(listener));
    let listener = Box::new(RelayListener::new(listener, environment.network.clone()));
    let bootstrap_ids = environment.network.subscribe_to_bootstrap_id();
    tokio::spawn(router.serve_as_node(listener, descriptor.address.clone(), bootstrap_ids));
    let cluster = join_cluster(
        &environment,
        descriptor,
        release,
        bootstrap_id,
        join_addresses,
        &data_directory,
    )
    .await?;
    version_file.raise_version(cluster.get_map().get_cluster_version()).await?;
    Ok(joined_cluster.get_or_init(|| cluster).clone())
}

fn add_metrics_route(router: &mut Router, environment: Environment, data_directory: PathBuf) {
    let start_seconds = Duration::from_micros(environment.clock.get_time().0).as_secs();
    let get_metrics = move |(environment, directory): (Environment, PathBuf), GetNodeMetrics| async move {
        let file_system = environment.file_system.clone();
        let free_bytes =
            environment.run_blocking(move || file_system.get_available_bytes(&directory)).await?;
        Ok(vec![
            Sample::from_gauge("node_free_bytes", "Free space for the data directory", free_bytes),
            Sample::from_gauge(
                "node_start_timestamp_seconds",
                "When the process started",
                start_seconds,
            ),
        ])
    };
    router.add_route((environment, data_directory), get_metrics);
}

fn add_map_route(router: &mut Router, cluster: Arc<OnceLock<Cluster>>) {
    router.add_route(cluster, async |cluster: Arc<OnceLock<Cluster>>, request: GetCachedMap| {
        let cluster = cluster.get().ok_or_else(|| {
            error!(Unavailable, "a controller is waiting for its peers to elect a leader")
        })?;
        Ok(Some(cluster.get_map()).filter(|map| Some(map.version) != request.known_version))
    });
}
