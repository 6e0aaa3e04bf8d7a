//! Adds, drains, removes and restarts nodes under load, with the commands that an operator uses. No
//! request may fail.

use pagefork_storage::admin::GetStorageStatistics;
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, TestCluster, wait_until};
use tokio::process::Command;

use crate::crash_recovery::{list_all_node_ids, start_cluster, workload::Workload};

/// Returns the standard error of a command that fails.
async fn run_cluster_command(cluster: &TestCluster, arguments: &str) -> Result<(), String> {
    let description = cluster.get_description();
    let mut command = Command::new(env!("CARGO_BIN_EXE_pagefork"));
    command.arg("cluster").args(arguments.split(' ')).kill_on_drop(true);
    command.env("PAGEFORK_URL", description.url).env("PAGEFORK_TOKEN", description.admin_token);
    let output = tokio::time::timeout(TEST_TIMEOUT, command.output()).await.unwrap().unwrap();
    if output.status.success() { Ok(()) } else { Err(String::from_utf8(output.stderr).unwrap()) }
}

async fn assert_refusal(cluster: &TestCluster, arguments: &str, expected_message: &str) {
    let message = run_cluster_command(cluster, arguments).await.unwrap_err();
    assert!(message.contains(expected_message), "{arguments}: {message}");
}

/// Also erases the nodes.
async fn drain_and_remove(cluster: &TestCluster, node_ids: &[u32]) {
    let names = node_ids.iter().map(u32::to_string).collect::<Vec<_>>().join(" ");
    run_cluster_command(cluster, &format!("drain {names}")).await.unwrap();
    run_cluster_command(cluster, &format!("remove {names}")).await.unwrap();
    for &node_id in node_ids {
        cluster.erase_node(node_id).await.unwrap();
    }
}

/// Reads through a restarted query node, so that no cache can hide a loss.
async fn finish_workload(cluster: &TestCluster, workload: Workload) {
    workload.wait_for_progress().await;
    let models = workload.stop().await;
    cluster.restart_node(cluster.list_node_ids(NodeRole::Query)[0]).await.unwrap();
    run_cluster_command(cluster, "status --wait").await.unwrap();
    for model in models {
        assert!(model.errors.is_empty(), "{:?}", model.errors);
        model.verify_branches(&cluster.client).await.unwrap();
    }
    run_cluster_command(cluster, "verify").await.unwrap();
}

async fn count_stored_segments(cluster: &TestCluster, node_id: u32) -> u64 {
    let address = cluster.get_node(node_id).address;
    let statistics = cluster.get_rpc_client().call(&address, &GetStorageStatistics, TEST_TIMEOUT);
    statistics.await.unwrap().store.segment_count
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn double_the_storage_nodes_and_drain_half() {
    let cluster = start_cluster().await;
    let workload = Workload::start(&cluster.client).await;
    let old_ids = cluster.list_node_ids(NodeRole::Storage);
    let old_count = count_stored_segments(&cluster, old_ids[0]).await;
    assert_refusal(&cluster, &format!("drain {}", old_ids[0]), "add a storage node first").await;

    let new_ids = cluster.add_nodes(NodeRole::Storage, old_ids.len()).await.unwrap();
    run_cluster_command(&cluster, "status --wait=balanced").await.unwrap();
    assert_refusal(&cluster, &format!("remove {}", old_ids[0]), "drain it first").await;
    workload.wait_for_progress().await;

    let [first_id, second_id, dead_id] = old_ids[..] else { panic!("old_ids={old_ids:?}") };
    run_cluster_command(&cluster, &format!("drain {first_id} {second_id}")).await.unwrap();
    wait_until(async || count_stored_segments(&cluster, first_id).await == 0, TEST_TIMEOUT).await;
    cluster.kill_node(dead_id).await;
    drain_and_remove(&cluster, &old_ids).await;
    for node_id in new_ids {
        assert!(count_stored_segments(&cluster, node_id).await >= old_count);
    }
    finish_workload(&cluster, workload).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replace_every_log_node() {
    let cluster = start_cluster().await;
    let workload = Workload::start(&cluster.client).await;
    let old_ids = cluster.list_node_ids(NodeRole::Log);
    assert_refusal(&cluster, &format!("drain {}", old_ids[0]), "add a log node first").await;
    let mut new_ids = cluster.add_nodes(NodeRole::Log, old_ids.len()).await.unwrap();
    cluster.kill_node(old_ids[0]).await;
    drain_and_remove(&cluster, &old_ids).await;

    new_ids.sort();
    let has_moved = async || {
        let status = cluster.client.get_cluster_status().await.unwrap();
        status.nodes.iter().all(|node| !old_ids.contains(&node.id))
    };
    wait_until(has_moved, TEST_TIMEOUT).await;
    let partitions = cluster.client.get_cluster_status().await.unwrap().partitions;
    assert_eq!(partitions.len(), 6);
    for mut partition in partitions {
        partition.replicas.sort();
        assert_eq!(partition.replicas, new_ids);
    }
    finish_workload(&cluster, workload).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restart_each_node_once_it_is_safe_to_stop() {
    let cluster = start_cluster().await;
    let workload = Workload::start(&cluster.client).await;
    for node_id in list_all_node_ids(&cluster) {
        let role = cluster.get_node(node_id).role;
        if role == NodeRole::Query {
            continue;
        }
        let arguments = format!("status --wait --safe-to-stop {node_id}");
        run_cluster_command(&cluster, &arguments).await.unwrap();
        cluster.stop_node(node_id).await.unwrap();
        let other_id = cluster.list_node_ids(role).into_iter().find(|&id| id != node_id).unwrap();
        assert_refusal(&cluster, &format!("status --safe-to-stop {other_id}"), "not safe").await;
        cluster.restart_node(node_id).await.unwrap();
    }
    let controller_id = cluster.list_node_ids(NodeRole::Controller)[0];
    assert_refusal(&cluster, &format!("drain {controller_id}"), "add a controller first").await;
    assert_refusal(&cluster, "drain 999", "no node has the ID or address").await;
    let node_count = list_all_node_ids(&cluster).len();
    run_cluster_command(&cluster, &format!("status --wait --min-nodes {node_count}"))
        .await
        .unwrap();
    assert_refusal(
        &cluster,
        "status --wait --timeout 1s --min-nodes 99",
        "of 99 nodes have joined",
    )
    .await;
    finish_workload(&cluster, workload).await;
}
