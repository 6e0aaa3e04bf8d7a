//! Erasure in files with so many pages that a B-tree page can begin like an overflow page.

use crate::{query, run_script, store::TestStore};

/// The first four bytes of a table's leaf page that has no freeblock and fewer than 256 cells.
const TABLE_LEAF_PREFIX: u32 = 13 << 24;

fn count_secrets(store: &TestStore) -> usize {
    store.list_pages("main").concat().windows(6).filter(|bytes| bytes == b"secret").count()
}

#[tokio::test]
async fn erase_deleted_rows_from_every_kind_of_page() {
    let store = TestStore::start().await;
    let schema = "CREATE TABLE people (id INTEGER PRIMARY KEY, team, name, notes);
        CREATE INDEX by_team ON people (team DESC, name COLLATE NOCASE);
        CREATE TABLE names (name PRIMARY KEY) WITHOUT ROWID";
    run_script(&mut store.open_session("main"), schema).await;
    store.extend_file("main", TABLE_LEAF_PREFIX + (1 << 24));
    let session = &mut store.open_cold_session("main");
    let insert = "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 6000)
        INSERT INTO people SELECT i * 7919 % 6007, i % 7,
            printf('%c%d%s%.90c', char(65 + i % 58), i * 31 % 6007, iif(i % 2, 'secret', ''), 'x'),
            iif(i % 50 = 1, replace(hex(zeroblob(1000)), '00', 'secret'), NULL) FROM n;
        INSERT INTO names SELECT name FROM people";
    run_script(session, insert).await;
    // The unallocated region of a B-tree page lies between its cell pointers and its cells.
    for page in store.list_pages("main").iter().skip(1) {
        let read_u16 =
            |offset: usize| usize::from(u16::from_be_bytes([page[offset], page[offset + 1]]));
        let header_bytes = match page[0] {
            2 | 5 => 12,
            10 | 13 => 8,
            _ => continue,
        };
        let region = &page[header_bytes + 2 * read_u16(3)..read_u16(5)];
        assert!(region.iter().all(|&byte| byte == 0), "page type {}", page[0]);
    }
    for remainder in 0..20 {
        let delete = format!(
            "DELETE FROM names WHERE name IN (SELECT name FROM people WHERE id % 20 = {remainder}) AND name LIKE '%secret%';
            DELETE FROM people WHERE id % 20 = {remainder} AND name LIKE '%secret%'"
        );
        run_script(session, &delete).await;
    }
    assert_eq!(count_secrets(&store), 0);
    let sql = "SELECT count(*) FROM people INDEXED BY by_team JOIN names USING (name) WHERE notes IS NULL";
    assert_eq!(query(&mut store.open_cold_session("main"), sql).await, "3000");
}

#[tokio::test]
async fn keep_an_overflow_page_that_has_the_bytes_of_a_leaf() {
    let mut has_leaf_header = false;
    for (first_pattern, second_pattern) in [
        ("00100000", "00001000"),
        ("00001000", "00000010"),
        ("00000010", "10000000"),
        ("10000000", "00100000"),
    ] {
        let store = TestStore::start().await;
        run_script(
            &mut store.open_session("main"),
            "CREATE TABLE t (value); INSERT INTO t VALUES (1)",
        )
        .await;
        store.extend_file("main", TABLE_LEAF_PREFIX - 3);
        // The second update overwrites the overflow pages, and writes no page that refers to them.
        for pattern in [first_pattern, second_pattern] {
            let blob = format!("x'{}{}'", "00".repeat(4096), pattern.repeat(5000));
            query(&mut store.open_cold_session("main"), &format!("UPDATE t SET value = {blob}"))
                .await;
            let sql = format!("SELECT value = {blob} FROM t");
            assert_eq!(query(&mut store.open_cold_session("main"), &sql).await, "1");
            let pages = store.list_pages("main");
            has_leaf_header |=
                pages.iter().any(|page| page.starts_with(&[13, 0, 0, 0, 0, 16, 0, 0]));
        }
    }
    assert!(has_leaf_header);
}
