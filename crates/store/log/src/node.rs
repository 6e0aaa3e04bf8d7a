//! The state that a log node's handlers share.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use pagefork_membership::NodeContext;
use pagefork_protocol::metrics::Sample;
use pagefork_types::{PartitionId, Result, error};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;

use crate::{partition::Partition, revocation_history::DelayedKeys};

pub(crate) struct LogNode {
    pub context: NodeContext,
    /// See [`crate::LogConfig::max_new_timeline_count`].
    pub max_new_timeline_count: usize,
    pub delayed_keys: Arc<DelayedKeys>,
    pub partitions: RwLock<FxHashMap<PartitionId, OpenPartition>>,
}

pub(crate) struct OpenPartition {
    pub partition: Arc<Partition>,
    pub request_count: AtomicU64,
}

impl LogNode {
    pub fn list_samples(&self) -> Vec<Sample> {
        let partitions =
            Vec::from_iter(self.partitions.read().values().map(|it| it.partition.clone()));
        let led_count = partitions.iter().filter(|it| it.group.check_leadership().is_ok()).count();
        let backlog_bytes =
            partitions.iter().map(|it| it.machine.0.read().catalog.get_backlog_bytes()).sum();
        let rules_versions =
            partitions.iter().map(|it| it.machine.0.read().catalog.get_rules_version());
        vec![
            Sample::from_gauge(
                "log_rules_version",
                "The newest rules that one of its partitions applies",
                rules_versions.max().map_or(0, |version| version as u64 + 1),
            ),
            Sample::from_gauge("log_led_partitions", "Partitions that it leads", led_count as u64),
            Sample::from_gauge(
                "log_backlog_bytes",
                "Records that storage nodes have not made durable",
                backlog_bytes,
            ),
        ]
    }

    pub fn list_led_request_counts(&self) -> Vec<(PartitionId, u64)> {
        let partitions = self.partitions.read();
        let led_partitions =
            partitions.iter().filter(|(_, open)| open.partition.group.check_leadership().is_ok());
        let request_counts =
            led_partitions.map(|(&id, open)| (id, open.request_count.load(Ordering::Relaxed)));
        request_counts.collect()
    }

    /// Counts one request toward the partition's load.
    pub fn find_partition(&self, partition_id: PartitionId) -> Result<Arc<Partition>> {
        self.find_partition_for_batch(partition_id, 1)
    }

    /// Fails unless this node believes that it serves the partition.
    pub fn find_led_partition(&self, partition_id: PartitionId) -> Result<Arc<Partition>> {
        let partition = self.find_partition(partition_id)?;
        partition.check_is_serving()?;
        Ok(partition)
    }

    /// The catalog of the result reflects every record that was acknowledged before the call.
    pub async fn confirm_partition(&self, partition_id: PartitionId) -> Result<Arc<Partition>> {
        let partition = self.find_partition(partition_id)?;
        partition.group.confirm_leadership().await?;
        partition.check_is_serving()?;
        Ok(partition)
    }

    /// Counts each request of a batch, because a busier partition gets larger batches.
    pub fn find_partition_for_batch(
        &self,
        partition_id: PartitionId,
        request_count: usize,
    ) -> Result<Arc<Partition>> {
        let partition = self.partitions.read().get(&partition_id).map(|open| {
            open.request_count.fetch_add(request_count as u64, Ordering::Relaxed);
            open.partition.clone()
        });
        partition.ok_or_else(|| {
            error!(
                Unavailable,
                "log node {} has not opened partition {partition_id}", self.context.address
            )
        })
    }
}
