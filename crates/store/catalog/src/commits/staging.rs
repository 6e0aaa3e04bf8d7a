//! Transactions too large for one record. Their chunks go to storage nodes at once, and the catalog
//! keeps only the page ranges and segments that the commit or abort record must reach.

use imbl::{OrdMap, OrdSet};
use pagefork_protocol::{
    chunk::{ChunkReference, validate_chunk},
    record::{Record, RecordOutcome, STAGE_TIMEOUT},
    stage::create_missing_stage_error,
    storage::SegmentChange,
    tenant::Principal,
};
use pagefork_types::{
    Lsn, PageBatch, PageRange, Result, SegmentIndex, SegmentKey, StageId, TimelineId, Timestamp,
    error,
};

use crate::{
    Tenant,
    commits::stage::Stage,
    quotas::storage_account::ReleasedCharge,
    tenant::{ApplyContext, Deadline},
};

impl Tenant {
    /// Returns whether `record` belongs to a transaction that may exceed the storage quota.
    pub fn may_use_storage_reserve(&self, record: &Record) -> bool {
        match record {
            _ if record.is_commit() => {
                record.list_commits().all(|commit| commit.may_use_storage_reserve)
            }
            _ => self.find_chunk_stage(record).is_some_and(|stage| stage.may_use_storage_reserve),
        }
    }

    /// Returns the stage to which `record` adds a chunk.
    pub(crate) fn find_chunk_stage(&self, record: &Record) -> Option<&Stage> {
        self.stages.get(&record.get_chunk_stage_id()?)
    }

    pub(crate) fn begin_stage(
        &mut self,
        principal: Principal,
        timeline_id: TimelineId,
        may_use_storage_reserve: bool,
        now: Timestamp,
    ) -> Result<RecordOutcome> {
        self.find_writable_timeline(principal, timeline_id)?;
        let stage_id = StageId(self.allocate_lsn().0);
        let stage = Stage {
            timeline_id,
            segment_indexes: OrdSet::new(),
            chunk_ranges: OrdMap::new(),
            expires_at: now,
            written_bytes: 0,
            may_use_storage_reserve,
        };
        self.insert_stage(stage_id, stage, now);
        Ok(RecordOutcome::StageBegun(stage_id))
    }

    pub(crate) fn add_stage_chunk(
        &mut self,
        principal: Principal,
        stage_id: StageId,
        pages: PageBatch,
        context: &mut ApplyContext,
    ) -> Result<RecordOutcome> {
        self.check_chunk_admission(principal, stage_id, context)?;
        let (first_page_number, last_page_number) = validate_chunk(&pages, self.layout)?;
        let changes = (pages.split_by_segment(self.layout))
            .map(|(index, pages)| (index, SegmentChange::StageChunk { stage_id, pages }));
        let range = first_page_number..last_page_number + 1;
        self.append_chunk(stage_id, range, pages.as_bytes().len() as u64, changes, context)
    }

    pub(crate) fn add_uploaded_chunk(
        &mut self,
        principal: Principal,
        reference: ChunkReference,
        context: &mut ApplyContext,
    ) -> Result<RecordOutcome> {
        self.check_chunk_admission(principal, reference.stage_id, context)?;
        let range = reference.first_page_number..reference.last_page_number.wrapping_add(1);
        let segment = (reference.find_segment(self.id, self.layout).filter(|_| !range.is_empty()))
            .ok_or_else(|| error!(InvalidArgument, "{reference:?} is not within one segment"))?;
        let changes = [(segment.index, SegmentChange::UploadedChunk(reference))];
        self.append_chunk(reference.stage_id, range, reference.size_bytes.into(), changes, context)
    }

    fn check_chunk_admission(
        &self,
        principal: Principal,
        stage_id: StageId,
        context: &ApplyContext,
    ) -> Result<()> {
        self.find_writable_timeline(principal, self.find_stage(stage_id)?.timeline_id)?;
        context.settings.check_placement_is_possible()
    }

    fn append_chunk(
        &mut self,
        stage_id: StageId,
        range: PageRange,
        size_bytes: u64,
        changes: impl IntoIterator<Item = (SegmentIndex, SegmentChange)>,
        context: &mut ApplyContext,
    ) -> Result<RecordOutcome> {
        let stage = self.find_stage(stage_id)?;
        stage.check_no_overlap(range.clone())?;
        let may_use_reserve = stage.may_use_storage_reserve;
        self.charge_bytes(size_bytes, size_bytes, may_use_reserve, context.rules_version)?;

        self.allocate_lsn();
        let mut stage = self.remove_stage(stage_id).expect("the stage was found");
        stage.written_bytes += size_bytes;
        stage.chunk_ranges.insert(range.start, range.end);
        for (index, change) in changes {
            stage.segment_indexes.insert(index);
            self.append_segment_record(index, change, context);
        }
        self.insert_stage(stage_id, stage, context.now);
        Ok(RecordOutcome::Done)
    }

    /// Returns each segment whose backlog has an uploaded chunk of the stage, with the LSN of the last one.
    /// Fewer than two replicas may hold such a chunk durably, and the log does not hold it at all.
    pub fn list_unsynced_chunks(&self, stage_id: StageId) -> Result<Vec<(SegmentKey, Lsn)>> {
        let find_last_chunk = |index| {
            let (record, _) =
                self.segments.by_index[index].list_uploaded_chunks(stage_id).last()?;
            Some((record.segment, record.lsn))
        };
        Ok(self.find_stage(stage_id)?.segment_indexes.iter().filter_map(find_last_chunk).collect())
    }

    pub(crate) fn renew_stage(
        &mut self,
        principal: Principal,
        stage_id: StageId,
        now: Timestamp,
    ) -> Result<RecordOutcome> {
        self.find_writable_timeline(principal, self.find_stage(stage_id)?.timeline_id)?;
        let stage = self.remove_stage(stage_id).expect("the stage was found");
        self.insert_stage(stage_id, stage, now);
        Ok(RecordOutcome::Done)
    }

    pub(crate) fn abort_stage(&mut self, stage_id: StageId, context: &mut ApplyContext) {
        if let Some(stage) = self.remove_stage(stage_id) {
            self.allocate_lsn();
            // Storage nodes collect no staged page.
            let charge = ReleasedCharge {
                written_bytes: stage.written_bytes,
                initial_collected_bytes: self.storage.collected_bytes,
                has_expired_history: false,
            };
            self.release_storage(charge, context);
            for index in stage.segment_indexes {
                self.abort_uploaded_chunks(index, stage_id);
                self.append_segment_record(index, SegmentChange::AbortStage { stage_id }, context);
            }
        }
    }

    pub(crate) fn find_stage(&self, stage_id: StageId) -> Result<&Stage> {
        self.stages.get(&stage_id).ok_or_else(|| create_missing_stage_error(stage_id))
    }

    fn insert_stage(&mut self, stage_id: StageId, mut stage: Stage, now: Timestamp) {
        stage.expires_at = now + STAGE_TIMEOUT;
        self.deadlines.insert((stage.expires_at, Deadline::AbortStage(stage_id)));
        self.stages.insert(stage_id, stage);
    }

    pub(crate) fn remove_stage(&mut self, stage_id: StageId) -> Option<Stage> {
        let stage = self.stages.remove(&stage_id)?;
        self.deadlines.remove(&(stage.expires_at, Deadline::AbortStage(stage_id)));
        Some(stage)
    }
}
