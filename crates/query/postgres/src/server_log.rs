//! The output of a PostgreSQL server, which reports its start and its stop.

use std::{collections::VecDeque, time::Duration};

use pagefork_sandbox::Sandbox;
use pagefork_types::{Error, error};
use rustix::process::Signal;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, BufReader},
    net::unix::pipe,
    time,
};

pub const READY_LINE: &str = "LOG:  database system is ready to accept connections";
const CLEAN_STOP_LINE: &str = "LOG:  database system is shut down";
/// A new session waits for the stop. Killing the instance instead only costs it a recovery.
const STOP_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_LINE_BYTES: u64 = 2000;
const RETAINED_LINE_COUNT: usize = 6;
const MAX_LINES_PER_MILLISECOND: u64 = 32;

/// Performs a fast shutdown, and returns whether it completed.
pub async fn stop_server(sandbox: &Sandbox, log: &mut ServerLog) -> bool {
    sandbox.send_signal(Signal::INT);
    let has_exited = time::timeout(STOP_TIMEOUT, log.forward_lines(|_| {})).await.is_ok();
    has_exited && log.last_lines.back().is_some_and(|line| line == CLEAN_STOP_LINE)
}

/// The server's output. A tenant can write to it, so only its last lines are kept, for error messages
/// to that tenant.
pub struct ServerLog {
    reader: BufReader<pipe::Receiver>,
    last_lines: VecDeque<String>,
}

impl ServerLog {
    pub fn new(output: pipe::Receiver) -> Self {
        Self { reader: BufReader::with_capacity(1024, output), last_lines: VecDeque::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.last_lines.is_empty()
    }

    /// Returns `None` once every process has exited. A long line is returned in parts.
    async fn read_line(&mut self) -> Option<&str> {
        let mut line = Vec::new();
        let mut reader = (&mut self.reader).take(MAX_LINE_BYTES);
        reader.read_until(b'\n', &mut line).await.ok().filter(|&byte_count| byte_count > 0)?;
        let line = String::from_utf8_lossy(line.trim_ascii_end()).into_owned();
        if self.last_lines.len() == RETAINED_LINE_COUNT {
            self.last_lines.pop_front();
        }
        Some(self.last_lines.push_back_mut(line))
    }

    /// Returns the rest of the first line that starts with `prefix`.
    pub async fn read_until(&mut self, prefix: &str) -> Option<String> {
        loop {
            if let Some(rest) = self.read_line().await?.strip_prefix(prefix) {
                return Some(rest.to_owned());
            }
        }
    }

    /// Returns once every process has exited. A full pipe slows a server that floods its log.
    pub async fn forward_lines(&mut self, handle_line: impl Fn(&str)) {
        for line_count in 1u64.. {
            let Some(line) = self.read_line().await else { return };
            handle_line(line);
            if line_count % MAX_LINES_PER_MILLISECOND == 0 {
                time::sleep(Duration::from_millis(1)).await;
            }
        }
    }

    /// The last lines can have the statements of any session, so only `branch logs` shows them.
    pub fn create_exit_error(&mut self) -> Error {
        self.last_lines.retain(|line| {
            line.starts_with("PANIC:  ") || line.starts_with("LOG:  ") && line.contains(" (PID ")
        });
        self.create_error("PostgreSQL exited")
    }

    pub fn create_error(&mut self, summary: &str) -> Error {
        let lines = self.last_lines.make_contiguous().join("\n");
        tracing::warn!(?lines, "{summary}");
        error!(Unavailable, "{summary}:\n{lines}")
    }
}
