//! The requests with which the Rust client continues its session after a `close`.

use pagefork_sdk::{ApiClient, Method, RawResponse};
use serde_json::{Value, json};

use crate::hrana::fixture::*;

const CLIENT_HEADER: (&str, &str) = ("x-libsql-client-version", "libsql-remote-0.10.1");
const INSERT_ITEM: &str = "INSERT INTO items DEFAULT VALUES";

async fn post_closing_pipeline(
    client: &ApiClient,
    path: &str,
    headers: &[(&str, &str)],
    statements: &[&str],
) -> RawResponse {
    let batch = json!({"type": "batch", "batch": create_batch(statements)});
    let body = json!({"requests": [batch, {"type": "get_autocommit"}, {"type": "close"}]});
    let path = format!("{}/v3/pipeline", path.trim_end_matches('/'));
    client.send_raw(Method::POST, &path, headers, body.to_string()).await.unwrap()
}

/// Returns the response's body, and sets `path` to that of its `base_url`.
async fn run_script(client: &ApiClient, path: &mut String, statements: &[&str]) -> Value {
    let response = post_closing_pipeline(client, path, &[CLIENT_HEADER], statements).await;
    let body: Value = response.check_status().unwrap().parse_json().unwrap();
    if let Some(base_url) = body["base_url"].as_str() {
        *path = base_url.strip_prefix(client.get_url()).unwrap().to_owned();
    }
    body
}

#[tokio::test]
async fn fail_the_close_after_a_commit_that_leaves_its_transaction_open() {
    let fixture = Fixture::start().await;
    let ([first, second], path) = (&fixture.clients, &mut MAIN_PATH.to_owned());
    fixture
        .query_rows("CREATE TABLE notes (id REFERENCES items DEFERRABLE INITIALLY DEFERRED)")
        .await;
    let body = run_script(first, path, &["BEGIN", "INSERT INTO notes VALUES (1)", "COMMIT"]).await;
    assert_eq!(body["results"][1]["response"]["is_autocommit"], false);
    assert_eq!(body["results"][2]["type"], "ok");
    let body = run_script(second, path, &["COMMIT"]).await;
    assert_eq!(body["results"][2]["error"]["code"], "SQLITE_CONSTRAINT");
    assert_eq!(format!("{path}/"), MAIN_PATH);
    let mut stream = HttpStream { baton: body["baton"].clone(), ..HttpStream::new(MAIN_PATH) };
    stream.run_pipeline(second, &[INSERT_ITEM, "COMMIT"].map(create_execute)).await;
    assert_eq!(fixture.query_rows("SELECT id FROM notes").await, json!([["1"]]));
}

#[tokio::test]
async fn refuse_a_pragma_that_a_transaction_object_would_not_have() {
    let fixture = Fixture::start().await;
    let (client, path) = (&fixture.clients[0], &mut MAIN_PATH.to_owned());
    run_script(client, path, &[INSERT_ITEM]).await;
    let body = run_script(client, path, &["PRAGMA foreign_keys = OFF"]).await;
    assert_eq!(body["results"][0]["response"]["result"]["step_errors"][0]["code"], "SQLITE_MISUSE");
    let body = run_script(client, path, &["PRAGMA foreign_keys"]).await;
    assert_eq!(
        body["results"][0]["response"]["result"]["step_results"][0]["rows"][0][0]["value"],
        "1"
    );
}

#[tokio::test]
async fn refuse_the_client_if_its_origin_is_unknown() {
    let fixture = Fixture::start().await;
    let headers = [CLIENT_HEADER, ("host", "db.test")];
    let response =
        post_closing_pipeline(&fixture.clients[0], MAIN_PATH, &headers, &[INSERT_ITEM]).await;
    assert_error(&response, 400, "invalid_argument", "--public-url");
    assert_eq!(fixture.query_rows("SELECT count(*) FROM items").await, json!([["0"]]));
}

#[tokio::test]
async fn abort_a_transaction_that_a_client_without_its_header_closes() {
    let fixture = Fixture::start().await;
    let client = &fixture.clients[0];
    let response =
        post_closing_pipeline(client, MAIN_PATH, &[], &["SAVEPOINT s", INSERT_ITEM]).await;
    let body: Value = response.check_status().unwrap().parse_json().unwrap();
    assert_eq!(body["results"][2]["error"]["code"], "TRANSACTION_ABORTED");
    let mut stream = HttpStream::new(MAIN_PATH);
    stream.baton = body["baton"].clone();
    let result = stream.execute_sql(client, INSERT_ITEM).await;
    assert_eq!(result["error"]["code"], "TRANSACTION_ABORTED");
    stream.query_rows(client, "ROLLBACK").await;

    let response = post_closing_pipeline(client, MAIN_PATH, &[], &[INSERT_ITEM]).await;
    let body: Value = response.check_status().unwrap().parse_json().unwrap();
    assert_eq!((&body["results"][2]["type"], &body["baton"]), (&json!("ok"), &Value::Null));
    assert_eq!(fixture.query_rows("SELECT count(*) FROM items").await, json!([["1"]]));
}

#[tokio::test]
async fn roll_back_with_the_baton_of_a_request_whose_response_was_lost() {
    let fixture = Fixture::start().await;
    let (client, mut stream) = (&fixture.clients[0], HttpStream::new(MAIN_PATH));
    stream.query_rows(client, "BEGIN").await;
    let path = format!("{MAIN_PATH}v3/pipeline");
    for (sql, status) in [(INSERT_ITEM, 200), ("COMMIT", 400), ("ROLLBACK", 200)] {
        let body = json!({"baton": stream.baton, "requests": [create_execute(sql)]}).to_string();
        let response = client.send_raw(Method::POST, &path, &[CLIENT_HEADER], body).await.unwrap();
        assert_eq!(response.status, status, "{sql}");
    }
    assert_eq!(fixture.query_rows(INSERT_ITEM).await, json!([]));
    assert_eq!(fixture.query_rows("SELECT count(*) FROM items").await, json!([["1"]]));
}
