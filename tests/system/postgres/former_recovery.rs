//! Positions that an earlier release wrote without full-page writes, and could not start.

use std::fs;

use serde_json::Value;
use tokio::process::Command;

use crate::fixture::*;

/// Starts a cluster that also has the tenant `version-{major_version}` of a backup.
pub async fn restore_tenant(major_version: u8, archive_path: &str) -> TestResult<Fixture> {
    let (fixture, directory) = (Fixture::start(major_version).await?, tempfile::tempdir().unwrap());
    let arguments = ["--no-same-owner", "-xf", archive_path];
    run_command(Command::new("tar").args(arguments).current_dir(&directory)).await;
    let admin_token = fixture.cluster.get_description().admin_token;
    let tenant = format!("version-{major_version}");
    let mut restore = fixture.create_pagefork_command(&["backup", "restore", "--tenant", &tenant]);
    run_command(restore.arg(directory.path()).env("PAGEFORK_TOKEN", &admin_token)).await;
    Ok(fixture)
}

pub async fn start_unrecoverable_positions(major_version: u8) -> TestResult {
    const CHECK_INDEXES: &str = "SELECT bt_index_parent_check(oid, true) FROM pg_class
        WHERE relnamespace = 'public'::regnamespace AND relam = (SELECT oid FROM pg_am WHERE amname = 'btree')";
    let format_path = |name| format!("{TESTS_DIRECTORY}/releases/add4b20/unrecoverable/{name}");
    let [expected_text, query_digest] =
        ["expected.json", "digest.sql"].map(|name| fs::read_to_string(format_path(name)).unwrap());
    let tenant = format!("version-{major_version}");
    let expected_results: Value = serde_json::from_str(&expected_text).unwrap();
    let branches = (expected_results[&tenant].as_object())
        .ok_or_else(|| MissingRequirement(format!("the backup has no tenant {tenant}")))?;

    let fixture = restore_tenant(major_version, &format_path("backup.tar.xz")).await?;
    let admin_token = fixture.cluster.get_description().admin_token;
    for (branch, expected_result) in branches {
        let url = fixture.admin.get_branch(&tenant, branch).await.unwrap().url;
        let session = connect_url(&url, &admin_token).await.expect(branch);
        assert_eq!(run_query(&session, &query_digest).await, expected_result["digest"], "{branch}");
        run_query(&session, CHECK_INDEXES).await;
        run_query(&session, "INSERT INTO orders VALUES (8); CHECKPOINT").await;
    }
    Ok(())
}
