use pagefork_protocol::tenant::Position;
use pagefork_sqlite::{Arguments, Column, Row, RowVisitor, SqlError, SqlResult};
use pagefork_store_client::BranchAddress;
use pagefork_test_support::TEST_TIMEOUT;
use pagefork_types::TenantId;
use tokio::{task::JoinSet, time::timeout};

use crate::{
    format_bulk_insert, get_error_code, query, run_script,
    store::{TestStore, create_address},
    try_query,
};

#[tokio::test(flavor = "multi_thread")]
async fn refuse_a_cascading_drop_unless_the_session_has_set_foreign_keys() {
    for (action, setting, expected_rows) in
        [("CASCADE", "OFF", "1"), ("CASCADE", "ON", ""), ("SET NULL", "ON", "none")]
    {
        let store = TestStore::start().await;
        let mut session = store.open_session("main");
        let schema = format!(
            r#"CREATE TABLE "P""1"(id PRIMARY KEY); CREATE TABLE unused(id PRIMARY KEY);
            CREATE TABLE tree(id PRIMARY KEY, parent REFERENCES tree ON DELETE CASCADE);
            CREATE TABLE child(a REFERENCES "p""1" on delete {action}, b REFERENCES unused ON DELETE CASCADE);
            INSERT INTO "P""1" VALUES (1); INSERT INTO unused VALUES (1); INSERT INTO child VALUES (1, NULL);
            INSERT INTO tree VALUES (1, NULL), (2, 1); DROP TABLE tree; DROP TABLE unused;
            ALTER TABLE child DROP COLUMN b"#
        );
        run_script(&mut session, &schema).await;
        let drop_sql = r#"DROP TABLE IF EXISTS main.[p"1]"#;
        assert_eq!(get_error_code(&mut session, drop_sql).await, "SQLITE_CONSTRAINT_FOREIGNKEY");
        // SQLite ignores this pragma in a transaction.
        run_script(&mut session, "BEGIN; PRAGMA foreign_keys = OFF").await;
        assert_eq!(get_error_code(&mut session, drop_sql).await, "SQLITE_CONSTRAINT_FOREIGNKEY");
        run_script(&mut session, &format!("COMMIT; PRAGMA foreign_keys = {setting}; {drop_sql}"))
            .await;
        assert_eq!(query(&mut session, "SELECT ifnull(a, 'none') FROM child").await, expected_rows);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_files_extensions_and_process_settings() {
    let store = TestStore::start().await;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("other.db").display().to_string();
    let mut session = store.open_session("main");
    run_script(&mut session, "CREATE TABLE t(a); VACUUM").await;
    for sql in [
        &format!("ATTACH '{path}' AS other"),
        &format!("ATTACH 'file:' || '{path}?vfs=unix' AS other"),
        &format!("VACUUM INTO '{path}'"),
        &format!("VACUUM INTO 'file:{path}?vfs=unix'"),
        &format!("PRAGMA temp_store_directory = '{}'", directory.path().display()),
        "ATTACH '' AS other",
        "PRAGMA Hard_Heap_Limit = 1",
        "SELECT * FROM pragma_soft_heap_limit",
    ] {
        assert_eq!(get_error_code(&mut session, sql).await, "SQLITE_AUTH", "{sql}");
    }
    for sql in [
        &format!("SELECT load_extension('{path}')"),
        "DELETE FROM sqlite_schema",
        "SELECT FTS3_tokenizer('simple')",
        "SELECT * FROM sqlite_dbpage",
    ] {
        assert_eq!(get_error_code(&mut session, sql).await, "SQLITE_ERROR", "{sql}");
    }
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_fts3_tokenizer_in_a_schema() {
    let store = TestStore::start().await;
    let mut session = store.open_session("main");
    run_script(&mut session, "CREATE TEMP TABLE t(a, b DEFAULT (fts3_tokenizer('simple')))").await;
    assert_eq!(get_error_code(&mut session, "INSERT INTO t(a) VALUES (1)").await, "SQLITE_ERROR");
    run_script(
        &mut session,
        "CREATE VIRTUAL TABLE f USING fts4(a, tokenize=porter); INSERT INTO f VALUES ('running')",
    )
    .await;
    assert_eq!(query(&mut session, "SELECT a FROM f WHERE f MATCH 'run'").await, "running");
}

#[tokio::test(flavor = "multi_thread")]
async fn return_random_blobs() {
    let store = TestStore::start().await;
    let sql =
        "SELECT length(randomblob(-1)), length(randomblob(NULL)), length(randomblob('70000')),
        substr(randomblob(70000), -16) = zeroblob(16), randomblob(16) = randomblob(16)";
    assert_eq!(query(&mut store.open_session("main"), sql).await, "1|1|70000|0|0");
}

#[tokio::test(flavor = "multi_thread")]
async fn accept_durability_pragmas_without_effect() {
    let store = TestStore::start().await;
    let mut session = store.open_session("main");
    for (sql, expected) in [
        ("PRAGMA locking_mode = EXCLUSIVE", "normal"),
        ("PRAGMA journal_mode = WAL", "wal"),
        ("PRAGMA main.journal_mode = OFF", "wal"),
        ("PRAGMA synchronous = OFF", ""),
        ("PRAGMA synchronous", "2"),
        ("PRAGMA mmap_size = 1000000", "0"),
        ("PRAGMA cache_size = -1000000", ""),
        ("PRAGMA wal_checkpoint(TRUNCATE)", "0|-1|-1"),
        ("PRAGMA optimize", ""),
        ("PRAGMA no_such_pragma = 1", ""),
    ] {
        assert_eq!(query(&mut session, sql).await, expected, "{sql}");
    }
    run_script(
        &mut session,
        "CREATE TABLE t(a); INSERT INTO t VALUES (1); BEGIN; DELETE FROM t; ROLLBACK",
    )
    .await;
    assert_eq!(query(&mut store.open_cold_session("main"), "SELECT a FROM t").await, "1");
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_statements_past_the_size_limits() {
    let store = TestStore::start().await;
    let engine = store.create_engine(|config| config.max_connection_bytes = 16 << 20);
    let mut session = engine.open_session(create_address("main"), Position::Head);
    for (sql, expected) in [
        (format!("SELECT '{}'", "a".repeat(16 << 20)), "SQLITE_TOOBIG"),
        ("SELECT randomblob(70000000)".to_owned(), "SQLITE_TOOBIG"),
        (format!("SELECT 1{}", ", randomblob(1000000)".repeat(100)), "SQLITE_NOMEM"),
    ] {
        assert_eq!(get_error_code(&mut session, &sql).await, expected);
        assert_eq!(query(&mut session, "SELECT 1").await, "1");
    }
}

/// Suspends its statement on the first row, which keeps that row's values in memory.
struct SuspendingVisitor;

impl RowVisitor for SuspendingVisitor {
    fn visit_columns(&mut self, _columns: &[Column]) {}

    async fn visit_row(&mut self, _row: Row<'_>) -> SqlResult<()> {
        std::future::pending().await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_large_statements_past_the_tenant_limit_and_serve_others() {
    const LARGE_SQL: &str = "SELECT randomblob(20000000)";
    let store = TestStore::start().await;
    store.fork_branch("empty", "main");
    let engine = store.create_engine(|config| config.memory_budget_bytes = 80 << 20);
    let open_session = || engine.open_session(create_address("main"), Position::Head);
    let mut statements = JoinSet::new();
    for mut session in [(); 8].map(|()| open_session()) {
        statements.spawn(async move {
            session.execute(LARGE_SQL, Arguments::default(), &mut SuspendingVisitor).await
        });
    }
    // The tenant's limit for large statements holds one of them.
    for _ in 0..7 {
        let result = timeout(TEST_TIMEOUT, statements.join_next()).await.unwrap().unwrap().unwrap();
        assert!(matches!(result, Err(SqlError::Sql { code: "SQLITE_NOMEM", .. })), "{result:?}");
    }
    let mut session = open_session();
    run_script(&mut session, &format!("CREATE TABLE t(a); {}", format_bulk_insert(20_000))).await;
    assert_eq!(query(&mut session, "SELECT count(DISTINCT a) FROM t").await, "20000");
    let address = BranchAddress { tenant_id: TenantId(2), ..create_address("empty") };
    run_script(&mut engine.open_session(address, Position::Head), LARGE_SQL).await;
    assert!(statements.try_join_next().is_none());

    statements.shutdown().await;
    run_script(&mut session, LARGE_SQL).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn survive_deeply_nested_sql() {
    const DEPTH: usize = 30_000;
    let store = TestStore::start().await;
    let mut session = store.open_session("main");
    let nest =
        |open: &str, close: &str| format!("SELECT {}1{}", open.repeat(DEPTH), close.repeat(DEPTH));
    let tables: String =
        (1..DEPTH).map(|index| format!(", c{index} AS (SELECT * FROM c{})", index - 1)).collect();
    run_script(
        &mut session,
        &format!(
            "CREATE TABLE v0(a); PRAGMA writable_schema = ON;
             WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < {DEPTH})
             INSERT INTO sqlite_schema
             SELECT 'view', 'v' || i, 'v' || i, 0, format('CREATE VIEW v%d AS SELECT * FROM v%d', i, i - 1) FROM n;
             PRAGMA writable_schema = OFF"
        ),
    )
    .await;
    for sql in [
        nest("(", ")"),
        nest("(SELECT ", ")"),
        nest("1 + ", ""),
        nest("1 UNION SELECT ", ""),
        format!("SELECT json('{}')", "[".repeat(DEPTH)),
        format!("WITH c0 AS (SELECT 1){tables} SELECT * FROM c{}", DEPTH - 1),
        format!("SELECT * FROM v{DEPTH}"),
    ] {
        assert!(try_query(&mut session, &sql).await.is_err(), "{sql:.50}");
    }
    // SQLite itself has no limit on this recursion.
    let columns: String = (0..1000)
        .map(|index| format!("c{index} AS (c{}{}), ", index + 1, "+1".repeat(500)))
        .collect();
    assert_eq!(
        get_error_code(&mut session, &format!("CREATE TABLE t({columns} c1000)")).await,
        "SQLITE_NOMEM"
    );
    let pattern = format!("SELECT '{}' LIKE '{}'", "a".repeat(512), "%a".repeat(512));
    assert_eq!(query(&mut session, &pattern).await, "1");
    assert_eq!(query(&mut session, &format!("SELECT 0{}", " + 1".repeat(900))).await, "900");
}

#[tokio::test]
async fn release_the_small_blocks_of_a_large_statement() {
    let store = TestStore::start().await;
    let mut session = store.engine.open_session(create_address("main"), Position::Head);
    run_script(&mut session, "CREATE TABLE t(a)").await;
    let sql = format!("SELECT 1 IN (0{})", ",1".repeat(200_000));
    assert_eq!(query(&mut session, &sql).await, "1");
    let pool_bytes = store.engine.get_pool_bytes();
    assert!((1..3 << 20).contains(&pool_bytes), "pool_bytes={pool_bytes}");
}

#[tokio::test(flavor = "multi_thread")]
async fn visit_no_row_whose_value_cannot_be_allocated() {
    let store = TestStore::start().await;
    let engine = store.create_engine(|config| config.max_connection_bytes = 8 << 20);
    let mut session = engine.open_session(create_address("main"), Position::Head);
    let mut rows = Vec::new();
    let result = session
        .execute("SELECT zeroblob(9000000 + changes())", Default::default(), &mut rows)
        .await;
    assert!(
        matches!(result, Err(pagefork_sqlite::SqlError::Sql { code: "SQLITE_NOMEM", .. })),
        "{result:?}"
    );
    assert!(rows.is_empty());
}

/// Creates the table `users`, whose index follows `table_count` other tables in the schema.
async fn create_late_index(store: &TestStore, table_count: usize) {
    let columns = String::from_iter((0..200).map(|index| format!("c{index} DEFAULT '', ")));
    let tables = (0..table_count).map(|index| format!("CREATE TABLE t{index}({columns} c);"));
    let script = format!(
        "BEGIN; CREATE TABLE users(email); {} CREATE INDEX by_email ON users(email); COMMIT",
        String::from_iter(tables)
    );
    run_script(&mut store.open_session("main"), &script).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_indexes_current_with_a_writable_schema() {
    let store = TestStore::start().await;
    create_late_index(&store, 1000).await;
    let session = &mut store.open_session("main");
    run_script(session, "PRAGMA writable_schema = ON").await;
    for _ in 0..3 {
        query(session, "INSERT INTO users VALUES ('a')").await;
    }
    assert_eq!(query(&mut store.open_session("main"), "PRAGMA integrity_check(users)").await, "ok");
}

#[tokio::test(flavor = "multi_thread")]
async fn discard_the_schema_of_a_load_whose_read_failed() {
    let store = TestStore::start().await;
    create_late_index(&store, 200).await;
    let session = &mut store.open_cold_session("main");
    store.get_state().first_unreadable_page = Some(300);
    run_script(session, "PRAGMA writable_schema = ON; BEGIN").await;
    assert_eq!(get_error_code(session, "SELECT * FROM users").await, "PositionNotRetained");
    store.get_state().first_unreadable_page = None;
    query(session, "INSERT INTO users VALUES ('a')").await;
    assert_eq!(query(session, "SELECT email FROM users INDEXED BY by_email").await, "a");
}
