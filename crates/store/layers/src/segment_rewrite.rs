//! One segment's part of a rewrite.
//!
//! A rewrite captures the segment at its applied LSN and makes all of that durable, so the manifest
//! always describes the segment at one LSN. Ingest continues above the captured layers.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque, btree_map},
    ops::Range,
    sync::Arc,
};

use pagefork_types::{Lsn, PageNumber, Result, StageId};

use crate::{
    FileId, MergedLayers, RetentionRules, Segment, SegmentGuard, SegmentManifest,
    block_reader::{BlockReader, ReadPurpose},
    data_file::{FileWriter, Object},
    file_layer::FileLayer,
    layer_writer::LayerWriter,
    lookup::Layer,
    merge::Merge,
    position::PositionRange,
    segment::{LayerStack, Stage},
    stored_set::{CollectedRanges, StoredSet},
    version::{Version, VersionKey},
};

pub struct RewriteRequest {
    pub segment: SegmentGuard,
    /// Replaces its input before `merge_from` applies.
    pub merged_layers: Option<MergedLayers>,
    /// Merges the layers from this index up into one. In-memory layers below it are only flushed.
    pub merge_from: Option<usize>,
    /// A source of ancestry, and if `is_collecting`, of what to keep.
    pub rules: Option<Arc<RetentionRules>>,
    pub is_collecting: bool,
    /// The output may grow by about this much, for images that shorten delta chains.
    pub image_budget_bytes: u64,
}

enum Task {
    Keep(FileLayer),
    Merge(Range<usize>),
    FlushStage(StageId),
    WriteCollectedSet,
    /// Copies an object out of a file that is mostly dead.
    Relocate(Object),
}

/// Writes the chunks that a stage has in memory as one layer.
struct StageFlush {
    images: btree_map::IntoIter<PageNumber, Version>,
    writer: LayerWriter,
}

impl StageFlush {
    fn new(segment: &Segment, stage: &Stage, file: &mut FileWriter) -> Self {
        let batches = stage.chunks.iter().map(|chunk| &chunk.pages);
        let writes = batches.flat_map(|batch| batch.iter().map(move |write| (batch, write)));
        let images: BTreeMap<_, _> = writes
            .map(|(batch, write)| (write.page_number, Version::from_write(Lsn::ZERO, batch, write)))
            .collect();
        let writer = LayerWriter::new(file, &segment.files.options, segment.layout.page_size);
        Self { images: images.into_iter(), writer }
    }

    /// Returns `false` if no page is left.
    fn write_next_page(&mut self, file: &mut FileWriter) -> bool {
        let Some((page_number, image)) = self.images.next() else { return false };
        self.writer.begin_run(VersionKey::create_page_start(page_number), &image, 1);
        self.writer.finish_page(file);
        true
    }
}

pub(crate) struct SegmentRewrite {
    pub request: RewriteRequest,
    lsn: Lsn,
    applied_checksum: Option<u32>,
    /// With the request's `merged_layers` in place.
    stack: Arc<LayerStack>,
    /// The length of the segment's own stack at `lsn`.
    captured_layer_count: usize,
    stages: BTreeMap<StageId, Stage>,
    tasks: VecDeque<Task>,
    /// The state of the first task, if it is a merge that has begun.
    merge: Option<Box<Merge>>,
    /// The state of the first task, if it is a stage's flush that has begun.
    stage_flush: Option<Box<StageFlush>>,
    /// The progress of the first task, if it is a relocation.
    copied_bytes: u64,
    /// The positions that the request's `merged_layers` made unreadable.
    detached_ranges: Option<CollectedRanges>,
    /// The positions that the finished merges of this rewrite made unreadable.
    collected_ranges: Vec<PositionRange>,
    new_layers: Vec<FileLayer>,
    new_stage_layers: BTreeMap<StageId, FileLayer>,
    new_collected_set: Option<StoredSet>,
    /// Each relocated object's old file and offset, and its copy.
    copies: BTreeMap<(FileId, u64), Object>,
}

impl SegmentRewrite {
    pub fn new(mut request: RewriteRequest, sparse_files: &BTreeSet<FileId>) -> Result<Self> {
        let segment = &request.segment;
        let mut state = segment.state.write();
        state.freeze_active_layer();
        let (lsn, stack, stages) = (state.applied_lsn, state.stack.clone(), state.stages.clone());
        let applied_checksum = state.applied_checksum;
        drop(state);

        let captured_layer_count = stack.layers.len();
        let merged_stack =
            request.merged_layers.as_ref().and_then(|merged| merged.replace_input(&stack));
        let merged_layers = request.merged_layers.as_mut().filter(|_| merged_stack.is_some());
        let detached_ranges = merged_layers.and_then(|merged| merged.collected_ranges.take());
        let stack = merged_stack.map_or(stack, Arc::new);

        let purpose = ReadPurpose::Lookup(segment.key.tenant_id);
        segment.load_lineage(&stack, &mut BlockReader::new(&segment.files, purpose))?;
        request.is_collecting &= stack.is_collectable(request.rules.as_deref());

        let mut tasks = VecDeque::new();
        let merge_from = request.merge_from.unwrap_or(usize::MAX);
        for (index, layer) in stack.layers.iter().enumerate() {
            match (layer, tasks.back_mut()) {
                (Layer::File(layer), _) if index < merge_from => {
                    tasks.push_back(Task::Keep(layer.clone()));
                }
                (_, Some(Task::Merge(input))) => input.end = index + 1,
                _ => tasks.push_back(Task::Merge(index..index + 1)),
            }
        }
        let kept_layers = tasks.iter().filter_map(|task| match task {
            Task::Keep(layer) => Some(layer),
            _ => None,
        });
        let relocations: Vec<_> = (kept_layers
            .chain(stages.values().flat_map(|stage| &stage.layers)))
        .map(|layer| &layer.object)
        .chain(stack.collected_set.as_ref().map(|set| &set.object))
        .filter(|object| sparse_files.contains(&object.location.file_id))
        .map(|object| Task::Relocate(object.clone()))
        .collect();
        tasks.extend(relocations);
        tasks.extend(stages.keys().map(|&stage_id| Task::FlushStage(stage_id)));
        tasks.push_back(Task::WriteCollectedSet);
        Ok(Self {
            request,
            lsn,
            applied_checksum,
            stack,
            captured_layer_count,
            stages,
            tasks,
            merge: None,
            stage_flush: None,
            copied_bytes: 0,
            detached_ranges,
            collected_ranges: Vec::new(),
            new_layers: Vec::new(),
            new_stage_layers: BTreeMap::new(),
            new_collected_set: None,
            copies: BTreeMap::new(),
        })
    }

    pub fn is_finished(&self) -> bool {
        self.tasks.is_empty()
    }

    /// Does a small part of the first task. Returns its cost, apart from the output.
    pub fn advance_task(&mut self, file: &mut FileWriter) -> Result<u64> {
        let RewriteRequest { segment, rules, is_collecting, image_budget_bytes, .. } =
            &self.request;
        let mut cost_bytes = 0;
        match &self.tasks[0] {
            Task::Keep(layer) => self.new_layers.push(layer.clone()),
            Task::Merge(input) => {
                let merge = match &mut self.merge {
                    Some(merge) => merge,
                    None => self.merge.insert(Box::new(Merge::new(
                        Arc::clone(segment),
                        self.stack.clone(),
                        input.clone(),
                        rules.clone(),
                        *is_collecting,
                        *image_budget_bytes,
                        file,
                    )?)),
                };
                let start_cost = merge.get_cost_bytes();
                if merge.merge_next_page(file)? {
                    return Ok(merge.get_cost_bytes() - start_cost);
                }
                self.new_layers.extend(merge.finish_layer(file));
                self.collected_ranges.extend(merge.collected_ranges.drain());
                self.merge = None;
            }
            &Task::FlushStage(stage_id) => {
                let begin_flush =
                    || Box::new(StageFlush::new(segment, &self.stages[&stage_id], file));
                let flush = self.stage_flush.get_or_insert_with(begin_flush);
                if flush.write_next_page(file) {
                    return Ok(0);
                }
                let layer = flush.writer.finish_layer(file, Vec::new(), &[]);
                self.new_stage_layers.extend(layer.map(|layer| (stage_id, layer)));
                self.stage_flush = None;
            }
            Task::WriteCollectedSet => {
                let (previous, ranges) =
                    (self.stack.collected_set.as_ref(), std::mem::take(&mut self.collected_ranges));
                let rules = rules.clone().filter(|rules| {
                    !ranges.is_empty()
                        || (*is_collecting && previous.is_some_and(|set| set.is_outdated(rules)))
                });
                let mut additions = Vec::from_iter(self.detached_ranges.take());
                additions.extend(rules.map(|rules| CollectedRanges { ranges, rules }));
                if !additions.is_empty() {
                    let set = StoredSet::write_set(&segment.files, file, previous, &additions)?;
                    self.new_collected_set = Some(set);
                }
            }
            Task::Relocate(object) => {
                if self.copied_bytes == 0 {
                    file.begin_object();
                }
                let append = |bytes: &[u8]| file.append_bytes(bytes);
                segment.files.read_object_part(object, self.copied_bytes, append)?;
                cost_bytes = file.get_object_length() - self.copied_bytes;
                self.copied_bytes += cost_bytes;
                let location = object.location;
                if self.copied_bytes < location.length {
                    return Ok(cost_bytes);
                }
                let copy = file.finish_object(location.root);
                self.copies.insert((location.file_id, location.offset), copy);
                self.copied_bytes = 0;
            }
        }
        self.tasks.pop_front();
        Ok(cost_bytes)
    }

    /// Returns the copy of `object` if it was relocated, else `object`.
    fn get_current_object<'a>(&'a self, object: &'a Object) -> &'a Object {
        self.copies.get(&(object.location.file_id, object.location.offset)).unwrap_or(object)
    }

    fn get_collected_set(&self) -> Option<&StoredSet> {
        self.new_collected_set.as_ref().or(self.stack.collected_set.as_ref())
    }

    pub fn create_manifest(&self) -> SegmentManifest {
        let staged_layers = self.stages.iter().flat_map(|(stage_id, stage)| {
            let layers = stage.layers.iter().chain(self.new_stage_layers.get(stage_id));
            layers.map(|layer| (layer, Some(*stage_id)))
        });
        let layers = self.new_layers.iter().map(|layer| (layer, None)).chain(staged_layers);
        let locate = |object| self.get_current_object(object).location;
        SegmentManifest {
            key: self.request.segment.key,
            layout: self.request.segment.layout,
            lsn: self.lsn,
            applied_checksum: self.applied_checksum,
            layers: layers.map(|(layer, id)| (locate(&layer.object), layer.summary, id)).collect(),
            retained_set: self.get_collected_set().map(|set| (locate(&set.object), set.version)),
        }
    }

    /// Makes the result visible to reads. The manifest must be durable.
    ///
    /// A stage that was committed meanwhile has taken its chunks from memory, so its new layer serves
    /// only the manifest.
    pub fn install_result(&self) {
        let segment = &self.request.segment;
        let mut state = segment.state.write();
        let later_layers = state.stack.layers[self.captured_layer_count..].iter().cloned();
        let mut stack = LayerStack {
            layers: self.new_layers.iter().cloned().map(Layer::File).chain(later_layers).collect(),
            collected_set: self.get_collected_set().cloned(),
        };
        for (stage_id, layer) in &self.new_stage_layers {
            if let Some(stage) = state.stages.get_mut(stage_id) {
                stage.chunks.drain(..self.stages[stage_id].chunks.len());
                stage.layers.push(layer.clone());
            }
        }
        let file_layers = stack.layers.iter_mut().filter_map(|layer| match layer {
            Layer::File(layer) => Some(layer),
            Layer::Memory(_) => None,
        });
        let staged_layers = state.stages.values_mut().flat_map(|stage| &mut stage.layers);
        let objects = file_layers.chain(staged_layers).map(|layer| &mut layer.object);
        for object in objects.chain(stack.collected_set.as_mut().map(|set| &mut set.object)) {
            *object = self.get_current_object(object).clone();
        }
        let stack = Arc::new(stack);
        let old_stack = std::mem::replace(&mut state.stack, stack.clone());
        state.durable_lsn = self.lsn;
        drop(state);
        for layer in old_stack.layers.iter().filter_map(Layer::as_file) {
            let location = Some(layer.object.location);
            if stack.layers.iter().all(|new_layer| new_layer.get_location() != location) {
                layer.evict_index(&segment.files);
            }
        }
        if let Some(rules) = &self.request.rules {
            segment.lineage.write().remove_links(rules, segment.files.options.max_leaf_links);
        }
    }
}
