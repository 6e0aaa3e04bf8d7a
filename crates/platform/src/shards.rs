//! Threads that each run a runtime of their own, so that a request stays on one core.

use std::{cell::Cell, io};

use thread_local::ThreadLocal;
use tokio::runtime::{Builder, Handle};

thread_local! {
    static IS_SHARD: Cell<bool> = const { Cell::new(false) };
}

/// Starts a shard, which runs until the process ends.
pub fn start_shard() -> io::Result<Handle> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let handle = runtime.handle().clone();
    std::thread::Builder::new().name("shard".into()).spawn(move || {
        IS_SHARD.set(true);
        runtime.block_on(std::future::pending::<()>())
    })?;
    Ok(handle)
}

/// One value for each shard, and one that all other threads share.
#[derive(Default)]
pub struct ShardLocal<T: Send> {
    shard_values: ThreadLocal<T>,
    shared_value: T,
}

impl<T: Default + Send> ShardLocal<T> {
    pub fn get_shared_value(&self) -> &T {
        &self.shared_value
    }

    // Never inlined: a SQLite call may resume on another thread.
    #[inline(never)]
    pub fn get_value(&self) -> &T {
        if IS_SHARD.get() { self.shard_values.get_or_default() } else { &self.shared_value }
    }
}
