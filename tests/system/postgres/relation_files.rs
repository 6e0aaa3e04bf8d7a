//! Each process sees the pages and sizes that the others have written.

use futures_util::future::join_all;
use pagefork_test_support::{TEST_TIMEOUT, wait_until};

use crate::fixture::*;

const SMALL_BUFFERS: &str = "--postgres-memory-limit=128MiB";
const CREATE_TABLE: &str = "TABLE items (id serial PRIMARY KEY, body text) WITH (fillfactor = 10)";
/// Each row takes one page.
const INSERT_ROWS: &str =
    "INSERT INTO items (body) SELECT repeat('x', 800) FROM generate_series(1, 333)";
const CHECK_ROWS: &str = "SET enable_seqscan = off; SELECT concat_ws(' ', count(*), bool_and(
    (ctid::text::point)[0] * 8192 < (SELECT pg_relation_size('items'))
    AND body = (SELECT body FROM items WHERE id = outer_items.id))) FROM items AS outer_items";

pub async fn show_writes_to_other_sessions_and_forks(major_version: u8) -> TestResult {
    let fixture = &Fixture::start_with_arguments(major_version, &[SMALL_BUFFERS]).await?;
    fixture.fork_branch("main", "dev", None).await;
    let session = fixture.connect(0, "dev").await;
    let sql = "CREATE TABLE sized WITH (fillfactor = 10) AS SELECT repeat('x', 800) FROM generate_series(1, 50);
        SELECT pg_relation_size('sized') >= 50 * 8192";
    assert_eq!(run_query(&session, sql).await, "t");
    run_query(&session, &format!("CREATE {CREATE_TABLE}")).await;
    let write_rows = async |writer_index| {
        let session = fixture.connect(0, "dev").await;
        for round in 0..3 {
            run_query(&session, INSERT_ROWS).await;
            let min_count = run_query(&session, "SELECT count(*) FROM items").await;
            // A fork at the head takes a checkpoint during the other writers' statements.
            let name = format!("fork-{writer_index}-{round}");
            fixture.fork_branch("dev", &name, None).await;
            let result = run_query(&fixture.connect(1, &name).await, CHECK_ROWS).await;
            let count: u32 = result.strip_suffix(" t").unwrap().parse().unwrap();
            assert!(
                count.is_multiple_of(333) && count >= min_count.parse().unwrap(),
                "count={count}"
            );
        }
    };
    join_all((0..3).map(write_rows)).await;
    run_query(&session, &format!("CHECKPOINT; {INSERT_ROWS}; REINDEX TABLE items")).await;
    fixture.cluster.kill_node(fixture.get_node_id(0)).await;
    assert_eq!(run_query(&fixture.connect(1, "dev").await, CHECK_ROWS).await, "3330 t");
    Ok(())
}

/// The next start replays no WAL, which would restore these pages.
pub async fn flush_rows_at_a_clean_stop(major_version: u8) -> TestResult {
    let arguments = [SMALL_BUFFERS, "--postgres-idle-timeout-seconds=1"];
    let fixture = Fixture::start_with_arguments(major_version, &arguments).await?;
    let sql = format!("CREATE {CREATE_TABLE}; {INSERT_ROWS}");
    run_query(&fixture.connect(0, "main").await, &sql).await;
    let has_stopped = async || fixture.read_metric("instances").await == 0.0;
    wait_until(has_stopped, TEST_TIMEOUT).await;
    assert_eq!(run_query(&fixture.connect(1, "main").await, CHECK_ROWS).await, "333 t");
    Ok(())
}

/// The reader keeps its files open, and so remembers their sizes.
pub async fn read_no_outdated_page_or_size(major_version: u8) -> TestResult {
    const READ_TABLES: &str = "SELECT concat_ws(' ', (SELECT sum(id) FROM updated),
        (SELECT count(*) FROM extended), (SELECT count(*) FROM vacuumed))";
    /// The index scan reads more pages than `shared_buffers` holds.
    const EVICT_BUFFERS: &str = "SET enable_seqscan = off; SET enable_bitmapscan = off;
        SELECT count((SELECT body FROM items WHERE id = n % 999)) FROM generate_series(1, 5000) AS n";
    let fixture = Fixture::start_with_arguments(major_version, &[SMALL_BUFFERS]).await?;
    let main = fixture.connect(0, "main").await;
    for name in ["updated", "extended", "vacuumed"] {
        run_query(
            &main,
            &format!("CREATE TABLE {name} AS SELECT 1 AS id FROM generate_series(1, 1000)"),
        )
        .await;
    }
    run_query(
        &main,
        &format!("CREATE {CREATE_TABLE}; {INSERT_ROWS}; {INSERT_ROWS}; {INSERT_ROWS}"),
    )
    .await;
    for round in 0..4 {
        // Only the second update is large enough for a checkpoint, so other forks replay the change.
        let condition = ["ctid = (SELECT min(ctid) FROM updated)", "true"][round % 2];
        run_query(&main, &format!("UPDATE updated SET id = id + 1 WHERE {condition}")).await;
        let sum: usize = run_query(&main, "SELECT sum(id) FROM updated").await.parse().unwrap();
        let name = format!("fork-{round}");
        fixture.fork_branch("main", &name, None).await;
        let (writer, reader) = (fixture.connect(0, &name).await, fixture.connect(0, &name).await);
        assert_eq!(run_query(&reader, READ_TABLES).await, format!("{sum} 1000 1000"));
        for sql in [
            "UPDATE updated SET id = id * 2",
            "INSERT INTO extended TABLE extended",
            "DELETE FROM vacuumed",
            "VACUUM vacuumed",
            "INSERT INTO vacuumed SELECT generate_series(1, 300)",
            EVICT_BUFFERS,
        ] {
            run_query(&writer, sql).await;
        }
        assert_eq!(run_query(&reader, READ_TABLES).await, format!("{} 2000 300", sum * 2));
    }
    Ok(())
}
