//! Checks that a node keeps whatever it has reported as durable.

use std::time::Duration;

use pagefork_layers::tenant_model::{ModelCommit, ROOT_TIMELINE_ID as ROOT_ID, TenantModel};
use pagefork_protocol::storage::IngestRecords;
use pagefork_simulated_platform::{DiskOperation, run_simulation};
use pagefork_types::{ErrorCode, Lsn, SegmentIndex, TenantId};
use tokio::time;

use crate::{
    cluster::{LAYOUT, TestCluster, generate_pages, wait_until},
    repair::{corrupt_data_file, write_to_both_nodes},
};

/// Returns once node 0 has asked for the log's permission to remove its only segment.
async fn begin_removal(cluster: &TestCluster, inject_fault: impl FnOnce()) {
    cluster.overwrite_pages(1, 0..10);
    cluster.deliver_records(0, 1).await;
    cluster.wait_until_durable(0, 1).await;
    inject_fault();
    let key = cluster.get_tenant(1).get_segment_key(SegmentIndex(0));
    cluster.log.lock().replaced_segments.insert(key);
    wait_until("the node asks the log", async || cluster.log.lock().has_listed_replacement).await;
    time::sleep(Duration::from_millis(200)).await;
}

#[test]
fn keep_an_unlisted_segment_until_its_removal_is_approved() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |_| ()).await;
        begin_removal(&cluster, || cluster.log.lock().refuses_removals = true).await;
        wait_until("five refusals", async || cluster.log.lock().approval_request_count > 5).await;
        cluster.restart_node(0).await;
        cluster.check_retained_positions(0, 1).await;
        cluster.log.lock().refuses_removals = false;
        wait_until("the files are deleted", async || cluster.list_data_files(0).is_empty()).await;
    });
}

#[test]
fn ignore_an_approval_that_arrives_after_a_report_of_the_segment() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |_| ()).await;
        let delay = cluster.config.retention_timeout;
        begin_removal(&cluster, || cluster.log.lock().approval_delay = delay).await;
        assert_eq!(cluster.log.lock().approval_request_count, 1);
        cluster.log.lock().replaced_segments.clear();
        assert!(cluster.list_statuses(0, 1).await[0].durable_lsn > Lsn::ZERO);
        time::sleep(10 * delay).await;
        cluster.restart_node(0).await;
        cluster.check_retained_positions(0, 1).await;
    });
}

#[test]
fn report_nothing_durable_during_a_slow_removal() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |_| ()).await;
        let delay = Duration::from_secs(1);
        begin_removal(&cluster, || cluster.hosts[0].set_job_delay(delay..=delay)).await;
        assert_eq!(cluster.list_statuses(0, 1).await[0].durable_lsn, Lsn::ZERO);
        assert_eq!(cluster.get_statistics(0).await.store.segment_count, 1);
    });
}

#[test]
fn report_nothing_durable_until_a_failed_removal_is_undone() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |_| ()).await;
        let disk = cluster.hosts[0].get_disk();
        begin_removal(&cluster, || disk.set_error_probability(DiskOperation::Sync, 1.0)).await;
        cluster.log.lock().replaced_segments.clear();
        assert_eq!(cluster.list_statuses(0, 1).await[0].durable_lsn, Lsn::ZERO);
        disk.clear_faults();
        cluster.wait_until_durable(0, 1).await;
        cluster.restart_node(0).await;
        cluster.wait_until_durable(0, 1).await;
    });
}

#[test]
fn report_no_unsynced_flush_as_durable_after_a_restart() {
    for (seed, mutation_count) in (0..4).flat_map(|seed| (0..10).map(move |count| (seed, count))) {
        run_simulation(seed, async |simulation| {
            let cluster = TestCluster::start(&simulation, |_| ()).await;
            let disk = cluster.hosts[0].get_disk();
            cluster.overwrite_pages(1, 0..10);
            cluster.deliver_records(0, 1).await;
            disk.schedule_crash(mutation_count);
            time::sleep(2 * cluster.config.flush_age).await;
            disk.clear_faults();
            disk.set_error_probability(DiskOperation::Sync, 1.0);
            cluster.restart_process(0).await;
            let reported_lsn = cluster.list_statuses(0, 1).await[0].durable_lsn;
            disk.clear_faults();
            cluster.restart_node(0).await;
            let applied_lsn = cluster.list_statuses(0, 1).await[0].applied_lsn;
            assert!(applied_lsn >= reported_lsn, "seed={seed} mutation_count={mutation_count}");
        });
    }
}

#[test]
fn report_flushed_records_as_durable_after_a_restart_on_a_full_disk() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |_| ()).await;
        write_to_both_nodes(&cluster).await;
        let disk = cluster.hosts[0].get_disk();
        disk.set_capacity(disk.get_used_bytes());
        cluster.restart_process(0).await;
        cluster.wait_until_durable(0, 1).await;
    });
}

#[test]
fn lower_no_reported_durable_lsn_in_a_slow_repair() {
    run_simulation(1, async |simulation| {
        let cluster =
            TestCluster::start(&simulation, |config| config.repair_bytes_per_second = 8 << 10)
                .await;
        let position = write_to_both_nodes(&cluster).await;
        corrupt_data_file(&cluster, 0, 5000);
        assert!(cluster.read_position(0, 1, position).await.is_err());
        wait_until("the copy begins", async || cluster.list_data_files(0).len() > 1).await;
        cluster.overwrite_pages(1, 200..201);
        cluster.deliver_records(0, 1).await;
        let mut reported_lsn = Lsn::ZERO;
        wait_until("the repair finishes", async || {
            let is_repaired = cluster.get_statistics(0).await.repair_count > 0;
            let durable_lsn = cluster.list_statuses(0, 1).await[0].durable_lsn;
            assert!(durable_lsn >= std::mem::replace(&mut reported_lsn, durable_lsn));
            is_repaired
        })
        .await;
        cluster.deliver_records(0, 1).await;
        cluster.wait_until_durable(0, 1).await;
        cluster.check_retained_positions(0, 1).await;
    });
}

#[test]
fn reject_the_records_of_another_history_after_a_restart() {
    for skips_lsn in [false, true] {
        run_simulation(1, async |simulation| {
            let cluster = TestCluster::start(&simulation, |_| ()).await;
            let position = write_to_both_nodes(&cluster).await;
            cluster.restart_node(0).await;
            let count_rejections = async |records| {
                cluster
                    .call(0, &IngestRecords { records, leader_partition: None })
                    .await
                    .unwrap()
                    .rejected
                    .len()
            };
            let duplicates = cluster.get_tenant(1).records[&SegmentIndex(0)].clone();
            assert_eq!(count_rejections(duplicates).await, 0);

            let mut other_model = TenantModel::new(TenantId(1), LAYOUT);
            if skips_lsn {
                other_model.begin_stage();
            }
            other_model.edit_pages(ROOT_ID, 0..100);
            assert_eq!(count_rejections(other_model.records[&SegmentIndex(0)].clone()).await, 1);
            let error = cluster.read_position(0, 1, position).await.unwrap_err();
            assert_eq!(error.code, ErrorCode::Corrupt, "{error}");
            time::sleep(10 * cluster.config.sweep_interval).await;
            cluster.restart_node(0).await;
            cluster.read_position(0, 1, position).await.unwrap();
        });
    }
}

#[test]
fn exclude_garbage_that_is_too_little_to_collect_from_file_bytes() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |_| ()).await;
        let position = cluster.overwrite_pages(1, 0..200);
        let fork_id = cluster.get_tenant(1).fork_timeline(position);
        let commit = ModelCommit { pages: generate_pages(1, 0..2), ..Default::default() };
        cluster.get_tenant(1).apply_commit(fork_id, commit);
        cluster.deliver_records(0, 1).await;
        cluster.wait_until_durable(0, 1).await;
        let initial_status = cluster.list_statuses(0, 1).await.remove(0);

        cluster.get_tenant(1).set_retained_from(fork_id, None);
        let fetch_status = async || cluster.list_statuses(0, 1).await.remove(0);
        wait_until("file_bytes decreases", async || {
            fetch_status().await.file_bytes < initial_status.file_bytes
        })
        .await;
        assert_eq!(fetch_status().await.physical_bytes, initial_status.physical_bytes);
    });
}
