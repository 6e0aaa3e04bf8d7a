use std::{fs::File, os::unix::fs::OpenOptionsExt};

use pagefork_sdk::{ApiClient, CreateTenantRequest, CreateTokenRequest, TokenAccess};
use pagefork_test_support::{TestCluster, capture_output, create_client_command, use_single_nodes};
use rustix::{fs::OFlags, pty};
use tokio::process::Command;

pub const BINARY_PATH: &str = env!("CARGO_BIN_EXE_pagefork");
pub const REPOSITORY_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../..");

/// The quick start's tenant `acme`, whose table `users` holds 'Ada'.
pub struct Fixture {
    pub cluster: TestCluster,
    pub admin: ApiClient,
    pub tenant_token: String,
    /// What a CI system holds.
    pub fork_token: String,
}

impl Fixture {
    pub async fn start() -> Self {
        let cluster = TestCluster::start_with_config(BINARY_PATH, use_single_nodes).await;
        let admin = cluster.client.clone();
        let tenant_token =
            admin.create_tenant(&CreateTenantRequest::new("acme")).await.unwrap().token;
        admin
            .execute_sql("acme", "main", "CREATE TABLE users AS SELECT 'Ada' AS name")
            .await
            .unwrap();
        let request = CreateTokenRequest {
            access: TokenAccess::Fork,
            branch: Some("main".into()),
            ttl_seconds: None,
        };
        let fork_token = admin.create_token("acme", &request).await.unwrap().token;
        Self { cluster, admin, tenant_token, fork_token }
    }

    pub fn create_command(&self, program: &str, token: &str, arguments: &[&str]) -> Command {
        let mut command = create_client_command(program, self.admin.get_url(), token);
        command.args(arguments);
        command
    }

    /// Runs a shell script with the admin token in a temporary directory, and stops at an error.
    pub async fn run_script(&self, script: &str) -> Result<String, String> {
        let script = format!("PATH=$(dirname \"$0\"):$PATH\n{script}");
        let (token, directory) =
            (self.cluster.get_description().admin_token, tempfile::tempdir().unwrap());
        let mut command = self.create_command("bash", &token, &["-e", "-c", &script, BINARY_PATH]);
        capture_output(command.current_dir(&directory)).await
    }

    pub async fn list_branch_names(&self, deleted: bool) -> Vec<String> {
        let branches = self.admin.list_all_branches("acme", deleted).await.unwrap();
        branches.into_iter().map(|branch| branch.name).collect()
    }

    pub async fn count_users(&self, branch: &str) -> usize {
        self.admin.execute_sql("acme", branch, "SELECT * FROM users").await.unwrap().rows.len()
    }

    /// Asserts that every fork is gone and that `main` is unchanged.
    pub async fn assert_no_change(&self) {
        assert_eq!(self.list_branch_names(false).await, ["main"]);
        assert_eq!(self.list_branch_names(true).await, [""; 0]);
        assert_eq!(self.count_users("main").await, 1);
    }
}

/// Returns a `PATH` that begins with the binary's directory.
pub fn create_search_path() -> String {
    format!("{}:{}", BINARY_PATH.rsplit_once('/').unwrap().0, std::env::var("PATH").unwrap())
}

/// Returns a pseudoterminal and its master side.
pub fn open_terminal() -> (File, File) {
    let flags = pty::OpenptFlags::RDWR | pty::OpenptFlags::NOCTTY | pty::OpenptFlags::CLOEXEC;
    let master = pty::openpt(flags).unwrap();
    pty::unlockpt(&master).unwrap();
    let path = pty::ptsname(&master, []).unwrap().into_string().unwrap();
    let mut options = File::options();
    options.read(true).write(true).custom_flags(OFlags::NOCTTY.bits() as i32);
    (options.open(path).unwrap(), File::from(master))
}
