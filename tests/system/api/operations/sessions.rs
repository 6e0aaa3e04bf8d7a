//! What an operator sees of tenants' activity: sessions, slow statements, errors and usage.

use pagefork_sdk::{CreateTenantRequest, PageOptions};
use pagefork_test_support::{TEST_TIMEOUT, assert_contains, wait_until};

use crate::operations::fixture::*;

const ENDLESS_WRITE: &str = "WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s) \
    INSERT INTO users SELECT max(n) FROM s";

#[tokio::test]
async fn find_and_terminate_the_holder_of_a_write_lock() {
    let fixture = Fixture::start().await;
    let client = &fixture.admin.with_token(&fixture.tenant_token).unwrap();
    let list_sessions = async || client.list_sessions("acme").await.unwrap().sessions;
    fixture.admin.create_tenant(&CreateTenantRequest::new("other")).await.unwrap();
    let terminate_writer = async {
        let is_slow = async || {
            list_sessions().await.iter().any(|it| it.holds_write_lock && it.state_millis > 1000)
        };
        wait_until(is_slow, TEST_TIMEOUT).await;
        let session = list_sessions().await.remove(0);
        assert_eq!(
            (&*session.state, &*session.branch, &*session.sql),
            ("active", "main", ENDLESS_WRITE)
        );
        assert!(!fixture.admin.terminate_session("other", &session.id).await.unwrap());
        let script = format!("pagefork tenant sessions acme --terminate {}", session.id);
        fixture.run_script(&script).await.unwrap();
    };
    let (result, ()) =
        tokio::join!(client.execute_sql("acme", "main", ENDLESS_WRITE), terminate_writer);
    assert_eq!(result.unwrap_err().get_code(), Some("SQLITE_INTERRUPT"));
    assert_contains(
        &fixture.run_script("pagefork tenant sessions acme --slow").await.unwrap(),
        ENDLESS_WRITE,
    );
    assert_eq!(fixture.admin.list_sessions("other").await.unwrap(), Default::default());
    let metrics = fixture.admin.get_metrics().await.unwrap();
    assert_contains(&metrics, "pagefork_statement_errors_total{code=\"SQLITE_INTERRUPT\"} 1\n");

    let mut stream = client.open_stream("acme", "main");
    stream.execute("BEGIN").await.unwrap();
    stream.execute("DELETE FROM users").await.unwrap();
    let session = list_sessions().await.remove(0);
    assert_eq!((&*session.state, session.holds_write_lock), ("idle_in_transaction", true));
    assert!(client.terminate_session("acme", &session.id).await.unwrap());
    stream.execute("DELETE FROM users").await.unwrap_err();
    stream.execute("COMMIT").await.unwrap_err();
    assert!(list_sessions().await.iter().all(|session| !session.holds_write_lock));
    fixture.assert_no_change().await;
}

#[tokio::test]
async fn attribute_a_slow_statement_to_the_write_lock() {
    let fixture = Fixture::start().await;
    let client = &fixture.admin.with_token(&fixture.tenant_token).unwrap();
    let mut holder = client.open_stream("acme", "main");
    holder.execute("BEGIN IMMEDIATE").await.unwrap();
    let mut writer = client.open_stream("acme", "main");
    writer.execute("PRAGMA busy_timeout = 2000").await.unwrap();
    let error = writer.execute("DELETE FROM users").await.unwrap_err();
    assert_eq!(error.get_code(), Some("SQLITE_BUSY"));

    let statements = client.list_sessions("acme").await.unwrap().slow_statements;
    let statement = statements.iter().find(|it| it.sql == "DELETE FROM users").unwrap();
    assert!(statement.stage_millis.contains_key("lock"), "{statement:?}");
    let total_millis: u64 = statement.stage_millis.values().sum();
    assert!(total_millis.abs_diff(statement.duration_millis) <= 10, "{statement:?}");
    let metrics = fixture.admin.get_metrics().await.unwrap();
    let prefix = "pagefork_request_stage_seconds_total{kind=\"sqlite_write\"";
    assert!(metrics.lines().any(|it| it.starts_with(prefix) && it.contains("stage=\"lock\"")));
}

#[tokio::test]
async fn list_the_usage_of_all_tenants_in_pages() {
    let fixture = Fixture::start().await;
    let admin = &fixture.admin;
    admin.create_tenant(&CreateTenantRequest::new("other")).await.unwrap();
    let mut options = PageOptions { limit: Some(1), cursor: None };
    for name in ["acme", "other"] {
        let (usage, page) =
            (admin.get_usage(name).await.unwrap(), admin.list_usage(&options).await.unwrap());
        let entries = page.tenants.iter().map(|it| (&*it.name, it.commit_count, it.logical_bytes));
        assert_eq!(Vec::from_iter(entries), [(name, usage.commit_count, usage.logical_bytes)]);
        options.cursor = page.next_cursor;
    }
    assert_eq!(options.cursor, None);
    assert_contains(&fixture.run_script("pagefork tenant usage").await.unwrap(), "other");
}
