//! Finds the pages that may differ between two positions of a timeline, from the indexes alone.

use std::sync::Arc;

use pagefork_protocol::verification::DigestRange;
use pagefork_types::{Lsn, PageNumber, Result, TimelineId};
use roaring::RoaringBitmap;

use crate::{
    Job, Progress, Segment,
    data_file::DataFiles,
    lookup::Layer,
    scan::{PageHistory, PageScan, RunContent},
};

pub struct ChangeScan {
    files: Arc<DataFiles>,
    layers: Vec<Layer>,
    scan: Option<PageScan>,
    history: PageHistory,
    ranges: Vec<DigestRange>,
    /// One for each range.
    changed_pages: Vec<RoaringBitmap>,
    stored_pages: RoaringBitmap,
    /// The indexes of the ranges that contain a discard of the current page.
    discard_range_indexes: Vec<usize>,
}

impl ChangeScan {
    /// Covers the records that are applied now. `ranges` are sorted by timeline ID and LSN, and disjoint.
    pub fn new(segment: &Segment, ranges: Vec<DigestRange>) -> Self {
        let mut state = segment.state.write();
        state.freeze_active_layer();
        Self {
            files: segment.files.clone(),
            layers: state.stack.layers.clone(),
            scan: None,
            history: PageHistory::default(),
            changed_pages: vec![RoaringBitmap::new(); ranges.len()],
            ranges,
            stored_pages: RoaringBitmap::new(),
            discard_range_indexes: Vec::new(),
        }
    }

    /// Returns a function from a range's index to a superset of the pages that changed in it. For a
    /// range without a base, those are all pages that have a version.
    pub fn into_page_lister(self) -> impl Fn(usize) -> Vec<PageNumber> + Send + Sync {
        let Self { ranges, changed_pages, stored_pages, .. } = self;
        move |index| {
            ranges[index].base_lsn.map_or(&stored_pages, |_| &changed_pages[index]).iter().collect()
        }
    }

    fn add_page(&mut self) {
        let page_number = self.history.runs[0].key.page_number;
        self.stored_pages.insert(page_number);
        let ranges = &self.ranges;
        let list_range_indexes = |timeline_id: TimelineId, first_lsn: Lsn, lsn_span: u64| {
            let last_lsn = Lsn(first_lsn.0.saturating_add(lsn_span));
            let start = ranges
                .partition_point(|range| (range.timeline.id, range.lsn) < (timeline_id, first_lsn));
            (start..ranges.len()).take_while(move |&index| {
                ranges[index].timeline.id == timeline_id && ranges[index].base_lsn < Some(last_lsn)
            })
        };
        for run in &self.history.runs {
            let lsn_span = match &run.content {
                RunContent::Memory(_) => 0,
                RunContent::File(entry) => entry.lsn_span,
            };
            for index in list_range_indexes(run.key.timeline_id, run.key.lsn, lsn_span) {
                self.changed_pages[index].insert(page_number);
            }
        }
        if self.history.has_changed_discards {
            self.discard_range_indexes = (self.history.discards.iter())
                .flat_map(|discard| list_range_indexes(discard.timeline_id, discard.lsn, 0))
                .collect();
            self.discard_range_indexes.dedup();
        }
        for &index in &self.discard_range_indexes {
            self.changed_pages[index].insert(page_number);
        }
    }
}

impl Job for ChangeScan {
    fn run_step(&mut self) -> Result<Progress> {
        let mut scan = match self.scan.take() {
            Some(scan) => scan,
            None => PageScan::new(self.files.clone(), &self.layers)?,
        };
        let start_cost = scan.get_cost_bytes();
        loop {
            let is_finished = !scan.load_next_page(&mut self.history, None)?;
            if !is_finished {
                self.add_page();
                scan.discard_visit_count += self.discard_range_indexes.len() as u64;
            }
            let cost_bytes = scan.get_cost_bytes() - start_cost;
            if is_finished || cost_bytes >= self.files.options.step_bytes as u64 {
                self.scan = Some(scan);
                return Ok(Progress { cost_bytes, is_finished });
            }
        }
    }
}
