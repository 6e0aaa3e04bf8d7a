//! The instance of a branch that was created with a TTL stops early, and restarts cheaply.

use pagefork_sdk::CreateBranchRequest;
use pagefork_test_support::{TEST_TIMEOUT, wait_until};

use crate::{
    fixture::*,
    storage::{CREATE_LARGE_TABLE, get_mount_point},
};

pub async fn stop_early_and_restart_without_copying(major_version: u8) -> TestResult {
    // A throwaway stops after 2 s.
    let arguments = ["--postgres-idle-timeout-seconds=24"];
    let fixture = Fixture::start_with_arguments(major_version, &arguments).await?;
    let main = fixture.connect(0, "main").await;
    run_query(&main, CREATE_LARGE_TABLE).await;
    // A fork at the head waits for a checkpoint, so the throwaway replays only the update.
    fixture.fork_branch("main", "checkpointed", None).await;
    let update = "UPDATE items SET version = 1 WHERE id % 10 = 0; COMMIT; SELECT pagefork_lsn()";
    let request = CreateBranchRequest {
        name: Some("job".into()),
        lsn: Some(run_query(&main, update).await.parse().unwrap()),
        ttl_seconds: Some(600),
        ..CreateBranchRequest::default()
    };
    fixture.admin.create_branch(TENANT, &request).await.unwrap();
    fixture.fork_branch("main", "checkpointed-again", None).await;

    let get_written_bytes = async || fixture.admin.get_usage(TENANT).await.unwrap().written_bytes;
    let bytes_before = get_written_bytes().await;
    let mut volume_number = 1;
    let mut run_and_wait_for_stop = async |sql: &str| {
        let result = run_query(&fixture.connect(0, "job").await, sql).await;
        volume_number += 1;
        let directory = get_mount_point(&fixture).join(volume_number.to_string());
        wait_until(async || !directory.exists(), TEST_TIMEOUT).await;
        result
    };
    for _ in 0..2 {
        assert_eq!(run_and_wait_for_stop("SELECT sum(version) FROM items").await, "18000");
    }
    let written_bytes = get_written_bytes().await - bytes_before;
    assert!(written_bytes < 1_000_000, "written_bytes={written_bytes}");

    run_and_wait_for_stop("CREATE UNLOGGED TABLE cache AS SELECT 7 AS value").await;
    assert_eq!(run_query(&fixture.connect(0, "job").await, "TABLE cache").await, "7");
    Ok(())
}
