use std::fs;

use pagefork_sdk::{
    ApiClient, CreateBranchRequest, CreateTenantRequest, CreateTokenRequest, TokenAccess,
};
use pagefork_test_support::TEST_TIMEOUT;
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    task::JoinSet,
    time,
};
use tokio_postgres::Client;

use crate::{fixture::*, sessions::wait_for_row_count};

/// Returns what `token` can do on `branch`, or the SQLSTATE with which its connection is refused.
async fn probe_access(fixture: &Fixture, node_index: usize, branch: &str, token: &str) -> String {
    match connect_url(&fixture.format_url(node_index, branch), token).await {
        Ok(session) => {
            run_query(&session, "SELECT count(*) FROM items").await;
            let can_write = try_query(&session, "INSERT INTO items VALUES (1)").await.is_ok();
            if can_write { "write" } else { "read" }.to_owned()
        }
        result => describe_error(result)[..5].to_owned(),
    }
}

pub async fn refuse_tokens_without_access(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    run_query(&fixture.connect(0, "main").await, "CREATE TABLE items (id integer)").await;
    let create_token = async |access, branch| fixture.create_token(access, branch).await.token;
    let fork_token = create_token(TokenAccess::Fork, Some("main")).await;
    let request = CreateBranchRequest { name: Some("fork".into()), ..Default::default() };
    fixture.admin.with_token(&fork_token).unwrap().create_branch(TENANT, &request).await.unwrap();
    let revoked = fixture.create_token(TokenAccess::Write, None).await;
    fixture.admin.revoke_token(TENANT, &revoked.id).await.unwrap();
    let other = fixture.admin.create_tenant(&CreateTenantRequest::new("other")).await.unwrap();

    for (name, token, expected_results) in [
        ("admin", fixture.cluster.get_description().admin_token, ["write", "write"]),
        ("tenant", fixture.token.clone(), ["write", "write"]),
        ("read", create_token(TokenAccess::Read, None).await, ["read", "read"]),
        ("write", create_token(TokenAccess::Write, None).await, ["write", "write"]),
        ("read main", create_token(TokenAccess::Read, Some("main")).await, ["read", "3D000"]),
        ("write fork", create_token(TokenAccess::Write, Some("fork")).await, ["3D000", "write"]),
        ("fork", fork_token, ["28000", "write"]),
        ("revoked", revoked.token, ["28P01", "28P01"]),
        ("other tenant", other.token, ["3D000", "3D000"]),
        ("truncated", fixture.token[..fixture.token.len() - 2].to_owned(), ["28P01", "28P01"]),
        ("empty", String::new(), ["28P01", "28P01"]),
    ] {
        for (branch, expected_result) in ["main", "fork"].into_iter().zip(expected_results) {
            for node_index in 0..2 {
                let result = probe_access(&fixture, node_index, branch, &token).await;
                assert_eq!(
                    result, expected_result,
                    "token={name} {branch} node_index={node_index}"
                );
            }
        }
    }
    Ok(())
}

pub async fn keep_read_token_from_writing(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let writer = fixture.connect(0, "main").await;
    let schema = "CREATE TABLE items (id serial); GRANT ALL ON items, items_id_seq TO PUBLIC;
        CREATE FUNCTION add_item() RETURNS void LANGUAGE sql SECURITY DEFINER
            AS 'INSERT INTO items VALUES (1)';
        CREATE FUNCTION send_event() RETURNS void LANGUAGE sql SECURITY DEFINER AS 'NOTIFY events';
        CREATE FUNCTION analyze_items() RETURNS void LANGUAGE sql SECURITY DEFINER AS 'ANALYZE items'";
    run_query(&writer, schema).await;
    let token = fixture.create_token(TokenAccess::Read, None).await.token;
    let options =
        "?options=-c%20pagefork.read_only%3Doff%20-c%20default_transaction_read_only%3Doff";
    let reader = connect_url(&(fixture.format_url(0, "main") + options), &token).await.unwrap();
    run_query(&reader, "SET default_transaction_read_only = off").await;
    let result = try_query(&reader, "SET pagefork.read_only = off").await;
    assert_contains(&describe_error(result), "55P02");
    const GET_NEXT_TRANSACTION_ID: &str = "SELECT pg_snapshot_xmax(pg_current_snapshot())";
    let next_transaction_id = run_query(&reader, GET_NEXT_TRANSACTION_ID).await;
    for statement in [
        "NOTIFY events",
        "SELECT pg_notify('events', 'text')",
        "SELECT send_event()",
        "SELECT analyze_items()",
        "SELECT pg_advisory_lock(1)",
        "SELECT pg_try_advisory_xact_lock_shared(1, 2)",
        "SELECT txid_current()",
        "SELECT pg_current_xact_id()",
        "SELECT lo_from_bytea(0, 'text')",
        "INSERT INTO items VALUES (1)",
        "SELECT add_item()",
        "SELECT nextval('items_id_seq')",
        "SELECT lo_create(0)",
        "SELECT pg_logical_emit_message(false, 'prefix', 'text')",
        "CREATE TEMPORARY TABLE scratch ()",
        "ALTER ROLE pagefork_reader SET work_mem = '1GB'",
        "SET ROLE postgres",
        "EXPLAIN ANALYZE CREATE TEMPORARY TABLE scratch AS SELECT 1",
        "EXPLAIN CREATE TEMPORARY TABLE scratch AS SELECT 1",
        "DEALLOCATE ALL; PREPARE copy AS SELECT 1 INTO TEMP scratch; EXPLAIN ANALYZE EXECUTE copy",
        "LOCK TABLE items",
        "LOCK TABLE items IN SHARE MODE",
        "SELECT set_config('transaction_read_only', NULL, true), nextval('items_id_seq')",
    ] {
        for sql in [statement.to_owned(), format!("BEGIN READ WRITE; {statement}; COMMIT")] {
            let error = describe_error(try_query(&reader, &sql).await);
            assert!(error.starts_with("25006") || error.starts_with("42501"), "{sql}: {error}");
            run_query(&reader, "ROLLBACK").await;
        }
    }
    for call in ["nextval('items_id_seq')", "setval('items_id_seq', 7)", "lo_create(0)"] {
        let sql = format!(
            "DO $$ DECLARE result bigint;
            BEGIN SET default_transaction_read_only = off; COMMIT; result := {call}; END $$"
        );
        assert_contains(&describe_error(try_query(&reader, &sql).await), "25006");
    }
    for sql in [
        "SET search_path = pg_temp; SELECT current_schema(), current_schemas(true)",
        "DISCARD ALL",
        "BEGIN; LOCK TABLE items IN ACCESS SHARE MODE; EXPLAIN ANALYZE TABLE items; COMMIT",
        "SELECT pagefork_lsn(), random(), gen_random_uuid(), pg_total_relation_size('items')",
        "TABLE pg_locks; TABLE pg_sequences; TABLE pg_stat_xact_all_tables; TABLE pg_stat_activity",
    ] {
        run_query(&reader, sql).await;
    }
    let schemas = run_query(&reader, "SELECT current_schemas(true)").await;
    assert_eq!(schemas, "{pg_catalog,public}");
    // An aborted transaction with an ID has written WAL too.
    assert_eq!(run_query(&reader, GET_NEXT_TRANSACTION_ID).await, next_transaction_id);
    run_query(&reader, "LISTEN events; SELECT pg_advisory_unlock_all()").await;
    run_query(&writer, "INSERT INTO items DEFAULT VALUES").await;
    assert_eq!(run_query(&reader, "SELECT array_agg(id) FROM items").await, "{1}");
    assert_eq!(run_query(&writer, "SELECT count(*) FROM pg_largeobject_metadata").await, "0");
    let mut command = fixture.create_command("pg_dump");
    let dump =
        run_command(command.env("PGPASSWORD", token).arg(fixture.format_url(1, "main"))).await;
    assert_contains(&dump, "CREATE TABLE public.items");
    Ok(())
}

async fn connect_reader(fixture: &Fixture) -> Client {
    let token = fixture.create_token(TokenAccess::Read, None).await.token;
    connect_url(&fixture.format_url(0, "main"), &token).await.unwrap()
}

pub async fn restrict_parallel_workers_of_readers(major_version: u8) -> TestResult {
    const CREATE_FUNCTION: &str =
        "CREATE FUNCTION take_lock() RETURNS bool LANGUAGE plpgsql PARALLEL SAFE
        AS 'BEGIN RETURN pg_try_advisory_lock(1); END'";
    let fixture = Fixture::start(major_version).await?;
    run_query(&fixture.connect(0, "main").await, CREATE_FUNCTION).await;
    let setting = if major_version < 16 { "force_parallel_mode" } else { "debug_parallel_query" };
    let sql = format!("SET {setting} = on; SELECT take_lock()");
    let result = try_query(&connect_reader(&fixture).await, &sql).await;
    assert_contains(&describe_error(result), "25006");
    Ok(())
}

pub async fn discard_in_concurrent_readers(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let readers = [connect_reader(&fixture).await, connect_reader(&fixture).await];
    for reader in &readers {
        run_query(reader, "BEGIN; SET LOCAL lock_timeout = '10s'; DISCARD TEMP").await;
    }
    Ok(())
}

pub async fn close_sessions_of_invalid_tokens(major_version: u8) -> TestResult {
    const SLEEPS: &str = "pg_stat_activity WHERE wait_event = 'PgSleep'";
    let fixture = Fixture::start(major_version).await?;
    let observer = fixture.connect(1, "main").await;
    let urls = [0, 1].map(|node_index| fixture.format_url(node_index, "main"));
    // Returns `None` if the token has ended before a statement was running through each node.
    let start_statements = async |token: &str| {
        let mut tasks = JoinSet::new();
        for url in &urls {
            let (url, token) = (url.clone(), token.to_owned());
            tasks.spawn(async move {
                connect_url(&url, &token).await?.batch_execute("SELECT pg_sleep(1000)").await
            });
        }
        tokio::select! {
            () = wait_for_row_count(&observer, SLEEPS, urls.len()) => return Some(tasks),
            _ = tasks.join_next() => {}
        }
        time::timeout(TEST_TIMEOUT, tasks.join_all()).await.unwrap();
        wait_for_row_count(&observer, SLEEPS, 0).await;
        None
    };
    let check_termination = async |tasks: JoinSet<_>| {
        for result in time::timeout(TEST_TIMEOUT, tasks.join_all()).await.unwrap() {
            // The client must not conclude that the statement had no effect.
            assert_contains(&describe_error(result), "08006 the token");
        }
        wait_for_row_count(&observer, SLEEPS, 0).await;
    };

    let revoked = fixture.create_token(TokenAccess::Write, None).await;
    let tasks = start_statements(&revoked.token).await.unwrap();
    fixture.admin.revoke_token(TENANT, &revoked.id).await.unwrap();
    check_termination(tasks).await;

    for ttl_seconds in [Some(8), Some(64)] {
        let request = CreateTokenRequest { access: TokenAccess::Write, branch: None, ttl_seconds };
        let expiring = fixture.admin.create_token(TENANT, &request).await.unwrap();
        if let Some(tasks) = start_statements(&expiring.token).await {
            check_termination(tasks).await;
            return Ok(());
        }
    }
    panic!("each token expired before its statements had started");
}

pub async fn require_tls_behind_a_proxy(major_version: u8) -> TestResult {
    let fixture =
        Fixture::start_with_arguments(major_version, &["--public-url=https://127.0.0.1"]).await?;
    let plain_url = fixture.format_url(0, "fork");
    let url = fixture.fork_branch("main", "fork", None).await;
    let client =
        ApiClient::new(&format!("https://{}", fixture.get_address(0)), &fixture.token).unwrap();
    let mut command = fixture.create_command("psql");
    client.set_libpq_target(command.args(["-Xc", "SELECT 1"]).as_std_mut(), &plain_url);
    let logins = [
        client.connect_postgres(&plain_url).await.is_ok(),
        try_command(&mut command).await.is_ok(),
    ];
    assert_eq!((url, logins), (plain_url + "?sslmode=verify-full", [false; 2]));
    Ok(())
}

pub async fn require_tls(major_version: u8) -> TestResult {
    let directory = TempDir::new().unwrap();
    let [certificate_path, key_path] =
        ["certificate", "key"].map(|name| directory.path().join(name).to_str().unwrap().to_owned());
    let certified_key = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    fs::write(&certificate_path, certified_key.cert.pem()).unwrap();
    fs::write(&key_path, certified_key.signing_key.serialize_pem()).unwrap();
    let arguments = ["--tls-cert", &certificate_path, "--tls-key", &key_path];
    let fixture = Fixture::start_with_arguments(major_version, &arguments).await?;

    let url = fixture.fork_branch("main", "fork", None).await;
    assert_eq!(url, fixture.format_url(0, "fork") + "?sslmode=verify-full");
    for options in ["", "&sslmode=require", "&sslnegotiation=direct", "&max_protocol_version=3.2"] {
        let mut command = fixture.create_command("psql");
        command.env("PGSSLROOTCERT", &certificate_path);
        command.args([&format!("{url}{options}"), "-XAtc", "SELECT repeat('x', 1000000)"]);
        assert_eq!(run_command(&mut command).await.len(), 1_000_001, "options={options}");
    }
    let mut command = fixture.create_command("psql");
    command.args([&url, "-Xc", "CREATE ROLE app LOGIN PASSWORD 'secret'"]);
    run_command(command.env("PGSSLROOTCERT", &certificate_path)).await;
    for options in ["require", "require&sslnegotiation=direct", "disable"] {
        let url = format!("{}&channel_binding={options}", url.replace('@', "~~app:secret@"));
        let mut command = fixture.create_command("psql");
        command.env("PGSSLROOTCERT", &certificate_path).args([&url, "-XAtc", "SELECT user"]);
        assert_eq!(run_command(&mut command).await, "app\n", "options={options}");
    }
    let script = "import os, psycopg; psycopg.connect(os.environ['DATABASE_URL']).cancel_safe()";
    crate::clients::run_python(
        &fixture,
        &format!("{url}&sslrootcert={certificate_path}"),
        &["-c", script],
    )
    .await;
    let result = connect_url(&fixture.format_url(0, "main"), &fixture.token).await;
    assert_contains(&describe_error(result), "requires TLS");
    let mut command = fixture.create_command("psql");
    command.env_remove("PGSSLROOTCERT").args([&url, "-Xc", "SELECT 1"]);
    assert_contains(&try_command(&mut command).await.unwrap_err(), "root certificate file");

    let arguments = ["branch", "run", TENANT, "--ca-file", &certificate_path, "--", "sh", "-c"];
    let mut command = fixture.create_pagefork_command(&arguments);
    command.arg(r#""$0" -XAtc "SELECT 1" "$DATABASE_URL""#);
    command.arg(fixture.installation.bin_directory.join("psql"));
    assert_eq!(run_command(&mut command).await, "1\n");

    let mut command = fixture.create_pagefork_command(&["sql", TENANT, "fork", "SELECT 41 + 1"]);
    assert_contains(&run_command(command.args(["--ca-file", &certificate_path])).await, "42");
    let mut command = fixture.create_pagefork_command(&["export", TENANT, "fork", "-"]);
    assert_contains(
        &run_command(command.args(["--ca-file", &certificate_path])).await,
        "dump complete",
    );
    Ok(())
}

pub async fn refuse_other_engine_and_bad_input(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let error = fixture.admin.execute_sql(TENANT, "main", "CREATE TABLE t (x)").await.unwrap_err();
    assert_contains(&error.to_string(), "postgresql://");
    let error = fixture.admin.create_tenant(&create_tenant_request("old", 9)).await.unwrap_err();
    assert_contains(&error.to_string(), "postgres_version=9 is not installed");

    fixture.admin.create_tenant(&CreateTenantRequest::new("lite")).await.unwrap();
    let (address, token) = (fixture.get_address(0), fixture.cluster.get_description().admin_token);
    for (user_name, database, expected_text) in [
        ("lite~main", "postgres", "engine is sqlite"),
        ("acme", "postgres", "TENANT~BRANCH"),
        ("pagefork_admin", "postgres", "TENANT~BRANCH"),
        ("acme~main", "missing", "database \"missing\" does not exist"),
    ] {
        let url = format!("postgresql://{user_name}@{address}/{database}");
        assert_contains(&describe_error(connect_url(&url, &token).await), expected_text);
    }
    let mut command = fixture.create_command("psql");
    command.args([&(fixture.format_url(0, "main") + "?replication=database"), "-c", "SELECT 1"]);
    assert_contains(&try_command(&mut command).await.unwrap_err(), "replication connections");

    for (bytes, expected_text) in
        [(&b"\0\xff\xff\xff"[..], "length=16777215"), (b"\0\0\0\x09\0\x03\0\0x", "malformed")]
    {
        let (mut stream, mut response) = (TcpStream::connect(&address).await.unwrap(), Vec::new());
        stream.write_all(bytes).await.unwrap();
        stream.read_to_end(&mut response).await.unwrap();
        assert_contains(&String::from_utf8_lossy(&response), expected_text);
    }
    assert_eq!(
        run_query(&fixture.connect(0, "main").await, "SELECT current_user").await,
        "postgres"
    );
    Ok(())
}

pub async fn connect_reader_without_the_public_privilege(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let token = fixture.create_token(TokenAccess::Read, None).await.token;
    let sql = "CREATE TABLE items AS SELECT 1 AS id; REVOKE ALL ON DATABASE postgres FROM PUBLIC";
    run_query(&fixture.connect(0, "main").await, sql).await;
    let read_row = async |node_index| {
        let reader = connect_url(&fixture.format_url(node_index, "main"), &token).await.unwrap();
        assert_eq!(run_query(&reader, "TABLE items").await, "1");
    };
    tokio::join!(read_row(0), read_row(0), read_row(1));
    Ok(())
}

pub async fn connect_reader_during_a_grant(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let token = fixture.create_token(TokenAccess::Read, None).await.token;
    let (session, url) = (fixture.connect(0, "main").await, fixture.format_url(0, "main"));
    run_query(&session, "REVOKE ALL ON DATABASE postgres FROM PUBLIC").await;
    run_query(&session, "BEGIN; GRANT TEMPORARY ON DATABASE postgres TO PUBLIC").await;
    let (reader, _) = tokio::join!(connect_url(&url, &token), async {
        wait_for_row_count(&session, "pg_locks WHERE NOT granted", 1).await;
        run_query(&session, "COMMIT").await
    });
    assert_eq!(run_query(&reader.unwrap(), "SELECT current_user").await, "pagefork_reader");
    Ok(())
}

pub async fn keep_read_token_from_writing_through_extensions(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let schema = "CREATE EXTENSION postgis; CREATE EXTENSION pg_prewarm;
        CREATE FUNCTION autoprewarm_status() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'";
    run_query(&fixture.connect(0, "main").await, schema).await;
    let token = fixture.create_token(TokenAccess::Read, None).await.token;
    let reader = connect_url(&fixture.format_url(0, "main"), &token).await.unwrap();
    for function in ["gettransactionid", "autoprewarm_dump_now", "autoprewarm_start_worker"] {
        let result = try_query(&reader, &format!("BEGIN; SELECT {function}()")).await;
        assert_contains(&describe_error(result), "25006");
        run_query(&reader, "ROLLBACK").await;
    }
    run_query(&reader, "SELECT st_point(1, 2), pg_prewarm('pg_class'), autoprewarm_status()").await;
    Ok(())
}
