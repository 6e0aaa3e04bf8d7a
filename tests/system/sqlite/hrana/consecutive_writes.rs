//! A write that follows a commit through the same query node skips its lookup.

use pagefork_sdk::{ApiClient, ResetBranchRequest, UndeleteBranchRequest};
use pagefork_test_support::NodeRole;
use serde_json::{Value, json};

use crate::hrana::fixture::{
    Fixture, HttpStream, MAIN_PATH, create_batch, create_execute, extract_rows,
};

const TENANT: &str = "acme";

#[tokio::test]
async fn act_on_the_current_head_after_a_change_through_another_node() {
    let fixture = Fixture::start().await;
    let [first, second] = &fixture.clients;
    let execute = async |client: &ApiClient, branch: &str, sql: &'static str| {
        client.execute_sql(TENANT, branch, sql).await.map(|result| result.affected_row_count)
    };
    let create_written_branch = async |branch: &str| {
        let path = fixture.create_branch(branch).await;
        execute(first, branch, "INSERT INTO items VALUES (1, 'first')").await.unwrap();
        HttpStream::new(&path)
    };

    // On the remembered head these would change no row, violate a constraint, and lose a row.
    for (branch, other_sql, sql, expected_ids) in [
        (
            "no-op",
            "INSERT INTO items VALUES (2, '')",
            "DELETE FROM items WHERE id = 2",
            json!([["1"]]),
        ),
        ("error", "DELETE FROM items", "INSERT INTO items VALUES (1, '')", json!([["1"]])),
        (
            "moved",
            "INSERT INTO items VALUES (2, '')",
            "DELETE FROM items WHERE id = 1",
            json!([["2"]]),
        ),
    ] {
        let mut stream = create_written_branch(branch).await;
        execute(second, branch, other_sql).await.unwrap();
        assert_eq!(execute(first, branch, sql).await.unwrap(), 1, "{branch}");
        assert_eq!(stream.query_rows(second, "SELECT id FROM items").await, expected_ids);
    }

    create_written_branch("reset").await;
    let request = ResetBranchRequest { source: Some("main".into()), lsn: None, timestamp: None };
    second.reset_branch(TENANT, "reset", &request).await.unwrap();
    assert_eq!(execute(first, "reset", "DELETE FROM items").await.unwrap(), 0);

    // On the purged predecessor, this statement would never end.
    create_written_branch("recreated").await;
    second.delete_branch(TENANT, "recreated", true).await.unwrap();
    fixture.create_branch("recreated").await;
    let sql = "WITH RECURSIVE s(n) AS (SELECT id FROM items UNION ALL SELECT n + 1 FROM s)
        INSERT INTO items (name) SELECT count(*) FROM s";
    assert_eq!(execute(first, "recreated", sql).await.unwrap(), 1);

    create_written_branch("old-name").await;
    second.delete_branch(TENANT, "old-name", false).await.unwrap();
    let request = UndeleteBranchRequest { new_name: Some("new-name".into()), ..Default::default() };
    second.undelete_branch(TENANT, "old-name", &request).await.unwrap();
    let error = execute(first, "old-name", "DELETE FROM items").await.unwrap_err();
    assert!(error.get_code().unwrap().eq_ignore_ascii_case("branch_not_found"), "{error}");
    assert_eq!(execute(first, "new-name", "DELETE FROM items").await.unwrap(), 1);

    let mut stream = create_written_branch("locked").await;
    stream.execute_sql(second, "BEGIN IMMEDIATE").await;
    let script = "PRAGMA busy_timeout = 0; DELETE FROM items";
    let error = first.execute_script(TENANT, "locked", script).await.unwrap_err();
    assert_eq!(error.get_code(), Some("SQLITE_BUSY"));
    stream.execute_sql(second, "INSERT INTO items VALUES (2, '')").await;
    stream.execute_sql(second, "COMMIT").await;
    assert_eq!(stream.query_rows(first, "SELECT id FROM items").await, json!([["1"], ["2"]]));
}

#[tokio::test]
async fn return_the_rows_of_a_write_that_follows_a_commit() {
    let fixture = Fixture::start().await;
    // SQLite ends a numbered parameter at its last digit.
    for sql in
        ["DELETE FROM items WHERE id=?1 RETURNING id", "DELETE FROM items WHERE id=?1returning id"]
    {
        let statement = json!({"sql": sql, "args": [{"type": "integer", "value": "1"}]});
        let requests = [
            create_execute("INSERT INTO items VALUES (1, '')"),
            json!({"type": "execute", "stmt": statement}),
        ];
        let results = HttpStream::new(MAIN_PATH).run_pipeline(&fixture.clients[0], &requests).await;
        assert_eq!(extract_rows(&results[1]), json!([["1"]]), "{sql}");
    }
}

/// Grouped statements and batches, unchanged and failed writes, and interactive transactions compete.
#[tokio::test]
async fn serialize_concurrent_transactions_of_every_kind() {
    const INCREMENT: &str = "UPDATE counter SET value = value + 1 RETURNING value";
    const CLIENT_COUNT: usize = 16;
    const ROUND_COUNT: usize = 12;
    let fixture = Fixture::start().await;
    fixture.query_rows("CREATE TABLE counter AS SELECT 0 AS value").await;
    let run_client = async |client_index: usize| {
        let mut stream = fixture.clients[client_index % 2].open_stream(TENANT, "main");
        let other_node = &fixture.clients[1 - client_index % 2];
        let (mut values, mut inserted_count) = (Vec::new(), 0);
        for round in 0..ROUND_COUNT {
            let result = match client_index {
                0 => {
                    stream.execute("BEGIN IMMEDIATE").await.unwrap();
                    let result = stream.execute(INCREMENT).await.unwrap();
                    stream.execute("COMMIT").await.unwrap();
                    result
                }
                1..8 => stream.execute(INCREMENT).await.unwrap(),
                _ => stream.execute_batch(["BEGIN", INCREMENT, "COMMIT"]).await.unwrap().remove(1),
            };
            values.extend(result.rows.iter().map(|row| row[0].as_integer().unwrap() as usize));
            let resolution = ["IGNORE", "ABORT"][round % 2];
            let sql = format!("INSERT OR {resolution} INTO items (id) VALUES ({round})");
            match stream.execute(sql).await {
                Ok(result) => inserted_count += result.affected_row_count as usize,
                Err(error) => assert!(error.to_string().contains("UNIQUE"), "{error}"),
            }
            // The row that made the insert fail or change nothing must be visible on every node.
            let sql = format!("SELECT 1 FROM items WHERE id = {round}");
            assert_eq!(other_node.execute_sql(TENANT, "main", sql).await.unwrap().rows.len(), 1);
        }
        (values, inserted_count)
    };
    let results = futures_util::future::join_all((0..CLIENT_COUNT).map(&run_client)).await;
    let mut values: Vec<_> = results.iter().flat_map(|(values, _)| values).copied().collect();
    values.sort_unstable();
    assert_eq!(values, Vec::from_iter(1..=CLIENT_COUNT * ROUND_COUNT));
    assert_eq!(results.iter().map(|(_, count)| count).sum::<usize>(), ROUND_COUNT);
}

async fn run_batch(client: &ApiClient, statements: &[&str]) -> Value {
    let request = json!({"type": "batch", "batch": create_batch(statements)});
    let mut results = HttpStream::new(MAIN_PATH).run_pipeline(client, &[request]).await;
    results[0]["response"]["result"].take()
}

/// The speculation's deadline interrupts the write, which rolls back the transaction.
#[tokio::test]
async fn repeat_a_batch_that_outlasts_its_speculation() {
    let fixture = Fixture::start().await;
    let sql = "WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s LIMIT 1000000)
        INSERT INTO items (id) SELECT max(n) FROM s";
    let result = run_batch(&fixture.clients[0], &["BEGIN IMMEDIATE", sql, "COMMIT"]).await;
    assert_eq!(result["step_errors"], json!([null, null, null]));
    assert_eq!(fixture.query_rows("SELECT id FROM items").await, json!([["1000000"]]));
}

#[tokio::test]
async fn withhold_the_rows_of_batches_whose_predecessors_are_not_durable() {
    let fixture = Fixture::start().await;
    fixture.query_rows("INSERT INTO items (id) VALUES (1)").await;
    for node_id in fixture.cluster.list_node_ids(NodeRole::Log) {
        fixture.cluster.pause_node(node_id).unwrap();
    }
    let statements =
        ["BEGIN IMMEDIATE", "INSERT INTO items DEFAULT VALUES", "SELECT id FROM items", "COMMIT"];
    let requests = [json!({"type": "batch", "batch": create_batch(&statements)})];
    let stream = HttpStream::new(MAIN_PATH);
    let responses = (0..8).map(|_| stream.post_pipeline(&fixture.clients[0], &requests));
    for response in futures_util::future::join_all(responses).await {
        let body = response.parse_json::<Value>().unwrap().to_string();
        assert!(!body.contains("\"rows\""), "{body}");
        assert!(body.contains("outcome_unknown") || body.contains("unavailable"), "{body}");
    }
}

/// `@libsql/client` handles only the first error of a batch's steps, and that of its `ROLLBACK`.
#[tokio::test]
async fn fail_no_step_that_an_earlier_failure_disables() {
    let fixture = Fixture::start().await;
    let create_request = |statements: &[&str]| {
        let mut batch = create_batch(statements);
        for (index, &sql) in statements.iter().enumerate().skip(1) {
            let success = json!({"type": "ok", "step": index - 1});
            batch["steps"][index]["condition"] = match sql {
                "ROLLBACK" => json!({"type": "not", "cond": success}),
                _ if sql.starts_with("PRAGMA") => Value::Null,
                _ => success,
            };
        }
        [json!({"type": "batch", "batch": batch})]
    };
    let batch = ["BEGIN IMMEDIATE", "INSERT INTO items DEFAULT VALUES", "COMMIT", "ROLLBACK"];
    let migration =
        [&["PRAGMA foreign_keys=off"], &batch[..], &["PRAGMA foreign_keys=on"]].concat();
    fixture.query_rows("INSERT INTO items (id) VALUES (1)").await;
    for node_id in fixture.cluster.list_node_ids(NodeRole::Log) {
        fixture.cluster.pause_node(node_id).unwrap();
    }
    let count_errors = async |statements: &[&str]| {
        let (stream, requests) = (HttpStream::new(MAIN_PATH), create_request(statements));
        let body: Value =
            stream.post_pipeline(&fixture.clients[0], &requests).await.parse_json().unwrap();
        assert!(body.to_string().contains("\"code\""), "{body}");
        let errors = &body["results"][0]["response"]["result"]["step_errors"];
        let is_failed =
            |index: &usize| statements[*index] != "ROLLBACK" && !errors[*index].is_null();
        (0..statements.len()).filter(is_failed).count()
    };
    let requests = [&batch[..], &batch, &batch, &migration].map(count_errors);
    let error_counts = futures_util::future::join_all(requests).await;
    assert!(error_counts.iter().all(|&count| count <= 1), "{error_counts:?}");
}
