//! Short runs of `pagefork fault-test`.

use std::{fs, path::Path, process::Output};

use pagefork_test_support::TestCluster;
use serde_json::Value;
use tokio::process::Command;

const BINARY_PATH: &str = env!("CARGO_BIN_EXE_pagefork");

fn create_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(BINARY_PATH);
    command.arg("fault-test").args(arguments.split_whitespace());
    command.current_dir(directory).env("TMPDIR", directory).kill_on_drop(true);
    command
}

async fn run_fault_test(directory: &Path, arguments: &str) -> Output {
    create_command(directory, arguments).output().await.unwrap()
}

/// Returns the report's statistics.
fn assert_no_violation(Output { status, stdout, stderr }: &Output) -> Value {
    let [stdout, stderr] = [stdout, stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(status.success(), "{status}\n{stdout}\n{stderr}");
    let statistics = serde_json::from_str::<Value>(&stdout).unwrap()["statistics"].take();
    assert!(statistics["acknowledged_counts"]["small_commit"].as_u64() > Some(0), "{statistics}");
    statistics
}

#[tokio::test]
async fn keep_guarantees_under_faults() {
    for arguments in
        ["--seed 1 --log-nodes 3", "--seed 2 --log-nodes 5", "--seed 3 --rotate-secret"]
    {
        let directory = tempfile::tempdir().unwrap();
        let arguments = format!("{arguments} --duration 15 --clients 8 --tenants 2");
        let statistics = assert_no_violation(&run_fault_test(directory.path(), &arguments).await);
        assert!(statistics["fault_count"].as_u64() > Some(0), "{statistics}");
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 0, "temporary files remain");
    }
}

#[tokio::test]
async fn check_saved_history_of_existing_cluster() {
    let cluster = TestCluster::start(BINARY_PATH).await;
    let (directory, description) = (tempfile::tempdir().unwrap(), cluster.get_description());
    let (directory, url, token) = (directory.path(), description.url, description.admin_token);
    let arguments = format!("--url {url} --duration 2 --tenants 2 --history saved");
    let output = create_command(directory, &arguments).env("PAGEFORK_TOKEN", token).output().await;
    let statistics = assert_no_violation(&output.unwrap());
    assert_eq!(cluster.client.list_all_tenants(false).await.unwrap(), []);
    assert_eq!(assert_no_violation(&run_fault_test(directory, "--check saved").await), statistics);

    let history = fs::read_to_string(directory.join("saved")).unwrap();
    fs::write(directory.join("altered"), history.replace(r#""checksum":"#, r#""checksum":1"#))
        .unwrap();
    let output = run_fault_test(directory, "--check altered").await;
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stdout).contains("wrong_checksum"));

    fs::write(directory.join("truncated"), history.lines().next().unwrap()).unwrap();
    let output = run_fault_test(directory, "--check truncated").await;
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stderr).contains("not a complete history"));
}
