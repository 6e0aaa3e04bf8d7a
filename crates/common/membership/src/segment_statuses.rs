//! Asks storage nodes for the state of a tenant's segments.

use std::{collections::BTreeMap, time::Duration};

use futures_util::future::join_all;
use pagefork_protocol::{
    lookup::SegmentInfo,
    storage::{GetSegmentStatus, SegmentStatus},
};
use pagefork_types::{NodeId, Result, SegmentIndex, SegmentKey, TenantId, ensure};

use crate::Cluster;

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns the status of each segment at its most complete replica, so that one that is down, empty
/// or behind has no effect.
pub async fn fetch_segment_statuses(
    cluster: &Cluster,
    tenant_id: TenantId,
    segments: &[SegmentInfo],
) -> Result<BTreeMap<SegmentIndex, SegmentStatus>> {
    let mut segments_by_node = BTreeMap::<NodeId, Vec<SegmentKey>>::new();
    for segment in segments {
        for &node_id in &segment.replicas {
            let key = SegmentKey { tenant_id, index: segment.index };
            segments_by_node.entry(node_id).or_default().push(key);
        }
    }
    let responses = segments_by_node.into_iter().map(|(node_id, segments)| async move {
        let request = GetSegmentStatus { segments, request_flush: false };
        let response =
            tokio::time::timeout(STATUS_TIMEOUT, cluster.send_to_node(node_id, &request));
        let statuses = response.await.ok()?.ok()?.statuses;
        Some(request.segments.into_iter().zip(statuses))
    });
    let mut best_statuses = BTreeMap::<SegmentIndex, SegmentStatus>::new();
    for (key, status) in join_all(responses).await.into_iter().flatten().flatten() {
        let best_status = best_statuses.entry(key.index).or_insert(status);
        if status.applied_lsn > best_status.applied_lsn {
            *best_status = status;
        }
    }
    for SegmentInfo { index, .. } in segments {
        ensure!(
            best_statuses.contains_key(index),
            Unavailable,
            "no storage replica of segment {index} responded"
        );
    }
    Ok(best_statuses)
}
