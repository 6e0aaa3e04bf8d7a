//! Lets removed machines revive the controllers and the log from old disks, before their successors start.

use std::time::Duration;

use futures_util::future::join_all;
use pagefork_platform::Clock;
use pagefork_protocol::{
    cluster::{DrainNode, NodeRole, RemoveNode},
    directory::{DeleteTenant, ResolveTenant},
};
use pagefork_simulated_platform::{Simulation, run_simulation};
use pagefork_types::ErrorCode;
use tokio::time;

use crate::{
    cluster::{RECOVERY_TIMEOUT, TestCluster, TestNode, create_request},
    tenant::{TestTenant, create_client},
};

struct RevivedCluster {
    /// Its nodes run the revived history.
    cluster: TestCluster,
    /// Stopped.
    successors: Vec<TestNode>,
    /// Only the successors hold it.
    tenant: TestTenant,
}

fn list_machine_nodes(cluster: &TestCluster, index: usize) -> [TestNode; 3] {
    [&cluster.controllers, &cluster.log_nodes, &cluster.storage_nodes].map(|it| it[index].clone())
}

/// Replaces the query node with an empty one, which joins through `controller`.
async fn replace_query_node(
    simulation: &Simulation,
    cluster: &mut TestCluster,
    index: usize,
    controller: &TestNode,
) {
    cluster.query_host.pause_process();
    let mut node = TestNode::new(simulation, NodeRole::Query, index);
    node.config.join_addresses = vec![controller.config.descriptor.address.clone()];
    cluster.cluster = time::timeout(RECOVERY_TIMEOUT, node.start_process()).await.unwrap().unwrap();
    cluster.query_host = node.host;
}

/// `shared_nodes` are members in both histories, and are stopped with the successors.
async fn revive_former_machines(
    simulation: &Simulation,
    mut cluster: TestCluster,
    shared_nodes: &[TestNode],
) -> RevivedCluster {
    time::sleep(Duration::from_secs(5)).await;
    let [restored_nodes, dead_nodes, emptied_nodes] =
        [0, 1, 2].map(|index| list_machine_nodes(&cluster, index));
    let old_disks = restored_nodes.each_ref().map(|node| node.host.get_disk().create_copy());
    dead_nodes.iter().for_each(|node| node.host.crash_process());
    let mut successors = Vec::new();
    for role in [NodeRole::Controller, NodeRole::Log, NodeRole::Storage] {
        successors.extend([3, 4].map(|index| TestNode::new(simulation, role, index)));
    }
    join_all(successors.iter().map(TestNode::start_process)).await;
    for node in dead_nodes.iter().chain(&emptied_nodes) {
        let map = cluster.cluster.get_map();
        let node_id = map.find_node(&node.config.descriptor.address).unwrap().id;
        cluster.submit_request(&DrainNode { node_id, is_draining: true }).await.unwrap();
        time::sleep(RECOVERY_TIMEOUT / 2).await;
        cluster.submit_request(&RemoveNode { node_id }).await.unwrap();
    }
    emptied_nodes.iter().for_each(|node| node.host.get_disk().wipe_content());
    let mut tenant = TestTenant::create(&cluster, 1).await;
    tenant.write_pages(0..16, 1).await.unwrap();
    time::sleep(RECOVERY_TIMEOUT).await;

    successors.iter().chain(shared_nodes).for_each(|node| node.host.get_disk().lose_power());
    cluster.query_host.pause_process();
    for (node, old_disk) in restored_nodes.iter().zip(&old_disks) {
        node.host.get_disk().restore_copy(old_disk);
        node.host.get_disk().lose_power();
    }
    for node in restored_nodes.iter().chain(&dead_nodes).chain(&emptied_nodes) {
        node.start_process();
    }
    replace_query_node(simulation, &mut cluster, 1, &restored_nodes[0]).await;
    time::sleep(RECOVERY_TIMEOUT).await;
    let result = cluster.submit_request(&ResolveTenant { name: "tenant-1".to_owned() }).await;
    assert_eq!(result, Err(ErrorCode::TenantNotFound));
    RevivedCluster { cluster, successors, tenant }
}

/// Follows the manual's steps.
async fn return_to_successors(
    simulation: &Simulation,
    cluster: &mut TestCluster,
    successors: &[TestNode],
) {
    let former_nodes = [0, 1, 2].map(|index| list_machine_nodes(cluster, index));
    former_nodes.iter().flatten().for_each(|node| node.host.crash_process());
    cluster.query_host.pause_process();
    former_nodes[0].iter().for_each(TestNode::erase_and_restart);
    successors.iter().for_each(|node| drop(node.start_process()));
    replace_query_node(simulation, cluster, 2, &successors[0]).await;
    time::sleep(RECOVERY_TIMEOUT).await;
}

#[test]
fn reuse_no_tenant_id_in_a_revived_history() {
    run_simulation(0, async |simulation| {
        let RevivedCluster { cluster, tenant, .. } =
            revive_former_machines(&simulation, TestCluster::start(&simulation).await, &[]).await;
        let entry = cluster.submit_request(&create_request(2, "bob")).await.unwrap();
        assert_ne!(entry.id, tenant.get_main_address().tenant_id);
    });
}

#[test]
fn keep_the_data_of_successors_beside_a_revived_history() {
    for seed in 0..3 {
        run_simulation(seed, async |simulation| {
            let RevivedCluster { mut cluster, successors, mut tenant } =
                revive_former_machines(&simulation, TestCluster::start(&simulation).await, &[])
                    .await;
            successors.iter().for_each(|node| drop(node.start_process()));
            time::sleep(2 * RECOVERY_TIMEOUT).await;

            return_to_successors(&simulation, &mut cluster, &successors).await;
            let request = ResolveTenant { name: "tenant-1".to_owned() };
            let entry = cluster.submit_request(&request).await.unwrap();
            assert_eq!(entry.id, tenant.get_main_address().tenant_id);
            tenant.client = create_client(&cluster.query_host, cluster.cluster.clone());
            tenant.verify_pages().await;
            tenant.write_pages(0..1, 2).await.unwrap();
        });
    }
}

#[test]
fn keep_the_segments_on_storage_nodes_of_both_histories() {
    for (seed, purges_tenants, overtakes_map) in
        [(0, false, false), (1, true, false), (2, false, true)]
    {
        run_simulation(seed, async move |simulation| {
            let cluster = TestCluster::start(&simulation).await;
            let shared_nodes =
                [5, 6, 7].map(|index| TestNode::new(&simulation, NodeRole::Storage, index));
            join_all(shared_nodes.iter().map(TestNode::start_process)).await;
            time::sleep(Duration::from_secs(5)).await;
            let mut tenants = Vec::new();
            for index in 10..16 {
                let mut tenant = TestTenant::create(&cluster, index).await;
                tenant.write_pages(0..32, 1).await.unwrap();
                tenants.push(tenant);
            }
            let RevivedCluster { mut cluster, mut successors, .. } =
                revive_former_machines(&simulation, cluster, &shared_nodes).await;
            let mut handles = join_all(shared_nodes.iter().map(TestNode::start_process)).await;
            let shared_handle = handles.remove(0).unwrap();
            let successor_map = shared_handle.get_map();
            while overtakes_map && cluster.cluster.get_map().version <= successor_map.version + 20 {
                let node_id = cluster.cluster.get_map().find_node("Query1:1").unwrap().id;
                for is_draining in [true, false] {
                    cluster.submit_request(&DrainNode { node_id, is_draining }).await.unwrap();
                }
            }
            time::sleep(RECOVERY_TIMEOUT / 4).await;
            assert_eq!(shared_handle.get_map().version, successor_map.version);

            for (tenant, index) in tenants.iter_mut().zip(10..) {
                if purges_tenants {
                    let name = format!("tenant-{index}");
                    let request = DeleteTenant { request_key: 100 + index, name, purge: true };
                    cluster.submit_request(&request).await.unwrap();
                } else {
                    tenant.client = create_client(&cluster.query_host, cluster.cluster.clone());
                    tenant.write_pages(0..32, 2).await.unwrap();
                    tenant.set_versions(0..32, 1);
                }
            }
            time::sleep(2 * RECOVERY_TIMEOUT).await;

            successors.extend(shared_nodes);
            return_to_successors(&simulation, &mut cluster, &successors).await;
            for tenant in &mut tenants {
                tenant.client = create_client(&cluster.query_host, cluster.cluster.clone());
                tenant.verify_pages().await;
                tenant.write_pages(0..16, 3).await.unwrap();
                tenant.verify_pages().await;
            }
        });
    }
}

#[test]
fn follow_a_map_of_another_history_only_after_a_forced_recovery() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut surviving_map = (*cluster.cluster.get_map()).clone();
        let node_id = surviving_map.find_node("Query0:1").unwrap().id;
        cluster.submit_request(&DrainNode { node_id, is_draining: true }).await.unwrap();
        time::sleep(Duration::from_secs(5)).await;
        let lost_map = cluster.cluster.get_map();
        surviving_map.version = lost_map.version + 1;
        assert!(!surviving_map.can_follow(&lost_map));
        surviving_map.version = cluster.query_host.get_time().0;
        assert!(surviving_map.can_follow(&lost_map));
    });
}

#[test]
fn accept_nodes_after_a_rollback_of_the_same_controllers() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        time::sleep(Duration::from_secs(5)).await;
        let old_disks = Vec::from_iter(
            cluster.controllers.iter().map(|node| node.host.get_disk().create_copy()),
        );
        TestNode::new(&simulation, NodeRole::Query, 1).start_process().await.unwrap();
        time::sleep(Duration::from_secs(5)).await;
        let lost_version = cluster.cluster.get_map().version;
        for (node, old_disk) in cluster.controllers.iter().zip(&old_disks) {
            node.host.get_disk().restore_copy(old_disk);
            node.host.get_disk().lose_power();
            node.start_process();
        }
        time::sleep(RECOVERY_TIMEOUT).await;
        assert!(cluster.cluster.get_map().version > lost_version);
        cluster.wait_until_serving().await;
    });
}
