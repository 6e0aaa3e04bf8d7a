//! The injected environment: wall clock, randomness, network, file system and blocking work.
//!
//! Invariant: log, storage and controller code reaches the operating system only through an
//! [`Environment`], and measures durations with `tokio::time`, so that it runs unchanged in a
//! seeded simulation.

mod file_system;
mod gradual_removal;
mod metadata_file;
mod network;
mod os_async_reader;
mod os_file;
mod os_file_system;
mod scheduling_delay;

use std::{sync::Arc, time::SystemTime};

pub use file_system::{AlignedBuffer, AsyncReader, DIRECT_IO_ALIGNMENT, File, FileSystem, IoMode};
pub use metadata_file::MetadataFormat;
pub use network::{Listener, Network, Stream, TcpNetwork};
pub use os_file_system::OsFileSystem;
use pagefork_types::Timestamp;
pub use scheduling_delay::SchedulingDelay;

pub trait Clock: Send + Sync + 'static {
    fn get_time(&self) -> Timestamp;
}

pub trait RandomSource: Send + Sync + 'static {
    fn generate_u64(&self) -> u64;
}

/// Runs work that blocks on the disk or the CPU away from the asynchronous tasks.
pub trait BlockingExecutor: Send + Sync + 'static {
    fn spawn_job(&self, job: Box<dyn FnOnce() + Send>);
}

#[derive(Clone)]
pub struct Environment {
    pub clock: Arc<dyn Clock>,
    pub random: Arc<dyn RandomSource>,
    pub network: Arc<dyn Network>,
    pub file_system: Arc<dyn FileSystem>,
    pub blocking_executor: Arc<dyn BlockingExecutor>,
}

impl Environment {
    /// Returns the operating system's implementations, with plain TCP.
    pub fn from_os() -> Self {
        Self {
            clock: Arc::new(Os),
            random: Arc::new(Os),
            network: Arc::new(TcpNetwork),
            file_system: Arc::new(OsFileSystem),
            blocking_executor: Arc::new(Os),
        }
    }

    /// Runs `job` on the blocking executor. The job completes even if this future is dropped, and it
    /// must not wait for an asynchronous task.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        self.blocking_executor.spawn_job(Box::new(move || {
            let _ = sender.send(std::panic::catch_unwind(std::panic::AssertUnwindSafe(job)));
        }));
        match receiver.await {
            Ok(Ok(value)) => value,
            Ok(Err(panic)) => std::panic::resume_unwind(panic),
            // The executor drops a job only while the runtime shuts down, which cancels this task.
            Err(_) => std::future::pending().await,
        }
    }
}

struct Os;

impl Clock for Os {
    fn get_time(&self) -> Timestamp {
        Timestamp(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }
}

impl RandomSource for Os {
    fn generate_u64(&self) -> u64 {
        rand::random()
    }
}

impl BlockingExecutor for Os {
    fn spawn_job(&self, job: Box<dyn FnOnce() + Send>) {
        tokio::task::spawn_blocking(job);
    }
}
