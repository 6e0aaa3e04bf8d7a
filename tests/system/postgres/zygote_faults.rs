//! Starts forks while their zygotes fail.

use std::{fs, time::Duration};

use futures_util::future::join_all;
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, retry_until_success};
use rustix::process::{Pid, Signal, kill_process};

use crate::{
    fixture::*,
    sessions::{find_processes, read_status_field},
};

/// A clone has its zygote's name until it gets a volume. It is process 1 of its namespace.
fn is_clone(pid: Pid) -> bool {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    status.lines().any(|line| line.starts_with("NSpid:") && line.ends_with("\t1"))
}

pub async fn start_forks_while_zygotes_are_killed_and_paused(major_version: u8) -> TestResult {
    let fixture = &Fixture::start(major_version).await?;
    let main = fixture.connect(0, "main").await;
    run_query(&main, "CREATE TABLE items (branch text, id uuid UNIQUE DEFAULT gen_random_uuid())")
        .await;
    let fork_chain = async |chain_index| {
        let (mut parent, mut expected_names, mut ids) = ("main".to_owned(), Vec::new(), Vec::new());
        for depth in 0..8 {
            let name = format!("fork-{chain_index}-{depth}");
            fixture.fork_branch(&parent, &name, None).await;
            let session = fixture.connect(0, &name).await;
            run_query(&session, "BEGIN; INSERT INTO items VALUES ('aborted'); ROLLBACK").await;
            let sql = format!(
                "SET synchronous_commit = off; CREATE TEMPORARY TABLE local AS SELECT 1; NOTIFY channel;
                INSERT INTO items VALUES ('{name}') RETURNING id"
            );
            ids.push(run_query(&session, &sql).await);
            expected_names.push(name.clone());
            let names =
                run_query(&session, "SELECT string_agg(branch, ',' ORDER BY branch) FROM items")
                    .await;
            assert_eq!(names, expected_names.join(","));
            parent = name;
        }
        ids
    };
    let inject_faults = async {
        for signal in [Signal::KILL, Signal::STOP, Signal::CONT, Signal::STOP].iter().cycle() {
            tokio::time::sleep(Duration::from_millis(137)).await;
            fixture
                .list_zygotes()
                .into_iter()
                .filter(|&pid| !is_clone(pid))
                .for_each(|pid| _ = kill_process(pid, *signal));
        }
    };
    let mut ids = tokio::select! {
        ids = join_all((0..4).map(fork_chain)) => ids.concat(),
        () = inject_faults => unreachable!(),
    };
    ids.sort();
    ids.dedup();
    assert_eq!(ids.len(), 32);
    Ok(())
}

/// The paused storage node keeps each clone waiting for its volume.
pub async fn start_a_fork_whose_clone_is_killed_or_paused(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    run_query(&fixture.connect(0, "main").await, "CREATE TABLE items AS SELECT 1").await;
    let storage_node_id = fixture.cluster.list_node_ids(NodeRole::Storage)[0];
    for (name, signal) in [("killed", Signal::KILL), ("paused", Signal::STOP)] {
        fixture.fork_branch("main", name, None).await;
        // This empties the node's cache.
        fixture.cluster.stop_node(fixture.get_node_id(0)).await.unwrap();
        fixture.cluster.start_node(fixture.get_node_id(0)).await.unwrap();
        fixture.cluster.wait_until_serving().await.unwrap();
        fixture.cluster.pause_node(storage_node_id).unwrap();
        let signal_clone = async {
            let find_clone = async || {
                let is_waiting =
                    |pid| read_status_field(pid, "State:").as_deref() == Some("(sleeping)");
                let mut pids = fixture.list_zygotes().into_iter();
                pids.find(|&pid| is_clone(pid) && is_waiting(pid)).ok_or("no clone is waiting")
            };
            kill_process(retry_until_success(find_clone, TEST_TIMEOUT).await, signal).unwrap();
            fixture.cluster.resume_node(storage_node_id).unwrap();
        };
        let (session, ()) = tokio::join!(fixture.connect(0, name), signal_clone);
        assert_eq!(run_query(&session, "TABLE items").await, "1");
    }
    Ok(())
}

/// The paused backend delays the server's exit, during which it refuses logins.
pub async fn log_in_right_after_the_crash_of_a_backend(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let mut backends = Vec::new();
    for signal in [Signal::STOP, Signal::CONT, Signal::KILL] {
        let session = fixture.connect(0, "main").await;
        let [_, pid] = find_processes(&fixture, &session).await;
        kill_process(pid, signal).unwrap();
        backends.push(session);
    }
    try_query(&backends[1], "SELECT pg_sleep(1000)").await.unwrap_err();
    run_query(&fixture.connect(0, "main").await, "SELECT 1").await;
    Ok(())
}
