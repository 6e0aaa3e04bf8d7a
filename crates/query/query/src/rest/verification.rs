//! Compares the replicas of segments by what a read returns from them.
//!
//! The positions come from one retention snapshot, so they are the same on every replica: each live or
//! restorable timeline's head, fork point and oldest retained position, and every lease.
//!
//! The cursor is a segment key and names no partition, so a tenant that moves is verified exactly once.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use axum::Json;
use futures_util::{
    StreamExt,
    future::{OptionFuture, join_all},
    stream,
};
use pagefork_api::{ProblemKind, ReplicaProblem, Verification, VerifyOptions};
use pagefork_membership::Cluster;
use pagefork_protocol::{
    cluster::{NodeRole, NodeState},
    retention::{GetRetention, Retention, RetentionSnapshot, SnapshotBuilder},
    verification::{
        ComputeDigests, DigestRange, ListSegments, MAX_RANGES_PER_DIGEST_REQUEST, ReplicaDigests,
        ScrubSegment, SegmentListing, SegmentPlacement,
    },
};
use pagefork_types::{
    Error, ErrorCode, Lsn, NodeId, Result, SegmentIndex, SegmentKey, TenantId, TimelineId, ensure,
    error,
};
use tokio::{
    sync::{OnceCell, Semaphore},
    time::Instant,
};

use super::{
    error::RestResult,
    request::{NoFields, RestRequest},
};

const MAX_SEGMENTS_PER_RESPONSE: u16 = 1024;
/// With three replicas, a storage node has six of the running segments on average, so it is rarely without one.
const CONCURRENT_SEGMENTS_PER_NODE: usize = 2;
const MIN_CONCURRENT_SEGMENTS: usize = 8;
/// Each running segment can hold its tenant's ranges, and has a request at the log.
const MAX_CONCURRENT_SEGMENTS: usize = 256;
/// The replicas that one storage node checks at a time. Each check has one disk read in flight.
const MAX_CHECKS_PER_NODE: usize = 4;
/// After this long, a response starts no more segments. Nodes become idle while it waits for the running ones.
const RESPONSE_DURATION: Duration = Duration::from_secs(20);

/// The ranges of a tenant, which its segments in one response share. `None` if the tenant is purged.
type SharedRanges = OnceCell<Option<Vec<DigestRange>>>;

/// The permits of each storage node's concurrent checks.
type NodePermits = BTreeMap<NodeId, Semaphore>;

/// Compare the replicas of the next segments, and check their checksums (admin)
#[utoipa::path(get, path = "/v1/cluster/verify", params(VerifyOptions),
    responses((status = 200, description = "The problems found", body = Verification)))]
pub(super) async fn verify_cluster(
    RestRequest { context, query, .. }: RestRequest<(), NoFields, VerifyOptions>,
) -> RestResult<Json<Verification>> {
    context.require_admin(None)?;
    let cluster = &context.state.cluster;
    let start = match query.cursor.as_deref().filter(|cursor| !cursor.is_empty()) {
        Some(cursor) => Some(parse_cursor(cluster, cursor)?),
        None => find_start_key(cluster, TenantId(0)),
    };
    let Some(start) = start else { return Ok(Json(Verification::default())) };
    let SegmentListing { segments, end_tenant_id } =
        list_segments(cluster, start, MAX_SEGMENTS_PER_RESPONSE + 1).await?;
    let keys: Vec<_> = segments.iter().map(|segment| segment.key).collect();

    let ranges = BTreeMap::from_iter(keys.iter().map(|key| (key.tenant_id, SharedRanges::new())));
    let permits: NodePermits = (cluster.get_map().nodes.iter())
        .filter(|node| node.descriptor.role == NodeRole::Storage)
        .map(|node| (node.id, Semaphore::new(MAX_CHECKS_PER_NODE)))
        .collect();
    let verify_key =
        |key: SegmentKey| verify_segment(cluster, key, &ranges[&key.tenant_id], &permits);
    let (mut total, next_index) = verify_prefix(&keys, permits.len(), verify_key).await?;
    let next_start =
        keys.get(next_index).copied().or_else(|| find_start_key(cluster, end_tenant_id));
    total.next_cursor = next_start.map(|key| format!("{}-{}", key.tenant_id, key.index));
    Ok(Json(total))
}

/// Verifies as many of the first `keys` as one response takes. Returns their result and their number.
///
/// Segments finish in any order, so a large segment or a slow node delays no other.
async fn verify_prefix<F: Future<Output = Result<Verification>>>(
    keys: &[SegmentKey],
    storage_node_count: usize,
    verify_key: impl Fn(SegmentKey) -> F,
) -> Result<(Verification, usize)> {
    let deadline = Instant::now() + RESPONSE_DURATION;
    let concurrency = (CONCURRENT_SEGMENTS_PER_NODE * storage_node_count)
        .clamp(MIN_CONCURRENT_SEGMENTS, MAX_CONCURRENT_SEGMENTS);
    let mut results = stream::iter(keys.to_vec())
        .take(MAX_SEGMENTS_PER_RESPONSE.into())
        .take_while(|_| std::future::ready(Instant::now() < deadline))
        .map(verify_key)
        .buffer_unordered(concurrency);
    let (mut total, mut key_count) = (Verification::default(), 0);
    while let Some(result) = results.next().await {
        total.append_page(result?);
        key_count += 1;
    }
    total.problems.sort_by_key(|problem| (problem.tenant_id, problem.segment_index));
    Ok((total, key_count))
}

fn parse_cursor(cluster: &Cluster, cursor: &str) -> Result<SegmentKey> {
    let parse_key = |(tenant_id, index): (&str, &str)| {
        let (tenant_id, index) =
            (TenantId(tenant_id.parse().ok()?), SegmentIndex(index.parse().ok()?));
        cluster.get_map().get_partition(tenant_id.get_initial_partition_id())?;
        Some(SegmentKey { tenant_id, index })
    };
    (cursor.split_once('-').and_then(parse_key))
        .ok_or_else(|| error!(InvalidArgument, "cursor must be a response's next_cursor"))
}

/// Returns the lowest key from `min_tenant_id` on whose initial partition exists.
fn find_start_key(cluster: &Cluster, min_tenant_id: TenantId) -> Option<SegmentKey> {
    let (map, min_partition_id) = (cluster.get_map(), min_tenant_id.get_initial_partition_id());
    let partition = map.partitions.iter().find(|partition| partition.id >= min_partition_id)?;
    let tenant_id = min_tenant_id.max(TenantId::new(partition.id, 0));
    Some(SegmentKey { tenant_id, index: SegmentIndex(0) })
}

async fn list_segments(cluster: &Cluster, start: SegmentKey, limit: u16) -> Result<SegmentListing> {
    let send_request = |partition_id| async move {
        cluster.query_partition(partition_id, &ListSegments { partition_id, start, limit }).await
    };
    cluster.route_to_tenant(start.tenant_id, send_request).await
}

/// Returns `None` if the tenant does not exist.
async fn fetch_digest_ranges(
    cluster: &Cluster,
    tenant_id: TenantId,
) -> Result<Option<Vec<DigestRange>>> {
    let fetch_ranges = |partition_id| async move {
        let mut builder = SnapshotBuilder::default();
        loop {
            let request =
                GetRetention { partition_id, tenants: vec![(tenant_id, builder.get_cursor())] };
            let update = match cluster.query_partition(partition_id, &request).await?.0.pop() {
                Some(Retention::Changed(update)) => update,
                Some(Retention::TenantMoved(location)) => {
                    let code = ErrorCode::TenantMoved { tenant_id, location };
                    return Err(Error::new(code, format!("tenant_id={tenant_id} has moved")));
                }
                _ => return Ok(None),
            };
            if let Some(snapshot) = builder.apply_update(update)? {
                return Ok(Some(list_digest_ranges(&snapshot)));
            }
        }
    };
    cluster.route_to_tenant(tenant_id, fetch_ranges).await
}

/// Returns an empty result if the tenant has been purged meanwhile.
async fn verify_segment(
    cluster: &Cluster,
    key: SegmentKey,
    shared_ranges: &SharedRanges,
    permits: &NodePermits,
) -> Result<Verification> {
    let find_placement = async || {
        let mut segments = list_segments(cluster, key, 1).await?.segments;
        Ok::<_, Error>(segments.pop().filter(|segment| segment.key == key))
    };
    let ranges =
        shared_ranges.get_or_try_init(|| fetch_digest_ranges(cluster, key.tenant_id)).await?;
    // The placement is read second, so that its `last_write_lsn` covers the snapshot's positions.
    let (Some(ranges), Some(placement)) = (ranges, find_placement().await?) else {
        return Ok(Verification::default());
    };
    let requests = placement
        .replicas
        .iter()
        .map(|&node_id| fetch_digests(cluster, node_id, permits.get(&node_id), &placement, ranges));
    let responses = join_all(requests).await;
    let mut result = compare_replicas(&placement, ranges, responses);
    if !result.problems.is_empty() {
        // A replica that was replaced or purged during the check may rightly be gone.
        let replicas = find_placement().await?.map(|segment| segment.replicas).unwrap_or_default();
        result.problems.retain(|problem| replicas.contains(&NodeId(problem.node_id)));
    }
    Ok(result)
}

/// Divides each timeline at its positions. A fork point is a position of the parent if that is live,
/// and is otherwise digested whole, through one of the children.
fn list_digest_ranges(snapshot: &RetentionSnapshot) -> Vec<DigestRange> {
    let live_timelines = || {
        (snapshot.timelines.iter())
            .filter_map(|timeline| Some((timeline.link, timeline.retained_from?)))
    };
    let mut positions: BTreeMap<TimelineId, BTreeSet<Lsn>> = live_timelines()
        .map(|(link, oldest_lsn)| {
            (link.id, [link.fork_lsn, oldest_lsn.max(link.fork_lsn), snapshot.lsn].into())
        })
        .collect();
    let fork_points =
        live_timelines().filter_map(|(link, _)| Some((link.parent_id?, link.fork_lsn)));
    for (timeline_id, lsn) in fork_points.chain(snapshot.leases.iter().copied()) {
        if let Some(lsns) = positions.get_mut(&timeline_id) {
            lsns.insert(lsn);
        }
    }
    let (mut ranges, mut whole_fork_points) = (Vec::new(), BTreeSet::new());
    for (timeline, _) in live_timelines() {
        if let Some(parent_id) = timeline.parent_id
            && !positions.contains_key(&parent_id)
            && whole_fork_points.insert((parent_id, timeline.fork_lsn))
        {
            ranges.push(DigestRange { timeline, base_lsn: None, lsn: timeline.fork_lsn });
        }
        let lsns = &positions[&timeline.id];
        let pairs = lsns.iter().zip(lsns.iter().skip(1));
        ranges.extend(pairs.map(|(&base_lsn, &lsn)| DigestRange {
            timeline,
            base_lsn: Some(base_lsn),
            lsn,
        }));
    }
    ranges
}

/// Has no timeout: the RPC client fails a request when its peer stops responding. `permits` is `None` for a
/// node that has joined during the response.
async fn fetch_digests(
    cluster: &Cluster,
    node_id: NodeId,
    permits: Option<&Semaphore>,
    placement: &SegmentPlacement,
    ranges: &[DigestRange],
) -> Result<ReplicaDigests> {
    let _permit = OptionFuture::from(permits.map(Semaphore::acquire)).await;
    let state = cluster.get_map().get_node(node_id).map(|node| node.state);
    ensure!(state == Some(NodeState::Healthy), Unavailable, "the node is unreachable or lost");
    let (segment, wait_lsn) = (placement.key, placement.last_write_lsn);
    cluster.send_to_node(node_id, &ScrubSegment { segment }).await?;
    let mut digests = Vec::with_capacity(ranges.len());
    for ranges in ranges.chunks(MAX_RANGES_PER_DIGEST_REQUEST) {
        let request = ComputeDigests { segment, wait_lsn, ranges: ranges.to_vec() };
        match cluster.send_to_node(node_id, &request).await? {
            ReplicaDigests::Computed(chunk) => digests.extend(chunk),
            ReplicaDigests::Diverged => return Ok(ReplicaDigests::Diverged),
        }
    }
    Ok(ReplicaDigests::Computed(digests))
}

/// Reports at most one problem per replica.
fn compare_replicas(
    placement: &SegmentPlacement,
    ranges: &[DigestRange],
    responses: Vec<Result<ReplicaDigests>>,
) -> Verification {
    let (mut problems, mut replicas) = (BTreeMap::new(), Vec::new());
    for (&node_id, response) in placement.replicas.iter().zip(responses) {
        match response {
            Ok(ReplicaDigests::Computed(digests)) => replicas.push((node_id, digests)),
            Ok(ReplicaDigests::Diverged) => {
                let message = "the replica has diverged from the log, and may hold the only copy of commits; keep its disk";
                problems.insert(node_id, (ProblemKind::Mismatch, message.to_owned()));
            }
            Err(error) => {
                let is_corrupt = error.code == ErrorCode::Corrupt;
                let kind = if is_corrupt { ProblemKind::Corrupt } else { ProblemKind::Incomplete };
                problems.insert(node_id, (kind, error.message));
            }
        }
    }
    let mut compared_position_count = 0;
    for (index, DigestRange { timeline, lsn, .. }) in ranges.iter().enumerate() {
        let digests: Vec<_> = replicas
            .iter()
            .filter_map(|(node_id, digests)| Some((*node_id, (*digests.get(index)?)?)))
            .collect();
        compared_position_count += u64::from(digests.len() > 1);
        for &(node_id, digest) in &digests {
            if digests.iter().filter(|(_, other)| *other == digest).count() * 2 <= digests.len() {
                problems.entry(node_id).or_insert_with(|| {
                    let message =
                        format!("the replicas differ at lsn={lsn} of timeline_id={}", timeline.id);
                    (ProblemKind::Mismatch, message)
                });
            }
        }
    }
    let SegmentKey { tenant_id, index } = placement.key;
    let describe_problem = |(node_id, (kind, message)): (NodeId, _)| ReplicaProblem {
        kind,
        tenant_id: tenant_id.0,
        segment_index: index.0,
        node_id: node_id.0,
        message,
    };
    let problems = problems.into_iter().map(describe_problem).collect();
    Verification { segment_count: 1, compared_position_count, problems, next_cursor: None }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    fn create_keys(count: u32) -> Vec<SegmentKey> {
        let create_key = |index| SegmentKey { tenant_id: TenantId(1), index: SegmentIndex(index) };
        (0..count).map(create_key).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn start_segments_for_every_node_and_end_at_a_prefix() {
        let (started_count, finished_count) = (&Cell::new(0), &Cell::new(0));
        let verify_key = |key: SegmentKey| async move {
            assert_eq!(key.index.0 as usize, started_count.replace(started_count.get() + 1));
            tokio::time::sleep(RESPONSE_DURATION * 2 / 3).await;
            finished_count.set(finished_count.get() + 1);
            Ok(Verification { segment_count: 1, ..Verification::default() })
        };
        let (total, key_count) = verify_prefix(&create_keys(1000), 48, verify_key).await.unwrap();
        assert_eq!(key_count, 2 * 48 * CONCURRENT_SEGMENTS_PER_NODE);
        assert_eq!([started_count.get(), finished_count.get()], [key_count; 2]);
        assert_eq!(total.segment_count, key_count as u64);
    }

    #[tokio::test(start_paused = true)]
    async fn verify_later_segments_while_the_first_is_running() {
        let verify_key = |key: SegmentKey| async move {
            tokio::time::sleep(RESPONSE_DURATION * u32::from(key.index.0 == 0)).await;
            Ok(Verification::default())
        };
        let (_, key_count) = verify_prefix(&create_keys(1000), 3, verify_key).await.unwrap();
        assert_eq!(key_count, 1000);
    }
}
