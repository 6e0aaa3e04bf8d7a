use jiff::{SignedDuration, Timestamp};
use pagefork_sdk::{
    CreateBranchRequest, CreateTenantRequest, QuotaUpdate, ResetBranchRequest, UpdateTenantRequest,
    Value,
};
use pagefork_test_support::{TEST_TIMEOUT, retry_until_success, wait_until};
use tempfile::TempDir;

use crate::{
    database_copies::query_database,
    fixture::*,
    sessions::wait_for_row_count,
    storage::{STOP_AT_ONCE, wait_until_stopped},
};

const LIST_ITEMS: &str = "SELECT string_agg(id::text, ',' ORDER BY id) FROM items";

pub async fn isolate_forks(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let tenant = fixture.admin.get_tenant(TENANT).await.unwrap();
    assert_eq!(tenant.postgres_version, Some(major_version));
    let main = connect_url(&tenant.url, &fixture.token).await.unwrap();
    assert!(run_query(&main, "SHOW server_version").await.starts_with(&major_version.to_string()));
    run_query(&main, "CREATE TABLE items AS SELECT 1 AS id").await;
    run_query(&main, "CREATE UNLOGGED TABLE scratch AS SELECT 1; CHECKPOINT").await;
    let lsn = run_query(&main, "SELECT pagefork_lsn()").await.parse().unwrap();
    run_query(&main, "SET synchronous_commit = off; INSERT INTO items VALUES (2)").await;
    run_query(&main, "BEGIN; INSERT INTO items VALUES (3)").await;

    let url = fixture.fork_branch("main", "renovate/@types/größe", None).await;
    run_query(&main, "COMMIT").await;
    let fork = connect_url(&url, &fixture.token).await.unwrap();
    run_query(&fork, "INSERT INTO items VALUES (4)").await;
    assert_eq!(run_query(&fork, LIST_ITEMS).await, "1,2,4");
    assert_eq!(run_query(&fork, "SELECT count(*) FROM scratch").await, "1");
    assert_eq!(run_query(&fork, "SHOW max_logical_replication_workers").await, "0");

    fixture.fork_branch("main", "past", Some(lsn)).await;
    fixture.fork_branch("renovate/@types/größe", "child", None).await;
    assert_eq!(run_query(&fixture.connect(1, "past").await, LIST_ITEMS).await, "1");
    assert_eq!(run_query(&fixture.connect(1, "child").await, LIST_ITEMS).await, "1,2,4");
    assert_eq!(run_query(&fixture.connect(1, "main").await, LIST_ITEMS).await, "1,2,3");
    Ok(())
}

pub async fn fork_at_timestamp(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let main = fixture.connect(0, "main").await;
    run_query(&main, "CREATE TABLE items (id integer)").await;
    let mut times = Vec::new();
    for id in 1..=2 {
        run_query(&main, &format!("BEGIN; INSERT INTO items VALUES ({id}); COMMIT")).await;
        let time = Timestamp::now() + SignedDuration::from_secs(1);
        wait_until(async || Timestamp::now() > time, TEST_TIMEOUT).await;
        times.push(time);
    }
    run_query(&main, "TRUNCATE items").await;
    run_query(&main, "CHECKPOINT").await;
    for (time, expected_items) in times.into_iter().zip(["1", "1,2"]) {
        let request = CreateBranchRequest { timestamp: Some(time), ..Default::default() };
        let url = fixture.admin.create_branch(TENANT, &request).await.unwrap().url;
        let fork = connect_url(&url, &fixture.token).await.unwrap();
        assert_eq!(run_query(&fork, LIST_ITEMS).await, expected_items);
    }
    Ok(())
}

/// Follows the tutorial: a fork before the newest `schema_change` has what that change removed.
pub async fn list_schema_changes(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    assert_eq!(list_previous_lsns(&fixture).await, [0; 0]);
    let main = fixture.connect(0, "main").await;
    for (sql, expected_count) in [
        ("CREATE TABLE items (id serial PRIMARY KEY)", 1),
        ("INSERT INTO items VALUES (1), (2)", 1),
        ("DO $$ BEGIN DROP TABLE items; END $$", 2),
        ("CREATE TEMPORARY TABLE scratch (id serial PRIMARY KEY, data text)", 2),
        ("DROP TABLE scratch", 2),
        ("DROP TABLE IF EXISTS items", 2),
        ("BEGIN; CREATE TABLE discarded (); ROLLBACK", 2),
        ("SELECT lo_from_bytea(0, repeat('x', 1000000)::bytea)", 2),
        ("VACUUM FULL pg_largeobject", 2),
        ("CHECKPOINT", 2),
    ] {
        run_query(&main, sql).await;
        assert_eq!(list_previous_lsns(&fixture).await.len(), expected_count, "{sql}");
    }
    fixture.fork_branch("main", "rescued", Some(list_previous_lsns(&fixture).await[0])).await;
    assert_eq!(run_query(&fixture.connect(0, "rescued").await, LIST_ITEMS).await, "1,2");

    run_query(&main, "CREATE DATABASE reports").await;
    run_query(&main, "DROP DATABASE reports").await;
    let previous_lsns = list_previous_lsns(&fixture).await;
    assert_eq!(previous_lsns.len(), 4);
    let url = fixture.fork_branch("main", "rescued-database", Some(previous_lsns[0])).await;
    let url = url.replace("/postgres", "/reports");
    connect_url(&url, &fixture.token).await.unwrap();
    assert!(fixture.admin.get_branch(TENANT, "main").await.unwrap().logical_bytes < 100 << 20);

    // Each of these definitions also affects a temporary relation.
    let sql = "CREATE FUNCTION compute_total() RETURNS int LANGUAGE plpgsql
            AS 'BEGIN CREATE TEMPORARY TABLE scratch () ON COMMIT DROP; RETURN 1; END';
        CREATE SCHEMA api; CREATE FUNCTION api.get_one() RETURNS int RETURN 1;
        CREATE TEMPORARY VIEW preview AS SELECT api.get_one();
        CREATE TYPE status AS ENUM ('new'); CREATE TEMPORARY TABLE staging (status status)";
    run_query(&main, sql).await;
    for (sql, expected_count) in [
        ("CREATE TEMPORARY TABLE draft AS SELECT compute_total()", 5),
        ("CREATE TEMPORARY VIEW totals AS SELECT compute_total()", 5),
        ("CREATE TABLE report AS SELECT compute_total()", 6),
        ("DROP SCHEMA api CASCADE", 7),
        ("DROP TYPE status CASCADE", 8),
        ("DROP FUNCTION compute_total CASCADE", 9),
        ("CREATE TYPE pg_temp.pair AS (id int); CREATE TYPE pg_temp.size AS ENUM ()", 9),
        ("CREATE DOMAIN pg_temp.amount AS int; DROP TYPE pg_temp.pair", 9),
        ("CREATE FUNCTION pg_temp.get_two() RETURNS int RETURN 2", 9),
        ("CREATE FUNCTION get_id(staging) RETURNS int RETURN 1", 10),
        ("DROP TABLE staging CASCADE", 11),
        (
            "CREATE FUNCTION is_valid() RETURNS bool LANGUAGE plpgsql
                AS 'BEGIN CREATE TEMPORARY TABLE cache (); RETURN true; END'",
            12,
        ),
        ("ALTER TABLE report ADD CHECK (is_valid())", 13),
        ("CREATE TYPE color AS ENUM ()", 14),
        ("ALTER TYPE color ADD VALUE 'red'", 15),
    ] {
        run_query(&main, sql).await;
        assert_eq!(list_previous_lsns(&fixture).await.len(), expected_count, "{sql}");
    }
    Ok(())
}

async fn list_history(fixture: &Fixture) -> Vec<serde_json::Value> {
    let arguments = ["branch", "history", TENANT, "main", "--json"];
    let output = run_command(&mut fixture.create_pagefork_command(&arguments)).await;
    serde_json::from_str(&output).unwrap()
}

/// Returns the `previous_lsn` of each schema change of `main`, newest first.
pub async fn list_previous_lsns(fixture: &Fixture) -> Vec<u64> {
    let entries = list_history(fixture).await;
    let changes = entries.iter().filter(|entry| entry["event"] == "schema_change");
    Vec::from_iter(changes.map(|entry| entry["previous_lsn"].as_u64().unwrap()))
}

/// Each of these statements commits several transactions.
pub async fn undo_concurrent_schema_changes(major_version: u8) -> TestResult {
    const SCHEMA: &str = "CREATE TABLE items (id integer) PARTITION BY LIST (id);
        CREATE TABLE first_items PARTITION OF items FOR VALUES IN (1); INSERT INTO items VALUES (1)";
    const DESCRIBE_STATE: &str = "SELECT concat_ws(' ', count(*), ARRAY(
        SELECT indisvalid FROM pg_index WHERE indrelid = 'first_items'::regclass)) FROM items";
    let fixture = Fixture::start(major_version).await?;
    let main = fixture.connect(0, "main").await;
    run_query(&main, SCHEMA).await;
    for (branch, sql) in [
        ("create", "CREATE UNIQUE INDEX CONCURRENTLY by_id ON first_items (id)"),
        ("drop", "DROP INDEX CONCURRENTLY by_id"),
        ("detach", "ALTER TABLE items DETACH PARTITION first_items CONCURRENTLY"),
    ] {
        let expected_state = run_query(&main, DESCRIBE_STATE).await;
        run_query(&main, sql).await;
        fixture.fork_branch("main", branch, Some(list_previous_lsns(&fixture).await[0])).await;
        let state = run_query(&fixture.connect(0, branch).await, DESCRIBE_STATE).await;
        assert_eq!(state, expected_state, "{sql}");
    }
    Ok(())
}

pub async fn end_sessions_on_reset_and_delete(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    run_query(&fixture.connect(0, "main").await, "CREATE TABLE items AS SELECT 1 AS id").await;
    fixture.fork_branch("main", "test", None).await;
    let (writer, reader) = (fixture.connect(0, "test").await, fixture.connect(1, "test").await);
    run_query(&writer, "INSERT INTO items VALUES (2)").await;
    run_query(&writer, "BEGIN; INSERT INTO items VALUES (3)").await;
    run_query(&reader, "BEGIN; SELECT id FROM items").await;

    let request = ResetBranchRequest { source: Some("main".into()), lsn: None, timestamp: None };
    fixture.admin.reset_branch(TENANT, "test", &request).await.unwrap();
    assert!(try_query(&reader, LIST_ITEMS).await.is_err());
    assert!(try_query(&writer, "COMMIT").await.is_err());
    let session = fixture.connect(0, "test").await;
    assert_eq!(run_query(&session, LIST_ITEMS).await, "1");

    fixture.admin.delete_branch(TENANT, "test", true).await.unwrap();
    wait_until(async || session.is_closed(), TEST_TIMEOUT).await;
    let result = connect_url(&fixture.format_url(0, "test"), &fixture.token).await;
    assert_contains(&describe_error(result), "3D000");
    fixture.admin.delete_tenant(TENANT, true).await.unwrap();
    wait_until(async || fixture.read_metric("instances").await == 0.0, TEST_TIMEOUT).await;
    Ok(())
}

pub async fn stop_idle_instances(major_version: u8) -> TestResult {
    let arguments = ["--postgres-idle-timeout-seconds=0"];
    let fixture = Fixture::start_with_arguments(major_version, &arguments).await?;
    run_query(&fixture.connect(0, "main").await, "CREATE TABLE items (id integer)").await;
    // Most of these connections arrive while the instance is stopping.
    for id in 1..=8 {
        let session = fixture.connect(id / 3 % 2, "main").await;
        run_query(&session, &format!("INSERT INTO items VALUES ({id})")).await;
    }
    wait_until(async || fixture.read_metric("instances").await == 0.0, TEST_TIMEOUT).await;
    assert_eq!(run_query(&fixture.connect(1, "main").await, LIST_ITEMS).await, "1,2,3,4,5,6,7,8");
    Ok(())
}

pub async fn bound_instances_and_connections(major_version: u8) -> TestResult {
    let arguments = ["--postgres-max-instances=4"];
    let fixture = Fixture::start_with_arguments(major_version, &arguments).await?;
    for name in ["a", "b", "c", "d", "e"] {
        fixture.fork_branch("main", name, None).await;
    }
    // The second evicts the idle instance of `main`.
    let (first, second) = (fixture.connect(0, "a").await, fixture.connect(0, "b").await);
    let _peer_sessions = (fixture.connect(1, "d").await, fixture.connect(1, "e").await);
    let connect = async || connect_url(&fixture.format_url(0, "c"), &fixture.token).await;
    assert_contains(&describe_error(connect().await), "53300 the tenant has connections to 2");
    drop(first);
    let _third = retry_until_success(connect, TEST_TIMEOUT).await;
    assert_eq!(run_query(&second, "SELECT 1").await, "1");

    let quota = Some(QuotaUpdate { max_connections: Some(2), ..Default::default() });
    let request = UpdateTenantRequest { quota, ..Default::default() };
    fixture.admin.update_tenant(TENANT, &request).await.unwrap();
    let result = connect_url(&fixture.format_url(1, "b"), &fixture.token).await;
    assert_contains(&describe_error(result), "max_connections=2");
    Ok(())
}

/// The tenant can have two instances on each node.
pub async fn start_on_a_peer_beyond_the_instance_limit(major_version: u8) -> TestResult {
    for node_count in [2, 4] {
        let arguments = ["--postgres-max-instances=4"];
        let fixture =
            Fixture::start_with_node_counts(major_version, &arguments, 1, node_count).await?;
        let names = ["a", "b", "c", "d"];
        for name in names {
            fixture.fork_branch("main", name, None).await;
        }
        let mut sessions = Vec::new();
        for name in names {
            // A peer that answers late is passed over for 5 s.
            let connect = async || connect_url(&fixture.format_url(0, name), &fixture.token).await;
            sessions.push(retry_until_success(connect, TEST_TIMEOUT).await);
        }
        for session in &sessions {
            assert_eq!(run_query(session, "SELECT 1").await, "1");
        }
    }
    Ok(())
}

pub async fn explain_missing_installation(major_version: u8) -> TestResult {
    let empty_directory = TempDir::new().unwrap();
    let arguments = ["--postgres-bin-dir", empty_directory.path().to_str().unwrap()];
    let cluster = start_cluster(&arguments, 1).await;
    let result = cluster.client.create_tenant(&create_tenant_request(TENANT, major_version)).await;
    assert_contains(&result.unwrap_err().to_string(), "apt install postgresql");
    cluster.client.create_tenant(&CreateTenantRequest::new(TENANT)).await.unwrap();
    let result = cluster.client.execute_sql(TENANT, "main", "SELECT 1").await.unwrap();
    assert_eq!(result.rows, [[Value::Integer(1)]]);
    Ok(())
}

pub async fn undo_the_last_transaction_after_background_writes(major_version: u8) -> TestResult {
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    for sql in [
        "CREATE TABLE accounts AS SELECT 100 AS balance",
        "UPDATE accounts SET balance = 0",
        "TABLE accounts",
    ] {
        run_query(&fixture.connect(0, "main").await, sql).await;
        wait_until_stopped(&fixture).await;
    }
    let entries = list_history(&fixture).await;
    let head_lsn = fixture.admin.get_branch(TENANT, "main").await.unwrap().head_lsn;
    assert_eq!(entries[0]["lsn"], head_lsn);
    fixture.fork_branch("main", "undone", entries[0]["previous_lsn"].as_u64()).await;
    assert_eq!(run_query(&fixture.connect(0, "undone").await, "TABLE accounts").await, "100");
    Ok(())
}

pub async fn undo_the_last_change_after_transactions_without_changes(
    major_version: u8,
) -> TestResult {
    const READ_STATE: &str =
        "SELECT concat_ws(' ', (SELECT sum(balance) FROM accounts), lo_get(42),
        (SELECT last_value FROM counter), obj_description('accounts'::regclass))";
    let fixture = Fixture::start(major_version).await?;
    let session = fixture.connect(0, "main").await;
    let setup = "CREATE TABLE accounts AS SELECT 100 AS balance; CREATE SEQUENCE counter;
        CREATE TEMP VIEW account_view AS TABLE accounts; SELECT lo_create(42)";
    run_query(&session, setup).await;
    let changes = [
        "UPDATE accounts SET balance = 1",
        "INSERT INTO accounts VALUES (2)",
        "UPDATE account_view SET balance = balance + 1",
        "MERGE INTO accounts USING (SELECT) AS source ON balance = 3 WHEN MATCHED THEN UPDATE SET balance = 9",
        "DELETE FROM accounts WHERE balance = 2",
        "SELECT lo_put(42, 0, 'a')",
        "SELECT setval('counter', 7)",
        "COMMENT ON TABLE accounts IS 'comment'",
        "TRUNCATE accounts",
    ];
    for (index, change) in changes.into_iter().enumerate() {
        let expected_state = run_query(&session, READ_STATE).await;
        for sql in [
            change,
            "TABLE accounts FOR UPDATE",
            "VACUUM ANALYZE accounts",
            "CREATE TEMP TABLE copies AS TABLE accounts",
            "INSERT INTO copies VALUES (1)",
            "TRUNCATE copies",
            "DROP TABLE copies",
        ] {
            run_query(&session, sql).await;
        }
        assert_ne!(run_query(&session, READ_STATE).await, expected_state, "{change}");
        let (branch, entries) = (format!("undone-{index}"), list_history(&fixture).await);
        fixture.fork_branch("main", &branch, entries[0]["previous_lsn"].as_u64()).await;
        let state = run_query(&fixture.connect(0, &branch).await, READ_STATE).await;
        assert_eq!(state, expected_state, "{change}");
    }
    Ok(())
}

/// The statement waits for a session that commits meanwhile.
pub async fn undo_the_drop_of_a_database(major_version: u8) -> TestResult {
    const DATABASE_LOCKS: &str =
        "pg_locks WHERE locktype = 'object' AND mode = 'AccessExclusiveLock'";
    let fixture = Fixture::start(major_version).await?;
    let main = fixture.connect(0, "main").await;
    for (index, options) in ["", "(FORCE)"].into_iter().enumerate() {
        run_query(&main, "CREATE DATABASE sales").await;
        let url = fixture.format_url(0, "main").replace("/postgres", "/sales");
        let session = connect_url(&url, &fixture.token).await.unwrap();
        run_query(&session, "CREATE TABLE items AS SELECT 1 AS id").await;
        let sql = format!("DROP DATABASE sales {options}");
        let (_, (_session, expected_items)) = tokio::join!(run_query(&main, &sql), async {
            if !options.is_empty() {
                return (Some(session), "1");
            }
            wait_for_row_count(&session, DATABASE_LOCKS, 1).await;
            run_query(&session, "INSERT INTO items VALUES (2)").await;
            drop(session);
            (None, "1,2")
        });
        let newest_lsn = list_history(&fixture).await[0]["previous_lsn"].as_u64().unwrap();
        for (name, lsn) in
            [("newest", newest_lsn), ("schema", list_previous_lsns(&fixture).await[0])]
        {
            let name = format!("{name}-{index}");
            fixture.fork_branch("main", &name, Some(lsn)).await;
            assert_eq!(query_database(&fixture, &name, "sales", LIST_ITEMS).await, expected_items);
        }
    }
    Ok(())
}
