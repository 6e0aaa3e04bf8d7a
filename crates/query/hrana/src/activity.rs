//! What this node's streams are doing: statement metrics, open sessions and recent slow statements.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use pagefork_auth::get_public_code;
use pagefork_protocol::{define_request, tenant::Principal};
use pagefork_rpc::Router;
use pagefork_scheduler::{StageMark, StageTimes};
use pagefork_sqlite::{Interrupt, Session, SqlError};
use pagefork_store_client::BranchAddress;
use pagefork_types::{ErrorCode, TenantId};
use parking_lot::Mutex;
use prometheus_client::{
    metrics::{counter::Counter, family::Family, histogram::Histogram},
    registry::Registry,
};
use serde::{Deserialize, Serialize};
use slab::Slab;
use smallvec::SmallVec;

use crate::output::get_primary_code;

const MAX_SQL_BYTES: usize = 512;
/// A statement up to this length needs no allocation of its own.
const INLINE_SQL_BYTES: usize = 256;
const MIN_SLOW_DURATION: Duration = Duration::from_secs(1);
const SHARD_COUNT: usize = 61;
const MAX_SLOW_STATEMENTS_PER_SHARD: usize = 100;
/// Below the limit of a shard, so that one tenant cannot evict all entries of the others.
const MAX_SLOW_STATEMENTS_PER_TENANT: usize = 20;
const LATENCY_BUCKETS_SECONDS: [f64; 14] =
    [0.00025, 0.0005, 0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.25, 1.0, 2.5, 10.0, 60.0];

#[derive(Serialize, Deserialize)]
pub struct ListActivity(pub TenantId);
define_request!(410, ListActivity => TenantActivity);

/// Returns whether the session exists.
#[derive(Serialize, Deserialize)]
pub struct TerminateSession {
    pub tenant_id: TenantId,
    pub session_id: u64,
}
define_request!(411, TerminateSession => bool);

#[derive(Serialize, Deserialize)]
pub struct TenantActivity {
    pub sessions: Vec<SessionReport>,
    /// Each with the time since its end.
    pub slow_statements: Vec<(StatementReport, Duration)>,
}

#[derive(Serialize, Deserialize)]
pub struct SessionReport {
    pub id: u64,
    pub phase: SessionPhase,
    pub holds_lock: bool,
    /// The running or last statement, with the duration of `phase`.
    pub statement: StatementReport,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct StatementReport {
    pub branch: String,
    pub principal: Principal,
    pub sql: String,
    pub duration: Duration,
    /// The division of `duration`. It is known only for a finished statement whose request was not cancelled.
    pub stage_times: Option<StageTimes>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum SessionPhase {
    Active,
    Idle,
    IdleInTransaction,
}

pub struct Activity {
    statement_seconds: Histogram,
    error_counts: Family<[(&'static str, &'static str); 1], Counter>,
    shards: [Mutex<Shard>; SHARD_COUNT],
}

#[derive(Default)]
struct Shard {
    sessions: Slab<ListedSession>,
    /// Oldest first, each with its end time.
    slow_statements: VecDeque<(TenantId, StatementReport, Instant)>,
}

struct ListedSession {
    tenant_id: TenantId,
    /// Assigned when the session first appears in a list. Nearly all sessions end before that.
    id: Option<u64>,
    entry: Arc<Mutex<SessionEntry>>,
}

struct SessionEntry {
    branch: Arc<BranchAddress>,
    phase: SessionPhase,
    phase_start_time: Instant,
    statement_start: Option<StageMark>,
    /// UTF-8.
    sql: SmallVec<[u8; INLINE_SQL_BYTES]>,
    holds_lock: Arc<AtomicBool>,
    interrupt: Interrupt,
    is_terminated: bool,
}

/// Lists a session until it is dropped.
pub(crate) struct SessionMonitor {
    activity: Arc<Activity>,
    tenant_id: TenantId,
    /// The session's key in its tenant's shard.
    key: usize,
    entry: Arc<Mutex<SessionEntry>>,
    /// The error codes of an attempt that may be discarded.
    withheld_codes: Option<Vec<&'static str>>,
}

impl SessionEntry {
    fn create_report(&self) -> StatementReport {
        StatementReport {
            branch: self.branch.name.clone(),
            principal: self.branch.principal,
            sql: String::from_utf8_lossy(&self.sql).into_owned(),
            duration: self.phase_start_time.elapsed(),
            stage_times: None,
        }
    }
}

impl Activity {
    pub fn new(registry: &mut Registry, router: &mut Router) -> Arc<Self> {
        let activity = Arc::new(Self {
            statement_seconds: Histogram::new(LATENCY_BUCKETS_SECONDS),
            error_counts: Family::default(),
            shards: std::array::from_fn(|_| Mutex::default()),
        });
        let help = "Latency of SQLite statements, with waits and commits";
        registry.register("pagefork_statement_seconds", help, activity.statement_seconds.clone());
        let help = "Failed SQLite statements by error code";
        registry.register("pagefork_statement_errors", help, activity.error_counts.clone());
        // `rate` misses the first errors of a series that does not begin at 0.
        use ErrorCode::{Corrupt, Internal, OutcomeUnknown, StorageFull, Unavailable};
        for code in [Corrupt, Internal, OutcomeUnknown, StorageFull, Unavailable] {
            activity.error_counts.get_or_create(&[("code", get_public_code(&code))]).inc_by(0);
        }
        router.add_route(activity.clone(), async |activity: Arc<Self>, ListActivity(tenant_id)| {
            Ok(activity.list_activity(tenant_id))
        });
        router.add_route(
            activity.clone(),
            async |activity: Arc<Self>, request: TerminateSession| {
                Ok(activity.terminate_session(request))
            },
        );
        activity
    }

    fn get_shard(&self, tenant_id: TenantId) -> &Mutex<Shard> {
        &self.shards[tenant_id.0 as usize % SHARD_COUNT]
    }

    fn list_activity(&self, tenant_id: TenantId) -> TenantActivity {
        let mut shard = self.get_shard(tenant_id).lock();
        let entries: Vec<_> = (shard.sessions.iter_mut())
            .filter(|(_, session)| session.tenant_id == tenant_id)
            .map(|(_, session)| {
                (*session.id.get_or_insert_with(rand::random), session.entry.clone())
            })
            .collect();
        let slow_statements = (shard.slow_statements.iter().filter(|(id, ..)| *id == tenant_id))
            .map(|(_, report, end_time)| (report.clone(), end_time.elapsed()))
            .collect();
        drop(shard);
        let sessions = entries.into_iter().map(|(id, entry)| {
            let entry = entry.lock();
            let holds_lock = entry.holds_lock.load(Ordering::Relaxed);
            SessionReport { id, phase: entry.phase, holds_lock, statement: entry.create_report() }
        });
        TenantActivity { sessions: sessions.collect(), slow_statements }
    }

    fn terminate_session(
        &self,
        TerminateSession { tenant_id, session_id }: TerminateSession,
    ) -> bool {
        let entry = (self.get_shard(tenant_id).lock().sessions.iter())
            .find(|(_, session)| (session.tenant_id, session.id) == (tenant_id, Some(session_id)))
            .map(|(_, session)| session.entry.clone());
        let Some(mut entry) = entry.as_deref().map(Mutex::lock) else { return false };
        entry.is_terminated = true;
        entry.interrupt.request_stop();
        true
    }

    fn add_slow_statement(&self, tenant_id: TenantId, report: StatementReport) {
        let statements = &mut self.get_shard(tenant_id).lock().slow_statements;
        let mut own_indexes =
            (0..statements.len()).rev().filter(|&index| statements[index].0 == tenant_id);
        let evicted_index = (own_indexes.nth(MAX_SLOW_STATEMENTS_PER_TENANT - 1))
            .or((statements.len() == MAX_SLOW_STATEMENTS_PER_SHARD).then_some(0));
        if let Some(index) = evicted_index {
            statements.remove(index);
        }
        statements.push_back((tenant_id, report, Instant::now()));
    }

    fn count_error(&self, code: &'static str) {
        self.error_counts.get_or_create(&[("code", code)]).inc();
    }
}

impl SessionMonitor {
    /// A termination requests `interrupt`.
    pub fn new(
        activity: &Arc<Activity>,
        branch: Arc<BranchAddress>,
        holds_lock: Arc<AtomicBool>,
        interrupt: Interrupt,
    ) -> Self {
        let tenant_id = branch.tenant_id;
        let entry = Arc::new(Mutex::new(SessionEntry {
            branch,
            phase: SessionPhase::Idle,
            phase_start_time: Instant::now(),
            statement_start: None,
            sql: SmallVec::new(),
            holds_lock,
            interrupt,
            is_terminated: false,
        }));
        let session = ListedSession { tenant_id, id: None, entry: entry.clone() };
        let key = activity.get_shard(tenant_id).lock().sessions.insert(session);
        Self { activity: activity.clone(), tenant_id, key, entry, withheld_codes: None }
    }

    pub fn is_terminated(&self) -> bool {
        self.entry.lock().is_terminated
    }

    /// Follows [`Session::clear_interrupt`].
    pub fn replace_interrupt(&self, interrupt: Interrupt) {
        let mut entry = self.entry.lock();
        if entry.is_terminated {
            interrupt.request_stop();
        }
        entry.interrupt = interrupt;
    }

    pub fn begin_statement(&self, session: &Session, sql: &str) {
        let mut entry = self.entry.lock();
        (entry.phase, entry.phase_start_time) = (SessionPhase::Active, Instant::now());
        entry.statement_start = StageMark::get_current();
        entry.branch = session.get_branch().clone();
        entry.sql.clear();
        entry.sql.extend_from_slice(&sql.as_bytes()[..sql.floor_char_boundary(MAX_SQL_BYTES)]);
    }

    /// Follows each request of a session whose statements run in the client.
    pub fn record_request(&self, is_in_transaction: bool) {
        self.mark_idle(is_in_transaction);
        self.entry.lock().phase_start_time = Instant::now();
    }

    /// Ends the running statement, if there is one.
    pub fn mark_idle(&self, is_in_transaction: bool) {
        let (mut entry, mut slow_statement) = (self.entry.lock(), None);
        if entry.phase == SessionPhase::Active {
            let duration = entry.phase_start_time.elapsed();
            self.activity.statement_seconds.observe(duration.as_secs_f64());
            slow_statement = (duration >= MIN_SLOW_DURATION).then(|| StatementReport {
                stage_times: entry.statement_start.and_then(|mark| mark.divide_duration(duration)),
                ..entry.create_report()
            });
            entry.phase_start_time += duration;
        }
        entry.phase =
            if is_in_transaction { SessionPhase::IdleInTransaction } else { SessionPhase::Idle };
        drop(entry);
        if let Some(report) = slow_statement {
            self.activity.add_slow_statement(self.tenant_id, report);
        }
    }

    pub fn count_error(&mut self, error: &SqlError) {
        let code = match error {
            SqlError::Sql { code, .. } => get_primary_code(code),
            SqlError::Store(error) => get_public_code(&error.code),
        };
        match &mut self.withheld_codes {
            Some(codes) => codes.push(code),
            None => self.activity.count_error(code),
        }
    }

    /// The following errors count only if [`Self::finish_attempt`] declares them final.
    pub fn begin_attempt(&mut self) {
        self.withheld_codes = Some(Vec::new());
    }

    pub fn finish_attempt(&mut self, is_final: bool) {
        let codes = self.withheld_codes.take().filter(|_| is_final);
        codes.into_iter().flatten().for_each(|code| self.activity.count_error(code));
    }
}

impl Drop for SessionMonitor {
    /// A statement whose client has left counts too.
    fn drop(&mut self) {
        self.mark_idle(false);
        self.activity.get_shard(self.tenant_id).lock().sessions.remove(self.key);
    }
}
