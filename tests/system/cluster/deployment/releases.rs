use pagefork_test_support::TestCluster;

use super::support::{BINARY_PATH, Process};

#[tokio::test]
async fn list_releases_and_finalize_only_with_every_node() {
    let cluster = TestCluster::start(BINARY_PATH).await;
    let mut process = Process::spawn_pagefork(&["--version"]);
    assert!(process.wait_for_exit().await.success());
    let releases = cluster.client.list_releases().await.unwrap();
    for node in &releases.nodes {
        assert_eq!(process.read_output(), format!("pagefork {}\n", node.release.as_ref().unwrap()));
    }
    let upgrade = cluster.client.finalize_upgrade().await.unwrap();
    assert_eq!(upgrade.cluster_version, releases.cluster_version);

    let node_id = releases.nodes.iter().find(|node| node.role == "storage").unwrap().id;
    cluster.kill_node(node_id).await;
    for node in cluster.client.list_releases().await.unwrap().nodes {
        assert_eq!(node.release.is_none(), node.id == node_id);
    }
    assert_eq!(cluster.client.finalize_upgrade().await.unwrap_err().get_status(), Some(409));
}
