//! Transactions too large for one record. Their chunks go to storage nodes at once, and the catalog
//! keeps only the page ranges and segments that the commit or abort record must reach.

use imbl::{OrdMap, OrdSet};
use pagefork_protocol::{
    record::{Record, RecordOutcome, STAGE_TIMEOUT},
    stage::create_missing_stage_error,
    storage::SegmentChange,
    tenant::Principal,
};
use pagefork_types::{PageBatch, Result, StageId, TimelineId, Timestamp, ensure, error};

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
            Record::AddStageChunk { stage_id, .. } => {
                self.stages.get(stage_id).is_some_and(|stage| stage.may_use_storage_reserve)
            }
            _ => false,
        }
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
        let stage = self.find_stage(stage_id)?;
        self.find_writable_timeline(principal, stage.timeline_id)?;
        context.settings.check_placement_is_possible()?;
        pages.validate(self.layout.page_size)?;
        ensure!(
            pages.iter().all(|write| write.is_image()),
            InvalidArgument,
            "a staged chunk must not contain deltas"
        );
        let (first_write, last_write) = pages
            .iter()
            .next()
            .zip(pages.iter().last())
            .ok_or_else(|| error!(InvalidArgument, "a staged chunk must not be empty"))?;
        let range = first_write.page_number..last_write.page_number + 1;
        stage.check_no_overlap(range.clone())?;
        let written_bytes =
            self.charge_storage(&pages, stage.may_use_storage_reserve, context.rules_version)?;

        self.allocate_lsn();
        let mut stage = self.remove_stage(stage_id).expect("the stage was found");
        stage.written_bytes += written_bytes;
        stage.chunk_ranges.insert(range.start, range.end);
        for (index, pages) in pages.split_by_segment(self.layout) {
            stage.segment_indexes.insert(index);
            self.append_segment_record(
                index,
                SegmentChange::StageChunk { stage_id, pages },
                context,
            );
        }
        self.insert_stage(stage_id, stage, context.now);
        Ok(RecordOutcome::Done)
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
