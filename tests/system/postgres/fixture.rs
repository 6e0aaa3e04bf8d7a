use std::{ffi::OsStr, fs, process::Stdio};

use pagefork_postgres::{Installation, find_installations, select_installation};
use pagefork_sdk::{
    ApiClient, CreateBranchRequest, CreateTenantRequest, CreateTokenRequest, Engine, Token,
    TokenAccess,
};
use pagefork_test_support::{LocalClusterConfig, NodeRole, TEST_TIMEOUT, TestCluster};
use rustix::process::Pid;
use tokio::{process::Command, time};
use tokio_postgres::{Client, Config, Error, NoTls, SimpleQueryMessage};

pub const BINARY_PATH: &str = env!("CARGO_BIN_EXE_pagefork");
pub const TESTS_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests");
pub const TENANT: &str = "acme";

/// Why a test cannot run on this machine.
pub struct MissingRequirement(pub String);
pub type TestResult<T = ()> = Result<T, MissingRequirement>;

/// A cluster with two query nodes and a PostgreSQL tenant, whose `main` the first node owns.
pub struct Fixture {
    pub cluster: TestCluster,
    pub installation: Installation,
    /// The administrator's client of the first query node.
    pub admin: ApiClient,
    pub token: String,
}

impl Fixture {
    pub async fn start(major_version: u8) -> TestResult<Self> {
        Self::start_with_arguments(major_version, &[]).await
    }

    /// `arguments` are options of the query nodes.
    pub async fn start_with_arguments(major_version: u8, arguments: &[&str]) -> TestResult<Self> {
        Self::start_with_log_nodes(major_version, arguments, 1).await
    }

    pub async fn start_with_log_nodes(
        major_version: u8,
        arguments: &[&str],
        log_node_count: usize,
    ) -> TestResult<Self> {
        Self::start_with_node_counts(major_version, arguments, log_node_count, 2).await
    }

    pub async fn start_with_node_counts(
        major_version: u8,
        arguments: &[&str],
        log_node_count: usize,
        query_node_count: usize,
    ) -> TestResult<Self> {
        let installation = find_installations(&[])
            .and_then(|installations| {
                select_installation(&installations, Some(major_version)).cloned()
            })
            .map_err(|error| MissingRequirement(error.message))?;
        let cluster =
            start_cluster_with_query_nodes(arguments, log_node_count, query_node_count).await;
        let admin = match arguments.iter().position(|&argument| argument == "--tls-cert") {
            Some(index) => cluster.client.with_ca_file(arguments[index + 1].as_ref()).unwrap(),
            None => cluster.client.clone(),
        };
        let token = match admin.create_tenant(&create_tenant_request(TENANT, major_version)).await {
            Ok(created) => created.token,
            Err(error) if is_machine_unsuitable(&error.to_string()) => {
                return Err(MissingRequirement(error.to_string()));
            }
            Err(error) => panic!("cannot create a tenant: {error}"),
        };
        Ok(Self { cluster, installation, admin, token })
    }

    pub fn get_node_id(&self, node_index: usize) -> u32 {
        self.cluster.list_node_ids(NodeRole::Query)[node_index]
    }

    /// Returns the `HOST:PORT` of a query node.
    pub fn get_address(&self, node_index: usize) -> String {
        let url = &self.cluster.get_description().query_urls[node_index];
        url.split_once("://").unwrap().1.to_owned()
    }

    pub fn format_url(&self, node_index: usize, branch: &str) -> String {
        format!("postgresql://{TENANT}~{branch}@{}/postgres", self.get_address(node_index))
    }

    pub async fn connect(&self, node_index: usize, branch: &str) -> Client {
        connect_url(&self.format_url(node_index, branch), &self.token).await.unwrap()
    }

    /// Returns the fork's URL.
    pub async fn fork_branch(&self, parent: &str, name: &str, lsn: Option<u64>) -> String {
        let (name, parent) = (Some(name.to_owned()), Some(parent.to_owned()));
        let request = CreateBranchRequest { name, parent, lsn, ..Default::default() };
        self.admin.create_branch(TENANT, &request).await.unwrap().url
    }

    pub async fn create_token(&self, access: TokenAccess, branch: Option<&str>) -> Token {
        let request =
            CreateTokenRequest { access, branch: branch.map(str::to_owned), ttl_seconds: None };
        self.admin.create_token(TENANT, &request).await.unwrap()
    }

    /// Returns a value of the first query node, such as that of `instances`.
    pub async fn read_metric(&self, name: &str) -> f64 {
        let (text, prefix) =
            (self.admin.get_metrics().await.unwrap(), format!("pagefork_postgres_{name} "));
        text.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
    }

    /// Returns process 1 of each sandbox of the first query node.
    pub fn list_sandboxes(&self) -> Vec<Pid> {
        self.list_spawned_processes().into_iter().filter(|&pid| !is_zygote(pid)).collect()
    }

    pub fn list_zygotes(&self) -> Vec<Pid> {
        self.list_spawned_processes().into_iter().filter(|&pid| is_zygote(pid)).collect()
    }

    /// Returns whether an instance of the first query node has `status` in its `postmaster.pid`.
    pub fn has_postmaster_status(&self, status: &str) -> bool {
        let read_file = |pid| fs::read_to_string(format!("/proc/{pid}/root/tmp/postmaster.pid"));
        self.list_sandboxes().into_iter().flat_map(read_file).any(|text| text.contains(status))
    }

    /// The spawner itself has two processes.
    fn list_spawned_processes(&self) -> Vec<Pid> {
        let node_pid = Pid::from_raw(self.cluster.get_node(self.get_node_id(0)).pid as i32);
        let spawner_pids = node_pid.into_iter().flat_map(list_children).flat_map(list_children);
        spawner_pids.flat_map(list_children).collect()
    }

    /// Returns a command with the tenant's token in `PGPASSWORD`. `program` is an absolute path, or
    /// one of the installation's programs.
    pub fn create_command(&self, program: impl AsRef<OsStr>) -> Command {
        let mut command = Command::new(self.installation.bin_directory.join(program.as_ref()));
        command.env("PGPASSWORD", &self.token).stdin(Stdio::null()).kill_on_drop(true);
        command
    }

    /// Returns a client command with the tenant's token.
    pub fn create_pagefork_command(&self, arguments: &[&str]) -> Command {
        let mut command = self.create_command(BINARY_PATH);
        command.env_remove("PGPASSWORD").env("PAGEFORK_TOKEN", &self.token);
        command.env("PAGEFORK_URL", self.admin.get_url()).args(arguments);
        command
    }
}

fn is_zygote(pid: Pid) -> bool {
    fs::read_to_string(format!("/proc/{pid}/comm")).is_ok_and(|name| name == "postgres-zygote\n")
}

pub fn list_children(pid: Pid) -> Vec<Pid> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let children = threads.flat_map(|thread| fs::read_to_string(thread.path().join("children")));
    let text = String::from_iter(children);
    text.split_whitespace().filter_map(|pid| Pid::from_raw(pid.parse().unwrap())).collect()
}

fn is_machine_unsuitable(message: &str) -> bool {
    message.contains("cannot create a sandbox")
}

pub async fn start_cluster(query_arguments: &[&str], log_node_count: usize) -> TestCluster {
    start_cluster_with_query_nodes(query_arguments, log_node_count, 2).await
}

async fn start_cluster_with_query_nodes(
    query_arguments: &[&str],
    log_node_count: usize,
    query_node_count: usize,
) -> TestCluster {
    TestCluster::start_with_config(BINARY_PATH, |config: &mut LocalClusterConfig| {
        for role_config in [&mut config.controller, &mut config.storage] {
            role_config.node_count = Some(1);
        }
        config.log.node_count = Some(log_node_count);
        config.query.node_count = Some(query_node_count);
        if query_arguments.contains(&"--memory-budget") {
            config.query.memory_budget_bytes = None;
        }
        config.query.extra_arguments = query_arguments.iter().map(|&text| text.into()).collect();
    })
    .await
}

pub fn create_tenant_request(name: &str, major_version: u8) -> CreateTenantRequest {
    CreateTenantRequest {
        engine: Some(Engine::Postgres),
        postgres_version: Some(major_version),
        ..CreateTenantRequest::new(name)
    }
}

pub async fn connect_url(url: &str, token: &str) -> Result<Client, Error> {
    let mut config: Config = url.parse().unwrap();
    let connect = config.password(token).connect(NoTls);
    let (client, connection) = time::timeout(TEST_TIMEOUT, connect).await.unwrap()?;
    tokio::spawn(connection);
    Ok(client)
}

/// Returns the first column of the last row, or nothing if there is no row.
pub async fn try_query(client: &Client, sql: &str) -> Result<String, Error> {
    let messages = time::timeout(TEST_TIMEOUT, client.simple_query(sql)).await.unwrap()?;
    let value = messages.iter().rev().find_map(|message| match message {
        SimpleQueryMessage::Row(row) => row.get(0),
        _ => None,
    });
    Ok(value.unwrap_or_default().to_owned())
}

pub async fn run_query(client: &Client, sql: &str) -> String {
    try_query(client, sql).await.unwrap_or_else(|error| panic!("{sql}: {error:?}"))
}

/// Returns the SQLSTATE and message of the server's error.
#[track_caller]
pub fn describe_error<T>(result: Result<T, Error>) -> String {
    let error = result.err().expect("the operation must fail");
    let error = error.as_db_error().unwrap_or_else(|| panic!("not a server's error: {error:?}"));
    format!("{} {}", error.code().code(), error.message())
}

/// Returns standard output, or both outputs if the command fails.
pub async fn try_command(command: &mut Command) -> Result<String, String> {
    let output = time::timeout(TEST_TIMEOUT, command.output()).await.unwrap().unwrap();
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    if output.status.success() { Ok(stdout.into()) } else { Err(format!("{stdout}{stderr}")) }
}

pub async fn run_command(command: &mut Command) -> String {
    let result = try_command(command).await;
    result.unwrap_or_else(|output| panic!("{:?} failed:\n{output}", command.as_std().get_program()))
}

#[track_caller]
pub fn assert_contains(text: &str, expected_text: &str) {
    assert!(text.contains(expected_text), "expected {expected_text:?} in: {text}");
}
