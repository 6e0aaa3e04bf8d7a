//! Long replies to requests that reach another query node than that of their transaction.

use std::time::Duration;

use pagefork_test_support::{TEST_TIMEOUT, wait_until};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
    time,
};

use crate::hrana::fixture::*;

/// Begins a transaction on the first node, and sends its next request to the second. Reads only the headers.
async fn open_response(fixture: &Fixture, endpoint: &str, mut body: Value) -> BufReader<TcpStream> {
    let mut stream = HttpStream::new(MAIN_PATH);
    stream.query_rows(&fixture.clients[0], "BEGIN").await;
    body["baton"] = stream.baton;
    let body = body.to_string();
    let request = format!(
        "POST {MAIN_PATH}v3/{endpoint} HTTP/1.0\r\nAuthorization: Bearer {}\r\nContent-Length: {}\r\n\r\n{body}",
        fixture.token,
        body.len()
    );
    let address = fixture.clients[1].get_url().trim_start_matches("http://");
    let mut response = BufReader::new(TcpStream::connect(address).await.unwrap());
    response.write_all(request.as_bytes()).await.unwrap();
    let mut headers = String::new();
    while !headers.ends_with("\r\n\r\n") {
        assert!(response.read_line(&mut headers).await.unwrap() > 0, "{headers}");
    }
    assert!(headers.starts_with("HTTP/1.0 200"), "{headers}");
    assert_eq!(headers.contains("application/json"), endpoint == "pipeline", "{headers}");
    response
}

#[tokio::test]
async fn charge_unread_replies_to_their_tenant() {
    let fixture = Fixture::start().await;
    let body = json!({"requests": [create_execute(&create_series_query(25_000))]});
    let mut responses = Vec::new();
    // Three exceed the tenant's 64 MiB.
    for _ in 0..3 {
        responses.push(open_response(&fixture, "pipeline", body.clone()).await);
    }
    let mut results = Vec::new();
    for mut response in responses {
        let mut body = Vec::new();
        response.read_to_end(&mut body).await.unwrap();
        results.push(serde_json::from_slice::<Value>(&body).unwrap()["results"][0].take());
    }
    let create_row = |number: u32| json!([number.to_string(), format!("{number:1000}")]);
    assert!(extract_rows(&results[0]) == (1..=25_000).map(create_row).collect::<Value>());
    assert_eq!(results[2]["error"]["code"], "quota_exceeded");
}

#[tokio::test]
async fn deliver_a_cursor_before_stopping() {
    let fixture = Fixture::start().await;
    let query = "SELECT hex(zeroblob(6000000)) FROM (VALUES (1), (2))";
    let body = json!({"batch": create_batch(&["COMMIT", query])});
    let mut response = open_response(&fixture, "cursor", body).await;
    let read_body = async {
        wait_until(async || fixture.clients[0].check_health().await.is_err(), TEST_TIMEOUT).await;
        // An idle node would exit meanwhile.
        time::sleep(Duration::from_secs(2)).await;
        let mut body = String::new();
        response.read_to_string(&mut body).await.unwrap();
        body
    };
    let (result, body) =
        tokio::join!(fixture.cluster.stop_node(fixture.get_query_node_id(0)), read_body);
    result.unwrap();
    let parse_type = |line| serde_json::from_str::<Value>(line).unwrap()["type"].take();
    let types: Value = body.lines().skip(1).map(parse_type).collect();
    assert_eq!(types, json!(["step_begin", "step_end", "step_begin", "row", "row", "step_end"]));
}
