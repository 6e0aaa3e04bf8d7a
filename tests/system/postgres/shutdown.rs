//! The stop and the drain of a query node.

use std::time::Duration;

use pagefork_test_support::{NodeRole, TEST_TIMEOUT, retry_until_success, wait_until};

use crate::fixture::*;

pub async fn finish_a_forwarded_session_before_stopping(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let session = fixture.connect(1, "main").await;
    session.batch_execute("BEGIN; CREATE TABLE orders (id int)").await.unwrap();
    let finish_transaction = async move {
        // A node without work stops its instances sooner.
        tokio::time::sleep(Duration::from_secs(3)).await;
        session.batch_execute("COMMIT").await.unwrap();
    };
    tokio::join!(fixture.cluster.stop_node(fixture.get_node_id(0)), finish_transaction).0.unwrap();
    fixture.connect(1, "main").await.batch_execute("SELECT * FROM orders").await.unwrap();
    Ok(())
}

pub async fn keep_acknowledged_commits_in_a_stop_during_a_log_outage(
    major_version: u8,
) -> TestResult {
    /// Exceeds the node's timeouts for its requests and its instances together.
    const OUTAGE_DURATION: Duration = Duration::from_secs(60);
    let fixture = Fixture::start(major_version).await?;
    run_query(&fixture.connect(0, "main").await, "CREATE TABLE orders (id serial)").await;
    fixture.fork_branch("main", "job", None).await;
    let session = fixture.connect(0, "job").await;
    run_query(&session, "INSERT INTO orders SELECT FROM generate_series(1, 100)").await;
    let (cluster, log_node_id) =
        (&fixture.cluster, fixture.cluster.list_node_ids(NodeRole::Log)[0]);
    cluster.pause_node(log_node_id).unwrap();
    let insert =
        tokio::spawn(async move { try_query(&session, "INSERT INTO orders VALUES (0)").await });
    tokio::time::sleep(Duration::from_secs(1)).await;
    let end_outage = async {
        tokio::time::sleep(OUTAGE_DURATION).await;
        cluster.resume_node(log_node_id).unwrap();
    };
    tokio::join!(cluster.stop_node(fixture.get_node_id(0)), end_outage).0.unwrap();
    insert.await.unwrap().unwrap_err();
    let url = fixture.format_url(1, "job");
    let session =
        retry_until_success(async || connect_url(&url, &fixture.token).await, TEST_TIMEOUT).await;
    let sql = "SELECT count(*) = 100 AND nextval('orders_id_seq') > 100 FROM orders WHERE id > 0";
    assert_eq!(run_query(&session, sql).await, "t");
    Ok(())
}

pub async fn omit_a_draining_node_with_a_public_url(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let (admin, node_id) = (&fixture.admin, fixture.get_node_id(0));
    fixture.cluster.add_node_option(node_id, &format!("--public-url={}", admin.get_url()));
    fixture.cluster.restart_node(node_id).await.unwrap();
    wait_until(async || admin.check_health().await.is_ok(), TEST_TIMEOUT).await;
    admin.drain_node(node_id).await.unwrap();
    wait_until(async || admin.check_health().await.is_err(), TEST_TIMEOUT).await;
    assert_eq!(admin.get_branch(TENANT, "main").await.unwrap().url, fixture.format_url(1, "main"));
    Ok(())
}
