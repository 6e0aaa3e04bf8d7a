//! Delivers this process's SIGINT, SIGQUIT, SIGTERM and SIGHUP to a child process.

use std::{
    io,
    mem::MaybeUninit,
    process::ExitStatus,
    ptr,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicUsize, Ordering},
    },
};

use anyhow::{Context, Result};
use futures_util::StreamExt;
use libc::{SI_KERNEL, SIG_IGN, SIGHUP, SIGINT, SIGQUIT, SIGTERM, c_int};
use rustix::process::{Pid, Signal, kill_process};
use signal_hook::iterator::exfiltrator::WithRawSiginfo;
use signal_hook_tokio::SignalsInfo;
use tokio::process::{Child, Command};

const FORWARDED_SIGNALS: [c_int; 4] = [SIGINT, SIGQUIT, SIGTERM, SIGHUP];

/// Read before the first handlers are installed, which replace the dispositions that this process inherited.
static IGNORED_SIGNALS: LazyLock<Vec<c_int>> =
    LazyLock::new(|| [SIGHUP, SIGQUIT].into_iter().filter(|&it| is_signal_ignored(it)).collect());
static RECEIVED_SIGNAL: LazyLock<Arc<AtomicUsize>> = LazyLock::new(Arc::default);

/// Returns the last signal since the first `install_handlers`, unless the children ignore it.
pub fn get_received_signal() -> Option<c_int> {
    Some(RECEIVED_SIGNAL.load(Ordering::SeqCst) as c_int).filter(|&signal| signal != 0)
}

pub struct SignalForwarder(SignalsInfo<WithRawSiginfo>);

impl SignalForwarder {
    /// Call it before `command` is spawned, so that no signal ends this process while the child runs.
    pub fn install_handlers(command: &mut Command) -> io::Result<Self> {
        // `exec` keeps an ignored signal ignored, as `nohup` requires, but resets a handled one.
        for &signal in &*IGNORED_SIGNALS {
            // SAFETY: `signal` is async-signal-safe.
            unsafe {
                command.pre_exec(move || {
                    libc::signal(signal, SIG_IGN);
                    Ok(())
                })
            };
        }
        for signal in FORWARDED_SIGNALS.into_iter().filter(|it| !IGNORED_SIGNALS.contains(it)) {
            signal_hook::flag::register_usize(signal, RECEIVED_SIGNAL.clone(), signal as usize)?;
        }
        SignalsInfo::new(FORWARDED_SIGNALS).map(Self)
    }

    pub async fn forward_until_exit(mut self, mut child: Child) -> Result<ExitStatus> {
        let pid =
            child.id().and_then(|id| Pid::from_raw(id as i32)).context("the command has no ID")?;
        loop {
            let information = tokio::select! {
                status = child.wait() => return Ok(status?),
                Some(information) = self.0.next() => information,
            };
            // A terminal sends Ctrl-C and Ctrl-\ to the whole process group, and many programs skip their
            // cleanup on a second signal.
            let is_from_terminal = matches!(information.si_signo, SIGINT | SIGQUIT)
                && information.si_code == SI_KERNEL;
            if !is_from_terminal || !shares_process_group(pid) {
                let signal = Signal::from_named_raw(information.si_signo);
                kill_process(pid, signal.context("the signal has no name")?)?;
            }
        }
    }
}

fn shares_process_group(pid: Pid) -> bool {
    // SAFETY: Neither call takes a pointer. A `Pid` cannot hold their result for a group outside this
    // process's PID namespace, which is 0.
    unsafe { libc::getpgid(pid.as_raw_pid()) == libc::getpgrp() }
}

fn is_signal_ignored(signal: c_int) -> bool {
    let mut action = MaybeUninit::<libc::sigaction>::zeroed();
    // SAFETY: A null action only reads the current one, and zeros are a valid `sigaction`.
    unsafe {
        libc::sigaction(signal, ptr::null(), action.as_mut_ptr());
        action.assume_init().sa_sigaction == SIG_IGN
    }
}
