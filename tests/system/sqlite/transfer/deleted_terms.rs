//! A copy has no term that its source has deleted from a full-text index.

use std::fs;

use pagefork_sdk::ExportOptions;
use pagefork_test_support::assert_contains;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rusqlite::Connection;

use crate::transfer::fixture::*;

fn has_deleted_term(fixture: &Fixture, name: &str) -> bool {
    fs::read(fixture.get_path(name)).unwrap().windows(4).any(|window| window == b"wxyz")
}

/// Returns a history of `table`, after which no row has a term with `wxyz`.
fn generate_history(table: &str, module: &str, seed: u64) -> String {
    let mut generator = StdRng::seed_from_u64(seed);
    let format_command = |name: &str, argument: i32| match module.starts_with("fts5") {
        true => format!("INSERT INTO {table}({table}, rank) VALUES ('{name}', {argument});"),
        false => format!("INSERT INTO {table}({table}) VALUES ('merge={},2');", argument.abs()),
    };
    let format_write = |start: u32, row_count: u32, text: &str| {
        format!(
            "WITH RECURSIVE n(i) AS (SELECT {start} UNION ALL SELECT i + 1 FROM n LIMIT {row_count})
            REPLACE INTO {table}(rowid, body) SELECT i, 'common common ' || {text} FROM n;"
        )
    };
    let mut script = format!("CREATE VIRTUAL TABLE {table} USING {module};");
    script += &format_command("pgsz", [64, 1000][generator.random_range(0..2)]);
    let step_count = generator.random_range(10..60);
    for step in 0..step_count + generator.random_range(1..4) {
        script += &match generator.random_range(0..10) {
            _ if step == step_count => format_write(0, 150, "'user ' || i"),
            0 => format!("INSERT INTO {table}({table}) VALUES ('optimize');"),
            1 => format!("DELETE FROM {table} WHERE rowid % 7 = {};", step % 7),
            2 if !module.contains("content") => format_command("secure-delete", step % 2),
            3..9 if step < step_count => {
                let start = generator.random_range(0..130);
                format_write(start, 20, &format!("i || 'wxyz{step}'"))
            }
            _ => format_command("merge", generator.random_range(-20..20)),
        };
    }
    script
}

#[tokio::test(flavor = "multi_thread")]
async fn omit_deleted_terms_of_random_histories() {
    let fixture = Fixture::start().await;
    let modules = [
        "fts5(body)",
        "fts5(body, detail=none)",
        "fts5(body, detail=full, d=n, prefix=7)",
        "fts5(body, detail=column)",
        "fts5(body, content='', contentless_delete=1)",
        "fts4(body, prefix=7)",
        "fts4(body, order=asc, order=desc)",
        "fts3(body)",
    ];
    let (source, seeds) = (fixture.create_database("app.db", "", 1), 0..8 * modules.len());
    for seed in seeds.clone() {
        let module = modules[seed % modules.len()];
        source.execute_batch(&generate_history(&format!("t{seed}"), module, seed as u64)).unwrap();
    }
    fixture.import_file("acme", "app.db").await.unwrap();
    fixture.run_pagefork(&["export", "acme", "main", "out.db"]).await.unwrap();
    assert!(has_deleted_term(&fixture, "app.db"));
    assert!(!has_deleted_term(&fixture, "out.db"));

    let copy = Connection::open(fixture.get_path("out.db")).unwrap();
    assert_eq!(summarize_database(&copy), summarize_database(&source));
    for seed in seeds {
        let [rowids, expected_rowids] = [&copy, &source].map(|connection| {
            connection.execute_batch(&format!("DELETE FROM t{seed} WHERE rowid % 5 = 0")).unwrap();
            let sql = format!(
                "SELECT group_concat(rowid) FROM t{seed} WHERE t{seed} MATCH 'common user'"
            );
            connection.query_row(&sql, [], |row| row.get::<_, String>(0)).unwrap()
        });
        assert_eq!(rowids, expected_rowids, "seed={seed}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rebuild_external_content_with_any_spelling_of_its_option() {
    let fixture = Fixture::start().await;
    let modules = ["fts5(body, cont=notes)", "fts4(body, content='', content=notes)"];
    for (index, module) in modules.iter().enumerate() {
        let tenant = &format!("tenant-{index}");
        fixture.create_tenant(tenant).await;
        let script = format!(
            "CREATE TABLE notes AS SELECT 'wxyz' AS body; CREATE VIRTUAL TABLE t USING {module};
            INSERT INTO t(t) VALUES ('rebuild'); UPDATE notes SET body = 'masked'"
        );
        fixture.cluster.client.execute_script(tenant, "main", &script).await.unwrap();
        fixture.run_pagefork(&["branch", "create", tenant, "copy", "--detach"]).await.unwrap();
        fixture.run_pagefork(&["export", tenant, "copy", tenant, "--raw"]).await.unwrap();
        assert!(!has_deleted_term(&fixture, tenant), "{module}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_a_download_that_can_contain_deleted_values() {
    let fixture = Fixture::start().await;
    let client = &fixture.cluster.client;
    for (tenant, script) in [
        ("fts3", "CREATE VIRTUAL TABLE t USING fts3(body)"),
        ("fts5", "CREATE VIRTUAL TABLE t USING fts5(body, content='')"),
        ("rtree", "CREATE VIRTUAL TABLE t USING rtree(id, x, y)"),
        ("samples", "CREATE TABLE t (body UNIQUE); INSERT INTO t VALUES (1); ANALYZE"),
    ] {
        fixture.create_tenant(tenant).await;
        let export = async |lsn, raw| {
            let options = ExportOptions { lsn, timestamp: None, raw };
            client.export_database(tenant, "main", &options).await.map(|export| export.lsn)
        };
        export(None, false).await.unwrap();
        let script_without_index = "CREATE TABLE notes (body); CREATE TABLE notes_idx (body)";
        client.execute_script(tenant, "main", script_without_index).await.unwrap();
        let lsn = export(None, false).await.unwrap();
        client.execute_script(tenant, "main", script).await.unwrap();
        assert_contains(&export(None, false).await.expect_err(tenant).to_string(), "raw=true");
        export(None, true).await.unwrap();
        export(Some(lsn), false).await.unwrap();
    }
}
