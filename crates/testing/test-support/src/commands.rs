//! Runs programs against a cluster.

use std::{ffi::OsStr, process::Stdio, time::Duration};

use tokio::{
    io::AsyncReadExt,
    process::Command,
    time::{self, Instant},
};

use crate::TEST_TIMEOUT;

/// Ends a command that keeps printing without making progress.
const MAX_COMMAND_DURATION: Duration = Duration::from_secs(600);

/// Returns a command with `PAGEFORK_URL` and `PAGEFORK_TOKEN`, and without standard input.
pub fn create_client_command(program: impl AsRef<OsStr>, url: &str, token: &str) -> Command {
    let mut command = Command::new(program);
    command.env("PAGEFORK_URL", url).env("PAGEFORK_TOKEN", token);
    command.stdin(Stdio::null()).kill_on_drop(true);
    command
}

/// Returns standard output, or both outputs if the command fails. Panics if the command neither prints
/// nor exits for [`TEST_TIMEOUT`], so a long workload must print its progress.
pub async fn capture_output(command: &mut Command) -> Result<String, String> {
    let child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn();
    let mut child = child.expect("cannot start the command");
    drop(child.stdin.take());
    let mut stdout_pipe = child.stdout.take().expect("stdout is piped");
    let mut stderr_pipe = child.stderr.take().expect("stderr is piped");
    let (mut stdout, mut stderr) = (Vec::new(), Vec::new());
    let deadline = Instant::now() + MAX_COMMAND_DURATION;
    let status = loop {
        let read_or_wait = async {
            tokio::select! {
                Ok(1..) = stdout_pipe.read_buf(&mut stdout) => None,
                Ok(1..) = stderr_pipe.read_buf(&mut stderr) => None,
                else => Some(child.wait().await.expect("cannot wait for the command")),
            }
        };
        match time::timeout_at(deadline.min(Instant::now() + TEST_TIMEOUT), read_or_wait).await {
            Ok(None) => {}
            result => break result.ok().flatten(),
        }
    };
    let [stdout, stderr] = [&stdout, &stderr].map(|it| String::from_utf8_lossy(it));
    let status = status.unwrap_or_else(|| panic!("the command has not ended:\n{stdout}{stderr}"));
    if status.success() { Ok(stdout.into()) } else { Err(format!("{stdout}{stderr}")) }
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
