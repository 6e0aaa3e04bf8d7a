//! A holder that makes no progress loses the branch lock.

use std::{sync::mpsc, time::Duration};

use futures_util::stream;
use pagefork_protocol::tenant::Position;
use pagefork_sqlite::{Arguments, Column, Row, RowVisitor, SqlResult};
use pagefork_sqlite_format::file_protocol::{FileOperation, FileRequest, FileResponse};
use pagefork_test_support::{TEST_TIMEOUT, wait_until};
use pagefork_types::TenantId;
use tokio::sync::oneshot;

use crate::{
    query, run_script,
    store::{TestStore, create_address},
};

async fn wait_for_lock_release(store: &TestStore) {
    wait_until(async || store.get_state().locks.is_empty(), TEST_TIMEOUT).await;
}

#[tokio::test]
async fn release_the_lock_of_an_import_without_chunks() {
    let store = TestStore::start().await;
    let import = store.engine.begin_import(&create_address("main")).await.unwrap();
    let (sender, receiver) = oneshot::channel();
    let chunks = Box::pin(stream::once(async move {
        sender.send(()).unwrap();
        std::future::pending().await
    }));
    let task = tokio::spawn(import.import_file(chunks, None, false, || None));
    receiver.await.unwrap();
    let is_released = async || {
        tokio::time::pause();
        tokio::time::advance(Duration::from_millis(100)).await;
        tokio::time::resume();
        store.get_state().locks.is_empty()
    };
    wait_until(is_released, TEST_TIMEOUT).await;
    assert!(!task.is_finished());
}

#[tokio::test(flavor = "multi_thread")]
async fn release_the_lock_while_a_storage_read_stalls() {
    let store = TestStore::start().await;
    let other_session = &mut store.open_session("main");
    run_script(other_session, "CREATE TABLE t AS SELECT 0 AS a").await;
    let mut session = store.open_cold_session("main");
    let read_lock = store.get_state().read_lock.clone();
    let guard = read_lock.lock().await;
    let task =
        tokio::spawn(async move { session.execute_sequence("UPDATE t SET a = a + 1").await });
    wait_until(async || !store.get_state().locks.is_empty(), TEST_TIMEOUT).await;
    wait_for_lock_release(&store).await;
    run_script(other_session, "UPDATE t SET a = a + 10").await;
    drop(guard);
    task.await.unwrap().unwrap();
    assert_eq!(query(other_session, "SELECT a FROM t").await, "11");
}

/// Blocks its thread, like a SQL function that does not yield.
struct BlockingVisitor {
    start_sender: Option<oneshot::Sender<()>>,
    stop_receiver: mpsc::Receiver<()>,
}

impl RowVisitor for BlockingVisitor {
    fn visit_columns(&mut self, _columns: &[Column]) {}

    async fn visit_row(&mut self, _row: Row<'_>) -> SqlResult<()> {
        self.start_sender.take().unwrap().send(()).unwrap();
        self.stop_receiver.recv().unwrap_err();
        Ok(())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn release_the_lock_of_a_stopped_statement_that_does_not_yield() {
    for is_dropped in [true, false] {
        let store = TestStore::start().await;
        let mut session = store.open_session("main");
        run_script(&mut session, "CREATE TABLE t(a); BEGIN IMMEDIATE").await;
        let interrupt = session.get_interrupt();
        let ((start_sender, start_receiver), (_stop_sender, stop_receiver)) =
            (oneshot::channel(), mpsc::channel());
        let mut visitor = BlockingVisitor { start_sender: Some(start_sender), stop_receiver };
        let statement =
            async move { session.execute("SELECT 1", Arguments::default(), &mut visitor).await };
        let (engine, quota) = (store.engine.clone(), store.engine.get_tenant_quota(TenantId(1)));
        let task =
            tokio::spawn(async move { engine.run_task(TenantId(1), &quota, statement).await });
        start_receiver.await.unwrap();
        assert_eq!(store.get_state().locks.len(), 1);
        if is_dropped {
            task.abort()
        } else {
            interrupt.request_stop()
        }
        wait_for_lock_release(&store).await;
    }
}

#[tokio::test]
async fn release_the_lock_of_a_file_session_that_retries_on_an_outdated_snapshot() {
    let store = TestStore::start().await;
    let mut session = store.engine.open_file_session(create_address("main"), None, Position::Head);
    let create_request = |operation| FileRequest { writes: Vec::new(), operation };
    session.handle_request(create_request(FileOperation::Begin)).await.unwrap().unwrap();
    run_script(&mut store.open_session("main"), "CREATE TABLE t(a)").await;
    for _ in 0..3 {
        let response = session.handle_request(create_request(FileOperation::Lock)).await;
        assert!(matches!(response, Some(Ok(FileResponse::Busy))), "{response:?}");
    }
    assert!(!session.has_lock_request());
    wait_for_lock_release(&store).await;
}
