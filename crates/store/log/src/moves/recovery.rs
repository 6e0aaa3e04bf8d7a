//! Finds the moves that a partition's log has lost, and decides which copy of such a tenant continues.
//!
//! Invariants:
//! - A partition that may have lost a move serves nothing until every other partition that may hold its tenants has answered.
//!   The records of a stale copy would replace the tenant's newer pages on storage nodes, and a missing copy would
//!   count as a purge.
//! - The copy that was activated last continues. Only that copy raises its location, so every partition chooses it.
//! - A partition replaces a tombstone only once the target of that move has applied the decision.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures_util::future::{join_all, try_join_all};
use pagefork_catalog::{Catalog, MoveStep};
use pagefork_membership::Cluster;
use pagefork_protocol::{
    cluster::ClusterMap,
    tenant_moves::{
        GetTenantResidences, ListTenantLocations, ReclaimTenant, RestoreDepartedCopy,
        TenantResidence,
    },
};
use pagefork_types::{PartitionId, Result, TenantId, TenantLocation, ensure};
use tokio::time;

use super::{
    RECORD_POLL_INTERVAL,
    partition_discovery::{Discovery, discover_partitions},
    query_peer,
};
use crate::{node::LogNode, partition::Partition};

const RETRY_DELAY: Duration = Duration::from_millis(100);

impl Partition {
    pub(crate) fn require_checked_locations(&self) -> Result<()> {
        ensure!(
            !self.needs_location_check(),
            Unavailable,
            "after its forced recovery, partition {} needs other partitions and a storage node to \
             confirm which tenants have moved: {}",
            self.id,
            self.location_wait_reason.lock().as_deref().unwrap_or("not all have responded")
        );
        Ok(())
    }

    fn needs_location_check(&self) -> bool {
        let catalog = &self.machine.0.read().catalog;
        catalog.needs_location_check()
            || (self.force_recovery.is_some()
                && catalog.get_partition_id().is_none()
                && catalog.get_settings().map_version == 0)
    }

    /// Old disks can revive a log without a forced recovery, and a move can reach the map after a check.
    fn may_have_lost_move(&self, map: &ClusterMap) -> bool {
        self.needs_location_check() || {
            let catalog = self.machine.0.read().catalog.clone();
            map.list_tenant_locations().any(|(id, location)| {
                // A move to the tenant's current partition raises only the map's epoch.
                is_lost_move(&catalog, self.id, id, location)
                    && (location.partition_id != self.id
                        || !catalog.get_residence(self.id, id).is_resident)
            })
        }
    }

    /// Returns whether the operator's list of survivors omits every replica of `partition_id`, and none has responded.
    fn is_declared_destroyed(
        &self,
        map: &ClusterMap,
        partition_id: PartitionId,
        responding_addresses: &BTreeSet<String>,
    ) -> bool {
        let survivors = self.force_recovery.as_deref().unwrap_or_default();
        let replicas = map.list_replica_addresses(partition_id);
        !survivors.is_empty()
            && !replicas.is_empty()
            && replicas
                .iter()
                .all(|it| !survivors.contains(it) && !responding_addresses.contains(it))
    }

    async fn set_locations(
        &self,
        locations: Vec<(TenantId, TenantLocation)>,
        needs_check: bool,
    ) -> Result<()> {
        self.propose_move_step(MoveStep::SetLocations {
            partition_id: self.id,
            locations,
            needs_check,
        })
        .await
    }
}

/// Returns whether `location` shows a move from or to the partition `own_id` that its `catalog` lacks.
fn is_lost_move(
    catalog: &Catalog,
    own_id: PartitionId,
    tenant_id: TenantId,
    location: TenantLocation,
) -> bool {
    let known_location = catalog.get_location(tenant_id);
    location > known_location
        && [location, known_location].iter().any(|it| it.partition_id == own_id)
}

/// Precedes a leader's work for its tenants. Returns once [`run_location_checks`] has corrected the locations.
pub(crate) async fn correct_locations(partition: &Partition, cluster: &Cluster) {
    while partition.may_have_lost_move(&cluster.get_map()) {
        time::sleep(RECORD_POLL_INTERVAL).await;
    }
}

/// Checks the locations at the start of the term, and whenever those of the map change. Never returns.
pub(super) async fn run_location_checks(partition: &Partition, cluster: &Cluster) {
    let mut maps = cluster.subscribe_to_map();
    loop {
        let map = cluster.get_map();
        if let Err(error) = check_locations(partition, cluster, &map).await {
            tracing::warn!(%error, partition_id = %partition.id, "cannot check which tenants have moved");
            *partition.location_wait_reason.lock() = Some(error.message);
            time::sleep(RETRY_DELAY).await;
        } else if maps
            .wait_for(|it| !Arc::ptr_eq(&it.moved_tenants, &map.moved_tenants))
            .await
            .is_err()
        {
            return std::future::pending().await;
        }
    }
}

async fn check_locations(partition: &Partition, cluster: &Cluster, map: &ClusterMap) -> Result<()> {
    let needs_check = partition.may_have_lost_move(map);
    let catalog = partition.machine.0.read().catalog.clone();
    // Only a move can route a tenant's request to another partition than its initial one.
    let needs_partition_id = catalog.get_partition_id().is_none() && !map.moved_tenants.is_empty();
    if needs_partition_id || catalog.needs_location_check() != needs_check {
        partition.set_locations(Vec::new(), needs_check).await?;
    }
    if needs_check { apply_lost_moves(partition, cluster).await } else { Ok(()) }
}

async fn apply_lost_moves(partition: &Partition, cluster: &Cluster) -> Result<()> {
    let own_id = partition.id;
    let Discovery { mut partition_ids, mut locations, has_all_moves, responding_addresses } =
        discover_partitions(cluster).await?;
    partition_ids.remove(&own_id);
    let queries = partition_ids.iter().map(|&partition_id| async move {
        let request = ListTenantLocations { partition_id, source_id: own_id };
        (partition_id, query_peer(cluster, partition_id, &request).await)
    });
    // The error of a partition that is needed only if this one has lost a move.
    let mut peer_error = None;
    for (partition_id, result) in join_all(queries).await {
        let Err(error) = result.map(|response| locations.extend(response)) else { continue };
        partition_ids.remove(&partition_id);
        if !partition.is_declared_destroyed(&cluster.get_map(), partition_id, &responding_addresses)
        {
            peer_error = Some(error);
        }
    }
    if let Some(error) = peer_error.take_if(|_| !has_all_moves) {
        return Err(error);
    }
    let catalog = partition.machine.0.read().catalog.clone();
    ensure!(
        catalog.list_incoming_moves().next().is_none(),
        Unavailable,
        "a move to the partition awaits its decision"
    );
    locations.sort();
    let latest_locations = BTreeMap::from_iter(locations.iter().copied());
    locations.retain(|&(tenant_id, location)| is_lost_move(&catalog, own_id, tenant_id, location));
    let mut tenant_ids = Vec::from_iter(locations.into_iter().map(|(tenant_id, _)| tenant_id));
    tenant_ids.dedup();

    // These reads follow those of the locations, so a partition without a record of its location has lost it.
    let queries = partition_ids.iter().map(|&partition_id| {
        let request = GetTenantResidences { partition_id, tenant_ids: tenant_ids.clone() };
        async move { cluster.query_partition(partition_id, &request).await }
    });
    let responses = try_join_all(queries).await?;
    let mut new_locations = Vec::new();
    for (index, &tenant_id) in tenant_ids.iter().enumerate() {
        let mut residences = BTreeMap::from([(own_id, catalog.get_residence(own_id, tenant_id))]);
        residences.extend(partition_ids.iter().zip(&responses).map(|(&id, it)| (id, it[index])));
        let location = latest_locations[&tenant_id];
        let has_latest_copy =
            residences.values().any(|it| it.is_resident && it.location == location);
        let is_candidate = residences[&own_id].is_resident || location.partition_id == own_id;
        if peer_error.is_some() && !has_latest_copy {
            // The silent partition may have the latest copy, so only a tombstone for `location` is safe.
            new_locations.extend((!is_candidate).then_some((tenant_id, location)));
            continue;
        }
        let Some(mut new_location) = choose_location(location, &residences) else { continue };
        if let Some(location) = choose_departed_copy(own_id, location, &residences) {
            let request = RestoreDepartedCopy { tenant_id, location };
            new_location = cluster.query_partition(location.partition_id, &request).await?;
        }
        if new_location.partition_id == own_id
            && new_location != location
            && location.partition_id != own_id
            && !residences[&location.partition_id].is_resident
        {
            // That partition may have ended its own check before this copy returned.
            let request = ReclaimTenant { tenant_id, location, holder_id: own_id };
            if cluster.query_partition(location.partition_id, &request).await? != new_location {
                continue;
            }
        }
        tracing::warn!(%tenant_id, ?new_location, "applying a move that the log has lost");
        new_locations.push((tenant_id, new_location));
    }
    let undecided_count = tenant_ids.len() - new_locations.len();
    if undecided_count == 0 || !new_locations.is_empty() {
        partition.set_locations(new_locations, undecided_count > 0).await?;
    }
    if let Some(error) = peer_error.filter(|_| undecided_count > 0) {
        return Err(error);
    }
    ensure!(
        undecided_count == 0,
        Unavailable,
        "{undecided_count} tenants are moving, or are in a partition that no cluster map lists"
    );
    Ok(())
}

/// Returns the location of the tenant's latest copy, or `latest_location` if no copy remains. Returns `None` if
/// `residences` may lack a copy.
fn choose_location(
    latest_location: TenantLocation,
    residences: &BTreeMap<PartitionId, TenantResidence>,
) -> Option<TenantLocation> {
    if residences.values().any(|it| it.has_incoming_copy || it.location > latest_location) {
        return None;
    }
    match residences.values().filter(|it| it.is_resident).map(|it| it.location).max() {
        Some(TenantLocation { partition_id, .. })
            if partition_id != latest_location.partition_id =>
        {
            let reclaim_count = latest_location.reclaim_count + 1;
            (residences.contains_key(&latest_location.partition_id)).then_some(TenantLocation {
                reclaim_count,
                partition_id,
                ..latest_location
            })
        }
        _ => Some(latest_location),
    }
}

/// If the tenant is lost in the partition `own_id`, returns the location at which its last departed copy continues.
fn choose_departed_copy(
    own_id: PartitionId,
    latest_location: TenantLocation,
    residences: &BTreeMap<PartitionId, TenantResidence>,
) -> Option<TenantLocation> {
    if latest_location.partition_id != own_id || residences.values().any(|it| it.is_resident) {
        return None;
    }
    let copies = residences.iter().filter_map(|(&id, it)| Some((it.departed_epoch?, id)));
    let reclaim_count = latest_location.reclaim_count + 1;
    Some(TenantLocation { reclaim_count, partition_id: copies.max()?.1, ..latest_location })
}

/// Two recovered partitions wait for each other's answer, so this precedes their own checks.
async fn read_unchecked_catalog(node: &LogNode, partition_id: PartitionId) -> Result<Catalog> {
    let partition = node.find_partition(partition_id)?;
    partition.group.confirm_leadership().await?;
    Ok(partition.machine.0.read().catalog.clone())
}

pub(super) async fn list_tenant_locations(
    node: Arc<LogNode>,
    ListTenantLocations { partition_id, source_id }: ListTenantLocations,
) -> Result<Vec<(TenantId, TenantLocation)>> {
    let catalog = read_unchecked_catalog(&node, partition_id).await?;
    ensure!(
        catalog.list_incoming_moves().all(|it| it.source_id != source_id)
            && catalog.list_outgoing_moves().all(|it| it.destination.partition_id != source_id),
        Unavailable,
        "a move between partitions {source_id} and {partition_id} awaits its decision"
    );
    Ok(catalog.list_tenant_locations().collect())
}

pub(super) async fn get_tenant_residences(
    node: Arc<LogNode>,
    GetTenantResidences { partition_id, tenant_ids }: GetTenantResidences,
) -> Result<Vec<TenantResidence>> {
    let catalog = read_unchecked_catalog(&node, partition_id).await?;
    Ok(tenant_ids.into_iter().map(|id| catalog.get_residence(partition_id, id)).collect())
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
