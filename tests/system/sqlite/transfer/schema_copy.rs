//! A schema-only branch has exactly its parent's definitions and file settings, and no rows.

use rusqlite::{Connection, functions::FunctionFlags};

use crate::transfer::fixture::*;

const SUMMARY_SQL: &str =
    "SELECT concat_ws(' ', user_version, application_id, page_size, auto_vacuum,
        encoding, integrity_check,
        (SELECT group_concat(concat(type, name, tbl_name, sql) ORDER BY name) FROM sqlite_schema
            WHERE name NOT GLOB 'sqlite_stat*'))
    FROM pragma_user_version, pragma_application_id, pragma_page_size, pragma_auto_vacuum,
        pragma_encoding, pragma_integrity_check";
const SETTINGS: &str = "PRAGMA page_size = 1024; PRAGMA auto_vacuum = incremental;
    PRAGMA encoding = 'UTF-16be'; PRAGMA user_version = 5; PRAGMA application_id = -6;";
const SCHEMA: &str = "CREATE TABLE items (\r\nid INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT UNIQUE) STRICT;
    CREATE TABLE keyed (name PRIMARY KEY, code UNIQUE) WITHOUT ROWID;
    CREATE INDEX folded ON items (fold_case(name)) -- comment\n;
    CREATE VIEW lines AS SELECT 'a\r\nb';
    CREATE TRIGGER copy_name AFTER INSERT ON items BEGIN INSERT INTO keyed VALUES (new.name, 1); END;
    CREATE TABLE posts_content (body);
    CREATE VIRTUAL TABLE posts USING fts5(body, content=posts_content);
    INSERT INTO posts(posts, rank) VALUES ('rank', 'bm25(2.0)');
    CREATE VIRTUAL TABLE terms USING fts5(body, content='', contentless_delete=1);
    CREATE VIRTUAL TABLE notes USING fts4(body);
    CREATE VIRTUAL TABLE boxes USING rtree(id, minimum, maximum);";
const ROWS: &str = "INSERT INTO items(name) VALUES ('a'); INSERT INTO posts_content VALUES ('a');
    INSERT INTO posts(rowid, body) VALUES (1, 'a'); INSERT INTO notes VALUES ('a');
    INSERT INTO terms(rowid, body) VALUES (1, 'a'), (2, 'a'); DELETE FROM terms WHERE rowid = 1;
    INSERT INTO boxes VALUES (1, 2, 3); ANALYZE;";
const ROW_SUMMARY_SQL: &str =
    "SELECT group_concat(concat_ws(' ', items.id, posts.rank, terms.rowid, notes.rowid, maximum))
    FROM items, keyed, posts('a'), terms('a'), notes, boxes";

fn open_database(fixture: &Fixture, name: &str) -> Connection {
    let connection = Connection::open(fixture.get_path(name)).unwrap();
    let flags = FunctionFlags::SQLITE_DETERMINISTIC;
    connection.create_scalar_function("fold_case", 1, flags, |call| call.get::<String>(0)).unwrap();
    connection
}

#[tokio::test(flavor = "multi_thread")]
async fn copy_the_exact_schema_and_settings() {
    let fixture = Fixture::start().await;
    for (name, schema, rows, row_summary_sql) in [
        ("full", SCHEMA, ROWS, ROW_SUMMARY_SQL),
        ("dropped", "CREATE TABLE t(a); DROP TABLE t;", "", SUMMARY_SQL),
    ] {
        let source = open_database(&fixture, name);
        source.execute_batch(&[SETTINGS, schema, rows].concat()).unwrap();
        fixture.import_file(name, name).await.unwrap();
        fixture.run_pagefork(&["branch", "create", name, "copy", "--schema-only"]).await.unwrap();
        fixture
            .run_pagefork(&["export", name, "copy", "out.db", "--raw", "--force"])
            .await
            .unwrap();
        let copy = open_database(&fixture, "out.db");
        copy.execute_batch(rows).unwrap();
        for sql in [SUMMARY_SQL, row_summary_sql] {
            let [summary, expected_summary] = [&copy, &source]
                .map(|it| it.query_row(sql, [], |row| row.get::<_, String>(0)).unwrap());
            assert_eq!(summary, expected_summary);
        }
    }
}
