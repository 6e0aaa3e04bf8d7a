use std::{path::PathBuf, time::Duration};

use pagefork_protocol::cluster::NodeRole;

#[derive(Clone, Debug)]
pub struct LocalClusterConfig {
    /// The `pagefork` executable.
    pub binary_path: PathBuf,
    pub data_directory: PathBuf,
    /// The first query node's HTTP address. Port 0 picks a free port. Other query nodes listen on
    /// free ports of the same host.
    pub listen_address: String,
    pub controller: RoleConfig,
    pub log: RoleConfig,
    pub storage: RoleConfig,
    pub query: RoleConfig,
    /// Bounds each wait for nodes to serve.
    pub startup_timeout: Duration,
}

/// The settings of all nodes of one role.
#[derive(Clone, Debug, Default)]
pub struct RoleConfig {
    /// `None` keeps the count of an existing cluster. In a new cluster it means 3, or 1 query node.
    pub node_count: Option<usize>,
    /// Per node. `None` uses the default of `pagefork node`.
    pub memory_budget_bytes: Option<u64>,
    /// Appended to `pagefork node`, where they override earlier options.
    pub extra_arguments: Vec<String>,
}

impl LocalClusterConfig {
    /// Returns the default topology, on free ports of the loopback interface.
    pub fn new(binary_path: impl Into<PathBuf>, data_directory: impl Into<PathBuf>) -> Self {
        Self {
            binary_path: binary_path.into(),
            data_directory: data_directory.into(),
            listen_address: "127.0.0.1:0".to_owned(),
            controller: RoleConfig::default(),
            log: RoleConfig::default(),
            storage: RoleConfig::default(),
            query: RoleConfig::default(),
            startup_timeout: Duration::from_secs(120),
        }
    }

    /// Turns off fair scheduling and the rate and connection quotas on every node.
    pub fn disable_isolation(&mut self) {
        for role_config in [&mut self.log, &mut self.storage, &mut self.query] {
            role_config.extra_arguments.push("--no-isolation".to_owned());
        }
    }

    pub(crate) fn get_role_config(&self, role: NodeRole) -> &RoleConfig {
        match role {
            NodeRole::Controller => &self.controller,
            NodeRole::Log => &self.log,
            NodeRole::Storage => &self.storage,
            NodeRole::Query => &self.query,
        }
    }
}
