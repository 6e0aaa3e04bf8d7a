//! Selects the tests of a tier, and reports those that were skipped.

use std::{
    collections::BTreeMap,
    io::{BufRead, BufReader},
    process::{Command, Stdio},
};

use anyhow::{Result, ensure};

/// The test executables that start no cluster of processes and run no long simulation.
const FAST_TARGETS: [&str; 9] = [
    "admin_lease",
    "catalog",
    "connections",
    "disk",
    "hosts",
    "messages",
    "pagefs",
    "stale_mirror",
    "transport",
];
/// Name filters of the tests in the libraries and `FAST_TARGETS` that take many CPU seconds each.
const SLOW_TESTS: [&str; 5] = [
    "fence::model::",
    "tests::model::",
    "expired_self_resets_block_forks",
    "fork_with_more_restorable_branches_than_max_branches",
    "keep_the_keys_of_500_branch_jobs_a_second",
];
/// Exhaustive searches and scale measurements, which take many minutes each.
const LONG_TESTS: [&str; 3] = ["stay_safe_in_larger_scenarios", "run_300_nodes", "run_1000_nodes"];

#[derive(Clone, Copy, Default, clap::ValueEnum)]
pub enum Tier {
    /// The unit and component tests that take seconds
    Fast,
    /// Every test that needs only Rust and a C compiler
    #[default]
    Standard,
    /// Also the tests that need root and the programs of scripts/install-test-programs.sh
    All,
    /// Only the exhaustive searches and the largest simulated clusters
    Long,
}

pub fn run_tier(tier: Tier) -> Result<()> {
    let mut command = Command::new(env!("CARGO"));
    command.args(["test", "--locked", "--workspace", "--no-fail-fast"]);
    match tier {
        Tier::Fast => command
            .args(["--lib", "--bins"])
            .args(FAST_TARGETS.map(|name| format!("--test={name}")))
            .arg("--")
            .args(SLOW_TESTS.map(|name| format!("--skip={name}"))),
        Tier::Standard => &mut command,
        Tier::All => command
            .env("PAGEFORK_REQUIRE_ALL_TESTS", "1")
            .args(["--", "--include-ignored"])
            .args(LONG_TESTS.map(|name| format!("--skip={name}"))),
        // The `libtest-mimic` executables accept only one name filter.
        Tier::Long => {
            command.args(["--lib", "--test=large_cluster", "--", "--ignored"]).args(LONG_TESTS)
        }
    };
    let mut process = command.stdout(Stdio::piped()).spawn()?;
    let mut skipped_tests = BTreeMap::<String, Vec<String>>::new();
    for line in BufReader::new(process.stdout.take().expect("stdout is piped")).split(b'\n') {
        let line = String::from_utf8_lossy(&line?).into_owned();
        println!("{line}");
        if let Some((name, reason)) = parse_skipped_test(&line) {
            skipped_tests.entry(reason.to_owned()).or_default().push(name.to_owned());
        }
    }
    for (reason, names) in &skipped_tests {
        println!("Skipped {} ({reason}):\n    {}", names.len(), names.join("\n    "));
    }
    ensure!(process.wait()?.success(), "a test failed");
    ensure!(
        skipped_tests.is_empty() || !matches!(tier, Tier::All),
        "the tier `all` must skip no test"
    );
    Ok(())
}

/// Returns the name and the reason in a result line of `libtest` or `libtest-mimic`.
/// An inconclusive script of tests/known_issues is reported as ignored too, but it has run.
fn parse_skipped_test(line: &str) -> Option<(&str, &str)> {
    let (name, reason) = line.strip_prefix("test ")?.split_once(" ... ignored")?;
    let reason = reason.trim_matches([',', ' ', '(', ')']);
    (!reason.starts_with("inconclusive: ")).then_some((name.trim(), reason))
}

#[test]
fn parse_the_result_lines_of_both_harnesses() {
    for line in ["test a::b ... ignored, needs jq", "test a::b    ... ignored (needs jq)"] {
        assert_eq!(parse_skipped_test(line), Some(("a::b", "needs jq")));
    }
    assert_eq!(parse_skipped_test("test a::b ... ok"), None);
    assert_eq!(parse_skipped_test("test a::b ... ignored (inconclusive: no violation)"), None);
    assert_eq!(parse_skipped_test("test result: ok. 1 passed; 0 failed; 2 ignored"), None);
}
