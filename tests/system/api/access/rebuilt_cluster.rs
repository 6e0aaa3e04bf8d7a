//! A cluster that is rebuilt with its addresses and join secret assigns the same tenant IDs again.

use pagefork_node::check_cluster_readiness;
use pagefork_test_support::{
    NodeRole, TEST_TIMEOUT, TestCluster, assert_contains, use_single_nodes, wait_until,
};

use crate::access::fixture::{BINARY_PATH, create_tenant, read_marker, run_pagefork};

/// Has three controllers, because a sole one founds no cluster while a node of the former one runs.
async fn start_cluster() -> TestCluster {
    TestCluster::start_with_config(BINARY_PATH, |config| {
        use_single_nodes(config);
        config.controller.node_count = Some(3);
        config.query.node_count = Some(2);
    })
    .await
}

/// Empties and restarts every node but `surviving_id`. Returns the new admin token.
async fn rebuild_cluster(cluster: &TestCluster, surviving_id: Option<u32>) -> String {
    let mut nodes = cluster.get_description().nodes;
    nodes.retain(|node| Some(node.id) != surviving_id);
    for node in &nodes {
        cluster.erase_node(node.id).await.unwrap();
    }
    for node in &nodes {
        cluster.start_node(node.id).await.unwrap();
    }
    let addresses: Vec<_> = nodes.into_iter().map(|node| node.address).collect();
    let is_ready =
        async || check_cluster_readiness(cluster.get_rpc_client(), &addresses).await.is_ok();
    wait_until(is_ready, TEST_TIMEOUT).await;
    let address = cluster.get_node(cluster.list_node_ids(NodeRole::Controller)[0]).address;
    let secret_path = cluster.get_credentials().join_secret_path.to_str().unwrap();
    let arguments = ["key", "recover", "--secret-file", secret_path, "--join", &address];
    run_pagefork(cluster.client.get_url(), "", &arguments).await.unwrap().trim().to_owned()
}

#[tokio::test]
async fn refuse_the_tokens_of_a_former_cluster() {
    let cluster = start_cluster().await;
    let old_token = create_tenant(&cluster.client, "alice", "row of alice").await.token;
    let admin_token = rebuild_cluster(&cluster, None).await;
    create_tenant(&cluster.create_client(0, &admin_token), "bob", "row of bob").await;
    let result = read_marker(&cluster.create_client(0, &old_token), "alice", "main").await;
    assert_contains(&result.unwrap_err().to_string(), "was not issued by this cluster");
}

#[tokio::test]
async fn serve_nothing_through_a_query_node_of_a_former_cluster() {
    let cluster = start_cluster().await;
    create_tenant(&cluster.client, "alice", "row of alice").await;
    let admin_token =
        rebuild_cluster(&cluster, Some(cluster.list_node_ids(NodeRole::Query)[0])).await;
    create_tenant(&cluster.create_client(1, &admin_token), "bob", "row of bob").await;
    let result = read_marker(&cluster.client, "alice", "main").await;
    assert_contains(&result.unwrap_err().to_string(), "unavailable");
    wait_until(async || cluster.client.check_health().await.is_err(), TEST_TIMEOUT).await;
}
