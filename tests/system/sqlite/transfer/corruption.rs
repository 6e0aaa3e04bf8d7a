//! Files that SQLite reads without an error, although their structures contradict each other.

use std::fs;

use pagefork_sdk::Method;
use pagefork_test_support::{assert_contains, run_sqlite_shell};
use rusqlite::Connection;

use crate::transfer::{fixture::*, full_text::upload_file};

/// Creates a file whose freelist references the overflow page of the row in `documents`.
fn create_corrupt_freelist(fixture: &Fixture, name: &str, final_sql: &str) -> Vec<u8> {
    const OVERFLOW_PAGE_NUMBER: u32 = 3;
    let script = format!(
        "PRAGMA page_size = 4096; CREATE TABLE documents AS SELECT format('%.5000c', 'x') AS body;
         CREATE TABLE dbstat(name TEXT COLLATE NOCASE UNIQUE);
         CREATE TABLE dropped AS SELECT zeroblob(20000); DROP TABLE dropped; {final_sql}"
    );
    let path = fixture.get_path(name);
    Connection::open(&path).unwrap().execute_batch(&script).unwrap();
    let mut bytes = fs::read(&path).unwrap();
    let trunk_number = u32::from_be_bytes(bytes[32..36].try_into().unwrap()) as usize;
    bytes[(trunk_number - 1) * 4096 + 8..][..4]
        .copy_from_slice(&OVERFLOW_PAGE_NUMBER.to_be_bytes());
    fs::write(path, &bytes).unwrap();
    bytes
}

async fn assert_intact_document(fixture: &Fixture) {
    let body = fixture.query_text("acme", "main", "SELECT body FROM documents").await;
    assert_eq!(body.matches('x').count(), 5000);
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_live_pages_of_a_corrupt_freelist_in_an_unchecked_import() {
    let fixture = Fixture::start().await;
    create_corrupt_freelist(&fixture, "app.db", "");
    fixture.create_tenant("acme").await;
    let arguments = ["import", "acme", "main", "app.db", "--skip-integrity-check"];
    fixture.run_pagefork(&arguments).await.unwrap();
    assert_intact_document(&fixture).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_a_corrupt_freelist_in_an_upload() {
    let fixture = Fixture::start().await;
    let body = create_corrupt_freelist(&fixture, "app.db", "");
    fixture.create_tenant("acme").await;
    let path = "/v1/tenants/acme/branches/main/database";
    let response = fixture.cluster.client.send_raw(Method::PUT, path, &[], body).await.unwrap();
    assert_eq!(fixture.cluster.client.get_branch("acme", "main").await.unwrap().logical_bytes, 0);
    assert_contains(&response.check_status().unwrap_err().to_string(), "two references to page 3");
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_a_corrupt_freelist_despite_an_unknown_collation() {
    let fixture = Fixture::start().await;
    let sql = "PRAGMA writable_schema = on;
        UPDATE sqlite_schema SET sql = replace(sql, 'NOCASE', 'LOCALIZED')";
    create_corrupt_freelist(&fixture, "app.db", sql);
    let error = fixture.import_file("acme", "app.db").await.unwrap_err();
    assert_contains(&error, "two references to page 3");
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_a_stale_expression_index() {
    let fixture = Fixture::start().await;
    let sql = "PRAGMA writable_schema = on;
        UPDATE sqlite_schema SET sql = replace(sql, 'length(data)', 'octet_length(data)')";
    fixture.create_database("app.db", "", 10).execute_batch(sql).unwrap();
    let error = fixture.import_file("acme", "app.db").await.unwrap_err();
    assert_contains(&error, "missing from index t_length");
}

#[tokio::test(flavor = "multi_thread")]
async fn rebuild_the_stale_indexes_of_an_upload() {
    let fixture = Fixture::start().await;
    let sql = "CREATE TABLE \"it's\"(a); CREATE INDEX by_expression ON \"it's\"(round(a));
        CREATE TABLE generated(a, b AS (round(a)) UNIQUE);
        INSERT INTO \"it's\" VALUES (-1); INSERT INTO generated VALUES (-1);
        CREATE TABLE filtered AS SELECT -1 AS a; CREATE INDEX by_filter ON filtered(a) WHERE round(a) = 1;
        PRAGMA writable_schema = on; UPDATE sqlite_schema SET sql = replace(sql, 'round', 'abs')";
    fixture.create_database("app.db", "", 10).execute_batch(sql).unwrap();
    fixture.create_tenant("acme").await;
    let (path, body) =
        ("/v1/tenants/acme/branches/main/database", fs::read(fixture.get_path("app.db")).unwrap());
    let response = fixture.cluster.client.send_raw(Method::PUT, path, &[], body).await;
    response.unwrap().check_status().unwrap();
    let sql =
        "SELECT count(*) || (SELECT * FROM pragma_integrity_check) FROM \"it's\" WHERE abs(a) = 1";
    assert_eq!(fixture.query_text("acme", "main", sql).await, "1ok");
}

#[tokio::test(flavor = "multi_thread")]
async fn rebuild_a_stale_index_of_an_upload_with_an_application_collation_or_function() {
    let fixture = Fixture::start().await;
    for (tenant, index_target) in [
        ("collation", "items(name COLLATE rtrim)"),
        ("function", "items(lower(name))"),
        ("other-table", "labels(name COLLATE rtrim)"),
    ] {
        let sql = format!(
            "CREATE TABLE items(price, name); INSERT INTO items VALUES (-1, 'a');
             CREATE TABLE labels(name); CREATE INDEX by_price ON items(round(price));
             CREATE INDEX by_name ON {index_target};
             PRAGMA writable_schema = on; UPDATE sqlite_schema SET sql =
                 replace(replace(replace(sql, 'round', 'abs'), 'rtrim', 'localized'), 'lower', 'normalize')"
        );
        fixture.create_database(tenant, "", 10).execute_batch(&sql).unwrap();
        fixture.create_tenant(tenant).await;
        let path = format!("/v1/tenants/{tenant}/branches/main/database");
        let body = fs::read(fixture.get_path(tenant)).unwrap();
        let response = fixture.cluster.client.send_raw(Method::PUT, &path, &[], body).await;
        response.unwrap().check_status().unwrap();
        let sql = "SELECT count(*) || '' FROM items WHERE abs(price) = 1";
        assert_eq!(fixture.query_text(tenant, "main", sql).await, "1", "{tenant}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rebuild_a_stale_index_of_an_upload_with_an_unverifiable_full_text_index() {
    let fixture = Fixture::start().await;
    for (tenant, options) in
        [("compressed", "compress=trim, uncompress=trim"), ("partial", "content=items")]
    {
        let sql = format!(
            "CREATE TABLE items(price, name); INSERT INTO items VALUES (-1, 'a'), (2, 'b');
             CREATE INDEX by_price ON items(round(price));
             CREATE VIRTUAL TABLE item_names USING fts4(name, {options});
             INSERT INTO item_names(docid, name) VALUES (1, 'a');
             PRAGMA writable_schema = on;
             UPDATE sqlite_schema SET sql = replace(replace(sql, 'round', 'abs'), 'trim', 'convert_text')"
        );
        fixture.create_database(tenant, "", 10).execute_batch(&sql).unwrap();
        fixture.create_tenant(tenant).await;
        let path = format!("/v1/tenants/{tenant}/branches/main/database");
        let body = fs::read(fixture.get_path(tenant)).unwrap();
        let response = fixture.cluster.client.send_raw(Method::PUT, &path, &[], body).await;
        response.unwrap().check_status().unwrap();
        let sql = "SELECT count(*) || '' FROM items WHERE abs(price) = 1";
        assert_eq!(fixture.query_text(tenant, "main", sql).await, "1", "{tenant}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_live_pages_of_a_corrupt_freelist_in_a_commit() {
    let fixture = Fixture::start().await;
    create_corrupt_freelist(&fixture, "app.db", "CREATE TABLE sessions AS SELECT zeroblob(5000)");
    fixture.create_tenant("acme").await;
    let arguments = ["import", "acme", "main", "app.db", "--skip-integrity-check"];
    fixture.run_pagefork(&arguments).await.unwrap();
    // SQLite overwrites a row of the same size in place.
    let sql = "BEGIN; UPDATE documents SET body = upper(body); DELETE FROM sessions; COMMIT";
    fixture.cluster.client.execute_script("acme", "main", sql).await.unwrap();
    let body = fixture.query_text("acme", "main", "SELECT body FROM documents").await;
    assert_eq!(body.matches('X').count(), 5000);
}

/// The transaction uses up the first trunk page, and so writes the second, which references a live page.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs sqlite3"]
async fn keep_live_pages_of_a_corrupt_freelist_in_an_extension_commit() {
    const PAGE_BYTES: usize = 512;
    let fixture = Fixture::start().await;
    let script = "PRAGMA page_size = 512; CREATE TABLE padding AS SELECT zeroblob(70000);
        CREATE TABLE documents AS SELECT format('%.5000c', 'x') AS body; DELETE FROM padding";
    let path = fixture.get_path("app.db");
    Connection::open(&path).unwrap().execute_batch(script).unwrap();
    let mut bytes = fs::read(&path).unwrap();
    let follow_pointer = |offset: usize| {
        (u32::from_be_bytes(*bytes[offset..].first_chunk().unwrap()) as usize - 1) * PAGE_BYTES
    };
    let second_trunk_offset = follow_pointer(follow_pointer(32));
    let last_page_number = (bytes.len() / PAGE_BYTES) as u32;
    bytes[second_trunk_offset + 200..][..4].copy_from_slice(&last_page_number.to_be_bytes());
    fs::write(path, bytes).unwrap();
    let token = fixture.create_tenant("acme").await;
    let arguments = ["import", "acme", "main", "app.db", "--skip-integrity-check"];
    fixture.run_pagefork(&arguments).await.unwrap();
    let url = fixture.cluster.client.get_branch("acme", "main").await.unwrap().url;
    let sql = "INSERT INTO padding VALUES (zeroblob(20000))";
    run_sqlite_shell(&url, &token, "", sql).await.unwrap();
    assert_intact_document(&fixture).await;
}

/// The transaction takes one of two references to a page, after which the freelist looks consistent.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs sqlite3"]
async fn keep_live_pages_of_an_inconsistent_freelist_in_an_extension_commit() {
    const PAGE_BYTES: usize = 512;
    let fixture = Fixture::start().await;
    let script = "PRAGMA page_size = 512; CREATE TABLE padding AS SELECT zeroblob(9000) AS body;
        CREATE TABLE documents AS SELECT format('%.5000c', 'x') AS body; DELETE FROM padding";
    let path = fixture.get_path("app.db");
    Connection::open(&path).unwrap().execute_batch(script).unwrap();
    let mut bytes = fs::read(&path).unwrap();
    let trunk_number = u32::from_be_bytes(*bytes[32..].first_chunk().unwrap()) as usize;
    let last_page_number = (bytes.len() / PAGE_BYTES) as u32;
    let (leaves, _) = bytes[(trunk_number - 1) * PAGE_BYTES + 8..].as_chunks_mut();
    (leaves[4], leaves[5]) = (leaves[0], last_page_number.to_be_bytes());
    fs::write(path, bytes).unwrap();
    let token = fixture.create_tenant("acme").await;
    let arguments = ["import", "acme", "main", "app.db", "--skip-integrity-check"];
    fixture.run_pagefork(&arguments).await.unwrap();
    let url = fixture.cluster.client.get_branch("acme", "main").await.unwrap().url;
    let sql = "INSERT INTO padding VALUES (format('%.600c', 'y'))";
    run_sqlite_shell(&url, &token, "", sql).await.unwrap();
    assert_intact_document(&fixture).await;
    assert_eq!(
        fixture.query_text("acme", "main", "SELECT body FROM padding").await,
        "y".repeat(600)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn report_a_version_dependent_index_that_needs_the_application() {
    let fixture = Fixture::start().await;
    for (name, key, is_accepted) in [
        ("function", "upper(round(price, 2))", false),
        ("collation", "round(price, 2), name COLLATE rtrim", false),
        ("portable", "upper(name)", true),
    ] {
        let sql = format!(
            "CREATE TABLE items AS SELECT 1.005 AS price, 'a' AS name; CREATE INDEX computed ON items({key});
             PRAGMA writable_schema = on;
             UPDATE sqlite_schema SET sql = replace(replace(sql, 'rtrim', 'localized'), 'upper', 'normalize')"
        );
        fixture.create_database(name, "", 1).execute_batch(&sql).unwrap();
        for result in
            [fixture.import_file(name, name).await.map(drop), upload_file(&fixture, name).await]
        {
            match is_accepted {
                true => result.unwrap(),
                false => assert_contains(&result.expect_err(name), "depends on the version"),
            }
        }
    }
}
