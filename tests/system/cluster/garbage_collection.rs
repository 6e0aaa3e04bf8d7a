//! Garbage collection on real processes: it frees the disk, and every fork still reads exactly.

use std::{collections::BTreeMap, path::Path};

use pagefork_sdk::{
    ApiClient, CreateBranchRequest, CreateTenantRequest, UpdateTenantRequest, Value,
};
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, TestCluster, retry_until_success};

const TENANT: &str = "acme";
/// One version of the table. Its content is random, so that it does not compress.
const VERSION_BYTES: u64 = ROW_COUNT * ROW_BYTES;
const ROW_COUNT: u64 = 500;
/// A row fills one page.
const ROW_BYTES: u64 = 4000;

type Rows = Vec<Vec<Value>>;

async fn read_rows(client: &ApiClient, branch: &str) -> Rows {
    client.execute_sql(TENANT, branch, "SELECT * FROM t").await.unwrap().rows
}

/// Writes `version_count` new versions of every row. Returns the LSN of the first.
async fn overwrite_rows(client: &ApiClient, branch: &str, version_count: usize) -> u64 {
    let sql = format!("UPDATE t SET data = randomblob({ROW_BYTES})");
    let mut lsns = Vec::new();
    for _ in 0..version_count {
        lsns.push(client.execute_sql(TENANT, branch, sql.as_str()).await.unwrap().lsn.unwrap());
    }
    lsns[0]
}

async fn fork_branch(client: &ApiClient, name: &str, parent: &str) {
    client.create_branch(TENANT, &CreateBranchRequest::new(name, parent)).await.unwrap();
}

/// Skips a file that the node removes meanwhile.
fn sum_layer_file_bytes(data_directory: &Path) -> u64 {
    (std::fs::read_dir(data_directory.join("layers")).unwrap().map(Result::unwrap))
        .filter(|entry| entry.path().extension().is_some_and(|extension| extension == "layers"))
        .filter_map(|entry| Some(entry.metadata().ok()?.len()))
        .sum()
}

/// Waits until `usage` and the files of every storage node hold `version_count` versions of the
/// table, with less than `max_excess_bytes` more.
async fn wait_for_stored_versions(
    cluster: &TestCluster,
    version_count: u64,
    max_excess_bytes: u64,
) {
    let min_bytes = version_count * VERSION_BYTES;
    let expected_bytes = min_bytes..min_bytes + max_excess_bytes;
    let compare_sizes = async || {
        let usage_bytes = cluster.client.get_usage(TENANT).await.unwrap().physical_bytes;
        let disk_bytes: Vec<_> = (cluster.get_description().list_nodes(NodeRole::Storage))
            .map(|node| sum_layer_file_bytes(&node.data_dir))
            .collect();
        match disk_bytes.iter().chain([&usage_bytes]).all(|bytes| expected_bytes.contains(bytes)) {
            true => Ok(()),
            false => Err(format!("{usage_bytes}, {disk_bytes:?} are not in {expected_bytes:?}")),
        }
    };
    retry_until_success(compare_sizes, TEST_TIMEOUT).await;
}

/// Restarts storage and then the query node, so that every page comes from a layer file.
async fn check_branches_without_caches(cluster: &TestCluster, expected: &BTreeMap<&str, Rows>) {
    for role in [NodeRole::Storage, NodeRole::Query] {
        let node_ids = cluster.list_node_ids(role);
        cluster.kill_nodes(&node_ids).await;
        for node_id in node_ids {
            cluster.start_node(node_id).await.unwrap();
        }
    }
    cluster.wait_until_serving().await.unwrap();
    let client = cluster.create_client(0, &cluster.get_description().admin_token);
    for (branch, expected_rows) in expected {
        assert!(read_rows(&client, branch).await == *expected_rows, "branch {branch} differs");
        let result = client.execute_sql(TENANT, branch, "PRAGMA integrity_check").await.unwrap();
        assert_eq!(result.rows, [[Value::Text("ok".into())]], "branch {branch}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_forks_of_overwritten_and_deleted_parents() {
    let cluster = TestCluster::start_with_config(env!("CARGO_BIN_EXE_pagefork"), |config| {
        config.storage.extra_arguments =
            ["--flush-age-ms=200", "--sweep-interval-ms=200"].map(Into::into).into();
    })
    .await;
    let client = &cluster.client;
    client.create_tenant(&CreateTenantRequest::new(TENANT)).await.unwrap();
    let script = format!(
        "PRAGMA auto_vacuum = FULL; CREATE TABLE t(id INTEGER PRIMARY KEY, data);
         WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < {ROW_COUNT})
         INSERT INTO t SELECT i, randomblob({ROW_BYTES}) FROM n"
    );
    client.execute_script(TENANT, "main", &script).await.unwrap();

    // Version 1 has a fork that never writes, and one that shrinks and grows again.
    fork_branch(client, "unwritten", "main").await;
    fork_branch(client, "regrown", "main").await;
    let script = "DELETE FROM t WHERE id > 10; INSERT INTO t SELECT id + 10, zeroblob(4000) FROM t";
    client.execute_script(TENANT, "regrown", script).await.unwrap();
    let collected_lsn = overwrite_rows(client, "main", 10).await;

    // Version 2 belongs to a deleted branch, and is read through a second deleted branch.
    fork_branch(client, "grandparent", "main").await;
    overwrite_rows(client, "grandparent", 2).await;
    fork_branch(client, "parent", "grandparent").await;
    let sql = "UPDATE t SET data = CAST('edit' || substr(hex(data), 1, 3996) AS BLOB) WHERE id = 7";
    client.execute_sql(TENANT, "parent", sql).await.unwrap();
    fork_branch(client, "orphan", "parent").await;
    for branch in ["grandparent", "parent"] {
        overwrite_rows(client, branch, 2).await;
    }

    // Version 3 is the head of `main`. The one from which `grandparent` forked is hidden.
    overwrite_rows(client, "main", 1).await;
    let mut expected_rows = BTreeMap::new();
    for branch in ["main", "unwritten", "regrown", "orphan"] {
        expected_rows.insert(branch, read_rows(client, branch).await);
    }
    // The default retention keeps all 18 versions.
    wait_for_stored_versions(&cluster, 18, 6 * VERSION_BYTES).await;

    let update = UpdateTenantRequest { retention_seconds: Some(1), ..Default::default() };
    client.update_tenant(TENANT, &update).await.unwrap();
    client.delete_branch(TENANT, "grandparent", false).await.unwrap();
    client.delete_branch(TENANT, "parent", true).await.unwrap();
    wait_for_stored_versions(&cluster, 3, VERSION_BYTES).await;

    let error = client.read_page(TENANT, "main", 5, Some(collected_lsn)).await.unwrap_err();
    assert_eq!(error.get_code(), Some("position_not_retained"));
    check_branches_without_caches(&cluster, &expected_rows).await;
}
