//! Sends administrative requests to all storage nodes of a temporary cluster.

use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use pagefork_launcher::NodeRole;
use pagefork_protocol::Request;
use pagefork_storage::admin::{
    CompactEverything, DropCaches, FlushEverything, GetStorageStatistics, StorageStatistics,
};

use crate::{temporary_cluster::TemporaryCluster, usage::MaintenanceCounts};

/// Long enough for a full compaction of the largest default data set.
const TIMEOUT: Duration = Duration::from_secs(600);

impl TemporaryCluster {
    async fn call_storage_nodes<R: Request>(&self, request: R) -> Result<Vec<R::Response>> {
        let description = self.nodes.get_description();
        let rpc = self.nodes.get_rpc_client();
        let nodes = description.list_nodes(NodeRole::Storage);
        let calls: Vec<_> = nodes.map(|node| rpc.call(&node.address, &request, TIMEOUT)).collect();
        try_join_all(calls).await.context("a request to a storage node failed")
    }

    pub async fn drop_caches(&self) -> Result<()> {
        self.call_storage_nodes(DropCaches).await.map(drop)
    }

    /// Flushes, compacts fully and collects garbage.
    pub async fn compact_everything(&self) -> Result<()> {
        self.call_storage_nodes(CompactEverything).await.map(drop)
    }

    pub async fn sum_storage_statistic(
        &self,
        get_value: fn(&StorageStatistics) -> u64,
    ) -> Result<u64> {
        Ok(self.call_storage_nodes(GetStorageStatistics).await?.iter().map(get_value).sum())
    }

    /// Returns the disk reads on behalf of page reads.
    pub async fn count_disk_reads(&self) -> Result<u64> {
        self.sum_storage_statistic(|statistics| statistics.store.disk_read_count).await
    }

    pub async fn count_maintenance(&self) -> Result<MaintenanceCounts> {
        let mut counts = MaintenanceCounts::default();
        for statistics in self.call_storage_nodes(GetStorageStatistics).await? {
            counts.flushes += statistics.flush_count;
            counts.compactions += statistics.compaction_count;
            counts.collections += statistics.collection_count;
        }
        Ok(counts)
    }

    /// Writes everything in memory to layer files, and leaves compaction to its ordinary policy.
    pub async fn flush_everything(&self) -> Result<()> {
        self.call_storage_nodes(FlushEverything).await.map(drop)
    }

    /// Restarts every storage node with one more `option` of `pagefork node`.
    pub async fn restart_storage_nodes(&self, option: &str) -> Result<()> {
        for node_id in self.nodes.list_node_ids(NodeRole::Storage) {
            self.nodes.add_node_option(node_id, option);
            self.nodes.restart_node(node_id).await?;
        }
        self.nodes.wait_until_serving().await
    }
}
