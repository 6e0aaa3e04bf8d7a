//! Runs the scenarios of tests/clients/extension_pages.py.

use pagefork_test_support::capture_output;

use crate::extension::{
    drivers::{PYTHON_PATH, create_command},
    fixture::*,
};

async fn run_scenario(name: &str) {
    let fixture = Fixture::start().await;
    let mut command = create_command(&fixture, PYTHON_PATH, &["extension_pages.py", name]).await;
    capture_output(&mut command).await.unwrap_or_else(|output| panic!("{output}"));
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn match_a_local_file_with_reused_pages() {
    run_scenario("match_local_file_with_reused_pages").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn reload_the_schema_after_a_reset_to_an_empty_branch() {
    run_scenario("reload_schema_after_reset_to_empty_branch").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn reload_the_schema_after_each_reset() {
    run_scenario("reload_schema_after_each_reset").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn recompile_statements_after_a_reset_to_an_empty_branch() {
    run_scenario("recompile_statements_after_reset_to_empty_branch").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn commit_once_after_an_undone_spill() {
    run_scenario("commit_once_after_undone_spill").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn read_zeros_in_the_page_of_an_undone_row() {
    run_scenario("read_zeros_in_page_of_undone_row").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn commit_nothing_in_the_rollback_of_a_refused_commit() {
    run_scenario("commit_nothing_in_rollback_of_refused_commit").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn commit_nothing_to_a_local_wal_file_in_a_refused_commit() {
    run_scenario("commit_nothing_to_wal_file_in_refused_commit").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn commit_nothing_to_a_wal_file_that_opens_after_a_spill() {
    run_scenario("commit_nothing_to_new_wal_file_in_refused_commit").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn reload_the_schema_after_an_edit_that_keeps_the_cookie() {
    run_scenario("reload_schema_after_edit").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn report_the_current_status_in_prepared_pragmas() {
    run_scenario("run_prepared_status_pragmas").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn write_after_a_busy_lock_and_a_reset() {
    run_scenario("write_after_busy_and_reset").await;
}
