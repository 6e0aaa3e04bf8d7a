//! A partition with enough senders and records to have paced batches and a delayed follower.

use std::{
    cell::{Cell, RefCell},
    time::Duration,
};

use futures_util::future::join_all;
use pagefork_protocol::{cluster::NodeRole, tenant::Position};
use pagefork_simulated_platform::{Host, Simulation, run_simulation};
use pagefork_store_client::{BatchPacing, BranchAddress};
use pagefork_types::MAIN_BRANCH;
use tokio::time::{self, Instant};

use crate::{
    cluster::{TestCluster, TestNode},
    tenant::TestTenant,
};

const SENDER_COUNT: usize = 6;
const TASKS_PER_SENDER: usize = 4;
const WARM_UP_DURATION: Duration = Duration::from_millis(700);
const FAULT_DURATION: Duration = Duration::from_millis(1200);
/// The longest delay of the entries for a follower that the quorum does not need.
const MAX_FOLLOWER_DELAY: Duration = Duration::from_millis(25);

#[derive(Clone, Copy, Debug, Default)]
struct MaxLatencies {
    /// Of the forks that ended after the warm-up.
    of_all_forks: Duration,
    /// Of those that began at least `MAX_FOLLOWER_DELAY` after it.
    of_later_forks: Duration,
}

/// Forks through every sender, and looks up the last acknowledged fork, while `inject_fault` runs with the
/// hosts of the log nodes and of the senders.
fn run_forks_and_lookups(
    seed: u64,
    inject_fault: impl AsyncFn(&Simulation, &[Host], &[Host]),
) -> MaxLatencies {
    run_simulation(seed, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let tenant = TestTenant::create(&cluster, 1).await;
        let nodes = Vec::from_iter(
            (1..=SENDER_COUNT).map(|index| TestNode::new(&simulation, NodeRole::Query, index)),
        );
        let senders = join_all(nodes.iter().map(|node| tenant.connect_through(node))).await;
        senders.iter().for_each(|it| it.client.set_batch_pacing(BatchPacing::from_core_count(2)));
        let last_name = RefCell::new(MAIN_BRANCH.to_owned());
        let (max_latencies, is_finished) = (Cell::new(MaxLatencies::default()), Cell::new(false));
        let later_time = Instant::now() + WARM_UP_DURATION + MAX_FOLLOWER_DELAY;
        let tasks = (0..SENDER_COUNT * TASKS_PER_SENDER).map(async |task_index| {
            let sender = &senders[task_index % SENDER_COUNT];
            let fork_branches = async {
                for fork_index in (0..).take_while(|_| !is_finished.get()) {
                    let name = format!("fork-{task_index}-{fork_index}");
                    let start_time = Instant::now();
                    // A second application of the record would fail, because the name exists.
                    sender.fork_branch(&name).await.unwrap();
                    let (mut latencies, latency) = (max_latencies.get(), start_time.elapsed());
                    latencies.of_all_forks = latencies.of_all_forks.max(latency);
                    if start_time >= later_time {
                        latencies.of_later_forks = latencies.of_later_forks.max(latency);
                    }
                    max_latencies.set(latencies);
                    last_name.replace(name);
                }
            };
            let look_up_forks = async {
                while !is_finished.get() {
                    let name = last_name.borrow().clone();
                    let branch = BranchAddress { name, ..sender.get_main_address() };
                    sender.client.open_snapshot(&branch, Position::Head).await.unwrap();
                }
            };
            tokio::join!(biased; fork_branches, look_up_forks)
        });
        let run_fault = async {
            time::sleep(WARM_UP_DURATION).await;
            max_latencies.take();
            let [log_hosts, sender_hosts] = [&cluster.log_nodes, &nodes]
                .map(|nodes| Vec::from_iter(nodes.iter().map(|node| node.host.clone())));
            inject_fault(&simulation, &log_hosts, &sender_hosts).await;
            is_finished.set(true);
        };
        tokio::join!(biased; join_all(tasks), run_fault);
        max_latencies.get()
    })
}

#[test]
fn keep_committing_when_either_follower_is_paused() {
    let get_follower_latency = |seed| {
        let mut latencies = [0, 1, 2].map(|node_index| {
            run_forks_and_lookups(seed, async |_, log_hosts, _| {
                log_hosts[node_index].pause_process();
                time::sleep(FAULT_DURATION).await;
                log_hosts[node_index].resume_process();
            })
        });
        // The longest is that of the paused leader.
        latencies.sort_by_key(|it| it.of_all_forks);
        for it in &latencies[..2] {
            assert!(it.of_later_forks < MAX_FOLLOWER_DELAY, "seed={seed}: {latencies:?}");
            // The forks in flight also wait until the other follower has replaced the paused one.
            assert!(it.of_all_forks < 2 * MAX_FOLLOWER_DELAY, "seed={seed}: {latencies:?}");
        }
        latencies[1].of_all_forks
    };
    // If that replacement took the whole delay, no seed would stay below it. About five seeds of six do.
    let latencies = [1, 2, 3, 4, 5].map(get_follower_latency);
    assert!(latencies.iter().any(|latency| *latency < MAX_FOLLOWER_DELAY), "{latencies:?}");
}

#[test]
fn answer_no_batch_on_a_leader_that_is_cut_off_with_a_sender() {
    for node_index in 0..3 {
        run_forks_and_lookups(1, async |simulation, log_hosts, sender_hosts| {
            let mut other_hosts = [log_hosts, &sender_hosts[1..]].concat();
            let cut_hosts = [other_hosts.remove(node_index), sender_hosts[0].clone()];
            simulation.partition_network(&cut_hosts, &other_hosts);
            time::sleep(FAULT_DURATION).await;
            simulation.heal_network();
        });
    }
}
