//! States of the persisted files that are hard to recover from. `random_recovery.rs` searches for more.

use rustix::process::{Signal, kill_process};
use tokio_postgres::Client;

use crate::{
    database_copies::query_database,
    fixture::*,
    sessions::find_checkpointer,
    storage::{STOP_AT_ONCE, wait_until_stopped},
    tracer::Tracer,
    volume_files::VolumeFiles,
};

/// An unprotected branch then has 8 MiB of shared buffers.
const SMALL_INSTANCES: [&str; 1] = ["--postgres-memory-limit=256MiB"];
/// Returns once the files are persisted. It takes no checkpoint.
pub const PERSIST_FILES: &str = "SET pagefork.debug_persist_files = on";

/// Returns a session of `dev`, the first node's only instance. A new fork has no WAL writer, and takes no
/// checkpoint by itself.
pub async fn start_fork(major_version: u8) -> TestResult<(Fixture, Client)> {
    let fixture =
        Fixture::start_with_arguments(major_version, &[SMALL_INSTANCES, STOP_AT_ONCE].concat())
            .await?;
    wait_until_stopped(&fixture).await;
    fixture.fork_branch("main", "dev", None).await;
    let session = fixture.connect(0, "dev").await;
    Ok((fixture, session))
}

async fn run_queries(session: &Client, statements: &[&str]) {
    for sql in statements {
        run_query(session, sql).await;
    }
}

pub async fn query_lsn(session: &Client) -> u64 {
    run_query(session, "SELECT pagefork_lsn()").await.parse().unwrap()
}

/// Runs `sql` in a fork of the current position of `dev`.
async fn query_fork(fixture: &Fixture, session: &Client, sql: &str) -> String {
    let name = format!("fork-{}", rand::random::<u64>());
    fixture.fork_branch("dev", &name, Some(query_lsn(session).await)).await;
    run_query(&fixture.connect(1, &name).await, sql).await
}

async fn assert_recovers_later_commit(fixture: &Fixture, session: &Client) {
    run_query(session, "CREATE TABLE orders AS SELECT 7 AS id").await;
    assert_eq!(query_fork(fixture, session, "TABLE orders").await, "7");
    run_query(session, "DROP TABLE orders").await;
}

/// The checkpoint does not write the second row, so the persisted page has no predecessor for the third.
pub async fn recover_a_truncation_during_a_checkpoint(major_version: u8) -> TestResult {
    let (fixture, session) = start_fork(major_version).await?;
    let observer = fixture.connect(0, "dev").await;
    let statements =
        ["CREATE TABLE events AS SELECT 1 AS id", "CHECKPOINT", "INSERT INTO events VALUES (2)"];
    run_queries(&session, &statements).await;
    let path = run_query(&session, "SELECT pg_relation_filepath('events')").await;
    let files = VolumeFiles::find_newest(&fixture);
    let checkpointer = find_checkpointer(&fixture, &session).await;
    let tracer = Tracer::attach(checkpointer).await?;
    tokio::join!(run_queries(&observer, &["CHECKPOINT", PERSIST_FILES]), async {
        // A checkpoint lists a directory after it has chosen its redo position, and before it writes a buffer.
        tracer.pause_at_first_request().await;
        let page = files.read_file(&path);
        run_queries(&session, &["INSERT INTO events VALUES (3)", "TRUNCATE events"]).await;
        // The former file keeps its page, as it does just after the commit.
        files.write_file(&path, page);
        kill_process(checkpointer, Signal::CONT).unwrap();
    });
    assert_recovers_later_commit(&fixture, &observer).await;
    Ok(())
}

/// The failed `INSERT` leaves an empty page without WAL, where `VACUUM` has truncated the deleted rows.
pub async fn recover_a_reused_heap_page(major_version: u8) -> TestResult {
    const SCHEMA: &str = "CREATE TABLE workers (id integer);
        CREATE TABLE jobs AS SELECT generate_series(1, 2) AS id;
        CREATE TABLE pages (padding char(500)) WITH (fillfactor = 10)";
    const BEGIN: &str = "BEGIN ISOLATION LEVEL SERIALIZABLE";
    const EVICT_BUFFERS: &str = "INSERT INTO pages SELECT '' FROM generate_series(1, 10000)";
    let (fixture, session) = start_fork(major_version).await?;
    let other_session = fixture.connect(0, "dev").await;
    run_queries(&session, &[SCHEMA, "CHECKPOINT", "DELETE FROM jobs", "VACUUM jobs"]).await;
    run_queries(&session, &[BEGIN, "TABLE workers"]).await;
    run_queries(&other_session, &[BEGIN, "TABLE jobs; INSERT INTO workers VALUES (1); COMMIT"])
        .await;
    let result = try_query(&session, "INSERT INTO jobs VALUES (3)").await;
    assert_contains(&describe_error(result), "40001");
    run_queries(&session, &["ROLLBACK", EVICT_BUFFERS, PERSIST_FILES]).await;
    assert_recovers_later_commit(&fixture, &session).await;
    Ok(())
}

/// `VACUUM` adds a summary to a page of the index, whose file is empty when it is persisted.
pub async fn recover_a_dropped_brin_index(major_version: u8) -> TestResult {
    const SCHEMA: &str = "DROP TABLE IF EXISTS events; CREATE TABLE events (id integer);
        CREATE INDEX ranges ON events USING brin (id) WITH (pages_per_range = 1);
        INSERT INTO events SELECT generate_series(1, 1000)";
    let (fixture, session) = start_fork(major_version).await?;
    for sql in ["DROP INDEX ranges", "REINDEX INDEX ranges", "TRUNCATE events"] {
        run_queries(&session, &[SCHEMA, "CHECKPOINT", "VACUUM events", sql, PERSIST_FILES]).await;
        assert_recovers_later_commit(&fixture, &session).await;
    }
    Ok(())
}

pub async fn keep_the_brin_range_map_of_a_copied_database(major_version: u8) -> TestResult {
    const SCHEMA: &str = "CREATE TABLE events AS SELECT generate_series(1, 1000) AS id;
        CREATE INDEX ranges ON events USING brin (id) WITH (pages_per_range = 1)";
    let (fixture, session) = start_fork(major_version).await?;
    run_query(&session, "CREATE DATABASE seed").await;
    query_database(&fixture, "dev", "seed", SCHEMA).await;
    run_query(&session, "CREATE DATABASE clone TEMPLATE seed STRATEGY wal_log").await;
    fixture.fork_branch("dev", "fork", Some(query_lsn(&session).await)).await;
    let sql = "SELECT brin_summarize_new_values('ranges')";
    assert_eq!(query_database(&fixture, "fork", "clone", sql).await, "0");
    Ok(())
}

pub async fn repeat_no_committed_transaction_id(major_version: u8) -> TestResult {
    const QUERY_ID: &str = "SELECT pg_current_xact_id()";
    let (fixture, session) = start_fork(major_version).await?;
    run_query(&session, "CREATE TEMPORARY TABLE scratch ()").await;
    for write in ["INSERT INTO scratch DEFAULT VALUES", ""] {
        let committed_id = run_query(&session, &format!("{write}; {QUERY_ID}")).await;
        let sql = format!("{QUERY_ID} > '{committed_id}'");
        assert_eq!(query_fork(&fixture, &session, &sql).await, "t", "write={write:?}");
    }
    Ok(())
}

/// A rolled-back transaction has written the WAL record that covers the values. The statement with a
/// conflict gets no transaction ID.
pub async fn repeat_no_committed_identity_value(major_version: u8) -> TestResult {
    const SCHEMA: &str = "DROP TABLE IF EXISTS events;
        CREATE TABLE events (id integer GENERATED BY DEFAULT AS IDENTITY, kind text UNIQUE)
            PARTITION BY LIST (kind);
        CREATE TABLE clicks PARTITION OF events DEFAULT;
        INSERT INTO events VALUES (0, 'conflict')";
    let (fixture, session) = start_fork(major_version).await?;
    for kind in ["conflict", "click"] {
        let insert = format!("INSERT INTO events (kind) VALUES ('{kind}') ON CONFLICT DO NOTHING");
        run_queries(&session, &[SCHEMA, "BEGIN", &insert, "ROLLBACK", &insert]).await;
        let committed_value = run_query(&session, "SELECT lastval()").await;
        let sql = format!("SELECT nextval('events_id_seq') > {committed_value}");
        assert_eq!(query_fork(&fixture, &session, &sql).await, "t", "kind={kind}");
    }
    Ok(())
}

/// The WAL record of each pruned page has its image. A session with many commits prunes when it writes.
pub async fn write_no_wal_for_a_scan_in_a_new_fork(major_version: u8) -> TestResult {
    const QUERY_POSITION: &str = "SELECT pg_current_wal_insert_lsn() - '0/0'";
    const DELETE_NO_ROW: &str = "DELETE FROM items WHERE id = 0";
    const COMMIT_REPEATEDLY: &str = "DO $$ BEGIN FOR index IN 1..100 LOOP PERFORM pg_current_xact_id(); COMMIT; END LOOP; END $$";
    let (fixture, session) = start_fork(major_version).await?;
    let schema = "CREATE TABLE items WITH (autovacuum_enabled = off)
        AS SELECT id, sha512(int4send(id)) FROM generate_series(1, 10000) AS id;
        -- The end of a subtransaction makes the function's next snapshot a new one.
        CREATE FUNCTION abort_subtransaction() RETURNS integer LANGUAGE plpgsql AS $$ BEGIN
            BEGIN INSERT INTO items VALUES (-1); RAISE division_by_zero; EXCEPTION WHEN OTHERS THEN END;
            RETURN (SELECT 1 FROM pg_am LIMIT 1); END $$";
    run_queries(&session, &[schema, "DELETE FROM items WHERE id % 10 = 0", "CHECKPOINT"]).await;
    // The session's first table belongs to its own transaction.
    let session = fixture.connect(0, "dev").await;
    let migration = "BEGIN; CREATE TABLE settings (); INSERT INTO settings DEFAULT VALUES; COMMIT";
    run_query(&session, migration).await;
    for (sql, is_pruning) in [
        ("SELECT count(*) FROM items", false),
        ("SELECT count(abort_subtransaction()) FROM items WHERE id % 5000 = 1", false),
        ("ALTER TABLE items ADD CHECK (id <> 0)", false),
        ("CREATE INDEX ON items (id) WHERE id < 0", false),
        ("COPY items TO STDOUT", false),
        ("INSERT INTO items SELECT max(id) FROM items", false),
        (DELETE_NO_ROW, false),
        (COMMIT_REPEATEDLY, false),
        (DELETE_NO_ROW, true),
    ] {
        let position = run_query(&session, QUERY_POSITION).await;
        if sql.starts_with("COPY") {
            run_command(fixture.create_command("psql").args([
                "-Xc",
                sql,
                &fixture.format_url(0, "dev"),
            ]))
            .await;
        } else {
            run_query(&session, sql).await;
        }
        let wal_bytes = run_query(&session, &format!("{QUERY_POSITION} - {position}")).await;
        assert_eq!(wal_bytes.parse::<u64>().unwrap() > 100_000, is_pruning, "{sql}: {wal_bytes}");
    }
    Ok(())
}

pub async fn expect_failure_temporary_view_blocks_a_change_on_a_fork(
    major_version: u8,
) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let session = fixture.connect(0, "main").await;
    run_query(
        &session,
        "CREATE TABLE items (id integer); CREATE TEMPORARY VIEW preview AS TABLE items",
    )
    .await;
    fixture.fork_branch("main", "fork", None).await;
    let result = try_query(&fixture.connect(0, "fork").await, "ALTER TABLE items DROP id").await;
    assert_contains(&describe_error(result), "2BP01");
    Ok(())
}

/// The parent is a new fork, so it has persisted nothing at the position. The fork's second start commits what it replays.
pub async fn expect_failure_fork_copies_the_pages_that_it_recovers(
    major_version: u8,
) -> TestResult {
    let fixture =
        Fixture::start_with_arguments(major_version, &crate::storage::STOP_AT_ONCE).await?;
    fixture.fork_branch("main", "parent", None).await;
    let session = fixture.connect(0, "parent").await;
    let load_rows =
        "CREATE TABLE items AS SELECT sha512(int4send(id)) FROM generate_series(1, 50000) AS id";
    run_query(&session, load_rows).await;
    let lsn = run_query(&session, "SELECT pagefork_lsn()").await.parse().unwrap();
    drop(session);
    crate::storage::wait_until_stopped(&fixture).await;
    let get_written_bytes = async || fixture.admin.get_usage(TENANT).await.unwrap().written_bytes;
    let previous_bytes = get_written_bytes().await;
    fixture.fork_branch("parent", "fork", Some(lsn)).await;
    for _ in 0..2 {
        run_query(&fixture.connect(0, "fork").await, "SELECT 1").await;
        crate::storage::wait_until_stopped(&fixture).await;
    }
    let written_bytes = get_written_bytes().await - previous_bytes;
    assert!(written_bytes > 1 << 20, "the known issue is fixed: written_bytes={written_bytes}");
    Ok(())
}
