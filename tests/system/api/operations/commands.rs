use std::io::{BufRead, BufReader, Write};

use pagefork_sdk::{CreateBranchRequest, HistoryEvent, PageOptions};
use pagefork_test_support::{assert_contains, capture_output};
use serde_json::Value;

use crate::operations::fixture::*;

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

/// Runs a command on a terminal, and `interfere` while its question is open. Returns the question, and
/// whether the command succeeded.
async fn answer_question(
    fixture: &Fixture,
    token: &str,
    arguments: &str,
    interfere: impl Future<Output = ()>,
    answer: &str,
) -> (String, bool) {
    let (terminal, mut master) = open_terminal();
    let arguments: Vec<_> = arguments.split(' ').collect();
    let mut child = (fixture.create_command(BINARY_PATH, token, &arguments))
        .stdin(terminal.try_clone().unwrap())
        .stderr(terminal)
        .spawn()
        .unwrap();
    let mut question = Vec::new();
    BufReader::new(&master).read_until(b']', &mut question).unwrap();
    interfere.await;
    master.write_all(answer.as_bytes()).unwrap();
    (String::from_utf8(question).unwrap(), child.wait().await.unwrap().success())
}

#[tokio::test]
async fn ask_on_terminal_before_deleting() {
    let fixture = Fixture::start().await;
    create_branch(&fixture, "a").await;
    for (answer, is_deleted) in [("\n", false), ("no\n", false), ("Y\n", true)] {
        let (_, is_success) = answer_question(
            &fixture,
            &fixture.tenant_token,
            "branch delete acme a",
            async {},
            answer,
        )
        .await;
        assert_eq!(is_success, is_deleted, "answer={answer:?}");
        assert_eq!(fixture.list_branch_names(true).await.len(), usize::from(is_deleted));
    }
}

#[tokio::test]
async fn apply_an_answer_only_to_what_the_question_described() {
    let fixture = Fixture::start().await;
    let token = str::from_utf8(fixture.admin.get_token()).unwrap();
    let interfere = async |commands: &[&str]| {
        for arguments in commands {
            let arguments: Vec<_> = arguments.split(' ').collect();
            capture_output(&mut fixture.create_command(BINARY_PATH, token, &arguments))
                .await
                .unwrap();
        }
    };
    create_branch(&fixture, "a").await;
    let replace_branch = ["branch delete acme a", "branch create acme a"];
    let replace_tenant = ["tenant delete acme", "tenant create acme", "branch create acme a"];
    for (arguments, commands) in [
        ("branch delete acme a", &replace_branch[..]),
        ("branch reset acme a --source main", &replace_branch),
        ("tenant delete acme --purge", &replace_tenant),
        ("token rotate acme", &replace_tenant),
        ("branch delete acme a", &["tenant update acme --retention 0s --yes"]),
    ] {
        let (_, is_success) =
            answer_question(&fixture, token, arguments, interfere(commands), "y\n").await;
        assert!(!is_success, "{arguments} after {commands:?}");
        fixture.admin.get_branch("acme", "a").await.unwrap();
    }

    interfere(&["tenant update acme --retention 1h", "branch delete acme a"]).await;
    let create_successor = interfere(&["branch create acme a --ttl 1h"]);
    assert!(
        answer_question(&fixture, token, "branch delete acme a --purge", create_successor, "y\n")
            .await
            .1
    );
    assert_eq!(fixture.list_branch_names(true).await, [""; 0]);
    let (question, is_success) =
        answer_question(&fixture, token, "branch delete acme a", async {}, "y\n").await;
    assert_contains(&question, "cannot be undone");
    assert!(is_success);
}

#[tokio::test]
async fn spare_a_branch_that_is_deleted_during_the_question_of_a_bulk_purge() {
    let fixture = Fixture::start().await;
    let token = str::from_utf8(fixture.admin.get_token()).unwrap();
    create_branch(&fixture, "earlier").await;
    create_branch(&fixture, "later").await;
    fixture.admin.delete_branch("acme", "earlier", false).await.unwrap();
    let delete_later_branch = async {
        // Exceeds the command's tolerance for clock skew.
        tokio::time::sleep(std::time::Duration::from_millis(1500)).await;
        fixture.admin.delete_branch("acme", "later", false).await.unwrap();
    };
    let (output, is_success) =
        answer_question(&fixture, token, "branch purge acme", delete_later_branch, "y\n").await;
    assert!(is_success, "{output}");
    assert_eq!(fixture.list_branch_names(true).await, ["later"]);
}

#[tokio::test]
async fn treat_empty_variables_as_unset() {
    let fixture = Fixture::start().await;
    let script = "export PAGEFORK_CA_FILE= PAGEFORK_LOG= PAGEFORK_LOG_FORMAT= PAGEFORK_SECRET_FILE= SSL_CERT_FILE=
        pagefork branch run acme -- sh -c 'pagefork sql acme $PAGEFORK_BRANCH \"SELECT * FROM users\"'";
    assert_contains(&fixture.run_script(script).await.unwrap(), "Ada");
    // The default would send the token to another server.
    let result = fixture.run_script("PAGEFORK_URL= pagefork tenant list").await;
    assert_contains(&result.unwrap_err(), r#"url="" is invalid"#);
}
