//! Logins through a query node whose starts do not finish.

use std::{thread::available_parallelism, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use pagefork_test_support::TEST_TIMEOUT;
use rustix::process::{Pid, Signal, kill_process};
use tokio::time;

use crate::fixture::*;

const LOGIN_INTERVAL: Duration = Duration::from_millis(20);
/// That many waiting starts outweigh any other load of the second node.
const LOGINS_PER_CORE: usize = 12;

fn list_descendants(pid: Pid) -> Vec<Pid> {
    let children = list_children(pid).into_iter();
    children.flat_map(|child| [vec![child], list_descendants(child)].concat()).collect()
}

/// Resumes the processes also if the test fails.
struct PausedProcesses(Vec<Pid>);

impl Drop for PausedProcesses {
    fn drop(&mut self) {
        self.0.iter().for_each(|&pid| _ = kill_process(pid, Signal::CONT));
    }
}

pub async fn start_on_a_peer_while_local_starts_wait(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    run_query(&fixture.connect(0, "main").await, "CREATE TABLE items AS SELECT 7 AS id").await;
    let login_count = LOGINS_PER_CORE * available_parallelism().unwrap().get();
    let names = Vec::from_iter((0..login_count).map(|index| format!("fork-{index}")));
    for name in &names {
        fixture.fork_branch("main", name, None).await;
    }

    let node_pid = Pid::from_raw(fixture.cluster.get_node(fixture.get_node_id(0)).pid as i32);
    let paused_processes = PausedProcesses(list_descendants(node_pid.unwrap()));
    paused_processes.0.iter().for_each(|&pid| _ = kill_process(pid, Signal::STOP));
    let log_in = async |(name, index): (&String, u32)| {
        time::sleep(LOGIN_INTERVAL * index).await;
        (name.clone(), fixture.connect(0, name).await)
    };
    let mut logins = FuturesUnordered::from_iter(names.iter().zip(0..).map(log_in));
    let (name, client) = time::timeout(TEST_TIMEOUT, logins.next()).await.unwrap().unwrap();
    drop(logins);
    assert_eq!(run_query(&client, "UPDATE items SET id = id + 1 RETURNING id").await, "8");

    drop(paused_processes);
    for (name, expected_id) in [(&name, "8"), (&names[0], "7")] {
        let client = fixture.connect(1, name).await;
        assert_eq!(run_query(&client, "SELECT id FROM items").await, expected_id);
    }
    Ok(())
}
