//! `branch run --setup-key`, and the REST requests behind it.

use std::{fs, process::Stdio};

use futures_util::future::join_all;
use pagefork_sdk::{
    ApiClient, Branch, CreateBranchRequest, CreateTokenRequest, Precondition, ResetBranchRequest,
    SetupRequest, SetupState, TokenAccess,
};
use pagefork_test_support::{TEST_TIMEOUT, assert_contains, capture_output, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::process::Command;

use crate::operations::fixture::*;

const ADD_USER: &str =
    r#"echo >>setups; pagefork sql acme "$PAGEFORK_BRANCH" "INSERT INTO users VALUES ('Grace')""#;
const COUNT_USERS: &str = r#"pagefork sql acme "$PAGEFORK_BRANCH" "SELECT count(*) || ' users' FROM users; DELETE FROM users""#;

struct SetupFixture {
    fixture: Fixture,
    directory: TempDir,
}

impl SetupFixture {
    async fn start() -> Self {
        Self { fixture: Fixture::start().await, directory: TempDir::new().unwrap() }
    }

    fn create_run(&self, token: &str, key: &str, setup: &str) -> Command {
        let arguments = ["branch", "run", "acme", "--setup-key", key, "--setup", setup];
        let mut command = self.fixture.create_command(BINARY_PATH, token, &arguments);
        command.args(["--", "sh", "-c", COUNT_USERS]);
        command.env("PATH", create_search_path()).current_dir(&self.directory);
        command
    }

    async fn expect_user_count(&self, token: &str, key: &str, expected_count: usize) {
        let output = capture_output(&mut self.create_run(token, key, ADD_USER)).await.unwrap();
        assert_contains(&output, &format!("{expected_count} users"));
    }

    fn count_setups(&self) -> usize {
        fs::read(self.directory.path().join("setups")).map_or(0, |content| content.len())
    }
}

fn create_request(key: &str, ttl_seconds: Option<u64>) -> SetupRequest {
    SetupRequest { key: key.into(), ttl_seconds, ..SetupRequest::default() }
}

fn restrict_to_claim(client: &ApiClient, claim: &Branch) -> ApiClient {
    let source_timeline_id = Some(claim.timeline_id);
    client.with_precondition(&Precondition { source_timeline_id, ..Precondition::default() })
}

#[tokio::test]
async fn run_a_setup_once_for_each_key_token_and_parent_timeline() {
    let setups = SetupFixture::start().await;
    let Fixture { fork_token, tenant_token, admin, .. } = &setups.fixture;
    join_all((0..12).map(|_| setups.expect_user_count(fork_token, "a", 2))).await;
    assert_eq!(setups.count_setups(), 1);
    assert_eq!(setups.fixture.list_branch_names(false).await.len(), 2);

    admin.execute_sql("acme", "main", "INSERT INTO users VALUES ('Edsger')").await.unwrap();
    setups.expect_user_count(fork_token, "a", 2).await;
    setups.expect_user_count(fork_token, "b", 3).await;
    setups.expect_user_count(tenant_token, "a", 3).await;
    let request = ResetBranchRequest { source: Some("main".into()), lsn: None, timestamp: None };
    let unprotect = "pagefork branch update acme main --protected false";
    setups.fixture.run_script(unprotect).await.unwrap();
    admin.reset_branch("acme", "main", &request).await.unwrap();
    setups.expect_user_count(fork_token, "a", 3).await;
    assert_eq!(setups.count_setups(), 4);
}

#[tokio::test]
async fn discard_a_failed_setup() {
    let setups = SetupFixture::start().await;
    let token = &setups.fixture.fork_token;
    let setup = format!("{ADD_USER}; sh -c 'exit 7'; true");
    for output in join_all((0..6).map(|_| setups.create_run(token, "a", &setup).output())).await {
        let output = output.unwrap();
        assert_eq!((output.status.code(), output.stdout.as_slice()), (Some(7), &b""[..]));
    }
    setups.fixture.assert_no_change().await;
    setups.expect_user_count(token, "a", 2).await;
}

#[tokio::test]
async fn discard_a_setup_that_handles_its_termination() {
    let setups = SetupFixture::start().await;
    let token = &setups.fixture.fork_token;
    let setup = format!(
        "trap 'exit 0' TERM; {ADD_USER}; echo >>setups; for _ in $(seq 1000); do sleep 0.1; done"
    );
    let runner = setups.create_run(token, "a", &setup).stdout(Stdio::piped()).spawn().unwrap();
    wait_until(async || setups.count_setups() == 2, TEST_TIMEOUT).await;
    kill_process(Pid::from_raw(runner.id().unwrap() as i32).unwrap(), Signal::TERM).unwrap();
    let output = runner.wait_with_output().await.unwrap();
    assert_eq!((output.status.code(), output.stdout.as_slice()), (Some(143), &b""[..]));
    setups.fixture.assert_no_change().await;
}

#[tokio::test]
async fn replace_an_expired_claim_and_an_expired_result() {
    let fixture = Fixture::start().await;
    let client = fixture.admin.with_token(&fixture.fork_token).unwrap();
    let claim_setup = async |ttl_seconds| {
        client.claim_setup("acme", &create_request("a", Some(ttl_seconds))).await.unwrap()
    };
    let wait_for_claim = async || {
        wait_until(async || fixture.list_branch_names(false).await == ["main"], TEST_TIMEOUT).await;
        let claim = claim_setup(600).await;
        assert_eq!(claim.state, SetupState::Claimed);
        claim.branch
    };
    let expired_claim = claim_setup(1).await.branch;
    let claim = wait_for_claim().await;
    let poll = claim_setup(1).await;
    assert_eq!((poll.state, poll.branch.expires_at), (SetupState::Running, claim.expires_at));

    let request = create_request("a", Some(1));
    let error = client.complete_setup("acme", &request).await.unwrap_err();
    assert_contains(&error.to_string(), "source_timeline_id");
    let result = restrict_to_claim(&client, &expired_claim).complete_setup("acme", &request).await;
    assert_eq!(result.unwrap_err().get_status(), Some(412));
    restrict_to_claim(&client, &claim).complete_setup("acme", &request).await.unwrap();
    client.delete_branch("acme", &claim.name, false).await.unwrap();
    wait_for_claim().await;
}

#[tokio::test]
async fn keep_other_tokens_from_supplying_a_result() {
    let fixture = Fixture::start().await;
    let client = fixture.admin.with_token(&fixture.fork_token).unwrap();
    let request = create_request("a", None);
    let claim = client.claim_setup("acme", &request).await.unwrap().branch;
    let create_client = async |access, branch: &str| {
        let request = CreateTokenRequest { access, branch: Some(branch.into()), ttl_seconds: None };
        client
            .with_token(&fixture.admin.create_token("acme", &request).await.unwrap().token)
            .unwrap()
    };
    let result_name = claim.name.strip_suffix("-running").unwrap();
    for other_client in [
        create_client(TokenAccess::Run, &claim.name).await,
        create_client(TokenAccess::Fork, "main").await,
        create_client(TokenAccess::Read, "main").await,
    ] {
        restrict_to_claim(&other_client, &claim)
            .complete_setup("acme", &request)
            .await
            .unwrap_err();
        let fork = CreateBranchRequest { name: Some(result_name.into()), ..Default::default() };
        let error = other_client.create_branch("acme", &fork).await.unwrap_err();
        assert_contains(&error.to_string(), "reserved for setup keys");
    }
    assert_eq!(client.claim_setup("acme", &request).await.unwrap().state, SetupState::Running);
    for key in [String::new(), "k".repeat(1025)] {
        let error = client.claim_setup("acme", &create_request(&key, None)).await.unwrap_err();
        assert_contains(&error.to_string(), "expected 1 to 1024");
    }
}
