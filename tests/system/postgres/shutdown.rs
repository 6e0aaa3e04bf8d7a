//! The stop and the drain of a query node.

use std::time::Duration;

use pagefork_test_support::{TEST_TIMEOUT, wait_until};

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
