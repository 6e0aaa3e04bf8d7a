//! The nodes of a local cluster, their ports and their command lines.
//!
//! Format of `topology.json`: the JSON form of [`Topology`].

use std::{
    net::{IpAddr, Ipv4Addr, SocketAddr},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use pagefork_node::{NODE_ROLES, get_role_name, reset_query_identity};
use pagefork_platform::OsFileSystem;
use pagefork_protocol::cluster::NodeRole;
use serde::{Deserialize, Serialize};

use crate::{
    Credentials, DirectoryLock, LocalClusterConfig, NodeDescription,
    files::{read_text_file, write_private_file},
    ports::PortReservations,
};

const FILE_NAME: &str = "topology.json";
const FORMAT_VERSION: u32 = 1;
const INTERNAL_HOST: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);
const MAX_NODES_PER_ROLE: usize = 1000;

#[derive(Serialize, Deserialize)]
pub(crate) struct Topology {
    format_version: u32,
    log_replica_count: usize,
    storage_replica_count: usize,
    /// Sorted by role, then by `number`, apart from those added since the topology was opened.
    nodes: Vec<TopologyNode>,
    /// The addresses that query nodes no longer have, and that the cluster map may still list.
    #[serde(default)]
    former_query_addresses: Vec<SocketAddr>,
}

#[derive(Serialize, Deserialize)]
struct TopologyNode {
    role: NodeRole,
    /// From 1 within the role.
    number: usize,
    address: SocketAddr,
    /// Present for a query node.
    http_address: Option<SocketAddr>,
    /// Another program has the node's port, so this run omits the node.
    #[serde(skip)]
    is_omitted: bool,
}

impl Topology {
    /// Reads or creates the topology in `config.data_directory`, applies the node counts and listen
    /// address of `config`, and reserves every port.
    pub async fn open(config: &LocalClusterConfig, ports: &mut PortReservations) -> Result<Self> {
        let listen_address = tokio::net::lookup_host(&config.listen_address)
            .await
            .ok()
            .and_then(|mut addresses| addresses.next())
            .with_context(|| {
                format!("invalid listen address {:?}, expected HOST:PORT", config.listen_address)
            })?;
        let path = config.data_directory.join(FILE_NAME);
        let mut topology =
            if path.try_exists()? { Self::read_file(&path)? } else { Self::new(config) };
        for index in 0..topology.nodes.len() {
            let node = &topology.nodes[index];
            // The node of a killed run holds its port until the kernel has finished its I/O.
            drop(
                DirectoryLock::lock_directory(&config.data_directory.join(node.get_name())).await?,
            );
            if let Err(error) = ports.reserve_address(node.address) {
                let error = error
                    .context(format!("the address of node {} is unavailable", node.get_name()));
                if !topology.can_omit_node(node.role) {
                    return Err(error);
                }
                if node.role != NodeRole::Query {
                    tracing::warn!("{error:#}; this run omits that node");
                }
                topology.nodes[index].is_omitted = true;
            }
        }
        let previous_query_addresses = topology.list_query_addresses();
        for role in NODE_ROLES {
            topology.set_node_count(role, config.get_role_config(role).node_count, ports)?;
        }
        topology.nodes.sort_by_key(|node| (node.role, node.number));
        for node in topology.nodes.iter_mut().filter(|node| node.role == NodeRole::Query) {
            let needs_address = std::mem::take(&mut node.is_omitted);
            if needs_address {
                node.address.set_port(ports.reserve_free_port(INTERNAL_HOST)?);
            }
            if needs_address || !previous_query_addresses.contains(&node.address) {
                reset_query_identity(&OsFileSystem, &config.data_directory.join(node.get_name()))?;
            }
            node.reserve_http_address(listen_address, ports)?;
        }
        let Self { nodes, former_query_addresses, .. } = &mut topology;
        former_query_addresses.extend(previous_query_addresses);
        former_query_addresses.retain(|address| nodes.iter().all(|node| node.address != *address));
        topology.write_file(config)?;
        Ok(topology)
    }

    /// A query node gets another address instead.
    fn can_omit_node(&self, role: NodeRole) -> bool {
        let mut nodes = self.nodes.iter().filter(|node| node.role == role);
        let replica_count = match role {
            NodeRole::Controller => nodes.clone().count(),
            NodeRole::Log => self.log_replica_count,
            NodeRole::Storage => self.storage_replica_count,
            NodeRole::Query => return true,
        };
        replica_count >= 3 && nodes.all(|node| !node.is_omitted)
    }

    fn list_query_addresses(&self) -> Vec<SocketAddr> {
        self.nodes.iter().filter(|it| it.role == NodeRole::Query).map(|it| it.address).collect()
    }

    pub fn list_former_query_addresses(&self) -> Vec<String> {
        self.former_query_addresses.iter().map(SocketAddr::to_string).collect()
    }

    pub fn clear_former_query_addresses(&mut self, config: &LocalClusterConfig) -> Result<()> {
        self.former_query_addresses.clear();
        self.write_file(config)
    }

    /// Returns the new nodes as [`Self::describe_nodes`] does. Panics for a role without data.
    pub fn add_nodes(
        &mut self,
        role: NodeRole,
        count: usize,
        config: &LocalClusterConfig,
        ports: &mut PortReservations,
    ) -> Result<Vec<NodeDescription>> {
        assert!(matches!(role, NodeRole::Log | NodeRole::Storage), "cannot add a {role:?} node");
        let existing_count = self.nodes.iter().filter(|node| node.role == role).count();
        self.set_node_count(role, Some(existing_count + count), ports)?;
        self.write_file(config)?;
        let new_nodes = &self.nodes[self.nodes.len() - count..];
        new_nodes.iter().map(|node| self.describe_node(node, config)).collect()
    }

    fn write_file(&self, config: &LocalClusterConfig) -> Result<()> {
        let path = config.data_directory.join(FILE_NAME);
        write_private_file(&path, &serde_json::to_string_pretty(self)?)
    }

    fn new(config: &LocalClusterConfig) -> Self {
        let log_node_count = config.log.node_count.unwrap_or(3);
        Self {
            format_version: FORMAT_VERSION,
            log_replica_count: if log_node_count >= 5 { 5 } else { log_node_count.min(3) },
            storage_replica_count: config.storage.node_count.unwrap_or(3).min(3),
            nodes: Vec::new(),
            former_query_addresses: Vec::new(),
        }
    }

    fn read_file(path: &Path) -> Result<Self> {
        let topology: Self = serde_json::from_str(&read_text_file(path)?)
            .with_context(|| format!("cannot parse {}", path.display()))?;
        ensure!(
            topology.format_version == FORMAT_VERSION,
            "{} has format version {}, but this release reads version {FORMAT_VERSION}",
            path.display(),
            topology.format_version
        );
        Ok(topology)
    }

    fn set_node_count(
        &mut self,
        role: NodeRole,
        node_count: Option<usize>,
        ports: &mut PortReservations,
    ) -> Result<()> {
        let role_name = get_role_name(role);
        let existing_count = self.nodes.iter().filter(|node| node.role == role).count();
        let default_count = if role == NodeRole::Query { 1 } else { 3 };
        let node_count =
            node_count.unwrap_or(if existing_count > 0 { existing_count } else { default_count });
        ensure!(
            (1..=MAX_NODES_PER_ROLE).contains(&node_count),
            "the number of {role_name} nodes is {node_count}, expected 1 to {MAX_NODES_PER_ROLE}"
        );
        let is_allowed = match role {
            NodeRole::Controller => existing_count == 0 || node_count == existing_count,
            NodeRole::Log | NodeRole::Storage => node_count >= existing_count,
            NodeRole::Query => true,
        };
        ensure!(
            is_allowed,
            "the data directory has {existing_count} {role_name} nodes, which hold data; it cannot \
             be reopened with {node_count}"
        );
        self.nodes.retain(|node| node.role != role || node.number <= node_count);
        for number in existing_count + 1..=node_count {
            let address = SocketAddr::new(INTERNAL_HOST, ports.reserve_free_port(INTERNAL_HOST)?);
            self.nodes.push(TopologyNode {
                role,
                number,
                address,
                http_address: None,
                is_omitted: false,
            });
        }
        Ok(())
    }

    pub fn list_query_urls(&self, config: &LocalClusterConfig) -> Vec<String> {
        let has_tls = config.query.extra_arguments.iter().any(|argument| argument == "--tls-cert");
        let scheme = if has_tls { "https" } else { "http" };
        self.nodes.iter().filter_map(|node| node.get_public_url(scheme)).collect()
    }

    /// Returns the nodes with `id` and `pid` set to 0. The paths in `config` must be absolute.
    pub fn describe_nodes(&self, config: &LocalClusterConfig) -> Result<Vec<NodeDescription>> {
        let nodes = self.nodes.iter().filter(|node| !node.is_omitted);
        nodes.map(|node| self.describe_node(node, config)).collect()
    }

    /// Divides the cores among the nodes. With a thread per core in every process, most requests
    /// would wake a sleeping thread, which costs more than serving them.
    fn compute_worker_thread_count(&self, role: NodeRole) -> Result<usize> {
        let core_count = std::thread::available_parallelism()?.get();
        let role_core_count = match role {
            NodeRole::Controller => 0,
            // A leader needs three times the CPU of a follower, and any log node can become one.
            NodeRole::Log => core_count * 3 / 10,
            NodeRole::Storage => core_count / 5,
            NodeRole::Query => core_count * 5 / 8,
        };
        Ok((role_core_count / self.nodes.iter().filter(|node| node.role == role).count()).max(1))
    }

    fn describe_node(
        &self,
        node: &TopologyNode,
        config: &LocalClusterConfig,
    ) -> Result<NodeDescription> {
        let name = node.get_name();
        let role_config = config.get_role_config(node.role);
        let data_dir = config.data_directory.join(&name);
        let secret_path = Credentials::get_join_secret_path(&config.data_directory);
        let controllers = self.nodes.iter().filter(|node| node.role == NodeRole::Controller);
        let join_addresses: Vec<_> = controllers.map(|node| node.address.to_string()).collect();
        let is_controller = node.role == NodeRole::Controller;
        let options = [
            ("--role", Some(get_role_name(node.role).to_owned())),
            ("--listen", Some(node.address.to_string())),
            ("--join", Some(join_addresses.join(","))),
            ("--data-dir", Some(convert_path(&data_dir)?)),
            ("--secret-file", Some(convert_path(&secret_path)?)),
            ("--failure-domain", Some(name.clone())),
            ("--memory-budget", role_config.memory_budget_bytes.map(|bytes| bytes.to_string())),
            ("--worker-threads", Some(self.compute_worker_thread_count(node.role)?.to_string())),
            ("--http-listen", node.http_address.map(|address| address.to_string())),
            ("--log-replicas", is_controller.then(|| self.log_replica_count.to_string())),
            // More leaders on one machine would only make smaller batches.
            ("--partitions", is_controller.then(|| "per-replica-set".to_owned())),
            ("--storage-replicas", is_controller.then(|| self.storage_replica_count.to_string())),
        ];
        let mut command = vec![convert_path(&config.binary_path)?, "node".to_owned()];
        for (option, value) in options {
            command.extend(value.into_iter().flat_map(|value| [option.to_owned(), value]));
        }
        command.extend_from_slice(&role_config.extra_arguments);
        Ok(NodeDescription {
            id: 0,
            role: node.role,
            pid: 0,
            address: node.address.to_string(),
            data_dir,
            log_file: config.data_directory.join(format!("logs/{name}.log")),
            command,
        })
    }
}

impl TopologyNode {
    fn get_name(&self) -> String {
        format!("{}-{}", get_role_name(self.role), self.number)
    }

    fn get_public_url(&self, scheme: &str) -> Option<String> {
        let mut address = self.http_address?;
        if address.ip().is_unspecified() {
            address.set_ip(INTERNAL_HOST);
        }
        Some(format!("{scheme}://{address}"))
    }

    /// A port that the launcher picked is kept across runs while it is free, so that URLs stay valid.
    fn reserve_http_address(
        &mut self,
        listen_address: SocketAddr,
        ports: &mut PortReservations,
    ) -> Result<()> {
        let host = listen_address.ip();
        let previous_address =
            self.http_address.map(|address| SocketAddr::new(host, address.port()));
        self.http_address = Some(match previous_address {
            _ if self.number == 1 && listen_address.port() != 0 => {
                ports.reserve_address(listen_address)?;
                listen_address
            }
            Some(address)
                if address != listen_address && ports.reserve_address(address).is_ok() =>
            {
                address
            }
            _ => SocketAddr::new(host, ports.reserve_free_port(host)?),
        });
        Ok(())
    }
}

fn convert_path(path: &Path) -> Result<String> {
    Ok(path.to_str().with_context(|| format!("path {path:?} is not valid UTF-8"))?.to_owned())
}
