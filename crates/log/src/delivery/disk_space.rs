//! Refuses page writes that too few storage nodes have disk space for.
//!
//! Without this, the backlog would grow past what those nodes can hold in memory, and they could then
//! serve no read of the segment's newest pages.

use std::time::Duration;

use pagefork_catalog::Catalog;
use pagefork_protocol::{record::Record, storage::DiskSpaceStatus, tenant::Engine};
use pagefork_types::{NodeId, Result, SegmentKey, TenantId, ensure};
use tokio::time::{self, Instant};

use super::{Delivery, trimmer::MIN_DURABLE_REPLICA_COUNT};
use crate::partition::PartitionMachine;

/// Exceeds the age of a node's report: it measures its disk every 250 ms, and is polled every 500 ms.
const CONFIRMATION_DELAY: Duration = Duration::from_millis(800);

impl PartitionMachine {
    /// Fails with `StorageFull`, which a client does not take as final while an earlier attempt may be applied.
    ///
    /// A refusal that depends on a new report waits, because the other nodes may have freed space before it.
    pub async fn check_disk_space(&self, tenant_id: TenantId, record: &Record) -> Result<()> {
        let check_reports = |min_low_duration| {
            let state = self.0.read();
            state.leader.as_ref().map_or(Ok(()), |leader| {
                leader.delivery.check_reports(&state.catalog, tenant_id, record, min_low_duration)
            })
        };
        if check_reports(Duration::ZERO).is_ok() {
            return Ok(());
        }
        check_reports(CONFIRMATION_DELAY)?;
        time::sleep(CONFIRMATION_DELAY).await;
        check_reports(Duration::ZERO)
    }
}

impl Delivery {
    pub(super) fn record_disk_space(&self, node_id: NodeId, status: DiskSpaceStatus) {
        let status = Some(status).filter(|status| *status != DiskSpaceStatus::default());
        if self.low_space_nodes.read().get(&node_id).map(|(status, _)| status) == status.as_ref() {
            return;
        }
        tracing::warn!(%node_id, ?status, "a storage node's free disk space crossed a limit");
        let mut nodes = self.low_space_nodes.write();
        let low_since = nodes.remove(&node_id).map_or_else(Instant::now, |(_, time)| time);
        nodes.extend(status.map(|status| (node_id, (status, low_since))));
    }

    /// Ignores the nodes that have been low on space for less than `min_low_duration`.
    fn check_reports(
        &self,
        catalog: &Catalog,
        tenant_id: TenantId,
        record: &Record,
        min_low_duration: Duration,
    ) -> Result<()> {
        let low_nodes = self.low_space_nodes.read();
        if low_nodes.is_empty() {
            return Ok(());
        }
        let Some((tenant, pages)) = catalog.get_tenant(tenant_id).zip(record.get_pages()) else {
            return Ok(());
        };
        // PostgreSQL sets `may_use_storage_reserve` on every commit.
        let is_deletion = tenant.get_info().engine == Engine::Sqlite
            && matches!(record, Record::Commit(commit) if commit.may_use_storage_reserve);
        let is_writable = |node_id: &&NodeId| {
            let status =
                low_nodes.get(node_id).filter(|(_, time)| time.elapsed() >= min_low_duration);
            status.is_none_or(|(status, _)| {
                let tenant_ids = if is_deletion {
                    &status.read_only_tenant_ids
                } else {
                    &status.refused_tenant_ids
                };
                !status.is_low && !tenant_ids.contains(&tenant_id)
            })
        };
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
