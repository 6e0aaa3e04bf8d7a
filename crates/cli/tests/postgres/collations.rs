//! Which schemas pass the checks after a change of the collation libraries.

use std::fs;

use tokio_postgres::{Client, Error};

use crate::{
    fixture::*,
    storage::{STOP_AT_ONCE, find_versions_file, wait_until_stopped},
};

/// `session` must be the first node's only one.
async fn restart_with_other_libraries(
    fixture: &Fixture,
    branch: &str,
    session: Client,
) -> Result<Client, Error> {
    fs::write(find_versions_file(fixture), "glibc 2.17").unwrap();
    drop(session);
    wait_until_stopped(fixture).await;
    connect_url(&fixture.format_url(0, branch), &fixture.token).await
}

/// Exchanging two partitions' files stands in for another order: both leave rows outside their bounds.
pub async fn check_every_kind_of_partition(major_version: u8) -> TestResult {
    const SCHEMA: &str = "CREATE TYPE label AS (name text);
        CREATE COLLATION folded (provider = icu, locale = 'und-u-ks-level2', deterministic = false)";
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    run_query(&fixture.connect(0, "main").await, SCHEMA).await;
    for (strategy, key_type, [first_bound, second_bound]) in [
        (
            "hash",
            "text COLLATE folded",
            ["WITH (MODULUS 2, REMAINDER 0)", "WITH (MODULUS 2, REMAINDER 1)"],
        ),
        ("list", "text COLLATE folded", ["IN ('(a)')", "IN ('(z)')"]),
        ("range", "label", ["FROM (MINVALUE) TO ('(m)')", "FROM ('(m)') TO (MAXVALUE)"]),
    ] {
        fixture.fork_branch("main", strategy, None).await;
        wait_until_stopped(&fixture).await;
        let sql = format!(
            "CREATE TABLE words (word {key_type}) PARTITION BY {strategy} (word);
            CREATE TABLE first_words PARTITION OF words FOR VALUES {first_bound};
            CREATE TABLE second_words PARTITION OF words FOR VALUES {second_bound};
            INSERT INTO words VALUES ('(a)')"
        );
        let session = fixture.connect(0, strategy).await;
        run_query(&session, &sql).await;
        let session = restart_with_other_libraries(&fixture, strategy, session).await.unwrap();
        run_query(&session, "CHECKPOINT").await;
        let find_path = async |table| {
            let sql = format!("SELECT pg_relation_filepath('{table}')");
            find_versions_file(&fixture).with_file_name(run_query(&session, &sql).await)
        };
        let paths = [find_path("first_words").await, find_path("second_words").await];
        let [first_content, second_content] = paths.each_ref().map(|path| fs::read(path).unwrap());
        fs::write(&paths[0], second_content).unwrap();
        fs::write(&paths[1], first_content).unwrap();
        let result = restart_with_other_libraries(&fixture, strategy, session).await;
        assert_contains(&describe_error(result), "_words violates its partition bound");
    }
    Ok(())
}

pub async fn accept_valid_databases(major_version: u8) -> TestResult {
    const SCHEMA: &str = "CREATE SCHEMA app; SET search_path = public, app;
        ALTER DATABASE legacy SET search_path = public, app;
        CREATE FUNCTION app.fold_case(text) RETURNS text IMMUTABLE RETURN lower($1);
        CREATE FUNCTION is_folded(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN fold_case($1) = $1; END';
        CREATE TABLE sizes (name text UNIQUE CHECK (is_folded(name)) CHECK (name = 'groß'));
        DO $$ BEGIN EXECUTE format('ALTER TABLE sizes ADD CHECK (name <> %L)', repeat('x', 20000)); END $$;
        INSERT INTO sizes VALUES ('groß')";
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    let session = fixture.connect(0, "main").await;
    run_query(&session, "CREATE DATABASE legacy ENCODING 'LATIN1' LOCALE 'C' TEMPLATE template0")
        .await;
    let url = fixture.format_url(0, "main").replace("/postgres", "/legacy");
    run_query(&connect_url(&url, &fixture.token).await.unwrap(), SCHEMA).await;
    if major_version >= 17 {
        run_query(&session, "ALTER DATABASE legacy SET transaction_timeout = 1").await;
    }
    run_query(&session, "CREATE TABLE words (first text UNIQUE, second text UNIQUE)").await;
    let session = restart_with_other_libraries(&fixture, "main", session).await.unwrap();
    // One transaction could not lock thousands of indexes.
    let sql = "SELECT count(DISTINCT xmin::text) FROM pg_class WHERE relname LIKE 'words%key'";
    assert_eq!(run_query(&session, sql).await, "2");
    Ok(())
}
