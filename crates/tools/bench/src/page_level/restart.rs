//! `pagefork bench restart`: kills every node of a cluster with very many tenants and branches, and
//! measures the time until it serves again.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use pagefork_protocol::tenant::Position;
use pagefork_sdk::{ApiClient, CreateBranchRequest};
use pagefork_types::MAIN_BRANCH;
use parking_lot::Mutex;
use serde::Serialize;

use super::{
    page_cluster::{PageCluster, PageTenant},
    pages::PageVersion,
};
use crate::{
    closed_loop::run_closed_loop,
    harness::GeneratorOptions,
    targets::{Target, TargetReport},
    temporary_cluster::{ClusterOptions, TemporaryCluster},
};

const MAX_SECONDS_UNTIL_SERVING: f64 = 5.0;
const SERVING_TIMEOUT: Duration = Duration::from_secs(120);
const RETRY_DELAY: Duration = Duration::from_millis(10);
const CONCURRENCY: usize = 256;
const PAGES_PER_TENANT: u32 = 2;
const RETENTION_SECONDS: u64 = 60;

#[derive(Clone, Debug, clap::Args)]
pub struct RestartOptions {
    #[arg(long, default_value_t = 40_000, value_name = "COUNT", value_parser = clap::value_parser!(u64).range(1..))]
    tenants: u64,
    /// Idle forks, spread evenly over the tenants.
    #[arg(long, default_value_t = 1_000_000, value_name = "COUNT")]
    branches: u64,
    #[arg(long, default_value_t = 3, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    restarts: u32,
    #[command(flatten)]
    cluster: ClusterOptions,
    #[command(flatten)]
    pub generator: GeneratorOptions,
}

#[derive(Debug, Serialize)]
pub struct RestartFigures {
    tenants: u64,
    branches: u64,
    load_seconds: f64,
    /// One for each restart.
    seconds_until_serving: Vec<f64>,
    /// After the last restart, summed over the role's nodes.
    resident_bytes: BTreeMap<&'static str, u64>,
    disk_bytes: BTreeMap<&'static str, u64>,
}

struct LoadedCluster {
    cluster: PageCluster,
    tenants: Vec<PageTenant>,
    branch_count: u64,
}

pub async fn run_restart(options: RestartOptions) -> Result<TargetReport<RestartFigures>> {
    let temporary = TemporaryCluster::start(&options.cluster).await?;
    let cluster = PageCluster::connect(temporary, options.generator.seed).await?;
    let load_start = Instant::now();
    let loaded = load_cluster(cluster, &options).await?;
    let load_seconds = load_start.elapsed().as_secs_f64();

    let mut seconds_until_serving = Vec::new();
    for round in 0..options.restarts {
        let seconds = loaded.measure_restart(round).await?.as_secs_f64();
        eprintln!("Serving {seconds:.2} s after the restart");
        seconds_until_serving.push(seconds);
    }
    eprintln!("Reading every branch");
    let count = options.tenants + options.branches;
    run_closed_loop(&loaded, CONCURRENCY, count, async |loaded: Arc<LoadedCluster>, index| {
        let (tenant, branch) = loaded.get_branch(index);
        let snapshot = tenant.open_snapshot(&branch, Position::Head).await?;
        let page_number = index as u32 % PAGES_PER_TENANT;
        tenant.verify_page(&snapshot, page_number, PageVersion::default()).await.map(drop)
    })
    .await?;

    let roles = loaded.cluster.temporary.sample_roles().await?;
    let max_seconds = seconds_until_serving.iter().copied().fold(0.0, f64::max);
    let target =
        Target::require_at_most("seconds_until_serving", max_seconds, MAX_SECONDS_UNTIL_SERVING);
    let figures = RestartFigures {
        tenants: options.tenants,
        branches: options.branches,
        load_seconds,
        seconds_until_serving,
        resident_bytes: roles.iter().map(|(&role, usage)| (role, usage.resident_bytes)).collect(),
        disk_bytes: roles.iter().map(|(&role, usage)| (role, usage.disk_bytes)).collect(),
    };
    Ok(TargetReport::new(
        "restart",
        figures,
        loaded.cluster.get_verified_page_count(),
        vec![target],
    ))
}

async fn load_cluster(
    cluster: PageCluster,
    options: &RestartOptions,
) -> Result<Arc<LoadedCluster>> {
    eprintln!("Creating {} tenants", options.tenants);
    let loader = Arc::new((cluster, Mutex::new(BTreeMap::new())));
    run_closed_loop(&loader, CONCURRENCY, options.tenants, |loader, index| async move {
        let name = format!("tenant-{index}");
        let tenant = loader.0.load_tenant(name, PAGES_PER_TENANT, RETENTION_SECONDS).await?;
        loader.1.lock().insert(index, tenant);
        Ok(())
    })
    .await?;
    let (cluster, tenants) = Arc::into_inner(loader).expect("the workers have ended");
    let tenants = tenants.into_inner().into_values().collect();
    let loaded = Arc::new(LoadedCluster { cluster, tenants, branch_count: options.branches });

    eprintln!("Creating {} branches", options.branches);
    run_closed_loop(&loaded, CONCURRENCY, options.branches, |loaded, index| async move {
        let (tenant, branch) = loaded.get_branch(loaded.tenants.len() as u64 + index);
        tenant.fork_branch(&branch, MAIN_BRANCH).await.map(drop)
    })
    .await?;
    Ok(loaded)
}

impl LoadedCluster {
    /// The first indexes are each tenant's `main`, and `branch_count` forks follow.
    fn get_branch(&self, index: u64) -> (&PageTenant, String) {
        let tenant_count = self.tenants.len() as u64;
        let name = match index / tenant_count {
            0 => MAIN_BRANCH.to_owned(),
            number => format!("feature/branch-{number}"),
        };
        (&self.tenants[(index % tenant_count) as usize], name)
    }

    /// Returns the time from the start of the processes until every query node has forked and read the
    /// newest branch of every partition.
    async fn measure_restart(&self, round: u32) -> Result<Duration> {
        let (tenant_count, mut newest_branches) = (self.tenants.len() as u64, BTreeMap::new());
        for index in self.branch_count..self.branch_count + tenant_count {
            let (tenant, branch) = self.get_branch(index);
            newest_branches.insert(tenant.id.get_initial_partition_id(), (tenant, branch));
        }
        let nodes = &self.cluster.temporary.nodes;
        let node_ids: Vec<_> = nodes.get_description().nodes.iter().map(|node| node.id).collect();
        nodes.kill_nodes(&node_ids).await;

        let start = Instant::now();
        for &node_id in &node_ids {
            nodes.start_node(node_id).await?;
        }
        let mut probes = Vec::new();
        for (index, client) in self.cluster.api_clients.iter().enumerate() {
            for (tenant, parent) in newest_branches.values() {
                probes.push(wait_for_fork(
                    client,
                    tenant,
                    parent,
                    format!("probe-{round}-{index}"),
                ));
            }
        }
        tokio::time::timeout(SERVING_TIMEOUT, try_join_all(probes))
            .await
            .with_context(|| format!("not serving {SERVING_TIMEOUT:?} after the restart"))??;
        Ok(start.elapsed())
    }
}

async fn wait_for_fork(
    client: &ApiClient,
    tenant: &PageTenant,
    parent: &str,
    name: String,
) -> Result<()> {
    let request = CreateBranchRequest {
        name: Some(name.clone()),
        parent: Some(parent.to_owned()),
        if_not_exists: true,
        ..CreateBranchRequest::default()
    };
    loop {
        let read_fork = async {
            client.create_branch(&tenant.name, &request).await?;
            client.read_page(&tenant.name, &name, 0, None).await
        };
        match read_fork.await {
            Ok(page) => {
                let is_expected = page == tenant.generate_page(0, PageVersion::default());
                ensure!(is_expected, "WRONG ANSWER: page 0 of {}/{name}", tenant.name);
                return Ok(());
            }
            Err(error) => ensure!(
                error
                    .get_code()
                    .is_none_or(|code| ["unavailable", "outcome_unknown"].contains(&code)),
                "WRONG ANSWER: cannot fork {}/{parent}: {error}",
                tenant.name
            ),
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}
