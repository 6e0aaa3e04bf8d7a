//! An instance keeps running while its commit waits for the log.

use std::time::Duration;

use pagefork_sdk::{CreateTokenRequest, QuotaUpdate, TokenAccess, UpdateTenantRequest};
use pagefork_test_support::NodeRole;
use tokio::time;

use crate::{fixture::*, recovery::PERSIST_FILES};

/// The outage outlasts the checkpoint's stage, and every timeout of the commit that is in flight.
pub async fn keep_the_instance_during_a_long_log_outage(major_version: u8) -> TestResult {
    const OUTAGE_DURATION: Duration = Duration::from_secs(140);
    const QUERY_START_TIME: &str = "SELECT pg_postmaster_start_time()";
    const LOAD_ROWS: &str = "CREATE TABLE items AS
        SELECT sha512(id::text::bytea) AS hash FROM generate_series(1, 100000) AS id";
    let fixture = Fixture::start(major_version).await?;
    let session = fixture.connect(0, "main").await;
    let quota = Some(QuotaUpdate { write_bytes_per_second: Some(1 << 20), ..Default::default() });
    let request = UpdateTenantRequest { quota, ..Default::default() };
    fixture.admin.update_tenant(TENANT, &request).await.unwrap();
    let start_time = run_query(&session, QUERY_START_TIME).await;
    for sql in [LOAD_ROWS, "CHECKPOINT", "SELECT pg_sleep(2)"] {
        run_query(&session, sql).await;
    }
    let log_node_id = fixture.cluster.list_node_ids(NodeRole::Log)[0];
    fixture.cluster.pause_node(log_node_id).unwrap();
    let end_outage = async {
        time::sleep(OUTAGE_DURATION).await;
        fixture.cluster.resume_node(log_node_id).unwrap();
    };
    let _ = tokio::join!(session.simple_query("INSERT INTO items VALUES ('')"), end_outage);
    let session = fixture.connect(1, "main").await;
    run_query(&session, PERSIST_FILES).await;
    assert_eq!(run_query(&session, QUERY_START_TIME).await, start_time);
    Ok(())
}

pub async fn keep_the_instance_when_a_token_expires_during_its_commit(
    major_version: u8,
) -> TestResult {
    const TTL_SECONDS: u64 = 8;
    let fixture = Fixture::start(major_version).await?;
    let observer = fixture.connect(0, "main").await;
    run_query(&observer, "CREATE TABLE items (id integer)").await;
    let request = CreateTokenRequest {
        access: TokenAccess::Write,
        branch: None,
        ttl_seconds: Some(TTL_SECONDS),
    };
    let token = fixture.admin.create_token(TENANT, &request).await.unwrap();
    let writer = connect_url(&fixture.format_url(0, "main"), &token.token).await.unwrap();
    run_query(&writer, "BEGIN; INSERT INTO items VALUES (1)").await;
    let log_node_id = fixture.cluster.list_node_ids(NodeRole::Log)[0];
    fixture.cluster.pause_node(log_node_id).unwrap();
    assert!(try_query(&writer, "COMMIT").await.is_err(), "the session must end with its token");
    // A revoked token's commit is discarded after 5 s.
    time::sleep(Duration::from_secs(8)).await;
    fixture.cluster.resume_node(log_node_id).unwrap();
    assert_eq!(run_query(&observer, "BEGIN; LOCK items; TABLE items").await, "1");
    Ok(())
}
