//! Runs the browser tests in console/tests against the console that a real cluster serves.
//!
//! Chromium is `CHROMIUM_PATH`, or else `chromium` on `PATH`.

use std::{env, path::PathBuf, process::ExitCode};

use libtest_mimic::{Arguments, Completion, Failed};
use pagefork_test_support::{
    TestCluster, create_client_command, create_trial_with_requirements, use_single_nodes,
};

const CONSOLE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../console");

fn find_browser() -> Option<PathBuf> {
    env::var_os("CHROMIUM_PATH").map(PathBuf::from).or_else(|| {
        let search_path = env::var_os("PATH")?;
        let mut paths = env::split_paths(&search_path).map(|directory| directory.join("chromium"));
        paths.find(|path| path.is_file())
    })
}

async fn run_browser_tests() -> Result<Completion, Failed> {
    let browser_path =
        find_browser().ok_or("chromium is not on PATH, and CHROMIUM_PATH is not set")?;
    let cluster =
        TestCluster::start_with_config(env!("CARGO_BIN_EXE_pagefork"), use_single_nodes).await;
    let description = cluster.get_description();
    for argument in ["ci", "test"] {
        let mut command = create_client_command("npm", &description.url, &description.admin_token);
        command.arg(argument).env("CHROMIUM_PATH", &browser_path).current_dir(CONSOLE_DIRECTORY);
        let output = command.output().await?;
        if !output.status.success() {
            let text =
                String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
            return Err(format!("`npm {argument}` failed:\n{text}").into());
        }
    }
    Ok(Completion::Completed)
}

fn main() -> ExitCode {
    let requirements = ["Chromium", "Node.js", "PostgreSQL", "downloads"];
    let trial =
        create_trial_with_requirements("run_browser_tests", &requirements, run_browser_tests);
    libtest_mimic::run(&Arguments::from_args(), vec![trial]).exit_code()
}
