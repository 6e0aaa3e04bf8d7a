//! The pooled URL.

use std::time::Duration;

use futures_util::{StreamExt, future::join_all, stream};
use pagefork_sdk::TokenAccess;
use pagefork_test_support::{TEST_TIMEOUT, wait_until};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::{io::AsyncReadExt, net::TcpStream, time};
use tokio_postgres::{Client, NoTls};

use crate::{clients::run_python, fixture::*};

const COUNT_BACKENDS: &str = "SELECT count(*) FROM pg_stat_activity
    WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()";

pub fn format_pooled_url(fixture: &Fixture, node_index: usize, branch: &str) -> String {
    pagefork_postgres::format_pooled_url(&fixture.format_url(node_index, branch)).unwrap()
}

/// Returns two clients that share one backend, because their role can have no more.
async fn connect_sharing_clients(fixture: &Fixture, owner: &Client) -> [Client; 2] {
    let sql = "CREATE ROLE guest; CREATE ROLE app LOGIN PASSWORD 'secret' CONNECTION LIMIT 1 IN ROLE guest;
        CREATE SEQUENCE ids; GRANT ALL ON ids TO app";
    run_query(owner, sql).await;
    let connect = async |index| {
        let url = format_pooled_url(fixture, index, "main~~app");
        connect_url(&format!("{url}?application_name=client{index}"), "secret").await.unwrap()
    };
    [connect(0).await, connect(1).await]
}

pub async fn run_an_application_as_its_role_on_a_fork(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let url = fixture.format_url(0, "main");
    run_command(fixture.create_command("pgbench").args(["--initialize", &url])).await;
    let sql = "CREATE ROLE app LOGIN; GRANT ALL ON ALL TABLES IN SCHEMA public TO app;
        ALTER TABLE pgbench_history ENABLE ROW LEVEL SECURITY;
        CREATE POLICY append_only ON pgbench_history FOR INSERT WITH CHECK (true)";
    run_query(&fixture.connect(0, "main").await, sql).await;
    fixture.fork_branch("main", "fork", None).await;
    run_query(&fixture.connect(0, "fork").await, "ALTER ROLE app PASSWORD 'secret'").await;
    let arguments = ["branch", "url", TENANT, "fork", "--role", "app", "--pooled"];
    let url = run_command(&mut fixture.create_pagefork_command(&arguments)).await;
    for mode in ["simple", "extended", "prepared"] {
        let mut pgbench = fixture.create_command("pgbench");
        pgbench.env("PGPASSWORD", "secret").args(["-nN", "-c150", "-t3", "-M", mode, url.trim()]);
        // pgbench prepares synchronously, so one client of a thread could block another's transaction.
        run_command(pgbench.arg("-j150")).await;
    }
    let sql =
        "SELECT count(*) || ' ' || (sum(delta) = (SELECT sum(abalance) FROM pgbench_accounts))
        FROM pgbench_history";
    assert_eq!(run_query(&fixture.connect(0, "fork").await, sql).await, "1350 true");
    let session = connect_url(url.trim(), "secret").await.unwrap();
    assert_eq!(run_query(&session, "SELECT count(*) FROM pgbench_history").await, "0");
    run_python(&fixture, &format_pooled_url(&fixture, 1, "fork"), &["psycopg_client.py"]).await;
    Ok(())
}

pub async fn separate_the_state_of_clients(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let owner = fixture.connect(0, "main").await;
    let [first, second] = &connect_sharing_clients(&fixture, &owner).await;
    run_query(first, "SET timezone = 'Asia/Tokyo'; SELECT nextval('ids'); SET ROLE guest").await;
    run_query(first, "DO $$ BEGIN PERFORM set_config('app.org', 'ä''', false); END $$").await;
    run_query(first, "BEGIN ISOLATION LEVEL SERIALIZABLE; SET work_mem = '9MB'; ROLLBACK").await;
    let sql = "SELECT concat_ws(' ', current_user, nullif(current_setting('app.org', true), ''),
        current_setting('timezone'), current_setting('work_mem'), current_setting('application_name'))";
    for _ in 0..2 {
        assert_eq!(run_query(second, sql).await, "app UTC 4MB client1");
        assert_eq!(run_query(first, sql).await, "guest ä' Asia/Tokyo 4MB client0");
    }
    assert_contains(&describe_error(try_query(second, "SELECT lastval()").await), "55000");

    run_query(&owner, "CREATE TABLE items AS SELECT 7 size; GRANT ALL ON items TO guest").await;
    let statement = first.prepare("SELECT size FROM items WHERE size > $1").await.unwrap();
    assert_eq!(run_query(second, "SELECT count(*) FROM pg_prepared_statements").await, "0");
    assert_eq!(first.query_one(&statement, &[&1]).await.unwrap().get::<_, i32>(0), 7);
    run_query(second, "SELECT 1").await;
    run_query(&owner, "ALTER TABLE items ALTER size TYPE real").await;
    let error = describe_error(first.query_one(&statement, &[&1]).await);
    assert_eq!(error, "0A000 cached plan must not change result type");
    assert_eq!(run_query(first, "TABLE items").await, "7");
    Ok(())
}

pub async fn keep_a_backend_with_session_objects(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let owner = fixture.connect(0, "main").await;
    let [first, second] = connect_sharing_clients(&fixture, &owner).await;
    for (creation, usage, removal) in [
        ("DO $$ BEGIN CREATE TEMP TABLE draft (); END $$", "TABLE draft", "DROP TABLE draft"),
        ("PREPARE one AS SELECT 1", "EXECUTE one", "DEALLOCATE one"),
        ("DECLARE rows CURSOR WITH HOLD FOR SELECT 1", "FETCH rows", "CLOSE rows"),
        ("LISTEN events", "SELECT 1 / count(*) FROM pg_listening_channels()", "UNLISTEN events"),
        (
            "BEGIN; SELECT pg_try_advisory_lock(1); ROLLBACK",
            "SELECT 1 / count(*) FROM pg_locks WHERE locktype = 'advisory'",
            "SELECT pg_advisory_unlock(1)",
        ),
    ] {
        run_query(&first, creation).await;
        let mut query = Box::pin(run_query(&second, "SELECT 2"));
        assert!(time::timeout(Duration::from_millis(300), &mut query).await.is_err(), "{creation}");
        run_query(&first, usage).await;
        run_query(&first, removal).await;
        assert_eq!(query.await, "2");
    }
    // `DISCARD ALL` keeps the seed.
    let pid = run_query(&first, "SELECT setseed(0); SELECT pg_backend_pid()").await;
    drop(first);
    assert_ne!(run_query(&second, "SELECT pg_backend_pid()").await, pid);
    drop(second);
    wait_until(async || run_query(&owner, COUNT_BACKENDS).await == "0", TEST_TIMEOUT).await;
    Ok(())
}

pub async fn check_tokens_and_logins(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let (owner, url) = (fixture.connect(0, "main").await, format_pooled_url(&fixture, 1, "main"));
    let write_token = fixture.create_token(TokenAccess::Write, Some("main")).await;
    let read_token = fixture.create_token(TokenAccess::Read, Some("main")).await;
    let writer = connect_url(&url, &write_token.token).await.unwrap();
    let idle_writer = connect_url(&url, &write_token.token).await.unwrap();
    let reader = connect_url(&url, &read_token.token).await.unwrap();
    run_query(&writer, "CREATE TABLE notes AS SELECT 1 id").await;
    run_query(&reader, "SET default_transaction_read_only = off").await;
    assert_contains(&describe_error(try_query(&reader, "DELETE FROM notes").await), "25006");
    assert_contains(&describe_error(connect_url(&url, "invalid").await), "28P01");

    run_query(&writer, "BEGIN; DELETE FROM notes").await;
    fixture.admin.revoke_token(TENANT, &write_token.id).await.unwrap();
    wait_until(async || writer.is_closed() && idle_writer.is_closed(), TEST_TIMEOUT).await;
    assert_contains(&describe_error(connect_url(&url, &write_token.token).await), "28P01");
    let other_reader = connect_url(&url, &read_token.token).await.unwrap();
    for reader in [&other_reader, &reader] {
        assert_eq!(run_query(reader, "SELECT count(*) FROM notes").await, "1");
    }

    let missing_url = url.replace("/postgres", "/missing");
    assert_contains(&describe_error(connect_url(&missing_url, &fixture.token).await), "3D000");
    run_query(&owner, "CREATE ROLE app LOGIN PASSWORD 'secret'").await;
    let url = format_pooled_url(&fixture, 0, "main~~app");
    let session = connect_url(&url, "secret").await.unwrap();
    run_query(&session, "SELECT 1").await;
    run_query(&owner, "ALTER ROLE app SET work_mem = '9MB'").await;
    let has_setting = async || {
        run_query(&connect_url(&url, "secret").await.unwrap(), "SHOW work_mem").await == "9MB"
    };
    wait_until(has_setting, TEST_TIMEOUT).await;
    run_query(&owner, "ALTER ROLE app NOLOGIN").await;
    time::sleep(Duration::from_secs(1)).await;
    assert_contains(&describe_error(connect_url(&url, "secret").await), "28000");
    Ok(())
}

pub async fn serve_many_clients(major_version: u8) -> TestResult {
    const CLIENT_COUNT: i32 = 2_000;
    let maximum = getrlimit(Resource::Nofile).maximum;
    if maximum.is_some_and(|count| count < 4096) {
        return Err(MissingRequirement("the hard limit of open files is below 4,096".into()));
    }
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let fixture =
        Fixture::start_with_arguments(major_version, &["--memory-budget", "1GiB"]).await?;
    let owner = fixture.connect(0, "main").await;
    run_query(&owner, "CREATE TABLE visits (id integer PRIMARY KEY)").await;
    let connect = async |index: i32| {
        let url = format_pooled_url(&fixture, index as usize % 2, "main");
        let client = connect_url(&url, &fixture.token).await.unwrap();
        let sql = format!("INSERT INTO visits VALUES ($1) RETURNING id + {index}");
        let statement = client.prepare(&sql).await.unwrap();
        (client, statement)
    };
    let clients: Vec<_> = stream::iter(0..CLIENT_COUNT).map(connect).buffered(32).collect().await;
    assert_eq!(fixture.read_metric("pooled_clients").await, f64::from(CLIENT_COUNT));
    join_all(clients.iter().zip(0i32..).map(async |((client, statement), index)| {
        let row = client.query_one(statement, &[&index]).await.unwrap();
        assert_eq!(row.get::<_, i32>(0), 2 * index);
    }))
    .await;
    assert_eq!(run_query(&owner, "SELECT count(*) FROM visits").await, CLIENT_COUNT.to_string());
    fixture.connect(0, "main").await;
    Ok(())
}

pub async fn recover_from_lost_backends(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let owner = fixture.connect(0, "main").await;
    let [first, second] = connect_sharing_clients(&fixture, &owner).await;
    let terminate_backend = async || {
        let sql =
            "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'app'";
        run_query(&owner, sql).await
    };
    run_query(&first, "SET work_mem = '9MB'").await;
    terminate_backend().await;
    assert_eq!(run_query(&first, "SHOW work_mem").await, "9MB");

    let mut query = Box::pin(try_query(&second, "SELECT pg_sleep(1000)"));
    let cancel_other_client = async {
        let sql = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
        wait_until(async || run_query(&owner, sql).await == "1", TEST_TIMEOUT).await;
        cancel_statement(&fixture, &first).await;
        time::sleep(Duration::from_millis(500)).await;
    };
    tokio::select! {
        result = &mut query => panic!("another client's key cancelled the statement: {result:?}"),
        () = cancel_other_client => cancel_statement(&fixture, &second).await,
    }
    assert_contains(&describe_error(query.await), "57014");

    run_query(&owner, "CREATE TABLE notes (); GRANT ALL ON notes TO app").await;
    run_query(&second, "BEGIN; INSERT INTO notes DEFAULT VALUES").await;
    drop(second);
    assert_eq!(run_query(&first, "BEGIN; SELECT count(*) FROM notes").await, "0");
    terminate_backend().await;
    wait_until(async || first.is_closed(), TEST_TIMEOUT).await;
    Ok(())
}

async fn cancel_statement(fixture: &Fixture, client: &Client) {
    let mut stream = TcpStream::connect(fixture.get_address(1)).await.unwrap();
    client.cancel_token().cancel_query_raw(&mut stream, NoTls).await.unwrap();
    // The node closes the connection once it has delivered the request.
    stream.read_to_end(&mut Vec::new()).await.unwrap();
}

pub async fn cancel_a_request_that_waits_for_a_backend(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let [first, second] =
        connect_sharing_clients(&fixture, &fixture.connect(0, "main").await).await;
    cancel_statement(&fixture, &first).await;
    assert_eq!(run_query(&first, "SELECT 1").await, "1");
    run_query(&second, "BEGIN").await;
    let mut query = Box::pin(try_query(&first, "SELECT pg_sleep(1000)"));
    time::timeout(Duration::from_secs(1), &mut query).await.unwrap_err();
    cancel_statement(&fixture, &first).await;
    assert_eq!(run_query(&second, "SELECT 2; COMMIT; SELECT 2").await, "2");
    assert_contains(&describe_error(query.await), "57014");
    assert_eq!(run_query(&first, "SELECT 3").await, "3");
    Ok(())
}

pub async fn end_the_clients_of_a_revoked_password(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let token = fixture.create_token(TokenAccess::Write, Some("main")).await;
    let creator = connect_url(&fixture.format_url(0, "main"), &token.token).await.unwrap();
    let [writer, waiter] = connect_sharing_clients(&fixture, &creator).await;
    run_query(&creator, "CREATE TABLE notes (); GRANT ALL ON notes TO app").await;
    let url = format_pooled_url(&fixture, 0, "main~~app");
    let idle_client = connect_url(&url, "secret").await.unwrap();
    run_query(&writer, "BEGIN; INSERT INTO notes DEFAULT VALUES").await;
    let (result, _) = tokio::join!(try_query(&waiter, "SELECT pg_sleep(1000)"), async {
        fixture.admin.revoke_token(TENANT, &token.id).await.unwrap()
    });
    result.unwrap_err();
    wait_until(async || writer.is_closed() && idle_client.is_closed(), TEST_TIMEOUT).await;
    assert_contains(&describe_error(connect_url(&url, "secret").await), "28P01");
    let owner = fixture.connect(0, "main").await;
    wait_until(async || run_query(&owner, COUNT_BACKENDS).await == "0", TEST_TIMEOUT).await;
    assert_eq!(run_query(&owner, "SELECT count(*) FROM notes").await, "0");
    Ok(())
}

/// A password that was set on an unprotected branch does not open that branch once it is protected.
pub async fn give_each_password_the_origin_of_its_client(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    fixture.fork_branch("main", "fork", None).await;
    let url = format_pooled_url(&fixture, 0, "fork");
    let earlier_client = connect_url(&url, &fixture.token).await.unwrap();
    run_query(&earlier_client, "SELECT 1").await;
    let arguments = ["branch", "update", TENANT, "fork", "--protected"];
    run_command(&mut fixture.create_pagefork_command(&arguments)).await;
    let later_client = connect_url(&url, &fixture.token).await.unwrap();
    let mut pids = Vec::new();
    for client in [&earlier_client, &later_client] {
        pids.push(run_query(client, "SELECT pg_backend_pid()").await);
    }
    assert_ne!(pids[0], pids[1]);
    run_query(&later_client, "CREATE ROLE app LOGIN PASSWORD 'secret'").await;
    connect_url(&fixture.format_url(0, "fork~~app"), "secret").await.unwrap();
    Ok(())
}

pub async fn refuse_clients_beyond_the_memory(major_version: u8) -> TestResult {
    let fixture =
        Fixture::start_with_arguments(major_version, &["--memory-budget", "64MiB"]).await?;
    let (url, mut clients) = (format_pooled_url(&fixture, 0, "main"), Vec::new());
    let error = loop {
        match connect_url(&url, &fixture.token).await {
            Ok(client) => clients.push(client),
            result => break describe_error(result),
        }
    };
    assert_contains(&error, "53300 too many pooled clients");
    assert_eq!(run_query(&clients[0], "SELECT length(repeat('x', 1000000))").await, "1000000");
    assert_eq!(run_query(&clients[1], "SELECT repeat('x', 100000)").await.len(), 100_000);
    // The statements of more clients than the pool has backends still fit.
    let mut statements = Vec::new();
    for client in &clients[..100] {
        time::timeout(TEST_TIMEOUT, client.query_typed("SELECT 1", &[])).await.unwrap().unwrap();
        statements.push(client.prepare("SELECT 2").await.unwrap());
    }
    drop(clients);
    wait_until(async || connect_url(&url, &fixture.token).await.is_ok(), TEST_TIMEOUT).await;
    Ok(())
}

pub async fn end_idle_clients_with_their_instance(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    fixture.fork_branch("main", "fork", None).await;
    for arguments in [
        &["branch", "instance", TENANT, "fork", "--max-sessions=9", "--restart"][..],
        &["branch", "reset", TENANT, "fork"],
        &["branch", "delete", TENANT, "fork"],
    ] {
        let connect = async |index| {
            connect_url(&format_pooled_url(&fixture, index, "fork"), &fixture.token).await.unwrap()
        };
        let clients = join_all([0, 1].map(connect)).await;
        run_command(&mut fixture.create_pagefork_command(arguments)).await;
        wait_until(async || clients.iter().all(Client::is_closed), TEST_TIMEOUT).await;
    }
    Ok(())
}
