//! Logins of a tenant's own roles.

use futures_util::future::join_all;
use pagefork_sdk::TokenAccess;
use tokio_postgres::{Client, Error};

use crate::fixture::*;

async fn connect_role(
    fixture: &Fixture,
    branch: &str,
    role: &str,
    password: &str,
) -> Result<Client, Error> {
    connect_url(&fixture.format_url(1, &format!("{branch}~~{role}")), password).await
}

pub async fn log_in_with_a_password(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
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
        assert_contains(&describe_error(try_query(&session, "SET ROLE postgres").await), "42501");
    }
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
    let fixture = Fixture::start(major_version).await?;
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
    assert_contains(&run_query(&owner, "SELECT max(passwd) FROM pg_shadow").await, "SCRAM");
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
    }
    Ok(())
}
