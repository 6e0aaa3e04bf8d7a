//! The injected environment: wall clock, randomness, network, file system and blocking work.
//!
//! Invariant: log, storage and controller code reaches the operating system only through an
//! [`Environment`], and measures durations with `tokio::time`, so that it runs unchanged in a
//! seeded simulation.

mod bulk_transfers;
mod busy_polling;
mod file_system;
mod gradual_removal;
mod latency_runtimes;
mod metadata_file;
mod network;
mod os_async_reader;
mod os_file;
mod os_file_system;
mod polling_threads;
mod prefetch;
mod tcp_connection;
mod thread_class;

use std::{sync::Arc, time::SystemTime};

pub use busy_polling::{extend_polling, read_thread_cpu_time};
pub use file_system::{AlignedBuffer, AsyncReader, DIRECT_IO_ALIGNMENT, File, FileSystem, IoMode};
pub use latency_runtimes::{follow_load, start_latency_runtimes};
pub use metadata_file::MetadataFormat;
pub use network::{Listener, Network, Stream, TcpNetwork};
pub use os_file_system::OsFileSystem;
use pagefork_types::Timestamp;
pub use polling_threads::{MAX_POLLING_THREAD_COUNT, get_polling_thread_index, poll_while_busy};
pub use prefetch::{PrefetchedFuture, prefetch_for_read, prefetch_for_write};
pub use tcp_connection::TcpConnection;
pub use thread_class::ThreadClass;
use tokio::{runtime::Handle, task::JoinHandle};
use tokio_util::task::AbortOnDropHandle;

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
    /// The runtime of [`ThreadClass::Bulk`]. With `None`, as in a simulation, bulk work shares the caller's runtime.
    pub bulk_runtime: Option<Handle>,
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
            bulk_runtime: None,
        }
    }

    pub fn get_bulk_runtime(&self) -> Handle {
        self.bulk_runtime.clone().unwrap_or_else(Handle::current)
    }

    /// Spawns `task` in the bulk class. Its own tasks and blocking jobs are in that class too.
    pub fn spawn_bulk<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<T> {
        self.get_bulk_runtime().spawn(task)
    }

    /// Like [`Self::spawn_bulk`], and returns the result. Dropping the future cancels `task`.
    pub fn run_bulk<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        task: F,
    ) -> impl Future<Output = T> + use<T, F> {
        run_on_runtime(&self.get_bulk_runtime(), task)
    }

    /// Like [`Self::run_blocking`], in the bulk class.
    pub async fn run_bulk_blocking<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let result = {
            let _runtime_guard = self.bulk_runtime.as_ref().map(Handle::enter);
            self.spawn_blocking(job)
        };
        result.await
    }

    /// Runs `job` on the blocking executor, in the caller's class. The job completes even if this future is
    /// dropped, and it must not wait for an asynchronous task.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.spawn_blocking(job).await
    }

    fn spawn_blocking<T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
        &self,
        job: F,
    ) -> impl Future<Output = T> + use<T, F> {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        self.blocking_executor.spawn_job(Box::new(move || {
            let _ = sender.send(std::panic::catch_unwind(std::panic::AssertUnwindSafe(job)));
        }));
        async move {
            match receiver.await {
                Ok(Ok(value)) => value,
                Ok(Err(panic)) => std::panic::resume_unwind(panic),
                // The executor drops a job only while the runtime shuts down, which cancels this task.
                Err(_) => std::future::pending().await,
            }
        }
    }
}

/// Spawns `task` at once. Dropping the future cancels it.
fn run_on_runtime<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
    runtime: &Handle,
    task: F,
) -> impl Future<Output = T> + use<T, F> {
    let task = AbortOnDropHandle::new(runtime.spawn(task));
    async move {
        match task.await.map_err(|error| error.try_into_panic()) {
            Ok(value) => value,
            Err(Ok(panic)) => std::panic::resume_unwind(panic),
            // The runtime shuts down, as the caller's does.
            Err(Err(_)) => std::future::pending().await,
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
