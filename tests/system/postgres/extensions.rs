//! The allowlist of extensions, with the packages of PostGIS on version 15 and of pgvector on 18.

use pagefork_postgres::{DEFAULT_EXTENSIONS, find_installations, select_installation};
use tokio::process::Command;

use crate::fixture::*;

pub async fn install_and_use_the_default_extensions(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let session = fixture.connect(0, "main").await;
    let sql = format!(
        "SELECT string_agg(format('CREATE EXTENSION IF NOT EXISTS %I CASCADE;', name), '')
        FROM pg_available_extensions WHERE name = ANY ('{{{DEFAULT_EXTENSIONS}}}')
            OR name !~ '-3$' AND name IN (SELECT name FROM pg_available_extension_versions WHERE trusted)"
    );
    run_query(&session, &run_query(&session, &sql).await).await;
    let (setup, query, expected) = match major_version {
        15 => (
            "CREATE TABLE items AS SELECT id, ST_Point(id, 0, 4326) AS point FROM generate_series(1, 90) id;
            CREATE INDEX ON items USING gist (point)",
            "SELECT ST_X(ST_Transform(point, 3857))::integer FROM items ORDER BY point <-> ST_Point(7.2, 0, 4326) LIMIT 1",
            "779236",
        ),
        _ => (
            "CREATE TABLE items AS SELECT id, ARRAY[id, 0]::vector(2) AS point FROM generate_series(1, 90) id;
            CREATE INDEX ON items USING hnsw (point vector_l2_ops); ALTER ROLE postgres SET hnsw.ef_search = 77",
            "SELECT id + current_setting('hnsw.ef_search')::integer FROM items ORDER BY point <-> '[7.2,0]' LIMIT 1",
            "84",
        ),
    };
    run_query(&session, setup).await;
    fixture.fork_branch("main", "fork", None).await;
    let fork = fixture.connect(1, "fork").await;
    run_query(&fork, "SET enable_seqscan = off; SELECT pg_stat_statements_reset()").await;
    run_query(&fork, "CREATE ROLE items PASSWORD 'not tracked'").await;
    assert_eq!(run_query(&fork, query).await, expected);
    let count_calls = "SELECT sum(calls) FROM pg_stat_statements WHERE query ~ 'items'";
    assert_eq!(run_query(&fork, count_calls).await, "1");
    let sql =
        "DROP EXTENSION pg_stat_statements; CREATE EXTENSION pg_stat_statements VERSION '1.4';
        ALTER EXTENSION pg_stat_statements UPDATE; SELECT pg_stat_statements_reset()";
    run_query(&fork, sql).await;
    Ok(())
}

/// Its copy of Debian's installation also has the symbolic link of the official container image.
pub async fn gain_no_privilege_from_a_script(major_version: u8) -> TestResult {
    let installations =
        find_installations(&[]).map_err(|error| MissingRequirement(error.message))?;
    let installation = select_installation(&installations, Some(major_version))
        .map_err(|error| MissingRequirement(error.message))?;
    let directory = tempfile::TempDir::new_in("/var/tmp").unwrap();
    let script = r#"cp -r --parents "$0" "${0%bin}"lib/*.so /usr/share/postgresql/15 .; cd usr/share/postgresql/15
        mv postgresql.conf.sample ..; ln -s ../postgresql.conf.sample .
        echo "default_version = '1'" >extension/unqualified.control"#;
    run_command(
        Command::new("sh")
            .args(["-ec", script])
            .arg(&installation.bin_directory)
            .current_dir(&directory),
    )
    .await;
    let bin_argument = format!(
        "--postgres-bin-dir={}{}",
        directory.path().display(),
        installation.bin_directory.display()
    );
    let arguments = ["--postgres-extensions=unqualified,missing", &bin_argument];
    let fixture = Fixture::start_with_arguments(major_version, &arguments).await?;
    let session = fixture.connect(0, "main").await;
    let setup = "CREATE FUNCTION run_inlined() RETURNS name RETURN current_user;
        CREATE FUNCTION run_procedural() RETURNS void LANGUAGE plpgsql AS 'BEGIN ALTER ROLE postgres SUPERUSER; END';
        CREATE TABLE settings ();
        CREATE DOMAIN address AS bigint;
        CREATE DOMAIN transferred AS bigint; ALTER DOMAIN transferred OWNER TO pg_database_owner;
        CREATE OPERATOR === (FUNCTION = int4eq, LEFTARG = integer, RIGHTARG = integer);
        CREATE DOMAIN file_name AS text CHECK (pg_read_file(VALUE)::boolean);
        CREATE DOMAIN query AS text CHECK (query_to_xml(VALUE, true, true, '')::text::boolean)";
    run_query(&session, setup).await;
    let write_script = |version: &str, script: &str| {
        let path = format!("usr/share/postgresql/15/extension/unqualified--{version}.sql");
        std::fs::write(directory.path().join(path), script).unwrap();
    };
    let declare_function = |type_name| {
        format!(
            "CREATE OR REPLACE FUNCTION get_length({type_name}) RETURNS integer LANGUAGE internal AS 'textlen'"
        )
    };
    for (script, expected_error) in [
        (declare_function("address").as_str(), "must not use type public.address"),
        (&declare_function("address[]"), "must not use type public.address[]"),
        (&declare_function("transferred"), "must not use type public.transferred"),
        (&declare_function("settings"), "must not use type public.settings"),
        ("CREATE DOMAIN derived AS address", "must not use type public.address"),
        ("CREATE TYPE pair AS (first address)", "must not use type public.address"),
        ("CREATE VIEW names AS SELECT run_inlined()", "must not use function public.run_inlined"),
        ("CREATE VIEW results AS SELECT 1 === 1", "must not use operator public.==="),
        ("CREATE TABLE names (value name DEFAULT run_inlined())", "run_inlined"),
        ("SELECT run_inlined()", "must not use function run_inlined"),
        ("SELECT run_procedural()", "must not use function run_procedural"),
        ("INSERT INTO settings DEFAULT VALUES", "must not use relation settings"),
        ("SELECT 'PG_VERSION'::file_name", "must not use function pg_read_file"),
        ("SELECT 'TABLE pg_authid'::query", "denied for the passwords"),
    ] {
        write_script("1", script);
        let result = try_query(&session, "CREATE EXTENSION unqualified").await;
        assert_contains(&describe_error(result), expected_error);
    }

    // The script sees a type that the transaction's snapshot does not.
    write_script("1", &declare_function("concurrent"));
    run_query(&session, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await;
    run_query(&fixture.connect(0, "main").await, "CREATE DOMAIN concurrent AS bigint").await;
    let result = try_query(&session, "CREATE EXTENSION unqualified").await;
    assert_contains(&describe_error(result), "must not use type public.concurrent");
    run_query(&session, "ROLLBACK").await;

    // An update could also replace the body of a function that the tenant has added, and still owns.
    write_script("1", "");
    run_query(&session, "CREATE EXTENSION unqualified").await;
    let add_function = "CREATE FUNCTION get_length(text) RETURNS integer RETURN 0;
        ALTER EXTENSION unqualified ADD FUNCTION get_length(text);";
    for (setup, type_name, expected_error) in [
        ("", "address", "must not use type public.address"),
        (add_function, "text", "must not use function public.get_length"),
    ] {
        write_script("1--2", &declare_function(type_name));
        let sql = format!("{setup} ALTER EXTENSION unqualified UPDATE TO '2'");
        assert_contains(&describe_error(try_query(&session, &sql).await), expected_error);
    }
    for sql in [
        "CREATE EXTENSION bloom",
        "ALTER EXTENSION postgis UPDATE",
        "CREATE EXTENSION postgis VERSION unpackaged",
    ] {
        assert_contains(&describe_error(try_query(&session, sql).await), "42501");
    }
    Ok(())
}
