//! Leaders that are only partly cut off.

use std::{slice, time::Duration};

use tokio::time;

use crate::cluster::{Cluster, Node, run_seeds};

async fn wait_for_successor(cluster: &Cluster) {
    let has_successor = |cluster: &Cluster| cluster.nodes[1..].iter().any(Node::is_leader);
    cluster.wait_until("another leader", has_successor).await;
}

/// Closes the connections of node 0, after which only those that it opens succeed.
fn refuse_inbound_connections(cluster: &Cluster) {
    let (simulation, host) = (&cluster.simulation, &cluster.nodes[0].host);
    simulation.set_dns_record(host.get_name(), &simulation.add_host("unused"));
    simulation.reset_connections(host);
}

#[test]
fn replace_a_leader_that_reaches_only_a_minority() {
    run_seeds(4, (5, 5), async |cluster, _| {
        cluster.start_with_commits(3).await;
        let hosts = Vec::from_iter(cluster.nodes.iter().map(|node| node.host.clone()));
        hosts[4].crash_process();
        cluster.simulation.partition_network(slice::from_ref(&hosts[0]), &hosts[2..]);
        wait_for_successor(cluster).await;
        cluster.commit_numbers(3).await;
        cluster.simulation.heal_network();
        cluster.start_with_commits(3).await;
    });
}

#[test]
fn replace_a_leader_whose_round_trips_exceed_its_lease() {
    run_seeds(4, (3, 3), async |cluster, _| {
        cluster.start_with_commits(3).await;
        for follower in &cluster.nodes[1..] {
            let delay = Duration::from_millis(360);
            cluster.simulation.delay_responses(&cluster.nodes[0].host, &follower.host, delay);
        }
        wait_for_successor(cluster).await;
        cluster.commit_numbers(3).await;
    });
}

#[test]
fn replace_a_leader_that_accepts_no_connections() {
    run_seeds(4, (3, 3), async |cluster, _| {
        cluster.start_with_commits(3).await;
        refuse_inbound_connections(cluster);
        wait_for_successor(cluster).await;
        cluster.commit_numbers(3).await;
        time::sleep(Duration::from_secs(5)).await;
        cluster.assert_no_leader(&[0]).await;
    });
}

#[test]
fn keep_a_leader_that_accepts_no_connections_if_the_others_are_no_quorum() {
    run_seeds(2, (3, 3), async |cluster, _| {
        cluster.start_with_commits(3).await;
        cluster.nodes[2].host.crash_process();
        refuse_inbound_connections(cluster);
        time::sleep(Duration::from_secs(1)).await;
        for _ in 0..200 {
            cluster.propose_at(0).await.unwrap();
            time::sleep(Duration::from_millis(100)).await;
        }
    });
}

#[test]
fn replace_an_unusable_leader_whose_link_to_one_follower_is_cut() {
    run_seeds(4, (3, 3), async |cluster, seed| {
        cluster.start_with_commits(3).await;
        let hosts = Vec::from_iter(cluster.nodes.iter().map(|node| node.host.clone()));
        cluster.simulation.partition_network(&hosts[..1], &hosts[2..]);
        if seed % 2 == 0 {
            refuse_inbound_connections(cluster);
        } else {
            let stall_duration = Duration::from_secs(1000);
            hosts[0].set_job_delay(stall_duration..=stall_duration);
            drop(cluster.nodes[0].get_group().propose((1 << 32, Default::default())));
        }
        wait_for_successor(cluster).await;
        cluster.commit_numbers(3).await;
    });
}

#[test]
fn replace_a_leader_whose_links_drop_large_packets() {
    run_seeds(8, (3, 3), async |cluster, _| {
        cluster.start_with_commits(3).await;
        cluster.simulation.drop_large_segments(&cluster.nodes[0].host, 3000);
        wait_for_successor(cluster).await;
        cluster.commit_numbers(3).await;
        // Node 0 is the preferred leader.
        for _ in 0..600 {
            time::sleep(Duration::from_millis(100)).await;
            assert!(!cluster.nodes[0].is_leader());
        }
    });
}

#[test]
fn replace_a_leader_whose_large_packets_are_dropped() {
    run_seeds(8, (3, 3), async |cluster, _| {
        cluster.start_with_commits(3).await;
        cluster.simulation.drop_large_sent_segments(&cluster.nodes[0].host, 3000);
        wait_for_successor(cluster).await;
        cluster.commit_numbers(3).await;
        // Node 0 is the preferred leader.
        for _ in 0..600 {
            time::sleep(Duration::from_millis(100)).await;
            assert!(!cluster.nodes[0].is_leader());
        }
    });
}
