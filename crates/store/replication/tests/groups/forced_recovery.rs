//! The operator override, while the survivors are paused, partitioned and restarted.

use std::time::Duration;

use pagefork_simulated_platform::SeededRandom;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, seq::SliceRandom};
use tokio::time;

use crate::{
    cluster::{Cluster, run_seeds},
    random_faults::{History, get_seed_count, spawn_client},
};

/// Restarts the survivors with the override, which names them if `is_named`.
async fn restart_with_override(cluster: &mut Cluster, survivor_indexes: &[usize], is_named: bool) {
    let addresses = cluster.get_addresses(if is_named { survivor_indexes } else { &[] });
    for &index in survivor_indexes {
        cluster.nodes[index].config.force_recovery = Some(addresses.clone());
        cluster.start_node(index).await;
    }
}

#[test]
fn keep_every_later_commit_under_pauses_partitions_and_restarts() {
    run_seeds(get_seed_count(), (5, 5), async |cluster, seed| {
        let mut random = SeededRandom::seed_from_u64(seed);
        let history = History::new(Mutex::new((1 << 32, Vec::new())));
        let mut indexes = [0, 1, 2, 3, 4];
        indexes.shuffle(&mut random);
        // More than two survivors need the override only because they have rebooted.
        let survivor_indexes = &indexes[..[2, 2, 3, 4][seed as usize % 4]];
        cluster.start_with_commits(3).await;
        cluster.nodes[indexes[0]].host.crash_process();
        cluster.commit_numbers(3).await;
        time::sleep(Duration::from_millis(100)).await;
        cluster.nodes.iter_mut().for_each(|node| node.lose_power());
        cluster.isolate_node(indexes[1]);
        restart_with_override(cluster, survivor_indexes, true).await;
        survivor_indexes.iter().for_each(|&it| spawn_client(&cluster.nodes[it], history.clone()));

        for _ in 0..16 {
            let index = survivor_indexes[random.random_range(0..survivor_indexes.len())];
            match random.random_range(0..6) {
                0 => cluster.nodes[index].host.pause_process(),
                1 => cluster.isolate_node(index),
                2 => {
                    cluster.start_node(index).await;
                    spawn_client(&cluster.nodes[index], history.clone());
                }
                3 => cluster.nodes.iter().for_each(|node| node.host.resume_process()),
                _ => cluster.simulation.heal_network(),
            }
            let max_millis = [10, 10, 300, 12_000][random.random_range(0..4)];
            time::sleep(Duration::from_millis(random.random_range(0..max_millis))).await;
        }
        cluster.simulation.heal_network();
        cluster.nodes.iter().for_each(|node| node.host.resume_process());
        cluster.commit_numbers(1).await;
        cluster.nodes.iter().for_each(|node| node.host.crash_process());
        cluster.acknowledged.extend(history.lock().1.iter().copied());
        indexes[survivor_indexes.len()..].iter().for_each(|&it| cluster.nodes[it].wipe_directory());
        cluster.start_with_commits(1).await;
    });
}

#[test]
fn wait_for_a_silent_member_unless_the_override_omits_it() {
    run_seeds(2, (5, 5), async |cluster, _| {
        cluster.start_with_commits(3).await;
        cluster.nodes.iter().for_each(|node| node.host.crash_process());
        restart_with_override(cluster, &[3, 4], false).await;
        cluster.assert_no_leader(&[3, 4]).await;
        let message = cluster.propose_at(3).await.unwrap_err().message;
        assert!(message.contains("needs a response from node host0:1"), "{message}");

        cluster.isolate_node(3);
        restart_with_override(cluster, &[3, 4], true).await;
        cluster.assert_no_leader(&[3, 4]).await;
        cluster.simulation.heal_network();
        cluster.commit_numbers(3).await;
    });
}

#[test]
fn refuse_an_override_that_omits_a_running_member() {
    run_seeds(1, (5, 5), async |cluster, _| {
        cluster.start_with_commits(3).await;
        cluster.nodes.iter().for_each(|node| node.host.crash_process());
        cluster.start_node(3).await;
        time::sleep(Duration::from_secs(1)).await;
        restart_with_override(cluster, &[4], true).await;
        cluster.assert_no_leader(&[3, 4]).await;
        let message = cluster.propose_at(4).await.unwrap_err().message;
        assert!(message.contains("does not list node host3:1"), "{message}");
    });
}

#[test]
fn apply_an_override_that_is_left_on_only_once() {
    run_seeds(2, (3, 3), async |cluster, _| {
        cluster.start_with_commits(3).await;
        cluster.nodes[0].wipe_directory();
        cluster.nodes[1].wipe_directory();
        restart_with_override(cluster, &[2], true).await;
        cluster.start_with_commits(3).await;

        cluster.isolate_node(2);
        cluster.commit_numbers(3).await;
        cluster.start_node(2).await;
        cluster.assert_no_leader(&[2]).await;
        cluster.simulation.heal_network();
        cluster.start_with_commits(3).await;
    });
}

#[test]
fn date_no_entry_by_the_wrong_clock_of_the_only_voter() {
    const OFFSET_MICROS: i64 = 10 * 24 * 3600 * 1_000_000;
    for size in [3, 5] {
        run_seeds(4, (size, size), async |cluster, seed| {
            let survivor_index = seed as usize % 2;
            for node in &cluster.nodes[survivor_index..][..size / 2] {
                node.host.set_clock_offset(OFFSET_MICROS);
            }
            cluster.start_with_commits(3).await;
            let indexes = Vec::from_iter(0..size);
            (indexes.iter().filter(|index| **index != survivor_index))
                .for_each(|index| cluster.nodes[*index].wipe_directory());
            restart_with_override(cluster, &indexes, false).await;
            cluster.commit_numbers(300).await;
            cluster.wait_for_convergence().await;
            let latest_time = *cluster.nodes[survivor_index].get_list().latest_time.lock();
            assert!(latest_time <= cluster.simulation.get_time(), "latest_time={latest_time:?}");
        });
    }
}

#[test]
fn date_no_entry_by_a_wrong_clock_before_the_listed_successors_are_members() {
    run_seeds(2, (5, 3), async |cluster, _| {
        cluster.nodes[0].host.set_clock_offset(10 * 24 * 3600 * 1_000_000);
        cluster.start_with_commits(3).await;
        cluster.nodes[..3].iter().for_each(|node| node.host.crash_process());
        restart_with_override(cluster, &[0, 3, 4], true).await;
        cluster.commit_numbers(3).await;
        let latest_time = *cluster.nodes[0].get_list().latest_time.lock();
        assert!(latest_time <= cluster.simulation.get_time(), "latest_time={latest_time:?}");
    });
}

#[test]
fn date_no_entry_by_a_wrong_clock_after_restarts_without_the_list() {
    run_seeds(2, (5, 3), async |cluster, _| {
        cluster.nodes[0].host.set_clock_offset(10 * 24 * 3600 * 1_000_000);
        cluster.start_with_commits(3).await;
        cluster.nodes[..3].iter().for_each(|node| node.host.crash_process());
        restart_with_override(cluster, &[0, 3, 4], true).await;
        cluster.commit_numbers(3).await;
        for _ in 0..3 {
            for index in [0, 3, 4] {
                cluster.nodes[index].config.force_recovery = None;
                cluster.start_node(index).await;
            }
            cluster.commit_numbers(3).await;
            let latest_time = *cluster.nodes[0].get_list().latest_time.lock();
            assert!(latest_time <= cluster.simulation.get_time(), "latest_time={latest_time:?}");
            time::sleep(Duration::from_secs(2)).await;
        }

        // A shorter list replaces one whose other nodes are gone.
        cluster.nodes[3..].iter().for_each(|node| node.host.crash_process());
        cluster.nodes[0].host.set_clock_offset(0);
        restart_with_override(cluster, &[0], true).await;
        cluster.commit_numbers(3).await;
    });
}

#[test]
fn apply_the_same_list_again_after_a_start_without_it() {
    run_seeds(2, (3, 3), async |cluster, _| {
        cluster.start_with_commits(3).await;
        for _ in 0..2 {
            cluster.nodes[1..].iter().for_each(|node| node.host.crash_process());
            cluster.nodes[1..].iter().for_each(|node| node.wipe_directory());
            restart_with_override(cluster, &[0], true).await;
            cluster.commit_numbers(3).await;

            cluster.nodes[0].config.force_recovery = None;
            cluster.start_node(0).await;
            cluster.commit_numbers(3).await;
            time::sleep(Duration::from_secs(3)).await;
            cluster.start_with_commits(3).await;
            time::sleep(Duration::from_secs(10)).await;
        }
    });
}
