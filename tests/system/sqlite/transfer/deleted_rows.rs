//! A branch's bytes, which any of its tokens can export, contain no deleted row.

use std::fs;

use pagefork_sdk::Method;
use pagefork_test_support::{TEST_TIMEOUT, capture_output, get_extension_path, wait_until};
use tokio::{io::AsyncWriteExt, net::TcpStream, process::Command};

use crate::transfer::{fixture::*, full_text::upload_file};

/// Inserts in random order, which leaves copies of rows in the pages that they move out of.
const FILL_SQL: &str = "PRAGMA secure_delete = off;
    CREATE TABLE people(id INTEGER PRIMARY KEY, email UNIQUE);
    WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 10006)
    INSERT INTO people SELECT i * 7919 % 10007, format('%d%.*c@%s', i * 31 % 10007, i % 100, 'x',
        iif(i % 3, 'private', 'public')) FROM n;
    CREATE TABLE notes AS SELECT group_concat(email) FROM people;";
const DELETE_SQL: &str = "PRAGMA secure_delete = off;
    DELETE FROM people WHERE email LIKE '%@private'; DROP TABLE notes";
/// A new overflow page keeps the rest of a freed page that is still in the cache. The free pages of
/// `drafts` keep cells that point to such pages.
const LONG_ROWS_SQL: &str = "; BEGIN;
    CREATE TABLE drafts AS SELECT replace(hex(zeroblob(9000)), '00', '@private') FROM people LIMIT 20;
    CREATE TABLE letters(body PRIMARY KEY, copy); DROP TABLE drafts;
    INSERT INTO letters SELECT format('%.*c', 17000 + id * 1001, 'x'), id FROM people ORDER BY id LIMIT 9;
    COMMIT";

async fn check_export(fixture: &Fixture, tenant: &str) {
    fixture.run_pagefork(&["export", tenant, "main", "out.db", "--force", "--raw"]).await.unwrap();
    let bytes = fs::read(fixture.get_path("out.db")).unwrap();
    assert_eq!(bytes.windows(8).filter(|text| text == b"@private").count(), 0, "{tenant}");
    let sql = "SELECT count(*) || (SELECT * FROM pragma_integrity_check) FROM people
        WHERE email LIKE '%@public'";
    assert_eq!(fixture.query_text(tenant, "main", sql).await, "3335ok", "{tenant}");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs sqlite3"]
async fn erase_rows_deleted_through_hrana_and_the_extension() {
    let fixture = Fixture::start().await;
    let client = &fixture.cluster.client;
    fixture.create_tenant("hrana").await;
    client.execute_script("hrana", "main", &[FILL_SQL, DELETE_SQL].concat()).await.unwrap();
    check_export(&fixture, "hrana").await;

    // The pages are in a spill file at the commit. Those of the second size span several stored pages.
    for page_size in [4096, 16_384] {
        let tenant = &format!("spilled-{page_size}");
        fixture.create_tenant(tenant).await;
        let script = format!(
            "PRAGMA page_size = {page_size}; BEGIN; {FILL_SQL} {DELETE_SQL};
             CREATE TABLE padding AS SELECT zeroblob(8000000); COMMIT"
        );
        client.execute_script(tenant, "main", &script).await.unwrap();
        check_export(&fixture, tenant).await;
    }

    // An attached branch has the `secure_delete` of the local database.
    let token = fixture.create_tenant("attached").await;
    client.execute_script("attached", "main", FILL_SQL).await.unwrap();
    let url = client.get_branch("attached", "main").await.unwrap().url;
    let attached_sql = LONG_ROWS_SQL.replace("CREATE TABLE ", "CREATE TABLE branch.");
    let mut shell = Command::new("sqlite3");
    shell.env("PAGEFORK_TOKEN", token).args([
        ":memory:",
        &format!(".load {}", get_extension_path()),
        &format!("ATTACH 'file:{url}?vfs=pagefork' AS branch; {DELETE_SQL}{attached_sql}"),
    ]);
    capture_output(&mut shell).await.unwrap();
    check_export(&fixture, "attached").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn erase_rows_deleted_before_an_import() {
    let fixture = Fixture::start().await;
    for (page_size, auto_vacuum) in
        [(512, "INCREMENTAL"), (1024, "INCREMENTAL"), (4096, "NONE"), (65_536, "NONE")]
    {
        let [name, rest_tenant] = ["command", "rest"].map(|route| format!("{route}-{page_size}"));
        let settings =
            format!("PRAGMA page_size = {page_size}; PRAGMA auto_vacuum = {auto_vacuum}");
        let local = fixture.create_database(&name, &settings, 1);
        local.execute_batch(&[FILL_SQL, DELETE_SQL, LONG_ROWS_SQL].concat()).unwrap();
        fixture.import_file(&name, &name).await.unwrap();
        check_export(&fixture, &name).await;

        let unchecked_tenant = &format!("unchecked-{page_size}");
        fixture.create_tenant(unchecked_tenant).await;
        let arguments = ["import", unchecked_tenant, "main", &name, "--skip-integrity-check"];
        fixture.run_pagefork(&arguments).await.unwrap();
        check_export(&fixture, unchecked_tenant).await;

        fixture.create_tenant(&rest_tenant).await;
        let path = format!("/v1/tenants/{rest_tenant}/branches/main/database");
        let body = fs::read(fixture.get_path(&name)).unwrap();
        let response = fixture.cluster.client.send_raw(Method::PUT, &path, &[], body).await;
        response.unwrap().check_status().unwrap();
        check_export(&fixture, &rest_tenant).await;
    }
}

/// SQLite does not journal free pages, so a rollback to a savepoint does not restore their zeros.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs sqlite3"]
async fn erase_free_pages_that_a_rolled_back_statement_filled() {
    const ROLLBACK_SQL: &str =
        "BEGIN; SAVEPOINT copy; CREATE TABLE copies AS SELECT email FROM people;
        ROLLBACK TO copy; PRAGMA user_version = 1; COMMIT";
    let fixture = Fixture::start().await;
    let client = &fixture.cluster.client;
    for tenant in ["hrana", "extension"] {
        let token = fixture.create_tenant(tenant).await;
        let script = format!(
            "{FILL_SQL} CREATE TABLE padding AS SELECT zeroblob(1000000); DROP TABLE padding"
        );
        client.execute_script(tenant, "main", &script).await.unwrap();
        if tenant == "hrana" {
            client.execute_script(tenant, "main", ROLLBACK_SQL).await.unwrap();
        } else {
            let url = client.get_branch(tenant, "main").await.unwrap().url;
            let mut shell = Command::new("sqlite3");
            shell.env("PAGEFORK_TOKEN", token).args([
                ":memory:",
                &format!(".load {}", get_extension_path()),
                &format!(".open file:{url}?vfs=pagefork"),
                ROLLBACK_SQL,
            ]);
            capture_output(&mut shell).await.unwrap();
        }
        client.execute_script(tenant, "main", DELETE_SQL).await.unwrap();
        check_export(&fixture, tenant).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn erase_free_pages_of_an_upload_after_a_disconnect() {
    let fixture = Fixture::start().await;
    let (token, client) = (fixture.create_tenant("acme").await, &fixture.cluster.client);
    let padding_sql =
        "; CREATE TABLE padding AS SELECT replace(hex(zeroblob(4000000)), '00', '@private');
        DROP TABLE padding";
    let script = [FILL_SQL, DELETE_SQL, padding_sql].concat();
    fixture.create_database("app.db", "", 1).execute_batch(&script).unwrap();
    let body = fs::read(fixture.get_path("app.db")).unwrap();
    let head = format!(
        "PUT /v1/tenants/acme/branches/main/database HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\
         Content-Length: {}\r\n\r\n",
        body.len()
    );
    let mut socket = TcpStream::connect(&client.get_url()["http://".len()..]).await.unwrap();
    socket.write_all(&[head.as_bytes(), &body].concat()).await.unwrap();
    let is_committed = async || client.get_branch("acme", "main").await.unwrap().logical_bytes > 0;
    wait_until(is_committed, TEST_TIMEOUT).await;
    drop(socket);
    let is_erased = async || {
        fixture
            .run_pagefork(&["export", "acme", "main", "out.db", "--force", "--raw"])
            .await
            .unwrap();
        !String::from_utf8_lossy(&fs::read(fixture.get_path("out.db")).unwrap())
            .contains("@private")
    };
    wait_until(is_erased, TEST_TIMEOUT).await;
}

/// The new table's root page is a leaf of the last of several trunks.
#[tokio::test(flavor = "multi_thread")]
async fn erase_a_rolled_back_root_page_with_auto_vacuum() {
    let fixture = Fixture::start().await;
    let schema = "PRAGMA page_size = 1024; PRAGMA auto_vacuum = incremental;
        CREATE TABLE padding AS SELECT zeroblob(1000000); INSERT INTO padding VALUES (zeroblob(5000));
        DELETE FROM padding WHERE rowid = 2; DELETE FROM padding";
    rusqlite::Connection::open(fixture.get_path("app.db")).unwrap().execute_batch(schema).unwrap();
    fixture.import_file("acme", "app.db").await.unwrap();
    let sql = "BEGIN; SAVEPOINT copy; CREATE TABLE copies AS SELECT '@private' AS email;
        ROLLBACK TO copy; PRAGMA user_version = 1; COMMIT";
    fixture.cluster.client.execute_script("acme", "main", sql).await.unwrap();
    fixture.run_pagefork(&["export", "acme", "main", "export.db", "--raw"]).await.unwrap();
    let bytes = std::fs::read(fixture.get_path("export.db")).unwrap();
    assert!(!bytes.windows(8).any(|window| window == b"@private"));
}

/// A page that the transaction has freed keeps its rolled-back content when it becomes an overflow page.
#[tokio::test(flavor = "multi_thread")]
async fn erase_rolled_back_rows_after_the_end_of_a_long_row() {
    let format_insert = |table: &str, word: &str, word_count: usize, row_count: usize| {
        format!(
            "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {row_count})
             INSERT INTO {table} SELECT replace(hex(zeroblob({word_count})), '00', '{word}') FROM n;"
        )
    };
    let fixture = Fixture::start().await;
    for page_size in [1024, 4096, 16_384] {
        let tenant = &format!("pages-{page_size}");
        fixture.create_tenant(tenant).await;
        let script = [
            &format!(
                "PRAGMA page_size = {page_size}; CREATE TABLE secrets(a); CREATE TABLE notes(a);"
            ),
            &format_insert("secrets", "SECRET", page_size / 2, 20),
            &format_insert("notes", "filler", page_size / 2, 100),
            "DELETE FROM notes; BEGIN; SAVEPOINT attempt;",
            &format_insert("notes", "filler", page_size / 2, 20),
            "DELETE FROM notes; INSERT INTO notes SELECT a FROM secrets; ROLLBACK TO attempt;",
            &format_insert("notes", "public", page_size / 6 + 10, 100),
            "COMMIT; DELETE FROM secrets",
        ];
        fixture.cluster.client.execute_script(tenant, "main", &script.concat()).await.unwrap();
        fixture
            .run_pagefork(&["export", tenant, "main", "out.db", "--force", "--raw"])
            .await
            .unwrap();
        let bytes = fs::read(fixture.get_path("out.db")).unwrap();
        assert_eq!(bytes.windows(6).filter(|text| text == b"SECRET").count(), 0, "{tenant}");
        let sql = "SELECT count(*) || (SELECT * FROM pragma_integrity_check) FROM notes
            WHERE replace(a, 'public', '') = ''";
        assert_eq!(fixture.query_text(tenant, "main", sql).await, "100ok", "{tenant}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn store_no_deleted_row_at_any_position_of_an_upload() {
    let fixture = Fixture::start().await;
    let script = [FILL_SQL, DELETE_SQL, LONG_ROWS_SQL].concat();
    fixture.create_database("app", "", 1).execute_batch(&script).unwrap();
    upload_file(&fixture, "app").await.unwrap();
    let branch = fixture.cluster.client.get_branch("app-upload", "main").await.unwrap();
    for lsn in (1..=branch.head_lsn).map(|lsn| lsn.to_string()) {
        let arguments = ["export", "app-upload", "main", &lsn, "--raw", "--lsn", &lsn];
        fixture.run_pagefork(&arguments).await.unwrap();
        let bytes = fs::read(fixture.get_path(&lsn)).unwrap();
        assert!(!bytes.windows(8).any(|window| window == b"@private"), "lsn={lsn}");
    }
}

/// Without a schema name, the pragma changes every database, and calls only the VFS of the main one.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs sqlite3"]
async fn keep_secure_delete_of_an_attached_branch_inside_a_transaction() {
    let fixture = Fixture::start().await;
    let (token, client) = (fixture.create_tenant("acme").await, &fixture.cluster.client);
    client.execute_script("acme", "main", FILL_SQL).await.unwrap();
    let url = client.get_branch("acme", "main").await.unwrap().url;
    let long_rows_sql = (LONG_ROWS_SQL.replace("CREATE TABLE ", "CREATE TABLE branch."))
        .replace("BEGIN", "PRAGMA branch.secure_delete; PRAGMA main.secure_delete");
    let mut shell = Command::new("sqlite3");
    shell.env("PAGEFORK_TOKEN", token).args([
        ":memory:",
        &format!(".load {}", get_extension_path()),
        &format!("ATTACH 'file:{url}?vfs=pagefork' AS branch; BEGIN IMMEDIATE; {DELETE_SQL}{long_rows_sql}"),
    ]);
    assert_eq!(capture_output(&mut shell).await.unwrap(), "0\n1\n0\n");
    check_export(&fixture, "acme").await;
}
