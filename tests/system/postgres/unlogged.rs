//! A table that is declared `UNLOGGED` is a logged one, and one that an earlier release has stored is converted.

use pagefork_sdk::{
    CreateBranchRequest, CreateTokenRequest, QuotaUpdate, TokenAccess, UpdateTenantRequest,
};
use pagefork_test_support::{TEST_TIMEOUT, retry_until_success};
use tokio_postgres::Client;

use crate::{
    fixture::*,
    former_recovery::restore_tenant,
    recovery::{PERSIST_FILES, query_lsn},
};

const COUNT_UNLOGGED: &str = "SELECT count(*) FROM pg_class WHERE relpersistence = 'u'";
/// These read the tables of `tests/releases/427a936/unlogged/schema.sql`.
const DESCRIBE_ROWS: &str = "SELECT concat_ws(' ', (SELECT count(*) FROM carts), (SELECT count(*) FROM owners),
    (SELECT count(*) FROM events), (SELECT sum(id) FROM foreign_rows), (SELECT max(length(note)) FROM carts))";
const STORED_ROWS: &str = "1000 10 20 465 9600";
const INSERT_CARTS: &str = "INSERT INTO carts (location, tags)
    SELECT point(id * 100, id * 100), ARRAY[id] FROM generate_series(1, 10) AS id";
/// Counts the rows that the GiST index finds, after `amcheck` has verified the primary key.
const COUNT_INDEXED_CARTS: &str = "SELECT bt_index_parent_check('carts_pkey', true);
    BEGIN; DROP INDEX carts_location_idx1; SET LOCAL enable_seqscan = off;
    SELECT count(*) FROM carts WHERE location <@ box '(0,0),(2000,2000)'; ROLLBACK";

pub async fn store_every_declaration_as_logged(major_version: u8) -> TestResult {
    const EXPECTED_NOTICE: &str = "NOTICE:  UNLOGGED is ignored, so relation";
    let fixture = Fixture::start(major_version).await?;
    let session = fixture.connect(0, "main").await;
    let schema = "CREATE TABLE items (id serial PRIMARY KEY, note text);
        CREATE TABLE events (id integer) PARTITION BY RANGE (id);
        CREATE FUNCTION create_in_sql() RETURNS void LANGUAGE sql AS 'CREATE UNLOGGED TABLE in_sql ()';
        CREATE PROCEDURE create_again() LANGUAGE plpgsql AS $$ BEGIN
            DROP TABLE IF EXISTS cached, cached_copy;
            CREATE UNLOGGED TABLE cached (); CREATE UNLOGGED TABLE cached_copy AS SELECT 1; END $$";
    run_query(&session, schema).await;
    for sql in [
        "CREATE UNLOGGED TABLE plain (id serial PRIMARY KEY, key integer GENERATED ALWAYS AS IDENTITY, note text)",
        "CREATE UNLOGGED SEQUENCE numbers",
        "CREATE UNLOGGED TABLE copied AS SELECT 1",
        "CREATE UNLOGGED TABLE empty AS SELECT 1 WITH NO DATA",
        "SELECT 1 INTO UNLOGGED selected UNION SELECT 2",
        "EXPLAIN ANALYZE CREATE UNLOGGED TABLE explained AS SELECT 1",
        "EXPLAIN ANALYZE SELECT 1 INTO UNLOGGED explained_into",
        "PREPARE query AS SELECT 1; EXPLAIN ANALYZE CREATE UNLOGGED TABLE executed AS EXECUTE query",
        "PREPARE query AS SELECT 1 INTO UNLOGGED prepared; EXECUTE query",
        "PREPARE query AS SELECT 1 INTO UNLOGGED prepared_explained; EXPLAIN ANALYZE EXECUTE query",
        "ALTER TABLE items ADD total integer, SET UNLOGGED",
        "ALTER SEQUENCE items_id_seq SET UNLOGGED",
        "CREATE SCHEMA app CREATE UNLOGGED TABLE nested (id serial) CREATE UNLOGGED SEQUENCE numbers",
        "CREATE UNLOGGED TABLE all_events PARTITION OF events DEFAULT",
        "CREATE UNLOGGED TABLE partitioned (id integer) PARTITION BY RANGE (id)",
        "CREATE TABLE identities (id integer GENERATED ALWAYS AS IDENTITY (UNLOGGED))",
        "ALTER TABLE items ADD key integer GENERATED ALWAYS AS IDENTITY (UNLOGGED)",
        "SELECT create_in_sql()",
        "CALL create_again(); CALL create_again()",
        "DO $$ BEGIN EXECUTE 'CREATE UNLOGGED TABLE dynamic AS SELECT 1'; END $$",
    ] {
        let mut psql = fixture.create_command("psql");
        let output =
            psql.args(["-Xc", sql, &fixture.format_url(0, "main")]).output().await.unwrap();
        let messages = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() && messages.contains(EXPECTED_NOTICE), "{sql}: {messages}");
        assert_eq!(run_query(&session, COUNT_UNLOGGED).await, "0", "{sql}");
    }
    for (sql, expected_error) in [
        ("CREATE UNLOGGED VIEW preview AS SELECT 1", "views cannot be unlogged"),
        ("CREATE UNLOGGED MATERIALIZED VIEW totals AS SELECT 1", "views cannot be unlogged"),
        ("ALTER TABLE pg_class SET UNLOGGED", "42501"),
    ] {
        assert_contains(&describe_error(try_query(&session, sql).await), expected_error);
    }
    Ok(())
}

pub async fn keep_rows_after_a_kill_and_in_forks(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    fixture.fork_branch("main", "staging", None).await;
    let sql = "CREATE UNLOGGED TABLE cache AS SELECT generate_series(1, 1000) AS id";
    for branch in ["main", "staging"] {
        run_query(&fixture.connect(0, branch).await, sql).await;
    }
    fixture.fork_branch("main", "fork", None).await;
    let arguments = ["branch", "create", TENANT, "copy", "--detach"];
    run_command(&mut fixture.create_pagefork_command(&arguments)).await;
    fixture.admin.delete_branch(TENANT, "staging", false).await.unwrap();
    fixture.admin.undelete_branch(TENANT, "staging", &Default::default()).await.unwrap();
    fixture.cluster.kill_node(fixture.get_node_id(0)).await;
    for branch in ["main", "staging", "fork", "copy"] {
        let url = fixture.format_url(1, branch);
        let connect = async || connect_url(&url, &fixture.token).await;
        let session = retry_until_success(connect, TEST_TIMEOUT).await;
        assert_eq!(run_query(&session, "SELECT count(*) FROM cache").await, "1000", "{branch}");
    }
    Ok(())
}

/// A tenant of the last release that stored unlogged tables.
struct FormerTenant {
    fixture: Fixture,
    name: String,
}

impl FormerTenant {
    async fn restore(major_version: u8) -> TestResult<Self> {
        if ![15, 18].contains(&major_version) {
            return Err(MissingRequirement(format!("the backup lacks version {major_version}")));
        }
        let path = format!("{TESTS_DIRECTORY}/releases/427a936/unlogged/backup.tar.xz");
        let fixture = restore_tenant(major_version, &path).await?;
        Ok(Self { fixture, name: format!("version-{major_version}") })
    }

    async fn connect_to_database(&self, branch: &str, database: &str, token: &str) -> Client {
        let url = format!(
            "postgresql://{}~{branch}@{}/{database}",
            self.name,
            self.fixture.get_address(0)
        );
        connect_url(&url, token).await.unwrap_or_else(|error| panic!("{branch}: {error:?}"))
    }

    fn get_admin_token(&self) -> String {
        self.fixture.cluster.get_description().admin_token
    }

    async fn connect(&self, branch: &str) -> Client {
        self.connect_to_database(branch, "postgres", &self.get_admin_token()).await
    }

    async fn fork_branch(&self, parent: &str, name: &str, lsn: Option<u64>) -> Client {
        let request = CreateBranchRequest { lsn, ..CreateBranchRequest::new(name, parent) };
        self.fixture.admin.create_branch(&self.name, &request).await.unwrap();
        self.connect(name).await
    }

    /// Checks both databases, and that one still refuses connections.
    async fn assert_converted(&self, branch: &str, expected_rows: &str, expected_item_count: &str) {
        let session = self.connect(branch).await;
        assert_eq!(run_query(&session, DESCRIBE_ROWS).await, expected_rows, "{branch}");
        assert_eq!(run_query(&session, COUNT_UNLOGGED).await, "0", "{branch}");
        let sql = "SELECT concat_ws(' ', datallowconn, (SELECT count(*) FROM pg_db_role_setting))
            FROM pg_database WHERE datname = 'closed'";
        assert_eq!(run_query(&session, sql).await, "f 1", "{branch}");
        let sql = "ALTER DATABASE closed ALLOW_CONNECTIONS true; ALTER DATABASE closed RESET ALL";
        run_query(&session, sql).await;
        let session = self.connect_to_database(branch, "closed", &self.get_admin_token()).await;
        assert_eq!(run_query(&session, "SELECT count(*) FROM items").await, expected_item_count);
        assert_eq!(run_query(&session, COUNT_UNLOGGED).await, "0", "{branch}");
    }

    /// The first fork replays the new rows, and the second reads the pages of a checkpoint.
    async fn assert_durable_writes(&self, branch: &str, row_count: usize) {
        let session = self.connect(branch).await;
        for round in 1..=2 {
            run_query(&session, INSERT_CARTS).await;
            if round == 2 {
                run_query(&session, &format!("CHECKPOINT; {PERSIST_FILES}")).await;
            }
            let lsn = Some(query_lsn(&session).await);
            let fork = self.fork_branch(branch, &format!("{branch}-{round}"), lsn).await;
            run_query(&fork, INSERT_CARTS).await;
            let expected_count = (row_count + 10 * round + 10).to_string();
            assert_eq!(
                run_query(&fork, COUNT_INDEXED_CARTS).await,
                expected_count,
                "round={round}"
            );
        }
    }
}

/// The page LSNs of the GiST index exceed the position of the WAL.
pub async fn convert_the_tables_of_a_stopped_branch(major_version: u8) -> TestResult {
    let tenant = FormerTenant::restore(major_version).await?;
    tenant.fork_branch("main", "fork", None).await;
    for branch in ["fork", "main"] {
        tenant.assert_converted(branch, STORED_ROWS, "40").await;
        tenant.assert_durable_writes(branch, 1000).await;
    }
    Ok(())
}

/// Each position is a state that a crash during the conversion can leave.
pub async fn continue_a_conversion_from_every_position(major_version: u8) -> TestResult {
    let tenant = FormerTenant::restore(major_version).await?;
    let first_lsn = tenant.fixture.admin.get_branch(&tenant.name, "main").await.unwrap().head_lsn;
    let last_lsn = query_lsn(&tenant.connect("main").await).await;
    assert!(last_lsn >= first_lsn + 5, "first_lsn={first_lsn}, last_lsn={last_lsn}");
    for lsn in first_lsn..=last_lsn {
        let name = format!("position-{lsn}");
        tenant.fork_branch("main", &name, Some(lsn)).await;
        tenant.assert_converted(&name, STORED_ROWS, "40").await;
        tenant.fixture.admin.delete_branch(&tenant.name, &name, true).await.unwrap();
    }
    Ok(())
}

/// The first login has a read token.
pub async fn convert_at_the_storage_quota(major_version: u8) -> TestResult {
    let tenant = FormerTenant::restore(major_version).await?;
    let admin = &tenant.fixture.admin;
    let request = CreateTokenRequest { access: TokenAccess::Read, branch: None, ttl_seconds: None };
    let token = admin.create_token(&tenant.name, &request).await.unwrap().token;
    let quota = Some(QuotaUpdate { max_storage_bytes: Some(1 << 20), ..Default::default() });
    let request = UpdateTenantRequest { quota, ..Default::default() };
    admin.update_tenant(&tenant.name, &request).await.unwrap();
    // The request refreshes the node's view of the quota.
    admin.get_usage(&tenant.name).await.unwrap();
    let reader = tenant.connect_to_database("main", "postgres", &token).await;
    assert_eq!(run_query(&reader, DESCRIBE_ROWS).await, STORED_ROWS);
    assert_eq!(run_query(&reader, COUNT_UNLOGGED).await, "0");
    assert_contains(&describe_error(try_query(&reader, PERSIST_FILES).await), "25006");
    let result = try_query(&tenant.connect("main").await, INSERT_CARTS).await;
    assert_contains(&describe_error(result), "53100");
    Ok(())
}

/// The earlier release stored no row of such a position. Its WAL creates the init forks again.
pub async fn convert_the_tables_of_a_running_position(major_version: u8) -> TestResult {
    let tenant = FormerTenant::restore(major_version).await?;
    tenant.assert_converted("running", "0 0 0", "0").await;
    tenant.assert_durable_writes("running", 0).await;
    Ok(())
}
