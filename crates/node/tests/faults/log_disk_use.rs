//! Checks that log nodes release the disk space of a large backlog.

use futures_util::future::join_all;
use pagefork_simulated_platform::run_simulation;
use tokio::time;

use crate::{
    cluster::{RECOVERY_TIMEOUT, TestCluster, TestNode},
    tenant::TestTenant,
};

fn measure_snapshot_bytes(node: &TestNode) -> u64 {
    let files = node.host.get_disk().list_files().into_iter();
    files.filter(|(path, _)| path.to_string_lossy().contains("snapshot-")).map(|it| it.1).sum()
}

#[test]
fn replace_a_snapshot_after_its_backlog_has_drained() {
    run_simulation(0, async |simulation| {
        let mut cluster = TestCluster::start(&simulation).await;
        cluster.log_nodes.iter_mut().for_each(|node| node.config.memory_budget_bytes = 4 << 30);
        join_all(cluster.log_nodes.iter().map(TestNode::start_process)).await;
        cluster.wait_until_serving().await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        cluster.storage_nodes.iter().for_each(|node| node.host.crash_process());
        // 170 MiB, which exceeds the WAL retention.
        for version in 0..340 {
            tenant.write_pages(0..128, version).await.unwrap();
        }
        time::sleep(RECOVERY_TIMEOUT).await;
        assert!(cluster.log_nodes.iter().all(|node| measure_snapshot_bytes(node) > 100 << 20));

        join_all(cluster.storage_nodes.iter().map(TestNode::start_process)).await;
        time::sleep(2 * RECOVERY_TIMEOUT).await;
        for node in &cluster.log_nodes {
            let snapshot_bytes = measure_snapshot_bytes(node);
            assert!(snapshot_bytes < 17 << 20, "snapshot_bytes={snapshot_bytes}");
        }
        tenant.verify_pages().await;
    });
}
