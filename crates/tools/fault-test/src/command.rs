//! `pagefork fault-test`.

use std::{
    convert::Infallible,
    path::{Path, PathBuf},
    process::ExitCode,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use anyhow::{Context, Result, bail};
use clap::{
    builder::{PossibleValuesParser, TypedValueParser},
    value_parser,
};
use futures_util::future::try_join_all;
use pagefork_launcher::{
    ClusterDirectory, LocalCluster, LocalClusterConfig, NodeRole, rotate_join_secret,
};
use pagefork_sdk::{ApiClient, Engine};
use rand::{SeedableRng, rngs::StdRng};
use tokio::{
    signal::ctrl_c,
    time::{Instant, interval, sleep},
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use crate::{
    checker::check_history,
    faults::FaultInjector,
    history::{Event, FORMAT_VERSION, Header, History, HistoryWriter},
    tenant::Tenant,
    workload::Workload,
};

/// Longer than SQLite's busy timeout.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(8);
const SETUP_TIMEOUT: Duration = Duration::from_secs(120);
/// Clients run this long before the first fault, so that errors without a cause can show.
const FAULT_FREE_DURATION: Duration = Duration::from_secs(3);
const ROTATION_INTERVAL: Duration = Duration::from_secs(1);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

const EXAMPLES: &str = "\
Examples:
  pagefork fault-test --seed 7 --log-nodes 5 --engine sqlite,postgres
  pagefork fault-test --url http://10.0.0.1:7700,http://10.0.0.2:7700 --duration 1800 --history run.jsonl
  pagefork fault-test --check run.jsonl";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct FaultTestCommand {
    /// Determines the faults, and seeds the clients' choices.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How long clients run under faults. Ctrl-C ends this phase early, and a second one aborts.
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    duration: u32,
    /// How long after the faults every branch must have been written, forked and read.
    #[arg(long, value_name = "SECONDS", default_value_t = 150)]
    recovery_timeout: u32,
    /// The log nodes, and log replicas, of the temporary cluster.
    #[arg(long, value_name = "N", default_value = "3", conflicts_with = "urls")]
    #[arg(value_parser = PossibleValuesParser::new(["3", "5"]).try_map(|text| text.parse::<usize>()))]
    log_nodes: usize,
    /// Rotate the join secret repeatedly during the faults.
    #[arg(long, conflicts_with = "urls")]
    rotate_secret: bool,
    /// The binary of the next release. Each restarted node runs it or this binary, at random.
    #[arg(long = "next-binary", value_name = "FILE", conflicts_with = "urls")]
    #[arg(value_parser = |path: &str| std::fs::canonicalize(path))]
    next_binary_path: Option<PathBuf>,
    /// The query nodes of an existing cluster, in which something else injects the faults.
    #[arg(long = "url", value_name = "URL", value_delimiter = ',')]
    urls: Vec<String>,
    /// The admin token of the existing cluster.
    #[arg(skip = std::env::var("PAGEFORK_TOKEN").ok())]
    token: Option<String>,
    /// The concurrent clients.
    #[arg(long, value_name = "N", default_value_t = 16, value_parser = value_parser!(u16).range(1..=1024))]
    clients: u16,
    /// The tenants that the test creates.
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = value_parser!(u16).range(2..=1024))]
    tenants: u16,
    /// sqlite, postgres, or a list that the tenants take in turn.
    #[arg(long = "engine", value_name = "ENGINE", value_delimiter = ',', default_value = "sqlite")]
    engines: Vec<Engine>,
    /// The tenants' retention. It is short so that garbage collection runs.
    #[arg(long, value_name = "SECONDS", default_value_t = 5)]
    retention_seconds: u64,
    /// A new file for the history [default: a temporary file, which is kept after a violation]
    #[arg(long = "history", value_name = "FILE")]
    history_path: Option<PathBuf>,
    /// Check a saved history, and run nothing.
    #[arg(long = "check", value_name = "FILE", conflicts_with_all = ["urls", "history_path"])]
    saved_history_path: Option<PathBuf>,
}

impl FaultTestCommand {
    /// Prints the report as JSON. Fails if the history has a violation.
    pub async fn run(self) -> Result<ExitCode> {
        if let Some(path) = &self.saved_history_path {
            return check_file(path);
        }
        let directory = tempfile::Builder::new().prefix("pagefork-fault-test-").tempdir()?;
        let mut directory = ClusterDirectory(directory);
        let history_path =
            self.history_path.clone().unwrap_or_else(|| directory.get_path().join("history.jsonl"));
        let cluster = if self.urls.is_empty() {
            Some(self.start_cluster(directory.get_path()).await?)
        } else {
            None
        };
        let (urls, token) = match cluster.as_ref().map(LocalCluster::get_description) {
            Some(description) => (description.query_urls, description.admin_token),
            None => (
                self.urls.clone(),
                self.token.clone().context("--url requires the admin token in PAGEFORK_TOKEN")?,
            ),
        };
        let admin_clients = urls.iter().map(|url| ApiClient::new(url, &token));
        let admin_clients = admin_clients.collect::<Result<Vec<_>, _>>()?;
        let workload = Arc::new(self.create_workload(&admin_clients, &history_path).await?);
        self.record_history(&workload, cluster.as_ref()).await?;

        let exit_code = check_file(&history_path)?;
        if exit_code == ExitCode::SUCCESS {
            for tenant in &workload.tenants {
                let deletion = admin_clients[0].delete_tenant(&tenant.name, true).await;
                deletion.with_context(|| format!("cannot purge the tenant {}", tenant.name))?;
            }
        } else if cluster.is_some() || self.history_path.is_none() {
            directory.0.disable_cleanup(true);
            eprintln!("The files of this run are in {}", directory.get_path().display());
        }
        Ok(exit_code)
    }

    async fn start_cluster(&self, directory: &Path) -> Result<LocalCluster> {
        let mut config = LocalClusterConfig::new(std::env::current_exe()?, directory);
        config.log.node_count = Some(self.log_nodes);
        config.query.node_count = Some(3);
        // Small segments, caches and intervals make a short run span segments, read from disk,
        // compact and collect.
        for (role_config, arguments) in [
            (&mut config.controller, "--segment-size 1MiB"),
            (&mut config.log, ""),
            (&mut config.storage, "--page-cache 8MiB --flush-age-ms 1000 --sweep-interval-ms 1000"),
            (&mut config.query, "--page-cache 16MiB --postgres-idle-timeout-seconds 1"),
        ] {
            let arguments = arguments.split_whitespace().chain(["--worker-threads", "2"]);
            role_config.extra_arguments = arguments.map(str::to_owned).collect();
            role_config.memory_budget_bytes = Some(256 << 20);
        }
        LocalCluster::start(config).await
    }

    async fn create_workload(&self, admin_clients: &[ApiClient], path: &Path) -> Result<Workload> {
        let retention_seconds = self.retention_seconds;
        let setup_clients: Vec<_> =
            admin_clients.iter().map(|client| client.with_timeout(SETUP_TIMEOUT)).collect();
        let mut tenants = Vec::new();
        for index in 0..self.tenants.into() {
            let engine = self.engines[index % self.engines.len()];
            let tenant =
                Tenant::create_with_schema(&setup_clients, index, engine, retention_seconds).await;
            let mut tenant = tenant.context("cannot create a tenant")?;
            for client in &mut tenant.clients {
                *client = client.with_timeout(REQUEST_TIMEOUT);
            }
            tenants.push(tenant);
        }
        let header = Header {
            format_version: FORMAT_VERSION,
            started_at: jiff::Timestamp::now(),
            urls: admin_clients.iter().map(|client| client.get_url().to_owned()).collect(),
            retention_seconds,
            markers: tenants.iter().map(|tenant| tenant.marker.clone()).collect(),
            engines: tenants.iter().map(|tenant| tenant.engine).collect(),
        };
        Ok(Workload::new(tenants, HistoryWriter::create_file(path, header)?))
    }

    async fn record_history(
        &self,
        workload: &Arc<Workload>,
        cluster: Option<&LocalCluster>,
    ) -> Result<()> {
        let mut random = StdRng::seed_from_u64(self.seed);
        let fault_random = StdRng::from_rng(&mut random);
        let (stop_faults, stop_clients) = (CancellationToken::new(), CancellationToken::new());
        let clients = try_join_all((0..self.clients).map(|_| {
            let client =
                workload.clone().run_client(StdRng::from_rng(&mut random), stop_clients.clone());
            let task = AbortOnDropHandle::new(tokio::spawn(client));
            async { task.await? }
        }));
        let history = &workload.history;
        let fault_delay = cluster.map_or(Duration::ZERO, |_| FAULT_FREE_DURATION);
        let faults = async {
            sleep(fault_delay).await;
            if let Some(cluster) = cluster {
                let mut injector = FaultInjector::new(cluster, history, fault_random);
                if let Some(path) = &self.next_binary_path {
                    injector.binary_paths = vec![std::env::current_exe()?, path.clone()];
                }
                tokio::select! {
                    result = injector.inject_faults(&stop_faults) => result?,
                    never = rotate_secret_repeatedly(cluster), if self.rotate_secret => match never {},
                }
            }
            stop_faults.cancelled().await;
            stop_clients.cancel();
            history.write_event(&Event::FaultsEnded { time_us: history.get_time_us() })?;
            anyhow::Ok(Instant::now() + Duration::from_secs(self.recovery_timeout.into()))
        };
        let phases = async {
            let (_, deadline) = tokio::try_join!(clients, faults)?;
            workload.run_final_operations(deadline).await
        };
        let interrupts = async {
            tokio::select! {
                () = sleep(fault_delay + Duration::from_secs(self.duration.into())) => {}
                result = ctrl_c() => result?,
            }
            stop_faults.cancel();
            ctrl_c().await?;
            bail!("interrupted")
        };
        tokio::select! {
            result = phases => result,
            result = interrupts => result,
            result = print_progress(workload) => result,
        }
    }
}

async fn rotate_secret_repeatedly(cluster: &LocalCluster) -> Infallible {
    let controller_ids = cluster.list_node_ids(NodeRole::Controller);
    let addresses: Vec<_> = controller_ids.iter().map(|&id| cluster.get_node(id).address).collect();
    loop {
        match rotate_join_secret(&cluster.get_credentials().join_secret_path, &addresses, drop)
            .await
        {
            Ok(()) => eprintln!("rotated the join secret"),
            Err(error) => eprintln!("cannot rotate the join secret: {error:#}"),
        }
        sleep(ROTATION_INTERVAL).await;
    }
}

async fn print_progress(workload: &Workload) -> Result<()> {
    let mut ticks = interval(PROGRESS_INTERVAL);
    loop {
        ticks.tick().await;
        let [operations, commits, errors] =
            [&workload.operation_count, &workload.commit_count, &workload.error_count]
                .map(|counter| counter.load(Ordering::Relaxed));
        let seconds = workload.history.get_time_us() / 1_000_000;
        eprintln!("{seconds} s: {operations} operations, {commits} commits, {errors} errors");
    }
}

fn check_file(path: &Path) -> Result<ExitCode> {
    let report = check_history(&History::read_file(path)?);
    println!("{}", serde_json::to_string_pretty(&report)?);
    Ok(if report.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
