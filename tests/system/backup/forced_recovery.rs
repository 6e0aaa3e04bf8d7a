//! The scheduled `create` and `delete --keep` after a forced recovery has lost backed-up data.

use std::{
    fs::File,
    path::Path,
    process::Command,
    time::{Duration, SystemTime},
};

use pagefork_launcher::{list_mark_directories, read_join_secret};
use pagefork_protocol::backup::GetMapVersion;
use pagefork_sdk::{CreateTenantRequest, Method};
use pagefork_test_support::{
    NodeRole, TEST_TIMEOUT, TestCluster, assert_contains, retry_until_success, use_single_nodes,
    wait_until,
};
use serde_json::{Value, json};

use crate::fixture::*;

pub async fn start_recovering_cluster() -> TestCluster {
    let cluster = TestCluster::start_with_config(BINARY_PATH, |config| {
        use_single_nodes(config);
        for role_config in [&mut config.controller, &mut config.log] {
            role_config.extra_arguments.push("--force-recovery".to_owned());
        }
    })
    .await;
    load_tenant(&cluster.client, "older", 2).await;
    cluster
}

fn copy_directory(source: &Path, destination: &Path) {
    assert!(Command::new("cp").arg("-aT").args([source, destination]).status().unwrap().success());
}

async fn wait_until_readable(cluster: &TestCluster) {
    let read_table = async || cluster.client.execute_sql("older", "main", "SELECT id FROM t").await;
    retry_until_success(read_table, TEST_TIMEOUT).await;
}

/// Backs up the effects of `change_data`, and recovers `roles` from copies without them. Returns the backup's ID.
async fn lose_backed_up_changes(
    cluster: &TestCluster,
    location: &Location,
    roles: &[NodeRole],
    change_data: impl AsyncFnOnce(),
) -> String {
    lose_changes(cluster, roles, async || {
        change_data().await;
        get_id(&location.run_command(cluster, "create").await)
    })
    .await
}

/// Recovers `roles` from copies that precede `change_data`.
pub async fn lose_changes<T>(
    cluster: &TestCluster,
    roles: &[NodeRole],
    change_data: impl AsyncFnOnce() -> T,
) -> T {
    let create_copy = |&role| (cluster.list_node_ids(role)[0], tempfile::tempdir().unwrap());
    let copies = Vec::from_iter(roles.iter().map(create_copy));
    for &(node_id, ref copy) in &copies {
        cluster.kill_node(node_id).await;
        copy_directory(&cluster.get_node(node_id).data_dir, copy.path());
        cluster.restart_node(node_id).await.unwrap();
    }
    cluster.wait_until_serving().await.unwrap();
    wait_until_readable(cluster).await;
    let output = change_data().await;
    for &(node_id, ref copy) in &copies {
        cluster.erase_node(node_id).await.unwrap();
        copy_directory(copy.path(), &cluster.get_node(node_id).data_dir);
    }
    for (node_id, _) in copies {
        cluster.start_node(node_id).await.unwrap();
    }
    wait_until_readable(cluster).await;
    output
}

/// Returns the ID of the new backup, and those of the deleted ones.
async fn run_backup_job(cluster: &TestCluster, location: &Location) -> (String, Value) {
    let backup_id = get_id(&location.run_command(cluster, "create").await);
    (backup_id, location.run_command(cluster, "delete --keep 1 --yes").await["deleted_ids"].take())
}

pub async fn keep_the_last_backup_of_lost_commits() {
    let (cluster, location) = (start_recovering_cluster().await, Location::create_directory());
    let change_data = async || update_rows(&cluster.client, "older", "main", "true").await;
    let mut expected_ids = json!([]);
    for _ in 0..2 {
        lose_backed_up_changes(&cluster, &location, &[NodeRole::Log], &change_data).await;
        let (backup_id, deleted_ids) = run_backup_job(&cluster, &location).await;
        assert_eq!(deleted_ids, expected_ids);
        expected_ids = json!([backup_id]);
    }
}

pub async fn keep_the_last_backup_of_a_tenant_that_the_directory_lost() {
    let (cluster, location) = (start_recovering_cluster().await, Location::create_directory());
    let mut expected_ids = Vec::new();
    for name in ["first", "second"] {
        let change_data = async || drop(load_tenant(&cluster.client, name, 2).await);
        // The directory lists a tenant again unless the log has lost it too.
        let roles = [NodeRole::Controller, NodeRole::Log];
        let source_id = lose_backed_up_changes(&cluster, &location, &roles, change_data).await;
        let (backup_id, deleted_ids) = run_backup_job(&cluster, &location).await;
        assert_eq!(deleted_ids, json!(expected_ids));
        location.run_command(&cluster, &format!("verify {source_id} --tenant {name}")).await;
        expected_ids = vec![backup_id];
    }

    // The last backup of a tenant that a user deleted still expires.
    load_tenant(&cluster.client, "deleted", 2).await;
    expected_ids.insert(0, get_id(&location.run_command(&cluster, "create").await));
    let response = cluster.client.send_raw(Method::DELETE, "/v1/tenants/deleted", &[], "").await;
    response.unwrap().check_status().unwrap();
    expected_ids.insert(0, get_id(&location.run_command(&cluster, "create").await));
    location.backdate_roots(25);
    assert_eq!(run_backup_job(&cluster, &location).await.1, json!(expected_ids));
}

/// Backs up the effects of `change_data`, and reverts the disks of the query, log and storage node and of
/// `extra_roles`. Returns the backup's ID.
async fn roll_back_changes(
    cluster: &TestCluster,
    location: &Location,
    extra_roles: &[NodeRole],
    change_data: impl AsyncFnOnce(),
) -> String {
    let roles = extra_roles.iter().chain(&[NodeRole::Query, NodeRole::Log, NodeRole::Storage]);
    let copies: Vec<_> =
        roles.map(|&role| (cluster.list_node_ids(role)[0], tempfile::tempdir().unwrap())).collect();
    let start_nodes = async || {
        for (node_id, _) in &copies {
            cluster.start_node(*node_id).await.unwrap();
        }
        wait_until_readable(cluster).await;
    };
    for (node_id, copy) in &copies {
        cluster.kill_node(*node_id).await;
        copy_directory(&cluster.get_node(*node_id).data_dir, copy.path());
    }
    start_nodes().await;
    cluster.wait_until_serving().await.unwrap();
    change_data().await;
    let backup_id = get_id(&location.run_command(cluster, "create").await);
    for (node_id, copy) in &copies {
        cluster.erase_node(*node_id).await.unwrap();
        copy_directory(copy.path(), &cluster.get_node(*node_id).data_dir);
    }
    // A reboot removes the marks that would reveal the old disk.
    let command = cluster.get_node(cluster.list_node_ids(NodeRole::Log)[0]).command;
    let secret_path = command.iter().find(|argument| argument.ends_with("join-secret")).unwrap();
    let join_secret = read_join_secret(secret_path.trim_start_matches("--secret-file=").as_ref());
    for directory in list_mark_directories(&join_secret.unwrap()).unwrap() {
        std::fs::remove_dir_all(directory).unwrap();
    }
    start_nodes().await;
    backup_id
}

/// A single log node accepts its old disk without a recovery, and so reuses LSNs.
pub async fn separate_the_histories_of_a_rolled_back_log() {
    // With one commit, the tenant has the same LSNs as in the abandoned backup.
    for conditions in [&["id = 1"][..], &["id = 1", "id = 2"]] {
        let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
        let client = &cluster.client;
        load_tenant(client, "older", 2).await;
        location.run_command(&cluster, "create").await;
        let change_data = async || update_rows(client, "older", "main", "id = 1").await;
        let abandoned_id = roll_back_changes(&cluster, &location, &[], change_data).await;
        for condition in conditions {
            update_rows(client, "older", "main", condition).await;
        }
        run_backup_job(&cluster, &location).await;
        location.run_command(&cluster, "restore --tenant older --as copy").await;
        assert_eq!(
            read_rows(client, "copy", "main").await,
            read_rows(client, "older", "main").await
        );
        location.run_command(&cluster, &format!("verify {abandoned_id}")).await;
    }
}

pub async fn refuse_to_omit_a_tenant_that_the_log_lost() {
    let (cluster, location) = (start_recovering_cluster().await, Location::create_directory());
    let change_data = async || drop(load_tenant(&cluster.client, "lost", 2).await);
    let source_id =
        lose_backed_up_changes(&cluster, &location, &[NodeRole::Log], change_data).await;
    let error = location.capture_error(&cluster, "create").await;
    assert_contains(&error, "its log partition has lost or deleted it");
    let (path, headers) = ("/v1/tenants/lost/branches", [("Idempotency-Key", "first")]);
    let response = cluster.client.send_raw(Method::POST, path, &headers, "{}").await.unwrap();
    assert_contains(
        &response.check_status().unwrap_err().to_string(),
        "a forced recovery has lost it",
    );
    location.backdate_roots(25);
    location.capture_error(&cluster, "create").await;
    location.run_command(&cluster, "delete --keep 1 --yes").await;
    assert_eq!(location.run_command(&cluster, "verify --tenant lost").await["id"], source_id);
    assert_ne!(location.run_command(&cluster, "verify --tenant older").await["id"], source_id);
    assert_eq!(location.run_command(&cluster, "verify").await["tenant_count"], 2);
    cluster.client.delete_tenant("lost", false).await.unwrap();
    location.run_command(&cluster, "restore --tenant lost").await;
    assert_eq!(location.run_command(&cluster, "create").await["tenant_count"], 2);
}

/// Like [`roll_back_changes`] with the controller. Afterwards, the map version exceeds the abandoned one.
async fn roll_back_all_nodes(
    cluster: &TestCluster,
    location: &Location,
    change_data: impl AsyncFnOnce(),
) {
    let fetch_map_version = async || {
        retry_until_success(
            async || send_request(&cluster.client, &GetMapVersion).await,
            TEST_TIMEOUT,
        )
        .await
    };
    let mut abandoned_version = 0;
    let change_data = async || {
        change_data().await;
        abandoned_version = fetch_map_version().await;
    };
    roll_back_changes(cluster, location, &[NodeRole::Controller], change_data).await;
    // A lower map version would reveal the rollback. Each failure of a node raises it.
    let storage_id = cluster.list_node_ids(NodeRole::Storage)[0];
    while fetch_map_version().await <= abandoned_version {
        cluster.kill_node(storage_id).await;
        tokio::time::sleep(Duration::from_secs(5)).await;
        cluster.restart_node(storage_id).await.unwrap();
        cluster.wait_until_serving().await.unwrap();
    }
}

pub async fn keep_the_last_backup_of_a_tenant_that_a_rollback_lost() {
    let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
    load_tenant(&cluster.client, "older", 2).await;
    // Later backups do not pin the unchanged tenant, so its pin history cannot reveal the rollback.
    let first_id = get_id(&location.run_command(&cluster, "create").await);
    let change_data = async || drop(load_tenant(&cluster.client, "lost", 2).await);
    roll_back_all_nodes(&cluster, &location, change_data).await;
    let backup_id = get_id(&location.run_command(&cluster, "create").await);
    location.backdate_roots(25);
    assert_eq!(run_backup_job(&cluster, &location).await.1, json!([backup_id, first_id]));
}

pub async fn keep_the_last_backup_of_a_reverted_undelete() {
    for is_purged in [false, true] {
        let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
        let client = &cluster.client;
        for name in ["older", "undeleted"] {
            load_tenant(client, name, 2).await;
        }
        client.delete_tenant("undeleted", false).await.unwrap();
        // Later backups do not pin the unchanged tenant, so its pin history cannot reveal the rollback.
        let first_id = get_id(&location.run_command(&cluster, "create").await);
        let change_data = async || {
            client.undelete_tenant("undeleted", &Default::default()).await.unwrap();
            update_rows(client, "undeleted", "main", "true").await;
        };
        roll_back_all_nodes(&cluster, &location, change_data).await;
        if is_purged {
            // Has the effect of the end of the retention period.
            client.delete_tenant("undeleted", true).await.unwrap();
        }
        let backup_id = get_id(&location.run_command(&cluster, "create").await);
        location.backdate_roots(25);
        assert_eq!(run_backup_job(&cluster, &location).await.1, json!([backup_id, first_id]));
    }
}

/// Loads the tenants `older` and `second_name` into separate partitions, and returns the replicas of the second.
pub async fn start_partitioned_cluster(second_name: &str) -> (TestCluster, Vec<u32>) {
    let cluster = TestCluster::start_with_config(BINARY_PATH, |config| {
        use_single_nodes(config);
        config.log.node_count = Some(2);
        config.controller.extra_arguments.push("--log-replicas=1".to_owned());
    })
    .await;
    let client = &cluster.client;
    let has_separate_partitions = async || {
        let status = client.get_cluster_status().await.unwrap();
        let replicas = Vec::from_iter(status.partitions.iter().map(|it| &it.replicas[..]));
        status.problems.is_empty() && matches!(replicas[..], [[first], [second]] if first != second)
    };
    wait_until(has_separate_partitions, TEST_TIMEOUT).await;
    let mut replica_ids = Vec::new();
    for name in ["older", second_name] {
        load_tenant(client, name, 2).await;
        let partition_id = client.get_tenant(name).await.unwrap().id >> 32;
        let partitions = client.get_cluster_status().await.unwrap().partitions;
        let partition = partitions.into_iter().find(|it| u64::from(it.id) == partition_id);
        replica_ids.push(partition.unwrap().replicas);
    }
    (cluster, replica_ids.remove(1))
}

pub async fn back_up_the_tenants_of_the_available_partitions() {
    let (cluster, replica_ids) = start_partitioned_cluster("unavailable").await;
    let location = Location::create_directory();
    cluster.kill_nodes(&replica_ids).await;
    wait_until_readable(&cluster).await;
    // The command retries the partition for a minute.
    let output = location.create_command(&cluster, "create").output().await.unwrap();
    assert!(!output.status.success());
    assert_contains(&String::from_utf8_lossy(&output.stderr), "lacks 1 tenants");
    location.run_command(&cluster, "verify --tenant older").await;
}

pub async fn back_up_without_the_partition_of_a_purged_tenant() {
    let (cluster, replica_ids) = start_partitioned_cluster("purged").await;
    let (client, location) = (&cluster.client, Location::create_directory());
    let source_id = get_id(&location.run_command(&cluster, "create").await);
    client.delete_tenant("purged", true).await.unwrap();
    cluster.kill_nodes(&replica_ids).await;
    wait_until_readable(&cluster).await;
    location.run_command(&cluster, "create").await;
    location.backdate_roots(25);
    run_backup_job(&cluster, &location).await;
    location.run_command(&cluster, &format!("verify {source_id}")).await;
}

pub async fn keep_the_grace_period_beside_a_root_with_a_future_mtime() {
    let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
    for name in ["older", "purged"] {
        load_tenant(&cluster.client, name, 2).await;
    }
    let source_id = get_id(&location.run_command(&cluster, "create").await);
    let root = File::open(&location.list_files(&source_id)[0]).unwrap();
    root.set_modified(SystemTime::now() + Duration::from_secs(48 * 3600)).unwrap();
    cluster.client.delete_tenant("purged", true).await.unwrap();
    assert_eq!(run_backup_job(&cluster, &location).await.1, json!([]));
}

/// Restarts the only node of `role` from a copy of its current disk, which forces a recovery.
async fn force_recovery(cluster: &TestCluster, role: NodeRole) {
    lose_backed_up_changes(cluster, &Location::create_directory(), &[role], async || {
        load_tenant(&cluster.client, "lost", 1).await;
        cluster.client.delete_tenant("lost", true).await.unwrap();
    })
    .await;
}

pub async fn restore_a_tenant_whose_last_commit_was_replayed() {
    let (cluster, location) = (start_recovering_cluster().await, Location::create_directory());
    let client = &cluster.client;
    load_tenant(client, "acme", 50).await;
    location.run_command(&cluster, "create").await;
    // A recovery replays a commit only if the log node fails before it has confirmed it.
    let has_replayed_commit = async || {
        let start_time = SystemTime::UNIX_EPOCH.elapsed().unwrap();
        update_rows(client, "acme", "main", "id = 1").await;
        force_recovery(&cluster, NodeRole::Log).await;
        let fetch_branch = async || client.get_branch("acme", "main").await;
        u128::from(retry_until_success(fetch_branch, TEST_TIMEOUT).await.fork_lsn)
            > start_time.as_micros()
    };
    wait_until(has_replayed_commit, 5 * TEST_TIMEOUT).await;
    for (arguments, name) in [("create", "incremental"), ("create --full", "full")] {
        location.run_command(&cluster, arguments).await;
        location.run_command(&cluster, "verify").await;
        location.run_command(&cluster, &format!("restore --tenant acme --as {name}")).await;
        assert_eq!(read_rows(client, name, "main").await, read_rows(client, "acme", "main").await);
        update_rows(client, "acme", "main", "id = 2").await;
    }
}

/// Commit 94ad23a wrote this backup of format 4, after a recovery had replayed an update of the table `counter`.
pub async fn restore_a_replayed_commit_from_format_4() {
    let source_directory = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../../tests/system/backup/format_4_after_recovery/."
    );
    let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
    // A restore writes to its location.
    let mut copy = std::process::Command::new("cp");
    assert!(copy.args(["-r", source_directory, &location.url]).status().unwrap().success());
    location.run_command(&cluster, "verify").await;
    location.run_command(&cluster, "restore").await;
    let result = cluster.client.execute_sql("acme", "main", "SELECT count(note) FROM orders").await;
    assert_eq!(result.unwrap().rows[0][0].as_integer(), Some(500));
}

pub async fn back_up_after_a_recovery_of_the_controller() {
    let (cluster, location) = (start_recovering_cluster().await, Location::create_directory());
    let client = &cluster.client;
    for name in ["deleted", "purged", "undeleted"] {
        load_tenant(client, name, 2).await;
    }
    location.run_command(&cluster, "create").await;
    client.delete_tenant("undeleted", false).await.unwrap();
    let mut expected_rows = Vec::new();
    let change_data = async || {
        client.delete_tenant("deleted", false).await.unwrap();
        client.delete_tenant("purged", true).await.unwrap();
        client.undelete_tenant("undeleted", &Default::default()).await.unwrap();
        update_rows(client, "undeleted", "main", "true").await;
        load_tenant(client, "recreated", 2).await;
        for name in ["undeleted", "recreated"] {
            expected_rows.push((name, read_rows(client, name, "main").await));
        }
    };
    lose_backed_up_changes(&cluster, &location, &[NodeRole::Controller], change_data).await;
    cluster.wait_until_serving().await.unwrap();
    // The directory lists the tenants again whose creation or undelete it has lost.
    let error = client.create_tenant(&CreateTenantRequest::new("recreated")).await.unwrap_err();
    assert_eq!(error.get_code(), Some("already_exists"));
    for (name, rows) in expected_rows {
        assert_eq!(read_rows(client, name, "main").await, rows, "name={name}");
    }
    client.delete_tenant("recreated", true).await.unwrap();
    load_tenant(client, "recreated", 3).await;
    update_rows(client, "older", "main", "true").await;

    // The controller repeats the two deletions that it has lost.
    for name in ["deleted", "purged"] {
        let keyed_client = client.with_idempotency_key(name).unwrap();
        let error = keyed_client.delete_branch(name, "job", false).await.unwrap_err();
        assert_eq!(error.get_code(), Some("tenant_not_found"), "{error}");
    }
    assert_eq!(location.run_command(&cluster, "create").await["tenant_count"], 3);
    for name in ["older", "undeleted", "recreated"] {
        let copy_name = format!("{name}-copy");
        location.run_command(&cluster, &format!("restore --tenant {name} --as {copy_name}")).await;
        assert_eq!(
            read_rows(client, &copy_name, "main").await,
            read_rows(client, name, "main").await
        );
    }
    location.run_command(&cluster, "create").await;
    location.backdate_roots(25);
    run_backup_job(&cluster, &location).await;
    location.run_command(&cluster, "verify --tenant undeleted --tenant recreated").await;
}

pub async fn keep_the_last_backup_of_a_lost_tenant_whose_name_is_reused() {
    let (cluster, location) = (start_recovering_cluster().await, Location::create_directory());
    let (client, mut lost_rows) = (&cluster.client, None);
    let change_data = async || {
        load_tenant(client, "recreated", 2).await;
        lost_rows = Some(read_rows(client, "recreated", "main").await);
    };
    let roles = [NodeRole::Controller, NodeRole::Log];
    let source_id = lose_backed_up_changes(&cluster, &location, &roles, change_data).await;
    cluster.wait_until_serving().await.unwrap();
    load_tenant(client, "recreated", 3).await;
    location.run_command(&cluster, "create").await;
    location.backdate_roots(25);
    run_backup_job(&cluster, &location).await;

    location.run_command(&cluster, "restore --tenant recreated --as current").await;
    let expected_rows = read_rows(client, "recreated", "main").await;
    assert_eq!(read_rows(client, "current", "main").await, expected_rows);
    location
        .run_command(&cluster, &format!("restore {source_id} --tenant recreated --as lost"))
        .await;
    assert_eq!(Some(read_rows(client, "lost", "main").await), lost_rows);
}

pub async fn store_a_relisted_tenant_under_its_new_name() {
    let (cluster, location) = (start_recovering_cluster().await, Location::create_directory());
    let client = &cluster.client;
    load_tenant(client, "shop", 2).await;
    let relisted_name = format!("recovered-{}", client.get_tenant("shop").await.unwrap().id);
    let reuse_name = async || {
        client.delete_tenant("shop", false).await.unwrap();
        load_tenant(client, "shop", 3).await;
    };
    // The log's recovery renames the first tenant, and the controller's gives it its own name again.
    let rename_tenant = async || {
        lose_backed_up_changes(&cluster, &location, &[NodeRole::Log], reuse_name).await;
        retry_until_success(async || client.get_tenant(&relisted_name).await, TEST_TIMEOUT).await;
        client.delete_tenant("shop", true).await.unwrap();
    };
    let backup_id =
        lose_backed_up_changes(&cluster, &location, &[NodeRole::Controller], rename_tenant).await;
    cluster.wait_until_serving().await.unwrap();

    assert_eq!(location.run_command(&cluster, "create").await["changed_tenant_count"], 0);
    retry_until_success(async || client.get_tenant("shop").await, TEST_TIMEOUT).await;
    let expected_rows = read_rows(client, "shop", "main").await;
    assert_eq!(expected_rows.len(), 2);
    for (id, name) in [(&*backup_id, &*relisted_name), ("", "shop")] {
        location
            .run_command(&cluster, &format!("restore {id} --tenant {name} --as {name}-copy"))
            .await;
        assert_eq!(read_rows(client, &format!("{name}-copy"), "main").await, expected_rows);
    }
}

pub async fn refuse_the_diff_of_a_lost_fork_point_after_a_restore() {
    let (cluster, location) = (start_recovering_cluster().await, Location::create_directory());
    fork_branch(&cluster.client, "older", "fork", "main").await;
    update_rows(&cluster.client, "older", "fork", "true").await;
    lose_backed_up_changes(&cluster, &location, &[NodeRole::Log], async || {}).await;
    fork_branch(&cluster.client, "older", "later", "main").await;
    location.run_command(&cluster, "create").await;
    location.run_command(&cluster, "restore --tenant older --as copy").await;
    for (branch, expected_status) in [("fork", 410), ("later", 200)] {
        let path = format!("/v1/tenants/copy/branches/{branch}/diff");
        let response = cluster.client.send_raw(Method::GET, &path, &[], "").await;
        assert_eq!(response.unwrap().status, expected_status, "branch={branch}");
    }
}
