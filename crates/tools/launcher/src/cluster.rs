use std::{fmt, fs, io, path::Path, pin::pin, process::ExitStatus, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, stream::FuturesUnordered};
use pagefork_membership::Cluster;
use pagefork_node::{check_cluster_readiness, get_cached_map, get_role_name};
use pagefork_platform::{FileSystem, OsFileSystem};
use pagefork_protocol::cluster::{ClusterMap, NodeRole, RemoveNode};
use pagefork_rpc::RpcClient;
use parking_lot::Mutex;
use rustix::process::Signal;
use tokio::{
    sync::watch,
    time::{self, Instant},
};

use crate::{
    ClusterDescription, Credentials, DirectoryLock, LocalClusterConfig, NodeDescription,
    ResourceUsage, create_node_network, ports::PortReservations, process::ChildProcess,
    topology::Topology,
};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const REPORTED_LOG_LINE_COUNT: usize = 10;

/// A running cluster. Dropping it kills every node.
///
/// A method that takes a `node_id` panics unless it is the `id` of a node of this cluster.
pub struct LocalCluster {
    state: Mutex<ClusterState>,
    config: LocalClusterConfig,
    credentials: Credentials,
    rpc: RpcClient,
    _lock: DirectoryLock,
}

struct ClusterState {
    description: ClusterDescription,
    /// In the order of `description.nodes`. `None` after the node was killed or its exit was reported.
    processes: Vec<Option<ChildProcess>>,
    topology: Topology,
    ports: PortReservations,
}

/// A node whose process ended although the launcher did not kill it.
#[derive(Debug)]
pub struct NodeExit {
    pub node: NodeDescription,
    pub status: Option<ExitStatus>,
}

impl fmt::Display for NodeExit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let NodeDescription { role, pid, address, .. } = &self.node;
        write!(formatter, "{} node at {address} (pid {pid}) exited", get_role_name(*role))?;
        self.status.map_or(Ok(()), |status| write!(formatter, " with {status}"))
    }
}

impl LocalCluster {
    /// Creates or reopens the cluster in `config.data_directory`, waits until it serves, and then
    /// writes `cluster.json`.
    pub async fn start(mut config: LocalClusterConfig) -> Result<Self> {
        config.binary_path = std::path::absolute(&config.binary_path)?;
        config.data_directory = std::path::absolute(&config.data_directory)?;
        let lock = DirectoryLock::lock_directory(&config.data_directory).await?;
        remove_description(&config.data_directory)?;
        let mut ports = PortReservations::default();
        let topology = Topology::open(&config, &mut ports).await?;
        let credentials = Credentials::open_or_create(&config.data_directory)?;
        OsFileSystem.create_directory(&config.data_directory.join("logs"))?;

        let query_urls = topology.list_query_urls(&config);
        let description = ClusterDescription {
            url: query_urls[0].clone(),
            query_urls,
            // `wait_until_serving` sets it before it writes the file.
            admin_token: String::new(),
            nodes: topology.describe_nodes(&config)?,
        };
        let processes = description.nodes.iter().map(|_| None).collect();
        let mut state = ClusterState { description, processes, topology, ports };
        (0..state.processes.len()).try_for_each(|index| state.spawn_node(index))?;
        let network = create_node_network(&credentials.join_secret_path, &credentials.join_secret)?;
        let rpc = RpcClient::new(network);
        let state = Mutex::new(state);
        let cluster = Self { state, config, credentials, rpc, _lock: lock };
        cluster.remove_former_query_nodes().await?;
        cluster.wait_until_serving().await?;
        Ok(cluster)
    }

    async fn remove_former_query_nodes(&self) -> Result<()> {
        let addresses = self.state.lock().topology.list_former_query_addresses();
        if addresses.is_empty() {
            return Ok(());
        }
        let map = self.wait_for_common_map().await?;
        let cluster = Cluster::new(self.rpc.clone(), Vec::new(), watch::channel(map.clone()).1);
        for address in addresses {
            if let Some(node) = map.find_node(&address) {
                let request = RemoveNode { node_id: node.id };
                self.poll_until_success(|| cluster.submit_to_controller(&request)).await?;
            }
        }
        self.state.lock().topology.clear_former_query_addresses(&self.config)
    }

    async fn wait_for_common_map(&self) -> Result<Arc<ClusterMap>> {
        let addresses: Vec<_> =
            self.get_description().nodes.into_iter().map(|node| node.address).collect();
        self.poll_until_success(|| check_cluster_readiness(&self.rpc, &addresses)).await
    }

    pub fn get_description(&self) -> ClusterDescription {
        self.state.lock().description.clone()
    }

    pub fn get_data_directory(&self) -> &Path {
        &self.config.data_directory
    }

    pub fn get_credentials(&self) -> &Credentials {
        &self.credentials
    }

    /// Returns a client that the nodes accept as a peer.
    pub fn get_rpc_client(&self) -> &RpcClient {
        &self.rpc
    }

    pub fn list_node_ids(&self, role: NodeRole) -> Vec<u32> {
        self.state.lock().description.list_nodes(role).map(|node| node.id).collect()
    }

    pub fn get_node(&self, node_id: u32) -> NodeDescription {
        let state = self.state.lock();
        state.description.nodes[state.get_node_index(node_id)].clone()
    }

    /// Sends SIGKILL and waits until the process has ended. Does nothing if the node is down.
    pub async fn kill_node(&self, node_id: u32) {
        self.kill_nodes(&[node_id]).await;
    }

    /// Like [`Self::kill_node`], and signals all the nodes before it waits for any.
    pub async fn kill_nodes(&self, node_ids: &[u32]) {
        let processes: Vec<_> = {
            let mut state = self.state.lock();
            let indexes: Vec<_> = node_ids.iter().map(|&id| state.get_node_index(id)).collect();
            indexes.into_iter().filter_map(|index| state.processes[index].take()).collect()
        };
        processes.iter().for_each(|process| process.send_signal(Signal::KILL));
        for process in processes {
            process.wait_for_exit().await;
        }
    }

    /// Sends SIGTERM and waits until the process has ended.
    pub async fn stop_node(&self, node_id: u32) -> Result<()> {
        let process = {
            let mut state = self.state.lock();
            let index = state.get_node_index(node_id);
            state.processes[index].take().with_context(|| format!("node_id={node_id} is down"))?
        };
        process.send_signal(Signal::TERM);
        process.wait_for_exit().await;
        Ok(())
    }

    /// Starts `count` more log or storage nodes, and returns their IDs once the whole cluster serves.
    pub async fn add_nodes(&self, role: NodeRole, count: usize) -> Result<Vec<u32>> {
        {
            let state = &mut *self.state.lock();
            for node in state.topology.add_nodes(role, count, &self.config, &mut state.ports)? {
                state.description.nodes.push(node);
                state.processes.push(None);
                state.spawn_node(state.processes.len() - 1)?;
            }
        }
        self.wait_until_serving().await?;
        let mut node_ids = self.list_node_ids(role);
        Ok(node_ids.split_off(node_ids.len() - count))
    }

    /// Sends SIGSTOP, and blocks until it has taken effect.
    pub fn pause_node(&self, node_id: u32) -> Result<()> {
        self.access_process(node_id, ChildProcess::pause)
    }

    /// Sends SIGCONT.
    pub fn resume_node(&self, node_id: u32) -> Result<()> {
        self.access_process(node_id, |process| process.send_signal(Signal::CONT))
    }

    /// Returns the status of a node that has exited, unless this cluster has ended it.
    pub fn get_exit_status(&self, node_id: u32) -> Option<ExitStatus> {
        self.access_process(node_id, ChildProcess::get_exit_status).ok().flatten()
    }

    /// Kills the node and empties its data directory.
    pub async fn erase_node(&self, node_id: u32) -> Result<()> {
        self.kill_node(node_id).await;
        let data_directory = self.get_node(node_id).data_dir;
        fs::remove_dir_all(&data_directory)?;
        Ok(OsFileSystem.create_directory(&data_directory)?)
    }

    /// Appends `option` to the node's command. It applies from the node's next start.
    pub fn add_node_option(&self, node_id: u32, option: &str) {
        let mut state = self.state.lock();
        let index = state.get_node_index(node_id);
        state.description.nodes[index].command.push(option.to_owned());
    }

    /// Applies from the node's next start.
    pub fn set_node_binary(&self, node_id: u32, binary_path: &Path) {
        let mut state = self.state.lock();
        let index = state.get_node_index(node_id);
        state.description.nodes[index].command[0] = binary_path.display().to_string();
    }

    /// Starts the node's process, after killing any that runs. Does not wait until it serves.
    pub async fn start_node(&self, node_id: u32) -> Result<()> {
        self.kill_node(node_id).await;
        let mut state = self.state.lock();
        let index = state.get_node_index(node_id);
        state.spawn_node(index)?;
        state.description.write_file(&self.config.data_directory)
    }

    /// Like [`Self::start_node`], and waits until the node answers requests. A node with an empty data
    /// directory needs the controller for that, and may still be copying data afterwards.
    pub async fn restart_node(&self, node_id: u32) -> Result<()> {
        self.start_node(node_id).await?;
        let address = self.get_node(node_id).address;
        self.poll_until_success(|| get_cached_map(&self.rpc, &address)).await.map(drop)
    }

    /// Waits until every node answers with the current cluster map, and every log partition and the
    /// controller have a leader. Fails if a node exits meanwhile.
    pub async fn wait_until_serving(&self) -> Result<()> {
        let map = self.wait_for_common_map().await?;
        let description = &mut self.state.lock().description;
        description.admin_token = self.credentials.refresh_admin_token(&map.token_keys)?;
        for node in &mut description.nodes {
            let member = map.nodes.iter().find(|member| member.descriptor.address == node.address);
            node.id = member.context("a serving node is missing from the cluster map")?.id.0;
        }
        description.write_file(&self.config.data_directory)
    }

    /// Waits until one of the nodes that run at the time of the call exits by itself. Reports each
    /// exit once. Cancel-safe.
    pub async fn wait_for_node_exit(&self) -> NodeExit {
        let mut exits = FuturesUnordered::new();
        for (index, process) in self.state.lock().processes.iter().enumerate() {
            exits.extend(process.as_ref().map(|process| {
                let (pid, exit) = (process.get_pid(), process.wait_for_exit());
                async move { (index, pid, exit.await) }
            }));
        }
        while let Some((index, pid, status)) = exits.next().await {
            let mut state = self.state.lock();
            if state.processes[index].take_if(|process| process.get_pid() == pid).is_some() {
                return NodeExit { node: state.description.nodes[index].clone(), status };
            }
        }
        std::future::pending().await
    }

    /// Fails if the node is down. The counters restart with the process.
    pub fn read_resource_usage(&self, node_id: u32) -> Result<ResourceUsage> {
        ResourceUsage::read_process(self.access_process(node_id, ChildProcess::get_pid)?)
    }

    /// Kills every node, which loses nothing because nodes are crash-only, and keeps the data.
    /// Removes `cluster.json`, whose process IDs are then stale.
    pub async fn stop(self) {
        let node_ids: Vec<_> = self.get_description().nodes.iter().map(|node| node.id).collect();
        self.kill_nodes(&node_ids).await;
        // The next start removes it too, and reports a failure.
        let _ = remove_description(&self.config.data_directory);
    }

    fn access_process<T>(&self, node_id: u32, access: impl Fn(&ChildProcess) -> T) -> Result<T> {
        let state = self.state.lock();
        let process = state.processes[state.get_node_index(node_id)].as_ref();
        process.map(access).with_context(|| format!("node_id={node_id} is down"))
    }

    async fn poll_until_success<T, E: fmt::Display, F: Future<Output = Result<T, E>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        let timeout = self.config.startup_timeout;
        let deadline = Instant::now() + timeout;
        let mut node_exit = pin!(self.wait_for_node_exit());
        loop {
            let error = tokio::select! {
                result = attempt() => match result {
                    Ok(value) => return Ok(value),
                    Err(error) => error.to_string(),
                },
                exit = &mut node_exit => {
                    let log_tail = exit.node.read_log_tail(REPORTED_LOG_LINE_COUNT);
                    bail!("{exit}; {} ends with:\n{log_tail}", exit.node.log_file.display())
                }
            };
            if Instant::now() >= deadline {
                let log_directory = self.config.data_directory.join("logs");
                bail!("not serving after {timeout:?}: {error}; see {}", log_directory.display());
            }
            time::sleep(POLL_INTERVAL).await;
        }
    }
}

impl ClusterState {
    fn get_node_index(&self, node_id: u32) -> usize {
        let index = self.description.nodes.iter().position(|node| node.id == node_id);
        index.unwrap_or_else(|| panic!("node_id={node_id} is not in the cluster"))
    }

    fn spawn_node(&mut self, index: usize) -> Result<()> {
        let node = &mut self.description.nodes[index];
        let process = ChildProcess::spawn_process(&node.command, &node.log_file)?;
        node.pid = process.get_pid();
        self.processes[index] = Some(process);
        Ok(())
    }
}

/// Programs wait for `cluster.json` to appear, so the file of an earlier run must not remain.
fn remove_description(data_directory: &Path) -> Result<()> {
    let path = ClusterDescription::get_path(data_directory);
    match fs::remove_file(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot remove {}", path.display())),
    }
}
