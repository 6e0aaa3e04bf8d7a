//! Open snapshots while the log has a leader only for moments.

use std::time::Duration;

use pagefork_protocol::{
    cluster::{GetPartitionStatus, NodeRole},
    record::Record,
    tenant::{Principal, TenantSettingsUpdate},
};
use pagefork_simulated_platform::run_simulation;
use pagefork_storage::admin::CompactEverything;
use pagefork_types::PartitionId;
use tokio::time;

use crate::{
    cluster::TestCluster,
    tenant::{TestTenant, generate_page},
};

async fn wait_for_leader(cluster: &TestCluster, partition_id: PartitionId) {
    let (rpc, request) = (cluster.cluster.get_rpc_client(), GetPartitionStatus { partition_id });
    for node in cluster.log_nodes.iter().cycle() {
        if rpc.send_request(&node.config.descriptor.address, &request).await.is_ok() {
            return;
        }
        time::sleep(Duration::from_millis(2)).await;
    }
}

/// Each of the leaders fails directly after its first entry.
#[test]
fn keep_an_open_snapshot_while_leaders_fail_repeatedly() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        let tenant_id = tenant.get_main_address().tenant_id;
        let update = TenantSettingsUpdate { retention_seconds: Some(1), ..Default::default() };
        let record = Record::UpdateTenant(update);
        tenant.client.append_record(tenant_id, Principal::Admin, record, None).await.unwrap();
        tenant.write_pages(0..1, 0).await.unwrap();
        time::sleep(Duration::from_secs(30)).await;
        let snapshot = tenant.open_head().await.unwrap();
        tenant.write_pages(0..1, 1).await.unwrap();
        for _ in 0..80 {
            cluster.log_nodes.iter().for_each(|node| node.host.crash_process());
            time::sleep(Duration::from_millis(2500)).await;
            cluster.log_nodes.iter().for_each(|node| drop(node.start_process()));
            wait_for_leader(&cluster, cluster.cluster.locate_tenant(tenant_id)).await;
            time::sleep(Duration::from_millis(5)).await;
        }
        time::sleep(Duration::from_secs(20)).await;
        for node in cluster.cluster.get_map().list_nodes(NodeRole::Storage) {
            cluster.cluster.send_to_node(node.id, &CompactEverything).await.unwrap();
        }
        let page = snapshot.read_page_uncached(0).await.unwrap();
        assert!(page == generate_page(0, 0));
    });
}
