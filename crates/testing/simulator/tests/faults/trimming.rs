//! The removal of a long backlog, during which a partition applies no other record.

use std::time::Duration;

use pagefork_protocol::{metrics::GetRoleMetrics, record::GetSessionGeneration};
use pagefork_simulated_platform::run_simulation;
use tokio::time;

use crate::{
    cluster::{TestCluster, TestNode},
    tenant::TestTenant,
};

#[test]
fn trim_a_long_backlog_in_several_commands() {
    const MAX_RECORD_COUNT: u32 = 1024;
    const MAX_RECORD_BYTES: u64 = 4500;
    run_simulation(1, async |simulation| {
        let raise_budget = |node: &mut TestNode| node.config.memory_budget_bytes = 1 << 30;
        let cluster = TestCluster::start_with_configuration(&simulation, raise_budget).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        cluster.storage_nodes.iter().for_each(|node| node.host.crash_process());
        for version in 0..2 * MAX_RECORD_COUNT {
            tenant.write_pages(0..1, version).await.unwrap();
        }
        // A follower applies several commands between two samples.
        let rpc = cluster.cluster.get_rpc_client();
        let partition_id = tenant.client.locate_tenant(tenant.get_main_address().tenant_id);
        let mut leader_address = None;
        for address in cluster.log_nodes.iter().map(|node| &node.config.descriptor.address) {
            if rpc.send_request(address, &GetSessionGeneration { partition_id }).await.is_ok() {
                leader_address = Some(address);
            }
        }
        let measure_backlog = async || {
            let samples = rpc.send_request(leader_address.unwrap(), &GetRoleMetrics).await;
            let mut samples = samples.unwrap().into_iter();
            samples.find(|sample| sample.metric.name == "log_backlog_bytes").unwrap().value
        };
        cluster.storage_nodes.iter().for_each(|node| drop(node.start_process()));
        let mut backlog_bytes = measure_backlog().await;
        assert!(backlog_bytes > MAX_RECORD_BYTES * u64::from(MAX_RECORD_COUNT) * 3 / 2);
        while backlog_bytes > 0 {
            time::sleep(Duration::from_millis(1)).await;
            let previous_bytes = std::mem::replace(&mut backlog_bytes, measure_backlog().await);
            let record_count = previous_bytes.saturating_sub(backlog_bytes) / MAX_RECORD_BYTES;
            assert!(
                record_count <= MAX_RECORD_COUNT.into(),
                "one command trimmed {record_count} records"
            );
        }
    });
}
