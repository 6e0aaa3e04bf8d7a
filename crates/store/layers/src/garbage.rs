//! Estimates a segment's garbage from its indexes.
//!
//! An index does not list the versions within a run, so a run with a fork point, a lease or the retention
//! cutoff between its first and last version is *ambiguous*. Only a deep scan reads such runs.

use std::{collections::BTreeSet, sync::Arc};

use pagefork_types::{Lsn, Result};

use crate::{
    Job, Progress, RetentionRules, ScanDependencies, Segment,
    data_file::DataFiles,
    discard::Discard,
    lookup::Layer,
    scan::{PageHistory, PageScan, RunContent},
    version::Version,
};

/// The approximate stored size of an index entry or a discard.
const ENTRY_BYTES: u64 = 20;
/// The least stored size of a version's header.
const HEADER_BYTES: u64 = 7;

/// One layer's share of the garbage that a merge of the whole segment would remove.
#[derive(Clone, Copy, Debug, Default)]
pub struct GarbageEstimate {
    pub size_bytes: u64,
    pub garbage_bytes: u64,
    /// The part of `garbage_bytes` on deleted timelines that a merge removes without the newer layers too.
    pub independent_bytes: u64,
}

pub struct GarbageScan {
    files: Arc<DataFiles>,
    rules: Arc<RetentionRules>,
    layers: Vec<Layer>,
    scan: Option<PageScan>,
    history: PageHistory,
    estimates: Vec<GarbageEstimate>,
    is_deep: bool,
    has_oldest_layer: bool,
    ambiguous_bytes: u64,
    purged_layer_index: Option<usize>,
    /// The discards that are the last one of a scanned page at a retained position.
    visible_discards: BTreeSet<Discard>,
    dependencies: ScanDependencies,
}

impl GarbageScan {
    /// Covers the file layers at the bottom of the segment's stack.
    pub fn new(segment: &Segment, rules: Arc<RetentionRules>) -> Self {
        let stack = segment.state.read().stack.clone();
        let layers: Vec<_> =
            stack.layers.iter().take_while(|layer| layer.as_file().is_some()).cloned().collect();
        let estimates = (layers.iter())
            .map(|layer| GarbageEstimate {
                size_bytes: layer.get_size_bytes(),
                ..Default::default()
            })
            .collect();
        let (files, history) = (segment.files.clone(), PageHistory::default());
        Self {
            files,
            rules,
            layers,
            scan: None,
            history,
            estimates,
            is_deep: false,
            has_oldest_layer: true,
            ambiguous_bytes: 0,
            purged_layer_index: None,
            visible_discards: BTreeSet::new(),
            dependencies: ScanDependencies::default(),
        }
    }

    /// Like [`Self::new`], but also reads the ambiguous runs.
    pub fn new_deep(segment: &Segment, rules: Arc<RetentionRules>) -> Self {
        Self { is_deep: true, ..Self::new(segment, rules) }
    }

    /// Estimates what a merge of only the layer at `index` would remove. Returns `None` if that is no file layer.
    pub fn from_layer(segment: &Segment, rules: Arc<RetentionRules>, index: usize) -> Option<Self> {
        let scan = Self::new(segment, rules);
        let (layers, estimates) =
            (vec![scan.layers.get(index)?.clone()], vec![scan.estimates[index]]);
        Some(Self { layers, estimates, has_oldest_layer: index == 0, ..scan })
    }

    /// Returns the most garbage that a deep scan could add to the estimates.
    pub fn get_ambiguous_bytes(&self) -> u64 {
        self.ambiguous_bytes
    }

    /// Returns the oldest layer with garbage, or an unread ambiguous run, of a timeline without a branch.
    pub fn get_purged_layer_index(&self) -> Option<usize> {
        self.purged_layer_index
    }

    /// Returns one estimate for each layer, oldest first. They are final once the job has finished.
    pub fn get_estimates(&self) -> &[GarbageEstimate] {
        &self.estimates
    }

    pub fn into_dependencies(self) -> ScanDependencies {
        self.dependencies
    }
}

impl Job for GarbageScan {
    fn run_step(&mut self) -> Result<Progress> {
        let Self {
            files,
            rules,
            layers,
            scan,
            history,
            estimates,
            is_deep,
            has_oldest_layer,
            ambiguous_bytes,
            purged_layer_index,
            visible_discards,
            dependencies,
        } = self;
        let start_cost = scan.as_ref().map_or(0, PageScan::get_cost_bytes);
        let scan = match scan {
            Some(scan) => scan,
            None => scan.insert(PageScan::new(files.clone(), layers)?),
        };
        while scan.load_next_page(history, Some(rules))? {
            *ambiguous_bytes += add_page_garbage(
                history,
                rules,
                is_deep.then_some(scan),
                estimates,
                dependencies,
                purged_layer_index,
            )?;
            if history.has_changed_discards {
                visible_discards.extend(history.discards.iter().filter(|discard| {
                    let lifetime = history.get_lifetime(discard.timeline_id, discard.lsn, Lsn::MAX);
                    dependencies.is_needed(
                        &rules.get_rule(discard.timeline_id),
                        lifetime,
                        &history.masks,
                    )
                }));
            }
            let cost_bytes = scan.get_cost_bytes() - start_cost;
            if cost_bytes >= files.options.step_bytes as u64 {
                return Ok(Progress { cost_bytes, is_finished: false });
            }
        }
        for discard in &scan.discards {
            let rule = rules.get_rule(discard.timeline_id);
            if !dependencies.is_needed(&rule, discard.lsn..Lsn::MAX, &[]) {
                let layer_index = layers.iter().rposition(|layer| {
                    layer.as_file().is_some_and(|layer| layer.summary.min_lsn <= discard.lsn)
                });
                estimates[layer_index.unwrap_or(0)].garbage_bytes += ENTRY_BYTES;
            } else if *has_oldest_layer
                && discard.lsn <= rules.lsn
                && !visible_discards.contains(discard)
            {
                // Only a merge that includes the oldest layer drops it.
                estimates[0].garbage_bytes += ENTRY_BYTES;
            }
        }
        Ok(Progress { cost_bytes: scan.get_cost_bytes() - start_cost, is_finished: true })
    }
}

/// Reads ambiguous runs through `deep_scan`. Without it, returns their size.
fn add_page_garbage(
    history: &PageHistory,
    rules: &RetentionRules,
    mut deep_scan: Option<&mut PageScan>,
    estimates: &mut [GarbageEstimate],
    dependencies: &mut ScanDependencies,
    purged_layer_index: &mut Option<usize>,
) -> Result<u64> {
    let mut ambiguous_bytes = 0;
    for runs in history.list_series() {
        let timeline_id = runs[0].key.timeline_id;
        let rule = rules.get_rule(timeline_id);
        let get_lifetime = |lsn, next_lsn| history.get_lifetime(timeline_id, lsn, next_lsn);
        for (index, run) in runs.iter().enumerate() {
            let RunContent::File(entry) = &run.content else { continue };
            let last_lsn = Lsn(run.key.lsn.0.saturating_add(entry.lsn_span));
            let mut next_lsn = runs.get(index + 1).map_or(Lsn::MAX, |next_run| next_run.key.lsn);
            let GarbageEstimate { garbage_bytes, independent_bytes, .. } =
                &mut estimates[run.layer_index];
            let initial_bytes = *garbage_bytes + ambiguous_bytes;
            if !dependencies.is_needed(&rule, run.key.lsn..last_lsn, &history.masks) {
                let lifetime = get_lifetime(last_lsn, next_lsn);
                *garbage_bytes += if dependencies.is_needed(&rule, lifetime, &history.masks) {
                    u64::from(entry.trailing_bytes)
                } else {
                    let run_bytes = u64::from(entry.block.length) + ENTRY_BYTES;
                    if !rule.is_needed(run.key.lsn..Lsn::MAX, &[]) {
                        *independent_bytes += run_bytes;
                    }
                    run_bytes
                };
            } else if rule.retains_all_from(run.key.lsn) {
                dependencies.add_run_start(timeline_id, run.key.lsn);
            } else if let Some(scan) = &mut deep_scan {
                let mut versions = Vec::new();
                scan.load_run(run, &mut versions)?;
                for Version { lsn, payload, .. } in versions.into_iter().rev() {
                    if !dependencies.is_needed(&rule, get_lifetime(lsn, next_lsn), &history.masks) {
                        // The first version's content moves into the next one that stays.
                        let freed_bytes = if lsn == run.key.lsn { 0 } else { payload.len() };
                        *garbage_bytes += HEADER_BYTES + freed_bytes as u64;
                    }
                    next_lsn = lsn;
                }
            } else {
                ambiguous_bytes += u64::from(entry.trailing_bytes);
            }
            if !rule.is_live() && *garbage_bytes + ambiguous_bytes > initial_bytes {
                *purged_layer_index =
                    Some(purged_layer_index.unwrap_or(usize::MAX).min(run.layer_index));
            }
        }
    }
    Ok(ambiguous_bytes)
}
