//! Cancels a transfer when the process is asked to end.

use anyhow::{Result, bail};
use tokio::signal::unix::{Signal, SignalKind, signal};

/// Drops `task` on SIGINT or SIGTERM, so that it removes its temporary files.
pub async fn run_until_signal<T>(task: impl Future<Output = Result<T>>) -> Result<T> {
    SignalListener::new()?.run_until_signal(task).await
}

/// Records SIGINT and SIGTERM from its creation on, so that the steps before a task complete and can be undone.
pub struct SignalListener {
    interrupt: Signal,
    terminate: Signal,
}

impl SignalListener {
    pub fn new() -> Result<Self> {
        Ok(Self {
            interrupt: signal(SignalKind::interrupt())?,
            terminate: signal(SignalKind::terminate())?,
        })
    }

    pub async fn run_until_signal<T>(mut self, task: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            result = task => result,
            _ = self.interrupt.recv() => bail!("interrupted by SIGINT"),
            _ = self.terminate.recv() => bail!("interrupted by SIGTERM"),
        }
    }
}
