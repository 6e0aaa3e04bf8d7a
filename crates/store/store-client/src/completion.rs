//! Completes a request whose caller is cancelled. A caller that waits needs no task.

use std::{pin::Pin, time::Duration};

use tokio::{runtime::Handle, time};

/// Outlasts a request to a healthy log. The retries of a departed client's commit end after it.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(1);

struct SpawnOnDrop<T: Send + 'static> {
    runtime: Handle,
    future: Option<Pin<Box<dyn Future<Output = T> + Send>>>,
}

impl<T: Send + 'static> Drop for SpawnOnDrop<T> {
    fn drop(&mut self) {
        if let Some(future) = self.future.take() {
            self.runtime.spawn(async { time::timeout(COMPLETION_TIMEOUT, future).await });
        }
    }
}

/// Runs `future`, which continues on `runtime` for `COMPLETION_TIMEOUT` if this call is dropped after its first poll.
pub(crate) async fn run_to_completion<T: Send + 'static>(
    runtime: &Handle,
    future: Pin<Box<dyn Future<Output = T> + Send>>,
) -> T {
    let mut guard = SpawnOnDrop { runtime: runtime.clone(), future: None };
    let output = guard.future.insert(future).await;
    guard.future = None;
    output
}
