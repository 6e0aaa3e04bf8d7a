//! Runs the scripts in tests/known_issues. Each shows an open bug, and is expected to fail. Those in its
//! directory `fixed` need the same faults, and must pass.

use std::{
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt,
    path::Path,
    process::{Command, ExitCode, Stdio},
    thread,
};

use libtest_mimic::{Arguments, Completion, Failed};
use pagefork_test_support::{create_trial_with_requirements, get_extension_path};

const SCRIPT_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/known_issues");
const PYTHON_PATH: &str = "/opt/pagefork-known-issues/venv/bin/python";
/// Of support/harness.py.
const EXIT_CODE_VIOLATION: i32 = 10;
const EXIT_CODE_INCONCLUSIVE: i32 = 11;
const MAX_ATTEMPT_COUNT: u32 = 3;
/// The shell stays the first process of the namespaces, which end with it, and reaps orphans.
/// A query node names its cgroup after its process ID, so each namespace starts at another ID.
const NAMESPACE_SCRIPT: &str = r#"shuf -i 1000-30000 -n 1 >/proc/sys/kernel/ns_last_pid &&
    ip link set lo up && mount -t tmpfs tmpfs /dev/shm && timeout -k 60 1200 "$@"; exit $?"#;

fn run_script(
    script_path: &Path,
    binary_directory: &Path,
    is_fixed: bool,
) -> Result<Completion, Failed> {
    let output = Command::new("unshare")
        .args(["--net", "--pid", "--kill-child", "--mount-proc", "sh", "-c", NAMESPACE_SCRIPT])
        .args(["sh", PYTHON_PATH])
        .arg(script_path)
        .env("PYTHONPATH", Path::new(SCRIPT_DIRECTORY).join("support"))
        .env("PAGEFORK_BINARY", binary_directory.join("pagefork"))
        .current_dir(binary_directory)
        .stdin(Stdio::null())
        .output()?;
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    let last_line = stdout.trim_end().lines().last().unwrap_or_default();
    match output.status.code() {
        Some(0) if is_fixed => Ok(Completion::Completed),
        Some(EXIT_CODE_VIOLATION) if is_fixed => Err(last_line.into()),
        Some(EXIT_CODE_VIOLATION) => Ok(Completion::Completed),
        Some(EXIT_CODE_INCONCLUSIVE) => {
            Ok(Completion::ignored_with(format!("inconclusive: {last_line}")))
        }
        Some(0) => Err("the bug is gone; remove its script and its row of the known issues".into()),
        _ => Err(format!("setup failure, {}:\n{stdout}{stderr}", output.status).into()),
    }
}

/// One run that shows a bug proves that it is open, whereas one that misses a race proves nothing.
fn reproduce_bug(script_path: &Path, binary_directory: &Path) -> Result<Completion, Failed> {
    for _ in 1..MAX_ATTEMPT_COUNT {
        match run_script(script_path, binary_directory, false) {
            Ok(completion) => return Ok(completion),
            Err(error) => {
                eprintln!(
                    "repeating {}: {}",
                    script_path.display(),
                    error.message().unwrap_or_default()
                );
            }
        }
    }
    run_script(script_path, binary_directory, false)
}

fn main() -> std::io::Result<ExitCode> {
    // Some scripts run nodes as another user, who may have no access to the checkout.
    let directory = tempfile::tempdir()?;
    for source in [env!("CARGO_BIN_EXE_pagefork"), &get_extension_path()].map(Path::new) {
        let path = directory.path().join(source.file_name().expect("it is a file"));
        fs::copy(source, &path)?;
        fs::set_permissions(path, Permissions::from_mode(0o755))?;
    }
    fs::set_permissions(&directory, Permissions::from_mode(0o755))?;

    let mut trials = Vec::new();
    let entries =
        walkdir::WalkDir::new(SCRIPT_DIRECTORY).min_depth(1).sort_by_file_name().into_iter();
    for entry in entries.filter_entry(|it| !it.file_type().is_dir() || it.file_name() == "fixed") {
        let (entry, binary_directory) = (entry?, directory.path().to_owned());
        if let Some(name) = entry.file_name().to_string_lossy().strip_suffix(".py") {
            let script_path = entry.path().to_owned();
            let is_fixed = entry.depth() > 1;
            trials.push(create_trial_with_requirements(
                format!("{}::{name}", if is_fixed { "fixed" } else { "expect_failure" }),
                &["root", "tests/known_issues/install.sh"],
                async move || match is_fixed {
                    true => run_script(&script_path, &binary_directory, true),
                    false => reproduce_bug(&script_path, &binary_directory),
                },
            ));
        }
    }
    let mut arguments = Arguments::from_args();
    // Each script runs a whole cluster.
    arguments.test_threads.get_or_insert(thread::available_parallelism()?.get().div_ceil(2));
    Ok(libtest_mimic::run(&arguments, trials).exit_code())
}
