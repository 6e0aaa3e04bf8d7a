//! Runs programs against a cluster.

use std::{ffi::OsStr, process::Stdio};

use tokio::{process::Command, time};

use crate::TEST_TIMEOUT;

/// Returns a command with `PAGEFORK_URL` and `PAGEFORK_TOKEN`, and without standard input.
pub fn create_client_command(program: impl AsRef<OsStr>, url: &str, token: &str) -> Command {
    let mut command = Command::new(program);
    command.env("PAGEFORK_URL", url).env("PAGEFORK_TOKEN", token);
    command.stdin(Stdio::null()).kill_on_drop(true);
    command
}

/// Returns standard output, or both outputs if the command fails.
pub async fn capture_output(command: &mut Command) -> Result<String, String> {
    let output = time::timeout(TEST_TIMEOUT, command.output()).await;
    let output = output.expect("the command has not ended").expect("cannot start the command");
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    if output.status.success() { Ok(stdout.into()) } else { Err(format!("{stdout}{stderr}")) }
}

#[track_caller]
pub fn assert_contains(text: &str, expected_text: &str) {
    assert!(text.contains(expected_text), "expected {expected_text:?} in: {text}");
}
