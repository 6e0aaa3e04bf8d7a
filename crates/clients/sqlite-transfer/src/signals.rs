//! Cancels a transfer when the process is asked to end.

use anyhow::{Result, bail};
use tokio::signal::unix::{SignalKind, signal};

/// Drops `task` on SIGINT or SIGTERM, so that it removes its temporary files.
pub async fn run_until_signal<T>(task: impl Future<Output = Result<T>>) -> Result<T> {
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    tokio::select! {
        result = task => result,
        _ = interrupt.recv() => bail!("interrupted by SIGINT"),
        _ = terminate.recv() => bail!("interrupted by SIGTERM"),
    }
}
