//! The instance settings of tenants and branches, and a tenant's default database.

use futures_util::future::join_all;
use pagefork_sdk::{CreateTenantRequest, TokenAccess, UpdateInstanceRequest};
use pagefork_test_support::{TEST_TIMEOUT, wait_until};

use crate::fixture::*;

const SHOW_LIMITS: &str =
    "SELECT current_setting('shared_buffers') || ' ' || current_setting('max_connections')";

async fn try_admin_command(fixture: &Fixture, line: &str) -> Result<String, String> {
    let mut command = fixture.create_pagefork_command(&Vec::from_iter(line.split(' ')));
    try_command(command.env("PAGEFORK_TOKEN", fixture.cluster.get_description().admin_token)).await
}

pub async fn apply_the_settings_of_tenants_and_branches(major_version: u8) -> TestResult {
    let fixture =
        Fixture::start_with_arguments(major_version, &["--postgres-memory-limit=128MiB"]).await?;
    let run_admin_command = async |line| try_admin_command(&fixture, line).await.unwrap();
    let session = fixture.connect(0, "main").await;
    run_query(&session, "CREATE UNLOGGED TABLE drafts AS SELECT 1").await;
    run_admin_command("tenant instance acme --memory 256MiB --max-sessions 2 --idle-timeout 1s")
        .await;
    run_admin_command(
        "branch instance acme main --memory 2GiB --max-sessions 300 --idle-timeout 1h",
    )
    .await;
    assert_eq!(run_query(&fixture.connect(1, "main").await, SHOW_LIMITS).await, "16MB 100");
    run_admin_command("branch instance acme main --restart").await;
    wait_until(async || session.is_closed(), TEST_TIMEOUT).await;
    let mut sessions = Vec::new();
    for _ in 0..300 {
        run_query(
            sessions.push_mut(fixture.connect(0, "main").await),
            "SELECT pg_current_xact_id()",
        )
        .await;
    }
    assert_eq!(run_query(&sessions[0], SHOW_LIMITS).await, "256MB 303");
    assert_eq!(run_query(&sessions[0], "TABLE drafts").await, "1");
    run_query(&sessions[0], "SELECT length(repeat('x', 200000000))").await;

    fixture.fork_branch("main", "fork", None).await;
    let sessions = join_all([0, 0].map(|index| fixture.connect(index, "fork"))).await;
    assert_eq!(run_query(&sessions[0], SHOW_LIMITS).await, "8MB 5");
    assert_contains(
        &describe_error(connect_url(&fixture.format_url(1, "fork"), &fixture.token).await),
        "53300",
    );
    drop(sessions);
    let has_stopped = async || run_admin_command("branch logs acme fork").await.contains("is idle");
    wait_until(has_stopped, std::time::Duration::from_secs(45)).await;

    // An instance without sessions restarts at the next login.
    run_admin_command("branch instance acme fork --idle-timeout 1h --restart").await;
    run_admin_command("tenant instance acme --memory default --max-sessions default").await;
    assert_eq!(run_query(&fixture.connect(0, "fork").await, SHOW_LIMITS).await, "4MB 100");

    for option in ["--memory 1MiB", "--max-sessions 0", "--max-sessions 1001", "--idle-timeout 8d"]
    {
        let error = try_admin_command(&fixture, &format!("tenant instance acme {option}"))
            .await
            .unwrap_err();
        assert_contains(&error, "must be from");
    }
    let write_token = fixture.create_token(TokenAccess::Write, Some("main")).await.token;
    for (token, request) in [
        (&fixture.token, UpdateInstanceRequest { memory_bytes: Some(None), ..Default::default() }),
        (&write_token, UpdateInstanceRequest { restart: true, ..Default::default() }),
    ] {
        let result = fixture
            .admin
            .with_token(token)
            .unwrap()
            .update_instance(TENANT, Some("main"), &request)
            .await;
        assert_eq!(result.unwrap_err().get_status(), Some(403));
    }
    Ok(())
}

pub async fn fail_only_the_statement_that_exceeds_the_memory(major_version: u8) -> TestResult {
    const GROW_GRADUALLY: &str = "SET work_mem = '2GB'; SELECT count(DISTINCT repeat(id::text, 100)) FROM generate_series(1, 1000000) id";
    for option in ["--postgres-extensions=default", "--postgres-no-cgroups"] {
        let fixture = Fixture::start_with_arguments(
            major_version,
            &["--postgres-memory-limit=256MiB", option],
        )
        .await?;
        let holder = fixture.connect(0, "main").await;
        run_query(&holder, "SELECT set_config('test.value', repeat('x', 25000000), false) IS NULL")
            .await;
        // The sessions that have ended leave no reservation behind.
        for _ in 0..3 {
            let sessions = join_all((0..4).map(|_| fixture.connect(0, "main"))).await;
            for result in join_all(sessions.iter().map(|it| try_query(it, GROW_GRADUALLY))).await {
                assert_contains(&describe_error(result), "53200 out of memory");
            }
            // A backend frees its memory after it has sent its error.
            join_all(sessions.iter().map(|it| run_query(it, "SELECT 1"))).await;
            run_query(
                &sessions[0],
                "SELECT set_config('test.value', repeat('x', 15000000), false) IS NULL",
            )
            .await;
        }
        let sql = "CREATE TABLE ids AS SELECT generate_series(1, 400000) id; ANALYZE ids;
            CREATE VIEW wide AS SELECT id, repeat('x', 1000) || id AS text FROM ids
                UNION ALL SELECT id, repeat('y', 1000) || id FROM ids;
            SET work_mem = '2GB'; SET parallel_setup_cost = 0; SET min_parallel_table_scan_size = 0;
            SET enable_mergejoin = off; SET enable_nestloop = off";
        run_query(&holder, sql).await;
        let sql = "SELECT count(a.text < b.text) FROM wide a JOIN wide b USING (id)";
        let plan = run_query(&holder, &format!("EXPLAIN (FORMAT YAML) {sql}")).await;
        let plan = plan.split_whitespace().collect::<Vec<_>>().join(" ");
        assert_contains(
            &plan,
            r#"Node Type: "Hash" Parent Relationship: "Inner" Parallel Aware: true"#,
        );
        // Once the shared hash table has filled the budget, a private allocation can be the first to fail.
        assert_contains(&describe_error(try_query(&holder, sql).await), "53200 ");
        assert_eq!(
            run_query(&holder, "SELECT length(current_setting('test.value'))").await,
            "25000000"
        );
    }
    Ok(())
}

pub async fn use_the_default_database(major_version: u8) -> TestResult {
    let (fixture, directory) = (Fixture::start(major_version).await?, tempfile::tempdir().unwrap());
    let path = directory.path().display();
    let run_admin_command = async |line: &str| try_admin_command(&fixture, line).await.unwrap();
    for name in ["", "template1", "a\"b"] {
        let request = CreateTenantRequest {
            database: Some(name.into()),
            ..create_tenant_request("shop", major_version)
        };
        assert_eq!(
            fixture.admin.create_tenant(&request).await.unwrap_err().get_status(),
            Some(400)
        );
    }
    for line in [
        &format!(
            "tenant create shop --engine postgres --postgres-version {major_version} --database Shop-1"
        ),
        "sql shop main CREATE/**/TABLE/**/orders()",
        "branch create shop fork",
        "branch create shop detached --detach",
        "tenant instance shop --max-sessions 20",
        "branch instance shop fork --max-sessions 30",
        "branch reset shop fork",
        "tenant create copy --template shop",
        &format!("export shop main {path}/shop.sql"),
        &format!("backup create {path}/backup"),
        &format!("backup restore {path}/backup --tenant=shop --as=restored"),
    ] {
        run_admin_command(line).await;
    }
    let token = fixture.cluster.get_description().admin_token;
    for (tenant, branch, expected_count) in [
        ("shop", "fork", 33),
        ("shop", "detached", 23),
        ("copy", "main", 100),
        ("restored", "main", 23),
        ("restored", "fork", 33),
    ] {
        let url = fixture.admin.get_branch(tenant, branch).await.unwrap().url;
        for url in [&url, url.strip_suffix("/Shop-1").unwrap()] {
            let sql = "TABLE orders; SELECT current_database() || ' ' || current_setting('max_connections')";
            let text = run_query(&connect_url(url, &token).await.unwrap(), sql).await;
            assert_eq!(text, format!("Shop-1 {expected_count}"), "url={url}");
        }
    }
    let url = run_admin_command("branch url shop main --database postgres").await;
    run_query(&connect_url(url.trim(), &token).await.unwrap(), "CREATE TABLE other ()").await;
    let error = try_admin_command(&fixture, "export shop main -").await.unwrap_err();
    assert_contains(&error, "besides Shop-1 the branch has postgres");
    Ok(())
}
