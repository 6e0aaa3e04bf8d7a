//! Refuses page writes that too few storage nodes have disk space for.
//!
//! Without this, the backlog would grow past what those nodes can hold in memory, and they could then
//! serve no read of the segment's newest pages.

use pagefork_catalog::Catalog;
use pagefork_types::{NodeId, PageBatch, Result, SegmentKey, TenantId, ensure};

use super::{Delivery, trimmer::MIN_DURABLE_REPLICA_COUNT};

impl Delivery {
    pub(super) fn record_disk_space(&self, node_id: NodeId, is_space_low: bool) {
        if self.low_space_node_ids.read().contains(&node_id) == is_space_low {
            return;
        }
        tracing::warn!(%node_id, is_space_low, "a storage node's free disk space crossed its limit");
        let mut node_ids = self.low_space_node_ids.write();
        if !node_ids.remove(&node_id) {
            node_ids.insert(node_id);
        }
    }

    /// Fails with `StorageFull`, which a client does not take as final while an earlier attempt may be applied.
    pub fn check_disk_space(
        &self,
        catalog: &Catalog,
        tenant_id: TenantId,
        pages: &PageBatch,
    ) -> Result<()> {
        let low_node_ids = self.low_space_node_ids.read();
        if low_node_ids.is_empty() {
            return Ok(());
        }
        let Some(tenant) = catalog.get_tenant(tenant_id) else { return Ok(()) };
        for (index, _) in pages.split_by_segment(tenant.get_info().layout) {
            let key = SegmentKey { tenant_id, index };
            let replicas = match catalog.get_segment(key) {
                Some(segment) => segment.replicas.clone(),
                None => catalog.get_settings().place_segment(key, tenant.is_next_segment_local()),
            };
            let writable_count = replicas.iter().filter(|id| !low_node_ids.contains(id)).count();
            ensure!(
                writable_count >= MIN_DURABLE_REPLICA_COUNT.min(replicas.len()),
                StorageFull,
                "the disks of the storage nodes of segment {key} are full; reads and deletions still work"
            );
        }
        Ok(())
    }
}
