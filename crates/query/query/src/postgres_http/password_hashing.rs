//! Runs the client's side of SCRAM outside the main runtime, because a tenant chooses the iteration count.
//!
//! It precedes the login, so it cannot be charged to the tenant's quota, which any caller could then spend.

use std::{
    convert::Infallible, net::IpAddr, panic::resume_unwind, sync::Arc,
    thread::available_parallelism,
};

use quick_cache::sync::Cache;
use tokio::sync::{Mutex, Semaphore};

const MAX_QUEUE_COUNT: usize = 16_384;
const CORES_PER_THREAD: usize = 4;

/// A tenant's name and a client's address.
pub(super) type LoginSource = (String, IpAddr);

pub(crate) struct PasswordHasher {
    /// Each source has one task running or waiting for a thread, so sources take turns.
    queues: Cache<LoginSource, Arc<Mutex<()>>>,
    threads: Arc<Semaphore>,
}

impl PasswordHasher {
    pub fn new() -> Self {
        let core_count = available_parallelism().map_or(1, usize::from);
        let threads = Arc::new(Semaphore::new((core_count / CORES_PER_THREAD).max(2)));
        Self { queues: Cache::new(MAX_QUEUE_COUNT), threads }
    }

    pub(super) async fn run_task<T: Send + 'static>(
        &self,
        source: &LoginSource,
        task: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let Ok(queue) =
            self.queues.get_or_insert_with(source, || Ok::<_, Infallible>(Arc::default()));
        // The task owns them, because it outlives a client that disconnects.
        let permits = (queue.lock_owned().await, self.threads.clone().acquire_owned().await);
        let result = tokio::task::spawn_blocking(move || {
            let _permits = permits;
            task()
        });
        result.await.unwrap_or_else(|error| resume_unwind(error.into_panic()))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures_util::future::join_all;

    use super::*;

    #[tokio::test]
    async fn run_a_task_before_the_backlog_of_another_source() {
        let hasher = PasswordHasher::new();
        let [busy_source, quiet_source] =
            [1, 2].map(|host| ("acme".into(), [10, 0, 0, host].into()));
        let (senders, receivers): (Vec<_>, Vec<_>) =
            (0..1000).map(|_| mpsc::channel::<()>()).unzip();
        let backlog =
            receivers.into_iter().map(|it| hasher.run_task(&busy_source, move || it.recv()));
        let quiet_task = hasher.run_task(&quiet_source, move || drop(senders));
        let (results, ()) = tokio::join!(join_all(backlog), quiet_task);
        assert_eq!(results, [Err(mpsc::RecvError); 1000]);
    }
}
