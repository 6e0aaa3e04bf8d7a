use std::{
    fs::{self, File},
    path::Path,
    sync::atomic::{AtomicBool, Ordering},
};

use pagefork_sdk::{CreateBranchRequest, Method};
use pagefork_test_support::{assert_contains, capture_output};
use rusqlite::Connection;

use crate::transfer::fixture::*;

#[tokio::test(flavor = "multi_thread")]
async fn import_fork_and_export_every_page_size() {
    let fixture = Fixture::start().await;
    for (page_size, auto_vacuum, encoding) in [
        (512, "NONE", "UTF-8"),
        (1024, "FULL", "UTF-16le"),
        (4096, "INCREMENTAL", "UTF-16be"),
        (65_536, "FULL", "UTF-8"),
    ] {
        let (tenant, file) = (&format!("size-{page_size}"), &format!("{page_size} ?#%é.db"));
        let settings = format!(
            "PRAGMA page_size = {page_size}; PRAGMA auto_vacuum = {auto_vacuum};
             PRAGMA encoding = '{encoding}'"
        );
        let local = fixture.create_database(file, &settings, 2001);
        fixture.import_file(tenant, file).await.unwrap();
        let original_summary = summarize_database(&local);
        assert_eq!(fixture.summarize_branch(tenant, "main").await, original_summary);

        let (client, original) =
            (&fixture.cluster.client, fs::read(fixture.get_path(file)).unwrap());
        client.create_branch(tenant, &CreateBranchRequest::new("child", "main")).await.unwrap();
        let script = "DELETE FROM t WHERE id % 3 = 0; PRAGMA page_size = 8192; VACUUM;
                      INSERT INTO t(data) VALUES ('new')";
        client.execute_script(tenant, "child", script).await.unwrap();
        local.execute_batch(script).unwrap();
        fixture.run_pagefork(&["export", tenant, "child", "out.db", "--force"]).await.unwrap();
        assert_eq!(fixture.summarize_file("out.db"), summarize_database(&local));
        fixture
            .run_pagefork(&["export", tenant, "main", "out.db", "--force", "--raw"])
            .await
            .unwrap();
        assert_eq!(fixture.summarize_file("out.db"), original_summary);
        let exported = fs::read(fixture.get_path("out.db")).unwrap();
        assert_only_free_space_is_zeroed(&original, &exported, &fixture.get_path("out.db"));

        // A file whose free space is zeros is kept byte for byte.
        let copy_tenant = &format!("{tenant}-copy");
        fixture.import_file(copy_tenant, "out.db").await.unwrap();
        fixture
            .run_pagefork(&["export", copy_tenant, "main", "copy.db", "--force", "--raw"])
            .await
            .unwrap();
        assert!(fs::read(fixture.get_path("copy.db")).unwrap() == exported, "{tenant}");
    }
}

/// SQLite's own `dbstat` bounds the change of each page, and its integrity check covers the rest of the
/// structure. `path` holds `exported`, which has no freelist.
fn assert_only_free_space_is_zeroed(original: &[u8], exported: &[u8], path: &Path) {
    assert_eq!(exported.len(), original.len());
    let connection = Connection::open(path).unwrap();
    let mut statement = connection.prepare("SELECT pgoffset, pgsize, unused FROM dbstat").unwrap();
    let mut expected = original.to_vec();
    for row in statement.query_map([], |row| <(u32, u32, u32)>::try_from(row)).unwrap() {
        let (start, page_size, unused_bytes) = row.unwrap();
        let zeroed_offsets = (start as usize..(start + page_size) as usize)
            .filter(|&offset| exported[offset] == 0 && original[offset] != 0);
        let zeroed_bytes = zeroed_offsets.inspect(|&offset| expected[offset] = 0).count();
        assert!(zeroed_bytes <= unused_bytes as usize, "the page at offset={start}");
    }
    assert!(exported == expected, "a byte outside the free space has changed");
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_a_row_that_sql_cannot_read() {
    let fixture = Fixture::start().await;
    let local = fixture.create_database("large.db", "", 1);
    local.execute_batch("CREATE TABLE videos AS SELECT zeroblob(70000000)").unwrap();
    let error = fixture.import_file("acme", "large.db").await.unwrap_err();
    assert_contains(&error, "\"videos\" has a row of 70000005 bytes");
    let (path, body) =
        ("/v1/tenants/acme/branches/main/database", fs::read(fixture.get_path("large.db")));
    let response = fixture.cluster.client.send_raw(Method::PUT, path, &[], body.unwrap()).await;
    let error = response.unwrap().check_status().unwrap_err().to_string();
    assert_contains(&error, "has a row of 70000005 bytes");
    assert_eq!(
        fixture.query_text("acme", "main", "SELECT count(*) || '' FROM sqlite_schema").await,
        "0"
    );
    let arguments = ["import", "acme", "main", "large.db", "--skip-integrity-check"];
    assert!(fixture.run_pagefork(&arguments).await.unwrap().starts_with("Imported 70"));
}

#[tokio::test(flavor = "multi_thread")]
async fn import_committed_state_without_changing_any_file() {
    let fixture = Fixture::start().await;
    let copy_files = |from: &str, to: &str, suffixes: &[&str]| {
        for suffix in suffixes {
            let paths = [from, to].map(|name| fixture.get_path(&format!("{name}{suffix}")));
            // Another process copies them, so that this one keeps its locks.
            assert!(std::process::Command::new("cp").args(paths).status().unwrap().success());
        }
    };
    let uncommitted_write = "PRAGMA cache_size = 1; BEGIN; UPDATE t SET data = 'x' || data";
    let wal_mode = "PRAGMA journal_mode = wal; PRAGMA wal_autocheckpoint = 0";
    let expected_summary =
        summarize_database(&fixture.create_database("closed-wal", wal_mode, 900));
    let open_wal = fixture.create_database("open-wal", wal_mode, 900);
    open_wal.execute_batch(uncommitted_write).unwrap();
    copy_files("open-wal", "copied-wal", &["", "-wal"]);
    copy_files("open-wal", "crashed-wal", &["", "-wal", "-shm"]);
    std::os::unix::fs::symlink("open-wal", fixture.get_path("link")).unwrap();

    let spilling_writer = fixture.create_database("spilled", "", 900);
    spilling_writer.execute_batch(uncommitted_write).unwrap();
    copy_files("spilled", "hot-journal", &["", "-journal"]);
    let live_writer = fixture.create_database("live-journal", "", 900);
    live_writer.execute_batch("BEGIN; DELETE FROM t WHERE id = 1").unwrap();
    fixture.create_database("persistent-journal", "PRAGMA journal_mode = persist", 900);

    fixture.create_database("preallocated", "", 900);
    let mut bytes = fs::read(fixture.get_path("preallocated")).unwrap();
    fs::write(fixture.get_path("preallocated"), [&bytes[..], &[0; 70_000]].concat()).unwrap();
    // As SQLite before 3.7.0 leaves it: a stale page count, and no version for it.
    bytes[28..32].copy_from_slice(&2_u32.to_be_bytes());
    bytes[92..100].fill(0);
    fs::write(fixture.get_path("legacy"), bytes).unwrap();

    let files = list_files(fixture.directory.path());
    for name in [
        "closed-wal",
        "open-wal",
        "copied-wal",
        "crashed-wal",
        "link",
        "hot-journal",
        "live-journal",
        "persistent-journal",
        "preallocated",
        "legacy",
    ] {
        fixture.import_file(name, name).await.unwrap();
        assert_eq!(fixture.summarize_branch(name, "main").await, expected_summary, "{name}");
        assert_eq!(list_files(fixture.directory.path()), files, "{name}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn import_one_snapshot_during_commits_and_checkpoints() {
    let fixture = Fixture::start().await;
    let settings = "PRAGMA journal_mode = wal; PRAGMA wal_autocheckpoint = 50";
    let writer = fixture.create_database("busy.db", settings, 1500);
    let is_stopped = std::sync::Arc::new(AtomicBool::new(false));
    let (commit_sender, mut commit_receiver) = tokio::sync::watch::channel(());
    let thread = std::thread::spawn({
        let is_stopped = is_stopped.clone();
        move || {
            for version in (0..).take_while(|_| !is_stopped.load(Ordering::Relaxed)) {
                let sql = "UPDATE t SET data = ?1 WHERE id % 100 = 0";
                writer.execute(sql, [format!("{version:>3000}")]).unwrap();
                commit_sender.send_replace(());
            }
        }
    });
    // The rows differ until the first commit.
    commit_receiver.changed().await.unwrap();
    for tenant in ["first", "second", "third"] {
        fixture.import_file(tenant, "busy.db").await.unwrap();
        fixture.summarize_branch(tenant, "main").await;
        let sql = "SELECT count(DISTINCT data) || '' FROM t WHERE id % 100 = 0";
        assert_eq!(fixture.query_text(tenant, "main", sql).await, "1");
    }
    is_stopped.store(true, Ordering::Relaxed);
    thread.join().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs sqlite3"]
async fn import_dump_in_every_encoding_and_from_standard_input() {
    let fixture = Fixture::start().await;
    let local = fixture.create_database("source.db", "", 700);
    let script = "CREATE TABLE child(parent_id REFERENCES later, note);
                  CREATE TABLE later(id INTEGER PRIMARY KEY AUTOINCREMENT);
                  INSERT INTO later VALUES (7);
                  INSERT INTO child VALUES (7, 'a;' || char(13, 10) || 'b' || char(10) || '分');
                  CREATE TRIGGER x AFTER DELETE ON later BEGIN
                      DELETE FROM child; END;
                  CREATE VIRTUAL TABLE documents USING fts5(body);
                  INSERT INTO documents VALUES ('one word')";
    local.execute_batch(script).unwrap();
    let mut shell = tokio::process::Command::new("sqlite3");
    let dump = capture_output(shell.arg(fixture.get_path("source.db")).arg(".dump")).await.unwrap();
    let windows_dump = format!("\u{feff}{}", dump.replace('\n', "\r\n"));
    let utf16_dump = windows_dump.encode_utf16().flat_map(u16::to_le_bytes).collect();
    let database = fs::read(fixture.get_path("source.db")).unwrap();
    let sql = "SELECT (SELECT note FROM child) || (SELECT body FROM documents('word'))
                   || (SELECT sql FROM sqlite_schema WHERE name = 'x')";
    let expected_text: String = local.query_row(sql, [], |row| row.get(0)).unwrap();

    for (name, content) in [
        ("plain", dump.into_bytes()),
        ("windows", windows_dump.into_bytes()),
        ("utf16", utf16_dump),
        ("database", database),
    ] {
        fs::write(fixture.get_path(name), content).unwrap();
        fixture.import_file(name, name).await.unwrap();
        let piped_tenant = format!("{name}-piped");
        fixture.create_tenant(&piped_tenant).await;
        let mut command = fixture.create_command(&["import", &piped_tenant, "main", "-"]);
        capture_output(command.stdin(File::open(fixture.get_path(name)).unwrap())).await.unwrap();
        for tenant in [name, &piped_tenant] {
            assert_eq!(fixture.summarize_branch(tenant, "main").await, summarize_database(&local));
            assert_eq!(fixture.query_text(tenant, "main", sql).await, expected_text, "{tenant}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn compare_imported_tables_whose_key_needs_the_application() {
    let fixture = Fixture::start().await;
    for page_size in [512, 16384] {
        let name = &format!("size-{page_size}");
        let local = fixture.create_database(name, &format!("PRAGMA page_size = {page_size}"), 500);
        local.create_collation("reversed", |left, right| right.cmp(left)).unwrap();
        let setup = "CREATE TABLE tags (body, name COLLATE reversed PRIMARY KEY) WITHOUT ROWID;
            INSERT INTO tags SELECT format('%.*c', id * 10, 'x'), 'tag' || id FROM t";
        let change =
            "UPDATE tags SET body = substr(body, 2) || 'y' WHERE name IN ('tag1', 'tag500');
            DELETE FROM tags WHERE name LIKE 'tag2_'; INSERT INTO tags VALUES (1, 'new')";
        fixture.create_tenant(name).await;
        for (branch, script) in [("first", setup), ("second", change)] {
            local.execute_batch(script).unwrap();
            fixture.run_pagefork(&["branch", "create", name, branch]).await.unwrap();
            fixture.run_pagefork(&["import", name, branch, name]).await.unwrap();
        }
        let result =
            fixture.run_pagefork(&["branch", "diff", name, "second", "--base", "first"]).await;
        assert_eq!(result.unwrap(), "Rows of tags: 1 inserted, 2 updated, 10 deleted\n");
        let result = fixture.run_pagefork(&["branch", "diff", name, "first"]).await;
        assert_contains(&result.unwrap(), "Rows of tags: 500 inserted, 0 updated, 0 deleted");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn import_schema_that_needs_the_application() {
    let fixture = Fixture::start().await;
    let local = fixture.create_database("app.db", "", 10);
    let script = "CREATE TABLE u(a TEXT COLLATE NOCASE UNIQUE CHECK (length(a) > 0), b AS (abs(a)));
         INSERT INTO u VALUES ('a');
         PRAGMA writable_schema = on;
         UPDATE sqlite_schema SET sql = replace(replace(replace(sql, 'NOCASE', 'custom'),
             'length(a)', 'custom(a)'), 'abs(a)', 'custom(a)') WHERE name = 'u';
         INSERT INTO sqlite_schema VALUES ('table', 'v', 'v', 0, 'CREATE VIRTUAL TABLE v USING vec0(a)')";
    local.execute_batch(script).unwrap();
    fixture.import_file("app", "app.db").await.unwrap();
    assert_eq!(fixture.query_text("app", "main", "SELECT max(id) || '' FROM t").await, "10");
}

#[tokio::test(flavor = "multi_thread")]
async fn import_fork_and_export_past_the_lock_page() {
    const ROW_COUNT: i64 = 19_000;
    // Every overflow page contains its row's ID, so a page that moved fails the comparison.
    const ROW_DATA: &str = "replace(format('%.30c', 'x'), 'x', format('%2000d', id))";
    let fixture = Fixture::start().await;
    let local = fixture.create_database("large.db", "PRAGMA journal_mode = off", 1);
    let script = format!(
        "DROP INDEX t_length;
         WITH RECURSIVE n(id) AS (VALUES (1) UNION ALL SELECT id + 1 FROM n WHERE id < {ROW_COUNT})
         REPLACE INTO t SELECT id, {ROW_DATA} FROM n"
    );
    local.execute_batch(&script).unwrap();
    assert!(fixture.get_path("large.db").metadata().unwrap().len() > (1 << 30) + (16 << 20));
    fixture.import_file("large", "large.db").await.unwrap();
    drop(local);
    fs::remove_file(fixture.get_path("large.db")).unwrap();

    let client = &fixture.cluster.client;
    client.create_branch("large", &CreateBranchRequest::new("child", "main")).await.unwrap();
    let sql = "UPDATE t SET data = 'changed' WHERE id > 17000 AND id % 10 = 0";
    client.execute_sql("large", "child", sql).await.unwrap();
    fixture.run_pagefork(&["export", "large", "child", "out.db"]).await.unwrap();
    let copy = rusqlite::Connection::open(fixture.get_path("out.db")).unwrap();
    let sql = format!(
        "SELECT count(*), (SELECT * FROM pragma_quick_check) FROM t
         WHERE data = iif(id > 17000 AND id % 10 = 0, 'changed', {ROW_DATA})"
    );
    let row = copy.query_row(&sql, [], |row| row.try_into());
    assert_eq!(row, Ok((ROW_COUNT, "ok".to_owned())));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs curl"]
async fn read_the_wal_of_standard_input_or_refuse_the_stream() {
    let fixture = Fixture::start().await;
    let settings = "PRAGMA journal_mode = wal; PRAGMA wal_autocheckpoint = 0";
    let local = fixture.create_database("app.db", settings, 100);
    local.execute_batch("PRAGMA wal_checkpoint; DELETE FROM t WHERE id > 50").unwrap();
    fixture.create_tenant("acme").await;
    let url =
        format!("{}/v1/tenants/acme/branches/main/database", fixture.cluster.client.get_url());
    // Other processes open the file, so that this one keeps its locks.
    let run_script = async |script: &str| capture_output(&mut fixture.create_shell(script)).await;
    for script in [
        "cat app.db | \"$0\" import acme main -",
        &format!("curl -s --fail-with-body --oauth2-bearer $PAGEFORK_TOKEN -T app.db {url} >&2"),
    ] {
        assert_contains(&run_script(script).await.unwrap_err(), "WAL mode");
    }
    run_script("\"$0\" import acme main - < app.db").await.unwrap();
    assert_eq!(fixture.summarize_branch("acme", "main").await, summarize_database(&local));
}

#[tokio::test(flavor = "multi_thread")]
async fn import_into_a_branch_that_has_only_internal_tables() {
    let fixture = Fixture::start().await;
    fixture.create_tenant("acme").await;
    let script = "CREATE TABLE u(id INTEGER PRIMARY KEY AUTOINCREMENT); ANALYZE; DROP TABLE u";
    fixture.cluster.client.execute_script("acme", "main", script).await.unwrap();
    let local = fixture.create_database("app.db", "", 10);
    fixture.run_pagefork(&["import", "acme", "main", "app.db"]).await.unwrap();
    assert_eq!(fixture.summarize_branch("acme", "main").await, summarize_database(&local));
}

#[tokio::test(flavor = "multi_thread")]
async fn import_full_text_indexes_that_cannot_be_verified() {
    let fixture = Fixture::start().await;
    let script = "CREATE VIRTUAL TABLE notes USING fts4(body, compress=trim, uncompress=trim);
        INSERT INTO notes VALUES ('a b');
        PRAGMA writable_schema = on;
        UPDATE sqlite_schema SET sql = replace(sql, 'trim', 'custom') WHERE name = 'notes'";
    fixture.create_database("app.db", "", 10).execute_batch(script).unwrap();
    fixture.import_file("app", "app.db").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn rebuild_stale_full_text_indexes_of_a_dump() {
    let fixture = Fixture::start().await;
    for module in ["fts3", "fts4", "fts5"] {
        // The index has the 15 digits to which earlier versions convert the value.
        let script = format!(
            "CREATE VIRTUAL TABLE products USING {module}(name, rating);
            INSERT INTO products VALUES ('lamp', '4.33333333333333');
            REPLACE INTO products_content VALUES (1, 'lamp', 13 / 3.0);"
        );
        let name = format!("{module}.db");
        fixture.create_database(&name, "", 1).execute_batch(&script).unwrap();
        assert_contains(&fixture.import_file(&name, &name).await.unwrap_err(), ".dump");
        fs::write(fixture.get_path("dump.sql"), script).unwrap();
        fixture.import_file(module, "dump.sql").await.unwrap();
        assert_eq!(fixture.query_text(module, "main", "PRAGMA integrity_check").await, "ok");
        let sql = "SELECT name FROM products WHERE products MATCH 'lamp'";
        assert_eq!(fixture.query_text(module, "main", sql).await, "lamp");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn import_a_dump_unless_it_calls_an_unknown_collation() {
    let fixture = Fixture::start().await;
    let script =
        "CREATE TABLE contacts (name COLLATE LOCALIZED); INSERT INTO contacts VALUES ('a'), ('B');";
    fs::write(fixture.get_path("plain.sql"), script).unwrap();
    fixture.import_file("plain", "plain.sql").await.unwrap();
    let script = format!("{script} CREATE INDEX names ON contacts (name);");
    fs::write(fixture.get_path("indexed.sql"), script).unwrap();
    let error = fixture.import_file("indexed", "indexed.sql").await.unwrap_err();
    assert_contains(&error, "import the database file");
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_a_stale_or_corrupt_fts4_index_of_external_content() {
    let fixture = Fixture::start().await;
    for (name, update_sql) in [
        ("stale", "UPDATE products SET name = 'desk'"),
        ("corrupt", "UPDATE search_segdir SET root = x'00ffffffff7f'"),
    ] {
        let script = format!(
            "CREATE TABLE products (name); INSERT INTO products VALUES ('lamp');
            CREATE VIRTUAL TABLE search USING fts4(name, content=products);
            INSERT INTO search (search) VALUES ('rebuild'); {update_sql};"
        );
        fixture.create_database(name, "", 1).execute_batch(&script).unwrap();
        assert_contains(&fixture.import_file(name, name).await.unwrap_err(), "inverted index");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs sqlite3"]
async fn import_a_dump_after_the_last_autoincrement_table_was_dropped() {
    let fixture = Fixture::start().await;
    let script = "CREATE TABLE dropped (id INTEGER PRIMARY KEY AUTOINCREMENT); DROP TABLE dropped;
        CREATE TABLE users AS SELECT 'ada' AS name";
    fs::write(fixture.get_path("app.sql"), create_dump(script, "")).unwrap();
    fixture.import_file("acme", "app.sql").await.unwrap();
    assert_eq!(fixture.query_text("acme", "main", "SELECT name FROM users").await, "ada");
}
