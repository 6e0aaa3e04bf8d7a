//! A cluster whose groups replicate a list of numbers, and the record of what it acknowledged.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use pagefork_platform::IoMode;
use pagefork_replication::{Group, ReplicationConfig, ReplicationHost, StateMachine};
use pagefork_rpc::Router;
use pagefork_simulated_platform::{DiskOperation, Host, Simulation, run_simulation};
use pagefork_types::{Result, Timestamp};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{self, Instant},
};

pub const DATA_DIRECTORY: &str = "/data";
pub const SEGMENT_BYTES: u64 = 64 * 1024;
pub const FILE_PREFIXES: [&str; 4] = ["wal-", "snapshot-", "group-", "disk"];
const WAIT_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct NumberList {
    pub numbers: Mutex<Vec<u64>>,
    pub latest_time: Mutex<Timestamp>,
    pub restored_lengths: Mutex<Vec<usize>>,
}

impl StateMachine for NumberList {
    /// A number and padding.
    type Command = (u64, Bytes);
    /// The number's index.
    type Output = usize;
    type Snapshot = Vec<u64>;
    const FORMAT_VERSION: u32 = 1;

    fn get_command_size((_, padding): &Self::Command) -> usize {
        8 + padding.len()
    }

    fn apply_commands(&self, time: Timestamp, commands: Vec<Self::Command>) -> Vec<usize> {
        let (mut latest_time, mut numbers) = (self.latest_time.lock(), self.numbers.lock());
        *latest_time = time.max(*latest_time);
        let start = numbers.len();
        numbers.extend(commands.iter().map(|(number, _)| number));
        (start..numbers.len()).collect()
    }

    fn handle_forced_recovery(&self, time: Timestamp) {
        self.apply_commands(time, Vec::new());
    }

    fn capture_snapshot(&self) -> Vec<u64> {
        self.numbers.lock().clone()
    }

    fn restore_snapshot(&self, numbers: Vec<u64>) {
        self.restored_lengths.lock().push(numbers.len());
        *self.numbers.lock() = numbers;
    }
}

pub struct Node {
    pub host: Host,
    pub config: ReplicationConfig,
    /// Tests use group 0. Group 1 shares the WAL, and is idle unless a test says otherwise.
    pub groups: Vec<(Group<NumberList>, Arc<NumberList>)>,
    /// Selects the high-water mark directory.
    pub boot_count: u32,
    /// Makes every read fail once the next process has recovered its WAL.
    pub has_read_errors: bool,
    /// Replaces the cluster's member list on this node.
    own_members: Option<watch::Sender<Vec<String>>>,
}

pub struct Cluster {
    pub simulation: Simulation,
    pub nodes: Vec<Node>,
    members: watch::Sender<Vec<String>>,
    pub group_count: u32,
    /// If present, no other member list may found a group. The same holds for a log node: a cluster map
    /// that moves a partition with tenants also marks it as founded.
    pub founding_members: Option<Vec<String>>,
    last_number: u64,
    /// Pairs of index and number.
    pub acknowledged: Vec<(usize, u64)>,
}

pub type DirectoryCopy = Vec<(PathBuf, Vec<u8>)>;

/// Runs `test` once per seed on `node_count` stopped nodes, of which `member_count` are members.
/// Set `FIRST_SEED` to replay a seed of a longer run.
pub fn run_seeds(
    seed_count: u64,
    (node_count, member_count): (usize, usize),
    test: impl AsyncFn(&mut Cluster, u64),
) {
    let filter = tracing_subscriber::EnvFilter::builder()
        .parse_lossy(std::env::var("RUST_LOG").unwrap_or("off".into()));
    let _ = tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init();
    let first_seed = std::env::var("FIRST_SEED").map_or(0, |text| text.parse().unwrap());
    for seed in first_seed..first_seed + seed_count {
        println!("seed={seed}");
        run_simulation(seed, async |simulation| {
            let create_node = |index| {
                let mut config = ReplicationConfig::new(format!("host{index}:1"), DATA_DIRECTORY);
                config.wal_segment_bytes = SEGMENT_BYTES;
                config.min_wal_retention_bytes = 4 * SEGMENT_BYTES;
                config.entry_cache_bytes = 4096;
                let host = simulation.add_host(&format!("host{index}"));
                Node {
                    host,
                    config,
                    groups: Vec::new(),
                    boot_count: 0,
                    has_read_errors: false,
                    own_members: None,
                }
            };
            let nodes = (0..node_count).map(create_node).collect();
            let members = watch::Sender::default();
            let mut cluster = Cluster {
                simulation,
                nodes,
                members,
                group_count: 2,
                founding_members: None,
                last_number: 0,
                acknowledged: Vec::new(),
            };
            cluster.set_members(&Vec::from_iter(0..member_count));
            test(&mut cluster, seed).await;
        });
    }
}

impl Node {
    pub fn get_group(&self) -> &Group<NumberList> {
        &self.groups[0].0
    }

    pub fn get_list(&self) -> &NumberList {
        &self.groups[0].1
    }

    pub fn is_leader(&self) -> bool {
        self.host.is_running()
            && !self.host.is_paused()
            && self.get_group().check_leadership().is_ok()
    }

    pub async fn confirm_leadership(&self) -> Result<()> {
        let group = self.get_group().clone();
        self.host.run_task(async move { group.confirm_leadership().await }).await
    }

    /// The next process sees an empty high-water mark directory.
    pub fn lose_power(&mut self) {
        self.host.get_disk().lose_power();
        self.boot_count += 1;
    }

    /// Returns the files of the data directory whose names start with `prefix`, sorted.
    pub fn list_files(&self, prefix: &str) -> Vec<PathBuf> {
        let prefix = format!("{DATA_DIRECTORY}/{prefix}");
        let paths = self.host.get_disk().list_files().into_iter().map(|(path, _)| path);
        paths.filter(|path| path.to_string_lossy().starts_with(&prefix)).collect()
    }

    /// Flips a bit if `damage_kind` is 0, removes the file if it is 1, and otherwise truncates it.
    pub fn damage_file(&self, path: &Path, damage_kind: u64) {
        let file_system = self.host.get_disk().get_file_system();
        match damage_kind {
            0 => assert!(self.host.get_disk().flip_random_bit(path)),
            1 => file_system.remove_file(path).unwrap(),
            _ => {
                let file = file_system.open_file(path, IoMode::Buffered).unwrap();
                file.set_length(file.get_length().unwrap() / 2).unwrap();
            }
        }
    }

    pub fn copy_directory(&self) -> DirectoryCopy {
        let file_system = self.host.get_disk().get_file_system();
        let read_file = |path: PathBuf| {
            let file = file_system.open_file(&path, IoMode::Buffered).unwrap();
            let mut bytes = vec![0; file.get_length().unwrap() as usize];
            file.read_exact_at(&mut bytes, 0).unwrap();
            (path, bytes)
        };
        self.list_files("").into_iter().map(read_file).collect()
    }

    /// Kills the process, and replaces the content of its data directory.
    pub fn restore_directory(&self, copy: &DirectoryCopy) {
        self.host.crash_process();
        let file_system = self.host.get_disk().get_file_system();
        self.list_files("").iter().for_each(|path| file_system.remove_file(path).unwrap());
        for (path, bytes) in copy {
            let file = file_system.create_file(path, IoMode::Buffered).unwrap();
            file.write_all_at(bytes, 0).unwrap();
            file.sync_data().unwrap();
        }
        file_system.sync_directory(Path::new(DATA_DIRECTORY)).unwrap();
    }

    pub fn wipe_directory(&self) {
        self.restore_directory(&Vec::new());
    }
}

impl Cluster {
    pub fn get_addresses(&self, node_indexes: &[usize]) -> Vec<String> {
        node_indexes.iter().map(|index| self.nodes[*index].config.address.clone()).collect()
    }

    pub fn set_members(&self, node_indexes: &[usize]) {
        self.members.send_replace(self.get_addresses(node_indexes));
    }

    /// Gives a node a member list of its own. The first call takes effect at the node's next start.
    pub fn set_own_members(&mut self, index: usize, node_indexes: &[usize]) {
        let addresses = self.get_addresses(node_indexes);
        self.nodes[index].own_members.get_or_insert_default().send_replace(addresses);
    }

    pub async fn start_node(&mut self, index: usize) {
        self.nodes[index].groups = self.start_process(index).await.unwrap();
    }

    /// Starts a node's process with state machines of type `S`, and returns its groups.
    pub async fn start_process<S: StateMachine + Default>(
        &self,
        index: usize,
    ) -> Result<Vec<(Group<S>, Arc<S>)>> {
        let (node, group_count) = (&self.nodes[index], self.group_count);
        let environment = node.host.start_process();
        let members = node.own_members.as_ref().unwrap_or(&self.members).subscribe();
        let mut config = node.config.clone();
        config.high_water_mark_directory = format!("/run/boot-{}", node.boot_count).into();
        let (founding_members, current_members) = (self.founding_members.clone(), members.clone());
        let failing_host = node.has_read_errors.then(|| node.host.clone());
        let start = async move {
            let listener = environment.network.listen(&config.address).await.unwrap();
            let mut router = Router::default();
            let host = ReplicationHost::open(environment, config, &mut router).await?;
            if let Some(host) = failing_host {
                host.get_disk().set_error_probability(DiskOperation::Read, 1.0);
            }
            host.set_founding_check(move |_| match &founding_members {
                Some(list) if *list != *current_members.borrow() => {
                    Err("the group exists".to_owned())
                }
                _ => Ok(()),
            });
            tokio::spawn(router.serve(listener));
            let mut groups = Vec::new();
            for group_id in 0..group_count {
                let list = Arc::<S>::default();
                let group = host.open_group(group_id, list.clone(), members.clone()).await.unwrap();
                groups.push((group, list));
            }
            Ok(groups)
        };
        node.host.run_task(start).await
    }

    pub async fn start_stopped_nodes(&mut self) {
        for index in 0..self.nodes.len() {
            if !self.nodes[index].host.is_running() {
                self.start_node(index).await;
            }
        }
    }

    /// Starts every node, and commits `commit_count` numbers on all members.
    pub async fn start_with_commits(&mut self, commit_count: usize) {
        self.start_stopped_nodes().await;
        self.wait_for_convergence().await;
        self.commit_numbers(commit_count).await;
        self.wait_for_convergence().await;
    }

    /// Restarts a node so that it reports its status, but can neither campaign nor vote.
    pub async fn restart_with_failing_disk(&mut self, index: usize) {
        self.start_node(index).await;
        let has_loaded =
            |cluster: &Self| !cluster.nodes[index].get_list().restored_lengths.lock().is_empty();
        self.wait_until("loading", has_loaded).await;
        self.nodes[index].host.get_disk().set_error_probability(DiskOperation::Sync, 1.0);
    }

    pub fn isolate_node(&self, index: usize) {
        let mut hosts: Vec<_> = self.nodes.iter().map(|node| node.host.clone()).collect();
        let host = hosts.remove(index);
        self.simulation.partition_network(&[host], &hosts);
    }

    /// Proposes a new number, and records an acknowledgement.
    pub async fn propose_at(&mut self, index: usize) -> Result<()> {
        self.last_number += 1;
        let (node, number) = (&self.nodes[index], self.last_number);
        let proposal = node.get_group().propose((number, vec![7; 1000].into()));
        let result = time::timeout(WAIT_TIMEOUT, proposal).await.expect("a proposal must resolve");
        self.acknowledged.push((result?, number));
        Ok(())
    }

    pub async fn commit_numbers(&mut self, count: usize) {
        let (expected_count, deadline) =
            (self.acknowledged.len() + count, Instant::now() + WAIT_TIMEOUT);
        while self.acknowledged.len() < expected_count {
            assert!(Instant::now() < deadline, "no {count} commits within {WAIT_TIMEOUT:?}");
            let leader_index = self.nodes.iter().rposition(Node::is_leader);
            if leader_index.is_none()
                || self.propose_at(leader_index.unwrap_or_default()).await.is_err()
            {
                time::sleep(Duration::from_millis(5)).await;
            }
        }
    }

    pub async fn wait_until(&self, description: &str, condition: impl Fn(&Self) -> bool) {
        let deadline = Instant::now() + WAIT_TIMEOUT;
        while !condition(self) {
            assert!(Instant::now() < deadline, "timeout after {WAIT_TIMEOUT:?}: {description}");
            time::sleep(Duration::from_millis(5)).await;
        }
    }

    /// Waits until the preferred member leads every group, and every member is a voter with the
    /// leader's state. Then checks that state.
    pub async fn wait_for_convergence(&self) {
        let members = self.members.borrow().clone();
        let find_node =
            |address: &String| self.nodes.iter().find(|node| node.config.address == *address);
        let nodes: Vec<_> = members.iter().filter_map(find_node).collect();
        let mut voters = members.clone();
        voters.sort();
        let has_converged = |group_index: usize| {
            let (leader, leader_list) = &nodes[0].groups[group_index];
            leader.check_leadership().is_ok()
                && nodes.iter().map(|node| &node.groups[group_index]).all(|(group, list)| {
                    group.list_voters() == voters
                        && list.capture_snapshot() == leader_list.capture_snapshot()
                })
        };
        self.wait_until("convergence", |_| (0..self.group_count as usize).all(has_converged)).await;
        self.check_list(nodes[0]);
    }

    /// Asserts that `node` has every acknowledged number at its index, and no number twice.
    pub fn check_list(&self, node: &Node) {
        let mut numbers = node.get_list().capture_snapshot();
        for (index, number) in &self.acknowledged {
            assert_eq!(numbers.get(*index), Some(number), "acknowledged at index {index}");
        }
        numbers.sort_unstable();
        assert!(numbers.is_sorted_by(|left, right| left < right), "a number was applied twice");
    }

    /// Asserts that none of `node_indexes` becomes leader within ten seconds of virtual time.
    pub async fn assert_no_leader(&self, node_indexes: &[usize]) {
        for _ in 0..200 {
            time::sleep(Duration::from_millis(50)).await;
            for index in node_indexes {
                assert!(!self.nodes[*index].is_leader(), "node {index} is leader");
            }
        }
    }
}
