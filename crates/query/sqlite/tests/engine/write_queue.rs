//! The permissions, the order and the repetitions of the writers in a node's write queue.

use std::{pin::pin, time::Duration};

use futures_util::poll;
use pagefork_protocol::tenant::{Position, Principal, TokenScope};
use pagefork_sqlite::{EngineConfig, SqliteEngine};
use pagefork_store_client::BranchAddress;
use pagefork_test_support::{TEST_TIMEOUT, wait_until};
use pagefork_types::{ErrorCode, TokenId};
use tokio::runtime::Handle;

use crate::{
    query, run_script,
    store::{TestStore, create_address},
};

/// The queue is keyed by a branch's name, but its permissions belong to one branch.
#[tokio::test]
async fn give_a_former_token_no_snapshot_of_the_branch_that_reuses_its_name() {
    let store = TestStore::start().await;
    let (client, directory) =
        (store.create_client(Handle::current()), tempfile::tempdir().unwrap());
    let config = EngineConfig::new(directory.path().into(), 1 << 30);
    let engine = SqliteEngine::new(client.clone(), config).unwrap();
    store.fork_branch("shop", "main");
    let head = client.open_snapshot(&create_address("shop"), Position::Head).await.unwrap();
    let scope = TokenScope::Write(Some(head.get_info().branch_id));
    let principal = Principal::Token { id: TokenId(1), scope };
    let address = BranchAddress { principal, ..create_address("shop") };
    let session = &mut engine.open_session(address.clone(), Position::Head);
    run_script(session, "CREATE TABLE orders(id)").await;

    store.fork_branch("shop", "main");
    run_script(
        &mut engine.open_session(create_address("shop"), Position::Head),
        "CREATE TABLE secrets(pin)",
    )
    .await;
    let result = client.join_write_queue(&address, Duration::from_secs(60)).await;
    assert_eq!(result.err().map(|error| error.code), Some(ErrorCode::PermissionDenied));
}

#[tokio::test]
async fn pass_an_unused_lock_only_to_the_writers_that_have_waited_for_it() {
    let store = TestStore::start().await;
    let (client, branch) = (store.create_client(Handle::current()), create_address("main"));
    let join_queue = || client.join_write_queue(&branch, TEST_TIMEOUT);
    let get_owner = || store.get_state().locks.keys().copied().next();
    // The queue learns the principal, so that a later writer waits without a lookup.
    drop(join_queue().await.unwrap());
    wait_until(async || get_owner().is_none(), TEST_TIMEOUT).await;
    let (mut first, mut second, mut late) =
        (pin!(join_queue()), pin!(join_queue()), pin!(join_queue()));
    assert!(poll!(&mut first).is_pending() && poll!(&mut second).is_pending());
    let (_, lock) = first.await.unwrap();
    let first_owner = get_owner();
    assert!(poll!(&mut late).is_pending());
    drop(lock);
    let (_, lock) = second.await.unwrap();
    assert_eq!(get_owner(), first_owner);
    drop(lock);
    let _lock = late.await.unwrap();
    assert_ne!(get_owner(), first_owner);
}

#[tokio::test]
async fn release_an_unused_lock_whose_waiter_has_left() {
    let store = TestStore::start().await;
    let (client, branch) = (store.create_client(Handle::current()), create_address("main"));
    let (_, lock) = client.join_write_queue(&branch, TEST_TIMEOUT).await.unwrap();
    let mut waiter = Box::pin(client.join_write_queue(&branch, TEST_TIMEOUT));
    assert!(poll!(&mut waiter).is_pending());
    drop((lock, waiter));
    wait_until(async || store.get_state().locks.is_empty(), TEST_TIMEOUT).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn send_a_large_autocommit_write_once_beside_a_small_writer() {
    let store = TestStore::start().await;
    let (mut large_writer, mut small_writer) =
        (store.open_session("main"), store.open_session("main"));
    let script =
        "PRAGMA busy_timeout = 600000; CREATE TABLE IF NOT EXISTS t(a); INSERT INTO t VALUES (1)";
    run_script(&mut large_writer, script).await;
    run_script(&mut small_writer, script).await;
    let write_small_rows = async {
        loop {
            run_script(&mut small_writer, "INSERT INTO t VALUES (1)").await;
        }
    };
    tokio::select! {
        _ = query(&mut large_writer, "INSERT INTO t VALUES (randomblob(20000000))") => {}
        _ = write_small_rows => {}
    }
    assert_eq!(store.get_state().stage_count, 1);
}
