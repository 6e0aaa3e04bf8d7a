//! Streams that span several HTTP requests, query nodes and failures.

use pagefork_test_support::{TEST_TIMEOUT, wait_until};
use serde_json::json;

use crate::hrana::fixture::*;

const INSERT_ITEM: &str = "INSERT INTO items DEFAULT VALUES";
const COUNT_ITEMS: &str = "SELECT count(*) FROM items";

#[tokio::test]
async fn continue_transaction_through_either_node() {
    let fixture = Fixture::start().await;
    let [first, second] = &fixture.clients;
    let mut stream = HttpStream::new(MAIN_PATH);
    stream.query_rows(first, "BEGIN").await;
    for client in [second, first, second] {
        let stale_stream = stream.clone();
        stream.query_rows(client, INSERT_ITEM).await;
        for client in &fixture.clients {
            let response = stale_stream.post_pipeline(client, &[create_execute(INSERT_ITEM)]).await;
            assert_error(&response, 400, "BATON_REUSED", "already used");
        }
    }
    assert_eq!(fixture.query_rows(COUNT_ITEMS).await, json!([["0"]]));
    let response = stream.post_pipeline(second, &[create_execute("COMMIT")]).await;
    assert!(response.get_lsn().is_some());
    for statements in [&[INSERT_ITEM][..], &["COMMIT"], &["ROLLBACK"], &["ROLLBACK", INSERT_ITEM]] {
        let requests: Vec<_> = statements.iter().copied().map(create_execute).collect();
        let response = stream.post_pipeline(first, &requests).await;
        assert_error(&response, 400, "BATON_REUSED", "already used");
    }
    assert_eq!(fixture.query_rows(COUNT_ITEMS).await, json!([["3"]]));
}

#[tokio::test]
async fn keep_pragmas_and_stored_sql_across_restarts() {
    let fixture = Fixture::start().await;
    let mut stream = HttpStream::new(MAIN_PATH);
    let sql = "SELECT foreign_keys, last_insert_rowid() FROM pragma_foreign_keys";
    let requests = [
        create_execute("PRAGMA foreign_keys = OFF"),
        json!({"type": "store_sql", "sql_id": 1, "sql": sql}),
        create_execute("BEGIN"),
        create_execute("INSERT INTO items (id) VALUES (42)"),
    ];
    stream.run_pipeline(&fixture.clients[0], &requests).await;
    stream.query_rows(&fixture.clients[1], "COMMIT").await;
    for node_index in [0, 1] {
        fixture.cluster.restart_node(fixture.get_query_node_id(node_index)).await.unwrap();
    }
    fixture.cluster.wait_until_serving().await.unwrap();
    for client in &fixture.clients {
        let requests = [json!({"type": "execute", "stmt": {"sql_id": 1}})];
        let results = stream.run_pipeline(client, &requests).await;
        assert_eq!(extract_rows(&results[0]), json!([["0", "42"]]));
    }
    assert_eq!(fixture.query_rows("PRAGMA foreign_keys").await, json!([["1"]]));
}

#[tokio::test]
async fn keep_temporary_tables_and_long_stored_sql_on_one_node() {
    let fixture = Fixture::start().await;
    let [first, second] = &fixture.clients;
    let long_sql = format!("SELECT 5 -- {}", "x".repeat(100_000));
    let cases = [
        (create_execute("CREATE TEMP TABLE t AS SELECT 5"), json!({"sql": "SELECT * FROM t"})),
        (json!({"type": "store_sql", "sql_id": 1, "sql": long_sql}), json!({"sql_id": 1})),
    ];
    let mut streams = Vec::new();
    for (setup_request, statement) in cases {
        let mut stream = HttpStream::new(MAIN_PATH);
        stream.run_pipeline(first, &[setup_request]).await;
        let results =
            stream.run_pipeline(second, &[json!({"type": "execute", "stmt": statement})]).await;
        assert_eq!(extract_rows(&results[0]), json!([["5"]]));
        streams.push(stream);
    }
    fixture.cluster.restart_node(fixture.get_query_node_id(0)).await.unwrap();
    fixture.cluster.wait_until_serving().await.unwrap();
    for stream in streams {
        assert_error(&stream.post_pipeline(second, &[]).await, 400, "STREAM_EXPIRED", "temporary");
    }
}

#[tokio::test]
async fn abort_whole_transaction_when_its_node_is_lost() {
    let fixture = Fixture::start().await;
    let [first, second] = &fixture.clients;
    let node_id = fixture.get_query_node_id(0);
    let mut stream = HttpStream::new(MAIN_PATH);
    let requests = ["PRAGMA foreign_keys = OFF", "BEGIN", INSERT_ITEM].map(create_execute);
    stream.run_pipeline(first, &requests).await;
    fixture.cluster.kill_node(node_id).await;

    let check_abort = async |mut stream: HttpStream, client, final_sql| {
        for _ in 0..2 {
            let requests = [create_execute(INSERT_ITEM), json!({"type": "get_autocommit"})];
            let results = stream.run_pipeline(client, &requests).await;
            assert_eq!(results[0]["error"]["code"], "TRANSACTION_ABORTED");
            assert_eq!(results[1]["response"]["is_autocommit"], false);
        }
        let result = stream.execute_sql(client, final_sql).await;
        assert_eq!(result["type"], if final_sql == "ROLLBACK" { "ok" } else { "error" });
        assert_eq!(stream.query_rows(client, COUNT_ITEMS).await, json!([["0"]]));
        assert_eq!(stream.query_rows(client, "PRAGMA foreign_keys").await, json!([["0"]]));
    };
    check_abort(stream.clone(), second, "ROLLBACK").await;
    fixture.cluster.start_node(node_id).await.unwrap();
    fixture.cluster.wait_until_serving().await.unwrap();
    check_abort(stream, first, "COMMIT").await;
}

#[tokio::test]
async fn report_unknown_outcome_when_a_forwarded_request_is_lost() {
    let fixture = Fixture::start().await;
    let mut stream = HttpStream::new(MAIN_PATH);
    stream.query_rows(&fixture.clients[0], "BEGIN").await;
    let requests = [INSERT_ITEM, "COMMIT", ENDLESS_QUERY].map(create_execute);
    let kill_after_commit = async {
        let is_committed = async || fixture.query_rows(COUNT_ITEMS).await == json!([["1"]]);
        wait_until(is_committed, TEST_TIMEOUT).await;
        fixture.cluster.kill_node(fixture.get_query_node_id(0)).await;
    };
    let (response, ()) =
        tokio::join!(stream.post_pipeline(&fixture.clients[1], &requests), kill_after_commit);
    assert_error(&response, 503, "outcome_unknown", "forwarded");
}

#[tokio::test]
async fn refuse_statements_after_an_error_rolled_back_the_transaction() {
    let fixture = Fixture::start().await;
    let client = &fixture.clients[0];
    let mut stream = HttpStream::new(MAIN_PATH);
    // SQLITE_FULL in a statement that has no statement journal rolls back the transaction.
    let statements = [
        "PRAGMA max_page_count = 10",
        "BEGIN",
        INSERT_ITEM,
        "INSERT INTO items VALUES (5, zeroblob(100000))",
        INSERT_ITEM,
    ];
    let results = stream.run_pipeline(client, &statements.map(create_execute)).await;
    assert_eq!(results[3]["error"]["code"], "SQLITE_FULL", "{results:?}");
    assert_eq!(results[4]["error"]["code"], "TRANSACTION_ABORTED", "{results:?}");
    stream.query_rows(&fixture.clients[1], "ROLLBACK").await;
    assert_eq!(stream.query_rows(client, COUNT_ITEMS).await, json!([["0"]]));
}

#[tokio::test]
async fn refuse_revoked_token_in_an_open_transaction() {
    let fixture = Fixture::start().await;
    let (token, token_id) = fixture.create_token(json!({"access": "read"})).await;
    let client = fixture.clients[0].with_token(&token).unwrap();
    let mut stream = HttpStream::new(MAIN_PATH);
    stream.run_pipeline(&client, &["BEGIN", COUNT_ITEMS].map(create_execute)).await;
    fixture.clients[1].revoke_token("acme", &token_id).await.unwrap();
    let is_refused = async || {
        stream.execute_sql(&client, COUNT_ITEMS).await["error"]["code"] == "unauthenticated"
    };
    wait_until(is_refused, TEST_TIMEOUT).await;
}

#[tokio::test]
async fn refuse_forged_and_foreign_batons() {
    let fixture = Fixture::start().await;
    let [first, second] = &fixture.clients;
    let fork_path = fixture.create_branch("fork").await;
    let (other_token, _) = fixture.create_token(json!({"access": "write"})).await;
    post_json(&fixture.cluster.client, "/v1/tenants", json!({"name": "other"})).await;
    let admin = &fixture.cluster.client;
    for sql in ["SELECT 1", "BEGIN"] {
        let (mut stream, mut admin_stream) =
            (HttpStream::new(MAIN_PATH), HttpStream::new(MAIN_PATH));
        stream.query_rows(first, sql).await;
        admin_stream.query_rows(admin, sql).await;
        let baton = stream.baton.as_str().unwrap();
        let altered_baton =
            format!("{}{}", if baton.starts_with('A') { 'B' } else { 'A' }, &baton[1..]);
        let cases = [
            (second, MAIN_PATH, ""),
            (second, MAIN_PATH, "not a baton"),
            (second, MAIN_PATH, &baton[..baton.len() - 4]),
            (second, MAIN_PATH, &altered_baton),
            (second, &fork_path, baton),
            (second, "/db/acme/main/at/2/", baton),
            (&second.with_token(&other_token).unwrap(), MAIN_PATH, baton),
            (admin, "/db/other/main/", admin_stream.baton.as_str().unwrap()),
        ];
        for (client, path, baton) in cases {
            let foreign_stream = HttpStream { path: path.to_owned(), baton: baton.into() };
            assert_error(
                &foreign_stream.post_pipeline(client, &[]).await,
                400,
                "BATON_INVALID",
                "",
            );
        }
        assert_eq!(stream.query_rows(second, COUNT_ITEMS).await, json!([["0"]]));
    }
}

#[tokio::test]
async fn expire_a_stream_whose_node_was_removed() {
    let fixture = Fixture::start().await;
    let [first, second] = &fixture.clients;
    let mut stream = HttpStream::new(MAIN_PATH);
    stream.query_rows(second, "CREATE TEMP TABLE scratch (id)").await;
    let node_id = fixture.get_query_node_id(1);
    fixture.cluster.kill_node(node_id).await;
    let (admin, path) = (&fixture.cluster.client, format!("/v1/cluster/nodes/{node_id}"));
    post_json(admin, &format!("{path}/drain"), json!({})).await;
    let remove_node = async || {
        admin
            .send_raw(pagefork_sdk::Method::DELETE, &path, &[], "")
            .await
            .unwrap()
            .status
            .is_success()
    };
    wait_until(remove_node, TEST_TIMEOUT).await;
    wait_until(async || stream.post_pipeline(first, &[]).await.status != 503, TEST_TIMEOUT).await;
    assert_error(&stream.post_pipeline(first, &[]).await, 400, "STREAM_EXPIRED", "temporary");
}
