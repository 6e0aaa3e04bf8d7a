//! The two classes of a node's threads. See journal/decisions/thread-classes.md.
//!
//! The kernel's run queue, a runtime's run queue and the disk's queue know no tenants. Work that a tenant can
//! multiply therefore runs on threads of its own, which have a lower priority in the first and the last.

use std::{cell::Cell, io, num::NonZeroUsize};

use rustix::process::getpriority_process;
use tokio::runtime::{Builder, Runtime};

/// A latency thread has nine times the weight of a bulk thread. With a lower weight, other programs could
/// starve flushes.
const BULK_NICE_INCREMENT: i32 = 10;
/// The shortest time slice that the kernel permits.
const LATENCY_SLICE_NANOS: u64 = 100_000;

thread_local! {
    static CURRENT_CLASS: Cell<ThreadClass> = const { Cell::new(ThreadClass::Latency) };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ThreadClass {
    /// Serves requests of small, bounded cost. Since Linux 6.12, its short time slice lets it preempt other threads.
    Latency,
    /// Runs scans, loads and maintenance. It preempts no thread, and its direct I/O shares a limit on the bytes in flight.
    Bulk,
}

impl ThreadClass {
    pub fn get_current() -> Self {
        CURRENT_CLASS.get()
    }

    /// A thread inherits the nice value of the thread that starts it, and only a privileged process can lower that
    /// value. A bulk thread must therefore not start a latency thread.
    pub fn apply_to_current_thread(self) -> io::Result<()> {
        CURRENT_CLASS.set(self);
        // The main thread never joins the bulk class.
        let process_nice = getpriority_process(Some(rustix::process::getpid()))?;
        let (policy, nice, slice_nanos) = match self {
            Self::Latency => (libc::SCHED_OTHER, process_nice, LATENCY_SLICE_NANOS),
            Self::Bulk => (libc::SCHED_BATCH, process_nice + BULK_NICE_INCREMENT, 0),
        };
        let attributes = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: policy as u32,
            // The threads and processes that this thread starts get the default slice.
            sched_flags: libc::SCHED_FLAG_RESET_ON_FORK as u64,
            sched_nice: nice,
            sched_priority: 0,
            sched_runtime: slice_nanos,
            sched_deadline: 0,
            sched_period: 0,
        };
        // SAFETY: `attributes` is valid for its `size`.
        let result = unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
        if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
    }

    /// Returns a runtime whose workers and blocking threads belong to this class.
    pub fn create_runtime(self, worker_count: NonZeroUsize) -> io::Result<Runtime> {
        let thread_name = match self {
            Self::Latency => "latency",
            Self::Bulk => "bulk",
        };
        Builder::new_multi_thread()
            .worker_threads(worker_count.get())
            .thread_name(thread_name)
            // A thread whose priority the kernel refuses to change still works.
            .on_thread_start(move || drop(self.apply_to_current_thread()))
            .enable_all()
            .build()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Environment;

    fn describe_thread() -> (ThreadClass, i32) {
        (ThreadClass::get_current(), getpriority_process(None).unwrap())
    }

    #[tokio::test]
    async fn run_bulk_tasks_and_their_blocking_jobs_at_a_lower_priority() {
        let runtime = ThreadClass::Bulk.create_runtime(NonZeroUsize::MIN).unwrap();
        let bulk_runtime = Some(runtime.handle().clone());
        let environment = Environment { bulk_runtime, ..Environment::from_os() };
        let latency_thread = describe_thread();
        let bulk_thread = (ThreadClass::Bulk, (latency_thread.1 + BULK_NICE_INCREMENT).min(19));

        let task_environment = environment.clone();
        let task = async move {
            // This blocking thread is started by a bulk thread.
            [describe_thread(), task_environment.run_blocking(describe_thread).await]
        };
        assert_eq!(environment.run_bulk(task).await, [bulk_thread; 2]);
        assert_eq!(environment.run_bulk_blocking(describe_thread).await, bulk_thread);
        assert_eq!(environment.run_blocking(describe_thread).await, latency_thread);
        runtime.shutdown_background();
    }
}
