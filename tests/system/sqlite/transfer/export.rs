use std::{fs, process::Stdio};

use pagefork_sdk::{CreateTokenRequest, ExportOptions, TokenAccess};
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, assert_contains, wait_until};

use crate::transfer::fixture::*;

const LARGE_INSERT: &str =
    "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 800)
    INSERT INTO t(data) SELECT randomblob(100000) FROM n";

#[tokio::test(flavor = "multi_thread")]
async fn export_earlier_positions_and_replace_no_file_by_default() {
    let fixture = Fixture::start().await;
    let client = &fixture.cluster.client;
    let first_summary = summarize_database(&fixture.create_database("app.db", "", 500));
    fixture.import_file("acme", "app.db").await.unwrap();
    let lsn = client.get_branch("acme", "main").await.unwrap().head_lsn.to_string();
    // A timestamp resolves to a position up to a second before it.
    let time = jiff::Timestamp::now() + jiff::SignedDuration::from_millis(1100);
    wait_until(async || jiff::Timestamp::now() > time, TEST_TIMEOUT).await;
    client.execute_sql("acme", "main", "DELETE FROM t WHERE id > 5").await.unwrap();

    let export = async |arguments: &[&str]| {
        fixture.run_pagefork(&[&["export", "acme", "main"], arguments].concat()).await
    };
    export(&["lsn.db", "--lsn", &lsn]).await.unwrap();
    export(&["time.db", "--timestamp", &time.to_string()]).await.unwrap();
    assert_eq!(fixture.summarize_file("lsn.db"), first_summary);
    assert_eq!(fixture.summarize_file("time.db"), first_summary);
    let output = fixture.create_command(&["export", "acme", "main", "-"]).output().await.unwrap();
    fs::write(fixture.get_path("head.db"), output.stdout).unwrap();
    assert_eq!(fixture.summarize_file("head.db"), fixture.summarize_branch("acme", "main").await);

    fs::write(fixture.get_path("stale.db-wal"), "frames").unwrap();
    let files = list_files(fixture.directory.path());
    assert_contains(&export(&["app.db"]).await.unwrap_err(), "--force");
    assert_contains(&export(&["stale.db", "--force"]).await.unwrap_err(), "stale.db-wal");
    assert_contains(&export(&["new.db", "--lsn", "999999"]).await.unwrap_err(), "999999");
    assert_eq!(list_files(fixture.directory.path()), files);
}

#[tokio::test(flavor = "multi_thread")]
async fn leave_no_file_after_an_interrupted_export() {
    let fixture = Fixture::start().await;
    let client = &fixture.cluster.client;
    fixture.create_tenant("acme").await;
    client
        .execute_script("acme", "main", &format!("CREATE TABLE t(data); {LARGE_INSERT}"))
        .await
        .unwrap();
    let arguments = ["tenant", "update", "acme", "--quota", "read_pages_per_second=300"];
    fixture.run_pagefork(&arguments).await.unwrap();
    let is_limited = async || {
        let mut export = client.export_database("acme", "main", &Default::default()).await.unwrap();
        export.read_chunk().await.unwrap();
        client.get_usage("acme").await.unwrap().throttled_millis > 0
    };
    wait_until(is_limited, TEST_TIMEOUT).await;

    for kills_node in [false, true] {
        let mut command = fixture.create_command(&["export", "acme", "main", "out.db"]);
        let child = command.stderr(Stdio::piped()).spawn().unwrap();
        wait_until(async || !list_files(fixture.directory.path()).is_empty(), TEST_TIMEOUT).await;
        let node =
            fixture.cluster.get_description().list_nodes(NodeRole::Query).next().unwrap().pid;
        let (pid, signal) = match kills_node {
            true => (node, rustix::process::Signal::KILL),
            false => (child.id().unwrap(), rustix::process::Signal::INT),
        };
        let pid = rustix::process::Pid::from_raw(pid as i32).unwrap();
        rustix::process::kill_process(pid, signal).unwrap();
        let output = child.wait_with_output().await.unwrap();
        assert_contains(&String::from_utf8_lossy(&output.stderr), "interrupted");
        assert!(!output.status.success() && list_files(fixture.directory.path()).is_empty());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_the_position_of_a_slow_export_until_its_token_is_revoked() {
    let fixture = Fixture::start().await;
    let client = &fixture.cluster.client;
    fixture.run_pagefork(&["tenant", "create", "acme", "--retention", "1s"]).await.unwrap();
    client
        .execute_script("acme", "main", &format!("CREATE TABLE t(data); {LARGE_INSERT}"))
        .await
        .unwrap();
    fixture.run_pagefork(&["export", "acme", "main", "expected.db", "--raw"]).await.unwrap();
    let request = CreateTokenRequest { access: TokenAccess::Read, branch: None, ttl_seconds: None };
    let (token, options) =
        (client.create_token("acme", &request).await.unwrap(), ExportOptions::default());
    let reader = client.with_token(&token.token).unwrap();
    let mut revoked_export = reader.export_database("acme", "main", &options).await.unwrap();
    let mut export = client.export_database("acme", "main", &options).await.unwrap();
    client.revoke_token("acme", &token.id).await.unwrap();

    let mut stream = client.open_stream("acme", "main");
    let later_lsn = stream.execute("DELETE FROM t").await.unwrap().lsn;
    stream.execute("VACUUM").await.unwrap();
    let is_collectable = async || {
        let error = client.read_page("acme", "main", 0, later_lsn).await.err();
        error.is_some_and(|error| error.get_status() == Some(410))
    };
    wait_until(is_collectable, TEST_TIMEOUT).await;

    let mut content = Vec::new();
    while let Some(chunk) = export.read_chunk().await.unwrap() {
        content.extend_from_slice(&chunk);
    }
    assert!(content == fs::read(fixture.get_path("expected.db")).unwrap());
    while let Ok(chunk) = revoked_export.read_chunk().await {
        assert!(chunk.is_some(), "the export with a revoked token completed");
    }
}
