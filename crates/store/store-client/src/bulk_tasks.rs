//! Runs the transfer of many pages on the bulk runtime.
//!
//! A runtime's run queue is FIFO and has no notion of tenants. On a shared runtime, each step of a small read would
//! wait for the encryption, decoding and copying of every scan and load that is in progress.

use std::{future::poll_fn, pin::pin};

use pagefork_protocol::storage::MAX_PAGES_PER_SMALL_READ;
use pagefork_types::{Result, error};
use tokio::task::JoinSet;

use crate::Client;

impl Client {
    /// Adds `task` to `tasks`. The tasks that it spawns, such as shared connections, run on the main runtime.
    pub(crate) fn spawn_bulk_task<T: Send + 'static>(
        &self,
        tasks: &mut JoinSet<T>,
        task: impl Future<Output = T> + Send + 'static,
    ) {
        let Some(bulk_runtime) = &self.0.bulk_runtime else {
            tasks.spawn(task);
            return;
        };
        let main_runtime = self.0.runtime.clone();
        let run_task = async move {
            let mut task = pin!(task);
            poll_fn(|context| {
                let _runtime_guard = main_runtime.enter();
                task.as_mut().poll(context)
            })
            .await
        };
        tasks.spawn_on(run_task, bulk_runtime);
    }

    /// Runs `read` on the bulk runtime if `page_count` exceeds that of a small read, and else in the caller's task.
    pub(crate) async fn run_read<T: Send + 'static>(
        &self,
        page_count: usize,
        read: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        if page_count <= MAX_PAGES_PER_SMALL_READ || self.0.bulk_runtime.is_none() {
            return read.await;
        }
        let mut tasks = JoinSet::new();
        self.spawn_bulk_task(&mut tasks, read);
        let result = tasks.join_next().await.expect("the set has one task");
        result.map_err(|cause| error!(Unavailable, "the task of a bulk read ended: {cause}"))?
    }
}
