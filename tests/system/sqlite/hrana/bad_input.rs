//! Malformed and oversized input gets a clear error, and the node keeps serving.

use futures_util::SinkExt;
use pagefork_sdk::Method;
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;
use tokio_tungstenite::tungstenite::Message;

use crate::hrana::{fixture::*, socket::Socket};

const PIPELINE_PATH: &str = "/db/acme/main/v3/pipeline";
const MAX_REQUEST_BYTES: usize = 16 << 20;

async fn check_node_is_serving(fixture: &Fixture) {
    assert_eq!(fixture.query_rows("SELECT count(*) FROM items").await, json!([["0"]]));
}

#[tokio::test]
async fn refuse_malformed_json_without_running_any_of_it() {
    let fixture = Fixture::start().await;
    let client = &fixture.clients[0];
    let insert = create_execute("INSERT INTO items DEFAULT VALUES");
    let create_body = |request: &str| format!(r#"{{"requests":[{insert},{request}]}}"#);
    let create_argument_body = |value: &str| {
        create_body(&format!(
            r#"{{"type":"execute","stmt":{{"sql":"SELECT ?","args":[{value}]}}}}"#
        ))
    };
    let nested_condition = r#"{"type":"not","cond":"#.repeat(100_000);
    let nested_batch =
        format!(r#"{{"type":"batch","batch":{{"steps":[{{"condition":{nested_condition}"#);
    let cases = [
        (String::new(), "EOF"),
        ("{}".into(), "requests"),
        (r#"{"requests":[]} trailing"#.into(), "trailing"),
        (r#"{"baton":5,"requests":[]}"#.into(), "string"),
        (format!(r#"{{"ignored":{}"#, "[".repeat(1_000_000)), "EOF"),
        (create_body(&nested_batch), "recursion limit"),
        (create_body(r#"{"type":"drop"}"#), "drop"),
        (create_body(r#"{"type":"execute"}"#), "stmt"),
        (create_body(r#"{"type":"execute","stmt":{"sql":"","sql_id":1}}"#), "exactly one"),
        (create_argument_body(r#"{"type":"integer","value":"9223372036854775808"}"#), "64-bit"),
        (create_argument_body(r#"{"type":"float","value":"NaN"}"#), "number"),
        (create_argument_body(r#"{"type":"text","value":"\ud800"}"#), "surrogate"),
        (create_argument_body(r#"{"type":"blob","base64":"*"}"#), "Base64"),
    ];
    for (body, message_part) in cases {
        let response = post_body(client, PIPELINE_PATH, body).await;
        assert_error(&response, 400, "invalid_argument", message_part);
    }
    let response = client.send_raw(Method::POST, PIPELINE_PATH, &[], &b"\xff\xfe"[..]).await;
    assert_error(&response.unwrap(), 400, "invalid_argument", "UTF-8");
    check_node_is_serving(&fixture).await;
}

#[tokio::test]
async fn refuse_bad_paths_and_methods() {
    let fixture = Fixture::start().await;
    let client = &fixture.clients[0];
    let long_path = format!("/db/acme/{}/v2/pipeline", "x".repeat(300));
    let cases = [
        ("/db/acme/%FF/v2/pipeline", "UTF-8"),
        ("/db/acme/a%00b/v2/pipeline", "control"),
        ("/db/acme/x%2F..%2Fmain/v2/pipeline", ".."),
        ("/db/ac%20me/main/v2/pipeline", "tenant name"),
        ("/db/acme/main/at/soon/v2/pipeline", "LSN"),
        ("/db/acme/main/v3-protobuf/pipeline", "Protobuf"),
        ("/db/acme/main/v9/pipeline", "unknown endpoint"),
        (&long_path, "300 bytes"),
    ];
    for (path, message_part) in cases {
        let response = post_body(client, path, json!({"requests": []})).await;
        assert_error(&response, 400, "invalid_argument", message_part);
    }
    let response = client.send_raw(Method::GET, PIPELINE_PATH, &[], "").await.unwrap();
    assert_error(&response, 405, "invalid_argument", "POST");
    check_node_is_serving(&fixture).await;
}

#[tokio::test]
async fn report_bad_sql_and_continue_the_stream() {
    let fixture = Fixture::start().await;
    let nested_sql = format!("SELECT {}1{}", "(1 + ".repeat(100_000), ")".repeat(100_000));
    let cases = [
        ("SELEKT 1", "SQLITE_ERROR"),
        ("SELECT * FROM missing", "SQLITE_ERROR"),
        (&nested_sql, "SQLITE_ERROR"),
        ("SELECT zeroblob(2000000000)", "SQLITE_TOOBIG"),
        ("-- nothing", "SQL_NO_STATEMENT"),
        ("INSERT INTO items DEFAULT VALUES; SELECT 1", "SQL_MANY_STATEMENTS"),
        ("SELECT ?", "ARGS_INVALID"),
    ];
    let mut stream = HttpStream::new(MAIN_PATH);
    for (sql, expected_code) in cases {
        let result = stream.execute_sql(&fixture.clients[0], sql).await;
        assert_eq!(result["error"]["code"], expected_code, "{result}");
    }
    check_node_is_serving(&fixture).await;
}

#[tokio::test]
async fn refuse_requests_past_a_limit() {
    let fixture = Fixture::start().await;
    let client = &fixture.clients[0];
    let pad_body = |length: usize| format!(r#"{{"requests":[]}}{}"#, " ".repeat(length - 15));
    assert_eq!(post_body(client, PIPELINE_PATH, pad_body(MAX_REQUEST_BYTES)).await.status, 200);
    let response = post_body(client, PIPELINE_PATH, pad_body(MAX_REQUEST_BYTES + 1)).await;
    assert_error(&response, 413, "too_large", "16777216 bytes");
    assert_eq!(response.headers["connection"], "close");

    let mut stream = HttpStream::new(MAIN_PATH);
    let response = stream.post_pipeline(client, &vec![json!({"type": "close"}); 100_001]).await;
    assert_error(&response, 413, "too_large", "operations");
    let create_request = |sql_id| json!({"type": "store_sql", "sql_id": sql_id, "sql": "SELECT 1"});
    let requests: Vec<Value> = (0..=1024).chain([0]).map(create_request).collect();
    let results = stream.run_pipeline(client, &requests).await;
    let codes: Value =
        results[1023..].iter().map(|result| result["error"]["code"].clone()).collect();
    assert_eq!(codes, json!([null, "too_large", "SQL_ID_IN_USE"]));
    check_node_is_serving(&fixture).await;
}

#[tokio::test]
async fn limit_streams_per_socket_and_per_tenant() {
    const MAX_STREAMS_PER_SOCKET: i32 = 256;
    const MAX_STREAMS_PER_TENANT: usize = 8192;
    let fixture = Fixture::start().await;
    let client = &fixture.clients[1];
    let (mut sockets, mut stream_count) = (Vec::new(), 0);
    while stream_count < MAX_STREAMS_PER_TENANT {
        let mut socket = Socket::open(client, &fixture.token).await;
        stream_count += 1;
        for stream_id in 2..=MAX_STREAMS_PER_SOCKET + 1 {
            let response = socket.call_stream(stream_id, json!({"type": "open_stream"})).await;
            if stream_id > MAX_STREAMS_PER_SOCKET || stream_count == MAX_STREAMS_PER_TENANT {
                assert_eq!(response["error"]["code"], "quota_exceeded", "{response}");
            } else {
                assert_eq!(response["type"], "response_ok", "{response}");
                stream_count += 1;
            }
        }
        sockets.push(socket);
    }
    let response = HttpStream::new(MAIN_PATH).post_pipeline(client, &[]).await;
    assert_error(&response, 429, "quota_exceeded", "streams");
    assert!(response.headers.contains_key("retry-after"));

    let tenant = post_json(&fixture.cluster.client, "/v1/tenants", json!({"name": "other"})).await;
    let other_client = client.with_token(tenant["token"].as_str().unwrap()).unwrap();
    HttpStream::new("/db/other/main/").query_rows(&other_client, "SELECT 1").await;
    sockets[0].call_stream(1, json!({"type": "close_stream"})).await;
    HttpStream::new(MAIN_PATH).query_rows(client, "SELECT 1").await;
}

#[tokio::test]
async fn close_socket_after_a_bad_frame_or_message() {
    let fixture = Fixture::start().await;
    let client = &fixture.clients[0];
    let messages = [
        (Message::text("{"), 1007),
        (Message::text(r#"{"type":"goodbye"}"#), 1007),
        (Message::text(format!(r#"{{"request":{}"#, "[".repeat(1_000_000))), 1007),
        (Message::text(r#"{"type":"request"}"#), 1002),
        (Message::binary(vec![1, 2, 3]), 1003),
    ];
    for (message, expected_code) in messages {
        let mut socket = Socket::open(client, &fixture.token).await;
        socket.web_socket.send(message).await.unwrap();
        assert_eq!(socket.receive_close().await.0, expected_code);
    }
    let frames: [(&str, &[u8], u16); 4] = [
        ("unmasked", b"\x81\x02{}", 1002),
        ("reserved opcode", b"\x83\x80\0\0\0\0", 1002),
        ("invalid UTF-8", b"\x81\x81\0\0\0\0\xff", 1007),
        ("length of 1 TiB", b"\x81\xff\0\0\x01\0\0\0\0\0\0\0\0\0", 1009),
    ];
    for (description, frame, expected_code) in frames {
        let mut socket = Socket::open(client, &fixture.token).await;
        socket.web_socket.get_mut().write_all(frame).await.unwrap();
        assert_eq!(socket.receive_close().await.0, expected_code, "{description}");
    }

    let mut socket = Socket::connect(client, MAIN_PATH, &["hrana3"]).await.unwrap();
    socket.send_request(1, 1, json!({"type": "open_stream"})).await;
    assert!(socket.receive_close().await.1.contains("hello"));

    let mut socket = Socket::open(client, &fixture.token).await;
    for request_type in ["drop", "execute", "open_stream", "close"] {
        let response = socket.call_stream(1, json!({"type": request_type})).await;
        assert_eq!(response["error"]["code"], "invalid_argument", "{response}");
    }
    assert_eq!(socket.query_rows(1, "SELECT 1").await, json!([["1"]]));
}

#[tokio::test]
async fn limit_socket_input_only_until_the_first_hello() {
    let fixture = Fixture::start().await;
    let connect = async || Socket::connect(&fixture.clients[0], MAIN_PATH, &[]).await.unwrap();
    let mut socket = connect().await;
    // The first 64 KiB of a text frame of 8 MiB.
    let frame = [&b"\x81\xff\0\0\0\0\0\x80\0\0\0\0\0\0"[..], &[b' '; 64 << 10]].concat();
    socket.web_socket.get_mut().write_all(&frame).await.unwrap();
    let (code, reason) = socket.receive_close().await;
    assert!(code == 1009 && reason.contains("hello"), "{code}: {reason}");

    // Stock clients send requests without waiting for the answer to their hello.
    let mut socket = connect().await;
    socket.send_json(json!({"type": "hello", "jwt": fixture.token})).await;
    let sql = format!("SELECT '{}'", "a".repeat(1 << 20));
    socket.send_request(1, 1, json!({"type": "store_sql", "sql_id": 1, "sql": sql})).await;
    assert_eq!(socket.receive_json().await["type"], "hello_ok");
    assert_eq!(socket.receive_json().await["type"], "response_ok");
}
