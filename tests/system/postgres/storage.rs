//! The page file system under real servers: exact and cheap forks, recovery, and garbage collection.

use std::{fs, process::Stdio};

use futures_util::{StreamExt, future::join_all, stream};
use pagefork_sdk::{QuotaUpdate, UpdateTenantRequest, Usage};
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, retry_until_success, wait_until};
use tokio_postgres::Client;

use crate::{
    fixture::*,
    volume_files::{VERSIONS_PATH, VolumeFiles},
};

pub const STOP_AT_ONCE: [&str; 1] = ["--postgres-idle-timeout-seconds=0"];
/// About 30 MB that does not compress.
pub const CREATE_LARGE_TABLE: &str = "CREATE TABLE items WITH (autovacuum_enabled = off) AS
    SELECT id, 0 AS version, sha512(id::text::bytea) || sha512((-id)::text::bytea) AS data
    FROM generate_series(1, 180000) AS id;
    CREATE INDEX ON items (id)";

async fn query_number(client: &Client, sql: &str) -> u64 {
    run_query(client, sql).await.parse().unwrap()
}

async fn get_usage(fixture: &Fixture) -> Usage {
    fixture.admin.get_usage(TENANT).await.unwrap()
}

/// Waits until the first node has detached its volumes, which follows their last commits.
pub async fn wait_until_stopped(fixture: &Fixture) {
    let path = format!("/proc/{}/maps", fixture.cluster.get_node(fixture.get_node_id(0)).pid);
    let has_volume = || fs::read_to_string(&path).unwrap().contains("/memfd:instance");
    wait_until(async || !has_volume(), TEST_TIMEOUT).await;
}

/// Each parent is forked while pgbench writes to it. Some forks are at an LSN, so that no checkpoint
/// precedes them, and each level runs on the other query node.
pub async fn fork_deeply_under_load(major_version: u8) -> TestResult {
    const COUNT_TRANSACTIONS: &str = "SELECT count(*) FROM pgbench_history";
    const CHECK_BALANCES: &str = "SELECT sum(delta) = ALL (ARRAY[
        (SELECT sum(abalance) FROM pgbench_accounts), (SELECT sum(tbalance) FROM pgbench_tellers),
        (SELECT sum(bbalance) FROM pgbench_branches)]) FROM pgbench_history";
    let fixture = Fixture::start(major_version).await?;
    let mut parent = "main".to_owned();
    let url = fixture.format_url(0, &parent);
    run_command(fixture.create_command("pgbench").args(["--initialize", &url])).await;
    let mut session = fixture.connect(0, &parent).await;
    let mut inherited_count = 0;
    for depth in 1..=30 {
        let mut command = fixture.create_command("pgbench");
        command.args(["--no-vacuum", "--client=3", "--time=600", &fixture.format_url(0, &parent)]);
        let mut load = command.stdout(Stdio::null()).spawn().unwrap();
        let has_progress =
            async || query_number(&session, COUNT_TRANSACTIONS).await > inherited_count + 40;
        wait_until(has_progress, TEST_TIMEOUT).await;
        if depth % 7 == 0 {
            run_query(&session, "CHECKPOINT").await;
        }

        let min_count = query_number(&session, COUNT_TRANSACTIONS).await;
        let lsn = query_number(&session, "SELECT pagefork_lsn()").await;
        let child = format!("level-{depth}");
        fixture.fork_branch(&parent, &child, (depth % 4 != 0).then_some(lsn)).await;
        load.kill().await.unwrap();
        if depth > 1 {
            fixture.admin.delete_branch(TENANT, &parent, true).await.unwrap();
        }
        (session, parent) = (fixture.connect(depth % 2, &child).await, child);
        inherited_count = query_number(&session, COUNT_TRANSACTIONS).await;
        assert!(inherited_count >= min_count, "depth={depth}: {inherited_count} < {min_count}");
        assert_eq!(run_query(&session, CHECK_BALANCES).await, "t", "depth={depth}");
    }
    let arguments = ["--heapallindexed", "--parent-check", &fixture.format_url(0, &parent)];
    run_command(fixture.create_command("pg_amcheck").args(arguments)).await;
    Ok(())
}

/// The verification of the index sets the hint bits of every row.
pub async fn write_little_in_a_fork_without_recorded_versions(major_version: u8) -> TestResult {
    const SCHEMA: &str =
        "CREATE TABLE users (name text, data bytea) WITH (autovacuum_enabled = off);
        CREATE INDEX ON users (lower(name));
        INSERT INTO users SELECT id, sha512(id::text::bytea) FROM generate_series(1, 100000) AS id";
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    let main = fixture.connect(0, "main").await;
    run_query(&main, SCHEMA).await;
    VolumeFiles::find_newest(&fixture).remove_file(VERSIONS_PATH);
    drop(main);
    wait_until_stopped(&fixture).await;
    fixture.fork_branch("main", "dev", None).await;
    let bytes_before = get_usage(&fixture).await.written_bytes;
    for start_count in 1..=2 {
        run_query(&fixture.connect(0, "dev").await, "SELECT 1").await;
        wait_until_stopped(&fixture).await;
        let written_bytes = get_usage(&fixture).await.written_bytes - bytes_before;
        assert!(
            written_bytes < 200_000,
            "start_count={start_count}, written_bytes={written_bytes}"
        );
    }
    Ok(())
}

/// The parent has loaded and updated the table since its last checkpoint.
pub async fn write_little_in_a_fork_of_a_busy_parent(major_version: u8) -> TestResult {
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    let main = fixture.connect(0, "main").await;
    run_query(&main, CREATE_LARGE_TABLE).await;
    run_query(&main, "UPDATE items SET version = 1 WHERE id % 10 = 0").await;
    let lsn = query_number(&main, "SELECT pagefork_lsn()").await;
    fixture.fork_branch("main", "past", Some(lsn)).await;
    fixture.fork_branch("main", "head", None).await;
    drop(main);
    wait_until_stopped(&fixture).await;

    for branch in ["past", "head"] {
        let bytes_before = get_usage(&fixture).await.written_bytes;
        let fork = fixture.connect(0, branch).await;
        assert_eq!(run_query(&fork, "SELECT sum(version) FROM items").await, "18000");
        drop(fork);
        wait_until_stopped(&fixture).await;
        let written_bytes = get_usage(&fixture).await.written_bytes - bytes_before;
        assert!(written_bytes < 1_000_000, "{branch}: written_bytes={written_bytes}");
        let restarted_fork = fixture.connect(0, branch).await;
        assert_eq!(run_query(&restarted_fork, "SELECT sum(version) FROM items").await, "18000");
        drop(restarted_fork);
        wait_until_stopped(&fixture).await;
    }
    Ok(())
}

/// The fork never persists its files, so each of its positions replays all of its WAL. The parent does,
/// in the middle of its history.
pub async fn recover_at_every_lsn(major_version: u8) -> TestResult {
    const STEPS: [&str; 7] = [
        "CREATE TABLE items AS SELECT generate_series(1, 1000) AS id",
        "CHECKPOINT",
        "TRUNCATE items; INSERT INTO items SELECT generate_series(1, 500)",
        "CREATE DATABASE copy STRATEGY file_copy",
        "VACUUM FULL items, pg_class",
        "DROP DATABASE copy",
        "DROP TABLE items",
    ];
    const DESCRIBE_STATE: &str = "SELECT concat_ws(' ',
        (SELECT count(*) FROM pg_database),
        (SELECT query_to_xml('SELECT sum(id) FROM items', false, true, '')
         FROM pg_class WHERE relname = 'items'))";
    let fixture = &Fixture::start(major_version).await?;
    run_query(&fixture.connect(0, "main").await, "SELECT 1").await;
    fixture.fork_branch("main", "fork", None).await;
    for branch in ["main", "fork"] {
        let session = fixture.connect(0, branch).await;
        let mut states = Vec::new();
        for sql in ["SELECT 1"].into_iter().chain(STEPS) {
            run_query(&session, sql).await;
            let lsn = query_number(&session, "SELECT pagefork_lsn()").await;
            states.push((lsn, run_query(&session, DESCRIBE_STATE).await));
        }
        let positions = states.windows(2).flat_map(|pair| {
            (pair[0].0 + 1..=pair[1].0).map(move |lsn| (lsn, &pair[0].1, &pair[1]))
        });
        let check_position =
            async |(lsn, old_state, (end_lsn, new_state)): (_, _, &(_, String))| {
                let name = format!("{branch}-{lsn}");
                fixture.fork_branch(branch, &name, Some(lsn)).await;
                let state = run_query(&fixture.connect(1, &name).await, DESCRIBE_STATE).await;
                assert!(
                    state == *new_state || (lsn < *end_lsn && &state == old_state),
                    "{name}: {state}"
                );
                fixture.admin.delete_branch(TENANT, &name, true).await.unwrap();
            };
        stream::iter(positions).for_each_concurrent(4, check_position).await;
    }
    Ok(())
}

/// PostgreSQL ignores WAL that follows a clean shutdown, unless `pg_control` says that it has started.
pub async fn keep_commits_after_a_clean_stop(major_version: u8) -> TestResult {
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    run_query(&fixture.connect(0, "main").await, "CREATE TABLE items AS SELECT 1 AS id").await;
    wait_until_stopped(&fixture).await;
    fixture.fork_branch("main", "fork", None).await;
    let session = fixture.connect(0, "fork").await;
    run_query(&session, "INSERT INTO items VALUES (2)").await;

    fixture.cluster.kill_node(fixture.get_node_id(0)).await;
    assert_eq!(
        run_query(&fixture.connect(1, "fork").await, "SELECT sum(id) FROM items").await,
        "3"
    );
    Ok(())
}

/// With its parent's counters, a fork's autovacuum would copy the parent's tables.
pub async fn reset_statistics_in_a_fork_of_a_stopped_parent(major_version: u8) -> TestResult {
    const COUNT_INSERTS: &str = "SELECT n_tup_ins FROM pg_stat_user_tables";
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    run_query(&fixture.connect(0, "main").await, "CREATE TABLE items AS SELECT 1 AS id").await;
    wait_until_stopped(&fixture).await;
    fixture.fork_branch("main", "fork", None).await;
    for (branch, expected_count) in [("fork", "0"), ("main", "1")] {
        let insert_count = run_query(&fixture.connect(0, branch).await, COUNT_INSERTS).await;
        assert_eq!(insert_count, expected_count, "branch={branch}");
    }
    Ok(())
}

/// A redefined function stands in for another sort order, as below.
pub async fn recheck_constraints_for_other_collation_libraries(major_version: u8) -> TestResult {
    const SCHEMA: &str = "
        CREATE FUNCTION get_bound(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
        CREATE FUNCTION get_key(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
        CREATE TABLE words (word text CONSTRAINT early CHECK (get_key(word) < 'm' AND word <> ''))
            PARTITION BY RANGE (get_bound(word));
        CREATE TABLE first_words PARTITION OF words FOR VALUES FROM ('a') TO ('m');
        CREATE TABLE other_words PARTITION OF words DEFAULT;
        INSERT INTO words VALUES ('az'); SET app.key = 'az';
        ALTER TABLE words ADD CHECK (word = coalesce(current_setting('app.key', true), ''))";
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    run_query(&fixture.connect(0, "main").await, SCHEMA).await;
    for (branch, expected_error) in [
        ("get_other", None),
        ("get_bound", Some("public.first_words violates its partition bound")),
        ("get_key", None),
    ] {
        fixture.fork_branch("main", branch, None).await;
        wait_until_stopped(&fixture).await;
        let session = fixture.connect(0, branch).await;
        let sql = format!(
            "CREATE OR REPLACE FUNCTION {branch}(text) RETURNS text IMMUTABLE LANGUAGE plpgsql
                AS 'BEGIN RETURN reverse($1); END'"
        );
        run_query(&session, &sql).await;
        VolumeFiles::find_newest(&fixture).write_file(VERSIONS_PATH, "glibc 2.17");
        drop(session);
        wait_until_stopped(&fixture).await;
        let result = connect_url(&fixture.format_url(0, branch), &fixture.token).await;
        match expected_error {
            Some(text) => assert_contains(&describe_error(result), text),
            None => {
                let session = result.unwrap();
                assert_eq!(run_query(&session, "TABLE words").await, "az");
                let names = run_query(&session, crate::collations::LIST_INVALID_CONSTRAINTS).await;
                assert_eq!(names.contains("early"), branch == "get_key", "{names}");
            }
        }
    }
    Ok(())
}

/// A redefined function stands in for another sort order: both leave an index with the wrong order.
pub async fn rebuild_indexes_for_other_collation_libraries(major_version: u8) -> TestResult {
    const SCHEMA: &str = r#"CREATE TABLE words (word text); INSERT INTO words VALUES ('ab');
        CREATE FUNCTION get_key(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
        CREATE INDEX by_key ON words (get_key(word));
        CREATE INDEX by_icu ON words (word COLLATE "de-x-icu");
        CREATE INDEX by_libc ON words (word);
        CREATE INDEX by_bytes ON words (word COLLATE "C");
        CREATE OR REPLACE FUNCTION get_key(text) RETURNS text IMMUTABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN reverse($1); END';
        ALTER DATABASE postgres SET default_transaction_read_only = on"#;
    const FIND_WORD: &str =
        "SET enable_seqscan = off; SELECT word FROM words WHERE get_key(word) = 'ba'";
    const LIST_REBUILT_INDEXES: &str =
        "SELECT string_agg(relname, ',' ORDER BY relname) FROM pg_class
        WHERE relname LIKE 'by%' AND relfilenode <> oid";
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    wait_until_stopped(&fixture).await;
    let mut session = fixture.connect(0, "main").await;
    run_query(&session, SCHEMA).await;
    run_query(&session, "CREATE DATABASE closed ALLOW_CONNECTIONS false").await;
    let versions = VolumeFiles::find_newest(&fixture).read_text(VERSIONS_PATH);
    assert_contains(&versions, "libicui18n");

    // A branch of an earlier release has no file.
    for (stored_versions, expected_word, expected_indexes) in [
        (Some(versions.as_str()), "", ""),
        (None, "", ""),
        (Some("glibc 2.17, libicui18n.so.50"), "ab", "by_icu,by_key,by_libc"),
    ] {
        let files = VolumeFiles::find_newest(&fixture);
        match stored_versions {
            Some(text) => files.write_file(VERSIONS_PATH, text),
            None => files.remove_file(VERSIONS_PATH),
        }
        drop(session);
        wait_until_stopped(&fixture).await;
        session = fixture.connect(0, "main").await;
        assert_eq!(run_query(&session, FIND_WORD).await, expected_word);
        assert_eq!(run_query(&session, LIST_REBUILT_INDEXES).await, expected_indexes);
        assert_eq!(VolumeFiles::find_newest(&fixture).read_text(VERSIONS_PATH), versions);
    }
    let sql = "SELECT datallowconn FROM pg_database WHERE datname = 'closed'";
    assert_eq!(run_query(&session, sql).await, "f");
    Ok(())
}

/// `logical_bytes` changes only when a checkpoint is committed. The session keeps the instance running.
pub async fn checkpoint_idle_and_busy_branches(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let session = fixture.connect(0, "main").await;
    for (table, statement) in [("idle", "SELECT 1"), ("busy", "INSERT INTO busy VALUES (0)")] {
        let initial_bytes = get_usage(&fixture).await.logical_bytes;
        let sql = format!("CREATE TABLE {table} AS SELECT generate_series(1, 50000)");
        run_query(&session, &sql).await;
        let is_committed = async || {
            run_query(&session, statement).await;
            get_usage(&fixture).await.logical_bytes > initial_bytes + 1_000_000
        };
        wait_until(is_committed, TEST_TIMEOUT).await;
    }
    Ok(())
}

pub async fn keep_temporary_files_out_of_the_log(major_version: u8) -> TestResult {
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    let session = fixture.connect(0, "main").await;
    run_query(&session, "SET work_mem = '64kB'; CREATE TEMPORARY TABLE scratch (data bytea)").await;
    let bytes_before = get_usage(&fixture).await.written_bytes;
    let sql =
        "INSERT INTO scratch SELECT sha512(id::text::bytea) FROM generate_series(1, 200000) AS id;
        SELECT count(*) FROM (SELECT DISTINCT data FROM scratch ORDER BY data) AS sorted";
    assert_eq!(run_query(&session, sql).await, "200000");
    run_query(&session, "CHECKPOINT").await;
    drop(session);
    wait_until_stopped(&fixture).await;
    let written_bytes = get_usage(&fixture).await.written_bytes - bytes_before;
    assert!(written_bytes < 200_000, "written_bytes={written_bytes}");
    Ok(())
}

/// More reads wait for a paused storage node than the mount has threads.
pub async fn serve_other_branches_while_reads_wait(major_version: u8) -> TestResult {
    const READER_COUNT: u64 = 20;
    const COUNT_WAITING: &str =
        "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'DataFileRead'";
    let format_query = |index| format!("SELECT version FROM items WHERE ctid = '({index}00,1)'");
    let fixture = Fixture::start(major_version).await?;
    run_query(&fixture.connect(0, "main").await, CREATE_LARGE_TABLE).await;
    for name in ["cold", "warm"] {
        fixture.fork_branch("main", name, None).await;
    }
    let (observer, writer) = (fixture.connect(1, "cold").await, fixture.connect(1, "warm").await);
    run_query(&observer, COUNT_WAITING).await;
    run_query(&writer, "CREATE TABLE events (id integer); INSERT INTO events VALUES (1)").await;
    let mut readers = Vec::new();
    for _ in 0..READER_COUNT {
        readers.push(fixture.connect(1, "cold").await);
        run_query(readers.last().unwrap(), &format_query(0)).await;
    }

    let storage_node_id = fixture.cluster.list_node_ids(NodeRole::Storage)[0];
    fixture.cluster.pause_node(storage_node_id).unwrap();
    let read_row = async |(index, reader)| run_query(reader, &format_query(index)).await;
    let write_rows = async {
        let are_all_waiting = async || query_number(&observer, COUNT_WAITING).await == READER_COUNT;
        wait_until(are_all_waiting, TEST_TIMEOUT).await;
        run_query(&writer, "INSERT INTO events VALUES (2)").await;
        fixture.cluster.resume_node(storage_node_id).unwrap();
    };
    let (versions, ()) = tokio::join!(join_all((1..).zip(&readers).map(read_row)), write_rows);
    assert!(versions.iter().all(|version| version == "0"), "{versions:?}");
    Ok(())
}

pub async fn collect_dropped_tables_and_old_wal(major_version: u8) -> TestResult {
    const TABLE_BYTES: u64 = 23_000_000;
    let fixture = Fixture::start(major_version).await?;
    let request = UpdateTenantRequest { retention_seconds: Some(0), ..Default::default() };
    fixture.admin.update_tenant(TENANT, &request).await.unwrap();
    let session = fixture.connect(0, "main").await;
    let initial_bytes = get_usage(&fixture).await.logical_bytes;
    let wait_for_usage = async |is_expected: &dyn Fn(&Usage) -> bool| {
        let check_usage = async || {
            let usage = get_usage(&fixture).await;
            if is_expected(&usage) { Ok(()) } else { Err(usage) }
        };
        retry_until_success(check_usage, TEST_TIMEOUT).await;
    };
    run_query(&session, CREATE_LARGE_TABLE).await;
    run_query(&session, "CHECKPOINT").await;
    wait_for_usage(&|usage| {
        usage.logical_bytes > initial_bytes + TABLE_BYTES && usage.physical_bytes > TABLE_BYTES
    })
    .await;

    // The current WAL segment stays, so this fills it with bytes that compress well.
    let fill_segment = "SELECT pg_logical_emit_message(true, '', repeat('x', 17000000))";
    for sql in ["DROP TABLE items", fill_segment, "CHECKPOINT"] {
        run_query(&session, sql).await;
    }
    wait_for_usage(&|usage| {
        usage.logical_bytes < initial_bytes + 1_000_000 && usage.physical_bytes < TABLE_BYTES / 2
    })
    .await;
    fixture.fork_branch("main", "fork", None).await;
    let arguments = ["--heapallindexed", &fixture.format_url(1, "fork")];
    run_command(fixture.create_command("pg_amcheck").args(arguments)).await;
    Ok(())
}

pub async fn refuse_growth_at_the_storage_quota(major_version: u8) -> TestResult {
    const INSERT_ROWS: &str = "INSERT INTO items SELECT generate_series(1, 1000)";
    let fixture = Fixture::start(major_version).await?;
    let session = fixture.connect(0, "main").await;
    run_query(&session, "CREATE TABLE items AS SELECT 1 AS id").await;
    let quota = Some(QuotaUpdate { max_storage_bytes: Some(1 << 20), ..Default::default() });
    let request = UpdateTenantRequest { quota, ..Default::default() };
    fixture.admin.update_tenant(TENANT, &request).await.unwrap();
    wait_until(async || try_query(&session, INSERT_ROWS).await.is_err(), TEST_TIMEOUT).await;
    assert_contains(&describe_error(try_query(&session, INSERT_ROWS).await), "53100");

    // Recovery grows the table, and must not fail.
    let row_count = run_query(&session, "SELECT count(*) FROM items").await;
    fixture.cluster.kill_node(fixture.get_node_id(0)).await;
    let session = fixture.connect(1, "main").await;
    assert_eq!(run_query(&session, "SELECT count(*) FROM items").await, row_count);
    run_query(&session, "DROP TABLE items").await;
    Ok(())
}
