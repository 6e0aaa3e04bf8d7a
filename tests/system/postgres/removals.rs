//! A refused deletion or reset ends no session, and an undelete returns every acknowledged commit.

use std::{cell::Cell, time::Duration};

use pagefork_sdk::{ResetBranchRequest, TokenAccess};
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, retry_until_success, wait_until};
use tokio::time;

use crate::fixture::*;

pub const CREATE_TABLE: &str = "CREATE TABLE items AS SELECT generate_series(1, 1000) AS id";
const COUNT_ROWS: &str = "SELECT count(*) FROM items";

pub async fn count_rows(fixture: &Fixture, node_index: usize, branch: &str) -> u32 {
    let url = fixture.format_url(node_index, branch);
    let connect = async || connect_url(&url, &fixture.token).await;
    run_query(&retry_until_success(connect, TEST_TIMEOUT).await, COUNT_ROWS).await.parse().unwrap()
}

pub async fn keep_sessions_after_a_refused_removal(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    run_query(&fixture.connect(0, "main").await, CREATE_TABLE).await;
    fixture.fork_branch("main", "fork", None).await;
    let sessions = [fixture.connect(0, "main").await, fixture.connect(0, "fork").await];
    let token = fixture.create_token(TokenAccess::Write, None).await.token;
    let writer = fixture.cluster.create_client(1, &token);
    fixture.admin.delete_branch(TENANT, "main", false).await.unwrap_err();
    writer.delete_branch(TENANT, "fork", false).await.unwrap_err();
    let request = ResetBranchRequest { lsn: Some(1 << 50), ..Default::default() };
    fixture.admin.reset_branch(TENANT, "fork", &request).await.unwrap_err();
    for session in sessions {
        run_query(&session, "INSERT INTO items VALUES (0)").await;
        assert_eq!(run_query(&session, COUNT_ROWS).await, "1001");
    }
    Ok(())
}

pub async fn keep_sessions_after_a_replayed_tenant_deletion(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let admin = fixture.admin.with_idempotency_key("deletion").unwrap();
    admin.delete_tenant(TENANT, false).await.unwrap();
    let request = create_tenant_request(TENANT, major_version);
    let token = fixture.admin.create_tenant(&request).await.unwrap().token;
    let session = connect_url(&fixture.format_url(0, "main"), &token).await.unwrap();
    run_query(&session, CREATE_TABLE).await;
    admin.delete_tenant(TENANT, false).await.unwrap();
    run_query(&session, "INSERT INTO items VALUES (0)").await;
    assert_eq!(run_query(&session, COUNT_ROWS).await, "1001");
    Ok(())
}

/// Each client logs in, inserts a row and disconnects in a loop. A paused controller prolongs the deletion.
pub async fn keep_commits_after_a_tenant_deletion_during_logins(major_version: u8) -> TestResult {
    const BRANCHES: [&str; 3] = ["main", "first", "second"];
    const OUTAGE_DURATION: Duration = Duration::from_secs(3);
    let fixture =
        Fixture::start_with_arguments(major_version, &crate::storage::STOP_AT_ONCE).await?;
    run_query(&fixture.connect(0, "main").await, CREATE_TABLE).await;
    for name in &BRANCHES[1..] {
        fixture.fork_branch("main", name, None).await;
    }
    let is_deleted = Cell::new(false);
    let [acknowledged_counts, sent_counts] = [(); 2].map(|()| BRANCHES.map(|_| Cell::new(1000)));
    let insert_rows = async |index: usize| {
        let url = fixture.format_url(index % 2, BRANCHES[index]);
        while !is_deleted.get() {
            let Ok(session) = connect_url(&url, &fixture.token).await else { continue };
            sent_counts[index].update(|count| count + 1);
            if try_query(&session, "INSERT INTO items VALUES (0)").await.is_ok() {
                acknowledged_counts[index].update(|count| count + 1);
            }
        }
    };
    let delete_tenant = async {
        let have_all_committed =
            async || acknowledged_counts.iter().all(|count| count.get() > 1000);
        wait_until(have_all_committed, TEST_TIMEOUT).await;
        let controller_id = fixture.cluster.list_node_ids(NodeRole::Controller)[0];
        fixture.cluster.pause_node(controller_id).unwrap();
        let end_outage = async {
            time::sleep(OUTAGE_DURATION).await;
            fixture.cluster.resume_node(controller_id).unwrap();
        };
        let send_deletion = async || fixture.admin.delete_tenant(TENANT, false).await;
        tokio::join!(retry_until_success(send_deletion, TEST_TIMEOUT), end_outage);
        is_deleted.set(true);
    };
    tokio::join!(insert_rows(0), insert_rows(1), insert_rows(2), delete_tenant);
    fixture.admin.undelete_tenant(TENANT, &Default::default()).await.unwrap();
    for (index, name) in BRANCHES.into_iter().enumerate() {
        let expected_counts = acknowledged_counts[index].get()..=sent_counts[index].get();
        let row_count = count_rows(&fixture, 0, name).await;
        assert!(expected_counts.contains(&row_count), "{name}: {row_count}, {expected_counts:?}");
    }
    Ok(())
}

pub async fn keep_commits_after_a_deletion_during_an_outage(major_version: u8) -> TestResult {
    for (role, outage_seconds) in [(NodeRole::Storage, 8), (NodeRole::Log, 16)] {
        let fixture = Fixture::start(major_version).await?;
        let cluster = &fixture.cluster;
        fixture.fork_branch("main", "staging", None).await;
        let session = fixture.connect(0, "staging").await;
        run_query(&session, CREATE_TABLE).await;
        let node_id = cluster.list_node_ids(role)[0];
        cluster.pause_node(node_id).unwrap();
        let end_outage = async {
            time::sleep(Duration::from_secs(outage_seconds)).await;
            cluster.resume_node(node_id).unwrap();
        };
        let admin = fixture.admin.with_idempotency_key("deletion").unwrap();
        let delete_branch = async || admin.delete_branch(TENANT, "staging", false).await;
        tokio::join!(retry_until_success(delete_branch, TEST_TIMEOUT), end_outage);
        fixture.admin.undelete_branch(TENANT, "staging", &Default::default()).await.unwrap();
        assert_eq!(count_rows(&fixture, 1, "staging").await, 1000, "role={role:?}");
    }
    Ok(())
}
