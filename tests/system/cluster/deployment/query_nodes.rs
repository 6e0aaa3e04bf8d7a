//! Routing to preferred query nodes, and stopping one.

use std::{collections::BTreeSet, time::Duration};

use futures_util::{SinkExt, StreamExt};
use pagefork_sdk::{ApiClient, CreateBranchRequest, CreateTenantRequest, Method, Value};
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, TestCluster, wait_until};
use tokio_tungstenite::{connect_async, tungstenite::Message};

use crate::deployment::support::*;

pub async fn start_cluster(query_node_count: usize) -> TestCluster {
    TestCluster::start_with_config(BINARY_PATH, |config| {
        for role_config in [&mut config.controller, &mut config.log, &mut config.storage] {
            role_config.node_count = Some(1);
        }
        config.query.node_count = Some(query_node_count);
    })
    .await
}

async fn is_ready(client: &ApiClient) -> bool {
    client.check_health().await.is_ok()
}

#[tokio::test]
async fn direct_a_tenant_to_the_same_two_of_five_nodes() {
    let cluster = start_cluster(5).await;
    let description = cluster.get_description();
    let clients: Vec<_> =
        (0..5).map(|index| cluster.create_client(index, &description.admin_token)).collect();
    let request = CreateTenantRequest::new("acme");
    let preferred_urls = clients[0].create_tenant(&request).await.unwrap().tenant.query_urls;
    assert_eq!(preferred_urls.len(), 2);

    let mut base_urls = BTreeSet::new();
    for index in 0..40 {
        let name = format!("fork-{index}");
        let request = CreateBranchRequest { name: Some(name.clone()), ..Default::default() };
        let url = clients[index % 5].create_branch("acme", &request).await.unwrap().url;
        assert_eq!(clients[0].get_branch("acme", &name).await.unwrap().url, url);
        base_urls.insert(url.split_once("/db/").unwrap().0.to_owned());
    }
    assert_eq!(base_urls, preferred_urls.iter().cloned().collect());

    let index = description.query_urls.iter().position(|url| *url == preferred_urls[0]).unwrap();
    let node_id = cluster.list_node_ids(NodeRole::Query)[index];
    clients[0].drain_node(node_id).await.unwrap();
    wait_until(async || !is_ready(&clients[index]).await, TEST_TIMEOUT).await;
    let urls = clients[index].get_tenant("acme").await.unwrap().query_urls;
    assert!(urls[0] == preferred_urls[1] && urls[1] != preferred_urls[0], "{urls:?}");
    clients[index].execute_sql("acme", "main", "SELECT 1").await.unwrap();
    clients[0].cancel_drain(node_id).await.unwrap();
    wait_until(async || is_ready(&clients[index]).await, TEST_TIMEOUT).await;
}

#[tokio::test]
async fn avoid_a_failed_home() {
    let cluster = start_cluster(4).await;
    let description = cluster.get_description();
    let create_client = |index| cluster.create_client(index, &description.admin_token);
    let request = CreateTenantRequest::new("acme");
    let home_urls = cluster.client.create_tenant(&request).await.unwrap().tenant.query_urls;
    let (home_indexes, other_indexes): (Vec<_>, Vec<_>) =
        (0..4).partition(|&index| home_urls.contains(&description.query_urls[index]));
    let (home, client) = (create_client(home_indexes[0]), create_client(other_indexes[0]));
    home.execute_sql("acme", "main", "CREATE TABLE counters AS SELECT 7 AS value").await.unwrap();

    let node_ids = cluster.list_node_ids(NodeRole::Query);
    cluster.pause_node(node_ids[home_indexes[0]]).unwrap();
    cluster.kill_node(node_ids[home_indexes[1]]).await;
    let is_fork_placed_elsewhere = async || {
        let url = client.create_branch("acme", &CreateBranchRequest::default()).await.unwrap().url;
        !home_urls.iter().any(|home_url| home_url == url.split_once("/db/").unwrap().0)
    };
    wait_until(is_fork_placed_elsewhere, TEST_TIMEOUT).await;
    let result = client.execute_sql("acme", "main", "SELECT value FROM counters").await;
    assert_eq!(result.unwrap().rows, [[Value::Integer(7)]]);
}

#[tokio::test]
async fn fail_the_health_check_while_no_log_node_is_reachable() {
    let cluster = start_cluster(1).await;
    // Without the controller, the node's map keeps the log node healthy, as behind a cut link.
    let node_ids = [NodeRole::Controller, NodeRole::Log].map(|role| cluster.list_node_ids(role)[0]);
    node_ids.iter().for_each(|&node_id| cluster.pause_node(node_id).unwrap());
    wait_until(async || !is_ready(&cluster.client).await, TEST_TIMEOUT).await;
    node_ids.iter().for_each(|&node_id| cluster.resume_node(node_id).unwrap());
    wait_until(async || is_ready(&cluster.client).await, TEST_TIMEOUT).await;
}

#[tokio::test]
async fn wait_for_a_postgres_tunnel_before_stopping() {
    let cluster = start_cluster(1).await;
    let url = format!("{}/v2", cluster.client.get_url().replace("http", "ws"));
    let (mut socket, _) = connect_async(url).await.unwrap();
    let begin_login = async {
        wait_until(async || !is_ready(&cluster.client).await, TEST_TIMEOUT).await;
        // An idle node would exit meanwhile.
        tokio::time::sleep(Duration::from_secs(2)).await;
        let startup_message = &b"\0\0\0\x12\0\x03\0\0user\0a~b\0\0"[..];
        socket.send(Message::binary(startup_message)).await.unwrap();
        assert_eq!(socket.next().await.unwrap().unwrap().into_data()[0], b'R');
        drop(socket);
    };
    let node_id = cluster.list_node_ids(NodeRole::Query)[0];
    tokio::join!(cluster.stop_node(node_id), begin_login).0.unwrap();
}

#[tokio::test]
async fn finish_an_open_transaction_before_stopping() {
    let cluster = start_cluster(2).await;
    let other_client = cluster.create_client(1, &cluster.get_description().admin_token);
    write_marker(&cluster.client, 1).await;
    let mut stream = cluster.client.open_stream("acme", "fork");
    stream.execute("BEGIN").await.unwrap();
    stream.execute("UPDATE markers SET marker = 2").await.unwrap();

    let node_id = cluster.list_node_ids(NodeRole::Query)[0];
    let finish_transaction = async {
        wait_until(async || !is_ready(&cluster.client).await, TEST_TIMEOUT).await;
        let result = stream.execute("SELECT marker FROM markers").await.unwrap();
        assert_eq!(result.rows, [[Value::Integer(2)]]);
        stream.execute("COMMIT").await.unwrap();
    };
    tokio::join!(cluster.stop_node(node_id), finish_transaction).0.unwrap();
    assert_marker(&other_client, 2).await;

    other_client.remove_node(node_id).await.unwrap();
    let is_removed = async || {
        other_client.get_cluster_status().await.unwrap().nodes.iter().all(|it| it.id != node_id)
    };
    wait_until(is_removed, TEST_TIMEOUT).await;
}

#[tokio::test]
async fn keep_a_drained_or_removed_node_of_a_small_cluster_out_of_service() {
    let cluster = start_cluster(2).await;
    let description = cluster.get_description();
    let client = cluster.create_client(1, &description.admin_token);
    client.create_tenant(&CreateTenantRequest::new("acme")).await.unwrap();
    let assert_out_of_service = async |reason| {
        let has_reason = async || {
            client.check_health().await.is_err_and(|error| error.to_string().contains(reason))
        };
        wait_until(has_reason, TEST_TIMEOUT).await;
        let tenant = client.get_tenant("acme").await.unwrap();
        assert_eq!(tenant.query_urls, description.query_urls[..1]);
        assert_eq!(tenant.url, format!("{}/db/acme/main/", description.query_urls[0]));
    };
    let node_id = cluster.list_node_ids(NodeRole::Query)[1];
    cluster.client.drain_node(node_id).await.unwrap();
    assert_out_of_service("draining").await;
    cluster.client.remove_node(node_id).await.unwrap();
    assert_out_of_service("removed").await;
}

#[tokio::test]
async fn select_a_nested_branch_without_an_encoded_slash() {
    let cluster = start_cluster(1).await;
    let client = &cluster.client;
    client.create_tenant(&CreateTenantRequest::new("acme")).await.unwrap();
    client.create_branch("acme", &CreateBranchRequest::new("feature/x", "main")).await.unwrap();
    let error = client.delete_branch("acme", "feature~x", true).await.unwrap_err();
    assert_eq!(error.get_status(), Some(400));
    for suffix in ["feature~x", "feature%2Fx", "feature~x/history?limit=1"] {
        let path = format!("/v1/tenants/acme/branches/{suffix}");
        assert_eq!(client.send_raw(Method::GET, &path, &[], "").await.unwrap().status, 200);
    }
}
