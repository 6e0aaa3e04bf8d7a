//! The write queue is keyed by a branch's name, but its permissions belong to one branch.

use std::time::Duration;

use pagefork_protocol::tenant::{Position, Principal, TokenScope};
use pagefork_sqlite::{EngineConfig, SqliteEngine};
use pagefork_store_client::BranchAddress;
use pagefork_types::{ErrorCode, TokenId};
use tokio::runtime::Handle;

use crate::{
    run_script,
    store::{TestStore, create_address},
};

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
