//! Token scopes, expiry, revocation, and isolation between tenants.

use pagefork_sdk::{ApiClient, CreateBranchRequest, CreateTokenRequest, TokenAccess};
use pagefork_test_support::{TEST_TIMEOUT, wait_until};
use serde_json::Value;

use crate::rest_api::fixture::*;

type Route = (&'static str, &'static str, &'static str);

/// The method, the path after `/v1/tenants/{tenant}` and a valid body.
const ADMIN_ROUTES: [Route; 4] =
    [("GET", "", ""), ("PATCH", "", "{}"), ("DELETE", "", ""), ("POST", "/undelete", "")];
const MANAGEMENT_ROUTES: [Route; 9] = [
    ("GET", "/usage", ""),
    ("POST", "/tokens", r#"{"access": "read"}"#),
    ("DELETE", "/tokens/0123456789abcdef01234567", ""),
    ("GET", "/branches?deleted=true", ""),
    ("PATCH", "/branches/work", r#"{"protected": true}"#),
    ("POST", "/branches/work/reset", r#"{"source": "work"}"#),
    ("DELETE", "/branches/work", ""),
    ("POST", "/branches/work/undelete", ""),
    (
        "POST",
        "/deleted-branches/purge",
        r#"{"prefix": "", "deleted_before": "2100-01-01T00:00:00Z"}"#,
    ),
];
const OTHER_ROUTES: [Route; 4] = [
    ("GET", "/branches", ""),
    ("POST", "/branches", ""),
    ("GET", "/branches/work", ""),
    ("GET", "/branches/work/pages/0", ""),
];
const CLUSTER_ROUTES: [Route; 5] = [
    ("GET", "/v1/cluster/verify", ""),
    ("GET", "/v1/tenants", ""),
    ("POST", "/v1/tenants", r#"{"name": "other"}"#),
    ("GET", "/v1/cluster", ""),
    ("GET", "/metrics", ""),
];

async fn assert_routes_rejected(
    client: &ApiClient,
    prefix: &str,
    routes: &[Route],
    expected_status: u16,
) -> Vec<Value> {
    let mut errors = Vec::new();
    for (method, path, body) in routes {
        let (status, error) = send_request(client, method, &format!("{prefix}{path}"), body).await;
        assert_eq!(status, expected_status, "{method} {prefix}{path}: {error}");
        errors.push(error);
    }
    errors
}

fn list_tenant_routes() -> Vec<Route> {
    [&ADMIN_ROUTES[..], &MANAGEMENT_ROUTES, &OTHER_ROUTES].concat()
}

#[tokio::test]
async fn reject_missing_altered_expired_and_revoked_tokens() {
    let fixture = Fixture::start().await;
    let owner = &fixture.owners[1];
    fixture.fork_branch("work", "main").await;
    let request =
        CreateTokenRequest { access: TokenAccess::Tenant, branch: None, ttl_seconds: Some(1) };
    let expired_token = owner.create_token(TENANT, &request).await.unwrap().token;
    let expiring = owner.with_token(&expired_token).unwrap();
    wait_until(async || expiring.get_usage(TENANT).await.is_err(), TEST_TIMEOUT).await;

    for token in ["", "garbage", &format!("{}A", fixture.tenant.token), &expired_token] {
        let client = owner.with_token(token).unwrap();
        assert_routes_rejected(&client, TENANT_PATH, &list_tenant_routes(), 401).await;
        assert_routes_rejected(&client, "", &CLUSTER_ROUTES, 401).await;
        assert_sql_rejected(list_items(&client, TENANT, "work").await, "token");
    }

    let (token, client) = fixture.create_token(TokenAccess::Tenant, None).await;
    let mut stream = client.open_stream(TENANT, "work");
    stream.execute_batch(["BEGIN", "INSERT INTO items VALUES ('revoked')"]).await.unwrap();
    fixture.owners[0].revoke_token(TENANT, &token.id).await.unwrap();
    assert_sql_rejected(stream.execute_and_close("COMMIT").await, "revoked");
    assert_sql_rejected(list_items(&client, TENANT, "work").await, "revoked");
    let routes = [&MANAGEMENT_ROUTES[..], &OTHER_ROUTES].concat();
    assert_routes_rejected(&client, TENANT_PATH, &routes, 401).await;
    assert_eq!(fixture.list_items("work").await, [""; 0]);
}

#[tokio::test]
async fn hide_other_tenant_like_missing_one() {
    let fixture = Fixture::start().await;
    fixture.fork_branch("work", "main").await;
    let other = create_tenant(&fixture.admins[0], "other").await;
    let outsider = fixture.admins[1].with_token(&other.token).unwrap();
    let collect_errors = async || {
        let errors =
            assert_routes_rejected(&outsider, TENANT_PATH, &list_tenant_routes(), 404).await;
        (errors, list_items(&outsider, TENANT, "work").await.unwrap_err())
    };
    let errors = collect_errors().await;
    let result = outsider.revoke_token("other", &fixture.tenant.token_id).await;
    assert_rejected(result, 404, "token_not_found");

    fixture.admins[0].delete_tenant(TENANT, true).await.unwrap();
    assert_eq!(collect_errors().await, errors);
    let (_, admin_error) = send_request(&fixture.admins[0], "GET", BRANCHES_PATH, "").await;
    assert_eq!(admin_error, errors.0[0]);
}

#[tokio::test]
async fn restrict_read_and_write_tokens() {
    let fixture = Fixture::start().await;
    fixture.fork_branch("work", "main").await;
    assert_routes_rejected(&fixture.owners[1], TENANT_PATH, &ADMIN_ROUTES, 403).await;
    assert_routes_rejected(&fixture.owners[1], "", &CLUSTER_ROUTES, 403).await;

    let mut expected_items = Vec::new();
    for access in [TokenAccess::Read, TokenAccess::Write] {
        for branch in [None, Some("work")] {
            let (_, client) = fixture.create_token(access, branch).await;
            let routes = [&ADMIN_ROUTES[..], &MANAGEMENT_ROUTES].concat();
            assert_routes_rejected(&client, TENANT_PATH, &routes, 403).await;
            let fork =
                client.create_branch(TENANT, &CreateBranchRequest::new("fork", "work")).await;
            assert_rejected(fork, 403, "permission_denied");

            let is_written = insert_item(&client, TENANT, "work", "item").await.is_ok();
            assert_eq!(is_written, access == TokenAccess::Write);
            expected_items.extend(is_written.then_some("item"));
            assert_eq!(list_items(&client, TENANT, "work").await.unwrap(), expected_items);
            client.read_page(TENANT, "work", 0, None).await.unwrap();

            let branches = client.list_all_branches(TENANT, false).await.unwrap();
            assert_eq!(branches.len(), if branch.is_some() { 1 } else { 2 });
            assert_eq!(list_items(&client, TENANT, "main").await.is_ok(), branch.is_none());
            assert_eq!(client.read_page(TENANT, "main", 0, None).await.is_ok(), branch.is_none());
        }
    }
}

#[tokio::test]
async fn restrict_fork_token_to_its_own_forks() {
    let fixture = Fixture::start().await;
    fixture.insert_item("main", "parent").await;
    let (_, runner) = fixture.create_token(TokenAccess::Fork, Some("main")).await;
    let (_, other_runner) = fixture.create_token(TokenAccess::Fork, Some("main")).await;
    let request =
        CreateBranchRequest { if_not_exists: true, ..CreateBranchRequest::new("job", "main") };
    runner.create_branch(TENANT, &request).await.unwrap();
    insert_item(&runner, TENANT, "job", "own").await.unwrap();
    assert_eq!(list_items(&runner, TENANT, "job").await.unwrap(), ["parent", "own"]);

    assert_sql_rejected(insert_item(&runner, TENANT, "main", "denied").await, "may not");
    assert_rejected(runner.delete_branch(TENANT, "main", true).await, 403, "permission_denied");
    assert_rejected(other_runner.create_branch(TENANT, &request).await, 409, "already_exists");
    assert_sql_rejected(list_items(&other_runner, TENANT, "job").await, "does not exist");
    assert_rejected(other_runner.delete_branch(TENANT, "job", true).await, 404, "branch_not_found");
    let result = other_runner.create_branch(TENANT, &CreateBranchRequest::new("copy", "job")).await;
    assert_rejected(result, 404, "branch_not_found");
    runner.delete_branch(TENANT, "job", true).await.unwrap();
}

#[tokio::test]
async fn create_and_replace_tokens() {
    let fixture = Fixture::start().await;
    let (admin, [first, second]) = (&fixture.admins[0], &fixture.owners);
    let mut request =
        CreateTokenRequest { access: TokenAccess::Tenant, branch: None, ttl_seconds: Some(3600) };
    let create_with_key = async |client: &ApiClient| {
        client.with_idempotency_key("k").unwrap().create_token(TENANT, &request).await.unwrap().id
    };
    assert_eq!(create_with_key(first).await, create_with_key(second).await);

    let replacement = admin.create_token(TENANT, &request).await.unwrap();
    let mut mistyped_id = fixture.tenant.token_id.clone();
    mistyped_id.replace_range(..1, if mistyped_id.starts_with('0') { "1" } else { "0" });
    assert_rejected(admin.revoke_token(TENANT, &mistyped_id).await, 404, "token_not_found");
    admin.revoke_token(TENANT, &fixture.tenant.token_id).await.unwrap();
    assert_rejected(second.get_usage(TENANT).await, 401, "unauthenticated");

    let client = second.with_token(&replacement.token).unwrap();
    request.ttl_seconds = None;
    assert!(replacement.expires_at.is_some());
    assert_eq!(
        client.create_token(TENANT, &request).await.unwrap().expires_at,
        replacement.expires_at
    );
    (request.access, request.branch) = (TokenAccess::Read, Some("missing".into()));
    assert_rejected(client.create_token(TENANT, &request).await, 404, "branch_not_found");
}

#[tokio::test]
async fn revoke_every_descendant_of_a_token() {
    let fixture = Fixture::start().await;
    let create_child = async |creator: &ApiClient, access, branch: Option<&str>| {
        let request =
            CreateTokenRequest { access, branch: branch.map(Into::into), ttl_seconds: None };
        let token = creator.create_token(TENANT, &request).await?;
        Ok((token.id, creator.with_token(&token.token)?))
    };
    let mut chain = vec![(fixture.tenant.token_id.clone(), fixture.owners[1].clone())];
    for index in 0..7 {
        chain.push(create_child(&chain[index].1, TokenAccess::Tenant, None).await.unwrap());
    }
    let result = create_child(&chain[7].1, TokenAccess::Read, None).await;
    assert_rejected(result.map(drop), 403, "permission_denied");
    let (_, sibling) = create_child(&chain[1].1, TokenAccess::Read, None).await.unwrap();
    let (_, runner) = create_child(&chain[3].1, TokenAccess::Fork, None).await.unwrap();
    runner.create_branch(TENANT, &CreateBranchRequest::new("job", "main")).await.unwrap();
    let (_, job) = create_child(&runner, TokenAccess::Write, Some("job")).await.unwrap();
    let mut stream = job.open_stream(TENANT, "job");
    stream.execute_batch(["BEGIN", "INSERT INTO items VALUES ('revoked')"]).await.unwrap();

    assert_rejected(chain[3].1.revoke_token(TENANT, &chain[2].0).await, 400, "invalid_argument");
    fixture.owners[0].revoke_token(TENANT, &chain[2].0).await.unwrap();
    assert_sql_rejected(stream.execute_and_close("COMMIT").await, "revoked");
    for client in chain[2..].iter().map(|(_, client)| client).chain([&runner, &job]) {
        assert_rejected(client.get_branch(TENANT, "job").await, 401, "unauthenticated");
        assert_sql_rejected(list_items(client, TENANT, "job").await, "revoked");
    }
    for client in [&chain[0].1, &chain[1].1, &sibling] {
        assert_eq!(list_items(client, TENANT, "job").await.unwrap(), [""; 0]);
    }
}
