use std::time::Duration;

use pagefork_layers::tenant_model::{ModelCommit, ROOT_TIMELINE_ID as ROOT_ID};
use pagefork_simulated_platform::{DiskOperation, run_simulation};
use pagefork_storage::{StorageConfig, admin::FlushEverything};
use pagefork_types::Lsn;

use crate::cluster::{LAYOUT, MEMORY_BUDGET_BYTES, TestCluster, generate_pages, wait_until};

const NEVER: Duration = Duration::from_secs(1 << 20);

#[test]
fn flush_by_age_and_read_while_the_log_is_down() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |_| ()).await;
        cluster.stop_log();
        let position = cluster.overwrite_pages(1, 0..10);
        let child_id = cluster.get_tenant(1).fork_timeline(position);
        cluster.get_tenant(1).edit_pages(child_id, [3]);
        cluster.deliver_records(0, 1).await;
        cluster.wait_until_durable(0, 1).await;
        let incarnation = cluster.get_status(0, 1, false).await.incarnation;
        cluster.restart_node(0).await;
        assert_ne!(cluster.get_status(0, 1, false).await.incarnation, incarnation);
        cluster.check_retained_positions(0, 1).await;
    });
}

#[test]
fn flush_on_request_and_after_many_commits() {
    run_simulation(1, async |simulation| {
        let configure = |config: &mut StorageConfig| {
            (config.flush_age, config.flush_commit_count) = (NEVER, 20);
        };
        let cluster = TestCluster::start(&simulation, configure).await;
        cluster.overwrite_pages(1, 0..10);
        cluster.deliver_records(0, 1).await;
        cluster.get_status(0, 1, true).await;
        cluster.wait_until_durable(0, 1).await;
        for _ in 0..20 {
            cluster.get_tenant(1).edit_pages(ROOT_ID, [0]);
        }
        cluster.deliver_records(0, 1).await;
        cluster.wait_until_durable(0, 1).await;
    });
}

#[test]
fn share_one_file_and_its_syncs_between_small_tenants() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |config| config.flush_age = NEVER).await;
        for tenant in 0..50 {
            cluster.overwrite_pages(tenant, 0..1);
            cluster.deliver_records(0, tenant).await;
        }
        let disk = cluster.hosts[0].get_disk();
        let start_count = disk.get_mutation_count();
        cluster.call(0, &FlushEverything).await.unwrap();
        assert!(disk.get_mutation_count() - start_count < 15);
        assert_eq!(cluster.list_data_files(0).len(), 1);
        cluster.restart_node(0).await;
        for tenant in 0..50 {
            cluster.check_retained_positions(0, tenant).await;
        }
    });
}

#[test]
fn claim_nothing_durable_while_writes_or_syncs_fail() {
    for operation in [DiskOperation::Write, DiskOperation::Sync] {
        run_simulation(1, async |simulation| {
            let cluster = TestCluster::start(&simulation, |_| ()).await;
            let disk = cluster.hosts[0].get_disk();
            disk.set_error_probability(operation, 1.0);
            cluster.overwrite_pages(1, 0..10);
            cluster.deliver_records(0, 1).await;
            let start_count = disk.get_mutation_count();
            wait_until("several flushes fail", async || {
                disk.get_mutation_count() > start_count + 10
            })
            .await;
            assert_eq!(cluster.list_statuses(0, 1).await[0].durable_lsn, Lsn::ZERO);

            disk.set_error_probability(operation, 0.2);
            for round in 0..10 {
                cluster.overwrite_pages(1, round..round + 10);
                cluster.deliver_records(0, 1).await;
                cluster.wait_until_durable(0, 1).await;
            }
            disk.clear_faults();
            cluster.restart_node(0).await;
            cluster.check_retained_positions(0, 1).await;
        });
    }
}

#[test]
fn reject_only_the_heavy_segment_and_keep_reading_on_a_full_disk() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |_| ()).await;
        let flushed_position = cluster.overwrite_pages(1, 0..10);
        cluster.deliver_records(0, 1).await;
        cluster.wait_until_durable(0, 1).await;
        let disk = cluster.hosts[0].get_disk();
        disk.set_capacity(disk.get_used_bytes());
        cluster.restart_node(0).await;

        for _ in 0..40 {
            cluster.overwrite_pages(1, 0..10);
        }
        assert!(!cluster.send_records(0, 1).await);
        cluster.overwrite_pages(2, 0..10);
        assert!(cluster.send_records(0, 2).await);
        assert!(cluster.call(0, &FlushEverything).await.is_err());
        cluster.read_position(0, 1, flushed_position).await.unwrap();
        cluster.check_retained_positions(0, 2).await;

        disk.clear_faults();
        cluster.deliver_records(0, 1).await;
        cluster.wait_until_durable(0, 1).await;
        cluster.check_retained_positions(0, 1).await;
    });
}

#[test]
fn stay_within_the_memory_budget_with_ten_times_the_data() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |_| ()).await;
        let check_memory = async || {
            let store = cluster.get_statistics(0).await.store;
            let memory_bytes = store.cache_bytes + store.unflushed_bytes + store.metadata_bytes;
            assert!(memory_bytes <= MEMORY_BUDGET_BYTES, "{store:?}");
        };
        let page_count = 10 * MEMORY_BUDGET_BYTES as u32 / LAYOUT.page_size;
        let stage_id = cluster.get_tenant(1).begin_stage();
        for start in (0..page_count).step_by(64) {
            cluster
                .get_tenant(1)
                .add_chunk(stage_id, generate_pages(start.into(), start..start + 64));
            cluster.deliver_records(0, 1).await;
            check_memory().await;
        }
        let commit = ModelCommit { stage_id: Some(stage_id), ..ModelCommit::default() };
        cluster.get_tenant(1).apply_commit(ROOT_ID, commit);
        cluster.deliver_records(0, 1).await;
        cluster.check_retained_positions(0, 1).await;
        check_memory().await;

        // A commit adopts the staged layers instead of rewriting them.
        let statistics = cluster.get_statistics(0).await;
        assert!(statistics.store.disk_bytes >= 9 * MEMORY_BUDGET_BYTES);
        assert!(
            statistics.store.written_bytes < statistics.ingested_bytes * 3 / 2,
            "{statistics:?}"
        );
    });
}

/// The sizes cover the range in which a node rejects a tenant's records. No segment is full, and the rejected
/// record's segment is empty.
#[test]
fn free_memory_after_every_rejection_without_waiting_for_the_flush_age() {
    for pages_per_segment in 1..=8 {
        run_simulation(1, async |simulation| {
            let cluster = TestCluster::start(&simulation, |config| config.flush_age = NEVER).await;
            cluster.hosts[0].set_job_delay(Duration::from_millis(500)..=Duration::from_millis(500));
            for index in 0..256 / pages_per_segment {
                let start = index * LAYOUT.pages_per_segment;
                cluster.overwrite_pages(1, start..start + pages_per_segment);
            }
            assert!(!cluster.send_records(0, 1).await, "no record was rejected");
            cluster.deliver_records(0, 1).await;
            let head = cluster.get_tenant(1).get_head(ROOT_ID);
            cluster.read_position(0, 1, head).await.unwrap();
        });
    }
}

#[test]
fn read_rejected_records_without_waiting_for_slow_flushes() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |_| ()).await;
        cluster.hosts[0].set_job_delay(NEVER..=NEVER);
        for index in 0..32 {
            let start = index * LAYOUT.pages_per_segment;
            cluster.overwrite_pages(1, start..start + 8);
        }
        assert!(!cluster.send_records(0, 1).await, "no record was rejected");
        let head = cluster.get_tenant(1).get_head(ROOT_ID);
        let read_head = async { cluster.read_position(0, 1, head).await.unwrap() };
        tokio::join!(read_head, cluster.deliver_records(0, 1));

        // A waiting read does not lift the memory budget.
        for _ in 0..MEMORY_BUDGET_BYTES / u64::from(8 * LAYOUT.page_size) {
            cluster.overwrite_pages(1, 0..8);
        }
        let head = cluster.get_tenant(1).get_head(ROOT_ID);
        let send_records = async {
            tokio::time::sleep(Duration::from_millis(100)).await;
            cluster.send_records(0, 1).await
        };
        let (result, is_accepted) = tokio::join!(cluster.read_position(0, 1, head), send_records);
        assert!(result.is_err() && !is_accepted);
    });
}
