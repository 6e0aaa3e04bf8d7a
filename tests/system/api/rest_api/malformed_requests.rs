//! Bad input gets a clear error, changes nothing, and leaves the node serving.

use pagefork_sdk::{ErrorBody, Method};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::rest_api::fixture::*;

async fn assert_unchanged(fixture: &Fixture) {
    let admin = &fixture.admins[0];
    assert_eq!(admin.list_all_tenants(false).await.unwrap().len(), 1);
    assert_eq!(admin.list_all_branches(TENANT, false).await.unwrap().len(), 1);
    fixture.insert_item("main", "served").await;
}

#[tokio::test]
async fn reject_malformed_bodies() {
    let fixture = Fixture::start().await;
    let (tokens_path, reset_path) =
        (format!("{TENANT_PATH}/tokens"), format!("{BRANCHES_PATH}/main/reset"));
    let long_name = format!(r#"{{"name": "{}"}}"#, "x".repeat(256));
    let deep_nesting = format!(r#"{{"name": {}}}"#, "[".repeat(50_000));
    for (path, body, expected_text) in [
        ("/v1/tenants", "", "`name`"),
        ("/v1/tenants", r#"{"name": ""}"#, "tenant name"),
        ("/v1/tenants", r#"{"name": "a/b"}"#, "tenant name"),
        ("/v1/tenants", &long_name, "256 bytes"),
        ("/v1/tenants", r#"{"name": "a", "quotas": {}}"#, "`quotas`"),
        ("/v1/tenants", r#"{"name": "a", "engine": "mysql"}"#, "engine"),
        ("/v1/tenants", r#"{"name": "a", "retention_seconds": -1}"#, "retention_seconds"),
        (
            "/v1/tenants",
            r#"{"name": "a", "retention_seconds": 9999999999999}"#,
            "retention_seconds",
        ),
        ("/v1/tenants", r#"{"name": "a", "default_ttl_seconds": 0}"#, "default_ttl_seconds"),
        (BRANCHES_PATH, "{", "EOF"),
        (BRANCHES_PATH, "{} {}", "trailing"),
        (BRANCHES_PATH, "[]", "JSON object"),
        (BRANCHES_PATH, "null", "JSON object"),
        (BRANCHES_PATH, &deep_nesting, "name"),
        (BRANCHES_PATH, &long_name, "256 bytes"),
        (BRANCHES_PATH, r#"{"nmae": "a"}"#, "`nmae`"),
        (BRANCHES_PATH, r#"{"name": "a", "name": "b"}"#, "duplicate"),
        (BRANCHES_PATH, r#"{"name": ""}"#, "branch name"),
        (BRANCHES_PATH, r#"{"name": "a/../b"}"#, "branch name"),
        (BRANCHES_PATH, r#"{"name": "a\u0000"}"#, "branch name"),
        (BRANCHES_PATH, r#"{"name": "\ud800"}"#, "name"),
        (BRANCHES_PATH, r#"{"lsn": "1"}"#, "lsn"),
        (BRANCHES_PATH, r#"{"lsn": 1.5}"#, "lsn"),
        (BRANCHES_PATH, r#"{"timestamp": "2027-01-06T08:00:00"}"#, "timestamp"),
        (BRANCHES_PATH, r#"{"lsn": 1, "timestamp": "2027-01-06T08:00:00Z"}"#, "not both"),
        (BRANCHES_PATH, r#"{"ttl_seconds": 0}"#, "ttl_seconds"),
        (BRANCHES_PATH, r#"{"ttl_seconds": 18446744073709551615}"#, "ttl_seconds"),
        (&reset_path, "", "needs a source"),
        (&tokens_path, "{}", "`access`"),
        (&tokens_path, r#"{"access": "admin"}"#, "access"),
        (&tokens_path, r#"{"access": "tenant", "branch": "main"}"#, "branch"),
        (&tokens_path, r#"{"access": "read", "ttl_seconds": 0}"#, "ttl_seconds"),
    ] {
        let (status, error) = send_request(&fixture.admins[0], "POST", path, body).await;
        let ErrorBody { code, message } =
            serde_json::from_value(error).unwrap_or_else(|_| panic!("{body}"));
        assert_eq!((status, &*code), (400, "invalid_argument"), "{body:.100}: {message}");
        assert!(message.contains(expected_text), "{body:.100}: {message}");
    }
    assert_unchanged(&fixture).await;

    let body = "\u{feff}{\r\n\"name\": \"bom\", \"lsn\": null}\r\n";
    assert_eq!(send_request(&fixture.owners[0], "POST", BRANCHES_PATH, body).await.0, 201);
}

#[tokio::test]
async fn reject_malformed_paths_and_headers() {
    let fixture = Fixture::start().await;
    let admin = &fixture.admins[0];
    for (method, path, expected_status, expected_text) in [
        ("GET", "/v1", 404, "/openapi.json"),
        ("POST", "/", 405, "POST"),
        ("GET", "/v1/tenants/acme/branches/feature/x", 404, "%2F"),
        ("GET", "/v1/tenants//branches", 400, "tenant name"),
        ("PUT", "/v1/tenants", 405, "PUT"),
        ("POST", "/healthz", 405, "POST"),
        ("DELETE", "/openapi.json", 405, "DELETE"),
        ("GET", "/v1/tenants/a%20b", 400, "tenant name"),
        ("GET", "/v1/tenants/acme/branches/%FF", 400, "UTF-8"),
        ("GET", "/v1/tenants/acme/branches/%zz", 404, "%zz"),
        ("DELETE", "/v1/tenants/acme/branches/%2E%2E", 400, "branch name"),
        ("DELETE", "/v1/tenants/acme?purge=yes", 400, "purge"),
        ("DELETE", "/v1/tenants/acme?force=true", 400, "`force`"),
        ("POST", "/v1/tenants/acme/branches?lsn=1", 400, "`lsn`"),
        ("GET", "/v1/tenants?limit=0", 400, "limit"),
        ("GET", "/v1/tenants/acme/branches?limit=5001", 400, "limit"),
        ("GET", "/v1/tenants/acme/branches?cursor=!", 400, "cursor"),
        ("GET", "/v1/tenants/acme/branches/main/pages/-1", 400, "page_number"),
        ("GET", "/v1/tenants/acme/branches/main/pages/4294967295", 400, "page_number"),
        ("GET", "/v1/tenants/acme/branches/main/pages/0?lsn=head", 400, "lsn"),
    ] {
        let (status, error) = send_request(admin, method, path, "").await;
        let ErrorBody { message, .. } = serde_json::from_value(error).unwrap();
        assert_eq!(status, expected_status, "{method} {path}: {message}");
        assert!(message.contains(expected_text), "{method} {path}: {message}");
    }
    let response = admin.send_raw(Method::PUT, "/v1/tenants", &[], "").await.unwrap();
    assert!(response.headers["allow"].to_str().unwrap().contains("POST"));

    let long_key = "k".repeat(256);
    for header in [("idempotency-key", &*long_key), ("idempotency-key", ""), ("host", "a b/c")] {
        let response = admin.send_raw(Method::POST, BRANCHES_PATH, &[header], "").await.unwrap();
        assert_rejected(response.check_status(), 400, "invalid_argument");
    }
    assert_unchanged(&fixture).await;
}

/// Writes all of `request` before it reads, as most HTTP libraries do. Returns the whole response.
async fn exchange_bytes(fixture: &Fixture, request: &[u8]) -> String {
    let address = fixture.owners[0].get_url().strip_prefix("http://").unwrap();
    let mut socket = TcpStream::connect(address).await.unwrap();
    socket.write_all(request).await.unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).await.unwrap();
    response
}

#[tokio::test]
async fn reject_oversized_and_invalid_http() {
    let fixture = Fixture::start().await;
    let token = &fixture.tenant.token;
    let head = format!("POST {BRANCHES_PATH} HTTP/1.1\r\nAuthorization: Bearer {token}\r\n");
    let padding = " ".repeat(32 << 20);
    let length = padding.len();
    for (request, expected_status) in [
        (format!("{head}Content-Length: {length}\r\n\r\n{padding}"), 413),
        (format!("{head}Content-Length: 1000000000000\r\n\r\n"), 413),
        (
            format!("{head}Transfer-Encoding: chunked\r\n\r\n{length:x}\r\n{padding}\r\n0\r\n\r\n"),
            413,
        ),
        (format!("{head}Transfer-Encoding: chunked\r\n\r\nnot a chunk\r\n"), 400),
        (format!("{head}Padding: x{padding}x\r\n\r\n"), 431),
        ("not HTTP\r\n\r\n".to_owned(), 400),
    ] {
        let response = exchange_bytes(&fixture, request.as_bytes()).await;
        assert!(response.starts_with(&format!("HTTP/1.1 {expected_status} ")), "{response}");
        assert_eq!(
            response.contains(r#""code":"too_large""#),
            expected_status == 413,
            "{response}"
        );
    }
    assert_unchanged(&fixture).await;

    let request =
        format!("GET {BRANCHES_PATH}/main HTTP/1.0\r\nauthorization: bearer {token}\r\n\r\n");
    let response = exchange_bytes(&fixture, request.as_bytes()).await;
    assert!(response.contains(&fixture.tenant.tenant.url), "{response}");
}

#[tokio::test]
async fn announce_the_end_of_the_connection_after_an_oversized_body() {
    let fixture = Fixture::start().await;
    let body = " ".repeat(64 * 1024 + 1);
    let response = fixture.admins[0]
        .send_raw("POST".parse().unwrap(), "/v1/tenants", &[], body)
        .await
        .unwrap();
    assert_eq!(response.status, 413);
    assert_eq!(response.headers["connection"], "close");
}
