//! Branches with another major version than their tenant's first, and `branch upgrade`.

use std::{cell::Cell, time::Duration};

use pagefork_sdk::{
    CreateBranchRequest, ResetBranchRequest, TokenAccess, UndeleteBranchRequest,
    UpdateBranchRequest, UpgradeBranchRequest,
};
use pagefork_test_support::{TEST_TIMEOUT, retry_until_success, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::{process::Command, time};

use crate::{
    fixture::*,
    live_imports::{BackgroundCommand, CREATE_ACCOUNTS, DESCRIBE_DATA, IS_BALANCED, TRANSFER},
    sessions::wait_for_row_count,
};

const READ_VERSION: &str = "SELECT current_setting('server_version_num')::integer / 10000";
const CREATE_ROLES: &str = "CREATE ROLE app LOGIN PASSWORD 'secret'; CREATE ROLE reporter LOGIN;
    ALTER ROLE app SET timezone = 'Asia/Tokyo'; GRANT pg_read_all_data, pg_write_all_data TO app";

fn create_upgrade_command(fixture: &Fixture, branch: &str) -> Command {
    fixture.create_pagefork_command(&["branch", "upgrade", TENANT, branch, "--postgres-version=18"])
}

async fn start_fixture(major_version: u8, sql: &str) -> TestResult<Fixture> {
    let installations = pagefork_postgres::find_installations(&[]).unwrap_or_default();
    pagefork_postgres::select_installation(&installations, Some(18))
        .map_err(|error| MissingRequirement(error.message))?;
    let fixture = Fixture::start(major_version).await?;
    run_query(&fixture.connect(0, "main").await, sql).await;
    Ok(fixture)
}

async fn query_branch(fixture: &Fixture, branch: &str, sql: &str) -> String {
    run_query(&fixture.connect(0, branch).await, sql).await
}

async fn enable_logical_replication(fixture: &Fixture) {
    let arguments = ["branch", "update", TENANT, "main", "--logical-replication"];
    run_command(&mut fixture.create_pagefork_command(&arguments)).await;
}

/// Runs an application that logs in with a password and reconnects, until `task` has ended and it has
/// written on version 18. Asserts that the branch has each row whose commit it saw.
async fn run_application(fixture: &Fixture, task: impl Future<Output = ()>) {
    let (url, has_ended) = (fixture.format_url(1, "main~~app"), Cell::new(false));
    let write_rows = async || {
        let (mut ids, mut is_upgraded) = (Vec::new(), false);
        while !(has_ended.get() && is_upgraded) {
            time::sleep(Duration::from_millis(10)).await;
            let Ok(client) = connect_url(&url, "secret").await else { continue };
            let sql = format!("INSERT INTO history VALUES (1); {TRANSFER} RETURNING id");
            let is_new = try_query(&client, READ_VERSION).await.is_ok_and(|it| it == "18");
            while let Ok(id) = try_query(&client, &sql).await {
                ids.push(id);
                is_upgraded = is_new;
                if has_ended.get() {
                    break;
                }
                time::sleep(Duration::from_millis(2)).await;
            }
        }
        ids
    };
    let run_task = async {
        task.await;
        has_ended.set(true);
    };
    let (first_ids, second_ids, ()) = tokio::join!(write_rows(), write_rows(), run_task);
    let ids = [first_ids, second_ids].concat();
    let sql = format!("SELECT count(*) FROM transfers WHERE id IN ({})", ids.join(","));
    assert_eq!(query_branch(fixture, "main", &sql).await, ids.len().to_string());
    assert_eq!(query_branch(fixture, "main", IS_BALANCED).await, "t");
    let sql = "SELECT count(*) = (SELECT count(*) FROM transfers) FROM history";
    assert_eq!(query_branch(fixture, "main", sql).await, "t");
}

async fn assert_no_remains(fixture: &Fixture) {
    let sql =
        "SELECT (SELECT count(*) FROM pg_replication_slots) + (SELECT count(*) FROM pg_publication)
        + (SELECT count(*) FROM pg_namespace WHERE nspname = 'pagefork_import')";
    assert_eq!(query_branch(fixture, "main", sql).await, "0");
    let branches = fixture.admin.list_all_branches(TENANT, false).await.unwrap();
    assert_eq!(Vec::from_iter(branches.iter().map(|it| &*it.name)), ["main"]);
}

pub async fn upgrade_a_small_branch_under_writes(major_version: u8) -> TestResult {
    let sql = format!("{CREATE_ROLES}; {CREATE_ACCOUNTS}; CREATE TABLE history (value integer)");
    let fixture = start_fixture(major_version, &sql).await?;
    let upgrade = async { drop(run_command(&mut create_upgrade_command(&fixture, "main")).await) };
    run_application(&fixture, upgrade).await;
    assert_no_remains(&fixture).await;
    let branch = fixture.admin.get_branch(TENANT, "main").await.unwrap();
    assert_eq!((branch.postgres_version, branch.protected, branch.parent), (Some(18), true, None));
    assert_eq!(fixture.admin.get_tenant(TENANT).await.unwrap().postgres_version, Some(18));
    Ok(())
}

pub async fn follow_a_large_branch_through_kills(major_version: u8) -> TestResult {
    let sql = format!(
        "{CREATE_ROLES}; {CREATE_ACCOUNTS}; CREATE TABLE history (value integer);
        GRANT reporter TO postgres; GRANT CREATE ON SCHEMA public TO reporter;
        ALTER TABLE accounts OWNER TO reporter; REVOKE reporter FROM postgres;
        CREATE TABLE padding (id integer PRIMARY KEY, body text) WITH (fillfactor = 10);
        INSERT INTO padding SELECT generate_series(1, 9000), repeat('x', 800); CHECKPOINT"
    );
    let fixture = start_fixture(major_version, &sql).await?;
    let upgrade = async {
        let mut command = BackgroundCommand::spawn(create_upgrade_command(&fixture, "main"));
        command.wait_for_text("Restarting the instance").await;
        command.wait_for_text("Building").await;
        command.process.kill().await.unwrap();
        assert_eq!(query_branch(&fixture, "main", READ_VERSION).await, major_version.to_string());

        let mut command = BackgroundCommand::spawn(create_upgrade_command(&fixture, "main"));
        command.wait_for_text("Building").await;
        fixture.cluster.restart_node(fixture.get_node_id(0)).await.unwrap();
        command.wait_for_text("Blocking writes").await;
        assert_contains(&command.read_output(), "retrying");
        assert_contains(&command.read_output(), "public.history has no usable replica identity");
        command.process.kill().await.unwrap();
        run_command(&mut create_upgrade_command(&fixture, "main")).await;
    };
    run_application(&fixture, upgrade).await;
    assert_no_remains(&fixture).await;
    Ok(())
}

pub async fn keep_databases_and_passwords(major_version: u8) -> TestResult {
    let schema = include_str!("live_imports.sql").split_once("-- Changes").unwrap().0;
    let sql = format!(
        "{CREATE_ROLES}; GRANT app TO postgres; GRANT CREATE ON SCHEMA public TO app; {}
        SELECT lo_from_bytea(7, 'content'); CREATE PUBLICATION changes FOR TABLE customers",
        schema.replace("CREATE ROLE app;", "")
    );
    let fixture = start_fixture(major_version, &sql).await?;
    query_branch(
        &fixture,
        "main",
        "CREATE DATABASE other TEMPLATE template0 LOCALE 'C' CONNECTION LIMIT 40",
    )
    .await;
    let other_url = fixture.format_url(0, "main").replace("/postgres", "/other");
    let connect_to_other = async || connect_url(&other_url, &fixture.token).await.unwrap();
    run_query(&connect_to_other().await, "CREATE TABLE notes AS SELECT 'note' AS body").await;
    let token = fixture.create_token(TokenAccess::Write, Some("main")).await;
    let token_session = connect_url(&fixture.format_url(0, "main"), &token.token).await.unwrap();
    run_query(&token_session, "ALTER ROLE reporter PASSWORD 'report'").await;
    fixture.fork_branch("main", "staging", None).await;
    query_branch(&fixture, "staging", "ALTER ROLE reporter PASSWORD 'staging'").await;
    enable_logical_replication(&fixture).await;
    let describe_rows = DESCRIBE_DATA.replace("'S', 'm'", "'m'");
    let expected_rows = query_branch(&fixture, "main", &describe_rows).await;

    for branch in ["main", "staging"] {
        run_command(&mut create_upgrade_command(&fixture, branch)).await;
        assert_eq!(query_branch(&fixture, branch, READ_VERSION).await, "18");
        assert_eq!(query_branch(&fixture, branch, &describe_rows).await, expected_rows);
    }
    let sql = "SELECT concat(encode(lo_get(7), 'escape'), ' ', pubname, ' ', nextval('orders_id_seq') > 5) FROM pg_publication";
    assert_eq!(query_branch(&fixture, "main", sql).await, "content changes t");
    let sql = "SELECT concat(body, datcollate, datconnlimit) FROM notes, pg_database WHERE datname = 'other'";
    assert_eq!(run_query(&connect_to_other().await, sql).await, "noteC40");
    connect_url(&fixture.format_url(0, "main"), &token.token).await.unwrap();

    let log_in =
        async |user: &str, password| connect_url(&fixture.format_url(1, user), password).await;
    assert_eq!(
        run_query(&log_in("main~~app", "secret").await.unwrap(), "SHOW timezone").await,
        "Asia/Tokyo"
    );
    fixture.fork_branch("main", "main-fork", None).await;
    fixture.fork_branch("staging", "staging-fork", None).await;
    for (user, password, is_accepted) in [
        ("main~~reporter", "report", true),
        ("main-fork~~app", "secret", false),
        ("staging~~app", "secret", false),
        ("staging~~reporter", "staging", true),
        ("staging-fork~~reporter", "staging", true),
    ] {
        assert_eq!(log_in(user, password).await.is_ok(), is_accepted, "{user}");
    }
    fixture.admin.revoke_token(TENANT, &token.id).await.unwrap();
    wait_until(async || log_in("main~~reporter", "report").await.is_err(), TEST_TIMEOUT).await;

    let request = UndeleteBranchRequest { new_name: Some("former".into()), timeline_id: None };
    fixture.admin.undelete_branch(TENANT, "main", &request).await.unwrap();
    let request = UpdateBranchRequest { protected: Some(false), ..Default::default() };
    fixture.admin.update_branch(TENANT, "main", &request).await.unwrap();
    let request = ResetBranchRequest { source: Some("former".into()), ..Default::default() };
    fixture.admin.reset_branch(TENANT, "main", &request).await.unwrap();
    let session = log_in("main~~app", "secret").await.unwrap();
    assert_eq!(run_query(&session, READ_VERSION).await, major_version.to_string());
    assert_eq!(query_branch(&fixture, "main", &describe_rows).await, expected_rows);
    Ok(())
}

pub async fn change_nothing_after_a_failure(major_version: u8) -> TestResult {
    let sql = format!(
        "{CREATE_ACCOUNTS}; ALTER TABLE accounts ADD CHECK (current_setting('server_version_num') < '18')"
    );
    let fixture = start_fixture(major_version, &sql).await?;
    for has_slots in [false, true] {
        if has_slots {
            enable_logical_replication(&fixture).await;
        }
        let output = try_command(&mut create_upgrade_command(&fixture, "main")).await.unwrap_err();
        assert_contains(&output, "violates check constraint");
        assert_no_remains(&fixture).await;
        let sql = format!("{TRANSFER}; {READ_VERSION}");
        assert_eq!(query_branch(&fixture, "main", &sql).await, major_version.to_string());
    }

    let request = CreateBranchRequest {
        empty: true,
        postgres_version: Some(18),
        ..CreateBranchRequest::new("copy", "main")
    };
    fixture.admin.create_branch(TENANT, &request).await.unwrap();
    let head_lsn = fixture.admin.get_branch(TENANT, "main").await.unwrap().head_lsn;
    query_branch(&fixture, "main", TRANSFER).await;
    let write_token = fixture.create_token(TokenAccess::Write, None).await.token;
    for (token, branch, source, expected_code) in [
        (&fixture.token, "main", "copy", "precondition_failed"),
        (&fixture.token, "copy", "copy", "invalid_argument"),
        (&write_token, "main", "copy", "permission_denied"),
    ] {
        let request = UpgradeBranchRequest { source: source.into(), head_lsn };
        let result =
            fixture.cluster.create_client(0, token).upgrade_branch(TENANT, branch, &request).await;
        assert_eq!(result.unwrap_err().get_code(), Some(expected_code));
    }
    let request = CreateBranchRequest { name: None, postgres_version: Some(9), ..request };
    let error = fixture.admin.create_branch(TENANT, &request).await.unwrap_err();
    assert_contains(&error.to_string(), "postgres_version=9 is not installed");
    Ok(())
}

pub async fn keep_the_passwords_of_the_source(major_version: u8) -> TestResult {
    let fixture = start_fixture(major_version, CREATE_ROLES).await?;
    let arguments = ["branch", "create", TENANT, "copy", "--postgres-version=18"];
    run_command(&mut fixture.create_pagefork_command(&arguments)).await;
    query_branch(&fixture, "copy", "ALTER ROLE app PASSWORD 'copy'").await;
    let assert_passwords = async || {
        for (user, password, is_accepted) in [
            ("copy~~app", "copy", true),
            ("copy~~app", "secret", false),
            ("main~~app", "secret", true),
            ("main~~app", "copy", false),
        ] {
            let result = connect_url(&fixture.format_url(1, user), password).await;
            assert_eq!(result.is_ok(), is_accepted, "user={user} password={password}");
        }
        let branches = fixture.admin.list_all_branches(TENANT, false).await.unwrap();
        assert_eq!(Vec::from_iter(branches.iter().map(|it| &*it.name)), ["copy", "main"]);
    };
    let upgrade_at = async |head_lsn| {
        let request = UpgradeBranchRequest { source: "copy".into(), head_lsn };
        fixture.admin.upgrade_branch(TENANT, "main", &request).await
    };
    // The first is refused at once, and the second after the passwords have been copied.
    for head_lsn in [1, 1 << 60] {
        assert_eq!(upgrade_at(head_lsn).await.unwrap_err().get_code(), Some("precondition_failed"));
        assert_passwords().await;
    }
    let upgrade_at_head =
        async || upgrade_at(fixture.admin.get_branch(TENANT, "main").await.unwrap().head_lsn).await;
    retry_until_success(upgrade_at_head, TEST_TIMEOUT).await;
    assert_eq!(query_branch(&fixture, "main", READ_VERSION).await, "18");
    assert_passwords().await;
    Ok(())
}

pub async fn keep_the_version_of_each_branch(major_version: u8) -> TestResult {
    let fixture = start_fixture(major_version, CREATE_ACCOUNTS).await?;
    let run_pagefork = async |arguments: &[&str]| {
        let mut command = fixture.create_pagefork_command(arguments);
        run_command(command.env("PAGEFORK_TOKEN", &fixture.cluster.get_description().admin_token))
            .await
    };
    run_pagefork(&["branch", "create", TENANT, "trial", "--postgres-version=18"]).await;
    run_pagefork(&["branch", "create", TENANT, "detached", "--parent=trial", "--detach"]).await;
    fixture.fork_branch("trial", "child", None).await;
    query_branch(&fixture, "child", TRANSFER).await;
    assert_contains(
        &run_pagefork(&["branch", "diff", TENANT, "child", "--base=main"]).await,
        "transfers",
    );

    let directory = TempDir::new().unwrap();
    let location = directory.path().to_str().unwrap();
    run_pagefork(&["backup", "create", location]).await;
    run_pagefork(&["backup", "restore", location, "--tenant", TENANT, "--as=restored"]).await;
    for node_id in fixture.cluster.list_node_ids(pagefork_test_support::NodeRole::Log) {
        fixture.cluster.restart_node(node_id).await.unwrap();
    }
    let admin_token = fixture.cluster.get_description().admin_token.clone();
    for tenant in [TENANT, "restored"] {
        for (branch, expected_version) in
            [("main", major_version), ("trial", 18), ("detached", 18), ("child", 18)]
        {
            let url = fixture.admin.format_postgres_url(tenant, branch);
            let client =
                retry_until_success(async || connect_url(&url, &admin_token).await, TEST_TIMEOUT)
                    .await;
            let version = run_query(&client, &format!("{READ_VERSION} FROM accounts")).await;
            assert_eq!(version, expected_version.to_string(), "{tenant} {branch}");
        }
    }
    Ok(())
}

pub async fn release_the_locks_without_a_switch(major_version: u8) -> TestResult {
    let fixture = start_fixture(major_version, CREATE_ACCOUNTS).await?;
    // This transaction has an ID and no table's lock. The command takes it for its own, and does not end it.
    let holder = fixture.connect(0, "main").await;
    let sql = "SET application_name = 'pagefork import'; BEGIN; SELECT pg_current_xact_id()";
    run_query(&holder, sql).await;
    let mut command = create_upgrade_command(&fixture, "main");
    assert_contains(&try_command(&mut command).await.unwrap_err(), "sessions kept writing");
    run_query(&holder, "COMMIT").await;
    assert_no_remains(&fixture).await;

    // The command waits for this transaction, which it takes for its own, and is suspended meanwhile.
    let writer = fixture.connect(0, "main").await;
    run_query(&writer, &format!("SET application_name = 'pagefork import'; BEGIN; {TRANSFER}"))
        .await;
    let mut command = BackgroundCommand::spawn(command);
    let sql = "SELECT count(*) FROM pg_locks WHERE locktype = 'relation' AND NOT granted";
    wait_until(async || query_branch(&fixture, "main", sql).await == "1", TEST_TIMEOUT).await;
    let pid = Pid::from_raw(command.process.id().unwrap() as i32).unwrap();
    kill_process(pid, Signal::STOP).unwrap();
    run_query(&writer, "COMMIT").await;
    query_branch(&fixture, "main", TRANSFER).await;
    kill_process(pid, Signal::CONT).unwrap();
    assert_contains(&command.wait_for_failure().await, "locks were lost");
    let sql = format!("{READ_VERSION} FROM transfers HAVING count(*) = 2");
    assert_eq!(query_branch(&fixture, "main", &sql).await, major_version.to_string());
    Ok(())
}

/// No lock protects large objects. One is created after the command has taken its snapshot of them.
pub async fn copy_a_commit_that_follows_the_last_snapshot(major_version: u8) -> TestResult {
    const WAITING_LOCKS: &str = "pg_locks WHERE NOT granted";
    let sql = format!("{CREATE_ACCOUNTS}; SELECT lo_from_bytea(7, 'early')");
    let fixture = start_fixture(major_version, &sql).await?;
    // The command waits for this transaction, which it takes for its own.
    let writer = fixture.connect(0, "main").await;
    run_query(&writer, &format!("SET application_name = 'pagefork import'; BEGIN; {TRANSFER}"))
        .await;
    let create_late_object = async {
        wait_for_row_count(&fixture.connect(0, "main").await, WAITING_LOCKS, 1).await;
        let branches = fixture.admin.list_all_branches(TENANT, false).await.unwrap();
        let copy = branches.iter().find(|branch| branch.name != "main").unwrap();
        let blocker = fixture.connect(0, &copy.name).await;
        run_query(&blocker, "BEGIN READ WRITE; SELECT lo_create(7)").await;
        run_query(&writer, "COMMIT").await;
        wait_for_row_count(&fixture.connect(0, &copy.name).await, WAITING_LOCKS, 1).await;
        run_query(&writer, "SELECT lo_from_bytea(8, 'late')").await;
        run_query(&blocker, "ROLLBACK").await;
    };
    let mut command = create_upgrade_command(&fixture, "main");
    tokio::join!(run_command(&mut command), create_late_object);
    assert_eq!(query_branch(&fixture, "main", READ_VERSION).await, "18");
    let sql = "SELECT encode(lo_get(7) || lo_get(8), 'escape')";
    assert_eq!(query_branch(&fixture, "main", sql).await, "earlylate");
    Ok(())
}
