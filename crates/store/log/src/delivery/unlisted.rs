//! Decides what becomes of a copy on a storage node that the catalog does not list as a replica.
//!
//! Invariant: the copy is deleted only after every serving replica has reported itself complete. The
//! catalog alone is no evidence, because a forced recovery can restore an earlier placement.

use std::sync::Arc;

use futures_util::future::join_all;
use pagefork_catalog::{Command, PlacementChange};
use pagefork_protocol::{cluster::NodeState, storage::ApproveRemovals};
use pagefork_types::{Result, SegmentKey};

use super::is_diverged;
use crate::{node::LogNode, replica_status::fetch_statuses};

pub(crate) async fn approve_removals(
    node: Arc<LogNode>,
    request: ApproveRemovals,
) -> Result<Vec<SegmentKey>> {
    let ApproveRemovals { partition_id, node_id: holder_id, copies, partition_addresses } = request;
    let partition = node.find_led_partition(partition_id)?;
    let cluster = &node.context.cluster;
    // One of the maps is outdated, and this leader's is if old disks have revived its group.
    if cluster.get_map().list_replica_addresses(partition_id) != partition_addresses {
        return Ok(Vec::new());
    }
    let earlier_catalog = partition.machine.0.read().catalog.clone();
    let segments: Vec<_> = (copies.iter())
        .filter_map(|&(key, _)| Some((key, earlier_catalog.get_segment(key)?)))
        .collect();
    let statuses = fetch_statuses(cluster, segments).await;
    partition.group.confirm_leadership().await?;
    let (map, catalog) = (cluster.get_map(), partition.machine.0.read().catalog.clone());

    let (mut approved_keys, mut commands) = (Vec::new(), Vec::new());
    for (key, copy) in copies {
        let epoch = earlier_catalog.get_segment(key).map(|segment| segment.placement_epoch);
        let Some(segment) = catalog.get_segment(key).filter(|segment| {
            Some(segment.placement_epoch) == epoch
                && !segment.replicas.contains(&holder_id)
                && !is_diverged(&catalog, key, &copy)
        }) else {
            continue;
        };
        let is_complete = |node_id: &_| {
            statuses.get(&(*node_id, key)).is_some_and(|status| {
                status.is_complete(segment.trimmed_lsn) && !is_diverged(&catalog, key, status)
            })
        };
        let lacks_segment = |node_id: &_| match statuses.get(&(*node_id, key)) {
            Some(status) => status.applied_lsn < segment.trimmed_lsn,
            None => map.get_node(*node_id).is_none_or(|node| node.state == NodeState::Lost),
        };
        if segment.list_serving_replicas().iter().all(is_complete) {
            approved_keys.push(key);
        } else if copy.applied_lsn >= segment.trimmed_lsn
            && segment.replicas.iter().all(lacks_segment)
        {
            tracing::warn!(%key, node_id = %holder_id, "no replica holds a segment; listing a node that does");
            let (epoch, change) = (segment.placement_epoch, PlacementChange::AddReplica(holder_id));
            commands.push(Command::ChangePlacement { segment: key, epoch, change });
        }
    }
    if !commands.is_empty() {
        // After a failure, the holder's next sweep asks again.
        join_all(commands.into_iter().map(|command| partition.group.propose(command))).await;
        if let Some(leader) = &partition.machine.0.read().leader {
            leader.delivery.request_placement_scan();
        }
    }
    Ok(approved_keys)
}
