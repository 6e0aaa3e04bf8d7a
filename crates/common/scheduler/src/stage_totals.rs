//! The stage times of this process's finished requests, by kind and latency class. The classes separate what a
//! typical request waits for from what the slowest ones do.

use parking_lot::Mutex;

use crate::{Stage, StageTimes};

/// The upper bounds of the latency classes. They include the limits of the branch job.
const CLASS_BOUNDS_SECONDS: [f64; 11] =
    [0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.25, 1.0, 5.0, f64::INFINITY];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestKind {
    /// It is recorded as `SqliteWrite` if it has waited for an append or a lock.
    Sqlite,
    SqliteWrite,
    Fork,
    /// Any request to the REST API but a fork.
    Rest,
    PostgresLogin,
    /// From a client's message to the first bytes of the response.
    PostgresStatement,
    /// An instance's request to its node, from its first wait on.
    PostgresFile,
}

impl RequestKind {
    const ALL: [Self; 7] = [
        Self::Sqlite,
        Self::SqliteWrite,
        Self::Fork,
        Self::Rest,
        Self::PostgresLogin,
        Self::PostgresStatement,
        Self::PostgresFile,
    ];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Sqlite => "sqlite_read",
            Self::SqliteWrite => "sqlite_write",
            Self::Fork => "fork",
            Self::Rest => "rest",
            Self::PostgresLogin => "postgres_login",
            Self::PostgresStatement => "postgres_statement",
            Self::PostgresFile => "postgres_file",
        }
    }
}

#[derive(Clone, Copy)]
pub struct StageTotal {
    pub kind: RequestKind,
    /// The upper bound of the latency class.
    pub max_seconds: f64,
    pub request_count: u64,
    /// In the order of [`Stage::ALL`].
    pub seconds: [f64; Stage::ALL.len()],
}

#[repr(align(128))]
struct ClassTotal(Mutex<(u64, StageTimes)>);

static TOTALS: [[ClassTotal; CLASS_BOUNDS_SECONDS.len()]; RequestKind::ALL.len()] =
    [const { [const { ClassTotal(Mutex::new((0, StageTimes::ZERO))) }; _] }; _];

/// Records a request that is no [`crate::TimedRequest`].
pub fn record_request(kind: RequestKind, times: &StageTimes) {
    let is_write = kind == RequestKind::Sqlite && times[Stage::Append] + times[Stage::Lock] > 0;
    let kind = if is_write { RequestKind::SqliteWrite } else { kind };
    let seconds = times.get_total().as_secs_f64();
    let class_index = CLASS_BOUNDS_SECONDS.partition_point(|&bound| bound < seconds);
    let (request_count, sums) = &mut *TOTALS[kind as usize][class_index].0.lock();
    *request_count += 1;
    for stage in Stage::ALL {
        sums[stage] = sums[stage].wrapping_add(times[stage]);
    }
}

/// Omits the classes without a request.
pub fn list_stage_totals() -> impl Iterator<Item = StageTotal> {
    let list_classes = |(kind, classes): (RequestKind, &'static [ClassTotal; _])| {
        classes.iter().zip(CLASS_BOUNDS_SECONDS).map(move |(class, max_seconds)| {
            let (request_count, sums) = *class.0.lock();
            let seconds = Stage::ALL.map(|stage| sums[stage] as f64 / 1e9);
            StageTotal { kind, max_seconds, request_count, seconds }
        })
    };
    let totals = RequestKind::ALL.into_iter().zip(&TOTALS).flat_map(list_classes);
    totals.filter(|total| total.request_count > 0)
}
