//! What a restore keeps, and what a backup costs.

use std::collections::BTreeMap;

use futures_util::{StreamExt, stream};
use pagefork_sdk::{
    ApiClient, CreateBranchRequest, QuotaUpdate, UpdateBranchRequest, UpdateTenantRequest,
};
use pagefork_test_support::{NodeRole, TestCluster, assert_contains};
use serde_json::{Value, json};

use crate::fixture::*;

/// Everything about a tenant that a restore must keep.
async fn describe_tenant(client: &ApiClient, name: &str) -> Value {
    let mut branches = BTreeMap::new();
    for branch in client.list_all_branches(name, false).await.unwrap() {
        let rows = read_rows(client, name, &branch.name).await;
        let state = (branch.protected, branch.expires_at.is_some(), branch.created_at);
        branches.insert(branch.name, json!([branch.parent, branch.logical_bytes, state, rows]));
    }
    let tenant = client.get_tenant(name).await.unwrap();
    json!([
        tenant.engine,
        tenant.retention_seconds,
        tenant.default_ttl_seconds,
        tenant.quota,
        branches
    ])
}

pub async fn recover_from_directory() {
    lose_cluster_and_restore(&Location::create_directory()).await;
}

pub async fn lose_cluster_and_restore(location: &Location) {
    let cluster = TestCluster::start(BINARY_PATH).await;
    let client = &cluster.client;
    let old_token = load_tenant(client, "acme", 2000).await;
    load_tenant(client, "idle", 10).await;
    for (name, parent, condition) in [
        ("purged", "main", "id < 100"),
        ("feature/é", "purged", "id % 100 = 0"),
        ("deleted", "main", "id = 5"),
        ("release", "main", "id > 1990"),
    ] {
        fork_branch(client, "acme", name, parent).await;
        update_rows(client, "acme", name, condition).await;
        update_rows(client, "acme", "main", "id % 500 = 7").await;
    }
    client.execute_script("acme", "release", "DELETE FROM t WHERE id > 300").await.unwrap();
    client.delete_branch("acme", "purged", true).await.unwrap();
    client.delete_branch("acme", "deleted", false).await.unwrap();
    let request =
        CreateBranchRequest { ttl_seconds: Some(3600), ..CreateBranchRequest::new("ci", "main") };
    client.create_branch("acme", &request).await.unwrap();

    let first = location.run_command(&cluster, "create").await;
    let (first_state, first_bytes) =
        (describe_tenant(client, "acme").await, location.sum_object_bytes().await);
    assert!((2000 * ROW_BYTES..2400 * ROW_BYTES).contains(&first_bytes), "{first_bytes}");
    assert_eq!(first["uploaded_bytes"], first_bytes);
    let unchanged = location.run_command(&cluster, "create").await;
    assert_eq!(
        (&unchanged["changed_tenant_count"], &unchanged["read_pages"]),
        (&json!(0), &json!(0))
    );
    assert!(location.sum_object_bytes().await < first_bytes + 300);

    // Neither a quota that admits nothing nor a dead replica stops the backup.
    update_rows(client, "acme", "main", "id IN (3, 1500)").await;
    let request = UpdateBranchRequest { protected: Some(true), ..Default::default() };
    client.update_branch("acme", "release", &request).await.unwrap();
    let mut states = [describe_tenant(client, "acme").await, describe_tenant(client, "idle").await];
    let set_quota = async |client: &ApiClient, value| {
        let request = UpdateTenantRequest {
            retention_seconds: Some(1234),
            default_ttl_seconds: Some(Some(5678)),
            quota: Some(QuotaUpdate::from_uniform_value(value)),
        };
        client.update_tenant("acme", &request).await.unwrap().quota
    };
    let strict_quota = set_quota(client, 1).await;
    cluster.kill_node(cluster.list_node_ids(NodeRole::Storage)[0]).await;
    let second = location.run_command(&cluster, "create").await;
    assert_eq!(second["changed_tenant_count"], 1);
    assert!((2..=4).contains(&second["read_pages"].as_u64().unwrap()), "{second}");
    assert!(location.sum_object_bytes().await < first_bytes + 6 * ROW_BYTES);
    drop(cluster);

    let cluster = start_cluster("1MiB").await;
    let client = &cluster.client;
    assert_contains(&location.capture_error(&cluster, "create").await, "no tenant to back up");
    assert_eq!(location.run_command(&cluster, "list").await[0]["id"], second["id"]);
    assert_eq!(location.run_command(&cluster, "restore").await["restored_tenant_count"], 2);
    let tenant = client.get_tenant("acme").await.unwrap();
    assert_eq!((tenant.retention_seconds, tenant.default_ttl_seconds), (1234, Some(5678)));
    assert_eq!(json!(tenant.quota), json!(strict_quota));
    let quota = set_quota(client, 1 << 40).await;
    (states[0][1], states[0][2], states[0][3]) = (json!(1234), json!(5678), json!(quota));
    assert!(describe_tenant(client, "acme").await == states[0]);
    assert!(describe_tenant(client, "idle").await == states[1]);
    assert!(client.list_all_branches("acme", true).await.unwrap().is_empty());
    assert!(cluster.create_client(0, &old_token).get_branch("acme", "main").await.is_err());

    // No partial copy is a position, and the restored tenant is an ordinary one.
    let head_lsn = client.get_branch("acme", "main").await.unwrap().head_lsn;
    let request =
        CreateBranchRequest { lsn: Some(head_lsn - 1), ..CreateBranchRequest::new("x", "main") };
    assert_eq!(client.create_branch("acme", &request).await.unwrap_err().get_status(), Some(410));
    let tenant_client =
        cluster.create_client(0, &client.rotate_tokens("acme").await.unwrap().token);
    update_rows(&tenant_client, "acme", "main", "id = 1").await;
    assert_eq!(location.run_command(&cluster, "restore").await["skipped_tenant_count"], 2);
    let arguments = format!("restore {} --tenant acme", get_id(&first));
    assert_contains(&location.capture_error(&cluster, &arguments).await, "never overwrites");
    location.run_command(&cluster, &format!("{arguments} --as old")).await;
    assert!(describe_tenant(client, "old").await == first_state);

    // Deleting the backups that the last one builds on frees only what it does not use.
    assert_contains(&location.capture_error(&cluster, "delete --keep 1").await, "--yes");
    let deletion = location.run_command(&cluster, "delete --keep 1 --yes").await;
    assert_eq!(deletion["deleted_ids"], json!([unchanged["id"], first["id"]]));
    assert_eq!(location.run_command(&cluster, "verify").await["id"], second["id"]);
    location.run_command(&cluster, &format!("delete {} --yes", get_id(&second))).await;
    assert_eq!(location.sum_object_bytes().await, 0);
}

pub async fn share_pages_between_forks() {
    const FORK_COUNT: u64 = 1000;
    let (cluster, location) = (start_cluster("2MiB").await, Location::create_directory());
    let client = &cluster.client;
    load_tenant(client, "acme", 2000).await;
    // Their common parent is gone, and `main` has moved on.
    fork_branch(client, "acme", "template", "main").await;
    update_rows(client, "acme", "template", "id = 2000").await;
    let create_fork = async |index| {
        fork_branch(client, "acme", &format!("fork-{index}"), "template").await;
        update_rows(client, "acme", &format!("fork-{index}"), &format!("id = {index} + 1")).await;
    };
    stream::iter(0..FORK_COUNT).for_each_concurrent(32, create_fork).await;
    client.delete_branch("acme", "template", true).await.unwrap();
    update_rows(client, "acme", "main", "id = 1999").await;

    location.run_command(&cluster, "create").await;
    // A fork changes its row's page, and the first page, which is small.
    let max_bytes = (2000 + FORK_COUNT) * ROW_BYTES * 5 / 4;
    assert!(location.sum_object_bytes().await < max_bytes, "{}", location.sum_object_bytes().await);
    location.run_command(&cluster, "restore --tenant acme --as copy").await;
    let usage = client.get_usage("copy").await.unwrap();
    assert!(usage.physical_bytes < 2 * max_bytes && usage.written_bytes < max_bytes, "{usage:?}");
    let compare_fork = async |index| {
        let sql = format!("SELECT data FROM t WHERE id IN ({index}, {index} + 1, 1999, 2000)");
        let read_fork = async |tenant| {
            client.execute_sql(tenant, &format!("fork-{index}"), sql.as_str()).await.unwrap().rows
        };
        assert!(read_fork("acme").await == read_fork("copy").await, "fork-{index} differs");
    };
    stream::iter(0..FORK_COUNT).for_each_concurrent(32, compare_fork).await;
}

/// Tenants with one name follow each other in one cluster. Another cluster has the same name and ID.
pub async fn separate_tenants_with_one_name() {
    let location = Location::create_directory();
    let clusters = [start_cluster("1MiB").await, start_cluster("1MiB").await];
    let mut backups = Vec::new();
    // The second cluster has not restored the first one's tenant, so its backup must name its own.
    for (index, arguments) in [(0, "create"), (1, "create --tenant acme"), (0, "create")] {
        let cluster = &clusters[index];
        load_tenant(&cluster.client, "acme", 20).await;
        let id = get_id(&location.run_command(cluster, arguments).await);
        backups.push((id, read_rows(&cluster.client, "acme", "main").await));
        cluster.client.delete_tenant("acme", false).await.unwrap();
    }
    for (index, (id, expected_rows)) in backups.iter().enumerate() {
        location
            .run_command(&clusters[1], &format!("restore {id} --tenant acme --as t{index}"))
            .await;
        assert_eq!(
            read_rows(&clusters[1].client, &format!("t{index}"), "main").await,
            *expected_rows
        );
    }
    // A newer backup of some tenants does not hide that of the whole cluster.
    location.run_command(&clusters[1], "create --tenant t0").await;
    assert_eq!(location.run_command(&clusters[1], "restore").await["id"], backups[2].0);
}

pub async fn restore_parent_ids() {
    let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
    let client = &cluster.client;
    load_tenant(client, "acme", 2).await;
    fork_branch(client, "acme", "child", "main").await;
    fork_branch(client, "acme", "staging", "main").await;
    // The parent is newer than `child`, and has lost the timeline that `child` forked.
    for (name, source) in [("child", "staging"), ("staging", "main")] {
        let path = format!("/v1/tenants/acme/branches/{name}/reset");
        let body = json!({ "source": source }).to_string();
        let headers = [("content-type", "application/json")];
        let response = client.send_raw(pagefork_sdk::Method::POST, &path, &headers, body).await;
        response.unwrap().check_status().unwrap();
    }
    location.run_command(&cluster, "create").await;
    location.run_command(&cluster, "restore --tenant acme --as copy").await;
    for (name, parent_name) in [("child", "staging"), ("staging", "main")] {
        let parent_id = client.get_branch("copy", parent_name).await.unwrap().id;
        assert_eq!(client.get_branch("copy", name).await.unwrap().parent_id, Some(parent_id));
    }
}

pub async fn restore_small_changes_as_deltas() {
    let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
    let client = &cluster.client;
    load_tenant(client, "acme", 300).await;
    let sql = "CREATE TABLE files AS SELECT 2 AS status, data FROM t";
    client.execute_script("acme", "main", sql).await.unwrap();
    for name in ["first", "second", "third"] {
        fork_branch(client, "acme", name, "main").await;
        client.execute_script("acme", name, "UPDATE files SET status = 3").await.unwrap();
    }
    location.run_command(&cluster, "create").await;
    location.run_command(&cluster, "restore --tenant acme --as copy").await;
    let usage = client.get_usage("copy").await.unwrap();
    assert!((600 * ROW_BYTES..700 * ROW_BYTES).contains(&usage.written_bytes), "{usage:?}");
    let read_files = async |tenant| {
        client.execute_sql(tenant, "third", "SELECT * FROM files").await.unwrap().rows
    };
    assert!(read_files("acme").await == read_files("copy").await);
}
