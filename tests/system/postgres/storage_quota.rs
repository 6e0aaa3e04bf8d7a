//! At the storage quota, writes are refused before they run, and reads and deletions work.

use pagefork_sdk::{CreateBranchRequest, QuotaUpdate, UpdateTenantRequest};
use pagefork_test_support::{TEST_TIMEOUT, wait_until};
use tokio_postgres::Client;

use crate::{
    fixture::*,
    sessions::wait_for_row_count,
    storage::{STOP_AT_ONCE, wait_until_stopped},
};

/// 1,536 bytes that do not compress, for each `id`.
const RANDOM_BYTES: &str =
    "(SELECT string_agg(sha512(int8send(id * 24 + part)), '') FROM generate_series(1, 24) AS part)";

pub async fn set_storage_quota(fixture: &Fixture, max_bytes: u64) {
    let quota = Some(QuotaUpdate { max_storage_bytes: Some(max_bytes), ..Default::default() });
    let request = UpdateTenantRequest { quota, ..Default::default() };
    fixture.admin.update_tenant(TENANT, &request).await.unwrap();
}

async fn exceed_storage_quota(fixture: &Fixture, session: &Client) {
    set_storage_quota(fixture, 1 << 20).await;
    wait_until(async || try_query(session, "SELECT lo_create(0)").await.is_err(), TEST_TIMEOUT)
        .await;
}

pub async fn accept_only_statements_that_free_space(major_version: u8) -> TestResult {
    const SCHEMA: &str =
        "CREATE TABLE items (id integer PRIMARY KEY, name text) WITH (fillfactor = 50);
        CREATE INDEX ON items USING hash (id);
        CREATE TABLE links (id integer REFERENCES items ON DELETE SET NULL);
        CREATE TEMPORARY TABLE scratch (id integer);
        CREATE TABLE totals (id serial); CREATE TABLE first_batch (); CREATE TABLE events ();
        CREATE FUNCTION clear_totals() RETURNS trigger LANGUAGE plpgsql AS
            $$ DECLARE id bigint := nextval('totals_id_seq'); BEGIN DELETE FROM totals; RETURN NULL; END $$;
        CREATE TRIGGER clear_totals BEFORE TRUNCATE ON items EXECUTE FUNCTION clear_totals();
        CREATE FUNCTION fill_totals() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN INSERT INTO totals SELECT generate_series(1, 50000); RETURN NULL; END';
        CREATE TRIGGER fill_totals BEFORE TRUNCATE ON events EXECUTE FUNCTION fill_totals();
        CREATE FUNCTION drop_tables_and_wait() RETURNS void LANGUAGE plpgsql AS 'BEGIN
            DROP TABLE first_batch;
            BEGIN DROP TABLE second_batch; EXCEPTION WHEN undefined_table THEN END;
            PERFORM pg_advisory_lock(1);
        END';
        INSERT INTO items SELECT generate_series(1, 5000); INSERT INTO links VALUES (1)";
    let fixture = Fixture::start(major_version).await?;
    let (session, loader) = (fixture.connect(0, "main").await, fixture.connect(0, "main").await);
    run_query(&session, &format!("{SCHEMA}; SELECT pg_advisory_lock(1)")).await;
    run_query(&loader, "VACUUM links").await;
    let sql = "INSERT INTO items SELECT generate_series(5001, 50000) FROM drop_tables_and_wait()";
    let (result, ()) = tokio::join!(try_query(&loader, sql), async {
        wait_for_row_count(&session, "pg_locks WHERE NOT granted", 1).await;
        exceed_storage_quota(&fixture, &session).await;
        run_query(&session, "SELECT pg_advisory_unlock(1)").await;
    });
    assert_contains(&describe_error(result), "53100 could not extend");
    let result = try_query(&session, "TRUNCATE events").await;
    assert_contains(&describe_error(result), "53100 could not extend");

    for sql in [
        "INSERT INTO links VALUES (2)",
        "UPDATE items SET name = 'a' WHERE id = 2",
        "WITH changed AS (UPDATE items SET name = 'a' WHERE id = 2) DELETE FROM links",
        "MERGE INTO items USING links ON items.id = links.id WHEN MATCHED THEN UPDATE SET name = 'a'",
        "DO 'BEGIN TRUNCATE links; INSERT INTO links VALUES (2); END'",
        "COPY links FROM STDIN",
        "SELECT 1 INTO other",
        "CREATE DATABASE other",
        "SELECT pg_logical_emit_message(true, '', 'a')",
    ] {
        let error = describe_error(try_query(&session, sql).await);
        assert!(
            error.starts_with("53100") && error.contains("max_storage_bytes"),
            "{sql}: {error}"
        );
    }
    for sql in [
        "INSERT INTO scratch SELECT id FROM items WHERE id < 9 FOR UPDATE",
        "WITH deleted AS (DELETE FROM items WHERE id < 2000 RETURNING id) SELECT count(*) FROM deleted",
        "VACUUM items",
        "VACUUM FULL items",
        "TRUNCATE items CASCADE",
        "DROP TABLE links",
    ] {
        run_query(&session, sql).await;
    }
    set_storage_quota(&fixture, 1 << 30).await;
    let can_insert = async || try_query(&session, "INSERT INTO items VALUES (1)").await.is_ok();
    wait_until(can_insert, TEST_TIMEOUT).await;
    Ok(())
}

pub async fn read_and_drop_without_a_reserve(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let session = fixture.connect(0, "main").await;
    let sql = format!(
        "CREATE TABLE items AS SELECT id, {RANDOM_BYTES} FROM generate_series(1, 4000) AS id;
        CREATE INDEX ON items (id)"
    );
    run_query(&session, &sql).await;
    exceed_storage_quota(&fixture, &session).await;
    wait_until(async || try_query(&session, "VACUUM FULL items").await.is_err(), TEST_TIMEOUT)
        .await;
    let error = describe_error(try_query(&session, "DELETE FROM items").await);
    assert_contains(&error, "reserve for deletions");

    fixture.cluster.kill_node(fixture.get_node_id(0)).await;
    let session = fixture.connect(1, "main").await;
    assert_eq!(run_query(&session, "SELECT count(*) FROM items").await, "4000");
    run_query(&session, "TRUNCATE items").await;
    run_query(&session, "DROP TABLE items").await;
    Ok(())
}

pub async fn initialize_no_empty_branch(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let request = CreateBranchRequest { empty: true, ..CreateBranchRequest::new("empty", "main") };
    fixture.admin.create_branch(TENANT, &request).await.unwrap();
    // A new tenant is so close to the quota that a collection could end the excess.
    let session = fixture.connect(0, "main").await;
    let sql =
        format!("CREATE TABLE items AS SELECT {RANDOM_BYTES} FROM generate_series(1, 10000) AS id");
    run_query(&session, &sql).await;
    let is_counted =
        async || fixture.admin.get_usage(TENANT).await.unwrap().storage_bytes > 2 << 20;
    wait_until(is_counted, TEST_TIMEOUT).await;
    exceed_storage_quota(&fixture, &session).await;
    let error = connect_url(&fixture.format_url(1, "empty"), &fixture.token).await.err().unwrap();
    assert_eq!(error.code().map(|code| code.code()), Some("53100"), "{error:?}");
    set_storage_quota(&fixture, 1 << 30).await;
    assert_eq!(run_query(&fixture.connect(1, "empty").await, "SELECT 1").await, "1");
    Ok(())
}

/// The rows exceed the reserve.
pub async fn count_and_keep_the_rows_of_a_fork(major_version: u8) -> TestResult {
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    fixture.fork_branch("main", "fork", None).await;
    let session = fixture.connect(0, "fork").await;
    let sql =
        format!("CREATE TABLE items AS SELECT {RANDOM_BYTES} FROM generate_series(1, 70000) AS id");
    run_query(&session, &sql).await;
    let is_counted =
        async || fixture.admin.get_usage(TENANT).await.unwrap().written_bytes > 24 << 20;
    wait_until(is_counted, TEST_TIMEOUT).await;
    exceed_storage_quota(&fixture, &session).await;
    drop(session);
    wait_until_stopped(&fixture).await;
    let session = fixture.connect(1, "fork").await;
    assert_eq!(run_query(&session, "SELECT count(*) FROM items").await, "70000");
    Ok(())
}

pub async fn cancel_running_statement_that_writes_only_wal(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    set_storage_quota(&fixture, 16 << 20).await;
    let sql = format!(
        "WITH payload AS MATERIALIZED (SELECT {RANDOM_BYTES} AS content FROM generate_series(1, 500) AS id)
        SELECT count(pg_logical_emit_message(true, '', content)) FROM payload, generate_series(1, 1000)"
    );
    let result = try_query(&fixture.connect(0, "main").await, &sql).await;
    assert_contains(&describe_error(result), "57014");
    Ok(())
}
