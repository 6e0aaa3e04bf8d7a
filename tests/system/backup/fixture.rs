use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use futures_util::StreamExt;
use object_store::{ObjectStore, local::LocalFileSystem};
use pagefork_launcher::Credentials;
use pagefork_protocol::{Request, backup::HTTP_PATH_PREFIX};
use pagefork_sdk::{ApiClient, ApiError, CreateBranchRequest, CreateTenantRequest, Method};
use pagefork_test_support::{TestCluster, capture_output, use_single_nodes};
use pagefork_types::codec;
use serde_json::Value;
use tempfile::TempDir;
use tokio::process::Command;

pub const BINARY_PATH: &str = env!("CARGO_BIN_EXE_pagefork");
/// A row fills one page, and does not compress.
pub const ROW_BYTES: u64 = 4000;

/// Storage flushes and collects soon.
pub async fn start_cluster(segment_size: &str) -> TestCluster {
    TestCluster::start_with_config(BINARY_PATH, |config| {
        use_single_nodes(config);
        config.controller.extra_arguments.push(format!("--segment-size={segment_size}"));
        config.storage.extra_arguments =
            ["--flush-age-ms=100", "--sweep-interval-ms=100"].map(Into::into).into();
    })
    .await
}

/// Returns a new cluster with the join secret of `source`.
pub async fn start_replacement_cluster(source: &TestCluster) -> TestCluster {
    TestCluster::start_with_config(BINARY_PATH, |config| {
        use_single_nodes(config);
        let path = Credentials::get_join_secret_path(&config.data_directory);
        fs::copy(&source.get_credentials().join_secret_path, path).unwrap();
    })
    .await
}

pub struct Location {
    pub url: String,
    pub variables: Vec<(&'static str, String)>,
    pub store: Box<dyn ObjectStore>,
    pub directory: TempDir,
}

impl Location {
    pub fn create_directory() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let store = Box::new(LocalFileSystem::new_with_prefix(directory.path()).unwrap());
        Self {
            store,
            url: directory.path().to_str().unwrap().into(),
            variables: Vec::new(),
            directory,
        }
    }

    /// Makes the later commands use a new key.
    pub fn generate_key(&mut self) {
        let path = self.directory.path().join(format!("key-{}", self.variables.len()));
        fs::write(&path, format!("{:064x}\n", rand::random::<u128>())).unwrap();
        self.variables.push(("PAGEFORK_BACKUP_KEY_FILE", path.to_str().unwrap().into()));
    }

    /// Returns whether a file in the directory contains `text`.
    pub fn contains_text(&self, text: &str) -> bool {
        let has_text =
            |path| String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).contains(text);
        list_files(self.directory.path()).into_iter().any(has_text)
    }

    /// `arguments` are a subcommand, and what follows the location. The command inherits no variable,
    /// so it finds no other credentials, endpoint or proxy.
    pub fn create_command(&self, cluster: &TestCluster, arguments: &str) -> Command {
        let (description, mut arguments) =
            (cluster.get_description(), arguments.split_whitespace());
        let mut command = Command::new(BINARY_PATH);
        command.env_clear().envs(self.variables.clone()).kill_on_drop(true);
        command.env("PAGEFORK_URL", description.url).env("PAGEFORK_TOKEN", description.admin_token);
        command.args(["backup", arguments.next().unwrap(), &self.url, "--json"]).args(arguments);
        command
    }

    pub async fn run_command(&self, cluster: &TestCluster, arguments: &str) -> Value {
        let output = capture_output(&mut self.create_command(cluster, arguments)).await;
        serde_json::from_str(&output.unwrap_or_else(|error| panic!("{arguments}: {error}")))
            .unwrap()
    }

    pub async fn capture_error(&self, cluster: &TestCluster, arguments: &str) -> String {
        capture_output(&mut self.create_command(cluster, arguments)).await.unwrap_err()
    }

    /// Returns the complete objects in the directory whose names begin with `prefix`.
    pub fn list_files(&self, prefix: &str) -> Vec<PathBuf> {
        let mut paths = list_files(self.directory.path());
        paths.retain(|path| {
            let name = path.file_name().unwrap().to_str().unwrap();
            name.starts_with(prefix) && !name.contains('#')
        });
        paths
    }

    /// The markers of restores become older too.
    pub fn backdate_roots(&self, hours: u64) {
        let root_paths = list_files(&self.directory.path().join("backups"));
        for path in root_paths.into_iter().chain(self.list_files("restore-")) {
            let file = fs::File::open(path).unwrap();
            let time = file.metadata().unwrap().modified().unwrap();
            file.set_modified(time - Duration::from_secs(hours * 3600)).unwrap();
        }
    }

    pub async fn sum_object_bytes(&self) -> u64 {
        self.store
            .list(None)
            .map(|object| object.unwrap().size)
            .collect::<Vec<_>>()
            .await
            .iter()
            .sum()
    }
}

fn list_files(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| list_files(&entry.unwrap().path())).collect(),
        Err(_) => vec![path.to_owned()],
    }
}

pub fn get_id(report: &Value) -> String {
    report["id"].as_str().unwrap().to_owned()
}

/// Creates the table `t`, and returns the tenant's token.
pub async fn load_tenant(client: &ApiClient, tenant: &str, row_count: u64) -> String {
    let token = client.create_tenant(&CreateTenantRequest::new(tenant)).await.unwrap().token;
    let script = format!(
        "PRAGMA auto_vacuum = FULL; CREATE TABLE t(id INTEGER PRIMARY KEY, data);
         WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < {row_count})
         INSERT INTO t SELECT i, randomblob({ROW_BYTES}) FROM n"
    );
    client.execute_script(tenant, "main", &script).await.unwrap();
    token
}

pub async fn update_rows(client: &ApiClient, tenant: &str, branch: &str, condition: &str) {
    let sql = format!("UPDATE t SET data = randomblob({ROW_BYTES}) WHERE {condition}");
    client.execute_script(tenant, branch, &sql).await.unwrap();
}

pub async fn fork_branch(client: &ApiClient, tenant: &str, name: &str, parent: &str) {
    client.create_branch(tenant, &CreateBranchRequest::new(name, parent)).await.unwrap();
}

/// Returns a checksum of each row, after an integrity check.
pub async fn read_rows(client: &ApiClient, tenant: &str, branch: &str) -> Vec<u32> {
    let result = client.execute_sql(tenant, branch, "PRAGMA integrity_check").await.unwrap();
    assert_eq!(result.rows[0][0].as_text(), Some("ok"), "{tenant}/{branch}");
    let rows = client.execute_sql(tenant, branch, "SELECT data FROM t").await.unwrap().rows;
    let compute_checksum =
        |data| pagefork_types::compute_page_checksum(Default::default(), 0, data);
    rows.iter().map(|row| compute_checksum(row[0].as_blob().unwrap())).collect()
}

pub async fn send_request<R: Request>(
    client: &ApiClient,
    request: &R,
) -> Result<R::Response, ApiError> {
    let path = format!("{HTTP_PATH_PREFIX}{}", R::METHOD);
    let response = client.send_raw(Method::POST, &path, &[], codec::encode(request)).await?;
    Ok(codec::decode(&response.check_status()?.body).unwrap())
}
