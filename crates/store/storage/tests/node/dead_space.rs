//! Shared files that hold more than the disk has free.

use std::time::Duration;

use pagefork_layers::tenant_model::{ModelCommit, ROOT_TIMELINE_ID};
use pagefork_protocol::storage::WriteRestriction;
use pagefork_simulated_platform::{Simulation, run_simulation};
use pagefork_storage::admin::{CompactEverything, FlushEverything};
use pagefork_types::TenantId;
use tokio::time;

use crate::{
    cluster::{TestCluster, generate_pages, wait_until},
    repair::request_repairs,
};

const FILE_COUNT: u64 = 21;
const TENANT_COUNT: u64 = 8 * FILE_COUNT;
const PAGES_PER_TENANT: u32 = 24;
/// The approximate size of all files.
const DATA_BYTES: u64 = 4 << 20;

/// Each file of node 1 has tenants from the whole range of IDs. Its reserve is 256 KiB.
async fn start_loaded_cluster(simulation: &Simulation) -> TestCluster {
    let cluster = TestCluster::start(simulation, |config| {
        (config.max_unflushed_bytes, config.flush_age) = (Some(1 << 20), Duration::from_secs(30));
    })
    .await;
    for file_index in 0..FILE_COUNT {
        let tenants = (file_index..TENANT_COUNT).step_by(FILE_COUNT as usize);
        flush_pages(&cluster, &[0, 1], tenants, PAGES_PER_TENANT).await;
    }
    cluster
}

async fn flush_pages(
    cluster: &TestCluster,
    node_indexes: &[usize],
    tenants: impl Iterator<Item = u64>,
    page_count: u32,
) {
    for tenant in tenants {
        cluster.overwrite_pages(tenant, 0..page_count);
        for &index in node_indexes {
            cluster.deliver_records(index, tenant).await;
        }
    }
    for &index in node_indexes {
        cluster.call(index, &FlushEverything).await.unwrap();
    }
}

fn limit_available_bytes(cluster: &TestCluster, available_bytes: u64) {
    let disk = cluster.hosts[1].get_disk();
    disk.set_capacity(disk.get_used_bytes() + available_bytes);
}

async fn get_restriction(cluster: &TestCluster) -> WriteRestriction {
    cluster.get_status(1, 1, false).await.disk_space.get_restriction(TenantId(1))
}

/// Purges each tenant whose ID is a multiple of `step`, and waits until no file has its data.
async fn purge_tenants(cluster: &TestCluster, step: u64, may_restrict_writes: bool) {
    let (purged_tenants, tenants): (Vec<_>, Vec<_>) =
        (0..TENANT_COUNT).partition(|tenant| tenant % step == 0);
    cluster.log.lock().purged_tenants.extend(purged_tenants.into_iter().map(TenantId));
    wait_until("the files of the purged tenants are emptied", async || {
        let restriction = get_restriction(cluster).await;
        assert!(may_restrict_writes || restriction == WriteRestriction::Unrestricted);
        let store = cluster.get_statistics(1).await.store;
        store.segment_count == tenants.len() as u64
            && store.disk_bytes <= store.live_bytes + store.file_count * 4096
    })
    .await;
    let is_writable = async || get_restriction(cluster).await == WriteRestriction::Unrestricted;
    wait_until("writes are permitted", is_writable).await;
    cluster.restart_node(1).await;
    for tenant in tenants {
        cluster.check_retained_positions(1, tenant).await;
    }
}

#[test]
fn empty_more_files_than_fit_in_the_free_space() {
    run_simulation(1, async |simulation| {
        let cluster = start_loaded_cluster(&simulation).await;
        limit_available_bytes(&cluster, DATA_BYTES / 4);
        purge_tenants(&cluster, 8, false).await;
    });
}

#[test]
fn free_dead_space_on_a_disk_that_has_no_space_for_any_object() {
    run_simulation(1, async |simulation| {
        let cluster = start_loaded_cluster(&simulation).await;
        limit_available_bytes(&cluster, 16 << 10);
        purge_tenants(&cluster, 2, true).await;
    });
}

#[test]
fn collect_more_small_segments_than_fit_in_the_free_space() {
    run_simulation(1, async |simulation| {
        let cluster = start_loaded_cluster(&simulation).await;
        flush_pages(&cluster, &[1], 0..TENANT_COUNT, PAGES_PER_TENANT / 3).await;
        limit_available_bytes(&cluster, DATA_BYTES / 16);
        for tenant in 0..TENANT_COUNT {
            let mut model = cluster.get_tenant(tenant);
            let (_, head_lsn) = model.get_head(ROOT_TIMELINE_ID);
            model.set_retained_from(ROOT_TIMELINE_ID, Some(head_lsn));
        }
        wait_until("every segment is collected", async || {
            cluster.get_statistics(1).await.store.layer_count == TENANT_COUNT
        })
        .await;
        for tenant in 0..TENANT_COUNT {
            cluster.check_retained_positions(1, tenant).await;
        }
    });
}

#[test]
fn repair_more_segments_than_fit_in_the_free_space() {
    run_simulation(1, async |simulation| {
        let cluster = start_loaded_cluster(&simulation).await;
        flush_pages(&cluster, &[0], 0..TENANT_COUNT, 1).await;
        limit_available_bytes(&cluster, DATA_BYTES / 4);
        wait_until("every segment is repaired", async || {
            request_repairs(&cluster, 0..TENANT_COUNT).await;
            time::sleep(Duration::from_secs(1)).await;
            cluster.get_statistics(1).await.repair_count == TENANT_COUNT
        })
        .await;
        cluster.restart_node(1).await;
        for tenant in 0..TENANT_COUNT {
            cluster.check_retained_positions(1, tenant).await;
        }
    });
}

/// Restarts node 1 on a disk that cannot take a change of the manifest, even after it has freed data.
/// Returns the disk's used bytes.
async fn restart_on_a_full_disk(cluster: &TestCluster) -> u64 {
    let disk = cluster.hosts[1].get_disk();
    disk.set_capacity(0);
    cluster.restart_node(1).await;
    disk.get_used_bytes()
}

async fn assert_space_is_freed(cluster: &TestCluster, max_used_bytes: u64) {
    time::sleep(20 * cluster.config.sweep_interval).await;
    let used_bytes = cluster.hosts[1].get_disk().get_used_bytes();
    assert!(used_bytes <= max_used_bytes, "the disk stays full: used_bytes={used_bytes}");
}

#[test]
fn free_shared_files_of_purged_tenants_while_the_manifest_is_unwritable() {
    run_simulation(1, async |simulation| {
        let cluster = start_loaded_cluster(&simulation).await;
        let used_bytes = restart_on_a_full_disk(&cluster).await;
        // These include every tenant of the first file.
        let (purged_tenants, tenants): (Vec<_>, Vec<_>) =
            (0..TENANT_COUNT).partition(|tenant| tenant % 2 == 0 || tenant % FILE_COUNT == 0);
        cluster.log.lock().purged_tenants.extend(purged_tenants.into_iter().map(TenantId));
        assert_space_is_freed(&cluster, used_bytes - DATA_BYTES / 3).await;
        for capacity_bytes in [0, 2 * DATA_BYTES] {
            cluster.hosts[1].get_disk().set_capacity(capacity_bytes);
            cluster.restart_node(1).await;
            assert_eq!(cluster.get_statistics(1).await.store.segment_count, tenants.len() as u64);
            for &tenant in &tenants {
                cluster.check_retained_positions(1, tenant).await;
            }
        }
        let files = cluster.hosts[1].get_disk().list_files();
        assert!(!files.iter().any(|(path, _)| path.extension().is_some_and(|it| it == "purged")));
    });
}

/// A forced recovery of the log can lose a purge.
#[test]
fn keep_a_tenant_that_returns_after_its_purge_on_a_full_disk() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |_| ()).await;
        flush_pages(&cluster, &[1], 0..1, PAGES_PER_TENANT).await;
        let used_bytes = restart_on_a_full_disk(&cluster).await;
        cluster.log.lock().purged_tenants.insert(TenantId(0));
        assert_space_is_freed(&cluster, used_bytes / 2).await;
        cluster.log.lock().purged_tenants.clear();
        limit_available_bytes(&cluster, DATA_BYTES);
        flush_pages(&cluster, &[1], 0..1, PAGES_PER_TENANT).await;
        time::sleep(3 * cluster.config.sweep_interval).await;
        cluster.restart_node(1).await;
        assert_eq!(cluster.get_statistics(1).await.store.segment_count, 1);
        cluster.check_retained_positions(1, 0).await;
    });
}

/// A known issue: only a change of the manifest removes a replica that has moved to another node.
#[test]
#[should_panic(expected = "the disk stays full")]
fn expect_failure_replaced_replicas_stay_while_the_manifest_is_unwritable() {
    run_simulation(1, async |simulation| {
        let cluster = start_loaded_cluster(&simulation).await;
        let used_bytes = restart_on_a_full_disk(&cluster).await;
        for tenant in 0..TENANT_COUNT {
            let key = cluster.get_tenant(tenant).records.values().next().unwrap()[0].segment;
            cluster.log.lock().replaced_segments.insert(key);
        }
        assert_space_is_freed(&cluster, used_bytes - DATA_BYTES / 3).await;
    });
}

/// Purges a branch that has half of a layer of 400 KiB.
fn check_branch_purge(available_bytes: u64) {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |_| ()).await;
        let position = cluster.overwrite_pages(1, 0..200);
        let fork_id = cluster.get_tenant(1).fork_timeline(position);
        let commit = ModelCommit { pages: generate_pages(7, 0..200), ..ModelCommit::default() };
        cluster.get_tenant(1).apply_commit(fork_id, commit);
        cluster.deliver_records(1, 1).await;
        cluster.call(1, &CompactEverything).await.unwrap();
        time::sleep(2 * cluster.config.sweep_interval).await;
        limit_available_bytes(&cluster, available_bytes);
        let used_bytes = cluster.hosts[1].get_disk().get_used_bytes();
        cluster.get_tenant(1).set_retained_from(fork_id, None);
        assert_space_is_freed(&cluster, used_bytes - (150 << 10)).await;
    });
}

#[test]
fn free_a_purged_branch_if_the_rest_of_its_layer_fits_on_the_disk() {
    check_branch_purge(300 << 10);
}

/// A known issue: a collection writes a layer's live versions before it frees that layer.
#[test]
#[should_panic(expected = "the disk stays full")]
fn expect_failure_purged_branch_stays_in_a_layer_that_exceeds_the_available_space() {
    check_branch_purge(100 << 10);
}
