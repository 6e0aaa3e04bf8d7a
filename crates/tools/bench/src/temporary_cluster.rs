//! A cluster of this executable's processes in a temporary directory.

use std::{collections::BTreeMap, path::PathBuf};

use anyhow::{Context, Result};
use pagefork_launcher::{ClusterDirectory, LocalCluster, LocalClusterConfig, NodeRole, RoleConfig};
use tempfile::TempDir;

use crate::{
    process_tree::measure_instances,
    usage::{RoleUsage, measure_directory_bytes},
};

const PRINTED_LOG_LINE_COUNT: usize = 5;
pub const ROLES: [(NodeRole, &str); 4] = [
    (NodeRole::Controller, "controller"),
    (NodeRole::Log, "log"),
    (NodeRole::Storage, "storage"),
    (NodeRole::Query, "query"),
];

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Temporary cluster")]
pub struct ClusterOptions {
    /// Where the temporary directory is created [default: $TMPDIR, or /tmp]
    #[arg(long, value_name = "DIR")]
    pub data_dir: Option<PathBuf>,
    /// Keep the temporary directory, with the nodes' logs.
    #[arg(long)]
    pub keep_data: bool,
    #[arg(long, default_value_t = 3, value_name = "COUNT")]
    pub log_nodes: usize,
    #[arg(long, default_value_t = 3, value_name = "COUNT")]
    pub storage_nodes: usize,
    #[arg(long, default_value_t = 2, value_name = "COUNT")]
    pub query_nodes: usize,
    /// The memory budget of each log node.
    #[arg(long, default_value_t = 1000, value_name = "MEGABYTES")]
    pub log_memory_megabytes: u64,
    /// The memory budget of each storage node [default: depends on the benchmark]
    #[arg(long, value_name = "MEGABYTES")]
    pub storage_memory_megabytes: Option<u64>,
    /// The memory budget of each query node [default: depends on the benchmark]
    #[arg(long, value_name = "MEGABYTES")]
    pub query_memory_megabytes: Option<u64>,
    /// The page cache of each storage node [default: depends on the benchmark]
    #[arg(long, value_name = "MEGABYTES")]
    pub storage_cache_megabytes: Option<u64>,
    /// The page cache of each query node [default: depends on the benchmark]
    #[arg(long, value_name = "MEGABYTES")]
    pub query_cache_megabytes: Option<u64>,
    /// An option of `pagefork node` for the storage nodes, such as --storage-option=--flush-age-ms=500
    #[arg(long = "storage-option", value_name = "OPTION", allow_hyphen_values = true)]
    pub storage_options: Vec<String>,
    /// The same for the query nodes.
    #[arg(long = "query-option", value_name = "OPTION", allow_hyphen_values = true)]
    pub query_options: Vec<String>,
    /// The same for the log nodes.
    #[arg(long = "log-option", value_name = "OPTION", allow_hyphen_values = true)]
    pub log_options: Vec<String>,
    /// Options of `pagefork node` for the controllers.
    #[arg(skip)]
    pub controller_options: Vec<String>,
    #[arg(skip)]
    pub is_isolation_disabled: bool,
}

impl ClusterOptions {
    fn get_parent_directory(&self) -> PathBuf {
        self.data_dir.clone().unwrap_or_else(std::env::temp_dir)
    }

    pub fn create_directory(&self) -> Result<TempDir> {
        let mut builder = tempfile::Builder::new();
        builder.prefix("pagefork-bench-").disable_cleanup(self.keep_data);
        let directory = builder.tempdir_in(self.get_parent_directory());
        let directory = directory.context("cannot create a temporary directory")?;
        if self.keep_data {
            eprintln!("Keeping the data in {}", directory.path().display());
        }
        Ok(directory)
    }

    /// Returns whether the directory is on tmpfs, where fsync does nothing.
    pub fn is_directory_in_memory(&self) -> Result<bool> {
        const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
        Ok(rustix::fs::statfs(self.get_parent_directory())?.f_type == TMPFS_MAGIC)
    }

    /// Returns `None` if the role's nodes have their default budget.
    pub fn get_memory_megabytes(&self, role: NodeRole) -> Option<u64> {
        match role {
            NodeRole::Controller => None,
            NodeRole::Log => Some(self.log_memory_megabytes),
            NodeRole::Storage => self.storage_memory_megabytes,
            NodeRole::Query => self.query_memory_megabytes,
        }
    }

    fn create_config(&self, directory: &TempDir) -> Result<LocalClusterConfig> {
        let mut config = LocalClusterConfig::new(std::env::current_exe()?, directory.path());
        let create_role =
            |node_count, memory_megabytes: Option<u64>, cache_megabytes: Option<u64>| RoleConfig {
                node_count: Some(node_count),
                memory_budget_bytes: memory_megabytes
                    .map(|megabytes| megabytes.saturating_mul(1_000_000)),
                extra_arguments: cache_megabytes
                    .iter()
                    .map(|size| format!("--page-cache={size}MB"))
                    .collect(),
            };
        config.log = create_role(self.log_nodes, Some(self.log_memory_megabytes), None);
        config.storage = create_role(
            self.storage_nodes,
            self.storage_memory_megabytes,
            self.storage_cache_megabytes,
        );
        config.query =
            create_role(self.query_nodes, self.query_memory_megabytes, self.query_cache_megabytes);
        config.log.extra_arguments.extend_from_slice(&self.log_options);
        config.query.extra_arguments.extend_from_slice(&self.query_options);
        config.storage.extra_arguments.extend_from_slice(&self.storage_options);
        config.controller.extra_arguments.extend_from_slice(&self.controller_options);
        if self.is_isolation_disabled {
            config.disable_isolation();
        }
        Ok(config)
    }
}

/// Dropping it kills the nodes and then removes the directory.
pub struct TemporaryCluster {
    pub nodes: LocalCluster,
    _directory: ClusterDirectory,
}

impl TemporaryCluster {
    pub async fn start(options: &ClusterOptions) -> Result<Self> {
        eprintln!("Starting a temporary cluster");
        let directory = ClusterDirectory(options.create_directory()?);
        let config = options.create_config(&directory.0)?;
        Ok(Self { nodes: LocalCluster::start(config).await?, _directory: directory })
    }

    /// Fails if a node has exited.
    pub async fn sample_roles(&self) -> Result<BTreeMap<&'static str, RoleUsage>> {
        let description = self.nodes.get_description();
        let mut roles = BTreeMap::<_, RoleUsage>::new();
        for (role, name) in ROLES {
            for node in description.list_nodes(role) {
                let usage = self.nodes.read_resource_usage(node.id);
                let usage = usage.with_context(|| format!("{name} node {} has exited", node.id))?;
                roles.entry(name).or_default().add_process(usage);
            }
        }
        // Measuring the directories is slower, so it follows the CPU times of all nodes.
        for (role, name) in ROLES {
            for node in description.list_nodes(role) {
                let disk_bytes = measure_directory_bytes(node.data_dir.clone()).await?;
                roles.entry(name).or_default().disk_bytes += disk_bytes;
            }
        }
        Ok(roles)
    }

    /// Returns the usage of the query nodes' PostgreSQL instances, and of what starts them.
    pub async fn sample_instances(&self) -> Result<RoleUsage> {
        let description = self.nodes.get_description();
        measure_instances(description.list_nodes(NodeRole::Query).map(|it| it.pid).collect()).await
    }

    /// Prints the end of every node's log, which is removed with the cluster.
    pub fn print_log_tails(&self) {
        for node in self.nodes.get_description().nodes {
            let log_tail = node.read_log_tail(PRINTED_LOG_LINE_COUNT);
            eprintln!("--- {}\n{log_tail}", node.log_file.display());
        }
    }
}
