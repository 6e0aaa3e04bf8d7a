//! What every benchmark shares: its runtime, its interruption and its last line of output.

use std::{
    num::NonZeroUsize,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use pagefork_protocol::quota::Quota;
use pagefork_sdk::QuotaUpdate;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::Serialize;
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Load generator")]
pub struct GeneratorOptions {
    /// Determines the data and every random choice.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The load generator's threads [default: a quarter of the cores, at most 8]
    #[arg(long, value_name = "COUNT")]
    pub generator_threads: Option<NonZeroUsize>,
}

impl GeneratorOptions {
    pub fn get_thread_count(&self) -> Result<usize> {
        let default_count = (std::thread::available_parallelism()?.get() / 4).clamp(1, 8);
        Ok(self.generator_threads.map_or(default_count, NonZeroUsize::get))
    }
}

/// Set by SIGINT or SIGTERM.
#[derive(Clone, Default)]
pub struct Interrupt(CancellationToken);

impl Interrupt {
    pub async fn run_until_set<T>(&self, future: impl Future<Output = Result<T>>) -> Result<T> {
        self.0.run_until_cancelled(future).await.context("interrupted")?
    }
}

/// Runs `benchmark` on its own runtime, and returns once that runtime's tasks have been dropped, which
/// stops their cluster and removes their files.
pub async fn run_benchmark<T, F>(
    options: &GeneratorOptions,
    benchmark: impl FnOnce(Interrupt) -> F,
) -> Result<T>
where
    T: Send + 'static,
    F: Future<Output = Result<T>> + Send + 'static,
{
    let file_limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: file_limit.maximum, ..file_limit })?;
    let (mut sigint, mut sigterm) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(options.get_thread_count()?)
        .thread_name("load-generator")
        .enable_all()
        .build()?;
    let interrupt = Interrupt::default();
    let mut task = runtime.spawn(benchmark(interrupt.clone()));
    let result = loop {
        tokio::select! {
            result = &mut task => break result,
            _ = sigint.recv() => interrupt.0.cancel(),
            _ = sigterm.recv() => interrupt.0.cancel(),
        }
    };
    tokio::task::spawn_blocking(move || drop(runtime)).await?;
    result?
}

/// Runs a benchmark that has nothing to clean up outside its runtime, and prints its report.
pub async fn run_and_print<T: Serialize + Send + 'static>(
    options: GeneratorOptions,
    benchmark: impl Future<Output = Result<T>> + Send + 'static,
) -> Result<()> {
    let run = |interrupt: Interrupt| async move { interrupt.run_until_set(benchmark).await };
    print_json_line(&run_benchmark(&options, run).await?)
}

pub fn print_json_line(report: &impl Serialize) -> Result<()> {
    println!("{}", serde_json::to_string(report)?);
    Ok(())
}

pub fn get_unix_seconds(time: SystemTime) -> f64 {
    time.duration_since(UNIX_EPOCH).map_or(0.0, |duration| duration.as_secs_f64())
}

/// Parses a flag's value, a number from 0.001 to a billion.
pub fn parse_positive_number(text: &str) -> Result<f64, String> {
    let number = text.parse().ok().filter(|number| (1e-3..=1e9).contains(number));
    number.ok_or_else(|| "expected a number from 0.001 to 1e9".to_owned())
}

pub fn parse_seconds(text: &str) -> Result<Duration, String> {
    parse_positive_number(text).map(Duration::from_secs_f64)
}

/// Returns a quota that is accounted as usual, and that no measurement of a peak reaches.
pub(crate) fn create_peak_quota() -> QuotaUpdate {
    QuotaUpdate::from_uniform_value(Quota::MAX_VALUE)
}
