use pagefork_protocol::tenant::{Position, Principal, TokenScope};
use pagefork_test_support::{TEST_TIMEOUT, wait_until};
use pagefork_types::{ErrorCode, TokenId};

use crate::{
    format_bulk_insert, get_error_code, query, run_script,
    store::{TestStore, create_address},
    try_query,
};

async fn start_with_counter() -> TestStore {
    let store = TestStore::start().await;
    run_script(&mut store.open_session("main"), "CREATE TABLE t(a); INSERT INTO t VALUES (0)")
        .await;
    store
}

#[tokio::test(flavor = "multi_thread")]
async fn look_up_once_and_commit_once_per_transaction() {
    let store = start_with_counter().await;
    for (script, expected_commit_count) in [
        ("SELECT * FROM t", 0),
        ("UPDATE t SET a = a + 1", 1),
        ("UPDATE t SET a = 0 WHERE false", 0),
        ("WITH n(i) AS (VALUES (1)) INSERT INTO t SELECT i FROM n", 1),
        ("BEGIN; SELECT 1; SELECT * FROM t; SELECT * FROM t; COMMIT", 0),
        ("BEGIN; INSERT INTO t VALUES (1); SELECT * FROM t; DELETE FROM t; COMMIT", 1),
        ("BEGIN IMMEDIATE; SELECT * FROM t; CREATE TABLE u(a); INSERT INTO u VALUES (1); END", 1),
        ("BEGIN IMMEDIATE; INSERT INTO t VALUES (1); ROLLBACK", 0),
        ("PRAGMA user_version = 4", 1),
        ("VACUUM", 1),
    ] {
        (store.get_state().lookup_count, store.get_state().commit_count) = (0, 0);
        let (mut session, start_time) =
            (store.open_cold_session("main"), std::time::Instant::now());
        run_script(&mut session, script).await;
        // An open transaction repeats its lookup after each second.
        let max_lookup_count = 1 + start_time.elapsed().as_secs() as usize;
        wait_until(async || store.get_state().locks.is_empty(), TEST_TIMEOUT).await;
        let state = store.get_state();
        assert!((1..=max_lookup_count).contains(&state.lookup_count), "{script}");
        assert_eq!(state.commit_count, expected_commit_count, "{script}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_a_write_from_a_stale_snapshot() {
    let store = start_with_counter().await;
    let (mut reader, mut writer) = (store.open_session("main"), store.open_cold_session("main"));
    run_script(&mut reader, "BEGIN; SELECT * FROM t").await;
    run_script(&mut writer, "UPDATE t SET a = 1").await;
    assert_eq!(get_error_code(&mut reader, "UPDATE t SET a = a + 10").await, "SQLITE_BUSY");
    assert_eq!(query(&mut reader, "SELECT a FROM t").await, "0");

    // A transaction that has read nothing starts at the head, whose schema may be new.
    run_script(&mut reader, "ROLLBACK; SAVEPOINT s").await;
    run_script(&mut writer, "ALTER TABLE t ADD b DEFAULT 5").await;
    run_script(&mut reader, "UPDATE t SET a = a + b; RELEASE s").await;
    assert_eq!(query(&mut writer, "SELECT a FROM t").await, "6");
}

#[tokio::test(flavor = "multi_thread")]
async fn queue_writers_up_to_the_busy_timeout() {
    let store = start_with_counter().await;
    let (mut holder, mut session) = (store.open_session("main"), store.open_session("main"));
    run_script(&mut holder, "BEGIN IMMEDIATE; UPDATE t SET a = 1").await;
    assert_eq!(query(&mut session, "PRAGMA busy_timeout = 1").await, "1");
    assert_eq!(get_error_code(&mut session, "UPDATE t SET a = 2").await, "SQLITE_BUSY");
    assert_eq!(query(&mut session, "SELECT a FROM t").await, "0");
    run_script(&mut session, "CREATE TEMP TABLE u(a); INSERT INTO u VALUES (1)").await;

    // Far more waiters than threads. Those with a temporary table wait inside SQLite.
    let writers: Vec<_> = (0..2000)
        .map(|index| {
            let mut session = store.open_session("main");
            tokio::spawn(async move {
                let prefix = if index % 10 == 0 { "CREATE TEMP TABLE u(a);" } else { "" };
                let script =
                    format!("{prefix} PRAGMA busy_timeout = 120000; UPDATE t SET a = a + 1");
                run_script(&mut session, &script).await;
            })
        })
        .collect();
    // Each pragma needs a lookup. A writer with a temporary table needs two more, and one for the lock. The
    // others wait in the node's write queue.
    wait_until(async || store.get_state().lookup_count > 2000 + 200 * 3, TEST_TIMEOUT).await;
    run_script(&mut holder, "COMMIT").await;
    futures_util::future::try_join_all(writers).await.unwrap();
    assert_eq!(query(&mut session, "SELECT a FROM t").await, "2001");
}

#[tokio::test(flavor = "multi_thread")]
async fn fence_a_writer_that_lost_its_lock() {
    let store = start_with_counter().await;
    let (mut first, mut second) = (store.open_session("main"), store.open_cold_session("main"));
    run_script(&mut first, "BEGIN IMMEDIATE; UPDATE t SET a = a + 1").await;
    store.get_state().locks.clear();
    run_script(&mut second, "UPDATE t SET a = a + 10").await;
    assert_eq!(get_error_code(&mut first, "COMMIT").await, "SQLITE_BUSY");
    assert!(first.is_autocommit());

    store.get_state().next_commit_error = Some(ErrorCode::HeadMoved);
    run_script(&mut first, "UPDATE t SET a = a + 100").await;
    assert_eq!(query(&mut first, "SELECT a, total_changes() FROM t").await, "110|2");
}

#[tokio::test(flavor = "multi_thread")]
async fn forget_the_writes_of_a_failed_commit() {
    let store = start_with_counter().await;
    let mut session = store.open_session("main");
    run_script(&mut session, "CREATE TEMP TABLE pin(a)").await;
    for sql in ["UPDATE t SET a = 1", "CREATE TABLE u(a)"] {
        store.get_state().next_commit_error = Some(ErrorCode::StorageFull);
        assert_eq!(get_error_code(&mut session, sql).await, "StorageFull");
        assert_eq!(query(&mut session, "SELECT a FROM t").await, "0");
        assert_eq!(get_error_code(&mut session, "SELECT * FROM u").await, "SQLITE_ERROR");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn fail_open_transactions_after_a_reset() {
    let store = start_with_counter().await;
    store.fork_branch("child", "main");
    let (mut writer, mut reader) = (store.open_session("child"), store.open_session("child"));
    run_script(&mut writer, "BEGIN; UPDATE t SET a = 1").await;
    run_script(&mut reader, "BEGIN; SELECT * FROM t").await;
    store.fork_branch("child", "main");
    assert_eq!(get_error_code(&mut writer, "COMMIT").await, "TimelineReplaced");
    assert_eq!(get_error_code(&mut reader, "UPDATE t SET a = 2").await, "TimelineReplaced");
    wait_until(async || try_query(&mut reader, "SELECT a FROM t").await.is_err(), TEST_TIMEOUT)
        .await;
    run_script(&mut reader, "ROLLBACK").await;
    assert_eq!(query(&mut reader, "SELECT a FROM t").await, "0");
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_writes_in_read_only_sessions() {
    let store = start_with_counter().await;
    let mut writer = store.open_session("main");
    run_script(&mut writer, "SELECT 1").await;
    let view = store
        .engine
        .open_session(create_address("main"), Position::Lsn(writer.take_lsn().unwrap()));
    let mut token_session = store.open_session("main");
    token_session
        .set_principal(Principal::Token { id: TokenId(1), scope: TokenScope::Read(None) })
        .await;
    let mut transaction = store.open_session("main");
    run_script(&mut transaction, "BEGIN TRANSACTION READONLY").await;
    run_script(&mut writer, "UPDATE t SET a = 1").await;

    for (mut session, expected) in [(view, "0"), (token_session, "1"), (transaction, "1")] {
        for sql in ["UPDATE t SET a = 2", "DROP TABLE t", "PRAGMA user_version = 1"] {
            assert_eq!(get_error_code(&mut session, sql).await, "SQLITE_READONLY");
        }
        run_script(&mut session, "CREATE TEMP TABLE u AS SELECT a FROM t").await;
        assert_eq!(query(&mut session, "SELECT a FROM u").await, expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn report_a_failed_read_and_not_corruption() {
    let store = start_with_counter().await;
    run_script(&mut store.open_session("main"), &format_bulk_insert(1000)).await;
    let mut session = store.open_cold_session("main");
    store.get_state().first_unreadable_page = Some(100);
    for sql in ["PRAGMA integrity_check", "SELECT count(*) FROM t", "DELETE FROM t WHERE a > 0"] {
        assert_eq!(get_error_code(&mut session, sql).await, "PositionNotRetained");
    }
    store.get_state().first_unreadable_page = None;
    assert_eq!(query(&mut session, "SELECT count(*) FROM t").await, "1001");
}

#[tokio::test(flavor = "multi_thread")]
async fn spill_a_transaction_larger_than_its_memory() {
    let store = start_with_counter().await;
    let engine = store.create_engine(|config| config.max_connection_bytes = 8 << 20);
    let mut session = engine.open_session(create_address("main"), Position::Head);
    let insert = format_bulk_insert(40_000);
    run_script(
        &mut session,
        &format!("BEGIN; {insert}; SAVEPOINT s; UPDATE t SET a = 1; ROLLBACK TO s; COMMIT"),
    )
    .await;
    run_script(&mut session, "BEGIN; UPDATE t SET a = zeroblob(1000); ROLLBACK").await;

    let mut session = store.open_cold_session("main");
    assert_eq!(query(&mut session, "SELECT count(DISTINCT a) FROM t").await, "40001");
    assert_eq!(query(&mut session, "PRAGMA integrity_check").await, "ok");
}

#[tokio::test(flavor = "multi_thread")]
async fn admit_a_scan_beside_an_idle_transaction_that_has_scanned() {
    let store = start_with_counter().await;
    let script = format!("{}; CREATE TABLE u AS SELECT * FROM t", format_bulk_insert(500));
    run_script(&mut store.open_session("main"), &script).await;
    // With so little memory, the tenant runs one scan at a time.
    let engine = store.create_engine(|config| config.memory_budget_bytes = 6 << 20);
    let [mut idle_session, mut session] =
        [(); 2].map(|()| engine.open_session(create_address("main"), Position::Head));
    run_script(&mut idle_session, "BEGIN; SELECT count(*) FROM t").await;
    // A queued scan would start after 10 s.
    let timeout = std::time::Duration::from_secs(9);
    let row_count = tokio::time::timeout(timeout, query(&mut session, "SELECT count(*) FROM u"));
    assert_eq!(row_count.await.unwrap(), "501");
}

#[tokio::test(flavor = "multi_thread")]
async fn prefetch_scans_in_both_directions() {
    // About 5,000 pages: first of leaves only, then mostly of overflow chains.
    for (row_count, row_bytes) in [(20_000, 1000), (1000, 20_000)] {
        let store = start_with_counter().await;
        let script = format!(
            "{}; UPDATE t SET a = zeroblob({row_bytes}); VACUUM",
            format_bulk_insert(row_count)
        );
        run_script(&mut store.open_session("main"), &script).await;
        for sql in [
            "SELECT a = x'00' FROM t ORDER BY rowid",
            "SELECT a = x'00' FROM t ORDER BY rowid DESC",
            "PRAGMA integrity_check",
        ] {
            store.get_state().read_request_count = 0;
            run_script(&mut store.open_cold_session("main"), sql).await;
            let request_count = store.get_state().read_request_count;
            assert!(
                request_count < 200,
                "row_bytes={row_bytes}, {sql}: request_count={request_count}"
            );
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn prefetch_the_scattered_leaves_of_a_table_with_random_keys() {
    let store = TestStore::start().await;
    // About 6,000 leaves below three levels of interior pages.
    let script = "CREATE TABLE t(id BLOB PRIMARY KEY, a) WITHOUT ROWID;
        WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 100000)
        INSERT INTO t SELECT randomblob(16), printf('%200d', n) FROM s";
    run_script(&mut store.open_session("main"), script).await;
    for direction in ["ASC", "DESC"] {
        store.get_state().read_request_count = 0;
        let sql = format!(
            "SELECT sum(a + 0) FROM (SELECT a FROM t ORDER BY id {direction} LIMIT 200000)"
        );
        assert_eq!(query(&mut store.open_cold_session("main"), &sql).await, "5000050000");
        let request_count = store.get_state().read_request_count;
        assert!(request_count < 200, "{direction}: request_count={request_count}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn read_a_small_cold_database_whole() {
    let store = TestStore::start().await;
    let format_tables =
        |format_table: fn(usize) -> String| (0..100).map(format_table).collect::<String>();
    let script = format_tables(|index| {
        format!("CREATE TABLE t{index}(a UNIQUE); INSERT INTO t{index} VALUES (1);")
    });
    run_script(&mut store.open_session("main"), &script).await;
    store.get_state().read_request_count = 0;
    let sql = format_tables(|index| format!("(SELECT a FROM t{}) + ", index * 37 % 100));
    assert_eq!(
        query(&mut store.open_cold_session("main"), &format!("SELECT {sql} 0")).await,
        "100"
    );
    let request_count = store.get_state().read_request_count;
    assert!(request_count <= 4, "request_count={request_count}");
}

#[tokio::test(flavor = "multi_thread")]
async fn end_a_savepoint_transaction_whose_commit_fails() {
    let store = TestStore::start().await;
    let session = &mut store.open_session("main");
    run_script(session, "CREATE TABLE t(a)").await;
    for code in [ErrorCode::HeadMoved, ErrorCode::StorageQuotaExceeded] {
        run_script(session, "SAVEPOINT work; INSERT INTO t VALUES (1)").await;
        store.get_state().next_commit_error = Some(code);
        get_error_code(session, "RELEASE work").await;
        assert_eq!(get_error_code(session, "RELEASE work").await, "SQLITE_ERROR");
        assert!(session.is_autocommit());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn roll_back_a_write_transaction_after_a_failed_allocation() {
    let store = TestStore::start().await;
    let engine = store.create_engine(|config| config.max_connection_bytes = 4 << 20);
    let session = &mut engine.open_session(create_address("main"), Position::Head);
    run_script(session, "CREATE TABLE t(a UNIQUE); CREATE VIRTUAL TABLE f USING fts5(a)").await;
    run_script(session, "BEGIN; INSERT INTO f VALUES ('word')").await;
    let sql = "INSERT INTO t VALUES (random()), (randomblob(5000000))";
    assert_eq!(get_error_code(session, sql).await, "SQLITE_NOMEM");
    assert!(session.is_autocommit());
    assert_eq!(query(session, "SELECT count(*) FROM f").await, "0");
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_the_tables_after_a_rollback_to_the_outermost_savepoint() {
    // The session's connection is new, or last had an empty snapshot.
    for (early_script, late_script) in [
        ("SELECT 1", "SAVEPOINT s"),
        ("CREATE TEMP TABLE pin(a)", "SAVEPOINT s"),
        ("SAVEPOINT s", "SAVEPOINT inner_savepoint"),
    ] {
        let store = TestStore::start().await;
        let session = &mut store.open_cold_session("main");
        run_script(session, early_script).await;
        run_script(&mut store.open_session("main"), "CREATE TABLE t AS SELECT 7").await;
        run_script(session, late_script).await;
        run_script(session, "PRAGMA user_version = 2; ROLLBACK TO s; RELEASE s").await;
        let names = query(&mut store.open_session("main"), "SELECT name FROM sqlite_schema").await;
        assert_eq!(names, "t", "{early_script}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn roll_back_to_the_outermost_savepoint_after_a_reset_to_an_empty_database() {
    let store = TestStore::start().await;
    store.fork_branch("test", "main");
    let session = &mut store.open_session("test");
    run_script(session, "CREATE TEMP TABLE pin(a); CREATE TABLE t(a)").await;
    store.fork_branch("test", "main");
    let script = "SAVEPOINT s; PRAGMA user_version = 2; CREATE TABLE discarded(a); ROLLBACK TO s;
        CREATE TABLE kept(a); RELEASE s";
    run_script(session, script).await;
    let names = query(&mut store.open_session("test"), "SELECT name FROM sqlite_schema").await;
    assert_eq!(names, "kept");
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_the_tables_after_an_idle_rollback_on_an_empty_database() {
    let store = TestStore::start().await;
    store.fork_branch("test", "main");
    let session = &mut store.open_session("test");
    run_script(session, "CREATE TEMP TABLE pin(a); CREATE TABLE t(a); SELECT * FROM t").await;
    store.fork_branch("test", "main");
    assert_eq!(get_error_code(session, "ROLLBACK").await, "SQLITE_ERROR");
    run_script(&mut store.open_session("test"), "CREATE TABLE kept(a)").await;
    run_script(session, "SAVEPOINT s; PRAGMA user_version = 2; ROLLBACK TO s; RELEASE s").await;
    let names = query(&mut store.open_session("test"), "SELECT name FROM sqlite_schema").await;
    assert_eq!(names, "kept");
}

#[tokio::test]
async fn reset_deferred_foreign_keys_after_an_empty_transaction() {
    let store = TestStore::start().await;
    for end in ["COMMIT", "ROLLBACK"] {
        let session = &mut store.open_session("main");
        run_script(session, &format!("PRAGMA defer_foreign_keys = ON; BEGIN; {end}")).await;
        assert_eq!(query(session, "PRAGMA defer_foreign_keys").await, "0", "{end}");
    }
}
