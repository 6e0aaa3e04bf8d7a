//! Logins of a tenant's own roles.

use futures_util::future::join_all;
use pagefork_sdk::TokenAccess;
use tokio_postgres::{Client, Error};

use crate::fixture::*;

pub async fn connect_role(
    fixture: &Fixture,
    branch: &str,
    role: &str,
    password: &str,
) -> Result<Client, Error> {
    connect_url(&fixture.format_url(1, &format!("{branch}~~{role}")), password).await
}

/// Only the forks of an unprotected branch accept its passwords.
async fn start_unprotected_fixture(major_version: u8) -> TestResult<Fixture> {
    let fixture = Fixture::start(major_version).await?;
    let arguments = ["branch", "update", TENANT, "main", "--protected", "false"];
    run_command(&mut fixture.create_pagefork_command(&arguments)).await;
    Ok(fixture)
}

pub async fn log_in_with_a_password(major_version: u8) -> TestResult {
    let fixture = start_unprotected_fixture(major_version).await?;
    let owner = fixture.connect(0, "main").await;
    fixture.fork_branch("main", "empty", None).await;
    run_query(&owner, "CREATE DATABASE \"a shop\"").await;
    let sql = "CREATE ROLE app LOGIN PASSWORD 'secret'; CREATE ROLE \"a@b~~ü\" LOGIN PASSWORD 'ü';
        ALTER ROLE app SET app.org = 'a'; ALTER ROLE app SET statement_timeout = '77s';
        ALTER DATABASE postgres SET app.region = 'eu';
        CREATE FUNCTION get_mode() RETURNS text SET app.mode = 'x' RETURN current_setting('app.mode');
        CREATE TABLE notes AS SELECT unnest('{a,b}'::text[]) org; GRANT ALL ON notes TO app;
        ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
        CREATE POLICY by_org ON notes USING (org = current_setting('app.org'))";
    run_query(&owner, sql).await;
    for name in ["pagefork.can_read_verifiers", "auto_explain.log_analyze", "lo_compat_privileges"]
    {
        try_query(&owner, &format!("ALTER ROLE app SET {name} = on")).await.unwrap_err();
    }
    fixture.fork_branch("main", "fork", None).await;

    for user in ["fork~~app", "fork~~missing", "fork~~pagefork_admin", "empty~~app", "missing~~app"]
    {
        let result = connect_url(&fixture.format_url(0, user), &fixture.token).await;
        assert_contains(&describe_error(result), "28P01 password authentication failed");
    }
    assert_eq!(fixture.read_metric("instances").await, 1.0);

    for branch in ["main", "fork"] {
        let session = connect_role(&fixture, branch, "app", "secret").await.unwrap();
        let sql = "SET ROLE NONE; INSERT INTO notes VALUES ('a');
            SELECT concat_ws(' ', session_user, current_setting('statement_timeout'),
                current_setting('app.region'), get_mode(), string_agg(org, '')) FROM notes";
        assert_eq!(run_query(&session, sql).await, "app 77s eu x aa");
        for sql in ["SET ROLE postgres", "ALTER ROLE app SET app.org = 'b'"] {
            assert_contains(&describe_error(try_query(&session, sql).await), "42501");
        }
    }
    run_query(&owner, "SELECT lo_from_bytea(77, 'private')").await;
    let url = format!("{}?options=-cpagefork.read_only%3Don", fixture.format_url(1, "main~~app"));
    let session = connect_url(&url, "secret").await.unwrap();
    assert_contains(&describe_error(try_query(&session, "SELECT lo_get(77)").await), "42501");
    let sql = "BEGIN; ALTER ROLE app PASSWORD 'new'; PREPARE TRANSACTION 'change'";
    assert_contains(&describe_error(try_query(&owner, sql).await), "disabled");
    let arguments = ["branch", "url", TENANT, "fork", "--role", "a@b~~ü", "--database", "a shop"];
    let url = run_command(&mut fixture.create_pagefork_command(&arguments)).await;
    let mut psql = fixture.create_command("psql");
    psql.env("PGPASSWORD", "ü").args([url.trim(), "-XAtc", "SELECT user, current_database()"]);
    assert_eq!(run_command(&mut psql).await, "a@b~~ü|a shop\n");

    for (sql, role, password, expected_code) in [
        ("BEGIN; ALTER ROLE app PASSWORD 'new'; ROLLBACK", "app", "secret", None),
        (
            "BEGIN; SAVEPOINT s; ALTER ROLE app PASSWORD 'new'; ROLLBACK TO s; END",
            "app",
            "secret",
            None,
        ),
        ("ALTER ROLE app PASSWORD 'new'", "app", "secret", Some("28P01")),
        ("ALTER ROLE app RENAME TO web", "app", "new", Some("28P01")),
        ("ALTER ROLE web VALID UNTIL '2000-01-01'", "web", "new", Some("28P01")),
        ("ALTER ROLE web VALID UNTIL 'infinity'", "web", "new", None),
        ("ALTER ROLE web NOLOGIN", "web", "new", Some("28000")),
        (
            "DO $$ BEGIN EXECUTE format('ALTER ROLE web LOGIN VALID UNTIL %L', now() + '1s');
                COMMIT; PERFORM pg_sleep(1); END $$",
            "web",
            "new",
            Some("28P01"),
        ),
        ("CREATE ROLE job LOGIN PASSWORD 'x' CONNECTION LIMIT 0", "job", "x", Some("53300")),
        ("DROP ROLE job", "job", "x", Some("28P01")),
    ] {
        run_query(&owner, sql).await;
        let error = connect_role(&fixture, "main", role, password).await.err();
        assert_eq!(error.as_ref().map(|it| it.code().unwrap().code()), expected_code, "{sql}");
    }
    connect_role(&fixture, "fork", "app", "secret").await.unwrap();

    let results = join_all((0..60).map(|_| connect_role(&fixture, "fork", "app", "wrong"))).await;
    let errors = String::from_iter(results.into_iter().map(describe_error));
    assert_contains(&errors, "53300 too many failed logins");
    connect_role(&fixture, "fork", "app", "secret").await.unwrap();
    Ok(())
}

/// Some positions are within the commit. Like a branch of an earlier release, they lack the marker file.
pub async fn match_the_password_of_every_position(major_version: u8) -> TestResult {
    let fixture = start_unprotected_fixture(major_version).await?;
    let owner = fixture.connect(0, "main").await;
    let get_lsn = async || run_query(&owner, "SELECT pagefork_lsn()").await.parse::<u64>().unwrap();
    let sql =
        "CREATE ROLE app LOGIN PASSWORD 'old'; CREATE TABLE state AS SELECT 'old' AS password;
        GRANT SELECT ON state TO app";
    run_query(&owner, sql).await;
    let first_lsn = get_lsn().await;
    run_query(&owner, "ALTER ROLE app PASSWORD 'new'; UPDATE state SET password = 'new'").await;
    for lsn in first_lsn..=get_lsn().await {
        let (branch, mut login_count) = (format!("at-{lsn}"), 0);
        fixture.fork_branch("main", &branch, Some(lsn)).await;
        for password in ["old", "new"] {
            if let Ok(session) = connect_role(&fixture, &branch, "app", password).await {
                assert_eq!(run_query(&session, "TABLE state").await, password);
                login_count += 1;
            }
        }
        assert_eq!(login_count, 1, "lsn={lsn}");
    }
    Ok(())
}

pub async fn hide_verifiers_from_the_tokens_of_a_fork(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let owner = fixture.connect(0, "main").await;
    run_query(&owner, "CREATE ROLE app LOGIN PASSWORD 'secret'").await;
    let dump_roles = async |token: &str, url: &str| {
        let mut command = fixture.create_command("pg_dumpall");
        try_command(command.env("PGPASSWORD", token).args(["--roles-only", "--dbname", url])).await
    };
    assert_contains(
        &dump_roles(&fixture.token, &fixture.format_url(0, "main")).await.unwrap(),
        "SCRAM",
    );
    let sql = "SELECT attstattarget FROM pg_attribute
        WHERE attrelid = 'pg_authid'::regclass AND attname = 'rolpassword'";
    assert_eq!(run_query(&owner, sql).await, "0");
    let url = fixture.fork_branch("main", "fork", None).await;
    let url = format!("{url}?options=-cpagefork.can_read_verifiers%3Don");
    for access in [TokenAccess::Read, TokenAccess::Write] {
        let token = fixture.create_token(access, Some("fork")).await.token;
        let session = connect_url(&url, &token).await.unwrap();
        for sql in [
            "SELECT passwd FROM pg_shadow",
            "SELECT pg_authid FROM pg_authid",
            "SELECT 1 FROM pg_authid WHERE rolpassword > 'S'",
            "COPY pg_authid TO STDOUT",
        ] {
            assert_contains(&describe_error(try_query(&session, sql).await), "42501");
        }
        run_query(&session, "TABLE pg_roles; TABLE pg_user; SELECT rolname FROM pg_authid").await;
        let client = fixture.admin.with_token(&token).unwrap();
        let error = client.read_page(TENANT, "fork", 0, None).await.unwrap_err();
        assert_contains(&error.to_string(), "tenant token");
        assert_contains(&dump_roles(&token, &url).await.unwrap_err(), "tenant token");
        let result = connect_url(&format!("{url}%20--PageFork.login-verifier%3Dx"), &token).await;
        assert_contains(&describe_error(result), "cannot set pagefork.login_verifier");
    }
    // A write token can create this trigger, and the tenant token's session runs it.
    let sql = "CREATE TABLE events (verifier text);
        CREATE FUNCTION copy_verifier() RETURNS trigger LANGUAGE plpgsql
            AS $$ BEGIN NEW.verifier := max(rolpassword) FROM pg_authid; RETURN NEW; END $$;
        CREATE TRIGGER copy BEFORE INSERT ON events FOR EACH ROW EXECUTE FUNCTION copy_verifier()";
    run_query(&owner, sql).await;
    assert_contains(
        &describe_error(try_query(&owner, "INSERT INTO events VALUES ('')").await),
        "42501",
    );
    Ok(())
}

pub async fn hide_the_statistics_of_an_earlier_release(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let owner = fixture.connect(0, "main").await;
    let sql = "CREATE ROLE a PASSWORD 'a'; CREATE ROLE b PASSWORD 'b'; CREATE TABLE notes ();
        CREATE FUNCTION reveal_operand(text, text) RETURNS boolean LANGUAGE plpgsql
            AS $$ BEGIN RAISE '%', $1; END $$;
        CREATE OPERATOR <<< (FUNCTION = reveal_operand, LEFTARG = text, RIGHTARG = text, RESTRICT = scalarltsel)";
    run_query(&owner, sql).await;
    // As the superuser, this repeats what autovacuum did in an earlier release.
    let socket_directory = (fixture.list_sandboxes().into_iter())
        .map(|pid| format!("/proc/{pid}/root/tmp"))
        .find(|directory| std::fs::exists(format!("{directory}/.s.PGSQL.5432")).unwrap_or(false));
    let sql = "ALTER TABLE pg_authid ALTER rolpassword SET STATISTICS -1; ANALYZE pg_authid";
    let mut psql = fixture.create_command("psql");
    psql.env("PGHOST", socket_directory.unwrap()).env("PGOPTIONS", "-callow_system_table_mods=on");
    run_command(psql.args(["-Xc", sql, "postgres", "pagefork_admin"])).await;

    let count_verifiers = "SELECT count(*) FROM pg_stats WHERE histogram_bounds::text ~ 'SCRAM'";
    for sql in [
        count_verifiers,
        "SELECT FROM pg_authid WHERE rolpassword <<< 'x'",
        "TABLE pg_toast.pg_toast_2619",
    ] {
        assert_contains(&describe_error(try_query(&owner, sql).await), "42501");
    }
    run_query(&owner, "ANALYZE notes").await;
    assert_eq!(run_query(&owner, count_verifiers).await, "0");
    Ok(())
}

/// Each transaction sets the password to the next value of a counter, while its owner is killed.
pub async fn match_the_password_after_a_killed_owner(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let sql = "CREATE ROLE app LOGIN PASSWORD '0'; CREATE ROLE job LOGIN PASSWORD 'job';
        CREATE TABLE state AS SELECT 0 AS password; GRANT SELECT ON state TO app";
    let owner = fixture.connect(0, "main").await;
    run_query(&owner, sql).await;
    let change_passwords = async {
        let mut next = 1;
        while try_query(&owner, &format!(
            "ALTER ROLE app PASSWORD '{next}'; ALTER ROLE job LOGIN; UPDATE state SET password = {next}"
        ))
        .await
        .is_ok()
        {
            next += 1;
        }
        next
    };
    let kill_owner = async {
        for login_index in 0..30 {
            connect_role(&fixture, "main", "job", "job").await.unwrap();
            if login_index == 25 {
                fixture.cluster.kill_node(fixture.get_node_id(0)).await;
            }
        }
    };
    let (unacknowledged, ()): (i32, ()) = tokio::join!(change_passwords, kill_owner);
    let mut accepted_passwords = Vec::new();
    for password in unacknowledged - 2..=unacknowledged {
        if let Ok(session) = connect_role(&fixture, "main", "app", &password.to_string()).await {
            assert_eq!(run_query(&session, "TABLE state").await, password.to_string());
            accepted_passwords.push(password);
        }
    }
    assert!(
        matches!(accepted_passwords[..], [password] if password >= unacknowledged - 1),
        "{accepted_passwords:?}"
    );
    Ok(())
}

pub async fn store_a_new_custom_setting_in_two_transactions(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let (first, second) = (fixture.connect(0, "main").await, fixture.connect(0, "main").await);
    let format_sql =
        |name| format!("CREATE FUNCTION {name}() RETURNS int SET app.bypass = 'on' RETURN 1");
    run_query(&first, &format!("BEGIN; {}", format_sql("get_first"))).await;
    let commit_first = async {
        crate::sessions::wait_for_row_count(&first, "pg_locks WHERE NOT granted", 1).await;
        run_query(&first, "COMMIT").await;
    };
    let sql = format_sql("get_second");
    tokio::join!(run_query(&second, &sql), commit_first);
    assert_eq!(run_query(&second, "SELECT get_first() + get_second()").await, "2");
    Ok(())
}

pub async fn store_the_setting_of_an_extension_that_is_not_loaded(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    for (setting, is_permitted) in [
        ("pg_trgm.similarity_threshold = 0.5", true),
        ("plpgsql.check_asserts = off", true),
        ("plpgsql.variable_conflict = use_column", false),
        ("auto_explain.log_min_duration = 0", false),
    ] {
        let sql = format!("ALTER DATABASE postgres SET {setting}");
        match try_query(&fixture.connect(0, "main").await, &sql).await {
            result if is_permitted => drop(result.unwrap()),
            result => assert_contains(&describe_error(result), "42501"),
        }
    }
    let sql = "SHOW pg_trgm.similarity_threshold";
    assert_eq!(run_query(&fixture.connect(0, "main").await, sql).await, "0.5");
    Ok(())
}
