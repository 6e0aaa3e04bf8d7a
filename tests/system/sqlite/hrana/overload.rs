//! A query node whose reads queue for the log refuses forks, and no SQL request.

use std::{
    sync::{mpsc, mpsc::RecvTimeoutError},
    thread,
    time::Duration,
};

use futures_util::future::join_all;
use pagefork_sdk::Method;
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, wait_until};
use tokio::{runtime::Handle, task::block_in_place};

use crate::hrana::fixture::*;

const BRANCHES_PATH: &str = "/v1/tenants/acme/branches";
const PAUSE_DURATION: Duration = Duration::from_millis(300);

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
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
    let (stop_sender, stop_receiver) = mpsc::channel::<()>();
    let cluster = &fixture.cluster;
    // This makes the log the bottleneck on a machine of any speed. It has its own thread, because the
    // clients would delay its timers, and a log that runs for longer empties its queue.
    let slow_down_log = move || {
        while stop_receiver.recv_timeout(PAUSE_DURATION / 10) == Err(RecvTimeoutError::Timeout) {
            log_node_ids.iter().for_each(|&id| cluster.pause_node(id).unwrap());
            thread::sleep(PAUSE_DURATION);
            log_node_ids.iter().for_each(|&id| cluster.resume_node(id).unwrap());
        }
    };
    let check_overload = async {
        wait_until(async || count_refusals().await > 0, TEST_TIMEOUT).await;
        for fork in join_all((0..50).map(|_| fork_with_key())).await {
            assert_eq!(fork, first_fork);
        }
    };
    let run_clients = async {
        let _stop_sender = stop_sender;
        tokio::select! {
            _ = join_all((0..200).map(run_queries)) => {}
            () = check_overload => {}
        }
    };
    thread::scope(|scope| {
        scope.spawn(slow_down_log);
        block_in_place(|| Handle::current().block_on(run_clients));
    });
    wait_until(async || count_refusals().await == 0, TEST_TIMEOUT).await;
}
