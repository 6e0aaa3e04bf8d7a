use std::{fs, os::unix::fs::MetadataExt, path::PathBuf, sync::atomic::Ordering::Relaxed};

use futures_util::future::join_all;
use pagefork_sdk::{QuotaUpdate, TokenAccess, UpdateTenantRequest};
use pagefork_test_support::{TEST_TIMEOUT, retry_until_success, wait_until};
use rustix::{
    io::{FdFlags, fcntl_setfd},
    process::{Pid, Signal, kill_process},
};
use tempfile::NamedTempFile;

use crate::{fixture::*, volume_files::VolumeFiles};

pub async fn limit_role_privileges(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let session = fixture.connect(0, "main").await;
    for sql in [
        "CREATE DATABASE shop TEMPLATE template0",
        "CREATE ROLE clerk; GRANT clerk TO postgres; SET ROLE clerk; RESET ROLE",
        "CREATE EXTENSION pgcrypto; CREATE EXTENSION pg_trgm; CREATE EXTENSION citext",
        "UPDATE pg_settings SET setting = '8192' WHERE name = 'work_mem'",
        "SET session_replication_role = replica",
        "SELECT now() AT TIME ZONE 'Europe/Zurich', 'a' < 'B' COLLATE \"de-x-icu\"",
    ] {
        run_query(&session, sql).await;
    }
    let url = fixture.format_url(0, "main").replace("/postgres", "/shop");
    let other_database = connect_url(&url, &fixture.token).await.unwrap();
    run_query(&other_database, "CREATE TABLE items AS SELECT pagefork_lsn()").await;

    let file = NamedTempFile::new().unwrap();
    let path = file.path().display();
    for sql in [
        format!("SELECT pg_read_file('{path}')"),
        format!("SELECT lo_import('{path}')"),
        format!("COPY (SELECT 1) TO '{path}'"),
        format!("COPY (SELECT 1) TO PROGRAM 'cat >{path}'"),
        format!("LOAD '{path}'"),
        format!("CREATE FUNCTION native() RETURNS void LANGUAGE c AS '{path}'"),
        format!("CREATE SUBSCRIPTION source CONNECTION 'host={path}' PUBLICATION items"),
        "CREATE EXTENSION dblink".into(),
        "GRANT pg_execute_server_program TO postgres".into(),
        "GRANT pg_read_server_files TO postgres".into(),
        "GRANT pg_write_server_files TO postgres".into(),
        "GRANT pagefork_admin TO postgres".into(),
        "CREATE ROLE privileged SUPERUSER".into(),
        "UPDATE pg_authid SET rolsuper = true".into(),
        "UPDATE pg_group SET groname = 'renamed' WHERE groname = 'clerk'".into(),
        "UPDATE pg_stat_database_conflicts SET datname = 'a' WHERE datname = 'shop'".into(),
        "WITH deleted AS (DELETE FROM pg_group WHERE groname = 'clerk') SELECT 1".into(),
        "CREATE VIEW groups AS TABLE pg_group; DELETE FROM groups WHERE groname = 'clerk'".into(),
        "SELECT FROM pg_group FOR UPDATE".into(),
        "ALTER SYSTEM SET fsync = off".into(),
        "ALTER ROLE postgres SET session_preload_libraries = ''".into(),
    ] {
        let error = describe_error(try_query(&session, &sql).await);
        assert!(error.starts_with("42501"), "{sql}: {error}");
    }
    Ok(())
}

/// Returns the `/proc` directories of the postmasters among the descendants of `pid`.
fn list_postmasters(pid: &str) -> Vec<PathBuf> {
    let directory = PathBuf::from(format!("/proc/{pid}"));
    if fs::read_to_string(directory.join("comm")).is_ok_and(|name| name == "postgres\n") {
        return vec![directory];
    }
    let threads = fs::read_dir(directory.join("task")).into_iter().flatten().flatten();
    let children = threads.flat_map(|thread| fs::read_to_string(thread.path().join("children")));
    children.collect::<String>().split_whitespace().flat_map(list_postmasters).collect()
}

fn list_node_postmasters(fixture: &Fixture) -> Vec<PathBuf> {
    list_postmasters(&fixture.cluster.get_node(fixture.get_node_id(0)).pid.to_string())
}

pub async fn separate_instances(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let request = create_tenant_request("other", major_version);
    let other = fixture.admin.create_tenant(&request).await.unwrap();
    let _sessions = [
        fixture.connect(0, "main").await,
        connect_url(&other.tenant.url, &other.token).await.unwrap(),
    ];
    let [first, second] = list_node_postmasters(&fixture).try_into().unwrap();
    let processes = [first, second, "/proc/self".into()];
    for name in ["mnt", "net", "pid", "ipc", "uts"] {
        let [a, b, c] =
            processes.each_ref().map(|it| fs::read_link(it.join("ns").join(name)).unwrap());
        assert!(a != b && b != c && a != c, "namespace={name}");
    }
    let [a, b, c] = processes.each_ref().map(|it| fs::metadata(it).unwrap().uid());
    assert!(c != 0 || (a != b && a != 0 && b != 0), "user IDs {a} and {b}");

    let host_file = NamedTempFile::new().unwrap();
    for process in &processes[..2] {
        let has_path = |path: &std::path::Path| {
            process.join("root").join(path.strip_prefix("/").unwrap()).exists()
        };
        assert!(has_path("/pagefork/postgresql.conf".as_ref()));
        assert!(!has_path(host_file.path()) && !has_path(fixture.cluster.get_data_directory()));
        let status = fs::read_to_string(process.join("status")).unwrap();
        assert_contains(&status, "CapEff:\t0000000000000000");
        assert_contains(&status, "NoNewPrivs:\t1");
        // Its network has no route, not even to its own loopback interface.
        assert!(!fs::read_to_string(process.join("net/fib_trie")).unwrap().contains("host"));
    }

    // The instances end with their spawner, which the node then replaces.
    let status = fs::read_to_string(processes[0].join("status")).unwrap();
    let spawner_pid =
        status.lines().find_map(|line| line.strip_prefix("PPid:\t")).unwrap().parse().unwrap();
    kill_process(Pid::from_raw(spawner_pid).unwrap(), Signal::KILL).unwrap();
    wait_until(async || !processes[0].exists() && !processes[1].exists(), TEST_TIMEOUT).await;
    let url = fixture.format_url(0, "main");
    let _session =
        retry_until_success(async || connect_url(&url, &fixture.token).await, TEST_TIMEOUT).await;
    let [postmaster] = list_node_postmasters(&fixture).try_into().unwrap();
    fixture.cluster.kill_node(fixture.get_node_id(0)).await;
    wait_until(async || !postmaster.exists(), TEST_TIMEOUT).await;
    Ok(())
}

pub async fn inherit_no_descriptor_of_the_node(major_version: u8) -> TestResult {
    let host_file = NamedTempFile::new().unwrap();
    fcntl_setfd(&host_file, FdFlags::empty()).unwrap();
    let fixture = Fixture::start(major_version).await?;
    let _session = fixture.connect(0, "main").await;
    let has_host_file = |process: PathBuf| {
        let mut descriptors = fs::read_dir(process.join("fd")).unwrap().flatten();
        descriptors.any(|it| fs::read_link(it.path()).is_ok_and(|path| path == host_file.path()))
    };
    let node_pid = fixture.cluster.get_node(fixture.get_node_id(0)).pid;
    assert!(has_host_file(format!("/proc/{node_pid}").into()));
    let [postmaster] = list_node_postmasters(&fixture).try_into().unwrap();
    assert!(!has_host_file(postmaster));
    Ok(())
}

pub async fn limit_memory_and_cpu(major_version: u8) -> TestResult {
    check_limits(major_version, true).await
}

pub async fn limit_memory_and_cpu_without_cgroups(major_version: u8) -> TestResult {
    check_limits(major_version, false).await
}

async fn check_limits(major_version: u8, uses_cgroups: bool) -> TestResult {
    let mut arguments = vec!["--postgres-memory-limit=128MiB"];
    arguments.extend((!uses_cgroups).then_some("--postgres-no-cgroups"));
    let fixture = Fixture::start_with_arguments(major_version, &arguments).await?;
    let session = fixture.connect(0, "main").await;
    let result = try_query(&session, "SELECT length(repeat('x', 200000000))").await;
    assert_contains(&describe_error(result), "53200 out of memory");

    let [postmaster] = list_node_postmasters(&fixture).try_into().unwrap();
    let has_cgroup = fs::read_to_string(postmaster.join("cgroup")).unwrap().contains("/instance-");
    if has_cgroup != uses_cgroups {
        assert!(uses_cgroups, "the node created a cgroup despite {arguments:?}");
        return Err(MissingRequirement("the query node is not permitted to create cgroups".into()));
    }
    // Each of these sessions is within the limit of a process, but their sum exceeds the instance's.
    run_query(&session, "CREATE TABLE items AS SELECT 1 AS id").await;
    let token = fixture.create_token(TokenAccess::Read, None).await.token;
    let url = fixture.format_url(0, "main");
    let fill_memory = "SELECT set_config('test.value', repeat('x', 20000000), false) IS NULL";
    let readers = join_all((0..10).map(async |_| connect_url(&url, &token).await.unwrap())).await;
    let results = join_all(readers.iter().map(|reader| try_query(reader, fill_memory))).await;
    let errors = Vec::from_iter(results.into_iter().filter(Result::is_err).map(describe_error));
    assert!(errors.len() >= 4, "the instance holds over 128 MiB");
    errors.iter().for_each(|error| assert_contains(error, "53200"));
    assert_eq!(run_query(&session, "SELECT id FROM items").await, "1");
    drop(readers);
    let allocate =
        async || try_query(&session, "SELECT length(repeat('x', 110000000 + id)) FROM items").await;
    retry_until_success(allocate, TEST_TIMEOUT).await;

    // A start alone makes too few file requests for the last check.
    run_query(&session, "CREATE TABLE pages AS SELECT generate_series(1, 1000000); CHECKPOINT")
        .await;

    // A quota can only lengthen the time, so this bound holds on a machine of any speed or load.
    let quota = Some(QuotaUpdate { sql_cpu_millis_per_second: Some(100), ..Default::default() });
    let request = UpdateTenantRequest { quota, ..Default::default() };
    fixture.admin.update_tenant(TENANT, &request).await.unwrap();
    let previous_seconds = fixture.read_metric("cpu_seconds_total").await;
    let result =
        try_query(&session, "SET statement_timeout = '5s'; DO 'BEGIN LOOP END LOOP; END'").await;
    assert_contains(&describe_error(result), "57014");
    let cpu_seconds = fixture.read_metric("cpu_seconds_total").await - previous_seconds;
    assert!(0.0 < cpu_seconds && cpu_seconds < 2.0, "cpu_seconds={cpu_seconds}");

    // The tenant also pays for the node's work on its files, which the metric excludes.
    let is_file_system_charged = async || {
        let charged_millis = fixture.admin.get_usage(TENANT).await.unwrap().sql_cpu_millis;
        charged_millis as f64 / 1000.0 > fixture.read_metric("cpu_seconds_total").await + 0.01
    };
    wait_until(is_file_system_charged, TEST_TIMEOUT).await;
    Ok(())
}

const MEMORY_LIMIT_OPTIONS: [[&str; 2]; 2] = [
    ["--postgres-memory-limit=128MiB", "--postgres-extensions=default"],
    ["--postgres-memory-limit=128MiB", "--postgres-no-cgroups"],
];

/// Each session frees about 50 MB below a block that stays allocated, which glibc does not return to the kernel.
pub async fn keep_the_instance_after_sessions_free_memory(major_version: u8) -> TestResult {
    const FREE_MEMORY: &str = "SELECT set_config('test.value', repeat('x', 100000), false) IS NULL
        FROM (SELECT array_agg(repeat('x', 1000) || id) AS texts FROM generate_series(1, 20000) AS id) AS input
        WHERE cardinality(texts) > 0";
    for options in MEMORY_LIMIT_OPTIONS {
        let fixture = Fixture::start_with_arguments(major_version, &options).await?;
        let session = fixture.connect(0, "main").await;
        run_query(&session, "CREATE TABLE items AS SELECT 1 AS id").await;
        let token = fixture.create_token(TokenAccess::Read, None).await.token;
        let url = fixture.format_url(0, "main");
        let readers =
            join_all((0..20).map(async |_| connect_url(&url, &token).await.unwrap())).await;
        for reader in &readers {
            run_query(reader, FREE_MEMORY).await;
        }
        assert_eq!(run_query(&session, "SELECT id FROM items").await, "1", "options={options:?}");
    }
    Ok(())
}

/// Each request frees less than causes a trim within a statement, and no commit follows that.
pub async fn charge_idle_sessions_for_no_freed_memory(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let sessions = join_all((0..90).map(|_| fixture.connect(0, "main"))).await;
    run_query(&sessions[0], "CREATE TABLE documents AS SELECT repeat(md5('a'), 140000) AS body")
        .await;
    for session in &sessions {
        let body = run_query(session, "BEGIN; SELECT body FROM documents").await;
        assert_eq!(body.len(), 32 * 140_000);
    }
    let sql = "SELECT length(repeat(body, 20)) FROM documents";
    assert_eq!(run_query(&sessions[0], sql).await, "89600000");
    Ok(())
}

/// The test lowers the instance's count of its allocations, so that none of them fails.
pub async fn kill_an_instance_at_twice_the_memory_limit(major_version: u8) -> TestResult {
    for options in MEMORY_LIMIT_OPTIONS {
        let fixture = Fixture::start_with_arguments(major_version, &options).await?;
        let sessions = join_all((0..12).map(|_| fixture.connect(0, "main"))).await;
        run_query(&sessions[0], "CREATE TABLE items AS SELECT 1 AS id").await;
        let files = VolumeFiles::find_newest(&fixture);
        files.memory.commit_table.allocated_bytes.store(-1 << 40, Relaxed);

        let fill_memory = "SELECT set_config('test.value', repeat('x', 25000000), false) IS NULL";
        join_all(sessions.iter().map(|session| try_query(session, fill_memory))).await;
        wait_until(async || sessions.iter().all(|session| session.is_closed()), TEST_TIMEOUT).await;
        let session = fixture.connect(0, "main").await;
        assert_eq!(run_query(&session, "SELECT id FROM items").await, "1", "options={options:?}");
    }
    Ok(())
}

pub async fn refuse_logins_near_the_memory_limit(major_version: u8) -> TestResult {
    for option in ["--postgres-extensions=default", "--postgres-no-cgroups"] {
        let fixture = Fixture::start_with_arguments(
            major_version,
            &["--postgres-memory-limit=256MiB", option],
        )
        .await?;
        let mut sessions = join_all((0..30).map(|_| fixture.connect(0, "main"))).await;
        let result = loop {
            match connect_url(&fixture.format_url(0, "main"), &fixture.token).await {
                Ok(session) => {
                    let fill_memory =
                        "SELECT set_config('test.value', repeat('x', 3000000), false) IS NULL";
                    run_query(sessions.push_mut(session), fill_memory).await
                }
                result => break result,
            };
        };
        assert_contains(
            &describe_error(result),
            "53300 too many sessions for the instance's memory",
        );
        join_all(sessions.iter().map(|session| run_query(session, "SELECT 1"))).await;
        let [postmaster] = list_node_postmasters(&fixture).try_into().unwrap();
        assert_contains(&fs::read_to_string(postmaster.join("status")).unwrap(), "Seccomp:\t2");
    }
    Ok(())
}

pub async fn refuse_installation_below_tmp(major_version: u8) -> TestResult {
    // Reports the missing requirement on a machine without sandboxes.
    drop(Fixture::start(major_version).await?);
    let directory = tempfile::TempDir::new_in("/tmp").unwrap();
    let path = directory.path().to_str().unwrap();
    write_installation_without_initdb(path, major_version);
    let cluster = start_cluster(&["--postgres-bin-dir", path], 1).await;
    let result = cluster.client.create_tenant(&create_tenant_request(TENANT, major_version)).await;
    assert_contains(&result.unwrap_err().to_string(), "outside /tmp");
    assert!(cluster.client.get_tenant(TENANT).await.is_err());
    Ok(())
}

pub async fn create_no_tenant_if_initdb_fails(major_version: u8) -> TestResult {
    // Reports the missing requirement on a machine without sandboxes.
    drop(Fixture::start(major_version).await?);
    let directory = tempfile::TempDir::new_in("/var/tmp").unwrap();
    let path = directory.path().to_str().unwrap();
    write_installation_without_initdb(path, major_version);
    let cluster = start_cluster(&["--postgres-bin-dir", path], 1).await;
    let result = cluster.client.create_tenant(&create_tenant_request(TENANT, major_version)).await;
    assert_contains(&result.unwrap_err().to_string(), "initdb");
    assert_eq!(cluster.client.get_tenant(TENANT).await.unwrap_err().get_status(), Some(404));
    Ok(())
}

fn write_installation_without_initdb(path: &str, major_version: u8) {
    let script = format!(
        "#!/bin/sh\nprintf '%s\\n' 'PostgreSQL {major_version}.99' {path} {path} {path} {path}"
    );
    for name in ["pg_config", "postgres"] {
        let program_path = format!("{path}/{name}");
        std::fs::write(&program_path, &script).unwrap();
        rustix::fs::chmod(program_path, rustix::fs::Mode::RWXU).unwrap();
    }
}

/// The node refuses both a new tenant and a login to an existing one.
pub async fn refuse_unsuitable_installations(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let (cluster, node_id) = (&fixture.cluster, fixture.get_node_id(0));
    let directory = tempfile::TempDir::new_in("/var/tmp").unwrap();
    let path = directory.path().to_str().unwrap();
    cluster.add_node_option(node_id, &format!("--postgres-bin-dir={path}"));
    for (program, [old_text, new_text], expected_text) in [
        ("pg_config", [".99", ".10 (Debian)"], "PostgreSQL 15.10 in"),
        ("pg_config", [".99", "beta99"], "upgrade it to 15.16"),
        ("postgres", ["printf", "exit 1;"], "a build with LZ4"),
    ] {
        write_installation_without_initdb(path, major_version);
        let program_path = directory.path().join(program);
        let script = std::fs::read_to_string(&program_path).unwrap().replace(old_text, new_text);
        std::fs::write(program_path, script).unwrap();
        cluster.stop_node(node_id).await.unwrap();
        cluster.start_node(node_id).await.unwrap();
        cluster.wait_until_serving().await.unwrap();
        let result =
            fixture.admin.create_tenant(&create_tenant_request("other", major_version)).await;
        assert_contains(&result.unwrap_err().to_string(), expected_text);
        let result = connect_url(&fixture.format_url(0, "main"), &fixture.token).await;
        assert_contains(&describe_error(result), expected_text);
    }
    Ok(())
}
