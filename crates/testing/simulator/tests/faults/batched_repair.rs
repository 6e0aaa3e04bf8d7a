//! Repairs of many small segments, which share requests and files.

use std::time::Duration;

use futures_util::future::join_all;
use pagefork_membership::ClusterHealth;
use pagefork_simulated_platform::{DiskOperation, SeededRandom, run_simulation};
use rand::{RngExt, SeedableRng};
use tokio::time;

use crate::{
    cluster::{RECOVERY_TIMEOUT, TestCluster},
    tenant::TestTenant,
};

const TENANT_COUNT: usize = 120;

#[test]
fn repair_small_segments_in_shared_files_despite_writes_and_faults() {
    for seed in 0..4 {
        run_simulation(seed, async move |simulation| {
            let cluster = TestCluster::start(&simulation).await;
            let mut tenants = join_all((0..TENANT_COUNT).map(async |index| {
                let mut tenant = TestTenant::create(&cluster, index as u128).await;
                tenant.write_pages(0..2, index as u32).await.unwrap();
                tenant
            }))
            .await;
            time::sleep(RECOVERY_TIMEOUT).await;

            let (target, sources) = cluster.storage_nodes.split_first().unwrap();
            target.host.set_job_delay(Duration::ZERO..=Duration::from_millis(100));
            target.erase_and_restart();
            let mut random = SeededRandom::seed_from_u64(seed);
            for version in 1000..1030 {
                time::sleep(Duration::from_millis(random.random_range(0..400))).await;
                let tenant = &mut tenants[random.random_range(0..TENANT_COUNT)];
                tenant.write_pages(0..1, version).await.unwrap();
                let disk = target.host.get_disk();
                match random.random_range(0..8) {
                    0 => {
                        disk.clear_faults();
                        disk.lose_power();
                        target.start_process().await.unwrap();
                    }
                    1 => drop(sources[random.random_range(0..2)].start_process()),
                    2 => simulation.reset_connections(&target.host),
                    3 if version > 1005 => disk.set_error_probability(DiskOperation::Sync, 0.3),
                    _ => {}
                }
            }
            target.host.get_disk().clear_faults();
            time::sleep(RECOVERY_TIMEOUT).await;
            assert_eq!(
                ClusterHealth::collect_health(&cluster.cluster).await.list_problems(),
                [""; 0]
            );
            let file_count = target.host.get_disk().list_files().len();
            assert!(file_count < TENANT_COUNT / 2, "file_count={file_count}");

            sources.iter().for_each(|node| node.host.crash_process());
            target.host.get_disk().lose_power();
            target.start_process().await.unwrap();
            join_all(tenants.iter().map(TestTenant::verify_pages)).await;
        });
    }
}
