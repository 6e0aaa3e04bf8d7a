//! With SQLite pages that are smaller than stored pages, the last stored page extends past the database's end.

use crate::{query, run_script, store::TestStore};

/// Creates 9 pages of 1,024 bytes, and then undoes an insert whose leaf and overflow page follow them.
fn format_undone_insert() -> String {
    let tables = ["drafts", "a", "b", "documents", "c", "d", "e", "visits"];
    format!(
        "PRAGMA page_size = 1024; {}
        BEGIN; INSERT INTO a VALUES (1); SAVEPOINT attempt;
        INSERT INTO drafts VALUES (format('%.990c', 'x')), (format('%.950c', 'y'));
        ROLLBACK TO attempt; COMMIT",
        tables.map(|table| format!("CREATE TABLE {table} (body);")).concat()
    )
}

#[tokio::test]
async fn keep_a_row_whose_overflow_page_an_undone_cell_references() {
    let store = TestStore::start().await;
    let session = &mut store.open_session("main");
    run_script(session, &format_undone_insert()).await;
    let script =
        "INSERT INTO documents VALUES (format('%.1500c', 'd')); INSERT INTO visits VALUES (1)";
    run_script(session, script).await;
    assert_eq!(query(session, "SELECT body FROM documents").await, "d".repeat(1500));
}

#[tokio::test]
async fn store_zeros_after_the_end_of_the_database() {
    let store = TestStore::start().await;
    run_script(&mut store.open_session("main"), &format_undone_insert()).await;
    assert!(store.get_page("main", 2)[1024..].iter().all(|&byte| byte == 0));
}
