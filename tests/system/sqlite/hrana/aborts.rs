//! A stream reports `TRANSACTION_ABORTED` exactly if its transaction was rolled back.

use pagefork_sdk::Method;
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, wait_until};
use serde_json::{Value, json};

use crate::hrana::{cursors::CursorReader, fixture::*};

const INSERT_ITEM: &str = "INSERT INTO items DEFAULT VALUES";

fn create_sequence(sql: &str) -> Value {
    json!({"type": "sequence", "sql": sql})
}

#[tokio::test]
async fn abort_only_the_transaction_that_a_script_leaves_unfinished() {
    let fixture = Fixture::start().await;
    let overflow = "INSERT INTO items VALUES (50, zeroblob(100000))";
    for (setup, script, expected_code) in [
        ("SELECT 1", format!("BEGIN; {overflow}"), json!("TRANSACTION_ABORTED")),
        ("BEGIN", format!("COMMIT; {overflow}"), Value::Null),
    ] {
        let requests = ["PRAGMA max_page_count = 10", setup, &script, INSERT_ITEM];
        let mut stream = HttpStream::new(MAIN_PATH);
        let results =
            stream.run_pipeline(&fixture.clients[0], &requests.map(create_sequence)).await;
        assert_eq!(results[2]["error"]["code"], "SQLITE_FULL", "{results:?}");
        assert_eq!(results[3]["error"]["code"], expected_code, "{results:?}");
    }
}

#[tokio::test]
async fn abort_a_transaction_that_a_description_rolled_back() {
    let fixture = Fixture::start().await;
    let [first, second] = &fixture.clients;
    let mut stream = HttpStream::new(MAIN_PATH);
    // The second node would otherwise prefetch the pages of `search` with those of `items`.
    stream.query_rows(first, "CREATE TABLE padding AS SELECT zeroblob(2000000)").await;
    stream.query_rows(first, "CREATE VIRTUAL TABLE search USING fts5(body)").await;
    stream.run_pipeline(second, &["BEGIN", INSERT_ITEM].map(create_execute)).await;
    for node_id in fixture.cluster.list_node_ids(NodeRole::Storage) {
        fixture.cluster.kill_node(node_id).await;
    }
    let describe = json!({"type": "describe", "sql": "INSERT INTO search VALUES ('a')"});
    let results = stream.run_pipeline(second, &[describe, create_execute(INSERT_ITEM)]).await;
    assert_eq!(results[0]["type"], "error", "{results:?}");
    assert_eq!(results[1]["error"]["code"], "TRANSACTION_ABORTED", "{results:?}");
}

#[tokio::test]
async fn report_an_unknown_outcome_for_a_commit_whose_node_is_lost() {
    let fixture = Fixture::start().await;
    let [first, second] = &fixture.clients;
    let mut stream = HttpStream::new(MAIN_PATH);
    let store_sql = |sql_id| json!({"type": "store_sql", "sql_id": sql_id, "sql": "END"});
    let execute_stored = |sql_id| json!({"type": "execute", "stmt": {"sql_id": sql_id}});
    stream.run_pipeline(first, &[store_sql(1), create_execute("SAVEPOINT s")]).await;
    let requests = [INSERT_ITEM, "COMMIT"].map(create_execute);
    assert!(stream.post_pipeline(first, &requests).await.get_lsn().is_some());
    fixture.cluster.kill_node(fixture.get_query_node_id(0)).await;

    for requests in [
        requests.to_vec(),
        vec![create_sequence("SELECT 1; /* last */ release s")],
        vec![json!({"type": "batch", "batch": create_batch(&[INSERT_ITEM, "COMMIT"])})],
        vec![execute_stored(1)],
        vec![store_sql(2), execute_stored(2)],
    ] {
        let text = json!(stream.clone().run_pipeline(second, &requests).await).to_string();
        assert!(text.contains("outcome_unknown") && !text.contains("ABORTED"), "{text}");
    }
}

#[tokio::test]
#[should_panic(expected = "the rollback of a committed transaction succeeded")]
async fn expect_failure_rollback_succeeds_after_a_lost_commit() {
    let fixture = Fixture::start().await;
    let [first, second] = &fixture.clients;
    let mut stream = HttpStream::new(MAIN_PATH);
    stream.run_pipeline(first, &["BEGIN", INSERT_ITEM].map(create_execute)).await;
    stream.clone().query_rows(first, "COMMIT").await;
    fixture.cluster.kill_node(fixture.get_query_node_id(0)).await;
    let rows = HttpStream::new(MAIN_PATH).query_rows(second, "SELECT count(*) FROM items").await;
    assert_eq!(rows, json!([["1"]]));
    let result = stream.execute_sql(second, "ROLLBACK").await;
    assert_eq!(result["type"], "error", "the rollback of a committed transaction succeeded");
}

#[tokio::test]
async fn keep_the_pragmas_that_a_script_set_before_its_transaction() {
    let fixture = Fixture::start().await;
    let [first, second] = &fixture.clients;
    let mut stream = HttpStream::new(MAIN_PATH);
    stream.run_pipeline(first, &[create_sequence("PRAGMA foreign_keys = OFF; BEGIN")]).await;
    fixture.cluster.kill_node(fixture.get_query_node_id(0)).await;
    stream.query_rows(second, "ROLLBACK").await;
    assert_eq!(stream.query_rows(second, "PRAGMA foreign_keys").await, json!([["0"]]));
}

#[tokio::test]
async fn keep_an_outcome_unknown_across_a_description() {
    let fixture = Fixture::start().await;
    let [first, second] = &fixture.clients;
    let mut stream = HttpStream::new(MAIN_PATH);
    stream.run_pipeline(first, &["BEGIN", INSERT_ITEM].map(create_execute)).await;
    stream.clone().query_rows(first, "COMMIT").await;
    fixture.cluster.kill_node(fixture.get_query_node_id(0)).await;
    stream.run_pipeline(second, &[json!({"type": "describe", "sql": "COMMIT"})]).await;
    assert_eq!(stream.execute_sql(second, "SELECT 1").await["type"], "error");
    assert_eq!(stream.execute_sql(second, "COMMIT").await["error"]["code"], "outcome_unknown");
    stream.query_rows(second, INSERT_ITEM).await;
}

#[tokio::test]
async fn report_no_abort_for_a_transaction_that_its_cursor_committed() {
    let fixture = Fixture::start().await;
    let [first, second] = &fixture.clients;
    let mut stream = HttpStream::new(MAIN_PATH);
    let statements = ["BEGIN", INSERT_ITEM, &create_series_query(200), "COMMIT"];
    let mut reader = CursorReader::open(&fixture, first, &mut stream, &statements).await;
    while reader.read_entry().await.is_some() {}
    fixture.cluster.restart_node(fixture.get_query_node_id(0)).await.unwrap();
    fixture.cluster.wait_until_serving().await.unwrap();
    assert_error(&stream.post_pipeline(second, &[]).await, 400, "STREAM_EXPIRED", "stream");
}

#[tokio::test]
async fn abort_a_transaction_whose_client_disconnected() {
    let fixture = Fixture::start().await;
    let client = &fixture.clients[0];
    let mut stream = HttpStream::new(MAIN_PATH);
    stream.run_pipeline(client, &["BEGIN", INSERT_ITEM].map(create_execute)).await;
    let requests = [create_execute(ENDLESS_QUERY)];
    tokio::select! {
        _ = stream.post_pipeline(client, &requests) => panic!("the query has ended"),
        () = fixture.wait_for_cpu_use(0, true) => {}
    }
    wait_until(async || stream.post_pipeline(client, &[]).await.status == 200, TEST_TIMEOUT).await;
    assert_eq!(stream.execute_sql(client, "COMMIT").await["error"]["code"], "TRANSACTION_ABORTED");
    assert_eq!(stream.query_rows(client, "SELECT count(*) FROM items").await, json!([["0"]]));
}

#[tokio::test]
async fn stop_a_forwarded_request_when_its_client_disconnects() {
    let fixture = Fixture::start().await;
    let [first, second] = &fixture.clients;
    let mut stream = HttpStream::new(MAIN_PATH);
    stream.query_rows(first, "BEGIN IMMEDIATE").await;
    let statements = [&create_series_query(u32::MAX.into()), INSERT_ITEM];
    let reader = CursorReader::open(&fixture, second, &mut stream, &statements).await;
    // The reply now waits for its client, so the missing polls would end it only after 90 s.
    fixture.wait_for_cpu_use(0, false).await;
    drop(reader);
    let requests = ["PRAGMA busy_timeout = 60000", "BEGIN IMMEDIATE", "ROLLBACK"];
    HttpStream::new(MAIN_PATH).run_pipeline(second, &requests.map(create_execute)).await;
    assert_eq!(stream.execute_sql(second, "COMMIT").await["type"], "error");
    assert_eq!(fixture.query_rows("SELECT count(*) FROM items").await, json!([["0"]]));
}

#[tokio::test]
async fn restore_the_pragmas_that_preceded_an_aborted_transaction() {
    let fixture = Fixture::start().await;
    for setup in ["CREATE TABLE kept AS SELECT 7", "CREATE TEMP TABLE kept AS SELECT 8"] {
        let statements = [
            setup,
            "PRAGMA max_page_count = 10",
            "PRAGMA foreign_keys = OFF",
            "BEGIN",
            "PRAGMA ignore_check_constraints = ON",
            "PRAGMA case_sensitive_like = ON",
            "PRAGMA max_page_count = 12",
            "INSERT INTO items VALUES (50, zeroblob(100000))",
            "ROLLBACK",
            "SELECT *, 'a' LIKE 'A' FROM pragma_foreign_keys, pragma_ignore_check_constraints, pragma_max_page_count, kept",
        ];
        let mut stream = HttpStream::new(MAIN_PATH);
        let results =
            stream.run_pipeline(&fixture.clients[0], &statements.map(create_execute)).await;
        assert_eq!(
            extract_rows(&results[9]),
            json!([["0", "0", "10", setup[setup.len() - 1..], "1"]])
        );
    }
}

#[tokio::test]
async fn abort_a_go_client_transaction_that_a_constraint_rolls_back() {
    let fixture = Fixture::start().await;
    let path = format!("{MAIN_PATH}v2/pipeline");
    let headers = [("x-libsql-client-version", "libsql-remote-go-unknown")];
    let mut baton = json!(null);
    for (sql, expected_type) in [
        ("BEGIN", "ok"),
        ("INSERT OR ROLLBACK INTO items (id) VALUES (1), (1)", "error"),
        ("INSERT INTO items (id) VALUES (2)", "error"),
        ("ROLLBACK", "ok"),
        ("INSERT INTO items (id) VALUES (3)", "ok"),
    ] {
        let body = json!({"baton": baton, "requests": [create_execute(sql)]}).to_string();
        let response = fixture.clients[0].send_raw(Method::POST, &path, &headers, body).await;
        let mut body: Value = response.unwrap().parse_json().unwrap();
        assert_eq!(body["results"][0]["type"], expected_type, "{sql}: {body}");
        baton = body["baton"].take();
    }
    assert_eq!(fixture.query_rows("SELECT id FROM items").await, json!([["3"]]));
}

/// These clients repeat the baton of a `COMMIT` whose response was lost, which their program cannot see.
#[tokio::test]
async fn report_an_unknown_outcome_to_a_libsql_read_after_a_lost_commit() {
    let fixture = Fixture::start().await;
    let [first, second] = &fixture.clients;
    let mut stream = HttpStream::new(MAIN_PATH);
    stream.run_pipeline(first, &["BEGIN", INSERT_ITEM].map(create_execute)).await;
    stream.clone().query_rows(first, "COMMIT").await;
    fixture.cluster.kill_node(fixture.get_query_node_id(0)).await;
    let path = format!("{MAIN_PATH}v3/pipeline");
    let body = json!({"baton": stream.baton, "requests": [create_execute("SELECT * FROM items")]});
    for version in ["libsql-remote-python-0.1.11", "libsql-remote-0.10.1"] {
        let headers = [("x-libsql-client-version", version)];
        let response = second.send_raw(Method::POST, &path, &headers, body.to_string()).await;
        let response: Value = response.unwrap().parse_json().unwrap();
        assert_eq!(response["results"][0]["error"]["code"], "outcome_unknown", "{response}");
    }
}
