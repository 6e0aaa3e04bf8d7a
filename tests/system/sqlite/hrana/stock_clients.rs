//! Runs the programs in tests/clients, which use unmodified client packages, on a fork.
//!
//! They require `node`, `npm` and `python3`. The first run installs the packages.

use std::{process::Stdio, time::Duration};

use pagefork_test_support::{NodeRole, TEST_TIMEOUT};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    process::{Child, Command},
    time,
};

use crate::hrana::fixture::*;

const CLIENTS_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/clients");

/// `arguments` starts with the program.
pub fn create_command(arguments: &[&str]) -> Command {
    let mut command = Command::new("env");
    command.args(arguments).current_dir(CLIENTS_DIRECTORY).kill_on_drop(true);
    command
}

/// Returns the standard output.
pub async fn run_command(command: &mut Command) -> String {
    let output = command.output().await.unwrap();
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    assert!(output.status.success(), "{:?} failed:\n{stdout}{stderr}", command.as_std().get_args());
    stdout.into_owned()
}

pub async fn install_clients() {
    run_command(&mut create_command(&["./install.sh"])).await;
}

/// Returns the process and its URL.
pub async fn start_round_robin_proxy(fixture: &Fixture) -> (Child, String) {
    let [first_url, second_url] = fixture.clients.each_ref().map(|client| client.get_url());
    let mut proxy_command =
        create_command(&["node", "round-robin-proxy.js", first_url, second_url]);
    let mut proxy = proxy_command.stdout(Stdio::piped()).spawn().unwrap();
    let proxy_url = BufReader::new(proxy.stdout.take().unwrap()).lines().next_line().await;
    let proxy_url = proxy_url.unwrap().expect("the proxy prints its URL");
    (proxy, proxy_url)
}

/// Each program leaves the table `accounts` with the balances 70 and 130.
async fn run_client_program(arguments: &[&str]) {
    install_clients().await;
    let fixture = Fixture::start().await;
    fixture.query_rows("INSERT INTO items VALUES (1, 'inherited')").await;
    let fork_path = fixture.create_branch("renovate/@types/größe").await;
    let [first_url, second_url] = fixture.clients.each_ref().map(|client| client.get_url());

    let (_proxy, proxy_url) = start_round_robin_proxy(&fixture).await;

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
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn run_libsql_client_over_http() {
    run_client_program(&["node", "libsql-client.js", "http"]).await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn run_libsql_client_over_websocket() {
    run_client_program(&["node", "libsql-client.js", "ws"]).await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn run_drizzle() {
    run_client_program(&["node", "drizzle-client.js"]).await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn run_python_libsql() {
    run_client_program(&[".venv/bin/python", "python_client.py", "libsql"]).await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn run_turso_serverless() {
    run_client_program(&[".venv/bin/python", "python_client.py", "turso_serverless"]).await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn keep_the_session_of_python_libsql() {
    install_clients().await;
    let fixture = Fixture::start().await;
    let mut command = create_command(&[".venv/bin/python", "python_sessions.py"]);
    command.env("DATABASE_TOKEN", &fixture.token);
    command.env("DATABASE_URL", format!("{}{MAIN_PATH}", fixture.clients[0].get_url()));
    time::timeout(TEST_TIMEOUT, run_command(&mut command)).await.unwrap();
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn run_branch_jobs_with_libsql_client() {
    install_clients().await;
    let fixture = Fixture::start().await;
    let url = fixture.clients[0].get_url();
    let mut command = create_command(&["node", "branch-jobs.js", url, "http", "10", "1"]);
    command.env("PAGEFORK_TOKEN", &fixture.cluster.get_description().admin_token);
    time::timeout(TEST_TIMEOUT, run_command(&mut command)).await.unwrap();
}

/// Each driver idles inside and outside a transaction, on a node that stays up and on one that restarts.
#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn keep_idle_clients_working() {
    const IDLE_DURATION: Duration = Duration::from_secs(60);
    install_clients().await;
    let fixture = Fixture::start().await;
    let mut programs = Vec::new();
    for (client, outcome) in fixture.clients.iter().zip(["commit", "abort"]) {
        for (arguments, scheme) in [
            (&["node", "idle-client.js"][..], "http"),
            (&["node", "idle-client.js"], "ws"),
            (&[".venv/bin/python", "idle_client.py", "libsql"], "http"),
            (&[".venv/bin/python", "idle_client.py", "turso_serverless"], "http"),
        ] {
            let name = format!("{}-{scheme}-{outcome}", arguments[1..].join("-"));
            let path = fixture.create_branch(&name).await;
            let url = format!("{}{path}", client.get_url().replace("http", scheme));
            let mut command = create_command(&[arguments, &[&url, outcome]].concat());
            command.env("DATABASE_TOKEN", &fixture.token).stdin(Stdio::piped());
            let mut program = command.stdout(Stdio::piped()).spawn().unwrap();
            let line = BufReader::new(program.stdout.take().unwrap()).lines().next_line().await;
            assert_eq!(line.unwrap().as_deref(), Some("idle"), "{path}");
            programs.push((program, path, outcome, time::Instant::now()));
        }
    }
    let node_id = fixture.get_query_node_id(1);
    fixture.cluster.kill_node(node_id).await;
    fixture.cluster.start_node(node_id).await.unwrap();
    fixture.cluster.wait_until_serving().await.unwrap();

    for (mut program, path, outcome, idle_start) in programs {
        // The idle time is the input of this test.
        time::sleep_until(idle_start + IDLE_DURATION).await;
        program.stdin.take().unwrap().write_all(b"\n").await.unwrap();
        let status = time::timeout(TEST_TIMEOUT, program.wait()).await.unwrap().unwrap();
        assert!(status.success(), "{path}");
        let query = "SELECT group_concat(id ORDER BY id) FROM items";
        let ids = HttpStream::new(&path).query_rows(&fixture.clients[0], query).await;
        assert_eq!(ids, json!([[if outcome == "commit" { "1,2,3,4" } else { "3,4" }]]), "{path}");
    }
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn keep_python_transactions_atomic_while_nodes_fail() {
    install_clients().await;
    let fixture = Fixture::start().await;
    let (_proxy, proxy_url) = start_round_robin_proxy(&fixture).await;
    let mut programs = Vec::new();
    for driver in ["libsql", "turso_serverless"] {
        let url = format!("{proxy_url}{}", fixture.create_branch(driver).await);
        let mut command = create_command(&[".venv/bin/python", "python_failover.py", driver, &url]);
        command.env("DATABASE_TOKEN", &fixture.token).stdin(Stdio::piped());
        let mut program = command.stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(program.stdout.take().unwrap()).lines();
        programs.push((program, lines));
    }
    let mut wait_for_commits = async || {
        for (program, lines) in &mut programs {
            program.stdin.as_mut().unwrap().write_all(b"\n").await.unwrap();
            let line = time::timeout(TEST_TIMEOUT, lines.next_line()).await.unwrap();
            assert_eq!(line.unwrap().as_deref(), Some("committed"));
        }
    };
    let roles = [NodeRole::Query, NodeRole::Log, NodeRole::Query, NodeRole::Query];
    for node_id in roles.into_iter().flat_map(|role| fixture.cluster.list_node_ids(role)) {
        wait_for_commits().await;
        fixture.cluster.kill_node(node_id).await;
        fixture.cluster.start_node(node_id).await.unwrap();
        fixture.cluster.wait_until_serving().await.unwrap();
    }
    wait_for_commits().await;
    for (mut program, _) in programs {
        // This closes the standard input, after which the program checks the rows.
        assert!(time::timeout(TEST_TIMEOUT, program.wait()).await.unwrap().unwrap().success());
    }
}
