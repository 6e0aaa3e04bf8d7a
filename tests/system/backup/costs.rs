//! A backup's transfers follow the changes, and its messages have bounded sizes.

use std::{cell::Cell, fs};

use futures_util::{StreamExt, stream};
use pagefork_protocol::backup::{ListPinnedTimelines, ListReplicaVersions, ReadBlocks};
use pagefork_sdk::{CreateBranchRequest, QuotaUpdate, UpdateTenantRequest};
use pagefork_test_support::{TestCluster, use_single_nodes};

use crate::{fixture::*, proxy::ProxiedRequest};

/// No verification is due in practice.
const CREATE_WITHOUT_VERIFICATION: &str = "create --verify-interval 1000000d";

pub async fn read_no_shared_pack_until_its_verification_is_due() {
    let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
    load_tenant(&cluster.client, "acme", 200).await;
    location.run_command(&cluster, "create").await;
    let [changed_pack] = &location.list_files("pack")[..] else { panic!("expected one pack") };
    let intact_bytes = fs::read(changed_pack).unwrap();
    load_tenant(&cluster.client, "idle", 200).await;
    location.run_command(&cluster, "create").await;
    // Any read of these packs now fails.
    for path in location.list_files("pack") {
        fs::write(&path, vec![0; fs::read(&path).unwrap().len()]).unwrap();
    }
    update_rows(&cluster.client, "acme", "main", "id = 1").await;
    let report = location.run_command(&cluster, CREATE_WITHOUT_VERIFICATION).await;
    assert!(report["read_pages"].as_u64() < Some(5), "{report}");
    assert!(report["downloaded_bytes"].as_u64() < Some(ROW_BYTES), "{report}");
    // A deletion reads the changed segment, and nothing of the idle tenant.
    fs::write(changed_pack, &intact_bytes).unwrap();
    let deletion = location.run_command(&cluster, "delete --keep 1 --yes").await;
    assert_eq!(deletion["deleted_ids"].as_array().unwrap().len(), 2);
    fs::write(changed_pack, vec![0; intact_bytes.len()]).unwrap();

    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    let report = location.run_command(&cluster, "create --verify-interval 1s").await;
    assert_eq!(report["previous_backup_errors"].as_array().unwrap().len(), 2);
    location.run_command(&cluster, "verify").await;
}

pub async fn store_small_changes_of_branches_as_deltas() {
    const BRANCH_COUNT: u64 = 200;
    let (cluster, location) = (start_cluster("64MiB").await, Location::create_directory());
    let client = &cluster.client;
    load_tenant(client, "acme", BRANCH_COUNT).await;
    let sql = "CREATE TABLE files AS SELECT id, 2 AS status, data FROM t";
    client.execute_script("acme", "main", sql).await.unwrap();
    location.run_command(&cluster, "create").await;
    for id in 1..=BRANCH_COUNT {
        let name = format!("run-{id}");
        let request = CreateBranchRequest {
            ttl_seconds: Some(3600),
            ..CreateBranchRequest::new(&name, "main")
        };
        client.create_branch("acme", &request).await.unwrap();
        let sql = format!("UPDATE files SET status = 3 WHERE rowid = {id}");
        client.execute_script("acme", &name, &sql).await.unwrap();
    }
    let initial_bytes = location.sum_object_bytes().await;
    assert_eq!(location.count_requests::<ReadBlocks>(&cluster, "create").await, 1);
    let added_bytes = location.sum_object_bytes().await - initial_bytes;
    assert!(added_bytes < BRANCH_COUNT * 200, "added_bytes={added_bytes}");
    location.run_command(&cluster, "verify").await;
    location.run_command(&cluster, "restore --tenant acme --as copy").await;
    let sql = "SELECT sum(id) FROM files WHERE status = 3";
    let result = client.execute_sql("copy", "run-7", sql).await.unwrap();
    assert_eq!(result.rows[0][0].as_integer(), Some(7));
}

pub async fn divide_the_timelines_of_a_tenant_among_requests() {
    const IDLE_BRANCH_COUNT: u64 = 16_340;
    let cluster = TestCluster::start_with_config(BINARY_PATH, |config| {
        use_single_nodes(config);
        config.storage.node_count = Some(3);
    })
    .await;
    let (client, location) = (&cluster.client, Location::create_directory());
    load_tenant(client, "acme", 40).await;
    let quota = Some(QuotaUpdate::from_uniform_value(1 << 40));
    client
        .update_tenant("acme", &UpdateTenantRequest { quota, ..Default::default() })
        .await
        .unwrap();
    // The boundary between two listings lies among the fork points of `main`.
    for id in 1..=30 {
        fork_branch(client, "acme", &format!("changed-{id}"), "main").await;
        update_rows(client, "acme", &format!("changed-{id}"), "id = 40").await;
        update_rows(client, "acme", "main", &format!("id = {id}")).await;
    }
    let create_fork =
        async |index| fork_branch(client, "acme", &format!("idle-{index}"), "main").await;
    stream::iter(0..IDLE_BRANCH_COUNT).for_each_concurrent(64, create_fork).await;
    assert!(location.count_requests::<ListPinnedTimelines>(&cluster, "create").await > 4);
    assert_eq!(location.count_requests::<ListReplicaVersions>(&cluster, "create --full").await, 2);
    location.run_command(&cluster, "verify").await;

    let is_replica_killed = Cell::new(false);
    let kill_replica_between_listings = async |request: &ProxiedRequest| {
        if let Some(ListReplicaVersions { node_id: Some(node_id), .. }) = request.decode_body()
            && !is_replica_killed.replace(true)
        {
            cluster.kill_node(node_id.0).await;
        }
    };
    location
        .run_through_proxy(&cluster, "create --full", kill_replica_between_listings)
        .await
        .unwrap();
    assert!(is_replica_killed.get());
    assert_eq!(
        location.run_command(&cluster, "list").await[0]["branch_count"],
        IDLE_BRANCH_COUNT + 31
    );
    location.run_command(&cluster, "verify").await;
    location.run_command(&cluster, "restore --tenant acme --as copy").await;
    for name in ["main", "changed-20", "idle-16339"] {
        assert_eq!(read_rows(client, "copy", name).await, read_rows(client, "acme", name).await);
    }
}

pub async fn free_the_later_pages_of_a_purged_parent() {
    let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
    let client = &cluster.client;
    load_tenant(client, "acme", 100).await;
    location.run_command(&cluster, "create").await;
    fork_branch(client, "acme", "parent", "main").await;
    fork_branch(client, "acme", "child", "parent").await;
    update_rows(client, "acme", "parent", "true").await;
    location.run_command(&cluster, "create").await;
    client.delete_branch("acme", "parent", true).await.unwrap();
    location.run_command(&cluster, "create").await;
    let deletion = location.run_command(&cluster, "delete --keep 1 --yes").await;
    assert!(deletion["freed_bytes"].as_u64() > Some(100 * ROW_BYTES), "{deletion}");
    location.run_command(&cluster, "verify").await;
}
