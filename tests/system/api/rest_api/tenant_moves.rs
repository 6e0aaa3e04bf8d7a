//! A tenant keeps serving while it moves between log partitions.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
};

use futures_util::future::join_all;
use pagefork_sdk::{CreateBranchRequest, MoveTenantRequest, TokenAccess, Verification};
use pagefork_test_support::{TEST_TIMEOUT, wait_until};

use crate::rest_api::fixture::*;

const MOVE_COUNT: usize = 9;

/// Returns the tenant's new partition.
async fn move_tenant(fixture: &Fixture, partition_id: Option<u32>) -> u32 {
    let request = MoveTenantRequest { partition_id };
    let partition_id = fixture.admins[0].move_tenant(TENANT, &request).await.unwrap().partition_id;
    assert_eq!(fixture.admins[1].get_tenant(TENANT).await.unwrap().partition_id, partition_id);
    partition_id
}

#[tokio::test]
async fn fail_no_transaction_or_branch_job() {
    let fixture = Fixture::start().await;
    let (is_done, items) = (Cell::new(false), RefCell::new(BTreeSet::new()));
    let run_transactions = async |writer_index: usize| {
        let mut stream = fixture.owners[writer_index % 2].open_stream(TENANT, "main");
        for index in (0..).take_while(|_| !is_done.get()) {
            let item = format!("{writer_index}-{index}");
            stream.execute("BEGIN IMMEDIATE").await.unwrap();
            stream.execute(format!("INSERT INTO items VALUES ('{item}')")).await.unwrap();
            stream.execute("COMMIT").await.unwrap();
            items.borrow_mut().insert(item);
        }
    };
    let run_jobs = async {
        for index in (0..).take_while(|_| !is_done.get()) {
            let (name, mut expected_items) = (format!("job-{index}"), items.borrow().clone());
            fixture.fork_branch(&name, "main").await;
            fixture.insert_item(&name, &name).await;
            expected_items.insert(name.clone());
            assert!(
                BTreeSet::from_iter(fixture.list_items(&name).await).is_superset(&expected_items)
            );
            fixture.owners[1].delete_branch(TENANT, &name, true).await.unwrap();
        }
    };
    let run_verifications = async {
        while !is_done.get() {
            assert_eq!(fixture.admins[1].verify_cluster(|_| ()).await.unwrap().segment_count, 1);
        }
    };
    let move_repeatedly = async {
        let mut partition_id = fixture.admins[0].get_tenant(TENANT).await.unwrap().partition_id;
        for _ in 0..MOVE_COUNT {
            let min_item_count = items.borrow().len() + 10;
            wait_until(async || items.borrow().len() >= min_item_count, TEST_TIMEOUT).await;
            let previous_id =
                std::mem::replace(&mut partition_id, move_tenant(&fixture, None).await);
            assert_ne!(partition_id, previous_id);
        }
        is_done.set(true);
    };
    tokio::join!(
        join_all((0..4).map(run_transactions)),
        run_jobs,
        run_verifications,
        move_repeatedly
    );

    fixture.restart_caching_nodes().await;
    let mut stored_items = fixture.list_items("main").await;
    stored_items.sort();
    assert_eq!(stored_items, Vec::from_iter(items.take()));
    let verification = fixture.admins[0].verify_cluster(|_| ()).await.unwrap();
    assert_eq!((verification.segment_count, verification.problems.len()), (1, 0));
}

#[tokio::test]
async fn verify_a_tenant_once_if_it_moves_between_responses() {
    let fixture = Fixture::start().await;
    fixture.insert_item("main", "first").await;
    let initial_id = fixture.admins[0].get_tenant(TENANT).await.unwrap().partition_id;
    let other_id = move_tenant(&fixture, None).await;
    for move_index in 0..3 {
        for target_id in [initial_id, other_id] {
            let (mut total, mut pending_target_id) = (Verification::default(), Some(target_id));
            for response_index in 0.. {
                let cursor = total.next_cursor.take().unwrap_or_default();
                let path = format!("/v1/cluster/verify?cursor={cursor}");
                let (_, body) = send_request(&fixture.admins[1], "GET", &path, "").await;
                total.append_page(serde_json::from_value(body).unwrap());
                let is_complete = total.next_cursor.is_none();
                if pending_target_id.is_some() && (response_index == move_index || is_complete) {
                    move_tenant(&fixture, pending_target_id.take()).await;
                }
                if is_complete {
                    break;
                }
            }
            assert_eq!(
                (total.segment_count, total.problems.len()),
                (1, 0),
                "move_index={move_index} target_id={target_id}"
            );
        }
    }
}

#[tokio::test]
async fn keep_tokens_idempotency_keys_and_deleted_data() {
    let fixture = Fixture::start().await;
    let admin = &fixture.admins[0];
    fixture.insert_item("main", "first").await;
    let (token, revoked_client) = fixture.create_token(TokenAccess::Read, None).await;
    admin.revoke_token(TENANT, &token.id).await.unwrap();
    let retrying_admin = fixture.admins[1].with_idempotency_key("key").unwrap();
    let fork_main = async || {
        retrying_admin.create_branch(TENANT, &CreateBranchRequest::default()).await.unwrap().name
    };
    let name = fork_main().await;
    admin.delete_branch(TENANT, &name, false).await.unwrap();

    let partition_id = move_tenant(&fixture, None).await;
    assert_eq!(move_tenant(&fixture, Some(partition_id)).await, partition_id);
    assert_rejected(revoked_client.get_branch(TENANT, "main").await, 401, "unauthenticated");
    assert_eq!(fork_main().await, name);
    admin.delete_tenant(TENANT, false).await.unwrap();
    assert_rejected(admin.move_tenant(TENANT, &Default::default()).await, 404, "tenant_not_found");
    admin.undelete_tenant(TENANT, &Default::default()).await.unwrap();
    admin.undelete_branch(TENANT, &name, &Default::default()).await.unwrap();
    assert_eq!(fixture.list_items(&name).await, ["first"]);

    // The successor finds the key in the partition to which its predecessor had moved.
    admin.delete_tenant(TENANT, true).await.unwrap();
    create_tenant(admin, TENANT).await;
    assert_eq!(fork_main().await, name);
    assert_eq!(admin.list_all_branches(TENANT, false).await.unwrap().len(), 1);
}

#[tokio::test]
async fn list_the_usage_that_precedes_a_move() {
    let fixture = Fixture::start().await;
    let (admin, owner) = (&fixture.admins[0], &fixture.owners[0]);
    // A load lasts 5 to 10 s, so a slow move can outlast it.
    let is_listed_after_move = async || {
        owner.create_branch(TENANT, &CreateBranchRequest::default()).await.unwrap();
        // This reports the query node's usage.
        owner.get_usage(TENANT).await.unwrap();
        move_tenant(&fixture, None).await;
        let loads = admin.list_top_tenants(20).await.unwrap().tenants;
        assert!(loads.len() <= 1, "{loads:?}");
        loads.iter().any(|load| load.name == TENANT && load.usage.branch_ops_per_second > 0.0)
    };
    wait_until(is_listed_after_move, TEST_TIMEOUT).await;
}
