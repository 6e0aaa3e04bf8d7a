use pagefork_sdk::TokenAccess;
use pagefork_test_support::{TEST_TIMEOUT, wait_until};

use crate::{
    fixture::*,
    storage::{STOP_AT_ONCE, wait_until_stopped},
};

pub async fn show_errors_slow_statements_and_stops(major_version: u8) -> TestResult {
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    let session = fixture.connect(0, "main").await;
    run_query(&session, "ALTER DATABASE postgres SET log_min_duration_statement = '5s'").await;
    run_query(&session, "SELECT pg_sleep(1)").await;
    try_query(&session, "SELECT 1\n/ 0").await.unwrap_err();
    try_query(&session, "ALTER ROLE missing PASSWORD\n'secret'").await.unwrap_err();
    drop(session);
    wait_until_stopped(&fixture).await;
    try_query(&fixture.connect(1, "main").await, "TABLE second_owner").await.unwrap_err();

    let read_logs = async || {
        run_command(&mut fixture.create_pagefork_command(&["branch", "logs", TENANT, "main"])).await
    };
    // The node reads the server's log from a pipe, possibly after the client has its response.
    wait_until(async || read_logs().await.contains("second_owner"), TEST_TIMEOUT).await;
    let logs = read_logs().await;
    let mut rest = logs.as_str();
    for text in [
        "instance started",
        "statement: SELECT pg_sleep(1)",
        "division by zero",
        "/ 0",
        "[redacted]",
        "is idle",
        "second_owner",
    ] {
        rest = rest
            .split_once(text)
            .unwrap_or_else(|| panic!("expected {text:?} in order in: {logs}"))
            .1;
    }
    assert!(!logs.contains("secret"), "{logs}");
    fixture.fork_branch("main", "fork", None).await;
    assert_eq!(fixture.admin.list_logs(TENANT, "fork").await.unwrap().entries, []);
    for (access, branch) in
        [(TokenAccess::Read, "main"), (TokenAccess::Fork, "main"), (TokenAccess::Write, "fork")]
    {
        let client = fixture
            .admin
            .with_token(&fixture.create_token(access, Some(branch)).await.token)
            .unwrap();
        assert!(matches!(
            client.list_logs(TENANT, "main").await.unwrap_err().get_status(),
            Some(403 | 404)
        ));
    }
    fixture.cluster.kill_node(fixture.get_node_id(1)).await;
    let logs = fixture.admin.list_logs(TENANT, "main").await.unwrap();
    assert!(logs.unreachable_node_count == 1 && !logs.entries.is_empty(), "{logs:?}");
    Ok(())
}

pub async fn analyze_without_warnings_about_catalogs(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    for (sql, expected_count) in [("ANALYZE", 0), ("VACUUM", 0), ("ANALYZE pg_authid", 1)] {
        let mut psql = fixture.create_command("psql");
        let output =
            psql.args(["-Xc", sql, &fixture.format_url(0, "main")]).output().await.unwrap();
        assert_eq!(
            String::from_utf8_lossy(&output.stderr).lines().count(),
            expected_count,
            "{output:?}"
        );
    }
    Ok(())
}

/// The instance of an unprotected branch has another log hook.
pub async fn hide_parameters_and_passwords_of_failed_statements(major_version: u8) -> TestResult {
    const INSERT_ROW: &str = "INSERT INTO payments\nVALUES ($1, $2::text::integer)";
    let fixture = Fixture::start(major_version).await?;
    fixture.fork_branch("main", "dev", None).await;
    for branch in ["main", "dev"] {
        let session = fixture.connect(0, branch).await;
        run_query(&session, "CREATE TABLE payments (card text UNIQUE, amount integer NOT NULL)")
            .await;
        session.execute(INSERT_ROW, &[&"secret", &"1"]).await.unwrap();
        for amount in [None, Some("1"), Some("secret")] {
            let error = session.execute(INSERT_ROW, &[&"secret", &amount]).await.unwrap_err();
            assert_contains(&format!("{error:?}"), "secret");
        }
        run_query(
            &session,
            "CREATE TABLE refunds (card text REFERENCES payments (card) INITIALLY DEFERRED)",
        )
        .await;
        session.execute("INSERT INTO refunds VALUES ($1)", &[&"other secret"]).await.unwrap_err();
        let session = fixture.connect(0, branch).await;
        for password in ["'secret", "\"secret\""] {
            try_query(&session, &format!("ALTER ROLE app PASSWORD {password}")).await.unwrap_err();
        }
        try_query(&session, "TABLE last_entry").await.unwrap_err();
        let read_logs =
            async || format!("{:?}", fixture.admin.list_logs(TENANT, branch).await.unwrap());
        wait_until(async || read_logs().await.contains("last_entry"), TEST_TIMEOUT).await;
        let logs = read_logs().await;
        assert_contains(&logs, "23505: duplicate key");
        assert!(!logs.contains("secret"), "{logs}");
    }
    Ok(())
}

/// The error is logged while the process still has the statement's memory.
pub async fn report_a_long_statement_at_the_memory_limit(major_version: u8) -> TestResult {
    let fixture =
        Fixture::start_with_arguments(major_version, &["--postgres-memory-limit=256MiB"]).await?;
    let session = fixture.connect(0, "main").await;
    run_query(&session, "CREATE TABLE items AS SELECT 1 AS id").await;
    let sql = format!(
        "SELECT array_agg(repeat(id::text, $1)) FROM generate_series(1, 3000000) AS id -- {}",
        "é".repeat(4 << 20)
    );
    assert_contains(&describe_error(session.execute(&sql, &[&100]).await), "53200");
    assert_eq!(run_query(&session, "SELECT id FROM items").await, "1");
    try_query(&session, "TABLE last_entry").await.unwrap_err();
    let list_entries = async || fixture.admin.list_logs(TENANT, "main").await.unwrap().entries;
    let has_last_entry =
        async || list_entries().await.iter().any(|entry| entry.message.contains("last_entry"));
    wait_until(has_last_entry, TEST_TIMEOUT).await;
    let entries = list_entries().await;
    let entry = entries.iter().find(|entry| entry.message.starts_with("ERROR:  53200")).unwrap();
    assert_contains(&entry.message, "STATEMENT:  SELECT array_agg");
    assert!(entries.iter().any(|entry| entry.message.starts_with("ERROR:  42P01")), "{entries:?}");
    Ok(())
}

pub async fn list_and_terminate_sessions(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    fixture.fork_branch("main", "fork", None).await;
    let token = fixture.create_token(TokenAccess::Write, Some("fork")).await;
    let writer = connect_url(&fixture.format_url(1, "fork"), &token.token).await.unwrap();
    let sql = "BEGIN; CREATE TABLE größen (a int, b int)";
    run_query(&writer, sql).await;
    let reader = fixture.connect(0, "main").await;
    run_query(&reader, "SELECT 1").await;
    try_query(&reader, "ALTER ROLE missing PASSWORD 'secret'").await.unwrap_err();

    let sessions = fixture.admin.list_sessions(TENANT).await.unwrap().sessions;
    let fields = sessions
        .iter()
        .map(|it| (&*it.branch, it.token_id.as_ref(), &*it.state, it.holds_write_lock, &*it.sql));
    let expected_fields = [
        ("fork", Some(&token.id), "idle_in_transaction", true, sql),
        (
            "main",
            sessions[1].token_id.as_ref(),
            "idle",
            false,
            "ALTER ROLE missing PASSWORD [redacted]",
        ),
    ];
    assert_eq!(Vec::from_iter(fields), expected_fields);
    fixture.admin.create_tenant(&create_tenant_request("other", major_version)).await.unwrap();
    assert_eq!(fixture.admin.list_sessions("other").await.unwrap(), Default::default());
    assert!(!fixture.admin.terminate_session("other", &sessions[0].id).await.unwrap());
    assert!(fixture.admin.terminate_session(TENANT, &sessions[0].id).await.unwrap());
    try_query(&writer, "COMMIT").await.unwrap_err();
    try_query(&fixture.connect(0, "fork").await, "TABLE größen").await.unwrap_err();
    assert_eq!(run_query(&reader, "SELECT 1").await, "1");
    Ok(())
}
