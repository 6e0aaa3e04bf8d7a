//! Stops a statement with an error that SQLite recovers from. Dropping the statement's future instead
//! fails every later callback, including those that roll back a temporary database.

use std::sync::Arc;

use tokio::sync::SetOnce;

use crate::{SqlError, SqlResult};

/// Once it is requested, a statement fails at its next progress callback or commit, or while it waits
/// for a lookup, the lock or its visitor. The default is never requested.
#[derive(Clone, Default)]
pub struct Interrupt(Option<Arc<SetOnce<()>>>);

/// Requests its interrupt when it is dropped.
pub(crate) struct InterruptGuard(Interrupt);

impl InterruptGuard {
    pub fn disarm(mut self) {
        self.0 = Interrupt::default();
    }
}

impl Drop for InterruptGuard {
    fn drop(&mut self) {
        self.0.request_stop();
    }
}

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
    pub(crate) fn create_with_guard() -> (Self, InterruptGuard) {
        let interrupt = Self(Some(Arc::default()));
        (interrupt.clone(), InterruptGuard(interrupt))
    }

    pub(crate) fn create_handle(&mut self) -> Self {
        Self(Some(self.0.get_or_insert_default().clone()))
    }

    pub fn request_stop(&self) {
        self.0.iter().for_each(|flag| _ = flag.set(()));
    }

    pub(crate) fn check_request(&self) -> SqlResult<()> {
        match self.0.as_deref().is_some_and(SetOnce::initialized) {
            true => Err(SqlError::create_cancellation()),
            false => Ok(()),
        }
    }

    pub(crate) async fn run_until_requested<F: Future>(&self, future: F) -> SqlResult<F::Output> {
        let Some(flag) = &self.0 else { return Ok(future.await) };
        self.check_request()?;
        tokio::select! {
            biased;
            output = future => Ok(output),
            () = flag.wait() => Err(SqlError::create_cancellation()),
        }
    }
}
