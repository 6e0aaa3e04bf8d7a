//! Lets removed machines revive the controllers and the log from old disks, before their successors start.

use std::time::Duration;

use futures_util::future::join_all;
use pagefork_protocol::{
    cluster::{DrainNode, NodeRole, RemoveNode},
    directory::ResolveTenant,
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

async fn revive_former_machines(simulation: &Simulation) -> RevivedCluster {
    let mut cluster = TestCluster::start(simulation).await;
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

    successors.iter().for_each(|node| node.host.get_disk().lose_power());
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

#[test]
fn reuse_no_tenant_id_in_a_revived_history() {
    run_simulation(0, async |simulation| {
        let RevivedCluster { cluster, tenant, .. } = revive_former_machines(&simulation).await;
        let entry = cluster.submit_request(&create_request(2, "bob")).await.unwrap();
        assert_ne!(entry.id, tenant.get_main_address().tenant_id);
    });
}

#[test]
fn keep_the_data_of_successors_beside_a_revived_history() {
    for seed in 0..3 {
        run_simulation(seed, async |simulation| {
            let RevivedCluster { mut cluster, successors, mut tenant } =
                revive_former_machines(&simulation).await;
            successors.iter().for_each(|node| drop(node.start_process()));
            time::sleep(2 * RECOVERY_TIMEOUT).await;

            // The manual's remedy.
            let former_nodes = [0, 1, 2].map(|index| list_machine_nodes(&cluster, index));
            former_nodes.iter().flatten().for_each(|node| node.host.crash_process());
            cluster.query_host.pause_process();
            former_nodes[0].iter().for_each(TestNode::erase_and_restart);
            successors.iter().for_each(|node| drop(node.start_process()));
            replace_query_node(&simulation, &mut cluster, 2, &successors[0]).await;
            time::sleep(RECOVERY_TIMEOUT).await;
            let request = ResolveTenant { name: "tenant-1".to_owned() };
            let entry = cluster.submit_request(&request).await.unwrap();
            assert_eq!(entry.id, tenant.get_main_address().tenant_id);
            tenant.client = create_client(&cluster.query_host, cluster.cluster.clone());
            tenant.verify_pages().await;
            tenant.write_pages(0..1, 2).await.unwrap();
        });
    }
}
