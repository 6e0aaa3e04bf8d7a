use pagefork_sdk::{
    ApiClient, AuditOptions, CreateBranchRequest, Method, TokenAccess, UpdateBranchRequest,
};
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, assert_contains, wait_until};

use crate::access::fixture::*;

#[tokio::test]
async fn record_actor_action_and_outcome_across_controller_outage() {
    let cluster = start_cluster().await;
    let admin = &cluster.client;
    create_tenant(admin, "beta", "marker").await;
    let tenant = create_tenant(admin, "acme", "marker").await;
    let owner = cluster.create_client(0, &tenant.token);
    let controller_id = cluster.list_node_ids(NodeRole::Controller)[0];
    cluster.kill_node(controller_id).await;

    let request =
        CreateBranchRequest { ttl_seconds: Some(600), ..CreateBranchRequest::new("job", "main") };
    owner.create_branch("acme", &request).await.unwrap();
    owner.delete_branch("acme", "job", false).await.unwrap();
    cluster.create_client(0, "forged").delete_tenant("acme", true).await.unwrap_err();
    owner.delete_tenant("acme", true).await.unwrap_err();
    let token = create_token(&owner, TokenAccess::Read, None).await;
    owner.delete_branch("acme", "target", false).await.unwrap();
    cluster.restart_node(controller_id).await.unwrap();

    let reader = cluster.create_client(1, &cluster.get_description().admin_token);
    let mut options = AuditOptions { tenant: Some("acme".into()), limit: Some(3), cursor: None };
    let is_stored = async || {
        let page = reader.list_audit_events(&options).await;
        page.is_ok_and(|page| page.events.iter().any(|event| event.action.ends_with("target")))
    };
    wait_until(is_stored, TEST_TIMEOUT).await;
    let first_page = reader.list_audit_events(&options).await.unwrap();
    options.cursor = first_page.next_cursor;
    let events =
        [first_page.events, reader.list_audit_events(&options).await.unwrap().events].concat();
    let owner_name = format!("token:{}", tenant.token_id);
    assert_eq!(
        events.iter().map(|it| [&*it.actor, &it.action, &it.outcome]).collect::<Vec<_>>(),
        [
            [&*owner_name, "DELETE /v1/tenants/acme/branches/target", "ok"],
            [&owner_name, "POST /v1/tenants/acme/tokens", "ok"],
            [&owner_name, "DELETE /v1/tenants/acme?purge=true", "permission_denied"],
            ["admin:1", "SQL", "ok"],
            ["admin:1", "POST /v1/tenants", "ok"],
        ]
    );
    assert_contains(events[1].detail.as_ref().unwrap(), &token.id);
    let table =
        run_pagefork(admin.get_url(), &cluster.get_description().admin_token, &["audit"]).await;
    assert_eq!(table.unwrap().lines().count(), 8);
}

/// Returns the action and outcome of each event of `acme`, newest first.
async fn list_actions(admin: &ApiClient) -> Vec<String> {
    let options = AuditOptions { tenant: Some("acme".into()), ..Default::default() };
    let events =
        admin.list_audit_events(&options).await.map(|page| page.events).unwrap_or_default();
    events.iter().map(|event| format!("{} {}", event.action, event.outcome)).collect()
}

#[tokio::test]
async fn deliver_the_event_of_a_killed_query_node() {
    let cluster = start_cluster().await;
    let owner =
        cluster.create_client(1, &create_tenant(&cluster.client, "acme", "marker").await.token);
    let controller_id = cluster.list_node_ids(NodeRole::Controller)[0];
    let query_id = cluster.list_node_ids(NodeRole::Query)[1];
    owner.get_branch("acme", "target").await.unwrap();
    cluster.kill_node(controller_id).await;
    owner.delete_branch("acme", "target", true).await.unwrap();
    cluster.kill_node(query_id).await;
    for node_id in [controller_id, query_id] {
        cluster.start_node(node_id).await.unwrap();
    }
    let expected_action = "DELETE /v1/tenants/acme/branches/target?purge=true ok".to_owned();
    wait_until(
        async || list_actions(&cluster.client).await.contains(&expected_action),
        TEST_TIMEOUT,
    )
    .await;
    let directory = cluster.get_node(query_id).data_dir.join("audit");
    wait_until(async || directory.read_dir().unwrap().next().is_none(), TEST_TIMEOUT).await;
}

#[tokio::test]
async fn deliver_the_event_of_an_interrupted_request() {
    let cluster = start_cluster().await;
    let owner =
        cluster.create_client(1, &create_tenant(&cluster.client, "acme", "marker").await.token);
    let (log_ids, query_id) =
        (cluster.list_node_ids(NodeRole::Log), cluster.list_node_ids(NodeRole::Query)[1]);
    owner.get_branch("acme", "target").await.unwrap();
    log_ids.iter().for_each(|&node_id| cluster.pause_node(node_id).unwrap());
    let kill_query_node = async {
        let path = cluster.get_node(query_id).data_dir.join("audit-slots");
        let has_event =
            async || std::fs::read_to_string(&path).is_ok_and(|it| it.contains("/target"));
        wait_until(has_event, TEST_TIMEOUT).await;
        cluster.kill_node(query_id).await;
    };
    tokio::join!(owner.delete_branch("acme", "target", false), kill_query_node).0.unwrap_err();
    log_ids.iter().for_each(|&node_id| cluster.resume_node(node_id).unwrap());
    cluster.start_node(query_id).await.unwrap();
    let expected_action = "DELETE /v1/tenants/acme/branches/target outcome_unknown".to_owned();
    wait_until(
        async || list_actions(&cluster.client).await.contains(&expected_action),
        TEST_TIMEOUT,
    )
    .await;
}

#[tokio::test]
async fn clear_the_slots_of_deleted_throwaways() {
    let cluster = start_cluster().await;
    let owner =
        cluster.create_client(1, &create_tenant(&cluster.client, "acme", "marker").await.token);
    let delete_throwaway = async |name| {
        let request = CreateBranchRequest {
            ttl_seconds: Some(600),
            ..CreateBranchRequest::new(name, "main")
        };
        owner.create_branch("acme", &request).await.unwrap();
        owner.delete_branch("acme", name, false).await.unwrap();
    };
    tokio::join!(delete_throwaway("throwaway-1"), delete_throwaway("throwaway-2"));
    let query_id = cluster.list_node_ids(NodeRole::Query)[1];
    let path = cluster.get_node(query_id).data_dir.join("audit-slots");
    // A free slot begins with a line feed. A restart would deliver the event of any other.
    let are_slots_free =
        async || std::fs::read(&path).unwrap().chunks(4096).all(|slot| slot[0] == b'\n');
    wait_until(are_slots_free, TEST_TIMEOUT).await;
    let actions = list_actions(&cluster.client).await;
    assert!(!actions.iter().any(|action| action.contains("throwaway")), "{actions:?}");
}

#[tokio::test]
async fn normalize_the_path_and_query_of_an_event() {
    let cluster = start_cluster().await;
    let admin = &cluster.client;
    create_tenant(admin, "acme", "marker").await;
    let path = format!("/v1/tenants/%61cme/branches/t%61rget?{}p%75rge=true", "&".repeat(600));
    admin.send_raw(Method::DELETE, &path, &[], "").await.unwrap().check_status().unwrap();
    let expected_action = "DELETE /v1/tenants/acme/branches/target?purge=true ok".to_owned();
    wait_until(async || list_actions(admin).await.contains(&expected_action), TEST_TIMEOUT).await;
}

#[tokio::test]
async fn keep_serving_after_a_request_with_a_long_method() {
    let cluster = start_cluster().await;
    let method = Method::from_bytes(&[b'M'; 5000]).unwrap();
    let response = cluster.client.send_raw(method, "/v1/tenants/acme", &[], "").await.unwrap();
    assert_eq!(response.status, 405);
    cluster.client.check_health().await.unwrap();
}

#[tokio::test]
async fn limit_the_events_of_a_revoked_token() {
    let cluster = start_cluster().await;
    let admin = &cluster.client;
    let tenant = create_tenant(admin, "acme", "marker").await;
    admin.revoke_token("acme", &tenant.token_id).await.unwrap();
    let owner = cluster.create_client(1, &tenant.token);
    for _ in 0..150 {
        owner.delete_tenant("acme", false).await.unwrap_err();
    }
    let last_client = cluster.create_client(1, &cluster.get_description().admin_token);
    last_client.delete_branch("acme", "target", false).await.unwrap();
    let last_action = "DELETE /v1/tenants/acme/branches/target ok".to_owned();
    wait_until(async || list_actions(admin).await.contains(&last_action), TEST_TIMEOUT).await;
    let actions = list_actions(admin).await;
    assert_eq!(actions.iter().filter(|it| it.starts_with("DELETE /v1/tenants/acme ")).count(), 100);
}

#[tokio::test]
async fn record_a_fork_that_changes_a_branch_with_a_later_ttl() {
    let cluster = start_cluster().await;
    let admin = &cluster.client;
    create_tenant(admin, "acme", "marker").await;
    for name in ["staging", "throwaway"] {
        let ttl_seconds = (name == "throwaway").then_some(3600);
        let request = CreateBranchRequest { ttl_seconds, ..CreateBranchRequest::new(name, "main") };
        admin.create_branch("acme", &request).await.unwrap();
        let update = UpdateBranchRequest { ttl_seconds: Some(Some(3600)), protected: None };
        admin.update_branch("acme", name, &update).await.unwrap();
        for replace in [false, true] {
            let request =
                CreateBranchRequest { replace, if_not_exists: !replace, ..request.clone() };
            admin.create_branch("acme", &request).await.unwrap();
        }
    }
    admin.delete_branch("acme", "target", false).await.unwrap();
    let last_action = "DELETE /v1/tenants/acme/branches/target ok".to_owned();
    wait_until(async || list_actions(admin).await.contains(&last_action), TEST_TIMEOUT).await;
    let fork_action = "POST /v1/tenants/acme/branches ok";
    let actions = list_actions(admin).await;
    assert_eq!(
        actions[2..5],
        [fork_action, fork_action, "PATCH /v1/tenants/acme/branches/staging ok"]
    );
    assert_eq!(actions[1], "PATCH /v1/tenants/acme/branches/throwaway ok");
}
