//! Refuses page writes that too few storage nodes can write to their disks.
//!
//! Without this, the backlog would grow past what those nodes can hold in memory, and they could then
//! serve no read of the segment's newest pages.

use std::{collections::BTreeMap, time::Duration};

use pagefork_catalog::{Catalog, Tenant};
use pagefork_protocol::{
    record::Record,
    storage::{DiskSpaceStatus, MAX_SMALL_DELETION_BYTES, WriteRestriction},
};
use pagefork_types::{ErrorCode, NodeId, Result, SegmentKey, TenantId, ensure, error};
use tokio::time::{self, Instant};

use super::{Delivery, trimmer::MIN_DURABLE_REPLICA_COUNT};
use crate::partition::PartitionMachine;

/// Exceeds the age of a node's report: it measures its disk every 250 ms, and is polled every 500 ms.
const CONFIRMATION_DELAY: Duration = Duration::from_millis(800);
/// Exceeds the age of a report during a bulk write to a nearly full disk, which is measured every 50 ms and
/// polled every 40 ms. A stage has at most 3 MiB in flight, so it advances by that much between two checks.
const RATIONED_STAGING_DELAY: Duration = Duration::from_millis(150);
/// A flush or a collection can end a restriction briefly, so the delay applies for this much longer.
const RATIONED_STAGING_DURATION: Duration = Duration::from_secs(30);

impl PartitionMachine {
    /// Fails with `StorageFull`, which a client does not take as final while an earlier attempt may be applied.
    /// Fails with `Unavailable` if enough nodes have space, but their flushes fail.
    ///
    /// A refusal that depends on a new report waits, because the other nodes may have freed space before it.
    pub async fn check_disk_space(&self, tenant_id: TenantId, record: &Record) -> Result<()> {
        if self.needs_staging_delay(tenant_id, record) {
            time::sleep(RATIONED_STAGING_DELAY).await;
        }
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

    /// PostgreSQL persists buffered pages after its statements are refused. A stage that was committed between
    /// two reports could use up all of the tenant's shares, and the WAL of `DROP` would then never be admitted.
    fn needs_staging_delay(&self, tenant_id: TenantId, record: &Record) -> bool {
        if !record.continues_stage() {
            return false;
        }
        let state = self.0.read();
        let (Some(leader), Some(tenant)) = (&state.leader, state.catalog.get_tenant(tenant_id))
        else {
            return false;
        };
        let restricted_time = leader.delivery.last_restricted_times.lock().get(&tenant_id).copied();
        (restricted_time.is_some_and(|time| time.elapsed() < RATIONED_STAGING_DURATION)
            || leader.delivery.is_tenant_rationed(tenant_id, tenant))
            && !tenant.get_info().engine.get_policy().tolerates_io_errors
    }
}

/// Returns whether a record can become durable without the nodes for which `is_refusing` holds.
fn has_enough_replicas(replicas: &[NodeId], is_refusing: impl Fn(&NodeId) -> bool) -> bool {
    let writable_count = replicas.iter().filter(|node_id| !is_refusing(node_id)).count();
    writable_count >= MIN_DURABLE_REPLICA_COUNT.min(replicas.len())
}

/// Returns the strictest restriction that admits `record`.
fn find_max_restriction(tenant: &Tenant, record: &Record) -> WriteRestriction {
    // Every commit of PostgreSQL may use the reserve. Its query node refuses statements instead, by
    // `is_tenant_rationed`, but that does not stop the initialization of a new tenant.
    if !tenant.may_use_storage_reserve(record) || tenant.list_segments().next().is_none() {
        return WriteRestriction::Unrestricted;
    }
    match record {
        _ if record.is_commit() && record.get_page_bytes() <= Some(MAX_SMALL_DELETION_BYTES) => {
            WriteRestriction::SmallDeletionsOnly
        }
        _ => WriteRestriction::DeletionsOnly,
    }
}

impl Delivery {
    /// Returns whether the node last reported a failed flush, or no free space.
    pub(super) fn is_node_unwritable(&self, node_id: NodeId) -> bool {
        self.low_space_nodes.read().get(&node_id).is_some_and(|(status, _)| {
            status.flush_error.is_some() || status.restriction != WriteRestriction::Unrestricted
        })
    }

    pub fn list_flush_errors(&self) -> BTreeMap<NodeId, String> {
        (self.low_space_nodes.read().iter())
            .filter_map(|(&node_id, (status, _))| {
                Some((node_id, status.flush_error.clone()?.message))
            })
            .collect()
    }

    /// Returns whether one of the tenant's segments accepts at most deletions, for lack of space.
    pub fn is_tenant_rationed(&self, tenant_id: TenantId, tenant: &Tenant) -> bool {
        let node_ids: Vec<_> = (self.low_space_nodes.read().iter())
            .filter(|(_, (status, _))| {
                status.get_restriction(tenant_id) != WriteRestriction::Unrestricted
            })
            .map(|(&node_id, _)| node_id)
            .collect();
        !node_ids.is_empty()
            && tenant.list_segments().any(|(_, segment)| {
                !has_enough_replicas(&segment.replicas, |id| node_ids.contains(id))
            })
    }

    pub(super) fn record_disk_space(&self, node_id: NodeId, status: DiskSpaceStatus) {
        let status = Some(status).filter(|status| *status != DiskSpaceStatus::default());
        if self.low_space_nodes.read().get(&node_id).map(|(status, _)| status) == status.as_ref() {
            return;
        }
        tracing::warn!(%node_id, ?status, "a storage node's disk status changed");
        let mut nodes = self.low_space_nodes.write();
        if let Some((previous_status, _)) = nodes.get(&node_id) {
            let (mut times, now) = (self.last_restricted_times.lock(), Instant::now());
            times.retain(|_, time| now - *time < RATIONED_STAGING_DURATION);
            times.extend(previous_status.tenant_restrictions.keys().map(|&id| (id, now)));
        }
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
        let Some(tenant) = catalog.get_tenant(tenant_id) else {
            return Ok(());
        };
        let max_restriction = find_max_restriction(tenant, record);
        let get_status = |node_id: &NodeId| {
            let (status, time) = low_nodes.get(node_id)?;
            (time.elapsed() >= min_low_duration).then_some(status)
        };
        let lacks_space = |node_id: &NodeId| {
            get_status(node_id)
                .is_some_and(|status| status.get_restriction(tenant_id) > max_restriction)
        };
        let get_flush_error = |node_id: &NodeId| {
            let error = get_status(node_id)?.flush_error.as_ref()?;
            (error.code != ErrorCode::StorageFull).then_some((*node_id, error))
        };
        let layout = tenant.get_info().layout;
        for index in record.list_written_segments(layout) {
            let key = SegmentKey { tenant_id, index };
            let replicas = catalog.predict_replicas(tenant, key);
            ensure!(
                has_enough_replicas(&replicas, lacks_space),
                StorageFull,
                "the disks of the storage nodes of segment {key} are full, or this tenant has used its share of the remaining space; reads and deletions still work"
            );
            if let Some((node_id, cause)) = replicas.iter().find_map(get_flush_error)
                && !has_enough_replicas(&replicas, |id| {
                    lacks_space(id) || get_flush_error(id).is_some()
                })
            {
                return Err(error!(
                    Unavailable,
                    "too few storage nodes of segment {key} can write to their disks; node {node_id} reports: {cause}"
                ));
            }
        }
        Ok(())
    }
}
