//! A replica is erased only on current evidence from its own history.

use std::time::Duration;

use tokio::time;

use crate::cluster::{Cluster, run_seeds};

fn get_restore_count(cluster: &Cluster, index: usize) -> usize {
    cluster.nodes[index].get_list().restored_lengths.lock().len()
}

/// Returns when the sole voter, node 0, has reset node 1, whose own member list omits it. The leader adds
/// that learner only after the paused node 2 has answered its reset too.
async fn reset_uninformed_member(cluster: &mut Cluster) {
    cluster.group_count = 1;
    cluster.set_own_members(1, &[0, 1]);
    cluster.start_with_commits(3).await;
    // A leader with the initial membership confirms no removal.
    for members in [&[0, 2][..], &[0]] {
        cluster.set_members(members);
        cluster.wait_for_convergence().await;
    }
    time::sleep(Duration::from_secs(1)).await;
    let delay = Duration::from_millis(10);
    cluster.simulation.set_network_delay(delay..=delay);
    cluster.set_own_members(1, &[0]);
    cluster.set_members(&[0, 1, 2]);
    cluster.wait_until("the reset", |cluster| get_restore_count(cluster, 1) == 2).await;
    cluster.nodes[2].host.pause_process();
}

#[test]
fn keep_a_new_learner_whose_member_list_omits_it() {
    run_seeds(2, (3, 1), async |cluster, _| {
        reset_uninformed_member(cluster).await;
        time::sleep(Duration::from_millis(700)).await;
        cluster.nodes[2].host.resume_process();
        cluster.wait_for_convergence().await;
        assert_eq!(get_restore_count(cluster, 1), 2, "expected one start and one reset");
    });
}

#[test]
fn keep_a_new_sole_voter_whose_member_list_omits_it() {
    run_seeds(30, (3, 1), async |cluster, seed| {
        reset_uninformed_member(cluster).await;
        // A response that is sent meanwhile waits for its retransmission, and later streams overtake it.
        cluster.simulation.block_link(&cluster.nodes[0].host, &cluster.nodes[1].host);
        time::sleep(Duration::from_millis(25 * seed)).await;
        cluster.simulation.heal_network();
        cluster.nodes[2].host.resume_process();
        cluster.set_members(&[1]);
        cluster.set_own_members(1, &[1]);
        time::sleep(Duration::from_secs(2)).await;
        cluster.wait_for_convergence().await;
    });
}

#[test]
fn converge_when_a_move_is_cancelled_after_it_removed_the_leader() {
    run_seeds(2, (2, 1), async |cluster, _| {
        cluster.start_with_commits(3).await;
        cluster.set_members(&[1]);
        let is_removed =
            |cluster: &Cluster| cluster.nodes[0].get_group().list_voters() == ["host1:1"];
        cluster.wait_until("the removal of node 0", is_removed).await;
        cluster.set_members(&[0]);
        cluster.wait_for_convergence().await;
    });
}

#[test]
fn erase_no_replica_for_the_leader_of_another_history() {
    run_seeds(2, (5, 3), async |cluster, seed| {
        cluster.set_own_members(3, &[]);
        cluster.start_with_commits(3).await;
        cluster.set_own_members(3, &[3]);
        cluster.wait_until("the second founding", |cluster| cluster.nodes[3].is_leader()).await;
        cluster.set_own_members(3, &[3, 4]);
        let has_grown = |cluster: &Cluster| cluster.nodes[3].get_group().list_voters().len() == 2;
        cluster.wait_until("the second history has two voters", has_grown).await;
        if seed == 0 {
            cluster.set_own_members(3, &[3, 4, 0, 1, 2]);
        } else {
            cluster.nodes[0].host.crash_process();
            cluster.simulation.block_link(&cluster.nodes[1].host, &cluster.nodes[2].host);
            cluster.set_members(&[3, 4]);
        }
        time::sleep(Duration::from_secs(5)).await;
        cluster.nodes[1..3].iter().for_each(|node| cluster.check_list(node));
    });
}
