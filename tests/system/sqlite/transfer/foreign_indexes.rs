//! Indexes that another version or a fork of SQLite has filled.

use pagefork_test_support::assert_contains;

use crate::transfer::{fixture::*, full_text::upload_file};

/// Runs `script`, and then replaces `old_text` in the schema, as if another SQLite had evaluated `new_text`.
fn create_source(fixture: &Fixture, script: &str, old_text: &str, new_text: &str) {
    let script = format!(
        "{script}; PRAGMA writable_schema = on;
        UPDATE sqlite_schema SET sql = replace(sql, '{old_text}', '{new_text}')"
    );
    fixture.create_database("app", "", 1).execute_batch(&script).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_only_an_indexed_stored_column_that_differs_from_its_expression() {
    let script = "CREATE TABLE orders(price, total TEXT AS (round(price, 1)) STORED UNIQUE);
        INSERT INTO orders VALUES (2.675), (NULL)";
    for (new_text, is_stale) in [("price, 2", true), ("price, 1", false)] {
        let fixture = Fixture::start().await;
        create_source(&fixture, script, "price, 1", new_text);
        for result in
            [fixture.import_file("app", "app").await.map(drop), upload_file(&fixture, "app").await]
        {
            match is_stale {
                true => assert_contains(&result.unwrap_err(), "stored generated column"),
                false => result.unwrap(),
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rebuild_an_uploaded_index_on_the_default_of_an_added_column() {
    let fixture = Fixture::start().await;
    let script = "ALTER TABLE t ADD discount TEXT DEFAULT 0.5; CREATE INDEX i ON t(discount);
        DROP INDEX t_length";
    create_source(&fixture, script, "0.5", "0.25");
    upload_file(&fixture, "app").await.unwrap();
    fixture.summarize_branch("app-upload", "main").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_a_vector_index_of_libsql() {
    let fixture = Fixture::start().await;
    let script = "CREATE INDEX nearest ON t(data) WHERE 0";
    create_source(&fixture, script, "(data) WHERE 0", "(LIBSQL_vector_idx (data))");
    let errors = [
        upload_file(&fixture, "app").await.unwrap_err(),
        fixture.import_file("app", "app").await.unwrap_err(),
        fixture
            .run_pagefork(&["import", "app", "main", "app", "--skip-integrity-check"])
            .await
            .unwrap_err(),
    ];
    for error in errors {
        assert_contains(&error, "DROP INDEX");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn accept_a_stored_real_that_rounds_a_large_integer() {
    let fixture = Fixture::start().await;
    let script = "CREATE TABLE events(nanoseconds, time REAL AS (nanoseconds + 0) STORED UNIQUE);
        INSERT INTO events VALUES (1700000000123456789)";
    fixture.create_database("app", "", 1).execute_batch(script).unwrap();
    fixture.import_file("app", "app").await.unwrap();
    upload_file(&fixture, "app").await.unwrap();
}
