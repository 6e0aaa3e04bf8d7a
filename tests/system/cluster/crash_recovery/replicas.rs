//! Damages, falsifies and destroys storage replicas, and checks that this is reported and repaired.

use std::{fs, os::unix::fs::FileExt, path::PathBuf, process::Output};

use futures_util::future::try_join_all;
use pagefork_membership::Cluster;
use pagefork_node::get_cached_map;
use pagefork_protocol::{
    retention::{GetRetention, Retention},
    storage::{IngestRecords, SegmentChange, SegmentRecord},
    verification::ListSegments,
};
use pagefork_sdk::{CreateBranchRequest, CreateTenantRequest, ProblemKind, Verification};
use pagefork_storage::admin::{CompactEverything, FlushEverything, GetStorageStatistics};
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, TestCluster, wait_until};
use pagefork_types::{Lsn, PageBatch, SegmentIndex, SegmentKey, TenantId};
use tokio::{process::Command, sync::watch};

use crate::crash_recovery::workload::Workload;

const BINARY_PATH: &str = env!("CARGO_BIN_EXE_pagefork");
const INSERT_ROWS: &str = "INSERT INTO items SELECT randomblob(3000) FROM (VALUES (1), (2), (3))";

/// Storage nodes flush only on request.
async fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start_with_config(BINARY_PATH, |config| {
        config.storage.extra_arguments = vec!["--flush-age-ms=600000".to_owned()];
    });
    let cluster = cluster.await;
    let request =
        CreateTenantRequest { retention_seconds: Some(0), ..CreateTenantRequest::new("acme") };
    cluster.client.create_tenant(&request).await.unwrap();
    execute_sql(&cluster, "main", "CREATE TABLE items (payload)").await;
    execute_sql(&cluster, "main", INSERT_ROWS).await;
    cluster
}

async fn execute_sql(cluster: &TestCluster, branch: &str, sql: &str) {
    cluster.client.execute_sql("acme", branch, sql).await.unwrap();
}

async fn fork_branch(cluster: &TestCluster, name: &str, parent: &str) {
    let (name, parent) = (Some(name.to_owned()), Some(parent.to_owned()));
    let request = CreateBranchRequest { name, parent, ..CreateBranchRequest::default() };
    cluster.client.create_branch("acme", &request).await.unwrap();
}

async fn call_node<R: pagefork_protocol::Request>(
    cluster: &TestCluster,
    node_id: u32,
    request: R,
) -> R::Response {
    let address = cluster.get_node(node_id).address;
    cluster.get_rpc_client().call(&address, &request, TEST_TIMEOUT).await.unwrap()
}

/// Runs `pagefork cluster verify`, checks its exit status, and returns the problems.
async fn list_problems(cluster: &TestCluster) -> Vec<(ProblemKind, u32)> {
    let description = cluster.get_description();
    let mut command = Command::new(BINARY_PATH);
    command.args(["cluster", "verify", "--json", "--url", &description.url]);
    let Output { status, stdout, stderr } =
        command.env("PAGEFORK_TOKEN", description.admin_token).output().await.unwrap();
    let result: Verification = serde_json::from_slice(&stdout)
        .unwrap_or_else(|_| panic!("{}", String::from_utf8_lossy(&stderr)));
    assert_eq!(status.code(), Some(i32::from(!result.problems.is_empty())), "{result:?}");
    assert!(result.segment_count > 0 && result.compared_position_count > 0, "{result:?}");
    result.problems.iter().map(|problem| (problem.kind, problem.node_id)).collect()
}

async fn count_degraded_segments(cluster: &TestCluster) -> Option<u64> {
    cluster.client.get_cluster_status().await.unwrap().count_degraded_segments()
}

/// Makes one replica take the tenant's next record for an empty commit on its newest timeline.
async fn falsify_next_commit(cluster: &TestCluster, node_id: u32) {
    let rpc = cluster.get_rpc_client();
    let map = get_cached_map(rpc, &cluster.get_node(node_id).address).await.unwrap();
    let peers = Cluster::new(rpc.clone(), Vec::new(), watch::channel(map).1);
    let tenant_id = TenantId(cluster.client.get_tenant("acme").await.unwrap().id);
    let (segment, partition_id) =
        (SegmentKey { tenant_id, index: SegmentIndex(0) }, tenant_id.get_initial_partition_id());
    let request = GetRetention { partition_id, tenants: vec![(tenant_id, Default::default())] };
    let Retention::Changed(snapshot) =
        peers.query_partition(partition_id, &request).await.unwrap().0.remove(0)
    else {
        panic!("the tenant has no retention snapshot");
    };
    let request = ListSegments { partition_id, start: segment, limit: 1 };
    let record = SegmentRecord {
        segment,
        layout: pagefork_controller::ControllerConfig::default().tenant_layout,
        previous_lsn: peers.query_partition(partition_id, &request).await.unwrap().segments[0]
            .last_write_lsn,
        lsn: Lsn(snapshot.lsn.0 + 1),
        change: SegmentChange::Commit {
            timeline: snapshot.timelines.last().unwrap().link,
            discards: Vec::new(),
            stage_id: None,
            pages: PageBatch::default(),
        },
    };
    assert_eq!(
        call_node(
            cluster,
            node_id,
            IngestRecords { records: vec![record], leader_partition: None }
        )
        .await
        .rejected,
        []
    );
}

/// Flushes the node, and flips a bit in the first block of its only data file.
async fn flip_bit_in_layer_file(cluster: &TestCluster, node_id: u32) {
    assert_eq!(list_problems(cluster).await, []);
    call_node(cluster, node_id, FlushEverything).await;
    let entries = fs::read_dir(cluster.get_node(node_id).data_dir.join("layers")).unwrap();
    let is_data_file =
        |path: &PathBuf| path.extension().is_some_and(|extension| extension == "layers");
    let path = entries.map(|entry| entry.unwrap().path()).find(is_data_file).unwrap();
    let byte = fs::read(&path).unwrap()[20];
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&[byte ^ 4], 20).unwrap();
    file.sync_data().unwrap();
}

async fn wait_for_repair(cluster: &TestCluster, node_id: u32) {
    let is_repaired =
        async || call_node(cluster, node_id, GetStorageStatistics).await.repair_count > 0;
    wait_until(is_repaired, TEST_TIMEOUT).await;
    assert_eq!(list_problems(cluster).await, []);
}

#[tokio::test]
async fn accept_replicas_with_different_layers_and_report_a_divergent_one() {
    let cluster = start_cluster().await;
    let node_ids = cluster.list_node_ids(NodeRole::Storage);
    for (name, parent) in [("a", "main"), ("b", "a"), ("c", "b"), ("d", "main")] {
        fork_branch(&cluster, name, parent).await;
        execute_sql(&cluster, name, INSERT_ROWS).await;
        execute_sql(&cluster, parent, "DELETE FROM items WHERE rowid % 2 = 0").await;
        execute_sql(&cluster, parent, "VACUUM").await;
        call_node(&cluster, node_ids[0], FlushEverything).await;
    }
    cluster.client.delete_branch("acme", "a", true).await.unwrap();
    call_node(&cluster, node_ids[1], CompactEverything).await;
    assert_eq!(list_problems(&cluster).await, []);
    assert_eq!(count_degraded_segments(&cluster).await, Some(0));

    falsify_next_commit(&cluster, node_ids[2]).await;
    execute_sql(&cluster, "d", INSERT_ROWS).await;
    assert_eq!(list_problems(&cluster).await, [(ProblemKind::Mismatch, node_ids[2])]);

    // The difference is now only behind the fork point of a deleted parent.
    fork_branch(&cluster, "e", "d").await;
    cluster.client.delete_branch("acme", "d", true).await.unwrap();
    assert_eq!(list_problems(&cluster).await, [(ProblemKind::Mismatch, node_ids[2])]);
}

#[tokio::test]
async fn report_and_repair_a_corrupt_replica_and_report_a_stopped_one() {
    let cluster = start_cluster().await;
    let node_id = cluster.list_node_ids(NodeRole::Storage)[0];
    flip_bit_in_layer_file(&cluster, node_id).await;
    assert_eq!(list_problems(&cluster).await, [(ProblemKind::Corrupt, node_id)]);
    wait_for_repair(&cluster, node_id).await;

    cluster.kill_node(node_id).await;
    assert_eq!(list_problems(&cluster).await, [(ProblemKind::Incomplete, node_id)]);
    wait_until(async || count_degraded_segments(&cluster).await == Some(1), TEST_TIMEOUT).await;
}

#[tokio::test]
async fn repair_corruption_that_no_read_touches() {
    let cluster = TestCluster::start_with_config(BINARY_PATH, |config| {
        let options =
            ["--scrub-interval-ms=200", "--sweep-interval-ms=600000", "--flush-age-ms=600000"];
        config.storage.extra_arguments = options.map(str::to_owned).into();
    });
    let cluster = cluster.await;
    cluster.client.create_tenant(&CreateTenantRequest::new("acme")).await.unwrap();
    execute_sql(&cluster, "main", "CREATE TABLE items AS SELECT randomblob(9000)").await;
    let node_id = cluster.list_node_ids(NodeRole::Storage)[0];
    flip_bit_in_layer_file(&cluster, node_id).await;
    wait_for_repair(&cluster, node_id).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_three_replicas_on_a_spare_node_under_load() {
    let cluster = TestCluster::start_with_config(BINARY_PATH, |config| {
        let options = ["--segment-size=16KiB", "--replacement-timeout-seconds=1"];
        config.controller.extra_arguments = options.map(str::to_owned).into();
        config.storage.extra_arguments = vec!["--flush-age-ms=300".to_owned()];
        config.storage.node_count = Some(4);
    });
    let cluster = cluster.await;
    let node_ids = cluster.list_node_ids(NodeRole::Storage);
    let workload = Workload::start(&cluster.client).await;
    workload.wait_for_progress().await;
    assert!(call_node(&cluster, node_ids[0], GetStorageStatistics).await.store.segment_count > 0);
    cluster.erase_node(node_ids[0]).await.unwrap();
    let is_restored = async || {
        let status = cluster.client.get_cluster_status().await.unwrap();
        status.nodes.iter().any(|node| node.id == node_ids[0] && node.state == "lost")
            && status.count_degraded_segments() == Some(0)
    };
    wait_until(is_restored, TEST_TIMEOUT).await;
    let models = workload.stop().await;
    assert_eq!(list_problems(&cluster).await, []);

    // Each remaining node now has every segment.
    cluster.kill_nodes(&node_ids[1..3]).await;
    cluster.restart_node(cluster.list_node_ids(NodeRole::Query)[0]).await.unwrap();
    try_join_all(models.iter().map(|model| model.verify_branches(&cluster.client))).await.unwrap();
}
