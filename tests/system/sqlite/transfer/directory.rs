use std::{collections::BTreeMap, fs, process::Stdio};

use pagefork_test_support::{TEST_TIMEOUT, assert_contains, wait_until};
use serde_json::Value;

use crate::transfer::fixture::*;

/// Returns whether the command succeeded, and each file's outcome with its message.
async fn import_directory(fixture: &Fixture) -> (bool, BTreeMap<String, String>) {
    let mut command = fixture.create_command(&["import", "--directory", ".", "--json"]);
    let output = command.output().await.unwrap();
    let reports: Vec<Value> = serde_json::from_slice(&output.stdout).unwrap();
    let describe_report = |report: Value| {
        let get_text = |name: &str| report[name].as_str().unwrap_or_default();
        (get_text("file")[2..].to_owned(), [get_text("outcome"), get_text("message")].join(" "))
    };
    (output.status.success(), reports.into_iter().map(describe_report).collect())
}

#[tokio::test(flavor = "multi_thread")]
async fn continue_directory_import_after_a_kill() {
    const FILE_COUNT: usize = 120;
    let fixture = Fixture::start().await;
    for number in 1..=FILE_COUNT {
        fixture.create_database(&format!("customer-{number}.db"), "", number);
    }
    let mut command = fixture.create_command(&["import", "--directory", ".", "--jobs", "2"]);
    let mut child = command.stdout(Stdio::null()).spawn().unwrap();
    let count_tenants =
        async || fixture.cluster.client.list_all_tenants(false).await.unwrap().len();
    wait_until(async || count_tenants().await > 4, TEST_TIMEOUT).await;
    child.kill().await.unwrap();

    let (is_success, outcomes) = import_directory(&fixture).await;
    assert!(is_success && outcomes.len() == FILE_COUNT, "{outcomes:?}");
    assert!(outcomes.values().any(|outcome| outcome.starts_with("already_imported")));
    for number in 1..=FILE_COUNT {
        let summary = fixture.summarize_branch(&format!("customer-{number}"), "main").await;
        assert_eq!(summary, fixture.summarize_file(&format!("customer-{number}.db")));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn report_each_file_and_overwrite_no_tenant() {
    let fixture = Fixture::start().await;
    fs::create_dir(fixture.get_path("europe")).unwrap();
    for name in ["europe/a.sqlite3", "example.com", "twin.db", "twin.sqlite", "bad name.db"] {
        fixture.create_database(name, "", 5);
    }
    let live = fixture.create_database("live.db", "PRAGMA journal_mode = wal", 5);
    for (name, content) in [
        ("dump.sql", "CREATE TABLE t(a);"),
        ("README", "text"),
        ("empty.db", ""),
        ("secret.db", "\x01\x02\x03"),
    ] {
        fs::write(fixture.get_path(name), content).unwrap();
    }
    let (is_success, outcomes) = import_directory(&fixture).await;
    let expected_outcomes = [
        ("README", "skipped"),
        ("bad name.db", "failed rename the file"),
        ("dump.sql", "imported"),
        ("empty.db", "skipped"),
        ("europe/a.sqlite3", "imported"),
        ("example.com", "imported"),
        ("live.db", "imported"),
        ("secret.db", "failed the file is not a SQLite database: it is encrypted"),
        ("twin.db", "failed 2 files"),
        ("twin.sqlite", "failed 2 files"),
    ];
    assert!(!is_success && outcomes.len() == expected_outcomes.len(), "{outcomes:?}");
    for (file, expected_outcome) in expected_outcomes {
        assert!(outcomes[file].starts_with(expected_outcome), "{file}: {outcomes:?}");
    }
    let tenants = fixture.cluster.client.list_all_tenants(false).await.unwrap();
    let names: Vec<_> = tenants.iter().map(|tenant| &tenant.name).collect();
    assert_eq!(names, ["dump", "europe-a", "example.com", "live"]);

    let imported_summary = summarize_database(&live);
    live.execute("UPDATE t SET data = 'x'", []).unwrap();
    let (_, outcomes) = import_directory(&fixture).await;
    assert_contains(&outcomes["dump.sql"], "already_imported");
    assert_contains(&outcomes["live.db"], "differs from the file");
    assert_eq!(fixture.summarize_branch("live", "main").await, imported_summary);
}

#[tokio::test(flavor = "multi_thread")]
async fn recognize_a_wal_database_that_was_closed_after_its_import() {
    let fixture = Fixture::start().await;
    let connection = fixture.create_database("app.db", "PRAGMA journal_mode = wal", 5);
    assert_contains(&import_directory(&fixture).await.1["app.db"], "imported");
    drop(connection);
    assert_contains(&import_directory(&fixture).await.1["app.db"], "already_imported");
}
