//! Lists the last version of each page in each interval of a timeline, for a backup.
//!
//! It reads the indexes, and a data block only for a run that spans the end of an interval.

use std::{collections::BTreeMap, sync::Arc};

use pagefork_protocol::backup::{IntervalChanges, ListVersions, MAX_LISTED_VERSIONS};
use pagefork_types::{Lsn, Result, TimelineId, ensure};

use crate::{
    Job, Progress, Segment,
    block_reader::{BlockReader, ReadPurpose},
    collected_set::PositionChecker,
    data_file::DataFiles,
    lookup::Layer,
    scan::{PageHistory, PageScan, RunContent},
    stored_set::StoredSet,
};

pub struct VersionScan {
    files: Arc<DataFiles>,
    layers: Vec<Layer>,
    collected_set: Option<StoredSet>,
    scan: Option<PageScan>,
    history: PageHistory,
    request: ListVersions,
    changes: BTreeMap<u32, IntervalChanges>,
    version_count: usize,
}

impl VersionScan {
    /// Covers the records that are applied now.
    pub fn new(segment: &Segment, request: ListVersions) -> Self {
        let mut state = segment.state.write();
        state.freeze_active_layer();
        Self {
            files: segment.files.clone(),
            layers: state.stack.layers.clone(),
            collected_set: state.stack.collected_set.clone(),
            scan: None,
            history: PageHistory::default(),
            request,
            changes: BTreeMap::new(),
            version_count: 0,
        }
    }

    pub fn into_changes(self) -> Vec<(u32, IntervalChanges)> {
        self.changes.into_iter().collect()
    }

    /// A collected interval would look like one without changes.
    fn check_retention(&self) -> Result<()> {
        let Some(stored_set) = &self.collected_set else { return Ok(()) };
        let mut reader = BlockReader::new(&self.files, ReadPurpose::Scan);
        let set = stored_set.load_set(&self.files, &mut reader)?;
        let timelines = &self.request.timelines;
        let links = BTreeMap::from_iter(timelines.iter().map(|&(link, _)| (link.id, link)));
        let mut checker = PositionChecker::new(&set, |id| links.get(&id).copied());
        for &(link, head_lsn) in timelines {
            for lsn in head_lsn.into_iter().flat_map(|head_lsn| [link.fork_lsn, head_lsn]) {
                ensure!(
                    !checker.is_collected((link.id, lsn)),
                    PositionNotRetained,
                    "lsn={lsn} of timeline_id={} is no longer retained",
                    link.id
                );
            }
        }
        Ok(())
    }

    /// Returns the index and the end of the interval that contains the position.
    fn find_interval(&self, timeline_id: TimelineId, lsn: Lsn) -> Option<(u32, Lsn)> {
        let ends = &self.request.interval_ends;
        let index = ends.partition_point(|&end| end < (timeline_id, lsn));
        let &(end_timeline_id, end_lsn) = ends.get(index)?;
        (end_timeline_id == timeline_id).then_some((index as u32, end_lsn))
    }

    fn add_page(&mut self, scan: &mut PageScan) -> Result<()> {
        let page_number = self.history.runs[0].key.page_number;
        let (mut positions, mut versions) = (Vec::new(), Vec::new());
        for run in &self.history.runs {
            let (timeline_id, first_lsn) = (run.key.timeline_id, run.key.lsn);
            let Some((_, end_lsn)) = self.find_interval(timeline_id, first_lsn) else { continue };
            let last_lsn = match &run.content {
                RunContent::Memory(_) => first_lsn,
                RunContent::File(entry) => Lsn(first_lsn.0.saturating_add(entry.lsn_span)),
            };
            if last_lsn <= end_lsn {
                positions.push((timeline_id, last_lsn));
            } else {
                scan.load_run(run, &mut versions)?;
                positions.extend(versions.drain(..).map(|version| (timeline_id, version.lsn)));
            }
        }
        for (position_index, &(timeline_id, lsn)) in positions.iter().enumerate() {
            let Some((index, end_lsn)) = self.find_interval(timeline_id, lsn) else { continue };
            let next_position = positions.get(position_index + 1);
            if next_position.is_none_or(|&next_position| next_position > (timeline_id, end_lsn))
                && self.history.find_next_discard(timeline_id, lsn) > end_lsn
            {
                self.changes.entry(index).or_default().versions.push((page_number, lsn));
                self.version_count += 1;
            }
        }
        ensure!(
            self.version_count <= MAX_LISTED_VERSIONS,
            TooLarge,
            "pages={:?} have more than {MAX_LISTED_VERSIONS} versions",
            self.request.pages
        );
        Ok(())
    }

    fn add_discards(&mut self, scan: &PageScan) {
        for discard in &scan.discards {
            let pages = &self.request.pages;
            let range = discard.start.max(pages.start)..discard.end.min(pages.end);
            if let Some((index, _)) = self.find_interval(discard.timeline_id, discard.lsn)
                && !range.is_empty()
            {
                // The discards are sorted by their first page.
                let ranges = &mut self.changes.entry(index).or_default().discards;
                match ranges.last_mut().filter(|last| last.end >= range.start) {
                    Some(last) => last.end = last.end.max(range.end),
                    None => ranges.push(range),
                }
            }
        }
    }
}

impl Job for VersionScan {
    fn run_step(&mut self) -> Result<Progress> {
        let mut scan = match self.scan.take() {
            Some(scan) => scan,
            None => {
                self.check_retention()?;
                PageScan::new(self.files.clone(), &self.layers)?
            }
        };
        let start_cost = scan.get_cost_bytes();
        loop {
            let is_finished = !scan.load_next_page(&mut self.history, None)?;
            if is_finished {
                self.add_discards(&scan);
            } else if self.request.pages.contains(&self.history.runs[0].key.page_number) {
                self.add_page(&mut scan)?;
            }
            let cost_bytes = scan.get_cost_bytes() - start_cost;
            if is_finished || cost_bytes >= self.files.options.step_bytes as u64 {
                self.scan = Some(scan);
                return Ok(Progress { cost_bytes, is_finished });
            }
        }
    }
}
