use pagefork_sdk::{CreateTenantRequest, Value};
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, TestCluster, wait_until};

use crate::deployment::support::*;

#[tokio::test]
async fn read_commit_grow_and_fork_while_all_controllers_are_down() {
    let cluster = TestCluster::start_with_config(BINARY_PATH, |config| {
        config.controller.extra_arguments = vec!["--segment-size=64KiB".to_owned()];
    })
    .await;
    let tenant = cluster.client.create_tenant(&CreateTenantRequest::new("acme")).await.unwrap();
    let client = cluster.client.with_token(&tenant.token).unwrap();
    client.execute_sql("acme", "main", "CREATE TABLE blobs (content)").await.unwrap();
    let controller_ids = cluster.list_node_ids(NodeRole::Controller);
    cluster.kill_nodes(&controller_ids).await;

    // A mebibyte needs sixteen new segments.
    let insert = "INSERT INTO blobs VALUES (randomblob(1048576))";
    client.execute_sql("acme", "main", insert).await.unwrap();
    for role in [NodeRole::Log, NodeRole::Storage, NodeRole::Query] {
        cluster.restart_node(cluster.list_node_ids(role)[0]).await.unwrap();
    }
    wait_until(async || client.check_health().await.is_ok(), TEST_TIMEOUT).await;
    create_fork(&client, "fork").await;
    client.execute_sql("acme", "fork", insert).await.unwrap();
    for (branch, expected_length) in [("main", 2 << 20), ("fork", 4 << 20)] {
        let result =
            client.execute_sql("acme", branch, "SELECT sum(length(hex(content))) FROM blobs");
        assert_eq!(result.await.unwrap().rows, [[Value::Integer(expected_length)]]);
    }

    for node_id in controller_ids {
        cluster.start_node(node_id).await.unwrap();
    }
    cluster.wait_until_serving().await.unwrap();
    cluster.client.create_tenant(&CreateTenantRequest::new("second")).await.unwrap();
    assert_eq!(cluster.client.list_all_tenants(false).await.unwrap().len(), 2);
}

#[tokio::test]
async fn report_dead_and_hung_nodes_without_a_controller_quorum() {
    let cluster = TestCluster::start(BINARY_PATH).await;
    let mut failed_ids = cluster.list_node_ids(NodeRole::Controller)[..2].to_vec();
    cluster.kill_nodes(&failed_ids).await;
    let storage_id = cluster.list_node_ids(NodeRole::Storage)[0];
    cluster.pause_node(storage_id).unwrap();
    failed_ids.push(storage_id);
    failed_ids.sort_unstable();

    let lists_failed_nodes = async || {
        let nodes = cluster.client.get_cluster_status().await.unwrap().nodes;
        nodes.iter().filter(|node| node.state != "healthy").map(|node| &node.id).eq(&failed_ids)
    };
    wait_until(lists_failed_nodes, TEST_TIMEOUT).await;
}
