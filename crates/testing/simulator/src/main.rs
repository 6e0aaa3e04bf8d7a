//! Runs a range of simulator seeds in parallel, or replays one with its log.

use std::{
    collections::BTreeMap, fmt, num::NonZero, ops::Range, process::ExitCode, time::Duration,
};

use clap::Parser;
use pagefork_simulated_platform::get_current_elapsed_time;
use pagefork_simulator::{Mode, create_fence_check, run_seed, run_seeds};
use tracing_subscriber::{EnvFilter, filter::LevelFilter, fmt::format::Writer, prelude::*};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PROGRESS_INTERVAL_SEEDS: u64 = 100;

/// Runs simulator seeds. Set RUST_LOG to see the log of a single seed, in virtual time.
#[derive(Parser)]
struct Options {
    mode: Mode,
    seed: u64,
    /// Run this many consecutive seeds, starting at SEED
    #[arg(long)]
    count: Option<u64>,
    /// The number of seeds that run at a time [default: the number of cores]
    #[arg(long, requires = "count")]
    jobs: Option<NonZero<usize>>,
    /// Print the result of a single seed as JSON
    #[arg(long, conflicts_with = "count")]
    json: bool,
}

fn format_virtual_time(writer: &mut Writer) -> fmt::Result {
    write!(writer, "{:8.3}", get_current_elapsed_time().as_secs_f64())
}

/// Returns whether the seed passed.
fn replay_seed(mode: Mode, seed: u64, print_json: bool) -> bool {
    let filter = EnvFilter::builder().with_default_directive(LevelFilter::OFF.into());
    let log_layer = tracing_subscriber::fmt::layer()
        .with_timer(format_virtual_time as fn(&mut Writer) -> fmt::Result)
        .with_writer(std::io::stderr)
        .with_ansi(false)
        .with_filter(filter.from_env_lossy());
    tracing_subscriber::registry().with(log_layer).with(create_fence_check()).init();
    let result = run_seed(mode, seed);
    match &result {
        _ if print_json => println!("{}", serde_json::json!(result)),
        Ok(report) => println!("seed {seed} passed: {report:#?}"),
        Err(message) => println!("seed {seed} failed: {message}"),
    }
    result.is_ok()
}

/// Returns whether every seed passed.
fn run_seed_range(mode: Mode, seeds: Range<u64>, job_count: usize) -> std::io::Result<bool> {
    let (mut passed_count, mut failed_count) = (0, 0);
    let (mut counters, mut virtual_duration) = (BTreeMap::<_, u64>::new(), Duration::ZERO);
    run_seeds(&std::env::current_exe()?, mode, seeds, job_count, |seed, result| {
        match result {
            Ok(report) => {
                passed_count += 1;
                virtual_duration += report.virtual_duration;
                for (name, value) in report.counters {
                    *counters.entry(name).or_default() += value;
                }
            }
            Err(message) => {
                failed_count += 1;
                println!("seed {seed} failed: {}", message.replace('\n', " "));
            }
        }
        if (passed_count + failed_count) % PROGRESS_INTERVAL_SEEDS == 0 {
            eprintln!("{passed_count} passed and {failed_count} failed so far");
        }
    });
    println!("the seeds that passed ran for {virtual_duration:.0?} of virtual time: {counters:#?}");
    println!("{passed_count} passed, {failed_count} failed");
    Ok(failed_count == 0)
}

fn main() -> std::io::Result<ExitCode> {
    let Options { mode, seed, count, jobs, json } = Options::parse();
    let has_passed = match count {
        None => replay_seed(mode, seed, json),
        Some(count) => {
            let job_count = jobs.map_or_else(std::thread::available_parallelism, Ok)?;
            run_seed_range(mode, seed..seed.saturating_add(count), job_count.get())?
        }
    };
    Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
