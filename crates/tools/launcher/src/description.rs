//! The content of `cluster.json`.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use pagefork_protocol::cluster::NodeRole;
use serde::{Deserialize, Serialize};

use crate::files::write_private_file;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterDescription {
    /// The first of `query_urls`.
    pub url: String,
    pub query_urls: Vec<String>,
    pub admin_token: String,
    /// Controllers, then log, storage and query nodes. Query nodes are in the order of `query_urls`.
    pub nodes: Vec<NodeDescription>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeDescription {
    /// The ID that the controller assigned, as in `pagefork cluster status`.
    pub id: u32,
    pub role: NodeRole,
    /// Of the process that the launcher started last.
    pub pid: u32,
    /// The address at which other nodes reach it.
    pub address: String,
    pub data_dir: PathBuf,
    pub log_file: PathBuf,
    /// The program and arguments that start the node.
    pub command: Vec<String>,
}

impl ClusterDescription {
    pub fn get_path(data_directory: &Path) -> PathBuf {
        data_directory.join("cluster.json")
    }

    pub fn read_file(data_directory: &Path) -> Result<Self> {
        let path = Self::get_path(data_directory);
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(&path)?)?);
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    pub(crate) fn write_file(&self, data_directory: &Path) -> Result<()> {
        write_private_file(&Self::get_path(data_directory), &serde_json::to_string_pretty(self)?)
    }

    pub fn list_nodes(&self, role: NodeRole) -> impl Iterator<Item = &NodeDescription> {
        self.nodes.iter().filter(move |node| node.role == role)
    }
}

impl NodeDescription {
    /// Returns the last lines of the node's output, or nothing if the file cannot be read.
    pub fn read_log_tail(&self, line_count: usize) -> String {
        let bytes = fs::read(&self.log_file).unwrap_or_default();
        let text = String::from_utf8_lossy(&bytes);
        let lines: Vec<_> = text.lines().collect();
        lines[lines.len().saturating_sub(line_count)..].join("\n")
    }
}
