//! A failed pragma, savepoint or commit never lets later statements run as if it had succeeded.

use std::time::Duration;

use pagefork_test_support::NodeRole;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::hrana::{fixture::*, socket::Socket};

const INSERT_ITEM: &str = "INSERT INTO items DEFAULT VALUES";
const COUNT_ITEMS: &str = "SELECT count(*) FROM items";
/// An open transaction repeats its lookup after this time.
const VALIDATION_INTERVAL: Duration = Duration::from_secs(1);

/// A log leader keeps the locks in memory. With several log nodes, leadership can move to the preferred one
/// 10 s after the start, just when an idle transaction loses its lock.
async fn start_with_one_log_node() -> Fixture {
    Fixture::start_with_config(|config| config.log.node_count = Some(1)).await
}

/// Returns a transaction with one row before and one after the savepoint `s`, and a second transaction
/// that has taken the lock from it.
async fn create_displaced_transaction(fixture: &Fixture) -> [HttpStream; 2] {
    let mut streams = [HttpStream::new(MAIN_PATH), HttpStream::new(MAIN_PATH)];
    for sql in ["PRAGMA busy_timeout = 2000", "BEGIN", INSERT_ITEM, "SAVEPOINT s", INSERT_ITEM] {
        streams[0].query_rows(&fixture.clients[0], sql).await;
    }
    for sql in ["PRAGMA busy_timeout = 60000", "BEGIN IMMEDIATE"] {
        streams[1].query_rows(&fixture.clients[0], sql).await;
    }
    streams
}

#[tokio::test]
async fn roll_back_to_a_savepoint_without_the_lock() {
    let fixture = start_with_one_log_node().await;
    let client = &fixture.clients[0];
    let [mut stream, mut writer] = create_displaced_transaction(&fixture).await;
    stream.query_rows(client, "ROLLBACK TO s").await;
    writer.query_rows(client, "ROLLBACK").await;
    stream.query_rows(client, "COMMIT").await;
    assert_eq!(fixture.query_rows(COUNT_ITEMS).await, json!([["1"]]));
}

#[tokio::test]
async fn abort_a_transaction_whose_savepoint_fails() {
    let fixture = start_with_one_log_node().await;
    let [mut stream, _] = create_displaced_transaction(&fixture).await;
    let requests = ["SAVEPOINT s", INSERT_ITEM].map(create_execute);
    let results = stream.run_pipeline(&fixture.clients[0], &requests).await;
    assert_eq!(results[0]["error"]["code"], "SQLITE_BUSY");
    assert_eq!(results[1]["error"]["code"], "TRANSACTION_ABORTED");
}

#[tokio::test]
async fn end_an_abort_with_any_form_of_rollback() {
    let fixture = Fixture::start().await;
    let [first, second] = &fixture.clients;
    let mut stream = HttpStream::new(MAIN_PATH);
    stream.query_rows(first, "BEGIN").await;
    fixture.cluster.kill_node(fixture.get_query_node_id(0)).await;
    for sql in ["ROLLBACK /* comment */", "-- comment\nrollback transaction name;"] {
        let mut stream = stream.clone();
        stream.query_rows(second, sql).await;
        stream.query_rows(second, COUNT_ITEMS).await;
    }
}

#[tokio::test]
async fn set_flags_and_describe_control_statements_without_the_log() {
    let fixture = Fixture::start().await;
    let mut socket = Socket::open(&fixture.clients[0], &fixture.token).await;
    socket.call_stream(2, json!({"type": "open_stream"})).await;
    for sql in ["BEGIN", "SAVEPOINT s", INSERT_ITEM] {
        socket.query_rows(1, sql).await;
    }
    sleep(VALIDATION_INTERVAL).await;
    fixture.cluster.kill_nodes(&fixture.cluster.list_node_ids(NodeRole::Log)).await;
    for sql in ["ROLLBACK TO s", "ROLLBACK"] {
        let response = socket.call_stream(1, json!({"type": "describe", "sql": sql})).await;
        assert_eq!(response["type"], "response_ok", "{response}");
        socket.query_rows(1, sql).await;
    }
    for sql in ["PRAGMA foreign_keys=off", "PRAGMA main.query_only('1');"] {
        socket.query_rows(2, sql).await;
    }
}

#[tokio::test]
async fn abort_a_transaction_whose_savepoint_cannot_be_described() {
    let fixture = Fixture::start().await;
    let describe = json!({"type": "describe", "sql": "SAVEPOINT s"});
    let requests = [create_execute("BEGIN"), describe, create_execute("COMMIT")];
    let mut stream = HttpStream::new("/db/acme/missing/");
    let results = stream.run_pipeline(&fixture.clients[0], &requests).await;
    assert_eq!(results[2]["error"]["code"], "TRANSACTION_ABORTED", "{results:?}");
}

#[tokio::test]
async fn fail_the_statements_that_were_sent_behind_a_failed_pragma() {
    let fixture = Fixture::start().await;
    let mut socket =
        Socket::open_at(&fixture.clients[0], "/db/acme/missing/", &fixture.token).await;
    // The pragma needs a lookup, and a deferred BEGIN does not.
    let batch = create_batch(&["PRAGMA defer_foreign_keys = on", "BEGIN"]);
    // A socket with 256 unanswered requests is not read.
    for request_count in [1, 300] {
        socket.send_request(0, 1, json!({"type": "batch", "batch": batch})).await;
        for request_id in 1..=request_count {
            socket.send_request(request_id, 1, create_execute("BEGIN")).await;
        }
        let response = socket.receive_json().await;
        let errors = &response["response"]["result"]["step_errors"];
        assert_eq!(errors[1]["code"], "branch_not_found", "{response}");
        for _ in 0..request_count {
            let response = socket.receive_json().await;
            assert_eq!(response["error"]["code"], "branch_not_found", "{response}");
        }
        socket.query_rows(1, "BEGIN").await;
        socket.query_rows(1, "ROLLBACK").await;
    }
}

#[tokio::test]
async fn abort_a_transaction_with_a_part_of_a_cursor_batch() {
    let fixture = Fixture::start().await;
    let mut socket = Socket::open(&fixture.clients[0], &fixture.token).await;
    let query = create_series_query(u32::MAX.into());
    let batch = create_batch(&["BEGIN", INSERT_ITEM, &query, INSERT_ITEM]);
    socket.call_stream(1, json!({"type": "open_cursor", "cursor_id": 1, "batch": batch})).await;
    socket.call_stream(1, json!({"type": "fetch_cursor", "cursor_id": 1, "max_count": 1})).await;
    socket.call_stream(1, json!({"type": "close_cursor", "cursor_id": 1})).await;
    let response = socket.call_stream(1, create_execute("COMMIT")).await;
    assert_eq!(response["error"]["code"], "TRANSACTION_ABORTED", "{response}");
    assert_eq!(fixture.query_rows(COUNT_ITEMS).await, json!([["0"]]));
}

#[tokio::test]
async fn report_no_error_for_a_statement_that_committed() {
    let fixture = Fixture::start().await;
    for table in ["a", "b"] {
        fixture.query_rows(&format!("CREATE VIRTUAL TABLE {table} USING fts4(word)")).await;
        for _ in 0..2 {
            fixture.query_rows(&format!("INSERT INTO {table} VALUES ('word')")).await;
        }
    }
    let mut errors = Vec::new();
    for sql in [
        "PRAGMA main.user_version = 5",
        "PRAGMA \"application_id\" = 5",
        "SELECT (SELECT optimize(a) FROM a LIMIT 1), (SELECT optimize(b) FROM b LIMIT 1)",
    ] {
        let requests = [
            create_execute("PRAGMA foreign_keys = OFF"),
            create_execute(sql),
            json!({"type": "close"}),
        ];
        let results = HttpStream::new(MAIN_PATH).run_pipeline(&fixture.clients[0], &requests).await;
        errors.extend(results[1].get("error").cloned());
    }
    assert!(errors.is_empty(), "{errors:?}");
    let mut stream = HttpStream::new(MAIN_PATH);
    assert_eq!(
        stream.query_rows(&fixture.clients[1], "PRAGMA integrity_check").await,
        json!([["ok"]])
    );
}

#[tokio::test]
async fn refuse_a_final_commit_after_a_temporary_table_that_hides_a_table() {
    const CREATE_TABLE: &str = "CREATE TABLE temp.items (id)";
    let fixture = Fixture::start().await;
    for first_sql in ["SELECT 1", INSERT_ITEM] {
        let statements =
            ["BEGIN", first_sql, CREATE_TABLE, "COMMIT", "ROLLBACK", "PRAGMA foreign_keys=on"];
        let create_batch_request = |step_count: usize| {
            let mut batch = create_batch(&statements[..step_count]);
            batch["steps"][4]["condition"] =
                json!({"type": "not", "cond": {"type": "ok", "step": 3}});
            json!({"type": "batch", "batch": batch})
        };
        let step_error_path = "/0/response/result/step_errors/3/code";
        for (mut requests, error_path) in [
            (vec![create_batch_request(5)], step_error_path),
            (vec![create_batch_request(6)], step_error_path),
            (vec![json!({"type": "sequence", "sql": statements[..4].join(";")})], "/0/error/code"),
            (statements[..4].iter().copied().map(create_execute).collect(), "/3/error/code"),
        ] {
            requests.push(json!({"type": "close"}));
            let mut stream = HttpStream::new(MAIN_PATH);
            let results = json!(stream.run_pipeline(&fixture.clients[0], &requests).await);
            assert_eq!(results.pointer(error_path), Some(&json!("SQLITE_MISUSE")), "{results}");
        }
    }
    assert_eq!(fixture.query_rows(COUNT_ITEMS).await, json!([["0"]]));
}

#[tokio::test]
async fn stop_an_autocommit_write_when_its_cursor_is_closed() {
    let fixture = Fixture::start().await;
    let mut socket = Socket::open(&fixture.clients[0], &fixture.token).await;
    socket.call_stream(2, json!({"type": "open_stream"})).await;
    socket.query_rows(2, "BEGIN IMMEDIATE").await;
    let batch = create_batch(&[INSERT_ITEM]);
    socket.call_stream(1, json!({"type": "open_cursor", "cursor_id": 1, "batch": batch})).await;
    socket.call_stream(1, json!({"type": "close_cursor", "cursor_id": 1})).await;
    socket.query_rows(2, "ROLLBACK").await;
    assert_eq!(socket.query_rows(1, COUNT_ITEMS).await, json!([["0"]]));
}

#[tokio::test]
async fn keep_the_stream_of_an_interrupted_cursor() {
    let fixture = Fixture::start().await;
    let mut socket = Socket::open(&fixture.clients[0], &fixture.token).await;
    socket.query_rows(1, "BEGIN").await;
    let batch = create_batch(&[ENDLESS_QUERY, INSERT_ITEM]);
    socket.call_stream(1, json!({"type": "open_cursor", "cursor_id": 1, "batch": batch})).await;
    fixture.wait_for_cpu_use(0, true).await;
    socket.call_stream(1, json!({"type": "close_cursor", "cursor_id": 1})).await;
    let response = socket.call_stream(1, create_execute("COMMIT")).await;
    assert_eq!(response["error"]["code"], "TRANSACTION_ABORTED", "{response}");
    assert_eq!(socket.query_rows(1, COUNT_ITEMS).await, json!([["0"]]));
}

#[tokio::test]
async fn refuse_a_final_commit_whose_close_request_is_delayed() {
    let fixture = Fixture::start().await;
    let mut socket = Socket::open(&fixture.clients[0], &fixture.token).await;
    for sql in ["BEGIN", "CREATE TEMP TABLE items (id)"] {
        socket.query_rows(1, sql).await;
    }
    socket.send_request(1, 1, create_execute("COMMIT")).await;
    // The socket answers no ping until it reads.
    sleep(Duration::from_millis(100)).await;
    socket.send_request(2, 1, json!({"type": "close_stream"})).await;
    let response = socket.receive_json().await;
    assert_eq!(response["error"]["code"], "SQLITE_MISUSE", "{response}");
}

#[tokio::test]
async fn refuse_a_javascript_batch_that_hides_a_table() {
    let fixture = Fixture::start().await;
    let batch = ["BEGIN", INSERT_ITEM, "CREATE TEMP TABLE items (id)", "COMMIT", "ROLLBACK"];
    let migration =
        [&["PRAGMA foreign_keys=off"], &batch[..], &["PRAGMA foreign_keys=on"]].concat();
    for (statements, is_first_request, expected_code, expected_count) in [
        (&batch[..], true, json!("SQLITE_MISUSE"), "0"),
        (&migration, true, json!("SQLITE_MISUSE"), "0"),
        (&batch, false, Value::Null, "1"),
    ] {
        let mut socket = Socket::open(&fixture.clients[0], &fixture.token).await;
        if !is_first_request {
            socket.query_rows(1, "SELECT 1").await;
        }
        let commit_index = statements.iter().position(|&sql| sql == "COMMIT").unwrap();
        let mut batch = create_batch(statements);
        batch["steps"][commit_index + 1]["condition"] =
            json!({"type": "not", "cond": {"type": "ok", "step": commit_index}});
        let response = socket.call_stream(1, json!({"type": "batch", "batch": batch})).await;
        let errors = &response["response"]["result"]["step_errors"];
        assert_eq!(errors[commit_index]["code"], expected_code, "{response}");
        assert_eq!(fixture.query_rows(COUNT_ITEMS).await, json!([[expected_count]]));
    }
}

#[tokio::test]
async fn keep_temporary_tables_when_a_statement_is_interrupted() {
    let fixture = Fixture::start().await;
    let mut socket = Socket::open(&fixture.clients[0], &fixture.token).await;
    let create_request =
        |sql: &str| json!({"type": "open_cursor", "cursor_id": 1, "batch": create_batch(&[sql])});
    let close_request = json!({"type": "close_cursor", "cursor_id": 1});
    socket.call_stream(2, json!({"type": "open_stream"})).await;
    socket.query_rows(1, "PRAGMA busy_timeout = 600000").await;
    socket.query_rows(1, "CREATE TEMP TABLE staged AS SELECT 1 AS id").await;
    socket.query_rows(2, "BEGIN IMMEDIATE").await;
    socket.call_stream(1, create_request(INSERT_ITEM)).await;
    // Lets the write begin its wait for the lock.
    sleep(Duration::from_millis(100)).await;
    socket.call_stream(1, close_request.clone()).await;
    assert_eq!(socket.query_rows(1, "SELECT * FROM staged").await, json!([["1"]]));
    socket.query_rows(2, "ROLLBACK").await;
    assert_eq!(socket.query_rows(1, COUNT_ITEMS).await, json!([["0"]]));

    let endless_write =
        format!("INSERT INTO staged SELECT zeroblob(9000000) UNION ALL SELECT ({ENDLESS_QUERY})");
    for sql in [ENDLESS_QUERY, &endless_write] {
        socket.call_stream(1, create_request(sql)).await;
        fixture.wait_for_cpu_use(0, true).await;
        socket.call_stream(1, close_request.clone()).await;
        let rows = socket.query_rows(1, "SELECT * FROM staged, pragma_integrity_check").await;
        assert_eq!(rows, json!([["1", "ok"]]));
    }
}
