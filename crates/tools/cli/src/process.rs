//! Process-wide setup: logging, limits, the runtime, panics and signals.

use std::{
    env,
    io::{self, IsTerminal},
    num::NonZeroUsize,
    panic,
};

use anyhow::{Context, Result, bail};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::{
    runtime::{Builder, Runtime},
    signal::unix::{SignalKind, signal},
};
use tracing_subscriber::EnvFilter;

/// Logs to standard error in `PAGEFORK_LOG_FORMAT`, filtered by `PAGEFORK_LOG` or else at `default_level`.
pub fn initialize_logging(default_level: &str) -> Result<()> {
    // openraft logs every failed request to a peer that is down as an error.
    let filter = (env::var("PAGEFORK_LOG").ok().filter(|filter| !filter.is_empty()))
        .unwrap_or_else(|| format!("{default_level},openraft=off"));
    let filter = EnvFilter::try_new(&filter).context("invalid PAGEFORK_LOG")?;
    // Below this level, tungstenite logs the content of messages, tokens included.
    let filter = filter.add_directive("tungstenite=info".parse()?);
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(io::stderr)
        .log_internal_errors(false);
    match env::var("PAGEFORK_LOG_FORMAT").unwrap_or_default().as_str() {
        "" | "text" => builder.with_ansi(io::stderr().is_terminal()).init(),
        "json" => builder.json().flatten_event(true).init(),
        format => bail!("PAGEFORK_LOG_FORMAT is {format:?}, expected text or json"),
    }
    Ok(())
}

/// Every client connection and layer file takes a descriptor, and the usual soft limit is 1,024.
pub fn raise_open_file_limit() -> Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })
        .context("cannot raise the limit of open files")
}

/// `None` starts one worker thread per available core.
pub fn create_runtime(
    worker_thread_count: Option<NonZeroUsize>,
    delays_wakeups: bool,
) -> Result<Runtime> {
    let mut builder = Builder::new_multi_thread();
    if let Some(count) = worker_thread_count {
        builder.worker_threads(count.get()).thread_name("latency");
        builder.on_thread_start(|| {
            drop(pagefork_platform::ThreadClass::Latency.apply_to_current_thread())
        });
        if delays_wakeups {
            builder.on_thread_park(move || pagefork_query::delay_park_if_busy(count.get()));
        }
    }
    builder.enable_all().build().context("cannot start the runtime")
}

/// A node must not continue without one of its tasks, such as the refresh of token keys. It recovers by
/// restarting. A panic in a client's request ends only that request, or else one tenant could stop every
/// query node by repeating it.
pub fn abort_on_panic() {
    let print_panic = panic::take_hook();
    panic::set_hook(Box::new(move |information| {
        print_panic(information);
        if !pagefork_types::is_polling_request() {
            std::process::abort();
        }
    }));
}

/// Installs the handlers, and returns a future that completes on SIGINT or SIGTERM.
pub fn listen_for_stop_signal() -> Result<impl Future<Output = ()>> {
    let mut interrupts = signal(SignalKind::interrupt())?;
    let mut terminations = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupts.recv() => {}
            _ = terminations.recv() => {}
        }
    })
}

#[cfg(test)]
mod tests {
    use std::{os::unix::process::ExitStatusExt, process::Command};

    use clap::{Args, FromArgMatches};
    use pagefork_types::RequestScope;
    use rustix::process::Signal;

    use super::*;
    use crate::{node_command::run_node, node_options::NodeOptions};

    const CHILD_VARIABLE: &str = "PAGEFORK_TEST_PANICS";

    /// Starts a query node, which installs its panic hook and then fails on the missing secret file.
    async fn install_query_node_hook() {
        let arguments = "node --role query --listen 127.0.0.1:1 --join 127.0.0.1:1 --data-dir unused \
                         --secret-file missing-secret";
        let parser = NodeOptions::augment_args(clap::Command::new("node"));
        let matches = parser.get_matches_from(arguments.split(' '));
        let error = run_node(NodeOptions::from_arg_matches(&matches).unwrap()).await.unwrap_err();
        assert!(error.to_string().contains("missing-secret"), "{error}");
    }

    /// Runs again in a child process, which installs the hook.
    #[tokio::test]
    async fn abort_on_a_panic_outside_a_request() {
        if env::var_os(CHILD_VARIABLE).is_some() {
            setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) }).unwrap();
            install_query_node_hook().await;
            let result = tokio::spawn(RequestScope::new(async { panic!("in a request") })).await;
            println!("request failed: {}", result.is_err());
            let _ = tokio::spawn(async { panic!("in a background task") }).await;
            return;
        }
        let mut command = Command::new(env::current_exe().unwrap());
        command.args(["abort_on_a_panic_outside_a_request", "--nocapture"]);
        let output = command.env(CHILD_VARIABLE, "1").output().unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains("request failed: true"));
        assert_eq!(output.status.signal(), Some(Signal::ABORT.as_raw()));
    }
}
