//! A query node whose reads queue for the log refuses forks, and no SQL request.

use std::time::Duration;

use futures_util::future::join_all;
use pagefork_sdk::Method;
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, wait_until};
use tokio::time::sleep;

use crate::hrana::fixture::*;

const BRANCHES_PATH: &str = "/v1/tenants/acme/branches";
const PAUSE_DURATION: Duration = Duration::from_millis(300);

#[tokio::test]
async fn refuse_new_forks_only_during_an_overload() {
    // A single log node stays the leader when it is paused.
    let fixture = Fixture::start_with_config(|config| config.log.node_count = Some(1)).await;
    let client = &fixture.clients[0];
    let fork_with_key = async || {
        let headers = [("idempotency-key", "first")];
        client
            .send_raw(Method::POST, BRANCHES_PATH, &headers, "{}")
            .await
            .unwrap()
            .check_status()
            .unwrap()
            .body
    };
    let count_refusals = async || {
        let mut responses = join_all((0..50).map(|_| post_body(client, BRANCHES_PATH, "{}"))).await;
        responses.retain(|response| !response.status.is_success());
        for response in &responses {
            assert_error(response, 429, "overloaded", "repeat the request");
            assert_eq!(response.headers["retry-after"], "1");
        }
        responses.len()
    };
    fixture.query_rows("SELECT 1").await;
    let first_fork = fork_with_key().await;
    assert_eq!(count_refusals().await, 0);

    let run_queries = async |_| loop {
        fixture.query_rows("SELECT 1").await;
    };
    let log_node_ids = fixture.cluster.list_node_ids(NodeRole::Log);
    let resume_log =
        || log_node_ids.iter().for_each(|&id| fixture.cluster.resume_node(id).unwrap());
    // This makes the log the bottleneck on a machine of any speed.
    let slow_down_log = async {
        loop {
            log_node_ids.iter().for_each(|&id| fixture.cluster.pause_node(id).unwrap());
            sleep(PAUSE_DURATION).await;
            resume_log();
            sleep(PAUSE_DURATION / 10).await;
        }
    };
    let check_overload = async {
        wait_until(async || count_refusals().await > 0, TEST_TIMEOUT).await;
        for fork in join_all((0..50).map(|_| fork_with_key())).await {
            assert_eq!(fork, first_fork);
        }
    };
    tokio::select! {
        _ = join_all((0..200).map(run_queries)) => {}
        () = slow_down_log => {}
        () = check_overload => {}
    }
    resume_log();
    wait_until(async || count_refusals().await == 0, TEST_TIMEOUT).await;
}
