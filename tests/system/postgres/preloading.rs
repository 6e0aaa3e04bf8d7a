//! The preload table, from which an instance reads the sizes and pages that its tenant's earlier instances used.

use pagefork_instance_memory::{FileId, PreloadKey};
use pagefork_test_support::{TEST_TIMEOUT, wait_until};
use tokio_postgres::Client;

use crate::{
    database_copies::query_database, fixture::*, recovery::PERSIST_FILES, volume_files::VolumeFiles,
};

const TABLE_NAMES: [&str; 5] = ["updated", "extended", "shortened", "rewritten", "unchanged"];

fn format_for_tables(format_sql: impl Fn(&str) -> String, separator: &str) -> String {
    TABLE_NAMES.map(format_sql).join(separator)
}

fn format_summary_query() -> String {
    let format_table = |name: &str| format!("(SELECT count(*) || ':' || sum(version) FROM {name})");
    format!("SELECT concat_ws(' ', {})", format_for_tables(format_table, ", "))
}

/// Runs forks of `parent` until one has a page of each table preloaded. Returns that fork's name and session.
async fn start_preloaded_fork(fixture: &Fixture, parent: &str) -> (String, Client) {
    for index in 0.. {
        let name = format!("{parent}-{index}");
        fixture.fork_branch(parent, &name, None).await;
        let session = fixture.connect(0, &name).await;
        let files = VolumeFiles::find_newest(fixture);
        let mut keys = Vec::new();
        for table_name in TABLE_NAMES {
            let sql = format!("SELECT pg_relation_filepath('{table_name}')");
            let file_id = FileId::from_path(run_query(&session, &sql).await.as_bytes()).unwrap();
            keys.push(PreloadKey { file_id, page_index: Some(0) });
        }
        if keys.iter().all(|&key| files.memory.preload_table.read_page(key, &mut [0; _])) {
            return (name, session);
        }
        assert!(index < 20, "no fork of {parent} has preloaded keys={keys:?}");
        run_query(&session, &format_summary_query()).await;
        // The node records an instance's pages when it ends.
        let instance_count = fixture.read_metric("instances").await;
        fixture.admin.delete_branch(TENANT, &name, false).await.unwrap();
        let has_ended = async || fixture.read_metric("instances").await < instance_count;
        wait_until(has_ended, TEST_TIMEOUT).await;
    }
    unreachable!("the loop ends with a result or a panic")
}

/// A copy with `file_copy` reads each file again, and not the server's buffers.
pub async fn read_no_outdated_or_foreign_page(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let create_table = |name: &str| {
        format!("CREATE TABLE {name} AS SELECT id, 1 AS version FROM generate_series(1, 600) id")
    };
    let main = fixture.connect(0, "main").await;
    run_query(&main, &format_for_tables(create_table, "; ")).await;
    run_query(&main, "VACUUM FREEZE").await;
    run_query(&main, "CHECKPOINT").await;
    fixture.fork_branch("main", "other", None).await;
    let other = fixture.connect(0, "other").await;
    run_query(&other, "UPDATE unchanged SET version = 3 WHERE id = 1; CHECKPOINT").await;
    run_query(&other, PERSIST_FILES).await;

    let (name, session) = start_preloaded_fork(&fixture, "main").await;
    let summary_query = format_summary_query();
    assert_eq!(run_query(&session, &summary_query).await, ["600:600"; 5].join(" "));
    for sql in [
        "UPDATE updated SET version = 2 WHERE id <= 10",
        "INSERT INTO extended SELECT * FROM extended",
        "DELETE FROM shortened WHERE id > 100",
        "VACUUM shortened",
        "TRUNCATE rewritten; INSERT INTO rewritten VALUES (1, 7)",
        "VACUUM FULL pg_class",
    ] {
        run_query(&session, sql).await;
    }
    let expected_summary = "600:610 1200:1200 100:100 1:7 600:600";
    assert_eq!(query_database(&fixture, &name, "postgres", &summary_query).await, expected_summary);
    drop(session);
    let copy_database = "CREATE DATABASE copy TEMPLATE postgres STRATEGY file_copy";
    query_database(&fixture, &name, "template1", copy_database).await;
    assert_eq!(query_database(&fixture, &name, "copy", &summary_query).await, expected_summary);

    let (_, session) = start_preloaded_fork(&fixture, "other").await;
    let expected_summary = "600:600 600:600 600:600 600:600 600:602";
    assert_eq!(run_query(&session, &summary_query).await, expected_summary);
    Ok(())
}
