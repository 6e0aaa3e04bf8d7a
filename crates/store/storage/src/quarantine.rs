//! Deletes the files that damage found at startup left without a segment, once nothing can need them.

use std::{sync::Arc, time::Duration};

use pagefork_protocol::verification::CountSegments;
use pagefork_types::{Result, ensure, error};
use tokio::time;

use crate::node::Node;

/// Exceeds the time for which a leader waits for the reports of storage nodes.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

impl Node {
    /// The files' segments are unknown, so every segment of the cluster must be safe without them. The
    /// repair of this node is not awaited, because it may need their space.
    async fn release_quarantined_files(&self) -> Result<()> {
        let store = self.store.clone();
        let map = self.cluster.get_map();
        ensure!(!map.partitions.is_empty(), Unavailable, "the cluster map lists no partition");
        for partition_id in map.partitions.iter().map(|partition| partition.id) {
            let request = CountSegments { partition_id };
            let response = self.cluster.query_partition(partition_id, &request);
            let counts = time::timeout(REQUEST_TIMEOUT, response).await.map_err(|_| {
                error!(
                    Unavailable,
                    "partition {partition_id} did not respond in {REQUEST_TIMEOUT:?}"
                )
            })??;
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
