//! A terminated session gives up its lock, and runs no later statement.

use pagefork_test_support::{TEST_TIMEOUT, wait_until};
use serde_json::json;

use crate::hrana::{cursors::CursorReader, fixture::*, socket::Socket};

const INSERT_ITEM: &str = "INSERT INTO items DEFAULT VALUES";

async fn terminate_session(fixture: &Fixture, state: &str) {
    let client = &fixture.cluster.client;
    let terminate = async || {
        let sessions = client.list_sessions("acme").await.unwrap().sessions;
        match sessions.iter().find(|session| session.state == state) {
            Some(session) => client.terminate_session("acme", &session.id).await.unwrap(),
            None => false,
        }
    };
    wait_until(terminate, TEST_TIMEOUT).await;
}

async fn has_lock_holder(fixture: &Fixture) -> bool {
    let sessions = fixture.cluster.client.list_sessions("acme").await.unwrap().sessions;
    sessions.iter().any(|session| session.holds_write_lock)
}

#[tokio::test]
async fn release_the_lock_at_a_request_without_a_statement() {
    let fixture = Fixture::start().await;
    let (client, mut stream) = (&fixture.clients[0], HttpStream::new(MAIN_PATH));
    stream.query_rows(client, "BEGIN IMMEDIATE").await;
    terminate_session(&fixture, "idle_in_transaction").await;
    stream.run_pipeline(client, &[]).await;
    assert!(!has_lock_holder(&fixture).await);

    let mut socket = Socket::open(client, &fixture.token).await;
    socket.query_rows(1, "BEGIN IMMEDIATE").await;
    wait_until(
        async || fixture.cluster.client.list_sessions("acme").await.unwrap().sessions.len() == 1,
        TEST_TIMEOUT,
    )
    .await;
    terminate_session(&fixture, "idle_in_transaction").await;
    socket.call_stream(1, json!({"type": "get_autocommit"})).await;
    assert!(!has_lock_holder(&fixture).await);
    socket.query_rows(1, "ROLLBACK").await;
    socket.call_stream(1, create_execute(INSERT_ITEM)).await;
    assert_eq!(fixture.query_rows("SELECT count(*) FROM items").await, json!([["0"]]));
}

#[tokio::test]
async fn refuse_a_write_with_the_baton_of_a_terminated_statement() {
    let fixture = Fixture::start().await;
    let (client, mut stream) = (&fixture.clients[0], HttpStream::new(MAIN_PATH));
    let sql = format!("SELECT count(*) FROM ({})", create_series_query(1 << 60));
    tokio::join!(stream.execute_sql(client, &sql), terminate_session(&fixture, "active"));
    stream.post_pipeline(client, &[create_execute(INSERT_ITEM)]).await;
    assert_eq!(fixture.query_rows("SELECT count(*) FROM items").await, json!([["0"]]));
}

/// `migrate()` of `@libsql/client` handles no error of its last step, so one would end its process.
#[tokio::test]
async fn skip_the_last_step_of_a_terminated_migration() {
    let fixture = Fixture::start().await;
    let (client, mut stream) = (&fixture.clients[0], HttpStream::new(MAIN_PATH));
    let sql = format!("CREATE TABLE t AS SELECT count(*) FROM ({})", create_series_query(1 << 60));
    let steps = ["BEGIN", &sql, "ROLLBACK", "PRAGMA foreign_keys=on"]
        .map(|sql| json!({"stmt": {"sql": sql}}));
    let requests = [json!({"type": "batch", "batch": {"steps": steps}})];
    let terminate_statement = async {
        wait_until(async || has_lock_holder(&fixture).await, TEST_TIMEOUT).await;
        terminate_session(&fixture, "active").await;
    };
    let (results, ()) = tokio::join!(stream.run_pipeline(client, &requests), terminate_statement);
    let result = &results[0]["response"]["result"];
    assert_eq!(result["step_errors"][1]["code"], "SQLITE_INTERRUPT", "{result}");
    assert!(result["step_errors"][3].is_null() && result["step_results"][3].is_null(), "{result}");
}

#[tokio::test]
#[should_panic(expected = "the terminated session wrote")]
async fn expect_failure_baton_of_a_cursor_continues_its_terminated_session() {
    let fixture = Fixture::start().await;
    let (client, mut stream) = (&fixture.clients[0], HttpStream::new(MAIN_PATH));
    let sql = create_series_query(1 << 60);
    let reader = CursorReader::open(&fixture, client, &mut stream, &[&sql]).await;
    terminate_session(&fixture, "active").await;
    drop(reader);
    stream.post_pipeline(client, &[create_execute(INSERT_ITEM)]).await;
    let rows = fixture.query_rows("SELECT count(*) FROM items").await;
    assert_eq!(rows, json!([["0"]]), "the terminated session wrote");
}

/// It handles no error of its first step either, and opens its stream in an earlier message.
#[tokio::test]
async fn skip_the_first_step_of_a_terminated_migration() {
    let fixture = Fixture::start().await;
    let mut socket = Socket::open(&fixture.clients[0], &fixture.token).await;
    socket.query_rows(1, "SELECT 1").await;
    terminate_session(&fixture, "idle").await;
    let batch = create_batch(&["PRAGMA foreign_keys=off", "BEGIN", INSERT_ITEM, "COMMIT"]);
    let response = socket.call_stream(1, json!({"type": "batch", "batch": batch})).await;
    let result = &response["response"]["result"];
    assert!(
        result["step_errors"][0].is_null() && result["step_results"][0].is_null(),
        "{response}"
    );
    assert_eq!(result["step_errors"][1]["code"], "SQLITE_INTERRUPT", "{response}");
    assert_eq!(fixture.query_rows("SELECT count(*) FROM items").await, json!([["0"]]));
}
