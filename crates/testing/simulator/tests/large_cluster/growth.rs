//! Doubles the storage nodes of a cluster that holds data, so that its cell splits, and then drains
//! the original ones.

use std::collections::{BTreeMap, BTreeSet};

use pagefork_protocol::{
    cluster::{DrainNode, NodeRole},
    lookup::GetTenant,
    tenant::{Position, Principal, TimelineAttributes},
};
use pagefork_simulated_platform::run_simulation;
use pagefork_store_client::{BranchAddress, Client, CommitBuilder, Snapshot};
use pagefork_types::{CellId, MAIN_BRANCH, TenantId};
use tokio::time;

use crate::{FLUSH_DURATION, Trial, check_page, cluster::create_nodes, create_page};

const SEGMENT_COUNT: u32 = 60;

/// Writes the first page of each segment, with the segment's index as its version.
async fn write_segments(client: &Client, branch: &BranchAddress, segment_count: u32) {
    let snapshot = client.open_snapshot(branch, Position::Head).await.unwrap();
    let layout = snapshot.get_info().layout;
    let mut builder = CommitBuilder::new(snapshot, Principal::Admin, Vec::new());
    for index in 0..segment_count {
        let page = create_page(branch, index as u8, layout.page_size);
        builder.write_page(index * layout.pages_per_segment, page.into()).await.unwrap();
    }
    let page_count = segment_count * layout.pages_per_segment;
    builder.commit(TimelineAttributes { page_count, engine_tag: 0 }, None).await.unwrap();
}

async fn check_segments(snapshot: Snapshot, branch: BranchAddress) {
    let layout = snapshot.get_info().layout;
    for index in 0..SEGMENT_COUNT {
        let page = snapshot.read_page_uncached(index * layout.pages_per_segment).await.unwrap();
        assert!(page == create_page(&branch, index as u8, layout.page_size), "index={index}");
    }
}

/// Returns the cells of the tenant's segments. Each segment must be in one cell.
async fn list_cells(trial: &Trial, tenant_id: TenantId) -> BTreeSet<CellId> {
    let (node, cluster) = trial.get_observer();
    let (map, cluster) = (cluster.get_map(), cluster.clone());
    let request = GetTenant { tenant_id, principal: Principal::Admin };
    let query = async move { cluster.query_tenant(&request).await };
    let mut cell_ids = BTreeSet::new();
    for segment in node.host.run_task(query).await.unwrap().1 {
        let nodes = segment.replicas.iter().map(|&node_id| map.get_node(node_id).unwrap());
        let segment_cell_ids: BTreeSet<_> = nodes.map(|node| node.assignment.cell_id).collect();
        assert_eq!(segment_cell_ids.len(), 1, "{segment:?}");
        cell_ids.extend(segment_cell_ids);
    }
    cell_ids
}

#[test]
fn split_a_cell_and_drain_its_first_nodes_under_an_open_snapshot() {
    run_simulation(1, async |simulation| {
        let mut nodes = create_nodes(&simulation, 60);
        let mut storage_indexes = 0..;
        let new_nodes: Vec<_> = nodes
            .extract_if(.., |node| {
                node.config.descriptor.role == NodeRole::Storage
                    && storage_indexes.next().unwrap() >= 12
            })
            .collect();
        let mut trial = Trial { nodes, query_nodes: BTreeMap::new() };
        trial.start_all_nodes("12 storage nodes").await;
        let old_map = trial.get_observer().1.get_map();
        let tenant_ids = trial.create_tenants().await;
        let (&large_id, small_ids) = tenant_ids.split_first().unwrap();
        let write_tenant = async |client, branch| write_segments(&client, &branch, 1).await;
        trial.run_on_tenants(small_ids, write_tenant).await;

        let (observer, cluster) = trial.get_observer();
        let (host, cluster) = (observer.host.clone(), cluster.clone());
        let client = trial.query_nodes[&observer.config.descriptor.address].1.clone();
        let principal = Principal::Admin;
        let branch = BranchAddress { tenant_id: large_id, principal, name: MAIN_BRANCH.into() };
        let open_snapshot = async move {
            write_segments(&client, &branch, SEGMENT_COUNT).await;
            (client.open_snapshot(&branch, Position::Head).await.unwrap(), branch)
        };
        let (snapshot, branch) = host.run_task(open_snapshot).await;
        time::sleep(FLUSH_DURATION).await;

        new_nodes.iter().for_each(|node| drop(node.start_process()));
        trial.nodes.splice(0..0, new_nodes);
        trial.wait_until_balanced().await;
        time::sleep(FLUSH_DURATION).await;
        let map = cluster.get_map();
        assert_eq!(list_cells(&trial, large_id).await.len(), 2);
        for &tenant_id in small_ids {
            let cell_id = map.get_partition(tenant_id.get_initial_partition_id()).unwrap().cell_id;
            assert_eq!(list_cells(&trial, tenant_id).await, [cell_id].into());
        }

        let drain_nodes = async move {
            for node in old_map.list_nodes(NodeRole::Storage) {
                let request = DrainNode { node_id: node.id, is_draining: true };
                cluster.submit_to_controller(&request).await.unwrap();
            }
            time::sleep(FLUSH_DURATION).await;
        };
        host.run_task(drain_nodes).await;
        trial.wait_until_balanced().await;
        let map = trial.get_observer().1.get_map();
        for node in &trial.nodes {
            if map.find_node(&node.config.descriptor.address).unwrap().assignment.is_draining {
                node.host.get_disk().wipe_content();
            }
        }
        host.run_task(check_segments(snapshot, branch)).await;
        let check_tenant = async |client, branch| check_page(&client, &branch, 0).await;
        trial.run_on_tenants(small_ids, check_tenant).await;
    });
}
