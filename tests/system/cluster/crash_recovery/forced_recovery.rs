//! The operator override, on a log and a controller that are older than the storage nodes.

use std::{
    path::Path,
    process::{Command, Stdio},
};

use pagefork_diff::{MemoryLimit, diff_sqlite_branch};
use pagefork_sdk::{ApiClient, CreateBranchRequest, CreateTenantRequest, Value};
use pagefork_test_support::{
    NodeRole, TEST_TIMEOUT, TestCluster, assert_contains, retry_until_success,
};

fn copy_directory(source: &Path, destination: &Path) {
    assert!(Command::new("cp").arg("-aT").args([source, destination]).status().unwrap().success());
}

async fn create_tenant(client: &ApiClient, name: &str, marker: &str) {
    let request = CreateTenantRequest { name: name.into(), ..Default::default() };
    retry_until_success(async || client.create_tenant(&request).await, TEST_TIMEOUT).await;
    let script =
        format!("CREATE TABLE a (x); CREATE TABLE b (x); INSERT INTO a VALUES ('{marker}')");
    client.execute_script(name, "main", &script).await.unwrap();
}

async fn read_markers(client: &ApiClient, tenant: &str) -> Value {
    let sql = "SELECT group_concat(x) FROM (SELECT x FROM a UNION ALL SELECT x FROM b)";
    let mut result =
        retry_until_success(async || client.execute_sql(tenant, "main", sql).await, TEST_TIMEOUT)
            .await;
    result.rows.remove(0).remove(0)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn hide_lost_commits_and_tenants_that_storage_still_holds() {
    let cluster = TestCluster::start_with_config(env!("CARGO_BIN_EXE_pagefork"), |config| {
        for role_config in [&mut config.controller, &mut config.log] {
            role_config.node_count = Some(1);
            role_config.extra_arguments = vec!["--force-recovery".to_owned()];
        }
    })
    .await;
    let client = &cluster.client;
    let node_ids = [NodeRole::Controller, NodeRole::Log].map(|role| cluster.list_node_ids(role)[0]);
    let copies = tempfile::tempdir().unwrap();
    create_tenant(client, "old", "kept").await;
    for node_id in node_ids {
        cluster.kill_node(node_id).await;
        copy_directory(
            &cluster.get_node(node_id).data_dir,
            &copies.path().join(node_id.to_string()),
        );
        cluster.restart_node(node_id).await.unwrap();
    }
    cluster.wait_until_serving().await.unwrap();

    client.execute_sql("old", "main", "INSERT INTO b VALUES ('lost')").await.unwrap();
    create_tenant(client, "lost", "secret").await;
    // A raw page read waits until a storage node has the commit.
    client.read_page("old", "main", 0, None).await.unwrap();
    for node_id in node_ids {
        cluster.erase_node(node_id).await.unwrap();
        copy_directory(
            &copies.path().join(node_id.to_string()),
            &cluster.get_node(node_id).data_dir,
        );
        cluster.start_node(node_id).await.unwrap();
    }

    assert_eq!(read_markers(client, "old").await, "kept".into());
    client.execute_sql("old", "main", "INSERT INTO a VALUES ('new')").await.unwrap();
    create_tenant(client, "new", "own").await;
    cluster.restart_node(cluster.list_node_ids(NodeRole::Query)[0]).await.unwrap();
    assert_eq!(read_markers(client, "old").await, "kept,new".into());
    assert_eq!(read_markers(client, "new").await, "own".into());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refuse_a_diff_against_a_discarded_fork_point() {
    let cluster = TestCluster::start_with_config(env!("CARGO_BIN_EXE_pagefork"), |_| {}).await;
    let client = &cluster.client;
    create_tenant(client, "acme", "kept").await;
    let fork_and_change = async |name| {
        client.create_branch("acme", &CreateBranchRequest::new(name, "main")).await.unwrap();
        client.execute_sql("acme", name, "DROP TABLE b").await.unwrap();
    };
    fork_and_change("earlier").await;
    let node_ids = cluster.list_node_ids(NodeRole::Log);
    // This commit needs the survivor, which therefore has all earlier ones.
    cluster.kill_node(node_ids[1]).await;
    client.execute_sql("acme", "main", "INSERT INTO a VALUES ('last')").await.unwrap();
    cluster.kill_nodes(&[node_ids[0], node_ids[2]]).await;
    let survivor = cluster.get_node(node_ids[0]);
    let mut command = tokio::process::Command::new(&survivor.command[0]);
    command.args(&survivor.command[1..]).arg(format!("--force-recovery={}", survivor.address));
    let _process =
        command.stdin(Stdio::piped()).stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    read_markers(client, "acme").await;
    fork_and_change("later").await;
    let count_changes = async |name, base| {
        let diff = diff_sqlite_branch(client, "acme", name, base, false, MemoryLimit::UNLIMITED);
        diff.await.map(|diff| diff.schema.len()).map_err(|error| error.to_string())
    };
    assert_contains(&count_changes("earlier", None).await.unwrap_err(), "position_not_retained");
    assert_eq!(count_changes("earlier", Some("main")).await, Ok(1));
    assert_eq!(count_changes("later", None).await, Ok(1));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn continue_on_the_two_listed_survivors_of_five_log_nodes() {
    let cluster = TestCluster::start_with_config(env!("CARGO_BIN_EXE_pagefork"), |config| {
        config.log.node_count = Some(5);
    })
    .await;
    let client = &cluster.client;
    create_tenant(client, "acme", "kept").await;
    let node_ids = cluster.list_node_ids(NodeRole::Log);
    let survivors = [3, 4].map(|index| cluster.get_node(node_ids[index]));
    // Every later commit needs both survivors.
    cluster.kill_nodes(&node_ids[..2]).await;
    client.execute_sql("acme", "main", "INSERT INTO a VALUES ('last')").await.unwrap();
    cluster.kill_nodes(&node_ids[2..]).await;

    let option = format!("--force-recovery={},{}", survivors[0].address, survivors[1].address);
    let _processes = survivors.map(|node| {
        let mut command = tokio::process::Command::new(&node.command[0]);
        command.args(&node.command[1..]).arg(&option).stderr(Stdio::null());
        command.stdin(Stdio::piped()).kill_on_drop(true).spawn().unwrap()
    });
    assert_eq!(read_markers(client, "acme").await, "kept,last".into());
    client.execute_sql("acme", "main", "INSERT INTO a VALUES ('new')").await.unwrap();
    assert_eq!(read_markers(client, "acme").await, "kept,last,new".into());
}
