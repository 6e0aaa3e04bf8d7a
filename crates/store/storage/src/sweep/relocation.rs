//! Empties the shared files that hold dead space.
//!
//! Invariant: a step copies whole files whose live bytes fit on the disk, and deletes them before the next step.

use std::collections::BTreeMap;

use pagefork_layers::SparseFile;
use pagefork_types::Result;

use crate::{
    node::Node,
    rewrite::{RewriteKind, RewritePlan},
};

/// A step with several files takes at most this fraction of the free space.
const STEP_SPACE_DIVISOR: u64 = 8;

fn sum_live_bytes(file: &SparseFile) -> u64 {
    file.objects.iter().map(|(_, length)| length).sum()
}

impl Node {
    /// Copies live objects out of the sparsest files, until at most `max_dead_ratio` is dead space.
    pub async fn relocate_objects(&self, max_dead_ratio: f64) -> Result<()> {
        let store = self.store.clone();
        let plan_relocation = move || store.plan_relocation(max_dead_ratio);
        let mut files = self.environment.run_blocking(plan_relocation).await.into_iter().peekable();
        let mut result = Ok(());
        while let Some(file) = files.next() {
            let mut live_bytes = sum_live_bytes(&file);
            let balance = self.reclaim_space(live_bytes).await;
            if live_bytes > self.ledger.get_collection_limit_bytes() {
                continue;
            }
            let max_bytes = self.get_max_batch_bytes().min(balance.free_bytes / STEP_SPACE_DIVISOR);
            let mut step_files = vec![file];
            while let Some(file) = files.next_if(|it| live_bytes + sum_live_bytes(it) <= max_bytes)
            {
                live_bytes += sum_live_bytes(&file);
                step_files.push(file);
            }
            result = result.and(self.empty_files(step_files, balance.is_short(live_bytes)).await);
        }
        self.release_resources().await;
        result
    }

    async fn empty_files(&self, mut files: Vec<SparseFile>, is_space_short: bool) -> Result<()> {
        // Moving the input of a running merge would waste that merge.
        let is_merging =
            |key| self.store.get_segment(key).is_some_and(|segment| segment.get_merge_floor() > 0);
        if is_space_short {
            files.retain(|file| !file.objects.iter().any(|&(key, _)| is_merging(key)));
        }
        let mut sizes = BTreeMap::<_, u64>::new();
        for &(key, length) in files.iter().flat_map(|file| &file.objects) {
            *sizes.entry(key).or_default() += length;
        }
        let plans = (sizes.into_iter())
            .filter(|&(key, _)| !is_merging(key))
            .map(|(key, size_bytes)| RewritePlan { key, merge_from: None, size_bytes });
        let file_ids = files.iter().map(|file| file.file_id).collect();
        self.run_plans(RewriteKind::Compaction, plans.collect(), file_ids).await
    }
}
