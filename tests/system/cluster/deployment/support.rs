use std::{
    ffi::OsStr,
    fs,
    path::Path,
    process::{ExitStatus, Stdio},
};

use pagefork_sdk::{ApiClient, CreateBranchRequest, CreateTenantRequest, Value};
use pagefork_test_support::TEST_TIMEOUT;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::NamedTempFile;
use tokio::{
    process::{Child, Command},
    time,
};

pub const BINARY_PATH: &str = env!("CARGO_BIN_EXE_pagefork");

/// A process without environment variables, which is killed when this is dropped.
pub struct Process {
    child: Child,
    output_file: NamedTempFile,
}

impl Process {
    pub fn spawn_pagefork(arguments: &[impl AsRef<OsStr>]) -> Self {
        Self::spawn_program(BINARY_PATH, arguments)
    }

    pub fn spawn_program(program: &str, arguments: &[impl AsRef<OsStr>]) -> Self {
        let output_file = NamedTempFile::new().unwrap();
        let open_output = || output_file.as_file().try_clone().unwrap();
        let mut command = Command::new(program);
        command.args(arguments).env_clear().kill_on_drop(true);
        command.stdin(Stdio::null()).stdout(open_output()).stderr(open_output());
        Self { child: command.spawn().unwrap(), output_file }
    }

    /// Returns standard output and standard error so far.
    pub fn read_output(&self) -> String {
        fs::read_to_string(&self.output_file).unwrap()
    }

    pub fn assert_running(&mut self) {
        assert_eq!(self.child.try_wait().unwrap(), None, "{}", self.read_output());
    }

    pub async fn wait_for_exit(&mut self) -> ExitStatus {
        let status = time::timeout(TEST_TIMEOUT, self.child.wait()).await;
        status.unwrap_or_else(|_| panic!("still running: {}", self.read_output())).unwrap()
    }

    pub async fn stop_with_signal(&mut self, signal: Signal) -> ExitStatus {
        send_signal(self.child.id().unwrap(), signal);
        self.wait_for_exit().await
    }
}

pub fn send_signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// A zombie does not count: nothing may reap an orphan in a container.
pub fn is_process_running(pid: u32) -> bool {
    fs::read_to_string(format!("/proc/{pid}/status"))
        .is_ok_and(|status| !status.contains("State:\tZ"))
}

pub fn format_path(path: &Path) -> &str {
    path.to_str().unwrap()
}

pub async fn assert_failure(arguments: &[impl AsRef<OsStr>], exit_code: i32, message: &str) {
    let mut process = Process::spawn_pagefork(arguments);
    let status = process.wait_for_exit().await;
    let output = process.read_output();
    assert_eq!(status.code(), Some(exit_code), "{output}");
    assert!(output.contains(message), "expected {message:?} in: {output}");
}

/// Creates the tenant `acme` with `marker` in a table, and forks it as `fork`.
pub async fn write_marker(client: &ApiClient, marker: i64) {
    client.create_tenant(&CreateTenantRequest::new("acme")).await.unwrap();
    let sql = format!("CREATE TABLE markers AS SELECT {marker} AS marker");
    client.execute_sql("acme", "main", sql).await.unwrap();
    create_fork(client, "fork").await;
}

pub async fn create_fork(client: &ApiClient, name: &str) {
    let request = CreateBranchRequest { name: Some(name.to_owned()), ..Default::default() };
    client.create_branch("acme", &request).await.unwrap();
}

pub async fn assert_marker(client: &ApiClient, marker: i64) {
    let result = client.execute_sql("acme", "fork", "SELECT marker FROM markers").await.unwrap();
    assert_eq!(result.rows, [[Value::Integer(marker)]]);
}
