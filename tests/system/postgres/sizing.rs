//! The instance settings of tenants and branches.

use futures_util::future::join_all;
use pagefork_sdk::{TokenAccess, UpdateInstanceRequest};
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
    run_query(&session, "CREATE TABLE drafts AS SELECT 1").await;
    run_admin_command("tenant instance acme --memory 256MiB --max-sessions 2 --idle-timeout 1s")
        .await;
    run_admin_command(
        "branch instance acme main --memory 2GiB --max-sessions 300 --idle-timeout 1h",
    )
    .await;
    assert_eq!(run_query(&fixture.connect(1, "main").await, SHOW_LIMITS).await, "16MB 102");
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
    assert_eq!(run_query(&sessions[0], SHOW_LIMITS).await, "256MB 305");
    assert_eq!(run_query(&sessions[0], "TABLE drafts").await, "1");
    run_query(&sessions[0], "SELECT length(repeat('x', 200000000))").await;

    fixture.fork_branch("main", "fork", None).await;
    // The tenant token has two reserved sessions.
    let sessions = join_all([0; 4].map(|index| fixture.connect(index, "fork"))).await;
    assert_eq!(run_query(&sessions[0], SHOW_LIMITS).await, "8MB 7");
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
    assert_eq!(run_query(&fixture.connect(0, "fork").await, SHOW_LIMITS).await, "4MB 102");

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

pub async fn keep_the_settings_in_a_backup(major_version: u8) -> TestResult {
    let (fixture, directory) = (Fixture::start(major_version).await?, tempfile::tempdir().unwrap());
    let path = directory.path().display();
    for line in [
        "branch create acme fork",
        &format!("backup create {path}/backup"),
        "tenant instance acme --max-sessions 20",
        "branch instance acme fork --max-sessions 30",
        "branch reset acme fork",
        "branch create acme child --parent fork",
        &format!("backup create {path}/backup"),
        &format!("backup restore {path}/backup --tenant=acme --as=restored"),
    ] {
        try_admin_command(&fixture, line).await.unwrap();
    }
    let token = fixture.cluster.get_description().admin_token;
    for tenant in [TENANT, "restored"] {
        for (branch, expected_count) in [("main", "25"), ("fork", "35"), ("child", "25")] {
            let url = fixture.admin.get_branch(tenant, branch).await.unwrap().url;
            let session = connect_url(&url, &token).await.unwrap();
            assert_eq!(run_query(&session, "SHOW max_connections").await, expected_count, "{url}");
        }
    }
    Ok(())
}
