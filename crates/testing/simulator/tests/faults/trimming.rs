//! A backlog with more records than one command trims.

use pagefork_log::GetPartitionStatistics;
use pagefork_simulated_platform::run_simulation;
use tokio::time::{self, Instant};

use crate::{
    cluster::{POLL_INTERVAL, RECOVERY_TIMEOUT, TestCluster},
    tenant::TestTenant,
};

#[test]
fn trim_a_long_backlog_and_keep_its_pages_through_a_power_loss() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        for version in 0..1200 {
            let page_number = version % 64;
            tenant.write_pages(page_number..page_number + 1, version).await.unwrap();
        }
        let partition_id = cluster.cluster.locate_tenant(tenant.get_main_address().tenant_id);
        let request = GetPartitionStatistics { partition_id };
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        while cluster.cluster.query_partition(partition_id, &request).await.unwrap().backlog_bytes
            > 0
        {
            assert!(Instant::now() < deadline, "the backlog was not trimmed");
            time::sleep(POLL_INTERVAL).await;
        }
        for node in &cluster.storage_nodes {
            node.host.get_disk().lose_power();
            node.start_process().await.unwrap();
        }
        tenant.verify_pages().await;
    });
}
