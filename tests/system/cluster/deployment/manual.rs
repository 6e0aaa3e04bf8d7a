use std::{fs, net::Ipv4Addr};

use pagefork_launcher::{ClusterDirectory, PortReservations};
use pagefork_sdk::{ApiClient, CreateTenantRequest};
use pagefork_test_support::{TEST_TIMEOUT, wait_until};
use rustix::process::Signal;

use crate::deployment::support::*;

struct Deployment {
    directory: ClusterDirectory,
    ports: PortReservations,
    controller_addresses: Vec<String>,
}

impl Deployment {
    async fn new(controller_count: usize) -> Self {
        let (directory, ports) =
            (ClusterDirectory::create_temporary().unwrap(), PortReservations::default());
        let mut deployment = Self { directory, ports, controller_addresses: Vec::new() };
        deployment.controller_addresses =
            (0..controller_count).map(|_| deployment.reserve_address()).collect();
        deployment.initialize_cluster(".").await;
        deployment
    }

    async fn initialize_cluster(&self, directory_name: &str) {
        let directory = self.get_path(directory_name);
        let mut process = Process::spawn_pagefork(&["cluster", "init", "--output-dir", &directory]);
        assert!(process.wait_for_exit().await.success(), "{}", process.read_output());
    }

    fn get_path(&self, name: &str) -> String {
        format_path(&self.directory.get_path().join(name)).to_owned()
    }

    fn reserve_address(&mut self) -> String {
        format!("127.0.0.1:{}", self.ports.reserve_free_port(Ipv4Addr::LOCALHOST.into()).unwrap())
    }

    /// The address also names the node's data directory and failure domain.
    fn create_arguments(&self, role: &str, address: &str, options: &[&str]) -> Vec<String> {
        let arguments = [
            "node".to_owned(),
            format!("--role={role}"),
            format!("--listen={address}"),
            format!("--join={}", self.controller_addresses.join(",")),
            format!("--data-dir={}", self.get_path(address)),
            format!("--secret-file={}", self.get_path("join-secret")),
            format!("--failure-domain={address}"),
            "--memory-budget=128MiB".to_owned(),
        ];
        arguments.into_iter().chain(options.iter().map(|option| option.to_string())).collect()
    }

    fn start_node(&mut self, role: &str, options: &[&str]) -> Process {
        let address = self.reserve_address();
        Process::spawn_pagefork(&self.create_arguments(role, &address, options))
    }

    fn start_controllers(&self) -> Vec<Process> {
        let start = |address: &String| {
            Process::spawn_pagefork(&self.create_arguments("controller", address, &[]))
        };
        self.controller_addresses.iter().map(start).collect()
    }

    /// Also returns the node's URL.
    fn start_query_node(&mut self) -> (Process, String) {
        let address = self.reserve_address();
        (self.start_node("query", &["--http-listen", &address]), format!("http://{address}"))
    }

    async fn recover_admin_token(&self) -> String {
        let (secret_path, addresses) =
            (self.get_path("join-secret"), self.controller_addresses.join(","));
        let mut command = tokio::process::Command::new(env!("CARGO_BIN_EXE_pagefork"));
        command.args(["key", "recover", "--secret-file", &secret_path, "--join", &addresses]);
        // Standard error can have warnings while the controllers start.
        pagefork_test_support::capture_output(command.kill_on_drop(true))
            .await
            .unwrap()
            .trim()
            .to_owned()
    }
}

async fn wait_for_healthy_nodes(client: &ApiClient, node_count: usize) {
    let has_nodes = async || {
        client.check_health().await.is_ok()
            && client.get_cluster_status().await.is_ok_and(|status| {
                status.nodes.iter().filter(|node| node.state == "healthy").count() == node_count
            })
    };
    wait_until(has_nodes, TEST_TIMEOUT).await;
}

#[tokio::test]
async fn start_nodes_in_any_order_and_add_more_later() {
    let mut deployment = Deployment::new(3).await;
    let (_query_node, url) = deployment.start_query_node();
    let roles = [["storage"; 3], ["log"; 3]].concat();
    let _nodes: Vec<_> = roles.iter().map(|role| deployment.start_node(role, &[])).collect();
    let _controllers = deployment.start_controllers();
    let admin_token = deployment.recover_admin_token().await;
    let client = ApiClient::new(&url, &admin_token).unwrap();
    wait_for_healthy_nodes(&client, 10).await;
    write_marker(&client, 1).await;

    let _later_nodes =
        ["log", "storage", "controller"].map(|role| deployment.start_node(role, &[]));
    let (mut later_query_node, later_url) = deployment.start_query_node();
    let later_client = ApiClient::new(&later_url, &admin_token).unwrap();
    wait_for_healthy_nodes(&later_client, 14).await;
    assert_marker(&later_client, 1).await;
    assert_eq!(later_client.get_cluster_status().await.unwrap().partitions.len(), 4);
    for name in ["second", "third", "fourth"] {
        later_client.create_tenant(&CreateTenantRequest::new(name)).await.unwrap();
        later_client.execute_sql(name, "main", "CREATE TABLE items (id)").await.unwrap();
        client.execute_sql(name, "main", "INSERT INTO items VALUES (1)").await.unwrap();
    }

    assert!(later_query_node.stop_with_signal(Signal::TERM).await.success());
    wait_for_healthy_nodes(&client, 13).await;
    let token_path = deployment.get_path("admin-token");
    fs::write(&token_path, admin_token).unwrap();
    let mut status = Process::spawn_pagefork(&[
        "cluster",
        "status",
        "--url",
        client.get_url(),
        "--token-file",
        &token_path,
    ]);
    assert!(status.wait_for_exit().await.success(), "{}", status.read_output());
    let count_words = |word| status.read_output().matches(word).count();
    assert_eq!((count_words(" healthy "), count_words("unreachable")), (13, 1));
}

#[tokio::test]
async fn refuse_the_admin_token_of_a_former_cluster_with_the_same_secret() {
    let mut deployment = Deployment::new(1).await;
    let mut former_controllers = deployment.start_controllers();
    let former_token = deployment.recover_admin_token().await;
    former_controllers[0].stop_with_signal(Signal::KILL).await;
    fs::remove_dir_all(deployment.get_path(&deployment.controller_addresses[0])).unwrap();

    let _controllers = deployment.start_controllers();
    let (_query_node, url) = deployment.start_query_node();
    let client = ApiClient::new(&url, &deployment.recover_admin_token().await).unwrap();
    wait_until(async || client.list_keys().await.is_ok(), TEST_TIMEOUT).await;
    let error = client.with_token(&former_token).unwrap().list_keys().await.unwrap_err();
    assert_eq!(error.get_status(), Some(401));
}

#[tokio::test]
async fn refuse_a_data_directory_of_another_node() {
    let mut deployment = Deployment::new(1).await;
    let _controllers = deployment.start_controllers();
    let address = deployment.reserve_address();
    let arguments = deployment.create_arguments("storage", &address, &[]);
    let mut node = Process::spawn_pagefork(&arguments);
    wait_until(async || node.read_output().contains("serving"), TEST_TIMEOUT).await;
    assert_failure(&arguments, 1, "in use by another process").await;
    node.stop_with_signal(Signal::KILL).await;

    deployment.initialize_cluster("other").await;
    for (option, message) in [
        ("--role=log".to_owned(), "belongs to a storage node"),
        (
            format!("--listen={}", deployment.reserve_address()),
            "belongs to the node that advertises",
        ),
        (
            format!("--secret-file={}", deployment.get_path("other/join-secret")),
            "another join secret",
        ),
        (format!("--secret-file={}", deployment.get_path("missing")), "cannot read"),
    ] {
        assert_failure(&deployment.create_arguments("storage", &address, &[&option]), 1, message)
            .await;
    }
    let empty_directory = format!("--data-dir={}", deployment.get_path("empty"));
    let arguments = deployment.create_arguments("log", &address, &[&empty_directory]);
    assert_failure(&arguments, 1, "needs another address").await;
}

#[tokio::test]
async fn keep_existing_credentials() {
    let deployment = Deployment::new(0).await;
    let read_secret = || fs::read(deployment.get_path("join-secret")).unwrap();
    let secret = read_secret();
    let arguments = ["cluster", "init", "--output-dir", &deployment.get_path(".")];
    assert_failure(&arguments, 1, "already exists").await;
    assert_eq!(read_secret(), secret);
}
