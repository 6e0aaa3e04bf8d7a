//! Large transactions whose pages are staged before their commit.

use std::time::Duration;

use pagefork_sqlite::Session;
use pagefork_types::ErrorCode;

use crate::{query, run_script, store::TestStore};

/// About 16 MB, whose leaves and overflow pages alternate with the index's pages.
const LOAD_SQL: &str = "SAVEPOINT load;
    WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 5000)
    INSERT INTO t SELECT i, i, printf('%.*c', iif(i % 50, 3000, 20000), char(65 + i % 26)) FROM n";
const SCHEMA_SQL: &str =
    "CREATE TABLE t (id INTEGER PRIMARY KEY, v, body); CREATE INDEX i ON t (v)";
const DIGEST_SQL: &str =
    "SELECT count(*) || ' ' || total(v * length(body) * unicode(substr(body, -1))) FROM t";

/// Returns a session with an open transaction, whose early stage has begun.
async fn begin_load(store: &TestStore) -> Session {
    let mut session = store.open_session("main");
    run_script(&mut session, &format!("{SCHEMA_SQL}; BEGIN; {LOAD_SQL}")).await;
    let wait_for_stage = async {
        while store.get_state().stage_count == 0 {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait_for_stage).await.expect("no stage began");
    session
}

async fn assert_equals_local_result(store: &TestStore, sql: &str) {
    let local = rusqlite::Connection::open_in_memory().unwrap();
    local.execute_batch(&format!("{SCHEMA_SQL}; BEGIN; {LOAD_SQL}; {sql}")).unwrap();
    let expected: String = local.query_row(DIGEST_SQL, [], |row| row.get(0)).unwrap();
    let session = &mut store.open_cold_session("main");
    assert_eq!(query(session, DIGEST_SQL).await, expected, "{sql}");
    assert_eq!(query(session, "PRAGMA integrity_check").await, "ok", "{sql}");
}

#[tokio::test]
async fn commit_the_early_stage_of_an_appending_load() {
    let store = TestStore::start().await;
    run_script(&mut begin_load(&store).await, "COMMIT").await;
    assert_eq!(store.get_state().stage_count, 1);
    assert_equals_local_result(&store, "COMMIT").await;
}

#[tokio::test]
async fn publish_no_page_that_changed_after_it_was_staged() {
    for sql in [
        "UPDATE t SET body = 'z' WHERE id = 1000; COMMIT",
        "DELETE FROM t WHERE id BETWEEN 100 AND 2000; COMMIT",
        "ROLLBACK TO load; INSERT INTO t SELECT 1, 1, printf('%.*c', 12000000, 'z'); COMMIT",
        "ROLLBACK; INSERT INTO t VALUES (1, 1, 'z')",
    ] {
        let store = TestStore::start().await;
        run_script(&mut begin_load(&store).await, sql).await;
        assert_equals_local_result(&store, sql).await;
    }
}

#[tokio::test]
async fn commit_a_load_whose_early_stage_has_failed() {
    let store = TestStore::start().await;
    store.get_state().next_chunk_error = Some(ErrorCode::InvalidArgument);
    run_script(&mut begin_load(&store).await, "COMMIT").await;
    assert_eq!(store.get_state().next_chunk_error, None);
    assert_equals_local_result(&store, "COMMIT").await;
}
