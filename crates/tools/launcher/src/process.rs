//! One child process, which the kernel kills when the launcher's process ends.

use std::{
    env,
    fs::OpenOptions,
    io,
    os::unix::process::CommandExt,
    path::Path,
    process::{Command, ExitStatus, Stdio},
    sync::mpsc,
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use procfs::WithCurrentSystemInfo;
use rustix::process::{self, Pid, Signal, WaitId, WaitIdOptions};
use tokio::sync::watch;

const PROFILE_WRITE_TIMEOUT: Duration = Duration::from_secs(30);
const SIGTERM_INTERVAL: Duration = Duration::from_millis(50);

/// What one process has used since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ResourceUsage {
    /// User and system time of all threads, with a resolution of 10 ms.
    pub cpu_time: Duration,
    pub resident_bytes: u64,
    pub peak_resident_bytes: u64,
    /// Bytes that it caused to be read from a block device.
    pub disk_read_bytes: u64,
    /// Bytes that it caused to be written to a block device.
    pub disk_written_bytes: u64,
}

impl ResourceUsage {
    pub fn read_process(pid: u32) -> Result<Self> {
        let process = procfs::process::Process::new(pid.try_into()?)?;
        let (statistics, io_counters) = (process.stat()?, process.io()?);
        let cpu_ticks = statistics.utime + statistics.stime;
        Ok(Self {
            cpu_time: Duration::from_micros(cpu_ticks * 1_000_000 / procfs::ticks_per_second()),
            resident_bytes: statistics.rss_bytes().get(),
            peak_resident_bytes: process.status()?.vmhwm.unwrap_or(0) * 1024,
            disk_read_bytes: io_counters.read_bytes,
            disk_written_bytes: io_counters.write_bytes,
        })
    }
}

/// Dropping it kills the process and waits for its end.
pub(crate) struct ChildProcess {
    pid: Pid,
    exit_status: watch::Receiver<Option<ExitStatus>>,
    parent_thread: Option<JoinHandle<()>>,
}

impl ChildProcess {
    /// Runs `arguments`, and appends its output to `log_path`.
    pub fn spawn_process(arguments: &[String], log_path: &Path) -> Result<Self> {
        let log_file = OpenOptions::new().create(true).append(true).open(log_path);
        let log_file = log_file.with_context(|| format!("cannot open {}", log_path.display()))?;
        let mut command = Command::new(&arguments[0]);
        command.args(&arguments[1..]).stdin(Stdio::null());
        command.stdout(log_file.try_clone()?).stderr(log_file);
        // A terminal sends Ctrl-C to a whole process group. Only the launcher should receive it.
        command.process_group(0);
        let launcher_pid = process::getpid();
        let bind_to_launcher = move || {
            process::set_parent_process_death_signal(Some(Signal::KILL))?;
            let is_launcher_alive = process::getppid() == Some(launcher_pid);
            if is_launcher_alive { Ok(()) } else { Err(io::ErrorKind::Interrupted.into()) }
        };
        // SAFETY: the closure only makes two system calls, and neither allocates nor locks.
        unsafe { command.pre_exec(bind_to_launcher) };

        // The parent death signal is sent when the spawning thread ends, so that thread must live as
        // long as the child.
        let (pid_sender, pid_receiver) = mpsc::channel();
        let (exit_sender, exit_status) = watch::channel(None);
        let parent_thread =
            thread::Builder::new().name("node-parent".to_owned()).spawn(move || {
                match command.spawn() {
                    Err(error) => drop(pid_sender.send(Err(error))),
                    Ok(mut child) => {
                        let _ = pid_sender.send(Ok(Pid::from_child(&child)));
                        exit_sender.send_replace(child.wait().ok());
                    }
                }
            })?;
        let pid = pid_receiver.recv()?.with_context(|| format!("cannot run {}", arguments[0]))?;
        Ok(Self { pid, exit_status, parent_thread: Some(parent_thread) })
    }

    pub fn get_pid(&self) -> u32 {
        self.pid.as_raw_pid() as u32
    }

    /// Does nothing once the process has exited.
    pub fn send_signal(&self, signal: Signal) {
        if self.exit_status.borrow().is_none() {
            // The only possible error is that the process exited just now.
            let _ = process::kill_process(self.pid, signal);
        }
    }

    /// Blocks until every thread has stopped, or the process has exited.
    pub fn pause(&self) {
        if self.exit_status.borrow().is_none() {
            self.send_signal(Signal::STOP);
            // It fails only if the process has just been reaped.
            let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            let _ = rustix::io::retry_on_intr(|| process::waitid(WaitId::Pid(self.pid), options));
        }
    }

    pub fn get_exit_status(&self) -> Option<ExitStatus> {
        *self.exit_status.borrow()
    }

    pub fn wait_for_exit(&self) -> impl Future<Output = Option<ExitStatus>> + Send + use<> {
        let mut exit_status = self.exit_status.clone();
        async move { *exit_status.wait_for(Option::is_some).await.ok()? }
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        // An instrumented node writes its execution profile only if it exits by itself. A repeated
        // SIGTERM skips its graceful shutdown. See scripts/build-optimized.sh.
        if env::var_os("LLVM_PROFILE_FILE").is_some() {
            let deadline = Instant::now() + PROFILE_WRITE_TIMEOUT;
            while self.exit_status.borrow().is_none() && Instant::now() < deadline {
                self.send_signal(Signal::TERM);
                thread::sleep(SIGTERM_INTERVAL);
            }
        }
        self.send_signal(Signal::KILL);
        let _ = self.parent_thread.take().map(JoinHandle::join);
    }
}
