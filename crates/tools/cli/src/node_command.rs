//! `pagefork node`: runs one node over the operating system, with TLS between nodes.

use std::{mem::ManuallyDrop, net::SocketAddr, num::NonZeroUsize, pin::Pin, sync::Arc};

use anyhow::Result;
use pagefork_launcher::{
    DirectoryLock, create_node_network, read_join_secret, replace_corrupt_inodes,
};
use pagefork_log::start_log_node;
use pagefork_membership::{Cluster, check_node_readiness};
use pagefork_node::{get_role_name, start_controller_node, start_node};
use pagefork_platform::{Environment, TcpNetwork, ThreadClass, start_latency_runtimes};
use pagefork_protocol::cluster::NodeRole;
use pagefork_query::{QueryConfig, start_query_node};
use pagefork_storage::start_storage_node;
use tokio::sync::oneshot;

use crate::{
    health_server::{HealthState, start_health_server},
    memory,
    node_options::NodeOptions,
    process,
};

type StopTask = Pin<Box<dyn Future<Output = ()> + Send>>;

/// Returns only with an error. A stop signal ends the process at once, because nodes are crash-only.
/// Unless a second signal arrives, a query node first finishes its requests, and a log node first
/// transfers its leaderships.
pub async fn run_node(options: NodeOptions) -> Result<()> {
    process::abort_on_panic();
    if options.role == NodeRole::Query {
        options.tls.check_listen_address(&options.http_listen).await?;
    }
    if matches!(options.role, NodeRole::Log | NodeRole::Storage) {
        memory::disable_huge_pages()?;
        start_latency_runtimes(options.get_worker_thread_count())?;
    }
    let stop_signal = process::listen_for_stop_signal()?;
    let (stop_task_sender, mut stop_task_receiver) = oneshot::channel::<StopTask>();
    let health = Arc::new(HealthState::default());
    let stopping = health.stopping.clone();
    tokio::spawn(async move {
        stop_signal.await;
        stopping.cancel();
        if let (Ok(stop_task), Ok(second_signal)) =
            (stop_task_receiver.try_recv(), process::listen_for_stop_signal())
        {
            tracing::info!("stopping");
            tokio::select! {
                () = stop_task => {}
                () = second_signal => {}
            }
        }
        std::process::exit(0)
    });

    let join_secret = read_join_secret(&options.secret_file)?;
    let mut config = options.create_node_config(&join_secret)?;
    let mut controller_config = options.create_controller_config()?;
    let _lock = DirectoryLock::lock_directory(&config.data_directory).await?;
    if let Some(address) = &options.health_listen {
        start_health_server(address, health.clone()).await?;
    }
    replace_corrupt_inodes(&config.data_directory)?;
    let network = create_node_network(&options.secret_file, &join_secret)?;
    // The runtime serves until the process exits.
    let bulk_runtime = (options.role != NodeRole::Controller)
        .then(|| ThreadClass::Bulk.create_runtime(options.get_worker_thread_count()))
        .transpose()?
        .map(|runtime| ManuallyDrop::new(runtime).handle().clone());
    let environment = Environment { network, bulk_runtime, ..Environment::from_os() };
    let listener = environment.network.listen(&options.listen).await?;
    let (role, address) = (get_role_name(options.role), config.descriptor.address.clone());
    tracing::info!(role, address, version = env!("CARGO_PKG_VERSION"), "starting");

    let release = config.release.clone();
    let exit_on_unsupported_version = |cluster: Cluster| {
        tokio::spawn(async move {
            let error = cluster.wait_for_unsupported_version(&release).await;
            tracing::error!(%error, "exiting");
            std::process::exit(1)
        });
    };
    let report_readiness = |cluster: Cluster| {
        let address = address.clone();
        health.set_readiness_check(move || {
            let (cluster, address) = (cluster.clone(), address.clone());
            async move { check_node_readiness(&cluster, &address).await }
        });
    };
    match options.role {
        NodeRole::Controller => {
            controller_config.adjust_replication =
                options.create_replication_adjustment(&join_secret)?;
            // The runtime serves until the process exits.
            let raft_runtime =
                ManuallyDrop::new(process::create_runtime(Some(NonZeroUsize::MIN), false)?);
            controller_config.raft_runtime = Some(raft_runtime.handle().clone());
            let cluster =
                start_controller_node(environment, listener, config, controller_config).await?;
            exit_on_unsupported_version(cluster.clone());
            report_readiness(cluster);
        }
        NodeRole::Log => {
            config.memory_budget_bytes = memory::limit_resident_memory(config.memory_budget_bytes);
            let log_config = options.create_log_config(&join_secret)?;
            let log_node = start_node(environment, listener, config, async |context, router| {
                exit_on_unsupported_version(context.cluster.clone());
                let cluster = context.cluster.clone();
                Ok((start_log_node(context, log_config, router).await?, cluster))
            });
            let (log_node, cluster) = log_node.await?;
            report_readiness(cluster);
            let _ = stop_task_sender.send(Box::pin(log_node.transfer_leadership()));
        }
        NodeRole::Storage => {
            config.memory_budget_bytes = memory::limit_resident_memory(config.memory_budget_bytes);
            let storage_node =
                start_node(environment, listener, config, async |context, router| {
                    let cluster = context.cluster.clone();
                    exit_on_unsupported_version(cluster.clone());
                    start_storage_node(context, options.create_storage_config(), router).await?;
                    Ok(cluster)
                });
            report_readiness(storage_node.await?);
        }
        NodeRole::Query => {
            let certificate = options.tls.open_certificate()?;
            let http_listener = TcpNetwork::bind_listener(&options.http_listen).await?;
            let scheme = if certificate.is_some() { "https" } else { "http" };
            let direct_url = format_direct_url(scheme, http_listener.local_addr()?, &address);
            config.descriptor.public_url = options.public_url.clone().or(Some(direct_url));
            let page_cache_bytes = options.get_page_cache_bytes();
            let sql_thread_count = options.get_worker_thread_count().get();
            let public_url = options.public_url;
            let query_config = QueryConfig {
                http_listener,
                certificate,
                public_url,
                join_secret,
                page_cache_bytes,
                sql_thread_count,
                bulk_runtime: environment.get_bulk_runtime(),
                postgres: options.postgres,
                run_diff_job: crate::diff_job::run_diff_job,
                create_neon_router: crate::local_client::create_neon_router,
            };
            let query_node = start_node(environment, listener, config, async |context, router| {
                exit_on_unsupported_version(context.cluster.clone());
                start_query_node(context, query_config, router).await
            });
            let query_node = query_node.await?;
            let readiness = query_node.readiness.clone();
            health.set_readiness_check(move || readiness.clone().check_is_ready());
            let _ = stop_task_sender.send(Box::pin(query_node.finish_requests()));
        }
    }
    tracing::info!(role, address, "serving");
    std::future::pending().await
}

/// A listener on all interfaces is reached at the node's advertised host.
fn format_direct_url(scheme: &str, http_address: SocketAddr, advertised_address: &str) -> String {
    match advertised_address.rsplit_once(':') {
        Some((host, _)) if http_address.ip().is_unspecified() => {
            format!("{scheme}://{host}:{}", http_address.port())
        }
        _ => format!("{scheme}://{http_address}"),
    }
}
