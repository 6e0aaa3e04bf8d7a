//! A session ends with its token or its client, and its backend ends with it.

use std::{fs, pin::pin, time::Duration};

use bytes::Bytes;
use futures_util::{SinkExt, future::join_all};
use pagefork_sdk::{
    CreateBranchRequest, KeyKind, QuotaUpdate, ResetBranchRequest, RotateKeyRequest, TokenAccess,
    UndeleteBranchRequest, UpdateTenantRequest,
};
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, retry_until_success, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use tokio::{task::JoinHandle, time};
use tokio_postgres::{Client, Config, Error, NoTls};

use crate::{
    fixture::*,
    storage::{STOP_AT_ONCE, wait_until_stopped},
    volume_files::{VERSIONS_PATH, VolumeFiles},
};

/// The time within which a revocation applies.
const REVOCATION_DELAY: Duration = Duration::from_secs(5);
/// Less than the time for which a forwarded session outlasts its last renewal.
const UNLOCK_DELAY: Duration = Duration::from_secs(5);

/// Also returns the task that holds the socket. Its result is the error that an idle session receives.
async fn open_session(url: &str, token: &str) -> (Client, JoinHandle<Result<(), Error>>) {
    let mut config: Config = url.parse().unwrap();
    let (client, connection) = config.password(token).connect(NoTls).await.unwrap();
    (client, tokio::spawn(connection))
}

pub async fn wait_for_row_count(observer: &Client, source: &str, expected_count: usize) {
    let sql = format!("SELECT count(*) = {expected_count} FROM {source}");
    wait_until(async || run_query(observer, &sql).await == "t", TEST_TIMEOUT).await;
}

/// Returns the last value of a field of `/proc/PID/status`.
pub fn read_status_field(pid: Pid, name: &str) -> Option<String> {
    let text = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let line = text.lines().find(|line| line.starts_with(name))?;
    line.split_whitespace().last().map(str::to_owned)
}

/// Returns the process IDs of the session's postmaster and backend.
pub async fn find_processes(fixture: &Fixture, session: &Client) -> [Pid; 2] {
    let inner_pid = Some(run_query(session, "SELECT pg_backend_pid()").await);
    let list_backends =
        |parent| list_children(parent).into_iter().map(move |child| [parent, child]);
    let mut pairs = fixture.list_sandboxes().into_iter().flat_map(list_backends);
    pairs.find(|&[_, pid]| read_status_field(pid, "NSpid:") == inner_pid).unwrap()
}

/// The session's instance must be the first node's only one.
pub async fn find_checkpointer(fixture: &Fixture, session: &Client) -> Pid {
    let sql = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'";
    // A wait with a timeout starts a deferred checkpointer.
    let is_running =
        async || !run_query(session, &format!("SELECT pg_sleep(0.01); {sql}")).await.is_empty();
    wait_until(is_running, TEST_TIMEOUT).await;
    let [postmaster, _] = find_processes(fixture, session).await;
    find_child(postmaster, &run_query(session, sql).await)
}

/// `inner_pid` is its ID within the instance.
pub fn find_child(postmaster: Pid, inner_pid: &str) -> Pid {
    let has_inner_pid = |&pid: &Pid| read_status_field(pid, "NSpid:").as_deref() == Some(inner_pid);
    list_children(postmaster).into_iter().find(has_inner_pid).unwrap()
}

/// The login waits for the stop of the instance that it has evicted, whose checkpointer is paused.
pub async fn resolve_the_branch_again_after_a_pending_login(major_version: u8) -> TestResult {
    let fixture =
        Fixture::start_with_arguments(major_version, &["--postgres-max-instances=4"]).await?;
    let wait_until_idle = async || {
        wait_until(async || fixture.read_metric("sessions").await == 0.0, TEST_TIMEOUT).await
    };
    for name in ["dev", "idle"] {
        fixture.fork_branch("main", name, None).await;
    }
    let checkpointer = find_checkpointer(&fixture, &fixture.connect(0, "main").await).await;
    wait_until_idle().await;
    fixture.connect(0, "idle").await;
    wait_until_idle().await;
    kill_process(checkpointer, Signal::STOP).unwrap();
    let replace_timeline = async {
        wait_until(async || fixture.has_postmaster_status("stopping"), TEST_TIMEOUT).await;
        let request =
            ResetBranchRequest { source: Some("idle".into()), lsn: None, timestamp: None };
        fixture.admin.reset_branch(TENANT, "dev", &request).await.unwrap();
        let request = UndeleteBranchRequest { timeline_id: None, new_name: Some("former".into()) };
        fixture.admin.undelete_branch(TENANT, "dev", &request).await.unwrap();
        let session = fixture.connect(0, "former").await;
        // The node kills an instance whose stop times out.
        let _ = kill_process(checkpointer, Signal::CONT);
        session
    };
    let (session, former_session) = tokio::join!(fixture.connect(0, "dev"), replace_timeline);
    run_query(&session, "CREATE TABLE items ()").await;
    assert_eq!(run_query(&former_session, "SELECT to_regclass('items') IS NULL").await, "t");
    Ok(())
}

pub async fn end_sessions_with_the_connection_of_their_forwarder(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let (local, forwarded) = (fixture.connect(0, "main").await, fixture.connect(1, "main").await);
    run_query(&local, "CREATE TABLE items (); SELECT pg_advisory_lock(1)").await;
    let sql = "INSERT INTO items SELECT FROM pg_advisory_lock(1)";
    tokio::spawn(async move { forwarded.simple_query(sql).await });
    wait_for_row_count(&local, "pg_locks WHERE locktype = 'advisory' AND NOT granted", 1).await;
    fixture.cluster.kill_node(fixture.get_node_id(1)).await;
    time::sleep(UNLOCK_DELAY).await;
    run_query(&local, "SELECT pg_advisory_unlock(1); SELECT pg_advisory_lock(1)").await;
    assert_eq!(run_query(&local, "SELECT count(*) FROM items").await, "0");
    Ok(())
}

/// The forwarder has no pending request for response bytes, because its client reads none.
pub async fn end_session_of_slow_reader_with_its_forwarder(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let (local, forwarded) = (fixture.connect(0, "main").await, fixture.connect(1, "main").await);
    run_query(&forwarded, "SELECT pg_advisory_lock(1)").await;
    let sql = "SELECT repeat('x', 100000), generate_series(1, 1000000000)";
    let _unread_rows = forwarded.simple_query_raw(sql).await.unwrap();
    wait_for_row_count(&local, "pg_stat_activity WHERE wait_event = 'ClientWrite'", 1).await;
    // The socket buffers fill meanwhile.
    time::sleep(Duration::from_secs(2)).await;
    fixture.cluster.kill_node(fixture.get_node_id(1)).await;
    time::sleep(UNLOCK_DELAY).await;
    assert_eq!(run_query(&local, "SELECT pg_try_advisory_lock(1)").await, "t");
    Ok(())
}

pub async fn end_logins_of_invalid_tokens(major_version: u8) -> TestResult {
    // A backend holds this lock until its login has ended.
    const LOGINS: &str = "pg_locks JOIN pg_database ON classid = tableoid AND objid = oid
        WHERE datname = 'postgres' AND pid NOT IN (SELECT pid FROM pg_stat_activity WHERE backend_type <> 'client backend')";
    let fixture = Fixture::start(major_version).await?;
    let observer = fixture.connect(0, "main").await;
    let urls = [0, 1]
        .map(|index| fixture.format_url(index, "main") + "?options=-c%20post_auth_delay%3D2000");
    let log_in = async |token: &str| join_all(urls.iter().map(|url| connect_url(url, token))).await;

    let revoked = fixture.create_token(TokenAccess::Write, None).await;
    let admin_token = fixture.cluster.get_description().admin_token;
    let end_tokens = async {
        wait_for_row_count(&observer, LOGINS, 4).await;
        fixture.admin.revoke_token(TENANT, &revoked.id).await.unwrap();
        let request = RotateKeyRequest { kind: KeyKind::Admin, overlap_seconds: None };
        fixture.admin.rotate_key(&request).await.unwrap();
    };
    let (revoked_results, rotated_results, ()) =
        tokio::join!(log_in(&revoked.token), log_in(&admin_token), end_tokens);
    for result in revoked_results.into_iter().chain(rotated_results) {
        assert_contains(&describe_error(result), "28P01");
    }
    wait_for_row_count(&observer, LOGINS, 0).await;

    // These clients disconnect instead.
    tokio::select! {
        _ = log_in(&fixture.token) => panic!("post_auth_delay had no effect"),
        () = wait_for_row_count(&observer, LOGINS, 2) => {}
    }
    wait_for_row_count(&observer, LOGINS, 0).await;
    Ok(())
}

/// A stopped postmaster stands for every reason why a further login fails or waits.
pub async fn signal_backends_without_the_postmaster(major_version: u8) -> TestResult {
    const SLEEPS: &str = "pg_stat_activity WHERE wait_event = 'PgSleep'";
    const SLEEP: &str = "SELECT pg_sleep(1000)";
    let fixture = Fixture::start(major_version).await?;
    let observer = fixture.connect(0, "main").await;
    let token = fixture.create_token(TokenAccess::Write, None).await;
    let session = connect_url(&fixture.format_url(0, "main"), &token.token).await.unwrap();
    let [postmaster_pid, _] = find_processes(&fixture, &session).await;
    kill_process(postmaster_pid, Signal::STOP).unwrap();

    let (result, ()) = tokio::join!(try_query(&session, SLEEP), async {
        wait_for_row_count(&observer, SLEEPS, 1).await;
        session.cancel_token().cancel_query(NoTls).await.unwrap();
    });
    assert_contains(&describe_error(result), "57014");
    let (result, ()) = tokio::join!(try_query(&session, SLEEP), async {
        wait_for_row_count(&observer, SLEEPS, 1).await;
        fixture.admin.revoke_token(TENANT, &token.id).await.unwrap();
    });
    assert_contains(&describe_error(result), "revoked");
    wait_for_row_count(&observer, SLEEPS, 0).await;
    Ok(())
}

/// The statement waits in the socket of a backend that is stopped, as one above its CPU quota is.
pub async fn terminate_paused_backend(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let observer = fixture.connect(0, "main").await;
    run_query(&observer, "CREATE TABLE items (id integer)").await;
    let token = fixture.create_token(TokenAccess::Write, None).await;
    let session = connect_url(&fixture.format_url(0, "main"), &token.token).await.unwrap();
    let pids @ [_, backend_pid] = find_processes(&fixture, &session).await;
    if !fs::read_to_string(format!("/proc/{backend_pid}/cgroup")).unwrap().contains("/instance-") {
        return Err(MissingRequirement(
            "a query node without cgroups may resume the stopped backend".into(),
        ));
    }
    pids.into_iter().for_each(|pid| kill_process(pid, Signal::STOP).unwrap());
    let (result, ()) = tokio::join!(try_query(&session, "INSERT INTO items VALUES (1)"), async {
        fixture.admin.revoke_token(TENANT, &token.id).await.unwrap();
    });
    assert_contains(&describe_error(result), "revoked");
    let is_termination_pending = async || {
        let mask = u64::from_str_radix(&read_status_field(backend_pid, "ShdPnd:").unwrap(), 16);
        mask.unwrap() & 1 << (Signal::TERM.as_raw() - 1) != 0
    };
    wait_until(is_termination_pending, TEST_TIMEOUT).await;
    pids.into_iter().for_each(|pid| kill_process(pid, Signal::CONT).unwrap());
    wait_until(async || read_status_field(backend_pid, "Pid:").is_none(), TEST_TIMEOUT).await;
    assert_eq!(run_query(&observer, "SELECT count(*) FROM items").await, "0");
    Ok(())
}

/// The statements reach the owner before it can have learned of the revocation.
pub async fn confirm_tokens_after_a_pause_of_the_owner(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let observer = fixture.connect(0, "main").await;
    run_query(&observer, "CREATE TABLE items (id integer)").await;
    let (url, token) =
        (fixture.format_url(0, "main"), fixture.create_token(TokenAccess::Write, None).await);
    let (session, connection) = open_session(&url, &token.token).await;
    let (_idle_session, idle_connection) = open_session(&url, &token.token).await;

    fixture.cluster.pause_node(fixture.get_node_id(0)).unwrap();
    let admin = fixture.cluster.create_client(1, &fixture.cluster.get_description().admin_token);
    admin.revoke_token(TENANT, &token.id).await.unwrap();
    time::sleep(REVOCATION_DELAY).await;
    let (result, ()) = tokio::join!(try_query(&session, "INSERT INTO items VALUES (1)"), async {
        admin.get_tenant(TENANT).await.unwrap();
        fixture.cluster.resume_node(fixture.get_node_id(0)).unwrap();
    });
    // If the client's task is delayed, it reads the error before it has sent the statement, and returns it instead.
    let error_text = match result {
        Err(error) if error.is_closed() => describe_error(connection.await.unwrap()),
        result => describe_error(result),
    };
    assert_contains(&error_text, "28P01");
    assert_contains(&describe_error(idle_connection.await.unwrap()), "28P01");
    wait_for_row_count(&observer, "pg_stat_activity WHERE usename = 'postgres'", 1).await;
    assert_eq!(run_query(&observer, "SELECT count(*) FROM items").await, "0");
    Ok(())
}

/// The statement waits for a lock whose holder exits at the end of the pause. The first `INSERT` loads
/// every page that the second one needs, so the backend reaches its commit without the node.
pub async fn refuse_commit_after_a_pause_of_the_owner(major_version: u8) -> TestResult {
    const INSERT_ROW: &str = "INSERT INTO items SELECT 1 FROM pg_advisory_xact_lock(1)";
    let fixture = Fixture::start(major_version).await?;
    let (observer, holder) = (fixture.connect(0, "main").await, fixture.connect(0, "main").await);
    run_query(&observer, "CREATE TABLE items (id integer)").await;
    let token = fixture.create_token(TokenAccess::Write, None).await;
    let session = connect_url(&fixture.format_url(0, "main"), &token.token).await.unwrap();
    run_query(&session, INSERT_ROW).await;
    run_query(&holder, "SELECT pg_advisory_lock(1)").await;
    let [_, holder_pid] = find_processes(&fixture, &holder).await;

    let (result, ()) = tokio::join!(try_query(&session, INSERT_ROW), async {
        wait_for_row_count(&observer, "pg_locks WHERE NOT granted", 1).await;
        let cluster = &fixture.cluster;
        cluster.pause_node(fixture.get_node_id(0)).unwrap();
        let admin = cluster.create_client(1, &cluster.get_description().admin_token);
        admin.revoke_token(TENANT, &token.id).await.unwrap();
        time::sleep(REVOCATION_DELAY).await;
        kill_process(holder_pid, Signal::TERM).unwrap();
        cluster.resume_node(fixture.get_node_id(0)).unwrap();
    });
    assert_contains(&describe_error(result), "revoked");
    wait_for_row_count(&observer, "pg_stat_activity WHERE usename = 'postgres'", 1).await;
    assert_eq!(run_query(&observer, "SELECT count(*) FROM items").await, "1");
    Ok(())
}

/// One commit is sent to the paused log node. The other statement starts after its token's lease has ended.
pub async fn hold_statements_during_a_log_outage(major_version: u8) -> TestResult {
    /// Exceeds the timeout of one request to the log.
    const OUTAGE_DURATION: Duration = Duration::from_secs(12);
    let fixture = Fixture::start(major_version).await?;
    let (early, late) = (fixture.connect(0, "main").await, fixture.connect(1, "main").await);
    run_query(&early, "CREATE TABLE items AS SELECT 1 AS id").await;
    let log_node_id = fixture.cluster.list_node_ids(NodeRole::Log)[0];
    fixture.cluster.pause_node(log_node_id).unwrap();
    let query_after_delay = async |session, delay| {
        time::sleep(delay).await;
        run_query(session, "INSERT INTO items VALUES (1) RETURNING id").await
    };
    let end_outage = async {
        time::sleep(OUTAGE_DURATION).await;
        fixture.cluster.resume_node(log_node_id).unwrap();
    };
    let (early_value, late_value, ()) = tokio::join!(
        query_after_delay(&early, Duration::ZERO),
        query_after_delay(&late, REVOCATION_DELAY),
        end_outage
    );
    assert_eq!([early_value, late_value], ["1", "1"]);
    assert_eq!(run_query(&early, "SELECT count(*) FROM items").await, "3");
    Ok(())
}

/// The backend waits for a lock while the client sends more than the sockets can buffer.
pub async fn notice_disconnect_behind_unread_requests(major_version: u8) -> TestResult {
    const WAITERS: &str = "pg_locks WHERE NOT granted";
    /// Without progress for this long, the client takes the sockets to be full.
    const SEND_TIMEOUT: Duration = Duration::from_secs(1);
    let fixture = Fixture::start(major_version).await?;
    let holder = fixture.connect(0, "main").await;
    run_query(&holder, "CREATE TABLE items (id integer PRIMARY KEY)").await;
    run_query(&holder, "BEGIN; INSERT INTO items VALUES (1)").await;
    // A preceding result that exceeds the server's send buffer of 8,192 bytes is sent in part.
    for (node_index, uses_copy, preceding_query) in [
        (0, false, ""),
        (1, false, ""),
        (0, true, ""),
        (1, true, ""),
        (0, false, "SELECT repeat('x', 100) FROM generate_series(1, 200)"),
        (1, false, "SELECT repeat('x', 1000000)"),
    ] {
        let (session, connection) =
            open_session(&fixture.format_url(node_index, "main"), &fixture.token).await;
        let disconnect = async {
            wait_for_row_count(&holder, WAITERS, 1).await;
            connection.abort();
        };
        if uses_copy {
            let mut sink = pin!(session.copy_in("COPY items FROM STDIN").await.unwrap());
            let rows = Bytes::from("1\n".repeat(50_000));
            while let Ok(result) = time::timeout(SEND_TIMEOUT, sink.send(rows.clone())).await {
                result.unwrap();
            }
            disconnect.await;
        } else {
            let statements =
                [format!("{preceding_query}; INSERT INTO items VALUES (1)"), " ".repeat(32 << 20)];
            let pipeline = join_all(statements.iter().map(|sql| session.simple_query(sql)));
            time::timeout(SEND_TIMEOUT, pipeline).await.unwrap_err();
            disconnect.await;
        }
        wait_for_row_count(&holder, WAITERS, 0).await;
    }
    Ok(())
}

/// The truncation for `ON COMMIT DELETE ROWS` takes its lock after the commit has begun.
pub async fn serve_requests_while_a_commit_waits_for_a_lock(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let (loader, writer) = (fixture.connect(0, "main").await, fixture.connect(0, "main").await);
    let lock_holder = fixture.connect(0, "main").await;
    let sql = "CREATE TABLE orders (id integer);
        CREATE TEMPORARY TABLE staging () INHERITS (orders) ON COMMIT DELETE ROWS";
    run_query(&loader, sql).await;
    run_query(&lock_holder, "BEGIN; LOCK TABLE orders IN ACCESS SHARE MODE").await;
    let release_lock = async {
        wait_for_row_count(&writer, "pg_locks WHERE NOT granted", 1).await;
        run_query(&writer, "INSERT INTO orders VALUES (2)").await;
        run_query(&lock_holder, "COMMIT").await;
    };
    let sql = "INSERT INTO staging VALUES (1); INSERT INTO orders TABLE staging";
    let requests = async { tokio::join!(run_query(&loader, sql), release_lock) };
    time::timeout(TEST_TIMEOUT, requests).await.expect("the sessions are deadlocked");
    assert_eq!(run_query(&writer, "SELECT sum(id) FROM orders").await, "3");
    Ok(())
}

/// The commit is authorized, and then waits behind another one, which the paused log node delays.
pub async fn discard_authorized_commit_after_a_pause_of_the_owner(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let (observer, writer) = (fixture.connect(0, "main").await, fixture.connect(0, "main").await);
    run_query(&observer, "CREATE TABLE items (id integer)").await;
    let token = fixture.create_token(TokenAccess::Write, None).await;
    let session = connect_url(&fixture.format_url(0, "main"), &token.token).await.unwrap();
    run_query(&writer, "BEGIN; INSERT INTO items VALUES (1)").await;
    run_query(&session, "BEGIN; INSERT INTO items VALUES (2)").await;

    let (cluster, owner_id) = (&fixture.cluster, fixture.get_node_id(0));
    let log_node_id = cluster.list_node_ids(NodeRole::Log)[0];
    cluster.pause_node(log_node_id).unwrap();
    let mut commits = Vec::new();
    for client in [writer, session] {
        commits.push(tokio::spawn(async move { try_query(&client, "COMMIT").await }));
        // No query can observe the backend without the log. A later commit is refused instead.
        time::sleep(Duration::from_millis(300)).await;
    }
    cluster.pause_node(owner_id).unwrap();
    cluster.resume_node(log_node_id).unwrap();
    let admin = cluster.create_client(1, &cluster.get_description().admin_token);
    admin.revoke_token(TENANT, &token.id).await.unwrap();
    time::sleep(REVOCATION_DELAY).await;
    let request = CreateBranchRequest { name: Some("revoked".into()), ..Default::default() };
    admin.create_branch(TENANT, &request).await.unwrap();
    cluster.resume_node(owner_id).unwrap();
    join_all(commits).await;

    let sql = "BEGIN; LOCK items; SELECT count(*) FROM items WHERE id = 2";
    let count_rows = async || {
        try_query(&connect_url(&fixture.format_url(0, "main"), &fixture.token).await?, sql).await
    };
    let expected_count = run_query(&fixture.connect(1, "revoked").await, sql).await;
    assert_eq!(retry_until_success(count_rows, TEST_TIMEOUT).await, expected_count);
    Ok(())
}

/// The write quota would delay the commit beyond the time within which the revocation applies.
pub async fn keep_the_instance_after_revoking_a_throttled_writer(major_version: u8) -> TestResult {
    const WRITERS: &str = "pg_stat_activity WHERE query LIKE 'INSERT%'";
    let fixture = Fixture::start(major_version).await?;
    let observer = fixture.connect(0, "main").await;
    run_query(&observer, "CREATE TABLE items (hash bytea)").await;
    let quota = Some(QuotaUpdate { write_bytes_per_second: Some(16 << 10), ..Default::default() });
    let request = UpdateTenantRequest { quota, ..Default::default() };
    fixture.admin.update_tenant(TENANT, &request).await.unwrap();
    let token = fixture.create_token(TokenAccess::Write, None).await;
    let session = connect_url(&fixture.format_url(0, "main"), &token.token).await.unwrap();
    let sql =
        "INSERT INTO items SELECT sha512(random()::text::bytea) FROM generate_series(1, 4000)";
    while let Ok(result) = time::timeout(Duration::from_secs(2), try_query(&session, sql)).await {
        result.unwrap();
    }
    fixture.admin.revoke_token(TENANT, &token.id).await.unwrap();
    wait_for_row_count(&observer, WRITERS, 0).await;
    Ok(())
}

/// The revoked token's commit waits behind one that the write quota delays.
pub async fn keep_the_instance_after_revoking_a_queued_writer(major_version: u8) -> TestResult {
    const SCHEMA: &str = "CREATE TABLE items (hash bytea); CREATE TABLE orders (id int);
        CREATE TABLE staged AS SELECT 1";
    const INSERT_ROWS: &str =
        "INSERT INTO items SELECT sha512(random()::text::bytea) FROM generate_series(1, 4000)";
    const COMMITTERS: &str = "pg_stat_activity WHERE query = 'COMMIT'";
    let fixture = Fixture::start(major_version).await?;
    let (observer, loader) = (fixture.connect(0, "main").await, fixture.connect(0, "main").await);
    run_query(&observer, SCHEMA).await;
    let token = fixture.create_token(TokenAccess::Write, None).await;
    let writer = connect_url(&fixture.format_url(0, "main"), &token.token).await.unwrap();
    run_query(&writer, "BEGIN; INSERT INTO orders VALUES (1)").await;
    let quota = Some(QuotaUpdate { write_bytes_per_second: Some(16 << 10), ..Default::default() });
    let request = UpdateTenantRequest { quota, ..Default::default() };
    fixture.admin.update_tenant(TENANT, &request).await.unwrap();
    while let Ok(result) =
        time::timeout(Duration::from_secs(2), try_query(&loader, INSERT_ROWS)).await
    {
        result.unwrap();
    }
    let _ = tokio::join!(try_query(&writer, "COMMIT"), async {
        wait_for_row_count(&observer, &format!("{COMMITTERS} AND wait_event IS NOT NULL"), 1).await;
        fixture.admin.revoke_token(TENANT, &token.id).await.unwrap();
    });
    wait_for_row_count(&observer, COMMITTERS, 0).await;
    assert_eq!(run_query(&observer, "TABLE staged").await, "1");
    Ok(())
}

/// The index's function keeps the instance from completing its first start with other libraries.
pub async fn log_in_after_an_undelete_during_the_start(major_version: u8) -> TestResult {
    const SCHEMA: &str = "CREATE TABLE words AS SELECT 'a' AS word;
        CREATE FUNCTION get_key(text) RETURNS text IMMUTABLE RETURN $1; CREATE INDEX ON words (get_key(word));
        CREATE OR REPLACE FUNCTION get_key(text) RETURNS text IMMUTABLE RETURN $1 || pg_sleep(3)::text";
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    fixture.fork_branch("main", "dev", None).await;
    wait_until_stopped(&fixture).await;
    let session = fixture.connect(0, "dev").await;
    run_query(&session, SCHEMA).await;
    VolumeFiles::find_newest(&fixture).write_file(VERSIONS_PATH, "glibc 2.17");
    run_query(&session, crate::recovery::PERSIST_FILES).await;
    drop(session);
    wait_until_stopped(&fixture).await;

    let url = fixture.format_url(0, "dev");
    let (_, session) = tokio::join!(connect_url(&url, &fixture.token), async {
        time::sleep(Duration::from_secs(1)).await;
        let request =
            ResetBranchRequest { source: Some("main".into()), lsn: None, timestamp: None };
        fixture.admin.reset_branch(TENANT, "dev", &request).await.unwrap();
        let request = UndeleteBranchRequest { timeline_id: None, new_name: Some("former".into()) };
        fixture.admin.undelete_branch(TENANT, "dev", &request).await.unwrap();
        fixture.connect(0, "former").await
    });
    assert_eq!(run_query(&session, "SELECT to_regclass('words')").await, "words");
    Ok(())
}

/// A cancel request without a statement has no effect, as on a local server.
pub async fn cancel_held_statements_during_a_log_outage(major_version: u8) -> TestResult {
    const DELIVERY_DELAY: Duration = Duration::from_secs(2);
    let fixture = Fixture::start(major_version).await?;
    let sessions = join_all([0; 5].map(|node_index| fixture.connect(node_index, "main"))).await;
    run_query(&sessions[0], "CREATE TABLE items AS SELECT 1 AS id").await;
    let deletion = sessions[2].prepare("DELETE FROM items").await.unwrap();
    let log_node_id = fixture.cluster.list_node_ids(NodeRole::Log)[0];
    fixture.cluster.pause_node(log_node_id).unwrap();
    time::sleep(REVOCATION_DELAY).await;
    let cancel_statements = async {
        time::sleep(DELIVERY_DELAY).await;
        for session in &sessions {
            session.cancel_token().cancel_query(NoTls).await.unwrap();
        }
        time::sleep(DELIVERY_DELAY).await;
        fixture.cluster.resume_node(log_node_id).unwrap();
    };
    let (query_result, command_result, prepared_result, parse_result, ()) = tokio::join!(
        sessions[0].batch_execute("DELETE FROM items"),
        sessions[1].batch_execute("TRUNCATE items"),
        sessions[2].execute(&deletion, &[]),
        sessions[3].prepare("DELETE FROM items"),
        cancel_statements
    );
    for result in [query_result, command_result, prepared_result.map(drop), parse_result.map(drop)]
    {
        assert_contains(&describe_error(result), "57014");
    }
    for session in &sessions {
        assert_eq!(run_query(session, "TABLE items").await, "1");
    }
    Ok(())
}
