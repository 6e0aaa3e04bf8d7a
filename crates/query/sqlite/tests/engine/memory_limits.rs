//! What is charged to the SQL memory budget, and when it is released.

use std::time::Duration;

use pagefork_protocol::tenant::Position;
use pagefork_sqlite_format::file_protocol::{FileOperation, FileRequest, MAX_READ_BYTES};
use pagefork_store_client::BranchAddress;
use pagefork_types::TenantId;

use crate::{
    format_bulk_insert, get_error_code, query, run_script,
    store::{TestStore, create_address},
};

#[tokio::test(flavor = "multi_thread")]
async fn free_a_connection_whose_virtual_tables_refer_to_each_other() {
    let store = TestStore::start().await;
    for (name, other_name) in [("f", "g"), ("g", "f")] {
        let script = format!(
            "CREATE VIRTUAL TABLE {name} USING fts5(a, content={name}_source);
             INSERT INTO {name} (rowid, a) VALUES (1, 'w');
             CREATE VIEW {name}_source AS SELECT rowid AS rowid, 'w' AS a FROM {other_name}('w')"
        );
        run_script(&mut store.open_session("main"), &script).await;
    }
    let engine = store.create_engine(|config| config.memory_budget_bytes = 16 << 20);
    for _ in 0..200 {
        let session = &mut engine.open_session(create_address("main"), Position::Head);
        run_script(session, "CREATE TEMP TABLE scratch AS SELECT zeroblob(100000)").await;
        assert_eq!(query(session, "SELECT f.a, g.a FROM f('w'), g('w')").await, "w|w");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn charge_the_stack_of_a_deep_recursion() {
    let store = TestStore::start().await;
    // Each column refers to the next one through 900 additions, which are compiled recursively.
    let format_column = |index| format!("c{index} AS (c{}{}),", index + 1, " + 1".repeat(900));
    let columns = String::from_iter((0..3).map(format_column));
    run_script(&mut store.open_session("main"), &format!("CREATE TABLE t({columns} c3)")).await;
    let engine = store.create_engine(|_| {});
    let sql = "SELECT c0 FROM t";
    query(&mut engine.open_session(create_address("main"), Position::Head), sql).await;
    let heap_bytes = engine.get_pool_bytes() as usize;

    let engine =
        store.create_engine(|config| config.max_connection_bytes = heap_bytes + (256 << 10));
    let session = &mut engine.open_session(create_address("main"), Position::Head);
    assert_eq!(get_error_code(session, sql).await, "SQLITE_NOMEM");
    assert_eq!(query(session, "SELECT c3 FROM t").await, "");
}

#[tokio::test]
async fn release_the_scan_slot_between_the_reads_of_a_file_session() {
    let store = TestStore::start().await;
    let script = format!("CREATE TABLE t(a); {}", format_bulk_insert(3000));
    run_script(&mut store.open_session("main"), &script).await;
    // With this budget every scan needs its tenant's slot.
    let engine = store.create_engine(|config| config.memory_budget_bytes = 6 << 20);
    let mut sessions =
        [(); 2].map(|()| engine.open_file_session(create_address("main"), None, Position::Head));
    let create_request = |operation| FileRequest { writes: Vec::new(), operation };
    for session in &mut sessions {
        session.handle_request(create_request(FileOperation::Begin)).await.unwrap().unwrap();
    }
    // A blocking task keeps the paused clock from advancing, so a wait for the slot cannot time out.
    tokio::time::pause();
    let (_sender, receiver) = std::sync::mpsc::channel::<()>();
    let timeout =
        tokio::task::spawn_blocking(move || receiver.recv_timeout(Duration::from_secs(60)));
    let read_ranges = async {
        for (session, offset) in sessions.iter_mut().zip([0, 2 << 20]) {
            let request =
                create_request(FileOperation::Read { offset, length: MAX_READ_BYTES / 2 });
            session.handle_request(request).await.unwrap().unwrap();
        }
    };
    tokio::select! {
        () = read_ranges => {}
        _ = timeout => panic!("the second scan waits for the idle session"),
    }
}

/// Together the sorts need about five times the memory.
#[tokio::test(flavor = "multi_thread")]
async fn finish_every_started_transaction_while_memory_is_short() {
    let store = TestStore::start().await;
    let script = format!("CREATE TABLE t(v); {}", format_bulk_insert(3000));
    run_script(&mut store.open_session("main"), &script).await;
    for tenant_count in [1, 12] {
        let engine = store.create_engine(|config| config.memory_budget_bytes = 192 << 20);
        let run_transaction = |index: u64| {
            let tenant_id = TenantId(1 + index % tenant_count);
            let address = BranchAddress { tenant_id, ..create_address("main") };
            let (engine, mut session) = (&engine, engine.open_session(address, Position::Head));
            let script =
                "BEGIN; SELECT length(v) FROM t LIMIT 1; SELECT v FROM t GROUP BY v; COMMIT";
            let task = async move { session.execute_sequence(script).await };
            async move { engine.run_task(tenant_id, &engine.get_tenant_quota(tenant_id), task).await }
        };
        let results = futures_util::future::join_all((0..192).map(run_transaction)).await;
        let errors = Vec::from_iter(results.into_iter().filter_map(Result::err));
        assert!(
            errors.is_empty(),
            "tenant_count={tenant_count}: {} errors, such as {}",
            errors.len(),
            errors[0]
        );
    }
}

/// The commit copies the pager's pages, for which the tenant's half of the budget has no room.
#[tokio::test(flavor = "multi_thread")]
async fn spill_the_pages_of_a_commit_that_gets_no_memory() {
    let store = TestStore::start().await;
    let engine = store.create_engine(|config| config.memory_budget_bytes = 5 << 20);
    let session = &mut engine.open_session(create_address("main"), Position::Head);
    run_script(session, &format!("BEGIN; CREATE TABLE t(a); {}; COMMIT", format_bulk_insert(1500)))
        .await;
    assert_eq!(query(&mut store.open_session("main"), "SELECT count(*) FROM t").await, "1500");
}
