//! A deferred transaction moves to the new head at its first write, and loses nothing in that move.

use serde_json::{Value, json};

use crate::hrana::fixture::*;

const INSERT_ITEM: &str = "INSERT INTO items DEFAULT VALUES";

#[tokio::test]
async fn undo_a_temporary_trigger_after_another_commit() {
    let fixture = Fixture::start().await;
    let client = &fixture.clients[0];
    let trigger = "CREATE TEMP TRIGGER prune AFTER INSERT ON items BEGIN DELETE FROM items; END";
    for (other_sql, expected_code) in
        [(INSERT_ITEM, Value::Null), ("CREATE TABLE other (id)", json!("SQLITE_BUSY"))]
    {
        let mut stream = HttpStream::new(MAIN_PATH);
        stream.run_pipeline(client, &["BEGIN", "SAVEPOINT s", trigger].map(create_execute)).await;
        fixture.query_rows(other_sql).await;
        let requests = [INSERT_ITEM, "ROLLBACK TO s", INSERT_ITEM, "COMMIT"].map(create_execute);
        let results = stream.run_pipeline(client, &requests).await;
        assert_eq!(results[0]["error"]["code"], expected_code, "{results:?}");
        assert_eq!(fixture.query_rows("SELECT count(*) FROM items").await, json!([["2"]]));
    }
}

#[tokio::test]
async fn take_no_snapshot_for_a_description() {
    let fixture = Fixture::start().await;
    let (client, sql) = (&fixture.clients[0], "INSERT INTO search VALUES ('word')");
    fixture.query_rows("CREATE VIRTUAL TABLE search USING fts5(body)").await;
    let mut stream = HttpStream::new(MAIN_PATH);
    stream
        .run_pipeline(client, &[create_execute("BEGIN"), json!({"type": "describe", "sql": sql})])
        .await;
    fixture.query_rows(INSERT_ITEM).await;
    stream.query_rows(client, sql).await;
    stream.query_rows(client, "ROLLBACK").await;
    assert_eq!(fixture.query_rows("SELECT count(*) FROM search").await, json!([["0"]]));
}

#[tokio::test]
async fn keep_foreign_keys_deferred_across_a_description() {
    let fixture = Fixture::start().await;
    let (client, sql) = (&fixture.clients[0], "INSERT INTO notes VALUES (1)");
    fixture.query_rows("CREATE TABLE notes (id REFERENCES items)").await;
    let mut stream = HttpStream::new(MAIN_PATH);
    stream.query_rows(client, "PRAGMA defer_foreign_keys = ON").await;
    for sql in ["BEGIN", sql, INSERT_ITEM, "COMMIT"] {
        stream.run_pipeline(client, &[json!({"type": "describe", "sql": INSERT_ITEM})]).await;
        stream.query_rows(client, sql).await;
    }
}

#[tokio::test]
async fn keep_foreign_keys_deferred_across_a_schema_reload() {
    let fixture = Fixture::start().await;
    let mut stream = HttpStream::new(MAIN_PATH);
    for sql in [
        "CREATE TABLE notes (id REFERENCES items ON DELETE RESTRICT)",
        "PRAGMA defer_foreign_keys = ON",
        "SELECT 1",
        "PRAGMA journal_mode = WAL",
        "BEGIN",
        "INSERT INTO notes VALUES (1)",
        INSERT_ITEM,
        "COMMIT",
        "PRAGMA defer_foreign_keys = ON",
        "REPLACE INTO items (id) VALUES (1)",
    ] {
        stream.query_rows(&fixture.clients[0], sql).await;
    }
}

#[tokio::test]
async fn keep_the_snapshot_that_data_version_reported() {
    let fixture = Fixture::start().await;
    let client = &fixture.clients[0];
    let mut stream = HttpStream::new(MAIN_PATH);
    stream.query_rows(client, "BEGIN").await;
    let version = stream.query_rows(client, "PRAGMA data_version").await;
    fixture.query_rows(INSERT_ITEM).await;
    assert_eq!(stream.execute_sql(client, INSERT_ITEM).await["error"]["code"], "SQLITE_BUSY");
    assert_eq!(stream.query_rows(client, "PRAGMA data_version").await, version);
}

#[tokio::test]
async fn keep_the_encoding_of_a_database_without_tables() {
    let fixture = Fixture::start().await;
    let [first, second] = &fixture.clients;
    let mut stream = HttpStream::new(MAIN_PATH);
    for sql in [
        "DROP TABLE items",
        "SELECT name FROM sqlite_schema",
        "BEGIN",
        "PRAGMA encoding = 'UTF-16'",
        "CREATE TABLE users AS SELECT 'Ada'",
        "COMMIT",
    ] {
        stream.query_rows(first, sql).await;
    }
    let rows = HttpStream::new(MAIN_PATH).query_rows(second, "SELECT * FROM users").await;
    assert_eq!(rows, json!([["Ada"]]));
}
