//! Chooses the replicas of a new segment, and replacements for lost ones, by rendezvous hashing.

use pagefork_protocol::cluster::NodeState;
use pagefork_types::{NodeId, Result, SegmentKey, ensure};
use smallvec::SmallVec;

use crate::{PartitionSettings, PlacementChange, Segment, StorageNode};

impl PartitionSettings {
    pub(crate) fn check_placement_is_possible(&self) -> Result<()> {
        let (node_count, replica_count) =
            (self.storage_nodes.len(), self.storage_replica_count as usize);
        ensure!(
            node_count >= replica_count.max(1),
            Unavailable,
            "{node_count} storage nodes have joined, but a segment needs {replica_count} replicas"
        );
        Ok(())
    }

    pub fn place_segment(&self, segment: SegmentKey) -> SmallVec<[NodeId; 4]> {
        let mut replicas = SmallVec::new();
        for _ in 0..self.storage_replica_count {
            replicas.extend(self.choose_node(segment, &replicas).map(|node| node.id));
        }
        replicas
    }

    /// Returns the next step toward a full set of replicas on nodes that are not lost, if one is
    /// possible now. The caller applies `KeepReplicas` only once those replicas are complete.
    pub fn plan_placement_change(
        &self,
        key: SegmentKey,
        segment: &Segment,
    ) -> Option<PlacementChange> {
        let replica_count = self.storage_replica_count as usize;
        let is_live = |node_id: &NodeId| {
            self.find_node(*node_id).is_none_or(|node| node.state != NodeState::Lost)
        };
        let live_replicas: SmallVec<_> =
            segment.replicas.iter().copied().filter(is_live).take(replica_count).collect();
        if live_replicas.len() == replica_count {
            return (segment.replicas.len() > replica_count)
                .then_some(PlacementChange::KeepReplicas(live_replicas));
        }
        let node = self
            .choose_node(key, &live_replicas)
            .filter(|node| node.state == NodeState::Healthy)?;
        Some(PlacementChange::AddReplica(node.id))
    }

    /// Chooses a node beside `replicas`. Prefers one that is not lost, then a new failure domain, then
    /// a healthy one.
    fn choose_node(&self, segment: SegmentKey, replicas: &[NodeId]) -> Option<&StorageNode> {
        let segment_hash = mix_bits(mix_bits(segment.tenant_id.0) ^ u64::from(segment.index.0));
        let used_domains: SmallVec<[_; 4]> = replicas
            .iter()
            .filter_map(|&node_id| Some(&self.find_node(node_id)?.failure_domain))
            .collect();
        self.storage_nodes.iter().filter(|node| !replicas.contains(&node.id)).min_by_key(|node| {
            (
                node.state == NodeState::Lost,
                used_domains.iter().filter(|&&domain| *domain == node.failure_domain).count(),
                node.state != NodeState::Healthy,
                mix_bits(segment_hash ^ u64::from(node.id.0)),
            )
        })
    }

    fn find_node(&self, node_id: NodeId) -> Option<&StorageNode> {
        Some(
            &self.storage_nodes
                [self.storage_nodes.binary_search_by_key(&node_id, |node| node.id).ok()?],
        )
    }
}

/// The SplitMix64 finalizer. Replicas replay placement, so it must not change between releases.
fn mix_bits(mut value: u64) -> u64 {
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}
