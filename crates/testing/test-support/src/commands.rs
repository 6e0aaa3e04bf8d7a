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

/// Returns the SQLite extension, which Cargo builds beside a test that depends on its crate.
pub fn get_extension_path() -> String {
    let path =
        std::env::current_exe().expect("the test has a path").with_file_name("libpagefork.so");
    path.to_str().expect("the path is UTF-8").to_owned()
}

/// Runs `sql` in the `sqlite3` shell, on the branch at `url`. `parameters` begins with `&`.
pub async fn run_sqlite_shell(
    url: &str,
    token: &str,
    parameters: &str,
    sql: &str,
) -> Result<String, String> {
    let mut command = create_client_command("sqlite3", url, token);
    command.args(["-bail", "-cmd", &format!(".load '{}'", get_extension_path())]);
    command.args([
        "-cmd",
        &format!(".open 'file:{url}?vfs=pagefork{parameters}'"),
        ":memory:",
        sql,
    ]);
    capture_output(&mut command).await
}
