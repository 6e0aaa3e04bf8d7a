//! Logins, reads and deletions while the storage node's disk is full.

use std::{
    fs::File,
    io,
    path::{Path, PathBuf},
    time::Duration,
};

use pagefork_sdk::{ResetBranchRequest, UndeleteBranchRequest};
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, retry_until_success, wait_until};
use rustix::mount::{MountFlags, UnmountFlags, mount, unmount};
use tokio::{process::Command, time};
use tokio_postgres::Client;

use crate::{
    fixture::*,
    storage::{STOP_AT_ONCE, wait_until_stopped},
};

/// About 20 MB that does not compress.
const INSERT_ROWS: &str = "INSERT INTO events SELECT
    (SELECT string_agg(sha512((random() + id + part)::text::bytea), '') FROM generate_series(1, 30) part)
    FROM generate_series(1, 10000) id";

/// Exceeds the delay between two attempts of a refused commit.
const OBSERVATION_DURATION: Duration = Duration::from_secs(15);

/// A file system that holds the storage node's data directory, and is unmounted on drop.
struct SmallDisk(PathBuf);

async fn copy_content(source: &Path, destination: &Path) {
    run_command(Command::new("cp").arg("-a").arg(source.join(".")).arg(destination)).await;
}

impl SmallDisk {
    async fn mount_disk(fixture: &Fixture) -> TestResult<Self> {
        let node_id = fixture.cluster.list_node_ids(NodeRole::Storage)[0];
        let directory = fixture.cluster.get_node(node_id).data_dir;
        fixture.cluster.kill_node(node_id).await;
        let copy = tempfile::tempdir().unwrap();
        copy_content(&directory, copy.path()).await;
        mount("tmpfs", &directory, "tmpfs", MountFlags::empty(), c"size=240m")
            .map_err(|cause| MissingRequirement(format!("cannot mount a tmpfs: {cause}")))?;
        let disk = Self(directory);
        copy_content(copy.path(), &disk.0).await;
        fixture.cluster.start_node(node_id).await.unwrap();
        Ok(disk)
    }

    /// Returns a file that takes all free space.
    fn create_filler_file(&self) -> File {
        let mut filler = File::create(self.0.join("filler")).unwrap();
        let error = io::copy(&mut io::repeat(1), &mut filler).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::StorageFull);
        filler
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        unmount(&self.0, UnmountFlags::DETACH).unwrap();
    }
}

pub async fn log_in_while_another_program_fills_the_disk(major_version: u8) -> TestResult {
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    let disk = SmallDisk::mount_disk(&fixture).await?;
    run_query(&fixture.connect(0, "main").await, "CREATE TABLE items AS SELECT 1 AS id").await;
    fixture.fork_branch("main", "writer", None).await;
    let writer = fixture.connect(1, "writer").await;
    wait_until_stopped(&fixture).await;

    let filler = disk.create_filler_file();
    let insert_row = async || try_query(&writer, "INSERT INTO items VALUES (2)").await;
    let use_branches = async {
        wait_until(async || insert_row().await.is_err(), TEST_TIMEOUT).await;
        assert_contains(&describe_error(insert_row().await), "53100");
        fixture.fork_branch("main", "fork", None).await;
        for branch in ["fork", "main"] {
            let session = fixture.connect(0, branch).await;
            assert_eq!(run_query(&session, "TABLE items").await, "1");
            run_query(&session, "DROP TABLE items").await;
        }
    };
    time::timeout(TEST_TIMEOUT, use_branches).await.expect("a login or a statement hangs");
    filler.set_len(0).unwrap();
    retry_until_success(insert_row, TEST_TIMEOUT).await;
    Ok(())
}

pub async fn drop_a_table_whose_load_has_filled_the_disk(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let _disk = SmallDisk::mount_disk(&fixture).await?;
    let session = fixture.connect(0, "main").await;
    let create_tables =
        "CREATE TABLE events (value bytea); ALTER TABLE events ALTER value SET STORAGE PLAIN;
        CREATE TABLE users AS SELECT generate_series(1, 1000) AS id";
    run_query(&session, create_tables).await;
    let fill_and_drop = async {
        let mut row_count = 0;
        while try_query(&session, INSERT_ROWS).await.is_ok() {
            row_count += 10_000;
        }
        assert_eq!(run_query(&session, "SELECT count(*) FROM events").await, row_count.to_string());
        run_query(&session, "TRUNCATE users").await;
        run_query(&session, "DROP TABLE events").await;
        assert_eq!(run_query(&session, "SELECT count(*) FROM users").await, "0");
    };
    time::timeout(2 * TEST_TIMEOUT, fill_and_drop).await.expect("a statement hangs");
    Ok(())
}

/// The WAL of the pruned pages would be refused, and the deletion would wait behind it.
pub async fn prune_no_rows_during_a_scan(major_version: u8) -> TestResult {
    const QUERY_POSITION: &str = "SELECT pg_current_wal_insert_lsn() - '0/0'";
    const CREATE_TABLE: &str = "CREATE TABLE items WITH (autovacuum_enabled = off)
        AS SELECT id, sha512(int4send(id)) FROM generate_series(1, 50000) AS id";
    let fixture = Fixture::start(major_version).await?;
    let disk = SmallDisk::mount_disk(&fixture).await?;
    let session = fixture.connect(0, "main").await;
    for sql in [CREATE_TABLE, "DELETE FROM items WHERE id % 10 = 0", "CHECKPOINT"] {
        run_query(&session, sql).await;
    }
    let _filler = disk.create_filler_file();
    wait_until_refused(&session).await;
    let reader = fixture.connect(0, "main").await;
    let position = run_query(&reader, QUERY_POSITION).await;
    assert_eq!(run_query(&reader, "SELECT count(sha512) FROM items").await, "45000");
    let wal_bytes = run_query(&reader, &format!("{QUERY_POSITION} - {position}")).await;
    assert!(wal_bytes.parse::<u64>().unwrap() < 100_000, "wal_bytes={wal_bytes}");
    run_query(&session, "DROP TABLE items").await;
    Ok(())
}

/// The scan waits for a lock at its first row. The restart has emptied the shared buffers.
pub async fn stop_pruning_when_the_disk_fills_during_a_scan(major_version: u8) -> TestResult {
    const QUERY_POSITION: &str = "SELECT pg_current_wal_insert_lsn() - '0/0'";
    const CREATE_TABLE: &str = "CREATE TABLE items WITH (autovacuum_enabled = off)
        AS SELECT id, sha512(int4send(id)) FROM generate_series(1, 50000) AS id";
    const SCAN_TABLE: &str =
        "SELECT count(sha512) FROM items WHERE id > 1 OR pg_advisory_xact_lock(1) IS NOT NULL";
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    let disk = SmallDisk::mount_disk(&fixture).await?;
    let session = fixture.connect(0, "main").await;
    for sql in [CREATE_TABLE, "DELETE FROM items WHERE id % 10 = 0 AND id > 5000"] {
        run_query(&session, sql).await;
    }
    drop(session);
    wait_until_stopped(&fixture).await;
    let (session, reader) = (fixture.connect(0, "main").await, fixture.connect(0, "main").await);
    run_query(&session, "CREATE TABLE notes (id integer); SELECT pg_advisory_lock(1)").await;
    let fill_disk = async {
        crate::sessions::wait_for_row_count(&session, "pg_locks WHERE NOT granted", 1).await;
        let filler = disk.create_filler_file();
        let insert_row = async || try_query(&session, "INSERT INTO notes VALUES (1)").await;
        wait_until(async || insert_row().await.is_err(), TEST_TIMEOUT).await;
        let position = run_query(&session, QUERY_POSITION).await;
        run_query(&session, "SELECT pg_advisory_unlock(1)").await;
        (filler, position)
    };
    let (row_count, (_filler, position)) = tokio::join!(run_query(&reader, SCAN_TABLE), fill_disk);
    assert_eq!(row_count, "45500");
    let wal_bytes = run_query(&reader, &format!("{QUERY_POSITION} - {position}")).await;
    assert!(wal_bytes.parse::<u64>().unwrap() < 100_000, "wal_bytes={wal_bytes}");
    run_query(&session, "DROP TABLE items").await;
    Ok(())
}

/// The second node recovers the load's pages, which the disk cannot store.
pub async fn recover_and_truncate_after_a_load_has_filled_the_disk(
    major_version: u8,
) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let _disk = SmallDisk::mount_disk(&fixture).await?;
    let session = fixture.connect(0, "main").await;
    let create_tables =
        "CREATE TABLE events (value bytea); ALTER TABLE events ALTER value SET STORAGE PLAIN;
        CREATE TABLE carts (id serial); CREATE TABLE users (id integer PRIMARY KEY)";
    run_query(&session, create_tables).await;
    let mut row_count = 0;
    while try_query(&session, INSERT_ROWS).await.is_ok() {
        row_count += 10_000;
    }
    fixture.cluster.kill_node(fixture.get_node_id(0)).await;
    let session = fixture.connect(1, "main").await;
    assert_eq!(run_query(&session, "SELECT count(*) FROM events").await, row_count.to_string());
    let reader = fixture.connect(1, "main").await;
    run_query(&reader, "BEGIN; TABLE carts").await;
    let take_checkpoint = async {
        crate::sessions::wait_for_row_count(&reader, "pg_locks WHERE NOT granted", 1).await;
        run_query(&reader, "CHECKPOINT; COMMIT").await;
    };
    tokio::join!(run_query(&session, "TRUNCATE carts, users RESTART IDENTITY"), take_checkpoint);
    run_query(&session, "DROP TABLE events").await;
    Ok(())
}

/// Returns once the disk's state has reached the instance of `session`, which has the table `items`.
async fn wait_until_refused(session: &Client) {
    let insert_row = async || try_query(session, "INSERT INTO items VALUES (1)").await;
    wait_until(async || insert_row().await.is_err(), TEST_TIMEOUT).await;
}

/// Returns a session of `staging`, and the filler file. A new fork defers its persists, and so do the forks of its
/// positions. So 24 MB of the table `carts` are not stored, and no persist has been refused.
async fn fill_the_disk_under_a_new_fork(fixture: &Fixture, disk: &SmallDisk) -> (Client, File) {
    const INSERT_CARTS: &str =
        "INSERT INTO carts SELECT sha512(float8send(random())) FROM generate_series(1, 80000)";
    fixture.fork_branch("main", "first", None).await;
    let mut session = fixture.connect(0, "first").await;
    run_query(&session, "CREATE TABLE items (id integer); CREATE TABLE carts (hash bytea)").await;
    for (parent, name) in [("first", "second"), ("second", "staging")] {
        run_query(&session, INSERT_CARTS).await;
        fixture.fork_branch(parent, name, Some(crate::recovery::query_lsn(&session).await)).await;
        session = fixture.connect(0, name).await;
    }
    run_query(&session, INSERT_CARTS).await;
    let filler = disk.create_filler_file();
    wait_until_refused(&session).await;
    (session, filler)
}

/// The pages of `carts` exist only in the WAL of the timeline that the reset replaces.
pub async fn keep_commits_of_a_branch_that_is_reset_on_a_full_disk(
    major_version: u8,
) -> TestResult {
    const COUNT_CARTS: &str = "SELECT count(*) FROM carts";
    let fixture = Fixture::start(major_version).await?;
    let disk = SmallDisk::mount_disk(&fixture).await?;
    let (session, filler) = fill_the_disk_under_a_new_fork(&fixture, &disk).await;
    let request = ResetBranchRequest { lsn: Some(1 << 50), ..Default::default() };
    fixture.admin.reset_branch(TENANT, "staging", &request).await.unwrap_err();
    assert_eq!(run_query(&session, COUNT_CARTS).await, "240000");

    let request = ResetBranchRequest { source: Some("first".into()), ..Default::default() };
    fixture.admin.reset_branch(TENANT, "staging", &request).await.unwrap();
    assert_eq!(run_query(&fixture.connect(1, "staging").await, COUNT_CARTS).await, "80000");
    filler.set_len(0).unwrap();
    let request = UndeleteBranchRequest { new_name: Some("former".into()), ..Default::default() };
    fixture.admin.undelete_branch(TENANT, "staging", &request).await.unwrap();
    assert_eq!(run_query(&fixture.connect(1, "former").await, COUNT_CARTS).await, "240000");
    Ok(())
}

/// The fork's checkpoint begins a persist that has the pages of `carts`, and no later one can overtake it.
pub async fn expect_failure_drop_frees_nothing_after_a_refused_persist(
    major_version: u8,
) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let disk = SmallDisk::mount_disk(&fixture).await?;
    let create_table = "CREATE TABLE archive AS SELECT generate_series(1, 100000) AS id";
    run_query(&fixture.connect(0, "main").await, create_table).await;
    let (session, filler) = fill_the_disk_under_a_new_fork(&fixture, &disk).await;
    let get_size =
        async || fixture.admin.get_branch(TENANT, "staging").await.unwrap().logical_bytes;
    let previous_bytes = get_size().await;
    fixture.fork_branch("staging", "fork", None).await;
    time::sleep(OBSERVATION_DURATION).await;
    for sql in ["DROP TABLE archive, carts", "CHECKPOINT"] {
        run_query(&session, sql).await;
    }
    time::sleep(OBSERVATION_DURATION).await;
    assert_eq!(get_size().await, previous_bytes, "the known issue is fixed");
    filler.set_len(0).unwrap();
    wait_until(async || get_size().await < previous_bytes, TEST_TIMEOUT).await;
    Ok(())
}

/// A statement that began before the disk was full writes more WAL than the tenant's share for deletions.
pub async fn expect_failure_truncate_waits_for_refused_wal(major_version: u8) -> TestResult {
    const WRITE_WAL: &str = "SELECT pg_advisory_lock(1), pg_logical_emit_message(true, 'load',
        (SELECT string_agg(sha512(int4send(id * 10000 + part)), '') FROM generate_series(1, 10000) AS part))
        FROM generate_series(1, 90) AS id";
    let fixture = Fixture::start(major_version).await?;
    let disk = SmallDisk::mount_disk(&fixture).await?;
    let (session, writer) = (fixture.connect(0, "main").await, fixture.connect(0, "main").await);
    run_query(&session, "CREATE TABLE items (id integer); SELECT pg_advisory_lock(1)").await;
    tokio::spawn(async move { writer.simple_query(WRITE_WAL).await });
    crate::sessions::wait_for_row_count(&session, "pg_locks WHERE NOT granted", 1).await;
    let filler = disk.create_filler_file();
    wait_until_refused(&session).await;
    run_query(&session, "SELECT pg_advisory_unlock(1)").await;
    let is_truncate_blocked = async || {
        time::timeout(OBSERVATION_DURATION, run_query(&session, "TRUNCATE items")).await.is_err()
    };
    wait_until(is_truncate_blocked, TEST_TIMEOUT).await;
    filler.set_len(0).unwrap();
    run_query(&session, "DROP TABLE items").await;
    Ok(())
}
