//! `pagefork bench sql --engine postgres`: stock `pgbench` on a branch and on each peer, alternately.
//!
//! Invariant: after the runs, each system's history table must have one row for each transaction that
//! `pgbench` counted, and its balances must agree with that table.

use std::{collections::BTreeMap, path::PathBuf, process::Stdio, sync::Arc, time::Instant};

use anyhow::{Context, Result, ensure};
use pagefork_sdk::{ApiClient, CreateBranchRequest, Engine, UpdateInstanceRequest};
use pagefork_types::MAIN_BRANCH;
use serde::Serialize;
use tokio::process::Command;

use super::{RETENTION_SECONDS, SqlOptions};
use crate::{
    branch_jobs::{BranchRef, ClusterBackend},
    harness::Interrupt,
    latency::compute_median,
    postgres::{
        Login, PostgresServer,
        local_server::{LocalServer, TemplateStrategy},
        neon::NeonServer,
    },
    targets::{Target, TargetReport},
    temporary_cluster::TemporaryCluster,
};

const SCRIPTS: [&str; 3] = ["tpcb-like", "simple-update", READ_SCRIPT];
const READ_SCRIPT: &str = "select-only";
const PINNED_NAME: &str = "pinned";
const PINNED_TTL_SECONDS: u64 = 24 * 3600;
const ACCOUNTS_PER_SCALE: u64 = 100_000;
/// The size of the tables and indexes for each unit of `pgbench --scale`.
const MEGABYTES_PER_SCALE: f64 = 15.7;
/// Of the local server and of the branch. An instance's shared buffers are an eighth of its memory.
const SHARED_BUFFER_MEBIBYTES: u64 = 1024;
const SCAN_SQL: &str = "SELECT count(*) FROM pgbench_accounts WHERE abalance = 0";
const BALANCE_SQL: &str =
    "SELECT count(*), sum(delta) = (SELECT sum(abalance) FROM pgbench_accounts)
    AND (SELECT sum(bbalance) FROM pgbench_branches) = (SELECT sum(tbalance) FROM pgbench_tellers)
    FROM pgbench_history";

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "With --engine postgres")]
pub struct PgbenchOptions {
    /// The --scale of pgbench: about 16 MB each.
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    scale: u32,
    /// The numbers of concurrent clients.
    #[arg(long, value_delimiter = ',', default_value = "1,16", value_parser = clap::value_parser!(u16).range(1..=90))]
    clients: Vec<u16>,
    /// The length of one run.
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..))]
    run_seconds: u32,
    /// The runs of each script, number of clients and system.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    rounds: u32,
    /// The postgresql:// URL of another peer. Its pgbench_* tables are replaced.
    #[arg(long = "peer-url", value_name = "URL")]
    peer_urls: Vec<String>,
}

#[derive(Debug, Serialize)]
pub struct PgbenchFigures {
    engine: Engine,
    scale: u32,
    systems: BTreeMap<String, SystemFigures>,
}

#[derive(Debug, Default, Serialize)]
struct SystemFigures {
    /// `pgbench --initialize`: generating the rows, vacuuming and indexing.
    load_megabytes_per_second: f64,
    /// The first scan of a new fork, whose instance has cached nothing. `None` for `--peer-url` and the pinned fork.
    fork_scan_rows_per_second: Option<f64>,
    warm_scan_rows_per_second: f64,
    /// By `SCRIPT/CLIENTS`, with one value for each round.
    runs: BTreeMap<String, RunFigures>,
    verified_writes: u64,
}

#[derive(Debug, Default, Serialize)]
struct RunFigures {
    transactions_per_second: Vec<f64>,
    /// Empty if the server's processes are not visible.
    transactions_per_core_second: Vec<f64>,
}

struct System {
    name: String,
    login: Login,
    server: Option<Arc<dyn PostgresServer>>,
    figures: SystemFigures,
}

struct Runner<'a> {
    options: &'a PgbenchOptions,
    bin_directory: PathBuf,
    tenant: String,
    seed: u64,
}

pub async fn run_pgbench(
    options: SqlOptions,
    interrupt: Interrupt,
) -> Result<TargetReport<PgbenchFigures>> {
    let neon = options.postgres.neon_url.as_ref().map(|_| NeonServer::new(&options.postgres));
    let neon = neon.transpose()?.map(Arc::new);
    let result = interrupt.run_until_set(compare_systems(&options, neon.clone())).await;
    if let Some(neon) = neon {
        neon.delete_tenants().await.context("cannot delete the Neon project")?;
    }
    let systems = result?;
    let targets = list_targets(&systems);
    let figures =
        PgbenchFigures { engine: Engine::Postgres, scale: options.pgbench.scale, systems };
    Ok(TargetReport::new("sql", figures, 0, targets))
}

async fn compare_systems(
    options: &SqlOptions,
    neon: Option<Arc<NeonServer>>,
) -> Result<BTreeMap<String, SystemFigures>> {
    let installation = options.postgres.find_installation()?;
    let (directory, strategy) = (options.cluster.create_directory()?, TemplateStrategy::FileCopy);
    let local =
        LocalServer::start(&installation, directory, SHARED_BUFFER_MEBIBYTES, strategy).await?;
    let mut cluster_options = options.cluster.clone();
    let memory_option = format!("--postgres-memory-limit={}MiB", 8 * SHARED_BUFFER_MEBIBYTES);
    cluster_options.query_options.push(memory_option);
    let cluster = Arc::new(TemporaryCluster::start(&cluster_options).await?);
    let description = cluster.nodes.get_description();
    let (urls, token) = (&description.query_urls, &description.admin_token);
    let pagefork = ClusterBackend::new(urls, token, RETENTION_SECONDS, Some(cluster.clone()))?
        .with_engine(Engine::Postgres, Some(installation.major_version));
    let mut servers: Vec<(_, Arc<dyn PostgresServer>)> =
        vec![("pagefork", Arc::new(pagefork)), ("local", Arc::new(local))];
    servers.extend(neon.map(|neon| ("neon", neon as _)));

    let runner = Runner {
        options: &options.pgbench,
        bin_directory: installation.bin_directory,
        tenant: format!("sql-{:08x}", rand::random::<u32>()),
        seed: options.generator.seed,
    };
    let mut systems = Vec::new();
    for (name, server) in servers {
        server.create_tenant(&runner.tenant).await?;
        let login = server.get_login(runner.get_branch(MAIN_BRANCH, 0))?;
        let (name, server) = (name.to_owned(), Some(server));
        systems.push(System { name, login, server, figures: SystemFigures::default() });
    }
    let login =
        create_pinned_fork(&ApiClient::new(&urls[0], token)?, &runner.tenant, token).await?;
    systems.push(System {
        name: PINNED_NAME.into(),
        login,
        server: None,
        figures: SystemFigures::default(),
    });
    for (index, url) in options.pgbench.peer_urls.iter().enumerate() {
        let (name, login) = (format!("peer_{index}"), Login { url: url.clone(), password: None });
        systems.push(System { name, login, server: None, figures: SystemFigures::default() });
    }
    runner.measure_systems(&mut systems).await?;
    Ok(systems.into_iter().map(|system| (system.name, system.figures)).collect())
}

/// Forks the empty `main`. The shared buffers of an unprotected branch are 1/32 of its memory.
async fn create_pinned_fork(admin: &ApiClient, tenant: &str, admin_token: &str) -> Result<Login> {
    let request = CreateBranchRequest {
        pinned: true,
        ttl_seconds: Some(PINNED_TTL_SECONDS),
        ..CreateBranchRequest::new(PINNED_NAME, MAIN_BRANCH)
    };
    let url = admin.create_branch(tenant, &request).await?.url;
    let memory_bytes = Some(Some((32 * SHARED_BUFFER_MEBIBYTES) << 20));
    let request = UpdateInstanceRequest { memory_bytes, ..Default::default() };
    admin.update_instance(tenant, Some(PINNED_NAME), &request).await?;
    Ok(Login { url, password: Some(admin_token.to_owned()) })
}

impl Runner<'_> {
    fn get_branch<'a>(&'a self, name: &'a str, node_index: usize) -> BranchRef<'a> {
        BranchRef { tenant: &self.tenant, name, node_index }
    }

    async fn measure_systems(&self, systems: &mut [System]) -> Result<()> {
        for system in &mut *systems {
            eprintln!("Loading and scanning {}", system.name);
            self.measure_load_and_scans(system).await?;
        }
        for round in 0..self.options.rounds {
            for script in SCRIPTS {
                for &client_count in &self.options.clients {
                    for system in &mut *systems {
                        self.measure_run(system, script, client_count, round).await?;
                    }
                }
            }
        }
        for System { login, figures, .. } in systems {
            self.check_answer(login, BALANCE_SQL, &format!("{}|t", figures.verified_writes))
                .await?;
        }
        Ok(())
    }

    async fn measure_load_and_scans(&self, system: &mut System) -> Result<()> {
        let (start, scale) = (Instant::now(), self.options.scale);
        let arguments = ["--initialize", "--quiet", &format!("--scale={scale}")];
        self.run_program("pgbench", &arguments, &system.login).await?;
        system.figures.load_megabytes_per_second =
            f64::from(scale) * MEGABYTES_PER_SCALE / start.elapsed().as_secs_f64();
        if let Some(server) = &system.server {
            let fork = self.get_branch("scan", 1);
            server.fork_branch(fork, MAIN_BRANCH, None).await?;
            let login = server.get_login(fork)?;
            self.check_answer(&login, "SELECT 1", "1").await?;
            system.figures.fork_scan_rows_per_second = Some(self.measure_scan(&login).await?);
            server.delete_branch(fork).await?;
        }
        self.measure_scan(&system.login).await?;
        system.figures.warm_scan_rows_per_second = self.measure_scan(&system.login).await?;
        // A scan leaves a large table out of the shared buffers. Lookups bring it in.
        let lookup_sql = "SET enable_seqscan = off; SET enable_bitmapscan = off;
            SELECT sum(abalance) FROM pgbench_accounts WHERE aid > 0";
        self.check_answer(&system.login, lookup_sql, "0").await
    }

    async fn measure_scan(&self, login: &Login) -> Result<f64> {
        let (start, row_count) =
            (Instant::now(), u64::from(self.options.scale) * ACCOUNTS_PER_SCALE);
        self.check_answer(login, SCAN_SQL, &row_count.to_string()).await?;
        Ok(row_count as f64 / start.elapsed().as_secs_f64())
    }

    async fn measure_run(
        &self,
        system: &mut System,
        script: &str,
        client_count: u16,
        round: u32,
    ) -> Result<()> {
        let arguments = format!(
            "--no-vacuum --protocol=prepared --builtin={script} --client={client_count} --jobs={} \
             --time={} --random-seed={}",
            client_count.div_ceil(4),
            self.options.run_seconds,
            self.seed.wrapping_add(round.into())
        );
        let cpu_seconds_at_start = system.read_cpu_seconds().await?;
        let arguments = Vec::from_iter(arguments.split(' '));
        let output = self.run_program("pgbench", &arguments, &system.login).await?;
        let cpu_seconds = system.read_cpu_seconds().await? - cpu_seconds_at_start;
        let count = parse_figure(&output, "number of transactions actually processed: ")?;
        let rate = parse_figure(&output, "tps = ")?;
        let run_name = format!("{script}/{client_count}");
        let cores = cpu_seconds * rate / count;
        eprintln!("{run_name:<18}{:<10}{rate:9.0} per second on {cores:.2} cores", system.name);
        if script != READ_SCRIPT {
            system.figures.verified_writes += count as u64;
        }
        let figures = system.figures.runs.entry(run_name).or_default();
        figures.transactions_per_second.push(rate);
        if cpu_seconds > 0.0 {
            figures.transactions_per_core_second.push(count / cpu_seconds);
        }
        Ok(())
    }

    async fn check_answer(&self, login: &Login, sql: &str, expected: &str) -> Result<()> {
        let arguments = ["--no-psqlrc", "--quiet", "--no-align", "--tuples-only", "--command", sql];
        let answer = self.run_program("psql", &arguments, login).await?;
        ensure!(
            answer.trim() == expected,
            "WRONG ANSWER: {sql} returned {answer:?}, expected {expected:?}"
        );
        Ok(())
    }

    async fn run_program(
        &self,
        program: &str,
        arguments: &[&str],
        login: &Login,
    ) -> Result<String> {
        let mut command = Command::new(self.bin_directory.join(program));
        command.args(arguments).arg(&login.url).stdin(Stdio::null()).kill_on_drop(true);
        command.env("LC_ALL", "C").envs(login.password.iter().map(|it| ("PGPASSWORD", it)));
        let output = command.output().await.with_context(|| format!("cannot run {program}"))?;
        ensure!(output.status.success(), "{program}: {}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?)
    }
}

impl System {
    async fn read_cpu_seconds(&self) -> Result<f64> {
        let Some(server) = &self.server else { return Ok(0.0) };
        // A sample misses a backend that exits during it, as those of the last run are doing. The
        // next sample has that time in the postmaster's children.
        let mut cpu_seconds = 0.0;
        for _ in 0..2 {
            let roles = server.sample_usage().await?.roles;
            cpu_seconds = roles.values().map(|role| role.cpu_seconds).sum::<f64>().max(cpu_seconds);
        }
        Ok(cpu_seconds)
    }
}

fn parse_figure(output: &str, prefix: &str) -> Result<f64> {
    let parse_line = |line: &str| line.strip_prefix(prefix)?.split(' ').next()?.parse().ok();
    output.lines().find_map(parse_line).with_context(|| format!("no {prefix:?} in {output:?}"))
}

fn list_targets(systems: &BTreeMap<String, SystemFigures>) -> Vec<Target> {
    type SelectFigure = fn(&RunFigures) -> &[f64];
    let select_rate: SelectFigure = |run| &run.transactions_per_second;
    let select_efficiency: SelectFigure = |run| &run.transactions_per_core_second;
    let read_comparisons = [("local", "transactions per second", select_rate, 0.5)];
    let write_comparisons = [
        ("local", "transactions per second", select_rate, 0.6),
        ("neon", "transactions per core-second", select_efficiency, 2.0),
    ];
    let mut targets = Vec::new();
    for (name, run) in &systems["pagefork"].runs {
        let comparisons: &[_] =
            if name.starts_with(READ_SCRIPT) { &read_comparisons } else { &write_comparisons };
        if name.starts_with(READ_SCRIPT) {
            let [pinned, local] = [PINNED_NAME, "local"]
                .map(|it| compute_median(select_rate(&systems[it].runs[name])));
            let name = format!("{name}: transactions per second on a pinned fork over local");
            targets.extend(
                pinned
                    .zip(local)
                    .map(|(pinned, local)| Target::require_at_least(name, pinned / local, 0.8)),
            );
        }
        targets.extend(comparisons.iter().filter_map(|&(peer, figure, select, bound)| {
            let peer_run = &systems.get(peer)?.runs[name];
            let ratio = compute_median(select(run))? / compute_median(select(peer_run))?;
            Some(Target::require_at_least(format!("{name}: {figure} over {peer}"), ratio, bound))
        }));
    }
    targets
}
