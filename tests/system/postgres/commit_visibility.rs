//! Forks of a parent whose backend has flushed a commit, and has not completed it.

use std::time::Duration;

use futures_util::future::join;
use pagefork_sdk::CreateBranchRequest;
use pagefork_test_support::{TEST_TIMEOUT, retry_until_success};
use rustix::process::{Signal, kill_process};
use tokio::time;

use crate::{fixture::*, sessions::find_processes, tracer::Tracer};

/// A creation or a login that does not wait for the parent ends within this time.
const PAUSE_DURATION: Duration = Duration::from_secs(2);

pub async fn acknowledge_a_fork_once_its_parent_shows_its_commits(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let (writer, reader) = (fixture.connect(0, "main").await, fixture.connect(0, "main").await);
    run_query(&writer, "CREATE TABLE counter AS SELECT 0 AS value").await;
    let earlier_lsn = run_query(&writer, "SELECT pagefork_lsn()").await.parse().unwrap();
    let [_, backend] = find_processes(&fixture, &writer).await;
    let tracer = Tracer::attach(backend).await?;
    let fork_branch = async |node_index, name: &str| {
        let request = CreateBranchRequest { name: Some(name.into()), ..Default::default() };
        let client = fixture.cluster.create_client(node_index, &fixture.token);
        client.create_branch(TENANT, &request).await.unwrap();
        run_query(&reader, "TABLE counter").await
    };
    let wait_for_fork = async |name| {
        retry_until_success(async || fixture.admin.get_branch(TENANT, name).await, TEST_TIMEOUT)
            .await;
    };
    let read_fork = async |node_index, name| {
        wait_for_fork(name).await;
        assert_eq!(run_query(&fixture.connect(node_index, name).await, "TABLE counter").await, "1");
        run_query(&reader, "TABLE counter").await
    };
    let resume_backend = async {
        fixture.fork_branch("main", "earlier", Some(earlier_lsn)).await;
        let session = fixture.connect(0, "earlier").await;
        assert_eq!(run_query(&session, "TABLE counter").await, "0");
        for name in ["local", "remote"] {
            wait_for_fork(name).await;
        }
        time::sleep(PAUSE_DURATION).await;
        kill_process(backend, Signal::CONT).unwrap();
    };
    let fork_during_commit = async {
        tracer.pause_at_wait_event(&reader, "WalSync").await;
        // This commits the WAL that the backend has written.
        run_query(&reader, "SELECT pagefork_lsn()").await;
        let forks = join(fork_branch(0, "local"), fork_branch(1, "remote"));
        let reads = join(read_fork(0, "local"), read_fork(1, "remote"));
        tokio::join!(forks, reads, resume_backend)
    };
    let (_, (after_creations, after_reads, ())) =
        tokio::join!(run_query(&writer, "UPDATE counter SET value = 1"), fork_during_commit);
    assert_eq!(<[_; 2]>::from(after_creations), ["1", "1"]);
    assert_eq!(<[_; 2]>::from(after_reads), ["1", "1"]);
    Ok(())
}
