//! The branches that a role's password opens, and the tokens that it ends with.

use std::{fs, time::Duration};

use pagefork_sdk::{
    AdminRole, CreateAdminTokenRequest, CreateTokenRequest, ResetBranchRequest, TokenAccess,
};
use pagefork_test_support::{TEST_TIMEOUT, retry_until_success};
use tokio_postgres::Client;

use crate::{fixture::*, roles::connect_role, storage::find_versions_file};

async fn assert_refused(fixture: &Fixture, branch: &str, role: &str, password: &str) {
    assert_contains(&describe_error(connect_role(fixture, branch, role, password).await), "28P01");
}

async fn wait_until_closed(session: &Client) {
    let check_closure = async || session.is_closed().then_some(()).ok_or("the session is open");
    retry_until_success(check_closure, TEST_TIMEOUT).await;
}

async fn wait_until_disabled(fixture: &Fixture, role: &str) {
    let try_login = async || {
        connect_role(fixture, "main", role, "secret").await.err().ok_or("the login succeeded")
    };
    let error = describe_error::<()>(Err(retry_until_success(try_login, TEST_TIMEOUT).await));
    assert_contains(&error, &format!("28P01 the password of role \"{role}\" is disabled"));
}

pub async fn refuse_passwords_of_a_protected_parent(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let run_branch_command = async |arguments: &[&str]| {
        run_command(fixture.create_pagefork_command(&["branch"]).args(arguments)).await
    };
    let sql = "CREATE ROLE app LOGIN PASSWORD 'main'; ALTER ROLE postgres PASSWORD 'main'";
    run_query(&fixture.connect(0, "main").await, sql).await;
    fixture.fork_branch("main", "fork", None).await;
    assert_refused(&fixture, "fork", "app", "main").await;
    assert_refused(&fixture, "main", "postgres", "main").await;

    let owner = fixture.connect(0, "fork").await;
    let sql = "BEGIN; ALTER ROLE app RENAME TO web; ALTER ROLE web VALID UNTIL 'infinity';
        SAVEPOINT s; ALTER ROLE web PASSWORD 'fork'; ROLLBACK TO s; COMMIT";
    run_query(&owner, sql).await;
    assert_refused(&fixture, "fork", "web", "main").await;
    run_query(&owner, "ALTER ROLE web PASSWORD 'fork' VALID UNTIL '2000-01-01'").await;
    run_query(&owner, "ALTER ROLE web VALID UNTIL 'infinity'").await;
    let lsn = run_query(&owner, "SELECT pagefork_lsn()").await;
    fixture.fork_branch("fork", "child", None).await;
    connect_role(&fixture, "child", "web", "fork").await.unwrap();

    run_branch_command(&["reset", TENANT, "fork", "--lsn", &lsn]).await;
    run_branch_command(&["delete", TENANT, "fork"]).await;
    run_branch_command(&["undelete", TENANT, "fork"]).await;
    run_branch_command(&["update", TENANT, "fork", "--protected", "true"]).await;
    connect_role(&fixture, "fork", "web", "fork").await.unwrap();
    fixture.fork_branch("child", "grandchild", None).await;
    assert_refused(&fixture, "grandchild", "web", "fork").await;
    connect_role(&fixture, "main", "app", "main").await.unwrap();
    Ok(())
}

pub async fn keep_inherited_passwords_after_changes_of_ancestors(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let run_branch_command = async |operation, arguments: &[&str]| {
        let mut command = fixture.create_pagefork_command(&["branch", operation, TENANT]);
        run_command(command.args(arguments)).await
    };
    fixture.fork_branch("main", "staging", None).await;
    let sql = "CREATE ROLE app LOGIN PASSWORD 'secret'";
    run_query(&fixture.connect(0, "staging").await, sql).await;
    fixture.fork_branch("staging", "team", None).await;
    fixture.fork_branch("team", "dev", None).await;
    let request = ResetBranchRequest { source: Some("main".into()), ..Default::default() };
    fixture.admin.reset_branch(TENANT, "team", &request).await.unwrap();
    connect_role(&fixture, "dev", "app", "secret").await.unwrap();
    run_branch_command("delete", &["team"]).await;
    fixture.fork_branch("main", "team", None).await;
    connect_role(&fixture, "dev", "app", "secret").await.unwrap();
    run_branch_command("update", &["staging", "--protected", "true"]).await;
    assert_refused(&fixture, "dev", "app", "secret").await;
    Ok(())
}

/// `main` and `older` precede the branch on which the password is set, and receive it through resets.
pub async fn refuse_a_password_that_a_reset_gave_to_a_protected_branch(
    major_version: u8,
) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let reset_branch = async |name, source: &str| {
        let request = ResetBranchRequest { source: Some(source.into()), ..Default::default() };
        fixture.admin.reset_branch(TENANT, name, &request).await.unwrap();
    };
    let set_protection = async |is_protected| {
        let arguments = ["branch", "update", TENANT, "main", "--protected", is_protected];
        run_command(&mut fixture.create_pagefork_command(&arguments)).await
    };
    fixture.fork_branch("main", "older", None).await;
    fixture.fork_branch("main", "staging", None).await;
    let sql = "CREATE ROLE app LOGIN PASSWORD 'secret'";
    run_query(&fixture.connect(0, "staging").await, sql).await;
    set_protection("false").await;
    reset_branch("main", "staging").await;
    set_protection("true").await;
    reset_branch("older", "main").await;
    for (parent, name) in [
        ("main", "child"),
        ("child", "grandchild"),
        ("older", "older-child"),
        ("staging", "staging-child"),
    ] {
        fixture.fork_branch(parent, name, None).await;
    }
    let assert_logins = async || {
        for branch in ["child", "grandchild", "older", "older-child"] {
            assert_refused(&fixture, branch, "app", "secret").await;
        }
        for branch in ["main", "staging-child"] {
            connect_role(&fixture, branch, "app", "secret").await.unwrap();
        }
    };
    assert_logins().await;
    fixture.admin.delete_branch(TENANT, "staging", false).await.unwrap();
    assert_logins().await;
    Ok(())
}

pub async fn disable_the_passwords_of_a_revoked_token(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let create_role = async |session: &Client, role: &str| {
        run_query(session, &format!("CREATE ROLE {role} LOGIN CREATEROLE PASSWORD 'secret'")).await;
        connect_role(&fixture, "main", role, "secret").await.unwrap()
    };
    let owner = fixture.connect(0, "main").await;
    let application = create_role(&owner, "app").await;
    let token = fixture.create_token(TokenAccess::Write, Some("main")).await;
    let origin =
        run_query(&owner, "SELECT current_setting('pagefork.password_origin', true)").await;
    let url = fixture.format_url(0, "main");
    let writer_url = format!("{url}?options=-cpagefork.password_origin%3D{origin}");
    let writer = connect_url(&writer_url, &token.token).await.unwrap();
    run_query(&writer, "ALTER ROLE app CONNECTION LIMIT 10").await;
    let direct = create_role(&writer, "direct").await;
    let indirect = create_role(&direct, "indirect").await;

    fixture.admin.revoke_token(TENANT, &token.id).await.unwrap();
    for (role, session) in [("direct", direct), ("indirect", indirect)] {
        wait_until_closed(&session).await;
        wait_until_disabled(&fixture, role).await;
    }
    run_query(&application, "SELECT 1").await;
    run_query(&owner, "ALTER ROLE direct PASSWORD 'secret'").await;
    connect_role(&fixture, "main", "direct", "secret").await.unwrap();

    fixture.admin.rotate_tokens(TENANT).await.unwrap();
    wait_until_closed(&application).await;
    wait_until_disabled(&fixture, "app").await;
    Ok(())
}

pub async fn keep_the_passwords_of_an_expired_token(major_version: u8) -> TestResult {
    const TOKEN_TTL: Duration = Duration::from_secs(3);
    let fixture = Fixture::start(major_version).await?;
    run_query(&fixture.connect(0, "main").await, "CREATE ROLE app LOGIN").await;
    let set_password = async || {
        let ttl_seconds = Some(TOKEN_TTL.as_secs());
        let request = CreateTokenRequest { access: TokenAccess::Write, branch: None, ttl_seconds };
        let token = fixture.admin.create_token(TENANT, &request).await.unwrap().token;
        let writer = connect_url(&fixture.format_url(0, "main"), &token).await?;
        try_query(&writer, "ALTER ROLE app PASSWORD 'secret'").await.map(|_| writer)
    };
    wait_until_closed(&retry_until_success(set_password, TEST_TIMEOUT).await).await;
    let session = connect_role(&fixture, "main", "app", "secret").await.unwrap();
    run_query(&session, "SELECT txid_current()").await;
    Ok(())
}

pub async fn disable_the_passwords_of_a_retired_key(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let admin_token = fixture.cluster.get_description().admin_token;
    for (kind, token) in [("signing", &fixture.token), ("admin", &admin_token)] {
        let owner = connect_url(&fixture.format_url(0, "main"), token).await.unwrap();
        run_query(&owner, &format!("CREATE ROLE {kind} LOGIN PASSWORD 'secret'")).await;
        let session = connect_role(&fixture, "main", kind, "secret").await.unwrap();
        let arguments = ["key", "rotate", kind, "--overlap", "0s", "--yes"];
        let mut command = fixture.create_pagefork_command(&arguments);
        run_command(command.env("PAGEFORK_TOKEN", &admin_token)).await;
        wait_until_closed(&session).await;
        wait_until_disabled(&fixture, kind).await;
    }
    Ok(())
}

pub async fn disable_the_passwords_of_a_revoked_admin_token(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let request = CreateAdminTokenRequest { name: "ada".into(), role: AdminRole::Full };
    let admin = fixture.admin.create_admin_token(&request).await.unwrap();
    let owner = connect_url(&fixture.format_url(0, "main"), &admin.token.unwrap()).await.unwrap();
    run_query(&owner, "CREATE ROLE app LOGIN PASSWORD 'secret'").await;
    fixture.admin.delete_tenant(TENANT, false).await.unwrap();
    fixture.admin.undelete_tenant(TENANT, &Default::default()).await.unwrap();
    let session = connect_role(&fixture, "main", "app", "secret").await.unwrap();
    fixture.admin.revoke_admin_token(admin.id).await.unwrap();
    wait_until_closed(&session).await;
    wait_until_disabled(&fixture, "app").await;
    Ok(())
}

/// Edits the files of a running branch into those that each earlier release left.
pub async fn accept_only_the_passwords_that_an_earlier_release_accepted(
    major_version: u8,
) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let owner = fixture.connect(0, "main").await;
    run_query(&owner, "CREATE ROLE app LOGIN PASSWORD 'old'").await;
    let wal_directory = find_versions_file(&fixture).with_file_name("pg_wal");
    let get_path = |name: &str| wal_directory.join(format!("pagefork.{name}"));
    let remove_directory = |name| {
        if get_path(name).exists() {
            fs::remove_dir_all(get_path(name)).unwrap();
        }
    };
    let verifier_path = get_path("verifiers/617070");
    let line = fs::read_to_string(&verifier_path).unwrap();
    fs::write(verifier_path, line.split(' ').next().unwrap()).unwrap();
    remove_directory("password_origins");
    for sql in ["SELECT txid_current()", "ALTER ROLE app CONNECTION LIMIT 10"] {
        run_query(&owner, sql).await;
        connect_role(&fixture, "main", "app", "old").await.unwrap();
    }
    fixture.fork_branch("main", "fork", None).await;
    assert_refused(&fixture, "fork", "app", "old").await;

    // A release without role logins.
    remove_directory("verifiers");
    fs::remove_file(get_path("verifiers.complete")).unwrap();
    for sql in ["SELECT txid_current()", "ALTER ROLE app CONNECTION LIMIT 20"] {
        run_query(&owner, sql).await;
        assert_refused(&fixture, "main", "app", "old").await;
    }
    run_query(&owner, "ALTER ROLE app PASSWORD 'old'").await;
    connect_role(&fixture, "main", "app", "old").await.unwrap();
    Ok(())
}

pub async fn keep_own_passwords_after_a_restore(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    run_query(&fixture.connect(0, "main").await, "CREATE ROLE app LOGIN PASSWORD 'secret'").await;
    fixture.fork_branch("main", "fork", None).await;
    let directory = tempfile::tempdir().unwrap();
    for arguments in
        [&["backup", "create"][..], &["backup", "restore", "--tenant=acme", "--as=copy"]]
    {
        let mut command = fixture.create_pagefork_command(arguments);
        command.env("PAGEFORK_TOKEN", fixture.cluster.get_description().admin_token);
        run_command(command.arg(directory.path())).await;
    }
    fixture.admin.rotate_tokens("copy").await.unwrap();
    let format_url = |user| fixture.format_url(0, user).replace(TENANT, "copy");
    connect_url(&format_url("main~~app"), "secret").await.unwrap();
    assert_contains(
        &describe_error(connect_url(&format_url("fork~~app"), "secret").await),
        "28P01",
    );
    Ok(())
}

/// The chain of parents ends at the deleted branch, below the protected one.
pub async fn expect_failure_deleted_parent_hides_a_protected_ancestor(
    major_version: u8,
) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    fixture.fork_branch("main", "staging", None).await;
    run_query(&fixture.connect(0, "staging").await, "CREATE ROLE app LOGIN PASSWORD 'secret'")
        .await;
    fixture.fork_branch("staging", "release", None).await;
    let arguments = ["branch", "update", TENANT, "release", "--protected", "true"];
    run_command(&mut fixture.create_pagefork_command(&arguments)).await;
    fixture.fork_branch("release", "child", None).await;
    fixture.fork_branch("child", "grandchild", None).await;
    assert_refused(&fixture, "grandchild", "app", "secret").await;
    fixture.admin.delete_branch(TENANT, "child", false).await.unwrap();
    connect_role(&fixture, "grandchild", "app", "secret").await.expect("the known issue is fixed");
    Ok(())
}
