//! Transactions that free or rewrite more pages than the journal and the dirty pages hold in memory.

use std::collections::BTreeSet;

use pagefork_sqlite::Session;

use crate::{query, run_script, store::TestStore, try_query};

const DIGEST_SQL: &str =
    "SELECT count(*), sum(id * length(body)), sum(unicode(substr(body, 7))) FROM t";

/// Creates about 12 MB of rows in `t`, some with overflow pages. `kept` has a row after every 1,500 of them.
async fn create_tables(store: &TestStore, pragmas: &str) -> (Session, String) {
    let mut session = store.open_session("main");
    let schema = "CREATE TABLE t (id INTEGER PRIMARY KEY, body); CREATE TABLE kept (body)";
    run_script(&mut session, &format!("{pragmas}; {schema}")).await;
    let insert = "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 1500)
        INSERT INTO t (body) SELECT 'secret' || hex(randomblob(iif(i % 100, 450, 5000))) FROM n;
        INSERT INTO kept VALUES (randomblob(5000));";
    run_script(&mut session, &insert.repeat(7)).await;
    let digest = query(&mut session, DIGEST_SQL).await;
    (session, digest)
}

/// Returns the sizes of this process's open files in the store's directory.
fn measure_temporary_bytes(store: &TestStore) -> u64 {
    use std::os::unix::fs::MetadataExt;
    let paths = std::fs::read_dir("/proc/self/fd").unwrap().map(|entry| entry.unwrap().path());
    (paths.filter(|path| path.read_link().is_ok_and(|it| it.starts_with(store.get_directory()))))
        .filter_map(|path| Some(path.metadata().ok()?.blocks() * 512))
        .sum()
}

#[tokio::test]
async fn free_a_table_without_copying_it_and_erase_its_rows() {
    for sql in ["DROP TABLE t", "DELETE FROM t"] {
        let store = TestStore::start().await;
        let (mut session, _) = create_tables(&store, "").await;
        run_script(&mut session, &format!("BEGIN; {sql}")).await;
        let size_bytes = measure_temporary_bytes(&store);
        assert!(size_bytes < 1 << 20, "{sql}: size_bytes={size_bytes}");
        run_script(&mut session, "COMMIT").await;

        let pages = store.list_pages("main");
        assert!(!pages.concat().windows(6).any(|bytes| bytes == b"secret"), "{sql}");
        assert!(BTreeSet::from_iter(&pages).len() < 40, "{sql}");
        let session = &mut store.open_cold_session("main");
        assert_eq!(query(session, "PRAGMA integrity_check").await, "ok");
        assert_eq!(query(session, "SELECT sum(length(body)) FROM kept").await, "35000");
    }
}

#[tokio::test]
async fn roll_back_to_pages_that_the_journal_omits() {
    let pragmas =
        ["", "PRAGMA page_size = 1024", "PRAGMA page_size = 16384", "PRAGMA auto_vacuum = 2"];
    for pragmas in pragmas {
        let store = TestStore::start().await;
        let (mut session, digest) = create_tables(&store, pragmas).await;
        for sql in [
            "BEGIN; DROP TABLE t; ROLLBACK",
            "BEGIN; SAVEPOINT a; DELETE FROM t; PRAGMA incremental_vacuum; ROLLBACK TO a; COMMIT",
            "BEGIN; UPDATE t SET id = -id WHERE id < 5000; SAVEPOINT a; DELETE FROM t;
             INSERT INTO t VALUES (1, zeroblob(3000000)); ROLLBACK TO a;
             UPDATE t SET id = -id WHERE id < 0; COMMIT",
        ] {
            run_script(&mut session, sql).await;
            for session in [&mut session, &mut store.open_cold_session("main")] {
                assert_eq!(query(session, DIGEST_SQL).await, digest, "{pragmas}; {sql}");
                assert_eq!(query(session, "PRAGMA integrity_check").await, "ok");
            }
        }
    }
}

#[tokio::test]
async fn commit_nothing_after_a_rollback_that_cannot_read_the_snapshot() {
    for rollback in ["ROLLBACK TO a", "ROLLBACK"] {
        let store = TestStore::start().await;
        let (_, digest) = create_tables(&store, "").await;
        let session = &mut store.open_uncached_session("main");
        run_script(session, "BEGIN; SAVEPOINT a; DELETE FROM t").await;
        store.get_state().first_unreadable_page = Some(1500);
        let result = try_query(session, rollback).await;
        assert!(result.is_err() || rollback == "ROLLBACK", "{result:?}");
        store.get_state().first_unreadable_page = None;
        let _ = try_query(session, "COMMIT").await;
        run_script(session, "INSERT INTO kept VALUES (1)").await;
        for session in [session, &mut store.open_cold_session("main")] {
            assert_eq!(query(session, DIGEST_SQL).await, digest, "{rollback}");
            assert_eq!(query(session, "PRAGMA integrity_check").await, "ok");
        }
    }
}
