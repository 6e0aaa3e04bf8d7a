//! A tenant that cannot be copied does not prevent the backup of the others, and keeps its last copy.

use std::{fs::File, mem::MaybeUninit, time::SystemTime};

use pagefork_protocol::backup::{ReadBlocks, SubmitRecord};
use pagefork_sdk::Method;
use pagefork_test_support::{TestCluster, assert_contains};
use pagefork_types::{Lsn, TenantId};
use rustix::fs::inotify;
use tokio::sync::OnceCell;

use crate::{
    fixture::*,
    overlaps::{begin_restore, call_api},
    proxy::ProxiedRequest,
};

/// Changes both tenants, and runs a `create` in which the reads of `broken` are refused.
async fn create_partial_backup(cluster: &TestCluster, location: &Location) {
    for name in ["acme", "broken"] {
        update_rows(&cluster.client, name, "main", "id = 1").await;
    }
    let broken_id = cluster.client.get_tenant("broken").await.unwrap().id;
    let invalidate_reads = async |request: &ProxiedRequest| {
        request.modify_body(|read: &mut ReadBlocks| {
            if read.segment.tenant_id.0 == broken_id {
                read.wait_lsn = Lsn::ZERO;
            }
        });
    };
    let error = location.run_through_proxy(cluster, "create", invalidate_reads).await.unwrap_err();
    assert_contains(&error, "lacks 1 tenants");
    assert_contains(&error, "broken");
}

async fn start_cluster_with_tenants() -> TestCluster {
    let cluster = start_cluster("1MiB").await;
    for name in ["acme", "broken"] {
        load_tenant(&cluster.client, name, 50).await;
    }
    cluster
}

pub async fn restore_a_failed_tenant_from_its_last_backup() {
    let (cluster, location) = (start_cluster_with_tenants().await, Location::create_directory());
    location.run_command(&cluster, "create").await;
    let broken_rows = read_rows(&cluster.client, "broken", "main").await;
    for _ in 0..2 {
        location.backdate_roots(25);
        create_partial_backup(&cluster, &location).await;
        location.run_command(&cluster, "delete --keep 1 --yes").await;
    }
    assert_eq!(location.run_command(&cluster, "list").await[0]["failed_tenant_count"], 1);

    let new_cluster = start_cluster("1MiB").await;
    location.run_command(&new_cluster, "restore").await;
    assert_eq!(read_rows(&new_cluster.client, "broken", "main").await, broken_rows);
    let failed_id = get_id(&location.run_command(&cluster, "list").await[0]);
    location
        .run_command(&new_cluster, &format!("restore {failed_id} --tenant broken --as copy"))
        .await;
    assert_eq!(read_rows(&new_cluster.client, "copy", "main").await, broken_rows);
    let acme_rows = read_rows(&cluster.client, "acme", "main").await;
    assert_eq!(read_rows(&new_cluster.client, "acme", "main").await, acme_rows);

    let report = location.run_command(&cluster, "create").await;
    assert!(report["read_pages"].as_u64() < Some(5), "{report}");
}

pub async fn report_a_failed_tenant_that_no_backup_has() {
    let (cluster, location) = (start_cluster_with_tenants().await, Location::create_directory());
    create_partial_backup(&cluster, &location).await;
    let new_cluster = start_cluster("1MiB").await;
    for command in ["verify", "restore"] {
        assert_contains(&location.capture_error(&new_cluster, command).await, "no other backup");
    }
    assert_eq!(read_rows(&new_cluster.client, "acme", "main").await.len(), 50);
}

pub async fn start_the_grace_period_of_a_failed_tenant_at_its_purge() {
    let (cluster, location) = (start_cluster_with_tenants().await, Location::create_directory());
    location.run_command(&cluster, "create").await;
    create_partial_backup(&cluster, &location).await;
    cluster.client.delete_tenant("broken", true).await.unwrap();
    for expected_backup_count in [2, 1] {
        location.run_command(&cluster, "verify --tenant broken").await;
        location.backdate_roots(25);
        location.run_command(&cluster, "create").await;
        location.run_command(&cluster, "delete --keep 1 --yes").await;
        let backups = location.run_command(&cluster, "list").await;
        assert_eq!(backups.as_array().unwrap().len(), expected_backup_count);
    }
}

/// The backup between the tenant's last copy and its failure records a deletion that no longer holds.
pub async fn keep_the_last_backup_of_an_undeleted_tenant_that_fails() {
    let (cluster, location) = (start_cluster_with_tenants().await, Location::create_directory());
    location.run_command(&cluster, "create").await;
    cluster.client.delete_tenant("broken", false).await.unwrap();
    location.run_command(&cluster, "create").await;
    call_api(&cluster, Method::POST, "/v1/tenants/broken/undelete").await;
    for kept_count in [2, 1] {
        location.backdate_roots(25);
        create_partial_backup(&cluster, &location).await;
        location.run_command(&cluster, &format!("delete --keep {kept_count} --yes")).await;
        location.run_command(&cluster, "verify --tenant broken").await;
    }
}

/// The restore reads an older backup than the tenant's last, and stays incomplete beyond the grace period.
pub async fn back_up_the_other_tenants_during_a_restore_in_place() {
    let (cluster, location) = (start_cluster_with_tenants().await, Location::create_directory());
    let client = &cluster.client;
    let source_id = get_id(&location.run_command(&cluster, "create").await);
    let source_rows = read_rows(client, "broken", "main").await;
    update_rows(client, "broken", "main", "true").await;
    let last_id = get_id(&location.run_command(&cluster, "create").await);
    client.delete_tenant("broken", true).await.unwrap();
    begin_restore(&cluster, &location, &format!("broken {source_id}")).await;
    for _ in 0..3 {
        location.backdate_roots(25);
        update_rows(client, "acme", "main", "id = 1").await;
        let error = location.capture_error(&cluster, "create").await;
        assert_contains(&error, "lacks 1 tenants");
        assert_contains(&error, "restore is incomplete");
        location.run_command(&cluster, "delete --keep 1 --yes").await;
    }
    location.run_command(&cluster, &format!("verify {last_id}")).await;

    let new_cluster = start_cluster("1MiB").await;
    location.run_command(&new_cluster, "restore").await;
    location.run_command(&cluster, &format!("restore {source_id} --tenant broken")).await;
    assert_eq!(read_rows(client, "broken", "main").await, source_rows);
    for name in ["acme", "broken"] {
        let expected_rows = read_rows(client, name, "main").await;
        assert_eq!(read_rows(&new_cluster.client, name, "main").await, expected_rows);
    }

    for expected_backup_count in [2, 1] {
        location.backdate_roots(25);
        location.run_command(&cluster, "create").await;
        location.run_command(&cluster, "delete --keep 1 --yes").await;
        let backups = location.run_command(&cluster, "list").await;
        assert_eq!(backups.as_array().unwrap().len(), expected_backup_count);
    }
}

/// Backs up two versions of `broken`, purges it, and returns the ID of the older backup.
async fn back_up_twice_and_purge(
    cluster: &TestCluster,
    location: &Location,
    create_arguments: &str,
) -> String {
    let older_id = get_id(&location.run_command(cluster, create_arguments).await);
    update_rows(&cluster.client, "broken", "main", "true").await;
    location.run_command(cluster, create_arguments).await;
    cluster.client.delete_tenant("broken", true).await.unwrap();
    older_id
}

pub async fn keep_a_restore_source_of_another_selection() {
    let (cluster, location) = (start_cluster_with_tenants().await, Location::create_directory());
    let source_id = back_up_twice_and_purge(&cluster, &location, "create --tenant broken").await;
    begin_restore(&cluster, &location, &format!("broken {source_id}")).await;
    assert_contains(&location.capture_error(&cluster, "create").await, "restore is incomplete");
    location.run_command(&cluster, "delete --keep 1 --yes").await;
    location.run_command(&cluster, &format!("restore {source_id} --tenant broken")).await;
}

pub async fn keep_a_restore_source_until_the_tenant_is_copied() {
    let (cluster, location) = (start_cluster_with_tenants().await, Location::create_directory());
    let source_rows = read_rows(&cluster.client, "broken", "main").await;
    let source_id = back_up_twice_and_purge(&cluster, &location, "create").await;
    let create_error = OnceCell::new();
    let create_during_restore = async |request: &ProxiedRequest| {
        if request.decode_body::<SubmitRecord>().is_some() {
            create_error.get_or_init(|| location.capture_error(&cluster, "create")).await;
        }
    };
    let arguments = format!("restore {source_id} --tenant broken");
    location.run_through_proxy(&cluster, &arguments, create_during_restore).await.unwrap();
    assert_contains(create_error.get().unwrap(), "restore is incomplete");
    create_partial_backup(&cluster, &location).await;
    location.run_command(&cluster, "delete --keep 1 --yes").await;

    let new_cluster = start_cluster("1MiB").await;
    location.run_command(&new_cluster, "restore").await;
    assert_eq!(read_rows(&new_cluster.client, "broken", "main").await, source_rows);
}

/// Without the failure that followed it, an old deletion would date the tenant's grace period after a kill.
pub async fn delete_the_oldest_root_first() {
    let (cluster, location) = (start_cluster_with_tenants().await, Location::create_directory());
    let oldest_id = get_id(&location.run_command(&cluster, "create").await);
    for _ in 0..2 {
        location.run_command(&cluster, "create").await;
    }
    let watcher =
        inotify::init(inotify::CreateFlags::CLOEXEC | inotify::CreateFlags::NONBLOCK).unwrap();
    let root_paths = location.list_files(&oldest_id);
    inotify::add_watch(&watcher, root_paths[0].parent().unwrap(), inotify::WatchFlags::DELETE)
        .unwrap();
    location.run_command(&cluster, "delete --keep 1 --yes").await;
    let mut buffer = [MaybeUninit::uninit(); 1024];
    let mut events = inotify::Reader::new(watcher, &mut buffer);
    assert_eq!(events.next().unwrap().file_name().unwrap().to_str().unwrap(), oldest_id);
}

/// No `create` runs after the restore has begun, so only its marker shows it.
pub async fn keep_the_source_of_an_unrecorded_restore_for_a_day() {
    let (cluster, location) = (start_cluster_with_tenants().await, Location::create_directory());
    let source_rows = read_rows(&cluster.client, "broken", "main").await;
    let source_id = back_up_twice_and_purge(&cluster, &location, "create").await;
    let arguments = format!("broken {source_id} --as copy");
    begin_restore(&cluster, &location, &arguments).await;
    location.run_command(&cluster, "delete --keep 1 --yes").await;
    location.run_command(&cluster, &format!("restore --tenant {arguments}")).await;
    assert_eq!(read_rows(&cluster.client, "copy", "main").await, source_rows);

    // Only the killed restore has left its marker.
    let [marker_path] = &location.list_files("restore-")[..] else { panic!("expected one marker") };
    File::open(marker_path).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
    let report = location.run_command(&cluster, "delete --keep 1 --yes").await;
    assert_eq!(report["deleted_ids"][0], source_id);
    assert!(!marker_path.exists());
}

pub async fn keep_the_source_of_a_failed_restore_beside_a_successful_one() {
    let (cluster, location) = (start_cluster_with_tenants().await, Location::create_directory());
    let source_id = get_id(&location.run_command(&cluster, "create").await);
    let arguments = format!("restore {source_id} --tenant acme --as copy");
    let invalidate_records = async |request: &ProxiedRequest| {
        request.modify_body(|it: &mut SubmitRecord| it.tenant_id = TenantId(it.tenant_id.0 + 1000));
    };
    location.run_through_proxy(&cluster, &arguments, invalidate_records).await.unwrap_err();
    location.run_command(&start_cluster("1MiB").await, &arguments).await;
    location.run_command(&cluster, "create").await;
    location.run_command(&cluster, "delete --keep 1 --yes").await;
    location.run_command(&cluster, &arguments).await;
}

pub async fn take_a_restored_tenant_from_its_source_until_it_is_copied() {
    let (cluster, location) = (start_cluster_with_tenants().await, Location::create_directory());
    let source_rows = read_rows(&cluster.client, "broken", "main").await;
    let source_id = back_up_twice_and_purge(&cluster, &location, "create").await;
    location.run_command(&cluster, &format!("restore {source_id} --tenant broken")).await;
    create_partial_backup(&cluster, &location).await;
    location.run_command(&cluster, "delete --keep 1 --yes").await;
    let new_cluster = start_cluster("1MiB").await;
    location.run_command(&new_cluster, "restore").await;
    assert_eq!(read_rows(&new_cluster.client, "broken", "main").await, source_rows);
}
