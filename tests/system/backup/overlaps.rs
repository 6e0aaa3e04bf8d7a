//! Commands that overlap with each other, with a deletion, or with their own delayed requests.

use std::cell::Cell;

use pagefork_protocol::{
    backup::{DescribePin, ListReplicaVersions, PinAction, SubmitRecord, SummarizeTenants},
    record::{Record, STAGE_TIMEOUT},
};
use pagefork_sdk::Method;
use pagefork_test_support::{TestCluster, assert_contains};
use tokio::{
    sync::{Notify, watch},
    time,
};

use crate::{fixture::*, proxy::ProxiedRequest};

pub async fn call_api(cluster: &TestCluster, method: Method, path: &str) {
    cluster.client.send_raw(method, path, &[], "").await.unwrap().check_status().unwrap();
}

/// Kills `restore --tenant ARGUMENTS` after it has created the incomplete tenant.
pub async fn begin_restore(cluster: &TestCluster, location: &Location, arguments: &str) {
    let (arguments, restore_begun) = (format!("restore --tenant {arguments}"), Notify::new());
    let block_records = async |request: &ProxiedRequest| {
        if request.decode_body::<SubmitRecord>().is_some() {
            restore_begun.notify_one();
            std::future::pending().await
        }
    };
    tokio::select! {
        output = location.run_through_proxy(cluster, &arguments, block_records) => panic!("{output:?}"),
        () = restore_begun.notified() => {}
    }
}

pub async fn back_up_during_a_restore_under_a_reused_name() {
    let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
    load_tenant(&cluster.client, "acme", 2).await;
    load_tenant(&cluster.client, "copy", 2).await;
    location.run_command(&cluster, "create").await;
    call_api(&cluster, Method::DELETE, "/v1/tenants/copy?purge=true").await;
    begin_restore(&cluster, &location, "acme --as copy").await;
    assert_eq!(location.run_command(&cluster, "create").await["tenant_count"], 1);
}

pub async fn keep_the_last_backup_of_a_purged_tenant_for_a_day() {
    for (create_arguments, is_name_reused) in
        [("create", false), ("create --tenant acme --tenant other", true)]
    {
        let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
        load_tenant(&cluster.client, "acme", 2).await;
        load_tenant(&cluster.client, "other", 2).await;
        location.run_command(&cluster, create_arguments).await;
        call_api(&cluster, Method::DELETE, "/v1/tenants/acme?purge=true").await;
        if is_name_reused {
            load_tenant(&cluster.client, "acme", 2).await;
        }
        for (elapsed_hours, expected_count) in [(100, 2), (10, 3), (10, 3), (10, 1)] {
            location.run_command(&cluster, "verify --tenant acme").await;
            location.backdate_roots(elapsed_hours);
            location.run_command(&cluster, create_arguments).await;
            location.run_command(&cluster, "delete --keep 1 --yes").await;
            let backups = location.run_command(&cluster, "list").await;
            assert_eq!(backups.as_array().unwrap().len(), expected_count, "{create_arguments}");
        }
    }
}

pub async fn keep_later_commits_of_overlapping_backups() {
    let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
    let client = &cluster.client;
    load_tenant(client, "acme", 2).await;
    // Another backup completes during the first pass, and then during every pass.
    for (overlap_count, copy_name) in [(1, "once"), (u32::MAX, "always")] {
        let (remaining_count, expected_rows) = (Cell::new(overlap_count), Cell::new(Vec::new()));
        let create_other_backup = async |request: &ProxiedRequest| {
            if request.decode_body::<ListReplicaVersions>().is_some()
                && remaining_count.replace(remaining_count.get().saturating_sub(1)) > 0
            {
                update_rows(client, "acme", "main", "true").await;
                expected_rows.set(read_rows(client, "acme", "main").await);
                location.run_command(&cluster, "create --tenant acme").await;
            }
        };
        let arguments = "create --full --tenant acme";
        location.run_through_proxy(&cluster, arguments, create_other_backup).await.unwrap();
        location.run_command(&cluster, "delete --keep 1 --yes").await;
        location.run_command(&cluster, &format!("restore --tenant acme --as {copy_name}")).await;
        assert_eq!(read_rows(client, copy_name, "main").await, expected_rows.take());
        assert_eq!(location.run_command(&cluster, "list").await.as_array().unwrap().len(), 1);
    }
}

pub async fn omit_only_unnamed_tenants_that_stay_deleted() {
    let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
    load_tenant(&cluster.client, "acme", 2).await;
    load_tenant(&cluster.client, "other", 2).await;
    let tenant_id = cluster.client.get_tenant("acme").await.unwrap().id;
    let undelete_tenant = || call_api(&cluster, Method::POST, "/v1/tenants/acme/undelete");
    for (arguments, is_undeleted, expected_count) in [
        ("create --full --tenant acme --tenant other", false, None),
        ("create --full", true, Some(2)),
        ("create --full", false, Some(1)),
    ] {
        let (is_first_copy, is_deleted) = (Cell::new(true), Cell::new(false));
        let delete_during_copy = async |request: &ProxiedRequest| {
            if let Some(ListReplicaVersions { request: listing, .. }) = request.decode_body()
                && listing.segment.tenant_id.0 == tenant_id
                && is_first_copy.take()
            {
                call_api(&cluster, Method::DELETE, "/v1/tenants/acme").await;
                is_deleted.set(true);
            } else if request.decode_body().is_some_and(|it: SubmitRecord| {
                it.tenant_id.0 == tenant_id
                    && matches!(it.record, Record::ChangePin { action: PinAction::Release, .. })
            }) && is_undeleted
                && is_deleted.take()
            {
                undelete_tenant().await;
            }
        };
        let output = location.run_through_proxy(&cluster, arguments, delete_during_copy).await;
        let report = output.as_ref().map(|text| text.parse::<serde_json::Value>().unwrap());
        let tenant_count = report.ok().and_then(|report| report["tenant_count"].as_u64());
        assert_eq!(tenant_count, expected_count, "{arguments}: {output:?}");
        if is_deleted.get() {
            undelete_tenant().await;
        }
    }
    location.backdate_roots(25);
    call_api(&cluster, Method::DELETE, "/v1/tenants/acme").await;
    location.run_command(&cluster, "create").await;
    let report = location.run_command(&cluster, "delete --keep 1 --yes").await;
    assert_eq!(report["deleted_ids"].as_array().unwrap().len(), 1);
    // The last backup of a tenant that had been undeleted does not expire.
    location.run_command(&cluster, "verify --tenant acme").await;
}

pub async fn keep_the_backup_of_an_undeleted_tenant_that_is_deleted_after_its_copy() {
    let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
    load_tenant(&cluster.client, "acme", 2).await;
    load_tenant(&cluster.client, "other", 2).await;
    call_api(&cluster, Method::DELETE, "/v1/tenants/acme").await;
    call_api(&cluster, Method::POST, "/v1/tenants/acme/undelete").await;
    let has_copied = Cell::new(false);
    let delete_after_copy = async |request: &ProxiedRequest| {
        if request.decode_body::<ListReplicaVersions>().is_some() {
            has_copied.set(true);
        } else if request.decode_body::<SummarizeTenants>().is_some() && has_copied.take() {
            call_api(&cluster, Method::DELETE, "/v1/tenants/acme").await;
        }
    };
    location.run_through_proxy(&cluster, "create", delete_after_copy).await.unwrap();
    location.run_command(&cluster, "create").await;
    location.backdate_roots(25);
    location.run_command(&cluster, "create").await;
    location.run_command(&cluster, "delete --keep 1 --yes").await;
    location.run_command(&cluster, "verify --tenant acme").await;
}

pub async fn keep_the_source_of_an_incomplete_restore() {
    let (lost_cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
    load_tenant(&lost_cluster.client, "first", 2).await;
    load_tenant(&lost_cluster.client, "second", 2).await;
    let expected_rows = read_rows(&lost_cluster.client, "second", "main").await;
    let older_id = get_id(&location.run_command(&lost_cluster, "create").await);
    let source_id = get_id(&location.run_command(&lost_cluster, "create").await);

    let cluster = start_cluster("1MiB").await;
    location.run_command(&cluster, "restore --tenant first").await;
    assert_contains(&location.capture_error(&cluster, "create").await, "without tenant \"second\"");
    let report = location.run_command(&cluster, "delete --keep 1 --yes").await;
    assert_eq!(report["deleted_ids"], serde_json::json!([older_id]));

    begin_restore(&cluster, &location, "second").await;
    assert_contains(&location.capture_error(&cluster, "create").await, "restore is incomplete");
    location.run_command(&cluster, "create --tenant first").await;
    assert_eq!(location.run_command(&cluster, "restore").await["id"], source_id);
    assert_eq!(read_rows(&cluster.client, "second", "main").await, expected_rows);
    location.run_command(&cluster, "create").await;
    location.backdate_roots(25);
    location.run_command(&cluster, "create").await;
    location.run_command(&cluster, "delete --keep 1 --yes").await;
    location.run_command(&cluster, &format!("verify {source_id}")).await;

    // A cluster that has deleted all of its former tenants is no replacement.
    for name in ["first", "second"] {
        cluster.client.delete_tenant(name, true).await.unwrap();
    }
    load_tenant(&cluster.client, "third", 2).await;
    location.run_command(&cluster, "create").await;
}

pub async fn detect_a_restore_that_begins_during_the_copy() {
    let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
    load_tenant(&cluster.client, "acme", 2).await;
    load_tenant(&cluster.client, "other", 2).await;
    location.run_command(&cluster, "create").await;
    for is_restore_complete in [false, true] {
        call_api(&cluster, Method::DELETE, "/v1/tenants/acme?purge=true").await;
        let is_first_copy = Cell::new(true);
        let restore_during_copy = async |request: &ProxiedRequest| {
            if request.decode_body::<ListReplicaVersions>().is_some() && is_first_copy.take() {
                match is_restore_complete {
                    true => drop(location.run_command(&cluster, "restore --tenant acme").await),
                    false => begin_restore(&cluster, &location, "acme").await,
                }
            }
        };
        let output =
            location.run_through_proxy(&cluster, "create --full", restore_during_copy).await;
        assert_eq!(output.is_ok(), is_restore_complete, "{output:?}");
        location.run_command(&cluster, "delete --keep 1 --yes").await;
        location.run_command(&cluster, "verify --tenant acme").await;
    }
}

pub async fn omit_a_tenant_that_is_deleted_after_its_listing() {
    let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
    load_tenant(&cluster.client, "acme", 2).await;
    load_tenant(&cluster.client, "other", 2).await;
    location.run_command(&cluster, "create").await;
    // An incomplete tenant is listed without a fingerprint, like one that is deleted during the listing.
    call_api(&cluster, Method::DELETE, "/v1/tenants/acme").await;
    begin_restore(&cluster, &location, "acme").await;
    let is_live = Cell::new(true);
    let delete_after_listing = async |request: &ProxiedRequest| {
        if matches!(request.decode_body(), Some(SummarizeTenants::After { cursor: Some(_), .. }))
            && is_live.take()
        {
            call_api(&cluster, Method::DELETE, "/v1/tenants/acme").await;
        }
    };
    let output = location.run_through_proxy(&cluster, "create", delete_after_listing).await;
    assert_eq!(output.unwrap().parse::<serde_json::Value>().unwrap()["tenant_count"], 1);
}

pub async fn refuse_a_pin_that_lapsed_and_was_created_again() {
    let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
    load_tenant(&cluster.client, "acme", 2).await;
    let created_pin = Cell::new(None);
    let replace_pin = async |request: &ProxiedRequest| {
        if let Some(SubmitRecord { tenant_id, record }) = request.decode_body()
            && let Record::ChangePin { pin_id, action: PinAction::Create } = record
        {
            created_pin.set(Some((tenant_id, pin_id)));
        } else if request.decode_body::<ListReplicaVersions>().is_some()
            && let Some((tenant_id, pin_id)) = created_pin.take()
        {
            update_rows(&cluster.client, "acme", "main", "true").await;
            for action in [PinAction::Release, PinAction::Create] {
                let record = Record::ChangePin { pin_id, action };
                send_request(&cluster.client, &SubmitRecord { tenant_id, record }).await.unwrap();
            }
        }
    };
    let output = location.run_through_proxy(&cluster, "create", replace_pin).await;
    assert_contains(&output.unwrap_err(), "lapsed");
}

pub async fn renew_a_stage_whose_chunks_are_delayed() {
    let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
    let client = &cluster.client;
    load_tenant(client, "acme", 200).await;
    location.run_command(&cluster, "create").await;
    let is_renewed = watch::Sender::new(false);
    let delay_chunks = async |request: &ProxiedRequest| match request.decode_body() {
        Some(SubmitRecord { record: Record::AddStageChunk { .. }, .. }) => {
            let mut receiver = is_renewed.subscribe();
            let renewal = time::timeout(STAGE_TIMEOUT, receiver.wait_for(|&value| value));
            assert!(renewal.await.is_ok(), "the stage was not renewed within {STAGE_TIMEOUT:?}");
        }
        Some(renewal @ SubmitRecord { record: Record::RenewStage { .. }, .. })
            if !*is_renewed.borrow() =>
        {
            send_request(client, &renewal).await.unwrap();
            is_renewed.send_replace(true);
        }
        _ => {}
    };
    location
        .run_through_proxy(&cluster, "restore --tenant acme --as copy", delay_chunks)
        .await
        .unwrap();
    assert_eq!(read_rows(client, "copy", "main").await, read_rows(client, "acme", "main").await);
}

/// This is what the retry of a release whose response was lost finds.
pub async fn complete_a_backup_whose_release_was_applied_twice() {
    let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
    load_tenant(&cluster.client, "acme", 2).await;
    let repeat_release = async |request: &ProxiedRequest| {
        if let Some(request) = request.decode_body::<SubmitRecord>()
            && matches!(request.record, Record::ChangePin { action: PinAction::Release, .. })
        {
            send_request(&cluster.client, &request).await.unwrap();
        }
    };
    location.run_through_proxy(&cluster, "create", repeat_release).await.unwrap();
    location.run_command(&cluster, "verify --tenant acme").await;
}

pub async fn stop_retrying_the_reads_of_a_purged_tenant() {
    let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
    for name in ["acme", "other"] {
        load_tenant(&cluster.client, name, 2).await;
    }
    let (tenant_id, attempt_count) =
        (cluster.client.get_tenant("acme").await.unwrap().id, Cell::new(0));
    let purge_during_copy = async |request: &ProxiedRequest| {
        if request
            .decode_body()
            .is_some_and(|it: ListReplicaVersions| it.request.segment.tenant_id.0 == tenant_id)
            && attempt_count.replace(attempt_count.get() + 1) == 0
        {
            cluster.client.delete_tenant("acme", true).await.unwrap();
        }
    };
    location.run_through_proxy(&cluster, "create", purge_during_copy).await.unwrap();
    // The retry timeout allows about 60 attempts.
    assert!(attempt_count.get() < 20, "attempt_count={}", attempt_count.get());
}

pub async fn include_a_tenant_that_is_undeleted_during_the_backup() {
    let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
    load_tenant(&cluster.client, "acme", 2).await;
    load_tenant(&cluster.client, "other", 2).await;
    call_api(&cluster, Method::DELETE, "/v1/tenants/acme").await;
    let is_deleted = Cell::new(true);
    let undelete_during_copy = async |request: &ProxiedRequest| {
        if request.decode_body::<DescribePin>().is_some() && is_deleted.take() {
            call_api(&cluster, Method::POST, "/v1/tenants/acme/undelete").await;
        }
    };
    location.run_through_proxy(&cluster, "create", undelete_during_copy).await.unwrap();
    location.run_command(&cluster, "verify --tenant acme").await;
}

/// Neither listing of the tenants shows the undelete.
pub async fn keep_the_backup_of_a_tenant_that_is_deleted_twice_in_one_pass() {
    let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
    load_tenant(&cluster.client, "acme", 2).await;
    load_tenant(&cluster.client, "other", 2).await;
    let acme_id = cluster.client.get_tenant("acme").await.unwrap().id;
    let delete_around_copy = async |request: &ProxiedRequest| {
        if let Some(SubmitRecord { tenant_id, record }) = request.decode_body()
            && let Record::ChangePin {
                action: action @ (PinAction::Create | PinAction::Release),
                ..
            } = record
            && tenant_id.0 == acme_id
        {
            call_api(&cluster, Method::DELETE, "/v1/tenants/acme").await;
            if action == PinAction::Create {
                call_api(&cluster, Method::POST, "/v1/tenants/acme/undelete").await;
            }
        }
    };
    location.run_through_proxy(&cluster, "create", delete_around_copy).await.unwrap();
    location.run_command(&cluster, "create").await;
    location.backdate_roots(25);
    location.run_command(&cluster, "create").await;
    location.run_command(&cluster, "delete --keep 1 --yes").await;
    location.run_command(&cluster, "verify --tenant acme").await;
}

pub async fn omit_a_tenant_that_is_replaced_between_two_pages_of_the_listing() {
    let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
    let client = &cluster.client;
    load_tenant(client, "acme", 2).await;
    location.run_command(&cluster, "create").await;
    let (former_id, is_replaced) = (client.get_tenant("acme").await.unwrap().id, Cell::new(false));
    let replace_tenant = async |request: &ProxiedRequest| {
        if matches!(request.decode_body(), Some(SummarizeTenants::After { cursor: Some(_), .. }))
            && !is_replaced.replace(true)
        {
            // Only a greater ID follows the cursor.
            while client.get_tenant("acme").await.unwrap().id <= former_id {
                client.delete_tenant("acme", true).await.unwrap();
                load_tenant(client, "acme", 3).await;
            }
        }
    };
    let output = location.run_through_proxy(&cluster, "create", replace_tenant).await;
    assert_eq!(output.unwrap().parse::<serde_json::Value>().unwrap()["tenant_count"], 1);
    location.run_command(&cluster, "restore --tenant acme --as copy").await;
    assert_eq!(read_rows(client, "copy", "main").await.len(), 3);
}

pub async fn back_up_after_the_deletion_of_a_restored_tenant() {
    let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
    load_tenant(&cluster.client, "first", 2).await;
    load_tenant(&cluster.client, "second", 2).await;
    location.run_command(&cluster, "create").await;
    let (replacement, partial) = tokio::join!(start_cluster("1MiB"), start_cluster("1MiB"));
    location.run_command(&replacement, "restore").await;
    replacement.client.delete_tenant("second", true).await.unwrap();
    location.run_command(&partial, "restore").await;
    for name in ["first", "second"] {
        partial.client.delete_tenant(name, true).await.unwrap();
    }
    location.run_command(&partial, "restore --tenant first").await;
    assert_contains(&location.capture_error(&partial, "create").await, "restore is incomplete");
    location.run_command(&replacement, "create").await;

    begin_restore(&replacement, &location, "first --as copy").await;
    location.run_command(&replacement, "restore --tenant first --as copy").await;
    replacement.client.delete_tenant("first", false).await.unwrap();
    location.run_command(&replacement, "create").await;
}
