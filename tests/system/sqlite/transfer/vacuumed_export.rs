//! A default export has the branch's rows, and none of the deleted values that SQLite keeps in live rows.

use std::fs;

use pagefork_test_support::assert_contains;
use rusqlite::{Connection, functions::FunctionFlags};

use crate::transfer::fixture::*;

const NUMBERS: &str = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 200)";

async fn export_branch(fixture: &Fixture, tenant: &str, options: &[&str]) -> Vec<u8> {
    let mut command = fixture.create_command(&["export", tenant, "main", "-"]);
    let output = command.args(options).output().await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    output.stdout
}

#[tokio::test(flavor = "multi_thread")]
async fn omit_deleted_values_of_indexes_and_statistics() {
    let fixture = Fixture::start().await;
    let fill_table = |value: &str| {
        format!("{NUMBERS} INSERT INTO t(rowid, body) SELECT i, {value} FROM n; ANALYZE")
    };
    let (fill_sql, delete_sql) =
        (fill_table("iif(i = 7, 'kept', i || 'wxyz')"), "DELETE FROM t WHERE rowid <> 7");
    let mut scripts = Vec::from_iter(
        ["fts3(body)", "FTS4(body)", "fts5(body)", "fts5(body, content='', contentless_delete=1); INSERT INTO t(t, rank) VALUES ('deletemerge', 0)"]
            .map(|module| format!("CREATE VIRTUAL TABLE t USING {module}; {fill_sql}; {delete_sql}")),
    );
    scripts.push(format!("CREATE TABLE t(body UNIQUE); {fill_sql}; {delete_sql}"));
    scripts.push(format!(
        "CREATE VIRTUAL TABLE t USING fts5(body, content=''); {fill_sql};
        {NUMBERS} INSERT INTO t(t, rowid, body) SELECT 'delete', i, i || 'wxyz' FROM n WHERE i <> 7"
    ));
    scripts.push(format!(
        "CREATE VIRTUAL TABLE t USING rtree_i32(id, minimum, body, +label); {}; {delete_sql}",
        fill_table(&format!("iif(i = 7, 1, {})", u32::from_be_bytes(*b"wxyz")))
    ));
    // The prefix index ends as one segment with a delete marker.
    scripts.push(String::from(
        "CREATE VIRTUAL TABLE t USING fts4(body, prefix=4);
        INSERT INTO t(rowid, body) VALUES (1, 'wxyz');
        REPLACE INTO t(rowid, body) VALUES (7, 'kept');
        DELETE FROM t WHERE rowid = 1;
        INSERT INTO t(t) VALUES ('merge=10,2')",
    ));
    for (index, script) in scripts.iter().enumerate() {
        let tenant = &format!("tenant-{index}");
        fixture.create_tenant(tenant).await;
        assert!(export_branch(&fixture, tenant, &[]).await.is_empty());
        fixture.cluster.client.execute_script(tenant, "main", script).await.unwrap();
        let has_deleted_value = |bytes: &[u8]| bytes.windows(4).any(|window| window == b"wxyz");
        assert!(has_deleted_value(&export_branch(&fixture, tenant, &["--raw"]).await), "{script}");
        let bytes = export_branch(&fixture, tenant, &[]).await;
        assert!(!has_deleted_value(&bytes), "{script}");

        fixture.run_pagefork(&["export", tenant, "main", tenant]).await.unwrap();
        assert!(fs::read(fixture.get_path(tenant)).unwrap() == bytes);
        let sql = "SELECT group_concat(rowid) || (SELECT * FROM pragma_integrity_check) FROM t";
        let copy = Connection::open(fixture.get_path(tenant)).unwrap();
        assert_eq!(copy.query_row(sql, [], |row| row.get(0)), Ok("7ok".to_owned()), "{script}");
    }
    assert_eq!(list_files(fixture.directory.path()).len(), scripts.len());
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_rowids_settings_and_indexes_that_need_the_application() {
    const SUMMARY_SQL: &str = "SELECT concat_ws(' ', (SELECT group_concat(rowid || a) FROM plain),
        (SELECT group_concat(rowid || name || stored) FROM items), (SELECT group_concat(name) FROM keyed),
        (SELECT group_concat(sql ORDER BY name) FROM sqlite_schema), (SELECT seq FROM sqlite_sequence),
        user_version, application_id, page_size, auto_vacuum, encoding, integrity_check)
        FROM pragma_user_version, pragma_application_id, pragma_page_size, pragma_auto_vacuum,
            pragma_encoding, pragma_integrity_check";
    let fixture = Fixture::start().await;
    let summarize_after = |name: &str, sql: &str| {
        let connection = Connection::open(fixture.get_path(name)).unwrap();
        connection.create_collation("reversed", |left, right| right.cmp(left)).unwrap();
        for name in ["fold_case", "check_name", "compute_label"] {
            let flags = FunctionFlags::SQLITE_DETERMINISTIC;
            let result = connection.create_scalar_function(name, 1, flags, |call| {
                Ok(call.get::<String>(0)?.to_uppercase())
            });
            result.unwrap();
        }
        connection.execute_batch(sql).unwrap();
        connection.query_row(SUMMARY_SQL, [], |row| row.get::<_, String>(0)).unwrap()
    };
    let script = format!(
        r#"PRAGMA page_size = 1024; PRAGMA auto_vacuum = incremental; PRAGMA encoding = 'UTF-16le';
        PRAGMA user_version = 5; PRAGMA application_id = 6;
        CREATE TABLE plain(a CHECK (a <> "text"), b AS (a + 1), c DEFAULT (random()));
        {NUMBERS} INSERT INTO plain(rowid, a) SELECT 3 * i, i FROM n;
        CREATE TABLE items(name TEXT COLLATE reversed UNIQUE CHECK (check_name(name) <> ''),
            stored AS (compute_label(name)) STORED);
        CREATE INDEX folded ON items(fold_case(name)) WHERE fold_case(name) <> 'A';
        INSERT INTO items(rowid, name) SELECT rowid, 'a' || a FROM plain;
        CREATE TABLE keyed(name COLLATE reversed PRIMARY KEY) WITHOUT ROWID;
        INSERT INTO keyed SELECT name FROM items;
        CREATE TABLE counted(id INTEGER PRIMARY KEY AUTOINCREMENT);
        INSERT INTO counted VALUES (1), (9); DELETE FROM counted WHERE id = 9;
        PRAGMA writable_schema = on;
        INSERT INTO sqlite_schema VALUES ('table', 'v', 'v', 0, 'CREATE VIRTUAL TABLE v USING vectors(a)')"#
    );
    let expected_summary = summarize_after("app.db", &script);
    fixture.import_file("acme", "app.db").await.unwrap();
    fs::create_dir(fixture.get_path("a ?#%é")).unwrap();
    fixture.run_pagefork(&["export", "acme", "main", "a ?#%é/out.db"]).await.unwrap();
    assert_eq!(summarize_after("a ?#%é/out.db", ""), expected_summary);
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_full_text_tables_that_need_the_application() {
    const REPLACE_NAMES: &str = "UPDATE sqlite_schema SET sql = replace(replace(sql, ?, ?), ?, ?)";
    let fixture = Fixture::start().await;
    let replace_names = |file_name: &str, names: [&str; 4]| {
        let connection = Connection::open(fixture.get_path(file_name)).unwrap();
        connection.execute_batch("PRAGMA writable_schema = on").unwrap();
        connection.execute(REPLACE_NAMES, names).unwrap();
    };
    let summarize_file = |file_name: &str| -> String {
        let sql = "SELECT concat_ws(' ', (SELECT * FROM pragma_integrity_check),
            (SELECT group_concat(rowid) FROM t WHERE t MATCH 'kept'),
            (SELECT group_concat(rowid) FROM t WHERE t MATCH 'kept*'),
            (SELECT group_concat(sql ORDER BY name) FROM sqlite_schema))";
        let connection = Connection::open(fixture.get_path(file_name)).unwrap();
        connection.query_row(sql, [], |row| row.get(0)).unwrap()
    };
    let modules = [
        "fts3(body, tokenize porter)",
        "fts4(body, tokenize=porter, prefix='2,4', order=DESC)",
        "fts4(body, tokenize=porter, prefix=4, languageid=language)",
        "fts4(content=documents)",
        "fts5(body, tokenize=porter)",
    ];
    for (index, module) in modules.iter().enumerate() {
        let (tenant, output_name) = (&format!("tenant-{index}"), &format!("{index}.db"));
        let script = format!(
            "CREATE TABLE notes AS {NUMBERS} SELECT iif(i % 9, 'kept', 'wxyz') AS body FROM n;
            CREATE VIEW documents AS SELECT rowid AS rowid, lower(body) AS body FROM notes;
            CREATE VIRTUAL TABLE t USING {module};
            INSERT INTO t(_rowid_, body) SELECT rowid, body FROM notes WHERE rowid <= 100;
            INSERT INTO t(t) VALUES ('rebuild');
            REPLACE INTO t(_rowid_, body) VALUES (300, 'kept');
            DELETE FROM t WHERE body = 'wxyz'; DELETE FROM notes WHERE body = 'wxyz'"
        );
        Connection::open(fixture.get_path(tenant)).unwrap().execute_batch(&script).unwrap();
        let expected_summary = summarize_file(tenant);
        replace_names(tenant, ["porter", "custom", "lower", "fold_case"]);
        fixture.import_file(tenant, tenant).await.unwrap();
        let bytes = export_branch(&fixture, tenant, &[]).await;
        assert!(!bytes.windows(4).any(|window| window == b"wxyz"), "{module}");
        fs::write(fixture.get_path(output_name), bytes).unwrap();
        replace_names(output_name, ["custom", "porter", "fold_case", "lower"]);
        assert_eq!(summarize_file(output_name), expected_summary, "{module}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn name_raw_option_if_deleted_values_cannot_be_removed() {
    let fixture = Fixture::start().await;
    let sql = "CREATE VIRTUAL TABLE search USING fts4(body); DROP TABLE search_segdir";
    fixture.create_database("app.db", "", 1).execute_batch(sql).unwrap();
    fixture.create_tenant("acme").await;
    let arguments = ["import", "acme", "main", "app.db", "--skip-integrity-check"];
    fixture.run_pagefork(&arguments).await.unwrap();
    let files = list_files(fixture.directory.path());
    let error = fixture.run_pagefork(&["export", "acme", "main", "out.db"]).await.unwrap_err();
    assert_contains(&error, "--raw");
    assert_contains(&error, "search_segdir");
    assert_eq!(list_files(fixture.directory.path()), files);
    fixture.run_pagefork(&["export", "acme", "main", "out.db", "--raw"]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_rowids_in_a_legacy_schema_format() {
    let fixture = Fixture::start().await;
    let local = Connection::open(fixture.get_path("app.db")).unwrap();
    local
        .set_db_config(rusqlite::config::DbConfig::SQLITE_DBCONFIG_LEGACY_FILE_FORMAT, true)
        .unwrap();
    let script = "CREATE TABLE t(body); CREATE INDEX by_body ON t(body DESC); INSERT INTO t(rowid) VALUES (7)";
    local.execute_batch(script).unwrap();
    fixture.import_file("acme", "app.db").await.unwrap();
    fixture.run_pagefork(&["export", "acme", "main", "copy.db"]).await.unwrap();
    let copy = Connection::open(fixture.get_path("copy.db")).unwrap();
    assert_eq!(copy.query_row("SELECT rowid FROM t", [], |row| row.get(0)), Ok(7));
}

/// An interior page of a table keeps the rowids of deleted rows as separators.
#[tokio::test(flavor = "multi_thread")]
async fn omit_deleted_rowids_with_any_schema() {
    // The varint of each deleted rowid ends in these bytes.
    const SUFFIX: [u8; 4] = [0xd5, 0xaa, 0xd5, 0x2a];
    let fixture = Fixture::start().await;
    let suffix = SUFFIX.iter().fold(0, |value, byte| value << 7 | i64::from(byte & 0x7f));
    let open_database = |name: &str| {
        let connection = Connection::open(fixture.get_path(name)).unwrap();
        connection.create_collation("reversed", |left, right| right.cmp(left)).unwrap();
        connection
    };
    for (name, is_legacy, settings, collation) in [
        ("legacy", true, "", "binary"),
        ("collation", false, "", "reversed"),
        ("auto-vacuum", false, "PRAGMA auto_vacuum = full; PRAGMA encoding = utf16;", "reversed"),
    ] {
        let local = open_database(name);
        let option = rusqlite::config::DbConfig::SQLITE_DBCONFIG_LEGACY_FILE_FORMAT;
        local.set_db_config(option, is_legacy).unwrap();
        let script = format!(
            "{settings} CREATE TABLE cards (number INTEGER PRIMARY KEY, note);
            WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 2000)
            INSERT INTO cards SELECT (i << 28) + {suffix} * (i * i / 97 % 2), format('%.*c', 100 + i % 7, 'x') FROM n;
            CREATE TABLE words (word COLLATE {collation} PRIMARY KEY, body) WITHOUT ROWID;
            CREATE INDEX by_body ON words (body DESC);
            INSERT INTO words SELECT 'w' || (number >> 28), note || (number >> 28) FROM cards"
        );
        local.execute_batch(&script).unwrap();
        fixture.import_file(name, name).await.unwrap();
        let sql = "DELETE FROM cards WHERE number & 0xfffffff";
        fixture.cluster.client.execute_sql(name, "main", sql).await.unwrap();
        for (options, has_deleted_rowid) in [(&["--raw"][..], true), (&[], false)] {
            let arguments = [&["export", name, "main", "copy.db", "--force"], options].concat();
            fixture.run_pagefork(&arguments).await.unwrap();
            let bytes = fs::read(fixture.get_path("copy.db")).unwrap();
            assert_eq!(bytes.windows(4).any(|it| it == SUFFIX), has_deleted_rowid, "{name}");
            let sql = "SELECT group_concat(integrity_check) || (SELECT count(*) FROM words) FROM pragma_integrity_check";
            let result = open_database("copy.db").query_row(sql, [], |row| row.get(0));
            assert_eq!(result, Ok("ok2000".to_owned()), "{name}");
        }
    }
}
