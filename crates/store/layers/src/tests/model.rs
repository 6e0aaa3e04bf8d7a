//! The model test: random operations on a tenant, interleaved with every step of flush, compaction,
//! collection and repair, and with disk errors, crashes and power losses.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use pagefork_protocol::{retention::RetentionSnapshot, storage::SegmentChange};
use pagefork_simulated_platform::{DiskOperation, SeededRandom};
use pagefork_types::{
    ErrorCode, Lsn, PageNumber, Result, SegmentKey, TenantId, TenantLayout, TimelineId, ensure,
};
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, IteratorRandom},
};

use super::replica::{Replica, run_job};
use crate::{
    DetachedMerge, GarbageScan, Job, MergedLayers, Rewrite, RewriteRequest, SegmentExport,
    SegmentImport, StoreOptions,
    block_reader::{BlockReader, ReadPurpose},
    data_file::FileWriter,
    fault::{ENABLED_FAULT, Fault},
    legacy_formats::retained_set::LegacyRetainedSet,
    stored_set::StoredSet,
    tenant_model::{ModelCommit, Position, TenantModel},
};

const LAYOUT: TenantLayout = TenantLayout { page_size: 64, pages_per_segment: 6 };
const PAGE_COUNT: PageNumber = 16;
/// No page of the model has this many runs.
const MAX_RUN_COUNT: usize = 1 << 20;
/// A forced recovery raises the retention version to the time in microseconds.
const RECOVERY_INTERVAL_MICROSECONDS: u64 = 10_000_000;

struct ModelTest {
    random: SeededRandom,
    model: TenantModel,
    replica: Replica,
    /// The recent snapshots, any of which a rewrite may use.
    snapshots: Vec<RetentionSnapshot>,
    rewrites: Vec<Rewrite>,
    merges: Vec<(SegmentKey, DetachedMerge)>,
    /// The results of `merges` that no rewrite has taken.
    merged_layers: BTreeMap<SegmentKey, MergedLayers>,
    durable_lsns: BTreeMap<SegmentKey, Lsn>,
    has_disk_faults: bool,
    /// Makes most operations apply to the newest timeline, which grows a chain.
    is_deep: bool,
    /// Some snapshots contain deletions that a forced recovery then undoes, so any read may be refused.
    has_lost_deletions: bool,
    recovery_count: u64,
    /// The probability that a commit has one more discard.
    discard_probability: f64,
    /// Makes detached merges end below the newest file layer.
    merges_ranges: bool,
}

impl ModelTest {
    fn new(seed: u64, is_deep: bool) -> Self {
        let mut random = SeededRandom::seed_from_u64(seed);
        let options = StoreOptions {
            cache_bytes: *[1, 20_000, 1 << 20].choose(&mut random).unwrap(),
            max_open_files: 2,
            step_bytes: random.random_range(1..2000),
            index_block_entries: random.random_range(1..8),
            max_index_block_entries: random.random_range(2..40),
            max_run_deltas: random.random_range(1..6),
            max_chain_runs: random.random_range(1..6),
            max_leaf_links: *[0, 2, 1000].choose(&mut random).unwrap(),
            max_batch_runs: *[1, 3, MAX_RUN_COUNT, MAX_RUN_COUNT, MAX_RUN_COUNT]
                .choose(&mut random)
                .unwrap(),
            max_block_discards: [1, 3, 4096][seed as usize % 3],
            // The model's count of needed versions includes no base of a delta.
            max_folded_images: usize::MAX,
            min_manifest_log_bytes: 2000,
            file_per_segment: random.random_bool(0.2),
            ..StoreOptions::default()
        };
        let replica = Replica::new(seed, options);
        replica.store.set_naive_ancestor_walk(random.random_bool(0.2));
        let model = TenantModel::new(TenantId(7), LAYOUT);
        let (snapshots, rewrites, durable_lsns, has_disk_faults) = Default::default();
        let (merges, merged_layers) = Default::default();
        Self {
            random,
            model,
            replica,
            snapshots,
            rewrites,
            merges,
            merged_layers,
            durable_lsns,
            has_disk_faults,
            is_deep,
            has_lost_deletions: false,
            recovery_count: 0,
            discard_probability: 0.1,
            merges_ranges: false,
        }
    }

    fn choose_live_timeline(&mut self) -> TimelineId {
        let ids = self.model.list_live_timelines();
        let is_newest = self.is_deep || self.random.random_bool(0.3);
        *if is_newest { ids.last() } else { ids.choose(&mut self.random) }.unwrap()
    }

    fn choose_position(&mut self, id: TimelineId) -> Position {
        let (_, lsn) = *self.model.list_positions(id).choose(&mut self.random).unwrap();
        // A position can also lie between two commits.
        let head_lsn = self.model.get_head(id).1;
        (id, Lsn(lsn.0 + self.random.random_range(0..2)).min(head_lsn))
    }

    fn choose_retained_position(&mut self) -> Position {
        let id = self.choose_live_timeline();
        let position = match self.model.leases.iter().choose(&mut self.random) {
            Some(&lease) if !self.is_deep && self.random.random_bool(0.1) => lease,
            _ => self.choose_position(id),
        };
        if self.model.is_retained(position) { position } else { self.model.get_head(id) }
    }

    /// Returns a few pages of `id`, some slightly changed, some compressible and some random.
    fn generate_pages(&mut self, id: TimelineId) -> BTreeMap<PageNumber, Bytes> {
        let mut pages = BTreeMap::new();
        for _ in 0..self.random.random_range(0..5) {
            let page_number = self.random.random_range(0..PAGE_COUNT).saturating_sub(3);
            let mut page = self.model.get_page(self.model.get_head(id), page_number);
            match self.random.random_range(0..10) {
                0 => self.random.fill(&mut page[..]),
                1 => page.fill(self.random.random()),
                _ => {}
            }
            let offset = self.random.random_range(0..page.len() - 3);
            self.random.fill(&mut page[offset..][..3]);
            if offset % 4 == 0 {
                page[offset / 2..].rotate_right(5);
            }
            pages.insert(page_number, page.into());
        }
        pages
    }

    fn commit_changes(&mut self) {
        let id = self.choose_live_timeline();
        let mut commit = ModelCommit { pages: self.generate_pages(id), ..ModelCommit::default() };
        while self.random.random_bool(self.discard_probability) {
            let start = self.random.random_range(0..PAGE_COUNT);
            let ends = [start + 1, start + 4, PageNumber::MAX];
            commit.discards.push(start..*ends.choose(&mut self.random).unwrap());
        }
        if let Some((&stage_id, staged_pages)) = self.model.stages.iter().choose(&mut self.random)
            && self.random.random_bool(0.1)
        {
            commit.stage_id = Some(stage_id);
            commit.pages.retain(|page_number, _| !staged_pages.contains_key(page_number));
        }
        self.model.apply_commit(id, commit);
    }

    fn change_tenant(&mut self) {
        let live_ids = self.model.list_live_timelines();
        let any_id = *live_ids.choose(&mut self.random).unwrap();
        match self.random.random_range(0..100) {
            0..45 => self.commit_changes(),
            45..60 => {
                let position = self.choose_retained_position();
                self.model.fork_timeline(position);
            }
            60..75 if live_ids.len() > 2 && !(self.is_deep && live_ids.last() == Some(&any_id)) => {
                self.model.set_retained_from(any_id, None);
            }
            75..87 => {
                let (_, lsn) = self.choose_position(any_id);
                self.model.set_retained_from(any_id, Some(lsn));
            }
            87..92 => match self.model.leases.iter().choose(&mut self.random) {
                Some(&lease) if self.random.random_bool(0.6) => self.model.set_lease(lease, false),
                _ => {
                    let position = self.choose_retained_position();
                    self.model.set_lease(position, true);
                }
            },
            92.. => match self.model.stages.keys().choose(&mut self.random) {
                Some(&stage_id) if self.random.random_bool(0.1) => self.model.abort_stage(stage_id),
                Some(&stage_id) if self.random.random_bool(0.9) => {
                    let pages = self.generate_pages(any_id);
                    self.model.add_chunk(stage_id, pages);
                }
                _ => drop(self.model.begin_stage()),
            },
            _ => {}
        }
    }

    fn create_snapshot(&mut self) -> RetentionSnapshot {
        let mut snapshot = self.model.create_snapshot();
        snapshot.version += self.recovery_count * RECOVERY_INTERVAL_MICROSECONDS;
        let RetentionSnapshot { version, lsn, .. } = snapshot;
        if !self.has_lost_deletions || self.random.random_bool(0.8) {
            return snapshot;
        }
        self.recovery_count += 1;
        let mut lost_model = self.model.clone();
        for id in self.model.list_live_timelines() {
            match self.random.random_range(0..8) {
                0 | 1 => lost_model.set_retained_from(id, None),
                2 | 3 => lost_model.set_retained_from(id, Some(self.model.get_head(id).1)),
                _ => {}
            }
        }
        RetentionSnapshot { version, lsn, ..lost_model.create_snapshot() }
    }

    fn check_position(&self, position: Position) -> Result<()> {
        match self.replica.check_position(&self.model, position) {
            Err(error)
                if self.has_lost_deletions && error.code == ErrorCode::PositionNotRetained =>
            {
                Ok(())
            }
            result => result,
        }
    }

    /// Includes the positions that are no longer retained.
    fn check_all_positions(&self) -> Result<()> {
        let ids = self.model.list_timelines().into_iter();
        ids.flat_map(|id| self.model.list_positions(id)).try_for_each(|it| self.check_position(it))
    }

    /// Changes the tenant, and fails if a scan finds other garbage although its dependencies still hold.
    fn check_scan_dependencies(&mut self) -> Result<()> {
        let Some(segment) = self.replica.store.list_segments().choose(&mut self.random).cloned()
        else {
            return Ok(());
        };
        let create_scan =
            if self.random.random_bool(0.5) { GarbageScan::new_deep } else { GarbageScan::new };
        let run_scan = |rules| -> Result<_> {
            let scan = run_job(create_scan(&segment, rules))?;
            let garbage_bytes = scan.get_estimates().iter().map(|layer| layer.garbage_bytes);
            Ok((garbage_bytes.sum::<u64>(), scan.get_ambiguous_bytes(), scan.into_dependencies()))
        };
        let (garbage_bytes, ambiguous_bytes, dependencies) =
            run_scan(self.replica.create_rules(self.model.create_snapshot()))?;
        for _ in 0..10 {
            self.change_tenant();
            let rules = self.replica.create_rules(self.model.create_snapshot());
            if dependencies.is_outdated(&rules) {
                break;
            }
            let (new_garbage_bytes, new_ambiguous_bytes, _) = run_scan(rules)?;
            ensure!(
                (new_garbage_bytes, new_ambiguous_bytes) == (garbage_bytes, ambiguous_bytes),
                Internal,
                "the sweep would miss garbage in segment {}",
                segment.key
            );
        }
        Ok(())
    }

    /// Replaces each collected set with the retained set that an earlier release would have stored.
    fn store_legacy_sets(&self) -> Result<()> {
        let RetentionSnapshot { version, lsn, timelines, leases } = self.model.create_snapshot();
        let mut set = LegacyRetainedSet { lsn, intervals: Vec::new(), points: leases };
        for (link, min_lsn) in timelines.iter().filter_map(|it| Some((it.link, it.retained_from?)))
        {
            set.intervals.push((link.id, min_lsn));
            set.points.extend(link.parent_id.map(|parent_id| (parent_id, link.fork_lsn)));
        }
        for segment in self.replica.store.list_segments() {
            let mut file = FileWriter::new(segment.files.clone());
            file.begin_object();
            let root = file.append_block(&pagefork_types::codec::encode(&set));
            let stored_set =
                StoredSet { object: file.finish_object(root), version, set: Arc::default() };
            file.sync_file()?;
            Arc::make_mut(&mut segment.state.write().stack).collected_set = Some(stored_set);
        }
        Ok(())
    }

    fn start_rewrite(&mut self) {
        if self.snapshots.len() > 3 {
            self.snapshots.remove(0);
        }
        let snapshot = self.create_snapshot();
        self.snapshots.push(snapshot);
        let mut requests = Vec::new();
        for segment in self.replica.store.list_segments() {
            let snapshot =
                self.snapshots.choose(&mut self.random).filter(|_| self.random.random_bool(0.8));
            let rules = snapshot.map(|snapshot| self.replica.create_rules(snapshot.clone()));
            let layer_index = self.random.random_range(0..=segment.list_layer_sizes().len());
            let merge_from = self.random.random_bool(0.5).then_some(layer_index);
            let is_collecting = self.random.random_bool(0.9);
            if self.merges.len() < 3 && self.random.random_bool(0.3) {
                let (store, key) = (self.replica.store.clone(), segment.key);
                let layer_count =
                    if self.merges_ranges { self.random.random_range(1..4) } else { 1000 };
                let indexes = layer_index / 2..layer_index / 2 + layer_count;
                let merge =
                    DetachedMerge::from_range(store, segment, indexes, rules, is_collecting);
                self.merges.extend(merge.map(|merge| (key, merge)));
                continue;
            }
            // A node avoids the layers of a detached merge, except in a race.
            let floor = if self.random.random_bool(0.9) { segment.get_merge_floor() } else { 0 };
            let merge_from = merge_from.map(|index| index.max(floor));
            let guard = segment.try_lock().filter(|_| self.random.random_bool(0.7));
            requests.extend(guard.map(|segment| {
                RewriteRequest {
                    merged_layers: (self.random.random_bool(0.5))
                        .then(|| self.merged_layers.remove(&segment.key))
                        .flatten(),
                    segment,
                    merge_from,
                    rules,
                    is_collecting,
                    image_budget_bytes: u64::MAX,
                }
            }));
        }
        let sparse_files = self.replica.store.plan_relocation(self.random.random());
        let sparse_files =
            std::collections::BTreeSet::from_iter(sparse_files.iter().map(|file| file.file_id));
        self.rewrites.push(Rewrite::new(
            self.replica.store.clone(),
            requests,
            Arc::new(sparse_files),
        ));
    }

    fn advance_rewrite(&mut self) -> Result<()> {
        let Some(index) = (0..self.rewrites.len()).choose(&mut self.random) else { return Ok(()) };
        let mut rewrite = self.rewrites.swap_remove(index);
        let result = match rewrite.run_step() {
            Ok(progress) if !progress.is_finished => {
                self.rewrites.push(rewrite);
                return Ok(());
            }
            Ok(_) => rewrite.into_outcomes().into_iter().try_for_each(|(_, outcome)| outcome),
            Err(error) => Err(error),
        };
        for segment in self.replica.store.list_segments() {
            self.durable_lsns.insert(segment.key, segment.get_summary().durable_lsn);
        }
        self.replica.store.release_resources();
        if self.has_disk_faults {
            Ok(())
        } else {
            result.and(self.replica.store.punch_dead_space())
        }
    }

    fn advance_merge(&mut self) -> Result<()> {
        let Some(index) = (0..self.merges.len()).choose(&mut self.random) else { return Ok(()) };
        if self.merges[index].1.run_step()?.is_finished {
            let (key, merge) = self.merges.swap_remove(index);
            self.merged_layers.extend(merge.into_result().map(|result| (key, result)));
        }
        Ok(())
    }

    fn cancel_jobs(&mut self) {
        self.rewrites.clear();
        self.merges.clear();
        self.merged_layers.clear();
    }

    /// Fails a few writes or syncs, or crashes the process in one of them.
    fn inject_disk_faults(&mut self) -> Result<()> {
        let (disk, is_crash) = (&self.replica.disk, self.random.random_bool(0.4));
        if is_crash {
            disk.schedule_crash(self.random.random_range(0..12));
        } else {
            let operations = [DiskOperation::Write, DiskOperation::Sync];
            disk.set_error_probability(*operations.choose(&mut self.random).unwrap(), 0.4);
        }
        self.has_disk_faults = true;
        self.start_rewrite();
        while !self.rewrites.is_empty() {
            self.advance_rewrite()?;
        }
        self.has_disk_faults = false;
        self.replica.disk.clear_faults();
        if is_crash { self.restart_replica() } else { Ok(()) }
    }

    fn restart_replica(&mut self) -> Result<()> {
        if self.random.random_bool(0.7) {
            self.replica.disk.lose_power();
        }
        self.cancel_jobs();
        self.replica.restart_store(false)?;
        for (&key, &durable_lsn) in &self.durable_lsns {
            let segment = self.replica.store.get_segment(key);
            let lsn = segment.map_or(Lsn::ZERO, |segment| segment.get_applied_lsn());
            ensure!(lsn >= durable_lsn, Corrupt, "segment {key} lost durable_lsn={durable_lsn}");
        }
        Ok(())
    }

    /// Replaces a segment with a copy of its own durable state, as a repair does with a peer's.
    fn repair_segment(&mut self) -> Result<()> {
        let store = &self.replica.store;
        let segment =
            store.list_segments().choose(&mut self.random).and_then(|segment| segment.try_lock());
        let Some(segment) = segment else { return Ok(()) };
        let Some(export) = SegmentExport::new(store, segment.key)? else { return Ok(()) };
        let mut import = SegmentImport::new(store.clone(), vec![export.manifest.clone()]);
        while let Some(&position) = import.list_next_positions().first() {
            import.append_part(&export.read_part(position)?.0)?;
        }
        run_job(import.finish_file()?)?;
        import.install_copies(&[segment]).map(drop)
    }

    fn run_operation(&mut self) -> Result<()> {
        match self.random.random_range(0..1000) {
            0..335 => self.change_tenant(),
            335..350 if self.is_deep => self.change_tenant(),
            335..350 => self.check_scan_dependencies()?,
            350..500 => {
                if let Some(&index) = self.model.records.keys().choose(&mut self.random) {
                    self.replica.ingest_records(&self.model, index, self.random.random_range(1..8));
                }
            }
            500..540 if self.rewrites.len() < 2 => self.start_rewrite(),
            500..740 => self.advance_rewrite()?,
            740..800 => self.advance_merge()?,
            800..890 => {
                let position = self.choose_retained_position();
                self.check_position(position)?;
            }
            890..988 => {
                let ids = self.model.list_timelines();
                let id = *ids.choose(&mut self.random).unwrap();
                let position = self.choose_position(id);
                self.check_position(position)?;
            }
            988..992 => self.inject_disk_faults()?,
            992..995 => self.restart_replica()?,
            995..998 => self.repair_segment()?,
            _ if self.has_lost_deletions => {}
            998 => self.check_full_collection()?,
            _ => {
                self.check_full_collection()?;
                self.store_legacy_sets()?;
            }
        }
        Ok(())
    }

    /// Checks both directions: every needed version reads exactly, and nothing else remains.
    fn check_full_collection(&mut self) -> Result<()> {
        self.cancel_jobs();
        let Self { replica, model, .. } = &*self;
        replica.collect_all(model)?;
        replica.check_retained_positions(model)?;
        if replica.options.max_batch_runs < MAX_RUN_COUNT {
            // A page with several batches can keep masked versions.
            return self.check_chain_bound();
        }
        let (statistics, needed_versions) =
            (replica.store.get_statistics(), model.list_needed_versions());
        let staged_count: usize = model.stages.values().map(BTreeMap::len).sum();
        let needed_count = (needed_versions.len() + staged_count) as u64;
        if replica.options.max_folded_images < usize::MAX && statistics.version_count > needed_count
        {
            return Ok(());
        }
        ensure!(
            statistics.version_count == needed_count,
            Internal,
            "{statistics:?}, {needed_count} needed"
        );

        // A discard may stay only on a retained timeline, and only above a needed version.
        let snapshot = model.create_snapshot();
        let mut max_discard_count = 0;
        for record in model.records.values().flatten() {
            if let SegmentChange::Commit { timeline, discards, .. } = &record.change
                && !discards.is_empty()
                && snapshot.timelines.iter().any(|retained| retained.link.id == timeline.id)
            {
                let is_masking = |pages: &&std::ops::Range<PageNumber>| {
                    needed_versions
                        .iter()
                        .any(|(page, lsn)| pages.contains(page) && *lsn < record.lsn)
                };
                max_discard_count += discards.iter().filter(is_masking).count() as u64;
            }
        }
        ensure!(
            statistics.discard_count <= max_discard_count,
            Internal,
            "too many discards: {statistics:?}"
        );

        let files = replica.disk.list_files();
        let data_files =
            files.iter().filter(|(path, _)| path.extension().is_some_and(|name| name == "layers"));
        let disk_bytes: u64 = data_files.map(|(_, length)| length).sum();
        ensure!(
            disk_bytes == statistics.disk_bytes
                && disk_bytes <= statistics.live_bytes + 4096 * statistics.file_count
                && statistics.unflushed_bytes == 0,
            Internal,
            "disk_bytes={disk_bytes} disagrees with {statistics:?}"
        );
        let rules = replica.create_rules(snapshot);
        for segment in replica.store.list_segments() {
            let scan = run_job(GarbageScan::new_deep(&segment, rules.clone()))?;
            let has_garbage = scan.get_estimates().iter().any(|layer| layer.garbage_bytes > 0);
            ensure!(
                !has_garbage,
                Internal,
                "the sweep would collect segment {} again",
                segment.key
            );
        }
        self.check_chain_bound()
    }

    fn check_chain_bound(&self) -> Result<()> {
        let files = &self.replica.store.files;
        let mut reader = BlockReader::new(files, ReadPurpose::Scan);
        for segment in self.replica.store.list_segments() {
            for layer in
                segment.state.read().stack.layers.iter().filter_map(|layer| layer.as_file())
            {
                for block in &layer.load_root(files, &mut reader)?.index_blocks {
                    let entries = layer.load_index_block(files, &mut reader, block.handle)?;
                    let is_bounded = entries
                        .iter()
                        .all(|entry| entry.chain_runs <= files.options.max_chain_runs);
                    ensure!(is_bounded, Internal, "a chain is too long in {entries:?}");
                }
            }
        }
        Ok(())
    }
}

fn run_seed(seed: u64) -> Result<()> {
    run_model_test(ModelTest::new(seed, false))
}

fn run_seed_with_evictions(seed: u64) -> Result<()> {
    let mut test = ModelTest { discard_probability: 0.5, ..ModelTest::new(seed, seed % 4 == 3) };
    test.replica.evicts_during_reads = true;
    run_model_test(test)
}

fn run_model_test(mut test: ModelTest) -> Result<()> {
    (0..2000).try_for_each(|_| test.run_operation())?;
    test.check_all_positions()?;
    test.check_full_collection()?;
    test.check_all_positions()
}

fn run_seed_with_lost_deletions(seed: u64) -> Result<()> {
    let mut test = ModelTest { has_lost_deletions: true, ..ModelTest::new(seed, false) };
    for operation_number in 1..=1000 {
        match test.run_operation() {
            // A merge lacks the ancestry of a timeline that commits after its snapshot has removed it.
            Err(error) if error.message.ends_with("is unknown") => test.cancel_jobs(),
            result => result?,
        }
        if operation_number % 50 == 0 {
            test.check_all_positions()?;
        }
    }
    Ok(())
}

fn run_seed_with_kept_bases(seed: u64) -> Result<()> {
    let mut test = ModelTest::new(seed, seed % 10 == 9);
    test.replica.options.max_folded_images = seed as usize % 3;
    test.replica.restart_store(false)?;
    (0..2000).try_for_each(|_| test.run_operation())?;
    test.check_all_positions()
}

/// `PAGEFORK_MODEL_SEEDS` sets the number of seeds, and `PAGEFORK_MODEL_FIRST_SEED` the first one.
fn run_seeds(default_count: u64, run: fn(u64) -> Result<()>) {
    let parse_variable = |name| std::env::var(name).ok().map(|value| value.parse().unwrap());
    let first_seed = parse_variable("PAGEFORK_MODEL_FIRST_SEED").unwrap_or(0);
    let seed_count = parse_variable("PAGEFORK_MODEL_SEEDS").unwrap_or(default_count);
    for seed in first_seed..first_seed + seed_count {
        run(seed).unwrap_or_else(|error| panic!("seed={seed}: {error}"));
    }
}

#[test]
fn match_model_under_random_operations() {
    run_seeds(200, run_seed);
}

#[test]
fn match_model_with_many_discards_and_evictions_during_reads() {
    run_seeds(24, run_seed_with_evictions);
}

#[test]
fn match_model_while_the_bases_of_deltas_stay() {
    run_seeds(50, run_seed_with_kept_bases);
}

#[test]
fn match_model_while_merges_leave_out_newer_layers() {
    run_seeds(80, |seed| {
        let discard_probability = if seed % 3 == 0 { 0.5 } else { 0.1 };
        let test = ModelTest::new(seed, seed % 10 == 9);
        run_model_test(ModelTest { merges_ranges: true, discard_probability, ..test })
    });
}

#[test]
fn expect_failure_collection_leaves_garbage_beside_kept_bases() {
    for (seed, expected_text) in
        [(1046, "the sweep would collect"), (1312, "the sweep would miss garbage")]
    {
        let error = run_seed_with_kept_bases(seed).unwrap_err();
        assert!(error.message.contains(expected_text), "seed={seed}: {error}");
    }
}

#[test]
fn return_no_wrong_page_after_deletions_are_undone() {
    run_seeds(50, run_seed_with_lost_deletions);
}

#[test]
fn match_model_at_depth_1000() {
    run_seeds(2, |seed| {
        let mut test = ModelTest::new(seed, true);
        while test.model.list_timelines().len() <= 1000 {
            test.run_operation()?;
        }
        let leaf_id = test.choose_live_timeline();
        assert_eq!(test.model.get_ancestry(leaf_id).unwrap().len(), 1001);
        test.check_full_collection()
    });
}

#[test]
fn detect_each_broken_collection_rule() {
    use Fault::*;
    for fault in [
        IgnoreForkPoint,
        DropDeltaBase,
        DropTombstone,
        SkipCollectedSetCheck,
        SkipDeletedDescendants,
        ReviveCollectedTimeline,
    ] {
        ENABLED_FAULT.set(Some(fault));
        let run =
            if fault == ReviveCollectedTimeline { run_seed_with_lost_deletions } else { run_seed };
        // Which seeds detect a fault depends on the layers' sizes. The search ends at the first.
        let mut errors = (0..100).filter_map(|seed| run(seed).err());
        let is_detected = errors.any(|error| match fault {
            SkipDeletedDescendants => error.code == ErrorCode::PositionNotRetained,
            _ => error.message.starts_with("wrong pages"),
        });
        assert!(is_detected, "{fault:?} was not detected");
    }
}

/// Returns whether the later snapshot is a successor of the earlier one, which has `lost_count` changes that the log then loses.
fn check_successor(seed: u64, lost_count: usize) -> bool {
    let mut test = ModelTest::new(seed, false);
    (0..100).for_each(|_| test.change_tenant());
    let mut earlier = test.model.clone();
    for _ in 0..lost_count {
        let id = *earlier.list_live_timelines().choose(&mut test.random).unwrap();
        match earlier.leases.iter().choose(&mut test.random).filter(|_| seed.is_multiple_of(3)) {
            Some(&lease) => earlier.set_lease(lease, false),
            None => earlier.set_retained_from(id, (seed % 3 == 1).then(|| earlier.get_head(id).1)),
        }
    }
    (0..test.random.random_range(0..60)).for_each(|_| test.change_tenant());
    let earlier_snapshot = RetentionSnapshot { version: 0, ..earlier.create_snapshot() };
    let earlier_lsn = earlier_snapshot.lsn;
    let live_timelines = earlier_snapshot.timelines.iter().filter(|it| it.retained_from.is_some());
    let fork_points =
        Vec::from_iter(live_timelines.map(|it| (it.link.parent_id, it.link.fork_lsn)));
    let rules = test.replica.create_rules(test.model.create_snapshot());
    if !rules.is_successor_of(&test.replica.create_rules(earlier_snapshot)) {
        return false;
    }
    for id in test.model.list_timelines().into_iter().filter(|id| id.0 <= earlier_lsn.0) {
        for (_, lsn) in test.model.list_positions(id) {
            if !test.model.is_retained((id, lsn)) {
                continue;
            }
            let earlier_position = (id, lsn.min(earlier.get_head(id).1));
            assert!(
                earlier.is_retained(earlier_position) || fork_points.contains(&(Some(id), lsn)),
                "seed={seed} timeline_id={id} lsn={lsn}"
            );
        }
    }
    true
}

#[test]
fn accept_a_successor_only_if_it_retains_no_additional_position() {
    (0..500).for_each(|seed| assert!(check_successor(seed, 0), "seed={seed}"));
    let successor_count = (0..2000).filter(|&seed| check_successor(seed, 1)).count();
    assert!((1..2000).contains(&successor_count), "successor_count={successor_count}");
}
