//! Stops a statement with an error that SQLite recovers from. Dropping the statement's future instead
//! fails every later callback, including those that roll back a temporary database.

use tokio_util::sync::{CancellationToken, DropGuard};

use crate::{SqlError, SqlResult};

/// Once it is requested, a statement fails at its next progress callback or commit, or while it waits
/// for a lookup, the lock, the write quota or its visitor. A write whose commit has been sent completes.
/// The default is never requested.
#[derive(Clone, Default)]
pub struct Interrupt(Option<CancellationToken>);

tokio::task_local! {
    /// Requested when the caller has dropped the task, whose running poll may continue for long.
    pub(crate) static TASK_CANCELLATION: Interrupt;
}

// Never inlined: it uses thread-local storage.
#[inline(never)]
pub(crate) fn get_task_cancellation() -> Interrupt {
    TASK_CANCELLATION.try_with(Interrupt::clone).unwrap_or_default()
}

impl Interrupt {
    /// Returns an interrupt that is requested when the guard is dropped.
    pub(crate) fn create_with_guard() -> (Self, DropGuard) {
        let token = CancellationToken::new();
        (Self(Some(token.clone())), token.drop_guard())
    }

    pub fn create_handle(&mut self) -> Self {
        Self(Some(self.0.get_or_insert_default().clone()))
    }

    pub fn request_stop(&self) {
        self.0.iter().for_each(CancellationToken::cancel);
    }

    pub(crate) fn check_request(&self) -> SqlResult<()> {
        match self.0.as_ref().is_some_and(CancellationToken::is_cancelled) {
            true => Err(SqlError::create_cancellation()),
            false => Ok(()),
        }
    }

    pub async fn run_until_requested<F: Future>(&self, future: F) -> SqlResult<F::Output> {
        match &self.0 {
            Some(token) => {
                token.run_until_cancelled(future).await.ok_or_else(SqlError::create_cancellation)
            }
            None => Ok(future.await),
        }
    }
}
