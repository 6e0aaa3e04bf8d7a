//! Measures and pauses a sandbox's processes through `/proc`, for a node that has no cgroups.

use std::{
    fs, io,
    os::fd::{AsRawFd, OwnedFd},
    time::Duration,
};

use procfs::process::Process;
use rustix::process::{
    Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal, setpriority_process,
};

/// A sandbox's program and its descendants. Use it only while the program runs.
#[derive(Clone, Copy)]
pub struct ProcessTree {
    pub(crate) root_pid: i32,
}

#[derive(Default)]
pub struct ResourceUsage {
    /// Includes the processes that have exited.
    pub cpu_time: Duration,
    /// The sum of the processes' resident anonymous memory. The program's own counts once, because its
    /// children share those pages.
    pub private_bytes: u64,
}

/// Dropping it resumes the processes.
pub struct PausedProcesses(Vec<OwnedFd>);

impl ProcessTree {
    pub(super) fn from_pidfd(pidfd: &OwnedFd) -> io::Result<Self> {
        let text = fs::read_to_string(format!("/proc/self/fdinfo/{}", pidfd.as_raw_fd()))?;
        let root_pid = text.lines().find_map(|line| line.strip_prefix("Pid:")?.trim().parse().ok());
        Ok(Self { root_pid: root_pid.ok_or_else(|| io::Error::other("a pidfd has no Pid field"))? })
    }

    /// Visits a parent before it lists its children, and skips a process that has been reaped.
    fn visit_processes(self, mut visit: impl FnMut(&Process)) {
        let mut pids = vec![self.root_pid];
        while let Some(pid) = pids.pop() {
            let Ok(process) = Process::new(pid) else { continue };
            visit(&process);
            let child_pids = process.task_main_thread().and_then(|thread| thread.children());
            pids.extend(child_pids.into_iter().flatten().map(|pid| pid as i32));
        }
    }

    /// A child that is reaped during this call is missing from the result, and is in the next one.
    pub fn measure_usage(self) -> ResourceUsage {
        let (mut usage, mut inherited_bytes) = (ResourceUsage::default(), None);
        self.visit_processes(|process| {
            if let (Ok(stat), Ok(memory)) = (process.stat(), process.statm()) {
                let ticks = stat.utime + stat.stime + (stat.cutime + stat.cstime) as u64;
                usage.cpu_time += Duration::from_secs(ticks) / procfs::ticks_per_second() as u32;
                let size_bytes =
                    memory.resident.saturating_sub(memory.shared) * procfs::page_size();
                usage.private_bytes += size_bytes.saturating_sub(inherited_bytes.unwrap_or(0));
                inherited_bytes.get_or_insert(size_bytes);
            }
        });
        usage
    }

    /// A stopped parent reaps no child, so the ID of a listed child cannot be reused.
    /// `child_nice_value` lasts for each child's life. The program keeps its own for later children.
    pub fn pause_processes(self, child_nice_value: Option<i32>) -> PausedProcesses {
        let mut paused = PausedProcesses(Vec::new());
        self.visit_processes(|process| {
            if let Some(pid) = Pid::from_raw(process.pid)
                && let Ok(pidfd) = pidfd_open(pid, PidfdFlags::empty())
                && pidfd_send_signal(&pidfd, Signal::STOP).is_ok()
            {
                paused.0.push(pidfd);
                if let Some(value) = child_nice_value.filter(|_| process.pid != self.root_pid) {
                    // It fails if the process has exited, or may not get a higher priority.
                    let _ = setpriority_process(Some(pid), value);
                }
            }
        });
        paused
    }
}

impl Drop for PausedProcesses {
    fn drop(&mut self) {
        for pidfd in &self.0 {
            // The only possible error is that the process has exited.
            let _ = pidfd_send_signal(pidfd, Signal::CONT);
        }
    }
}
