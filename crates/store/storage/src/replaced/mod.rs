//! Removes the replicas that the log has replaced while this node was away.
//!
//! The log may give a segment back to this node at any time, so its answer counts only for segments
//! that it has not mentioned since the question was sent, and from then on the segment reports nothing
//! as durable.

mod candidates;

use std::sync::Arc;

use futures_util::future::join_all;
use pagefork_layers::Segment;
use pagefork_protocol::{
    cluster::NodeRole, retention::ListReplacedSegments, storage::ApproveRemovals,
};
use pagefork_types::{NodeId, PartitionId, Result, SegmentKey, error};
use rustc_hash::FxHashSet;
use tokio::time;

pub(crate) use self::candidates::RemovalCandidates;
use crate::node::Node;

impl Node {
    /// Only the sweep calls this.
    pub async fn remove_replaced_segments(&self, segments: &[Arc<Segment>]) -> Result<()> {
        let keys: Vec<_> = segments.iter().map(|segment| segment.key).collect();
        *self.removal_candidates.0.lock() = keys.iter().copied().collect();
        let mut guards = Vec::new();
        let (replaced_keys, result) = self.list_replaced_segments(&keys).await;
        for key in replaced_keys {
            guards.extend(self.store.get_segment(key).and_then(|segment| segment.try_lock()));
        }
        {
            // Held until the removals have begun, so that a request either prevents one or sees it.
            let mut candidates = self.removal_candidates.0.lock();
            guards.retain(|guard| candidates.contains(&guard.key) && !guard.is_fenced());
            guards.iter().for_each(|guard| guard.begin_removal());
            *candidates = FxHashSet::default();
        }
        if !guards.is_empty() {
            let store = self.store.clone();
            self.environment.run_blocking(move || store.remove_segments(guards)).await?;
            // A request during the removal may have been answered from a removed segment.
            self.change_incarnation();
        }
        result
    }

    async fn list_removable_segments(
        &self,
        node_id: NodeId,
        partition_id: PartitionId,
        segments: Vec<SegmentKey>,
    ) -> Result<Vec<SegmentKey>> {
        let request = ListReplacedSegments { partition_id, node_id, segments };
        let unlisted_keys = self.cluster.query_partition(partition_id, &request).await?;
        if unlisted_keys.is_empty() {
            return Ok(unlisted_keys);
        }
        let copies = unlisted_keys.into_iter().map(|key| (key, self.get_replica_status(key)));
        let partition_addresses = self.cluster.get_map().list_replica_addresses(partition_id);
        let request = ApproveRemovals {
            partition_id,
            node_id,
            copies: copies.collect(),
            partition_addresses,
        };
        self.cluster.query_partition(partition_id, &request).await
    }

    /// Returns the answers of the partitions that responded, and the first error of the others.
    async fn list_replaced_segments(&self, keys: &[SegmentKey]) -> (Vec<SegmentKey>, Result<()>) {
        let map = self.cluster.get_map();
        let mut nodes = map.list_nodes(NodeRole::Storage);
        let Some(node) = nodes.find(|node| node.descriptor.address == self.address) else {
            return (Vec::new(), Err(error!(Unavailable, "this node is not in the cluster map")));
        };
        let partitions = self.cluster.group_by_partition(keys.iter().copied(), |key| key.tenant_id);
        let queries = partitions.into_iter().map(async |(partition_id, keys)| {
            let response = self.list_removable_segments(node.id, partition_id, keys);
            // It covers two requests.
            let timeout = 2 * self.config.retention_timeout;
            (time::timeout(timeout, response).await)
                .map_err(|_| error!(Unavailable, "the log did not respond within {timeout:?}"))?
        });
        let responses = join_all(queries.collect::<Vec<_>>()).await;
        let replaced_keys = responses.iter().flatten().flatten().copied().collect();
        (replaced_keys, responses.into_iter().try_for_each(|response| response.map(drop)))
    }
}
