//! `pagefork bench test-suite`: real test suites with one database for each worker, on a local server, on forks
//! and on pinned forks, alternately.
//!
//! Invariant: no test fails, and each worker passes the same number of tests on every system.

mod suites;

use std::{collections::BTreeMap, path::PathBuf, time::Instant};

use anyhow::{Result, ensure};
use clap::{ValueEnum, builder::RangedU64ValueParser};
use futures_util::future::try_join_all;
use pagefork_sdk::{ApiClient, CreateBranchRequest, CreateTenantRequest, Engine};
use pagefork_types::MAIN_BRANCH;
use serde::Serialize;
use tokio_postgres::{Config, NoTls};

use self::suites::{Installation, MAX_WORKER_COUNT, SCHEMA_SQL, Suite};
use crate::{
    branch_jobs::BranchRef,
    harness::GeneratorOptions,
    latency::compute_median,
    postgres::{
        Login, PostgresServer,
        local_server::{LocalServer, TemplateStrategy},
    },
    targets::{Target, TargetReport},
    temporary_cluster::{ClusterOptions, TemporaryCluster},
};

const TENANT_NAME: &str = "suite";
/// PostgreSQL's default.
const LOCAL_SHARED_BUFFER_MEGABYTES: u64 = 128;
const FORK_TTL_SECONDS: u64 = 3600;

#[derive(Clone, Debug, clap::Args)]
pub struct TestSuiteOptions {
    /// The suites to run. They need python3 with venv, and pip downloads them.
    #[arg(long, value_delimiter = ',', default_value = "django,sqlalchemy")]
    suites: Vec<Suite>,
    /// The parallel processes of a suite, each with a fork of its own.
    #[arg(long, default_value_t = 3, value_parser = RangedU64ValueParser::<usize>::new().range(1..=MAX_WORKER_COUNT as u64))]
    workers: usize,
    /// The timed runs of each suite and system. One more run precedes them, which compiles the Python modules.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    rounds: u32,
    /// Where the suites are installed and kept for later runs [default: a temporary directory]
    #[arg(long, value_name = "DIR")]
    suite_dir: Option<PathBuf>,
    /// The major version [default: the newest installed]
    #[arg(long, value_name = "VERSION")]
    postgres_version: Option<u8>,
    #[command(flatten)]
    cluster: ClusterOptions,
    #[command(flatten)]
    pub generator: GeneratorOptions,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum System {
    Local,
    PinnedForks,
    Forks,
}

#[derive(Debug, Serialize)]
pub struct TestSuiteFigures {
    workers: usize,
    suites: BTreeMap<Suite, SuiteFigures>,
}

#[derive(Debug, Serialize)]
struct SuiteFigures {
    passed_tests: u64,
    /// One value for each round: from before the first fork until the last deletion.
    seconds: BTreeMap<System, Vec<f64>>,
}

struct Runner {
    installation: Installation,
    local_server: LocalServer,
    /// Has the tenant's token.
    client: ApiClient,
    token: String,
    worker_count: usize,
}

pub async fn run_test_suites(options: TestSuiteOptions) -> Result<TargetReport<TestSuiteFigures>> {
    let temporary_directory = options.cluster.create_directory()?;
    let suite_directory = options.suite_dir.as_deref().unwrap_or(temporary_directory.path());
    let installation = Installation::install_suites(suite_directory).await?;
    let postgres = crate::postgres::find_installation(options.postgres_version)?;
    let (directory, strategy) = (options.cluster.create_directory()?, TemplateStrategy::FileCopy);
    let local_server =
        LocalServer::start(&postgres, directory, LOCAL_SHARED_BUFFER_MEGABYTES, strategy).await?;
    local_server.create_tenant(TENANT_NAME).await?;
    create_schemas(&local_server.get_login(get_branch(MAIN_BRANCH))?).await?;

    let cluster = TemporaryCluster::start(&options.cluster).await?;
    let description = cluster.nodes.get_description();
    let admin = ApiClient::new(&description.url, &description.admin_token)?;
    let request = CreateTenantRequest {
        engine: Some(Engine::Postgres),
        postgres_version: Some(postgres.major_version),
        ..CreateTenantRequest::new(TENANT_NAME)
    };
    let token = admin.create_tenant(&request).await?.token;
    let url = admin.get_branch(TENANT_NAME, MAIN_BRANCH).await?.url;
    create_schemas(&Login { url, password: Some(token.clone()) }).await?;

    let (client, worker_count) = (admin.with_token(&token)?, options.workers);
    let runner = Runner { installation, local_server, client, token, worker_count };
    let (mut suites, mut targets) = (BTreeMap::new(), Vec::new());
    for &suite in &options.suites {
        let figures = runner.measure_suite(suite, options.rounds).await?;
        let get_median = |system| compute_median(&figures.seconds[&system]).expect("rounds >= 1");
        for (system, name, bound) in
            [(System::PinnedForks, "pinned forks", 1.2), (System::Forks, "forks", 1.5)]
        {
            let ratio = get_median(system) / get_median(System::Local);
            let name = format!("{}: seconds on {name} over local", get_suite_name(suite));
            targets.push(Target::require_at_most(name, ratio, bound));
        }
        suites.insert(suite, figures);
    }
    Ok(TargetReport::new(
        "test-suite",
        TestSuiteFigures { workers: worker_count, suites },
        0,
        targets,
    ))
}

fn get_suite_name(suite: Suite) -> String {
    suite.to_possible_value().expect("no suite is hidden").get_name().to_owned()
}

fn get_branch(name: &str) -> BranchRef<'_> {
    BranchRef { tenant: TENANT_NAME, name, node_index: 0 }
}

async fn create_schemas(login: &Login) -> Result<()> {
    let mut config: Config = login.url.parse()?;
    login.password.iter().for_each(|password| _ = config.password(password));
    let (client, connection) = config.connect(NoTls).await?;
    tokio::spawn(connection);
    Ok(client.batch_execute(SCHEMA_SQL).await?)
}

impl Runner {
    async fn measure_suite(&self, suite: Suite, round_count: u32) -> Result<SuiteFigures> {
        let name = get_suite_name(suite);
        eprintln!("Running {name} once without timing");
        let expected_counts = self.run_suite(suite, System::Local).await?;
        let mut seconds = BTreeMap::<_, Vec<_>>::new();
        for _ in 0..round_count {
            for system in [System::Local, System::PinnedForks, System::Forks] {
                let start_time = Instant::now();
                let counts = self.run_suite(suite, system).await?;
                let elapsed_seconds = start_time.elapsed().as_secs_f64();
                ensure!(
                    counts == expected_counts,
                    "WRONG ANSWER: the workers of {name} passed {counts:?} tests on {system:?}, expected {expected_counts:?}"
                );
                eprintln!("{name:<12}{:<12}{elapsed_seconds:7.2} s", format!("{system:?}"));
                seconds.entry(system).or_default().push(elapsed_seconds);
            }
        }
        Ok(SuiteFigures { passed_tests: expected_counts.iter().sum(), seconds })
    }

    /// Returns the number of tests that each worker has passed.
    async fn run_suite(&self, suite: Suite, system: System) -> Result<Vec<u64>> {
        try_join_all((0..self.worker_count).map(|index| self.run_worker(suite, system, index)))
            .await
    }

    async fn run_worker(&self, suite: Suite, system: System, worker_index: usize) -> Result<u64> {
        let name = format!("worker-{worker_index}");
        let login = if system == System::Local {
            self.local_server.fork_branch(get_branch(&name), MAIN_BRANCH, None).await?;
            self.local_server.get_login(get_branch(&name))?
        } else {
            let request = CreateBranchRequest {
                ttl_seconds: Some(FORK_TTL_SECONDS),
                pinned: system == System::PinnedForks,
                ..CreateBranchRequest::new(&name, MAIN_BRANCH)
            };
            let url = self.client.create_branch(TENANT_NAME, &request).await?.url;
            Login { url, password: Some(self.token.clone()) }
        };
        let share = (worker_index, self.worker_count);
        let passed_count = self.installation.run_worker(suite, share, &login).await?;
        match system {
            System::Local => self.local_server.delete_branch(get_branch(&name)).await?,
            _ => self.client.delete_branch(TENANT_NAME, &name, false).await?,
        }
        Ok(passed_count)
    }
}
