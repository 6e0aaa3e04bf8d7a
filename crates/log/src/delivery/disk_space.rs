//! Refuses page writes that too few storage nodes have disk space for.
//!
//! Without this, the backlog would grow past what those nodes can hold in memory, and they could then
//! serve no read of the segment's newest pages.

use pagefork_catalog::Catalog;
use pagefork_protocol::storage::DiskSpaceStatus;
use pagefork_types::{NodeId, PageBatch, Result, SegmentKey, TenantId, ensure};

use super::{Delivery, trimmer::MIN_DURABLE_REPLICA_COUNT};

impl Delivery {
    pub(super) fn record_disk_space(&self, node_id: NodeId, status: DiskSpaceStatus) {
        let status = Some(status).filter(|status| *status != DiskSpaceStatus::default());
        if self.low_space_nodes.read().get(&node_id) == status.as_ref() {
            return;
        }
        tracing::warn!(%node_id, ?status, "a storage node's free disk space crossed a limit");
        let mut nodes = self.low_space_nodes.write();
        nodes.remove(&node_id);
        nodes.extend(status.map(|status| (node_id, status)));
    }

    /// Fails with `StorageFull`, which a client does not take as final while an earlier attempt may be applied.
    pub fn check_disk_space(
        &self,
        catalog: &Catalog,
        tenant_id: TenantId,
        pages: &PageBatch,
    ) -> Result<()> {
        let low_nodes = self.low_space_nodes.read();
        if low_nodes.is_empty() {
            return Ok(());
        }
        let is_writable = |node_id: &&NodeId| {
            let status = low_nodes.get(node_id);
            status.is_none_or(|status| {
                !status.is_low && !status.refused_tenant_ids.contains(&tenant_id)
            })
        };
        let Some(tenant) = catalog.get_tenant(tenant_id) else { return Ok(()) };
        for (index, _) in pages.split_by_segment(tenant.get_info().layout) {
            let key = SegmentKey { tenant_id, index };
            let replicas = match catalog.get_segment(key) {
                Some(segment) => segment.replicas.clone(),
                None => catalog.get_settings().place_segment(key, tenant.is_next_segment_local()),
            };
            let writable_count = replicas.iter().filter(is_writable).count();
            ensure!(
                writable_count >= MIN_DURABLE_REPLICA_COUNT.min(replicas.len()),
                StorageFull,
                "the disks of the storage nodes of segment {key} are full, or this tenant has used its share of the remaining space; reads and deletions still work"
            );
        }
        Ok(())
    }
}
