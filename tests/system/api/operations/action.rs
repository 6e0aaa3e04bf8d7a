//! Runs the GitHub Action's step as a runner would: with the variables and command of action.yml.

use std::{collections::HashMap, fs};

use pagefork_sdk::{CreateBranchRequest, Method};
use pagefork_test_support::{assert_contains, capture_output};
use tokio::net::TcpListener;

use crate::operations::{
    fixture::*,
    proxies::{ProxyFault, start_proxy},
};

/// Returns the step's outputs, or its log if it fails.
async fn run_action(
    fixture: &Fixture,
    token: &str,
    operation: &str,
    branch: &str,
) -> Result<HashMap<String, String>, String> {
    run_action_with_inputs(
        fixture,
        &[("token", token), ("operation", operation), ("branch", branch)],
    )
    .await
}

async fn run_action_with_inputs(
    fixture: &Fixture,
    overrides: &[(&str, &str)],
) -> Result<HashMap<String, String>, String> {
    let action_path = format!("{REPOSITORY_PATH}/.github/actions/branch");
    let definition = fs::read_to_string(format!("{action_path}/action.yml")).unwrap();
    let script = definition.lines().find_map(|line| line.trim().strip_prefix("run: ")).unwrap();
    assert!(!script.contains("${{"), "an expression in a script lets an input inject commands");
    let mut inputs = HashMap::from([
        ("url", fixture.admin.get_url()),
        ("token", &fixture.tenant_token),
        ("tenant", "acme"),
        ("branch", "pr-1"),
        ("parent", "main"),
        ("ttl-seconds", "3600"),
        ("operation", "create"),
        ("setup-key", ""),
        ("setup", ""),
    ]);
    inputs.extend(overrides.iter().copied());
    let variables = definition.lines().filter_map(|line| {
        let (name, input) = line.trim().strip_suffix(" }}")?.split_once(": ${{ inputs.")?;
        Some((name, inputs[input]))
    });

    let (directory, output_file) =
        (tempfile::tempdir().unwrap(), tempfile::NamedTempFile::new().unwrap());
    let summary_file = tempfile::NamedTempFile::new().unwrap();
    let mut command = fixture.create_command("bash", "", &["-e", "-c", script]);
    command
        .envs(variables)
        .env("PATH", create_search_path())
        .env("GITHUB_ACTION_PATH", &action_path)
        .env("GITHUB_STEP_SUMMARY", summary_file.path())
        .env("GITHUB_OUTPUT", output_file.path());
    let result = capture_output(command.current_dir(&directory)).await;
    assert_eq!(
        fs::read_dir(&directory).unwrap().count(),
        0,
        "one of {overrides:?} ran as a command"
    );
    let log = result?;
    let summary = fs::read_to_string(&summary_file).unwrap();
    let outputs = fs::read_to_string(&output_file).unwrap();
    let outputs: HashMap<String, String> =
        (outputs.lines().map(|line| line.split_once('=').unwrap()))
            .map(|(name, value)| (name.into(), value.into()))
            .chain(Some(("summary".into(), summary)).filter(|(_, text)| !text.is_empty()))
            .collect();
    if let Some(token) = outputs.get("token") {
        assert!(log.starts_with(&format!("::add-mask::{token}\n")), "{log}");
    }
    Ok(outputs)
}

#[tokio::test]
#[ignore = "needs curl, jq"]
async fn create_reuse_recreate_and_delete_branch() {
    let fixture = &Fixture::start().await;
    for name in ["pr-12", "renovate/@types/größe", r#"a$(>x)`>y`;>z"'\%2F#{1,2}"#, "--help", "@x"]
    {
        let run = async |operation| {
            run_action(fixture, &fixture.fork_token, operation, name).await.unwrap()
        };
        let outputs = run("create").await;
        assert_eq!(outputs["branch"], name);
        let client = fixture.admin.with_token(&outputs["token"]).unwrap();
        let path = format!("{}v2/pipeline", outputs["url"].strip_prefix(client.get_url()).unwrap());
        let body = r#"{"requests": [{"type": "execute", "stmt": {"sql": "DELETE FROM users"}}]}"#;
        client.send_raw(Method::POST, &path, &[], body).await.unwrap();
        client.get_branch("acme", "main").await.unwrap_err();
        run("create").await;
        assert_eq!(fixture.count_users(name).await, 0);
        run("recreate").await;
        assert_eq!(fixture.count_users(name).await, 1);
        run("delete").await;
        run("delete").await;
    }
    fixture.assert_no_change().await;
}

#[tokio::test]
#[ignore = "needs curl, jq"]
async fn fork_the_result_of_a_setup() {
    let fixture = &Fixture::start().await;
    for (operation, key, added_count, expected_count) in [
        ("create", "a", 1, 2),
        ("create", "b", 2, 2),
        ("reset", "b", 2, 3),
        ("recreate", "a", 5, 2),
        ("reset", "", 0, 1),
    ] {
        let sql = "INSERT INTO users VALUES ('Grace');".repeat(added_count);
        let setup = format!(r#"pagefork sql acme "$PAGEFORK_BRANCH" "{sql}""#);
        let inputs = [
            ("token", fixture.fork_token.as_str()),
            ("operation", operation),
            ("setup-key", key),
            ("setup", if key.is_empty() { "" } else { &setup }),
        ];
        run_action_with_inputs(fixture, &inputs).await.unwrap();
        assert_eq!(fixture.count_users("pr-1").await, expected_count, "{operation} {key}");
    }
    for (setup, expected_text) in [("false", "the setup failed"), ("", "need each other")] {
        let inputs = [("branch", "pr-2"), ("setup-key", "c"), ("setup", setup)];
        assert_contains(
            &run_action_with_inputs(fixture, &inputs).await.unwrap_err(),
            expected_text,
        );
        fixture.admin.get_branch("acme", "pr-2").await.unwrap_err();
    }
}

#[tokio::test]
#[ignore = "needs curl, jq"]
async fn refuse_permanent_branch_and_report_errors() {
    let fixture = &Fixture::start().await;
    fixture
        .admin
        .create_branch("acme", &CreateBranchRequest::new("staging", "main"))
        .await
        .unwrap();
    let token = fixture.tenant_token.as_str();
    for (token, operation, branch, expected_text) in [
        (token, "create", "staging", "has no TTL"),
        (token, "recreate", "staging", "has no TTL"),
        (token, "delete", "staging", "has no TTL"),
        (token, "delete", "..", "HTTP 400"),
        (token, "create", "a\n::stop-commands::x", "HTTP 400"),
        (token, "drop", "a", "operation must be"),
        ("forged", "delete", "a", "HTTP 401"),
        ("", "create", "a", "token is empty"),
    ] {
        let log = run_action(fixture, token, operation, branch).await.unwrap_err();
        assert_contains(&log, expected_text);
        assert_eq!(log.lines().count(), 1, "{log}");
    }
    assert_eq!(fixture.list_branch_names(false).await, ["main", "staging"]);
}

#[tokio::test]
#[ignore = "needs curl, jq"]
async fn refuse_a_permanent_branch_that_got_a_ttl() {
    let fixture = &Fixture::start().await;
    fixture
        .admin
        .create_branch("acme", &CreateBranchRequest::new("staging", "main"))
        .await
        .unwrap();
    let update =
        pagefork_sdk::UpdateBranchRequest { ttl_seconds: Some(Some(86_400)), protected: None };
    let expected_branch = fixture.admin.update_branch("acme", "staging", &update).await.unwrap();
    for operation in ["create", "recreate", "delete"] {
        let result = run_action(fixture, &fixture.tenant_token, operation, "staging").await;
        assert_contains(&result.unwrap_err(), "was permanent");
    }
    let branch = fixture.admin.get_branch("acme", "staging").await.unwrap();
    assert_eq!((branch.id, branch.expires_at), (expected_branch.id, expected_branch.expires_at));
}

#[tokio::test]
#[ignore = "needs curl, jq"]
async fn refuse_a_restored_branch_that_was_permanent() {
    let fixture = &Fixture::start().await;
    let admin_token = fixture.cluster.get_description().admin_token;
    let script = format!(
        "set -e; export PAGEFORK_TOKEN={admin_token}
        pagefork branch create acme staging; pagefork branch update acme staging --ttl 1d --yes
        pagefork backup create backups; pagefork tenant delete acme --purge --yes
        pagefork backup restore backups"
    );
    fixture.run_script(&script).await.unwrap();
    for operation in ["create", "recreate", "reset", "delete"] {
        let result = run_action(fixture, &admin_token, operation, "staging").await;
        assert_contains(&result.unwrap_err(), "may have been permanent");
    }
}

#[tokio::test]
#[ignore = "needs curl, jq"]
async fn refuse_names_that_are_not_utf8() {
    let fixture = &Fixture::start().await;
    // jq would turn the Latin-1 name into this one.
    run_action_with_inputs(fixture, &[("branch", "caf\u{fffd}")]).await.unwrap();
    for (input, operation) in [("branch", "create"), ("branch", "delete"), ("parent", "create")] {
        let script = format!(
            r"export PAGEFORK_TENANT=acme PAGEFORK_BRANCH=pr-1 PAGEFORK_PARENT=main
            export PAGEFORK_TTL_SECONDS=3600 PAGEFORK_OPERATION={operation} GITHUB_OUTPUT=output
            PAGEFORK_{}=$'caf\xe9' bash '{REPOSITORY_PATH}/.github/actions/branch/branch.sh'",
            input.to_uppercase()
        );
        let log = fixture.run_script(&script).await.unwrap_err();
        assert_contains(&log, &format!("the input {input} is not valid UTF-8"));
    }
    assert_eq!(fixture.list_branch_names(false).await, ["caf\u{fffd}", "main"]);
}

#[tokio::test]
#[ignore = "needs curl, jq"]
async fn refuse_a_permanent_successor_of_the_branch() {
    let fixture = &Fixture::start().await;
    for (operation, suffix) in
        [("delete", "/pr-1"), ("recreate", "/branches"), ("create", "/tokens")]
    {
        run_action_with_inputs(fixture, &[]).await.unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (url, _server) = start_proxy(fixture, ProxyFault::ReplaceBranch(suffix), listener);
        let result =
            run_action_with_inputs(fixture, &[("url", &url), ("operation", operation)]).await;
        assert_contains(&result.unwrap_err(), "HTTP 412");
        fixture.admin.delete_branch("acme", "pr-1", true).await.unwrap();
    }
}

#[tokio::test]
#[ignore = "needs curl, jq"]
async fn keep_the_branch_when_its_replacement_is_refused() {
    let fixture = &Fixture::start().await;
    run_action_with_inputs(fixture, &[("branch", "base")]).await.unwrap();
    run_action_with_inputs(fixture, &[("parent", "base")]).await.unwrap();
    fixture.admin.delete_branch("acme", "base", false).await.unwrap();
    let get_branch = async || fixture.admin.get_branch("acme", "pr-1").await.unwrap();
    let original_branch = get_branch().await;
    for input in [
        ("parent", "base"),
        ("parent", "pr-1"),
        ("ttl-seconds", "7d"),
        ("ttl-seconds", "9999999999"),
    ] {
        run_action_with_inputs(fixture, &[("operation", "recreate"), input]).await.unwrap_err();
        assert_eq!(get_branch().await, original_branch, "{input:?}");
    }
    run_action_with_inputs(fixture, &[("parent", "base"), ("ttl-seconds", "7200")]).await.unwrap();
    assert!(get_branch().await.expires_at > original_branch.expires_at);
}

#[tokio::test]
#[ignore = "needs curl, jq"]
async fn recreate_a_branch_at_max_branches() {
    let fixture = &Fixture::start().await;
    let body = r#"{"quota": {"max_branches": 2}}"#;
    let response =
        fixture.admin.send_raw(Method::PATCH, "/v1/tenants/acme", &[], body).await.unwrap();
    assert!(response.status.is_success());
    let recreate_branch =
        async |name| run_action(fixture, &fixture.fork_token, "recreate", name).await;
    let outputs = recreate_branch("pr-1").await.unwrap();
    let former_client = fixture.admin.with_token(&outputs["token"]).unwrap();
    former_client.get_branch("acme", "pr-1").await.unwrap();
    recreate_branch("pr-1").await.unwrap();
    former_client.get_branch("acme", "pr-1").await.unwrap_err();
    assert_eq!(fixture.list_branch_names(false).await, ["main", "pr-1"]);
}

#[tokio::test]
#[ignore = "needs curl, jq"]
async fn repeat_a_fork_until_the_overload_ends() {
    let fixture = &Fixture::start().await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    // curl itself makes six attempts.
    let (url, _server) = start_proxy(fixture, ProxyFault::RefuseForks(7), listener);
    run_action_with_inputs(fixture, &[("url", &url)]).await.unwrap();
}

#[tokio::test]
#[ignore = "needs curl, jq"]
async fn summarize_the_diff_and_reset_the_branch() {
    let fixture = Fixture::start().await;
    let run_operation = async |operation| {
        run_action(&fixture, &fixture.fork_token, operation, "feature/a").await.unwrap()
    };
    let preview = fixture.cluster.create_client(0, &run_operation("create").await["token"]);
    preview.execute_sql("acme", "feature/a", "DELETE FROM users").await.unwrap();
    assert_contains(
        &run_operation("diff").await["summary"],
        "\n    Rows of users: 0 inserted, 0 updated, 1 deleted\n",
    );
    run_operation("reset").await;
    assert_eq!(
        preview.execute_sql("acme", "feature/a", "SELECT * FROM users").await.unwrap().rows.len(),
        1
    );
}

#[tokio::test]
#[ignore = "needs curl, jq"]
async fn reset_from_a_recreated_parent() {
    let fixture = Fixture::start().await;
    for (operation, branch, parent) in [
        ("create", "pr-1", "main"),
        ("create", "pr-2", "pr-1"),
        ("recreate", "pr-1", "main"),
        ("reset", "pr-2", "pr-1"),
    ] {
        let inputs = [
            ("token", &*fixture.fork_token),
            ("operation", operation),
            ("branch", branch),
            ("parent", parent),
        ];
        run_action_with_inputs(&fixture, &inputs).await.unwrap();
    }
    let parent = fixture.admin.get_branch("acme", "pr-1").await.unwrap();
    assert_eq!(fixture.admin.get_branch("acme", "pr-2").await.unwrap().parent_id, Some(parent.id));
}
