use std::time::Duration;

use pagefork_sqlite::{
    Arguments, Column, ExecutionSummary, Row, RowVisitor, SqlError, SqlResult, Value,
};
use pagefork_test_support::{TEST_TIMEOUT, wait_until};
use pagefork_types::error;

use crate::{get_error_code, query, run_script, store::TestStore};

const ENDLESS_ROWS: &str = "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n)";

#[tokio::test(flavor = "multi_thread")]
async fn bind_arguments_and_return_values() {
    let store = TestStore::start().await;
    let mut session = store.open_session("main");
    let values = [
        Value::Null,
        Value::Integer(i64::MIN),
        Value::Real(f64::INFINITY),
        Value::Text("".into()),
        Value::Text("é\0'".into()),
        Value::Blob(vec![].into()),
    ];
    let named = [("a".into(), values[4].clone()), ("$b".into(), values[5].clone())];
    let mut rows: Vec<Vec<Value<'_>>> = Vec::new();
    let arguments = Arguments { positional: &values[..4], named: &named };
    session.execute("SELECT ?, ?, ?, ?, :a, $b", arguments, &mut rows).await.unwrap();
    session.execute("SELECT CAST(x'ff' AS TEXT)", Arguments::default(), &mut rows).await.unwrap();
    assert_eq!(rows, [values.to_vec(), vec![Value::Blob(vec![0xff].into())]]);

    for (sql, arguments) in [
        ("SELECT ?", Arguments::default()),
        ("SELECT ?", Arguments { positional: &values, named: &[] }),
        ("SELECT :a, :c", Arguments { positional: &[], named: &named }),
        ("SELECT :a, ?", Arguments { positional: &values[..2], named: &named }),
    ] {
        let result = session.execute(sql, arguments, &mut ()).await;
        assert!(
            matches!(result, Err(SqlError::Sql { code: "ARGS_INVALID", .. })),
            "{sql}: {result:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn describe_statements_and_name_errors() {
    let store = TestStore::start().await;
    let mut session = store.open_session("main");
    run_script(&mut session, "CREATE TABLE t(a TEXT UNIQUE)").await;
    let summary =
        session.execute("INSERT INTO t VALUES (1), (2)", Arguments::default(), &mut ()).await;
    assert_eq!(summary, Ok(ExecutionSummary { affected_row_count: 2, last_insert_rowid: Some(2) }));

    let description =
        session.describe("DELETE FROM t WHERE a IN (?, :b) RETURNING a").await.unwrap();
    assert_eq!(description.parameter_names, [None, Some(":b".to_owned())]);
    assert!(!description.is_read_only);
    let columns = session.describe("SELECT a FROM t").await.unwrap().columns;
    assert_eq!(columns, [Column { name: "a".into(), declared_type: Some("TEXT".into()) }]);
    session.describe("PRAGMA foreign_keys = OFF").await.unwrap();
    assert_eq!(query(&mut session, "PRAGMA foreign_keys").await, "1");

    for (sql, expected) in [
        ("INSERT INTO t VALUES (1)", "SQLITE_CONSTRAINT_UNIQUE"),
        (" -- comment", "SQL_NO_STATEMENT"),
        ("DELETE FROM t; SELECT 1", "SQL_MANY_STATEMENTS"),
        ("DELETE FROM t\0 WHERE a = 5", "SQLITE_ERROR"),
        ("COMMIT", "SQLITE_ERROR"),
    ] {
        assert_eq!(get_error_code(&mut session, sql).await, expected, "{sql}");
    }
    assert_eq!(query(&mut session, "SELECT count(*) FROM t").await, "2");
    assert_eq!(
        get_error_code(&mut store.open_session("missing"), "SELECT 1").await,
        "BranchNotFound"
    );
}

/// Fails, or never returns, at the first row.
struct StoppingVisitor {
    is_blocking: bool,
}

impl RowVisitor for StoppingVisitor {
    fn visit_columns(&mut self, _columns: &[Column]) {}

    async fn visit_row(&mut self, _row: Row<'_>) -> SqlResult<()> {
        if self.is_blocking {
            std::future::pending::<()>().await;
        }
        Err(error!(TooLarge, "the response is too large").into())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn apply_nothing_when_the_visitor_fails() {
    let store = TestStore::start().await;
    let mut session = store.open_session("main");
    run_script(&mut session, "CREATE TABLE t(a); INSERT INTO t VALUES (1), (2)").await;
    for (prefix, sql, expected_autocommit) in [
        ("", "DELETE FROM t RETURNING a", true),
        ("BEGIN", "DELETE FROM t RETURNING a", true),
        ("BEGIN IMMEDIATE", "SELECT a FROM t", false),
    ] {
        run_script(&mut session, prefix).await;
        let result = session
            .execute(sql, Arguments::default(), &mut StoppingVisitor { is_blocking: false })
            .await;
        assert!(matches!(result, Err(SqlError::Store(_))), "{result:?}");
        assert_eq!(session.is_autocommit(), expected_autocommit, "{prefix}; {sql}");
        assert_eq!(query(&mut session, "SELECT count(*) FROM t").await, "2");
    }
}

struct PanickingVisitor;

impl RowVisitor for PanickingVisitor {
    fn visit_columns(&mut self, _columns: &[Column]) {}

    async fn visit_row(&mut self, _row: Row<'_>) -> SqlResult<()> {
        panic!("the visitor has a bug")
    }
}

/// The runtime has one thread, which therefore runs the later statements too.
#[tokio::test]
async fn apply_nothing_when_the_visitor_panics() {
    let store = TestStore::start().await;
    let (mut session, mut other) = (store.open_session("main"), store.open_session("main"));
    run_script(&mut other, "CREATE TABLE t(a); INSERT INTO t VALUES (1), (2)").await;
    let task = tokio::spawn(async move {
        session
            .execute("DELETE FROM t RETURNING a", Arguments::default(), &mut PanickingVisitor)
            .await
    });
    assert!(task.await.unwrap_err().is_panic());
    run_script(&mut other, "INSERT INTO t VALUES (3)").await;
    assert_eq!(query(&mut other, "SELECT count(*) FROM t").await, "3");
}

#[tokio::test(flavor = "multi_thread")]
async fn roll_back_a_cancelled_statement() {
    let store = TestStore::start().await;
    let mut other = store.open_session("main");
    run_script(&mut other, "CREATE TABLE t(a)").await;
    for sql in [
        &format!("{ENDLESS_ROWS} INSERT INTO t SELECT i FROM n"),
        "INSERT INTO t VALUES (1) RETURNING a",
    ] {
        let mut session = store.open_session("main");
        let mut visitor = StoppingVisitor { is_blocking: true };
        // Neither statement ends, so the timeout only chooses the point of cancellation.
        let statement = session.execute(sql, Arguments::default(), &mut visitor);
        tokio::time::timeout(Duration::from_millis(300), statement).await.unwrap_err();
        assert_eq!(get_error_code(&mut session, "SELECT 1").await, "SQLITE_INTERRUPT");
        wait_until(async || store.get_state().locks.is_empty(), TEST_TIMEOUT).await;
        assert_eq!(query(&mut other, "SELECT count(*) FROM t").await, "0");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn serve_requests_beside_endless_queries() {
    let store = TestStore::start().await;
    let mut queries = tokio::task::JoinSet::new();
    for _ in 0..4 {
        let mut session = store.open_session("main");
        queries.spawn(async move {
            query(&mut session, &format!("{ENDLESS_ROWS} SELECT count(*) FROM n")).await
        });
    }
    wait_until(async || store.get_state().lookup_count == 4, TEST_TIMEOUT).await;
    let mut session = store.open_session("main");
    run_script(
        &mut session,
        &format!("CREATE TABLE t(a); {}", "INSERT INTO t VALUES (1);".repeat(50)),
    )
    .await;
    assert_eq!(query(&mut session, "SELECT count(*) FROM t").await, "50");
    assert!(queries.try_join_next().is_none());
    // Returns only if the queries stop.
    queries.shutdown().await;
}

/// The edit of the expression leaves a value that this version would not compute, as another version's write does.
#[tokio::test(flavor = "multi_thread")]
async fn refuse_an_index_on_stored_values_that_differ_from_their_expression() {
    let store = TestStore::start().await;
    let script = "CREATE TABLE Orders(note, price REAL, total REAL AS (round(price, 1)) STORED);
        INSERT INTO orders(price) VALUES (2.25);
        PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET sql = replace(sql, ', 1)', ', 2)')";
    run_script(&mut store.open_session("main"), script).await;
    let session = &mut store.open_session("main");
    run_script(session, "BEGIN; CREATE INDEX by_note ON orders(note)").await;
    for key in ["(total)", "(note, total + 1)", "(note) WHERE total > 2.25"] {
        let sql = format!("CREATE INDEX by_total ON orders{key}");
        assert_eq!(get_error_code(session, &sql).await, "SQLITE_CONSTRAINT");
    }
    let script = "CREATE INDEX IF NOT EXISTS by_note ON orders(total);
        UPDATE orders SET note = note;
        CREATE INDEX by_total ON orders(total);
        UPDATE orders SET note = 'shipped';
        COMMIT";
    run_script(session, script).await;
    assert_eq!(query(session, "SELECT note FROM orders WHERE total = 2.25").await, "shipped");
    assert_eq!(query(session, "PRAGMA integrity_check").await, "ok");
}

#[tokio::test]
async fn index_a_stored_column_that_embeds_json_unless_its_values_differ() {
    let store = TestStore::start().await;
    let script = "CREATE TABLE t(n, price REAL AS (n -> '$') STORED,
            a TEXT AS (json_object('n', n)) STORED, v AS (a), c AS (json_array(b, '$' || price, 1)) STORED,
            b TEXT AS (json_object('b', v)) STORED);
        INSERT INTO t(n) VALUES (5);
        CREATE INDEX by_c ON t(c);
        DROP INDEX by_c;
        PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET sql = replace(sql, ', 1)', ', 2)')";
    run_script(&mut store.open_session("main"), script).await;
    let session = &mut store.open_session("main");
    assert_eq!(get_error_code(session, "CREATE INDEX by_c ON t(c)").await, "SQLITE_CONSTRAINT");
    run_script(session, "UPDATE t SET n = n; CREATE INDEX by_c ON t(c)").await;
    assert_eq!(query(session, "SELECT c FROM t").await, r#"[{"b":{"n":5}},"$5.0",2]"#);
}

#[tokio::test]
async fn index_stored_columns_that_use_an_application_collation() {
    let store = TestStore::start().await;
    let script = "CREATE TABLE t(name TEXT COLLATE nocase, bound AS (max(name, 'a')) STORED);
        CREATE TABLE u(name, prefix TEXT COLLATE nocase AS (substr(name, 1, 2)) STORED);
        INSERT INTO t(name) VALUES ('Ada');
        INSERT INTO u(name) VALUES ('Ada');
        PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET sql = replace(replace(sql, 'nocase', 'custom'), ', 2)', ', 1)')";
    run_script(&mut store.open_session("main"), script).await;
    let session = &mut store.open_session("main");
    run_script(session, "CREATE INDEX by_bound ON t(bound)").await;
    let sql = "CREATE INDEX by_prefix ON u(prefix COLLATE binary)";
    assert_eq!(get_error_code(session, sql).await, "SQLITE_CONSTRAINT");
    run_script(session, &format!("UPDATE u SET name = name; {sql}")).await;
}
