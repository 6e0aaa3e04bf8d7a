//! Runs the programs in tests/clients, which use unmodified client packages, on a fork.
//!
//! They require `node`, `npm` and `python3`. The first run installs the packages.

use std::process::Stdio;

use pagefork_test_support::TEST_TIMEOUT;
use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::Command,
    time,
};

use crate::fixture::*;

const CLIENTS_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/clients");

/// `arguments` starts with the program.
fn create_command(arguments: &[&str]) -> Command {
    let mut command = Command::new("env");
    command.args(arguments).current_dir(CLIENTS_DIRECTORY).kill_on_drop(true);
    command
}

async fn run_command(command: &mut Command) {
    let output = command.output().await.unwrap();
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    assert!(output.status.success(), "{:?} failed:\n{stdout}{stderr}", command.as_std().get_args());
}

/// Each program leaves the table `accounts` with the balances 70 and 130.
async fn run_client_program(arguments: &[&str]) {
    run_command(&mut create_command(&["./install.sh"])).await;
    let fixture = Fixture::start().await;
    fixture.query_rows("INSERT INTO items VALUES (1, 'inherited')").await;
    let fork_path = fixture.create_branch("renovate/@types/größe").await;
    let [first_url, second_url] = fixture.clients.each_ref().map(|client| client.get_url());

    let mut proxy_command =
        create_command(&["node", "round-robin-proxy.js", first_url, second_url]);
    let mut proxy = proxy_command.stdout(Stdio::piped()).spawn().unwrap();
    let proxy_url = BufReader::new(proxy.stdout.take().unwrap()).lines().next_line().await;
    let proxy_url = proxy_url.unwrap().expect("the proxy prints its URL");

    let mut command = create_command(arguments);
    command.env("DATABASE_TOKEN", &fixture.token).envs([
        ("FIRST_NODE_URL", format!("{first_url}{fork_path}")),
        ("SECOND_NODE_URL", format!("{second_url}{fork_path}")),
        ("PROXY_URL", format!("{proxy_url}{fork_path}")),
    ]);
    time::timeout(TEST_TIMEOUT, run_command(&mut command)).await.unwrap();

    let query = "SELECT balance FROM accounts ORDER BY id";
    let balances = HttpStream::new(&fork_path).query_rows(&fixture.clients[0], query).await;
    assert_eq!(balances, json!([["70"], ["130"]]));
    let query = "SELECT name FROM sqlite_schema WHERE type = 'table'";
    assert_eq!(fixture.query_rows(query).await, Value::from([["items"]]));
}

#[tokio::test]
async fn run_libsql_client_over_http() {
    run_client_program(&["node", "libsql-client.js", "http"]).await;
}

#[tokio::test]
async fn run_libsql_client_over_websocket() {
    run_client_program(&["node", "libsql-client.js", "ws"]).await;
}

#[tokio::test]
async fn run_drizzle() {
    run_client_program(&["node", "drizzle-client.js"]).await;
}

#[tokio::test]
async fn run_python_libsql() {
    run_client_program(&[".venv/bin/python", "python_client.py"]).await;
}
