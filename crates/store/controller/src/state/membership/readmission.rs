//! Lists a log partition again that a forced recovery has lost. Tenants of the directory may have moved to it.

use std::sync::Arc;

use pagefork_protocol::cluster::{NodeRole, PartitionInfo, ReadmitPartition};

use super::{Membership, UNASSIGNED_CELL_ID};

impl Membership {
    pub(in crate::state) fn readmit_partition(&mut self, request: ReadmitPartition) {
        let ReadmitPartition { partition_id, mut replicas, map_version } = request;
        let Err(index) = self.map.partitions.binary_search_by_key(&partition_id, |it| it.id) else {
            return self.mark_founded(&[partition_id]);
        };
        replicas.retain(|(node_id, descriptor)| match self.find_node(&descriptor.address) {
            Some(node) => node.descriptor.role == NodeRole::Log,
            None => self.has_forgotten_node(*node_id, &descriptor.address, map_version),
        });
        if Some(partition_id) > self.max_lost_partition_id
            || replicas.len() < self.map.log_replica_count as usize
        {
            return;
        }
        let mut replica_ids = Vec::new();
        for (node_id, descriptor) in replicas {
            let known_id = self.find_node(&descriptor.address).map(|node| node.id);
            replica_ids.push(known_id.unwrap_or_else(|| {
                self.insert_node(node_id, descriptor);
                self.modify_node(node_id).id
            }));
        }
        let partition = PartitionInfo::new(partition_id, replica_ids);
        Arc::make_mut(&mut self.map).partitions.insert(index, partition);
        self.modify_partition(partition_id).cell_id = UNASSIGNED_CELL_ID;
        self.update_layout();
    }
}
