use pagefork_protocol::tenant::Position;
use pagefork_types::TenantId;

use crate::{
    get_error_code, query, run_script,
    store::{TestStore, create_address},
    try_query,
};

/// Runs one script on each of two siblings, so that they have equal change counters and schema
/// cookies, and then alternates `sql` between them.
async fn compare_siblings(parent_script: &str, scripts: [&str; 2], sql: &str, expected: [&str; 2]) {
    let store = TestStore::start().await;
    run_script(&mut store.open_session("main"), &format!("CREATE TABLE t(a); {parent_script}"))
        .await;
    let branches = ["left", "right"];
    for (branch, script) in branches.iter().zip(scripts) {
        store.fork_branch(branch, "main");
        run_script(&mut store.open_session(branch), script).await;
    }
    assert_eq!(store.get_header_page("left")[..100], store.get_header_page("right")[..100]);

    // A session with a temporary table keeps its connection through a reset.
    store.fork_branch("alias", "main");
    let mut pinned_session = store.open_session("alias");
    run_script(&mut pinned_session, "CREATE TEMP TABLE pin(a)").await;
    for (branch, expected) in branches.iter().zip(expected).cycle().take(4) {
        assert_eq!(query(&mut store.open_session(branch), sql).await, expected, "{branch}");
        store.fork_branch("alias", branch);
        assert_eq!(query(&mut pinned_session, sql).await, expected, "alias of {branch}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn separate_siblings_with_equal_headers() {
    let inserts = ["INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (2)"];
    compare_siblings("", inserts, "SELECT a FROM t", ["1", "2"]).await;
    let views = ["CREATE VIEW v AS SELECT 1", "CREATE VIEW v AS SELECT 2, 3"];
    compare_siblings("", views, "SELECT * FROM v", ["1", "2|3"]).await;
    let edits = [1, 2].map(|value| {
        format!("PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = 'CREATE VIEW v AS SELECT {value}' WHERE name = 'v'")
    });
    compare_siblings(
        "CREATE VIEW v AS SELECT 0",
        [&edits[0], &edits[1]],
        "SELECT * FROM v",
        ["1", "2"],
    )
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn separate_the_virtual_table_caches_of_siblings() {
    let schema =
        "CREATE VIRTUAL TABLE f USING fts5(a, b); INSERT INTO f VALUES ('x', 'y'), ('y', 'x')";
    let changes = ["INSERT INTO f VALUES ('x', 'z')", "DELETE FROM f WHERE rowid = 1"];
    compare_siblings(schema, changes, "SELECT group_concat(rowid) FROM f('x')", ["1,2,3", "2"])
        .await;
    let options = ["bm25(9, 1)", "bm25(1, 9)"]
        .map(|rank| format!("INSERT INTO f(f, rank) VALUES ('rank', '{rank}')"));
    let sql = "SELECT rowid FROM f('x') ORDER BY rank LIMIT 1";
    compare_siblings(schema, [&options[0], &options[1]], sql, ["1", "2"]).await;
    let schema = "CREATE VIRTUAL TABLE r USING rtree(id, low, high)";
    let inserts = ["INSERT INTO r VALUES (1, 0, 5)", "INSERT INTO r VALUES (2, 0, 5)"];
    compare_siblings(schema, inserts, "SELECT id FROM r WHERE low < 3", ["1", "2"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn discard_a_schema_that_was_not_committed() {
    let store = TestStore::start().await;
    run_script(&mut store.open_session("main"), "CREATE TABLE t(a); INSERT INTO t VALUES (1)")
        .await;
    for script in [
        "BEGIN; ALTER TABLE t ADD b; SELECT * FROM t; ROLLBACK",
        "BEGIN; SAVEPOINT s; DROP TABLE t; ROLLBACK TO s; UPDATE t SET a = 1; COMMIT",
        "BEGIN; ALTER TABLE t ADD b",
        "PRAGMA writable_schema = ON; BEGIN; UPDATE sqlite_schema SET sql = 'CREATE TABLE t(a, b)';
         PRAGMA writable_schema = RESET; SELECT b FROM t; ROLLBACK",
    ] {
        run_script(&mut store.open_session("main"), script).await;
        assert_eq!(
            query(&mut store.open_session("main"), "SELECT * FROM t").await,
            "1",
            "{script}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_session_state_out_of_the_pool() {
    const STATE_SQL: &str =
        "SELECT last_insert_rowid(), changes(), total_changes(), 'a' LIKE 'A', *
        FROM pragma_foreign_keys, pragma_recursive_triggers, pragma_analysis_limit";
    let store = TestStore::start().await;
    let mut session = store.open_session("main");
    run_script(
        &mut session,
        "CREATE TABLE t(a); INSERT INTO t VALUES (1); INSERT INTO t VALUES (2), (3);
         PRAGMA foreign_keys = OFF; PRAGMA case_sensitive_like = ON; PRAGMA analysis_limit = 7;
         PRAGMA busy_timeout = 9; BEGIN; PRAGMA recursive_triggers = ON; PRAGMA foreign_keys = ON; END",
    )
    .await;
    let state = session.export_state().unwrap();
    let restored =
        store.create_engine(|_| {}).restore_session(create_address("main"), Position::Head, state);
    for mut session in [session, restored] {
        assert_eq!(query(&mut store.open_session("main"), STATE_SQL).await, "0|0|0|1|1|0|0");
        assert_eq!(query(&mut session, STATE_SQL).await, "3|2|3|0|0|1|7");
        assert_eq!(query(&mut session, "PRAGMA busy_timeout").await, "9");
    }

    for (script, release_script) in [
        ("CREATE TEMP TABLE u(a)", "DROP TABLE u"),
        (
            "CREATE TRIGGER temp.u BEFORE DELETE ON t BEGIN SELECT raise(ABORT, 'u'); END",
            "DROP TRIGGER u",
        ),
        ("PRAGMA defer_foreign_keys = ON", "BEGIN; SELECT * FROM t; COMMIT"),
    ] {
        let (mut session, mut other) = (store.open_session("main"), store.open_session("main"));
        run_script(&mut session, script).await;
        assert_eq!(session.export_state(), None, "{script}");
        assert_eq!(query(&mut other, "PRAGMA defer_foreign_keys").await, "0");
        assert_eq!(query(&mut other, "SELECT count(*) FROM temp.sqlite_schema").await, "0");
        run_script(&mut session, release_script).await;
        assert!(session.export_state().is_some(), "{script}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_a_setting_when_a_value_only_queries_it() {
    let store = TestStore::start().await;
    run_script(&mut store.open_session("main"), "CREATE TABLE t(a)").await;
    for (name, query_value) in [("max_page_count", 0), ("analysis_limit", -1)] {
        let (mut session, mut other) = (store.open_session("main"), store.open_session("main"));
        let (sql, plain_sql) = (format!("PRAGMA {name} = {query_value}"), format!("PRAGMA {name}"));
        run_script(&mut session, &format!("PRAGMA {name} = 5; {sql}")).await;
        run_script(&mut other, &sql).await;
        assert_ne!(query(&mut other, &plain_sql).await, "5", "{name} reached another session");

        let state = session.export_state().unwrap();
        let engine = store.create_engine(|_| {});
        let mut restored = engine.restore_session(create_address("main"), Position::Head, state);
        assert_eq!(query(&mut restored, &plain_sql).await, "5", "{name}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn share_connections_between_branches_but_not_tenants() {
    let store = TestStore::start().await;
    // The schema outweighs the pages and statements that a migration adds to its connection.
    let schema: String = (0..500).map(|index| format!("CREATE TABLE t{index}(a);")).collect();
    run_script(&mut store.open_session("main"), &format!("{schema} CREATE TABLE t(a)")).await;
    let engine = store.create_engine(|_| {});
    let measure_pool = async |branch, tenant_id, sql| {
        let address = pagefork_store_client::BranchAddress { tenant_id, ..create_address(branch) };
        run_script(&mut engine.open_session(address, Position::Head), sql).await;
        engine.get_pool_bytes()
    };
    let connection_bytes = measure_pool("main", TenantId(1), "SELECT * FROM t").await;
    store.fork_branch("child", "main");
    let migration = "SELECT * FROM t; INSERT INTO t VALUES (1); CREATE INDEX i ON t(a); ALTER TABLE t ADD b; SELECT b FROM t";
    assert!(
        (connection_bytes..connection_bytes * 3 / 2)
            .contains(&measure_pool("child", TenantId(1), migration).await)
    );
    assert!(measure_pool("child", TenantId(2), "SELECT * FROM t").await > connection_bytes * 3 / 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn bound_the_pool() {
    const POOL_BYTES: u64 = 2 << 20;
    let store = TestStore::start().await;
    let engine = store.create_engine(|config| config.pool_bytes = POOL_BYTES);
    run_script(&mut store.open_session("main"), "CREATE TABLE t(a)").await;
    for index in 0..100 {
        store.fork_branch("child", "main");
        let mut session = engine.open_session(create_address("child"), Position::Head);
        run_script(&mut session, &format!("CREATE TABLE t{index}(a)")).await;
        assert_eq!(
            get_error_code(&mut session, &format!("SELECT * FROM t{}", index + 1)).await,
            "SQLITE_ERROR"
        );
    }
    assert!((POOL_BYTES / 2..=POOL_BYTES).contains(&engine.get_pool_bytes()));
}

#[tokio::test(flavor = "multi_thread")]
async fn leave_the_memory_of_a_tenant_to_its_statements() {
    let store = TestStore::start().await;
    let engine = store.create_engine(|config| {
        (config.memory_budget_bytes, config.pool_bytes) = (16 << 20, 4 << 20)
    });
    run_script(&mut store.open_session("main"), "CREATE TABLE t(a)").await;
    for index in 0..300 {
        store.fork_branch("child", "main");
        let mut session = engine.open_session(create_address("child"), Position::Head);
        run_script(&mut session, &format!("CREATE TABLE t{index}(a); SELECT * FROM t")).await;
    }
    assert!(engine.get_pool_bytes() > 3 << 20);
    let session = &mut engine.open_session(create_address("main"), Position::Head);
    assert_eq!(query(session, "SELECT length(randomblob(6000000))").await, "6000000");
}

#[tokio::test(flavor = "multi_thread")]
async fn discard_statements_that_were_compiled_with_deferred_keys() {
    for setup in ["SELECT 1", "CREATE TEMP TABLE pin(a)"] {
        let store = TestStore::start().await;
        let schema = "CREATE TABLE parents(id INTEGER PRIMARY KEY);
            CREATE TABLE children(parent_id REFERENCES parents)";
        run_script(&mut store.open_session("main"), schema).await;
        let (mut session, insert) = (store.open_session("main"), "INSERT INTO children VALUES (1)");
        let script = format!("{setup}; BEGIN; PRAGMA defer_foreign_keys = ON");
        run_script(&mut session, &script).await;
        query(&mut session, insert).await;
        run_script(&mut session, "DELETE FROM children; COMMIT").await;
        for mut session in [store.open_session("main"), session] {
            query(&mut session, "BEGIN").await;
            assert!(get_error_code(&mut session, insert).await.starts_with("SQLITE_CONSTRAINT"));
            assert_eq!(query(&mut session, "SELECT count(*) FROM children").await, "0");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn discard_statements_on_a_redefined_view_without_tables() {
    let create_view = |value| {
        format!(
            "DROP VIEW IF EXISTS v; CREATE VIEW v AS WITH c(a) AS (VALUES ({value}), (0)) SELECT a FROM c"
        )
    };
    let sql = "SELECT a FROM v WHERE a > 0";
    for setup in ["SELECT 1", "CREATE TEMP TABLE pin(a)", "BEGIN"] {
        let store = TestStore::start().await;
        let mut session = store.open_session("main");
        run_script(&mut session, &format!("CREATE TABLE t(a); {setup}")).await;
        for value in ["1", "2"] {
            run_script(&mut session, &create_view(value)).await;
            assert_eq!(query(&mut session, sql).await, value, "{setup}");
        }
        run_script(&mut session, &format!("SAVEPOINT s; {}", create_view("3"))).await;
        assert_eq!(query(&mut session, sql).await, "3", "{setup}");
        run_script(&mut session, "ROLLBACK TO s").await;
        assert_eq!(query(&mut session, sql).await, "2", "{setup}");
        run_script(&mut session, "RELEASE s; DROP VIEW v").await;
        assert_eq!(get_error_code(&mut session, sql).await, "SQLITE_ERROR", "{setup}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn check_a_full_text_index_after_a_sibling_changed_it() {
    let store = TestStore::start().await;
    let schema = "CREATE VIRTUAL TABLE f USING fts5(a); INSERT INTO f VALUES ('x')";
    run_script(&mut store.open_session("main"), schema).await;
    store.fork_branch("fork", "main");
    for sql in ["PRAGMA integrity_check", "SELECT * FROM pragma_integrity_check"] {
        let script = "INSERT INTO f VALUES ('y'); SELECT * FROM f('y')";
        run_script(&mut store.open_session("fork"), script).await;
        assert_eq!(query(&mut store.open_session("main"), sql).await, "ok");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn pool_no_connection_that_has_used_a_stored_virtual_table() {
    for module in ["rtree(id, low, high)", "fts3(a)", "fts4(a)", "fts5(a)"] {
        let store = TestStore::start().await;
        let schema = format!("CREATE TABLE t(a); CREATE VIRTUAL TABLE v USING {module}");
        run_script(&mut store.open_session("main"), &schema).await;
        query(&mut store.open_session("main"), "SELECT * FROM t, json_each(a)").await;
        // The cached statements outnumber those that the check examines first.
        for value in 0..10 {
            query(&mut store.open_session("main"), &format!("SELECT {value} FROM t")).await;
        }
        assert!(store.engine.get_pool_bytes() > 0, "{module}");
        query(&mut store.open_session("main"), "SELECT * FROM v").await;
        assert_eq!(store.engine.get_pool_bytes(), 0, "{module}");
    }
}

/// Compares the connection that has run each script with one that parses the schema anew.
#[tokio::test(flavor = "multi_thread")]
async fn pool_a_changed_schema_only_if_all_of_it_was_committed() {
    const SCHEMA: &str = "CREATE TABLE t(a); INSERT INTO t VALUES (1), (1); CREATE TABLE log(a);
        CREATE VIEW v AS SELECT * FROM t; CREATE VIEW constant AS SELECT 1;
        CREATE TRIGGER first AFTER INSERT ON t BEGIN INSERT INTO log VALUES (1); END";
    const STATEMENTS: [&str; 9] = [
        "SELECT * FROM constant",
        "SELECT * FROM v",
        "SELECT * FROM u",
        "SELECT a FROM t INDEXED BY i",
        "BEGIN",
        "INSERT INTO t(a) VALUES (2)",
        "DELETE FROM t",
        "SELECT * FROM log",
        "ROLLBACK",
    ];
    for (script, expected_pooling) in [
        (&["CREATE TABLE u AS SELECT 7"][..], true),
        (&["BEGIN", "CREATE INDEX i ON t(a)", "ALTER TABLE t ADD b DEFAULT 3", "COMMIT"], true),
        (
            &["BEGIN", "SELECT * FROM v", "DROP TABLE t", "CREATE TABLE t AS SELECT 4 a, 5", "END"],
            true,
        ),
        (
            &[
                "BEGIN",
                STATEMENTS[0],
                "DROP VIEW constant",
                "CREATE VIEW constant AS SELECT 2",
                "END",
            ],
            true,
        ),
        (&["CREATE TRIGGER second AFTER INSERT ON t BEGIN INSERT INTO log VALUES (2); END"], true),
        (&["DROP TRIGGER first"], true),
        // It opens the temporary database.
        (&["ALTER TABLE t RENAME TO u"], false),
        (&["BEGIN", "DROP VIEW constant", "ROLLBACK"], false),
        (&["SAVEPOINT s", "DROP VIEW v", "ROLLBACK TO s", "DELETE FROM t", "RELEASE s"], false),
        (&["BEGIN", "UPDATE t SET a = 2", "ALTER TABLE t ADD b DEFAULT 0 CHECK (b)", "END"], false),
        (&["CREATE VIRTUAL TABLE u USING fts5(a)"], false),
        (&["CREATE VIRTUAL TABLE u USING rtree(id, low, high)"], false),
    ] {
        let store = TestStore::start().await;
        run_script(&mut store.open_session("main"), SCHEMA).await;
        let engines = [(); 2].map(|()| store.create_engine(|_| {}));
        let [mut writer, mut reader, mut expected_reader] = [0, 0, 1]
            .map(|index| engines[index].open_session(create_address("main"), Position::Head));
        for sql in script {
            assert_eq!(try_query(&mut writer, sql).await.is_err(), sql.contains("CHECK"), "{sql}");
        }
        assert_eq!(engines[0].get_pool_bytes() > 0, expected_pooling, "{script:?}");
        let mut expected_results = Vec::new();
        for sql in STATEMENTS {
            expected_results.push(try_query(&mut expected_reader, sql).await);
        }
        for (sql, expected) in STATEMENTS.into_iter().zip(expected_results) {
            assert_eq!(try_query(&mut reader, sql).await, expected, "{sql} after {script:?}");
        }
    }
}
