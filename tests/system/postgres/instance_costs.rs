//! What instances cost their node: while they are idle, after their end, and in a backlog of starts.

use std::{collections::BTreeSet, fs, thread, time::Duration};

use futures_util::future::join_all;
use pagefork_postgres::Cgroup;
use pagefork_rpc::GetProcessCounters;
use pagefork_sdk::http::Method;
use pagefork_test_support::{TEST_TIMEOUT, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use tokio::time;

use crate::{
    fixture::*,
    sessions::{find_processes, read_status_field},
    zygotes::start_fork,
};

pub async fn send_no_request_for_an_idle_session(major_version: u8) -> TestResult {
    const BRANCH_COUNT: usize = 10;
    const SESSION_COUNT: usize = 300;
    const IDLE_DURATION: Duration = Duration::from_secs(7);
    let fixture = Fixture::start(major_version).await?;
    let address = fixture.cluster.get_node(fixture.get_node_id(0)).address;
    let read_request_count = async || {
        let counters = fixture
            .cluster
            .get_rpc_client()
            .call(&address, &GetProcessCounters, TEST_TIMEOUT)
            .await;
        counters.unwrap().sent_request_count as usize
    };
    let count_idle_requests = async || {
        let previous_count = read_request_count().await;
        time::sleep(IDLE_DURATION).await;
        read_request_count().await - previous_count
    };
    let mut sessions = vec![fixture.connect(0, "main").await];
    let base_count = count_idle_requests().await;
    for index in 0..SESSION_COUNT {
        let name = format!("fork-{}", index % BRANCH_COUNT);
        if index < BRANCH_COUNT {
            fixture.fork_branch("main", &name, None).await;
        }
        sessions.push(fixture.connect(0, &name).await);
    }
    let request_count = count_idle_requests().await;
    assert!(
        request_count < base_count + SESSION_COUNT,
        "request_count={request_count}, base_count={base_count}"
    );
    Ok(())
}

/// A clone is killed with its namespace, so no parent process accumulates its backends' CPU time.
pub async fn count_the_cpu_time_of_killed_clones(major_version: u8) -> TestResult {
    const BUSY_QUERY: &str = "SELECT count(md5(id::text)) FROM generate_series(1, 100000) AS id";
    let fixture = Fixture::start(major_version).await?;
    let root = Cgroup::find_node_root(fixture.cluster.get_node(fixture.get_node_id(0)).pid)
        .ok_or(MissingRequirement("the node cannot create cgroups".into()))?;
    let initial_time = root.read_cpu_time().unwrap();
    let (mut backend_time, mut cgroup_paths) = (Duration::ZERO, BTreeSet::new());
    for round in 0.. {
        assert!(round < 50, "no instance has reused a cgroup");
        let name = format!("fork-{round}");
        let (session, postmaster) = start_fork(&fixture, &name).await;
        run_query(&session, BUSY_QUERY).await;
        for pid in list_children(postmaster) {
            let text = fs::read_to_string(format!("/proc/{pid}/schedstat")).unwrap_or("0".into());
            backend_time += Duration::from_nanos(text.split(' ').next().unwrap().parse().unwrap());
        }
        let paths = fs::read_to_string(format!("/proc/{postmaster}/cgroup")).unwrap();
        fixture.admin.delete_branch(TENANT, &name, true).await.unwrap();
        wait_until(async || !fixture.list_sandboxes().contains(&postmaster), TEST_TIMEOUT).await;
        if !cgroup_paths.insert(paths) {
            break;
        }
    }
    let cgroup_time = root.read_cpu_time().unwrap() - initial_time;
    assert!(
        !backend_time.is_zero() && cgroup_time >= backend_time,
        "cgroup_time={cgroup_time:?}, backend_time={backend_time:?}"
    );
    let is_reported =
        async || fixture.read_metric("cpu_seconds_total").await >= cgroup_time.as_secs_f64();
    wait_until(is_reported, TEST_TIMEOUT).await;
    Ok(())
}

/// No instance can start while the spawner, the zygotes and the prepared sandboxes are paused.
pub async fn refuse_forks_during_a_backlog_of_starts(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let start_limit = thread::available_parallelism().unwrap().get().max(8);
    let names = Vec::from_iter((0..start_limit).map(|index| format!("fork-{index}")));
    for name in &names {
        fixture.fork_branch("main", name, None).await;
    }
    let main = fixture.connect(0, "main").await;
    let [postmaster, _] = find_processes(&fixture, &main).await;
    let mut paused_pids = [fixture.list_zygotes(), fixture.list_sandboxes()].concat();
    paused_pids.retain(|&pid| pid != postmaster);
    paused_pids
        .extend(Pid::from_raw(read_status_field(postmaster, "PPid:").unwrap().parse().unwrap()));
    let send_signal =
        |signal| paused_pids.iter().for_each(|&pid| kill_process(pid, signal).unwrap_or_default());
    // The other node would admit the fork.
    fixture.cluster.kill_node(fixture.get_node_id(1)).await;

    send_signal(Signal::STOP);
    let path = format!("/v1/tenants/{TENANT}/branches");
    let request_fork =
        async || fixture.admin.send_raw(Method::POST, &path, &[], "{}").await.unwrap().status;
    let wait_for_refusal = async {
        wait_until(async || request_fork().await == 429, TEST_TIMEOUT).await;
        assert_eq!(run_query(&main, "SELECT 1").await, "1");
        send_signal(Signal::CONT);
    };
    let logins = join_all(names.iter().map(|name| fixture.connect(0, name)));
    for session in tokio::join!(logins, wait_for_refusal).0 {
        assert_eq!(run_query(&session, "SELECT 1").await, "1");
    }
    assert!(request_fork().await.is_success());
    Ok(())
}
