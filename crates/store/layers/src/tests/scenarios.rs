//! Specific failures, and bounds on cost, at the default sizes.

use pagefork_protocol::{
    backup::ListVersions,
    retention::TimelineLink,
    storage::{ForkPointPage, MIN_RECOVERED_LSN, ReadPages},
};
use pagefork_simulated_platform::DiskOperation;
use pagefork_types::{
    ErrorCode, Lsn, PageNumber, SegmentIndex, TenantId, TenantLayout, TimelineId,
};

use super::replica::{Replica, run_job};
use crate::{
    ChangeScan, DetachedMerge, GarbageScan, Job, PageRead, Rewrite, RewriteRequest, StoreOptions,
    VersionScan,
    block_cache::CachedBlock,
    scan::{PageHistory, PageScan},
    tenant_model::{ModelCommit, Position, ROOT_TIMELINE_ID as ROOT_ID, TenantModel},
};

fn create_tenant(page_count: PageNumber) -> (TenantModel, Replica) {
    let layout = TenantLayout { page_size: 512, pages_per_segment: 256 };
    let mut model = TenantModel::new(TenantId(1), layout);
    model.edit_pages(ROOT_ID, 0..page_count);
    (model, Replica::new(1, StoreOptions::default()))
}

fn fork_at_head(model: &mut TenantModel, parent_id: TimelineId) -> TimelineId {
    model.fork_timeline(model.get_head(parent_id))
}

fn drop_history(model: &mut TenantModel, id: TimelineId) {
    model.set_retained_from(id, Some(model.get_head(id).1));
}

/// Checks the retained positions in memory, after a flush, and after a collection and a power loss.
fn check_in_every_state(model: &TenantModel, replica: &mut Replica) {
    replica.catch_up(model);
    replica.check_retained_positions(model).unwrap();
    replica.flush_all(model).unwrap();
    replica.check_retained_positions(model).unwrap();
    replica.collect_all(model).unwrap();
    replica.disk.lose_power();
    replica.restart_store(false).unwrap();
    for (&index, records) in &model.records {
        let segment = replica.store.get_segment(model.get_segment_key(index)).unwrap();
        assert_eq!(segment.get_applied_lsn(), records.last().unwrap().lsn);
    }
    replica.check_retained_positions(model).unwrap();
    let version_count = replica.store.get_statistics().version_count;
    assert_eq!(version_count, model.list_needed_versions().len() as u64);
}

#[test]
fn keep_the_newer_collected_set_when_a_detached_merge_ends() {
    let (mut model, mut replica) = create_tenant(20);
    replica.flush_all(&model).unwrap();
    model.edit_pages(ROOT_ID, 0..20);
    replica.flush_all(&model).unwrap();
    drop_history(&mut model, ROOT_ID);
    let (store, rules) = (replica.store.clone(), replica.create_rules(model.create_snapshot()));
    let segment = store.list_segments().remove(0);
    let merge = DetachedMerge::new(store.clone(), segment.clone(), 0, Some(rules), true).unwrap();

    let collected_position = model.edit_pages(ROOT_ID, 0..20);
    model.edit_pages(ROOT_ID, 0..20);
    drop_history(&mut model, ROOT_ID);
    replica.catch_up(&model);
    let rewrite_segment = |merged_layers, rules| {
        let (segment, merge_from) = (segment.try_lock().unwrap(), None);
        let request = RewriteRequest {
            segment,
            merged_layers,
            merge_from,
            rules,
            is_collecting: true,
            image_budget_bytes: u64::MAX,
        };
        run_job(Rewrite::new(store.clone(), vec![request], Default::default())).unwrap();
    };
    rewrite_segment(None, Some(replica.create_rules(model.create_snapshot())));
    assert_eq!((segment.get_merge_floor(), segment.list_layer_sizes().len()), (2, 3));
    rewrite_segment(run_job(merge).unwrap().into_result(), None);
    assert_eq!((segment.get_merge_floor(), segment.list_layer_sizes().len()), (0, 2));

    replica.disk.lose_power();
    replica.restart_store(false).unwrap();
    replica.check_retained_positions(&model).unwrap();
    let error = replica.read_pages(&model, &model.create_reads(collected_position)[0]).unwrap_err();
    assert_eq!(error.code, ErrorCode::PositionNotRetained);
}

#[test]
fn bound_the_memory_for_a_page_that_every_fork_has_written() {
    let mut model = create_tenant(1).0;
    let options = StoreOptions { max_batch_runs: 20, max_leaf_links: 10, ..Default::default() };
    let mut replica = Replica::new(1, options);
    let ids = [(); 900].map(|()| fork_at_head(&mut model, ROOT_ID));
    for step in [1, 2, 7] {
        ids.iter().step_by(step).for_each(|&id| _ = model.edit_pages(id, [0]));
        replica.flush_all(&model).unwrap();
    }
    let metadata_bytes = replica.store.get_statistics().metadata_bytes;
    assert!(metadata_bytes < 2000, "metadata_bytes={metadata_bytes}");

    let segment = replica.store.list_segments().remove(0);
    let mut scan =
        PageScan::new(segment.files.clone(), &segment.state.read().stack.layers).unwrap();
    let mut history = PageHistory::default();
    while scan.load_next_page(&mut history, None).unwrap() {
        assert!(history.runs.len() <= 3 * 20, "run_count={}", history.runs.len());
    }
    drop((scan, segment));
    ids.iter().step_by(3).for_each(|&id| model.set_retained_from(id, None));
    check_in_every_state(&model, &mut replica);
}

#[test]
fn rescan_when_history_expires_beside_many_branches_with_older_heads() {
    let (mut model, replica) = create_tenant(2);
    let ids = [(); 300].map(|()| fork_at_head(&mut model, ROOT_ID));
    ids.iter().for_each(|&id| _ = model.edit_pages(id, [0]));
    let expiring_id = fork_at_head(&mut model, ROOT_ID);
    for id in [expiring_id; 2].into_iter().chain(ids) {
        model.edit_pages(id, [0]);
    }
    replica.flush_all(&model).unwrap();
    let segment = replica.store.list_segments().remove(0);
    let scan = GarbageScan::new(&segment, replica.create_rules(model.create_snapshot()));
    let dependencies = run_job(scan).unwrap().into_dependencies();

    // The cutoff passes both commits of `expiring_id`, and only the first of each other branch.
    drop_history(&mut model, expiring_id);
    assert!(dependencies.is_outdated(&replica.create_rules(model.create_snapshot())));
}

#[test]
fn bound_the_collected_set_under_continuous_churn() {
    let (mut model, replica) = create_tenant(2);
    let mut live_ids = std::collections::VecDeque::new();
    for round in 0..300 {
        model.edit_pages(ROOT_ID, 0..2);
        drop_history(&mut model, ROOT_ID);
        let parent_id = fork_at_head(&mut model, ROOT_ID);
        model.edit_pages(parent_id, [0]);
        let child_id = fork_at_head(&mut model, parent_id);
        model.edit_pages(child_id, 0..round % 3);
        model.set_retained_from(parent_id, None);
        live_ids.push_back(child_id);
        if live_ids.len() > 5 {
            model.set_retained_from(live_ids.remove(round as usize % 4).unwrap(), None);
        }
        replica.collect_all(&model).unwrap();
        let set_bytes = replica.store.list_segments()[0].get_collected_set_bytes();
        assert!(set_bytes < 200, "round={round}, set_bytes={set_bytes}");
    }
    replica.check_retained_positions(&model).unwrap();
}

#[test]
fn read_each_layer_once_when_merging_many() {
    let (mut model, replica) = create_tenant(200);
    for _ in 0..30 {
        replica.flush_all(&model).unwrap();
        model.edit_pages(ROOT_ID, 0..200);
    }
    let before = replica.store.get_statistics();
    replica.collect_all(&model).unwrap();
    let read_bytes = replica.store.get_statistics().disk_read_bytes - before.disk_read_bytes;
    assert!(read_bytes < 5 * before.disk_bytes, "read_bytes={read_bytes} with {before:?}");
}

/// Returns the cost of flushing 100 new forks' edits of a page that 100 other forks have edited in each earlier layer.
fn measure_flush_cost(layer_count: usize) -> u64 {
    let (mut model, replica) = create_tenant(1);
    for _ in 0..layer_count {
        replica.flush_all(&model).unwrap();
        for _ in 0..100 {
            let id = fork_at_head(&mut model, ROOT_ID);
            model.edit_pages(id, [0]);
        }
    }
    replica.catch_up(&model);
    let (mut flush, mut cost_bytes) =
        (replica.create_rewrite(None, Some(model.create_snapshot())), 0);
    loop {
        let progress = flush.run_step().unwrap();
        cost_bytes += progress.cost_bytes;
        if progress.is_finished {
            return cost_bytes;
        }
    }
}

#[test]
fn decode_each_index_block_once_in_a_flush_above_many_layers() {
    let [shallow_bytes, deep_bytes] = [10, 40].map(measure_flush_cost);
    assert!(
        deep_bytes < 5 * shallow_bytes,
        "{deep_bytes} bytes, and {shallow_bytes} above 10 layers"
    );
}

#[test]
fn keep_only_the_fork_point_of_an_overwritten_parent() {
    let (mut model, mut replica) = create_tenant(20);
    fork_at_head(&mut model, ROOT_ID);
    let overwritten_position = model.edit_pages(ROOT_ID, 0..20);
    for _ in 0..10 {
        model.edit_pages(ROOT_ID, 0..20);
        replica.flush_all(&model).unwrap();
    }
    drop_history(&mut model, ROOT_ID);
    check_in_every_state(&model, &mut replica);
    assert_eq!(replica.store.get_statistics().version_count, 40);
    let error =
        replica.read_pages(&model, &model.create_reads(overwritten_position)[0]).unwrap_err();
    assert_eq!(error.code, ErrorCode::PositionNotRetained);
}

#[test]
fn read_through_forks_without_writes() {
    let (mut model, mut replica) = create_tenant(20);
    let mut id = ROOT_ID;
    for level in 0..60 {
        id = fork_at_head(&mut model, id);
        if level >= 30 && level % 2 == 0 {
            model.edit_pages(id, [0, level % 20]);
        }
    }
    check_in_every_state(&model, &mut replica);
}

#[test]
fn keep_truncated_pages_zero_after_growth() {
    let (mut model, mut replica) = create_tenant(1000);
    let child_id = fork_at_head(&mut model, ROOT_ID);
    let discards = std::iter::once(10..PageNumber::MAX).collect();
    model.apply_commit(child_id, ModelCommit { discards, ..ModelCommit::default() });
    model.edit_pages(child_id, [900]);
    let grandchild_id = fork_at_head(&mut model, child_id);
    assert_eq!(model.get_page(model.get_head(grandchild_id), 500), [0; 512]);
    check_in_every_state(&model, &mut replica);

    // Once nothing sees the truncated pages, they go, and so do their tombstones.
    model.set_retained_from(ROOT_ID, None);
    model.set_retained_from(child_id, None);
    check_in_every_state(&model, &mut replica);
    let statistics = replica.store.get_statistics();
    assert_eq!((statistics.version_count, statistics.discard_count), (11, 0));
}

/// Discards each of the first 50 pages once, between 4,950 truncations of later pages.
fn add_many_discards(model: &mut TenantModel) -> Vec<Position> {
    let add_discard = |index: u32| {
        let pages = if index.is_multiple_of(100) { index / 100..index / 100 + 1 } else { 60..256 };
        let discards = std::iter::once(pages).collect();
        model.apply_commit(ROOT_ID, ModelCommit { discards, ..ModelCommit::default() })
    };
    (0..5000).map(add_discard).collect()
}

#[test]
fn read_positions_between_many_discards() {
    let (mut model, replica) = create_tenant(64);
    let positions = add_many_discards(&mut model);
    replica.flush_all(&model).unwrap();
    for &position in positions.iter().step_by(37) {
        replica.check_position(&model, position).unwrap();
    }
}

/// Returns the costs of a garbage scan, a change scan and a merge of 256 pages, after each of `fork_count`
/// forks has truncated them to its index modulo `size_count`.
fn measure_scan_costs(fork_count: u32, size_count: u32) -> [u64; 3] {
    let (mut model, replica) = create_tenant(256);
    for index in 0..fork_count {
        let fork_id = fork_at_head(&mut model, ROOT_ID);
        let discards = std::iter::once(index % size_count..256).collect();
        model.apply_commit(fork_id, ModelCommit { discards, ..ModelCommit::default() });
    }
    replica.flush_all(&model).unwrap();
    let (store, rules) = (replica.store.clone(), replica.create_rules(model.create_snapshot()));
    let segment = store.list_segments().remove(0);
    let jobs: [Box<dyn Job>; 3] = [
        Box::new(GarbageScan::new(&segment, rules.clone())),
        Box::new(ChangeScan::new(&segment, Vec::new())),
        Box::new(DetachedMerge::new(store, segment, 0, Some(rules), true).unwrap()),
    ];
    jobs.map(|mut job| {
        let mut cost_bytes = 0;
        loop {
            let progress = job.run_step().unwrap();
            cost_bytes += progress.cost_bytes;
            if progress.is_finished {
                return cost_bytes;
            }
        }
    })
}

#[test]
fn charge_discards_only_at_pages_where_they_change() {
    const FORK_COUNT: u32 = 2048;
    let pair_count = 256 * u64::from(FORK_COUNT);
    let [equal_size_costs, distinct_size_costs] =
        [1, 256].map(|size_count| measure_scan_costs(FORK_COUNT, size_count));
    assert!(equal_size_costs.iter().all(|&cost| cost < 2 * pair_count), "{equal_size_costs:?}");
    assert!(
        distinct_size_costs.iter().all(|&cost| cost > 2 * pair_count),
        "{distinct_size_costs:?}"
    );
}

/// A known issue: a pass visits every discard again at each page where one of them begins.
#[test]
#[should_panic(expected = "the cost grows with the forks times their sizes")]
fn expect_failure_truncations_to_distinct_sizes_make_a_pass_quadratic() {
    let [small_costs, large_costs] = [64, 256].map(|count| measure_scan_costs(8 * count, count));
    assert!(
        small_costs.iter().zip(&large_costs).all(|(small, large)| *large < 8 * small),
        "the cost grows with the forks times their sizes: {small_costs:?} and {large_costs:?}"
    );
}

#[test]
fn read_from_the_cache_when_a_layer_has_more_discards_than_a_shard_holds() {
    let (mut model, _) = create_tenant(64);
    let options =
        StoreOptions { cache_bytes: 1 << 20, max_block_discards: 128, ..StoreOptions::default() };
    let replica = Replica::new(1, options);
    let positions = add_many_discards(&mut model);
    replica.flush_all(&model).unwrap();
    replica.check_position(&model, positions[0]).unwrap();
    let blocks = Vec::from_iter(replica.store.files.cache.indexes.iter().map(|(_, block)| block));
    let has_root = blocks.iter().any(|block| matches!(block, CachedBlock::Root(_)));
    assert!(has_root, "each read decodes the root block again");
    assert_eq!(blocks.iter().filter(|block| matches!(block, CachedBlock::Discards(_))).count(), 1);
    for &position in positions.iter().step_by(37) {
        replica.check_position(&model, position).unwrap();
    }
}

/// The page spans many index blocks, so the read misses the cache after the layer's oldest delta.
#[test]
fn apply_discards_when_a_read_resumes_within_a_layer() {
    let (mut model, _) = create_tenant(1);
    let mut replica =
        Replica::new(1, StoreOptions { max_index_block_entries: 16, ..StoreOptions::default() });
    let sibling_ids: Vec<_> = (0..2000).map(|_| fork_at_head(&mut model, ROOT_ID)).collect();
    let child_id = fork_at_head(&mut model, sibling_ids[100]);
    replica.catch_up(&model);
    replica.flush_all(&model).unwrap();
    for id in [child_id].into_iter().chain(sibling_ids) {
        model.edit_pages(id, [0]);
    }
    let discards = std::iter::once(0..1).collect();
    let head = model.apply_commit(child_id, ModelCommit { discards, ..ModelCommit::default() });
    replica.catch_up(&model);
    replica.flush_all(&model).unwrap();
    replica.restart_store(false).unwrap();
    replica.check_position(&model, head).unwrap();
}

#[test]
fn collect_a_chain_of_deleted_parents() {
    let (mut model, mut replica) = create_tenant(20);
    let mut id = ROOT_ID;
    for level in 0..10_000 {
        let parent_id = id;
        id = fork_at_head(&mut model, parent_id);
        model.set_retained_from(parent_id, None);
        model.edit_pages(id, [0, level % 10]);
    }
    check_in_every_state(&model, &mut replica);
    assert_eq!(replica.store.get_statistics().version_count, 22);
}

#[test]
fn bound_disk_reads_at_any_depth_width_and_history() {
    let (mut model, replica) = create_tenant(4);
    let mut positions = vec![(model.get_head(ROOT_ID), 0)];
    let mut id = ROOT_ID;
    for _ in 0..1000 {
        id = fork_at_head(&mut model, id);
        positions.push((model.edit_pages(id, [1]), 1));
    }
    positions.push((model.get_head(id), 0));
    positions.extend((0..5000).map(|_| (model.edit_pages(ROOT_ID, [2]), 2)));
    let sibling_ids: Vec<_> = (0..20_000).map(|_| fork_at_head(&mut model, ROOT_ID)).collect();
    let sibling_positions: Vec<_> =
        sibling_ids.iter().map(|&id| model.edit_pages(id, [3])).collect();
    replica.collect_all(&model).unwrap();
    for &(position, page_number) in positions.iter().step_by(7) {
        let read_count = replica.count_cold_reads(&model, position, page_number);
        assert!(read_count <= 2, "read_count={read_count} at {position:?}");
    }
    // Among this many writers, a sibling and its parent each have an index block and a data block.
    for &position in sibling_positions.iter().step_by(100) {
        assert!(replica.count_cold_reads(&model, position, 3) <= 4);
    }
}

#[test]
fn join_the_disk_reads_of_neighbouring_pages() {
    let (mut model, replica) = create_tenant(256);
    replica.flush_all(&model).unwrap();
    let position = model.edit_pages(ROOT_ID, (0..256).step_by(2));
    replica.flush_all(&model).unwrap();
    replica.store.drop_cache();
    replica.check_position(&model, position).unwrap();
    // Each layer needs at most its root, its index blocks and its runs, for the two groups of pages.
    let read_count = replica.store.get_statistics().disk_read_count;
    assert!((2..=9).contains(&read_count), "read_count={read_count}");
}

#[test]
fn bound_delta_chains_in_memory_after_one_read() {
    let (mut model, replica) = create_tenant(1);
    let mut id = ROOT_ID;
    for _ in 0..1000 {
        id = fork_at_head(&mut model, id);
        model.edit_pages(id, [0]);
    }
    replica.catch_up(&model);
    replica.check_position(&model, model.get_head(id)).unwrap();
    let segment = replica.store.get_segment(model.get_segment_key(SegmentIndex(0))).unwrap();
    let versions: Vec<_> = segment.state.read().active_layer.versions.values().cloned().collect();
    let longest_chain = versions.split(|version| version.is_image()).map(<[_]>::len).max();
    assert!(longest_chain <= Some(replica.options.max_run_deltas), "{longest_chain:?}");
    replica.check_retained_positions(&model).unwrap();
}

#[test]
fn read_persisted_lineage_without_the_log() {
    let (mut model, mut replica) = create_tenant(4);
    let unwritten_id = fork_at_head(&mut model, ROOT_ID);
    let parent_id = fork_at_head(&mut model, unwritten_id);
    model.edit_pages(parent_id, [1]);
    replica.flush_all(&model).unwrap();
    replica.restart_store(false).unwrap();
    let id = fork_at_head(&mut model, parent_id);
    let request = &model.create_reads(model.get_head(id))[0];
    let segment = replica.store.get_segment(request.segment).unwrap();
    assert!(
        model.is_exact(request, &PageRead::new(&segment, request).unwrap().finish_read().unwrap())
    );
}

#[test]
fn keep_files_that_a_running_job_reads() {
    let (mut model, replica) = create_tenant(200);
    replica.flush_all(&model).unwrap();
    let mut scrub = replica.store.list_segments()[0].create_scrub();
    scrub.run_step().unwrap();
    model.edit_pages(ROOT_ID, 0..200);
    replica.collect_all(&model).unwrap();
    assert_eq!(replica.store.get_statistics().file_count, 2);
    run_job(scrub).unwrap();
    replica.store.release_resources();
    assert_eq!(replica.store.get_statistics().file_count, 1);
}

#[test]
fn punch_only_ranges_that_neither_a_reader_nor_a_restart_needs() {
    // The two segments share a file.
    let (mut model, mut replica) = create_tenant(512);
    replica.flush_all(&model).unwrap();
    let replace_layer = |replica: &Replica, model: &TenantModel| {
        replica.catch_up(model);
        let request = RewriteRequest {
            segment: replica.store.list_segments()[0].try_lock().unwrap(),
            merged_layers: None,
            merge_from: Some(0),
            rules: None,
            is_collecting: false,
            image_budget_bytes: u64::MAX,
        };
        run_job(Rewrite::new(replica.store.clone(), vec![request], Default::default())).unwrap();
    };
    let measure_punched_bytes = |replica: &Replica| {
        let used_bytes = replica.disk.get_used_bytes();
        replica.store.punch_dead_space().unwrap();
        used_bytes - replica.disk.get_used_bytes()
    };
    let scrub = replica.store.list_segments()[0].create_scrub();
    model.edit_pages(ROOT_ID, 0..10);
    replace_layer(&replica, &model);
    assert_eq!(measure_punched_bytes(&replica), 0);
    run_job(scrub).unwrap();

    // This process cannot tell whether the manifest that it has loaded is durable.
    replica.disk.set_error_probability(DiskOperation::Sync, 1.0);
    replica.restart_store(false).unwrap();
    assert_eq!(measure_punched_bytes(&replica), 0);
    replica.disk.clear_faults();
    replica.store.release_resources();
    assert!(measure_punched_bytes(&replica) > 0);
    replica.check_retained_positions(&model).unwrap();
    check_in_every_state(&model, &mut replica);
}

#[test]
fn survive_a_power_loss_at_every_write_of_a_compaction() {
    for mutation_count in 0.. {
        let (mut model, mut replica) = create_tenant(300);
        replica.flush_all(&model).unwrap();
        let flushed_position = model.get_head(ROOT_ID);
        fork_at_head(&mut model, ROOT_ID);
        model.edit_pages(ROOT_ID, 0..300);
        replica.restart_store(false).unwrap();
        replica.disk.schedule_crash(mutation_count);
        let has_finished = replica.collect_all(&model).is_ok();
        replica.disk.lose_power();
        replica.disk.clear_faults();
        replica.restart_store(false).unwrap();
        for request in model.create_reads(flushed_position) {
            assert!(model.is_exact(&request, &replica.read_pages(&model, &request).unwrap()));
        }
        check_in_every_state(&model, &mut replica);
        if has_finished {
            assert!(
                mutation_count >= 5,
                "a compaction must write and sync a file and the manifest"
            );
            break;
        }
    }
}

#[test]
fn remove_unused_files_of_an_idle_store_whose_disk_failed_at_its_start() {
    let (model, mut replica) = create_tenant(20);
    replica.flush_all(&model).unwrap();
    replica.collect_all(&model).unwrap();
    let guard = replica.store.list_segments()[0].try_lock().unwrap();
    replica.store.remove_segments(vec![guard]).unwrap();
    replica.disk.set_error_probability(DiskOperation::Write, 1.0);
    replica.restart_store(true).unwrap();
    let has_data_file = || {
        let files = replica.disk.list_files();
        files
            .iter()
            .any(|(path, _)| path.extension().is_some_and(|extension| extension == "layers"))
    };
    replica.store.release_resources();
    assert!(has_data_file());
    replica.disk.clear_faults();
    replica.store.release_resources();
    assert!(!has_data_file());
}

#[test]
fn keep_the_durable_lsn_when_a_flush_fails() {
    for operation in [DiskOperation::Write, DiskOperation::Sync] {
        let (model, mut replica) = create_tenant(20);
        replica.disk.set_error_probability(operation, 1.0);
        assert!(replica.flush_all(&model).is_err());
        assert_eq!(replica.store.list_segments()[0].get_summary().durable_lsn, Lsn::ZERO);
        replica.check_retained_positions(&model).unwrap();
        replica.disk.clear_faults();
        check_in_every_state(&model, &mut replica);
    }
}

#[test]
fn never_return_wrong_pages_from_a_corrupt_file() {
    let (mut model, mut replica) = create_tenant(20);
    let child_id = fork_at_head(&mut model, ROOT_ID);
    model.edit_pages(child_id, 0..10);
    model.edit_pages(child_id, 5..15);
    drop_history(&mut model, child_id);
    replica.collect_all(&model).unwrap();
    let (intact_disk, live_bytes) =
        (replica.disk.create_copy(), replica.store.get_statistics().live_bytes);
    for (path, length) in replica.disk.list_files() {
        let is_data_file = path.extension().is_some_and(|extension| extension == "layers");
        for offset in 0..if is_data_file { live_bytes } else { length } {
            replica.disk.restore_copy(&intact_disk);
            replica.disk.flip_bit(&path, offset * 8 + offset % 8);
            replica.restart_store(true).unwrap();
            if let Err(error) = replica.check_retained_positions(&model) {
                assert!(
                    !error.message.starts_with("wrong pages"),
                    "{path:?} offset={offset}: {error}"
                );
            }
            if is_data_file {
                let scrub = run_job(replica.store.list_segments()[0].create_scrub());
                assert_eq!(
                    scrub.err().map(|error| error.code),
                    Some(ErrorCode::Corrupt),
                    "offset={offset}"
                );
            }
        }
    }
}

#[test]
fn remove_the_indexes_of_replaced_layers_from_the_cache() {
    let (mut model, replica) = create_tenant(256);
    let mut block_counts = Vec::new();
    for _ in 0..5 {
        let position = model.edit_pages(ROOT_ID, 0..256);
        drop_history(&mut model, ROOT_ID);
        replica.collect_all(&model).unwrap();
        replica.check_position(&model, position).unwrap();
        block_counts.push(replica.store.files.cache.indexes.len());
    }
    assert_eq!(block_counts, [3; 5], "one root and two index blocks");
}

/// Returns a read of page 0 by a client that has cached it as of the fork point.
fn create_relative_read(model: &TenantModel, position: Position) -> ReadPages {
    let request = model.create_read(position, vec![0]).unwrap();
    let page = ForkPointPage { last_change_lsn: request.timeline.fork_lsn, is_cached: true };
    ReadPages { fork_point_pages: vec![page], ..request }
}

#[test]
fn send_a_delta_only_while_the_fork_point_is_retained() {
    let (mut model, replica) = create_tenant(4);
    replica.flush_all(&model).unwrap();
    // The child's layer then begins before the fork point, so the search can end with it.
    model.edit_pages(ROOT_ID, [1]);
    let child_id = fork_at_head(&mut model, ROOT_ID);
    let is_delta_sent = |model: &TenantModel, position| {
        replica.catch_up(model);
        let request = create_relative_read(model, position);
        let response = replica.read_pages(model, &request).unwrap();
        assert!(model.is_exact(&request, &response));
        response.iter().any(|write| !write.is_image())
    };
    let position = model.edit_pages(child_id, [0]);
    assert!(is_delta_sent(&model, position));

    let discards = std::iter::once(0..1).collect();
    let position = model.apply_commit(child_id, ModelCommit { discards, ..ModelCommit::default() });
    model.leases.insert(position);
    let position = model.edit_pages(child_id, [0]);
    model.leases.insert(position);
    assert!(!is_delta_sent(&model, position));
    model.set_retained_from(ROOT_ID, None);
    model.set_retained_from(child_id, None);
    replica.collect_all(&model).unwrap();
    assert!(!is_delta_sent(&model, position));
}

#[test]
fn keep_runs_cached_through_a_flush_and_a_merge() {
    let (mut model, replica) = create_tenant(4);
    replica.flush_all(&model).unwrap();
    let count_disk_reads = |model: &TenantModel, position, page_number| {
        let request = model.create_read(position, vec![page_number]).unwrap();
        let start_count = replica.store.get_statistics().disk_read_count;
        assert!(model.is_exact(&request, &replica.read_pages(model, &request).unwrap()));
        replica.store.get_statistics().disk_read_count - start_count
    };
    assert!(count_disk_reads(&model, model.get_head(ROOT_ID), 0) > 0);
    let child_id = fork_at_head(&mut model, ROOT_ID);
    let position = model.edit_pages(child_id, [0]);
    replica.flush_all(&model).unwrap();
    replica.collect_all(&model).unwrap();
    // Loads the new layer's index.
    count_disk_reads(&model, position, 1);
    assert_eq!(count_disk_reads(&model, position, 0), 0);
}

#[test]
fn refuse_collected_positions_that_a_forced_recovery_retains_again() {
    for (is_purged, is_detached) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut model, mut replica) = create_tenant(20);
        let child_id = fork_at_head(&mut model, ROOT_ID);
        let collected_position = model.edit_pages(child_id, 0..20);
        let (_, head_lsn) = model.edit_pages(child_id, 0..20);
        let mut lost_snapshot = model.create_snapshot();
        let mut timelines = Vec::from_iter(lost_snapshot.timelines.iter());
        timelines[1].retained_from = Some(head_lsn);
        timelines.truncate(if is_purged { 1 } else { 2 });
        lost_snapshot.timelines = timelines.into_iter().collect();
        replica.catch_up(&model);
        run_job(replica.create_rewrite(Some(0), Some(lost_snapshot))).unwrap();

        let revived_id = model.fork_timeline(collected_position);
        let intact_id = fork_at_head(&mut model, ROOT_ID);
        model.edit_pages(intact_id, 0..20);
        model.edit_pages(intact_id, 0..20);
        replica.catch_up(&model);
        run_job(replica.create_rewrite(None, None)).unwrap();
        drop_history(&mut model, intact_id);
        let mut snapshot = model.create_snapshot();
        snapshot.lsn = MIN_RECOVERED_LSN;
        if is_detached {
            let (store, rules) = (replica.store.clone(), replica.create_rules(snapshot));
            let segment = store.list_segments().remove(0);
            let merge = DetachedMerge::new(store.clone(), segment.clone(), 0, Some(rules), true);
            let request = RewriteRequest {
                merged_layers: run_job(merge.unwrap()).unwrap().into_result(),
                segment: segment.try_lock().unwrap(),
                merge_from: None,
                rules: None,
                is_collecting: false,
                image_budget_bytes: u64::MAX,
            };
            run_job(Rewrite::new(store, vec![request], Default::default())).unwrap();
        } else {
            run_job(replica.create_rewrite(Some(0), Some(snapshot))).unwrap();
        }
        replica.restart_store(false).unwrap();
        for position in [collected_position, model.get_head(revived_id)] {
            let result = replica.read_pages(&model, &model.create_reads(position)[0]);
            assert_eq!(result.err().map(|error| error.code), Some(ErrorCode::PositionNotRetained));
        }
        for timeline_id in [ROOT_ID, intact_id] {
            replica.check_position(&model, model.get_head(timeline_id)).unwrap();
        }
    }
}

/// A forced recovery revives a purged branch as a fork of its former timeline.
#[test]
fn refuse_to_list_the_versions_of_a_collected_timeline() {
    let (mut model, mut replica) = create_tenant(8);
    let purged_id = fork_at_head(&mut model, ROOT_ID);
    let (_, head_lsn) = model.edit_pages(purged_id, 0..8);
    let timelines = Vec::from_iter(model.create_snapshot().timelines.iter());
    let (root_link, purged_link) = (timelines[0].link, timelines[1].link);
    replica.flush_all(&model).unwrap();
    model.set_retained_from(purged_id, None);
    replica.collect_all(&model).unwrap();
    replica.restart_store(false).unwrap();
    let segment = replica.store.list_segments().remove(0);
    let create_link = |id, parent_id, fork_lsn| TimelineLink {
        id: TimelineId(id),
        parent_id: Some(parent_id),
        fork_lsn,
    };
    let (root_lsn, revived_link) =
        (model.get_head(ROOT_ID).1, create_link(100, purged_id, head_lsn));
    let descendant = (create_link(101, revived_link.id, Lsn(100)), Some(Lsn(101)));
    for (mut timelines, is_retained) in [
        (vec![(create_link(100, ROOT_ID, root_lsn), Some(Lsn(100)))], true),
        (vec![(purged_link, Some(head_lsn))], false),
        (vec![(purged_link, None), (revived_link, Some(Lsn(100)))], false),
        (vec![(purged_link, None), (revived_link, None), descendant], false),
    ] {
        timelines.insert(0, (root_link, Some(root_lsn)));
        let request = ListVersions {
            segment: segment.key,
            wait_lsn: head_lsn,
            pages: 0..8,
            interval_ends: Vec::new(),
            timelines,
        };
        let error_code = run_job(VersionScan::new(&segment, request)).err().map(|error| error.code);
        assert_eq!(error_code, (!is_retained).then_some(ErrorCode::PositionNotRetained));
    }
}
