//! Only a crash or a new timeline empties unlogged tables.

use std::{fs, time::Duration};

use pagefork_sdk::{
    CreateBranchRequest, CreateTokenRequest, QuotaUpdate, ResetBranchRequest, TokenAccess,
    UndeleteBranchRequest, UpdateTenantRequest,
};
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, retry_until_success, wait_until};
use rustix::{
    mount::{MountFlags, UnmountFlags, mount, unmount},
    process::{Resource, Rlimit, Signal, kill_process, prlimit},
};
use tokio::time;

use crate::{
    fixture::*,
    sessions::{find_checkpointer, find_processes, read_status_field},
    storage::{STOP_AT_ONCE, find_versions_file, get_mount_point, wait_until_stopped},
};

const CREATE_TABLE: &str = "CREATE UNLOGGED TABLE cache AS SELECT generate_series(1, 1000) AS id";

async fn count_rows(fixture: &Fixture, node_index: usize, branch: &str) -> String {
    let url = fixture.format_url(node_index, branch);
    let connect = async || connect_url(&url, &fixture.token).await;
    run_query(&retry_until_success(connect, TEST_TIMEOUT).await, "SELECT count(*) FROM cache").await
}

/// The second node takes the ownership, and then cannot read a page.
pub async fn keep_rows_after_failed_start(major_version: u8) -> TestResult {
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    run_query(&fixture.connect(0, "main").await, CREATE_TABLE).await;
    wait_until_stopped(&fixture).await;
    for name in ["used", "unused"] {
        fixture.fork_branch("main", name, None).await;
    }
    run_query(&fixture.connect(0, "used").await, "INSERT INTO cache VALUES (1)").await;
    wait_until_stopped(&fixture).await;
    fixture.cluster.stop_node(fixture.get_node_id(0)).await.unwrap();

    let expected_counts = [("main", "1000"), ("used", "1"), ("unused", "0")];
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

/// The fork's volume is attached and released, because PostgreSQL cannot create its shared memory.
pub async fn empty_fork_after_failed_start(major_version: u8) -> TestResult {
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    run_query(&fixture.connect(0, "main").await, CREATE_TABLE).await;
    wait_until_stopped(&fixture).await;
    for name in ["fork", "sibling"] {
        fixture.fork_branch("main", name, None).await;
    }
    assert_eq!(count_rows(&fixture, 0, "sibling").await, "0");
    wait_until_stopped(&fixture).await;
    let limit = Rlimit { current: Some(0), maximum: Some(0) };
    for pid in fixture.list_zygotes() {
        prlimit(Some(pid), Resource::Fsize, limit).unwrap();
    }
    for pid in fixture.wait_for_prepared_sandboxes().await {
        prlimit(Some(pid), Resource::Nofile, limit).unwrap();
    }
    let result = connect_url(&fixture.format_url(0, "fork"), &fixture.token).await;
    assert_contains(&describe_error(result), "PostgreSQL did not start");
    assert_eq!(count_rows(&fixture, 1, "fork").await, "0");
    Ok(())
}

/// The client reconnects through the second node while the first one shuts its instance down.
pub async fn keep_rows_while_clients_reconnect(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let session = fixture.connect(1, "main").await;
    run_query(&session, CREATE_TABLE).await;
    let reconnect = async {
        try_query(&session, "SELECT pg_sleep(1000)").await.unwrap_err();
        fixture.connect(1, "main").await
    };
    let (_session, result) =
        tokio::join!(reconnect, fixture.cluster.stop_node(fixture.get_node_id(0)));
    result.unwrap();
    assert_eq!(count_rows(&fixture, 1, "main").await, "1000");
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
    fs::write(find_versions_file(&fixture), "glibc 2.17").unwrap();
    drop(session);
    wait_until_stopped(&fixture).await;

    tokio::select! {
        _ = fixture.connect(0, "main") => panic!("the index was not rebuilt"),
        () = wait_until(async || fixture.has_postmaster_status("ready"), TEST_TIMEOUT) => {}
    }
    cluster.stop_node(node_id).await.unwrap();
    cluster.add_node_option(node_id, "--postgres-memory-limit=512MiB");
    cluster.start_node(node_id).await.unwrap();
    assert_eq!(count_rows(&fixture, 0, "main").await, "1000");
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
    let sql = "CREATE UNLOGGED TABLE pages WITH (fillfactor = 10, autovacuum_enabled = off)
            AS SELECT ''::text AS content;
        INSERT INTO pages SELECT repeat('x', 1000) FROM generate_series(1, 4000)";
    run_query(&session, sql).await;
    tokio::spawn(async move { session.simple_query("DO 'BEGIN LOOP END LOOP; END'").await });
    set_cpu_quota(1).await;
    let is_stopped = |pid| read_status_field(pid, "State:").as_deref() == Some("(stopped)");
    wait_until(async || fixture.list_sandboxes().into_iter().any(is_stopped), TEST_TIMEOUT).await;
    cluster.stop_node(node_id).await.unwrap();
    set_cpu_quota(8000).await;
    assert_eq!(count_rows(&fixture, 1, "main").await, "1000");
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
    run_query(&session, "CREATE UNLOGGED TABLE cache (hash bytea)").await;
    set_write_quota(16 << 10).await;
    // The node receives the quota during the sleep.
    let sql =
        "INSERT INTO cache SELECT sha512(int4send(generate_series(1, 200000))); SELECT pg_sleep(3)";
    run_query(&session, sql).await;
    cluster.stop_node(fixture.get_node_id(0)).await.unwrap();
    set_write_quota(1 << 30).await;
    assert_eq!(count_rows(&fixture, 1, "fork").await, "200000");
    Ok(())
}

/// The test writes the init fork itself, because current minor releases also restore it from the WAL.
pub async fn persist_init_fork_of_a_sequence(major_version: u8) -> TestResult {
    const INIT_FORK_PATH: &str = "base/5/99999_init";
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    fixture.fork_branch("main", "parent", None).await;
    wait_until_stopped(&fixture).await;
    let session = fixture.connect(0, "parent").await;
    let find_path = |path: &str| find_versions_file(&fixture).with_file_name(path);
    let sql = "CREATE UNLOGGED SEQUENCE ids; SELECT pg_relation_filepath('ids') || '_init'";
    let page = fs::read(find_path(&run_query(&session, sql).await)).unwrap();
    fs::write(find_path(INIT_FORK_PATH), &page).unwrap();
    let lsn = run_query(&session, "SELECT pagefork_lsn()").await.parse().unwrap();
    fixture.fork_branch("parent", "child", Some(lsn)).await;
    let child_session = fixture.connect(0, "child").await;
    assert_eq!(run_query(&child_session, "SELECT nextval('ids')").await, "1");
    assert!(fs::read(find_path(INIT_FORK_PATH)).unwrap() == page);
    Ok(())
}

/// A missing spill directory stands in for a full disk.
pub async fn keep_rows_when_pages_cannot_spill(major_version: u8) -> TestResult {
    let fixture = Fixture::start_with_arguments(major_version, &["--memory-budget=256MiB"]).await?;
    let session = fixture.connect(0, "main").await;
    run_query(&session, CREATE_TABLE).await;
    fs::remove_dir(get_mount_point(&fixture).with_file_name("spill")).unwrap();
    let write_pages = async |persistence: &str, page_count: u32| {
        let sql = format!(
            "CREATE {persistence} TABLE pages (content text) WITH (fillfactor = 10);
            INSERT INTO pages SELECT repeat('x', 1000) FROM generate_series(1, {page_count}); CHECKPOINT"
        );
        try_query(&session, &sql).await
    };
    assert_contains(&describe_error(write_pages("TEMPORARY", 50_000).await), "53100");
    write_pages("", 4000).await.unwrap();
    assert_eq!(run_query(&session, "SELECT count(*) FROM cache").await, "1000");
    fixture.fork_branch("main", "fork", None).await;
    let fork_session = fixture.connect(1, "fork").await;
    assert_eq!(run_query(&fork_session, "SELECT count(*) FROM pages").await, "4000");
    Ok(())
}

pub async fn leave_the_disk_reserve_free(major_version: u8) -> TestResult {
    let fixture = Fixture::start_with_arguments(major_version, &["--memory-budget=256MiB"]).await?;
    let session = fixture.connect(0, "main").await;
    run_query(&session, "CREATE TEMPORARY TABLE pages (content text) WITH (fillfactor = 10)").await;
    let directory = get_mount_point(&fixture).with_file_name("spill");
    mount("tmpfs", &directory, "tmpfs", MountFlags::empty(), c"size=32m")
        .map_err(|cause| MissingRequirement(format!("cannot mount a tmpfs: {cause}")))?;
    let sql = "INSERT INTO pages SELECT repeat('x', 1000) FROM generate_series(1, 50000)";
    let result = try_query(&session, sql).await;
    let volume = rustix::fs::statvfs(&directory).unwrap();
    unmount(&directory, UnmountFlags::DETACH).unwrap();
    assert_contains(&describe_error(result), "53100");
    assert!(volume.f_bavail >= volume.f_blocks / 16, "f_bavail={}", volume.f_bavail);
    Ok(())
}

/// Each instance can take half of the remaining space.
pub async fn expect_failure_one_tenant_takes_all_temporary_space(major_version: u8) -> TestResult {
    const CREATE_PAGES: &str = "CREATE TEMPORARY TABLE pages (content text) WITH (fillfactor = 10)";
    let insert_pages = |count| {
        format!("INSERT INTO pages SELECT repeat('x', 1000) FROM generate_series(1, {count})")
    };
    let fixture = Fixture::start_with_arguments(major_version, &["--memory-budget=256MiB"]).await?;
    let request = create_tenant_request("other", major_version);
    let other = fixture.admin.create_tenant(&request).await.unwrap();
    let other_session = connect_url(&other.tenant.url, &other.token).await.unwrap();
    let directory = get_mount_point(&fixture).with_file_name("spill");
    mount("tmpfs", &directory, "tmpfs", MountFlags::empty(), c"size=96m")
        .map_err(|cause| MissingRequirement(format!("cannot mount a tmpfs: {cause}")))?;
    let use_table = format!("{CREATE_PAGES}; {}; DROP TABLE pages", insert_pages(4000));
    let first_result = try_query(&other_session, &use_table).await;
    let mut sessions = Vec::new();
    for name in (0..7).map(|index| format!("fork{index}")) {
        fixture.fork_branch("main", &name, None).await;
        let session = sessions.push_mut(fixture.connect(0, &name).await);
        run_query(session, CREATE_PAGES).await;
        try_query(session, &insert_pages(50_000)).await.unwrap_err();
    }
    let second_result = try_query(&other_session, &use_table).await;
    unmount(&directory, UnmountFlags::DETACH).unwrap();
    first_result.unwrap();
    assert_contains(&describe_error(second_result), "53100");
    Ok(())
}

/// The outage outlasts the checkpoint's stage, and every timeout of the commit that is in flight.
pub async fn keep_rows_during_a_long_log_outage(major_version: u8) -> TestResult {
    const OUTAGE_DURATION: Duration = Duration::from_secs(140);
    const LOAD_ROWS: &str = "CREATE TABLE items AS
        SELECT sha512(id::text::bytea) AS hash FROM generate_series(1, 100000) AS id";
    let fixture = Fixture::start(major_version).await?;
    let session = fixture.connect(0, "main").await;
    let quota = Some(QuotaUpdate { write_bytes_per_second: Some(1 << 20), ..Default::default() });
    let request = UpdateTenantRequest { quota, ..Default::default() };
    fixture.admin.update_tenant(TENANT, &request).await.unwrap();
    for sql in [CREATE_TABLE, LOAD_ROWS, "CHECKPOINT", "SELECT pg_sleep(2)"] {
        run_query(&session, sql).await;
    }
    let log_node_id = fixture.cluster.list_node_ids(NodeRole::Log)[0];
    fixture.cluster.pause_node(log_node_id).unwrap();
    let end_outage = async {
        time::sleep(OUTAGE_DURATION).await;
        fixture.cluster.resume_node(log_node_id).unwrap();
    };
    let _ = tokio::join!(session.simple_query("INSERT INTO items VALUES ('')"), end_outage);
    run_query(&fixture.connect(1, "main").await, "CREATE UNLOGGED SEQUENCE barrier").await;
    assert_eq!(count_rows(&fixture, 1, "main").await, "1000");
    Ok(())
}

pub async fn keep_rows_when_a_token_expires_during_its_commit(major_version: u8) -> TestResult {
    const TTL_SECONDS: u64 = 8;
    let fixture = Fixture::start(major_version).await?;
    let observer = fixture.connect(0, "main").await;
    run_query(&observer, &format!("{CREATE_TABLE}; CREATE TABLE items (id integer)")).await;
    let request = CreateTokenRequest {
        access: TokenAccess::Write,
        branch: None,
        ttl_seconds: Some(TTL_SECONDS),
    };
    let token = fixture.admin.create_token(TENANT, &request).await.unwrap();
    let writer = connect_url(&fixture.format_url(0, "main"), &token.token).await.unwrap();
    run_query(&writer, "BEGIN; INSERT INTO items VALUES (1)").await;
    let log_node_id = fixture.cluster.list_node_ids(NodeRole::Log)[0];
    fixture.cluster.pause_node(log_node_id).unwrap();
    assert!(try_query(&writer, "COMMIT").await.is_err(), "the session must end with its token");
    // A revoked token's commit is discarded after 5 s.
    time::sleep(Duration::from_secs(8)).await;
    fixture.cluster.resume_node(log_node_id).unwrap();
    assert_eq!(run_query(&observer, "BEGIN; LOCK items; TABLE items").await, "1");
    assert_eq!(count_rows(&fixture, 0, "main").await, "1000");
    Ok(())
}

/// A client reconnects as soon as its session ends, as a pool does.
pub async fn keep_rows_after_an_undelete(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let admin_token = fixture.cluster.get_description().admin_token;
    let admin = fixture.cluster.create_client(1, &admin_token);
    let remove_branch = async |name: &str, arguments: &[&str]| {
        let session = fixture.connect(0, name).await;
        run_query(&session, CREATE_TABLE).await;
        let reconnect = async {
            try_query(&session, "SELECT pg_sleep(1000)").await.unwrap_err();
            connect_url(&fixture.format_url(0, name), &fixture.token).await
        };
        let mut command = fixture.create_pagefork_command(arguments);
        command.env("PAGEFORK_URL", admin.get_url()).env("PAGEFORK_TOKEN", &admin_token);
        let _ = tokio::join!(reconnect, run_command(&mut command));
    };
    for operation in ["delete", "reset"] {
        fixture.fork_branch("main", operation, None).await;
        remove_branch(operation, &["branch", operation, TENANT, operation]).await;
        let new_name = format!("undone-{operation}");
        let request =
            UndeleteBranchRequest { new_name: Some(new_name.clone()), ..Default::default() };
        admin.undelete_branch(TENANT, operation, &request).await.unwrap();
        assert_eq!(count_rows(&fixture, 1, &new_name).await, "1000", "operation={operation}");
    }
    remove_branch("main", &["tenant", "delete", TENANT, "--yes"]).await;
    admin.undelete_tenant(TENANT, &Default::default()).await.unwrap();
    for name in ["main", "undone-delete"] {
        assert_eq!(count_rows(&fixture, 0, name).await, "1000", "branch={name}");
    }
    Ok(())
}

/// A client reconnects as soon as its session ends, as a pool does.
pub async fn keep_rows_after_an_expiry(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let url = fixture.fork_branch("main", "staging", None).await;
    let mut session = fixture.connect(0, "staging").await;
    run_query(&session, CREATE_TABLE).await;
    let arguments = ["branch", "update", TENANT, "staging", "--ttl", "15s"];
    run_command(&mut fixture.create_pagefork_command(&arguments)).await;
    loop {
        try_query(&session, "SELECT pg_sleep(1000)").await.unwrap_err();
        let Ok(next_session) = connect_url(&url, &fixture.token).await else { break };
        session = next_session;
    }
    let is_expired = async || fixture.admin.get_branch(TENANT, "staging").await.is_err();
    wait_until(is_expired, TEST_TIMEOUT).await;
    fixture.admin.undelete_branch(TENANT, "staging", &Default::default()).await.unwrap();
    assert_eq!(count_rows(&fixture, 1, "staging").await, "1000");
    Ok(())
}

/// The log is idle, so its last entry precedes the timestamp.
pub async fn keep_rows_after_a_reset_to_a_recent_timestamp(major_version: u8) -> TestResult {
    const IDLE_SECONDS: u64 = 3;
    let fixture = Fixture::start(major_version).await?;
    fixture.fork_branch("main", "staging", None).await;
    let session = fixture.connect(0, "staging").await;
    run_query(&session, CREATE_TABLE).await;
    let select_time =
        format!(r#"SELECT to_char(now() + '{IDLE_SECONDS} s', 'YYYY-MM-DD"T"HH24:MI:SS.US"Z"')"#);
    let timestamp = Some(run_query(&session, &select_time).await.parse().unwrap());
    time::sleep(Duration::from_secs(IDLE_SECONDS)).await;
    let request =
        ResetBranchRequest { source: Some("main".into()), timestamp, ..Default::default() };
    fixture.admin.reset_branch(TENANT, "staging", &request).await.unwrap();
    let request = UndeleteBranchRequest { new_name: Some("former".into()), ..Default::default() };
    fixture.admin.undelete_branch(TENANT, "staging", &request).await.unwrap();
    assert_eq!(count_rows(&fixture, 0, "former").await, "1000");
    Ok(())
}

/// The second node's start has not listed the branch's files. Each outage outlasts a timeout of the removal's first steps.
pub async fn keep_rows_after_a_deletion_during_an_outage(major_version: u8) -> TestResult {
    for (role, outage_seconds) in [(NodeRole::Storage, 8), (NodeRole::Log, 16)] {
        let fixture = Fixture::start(major_version).await?;
        let cluster = &fixture.cluster;
        fixture.fork_branch("main", "staging", None).await;
        run_query(&fixture.connect(0, "staging").await, CREATE_TABLE).await;
        cluster.stop_node(fixture.get_node_id(0)).await.unwrap();
        assert_eq!(count_rows(&fixture, 1, "staging").await, "1000");
        let admin = cluster.create_client(1, &cluster.get_description().admin_token);
        let node_id = cluster.list_node_ids(role)[0];
        cluster.pause_node(node_id).unwrap();
        let end_outage = async {
            time::sleep(Duration::from_secs(outage_seconds)).await;
            cluster.resume_node(node_id).unwrap();
        };
        let delete_branch = async || admin.delete_branch(TENANT, "staging", false).await;
        tokio::join!(retry_until_success(delete_branch, TEST_TIMEOUT), end_outage);
        admin.undelete_branch(TENANT, "staging", &Default::default()).await.unwrap();
        assert_eq!(count_rows(&fixture, 1, "staging").await, "1000", "role={role:?}");
    }
    Ok(())
}

/// A paused backend delays the stop of `slow`. Meanwhile a client of `main` reconnects, and one of `idle` connects.
pub async fn keep_rows_after_a_slow_deletion_of_a_tenant(major_version: u8) -> TestResult {
    delete_tenant_during_logins(major_version, Duration::from_secs(8)).await
}

/// The stop of `slow` ends as soon as the client of `idle` has connected.
pub async fn keep_rows_after_a_fast_deletion_of_a_tenant(major_version: u8) -> TestResult {
    delete_tenant_during_logins(major_version, Duration::ZERO).await
}

async fn delete_tenant_during_logins(major_version: u8, min_stop_duration: Duration) -> TestResult {
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    for name in ["idle", "slow"] {
        fixture.fork_branch("main", name, None).await;
    }
    run_query(&fixture.connect(0, "idle").await, CREATE_TABLE).await;
    wait_until_stopped(&fixture).await;
    let slow_session = fixture.connect(0, "slow").await;
    run_query(&slow_session, CREATE_TABLE).await;
    let [_, backend] = find_processes(&fixture, &slow_session).await;
    let session = fixture.connect(0, "main").await;
    run_query(&session, CREATE_TABLE).await;
    kill_process(backend, Signal::STOP).unwrap();
    let use_branches = async {
        try_query(&session, "SELECT pg_sleep(1000)").await.unwrap_err();
        let connect =
            async |branch| connect_url(&fixture.format_url(0, branch), &fixture.token).await;
        let resume_backend = async {
            let (idle_session, ()) = tokio::join!(connect("idle"), time::sleep(min_stop_duration));
            kill_process(backend, Signal::CONT).unwrap();
            idle_session
        };
        tokio::join!(connect("main"), resume_backend)
    };
    let delete_tenant = async || fixture.admin.delete_tenant(TENANT, false).await;
    drop(tokio::join!(retry_until_success(delete_tenant, TEST_TIMEOUT), use_branches));
    fixture.admin.undelete_tenant(TENANT, &Default::default()).await.unwrap();
    for name in ["main", "idle", "slow"] {
        assert_eq!(count_rows(&fixture, 0, name).await, "1000", "branch={name}");
    }
    Ok(())
}

/// A paused checkpointer delays the idle stop of `main` until the deletion has ended the session of `fork`.
/// A paused controller then delays the deletion, while a client connects to `main`.
pub async fn keep_rows_after_a_deletion_during_an_idle_stop(major_version: u8) -> TestResult {
    const OUTAGE_DURATION: Duration = Duration::from_secs(6);
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    fixture.fork_branch("main", "fork", None).await;
    wait_until_stopped(&fixture).await;
    let session = fixture.connect(0, "main").await;
    run_query(&session, CREATE_TABLE).await;
    let checkpointer = find_checkpointer(&fixture, &session).await;
    let fork_session = fixture.connect(0, "fork").await;
    run_query(&fork_session, CREATE_TABLE).await;
    kill_process(checkpointer, Signal::STOP).unwrap();
    drop(session);
    wait_until(async || fixture.has_postmaster_status("stopping"), TEST_TIMEOUT).await;
    let controller_id = fixture.cluster.list_node_ids(NodeRole::Controller)[0];
    let connect_during_outage = async {
        try_query(&fork_session, "SELECT pg_sleep(1000)").await.unwrap_err();
        fixture.cluster.pause_node(controller_id).unwrap();
        kill_process(checkpointer, Signal::CONT).unwrap();
        let end_outage = async {
            time::sleep(OUTAGE_DURATION).await;
            fixture.cluster.resume_node(controller_id).unwrap();
        };
        let url = fixture.format_url(0, "main");
        tokio::join!(connect_url(&url, &fixture.token), end_outage)
    };
    let delete_tenant = async || fixture.admin.delete_tenant(TENANT, false).await;
    drop(tokio::join!(retry_until_success(delete_tenant, TEST_TIMEOUT), connect_during_outage));
    fixture.admin.undelete_tenant(TENANT, &Default::default()).await.unwrap();
    assert_eq!(count_rows(&fixture, 0, "main").await, "1000");
    Ok(())
}

pub async fn keep_sessions_after_a_refused_removal(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    run_query(&fixture.connect(0, "main").await, CREATE_TABLE).await;
    fixture.fork_branch("main", "fork", None).await;
    let sessions = [fixture.connect(0, "main").await, fixture.connect(0, "fork").await];
    let token = fixture.create_token(TokenAccess::Write, None).await.token;
    fixture.admin.delete_branch(TENANT, "main", false).await.unwrap_err();
    fixture
        .cluster
        .create_client(1, &token)
        .delete_branch(TENANT, "fork", false)
        .await
        .unwrap_err();
    let request = ResetBranchRequest { lsn: Some(1 << 50), ..Default::default() };
    fixture.admin.reset_branch(TENANT, "fork", &request).await.unwrap_err();
    for session in sessions {
        run_query(&session, "TABLE cache").await;
    }
    Ok(())
}

pub async fn keep_sessions_after_a_replayed_tenant_deletion(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let admin = fixture.admin.with_idempotency_key("deletion").unwrap();
    admin.delete_tenant(TENANT, false).await.unwrap();
    let request = create_tenant_request(TENANT, major_version);
    let token = fixture.admin.create_tenant(&request).await.unwrap().token;
    let session = connect_url(&fixture.format_url(0, "main"), &token).await.unwrap();
    run_query(&session, CREATE_TABLE).await;
    admin.delete_tenant(TENANT, false).await.unwrap();
    assert_eq!(run_query(&session, "SELECT count(*) FROM cache").await, "1000");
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
    assert_eq!(count_rows(&fixture, 1, "main").await, "1000");
    assert_eq!(count_rows(&fixture, 1, "fork").await, "0");
    Ok(())
}
