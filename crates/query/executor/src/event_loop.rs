//! A single-threaded Tokio runtime whose thread also runs the SQL of its connections.
//!
//! Invariant: SQL runs between calls of `block_on`, so another thread can take over the runtime when a poll overruns.

use std::{cell::Cell, future::poll_fn, io, task::Poll};

use futures_util::task::AtomicWaker;
use tokio::runtime::{Builder, Runtime};

thread_local! {
    /// The index of the event loop that this thread drives.
    pub(crate) static CURRENT_INDEX: Cell<Option<usize>> = const { Cell::new(None) };
}

pub(crate) struct EventLoop {
    pub index: usize,
    /// Serves until the process exits.
    pub runtime: &'static Runtime,
    pub waker: AtomicWaker,
}

impl EventLoop {
    pub fn new(index: usize) -> io::Result<Self> {
        let runtime = Box::leak(Box::new(Builder::new_current_thread().enable_all().build()?));
        Ok(Self { index, runtime, waker: AtomicWaker::new() })
    }

    /// Serves connections until `is_done`, which is checked after each wake-up of `waker`.
    pub fn serve_until(&self, is_done: impl Fn() -> bool) {
        self.runtime.block_on(poll_fn(|context| {
            self.waker.register(context.waker());
            if is_done() { Poll::Ready(()) } else { Poll::Pending }
        }))
    }

    /// Serves the connections that are ready, without blocking.
    pub fn serve_ready_connections(&self) {
        self.runtime.block_on(tokio::task::yield_now())
    }
}
