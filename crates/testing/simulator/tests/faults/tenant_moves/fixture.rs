//! One tenant, and two partitions that share no log node.

use std::{cell::Cell, time::Duration};

use pagefork_controller::PartitionCount;
use pagefork_protocol::{
    cluster::GetPartitionStatus,
    lookup::GetTenant,
    routing::Routed,
    tenant::{Principal, TenantInfo},
    tenant_moves::MoveTenant,
};
use pagefork_simulated_platform::{Host, Simulation};
use pagefork_types::{ErrorCode, PartitionId, Result, TenantId};
use tokio::time;

use crate::{
    cluster::{POLL_INTERVAL, RECOVERY_TIMEOUT, TestCluster, TestNode},
    tenant::TestTenant,
};

pub const NETWORK_DELAY: Duration = Duration::from_millis(2);

pub struct Fixture {
    pub nodes: TestCluster,
    pub tenant_id: TenantId,
    last_request_key: Cell<u128>,
}

pub fn list_hosts(nodes: &[TestNode]) -> Vec<Host> {
    nodes.iter().map(|node| node.host.clone()).collect()
}

impl Fixture {
    pub async fn start(simulation: &Simulation) -> (Self, TestTenant) {
        simulation.set_network_delay(NETWORK_DELAY..=NETWORK_DELAY);
        let configure_node = |node: &mut TestNode| {
            node.controller_config.partition_count = PartitionCount::PerReplicaSet;
            node.log_config.checks_invariants = true;
        };
        let nodes = TestCluster::start_with_nodes(simulation, 6, configure_node).await;
        let mut maps = nodes.cluster.subscribe_to_map();
        let separation = maps.wait_for(|map| {
            !map.partitions[0].replicas.iter().any(|id| map.partitions[1].replicas.contains(id))
        });
        time::timeout(RECOVERY_TIMEOUT, separation).await.unwrap().unwrap();
        time::sleep(Duration::from_secs(5)).await;
        let mut tenant = TestTenant::create(&nodes, 1).await;
        tenant.write_pages(0..32, 0).await.unwrap();
        let tenant_id = tenant.get_main_address().tenant_id;
        (Self { nodes, tenant_id, last_request_key: 1000.into() }, tenant)
    }

    /// Returns the tenant's partition, and the other one.
    pub fn get_partition_ids(&self) -> [PartitionId; 2] {
        let source_id = self.nodes.cluster.locate_tenant(self.tenant_id);
        let map = self.nodes.cluster.get_map();
        [source_id, map.partitions.iter().find(|it| it.id != source_id).unwrap().id]
    }

    /// The preferred leader is the first.
    pub fn list_replicas(&self, partition_id: PartitionId) -> Vec<TestNode> {
        let addresses = self.nodes.cluster.get_map().list_replica_addresses(partition_id);
        let find_node = |address| {
            self.nodes.log_nodes.iter().find(|it| it.config.descriptor.address == address)
        };
        addresses.into_iter().filter_map(find_node).cloned().collect()
    }

    pub async fn find_leader(&self, partition_id: PartitionId) -> TestNode {
        let (rpc, request) =
            (self.nodes.cluster.get_rpc_client(), GetPartitionStatus { partition_id });
        for node in self.list_replicas(partition_id).into_iter().cycle().take(600) {
            if rpc.send_request(&node.config.descriptor.address, &request).await.is_ok() {
                return node;
            }
            time::sleep(POLL_INTERVAL).await;
        }
        panic!("partition {partition_id} has no leader");
    }

    /// Moves the tenant to the other partition. An error is the reason for a cancellation.
    pub async fn move_tenant(&self) -> Result<()> {
        self.last_request_key.update(|key| key + 1);
        let request = MoveTenant {
            request_key: self.last_request_key.get(),
            name: "tenant-1".to_owned(),
            tenant_id: None,
            partition_id: None,
        };
        self.nodes.submit_request(&request).await.unwrap().map(drop)
    }

    /// Asserts that `expected_id` serves the tenant, and that the other partition does not.
    pub async fn check_location(&self, expected_id: PartitionId) -> TenantInfo {
        let (cluster, mut info) = (&self.nodes.cluster, None);
        for partition_id in self.get_partition_ids() {
            let request = GetTenant { tenant_id: self.tenant_id, principal: Principal::Admin };
            let result =
                cluster.query_partition(partition_id, &Routed { partition_id, request }).await;
            match result.map_err(|error| error.code) {
                result if partition_id == expected_id => info = Some(result.unwrap().0),
                Err(ErrorCode::TenantMoved { .. }) => {}
                Err(ErrorCode::TenantNotFound)
                    if partition_id != self.tenant_id.get_initial_partition_id() => {}
                result => panic!("partition {partition_id} returned {result:?}"),
            }
        }
        info.unwrap()
    }
}
