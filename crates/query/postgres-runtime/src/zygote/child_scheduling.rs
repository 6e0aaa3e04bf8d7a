//! Creates each process on its parent's CPU, so that the kernel does not overestimate its load.
//!
//! The kernel estimates a new process at up to half a CPU, and with many of them stops searching for idle CPUs. The
//! estimate is small if the process has little of its cgroup's weight on its first CPU. `prioritize_parent` of
//! `pagefork-sandbox` gives the parent that weight. See journal/decisions/postgres-kernel-costs.md.

use std::mem;

use libc::*;

use crate::global::Global;

/// The nice value of the postmaster's children, which do not inherit a prioritized parent's.
pub static CHILD_NICE_VALUE: Global<c_int> = Global::new(0);

/// `fork` returns 0 in the child. Both processes can use all CPUs again afterwards.
pub unsafe fn fork_on_current_cpu(fork: impl FnOnce() -> pid_t) -> pid_t {
    let [mut permitted_cpus, mut current_cpus]: [cpu_set_t; 2] = mem::zeroed();
    let size_bytes = size_of::<cpu_set_t>();
    if sched_getaffinity(0, size_bytes, &mut permitted_cpus) == -1 {
        return fork();
    }
    CPU_SET(sched_getcpu() as usize, &mut current_cpus);
    sched_setaffinity(0, size_bytes, &current_cpus);
    let (pid, errno) = (fork(), *__errno_location());
    sched_setaffinity(0, size_bytes, &permitted_cpus);
    if pid == 0 && CHILD_NICE_VALUE.get() > 0 {
        // It fails if the inherited value is higher.
        setpriority(PRIO_PROCESS, 0, CHILD_NICE_VALUE.get());
    }
    *__errno_location() = errno;
    pid
}
