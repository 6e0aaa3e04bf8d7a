//! The effects of imports and exports on other processes and users of the client's machine.

use std::{fs, os::unix::fs::PermissionsExt, pin::pin, process::Stdio};

use pagefork_sqlite_transfer::{ExportFormat, create_progress_bar, export_to_file};
use pagefork_test_support::{TEST_TIMEOUT, assert_contains, wait_until};

use crate::transfer::fixture::*;

#[tokio::test(flavor = "multi_thread")]
async fn keep_a_file_that_gets_a_wal_during_the_export() {
    let fixture = Fixture::start().await;
    let local = fixture.create_database("app.db", "", 3000);
    fixture.import_file("acme", "app.db").await.unwrap();
    let (path, progress) = (fixture.get_path("app.db"), create_progress_bar());
    let client = &fixture.cluster.client;
    let response = client.export_database("acme", "main", &Default::default()).await.unwrap();
    let mut export = pin!(export_to_file(response, ExportFormat::Vacuumed, &path, true, &progress));
    assert!(futures_util::FutureExt::now_or_never(&mut export).is_none());
    local.execute_batch("PRAGMA journal_mode = wal; DELETE FROM t WHERE id > 5").unwrap();
    assert_contains(&export.await.unwrap_err().to_string(), "app.db-wal");
}

#[tokio::test(flavor = "multi_thread")]
async fn create_no_wal_after_the_last_connection_closes() {
    let fixture = Fixture::start().await;
    fixture.create_tenant("acme").await;
    let local = fixture.create_database("app.db", "PRAGMA locking_mode = exclusive", 100);
    let expected_summary = summarize_database(&local);
    let path = fs::canonicalize(fixture.get_path("app.db")).unwrap();
    let mut import = fixture.create_command(&["import", "acme", "main", "app.db"]).spawn().unwrap();
    let descriptor_directory = format!("/proc/{}/fd", import.id().unwrap());
    // The second descriptor is that of SQLite, which waits for its lock.
    let is_waiting_for_lock = async || {
        let entries = fs::read_dir(&descriptor_directory).unwrap().flatten();
        entries.filter(|entry| fs::read_link(entry.path()).is_ok_and(|it| it == path)).count() >= 2
    };
    wait_until(is_waiting_for_lock, TEST_TIMEOUT).await;
    local.execute_batch("PRAGMA journal_mode = wal").unwrap();
    drop(local);
    assert!(import.wait().await.unwrap().success());
    assert!(!fixture.get_path("app.db-wal").exists());
    assert_eq!(fixture.summarize_branch("acme", "main").await, expected_summary);
}

#[tokio::test(flavor = "multi_thread")]
async fn restrict_the_temporary_directory_to_its_owner() {
    let fixture = Fixture::start().await;
    fixture.create_tenant("acme").await;
    let mut shell = fixture.create_shell("umask 022; TMPDIR=$PWD exec \"$0\" import acme main -");
    let mut import = shell.stdin(Stdio::piped()).spawn().unwrap();
    wait_until(async || !list_files(fixture.directory.path()).is_empty(), TEST_TIMEOUT).await;
    let (path, _) = list_files(fixture.directory.path()).pop_first().unwrap();
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o700);
    import.wait().await.unwrap();
}

/// A backup from a database in WAL mode leaves such files if it dies before it deletes the journal.
#[tokio::test(flavor = "multi_thread")]
async fn roll_back_a_hot_journal_beside_a_wal_mode_header() {
    let fixture = Fixture::start().await;
    let local = fixture.create_database("live.db", "PRAGMA cache_size = 5", 1000);
    let expected_summary = summarize_database(&local);
    local.execute_batch("BEGIN; PRAGMA user_version = 1; UPDATE t SET data = 'x'").unwrap();
    fs::copy(fixture.get_path("live.db-journal"), fixture.get_path("app.db-journal")).unwrap();
    let mut bytes = fs::read(fixture.get_path("live.db")).unwrap();
    bytes[18..20].fill(2);
    fs::write(fixture.get_path("app.db"), bytes).unwrap();
    fixture.import_file("acme", "app.db").await.unwrap();
    assert_eq!(fixture.summarize_branch("acme", "main").await, expected_summary);
}

#[tokio::test(flavor = "multi_thread")]
async fn roll_back_a_hot_journal_beside_an_empty_wal() {
    check_hot_journal_beside_empty_files(&["app.db-wal"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn roll_back_a_hot_journal_beside_an_empty_wal_and_shm() {
    check_hot_journal_beside_empty_files(&["app.db-wal", "app.db-shm"]).await;
}

async fn check_hot_journal_beside_empty_files(file_names: &[&str]) {
    let fixture = Fixture::start().await;
    let local = fixture.create_database("live.db", "PRAGMA cache_size = 5", 1000);
    let expected_summary = summarize_database(&local);
    local.execute_batch("BEGIN; UPDATE t SET data = 'x'").unwrap();
    fs::copy(fixture.get_path("live.db"), fixture.get_path("app.db")).unwrap();
    fs::copy(fixture.get_path("live.db-journal"), fixture.get_path("app.db-journal")).unwrap();
    for name in file_names {
        fs::write(fixture.get_path(name), "").unwrap();
    }
    fixture.import_file("acme", "app.db").await.unwrap();
    assert_eq!(fixture.summarize_branch("acme", "main").await, expected_summary);
}
