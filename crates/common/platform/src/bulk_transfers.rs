//! Limits the bytes that bulk threads have in flight at the disk, which a small read or a WAL write waits behind.
//!
//! A process is one node with one data directory, so it has one limit.

use std::{io, ops::Range};

use tokio::{
    sync::{Semaphore, SemaphorePermit},
    task::coop::unconstrained,
};

use crate::ThreadClass;

/// A disk that transfers 1 GB/s needs 0.5 ms for these. With a latency of 1 ms, they allow 500 MB/s.
const MAX_BYTES_IN_FLIGHT: usize = 512 << 10;

static BYTE_PERMITS: Semaphore = Semaphore::const_new(MAX_BYTES_IN_FLIGHT);

/// Waits until a transfer of `length` bytes may start. A latency thread does not wait, and a transfer above the
/// limit runs alone.
pub(crate) async fn admit_transfer(length: usize) -> Option<SemaphorePermit<'static>> {
    match ThreadClass::get_current() {
        ThreadClass::Latency => None,
        ThreadClass::Bulk => {
            BYTE_PERMITS.acquire_many(length.min(MAX_BYTES_IN_FLIGHT) as u32).await.ok()
        }
    }
}

/// Calls the blocking `transfer` with consecutive ranges of `0..length`, each within the limit.
pub(crate) fn transfer_in_parts(
    length: usize,
    mut transfer: impl FnMut(Range<usize>) -> io::Result<()>,
) -> io::Result<()> {
    if ThreadClass::get_current() == ThreadClass::Latency {
        return transfer(0..length);
    }
    (0..length).step_by(MAX_BYTES_IN_FLIGHT).try_for_each(|start| {
        let range = start..length.min(start + MAX_BYTES_IN_FLIGHT);
        let _permit = futures_executor::block_on(unconstrained(admit_transfer(range.len())));
        transfer(range)
    })
}

#[cfg(test)]
mod tests {
    use std::{
        sync::atomic::{AtomicUsize, Ordering::SeqCst},
        thread,
        time::Duration,
    };

    use super::*;

    #[test]
    fn transfer_every_byte_and_keep_only_bulk_threads_within_the_limit() {
        let bytes_in_flight = AtomicUsize::new(0);
        let run_bulk_thread = |length: usize| {
            ThreadClass::Bulk.apply_to_current_thread().unwrap();
            let mut end = 0;
            let result = transfer_in_parts(length, |range| {
                assert_eq!(std::mem::replace(&mut end, range.end), range.start);
                let total_bytes = bytes_in_flight.fetch_add(range.len(), SeqCst) + range.len();
                assert!(total_bytes <= MAX_BYTES_IN_FLIGHT, "total_bytes={total_bytes}");
                // Returns although the bulk threads hold the permits.
                let latency_thread = thread::spawn(move || transfer_in_parts(length, |_| Ok(())));
                latency_thread.join().unwrap().unwrap();
                thread::sleep(Duration::from_millis(2));
                bytes_in_flight.fetch_sub(range.len(), SeqCst);
                Ok(())
            });
            assert_eq!((result.ok(), end), (Some(()), length));
        };
        thread::scope(|scope| {
            for part_count in 0..12 {
                scope.spawn(move || run_bulk_thread(part_count * MAX_BYTES_IN_FLIGHT / 4));
            }
        });
    }
}
