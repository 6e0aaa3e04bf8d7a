//! A stock server with default settings, to compare a branch with.

use std::{fs, os::unix::fs::chown, path::Path, process::Stdio};

use pagefork_postgres::Installation;
use pagefork_test_support::{TEST_TIMEOUT, retry_until_success};
use tempfile::TempDir;
use tokio::process::{Child, Command};

use crate::fixture::*;

const NOBODY_USER_ID: u32 = 65_534;

/// By default it listens only on a socket in `directory`.
pub struct LocalServer {
    _process: Child,
    pub directory: TempDir,
    superuser: &'static str,
    pub port: u16,
}

impl LocalServer {
    pub async fn start(fixture: &Fixture, superuser: &'static str) -> Self {
        Self::start_with_options(&fixture.installation, superuser, &["--locale=C.UTF-8"], |_| {})
            .await
    }

    /// `edit_directory` can change the files of the data directory before the start.
    pub async fn start_with_options(
        installation: &Installation,
        superuser: &'static str,
        initdb_arguments: &[&str],
        edit_directory: impl FnOnce(&Path),
    ) -> Self {
        let (directory, is_root) = (TempDir::new().unwrap(), rustix::process::geteuid().is_root());
        if is_root {
            chown(&directory, Some(NOBODY_USER_ID), None).unwrap();
        }
        let create_command = |program| {
            let mut command = Command::new(installation.bin_directory.join(program));
            command.stdin(Stdio::null()).kill_on_drop(true);
            if is_root {
                command.uid(NOBODY_USER_ID).gid(NOBODY_USER_ID);
            }
            command.current_dir(&directory).args(["-D", "data"]);
            command
        };
        let arguments = ["--username", superuser, "--auth=trust", "--no-sync"];
        run_command(create_command("initdb").args(arguments).args(initdb_arguments)).await;
        let data_directory = directory.path().join("data");
        fs::write(data_directory.join("postgresql.auto.conf"), "listen_addresses = ''\n").unwrap();
        edit_directory(&data_directory);
        let mut command = create_command("postgres");
        command.args(["--fsync=off", "-k"]).arg(directory.path());
        let process = command.stderr(Stdio::null()).spawn().unwrap();
        let port = read_port(&data_directory).await;
        let server = Self { _process: process, directory, superuser, port };
        let mut command = Command::new(installation.bin_directory.join("pg_isready"));
        command.args(["--dbname", &server.format_url("postgres")]);
        retry_until_success(async || try_command(&mut command).await, TEST_TIMEOUT).await;
        server
    }

    pub fn format_url(&self, database: &str) -> String {
        let (user, host) = (self.superuser, self.directory.path().display());
        format!("postgresql:///{database}?user={user}&host={host}&port={}", self.port)
    }
}

/// Waits for the fourth line of the server's lock file.
async fn read_port(data_directory: &Path) -> u16 {
    let read_line = async || {
        let text = fs::read_to_string(data_directory.join("postmaster.pid")).unwrap_or_default();
        text.lines().nth(3).unwrap_or_default().parse()
    };
    retry_until_success(read_line, TEST_TIMEOUT).await
}
