//! The CPU time, the state and the priority of one thread of this process.

use std::time::Duration;

use rustix::{
    process::{Pid, getpriority_process, setpriority_process},
    thread::gettid,
};

/// Valid while its thread runs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct ThreadId {
    kernel_id: Pid,
    clock_id: libc::clockid_t,
}

impl ThreadId {
    pub fn get_current() -> Self {
        let mut clock_id = 0;
        // SAFETY: the calling thread exists.
        let code = unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &mut clock_id) };
        assert_eq!(code, 0, "a running thread has a CPU clock");
        Self { kernel_id: gettid(), clock_id }
    }

    pub fn read_cpu_time(self) -> Duration {
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: `time` is writable.
        let code = unsafe { libc::clock_gettime(self.clock_id, &mut time) };
        assert_eq!(code, 0, "a running thread has a CPU clock");
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
    }

    /// Returns whether the thread waits in the kernel for something other than a CPU.
    pub fn is_blocked(self) -> bool {
        let path = format!("/proc/self/task/{}/stat", self.kernel_id.as_raw_nonzero());
        let status = std::fs::read_to_string(path).unwrap_or_default();
        status.rsplit_once(") ").is_some_and(|(_, fields)| fields.starts_with(['D', 'S']))
    }

    /// Makes the thread's nice value exceed that of the calling thread by `increment`.
    pub fn lower_priority(self, increment: i32) {
        // Linux keeps a nice value for each thread. Only raising a priority can be refused.
        let _ = getpriority_process(None)
            .and_then(|value| setpriority_process(Some(self.kernel_id), value + increment));
    }
}
