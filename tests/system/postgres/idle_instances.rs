//! What an instance without sessions keeps, and when it stops.

use pagefork_sdk::CreateBranchRequest;
use pagefork_test_support::{TEST_TIMEOUT, wait_until};

use crate::fixture::*;

const READ_START_TIME: &str = "SELECT pg_postmaster_start_time()";

/// The four instances fill the node. The idle ones may stop after 10 s, and must stop after 120 s. They have
/// no TTL, because the stop of a throwaway depends on the machine's free memory.
pub async fn stop_only_the_oldest_during_a_shortage(major_version: u8) -> TestResult {
    let arguments = ["--postgres-max-instances=4", "--postgres-idle-timeout-seconds=120"];
    let fixture = Fixture::start_with_arguments(major_version, &arguments).await?;
    let request = create_tenant_request("other", major_version);
    let other_token = fixture.admin.create_tenant(&request).await.unwrap().token;
    let (mut parent_sessions, mut job_sessions, mut jobs) = (Vec::new(), Vec::new(), Vec::new());
    for (tenant, token) in [(TENANT, &fixture.token), ("other", &other_token)] {
        let url = fixture.format_url(0, "main").replace(TENANT, tenant);
        parent_sessions.push(connect_url(&url, token).await.unwrap());
        let request = CreateBranchRequest { name: Some("job".into()), ..Default::default() };
        fixture.admin.create_branch(tenant, &request).await.unwrap();
        let url = url.replace("main", "job");
        let session = connect_url(&url, token).await.unwrap();
        run_query(&session, "CREATE SEQUENCE ids; SELECT nextval('ids')").await;
        jobs.push((url, token, run_query(&session, READ_START_TIME).await));
        job_sessions.push(session);
    }
    for (session, remaining_count) in job_sessions.into_iter().zip([3.0, 2.0]) {
        drop(session);
        let has_ended = async || fixture.read_metric("sessions").await == remaining_count;
        wait_until(has_ended, TEST_TIMEOUT).await;
    }
    wait_until(async || fixture.read_metric("instances").await < 4.0, TEST_TIMEOUT).await;

    let mut sessions = Vec::new();
    for ((url, token, start_time), is_kept) in jobs.iter().zip([false, true]).rev() {
        let session = connect_url(url, token).await.unwrap();
        assert_eq!(run_query(&session, READ_START_TIME).await == *start_time, is_kept, "{url}");
        let value: u64 = run_query(&session, "SELECT nextval('ids')").await.parse().unwrap();
        assert!(value == 2 || (value > 2 && !is_kept), "value={value}");
        sessions.push(session);
    }
    for session in parent_sessions {
        assert_eq!(run_query(&session, "SELECT 1").await, "1");
    }
    Ok(())
}

/// Each login wakes the postmaster, which then starts the processes that are due.
pub async fn start_autovacuum_only_after_many_changes(major_version: u8) -> TestResult {
    const COUNT_LAUNCHERS: &str =
        "SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'autovacuum launcher'";
    let fixture = Fixture::start(major_version).await?;
    let insert_rows = |count: u32| format!("INSERT INTO items SELECT generate_series(1, {count})");
    run_query(&fixture.connect(0, "main").await, "CREATE TABLE items (id integer)").await;
    for name in ["restarted", "quiet", "busy"] {
        fixture.fork_branch("main", name, None).await;
    }
    run_query(&fixture.connect(0, "restarted").await, &insert_rows(100)).await;
    fixture.cluster.stop_node(fixture.get_node_id(0)).await.unwrap();
    fixture.cluster.start_node(fixture.get_node_id(0)).await.unwrap();
    fixture.cluster.wait_until_serving().await.unwrap();

    let mut sessions = Vec::new();
    for (name, row_counts) in [("quiet", &[5][..]), ("restarted", &[]), ("busy", &[30, 30])] {
        sessions.push(fixture.connect(0, name).await);
        for &count in row_counts {
            run_query(&fixture.connect(0, name).await, &insert_rows(count)).await;
        }
    }
    let has_launcher =
        async |name| run_query(&fixture.connect(0, name).await, COUNT_LAUNCHERS).await == "1";
    for name in ["restarted", "busy"] {
        wait_until(async || has_launcher(name).await, TEST_TIMEOUT).await;
    }
    for _ in 0..3 {
        assert!(!has_launcher("quiet").await);
    }
    Ok(())
}
