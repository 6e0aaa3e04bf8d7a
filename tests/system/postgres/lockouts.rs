//! Statements and sessions that could lock a branch's clients out.

use futures_util::future::join_all;
use pagefork_sdk::TokenAccess;

use crate::{fixture::*, roles::connect_role};

pub async fn keep_the_roles_of_tokens(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let owner = fixture.connect(0, "main").await;
    for sql in [
        "ALTER ROLE postgres NOLOGIN",
        "ALTER USER CURRENT_USER CONNECTION LIMIT 0",
        "ALTER ROLE postgres NOCREATEROLE",
        "ALTER ROLE pagefork_reader RENAME TO reader",
        "DO 'BEGIN DROP ROLE pagefork_reader; END'",
    ] {
        assert_contains(&describe_error(try_query(&owner, sql).await), "42501");
    }
    for sql in [
        "REVOKE pg_read_all_data FROM pagefork_reader",
        "ALTER GROUP pg_read_all_data DROP USER pagefork_reader",
        "ALTER ROLE pagefork_reader NOINHERIT",
    ] {
        // Since version 16, the first two only give a warning.
        let _ = try_query(&owner, sql).await;
    }
    run_query(&owner, "ALTER ROLE postgres SET work_mem = '5MB'; CREATE TABLE items ()").await;
    let token = fixture.create_token(TokenAccess::Read, None).await.token;
    run_query(&connect_url(&fixture.format_url(0, "main"), &token).await.unwrap(), "TABLE items")
        .await;
    assert_eq!(run_query(&fixture.connect(0, "main").await, "SHOW work_mem").await, "5MB");
    Ok(())
}

pub async fn log_in_with_a_long_setting_and_any_role_name(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let schemas = Vec::from_iter((0..2000).map(|index| format!("schema_{index}"))).join(", ");
    let sql = format!(
        "ALTER DATABASE postgres SET search_path = {schemas};
        CREATE ROLE pagefork_app LOGIN PASSWORD 'secret'"
    );
    run_query(&fixture.connect(0, "main").await, &sql).await;
    let session = connect_role(&fixture, "main", "pagefork_app", "secret").await.unwrap();
    assert_eq!(run_query(&session, "SHOW search_path").await, schemas);
    Ok(())
}

pub async fn reserve_sessions_for_the_tenant_token(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let token = fixture.create_token(TokenAccess::Write, None).await.token;
    let url = fixture.format_url(0, "main");
    let mut results = Vec::new();
    for _ in 0..10 {
        results.extend(join_all((0..10).map(|_| connect_url(&url, &token))).await);
    }
    assert_eq!(results.iter().flatten().count(), 97);
    assert_contains(&describe_error(connect_url(&url, &token).await), "53300");
    let sql = "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity
        WHERE usename = 'postgres' AND pid <> pg_backend_pid()";
    assert_eq!(run_query(&fixture.connect(1, "main").await, sql).await, "97");
    Ok(())
}
