//! Runs a range of simulator seeds in parallel, or replays one with its log.

use std::{collections::BTreeMap, fmt, process::ExitCode, time::Duration};

use clap::Parser;
use pagefork_simulated_platform::get_current_elapsed_time;
use pagefork_simulator::{Mode, run_seeds};
use tracing_subscriber::{EnvFilter, fmt::format::Writer};

/// Runs simulator seeds. Set RUST_LOG to see the log of a run, in virtual time.
#[derive(Parser)]
struct Options {
    mode: Mode,
    first_seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    #[arg(long, default_value_t = std::thread::available_parallelism().map_or(1, usize::from))]
    threads: usize,
}

fn format_virtual_time(writer: &mut Writer) -> fmt::Result {
    write!(writer, "{:8.3}", get_current_elapsed_time().as_secs_f64())
}

fn main() -> ExitCode {
    let Options { mode, first_seed, count, threads } = Options::parse();
    tracing_subscriber::fmt()
        .with_env_filter(
            EnvFilter::builder()
                .with_default_directive(tracing::level_filters::LevelFilter::OFF.into())
                .from_env_lossy(),
        )
        .with_timer(format_virtual_time as fn(&mut Writer) -> fmt::Result)
        .with_ansi(false)
        .init();
    if count > 1 {
        // The result of each seed contains its panic message.
        std::panic::set_hook(Box::new(|_| {}));
    }

    let (mut failed_count, mut virtual_duration) = (0, Duration::ZERO);
    let mut counters = BTreeMap::<_, u64>::new();
    let seeds = first_seed..first_seed.saturating_add(count);
    run_seeds(mode, seeds, threads.max(1), |seed, result| match result {
        Ok(report) => {
            if count == 1 {
                println!("trace_hash={:016x}", report.trace_hash);
            }
            virtual_duration += report.virtual_duration;
            for (name, value) in report.counters {
                *counters.entry(name).or_default() += value;
            }
        }
        Err(message) => {
            failed_count += 1;
            println!("seed {seed} failed: {}", message.replace('\n', " "));
        }
    });
    println!(
        "{} of {count} seeds passed, in {virtual_duration:.0?} of virtual time",
        count - failed_count
    );
    println!("{counters:#?}");
    ExitCode::from(u8::from(failed_count > 0))
}
