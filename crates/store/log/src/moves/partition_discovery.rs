//! Finds the partitions that are missing from a cluster map, because an old disk or a forced recovery of the
//! controller supplied it.

use std::{collections::BTreeSet, time::Duration};

use futures_util::future::join_all;
use pagefork_membership::Cluster;
use pagefork_protocol::{
    cluster::{GetCachedMap, NodeRole, ReadmitPartition},
    tenant_moves::ListTenantMoves,
};
use pagefork_types::{PartitionId, Result, TenantId, TenantLocation, ensure};
use tokio::time;

use super::REQUEST_TIMEOUT;
use crate::partition::Partition;

const READMISSION_INTERVAL: Duration = Duration::from_secs(5);

pub(super) struct Discovery {
    pub partition_ids: BTreeSet<PartitionId>,
    pub locations: Vec<(TenantId, TenantLocation)>,
    /// Whether the controller has confirmed that `locations` has each tenant's last move.
    pub has_all_moves: bool,
    /// Those of the log nodes that have responded.
    pub responding_addresses: BTreeSet<String>,
}

/// Returns the founded partitions and the tenant locations that any responding controller, log node or storage node
/// knows. One storage node must respond, because the other two roles may both have lost their latest maps.
pub(super) async fn discover_partitions(cluster: &Cluster) -> Result<Discovery> {
    let own_map = cluster.get_map();
    let request = GetCachedMap { known_version: Some(own_map.version) };
    let fetch_maps = |role| {
        let responses =
            own_map.list_nodes(role).map(|node| cluster.send_to_node(node.id, &request));
        join_all(Vec::from_iter(responses.map(|it| time::timeout(REQUEST_TIMEOUT, it))))
    };
    let (storage_responses, log_responses, controller_response) = tokio::join!(
        biased;
        fetch_maps(NodeRole::Storage),
        fetch_maps(NodeRole::Log),
        time::timeout(REQUEST_TIMEOUT, cluster.query_controller(&ListTenantMoves)),
    );
    ensure!(
        storage_responses.iter().any(|response| matches!(response, Ok(Ok(_)))),
        Unavailable,
        "no storage node responds"
    );
    let (has_all_moves, mut partition_ids, mut locations) = match controller_response {
        Ok(Ok(moves)) => (
            !moves.has_forced_recovery && moves.pending_target_ids.is_empty(),
            BTreeSet::from_iter(moves.pending_target_ids),
            moves.locations,
        ),
        _ => Default::default(),
    };
    let responding_addresses = (own_map.list_nodes(NodeRole::Log).zip(&log_responses))
        .filter(|(_, response)| matches!(response, Ok(Ok(_))))
        .map(|(node, _)| node.descriptor.address.clone())
        .collect();
    let maps = storage_responses.into_iter().chain(log_responses).filter_map(|it| it.ok()?.ok()?);
    for map in maps.chain([own_map]) {
        partition_ids.extend(map.list_founded_partitions().map(|partition| partition.id));
        locations.extend(map.list_tenant_locations());
    }
    Ok(Discovery { partition_ids, locations, has_all_moves, responding_addresses })
}

/// Reports the partition to the controller while a tenant has moved to it and the map lacks it. Heartbeats do that
/// too, but only on a node that still has an earlier map. Never returns.
pub(super) async fn request_readmission(partition: &Partition, cluster: &Cluster) {
    loop {
        time::sleep(READMISSION_INTERVAL).await;
        let map = cluster.get_map();
        if map.get_partition(partition.id).is_none()
            && partition.machine.0.read().catalog.compute_move_state() != Default::default()
            && let Ok(status) = partition.group.get_status().await
        {
            let request = ReadmitPartition::new(&map, partition.id, &status.voters);
            let result = cluster.submit_to_controller(&request).await;
            tracing::warn!(partition_id = %partition.id, voters = ?status.voters, ?result, "requested the readmission of a partition");
        }
    }
}
