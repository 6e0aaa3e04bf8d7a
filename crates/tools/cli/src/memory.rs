//! The allocator, and when it returns freed memory to the kernel. See journal/decisions/storage-memory.md.

use std::{ffi::c_long, thread, time::Duration};

use mimalloc::sys::mi_option_purge_delay;
use pagefork_launcher::ResourceUsage;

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

/// A request runs more code than the instruction TLB covers with small pages. The pages remain those of the
/// file, so processes share them. See journal/decisions/query-event-loops.md.
pub fn map_code_with_huge_pages() {
    const MADV_COLLAPSE: libc::c_int = 25;
    unsafe extern "C" {
        static __executable_start: u8;
        static etext: u8;
    }
    let start = &raw const __executable_start;
    let length = (&raw const etext).addr() - start.addr();
    // SAFETY: the advice changes no content. A kernel or file system without huge pages refuses it.
    unsafe { libc::madvise(start.cast_mut().cast(), length, MADV_COLLAPSE) };
}

/// Starts to return freed memory at once whenever the process is close to `budget_bytes`. Returns the
/// part of the budget that is left for the node's caches and buffers.
pub fn limit_resident_memory(budget_bytes: u64) -> u64 {
    thread::spawn(move || {
        loop {
            let usage = ResourceUsage::read_process(std::process::id());
            if usage.is_ok_and(|usage| usage.resident_bytes + HEADROOM_BYTES > budget_bytes) {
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
