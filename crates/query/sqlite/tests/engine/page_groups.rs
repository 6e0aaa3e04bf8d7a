//! A cache miss shares its storage request with the pages that are likely to follow.

use crate::{query, run_script, store::TestStore};

#[tokio::test(flavor = "multi_thread")]
async fn read_the_scattered_leaves_of_a_schema_in_one_request() {
    let store = TestStore::start().await;
    let mut writer = store.open_session("main");
    for index in 0..12 {
        let sql = format!(
            "CREATE TABLE t{index} (v DEFAULT '{}'); INSERT INTO t{index} VALUES (zeroblob(200000))",
            "x".repeat(3000)
        );
        run_script(&mut writer, &sql).await;
    }
    store.get_state().read_request_count = 0;
    let mut reader = store.open_cold_session("main");
    assert_eq!(query(&mut reader, "SELECT count(*) FROM sqlite_schema").await, "12");
    assert_eq!(store.get_state().read_request_count, 2, "expected the root, then the leaves");
}

#[tokio::test(flavor = "multi_thread")]
async fn read_adjacent_pages_together_and_ignore_their_errors() {
    let store = TestStore::start().await;
    let sql = "CREATE TABLE a AS SELECT 1 AS v; CREATE TABLE b AS SELECT 2 AS v";
    run_script(&mut store.open_session("main"), sql).await;
    store.get_state().read_request_count = 0;
    assert_eq!(query(&mut store.open_cold_session("main"), "SELECT * FROM a, b").await, "1|2");
    assert_eq!(store.get_state().read_request_count, 1);

    store.get_state().first_unreadable_page = Some(2);
    assert_eq!(query(&mut store.open_cold_session("main"), "SELECT * FROM a").await, "1");
}
