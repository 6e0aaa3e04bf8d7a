use serde_json::Value;

use crate::fixture::*;

/// Backs up a running branch twice, and restores it into another cluster under another name.
pub async fn restore_running_branches(major_version: u8) -> TestResult {
    let directory = tempfile::tempdir().unwrap();
    let run_backup = async |fixture: &Fixture, arguments: &[&str]| {
        let mut command = fixture.create_pagefork_command(&[&["backup"], arguments].concat());
        command.env("PAGEFORK_TOKEN", fixture.cluster.get_description().admin_token);
        let output = run_command(command.arg("--json").arg(directory.path())).await;
        serde_json::from_str::<Value>(&output).unwrap()
    };
    let source = Fixture::start(major_version).await?;
    let main = source.connect(0, "main").await;
    let script = "CREATE TABLE unchanged WITH (fillfactor = 10, autovacuum_enabled = off)
        AS SELECT repeat('x', 1000) FROM generate_series(1, 3000);
        CHECKPOINT;
        SET pagefork.debug_persist_files = on;
        CREATE TABLE items (id integer PRIMARY KEY, name text);
        INSERT INTO items SELECT id, md5(id::text) FROM generate_series(1, 20000) id;
        CREATE TABLE dropped AS TABLE items";
    run_query(&main, script).await;
    let first = run_backup(&source, &["create"]).await;
    source.fork_branch("main", "fork", None).await;
    let fork = source.connect(1, "fork").await;
    run_query(&fork, "DELETE FROM items WHERE id <= 100").await;
    run_query(&main, "DROP TABLE dropped; UPDATE items SET name = 'new' WHERE id = 7").await;
    let sql = "SET enable_seqscan = off; SELECT md5(string_agg(name, '' ORDER BY id)) FROM items";
    let expected_digests = [run_query(&main, sql).await, run_query(&fork, sql).await];
    let second = run_backup(&source, &["create"]).await;
    let [first_count, second_count] = [first, second].map(|it| it["read_pages"].as_u64().unwrap());
    assert!(
        second_count < first_count / 2,
        "{second_count} of {first_count} pages were read again"
    );
    drop((main, fork, source));

    let target = Fixture::start(major_version).await?;
    run_backup(&target, &["restore", "--tenant=acme", "--as=copy"]).await;
    let tenant = target.admin.get_tenant("copy").await.unwrap();
    assert_eq!(tenant.postgres_version, Some(major_version));
    let token = target.admin.rotate_tokens("copy").await.unwrap().token;
    for (branch, expected_digest) in ["main", "fork"].into_iter().zip(expected_digests) {
        let url = target.admin.get_branch("copy", branch).await.unwrap().url;
        let client = connect_url(&url, &token).await.unwrap();
        assert_eq!(run_query(&client, sql).await, expected_digest);
        run_query(&client, "CREATE TABLE more AS TABLE items").await;
    }
    Ok(())
}
