//! Sequential passes over layers, one page at a time.

use std::{ops::Range, sync::Arc};

use pagefork_types::{Lsn, PageNumber, Result, TimelineId, ensure};

use crate::{
    Job, Progress, RetentionRules,
    block_reader::{BlockReader, ReadPurpose},
    data_file::DataFiles,
    discard::Discard,
    file_layer::FileLayer,
    layer_format::{IndexBlock, IndexEntry},
    lookup::Layer,
    retention_rules::{Mask, TimelineRule, count_disjoint_masks},
    stored_set::StoredSet,
    version::{Version, VersionKey},
};

/// The computation for one run, as bytes of disk transfer that take as long.
const RUN_COST_BYTES: u64 = 64;
/// The same for one visit of a discard.
const DISCARD_COST_BYTES: u64 = 16;

pub(crate) struct Run {
    pub key: VersionKey,
    pub layer_index: usize,
    pub content: RunContent,
}

pub(crate) enum RunContent {
    Memory(Version),
    File(IndexEntry),
}

/// Everything that the scanned layers hold about one page. A page with more than
/// [`crate::StoreOptions::max_batch_runs`] has several batches, each with all runs of some timelines.
#[derive(Default)]
pub(crate) struct PageHistory {
    /// Sorted by key, and not empty.
    pub runs: Vec<Run>,
    /// Whether the next batch has the same page.
    pub is_continued: bool,
    /// The discards that cover the page, sorted.
    pub discards: Vec<Discard>,
    pub masks: Vec<Mask>,
    /// Whether `discards` or `masks` may differ from those of the previous page. Thousands of forks can
    /// discard a whole segment, so what depends only on these must not be computed for every page.
    pub has_changed_discards: bool,
    /// The first page that one of `discards` does not cover.
    min_discard_end: PageNumber,
    /// The part of `masks` that comes from `runs`.
    write_masks: Vec<Mask>,
}

impl PageHistory {
    /// Returns the runs of each timeline that wrote the page.
    pub fn list_series(&self) -> impl Iterator<Item = &[Run]> {
        self.runs.chunk_by(|left, right| left.key.timeline_id == right.key.timeline_id)
    }

    /// Returns the LSN of the first discard on `timeline_id` after `lsn`, or `Lsn::MAX`.
    pub fn find_next_discard(&self, timeline_id: TimelineId, lsn: Lsn) -> Lsn {
        let index = (self.discards)
            .partition_point(|discard| (discard.timeline_id, discard.lsn) <= (timeline_id, lsn));
        let discard = self.discards.get(index).filter(|discard| discard.timeline_id == timeline_id);
        discard.map_or(Lsn::MAX, |discard| discard.lsn)
    }

    /// Returns the LSNs during which the version at `lsn` is current, given the next version's.
    pub fn get_lifetime(&self, timeline_id: TimelineId, lsn: Lsn, next_lsn: Lsn) -> Range<Lsn> {
        lsn..next_lsn.min(self.find_next_discard(timeline_id, lsn))
    }

    /// Returns the discards that are the page's last one at a retained position.
    pub fn list_visible_discards(&self, rules: &RetentionRules) -> impl Iterator<Item = Discard> {
        self.discards.iter().copied().filter(|discard| {
            let lifetime = self.get_lifetime(discard.timeline_id, discard.lsn, Lsn::MAX);
            rules.get_rule(discard.timeline_id).is_needed(lifetime, &self.masks)
        })
    }
}

pub(crate) fn get_rule(rules: Option<&RetentionRules>, id: TimelineId) -> TimelineRule<'_> {
    rules.map_or(TimelineRule::KEEP_ALL, |rules| rules.get_rule(id))
}

/// Dropping a version turns each delta that applies to it into an image. Deltas therefore mask nothing if so many
/// unrelated timelines have one that this could multiply the page's size.
fn list_write_masks(
    history: &PageHistory,
    rules: Option<&RetentionRules>,
    max_image_count: usize,
) -> Vec<Mask> {
    let (mut masks, mut delta_masks) = (Vec::new(), Vec::new());
    for Run { key, content, .. } in history.list_series().map(|runs| &runs[0]) {
        let mask = get_rule(rules, key.timeline_id).create_mask(key.lsn);
        match content {
            RunContent::Memory(version) if version.is_image() => masks.extend(mask),
            RunContent::File(entry) if entry.chain_runs == 1 => masks.extend(mask),
            _ => delta_masks.extend(mask),
        }
    }
    if count_disjoint_masks(&mut delta_masks) <= max_image_count {
        masks.append(&mut delta_masks);
    }
    masks
}

/// A position in a file layer's index.
struct IndexCursor {
    index_blocks: Vec<IndexBlock>,
    next_block_index: usize,
    entries: Arc<[IndexEntry]>,
    next_entry_index: usize,
}

pub(crate) struct PageScan {
    files: Arc<DataFiles>,
    layers: Vec<Layer>,
    /// One for each layer; `None` for a memory layer.
    cursors: Vec<Option<IndexCursor>>,
    /// The page of each layer's next run.
    next_pages: Vec<Option<PageNumber>>,
    /// For each layer with a run in `pending_runs`, the last timeline of those.
    pending_timeline_ids: Vec<Option<TimelineId>>,
    /// Loaded runs that belong to a later batch of the current page.
    pending_runs: Vec<Run>,
    /// All discards of the layers, sorted by first page.
    pub discards: Vec<Discard>,
    next_discard_index: usize,
    reader: BlockReader,
    run_count: u64,
    /// A caller that visits discards at a page without `has_changed_discards` adds their number.
    pub discard_visit_count: u64,
}

impl PageScan {
    pub fn new(files: Arc<DataFiles>, layers: &[Layer]) -> Result<Self> {
        let reader = BlockReader::new_scan(&files, layers.len());
        Self::with_reader(files, layers, reader)
    }

    fn with_reader(
        files: Arc<DataFiles>,
        layers: &[Layer],
        mut reader: BlockReader,
    ) -> Result<Self> {
        let (mut cursors, mut next_pages, mut discards) = (Vec::new(), Vec::new(), Vec::new());
        for layer in layers {
            match layer {
                Layer::Memory(layer) => {
                    discards.extend(layer.discards.iter());
                    next_pages.push(layer.versions.keys().next().map(|key| key.page_number));
                    cursors.push(None);
                }
                Layer::File(layer) => {
                    let root = layer.read_root(&files, &mut reader)?;
                    discards.extend(root.discards);
                    next_pages
                        .push(root.index_blocks.first().map(|block| block.first_key.page_number));
                    let entries = Arc::default();
                    let cursor = IndexCursor {
                        index_blocks: root.index_blocks,
                        next_block_index: 0,
                        entries,
                        next_entry_index: 0,
                    };
                    cursors.push(Some(cursor));
                }
            }
        }
        discards.sort_by_key(|discard| discard.start);
        Ok(Self {
            files,
            layers: layers.to_vec(),
            cursors,
            next_pages,
            pending_timeline_ids: vec![None; layers.len()],
            pending_runs: Vec::new(),
            discards,
            next_discard_index: 0,
            reader,
            run_count: 0,
            discard_visit_count: 0,
        })
    }

    /// Returns the cost of the scan so far.
    pub fn get_cost_bytes(&self) -> u64 {
        self.reader.read_bytes
            + self.run_count * RUN_COST_BYTES
            + self.discard_visit_count * DISCARD_COST_BYTES
    }

    /// Moves `history`, which holds the previous batch, to the next one. Returns `false` at the end.
    pub fn load_next_page(
        &mut self,
        history: &mut PageHistory,
        rules: Option<&RetentionRules>,
    ) -> Result<bool> {
        let Some(&page_number) = self.next_pages.iter().flatten().min() else { return Ok(false) };
        self.load_batch(page_number, history)?;

        let remaining_discards = &self.discards[self.next_discard_index..];
        let new_count = remaining_discards.partition_point(|discard| discard.start <= page_number);
        let create_mask = |timeline_id, lsn| get_rule(rules, timeline_id).create_mask(lsn);
        let write_masks = list_write_masks(history, rules, self.files.options.max_folded_images);
        history.has_changed_discards = new_count > 0
            || page_number >= history.min_discard_end
            || write_masks != history.write_masks;
        if !history.has_changed_discards {
            return Ok(true);
        }

        let PageHistory { discards, masks, .. } = history;
        discards.extend_from_slice(&remaining_discards[..new_count]);
        self.next_discard_index += new_count;
        self.discard_visit_count += discards.len() as u64;
        discards.retain(|discard| discard.end > page_number);
        if new_count > 0 {
            discards.sort();
        }
        masks.clone_from(&write_masks);
        masks.extend(discards.iter().filter_map(|it| create_mask(it.timeline_id, it.lsn)));
        masks.sort_unstable();
        history.min_discard_end = discards.iter().map(|it| it.end).min().unwrap_or(PageNumber::MAX);
        history.write_masks = write_masks;
        Ok(true)
    }

    fn load_batch(&mut self, page_number: PageNumber, history: &mut PageHistory) -> Result<()> {
        let runs = &mut history.runs;
        runs.clear();
        runs.append(&mut self.pending_runs);
        // All runs of the timelines up to this one are loaded. `None` if all runs of the page are.
        let mut last_complete_id = None;
        for layer_index in 0..self.layers.len() {
            if self.next_pages[layer_index] != Some(page_number) {
                continue;
            }
            if self.pending_timeline_ids[layer_index].is_none() {
                self.next_pages[layer_index] = self.collect_runs(layer_index, page_number, runs)?;
                self.pending_timeline_ids[layer_index] = runs.last().map(|run| run.key.timeline_id);
            }
            if self.next_pages[layer_index] == Some(page_number) {
                let ids = [last_complete_id, self.pending_timeline_ids[layer_index]];
                last_complete_id = ids.into_iter().flatten().min();
            }
        }
        runs.sort_by_key(|run| (run.key, run.layer_index));
        let is_in_batch = |id: TimelineId| last_complete_id.is_none_or(|last_id| id <= last_id);
        let run_count = runs.partition_point(|run| is_in_batch(run.key.timeline_id));
        ensure!(
            run_count > 0 && self.next_pages.iter().flatten().all(|&next| next >= page_number),
            Corrupt,
            "a layer's index is out of order at page_number={page_number}"
        );
        self.pending_runs.extend(runs.drain(run_count..));
        for pending_id in &mut self.pending_timeline_ids {
            pending_id.take_if(|id| is_in_batch(*id));
        }
        history.is_continued = last_complete_id.is_some();
        self.run_count += run_count as u64;
        Ok(())
    }

    /// Appends one layer's next runs of `page_number` to `runs`, and returns the page of the run after them.
    fn collect_runs(
        &mut self,
        layer_index: usize,
        page_number: PageNumber,
        runs: &mut Vec<Run>,
    ) -> Result<Option<PageNumber>> {
        let max_run_count = runs.len() + self.files.options.max_batch_runs;
        let ends_batch = |key: VersionKey, runs: &[Run]| {
            key.page_number != page_number
                || (runs.len() >= max_run_count
                    && runs.last().is_some_and(|run| run.key.timeline_id != key.timeline_id))
        };
        let layer = match &self.layers[layer_index] {
            Layer::File(layer) => layer,
            Layer::Memory(layer) => {
                // The flush threshold bounds an in-memory layer, so it is not divided.
                let start = VersionKey::create_page_start(page_number);
                for (&key, version) in layer.versions.range(start..) {
                    if key.page_number != page_number {
                        return Ok(Some(key.page_number));
                    }
                    runs.push(Run {
                        key,
                        layer_index,
                        content: RunContent::Memory(version.clone()),
                    });
                }
                return Ok(None);
            }
        };
        let cursor = self.cursors[layer_index].as_mut().expect("a file layer has a cursor");
        loop {
            if let Some(&entry) = cursor.entries.get(cursor.next_entry_index) {
                if ends_batch(entry.key, runs) {
                    return Ok(Some(entry.key.page_number));
                }
                let entry = layer.label_entry(entry);
                runs.push(Run { key: entry.key, layer_index, content: RunContent::File(entry) });
                cursor.next_entry_index += 1;
            } else if let Some(block) = cursor.index_blocks.get(cursor.next_block_index) {
                cursor.entries =
                    layer.load_index_block(&self.files, &mut self.reader, block.handle)?;
                (cursor.next_block_index, cursor.next_entry_index) =
                    (cursor.next_block_index + 1, 0);
            } else {
                return Ok(None);
            }
        }
    }

    /// Appends the versions of `run` to `versions`, oldest first.
    pub fn load_run(&mut self, run: &Run, versions: &mut Vec<Version>) -> Result<()> {
        match &run.content {
            RunContent::Memory(version) => versions.push(version.clone()),
            RunContent::File(entry) => {
                let layer = self.layers[run.layer_index].as_file().expect("the run is in a file");
                layer.load_run(&self.files, &mut self.reader, entry, Lsn::MAX, versions)?;
            }
        }
        Ok(())
    }
}

/// Reads every block of a segment from the disk, and fails with `Corrupt` if one is damaged.
pub struct Scrub {
    files: Arc<DataFiles>,
    layers: Vec<FileLayer>,
    collected_set: Option<StoredSet>,
    scan: Option<(PageScan, PageHistory)>,
}

impl Scrub {
    pub(crate) fn new(
        files: Arc<DataFiles>,
        layers: Vec<FileLayer>,
        collected_set: Option<StoredSet>,
    ) -> Self {
        Self { files, layers, collected_set, scan: None }
    }
}

impl Job for Scrub {
    fn run_step(&mut self) -> Result<Progress> {
        let Some((scan, history)) = &mut self.scan else {
            let mut reader = BlockReader::new(&self.files, ReadPurpose::Scan);
            if let Some(StoredSet { object, .. }) = self.collected_set.take() {
                self.files.reopen_file(object.location.file_id)?;
                reader.read_block(&self.files, &object, object.location.root)?;
            }
            let Some(layer) = self.layers.pop() else {
                return Ok(Progress { cost_bytes: reader.read_bytes, is_finished: true });
            };
            let location = layer.object.location;
            self.files.reopen_file(location.file_id)?;
            // The first block read is near the layer's end. This makes it the only disk read of a small layer.
            if location.length <= self.files.options.step_bytes as u64 / 2 {
                reader.read_behind_bytes = location.length;
            }
            layer.read_links(&self.files, &mut reader)?;
            let scan = PageScan::with_reader(self.files.clone(), &[Layer::File(layer)], reader)?;
            let cost_bytes = scan.get_cost_bytes();
            self.scan = Some((scan, PageHistory::default()));
            return Ok(Progress { cost_bytes, is_finished: false });
        };
        let (start_cost, mut versions) = (scan.get_cost_bytes(), Vec::new());
        loop {
            let has_page = scan.load_next_page(history, None)?;
            for run in history.runs.drain(..).filter(|_| has_page) {
                scan.load_run(&run, &mut versions)?;
                versions.clear();
            }
            let cost_bytes = scan.get_cost_bytes() - start_cost;
            if !has_page || cost_bytes >= self.files.options.step_bytes as u64 {
                self.scan.take_if(|_| !has_page);
                return Ok(Progress { cost_bytes, is_finished: false });
            }
        }
    }
}
