//! Old disks together with membership changes, unfinished quorums and moves between machines.

use std::time::Duration;

use pagefork_protocol::confirmation::{Confirmation, ConfirmingFollower, GetTerm};
use pagefork_rpc::RpcClient;
use pagefork_simulated_platform::DiskOperation;
use pagefork_types::ErrorCode;
use tokio::time;

use crate::cluster::{Cluster, DirectoryCopy, run_seeds};

#[test]
fn revive_no_former_membership() {
    run_seeds(6, (5, 3), async |cluster, seed| {
        cluster.start_with_commits(3).await;
        let old_copy = cluster.nodes[0].copy_directory();
        cluster.nodes[1].host.crash_process();
        cluster.set_members(&[0, 3, 4]);
        cluster.wait_for_convergence().await;
        let is_removed = |cluster: &Cluster| cluster.nodes[2].get_list().numbers.lock().is_empty();
        cluster.wait_until("the removal of node 2", is_removed).await;
        cluster.commit_numbers(3).await;

        cluster.nodes[3..].iter().for_each(|node| node.host.crash_process());
        cluster.nodes[0].restore_directory(&old_copy);
        cluster.nodes[0].lose_power();
        if seed % 3 == 1 {
            // A controller takes the member list from its own log.
            cluster.set_own_members(0, &[0, 1, 2]);
            cluster.set_own_members(1, &[0, 1, 2]);
        } else if seed % 3 == 2 {
            cluster.nodes[2].wipe_directory();
            cluster.start_node(2).await;
        }
        cluster.start_node(0).await;
        cluster.start_node(1).await;
        cluster.assert_no_leader(&[0, 1]).await;
        cluster.set_own_members(0, &[0, 3, 4]);
        cluster.start_with_commits(3).await;
    });
}

#[test]
fn revive_no_former_membership_whose_tombstone_was_erased() {
    run_seeds(3, (5, 3), async |cluster, _| {
        cluster.start_with_commits(3).await;
        let old_copy = cluster.nodes[0].copy_directory();
        cluster.nodes[1].host.crash_process();
        cluster.set_members(&[0, 3, 4]);
        cluster.wait_for_convergence().await;
        cluster.commit_numbers(3).await;

        cluster.nodes[3..].iter().for_each(|node| node.host.crash_process());
        cluster.nodes[0].restore_directory(&old_copy);
        cluster.nodes[0].lose_power();
        cluster.nodes[2].wipe_directory();
        cluster.start_node(2).await;
        for index in 0..2 {
            cluster.set_own_members(index, &[0, 1, 2]);
            cluster.start_node(index).await;
        }
        cluster.assert_no_leader(&[0, 1]).await;
        (0..2).for_each(|index| cluster.set_own_members(index, &[0, 3, 4]));
        cluster.start_with_commits(3).await;
    });
}

/// A controller's old disk names none of the current members, so they must contact it.
#[test]
fn rejoin_from_a_disk_that_names_only_former_members() {
    run_seeds(3, (5, 3), async |cluster, _| {
        cluster.start_with_commits(3).await;
        let old_copy = cluster.nodes[0].copy_directory();
        cluster.set_members(&[3, 4, 0]);
        cluster.start_with_commits(3).await;
        cluster.nodes[1..3].iter().for_each(|node| node.host.crash_process());
        cluster.nodes[0].restore_directory(&old_copy);
        cluster.nodes[0].lose_power();
        cluster.set_own_members(0, &[0, 1, 2]);
        cluster.start_node(0).await;
        let is_current = |cluster: &Cluster| cluster.nodes[0].get_list().numbers.lock().len() >= 6;
        cluster.wait_until("node 0 has caught up", is_current).await;
    });
}

#[test]
fn lose_no_commit_whose_quorum_includes_a_forgotten_acknowledgement() {
    run_seeds(3, (5, 5), async |cluster, _| {
        cluster.start_with_commits(3).await;
        let old_copy = cluster.nodes[1].copy_directory();
        // After a failed sync in group 1, nodes 2 to 4 refuse entries and answer heartbeats.
        for node in &cluster.nodes[2..] {
            node.host.get_disk().set_error_probability(DiskOperation::Sync, 1.0);
        }
        drop(cluster.nodes[0].groups[1].0.propose((0, Default::default())));
        time::sleep(Duration::from_millis(50)).await;
        let proposal = cluster.nodes[0].get_group().propose((0, Default::default()));
        time::sleep(Duration::from_millis(50)).await;

        cluster.simulation.block_link(&cluster.nodes[0].host, &cluster.nodes[1].host);
        cluster.nodes[1].restore_directory(&old_copy);
        cluster.nodes[1].lose_power();
        cluster.start_node(1).await;
        time::sleep(Duration::from_secs(2)).await;
        cluster.nodes[2].host.get_disk().clear_faults();
        // The verification of node 1 ends the term, which leaves the proposal's outcome unknown.
        assert_eq!(proposal.await.unwrap_err().code, ErrorCode::OutcomeUnknown);
        // Only nodes 0 and 2 can hold the entry, so no node may apply it.
        time::sleep(Duration::from_secs(2)).await;
        for node in &cluster.nodes {
            assert!(!node.get_list().numbers.lock().contains(&0));
        }

        cluster.nodes[0].host.crash_process();
        cluster.nodes[2].host.crash_process();
        cluster.simulation.reset_connections(&cluster.nodes[0].host);
        cluster.nodes.iter().for_each(|node| node.host.get_disk().clear_faults());
        // The fence of node 1 includes the entry, so it votes for no candidate that lacks it.
        cluster.assert_no_leader(&[1, 3, 4]).await;
        cluster.simulation.heal_network();
        cluster.start_with_commits(3).await;
    });
}

/// Restarts the node on a second machine, and returns the directory that stays on the first.
async fn move_to_second_machine(cluster: &mut Cluster, index: usize) -> DirectoryCopy {
    cluster.nodes[index].host.crash_process();
    let first_directory = cluster.nodes[index].copy_directory();
    cluster.nodes[index].boot_count += 1;
    cluster.start_with_commits(3).await;
    first_directory
}

async fn return_to_first_machine(cluster: &mut Cluster, index: usize, directory: &DirectoryCopy) {
    cluster.nodes[index].restore_directory(directory);
    cluster.nodes[index].boot_count -= 1;
    cluster.start_node(index).await;
}

#[test]
fn distrust_the_first_machine_after_a_run_on_a_second() {
    run_seeds(8, (4, 3), async |cluster, seed| {
        let (moved_index, current_index) = if seed & 1 == 0 { (0, 1) } else { (1, 0) };
        // Node 3 becomes a voter only after the move.
        let lagging_index = if seed & 2 == 0 { 2 } else { 3 };
        cluster.start_with_commits(3).await;
        let first_directory = move_to_second_machine(cluster, moved_index).await;
        cluster.set_members(&[0, 1, lagging_index]);
        // The WAL segment that first recorded the move is recycled.
        cluster.start_with_commits(150).await;
        cluster.nodes[lagging_index].host.crash_process();
        cluster.commit_numbers(3).await;
        cluster.nodes[current_index].host.crash_process();
        return_to_first_machine(cluster, moved_index, &first_directory).await;
        cluster.start_node(lagging_index).await;
        cluster.assert_no_leader(&[moved_index, lagging_index]).await;
        cluster.start_node(moved_index).await;
        cluster.assert_no_leader(&[moved_index, lagging_index]).await;
        cluster.start_with_commits(3).await;
    });
}

#[test]
fn confirm_no_deposed_leader_from_the_first_machine() {
    run_seeds(3, (3, 3), async |cluster, _| {
        // Node 0 considers itself leader throughout its isolation.
        cluster.nodes[0].config.max_election_timeout = Duration::from_secs(20);
        cluster.start_with_commits(3).await;
        let first_directory = move_to_second_machine(cluster, 1).await;
        cluster.isolate_node(0);
        let has_new_leader = |cluster: &Cluster| cluster.nodes[1..].iter().any(|it| it.is_leader());
        cluster.wait_until("a new leader", has_new_leader).await;
        cluster.commit_numbers(3).await;
        cluster.nodes[2].host.crash_process();
        cluster.simulation.reset_connections(&cluster.nodes[0].host);
        return_to_first_machine(cluster, 1, &first_directory).await;
        cluster.simulation.heal_network();
        for _ in 0..3000 {
            assert!(cluster.nodes[0].confirm_leadership().await.is_err());
            time::sleep(Duration::from_millis(1)).await;
        }
    });
}

#[test]
fn keep_a_quorum_when_a_generation_reaches_only_the_follower() {
    run_seeds(20, (3, 3), async |cluster, seed| {
        cluster.start_with_commits(3).await;
        let delay = Duration::from_millis(10);
        cluster.simulation.set_network_delay(delay..=delay);
        cluster.nodes[1].lose_power();
        cluster.start_node(1).await;
        time::sleep(delay * seed as u32).await;
        cluster.simulation.block_link(&cluster.nodes[1].host, &cluster.nodes[0].host);
        time::sleep(Duration::from_secs(1)).await;
        cluster.commit_numbers(3).await;
    });
}

#[test]
fn keep_the_term_when_a_follower_reboots() {
    run_seeds(5, (3, 3), async |cluster, _| {
        cluster.start_with_commits(3).await;
        let leadership = cluster.nodes[0].get_group().subscribe_to_leadership();
        let expected_term = *leadership.borrow();
        cluster.nodes[1].lose_power();
        cluster.start_node(1).await;
        cluster.commit_numbers(100).await;
        time::sleep(Duration::from_secs(2)).await;
        cluster.wait_for_convergence().await;
        assert_eq!(*leadership.borrow(), expected_term);
    });
}

#[test]
fn replace_a_dead_voter_with_a_learner_that_reboots() {
    run_seeds(3, (4, 3), async |cluster, _| {
        cluster.start_with_commits(3).await;
        cluster.nodes[2].host.crash_process();
        cluster.set_members(&[0, 1, 3]);
        let is_learner =
            |cluster: &Cluster| cluster.nodes[3].get_list().restored_lengths.lock().len() > 1;
        cluster.wait_until("the reset of node 3", is_learner).await;
        time::sleep(Duration::from_millis(50)).await;
        cluster.nodes[3].lose_power();
        time::sleep(Duration::from_secs(1)).await;
        cluster.start_node(3).await;
        cluster.wait_for_convergence().await;
    });
}

/// Restarts a node so that it records generations and reports its status, but does not campaign.
async fn restart_without_elections(cluster: &mut Cluster, index: usize) {
    let config = cluster.nodes[index].config.clone();
    cluster.nodes[index].config.min_election_timeout = Duration::from_secs(100);
    cluster.nodes[index].config.max_election_timeout = Duration::from_secs(200);
    cluster.start_node(index).await;
    cluster.nodes[index].config = config;
}

#[test]
fn refuse_a_candidate_before_the_fence_after_recording_a_generation() {
    run_seeds(3, (3, 3), async |cluster, _| {
        cluster.start_with_commits(3).await;
        let old_copy = cluster.nodes[1].copy_directory();
        cluster.nodes[0].host.crash_process();
        cluster.commit_numbers(3).await;
        cluster.nodes[1].restore_directory(&old_copy);
        cluster.nodes[1].lose_power();
        restart_without_elections(cluster, 2).await;
        cluster.start_stopped_nodes().await;
        cluster.assert_no_leader(&[0, 1]).await;
        cluster.nodes[2].host.crash_process();
        cluster.start_with_commits(3).await;
    });
}

#[test]
fn rejoin_after_a_reboot_while_another_voter_cannot_write() {
    run_seeds(4, (3, 3), async |cluster, seed| {
        cluster.start_with_commits(3).await;
        cluster.nodes[2].host.get_disk().set_error_probability(DiskOperation::Sync, 1.0);
        cluster.commit_numbers(3).await;
        cluster.nodes[1].host.crash_process();
        let first_directory = cluster.nodes[1].copy_directory();
        cluster.nodes[1].lose_power();
        cluster.start_node(1).await;
        cluster.commit_numbers(3).await;

        let is_generation_synced = seed % 2 == 0;
        if is_generation_synced {
            cluster.nodes[2].host.get_disk().clear_faults();
            cluster.wait_for_convergence().await;
        }
        cluster.nodes[0].host.crash_process();
        cluster.nodes[2].host.crash_process();
        cluster.nodes[2].host.get_disk().clear_faults();
        if is_generation_synced {
            cluster.start_node(2).await;
            cluster.commit_numbers(3).await;
        } else {
            return_to_first_machine(cluster, 1, &first_directory).await;
            cluster.start_node(2).await;
            cluster.assert_no_leader(&[1, 2]).await;
        }
        cluster.start_with_commits(3).await;
    });
}

#[test]
fn confirm_no_read_of_a_leader_that_has_missed_a_generation() {
    for moved_index in 0..2 {
        run_seeds(2, (3, 3), async |cluster, _| {
            cluster.start_with_commits(3).await;
            cluster.nodes[1].host.crash_process();
            let confirmation = cluster.nodes[0].get_group().confirm_with_followers(&[]).await;
            let Ok(Confirmation::Complete { followers, .. }) = confirmation else {
                panic!("expected followers, got {confirmation:?}")
            };
            cluster.start_with_commits(3).await;
            let rpc = RpcClient::new(cluster.simulation.add_host("client").start_process().network);
            let ConfirmingFollower { address, key } = &followers[0];
            rpc.send_request(address, &GetTerm(*key)).await.unwrap();

            move_to_second_machine(cluster, moved_index).await;
            let result = rpc.send_request(address, &GetTerm(*key)).await;
            assert_eq!(result.map_err(|error| error.code), Err(ErrorCode::Unavailable));
        });
    }
}

#[test]
fn rejoin_after_each_reboot_while_one_of_five_voters_is_down() {
    run_seeds(10, (5, 5), async |cluster, seed| {
        cluster.start_with_commits(3).await;
        let indexes = [0, 1, 2, 3, 4].map(|offset| (seed as usize + offset) % 5);
        cluster.nodes[indexes[0]].host.crash_process();
        for &index in &indexes[1..] {
            cluster.nodes[index].lose_power();
            cluster.start_node(index).await;
            cluster.commit_numbers(3).await;
            time::sleep(Duration::from_secs(8)).await;
        }
        cluster.nodes[indexes[1]].host.crash_process();
        cluster.commit_numbers(3).await;
        cluster.start_with_commits(3).await;
    });
}

#[test]
fn distrust_two_first_machines_beside_a_voter_that_missed_both_moves() {
    run_seeds(4, (5, 5), async |cluster, _| {
        cluster.start_with_commits(3).await;
        cluster.nodes[0].host.crash_process();
        let mut first_directories = Vec::new();
        for index in 1..3 {
            cluster.nodes[index].host.crash_process();
            first_directories.push((index, cluster.nodes[index].copy_directory()));
            cluster.nodes[index].boot_count += 1;
            cluster.start_node(index).await;
            time::sleep(Duration::from_secs(8)).await;
            cluster.commit_numbers(3).await;
        }
        cluster.nodes.iter().for_each(|node| node.host.crash_process());
        for (index, directory) in &first_directories {
            return_to_first_machine(cluster, *index, directory).await;
        }
        cluster.start_node(0).await;
        cluster.assert_no_leader(&[0, 1, 2]).await;
        cluster.start_with_commits(3).await;
    });
}
