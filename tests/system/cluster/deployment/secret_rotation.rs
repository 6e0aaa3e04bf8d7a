use std::{fs, sync::Arc};

use pagefork_launcher::{NodeRole, read_join_secret};
use pagefork_platform::TcpNetwork;
use pagefork_protocol::cluster::Ping;
use pagefork_rpc::{RpcClient, TlsNetwork};
use pagefork_test_support::{TEST_TIMEOUT, TestCluster, wait_until};

use super::support::{BINARY_PATH, Process, assert_marker, format_path, write_marker};

#[tokio::test]
async fn wait_for_every_node_and_then_refuse_the_old_secret() {
    let cluster = TestCluster::start(BINARY_PATH).await;
    write_marker(&cluster.client, 7).await;
    let secret_path = &cluster.get_credentials().join_secret_path;
    let old_network =
        TlsNetwork::new(Arc::new(TcpNetwork), &read_join_secret(secret_path).unwrap());
    let old_client = RpcClient::new(Arc::new(old_network.unwrap()));

    // This node has its own copy of the file, as on a separate machine.
    let mut node = cluster.get_node(cluster.list_node_ids(NodeRole::Storage)[0]);
    let copy_path = secret_path.with_extension("copy");
    fs::copy(secret_path, &copy_path).unwrap();
    for argument in &mut node.command {
        *argument = argument.replace(format_path(secret_path), format_path(&copy_path));
    }
    cluster.kill_node(node.id).await;

    let controller = cluster.get_node(cluster.list_node_ids(NodeRole::Controller)[0]).address;
    let arguments = [
        "cluster",
        "rotate-secret",
        "--secret-file",
        format_path(secret_path),
        "--join",
        &controller,
    ];
    let wait_for_step = async |rotation: &Process, step: u32, suffix: &str| {
        let message =
            format!("Step {step} of 2: copy the secret file to {}{suffix}\n", node.address);
        wait_until(async || rotation.read_output().contains(&message), TEST_TIMEOUT).await;
    };
    wait_for_step(&Process::spawn_pagefork(&arguments), 1, " (no response)").await;
    let _process = Process::spawn_pagefork(&node.command[1..]);
    let mut rotation = Process::spawn_pagefork(&arguments);
    for step in [1, 2] {
        wait_for_step(&rotation, step, "").await;
        old_client.call(&node.address, &Ping, TEST_TIMEOUT).await.unwrap();
        assert_marker(&cluster.client, 7).await;
        fs::copy(secret_path, &copy_path).unwrap();
    }
    assert!(rotation.wait_for_exit().await.success(), "{}", rotation.read_output());

    // The client has an open connection to one of them.
    for node in cluster.get_description().nodes {
        old_client.call(&node.address, &Ping, TEST_TIMEOUT).await.unwrap_err();
    }
    for role in [NodeRole::Log, NodeRole::Query] {
        cluster.restart_node(cluster.list_node_ids(role)[0]).await.unwrap();
    }
    assert_marker(&cluster.client, 7).await;
}
