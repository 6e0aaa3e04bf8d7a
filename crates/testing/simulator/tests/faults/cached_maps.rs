//! Rebooted controllers beside an emptied one wait for the cluster maps that log nodes have cached.

use std::time::Duration;

use futures_util::future::join_all;
use pagefork_membership::{ClusterHealth, MAP_FILE_NAME};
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
        let TestNode { host, config, .. } = &cluster.log_nodes[1];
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

#[test]
fn start_a_new_cluster_whose_controller_was_emptied_before_its_first_partition() {
    for early_node_count in 0..3 {
        run_simulation(0, async |simulation| {
            let [controllers, log_nodes, storage_nodes] =
                [NodeRole::Controller, NodeRole::Log, NodeRole::Storage]
                    .map(|role| [0, 1, 2].map(|index| TestNode::new(&simulation, role, index)));
            let early_nodes =
                [&controllers, &log_nodes[..early_node_count], &storage_nodes[..early_node_count]];
            join_all(early_nodes.into_iter().flatten().map(TestNode::start_process)).await;
            reboot_and_erase_first_node(&controllers);
            let starts =
                join_all(log_nodes.iter().chain(&storage_nodes).map(TestNode::start_process));
            let mut clusters =
                time::timeout(RECOVERY_TIMEOUT, starts).await.expect("the nodes cannot join");
            let cluster = clusters.remove(0).unwrap();
            cluster.submit_to_controller(&create_request(1, "acme")).await.unwrap();
        });
    }
}

#[test]
fn take_no_cluster_for_new_while_one_node_knows_a_partition() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        time::sleep(Duration::from_secs(5)).await;
        cluster.query_host.crash_process();
        reboot_and_erase_first_node(&cluster.controllers);
        let nodes = || cluster.log_nodes.iter().chain(&cluster.storage_nodes);
        nodes().for_each(|node| node.host.get_disk().wipe_content());
        let starts = join_all(nodes().map(TestNode::start_process));
        assert!(time::timeout(RECOVERY_TIMEOUT, starts).await.is_err());
    });
}

#[test]
fn report_controllers_that_were_restored_to_before_another_joined() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        time::sleep(Duration::from_secs(5)).await;
        let disks = Vec::from_iter(cluster.controllers.iter().map(|node| node.host.get_disk()));
        let copies = Vec::from_iter(disks.iter().map(|disk| disk.create_copy()));
        let successor = TestNode::new(&simulation, NodeRole::Controller, 3);
        successor.start_process().await.unwrap();
        time::sleep(RECOVERY_TIMEOUT).await;
        assert_eq!(ClusterHealth::collect_health(&cluster.cluster).await.list_problems(), [""; 0]);

        successor.host.crash_process();
        for (disk, copy) in disks.iter().zip(&copies) {
            disk.lose_power();
            disk.restore_copy(copy);
        }
        cluster.controllers.iter().for_each(|node| drop(node.start_process()));
        time::sleep(RECOVERY_TIMEOUT).await;
        let problems = ClusterHealth::collect_health(&cluster.cluster).await.list_problems();
        assert!(problems.iter().any(|it| it.contains("Diverged histories")), "{problems:?}");
    });
}
