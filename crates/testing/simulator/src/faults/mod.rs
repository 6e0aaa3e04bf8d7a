//! Injects overlapping random faults, and restarts the processes that exit.
//!
//! Any number of hosts may crash, lose power, pause, be cut off or see disk errors at once. Faults that
//! destroy synced data or falsify a clock reach only a fixed minority of each role, which is the bound
//! that the guarantees state.

mod sequences;

use std::{cell::RefCell, slice, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use pagefork_protocol::cluster::NodeRole;
use pagefork_simulated_platform::{CpuCosts, DiskOperation, Host, SeededRandom};
use pagefork_types::Timestamp;
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, IteratorRandom},
};
use tokio::time::{sleep, timeout};

use crate::{
    cluster::Node, fault_kinds::Fault, model::Interval, scenario::choose_value, workload::Workload,
};

const SERVER_ROLES: [NodeRole; 3] = [NodeRole::Controller, NodeRole::Log, NodeRole::Storage];
const RESTART_INTERVAL: Duration = Duration::from_millis(300);
const MAX_WRITE_WAIT: Duration = Duration::from_secs(1);
const LONGER_THAN_CLIENT_TIMEOUT: Duration = Duration::from_secs(13);
const DEFAULT_MAX_DELAY: Duration = Duration::from_millis(2);
const SLOW_CPU_COSTS: CpuCosts =
    CpuCosts { message: Duration::from_micros(200), handshake: Duration::from_millis(10) };
const SECOND_MICROS: i64 = 1_000_000;
const YEAR_MICROS: i64 = 365 * 24 * 3600 * SECOND_MICROS;

fn restore_cpu(host: &Host) {
    host.end_cpu_throttling();
    host.set_cpu_costs(CpuCosts::default());
}

pub struct FaultInjector<'a> {
    workload: &'a Workload,
    pub nodes: &'a [Node],
    /// The only nodes that may lose synced data or have a wrong clock.
    unreliable_nodes: Vec<&'a Node>,
    /// The names of the hosts that a fault keeps down, once for each such fault.
    stopped_hosts: RefCell<Vec<&'a str>>,
}

impl<'a> FaultInjector<'a> {
    pub fn new(workload: &'a Workload, nodes: &'a [Node], random: &mut SeededRandom) -> Self {
        let mut unreliable_nodes = Vec::new();
        for role in SERVER_ROLES {
            let count =
                if role == NodeRole::Log { workload.scenario.log_replica_count / 2 } else { 1 };
            let candidates = nodes.iter().filter(|node| node.role == role);
            unreliable_nodes.extend(candidates.sample(random, count as usize));
        }
        Self { workload, nodes, unreliable_nodes, stopped_hosts: RefCell::default() }
    }

    /// Acts as the service manager of every host. Never returns.
    pub async fn restart_exited_processes(&self) {
        loop {
            for node in self.list_servers().filter(|node| !node.host.is_running()) {
                if !self.stopped_hosts.borrow().contains(&node.host.get_name()) {
                    tracing::info!(host = node.host.get_name(), "starting a process");
                    node.start_server();
                }
            }
            sleep(RESTART_INTERVAL).await;
        }
    }

    /// Injects faults until `end_time`, and then ends all of them at once.
    pub async fn inject_faults(&self, end_time: Timestamp, random: &mut SeededRandom) {
        let Workload { scenario, simulation, .. } = self.workload;
        let mut active_faults = FuturesUnordered::new();
        while simulation.get_time() < end_time {
            let (fault, _) = *(scenario.fault_weights)
                .choose_weighted(random, |(_, weight)| *weight)
                .expect("a weight is positive");
            active_faults.push(self.inject_fault(fault, SeededRandom::from_rng(random)));
            let gap = random.random_range(Duration::ZERO..scenario.max_fault_gap);
            let gap = sleep(gap.min(end_time.get_duration_since(simulation.get_time())));
            active_faults
                .by_ref()
                .chain(futures_util::stream::pending())
                .take_until(gap)
                .count()
                .await;
        }
        drop(active_faults);
        self.end_faults();
    }

    /// Makes one node of each role fail until [`Self::end_faults`]. No request may fail.
    pub fn fail_one_node_per_role(&self, random: &mut SeededRandom) {
        let hosts: Vec<_> = self.nodes.iter().map(|node| node.host.clone()).collect();
        for role in SERVER_ROLES {
            let node = self.choose_role_node(role, random);
            let host = &node.host;
            let fault = choose_value(
                &[Fault::Crash, Fault::Pause, Fault::Isolation, Fault::LinkCut, Fault::ClockJump],
                random,
            );
            tracing::info!(?fault, host = host.get_name(), "injecting a lasting fault");
            match fault {
                Fault::Crash => {
                    host.crash_process();
                    self.stopped_hosts.borrow_mut().push(host.get_name());
                }
                Fault::Pause => host.pause_process(),
                Fault::ClockJump => self.move_clock(node, random),
                Fault::LinkCut => self.cut_link_to_client(host, random),
                _ => self.workload.simulation.partition_network(slice::from_ref(host), &hosts),
            }
        }
    }

    pub fn end_faults(&self) {
        let simulation = &self.workload.simulation;
        tracing::info!("ending all faults");
        self.stopped_hosts.borrow_mut().clear();
        simulation.heal_network();
        simulation.set_network_delay(Duration::ZERO..=DEFAULT_MAX_DELAY);
        for Node { host, .. } in self.nodes {
            simulation.restore_link(host);
            restore_cpu(host);
            host.resume_process();
            host.set_clock_offset(0);
            host.set_job_delay(Duration::ZERO..=DEFAULT_MAX_DELAY);
            host.get_disk().clear_faults();
        }
    }

    pub fn list_servers(&self) -> impl Iterator<Item = &'a Node> + use<'a> {
        self.nodes.iter().filter(|node| node.role != NodeRole::Query)
    }

    fn choose_node(&self, fault: Fault, random: &mut SeededRandom) -> &'a Node {
        use Fault::*;
        let node = match fault {
            ClockJump | Wipe | Rollback | BitFlip => self.unreliable_nodes.choose(random).copied(),
            Pause | Isolation | OneWayPartition | ConnectionReset | SlowLink | PacketLoss
            | SlowCpu => self.nodes.choose(random),
            _ => self.list_servers().choose(random),
        };
        node.expect("every role has a node")
    }

    /// Keeps the node from restarting until `condition` completes.
    pub async fn stop_node<T>(&self, node: &'a Node, condition: impl Future<Output = T>) -> T {
        let name = node.host.get_name();
        node.host.crash_process();
        self.stopped_hosts.borrow_mut().push(name);
        let output = condition.await;
        let mut stopped_hosts = self.stopped_hosts.borrow_mut();
        let index = stopped_hosts.iter().position(|stopped| *stopped == name);
        stopped_hosts.remove(index.expect("the name was added"));
        output
    }

    /// The caller corrects the clock within `duration`.
    fn move_clock(&self, node: &Node, random: &mut SeededRandom) {
        let magnitude = choose_value(&[2 * SECOND_MICROS, 60 * SECOND_MICROS, YEAR_MICROS], random);
        let offset_micros = magnitude * choose_value(&[-1, 1], random);
        tracing::info!(offset_micros, host = node.host.get_name());
        node.host.set_clock_offset(offset_micros);
    }

    fn cut_link_to_client(&self, host: &Host, random: &mut SeededRandom) {
        let client = &self.choose_role_node(NodeRole::Query, random).host;
        tracing::info!(client = client.get_name(), host = host.get_name());
        self.workload.simulation.partition_network(slice::from_ref(host), slice::from_ref(client));
    }

    fn get_interval_from_now(&self, duration: Duration) -> Interval {
        let start = self.workload.simulation.get_time();
        Interval { start, end: start + duration }
    }

    pub fn choose_role_node(&self, role: NodeRole, random: &mut SeededRandom) -> &'a Node {
        let node = self.nodes.iter().filter(|node| node.role == role).choose(random);
        node.expect("every role has a node")
    }

    async fn inject_fault(&self, fault: Fault, mut random: SeededRandom) {
        let (simulation, random) = (&self.workload.simulation, &mut random);
        let node = self.choose_node(fault, random);
        let (host, disk) = (&node.host, node.host.get_disk());
        // A write is in progress for so little of the time that few faults would meet one by chance.
        if random.random_bool(0.7) {
            let _ = timeout(MAX_WRITE_WAIT, self.workload.write_started.notified()).await;
            sleep(Duration::from_millis(random.random_range(0..10))).await;
        }
        let max_millis = choose_value(&[300, 2000, 6000, 20_000], random);
        let duration = Duration::from_millis(random.random_range(0..max_millis));
        tracing::info!(?fault, host = host.get_name(), ?duration, "injecting a fault");
        self.workload.count_event("faults");
        if fault.may_disconnect_client(node.role) {
            self.workload.faults.add_client_fault(self.get_interval_from_now(duration));
        }
        let other_hosts = self.nodes.iter().map(|other| &other.host);
        let other_hosts = other_hosts.filter(|other| other.get_name() != host.get_name());
        match fault {
            Fault::Crash => self.stop_node(node, sleep(duration)).await,
            Fault::PowerLoss => {
                disk.lose_power();
                self.stop_node(node, sleep(duration)).await
            }
            Fault::PowerLossDuringWrite => {
                disk.schedule_crash(random.random_range(0..12));
                while host.is_running() {
                    sleep(Duration::from_millis(5)).await;
                }
                disk.lose_power();
            }
            Fault::LogQuorumLoss => {
                let log_nodes = self.nodes.iter().filter(|node| node.role == NodeRole::Log);
                let count = self.workload.scenario.log_replica_count as usize / 2 + 1;
                let outages = log_nodes.sample(random, count).into_iter().map(|node| {
                    let duration = duration + LONGER_THAN_CLIENT_TIMEOUT;
                    self.stop_node(node, sleep(duration.mul_f64(random.random_range(0.8..1.0))))
                });
                futures_util::future::join_all(outages).await;
            }
            Fault::RolePowerLoss | Fault::ClusterPowerLoss => {
                let is_affected =
                    |other: &&Node| fault == Fault::ClusterPowerLoss || other.role == node.role;
                let outages = self.list_servers().filter(is_affected).map(|node| {
                    node.host.get_disk().lose_power();
                    self.stop_node(node, sleep(duration.mul_f64(random.random_range(0.1..0.5))))
                });
                futures_util::future::join_all(outages).await;
            }
            Fault::Pause => {
                host.pause_process();
                sleep(duration).await;
                host.resume_process();
            }
            Fault::Isolation | Fault::Partition | Fault::OneWayPartition => {
                let (mut side, mut other_side): (Vec<Host>, Vec<Host>) = other_hosts
                    .cloned()
                    .partition(|_| fault == Fault::Partition && random.random_bool(0.4));
                side.push(host.clone());
                if fault == Fault::OneWayPartition {
                    other_side.retain(|_| random.random_bool(0.7));
                    let is_outgoing = random.random_bool(0.5);
                    for other in &other_side {
                        let (source, destination) =
                            if is_outgoing { (host, other) } else { (other, host) };
                        simulation.block_link(source, destination);
                    }
                } else {
                    simulation.partition_network(&side, &other_side);
                }
                sleep(duration).await;
                tracing::info!("healing the network");
                simulation.heal_network();
            }
            Fault::LinkCut => {
                self.cut_link_to_client(host, random);
                sleep(duration).await;
                simulation.heal_network();
            }
            Fault::ConnectionReset => {
                for _ in 0..random.random_range(1..20) {
                    simulation.reset_connections(host);
                    sleep(Duration::from_millis(random.random_range(0..100))).await;
                }
            }
            Fault::SlowNetwork => {
                let max_delay = Duration::from_millis(choose_value(&[20, 100, 400], random));
                simulation.set_network_delay(Duration::ZERO..=max_delay);
                sleep(duration).await;
                simulation.set_network_delay(Duration::ZERO..=DEFAULT_MAX_DELAY);
            }
            Fault::SlowLink => {
                simulation
                    .slow_link(host, Duration::from_millis(choose_value(&[30, 100, 160], random)));
                sleep(duration).await;
                simulation.restore_link(host);
            }
            Fault::PacketLoss => {
                simulation.drop_packets(host, choose_value(&[0.03, 0.1, 0.25], random));
                sleep(duration).await;
                simulation.restore_link(host);
            }
            Fault::SlowCpu => {
                let period = Duration::from_millis(choose_value(&[100, 300, 700], random));
                host.throttle_cpu(period.mul_f64(random.random_range(0.1..0.5)), period);
                host.set_cpu_costs(SLOW_CPU_COSTS);
                sleep(duration).await;
                restore_cpu(host);
            }
            Fault::SlowDisk => {
                let max_delay = Duration::from_millis(choose_value(&[20, 200, 2000], random));
                host.set_job_delay(Duration::ZERO..=max_delay);
                sleep(duration).await;
                host.set_job_delay(Duration::ZERO..=DEFAULT_MAX_DELAY);
            }
            Fault::DiskErrors => {
                use DiskOperation::*;
                let operation = choose_value(&[Read, Write, Sync], random);
                tracing::info!(?operation, host = host.get_name());
                disk.set_error_probability(operation, choose_value(&[0.02, 0.2, 1.0], random));
                sleep(duration).await;
                disk.set_error_probability(operation, 0.0);
            }
            Fault::FullDisk => {
                self.workload.faults.add_full_disk(self.get_interval_from_now(duration));
                disk.set_capacity(
                    disk.get_used_bytes().saturating_sub(random.random_range(0..50_000)),
                );
                sleep(duration).await;
                disk.clear_faults();
            }
            Fault::ClockJump => {
                self.move_clock(node, random);
                sleep(duration).await;
                host.set_clock_offset(0);
            }
            Fault::Wipe => {
                disk.wipe_content();
                self.stop_node(node, sleep(duration)).await
            }
            Fault::Rollback => {
                let copy = disk.create_copy();
                sleep(duration).await;
                tracing::info!(host = host.get_name(), "rolling back the disk");
                disk.restore_copy(&copy);
                // A reboot also removes the evidence that a node keeps outside its disk.
                if random.random_bool(0.5) {
                    disk.lose_power();
                }
            }
            Fault::LostAcknowledgements => self.lose_acknowledged_entries(random).await,
            Fault::StaleLeader => self.isolate_stale_leader(random).await,
            Fault::BitFlip => {
                let mut files = disk.list_files();
                files.retain(|(path, _)| {
                    let name = path.file_name().expect("a file has a name").to_string_lossy();
                    !(self.workload.scenario.intact_file_prefixes.iter())
                        .any(|prefix| name.starts_with(prefix))
                });
                for (path, _) in files.sample(random, 2) {
                    let is_flipped = disk.flip_random_bit(path);
                    tracing::info!(?path, is_flipped, host = host.get_name());
                }
                if random.random_bool(0.5) {
                    host.crash_process();
                }
            }
        }
    }
}
