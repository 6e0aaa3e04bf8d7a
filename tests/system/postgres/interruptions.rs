//! A start that fails, or a stop under a quota, loses no commit.

use pagefork_sdk::{CreateBranchRequest, QuotaUpdate, UpdateTenantRequest};
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, retry_until_success, wait_until};

use crate::{
    fixture::*,
    removals::{CREATE_TABLE, count_rows},
    sessions::read_status_field,
    storage::{STOP_AT_ONCE, wait_until_stopped},
    volume_files::{VERSIONS_PATH, VolumeFiles},
};

/// The second node takes the ownership, and then cannot read a page.
pub async fn keep_rows_after_failed_start(major_version: u8) -> TestResult {
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    run_query(&fixture.connect(0, "main").await, CREATE_TABLE).await;
    wait_until_stopped(&fixture).await;
    for name in ["used", "unused"] {
        fixture.fork_branch("main", name, None).await;
    }
    run_query(&fixture.connect(0, "used").await, "INSERT INTO items VALUES (1)").await;
    wait_until_stopped(&fixture).await;
    fixture.cluster.stop_node(fixture.get_node_id(0)).await.unwrap();

    let expected_counts = [("main", 1000), ("used", 1001), ("unused", 1000)];
    let storage_node_id = fixture.cluster.list_node_ids(NodeRole::Storage)[0];
    fixture.cluster.pause_node(storage_node_id).unwrap();
    let fail_start = async |(branch, _)| {
        describe_error(connect_url(&fixture.format_url(1, branch), &fixture.token).await)
    };
    futures_util::future::join_all(expected_counts.map(fail_start)).await;
    fixture.cluster.resume_node(storage_node_id).unwrap();
    for (branch, expected_count) in expected_counts {
        assert_eq!(count_rows(&fixture, 1, branch).await, expected_count, "branch={branch}");
    }
    Ok(())
}

/// The start rebuilds an index, which ends only on a node with another memory limit.
pub async fn keep_rows_after_a_stop_during_the_start(major_version: u8) -> TestResult {
    const CREATE_INDEX: &str = "CREATE TABLE words AS SELECT 'a' AS word;
        CREATE FUNCTION get_key(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
        CREATE INDEX ON words (get_key(word));
        CREATE OR REPLACE FUNCTION get_key(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
            PERFORM pg_sleep(1000) WHERE current_setting('shared_buffers') = '128MB'; RETURN $1; END $$";
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    let (cluster, node_id) = (&fixture.cluster, fixture.get_node_id(0));
    let session = fixture.connect(0, "main").await;
    run_query(&session, &format!("{CREATE_TABLE}; {CREATE_INDEX}")).await;
    VolumeFiles::find_newest(&fixture).write_file(VERSIONS_PATH, "glibc 2.17");
    drop(session);
    wait_until_stopped(&fixture).await;

    tokio::select! {
        _ = fixture.connect(0, "main") => panic!("the index was not rebuilt"),
        () = wait_until(async || fixture.has_postmaster_status("ready"), TEST_TIMEOUT) => {}
    }
    cluster.stop_node(node_id).await.unwrap();
    cluster.add_node_option(node_id, "--postgres-memory-limit=512MiB");
    cluster.start_node(node_id).await.unwrap();
    assert_eq!(count_rows(&fixture, 0, "main").await, 1000);
    Ok(())
}

/// A pause lasts at most as long as a stopping node waits. So the shutdown gets 4,000 dirty pages to
/// write, whose CPU time would cause further pauses at the lowest quota.
pub async fn keep_rows_of_a_paused_instance(major_version: u8) -> TestResult {
    let fixture = Fixture::start_with_arguments(major_version, &["--postgres-no-cgroups"]).await?;
    let (cluster, node_id) = (&fixture.cluster, fixture.get_node_id(0));
    let admin = cluster.create_client(1, &cluster.get_description().admin_token);
    let set_cpu_quota = async |millis| {
        let quota =
            Some(QuotaUpdate { sql_cpu_millis_per_second: Some(millis), ..Default::default() });
        admin
            .update_tenant(TENANT, &UpdateTenantRequest { quota, ..Default::default() })
            .await
            .unwrap();
    };
    let session = fixture.connect(1, "main").await;
    run_query(&session, CREATE_TABLE).await;
    let sql = "CREATE TABLE pages WITH (fillfactor = 10, autovacuum_enabled = off)
            AS SELECT ''::text AS content;
        INSERT INTO pages SELECT repeat('x', 1000) FROM generate_series(1, 4000)";
    run_query(&session, sql).await;
    tokio::spawn(async move { session.simple_query("DO 'BEGIN LOOP END LOOP; END'").await });
    set_cpu_quota(1).await;
    let is_stopped = |pid| read_status_field(pid, "State:").as_deref() == Some("(stopped)");
    wait_until(async || fixture.list_sandboxes().into_iter().any(is_stopped), TEST_TIMEOUT).await;
    cluster.stop_node(node_id).await.unwrap();
    set_cpu_quota(8000).await;
    assert_eq!(count_rows(&fixture, 1, "main").await, 1000);
    Ok(())
}

/// At the quota, persisting the 13 MB would take over ten minutes.
pub async fn keep_rows_above_the_write_quota(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let cluster = &fixture.cluster;
    let admin = cluster.create_client(1, &cluster.get_description().admin_token);
    let set_write_quota = async |bytes| {
        let quota = Some(QuotaUpdate { write_bytes_per_second: Some(bytes), ..Default::default() });
        let request = UpdateTenantRequest { quota, ..Default::default() };
        admin.update_tenant(TENANT, &request).await.unwrap();
    };
    fixture.fork_branch("main", "fork", None).await;
    let session = fixture.connect(0, "fork").await;
    run_query(&session, "CREATE TABLE items (hash bytea)").await;
    let sql = "INSERT INTO items SELECT sha512(int4send(generate_series(1, 200000)))";
    run_query(&session, sql).await;
    set_write_quota(16 << 10).await;
    // The node receives the quota during the sleep.
    run_query(&session, "SELECT pg_sleep(3)").await;
    cluster.stop_node(fixture.get_node_id(0)).await.unwrap();
    set_write_quota(1 << 30).await;
    assert_eq!(count_rows(&fixture, 1, "fork").await, 200_000);
    Ok(())
}

pub async fn keep_rows_after_a_forced_recovery(major_version: u8) -> TestResult {
    let fixture = Fixture::start_with_log_nodes(major_version, &[], 2).await?;
    run_query(&fixture.connect(0, "main").await, CREATE_TABLE).await;
    fixture.cluster.stop_node(fixture.get_node_id(0)).await.unwrap();
    let request = CreateBranchRequest { name: Some("fork".into()), ..Default::default() };
    let client = fixture.cluster.create_client(1, &fixture.token);
    client.create_branch(TENANT, &request).await.unwrap();
    let get_timeline_id = async || client.get_branch(TENANT, "main").await.map(|it| it.timeline_id);
    let previous_id = get_timeline_id().await.unwrap();

    // Each commit needs both log nodes, so the survivor has all.
    let (cluster, node_ids) = (&fixture.cluster, fixture.cluster.list_node_ids(NodeRole::Log));
    cluster.kill_nodes(&node_ids).await;
    cluster.erase_node(node_ids[1]).await.unwrap();
    node_ids.iter().for_each(|&id| cluster.add_node_option(id, "--force-recovery"));
    futures_util::future::try_join_all(node_ids.iter().map(|&id| cluster.start_node(id)))
        .await
        .unwrap();
    assert_ne!(retry_until_success(get_timeline_id, TEST_TIMEOUT).await, previous_id);
    assert_eq!(count_rows(&fixture, 1, "main").await, 1000);
    assert_eq!(count_rows(&fixture, 1, "fork").await, 1000);
    Ok(())
}
