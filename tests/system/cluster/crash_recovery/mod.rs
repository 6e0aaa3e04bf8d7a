//! Kills nodes with SIGKILL under load. Every acknowledged commit and branch must be intact afterwards.

mod forced_recovery;
mod replicas;
mod scaling;
mod workload;

use futures_util::future::try_join_all;
use pagefork_storage::admin::GetStorageStatistics;
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, TestCluster, wait_until};

use crate::crash_recovery::workload::{TenantModel, Workload};

/// A database spans several segments, and kills interrupt flushes and the trimming of the log.
async fn start_cluster() -> TestCluster {
    TestCluster::start_with_config(env!("CARGO_BIN_EXE_pagefork"), |config| {
        config.controller.extra_arguments.push("--segment-size=64KiB".to_owned());
        config.storage.extra_arguments = vec!["--flush-age-ms=300".to_owned()];
    })
    .await
}

fn list_all_node_ids(cluster: &TestCluster) -> Vec<u32> {
    cluster.get_description().nodes.iter().map(|node| node.id).collect()
}

/// Restarts the storage and query nodes first, so that no cache can hide a loss.
async fn verify_tenants(cluster: &TestCluster, models: &[TenantModel]) {
    for role in [NodeRole::Storage, NodeRole::Query] {
        for node_id in cluster.list_node_ids(role) {
            cluster.start_node(node_id).await.unwrap();
        }
    }
    cluster.wait_until_serving().await.unwrap();
    assert_eq!(cluster.client.list_all_tenants(false).await.unwrap().len(), models.len());
    try_join_all(models.iter().map(|model| model.verify_branches(&cluster.client))).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn kill_each_node_in_turn() {
    let cluster = start_cluster().await;
    let workload = Workload::start(&cluster.client).await;
    for node_id in list_all_node_ids(&cluster) {
        cluster.kill_node(node_id).await;
        if cluster.get_node(node_id).role != NodeRole::Query {
            workload.wait_for_progress().await;
        }
        cluster.restart_node(node_id).await.unwrap();
        workload.wait_for_progress().await;
    }
    verify_tenants(&cluster, &workload.stop().await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn kill_all_nodes_at_once() {
    let cluster = start_cluster().await;
    let workload = Workload::start(&cluster.client).await;
    let node_ids = list_all_node_ids(&cluster);
    for _ in 0..3 {
        cluster.kill_nodes(&node_ids).await;
        for &node_id in &node_ids {
            cluster.start_node(node_id).await.unwrap();
        }
        workload.wait_for_progress().await;
    }
    verify_tenants(&cluster, &workload.stop().await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restart_a_node_of_each_role_on_an_empty_directory() {
    let cluster = start_cluster().await;
    let workload = Workload::start(&cluster.client).await;
    for role in [NodeRole::Controller, NodeRole::Log, NodeRole::Storage, NodeRole::Query] {
        let node_id = cluster.list_node_ids(role)[0];
        cluster.erase_node(node_id).await.unwrap();
        cluster.restart_node(node_id).await.unwrap();
        workload.wait_for_progress().await;
    }
    let models = workload.stop().await;
    verify_tenants(&cluster, &models).await;

    // The emptied storage node must come to serve everything by itself.
    let storage_ids = cluster.list_node_ids(NodeRole::Storage);
    let count_segments = async |node_id| {
        let address = cluster.get_node(node_id).address;
        let statistics =
            cluster.get_rpc_client().call(&address, &GetStorageStatistics, TEST_TIMEOUT);
        statistics.await.unwrap().store.segment_count
    };
    let has_all_segments =
        async || count_segments(storage_ids[0]).await == count_segments(storage_ids[1]).await;
    wait_until(has_all_segments, TEST_TIMEOUT).await;
    cluster.kill_nodes(&storage_ids[1..]).await;
    cluster.restart_node(cluster.list_node_ids(NodeRole::Query)[0]).await.unwrap();
    try_join_all(models.iter().map(|model| model.verify_branches(&cluster.client))).await.unwrap();
}
