//! Rebooted controllers beside an emptied one wait for the cluster maps that log nodes have cached.

use std::time::Duration;

use futures_util::future::join_all;
use pagefork_membership::MAP_FILE_NAME;
use pagefork_protocol::{cluster::NodeRole, directory::ResolveTenant};
use pagefork_simulated_platform::run_simulation;
use tokio::time;

use crate::cluster::{RECOVERY_TIMEOUT, TestCluster, TestNode, create_request};

fn reboot_and_erase_first_node(nodes: &[TestNode]) {
    nodes.iter().for_each(|node| node.host.get_disk().lose_power());
    nodes[0].host.get_disk().wipe_content();
    nodes.iter().for_each(|node| drop(node.start_process()));
}

#[test]
fn use_a_cached_map_whose_first_read_failed() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let entry = cluster.submit_request(&create_request(1, "acme")).await.unwrap();
        time::sleep(Duration::from_secs(5)).await;
        reboot_and_erase_first_node(&cluster.controllers);
        reboot_and_erase_first_node(&cluster.log_nodes);
        let TestNode { host, config } = &cluster.log_nodes[1];
        host.get_disk().mark_file_unreadable(&config.data_directory.join(MAP_FILE_NAME));
        time::sleep(RECOVERY_TIMEOUT).await;
        let request = ResolveTenant { name: entry.name.clone() };
        cluster.cluster.query_controller(&request).await.unwrap_err();

        host.get_disk().clear_faults();
        assert_eq!(cluster.submit_request(&request).await, Ok(entry.clone()));
        cluster.wait_until_serving().await;
        assert!(cluster.is_live_in_partition(entry.id).await);
    });
}

/// A known issue: former controllers with disks from the founding look the same to new log nodes.
#[test]
#[should_panic(expected = "the log nodes cannot join")]
fn expect_failure_emptied_controller_stops_a_cluster_without_log_nodes() {
    run_simulation(0, async |simulation| {
        let [controllers, log_nodes, storage_nodes] =
            [NodeRole::Controller, NodeRole::Log, NodeRole::Storage]
                .map(|role| [0, 1, 2].map(|index| TestNode::new(&simulation, role, index)));
        join_all(controllers.iter().map(TestNode::start_process)).await;
        reboot_and_erase_first_node(&controllers);
        let starts = join_all(log_nodes.iter().chain(&storage_nodes).map(TestNode::start_process));
        time::timeout(RECOVERY_TIMEOUT, starts).await.expect("the log nodes cannot join");
    });
}
