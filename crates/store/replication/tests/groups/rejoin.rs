//! Members that return with a current, old or empty disk.

use crate::cluster::{Cluster, run_seeds};

/// Leaves the last commits on nodes 0 and 1 only, isolates node 0, and gives node 1 an empty or old
/// directory, in the same boot or a later one.
async fn lose_commits_on_node_1(cluster: &mut Cluster, seed: u64) {
    cluster.start_with_commits(3).await;
    let old_copy = cluster.nodes[1].copy_directory();
    cluster.nodes[2].host.crash_process();
    cluster.commit_numbers(3).await;
    cluster.isolate_node(0);
    cluster.nodes[1].restore_directory(&if seed & 1 == 0 { old_copy } else { Vec::new() });
    if seed & 2 == 0 {
        cluster.nodes[1].lose_power();
    }
    cluster.start_stopped_nodes().await;
}

#[test]
fn count_an_old_or_empty_disk_in_no_quorum_until_it_is_repaired() {
    run_seeds(8, (3, 3), async |cluster, seed| {
        lose_commits_on_node_1(cluster, seed).await;
        cluster.assert_no_leader(&[1, 2]).await;
        cluster.simulation.heal_network();
        cluster.wait_for_convergence().await;
    });
}

#[test]
fn count_a_repaired_member_in_the_quorum() {
    run_seeds(12, (3, 3), async |cluster, seed| {
        cluster.start_with_commits(3).await;
        let index = seed as usize % 3;
        let old_copy = cluster.nodes[index].copy_directory();
        cluster.commit_numbers(150).await;
        cluster.nodes[index].restore_directory(&if seed & 1 == 0 { old_copy } else { Vec::new() });
        if seed & 2 == 0 {
            cluster.nodes[index].lose_power();
        }
        cluster.start_with_commits(100).await;
        cluster.nodes[(index + 1) % 3].host.crash_process();
        cluster.commit_numbers(3).await;
        cluster.start_with_commits(0).await;
    });
}

#[test]
fn acknowledge_nothing_to_a_deposed_leader_from_an_old_disk() {
    run_seeds(4, (3, 3), async |cluster, seed| {
        cluster.start_with_commits(3).await;
        let old_copy = cluster.nodes[1].copy_directory();
        cluster.nodes[0].host.pause_process();
        cluster.commit_numbers(3).await;
        cluster.isolate_node(2);
        cluster.nodes[1].restore_directory(&old_copy);
        if seed & 1 == 0 {
            cluster.nodes[1].lose_power();
        }
        cluster.simulation.reset_connections(&cluster.nodes[0].host);
        cluster.start_node(1).await;
        cluster.nodes[0].host.resume_process();
        assert!(cluster.nodes[0].confirm_leadership().await.is_err());
        cluster.assert_no_leader(&[0, 1]).await;
        cluster.simulation.heal_network();
        cluster.start_with_commits(3).await;
    });
}

#[test]
fn recover_when_two_of_three_are_killed_and_one_restarts() {
    run_seeds(6, (3, 3), async |cluster, seed| {
        cluster.start_with_commits(3).await;
        let index = seed as usize % 3;
        cluster.nodes[index].host.crash_process();
        cluster.nodes[(index + 1 + seed as usize / 3) % 3].host.crash_process();
        cluster.start_node(index).await;
        cluster.commit_numbers(3).await;
        cluster.start_with_commits(0).await;
    });
}

#[test]
fn recover_from_a_cluster_power_loss_with_one_old_or_empty_disk() {
    run_seeds(4, (3, 3), async |cluster, seed| {
        lose_commits_on_node_1(cluster, seed).await;
        cluster.nodes.iter_mut().for_each(|node| node.lose_power());
        cluster.simulation.heal_network();
        cluster.start_with_commits(3).await;
    });
}

#[test]
fn wait_for_the_override_when_every_disk_is_an_old_copy() {
    for size in [1, 3] {
        run_seeds(2, (size, size), async |cluster, _| {
            cluster.start_with_commits(100).await;
            let copies: Vec<_> = cluster.nodes.iter().map(|node| node.copy_directory()).collect();
            cluster.commit_numbers(3).await;
            cluster.nodes.iter().zip(&copies).for_each(|(node, copy)| node.restore_directory(copy));
            cluster.start_stopped_nodes().await;
            cluster.assert_no_leader(&Vec::from_iter(0..size)).await;

            cluster.acknowledged.truncate(100);
            for node in &mut cluster.nodes {
                node.host.crash_process();
                node.config.force_recovery = Some(Vec::new());
            }
            cluster.start_with_commits(3).await;
        });
    }
}

#[test]
fn continue_from_the_last_intact_member_with_the_override() {
    run_seeds(3, (3, 3), async |cluster, _| {
        cluster.start_with_commits(100).await;
        cluster.nodes[0].wipe_directory();
        cluster.nodes[1].wipe_directory();
        cluster.nodes[2].config.force_recovery = Some(cluster.get_addresses(&[2]));
        cluster.start_node(2).await;
        cluster.commit_numbers(3).await;
        cluster.start_with_commits(3).await;
    });
}

#[test]
fn refuse_a_vote_from_a_fenced_replica_to_a_candidate_that_lacks_commits() {
    run_seeds(3, (3, 3), async |cluster, _| {
        cluster.start_with_commits(3).await;
        let old_copy = cluster.nodes[1].copy_directory();
        cluster.nodes[2].host.crash_process();
        cluster.commit_numbers(3).await;
        cluster.nodes[1].restore_directory(&old_copy);
        cluster.nodes[1].lose_power();
        cluster.restart_with_failing_disk(0).await;
        cluster.start_stopped_nodes().await;
        cluster.assert_no_leader(&[1, 2]).await;
        cluster.nodes[0].host.get_disk().clear_faults();
        cluster.start_with_commits(3).await;
    });
}

#[test]
fn refuse_a_deposed_leader_on_a_fenced_replica() {
    run_seeds(3, (3, 3), async |cluster, _| {
        cluster.start_with_commits(3).await;
        let old_copy = cluster.nodes[1].copy_directory();
        cluster.isolate_node(0);
        cluster.commit_numbers(3).await;
        cluster.nodes[1].restore_directory(&old_copy);
        cluster.nodes[1].lose_power();
        cluster.restart_with_failing_disk(2).await;
        // Discards the delayed requests that would tell node 0 the new term.
        cluster.simulation.reset_connections(&cluster.nodes[0].host);
        cluster.simulation.heal_network();
        cluster.simulation.block_link(&cluster.nodes[0].host, &cluster.nodes[2].host);
        cluster.start_node(1).await;
        cluster.assert_no_leader(&[0, 1]).await;
        cluster.nodes[2].host.get_disk().clear_faults();
        cluster.simulation.heal_network();
        cluster.start_with_commits(3).await;
    });
}

#[test]
fn wait_for_an_absent_member_after_a_cluster_power_loss() {
    run_seeds(4, (3, 3), async |cluster, seed| {
        // Only node 0 holds the last commits, and nothing on the other two disks shows that.
        lose_commits_on_node_1(cluster, seed * 4).await;
        cluster.nodes.iter_mut().for_each(|node| node.lose_power());
        cluster.start_stopped_nodes().await;
        cluster.assert_no_leader(&[1, 2]).await;
        let message = cluster.propose_at(2).await.unwrap_err().message;
        assert!(message.contains(r#"["host0:1"] may hold commits"#), "{message}");
        cluster.simulation.heal_network();
        cluster.start_with_commits(3).await;
    });
}

#[test]
fn continue_without_a_destroyed_member_after_a_cluster_power_loss() {
    for size in [3, 5] {
        run_seeds(2 * size as u64, (size, size), async |cluster, seed| {
            let (destroyed_index, is_forced) = (seed as usize / 2, seed % 2 == 0);
            cluster.start_with_commits(100).await;
            cluster.nodes[destroyed_index].wipe_directory();
            cluster.commit_numbers(3).await;
            cluster.nodes.iter_mut().for_each(|node| node.lose_power());
            let survivor_indexes: Vec<_> = (0..size).filter(|i| *i != destroyed_index).collect();
            for &index in &survivor_indexes {
                cluster.nodes[index].config.force_recovery =
                    is_forced.then(|| cluster.get_addresses(&survivor_indexes));
                cluster.start_node(index).await;
            }
            if is_forced {
                cluster.commit_numbers(3).await;
                let have_all_votes = |cluster: &Cluster| {
                    let mut survivors = survivor_indexes.iter().map(|index| &cluster.nodes[*index]);
                    survivors.all(|node| {
                        let voters = node.get_group().list_voters();
                        voters.len() == size - 1 && voters.contains(&node.config.address)
                    })
                };
                cluster.wait_until("every survivor is a voter", have_all_votes).await;
            } else {
                cluster.assert_no_leader(&survivor_indexes).await;
            }
            cluster.start_with_commits(3).await;
        });
    }
}
