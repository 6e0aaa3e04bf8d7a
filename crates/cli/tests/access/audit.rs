use pagefork_sdk::{AuditOptions, CreateBranchRequest, TokenAccess};
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, assert_contains, wait_until};

use crate::fixture::*;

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
            ["admin:1", "POST /v1/tenants", "ok"],
        ]
    );
    assert_contains(events[1].detail.as_ref().unwrap(), &token.id);
    let table =
        run_pagefork(admin.get_url(), &cluster.get_description().admin_token, &["audit"]).await;
    assert_eq!(table.unwrap().lines().count(), 6);
}
