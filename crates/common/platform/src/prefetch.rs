//! Starts the transfer of memory that a thread is about to use. See journal/decisions/cache-misses.md.
//!
//! A request's state is in another core's cache, or in none, whenever the request resumes. Its code would load those
//! lines one after another, and a prefetch loads them in parallel.

use std::{
    ops::DerefMut,
    pin::Pin,
    task::{Context, Poll},
};

const CACHE_LINE_BYTES: usize = 64;

/// Has no observable effect, so the range need not be valid.
#[inline]
pub fn prefetch_for_write<T>(start: *const T, size_bytes: usize) {
    for address in list_cache_lines(start, size_bytes) {
        // SAFETY: a prefetch never faults, and a CPU without this instruction ignores it.
        unsafe {
            #[cfg(target_arch = "x86_64")]
            std::arch::asm!("prefetchw [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
            #[cfg(target_arch = "aarch64")]
            std::arch::asm!("prfm pstl1keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
        }
    }
}

/// Like [`prefetch_for_write`], and leaves the lines in the caches of other cores.
#[inline]
pub fn prefetch_for_read<T>(start: *const T, size_bytes: usize) {
    for address in list_cache_lines(start, size_bytes) {
        // SAFETY: a prefetch never faults.
        unsafe {
            #[cfg(target_arch = "x86_64")]
            std::arch::asm!("prefetcht0 [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
            #[cfg(target_arch = "aarch64")]
            std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
        }
    }
}

#[inline]
fn list_cache_lines<T>(start: *const T, size_bytes: usize) -> impl Iterator<Item = usize> {
    let start = start.addr();
    (start - start % CACHE_LINE_BYTES..start + size_bytes).step_by(CACHE_LINE_BYTES)
}

/// Prefetches the whole state of a future before each of its polls.
pub struct PrefetchedFuture<P>(pub Pin<P>);

impl<F: Future, P: DerefMut<Target = F> + Unpin> Future for PrefetchedFuture<P> {
    type Output = F::Output;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<F::Output> {
        prefetch_for_write(&*self.0, size_of::<F>());
        self.0.as_mut().poll(context)
    }
}
