//! Random faults under concurrent commits and reads.

use std::{sync::Arc, time::Duration};

use pagefork_simulated_platform::SeededRandom;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, seq::SliceRandom};
use tokio::time;

use crate::cluster::{Cluster, Node, run_seeds};

const DEFAULT_SEED_COUNT: u64 = 8;

/// The last number that was proposed, and the pairs of index and number that were acknowledged.
pub type History = Arc<Mutex<(u64, Vec<(usize, u64)>)>>;

/// Commits and reads until the process ends. A read must include every earlier acknowledgement.
pub fn spawn_client(node: &Node, history: History) {
    let (group, list) = node.groups[0].clone();
    node.host.spawn_task(async move {
        loop {
            let number = {
                let mut history = history.lock();
                history.0 += 1;
                history.0
            };
            if let Ok(index) = group.propose((number, vec![1; 3000].into())).await {
                history.lock().1.push((index, number));
            }
            let last_acknowledged = history.lock().1.iter().max().copied();
            if let (Ok(()), Some((index, number))) =
                (group.confirm_leadership().await, last_acknowledged)
            {
                assert_eq!(list.numbers.lock().get(index), Some(&number), "stale read");
            }
            time::sleep(Duration::from_millis(10)).await;
        }
    });
}

async fn restart_nodes(cluster: &mut Cluster, history: &History) {
    for index in 0..cluster.nodes.len() {
        if !cluster.nodes[index].host.is_running() {
            cluster.start_node(index).await;
            spawn_client(&cluster.nodes[index], history.clone());
        }
    }
}

/// Set `SEED_COUNT` for a longer run.
pub fn get_seed_count() -> u64 {
    std::env::var("SEED_COUNT").map_or(DEFAULT_SEED_COUNT, |text| text.parse().unwrap())
}

#[test]
fn stay_linearizable_and_converge_under_random_faults() {
    run_seeds(get_seed_count(), (5, 3), async |cluster, seed| {
        let mut random = SeededRandom::seed_from_u64(seed);
        let history = History::new(Mutex::new((1 << 32, Vec::new())));
        cluster.founding_members = Some(cluster.get_addresses(&[0, 1, 2]));
        restart_nodes(cluster, &history).await;
        cluster.wait_for_convergence().await;
        for _ in 0..3 {
            // One disk may lose data until the group has converged again.
            let victim_index = random.random_range(0..5);
            let old_copy = cluster.nodes[victim_index].copy_directory();
            for _ in 0..12 {
                let index = random.random_range(0..5);
                match random.random_range(0..11) {
                    0 => cluster.nodes[index].host.crash_process(),
                    1 => cluster.nodes[index].lose_power(),
                    2 => cluster.nodes[index].host.pause_process(),
                    3 => cluster.nodes.iter().for_each(|node| node.host.resume_process()),
                    4 => cluster.isolate_node(index),
                    5 => cluster.simulation.heal_network(),
                    6 => cluster.nodes[victim_index].restore_directory(&old_copy),
                    7 if random.random() => cluster.nodes[victim_index].wipe_directory(),
                    8 => {
                        let mut indexes = [0, 1, 2, 3, 4];
                        indexes.shuffle(&mut random);
                        cluster.set_members(&indexes[..if random.random() { 3 } else { 5 }]);
                    }
                    _ => restart_nodes(cluster, &history).await,
                }
                time::sleep(Duration::from_millis(random.random_range(0..700))).await;
            }
            cluster.simulation.heal_network();
            cluster.nodes.iter().for_each(|node| node.host.resume_process());
            restart_nodes(cluster, &history).await;
            cluster.commit_numbers(1).await;
            // Restarting every process ends the clients, so that the replicas can become equal.
            cluster.nodes.iter().for_each(|node| node.host.crash_process());
            cluster.acknowledged.extend(history.lock().1.iter().copied());
            cluster.start_with_commits(1).await;
            cluster.nodes.iter().for_each(|node| spawn_client(node, history.clone()));
        }
    });
}
