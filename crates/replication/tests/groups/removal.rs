//! A replica is erased only on current evidence from its own history.

use std::time::Duration;

use tokio::time;

use crate::cluster::{Cluster, run_seeds};

/// Moves the group to `members`, whose last node learns that it is one only after 20 s.
async fn add_uninformed_member(cluster: &mut Cluster, members: &[usize], max_delay: Duration) {
    let new_index = members[members.len() - 1];
    cluster.set_own_members(new_index, &Vec::from_iter(0..new_index));
    cluster.start_with_commits(3).await;
    cluster.simulation.set_network_delay(Duration::ZERO..=max_delay);
    cluster.set_members(members);
    time::sleep(Duration::from_secs(20)).await;
    cluster.simulation.set_network_delay(Duration::ZERO..=Duration::from_millis(1));
    cluster.set_own_members(new_index, members);
    cluster.wait_for_convergence().await;
}

#[test]
fn keep_a_new_learner_whose_member_list_omits_it() {
    run_seeds(40, (4, 3), async |cluster, _| {
        // A leader with the initial membership confirms no removal.
        cluster.start_with_commits(1).await;
        cluster.nodes[2].wipe_directory();
        cluster.nodes[3].host.crash_process();
        add_uninformed_member(cluster, &[0, 1, 3], Duration::from_millis(30)).await;
        for (_, list) in &cluster.nodes[3].groups {
            assert_eq!(*list.restored_lengths.lock(), [0, 0], "expected one start and one reset");
        }
    });
}

#[test]
fn keep_a_new_sole_voter_whose_member_list_omits_it() {
    run_seeds(100, (2, 1), async |cluster, _| {
        add_uninformed_member(cluster, &[1], Duration::from_millis(300)).await;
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
