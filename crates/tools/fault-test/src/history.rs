//! The history file: one JSON [`Event`] per line. The first is `start`, which has the format version.
//!
//! Times are microseconds since the start, on the monotonic clock of the one client process. An
//! operation is written when it ends, so a history is complete only once the run has ended.

use std::{
    fs::File,
    io::{BufRead, BufReader, Write},
    ops::Range,
    path::Path,
    time::Instant,
};

use anyhow::{Context, Result, bail, ensure};
use pagefork_sdk::{ApiError, Engine};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub const FORMAT_VERSION: u32 = 2;
/// Branches are numbered within their tenant. A child's number is greater than its parent's.
pub const MAIN_BRANCH: u64 = 0;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    Start(Header),
    Operation(Operation),
    Fault {
        time_us: u64,
        description: String,
    },
    /// Every node of the last `Fault` runs again.
    FaultEnded {
        time_us: u64,
    },
    /// A node ended although no fault killed it.
    NodeExit {
        time_us: u64,
        description: String,
    },
    FaultsEnded {
        time_us: u64,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Header {
    pub format_version: u32,
    pub started_at: jiff::Timestamp,
    pub urls: Vec<String>,
    pub retention_seconds: u64,
    /// By tenant index. Every row of a tenant contains its marker.
    pub markers: Vec<String>,
    /// By tenant index.
    pub engines: Vec<Engine>,
}

/// One transaction or REST call, with its retries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Operation {
    /// Unique and positive. It is also the value that an append adds to the list.
    pub id: u64,
    pub tenant_index: usize,
    pub branch: u64,
    /// The query node of the first request.
    pub url_index: usize,
    pub start_us: u64,
    pub end_us: u64,
    pub request: Request,
    pub reply: Reply,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    /// Appends the operation's ID to the list, and adds it to a range of counters.
    Append {
        mode: TransactionMode,
        first_counter: u64,
        counter_count: u64,
    },
    /// Reads at `lsn`, or else at the head.
    Read {
        lsn: Option<u64>,
    },
    /// Reads twice in one transaction.
    RepeatRead {
        delay_ms: u64,
    },
    ReadPage {
        page_number: u32,
        lsn: u64,
    },
    Fork {
        child: u64,
        lsn: Option<u64>,
    },
    Delete {
        purge: bool,
    },
    CheckIntegrity,
    /// Reads with the token of another tenant.
    ReadWithForeignToken,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TransactionMode {
    /// One statement, which reads nothing.
    Autocommit,
    /// Reads, appends and commits in one request.
    Batch,
    /// `BEGIN IMMEDIATE`, with each step through another query node. In PostgreSQL, a session that
    /// first locks the list.
    Immediate,
    /// The same with `BEGIN DEFERRED`, or with `REPEATABLE READ` and a later lock.
    Deferred,
}

/// What arrived before the operation ended. A failed transaction can have snapshots too.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Reply {
    /// The position of the commit, of the snapshot or of the fork.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lsn: Option<u64>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub snapshots: Vec<Snapshot>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub page_hash: Option<u64>,
    /// The tenant markers in the rows or the page.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub markers: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub integrity_result: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<OperationError>,
}

/// The content of a database.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    pub length: u64,
    /// The end of the list. It starts within a prefix that an earlier snapshot has recorded.
    pub suffix: Vec<u64>,
    /// Covers every row; see [`crate::database::compute_checksum_increment`].
    pub checksum: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OperationError {
    /// The server's code or SQLSTATE, or `no_response` or `invalid_response`.
    pub code: String,
    pub message: String,
    pub may_be_applied: bool,
}

impl From<ApiError> for OperationError {
    fn from(error: ApiError) -> Self {
        let code = match error {
            ApiError::Connect { .. } | ApiError::Transport(_) | ApiError::Timeout(_) => {
                "no_response"
            }
            _ => error.get_code().unwrap_or("invalid_response"),
        };
        Self {
            code: code.into(),
            message: error.to_string(),
            may_be_applied: error.may_be_applied(),
        }
    }
}

impl Operation {
    pub fn is_acknowledged(&self) -> bool {
        self.reply.error.is_none()
    }

    pub fn is_refused(&self) -> bool {
        self.reply.error.as_ref().is_some_and(|error| !error.may_be_applied)
    }

    /// Returns the latest time at which it can take effect.
    pub fn get_effect_deadline_us(&self) -> u64 {
        if self.is_acknowledged() { self.end_us } else { u64::MAX }
    }
}

pub struct HistoryWriter {
    file: Mutex<File>,
    start_time: Instant,
}

impl HistoryWriter {
    pub fn create_file(path: &Path, header: Header) -> Result<Self> {
        let file =
            File::create_new(path).with_context(|| format!("cannot create {}", path.display()))?;
        let writer = Self { file: Mutex::new(file), start_time: Instant::now() };
        writer.write_event(&Event::Start(header))?;
        Ok(writer)
    }

    pub fn get_time_us(&self) -> u64 {
        self.start_time.elapsed().as_micros() as u64
    }

    pub fn write_event(&self, event: &Event) -> Result<()> {
        let mut line = serde_json::to_vec(event)?;
        line.push(b'\n');
        self.file.lock().write_all(&line).context("cannot write the history")
    }
}

pub struct History {
    pub header: Header,
    pub operations: Vec<Operation>,
    /// The start and end of each fault that the test injected.
    pub fault_periods: Vec<Range<u64>>,
    pub node_exits: Vec<String>,
    pub faults_ended_us: u64,
}

impl History {
    /// Returns whether another program injected the faults, at times that the history lacks.
    pub fn has_external_faults(&self) -> bool {
        self.fault_periods.is_empty()
    }

    /// Returns the disjoint periods in which a fault may have been in effect.
    pub fn list_fault_periods(&self) -> impl Iterator<Item = Range<u64>> {
        let external_period = self.has_external_faults().then_some(0..u64::MAX);
        let periods = self.fault_periods.iter().cloned().chain(external_period);
        periods.map(|period| period.start..period.end.min(self.faults_ended_us))
    }

    pub fn read_file(path: &Path) -> Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        Self::parse_lines(BufReader::new(file))
            .with_context(|| format!("{} is not a complete history", path.display()))
    }

    fn parse_lines(reader: impl BufRead) -> Result<Self> {
        let mut events = serde_json::Deserializer::from_reader(reader).into_iter::<Event>();
        let Some(Event::Start(header)) = events.next().transpose()? else {
            bail!("the first event is not `start`")
        };
        let version = header.format_version;
        ensure!(version == FORMAT_VERSION, "format_version={version}, expected {FORMAT_VERSION}");
        let (mut operations, mut node_exits) = (Vec::new(), Vec::new());
        let (mut fault_periods, mut faults_ended_us) = (Vec::new(), None);
        for event in events {
            match event? {
                Event::Start(_) => bail!("it has a second `start` event"),
                Event::Operation(operation) => {
                    let Operation { id, tenant_index, .. } = operation;
                    ensure!(
                        tenant_index < header.markers.len().min(header.engines.len()),
                        "operation {id} has the unknown tenant_index={tenant_index}"
                    );
                    operations.push(operation);
                }
                Event::Fault { time_us, .. } => fault_periods.push(time_us..u64::MAX),
                Event::FaultEnded { time_us } => {
                    fault_periods.last_mut().context("`fault_ended` precedes every `fault`")?.end =
                        time_us;
                }
                Event::NodeExit { description, .. } => node_exits.push(description),
                Event::FaultsEnded { time_us } => faults_ended_us = Some(time_us),
            }
        }
        let faults_ended_us = faults_ended_us.context("it has no `faults_ended` event")?;
        Ok(Self { header, operations, fault_periods, node_exits, faults_ended_us })
    }
}
