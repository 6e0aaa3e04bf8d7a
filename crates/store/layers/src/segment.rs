//! One segment's state, and ingest.

use std::{
    collections::BTreeMap,
    ops::Deref,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
};

use pagefork_protocol::{
    retention::TimelineLink,
    storage::{MIN_RECOVERED_LSN, SegmentChange, SegmentRecord},
};
use pagefork_types::{Lsn, PageBatch, Result, SegmentKey, StageId, TenantId, TenantLayout, ensure};
use parking_lot::{Mutex, RwLock};

use crate::{
    RetentionRules, Scrub,
    data_file::DataFiles,
    file_layer::{FileLayer, StageCommit},
    lineage::Lineage,
    location::Location,
    lookup::Layer,
    memory::{MemoryAccount, MemoryCharge},
    memory_layer::MemoryLayer,
    stored_set::StoredSet,
};

/// The immutable part of a segment, which a read uses without a lock.
#[derive(Clone, Default)]
pub(crate) struct LayerStack {
    /// Oldest first.
    pub layers: Vec<Layer>,
    /// Present once a collection has dropped anything.
    pub collected_set: Option<StoredSet>,
}

impl LayerStack {
    fn get_collected_set_bytes(&self) -> u64 {
        self.collected_set.as_ref().map_or(0, |set| set.object.location.length)
    }

    /// A snapshot that is older than the collected set may come from a log that has lost entries.
    pub fn is_collectable(&self, rules: Option<&RetentionRules>) -> bool {
        let stored_version = self.collected_set.as_ref().map_or(0, |set| set.version);
        rules.is_some_and(|rules| rules.get_version() >= stored_version)
    }
}

pub(crate) struct StagedChunk {
    pub pages: PageBatch,
    charge: MemoryCharge,
}

/// The invisible pages of a large transaction.
#[derive(Clone, Default)]
pub(crate) struct Stage {
    pub layers: Vec<FileLayer>,
    /// In arrival order, all after those in `layers`.
    pub chunks: Vec<Arc<StagedChunk>>,
}

pub(crate) struct SegmentState {
    pub applied_lsn: Lsn,
    /// Of the record at `applied_lsn`, if it is known.
    pub applied_checksum: Option<u32>,
    pub durable_lsn: Lsn,
    /// Receives commits, and lies above `stack`.
    pub active_layer: MemoryLayer,
    pub stack: Arc<LayerStack>,
    pub stages: BTreeMap<StageId, Stage>,
    /// The unflushed bytes of all of the tenant's segments.
    tenant_memory: MemoryAccount,
}

impl SegmentState {
    pub fn new(files: &DataFiles, tenant_id: TenantId) -> Self {
        let tenant_memory = files.unflushed_memory.open_account(tenant_id);
        Self {
            applied_lsn: Lsn::ZERO,
            applied_checksum: None,
            durable_lsn: Lsn::ZERO,
            active_layer: MemoryLayer::new(&tenant_memory),
            stack: Arc::default(),
            stages: BTreeMap::new(),
            tenant_memory,
        }
    }

    pub fn freeze_active_layer(&mut self) {
        if !self.active_layer.is_empty() {
            let empty_layer = MemoryLayer::new(&self.tenant_memory);
            let layer = std::mem::replace(&mut self.active_layer, empty_layer);
            Arc::make_mut(&mut self.stack).layers.push(Layer::Memory(Arc::new(layer)));
        }
    }

    fn list_file_layers(&self) -> impl Iterator<Item = &FileLayer> {
        let staged_layers = self.stages.values().flat_map(|stage| &stage.layers);
        self.stack.layers.iter().filter_map(Layer::as_file).chain(staged_layers)
    }

    /// Makes a stage visible. Its file layers join the stack as they are, so nothing is rewritten.
    fn commit_stage(&mut self, stage: Stage, commit: StageCommit) {
        for chunk in stage.chunks {
            self.active_layer.add_pages(commit.timeline.id, commit.lsn, &chunk.pages);
        }
        for mut layer in stage.layers {
            self.freeze_active_layer();
            (layer.summary.min_lsn, layer.summary.stage_commit) = (commit.lsn, Some(commit));
            Arc::make_mut(&mut self.stack).layers.push(Layer::File(layer));
        }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct SegmentSummary {
    pub applied_lsn: Lsn,
    pub applied_checksum: Option<u32>,
    pub durable_lsn: Lsn,
    pub memory_bytes: u64,
    /// The part of `memory_bytes` in staged chunks.
    pub staged_memory_bytes: u64,
    /// The sum of `memory_bytes` over the tenant's segments, and what running jobs still hold.
    pub tenant_memory_bytes: u64,
    pub file_bytes: u64,
    /// Staged pages in memory are not counted.
    pub version_count: u64,
    pub discard_count: u64,
    /// The most commits that one timeline has in the active in-memory layer.
    pub max_commit_count: u32,
}

impl SegmentSummary {
    pub fn get_physical_bytes(&self) -> u64 {
        self.memory_bytes + self.file_bytes
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IngestOutcome {
    Applied,
    Duplicate,
    /// The record's predecessor has not been applied.
    Gap,
    /// The record and the segment belong to different histories, or the segment is fenced.
    Diverged,
    /// The record is next, but is an `UploadedChunk` that the caller has not replaced with its pages.
    MissingChunk,
}

pub struct Segment {
    pub key: SegmentKey,
    pub layout: TenantLayout,
    pub(crate) files: Arc<DataFiles>,
    pub(crate) state: RwLock<SegmentState>,
    pub(crate) lineage: RwLock<Lineage>,
    /// The newest input layer of each detached merge.
    pub(crate) reserved_locations: Mutex<Vec<Location>>,
    /// See [`Self::count_disjoint_layers`].
    pub(crate) last_disjoint_location: Mutex<Option<Location>>,
    /// The pages of recent small reads that preferred this replica.
    pub(crate) read_page_count: AtomicUsize,
    is_locked: AtomicBool,
    is_being_removed: AtomicBool,
    is_fenced: AtomicBool,
}

/// The exclusive right to replace a segment's layers. It does not exclude reads or ingest.
pub struct SegmentGuard {
    segment: Arc<Segment>,
    is_permanent: bool,
}

impl SegmentGuard {
    /// Withholds the segment's durable LSN from [`crate::Store::get_status`] while it is locked.
    pub fn begin_removal(&self) {
        self.segment.is_being_removed.store(true, Ordering::SeqCst);
    }

    pub(crate) fn lock_permanently(mut self) {
        self.is_permanent = true;
    }
}

impl Deref for SegmentGuard {
    type Target = Arc<Segment>;

    fn deref(&self) -> &Arc<Segment> {
        &self.segment
    }
}

impl Drop for SegmentGuard {
    fn drop(&mut self) {
        self.segment.is_being_removed.store(self.is_permanent, Ordering::SeqCst);
        self.segment.is_locked.store(self.is_permanent, Ordering::Release);
    }
}

impl Segment {
    pub(crate) fn new(
        files: Arc<DataFiles>,
        key: SegmentKey,
        layout: TenantLayout,
        state: SegmentState,
    ) -> Self {
        let lineage = Lineage::new(&files.metadata_memory);
        let (state, lineage) = (RwLock::new(state), RwLock::new(lineage));
        let (reserved_locations, last_disjoint_location, read_page_count) = Default::default();
        let (is_locked, is_being_removed, is_fenced) = Default::default();
        Self {
            key,
            layout,
            files,
            state,
            lineage,
            reserved_locations,
            last_disjoint_location,
            read_page_count,
            is_locked,
            is_being_removed,
            is_fenced,
        }
    }

    pub(crate) fn is_being_removed(&self) -> bool {
        self.is_being_removed.load(Ordering::SeqCst)
    }

    /// Marks the segment as diverged from the log. Returns whether it was not marked before.
    pub fn set_fence(&self) -> bool {
        !self.is_fenced.swap(true, Ordering::SeqCst)
    }

    pub fn is_fenced(&self) -> bool {
        self.is_fenced.load(Ordering::SeqCst)
    }

    /// Fails with `Corrupt` if the segment is fenced.
    pub fn check_fence(&self) -> Result<()> {
        ensure!(
            !self.is_fenced(),
            Corrupt,
            "this replica of segment {} has diverged from the log at or before lsn={}",
            self.key,
            self.get_applied_lsn()
        );
        Ok(())
    }

    pub fn try_lock(self: &Arc<Self>) -> Option<SegmentGuard> {
        (!self.is_locked.swap(true, Ordering::Acquire))
            .then(|| SegmentGuard { segment: self.clone(), is_permanent: false })
    }

    pub fn is_locked(&self) -> bool {
        self.is_locked.load(Ordering::Relaxed)
    }

    pub fn get_applied_lsn(&self) -> Lsn {
        self.state.read().applied_lsn
    }

    pub fn get_summary(&self) -> SegmentSummary {
        let state = self.state.read();
        let mut summary = SegmentSummary {
            applied_lsn: state.applied_lsn,
            applied_checksum: state.applied_checksum,
            durable_lsn: state.durable_lsn,
            tenant_memory_bytes: state.tenant_memory.get_bytes(),
            max_commit_count: state.active_layer.max_commit_count,
            file_bytes: state.stack.get_collected_set_bytes(),
            ..SegmentSummary::default()
        };
        let frozen_layers = state.stack.layers.iter().filter_map(Layer::as_memory);
        for layer in frozen_layers.chain([&state.active_layer]) {
            summary.memory_bytes += layer.get_size_bytes();
            summary.version_count += layer.versions.len() as u64;
            summary.discard_count += layer.discards.len() as u64;
        }
        for layer in state.list_file_layers() {
            summary.file_bytes += layer.object.location.length;
            summary.version_count += layer.summary.version_count;
            summary.discard_count += layer.summary.discard_count;
        }
        let chunks = state.stages.values().flat_map(|stage| &stage.chunks);
        summary.staged_memory_bytes = chunks.map(|chunk| chunk.charge.get_bytes()).sum();
        summary.memory_bytes += summary.staged_memory_bytes;
        summary
    }

    /// Returns the size of each layer that a rewrite would find now, oldest first.
    pub fn list_layer_sizes(&self) -> Vec<u64> {
        let state = self.state.read();
        let active_size =
            (!state.active_layer.is_empty()).then(|| state.active_layer.get_size_bytes());
        state.stack.layers.iter().map(Layer::get_size_bytes).chain(active_size).collect()
    }

    /// Returns whether any rewrite that collects under `rules` would store a much smaller collected set.
    pub fn has_outdated_collected_set(&self, rules: &RetentionRules) -> bool {
        self.state.read().stack.collected_set.as_ref().is_some_and(|set| set.is_outdated(rules))
    }

    /// Returns the stored size of the collected set, which a rewrite that drops a version writes again.
    pub fn get_collected_set_bytes(&self) -> u64 {
        self.state.read().stack.get_collected_set_bytes()
    }

    /// Returns the pages of the small reads that preferred this replica. Each flush forgets a part of them.
    pub fn count_recent_page_reads(&self) -> u64 {
        self.read_page_count.load(Ordering::Relaxed) as u64
    }

    /// Returns the number of layers below the first in-memory layer.
    pub fn count_leading_file_layers(&self) -> usize {
        self.state.read().stack.layers.iter().map_while(Layer::as_file).count()
    }

    /// Returns the index of the first layer above those of every [`crate::DetachedMerge`]. Rewriting
    /// a layer below it wastes that merge.
    pub fn get_merge_floor(&self) -> usize {
        let (state, locations) = (self.state.read(), self.reserved_locations.lock());
        let is_reserved =
            |layer: &Layer| layer.get_location().is_some_and(|last| locations.contains(&last));
        state.stack.layers.iter().rposition(is_reserved).map_or(0, |index| index + 1)
    }

    /// Returns whether a [`crate::DetachedMerge`] exists whose input has been replaced.
    pub fn has_stale_merge(&self) -> bool {
        let (state, locations) = (self.state.read(), self.reserved_locations.lock());
        let is_current =
            |&last| state.stack.layers.iter().any(|layer| layer.get_location() == Some(last));
        !locations.iter().all(is_current)
    }

    pub fn create_scrub(&self) -> Scrub {
        let state = self.state.read();
        let layers = state.list_file_layers().cloned().collect();
        Scrub::new(self.files.clone(), layers, state.stack.collected_set.clone())
    }

    pub fn add_links(&self, links: &[TimelineLink]) -> Result<()> {
        let mut lineage = self.lineage.write();
        links.iter().try_for_each(|&link| lineage.add_link(link))
    }

    /// Applies `record` in memory. Fails, and changes nothing, if it is malformed.
    pub fn ingest_record(&self, record: &SegmentRecord) -> Result<IngestOutcome> {
        ensure!(
            record.layout == self.layout,
            InvalidArgument,
            "segment {} has {:?}, but the record has {:?}",
            self.key,
            self.layout,
            record.layout
        );
        match &record.change {
            SegmentChange::Commit { timeline, pages, .. } => {
                pages.validate(self.layout.page_size)?;
                self.add_links(&[*timeline])?;
            }
            SegmentChange::StageChunk { stage_id, pages } => {
                pages.validate(self.layout.page_size)?;
                let has_only_images = pages.iter().all(|write| write.is_image());
                ensure!(has_only_images, InvalidArgument, "stage_id={stage_id} contains a delta");
            }
            _ => {}
        }

        let checksum = record.compute_checksum();
        let (mut state, lsn) = (self.state.write(), record.lsn);
        let is_diverged = if lsn == state.applied_lsn {
            state.applied_checksum.is_some_and(|applied_checksum| applied_checksum != checksum)
        } else {
            // After a forced recovery of the log, the replica can be past the predecessor. The records
            // in between are on timelines that no branch reads any more.
            record.previous_lsn < state.applied_lsn
                && (state.applied_lsn..MIN_RECOVERED_LSN).contains(&lsn)
        };
        if is_diverged || self.is_fenced() {
            return Ok(IngestOutcome::Diverged);
        }
        if lsn <= state.applied_lsn {
            return Ok(IngestOutcome::Duplicate);
        }
        if record.previous_lsn > state.applied_lsn {
            return Ok(IngestOutcome::Gap);
        }
        match &record.change {
            SegmentChange::Commit { timeline, discards, stage_id, pages } => {
                state.active_layer.add_discards(timeline.id, lsn, discards);
                state.active_layer.add_pages(timeline.id, lsn, pages);
                if let Some(stage) = stage_id.and_then(|stage_id| state.stages.remove(&stage_id)) {
                    state.commit_stage(stage, StageCommit { timeline: *timeline, lsn });
                }
            }
            SegmentChange::StageChunk { stage_id, pages } => {
                let charge = state.tenant_memory.create_charge(pages.as_bytes().len());
                let chunk = Arc::new(StagedChunk { pages: pages.clone(), charge });
                state.stages.entry(*stage_id).or_default().chunks.push(chunk);
            }
            SegmentChange::AbortStage { stage_id } => drop(state.stages.remove(stage_id)),
            SegmentChange::UploadedChunk(_) => return Ok(IngestOutcome::MissingChunk),
            SegmentChange::AbortedChunk(_) => {}
        }
        (state.applied_lsn, state.applied_checksum) = (lsn, Some(checksum));
        Ok(IngestOutcome::Applied)
    }
}
