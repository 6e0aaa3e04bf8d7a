//! Runs many seeds in parallel, each in its own process.
//!
//! Nodes are crash-only and do not free all their memory when they stop, so a process that ran many
//! seeds would keep growing.

use std::{ops::Range, path::Path, process::Command, thread};

use clap::ValueEnum;
use parking_lot::Mutex;

use crate::{Mode, SeedResult};

/// Runs one seed with the simulator's binary at `executable`.
pub fn run_seed_in_process(executable: &Path, mode: Mode, seed: u64) -> SeedResult {
    let mode = mode.to_possible_value().expect("no mode is skipped");
    let output = Command::new(executable)
        .args([mode.get_name(), &seed.to_string(), "--json"])
        .envs([("RUST_LOG", "off"), ("RUST_BACKTRACE", "0")])
        .output()
        .map_err(|error| format!("cannot run {}: {error}", executable.display()))?;
    serde_json::from_slice(&output.stdout).map_err(|_| {
        format!("{} without a result: {}", output.status, String::from_utf8_lossy(&output.stderr))
    })?
}

/// Runs `job_count` seeds at a time, and passes each result to `report_result` as it arrives.
pub fn run_seeds(
    executable: &Path,
    mode: Mode,
    seeds: Range<u64>,
    job_count: usize,
    report_result: impl FnMut(u64, SeedResult) + Send,
) {
    let (seeds, report_result) = (Mutex::new(seeds), Mutex::new(report_result));
    thread::scope(|scope| {
        for _ in 0..job_count {
            scope.spawn(|| {
                for seed in std::iter::from_fn(|| seeds.lock().next()) {
                    let result = run_seed_in_process(executable, mode, seed);
                    report_result.lock()(seed, result);
                }
            });
        }
    });
}
