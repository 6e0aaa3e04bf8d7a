//! Full-text indexes that differ from their content.

use std::fs;

use pagefork_sdk::Method;
use pagefork_test_support::assert_contains;

use crate::transfer::fixture::*;

/// The text to which earlier versions of SQLite convert `rating`.
const OLD_TEXT: &str = "printf('%!.15g', rating)";

/// Creates the file `name` and its dump `name.sql`. The index has `rating_text` for the first two of three rows.
fn create_sources(fixture: &Fixture, name: &str, module: &str, rating_text: &str, final_sql: &str) {
    let script = format!(
        r#"CREATE TABLE "it's" (name, rating, language DEFAULT 0);
        INSERT INTO "it's" (name, rating) VALUES ('lamp', 1.5), ('desk', -13 / 3.0), ('sofa', 1 / 7.0);
        CREATE VIRTUAL TABLE search USING {module};
        INSERT INTO search (rowid, name, rating) SELECT rowid, name, {rating_text} FROM "it's" LIMIT 2;
        {final_sql}"#
    );
    fixture.create_database(name, "", 1).execute_batch(&script).unwrap();
    fs::write(fixture.get_path(&format!("{name}.sql")), script).unwrap();
}

pub async fn upload_file(fixture: &Fixture, name: &str) -> Result<(), String> {
    fixture.create_tenant(&format!("{name}-upload")).await;
    let path = format!("/v1/tenants/{name}-upload/branches/main/database");
    let body = fs::read(fixture.get_path(name)).unwrap();
    let response = fixture.cluster.client.send_raw(Method::PUT, &path, &[], body).await;
    response.unwrap().check_status().map(drop).map_err(|error| error.to_string())
}

/// Returns the results for the file, its dump and its upload.
async fn import_sources(fixture: &Fixture, name: &str) -> [Result<(), String>; 3] {
    let dump_name = format!("{name}.sql");
    [
        fixture.import_file(name, name).await.map(drop),
        fixture.import_file(&dump_name, &dump_name).await.map(drop),
        upload_file(fixture, name).await,
    ]
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_only_stale_real_tokens_of_external_content() {
    let fixture = Fixture::start().await;
    for (name, module, options) in [
        ("default", "fts5", ""),
        ("trigram", "fts5", ", tokenize=trigram"),
        ("column", "fts5", ", detail=column, columnsize=0"),
        ("none", "fts5", ", detail=none"),
        ("tokenchars", "fts5", r#", detail=none, tokenize="ascii tokenchars '.-'""#),
        ("fts4", "fts4", ""),
    ] {
        let module = format!(r#"{module}(name, rating, content="it's"{options})"#);
        create_sources(&fixture, name, &module, OLD_TEXT, "");
        for result in import_sources(&fixture, name).await {
            assert_contains(&result.expect_err(name), "'rebuild'");
        }
        let name = format!("{name}-current");
        create_sources(&fixture, &name, &module, "rating", "");
        assert_eq!(import_sources(&fixture, &name).await, [Ok(()), Ok(()), Ok(())], "{name}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_only_stale_trigrams_of_an_index_without_positions() {
    let fixture = Fixture::start().await;
    for detail in ["column", "none"] {
        let module =
            format!(r#"fts5(name, rating, content="it's", tokenize=trigram, detail={detail})"#);
        for (rating_text, is_stale) in [(OLD_TEXT, true), ("rating", false)] {
            // Both texts of the second row have the same set of trigrams.
            let sql = format!(
                r#"UPDATE "it's" SET rating = 1.1 * 3 WHERE rowid = 3;
                INSERT INTO search (rowid, name, rating)
                SELECT rowid, name, {rating_text} FROM "it's" WHERE rowid = 3;"#
            );
            let name = format!("{detail}-{is_stale}");
            create_sources(&fixture, &name, &module, rating_text, &sql);
            for result in import_sources(&fixture, &name).await {
                match is_stale {
                    true => assert_contains(&result.expect_err(&name), "'rebuild'"),
                    false => result.unwrap(),
                }
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_only_stale_real_tokens_of_a_contentless_index() {
    const PRODUCT_SQL: &str = r#"UPDATE "it's" SET rating = 1.1 * 3 WHERE rowid = 3;
        INSERT INTO search (rowid, name, rating) VALUES (3, 'sofa', '3.3');"#;
    let fixture = Fixture::start().await;
    let rename_sql = r#"ALTER TABLE "it's" RENAME rating TO score;"#;
    for (name, options, rating_text, sql, is_stale) in [
        ("stale", "", OLD_TEXT, "", true),
        ("terms", ", detail=none", OLD_TEXT, "", true),
        ("renamed", "", OLD_TEXT, rename_sql, true),
        ("rounded", "", "rating", PRODUCT_SQL, false),
        ("current", "", "rating", "", false),
        ("deletable", ", contentless_delete=1", OLD_TEXT, "", false),
    ] {
        let module = format!("fts5(name, rating, content=''{options})");
        create_sources(&fixture, name, &module, rating_text, sql);
        let import_result = fixture.import_file(name, name).await.map(drop);
        for result in [import_result, upload_file(&fixture, name).await] {
            match is_stale {
                true => assert_contains(&result.expect_err(name), "has indexed real numbers"),
                false => result.expect(name),
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the stale index was accepted")]
async fn expect_failure_contentless_index_of_another_database_hides_stale_tokens() {
    let sql = "INSERT INTO search (rowid, rating) VALUES (4, printf('%!.15g', 2 / 3.0));";
    assert_upload_is_refused("fts5(name, rating, content='')", sql).await;
}

/// Also for the open cases of journal/bugs/import-export/import-accepts-stale-fts5-index.md. `final_sql` indexes a stale text.
async fn assert_upload_is_refused(module: &str, final_sql: &str) {
    let fixture = Fixture::start().await;
    create_sources(&fixture, "app", module, "rating", final_sql);
    upload_file(&fixture, "app").await.expect_err("the stale index was accepted");
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_stale_tokens_behind_a_content_view() {
    let sql = format!(
        r#"CREATE VIEW labels AS SELECT rowid, name, rating || ' stars' AS rating FROM "it's";
        INSERT INTO search (rowid, name, rating)
        SELECT rowid, name, {OLD_TEXT} || ' stars' FROM "it's" WHERE rowid = 3;"#
    );
    assert_upload_is_refused("fts5(name, rating, content=labels)", &sql).await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the stale index was accepted")]
async fn expect_failure_repeating_digits_hide_stale_trigrams() {
    let sql = format!(
        r#"INSERT INTO search (rowid, name, rating)
        SELECT rowid, name, {OLD_TEXT} FROM "it's" WHERE rowid = 3;"#
    );
    let module = r#"fts5(name, rating, content="it's", tokenize=trigram, detail=none)"#;
    assert_upload_is_refused(module, &sql).await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the stale index was accepted")]
async fn expect_failure_application_tokenizer_hides_stale_tokens() {
    let sql = format!(
        r#"INSERT INTO search (rowid, name, rating)
        SELECT rowid, name, {OLD_TEXT} FROM "it's" WHERE rowid = 3;
        PRAGMA writable_schema = on;
        UPDATE sqlite_schema SET sql = replace(sql, 'ascii', 'custom') WHERE name = 'search';"#
    );
    assert_upload_is_refused(r#"fts5(name, rating, content="it's", tokenize=ascii)"#, &sql).await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the stale index was accepted")]
async fn expect_failure_upload_misses_stale_fts4_tokens_after_the_lookup_limit() {
    let sql = format!(
        r#"WITH RECURSIVE ids (id) AS (VALUES (1) UNION ALL SELECT id + 1 FROM ids LIMIT 1000)
        INSERT INTO "it's" (name, rating) SELECT 'chair', 1 / 7.0 FROM ids;
        INSERT INTO search (rowid, name, rating)
        SELECT rowid, name, iif(rowid = 1003, {OLD_TEXT}, rating) FROM "it's" WHERE rowid > 2;"#
    );
    assert_upload_is_refused(r#"fts4(name, rating, content="it's")"#, &sql).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs sqlite3"]
async fn refuse_a_dump_without_rowids_if_an_index_may_refer_to_them() {
    const QUERY: &str = "SELECT notes.body FROM search JOIN notes ON notes.rowid = search.rowid
        WHERE search MATCH 'report'";
    let fixture = Fixture::start().await;
    for (module_name, module) in [
        ("external", "fts5(body, content='notes')"),
        ("view", "fts5(body, content=documents, content_rowid=number)"),
        ("contentless", "fts5(body, content='')"),
        ("external4", "fts4(body, content=notes)"),
        ("contentless4", "fts4(body, content='')"),
    ] {
        for (key_name, key_type, option, is_accepted) in [
            ("implicit", "TEXT", "", false),
            ("preserved", "TEXT", "--preserve-rowids", true),
            ("stored", "INTEGER", "", true),
        ] {
            let script = format!(
                "CREATE TABLE unused (a); CREATE TABLE notes (id {key_type} PRIMARY KEY, body);
                INSERT INTO notes VALUES (1, 'apple'), (2, 'report'), (3, 'report, private draft');
                DELETE FROM notes WHERE rowid = 1;
                CREATE VIEW numbered_notes AS SELECT rowid AS number, body FROM notes;
                CREATE VIEW documents AS SELECT * FROM numbered_notes;
                CREATE VIRTUAL TABLE search USING {module};
                INSERT INTO search (rowid, body) SELECT rowid, body FROM notes WHERE rowid = 2;"
            );
            let name = &format!("{module_name}-{key_name}");
            fs::write(fixture.get_path(name), create_dump(&script, option)).unwrap();
            let result = fixture.import_file(name, name).await;
            if is_accepted {
                result.expect(name);
                assert_eq!(fixture.query_text(name, "main", QUERY).await, "report");
            } else {
                assert_contains(&result.expect_err(name), "whose rowids the dump omits");
                let arguments = ["import", name, "main", name, "--skip-integrity-check"];
                fixture.run_pagefork(&arguments).await.unwrap();
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rebuild_a_trigram_index_with_another_text_of_a_real_number() {
    let fixture = Fixture::start().await;
    let script = "CREATE VIRTUAL TABLE search USING fts5(body, score, tokenize=trigram);
        INSERT INTO search VALUES ('banana', '0.3'); UPDATE search_content SET c1 = 0.1 + 0.2;";
    fs::write(fixture.get_path("app.sql"), script).unwrap();
    fixture.import_file("acme", "app.sql").await.unwrap();
    let sql = "SELECT body FROM search WHERE search MATCH '0004'";
    assert_eq!(fixture.query_text("acme", "main", sql).await, "banana");
}

#[tokio::test(flavor = "multi_thread")]
async fn ignore_real_numbers_in_unindexed_columns() {
    let fixture = Fixture::start().await;
    let sql = r#"UPDATE "it's" SET name = 'cable 3.3 m', rating = 1.1 * 3;
        INSERT INTO search (search) VALUES ('rebuild');"#;
    for (name, module) in [
        ("column", r#"fts5(name, "rating" UNINDEXED, detail=column, content="it's")"#),
        ("none", r#"fts5(detail=none, content="it's", name, rating unindexed)"#),
        ("fts4", r#"fts4(name, rating, notindexed=RATING, content="it's")"#),
    ] {
        create_sources(&fixture, name, module, "rating", sql);
        assert_eq!(import_sources(&fixture, name).await, [Ok(()), Ok(()), Ok(())], "{name}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn import_an_fts5_index_that_lags_its_external_content() {
    let fixture = Fixture::start().await;
    let update_sql = r#"UPDATE "it's" SET name = 'chair', rating = rating / 7;"#;
    create_sources(&fixture, "app", r#"fts5(name, rating, content="it's")"#, "rating", update_sql);
    assert_eq!(import_sources(&fixture, "app").await, [Ok(()), Ok(()), Ok(())]);
}

#[tokio::test(flavor = "multi_thread")]
async fn import_a_partial_fts4_index_unless_another_table_is_corrupt() {
    let fixture = Fixture::start().await;
    let module = "FTS4(CONTENT='it''s', prefix=\"1,2\", languageid=language)";
    create_sources(&fixture, "intact", module, "rating", "");
    assert_eq!(import_sources(&fixture, "intact").await, [Ok(()), Ok(()), Ok(())]);
    let sql = "SELECT group_concat(name) FROM search WHERE search MATCH 'lamp OR sofa'";
    assert_eq!(fixture.query_text("intact", "main", sql).await, "lamp");

    let sql = "CREATE VIRTUAL TABLE notes USING fts4(body); INSERT INTO notes VALUES ('a');
        UPDATE notes_content SET c0body = 'b';";
    create_sources(&fixture, "corrupt", module, "rating", sql);
    assert_contains(&fixture.import_file("corrupt", "corrupt").await.unwrap_err(), "main.notes");
}

#[tokio::test(flavor = "multi_thread")]
async fn rebuild_stale_real_tokens_of_an_upload_with_stored_content() {
    let fixture = Fixture::start().await;
    for name in ["fts3", "fts4", "fts5"] {
        let sql = "REPLACE INTO search_content VALUES (2, 'desk', -13 / 3.0);";
        create_sources(&fixture, name, &format!("{name}(name, rating)"), OLD_TEXT, sql);
        upload_file(&fixture, name).await.unwrap();
        let tenant = format!("{name}-upload");
        assert_eq!(fixture.query_text(&tenant, "main", "PRAGMA integrity_check").await, "ok");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn store_no_stale_index_at_any_position_of_an_upload() {
    let fixture = Fixture::start().await;
    let sql = r#"REPLACE INTO search_content VALUES (2, 'desk', -13 / 3.0);
        CREATE INDEX rounded ON "it's" (round(rating, 1)); PRAGMA writable_schema = on;
        UPDATE sqlite_schema SET sql = replace(sql, '1', '2') WHERE name = 'rounded';"#;
    create_sources(&fixture, "app", "fts5(name, rating)", OLD_TEXT, sql);
    upload_file(&fixture, "app").await.unwrap();
    let client = &fixture.cluster.client;
    let head_lsn = client.get_branch("app-upload", "main").await.unwrap().head_lsn;
    for lsn in 1..=head_lsn {
        let name = &lsn.to_string();
        let arguments = ["export", "app-upload", "main", name, "--raw", "--lsn", name];
        fixture.run_pagefork(&arguments).await.unwrap();
        let is_empty = fs::read(fixture.get_path(name)).unwrap().is_empty();
        assert_eq!(is_empty, lsn < head_lsn, "lsn={lsn}");
    }
    fixture.summarize_branch("app-upload", "main").await;

    create_sources(&fixture, "refused", r#"fts5(name, rating, content="it's")"#, OLD_TEXT, "");
    upload_file(&fixture, "refused").await.unwrap_err();
    assert_eq!(client.get_branch("refused-upload", "main").await.unwrap().logical_bytes, 0);
}
