//! Chooses the replicas of a new segment by rendezvous hashing.

use pagefork_types::{NodeId, Result, SegmentKey, ensure};
use smallvec::SmallVec;

use crate::{PartitionSettings, StorageNode};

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

    /// Prefers distinct failure domains, then healthy nodes.
    pub(crate) fn place_segment(&self, segment: SegmentKey) -> SmallVec<[NodeId; 4]> {
        let segment_hash = mix_bits(mix_bits(segment.tenant_id.0) ^ u64::from(segment.index.0));
        let mut replicas: SmallVec<[&StorageNode; 4]> = SmallVec::new();
        for _ in 0..self.storage_replica_count {
            let candidates = self
                .storage_nodes
                .iter()
                .filter(|node| replicas.iter().all(|replica| replica.id != node.id));
            let best_node = candidates.min_by_key(|node| {
                let same_domain_count = replicas
                    .iter()
                    .filter(|replica| replica.failure_domain == node.failure_domain)
                    .count();
                (same_domain_count, !node.is_healthy, mix_bits(segment_hash ^ u64::from(node.id.0)))
            });
            replicas.extend(best_node);
        }
        replicas.iter().map(|node| node.id).collect()
    }
}

/// The SplitMix64 finalizer. Replicas replay placement, so it must not change between releases.
fn mix_bits(mut value: u64) -> u64 {
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}
