//! What one tenant's queries, connections and messages can cost another.

use std::time::Duration;

use futures_util::future::join_all;
use pagefork_sdk::{ApiClient, Method};
use pagefork_test_support::{TEST_TIMEOUT, wait_until};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    task::JoinSet,
    time::timeout,
};

use crate::hrana::{fixture::*, socket::Socket};

const OTHER_PATH: &str = "/db/other/main/";

/// Returns clients of tenant `other`, one for each query node.
async fn create_other_tenant(fixture: &Fixture, quota: Value) -> [ApiClient; 2] {
    let request = json!({"name": "other", "quota": quota});
    let tenant = post_json(&fixture.cluster.client, "/v1/tenants", request).await;
    [0, 1].map(|index| fixture.cluster.create_client(index, tenant["token"].as_str().unwrap()))
}

#[tokio::test]
async fn slow_and_then_refuse_a_tenant_over_its_cpu_quota() {
    let fixture = Fixture::start().await;
    let [client, _] = create_other_tenant(&fixture, json!({"sql_cpu_millis_per_second": 50})).await;
    let mut transaction = HttpStream::new(OTHER_PATH);
    transaction.query_rows(&client, "SAVEPOINT s").await;
    let mut pinned_transaction = HttpStream::new(OTHER_PATH);
    for sql in ["CREATE TEMP TABLE scratch (id)", "SAVEPOINT s"] {
        pinned_transaction.query_rows(&client, sql).await;
    }
    let mut queries = JoinSet::new();
    for client in vec![client.clone(); 50] {
        queries.spawn(async move {
            HttpStream::new(OTHER_PATH)
                .post_pipeline(&client, &[create_execute(ENDLESS_QUERY)])
                .await
        });
    }
    let post_query = async || {
        HttpStream::new(OTHER_PATH).post_pipeline(&client, &[create_execute("SELECT 1")]).await
    };
    let is_refused = async || {
        let response = post_query().await;
        if response.status != 200 {
            assert_error(&response, 429, "quota_exceeded", "sql_cpu_millis_per_second=50");
        }
        response.status != 200
    };
    wait_until(is_refused, TEST_TIMEOUT).await;
    // An open transaction is only slowed.
    let long_sql = format!("ROLLBACK TO s{}", " ".repeat(200_000));
    tokio::join!(
        transaction.query_rows(&client, &long_sql),
        pinned_transaction.query_rows(&client, "ROLLBACK TO s")
    );
    assert_eq!(fixture.query_rows("SELECT 1").await, json!([["1"]]));
    queries.shutdown().await;
    wait_until(async || post_query().await.status == 200, TEST_TIMEOUT).await;
}

#[tokio::test]
async fn limit_connections_across_query_nodes() {
    let fixture = Fixture::start().await;
    let clients = create_other_tenant(&fixture, json!({"max_connections": 2})).await;
    let begin = [create_execute("BEGIN")];
    let mut stream = HttpStream::new(OTHER_PATH);
    stream.run_pipeline(&clients[0], &begin).await;
    let request = json!({"access": "read"});
    let token = post_json(&fixture.cluster.client, "/v1/tenants/other/tokens", request).await;
    let connect_socket = async |client| {
        let mut socket = Socket::connect(client, OTHER_PATH, &["hrana3"]).await.unwrap();
        (socket.authenticate_with(token["token"].as_str().unwrap()).await, socket)
    };
    let (response, socket) = connect_socket(&clients[1]).await;
    assert_eq!(response["type"], "hello_ok");

    for client in &clients {
        let response = HttpStream::new(OTHER_PATH).post_pipeline(client, &begin).await;
        assert_error(&response, 429, "quota_exceeded", "max_connections=2");
        assert_eq!(connect_socket(client).await.0["error"]["code"], "quota_exceeded");
        // An open transaction needs no second connection, through either node.
        assert_eq!(stream.query_rows(client, "SELECT 1").await, json!([["1"]]));
    }
    assert_eq!(fixture.query_rows("SELECT 1").await, json!([["1"]]));
    drop(socket);
    let is_admitted =
        async || HttpStream::new(OTHER_PATH).post_pipeline(&clients[0], &[]).await.status == 200;
    wait_until(is_admitted, TEST_TIMEOUT).await;
}

#[tokio::test]
async fn displace_only_the_connections_of_a_flood() {
    // The node admits 512 connections.
    let fixture =
        Fixture::start_with_config(|config| config.query.memory_budget_bytes = Some(32 << 20))
            .await;
    let client = &fixture.clients[0];
    let mut socket = Socket::open(client, &fixture.token).await;
    let mut silent_socket = Socket::connect(client, MAIN_PATH, &["hrana3"]).await.unwrap();
    let mut connections = Vec::new();
    for _ in 0..600 {
        let address = client.get_url().trim_start_matches("http://");
        let mut connection = TcpStream::connect(address).await.unwrap();
        connection.write_all(b"POST /db/acme/main/v3/pipeline HTTP/1.1\r\n").await.unwrap();
        connections.push(connection);
    }
    let read_result = timeout(TEST_TIMEOUT, connections[0].read(&mut [0])).await.unwrap();
    assert_eq!(read_result.unwrap_or(0), 0);
    assert!(futures_util::StreamExt::next(&mut silent_socket.web_socket).await.unwrap().is_err());
    assert_eq!(socket.query_rows(1, "SELECT 1").await, json!([["1"]]));
    let new_client = fixture.cluster.create_client(0, &fixture.token);
    HttpStream::new(MAIN_PATH).query_rows(&new_client, "SELECT 1").await;
}

#[tokio::test]
async fn assign_a_reused_connection_to_the_tenant_of_its_last_request() {
    // The node admits 512 connections.
    let fixture =
        Fixture::start_with_config(|config| config.query.memory_budget_bytes = Some(32 << 20))
            .await;
    let tenant = post_json(&fixture.cluster.client, "/v1/tenants", json!({"name": "other"})).await;
    let other_token = tenant["token"].as_str().unwrap();
    let send_request = async |connection: &mut TcpStream, token: &str| {
        let request = format!("HEAD /healthz HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n");
        connection.write_all(request.as_bytes()).await.unwrap();
        let mut response = Vec::new();
        while !response.ends_with(b"\r\n\r\n") {
            assert!(connection.read_buf(&mut response).await.unwrap() > 0, "the connection closed");
        }
    };
    let address = fixture.clients[0].get_url().trim_start_matches("http://");
    let mut connections = Vec::new();
    for index in 0..600 {
        connections.push(TcpStream::connect(address).await.unwrap());
        send_request(&mut connections[index], other_token).await;
        send_request(&mut connections[0], &fixture.token).await;
    }
}

#[tokio::test]
async fn assign_no_connection_to_the_tenant_of_a_revoked_token() {
    // The node admits 512 connections.
    let fixture =
        Fixture::start_with_config(|config| config.query.memory_budget_bytes = Some(32 << 20))
            .await;
    let (client, (token, token_id)) =
        (&fixture.clients[0], fixture.create_token(json!({"access": "read"})).await);
    client.revoke_token("acme", &token_id).await.unwrap();
    let revoked_client = fixture.cluster.create_client(0, &token);
    assert_eq!(HttpStream::new(MAIN_PATH).post_pipeline(&revoked_client, &[]).await.status, 401);
    let mut socket = Socket::open(client, &fixture.token).await;
    let address = client.get_url().trim_start_matches("http://");
    let mut connections = Vec::new();
    for _ in 0..600 {
        let mut connection = TcpStream::connect(address).await.unwrap();
        let request = format!("HEAD /healthz HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n");
        connection.write_all(request.as_bytes()).await.unwrap();
        connection.read_u8().await.unwrap();
        connections.push(connection);
    }
    assert_eq!(socket.query_rows(1, "SELECT 1").await, json!([["1"]]));
}

#[tokio::test]
async fn charge_unfinished_websocket_messages_to_their_tenant() {
    const FRAME_BYTES: u64 = 15 << 20;
    let fixture = Fixture::start().await;
    let [other_client, _] = create_other_tenant(&fixture, json!({})).await;
    // A masked text frame without its last byte. Five exceed the tenant's 64 MiB.
    let mut frame = [&[0x81, 0xff][..], &FRAME_BYTES.to_be_bytes(), &[0; 4]].concat();
    frame.resize(frame.len() + FRAME_BYTES as usize - 1, b' ');
    let mut sockets = JoinSet::new();
    for _ in 0..5 {
        let (mut socket, frame) =
            (Socket::open(&fixture.clients[0], &fixture.token).await, frame.clone());
        sockets.spawn(async move {
            let (mut reader, mut writer) = tokio::io::split(socket.web_socket.get_mut());
            let mut close_frame = [0; 4];
            tokio::select! {
                biased;
                result = reader.read_exact(&mut close_frame) => result.unwrap(),
                length = async { _ = writer.write_all(&frame).await; std::future::pending().await } => length,
            };
            u16::from_be_bytes([close_frame[2], close_frame[3]])
        });
    }
    let close_code = timeout(TEST_TIMEOUT, sockets.join_next()).await.unwrap().unwrap().unwrap();
    assert_eq!(close_code, 1013);
    let query = create_series_query(20_000);
    HttpStream::new(OTHER_PATH).query_rows(&other_client, &query).await;
}

#[tokio::test]
async fn stop_queries_when_their_token_is_revoked_or_expires() {
    let fixture = Fixture::start().await;
    let (revoked_token, token_id) = fixture.create_token(json!({"access": "read"})).await;
    let (expiring_token, _) =
        fixture.create_token(json!({"access": "read", "ttl_seconds": 8})).await;
    let run_queries = async |token: &str, reason: &str| {
        let clients = [0, 1].map(|index| fixture.cluster.create_client(index, token));
        let mut socket = Socket::open(&clients[0], token).await;
        let mut transaction = HttpStream::new(MAIN_PATH);
        transaction.query_rows(&clients[0], "BEGIN").await;
        socket.send_request(1, 1, create_execute(ENDLESS_QUERY)).await;
        let (stream, requests) = (HttpStream::new(MAIN_PATH), [create_execute(ENDLESS_QUERY)]);
        let cursor_path = format!("{MAIN_PATH}v3/cursor");
        let cursor_body = json!({"batch": create_batch(&[ENDLESS_QUERY])});
        let revoke_token = async {
            fixture.wait_for_cpu_use(0, true).await;
            if token == revoked_token {
                let path = format!("/v1/tenants/acme/tokens/{token_id}");
                let response = fixture.clients[1].send_raw(Method::DELETE, &path, &[], "").await;
                response.unwrap().check_status().unwrap();
            }
        };
        let (direct, forwarded, cursor, (code, close_reason), ()) = tokio::join!(
            stream.post_pipeline(&clients[0], &requests),
            transaction.post_pipeline(&clients[1], &requests),
            post_body(&clients[0], &cursor_path, cursor_body),
            socket.receive_close(),
            revoke_token,
        );
        assert!(code == 1008 && close_reason.contains(reason), "{code} {close_reason}");
        for response in [direct, forwarded, cursor] {
            let error: Value = response.parse_json().unwrap();
            assert!(
                matches!(error["code"].as_str(), Some("outcome_unknown" | "unauthenticated")),
                "{error}"
            );
        }
    };
    let both_tokens =
        join_all([run_queries(&revoked_token, "revoked"), run_queries(&expiring_token, "expired")]);
    timeout(TEST_TIMEOUT, both_tokens).await.unwrap();
    fixture.wait_for_cpu_use(0, false).await;
}

#[tokio::test]
async fn let_writers_pass_an_idle_transaction() {
    // A change of the log's leader would drop the locks before their idle timeout.
    let fixture = Fixture::start_with_config(pagefork_test_support::use_single_nodes).await;
    let [first, second] = &fixture.clients;
    let paths = [fixture.create_branch("contended").await, fixture.create_branch("quiet").await];
    let [mut contended, mut quiet] = paths.each_ref().map(|path| HttpStream::new(path));
    let mut socket = Socket::open(first, &fixture.token).await;
    for sql in ["BEGIN IMMEDIATE", "INSERT INTO items VALUES (1, 'idle')"] {
        quiet.query_rows(first, sql).await;
        contended.query_rows(first, sql).await;
        socket.query_rows(1, sql).await;
    }
    for path in [&paths[0], MAIN_PATH] {
        let mut writer = HttpStream::new(path);
        writer.query_rows(second, "PRAGMA busy_timeout = 60000").await;
        writer.query_rows(second, "INSERT INTO items VALUES (2, 'writer')").await;
    }
    let sql = "INSERT INTO items VALUES (3, 'late')";
    let socket_response = socket.call_stream(1, create_execute(sql)).await;
    for response in [contended.execute_sql(second, sql).await, socket_response] {
        assert_eq!(response["error"]["code"], "TRANSACTION_ABORTED", "{response}");
    }
    contended.query_rows(first, "ROLLBACK").await;
    assert_eq!(contended.query_rows(first, "SELECT id FROM items").await, json!([["2"]]));

    // The transaction that nobody passed takes its lock again, and commits.
    quiet.query_rows(second, sql).await;
    let mut writer = HttpStream::new(&paths[1]);
    writer.query_rows(second, "PRAGMA busy_timeout = 0").await;
    assert_eq!(writer.execute_sql(second, "BEGIN IMMEDIATE").await["error"]["code"], "SQLITE_BUSY");
    quiet.query_rows(second, "COMMIT").await;
    assert_eq!(
        writer.query_rows(first, "SELECT id FROM items ORDER BY id").await,
        json!([["1"], ["3"]])
    );
}

#[tokio::test]
async fn charge_a_websocket_frame_from_its_header() {
    let fixture = Fixture::start().await;
    let client = &fixture.clients[0];
    let announce_frame = async |mut socket: Socket| {
        // A masked text frame. Its header arrives in parts.
        for part in [&[0x81, 0xff][..], &(15_u64 << 20).to_be_bytes(), &[0; 4]] {
            socket.web_socket.get_mut().write_all(part).await.unwrap();
        }
        let mut close_frame = [0; 4];
        socket.web_socket.get_mut().read_exact(&mut close_frame).await.unwrap();
        u16::from_be_bytes([close_frame[2], close_frame[3]])
    };
    let socket = Socket::connect(client, MAIN_PATH, &["hrana3"]).await.unwrap();
    assert_eq!(announce_frame(socket).await, 1009);
    // Five exceed the tenant's 64 MiB.
    let mut sockets = JoinSet::new();
    for _ in 0..5 {
        sockets.spawn(announce_frame(Socket::open(client, &fixture.token).await));
    }
    assert_eq!(sockets.join_next().await.unwrap().unwrap(), 1013);
}

#[tokio::test]
async fn displace_the_oldest_of_many_long_headers() {
    // The node admits 512 connections, and 16 with a long header.
    let fixture =
        Fixture::start_with_config(|config| config.query.memory_budget_bytes = Some(32 << 20))
            .await;
    let address = fixture.clients[0].get_url().trim_start_matches("http://");
    let header = format!("GET {MAIN_PATH}v3 HTTP/1.1\r\nCookie: {}", "a".repeat(60_000));
    let mut connections = JoinSet::new();
    for _ in 0..17 {
        let mut connection = TcpStream::connect(address).await.unwrap();
        connection.write_all(header.as_bytes()).await.unwrap();
        connections.spawn(async move { connection.read(&mut [0]).await.unwrap_or(0) });
    }
    // Shorter than the node's timeout for a header.
    let read_bytes = timeout(Duration::from_secs(90), connections.join_next()).await;
    assert_eq!(read_bytes.unwrap().unwrap().unwrap(), 0);
    let mut connection = TcpStream::connect(address).await.unwrap();
    connection.write_all(format!("{header}\r\n\r\n").as_bytes()).await.unwrap();
    let mut status_line = [0; 12];
    connection.read_exact(&mut status_line).await.unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 200");
}

#[tokio::test]
async fn count_column_names_in_the_response_limit() {
    let fixture = Fixture::start().await;
    let (client, name) = (&fixture.clients[0], "\x01".repeat(4000));
    let sql = format!("SELECT {} FROM (SELECT 1 AS [{name}]) LIMIT 0", ["*"; 2000].join(","));
    for request in [create_execute(&sql), json!({"type": "describe", "sql": sql})] {
        let results = HttpStream::new(MAIN_PATH).run_pipeline(client, &[request]).await;
        assert_eq!(results[0]["error"]["code"], "too_large");
    }
    let body = json!({"batch": create_batch(&[&sql])});
    let response = post_body(client, &format!("{MAIN_PATH}v3/cursor"), body).await;
    assert!(String::from_utf8_lossy(&response.body).contains("too_large"));
}

#[tokio::test]
async fn stop_a_statement_whose_client_disconnects_after_pipelined_input() {
    let fixture = Fixture::start().await;
    let body =
        json!({"requests": [create_execute("BEGIN IMMEDIATE"), create_execute(ENDLESS_QUERY)]})
            .to_string();
    let request = format!(
        "POST {MAIN_PATH}v3/pipeline HTTP/1.1\r\nAuthorization: Bearer {}\r\n\
         Content-Length: {}\r\n\r\n{body}\r\n",
        fixture.token,
        body.len()
    );
    let address = fixture.cluster.get_description().query_urls[0].replace("http://", "");
    let mut socket = TcpStream::connect(address).await.unwrap();
    socket.write_all(request.as_bytes()).await.unwrap();
    let is_locked = async || {
        let requests = ["PRAGMA busy_timeout = 0", "DELETE FROM items"].map(create_execute);
        let results = HttpStream::new(MAIN_PATH).run_pipeline(&fixture.clients[1], &requests).await;
        results[1]["error"]["code"] == "SQLITE_BUSY"
    };
    wait_until(&is_locked, TEST_TIMEOUT).await;
    drop(socket);
    wait_until(async || !is_locked().await, TEST_TIMEOUT).await;
}
