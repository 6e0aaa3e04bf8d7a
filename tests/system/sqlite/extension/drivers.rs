//! Runs the programs in tests/clients that use the extension.

use std::process::Stdio;

use pagefork_sdk::{CreateBranchRequest, Value};
use pagefork_test_support::{
    NodeRole, assert_contains, capture_output, create_client_command, get_extension_path,
    run_sqlite_shell,
};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    process::Command,
};

use crate::{
    extension::fixture::*,
    sql_generator::{generate_script, list_seeds},
};

const CLIENTS_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/clients");
/// A default build of Python, such as pyenv's, cannot load extensions.
pub const PYTHON_PATH: &str = "/usr/bin/python3";

pub async fn create_command(fixture: &Fixture, program: &str, arguments: &[&str]) -> Command {
    let output = Command::new(format!("{CLIENTS_DIRECTORY}/install.sh")).output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
    let mut python = Command::new(format!("{CLIENTS_DIRECTORY}/.venv/bin/python"));
    let packages =
        capture_output(python.args(["-c", "import site; print(site.getsitepackages()[0])"])).await;
    let description = fixture.cluster.get_description();
    let mut command = create_client_command(program, &description.url, &fixture.token);
    command.args(arguments).current_dir(CLIENTS_DIRECTORY).envs([
        ("ADMIN_TOKEN", description.admin_token.as_str()),
        ("DATABASE_URL", &fixture.url),
        ("PAGEFORK_BINARY", BINARY_PATH),
        ("PAGEFORK_EXTENSION", &get_extension_path()),
        ("PYTHONDONTWRITEBYTECODE", "1"),
        ("PYTHONPATH", packages.unwrap().trim()),
        ("SQLITE_USE_URI", "1"),
    ]);
    command
}

async fn run_python_scenario(name: &str) {
    let fixture = Fixture::start().await;
    let mut command = create_command(&fixture, PYTHON_PATH, &["extension_client.py", name]).await;
    capture_output(&mut command).await.unwrap_or_else(|output| panic!("{output}"));
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn match_a_local_file() {
    run_python_scenario("match_local_file").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn match_stock_sqlite_on_generated_statements() {
    let (fixture, file) = (Fixture::start().await, tempfile::NamedTempFile::new().unwrap());
    let list_steps = |seed| generate_script(seed).into_iter().map(|it| (it.sql, it.is_abandoned));
    let scripts = Vec::from_iter(list_seeds().map(|seed| Vec::from_iter(list_steps(seed))));
    std::fs::write(&file, serde_json::to_vec(&scripts).unwrap()).unwrap();
    let arguments = ["extension_client.py", "match_scripts", file.path().to_str().unwrap()];
    let mut command = create_command(&fixture, PYTHON_PATH, &arguments).await;
    capture_output(&mut command).await.unwrap_or_else(|output| panic!("{output}"));
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn serialize_with_hrana_clients() {
    run_python_scenario("count_increments").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn notice_schema_changes_that_keep_the_cookie() {
    run_python_scenario("change_schemas").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn roll_back_a_temporary_database_when_the_branch_commit_fails() {
    run_python_scenario("commit_with_temporary_databases").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn recognize_a_commit_after_the_header_was_evicted() {
    run_python_scenario("fail_commit_after_header_eviction").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn roll_back_the_branch_when_a_temporary_file_cannot_commit() {
    run_python_scenario("fail_commit_of_temporary_file").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn refuse_to_write_a_branch_and_another_persistent_database() {
    run_python_scenario("refuse_two_persistent_databases").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn keep_a_transaction_that_reads_after_a_reset_or_deletion() {
    run_python_scenario("read_replaced_branches").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn refuse_cached_pages_after_a_reset() {
    run_python_scenario("read_cached_pages_after_reset").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn keep_a_transaction_that_first_writes_after_a_reset() {
    run_python_scenario("write_after_reset").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn serialize_the_snapshot_after_a_reset() {
    run_python_scenario("serialize_after_reset").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn list_and_terminate_a_lock_holder() {
    run_python_scenario("terminate_lock_holder").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn report_a_revocation_during_a_read_transaction() {
    run_python_scenario("read_with_revoked_token").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn refuse_a_retry_on_an_empty_branch_again() {
    run_python_scenario("retry_refused_commit_of_empty_branch").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn report_refused_combinations_of_databases() {
    run_python_scenario("report_refused_combinations").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn refuse_a_write_through_a_shared_cache() {
    run_python_scenario("refuse_shared_cache").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn read_an_attached_branch_in_exclusive_locking_mode() {
    run_python_scenario("attach_in_exclusive_mode").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn forget_the_pages_of_a_purged_tenant() {
    run_python_scenario("recreate_tenant").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn find_rows_by_a_stored_column_through_both_connectors() {
    run_python_scenario("look_up_stored_columns").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn refuse_a_backup_that_replaces_a_version_dependent_index() {
    run_python_scenario("back_up_over_expression_index").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn read_the_head_of_an_attached_branch_after_busy() {
    run_python_scenario("read_attached_branch_after_busy").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn back_up_a_wal_database_into_a_branch() {
    run_python_scenario("back_up_wal_database").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn sync_the_output_of_vacuum_into() {
    run_python_scenario("sync_vacuum_output").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn refuse_a_second_sqlite_library() {
    run_python_scenario("load_from_second_library").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn abort_a_savepoint_transaction_whose_release_fails() {
    run_python_scenario("repeat_failed_release").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn commit_after_a_failed_release_only_after_a_full_rollback() {
    run_python_scenario("roll_back_after_failed_release").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn commit_no_write_that_follows_a_failed_release() {
    run_python_scenario("write_after_failed_release").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn roll_back_a_repeated_release_while_a_cursor_is_open() {
    run_python_scenario("repeat_failed_release_with_cursor").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn abort_a_transaction_whose_release_fails_in_another_database() {
    run_python_scenario("fail_release_in_other_database").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn roll_back_a_savepoint_in_a_schema_whose_name_has_delimiters() {
    run_python_scenario("roll_back_savepoint_in_quoted_schema").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn end_the_busy_timeout_of_an_attached_branch() {
    run_python_scenario("wait_for_attached_branch").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn keep_the_tables_of_a_branch_that_a_connection_last_saw_empty() {
    run_python_scenario("roll_back_savepoint_after_empty_read").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn roll_back_savepoint_after_reset() {
    run_python_scenario("roll_back_savepoint_after_reset").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn roll_back_savepoint_after_page_size_change() {
    run_python_scenario("roll_back_savepoint_after_page_size_change").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn restore_backup_after_empty_read() {
    run_python_scenario("restore_backup_after_empty_read").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn report_refusals() {
    run_python_scenario("report_refusals").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn let_writers_pass_an_idle_transaction() {
    run_python_scenario("displace_idle_writer").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn abort_only_the_open_transaction_when_the_node_restarts() {
    let fixture = Fixture::start().await;
    let arguments = ["extension_client.py", "survive_restart"];
    let mut command = create_command(&fixture, PYTHON_PATH, &arguments).await;
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let line = BufReader::new(child.stdout.take().unwrap()).lines().next_line().await;
    assert_eq!(line.unwrap().as_deref(), Some("ready"));
    for node in fixture.cluster.get_description().list_nodes(NodeRole::Query) {
        fixture.cluster.kill_node(node.id).await;
        fixture.cluster.start_node(node.id).await.unwrap();
    }
    fixture.cluster.wait_until_serving().await.unwrap();
    child.stdin.take().unwrap().write_all(b"\n").await.unwrap();
    assert!(child.wait().await.unwrap().success());
}

#[tokio::test]
#[ignore = "needs sqlite3"]
async fn run_shell_with_large_transaction_and_local_files() {
    let (fixture, directory) = (Fixture::start().await, tempfile::tempdir().unwrap());
    let request = CreateBranchRequest::new("renovate/@größe%41#1", "main");
    let branch = fixture.cluster.client.create_branch("acme", &request).await.unwrap();
    let copy_path = directory.path().join("copy.db");
    // The table is larger than the query node's memory budget.
    let sql = format!(
        "PRAGMA journal_mode = wal; PRAGMA locking_mode = exclusive;
         CREATE TABLE t AS SELECT value AS id, format('%3900d', value) AS data FROM generate_series(1, 70000);
         BEGIN; UPDATE t SET data = 'x' || data WHERE id % 4 = 0; ROLLBACK;
         SELECT count(*) FROM t WHERE data + 0 = id;
         DELETE FROM t WHERE id > 10;
         VACUUM INTO '{0}'; ATTACH '{0}' AS copy; SELECT count(*) FROM copy.t",
        copy_path.display()
    );
    let output = run_sqlite_shell(&branch.url, &fixture.token, "", &sql).await.unwrap();
    assert_eq!(output, "delete\nnormal\n70000\n10\n");
    let result = fixture.cluster.client.execute_sql("acme", &branch.name, "PRAGMA integrity_check");
    assert_eq!(result.await.unwrap().rows, [["ok".into()]]);

    let error = run_sqlite_shell(&fixture.url, "", "", "SELECT * FROM t").await.unwrap_err();
    assert_contains(&error, "set PAGEFORK_TOKEN");
}

/// Each program leaves the balances 70 and 130 in `table`.
async fn run_orm(program: &str, arguments: &[&str], table: &str) {
    let fixture = Fixture::start().await;
    let mut command = create_command(&fixture, program, arguments).await;
    capture_output(&mut command).await.unwrap_or_else(|output| panic!("{output}"));
    let sql = format!("SELECT group_concat(balance ORDER BY id) FROM {table}");
    assert_eq!(fixture.query_value(&sql).await, Value::from("70,130"));
    assert_eq!(fixture.query_value("PRAGMA integrity_check").await, Value::from("ok"));
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn run_sqlalchemy() {
    run_orm(PYTHON_PATH, &["extension_sqlalchemy.py"], "accounts").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn open_percent_encoded_branches_with_sqlalchemy() {
    run_python_scenario("run_sqlalchemy_recipe").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn run_django() {
    run_orm(PYTHON_PATH, &["extension_django.py"], "django_project_account").await;
}

#[tokio::test]
#[ignore = "needs Ruby, Node.js, Python, g++, make, downloads"]
async fn run_active_record() {
    run_orm("ruby", &["extension_rails.rb"], "accounts").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn run_drizzle_on_better_sqlite3() {
    run_orm("node", &["extension-drizzle.js"], "accounts").await;
}
