//! Tells an operator which segments exist, and whether each has its full set of replicas.

use std::sync::Arc;

use pagefork_catalog::Segment;
use pagefork_protocol::{
    cluster::NodeState,
    verification::{CountSegments, ListSegments, SegmentCounts, SegmentPlacement},
};
use pagefork_rpc::Router;
use pagefork_types::{NodeId, Result, SegmentKey, error};

use crate::node::LogNode;

pub(crate) fn add_routes(node: &Arc<LogNode>, router: &mut Router) {
    router.add_route(node.clone(), list_segments);
    router.add_route(node.clone(), count_segments);
}

async fn list_segments(node: Arc<LogNode>, request: ListSegments) -> Result<Vec<SegmentPlacement>> {
    let partition = node.find_partition(request.start.tenant_id.get_partition_id())?;
    partition.group.confirm_leadership().await?;
    let catalog = partition.machine.0.read().catalog.clone();
    let describe_segment = |(key, segment): (SegmentKey, &Segment)| SegmentPlacement {
        key,
        last_write_lsn: segment.last_write_lsn,
        replicas: segment.list_serving_replicas().to_vec(),
    };
    let segments = catalog.list_segments_from(request.start).take(request.limit.into());
    Ok(segments.map(describe_segment).collect())
}

async fn count_segments(node: Arc<LogNode>, request: CountSegments) -> Result<SegmentCounts> {
    let partition = node.find_partition(request.partition_id)?;
    partition.group.confirm_leadership().await?;
    let (catalog, delivery) = {
        let state = partition.machine.0.read();
        let leader = state.leader.as_ref();
        let leader =
            leader.ok_or_else(|| error!(Unavailable, "the leader is starting its term"))?;
        (state.catalog.clone(), leader.delivery.clone())
    };
    let map = node.context.cluster.get_map();
    let count_degraded = move || {
        let mut counts = SegmentCounts::default();
        for (key, segment) in catalog.list_segments() {
            let is_complete = |&node_id: &NodeId| {
                map.get_node(node_id).is_some_and(|node| node.state == NodeState::Healthy)
                    && !delivery.is_awaiting_repair(node_id, key, segment)
            };
            counts.total_count += 1;
            counts.degraded_count +=
                u64::from(!segment.list_serving_replicas().iter().all(is_complete));
        }
        counts
    };
    Ok(node.context.environment.run_blocking(count_degraded).await)
}
