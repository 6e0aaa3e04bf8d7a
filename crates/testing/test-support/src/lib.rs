//! Helpers for tests on real processes.

mod commands;
mod trials;

use std::{
    fmt::Debug,
    ops::Deref,
    path::Path,
    time::{Duration, Instant},
};

pub use commands::{
    assert_contains, capture_output, create_client_command, get_extension_path, run_sqlite_shell,
};
pub use pagefork_launcher::{ClusterDirectory, LocalCluster, LocalClusterConfig, NodeRole};
use pagefork_sdk::ApiClient;
pub use trials::create_trial_with_requirements;

/// Long enough for a loaded 2-core machine. Only a failing test waits for this long.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(120);

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const MEMORY_BUDGET_BYTES: u64 = 256 << 20;
const REPORTED_LOG_LINE_COUNT: usize = 30;

/// A [`LocalCluster`] in a temporary directory. Dropping it kills the nodes and removes the directory;
/// if the test has panicked, it first prints the end of each node's log, and the status of each unexpected exit.
pub struct TestCluster {
    /// The administrator's client of the first query node.
    pub client: ApiClient,
    cluster: LocalCluster,
    _directory: ClusterDirectory,
}

impl TestCluster {
    /// Starts the default topology. `binary_path` is `env!("CARGO_BIN_EXE_pagefork")`.
    pub async fn start(binary_path: impl AsRef<Path>) -> Self {
        Self::start_with_config(binary_path, |_| {}).await
    }

    pub async fn start_with_config(
        binary_path: impl AsRef<Path>,
        modify_config: impl FnOnce(&mut LocalClusterConfig),
    ) -> Self {
        let directory =
            ClusterDirectory::create_temporary().expect("cannot create a temporary directory");
        let mut config = LocalClusterConfig::new(binary_path.as_ref(), directory.get_path());
        for role_config in [&mut config.log, &mut config.storage, &mut config.query] {
            role_config.memory_budget_bytes = Some(MEMORY_BUDGET_BYTES);
        }
        // Several partitions, as on separate machines.
        config.controller.extra_arguments.push("--partitions=per-node".into());
        modify_config(&mut config);
        let cluster = LocalCluster::start(config).await.expect("cannot start the cluster");
        let description = cluster.get_description();
        let client = create_client(&description.url, &description.admin_token);
        Self { client, cluster, _directory: directory }
    }

    /// Returns a client of the query node at `query_node_index` in `query_urls`.
    pub fn create_client(&self, query_node_index: usize, token: &str) -> ApiClient {
        create_client(&self.get_description().query_urls[query_node_index], token)
    }
}

/// For a test that needs no replication.
pub fn use_single_nodes(config: &mut LocalClusterConfig) {
    for role_config in [&mut config.controller, &mut config.log, &mut config.storage] {
        role_config.node_count = Some(1);
    }
}

fn create_client(url: &str, token: &str) -> ApiClient {
    ApiClient::new(url, token).expect("cannot create a client")
}

impl Deref for TestCluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for node in self.get_description().nodes {
                let log_tail = node.read_log_tail(REPORTED_LOG_LINE_COUNT);
                let (path, exit_status) = (node.log_file.display(), self.get_exit_status(node.id));
                let exit_text = exit_status.map(|it| format!(", {it}")).unwrap_or_default();
                eprintln!("--- {path} (node_id={}{exit_text})\n{log_tail}", node.id);
            }
        }
    }
}

/// Polls `condition` until it holds. Panics after `timeout`.
pub async fn wait_until(mut condition: impl AsyncFnMut() -> bool, timeout: Duration) {
    let deadline = Instant::now() + timeout;
    while !condition().await {
        assert!(Instant::now() < deadline, "the condition did not hold within {timeout:?}");
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Repeats `attempt` until it succeeds. Panics with the last error after `timeout`.
pub async fn retry_until_success<T, E: Debug>(
    mut attempt: impl AsyncFnMut() -> Result<T, E>,
    timeout: Duration,
) -> T {
    let deadline = Instant::now() + timeout;
    loop {
        match attempt().await {
            Ok(value) => return value,
            Err(error) => assert!(Instant::now() < deadline, "failed for {timeout:?}: {error:?}"),
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
