use std::process::Stdio;

use pagefork_sdk::{CreateBranchRequest, CreateTenantRequest, UpdateBranchRequest};
use pagefork_test_support::{TEST_TIMEOUT, assert_contains, capture_output, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::{Child, Command},
};

use crate::fixture::*;

/// The script has the binary's path in `$0`.
fn create_runner(fixture: &Fixture, token: &str, ttl: &str, script: &str) -> Command {
    let arguments = ["branch", "run", "acme", "--ttl", ttl, "--", "sh", "-c", script, BINARY_PATH];
    fixture.create_command(BINARY_PATH, token, &arguments)
}

/// Returns a runner whose command waits for the end of its input, and the name of its fork.
async fn start_waiting_runner(fixture: &Fixture, token: &str, ttl: &str) -> (Child, String) {
    let mut command = create_runner(fixture, token, ttl, "echo $PAGEFORK_BRANCH; exec cat");
    let mut runner = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let line = BufReader::new(runner.stdout.as_mut().unwrap()).lines().next_line().await;
    (runner, line.unwrap().unwrap())
}

#[tokio::test]
async fn give_command_only_its_fork_and_return_its_status() {
    let fixture = Fixture::start().await;
    let script = r#"set -e; env
        "$0" sql acme "$PAGEFORK_BRANCH" "DELETE FROM users; SELECT count(*) || ' rows' FROM users"
        if "$0" sql acme main "DELETE FROM users" || "$0" branch create acme; then exit 1; fi"#;
    for token in
        [&fixture.cluster.get_description().admin_token, &fixture.tenant_token, &fixture.fork_token]
    {
        let output =
            capture_output(&mut create_runner(&fixture, token, "5m", script)).await.unwrap();
        assert_contains(&output, "\n0 rows\n");
        assert_contains(
            &output,
            &format!("DATABASE_URL={}/db/acme/branch-", fixture.admin.get_url()),
        );
        assert!(!output.contains(token));
    }
    for (command, expected_code) in [
        (&["sh", "-c", "exit 7"][..], 7),
        (&["sh", "-c", "kill -KILL $$"], 137),
        (&["/no/such/program"], 127),
        (&["/"], 126),
    ] {
        let arguments = [&["branch", "run", "acme", "--"], command].concat();
        let output =
            fixture.create_command(BINARY_PATH, &fixture.fork_token, &arguments).output().await;
        assert_eq!(output.unwrap().status.code(), Some(expected_code), "{command:?}");
    }
    let arguments = ["branch", "run", "acme", "--parent", "missing", "--", "true"];
    let result =
        capture_output(&mut fixture.create_command(BINARY_PATH, &fixture.fork_token, &arguments))
            .await;
    assert_contains(&result.unwrap_err(), "branch_not_found");
    fixture.assert_no_change().await;
}

#[tokio::test]
async fn forward_signals_and_delete_fork() {
    let fixture = Fixture::start().await;
    for (signal, expected_code) in [(Signal::TERM, 143), (Signal::INT, 130), (Signal::HUP, 129)] {
        let (mut runner, _) = start_waiting_runner(&fixture, &fixture.fork_token, "5m").await;
        let _open_input = runner.stdin.take();
        kill_process(Pid::from_raw(runner.id().unwrap() as i32).unwrap(), signal).unwrap();
        assert_eq!(runner.wait().await.unwrap().code(), Some(expected_code));
        fixture.assert_no_change().await;
    }
}

#[tokio::test]
async fn renew_ttl_until_runner_is_killed() {
    let fixture = Fixture::start().await;
    let (mut runner, name) = start_waiting_runner(&fixture, &fixture.fork_token, "6").await;
    let get_expiry_time =
        async || fixture.admin.get_branch("acme", &name).await.unwrap().expires_at;
    let first_expiry_time = get_expiry_time().await;
    wait_until(async || get_expiry_time().await > first_expiry_time, TEST_TIMEOUT).await;
    runner.kill().await.unwrap();
    wait_until(async || fixture.list_branch_names(false).await == ["main"], TEST_TIMEOUT).await;
}

#[tokio::test]
async fn keep_another_branch_with_the_name_of_the_fork() {
    let fixture = Fixture::start().await;
    let (admin, token) = (&fixture.admin, fixture.cluster.get_description().admin_token);
    for replaces_tenant in [false, true] {
        let (mut runner, name) = start_waiting_runner(&fixture, &token, "1h").await;
        if replaces_tenant {
            admin.delete_tenant("acme", true).await.unwrap();
            admin.create_tenant(&CreateTenantRequest::new("acme")).await.unwrap();
        } else {
            admin.delete_branch("acme", &name, true).await.unwrap();
        }
        let request = CreateBranchRequest {
            ttl_seconds: Some(7200),
            ..CreateBranchRequest::new(&name, "main")
        };
        let successor = admin.create_branch("acme", &request).await.unwrap();
        assert!(runner.wait().await.unwrap().success());
        assert_eq!(admin.get_branch("acme", &name).await.unwrap(), successor);
    }
}

#[tokio::test]
async fn keep_a_fork_whose_ttl_was_removed() {
    let fixture = Fixture::start().await;
    let (mut runner, name) = start_waiting_runner(&fixture, &fixture.fork_token, "1h").await;
    let request = UpdateBranchRequest { ttl_seconds: Some(None), protected: None };
    let fork = fixture.admin.update_branch("acme", &name, &request).await.unwrap();
    assert!(runner.wait().await.unwrap().success());
    assert_eq!(fixture.admin.get_branch("acme", &name).await.unwrap(), fork);
}
