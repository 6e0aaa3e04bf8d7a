//! Instances that are cloned from their tenant's suspended postmaster.

use std::{collections::BTreeSet, fs, os::unix::fs::MetadataExt, path::PathBuf};

use futures_util::future::join_all;
use pagefork_test_support::{TEST_TIMEOUT, retry_until_success, wait_until};
use rustix::process::{Pid, Signal, geteuid, getpriority_process, kill_process};
use tokio_postgres::Client;

use crate::{
    fixture::*,
    sessions::{find_checkpointer, find_child, read_status_field},
    volume_files::VolumeFiles,
};

/// Returns a session on a new fork of `main`, and that fork's postmaster.
pub async fn start_fork(fixture: &Fixture, name: &str) -> (Client, Pid) {
    let list_postmasters = || {
        // The sandbox of a stopped instance, or a surplus prepared one, can exit at any time.
        let is_postmaster =
            |&pid: &Pid| read_status_field(pid, "Name:").is_some_and(|name| name == "postgres");
        Vec::from_iter(fixture.list_sandboxes().into_iter().filter(is_postmaster))
    };
    let previous_pids = list_postmasters();
    fixture.fork_branch("main", name, None).await;
    let session = fixture.connect(0, name).await;
    (session, list_postmasters().into_iter().find(|pid| !previous_pids.contains(pid)).unwrap())
}

fn read_process_file(pid: Pid, name: &str) -> String {
    fs::read_to_string(format!("/proc/{pid}/{name}")).unwrap()
}

fn read_namespace(pid: Pid, name: &str) -> PathBuf {
    fs::read_link(format!("/proc/{pid}/ns/{name}")).unwrap()
}

/// The address is random in each `execve`, so it identifies the zygote.
fn read_program_address(pid: Pid) -> String {
    read_process_file(pid, "maps").split('-').next().unwrap().to_owned()
}

/// Returns the identities of its writable shared mappings, sockets and pipes.
fn list_shareable_objects(pid: Pid) -> BTreeSet<String> {
    let maps = read_process_file(pid, "maps");
    let mappings = maps.lines().filter(|line| line.contains("rw-s"));
    let inodes = mappings.map(|line| line.split_whitespace().skip(3).take(2).collect());
    let descriptors = fs::read_dir(format!("/proc/{pid}/fd")).unwrap();
    let targets = descriptors.flat_map(|entry| fs::read_link(entry.unwrap().path()));
    let names = targets.map(|path| path.display().to_string());
    names.filter(|it| it.starts_with("socket:") || it.starts_with("pipe:")).chain(inodes).collect()
}

pub async fn share_no_state_between_clones(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let parent_session = fixture.connect(0, "main").await;
    run_query(&parent_session, "CREATE TABLE items AS SELECT 1 AS id").await;
    let (first_session, first) = start_fork(&fixture, "first").await;
    let (second_session, second) = start_fork(&fixture, "second").await;
    let address = read_program_address(first);
    assert_eq!(read_program_address(second), address);
    let mut zygotes = fixture.list_zygotes().into_iter();
    let zygote = zygotes.find(|&pid| read_program_address(pid) == address).unwrap();
    assert!(!read_process_file(zygote, "maps").contains("/memfd:instance"));
    assert_ne!(read_namespace(zygote, "user"), fs::read_link("/proc/self/ns/user").unwrap());

    for (a, b) in [(first, second), (first, zygote)] {
        let objects = list_shareable_objects(a);
        assert!(
            objects.len() >= 4 && objects.is_disjoint(&list_shareable_objects(b)),
            "{objects:?}"
        );
        for name in ["mnt", "pid"] {
            assert_ne!(read_namespace(a, name), read_namespace(b, name));
        }
        // They share the other namespaces. The unit test of the filter shows that no call can use those.
        assert_eq!(read_status_field(a, "Seccomp:").unwrap(), "2");
        assert!(!read_process_file(a, "maps").contains("SYSV"));
        let user_ids = [a, b].map(|pid| fs::metadata(format!("/proc/{pid}")).unwrap().uid());
        assert!(!geteuid().is_root() || user_ids[0] != user_ids[1]);
    }
    assert_eq!(read_process_file(first, "oom_score_adj"), "1000\n");
    for field in ["CapInh:", "CapPrm:", "CapEff:", "CapAmb:"] {
        assert_eq!(read_status_field(first, field).unwrap(), "0000000000000000", "{field}");
    }
    for function in ["random()", "gen_random_uuid()", "pg_postmaster_start_time()"] {
        let sql = format!("SELECT {function}");
        assert_ne!(run_query(&first_session, &sql).await, run_query(&second_session, &sql).await);
    }

    // A clone outlives its zygote, and the next fork gets a new zygote.
    kill_process(zygote, Signal::KILL).unwrap();
    wait_until(async || !fixture.list_zygotes().contains(&zygote), TEST_TIMEOUT).await;
    run_query(&first_session, "INSERT INTO items VALUES (2); CHECKPOINT").await;
    let (third_session, third) = start_fork(&fixture, "third").await;
    assert_ne!(read_program_address(third), address);
    assert_eq!(run_query(&third_session, "SELECT count(*) FROM items").await, "1");

    // An unresponsive zygote only delays a start. A replacement would add work to a slow node.
    fixture.list_zygotes().into_iter().for_each(|pid| kill_process(pid, Signal::STOP).unwrap());
    let (fourth_session, fourth) = start_fork(&fixture, "fourth").await;
    assert_eq!(read_program_address(fourth), read_program_address(third));
    assert_eq!(run_query(&fourth_session, "SELECT count(*) FROM items").await, "1");
    Ok(())
}

pub async fn reuse_only_the_cgroup_of_an_ended_instance(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let (_first_session, first) = start_fork(&fixture, "first").await;
    let (_second_session, second) = start_fork(&fixture, "second").await;
    let [first_cgroup, second_cgroup] = [first, second].map(|it| read_process_file(it, "cgroup"));
    if !first_cgroup.contains("/instance-") {
        return Err(MissingRequirement("the query node cannot create cgroups".into()));
    }
    assert_ne!(first_cgroup, second_cgroup);
    fixture.admin.delete_branch(TENANT, "first", false).await.unwrap();
    let (mut sessions, mut cgroups) = (Vec::new(), BTreeSet::from([second_cgroup]));
    let start_until_reuse = async {
        while !cgroups.contains(&first_cgroup) {
            let (session, pid) = start_fork(&fixture, &format!("fork-{}", sessions.len())).await;
            assert!(cgroups.insert(read_process_file(pid, "cgroup")));
            sessions.push(session);
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, start_until_reuse).await.unwrap();
    assert!(!fixture.list_sandboxes().contains(&first));
    let (_last_session, last) = start_fork(&fixture, "last").await;
    assert!(!cgroups.contains(&read_process_file(last, "cgroup")));
    Ok(())
}

pub async fn give_sessions_their_priority_and_all_cpus(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let (session, postmaster) = start_fork(&fixture, "fork").await;
    let backend = find_child(postmaster, &run_query(&session, "SELECT pg_backend_pid()").await);
    assert!(getpriority_process(Some(backend)).unwrap() >= 5);
    let node = Pid::from_raw(fixture.cluster.get_node(fixture.get_node_id(0)).pid as i32).unwrap();
    let has_all_cpus = async || {
        let cpus = [node, postmaster, backend].map(|it| read_status_field(it, "Cpus_allowed:"));
        cpus[0] == cpus[1] && cpus[0] == cpus[2]
    };
    wait_until(has_all_cpus, TEST_TIMEOUT).await;
    Ok(())
}

pub async fn map_libraries_at_their_first_use(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let parent_session = fixture.connect(0, "main").await;
    run_query(&parent_session, "CREATE TABLE items (id integer PRIMARY KEY, name text)").await;
    let (_first_session, postmaster) = start_fork(&fixture, "fork").await;
    for (sql, expected_result) in [
        ("SELECT (xpath('/a/text()', '<a>b</a>'))[1]", "b"),
        ("SELECT 'a' < 'B' COLLATE \"en-x-icu\"", "t"),
        ("SELECT left(encode(sha256('a'), 'hex'), 8)", "ca978112"),
        ("DO $$ BEGIN END $$; SELECT 1", "1"),
    ] {
        let session = fixture.connect(0, "fork").await;
        run_query(&session, "INSERT INTO items SELECT count(*), 'a' FROM items").await;
        let backend = find_child(postmaster, &run_query(&session, "SELECT pg_backend_pid()").await);
        let has_library = || read_process_file(backend, "maps").contains("libxml2");
        assert!(!has_library());
        assert_eq!(run_query(&session, sql).await, expected_result);
        assert!(has_library(), "{sql}");
    }
    Ok(())
}

/// A clone gets the tables of `SERIALIZABLE` at their first access.
pub async fn detect_write_skew_in_new_clones(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let parent_session = fixture.connect(0, "main").await;
    run_query(&parent_session, "CREATE TABLE items AS SELECT generate_series(1, 8) AS id").await;
    for name in ["first", "second"] {
        fixture.fork_branch("main", name, None).await;
        let observer = fixture.connect(0, name).await;
        let sessions = join_all((0..8).map(|_| fixture.connect(0, name))).await;
        let read_and_write = async |(session, id)| {
            run_query(session, "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT sum(id) FROM items")
                .await;
            run_query(session, &format!("UPDATE items SET id = -id WHERE id = {id}")).await;
        };
        join_all(sessions.iter().zip(1..).map(read_and_write)).await;
        let count_holders = "SELECT count(DISTINCT pid) FROM pg_locks WHERE mode = 'SIReadLock'";
        assert_eq!(run_query(&observer, count_holders).await, "8");
        run_query(&sessions[0], "COMMIT").await;
        for session in &sessions[1..] {
            assert_contains(&describe_error(try_query(session, "COMMIT").await), "40001");
        }
    }
    Ok(())
}

pub async fn keep_a_zygote_only_for_repeated_starts(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let run_fork = async |name| {
        let (_session, postmaster) = start_fork(&fixture, name).await;
        let address = read_program_address(postmaster);
        fixture.admin.delete_branch(TENANT, name, false).await.unwrap();
        wait_until(async || !fixture.list_sandboxes().contains(&postmaster), TEST_TIMEOUT).await;
        address
    };
    let first_address = run_fork("first").await;
    let has_first_address = |pid| {
        fs::read_to_string(format!("/proc/{pid}/maps"))
            .is_ok_and(|it| it.starts_with(&first_address))
    };
    wait_until(async || !fixture.list_zygotes().into_iter().any(has_first_address), TEST_TIMEOUT)
        .await;
    // The zygote's own expiry would make the next start a first one again.
    assert_eq!(run_fork("second").await, run_fork("third").await);
    Ok(())
}

pub async fn refuse_an_invalid_control_file(major_version: u8) -> TestResult {
    /// A change of this field makes the node persist the file.
    const REDO_OFFSET: usize = 40;
    let fixture = Fixture::start(major_version).await?;
    // A checkpoint would repair the file.
    let session = fixture.connect(0, "main").await;
    kill_process(find_checkpointer(&fixture, &session).await, Signal::STOP).unwrap();
    let files = VolumeFiles::find_newest(&fixture);
    let mut page = files.read_file("global/pg_control");
    page[REDO_OFFSET] ^= 1;
    files.write_file("global/pg_control", page);
    let fail_start = async || {
        let url = fixture.admin.create_branch(TENANT, &Default::default()).await.unwrap().url;
        connect_url(&url, &fixture.token).await.err().ok_or("the fork has started")
    };
    let error = retry_until_success(fail_start, TEST_TIMEOUT).await;
    assert_contains(&describe_error::<()>(Err(error)), "incorrect checksum in control file");
    assert_eq!(fixture.read_metric("failed_logins_total").await, 1.0);
    Ok(())
}

pub async fn replace_zygote_after_an_upgrade(major_version: u8) -> TestResult {
    let pg_config =
        Fixture::start(major_version).await?.installation.bin_directory.join("pg_config");
    // The same server, with an empty library directory that this test can change.
    let directory = tempfile::TempDir::new_in("/var/tmp").unwrap();
    let (path, pg_config) = (directory.path().to_str().unwrap(), pg_config.display());
    let script = format!(
        "#!/bin/sh\n{pg_config} --version --bindir; echo {path}; {pg_config} --pkglibdir --sharedir"
    );
    fs::write(format!("{path}/pg_config"), script).unwrap();
    rustix::fs::chmod(format!("{path}/pg_config"), rustix::fs::Mode::RWXU).unwrap();
    let fixture =
        Fixture::start_with_arguments(major_version, &["--postgres-bin-dir", path]).await?;
    let (_first_session, first) = start_fork(&fixture, "first").await;
    let (_second_session, second) = start_fork(&fixture, "second").await;
    fs::write(format!("{path}/libupgraded.so"), "").unwrap();
    let (_third_session, third) = start_fork(&fixture, "third").await;
    let [first, second, third] = [first, second, third].map(read_program_address);
    assert!(first == second && second != third, "addresses: {first}, {second}, {third}");
    Ok(())
}

pub async fn start_the_checkpointer_on_demand(major_version: u8) -> TestResult {
    const COUNT_CHECKPOINTERS: &str =
        "SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'checkpointer'";
    let fixture = Fixture::start(major_version).await?;
    run_query(&fixture.connect(0, "main").await, "CREATE TABLE items (id integer)").await;
    // The last one passes `max_wal_size` with few records, and does not wait for its checkpoint.
    let write_much_wal = "SELECT count(pg_logical_emit_message(true, 'a', repeat('a', 4000000))) \
                           FROM generate_series(1, 40)";
    for (index, sql) in [
        "CHECKPOINT",
        "DROP TABLE items",
        "CREATE DATABASE other STRATEGY file_copy",
        write_much_wal,
    ]
    .into_iter()
    .enumerate()
    {
        let (session, _) = start_fork(&fixture, &format!("fork-{index}")).await;
        assert_eq!(run_query(&session, COUNT_CHECKPOINTERS).await, "0");
        run_query(&session, sql).await;
        let has_checkpointer = async || run_query(&session, COUNT_CHECKPOINTERS).await == "1";
        wait_until(has_checkpointer, TEST_TIMEOUT).await;
    }
    Ok(())
}

pub async fn start_background_processes_on_demand(major_version: u8) -> TestResult {
    const COUNT_PROCESSES: &str = "SELECT count(*) FROM pg_stat_activity
        WHERE backend_type IN ('background writer', 'walwriter', 'autovacuum launcher')";
    let fixture = Fixture::start(major_version).await?;
    let (session, postmaster) = start_fork(&fixture, "fork").await;
    run_query(&session, "CREATE TABLE items AS SELECT 1 AS id; CHECKPOINT").await;
    assert_eq!(run_query(&session, COUNT_PROCESSES).await, "0");
    let setting = if major_version == 15 { "force_parallel_mode" } else { "debug_parallel_query" };
    let sql = format!("SET {setting} = on; EXPLAIN (ANALYZE, FORMAT YAML) TABLE items");
    assert_contains(&run_query(&session, &sql).await, "Workers Launched: 1");
    wait_until(async || run_query(&session, COUNT_PROCESSES).await == "3", TEST_TIMEOUT).await;

    // Another tenant's fork has the same settings, but no instance of it comes from this zygote.
    let request = create_tenant_request("other", major_version);
    let token = fixture.admin.create_tenant(&request).await.unwrap().token;
    let url = fixture.admin.create_branch("other", &Default::default()).await.unwrap().url;
    let _other_session = connect_url(&url, &token).await.unwrap();
    let address = read_program_address(postmaster);
    let has_address = |pid: &Pid| {
        fs::read_to_string(format!("/proc/{pid}/maps")).is_ok_and(|it| it.starts_with(&address))
    };
    assert_eq!(fixture.list_sandboxes().into_iter().filter(has_address).count(), 1);
    Ok(())
}
