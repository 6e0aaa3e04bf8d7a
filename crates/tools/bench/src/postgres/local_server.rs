//! A stock PostgreSQL server on a local disk. A branch is a database, and a fork is
//! `CREATE DATABASE ... TEMPLATE`.

use std::{
    fs::File,
    net::TcpListener,
    os::unix::{fs::chown, process::CommandExt},
    process::{Child, Command, Stdio},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use pagefork_postgres::Installation;
use pagefork_types::MAIN_BRANCH;
use rustix::process::{Pid, Signal, geteuid, kill_process};
use tempfile::TempDir;
use tokio::time::{self, Instant};
use tokio_postgres::{Client, NoTls};

use super::{Login, PostgresServer};
use crate::{
    branch_jobs::{BranchRef, JobError},
    process_tree::measure_process_trees,
    usage::{UsageSample, measure_directory_bytes},
};

/// PostgreSQL refuses to run as root.
const NOBODY_USER_ID: u32 = 65_534;
const START_TIMEOUT: Duration = Duration::from_secs(60);
const START_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Durability keeps its defaults: `fsync`, `synchronous_commit` and `full_page_writes` are on.
const SETTINGS: [&str; 5] = [
    "--listen_addresses=127.0.0.1",
    "--unix_socket_directories=",
    "--max_connections=1000",
    "--max_wal_size=4GB",
    "--jit=off",
];

/// The `STRATEGY` of `CREATE DATABASE`.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum TemplateStrategy {
    FileCopy,
    WalLog,
}

/// Dropping it stops the server and then removes its files.
pub struct LocalServer {
    postmaster: Child,
    /// Lacks the database name.
    base_url: String,
    strategy: TemplateStrategy,
    directory: TempDir,
}

impl LocalServer {
    pub async fn start(
        installation: &Installation,
        directory: TempDir,
        shared_buffer_megabytes: u64,
        strategy: TemplateStrategy,
    ) -> Result<Self> {
        let (path, is_root) = (directory.path(), geteuid().is_root());
        let password = format!("{:032x}", rand::random::<u128>());
        std::fs::write(path.join("password"), &password)?;
        if is_root {
            chown(path, Some(NOBODY_USER_ID), None)?;
            chown(path.join("password"), Some(NOBODY_USER_ID), None)?;
        }
        let create_command = |program| {
            let mut command = Command::new(installation.bin_directory.join(program));
            if is_root {
                command.uid(NOBODY_USER_ID).gid(NOBODY_USER_ID);
            }
            command.current_dir(path).args(["-D", "data"]).stdin(Stdio::null()).process_group(0);
            command
        };
        // SCRAM would add milliseconds of hashing to each connection.
        let mut initdb = create_command("initdb");
        initdb.args(["--username=postgres", "--auth=md5", "--pwfile=password"]);
        let output = initdb.args(["--encoding=UTF8", "--locale=C.UTF-8", "--no-sync"]).output()?;
        let stderr = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "initdb failed in {}: {stderr}", path.display());

        let port = TcpListener::bind("127.0.0.1:0")?.local_addr()?.port();
        let log_path = path.join("postgres.log");
        let mut command = create_command("postgres");
        command.args(SETTINGS).arg(format!("--port={port}")).stderr(File::create(&log_path)?);
        command.arg(format!("--shared_buffers={shared_buffer_megabytes}MB"));
        let base_url = format!("postgresql://postgres:{password}@127.0.0.1:{port}");
        let mut server = Self { postmaster: command.spawn()?, base_url, strategy, directory };
        let deadline = Instant::now() + START_TIMEOUT;
        while let Err(error) = server.run_admin_sql("").await {
            if Instant::now() > deadline || server.postmaster.try_wait()?.is_some() {
                let log = std::fs::read_to_string(log_path)?;
                return Err(error).context(format!("PostgreSQL did not start:\n{log}"));
            }
            time::sleep(START_POLL_INTERVAL).await;
        }
        Ok(server)
    }

    async fn run_admin_sql(&self, sql: &str) -> Result<(), JobError> {
        run_admin_sql(&self.base_url, sql).await
    }
}

impl Drop for LocalServer {
    fn drop(&mut self) {
        if let Ok(None) = self.postmaster.try_wait() {
            let _ = kill_process(Pid::from_child(&self.postmaster), Signal::QUIT);
            let _ = self.postmaster.wait();
        }
    }
}

async fn connect_url(url: &str) -> Result<Client, JobError> {
    let (client, connection) = tokio_postgres::connect(url, NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

async fn run_admin_sql(base_url: &str, sql: &str) -> Result<(), JobError> {
    Ok(connect_url(&format!("{base_url}/postgres")).await?.batch_execute(sql).await?)
}

/// The benchmark's names consist of ASCII letters, digits and hyphens.
fn format_database_name(tenant: &str, branch: &str) -> String {
    format!("{tenant}_{branch}").replace('-', "_")
}

fn format_drop_statement(branch: BranchRef) -> String {
    format!("DROP DATABASE {} WITH (FORCE)", format_database_name(branch.tenant, branch.name))
}

#[async_trait]
impl PostgresServer for LocalServer {
    async fn create_tenant(&self, name: &str) -> Result<(), JobError> {
        let database = format_database_name(name, MAIN_BRANCH);
        self.run_admin_sql(&format!("CREATE DATABASE {database}")).await
    }

    /// PostgreSQL has no TTL, so a task drops the database.
    async fn fork_branch(
        &self,
        branch: BranchRef<'_>,
        parent: &str,
        ttl: Option<Duration>,
    ) -> Result<usize, JobError> {
        if let Some(ttl) = ttl {
            let (base_url, sql) = (self.base_url.clone(), format_drop_statement(branch));
            tokio::spawn(async move {
                time::sleep(ttl).await;
                run_admin_sql(&base_url, &sql).await
            });
        }
        let [name, parent] =
            [branch.name, parent].map(|it| format_database_name(branch.tenant, it));
        let strategy = match self.strategy {
            TemplateStrategy::FileCopy => "FILE_COPY",
            TemplateStrategy::WalLog => "WAL_LOG",
        };
        self.run_admin_sql(&format!(
            "CREATE DATABASE {name} TEMPLATE {parent} STRATEGY {strategy}"
        ))
        .await?;
        Ok(branch.node_index)
    }

    async fn delete_branch(&self, branch: BranchRef<'_>) -> Result<(), JobError> {
        self.run_admin_sql(&format_drop_statement(branch)).await
    }

    fn get_login(&self, branch: BranchRef<'_>) -> Result<Login, JobError> {
        let database = format_database_name(branch.tenant, branch.name);
        Ok(Login { url: format!("{}/{database}", self.base_url), password: None })
    }

    async fn open_connection(&self, branch: BranchRef<'_>) -> Result<Client, JobError> {
        connect_url(&self.get_login(branch)?.url).await
    }

    fn can_fork_connected_branch(&self) -> bool {
        false
    }

    async fn sample_usage(&self) -> Result<UsageSample> {
        let mut usage = measure_process_trees(vec![self.postmaster.id()]).await?;
        usage.disk_bytes = measure_directory_bytes(self.directory.path().to_owned()).await?;
        Ok(UsageSample::from_role("local_postgres", usage))
    }
}
