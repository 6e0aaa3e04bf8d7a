//! Selects the tests of a tier, and reports those that were skipped.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{BufRead, BufReader},
    process::{Command, Stdio},
    sync::Mutex,
    thread,
};

use anyhow::{Result, ensure};
use cargo_metadata::MetadataCommand;

/// One test executable leaves a larger machine idle while it waits for its slowest tests.
const CORES_PER_EXECUTABLE: usize = 16;
/// Its scripts overload clusters on purpose, so it runs after the other executables.
const EXCLUSIVE_TARGET: &str = "--test=known_issues";
/// The test executables that start no cluster of processes and run no long simulation.
const FAST_TARGETS: [&str; 9] = [
    "token_leases",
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

fn create_test_command(targets: &[String]) -> Command {
    let mut command = Command::new(env!("CARGO"));
    command.args(["test", "--locked", "--workspace", "--no-fail-fast"]).args(targets);
    command
}

/// Returns the arguments that select the tier's test executables.
fn list_targets(tier: Tier) -> Result<Vec<String>> {
    let metadata = MetadataCommand::new().no_deps().exec()?;
    let targets = metadata.packages.iter().flat_map(|package| &package.targets);
    let names: BTreeSet<&str> = match tier {
        Tier::Fast => FAST_TARGETS.into(),
        // The `libtest-mimic` executables accept only one name filter.
        Tier::Long => ["large_cluster"].into(),
        Tier::Standard | Tier::All => {
            targets.filter(|it| it.is_test()).map(|it| &*it.name).collect()
        }
    };
    let tests = names.into_iter().map(|name| format!("--test={name}"));
    Ok(["--lib", "--bins"].map(String::from).into_iter().chain(tests).collect())
}

/// Returns whether every test passed.
fn run_target(tier: Tier, target: String, report: &Mutex<Report>) -> Result<bool> {
    let mut command = create_test_command(std::slice::from_ref(&target));
    command.arg("--");
    match tier {
        Tier::Fast => command.args(SLOW_TESTS.map(|name| format!("--skip={name}"))),
        Tier::Standard => &mut command,
        Tier::All => command
            .env("PAGEFORK_REQUIRE_ALL_TESTS", "1")
            .arg("--include-ignored")
            .args(LONG_TESTS.map(|name| format!("--skip={name}"))),
        Tier::Long => command.arg("--ignored").args(LONG_TESTS),
    };
    let mut process = command.stdout(Stdio::piped()).spawn()?;
    for line in BufReader::new(process.stdout.take().expect("stdout is piped")).split(b'\n') {
        let line = String::from_utf8_lossy(&line?).into_owned();
        println!("{line}");
        report.lock().expect("no thread panics").record_line(&line);
    }
    Ok(process.wait()?.success())
}

pub fn run_tier(tier: Tier) -> Result<()> {
    let mut targets = list_targets(tier)?;
    let has_all_targets = matches!(tier, Tier::Standard | Tier::All);
    // Without a selection, Cargo also builds the examples, which some tests run.
    let mut build = create_test_command(if has_all_targets { &[] } else { &targets });
    ensure!(build.arg("--no-run").status()?.success(), "the tests do not compile");
    targets.extend(has_all_targets.then(|| "--doc".to_owned()));

    let exclusive_target = targets.extract_if(.., |target| target == EXCLUSIVE_TARGET).next();
    let (targets, report) = (Mutex::new(targets.into_iter()), Mutex::default());
    let take_target = || targets.lock().expect("no thread panics").next();
    let run_targets = || {
        std::iter::from_fn(take_target).try_fold(true, |has_passed, target| {
            anyhow::Ok(run_target(tier, target, &report)? && has_passed)
        })
    };
    let worker_count = thread::available_parallelism()?.get().div_ceil(CORES_PER_EXECUTABLE);
    let mut results: Vec<bool> = thread::scope(|scope| {
        let workers = Vec::from_iter((0..worker_count).map(|_| scope.spawn(run_targets)));
        workers.into_iter().map(|it| it.join().expect("no thread panics")).collect::<Result<_>>()
    })?;
    if let Some(target) = exclusive_target {
        results.push(run_target(tier, target, &report)?);
    }
    let report = report.into_inner().expect("no thread panics");
    report.print_summary();
    ensure!(!results.contains(&false), "a test failed");
    ensure!(
        report.skipped_tests.is_empty() || !matches!(tier, Tier::All),
        "the tier `all` must skip no test"
    );
    Ok(())
}

/// The tests that a harness reported as ignored.
#[derive(Default)]
struct Report {
    /// The names for each reason.
    skipped_tests: BTreeMap<String, Vec<String>>,
    /// The scripts of tests/known_issues that ran, but missed the timing of their bug.
    inconclusive_tests: Vec<String>,
}

impl Report {
    fn record_line(&mut self, line: &str) {
        let Some((name, reason)) = parse_ignored_test(line) else { return };
        match reason.strip_prefix("inconclusive: ") {
            Some(cause) => self.inconclusive_tests.push(format!("{name}: {cause}")),
            None => self.skipped_tests.entry(reason.to_owned()).or_default().push(name.to_owned()),
        }
    }

    fn print_summary(&self) {
        for (reason, names) in &self.skipped_tests {
            println!("Skipped {} ({reason}):\n    {}", names.len(), names.join("\n    "));
        }
        for test in &self.inconclusive_tests {
            println!("Inconclusive: {test}");
        }
    }
}

/// Returns the name and the reason in a result line of `libtest` or `libtest-mimic`.
fn parse_ignored_test(line: &str) -> Option<(&str, &str)> {
    let (name, reason) = line.strip_prefix("test ")?.split_once(" ... ignored")?;
    Some((name.trim(), reason.trim_matches([',', ' ', '(', ')'])))
}

#[test]
fn parse_the_result_lines_of_both_harnesses() {
    for line in ["test a::b ... ignored, needs jq", "test a::b    ... ignored (needs jq)"] {
        assert_eq!(parse_ignored_test(line), Some(("a::b", "needs jq")));
    }
    assert_eq!(parse_ignored_test("test a::b ... ok"), None);
    assert_eq!(parse_ignored_test("test result: ok. 1 passed; 0 failed; 2 ignored"), None);
}

#[test]
fn separate_inconclusive_tests_from_skipped_tests() {
    let mut report = Report::default();
    report.record_line("test expect_failure::a ... ignored (inconclusive: the bug did not show)");
    report.record_line("test expect_failure::b ... ignored (needs root)");
    assert_eq!(report.inconclusive_tests, ["expect_failure::a: the bug did not show"]);
    assert_eq!(
        report.skipped_tests,
        [("needs root".into(), vec!["expect_failure::b".into()])].into()
    );
}
