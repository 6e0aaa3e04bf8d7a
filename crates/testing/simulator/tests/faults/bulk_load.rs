//! The throughput of one tenant's large commits on a network with delay.

use std::time::Duration;

use futures_util::future::join_all;
use pagefork_protocol::tenant::{Position, Principal, TimelineAttributes};
use pagefork_simulated_platform::run_simulation;
use pagefork_store_client::{BranchAddress, CommitBuilder};
use tokio::time::Instant;

use crate::{
    cluster::TestCluster,
    tenant::{TestTenant, generate_page},
};

/// Returns the virtual megabytes per second of `branch_count` concurrent commits of `page_count` pages.
fn measure_load(branch_count: u32, page_count: u32) -> f64 {
    run_simulation(1, async |simulation| {
        let mut cluster = TestCluster::start(&simulation).await;
        for node in cluster.log_nodes.iter_mut().chain(&mut cluster.storage_nodes) {
            node.config.memory_budget_bytes = 1 << 30;
            node.start_process();
        }
        cluster.wait_until_serving().await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        tenant.write_pages(0..1, 0).await.unwrap();
        let mut snapshots = Vec::new();
        for name in (0..branch_count).map(|index| format!("load-{index}")) {
            tenant.fork_branch(&name).await.unwrap();
            let branch = BranchAddress { name, ..tenant.get_main_address() };
            snapshots.push(tenant.client.open_snapshot(&branch, Position::Head).await.unwrap());
        }
        simulation.set_network_delay(Duration::from_millis(1)..=Duration::from_millis(1));

        let start = Instant::now();
        let commits = snapshots.into_iter().map(async |base| {
            let mut commit = CommitBuilder::new(base, Principal::Admin, Vec::new());
            for page_number in 0..page_count {
                commit.write_page(page_number, generate_page(page_number, 1)).await.unwrap();
            }
            commit.commit(TimelineAttributes { page_count, engine_tag: 0 }, None).await.unwrap();
        });
        join_all(commits).await;
        f64::from(branch_count * page_count) * 4096e-6 / start.elapsed().as_secs_f64()
    })
}

#[test]
fn load_100_megabytes_per_second_in_one_commit_or_many() {
    for (branch_count, page_count) in [(1, 50_000), (32, 1000)] {
        let rate = measure_load(branch_count, page_count);
        println!("branch_count={branch_count}: {rate:.0} MB/s");
        assert!(rate > 100.0, "branch_count={branch_count} loaded {rate} MB/s");
    }
}
