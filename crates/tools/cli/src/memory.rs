//! The allocator, and when it returns freed memory to the kernel. See journal/decisions/storage-memory.md.

use std::{ffi::c_long, thread, time::Duration};

use mimalloc::sys::mi_option_purge_delay;
use procfs::{
    page_size,
    process::{Process, StatM},
};

use crate::thread_cache::ThreadCachingAllocator;

#[global_allocator]
static ALLOCATOR: ThreadCachingAllocator = ThreadCachingAllocator;

const PURGE_DELAY_MILLIS: c_long = 10_000;
/// What a busy log or storage process needs whatever its budget: code, threads, and RPC and I/O buffers.
const PROCESS_BYTES: u64 = 128 << 20;
/// Exceeds what a busy query node needs beyond its budget, so that an ordinary load keeps its freed memory.
const QUERY_PROCESS_BYTES: u64 = 256 << 20;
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

/// For a log or storage node. Returns the part of `budget_bytes` that is left for its caches and buffers.
pub fn limit_resident_memory(budget_bytes: u64) -> u64 {
    return_freed_memory_above(budget_bytes.saturating_sub(HEADROOM_BYTES), |usage| usage.resident);
    budget_bytes.saturating_sub(PROCESS_BYTES).max(budget_bytes / 4)
}

/// A query node's budget does not cover the process's own memory, nor what it shares with PostgreSQL instances.
pub fn limit_query_memory(budget_bytes: u64) {
    return_freed_memory_above(budget_bytes.saturating_add(QUERY_PROCESS_BYTES), |usage| {
        usage.resident.saturating_sub(usage.shared)
    });
}

/// Starts to return freed memory at once whenever the pages of `count_pages` exceed `limit_bytes`.
fn return_freed_memory_above(limit_bytes: u64, count_pages: fn(&StatM) -> u64) {
    thread::spawn(move || {
        loop {
            let usage = Process::myself().and_then(|process| process.statm());
            if usage.is_ok_and(|usage| count_pages(&usage) * page_size() > limit_bytes) {
                mimalloc::collect(true);
                mimalloc::option_set(mi_option_purge_delay, 0);
            } else {
                delay_memory_release();
            }
            thread::sleep(CHECK_INTERVAL);
        }
    });
}

#[cfg(test)]
mod tests {
    use std::{hint::black_box, time::Instant};

    use super::*;

    #[test]
    fn return_the_freed_memory_of_an_idle_query_node() {
        const BLOCK_BYTES: usize = 8 << 20;
        let is_above_limit = || {
            let usage = Process::myself().unwrap().statm().unwrap();
            (usage.resident - usage.shared) * page_size() > QUERY_PROCESS_BYTES
        };
        delay_memory_release();
        let block_count = 2 * QUERY_PROCESS_BYTES as usize / BLOCK_BYTES;
        let blocks = black_box(Vec::from_iter((0..block_count).map(|_| vec![1u8; BLOCK_BYTES])));
        assert!(is_above_limit());
        drop(blocks);
        limit_query_memory(0);
        let deadline = Instant::now() + Duration::from_secs(60);
        while is_above_limit() {
            assert!(Instant::now() < deadline, "the process keeps its freed memory");
            thread::sleep(CHECK_INTERVAL);
        }
    }
}
