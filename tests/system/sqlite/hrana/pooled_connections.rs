//! A pragma's value does not depend on the pooled connection that serves its session.

use serde_json::json;

use crate::hrana::fixture::*;

#[tokio::test]
async fn keep_max_page_count_after_a_larger_fork_has_set_it() {
    let fixture = Fixture::start().await;
    let [first, second] = &fixture.clients;
    let mut fork_stream = HttpStream::new(&fixture.create_branch("large").await);
    for sql in [
        "INSERT INTO items VALUES (1, zeroblob(1000000))",
        "PRAGMA max_page_count = 10",
        "SELECT 1 FROM items",
    ] {
        fork_stream.query_rows(first, sql).await;
    }
    let mut stream = HttpStream::new(MAIN_PATH);
    stream.query_rows(second, "PRAGMA max_page_count = 10").await;
    let result = stream.execute_sql(first, "INSERT INTO items VALUES (1, zeroblob(100000))").await;
    assert_eq!(result["error"]["code"], "SQLITE_FULL");
}

#[tokio::test]
async fn return_emulated_pragmas_from_their_table_valued_functions() {
    let fixture = Fixture::start().await;
    let (client, mut stream) = (&fixture.clients[0], HttpStream::new(MAIN_PATH));
    for (timeout, expected_timeout) in [("2500.0", "2500"), ("0x10", "16"), ("-1", "0")] {
        fixture.query_rows("INSERT INTO items DEFAULT VALUES").await;
        stream.query_rows(client, &format!("PRAGMA busy_timeout = {timeout}")).await;
        let version = &stream.query_rows(client, "PRAGMA data_version").await[0][0];
        let sql =
            "SELECT * FROM pragma_data_version, pragma_busy_timeout, pragma_journal_mode('main')";
        assert_eq!(
            stream.query_rows(client, sql).await,
            json!([[version, expected_timeout, "wal"]])
        );
    }
}
