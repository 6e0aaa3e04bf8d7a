//! Conformance of Hrana over WebSocket.

use serde_json::{Value, json};
use tokio_tungstenite::tungstenite;

use crate::hrana::{fixture::*, socket::Socket};

#[tokio::test]
async fn negotiate_subprotocol() {
    let fixture = Fixture::start().await;
    let client = &fixture.clients[0];
    fixture.create_branch("v2").await;
    let cases: [(&[&str], _); 4] = [
        (&["hrana3-protobuf", "hrana3", "hrana2"], Some("hrana3")),
        (&["hrana2", "hrana1"], Some("hrana2")),
        (&["hrana1"], Some("hrana1")),
        (&[], None),
    ];
    for (subprotocols, expected_subprotocol) in cases {
        let mut socket = Socket::connect(client, "/db/acme/v2", subprotocols).await.unwrap();
        assert_eq!(socket.subprotocol.as_deref(), expected_subprotocol);
        socket.authenticate_with(&fixture.token).await;
        socket.call_stream(1, json!({"type": "open_stream"})).await;
        assert_eq!(socket.query_rows(1, "SELECT count(*) FROM items").await, json!([["0"]]));
    }
    let result = Socket::connect(client, MAIN_PATH, &["hrana3-protobuf"]).await;
    assert!(matches!(result, Err(tungstenite::Error::Http(response)) if response.status() == 400));
}

#[tokio::test]
async fn run_pipelined_requests_of_each_stream_in_order() {
    // More than the server accepts at once.
    const INSERT_COUNT: i32 = 600;
    let fixture = Fixture::start().await;
    let mut socket = Socket::open(&fixture.clients[1], &fixture.token).await;
    let sql = "INSERT INTO items (name) VALUES (?)";
    socket.call_stream(1, json!({"type": "store_sql", "sql_id": 1, "sql": sql})).await;
    socket.query_rows(1, "BEGIN").await;
    for number in 1..=INSERT_COUNT {
        let arguments = json!([{"type": "integer", "value": number.to_string()}]);
        let request = json!({"type": "execute", "stmt": {"sql_id": 1, "args": arguments}});
        socket.send_request(number, 1, request).await;
    }
    // Does not affect the requests that are still queued.
    socket.send_request(0, 1, json!({"type": "close_sql", "sql_id": 1})).await;
    for _ in 0..=INSERT_COUNT {
        let response = socket.receive_json().await;
        assert_eq!(response["type"], "response_ok", "{response}");
    }
    let query = "SELECT count(*) FROM items WHERE id = name";
    socket.call_stream(2, json!({"type": "open_stream"})).await;
    assert_eq!(socket.query_rows(2, query).await, json!([["0"]]));
    let response = socket.call_stream(1, json!({"type": "get_autocommit"})).await;
    assert_eq!(response["response"]["is_autocommit"], false);
    socket
        .call_stream(1, json!({"type": "sequence", "sql": "COMMIT; BEGIN; DELETE FROM items"}))
        .await;
    let response = socket.call_stream(1, json!({"type": "close_stream"})).await;
    assert_eq!(response["response"], json!({"type": "close_stream"}));
    let response = socket.call_stream(1, create_execute("COMMIT")).await;
    assert_eq!(response["error"]["code"], "STREAM_CLOSED");
    assert_eq!(socket.query_rows(2, query).await, json!([[INSERT_COUNT.to_string()]]));
}

#[tokio::test]
async fn fetch_entries_from_a_cursor() {
    const ROW_COUNT: usize = 500;
    let fixture = Fixture::start().await;
    let mut socket = Socket::open(&fixture.clients[0], &fixture.token).await;
    let create_open_request = |row_count| {
        let batch = create_batch(&[&create_series_query(row_count)]);
        json!({"type": "open_cursor", "cursor_id": 9, "batch": batch})
    };
    let fetch_request = json!({"type": "fetch_cursor", "cursor_id": 9, "max_count": 40});
    let close_request = json!({"type": "close_cursor", "cursor_id": 9});

    socket.query_rows(1, "BEGIN").await;
    socket.call_stream(1, create_open_request(ROW_COUNT as u64)).await;
    assert_eq!(
        socket.call_stream(1, create_execute("SELECT 1")).await["error"]["code"],
        "CURSOR_OPEN"
    );
    let mut entries: Vec<Value> = Vec::new();
    loop {
        let response = &socket.call_stream(1, fetch_request.clone()).await["response"];
        let new_entries = response["entries"].as_array().unwrap();
        assert!(new_entries.len() <= 40);
        entries.extend_from_slice(new_entries);
        if response["done"] == true {
            break;
        }
    }
    assert_eq!(
        (entries.len(), &entries[ROW_COUNT + 1]["type"]),
        (ROW_COUNT + 2, &json!("step_end"))
    );
    for (number, entry) in entries.iter().enumerate().skip(1).take(ROW_COUNT) {
        assert_eq!(entry["row"][0]["value"], number.to_string());
    }
    assert_eq!(
        socket.call_stream(1, fetch_request.clone()).await["response"]["entries"],
        json!([])
    );
    socket.call_stream(1, close_request.clone()).await;

    socket.call_stream(1, create_open_request(u32::MAX.into())).await;
    assert_eq!(socket.call_stream(1, fetch_request.clone()).await["response"]["done"], false);
    socket.call_stream(1, close_request).await;
    assert_eq!(socket.call_stream(1, fetch_request).await["type"], "response_error");
    socket.query_rows(1, "COMMIT").await;
}

#[tokio::test]
async fn close_socket_when_its_token_is_invalid_or_expires() {
    let fixture = Fixture::start().await;
    let client = &fixture.clients[0];
    let mut socket = Socket::connect(client, MAIN_PATH, &["hrana2"]).await.unwrap();
    assert_eq!(socket.authenticate_with("malformed").await["error"]["code"], "unauthenticated");
    assert_eq!(socket.receive_close().await.0, 1008);

    let (token, _) = fixture.create_token(json!({"access": "write", "ttl_seconds": 8})).await;
    let (read_token, _) = fixture.create_token(json!({"access": "read"})).await;
    let mut expiring_socket = Socket::open(client, &token).await;
    let mut renewed_socket = Socket::open(client, &token).await;
    assert_eq!(renewed_socket.authenticate_with(&read_token).await["type"], "hello_ok");
    assert_eq!(expiring_socket.receive_close().await, (1008, "the token has expired".into()));
    assert_eq!(renewed_socket.query_rows(1, "SELECT count(*) FROM items").await, json!([["0"]]));
    let response = renewed_socket.call_stream(1, create_execute("DELETE FROM items")).await;
    assert_eq!(response["type"], "response_error", "{response}");
}

#[tokio::test]
async fn stop_query_and_release_lock_when_socket_closes() {
    let fixture = Fixture::start().await;
    let mut socket = Socket::open(&fixture.clients[1], &fixture.token).await;
    socket.query_rows(1, "BEGIN").await;
    socket.query_rows(1, "INSERT INTO items VALUES (1, 'lost')").await;
    socket.send_request(1, 1, create_execute(ENDLESS_QUERY)).await;
    fixture.wait_for_cpu_use(1, true).await;
    socket.call_stream(2, json!({"type": "open_stream"})).await;
    assert_eq!(socket.query_rows(2, "SELECT 2").await, json!([["2"]]));
    drop(socket);
    fixture.wait_for_cpu_use(1, false).await;
    fixture.query_rows("INSERT INTO items VALUES (1, 'kept')").await;
}
