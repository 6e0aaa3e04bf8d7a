//! `node --health-listen`

use std::net::Ipv4Addr;

use pagefork_launcher::PortReservations;
use pagefork_sdk::{ApiClient, Method};
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, TestCluster, use_single_nodes, wait_until};
use tokio::{io::AsyncReadExt, net::TcpStream, time::timeout};

async fn wait_for_response(client: &ApiClient, path: &str, status: u16, expected_text: &str) {
    let has_response = async || {
        client.send_raw(Method::GET, path, &[], String::new()).await.is_ok_and(|response| {
            response.status == status
                && String::from_utf8_lossy(&response.body).contains(expected_text)
        })
    };
    wait_until(has_response, TEST_TIMEOUT).await;
}

#[tokio::test]
async fn report_liveness_and_readiness_of_every_role() {
    let cluster = TestCluster::start_with_config(env!("CARGO_BIN_EXE_pagefork"), |config| {
        use_single_nodes(config);
        config.log.node_count = Some(3);
    })
    .await;
    let (mut ports, mut clients) = (PortReservations::default(), Vec::new());
    let mut idle_connections = Vec::new();
    let roles = [NodeRole::Controller, NodeRole::Log, NodeRole::Storage, NodeRole::Query];
    let node_ids = roles.map(|role| cluster.list_node_ids(role)[0]);
    for node_id in node_ids {
        let port = ports.reserve_free_port(Ipv4Addr::LOCALHOST.into()).unwrap();
        cluster.add_node_option(node_id, &format!("--health-listen=127.0.0.1:{port}"));
        cluster.start_node(node_id).await.unwrap();
        let client = ApiClient::new(&format!("http://127.0.0.1:{port}"), "unused").unwrap();
        wait_for_response(&client, "/healthz", 200, "ok").await;
        clients.push(client);
        idle_connections.push(TcpStream::connect((Ipv4Addr::LOCALHOST, port)).await.unwrap());
    }
    let ([controller_id, log_id, storage_id, _], [_, log, storage, _]) = (node_ids, &clients[..])
    else {
        unreachable!("there are four roles")
    };

    let mut peer_ids = cluster.list_node_ids(NodeRole::Log);
    peer_ids.retain(|&id| id != log_id);
    cluster.kill_nodes(&peer_ids).await;
    wait_for_response(log, "/healthz", 503, "no leader of partition").await;
    wait_for_response(log, "/livez", 200, "ok").await;
    cluster.start_node(peer_ids[0]).await.unwrap();
    wait_for_response(log, "/healthz", 200, "ok").await;

    cluster.kill_node(controller_id).await;
    cluster.erase_node(storage_id).await.unwrap();
    cluster.start_node(storage_id).await.unwrap();
    wait_for_response(storage, "/healthz", 503, "waits to join").await;
    wait_for_response(storage, "/livez", 200, "ok").await;
    cluster.start_node(controller_id).await.unwrap();
    wait_for_response(storage, "/healthz", 200, "ok").await;

    // The query node has not restarted, so only its timeout closes this connection.
    let read_result = timeout(TEST_TIMEOUT, idle_connections[3].read(&mut [0])).await;
    assert_eq!(read_result.unwrap().unwrap(), 0);
}
