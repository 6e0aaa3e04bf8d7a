//! The functions whose time in stock SQLite is the product of their arguments' lengths.

use std::{future::poll_fn, pin::pin, task::Poll};

use pagefork_sqlite::Arguments;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::{get_error_code, query, run_script, store::TestStore, try_query};

/// Returns a SQL expression. Its few fragments make matches likely, and include malformed UTF-8.
fn generate_value(random: &mut StdRng, max_fragment_count: usize, is_utf8: bool) -> String {
    const FRAGMENTS: [&str; 14] = [
        "61", "61", "62", "31", "20", "00", "c3a9", "c3", "a9", "e282ac", "efbfbd", "c0a0", "ff",
        "eda080",
    ];
    let fragment_count = random.random_range(0..=max_fragment_count);
    let mut digits: String =
        (0..fragment_count).map(|_| *FRAGMENTS.choose(random).unwrap()).collect();
    if !is_utf8 && !digits.len().is_multiple_of(4) {
        digits += "00";
    }
    match random.random_range(0..12) {
        0 => ["NULL", "1", "11", "1.1", "zeroblob(2)"].choose(random).unwrap().to_string(),
        1..4 => format!("x'{digits}'"),
        _ => format!("CAST(x'{digits}' AS TEXT)"),
    }
}

#[tokio::test]
async fn match_stock_sqlite_on_random_arguments() {
    for encoding in ["UTF-8", "UTF-16le", "UTF-16be"] {
        let store = TestStore::start().await;
        let mut session = store.open_session("main");
        let stock = rusqlite::Connection::open_in_memory().unwrap();
        let setup = format!("PRAGMA encoding = '{encoding}'; CREATE TABLE t(a); BEGIN");
        run_script(&mut session, &setup).await;
        stock.execute_batch(&setup).unwrap();
        let mut random = StdRng::seed_from_u64(1);
        for index in 0..3000 {
            let text_length = if index % 4 == 0 { 100 } else { 6 };
            let [text, pattern, replacement] = [text_length, 3, 3]
                .map(|length| generate_value(&mut random, length, encoding == "UTF-8"));
            let calls = ["instr", "ltrim", "rtrim", "trim", "unhex"]
                .map(|name| format!("{name}({text}, {pattern})"))
                .into_iter()
                .chain([format!("replace({text}, {pattern}, {replacement})")]);
            let descriptions: Vec<_> =
                calls.map(|call| format!("typeof({call}) || hex({call})")).collect();
            let sql = format!("SELECT {}", descriptions.join(" || ' ' || "));
            let expected: String = stock.query_row(&sql, [], |row| row.get(0)).unwrap();
            assert_eq!(query(&mut session, &sql).await, expected, "{encoding}: {sql}");
        }
    }
}

#[tokio::test]
async fn use_replaced_functions_and_like_in_indexes() {
    let store = TestStore::start().await;
    let mut session = store.open_session("main");
    let script = "PRAGMA trusted_schema = OFF;
        CREATE TABLE t(a TEXT COLLATE NOCASE UNIQUE, b AS (instr(a, 'b')));
        CREATE INDEX i ON t(trim(replace(a, '-', ''), 'x'));
        INSERT INTO t VALUES ('x-ab-x')";
    run_script(&mut session, script).await;
    for condition in ["a LIKE 'x-%'", "trim(replace(a, '-', ''), 'x') = 'ab'"] {
        let sql = format!("SELECT b FROM t WHERE {condition}");
        assert_eq!(query(&mut session, &sql).await, "4");
        let plan = query(&mut session, &format!("EXPLAIN QUERY PLAN {sql}")).await;
        assert!(plan.contains("SEARCH t USING"), "{plan}");
    }
}

#[tokio::test]
async fn finish_or_refuse_searches_that_would_take_hours() {
    let store = TestStore::start().await;
    let mut session = store.open_session("main");
    let (text, pattern) = ("hex(zeroblob(10000000))", "hex(zeroblob(5000000)) || '1'");
    let sql = format!("SELECT instr({text}, {pattern}), length(replace({text}, {pattern}, ''))");
    assert_eq!(query(&mut session, &sql).await, "0|20000000");
    let sql = format!("SELECT replace({text}, '0', {pattern})");
    assert_eq!(get_error_code(&mut session, &sql).await, "SQLITE_TOOBIG");
    for operator in ["LIKE", "GLOB"] {
        let sql = format!("SELECT '0' {operator} hex(zeroblob(512))");
        assert_eq!(query(&mut session, &sql).await, "0");
        let error = try_query(&mut session, &format!("{sql} || '0'")).await.unwrap_err();
        assert!(format!("{error:?}").contains("pattern too complex"), "{error:?}");
    }
}

#[tokio::test]
async fn cancel_searches_that_would_take_hours() {
    const POLL_COUNT: usize = 100;
    let store = TestStore::start().await;
    for name in ["ltrim", "rtrim", "trim", "unhex"] {
        let (mut session, mut visitor) = (store.open_session("main"), ());
        run_script(&mut session, "BEGIN; SELECT 1").await;
        let sql = format!("SELECT {name}(printf('%4000000s', ''), hex(zeroblob(200000)) || ' ')");
        let mut statement = pin!(session.execute(&sql, Arguments::default(), &mut visitor));
        for _ in 0..POLL_COUNT {
            let result = poll_fn(|context| Poll::Ready(statement.as_mut().poll(context))).await;
            assert!(result.is_pending(), "{sql}: {result:?}");
        }
    }
}

#[tokio::test]
async fn match_stock_sqlite_on_change_counters() {
    const COUNTERS_SQL: &str =
        "SELECT concat_ws(' ', changes(), total_changes(), last_insert_rowid(),
        (SELECT group_concat(count) FROM counts))";
    let store = TestStore::start().await;
    let mut session = store.open_session("main");
    let stock = rusqlite::Connection::open_in_memory().unwrap();
    for sql in [
        "CREATE TABLE t(a); CREATE TABLE counts(count DEFAULT (changes()))",
        "CREATE TRIGGER record AFTER INSERT ON t BEGIN
           INSERT INTO counts VALUES (changes());
           DELETE FROM t WHERE a = 0;
           INSERT INTO counts VALUES (changes()), (total_changes());
         END",
        "INSERT INTO t VALUES (1), (2), (3)",
        "INSERT INTO t VALUES (changes()), (changes())",
        "INSERT INTO counts DEFAULT VALUES",
        "CREATE VIRTUAL TABLE words USING fts4(a)",
        "UPDATE t SET a = changes() + 1",
        "DROP TABLE words",
        "VACUUM",
    ] {
        // Another session leaves its own counts on the pooled connection.
        query(&mut store.open_session("main"), "SELECT changes()").await;
        run_script(&mut session, sql).await;
        stock.execute_batch(sql).unwrap();
        let expected: String = stock.query_row(COUNTERS_SQL, [], |row| row.get(0)).unwrap();
        assert_eq!(query(&mut session, COUNTERS_SQL).await, expected, "{sql}");
    }
}
