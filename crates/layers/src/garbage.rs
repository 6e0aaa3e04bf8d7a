//! Estimates a segment's garbage from its indexes, without reading a data block.

use std::sync::Arc;

use pagefork_types::{Lsn, Result};

use crate::{
    Job, Progress, RetentionRules, Segment,
    data_file::DataFiles,
    lookup::Layer,
    scan::{PageHistory, PageScan, RunContent},
};

/// The approximate stored size of an index entry or a discard.
const ENTRY_BYTES: u64 = 20;

/// One layer's share of the garbage that a merge of the whole segment would remove.
#[derive(Clone, Copy, Debug)]
pub struct GarbageEstimate {
    pub size_bytes: u64,
    pub garbage_bytes: u64,
}

pub struct GarbageScan {
    files: Arc<DataFiles>,
    rules: Arc<RetentionRules>,
    layers: Vec<Layer>,
    scan: Option<PageScan>,
    history: PageHistory,
    estimates: Vec<GarbageEstimate>,
}

impl GarbageScan {
    /// Covers the file layers at the bottom of the segment's stack.
    pub fn new(segment: &Segment, rules: Arc<RetentionRules>) -> Self {
        let stack = segment.state.read().stack.clone();
        let layers: Vec<_> =
            stack.layers.iter().take_while(|layer| layer.as_file().is_some()).cloned().collect();
        let estimates = (layers.iter())
            .map(|layer| GarbageEstimate { size_bytes: layer.get_size_bytes(), garbage_bytes: 0 })
            .collect();
        let (files, history) = (segment.files.clone(), PageHistory::default());
        Self { files, rules, layers, scan: None, history, estimates }
    }

    /// Returns one estimate for each layer, oldest first. They are final once the job has finished.
    pub fn get_estimates(&self) -> &[GarbageEstimate] {
        &self.estimates
    }
}

impl Job for GarbageScan {
    fn run_step(&mut self) -> Result<Progress> {
        let Self { files, rules, layers, scan, history, estimates } = self;
        let start_cost = scan.as_ref().map_or(0, PageScan::get_cost_bytes);
        let scan = match scan {
            Some(scan) => scan,
            None => scan.insert(PageScan::new(files.clone(), layers)?),
        };
        while scan.load_next_page(history, Some(rules))? {
            add_page_garbage(history, rules, estimates);
            let cost_bytes = scan.get_cost_bytes() - start_cost;
            if cost_bytes >= files.options.step_bytes as u64 {
                return Ok(Progress { cost_bytes, is_finished: false });
            }
        }
        for discard in &scan.discards {
            if !rules.get_rule(discard.timeline_id).is_needed(discard.lsn..Lsn::MAX, &[]) {
                let layer_index = layers.iter().rposition(|layer| {
                    layer.as_file().is_some_and(|layer| layer.summary.min_lsn <= discard.lsn)
                });
                estimates[layer_index.unwrap_or(0)].garbage_bytes += ENTRY_BYTES;
            }
        }
        Ok(Progress { cost_bytes: scan.get_cost_bytes() - start_cost, is_finished: true })
    }
}

fn add_page_garbage(
    history: &PageHistory,
    rules: &RetentionRules,
    estimates: &mut [GarbageEstimate],
) {
    for runs in history.list_series() {
        let timeline_id = runs[0].key.timeline_id;
        let rule = rules.get_rule(timeline_id);
        for (index, run) in runs.iter().enumerate() {
            let RunContent::File(entry) = &run.content else { continue };
            let last_lsn = Lsn(run.key.lsn.0.saturating_add(entry.lsn_span));
            let next_lsn = runs.get(index + 1).map_or(Lsn::MAX, |next_run| next_run.key.lsn);
            let last_lifetime = history.get_lifetime(timeline_id, last_lsn, next_lsn);
            estimates[run.layer_index].garbage_bytes +=
                if rule.is_needed(run.key.lsn..last_lsn, &history.masks) {
                    0
                } else if rule.is_needed(last_lifetime, &history.masks) {
                    u64::from(entry.trailing_bytes)
                } else {
                    u64::from(entry.block.length) + ENTRY_BYTES
                };
        }
    }
}
