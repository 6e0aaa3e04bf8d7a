//! An import keeps the locale and the settings of the source database, and ignores the target's search path.

use std::{fs, os::unix::fs::PermissionsExt, time::Duration};

use pagefork_test_support::wait_until;
use tempfile::TempDir;

use crate::{fixture::*, local_server::LocalServer};

const SCHEMA: &str =
    "CREATE TABLE people AS SELECT unnest('{adams,Baker,Émile,Young}'::text[]) AS name;
    CREATE TABLE payments AS SELECT '2026-03-31 22:00'::timestamptz AS paid_at;
    CREATE MATERIALIZED VIEW days AS SELECT paid_at::date::text AS day FROM payments";
const SUMMARIZE: &str = "SELECT concat_ws(' ', (TABLE days), current_setting('timezone'),
    current_setting('search_path'), getdatabaseencoding(),
    ARRAY(SELECT name FROM people WHERE name BETWEEN 'a' AND 'n' ORDER BY name))";
const DESCRIBE_DATABASES: &str = "SELECT string_agg(
    concat(datname, encoding, datlocprovider, datcollate, datconnlimit), ' ' ORDER BY datname) FROM pg_database";

async fn import_file(
    fixture: &Fixture,
    branch: &str,
    arguments: &[&str],
) -> Result<String, String> {
    try_command(fixture.create_pagefork_command(&["import", TENANT, branch]).args(arguments)).await
}

pub async fn keep_locale_and_settings(major_version: u8) -> TestResult {
    let (fixture, directory) = (Fixture::start(major_version).await?, TempDir::new().unwrap());
    let get_path = |name: &str| directory.path().join(name).to_str().unwrap().to_owned();
    fixture.fork_branch("main", "source", None).await;
    let client = fixture.connect(0, "source").await;
    for sql in [
        r#"CREATE DATABASE "Shop's" TEMPLATE template0 ENCODING LATIN1 LOCALE 'C'
            LOCALE_PROVIDER icu ICU_LOCALE 'en-US'"#,
        r#"ALTER DATABASE "Shop's" SET timezone = 'America/New_York';
        ALTER DATABASE "Shop's" SET datestyle = 'SQL';
        ALTER ROLE postgres IN DATABASE "Shop's" SET datestyle = 'German'"#,
    ] {
        run_query(&client, sql).await;
    }
    let url = fixture.format_url(0, "source").replace("/postgres", "/Shop%27s");
    let source = connect_url(&url, &fixture.token).await.unwrap();
    run_query(&source, SCHEMA).await;
    let sql =
        r#"SET search_path = public, größe; ALTER DATABASE "Shop's" SET search_path FROM CURRENT"#;
    run_query(&source, sql).await;
    let expected_summary = run_query(&source, SUMMARIZE).await;
    assert_eq!(
        expected_summary,
        r#"31.03.2026 America/New_York public, "größe" LATIN1 {adams,Baker,Émile}"#
    );
    for name in ["export.sql", "export.dump"] {
        let arguments = ["export", TENANT, "source", &get_path(name), "--database=Shop's"];
        run_command(&mut fixture.create_pagefork_command(&arguments)).await;
    }
    for name in ["custom", "directory"] {
        let arguments = ["--format", name, "--file", &get_path(name), &url];
        run_command(fixture.create_command("pg_dump").args(arguments)).await;
    }

    let main = fixture.connect(0, "main").await;
    run_query(&main, "ALTER DATABASE postgres CONNECTION LIMIT 50").await;
    let sql = r#"COMMENT ON DATABASE postgres IS 'it''s'; CREATE ROLE app;
        GRANT CREATE ON DATABASE postgres TO app; REVOKE TEMP ON DATABASE postgres FROM PUBLIC;
        ALTER ROLE app IN DATABASE postgres SET search_path = "$user", "A b", public"#;
    run_query(&main, sql).await;
    for name in ["export.sql", "export.dump", "custom", "directory"] {
        fixture.fork_branch("main", name, None).await;
        import_file(&fixture, name, &[&get_path(name)]).await.unwrap();
        let target = fixture.connect(0, name).await;
        assert_eq!(run_query(&target, SUMMARIZE).await, expected_summary, "{name}");
        let sql = "SELECT count(*) || ' ' || max(datconnlimit) FROM pg_database";
        assert_eq!(run_query(&target, sql).await, "3 50", "{name}");
        let sql = "SELECT shobj_description(oid, 'pg_database') FROM pg_database WHERE datname = 'postgres'";
        assert_eq!(run_query(&target, sql).await, "it's", "{name}");
    }

    let expected_databases = run_query(&main, DESCRIBE_DATABASES).await;
    let error = import_file(&fixture, "main", &[&get_path("custom")]).await.unwrap_err();
    assert_contains(&error, "is being accessed by other users");
    drop(main);
    let script = fs::read(get_path("export.sql")).unwrap();
    fs::write(get_path("failing.sql"), [&script[..], b"SELECT 1 / 0;\n"].concat()).unwrap();
    let error = import_file(&fixture, "main", &[&get_path("failing.sql")]).await.unwrap_err();
    assert_contains(&error, "division by zero");
    let main = fixture.connect(0, "main").await;
    assert_eq!(run_query(&main, DESCRIBE_DATABASES).await, expected_databases);

    for (branch, sql) in [
        ("table", "CREATE TABLE notes ()"),
        ("schema", "CREATE SCHEMA reports"),
        ("comment", "COMMENT ON SCHEMA public IS 'reports'"),
        ("publication", "CREATE PUBLICATION changes"),
        ("extension", "CREATE EXTENSION tcn"),
        ("large-object", "SELECT lo_create(7)"),
        ("revocation", "REVOKE USAGE ON SCHEMA public FROM PUBLIC"),
        ("default-privileges", "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC"),
    ] {
        fixture.fork_branch("main", branch, None).await;
        run_query(&fixture.connect(0, branch).await, sql).await;
        let error = import_file(&fixture, branch, &[&get_path("custom")]).await.expect_err(branch);
        assert_contains(&error, r#"icu_locale="en-US""#);
        assert_contains(&error, "is not empty");
    }
    for (branch, sql) in [
        ("template", "ALTER DATABASE postgres IS_TEMPLATE true"),
        ("owner-revocation", "REVOKE CREATE ON DATABASE postgres FROM postgres"),
    ] {
        fixture.fork_branch("main", branch, None).await;
        run_query(&fixture.connect(0, branch).await, sql).await;
    }
    let error = import_file(&fixture, "template", &[&get_path("custom")]).await.unwrap_err();
    assert_contains(&error, "would become");
    let target = fixture.connect(0, "template").await;
    assert_eq!(run_query(&target, DESCRIBE_DATABASES).await, expected_databases);
    import_file(&fixture, "owner-revocation", &[&get_path("custom")]).await.unwrap();
    let target = fixture.connect(0, "owner-revocation").await;
    assert_eq!(run_query(&target, SUMMARIZE).await, expected_summary);
    let sql = "SELECT string_agg(privilege_type, ' ' ORDER BY privilege_type)
        FROM pg_database, aclexplode(datacl) WHERE datname = 'postgres' AND grantee = datdba";
    assert_eq!(run_query(&target, sql).await, "CONNECT TEMPORARY");

    // The rename waits for the session of `main`, which commits a table and then ends.
    let create_table = async move {
        let sql = "SELECT count(*) FROM pg_locks JOIN pg_database ON oid = objid
            WHERE datname = 'postgres' AND mode = 'AccessExclusiveLock'";
        wait_until(async || run_query(&main, sql).await == "1", Duration::from_secs(60)).await;
        run_query(&main, "CREATE TABLE notes AS SELECT 7").await;
    };
    let arguments = [&*get_path("custom")];
    let (result, ()) = tokio::join!(import_file(&fixture, "main", &arguments), create_table);
    assert_contains(&result.unwrap_err(), "cannot change");
    let main = fixture.connect(0, "main").await;
    assert_eq!(run_query(&main, "TABLE notes").await, "7");
    assert_eq!(run_query(&main, DESCRIBE_DATABASES).await, expected_databases);
    Ok(())
}

pub async fn skip_only_named_properties(major_version: u8) -> TestResult {
    let (fixture, directory) = (Fixture::start(major_version).await?, TempDir::new().unwrap());
    let path = directory.path().join("source.dump").to_str().unwrap().to_owned();
    let server = LocalServer::start(&fixture, "postgres").await;
    let url = server.format_url("postgres");
    let sql = "CREATE TABLE items (); ALTER DATABASE postgres SET log_statement = 'all';
        ALTER DATABASE postgres SET timezone = 'Asia/Tokyo';
        CREATE ROLE app; ALTER ROLE app IN DATABASE postgres SET work_mem = '8MB'";
    run_command(fixture.create_command("psql").args([&url, "-Xc", sql])).await;
    run_command(fixture.create_command("pg_dump").args(["-Fc", "-f", &path, &url])).await;
    // No machine has this locale.
    let mut archive = fs::read(&path).unwrap();
    let index = archive.windows(7).position(|bytes| bytes == b"C.UTF-8").unwrap();
    archive[index] = b'Q';
    fs::write(&path, archive).unwrap();
    fixture.fork_branch("main", "used", None).await;

    let error = import_file(&fixture, "main", &[&path]).await.unwrap_err();
    assert_contains(&error, r#"lc_collate="Q.UTF-8""#);
    assert_contains(&error, "apt-get install locales-all");
    assert_contains(&error, "--skip-locale");
    let error = import_file(&fixture, "main", &[&path, "--skip-locale"]).await.unwrap_err();
    assert_contains(&error, r#"--skip-setting="log_statement""#);
    let arguments = [&path, "--skip-locale", "--skip-setting=log_statement"];
    import_file(&fixture, "main", &arguments).await.unwrap();
    assert_eq!(run_query(&fixture.connect(0, "main").await, "SHOW timezone").await, "Asia/Tokyo");

    let client = fixture.connect(0, "used").await;
    let sql = "CREATE TABLE notes (); CREATE ROLE app; ALTER ROLE app IN DATABASE postgres SET work_mem = '8MB'";
    run_query(&client, sql).await;
    let error = import_file(&fixture, "used", &arguments).await.unwrap_err();
    assert_contains(&error, "has another value");
    run_query(&client, "ALTER DATABASE postgres SET timezone = 'Asia/Tokyo'").await;
    import_file(&fixture, "used", &arguments).await.unwrap();
    Ok(())
}

/// `overloads` precedes `pg_catalog`, and has a failing copy of each built-in function and operator that PL/pgSQL can declare.
pub async fn call_no_function_on_search_path(major_version: u8) -> TestResult {
    const CREATE_OVERLOADS: &str = "DO $$ DECLARE entry record; BEGIN
        FOR entry IN SELECT proname, oidvectortypes(proargtypes) AS types FROM pg_proc
            WHERE pronamespace = 'pg_catalog'::regnamespace AND NOT EXISTS (
                SELECT FROM pg_type WHERE oid = ANY (proargtypes) AND typtype = 'p' AND typname !~ '^any(?!compatiblemultirange).')
            UNION VALUES ('format', 'text, regclass, bigint'), ('concat', 'pg_node_tree, pg_node_tree')
        LOOP
            EXECUTE format('CREATE FUNCTION overloads.%I(%s) RETURNS boolean LANGUAGE plpgsql AS %L',
                entry.proname, entry.types, 'BEGIN RAISE ''an overload was called''; END');
        END LOOP;
        FOR entry IN SELECT oprname, proname, oprleft, oprright FROM pg_operator JOIN pg_proc ON pg_proc.oid = oprcode
            WHERE oprkind = 'b' AND oprleft <> 'record'::regtype
        LOOP
            EXECUTE format('CREATE OPERATOR overloads.%s (FUNCTION = overloads.%I, LEFTARG = %s, RIGHTARG = %s)',
                entry.oprname, entry.proname, entry.oprleft::regtype, entry.oprright::regtype);
        END LOOP;
        END $$;
        CREATE TABLE notes (id serial); CREATE POLICY visible ON notes USING (true);
        CREATE FUNCTION ignore_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER ignore_row AFTER INSERT ON notes INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION ignore_row();
        ALTER DATABASE postgres SET search_path = public, overloads, pg_catalog";
    const SCRIPT: &str = "INSERT INTO notes DEFAULT VALUES; GRANT SELECT ON notes TO app;
        GRANT EXECUTE ON FUNCTION ignore_row, pg_catalog.pi TO app;
        GRANT SELECT ON ALL TABLES IN SCHEMA public TO app; CREATE EXTENSION tcn;
        SET SESSION AUTHORIZATION app; RESET ROLE; RESET ALL; RESET SESSION AUTHORIZATION;
        BEGIN; COMMIT AND CHAIN; COMMIT;";
    let (fixture, directory) = (Fixture::start(major_version).await?, TempDir::new().unwrap());
    let path = directory.path().join("input").to_str().unwrap().to_owned();
    let main = fixture.connect(0, "main").await;
    run_query(&main, "CREATE SCHEMA overloads; GRANT USAGE ON SCHEMA overloads TO PUBLIC").await;
    run_query(&main, CREATE_OVERLOADS).await;
    fs::write(&path, SCRIPT).unwrap();
    import_file(&fixture, "main", &[&path]).await.unwrap();
    let arguments = ["-Fc", "--data-only", "-f", &path, &fixture.format_url(0, "main")];
    run_command(fixture.create_command("pg_dump").args(arguments)).await;
    import_file(&fixture, "main", &[&path]).await.unwrap();
    assert_eq!(run_query(&main, "SELECT count(*) FROM notes").await, "2");
    Ok(())
}

pub async fn name_unsupported_formats(major_version: u8) -> TestResult {
    let (fixture, directory) = (Fixture::start(major_version).await?, TempDir::new().unwrap());
    let path = directory.path().join("input").to_str().unwrap().to_owned();
    for (prefix, expected_text) in [
        (&b"\xff\xfeS\0"[..], "UTF-16"),
        (b"\x1f\x8b\x08", "cannot decompress"),
        (b"BZh91AY&SY", "cannot decompress"),
        (b"\xfd7zXZ\0", "cannot decompress"),
        (b"\x28\xb5\x2f\xfd", "cannot decompress"),
        (b"PK\x03\x04", "ZIP"),
    ] {
        fs::write(&path, prefix).unwrap();
        assert_contains(&import_file(&fixture, "main", &[&path]).await.unwrap_err(), expected_text);
    }
    Ok(())
}

pub async fn prefer_newer_program_on_path(major_version: u8) -> TestResult {
    let (fixture, directory) = (Fixture::start(major_version).await?, TempDir::new().unwrap());
    let [program_path, archive_path] = ["pg_restore", "input"].map(|it| directory.path().join(it));
    let program = "#!/bin/sh\necho 'pg_restore (PostgreSQL) 99.1'; echo 'mock program' >&2; exit 1";
    fs::write(&program_path, program).unwrap();
    fs::set_permissions(&program_path, fs::Permissions::from_mode(0o755)).unwrap();
    fs::write(&archive_path, "PGDMP").unwrap();
    let mut command = fixture.create_pagefork_command(&["import", TENANT, "main"]);
    let result = try_command(command.arg(archive_path).env("PATH", directory.path())).await;
    assert_contains(&result.unwrap_err(), "mock program");
    Ok(())
}
