//! A stock server with default settings, to compare a branch with.

use std::{os::unix::fs::chown, process::Stdio};

use pagefork_test_support::{TEST_TIMEOUT, retry_until_success};
use tempfile::TempDir;
use tokio::process::Child;

use crate::fixture::*;

const NOBODY_USER_ID: u32 = 65_534;

/// It listens only on a socket in `directory`.
pub struct LocalServer {
    _process: Child,
    pub directory: TempDir,
    superuser: &'static str,
}

impl LocalServer {
    pub async fn start(fixture: &Fixture, superuser: &'static str) -> Self {
        let (directory, is_root) = (TempDir::new().unwrap(), rustix::process::geteuid().is_root());
        if is_root {
            chown(&directory, Some(NOBODY_USER_ID), None).unwrap();
        }
        let create_command = |program| {
            let mut command = fixture.create_command(program);
            if is_root {
                command.uid(NOBODY_USER_ID).gid(NOBODY_USER_ID);
            }
            command.current_dir(&directory).args(["-D", "data"]);
            command
        };
        let arguments = ["--username", superuser, "--auth=trust", "--locale=C.UTF-8", "--no-sync"];
        run_command(create_command("initdb").args(arguments)).await;
        let mut command = create_command("postgres");
        command.args(["--listen_addresses=", "--fsync=off", "-k"]).arg(directory.path());
        let process = command.stderr(Stdio::null()).spawn().unwrap();
        let server = Self { _process: process, directory, superuser };
        let mut command = fixture.create_command("pg_isready");
        command.args(["--dbname", &server.format_url("postgres")]);
        retry_until_success(async || try_command(&mut command).await, TEST_TIMEOUT).await;
        server
    }

    pub fn format_url(&self, database: &str) -> String {
        let (user, host) = (self.superuser, self.directory.path().display());
        format!("postgresql:///{database}?user={user}&host={host}")
    }
}
