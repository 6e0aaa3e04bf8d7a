//! The commit record: its validation, and its division among segments.

mod forwarded_writes;
mod ownership;
mod recent_writes;
pub(crate) mod stage;
mod staging;

use std::collections::BTreeMap;

use pagefork_protocol::{
    lookup::MAX_EVENT_PAGE_COUNT,
    lookup::TimelineEvent,
    record::{Commit, RecordOutcome},
    storage::SegmentChange,
    tenant::Principal,
};
use pagefork_types::{PageBatch, PageRange, Result, SegmentIndex, StageId, ensure};
use smallvec::SmallVec;

use crate::{Tenant, commits::stage::StagedCommit, tenant::ApplyContext};

const MAX_DISCARD_COUNT: usize = 4096;
/// The event of a larger commit has no page writes. Every query node that reads the tenant receives them.
const MAX_EVENT_WRITE_BYTES: usize = 1024;

#[derive(Default)]
struct SegmentPart {
    discards: Vec<PageRange>,
    stage_id: Option<StageId>,
    pages: PageBatch,
}

impl Tenant {
    pub(crate) fn apply_commit(
        &mut self,
        principal: Principal,
        commit: Commit,
        context: &mut ApplyContext,
    ) -> Result<RecordOutcome> {
        let Commit {
            timeline_id,
            base_lsn,
            mut attributes,
            mut discards,
            stage_id,
            pages,
            may_use_storage_reserve,
        } = commit;
        let has_transaction = context.rules_version.records_transaction_lsns()
            && self.get_policy().take_transaction_flag(&mut attributes);
        let timeline = self.find_writable_timeline(principal, timeline_id)?;
        let (link, head_lsn, base_attributes) =
            (timeline.link, timeline.get_head_lsn(), timeline.get_head_attributes());
        let has_children = timeline.child_count > 0;
        ensure!(
            base_lsn == head_lsn,
            HeadMoved,
            "the commit was built on base_lsn={base_lsn}, but head_lsn={head_lsn}"
        );
        ensure!(
            discards.len() <= MAX_DISCARD_COUNT,
            TooLarge,
            "the commit has {} discards, limit {MAX_DISCARD_COUNT}",
            discards.len()
        );
        context.settings.check_placement_is_possible()?;
        pages.validate(self.layout.page_size)?;
        let mut page_numbers: SmallVec<_> = pages.iter().map(|write| write.page_number).collect();
        let stage = stage_id.map(|stage_id| self.find_stage(stage_id)).transpose()?;
        if let Some((stage_id, stage)) = stage_id.zip(stage) {
            ensure!(
                self.list_unsynced_chunks(stage_id)?.is_empty(),
                InvalidArgument,
                "stage_id={stage_id} has uploaded chunks that are not durable yet"
            );
            ensure!(
                stage.timeline_id == timeline_id,
                InvalidArgument,
                "the stage belongs to another timeline"
            );
            page_numbers.iter().try_for_each(|&page_number| {
                stage.check_no_overlap(page_number..page_number + 1)
            })?;
        }
        let staged_pages = stage.and_then(|stage| stage.get_page_range());
        let end_page_number = page_numbers
            .last()
            .map(|last| last + 1)
            .max(staged_pages.as_ref().map(|range| range.end));
        ensure!(
            end_page_number <= Some(attributes.page_count),
            InvalidArgument,
            "the commit writes a page at or past its page_count={}",
            attributes.page_count
        );

        if !may_use_storage_reserve || context.rules_version.limits_database_size_in_reserve() {
            self.check_database_size(base_attributes, attributes, may_use_storage_reserve)?;
        }
        if attributes != base_attributes && context.rules_version.limits_size_history() {
            self.check_head_index_size(may_use_storage_reserve)?;
        }
        let staged_bytes = stage.map_or(0, |stage| stage.written_bytes);
        let written_bytes =
            self.charge_storage(&pages, may_use_storage_reserve, context.rules_version)?;

        // Pages past the base's page_count are zeros already, and need no tombstone.
        discards.push(attributes.page_count..base_attributes.page_count);
        discards.retain_mut(|range| {
            range.end = range.end.min(base_attributes.page_count);
            range.start < range.end
        });
        let mut parts = self.divide_among_segments(&pages, &discards);
        if let Some(stage) = stage_id.and_then(|stage_id| self.remove_stage(stage_id)) {
            stage
                .segment_indexes
                .into_iter()
                .for_each(|index| parts.entry(index).or_default().stage_id = stage_id);
        }

        let lsn = self.allocate_lsn();
        if let Some(stage_id) =
            stage_id.filter(|_| context.rules_version.drops_unconfirmed_staged_commits())
        {
            let commit = StagedCommit { lsn, stage_id, timeline_id, base_attributes };
            self.unconfirmed_staged_commits.push(commit);
        }
        for (index, SegmentPart { discards, stage_id, pages }) in parts {
            self.append_segment_record(
                index,
                SegmentChange::Commit { timeline: link, discards, stage_id, pages },
                context,
            );
        }
        self.advance_head(timeline_id, lsn, attributes, context.now);
        self.usage.commit_count += 1;
        self.usage.logical_bytes += self.get_logical_bytes(attributes);
        self.usage.logical_bytes -= self.get_logical_bytes(base_attributes);

        let mut ranges = discards;
        ranges.extend(staged_pages);
        if page_numbers.len() > MAX_EVENT_PAGE_COUNT {
            ranges.push(page_numbers[0]..page_numbers[page_numbers.len() - 1] + 1);
            page_numbers = SmallVec::new();
        }
        self.timelines.add_written_pages(
            timeline_id,
            &page_numbers,
            &ranges,
            context.rules_version,
        );
        let collected_bytes = self.storage.collected_bytes;
        let commits = self.timelines.get_timeline_mut(timeline_id).get_commits_mut();
        if commits.written_bytes == 0 {
            commits.initial_collected_bytes = collected_bytes;
        }
        if has_transaction {
            commits.transaction_lsn = Some(lsn);
        }
        commits.written_bytes += written_bytes + staged_bytes;
        if self.get_throwaway_bytes(timeline_id) > 0 {
            self.change_throwaway_bytes(u64::saturating_add, written_bytes + staged_bytes);
        }
        let is_small = ranges.is_empty() && pages.as_bytes().len() <= MAX_EVENT_WRITE_BYTES;
        let writes =
            if has_children && is_small { pages.create_copy() } else { PageBatch::default() };
        let event = TimelineEvent::Committed {
            timeline_id,
            base_lsn,
            lsn,
            pages: page_numbers,
            ranges,
            writes,
        };
        context.effects.events.push((self.id, lsn, event));
        Ok(RecordOutcome::Committed(lsn))
    }

    /// See `Record::CommitGroup`.
    pub(crate) fn apply_commit_group(
        &mut self,
        commits: Vec<(Principal, Commit)>,
        context: &mut ApplyContext,
    ) -> Result<RecordOutcome> {
        let mut lsns = Vec::with_capacity(commits.len());
        for (principal, mut commit) in commits {
            // No other timeline has the predecessor's LSN as its head, so all commits have one timeline.
            commit.base_lsn = lsns.last().copied().unwrap_or(commit.base_lsn);
            let admission = self.check_admission(principal);
            match admission.and_then(|()| self.apply_commit(principal, commit, context)) {
                Ok(RecordOutcome::Committed(lsn)) => lsns.push(lsn),
                Ok(outcome) => unreachable!("a commit returned outcome={outcome:?}"),
                Err(error) if lsns.is_empty() => return Err(error),
                Err(error) => {
                    return Ok(RecordOutcome::GroupCommitted {
                        lsns,
                        rejection: Some(error.into()),
                    });
                }
            }
        }
        Ok(RecordOutcome::GroupCommitted { lsns, rejection: None })
    }

    /// A discard reaches only existing segments: no other segment has a version to mask.
    fn divide_among_segments(
        &self,
        pages: &PageBatch,
        discards: &[PageRange],
    ) -> BTreeMap<SegmentIndex, SegmentPart> {
        let mut parts: BTreeMap<_, SegmentPart> = BTreeMap::new();
        for (index, pages) in pages.split_by_segment(self.layout) {
            parts.entry(index).or_default().pages = pages;
        }
        for range in discards {
            let indexes = self.layout.get_segment_index(range.start)
                ..=self.layout.get_segment_index(range.end - 1);
            for (&index, _) in self.segments.by_index.range(indexes) {
                let segment_pages = self.layout.get_segment_pages(index);
                let clipped_range =
                    range.start.max(segment_pages.start)..range.end.min(segment_pages.end);
                parts.entry(index).or_default().discards.push(clipped_range);
            }
        }
        parts
    }
}
