//! Controllers whose CPU is a small multiple of what a healthy leader needs.

use std::{collections::BTreeMap, time::Duration};

use pagefork_protocol::{
    cluster::{NodeRole, NodeState},
    directory::ListTenants,
};
use pagefork_simulated_platform::{CpuCosts, Simulation, run_simulation};
use tokio::time::{self, Instant};

use crate::{
    Trial,
    cluster::{Node, create_nodes},
};

const NODE_COUNT: usize = 200;
/// `NODE_COUNT` nodes then cost about as much as 1,000 do on one real core. Raft has no thread of its own here.
const CPU_COSTS: CpuCosts =
    CpuCosts { message: Duration::from_micros(600), handshake: Duration::from_millis(5) };
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);
const STABLE_DURATION: Duration = Duration::from_secs(10);
const MAX_RESPONSE_TIME: Duration = Duration::from_secs(1);
/// A node connects to each controller, and repeats the attempts that time out.
const MAX_HANDSHAKES_PER_NODE: u64 = 10;

impl Trial {
    fn list_controllers(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.config.descriptor.role == NodeRole::Controller)
    }

    fn count_controller_handshakes(&self) -> u64 {
        self.list_controllers().map(|node| node.host.count_handshakes()).sum()
    }

    /// The leader has written most.
    fn find_leading_controller(&self) -> &Node {
        self.list_controllers().max_by_key(|node| node.traffic.lock().write_count).unwrap()
    }

    /// Waits until the controller has answered promptly, and found every running node healthy, for `STABLE_DURATION`.
    async fn check_recovery(&self, phase: &str, initial_handshake_count: u64) {
        let (node, cluster) = self.get_observer();
        let running_count = self.nodes.iter().filter(|node| node.host.is_running()).count();
        let (start_time, mut failure_time) = (Instant::now(), Instant::now());
        while failure_time.elapsed() < STABLE_DURATION {
            let map = cluster.get_map();
            let healthy_count =
                map.nodes.iter().filter(|it| it.state == NodeState::Healthy).count();
            let cluster = cluster.clone();
            let result = node.host.run_task(async move {
                let request = ListTenants { deleted: false, after: None, limit: 1 };
                time::timeout(MAX_RESPONSE_TIME, cluster.query_controller(&request)).await
            });
            if !matches!(result.await, Ok(Ok(_))) || healthy_count < running_count {
                failure_time = Instant::now();
                assert!(
                    start_time.elapsed() < RECOVERY_TIMEOUT,
                    "{phase}: healthy_count={healthy_count}"
                );
            }
            time::sleep(Duration::from_millis(500)).await;
        }
        let handshake_count = self.count_controller_handshakes() - initial_handshake_count;
        println!(
            "{phase}: recovered after {:?} and {handshake_count} handshakes",
            failure_time - start_time
        );
        assert!(handshake_count <= MAX_HANDSHAKES_PER_NODE * NODE_COUNT as u64, "{phase}");
    }
}

/// Query nodes take the least time to simulate.
fn create_query_heavy_cluster(simulation: &Simulation) -> Vec<Node> {
    let (mut nodes, mut counts) = (create_nodes(simulation, 3 * NODE_COUNT), BTreeMap::new());
    nodes.retain(|node| {
        let role = node.config.descriptor.role;
        role == NodeRole::Query
            || *counts.entry(role).and_modify(|count| *count += 1).or_insert(1) <= 3
    });
    nodes.truncate(NODE_COUNT);
    nodes
}

async fn start_cluster(simulation: &Simulation) -> Trial {
    let mut trial =
        Trial { nodes: create_query_heavy_cluster(simulation), query_nodes: BTreeMap::new() };
    trial.list_controllers().for_each(|node| node.host.set_cpu_costs(CPU_COSTS));
    trial.start_all_nodes("first start").await;
    trial
}

#[test]
fn recover_from_a_mass_start_a_pause_and_the_leaders_crash() {
    run_simulation(1, async |simulation| {
        let trial = start_cluster(&simulation).await;
        trial.check_recovery("mass start", 0).await;

        let (handshake_count, leader) =
            (trial.count_controller_handshakes(), trial.find_leading_controller());
        let paused_nodes = || trial.nodes.iter().rev().skip(1).step_by(2).take(NODE_COUNT * 2 / 5);
        paused_nodes().for_each(|node| node.host.pause_process());
        time::sleep(Duration::from_secs(11)).await;
        leader.host.pause_process();
        time::sleep(Duration::from_secs(4)).await;
        paused_nodes().chain([leader]).for_each(|node| node.host.resume_process());
        trial.check_recovery("pause", handshake_count).await;

        trial.list_controllers().for_each(|node| node.traffic.lock().write_count = 0);
        time::sleep(Duration::from_secs(2)).await;
        let handshake_count = trial.count_controller_handshakes();
        trial.find_leading_controller().host.crash_process();
        trial.check_recovery("crash", handshake_count).await;
    });
}
