//! `verify` and `restore` notice a backup or a restore whose objects are intact, but whose logic went wrong.

use std::cell::RefCell;

use pagefork_protocol::{
    backup::{ComparePositions, ListReplicaVersions, SubmitRecord},
    record::Record,
};
use pagefork_sdk::UpdateTenantRequest;
use pagefork_test_support::{TEST_TIMEOUT, assert_contains, wait_until};

use crate::{fixture::*, proxy::ProxiedRequest};

pub async fn detect_a_page_that_the_backup_omitted() {
    let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
    let client = &cluster.client;
    load_tenant(client, "acme", 20).await;
    let omit_first_page = async |request: &ProxiedRequest| {
        request.modify_body(|listing: &mut ListReplicaVersions| listing.request.pages.start = 1);
    };
    // The first backup is a full one, and the second builds on an intact one.
    for _ in 0..2 {
        update_rows(client, "acme", "main", "id = 1").await;
        location.run_through_proxy(&cluster, "create", omit_first_page).await.unwrap();
        for arguments in ["verify", "restore --tenant acme --as copy"] {
            assert_contains(
                &location.capture_error(&cluster, arguments).await,
                "the source had digest",
            );
        }
        assert!(client.execute_sql("copy", "main", "SELECT 1").await.is_err());
        let report = location.run_command(&cluster, "create --verify-interval 0").await;
        assert_contains(report["previous_backup_errors"][0].as_str().unwrap(), "digest");
        location.run_command(&cluster, "verify").await;
    }
}

pub async fn keep_the_backup_that_a_wrong_one_would_replace() {
    let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
    load_tenant(&cluster.client, "acme", 20).await;
    location.run_command(&cluster, "create").await;
    let omit_first_page = async |request: &ProxiedRequest| {
        request.modify_body(|listing: &mut ListReplicaVersions| listing.request.pages.start = 1);
    };
    location.run_through_proxy(&cluster, "create --full", omit_first_page).await.unwrap();
    // The second deletion finds an incremental backup that builds on the wrong one.
    for _ in 0..2 {
        let error = location.capture_error(&cluster, "delete --keep 1 --yes").await;
        assert_contains(&error, "nothing was deleted");
        update_rows(&cluster.client, "acme", "main", "id = 1").await;
        let arguments = "create --verify-interval 1000000d";
        location.run_through_proxy(&cluster, arguments, omit_first_page).await.unwrap();
    }
}

pub async fn detect_a_page_that_the_restore_discarded() {
    let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
    load_tenant(&cluster.client, "acme", 20).await;
    fork_branch(&cluster.client, "acme", "fork", "main").await;
    update_rows(&cluster.client, "acme", "fork", "id = 1").await;
    location.run_command(&cluster, "create").await;
    let add_discard = async |request: &ProxiedRequest| {
        request.modify_body(|request: &mut SubmitRecord| {
            if let Record::Commit(commit) = &mut request.record {
                commit.discards.push(10..11);
            }
        });
    };
    let result =
        location.run_through_proxy(&cluster, "restore --tenant acme --as copy", add_discard).await;
    assert_contains(&result.unwrap_err(), "differs from its source");
}

pub async fn compute_digests_after_the_former_head_was_collected() {
    let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
    let client = &cluster.client;
    load_tenant(client, "acme", 600).await;
    let request = UpdateTenantRequest { retention_seconds: Some(0), ..Default::default() };
    client.update_tenant("acme", &request).await.unwrap();
    location.run_command(&cluster, "create").await;
    update_rows(client, "acme", "main", "id < 200").await;
    let recomputed_indexes = RefCell::new(Vec::new());
    let wait_for_collection = async |request: &ProxiedRequest| {
        let Some(request) = request.decode_body::<ComparePositions>() else { return };
        if request.is_pinned {
            return recomputed_indexes.borrow_mut().push(request.segment.index.0);
        }
        let is_collected =
            async || send_request(client, &request).await.unwrap().differences == [None];
        wait_until(is_collected, 10 * TEST_TIMEOUT).await;
    };
    location.run_through_proxy(&cluster, "create", wait_for_collection).await.unwrap();
    assert_eq!(recomputed_indexes.take(), [0]);
    location.run_command(&cluster, "verify").await;
}

pub async fn compute_the_digest_of_a_large_segment_in_parts() {
    let (cluster, location) = (start_cluster("128MiB").await, Location::create_directory());
    load_tenant(&cluster.client, "acme", 17_000).await;
    fork_branch(&cluster.client, "acme", "fork", "main").await;
    update_rows(&cluster.client, "acme", "fork", "id IN (1, 17000)").await;
    assert!(location.count_requests::<ComparePositions>(&cluster, "create").await > 1);
    location.run_command(&cluster, "verify").await;
}

pub async fn keep_the_backup_that_a_wrong_increment_would_replace() {
    let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
    load_tenant(&cluster.client, "acme", 20).await;
    location.run_command(&cluster, "create").await;
    update_rows(&cluster.client, "acme", "main", "id = 1").await;
    let omit_first_page = async |request: &ProxiedRequest| {
        request.modify_body(|listing: &mut ListReplicaVersions| listing.request.pages.start = 1);
    };
    location.run_through_proxy(&cluster, "create", omit_first_page).await.unwrap();
    let error = location.capture_error(&cluster, "delete --keep 1 --yes").await;
    assert_contains(&error, "nothing was deleted");
}
