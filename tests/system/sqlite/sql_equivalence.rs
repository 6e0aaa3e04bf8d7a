//! Compares SQL on a real cluster with SQLite on a local file.

use pagefork_sdk::{
    ApiClient, ApiError, CreateBranchRequest, CreateTenantRequest, SqlStream, Value,
};
use pagefork_test_support::{NodeRole, TestCluster};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rusqlite::types::ValueRef;
use tempfile::TempDir;

const QUERY_MEMORY_BUDGET_BYTES: u64 = 128 << 20;

/// The rows of a statement, or its error message.
type Outcome = Result<Vec<Vec<Value>>, String>;

async fn start_cluster() -> TestCluster {
    TestCluster::start_with_config(env!("CARGO_BIN_EXE_pagefork"), |config| {
        config.query.node_count = Some(2);
        config.query.memory_budget_bytes = Some(QUERY_MEMORY_BUDGET_BYTES);
    })
    .await
}

/// Returns the tenant's client of each query node.
async fn create_tenant(cluster: &TestCluster, name: &str) -> [ApiClient; 2] {
    let request = CreateTenantRequest::new(name);
    let token = cluster.client.create_tenant(&request).await.unwrap().token;
    [0, 1].map(|index| cluster.create_client(index, &token))
}

async fn fork_branch(client: &ApiClient, tenant: &str, name: &str, parent: &str) {
    client.create_branch(tenant, &CreateBranchRequest::new(name, parent)).await.unwrap();
}

/// A table `n(i)` of the integers from 1 to `row_count`.
fn format_series(row_count: usize) -> String {
    format!(
        "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < {row_count})"
    )
}

/// A branch, and a local file that has received the same statements.
struct DatabasePair {
    tenant: String,
    branch: String,
    clients: [ApiClient; 2],
    stream: SqlStream,
    local: rusqlite::Connection,
    directory: TempDir,
    statement_count: usize,
}

impl DatabasePair {
    async fn create(cluster: &TestCluster, tenant: &str) -> Self {
        Self::open(
            create_tenant(cluster, tenant).await,
            tenant,
            "main",
            tempfile::tempdir().unwrap(),
        )
    }

    fn open(clients: [ApiClient; 2], tenant: &str, branch: &str, directory: TempDir) -> Self {
        let local = rusqlite::Connection::open(directory.path().join("database")).unwrap();
        local.execute_batch("PRAGMA synchronous = OFF").unwrap();
        let stream = clients[0].open_stream(tenant, branch);
        let (tenant, branch) = (tenant.to_owned(), branch.to_owned());
        Self { tenant, branch, clients, stream, local, directory, statement_count: 0 }
    }

    /// No transaction may be open.
    async fn fork(&self, name: &str) -> Self {
        fork_branch(&self.clients[0], &self.tenant, name, &self.branch).await;
        let directory = tempfile::tempdir().unwrap();
        std::fs::copy(self.directory.path().join("database"), directory.path().join("database"))
            .unwrap();
        Self::open(self.clients.clone(), &self.tenant, name, directory)
    }

    fn execute_locally(&self, sql: &str) -> rusqlite::Result<Vec<Vec<Value>>> {
        let mut statement = self.local.prepare(sql)?;
        let rows = statement.query_map([], |row| {
            let convert_value = |index| match row.get_ref_unwrap(index) {
                ValueRef::Null => Value::Null,
                ValueRef::Integer(integer) => Value::Integer(integer),
                ValueRef::Real(real) => Value::Float(real),
                ValueRef::Text(text) => Value::Text(String::from_utf8(text.to_vec()).unwrap()),
                ValueRef::Blob(blob) => Value::Blob(blob.to_vec()),
            };
            Ok((0..row.as_ref().column_count()).map(convert_value).collect())
        })?;
        rows.collect()
    }

    /// Runs `sql` on both sides, and asserts the same outcome. The query nodes alternate.
    async fn compare(&mut self, sql: &str) -> Outcome {
        self.statement_count += 1;
        self.stream.set_client(&self.clients[self.statement_count % 2]);
        let expected = self.execute_locally(sql).map_err(|error| match error {
            rusqlite::Error::SqlInputError { msg, .. } => msg,
            error => error.to_string(),
        });
        let outcome = match self.stream.execute(sql).await {
            Ok(result) => Ok(result.rows),
            Err(ApiError::Sql(error)) => Err(error.message),
            Err(error) => panic!("{sql}: {error}"),
        };
        let (tenant, branch, number) = (&self.tenant, &self.branch, self.statement_count);
        assert_eq!(outcome, expected, "statement {number} on {tenant}/{branch}: {sql}");
        outcome
    }

    /// Compares statements that end in `;\n`. Those that start with `!` must fail.
    async fn compare_script(&mut self, script: &str) {
        for sql in script.split(";\n").map(str::trim) {
            let outcome = self.compare(sql.trim_start_matches('!')).await;
            assert_eq!(outcome.is_err(), sql.starts_with('!'), "{sql}: {outcome:?}");
        }
    }

    async fn compare_files(&mut self) {
        let pages_sql =
            "SELECT name, count(*), sum(pageno), sum(payload) FROM dbstat GROUP BY name";
        for sql in ["PRAGMA page_count", "PRAGMA page_size", "PRAGMA freelist_count", pages_sql] {
            self.compare(sql).await.unwrap();
        }
        assert_eq!(
            self.compare("PRAGMA integrity_check").await,
            Ok(vec![vec![Value::Text("ok".into())]])
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn match_local_sqlite_on_sql_features() {
    let cluster = start_cluster().await;
    let mut pair = DatabasePair::create(&cluster, "features").await;
    let series = format_series(12_000);
    pair.compare_script(&format!(
        "CREATE TABLE parent(id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT UNIQUE, data);
         CREATE TABLE child(parent_id REFERENCES parent ON DELETE CASCADE, size AS (parent_id * 2));
         CREATE TRIGGER add_child AFTER INSERT ON parent BEGIN INSERT INTO child VALUES (new.id); END;
         {series} INSERT INTO parent SELECT i, 'name' || i, format('%.1000c', char(65 + i % 26)) FROM n;
         SELECT last_insert_rowid(), changes(), total_changes();
         !INSERT INTO child VALUES (0);
         !INSERT INTO parent(name) VALUES ('new'), ('name1');
         INSERT INTO parent(name) VALUES ('name1') ON CONFLICT DO UPDATE SET data = x'00ff' RETURNING *;
         BEGIN;
         UPDATE parent SET data = 'spilled' || data;
         SAVEPOINT outer_savepoint;
         DELETE FROM child;
         DELETE FROM parent WHERE id % 2;
         ROLLBACK TO outer_savepoint;
         SELECT count(*), sum(length(data)) FROM parent;
         ROLLBACK;
         SELECT count(*), sum(length(data)), (SELECT sum(size) FROM child) FROM parent;
         CREATE VIRTUAL TABLE documents USING fts5(body);
         {series} INSERT INTO documents SELECT 'word' || (i % 97) || ' term' || (i % 89) FROM n;
         INSERT INTO documents(documents) VALUES ('optimize');
         SELECT rowid, highlight(documents, 0, '[', ']'), rank FROM documents('word5 AND term7');
         CREATE VIRTUAL TABLE boxes USING rtree(id, low, high);
         {series} INSERT INTO boxes SELECT i, i, i + 10 FROM n;
         SELECT id FROM boxes WHERE low <= 500 AND high >= 500 ORDER BY id;
         SELECT key, value, sqrt(value), pow(2, value) FROM json_each(json_object('a', 1, 'b', 2.5));
         SELECT id, rank() OVER (ORDER BY data DESC, name) FROM parent ORDER BY 2 LIMIT 3 OFFSET 9000;
         CREATE TEMP TABLE copy AS SELECT * FROM parent;
         BEGIN;
         DELETE FROM copy WHERE id > 6000;
         DROP TABLE child;
         DROP TRIGGER add_child;
         DELETE FROM parent WHERE id NOT IN (SELECT id FROM copy);
         COMMIT;
         ALTER TABLE parent RENAME COLUMN data TO payload;
         DROP TABLE copy;
         ANALYZE;
         VACUUM;
         SELECT * FROM sqlite_schema;
         SELECT * FROM pragma_table_xinfo('parent');
         SELECT * FROM parent WHERE id % 1000 = 1"
    ))
    .await;
    pair.compare_files().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn match_local_sqlite_at_every_page_size() {
    let cluster = start_cluster().await;
    let series = format_series(3000);
    for (page_size, new_page_size, auto_vacuum, encoding) in [
        (512, 65_536, "NONE", "UTF-8"),
        (1024, 4096, "FULL", "UTF-16le"),
        (4096, 8192, "INCREMENTAL", "UTF-8"),
        (65_536, 512, "FULL", "UTF-8"),
    ] {
        let mut parent = DatabasePair::create(&cluster, &format!("size-{page_size}")).await;
        parent
            .compare_script(&format!(
                "PRAGMA page_size = {page_size};
                 PRAGMA encoding = '{encoding}';
                 PRAGMA auto_vacuum = {auto_vacuum};
                 CREATE TABLE t(id INTEGER PRIMARY KEY, data TEXT);
                 {series} INSERT INTO t SELECT i, format('%.*c', i, 'é') FROM n"
            ))
            .await;
        let mut child = parent.fork("child").await;
        child
            .compare_script(&format!(
                "DELETE FROM t WHERE id > 100;
                 PRAGMA incremental_vacuum;
                 PRAGMA page_count;
                 {series} INSERT INTO t SELECT i + 100, format('%.700c', 'z') FROM n;
                 PRAGMA page_size = {new_page_size};
                 VACUUM;
                 UPDATE t SET data = 'short' WHERE id % 3 = 0"
            ))
            .await;
        for pair in [&mut parent, &mut child] {
            pair.compare("SELECT id, length(data), hex(substr(data, -1)) FROM t").await.unwrap();
            pair.compare_files().await;
        }
    }
}

fn generate_statement(random: &mut StdRng) -> String {
    let (table, key) = (random.random_range(0..3), random.random_range(0..2000));
    let (divisor, length) = (random.random_range(2..9), random.random_range(0..3000));
    let series = format_series(random.random_range(1..1500));
    match random.random_range(0..28) {
        0 => "BEGIN".to_owned(),
        1 => "BEGIN IMMEDIATE".to_owned(),
        2 | 3 => "COMMIT".to_owned(),
        4 => "ROLLBACK".to_owned(),
        5 => format!("SAVEPOINT s{table}"),
        6 => format!("ROLLBACK TO s{table}"),
        7 => format!("RELEASE s{table}"),
        8 => "VACUUM".to_owned(),
        9..=11 => format!("CREATE TABLE IF NOT EXISTS t{table}(id INTEGER PRIMARY KEY, a, b)"),
        12 => format!("DROP TABLE t{table}"),
        13 => format!("CREATE INDEX i{table}_{divisor} ON t{table}(a % {divisor})"),
        14 => format!("ALTER TABLE t{table} ADD c{divisor} DEFAULT {key} CHECK (a <> 7)"),
        15..=17 => format!(
            "{series} REPLACE INTO t{table}(id, a, b) SELECT i + {key}, i, zeroblob({length}) FROM n"
        ),
        18 => format!("{series} INSERT INTO t{table}(id, a) SELECT {key} - i, i FROM n"),
        19 => format!(
            "UPDATE t{table} SET a = a + 1, b = zeroblob({length}) WHERE id % {divisor} = 0"
        ),
        20 => format!("DELETE FROM t{table} WHERE id > {key}"),
        21 => format!("{series} INSERT INTO f SELECT 'w' || (i % {divisor}) FROM n"),
        22 => format!("DELETE FROM f WHERE rowid % {divisor} = 0"),
        23 => format!("SELECT count(*), sum(rowid) FROM f('w{table}')"),
        24 => format!("SELECT * FROM t{table} WHERE id >= {key} ORDER BY id LIMIT 2"),
        25 => format!("PRAGMA reverse_unordered_selects = {}", key % 2),
        _ => format!("SELECT count(*), sum(a), sum(length(b)), last_insert_rowid() FROM t{table}"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn match_local_sqlite_on_random_statements_and_forks() {
    let cluster = start_cluster().await;
    for seed in 0..4 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut main = DatabasePair::create(&cluster, &format!("seed-{seed}")).await;
        main.compare_script(&format!(
            "PRAGMA page_size = {};\n PRAGMA auto_vacuum = {};\n CREATE VIRTUAL TABLE f USING fts5(a)",
            1024 << seed,
            seed % 2
        ))
        .await;
        let mut pairs = vec![main];
        for step in 1..=600 {
            let index = random.random_range(0..pairs.len());
            let _ = pairs[index].compare(&generate_statement(&mut random)).await;
            if step % 100 == 0 && pairs[index].local.is_autocommit() {
                let child = pairs[index].fork(&format!("step-{step}")).await;
                pairs.push(child);
            }
        }
        for pair in &mut pairs {
            let _ = pair.compare("COMMIT").await;
            pair.compare_files().await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn separate_siblings_with_equal_counters_and_cookies() {
    let cluster = start_cluster().await;
    let mut parent = DatabasePair::create(&cluster, "siblings").await;
    parent.compare_script("CREATE TABLE t(a);\n INSERT INTO t VALUES (0)").await;
    let mut siblings = [parent.fork("left").await, parent.fork("right").await];
    for statements in [
        ["UPDATE t SET a = 1", "UPDATE t SET a = 2"],
        ["ALTER TABLE t ADD b DEFAULT 3", "ALTER TABLE t ADD c DEFAULT 4"],
        ["CREATE TABLE u AS SELECT 5", "CREATE TABLE v AS SELECT 6"],
    ] {
        for (pair, sql) in siblings.iter_mut().zip(statements) {
            pair.compare(sql).await.unwrap();
        }
        for sql in
            ["SELECT * FROM t", "SELECT b FROM t", "SELECT * FROM u", "PRAGMA schema_version"]
        {
            // Each sibling reads through both query nodes.
            for index in [0, 1, 0, 1] {
                let _ = siblings[index].compare(sql).await;
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn count_every_concurrent_increment_once() {
    check_concurrent_increments(start_cluster().await).await;
}

/// The cache holds a third of the table, so every scan prefetches.
#[tokio::test(flavor = "multi_thread")]
async fn prefetch_no_old_version_into_a_small_cache() {
    let cluster = TestCluster::start_with_config(env!("CARGO_BIN_EXE_pagefork"), |config| {
        config.query.node_count = Some(2);
        config.query.extra_arguments = vec!["--page-cache=128KiB".into()];
    });
    check_concurrent_increments(cluster.await).await;
}

async fn check_concurrent_increments(cluster: TestCluster) {
    const WRITER_COUNT: usize = 12;
    const INCREMENTS_PER_WRITER: usize = 25;
    let clients = create_tenant(&cluster, "counter").await;
    let script = format!(
        "CREATE TABLE t(a, padding); {} INSERT INTO t SELECT 0, zeroblob(2000) FROM n",
        format_series(100)
    );
    clients[0].execute_script("counter", "main", &script).await.unwrap();

    let run_writer = async |index: usize| {
        let mut stream = clients[index % 2].open_stream("counter", "main");
        stream.execute("PRAGMA busy_timeout = 100000").await.unwrap();
        let mut commits = Vec::new();
        while commits.len() < INCREMENTS_PER_WRITER {
            let (value, lsn) = if index.is_multiple_of(3) {
                let result = stream.execute("UPDATE t SET a = a + 1 RETURNING a").await.unwrap();
                (result.rows[0][0].as_integer().unwrap(), result.lsn)
            } else {
                let is_deferred = index % 3 == 1;
                stream
                    .execute(if is_deferred { "BEGIN" } else { "BEGIN IMMEDIATE" })
                    .await
                    .unwrap();
                let rows = stream.execute("SELECT max(a) FROM t").await.unwrap().rows;
                let value = rows[0][0].as_integer().unwrap() + 1;
                if let Err(error) = stream.execute(format!("UPDATE t SET a = {value}")).await {
                    assert!(is_deferred && error.get_code() == Some("SQLITE_BUSY"), "{error:?}");
                    stream.execute("ROLLBACK").await.unwrap();
                    continue;
                }
                (value, stream.execute("COMMIT").await.unwrap().lsn)
            };
            commits.push((lsn.unwrap(), value));
            // A prefetching scan on the other node sees one version, which contains this commit.
            let scan =
                clients[(index + 1) % 2].execute_sql("counter", "main", "SELECT DISTINCT a FROM t");
            let rows = scan.await.unwrap().rows;
            assert!(rows.len() == 1 && rows[0][0].as_integer() >= Some(value), "{value}: {rows:?}");
        }
        commits
    };
    let mut commits =
        futures_util::future::join_all((0..WRITER_COUNT).map(run_writer)).await.concat();
    commits.sort();
    assert!(commits.is_sorted_by(|left, right| left.0 < right.0), "{commits:?}");
    let values: Vec<_> = commits.iter().map(|&(_, value)| value).collect();
    assert_eq!(values, Vec::from_iter(1..=(WRITER_COUNT * INCREMENTS_PER_WRITER) as i64));
}

#[tokio::test(flavor = "multi_thread")]
async fn match_local_sqlite_past_the_lock_page_with_bounded_memory() {
    let cluster = start_cluster().await;
    let mut pair = DatabasePair::create(&cluster, "large").await;
    // The writeback of a file of this size would delay the syncs of the log nodes, which share its disk.
    pair.local = rusqlite::Connection::open_in_memory().unwrap();
    // Every overflow page contains its row's ID, so a page that moved fails the comparison.
    let row_data = "replace(hex(zeroblob(250)), '0', format('%.20c', ' ') || format('%020d', i))";
    pair.compare_script(&format!(
        "CREATE TABLE t(i INTEGER PRIMARY KEY, data TEXT);
         {} INSERT INTO t SELECT i, {row_data} FROM n",
        format_series(56_000)
    ))
    .await;
    let size = pair
        .compare("SELECT page_count * page_size FROM pragma_page_count, pragma_page_size")
        .await;
    assert!(size.unwrap()[0][0].as_integer().unwrap() > (1 << 30) + (16 << 20));

    fork_branch(&pair.clients[0], "large", "child", "main").await;
    pair.stream = pair.clients[0].open_stream("large", "child");
    pair.compare_script(&format!(
        "UPDATE t SET data = 'changed' WHERE i % 100 = 0 AND i > 50000;
         SELECT count(*), sum(i) FROM t WHERE data = {row_data};
         PRAGMA integrity_check"
    ))
    .await;

    for node in cluster.get_description().list_nodes(NodeRole::Query) {
        let status = std::fs::read_to_string(format!("/proc/{}/status", node.pid)).unwrap();
        let peak_line = status.lines().find(|line| line.starts_with("VmHWM:")).unwrap();
        let peak_bytes = peak_line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() << 10;
        assert!(peak_bytes < 3 * QUERY_MEMORY_BUDGET_BYTES, "peak_bytes={peak_bytes}");
    }
}
