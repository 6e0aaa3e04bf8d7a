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

    /// Does not start `task` if a signal has arrived since the previous call.
    pub async fn run_until_signal<T>(
        &mut self,
        task: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        tokio::select! {
            biased;
            _ = self.interrupt.recv() => bail!("interrupted by SIGINT"),
            _ = self.terminate.recv() => bail!("interrupted by SIGTERM"),
            result = task => result,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{future::pending, process};

    use super::*;

    #[tokio::test]
    async fn start_no_step_after_a_signal() {
        let [mut listener, mut observer] = [(); 2].map(|()| SignalListener::new().unwrap());
        listener.run_until_signal(async { Ok(()) }).await.unwrap();
        let script = format!("kill -TERM {}", process::id());
        assert!(process::Command::new("sh").args(["-c", &script]).status().unwrap().success());
        observer.run_until_signal::<()>(pending()).await.unwrap_err();
        listener.run_until_signal(async { Ok(()) }).await.unwrap_err();
    }
}
