//! An export or a detached branch equals its source, or the command fails.

use pagefork_sdk::TokenAccess;
use pagefork_test_support::{TEST_TIMEOUT, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::fixture::*;

async fn run_pagefork(
    fixture: &Fixture,
    directory: &TempDir,
    arguments: &str,
) -> Result<String, String> {
    let arguments = Vec::from_iter(arguments.split(' '));
    try_command(fixture.create_pagefork_command(&arguments).current_dir(directory)).await
}

pub async fn resolve_names_like_the_source(major_version: u8) -> TestResult {
    let (fixture, directory) = (Fixture::start(major_version).await?, TempDir::new().unwrap());
    for name in ["script", "archive"] {
        fixture.fork_branch("main", name, None).await;
    }
    let main = fixture.connect(0, "main").await;
    let setup = r#"CREATE EXTENSION citext; CREATE EXTENSION unaccent; CREATE EXTENSION hstore;
        CREATE FUNCTION is_owner(citext) RETURNS boolean IMMUTABLE LANGUAGE sql AS $$ SELECT $1 = 'ada' $$;
        CREATE TABLE users (name citext, options hstore, is_admin boolean GENERATED ALWAYS AS (is_owner(name)) STORED);
        CREATE TABLE bans (name citext); INSERT INTO users VALUES ('Ada'); INSERT INTO bans VALUES ('ada');
        CREATE VIEW "Banned ""é"".users" AS SELECT name FROM users JOIN bans USING (name);
        CREATE MATERIALIZED VIEW cached_users AS SELECT name FROM users JOIN bans USING (name);
        CREATE FUNCTION count_bans() RETURNS bigint RETURN (SELECT count(*) FROM users JOIN bans USING (name));
        CREATE DOMAIN settings AS hstore CHECK (VALUE IS DISTINCT FROM '');
        CREATE TRIGGER track BEFORE UPDATE ON users FOR EACH ROW WHEN (old.options IS DISTINCT FROM new.options)
            EXECUTE FUNCTION suppress_redundant_updates_trigger();
        CREATE TABLE secrets AS SELECT 1 AS id; ALTER TABLE secrets ENABLE ROW LEVEL SECURITY;
        CREATE POLICY unless_banned ON secrets USING (NOT EXISTS (SELECT FROM users JOIN bans USING (name)));
        CREATE TABLE posts (tags integer[] CHECK (tags <@ ARRAY[1]), author citext CHECK (author = 'ada'),
            tag_count integer GENERATED ALWAYS AS (array_length(tags, 1)) STORED);
        CREATE INDEX ON posts (author) WHERE tags @> ARRAY[1]; INSERT INTO posts VALUES ('{}');
        CREATE EXTENSION intarray; CREATE FUNCTION array_length(integer[], integer) RETURNS integer IMMUTABLE RETURN 0;
        SET LOCAL search_path = '';
        CREATE VIEW public.exact_matches AS SELECT name FROM public.users JOIN public.bans USING (name);
        CREATE ROLE app ROLE postgres; GRANT SELECT ON ALL TABLES IN SCHEMA public TO app"#;
    run_query(&main, setup).await;
    if major_version < 17 {
        let sql = "CREATE FUNCTION fold_text(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT unaccent($1)';
            CREATE INDEX ON users (fold_text(name)); CREATE INDEX ON users (name)";
        run_query(&main, sql).await;
    }
    for arguments in [
        "branch create acme detached --detach",
        "export acme main dump.sql",
        "import acme script dump.sql",
        "export acme main dump",
        "import acme archive dump",
    ] {
        run_pagefork(&fixture, &directory, arguments).await.unwrap();
    }
    let query = r#"SET ROLE app; SELECT concat_ws(' ', is_admin, (TABLE "Banned ""é"".users"), (TABLE cached_users),
        count_bans(), (SELECT count(*) FROM secrets), (SELECT count(*) FROM exact_matches),
        (SELECT tag_count FROM posts)) FROM users"#;
    for branch in ["main", "detached", "script", "archive"] {
        let session = fixture.connect(0, branch).await;
        assert_eq!(run_query(&session, query).await, "t Ada Ada 1 0 0", "branch={branch}");
    }

    let sql = "CREATE OR REPLACE FUNCTION is_owner(citext) RETURNS boolean IMMUTABLE RETURN false";
    run_query(&main, sql).await;
    let result = run_pagefork(&fixture, &directory, "branch create acme copy --detach").await;
    assert_contains(&result.unwrap_err(), "source: public.users.is_admin");
    let sql = "SET LOCAL search_path = '';
        CREATE POLICY exact ON public.secrets USING (EXISTS (SELECT FROM public.users JOIN public.bans USING (name)))";
    run_query(&main, sql).await;
    let result = run_pagefork(&fixture, &directory, "branch create acme copy --schema-only").await;
    assert_contains(&result.unwrap_err(), "comparisons of public.secrets");
    Ok(())
}

pub async fn export_during_a_migration(major_version: u8) -> TestResult {
    let (fixture, directory) = (Fixture::start(major_version).await?, TempDir::new().unwrap());
    let read_token = fixture.create_token(TokenAccess::Read, None).await.token;
    let main = fixture.connect(0, "main").await;
    run_query(&main, "CREATE TABLE orders AS SELECT 123456 AS total").await;
    let commit_migration = async || {
        let sql = "SELECT bool_and(granted) FROM pg_locks WHERE locktype = 'relation'";
        wait_until(async || run_query(&main, sql).await == "f", TEST_TIMEOUT).await;
        run_query(&main, "COMMIT").await;
    };
    for (file_name, migration) in [
        ("rewrite.dump", "ALTER TABLE orders ALTER total TYPE bigint"),
        ("reload.sql", "TRUNCATE orders; INSERT INTO orders VALUES (123456)"),
        ("table.sql", "ALTER TABLE orders RENAME TO former; CREATE TABLE orders AS TABLE former"),
        (
            "column.sql",
            "ALTER TABLE orders RENAME total TO former; ALTER TABLE orders ADD total bigint;
            UPDATE orders SET total = former; ALTER TABLE orders DROP former",
        ),
    ] {
        run_query(&main, &format!("BEGIN; {migration}")).await;
        let mut export = fixture.create_pagefork_command(&["export", TENANT, "main", file_name]);
        export.env("PAGEFORK_TOKEN", &read_token).current_dir(&directory);
        tokio::join!(run_command(&mut export), commit_migration());
        let path = directory.path().join(file_name);
        let script = match file_name.ends_with(".sql") {
            true => std::fs::read_to_string(path).unwrap(),
            false => {
                run_command(fixture.create_command("pg_restore").arg("--file=-").arg(path)).await
            }
        };
        assert_contains(&script, "COPY public.orders (total) FROM stdin;\n123456\n");
    }

    run_query(
        &main,
        "CREATE TYPE state AS ENUM ('paid'); ALTER TABLE orders ADD state state DEFAULT 'paid'",
    )
    .await;
    run_pagefork(&fixture, &directory, "export acme main paid.sql").await.unwrap();
    run_query(&main, "BEGIN; LOCK orders; ALTER TYPE state RENAME VALUE 'paid' TO 'settled'").await;
    let export = run_pagefork(&fixture, &directory, "export acme main settled.sql");
    assert_contains(
        &tokio::join!(export, commit_migration()).0.unwrap_err(),
        "public.state was renamed",
    );
    Ok(())
}

pub async fn copy_the_properties_that_a_dump_omits(major_version: u8) -> TestResult {
    let (fixture, directory) = (Fixture::start(major_version).await?, TempDir::new().unwrap());
    let main = fixture.connect(0, "main").await;
    run_query(&main, "CREATE DATABASE seeds IS_TEMPLATE true ALLOW_CONNECTIONS false").await;
    let setup =
        "DROP SCHEMA public; CREATE SCHEMA app; CREATE EXTENSION hstore SCHEMA app VERSION '1.4';
        CREATE TABLE app.posts AS SELECT ARRAY[NULL, 'a'] AS tags;
        ALTER DATABASE postgres SET array_nulls = off; ALTER ROLE postgres SET array_nulls = off;
        CREATE ROLE app; COMMENT ON ROLE app IS 'role'; COMMENT ON DATABASE seeds IS 'database'";
    run_query(&main, setup).await;
    run_pagefork(&fixture, &directory, "branch create acme copy --detach").await.unwrap();
    let query = "SELECT concat_ws(' ', tags[1], to_regnamespace('public'), extversion, datistemplate, datallowconn,
            shobj_description('app'::regrole, 'pg_authid'), shobj_description(pg_database.oid, 'pg_database'))
        FROM app.posts, pg_extension, pg_database WHERE extname = 'hstore' AND datname = 'seeds'";
    assert_eq!(run_query(&fixture.connect(0, "copy").await, query).await, "1.4 t f role database");
    Ok(())
}

pub async fn copy_the_closed_database_of_another_role(major_version: u8) -> TestResult {
    let (fixture, directory) = (Fixture::start(major_version).await?, TempDir::new().unwrap());
    let main = fixture.connect(0, "main").await;
    for sql in [
        "CREATE ROLE app ROLE postgres",
        "CREATE DATABASE seeds OWNER app ALLOW_CONNECTIONS false",
        "REVOKE app FROM postgres",
    ] {
        run_query(&main, sql).await;
    }
    run_pagefork(&fixture, &directory, "branch create acme copy --detach").await.unwrap();
    let query = "SELECT concat(datdba::regrole, ' ', datallowconn) FROM pg_database WHERE datname = 'seeds'";
    assert_eq!(run_query(&fixture.connect(0, "copy").await, query).await, "app f");
    Ok(())
}

pub async fn copy_a_grant_on_the_statistics_functions(major_version: u8) -> TestResult {
    let (fixture, directory) = (Fixture::start(major_version).await?, TempDir::new().unwrap());
    let main = fixture.connect(0, "main").await;
    run_query(&main, "CREATE ROLE app; CREATE EXTENSION pg_stat_statements").await;
    for (name, sql) in [
        ("granted", "GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA public TO app"),
        ("extended", "CREATE EXTENSION hstore"),
        (
            "reassigned",
            "CREATE ROLE migrator ROLE postgres; REASSIGN OWNED BY postgres TO migrator",
        ),
    ] {
        run_query(&main, sql).await;
        run_pagefork(&fixture, &directory, &format!("branch create acme {name} --detach"))
            .await
            .unwrap();
        let query =
            "SELECT has_function_privilege('app', 'pg_stat_statements_reset'::regproc, 'EXECUTE')";
        assert_eq!(run_query(&fixture.connect(0, name).await, query).await, "t", "branch={name}");
    }
    Ok(())
}

pub async fn combine_the_grants_of_one_membership(major_version: u8) -> TestResult {
    let (fixture, directory) = (Fixture::start(major_version).await?, TempDir::new().unwrap());
    fixture.fork_branch("main", "imported", None).await;
    let setup = "CREATE ROLE migrator CREATEROLE ROLE postgres; SET LOCAL ROLE migrator;
        CREATE ROLE app; GRANT app TO migrator; CREATE ROLE deputy; GRANT app TO deputy WITH ADMIN OPTION;
        GRANT deputy TO migrator; CREATE ROLE staff; GRANT app TO staff;
        GRANT app TO staff WITH INHERIT FALSE, SET FALSE GRANTED BY deputy; REVOKE deputy FROM migrator;
        SET LOCAL ROLE NONE; ALTER ROLE migrator RENAME TO \"staff\"\"2\"";
    run_query(&fixture.connect(0, "main").await, setup).await;
    let arguments =
        ["--roles-only", "--file=roles.sql", "--dbname", &fixture.format_url(0, "main")];
    run_command(fixture.create_command("pg_dumpall").args(arguments).current_dir(&directory)).await;
    for (branch, arguments) in [
        ("imported", "import acme imported roles.sql"),
        ("copy", "branch create acme copy --detach"),
    ] {
        run_pagefork(&fixture, &directory, arguments).await.unwrap();
        let query = "SELECT bool_and(pg_has_role(member, 'app', privilege))
            FROM unnest(ARRAY['staff\"2', 'staff']::name[]) AS member, unnest(ARRAY['SET', 'USAGE']) AS privilege";
        assert_eq!(
            run_query(&fixture.connect(0, branch).await, query).await,
            "t",
            "branch={branch}"
        );
    }
    Ok(())
}

pub async fn refuse_a_revoke_whose_warning_is_suppressed(major_version: u8) -> TestResult {
    let (fixture, directory) = (Fixture::start(major_version).await?, TempDir::new().unwrap());
    for script in [
        "DO 'BEGIN SET LOCAL client_min_messages = error; REVOKE SELECT ON pg_proc FROM PUBLIC; END';",
        "CREATE FUNCTION revoke_access() RETURNS void LANGUAGE sql SET client_min_messages = error
            AS 'REVOKE SELECT ON pg_proc FROM PUBLIC'; SELECT revoke_access();",
    ] {
        std::fs::write(directory.path().join("script.sql"), format!("{script}\n")).unwrap();
        let result = run_pagefork(&fixture, &directory, "import acme main script.sql").await;
        assert_contains(&result.unwrap_err(), "lacks the grant option");
    }
    Ok(())
}

pub async fn restore_the_locale_after_an_interrupted_statement(major_version: u8) -> TestResult {
    let (fixture, directory) = (Fixture::start(major_version).await?, TempDir::new().unwrap());
    let script = "CREATE DATABASE shop WITH TEMPLATE = template0 ENCODING = 'UTF8' LOCALE_PROVIDER = icu \
                  LOCALE = 'C.UTF-8' ICU_LOCALE = 'en-US';\n\\connect shop\nSELECT pg_sleep(600);\n";
    std::fs::write(directory.path().join("script.sql"), script).unwrap();
    let mut command = fixture.create_pagefork_command(&["import", TENANT, "main", "script.sql"]);
    let mut import = command.current_dir(&directory).spawn().unwrap();
    let url = fixture.format_url(0, "main") + "?dbname=template1";
    let session = connect_url(&url, &fixture.token).await.unwrap();
    let query = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    wait_until(async || run_query(&session, query).await == "1", TEST_TIMEOUT).await;
    kill_process(Pid::from_raw(import.id().unwrap() as i32).unwrap(), Signal::TERM).unwrap();
    assert!(!import.wait().await.unwrap().success());
    assert_eq!(run_query(&fixture.connect(0, "main").await, "SELECT 'B' < 'a'").await, "t");
    Ok(())
}

pub async fn rescue_a_partitioned_table_as_the_guide_says(major_version: u8) -> TestResult {
    let (fixture, directory) = (Fixture::start(major_version).await?, TempDir::new().unwrap());
    let main = fixture.connect(0, "main").await;
    let setup = "CREATE TABLE users (id integer) PARTITION BY RANGE (id);
        CREATE TABLE early_users PARTITION OF users DEFAULT; INSERT INTO users VALUES (1)";
    run_query(&main, setup).await;
    let fork_url = fixture.fork_branch("main", "rescued", None).await;
    run_query(&main, "DROP TABLE users").await;
    let (_, section) = include_str!("../../../docs/guide/postgres.md")
        .split_once("To copy one table back")
        .unwrap();
    for command in section.split('`').filter(|text| text.ends_with("_URL")).take(2) {
        let command = command
            .replace("FORK_URL", &fork_url)
            .replace("MAIN_URL", &fixture.format_url(0, "main"));
        let (program, arguments) = command.split_once(' ').unwrap();
        run_command(
            fixture.create_command(program).args(arguments.split(' ')).current_dir(&directory),
        )
        .await;
    }
    assert_eq!(run_query(&main, "TABLE users").await, "1");
    Ok(())
}

/// Runs `setup` on `main`, and `query` on it, on a detached copy, and on the imports of both formats of an export.
async fn check_every_copy(
    major_version: u8,
    setup: &str,
    query: &str,
    expected: &str,
) -> TestResult {
    let (fixture, directory) = (Fixture::start(major_version).await?, TempDir::new().unwrap());
    for name in ["script", "archive"] {
        fixture.fork_branch("main", name, None).await;
    }
    run_query(&fixture.connect(0, "main").await, setup).await;
    for arguments in [
        "branch create acme detached --detach",
        "export acme main dump.sql",
        "import acme script dump.sql",
        "export acme main dump",
        "import acme archive dump",
    ] {
        run_pagefork(&fixture, &directory, arguments).await.expect(arguments);
    }
    for branch in ["main", "detached", "script", "archive"] {
        let session = fixture.connect(0, branch).await;
        assert_eq!(run_query(&session, query).await, expected, "branch={branch}");
    }
    Ok(())
}

pub async fn keep_the_operators_of_row_comparisons(major_version: u8) -> TestResult {
    let setup = "CREATE EXTENSION citext;
        CREATE TABLE users (id int, name citext, CHECK ((id, name) >= (1, 'm'))); INSERT INTO users VALUES (1, 'Zoe');
        CREATE VIEW page AS SELECT max(name) FROM users WHERE (id, name) > (1, 'm') GROUP BY name;
        CREATE VIEW later AS SELECT (id, name) > (SELECT 1, 'm'::citext) FROM users;
        CREATE VIEW other AS SELECT (id, name) <> ALL (SELECT 1, 'zoe'::citext) FROM users;
        CREATE FUNCTION is_equal() RETURNS bool RETURN (1, 'zoe'::citext) = (TABLE users)";
    let query = "SELECT concat_ws(' ', (TABLE page), (TABLE later), (TABLE other), is_equal())";
    check_every_copy(major_version, setup, query, "Zoe t f t").await
}

pub async fn copy_a_scalar_comparison_with_a_subquery(major_version: u8) -> TestResult {
    let setup = "CREATE EXTENSION citext; CREATE TABLE users AS SELECT 'a'::citext AS email, ARRAY[1] AS tags, 2 AS score;
        CREATE VIEW top_users AS SELECT email FROM users WHERE email <> '' AND tags @> '{1}'
            AND mod(score, 3) >= (SELECT min(score) FROM users) AND score + 1 > (SELECT 0);
        CREATE EXTENSION intarray";
    check_every_copy(major_version, setup, "TABLE top_users", "a").await
}

pub async fn export_the_settings_of_the_role_postgres(major_version: u8) -> TestResult {
    let setup = "CREATE TEXT SEARCH CONFIGURATION words (COPY = simple);
        SET default_text_search_config = words; SET timezone = 'Asia/Tokyo';
        ALTER ROLE postgres SET default_text_search_config FROM CURRENT; ALTER ROLE postgres SET timezone FROM CURRENT;
        ALTER DATABASE postgres SET timezone = 'UTC';
        ALTER ROLE postgres SET work_mem = '5MB'; ALTER ROLE postgres IN DATABASE postgres SET work_mem = '6MB';
        CREATE MATERIALIZED VIEW terms AS SELECT concat(to_tsvector('shoes'), extract(hour FROM 'epoch'::timestamptz))";
    let query =
        "SELECT concat_ws(' ', (TABLE terms), to_tsvector('hats'), current_setting('work_mem'))";
    check_every_copy(major_version, setup, query, "'shoes':19 'hats':1 6MB").await
}

pub async fn apply_the_owner_and_grants_of_an_archive(major_version: u8) -> TestResult {
    const QUERY: &str = "SELECT concat_ws(' ', datdba::regrole, has_database_privilege('app', oid, 'CONNECT'),
        has_database_privilege('public', oid, 'CONNECT')) FROM pg_database WHERE datname = 'postgres'";
    let (fixture, directory) = (Fixture::start(major_version).await?, TempDir::new().unwrap());
    let main = fixture.connect(0, "main").await;
    run_query(&main, "CREATE ROLE app; CREATE ROLE migrator ROLE postgres").await;
    for name in ["empty", "used"] {
        fixture.fork_branch("main", name, None).await;
    }
    run_query(&fixture.connect(0, "used").await, "CREATE TABLE notes ()").await;
    run_query(&main, "CREATE DATABASE shop OWNER migrator").await;
    run_query(
        &main,
        "REVOKE ALL ON DATABASE shop FROM PUBLIC; GRANT CONNECT ON DATABASE shop TO app",
    )
    .await;
    let arguments =
        ["--format=custom", "--file=dump", &(fixture.format_url(0, "main") + "?dbname=shop")];
    run_command(fixture.create_command("pg_dump").args(arguments).current_dir(&directory)).await;
    for (branch, expected) in [("empty", "migrator t f"), ("used", "postgres t t")] {
        run_pagefork(&fixture, &directory, &format!("import acme {branch} dump")).await.unwrap();
        assert_eq!(run_query(&fixture.connect(0, branch).await, QUERY).await, expected);
    }
    Ok(())
}

pub async fn copy_compressed_values_with_little_temporary_space(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let setup = "CREATE TABLE documents AS SELECT repeat('status=active ', 1 << 20)";
    run_query(&fixture.connect(0, "main").await, setup).await;
    // The limit on a file's size is in units of 512 bytes.
    let script = "ulimit -f 4096; exec \"$0\" branch create acme copy --detach";
    let pagefork = fixture.create_pagefork_command(&[]);
    let variables = pagefork.as_std().get_envs().filter_map(|(name, value)| Some((name, value?)));
    run_command(
        tokio::process::Command::new("sh").args(["-c", script, BINARY_PATH]).envs(variables),
    )
    .await;
    Ok(())
}

pub async fn copy_literals_that_run_a_domain_check(major_version: u8) -> TestResult {
    let setup = "CREATE EXTENSION unaccent;
        CREATE FUNCTION is_plain(text) RETURNS boolean IMMUTABLE LANGUAGE sql AS 'SELECT unaccent($1) = $1';
        CREATE DOMAIN tag AS text CHECK (is_plain(VALUE)); CREATE TYPE label AS (name tag);
        CREATE TABLE posts (tags tag[] DEFAULT '{new}'); INSERT INTO posts DEFAULT VALUES;
        CREATE VIEW labels AS SELECT '(old)'::label";
    let query = "SELECT concat((TABLE posts), (TABLE labels))";
    check_every_copy(major_version, setup, query, "{new}(old)").await
}

pub async fn copy_the_leading_newlines_of_xml(major_version: u8) -> TestResult {
    let setup = r#"CREATE DOMAIN page AS xml; CREATE TABLE "Web ""pages""" (title text, "a, b" xml, body page);
        INSERT INTO "Web ""pages""" VALUES (E'\n', E'<?xml version="1.0"?>\n\n\n<a/>', E'\n\nb'),
            (E'\t', E'\n<c/>', '\n'), ('n', NULL, E'd\n')"#;
    let query = r#"SELECT string_agg(concat_ws('|', title, "a, b", body), ';' ORDER BY ctid) FROM "Web ""pages""""#;
    check_every_copy(major_version, setup, query, "\n|\n\n<a/>|\nb;\t|<c/>|\\n;n|d\n").await
}

pub async fn keep_the_xml_newline_of_an_earlier_export(major_version: u8) -> TestResult {
    const SCRIPT: &str = "-- Pagefork XML column: [\"public.pages\",\"body\"]\n\
        CREATE TABLE public.pages (body xml);\nCOPY public.pages (body) FROM stdin;\n\\n<a/>\n\\.\n";
    let (fixture, directory) = (Fixture::start(major_version).await?, TempDir::new().unwrap());
    std::fs::write(directory.path().join("dump.sql"), SCRIPT).unwrap();
    run_pagefork(&fixture, &directory, "import acme main dump.sql").await.unwrap();
    assert_eq!(run_query(&fixture.connect(0, "main").await, "TABLE pages").await, "\n<a/>");
    Ok(())
}

/// A cast to `text` shows the stored value, whereas the ordinary output omits a declaration and a newline.
pub async fn copy_the_stored_text_of_xml(major_version: u8) -> TestResult {
    const TEXTS: [&str; 4] = [
        "<?xml version=\"1.0\"?><a/>",
        "<?xml version='1.0' encoding='ISO-8859-1'?>\n<!DOCTYPE b><b>é</b>",
        "\n<c/>",
        "\n\nd",
    ];
    let setup = format!(
        "CREATE DOMAIN page AS xml; CREATE TYPE chapter AS (pages page[]);
        CREATE TABLE books AS SELECT id, body, body::page AS page, ARRAY[body] AS pages, ROW(ARRAY[body])::chapter AS chapter
        FROM unnest(ARRAY[$${}$$]::xml[]) WITH ORDINALITY AS texts (body, id)",
        TEXTS.join("$$, $$")
    );
    let query = "SELECT string_agg(concat(body::text, page::text, pages[1]::text, (chapter).pages[1]::text), '' ORDER BY id) FROM books";
    check_every_copy(major_version, &setup, query, &TEXTS.map(|text| text.repeat(4)).concat()).await
}

/// A list of that many OIDs would exceed the size limit of a startup packet.
pub async fn export_many_domains_over_xml(major_version: u8) -> TestResult {
    const SETUP: &str = r#"DO $$ BEGIN FOR index IN 1..1800 LOOP
            EXECUTE format('CREATE DOMAIN page%s AS xml', index); END LOOP; END $$;
        CREATE TABLE books AS SELECT '<?xml version="1.0"?><a/>'::page1800"#;
    let (fixture, directory) = (Fixture::start(major_version).await?, TempDir::new().unwrap());
    run_query(&fixture.connect(0, "main").await, SETUP).await;
    run_pagefork(&fixture, &directory, "export acme main dump.sql").await.unwrap();
    let script = std::fs::read_to_string(directory.path().join("dump.sql")).unwrap();
    assert!(script.contains("\n<?xml version=\"1.0\"?><a/>\n"));
    Ok(())
}

pub async fn print_raw_xml_only_with_the_setting(major_version: u8) -> TestResult {
    const STORED_TEXT: &str = "<?xml version='1.0'?><a/>";
    // `rename_domain` invalidates the domain's entry in the catalog cache before `concat` reads it.
    const READ_AFTER_DDL: &str = "SELECT concat(rename_domain(), body) FROM books";
    const READ_OUTPUT_FUNCTION: &str = "SELECT typoutput::text FROM pg_type WHERE typname = 'leaf'";
    let fixture = Fixture::start(major_version).await?;
    let main = fixture.connect(0, "main").await;
    let setup = format!(
        "CREATE DOMAIN page AS xml; CREATE TABLE books AS SELECT $${STORED_TEXT}$$::page AS body;
        CREATE FUNCTION rename_domain() RETURNS void LANGUAGE sql AS 'ALTER DOMAIN page RENAME TO leaf';
        CREATE FUNCTION read_body() RETURNS text LANGUAGE plpgsql
            AS 'DECLARE value xml := (TABLE books); BEGIN RETURN concat(value); END'"
    );
    run_query(&main, &setup).await;
    // PL/pgSQL keeps the `FmgrInfo` of a simple expression until the transaction ends.
    run_query(&main, "BEGIN").await;
    assert_eq!(run_query(&main, "SELECT read_body()").await, "<a/>");
    run_query(&main, "SET pagefork.raw_xml = on").await;
    assert_eq!(run_query(&main, "SELECT read_body()").await, STORED_TEXT);
    assert_eq!(run_query(&main, READ_AFTER_DDL).await, STORED_TEXT);
    run_query(&main, "COMMIT").await;
    assert_eq!(run_query(&main, READ_OUTPUT_FUNCTION).await, "xml_out");

    let setting = if major_version == 15 { "force_parallel_mode" } else { "debug_parallel_query" };
    run_query(&main, &format!("SET {setting} = on")).await;
    assert_eq!(run_query(&main, "SELECT concat(body) FROM books").await, STORED_TEXT);
    run_query(&main, "RESET pagefork.raw_xml").await;
    assert_eq!(run_query(&main, "SELECT concat(body) FROM books").await, "<a/>");
    Ok(())
}

/// `flags` has the same values in other rows, and `rate` reads a table that an import loads later.
pub async fn name_each_column_that_would_change(major_version: u8) -> TestResult {
    const SETUP: &str = r"CREATE FUNCTION get_tax(integer) RETURNS integer IMMUTABLE RETURN $1 / 10;
        CREATE FUNCTION is_small(integer) RETURNS boolean IMMUTABLE RETURN $1 < 150;
        CREATE TABLE rates AS SELECT 7 AS value;
        CREATE FUNCTION get_rate(integer) RETURNS integer IMMUTABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN (TABLE public.rates); END';
        CREATE TABLE orders (price integer, tax integer GENERATED ALWAYS AS (get_tax(price)) STORED,
            flags boolean GENERATED ALWAYS AS (is_small(price)) STORED,
            rate integer GENERATED ALWAYS AS (get_rate(price)) STORED,
            doubled integer GENERATED ALWAYS AS (price * 2) STORED);
        INSERT INTO orders VALUES (100), (200);
        CREATE OR REPLACE FUNCTION get_tax(integer) RETURNS integer IMMUTABLE RETURN $1 / 5;
        CREATE OR REPLACE FUNCTION is_small(integer) RETURNS boolean IMMUTABLE RETURN $1 > 150";
    const EXPECTED_NAMES: &str =
        "source: public.orders.flags, public.orders.rate, public.orders.tax\n";
    let (fixture, directory) = (Fixture::start(major_version).await?, TempDir::new().unwrap());
    let run = async |arguments: &str| run_pagefork(&fixture, &directory, arguments).await;
    for name in ["dump.sql", "dump"] {
        fixture.fork_branch("main", name, None).await;
    }
    run_query(&fixture.connect(0, "main").await, SETUP).await;
    assert_contains(&run("branch create acme copy --detach").await.unwrap_err(), EXPECTED_NAMES);
    for name in ["dump.sql", "dump"] {
        run(&format!("export acme main {name}")).await.unwrap();
        let import = format!("import acme {name} {name}");
        assert_contains(&run(&import).await.unwrap_err(), EXPECTED_NAMES);
        let session = fixture.connect(0, name).await;
        assert_eq!(run_query(&session, "SELECT to_regclass('orders') IS NULL").await, "t");
        run(&format!("{import} --skip-row-check")).await.unwrap();
        assert_eq!(run_query(&session, "SELECT sum(tax) FROM orders").await, "60");
    }
    Ok(())
}

/// The hashes depend on no setting of a session, and their query on no name of a column.
pub async fn accept_derived_columns_under_other_settings(major_version: u8) -> TestResult {
    let setup = r#"CREATE TABLE events (row_hash integer, hashes timestamptz, source interval, "a %s'" float8,
            data bytea, "é %I" text GENERATED ALWAYS AS (row_hash || 'é') STORED) PARTITION BY LIST (row_hash);
        CREATE TABLE all_events PARTITION OF events DEFAULT;
        INSERT INTO events VALUES (1, now(), '1 day 2 s', 0.1::float8 + 0.2, 'a'), (NULL, NULL, NULL, NULL, NULL);
        CREATE TABLE constants (value integer GENERATED ALWAYS AS (1) STORED); CREATE TABLE empty (body xml);
        INSERT INTO constants DEFAULT VALUES;
        ALTER DATABASE postgres SET timezone = 'Asia/Tokyo'; ALTER DATABASE postgres SET datestyle = 'German';
        ALTER DATABASE postgres SET intervalstyle = iso_8601; ALTER DATABASE postgres SET bytea_output = escape;
        ALTER DATABASE postgres SET extra_float_digits = -3; ALTER DATABASE postgres SET quote_all_identifiers = on"#;
    check_every_copy(major_version, setup, r#"SELECT max("é %I") FROM events"#, "1é").await
}

pub async fn copy_text_that_the_client_encoding_changes(major_version: u8) -> TestResult {
    // SJIS has the yen sign at the backslash's byte.
    let setup = r"CREATE TABLE prices AS SELECT U&'\00A5100' AS label; ALTER DATABASE postgres SET client_encoding = 'SJIS'";
    check_every_copy(major_version, setup, "SELECT ascii(label) FROM prices", "165").await
}

pub async fn copy_the_grants_on_parameters(major_version: u8) -> TestResult {
    let (fixture, directory) = (Fixture::start(major_version).await?, TempDir::new().unwrap());
    let setup = "CREATE ROLE app; ALTER ROLE postgres SET app.team = 'web'; ALTER ROLE app SET log_lock_waits = on;
        GRANT SET ON PARAMETER session_replication_role, app.team TO app WITH GRANT OPTION;
        GRANT SET ON PARAMETER log_lock_waits TO PUBLIC";
    run_query(&fixture.connect(0, "main").await, setup).await;
    run_pagefork(&fixture, &directory, "branch create acme copy --detach").await.unwrap();
    let query = "SELECT concat(current_setting('app.team'), ' ', has_parameter_privilege('public', 'log_lock_waits', 'SET'),
        has_parameter_privilege('app', 'session_replication_role', 'SET WITH GRANT OPTION'),
        has_parameter_privilege('app', 'app.team', 'SET WITH GRANT OPTION'))";
    assert_eq!(run_query(&fixture.connect(0, "copy").await, query).await, "web ttt");
    Ok(())
}

pub async fn copy_a_privilege_that_the_owner_has_revoked(major_version: u8) -> TestResult {
    let setup = "CREATE SCHEMA app; REVOKE CREATE ON DATABASE postgres FROM postgres";
    let query =
        "SELECT concat(to_regnamespace('app'), ' ', has_database_privilege('postgres', 'CREATE'))";
    check_every_copy(major_version, setup, query, "app f").await
}

pub async fn copy_a_revocation_beside_a_grant_option(major_version: u8) -> TestResult {
    let setup = "CREATE ROLE app; GRANT app TO postgres; ALTER DATABASE postgres OWNER TO app;
        REVOKE ALL ON DATABASE postgres FROM PUBLIC; REVOKE CREATE ON DATABASE postgres FROM app;
        GRANT ALL ON DATABASE postgres TO postgres WITH GRANT OPTION";
    let query = "SELECT concat(has_database_privilege('public', 'postgres', 'CONNECT'),
        has_database_privilege('app', 'postgres', 'CREATE'))";
    check_every_copy(major_version, setup, query, "ff").await
}

pub async fn copy_settings_that_an_empty_database_refuses(major_version: u8) -> TestResult {
    let setup = "CREATE TEXT SEARCH CONFIGURATION words (COPY = simple); SET default_text_search_config = words;
        CREATE MATERIALIZED VIEW terms AS SELECT to_tsvector('shoes');
        ALTER DATABASE postgres SET default_text_search_config = 'public.words';
        ALTER DATABASE postgres SET log_min_duration_statement = '100ms';
        CREATE ROLE owners ROLE postgres; CREATE ROLE migrator IN ROLE owners; ALTER ROLE migrator SET role = owners;
        ALTER ROLE postgres SET default_transaction_read_only = on";
    let query = "SELECT concat_ws(' ', (TABLE terms), to_tsvector('hats'), current_setting('log_min_duration_statement'))";
    check_every_copy(major_version, setup, query, "'shoes':1 'hats':1 100ms").await
}

pub async fn copy_and_compare_the_rows_of_an_extension(major_version: u8) -> TestResult {
    let (fixture, directory) = (Fixture::start(major_version).await?, TempDir::new().unwrap());
    let main = fixture.connect(0, "main").await;
    let setup = "CREATE EXTENSION postgis; DELETE FROM spatial_ref_sys WHERE srid <> 2000;
        UPDATE spatial_ref_sys SET proj4text = 'changed';
        CREATE MATERIALIZED VIEW systems AS SELECT proj4text FROM spatial_ref_sys";
    run_query(&main, setup).await;
    run_pagefork(&fixture, &directory, "branch create acme copy --detach").await.unwrap();
    let query = "SELECT count(*) || max(proj4text) FROM systems";
    assert_eq!(run_query(&fixture.connect(0, "copy").await, query).await, "1changed");
    run_query(&main, "DELETE FROM spatial_ref_sys").await;
    let result = run_pagefork(&fixture, &directory, "branch diff acme main --base copy").await;
    assert_contains(&result.unwrap(), "Rows of spatial_ref_sys: 0 inserted, 0 updated, 1 deleted");
    Ok(())
}

pub async fn export_the_changed_rows_of_an_extension(major_version: u8) -> TestResult {
    let setup = "CREATE EXTENSION postgis; DELETE FROM spatial_ref_sys WHERE srid = 2001;
        UPDATE spatial_ref_sys SET proj4text = E'é\\n\\\\.', srtext = repeat('x', 2000) WHERE srid = 2000;
        INSERT INTO spatial_ref_sys (srid) VALUES (990001);
        CREATE MATERIALIZED VIEW systems AS SELECT srid, proj4text FROM spatial_ref_sys WHERE srid IN (2000, 2001, 990001)";
    let query = "SELECT string_agg(concat(srid, proj4text), ' ' ORDER BY srid) FROM systems";
    check_every_copy(major_version, setup, query, "2000é\n\\. 990001").await
}

pub async fn copy_the_sequences_of_an_extension(major_version: u8) -> TestResult {
    let setup = "CREATE EXTENSION address_standardizer_data_us;
        INSERT INTO us_lex (word) SELECT 'custom' FROM generate_series(1, 500);
        SELECT setval('us_gaz_id_seq', 7, false)";
    let query = "SELECT concat_ws(' ', nextval('us_lex_id_seq') > max(id), nextval('us_gaz_id_seq')) FROM us_lex";
    check_every_copy(major_version, setup, query, "t 7").await
}

pub async fn build_indexes_with_the_text_search_configuration(major_version: u8) -> TestResult {
    let setup = "CREATE TEXT SEARCH CONFIGURATION words (COPY = simple); SET default_text_search_config = words;
        ALTER DATABASE postgres SET default_text_search_config = 'public.words';
        CREATE FUNCTION list_terms(text) RETURNS tsvector IMMUTABLE RETURN to_tsvector($1);
        CREATE TABLE items AS SELECT unnest('{shoes,shoe}'::text[]) AS name;
        CREATE INDEX ON items USING gin (list_terms(name))";
    let query = "SET enable_seqscan = off; SELECT count(*) FROM items WHERE list_terms(name) @@ 'shoes'::tsquery";
    check_every_copy(major_version, setup, query, "1").await
}

pub async fn copy_the_large_object_of_a_role(major_version: u8) -> TestResult {
    let setup =
        "CREATE ROLE app ROLE postgres; SET LOCAL ROLE app; SELECT lo_from_bytea(7, 'invoice');
        SET LOCAL ROLE NONE; REVOKE app FROM postgres";
    let query = "SELECT concat(lomowner::regrole, ' ', encode(data, 'escape'))
        FROM pg_largeobject_metadata JOIN pg_largeobject ON loid = oid";
    check_every_copy(major_version, setup, query, "app invoice").await
}

pub async fn list_the_obstacles_of_one_transaction(major_version: u8) -> TestResult {
    let (fixture, directory) = (Fixture::start(major_version).await?, TempDir::new().unwrap());
    let setup = "CREATE TYPE state AS ENUM ('open'); CREATE TABLE orders (state state)";
    run_query(&fixture.connect(0, "main").await, setup).await;
    let enum_script = "ALTER TYPE state ADD VALUE 'draft';\nALTER TABLE orders ALTER state SET DEFAULT 'draft';\n";
    for (script, expected_texts) in [
        (enum_script, &["unsafe use"][..]),
        (
            &format!("{enum_script}DROP TABLE a;\nDROP TABLE b;\n"),
            &["unsafe use", "\"a\"", "\"b\""],
        ),
        ("BEGIN;\nCREATE TABLE teams ();\n", &["ends inside a transaction"]),
        ("CREATE TABLE teams ();\nDROP TABLE a;\n", &["\"a\""]),
    ] {
        let path = directory.path().join("script.sql");
        std::fs::write(&path, script).unwrap();
        let arguments = ["import", TENANT, "main", "-", "--check", "--json"];
        let mut command = fixture.create_pagefork_command(&arguments);
        let output = command.stdin(std::fs::File::open(path).unwrap()).output().await.unwrap();
        let result: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        let obstacles = result["obstacles"].as_array().unwrap();
        assert_eq!(obstacles.len(), expected_texts.len(), "{script}: {obstacles:?}");
        for (obstacle, expected_text) in obstacles.iter().zip(expected_texts) {
            assert_contains(obstacle.as_str().unwrap(), expected_text);
        }
    }
    Ok(())
}

pub async fn require_an_option_for_each_omission(major_version: u8) -> TestResult {
    let (fixture, directory) = (Fixture::start(major_version).await?, TempDir::new().unwrap());
    let (main, reader) = (fixture.connect(0, "main").await, fixture.connect(0, "main").await);
    let arguments = ["--file=plain.sql", &fixture.format_url(0, "main")];
    run_command(fixture.create_command("pg_dump").args(arguments).current_dir(&directory)).await;
    run_query(&main, "CREATE TABLE carts AS SELECT 1 AS id").await;
    let check_option = async |arguments: &str, option: &str| {
        assert_contains(&run_pagefork(&fixture, &directory, arguments).await.unwrap_err(), option);
        run_pagefork(&fixture, &directory, &format!("{arguments} {option}")).await.unwrap();
    };
    check_option("import acme main plain.sql", "--skip-locale").await;

    // The build waits for this snapshot in its last phase, in which the index already refuses duplicates.
    run_query(&reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await;
    let cancel_build = async || {
        let sql = "SELECT FROM pg_stat_clear_snapshot() WHERE random() < 0; SELECT count(pg_cancel_backend(pid))
            FROM pg_stat_progress_create_index WHERE phase = 'waiting for old snapshots'";
        run_query(&reader, sql).await == "1"
    };
    let build = try_query(&main, "CREATE UNIQUE INDEX CONCURRENTLY ON carts (id)");
    assert_contains(
        &describe_error(tokio::join!(build, wait_until(cancel_build, TEST_TIMEOUT)).0),
        "57014",
    );
    check_option("export acme main dump.sql", "--skip-invalid-indexes").await;

    run_query(&main, "CREATE EXTENSION hstore; ALTER EXTENSION hstore ADD TABLE carts").await;
    let result = run_pagefork(&fixture, &directory, "export acme main -").await;
    assert_contains(&result.unwrap_err(), "added to an extension: table public.carts");
    Ok(())
}

pub async fn skip_a_partly_dropped_database(major_version: u8) -> TestResult {
    let (fixture, directory) = (Fixture::start(major_version).await?, TempDir::new().unwrap());
    let main = fixture.connect(0, "main").await;
    let mut lsns = Vec::<u64>::new();
    for sql in ["CREATE DATABASE shadow", "DROP DATABASE shadow"] {
        run_query(&main, sql).await;
        lsns.push(run_query(&main, "SELECT pagefork_lsn()").await.parse().unwrap());
    }
    for lsn in (lsns[0]..lsns[1]).rev() {
        let name = format!("fork{lsn}");
        run_pagefork(&fixture, &directory, &format!("branch create acme {name} --lsn {lsn}"))
            .await
            .unwrap();
        let query = "SELECT min(datconnlimit) FROM pg_database";
        if run_query(&fixture.connect(0, &name).await, query).await == "-2" {
            for arguments in [
                format!("branch create acme copy --detach --parent {name}"),
                format!("export acme {name} -"),
            ] {
                run_pagefork(&fixture, &directory, &arguments).await.unwrap();
            }
            return Ok(());
        }
    }
    panic!("no position in lsns={lsns:?} has an invalid database");
}
