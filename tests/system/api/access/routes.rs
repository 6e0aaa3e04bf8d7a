//! One valid request for every operation of the OpenAPI document, and who may send it.

use std::collections::BTreeSet;

use pagefork_sdk::{ApiClient, Precondition, RawResponse, Setup};
use serde_json::Value;

use self::Caller::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Caller {
    Anyone,
    /// Any valid token of the tenant. The response shows only what the token can see.
    AnyToken,
    /// The tenant token, or one whose scope includes the branch `target`.
    Owner,
    Admin,
}

pub struct Route {
    pub method: &'static str,
    pub template: &'static str,
    pub caller: Caller,
    pub body: &'static str,
    /// Of a query node that the test does not use.
    node_id: String,
}

/// In an order in which they all succeed, on the tenant `acme` with the branches `target` and `empty`.
const ROUTES: &[(&str, Caller, &str)] = &[
    ("GET /healthz", Anyone, ""),
    ("GET /openapi.json", Anyone, ""),
    ("GET /metrics", Admin, ""),
    ("GET /v1/cluster", Admin, ""),
    ("GET /v1/cluster/verify", Admin, ""),
    ("GET /v1/cluster/metrics", Admin, ""),
    ("POST /v1/cluster/nodes/{id}/drain", Admin, ""),
    ("DELETE /v1/cluster/nodes/{id}/drain", Admin, ""),
    ("DELETE /v1/cluster/nodes/{id}", Admin, ""),
    ("GET /v1/cluster/releases", Admin, ""),
    ("POST /v1/cluster/finalize", Admin, ""),
    ("POST /v1/keys", Admin, r#"{"kind": "signing"}"#),
    ("GET /v1/keys", Admin, ""),
    ("DELETE /v1/keys/{id}", Admin, ""),
    ("POST /v1/admin-tokens", Admin, r#"{"name": "created", "role": "metrics"}"#),
    ("GET /v1/admin-tokens", Admin, ""),
    ("DELETE /v1/admin-tokens/{id}", Admin, ""),
    ("GET /v1/token", AnyToken, ""),
    ("POST /v1/tenants", Admin, r#"{"name": "created"}"#),
    ("GET /v1/tenants", Admin, ""),
    ("GET /v1/tenants/{tenant}", Admin, ""),
    ("PATCH /v1/tenants/{tenant}", Admin, r#"{"retention_seconds": 5000}"#),
    ("DELETE /v1/tenants/{tenant}", Admin, ""),
    ("POST /v1/tenants/{tenant}/undelete", Admin, ""),
    ("POST /v1/tenants/{tenant}/move", Admin, r#"{"partition_id": 1}"#),
    ("GET /v1/tenants/{tenant}/usage", Owner, ""),
    ("POST /v1/tenants/{tenant}/tokens", Owner, r#"{"access": "read", "branch": "target"}"#),
    ("GET /v1/tenants/{tenant}/tokens", Owner, ""),
    ("DELETE /v1/tenants/{tenant}/tokens/{id}", Owner, ""),
    ("POST /v1/tenants/{tenant}/tokens/rotate", Admin, ""),
    ("POST /v1/tenants/{tenant}/branches", Owner, r#"{"parent": "target", "ttl_seconds": 999}"#),
    ("POST /v1/tenants/{tenant}/setups", Owner, r#"{"key": "a", "parent": "target"}"#),
    ("POST /v1/tenants/{tenant}/setups/complete", Owner, r#"{"key": "a", "parent": "target"}"#),
    ("GET /v1/tenants/{tenant}/branches", AnyToken, ""),
    ("GET /v1/tenants/{tenant}/branches/{branch}", Owner, ""),
    ("GET /v1/tenants/{tenant}/branches/{branch}/changed-pages", Owner, ""),
    ("GET /v1/tenants/{tenant}/branches/{branch}/diff", Owner, ""),
    ("GET /v1/tenants/{tenant}/branches/{branch}/history", Owner, ""),
    ("GET /v1/tenants/{tenant}/instance", Owner, ""),
    ("PATCH /v1/tenants/{tenant}/instance", Owner, r#"{"max_sessions": 9}"#),
    ("GET /v1/tenants/{tenant}/branches/{branch}/instance", Owner, ""),
    ("PATCH /v1/tenants/{tenant}/branches/{branch}/instance", Owner, r#"{"max_sessions": 9}"#),
    ("GET /v1/tenants/{tenant}/branches/{branch}/logs", Owner, ""),
    ("GET /v1/tenants/{tenant}/branches/{branch}/pages/{page_number}", Owner, ""),
    ("GET /v1/tenants/{tenant}/branches/{branch}/database", Owner, ""),
    ("PUT /v1/tenants/{tenant}/branches/{branch}/database", Owner, ""),
    ("POST /v1/tenants/{tenant}/branches/{branch}/reset", Owner, r#"{"source": "main"}"#),
    (
        "POST /v1/tenants/{tenant}/branches/{branch}/upgrade",
        Owner,
        r#"{"source": "empty", "head_lsn": 1}"#,
    ),
    ("DELETE /v1/tenants/{tenant}/branches/{branch}", Owner, ""),
    ("POST /v1/tenants/{tenant}/branches/{branch}/undelete", Owner, ""),
    ("PATCH /v1/tenants/{tenant}/branches/{branch}", Owner, r#"{"protected": true}"#),
    (
        "POST /v1/tenants/{tenant}/deleted-branches/purge",
        Owner,
        r#"{"prefix": "", "deleted_before": "2020-01-01T00:00:00Z"}"#,
    ),
    ("GET /v1/tenants/{tenant}/sessions", Owner, ""),
    ("DELETE /v1/tenants/{tenant}/sessions/{session_id}", Owner, ""),
    ("GET /v1/usage", Admin, ""),
    ("GET /v1/usage/totals", Admin, ""),
    ("GET /v1/top", Admin, ""),
    ("GET /v1/audit", Admin, ""),
];

pub async fn fetch_document(client: &ApiClient) -> Value {
    client
        .send_raw(parse_method("GET"), "/openapi.json", &[], "")
        .await
        .unwrap()
        .parse_json()
        .unwrap()
}

fn parse_method(name: &str) -> pagefork_sdk::Method {
    name.parse().unwrap()
}

/// Panics unless the routes are exactly the operations of the OpenAPI document.
pub async fn list_routes(admin: &ApiClient) -> Vec<Route> {
    let (document, nodes) =
        (fetch_document(admin).await, admin.get_cluster_status().await.unwrap().nodes);
    let other_node =
        nodes.iter().find(|node| node.url.as_ref().is_some_and(|url| url != admin.get_url()));
    let node_id = other_node.unwrap().id;
    let paths = document["paths"].as_object().unwrap();
    let operations: BTreeSet<_> = (paths.iter())
        .flat_map(|(path, item)| {
            item.as_object()
                .unwrap()
                .keys()
                .map(move |method| format!("{} {path}", method.to_uppercase()))
        })
        .collect();
    let routes: BTreeSet<_> = ROUTES.iter().map(|route| route.0.to_owned()).collect();
    let differences: Vec<_> = operations.symmetric_difference(&routes).collect();
    assert!(differences.is_empty(), "ROUTES and /openapi.json differ in {differences:?}");
    let create_route = |&(operation, caller, body): &(&'static str, _, _)| {
        let (method, template) = operation.split_once(' ').unwrap();
        Route { method, template, caller, body, node_id: node_id.to_string() }
    };
    ROUTES.iter().map(create_route).collect()
}

impl Route {
    pub fn format_path(&self, tenant: &str, token_id: &str) -> String {
        // Key 2 is a cluster's first signing key, and key 4 the first admin token of `ROUTES`.
        [
            ("{tenant}", tenant),
            ("{branch}", if self.method == "PUT" { "empty" } else { "target" }),
            ("{session_id}", &format!("{}-0", self.node_id)),
            ("{page_number}", "1"),
            ("admin-tokens/{id}", "admin-tokens/4"),
            ("keys/{id}", "keys/2"),
            ("nodes/{id}", &format!("nodes/{}", self.node_id)),
            ("{id}", token_id),
        ]
        .iter()
        .fold(self.template.to_owned(), |path, (parameter, value)| path.replace(parameter, value))
    }

    pub async fn send_request(
        &self,
        client: &ApiClient,
        tenant: &str,
        token_id: &str,
    ) -> RawResponse {
        let path = self.format_path(tenant, token_id);
        let body = if self.method == "PUT" { create_database_file() } else { self.body.into() };
        let mut client = client.clone();
        if let Some(claim_path) = path.strip_suffix("/complete") {
            let claim =
                client.send_raw(parse_method("POST"), claim_path, &[], self.body).await.unwrap();
            // A client whose claim is refused still sends a valid request.
            let id = claim.parse_json::<Setup>().map_or(1, |setup| setup.branch.timeline_id);
            client = client.with_precondition(&Precondition {
                source_timeline_id: Some(id),
                ..Default::default()
            });
        }
        client.send_raw(parse_method(self.method), &path, &[], body).await.unwrap()
    }
}

fn create_database_file() -> Vec<u8> {
    let file = tempfile::NamedTempFile::new().unwrap();
    rusqlite::Connection::open(&file).unwrap().execute_batch("CREATE TABLE t (a)").unwrap();
    std::fs::read(file).unwrap()
}
