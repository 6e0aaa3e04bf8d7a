//! Leaders with a slow link, packet loss or too little CPU time.

use std::time::Duration;

use pagefork_replication::RequiredPeers;
use pagefork_simulated_platform::{Host, Simulation};
use tokio::time::{self, Instant};

use crate::cluster::{Cluster, Node, run_seeds};

const MAX_HANDOVER_DURATION: Duration = Duration::from_secs(2);
/// Any number of consecutive packets can be lost, so the time has a tail.
const MAX_LOSSY_HANDOVER_DURATION: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug)]
enum Fault {
    /// In milliseconds, each way.
    Delay(u64),
    Loss(f64),
    /// The run time and the period, in milliseconds.
    Throttling(u64, u64),
}

const SEVERE_FAULTS: [Fault; 7] = [
    Fault::Delay(50),
    Fault::Delay(100),
    Fault::Delay(130),
    Fault::Delay(160),
    Fault::Loss(0.25),
    Fault::Throttling(30, 250),
    Fault::Throttling(120, 550),
];

impl Fault {
    fn start(self, simulation: &Simulation, host: &Host) {
        match self {
            Self::Delay(millis) => simulation.slow_link(host, Duration::from_millis(millis)),
            Self::Loss(probability) => simulation.drop_packets(host, probability),
            Self::Throttling(run_millis, period_millis) => host.throttle_cpu(
                Duration::from_millis(run_millis),
                Duration::from_millis(period_millis),
            ),
        }
    }
}

fn end_fault(cluster: &Cluster, index: usize) {
    cluster.simulation.restore_link(&cluster.nodes[index].host);
    cluster.nodes[index].host.end_cpu_throttling();
}

/// Returns once the nodes have measured their links.
async fn start_measured_cluster(cluster: &mut Cluster) {
    cluster.start_with_commits(3).await;
    time::sleep(Duration::from_secs(3)).await;
}

/// Returns the index of the leader with the latest term.
fn find_leader(cluster: &Cluster) -> Option<usize> {
    let get_term = |node: &Node| *node.get_group().subscribe_to_leadership().borrow();
    let terms = cluster.nodes.iter().enumerate().filter(|(_, node)| node.host.is_running());
    terms.filter_map(|(index, node)| Some((get_term(node)?, index))).max().map(|(_, index)| index)
}

/// Proposes for `duration`, and returns the sequence of leaders. `on_change` receives each new leader's index.
async fn list_leaders(
    cluster: &Cluster,
    duration: Duration,
    on_change: impl Fn(usize),
) -> Vec<usize> {
    let (mut leader_indexes, deadline) = (Vec::new(), Instant::now() + duration);
    while Instant::now() < deadline {
        if let Some(index) = find_leader(cluster) {
            let number = cluster.simulation.get_elapsed_time().as_micros() as u64;
            drop(cluster.nodes[index].get_group().propose((number, vec![7; 1000].into())));
            if leader_indexes.last() != Some(&index) {
                leader_indexes.push(index);
                on_change(index);
            }
        }
        time::sleep(POLL_INTERVAL).await;
    }
    leader_indexes
}

#[test]
fn replace_a_slow_leader_until_it_has_recovered() {
    for member_count in [3, 5] {
        run_seeds(14, (member_count, member_count), async |cluster, seed| {
            start_measured_cluster(cluster).await;
            let fault = SEVERE_FAULTS[seed as usize % SEVERE_FAULTS.len()];
            fault.start(&cluster.simulation, &cluster.nodes[0].host);
            let timeout = match fault {
                Fault::Loss(_) => MAX_LOSSY_HANDOVER_DURATION,
                _ => MAX_HANDOVER_DURATION,
            };
            let leader_indexes = list_leaders(cluster, timeout, drop).await;
            assert!(matches!(leader_indexes[..], [0, _]), "{fault:?}: {leader_indexes:?}");
            // Node 0 is the preferred leader.
            let later_indexes = list_leaders(cluster, Duration::from_secs(40), drop).await;
            assert_eq!(later_indexes, leader_indexes[1..], "{fault:?}");
            end_fault(cluster, 0);
            cluster.start_with_commits(3).await;
        });
    }
}

#[test]
fn replace_a_leader_with_moderate_packet_loss() {
    run_seeds(6, (3, 3), async |cluster, _| {
        start_measured_cluster(cluster).await;
        Fault::Loss(0.1).start(&cluster.simulation, &cluster.nodes[0].host);
        let leader_indexes = list_leaders(cluster, Duration::from_secs(60), drop).await;
        assert!(matches!(leader_indexes[..], [0, _]), "{leader_indexes:?}");
    });
}

#[test]
fn keep_the_leader_of_a_slow_or_stopped_follower() {
    run_seeds(8, (3, 3), async |cluster, seed| {
        start_measured_cluster(cluster).await;
        let host = &cluster.nodes[1].host;
        match SEVERE_FAULTS.get(seed as usize) {
            Some(fault) => fault.start(&cluster.simulation, host),
            None => host.crash_process(),
        }
        assert_eq!(list_leaders(cluster, Duration::from_secs(20), drop).await, [0]);
    });
}

#[test]
fn keep_the_leader_while_all_nodes_are_slow() {
    run_seeds(8, (3, 3), async |cluster, seed| {
        start_measured_cluster(cluster).await;
        let faults = [
            Fault::Delay(15),
            Fault::Delay(30),
            Fault::Throttling(30, 250),
            Fault::Throttling(10, 100),
        ];
        for node in &cluster.nodes {
            faults[seed as usize % faults.len()].start(&cluster.simulation, &node.host);
        }
        assert_eq!(list_leaders(cluster, Duration::from_secs(30), drop).await, [0]);
    });
}

#[test]
fn keep_a_leader_that_stalls_now_and_then() {
    run_seeds(4, (3, 3), async |cluster, _| {
        start_measured_cluster(cluster).await;
        Fault::Throttling(1650, 2000).start(&cluster.simulation, &cluster.nodes[0].host);
        assert_eq!(list_leaders(cluster, Duration::from_secs(30), drop).await, [0]);
    });
}

#[test]
fn move_ever_more_rarely_if_the_load_makes_every_leader_slow() {
    run_seeds(2, (3, 3), async |cluster, _| {
        start_measured_cluster(cluster).await;
        let cluster = &*cluster;
        let move_load = |leader_index: usize| {
            (0..3).for_each(|index| end_fault(cluster, index));
            Fault::Delay(40).start(&cluster.simulation, &cluster.nodes[leader_index].host);
        };
        let mut change_counts = Vec::new();
        for _ in 0..2 {
            change_counts
                .push(list_leaders(cluster, Duration::from_secs(150), move_load).await.len() - 1);
        }
        assert!(change_counts[0] <= 12 && change_counts[1] <= 3, "{change_counts:?}");
    });
}

#[test]
fn hand_over_only_to_a_voter_that_reaches_the_required_peers() {
    run_seeds(6, (4, 3), async |cluster, seed| {
        start_measured_cluster(cluster).await;
        let addresses = cluster.get_addresses(&[3]);
        cluster.nodes[0]
            .get_group()
            .set_required_peers(RequiredPeers { addresses, has_failure: false });
        let (cut_indexes, expected_indexes): (&[usize], &[usize]) =
            [(&[1][..], &[0, 2][..]), (&[2], &[0, 1]), (&[1, 2], &[0])][seed as usize % 3];
        for index in cut_indexes {
            cluster.simulation.block_link(&cluster.nodes[*index].host, &cluster.nodes[3].host);
        }
        Fault::Delay(50).start(&cluster.simulation, &cluster.nodes[0].host);
        assert_eq!(list_leaders(cluster, Duration::from_secs(25), drop).await, expected_indexes);
    });
}

#[test]
fn pass_over_a_slow_member_when_the_leader_needs_a_successor() {
    run_seeds(4, (3, 3), async |cluster, _| {
        start_measured_cluster(cluster).await;
        Fault::Delay(40).start(&cluster.simulation, &cluster.nodes[0].host);
        let leader_indexes = list_leaders(cluster, Duration::from_secs(5), drop).await;
        let [0, index] = leader_indexes[..] else { panic!("{leader_indexes:?}") };
        let disk = cluster.nodes[index].host.get_disk();
        disk.set_capacity(disk.get_used_bytes() + (1 << 20));
        assert_eq!(list_leaders(cluster, Duration::from_secs(5), drop).await, [index, 3 - index]);
    });
}
