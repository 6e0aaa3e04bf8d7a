//! An export or a detached branch equals its source, or the command fails.

use pagefork_sdk::TokenAccess;
use pagefork_test_support::{TEST_TIMEOUT, wait_until};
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
        SET LOCAL search_path = '';
        CREATE VIEW public.exact_matches AS SELECT name FROM public.users JOIN public.bans USING (name);
        CREATE ROLE app ROLE postgres; GRANT SELECT ON ALL TABLES IN SCHEMA public TO app"#;
    run_query(&main, setup).await;
    if major_version < 17 {
        let sql = "CREATE FUNCTION fold_text(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT unaccent($1)';
            CREATE INDEX ON users (fold_text(name))";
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
        count_bans(), (SELECT count(*) FROM secrets), (SELECT count(*) FROM exact_matches)) FROM users"#;
    for branch in ["main", "detached", "script", "archive"] {
        let session = fixture.connect(0, branch).await;
        assert_eq!(run_query(&session, query).await, "t Ada Ada 1 0 0", "branch={branch}");
    }

    let sql = "CREATE OR REPLACE FUNCTION is_owner(citext) RETURNS boolean IMMUTABLE RETURN false";
    run_query(&main, sql).await;
    let result = run_pagefork(&fixture, &directory, "branch create acme copy --detach").await;
    assert_contains(&result.unwrap_err(), "other rows: public.users");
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
    run_query(&main, "CREATE UNLOGGED TABLE orders AS SELECT 123456 AS total").await;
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
        let commit_migration = async {
            let sql = "SELECT bool_and(granted) FROM pg_locks WHERE locktype = 'relation'";
            wait_until(async || run_query(&main, sql).await == "f", TEST_TIMEOUT).await;
            run_query(&main, "COMMIT").await;
        };
        tokio::join!(run_command(&mut export), commit_migration);
        let path = directory.path().join(file_name);
        let script = match file_name.ends_with(".sql") {
            true => std::fs::read_to_string(path).unwrap(),
            false => {
                run_command(fixture.create_command("pg_restore").arg("--file=-").arg(path)).await
            }
        };
        assert_contains(&script, "COPY public.orders (total) FROM stdin;\n123456\n");
    }
    Ok(())
}
