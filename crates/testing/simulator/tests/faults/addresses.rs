//! Stale DNS records, and addresses that pass from one node to another.

use std::time::Duration;

use pagefork_membership::ClusterHealth;
use pagefork_protocol::cluster::{DrainNode, NodeRole, Ping, RemoveNode};
use pagefork_simulated_platform::run_simulation;
use pagefork_types::ErrorCode;
use tokio::time;

use crate::{
    cluster::{RECOVERY_TIMEOUT, TestCluster, TestNode, create_request},
    tenant::TestTenant,
};

async fn drain_and_remove(cluster: &TestCluster, address: &str) {
    let node_id = cluster.cluster.get_map().find_node(address).unwrap().id;
    cluster.submit_request(&DrainNode { node_id, is_draining: true }).await.unwrap();
    time::sleep(RECOVERY_TIMEOUT).await;
    cluster.submit_request(&RemoveNode { node_id }).await.unwrap();
}

#[test]
fn refuse_another_node_on_direct_and_relayed_connections() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        for (host_index, expected_result) in [(1, Err(ErrorCode::Unavailable)), (0, Ok(()))] {
            simulation.set_dns_record("Log0", &cluster.log_nodes[host_index].host);
            let rpc = cluster.cluster.get_rpc_client().create_separate_client();
            for address in ["Log0:1", "Log0:1 via Log2:1"] {
                let result = rpc.send_request(address, &Ping).await;
                assert_eq!(result.map_err(|error| error.code), expected_result, "{address}");
            }
        }
    });
}

#[test]
fn recover_after_nodes_restart_with_permuted_dns_records() {
    for role_index in 0..3 {
        run_simulation(0, async |simulation| {
            let cluster = TestCluster::start(&simulation).await;
            let mut tenant = TestTenant::create(&cluster, 1).await;
            tenant.write_pages(0..1, 1).await.unwrap();
            let nodes =
                [&cluster.log_nodes, &cluster.controllers, &cluster.storage_nodes][role_index];
            nodes.iter().for_each(|node| drop(node.start_process()));
            for (offset, duration) in [(1, Duration::from_secs(2)), (0, RECOVERY_TIMEOUT)] {
                for (index, node) in nodes.iter().enumerate() {
                    let host = &nodes[(index + offset) % nodes.len()].host;
                    simulation.set_dns_record(node.host.get_name(), host);
                }
                time::sleep(duration).await;
            }
            assert_eq!(
                ClusterHealth::collect_health(&cluster.cluster).await.list_problems(),
                [""; 0]
            );
            tenant.write_pages(1..32, 2).await.unwrap();
            tenant.verify_pages().await;
        });
    }
}

#[test]
fn count_a_storage_node_with_two_names_as_one_replica() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        tenant.write_pages(0..1, 1).await.unwrap();
        time::sleep(RECOVERY_TIMEOUT).await;
        let [first, second, third] = &cluster.storage_nodes[..] else { unreachable!() };
        simulation.set_dns_record(first.host.get_name(), &second.host);
        first.host.crash_process();
        third.host.crash_process();
        tenant.write_pages(0..1, 2).await.unwrap();
        time::sleep(RECOVERY_TIMEOUT * 2).await;

        simulation.set_dns_record(first.host.get_name(), &first.host);
        second.erase_and_restart();
        first.start_process();
        third.start_process();
        time::sleep(RECOVERY_TIMEOUT).await;
        tenant.verify_pages().await;
    });
}

#[test]
fn drain_a_log_node_whose_address_reaches_its_successor() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let successor = TestNode::new(&simulation, NodeRole::Log, 3);
        cluster.log_nodes[0].host.crash_process();
        simulation.set_dns_record("Log0", &successor.host);
        time::sleep(Duration::from_secs(8)).await;
        successor.start_process().await.unwrap();
        time::sleep(Duration::from_secs(5)).await;
        drain_and_remove(&cluster, "Log0:1").await;
    });
}

#[test]
fn find_the_leader_after_its_address_has_passed_to_a_storage_node() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let tenant_id = cluster.submit_request(&create_request(1, "acme")).await.unwrap().id;
        assert!(cluster.is_live_in_partition(tenant_id).await);
        let map = cluster.cluster.get_map();
        let address = &map.list_replica_addresses(tenant_id.get_initial_partition_id())[0];
        TestNode::new(&simulation, NodeRole::Log, 3).start_process().await.unwrap();
        drain_and_remove(&cluster, address).await;

        let is_removed = |node: &&TestNode| node.config.descriptor.address == *address;
        let mut node = cluster.log_nodes.iter().find(is_removed).unwrap().clone();
        node.config.descriptor.role = NodeRole::Storage;
        node.erase_and_restart();
        time::sleep(Duration::from_secs(5)).await;
        assert!(cluster.is_live_in_partition(tenant_id).await);
    });
}

#[test]
fn join_through_another_name_of_a_controller() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        for (index, controller) in cluster.controllers.iter().enumerate() {
            simulation.set_dns_record("controllers", &controller.host);
            let mut node = TestNode::new(&simulation, NodeRole::Query, 1 + index);
            node.config.join_addresses = vec!["controllers:1".to_owned()];
            time::timeout(RECOVERY_TIMEOUT, node.start_process()).await.unwrap().unwrap();
        }
    });
}

#[test]
fn join_without_backoff_while_one_controller_is_unreachable() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        // One of them leads.
        for (index, controller) in cluster.controllers.iter().enumerate() {
            let node = TestNode::new(&simulation, NodeRole::Query, 1 + index);
            simulation.block_link(&node.host, &controller.host);
            simulation.block_link(&controller.host, &node.host);
            let start_time = time::Instant::now();
            node.start_process().await.unwrap();
            // In simulated time. The first scheduled probe is due after 4 to 12 s.
            let duration = start_time.elapsed();
            assert!(duration < Duration::from_secs(3), "index={index} duration={duration:?}");
        }
    });
}
