//! The known issues of a log whose replicas all return to old disks, and of the fence that limits them.

use std::time::Duration;

use pagefork_protocol::{storage::FenceSegments, tenant::Position};
use pagefork_simulated_platform::{DiskCopy, run_simulation};
use pagefork_types::{SegmentIndex, SegmentKey};
use tokio::time;

use crate::{
    cluster::{TestCluster, TestNode},
    tenant::{TestTenant, create_client, generate_page},
};

/// Covers a flush, the trim of the backlog and several sweeps.
const SETTLING_DURATION: Duration = Duration::from_secs(60);

async fn copy_log_disks(cluster: &TestCluster) -> Vec<DiskCopy> {
    time::sleep(Duration::from_secs(1)).await;
    cluster.log_nodes.iter().map(|node| node.host.get_disk().create_copy()).collect()
}

/// Also empties the client's cache.
async fn restore_log_disks(cluster: &TestCluster, tenant: &mut TestTenant, copies: &[DiskCopy]) {
    for (node, copy) in cluster.log_nodes.iter().zip(copies) {
        node.host.get_disk().restore_copy(copy);
        node.host.get_disk().lose_power();
    }
    start_nodes(&cluster.log_nodes);
    cluster.wait_until_serving().await;
    tenant.client = create_client(&cluster.query_host, cluster.cluster.clone());
}

fn start_nodes(nodes: &[TestNode]) {
    nodes.iter().for_each(|node| drop(node.start_process()));
}

fn crash_nodes(nodes: &[TestNode]) {
    nodes.iter().for_each(|node| node.host.crash_process());
}

#[test]
#[should_panic(expected = "the page is from the lost history")]
fn expect_failure_read_before_the_first_report_returns_a_lost_commit() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        tenant.write_pages(0..1, 0).await.unwrap();
        let log_disks = copy_log_disks(&cluster).await;
        tenant.write_pages(0..1, 1).await.unwrap();
        time::sleep(SETTLING_DURATION).await;
        crash_nodes(&cluster.storage_nodes);
        restore_log_disks(&cluster, &mut tenant, &log_disks).await;
        tenant.write_pages(0..1, 2).await.unwrap();
        let snapshot = tenant.open_head().await.unwrap();
        crash_nodes(&cluster.log_nodes);
        start_nodes(&cluster.storage_nodes);
        let page = snapshot.read_page_uncached(0).await;
        assert!(page != Ok(generate_page(0, 1)), "the page is from the lost history");
    });
}

#[test]
#[should_panic(expected = "the commit was collected")]
fn expect_failure_old_retention_snapshot_collects_a_branch_whose_purge_was_lost() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        tenant.write_pages(0..1, 0).await.unwrap();
        tenant.fork_branch("parent").await.unwrap();
        tenant.fork_from_parent("child", "parent").await.unwrap();
        let log_disks = copy_log_disks(&cluster).await;
        tenant.delete_branch("parent").await.unwrap();
        tenant.fork_branch("lost").await.unwrap();
        time::sleep(SETTLING_DURATION).await;
        restore_log_disks(&cluster, &mut tenant, &log_disks).await;

        let mut address = tenant.get_main_address();
        address.name = "parent".to_owned();
        let base = tenant.client.open_snapshot(&address, Position::Head).await.unwrap();
        tenant.commit_pages(base, 0..1, 1).await.unwrap();
        let snapshot = tenant.client.open_snapshot(&address, Position::Head).await.unwrap();
        assert!(snapshot.read_page_uncached(0).await == Ok(generate_page(0, 1)));
        time::sleep(Duration::from_millis(200)).await;
        crash_nodes(&cluster.log_nodes);
        time::sleep(SETTLING_DURATION).await;
        start_nodes(&cluster.log_nodes);
        time::sleep(SETTLING_DURATION).await;
        let snapshot = tenant.client.open_snapshot(&address, Position::Head).await.unwrap();
        let page = snapshot.read_page_uncached(0).await;
        assert!(page == Ok(generate_page(0, 1)), "the commit was collected: {:?}", page.err());
    });
}

#[test]
#[should_panic(expected = "the commit was not delivered")]
fn expect_failure_fenced_replica_beside_a_stopped_one_delays_delivery() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        tenant.write_pages(0..1, 0).await.unwrap();
        tenant.verify_pages().await;
        time::sleep(SETTLING_DURATION).await;
        let tenant_id = tenant.get_main_address().tenant_id;
        let request =
            FenceSegments { segments: vec![SegmentKey { tenant_id, index: SegmentIndex(0) }] };
        let address = &cluster.storage_nodes[0].config.descriptor.address;
        cluster.cluster.get_rpc_client().send_request(address, &request).await.unwrap();
        crash_nodes(&cluster.storage_nodes[1..2]);
        start_nodes(&cluster.log_nodes);
        cluster.wait_until_serving().await;
        tenant.write_pages(0..1, 1).await.unwrap();
        let snapshot = tenant.open_head().await.unwrap();
        let page = time::timeout(Duration::from_secs(8), snapshot.read_page_uncached(0)).await;
        time::sleep(Duration::from_secs(15)).await;
        tenant.verify_pages().await;
        assert!(page == Ok(Ok(generate_page(0, 1))), "the commit was not delivered");
    });
}
