use std::{
    fs::File,
    io::Write,
    os::{fd::OwnedFd, unix::fs::OpenOptionsExt},
};

use pagefork_sdk::{CreateBranchRequest, HistoryEvent, PageOptions};
use pagefork_test_support::{assert_contains, capture_output};
use rustix::{fs::OFlags, pty};
use serde_json::Value;

use crate::fixture::*;

/// `arguments` are separated by spaces.
async fn run_command(fixture: &Fixture, arguments: &str) -> Result<String, String> {
    let arguments: Vec<_> = arguments.split(' ').collect();
    capture_output(&mut fixture.create_command(BINARY_PATH, &fixture.tenant_token, &arguments))
        .await
}

async fn create_branch(fixture: &Fixture, name: &str) -> u64 {
    let request = CreateBranchRequest::new(name, "main");
    fixture.admin.create_branch("acme", &request).await.unwrap().timeline_id
}

#[tokio::test]
async fn find_dropped_table_in_history_and_restore_it() {
    let fixture = Fixture::start().await;
    create_branch(&fixture, "staging").await;
    let insert = "INSERT INTO users VALUES ('Grace')";
    for sql in [insert, insert, insert, "DROP TABLE users", "PRAGMA user_version = 1"] {
        fixture.admin.execute_sql("acme", "staging", sql).await.unwrap();
    }
    let history = run_command(&fixture, "branch history acme staging --json").await.unwrap();
    let history: Vec<Value> = serde_json::from_str(&history).unwrap();
    let events: Vec<_> = history.iter().map(|entry| entry["event"].as_str().unwrap()).collect();
    assert_eq!(events, ["commit", "schema_change", "commit", "fork"]);
    assert!(history.iter().all(|entry| entry["time"].is_string()), "{history:?}");

    let mut options = PageOptions { limit: Some(1), cursor: None };
    for entry in &history {
        let page = fixture.admin.list_history("acme", "staging", &options).await.unwrap();
        assert_eq!(serde_json::to_value(page.entries).unwrap(), Value::from([entry.clone()]));
        options.cursor = page.next_cursor;
    }
    assert_eq!(options.cursor, None);

    let reset = format!("branch reset acme staging --lsn {}", history[1]["previous_lsn"]);
    run_command(&fixture, &reset).await.unwrap();
    assert_eq!(fixture.count_users("staging").await, 4);
    for (branch, expected_event) in
        [("staging", HistoryEvent::Reset), ("main", HistoryEvent::Create)]
    {
        let page =
            fixture.admin.list_history("acme", branch, &PageOptions::default()).await.unwrap();
        assert_eq!(page.entries.last().unwrap().event, expected_event);
    }
}

#[tokio::test]
async fn purge_deleted_branch() {
    let fixture = Fixture::start().await;
    let first_id = create_branch(&fixture, "a").await;
    run_command(&fixture, "branch delete acme a").await.unwrap();
    create_branch(&fixture, "a").await;
    run_command(&fixture, "branch reset acme a --source main").await.unwrap();
    run_command(&fixture, "branch delete acme a").await.unwrap();
    let forker = fixture.admin.with_token(&fixture.fork_token).unwrap();
    assert_eq!(forker.delete_branch("acme", "a", true).await.unwrap_err().get_status(), Some(404));
    assert_eq!(
        forker.purge_timeline("acme", "a", first_id).await.unwrap_err().get_status(),
        Some(403)
    );
    assert_contains(
        &run_command(&fixture, "branch delete acme a --purge").await.unwrap_err(),
        "--yes",
    );
    assert_eq!(fixture.list_branch_names(true).await, ["a"; 3]);

    run_command(&fixture, "branch delete acme a --purge --yes").await.unwrap();
    assert_eq!(fixture.list_branch_names(true).await, ["a"]);
    let live_id = create_branch(&fixture, "a").await;
    assert_eq!(
        fixture.admin.purge_timeline("acme", "a", live_id).await.unwrap_err().get_status(),
        Some(404)
    );
    run_command(&fixture, &format!("branch delete acme a --purge -y --timeline-id {first_id}"))
        .await
        .unwrap();
    assert_eq!(fixture.list_branch_names(true).await, [""; 0]);
    assert_eq!(fixture.count_users("a").await, 1);
}

#[tokio::test]
async fn ask_on_terminal_before_deleting() {
    let fixture = Fixture::start().await;
    create_branch(&fixture, "a").await;
    let flags = pty::OpenptFlags::RDWR | pty::OpenptFlags::NOCTTY | pty::OpenptFlags::CLOEXEC;
    for (answer, is_deleted) in [("\n", false), ("no\n", false), ("Y\n", true)] {
        let keyboard: OwnedFd = pty::openpt(flags).unwrap();
        pty::unlockpt(&keyboard).unwrap();
        let path = pty::ptsname(&keyboard, []).unwrap().into_string().unwrap();
        let mut options = File::options();
        let terminal = options
            .read(true)
            .write(true)
            .custom_flags(OFlags::NOCTTY.bits() as i32)
            .open(path)
            .unwrap();
        let mut keyboard = File::from(keyboard);
        keyboard.write_all(answer.as_bytes()).unwrap();
        let mut command = fixture.create_command(
            BINARY_PATH,
            &fixture.tenant_token,
            &["branch", "delete", "acme", "a"],
        );
        let status = command.stdin(terminal.try_clone().unwrap()).stderr(terminal).status().await;
        assert_eq!(status.unwrap().success(), is_deleted, "answer={answer:?}");
        assert_eq!(fixture.list_branch_names(true).await.len(), usize::from(is_deleted));
    }
}
