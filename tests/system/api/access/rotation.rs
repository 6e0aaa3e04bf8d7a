use std::fs;

use pagefork_sdk::{ApiClient, KeyKind, RotateKeyRequest, TokenAccess};
use pagefork_test_support::{
    NodeRole, TEST_TIMEOUT, TestCluster, assert_contains, use_single_nodes, wait_until,
};
use serde_json::Value;

use crate::access::fixture::*;

async fn rotate_key(admin: &ApiClient, kind: KeyKind, overlap_seconds: Option<u64>) -> String {
    let key = admin.rotate_key(&RotateKeyRequest { kind, overlap_seconds }).await.unwrap();
    key.admin_token.unwrap_or_default()
}

async fn open_socket(cluster: &TestCluster, token: &str) -> Socket {
    let url = &cluster.get_description().query_urls[1];
    let mut socket = Socket::request_marker(url, "/db/acme/main/", token).await;
    assert_contains(&socket.read_responses().await, "content");
    socket
}

async fn assert_accepted(cluster: &TestCluster, token: &str) {
    for node_index in [1, 0] {
        let client = cluster.create_client(node_index, token);
        assert_eq!(read_marker(&client, "acme", "main").await.unwrap(), "content");
    }
}

async fn assert_refused(cluster: &TestCluster, token: &str) {
    for node_index in [1, 0] {
        let result = cluster.create_client(node_index, token).get_branch("acme", "main").await;
        assert_eq!(result.unwrap_err().get_status(), Some(401));
    }
}

async fn restart_all_nodes(cluster: &TestCluster) {
    let node_ids: Vec<_> = cluster.get_description().nodes.iter().map(|node| node.id).collect();
    cluster.kill_nodes(&node_ids).await;
    for node_id in node_ids {
        cluster.start_node(node_id).await.unwrap();
    }
    cluster.wait_until_serving().await.unwrap();
}

#[tokio::test]
async fn rotate_and_recover_admin_token() {
    let cluster = start_cluster().await;
    let (url, old_token) = (cluster.client.get_url(), cluster.get_description().admin_token);
    let tenant = create_tenant(&cluster.client, "acme", "content").await;
    let mut socket = open_socket(&cluster, &old_token).await;

    let error = run_pagefork(url, &old_token, &["key", "rotate", "admin"]).await.unwrap_err();
    assert_contains(&error, "--yes");
    let output =
        run_pagefork(url, &old_token, &["key", "rotate", "admin", "--yes", "--json"]).await;
    let output: Value = serde_json::from_str(&output.unwrap()).unwrap();
    let new_token = output["admin_token"].as_str().unwrap();
    assert_accepted(&cluster, new_token).await;
    assert_refused(&cluster, &old_token).await;
    assert_contains(&socket.read_responses().await, "retired");

    restart_all_nodes(&cluster).await;
    assert_refused(&cluster, &old_token).await;
    assert_accepted(&cluster, new_token).await;
    assert_accepted(&cluster, &tenant.token).await;
    let credentials = cluster.get_credentials();
    assert_eq!(fs::read_to_string(&credentials.admin_token_path).unwrap().trim(), new_token);

    let controller = cluster.get_node(cluster.list_node_ids(NodeRole::Controller)[0]).address;
    let secret_path = credentials.join_secret_path.to_str().unwrap();
    let arguments = ["key", "recover", "--secret-file", secret_path, "--join", &controller];
    assert_eq!(run_pagefork("", "", &arguments).await.unwrap().trim(), new_token);
}

#[tokio::test]
async fn keep_tenant_tokens_until_their_key_retires() {
    let cluster = start_cluster().await;
    let admin = &cluster.client;
    let first_token = create_tenant(admin, "acme", "content").await.token;
    let mut first_socket = open_socket(&cluster, &first_token).await;
    let retrying_admin = admin.with_idempotency_key("rotation").unwrap();
    for _ in 0..2 {
        rotate_key(&retrying_admin, KeyKind::Signing, None).await;
    }
    let keys = admin.list_keys().await.unwrap();
    assert_eq!(keys.iter().map(|key| key.current).collect::<Vec<_>>(), [true, false, true]);
    assert_eq!(admin.retire_key(keys[2].id).await.unwrap_err().get_status(), Some(400));
    assert_eq!(admin.retire_key(999).await.unwrap_err().get_status(), Some(400));

    // A tenant moves to the new key by itself.
    let owner = cluster.create_client(0, &first_token);
    let second_token = create_token(&owner, TokenAccess::Tenant, None).await.token;
    let mut second_socket = open_socket(&cluster, &second_token).await;
    assert_accepted(&cluster, &first_token).await;
    admin.retire_key(keys[1].id).await.unwrap();
    assert_contains(&first_socket.read_responses().await, "retired");
    assert_refused(&cluster, &first_token).await;
    assert_accepted(&cluster, &second_token).await;

    rotate_key(admin, KeyKind::Signing, Some(1)).await;
    assert_contains(&second_socket.read_responses().await, "retired");
    assert_refused(&cluster, &second_token).await;
    let third_token = create_token(admin, TokenAccess::Tenant, None).await.token;
    restart_all_nodes(&cluster).await;
    assert_refused(&cluster, &first_token).await;
    assert_refused(&cluster, &second_token).await;
    assert_accepted(&cluster, &third_token).await;
}

#[tokio::test]
async fn refuse_token_that_was_rotated_while_node_was_away() {
    let cluster = start_cluster().await;
    let first_token = cluster.get_description().admin_token;
    create_tenant(&cluster.client, "acme", "content").await;
    let node = cluster.get_node(cluster.list_node_ids(NodeRole::Query)[1]);
    wait_until(async || node.data_dir.join("tenant-directory").exists(), TEST_TIMEOUT).await;

    assert_accepted(&cluster, &first_token).await;
    cluster.pause_node(node.id).unwrap();
    let is_unreachable = async || {
        let nodes = cluster.client.get_cluster_status().await.unwrap().nodes;
        nodes.iter().any(|it| it.id == node.id && it.state == "unreachable")
    };
    wait_until(is_unreachable, TEST_TIMEOUT).await;
    let second_token = rotate_key(&cluster.client, KeyKind::Admin, None).await;
    cluster.resume_node(node.id).unwrap();
    assert_refused(&cluster, &first_token).await;

    // Only the log nodes can tell the restarted node of this rotation.
    cluster.kill_node(node.id).await;
    let admin = cluster.create_client(0, &second_token);
    let third_token = rotate_key(&admin, KeyKind::Admin, None).await;
    cluster.kill_nodes(&cluster.list_node_ids(NodeRole::Controller)).await;
    cluster.restart_node(node.id).await.unwrap();
    assert_refused(&cluster, &second_token).await;

    // The node has no lease from a controller.
    let admin = cluster.create_client(1, &third_token);
    assert_eq!(admin.get_branch("acme", "main").await.unwrap_err().get_status(), Some(503));
    for path in ["/v1/cluster", "/metrics", "/v1/cluster/metrics"] {
        admin
            .send_raw("GET".parse().unwrap(), path, &[], "")
            .await
            .unwrap()
            .check_status()
            .unwrap();
    }
    restart_all_nodes(&cluster).await;
    assert_accepted(&cluster, &third_token).await;
}

#[tokio::test]
async fn confirm_no_rotation_that_a_log_partition_has_missed() {
    let cluster = start_cluster().await;
    let admin = &cluster.client;
    let request = RotateKeyRequest { kind: KeyKind::Signing, overlap_seconds: None };
    let old_key = admin.rotate_key(&request).await.unwrap();
    let node_ids = &cluster.list_node_ids(NodeRole::Log);
    cluster.kill_nodes(node_ids).await;
    assert!(!admin.rotate_key(&request).await.unwrap().confirmed);
    assert_eq!(admin.retire_key(old_key.key.id).await.unwrap_err().get_status(), Some(503));
    for &node_id in node_ids {
        cluster.restart_node(node_id).await.unwrap();
    }
    wait_until(async || admin.retire_key(old_key.key.id).await.is_ok(), TEST_TIMEOUT).await;
}

#[tokio::test]
async fn revoke_leaked_tenant_token_and_all_that_it_created() {
    let cluster = start_cluster().await;
    let leaked_token = create_tenant(&cluster.client, "acme", "content").await.token;
    let other_token = create_tenant(&cluster.client, "beta", "content").await.token;
    let holder = cluster.create_client(0, &leaked_token);
    let derived_token = create_token(&holder, TokenAccess::Write, None).await.token;
    let mut stream = cluster.create_client(1, &derived_token).open_stream("acme", "main");
    stream.execute("BEGIN").await.unwrap();
    stream.execute("DELETE FROM markers").await.unwrap();

    let (url, admin_token) = (holder.get_url(), cluster.get_description().admin_token);
    let output =
        run_pagefork(url, &admin_token, &["token", "rotate", "acme", "-y", "--json"]).await;
    let output: Value = serde_json::from_str(&output.unwrap()).unwrap();
    let owner = cluster.create_client(0, output["token"].as_str().unwrap());
    assert_contains(&stream.execute("COMMIT").await.unwrap_err().to_string(), "revoked");
    assert_refused(&cluster, &leaked_token).await;
    assert_refused(&cluster, &derived_token).await;
    assert_accepted(&cluster, &create_token(&owner, TokenAccess::Read, None).await.token).await;
    read_marker(&cluster.create_client(0, &other_token), "beta", "main").await.unwrap();
}

#[tokio::test]
async fn confirm_a_rotation_only_once_a_log_majority_has_stored_it() {
    let cluster = TestCluster::start_with_config(BINARY_PATH, |config| {
        use_single_nodes(config);
        config.log.node_count = Some(3);
    })
    .await;
    // A directory in place of the temporary file fails every write of the cached map.
    let temporary_paths: Vec<_> = (cluster.list_node_ids(NodeRole::Log)[..2].iter())
        .map(|&node_id| cluster.get_node(node_id).data_dir.join("cluster-map.tmp"))
        .collect();
    for path in &temporary_paths {
        wait_until(async || fs::create_dir(path).is_ok(), TEST_TIMEOUT).await;
    }
    let request = RotateKeyRequest { kind: KeyKind::Signing, overlap_seconds: None };
    let client = cluster.client.with_idempotency_key("rotation").unwrap();
    assert!(!client.rotate_key(&request).await.unwrap().confirmed);
    fs::remove_dir(&temporary_paths[0]).unwrap();
    wait_until(async || client.rotate_key(&request).await.unwrap().confirmed, TEST_TIMEOUT).await;
}

#[tokio::test]
async fn return_the_original_key_for_a_repeated_rotation() {
    let cluster = start_cluster().await;
    for (kind, overlap_seconds) in [(KeyKind::Signing, Some(0)), (KeyKind::Admin, Some(3600))] {
        let rotate_with_key = async |idempotency_key| {
            let client = cluster.client.with_idempotency_key(idempotency_key).unwrap();
            let rotated =
                client.rotate_key(&RotateKeyRequest { kind, overlap_seconds }).await.unwrap();
            (rotated.key.id, rotated.admin_token)
        };
        let first_key = rotate_with_key("first").await;
        assert_ne!(rotate_with_key("second").await, first_key);
        assert_eq!(rotate_with_key("first").await, first_key);
    }
}
