//! Tells a panic hook whether the thread is polling one client's request, which can fail by itself.

use std::{
    cell::Cell,
    pin::Pin,
    task::{Context, Poll},
};

thread_local! {
    static IS_POLLING_REQUEST: Cell<bool> = const { Cell::new(false) };
}

pub fn is_polling_request() -> bool {
    IS_POLLING_REQUEST.get()
}

pin_project_lite::pin_project! {
    /// Does not extend to the tasks that `future` spawns.
    pub struct RequestScope<F> {
        #[pin]
        future: F,
    }
}

impl<F> RequestScope<F> {
    pub fn new(future: F) -> Self {
        Self { future }
    }
}

/// Restores the previous value, also during unwinding.
struct ScopeGuard(bool);

impl Drop for ScopeGuard {
    fn drop(&mut self) {
        IS_POLLING_REQUEST.set(self.0);
    }
}

impl<F: Future> Future for RequestScope<F> {
    type Output = F::Output;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<F::Output> {
        let _guard = ScopeGuard(IS_POLLING_REQUEST.replace(true));
        self.project().future.poll(context)
    }
}
