//! The instance of a branch that was created with a TTL restarts cheaply.

use pagefork_sdk::CreateBranchRequest;
use pagefork_test_support::{TEST_TIMEOUT, wait_until};

use crate::{
    fixture::*,
    storage::{CREATE_LARGE_TABLE, wait_until_stopped},
};

async fn create_throwaway(fixture: &Fixture, lsn: u64) {
    let request = CreateBranchRequest {
        name: Some("job".into()),
        lsn: Some(lsn),
        ttl_seconds: Some(600),
        ..CreateBranchRequest::default()
    };
    fixture.admin.create_branch(TENANT, &request).await.unwrap();
}

pub async fn restart_without_copying(major_version: u8) -> TestResult {
    let arguments = ["--postgres-idle-timeout-seconds=2"];
    let fixture = Fixture::start_with_arguments(major_version, &arguments).await?;
    // A clean stop persists `main`, so the throwaway replays only the update, and no later write of `main`
    // counts in `written_bytes`.
    let run_and_stop_main = async |sql: &str| {
        let result = run_query(&fixture.connect(0, "main").await, sql).await;
        fixture.cluster.stop_node(fixture.get_node_id(0)).await.unwrap();
        fixture.cluster.start_node(fixture.get_node_id(0)).await.unwrap();
        fixture.cluster.wait_until_serving().await.unwrap();
        result
    };
    run_and_stop_main(CREATE_LARGE_TABLE).await;
    let update = "UPDATE items SET version = 1 WHERE id % 10 = 0; COMMIT; SELECT pagefork_lsn()";
    create_throwaway(&fixture, run_and_stop_main(update).await.parse().unwrap()).await;

    let get_written_bytes = async || fixture.admin.get_usage(TENANT).await.unwrap().written_bytes;
    let bytes_before = get_written_bytes().await;
    let run_and_wait_for_stop = async |sql: &str| {
        let result = run_query(&fixture.connect(0, "job").await, sql).await;
        wait_until_stopped(&fixture).await;
        result
    };
    for _ in 0..2 {
        assert_eq!(run_and_wait_for_stop("SELECT sum(version) FROM items").await, "18000");
    }
    let written_bytes = get_written_bytes().await - bytes_before;
    assert!(written_bytes < 1_000_000, "written_bytes={written_bytes}");

    run_and_wait_for_stop("CREATE TABLE cache AS SELECT 7 AS value").await;
    assert_eq!(run_query(&fixture.connect(0, "job").await, "TABLE cache").await, "7");
    Ok(())
}

/// Each round dirties more pages than a stop persists. Every third round ends
/// with a kill of the owner instead.
pub async fn keep_sequences_and_rows_across_stops(major_version: u8) -> TestResult {
    let arguments = ["--postgres-idle-timeout-seconds=3"];
    let fixture = Fixture::start_with_arguments(major_version, &arguments).await?;
    let main = fixture.connect(1, "main").await;
    run_query(&main, "CREATE TABLE orders (id serial PRIMARY KEY)").await;
    let sql = "CREATE TABLE replayed AS SELECT sha512(id::text::bytea) FROM generate_series(1, 20000) AS id;
        COMMIT; SELECT pagefork_lsn()";
    create_throwaway(&fixture, run_query(&main, sql).await.parse().unwrap()).await;

    let mut last_order_id = 0;
    for round in 1..=9 {
        let session = fixture.connect(0, "job").await;
        let order_id = run_query(&session, "INSERT INTO orders DEFAULT VALUES RETURNING id").await;
        let order_id: u32 = order_id.parse().unwrap();
        assert!(order_id > last_order_id, "round={round}, order_id={order_id}");
        last_order_id = order_id;
        assert_eq!(run_query(&session, "SELECT count(*) FROM orders").await, round.to_string());
        if round % 3 == 0 {
            fixture.cluster.kill_node(fixture.get_node_id(0)).await;
            fixture.cluster.start_node(fixture.get_node_id(0)).await.unwrap();
            fixture.cluster.wait_until_serving().await.unwrap();
        } else {
            let instance_count = fixture.read_metric("instances").await;
            drop(session);
            let has_stopped = async || fixture.read_metric("instances").await < instance_count;
            wait_until(has_stopped, TEST_TIMEOUT).await;
        }
    }
    Ok(())
}
