//! Fences a writer that was delayed while another committed.

use pagefork_simulated_platform::run_simulation;
use pagefork_types::ErrorCode;

use crate::{cluster::TestCluster, tenant::TestTenant};

#[test]
fn refuse_a_delayed_writer_whichever_log_node_fails_meanwhile() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        for (node, version) in cluster.log_nodes.iter().zip(1..) {
            let delayed_base = tenant.open_head().await.unwrap();
            tenant.write_pages(0..1, version).await.unwrap();
            node.host.get_disk().lose_power();
            let result = tenant.commit_pages(delayed_base, 0..1, 0).await;
            assert_eq!(result.unwrap_err().code, ErrorCode::HeadMoved);
            tenant.verify_pages().await;
            node.start_process();
            cluster.wait_until_serving().await;
        }
    });
}
