//! Pauses a server process before one of its requests to the node, with `strace`.

use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};
use tokio::{
    io::{AsyncBufReadExt, BufReader, Lines},
    process::{Child, ChildStderr, Command},
};
use tokio_postgres::Client;

use crate::{
    fixture::{MissingRequirement, TestResult, run_query},
    sessions::read_status_field,
};

/// A server process calls `write` only for its doorbells. It rings the second one after the first has failed.
const PAUSE_AT_EACH_REQUEST: [&str; 2] =
    ["--trace=write", "--inject=write:error=EAGAIN:signal=STOP:when=1+2"];

pub struct Tracer {
    pid: Pid,
    process: Child,
    lines: Lines<BufReader<ChildStderr>>,
}

impl Tracer {
    pub async fn attach(pid: Pid) -> TestResult<Self> {
        let mut command = Command::new("strace");
        command.args(PAUSE_AT_EACH_REQUEST).arg(format!("--attach={pid}"));
        let mut process = (command.stderr(Stdio::piped()).kill_on_drop(true).spawn())
            .map_err(|cause| MissingRequirement(format!("cannot run strace: {cause}")))?;
        let lines = BufReader::new(process.stderr.take().unwrap()).lines();
        let mut tracer = Self { pid, process, lines };
        tracer.wait_for_line("attached").await;
        Ok(tracer)
    }

    /// Returns once the process is paused. After `SIGCONT`, it runs untraced.
    pub async fn pause_at_first_request(mut self) {
        self.wait_for_line("stopped by SIGSTOP").await;
        self.process.kill().await.unwrap();
    }

    /// Like [`Self::pause_at_first_request`], for the first request with a `wait_event` that is `ILIKE` `pattern`.
    pub async fn pause_at_wait_event(mut self, observer: &Client, pattern: &str) {
        let inner_pid = read_status_field(self.pid, "NSpid:").unwrap();
        let sql =
            format!("SELECT wait_event ILIKE '{pattern}' FROM pg_stat_get_activity({inner_pid})");
        loop {
            self.wait_for_line("stopped by SIGSTOP").await;
            if run_query(observer, &sql).await == "t" {
                return self.process.kill().await.unwrap();
            }
            kill_process(self.pid, Signal::CONT).unwrap();
        }
    }

    async fn wait_for_line(&mut self, text: &str) {
        while !self.lines.next_line().await.unwrap().unwrap().contains(text) {}
    }
}
