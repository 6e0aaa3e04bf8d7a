//! Backups of a cluster that has restored only some tenants of a lost one.

use pagefork_test_support::{TestCluster, assert_contains};

use crate::fixture::*;

/// Returns a cluster with two tenants, the location of its backup, and an empty cluster.
async fn start_clusters() -> (TestCluster, Location, TestCluster) {
    let (primary, standby) = tokio::join!(start_cluster("1MiB"), start_cluster("1MiB"));
    let location = Location::create_directory();
    for name in ["blog", "shop"] {
        load_tenant(&primary.client, name, 2).await;
    }
    location.run_command(&primary, "create").await;
    (primary, location, standby)
}

pub async fn ignore_the_receipt_of_a_test_restore() {
    for first_name in ["shop", "added"] {
        let (primary, location, standby) = start_clusters().await;
        load_tenant(&standby.client, "healthcheck", 2).await;
        location.run_command(&standby, "restore").await;
        for name in ["blog", "shop"] {
            standby.client.delete_tenant(name, true).await.unwrap();
        }
        if first_name == "added" {
            load_tenant(&primary.client, first_name, 2).await;
            location.run_command(&primary, "create").await;
        }
        location.run_command(&standby, &format!("restore --tenant {first_name}")).await;
        let error = location.capture_error(&standby, "create").await;
        assert_contains(&error, "without tenant \"blog\"");
        location.run_command(&standby, "restore").await;
        standby.client.delete_tenant("blog", true).await.unwrap();
        location.run_command(&standby, "create").await;
    }
}

pub async fn require_the_restore_of_a_recreated_tenant() {
    let (_primary, location, standby) = start_clusters().await;
    load_tenant(&standby.client, "blog", 1).await;
    location.run_command(&standby, "restore --tenant shop").await;
    assert_contains(&location.capture_error(&standby, "create").await, "without tenant \"blog\"");
    location.run_command(&standby, "restore --tenant blog --as former-blog").await;
    location.run_command(&standby, "create").await;
}

pub async fn report_tenants_that_only_a_former_cluster_has_backed_up() {
    let (primary, location, standby) = start_clusters().await;
    let former_id = get_id(&location.run_command(&primary, "create").await);
    location.run_command(&standby, "restore").await;
    standby.client.delete_tenant("blog", true).await.unwrap();
    load_tenant(&standby.client, "trial", 2).await;
    location.run_command(&standby, "create").await;
    standby.client.delete_tenant("trial", true).await.unwrap();
    location.run_command(&standby, "create").await;
    location.run_command(&standby, "delete --keep 1 --yes").await;

    let target = start_cluster("1MiB").await;
    let output = location.create_command(&target, "restore").output().await.unwrap();
    let warnings = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{warnings}");
    assert_contains(&warnings, &format!("lacks the tenants [\"blog\"] of backup {former_id}"));
    assert!(!warnings.contains("trial"), "{warnings}");
}

pub async fn ignore_the_deletions_of_another_cluster() {
    let (_primary, location, standby) = start_clusters().await;
    // These get the IDs of the backup's tenants.
    for _ in 0..2 {
        load_tenant(&standby.client, "trial", 1).await;
        standby.client.delete_tenant("trial", true).await.unwrap();
    }
    location.run_command(&standby, "restore --tenant shop").await;
    assert_contains(&location.capture_error(&standby, "create").await, "without tenant \"blog\"");
}

pub async fn count_no_renamed_or_recreated_tenant_as_restored() {
    let (_primary, location, standby) = start_clusters().await;
    for name in ["blog", "shop"] {
        load_tenant(&standby.client, name, 1).await;
    }
    assert_contains(&location.capture_error(&standby, "create").await, "without tenant \"blog\"");
    for name in ["blog", "shop"] {
        standby.client.delete_tenant(name, true).await.unwrap();
    }
    location.run_command(&standby, "restore --tenant shop").await;
    location.run_command(&standby, "restore --tenant blog --as sample").await;
    assert_contains(&location.capture_error(&standby, "create").await, "without tenant \"blog\"");
    location.run_command(&standby, "restore").await;
    location.run_command(&standby, "create").await;
}

pub async fn back_up_the_original_cluster_after_a_test_restore() {
    let (primary, location, standby) = start_clusters().await;
    location.run_command(&standby, "restore").await;
    load_tenant(&standby.client, "healthcheck", 1).await;
    location.run_command(&standby, "restore").await;
    for cluster in [&primary, &standby] {
        for name in ["blog", "shop"] {
            cluster.client.delete_tenant(name, true).await.unwrap();
        }
    }
    assert_contains(&location.capture_error(&standby, "create").await, "without tenant \"blog\"");
    location.run_command(&primary, "restore --tenant shop").await;
    location.run_command(&primary, "create").await;
}
