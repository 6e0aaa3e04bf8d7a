//! Writes to one branch through several query nodes, which forward them to one committer.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
};

use futures_util::future::join_all;
use pagefork_test_support::{TEST_TIMEOUT, wait_until};
use serde_json::{Value, json};

use crate::hrana::{fixture::*, socket::Socket};

const NODE_COUNT: usize = 3;
const WRITERS_PER_NODE: usize = 4;

async fn count_forwarded_writes(fixture: &Fixture, node_index: usize) -> u64 {
    let admin_token = fixture.cluster.get_description().admin_token;
    let metrics =
        fixture.cluster.create_client(node_index, &admin_token).get_metrics().await.unwrap();
    let prefix = r#"pagefork_forwarded_writes_total{outcome="finished"} "#;
    metrics.lines().find_map(|line| line.strip_prefix(prefix)).map_or(0, |it| it.parse().unwrap())
}

/// Returns the batch that `@libsql/client` sends for a transaction.
fn create_transaction(begin_sql: &str, statements: &[&str]) -> Value {
    let list = [&[begin_sql], statements, &["COMMIT"]].concat();
    let create_step = |(index, sql): (usize, &&str)| {
        let condition = index.checked_sub(1).map(|step| {
            let is_open = json!({"type": "not", "cond": {"type": "is_autocommit"}});
            json!({"type": "and", "conds": [{"type": "ok", "step": step}, is_open]})
        });
        json!({"stmt": {"sql": sql}, "condition": condition})
    };
    let mut steps = Vec::from_iter(list.iter().enumerate().map(create_step));
    let condition = json!({"type": "not", "cond": {"type": "ok", "step": list.len() - 1}});
    steps.push(json!({"stmt": {"sql": "ROLLBACK"}, "condition": condition}));
    json!({"type": "batch", "batch": {"steps": steps}})
}

/// Runs `test` while node 0 writes `main` so often that it becomes the committer.
async fn run_during_writes<T>(fixture: &Fixture, test: impl Future<Output = T>) -> T {
    let run_writer = async |_| {
        loop {
            fixture.query_rows("INSERT INTO items DEFAULT VALUES").await;
        }
    };
    tokio::select! {
        _ = join_all((0..8).map(run_writer)) => unreachable!("the writers never end"),
        output = test => output,
    }
}

async fn wait_until_node_1_forwards(fixture: &Fixture) {
    let is_forwarding = async || {
        let initial_count = count_forwarded_writes(fixture, 1).await;
        let sql = "INSERT INTO items DEFAULT VALUES";
        HttpStream::new(MAIN_PATH).query_rows(&fixture.clients[1], sql).await;
        count_forwarded_writes(fixture, 1).await > initial_count
    };
    wait_until(is_forwarding, TEST_TIMEOUT).await;
}

fn remove_durations(value: &mut Value) {
    match value {
        Value::Object(fields) => {
            fields.remove("query_duration_ms");
            fields.values_mut().for_each(remove_durations);
        }
        Value::Array(values) => values.iter_mut().for_each(remove_durations),
        _ => {}
    }
}

/// Returns the response to each request, each followed by the state that it has left. Also returns how many
/// requests were forwarded.
async fn run_script(fixture: &Fixture, path: &str, requests: &[Value]) -> (Vec<Value>, u64) {
    const SCHEMA: &str = "DROP TABLE IF EXISTS children; DROP TABLE IF EXISTS parents;
        CREATE TABLE parents (id INTEGER PRIMARY KEY, name TEXT UNIQUE, value);
        CREATE TABLE children (parent_id REFERENCES parents DEFERRABLE INITIALLY DEFERRED)";
    const STATE_QUERY: &str = "SELECT last_insert_rowid(), changes(), total_changes(),
        (SELECT group_concat(id || name) FROM parents), (SELECT count(*) FROM children)";
    let schema = json!({"type": "sequence", "sql": SCHEMA});
    let results = HttpStream::new(path).run_pipeline(&fixture.clients[0], &[schema]).await;
    assert_eq!(results[0]["type"], "ok", "{results:?}");

    let initial_count = count_forwarded_writes(fixture, 1).await;
    let (mut stream, mut results) = (HttpStream::new(path), Vec::new());
    for request in requests {
        let requests =
            [request.clone(), json!({"type": "get_autocommit"}), create_execute(STATE_QUERY)];
        results.extend(stream.run_pipeline(&fixture.clients[1], &requests).await);
    }
    results.iter_mut().for_each(remove_durations);
    (results, count_forwarded_writes(fixture, 1).await - initial_count)
}

#[tokio::test]
async fn give_a_forwarded_write_the_response_and_the_connection_state_of_a_local_one() {
    let with_arguments = json!({"type": "execute", "stmt": {
        "sql": "INSERT INTO parents (name, value) VALUES (?, 1.5), (:name, :blob) RETURNING *, NULL",
        "args": [{"type": "text", "value": "é"}],
        "named_args": [
            {"name": "name", "value": {"type": "text", "value": "b"}},
            {"name": "blob", "value": {"type": "blob", "base64": "AP8"}},
        ],
    }});
    let insert_duplicate = "INSERT INTO parents (name) VALUES ('c'), ('b')";
    let create_plain_batch =
        |statements| json!({"type": "batch", "batch": create_batch(statements)});
    // The flag says whether the committer finishes the request.
    let script = [
        (with_arguments, true),
        (
            create_execute("INSERT INTO parents (name) VALUES (last_insert_rowid() || changes())"),
            true,
        ),
        (create_execute(insert_duplicate), true),
        (create_execute("INSERT OR FAIL INTO parents (name) VALUES ('d'), ('b')"), true),
        (create_execute("UPDATE parents SET value = 1 WHERE id < 0 RETURNING id"), true),
        (create_execute("DELETE FROM missing"), true),
        (create_execute("DELETE FROM parents WHERE id = ?"), true),
        (create_execute("PRAGMA foreign_keys = OFF"), false),
        (create_execute("INSERT INTO children VALUES (-1)"), true),
        (create_execute("PRAGMA foreign_keys = ON"), false),
        (create_execute("INSERT INTO children VALUES (-2)"), true),
        (
            create_transaction("BEGIN IMMEDIATE", &["DELETE FROM children", "SELECT changes()"]),
            true,
        ),
        (
            create_transaction(
                "BEGIN",
                &["SELECT name FROM parents", "UPDATE parents SET value = 2"],
            ),
            true,
        ),
        (create_transaction("BEGIN", &["INSERT INTO children VALUES (1)", insert_duplicate]), true),
        (
            create_transaction("BEGIN", &["INSERT OR ROLLBACK INTO parents (name) VALUES ('b')"]),
            true,
        ),
        (create_transaction("BEGIN", &["INSERT INTO children VALUES (-3)"]), true),
        (create_transaction("BEGIN", &["SELECT count(*) FROM parents"]), false),
        (create_plain_batch(&["BEGIN", "DELETE FROM parents", "ROLLBACK"]), true),
        // The client continues after the error, so its node runs the transaction again.
        (
            create_plain_batch(&[
                "BEGIN",
                insert_duplicate,
                "INSERT INTO children VALUES (1)",
                "COMMIT",
            ]),
            true,
        ),
        (create_execute("INSERT INTO children VALUES (1) RETURNING zeroblob(5000)"), false),
        (
            create_execute(&format!("INSERT INTO children VALUES (1) /*{}*/", " ".repeat(70_000))),
            false,
        ),
        (create_execute("PRAGMA query_only = ON"), false),
        (create_execute("DELETE FROM children"), false),
    ];
    let expected_count = script.iter().filter(|(_, is_forwarded)| *is_forwarded).count() as u64;
    let requests = script.map(|(request, _)| request);

    let fixture = Fixture::start().await;
    let path = fixture.create_branch("uncontended").await;
    let (expected_results, local_count) = run_script(&fixture, &path, &requests).await;
    assert_eq!(local_count, 0);
    // On a busy machine, the committer may change during a run.
    let is_all_forwarded = async || {
        wait_until_node_1_forwards(&fixture).await;
        let (results, forwarded_count) = run_script(&fixture, MAIN_PATH, &requests).await;
        let read_first_index = 12;
        for (index, (result, expected)) in results.iter().zip(&expected_results).enumerate() {
            // Only on the committer does a transaction that reads first always get the lock.
            if index / 3 == read_first_index && forwarded_count < expected_count {
                return false;
            }
            assert_eq!(result, expected, "request={}", requests[index / 3]);
        }
        forwarded_count == expected_count
    };
    run_during_writes(&fixture, wait_until(is_all_forwarded, TEST_TIMEOUT)).await;
}

#[tokio::test]
async fn check_the_token_of_a_forwarded_write() {
    const SQL: &str = "INSERT INTO items (name) VALUES ('forbidden')";
    let fixture = Fixture::start().await;
    let (read_token, _) = fixture.create_token(json!({"access": "read"})).await;
    let (write_token, token_id) = fixture.create_token(json!({"access": "write"})).await;
    let [reader, writer] =
        [read_token, write_token].map(|it| fixture.cluster.create_client(1, &it));
    let test = async {
        wait_until_node_1_forwards(&fixture).await;
        let result = HttpStream::new(MAIN_PATH).execute_sql(&reader, SQL).await;
        assert_eq!(result["error"]["code"], "SQLITE_READONLY", "{result}");

        wait_until_node_1_forwards(&fixture).await;
        writer.execute_sql("acme", "main", "INSERT INTO items DEFAULT VALUES").await.unwrap();
        fixture.clients[0].revoke_token("acme", &token_id).await.unwrap();
        let error = writer.execute_sql("acme", "main", SQL).await.unwrap_err();
        assert_eq!(error.get_status(), Some(401), "{error}");
    };
    run_during_writes(&fixture, test).await;
    assert_eq!(fixture.query_rows("SELECT count(name) FROM items").await, json!([["0"]]));
}

#[tokio::test]
async fn stop_forwarding_when_only_one_node_writes() {
    let fixture = Fixture::start().await;
    run_during_writes(&fixture, wait_until_node_1_forwards(&fixture)).await;
    let is_local = async || {
        let initial_count = count_forwarded_writes(&fixture, 1).await;
        for _ in 0..10 {
            let sql = "INSERT INTO items DEFAULT VALUES";
            HttpStream::new(MAIN_PATH).query_rows(&fixture.clients[1], sql).await;
        }
        count_forwarded_writes(&fixture, 1).await == initial_count
    };
    wait_until(is_local, TEST_TIMEOUT).await;
}

/// Runs `inject_fault` with the committer's node ID, while every node has writers. Asserts that no request through
/// another node fails, and that each is applied once, with the row that it returned.
async fn check_committer_fault(inject_fault: impl AsyncFnOnce(&Fixture, u32)) {
    let fixture =
        Fixture::start_with_config(|config| config.query.node_count = Some(NODE_COUNT)).await;
    fixture.query_rows("CREATE TABLE writes (id INTEGER PRIMARY KEY, write_id, value)").await;
    let clients =
        Vec::from_iter((0..NODE_COUNT).map(|it| fixture.cluster.create_client(it, &fixture.token)));
    let (next_id, is_finished) = (Cell::new(0_u64), Cell::new(false));
    let (returned_rows, faulty_index) =
        (RefCell::new(BTreeMap::new()), tokio::sync::SetOnce::new());
    let run_writer = async |node_index: usize, writer_index: usize| {
        let client = &clients[node_index];
        let mut socket = Socket::open(client, &fixture.token).await;
        while !is_finished.get() {
            let id = next_id.replace(next_id.get() + 1);
            let sql =
                format!("INSERT INTO writes (write_id, value) VALUES ({id}, random()) RETURNING *");
            let mut stream = HttpStream::new(MAIN_PATH);
            let rows = match writer_index % 3 {
                0 => stream.query_rows(client, &sql).await,
                1 => socket.query_rows(1, &sql).await,
                _ => {
                    let requests = [create_transaction("BEGIN IMMEDIATE", &[&sql])];
                    let response = stream.run_pipeline(client, &requests).await.remove(0);
                    let steps = &response["response"]["result"]["step_results"];
                    assert!(steps[2].is_object(), "{response}");
                    extract_rows(&json!({"response": {"result": steps[1]}}))
                }
            };
            returned_rows.borrow_mut().insert(id.to_string(), rows[0].clone());
        }
    };
    let run_node = async |node_index| {
        let wait_for_fault = async { (*faulty_index.wait().await == node_index).then_some(()) };
        tokio::select! {
            biased;
            Some(()) = wait_for_fault => {}
            _ = join_all((0..WRITERS_PER_NODE).map(|index| run_writer(node_index, index))) => {}
        }
    };
    let wait_for_writes = async || {
        let expected_count = returned_rows.borrow().len() + 200;
        wait_until(async || returned_rows.borrow().len() > expected_count, TEST_TIMEOUT).await;
    };
    let run_fault = async {
        let read_counts =
            || join_all((0..NODE_COUNT).map(|it| count_forwarded_writes(&fixture, it)));
        let has_one_committer = async || {
            let initial_counts = read_counts().await;
            wait_for_writes().await;
            let counts = read_counts().await;
            match Vec::from_iter((0..NODE_COUNT).filter(|&it| counts[it] == initial_counts[it]))[..]
            {
                [node_index] => faulty_index.set(node_index).is_ok(),
                _ => false,
            }
        };
        wait_until(has_one_committer, TEST_TIMEOUT).await;
        inject_fault(&fixture, fixture.get_query_node_id(*faulty_index.wait().await)).await;
        wait_for_writes().await;
        // The former committer then finds writes that have been cancelled and run again.
        let _ = fixture.cluster.resume_node(fixture.get_query_node_id(*faulty_index.wait().await));
        wait_for_writes().await;
        is_finished.set(true);
    };
    tokio::join!(join_all((0..NODE_COUNT).map(run_node)), run_fault);

    let client = &clients[(faulty_index.wait().await + 1) % NODE_COUNT];
    let rows = HttpStream::new(MAIN_PATH).query_rows(client, "SELECT * FROM writes").await;
    let mut stored_rows = BTreeMap::new();
    for row in rows.as_array().unwrap() {
        assert_eq!(stored_rows.insert(row[1].as_str().unwrap(), row), None, "row={row}");
    }
    for (id, row) in returned_rows.take() {
        assert_eq!(stored_rows.get(&*id), Some(&&row));
    }
}

#[tokio::test]
async fn fail_no_write_when_the_committer_is_paused() {
    check_committer_fault(async |fixture, node_id| fixture.cluster.pause_node(node_id).unwrap())
        .await;
}

#[tokio::test]
async fn fail_no_write_when_the_committer_is_killed() {
    check_committer_fault(async |fixture, node_id| fixture.cluster.kill_node(node_id).await).await;
}

#[tokio::test]
async fn fail_no_write_when_the_committer_stops() {
    check_committer_fault(async |fixture, node_id| {
        fixture.cluster.stop_node(node_id).await.unwrap()
    })
    .await;
}
