//! Faults during the copy of a batch of small segments.

use std::time::Duration;

use pagefork_layers::tenant_model::ROOT_TIMELINE_ID;
use pagefork_protocol::storage::FenceSegments;
use pagefork_simulated_platform::run_simulation;
use pagefork_storage::admin::FlushEverything;
use pagefork_types::SegmentIndex;
use tokio::time;

use crate::{
    cluster::{TestCluster, wait_until},
    repair::request_repairs,
};

const TENANT_COUNT: u64 = 10;
const FAULTY_TENANT: u64 = 5;

fn list_intact_tenants() -> impl Iterator<Item = u64> {
    (0..TENANT_COUNT).filter(|&tenant| tenant != FAULTY_TENANT)
}

/// Commits a page of each of `tenants`, and flushes those into one file on each of `node_indexes`.
async fn flush_new_pages(
    cluster: &TestCluster,
    node_indexes: &[usize],
    tenants: impl IntoIterator<Item = u64>,
) {
    for tenant in tenants {
        cluster.overwrite_pages(tenant, 0..1);
        for &index in node_indexes {
            cluster.deliver_records(index, tenant).await;
        }
    }
    for &index in node_indexes {
        cluster.call(index, &FlushEverything).await.unwrap();
    }
}

async fn check_repair_of_intact_tenants(cluster: &TestCluster) {
    flush_new_pages(cluster, &[0], list_intact_tenants()).await;
    wait_until("the intact segments are copied", async || {
        request_repairs(cluster, 0..TENANT_COUNT).await;
        time::sleep(Duration::from_secs(1)).await;
        cluster.get_statistics(1).await.repair_count == TENANT_COUNT - 1
    })
    .await;
    for tenant in list_intact_tenants() {
        cluster.check_retained_positions(1, tenant).await;
    }
}

#[test]
fn copy_the_rest_of_a_batch_without_a_segment_that_the_source_cannot_read() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |_| ()).await;
        flush_new_pages(&cluster, &[0], [FAULTY_TENANT]).await;
        cluster.hosts[0].get_disk().mark_sectors_bad(&cluster.list_data_files(0)[0].0);
        check_repair_of_intact_tenants(&cluster).await;
    });
}

#[test]
fn neither_copy_nor_replace_the_fenced_segment_of_a_batch() {
    for fenced_index in 0..2 {
        run_simulation(1, async |simulation| {
            let cluster = TestCluster::start(&simulation, |_| ()).await;
            flush_new_pages(&cluster, &[0, 1], [FAULTY_TENANT]).await;
            flush_new_pages(&cluster, &[0], 0..TENANT_COUNT).await;
            let applied_lsn = cluster.list_statuses(1, FAULTY_TENANT).await[0].applied_lsn;
            cluster.hosts[1].set_job_delay(Duration::from_millis(100)..=Duration::from_millis(100));
            // The target's segment is fenced during the download.
            if fenced_index == 1 {
                request_repairs(&cluster, 0..TENANT_COUNT).await;
                time::sleep(Duration::from_millis(150)).await;
            }
            let segments = vec![cluster.get_tenant(FAULTY_TENANT).get_segment_key(SegmentIndex(0))];
            cluster.call(fenced_index, &FenceSegments { segments }).await.unwrap();
            request_repairs(&cluster, 0..TENANT_COUNT).await;
            time::sleep(Duration::from_secs(10)).await;
            assert_eq!(cluster.get_statistics(1).await.repair_count, TENANT_COUNT - 1);
            assert_eq!(cluster.list_statuses(1, FAULTY_TENANT).await[0].applied_lsn, applied_lsn);
        });
    }
}

#[test]
fn install_all_or_none_of_a_batch_at_every_crash_point() {
    let mut installed_counts = Vec::new();
    for mutation_count in 0..12 {
        let installed_count = run_simulation(mutation_count, async move |simulation| {
            let cluster = TestCluster::start(&simulation, |_| ()).await;
            flush_new_pages(&cluster, &[0, 1], 0..TENANT_COUNT).await;
            let (_, old_lsn) = cluster.get_tenant(0).get_head(ROOT_TIMELINE_ID);
            flush_new_pages(&cluster, &[0], 0..TENANT_COUNT).await;
            cluster.hosts[1].set_job_delay(Duration::from_millis(50)..=Duration::from_millis(50));
            request_repairs(&cluster, 0..TENANT_COUNT).await;
            cluster.hosts[1].get_disk().schedule_crash(mutation_count);
            time::sleep(Duration::from_secs(1)).await;
            cluster.restart_node(1).await;
            let mut installed_count = 0;
            for tenant in 0..TENANT_COUNT {
                let durable_lsn = cluster.list_statuses(1, tenant).await[0].durable_lsn;
                assert!(durable_lsn >= old_lsn, "durable_lsn={durable_lsn} of tenant={tenant}");
                cluster.read_position(1, tenant, (ROOT_TIMELINE_ID, durable_lsn)).await.unwrap();
                installed_count += u64::from(durable_lsn > old_lsn);
            }
            installed_count
        });
        installed_counts.push(installed_count);
    }
    installed_counts.sort();
    installed_counts.dedup();
    assert_eq!(installed_counts, [0, TENANT_COUNT]);
}
