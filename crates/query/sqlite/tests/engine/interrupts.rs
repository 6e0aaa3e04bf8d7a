//! An interrupt fails a statement even if SQLite ignores it, and never follows a commit.

use pagefork_sqlite::Session;

use crate::{query, run_script, store::TestStore, try_query};

const NUMBERS: &str =
    "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 2000)";

/// The store requests the interrupt during the session's next page read or commit.
fn schedule_interrupt(store: &TestStore, session: &mut Session) {
    store.get_state().next_interrupt = Some(session.get_interrupt());
}

/// SQLite calls the progress handler after a commit if the statement's instruction count, which accumulates
/// in a pooled connection, has just passed a multiple of the interval.
#[tokio::test]
async fn report_success_of_a_write_that_is_interrupted_during_its_commit() {
    const COMMIT_COUNT: usize = 600;
    const INSERT: &str = "INSERT INTO t VALUES (1, 2, 3)";
    for (prefix, sql) in [
        (String::new(), INSERT),
        (format!("BEGIN; {INSERT}"), "COMMIT"),
        (format!("SAVEPOINT s; {INSERT}"), "RELEASE s"),
    ] {
        let store = TestStore::start().await;
        run_script(&mut store.open_session("main"), "CREATE TABLE t(a, b, c)").await;
        for _ in 0..COMMIT_COUNT {
            let session = &mut store.open_session("main");
            run_script(session, &prefix).await;
            schedule_interrupt(&store, session);
            query(session, sql).await;
            assert!(session.check_interrupt().is_err());
        }
        let row_count = query(&mut store.open_session("main"), "SELECT count(*) FROM t").await;
        assert_eq!(row_count, COMMIT_COUNT.to_string());
    }
}

#[tokio::test]
async fn discard_planner_statistics_whose_load_was_interrupted() {
    const SQL: &str = "SELECT * FROM t WHERE a = 1 AND b = 1";
    let store = TestStore::start().await;
    let script = format!(
        "CREATE TABLE t(a, b); CREATE INDEX selective ON t(a); CREATE INDEX other ON t(b); ANALYZE;
        {NUMBERS} INSERT INTO sqlite_stat1 SELECT 'dropped', i, '1 1' FROM n;
        INSERT INTO sqlite_stat1 VALUES ('t', 'selective', '9000 1'), ('t', 'other', '9000 9000')"
    );
    run_script(&mut store.open_session("main"), &script).await;
    let session = &mut store.open_cold_session("main");
    schedule_interrupt(&store, session);
    let _ = try_query(session, SQL).await;
    session.clear_interrupt();
    let plan = query(session, &format!("EXPLAIN QUERY PLAN {SQL}")).await;
    assert!(plan.contains("selective"), "{plan}");
}

/// The deadline of the speculation interrupts the compilation, and SQLite reports another error.
#[tokio::test]
async fn repeat_a_speculative_write_whose_compilation_was_interrupted() {
    let store = TestStore::start().await;
    let format_list = |count, format_item: fn(usize) -> String| {
        Vec::from_iter((1..=count).map(format_item)).join(",")
    };
    let script = format!(
        "CREATE TABLE features ({}); CREATE TABLE readings AS SELECT 1 AS id, 2 AS time, 3 AS value;
        INSERT INTO features SELECT {} FROM readings WHERE id IN ({})
        WINDOW history AS (PARTITION BY id ORDER BY time)",
        format_list(120, |index| format!("change_{index}")),
        format_list(120, |index| format!("value - lag(value, {index}) OVER history")),
        format_list(100_000, |index| index.to_string()),
    );
    let session = &mut store.open_session("main");
    run_script(session, &script).await;
    assert_eq!(query(session, "SELECT count(*) FROM features").await, "1");
}
