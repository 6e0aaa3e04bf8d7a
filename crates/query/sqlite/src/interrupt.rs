//! Stops a statement with an error that SQLite recovers from. Dropping the statement's future instead
//! fails every later callback, including those that roll back a temporary database.

use std::{future::poll_fn, pin::pin, sync::Arc, task::Poll};

use futures_util::FutureExt;
use tokio::sync::SetOnce;

use crate::{SqlError, SqlResult};

/// Once it is requested, a statement fails at its next progress callback or commit, or while it waits
/// for a lookup, the lock, the write quota or its visitor. A write whose commit has been sent completes.
/// The default is never requested.
#[derive(Clone, Default)]
pub struct Interrupt(Option<Arc<SetOnce<()>>>);

impl Interrupt {
    pub fn create_handle(&mut self) -> Self {
        Self(Some(self.0.get_or_insert_default().clone()))
    }

    pub fn request_stop(&self) {
        self.0.iter().for_each(|request| _ = request.set(()));
    }

    pub(crate) fn check_request(&self) -> SqlResult<()> {
        match self.0.as_ref().is_some_and(|request| request.initialized()) {
            true => Err(SqlError::create_cancellation()),
            false => Ok(()),
        }
    }

    /// Does not poll `future` if the interrupt is already requested.
    pub async fn run_until_requested<F: Future>(&self, future: F) -> SqlResult<F::Output> {
        self.check_request()?;
        let Some(request) = &self.0 else { return Ok(future.await) };
        let (mut future, mut wait_for_request) = (pin!(future), pin!(request.wait()));
        poll_fn(|context| match future.poll_unpin(context) {
            Poll::Ready(output) => Poll::Ready(Ok(output)),
            Poll::Pending => {
                wait_for_request.poll_unpin(context).map(|()| Err(SqlError::create_cancellation()))
            }
        })
        .await
    }
}
