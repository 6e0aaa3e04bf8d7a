use std::{collections::VecDeque, time::Duration};

use pagefork_layers::tenant_model::{ModelCommit, ROOT_TIMELINE_ID as ROOT_ID};
use pagefork_protocol::define_request;
use pagefork_simulated_platform::run_simulation;
use pagefork_storage::{
    Baselines,
    admin::{CompactEverything, DropCaches},
};
use pagefork_types::{ErrorCode, PageNumber, TenantId, TimelineId};
use serde::{Deserialize, Serialize};

use crate::cluster::{LAYOUT, MEMORY_BUDGET_BYTES, TestCluster, generate_pages, wait_until};

async fn wait_for_sweeps(cluster: &TestCluster, count: u64) {
    let target_count = cluster.get_statistics(0).await.sweep_count + count;
    wait_until("the sweeps finish", async || {
        cluster.get_statistics(0).await.sweep_count >= target_count
    })
    .await;
}

/// Creates `count` forks of the root's head that stay, each after one that writes `page_numbers` and is
/// deleted. Returns those that stay.
fn interleave_deleted_forks(
    cluster: &TestCluster,
    count: usize,
    page_numbers: &[PageNumber],
) -> Vec<TimelineId> {
    let mut model = cluster.get_tenant(1);
    let position = model.get_head(ROOT_ID);
    let create_forks = |_| {
        let deleted_id = model.fork_timeline(position);
        model.edit_pages(deleted_id, page_numbers.iter().copied());
        model.set_retained_from(deleted_id, None);
        model.fork_timeline(position)
    };
    (0..count).map(create_forks).collect()
}

#[test]
fn shrink_the_collected_set_after_its_branches_are_deleted() {
    for page_count in [20, 200] {
        run_simulation(1, async |simulation| {
            let cluster = TestCluster::start(&simulation, |_| ()).await;
            cluster.overwrite_pages(1, 0..page_count);
            let ids = interleave_deleted_forks(&cluster, 1000, &[0]);
            cluster.deliver_records(0, 1).await;
            cluster.call(0, &CompactEverything).await.unwrap();
            wait_for_sweeps(&cluster, 6).await;
            let measure_bytes = async || cluster.list_statuses(0, 1).await[0].physical_bytes;
            let max_bytes = measure_bytes().await - 2 * ids.len() as u64;
            ids.into_iter().for_each(|id| cluster.get_tenant(1).set_retained_from(id, None));
            wait_until("the set shrinks", async || measure_bytes().await < max_bytes).await;
            cluster.check_retained_positions(0, 1).await;
        });
    }
}

#[test]
fn store_nothing_about_the_forks_that_did_not_write_a_segment() {
    let measure_bytes = |fork_count| {
        run_simulation(1, async |simulation| {
            let cluster = TestCluster::start(&simulation, |_| ()).await;
            cluster.overwrite_pages(1, 0..20);
            let position = cluster.overwrite_pages(1, 0..20);
            cluster.get_tenant(1).set_retained_from(ROOT_ID, Some(position.1));
            interleave_deleted_forks(&cluster, fork_count, &[LAYOUT.pages_per_segment]);
            cluster.deliver_records(0, 1).await;
            cluster.call(0, &CompactEverything).await.unwrap();
            assert_eq!(cluster.get_statistics(0).await.store.version_count, 20);
            cluster.list_statuses(0, 1).await[0].physical_bytes
        })
    };
    assert_eq!(measure_bytes(1000), measure_bytes(0));
}

#[test]
fn scan_a_segment_only_when_the_retention_of_its_versions_changes() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |_| ()).await;
        let old_position = cluster.overwrite_pages(1, 0..200);
        let [first_id, last_id] = [(); 2].map(|()| {
            let mut model = cluster.get_tenant(1);
            let position = model.apply_commit(ROOT_ID, ModelCommit::default());
            model.fork_timeline(position)
        });
        let (_, head_lsn) = cluster.overwrite_pages(1, 0..100);
        cluster.get_tenant(1).set_retained_from(ROOT_ID, Some(head_lsn));
        cluster.deliver_records(0, 1).await;
        wait_for_sweeps(&cluster, 10).await;
        cluster.call(0, &DropCaches).await.unwrap();
        let read_bytes = cluster.get_statistics(0).await.store.disk_read_bytes;

        // The node receives no record of the other segment.
        for _ in 0..3 {
            interleave_deleted_forks(&cluster, 10, &[LAYOUT.pages_per_segment]);
            let (_, lsn) = cluster.get_tenant(1).edit_pages(ROOT_ID, [LAYOUT.pages_per_segment]);
            cluster.get_tenant(1).set_retained_from(ROOT_ID, Some(lsn));
            cluster.get_tenant(1).set_retained_from(first_id, None);
            wait_for_sweeps(&cluster, 2).await;
        }
        assert_eq!(cluster.get_statistics(0).await.store.disk_read_bytes, read_bytes);

        cluster.get_tenant(1).set_retained_from(last_id, None);
        let is_collected = async || cluster.get_statistics(0).await.store.version_count == 200;
        wait_until("only the head remains", is_collected).await;
        let error = cluster.read_position(0, 1, old_position).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::PositionNotRetained);
    });
}

#[test]
fn shrink_idle_segments_and_remove_purged_tenants() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |_| ()).await;
        let old_position = cluster.overwrite_pages(1, 0..100);
        let (_, head_lsn) = cluster.overwrite_pages(1, 0..5);
        let stage_id = cluster.get_tenant(1).begin_stage();
        cluster.get_tenant(1).add_chunk(stage_id, generate_pages(9, 0..50));
        cluster.overwrite_pages(2, 0..50);
        for tenant in [1, 2] {
            cluster.deliver_records(0, tenant).await;
            cluster.wait_until_durable(0, tenant).await;
        }
        wait_for_sweeps(&cluster, 2).await;
        assert_eq!(cluster.get_statistics(0).await.store.version_count, 205);

        cluster.get_tenant(1).abort_stage(stage_id);
        cluster.deliver_records(0, 1).await;
        cluster.restart_node(0).await;
        cluster.deliver_records(0, 1).await;
        cluster.get_tenant(1).set_retained_from(ROOT_ID, Some(head_lsn));
        cluster.log.lock().purged_tenants.insert(TenantId(2));
        let is_collected = async || cluster.get_statistics(0).await.store.version_count == 100;
        wait_until("only the head remains", is_collected).await;
        wait_for_sweeps(&cluster, 2).await;

        let physical_bytes = cluster.list_statuses(0, 1).await[0].physical_bytes;
        let disk_bytes = cluster.measure_disk_bytes(0);
        assert!(
            (physical_bytes..physical_bytes * 11 / 10).contains(&disk_bytes),
            "{physical_bytes} {disk_bytes}"
        );
        cluster.restart_node(0).await;
        assert_eq!(cluster.get_statistics(0).await.store.segment_count, 1);
        cluster.check_retained_positions(0, 1).await;
        let error = cluster.read_position(0, 1, old_position).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::PositionNotRetained);
    });
}

/// Returns the peak disk use under churn, and the size after a full compaction under `baselines`.
fn measure_churn(baselines: Baselines) -> (u64, u64) {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |config| config.baselines = baselines).await;
        let (mut branches, mut peak_bytes) = (VecDeque::new(), 0);
        for tenant in 0..8 {
            cluster.overwrite_pages(tenant, 0..20 + 30 * tenant as u32);
        }
        for round in 0..1000 {
            let (tenant, start) = (round % 8, round as u32 % 17);
            let position = cluster.overwrite_pages(tenant, start..start + 1);
            {
                let mut model = cluster.get_tenant(tenant);
                model.set_retained_from(ROOT_ID, Some(position.1));
                let id = model.fork_timeline(position);
                let pages = generate_pages(round, start..start + 3);
                model.apply_commit(id, ModelCommit { pages, ..ModelCommit::default() });
                branches.push_back((tenant, id));
            }
            if branches.len() > 60
                && let Some((tenant, id)) = branches.pop_front()
            {
                cluster.get_tenant(tenant).set_retained_from(id, None);
            }
            cluster.deliver_records(0, tenant).await;
            tokio::time::sleep(Duration::from_millis(50)).await;
            peak_bytes = peak_bytes.max(cluster.measure_disk_bytes(0));
        }
        cluster.call(0, &CompactEverything).await.unwrap();
        let mut needed_count = 0;
        for tenant in 0..8 {
            cluster.check_retained_positions(0, tenant).await;
            needed_count += cluster.get_tenant(tenant).list_needed_versions().len() as u64;
        }
        let version_count = cluster.get_statistics(0).await.store.version_count;
        assert_eq!(version_count == needed_count, !baselines.disable_garbage_collection);
        (peak_bytes, cluster.measure_disk_bytes(0))
    })
}

#[test]
fn keep_disk_use_level_under_churn() {
    let (peak_bytes, compacted_bytes) = measure_churn(Baselines::default());
    assert!(peak_bytes <= compacted_bytes * 3 / 2, "peak={peak_bytes} compacted={compacted_bytes}");
    let (_, uncollected_bytes) =
        measure_churn(Baselines { disable_garbage_collection: true, naive_ancestor_walk: true });
    assert!(uncollected_bytes > 3 * compacted_bytes);
}

#[test]
fn keep_a_replaced_segment_only_while_the_log_mentions_it() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |_| ()).await;
        for tenant in [1, 2] {
            cluster.overwrite_pages(tenant, 0..10);
            cluster.deliver_records(0, tenant).await;
            cluster.wait_until_durable(0, tenant).await;
            let key = cluster.get_tenant(tenant).get_segment_key(Default::default());
            let mut log = cluster.log.lock();
            log.replacement_delay = Duration::from_millis(500);
            log.replaced_segments.extend((tenant == 2).then_some(key));
        }
        let incarnation = cluster.get_status(0, 2, false).await.incarnation;
        let poll_status = wait_until("the polled segment is removed", async || {
            cluster.list_statuses(0, 2).await[0].physical_bytes == 0
        });
        tokio::select! {
            biased;
            () = poll_status => panic!("a segment that the log polls was removed"),
            () = wait_for_sweeps(&cluster, 3) => {}
        }
        wait_for_sweeps(&cluster, 2).await;
        assert_eq!(cluster.get_statistics(0).await.store.segment_count, 1);
        assert_ne!(cluster.get_status(0, 1, false).await.incarnation, incarnation);
        cluster.check_retained_positions(0, 1).await;
    });
}

#[test]
fn refuse_a_request_to_disable_garbage_collection() {
    /// The request that release 1f8eafa served.
    #[derive(Clone, Debug, Serialize, Deserialize)]
    struct SetBaselines {
        disable_garbage_collection: bool,
        naive_ancestor_walk: bool,
    }
    define_request!(324, SetBaselines => ());

    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |_| ()).await;
        let request = SetBaselines { disable_garbage_collection: true, naive_ancestor_walk: false };
        let error = cluster.call(0, &request).await.unwrap_err();
        assert!(error.message.contains("324"), "{error}");
    });
}

#[test]
fn collect_garbage_when_a_snapshot_takes_longer_than_the_retention_timeout() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |_| ()).await;
        cluster.log.lock().retention_delay = 2 * cluster.config.retention_timeout;
        cluster.overwrite_pages(1, 0..20);
        let (_, head_lsn) = cluster.overwrite_pages(1, 0..20);
        cluster.get_tenant(1).set_retained_from(ROOT_ID, Some(head_lsn));
        cluster.deliver_records(0, 1).await;
        let is_collected = async || cluster.get_statistics(0).await.store.version_count == 20;
        wait_until("only the head remains", is_collected).await;
    });
}

#[test]
fn remove_a_purged_tenant_after_a_restart_on_a_full_disk() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |_| ()).await;
        for tenant in [1, 2] {
            cluster.overwrite_pages(tenant, 0..100);
            cluster.deliver_records(0, tenant).await;
            cluster.wait_until_durable(0, tenant).await;
        }
        let disk = cluster.hosts[0].get_disk();
        let max_used_bytes = disk.get_used_bytes() - (100 << 10);
        disk.set_capacity(0);
        cluster.restart_node(0).await;
        cluster.log.lock().purged_tenants.insert(TenantId(2));
        wait_until("the space is free", async || disk.get_used_bytes() <= max_used_bytes).await;
        cluster.restart_node(0).await;
        assert_eq!(cluster.get_statistics(0).await.store.segment_count, 1);
        cluster.check_retained_positions(0, 1).await;
    });
}

#[test]
fn bound_the_memory_of_the_collected_sets_of_many_segments() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |_| ()).await;
        let page_numbers = Vec::from_iter((0..32).map(|index| index * LAYOUT.pages_per_segment));
        cluster.get_tenant(1).edit_pages(ROOT_ID, page_numbers.iter().copied());
        // Together, the decoded sets are as large as the memory budget.
        for _ in 0..10 {
            interleave_deleted_forks(&cluster, 100, &page_numbers);
            cluster.deliver_records(0, 1).await;
        }
        cluster.call(0, &CompactEverything).await.unwrap();
        cluster.restart_node(0).await;
        let head = cluster.get_tenant(1).get_head(ROOT_ID);
        cluster.read_position(0, 1, head).await.unwrap();
        let metadata_bytes = cluster.get_statistics(0).await.store.metadata_bytes;
        assert!(metadata_bytes < MEMORY_BUDGET_BYTES / 2, "metadata_bytes={metadata_bytes}");
    });
}

#[test]
fn collect_deltas_in_the_run_of_a_version_that_a_fork_point_sees() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |_| ()).await;
        let fork_position = cluster.overwrite_pages(1, 0..20);
        cluster.get_tenant(1).fork_timeline(fork_position);
        let [.., (_, head_lsn)] =
            [(); 30].map(|()| cluster.get_tenant(1).edit_pages(ROOT_ID, 0..20));
        cluster.deliver_records(0, 1).await;
        cluster.wait_until_durable(0, 1).await;
        cluster.get_tenant(1).set_retained_from(ROOT_ID, Some(head_lsn));
        let is_collected = async || cluster.get_statistics(0).await.store.version_count == 40;
        wait_until("only the fork point and the head remain", is_collected).await;
        cluster.check_retained_positions(0, 1).await;

        wait_for_sweeps(&cluster, 10).await;
        let read_bytes = cluster.get_statistics(0).await.store.disk_read_bytes;
        wait_for_sweeps(&cluster, 10).await;
        assert_eq!(cluster.get_statistics(0).await.store.disk_read_bytes, read_bytes);
    });
}

#[test]
fn collect_the_expired_discards_of_a_live_timeline() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |_| ()).await;
        cluster.overwrite_pages(1, 0..20);
        cluster.deliver_records(0, 1).await;
        cluster.wait_until_durable(0, 1).await;
        for _ in 0..200 {
            let commit = ModelCommit { discards: vec![20..25, 30..35], ..ModelCommit::default() };
            let (_, lsn) = cluster.get_tenant(1).apply_commit(ROOT_ID, commit);
            cluster.get_tenant(1).set_retained_from(ROOT_ID, Some(lsn));
        }
        cluster.deliver_records(0, 1).await;
        let is_collected = async || cluster.get_statistics(0).await.store.discard_count == 0;
        wait_until("no discard remains", is_collected).await;
        cluster.check_retained_positions(0, 1).await;
    });
}

#[test]
fn remove_the_dead_objects_of_a_purged_tenant_from_a_shared_file() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |config| config.max_dead_ratio = 0.5).await;
        cluster.overwrite_pages(1, 0..20);
        let commit = ModelCommit { pages: generate_pages(77, 0..1), ..ModelCommit::default() };
        let page = commit.pages[&0].clone();
        cluster.get_tenant(2).apply_commit(ROOT_ID, commit);
        for tenant in [1, 2] {
            cluster.deliver_records(0, tenant).await;
        }
        cluster.wait_until_durable(0, 2).await;
        let is_page_stored = || {
            let file_system = cluster.hosts[0].get_disk().get_file_system();
            cluster.list_data_files(0).iter().any(|(path, _)| {
                let bytes = file_system.read_file(path).unwrap().unwrap();
                bytes.windows(64).any(|window| window == &page[100..164])
            })
        };
        // The collection moves tenant 2 out of the shared file.
        let (_, head_lsn) = cluster.overwrite_pages(2, 0..1);
        cluster.get_tenant(2).set_retained_from(ROOT_ID, Some(head_lsn));
        cluster.deliver_records(0, 2).await;
        wait_for_sweeps(&cluster, 5).await;
        // The second start reads only the snapshot that the first wrote.
        for _ in 0..2 {
            cluster.restart_node(0).await;
        }
        assert!(is_page_stored());

        cluster.log.lock().purged_tenants.insert(TenantId(2));
        wait_until("the page is removed", async || !is_page_stored()).await;
        cluster.check_retained_positions(0, 1).await;
    });
}

fn is_stored(cluster: &TestCluster, bytes: &[u8]) -> bool {
    let file_system = cluster.hosts[0].get_disk().get_file_system();
    cluster.list_data_files(0).iter().any(|(path, _)| {
        let content = file_system.read_file(path).unwrap().unwrap();
        content.windows(bytes.len()).any(|window| window == bytes)
    })
}

/// A branch writes a value as a delta. It overwrites the value itself, or each of its `child_count` children does.
/// Each of the latter writers is forked, and all writers are purged.
fn check_erasure_of_an_overwritten_value(child_count: usize) {
    run_simulation(1, async |simulation| {
        let scrub_interval = Duration::from_secs(30);
        let cluster =
            TestCluster::start(&simulation, |it| it.scrub_interval = scrub_interval).await;
        let write_value = |timeline_id, value: &[u8]| {
            let mut model = cluster.get_tenant(1);
            let mut page = model.get_page(model.get_head(timeline_id), 0);
            page[100..][..value.len()].copy_from_slice(value);
            let commit = ModelCommit { pages: [(0, page.into())].into(), ..Default::default() };
            model.apply_commit(timeline_id, commit)
        };
        let fork_timeline = |position| cluster.get_tenant(1).fork_timeline(position);
        let branch_id = fork_timeline(cluster.overwrite_pages(1, 0..250));
        let value = generate_pages(1000, 0..1)[&0].slice(..16);
        let position = write_value(branch_id, &value);
        let child_ids = Vec::from_iter((0..child_count).map(|_| fork_timeline(position)));
        for &id in child_ids.iter().chain((child_count == 0).then_some(&branch_id)) {
            fork_timeline(write_value(id, &[0; 16]));
        }
        cluster.deliver_records(0, 1).await;
        cluster.wait_until_durable(0, 1).await;
        assert!(is_stored(&cluster, &value));
        for id in child_ids.into_iter().chain([branch_id]) {
            cluster.get_tenant(1).set_retained_from(id, None);
        }
        wait_for_sweeps(&cluster, 65).await;
        cluster.restart_node(0).await;
        cluster.check_retained_positions(0, 1).await;
        assert!(!is_stored(&cluster, &value), "the overwritten value is still stored");
    });
}

#[test]
fn erase_a_value_that_a_purged_branch_or_its_only_child_overwrote() {
    (0..2).for_each(check_erasure_of_an_overwritten_value);
}

/// A known issue: a version stays as the base of several deltas, which would otherwise each become an image.
#[test]
#[should_panic(expected = "the overwritten value is still stored")]
fn expect_failure_value_that_two_purged_children_overwrote_is_not_erased() {
    check_erasure_of_an_overwritten_value(2);
}

/// A branch's page is too small a part of its segment for a collection. The smallest fits in a file's padding.
#[test]
fn erase_the_pages_of_a_purged_branch_after_a_scrub() {
    for (main_page_count, has_child) in [(1, false), (250, false), (250, true)] {
        run_simulation(1, async |simulation| {
            let cluster = TestCluster::start(&simulation, |config| {
                config.scrub_interval = Duration::from_secs(30);
            })
            .await;
            let pages = generate_pages(1000, 0..1);
            let marker = pages[&0].slice(..16);
            let position = cluster.overwrite_pages(1, 0..main_page_count);
            let branch_id = cluster.get_tenant(1).fork_timeline(position);
            if has_child {
                let position = cluster.get_tenant(1).edit_pages(branch_id, 0..1);
                cluster.get_tenant(1).fork_timeline(position);
            }
            let commit = ModelCommit { pages, ..ModelCommit::default() };
            cluster.get_tenant(1).apply_commit(branch_id, commit);
            // This tenant shares the file if the other is small.
            cluster.overwrite_pages(0, 0..1);
            for tenant in [0, 1] {
                cluster.deliver_records(0, tenant).await;
            }
            cluster.wait_until_durable(0, 1).await;
            let has_marker = || is_stored(&cluster, &marker);
            assert!(has_marker());
            cluster.get_tenant(1).set_retained_from(branch_id, None);
            wait_for_sweeps(&cluster, 65).await;
            assert!(!has_marker(), "main_page_count={main_page_count}, has_child={has_child}");

            let written_bytes = cluster.get_statistics(0).await.store.written_bytes;
            wait_for_sweeps(&cluster, 65).await;
            assert_eq!(cluster.get_statistics(0).await.store.written_bytes, written_bytes);
            for tenant in [0, 1] {
                cluster.check_retained_positions(0, tenant).await;
            }
        });
    }
}

/// A known issue: the collections of several tenants run at once, and each frees its input only at its end.
#[test]
#[should_panic(expected = "the peak exceeds 1.5 times the compacted size")]
fn expect_failure_overwrites_double_the_disk_use() {
    const TENANT_COUNT: u64 = 4;
    run_simulation(1, async |simulation| {
        let cluster =
            TestCluster::start(&simulation, |config| config.compaction_bytes_per_second = 8 << 20)
                .await;
        for tenant in 0..TENANT_COUNT {
            cluster.overwrite_pages(tenant, 0..LAYOUT.pages_per_segment);
            cluster.deliver_records(0, tenant).await;
        }
        let mut peak_bytes = 0;
        for round in 0..2000 {
            let (tenant, page_number) = (round % TENANT_COUNT, (round / TENANT_COUNT) as u32 % 256);
            let (_, lsn) = cluster.overwrite_pages(tenant, page_number..page_number + 1);
            cluster.get_tenant(tenant).set_retained_from(ROOT_ID, Some(lsn));
            cluster.deliver_records(0, tenant).await;
            tokio::time::sleep(Duration::from_millis(20)).await;
            peak_bytes = peak_bytes.max(cluster.measure_disk_bytes(0));
        }
        cluster.call(0, &CompactEverything).await.unwrap();
        let compacted_bytes = cluster.measure_disk_bytes(0);
        assert!(
            peak_bytes <= compacted_bytes * 3 / 2,
            "the peak exceeds 1.5 times the compacted size: {peak_bytes} and {compacted_bytes} bytes"
        );
    });
}

/// A known issue: a node evicts no retention snapshot or lineage, and the limit on branches applies to each tenant.
#[test]
#[should_panic(expected = "the metadata exceeds the memory budget")]
fn expect_failure_branches_of_many_tenants_exceed_the_memory_budget() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |_| ()).await;
        for tenant in 0..100 {
            let position = cluster.overwrite_pages(tenant, 0..1);
            for _ in 0..1000 {
                cluster.get_tenant(tenant).fork_timeline(position);
            }
            cluster.deliver_records(0, tenant).await;
        }
        wait_for_sweeps(&cluster, 3).await;
        let metadata_bytes = cluster.get_statistics(0).await.store.metadata_bytes;
        assert!(
            metadata_bytes <= MEMORY_BUDGET_BYTES,
            "the metadata exceeds the memory budget: metadata_bytes={metadata_bytes}"
        );
    });
}
