//! Failures and full disks during drains, replacements and planned stops.

use std::time::Duration;

use pagefork_membership::{ClusterHealth, NodeHealth};
use pagefork_protocol::cluster::{DrainNode, GetPartitionStatus, NodeRole};
use pagefork_simulated_platform::{Simulation, run_simulation};
use pagefork_storage::admin::GetStorageStatistics;
use tokio::time;

use crate::{
    cluster::{POLL_INTERVAL, RECOVERY_TIMEOUT, TestCluster, TestNode},
    tenant::TestTenant,
};

/// Is below a log node's `min_free_disk_bytes`.
const LOW_FREE_BYTES: u64 = 40 << 20;

async fn start_with_tenant(simulation: &Simulation) -> (TestCluster, TestTenant) {
    let cluster = TestCluster::start(simulation).await;
    let mut tenant = TestTenant::create(&cluster, 1).await;
    tenant.write_pages(0..1, 1).await.unwrap();
    (cluster, tenant)
}

/// Returns a stopped node in the failure domain of `node`.
fn create_successor(simulation: &Simulation, node: &TestNode, index: usize) -> TestNode {
    let mut successor = TestNode::new(simulation, node.config.descriptor.role, index);
    successor.config.descriptor.failure_domain = node.config.descriptor.failure_domain.clone();
    successor
}

async fn join_cluster(cluster: &TestCluster, node: &TestNode) {
    node.start_process().await.unwrap();
    let address = &node.config.descriptor.address;
    let mut maps = cluster.cluster.subscribe_to_map();
    maps.wait_for(|map| map.find_node(address).is_some()).await.unwrap();
}

async fn drain_node(cluster: &TestCluster, node: &TestNode) {
    let node_id = cluster.cluster.get_map().find_node(&node.config.descriptor.address).unwrap().id;
    cluster.submit_request(&DrainNode { node_id, is_draining: true }).await.unwrap();
}

async fn assess_node(cluster: &TestCluster, node: &TestNode) -> NodeHealth {
    let health = ClusterHealth::collect_health(&cluster.cluster).await;
    health.assess_node(health.map.find_node(&node.config.descriptor.address).unwrap())
}

#[test]
fn keep_the_quorum_when_the_domain_of_a_move_fails() {
    for index in 0..3 {
        run_simulation(index as u64, async |simulation| {
            let (cluster, mut tenant) = start_with_tenant(&simulation).await;
            let old_node = &cluster.log_nodes[index];
            let successor = create_successor(&simulation, old_node, 3);
            join_cluster(&cluster, &successor).await;
            drain_node(&cluster, old_node).await;
            let partition_id = tenant.get_main_address().tenant_id.get_initial_partition_id();
            let request = GetPartitionStatus { partition_id };
            let wait_for_promotion = async {
                while !(cluster.cluster.query_partition(partition_id, &request).await)
                    .is_ok_and(|it| it.voters.contains(&successor.config.descriptor.address))
                {
                    time::sleep(Duration::from_millis(5)).await;
                }
            };
            time::timeout(RECOVERY_TIMEOUT, wait_for_promotion).await.unwrap();
            old_node.host.crash_process();
            successor.host.crash_process();
            time::sleep(Duration::from_secs(5)).await;
            tenant.write_pages(0..1, 2).await.unwrap();
            tenant.verify_pages().await;
        });
    }
}

#[test]
fn leave_a_drained_log_target_that_is_low_on_space() {
    run_simulation(0, async |simulation| {
        let (cluster, tenant) = start_with_tenant(&simulation).await;
        let old_node = &cluster.log_nodes[0];
        let [target, spare] = [3, 4].map(|index| create_successor(&simulation, old_node, index));
        target.host.get_disk().set_capacity(LOW_FREE_BYTES);
        join_cluster(&cluster, &target).await;
        drain_node(&cluster, old_node).await;
        time::sleep(Duration::from_secs(20)).await;
        let partition_id = tenant.get_main_address().tenant_id.get_initial_partition_id();
        let health = ClusterHealth::collect_health(&cluster.cluster).await;
        let status = &health.partitions[&partition_id].group;
        assert_eq!((status.ready_voters.len(), status.learners.len()), (3, 1), "{status:?}");
        join_cluster(&cluster, &spare).await;
        drain_node(&cluster, &target).await;
        time::sleep(RECOVERY_TIMEOUT).await;
        for node in [old_node, &target] {
            assert_eq!(assess_node(&cluster, node).await.replica_count, 0);
        }
        tenant.verify_pages().await;
    });
}

#[test]
fn copy_no_segment_into_the_last_space_of_a_new_replica() {
    run_simulation(0, async |simulation| {
        let (cluster, mut tenant) = start_with_tenant(&simulation).await;
        for first_page in (0..2048).step_by(256) {
            tenant.write_pages(first_page..first_page + 256, 2).await.unwrap();
        }
        time::sleep(RECOVERY_TIMEOUT).await;
        let old_node = &cluster.storage_nodes[0];
        let [target, spare] = [3, 4].map(|it| TestNode::new(&simulation, NodeRole::Storage, it));
        // The segment has 8 MiB.
        target.host.get_disk().set_capacity(9 << 20);
        old_node.host.crash_process();
        join_cluster(&cluster, &target).await;
        drain_node(&cluster, old_node).await;
        time::sleep(Duration::from_secs(20)).await;
        let used_bytes = target.host.get_disk().get_used_bytes();
        assert!(used_bytes < 4 << 20, "used_bytes={used_bytes}");

        join_cluster(&cluster, &spare).await;
        drain_node(&cluster, &target).await;
        time::sleep(RECOVERY_TIMEOUT).await;
        for node in [old_node, &target] {
            assert_eq!(assess_node(&cluster, node).await.replica_count, 0);
        }
        tenant.verify_pages().await;
    });
}

/// Drains `old_node` to a target with `capacity_bytes`, and then adds a spare with enough space.
async fn check_drain_with_small_target(
    simulation: &Simulation,
    cluster: &TestCluster,
    old_node: &TestNode,
    capacity_bytes: u64,
) {
    let [target, spare] = [3, 4].map(|index| create_successor(simulation, old_node, index));
    target.host.get_disk().set_capacity(capacity_bytes);
    join_cluster(cluster, &target).await;
    drain_node(cluster, old_node).await;
    time::sleep(Duration::from_secs(20)).await;
    join_cluster(cluster, &spare).await;
    time::sleep(Duration::from_secs(600)).await;
    let replica_count = assess_node(cluster, old_node).await.replica_count;
    assert_eq!(replica_count, 0, "the drain has not ended");
}

#[test]
fn finish_a_drain_beside_a_small_log_target() {
    run_simulation(0, async |simulation| {
        let (cluster, _) = start_with_tenant(&simulation).await;
        let old_node = &cluster.log_nodes[0];
        check_drain_with_small_target(&simulation, &cluster, old_node, LOW_FREE_BYTES).await;
    });
}

#[test]
fn finish_a_drain_beside_a_small_storage_target() {
    run_simulation(0, async |simulation| {
        let (cluster, mut tenant) = start_with_tenant(&simulation).await;
        // The segment has 8 MiB.
        for first_page in (0..2048).step_by(256) {
            tenant.write_pages(first_page..first_page + 256, 2).await.unwrap();
        }
        time::sleep(RECOVERY_TIMEOUT).await;
        let old_node = &cluster.storage_nodes[0];
        check_drain_with_small_target(&simulation, &cluster, old_node, 9 << 20).await;
    });
}

#[test]
fn refuse_the_stop_of_a_required_voter_that_is_low_on_space() {
    run_simulation(0, async |simulation| {
        let (cluster, _) = start_with_tenant(&simulation).await;
        for nodes in [&cluster.log_nodes, &cluster.controllers] {
            let disk = nodes[1].host.get_disk();
            disk.set_capacity(disk.get_used_bytes() + LOW_FREE_BYTES);
            time::sleep(Duration::from_secs(3)).await;
            assert_eq!(assess_node(&cluster, &nodes[1]).await.stop_blocker, None);
            nodes[2].host.crash_process();
            time::sleep(Duration::from_secs(3)).await;
            let blocker = assess_node(&cluster, &nodes[1]).await.stop_blocker.unwrap();
            assert!(blocker.ends_with("would lose its quorum"), "{blocker}");
        }
    });
}

#[test]
fn refuse_the_stop_of_a_required_storage_node_that_responds_late() {
    run_simulation(0, async |simulation| {
        let (cluster, _) = start_with_tenant(&simulation).await;
        let nodes = &cluster.storage_nodes;
        time::sleep(Duration::from_secs(3)).await;
        nodes[1].host.pause_process();
        assert_eq!(assess_node(&cluster, &nodes[1]).await.stop_blocker, None);
        nodes[2].host.crash_process();
        let blocker = assess_node(&cluster, &nodes[1]).await.stop_blocker.unwrap();
        assert!(blocker.ends_with("too few other complete replicas"), "{blocker}");
    });
}

#[test]
fn trim_no_record_that_only_the_domain_of_a_move_holds() {
    run_simulation(0, async |simulation| {
        let (cluster, mut tenant) = start_with_tenant(&simulation).await;
        time::sleep(RECOVERY_TIMEOUT).await;
        let nodes = &cluster.storage_nodes;
        let successor = create_successor(&simulation, &nodes[0], 3);
        nodes[1..].iter().for_each(|node| node.host.crash_process());
        join_cluster(&cluster, &successor).await;
        drain_node(&cluster, &nodes[0]).await;
        time::sleep(Duration::from_secs(10)).await;
        assert_eq!(assess_node(&cluster, &successor).await.replica_count, 1);
        tenant.write_pages(0..1, 2).await.unwrap();
        time::sleep(2 * RECOVERY_TIMEOUT).await;

        nodes[0].erase_and_restart();
        successor.erase_and_restart();
        nodes[1..].iter().for_each(|node| drop(node.start_process()));
        time::sleep(RECOVERY_TIMEOUT).await;
        tenant.verify_pages().await;
    });
}

#[test]
fn replace_a_storage_node_that_is_cut_off_only_from_the_log() {
    run_simulation(0, async |simulation| {
        let (cluster, mut tenant) = start_with_tenant(&simulation).await;
        let old_node = &cluster.storage_nodes[0];
        // The spare shares another node's failure domain, so no balancing move replaces `old_node`.
        let spare = create_successor(&simulation, &cluster.storage_nodes[1], 3);
        join_cluster(&cluster, &spare).await;
        time::sleep(RECOVERY_TIMEOUT).await;
        let log_hosts = Vec::from_iter(cluster.log_nodes.iter().map(|node| node.host.clone()));
        simulation.partition_network(std::slice::from_ref(&old_node.host), &log_hosts);
        tenant.write_pages(0..1, 7).await.unwrap();
        for (wait_seconds, expected_count) in [(240, 1), (180, 0), (180, 0)] {
            time::sleep(Duration::from_secs(wait_seconds)).await;
            assert_eq!(assess_node(&cluster, old_node).await.replica_count, expected_count);
        }
        tenant.verify_pages().await;

        simulation.heal_network();
        time::sleep(RECOVERY_TIMEOUT).await;
        assert_eq!(assess_node(&cluster, old_node).await.replica_count, 1);
    });
}

#[test]
fn replace_a_log_node_whose_disk_is_too_full_to_found_a_partition() {
    run_simulation(0, async |simulation| {
        let (cluster, mut tenant) = start_with_tenant(&simulation).await;
        // The first log node of the map gets a replica of the next partition.
        let map = cluster.cluster.get_map();
        let descriptor = &map.list_nodes(NodeRole::Log).next().unwrap().descriptor;
        let old_node =
            cluster.log_nodes.iter().find(|it| it.config.descriptor == *descriptor).unwrap();
        old_node.host.get_disk().set_capacity(old_node.host.get_disk().get_used_bytes());
        join_cluster(&cluster, &TestNode::new(&simulation, NodeRole::Log, 3)).await;
        time::sleep(Duration::from_secs(10)).await;
        assert!(!cluster.cluster.get_map().unfounded_partition_ids.is_empty());
        drain_node(&cluster, old_node).await;
        time::sleep(RECOVERY_TIMEOUT).await;
        assert_eq!(assess_node(&cluster, old_node).await.removal_blocker, None);
        tenant.write_pages(0..1, 2).await.unwrap();
    });
}

#[test]
fn follow_the_cluster_map_while_the_disk_is_stalled() {
    run_simulation(0, async |simulation| {
        let (cluster, _) = start_with_tenant(&simulation).await;
        let stall_duration = Duration::from_secs(3600);
        cluster.query_host.set_job_delay(stall_duration..=stall_duration);
        for index in 3..6 {
            let node = TestNode::new(&simulation, NodeRole::Storage, index);
            time::timeout(RECOVERY_TIMEOUT, join_cluster(&cluster, &node)).await.unwrap();
        }
    });
}

#[test]
fn refuse_the_stop_of_a_leader_whose_followers_cannot_reach_each_other() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        // The first controller is the preferred leader.
        time::sleep(RECOVERY_TIMEOUT).await;
        let hosts = Vec::from_iter(cluster.controllers.iter().map(|node| node.host.clone()));
        simulation.partition_network(&hosts[1..2], &hosts[2..]);
        for (index, node) in cluster.controllers.iter().enumerate() {
            assert_eq!(assess_node(&cluster, node).await.stop_blocker.is_some(), index == 0);
        }
        let problems = ClusterHealth::collect_health(&cluster.cluster).await.list_problems();
        let prefix = "the followers of the controller cannot reach each other";
        assert!(problems.iter().any(|it| it.starts_with(prefix)), "problems={problems:?}");
        simulation.heal_network();
        time::sleep(RECOVERY_TIMEOUT).await;
        assert_eq!(assess_node(&cluster, &cluster.controllers[0]).await.stop_blocker, None);
    });
}

#[test]
fn repair_a_small_segment_on_a_node_that_has_refused_a_large_one() {
    run_simulation(0, async |simulation| {
        let (cluster, mut tenant) = start_with_tenant(&simulation).await;
        // The segment has 8 MiB.
        for first_page in (0..2048).step_by(256) {
            tenant.write_pages(first_page..first_page + 256, 2).await.unwrap();
        }
        time::sleep(RECOVERY_TIMEOUT).await;
        let old_node = &cluster.storage_nodes[0];
        let target = create_successor(&simulation, old_node, 3);
        target.host.get_disk().set_capacity(9 << 20);
        join_cluster(&cluster, &target).await;
        drain_node(&cluster, old_node).await;
        time::sleep(Duration::from_secs(20)).await;
        let map = cluster.cluster.get_map();
        let node_id = map.find_node(&old_node.config.descriptor.address).unwrap().id;
        cluster.submit_request(&DrainNode { node_id, is_draining: false }).await.unwrap();
        time::sleep(Duration::from_secs(20)).await;
        for index in 2..10 {
            TestTenant::create(&cluster, index).await.write_pages(0..1, 1).await.unwrap();
        }

        old_node.host.crash_process();
        drain_node(&cluster, old_node).await;
        time::sleep(RECOVERY_TIMEOUT).await;
        assert_eq!(assess_node(&cluster, old_node).await.replica_count, 1);
    });
}

/// The copy takes over two minutes, after which a move gives up its slot.
#[test]
fn finish_a_slow_move_as_soon_as_its_copy_is_complete() {
    for job_delay_millis in [4500, 5000, 5500] {
        run_simulation(0, async |simulation| {
            let (cluster, mut tenant) = start_with_tenant(&simulation).await;
            for first_page in (0..1536).step_by(256) {
                tenant.write_pages(first_page..first_page + 256, 2).await.unwrap();
            }
            time::sleep(RECOVERY_TIMEOUT).await;
            let old_node = &cluster.storage_nodes[0];
            let target = create_successor(&simulation, old_node, 3);
            join_cluster(&cluster, &target).await;
            let job_delay = Duration::from_millis(job_delay_millis);
            target.host.set_job_delay(job_delay..=job_delay);
            drain_node(&cluster, old_node).await;
            let start_time = time::Instant::now();
            let map = cluster.cluster.get_map();
            let target_id = map.find_node(&target.config.descriptor.address).unwrap().id;
            let count_copies = async || {
                let statistics = cluster.cluster.send_to_node(target_id, &GetStorageStatistics);
                statistics.await.unwrap().repair_count
            };
            while count_copies().await == 0 {
                time::sleep(POLL_INTERVAL).await;
            }
            let copy_duration = start_time.elapsed();
            assert!(copy_duration > Duration::from_secs(120), "copy_duration={copy_duration:?}");
            time::sleep(Duration::from_secs(5)).await;
            let replica_count = assess_node(&cluster, old_node).await.replica_count;
            assert_eq!(replica_count, 0, "copy_duration={copy_duration:?}");
        });
    }
}
