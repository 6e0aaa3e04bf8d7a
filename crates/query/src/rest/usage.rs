use std::{collections::BTreeMap, time::Duration};

use axum::Json;
use futures_util::future::join_all;
use pagefork_api::Usage;
use pagefork_membership::Cluster;
use pagefork_protocol::{
    lookup::SegmentInfo,
    storage::{GetSegmentStatus, SegmentStatus},
};
use pagefork_types::{NodeId, Result, SegmentIndex, SegmentKey, TenantId, error};

use super::{error::RestResult, request::RestRequest};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

/// Get a tenant's sizes and cumulative counters
#[utoipa::path(get, path = "/v1/tenants/{tenant}/usage", params(("tenant" = String, Path)),
    responses((status = 200, description = "The usage", body = Usage)))]
pub(super) async fn get_usage(
    RestRequest { context, path: tenant, .. }: RestRequest<String>,
) -> RestResult<Json<Usage>> {
    let (info, segments) =
        context.run_with_access(&tenant, |access| context.fetch_tenant(access)).await?;
    Ok(Json(Usage {
        logical_bytes: info.usage.logical_bytes,
        physical_bytes: sum_physical_bytes(&context.state.cluster, info.id, &segments).await?,
        branch_count: info.usage.branch_count,
        fork_count: info.usage.fork_count,
        commit_count: info.usage.commit_count,
        written_bytes: info.usage.written_bytes,
    }))
}

/// Counts each segment at its most complete replica, so that one that is down, empty or behind does
/// not lower the sum.
async fn sum_physical_bytes(
    cluster: &Cluster,
    tenant_id: TenantId,
    segments: &[SegmentInfo],
) -> Result<u64> {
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
    let get_segment_bytes = |SegmentInfo { index, .. }: &SegmentInfo| {
        (best_statuses.get(index).map(|status| status.physical_bytes))
            .ok_or_else(|| error!(Unavailable, "no storage replica of segment {index} responded"))
    };
    segments.iter().map(get_segment_bytes).sum()
}
