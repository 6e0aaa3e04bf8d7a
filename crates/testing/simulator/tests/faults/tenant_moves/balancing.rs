//! The controller's own moves under a fluctuating load.

use std::{collections::BTreeSet, time::Duration};

use pagefork_protocol::{cluster::NodeRole, tenant::Position};
use pagefork_simulated_platform::{Simulation, run_simulation};
use pagefork_types::{NodeId, PartitionId, mix_bits};
use tokio::time;

use crate::{
    cluster::{TestCluster, TestNode},
    tenant::TestTenant,
};

/// The controller lowers a partition's published rate after five minutes.
const SETTLING_DURATION: Duration = Duration::from_secs(7 * 60);
/// Exceeds the minimum interval between two moves of a tenant.
const OBSERVATION_DURATION: Duration = Duration::from_secs(12 * 60);
const BATCHES_PER_SECOND: u64 = 2;

/// Creates one tenant for each of `lookup_rates`, round-robin in three partitions. Each rate changes by up to
/// 10% every 20 s.
async fn start_load(
    simulation: &Simulation,
    lookup_rates: &[u64],
) -> (TestCluster, Vec<TestTenant>) {
    let configure_node =
        |node: &mut TestNode| node.controller_config.min_balanced_request_rate = 50.0;
    let nodes = TestCluster::start_with_nodes(simulation, 3, configure_node).await;
    let mut tenants = Vec::new();
    for (index, &rate) in (1..).zip(lookup_rates) {
        let mut tenant = TestTenant::create(&nodes, index).await;
        tenant.write_pages(0..1, index as u32).await.unwrap();
        let (client, address) = (tenant.client.clone(), tenant.get_main_address());
        tokio::spawn(async move {
            for batch_index in 0.. {
                let period_index = batch_index / (20 * BATCHES_PER_SECOND);
                let percent = 90 + mix_bits(address.tenant_id.0 << 16 | period_index) % 21;
                let lookups = (0..rate * percent / 100 / BATCHES_PER_SECOND)
                    .map(|_| client.open_snapshot(&address, Position::Head));
                futures_util::future::try_join_all(lookups).await.unwrap();
                time::sleep(Duration::from_millis(1000 / BATCHES_PER_SECOND)).await;
            }
        });
        tenants.push(tenant);
    }
    (nodes, tenants)
}

/// Returns each tenant's partition and its preferred leader, and asserts that nothing moves any more.
async fn wait_for_stable_placement(
    nodes: &TestCluster,
    tenants: &[TestTenant],
) -> Vec<(PartitionId, NodeId)> {
    let get_placement = || {
        let map = nodes.cluster.get_map();
        (
            map.moved_tenants.clone(),
            Vec::from_iter(map.partitions.iter().map(|it| it.replicas.clone())),
        )
    };
    time::sleep(SETTLING_DURATION).await;
    let placement = get_placement();
    // A new leader knows neither the capacities nor the times of the last moves.
    nodes.controllers.iter().for_each(|node| node.host.crash_process());
    nodes.controllers.iter().for_each(|node| drop(node.start_process()));
    for _ in 0..OBSERVATION_DURATION.as_secs() {
        time::sleep(Duration::from_secs(1)).await;
        assert_eq!(get_placement(), placement);
    }
    let (map, mut locations) = (nodes.cluster.get_map(), Vec::new());
    for tenant in tenants {
        tenant.verify_pages().await;
        let partition_id = map.locate_tenant(tenant.get_main_address().tenant_id).partition_id;
        locations.push((partition_id, map.get_partition(partition_id).unwrap().replicas[0]));
    }
    locations
}

#[test]
fn give_a_busy_tenant_its_own_partition_on_the_largest_node() {
    run_simulation(0, async |simulation| {
        let (nodes, tenants) = start_load(&simulation, &[600, 20, 20, 20, 20, 20]).await;
        let mut large_node = TestNode::new(&simulation, NodeRole::Log, 3);
        large_node.log_config.worker_count = Some(4);
        large_node.start_process().await.unwrap();
        let locations = wait_for_stable_placement(&nodes, &tenants).await;
        let ((busy_id, leader_id), others) = locations.split_first().unwrap();
        assert!(others.iter().all(|(partition_id, _)| partition_id != busy_id), "{locations:?}");
        assert_eq!(
            nodes.cluster.get_map().get_node(*leader_id).unwrap().descriptor,
            large_node.config.descriptor
        );
    });
}

#[test]
fn fill_the_partitions_of_new_log_nodes() {
    run_simulation(0, async |simulation| {
        let (nodes, tenants) = start_load(&simulation, &[120; 6]).await;
        for index in 3..6 {
            TestNode::new(&simulation, NodeRole::Log, index).start_process().await.unwrap();
        }
        let locations = wait_for_stable_placement(&nodes, &tenants).await;
        assert_eq!(BTreeSet::from_iter(&locations).len(), 6, "{locations:?}");
        assert_eq!(nodes.cluster.get_map().moved_tenants.len(), 3);
    });
}
