//! Compaction and collection with limited free disk space.

use std::time::Duration;

use pagefork_layers::tenant_model::{ModelCommit, ROOT_TIMELINE_ID};
use pagefork_protocol::storage::WriteRestriction;
use pagefork_simulated_platform::{Simulation, run_simulation};
use pagefork_storage::StorageConfig;
use pagefork_types::TenantId;
use tokio::time;

use crate::cluster::{TestCluster, generate_pages, wait_until};

const INITIAL_LAYER_COUNT: u64 = 8;
const PAGES_PER_LAYER: u32 = 256;
/// The approximate size of each tenant's initial layers.
const SEGMENT_BYTES: u64 = 2 << 20;

/// Returns a cluster whose node 0 has one unmerged segment per tenant and `available_bytes` of space.
async fn start_unmerged_cluster(
    simulation: &Simulation,
    tenant_count: u64,
    available_bytes: u64,
) -> TestCluster {
    let mut cluster = TestCluster::start(simulation, |config| {
        (config.min_merge_layers, config.compaction_bytes_per_second) = (usize::MAX, 1 << 20);
    })
    .await;
    for tenant in 0..tenant_count {
        for _ in 0..INITIAL_LAYER_COUNT {
            write_layer(&cluster, tenant, PAGES_PER_LAYER).await;
        }
    }
    let disk = cluster.hosts[0].get_disk();
    disk.set_capacity(disk.get_used_bytes() + available_bytes);
    cluster.config.min_merge_layers = StorageConfig::default().min_merge_layers;
    cluster.restart_node(0).await;
    cluster
}

async fn write_layer(cluster: &TestCluster, tenant: u64, page_count: u32) {
    cluster.overwrite_pages(tenant, 0..page_count);
    cluster.deliver_records(0, tenant).await;
    cluster.wait_until_durable(0, tenant).await;
}

async fn count_layers(cluster: &TestCluster) -> u64 {
    cluster.get_statistics(0).await.store.layer_count
}

#[test]
fn merge_newer_layers_while_a_larger_compaction_is_postponed() {
    run_simulation(1, async |simulation| {
        let cluster = start_unmerged_cluster(&simulation, 1, SEGMENT_BYTES / 2).await;
        for _ in 0..40 {
            write_layer(&cluster, 0, 1).await;
        }
        let layer_count = count_layers(&cluster).await;
        assert!(layer_count <= 2 * cluster.config.max_layers as u64, "layer_count={layer_count}");
        cluster.check_retained_positions(0, 0).await;
    });
}

#[test]
fn run_a_compaction_that_needs_most_of_the_free_space() {
    run_simulation(1, async |simulation| {
        let cluster = start_unmerged_cluster(&simulation, 1, SEGMENT_BYTES * 5 / 4).await;
        wait_until("all layers are merged", async || count_layers(&cluster).await == 1).await;
    });
}

#[test]
fn limit_concurrent_compactions_to_the_free_space() {
    run_simulation(1, async |simulation| {
        let tenant_count = 4;
        let cluster =
            start_unmerged_cluster(&simulation, tenant_count, SEGMENT_BYTES * 5 / 4).await;
        let initial_files = cluster.list_data_files(0);
        wait_until("all segments are merged", async || {
            let mut output_files = cluster.list_data_files(0);
            output_files.retain(|file| !initial_files.contains(file));
            let merged_count = (tenant_count * INITIAL_LAYER_COUNT - count_layers(&cluster).await)
                / (INITIAL_LAYER_COUNT - 1);
            // The free space holds the output of only one running merge.
            assert!(
                output_files.len() as u64 <= merged_count + 1,
                "output_files={output_files:?}, merged_count={merged_count}"
            );
            merged_count == tenant_count
        })
        .await;
    });
}

#[test]
fn cancel_a_compaction_before_it_and_the_flushes_fill_the_disk() {
    run_simulation(1, async |simulation| {
        let cluster = start_unmerged_cluster(&simulation, 1, SEGMENT_BYTES * 5 / 4).await;
        let initial_bytes = cluster.measure_disk_bytes(0);
        wait_until("the merge begins", async || cluster.measure_disk_bytes(0) > initial_bytes)
            .await;
        cluster.overwrite_pages(1, 0..3 * PAGES_PER_LAYER);
        for _ in 0..500 {
            cluster.send_records(0, 1).await;
            let status = cluster.get_status(0, 1, true).await.disk_space;
            assert_eq!(status.restriction, WriteRestriction::Unrestricted);
            time::sleep(Duration::from_millis(20)).await;
        }
        cluster.check_retained_positions(0, 0).await;
    });
}

/// The collection's output has about 256 KiB. The node's reserve is a quarter of `max_unflushed_bytes`.
#[test]
fn restrict_no_other_tenant_during_a_collection_that_needs_the_reserve_or_does_not_fit() {
    for (available_bytes, max_unflushed_bytes, is_fitting) in
        [(400 << 10, 1 << 20, true), (240 << 10, 512 << 10, false)]
    {
        run_simulation(1, async |simulation| {
            let cluster = TestCluster::start(&simulation, |config| {
                config.max_unflushed_bytes = Some(max_unflushed_bytes);
                (config.store.step_bytes, config.compaction_bytes_per_second) =
                    (4 << 10, 128 << 10);
            })
            .await;
            write_layer(&cluster, 1, 1).await;
            write_layer(&cluster, 0, PAGES_PER_LAYER).await;
            write_layer(&cluster, 0, PAGES_PER_LAYER / 2).await;
            let (disk, initial_bytes) =
                (cluster.hosts[0].get_disk(), cluster.measure_disk_bytes(0));
            let capacity_bytes = disk.get_used_bytes() + available_bytes;
            disk.set_capacity(capacity_bytes);
            let (_, head_lsn) = cluster.get_tenant(0).get_head(ROOT_TIMELINE_ID);
            cluster.get_tenant(0).set_retained_from(ROOT_TIMELINE_ID, Some(head_lsn));
            for _ in 0..1000 {
                let status = cluster.get_status(0, 1, false).await.disk_space;
                assert_eq!(status.get_restriction(TenantId(1)), WriteRestriction::Unrestricted);
                assert!(disk.get_used_bytes() < capacity_bytes);
                time::sleep(Duration::from_millis(20)).await;
            }
            assert_eq!(cluster.measure_disk_bytes(0) < initial_bytes, is_fitting);
            disk.clear_faults();
            wait_until("the garbage is freed", async || {
                cluster.measure_disk_bytes(0) < initial_bytes
            })
            .await;
            cluster.check_retained_positions(0, 0).await;
        });
    }
}

#[test]
fn collect_layer_by_layer_if_the_live_data_exceeds_the_free_space() {
    run_simulation(1, async |simulation| {
        let cluster =
            TestCluster::start(&simulation, |config| config.min_merge_layers = usize::MAX).await;
        let mut fork_ids = Vec::new();
        for seed in 0..2 * INITIAL_LAYER_COUNT {
            {
                let mut model = cluster.get_tenant(0);
                let (head, pages) = (model.get_head(ROOT_TIMELINE_ID), generate_pages(seed, 0..12));
                let id = *fork_ids.push_mut(model.fork_timeline(head));
                model.apply_commit(id, ModelCommit { pages, ..ModelCommit::default() });
            }
            if seed % 2 == 1 {
                cluster.deliver_records(0, 0).await;
                cluster.wait_until_durable(0, 0).await;
            }
        }
        let (disk, initial_bytes) = (cluster.hosts[0].get_disk(), cluster.measure_disk_bytes(0));
        disk.set_capacity(disk.get_used_bytes() + initial_bytes / 4);
        for &id in fork_ids.iter().step_by(2) {
            cluster.get_tenant(0).set_retained_from(id, None);
        }
        wait_until("the garbage is freed", async || {
            cluster.measure_disk_bytes(0) < initial_bytes * 2 / 3
        })
        .await;
        cluster.restart_node(0).await;
        cluster.check_retained_positions(0, 0).await;
    });
}

#[test]
fn install_a_collection_that_lasts_for_millions_of_retention_versions() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |config| {
            (config.min_merge_layers, config.compaction_bytes_per_second) = (usize::MAX, 128 << 10);
        })
        .await;
        cluster.log.lock().version_shift = 20;
        write_layer(&cluster, 0, PAGES_PER_LAYER).await;
        write_layer(&cluster, 0, PAGES_PER_LAYER).await;
        let initial_bytes = cluster.get_statistics(0).await.store.live_bytes;
        wait_until("the garbage is freed", async || {
            // Each flush drops a version, and so writes the collected set.
            let [_, (_, head_lsn)] = [(); 2].map(|()| cluster.overwrite_pages(0, 0..1));
            cluster.get_tenant(0).set_retained_from(ROOT_TIMELINE_ID, Some(head_lsn));
            cluster.deliver_records(0, 0).await;
            cluster.wait_until_durable(0, 0).await;
            cluster.get_statistics(0).await.store.live_bytes < initial_bytes
        })
        .await;
        cluster.check_retained_positions(0, 0).await;
    });
}

/// A log that returns to old disks begins a new term, but does not raise the retention version as a recovery does.
#[test]
fn discard_a_collection_during_which_the_log_has_lost_a_purge() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |config| {
            (config.min_merge_layers, config.compaction_bytes_per_second) = (usize::MAX, 32 << 10);
            config.max_unflushed_bytes = Some(16 << 20);
        })
        .await;
        let position = cluster.overwrite_pages(0, 0..PAGES_PER_LAYER);
        let branch_id = cluster.get_tenant(0).fork_timeline(position);
        let pages = generate_pages(1000, 0..PAGES_PER_LAYER);
        let commit = ModelCommit { pages, ..ModelCommit::default() };
        let branch_head = cluster.get_tenant(0).apply_commit(branch_id, commit);
        cluster.deliver_records(0, 0).await;
        cluster.wait_until_durable(0, 0).await;
        let mut model = cluster.get_tenant(0).clone();
        let file_count = cluster.list_data_files(0).len();
        cluster.get_tenant(0).set_retained_from(branch_id, None);
        wait_until("the merge begins", async || cluster.list_data_files(0).len() > file_count)
            .await;

        let fork_id = model.fork_timeline(branch_head);
        let [_, (_, head_lsn)] = [(); 2].map(|()| model.edit_pages(fork_id, 0..1));
        model.set_retained_from(fork_id, Some(head_lsn));
        *cluster.get_tenant(0) = model;
        cluster.log.lock().term_nonce += 1;
        cluster.deliver_records(0, 0).await;
        time::sleep(Duration::from_secs(60)).await;
        cluster.read_position(0, 0, (fork_id, head_lsn)).await.unwrap();
        cluster.check_retained_positions(0, 0).await;
    });
}

#[test]
fn install_a_collection_during_which_the_log_leader_changes_repeatedly() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |config| {
            (config.min_merge_layers, config.compaction_bytes_per_second) = (usize::MAX, 128 << 10);
        })
        .await;
        write_layer(&cluster, 0, PAGES_PER_LAYER).await;
        write_layer(&cluster, 0, PAGES_PER_LAYER).await;
        let initial_bytes = cluster.get_statistics(0).await.store.live_bytes;
        wait_until("the garbage is freed", async || {
            let head = cluster.overwrite_pages(0, 0..1);
            cluster.get_tenant(0).fork_timeline(head);
            cluster.get_tenant(0).set_retained_from(ROOT_TIMELINE_ID, Some(head.1));
            cluster.log.lock().term_nonce += 1;
            cluster.deliver_records(0, 0).await;
            cluster.wait_until_durable(0, 0).await;
            time::sleep(Duration::from_millis(500)).await;
            cluster.get_statistics(0).await.store.live_bytes < initial_bytes
        })
        .await;
        cluster.check_retained_positions(0, 0).await;
    });
}

#[test]
fn collect_deleted_forks_without_rewriting_the_layers_of_newer_ones() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |config| config.cheap_merge_bytes = 0).await;
        let mut fork_ids = Vec::new();
        for seed in 0..INITIAL_LAYER_COUNT {
            {
                let mut model = cluster.get_tenant(0);
                let (head, pages) = (model.get_head(ROOT_TIMELINE_ID), generate_pages(seed, 0..64));
                let id = *fork_ids.push_mut(model.fork_timeline(head));
                model.apply_commit(id, ModelCommit { pages, ..ModelCommit::default() });
            }
            cluster.deliver_records(0, 0).await;
            cluster.wait_until_durable(0, 0).await;
        }
        let initial_statistics = cluster.get_statistics(0).await.store;
        assert_eq!(initial_statistics.layer_count, INITIAL_LAYER_COUNT);
        fork_ids[1..4].iter().for_each(|&id| cluster.get_tenant(0).set_retained_from(id, None));
        wait_until("the garbage is freed", async || {
            cluster.measure_disk_bytes(0) < initial_statistics.live_bytes * 3 / 4
        })
        .await;
        let statistics = cluster.get_statistics(0).await.store;
        let written_bytes = statistics.written_bytes - initial_statistics.written_bytes;
        assert!(written_bytes < 32 << 10, "written_bytes={written_bytes}");
        cluster.restart_node(0).await;
        cluster.check_retained_positions(0, 0).await;
    });
}

#[test]
fn merge_only_the_layers_that_share_pages_or_exceed_the_limit() {
    const DISJOINT_LAYER_COUNT: u32 = 14;
    const LAYER_PAGE_COUNT: u32 = 16;
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |config| {
            (config.small_rewrite_bytes, config.store.min_disjoint_layer_bytes) =
                (8 << 10, 12 << 10);
            config.store.max_disjoint_layers = DISJOINT_LAYER_COUNT as usize;
        })
        .await;
        let write_range = async |tenant, range_index: u32| {
            let start = range_index * LAYER_PAGE_COUNT;
            // Like the header of a database, which every transaction writes.
            cluster.overwrite_pages(tenant, 0..1);
            cluster.overwrite_pages(tenant, start..start + LAYER_PAGE_COUNT);
            cluster.deliver_records(0, tenant).await;
            cluster.wait_until_durable(0, tenant).await;
            time::sleep(Duration::from_millis(100)).await;
        };
        for range_index in 0..DISJOINT_LAYER_COUNT {
            write_range(0, range_index).await;
        }
        cluster.restart_node(0).await;
        write_range(0, DISJOINT_LAYER_COUNT).await;
        let statistics = cluster.get_statistics(0).await;
        assert_eq!(statistics.store.layer_count, u64::from(DISJOINT_LAYER_COUNT) + 1);
        assert_eq!(statistics.compaction_count, 0);

        for _ in 0..40 {
            write_range(0, DISJOINT_LAYER_COUNT + 1).await;
        }
        let max_count = u64::from(DISJOINT_LAYER_COUNT) + cluster.config.max_layers as u64;
        let layer_count = count_layers(&cluster).await;
        assert!(layer_count <= max_count, "layer_count={layer_count}");
        cluster.check_retained_positions(0, 0).await;

        for _ in 0..DISJOINT_LAYER_COUNT {
            write_range(1, 0).await;
        }
        let overlapping_count = count_layers(&cluster).await - layer_count;
        assert!(overlapping_count <= 6, "overlapping_count={overlapping_count}");
    });
}
