//! Merges that are too large to be part of a flush.

use std::{collections::BTreeSet, sync::Arc};

use pagefork_types::{Result, SegmentKey};
use parking_lot::Mutex;
use tokio::{sync::Notify, time};

use crate::{
    node::Node,
    policy::choose_compaction,
    rewrite::{RewriteKind, RewritePlan},
};

#[derive(Default)]
pub(crate) struct CompactionQueue {
    segments: Mutex<BTreeSet<SegmentKey>>,
    signal: Notify,
}

impl Node {
    /// Queues the segment if it has layers to merge.
    pub fn queue_compaction(&self, key: SegmentKey) {
        if self.plan_compaction(key).is_some() {
            self.compaction_queue.segments.lock().insert(key);
            self.compaction_queue.signal.notify_one();
        }
    }

    fn plan_compaction(&self, key: SegmentKey) -> Option<RewritePlan> {
        let sizes = self.store.get_segment(key)?.list_layer_sizes();
        let index = choose_compaction(&sizes, &self.config).filter(|_| !self.is_damaged(key))?;
        Some(RewritePlan { key, merge_from: Some(index), size_bytes: sizes[index..].iter().sum() })
    }

    pub async fn run_compactions(self: Arc<Self>) {
        loop {
            self.compaction_queue.signal.notified().await;
            let keys = std::mem::take(&mut *self.compaction_queue.segments.lock());
            let plans = keys.into_iter().filter_map(|key| self.plan_compaction(key)).collect();
            for batch in self.split_into_batches(plans) {
                self.refresh_retention(batch.iter().map(|plan| plan.key.tenant_id)).await;
                // The layers may have changed while the earlier batches ran.
                let plans =
                    batch.iter().filter_map(|plan| self.plan_compaction(plan.key)).collect();
                if self.run_plans(RewriteKind::Compaction, plans, BTreeSet::new()).await.is_err() {
                    time::sleep(self.config.retry_interval).await;
                }
            }
        }
    }

    pub async fn compact_everything(&self) -> Result<()> {
        let segments = self.store.list_segments();
        self.fetch_retention(segments.iter().map(|segment| segment.key.tenant_id).collect())
            .await?;
        let plans: Vec<_> = (self.remove_purged_segments(segments).await?.into_iter())
            .map(|segment| RewritePlan {
                key: segment.key,
                merge_from: Some(0),
                size_bytes: segment.get_summary().to_status().physical_bytes,
            })
            .collect();
        self.run_plans(RewriteKind::Collection, plans, BTreeSet::new()).await?;
        self.relocate_objects(0.0).await
    }
}
