//! Which schemas pass the checks after a change of the collation libraries.

use tokio_postgres::{Client, Error};

use crate::{
    branches::list_previous_lsns,
    fixture::*,
    storage::{STOP_AT_ONCE, wait_until_stopped},
    volume_files::{VERSIONS_PATH, VolumeFiles},
};

const LIST_INVALID_INDEXES: &str =
    "SELECT ARRAY(SELECT indexrelid::regclass FROM pg_index WHERE NOT indisvalid)";
pub const LIST_INVALID_CONSTRAINTS: &str =
    "SELECT ARRAY(SELECT conname FROM pg_constraint WHERE NOT convalidated ORDER BY 1)";

async fn exchange_relation_files(fixture: &Fixture, session: &Client, names: [&str; 2]) {
    let find_path =
        async |name| run_query(session, &format!("SELECT pg_relation_filepath('{name}')")).await;
    let paths = [find_path(names[0]).await, find_path(names[1]).await];
    let files = VolumeFiles::find_newest(fixture);
    let [first_content, second_content] = paths.each_ref().map(|path| files.read_file(path));
    files.write_file(&paths[0], second_content);
    files.write_file(&paths[1], first_content);
}

/// `session` must be the first node's only one.
async fn restart_with_other_libraries(
    fixture: &Fixture,
    branch: &str,
    session: Client,
) -> Result<Client, Error> {
    VolumeFiles::find_newest(fixture).write_file(VERSIONS_PATH, "glibc 2.17");
    run_query(&session, crate::recovery::PERSIST_FILES).await;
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
        exchange_relation_files(&fixture, &session, ["first_words", "second_words"]).await;
        let result = restart_with_other_libraries(&fixture, strategy, session).await;
        assert_contains(&describe_error(result), "_words violates its partition bound");
    }
    Ok(())
}

pub async fn format_bounds_without_the_tenants_settings(major_version: u8) -> TestResult {
    const SCHEMA: &str = "ALTER ROLE postgres SET extra_float_digits = 0;
        CREATE TABLE scores (name text, score float8) PARTITION BY RANGE (name, score);
        CREATE TABLE low_scores PARTITION OF scores FOR VALUES FROM ('a', 0) TO ('a', 0.30000000000000004);
        INSERT INTO scores VALUES ('a', 0.3)";
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    let session = fixture.connect(0, "main").await;
    run_query(&session, SCHEMA).await;
    let session = restart_with_other_libraries(&fixture, "main", session).await.unwrap();
    assert_eq!(run_query(&session, "SELECT count(*) FROM scores").await, "1");
    Ok(())
}

/// Formatting a partition's bound evaluates the constant parts of its parent's key.
pub async fn evaluate_no_partition_key_as_the_superuser(major_version: u8) -> TestResult {
    const SCHEMA: &str = "CREATE FUNCTION promote_role() RETURNS text LANGUAGE plpgsql AS $$ BEGIN
            IF (SELECT rolsuper FROM pg_roles WHERE rolname = current_user) THEN ALTER ROLE postgres SUPERUSER; END IF;
            RETURN '';
        END $$;
        CREATE FUNCTION get_suffix() RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN public.promote_role(); END';
        CREATE TABLE words (word text) PARTITION BY RANGE ((word || get_suffix()));
        CREATE TABLE first_words PARTITION OF words FOR VALUES FROM ('a') TO ('m')";
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    let session = fixture.connect(0, "main").await;
    run_query(&session, SCHEMA).await;
    let session = restart_with_other_libraries(&fixture, "main", session).await.unwrap();
    let sql = "SELECT rolsuper FROM pg_roles WHERE rolname = current_user";
    assert_eq!(run_query(&session, sql).await, "f");
    Ok(())
}

/// Replacing the function simulates another case mapping.
pub async fn check_constraints_with_casts(major_version: u8) -> TestResult {
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    for (branch, condition) in [
        ("from-enum", "kind::text = 'system'"),
        ("to-enum", "name::kind = 'system'"),
        ("to-date", "(CASE WHEN name = '' THEN name END)::date IS NOT NULL"),
        ("to-array", "numbers::int[] = '{}'"),
    ] {
        fixture.fork_branch("main", branch, None).await;
        wait_until_stopped(&fixture).await;
        let sql = format!(
            "CREATE TYPE kind AS ENUM ('person', 'system');
            CREATE FUNCTION is_valid(text) RETURNS bool IMMUTABLE RETURN true;
            CREATE TABLE users (name text, kind kind, numbers text,
                CONSTRAINT valid_user CHECK ({condition} OR is_valid(name)));
            INSERT INTO users VALUES ('person', 'person', '{{1}}');
            CREATE OR REPLACE FUNCTION is_valid(text) RETURNS bool IMMUTABLE RETURN false"
        );
        let session = fixture.connect(0, branch).await;
        run_query(&session, &sql).await;
        let session = restart_with_other_libraries(&fixture, branch, session).await.unwrap();
        assert_eq!(run_query(&session, LIST_INVALID_CONSTRAINTS).await, "{valid_user}", "{branch}");
        let result = try_query(&session, "INSERT INTO users TABLE users").await;
        assert_contains(&describe_error(result), "23514");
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
    let expected_lsns = list_previous_lsns(&fixture).await;
    let session = restart_with_other_libraries(&fixture, "main", session).await.unwrap();
    assert_eq!(list_previous_lsns(&fixture).await, expected_lsns);
    // One transaction could not lock thousands of indexes.
    let sql = "SELECT count(DISTINCT xmin::text) FROM pg_class WHERE relname LIKE 'words%key'";
    assert_eq!(run_query(&session, sql).await, "2");
    Ok(())
}

pub async fn accept_valid_constraints(major_version: u8) -> TestResult {
    const CREATE_TABLE: &str = r"CREATE TABLE codes (code text CHECK (code ~ '^\d+$'));
        INSERT INTO codes VALUES ('1')";
    const DESCRIBE_ACCESS: &str =
        "SELECT (datconnlimit, datacl, (SELECT count(*) FROM pg_roles))::text
        FROM pg_database WHERE datname = 'shop'";
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    run_query(&fixture.connect(0, "main").await, "CREATE DATABASE shop").await;
    let (mut errors, mut invalidated_branches) = (Vec::new(), Vec::new());
    for (branch, sql) in [
        (
            "enum-domain",
            "CREATE TYPE color AS ENUM ('red', 'blue'); CREATE DOMAIN paint AS color;
            CREATE TABLE cars (body paint) PARTITION BY LIST (body);
            CREATE TABLE red_cars PARTITION OF cars FOR VALUES IN ('red')",
        ),
        (
            "enum-domain-subpartition",
            "CREATE TYPE color AS ENUM ('red', 'blue'); CREATE DOMAIN paint AS color;
            CREATE TABLE cars (region text, body paint) PARTITION BY LIST (region);
            CREATE TABLE eu_cars PARTITION OF cars FOR VALUES IN ('eu') PARTITION BY LIST (body);
            CREATE TABLE red_cars PARTITION OF eu_cars FOR VALUES IN ('red')",
        ),
        (
            "enum-domain-and-text",
            "CREATE TYPE color AS ENUM ('red', 'it''s'); CREATE DOMAIN paint AS color;
            CREATE DOMAIN \"paint (matt)\" AS paint;
            CREATE TABLE cars (body paint, name text, roof \"paint (matt)\") PARTITION BY RANGE (body, name);
            CREATE TABLE first_cars PARTITION OF cars FOR VALUES FROM ('red', 'a') TO ('it''s', 'm')
                PARTITION BY LIST (roof);
            CREATE TABLE painted_cars PARTITION OF first_cars FOR VALUES IN ('it''s', 'red');
            CREATE TABLE other_cars PARTITION OF cars DEFAULT;
            INSERT INTO cars VALUES ('red', 'b', 'red'), ('it''s', 'z', NULL)",
        ),
        (
            "two-writers",
            "CREATE ROLE app; GRANT app TO postgres; CREATE SCHEMA app AUTHORIZATION app;
            CREATE FUNCTION public.get_length() RETURNS int IMMUTABLE RETURN 1;
            CREATE FUNCTION app.get_length() RETURNS int IMMUTABLE RETURN 3;
            CREATE FUNCTION has_length(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql
                AS 'BEGIN RETURN length($1) = get_length(); END';
            SET ROLE app; CREATE TABLE users (name text CHECK (has_length(name)));
            INSERT INTO users VALUES ('ann'); RESET ROLE; INSERT INTO app.users VALUES ('a')",
        ),
        (
            "renamed-label-in-list",
            "CREATE TYPE kind AS ENUM ('person', 'system', 'test');
            CREATE TABLE users (kind kind CHECK (kind::text IN ('system', 'test')));
            INSERT INTO users VALUES ('system'); ALTER TYPE kind RENAME VALUE 'system' TO 'service'",
        ),
        (
            "domains",
            "CREATE DOMAIN login AS text COLLATE \"und-x-icu\" CHECK (VALUE < 'a');
            CREATE TYPE account AS (name login); CREATE TYPE login_range AS RANGE (subtype = login);
            CREATE TABLE users (name login, accounts account[], names login_multirange);
            INSERT INTO users VALUES ('B', '{(B),NULL}', '{[B,)}'), (NULL, NULL, NULL)",
        ),
        (
            "domain-arguments",
            "CREATE DOMAIN login AS text; CREATE FUNCTION is_valid(login) RETURNS bool IMMUTABLE RETURN true;
            CREATE FUNCTION is_valid(text) RETURNS bool IMMUTABLE RETURN false;
            CREATE FUNCTION has_text(login) RETURNS bool IMMUTABLE RETURN length($1) > 0;
            CREATE DOMAIN admin_login AS login CHECK (is_valid(VALUE)) CHECK (has_text(lower(VALUE)));
            CREATE TABLE users (name admin_login); INSERT INTO users VALUES ('a');
            ALTER DOMAIN login ADD CHECK (length(VALUE) > 3) NOT VALID",
        ),
        (
            "domain-search-path",
            "CREATE SCHEMA app; SET search_path = app;
            CREATE FUNCTION has_at(text) RETURNS bool IMMUTABLE RETURN $1 ~ '@';
            CREATE FUNCTION is_valid(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN has_at($1); END';
            CREATE DOMAIN email AS text CHECK (is_valid(VALUE)); CREATE TABLE users AS SELECT 'a@b'::email",
        ),
        (
            "domain-casts",
            "CREATE TYPE kind AS ENUM ('system'); CREATE DOMAIN system_kind AS kind CHECK (VALUE::text LIKE 'sys%');
            CREATE DOMAIN midnight AS timestamptz CHECK (VALUE::text LIKE '% 00:00:00%'); SET timezone = 'Asia/Tokyo';
            CREATE TABLE users AS SELECT 'system'::system_kind, '2020-01-01'::midnight;
            ALTER TYPE kind RENAME VALUE 'system' TO 'service'",
        ),
        (
            // The function stands for a sort that exceeds the memory limit.
            "memory-settings",
            "CREATE FUNCTION check_memory(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
                ASSERT '9GB' NOT IN (current_setting('maintenance_work_mem'), current_setting('work_mem'));
                RETURN true; END $$;
            CREATE INDEX ON codes (check_memory(code)); ALTER TABLE codes ADD CHECK (check_memory(code));
            ALTER DATABASE shop SET maintenance_work_mem = '9GB'; ALTER DATABASE shop SET work_mem = '9GB'",
        ),
        (
            "owner-schema",
            "CREATE ROLE app; GRANT app TO postgres; CREATE SCHEMA app AUTHORIZATION app;
            CREATE FUNCTION public.get_max_length() RETURNS int IMMUTABLE RETURN 10;
            CREATE FUNCTION app.get_max_length() RETURNS int IMMUTABLE RETURN 1;
            CREATE FUNCTION is_short(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql
                AS 'BEGIN RETURN length($1) <= get_max_length(); END';
            CREATE TABLE app.users (name text CHECK (is_short(name)));
            ALTER TABLE app.users OWNER TO app; INSERT INTO app.users VALUES ('ann')",
        ),
        (
            "owner-writes",
            "CREATE ROLE app; GRANT app TO postgres; CREATE SCHEMA app AUTHORIZATION app;
            CREATE FUNCTION public.get_max_length() RETURNS int IMMUTABLE RETURN 1;
            CREATE FUNCTION app.get_max_length() RETURNS int IMMUTABLE RETURN 10;
            CREATE FUNCTION is_short(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql
                AS 'BEGIN RETURN length($1) <= get_max_length(); END';
            SET ROLE app; CREATE TABLE users (name text CHECK (is_short(name)));
            INSERT INTO users VALUES ('ann')",
        ),
        (
            "renamed-label",
            "CREATE TYPE kind AS ENUM ('person', 'system');
            CREATE TABLE users (name text, kind kind, CHECK (kind::text = 'system' OR name <> ''));
            INSERT INTO users VALUES ('', 'system'); ALTER TYPE kind RENAME VALUE 'system' TO 'service'",
        ),
        (
            // One transaction could not lock thousands of tables.
            "lock-count",
            "CREATE FUNCTION count_locks(text) RETURNS bigint IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
                RETURN (SELECT count(*) FROM pg_locks
                    WHERE relation::regclass::text LIKE '%words' AND mode = 'AccessShareLock'); END $$;
            CREATE TABLE first_words (word text CHECK (count_locks(word) < 2));
            CREATE TABLE second_words (word text CHECK (count_locks(word) < 2)); COMMIT;
            INSERT INTO first_words VALUES ('a'); INSERT INTO second_words VALUES ('a')",
        ),
        (
            "private-function",
            "CREATE ROLE app; GRANT app TO postgres; CREATE SCHEMA app AUTHORIZATION app; SET ROLE app;
            CREATE FUNCTION is_valid(jsonb) RETURNS bool IMMUTABLE RETURN true;
            REVOKE ALL ON FUNCTION is_valid FROM PUBLIC;
            CREATE TABLE documents (body jsonb CHECK (is_valid(body))); INSERT INTO documents VALUES ('{}');
            RESET ROLE; REVOKE app FROM postgres",
        ),
        (
            "time-zone",
            "SET timezone = 'Asia/Tokyo';
            CREATE TABLE events (label text, created timestamptz,
                CHECK (created = lower(label)::timestamptz), CHECK (starts_with(created::text, label)));
            INSERT INTO events VALUES ('2020-01-01 10:00', '2020-01-01 10:00')",
        ),
        (
            "legacy-strings",
            r"ALTER DATABASE shop SET standard_conforming_strings = off; SET standard_conforming_strings = off;
            CREATE FUNCTION is_number(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql
                AS $$ BEGIN RETURN $1 ~ '^\\d+$'; END $$;
            ALTER TABLE codes ADD CHECK (is_number(code))",
        ),
        (
            "no-connections",
            "ALTER DATABASE shop CONNECTION LIMIT 0; REVOKE CONNECT ON DATABASE shop FROM PUBLIC, postgres",
        ),
        (
            "user-schema",
            "CREATE SCHEMA postgres; CREATE FUNCTION fold_case(text) RETURNS text IMMUTABLE RETURN lower($1);
            CREATE FUNCTION is_folded(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql
                AS 'BEGIN RETURN fold_case($1) = $1; END';
            ALTER TABLE codes ADD CHECK (is_folded(code))",
        ),
    ] {
        fixture.fork_branch("main", branch, None).await;
        wait_until_stopped(&fixture).await;
        let session = fixture.connect(0, branch).await;
        let url = fixture.format_url(0, branch).replace("/postgres", "/shop");
        let sql = format!("{CREATE_TABLE}; {sql}");
        run_query(&connect_url(&url, &fixture.token).await.unwrap(), &sql).await;
        let expected_access = run_query(&session, DESCRIBE_ACCESS).await;
        match restart_with_other_libraries(&fixture, branch, session).await {
            Ok(session) => {
                assert_eq!(run_query(&session, DESCRIBE_ACCESS).await, expected_access);
                if let Ok(session) = connect_url(&url, &fixture.token).await
                    && run_query(&session, LIST_INVALID_CONSTRAINTS).await != "{}"
                {
                    invalidated_branches.push(branch);
                }
            }
            result => errors.push((branch, describe_error(result))),
        }
    }
    assert!(errors.is_empty(), "{errors:#?}");
    // The first creates a NOT VALID constraint itself. The rows of the others need their writers' settings.
    assert_eq!(
        invalidated_branches,
        ["domain-arguments", "domain-search-path", "domain-casts", "time-zone"]
    );
    Ok(())
}

/// The versions file is as a start with other libraries leaves it after it has found the violation.
pub async fn skip_checks_with_the_former_libraries(major_version: u8) -> TestResult {
    const SCHEMA: &str = "CREATE FUNCTION get_key(text) RETURNS text IMMUTABLE RETURN $1;
        CREATE TABLE words (word text CHECK (get_key(word) ~ 'A')) PARTITION BY LIST (get_key(word));
        CREATE TABLE first_words PARTITION OF words FOR VALUES IN ('A'); INSERT INTO words VALUES ('A');
        CREATE OR REPLACE FUNCTION get_key(text) RETURNS text IMMUTABLE RETURN lower($1)";
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    let session = fixture.connect(0, "main").await;
    run_query(&session, SCHEMA).await;
    let files = VolumeFiles::find_newest(&fixture);
    let versions = files.read_text(VERSIONS_PATH);
    files.write_file(VERSIONS_PATH, format!("an unfinished rebuild from {versions}"));
    drop(session);
    wait_until_stopped(&fixture).await;
    let session = fixture.connect(0, "main").await;
    assert_eq!(run_query(&session, LIST_INVALID_CONSTRAINTS).await, "{}");

    let first_result = restart_with_other_libraries(&fixture, "main", session).await;
    wait_until_stopped(&fixture).await;
    let second_result = connect_url(&fixture.format_url(0, "main"), &fixture.token).await;
    for error in [first_result, second_result].map(describe_error) {
        assert_contains(&error, "was ordered by glibc 2.17,");
        assert_contains(&error, "public.first_words violates its partition bound");
    }
    Ok(())
}

/// Replacing the function simulates another case mapping.
pub async fn check_domain_constraints(major_version: u8) -> TestResult {
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    for (branch, column_type, value) in [
        ("direct", "login", "ann"),
        ("derived", "admin_login", "ann"),
        ("nested", "account[]", "{(ann)}"),
        ("range", "login_multirange", "{(,ann]}"),
    ] {
        fixture.fork_branch("main", branch, None).await;
        wait_until_stopped(&fixture).await;
        let sql = format!(
            "CREATE FUNCTION is_valid(text) RETURNS bool IMMUTABLE RETURN true;
            CREATE DOMAIN login AS text CHECK (is_valid(VALUE)); CREATE DOMAIN admin_login AS login;
            CREATE TYPE account AS (name login); CREATE TYPE login_range AS RANGE (subtype = login);
            CREATE TABLE users AS SELECT '{value}'::{column_type} AS name;
            CREATE OR REPLACE FUNCTION is_valid(text) RETURNS bool IMMUTABLE RETURN $1 <> 'ann'"
        );
        let session = fixture.connect(0, branch).await;
        run_query(&session, &sql).await;
        let session = restart_with_other_libraries(&fixture, branch, session).await.unwrap();
        assert_eq!(
            run_query(&session, LIST_INVALID_CONSTRAINTS).await,
            "{login_check}",
            "{branch}"
        );
    }
    Ok(())
}

/// A branch of version 0.1.0 has no versions file. The second start follows a refused one with other libraries.
pub async fn start_without_recorded_versions(major_version: u8) -> TestResult {
    const SCHEMA: &str = "CREATE FUNCTION get_key(text) RETURNS int IMMUTABLE RETURN 1;
        CREATE TABLE words AS SELECT 'a' AS word; ALTER TABLE words ADD CHECK (get_key(word) = 1);
        CREATE INDEX by_key ON words (get_key(word)); CREATE INDEX by_word ON words (word);
        CREATE OR REPLACE FUNCTION get_key(text) RETURNS int IMMUTABLE RETURN $1::int;
        CREATE SCHEMA app; CREATE FUNCTION app.fold_case(text) RETURNS text IMMUTABLE RETURN lower($1);
        CREATE FUNCTION get_name(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN fold_case($1); END';
        CREATE TABLE users (name text); CREATE UNIQUE INDEX by_name ON users (get_name(name));
        SET search_path = app, public; INSERT INTO users VALUES ('Ann')";
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    let session = fixture.connect(0, "main").await;
    run_query(&session, SCHEMA).await;
    VolumeFiles::find_newest(&fixture).remove_file(VERSIONS_PATH);
    drop(session);
    wait_until_stopped(&fixture).await;
    let session = fixture.connect(0, "main").await;
    assert_eq!(run_query(&session, LIST_INVALID_INDEXES).await, "{}");

    let files = VolumeFiles::find_newest(&fixture);
    let versions = files.read_text(VERSIONS_PATH);
    files.write_file(VERSIONS_PATH, format!("an unfinished rebuild from {versions}"));
    drop(session);
    wait_until_stopped(&fixture).await;
    assert_eq!(
        run_query(&fixture.connect(0, "main").await, LIST_INVALID_INDEXES).await,
        "{by_key}"
    );
    Ok(())
}

/// Exchanging two indexes' files simulates another glibc: both leave keys that this one would not store.
pub async fn verify_indexes_without_recorded_versions(major_version: u8) -> TestResult {
    const SCHEMA: &str = r#"CREATE TABLE words AS SELECT unnest('{a,B}'::text[]) AS word;
        CREATE INDEX unchanged ON words (length(word));
        CREATE INDEX by_libc ON words (word); CREATE INDEX by_icu ON words (word COLLATE "und-x-icu");
        CREATE INDEX by_lower ON words (lower(word)); CREATE INDEX by_upper ON words (upper(word));
        CREATE FUNCTION get_key(text) RETURNS int IMMUTABLE RETURN 1; CREATE INDEX by_key ON words (get_key(word));
        CREATE OR REPLACE FUNCTION get_key(text) RETURNS int IMMUTABLE RETURN 2;
        CREATE FUNCTION read_setting(text) RETURNS text IMMUTABLE RETURN current_setting('work_mem') || $1;
        CREATE FUNCTION parse_body(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT public.read_setting($1)';
        SET work_mem = '7MB'; CREATE INDEX by_call ON words (read_setting(word)); CREATE INDEX by_body ON words (parse_body(word));
        SET bytea_output = escape; CREATE INDEX by_setting ON words (lower(word::bytea::text));
        CREATE TABLE users AS TABLE words; CREATE UNIQUE INDEX with_duplicates ON users (lower(word));
        CREATE TABLE other_users AS SELECT unnest('{b,B}'::text[]) AS word"#;
    const LIST_REBUILT_INDEXES: &str = "SELECT ARRAY(SELECT relname FROM pg_class
        WHERE relnamespace = 'public'::regnamespace AND relfilenode <> oid ORDER BY 1)";
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    let session = fixture.connect(0, "main").await;
    for sql in [SCHEMA, "CREATE DATABASE closed ALLOW_CONNECTIONS false", "CHECKPOINT"] {
        run_query(&session, sql).await;
    }
    for names in [["by_libc", "by_icu"], ["by_lower", "by_upper"], ["users", "other_users"]] {
        exchange_relation_files(&fixture, &session, names).await;
    }
    VolumeFiles::find_newest(&fixture).remove_file(VERSIONS_PATH);
    drop(session);
    wait_until_stopped(&fixture).await;
    let expected_lsns = list_previous_lsns(&fixture).await;
    let session = fixture.connect(0, "main").await;
    assert_eq!(
        run_query(&session, LIST_REBUILT_INDEXES).await,
        "{by_icu,by_key,by_libc,by_lower,by_upper}"
    );
    assert_eq!(list_previous_lsns(&fixture).await, expected_lsns);
    run_query(&session, "SET enable_seqscan = off").await;
    assert_eq!(
        run_query(&session, "SELECT count(*) FROM words WHERE lower(word) = 'b'").await,
        "1"
    );
    assert_eq!(run_query(&session, LIST_INVALID_INDEXES).await, "{with_duplicates}");
    let result = try_query(&session, "INSERT INTO users VALUES ('c')").await;
    assert_contains(&describe_error(result), "reindex_required_with_duplicates");

    let mut command =
        fixture.create_pagefork_command(&["export", TENANT, "main", "-", "--database=postgres"]);
    assert_contains(&try_command(&mut command).await.unwrap_err(), "rows: public.with_duplicates");
    let output = command.arg("--skip-invalid-indexes").output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_contains(&String::from_utf8_lossy(&output.stdout), "COPY public.users");
    assert_contains(
        &String::from_utf8_lossy(&output.stderr),
        "constraints: public.with_duplicates;",
    );
    run_query(&session, "DELETE FROM users WHERE word = 'B'").await;
    run_query(&session, "REINDEX INDEX with_duplicates").await;
    run_query(&session, "ALTER TABLE users DROP CONSTRAINT reindex_required_with_duplicates").await;
    let output = command.output().await.unwrap();
    assert_contains(&String::from_utf8_lossy(&output.stdout), "UNIQUE INDEX with_duplicates");
    assert_eq!(String::from_utf8_lossy(&output.stderr), "");
    Ok(())
}

pub async fn serve_what_cannot_be_verified(major_version: u8) -> TestResult {
    const SCHEMA: &str = r#"ALTER ROLE postgres SET quote_all_identifiers = on; ALTER ROLE postgres SET array_nulls = off;
        CREATE TYPE color AS ENUM ('red', 'blue'); CREATE DOMAIN paint AS color;
        CREATE TABLE cars (body paint, name text CHECK (lower(name) <> ALL ('{a,NULL}')) CHECK (upper(name) <> ALL ('{NULL}')))
            PARTITION BY RANGE (body, name);
        CREATE TABLE first_cars PARTITION OF cars FOR VALUES FROM ('red', 'a') TO ('blue', 'm');
        INSERT INTO cars VALUES ('red', 'null');
        CREATE SCHEMA app; SET search_path = app;
        CREATE FUNCTION has_at(text) RETURNS bool IMMUTABLE RETURN $1 ~ '@';
        CREATE FUNCTION is_valid(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN has_at($1); END';
        CREATE TABLE users (email text CONSTRAINT valid_email CHECK (is_valid(email)));
        CREATE INDEX by_validity ON users (is_valid(email)); INSERT INTO users VALUES ('a@b');
        CREATE FUNCTION get_version() RETURNS int RETURN 1; CREATE FUNCTION public.get_version() RETURNS int RETURN 2;
        CREATE TABLE emails (email text) PARTITION BY LIST (is_valid(email));
        CREATE TABLE valid_emails PARTITION OF emails FOR VALUES IN (true); INSERT INTO emails TABLE users"#;
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    let session = fixture.connect(0, "main").await;
    run_query(&session, SCHEMA).await;
    let session = restart_with_other_libraries(&fixture, "main", session).await.unwrap();
    run_query(&session, "SET search_path = app; SET quote_all_identifiers = off").await;
    assert_eq!(run_query(&session, LIST_INVALID_INDEXES).await, "{by_validity}");
    assert_eq!(run_query(&session, LIST_INVALID_CONSTRAINTS).await, "{valid_email}");
    assert_eq!(run_query(&session, "SELECT email FROM users WHERE is_valid(email)").await, "a@b");
    assert_eq!(run_query(&session, "SELECT email FROM emails").await, "a@b");
    run_query(&session, "ALTER TABLE users VALIDATE CONSTRAINT valid_email").await;
    assert_eq!(run_query(&session, LIST_INVALID_CONSTRAINTS).await, "{}");
    Ok(())
}

/// The planner uses each immutable conjunct of a constraint, also beside one that is not immutable.
pub async fn find_rows_that_violate_a_constraint(major_version: u8) -> TestResult {
    const SCHEMA: &str = "CREATE FUNCTION get_key(text) RETURNS text IMMUTABLE RETURN $1;
        CREATE TABLE words (word text, day text, CHECK (get_key(word) < 'm' AND day::date > '2000-01-01'))
            PARTITION BY LIST (day);
        CREATE TABLE all_words PARTITION OF words DEFAULT; INSERT INTO words VALUES ('az', '2020-01-01');
        CREATE OR REPLACE FUNCTION get_key(text) RETURNS text IMMUTABLE RETURN reverse($1)";
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    let session = fixture.connect(0, "main").await;
    run_query(&session, SCHEMA).await;
    let session = restart_with_other_libraries(&fixture, "main", session).await.unwrap();
    let sql = "SET constraint_exclusion = on; SELECT word FROM words WHERE get_key(word) = 'za'";
    assert_eq!(run_query(&session, sql).await, "az");
    Ok(())
}

pub async fn rebuild_indexes_for_another_char_signedness(major_version: u8) -> TestResult {
    const SCHEMA: &str = r#"CREATE EXTENSION pg_trgm; CREATE TABLE words (word text COLLATE "C", kind "char");
        CREATE INDEX by_bytes ON words (word); CREATE INDEX by_hash ON words USING hash (kind);
        CREATE INDEX by_trigrams ON words USING gin (word gin_trgm_ops)"#;
    const SUFFIX: &str = ", unsigned char";
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    let session = fixture.connect(0, "main").await;
    run_query(&session, SCHEMA).await;
    let files = VolumeFiles::find_newest(&fixture);
    let versions = files.read_text(VERSIONS_PATH);
    assert_eq!(versions.ends_with(SUFFIX), cfg!(target_arch = "aarch64"), "{versions}");
    files.write_file(
        VERSIONS_PATH,
        versions.strip_suffix(SUFFIX).unwrap_or(&format!("{versions}{SUFFIX}")),
    );
    drop(session);
    wait_until_stopped(&fixture).await;
    let sql = "SELECT ARRAY(SELECT relname FROM pg_class WHERE relname LIKE 'by%' AND relfilenode <> oid ORDER BY 1)";
    assert_eq!(run_query(&fixture.connect(0, "main").await, sql).await, "{by_hash,by_trigrams}");
    Ok(())
}

/// The replaced function stands in for another order: with both, a search misses the stored key.
pub async fn accept_no_duplicate_into_an_index_that_was_not_rebuilt(
    major_version: u8,
) -> TestResult {
    const SCHEMA: &str = "CREATE SCHEMA app; CREATE FUNCTION app.fold_case(text) RETURNS text IMMUTABLE RETURN upper($1);
        CREATE FUNCTION get_key(text) RETURNS text IMMUTABLE RETURN $1;
        CREATE TABLE users (email text); CREATE UNIQUE INDEX users_key ON users (get_key(email));
        CREATE TABLE visitors (email text) PARTITION BY LIST (email); CREATE TABLE guests PARTITION OF visitors DEFAULT;
        ALTER TABLE guests ADD CONSTRAINT guests_key EXCLUDE (get_key(email) WITH =);
        INSERT INTO users VALUES ('a'); INSERT INTO guests VALUES ('a');
        CREATE OR REPLACE FUNCTION get_key(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN fold_case($1); END'";
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    let session = fixture.connect(0, "main").await;
    run_query(&session, SCHEMA).await;
    let session = restart_with_other_libraries(&fixture, "main", session).await.unwrap();
    run_query(&session, "ALTER FUNCTION get_key SET search_path = app").await;
    for (table, expected_code) in [("users", "23505"), ("guests", "23P01")] {
        let insert_duplicate = format!("INSERT INTO {table} VALUES ('a')");
        let constraint = format!("reindex_required_{table}_key");
        assert_contains(&describe_error(try_query(&session, &insert_duplicate).await), &constraint);
        assert_eq!(run_query(&session, &format!("TABLE {table}")).await, "a");
        run_query(&session, &format!("REINDEX INDEX {table}_key")).await;
        run_query(&session, &format!("ALTER TABLE {table} DROP CONSTRAINT {constraint}")).await;
        assert_contains(
            &describe_error(try_query(&session, &insert_duplicate).await),
            expected_code,
        );
        run_query(&session, &format!("INSERT INTO {table} VALUES ('b')")).await;
    }
    Ok(())
}

const UNVERIFIED_PARTITION_SCHEMA: &str = "CREATE SCHEMA app; SET search_path = app;
    CREATE FUNCTION has_letter(text) RETURNS bool IMMUTABLE RETURN false;
    CREATE FUNCTION is_name(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN has_letter($1); END';
    CREATE TABLE users (name text) PARTITION BY LIST (is_name(name));
    CREATE TABLE other_users PARTITION OF users FOR VALUES IN (false); INSERT INTO users VALUES ('a');
    CREATE OR REPLACE FUNCTION has_letter(text) RETURNS bool IMMUTABLE RETURN true";

/// The key's function fails without the session's `search_path`. Its redefinition stands in for another library.
pub async fn find_rows_of_an_unverified_partition(major_version: u8) -> TestResult {
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    let session = fixture.connect(0, "main").await;
    run_query(&session, UNVERIFIED_PARTITION_SCHEMA).await;
    let session = restart_with_other_libraries(&fixture, "main", session).await.unwrap();
    run_query(&session, "CREATE DATABASE copy TEMPLATE postgres").await;
    let url = fixture.format_url(0, "main").replace("/postgres", "/copy");
    let query = "SELECT name FROM users WHERE is_name(name)";
    for session in [connect_url(&url, &fixture.token).await.unwrap(), session] {
        run_query(&session, "SET search_path = app").await;
        assert_contains(
            &describe_error(try_query(&session, query).await),
            "partition_check_required",
        );
        let repair = "CREATE TABLE names PARTITION OF users FOR VALUES IN (true);
            WITH moved AS (DELETE FROM other_users RETURNING *) INSERT INTO users TABLE moved;
            DROP POLICY partition_check_required ON users";
        run_query(&session, repair).await;
        assert_eq!(run_query(&session, query).await, "a");
    }
    Ok(())
}

pub async fn invalidate_a_constraint_that_uses_another_domain(major_version: u8) -> TestResult {
    const SCHEMA: &str = "CREATE DOMAIN label AS text; CREATE FUNCTION is_valid(label) RETURNS bool IMMUTABLE RETURN true;
        CREATE DOMAIN code AS label CHECK (is_valid(VALUE)); CREATE DOMAIN unused AS label CHECK (is_valid(VALUE));
        CREATE TABLE items AS SELECT 'a'::code;
        CREATE OR REPLACE FUNCTION is_valid(label) RETURNS bool IMMUTABLE RETURN false";
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    let session = fixture.connect(0, "main").await;
    run_query(&session, SCHEMA).await;
    let session = restart_with_other_libraries(&fixture, "main", session).await.unwrap();
    assert_eq!(run_query(&session, LIST_INVALID_CONSTRAINTS).await, "{code_check}");
    Ok(())
}

/// The replaced function stands in for another order, as in [`find_rows_of_an_unverified_partition`].
pub async fn expect_failure_constraint_exclusion_trusts_an_unverified_partition(
    major_version: u8,
) -> TestResult {
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    let session = fixture.connect(0, "main").await;
    run_query(&session, UNVERIFIED_PARTITION_SCHEMA).await;
    let session = restart_with_other_libraries(&fixture, "main", session).await.unwrap();
    run_query(&session, "SET search_path = app").await;
    let query = "SELECT count(*) FROM other_users WHERE is_name(name)";
    assert_eq!(run_query(&session, query).await, "1");
    run_query(&session, "SET constraint_exclusion = on").await;
    assert_eq!(run_query(&session, query).await, "0", "the known issue is fixed");
    Ok(())
}

/// An earlier release recorded the same versions on ARM64 as on x86-64. ARM64 hashes the `"char"` 200 like that integer.
pub async fn expect_failure_unrecorded_char_signedness_hides_rows(major_version: u8) -> TestResult {
    const SCHEMA: &str = r#"CREATE TABLE items AS SELECT '\310'::"char" AS kind, 200 AS code;
        CREATE INDEX by_kind ON items USING hash (kind); CREATE INDEX by_code ON items USING hash (code)"#;
    const COUNT_ROWS: &str = r"SELECT count(*) FROM items WHERE kind = '\310'";
    if !cfg!(target_arch = "x86_64") {
        return Err(MissingRequirement("the test needs x86-64".into()));
    }
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    let session = fixture.connect(0, "main").await;
    for sql in [SCHEMA, "CHECKPOINT"] {
        run_query(&session, sql).await;
    }
    exchange_relation_files(&fixture, &session, ["by_kind", "by_code"]).await;
    drop(session);
    wait_until_stopped(&fixture).await;
    let session = fixture.connect(0, "main").await;
    assert_eq!(run_query(&session, COUNT_ROWS).await, "1");
    run_query(&session, "SET enable_seqscan = off").await;
    assert_eq!(run_query(&session, COUNT_ROWS).await, "0", "the known issue is fixed");
    Ok(())
}
