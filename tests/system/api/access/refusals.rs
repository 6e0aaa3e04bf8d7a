//! Drives every route and protocol with each kind of token that lacks access.

use pagefork_sdk::{
    ApiClient, CreateTokenRequest, KeyKind, Method, RawResponse, RotateKeyRequest, TokenAccess,
};
use pagefork_test_support::{TEST_TIMEOUT, TestCluster, assert_contains, wait_until};
use serde_json::{Value, json};

use crate::access::{fixture::*, routes::*};

/// In the data of `acme`, and the name of one of its branches.
const MARKER: &str = "confidential";

struct Setup {
    cluster: TestCluster,
    owner_token: String,
    owner_token_id: String,
    /// Each with a description, and the most that it may do in `acme`.
    tokens: Vec<(&'static str, String, Caller)>,
}

async fn create_setup() -> Setup {
    let cluster = start_cluster().await;
    let (admin, old_admin_token) = (&cluster.client, cluster.get_description().admin_token);
    let predecessor = create_tenant(admin, "acme", "predecessor").await;
    admin.delete_tenant("acme", false).await.unwrap();
    let rotated = create_tenant(admin, "acme", MARKER).await;
    admin.rotate_tokens("acme").await.unwrap();
    let other_tenant = create_tenant(admin, "beta", "beta").await;
    let owner = create_token(admin, TokenAccess::Tenant, None).await;
    let revoked = create_token(admin, TokenAccess::Tenant, None).await;
    admin.revoke_token("acme", &revoked.id).await.unwrap();
    let request =
        CreateTokenRequest { access: TokenAccess::Tenant, branch: None, ttl_seconds: Some(1) };
    let expired = admin.create_token("acme", &request).await.unwrap();
    let (owner_message, _) = owner.token.rsplit_once('.').unwrap();
    let (_, other_signature) = other_tenant.token.rsplit_once('.').unwrap();
    let mut tokens = vec![
        ("no", String::new(), Caller::Anyone),
        ("forged", format!("{owner_message}.{other_signature}"), Caller::Anyone),
        ("another tenant's", other_tenant.token, Caller::Anyone),
        ("a deleted namesake's", predecessor.token, Caller::Anyone),
        ("revoked", revoked.token, Caller::Anyone),
        ("rotated", rotated.token, Caller::Anyone),
        ("expired", expired.token, Caller::Anyone),
        ("the tenant's", owner.token.clone(), Caller::Owner),
    ];
    create_branch(admin, "acme", MARKER).await;
    create_branch(admin, "acme", "other").await;
    for access in [TokenAccess::Read, TokenAccess::Write, TokenAccess::Fork] {
        let token = create_token(admin, access, Some("other")).await.token;
        tokens.push(("another branch's", token, Caller::AnyToken));
    }
    wait_until(async || expired.expires_at.unwrap() < jiff::Timestamp::now(), TEST_TIMEOUT).await;

    let request = RotateKeyRequest { kind: KeyKind::Admin, overlap_seconds: None };
    let admin_token = admin.rotate_key(&request).await.unwrap().admin_token.unwrap();
    tokens.push(("the old admin", old_admin_token, Caller::Anyone));
    let mut cluster = cluster;
    cluster.client = cluster.create_client(0, &admin_token);
    Setup { cluster, owner_token: owner.token, owner_token_id: owner.id, tokens }
}

async fn describe_state(admin: &ApiClient) -> String {
    let (tenants, tenant) = (admin.list_all_tenants(false).await, admin.get_tenant("acme").await);
    let (branches, keys) = (admin.list_all_branches("acme", false).await, admin.list_keys().await);
    format!("{:?}", (tenants.unwrap(), tenant.unwrap(), branches.unwrap(), keys.unwrap()))
}

/// Returns all that a client sees, apart from the date.
fn describe_response(mut response: RawResponse) -> String {
    response.headers.remove("date");
    format!("{response:?}")
}

#[tokio::test]
async fn refuse_every_route_without_access() {
    let Setup { cluster, owner_token, owner_token_id, tokens } = create_setup().await;
    let initial_state = describe_state(&cluster.client).await;
    for route in list_routes(&cluster.client).await {
        for (description, token, caller) in &tokens {
            let name = format!("{} {} with {description} token", route.method, route.template);
            if route.caller == Caller::Owner && *caller == Caller::Owner {
                continue;
            }
            let client = cluster.client.with_token(token).unwrap();
            let response = route.send_request(&client, "acme", &owner_token_id).await;
            let text = describe_response(response.clone());
            assert!(*caller == Caller::Owner || !text.contains(MARKER), "{name}: {text}");
            if (route.template, *description) == ("/v1/token", "another tenant's") {
                let body: Value = response.parse_json().unwrap();
                assert_eq!(body, json!({"tenant": "beta", "access": "tenant"}));
                continue;
            }
            if route.caller <= *caller {
                assert!(response.status.is_success(), "{name}: {text}");
                continue;
            }
            assert!([401, 403, 404].contains(&response.status.as_u16()), "{name}: {text}");
            if ["no", "another tenant's"].contains(description) {
                let response = route.send_request(&client, "void", &owner_token_id).await;
                assert_eq!(describe_response(response).replace("void", "acme"), text, "{name}");
            }
        }
    }
    assert_eq!(describe_state(&cluster.client).await, initial_state);
    let owner = cluster.create_client(1, &owner_token);
    assert_eq!(read_marker(&owner, "acme", "target").await.unwrap(), MARKER);
}

/// Returns the response of each SQL endpoint to requests that would show the marker or its table.
async fn query_every_endpoint(
    client: &ApiClient,
    token: &str,
    path: &str,
    baton: &Value,
) -> Vec<String> {
    let statement = json!({"sql": READ_MARKER});
    let execute = json!({"baton": baton, "requests": [{"type": "execute", "stmt": statement}]});
    let describe = json!({"baton": baton, "requests": [{"type": "describe", "sql": READ_MARKER}]});
    let cursor = json!({"baton": baton, "batch": {"steps": [{"stmt": statement}]}});
    let (client, mut responses) = (client.with_token(token).unwrap(), Vec::new());
    for (endpoint, body) in [
        ("v2/pipeline", &execute),
        ("v3/pipeline", &execute),
        ("v3/pipeline", &describe),
        ("v3/cursor", &cursor),
    ] {
        let path = format!("{path}{endpoint}");
        let response = client.send_raw(Method::POST, &path, &[], body.to_string()).await.unwrap();
        responses.push(describe_response(response));
    }
    if baton.is_null() {
        responses.push(
            Socket::request_marker(client.get_url(), path, token).await.read_responses().await,
        );
    }
    responses
}

#[tokio::test]
async fn refuse_every_sql_protocol_without_access() {
    let Setup { cluster, owner_token, tokens, .. } = create_setup().await;
    let client = &cluster.client;
    let lsn = client.get_branch("acme", "target").await.unwrap().head_lsn;
    for path in ["/db/acme/target/".to_owned(), format!("/db/acme/target/at/{lsn}/")] {
        for (description, token, caller) in &tokens {
            let responses = query_every_endpoint(client, token, &path, &Value::Null).await;
            for response in &responses {
                let is_revealed =
                    ["marker", MARKER, "pagefork-lsn"].iter().any(|it| response.contains(it));
                assert_eq!(
                    is_revealed,
                    *caller == Caller::Owner,
                    "{description} token: {response}"
                );
            }
            if ["no", "another tenant's"].contains(description) {
                let path = path.replace("acme", "void");
                let missing_responses =
                    query_every_endpoint(client, token, &path, &Value::Null).await;
                assert_eq!(missing_responses.concat().replace("void", "acme"), responses.concat());
            }
        }
    }

    let reader =
        client.with_token(&create_token(client, TokenAccess::Read, None).await.token).unwrap();
    assert_contains(
        &reader.execute_sql("acme", "target", "DELETE FROM markers").await.unwrap_err().to_string(),
        "readonly",
    );

    // The baton of an open transaction that has read the marker, on the token's own branch as well.
    let mut stream = client.with_token(&owner_token).unwrap().open_stream("acme", "target");
    stream.execute("BEGIN").await.unwrap();
    stream.execute(READ_MARKER).await.unwrap();
    let baton = stream.get_baton().into();
    for (description, token, _) in tokens.iter().filter(|token| token.2 != Caller::Owner) {
        for path in ["/db/acme/target/", "/db/beta/target/", "/db/acme/other/"] {
            for response in query_every_endpoint(client, token, path, &baton).await {
                assert!(
                    response.contains("status: 40") && !response.contains("marker"),
                    "{description}: {response}"
                );
            }
        }
    }
    assert_eq!(stream.execute(READ_MARKER).await.unwrap().rows, [[MARKER.into()]]);
}

#[tokio::test]
async fn let_fork_token_pass_on_only_its_own_forks() {
    let cluster = start_cluster().await;
    create_tenant(&cluster.client, "acme", MARKER).await;
    let fork_token = create_token(&cluster.client, TokenAccess::Fork, Some("main")).await;
    let forker = cluster.create_client(0, &fork_token.token);
    create_branch(&forker, "acme", "own").await;
    use TokenAccess::*;
    for (access, branch) in [
        (Read, Some("main")),
        (Write, Some("target")),
        (Write, None),
        (Fork, Some("own")),
        (Tenant, None),
    ] {
        let request =
            CreateTokenRequest { access, branch: branch.map(Into::into), ttl_seconds: None };
        let error = forker.create_token("acme", &request).await.unwrap_err();
        assert!(matches!(error.get_status(), Some(403 | 404)), "{request:?}: {error}");
    }
    let writer = cluster.create_client(1, &create_token(&forker, Write, Some("own")).await.token);
    assert_eq!(read_marker(&writer, "acme", "own").await.unwrap(), MARKER);
    read_marker(&writer, "acme", "main").await.unwrap_err();
    cluster.client.revoke_token("acme", &fork_token.id).await.unwrap();
    assert_contains(&read_marker(&writer, "acme", "own").await.unwrap_err().to_string(), "revoked");
}
