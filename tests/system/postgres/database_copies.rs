//! `CREATE DATABASE`, and the checkpoints on which it depends.

use pagefork_sdk::TokenAccess;
use pagefork_test_support::{TEST_TIMEOUT, wait_until};
use rustix::process::{Signal, kill_process};

use crate::{
    fixture::*,
    sessions::{find_checkpointer, wait_for_row_count},
    storage::{STOP_AT_ONCE, wait_until_stopped},
    volume_files::{VERSIONS_PATH, VolumeFiles},
};

pub async fn query_database(fixture: &Fixture, branch: &str, database: &str, sql: &str) -> String {
    let url = fixture.format_url(0, branch).replace("/postgres", &format!("/{database}"));
    run_query(&connect_url(&url, &fixture.token).await.unwrap(), sql).await
}

/// A replay of the second copy writes the template's later page, and that of the `UPDATE` dirties enough
/// pages for several persists. The forks sample the LSNs of the recovery.
pub async fn keep_file_copies_in_repeated_recoveries(major_version: u8) -> TestResult {
    const FORK_COUNT: u64 = 8;
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    let query = async |branch: &str, database, sql: &str| {
        query_database(&fixture, branch, database, sql).await
    };
    let get_head_lsn = async || fixture.admin.get_branch(TENANT, "dev").await.unwrap().head_lsn;
    query("main", "postgres", "CREATE DATABASE seed").await;
    query("main", "seed", "CREATE TABLE items AS SELECT 1 AS id").await;
    let sql = "CREATE TABLE pages WITH (fillfactor = 10, autovacuum_enabled = off)
        AS SELECT 0 AS version, repeat('x', 1000) FROM generate_series(1, 12000)";
    query("main", "postgres", sql).await;
    wait_until_stopped(&fixture).await;
    fixture.fork_branch("main", "dev", None).await;
    let session = fixture.connect(0, "dev").await;
    for index in 0..2 {
        let sql = format!("CREATE DATABASE clone{index} TEMPLATE seed STRATEGY file_copy");
        run_query(&session, &sql).await;
        if index == 0 {
            query("dev", "clone0", "INSERT INTO items VALUES (2)").await;
            query("dev", "seed", "INSERT INTO items VALUES (3)").await;
        }
    }
    run_query(&session, "UPDATE pages SET version = 1").await;
    let files = VolumeFiles::find_newest(&fixture);
    kill_process(find_checkpointer(&fixture, &session).await, Signal::KILL).unwrap();
    wait_until(async || !files.has_file(VERSIONS_PATH), TEST_TIMEOUT).await;

    let start_lsn = get_head_lsn().await;
    let _session = fixture.connect(0, "dev").await;
    let end_lsn = get_head_lsn().await;
    for index in 1..=FORK_COUNT {
        let (name, lsn) =
            (format!("fork{index}"), start_lsn + (end_lsn - start_lsn) * index / FORK_COUNT);
        fixture.fork_branch("dev", &name, Some(lsn)).await;
        let rows = query(&name, "clone0", "SELECT array_agg(id ORDER BY id) FROM items").await;
        assert_eq!(rows, "{1,2}", "lsn={lsn}");
    }
    Ok(())
}

/// `CREATE DATABASE` fails while another session is connected to its template.
pub async fn disconnect_from_the_template_during_a_slow_checkpoint(
    major_version: u8,
) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let session = fixture.connect(0, "main").await;
    let checkpointer = find_checkpointer(&fixture, &session).await;
    kill_process(checkpointer, Signal::STOP).unwrap();
    run_query(&session, "CREATE TABLE items AS SELECT generate_series(1, 10000)").await;
    fixture.fork_branch("main", "fork", None).await;
    wait_for_row_count(&session, "pg_stat_activity WHERE datname = 'template1'", 0).await;
    kill_process(checkpointer, Signal::CONT).unwrap();
    run_query(&session, "CREATE DATABASE reports").await;
    Ok(())
}

/// The token is revoked while the statement waits for its last checkpoint.
pub async fn remove_the_copy_of_an_aborted_statement(major_version: u8) -> TestResult {
    const CREATE_DATABASE: &str = "CREATE DATABASE clone OID 50000";
    const CREATORS: &str = "pg_stat_activity WHERE query LIKE 'CREATE DATABASE%'";
    let fixture = Fixture::start(major_version).await?;
    let observer = fixture.connect(0, "main").await;
    let token = fixture.create_token(TokenAccess::Write, None).await;
    let session = connect_url(&fixture.format_url(0, "main"), &token.token).await.unwrap();
    let checkpointer = find_checkpointer(&fixture, &observer).await;
    kill_process(checkpointer, Signal::STOP).unwrap();
    let (result, ()) = tokio::join!(try_query(&session, CREATE_DATABASE), async {
        wait_for_row_count(&observer, &format!("{CREATORS} AND wait_event LIKE 'Checkpoint%'"), 1)
            .await;
        fixture.admin.revoke_token(TENANT, &token.id).await.unwrap();
    });
    assert_contains(&describe_error(result), "revoked");
    kill_process(checkpointer, Signal::CONT).unwrap();
    wait_for_row_count(&observer, CREATORS, 0).await;
    fixture.fork_branch("main", "fork", None).await;
    // The statement fails if the directory `base/50000` exists.
    for branch in ["main", "fork"] {
        query_database(&fixture, branch, "postgres", CREATE_DATABASE).await;
        query_database(&fixture, branch, "clone", "CHECKPOINT").await;
    }
    Ok(())
}
