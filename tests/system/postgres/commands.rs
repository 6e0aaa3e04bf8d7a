use std::{fs, process::Stdio};

use pagefork_sdk::TokenAccess;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::fixture::*;

pub async fn run_sql_command(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let run_sql = async |arguments: &[&str]| {
        let arguments = [&["sql", TENANT, "main"], arguments].concat();
        try_command(&mut fixture.create_pagefork_command(&arguments)).await
    };
    let script = "CREATE TABLE items (id integer, price numeric, name text);
        DO $$ BEGIN INSERT INTO items VALUES (1, 0.10, 'a;b'); END $$; VACUUM items;
        SELECT *, 1.5::float AS ratio, NULL AS missing FROM items";
    let results: Value =
        serde_json::from_str(&run_sql(&["--json", script]).await.unwrap()).unwrap();
    assert_eq!(results[3]["rows"], json!([[1, "0.10", "a;b", 1.5, null]]));

    let error = run_sql(&["INSERT INTO items VALUES (2);\nSELECT 1 / 0; DELETE FROM items"]).await;
    assert_contains(&error.unwrap_err(), "line 2: ERROR: division by zero");
    assert_contains(&run_sql(&["BEGIN; DELETE FROM items"]).await.unwrap_err(), "rolled back");
    let error = run_sql(&["SELECT pg_terminate_backend(pg_backend_pid()), pg_sleep(60)"]).await;
    assert_contains(&error.unwrap_err(), "may have been applied");
    assert_contains(&run_sql(&["--lsn=1", "SELECT 1"]).await.unwrap_err(), "branch create");
    let table = run_sql(&["SELECT count(*) FROM items"]).await.unwrap();
    assert_eq!(Vec::from_iter(table.split_whitespace()), ["count", "2"]);

    let script = r"PREPARE s1 AS SELECT 1; CREATE TYPE size AS ENUM ('s'); SELECT 's'::size; DISCARD ALL;
        CREATE TYPE color AS ENUM ('red'); SET standard_conforming_strings = off;
        SELECT 'red'::color, 2, 'a\'; b'";
    let results: Value =
        serde_json::from_str(&run_sql(&["--json", script]).await.unwrap()).unwrap();
    assert_eq!(results[6]["rows"], json!([["red", 2, "a'; b"]]));
    let error = run_sql(&["--json", "SET client_encoding = 'LATIN1'; SELECT chr(233)"]).await;
    assert_contains(&error.unwrap_err(), "its result is not UTF-8");
    let sql = "REVOKE EXECUTE ON FUNCTION now() FROM PUBLIC";
    let output = fixture.create_pagefork_command(&["sql", TENANT, "main", sql]).output().await;
    assert_contains(
        &String::from_utf8_lossy(&output.unwrap().stderr),
        "WARNING: no privileges could be revoked",
    );
    Ok(())
}

pub async fn run_command_on_fork(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let client = fixture.connect(0, "main").await;
    run_query(&client, "CREATE TABLE items AS SELECT 1 AS id").await;
    let script = r#"set -e
        "$0" -XAtc "DELETE FROM items" "$DATABASE_URL"
        PGPASSWORD= "$0" -XAtc "SELECT count(*) FROM items" "$DATABASE_URL_WITH_TOKEN""#;
    let mut command =
        fixture.create_pagefork_command(&["branch", "run", TENANT, "--", "sh", "-c", script]);
    command.arg(fixture.create_command("psql").as_std().get_program());
    assert_eq!(run_command(&mut command).await, "DELETE 1\n0\n");
    assert_eq!(run_query(&client, "SELECT count(*) FROM items").await, "1");
    assert_eq!(fixture.admin.list_all_branches(TENANT, false).await.unwrap().len(), 1);
    Ok(())
}

const SCHEMA: &str = r#"
    CREATE EXTENSION citext;
    CREATE TABLE items (id serial PRIMARY KEY, name citext, data bytea);
    INSERT INTO items (name, data) SELECT E'größe\n\\.\n;' || id, '\x00ff' FROM generate_series(1, 5000) id;
    INSERT INTO items (name) VALUES (repeat('x', 1000000));
    CREATE FUNCTION count_items() RETURNS bigint LANGUAGE plpgsql
        AS E'BEGIN\n-- PostgreSQL database dump complete\nRETURN count(*) FROM items;\nEND';
    CREATE ROLE "Report Reader";
    GRANT SELECT ON items TO "Report Reader";
    CREATE POLICY visible ON items TO "Report Reader" USING (id > 1);
    ALTER DATABASE postgres SET timezone = 'Asia/Tokyo';
    ALTER DATABASE postgres SET search_path = "$user", public, "a, ""B'";
    ALTER ROLE postgres IN DATABASE postgres SET datestyle = 'SQL, DMY';
    CREATE ROLE "Schema Creator";
    ALTER ROLE "Schema Creator" IN DATABASE postgres SET search_path = '';
    GRANT CREATE ON DATABASE postgres TO "Schema Creator" WITH GRANT OPTION;
    REVOKE TEMPORARY ON DATABASE postgres FROM PUBLIC;
    ALTER DATABASE postgres CONNECTION LIMIT 50;
    CREATE ROLE "Database Owner" ROLE postgres;
    ALTER DATABASE postgres OWNER TO "Database Owner";
    SELECT lo_from_bytea(7, 'large')"#;
const LIST_PROPERTIES: &str =
    "SELECT array_agg(concat(datacl, datconnlimit, datdba::regrole, setrole::regrole,
        ARRAY(SELECT unnest(setconfig) ORDER BY 1)) ORDER BY setrole)
    FROM pg_database JOIN pg_db_role_setting ON setdatabase = oid";
const SUMMARIZE: &str =
    "SELECT concat_ws(' ', count_items(), md5(string_agg(items::text, '' ORDER BY id)),
    nextval('items_id_seq') > max(id), lo_get(7), (SELECT roles FROM pg_policies),
    has_table_privilege('Report Reader', 'items', 'SELECT')) FROM items";

pub async fn refuse_incomplete_exports(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let export = async |options: &[&str]| {
        let arguments = [&["export", TENANT, "main", "-"], options].concat();
        try_command(&mut fixture.create_pagefork_command(&arguments)).await
    };
    let main = fixture.connect(0, "main").await;
    run_query(&main, "CREATE UNLOGGED TABLE scratch AS SELECT 'unlogged row' AS value").await;
    let lsn = run_query(&main, "SELECT pagefork_lsn()").await;
    assert_contains(&export(&[]).await.unwrap(), "unlogged row");
    assert_contains(&export(&["--lsn", &lsn]).await.unwrap(), "unlogged row");
    assert_eq!(fixture.admin.list_all_branches(TENANT, false).await.unwrap().len(), 1);

    // The dump is smaller than the stdio buffer of pg_dump, so only its last write can fail.
    let mut command = fixture.create_pagefork_command(&["export", TENANT, "main", "-"]);
    command.stdout(fs::File::options().write(true).open("/dev/full").unwrap());
    let output = command.stderr(Stdio::piped()).spawn().unwrap().wait_with_output().await.unwrap();
    assert!(!output.status.success(), "an export to /dev/full succeeded");
    assert_contains(&String::from_utf8_lossy(&output.stderr), "No space left on device");

    run_query(&main, "CREATE DATABASE reports").await;
    // An export must not call a function that another role could have put on the search path.
    run_query(&main, "CREATE FUNCTION quote_ident(name) RETURNS text RETURN 'overridden'").await;
    assert_contains(&export(&[]).await.unwrap_err(), "the branch has reports");
    assert_contains(&export(&["--database=postgres"]).await.unwrap(), "unlogged row");
    Ok(())
}

pub async fn import_and_export_dumps(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let directory = TempDir::new().unwrap();
    let get_path = |name: &str| directory.path().join(name).to_str().unwrap().to_owned();
    let run_pagefork = async |arguments: &[&str]| {
        try_command(&mut fixture.create_pagefork_command(arguments)).await
    };
    let url = fixture.fork_branch("main", "source", None).await;
    let source = fixture.connect(0, "source").await;
    run_query(&source, SCHEMA).await;
    let expected_summary = run_query(&source, SUMMARIZE).await;

    for (format, name) in [("-Fd", "directory"), ("-Ft", "tar")] {
        run_command(fixture.create_command("pg_dump").args([format, "-f", &get_path(name), &url]))
            .await;
    }
    let read_token = fixture.create_token(TokenAccess::Read, None).await.token;
    let mut command =
        fixture.create_pagefork_command(&["export", TENANT, "source", &get_path("script.sql")]);
    run_command(command.env("PAGEFORK_TOKEN", &read_token)).await;
    let reader = connect_url(&url, &read_token).await.unwrap();
    assert_eq!(run_query(&reader, "RESET ALL; SELECT length(lo_get(7))").await, "5");
    for call in ["lo_unlink(7)", "lo_put(7, 0, 'x')", "lowrite(lo_open(7, 131072), 'x')"] {
        assert_contains(
            &describe_error(try_query(&reader, &format!("SELECT {call}")).await),
            "25006",
        );
    }
    let lsn = run_query(&source, "SELECT pagefork_lsn()").await;
    run_query(&source, "DELETE FROM items").await;
    let export_arguments = ["export", TENANT, "source", &get_path("archive"), "--lsn", &lsn];
    run_pagefork(&export_arguments).await.unwrap();
    assert_contains(&run_pagefork(&export_arguments).await.unwrap_err(), "--force");
    assert_eq!(fixture.admin.list_all_branches(TENANT, false).await.unwrap().len(), 2);
    // As another server's dump, saved on Windows.
    let script = fs::read_to_string(get_path("script.sql")).unwrap();
    let foreign_script = script.replace("OWNER TO postgres", "OWNER TO app").replace('\n', "\r\n");
    fs::write(get_path("foreign"), format!("\u{feff}{foreign_script}")).unwrap();

    for name in ["directory", "tar", "script.sql", "archive", "foreign"] {
        fixture.fork_branch("main", name, None).await;
        run_pagefork(&["import", TENANT, name, &get_path(name)]).await.unwrap();
        assert_eq!(
            run_query(&fixture.connect(0, name).await, SUMMARIZE).await,
            expected_summary,
            "{name}"
        );
    }

    for name in ["script.sql", "archive"] {
        let properties = run_query(&fixture.connect(0, name).await, LIST_PROPERTIES).await;
        assert_eq!(properties, run_query(&source, LIST_PROPERTIES).await, "{name}");
    }

    let main = fixture.connect(0, "main").await;
    let archive = fs::read(get_path("archive")).unwrap();
    let properties_offset = archive.windows(11).position(|bytes| bytes == b"-- Settings").unwrap();
    let shell_script = format!("CREATE TABLE items ();\n\\! touch {}\n", get_path("created"));
    for (bytes, expected_text) in [
        (&script.as_bytes()[..script.len() / 2], "truncated"),
        (&script.as_bytes()[..script.find("GRANT SELECT").unwrap()], "truncated"),
        (&script.as_bytes()[..script.find("-- Settings").unwrap()], "truncated"),
        (&script.as_bytes()[..script.rfind("DO ").unwrap()], "truncated"),
        (&archive[..100], "pg_restore"),
        (&archive[..properties_offset - 20], "truncated"),
        (&archive[..properties_offset], "truncated"),
        (&archive[..archive.len() - 20], "truncated"),
        (b"CREATE TABLE items ();\nCOMMIT;\nSELECT 1 / 0;", "line 3: ERROR: division by zero"),
        (shell_script.as_bytes(), "not supported"),
    ] {
        fs::write(get_path("bad"), bytes).unwrap();
        let result = run_pagefork(&["import", TENANT, "main", &get_path("bad")]).await;
        assert_contains(&result.unwrap_err(), expected_text);
        assert_eq!(run_query(&main, "SELECT to_regclass('items') IS NULL").await, "t");
    }

    run_query(&main, "CREATE DATABASE \"größe 2\"").await;
    let mut command =
        fixture.create_pagefork_command(&["import", TENANT, "main", "-", "--database=größe 2"]);
    run_command(command.stdin(fs::File::open(get_path("archive")).unwrap())).await;
    let dump = run_pagefork(&["export", TENANT, "main", "-", "--database=größe 2"]).await.unwrap();
    assert_contains(&dump, "CREATE POLICY visible");
    assert_contains(&dump, "Asia/Tokyo");
    Ok(())
}
