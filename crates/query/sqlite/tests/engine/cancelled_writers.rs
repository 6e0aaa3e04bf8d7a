//! The release of a cancelled writer's lock follows the requests that it has already sent.

use std::time::Duration;

use pagefork_test_support::{TEST_TIMEOUT, wait_until};

use crate::{
    query, run_script,
    store::{TestStore, create_address},
};

#[tokio::test]
async fn keep_the_lock_until_a_cancelled_commit_has_its_outcome() {
    let store = TestStore::start().await;
    let mut session = store.open_session("main");
    run_script(&mut session, "CREATE TABLE t(a); BEGIN IMMEDIATE; INSERT INTO t VALUES (1)").await;
    let append_lock = store.get_state().append_lock.clone();
    let guard = append_lock.lock().await;
    let request_count = store.get_state().append_request_count;
    let task = tokio::spawn(async move { session.execute_sequence("COMMIT").await });
    wait_until(async || store.get_state().append_request_count > request_count, TEST_TIMEOUT).await;
    task.abort();
    assert!(task.await.unwrap_err().is_cancelled());
    // A premature release needs this time to arrive.
    tokio::time::sleep(Duration::from_millis(200)).await;
    assert_eq!(store.get_state().locks.len(), 1);
    drop(guard);
    let session = &mut store.open_session("main");
    run_script(session, "BEGIN IMMEDIATE; INSERT INTO t VALUES (2); COMMIT").await;
    assert_eq!(query(session, "SELECT a FROM t").await, "1\n2");
}

/// The test store ignores the release of a waiter, as the leader does if it overtakes the request.
#[tokio::test]
async fn release_a_lock_that_is_granted_to_a_cancelled_waiter() {
    let store = TestStore::start().await;
    let client = store.create_client(tokio::runtime::Handle::current());
    let branch = create_address("main");
    let (_, lock) = client.lock_branch(&branch, TEST_TIMEOUT).await.unwrap();
    // The first lookup of a writer does not wait.
    let lookup_count = store.get_state().lookup_count + 2;
    tokio::select! {
        _ = client.lock_branch(&branch, TEST_TIMEOUT) => panic!("the request did not wait"),
        _ = wait_until(async || store.get_state().lookup_count >= lookup_count, TEST_TIMEOUT) => {}
    }
    drop(lock);
    client.lock_branch(&branch, Duration::from_secs(20)).await.unwrap();
}
