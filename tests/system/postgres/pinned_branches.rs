//! Pinned forks, whose owner no other node replaces.

use pagefork_sdk::CreateBranchRequest;
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, wait_until};
use tokio_postgres::Client;

use crate::fixture::*;

const BRANCH: &str = "job";
const READ_ITEMS: &str = "SELECT array_agg(id ORDER BY id) FROM items";

/// Returns a session on the first query node, which owns the branch.
async fn create_pinned_branch(fixture: &Fixture) -> Client {
    let request = CreateBranchRequest {
        pinned: true,
        ttl_seconds: Some(600),
        ..CreateBranchRequest::new(BRANCH, "main")
    };
    assert!(fixture.admin.create_branch(TENANT, &request).await.unwrap().pinned);
    let session = fixture.connect(0, BRANCH).await;
    run_query(&session, "CREATE TABLE items AS SELECT 1 AS id").await;
    session
}

pub async fn keep_the_owner_through_a_pause_and_a_restart(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let (session, owner_id) = (create_pinned_branch(&fixture).await, fixture.get_node_id(0));
    let check_refusal = async || {
        let login = connect_url(&fixture.format_url(1, BRANCH), &fixture.token).await;
        assert_contains(&describe_error(login), "pinned to a query node that is unreachable");
    };
    let forwarded_session = fixture.connect(1, BRANCH).await;
    run_query(&forwarded_session, "INSERT INTO items VALUES (2)").await;
    fixture.cluster.pause_node(owner_id).unwrap();
    // The owner's lease has expired once this session ends.
    assert_contains(
        &describe_error(try_query(&forwarded_session, READ_ITEMS).await),
        "unreachable",
    );
    check_refusal().await;
    let (client, request) = (
        fixture.cluster.create_client(1, &fixture.token),
        CreateBranchRequest::new("copy", BRANCH),
    );
    client.create_branch(TENANT, &request).await.unwrap();
    assert_eq!(run_query(&fixture.connect(1, "copy").await, READ_ITEMS).await, "{1,2}");
    fixture.cluster.resume_node(owner_id).unwrap();
    run_query(&session, "INSERT INTO items VALUES (3)").await;

    fixture.cluster.kill_node(owner_id).await;
    check_refusal().await;
    fixture.cluster.start_node(owner_id).await.unwrap();
    fixture.cluster.wait_until_serving().await.unwrap();
    assert_eq!(run_query(&fixture.connect(1, BRANCH).await, READ_ITEMS).await, "{1,2,3}");
    Ok(())
}

pub async fn read_while_the_log_is_paused_and_notice_the_deletion(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let session = create_pinned_branch(&fixture).await;
    let log_node_id = fixture.cluster.list_node_ids(NodeRole::Log)[0];
    fixture.cluster.pause_node(log_node_id).unwrap();
    let result = tokio::time::timeout(TEST_TIMEOUT, run_query(&session, READ_ITEMS)).await;
    fixture.cluster.resume_node(log_node_id).unwrap();
    assert_eq!(result.unwrap(), "{1}");

    fixture.admin.delete_branch(TENANT, BRANCH, false).await.unwrap();
    wait_until(async || try_query(&session, READ_ITEMS).await.is_err(), TEST_TIMEOUT).await;
    Ok(())
}
