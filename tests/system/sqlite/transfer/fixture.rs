use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    time::SystemTime,
};

use pagefork_sdk::{CreateTenantRequest, Value};
use pagefork_test_support::{TestCluster, capture_output, create_client_command, use_single_nodes};
use rusqlite::Connection;
use tempfile::TempDir;
use tokio::process::Command;

const BINARY_PATH: &str = env!("CARGO_BIN_EXE_pagefork");
const SUMMARY_SQL: &str = "SELECT count(*) || ' ' || total(id * length(data)) || ' ' || max(hex(substr(data, -1))) FROM t";

pub struct Fixture {
    pub cluster: TestCluster,
    /// The working directory of every command.
    pub directory: TempDir,
}

impl Fixture {
    pub async fn start() -> Self {
        let cluster = TestCluster::start_with_config(BINARY_PATH, use_single_nodes).await;
        Self { cluster, directory: TempDir::new().unwrap() }
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn create_command(&self, arguments: &[&str]) -> Command {
        self.create_program(BINARY_PATH, arguments)
    }

    /// In `script`, `$0` is the path of `pagefork`.
    pub fn create_shell(&self, script: &str) -> Command {
        self.create_program("sh", &["-c", script, BINARY_PATH])
    }

    fn create_program(&self, program: &str, arguments: &[&str]) -> Command {
        let description = self.cluster.get_description();
        let mut command =
            create_client_command(program, &description.url, &description.admin_token);
        command.args(arguments).current_dir(&self.directory);
        command
    }

    pub async fn run_pagefork(&self, arguments: &[&str]) -> Result<String, String> {
        capture_output(&mut self.create_command(arguments)).await
    }

    /// Returns the tenant's token.
    pub async fn create_tenant(&self, name: &str) -> String {
        self.cluster.client.create_tenant(&CreateTenantRequest::new(name)).await.unwrap().token
    }

    /// Imports into a new tenant.
    pub async fn import_file(&self, tenant: &str, file: &str) -> Result<String, String> {
        self.create_tenant(tenant).await;
        self.run_pagefork(&["import", tenant, "main", file]).await
    }

    /// Creates a table `t` with rows of up to `row_count` characters, after `settings`.
    pub fn create_database(&self, name: &str, settings: &str, row_count: usize) -> Connection {
        let connection = Connection::open(self.get_path(name)).unwrap();
        let script = format!(
            "PRAGMA synchronous = off; {settings};
             CREATE TABLE t(id INTEGER PRIMARY KEY, data TEXT);
             CREATE INDEX t_length ON t(length(data));
             WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < {row_count})
             INSERT INTO t SELECT i, format('%.*c', i, 'é') FROM n"
        );
        connection.execute_batch(&script).unwrap();
        connection
    }

    pub async fn query_text(&self, tenant: &str, branch: &str, sql: &str) -> String {
        let result = self.cluster.client.execute_sql(tenant, branch, sql).await.unwrap();
        match &result.rows[0][0] {
            Value::Text(text) => text.clone(),
            value => panic!("{sql}: {value:?}"),
        }
    }

    pub async fn summarize_branch(&self, tenant: &str, branch: &str) -> String {
        assert_eq!(self.query_text(tenant, branch, "PRAGMA integrity_check").await, "ok");
        self.query_text(tenant, branch, SUMMARY_SQL).await
    }

    pub fn summarize_file(&self, name: &str) -> String {
        summarize_database(&Connection::open(self.get_path(name)).unwrap())
    }
}

pub fn summarize_database(connection: &Connection) -> String {
    let query_text = |sql| connection.query_row(sql, [], |row| row.get::<_, String>(0)).unwrap();
    assert_eq!(query_text("PRAGMA integrity_check"), "ok");
    query_text(SUMMARY_SQL)
}

/// Opens no file, because closing one would release this process's locks on it.
pub fn list_files(directory: &Path) -> BTreeMap<PathBuf, (u64, SystemTime)> {
    let describe_entry = |entry: std::io::Result<fs::DirEntry>| {
        let entry = entry.unwrap();
        let metadata = entry.metadata().unwrap();
        (entry.path(), (metadata.len(), metadata.modified().unwrap()))
    };
    fs::read_dir(directory).unwrap().map(describe_entry).collect()
}

/// Returns the output of the `sqlite3` shell's `.dump` with `option`, for the database that `script` creates.
pub fn create_dump(script: &str, option: &str) -> Vec<u8> {
    let arguments = ["-bail", ":memory:", script, &format!(".dump {option}")];
    let output = std::process::Command::new("sqlite3").args(arguments).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    output.stdout
}
