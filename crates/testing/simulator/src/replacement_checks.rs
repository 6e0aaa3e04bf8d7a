//! Removes nodes for good, and checks that spare nodes take over their replicas.

use std::time::Duration;

use pagefork_membership::Cluster;
use pagefork_protocol::{
    cluster::{DrainNode, NodeRole},
    storage::GetSegmentStatus,
};
use pagefork_simulated_platform::SeededRandom;
use pagefork_types::{Lsn, NodeId, SegmentKey, ensure};
use rand::seq::IteratorRandom;
use tokio::time;

use crate::{
    cluster::Node,
    faults::FaultInjector,
    final_checks::{check_backlogs_are_empty, check_replicas, list_segments},
    membership_changes::{submit_change, wait_until_balanced},
    timeouts::wait_until,
    workload::Worker,
};

/// A partition must have its new replica as a voter this long after the cluster map names it.
const MEMBERSHIP_CHANGE_TIMEOUT: Duration = Duration::from_secs(10);

pub fn find_node_id(cluster: &Cluster, node: &Node) -> NodeId {
    let map = cluster.get_map();
    let mut nodes = map.nodes.iter();
    nodes.find(|it| it.descriptor.address == node.get_address()).expect("the node has joined").id
}

/// Returns each segment of a live tenant with its replicas.
pub async fn list_placements(worker: &Worker) -> Vec<(SegmentKey, Vec<NodeId>)> {
    let mut placements = Vec::new();
    for tenant in worker.workload.list_live_tenants() {
        for segment in list_segments(&worker.cluster, &tenant).await {
            let key = SegmentKey { tenant_id: tenant.id, index: segment.index };
            placements.push((key, segment.replicas.to_vec()));
        }
    }
    placements
}

/// Every segment must regain a full set of exact replicas, and the node must drop its copies when it
/// returns. Requires a spare storage node.
pub async fn check_storage_replacement(
    worker: &mut Worker,
    injector: &FaultInjector<'_>,
    random: &mut SeededRandom,
) {
    let cluster = worker.cluster.clone();
    let node = injector.choose_role_node(NodeRole::Storage, random);
    let node_id = find_node_id(&cluster, node);
    let replica_count = cluster.get_map().storage_replica_count as usize;
    let placements = list_placements(worker).await.into_iter();
    let segments: Vec<_> =
        placements.filter(|(_, replicas)| replicas.contains(&node_id)).map(|it| it.0).collect();
    worker.workload.count_events("replaced_segment_replicas", segments.len() as u64);
    tracing::info!(host = node.host.get_name(), "removing a storage node");

    let wait_for_replacement = async {
        let check_placements = async || {
            for (key, replicas) in list_placements(worker).await {
                let is_replaced = replicas.len() == replica_count && !replicas.contains(&node_id);
                ensure!(is_replaced, Internal, "segment {key} has replicas={replicas:?}");
            }
            Ok(())
        };
        wait_until(&format!("node_id={node_id} is replaced"), check_placements).await;
        // Otherwise the node would receive its segments again when it returns.
        assert!(submit_change(&cluster, &DrainNode { node_id, is_draining: true }).await);
        wait_until_balanced(&cluster, true).await;
        check_replicas(worker).await;
    };
    injector.stop_node(node, wait_for_replacement).await;

    let request = GetSegmentStatus { segments, request_flush: false };
    let check_statuses = async || {
        let statuses = cluster.send_to_node(node_id, &request).await?.statuses;
        ensure!(statuses.iter().all(|it| it.applied_lsn == Lsn::ZERO), Internal, "{statuses:?}");
        Ok(())
    };
    wait_until(&format!("node_id={node_id} drops {:?}", request.segments), check_statuses).await;
    assert!(submit_change(&cluster, &DrainNode { node_id, is_draining: false }).await);
}

/// Every partition must again survive the failure of one more log node. Requires a spare log node.
pub async fn check_log_replacement(
    worker: &Worker,
    injector: &FaultInjector<'_>,
    random: &mut SeededRandom,
) {
    let cluster = &worker.cluster;
    let nodes = injector.list_servers().filter(|node| node.role == NodeRole::Log).sample(random, 2);
    let node_id = find_node_id(cluster, nodes[0]);
    worker.workload.count_event("replaced_log_nodes");
    tracing::info!(host = nodes[0].host.get_name(), "removing a log node");

    let wait_for_replacement = async {
        let check_map = async || {
            let partitions = &cluster.get_map().partitions;
            let is_replaced = partitions.iter().all(|it| !it.replicas.contains(&node_id));
            ensure!(is_replaced, Internal, "{partitions:?}");
            Ok(())
        };
        wait_until(&format!("node_id={node_id} is replaced"), check_map).await;
        time::sleep(MEMBERSHIP_CHANGE_TIMEOUT).await;
        let goal = format!("every partition serves without {} too", nodes[1].get_address());
        injector.stop_node(nodes[1], wait_until(&goal, || check_backlogs_are_empty(cluster))).await;
    };
    injector.stop_node(nodes[0], wait_for_replacement).await;
}
