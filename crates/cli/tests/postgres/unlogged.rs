//! Only a crash or a new timeline empties unlogged tables.

use pagefork_test_support::{NodeRole, TEST_TIMEOUT, retry_until_success};
use rustix::process::{Resource, Rlimit, prlimit};

use crate::{
    fixture::*,
    storage::{STOP_AT_ONCE, wait_until_stopped},
};

const CREATE_TABLE: &str = "CREATE UNLOGGED TABLE cache AS SELECT generate_series(1, 1000) AS id";

async fn count_rows(fixture: &Fixture, node_index: usize, branch: &str) -> String {
    let url = fixture.format_url(node_index, branch);
    let connect = async || connect_url(&url, &fixture.token).await;
    run_query(&retry_until_success(connect, TEST_TIMEOUT).await, "SELECT count(*) FROM cache").await
}

/// The second node takes the ownership, and then cannot read a page.
pub async fn keep_rows_after_failed_start(major_version: u8) -> TestResult {
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    run_query(&fixture.connect(0, "main").await, CREATE_TABLE).await;
    wait_until_stopped(&fixture).await;
    for name in ["used", "unused"] {
        fixture.fork_branch("main", name, None).await;
    }
    run_query(&fixture.connect(0, "used").await, "INSERT INTO cache VALUES (1)").await;
    wait_until_stopped(&fixture).await;
    fixture.cluster.stop_node(fixture.get_node_id(0)).await.unwrap();

    let expected_counts = [("main", "1000"), ("used", "1"), ("unused", "0")];
    let storage_node_id = fixture.cluster.list_node_ids(NodeRole::Storage)[0];
    fixture.cluster.pause_node(storage_node_id).unwrap();
    let fail_start = async |(branch, _)| {
        describe_error(connect_url(&fixture.format_url(1, branch), &fixture.token).await)
    };
    futures_util::future::join_all(expected_counts.map(fail_start)).await;
    fixture.cluster.resume_node(storage_node_id).unwrap();
    for (branch, expected_count) in expected_counts {
        assert_eq!(count_rows(&fixture, 1, branch).await, expected_count, "branch={branch}");
    }
    Ok(())
}

/// The fork's volume is attached and released, because its sandbox cannot execute PostgreSQL.
pub async fn empty_fork_after_failed_start(major_version: u8) -> TestResult {
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    run_query(&fixture.connect(0, "main").await, CREATE_TABLE).await;
    wait_until_stopped(&fixture).await;
    fixture.fork_branch("main", "fork", None).await;
    for pid in fixture.wait_for_prepared_sandboxes().await {
        let limit = Rlimit { current: Some(0), maximum: Some(0) };
        prlimit(Some(pid), Resource::Nofile, limit).unwrap();
    }
    let result = connect_url(&fixture.format_url(0, "fork"), &fixture.token).await;
    assert_contains(&describe_error(result), "PostgreSQL did not start");
    assert_eq!(count_rows(&fixture, 1, "fork").await, "0");
    Ok(())
}
