//! Pauses a server process, or changes the result of its system calls, with `strace`.

use std::process::Stdio;

use rustix::process::Pid;
use tokio::{
    io::{AsyncBufReadExt, BufReader, Lines},
    process::{Child, ChildStderr, Command},
};

use crate::fixture::{MissingRequirement, TestResult};

pub struct Tracer {
    _process: Child,
    lines: Lines<BufReader<ChildStderr>>,
}

impl Tracer {
    pub async fn attach(pid: Pid, arguments: [&str; 2]) -> TestResult<Self> {
        let mut command = Command::new("strace");
        command.args(arguments).arg(format!("--attach={pid}"));
        let mut process = (command.stderr(Stdio::piped()).kill_on_drop(true).spawn())
            .map_err(|cause| MissingRequirement(format!("cannot run strace: {cause}")))?;
        let lines = BufReader::new(process.stderr.take().unwrap()).lines();
        let mut tracer = Self { _process: process, lines };
        tracer.wait_for_line("attached").await;
        Ok(tracer)
    }

    pub async fn wait_until_paused(&mut self) {
        self.wait_for_line("stopped by SIGSTOP").await;
    }

    pub async fn wait_for_line(&mut self, text: &str) {
        while !self.lines.next_line().await.unwrap().unwrap().contains(text) {}
    }
}
