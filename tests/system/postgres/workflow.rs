//! The recipes for CI, on PostgreSQL.

use futures_util::{StreamExt, stream};
use pagefork_sdk::TokenAccess;

use crate::fixture::*;

/// Runs a shell script in tests/clients, and stops at an error.
async fn run_script(fixture: &Fixture, token: &str, script: &str) -> String {
    let script = format!("PATH=$(dirname \"$0\"):$PATH\n{script}");
    let mut command = fixture.create_command("/bin/sh");
    command.args(["-ec", &script, BINARY_PATH]).current_dir(format!("{TESTS_DIRECTORY}/clients"));
    command.envs([("PAGEFORK_URL", fixture.admin.get_url()), ("PAGEFORK_TOKEN", token)]);
    run_command(command.env_remove("PGPASSWORD").env("PYTHONDONTWRITEBYTECODE", "1")).await
}

pub async fn run_migration_tools(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let token = fixture.create_token(TokenAccess::Fork, Some("main")).await.token;
    let script = r#"./install.sh
        export PYTHONPATH=$(.venv/bin/python -c 'import site; print(site.getsitepackages()[0])')
        pagefork branch run acme -- migration_tools/run.sh alembic drizzle-kit kysely
        pagefork branch run acme -- ./rails-application.sh postgresql
        pagefork branch run acme --database shop_test -- pagefork branch run acme -- printenv DATABASE_URL"#;
    let output = run_script(&fixture, &token, script).await;
    assert_contains(&output, "2 runs, 2 assertions, 0 failures");
    assert!(!output.contains("cannot drop"), "{output}");
    assert!(output.ends_with("/shop_test\n"), "{output}");
    assert_eq!(fixture.admin.list_all_branches(TENANT, false).await.unwrap().len(), 1);
    Ok(())
}

pub async fn share_a_setup(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let token = fixture.create_token(TokenAccess::Fork, Some("main")).await.token;
    let script = r#"seq 4 | xargs -P 4 -I {} pagefork branch run acme --setup-key v1 \
        --setup 'pagefork sql acme "$PAGEFORK_BRANCH" "CREATE TABLE t AS SELECT gen_random_uuid() AS id"' -- \
        sh -c 'pagefork sql acme "$PAGEFORK_BRANCH" "DELETE FROM t RETURNING id"' | grep -E '^[0-9a-f-]{36}$' | uniq -c"#;
    let output = run_script(&fixture, &token, script).await;
    assert_eq!(output.split_whitespace().step_by(2).collect::<Vec<_>>(), ["4"], "{output}");
    Ok(())
}

/// Returns whether any allocated page of the branch's file system, its WAL included, has an original value.
async fn has_original_value(fixture: &Fixture, tenant: &str, branch: &str) -> bool {
    const SUPERBLOCK_PAGE_NUMBERS: [u32; 2] = [0, 8192];
    const NEXT_PAGE_OFFSET: usize = 12;
    let read_page =
        async |number| fixture.admin.read_page(tenant, branch, number, None).await.unwrap();
    let mut page_numbers = Vec::new();
    for start in SUPERBLOCK_PAGE_NUMBERS {
        let end =
            u32::from_le_bytes(*read_page(start).await[NEXT_PAGE_OFFSET..].first_chunk().unwrap());
        assert!((start + 1..start + 20_000).contains(&end), "next_page={end}");
        page_numbers.extend(start..end);
    }
    let pages = stream::iter(page_numbers).map(read_page).buffered(8);
    pages.any(async |page| String::from_utf8_lossy(&page).contains("qqoriginal")).await
}

pub async fn copy_without_original_values(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let main = fixture.connect(0, "main").await;
    run_query(&main, "CREATE DATABASE other").await;
    let setup = "CREATE ROLE staff; CREATE ROLE app LOGIN IN ROLE staff; GRANT app TO postgres;
        ALTER ROLE app SET search_path = a, public;
        CREATE TABLE users (id serial PRIMARY KEY, email text UNIQUE, phone text);
        GRANT SELECT ON users TO staff;
        INSERT INTO users (email, phone) SELECT 'qqoriginal' || n, 'qqoriginal' FROM generate_series(1, 500) n;
        CREATE MATERIALIZED VIEW emails AS SELECT email FROM users; ANALYZE users;
        UPDATE users SET email = 'masked' || id; ALTER TABLE users DROP phone";
    run_query(&main, setup).await;
    assert!(has_original_value(&fixture, TENANT, "main").await);

    let script = "pagefork branch create acme detached --detach; pagefork branch create acme schema --schema-only";
    run_script(
        &fixture,
        &fixture.create_token(TokenAccess::Fork, Some("main")).await.token,
        script,
    )
    .await;
    let admin_token = fixture.cluster.get_description().admin_token;
    // The signal arrives while the new tenant's data directory is initialized.
    let script = "pagefork tenant create copy --template acme &
        until pagefork tenant show copy; do :; done; kill $!; wait $! && exit 1
        pagefork tenant create copy --template acme";
    run_script(&fixture, &admin_token, script).await;

    for (tenant, branch, row_count) in
        [(TENANT, "detached", 500), (TENANT, "schema", 0), ("copy", "main", 500)]
    {
        assert!(!has_original_value(&fixture, tenant, branch).await, "branch={branch}");
        let session = connect_url(&fixture.admin.format_postgres_url(tenant, branch), &admin_token)
            .await
            .unwrap();
        let query = "SET ROLE app; SELECT concat_ws(' ', (SELECT count(*) FROM users), rolcanlogin, rolconfig, datname)
            FROM pg_roles, pg_database WHERE rolname = 'app' AND datname = 'other'";
        assert_eq!(
            run_query(&session, query).await,
            format!(r#"{row_count} t {{"search_path=a, public"}} other"#)
        );
    }
    assert_eq!(fixture.admin.list_all_branches(TENANT, false).await.unwrap().len(), 3);
    Ok(())
}

pub async fn diff_branches_and_run_the_example_pipeline(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let script = r#"pagefork sql acme main "CREATE TABLE users (id integer PRIMARY KEY, name text); CREATE TABLE events (kind text);
            INSERT INTO users SELECT generate_series(1, 100), 'user'; INSERT INTO events VALUES ('a'), ('a'), (NULL)"
        pagefork branch create acme masked >&2
        export PAGEFORK_TOKEN=$(pagefork token create acme --access fork --branch masked | awk '/^token/ { print $2 }')
        pagefork branch create acme a --parent masked >&2; pagefork branch diff acme a --exit-code
        pagefork sql acme a "UPDATE users SET name = name; UPDATE users SET name = NULL WHERE id <= 3;
            DELETE FROM users WHERE id > 98; INSERT INTO users VALUES (0, 'new'); ALTER TABLE users ADD age integer DEFAULT 1;
            TRUNCATE events; INSERT INTO events VALUES ('a'), (''); CREATE INDEX ages ON users (age)" >&2
        pagefork branch diff acme a
        PAGEFORK_TENANT=acme ../../examples/pipeline/run.sh"#;
    let output = run_script(&fixture, &fixture.token, script).await;
    let expected = "No differences.
Added index ages
+ CREATE INDEX ages ON public.users USING btree (age)
Changed table users
  id integer NOT NULL
  name text
+ age integer DEFAULT 1
Rows of events: 1 inserted, 0 updated, 2 deleted
Rows of users: 1 inserted, 3 updated, 2 deleted
";
    assert_contains(&output, expected);
    assert_eq!(output.matches(" passed\n").count(), 8);
    assert_contains(&output, "Rows of teams: 1 inserted, 0 updated, 0 deleted");
    assert_eq!(fixture.admin.list_all_branches(TENANT, false).await.unwrap().len(), 3);
    Ok(())
}
