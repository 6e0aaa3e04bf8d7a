//! A request with an `Idempotency-Key` has one outcome, whatever happens before its repetition.

use pagefork_sdk::{
    ApiClient, CreateBranchRequest, CreateTenantRequest, CreateTokenRequest, Method, TokenAccess,
};
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, TestCluster, wait_until};
use serde_json::Value;

use crate::rest_api::fixture::*;

#[tokio::test]
async fn spare_the_successors_of_a_tenant() {
    let fixture = Fixture::start().await;
    let admin = &fixture.admins[0];
    let retrying_admin = fixture.admins[1].with_idempotency_key("key").unwrap();
    fixture.fork_branch("work", "main").await;
    retrying_admin.delete_branch(TENANT, "work", true).await.unwrap();
    for purge in [true, false] {
        admin.delete_tenant(TENANT, purge).await.unwrap();
        create_tenant(admin, TENANT).await;
        admin.create_branch(TENANT, &CreateBranchRequest::new("work", "main")).await.unwrap();
        // This refreshes the second node's copy of the directory.
        fixture.admins[1].get_branch(TENANT, "work").await.unwrap();
        retrying_admin.delete_branch(TENANT, "work", true).await.unwrap();
        admin.get_branch(TENANT, "work").await.unwrap();
    }
}

async fn import_file(client: &ApiClient, key: &str, file: &[u8]) -> (u16, Value) {
    let (path, headers) = ("/v1/tenants/beta/branches/work/database", [("Idempotency-Key", key)]);
    let response = client.send_raw(Method::PUT, path, &headers, file.to_vec()).await.unwrap();
    (response.status.as_u16(), response.parse_json().unwrap())
}

#[tokio::test]
async fn replay_an_import_and_its_refusal() {
    let fixture = Fixture::start().await;
    let [first, second] = &fixture.admins;
    let mut files = Vec::new();
    for item in ["first", "second"] {
        fixture.insert_item("main", item).await;
        let path = format!("{BRANCHES_PATH}/main/database");
        files.push(first.send_raw(Method::GET, &path, &[], "").await.unwrap().body);
    }
    first.create_tenant(&CreateTenantRequest::new("beta")).await.unwrap();
    first.create_branch("beta", &CreateBranchRequest::new("work", "main")).await.unwrap();
    let success = import_file(first, "applied", &files[0]).await;
    let refusal = import_file(first, "refused", &files[0]).await;
    assert_eq!((success.0, refusal.0), (200, 409));
    assert_eq!(import_file(second, "applied", &files[0]).await, success);

    let reset_path = "/v1/tenants/beta/branches/work/reset";
    assert_eq!(send_request(first, "POST", reset_path, r#"{"source": "main"}"#).await.0, 200);
    assert_eq!(import_file(second, "applied", &files[0]).await, success);
    assert_eq!(import_file(second, "refused", &files[0]).await, refusal);
    assert_eq!(import_file(second, "applied", &files[1]).await.0, 400);
    assert_sql_rejected(list_items(first, "beta", "work").await, "no such table");
}

#[tokio::test]
async fn apply_a_drain_and_its_cancellation_once() {
    let cluster =
        TestCluster::start_with_config(BINARY_PATH, |config| config.storage.node_count = Some(4))
            .await;
    let address = cluster.get_node(cluster.list_node_ids(NodeRole::Storage)[0]).address;
    let nodes = cluster.client.get_cluster_status().await.unwrap().nodes;
    let node_id = nodes.iter().find(|node| node.address == address).unwrap().id;
    let send_drain = async |method, key| {
        let client = cluster.client.with_idempotency_key(key).unwrap();
        let (status, body) =
            send_request(&client, method, &format!("/v1/cluster/nodes/{node_id}/drain"), "").await;
        assert!(status < 300, "{body}");
        body["version"].as_u64()
    };
    // A drain raises the node's version only if the node is not draining yet.
    send_drain("POST", "first").await;
    send_drain("DELETE", "cancellation").await;
    let cancelled_version = send_drain("POST", "first").await;
    let draining_version = send_drain("POST", "second").await;
    assert!(draining_version > cancelled_version);
    send_drain("DELETE", "cancellation").await;
    assert_eq!(send_drain("POST", "third").await, draining_version);
}

#[tokio::test]
async fn refuse_a_key_of_a_deleted_tenant_after_its_undelete() {
    let fixture = Fixture::start().await;
    let admin = &fixture.admins[0];
    fixture.fork_branch("work", "main").await;
    let applied_client = admin.with_idempotency_key("applied").unwrap();
    let fork_request = CreateBranchRequest::new("job", "main");
    let fork = applied_client.create_branch(TENANT, &fork_request).await.unwrap();
    admin.delete_tenant(TENANT, false).await.unwrap();
    for client in [admin, &fixture.owners[0]] {
        let client = client.with_idempotency_key("key").unwrap();
        for _ in 0..2 {
            assert_rejected(
                client.delete_branch(TENANT, "work", true).await,
                404,
                "tenant_not_found",
            );
        }
    }
    assert_rejected(
        applied_client.create_branch(TENANT, &fork_request).await,
        404,
        "tenant_not_found",
    );

    assert_eq!(send_request(admin, "POST", &format!("{TENANT_PATH}/undelete"), "{}").await.0, 200);
    for client in [&fixture.admins[1], &fixture.owners[1]] {
        let delayed_client = client.with_idempotency_key("key").unwrap();
        let result = delayed_client.delete_branch(TENANT, "work", true).await;
        assert_rejected(result, 412, "precondition_failed");
        client.get_branch(TENANT, "work").await.unwrap();
    }
    assert_eq!(applied_client.create_branch(TENANT, &fork_request).await.unwrap().id, fork.id);
    let client = admin.with_idempotency_key("new-key").unwrap();
    client.delete_branch(TENANT, "work", true).await.unwrap();
}

#[tokio::test]
async fn refuse_a_key_of_a_missing_tenant_after_its_creation() {
    let fixture = Fixture::start().await;
    let admin = &fixture.admins[0];
    fixture.insert_item("main", "item").await;
    let path = format!("{BRANCHES_PATH}/main/database");
    let file = admin.send_raw(Method::GET, &path, &[], "").await.unwrap().body;
    let client = fixture.admins[1].with_idempotency_key("fork").unwrap();
    let request = CreateBranchRequest::new("job", "main");
    assert_rejected(client.create_branch("beta", &request).await, 404, "tenant_not_found");
    assert_eq!(import_file(admin, "import", &file).await.0, 404);
    for _ in 0..2 {
        admin.create_tenant(&CreateTenantRequest::new("beta")).await.unwrap();
        admin.create_branch("beta", &CreateBranchRequest::new("work", "main")).await.unwrap();
        assert_rejected(client.create_branch("beta", &request).await, 412, "precondition_failed");
        assert_eq!(import_file(admin, "import", &file).await.0, 412);
        admin.delete_tenant("beta", true).await.unwrap();
    }
}

#[tokio::test]
async fn keep_an_applied_outcome_after_a_refusal_and_the_reuse_of_the_name() {
    let fixture = Fixture::start().await;
    let admin = &fixture.admins[0];
    let client = admin.with_idempotency_key("fork").unwrap();
    let request = CreateBranchRequest::new("job", "main");
    let fork = client.create_branch(TENANT, &request).await.unwrap();
    for purge in [false, true, false] {
        admin.delete_tenant(TENANT, purge).await.unwrap();
        // The node replays the outcome until its copy of the directory has the deletion.
        let send_retry = async || client.create_branch(TENANT, &request).await;
        wait_until(async || send_retry().await.is_err(), TEST_TIMEOUT).await;
        assert_rejected(send_retry().await, 404, "tenant_not_found");
        admin.create_tenant(&CreateTenantRequest::new(TENANT)).await.unwrap();
        assert_eq!(client.create_branch(TENANT, &request).await.unwrap().id, fork.id);
        assert_rejected(admin.get_branch(TENANT, "job").await, 404, "branch_not_found");
    }
}

#[tokio::test]
async fn return_no_final_outcome_beyond_the_refusal_limit() {
    let fixture = Fixture::start().await;
    let owner = &fixture.owners[0];
    fixture.admins[0].delete_tenant(TENANT, false).await.unwrap();
    for _ in 0..150 {
        assert_rejected(owner.delete_branch(TENANT, "work", true).await, 404, "tenant_not_found");
    }
    let result =
        owner.with_idempotency_key("key").unwrap().delete_branch(TENANT, "work", true).await;
    assert_eq!(result.unwrap_err().get_status(), Some(429));
}

#[tokio::test]
async fn keep_the_outcomes_of_requests_with_a_tenant_precondition() {
    let fixture = Fixture::start().await;
    let (admin, tenant_id) = (&fixture.admins[0], fixture.tenant.tenant.id);
    let (token, _) = fixture.create_token(TokenAccess::Read, None).await;
    let send_deletion = async |suffix: &str| {
        let precondition = format!("tenant_id={tenant_id}");
        let headers = [("idempotency-key", suffix), ("pagefork-if", &precondition)];
        let path = format!("{TENANT_PATH}/{suffix}");
        admin.send_raw(Method::DELETE, &path, &headers, "").await.unwrap().status
    };
    for name in ["applied", "refused"] {
        fixture.fork_branch(name, "main").await;
    }
    let suffixes = ["branches/applied", &format!("tokens/{}", token.id)];
    for suffix in suffixes {
        assert_eq!(send_deletion(suffix).await, 204);
    }
    admin.delete_tenant(TENANT, false).await.unwrap();
    create_tenant(admin, TENANT).await;
    admin.create_branch(TENANT, &CreateBranchRequest::new("applied", "main")).await.unwrap();
    for suffix in suffixes {
        assert_eq!(send_deletion(suffix).await, 204);
    }
    admin.get_branch(TENANT, "applied").await.unwrap();

    assert_eq!(send_deletion("branches/refused").await, 412);
    admin.delete_tenant(TENANT, true).await.unwrap();
    assert_eq!(send_request(admin, "POST", &format!("{TENANT_PATH}/undelete"), "{}").await.0, 200);
    admin.get_branch(TENANT, "refused").await.unwrap();
    assert_eq!(send_deletion("branches/refused").await, 412);
}

#[tokio::test]
async fn create_one_token_for_a_key() {
    let fixture = Fixture::start().await;
    let admin = &fixture.admins[0];
    let create_token = async |key| {
        let (access, branch) = (TokenAccess::Write, Some("job".to_owned()));
        let request = CreateTokenRequest { access, branch, ttl_seconds: Some(3600) };
        admin.with_idempotency_key(key).unwrap().create_token(TENANT, &request).await
    };
    assert_rejected(create_token("refused").await, 404, "branch_not_found");
    fixture.fork_branch("job", "main").await;
    assert_rejected(create_token("refused").await, 404, "branch_not_found");
    let token = create_token("applied").await.unwrap().token;
    admin.delete_branch(TENANT, "job", true).await.unwrap();
    fixture.fork_branch("job", "main").await;
    assert_eq!(create_token("applied").await.unwrap().token, token);
    assert_eq!(
        send_request(admin, "POST", &format!("{TENANT_PATH}/tokens/rotate"), "").await.0,
        201
    );
    assert_eq!(create_token("applied").await.unwrap().token, token);
    admin.delete_tenant(TENANT, true).await.unwrap();
    create_tenant(admin, TENANT).await;
    assert_eq!(create_token("applied").await.unwrap().token, token);
}

#[tokio::test]
async fn wait_for_the_log_instead_of_reporting_an_undeleted_tenant_missing() {
    let fixture = Fixture::start().await;
    let (admin, cluster) = (&fixture.admins[0], &fixture.cluster);
    let (_, client) = fixture.create_token(TokenAccess::Read, None).await;
    admin.delete_tenant(TENANT, false).await.unwrap();
    assert_rejected(client.get_branch(TENANT, "main").await, 404, "tenant_not_found");
    assert_eq!(send_request(admin, "POST", &format!("{TENANT_PATH}/undelete"), "{}").await.0, 200);
    let node_ids = cluster.list_node_ids(NodeRole::Log);
    node_ids.iter().for_each(|&id| cluster.pause_node(id).unwrap());
    let result = client.get_branch(TENANT, "main").await;
    node_ids.iter().for_each(|&id| cluster.resume_node(id).unwrap());
    assert_rejected(result, 503, "unavailable");
}

#[tokio::test]
async fn replay_a_token_creation_whose_precondition_names_a_former_tenant() {
    let fixture = Fixture::start().await;
    let admin = &fixture.admins[0];
    let precondition = format!("tenant_id={}", fixture.tenant.tenant.id);
    let create_token = async || {
        let headers = [
            ("content-type", "application/json"),
            ("idempotency-key", "key"),
            ("pagefork-if", &precondition),
        ];
        let path = format!("{TENANT_PATH}/tokens");
        let response = admin.send_raw(Method::POST, &path, &headers, r#"{"access":"read"}"#).await;
        response.unwrap().check_status().unwrap().body
    };
    let expected_body = create_token().await;
    admin.delete_tenant(TENANT, false).await.unwrap();
    create_tenant(admin, TENANT).await;
    assert_eq!(create_token().await, expected_body);
}

#[tokio::test]
async fn end_the_retries_of_a_deleted_tenants_creation_and_undelete() {
    let fixture = Fixture::start().await;
    let admin = &fixture.admins[0];
    for (path, body) in [
        ("/v1/tenants", r#"{"name": "shop"}"#),
        ("/v1/tenants/shop/undelete", "{}"),
        ("/v1/tenants", r#"{"name": "shop", "initial_branch": "draft"}"#),
    ] {
        let headers = [("Idempotency-Key", body)];
        let send_change =
            async || admin.send_raw(Method::POST, path, &headers, body).await.unwrap();
        send_change().await.check_status().unwrap();
        admin.delete_tenant("shop", false).await.unwrap();
        assert_eq!(send_change().await.status.as_u16(), 404, "path={path}");
    }
}
