//! A fork shows exactly its parent's data at its position, or is refused.

use jiff::{SignedDuration, Timestamp};
use pagefork_sdk::{CreateBranchRequest, UpdateTenantRequest};
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, wait_until};

use crate::rest_api::fixture::*;

fn create_request_at(parent: &str, lsn: u64) -> CreateBranchRequest {
    CreateBranchRequest { parent: Some(parent.into()), lsn: Some(lsn), ..Default::default() }
}

#[tokio::test]
async fn fork_at_lsn() {
    let fixture = Fixture::start().await;
    let owner = &fixture.owners[1];
    let first_lsn = fixture.insert_item("main", "first").await;
    fixture.fork_branch("sibling", "main").await;
    let sibling_lsn = fixture.insert_item("sibling", "foreign").await;
    let second_lsn = fixture.insert_item("main", "second").await;

    for (lsn, expected_items) in
        [(first_lsn, &["first"][..]), (sibling_lsn, &["first"]), (second_lsn, &["first", "second"])]
    {
        let fork = owner.create_branch(TENANT, &create_request_at("main", lsn)).await.unwrap();
        assert_eq!(fork.fork_lsn, lsn);
        assert_eq!(fixture.list_items(&fork.name).await, expected_items);
    }
    for (request, status, code) in [
        (create_request_at("main", second_lsn + 1000), 400, "invalid_argument"),
        (create_request_at("main", u64::MAX), 400, "invalid_argument"),
        (create_request_at("sibling", first_lsn - 1), 410, "position_not_retained"),
    ] {
        assert_rejected(owner.create_branch(TENANT, &request).await, status, code);
    }
}

#[tokio::test]
async fn fork_at_timestamp() {
    let fixture = Fixture::start().await;
    let fork_at = async |time: Timestamp| {
        let request = CreateBranchRequest { timestamp: Some(time), ..Default::default() };
        fixture.owners[1].create_branch(TENANT, &request).await
    };
    fixture.insert_item("main", "before").await;
    let time = Timestamp::now() + SignedDuration::from_secs(1);
    wait_until(async || Timestamp::now() > time, TEST_TIMEOUT).await;
    fixture.insert_item("main", "after").await;
    assert_eq!(fixture.list_items(&fork_at(time).await.unwrap().name).await, ["before"]);

    assert_rejected(fork_at(time + SignedDuration::from_hours(1)).await, 400, "invalid_argument");
    for time in [time - SignedDuration::from_hours(1), Timestamp::from_second(-1).unwrap()] {
        assert_rejected(fork_at(time).await, 410, "position_not_retained");
    }
}

/// "Head" must be the log's position, not that of a storage node.
#[tokio::test]
async fn fork_commit_that_storage_has_not_ingested() {
    let fixture = Fixture::start().await;
    let mut stream = fixture.owners[0].open_stream(TENANT, "main");
    stream.execute_batch(["BEGIN IMMEDIATE", "INSERT INTO items VALUES ('late')"]).await.unwrap();
    let storage_ids = fixture.cluster.list_node_ids(NodeRole::Storage);
    storage_ids.iter().for_each(|&node_id| fixture.cluster.pause_node(node_id).unwrap());

    let commit_lsn = stream.execute_and_close("COMMIT").await.unwrap().lsn.unwrap();
    let request = CreateBranchRequest::new("fork", "main");
    assert_eq!(
        fixture.owners[1].create_branch(TENANT, &request).await.unwrap().fork_lsn,
        commit_lsn
    );
    let resume_storage = async {
        storage_ids.iter().for_each(|&node_id| fixture.cluster.resume_node(node_id).unwrap());
    };
    assert_eq!(tokio::join!(fixture.list_items("fork"), resume_storage).0, ["late"]);
    fixture.restart_caching_nodes().await;
    assert_eq!(fixture.list_items("fork").await, ["late"]);
}

#[tokio::test]
async fn read_chains_of_unwritten_forks() {
    let fixture = Fixture::start().await;
    fixture.insert_item("main", "root").await;
    let mut expected_branches = Vec::new();
    for has_writes in [false, true] {
        let (mut parent, mut items) = ("main".to_owned(), vec!["root".to_owned()]);
        for depth in 1..=30 {
            let name = format!("{has_writes}-{depth}");
            fixture.fork_branch(&name, &parent).await;
            if has_writes && depth % 2 == 1 {
                fixture.insert_item(&name, &name).await;
                items.push(name.clone());
            }
            expected_branches.push((name.clone(), items.clone()));
            parent = name;
        }
    }
    fixture.insert_item("main", "later").await;
    fixture.restart_caching_nodes().await;
    for (name, expected_items) in expected_branches.into_iter().rev() {
        assert_eq!(fixture.list_items(&name).await, expected_items, "branch {name}");
    }
}

/// Forks at the oldest retained position while the cutoff advances and storage nodes collect.
#[tokio::test]
async fn fork_at_retention_edge() {
    // With the default intervals, the test would end before the first collection.
    let arguments = ["--flush-age-ms=100", "--sweep-interval-ms=100"];
    let fixture = Fixture::start_with_storage_arguments(&arguments).await;
    let owner = &fixture.owners[1];
    let update = UpdateTenantRequest { retention_seconds: Some(1), ..Default::default() };
    fixture.admins[0].update_tenant(TENANT, &update).await.unwrap();
    let first_lsn = fixture.insert_item("main", "0").await;
    fixture.fork_branch("idle", "main").await;

    let mut commit_lsns = vec![first_lsn];
    let (mut oldest_version, mut forks) = (0, Vec::new());
    let advance_history = async || {
        let sql = format!("UPDATE items SET item = '{}'", commit_lsns.len());
        let result = fixture.owners[0].execute_sql(TENANT, "main", sql).await.unwrap();
        commit_lsns.push(result.lsn.unwrap());
        loop {
            let request = create_request_at("main", commit_lsns[oldest_version]);
            match owner.create_branch(TENANT, &request).await {
                Ok(fork) => break forks.push((fork.name, oldest_version)),
                result => assert_rejected(result, 410, "position_not_retained"),
            }
            oldest_version += 1;
        }
        oldest_version >= 100
    };
    wait_until(advance_history, TEST_TIMEOUT).await;

    fixture.restart_caching_nodes().await;
    for (name, version) in forks {
        assert_eq!(fixture.list_items(&name).await, [version.to_string()], "branch {name}");
    }
    let expired_page = owner.read_page(TENANT, "main", 1, Some(first_lsn)).await;
    assert_rejected(expired_page, 410, "position_not_retained");
    let fork = owner.create_branch(TENANT, &create_request_at("idle", first_lsn)).await.unwrap();
    assert_eq!(fixture.list_items(&fork.name).await, ["0"], "a fork point never expires");
}
