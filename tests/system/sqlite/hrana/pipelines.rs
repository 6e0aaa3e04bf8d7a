//! Conformance of pipelines over HTTP.

use pagefork_sdk::Method;
use pagefork_test_support::NodeRole;
use serde_json::{Value, json};

use crate::hrana::fixture::*;

#[tokio::test]
async fn serve_every_request_type() {
    let fixture = Fixture::start().await;
    let client = &fixture.clients[1];
    for version in ["v2", "v3"] {
        let response =
            client.send_raw(Method::GET, &format!("{MAIN_PATH}{version}"), &[], "").await;
        assert_eq!(response.unwrap().status, 200);
    }
    let arguments = json!({
        "sql_id": 4,
        "args": [{"type": "integer", "value": "7"}],
        "named_args": [{"name": "name", "value": {"type": "text", "value": "seven"}}],
        "unknown_field": [{}],
    });
    let requests = [
        json!({"type": "store_sql", "sql_id": 4, "sql": "INSERT INTO items VALUES (?, :name)"}),
        json!({"type": "execute", "stmt": arguments}),
        json!({"type": "describe", "sql": "SELECT name, ?1 AS a FROM items WHERE id = ? + $b"}),
        json!({"type": "sequence", "sql": "BEGIN; INSERT INTO items VALUES (8, 'eight');"}),
        json!({"type": "get_autocommit"}),
        create_execute("SELECT * FROM items"),
        json!({"type": "execute", "stmt": {"sql": "SELECT * FROM items", "want_rows": false}}),
        json!({"type": "close_sql", "sql_id": 4}),
        json!({"type": "execute", "stmt": arguments}),
        json!({"type": "close"}),
        create_execute("COMMIT"),
    ];
    let mut stream = HttpStream::new(MAIN_PATH);
    let results = stream.run_pipeline(client, &requests).await;
    assert_eq!(stream.baton, Value::Null);
    for index in [0, 1, 2, 3, 4, 5, 6, 7, 9] {
        assert_eq!(results[index]["response"]["type"], requests[index]["type"], "{results:?}");
    }
    assert_eq!(results[1]["response"]["result"]["affected_row_count"], 1);
    assert_eq!(results[1]["response"]["result"]["last_insert_rowid"], "7");
    let expected_description = json!({
        "params": [{"name": "?1"}, {"name": null}, {"name": "$b"}],
        "cols": [{"name": "name", "decltype": "TEXT"}, {"name": "a", "decltype": null}],
        "is_explain": false,
        "is_readonly": true,
    });
    assert_eq!(results[2]["response"]["result"], expected_description);
    assert_eq!(results[4]["response"]["is_autocommit"], false);
    assert_eq!(extract_rows(&results[5]), json!([["7", "seven"], ["8", "eight"]]));
    assert_eq!(extract_rows(&results[6]), json!([]));
    assert_eq!(results[8]["error"]["code"], "SQL_NOT_FOUND");
    assert_eq!(results[10]["error"]["code"], "STREAM_CLOSED");
    assert_eq!(fixture.query_rows("SELECT id FROM items").await, json!([["7"]]));
}

#[tokio::test]
async fn evaluate_batch_conditions() {
    let fixture = Fixture::start().await;
    let [ok, error] = ["ok", "error"].map(|kind| move |step| json!({"type": kind, "step": step}));
    let steps = [
        (Value::Null, "BEGIN", "ok"),
        (ok(0), "INSERT INTO items VALUES (1, 'a')", "ok"),
        (ok(1), "INSERT INTO items VALUES (2, 'a')", "error"),
        (ok(2), "COMMIT", "skipped"),
        (json!({"type": "or", "conds": [ok(3), error(3), ok(99)]}), "SELECT 1", "skipped"),
        (json!({"type": "is_autocommit"}), "SELECT 1", "skipped"),
        (json!({"type": "not", "cond": ok(3)}), "ROLLBACK", "ok"),
        (json!({"type": "and", "conds": [error(2), {"type": "is_autocommit"}]}), "SELECT 1", "ok"),
    ];
    let create_step = |step: &(_, _, _)| json!({"condition": step.0, "stmt": {"sql": step.1}});
    let batch = json!({"steps": steps.iter().map(create_step).collect::<Value>()});
    let requests = [json!({"type": "batch", "batch": batch})];
    let results = HttpStream::new(MAIN_PATH).run_pipeline(&fixture.clients[0], &requests).await;
    let result = &results[0]["response"]["result"];
    for (index, (_, sql, expected_outcome)) in steps.into_iter().enumerate() {
        let outcome = ["step_results", "step_errors"]
            .map(|field| !result[field].as_array().unwrap()[index].is_null());
        assert_eq!(outcome, [expected_outcome == "ok", expected_outcome == "error"], "{sql}");
    }
    assert_eq!(result["step_errors"][2]["code"], "SQLITE_CONSTRAINT");
    assert_eq!(result["step_errors"][2]["extended_code"], "SQLITE_CONSTRAINT_UNIQUE");
    assert_eq!(fixture.query_rows("SELECT id FROM items").await, json!([]));
}

#[tokio::test]
async fn round_trip_values_through_a_table() {
    let fixture = Fixture::start().await;
    fixture.query_rows("CREATE TABLE samples (id INTEGER PRIMARY KEY, value)").await;
    let path = format!("{MAIN_PATH}v2/pipeline");
    let values = [
        r#"{"type":"null"}"#,
        r#"{"type":"integer","value":"-9223372036854775808"}"#,
        r#"{"type":"integer","value":"9223372036854775807"}"#,
        r#"{"type":"float","value":0.30000000000000004}"#,
        r#"{"type":"float","value":5e-324}"#,
        r#"{"type":"float","value":-0.0}"#,
        r#"{"type":"float","value":1e999}"#,
        r#"{"type":"float","value":-1e999}"#,
        r#"{"type":"text","value":""}"#,
        r#"{"type":"text","value":"a\u0000b\"\\\n分支😀"}"#,
        r#"{"type":"blob","base64":""}"#,
        r#"{"type":"blob","base64":"AP+A/w=="}"#,
    ];
    let casts = values.map(|value| ("?", value)).into_iter();
    // JSON has no string for text that is not UTF-8, so its bytes come back as a blob.
    for (expression, value) in casts.chain([("CAST(? AS TEXT)", values[11])]) {
        let sql = format!("REPLACE INTO samples VALUES (1, {expression})");
        let statement = format!(r#"{{"sql":"{sql}","args":[{value}]}}"#);
        let body = format!(r#"{{"requests":[{{"type":"execute","stmt":{statement}}}]}}"#);
        post_body(&fixture.clients[0], &path, body).await.check_status().unwrap();
        let body = json!({"requests": [create_execute("SELECT value FROM samples")]});
        let response = post_body(&fixture.clients[1], &path, body).await;
        let text = str::from_utf8(&response.body).unwrap();
        assert!(text.contains(&format!(r#""rows":[[{value}]]"#)), "{value}: {text}");
    }
}

#[tokio::test]
async fn read_at_the_lsn_of_a_response() {
    let fixture = Fixture::start().await;
    let [writer, reader] = &fixture.clients;
    let head = HttpStream::new(MAIN_PATH);
    let mut lsns = Vec::new();
    for _ in 0..3 {
        let requests = [create_execute("INSERT INTO items DEFAULT VALUES")];
        lsns.push(head.post_pipeline(writer, &requests).await.get_lsn().unwrap());
    }
    let count_query = [create_execute("SELECT count(*) FROM items")];
    assert_eq!(head.post_pipeline(reader, &count_query).await.get_lsn(), Some(lsns[2]));
    for (index, lsn) in lsns.into_iter().enumerate() {
        let mut view = HttpStream::new(&format!("{MAIN_PATH}at/{lsn}/"));
        assert_eq!(view.post_pipeline(reader, &count_query).await.get_lsn(), Some(lsn));
        let result = view.execute_sql(reader, "DELETE FROM items").await;
        assert_eq!(result["error"]["code"], "SQLITE_READONLY", "{result}");
        let results = view.run_pipeline(writer, &count_query).await;
        assert_eq!(extract_rows(&results[0]), json!([[(index + 1).to_string()]]));
    }
    let future_view = HttpStream::new(&format!("{MAIN_PATH}at/999999/"));
    assert_error(
        &future_view.post_pipeline(reader, &count_query).await,
        400,
        "invalid_argument",
        "",
    );
}

#[tokio::test]
async fn route_each_name_to_its_own_branch() {
    let fixture = Fixture::start().await;
    let client = &fixture.clients[1];
    let names = ["v2", "at", "pipeline", "x/at/1", "x/v2", "renovate/@types/größe", "a%2Fb"];
    for name in names {
        let mut stream = HttpStream::new(&fixture.create_branch(name).await);
        stream.query_rows(client, &format!("INSERT INTO items VALUES (1, '{name}')")).await;
    }
    for name in names {
        let path = format!("/db/acme/{}/", name.replace('%', "%25").replace('/', "%2F"));
        let path = path.replace('ö', "%C3%B6").replace('ß', "%C3%9F");
        let rows = HttpStream::new(&path).query_rows(client, "SELECT name FROM items").await;
        assert_eq!(rows, json!([[name]]));
    }
    // `@libsql/client` sends the requests for `/db/acme/x/v2` to this branch.
    let response = post_body(client, "/v1/tenants/acme/branches", json!({"name": "x"})).await;
    assert_error(&response, 409, "already_exists", "directory of another");
    for path in ["/db/acme/", "/db/acme/x/at/"] {
        let response = HttpStream::new(path).post_pipeline(client, &[]).await;
        assert_error(&response, 400, "invalid_argument", "trailing slash");
    }
}

#[tokio::test]
async fn distinguish_missing_branch_bad_token_and_unavailable_cluster() {
    let fixture = Fixture::start().await;
    let client = &fixture.clients[0];
    let requests = [create_execute("SELECT 1"), json!({"type": "close"})];
    let response = HttpStream::new("/db/acme/missing/").post_pipeline(client, &requests).await;
    assert_error(&response, 404, "branch_not_found", "missing");
    let response = HttpStream::new("/db/other/main/").post_pipeline(client, &requests).await;
    assert_error(&response, 404, "tenant_not_found", "other");

    let stream = HttpStream::new(MAIN_PATH);
    let (revoked_token, token_id) = fixture.create_token(json!({"access": "read"})).await;
    client.revoke_token("acme", &token_id).await.unwrap();
    for token in ["", "malformed", &revoked_token] {
        let response = stream.post_pipeline(&client.with_token(token).unwrap(), &requests).await;
        assert_error(&response, 401, "unauthenticated", "token");
    }

    fixture.cluster.kill_nodes(&fixture.cluster.list_node_ids(NodeRole::Log)).await;
    assert_error(&stream.post_pipeline(client, &requests).await, 503, "unavailable", "");
}

#[tokio::test]
async fn stop_query_when_its_client_leaves() {
    let fixture = Fixture::start().await;
    // Directly, and forwarded by the second node.
    for client in &fixture.clients {
        let mut stream = HttpStream::new(MAIN_PATH);
        stream.query_rows(&fixture.clients[0], "BEGIN IMMEDIATE").await;
        tokio::select! {
            result = stream.execute_sql(client, ENDLESS_QUERY) => panic!("{result}"),
            () = fixture.wait_for_cpu_use(0, true) => {}
        }
        fixture.wait_for_cpu_use(0, false).await;
        fixture.query_rows("INSERT INTO items DEFAULT VALUES").await;
    }
}

#[tokio::test]
async fn refuse_session_state_that_the_close_would_discard() {
    let fixture = Fixture::start().await;
    for (statements, is_refused) in [
        (&["PRAGMA foreign_keys = OFF"][..], true),
        (&["PRAGMA query_only(1)", "PRAGMA journal_mode = wal"], true),
        (&["SELECT 1", "BEGIN IMMEDIATE"], true),
        (&["SAVEPOINT a"], true),
        (&["CREATE TEMP TABLE Items(a)"], true),
        (&["CREATE TEMP TRIGGER guard AFTER DELETE ON items BEGIN SELECT 1; END"], true),
        (&["CREATE TABLE temp.items(a)"], true),
        (&["CREATE VIEW 'temp'.items AS SELECT 1"], true),
        (&["CREATE VIRTUAL TABLE temp.items USING fts5(a)"], true),
        (&["CREATE TRIGGER temp.guard AFTER DELETE ON items BEGIN SELECT 1; END"], true),
        (&["CREATE TEMP TABLE scratch(a)", "ALTER TABLE scratch RENAME TO items"], true),
        (&["CREATE TEMP TABLE items(a)", "CREATE TABLE IF NOT EXISTS other(a)"], false),
        (&["CREATE TEMP TABLE scratch(a)"], false),
        (&["CREATE TEMP TABLE items(a)", "DELETE FROM items"], false),
        (&["PRAGMA foreign_keys = ON", "PRAGMA busy_timeout = 1"], false),
        (&["PRAGMA foreign_keys = OFF", "PRAGMA foreign_keys = ON"], false),
        (&["PRAGMA foreign_keys = OFF", "DELETE FROM items"], false),
    ] {
        for requests in [
            statements.iter().map(|sql| create_execute(sql)).collect(),
            vec![json!({"type": "batch", "batch": create_batch(statements)})],
            vec![json!({"type": "sequence", "sql": statements.join(";")})],
        ] {
            let ending = vec![json!({"type": "get_autocommit"}), json!({"type": "close"})];
            let requests = [requests, ending].concat();
            let results =
                HttpStream::new(MAIN_PATH).run_pipeline(&fixture.clients[0], &requests).await;
            let text = json!(results).to_string();
            assert_eq!(
                text.matches("SQLITE_MISUSE").count(),
                usize::from(is_refused),
                "{requests:?}"
            );
            assert!(text.contains(r#""is_autocommit":true"#), "{text}");
        }
    }
}
