//! The manual's recipes for undoing a mistake, on databases less simple than the tutorial's.

use crate::operations::fixture::{Fixture, REPOSITORY_PATH};

/// Returns the page's shell block that contains `marker`.
fn read_recipe_block(marker: &str) -> String {
    let page = std::fs::read_to_string(format!("{REPOSITORY_PATH}/docs/guide/undoing-mistakes.md"))
        .unwrap();
    let mut blocks = page.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0);
    blocks.find(|block| block.contains(marker)).unwrap().to_owned()
}

async fn run_recipe_block(fixture: &Fixture, marker: &str) {
    fixture.run_script(&read_recipe_block(marker)).await.unwrap();
}

async fn execute_statements(fixture: &Fixture, script: &str) {
    for sql in script.split_terminator(';') {
        fixture.admin.execute_sql("acme", "main", sql).await.unwrap();
    }
}

#[tokio::test]
#[ignore = "needs jq"]
async fn restore_a_table_after_later_commits_and_schema_changes() {
    let fixture = Fixture::start().await;
    execute_statements(&fixture, "DROP TABLE users; CREATE TABLE events (body); ANALYZE").await;
    execute_statements(&fixture, &"INSERT INTO events VALUES (zeroblob(5000));".repeat(60)).await;
    run_recipe_block(&fixture, "pagefork branch reset").await;
    assert_eq!(fixture.count_users("main").await, 1);
}

#[tokio::test]
#[ignore = "needs sqlite3"]
async fn copy_back_nul_characters_the_sequence_and_indexes() {
    let fixture = Fixture::start().await;
    let script =
        "DROP TABLE users; CREATE TABLE users (id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT);
        CREATE INDEX users_name ON users (name);
        INSERT INTO users (name) VALUES ('a' || char(0) || 'b'), (NULL), (''), ('deleted');
        DELETE FROM users WHERE name = 'deleted'";
    execute_statements(&fixture, script).await;
    fixture.run_script("pagefork branch create acme rescued").await.unwrap();
    run_recipe_block(&fixture, "pagefork export acme rescued").await;
    for sql in [
        "SELECT * FROM users",
        "SELECT * FROM sqlite_sequence",
        "SELECT sql FROM sqlite_schema ORDER BY name",
    ] {
        let read_rows =
            async |branch| fixture.admin.execute_sql("acme", branch, sql).await.unwrap().rows;
        assert_eq!(read_rows("main").await, read_rows("rescued").await, "{sql}");
    }
}

#[tokio::test]
#[ignore = "needs jq"]
async fn undo_the_last_commit_at_its_previous_lsn() {
    let fixture = Fixture::start().await;
    execute_statements(&fixture, "INSERT INTO users VALUES ('Grace'); DELETE FROM users").await;
    let script = "lsn=$(pagefork branch history acme main --json | jq '.[0].previous_lsn')
        pagefork branch create acme rescued --lsn $lsn";
    fixture.run_script(script).await.unwrap();
    assert_eq!(fixture.count_users("rescued").await, 2);
}

#[tokio::test]
#[ignore = "needs jq"]
async fn restore_the_rows_of_a_table_that_was_created_again() {
    let fixture = Fixture::start().await;
    let script = "DROP TABLE users; CREATE TABLE users (name); CREATE INDEX names ON users (name)";
    execute_statements(&fixture, script).await;
    run_recipe_block(&fixture, "pagefork branch reset").await;
    assert_eq!(fixture.count_users("main").await, 1);
}

#[tokio::test]
#[ignore = "needs jq"]
async fn skip_the_reset_without_a_new_fork_that_has_the_rows() {
    for setup in
        ["pagefork sql acme main 'DELETE FROM users'", "pagefork branch create acme rescued"]
    {
        let fixture = Fixture::start().await;
        fixture.run_script(setup).await.unwrap();
        execute_statements(&fixture, "DROP TABLE users").await;
        // An interactive shell continues after an error.
        let script = format!("set +e\n{}", read_recipe_block("pagefork branch reset"));
        let error = fixture.run_script(&script).await.unwrap_err();
        assert!(error.contains("no such table"), "{setup}: {error}");
        assert_eq!(fixture.list_branch_names(true).await, [""; 0], "{setup}");
    }
}

#[tokio::test]
#[ignore = "needs sqlite3"]
async fn copy_back_blobs_and_forward_references_without_a_rowid() {
    let fixture = Fixture::start().await;
    let script = "DROP TABLE users;
        CREATE TABLE users (name TEXT PRIMARY KEY, [user's manager] REFERENCES users,
            name_length AS (length(name))) WITHOUT ROWID;
        INSERT INTO users VALUES ('Ada', x'426f62'), (x'426f62', NULL)";
    execute_statements(&fixture, script).await;
    fixture.run_script("pagefork branch create acme rescued").await.unwrap();
    run_recipe_block(&fixture, "pagefork export acme rescued").await;
    let sql = "SELECT * FROM users";
    let read_rows =
        async |branch| fixture.admin.execute_sql("acme", branch, sql).await.unwrap().rows;
    assert_eq!(read_rows("main").await, read_rows("rescued").await);
}

#[tokio::test]
#[ignore = "needs sqlite3"]
async fn copy_back_exact_reals() {
    let fixture = Fixture::start().await;
    let script = "DROP TABLE users; CREATE TABLE users (name);
        INSERT INTO users VALUES (0.5387304026201301), (9e999), (-9e999), (1.0), (0.0), (5e-324),
            (1.7976931348623157e308)";
    execute_statements(&fixture, script).await;
    fixture.run_script("pagefork branch create acme rescued").await.unwrap();
    run_recipe_block(&fixture, "pagefork export acme rescued").await;
    let sql = "SELECT quote(name) FROM users";
    let read_rows =
        async |branch| fixture.admin.execute_sql("acme", branch, sql).await.unwrap().rows;
    assert_eq!(read_rows("main").await, read_rows("rescued").await);
}
