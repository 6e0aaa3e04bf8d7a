//! A long merge of file layers that does not hold the segment's lock, so that flushes continue.
//!
//! It writes and syncs its output without changing the segment. A later [`crate::Rewrite`] puts the
//! output in the place of the input, if the segment still has that input.
//!
//! Invariant: the merge consults no layer above its input, and an older retention snapshot retains
//! every position that a newer one does. The result is therefore exact once its collected ranges are
//! added to the set that the segment has by then. A forced recovery can undo deletions, so the result is
//! discarded if that set was written after a recovery that follows the merge's snapshot.

use std::{ops::Range, sync::Arc};

use pagefork_types::Result;

use crate::{
    Job, Progress, RetentionRules, Segment, Store,
    block_reader::{BlockReader, ReadPurpose},
    data_file::FileWriter,
    file_layer::FileLayer,
    location::Location,
    lookup::Layer,
    merge::Merge,
    segment::LayerStack,
    stored_set::CollectedRanges,
};

/// A forced recovery raises the retention version to the time in microseconds.
const MIN_RECOVERY_VERSION_STEP: u64 = 1_000_000;

/// Raises [`Segment::get_merge_floor`] above these layers while it exists.
struct ReservedLayers {
    segment: Arc<Segment>,
    /// Oldest first, and not empty.
    locations: Vec<Location>,
}

impl ReservedLayers {
    fn get_last_location(&self) -> Location {
        self.locations[self.locations.len() - 1]
    }

    fn find_range(&self, stack: &LayerStack) -> Option<Range<usize>> {
        let locations = || self.locations.iter().copied().map(Some);
        let is_input = |layers: &[Layer]| layers.iter().map(Layer::get_location).eq(locations());
        let start = stack.layers.windows(self.locations.len()).position(is_input)?;
        Some(start..start + self.locations.len())
    }
}

impl Drop for ReservedLayers {
    fn drop(&mut self) {
        let mut locations = self.segment.reserved_locations.lock();
        let index = locations.iter().position(|&location| location == self.get_last_location());
        locations.swap_remove(index.expect("the location was added by DetachedMerge::new"));
    }
}

/// The durable output of a [`DetachedMerge`], for [`crate::RewriteRequest::merged_layers`].
pub struct MergedLayers {
    input: ReservedLayers,
    /// `None` if everything was garbage.
    output: Option<FileLayer>,
    pub(crate) collected_ranges: Option<CollectedRanges>,
    /// Clear it if no forced recovery can have followed the merge's snapshot. A busy tenant's retention version
    /// can otherwise pass for one.
    pub may_span_recovery: bool,
}

impl MergedLayers {
    /// Returns `None` if `stack` no longer has the input, or was collected after a later forced recovery.
    pub(crate) fn replace_input(&self, stack: &LayerStack) -> Option<LayerStack> {
        if let (Some(set), Some(ranges)) = (&stack.collected_set, &self.collected_ranges)
            && self.may_span_recovery
            && set.version.saturating_sub(ranges.rules.get_version()) >= MIN_RECOVERY_VERSION_STEP
        {
            return None;
        }
        let (range, mut stack) = (self.input.find_range(stack)?, stack.clone());
        stack.layers.splice(range, self.output.clone().map(Layer::File));
        Some(stack)
    }
}

pub struct DetachedMerge {
    store: Arc<Store>,
    stack: Arc<LayerStack>,
    range: Range<usize>,
    rules: Option<Arc<RetentionRules>>,
    is_collecting: bool,
    /// As in [`crate::RewriteRequest`]. It is 0 unless it is set before the first step.
    pub image_budget_bytes: u64,
    /// `None` before the first step.
    writer: Option<(FileWriter, Merge)>,
    result: MergedLayers,
    is_complete: bool,
}

impl DetachedMerge {
    /// Covers the layers from `merge_from` up to the first in-memory layer. Returns `None` if there
    /// are none. `rules` and `is_collecting` are as in [`crate::RewriteRequest`].
    pub fn new(
        store: Arc<Store>,
        segment: Arc<Segment>,
        merge_from: usize,
        rules: Option<Arc<RetentionRules>>,
        is_collecting: bool,
    ) -> Option<Self> {
        Self::from_range(store, segment, merge_from..usize::MAX, rules, is_collecting)
    }

    /// Like [`Self::new`], but covers only the layers with an index in `indexes`.
    pub fn from_range(
        store: Arc<Store>,
        segment: Arc<Segment>,
        indexes: Range<usize>,
        rules: Option<Arc<RetentionRules>>,
        is_collecting: bool,
    ) -> Option<Self> {
        let stack = segment.state.read().stack.clone();
        let locations: Vec<_> = stack
            .layers
            .iter()
            .map_while(Layer::get_location)
            .take(indexes.end)
            .skip(indexes.start)
            .collect();
        segment.reserved_locations.lock().push(*locations.last()?);
        Some(Self {
            range: indexes.start..indexes.start + locations.len(),
            is_collecting: is_collecting && stack.is_collectable(rules.as_deref()),
            store,
            stack,
            rules,
            image_budget_bytes: 0,
            writer: None,
            result: MergedLayers {
                input: ReservedLayers { segment, locations },
                output: None,
                collected_ranges: None,
                may_span_recovery: true,
            },
            is_complete: false,
        })
    }

    pub fn get_output_bytes(&self) -> u64 {
        self.writer.as_ref().map_or(0, |(file, _)| file.get_length())
    }

    /// Returns `None` if the job ended early, because the segment or its input was replaced.
    pub fn into_result(self) -> Option<MergedLayers> {
        self.is_complete.then_some(self.result)
    }
}

impl Job for DetachedMerge {
    fn run_step(&mut self) -> Result<Progress> {
        let input = &self.result.input;
        let (segment, files) = (&input.segment, &input.segment.files);
        let current_segment = self.store.get_segment(segment.key);
        if current_segment
            .and_then(|segment| input.find_range(&segment.state.read().stack))
            .is_none()
        {
            return Ok(Progress { cost_bytes: 0, is_finished: true });
        }
        let (file, merge) = match &mut self.writer {
            Some(writer) => writer,
            None => {
                let purpose = ReadPurpose::Lookup(segment.key.tenant_id);
                segment.load_lineage(&self.stack, &mut BlockReader::new(files, purpose))?;
                let mut file = FileWriter::new(files.clone());
                let merge = Merge::new(
                    segment.clone(),
                    self.stack.clone(),
                    self.range.clone(),
                    self.rules.clone(),
                    self.is_collecting,
                    self.image_budget_bytes,
                    &mut file,
                )?;
                self.writer.insert((file, merge))
            }
        };
        let start_cost = merge.get_cost_bytes() + file.get_length();
        while merge.merge_next_page(file)? {
            file.check_status()?;
            let cost_bytes = merge.get_cost_bytes() + file.get_length() - start_cost;
            if cost_bytes >= files.options.step_bytes as u64 {
                return Ok(Progress { cost_bytes, is_finished: false });
            }
        }
        self.result.output = merge.finish_layer(file);
        let ranges = Vec::from_iter(std::mem::take(&mut merge.collected_ranges));
        let rules = self.rules.clone().filter(|_| !ranges.is_empty());
        self.result.collected_ranges = rules.map(|rules| CollectedRanges { ranges, rules });
        let cost_bytes = merge.get_cost_bytes() + file.get_length() - start_cost;
        file.sync_file()?;
        self.is_complete = true;
        Ok(Progress { cost_bytes, is_finished: true })
    }
}
