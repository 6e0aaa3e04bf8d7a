use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use futures_util::future::join_all;
use pagefork_test_support::{TEST_TIMEOUT, wait_until};

use crate::fixture::*;

pub async fn keep_commits_of_killed_owner(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let schema = "CREATE TABLE commits (writer integer, id integer, PRIMARY KEY (writer, id))";
    run_query(&fixture.connect(0, "main").await, schema).await;
    for (round, owner_index) in [0, 1].into_iter().enumerate() {
        let commit_count = &AtomicUsize::new(0);
        // Returns the writer's number and its acknowledged commits. Half of the writers are forwarded.
        let write_rows = async |writer_index: usize| {
            let (writer, session) =
                (round * 4 + writer_index, fixture.connect(writer_index % 2, "main").await);
            let setting = if writer_index < 2 { "off" } else { "on" };
            let mut id = 0;
            while try_query(&session, &format!(
                "SET synchronous_commit = {setting}; INSERT INTO commits VALUES ({writer}, {id})"
            ))
            .await
            .is_ok()
            {
                id += 1;
                commit_count.fetch_add(usize::from(id <= 100), Ordering::Relaxed);
            }
            (writer, id)
        };
        let kill_owner = async {
            wait_until(async || commit_count.load(Ordering::Relaxed) == 400, TEST_TIMEOUT).await;
            fixture.cluster.kill_node(fixture.get_node_id(owner_index)).await;
        };
        let (results, ()) = tokio::join!(join_all((0..4).map(write_rows)), kill_owner);

        let session = fixture.connect(1 - owner_index, "main").await;
        for (writer, count) in results {
            let query =
                format!("SELECT count(*) FROM commits WHERE writer = {writer} AND id < {count}");
            assert_eq!(run_query(&session, &query).await, count.to_string(), "writer={writer}");
        }
        fixture.cluster.start_node(fixture.get_node_id(owner_index)).await.unwrap();
        fixture.cluster.wait_until_serving().await.unwrap();
    }
    Ok(())
}

pub async fn fence_paused_owner(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    check_fencing_without_delay(&fixture).await;
    const READ_BALANCE: &str = "SELECT balance FROM accounts";
    let connect_to_owner = async || fixture.connect(0, "main").await;
    run_query(&connect_to_owner().await, "CREATE TABLE accounts AS SELECT 1 AS balance").await;
    let mut stale_sessions = Vec::new();
    for (first_sql, last_sql) in [
        (READ_BALANCE, READ_BALANCE),
        (READ_BALANCE, "BEGIN; SELECT balance FROM accounts"),
        ("BEGIN; SELECT balance FROM accounts", READ_BALANCE),
        ("BEGIN; UPDATE accounts SET balance = 100", "COMMIT"),
        ("SET synchronous_commit = off", "INSERT INTO accounts VALUES (200)"),
    ] {
        let session = connect_to_owner().await;
        run_query(&session, first_sql).await;
        stale_sessions.push((session, last_sql));
    }

    fixture.cluster.pause_node(fixture.get_node_id(0)).unwrap();
    let new_session = fixture.connect(1, "main").await;
    run_query(&new_session, "UPDATE accounts SET balance = 2").await;
    // The statements wait in the paused node's sockets, so they race with its discovery of the takeover.
    let statements = join_all(stale_sessions.iter().map(|(session, sql)| try_query(session, sql)));
    let resume_owner = async {
        run_query(&new_session, READ_BALANCE).await;
        fixture.cluster.resume_node(fixture.get_node_id(0)).unwrap();
    };
    let (results, ()) = tokio::join!(statements, resume_owner);
    assert!(results.iter().all(Result::is_err), "{results:?}");
    for session in [&new_session, &connect_to_owner().await] {
        assert_eq!(run_query(session, "SELECT array_agg(balance) FROM accounts").await, "{2}");
    }
    Ok(())
}

/// A deletion ends the ownership and waits for no lease. To the owner, that is the same as a takeover
/// while its machine and its clock were suspended.
async fn check_fencing_without_delay(fixture: &Fixture) {
    run_query(&fixture.connect(0, "main").await, "CREATE TABLE items AS SELECT 1 AS id").await;
    const READ_IN_TRANSACTION: &str = "BEGIN; SELECT id FROM items";
    // The relay expects a commit to confirm the last two, but they write nothing.
    for (branch, first_sql, sql) in [
        ("a", READ_IN_TRANSACTION, "SELECT id FROM items"),
        ("b", READ_IN_TRANSACTION, "COMMIT; SELECT id FROM items"),
        ("c", READ_IN_TRANSACTION, "COMMIT"),
        ("d", "SELECT id FROM items", "DELETE FROM items WHERE id = 2"),
    ] {
        fixture.fork_branch("main", branch, None).await;
        let session = fixture.connect(0, branch).await;
        run_query(&session, first_sql).await;
        fixture.admin.delete_branch(TENANT, branch, true).await.unwrap();
        let result = try_query(&session, sql).await;
        assert!(result.is_err(), "{sql}: {result:?}");
    }
}

pub async fn release_locks_of_killed_forwarder(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let (local, forwarded) = (fixture.connect(0, "main").await, fixture.connect(1, "main").await);
    run_query(&forwarded, "SELECT pg_advisory_lock(1)").await;
    assert_eq!(run_query(&local, "SELECT pg_try_advisory_lock(1)").await, "f");
    fixture.cluster.kill_node(fixture.get_node_id(1)).await;
    run_query(&local, "SELECT pg_advisory_lock(1)").await;
    Ok(())
}

pub async fn recover_record_above_half_of_the_memory_limit(major_version: u8) -> TestResult {
    const LIMIT: &str = "--postgres-memory-limit=128MiB";
    for arguments in [&[LIMIT][..], &[LIMIT, "--postgres-no-cgroups"]] {
        let fixture = Fixture::start_with_arguments(major_version, arguments).await?;
        let sql = "CREATE TABLE items AS SELECT 1 AS id
                FROM pg_logical_emit_message(true, '', repeat('a', (SELECT 70000000)));
            COMMIT; SELECT pagefork_lsn()";
        let lsn = run_query(&fixture.connect(0, "main").await, sql).await.parse().unwrap();
        fixture.fork_branch("main", "fork", Some(lsn)).await;
        let session = fixture.connect(1, "fork").await;
        assert_eq!(run_query(&session, "TABLE items").await, "1");
        let result = try_query(&session, "SELECT length(repeat('a', 200000000))").await;
        assert_contains(&describe_error(result), "53200");
    }
    Ok(())
}

/// The forks would exceed the timeout if each waited for a connection to the owner.
pub async fn fork_without_the_paused_owner(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    fixture.fork_branch("main", "parent", None).await;
    run_query(&fixture.connect(1, "parent").await, "CREATE TABLE items AS SELECT 1 AS id").await;
    fixture.cluster.pause_node(fixture.get_node_id(1)).unwrap();
    let create_forks = async {
        for index in 0..100 {
            fixture.fork_branch("parent", &format!("fork{index}"), None).await;
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, create_forks).await.unwrap();
    assert_eq!(run_query(&fixture.connect(0, "fork99").await, "TABLE items").await, "1");
    Ok(())
}

pub async fn keep_sessions_while_the_tenant_moves(major_version: u8) -> TestResult {
    let fixture = Fixture::start_with_log_nodes(major_version, &[], 3).await?;
    run_query(&fixture.connect(0, "main").await, "CREATE TABLE commits (id serial)").await;
    let (commit_count, is_done) = (AtomicUsize::new(0), AtomicBool::new(false));
    // The second session is forwarded to the owner.
    let write_rows = async |node_index| {
        let session = fixture.connect(node_index, "main").await;
        run_query(&session, "CREATE TEMPORARY TABLE session_state AS SELECT 7 AS value").await;
        while !is_done.load(Ordering::Relaxed) {
            run_query(&session, "BEGIN; INSERT INTO commits DEFAULT VALUES").await;
            assert_eq!(run_query(&session, "SELECT value FROM session_state").await, "7");
            run_query(&session, "COMMIT").await;
            commit_count.fetch_add(1, Ordering::Relaxed);
        }
    };
    let move_repeatedly = async {
        for _ in 0..7 {
            fixture.admin.move_tenant(TENANT, &Default::default()).await.unwrap();
            let min_count = commit_count.load(Ordering::Relaxed) + 50;
            wait_until(async || commit_count.load(Ordering::Relaxed) >= min_count, TEST_TIMEOUT)
                .await;
        }
        is_done.store(true, Ordering::Relaxed);
    };
    tokio::join!(write_rows(0), write_rows(1), move_repeatedly);

    fixture.cluster.kill_node(fixture.get_node_id(0)).await;
    let row_count =
        run_query(&fixture.connect(1, "main").await, "SELECT count(*) FROM commits").await;
    assert_eq!(row_count, commit_count.into_inner().to_string());
    Ok(())
}

/// The other node waits for the lease's expiry, although the owner's port refuses connections. Load only adds to that.
pub async fn expect_failure_killed_owner_delays_the_next_login(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let _session = fixture.connect(0, "main").await;
    fixture.cluster.kill_node(fixture.get_node_id(0)).await;
    let start_time = tokio::time::Instant::now();
    fixture.connect(1, "main").await;
    let delay = start_time.elapsed();
    assert!(delay.as_secs() >= 2, "the known issue is fixed: delay={delay:?}");
    Ok(())
}
