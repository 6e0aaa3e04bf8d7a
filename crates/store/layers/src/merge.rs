//! Merges adjacent layers into one, drops garbage, and bounds delta chains.
//!
//! Invariants:
//! - The output reads like the input at every retained position. Layers above the input are not
//!   consulted, so the bases of their deltas still look current, and are kept.
//! - A dropped version that is the base of a needed delta is folded into that delta, without the bytes that it overwrites.
//! - A read needs at most `max_chain_runs` runs from file layers, across ancestors too, unless the
//!   ancestry was unknown when a run was written, or the [`ImageBudget`] was used up.

use std::{
    collections::BTreeSet,
    convert::Infallible,
    ops::Range,
    sync::{Arc, atomic::Ordering},
};

use pagefork_types::{
    Lsn, PageEncoding, PageWrite, Result, TimelineId, ensure, erase_overwritten_bytes,
};
use rustc_hash::FxHashSet;

use crate::{
    RetentionRules, Segment,
    block_reader::{BlockReader, ReadError},
    data_file::FileWriter,
    delta_bases::DeltaBases,
    discard::Discard,
    file_layer::{FileLayer, find_last_entry},
    has_fault,
    image_budget::ImageBudget,
    layer_format::IndexEntry,
    layer_writer::LayerWriter,
    lineage::Ancestry,
    lookup::{Chain, Layer},
    position::PositionRange,
    retention_rules::TimelineRule,
    scan::{PageHistory, PageScan, Run, RunContent, get_rule},
    segment::LayerStack,
    version::{Version, VersionKey},
};

/// A flush caches its output if the segment had a small read of one page for every so many new versions.
const MAX_VERSIONS_PER_READ: usize = 8;
/// Each flush forgets this fraction of those reads.
const READ_DECAY_DIVISOR: usize = 4;

/// What the dropped deltas since the last kept version apply to.
enum FoldBase {
    /// The previous version in the output or below it.
    Previous,
    Zeros,
    Image(Version),
    /// The content must be looked up in the input.
    Unknown,
}

/// The dropped versions of one page and timeline since the last kept one.
struct Fold {
    base: FoldBase,
    /// Concatenated deltas are a delta.
    deltas: Vec<u8>,
}

impl Fold {
    fn new(base: FoldBase) -> Self {
        Self { base, deltas: Vec::new() }
    }

    fn is_empty(&self) -> bool {
        matches!(self.base, FoldBase::Previous) && self.deltas.is_empty()
    }

    fn add_version(&mut self, version: Version, page_size: usize) {
        if version.is_image() {
            *self = Self::new(FoldBase::Image(version));
        } else if self.deltas.len() + version.payload.len() > page_size / 2 {
            *self = Self::new(FoldBase::Unknown);
        } else {
            self.deltas.extend_from_slice(&version.payload);
        }
    }
}

pub(crate) struct Merge {
    segment: Arc<Segment>,
    stack: Arc<LayerStack>,
    input: Range<usize>,
    /// Supplies ancestry, even if `collection_rules` is `None`.
    lineage_rules: Option<Arc<RetentionRules>>,
    collection_rules: Option<Arc<RetentionRules>>,
    scan: PageScan,
    history: PageHistory,
    writer: LayerWriter,
    lookup_reader: BlockReader,
    /// The current page's last image that a lookup produced. It shortens the next lookup.
    last_image: Option<Version>,
    page_buffer: Vec<u8>,
    image_budget: ImageBudget,
    delta_bases: DeltaBases,
    /// The output runs from the current page's earlier batches, on the timelines that have children.
    ancestor_entries: Vec<IndexEntry>,
    /// The newest timelines in the output, whose links it stores.
    timeline_ids: BTreeSet<TimelineId>,
    /// The discards that mask a version in the output.
    masking_discards: BTreeSet<Discard>,
    /// The visible discards of the current page that are not in `masking_discards`.
    candidate_discards: Vec<Discard>,
    /// The positions that saw a dropped version or discard.
    pub collected_ranges: FxHashSet<PositionRange>,
}

impl Merge {
    pub fn new(
        segment: Arc<Segment>,
        stack: Arc<LayerStack>,
        input: Range<usize>,
        rules: Option<Arc<RetentionRules>>,
        is_collecting: bool,
        image_budget_bytes: u64,
        file: &mut FileWriter,
    ) -> Result<Self> {
        let (files, page_size) = (&segment.files, segment.layout.page_size);
        let mut writer = LayerWriter::new(file, &files.options, page_size);
        let memory_layers = stack.layers[input.clone()].iter().filter_map(Layer::as_memory);
        let version_count: usize = memory_layers.clone().map(|layer| layer.versions.len()).sum();
        let decay_count = |count: usize| count - count.div_ceil(READ_DECAY_DIVISOR);
        if let Some(min_lsn) = memory_layers.map(|layer| layer.min_lsn).min()
            && segment.read_page_count.update(Ordering::Relaxed, Ordering::Relaxed, decay_count)
                >= version_count.div_ceil(MAX_VERSIONS_PER_READ)
        {
            writer.cache_target = Some((files.clone(), segment.key.tenant_id, min_lsn));
        }
        Ok(Self {
            scan: PageScan::new(files.clone(), &stack.layers[input.clone()])?,
            history: PageHistory::default(),
            writer,
            lookup_reader: BlockReader::new_lookup(files, segment.key.tenant_id, input.end),
            last_image: None,
            page_buffer: vec![0; page_size as usize],
            image_budget: ImageBudget::new(image_budget_bytes),
            delta_bases: DeltaBases::default(),
            ancestor_entries: Vec::new(),
            timeline_ids: BTreeSet::new(),
            masking_discards: BTreeSet::new(),
            candidate_discards: Vec::new(),
            collected_ranges: FxHashSet::default(),
            collection_rules: rules.clone().filter(|_| is_collecting),
            lineage_rules: rules,
            segment,
            stack,
            input,
        })
    }

    /// Returns the cost so far, apart from the output.
    pub fn get_cost_bytes(&self) -> u64 {
        self.scan.get_cost_bytes()
            + self.lookup_reader.read_bytes
            + self.lookup_reader.decoded_bytes
    }

    /// Returns `false` if no page is left.
    pub fn merge_next_page(&mut self, file: &mut FileWriter) -> Result<bool> {
        let rules = self.collection_rules.clone();
        let mut history = std::mem::take(&mut self.history);
        if !self.scan.load_next_page(&mut history, rules.as_deref())? {
            return Ok(false);
        }
        self.last_image = None;
        for runs in history.list_series() {
            self.merge_series(file, &history, runs, rules.as_deref())?;
            self.writer.finish_run(file);
        }
        if let Some(rules) = rules.filter(|_| self.input.start == 0) {
            self.find_masking_discards(&history, &rules);
        }
        if history.is_continued {
            self.save_ancestor_entries();
        } else {
            self.ancestor_entries.clear();
            self.delta_bases.clear();
        }
        self.writer.finish_page(file);
        self.history = history;
        Ok(true)
    }

    fn save_ancestor_entries(&mut self) {
        let parent_ids = self.segment.lineage.read().list_parent_ids();
        let has_child = |id| {
            parent_ids.contains(&id)
                || self.lineage_rules.as_ref().is_some_and(|rules| rules.has_child(id))
        };
        let entries = self.writer.get_page_entries().iter();
        self.ancestor_entries.extend(entries.filter(|entry| has_child(entry.key.timeline_id)));
    }

    /// Merges the `runs` of one page and timeline.
    fn merge_series(
        &mut self,
        file: &mut FileWriter,
        history: &PageHistory,
        runs: &[Run],
        rules: Option<&RetentionRules>,
    ) -> Result<()> {
        let VersionKey { page_number, timeline_id, lsn: first_lsn } = runs[0].key;
        let rule = get_rule(rules, timeline_id);
        if rules.is_some_and(|rules| rules.has_child(timeline_id)) {
            self.delta_bases.add_timeline(timeline_id, first_lsn);
        }
        if !rule.is_needed(first_lsn..Lsn::MAX, &history.masks) {
            self.record_dropped_change(&rule, first_lsn);
            return Ok(());
        }
        // A deleted timeline does not itself retain its ancestor's version.
        let has_base = rule.is_live()
            || rule.is_needed(Lsn::ZERO..first_lsn, &history.masks)
            || (rules.is_some_and(|rules| !rules.is_garbage_timeline(timeline_id))
                && self.find_ancestry(timeline_id).is_some_and(|ancestry| {
                    self.delta_bases.is_base_kept(&ancestry, first_lsn, &history.discards)
                }));
        let mut fold = Fold::new(if has_base { FoldBase::Previous } else { FoldBase::Unknown });
        let (mut previous_lsn, mut versions) = (Lsn::ZERO, Vec::new());
        for (index, run) in runs.iter().enumerate() {
            let next_run_lsn = runs.get(index + 1).map_or(Lsn::MAX, |next_run| next_run.key.lsn);
            self.scan.load_run(run, &mut versions)?;
            let mut run_versions = versions.drain(..).peekable();
            while let Some(version) = run_versions.next() {
                let lsn = version.lsn;
                ensure!(
                    lsn >= previous_lsn,
                    Corrupt,
                    "the versions of page_number={page_number} are out of order at lsn={lsn}"
                );
                if history.find_next_discard(timeline_id, previous_lsn) <= lsn {
                    fold = Fold::new(FoldBase::Zeros);
                }
                previous_lsn = lsn;
                let next_lsn = run_versions.peek().map_or(next_run_lsn, |next| next.lsn);
                let lifetime = history.get_lifetime(timeline_id, lsn, next_lsn);
                if rule.is_needed(lifetime.clone(), &history.masks) {
                    self.delta_bases.add_kept_version(timeline_id, lifetime);
                    let key = VersionKey::new(page_number, timeline_id, lsn);
                    let fold = std::mem::replace(&mut fold, Fold::new(FoldBase::Previous));
                    let input_chain_runs = match &run.content {
                        RunContent::File(entry) if key == run.key && fold.is_empty() => {
                            Some(entry.chain_runs)
                        }
                        _ => None,
                    };
                    let version = self.apply_fold(key, fold, version)?;
                    self.write_version(file, key, version, input_chain_runs)?;
                } else {
                    self.record_dropped_change(&rule, lsn);
                    if !has_fault!(DropDeltaBase) {
                        fold.add_version(version, self.page_buffer.len());
                    }
                }
            }
        }
        Ok(())
    }

    /// The output reads like the input at the next retained position after `lsn`, so only the positions
    /// before that one can miss the version or discard at `lsn`.
    fn record_dropped_change(&mut self, rule: &TimelineRule, lsn: Lsn) {
        self.collected_ranges.extend(rule.find_gap(lsn));
    }

    /// Returns `version` in a form that does not depend on the versions in `fold`.
    fn apply_fold(&mut self, key: VersionKey, mut fold: Fold, version: Version) -> Result<Version> {
        if version.is_image() || fold.is_empty() {
            return Ok(version);
        }
        fold.deltas.extend_from_slice(&version.payload);
        let page = &mut self.page_buffer;
        match fold.base {
            FoldBase::Previous if fold.deltas.len() <= page.len() / 2 => {
                let payload = erase_overwritten_bytes(&fold.deltas, page.len())?.into();
                return Ok(Version { payload, ..version });
            }
            FoldBase::Previous | FoldBase::Unknown => {
                let ancestry = self.find_ancestry(key.timeline_id);
                let ancestry = ancestry.ok_or(ReadError::UnknownAncestor(key.timeline_id))?;
                return self.look_up_image(key, &version, &ancestry);
            }
            FoldBase::Zeros => page.fill(0),
            FoldBase::Image(image) => image.apply_to(key.page_number, page)?,
        }
        let (encoding, payload) = (PageEncoding::Delta, &fold.deltas[..]);
        PageWrite { encoding, payload, ..version.as_write(key.page_number) }.apply_to(page)?;
        Ok(version.convert_to_image(page))
    }

    /// `input_chain_runs` is that of the input run that began with `version`, if its base is unchanged.
    fn write_version(
        &mut self,
        file: &mut FileWriter,
        key: VersionKey,
        mut version: Version,
        input_chain_runs: Option<u8>,
    ) -> Result<()> {
        if self.writer.extend_run(&version) {
            return Ok(());
        }
        let follows_full_run = self.writer.has_open_run();
        self.writer.finish_run(file);
        let mut chain_runs = 1;
        if !version.is_image() {
            match self.find_ancestry(key.timeline_id) {
                None => chain_runs = u8::MAX,
                Some(ancestry) => {
                    let (run_count, max_run_count) =
                        self.count_chain_runs(key, &ancestry, input_chain_runs)?;
                    if run_count > max_run_count
                        && (follows_full_run
                            || self.image_budget.permits_image(run_count, max_run_count))
                    {
                        version = self.look_up_image(key, &version, &ancestry)?;
                        if !follows_full_run {
                            self.image_budget.charge_bytes(version.payload.len());
                        }
                    } else {
                        chain_runs = run_count;
                    }
                }
            }
        }
        self.add_timeline(key.timeline_id);
        self.writer.begin_run(key, &version, chain_runs);
        Ok(())
    }

    fn add_timeline(&mut self, timeline_id: TimelineId) {
        self.timeline_ids.insert(timeline_id);
        if self.timeline_ids.len() > self.segment.files.options.max_leaf_links {
            self.timeline_ids.pop_first();
        }
    }

    /// Returns the chain length of a run that begins with the delta at `key`, and the bound for it.
    fn count_chain_runs(
        &mut self,
        key: VersionKey,
        ancestry: &Ancestry,
        input_chain_runs: Option<u8>,
    ) -> Result<(u8, u8)> {
        let (files, max_lsn) = (&*self.segment.files, Lsn(key.lsn.0.saturating_sub(1)));
        let (page_number, max_chain_runs) = (key.page_number, files.options.max_chain_runs);
        let mut base = self.find_output_run(key, ancestry);
        if let Some(count) =
            input_chain_runs.filter(|&count| base.is_none() && count <= max_chain_runs)
        {
            return Ok((count, max_chain_runs));
        }
        for (index, layer) in self.stack.layers[..self.input.start].iter().enumerate().rev() {
            match layer {
                _ if base.is_some() => break,
                Layer::Memory(layer) => {
                    if layer.list_visible_versions(ancestry, page_number, max_lsn).is_some() {
                        return Ok((u8::MAX, max_chain_runs));
                    }
                }
                Layer::File(layer) => {
                    let reader = &mut self.lookup_reader;
                    let root = layer.load_root(files, reader)?;
                    // The oldest layer has most of the index, and mostly images. Whichever of those is
                    // the base, the chain has two runs.
                    if index == 0
                        && max_chain_runs.div_ceil(2) >= 2
                        && root.pages.contains(page_number)
                        && !layer.may_have_chain(files, reader, &root, page_number)?
                    {
                        return Ok((2, max_chain_runs));
                    }
                    base = layer
                        .find_visible_run(files, reader, &root, ancestry, page_number, max_lsn)?
                        .map(|(_, entry)| entry);
                }
            }
        }
        let Some(base) = base else { return Ok((1, max_chain_runs)) };
        // A timeline's own runs use only half of the bound. Otherwise every child of a parent whose
        // chain is at the bound would store an image of its own.
        let max_chain_runs = match max_chain_runs {
            run_count if base.key.timeline_id == key.timeline_id => run_count.div_ceil(2),
            run_count => run_count,
        };
        Ok((base.chain_runs.saturating_add(1), max_chain_runs))
    }

    /// Returns the last finished run of the output that `ancestry` sees before `key`.
    fn find_output_run(&self, key: VersionKey, ancestry: &Ancestry) -> Option<IndexEntry> {
        let Ok(run) = ancestry.find_visible(Lsn(key.lsn.0.saturating_sub(1)), |step| {
            let bound = VersionKey::new(key.page_number, step.timeline_id, step.max_lsn);
            let entry = find_last_entry(self.writer.get_page_entries(), bound)
                .or_else(|| find_last_entry(&self.ancestor_entries, bound));
            Ok::<_, Infallible>(entry.map(|entry| (entry.key.timeline_id, entry)))
        });
        run.map(|(_, entry)| entry)
    }

    /// Reconstructs the version at `key` from the input and the layers below it.
    ///
    /// The checksum is not verified: a late record on a timeline that was already collected has lost
    /// its base, and must not fail the merge. The collected set keeps reads away from it.
    fn look_up_image(
        &mut self,
        key: VersionKey,
        version: &Version,
        ancestry: &Ancestry,
    ) -> Result<Version> {
        let mut chain = Chain::new(key.page_number, key.lsn, self.last_image.take());
        let layers = &self.stack.layers[..self.input.end];
        chain.search_layers(&self.segment.files, &mut self.lookup_reader, layers, ancestry)?;
        chain.reconstruct_page(&mut self.page_buffer, |_, _| ())?;
        Ok(self.last_image.insert(version.convert_to_image(&self.page_buffer)).clone())
    }

    fn find_ancestry(&self, timeline_id: TimelineId) -> Option<Ancestry> {
        self.segment.find_ancestry(timeline_id, self.lineage_rules.as_deref())
    }

    /// Records the discards through which a retained position would otherwise see a version of the
    /// current page.
    fn find_masking_discards(&mut self, history: &PageHistory, rules: &RetentionRules) {
        let page_number = history.runs[0].key.page_number;
        if history.has_changed_discards {
            self.candidate_discards = (history.list_visible_discards(rules))
                .filter(|discard| !self.masking_discards.contains(discard))
                .collect();
        }
        if self.writer.get_page_entries().is_empty() {
            return;
        }
        let mut candidates = std::mem::take(&mut self.candidate_discards);
        self.scan.discard_visit_count += candidates.len() as u64;
        candidates.retain(|&discard| {
            let key = VersionKey::new(page_number, discard.timeline_id, discard.lsn);
            let is_masking = (self.find_ancestry(discard.timeline_id))
                .is_none_or(|ancestry| self.find_output_run(key, &ancestry).is_some());
            if is_masking {
                self.masking_discards.insert(discard);
            }
            !is_masking
        });
        self.candidate_discards = candidates;
    }

    fn is_discard_needed(&self, discard: &Discard) -> bool {
        let Some(rules) = &self.collection_rules else { return true };
        if discard.lsn > rules.lsn {
            true
        } else if has_fault!(DropTombstone) {
            false
        } else if self.input.start == 0 {
            self.masking_discards.contains(discard)
        } else {
            rules.get_rule(discard.timeline_id).is_needed(discard.lsn..Lsn::MAX, &[])
        }
    }

    /// Returns `None` if everything was garbage.
    pub fn finish_layer(&mut self, file: &mut FileWriter) -> Option<FileLayer> {
        let (discards, dropped_discards): (Vec<Discard>, _) =
            self.scan.discards.iter().partition(|discard| self.is_discard_needed(discard));
        let rules = self.collection_rules.clone();
        for Discard { timeline_id, lsn, .. } in dropped_discards {
            self.record_dropped_change(&get_rule(rules.as_deref(), timeline_id), lsn);
        }
        discards.iter().for_each(|discard| self.add_timeline(discard.timeline_id));
        let timeline_ids = self.timeline_ids.iter().copied();
        let links =
            self.segment.lineage.read().list_links(timeline_ids, self.lineage_rules.as_deref());
        self.writer.finish_layer(file, discards, &links)
    }
}
