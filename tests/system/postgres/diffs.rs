//! `branch diff` on PostgreSQL.

use pagefork_sdk::{BranchDiff, TokenAccess};
use pagefork_test_support::{TEST_TIMEOUT, wait_until};

use crate::fixture::*;

const SCHEMA: &str = "CREATE ROLE app; CREATE ROLE analyst; GRANT app TO postgres; GRANT CREATE ON SCHEMA public TO app;
    CREATE TABLE users (id integer PRIMARY KEY, name text); CREATE TABLE orders (user_id integer REFERENCES users);
    GRANT SELECT ON orders TO app, analyst; CREATE SEQUENCE numbers; CREATE DOMAIN label AS text; CREATE TYPE mood AS ENUM ();
    CREATE SCHEMA sales; CREATE TABLE \"sales.items\" (); CREATE TABLE sales.items ();
    CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
    CREATE TRIGGER audit AFTER UPDATE ON users FOR EACH ROW EXECUTE FUNCTION audit()";

/// Each statement, with the type of the only object that it changes.
const CHANGES: [(&str, &str); 44] = [
    ("GRANT SELECT (name) ON users TO PUBLIC", "table"),
    ("ALTER TABLE users REPLICA IDENTITY FULL", "table"),
    ("ALTER TABLE users ALTER name SET STORAGE PLAIN", "table"),
    ("ALTER TABLE users SET (toast.autovacuum_enabled = false)", "table"),
    ("ALTER TABLE \"sales.items\" ADD id integer", "table"),
    ("ALTER TABLE sales.items ADD id integer", "table"),
    ("ALTER DOMAIN label ADD CONSTRAINT filled CHECK (VALUE <> '')", "type"),
    ("ALTER DOMAIN label RENAME CONSTRAINT filled TO valid", "type"),
    ("ALTER INDEX users_pkey SET (fillfactor = 50)", "index"),
    ("ALTER TABLE users CLUSTER ON users_pkey", "index"),
    ("ALTER TABLE users ENABLE REPLICA TRIGGER audit", "trigger"),
    ("CREATE AGGREGATE total(integer) (sfunc = int4pl, stype = integer)", "function"),
    ("CREATE OR REPLACE AGGREGATE total(integer) (sfunc = int4mi, stype = integer)", "function"),
    ("REVOKE ALL ON FUNCTION audit FROM PUBLIC", "function"),
    ("ALTER FUNCTION audit OWNER TO app", "function"),
    ("ALTER SEQUENCE numbers CACHE 100", "sequence"),
    ("ALTER SEQUENCE numbers OWNED BY users.id", "sequence"),
    ("GRANT USAGE ON SEQUENCE numbers TO app", "sequence"),
    ("DROP DOMAIN label; CREATE DOMAIN label AS text COLLATE \"C\"", "type"),
    ("REVOKE USAGE ON TYPE mood FROM PUBLIC", "type"),
    ("GRANT CREATE ON SCHEMA public TO analyst", "schema"),
    ("CREATE RULE keep AS ON DELETE TO users DO INSTEAD NOTHING", "rule"),
    ("CREATE CAST (text AS mood) WITH INOUT", "cast"),
    ("CREATE OPERATOR === (function = int4eq, leftarg = integer, rightarg = integer)", "operator"),
    ("CREATE COLLATION bytes FROM \"C\"", "collation"),
    ("CREATE STATISTICS pairs ON id, name FROM users", "statistics"),
    ("CREATE TEXT SEARCH CONFIGURATION words (COPY = english)", "text search configuration"),
    ("CREATE PUBLICATION changes FOR TABLE users", "publication"),
    ("ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO app", "default privileges"),
    ("ALTER ROLE app LOGIN", "role"),
    ("GRANT app TO analyst", "role"),
    ("COMMENT ON ROLE app IS 'web'", "role"),
    ("COMMENT ON COLUMN users.name IS 'full name'", "comment"),
    ("ALTER DATABASE postgres SET timezone = 'Asia/Tokyo'", "setting"),
    ("ALTER ROLE app SET work_mem = '8MB'", "setting"),
    ("ALTER ROLE app IN DATABASE postgres SET work_mem = '8MB'", "setting"),
    ("REVOKE TEMP ON DATABASE postgres FROM PUBLIC", "database"),
    ("ALTER COLLATION bytes OWNER TO app", "collation"),
    ("CREATE CONVERSION latin FOR 'UTF8' TO 'LATIN1' FROM utf8_to_iso8859_1", "conversion"),
    ("GRANT SET ON PARAMETER session_replication_role TO app", "privileges"),
    ("ALTER ROLE app RESET app.team; GRANT SET ON PARAMETER app.team TO app", "privileges"),
    ("GRANT analyst TO pg_stat_scan_tables", "role"),
    ("CREATE DATABASE other", "database"),
    ("ALTER DATABASE other SET work_mem = '8MB'", "setting"),
];

async fn compare_with_main(fixture: &Fixture) -> BranchDiff {
    let arguments = ["branch", "diff", TENANT, "feature", "--base", "main", "--json"];
    serde_json::from_str(&run_command(&mut fixture.create_pagefork_command(&arguments)).await)
        .unwrap()
}

pub async fn report_exactly_the_changed_objects(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let main = fixture.connect(0, "main").await;
    run_query(&main, SCHEMA).await;
    fixture.fork_branch("main", "feature", None).await;
    let feature = fixture.connect(0, "feature").await;
    let reverted_changes = "GRANT SELECT ON users TO app; REVOKE SELECT ON users FROM app;
        REVOKE ALL ON orders FROM app; GRANT SELECT ON orders TO app;
        REVOKE ALL ON FUNCTION audit FROM PUBLIC; GRANT ALL ON FUNCTION audit TO PUBLIC;
        CREATE TABLE dropped (); DROP TABLE dropped";
    let mut failures = Vec::new();
    for (sql, object_type) in [(reverted_changes, "")].into_iter().chain(CHANGES) {
        run_query(&feature, sql).await;
        let changes = compare_with_main(&fixture).await.schema;
        if String::from_iter(changes.iter().map(|it| &*it.object_type)) != object_type {
            failures.push((sql, changes));
        }
        // The next comparison sees the same object with another OID.
        if !object_type.is_empty() {
            run_query(&main, sql).await;
        }
    }
    assert_eq!(failures, []);
    Ok(())
}

pub async fn compare_a_database_that_one_side_lacks(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    run_query(
        &fixture.connect(0, "main").await,
        "CREATE ROLE app; ALTER ROLE app SET work_mem = '8MB'",
    )
    .await;
    let url = fixture.fork_branch("main", "feature", None).await;
    run_query(&fixture.connect(0, "feature").await, "CREATE DATABASE app_test").await;
    let session =
        connect_url(&url.replace("/postgres", "/app_test"), &fixture.token).await.unwrap();
    run_query(&session, "CREATE TABLE results AS SELECT generate_series(1, 3) AS id").await;
    let run_diff = async |arguments: &[&str]| {
        let arguments = [&["branch", "diff", TENANT], arguments].concat();
        try_command(&mut fixture.create_pagefork_command(&arguments)).await
    };
    let output = run_diff(&["feature", "--database", "app_test"]).await.unwrap();
    for text in ["Added database app_test", "Added table results", "results: 3 inserted"] {
        assert_contains(&output, text);
    }
    assert!(!["role", "template1", "Removed"].iter().any(|it| output.contains(it)), "{output}");
    let output = run_diff(&["main", "--base", "feature", "--database", "app_test"]).await.unwrap();
    assert_contains(&output, "results: 0 inserted, 0 updated, 3 deleted");
    assert_contains(
        &run_diff(&["feature", "--database", "absent"]).await.unwrap_err(),
        "neither side",
    );
    Ok(())
}

pub async fn read_one_state_beside_a_migration(major_version: u8) -> TestResult {
    const INSERT: &str = "INSERT INTO orders SELECT id, 1, 2 FROM generate_series(1, 100) AS id";
    let fixture = Fixture::start(major_version).await?;
    let setup = format!("CREATE TABLE orders (id integer, total integer, tax integer); {INSERT}");
    run_query(&fixture.connect(0, "main").await, &setup).await;
    fixture.fork_branch("main", "feature", None).await;
    let feature = fixture.connect(0, "feature").await;
    for migration in [
        "ALTER TABLE orders ALTER total TYPE bigint",
        &format!("TRUNCATE orders; {INSERT}"),
        &format!("DROP TABLE orders; {setup}"),
        "ALTER TABLE orders RENAME total TO swapped; ALTER TABLE orders RENAME tax TO total;
            ALTER TABLE orders RENAME swapped TO tax; UPDATE orders SET total = tax, tax = total",
    ] {
        run_query(&feature, &format!("BEGIN; {migration}")).await;
        let commit_migration = async {
            let sql = "SELECT count(*) FROM pg_locks WHERE NOT granted";
            wait_until(async || run_query(&feature, sql).await != "0", TEST_TIMEOUT).await;
            run_query(&feature, "COMMIT").await;
        };
        let (diff, ()) = tokio::join!(compare_with_main(&fixture), commit_migration);
        assert_eq!(diff.tables, [], "{migration}");
    }
    Ok(())
}

pub async fn report_only_the_changed_sequences(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let setup = "CREATE SEQUENCE unused; CREATE SEQUENCE used; CREATE SEQUENCE advanced; CREATE SEQUENCE assigned;
        CREATE SEQUENCE shared;
        SELECT nextval('used'), nextval('advanced')";
    run_query(&fixture.connect(0, "main").await, setup).await;
    fixture.fork_branch("main", "feature", None).await;
    let shared_sql = "SELECT nextval('shared')";
    run_query(&fixture.connect(0, "main").await, shared_sql).await;
    let sql =
        format!("SELECT nextval('advanced'), setval('assigned', 1000); {shared_sql}; {shared_sql}");
    run_query(&fixture.connect(0, "feature").await, &sql).await;
    let tables = compare_with_main(&fixture).await.tables;
    assert_eq!(
        Vec::from_iter(tables.iter().map(|table| &*table.name)),
        ["advanced", "assigned", "shared"]
    );
    Ok(())
}

pub async fn count_added_columns_and_large_objects(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let setup =
        "CREATE TABLE keyed (id integer PRIMARY KEY); INSERT INTO keyed VALUES (1), (2), (3);
        CREATE TABLE keyless AS TABLE keyed; CREATE TABLE unchanged AS TABLE keyed;
        SELECT lo_from_bytea(id, 'text') FROM generate_series(1, 4) AS id";
    run_query(&fixture.connect(0, "main").await, setup).await;
    fixture.fork_branch("main", "feature", None).await;
    let changes = r"ALTER TABLE keyed ADD name text DEFAULT 'a\b';
        UPDATE keyed SET name = nullif('c', chr(id + 98)) WHERE id < 3;
        ALTER TABLE keyless ADD name text; UPDATE keyless SET name = '' WHERE id = 1;
        ALTER TABLE unchanged ADD twice integer GENERATED ALWAYS AS (id * 2) STORED;
        ALTER TABLE unchanged ADD name text, ADD tags text[] DEFAULT '{a,b}', ADD is_new bool DEFAULT true,
            ADD created_at timestamptz DEFAULT now(), ADD options json DEFAULT '{}', ADD code char(3) DEFAULT '';
        SELECT lo_put(1, 0, 'n'), lo_unlink(2), lo_create(5); GRANT SELECT ON LARGE OBJECT 3 TO PUBLIC";
    run_query(&fixture.connect(0, "feature").await, changes).await;
    let read_token = fixture.create_token(TokenAccess::Read, None).await.token;
    for (token, options) in [(&fixture.token, &[][..]), (&read_token, &["--base", "main"])] {
        let mut command = fixture.create_pagefork_command(&["branch", "diff", TENANT, "feature"]);
        let output = run_command(command.args(options).env("PAGEFORK_TOKEN", token)).await;
        let expected = [
            "Rows of keyed: 0 inserted, 2 updated, 0 deleted",
            "Rows of keyless: 0 inserted, 1 updated, 0 deleted",
            "Rows of pg_catalog.pg_largeobject: 1 inserted, 2 updated, 1 deleted",
        ];
        assert_eq!(Vec::from_iter(output.lines().filter(|it| it.starts_with("Rows"))), expected);
    }
    Ok(())
}

pub async fn report_changed_passwords(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    run_query(&fixture.connect(0, "main").await, "CREATE ROLE app PASSWORD 'first'").await;
    fixture.fork_branch("main", "feature", None).await;
    assert_eq!(compare_with_main(&fixture).await.schema, []);
    run_query(&fixture.connect(0, "feature").await, "ALTER ROLE app PASSWORD 'second'").await;
    let mut command =
        fixture.create_pagefork_command(&["branch", "diff", TENANT, "feature", "--base", "main"]);
    assert_eq!(run_command(&mut command).await, "Changed password app\n  PASSWORD '********'\n");
    let read_token = fixture.create_token(TokenAccess::Read, None).await.token;
    assert_eq!(
        run_command(command.env("PAGEFORK_TOKEN", read_token)).await,
        "Not compared, because the token cannot read them: passwords.\nNo other differences.\n"
    );

    // None of these may prevent a diff.
    let feature = fixture.connect(0, "feature").await;
    run_query(&feature, "CREATE DATABASE legacy ENCODING 'LATIN1' LOCALE 'C' TEMPLATE template0")
        .await;
    let url = fixture.format_url(0, "feature") + "?dbname=legacy";
    let sql =
        "COMMENT ON DATABASE legacy IS 'café au lait'; CREATE ROLE \"rené_app\" PASSWORD 'third'";
    run_query(&connect_url(&url, &fixture.token).await.unwrap(), sql).await;
    let sql = "CREATE TEMP TABLE notes (); COMMENT ON TABLE notes IS 'temporary'; CREATE ROLE owners ROLE postgres;
        ALTER ROLE postgres SET role = owners; ALTER ROLE postgres SET quote_all_identifiers = on";
    run_query(&feature, sql).await;
    let output = run_command(command.env("PAGEFORK_TOKEN", &fixture.token)).await;
    assert_contains(&output, "Changed password app");
    assert_contains(&output, "xe9 au lait");
    assert!(!output.contains("temporary"), "{output}");
    Ok(())
}
