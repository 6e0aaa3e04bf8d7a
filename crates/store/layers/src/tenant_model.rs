//! A reference model of one tenant. It produces the records and retention snapshots that the log
//! would, and keeps a complete page map for every position, so it shares no logic with the engine.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use pagefork_protocol::{
    retention::{RetainedTimeline, RetentionSnapshot, TimelineLink},
    storage::{ForkPointPage, ReadPages, SegmentChange, SegmentRecord},
};
use pagefork_types::{
    Lsn, PageBatch, PageBatchBuilder, PageNumber, PageRange, SegmentIndex, SegmentKey, StageId,
    TenantId, TenantLayout, TimelineId, compute_page_checksum,
};

pub const ROOT_TIMELINE_ID: TimelineId = TimelineId(1);

pub type Position = (TimelineId, Lsn);
/// Each written page, with the LSN of its version.
type PageMap = imbl::OrdMap<PageNumber, (Lsn, Bytes)>;

#[derive(Clone)]
struct Timeline {
    link: TimelineLink,
    retained_from: Option<Lsn>,
    /// The fork point, then every commit.
    history: Vec<(Lsn, PageMap)>,
}

#[derive(Default)]
pub struct ModelCommit {
    pub discards: Vec<PageRange>,
    pub stage_id: Option<StageId>,
    pub pages: BTreeMap<PageNumber, Bytes>,
}

#[derive(Clone)]
pub struct TenantModel {
    pub tenant_id: TenantId,
    pub layout: TenantLayout,
    /// Every record so far, by segment.
    pub records: BTreeMap<SegmentIndex, Vec<SegmentRecord>>,
    pub leases: BTreeSet<Position>,
    pub stages: BTreeMap<StageId, BTreeMap<PageNumber, Bytes>>,
    last_lsn: Lsn,
    timelines: BTreeMap<TimelineId, Timeline>,
}

impl TenantModel {
    pub fn new(tenant_id: TenantId, layout: TenantLayout) -> Self {
        let link = TimelineLink { id: ROOT_TIMELINE_ID, parent_id: None, fork_lsn: Lsn::ZERO };
        let history = vec![(Lsn::ZERO, PageMap::new())];
        let timelines =
            [(link.id, Timeline { link, retained_from: Some(Lsn::ZERO), history })].into();
        let (records, leases, stages) = Default::default();
        Self { tenant_id, layout, records, leases, stages, last_lsn: Lsn(link.id.0), timelines }
    }

    fn allocate_lsn(&mut self) -> Lsn {
        self.last_lsn.0 += 1;
        self.last_lsn
    }

    pub fn get_segment_key(&self, index: SegmentIndex) -> SegmentKey {
        SegmentKey { tenant_id: self.tenant_id, index }
    }

    /// Includes deleted timelines.
    pub fn list_timelines(&self) -> Vec<TimelineId> {
        self.timelines.keys().copied().collect()
    }

    pub fn list_live_timelines(&self) -> Vec<TimelineId> {
        let timelines = self.timelines.values().filter(|timeline| timeline.retained_from.is_some());
        timelines.map(|timeline| timeline.link.id).collect()
    }

    pub fn get_head(&self, id: TimelineId) -> Position {
        (id, self.timelines[&id].history.last().expect("a history has its fork point").0)
    }

    /// Returns the fork point, every commit and the start of the retention window.
    pub fn list_positions(&self, id: TimelineId) -> Vec<Position> {
        let Timeline { history, retained_from, .. } = &self.timelines[&id];
        history.iter().map(|&(lsn, _)| lsn).chain(*retained_from).map(|lsn| (id, lsn)).collect()
    }

    pub fn is_retained(&self, position @ (id, lsn): Position) -> bool {
        let Timeline { link, retained_from, .. } = &self.timelines[&id];
        self.leases.contains(&position)
            || retained_from.is_some_and(|from_lsn| lsn >= from_lsn || lsn == link.fork_lsn)
    }

    pub fn list_retained_positions(&self) -> Vec<Position> {
        let positions =
            self.list_live_timelines().into_iter().flat_map(|id| self.list_positions(id));
        positions
            .filter(|&position| self.is_retained(position))
            .chain(self.leases.clone())
            .collect()
    }

    fn get_page_map(&self, (id, lsn): Position) -> &PageMap {
        let history = &self.timelines[&id].history;
        &history[history.partition_point(|&(commit_lsn, _)| commit_lsn <= lsn) - 1].1
    }

    pub fn get_page(&self, position: Position, page_number: PageNumber) -> Vec<u8> {
        let page = self.get_page_map(position).get(&page_number);
        page.map_or_else(|| vec![0; self.layout.page_size as usize], |(_, page)| page.to_vec())
    }

    pub fn fork_timeline(&mut self, position @ (parent_id, fork_lsn): Position) -> TimelineId {
        assert!(self.is_retained(position), "{position:?} must be retained");
        let id = TimelineId(self.allocate_lsn().0);
        let link = TimelineLink { id, parent_id: Some(parent_id), fork_lsn };
        let history = vec![(fork_lsn, self.get_page_map(position).clone())];
        self.timelines.insert(id, Timeline { link, retained_from: Some(fork_lsn), history });
        id
    }

    /// Moves the start of a live timeline's retention window forward, or deletes it with `None`.
    pub fn set_retained_from(&mut self, id: TimelineId, lsn: Option<Lsn>) {
        self.allocate_lsn();
        let timeline = self.timelines.get_mut(&id).expect("the timeline exists");
        timeline.retained_from = timeline.retained_from.zip(lsn).map(|(old, new)| old.max(new));
    }

    pub fn set_lease(&mut self, position: Position, is_held: bool) {
        assert!(self.is_retained(position), "{position:?} must be retained");
        self.allocate_lsn();
        self.leases.remove(&position);
        self.leases.extend(is_held.then_some(position));
    }

    fn add_record(&mut self, index: SegmentIndex, change: SegmentChange) {
        let (segment, layout, lsn) = (self.get_segment_key(index), self.layout, self.last_lsn);
        let records = self.records.entry(index).or_default();
        let previous_lsn = records.last().map_or(Lsn::ZERO, |record| record.lsn);
        records.push(SegmentRecord { segment, layout, previous_lsn, lsn, change });
    }

    /// Encodes `pages` as deltas against `base` where that is smaller, and splits them by segment.
    fn encode_pages(
        &self,
        pages: &BTreeMap<PageNumber, Bytes>,
        base: Option<&PageMap>,
    ) -> BTreeMap<SegmentIndex, PageBatch> {
        let (mut builder, zeros) =
            (PageBatchBuilder::default(), vec![0; self.layout.page_size as usize]);
        for (page_number, page) in pages {
            let base = base.map(|base| base.get(page_number).map_or(&zeros[..], |(_, page)| page));
            builder.add_page(self.tenant_id, *page_number, page, base);
        }
        builder.take_batch().split_by_segment(self.layout).collect()
    }

    fn list_segments(&self, pages: &BTreeMap<PageNumber, Bytes>) -> BTreeSet<SegmentIndex> {
        pages.keys().map(|&page_number| self.layout.get_segment_index(page_number)).collect()
    }

    pub fn apply_commit(&mut self, id: TimelineId, commit: ModelCommit) -> Position {
        let lsn = self.allocate_lsn();
        let staged_pages = commit.stage_id.and_then(|stage_id| self.stages.remove(&stage_id));
        let staged_pages = staged_pages.unwrap_or_default();
        let mut page_map = self.get_page_map(self.get_head(id)).clone();
        for range in &commit.discards {
            for (page_number, _) in page_map.clone().range(range.clone()) {
                page_map.remove(page_number);
            }
        }
        let mut batches = self.encode_pages(&commit.pages, Some(&page_map));
        let staged_segments = self.list_segments(&staged_pages);
        let mut indexes = &staged_segments | &self.list_segments(&commit.pages);
        indexes.extend(self.records.keys().filter(|_| !commit.discards.is_empty()));
        for index in indexes {
            let PageRange { start, end } = self.layout.get_segment_pages(index);
            let discards =
                commit.discards.iter().map(|range| range.start.max(start)..range.end.min(end));
            let change = SegmentChange::Commit {
                timeline: self.timelines[&id].link,
                discards: discards.filter(|range| !range.is_empty()).collect(),
                stage_id: commit.stage_id.filter(|_| staged_segments.contains(&index)),
                pages: batches.remove(&index).unwrap_or_default(),
            };
            self.add_record(index, change);
        }
        let pages = staged_pages.into_iter().chain(commit.pages);
        page_map.extend(pages.map(|(page_number, page)| (page_number, (lsn, page))));
        self.timelines.get_mut(&id).expect("the timeline exists").history.push((lsn, page_map));
        (id, lsn)
    }

    /// Commits a small change, which differs in every commit, to each of `page_numbers`.
    pub fn edit_pages(
        &mut self,
        id: TimelineId,
        page_numbers: impl IntoIterator<Item = PageNumber>,
    ) -> Position {
        let edit_page = |page_number| {
            let mut page = self.get_page(self.get_head(id), page_number);
            let offset = self.last_lsn.0 as usize * 4 % page.len();
            page[offset..][..4].copy_from_slice(&(!(self.last_lsn.0 as u32)).to_le_bytes());
            (page_number, page.into())
        };
        let pages = page_numbers.into_iter().map(edit_page).collect();
        self.apply_commit(id, ModelCommit { pages, ..ModelCommit::default() })
    }

    pub fn begin_stage(&mut self) -> StageId {
        let stage_id = StageId(self.allocate_lsn().0);
        self.stages.insert(stage_id, BTreeMap::new());
        stage_id
    }

    /// Skips the pages that the stage already has.
    pub fn add_chunk(&mut self, stage_id: StageId, mut pages: BTreeMap<PageNumber, Bytes>) {
        self.allocate_lsn();
        pages.retain(|page_number, _| !self.stages[&stage_id].contains_key(page_number));
        for (index, pages) in self.encode_pages(&pages, None) {
            self.add_record(index, SegmentChange::StageChunk { stage_id, pages });
        }
        self.stages.entry(stage_id).or_default().append(&mut pages);
    }

    pub fn abort_stage(&mut self, stage_id: StageId) {
        self.allocate_lsn();
        let pages = self.stages.remove(&stage_id).unwrap_or_default();
        for index in self.list_segments(&pages) {
            self.add_record(index, SegmentChange::AbortStage { stage_id });
        }
    }

    pub fn create_snapshot(&self) -> RetentionSnapshot {
        let mut needed_ids: BTreeSet<_> = self.leases.iter().map(|&(id, _)| id).collect();
        let mut timelines = Vec::new();
        for &Timeline { link, retained_from, .. } in self.timelines.values().rev() {
            if retained_from.is_some() || needed_ids.contains(&link.id) {
                needed_ids.extend(link.parent_id);
                timelines.push(RetainedTimeline { link, retained_from });
            }
        }
        let timelines = timelines.into_iter().collect();
        let leases = self.leases.iter().copied().collect();
        RetentionSnapshot { version: self.last_lsn.0, lsn: self.last_lsn, timelines, leases }
    }

    /// Returns the links from `id` up to the root, or `None` if the catalog would have removed it.
    pub fn get_ancestry(&self, id: TimelineId) -> Option<Vec<TimelineLink>> {
        self.create_snapshot().timelines.get_timeline(id)?;
        let get_parent = |link: &TimelineLink| Some(self.timelines[&link.parent_id?].link);
        Some(std::iter::successors(Some(self.timelines[&id].link), get_parent).collect())
    }

    /// Returns the page and LSN of every committed version that a retained position sees.
    pub fn list_needed_versions(&self) -> BTreeSet<(PageNumber, Lsn)> {
        let positions = self.list_retained_positions().into_iter();
        let entries = positions.flat_map(|position| self.get_page_map(position));
        entries.map(|(&page_number, &(lsn, _))| (page_number, lsn)).collect()
    }

    /// Returns a read of pages of one segment, or `None` if a client knows them to be zeros.
    pub fn create_read(
        &self,
        (id, lsn): Position,
        page_numbers: Vec<PageNumber>,
    ) -> Option<ReadPages> {
        let index = self.layout.get_segment_index(page_numbers[0]);
        let records = self.records.get(&index)?;
        let wait_lsn = records[..records.partition_point(|record| record.lsn <= lsn)].last()?.lsn;
        let (segment, timeline) = (self.get_segment_key(index), self.timelines[&id].link);
        Some(ReadPages {
            segment,
            timeline,
            lsn,
            wait_lsn,
            page_numbers,
            fork_point_pages: Vec::new(),
            is_fallback: false,
        })
    }

    /// Returns a read of some written pages of `request`, with all that a client can know about them.
    pub fn narrow_read(&self, request: &ReadPages) -> Option<ReadPages> {
        let ReadPages { timeline, lsn, .. } = *request;
        let page_map = self.get_page_map((timeline.id, lsn));
        let entries = request.page_numbers.iter().filter_map(|it| page_map.get_key_value(it));
        let entries = Vec::from_iter(entries.map(|(&number, &(lsn, _))| (number, lsn)));
        let start = (lsn.0 as usize).checked_rem(entries.len())?;
        let entries = &entries[start..entries.len().min(start + 1 + lsn.0 as usize % 3 * 6)];
        let fork_point_map = self.get_page_map((timeline.id, timeline.fork_lsn));
        let describe_page = |&(number, _): &(PageNumber, Lsn)| ForkPointPage {
            last_change_lsn: fork_point_map.get(&number).map_or(timeline.fork_lsn, |entry| entry.0),
            is_cached: (u64::from(number) + lsn.0) % 4 != 0,
        };
        Some(ReadPages {
            wait_lsn: entries.iter().map(|&(_, lsn)| lsn).max()?,
            page_numbers: entries.iter().map(|&(number, _)| number).collect(),
            fork_point_pages: entries.iter().map(describe_page).collect(),
            ..*request
        })
    }

    /// Returns reads that together cover `position`.
    pub fn create_reads(&self, position: Position) -> Vec<ReadPages> {
        let segments = self.records.keys().map(|&index| self.layout.get_segment_pages(index));
        segments.filter_map(|pages| self.create_read(position, pages.collect())).collect()
    }

    /// Returns whether `response` has exactly the right content and checksums.
    pub fn is_exact(&self, request: &ReadPages, response: &PageBatch) -> bool {
        let page_map = self.get_page_map((request.timeline.id, request.lsn));
        let mut writes = response.iter();
        let is_page_exact = |(&page_number, (_, expected_page)): (&PageNumber, &(Lsn, Bytes))| {
            writes.next().is_some_and(|write| {
                let TimelineLink { id, fork_lsn, .. } = request.timeline;
                let mut page = self.get_page((id, fork_lsn), page_number);
                let mut known_pages = request.page_numbers.iter().zip(&request.fork_point_pages);
                (write.is_image()
                    || known_pages.any(|(&number, it)| number == page_number && it.is_cached))
                    && write.apply_to(&mut page).is_ok()
                    && (write.page_number, &page[..]) == (page_number, expected_page)
                    && write.checksum == compute_page_checksum(self.tenant_id, page_number, &page)
            })
        };
        let expected_pages =
            request.page_numbers.iter().filter_map(|number| page_map.get_key_value(number));
        expected_pages.into_iter().all(is_page_exact) && writes.next().is_none()
    }
}
