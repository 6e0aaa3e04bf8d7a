//! The `Pagefork-If` header.

use pagefork_sdk::{
    Branch, CreateBranchRequest, Method, Precondition, ResetBranchRequest, UpdateBranchRequest,
    UpdateTenantRequest,
};

use crate::rest_api::fixture::*;

fn create_precondition(branch: &Branch) -> Precondition {
    let (tenant_id, timeline_id) = (Some(branch.tenant_id), Some(branch.timeline_id));
    Precondition { tenant_id, timeline_id, ..Precondition::default() }
}

#[tokio::test]
async fn spare_the_successor_of_a_branch() {
    let fixture = Fixture::start().await;
    let owner = &fixture.owners[1];
    let predecessor = fixture.fork_branch("work", "main").await;
    let other = fixture.fork_branch("other", "main").await;
    owner.delete_branch(TENANT, "work", false).await.unwrap();
    let client = owner.with_precondition(&create_precondition(&predecessor));
    assert_rejected(client.delete_branch(TENANT, "work", true).await, 404, "branch_not_found");

    let successor = fixture.fork_branch("work", "main").await;
    let reset =
        |source: &str| ResetBranchRequest { source: Some(source.into()), ..Default::default() };
    let update = UpdateBranchRequest { ttl_seconds: Some(Some(1)), protected: None };
    let source_timeline_id = Some(predecessor.timeline_id);
    let forker =
        owner.with_precondition(&Precondition { source_timeline_id, ..Default::default() });
    for result in [
        client.delete_branch(TENANT, "work", false).await,
        client.delete_branch(TENANT, "work", true).await,
        client.reset_branch(TENANT, "work", &reset("main")).await.map(drop),
        client.update_branch(TENANT, "work", &update).await.map(drop),
        forker.create_branch(TENANT, &CreateBranchRequest::new("fork", "work")).await.map(drop),
        forker.reset_branch(TENANT, "other", &reset("work")).await.map(drop),
    ] {
        assert_rejected(result, 412, "precondition_failed");
    }
    assert_eq!(
        fixture.owners[0].list_all_branches(TENANT, false).await.unwrap()[1..],
        [other, successor.clone()]
    );

    let client = owner.with_precondition(&create_precondition(&successor));
    let client = client.with_idempotency_key("key").unwrap();
    for _ in 0..2 {
        client.reset_branch(TENANT, "work", &reset("main")).await.unwrap();
    }
    let headers = [("Pagefork-If", "timeline=1")];
    let response =
        owner.send_raw(Method::DELETE, &format!("{BRANCHES_PATH}/work"), &headers, "").await;
    assert_rejected(response.unwrap().check_status(), 400, "invalid_argument");
}

#[tokio::test]
async fn refuse_a_deletion_that_cannot_be_undone() {
    let fixture = Fixture::start().await;
    let admin = &fixture.admins[0];
    let client = admin.with_precondition(&Precondition { restorable: true, ..Default::default() });
    for name in ["permanent", "restorable"] {
        fixture.fork_branch(name, "main").await;
    }
    client.delete_branch(TENANT, "restorable", false).await.unwrap();
    let update = UpdateBranchRequest { ttl_seconds: Some(Some(3600)), protected: None };
    assert_rejected(
        client.update_branch(TENANT, "permanent", &update).await,
        400,
        "invalid_argument",
    );
    let request = CreateBranchRequest {
        ttl_seconds: Some(3600),
        ..CreateBranchRequest::new("expiring", "main")
    };
    admin.create_branch(TENANT, &request).await.unwrap();
    assert_rejected(
        client.delete_branch(TENANT, "expiring", false).await,
        412,
        "precondition_failed",
    );
    let update = UpdateTenantRequest { retention_seconds: Some(0), ..Default::default() };
    admin.update_tenant(TENANT, &update).await.unwrap();
    assert_rejected(
        client.delete_branch(TENANT, "permanent", false).await,
        412,
        "precondition_failed",
    );
}

#[tokio::test]
async fn spare_the_successor_of_a_tenant() {
    let fixture = Fixture::start().await;
    let [first, second] = &fixture.admins;
    let predecessor = fixture.fork_branch("work", "main").await;
    first.delete_tenant(TENANT, true).await.unwrap();
    create_tenant(first, TENANT).await;
    let successor =
        first.create_branch(TENANT, &CreateBranchRequest::new("work", "main")).await.unwrap();
    assert_eq!(successor.timeline_id, predecessor.timeline_id);

    let restrict_to_tenant = |branch: &Branch| {
        second.with_precondition(&Precondition { timeline_id: None, ..create_precondition(branch) })
    };
    let client = second.with_precondition(&create_precondition(&predecessor));
    for result in [
        client.delete_branch(TENANT, "work", true).await,
        restrict_to_tenant(&predecessor).delete_tenant(TENANT, false).await,
        restrict_to_tenant(&predecessor).delete_tenant(TENANT, true).await,
    ] {
        assert_rejected(result, 412, "precondition_failed");
    }
    let client = second.with_precondition(&create_precondition(&successor));
    client.delete_branch(TENANT, "work", true).await.unwrap();
    restrict_to_tenant(&successor).delete_tenant(TENANT, false).await.unwrap();
    assert_eq!(first.list_all_tenants(true).await.unwrap()[0].id, successor.tenant_id);
}

#[tokio::test]
async fn check_branch_id_and_ttl() {
    let fixture = Fixture::start().await;
    let owner = &fixture.owners[0];
    let id = fixture.fork_branch("work", "main").await.id;
    let reset = ResetBranchRequest { source: Some("main".into()), ..Default::default() };
    owner.reset_branch(TENANT, "work", &reset).await.unwrap();
    for (method, path, body) in [
        (Method::POST, "tokens", r#"{"access": "write", "branch": "work"}"#),
        (Method::PATCH, "branches/work", r#"{"ttl_seconds": null}"#),
        (Method::DELETE, "branches/work", ""),
    ] {
        let path = format!("/v1/tenants/{TENANT}/{path}");
        let send_request = async |fields: String| {
            let headers = [("Pagefork-If", fields.as_str())];
            owner.send_raw(method.clone(), &path, &headers, body).await.unwrap().check_status()
        };
        for fields in [format!("branch_id={}", id + 1), format!("branch_id={id}&has_ttl=true")] {
            assert_rejected(send_request(fields).await, 412, "precondition_failed");
        }
        send_request(format!("branch_id={id}")).await.unwrap();
    }
}

#[tokio::test]
async fn refuse_a_field_that_does_not_apply() {
    let fixture = Fixture::start().await;
    for (method, path, body) in [
        (Method::PUT, "/branches/main/database", ""),
        (Method::POST, "/tokens", r#"{"access": "read"}"#),
        (Method::DELETE, "", ""),
    ] {
        let (path, headers) =
            (format!("/v1/tenants/{TENANT}{path}"), [("Pagefork-If", "restorable=true")]);
        let response = fixture.admins[0].send_raw(method, &path, &headers, body).await.unwrap();
        let error = response.check_status().unwrap_err();
        assert!(error.to_string().contains("restorable does not apply"), "{path}: {error}");
    }
}

#[tokio::test]
async fn refuse_has_ttl_false() {
    let fixture = Fixture::start().await;
    fixture.fork_branch("work", "main").await;
    let path = format!("/v1/tenants/{TENANT}/branches/work");
    let headers = [("Pagefork-If", "has_ttl=false")];
    let response = fixture.admins[0].send_raw(Method::DELETE, &path, &headers, "").await.unwrap();
    assert_rejected(response.check_status(), 400, "invalid_argument");
}

#[tokio::test]
async fn refuse_tenant_id_for_a_deleted_tenant() {
    let fixture = Fixture::start().await;
    let admin = &fixture.admins[0];
    let id = admin.get_tenant(TENANT).await.unwrap().id;
    let path = format!("/v1/tenants/{TENANT}");
    admin.send_raw(Method::DELETE, &path, &[], "").await.unwrap().check_status().unwrap();
    let fields = format!("tenant_id={}", id + 1);
    for (method, path) in [
        (Method::DELETE, format!("{path}?purge=true&id={id}")),
        (Method::POST, format!("{path}/undelete")),
    ] {
        let headers = [("Pagefork-If", fields.as_str())];
        let response = admin.send_raw(method, &path, &headers, "").await.unwrap();
        assert_rejected(response.check_status(), 400, "invalid_argument");
    }
}
