//! Runs copies of the examples with the packages of tests/clients, and the release script.

use std::os::unix::fs::symlink;

use pagefork_test_support::{assert_contains, capture_output, get_extension_path};
use tempfile::TempDir;
use tokio::process::Command;

use crate::operations::fixture::*;

async fn copy_example(name: &str) -> TempDir {
    capture_output(&mut Command::new(format!("{REPOSITORY_PATH}/tests/clients/install.sh")))
        .await
        .unwrap();
    let (directory, source) =
        (TempDir::new().unwrap(), format!("{REPOSITORY_PATH}/examples/{name}/."));
    capture_output(Command::new("cp").args(["-r", &source]).arg(directory.path())).await.unwrap();
    directory
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn run_pytest_example() {
    let (directory, fixture) = tokio::join!(copy_example("pytest"), Fixture::start());
    let pytest_path = format!("{REPOSITORY_PATH}/tests/clients/.venv/bin/pytest");
    let mut command = fixture.create_command(&pytest_path, &fixture.fork_token, &["-n", "2"]);
    let output =
        capture_output(command.env("PAGEFORK_TENANT", "acme").current_dir(&directory)).await;
    assert_contains(&output.unwrap(), "6 passed");
    fixture.assert_no_change().await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn run_node_example_twice() {
    let (directory, fixture) = tokio::join!(copy_example("node"), Fixture::start());
    let modules_path = format!("{REPOSITORY_PATH}/tests/clients/node_modules");
    symlink(modules_path, directory.path().join("node_modules")).unwrap();
    // Its migration would fail on a database that has already had it.
    for _ in 0..2 {
        let arguments = ["branch", "run", "acme", "--", "npm", "test"];
        let mut command = fixture.create_command(BINARY_PATH, &fixture.fork_token, &arguments);
        assert_contains(&capture_output(command.current_dir(&directory)).await.unwrap(), "pass 1");
    }
    fixture.assert_no_change().await;
}

#[tokio::test]
#[ignore = "needs sqlite3"]
async fn install_from_release_archive() {
    let (directory, fixture) = (TempDir::new().unwrap(), Fixture::start().await);
    let script = r#"set -e
        archive=$("$0" "output directory")
        (cd "output directory" && sha256sum --check ./*.sha256)
        tar --extract --strip-components=1 --file "$archive"
        test -s docs/reference/cli.md -a -s lib/libsqlite3.so.0 -a -s .github/actions/branch/action.yml
        bin/pagefork sql acme main "SELECT name FROM users"
        sqlite3 -bail -cmd ".load lib/libpagefork" -cmd ".open file:$PAGEFORK_URL/db/acme/main/?vfs=pagefork" \
            :memory: "SELECT name FROM users"
        source completions/pagefork.bash
        COMP_WORDS=(pagefork branch hi) COMP_CWORD=2
        _pagefork pagefork hi branch
        echo "completed ${COMPREPLY[*]}""#;
    let script_path = format!("{REPOSITORY_PATH}/scripts/build-release.sh");
    let mut command =
        fixture.create_command("bash", &fixture.tenant_token, &["-c", script, &script_path]);
    command.env("PAGEFORK_EXTENSION", get_extension_path()).env("CFLAGS", "-O0");
    let output =
        capture_output(command.env("PAGEFORK_BINARY", BINARY_PATH).current_dir(&directory)).await;
    assert_contains(&output.unwrap(), "Ada\nAda\ncompleted history\n");
}
