//! The checks after the workload: all replicas are exact, and deleting data frees its space.

use std::sync::Arc;

use pagefork_log::GetPartitionStatistics;
use pagefork_membership::Cluster;
use pagefork_protocol::{
    cluster::NodeRole,
    lookup::{GetTenant, ListBranches, SegmentInfo},
    record::Record,
    storage::{GetSegmentStatus, ReadPages},
    tenant::{BranchInfo, Position, Principal},
};
use pagefork_storage::admin::GetStorageStatistics;
use pagefork_types::{NodeId, Result, SegmentKey, ensure};

use crate::{
    timeouts::wait_until,
    workload::{OpenedSnapshot, Tenant, Worker, assert_page_equals},
};

mod backup_reads;

/// What a segment without data may keep: headers and tombstones.
const MAX_EMPTY_SEGMENT_BYTES: u64 = 1024;

async fn list_branches(cluster: &Cluster, tenant: &Tenant) -> Vec<BranchInfo> {
    let (tenant_id, principal) = (tenant.id, Principal::Admin);
    let request = ListBranches { tenant_id, principal, after: None, limit: u32::MAX };
    let result = cluster.query_tenant(&request).await;
    result.unwrap_or_else(|error| panic!("{request:?} returned {error:?}"))
}

pub async fn list_segments(cluster: &Cluster, tenant: &Tenant) -> Vec<SegmentInfo> {
    let request = GetTenant { tenant_id: tenant.id, principal: Principal::Admin };
    let result = cluster.query_tenant(&request).await;
    result.unwrap_or_else(|error| panic!("{request:?} returned {error:?}")).1
}

/// Reads the head and fork point of every branch through a new client, and from each replica.
pub async fn check_replicas(worker: &mut Worker) {
    worker.replace_client();
    for tenant in worker.workload.list_live_tenants() {
        let branches = list_branches(&worker.cluster, &tenant).await;
        check_branch_list(&tenant, &branches);
        for branch in branches.iter().filter(|branch| branch.expires_at.is_none()) {
            for position in [Position::Head, Position::Lsn(branch.fork_lsn)] {
                // The history check reports a failure to open the snapshot.
                if let Some(opened) = worker.open_snapshot(&tenant, &branch.name, position).await {
                    worker.read_all_pages(&opened).await;
                    while !check_snapshot_on_replicas(&worker.cluster, &opened).await {}
                }
            }
        }
    }
}

fn check_branch_list(tenant: &Tenant, branches: &[BranchInfo]) {
    let model = tenant.model.lock();
    let permanent_bindings = model.list_live_bindings().filter(|it| it.expires_at.is_none());
    let mut expected: Vec<_> = permanent_bindings.map(|it| (&it.name, it.timeline_id)).collect();
    expected.sort();
    let permanent_branches = branches.iter().filter(|branch| branch.expires_at.is_none());
    let actual: Vec<_> = permanent_branches.map(|it| (&it.name, it.timeline_id)).collect();
    assert_eq!(actual, expected, "the branches of tenant_id={}", tenant.id);
}

/// Returns `false` if a replica has moved, so that its successor is still unchecked.
async fn check_snapshot_on_replicas(cluster: &Cluster, opened: &OpenedSnapshot) -> bool {
    // Only a list that follows the snapshot has a `last_write_lsn` that covers the snapshot's commits.
    let segments = list_segments(cluster, &opened.tenant).await;
    let info = opened.snapshot.get_info();
    let check_replica = async |segment: &SegmentInfo, node_id: NodeId| {
        let request = ReadPages {
            segment: SegmentKey { tenant_id: opened.tenant.id, index: segment.index },
            timeline: info.timeline,
            lsn: info.lsn,
            wait_lsn: segment.last_write_lsn,
            fork_point_pages: Vec::new(),
            is_fallback: false,
            page_numbers: info.layout.get_segment_pages(segment.index).collect(),
        };
        let goal = format!("node_id={node_id} serves segment {}", request.segment);
        let read_checked_pages = async || -> Result<_> {
            let batch = cluster.send_to_node(node_id, &request).await?;
            let page_size = info.layout.page_size;
            backup_reads::check_backup_reads(cluster, node_id, &request, &batch, page_size).await?;
            Ok(batch)
        };
        let read_pages = async || match read_checked_pages().await {
            Ok(batch) => Ok(Some(batch)),
            Err(error) => {
                // Rebalancing can move the replica after `segments` was listed.
                let segments = list_segments(cluster, &opened.tenant).await;
                let has_moved = (segments.iter())
                    .any(|it| it.index == segment.index && !it.replicas.contains(&node_id));
                if has_moved { Ok(None) } else { Err(error) }
            }
        };
        let Some(batch) = wait_until(&goal, read_pages).await else { return false };
        let mut writes = batch.iter().peekable();
        for &page_number in &request.page_numbers {
            let mut page = vec![0; info.layout.page_size as usize];
            if let Some(write) = writes.next_if(|write| write.page_number == page_number) {
                write.apply_to(&mut page).expect("the replica sends valid images");
            }
            assert_page_equals(opened, page_number, &page);
        }
        true
    };
    let replicas = segments.iter().flat_map(|it| it.replicas.iter().map(move |&id| (it, id)));
    let checks: Vec<_> = replicas.map(|(segment, id)| check_replica(segment, id)).collect();
    futures_util::future::join_all(checks).await.into_iter().all(|is_checked| is_checked)
}

/// Leaves one empty branch in each tenant whose retention period is short, and waits until garbage
/// collection has emptied its segments. Then purges every tenant.
pub async fn delete_all_data(worker: &mut Worker) {
    let tenants = worker.workload.list_live_tenants();
    let collectable_tenants: Vec<_> =
        tenants.iter().filter(|tenant| !tenant.model.lock().has_long_retention()).collect();
    for tenant in &collectable_tenants {
        delete_tenant_content(worker, tenant).await;
    }
    for tenant in collectable_tenants {
        wait_for_empty_segments(&worker.cluster, tenant).await;
    }
    for tenant in tenants {
        worker.delete_tenant(&tenant, true).await;
    }
}

async fn delete_tenant_content(worker: &mut Worker, tenant: &Arc<Tenant>) {
    let mut branches = list_branches(&worker.cluster, tenant).await;
    // A fork point stays readable, so only a branch that started empty can become free of data.
    for branch in branches.extract_if(.., |branch| branch.fork_lsn.0 == 0).collect::<Vec<_>>() {
        worker.truncate_branch(tenant, &branch.name).await;
    }
    for BranchInfo { name, protected, .. } in branches {
        if protected {
            let (name, ttl_seconds, protected) = (name.clone(), Some(None), Some(false));
            worker
                .change_branch(tenant, Record::UpdateBranch { name, ttl_seconds, protected })
                .await;
        }
        worker.change_branch(tenant, Record::DeleteBranch { name, purge: false }).await;
    }
}

async fn wait_for_empty_segments(cluster: &Cluster, tenant: &Tenant) {
    for SegmentInfo { index, replicas, .. } in list_segments(cluster, tenant).await {
        let segment = SegmentKey { tenant_id: tenant.id, index };
        let request = GetSegmentStatus { segments: vec![segment], request_flush: false };
        for node_id in replicas {
            let check_size = async || {
                let status = cluster.send_to_node(node_id, &request).await?.statuses[0];
                ensure!(status.physical_bytes <= MAX_EMPTY_SEGMENT_BYTES, Internal, "{status:?}");
                Ok(())
            };
            wait_until(&format!("node_id={node_id} empties segment {segment}"), check_size).await;
        }
    }
}

/// Waits until no storage node has a damaged segment, and counts the work of each current process.
pub async fn check_storage_statistics(worker: &Worker) {
    let Worker { cluster, workload, .. } = worker;
    for node_id in cluster.get_map().list_nodes(NodeRole::Storage).map(|node| node.id) {
        let get_statistics = async || {
            let statistics = cluster.send_to_node(node_id, &GetStorageStatistics).await?;
            ensure!(statistics.damaged_segment_count == 0, Internal, "{statistics:?}");
            Ok(statistics)
        };
        let statistics =
            wait_until(&format!("node_id={node_id} is repaired"), get_statistics).await;
        workload.count_events("storage_flushes", statistics.flush_count);
        workload.count_events("storage_compactions", statistics.compaction_count);
        workload.count_events("storage_collections", statistics.collection_count);
        workload.count_events("storage_repairs", statistics.repair_count);
    }
}

pub async fn check_backlogs_are_empty(cluster: &Cluster) -> Result<()> {
    for partition_id in cluster.get_map().partitions.iter().map(|partition| partition.id) {
        let request = GetPartitionStatistics { partition_id };
        let statistics = cluster.query_partition(partition_id, &request).await?;
        ensure!(
            statistics.backlog_bytes == 0,
            Internal,
            "partition {partition_id}: {statistics:?}"
        );
    }
    Ok(())
}
