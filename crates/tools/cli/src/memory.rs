//! The allocator, and when it returns freed memory to the kernel. See journal/decisions/storage-memory.md.

use std::{ffi::c_long, thread, time::Duration};

use mimalloc::sys::mi_option_purge_delay;
use procfs::{page_size, process::Process};

use crate::thread_cache::ThreadCachingAllocator;

#[global_allocator]
static ALLOCATOR: ThreadCachingAllocator = ThreadCachingAllocator;

const PURGE_DELAY_MILLIS: c_long = 10_000;
/// What a busy log or storage process needs whatever its budget: code, threads, and RPC and I/O buffers.
const PROCESS_BYTES: u64 = 128 << 20;
/// More than a process allocates between two checks.
const HEADROOM_BYTES: u64 = 80 << 20;
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Keeps freed memory for a while. Flushes and snapshots free large buffers and soon need them again,
/// and the kernel zeroes every page that it hands back.
pub fn delay_memory_release() {
    mimalloc::option_set(mi_option_purge_delay, PURGE_DELAY_MILLIS);
}

/// The first access to a huge page zeroes 2 MiB. In a VM that has returned its free memory to the host,
/// that stalls a thread that serves every tenant for 10 ms; see journal/decisions/storage-isolation.md.
pub fn disable_huge_pages() -> std::io::Result<()> {
    Ok(rustix::thread::disable_transparent_huge_pages(true)?)
}

/// Starts to return freed memory at once whenever the process is close to `budget_bytes`. Returns the
/// part of the budget that is left for the node's caches and buffers.
pub fn limit_resident_memory(budget_bytes: u64) -> u64 {
    thread::spawn(move || {
        loop {
            let usage = Process::myself().and_then(|process| process.statm());
            if usage.is_ok_and(|usage| usage.resident * page_size() + HEADROOM_BYTES > budget_bytes)
            {
                mimalloc::collect(true);
                mimalloc::option_set(mi_option_purge_delay, 0);
            } else {
                delay_memory_release();
            }
            thread::sleep(CHECK_INTERVAL);
        }
    });
    budget_bytes.saturating_sub(PROCESS_BYTES).max(budget_bytes / 4)
}
