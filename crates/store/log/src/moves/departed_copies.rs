//! Trims, drops and restores the copies that a source keeps of the tenants that have moved away.

use std::{sync::Arc, time::Duration};

use futures_util::future::join_all;
use pagefork_catalog::MoveStep;
use pagefork_membership::Cluster;
use pagefork_protocol::tenant_moves::{GetTenantResidences, RestoreDepartedCopy};
use pagefork_types::{Result, TenantLocation};
use tokio::time;

use super::query_peer;
use crate::{node::LogNode, partition::Partition};

/// Adds to the time until a purged tenant's pages are erased.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// Drops a copy when it expires or its tenant is purged, and its pages when they are durable. Never returns.
pub(super) async fn maintain_departed_copies(partition: &Partition, cluster: &Cluster) {
    loop {
        time::sleep(CHECK_INTERVAL).await;
        let catalog = &partition.machine.0.read().catalog.clone();
        let now = partition.group.get_quorum_time();
        for copy in catalog.list_departed_copies() {
            cluster.record_tenant_location(copy.tenant_id, catalog.get_location(copy.tenant_id));
        }
        let groups = cluster.group_by_partition(catalog.list_departed_copies(), |it| it.tenant_id);
        let checks = groups.into_iter().map(|(partition_id, copies)| async move {
            let tenant_ids = copies.iter().map(|copy| copy.tenant_id).collect();
            let request = GetTenantResidences { partition_id, tenant_ids };
            let residences = query_peer(cluster, partition_id, &request).await.unwrap_or_default();
            let mut steps = Vec::new();
            for (index, copy) in copies.into_iter().enumerate() {
                let (tenant_id, residence) = (copy.tenant_id, residences.get(index));
                residence.inspect(|it| cluster.record_tenant_location(tenant_id, it.location));
                let location = catalog.get_location(tenant_id);
                let residence = residence.filter(|it| it.is_resident && it.location >= location);
                if copy.expires_at <= now || residence.is_some_and(|it| it.is_purged) {
                    steps.push(MoveStep::DropDepartedCopy { tenant_id, location });
                } else if let Some(durable_lsn) = copy.backlog_lsn
                    && residence.is_some_and(|it| it.durable_lsn >= Some(durable_lsn))
                {
                    steps.push(MoveStep::TrimDepartedCopy { tenant_id, durable_lsn });
                }
            }
            // After a failure, the next round proposes the step again.
            join_all(steps.into_iter().map(|step| partition.propose_move_step(step))).await;
        });
        join_all(Vec::from_iter(checks)).await;
    }
}

/// Precedes the partition's own location check, because two recovered partitions wait for each other.
pub(super) async fn restore_departed_copy(
    node: Arc<LogNode>,
    request: RestoreDepartedCopy,
) -> Result<TenantLocation> {
    let partition = node.find_partition(request.location.partition_id)?;
    partition.accounts.remove_tenant(request.tenant_id);
    partition.propose_move_step(MoveStep::RestoreDepartedCopy(request)).await?;
    let state = partition.machine.0.read();
    if let Some(leader) = &state.leader {
        leader.delivery.request_placement_scan();
    }
    Ok(state.catalog.get_location(request.tenant_id))
}
