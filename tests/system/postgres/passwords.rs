//! The branches that a role's password opens, and the tokens that it ends with.

use std::{fs, path::Path, time::Duration};

use pagefork_sdk::{
    AdminRole, CreateAdminTokenRequest, CreateBranchRequest, CreateTokenRequest,
    ResetBranchRequest, TokenAccess, UpdateBranchRequest,
};
use pagefork_test_support::{TEST_TIMEOUT, retry_until_success};
use tokio_postgres::Client;

use crate::{fixture::*, roles::connect_role, volume_files::VolumeFiles};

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
    reset_branch(&fixture, "team", "main").await;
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
    fixture.fork_branch("main", "older", None).await;
    fixture.fork_branch("main", "staging", None).await;
    let sql = "CREATE ROLE app LOGIN PASSWORD 'secret'";
    run_query(&fixture.connect(0, "staging").await, sql).await;
    set_protection(&fixture, TENANT, "main", false).await;
    reset_branch(&fixture, "main", "staging").await;
    set_protection(&fixture, TENANT, "main", true).await;
    reset_branch(&fixture, "older", "main").await;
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
    let files = VolumeFiles::find_newest(&fixture);
    let get_path = |name: &str| format!("pg_wal/pagefork.{name}");
    let remove_directory = |name| files.remove_directory(&get_path(name));
    let verifier_path = get_path("verifiers/617070");
    files.write_file(&verifier_path, files.read_text(&verifier_path).split(' ').next().unwrap());
    remove_directory("password_origins");
    for sql in ["SELECT txid_current()", "ALTER ROLE app CONNECTION LIMIT 10"] {
        run_query(&owner, sql).await;
        connect_role(&fixture, "main", "app", "old").await.unwrap();
    }
    fixture.fork_branch("main", "fork", None).await;
    assert_refused(&fixture, "fork", "app", "old").await;

    // A release without role logins.
    remove_directory("verifiers");
    files.remove_file(&get_path("verifiers.complete"));
    for sql in ["SELECT txid_current()", "ALTER ROLE app CONNECTION LIMIT 20"] {
        run_query(&owner, sql).await;
        assert_refused(&fixture, "main", "app", "old").await;
    }
    run_query(&owner, "ALTER ROLE app PASSWORD 'old'").await;
    connect_role(&fixture, "main", "app", "old").await.unwrap();
    Ok(())
}

/// `arguments` are a subcommand, and what follows the location.
async fn run_backup_command(fixture: &Fixture, arguments: &[&str], directory: &Path) {
    let mut command = fixture.create_pagefork_command(&["backup", arguments[0]]);
    command.env("PAGEFORK_TOKEN", fixture.cluster.get_description().admin_token);
    run_command(command.arg(directory).args(&arguments[1..])).await;
}

/// Returns those of `logins` for which `tenant` accepts the password `secret`. Each is `BRANCH~~ROLE`.
async fn list_accepted_logins<'a>(
    fixture: &Fixture,
    tenant: &str,
    logins: &[&'a str],
) -> Vec<&'a str> {
    let mut accepted_logins = Vec::new();
    for &login in logins {
        match connect_url(&fixture.format_url(0, login).replace(TENANT, tenant), "secret").await {
            Ok(_) => accepted_logins.push(login),
            result => assert_contains(&describe_error(result), "28P01"),
        }
    }
    accepted_logins
}

async fn set_protection(fixture: &Fixture, tenant: &str, name: &str, is_protected: bool) {
    let request = UpdateBranchRequest { protected: Some(is_protected), ..Default::default() };
    fixture.admin.update_branch(tenant, name, &request).await.unwrap();
}

async fn reset_branch(fixture: &Fixture, name: &str, source: &str) {
    let request = ResetBranchRequest { source: Some(source.into()), ..Default::default() };
    fixture.admin.reset_branch(TENANT, name, &request).await.unwrap();
}

async fn create_login_role(fixture: &Fixture, token: &str, role: &str) {
    let session = connect_url(&fixture.format_url(0, "main"), token).await.unwrap();
    run_query(&session, &format!("CREATE ROLE {role} LOGIN PASSWORD 'secret'")).await;
}

pub async fn keep_own_passwords_after_a_restore(major_version: u8) -> TestResult {
    let (fixture, directory) = (Fixture::start(major_version).await?, tempfile::tempdir().unwrap());
    create_login_role(&fixture, &fixture.token, "app").await;
    fixture.fork_branch("main", "fork", None).await;
    run_backup_command(&fixture, &["create"], directory.path()).await;
    run_backup_command(&fixture, &["restore", "--tenant=acme", "--as=copy"], directory.path())
        .await;
    fixture.admin.rotate_tokens("copy").await.unwrap();
    assert_eq!(
        list_accepted_logins(&fixture, "copy", &["main~~app", "fork~~app"]).await,
        ["main~~app"]
    );
    Ok(())
}

pub async fn refuse_a_promoted_password_after_removals_and_a_restore(
    major_version: u8,
) -> TestResult {
    let (fixture, directory) = (Fixture::start(major_version).await?, tempfile::tempdir().unwrap());
    fixture.fork_branch("main", "staging", None).await;
    let sql = "CREATE ROLE app LOGIN PASSWORD 'secret'";
    run_query(&fixture.connect(0, "staging").await, sql).await;
    set_protection(&fixture, TENANT, "main", false).await;
    reset_branch(&fixture, "main", "staging").await;
    set_protection(&fixture, TENANT, "main", true).await;
    let request =
        CreateBranchRequest { orphan: true, ..CreateBranchRequest::new("detached", "main") };
    fixture.admin.create_branch(TENANT, &request).await.unwrap();
    for (parent, name) in
        [("main", "deleted"), ("main", "reset"), ("staging", "release"), ("release", "team")]
    {
        fixture.fork_branch(parent, name, None).await;
    }
    for parent in ["deleted", "reset", "team"] {
        fixture.fork_branch(parent, &format!("{parent}-child"), None).await;
    }
    for name in ["deleted", "team"] {
        fixture.admin.delete_branch(TENANT, name, true).await.unwrap();
    }
    for name in ["reset", "release"] {
        reset_branch(&fixture, name, "staging").await;
    }
    let logins =
        ["main~~app", "team-child~~app", "detached~~app", "deleted-child~~app", "reset-child~~app"];
    assert_eq!(list_accepted_logins(&fixture, TENANT, &logins).await, logins[..2]);

    set_protection(&fixture, TENANT, "main", false).await;
    run_backup_command(&fixture, &["create"], directory.path()).await;
    run_backup_command(&fixture, &["restore", "--tenant=acme", "--as=copy"], directory.path())
        .await;
    for tenant in [TENANT, "copy"] {
        assert_eq!(list_accepted_logins(&fixture, tenant, &logins).await, logins[..2]);
        set_protection(&fixture, tenant, "release", true).await;
        assert_eq!(list_accepted_logins(&fixture, tenant, &logins).await, logins[..1]);
    }
    Ok(())
}

pub async fn accept_a_password_through_thirty_forks(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    fixture.fork_branch("main", "0", None).await;
    run_query(&fixture.connect(0, "0").await, "CREATE ROLE app LOGIN PASSWORD 'secret'").await;
    for depth in 1..=30 {
        fixture.fork_branch(&(depth - 1).to_string(), &depth.to_string(), None).await;
    }
    connect_role(&fixture, "30", "app", "secret").await.unwrap();
    Ok(())
}

/// Each revocation follows the first backup, and changes no page.
pub async fn keep_passwords_disabled_after_a_restore(major_version: u8) -> TestResult {
    let (fixture, directory) = (Fixture::start(major_version).await?, tempfile::tempdir().unwrap());
    let request = CreateAdminTokenRequest { name: "ada".into(), role: AdminRole::Full };
    let admin = fixture.admin.create_admin_token(&request).await.unwrap();
    let admin_token = admin.token.unwrap();
    let request =
        CreateTokenRequest { access: TokenAccess::Write, branch: None, ttl_seconds: None };
    let admin_client = fixture.admin.with_token(&admin_token).unwrap();
    let derived_token = admin_client.create_token(TENANT, &request).await.unwrap().token;
    let write_token = fixture.create_token(TokenAccess::Write, None).await;
    for (token, role) in [
        (&fixture.token, "app"),
        (&write_token.token, "writer"),
        (&admin_token, "ada"),
        (&derived_token, "derived"),
    ] {
        create_login_role(&fixture, token, role).await;
    }
    let logins = ["main~~app", "main~~writer", "main~~ada", "main~~derived"];
    run_backup_command(&fixture, &["create"], directory.path()).await;
    let first_root =
        fs::read_dir(directory.path().join("backups")).unwrap().next().unwrap().unwrap();
    let backup_id = first_root.file_name().into_string().unwrap();
    let restore_first_backup = async |fixture: &Fixture, name: &str| {
        let arguments = ["restore", &backup_id, "--tenant=acme", "--as", name];
        run_backup_command(fixture, &arguments, directory.path()).await;
        list_accepted_logins(fixture, name, &logins).await
    };
    assert_eq!(restore_first_backup(&fixture, "valid").await, logins);

    fixture.admin.revoke_token(TENANT, &write_token.id).await.unwrap();
    fixture.admin.revoke_admin_token(admin.id).await.unwrap();
    wait_until_disabled(&fixture, "ada").await;
    assert_eq!(restore_first_backup(&fixture, "copy").await, logins[..1]);

    // Another cluster finds the revocations in the newest backup, also for the copy.
    run_backup_command(&fixture, &["create"], directory.path()).await;
    let other_fixture = Fixture::start(major_version).await?;
    assert_eq!(restore_first_backup(&other_fixture, "remote").await, logins[..1]);
    run_backup_command(&other_fixture, &["restore", "--tenant=copy"], directory.path()).await;
    assert_eq!(list_accepted_logins(&other_fixture, "copy", &logins).await, logins[..1]);

    fixture.admin.rotate_tokens(TENANT).await.unwrap();
    run_backup_command(&fixture, &["create"], directory.path()).await;
    assert!(restore_first_backup(&other_fixture, "rotated").await.is_empty());
    Ok(())
}
