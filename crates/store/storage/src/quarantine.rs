//! Deletes the files that damage found at startup left without a segment, once nothing can need them.

use std::sync::Arc;

use pagefork_types::{Result, ensure, error};
use tokio::time;

use crate::node::Node;

impl Node {
    /// The files' segments are unknown, so every segment of the cluster must be safe without them. The
    /// repair of this node is not awaited, because it may need their space.
    async fn release_quarantined_files(&self) -> Result<()> {
        let store = self.store.clone();
        let map = self.cluster.get_map();
        ensure!(!map.partitions.is_empty(), Unavailable, "the cluster map lists no partition");
        let cluster_counts = self.cluster.count_segments(&map).await;
        ensure!(
            !cluster_counts.overlaps_move,
            Unavailable,
            "a tenant is moving between log partitions"
        );
        for partition_id in map.partitions.iter().map(|partition| partition.id) {
            let counts = (cluster_counts.partitions.get(&partition_id))
                .ok_or_else(|| error!(Unavailable, "partition {partition_id} did not respond"))?;
            ensure!(
                counts.critical_count == 0,
                Unavailable,
                "{} segments of partition {partition_id} have too few complete replicas",
                counts.critical_count
            );
        }
        self.environment.run_blocking(move || store.release_quarantined_files()).await;
        Ok(())
    }

    pub async fn run_quarantine(self: Arc<Self>) {
        loop {
            time::sleep(self.config.sweep_interval).await;
            match self.release_quarantined_files().await {
                Ok(()) => return tracing::info!("deleting the quarantined layer files"),
                Err(error) => tracing::warn!(%error, "keeping the quarantined layer files"),
            }
        }
    }
}
