//! `branch diff` on SQLite, and the example pipeline.

use std::{
    collections::BTreeMap,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    task::Poll,
};

use pagefork_diff::{MemoryLimit, diff_sqlite_branch};
use pagefork_sdk::{
    ApiClient, BranchDiff, ChangedPagesOptions, CreateBranchRequest, Method, TableChange,
    UpdateTenantRequest, Value,
};
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, assert_contains, wait_until};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional, join},
    net::{TcpListener, TcpStream},
};
use tokio_util::io::InspectReader;

use crate::operations::fixture::*;

/// Each table with the expression that identifies its rows.
const TABLES: [(&str, &str); 8] = [
    ("clustered", "id"),
    ("clustered_2", "id"),
    ("keyless", "rowid"),
    ("keyless_2", "rowid"),
    ("named", "id"),
    ("named_2", "id"),
    ("numbered", "id"),
    ("numbered_2", "id"),
];
/// The tables at even indexes of `TABLES`. The next one has the same columns.
const SCHEMA: &str = "CREATE TABLE clustered (id PRIMARY KEY, body) WITHOUT ROWID; CREATE TABLE keyless (id, body);
    CREATE TABLE named (id TEXT PRIMARY KEY, body); CREATE TABLE numbered (id INTEGER PRIMARY KEY, body);";

/// A rename quotes the name, so a second exchange leaves the schema's text unchanged.
fn format_exchange(table: &str, other_table: &str) -> String {
    format!(
        "ALTER TABLE {table} RENAME TO exchanged; ALTER TABLE {other_table} RENAME TO {table};
        ALTER TABLE exchanged RENAME TO {other_table};"
    )
}

/// The target reuses the pages that the deletion has freed.
fn format_move(table: &str, target_table: &str, filter: &str) -> String {
    format!(
        "BEGIN; CREATE TEMP TABLE moved AS SELECT * FROM {table} {filter}; DELETE FROM {table} {filter};
        REPLACE INTO {target_table} SELECT * FROM moved; DROP TABLE moved; COMMIT;"
    )
}

fn format_insert(table: &str, first_id: i64, row_count: i64, body_bytes: u32) -> String {
    format!(
        "WITH RECURSIVE ids (id) AS (VALUES ({first_id}) UNION ALL SELECT id + 1 FROM ids LIMIT {row_count})
        REPLACE INTO {table} SELECT id, format('%.{body_bytes}c', 'x') || 'a' FROM ids;"
    )
}

fn generate_change(random: &mut StdRng) -> String {
    let table_index = random.random_range(0..TABLES.len());
    let [(table, _), (other_table, _)] = [TABLES[table_index], TABLES[table_index ^ 1]];
    let (id, row_count) = (random.random_range(-600..600), random.random_range(1..80));
    let filter = format!("WHERE id + 0 BETWEEN {id} AND {}", id + row_count);
    match random.random_range(0..42) {
        0 => format!("DELETE FROM {table};"),
        1 => "VACUUM;".into(),
        // The length stays the same, so SQLite overwrites only the page with the last character.
        2..9 => {
            format!("UPDATE {table} SET body = substr(body, 1, length(body) - 1) || 'b' {filter};")
        }
        9..14 => format!("UPDATE {table} SET body = body || id {filter};"),
        14..22 => format!("DELETE FROM {table} {filter};"),
        22..25 => format_insert(table, id, 3, 9000),
        30..34 => format_exchange(table, other_table),
        34..38 => format_move(table, other_table, ""),
        38..42 => format_move(table, other_table, &filter),
        _ => format_insert(table, id, row_count, 100),
    }
}

async fn compare_in_full(fixture: &Fixture, base: &str, branch: &str) -> Vec<TableChange> {
    let mut changes = Vec::new();
    for (table, key) in TABLES {
        let read_rows = async |branch| -> BTreeMap<String, Vec<Value>> {
            let result = fixture
                .admin
                .execute_sql("acme", branch, format!("SELECT {key}, * FROM {table}"))
                .await;
            result.unwrap().rows.into_iter().map(|row| (format!("{:?}", row[0]), row)).collect()
        };
        let (base_rows, rows) = tokio::join!(read_rows(base), read_rows(branch));
        let common_count = rows.keys().filter(|key| base_rows.contains_key(*key)).count();
        let updates =
            rows.iter().filter(|&(key, row)| base_rows.get(key).is_some_and(|it| it != row));
        changes.extend((base_rows != rows).then(|| TableChange {
            name: table.into(),
            inserted_rows: (rows.len() - common_count) as u64,
            updated_rows: updates.count() as u64,
            deleted_rows: (base_rows.len() - common_count) as u64,
        }));
    }
    changes
}

#[tokio::test]
async fn match_a_full_comparison_on_random_changes() {
    let (fixture, mut random) = (Fixture::start().await, StdRng::seed_from_u64(1));
    let admin = &fixture.admin;
    let mut script = SCHEMA.to_owned() + &SCHEMA.replace(" (id", "_2 (id");
    for [(table, _), (other_table, _)] in TABLES.as_chunks().0 {
        script += &format_exchange(table, other_table);
        script += &(format_insert(table, -500, 1000, 100) + &format_insert(table, 0, 20, 5000));
    }
    admin.execute_script("acme", "main", &script).await.unwrap();
    let mut names = vec!["main".to_owned()];
    for index in 0..24 {
        let [parent, base] = [(); 2].map(|()| names[random.random_range(0..names.len())].clone());
        let name = format!("fork-{index}");
        admin.create_branch("acme", &CreateBranchRequest::new(&name, &parent)).await.unwrap();
        let script = match index {
            0 => "UPDATE numbered SET body = replace(body, 'a', 'b') WHERE id = 5".to_owned(),
            _ => String::from_iter((0..4).map(|_| generate_change(&mut random))),
        };
        admin.execute_script("acme", &name, &script).await.unwrap();
        let pages = admin.list_changed_pages("acme", &name, &ChangedPagesOptions::default()).await;
        assert!(pages.unwrap().page_numbers.is_some());
        for base in [None, Some(base.as_str())] {
            let diff =
                diff_sqlite_branch(admin, "acme", &name, base, false, MemoryLimit::UNLIMITED)
                    .await
                    .unwrap();
            let expected = compare_in_full(&fixture, base.unwrap_or(&parent), &name).await;
            assert_eq!(diff.tables, expected, "branch={name}, base={base:?}: {script}");
        }
        names.push(name);
    }
}

#[tokio::test]
async fn count_the_rows_of_changes_that_leave_pages_or_json_equal() {
    let fixture = Fixture::start().await;
    let admin = &fixture.admin;
    let tables = "CREATE TABLE a (id INTEGER PRIMARY KEY, body); CREATE TABLE b (id INTEGER PRIMARY KEY, body);";
    let clustered_tables = tables.replace(';', " WITHOUT ROWID;") + &format_exchange("a", "b");
    let (insert, moved_counts) = (format_insert("a", 1, 50, 200), vec![[0, 0, 50], [50, 0, 0]]);
    let mut cases = vec![
        (tables.to_owned() + &insert, format_move("a", "b", "WHERE id > 0"), moved_counts.clone()),
        (clustered_tables + &insert, format_exchange("a", "b"), moved_counts),
    ];
    for (value, new_value) in [
        ("9e999", "-9e999"),
        ("CAST(x'fe' AS TEXT)", "CAST(x'ff' AS TEXT)"),
        ("CAST(x'fe' AS TEXT)", "x'fe'"),
        ("'61'", "x'61'"),
        ("''", "x''"),
        ("1", "zeroblob(2 << 20)"),
        ("zeroblob(3e6) || 'a'", "zeroblob(3e6) || 'b'"),
    ] {
        let setup = format!(
            "{tables} INSERT INTO a VALUES (1, {value}), (2, zeroblob(3 << 20)), (3, NULL)"
        );
        cases.push((
            setup,
            format!("UPDATE a SET body = {new_value} WHERE id = 1"),
            vec![[0, 1, 0]],
        ));
    }
    for (definition, new_value) in [
        ("", "0"),
        ("REAL DEFAULT 1", "NULL"),
        ("TEXT DEFAULT -1", "1"),
        ("COLLATE NOCASE DEFAULT 'it''s'", "'IT''S'"),
        ("DEFAULT body", "body"),
        ("DEFAULT \"body\"", "body"),
    ] {
        let change =
            format!("ALTER TABLE a ADD extra {definition}; ALTER TABLE a ADD copy AS (id);");
        let update = format!("UPDATE a SET extra = {new_value} WHERE id = 7");
        cases.push((tables.to_owned() + &insert, change + &update, vec![[0, 1, 0]]));
    }
    let mut failures = Vec::new();
    for (index, (setup, change, expected_counts)) in cases.into_iter().enumerate() {
        let (base, branch) = (format!("base-{index}"), format!("branch-{index}"));
        for (name, parent, script) in [(&base, "main", &setup), (&branch, &base, &change)] {
            admin.create_branch("acme", &CreateBranchRequest::new(name, parent)).await.unwrap();
            admin.execute_script("acme", name, script).await.unwrap();
        }
        let output =
            fixture.run_script(&format!("pagefork branch diff acme {branch} --json")).await;
        let counts = output.map(|text| {
            let tables = serde_json::from_str::<BranchDiff>(&text).unwrap().tables;
            Vec::from_iter(
                tables.iter().map(|it| [it.inserted_rows, it.updated_rows, it.deleted_rows]),
            )
        });
        if counts.as_ref() != Ok(&expected_counts) {
            failures.push((change, counts));
        }
    }
    assert_eq!(failures, []);
}

#[tokio::test]
async fn download_only_what_the_changed_pages_affect() {
    let fixture = Fixture::start().await;
    let admin = &fixture.admin;
    let inserts =
        ["clustered", "named", "numbered"].map(|table| format_insert(table, 0, 25_000, 150));
    let script = SCHEMA.to_owned() + &inserts.concat() + &format_insert("keyless", 0, 100, 9000);
    admin.execute_script("acme", "main", &script).await.unwrap();
    admin.create_branch("acme", &CreateBranchRequest::new("a", "main")).await.unwrap();
    let script = "ALTER TABLE numbered ADD extra DEFAULT 1; UPDATE numbered SET extra = 2 WHERE id % 10000 = 7;
        DELETE FROM named WHERE rowid BETWEEN 500 AND 599; DELETE FROM keyless WHERE id = 5; INSERT INTO named VALUES ('x', 1)";
    admin.execute_script("acme", "a", script).await.unwrap();

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let token = &fixture.cluster.get_description().admin_token;
    let client =
        ApiClient::new(&format!("http://{}", listener.local_addr().unwrap()), token).unwrap();
    let (address, byte_count) =
        (admin.get_url().replace("http://", ""), Arc::new(AtomicUsize::new(0)));
    let counter = byte_count.clone();
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let (server, counter) = (TcpStream::connect(&address).await.unwrap(), counter.clone());
            let (reader, writer) = server.into_split();
            let reader = InspectReader::new(reader, move |bytes| {
                _ = counter.fetch_add(bytes.len(), Ordering::SeqCst)
            });
            tokio::spawn(async move {
                copy_bidirectional(&mut { socket }, &mut join(reader, writer)).await
            });
        }
    });
    let diff = diff_sqlite_branch(&client, "acme", "a", None, false, MemoryLimit::UNLIMITED)
        .await
        .unwrap();
    let counts = diff
        .tables
        .iter()
        .map(|it| (&*it.name, [it.inserted_rows, it.updated_rows, it.deleted_rows]));
    assert_eq!(
        Vec::from_iter(counts),
        [("keyless", [0, 0, 1]), ("named", [1, 0, 100]), ("numbered", [0, 3, 0])]
    );
    // Each of the three large tables has over 10 MB of rows on the two sides.
    let byte_count = byte_count.load(Ordering::SeqCst);
    assert!((1..2_000_000).contains(&byte_count), "byte_count={byte_count}");
}

#[tokio::test]
async fn compare_the_counters_of_autoincrement() {
    let fixture = Fixture::start().await;
    let admin = &fixture.admin;
    let table = "CREATE TABLE orders (id INTEGER PRIMARY KEY AUTOINCREMENT);";
    let inserted_counter =
        r#"{"name":"sqlite_sequence","inserted_rows":1,"updated_rows":0,"deleted_rows":0}"#;
    let updated_counter =
        r#"{"name":"sqlite_sequence","inserted_rows":0,"updated_rows":1,"deleted_rows":0}"#;
    let insert = format!("{table} INSERT INTO orders VALUES (1); DELETE FROM orders");
    for (name, parent, script, schema_count, expected_tables) in [
        ("dropped", "main", &*format!("{table} DROP TABLE orders"), 0, ""),
        ("used", "main", &insert, 1, inserted_counter),
        ("advanced", "used", "UPDATE sqlite_sequence SET seq = 1000", 0, updated_counter),
        ("moved", "used", "UPDATE sqlite_sequence SET rowid = 9", 0, ""),
    ] {
        admin.create_branch("acme", &CreateBranchRequest::new(name, parent)).await.unwrap();
        admin.execute_script("acme", name, script).await.unwrap();
        let output = fixture.run_script(&format!("pagefork branch diff acme {name} --json")).await;
        let diff: BranchDiff = serde_json::from_str(&output.unwrap()).unwrap();
        let tables = serde_json::to_string(&diff.tables).unwrap();
        assert_eq!(
            (diff.schema.len(), tables),
            (schema_count, format!("[{expected_tables}]")),
            "{script}"
        );
    }
}

/// Each table takes a round trip, so a diff of 300 tables has then opened its positions and is unfinished.
async fn start_diff(mut diff: Pin<&mut impl Future>) {
    let mut poll_count = 0;
    std::future::poll_fn(|context| {
        assert!(diff.as_mut().poll(context).is_pending());
        poll_count += 1;
        if poll_count < 100 { Poll::Pending } else { Poll::Ready(()) }
    })
    .await;
}

#[tokio::test]
async fn keep_the_position_of_a_diff_without_retention() {
    let fixture = Fixture::start().await;
    let admin = &fixture.admin;
    let script = String::from_iter((0..300).map(|index| format!("CREATE TABLE t{index} (id);")));
    admin.execute_script("acme", "main", &format!("BEGIN; {script} COMMIT")).await.unwrap();
    admin.create_branch("acme", &CreateBranchRequest::new("a", "main")).await.unwrap();
    let insert_row =
        async || admin.execute_script("acme", "a", "INSERT INTO users VALUES (1)").await.unwrap();
    let lsn = insert_row().await.unwrap();

    let mut diff =
        Box::pin(diff_sqlite_branch(admin, "acme", "a", None, false, MemoryLimit::UNLIMITED));
    start_diff(diff.as_mut()).await;
    insert_row().await;
    let request = UpdateTenantRequest { retention_seconds: Some(0), ..Default::default() };
    admin.update_tenant("acme", &request).await.unwrap();
    let is_expired = async || {
        let request =
            CreateBranchRequest { parent: Some("a".into()), lsn: Some(lsn), ..Default::default() };
        let Ok(fork) = admin.create_branch("acme", &request).await else { return true };
        admin.delete_branch("acme", &fork.name, true).await.unwrap();
        false
    };
    wait_until(is_expired, TEST_TIMEOUT).await;
    assert_eq!(diff.await.unwrap().tables[0].inserted_rows, 1);
}

#[tokio::test]
async fn continue_a_diff_after_a_restart_of_the_query_node() {
    let fixture = Fixture::start().await;
    let admin = &fixture.admin;
    let script = String::from_iter((0..300).map(|index| format!("CREATE TABLE t{index} (id);")));
    admin.execute_script("acme", "main", &format!("BEGIN; {script} COMMIT")).await.unwrap();
    admin.create_branch("acme", &CreateBranchRequest::new("a", "main")).await.unwrap();
    admin.execute_script("acme", "a", "INSERT INTO users VALUES (1)").await.unwrap();

    let mut diff =
        Box::pin(diff_sqlite_branch(admin, "acme", "a", None, false, MemoryLimit::UNLIMITED));
    start_diff(diff.as_mut()).await;
    for node_id in fixture.cluster.list_node_ids(NodeRole::Query) {
        fixture.cluster.restart_node(node_id).await.unwrap();
    }
    assert_eq!(diff.await.unwrap().tables[0].inserted_rows, 1);
}

#[tokio::test]
async fn bound_the_unread_responses_of_diffs() {
    let fixture = Fixture::start().await;
    let admin = &fixture.admin;
    admin.create_branch("acme", &CreateBranchRequest::new("a", "main")).await.unwrap();
    // Each of these characters takes six bytes in JSON, so the response exceeds the sockets' buffers.
    for index in 0..2 {
        let sql = format!("CREATE VIEW v{index} AS SELECT '{}'", "\u{1}".repeat(650_000));
        admin.execute_sql("acme", "a", sql).await.unwrap();
    }
    let token = &fixture.cluster.get_description().admin_token;
    let request = format!(
        "GET /v1/tenants/acme/branches/a/diff HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n"
    );
    let mut responses = Vec::new();
    loop {
        let address = admin.get_url().trim_start_matches("http://").to_owned();
        let (mut socket, mut status) = (TcpStream::connect(address).await.unwrap(), [0; 12]);
        socket.write_all(request.as_bytes()).await.unwrap();
        socket.read_exact(&mut status).await.unwrap();
        if !responses.is_empty() && &status == b"HTTP/1.1 429" {
            break;
        }
        assert_eq!(String::from_utf8_lossy(&status), "HTTP/1.1 200");
        responses.push(socket);
        assert!(responses.len() <= 5, "the node buffers every unread response");
    }
}

#[tokio::test]
async fn report_schema_changes_and_the_exit_code() {
    let fixture = Fixture::start().await;
    let script = r#"pagefork branch create acme a >&2; pagefork branch diff acme a --exit-code
        pagefork sql acme a "CREATE TABLE rebuilt (name NOT NULL, age); INSERT INTO rebuilt SELECT name, 1 FROM users;
            DROP TABLE users; ALTER TABLE rebuilt RENAME TO users; CREATE INDEX ages ON users (age); PRAGMA user_version = 2"
        pagefork branch diff acme a --exit-code || echo "status $?"; pagefork branch diff acme main | tail -1"#;
    let expected = r#"No differences.
Added index ages
+ CREATE INDEX ages ON users (age)
Added pragma user_version
+ PRAGMA user_version = 2
Changed table users
- CREATE TABLE users(name)
+ CREATE TABLE "users" (name NOT NULL, age)
Rows of users: 0 inserted, 1 updated, 0 deleted
status 1
Rows of users: 1 inserted, 0 updated, 0 deleted
"#;
    assert_eq!(fixture.run_script(script).await.unwrap(), expected);
}

#[tokio::test]
async fn serve_a_diff_within_the_tokens_scope_and_the_memory_limit() {
    let fixture = Fixture::start().await;
    let script = format!(
        r#"pagefork branch create acme a >&2; pagefork sql acme a "{SCHEMA} {}" >&2
        pagefork token create acme --access read --branch a | awk '/^token/ {{ print $2 }}'"#,
        format_insert("named", 0, 2000, 1)
    );
    let reader =
        fixture.admin.with_token(fixture.run_script(&script).await.unwrap().trim()).unwrap();
    let fetch_diff = async |client: &ApiClient, suffix: &str| {
        let path = format!("/v1/tenants/acme/branches/{suffix}");
        client
            .send_raw(Method::GET, &path, &[], "")
            .await?
            .check_status()?
            .parse_json::<BranchDiff>()
    };
    let compute_diff = |limit| diff_sqlite_branch(&fixture.admin, "acme", "a", None, false, limit);
    let expected = compute_diff(MemoryLimit::UNLIMITED).await.unwrap();
    assert_eq!(expected.tables[0].inserted_rows, 2000);
    assert_eq!(fetch_diff(&reader, "a/diff").await.unwrap(), expected);
    assert_eq!(fetch_diff(&fixture.admin, "a/diff?base=main").await.unwrap(), expected);
    assert_eq!(fetch_diff(&reader, "a/diff?schema_only=true").await.unwrap().tables, []);
    for suffix in ["main/diff", "a/diff?base=main"] {
        assert!(matches!(
            fetch_diff(&reader, suffix).await.unwrap_err().get_status(),
            Some(403 | 404)
        ));
    }
    fixture.admin.create_branch("acme", &CreateBranchRequest::new("b", "a")).await.unwrap();
    fixture.admin.execute_sql("acme", "b", "UPDATE named SET body = 1").await.unwrap();
    let compute_diff = |limit| diff_sqlite_branch(&fixture.admin, "acme", "b", None, false, limit);
    let expected = compute_diff(MemoryLimit::UNLIMITED).await.unwrap();
    assert_eq!(expected.tables[0].updated_rows, 2000);
    assert_eq!(compute_diff(MemoryLimit { max_bytes: 200_000 }).await.unwrap(), expected);
    let error = compute_diff(MemoryLimit { max_bytes: 5000 }).await.unwrap_err();
    assert_contains(&format!("{error:#}"), "needs over 5000 bytes of memory");
}

#[tokio::test]
async fn run_the_example_pipeline() {
    let fixture = Fixture::start().await;
    let script = format!(
        "pagefork branch create acme masked --detach
        export PAGEFORK_TOKEN=$(pagefork token create acme --access fork --branch masked | awk '/^token/ {{ print $2 }}')
        PAGEFORK_TENANT=acme {REPOSITORY_PATH}/examples/pipeline/run.sh"
    );
    let output = fixture.run_script(&script).await.unwrap();
    assert_eq!(output.matches(" passed\n").count(), 8);
    assert_contains(&output, "Rows of teams: 1 inserted, 0 updated, 0 deleted");
    assert_eq!(fixture.list_branch_names(false).await, ["main", "masked"]);
}
