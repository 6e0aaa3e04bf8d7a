use std::{ops::Range, time::Duration};

use pagefork_layers::tenant_model::{ModelCommit, Position, ROOT_TIMELINE_ID as ROOT_ID};
use pagefork_platform::IoMode;
use pagefork_protocol::storage::{IngestRecords, RepairSegments, SegmentRepair};
use pagefork_simulated_platform::{DiskOperation, run_simulation};
use pagefork_storage::admin::{CompactEverything, DropCaches, FlushEverything};
use pagefork_types::{ErrorCode, SegmentIndex};
use tokio::time;

use crate::cluster::{STORAGE_NODE_IDS, TestCluster, generate_pages, wait_until};

/// Returns the only position of a tenant that both nodes hold in one file.
pub async fn write_to_both_nodes(cluster: &TestCluster) -> Position {
    let position = cluster.overwrite_pages(1, 0..100);
    for index in 0..2 {
        cluster.deliver_records(index, 1).await;
        cluster.call(index, &CompactEverything).await.unwrap();
    }
    position
}

pub fn corrupt_data_file(cluster: &TestCluster, index: usize, offset: u64) {
    cluster.hosts[index].get_disk().flip_bit(&cluster.list_data_files(index)[0].0, offset * 8);
}

async fn wait_for_repair(cluster: &TestCluster, index: usize) {
    wait_until("a repair finishes", async || cluster.get_statistics(index).await.repair_count > 0)
        .await;
}

/// Asks the second node to copy the first segment of each of `tenants`, up to its head.
pub async fn request_repairs(cluster: &TestCluster, tenants: Range<u64>) {
    let repairs = tenants.map(|tenant| {
        let model = cluster.get_tenant(tenant);
        let (segment, (_, min_lsn)) =
            (model.get_segment_key(SegmentIndex(0)), model.get_head(ROOT_ID));
        SegmentRepair { segment, min_lsn, sources: STORAGE_NODE_IDS.into(), is_move: false }
    });
    let request = RepairSegments { repairs: repairs.collect(), leader_partition: None };
    cluster.call(1, &request).await.unwrap();
}

async fn wait_for_repair_count(cluster: &TestCluster, expected_count: u64) {
    let is_finished = async || cluster.get_statistics(1).await.repair_count == expected_count;
    wait_until("the repairs finish", is_finished).await;
}

#[test]
fn copy_small_segments_into_shared_files_and_large_ones_into_their_own() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |_| ()).await;
        for tenant in 0..300 {
            cluster.overwrite_pages(tenant, 0..if tenant % 100 == 50 { 100 } else { 2 });
            cluster.deliver_records(0, tenant).await;
        }
        request_repairs(&cluster, 0..300).await;
        wait_for_repair_count(&cluster, 300).await;
        let file_count = cluster.list_data_files(1).len();
        assert!((6..=10).contains(&file_count), "file_count={file_count}");
        cluster.restart_node(1).await;
        for tenant in 0..300 {
            cluster.check_retained_positions(1, tenant).await;
        }
    });
}

/// The copy of the damaged segment must leave no bytes in a shared file, where no purge would find them.
#[test]
fn copy_the_rest_of_a_batch_without_a_segment_that_is_damaged_at_the_source() {
    for is_truncated in [false, true] {
        run_simulation(1, async |simulation| {
            let cluster = TestCluster::start(&simulation, |_| ()).await;
            cluster.overwrite_pages(5, 0..40);
            cluster.deliver_records(0, 5).await;
            cluster.call(0, &FlushEverything).await.unwrap();
            if is_truncated {
                let file_system = cluster.hosts[0].get_disk().get_file_system();
                let file =
                    file_system.open_file(&cluster.list_data_files(0)[0].0, IoMode::Buffered);
                file.unwrap().set_length(0).unwrap();
            } else {
                corrupt_data_file(&cluster, 0, 5000);
            }
            let intact_tenants = || (0..10).filter(|&tenant| tenant != 5);
            for tenant in intact_tenants() {
                cluster.overwrite_pages(tenant, 0..1);
                cluster.deliver_records(0, tenant).await;
            }
            wait_until("the intact segments are copied", async || {
                request_repairs(&cluster, 0..10).await;
                cluster.get_statistics(1).await.repair_count == 9
            })
            .await;
            time::sleep(5 * cluster.config.retry_interval).await;
            assert!(cluster.measure_disk_bytes(1) < 40 << 10);
            assert_eq!(cluster.list_statuses(1, 5).await, [Default::default()]);
            for tenant in intact_tenants() {
                cluster.check_retained_positions(1, tenant).await;
            }
        });
    }
}

#[test]
fn rarely_limit_a_tenant_whose_slow_replica_needs_one_repair_after_another() {
    run_simulation(1, async |simulation| {
        let cluster =
            TestCluster::start(&simulation, |config| config.repair_bytes_per_second = 64 << 10)
                .await;
        cluster.overwrite_pages(1, 0..100);
        let (sample_count, mut limited_count) = (1000, 0);
        for _ in 0..sample_count {
            let (_, lsn) = cluster.overwrite_pages(1, 0..1);
            cluster.get_tenant(1).set_retained_from(ROOT_ID, Some(lsn));
            cluster.deliver_records(0, 1).await;
            request_repairs(&cluster, 1..2).await;
            time::sleep(Duration::from_secs(1)).await;
            limited_count += cluster.get_status(1, 1, false).await.limits.write_rates.len();
        }
        assert!(cluster.get_statistics(1).await.repair_count > 20);
        assert!((1..sample_count / 5).contains(&limited_count), "limited_count={limited_count}");
    });
}

#[test]
fn copy_layers_stages_and_the_retained_set_from_a_peer() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |_| ()).await;
        let collected_position = cluster.overwrite_pages(1, 0..50);
        let (_, head_lsn) = cluster.overwrite_pages(1, 0..50);
        cluster.get_tenant(1).set_retained_from(ROOT_ID, Some(head_lsn));
        cluster.deliver_records(0, 1).await;
        cluster.call(0, &CompactEverything).await.unwrap();
        let stage_id = cluster.get_tenant(1).begin_stage();
        cluster.get_tenant(1).add_chunk(stage_id, generate_pages(5, 40..60));
        let (_, min_lsn) = cluster.get_tenant(1).edit_pages(ROOT_ID, [1]);
        cluster.deliver_records(0, 1).await;

        request_repairs(&cluster, 1..2).await;
        wait_for_repair(&cluster, 1).await;
        cluster.restart_node(1).await;
        assert_eq!(cluster.list_statuses(1, 1).await[0].durable_lsn, min_lsn);

        let commit = ModelCommit { stage_id: Some(stage_id), ..ModelCommit::default() };
        cluster.get_tenant(1).apply_commit(ROOT_ID, commit);
        cluster.deliver_records(1, 1).await;
        cluster.check_retained_positions(1, 1).await;
        let error = cluster.read_position(1, 1, collected_position).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::PositionNotRetained);
    });
}

#[test]
fn fail_a_read_of_a_corrupt_block_and_repair_the_segment() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |_| ()).await;
        let position = write_to_both_nodes(&cluster).await;
        corrupt_data_file(&cluster, 0, 5000);
        assert_eq!(
            cluster.read_position(0, 1, position).await.unwrap_err().code,
            ErrorCode::Corrupt
        );
        wait_for_repair(&cluster, 0).await;
        cluster.restart_node(0).await;
        cluster.read_position(0, 1, position).await.unwrap();
    });
}

#[test]
fn repair_a_corrupt_block_from_a_source_that_receives_each_commit_later() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |_| ()).await;
        let position = write_to_both_nodes(&cluster).await;
        cluster.overwrite_pages(1, 0..1);
        cluster.deliver_records(0, 1).await;
        corrupt_data_file(&cluster, 0, 5000);
        cluster.read_position(0, 1, position).await.unwrap_err();
        for _ in 0..100 {
            time::sleep(Duration::from_millis(100)).await;
            let records = cluster.get_tenant(1).records.values().flatten().cloned().collect();
            cluster.overwrite_pages(1, 0..1);
            cluster.deliver_records(0, 1).await;
            cluster.call(1, &IngestRecords { records, leader_partition: None }).await.unwrap();
        }
        assert_eq!(cluster.get_statistics(0).await.repair_count, 1);
        cluster.check_retained_positions(0, 1).await;
    });
}

#[test]
fn collect_the_garbage_that_a_repair_copies() {
    run_simulation(1, async |simulation| {
        let mut cluster = TestCluster::start(&simulation, |_| ()).await;
        cluster.config.baselines.disable_garbage_collection = true;
        cluster.restart_node(1).await;
        cluster.overwrite_pages(1, 0..100);
        let position = write_to_both_nodes(&cluster).await;
        cluster.get_tenant(1).set_retained_from(ROOT_ID, Some(position.1));
        let is_collected = async || cluster.get_statistics(0).await.store.version_count == 100;
        wait_until("only the head remains", is_collected).await;
        time::sleep(3 * cluster.config.idle_duration).await;

        corrupt_data_file(&cluster, 0, 5000);
        cluster.read_position(0, 1, position).await.unwrap_err();
        wait_for_repair(&cluster, 0).await;
        wait_until("only the head of the copy remains", is_collected).await;
    });
}

#[test]
fn keep_a_segment_after_transient_read_errors() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |config| {
            config.scrub_interval = Duration::from_secs(1)
        })
        .await;
        let position = write_to_both_nodes(&cluster).await;
        cluster.call(0, &DropCaches).await.unwrap();
        let disk = cluster.hosts[0].get_disk();
        disk.set_error_probability(DiskOperation::Read, 1.0);
        let error = cluster.read_position(0, 1, position).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::Unavailable);
        time::sleep(3 * cluster.config.scrub_interval).await;

        disk.set_error_probability(DiskOperation::Read, 0.0);
        let statistics = cluster.get_statistics(0).await;
        assert_eq!((statistics.damaged_segment_count, statistics.repair_count), (0, 0));
        cluster.read_position(0, 1, position).await.unwrap();
    });
}

#[test]
fn find_corruption_by_scrubbing() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |config| {
            config.scrub_interval = Duration::from_secs(2)
        })
        .await;
        let position = write_to_both_nodes(&cluster).await;
        corrupt_data_file(&cluster, 0, 5000);
        wait_for_repair(&cluster, 0).await;
        cluster.read_position(0, 1, position).await.unwrap();
    });
}

#[test]
fn keep_intact_blocks_when_both_replicas_are_damaged() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |_| ()).await;
        let position = write_to_both_nodes(&cluster).await;
        let mut start_bytes = Vec::new();
        for (index, offset) in [(0, 5000), (1, 50_000)] {
            corrupt_data_file(&cluster, index, offset);
            assert!(cluster.read_position(index, 1, position).await.is_err());
            start_bytes.push(cluster.get_statistics(index).await.store.written_bytes);
        }
        for (index, start_bytes) in start_bytes.into_iter().enumerate() {
            let has_copied_twice = async || {
                cluster.get_statistics(index).await.store.written_bytes > start_bytes + 200_000
            };
            wait_until("the node has tried two copies", has_copied_twice).await;
            assert_eq!(cluster.get_statistics(index).await.repair_count, 0);
        }
        for page_number in 0..100 {
            let request = cluster.get_tenant(1).create_read(position, vec![page_number]).unwrap();
            let response = cluster.call(0, &request).await.or(cluster.call(1, &request).await);
            assert!(cluster.get_tenant(1).is_exact(&request, &response.unwrap()));
        }
    });
}

#[test]
fn drop_segments_whose_file_or_manifest_is_lost() {
    for is_manifest_lost in [false, true] {
        run_simulation(1, async |simulation| {
            let cluster = TestCluster::start(&simulation, |_| ()).await;
            let position = write_to_both_nodes(&cluster).await;
            let disk = cluster.hosts[0].get_disk();
            if is_manifest_lost {
                disk.flip_bit("/data/layers/manifest".as_ref(), 100);
            } else {
                disk.get_file_system().remove_file(&cluster.list_data_files(0)[0].0).unwrap();
                disk.get_file_system().sync_directory("/data/layers".as_ref()).unwrap();
            }
            cluster.restart_node(0).await;
            assert_eq!(cluster.list_statuses(0, 1).await, [Default::default()]);
            let error = cluster.read_position(0, 1, position).await.unwrap_err();
            assert_eq!(error.code, ErrorCode::Unavailable);
        });
    }
}
