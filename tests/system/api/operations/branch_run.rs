use std::{io::Write, process::Stdio};

use pagefork_sdk::{
    CreateBranchRequest, CreateTenantRequest, PageOptions, TokenAccess, TokenSummary,
    UpdateBranchRequest,
};
use pagefork_test_support::{TEST_TIMEOUT, assert_contains, capture_output, wait_until};
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::{Child, Command},
};

use crate::operations::fixture::*;

/// The script has the binary's path in `$0`.
fn create_runner(fixture: &Fixture, token: &str, ttl: &str, script: &str) -> Command {
    let arguments = ["branch", "run", "acme", "--ttl", ttl, "--", "sh", "-c", script, BINARY_PATH];
    // The tests themselves may run under `nohup`, or in the background.
    let mut command =
        fixture.create_command("env", token, &["--default-signal=HUP,QUIT", BINARY_PATH]);
    command.args(arguments);
    command
}

/// Returns a runner whose command waits for the end of its input, and the name of its fork.
async fn start_waiting_runner(fixture: &Fixture, token: &str, ttl: &str) -> (Child, String) {
    let mut command =
        create_runner(fixture, token, ttl, "ulimit -c 0; echo $PAGEFORK_BRANCH; exec cat");
    let mut runner = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let line = BufReader::new(runner.stdout.as_mut().unwrap()).lines().next_line().await;
    (runner, line.unwrap().unwrap())
}

#[tokio::test]
async fn give_command_only_its_fork_and_return_its_status() {
    let fixture = Fixture::start().await;
    let script = r#"set -e; env
        "$0" sql acme "$PAGEFORK_BRANCH" "DELETE FROM users; SELECT count(*) || ' rows' FROM users"
        if "$0" sql acme main "DELETE FROM users" || "$0" branch create acme --parent main; then exit 1; fi"#;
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
async fn remove_only_the_callers_token_from_pgpassword() {
    let fixture = Fixture::start().await;
    let script = "for password in $PAGEFORK_TOKEN other; do
        PGPASSWORD=$password pagefork branch run acme -- sh -c 'printf %s, ${PGPASSWORD-unset}'; done";
    assert_contains(&fixture.run_script(script).await.unwrap(), "unset,other,");
}

#[tokio::test]
async fn forward_signals_and_delete_fork() {
    let fixture = Fixture::start().await;
    for (signal, expected_code) in
        [(Signal::TERM, 143), (Signal::INT, 130), (Signal::HUP, 129), (Signal::QUIT, 131)]
    {
        let (mut runner, _) = start_waiting_runner(&fixture, &fixture.fork_token, "5m").await;
        let _open_input = runner.stdin.take();
        kill_process(Pid::from_raw(runner.id().unwrap() as i32).unwrap(), signal).unwrap();
        assert_eq!(runner.wait().await.unwrap().code(), Some(expected_code));
        fixture.assert_no_change().await;
    }
}

#[tokio::test]
async fn deliver_each_interrupt_once() {
    let fixture = Fixture::start().await;
    let script = "trap 'echo INT' INT; trap 'echo QUIT' QUIT; trap 'echo TERM; exit' TERM
        steps=$(seq 1000); echo ready; for _ in $steps; do sleep 0.1; done";
    for (control_key, signal_name) in [(Some(0x03), "INT"), (Some(0x1c), "QUIT"), (None, "INT")] {
        let (terminal, mut master) = open_terminal();
        let input = if control_key.is_some() { "/dev/null" } else { "/dev/tty" };
        let runner_script = format!(
            r#"exec env --default-signal=QUIT "$0" branch run acme -- sh -c "$1" <{input}"#
        );
        let arguments = ["--ctty", "sh", "-c", &runner_script, BINARY_PATH, script];
        let mut command = fixture.create_command("setsid", &fixture.fork_token, &arguments);
        let mut runner = command.stdin(terminal).stdout(Stdio::piped()).spawn().unwrap();
        let pid = Pid::from_raw(runner.id().unwrap() as i32).unwrap();
        let mut lines = BufReader::new(runner.stdout.take().unwrap()).lines();
        let mut read_line = async || lines.next_line().await.unwrap().unwrap_or_default();
        assert_eq!(read_line().await, "ready");
        if let Some(control_key) = control_key {
            // Otherwise the kernel could merge a forwarded signal with the terminal's.
            kill_process(pid, Signal::STOP).unwrap();
            waitpid(Some(pid), WaitOptions::UNTRACED).unwrap();
            master.write_all(&[control_key]).unwrap();
        } else {
            kill_process(pid, Signal::INT).unwrap();
        }
        assert_eq!(read_line().await, signal_name, "control_key={control_key:?}");
        kill_process(pid, Signal::CONT).unwrap();
        kill_process(pid, Signal::TERM).unwrap();
        assert_eq!(read_line().await, "TERM", "control_key={control_key:?}");
        runner.wait().await.unwrap();
    }
    fixture.assert_no_change().await;
}

#[tokio::test]
async fn keep_hangup_ignored_under_nohup() {
    let fixture = Fixture::start().await;
    let script = "nohup pagefork branch run acme -- sh -c 'kill -HUP $PPID $$; echo running'";
    assert_contains(&fixture.run_script(script).await.unwrap(), "running");
}

#[tokio::test]
async fn keep_sigquit_ignored() {
    let fixture = Fixture::start().await;
    let script =
        "trap '' QUIT; pagefork branch run acme -- sh -c 'kill -QUIT $PPID $$; echo running'";
    assert_contains(&fixture.run_script(script).await.unwrap(), "running");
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

#[tokio::test]
async fn nest_thirty_runs_with_a_fork_token() {
    let fixture = Fixture::start().await;
    let script = r#"set -e; export DEPTH=$((DEPTH + 1))
        "$0" sql acme "$PAGEFORK_BRANCH" "INSERT INTO users VALUES ($DEPTH)"
        if [ $DEPTH -lt 30 ]; then "$0" branch run acme -- sh -c "$SCRIPT" "$0"; fi
        "$0" sql acme "$PAGEFORK_BRANCH" "SELECT 'depth $DEPTH has ' || count(*) AS result FROM users""#;
    let mut runner = create_runner(&fixture, &fixture.fork_token, "5m", script);
    let output = capture_output(runner.envs([("SCRIPT", script), ("DEPTH", "0")])).await.unwrap();
    for depth in 1..=30 {
        assert_contains(&output, &format!("depth {depth} has {}\n", depth + 1));
    }
    fixture.assert_no_change().await;
}

#[tokio::test]
async fn keep_only_the_fork_of_a_failed_run() {
    let fixture = Fixture::start().await;
    let script = r#"set -e; "$0" branch run acme --keep-on-failure 2h -- true
        ! "$0" branch run acme --keep-on-failure 2h -- sh -c \
            '"$0" sql acme "$PAGEFORK_BRANCH" "DELETE FROM users"; exit 3' "$0" 2>&1"#;
    let output =
        capture_output(&mut create_runner(&fixture, &fixture.fork_token, "5m", script)).await;
    let client = fixture.cluster.create_client(0, &fixture.fork_token);
    let [fork, _main] = &client.list_all_branches("acme", false).await.unwrap()[..] else {
        panic!("expected one kept fork: {output:?}");
    };
    assert_contains(&output.unwrap(), &format!("branch {} is kept for 7200 s", fork.name));
    assert!(fork.expires_at.unwrap().duration_since(fork.created_at).as_secs() >= 7200);
    assert_eq!(fixture.count_users(&fork.name).await, 0);
    client.delete_branch("acme", &fork.name, false).await.unwrap();
    fixture.assert_no_change().await;
}

#[tokio::test]
async fn reset_to_the_parent_and_list_tokens() {
    let fixture = Fixture::start().await;
    let script = r#"pagefork branch run acme -- sh -ec '
            pagefork branch create acme worker --ttl 1h
            pagefork sql acme $PAGEFORK_BRANCH "INSERT INTO users VALUES (2), (3)"
            pagefork branch reset acme worker' >&2
        pagefork token list acme --json"#;
    let tokens: Vec<TokenSummary> =
        serde_json::from_str(&fixture.run_script(script).await.unwrap()).unwrap();
    assert_eq!(fixture.count_users("worker").await, 3);
    // The run has ended, but its token can still use `worker`.
    assert_eq!(tokens.iter().filter(|token| token.access == TokenAccess::Run).count(), 1);
    fixture.admin.delete_branch("acme", "worker", true).await.unwrap();
    let tokens = fixture.admin.list_tokens("acme", &Default::default()).await.unwrap().tokens;
    let mut scopes =
        Vec::from_iter(tokens.iter().map(|token| (token.access, token.branch.as_deref())));
    scopes.sort_by_key(|&(_, branch)| branch);
    assert_eq!(scopes, [(TokenAccess::Tenant, None), (TokenAccess::Fork, Some("main"))]);

    let list_page = async |cursor| {
        fixture.admin.list_tokens("acme", &PageOptions { limit: Some(1), cursor }).await.unwrap()
    };
    let first_page = list_page(None).await;
    let second_page = list_page(first_page.next_cursor).await;
    assert_eq!(second_page.next_cursor, None);
    for token in [&first_page.tokens[0], &second_page.tokens[0]] {
        fixture.admin.revoke_token("acme", &token.id).await.unwrap();
    }
    assert_eq!(list_page(None).await.tokens, []);
}

#[tokio::test]
async fn renew_a_fork_by_its_remaining_ttl() {
    let fixture = Fixture::start().await;
    let request =
        CreateBranchRequest { ttl_seconds: Some(601), ..CreateBranchRequest::new("job", "main") };
    fixture.admin.create_branch("acme", &request).await.unwrap();
    let precondition =
        pagefork_sdk::Precondition { max_ttl_seconds: Some(600), ..Default::default() };
    let client = fixture.admin.with_precondition(&precondition);
    let renewal = UpdateBranchRequest { ttl_seconds: Some(Some(600)), protected: None };
    wait_until(async || client.update_branch("acme", "job", &renewal).await.is_ok(), TEST_TIMEOUT)
        .await;
}
