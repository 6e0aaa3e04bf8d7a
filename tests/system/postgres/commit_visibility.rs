//! Forks of a parent whose backend has flushed a commit, and has not completed it.

use pagefork_sdk::CreateBranchRequest;
use pagefork_test_support::{TEST_TIMEOUT, retry_until_success};
use rustix::process::{Signal, kill_process};

use crate::{fixture::*, sessions::find_processes, tracer::Tracer};

const PAUSE_AFTER_FLUSH: [&str; 2] = ["--trace=fdatasync", "--inject=fdatasync:signal=STOP:when=1"];

pub async fn acknowledge_a_fork_once_its_parent_shows_its_commits(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let (writer, reader) = (fixture.connect(0, "main").await, fixture.connect(0, "main").await);
    run_query(&writer, "CREATE TABLE counter AS SELECT 0 AS value").await;
    let earlier_lsn = run_query(&writer, "SELECT pagefork_lsn()").await.parse().unwrap();
    let [_, backend] = find_processes(&fixture, &writer).await;
    let mut tracer = Tracer::attach(backend, PAUSE_AFTER_FLUSH).await?;
    let fork_branch = async |node_index, name: &str| {
        let request = CreateBranchRequest { name: Some(name.into()), ..Default::default() };
        let client = fixture.cluster.create_client(node_index, &fixture.token);
        client.create_branch(TENANT, &request).await.unwrap();
        run_query(&reader, "TABLE counter").await
    };
    let resume_backend = async {
        fixture.fork_branch("main", "earlier", Some(earlier_lsn)).await;
        for name in ["local", "remote"] {
            let connect = async || connect_url(&fixture.format_url(0, name), &fixture.token).await;
            let session = retry_until_success(connect, TEST_TIMEOUT).await;
            assert_eq!(run_query(&session, "TABLE counter").await, "1");
        }
        kill_process(backend, Signal::CONT).unwrap();
    };
    let fork_during_commit = async {
        tracer.wait_until_paused().await;
        tokio::join!(fork_branch(0, "local"), fork_branch(1, "remote"), resume_backend)
    };
    let (_, (local_value, remote_value, ())) =
        tokio::join!(run_query(&writer, "UPDATE counter SET value = 1"), fork_during_commit);
    assert_eq!([local_value, remote_value], ["1", "1"]);
    Ok(())
}
