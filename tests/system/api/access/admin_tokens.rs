//! The roles, revocation and audit events of named admin tokens.

use pagefork_sdk::{
    AdminRole, ApiClient, AuditOptions, CreateAdminTokenRequest, CreateTenantRequest, KeyKind,
    Method, RotateKeyRequest,
};
use pagefork_test_support::{
    NodeRole, TEST_TIMEOUT, TestCluster, assert_contains, capture_output, create_client_command,
    use_single_nodes, wait_until,
};

use crate::access::routes::{Caller, list_routes};

const BINARY_PATH: &str = env!("CARGO_BIN_EXE_pagefork");

async fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start_with_config(BINARY_PATH, |config| {
        use_single_nodes(config);
        config.query.node_count = Some(2);
    })
    .await;
    cluster.client.create_tenant(&CreateTenantRequest::new("acme")).await.unwrap();
    cluster.client.execute_sql("acme", "main", "CREATE TABLE t (a)").await.unwrap();
    cluster
}

/// Returns a client of the other query node.
pub async fn create_operator(cluster: &TestCluster, name: &str, role: AdminRole) -> ApiClient {
    let request = CreateAdminTokenRequest { name: name.into(), role };
    cluster.create_client(
        1,
        &cluster.client.create_admin_token(&request).await.unwrap().token.unwrap(),
    )
}

pub async fn run_command(client: &ApiClient, arguments: &str) -> Result<String, String> {
    let token = str::from_utf8(client.get_token()).unwrap();
    capture_output(
        create_client_command(BINARY_PATH, client.get_url(), token).args(arguments.split(' ')),
    )
    .await
}

async fn wait_until_refused(client: &ApiClient) {
    let is_refused = async || {
        client.get_metrics().await.is_err_and(|it| it.get_code() == Some("unauthenticated"))
    };
    wait_until(is_refused, TEST_TIMEOUT).await;
}

#[tokio::test]
async fn limit_each_role_to_its_routes() {
    let (cluster, directory) = (start_cluster().await, tempfile::tempdir().unwrap());
    let location = directory.path().display();
    for (role, own_routes) in [
        (AdminRole::Backup, "/v1/token"),
        (
            AdminRole::Metrics,
            "/metrics /v1/cluster /v1/cluster/metrics /v1/token T/usage /v1/usage /v1/usage/totals /v1/top",
        ),
        (
            AdminRole::Provisioning,
            "/v1/token /v1/tenants T T/undelete T/usage /v1/usage /v1/usage/totals /v1/top",
        ),
    ] {
        let client = create_operator(&cluster, &format!("{role:?}"), role).await;
        let own_routes = own_routes.replace('T', "/v1/tenants/{tenant}");
        for route in list_routes(&cluster.client).await {
            let status = route.send_request(&client, "acme", "0").await.status;
            let is_permitted = route.caller == Caller::Anyone
                || own_routes.split(' ').any(|it| it == route.template);
            let is_expected = if is_permitted { status.is_success() } else { status == 403 };
            assert!(is_expected, "{role:?}: {} {} returned {status}", route.method, route.template);
        }
        let error = client.execute_sql("acme", "main", "SELECT 1").await.unwrap_err();
        assert_eq!(error.get_code(), Some("permission_denied"));
        for arguments in [
            format!("backup create {location}"),
            format!("backup restore {location} --tenant acme --as {role:?}"),
        ] {
            let result = run_command(&client, &arguments).await;
            match role {
                AdminRole::Backup => drop(result.unwrap()),
                _ => assert_contains(&result.unwrap_err(), "role"),
            }
        }
    }
}

#[tokio::test]
async fn end_a_token_by_its_revocation_or_by_the_rotation_of_its_creator() {
    let cluster = start_cluster().await;
    let ada = create_operator(&cluster, "ada", AdminRole::Full).await;
    let grace = create_operator(&cluster, "grace", AdminRole::Full).await;
    for (client, arguments, expected_text) in [
        (&cluster.client, "admin-token create ada --role metrics", "already exists"),
        (&cluster.client, "admin-token create 1 --role full", "ASCII letter"),
        (&cluster.client, "admin-token revoke alan", "no admin token"),
        (&ada, "admin-token create alan --role full", "role"),
        (&ada, "key rotate admin --yes", "role"),
    ] {
        assert_contains(&run_command(client, arguments).await.unwrap_err(), expected_text);
    }
    run_command(&grace, "admin-token revoke ada").await.unwrap();
    wait_until_refused(&ada).await;
    for role in [NodeRole::Controller, NodeRole::Log, NodeRole::Query] {
        for node_id in cluster.list_node_ids(role) {
            cluster.restart_node(node_id).await.unwrap();
        }
    }
    cluster.wait_until_serving().await.unwrap();
    wait_until_refused(&ada).await;
    grace.execute_sql("acme", "main", "SELECT 1").await.unwrap();

    let request = RotateKeyRequest { kind: KeyKind::Admin, overlap_seconds: Some(3600) };
    let admin_token = cluster.client.rotate_key(&request).await.unwrap().admin_token.unwrap();
    assert!(grace.list_admin_tokens().await.unwrap()[0].expires_at.is_some());
    let late_creation = run_command(&cluster.client, "admin-token create alan --role full").await;
    assert_contains(&late_creation.unwrap_err(), "has been rotated");
    let admin = cluster.create_client(0, &admin_token);
    run_command(&admin, "admin-token create grace --role full").await.unwrap();
    admin.retire_key(1).await.unwrap();
    wait_until_refused(&grace).await;
    let tokens = admin.list_admin_tokens().await.unwrap();
    assert_eq!(
        Vec::from_iter(tokens.iter().map(|it| (&*it.name, it.expires_at))),
        [("grace", None)]
    );
}

#[tokio::test]
async fn record_an_operators_reads_under_its_name() {
    let cluster = start_cluster().await;
    let ada = create_operator(&cluster, "ada", AdminRole::Full).await;
    for suffix in ["branches/main/database", "branches/main/pages/1", "sessions"] {
        ada.execute_sql("acme", "main", "SELECT * FROM t").await.unwrap();
        let path = format!("/v1/tenants/acme/{suffix}");
        ada.send_raw(Method::GET, &path, &[], "").await.unwrap().check_status().unwrap();
    }
    let mut events = Vec::new();
    let is_complete = async || {
        events = cluster.client.list_audit_events(&Default::default()).await.unwrap().events;
        events.retain(|it| it.actor == "admin:ada" && it.tenant.as_deref() == Some("acme"));
        events.len() >= 4
    };
    wait_until(is_complete, TEST_TIMEOUT).await;
    assert_eq!(
        Vec::from_iter(events.iter().map(|it| &it.action)),
        ["READ SESSIONS", "READ PAGES", "EXPORT", "SQL"]
    );
}

#[tokio::test]
async fn repeat_a_tenants_creation_only_for_the_same_token() {
    let cluster = start_cluster().await;
    let service = create_operator(&cluster, "signup", AdminRole::Provisioning).await;
    for (client, name, expected_status) in [
        (&cluster.client, "a", 201),
        (&service, "a", 409),
        (&service, "b", 201),
        (&service, "b", 201),
    ] {
        let (headers, body) = ([("idempotency-key", name)], format!(r#"{{"name": "{name}"}}"#));
        let response = client.send_raw(Method::POST, "/v1/tenants", &headers, body).await.unwrap();
        assert_eq!(response.status, expected_status, "name={name}");
    }
}

#[tokio::test]
async fn record_reads_of_logs_and_the_requests_of_a_revoked_operator() {
    let cluster = start_cluster().await;
    let ada = create_operator(&cluster, "ada", AdminRole::Full).await;
    ada.send_raw(Method::GET, "/v1/tenants/acme/branches/main/logs", &[], "").await.unwrap();
    let id = cluster.client.list_admin_tokens().await.unwrap()[0].id;
    cluster.client.revoke_admin_token(id).await.unwrap();
    wait_until_refused(&ada).await;
    for _ in 0..110 {
        assert_eq!(ada.delete_tenant("acme", true).await.unwrap_err().get_status(), Some(401));
    }
    let last_client = cluster.create_client(1, &cluster.get_description().admin_token);
    last_client.delete_tenant("acme", false).await.unwrap();
    let (options, mut events) =
        (AuditOptions { limit: Some(200), ..Default::default() }, Vec::new());
    let is_complete = async || {
        events = cluster.client.list_audit_events(&options).await.unwrap().events;
        events
            .iter()
            .any(|event| event.action == "DELETE /v1/tenants/acme" && event.outcome == "ok")
    };
    wait_until(is_complete, TEST_TIMEOUT).await;
    let count_events = |prefix| {
        events.iter().filter(|it| it.actor == "admin:ada" && it.action.starts_with(prefix)).count()
    };
    assert_eq!(["READ LOGS", "DELETE /v1/tenants/acme"].map(count_events), [1, 100]);
}

#[tokio::test]
async fn record_the_requests_of_a_revoked_operator_after_a_restart() {
    let cluster = start_cluster().await;
    let ada = create_operator(&cluster, "ada-lovelace", AdminRole::Metrics).await;
    let node_id = cluster.list_node_ids(NodeRole::Query)[1];
    let path = cluster.get_node(node_id).data_dir.join("key-history");
    let is_stored = async || {
        String::from_utf8_lossy(&std::fs::read(&path).unwrap_or_default()).contains("ada-lovelace")
    };
    wait_until(is_stored, TEST_TIMEOUT).await;
    let id = cluster.client.list_admin_tokens().await.unwrap()[0].id;
    cluster.client.revoke_admin_token(id).await.unwrap();
    wait_until_refused(&ada).await;
    cluster.kill_node(node_id).await;
    cluster.restart_node(node_id).await.unwrap();
    wait_until_refused(&ada).await;

    assert_eq!(ada.delete_tenant("acme", true).await.unwrap_err().get_status(), Some(401));
    let is_recorded = async || {
        let events = cluster.client.list_audit_events(&Default::default()).await.unwrap().events;
        events.iter().any(|it| it.actor == "admin:ada-lovelace" && it.action.starts_with("DELETE"))
    };
    wait_until(is_recorded, TEST_TIMEOUT).await;
}
