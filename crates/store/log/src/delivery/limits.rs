//! Combines the limits that storage nodes report.

use std::sync::atomic::Ordering;

use pagefork_protocol::cluster::{ClusterMap, NodeRole, NodeState};
use pagefork_types::TenantId;

use super::Delivery;

/// The rest of a storage node's capacity covers its reserve for light tenants, its limit per tenant, and the
/// commits that cross a backlog's limit.
const USABLE_CAPACITY_PERCENT: u64 = 80;

impl Delivery {
    /// Returns the lowest rate, in bytes per second, to which a responding node limits the tenant.
    pub fn find_write_limit(&self, tenant_id: TenantId) -> Option<u64> {
        (self.queues.read().values())
            .filter(|queue| !queue.is_failing.load(Ordering::Relaxed))
            .filter_map(|queue| queue.limits.lock().as_ref()?.write_rates.get(&tenant_id).copied())
            .min()
    }

    /// Returns one partition's share of the backlog that the storage nodes can serve from memory while their
    /// disks are full, if segments are spread evenly. Returns `None` until a node has reported.
    pub fn compute_backlog_capacity(&self, map: &ClusterMap) -> Option<u64> {
        let node_capacity_bytes = (self.queues.read().values())
            .filter_map(|queue| Some(queue.limits.lock().as_ref()?.backlog_capacity_bytes))
            .min()?
            .saturating_mul(USABLE_CAPACITY_PERCENT)
            / 100;
        let nodes = (map.list_nodes(NodeRole::Storage))
            .filter(|node| node.state != NodeState::Lost && !node.assignment.is_draining);
        let replica_count = u64::from(map.storage_replica_count);
        let node_count = replica_count.max(nodes.count() as u64);
        let share_bytes = (node_capacity_bytes.saturating_mul(node_count))
            .checked_div(replica_count * map.partitions.len() as u64)?;
        Some(share_bytes.min(node_capacity_bytes))
    }
}
