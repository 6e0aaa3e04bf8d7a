//! Tells an operator which segments exist, and whether they and the partition have all their replicas.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures_util::future::join_all;
use pagefork_catalog::{Catalog, PartitionSettings, Segment};
use pagefork_membership::{Cluster, NodeContext};
use pagefork_protocol::{
    cluster::{GetPartitionStatus, NodeState},
    storage::{GetSegmentStatus, SegmentStatus},
    verification::{CountSegments, ListSegments, SegmentCounts, SegmentListing, SegmentPlacement},
};
use pagefork_rpc::Router;
use pagefork_types::{NodeId, Result, SegmentKey};
use rustc_hash::FxHashMap;
use tokio::time;

use crate::{
    delivery::{MIN_DURABLE_REPLICA_COUNT, is_diverged},
    node::LogNode,
};

/// The replicas of a storage node that takes longer to respond count as incomplete.
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_SEGMENTS_PER_REQUEST: usize = 8192;

pub(crate) type ReplicaStatuses = FxHashMap<(NodeId, SegmentKey), SegmentStatus>;

pub(crate) fn add_routes(node: &Arc<LogNode>, router: &mut Router) {
    router.add_route(node.clone(), list_segments);
    router.add_route(node.clone(), count_segments);
    router.add_route(node.clone(), async |node: Arc<LogNode>, request: GetPartitionStatus| {
        node.find_partition(request.partition_id)?.group.get_status().await
    });
}

async fn list_segments(node: Arc<LogNode>, request: ListSegments) -> Result<SegmentListing> {
    let partition = node.confirm_partition(request.partition_id).await?;
    let catalog = partition.machine.0.read().catalog.clone();
    let describe_segment = |(key, segment): (SegmentKey, &Segment)| SegmentPlacement {
        key,
        last_write_lsn: segment.last_write_lsn,
        replicas: segment.list_serving_replicas().to_vec(),
    };
    let end_tenant_id = catalog.find_residence_end(partition.id, request.start.tenant_id)?;
    let segments = (catalog.list_segments_from(request.start))
        .take_while(|(key, _)| key.tenant_id < end_tenant_id)
        .take(request.limit.into());
    Ok(SegmentListing { segments: segments.map(describe_segment).collect(), end_tenant_id })
}

async fn count_segments(node: Arc<LogNode>, request: CountSegments) -> Result<SegmentCounts> {
    let partition = node.confirm_partition(request.partition_id).await?;
    let NodeContext { cluster, environment, .. } = &node.context;
    let (map, catalog) = (cluster.get_map(), partition.machine.0.read().catalog.clone());
    let mut statuses = fetch_statuses(cluster, catalog.list_segments().collect()).await;
    // The reports can include records that are newer than `catalog`.
    partition.group.confirm_leadership().await?;
    let later_catalog = partition.machine.0.read().catalog.clone();
    let settings = PartitionSettings::from_map(&map, request.partition_id);
    let delivery = partition.machine.0.read().leader.as_ref().map(|it| it.delivery.clone());
    let count = move || {
        for (&(node_id, key), status) in &mut statuses {
            status.is_fenced = is_diverged(&later_catalog, key, status);
            if let Some(delivery) = delivery.as_ref().filter(|_| status.is_fenced) {
                delivery.record_fence(key, node_id, true);
            }
        }
        let mut flush_errors =
            delivery.map(|delivery| delivery.list_flush_errors()).unwrap_or_default();
        // The last report of a node that has stopped or was removed is out of date.
        flush_errors.retain(|&node_id, _| statuses.keys().any(|&(id, _)| id == node_id));
        count_replicas(&catalog, &settings, &statuses, flush_errors)
    };
    Ok(environment.run_bulk_blocking(count).await)
}

/// Omits the nodes that are not healthy.
async fn group_by_replica(
    cluster: &Cluster,
    segments: Vec<(SegmentKey, &Segment)>,
) -> BTreeMap<NodeId, Vec<SegmentKey>> {
    let map = cluster.get_map();
    let mut keys_by_node = BTreeMap::<NodeId, Vec<SegmentKey>>::new();
    for (key, segment) in segments {
        for &node_id in &segment.replicas {
            keys_by_node.entry(node_id).or_default().push(key);
        }
        tokio::task::coop::consume_budget().await;
    }
    keys_by_node.retain(|&id, _| map.get_node(id).is_some_and(|it| it.state == NodeState::Healthy));
    keys_by_node
}

/// Does not wait for the responses.
pub(crate) async fn request_flushes(cluster: &Cluster, segments: Vec<(SegmentKey, &Segment)>) {
    for (node_id, segments) in group_by_replica(cluster, segments).await {
        drop(cluster.send_to_node(node_id, &GetSegmentStatus { segments, request_flush: true }));
    }
}

/// Asks every replica of `segments`. Omits those whose node does not respond.
pub(crate) async fn fetch_statuses(
    cluster: &Cluster,
    segments: Vec<(SegmentKey, &Segment)>,
) -> ReplicaStatuses {
    let keys_by_node = group_by_replica(cluster, segments).await;
    let fetch_chunk = async |node_id, segments: Vec<SegmentKey>| {
        let request = GetSegmentStatus { segments, request_flush: false };
        let response = time::timeout(STATUS_TIMEOUT, cluster.send_to_node(node_id, &request));
        let statuses = request.segments.into_iter().zip(response.await.ok()?.ok()?.statuses);
        Some(statuses.map(move |(key, status)| ((node_id, key), status)))
    };
    let mut fetches = Vec::new();
    for (&node_id, keys) in &keys_by_node {
        for chunk in keys.chunks(MAX_SEGMENTS_PER_REQUEST) {
            fetches.push(fetch_chunk(node_id, chunk.to_vec()));
        }
    }
    join_all(fetches).await.into_iter().flatten().flatten().collect()
}

fn count_replicas(
    catalog: &Catalog,
    settings: &PartitionSettings,
    statuses: &ReplicaStatuses,
    flush_errors: BTreeMap<NodeId, String>,
) -> SegmentCounts {
    let mut counts = SegmentCounts {
        move_state: catalog.compute_move_state(),
        flush_errors,
        ..Default::default()
    };
    let installed_nodes = catalog.get_settings().storage_nodes.iter();
    for node in installed_nodes.filter(|node| !node.assignment.is_draining) {
        counts.nodes.entry(node.id).or_default();
    }
    for (key, segment) in catalog.list_segments() {
        // A replica that has every trimmed record receives the others from the backlog.
        let is_complete = |node_id: NodeId| {
            statuses
                .get(&(node_id, key))
                .is_some_and(|status| status.can_catch_up(segment.trimmed_lsn))
        };
        let serving_ids = segment.list_serving_replicas();
        let complete_count = serving_ids.iter().filter(|&&id| is_complete(id)).count();
        counts.total_count += 1;
        counts.degraded_count += u64::from(complete_count < serving_ids.len());
        let min_count = serving_ids.len().saturating_sub(1).clamp(1, MIN_DURABLE_REPLICA_COUNT);
        counts.critical_count += u64::from(complete_count < min_count);
        let is_fenced = |&id: &NodeId| statuses.get(&(id, key)).is_some_and(|it| it.is_fenced);
        counts.diverged_count += u64::from(segment.replicas.iter().any(is_fenced));
        counts.moving_count += u64::from(settings.plan_placement_change(key, segment).is_some());
        // A replica whose flushes fail serves reads, but cannot make new records durable.
        let is_durable = |id: NodeId| is_complete(id) && !counts.flush_errors.contains_key(&id);
        for &node_id in &segment.replicas {
            let other_durable_count =
                serving_ids.iter().filter(|&&id| id != node_id && is_durable(id)).count();
            let node_counts = counts.nodes.entry(node_id).or_default();
            node_counts.total_count += 1;
            // A node that responds late, or misses its heartbeats, may still serve the segment.
            let is_silent =
                serving_ids.contains(&node_id) && !statuses.contains_key(&(node_id, key));
            node_counts.required_count += u64::from(
                (is_complete(node_id) && complete_count <= MIN_DURABLE_REPLICA_COUNT)
                    || ((is_silent || is_durable(node_id))
                        && other_durable_count < MIN_DURABLE_REPLICA_COUNT),
            );
        }
    }
    counts
}
