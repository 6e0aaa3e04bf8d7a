//! Founding a group, and converging on its member list.

use std::time::Duration;

use pagefork_replication::StateMachine;
use tokio::time;

use crate::cluster::run_seeds;

#[test]
fn create_the_group_only_when_all_members_respond() {
    run_seeds(2, (3, 3), async |cluster, _| {
        cluster.start_node(0).await;
        cluster.start_node(1).await;
        cluster.assert_no_leader(&[0, 1]).await;
        cluster.start_with_commits(1).await;
    });
}

#[test]
fn finish_founding_after_a_power_loss_at_any_stage() {
    run_seeds(40, (3, 3), async |cluster, seed| {
        cluster.start_stopped_nodes().await;
        time::sleep(Duration::from_millis(seed * 2)).await;
        let victim_mask = 1 + seed % 7;
        (0..3)
            .filter(|index| victim_mask >> index & 1 == 1)
            .for_each(|index| cluster.nodes[index].lose_power());
        cluster.start_with_commits(1).await;
    });
}

#[test]
fn create_no_second_history_when_two_members_are_wiped() {
    run_seeds(6, (3, 3), async |cluster, seed| {
        cluster.start_stopped_nodes().await;
        cluster.commit_numbers(1).await;
        (0..3)
            .filter(|index| *index != seed as usize % 3)
            .for_each(|index| cluster.nodes[index].wipe_directory());
        cluster.nodes[seed as usize % 3].host.crash_process();
        cluster.start_stopped_nodes().await;
        cluster.assert_no_leader(&[0, 1, 2]).await;
    });
}

#[test]
fn grow_shrink_and_move_to_disjoint_nodes_under_commits() {
    run_seeds(3, (6, 1), async |cluster, _| {
        cluster.start_with_commits(150).await;
        for members in [&[0, 1, 2][..], &[2, 1, 0, 3, 4], &[0, 1, 2], &[3, 4, 5], &[0]] {
            cluster.set_members(members);
            cluster.commit_numbers(100).await;
            cluster.wait_for_convergence().await;
        }
        let has_dropped_data = |node: &crate::cluster::Node| {
            node.get_list().capture_snapshot().is_empty() && node.list_files("snapshot-").is_empty()
        };
        cluster
            .wait_until("removal", |cluster| cluster.nodes[1..].iter().all(has_dropped_data))
            .await;
    });
}

#[test]
fn keep_a_former_member_until_its_replacement_has_caught_up() {
    run_seeds(3, (4, 3), async |cluster, _| {
        cluster.start_with_commits(5).await;
        cluster.nodes[3].host.crash_process();
        cluster.set_members(&[0, 1, 3]);
        cluster.assert_no_leader(&[2]).await;
        cluster.check_list(&cluster.nodes[2]);
        cluster.nodes[1].host.crash_process();
        cluster.commit_numbers(5).await;
        cluster.start_with_commits(1).await;
    });
}

#[test]
fn keep_commits_when_a_lagging_member_is_preferred_and_the_leader_is_replaced() {
    run_seeds(5, (4, 3), async |cluster, _| {
        cluster.start_with_commits(3).await;
        cluster.isolate_node(2);
        cluster.commit_numbers(150).await;
        cluster.nodes[0].host.crash_process();
        cluster.simulation.heal_network();
        cluster.set_members(&[2, 1, 3]);
        cluster.commit_numbers(3).await;
        cluster.wait_for_convergence().await;
    });
}

#[test]
fn elect_no_leader_until_every_founder_has_recorded_the_group() {
    run_seeds(2, (3, 3), async |cluster, _| {
        cluster.restart_with_failing_disk(2).await;
        cluster.start_stopped_nodes().await;
        cluster.assert_no_leader(&[0, 1]).await;
        cluster.nodes[2].host.get_disk().clear_faults();
        cluster.start_with_commits(1).await;
    });
}

#[test]
fn found_the_group_when_an_unused_identity_is_corrupt() {
    run_seeds(3, (3, 3), async |cluster, seed| {
        let index = seed as usize % 3;
        cluster.start_node(index).await;
        cluster.assert_no_leader(&[index]).await;
        let node = &cluster.nodes[index];
        node.host.crash_process();
        node.host.get_disk().flip_bit(&node.list_files("group-")[0], 100);
        cluster.start_with_commits(1).await;
    });
}
