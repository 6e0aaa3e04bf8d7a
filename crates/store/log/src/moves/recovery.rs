//! Finds the moves that a partition's log has lost.
//!
//! Invariants:
//! - After a forced recovery, the partition serves and delivers nothing until it has dropped each tenant that has
//!   moved away. The records of its stale copy would replace that tenant's newer pages on storage nodes.
//! - It drops a tenant only once another partition has stated that it holds or has purged that tenant.
//! - It replaces a tombstone only once the target of that move has applied the decision.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures_util::future::try_join_all;
use pagefork_catalog::MoveStep;
use pagefork_membership::Cluster;
use pagefork_protocol::tenant_moves::{
    ListTenantLocations, ListTenantMoves, ReclaimTenant, TenantMoveList,
};
use pagefork_types::{PartitionId, Result, TenantId, TenantLocation, ensure};
use tokio::time;

use super::{REQUEST_TIMEOUT, query_peer};
use crate::{node::LogNode, partition::Partition};

const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Precedes a leader's work for its tenants.
pub(crate) async fn correct_locations(partition: &Partition, cluster: &Cluster) {
    while let Err(error) = try_correct_locations(partition, cluster).await {
        tracing::warn!(%error, partition_id = %partition.id, "cannot check which tenants have moved");
        time::sleep(RETRY_DELAY).await;
    }
}

async fn try_correct_locations(partition: &Partition, cluster: &Cluster) -> Result<()> {
    let catalog = partition.machine.0.read().catalog.clone();
    // Old disks can revive a log without a forced recovery.
    let mut locations = Vec::from_iter(cluster.get_map().list_tenant_locations());
    if catalog.needs_location_check() {
        ensure!(
            catalog.list_incoming_moves().next().is_none(),
            Unavailable,
            "a move to the partition awaits its decision"
        );
        locations.extend(fetch_locations(cluster, partition.id).await?);
    } else {
        locations.retain(|&(tenant_id, _)| catalog.get_tenant(tenant_id).is_some());
    }
    locations.retain(|&(tenant_id, location)| location > catalog.get_location(tenant_id));
    if locations.is_empty() && !catalog.needs_location_check() {
        return Ok(());
    }
    locations.sort_by(|left, right| right.cmp(left));
    locations.dedup_by_key(|&mut (tenant_id, _)| tenant_id);
    let mut resolved_target_ids = BTreeSet::new();
    for (tenant_id, location) in &mut locations {
        let (tenant_id, holder_id) = (*tenant_id, partition.id);
        // Without the tombstone, the decision would be `Cancelled`, and a recovered target would discard the only copy.
        if let Some(TenantLocation { partition_id, .. }) = catalog.get_tombstone(tenant_id) {
            let request = ListTenantLocations { partition_id, source_id: holder_id };
            if resolved_target_ids.insert(partition_id) {
                query_peer(cluster, partition_id, &request).await?;
            }
        }
        while catalog.get_tenant(tenant_id).is_some() && location.partition_id != holder_id {
            let request = ReclaimTenant { tenant_id, location: *location, holder_id };
            *location = query_peer(cluster, location.partition_id, &request).await?;
            if *location == request.location {
                break;
            }
        }
    }
    partition
        .propose_move_step(MoveStep::CorrectLocations { partition_id: partition.id, locations })
        .await
}

/// Asks the controller and the targets of its unfinished moves, or else all other partitions.
async fn fetch_locations(
    cluster: &Cluster,
    source_id: PartitionId,
) -> Result<Vec<(TenantId, TenantLocation)>> {
    let response = time::timeout(REQUEST_TIMEOUT, cluster.query_controller(&ListTenantMoves)).await;
    let (locations, partition_ids) = match response {
        Ok(Ok(TenantMoveList { locations, pending_target_ids })) => (locations, pending_target_ids),
        _ => (Vec::new(), cluster.get_map().list_founded_partitions().map(|it| it.id).collect()),
    };
    let queries =
        partition_ids.into_iter().filter(|&id| id != source_id).map(|partition_id| async move {
            query_peer(cluster, partition_id, &ListTenantLocations { partition_id, source_id })
                .await
        });
    Ok(try_join_all(queries).await?.into_iter().flatten().chain(locations).collect())
}

pub(super) async fn list_tenant_locations(
    node: Arc<LogNode>,
    ListTenantLocations { partition_id, source_id }: ListTenantLocations,
) -> Result<Vec<(TenantId, TenantLocation)>> {
    // Two recovered partitions wait for each other's answer, so this precedes their own checks.
    let partition = node.find_partition(partition_id)?;
    partition.group.confirm_leadership().await?;
    let catalog = partition.machine.0.read().catalog.clone();
    ensure!(
        catalog.list_incoming_moves().all(|tenant_move| tenant_move.source_id != source_id),
        Unavailable,
        "a move from partition {source_id} to partition {partition_id} awaits its decision"
    );
    Ok(catalog.list_tenant_locations().collect())
}

/// Like [`list_tenant_locations`], this precedes the partition's own check.
pub(super) async fn cede_tenant(
    node: Arc<LogNode>,
    request: ReclaimTenant,
) -> Result<TenantLocation> {
    let partition = node.find_partition(request.location.partition_id)?;
    partition.propose_move_step(MoveStep::Reclaim(request)).await?;
    Ok(partition.machine.0.read().catalog.get_location(request.tenant_id))
}
