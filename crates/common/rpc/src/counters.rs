//! Counts of the whole process's work, which every node serves. The benchmarks divide them by jobs.

use std::sync::atomic::{AtomicU64, Ordering};

use nix::sys::resource::{UsageWho, getrusage};
use pagefork_protocol::define_request;
use pagefork_types::Result;
use serde::{Deserialize, Serialize};

/// Updated once for each write to a socket.
pub(crate) static SENT_FRAME_COUNT: AtomicU64 = AtomicU64::new(0);
/// The frames among `SENT_FRAME_COUNT` that are requests.
pub(crate) static SENT_REQUEST_COUNT: AtomicU64 = AtomicU64::new(0);
pub(crate) static SOCKET_WRITE_COUNT: AtomicU64 = AtomicU64::new(0);
/// Updated in batches by the binary's global allocator.
pub static ALLOCATION_COUNT: AtomicU64 = AtomicU64::new(0);

#[derive(Serialize, Deserialize)]
pub struct GetProcessCounters;
define_request!(50, GetProcessCounters => ProcessCounters);

/// Since the process started.
#[derive(Debug, Serialize, Deserialize)]
pub struct ProcessCounters {
    pub sent_frame_count: u64,
    pub sent_request_count: u64,
    pub socket_write_count: u64,
    pub allocation_count: u64,
    /// Voluntary and involuntary. Unlike `/proc`, it includes the threads that have exited.
    pub context_switch_count: u64,
}

pub(crate) fn read_process_counters() -> Result<ProcessCounters> {
    let usage = getrusage(UsageWho::RUSAGE_SELF).map_err(std::io::Error::from)?;
    let switch_count = usage.voluntary_context_switches() + usage.involuntary_context_switches();
    Ok(ProcessCounters {
        sent_frame_count: SENT_FRAME_COUNT.load(Ordering::Relaxed),
        sent_request_count: SENT_REQUEST_COUNT.load(Ordering::Relaxed),
        socket_write_count: SOCKET_WRITE_COUNT.load(Ordering::Relaxed),
        allocation_count: ALLOCATION_COUNT.load(Ordering::Relaxed),
        context_switch_count: switch_count as u64,
    })
}
