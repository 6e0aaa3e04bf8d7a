//! The dumps with which an application moves from a local server.

use std::fs;

use tempfile::TempDir;
use tokio::process::Command;

use crate::{
    fixture::*,
    imports::{assert_same_dump, dump_database},
    local_server::LocalServer,
};

pub async fn import_roles_and_a_created_database(major_version: u8) -> TestResult {
    let (fixture, directory) = (Fixture::start(major_version).await?, TempDir::new().unwrap());
    let server = LocalServer::start(&fixture, "postgres").await;
    let run_program = async |program: &str, arguments: &[&str]| {
        run_command(fixture.create_command(program).args(arguments).current_dir(&directory)).await
    };
    let import_file = async |branch: &str, name: &str| {
        try_command(
            fixture
                .create_pagefork_command(&["import", TENANT, branch, name])
                .current_dir(&directory),
        )
        .await
    };
    let (name, extension, value) = match major_version {
        15 => ("shop", "postgis", "ST_Point(1, 2, 4326)"),
        _ => ("Shop-2", "vector", "'[1,2]'::vector"),
    };
    let sql = format!(
        "CREATE DATABASE \"{name}\" TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'en-US'"
    );
    run_program("psql", &["-Xc", &sql, &server.format_url("postgres")]).await;
    let sql = format!(
        "CREATE ROLE migrator SUPERUSER; CREATE ROLE readers; CREATE ROLE app LOGIN PASSWORD 'secret' IN ROLE readers;
        ALTER ROLE app SET app.org = 'a'; ALTER ROLE app IN DATABASE \"{name}\" SET work_mem = '7MB';
        ALTER DATABASE \"{name}\" OWNER TO migrator; ALTER DATABASE \"{name}\" SET timezone = 'Asia/Tokyo';
        REVOKE ALL ON DATABASE \"{name}\" FROM PUBLIC; GRANT CONNECT ON DATABASE \"{name}\" TO app;
        CREATE EXTENSION {extension}; CREATE EXTENSION pg_stat_statements; SET ROLE migrator; SET timezone = 'Asia/Tokyo';
        CREATE TABLE notes AS SELECT unnest(ARRAY['a', 'b']) org, {value} AS point;
        CREATE MATERIALIZED VIEW hours AS SELECT extract(hour FROM 'epoch'::timestamptz);
        GRANT SELECT ON notes, hours TO readers; ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
        CREATE POLICY by_org ON notes USING (org = current_setting('app.org'))"
    );
    let source_url = &server.format_url(name);
    run_program("psql", &["-Xc", &sql, source_url]).await;
    run_program("pg_dumpall", &["--roles-only", "--file=roles.sql", "--dbname", source_url]).await;
    run_command(Command::new("bzip2").arg(directory.path().join("roles.sql"))).await;
    run_program("pg_dump", &["--create", "--clean", "-Z1", "--file=shop.gz", source_url]).await;

    let url = fixture.fork_branch("main", "shop", None).await;
    import_file("shop", "roles.sql.bz2").await.unwrap();
    let bytes = fs::read(directory.path().join("shop.gz")).unwrap();
    fs::write(directory.path().join("truncated.gz"), &bytes[..bytes.len() - 1]).unwrap();
    assert_contains(&import_file("shop", "truncated.gz").await.unwrap_err(), "end of file");
    import_file("shop", "shop.gz").await.unwrap();
    assert_contains(&import_file("shop", "shop.gz").await.unwrap_err(), "is not empty");
    assert_same_dump(
        // A comment names the superuser that owns the tables of an extension.
        &dump_database(&fixture, &url).await.replace("Owner: pagefork_admin", "Owner: postgres"),
        &dump_database(&fixture, source_url).await,
        name,
    );

    let session = connect_url(&fixture.format_url(1, "shop~~app"), "secret").await.unwrap();
    let sql = "SELECT concat_ws(' ', string_agg(org, ''), (TABLE hours), 'a' < 'B', current_setting('work_mem'),
        has_database_privilege(current_database(), 'TEMP')) FROM notes";
    assert_eq!(run_query(&session, sql).await, "a 9 t 7MB f");

    run_program("pg_dumpall", &["--roles-only", "--file=roles.sql", "--dbname", &url]).await;
    import_file("main", "roles.sql").await.unwrap();
    connect_url(&fixture.format_url(1, "main~~app"), "secret").await.unwrap();
    Ok(())
}

pub async fn list_every_obstacle(major_version: u8) -> TestResult {
    let (fixture, directory) = (Fixture::start(major_version).await?, TempDir::new().unwrap());
    let check_script = async |script: &str| {
        fs::write(directory.path().join("dump.sql"), script).unwrap();
        let arguments = ["import", TENANT, "main", "dump.sql", "--check"];
        try_command(fixture.create_pagefork_command(&arguments).current_dir(&directory)).await
    };
    let valid_script = "DROP DATABASE IF EXISTS shop; CREATE DATABASE shop;\n\\c shop;
        CREATE TABLE items (id integer); COPY items FROM stdin;\n1\n\\.\n";
    assert_eq!(check_script(valid_script).await.unwrap(), "No obstacles.\n");
    let script = format!(
        "{valid_script}CREATE EXTENSION dblink;
        SELECT pg_read_file('PG_VERSION');
        \\c shop
        BEGIN; CREATE TABLE orders (); CREATE ROLE root SUPERUSER; COMMIT;
        CREATE INDEX ON items (id); ALTER TABLE orders ADD id integer;
        CREATE TABLE events () TABLESPACE fast;"
    );
    let output = check_script(&script).await.unwrap_err();
    for text in [
        "line 6: ",
        "\nline 7: ",
        "\npsql's command",
        "\nline 9: ",
        "\nline 11: ",
        "obstacle_count=5",
    ] {
        assert_contains(&output, text);
    }
    assert_eq!(
        run_query(&fixture.connect(0, "main").await, "SELECT to_regclass('items')").await,
        ""
    );
    assert_eq!(fixture.admin.list_all_branches(TENANT, false).await.unwrap().len(), 1);
    Ok(())
}

pub async fn hold_no_lock_on_new_large_objects(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let client = fixture.connect(0, "main").await;
    run_query(&client, "SELECT lo_create(1)").await;
    let format_commands = |id: u32| {
        format!(
            "ALTER LARGE OBJECT {id} OWNER TO postgres; COMMENT ON LARGE OBJECT {id} IS 'text';
            GRANT SELECT ON LARGE OBJECT {id} TO PUBLIC;"
        )
    };
    let sql = format!(
        "BEGIN; SELECT lo_create(2); {} {}
        SELECT string_agg(DISTINCT objid::text, ',') FROM pg_locks WHERE classid = 'pg_largeobject'::regclass",
        format_commands(1),
        format_commands(2)
    );
    let (sender, warnings) = std::sync::mpsc::channel();
    let admin = fixture.cluster.create_client(0, &fixture.token);
    let url = fixture.format_url(0, "main");
    let session = admin.connect_postgres_with_notices(&url, move |it| drop(sender.send(it))).await;
    assert_eq!(run_query(&session.unwrap(), &sql).await, "1");
    assert_eq!(warnings.try_recv().ok(), None);
    Ok(())
}

pub async fn join_imported_roles_at_the_end(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let script = "-- PostgreSQL database cluster dump
        CREATE ROLE \"A\"\"b\"; ALTER ROLE \"A\"\"b\" WITH NOSUPERUSER LOGIN CONNECTION LIMIT 3;
        CREATE ROLE bare;
        DO $$ BEGIN ASSERT NOT pg_has_role('bare', 'USAGE'); END $$;
        CREATE ROLE last;
        -- PostgreSQL database cluster dump complete
        CREATE ROLE later ROLE SESSION_USER;
        ";
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, script).unwrap();
    run_command(fixture.create_pagefork_command(&["import", TENANT, "main"]).arg(file.path()))
        .await;
    let client = fixture.connect(0, "main").await;
    let sql = "SELECT string_agg(rolname || rolconnlimit, ' ' ORDER BY rolname) FROM pg_roles
        WHERE oid >= 16384 AND pg_has_role(oid, 'USAGE')";
    assert_eq!(run_query(&client, sql).await, "A\"b3 bare-1 last-1 later-1");
    let sql = "SET ROLE last; RESET ROLE; DROP ROLE last; REVOKE bare FROM postgres; SELECT pg_has_role('bare', 'USAGE')";
    assert_eq!(run_query(&client, sql).await, "f");
    Ok(())
}
