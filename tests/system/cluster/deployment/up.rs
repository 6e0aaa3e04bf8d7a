use std::{
    fs,
    net::{TcpListener, TcpStream},
    os::unix::fs::PermissionsExt,
    path::Path,
};

use pagefork_launcher::{ClusterDescription, ClusterDirectory, NodeRole};
use pagefork_sdk::ApiClient;
use pagefork_test_support::{TEST_TIMEOUT, wait_until};
use rustix::process::Signal;

use crate::deployment::support::*;

const SINGLE_NODE_OPTIONS: [&str; 3] =
    ["--log-nodes=1", "--storage-nodes=1", "--controller-nodes=1"];

struct Up {
    process: Process,
    description: ClusterDescription,
    client: ApiClient,
}

impl Up {
    async fn start(directory: &Path, options: &[&str]) -> Self {
        let mut process = Process::spawn_pagefork(&create_arguments(directory, options));
        let is_serving = async || {
            process.assert_running();
            process.read_output().contains("Pagefork is serving")
        };
        wait_until(is_serving, TEST_TIMEOUT).await;
        let description = ClusterDescription::read_file(directory).unwrap();
        let client = ApiClient::new(&description.url, &description.admin_token).unwrap();
        Self { process, description, client }
    }

    fn count_running_nodes(&self) -> usize {
        self.description.nodes.iter().filter(|node| is_process_running(node.pid)).count()
    }
}

fn create_arguments<'a>(directory: &'a Path, options: &[&'a str]) -> Vec<&'a str> {
    [&["up", "--data-dir", format_path(directory), "--listen", "127.0.0.1:0"], options].concat()
}

#[tokio::test]
async fn describe_the_cluster_in_a_private_file() {
    let directory = ClusterDirectory::create_temporary().unwrap();
    let up = Up::start(directory.get_path(), &["--query-nodes=2"]).await;
    for name in ["cluster.json", "join-secret", "admin-token"] {
        let mode = fs::metadata(directory.get_path().join(name)).unwrap().permissions().mode();
        assert_eq!(mode & 0o777, 0o600, "{name}");
    }
    for node in &up.description.nodes {
        assert_eq!(fs::metadata(&node.data_dir).unwrap().permissions().mode() & 0o777, 0o700);
    }
    let text = fs::read_to_string(directory.get_path().join("cluster.json")).unwrap();
    let json: serde_json::Value = serde_json::from_str(&text).unwrap();
    assert_eq!(json["url"], json["query_urls"][0]);
    let nodes = json["nodes"].as_array().unwrap();
    let roles: Vec<_> = nodes.iter().map(|node| node["role"].as_str().unwrap()).collect();
    assert_eq!(
        roles,
        [&["controller"; 3][..], &["log"; 3], &["storage"; 3], &["query"; 2]].concat()
    );
    assert_eq!(up.count_running_nodes(), 11);

    let status = up.client.get_cluster_status().await.unwrap();
    for node in nodes {
        let member = status.nodes.iter().find(|member| node["id"] == member.id).unwrap();
        assert_eq!(
            (node["role"].as_str(), member.state.as_str()),
            (Some(&*member.role), "healthy")
        );
        assert!(Path::new(node["data_dir"].as_str().unwrap()).is_dir());
    }
    let secret = fs::read_to_string(directory.get_path().join("join-secret")).unwrap();
    for public_text in [json["nodes"].to_string(), up.process.read_output()] {
        assert!(!public_text.contains(secret.trim()));
        assert!(!public_text.contains(&up.description.admin_token));
    }

    write_marker(&up.client, 1).await;
    let second_url = &up.description.query_urls[1];
    assert_marker(&ApiClient::new(second_url, &up.description.admin_token).unwrap(), 1).await;
}

#[tokio::test]
async fn stop_every_node_on_a_signal_and_reopen_the_data() {
    let directory = ClusterDirectory::create_temporary().unwrap();
    let mut up = Up::start(directory.get_path(), &[]).await;
    let first_description = up.description.clone();
    write_marker(&up.client, 1).await;
    for signal in [Signal::INT, Signal::TERM, Signal::KILL] {
        let status = up.process.stop_with_signal(signal).await;
        if signal == Signal::KILL {
            wait_until(async || up.count_running_nodes() == 0, TEST_TIMEOUT).await;
        } else {
            assert_eq!((status.code(), up.count_running_nodes()), (Some(0), 0));
        }
        up = Up::start(directory.get_path(), &[]).await;
        assert_marker(&up.client.with_token(&first_description.admin_token).unwrap(), 1).await;
        for (node, first_node) in up.description.nodes.iter().zip(&first_description.nodes) {
            assert_eq!((node.id, &node.address), (first_node.id, &first_node.address));
        }
    }
}

#[tokio::test]
async fn keep_two_clusters_apart() {
    let directories = [(); 2].map(|()| ClusterDirectory::create_temporary().unwrap());
    let (first, second) = tokio::join!(
        Up::start(directories[0].get_path(), &SINGLE_NODE_OPTIONS),
        Up::start(directories[1].get_path(), &SINGLE_NODE_OPTIONS)
    );
    write_marker(&first.client, 1).await;
    write_marker(&second.client, 2).await;
    assert_marker(&first.client, 1).await;
    assert_marker(&second.client, 2).await;
    let foreign_client = first.client.with_token(&second.description.admin_token).unwrap();
    assert_eq!(foreign_client.get_tenant("acme").await.unwrap_err().get_status(), Some(401));

    assert_failure(
        &create_arguments(directories[0].get_path(), &[]),
        1,
        "in use by another process",
    )
    .await;
    assert!(ClusterDescription::read_file(directories[0].get_path()).unwrap() == first.description);
}

#[tokio::test]
async fn report_an_exit_and_let_the_command_restart_the_node() {
    let directory = ClusterDirectory::create_temporary().unwrap();
    let mut up = Up::start(directory.get_path(), &SINGLE_NODE_OPTIONS).await;
    write_marker(&up.client, 1).await;
    let node = up.description.list_nodes(NodeRole::Query).next().unwrap();
    send_signal(node.pid, Signal::KILL);
    let report = format!("(pid {}) exited", node.pid);
    wait_until(async || up.process.read_output().contains(&report), TEST_TIMEOUT).await;
    assert!(up.client.check_health().await.is_err());

    fs::remove_dir_all(&node.data_dir).unwrap();
    let _restarted_node = Process::spawn_program(&node.command[0], &node.command[1..]);
    wait_until(async || up.client.check_health().await.is_ok(), TEST_TIMEOUT).await;
    assert_marker(&up.client, 1).await;
    up.process.assert_running();
}

#[tokio::test]
async fn add_nodes_on_reopening_and_refuse_to_drop_any_that_hold_data() {
    let directory = ClusterDirectory::create_temporary().unwrap();
    let mut up = Up::start(directory.get_path(), &SINGLE_NODE_OPTIONS).await;
    write_marker(&up.client, 1).await;
    up.process.stop_with_signal(Signal::TERM).await;

    let mut up = Up::start(directory.get_path(), &["--log-nodes=2", "--storage-nodes=2"]).await;
    assert_marker(&up.client, 1).await;
    let status = up.client.get_cluster_status().await.unwrap();
    assert_eq!(
        (status.nodes.len(), status.partitions.len(), status.storage_replica_count),
        (6, 2, 1)
    );
    up.process.stop_with_signal(Signal::TERM).await;

    let arguments = create_arguments(directory.get_path(), &["--storage-nodes=1"]);
    assert_failure(&arguments, 1, "has 2 storage nodes").await;
}

#[tokio::test]
async fn lower_and_raise_the_number_of_query_nodes() {
    let directory = ClusterDirectory::create_temporary().unwrap();
    for query_node_count in [2, 1, 2] {
        let option = format!("--query-nodes={query_node_count}");
        let options = [&SINGLE_NODE_OPTIONS[..], &[&option]].concat();
        let mut up = Up::start(directory.get_path(), &options).await;
        let status = up.client.get_cluster_status().await.unwrap();
        assert_eq!(status.nodes.len(), 3 + query_node_count);
        up.process.stop_with_signal(Signal::TERM).await;
    }
}

#[tokio::test]
async fn reopen_the_data_while_one_port_of_each_role_is_in_use() {
    let directory = ClusterDirectory::create_temporary().unwrap();
    let mut up = Up::start(directory.get_path(), &[]).await;
    write_marker(&up.client, 1).await;
    up.process.stop_with_signal(Signal::TERM).await;
    let bind_port = |role, index| {
        TcpListener::bind(&up.description.list_nodes(role).nth(index).unwrap().address).unwrap()
    };
    let roles = [NodeRole::Controller, NodeRole::Log, NodeRole::Storage, NodeRole::Query];
    let listeners = roles.map(|role| bind_port(role, 0));
    let second_listener = bind_port(NodeRole::Log, 1);
    assert_failure(&create_arguments(directory.get_path(), &[]), 1, "node log-2").await;
    let second_address = second_listener.local_addr().unwrap();
    drop(second_listener);
    // A process that another test is spawning shares the socket until its `exec`.
    wait_until(async || TcpStream::connect(second_address).is_err(), TEST_TIMEOUT).await;

    for (listeners, expected_count) in [(Some(listeners), 7), (None, 10)] {
        let mut up = Up::start(directory.get_path(), &[]).await;
        assert_eq!(up.count_running_nodes(), expected_count);
        assert_marker(&up.client, 1).await;
        up.process.stop_with_signal(Signal::TERM).await;
        drop(listeners);
    }
}

#[tokio::test]
async fn refuse_invalid_options() {
    let directory = ClusterDirectory::create_temporary().unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let occupied_address = listener.local_addr().unwrap().to_string();
    for (options, exit_code, message) in [
        (["--listen", &occupied_address], 1, "Address already in use"),
        (["--listen", "7700"], 1, "expected HOST:PORT"),
        (["--log-nodes", "0"], 1, "expected 1 to 1000"),
        (["--memory-budget", "12"], 2, "less than the minimum"),
    ] {
        let arguments =
            [&["up", "--data-dir", format_path(directory.get_path())], &options[..]].concat();
        assert_failure(&arguments, exit_code, message).await;
    }
}
