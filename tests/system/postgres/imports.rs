//! `pagefork import` against `psql -f`, which a superuser runs on a local server.

use std::fs;

use pagefork_sdk::TokenAccess;
use tempfile::TempDir;

use crate::{fixture::*, local_server::LocalServer};

const SCRIPT_PATH: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/system/postgres/imports.sql");
/// Reads rows through a view and a `SECURITY DEFINER` function of a role with row security.
const READ_AS_APPLICATION: &str = "SET ROLE app; SET app.customer = 'alice';
    SELECT concat(string_agg(customer, ','), ' ', count_documents()) FROM my_documents";

const SCHEMA_SECTION: &str = "CREATE EXTENSION pg_trgm;
    CREATE TABLE users (name text PRIMARY KEY, partner text REFERENCES users INITIALLY DEFERRED);
    CREATE INDEX ON users USING gin (name gin_trgm_ops);
    CREATE FUNCTION set_threshold() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN SET pg_trgm.similarity_threshold = 0.5; RETURN NULL; END';
    CREATE CONSTRAINT TRIGGER set_threshold AFTER DELETE ON users INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION set_threshold();
    CREATE FUNCTION similarity(integer) RETURNS integer RETURN 1;
    GRANT ALL PRIVILEGES ON ALL FUNCTIONS IN SCHEMA public TO app;
    GRANT ALL ON FUNCTION public.similarity(text, text) TO app;
    DO $$ BEGIN GRANT ALL ON FUNCTION show_trgm TO app; END $$;";
const DATA_SECTION: &str =
    "INSERT INTO users VALUES ('alice', 'bob'); INSERT INTO users VALUES ('bob', 'alice');";

/// Returns the schema with its owners, grants and policies, the sequences' values and the rows.
pub async fn dump_database(fixture: &Fixture, url: &str) -> String {
    let dump = run_command(fixture.create_command("pg_dump").arg(url)).await;
    // These lines have a random key.
    let is_random =
        |line: &&str| line.starts_with("\\restrict") || line.starts_with("\\unrestrict");
    // A branch stores an unlogged table as a logged one.
    Vec::from_iter(dump.lines().filter(|line| !is_random(line)))
        .join("\n")
        .replace(" UNLOGGED ", " ")
}

#[track_caller]
pub fn assert_same_dump(dump: &str, expected_dump: &str, description: &str) {
    let difference = dump.lines().zip(expected_dump.lines()).find(|(line, other)| line != other);
    assert!(dump == expected_dump, "{description}: first difference {difference:?} in:\n{dump}");
}

/// The script creates its roles, whereas its dumps only name them.
pub async fn match_psql(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let server = LocalServer::start(&fixture, "postgres").await;
    let run_program = async |program: &str, arguments: &[&str]| {
        run_command(fixture.create_command(program).args(arguments)).await
    };
    let run_psql = async |url: &str, option: &str, value: &str| {
        run_program("psql", &["-XAtq", "-v", "ON_ERROR_STOP=1", url, option, value]).await
    };
    let compare_import = async |branch: &str, path: &str, local_url: &str| {
        let url = fixture.fork_branch("main", branch, None).await;
        let is_plain_dump = ["plain", "inserts"].contains(&branch);
        run_command(
            fixture
                .create_pagefork_command(&["import", TENANT, branch, path])
                .args(is_plain_dump.then_some("--skip-locale")),
        )
        .await;
        let expected_dump = dump_database(&fixture, local_url).await;
        assert_same_dump(&dump_database(&fixture, &url).await, &expected_dump, branch);
        for url in [local_url, &url] {
            assert_eq!(run_psql(url, "-c", READ_AS_APPLICATION).await, "alice 1\n", "{url}");
        }
    };
    let source_url = server.format_url("postgres");
    run_psql(&source_url, "-f", SCRIPT_PATH).await;
    compare_import("script", SCRIPT_PATH, &source_url).await;

    let directory = TempDir::new().unwrap();
    let get_path = |name: &str| directory.path().join(name).to_str().unwrap().to_owned();
    for (name, option) in [("plain", "-Fp"), ("inserts", "--inserts"), ("custom", "-Fc")] {
        run_program("pg_dump", &[option, "-f", &get_path(name), &source_url]).await;
    }
    run_psql(&source_url, "-c", "CREATE DATABASE restored").await;
    let restored_url = server.format_url("restored");
    run_psql(&restored_url, "-f", &get_path("plain")).await;
    for name in ["plain", "inserts", "custom"] {
        compare_import(name, &get_path(name), &restored_url).await;
    }

    // Each import is a new session, in which the library of `pg_trgm` is not loaded.
    let url = fixture.fork_branch("main", "sections", None).await;
    for script in [SCHEMA_SECTION, DATA_SECTION] {
        let path = get_path("section");
        fs::write(&path, script).unwrap();
        run_command(&mut fixture.create_pagefork_command(&["import", TENANT, "sections", &path]))
            .await;
    }
    assert_eq!(run_psql(&url, "-c", "SELECT count(*) FROM users").await, "2\n");

    // As many locks as 10,000 new tables with a key take.
    let lock_script =
        "SELECT count(pg_advisory_xact_lock(id)) FROM generate_series(1, 70000) AS id";
    let latin1_script = b"SET client_encoding = 'LATIN1'; CREATE TABLE colors (\"gr\xfcn\" text);
        INSERT INTO colors VALUES ('\xe4'); UPDATE colors SET \"gr\xfcn\" = \"gr\xfcn\" || '\xdf';
        BEGIN; COPY colors (\"gr\xfcn\") FROM stdin;\n\xf6\n\\.\nINSERT INTO colors VALUES ('\xc3\xa9'); END;";
    let encoding_change_script = b"SET client_encoding = 'LATIN1';
        COPY colors (\"gr\xfcn\") FROM stdin WITH (FORMAT text);\n\xe0\n\\.
        SET client_encoding /* \xfc */ = 'UTF8'; INSERT INTO colors VALUES ('\xc3\xa1');
        BEGIN; SET client_encoding = 'LATIN1';
        SET client_encoding /* \xfc */ = 'UTF8'; INSERT INTO colors VALUES ('\xc3\xa2'); END;";
    let read_write_script = b"SET default_transaction_read_only = on;
        BEGIN READ WRITE; INSERT INTO colors VALUES ('red'); COMMIT AND CHAIN;
        DELETE FROM colors; ROLLBACK AND CHAIN; INSERT INTO colors VALUES ('blue'); COMMIT;";
    for script in
        [&latin1_script[..], encoding_change_script, read_write_script, lock_script.as_bytes()]
    {
        let path = get_path("section");
        fs::write(&path, script).unwrap();
        run_command(&mut fixture.create_pagefork_command(&["import", TENANT, "sections", &path]))
            .await;
    }
    let sql = "SET client_encoding = 'UTF8'; TABLE colors";
    assert_eq!(run_psql(&url, "-c", sql).await, "äß\nö\nÃ©\nà\ná\nâ\nred\nblue\n");
    Ok(())
}

/// Each script leaves its outcome in the table `results`.
pub async fn match_psql_in_session_state(major_version: u8) -> TestResult {
    const SCRIPTS: [&[u8]; 20] = [
        b"ALTER DEFAULT PRIVILEGES GRANT EXECUTE ON FUNCTIONS TO pg_monitor; CREATE EXTENSION hstore;
        ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC; CREATE EXTENSION IF NOT EXISTS hstore;
        CREATE ROLE app ROLE postgres; DO $$ BEGIN SET LOCAL ROLE app; DROP TABLE results;
        EXCEPTION WHEN insufficient_privilege THEN INSERT INTO results VALUES ('denied'); END $$;",
        b"SET client_encoding = 'LATIN1';
        COPY results /* \xfc */ FROM stdin WHERE (value <> 'x');\n\xe4\nx\n\\.\n
        COPY results /* \xfc */ FROM stdin (FORMAT csv) WHERE value <> 'x';\n\xe4\n\\.\n
        COPY results FROM stdin WITH (FORMAT csv) /* \xfc */;\n\xe4\n\\.\n
        COPY results /* \xfc */ FROM stdin (\"encoding\" 'utf8');\n\xc3\xa4\n\\.\n
        COPY results /* \xfc */ FROM stdin ENCODING E'utf8';\n\xc3\xa4\n\\.\n
        COPY results /* \xfc */ FROM stdin ENCODING $$utf8$$;\n\xc3\xa4\n\\.\n",
        b"SET client_encoding = 'LATIN1'; ALTER TABLE results RENAME value TO encoding;
        COPY results /* \xfc */ FROM stdin (ENCODING utf8);\n\xc3\xa4\n\\.\n
        COPY results /* \xfc */ FROM stdin (FORMAT csv, FORCE_NULL (encoding));\n\xe4\n\\.\n",
        b"SET client_encoding = 'LATIN1'; ALTER TABLE results RENAME value TO gr\xfcn;
        COPY results (gr\xfcn) FROM stdin (ENCODING 'UTF8');\n\xc3\xa4\n\\.\n",
        b"SET client_encoding = 'LATIN1';
        CREATE FUNCTION get_encoding() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN pg_client_encoding(); END';
        BEGIN; INSERT INTO results SELECT get_encoding(); UPDATE results SET value = value || get_encoding(); END;
        CREATE TABLE names AS SELECT pg_client_encoding() || '\xfc'; INSERT INTO results TABLE names;",
        b"CREATE FUNCTION clear_results() RETURNS int LANGUAGE plpgsql AS
            'BEGIN TRUNCATE results; RETURN 1; EXCEPTION WHEN object_in_use THEN RETURN 0; END';
        INSERT INTO results VALUES (5); INSERT INTO results SELECT clear_results();",
        b"SET default_transaction_read_only = on;
        BEGIN; SET transaction_read_only = off; INSERT INTO results VALUES (1); COMMIT;",
        b"BEGIN READ ONLY, READ WRITE; INSERT INTO results VALUES (1); COMMIT;",
        b"SET client_encoding = 'LATIN1'; SET client_encoding = 'UTF8';
        DO 'BEGIN INSERT INTO results VALUES (''\xc3\xbc''); END';",
        b"SET client_encoding = 'LATIN1';
        BEGIN; SET client_encoding /* \xfc */ = 'UNICODE'; INSERT INTO results VALUES ('\xc3\xa4'); END;",
        b"SET client_encoding = 'LATIN1';
        BEGIN; SAVEPOINT gr\xfcn; ROLLBACK TO gr\xfcn; INSERT INTO results VALUES ('\xc3\xa4'); END;",
        b"SET client_encoding = 'LATIN1'; CREATE ROLE j\xfcrgen ROLE postgres; GRANT ALL ON SCHEMA public TO j\xfcrgen;
        ALTER TABLE results OWNER TO j\xfcrgen; GRANT SELECT ON results TO PUBLIC;",
        b"SET client_encoding = 'LATIN1'; CREATE TABLE colors (gr\xfcn text); SELECT * FROM colors;",
        b"SET client_encoding = 'SJIS';\nINSERT INTO results VALUES (E'\x95\x5c'), (E'\xb1\\\\');\nSELECT 'x';",
        b"CREATE DOMAIN amount AS int CONSTRAINT maximum CHECK (VALUE < 10);
        CREATE FUNCTION convert_amount(input int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE value amount;
            BEGIN value := input; RETURN value; EXCEPTION WHEN check_violation THEN RETURN -1; END $$;
        SELECT convert_amount(1); ALTER DOMAIN amount DROP CONSTRAINT maximum;
        INSERT INTO results SELECT convert_amount(20);",
        b"SET default_transaction_read_only = on;
        BEGIN; SET TRANSACTION READ WRITE; INSERT INTO results VALUES (1); COMMIT;",
        b"BEGIN; SAVEPOINT s; SET TRANSACTION READ ONLY; ROLLBACK AND CHAIN; INSERT INTO results VALUES (1); END;",
        b"PREPARE s0 AS SELECT 1; PREPARE s1 AS SELECT 1; SELECT 2; BEGIN; COPY results FROM stdin;\na\n\\.\nEND;",
        b"CREATE TYPE color AS ENUM ('red'); SELECT 'red'::color; PREPARE s1 AS SELECT 1; PREPARE s2 AS SELECT 1;",
        b"CREATE TYPE color AS ENUM ('red'); ALTER TYPE color ADD VALUE 'blue'; INSERT INTO results SELECT 'blue'::color;",
    ];
    let fixture = Fixture::start(major_version).await?;
    // Outside an import, this comment has no effect.
    let schema = "/* pagefork: check syntax */ CREATE TABLE results (value text)";
    run_query(&fixture.connect(0, "main").await, schema).await;
    let directory = TempDir::new().unwrap();
    let (path, mut differences) = (directory.path().join("script.sql"), Vec::new());
    let read_results = async |branch: &str| {
        run_query(&fixture.connect(0, branch).await, "SELECT ARRAY(TABLE results)").await
    };
    for (index, script) in SCRIPTS.into_iter().enumerate() {
        fs::write(&path, script).unwrap();
        let (psql_branch, branch) = (format!("psql{index}"), format!("import{index}"));
        let url = fixture.fork_branch("main", &psql_branch, None).await;
        run_command(
            fixture.create_command("psql").args(["-XvON_ERROR_STOP=1", &url, "-f"]).arg(&path),
        )
        .await;
        fixture.fork_branch("main", &branch, None).await;
        let mut command = fixture.create_pagefork_command(&["import", TENANT, &branch]);
        let outcome = match try_command(command.arg(&path)).await {
            Ok(_) => read_results(&branch).await,
            Err(output) => output,
        };
        if outcome != read_results(&psql_branch).await {
            differences.push((index, outcome));
        }
    }
    assert!(differences.is_empty(), "{differences:#?}");
    Ok(())
}

/// The token can neither fork nor reset the protected branch, and a session stays open on it.
pub async fn leave_nothing_after_failure(major_version: u8) -> TestResult {
    const CHANGES: &str = "CREATE TABLE created (); ALTER TABLE created OWNER TO created_role;
        SELECT setval('items_id_seq', 1, false), nextval('other_sequence'); DELETE FROM scratch;";
    let fixture = Fixture::start(major_version).await?;
    let token = fixture.create_token(TokenAccess::Write, Some("main")).await.token;
    let main = fixture.connect(0, "main").await;
    let schema =
        "CREATE TABLE items (id serial); INSERT INTO items SELECT FROM generate_series(1, 5);
        CREATE TABLE scratch AS SELECT 1 AS id; CREATE EXTENSION citext;
        CREATE ROLE other; GRANT other TO postgres; GRANT CREATE ON SCHEMA public TO other;
        CREATE SEQUENCE other_sequence; ALTER SEQUENCE other_sequence OWNER TO other;
        CREATE TABLE notes (author name DEFAULT SESSION_USER); GRANT ALL ON notes TO other;
        REVOKE other FROM postgres; CREATE TYPE color AS ENUM ('red')";
    run_query(&main, schema).await;
    let url = fixture.format_url(0, "main");
    let expected_dump = dump_database(&fixture, &url).await;
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("script.sql");
    let import = async |script: &str| {
        fs::write(&path, script).unwrap();
        let mut command = fixture.create_pagefork_command(&["import", TENANT, "main"]);
        try_command(command.arg(&path).env("PAGEFORK_TOKEN", &token)).await
    };

    for (statements, expected_text) in [
        ("commit work; SELECT 1 / 0", "division by zero"),
        ("BEGIN; /* comment */ END /* comment */ TRANSACTION; SELECT 1 / 0", "division by zero"),
        ("START TRANSACTION; COMMIT AND CHAIN; ABORT; SELECT 1 / 0", "division by zero"),
        ("ROLLBACK TRANSACTION; CREATE TABLE later (); SELECT 1 / 0", "division by zero"),
        ("-- comment\rCOMMIT\n; SELECT 1 / 0", "division by zero"),
        ("BEGIN; CREATE TABLE later ();", "ends inside a transaction"),
        ("BEGIN CREATE TABLE later ();", "syntax error"),
        ("COMMIT CREATE TABLE later ();", "syntax error"),
        ("PREPARE TRANSACTION 'name';", "prepared transactions are disabled"),
        ("DO $$ BEGIN COMMIT; END $$;", "invalid transaction termination"),
        (r"SET standard_conforming_strings = off; SELECT '\''; COMMIT; SELECT 1 / 0; --'", "division by zero"),
        // In SJIS, the backslash is a trailing byte.
        (r"SET client_encoding = 'SJIS'; SELECT E'Á\'; COMMIT; SELECT 1 / 0; --'", "division by zero"),
        // The splitter takes each of these for one statement.
        ("SELECT begin atomic; COMMIT; END;", "multiple commands"),
        ("CREATE TABLE later (begin atomic); COMMIT; END;", "multiple commands"),
        ("CREATE TEMP TABLE staged () ON COMMIT DELETE ROWS;", "not supported"),
        ("REVOKE ALL ON FUNCTION citext_eq FROM PUBLIC;", "cannot revoke"),
        (
            "CREATE ROLE app; DO $$ BEGIN ALTER TABLE items OWNER TO app; EXCEPTION WHEN others THEN NULL; END $$;",
            "caught insufficient_privilege",
        ),
        (
            "ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC; CREATE EXTENSION hstore;",
            "does not apply to an extension",
        ),
        ("SAVEPOINT outside_block;", "only be used in transaction blocks"),
        (
            "CREATE TABLE nodes (id integer PRIMARY KEY, parent_id integer REFERENCES nodes INITIALLY DEFERRED);
            INSERT INTO nodes VALUES (1, 2); SET CONSTRAINTS ALL DEFERRED; DELETE FROM nodes;",
            "violates foreign key",
        ),
        (
            "CREATE TABLE nodes (id integer PRIMARY KEY, parent_id integer REFERENCES nodes INITIALLY DEFERRED);
            CREATE FUNCTION create_index() RETURNS int LANGUAGE plpgsql AS
                'BEGIN CREATE INDEX ON nodes (parent_id); RETURN 1; EXCEPTION WHEN others THEN RETURN 0; END';
            INSERT INTO nodes VALUES (1, 1); INSERT INTO items SELECT create_index();",
            "pending checks of deferred keys",
        ),
        ("ALTER TYPE color ADD VALUE 'blue'; SELECT 'blue'::color;", "unsafe use of new value"),
        ("BEGIN READ ONLY; SELECT 1; SET TRANSACTION READ WRITE; END;", "read-write mode"),
        ("BEGIN READ ONLY; SAVEPOINT s; ROLLBACK AND CHAIN; DELETE FROM items; END;", "read-only transaction"),
        ("BEGIN; DECLARE ids CURSOR FOR SELECT 1; COMMIT; CLOSE ids;", "does not exist"),
        ("SET default_transaction_read_only = on; DELETE FROM items;", "read-only transaction"),
        (
            "DO $$ BEGIN GRANT ALL ON FUNCTION citext_eq TO other WITH GRANT OPTION; END $$;",
            "no privileges were granted",
        ),
        (
            "SET default_transaction_read_only = on; BEGIN READ WRITE; END; DELETE FROM items;",
            "read-only transaction",
        ),
        ("BEGIN READ ONLY; COMMIT AND CHAIN; DELETE FROM items; END;", "read-only transaction"),
        ("BEGIN READ ONLY; DELETE FROM items; COMMIT;", "read-only transaction"),
        ("GRANT SELECT ON pg_statistic TO other;", "no privileges were granted"),
        (
            "SET client_min_messages = error; DO $$ BEGIN REVOKE ALL ON LANGUAGE sql FROM PUBLIC; END $$;",
            "no privileges could be revoked",
        ),
        (
            "SET SESSION AUTHORIZATION created_role; GRANT ALL ON created TO SESSION_USER;",
            "SESSION_USER",
        ),
        ("SET SESSION AUTHORIZATION other; INSERT INTO notes DEFAULT VALUES;", "SESSION_USER"),
        ("DELETE FROM items", "may be truncated"),
    ] {
        let error = import(&format!("{CHANGES}\n{statements}")).await.unwrap_err();
        assert_contains(&error, expected_text);
        assert_same_dump(&dump_database(&fixture, &url).await, &expected_dump, statements);
        assert_eq!(run_query(&main, "SELECT to_regrole('created_role') IS NULL").await, "t");
    }
    import("INSERT INTO items DEFAULT VALUES").await.unwrap();
    let sql = "INSERT INTO items DEFAULT VALUES; SELECT string_agg(id::text, '') FROM items, scratch AS s (x)";
    assert_eq!(run_query(&main, sql).await, "1234567");
    Ok(())
}
