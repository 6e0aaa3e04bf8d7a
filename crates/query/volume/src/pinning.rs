//! Pins a thread to one CPU, and moves work off such a thread.

use std::{cell::Cell, io};

use rustix::thread::CpuSet;
use tokio::task;

/// The shortest time slice that the kernel permits.
const TIME_SLICE_NANOS: u64 = 100_000;

thread_local! {
    static IS_PINNED: Cell<bool> = const { Cell::new(false) };
}

/// Continues a request on the runtime's threads. It precedes any step that can start a thread, which would
/// inherit the CPU affinity.
pub(crate) async fn leave_pinned_thread() {
    if IS_PINNED.get() {
        task::yield_now().await;
    }
}

/// Also shortens its time slice. Since Linux 6.12, it then preempts the one that wakes it.
pub(crate) fn pin_thread(cpu: usize) -> io::Result<()> {
    IS_PINNED.set(true);
    let mut cpus = CpuSet::new();
    cpus.set(cpu);
    rustix::thread::sched_setaffinity(None, &cpus)?;
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_OTHER as u32,
        sched_flags: 0,
        sched_nice: rustix::process::getpriority_process(None)?,
        sched_priority: 0,
        sched_runtime: TIME_SLICE_NANOS,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: `attributes` is valid for its `size`.
    let result = unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
