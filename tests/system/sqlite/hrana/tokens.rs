//! Work that has begun under a token ends with that token.

use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use pagefork_sdk::{ApiClient, Method};
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, wait_until};
use serde_json::json;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::sleep,
};

use crate::hrana::{fixture::*, socket::Socket};

const INSERT_ITEM: &str = "INSERT INTO items DEFAULT VALUES";
/// A revocation applies within this time.
const REVOCATION_DELAY: Duration = Duration::from_secs(5);

async fn revoke_token(fixture: &Fixture, token_id: &str) {
    let path = format!("/v1/tenants/acme/tokens/{token_id}");
    let response = fixture.clients[1].send_raw(Method::DELETE, &path, &[], "").await;
    response.unwrap().check_status().unwrap();
}

/// Sends a request with a chunked body, except for the end of that body.
async fn begin_request(fixture: &Fixture, route: &str, token: &str, body: &[u8]) -> TcpStream {
    let address = fixture.clients[0].get_url().trim_start_matches("http://");
    let mut connection = TcpStream::connect(address).await.unwrap();
    let head = format!(
        "{route} HTTP/1.1\r\nAuthorization: Bearer {token}\r\nTransfer-Encoding: chunked\r\n\r\n{:x}\r\n",
        body.len()
    );
    connection.write_all(&[head.as_bytes(), body, b"\r\n"].concat()).await.unwrap();
    connection
}

#[tokio::test]
async fn refuse_a_body_that_ends_after_its_token() {
    let fixture = Fixture::start().await;
    let admin = &fixture.cluster.client;
    post_json(admin, "/v1/tenants", json!({"name": "empty"})).await;
    let path = "/v1/tenants/acme/branches/main/database";
    let database = admin.send_raw(Method::GET, path, &[], "").await.unwrap().body;
    let pipeline = json!({"requests": [create_execute(INSERT_ITEM)]}).to_string();
    let send_late_body = async |tenant: &str, route: &str, body: &[u8]| {
        let request = json!({"access": "write", "ttl_seconds": 4});
        let token = post_json(admin, &format!("/v1/tenants/{tenant}/tokens"), request).await;
        let token = token["token"].as_str().unwrap();
        let mut connection = begin_request(&fixture, route, token, body).await;
        let client = fixture.cluster.create_client(0, token);
        let has_expired = async || {
            client.send_raw(Method::GET, "/v1/token", &[], "").await.unwrap().status == 401
        };
        wait_until(has_expired, TEST_TIMEOUT).await;
        // The node may have answered already.
        let _ = connection.write_all(b"0\r\n\r\n").await;
        let mut status_line = [0; 12];
        connection.read_exact(&mut status_line).await.unwrap();
        String::from_utf8_lossy(&status_line).into_owned()
    };
    let status_lines = tokio::join!(
        send_late_body("acme", "POST /db/acme/main/v3/pipeline", pipeline.as_bytes()),
        send_late_body("empty", "PUT /v1/tenants/empty/branches/main/database", &database),
    );
    assert_eq!(<[String; 2]>::from(status_lines), ["HTTP/1.1 401"; 2]);
}

/// The request reaches no catalog, so only the query node can refuse it.
async fn send_empty_pipeline(client: &ApiClient, path: &str) -> u16 {
    HttpStream::new(path).post_pipeline(client, &[]).await.status.as_u16()
}

#[tokio::test]
async fn check_a_token_in_constant_use_for_each_request() {
    let fixture = Fixture::start().await;
    post_json(&fixture.cluster.client, "/v1/tenants", json!({"name": "other"})).await;
    let (token, token_id) = fixture.create_token(json!({"access": "read"})).await;
    let client = fixture.cluster.create_client(0, &token);
    for (path, expected_status) in [(MAIN_PATH, 200), ("/db/other/main/", 404), (MAIN_PATH, 200)] {
        assert_eq!(send_empty_pipeline(&client, path).await, expected_status, "path={path}");
    }
    revoke_token(&fixture, &token_id).await;
    wait_until(async || send_empty_pipeline(&client, MAIN_PATH).await == 401, TEST_TIMEOUT).await;

    let (token, _) = fixture.create_token(json!({"access": "read", "ttl_seconds": 3})).await;
    let client = fixture.cluster.create_client(0, &token);
    let has_expired = async || {
        send_empty_pipeline(&client, MAIN_PATH).await;
        client.send_raw(Method::GET, "/v1/token", &[], "").await.unwrap().status == 401
    };
    wait_until(has_expired, TEST_TIMEOUT).await;
    assert_eq!(send_empty_pipeline(&client, MAIN_PATH).await, 401);
}

#[tokio::test]
async fn refuse_a_repeated_hello_with_a_revoked_token() {
    let fixture = Fixture::start().await;
    let (token, token_id) = fixture.create_token(json!({"access": "read"})).await;
    let mut socket = Socket::open(&fixture.clients[0], &token).await;
    revoke_token(&fixture, &token_id).await;
    let hello = json!({"type": "hello", "jwt": token}).to_string();
    let is_closed = async || {
        // The node may have closed the socket already.
        let _ = socket.web_socket.send(hello.as_str().into()).await;
        !matches!(socket.web_socket.next().await, Some(Ok(message)) if !message.is_close())
    };
    wait_until(is_closed, TEST_TIMEOUT).await;
}

#[tokio::test]
async fn stop_the_requests_of_a_replaced_token_and_keep_its_transaction() {
    let fixture = Fixture::start().await;
    let (token, token_id) = fixture.create_token(json!({"access": "write"})).await;
    let mut socket = Socket::open(&fixture.clients[0], &token).await;
    for stream_id in [2, 3] {
        socket.call_stream(stream_id, json!({"type": "open_stream"})).await;
    }
    socket.query_rows(1, "BEGIN").await;
    socket.query_rows(1, INSERT_ITEM).await;
    let batch = create_batch(&[&create_series_query(1000)]);
    socket.call_stream(2, json!({"type": "open_cursor", "cursor_id": 1, "batch": batch})).await;
    socket.send_request(1, 3, create_execute(ENDLESS_QUERY)).await;
    socket.authenticate_with(&fixture.token).await;
    fixture.wait_for_cpu_use(0, true).await;
    revoke_token(&fixture, &token_id).await;

    let response = socket.receive_json().await;
    assert!(response["error"]["message"].as_str().unwrap().contains("revoked"), "{response}");
    sleep(REVOCATION_DELAY).await;
    let request = json!({"type": "fetch_cursor", "cursor_id": 1, "max_count": 10});
    assert_eq!(socket.call_stream(2, request).await["type"], "response_error");
    socket.query_rows(1, "COMMIT").await;
    assert_eq!(fixture.query_rows("SELECT count(*) FROM items").await, json!([["1"]]));
}

#[tokio::test]
async fn refuse_a_commit_after_a_hello_with_a_read_token() {
    let fixture = Fixture::start().await;
    let (read_token, _) = fixture.create_token(json!({"access": "read"})).await;
    let mut socket = Socket::open(&fixture.clients[0], &fixture.token).await;
    socket.query_rows(1, "BEGIN").await;
    socket.query_rows(1, INSERT_ITEM).await;
    socket.authenticate_with(&read_token).await;
    let response = socket.call_stream(1, create_execute("COMMIT")).await;
    assert_eq!(response["error"]["code"], "permission_denied", "{response}");
    assert_eq!(fixture.query_rows("SELECT count(*) FROM items").await, json!([["0"]]));
}

#[tokio::test]
async fn release_the_lock_and_the_quota_of_a_revoked_token() {
    let fixture = Fixture::start().await;
    let (token, token_id) = fixture.create_token(json!({"access": "write"})).await;
    let client = fixture.cluster.create_client(0, &token);
    let mut stream = HttpStream::new(MAIN_PATH);
    stream.query_rows(&client, "BEGIN IMMEDIATE").await;
    revoke_token(&fixture, &token_id).await;
    // An empty pipeline sends the catalog no request of its own, and restarts the idle timer.
    let is_refused = async || {
        let response = stream.post_pipeline(&client, &[]).await;
        stream.baton = response.parse_json::<serde_json::Value>().unwrap()["baton"].take();
        response.status == 401
    };
    wait_until(is_refused, TEST_TIMEOUT).await;
    let response = post_body(&client, &format!("{MAIN_PATH}v3/pipeline"), "never read").await;
    assert_error(&response, 401, "unauthenticated", "revoked");
    let requests = ["PRAGMA busy_timeout = 60000", INSERT_ITEM].map(create_execute);
    let results = HttpStream::new(MAIN_PATH).run_pipeline(&fixture.clients[1], &requests).await;
    assert_eq!(results[1]["type"], "ok", "{results:?}");
}

#[tokio::test]
async fn withhold_rows_while_the_token_cannot_be_confirmed() {
    let fixture = Fixture::start().await;
    let (mut stream, query) = (HttpStream::new(MAIN_PATH), create_series_query(100_000));
    let client = &fixture.clients[0];
    let mut reader =
        crate::hrana::cursors::CursorReader::open(&fixture, client, &mut stream, &[&query]).await;
    fixture.cluster.kill_nodes(&fixture.cluster.list_node_ids(NodeRole::Log)).await;
    sleep(REVOCATION_DELAY).await;
    let mut last_entry = None;
    while let Some(entry) = reader.read_entry().await {
        last_entry = Some(entry);
    }
    assert_eq!(last_entry.unwrap()["error"]["code"], "unavailable");
}

#[tokio::test]
async fn keep_the_stream_of_a_request_that_its_token_stopped() {
    let fixture = Fixture::start().await;
    let (token, token_id) = fixture.create_token(json!({"access": "write"})).await;
    let mut socket = Socket::open(&fixture.clients[0], &token).await;
    for sql in ["PRAGMA foreign_keys = OFF", "BEGIN", INSERT_ITEM] {
        socket.query_rows(1, sql).await;
    }
    socket.send_request(1, 1, create_execute(ENDLESS_QUERY)).await;
    socket.authenticate_with(&fixture.token).await;
    fixture.wait_for_cpu_use(0, true).await;
    revoke_token(&fixture, &token_id).await;
    assert_eq!(socket.receive_json().await["type"], "response_error");
    let response = socket.call_stream(1, create_execute(INSERT_ITEM)).await;
    assert_eq!(response["error"]["code"], "TRANSACTION_ABORTED", "{response}");
    socket.query_rows(1, "ROLLBACK").await;
    assert_eq!(socket.query_rows(1, "SELECT count(*) FROM items").await, json!([["0"]]));
    assert_eq!(socket.query_rows(1, "PRAGMA foreign_keys").await, json!([["0"]]));
}
