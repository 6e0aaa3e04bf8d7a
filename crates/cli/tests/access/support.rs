use std::process::Stdio;

use pagefork_test_support::{LocalClusterConfig, TEST_TIMEOUT};
use tokio::{process::Command, time};

pub const BINARY_PATH: &str = env!("CARGO_BIN_EXE_pagefork");

pub fn use_single_nodes(config: &mut LocalClusterConfig) {
    for role_config in [&mut config.controller, &mut config.log, &mut config.storage] {
        role_config.node_count = Some(1);
    }
}

/// Returns standard output, or standard error if the command fails.
pub async fn run_pagefork(url: &str, token: &str, arguments: &[&str]) -> Result<String, String> {
    let mut command = Command::new(BINARY_PATH);
    command.args(arguments).stdin(Stdio::null()).kill_on_drop(true);
    command.env("PAGEFORK_URL", url).env("PAGEFORK_TOKEN", token);
    let output = time::timeout(TEST_TIMEOUT, command.output()).await.unwrap().unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    if output.status.success() { Ok(stdout) } else { Err(stderr) }
}

#[track_caller]
pub fn assert_contains(text: &str, expected_text: &str) {
    assert!(text.contains(expected_text), "expected {expected_text:?} in: {text}");
}
