//! What clients sent to one tenant and what they received: the facts that every check uses.
//!
//! Each commit attempt has a unique tag, which it stores as the timeline's `engine_tag`, and the
//! model knows the pages that result from it. So a page read is checked at once against the tag of
//! its snapshot, whatever the outcome of any commit. Whether each snapshot had the right tag depends
//! on concurrent operations, and [`check_history`] decides it when all have ended.

mod branches;
mod fault_record;
mod history;
mod tokens;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

pub use branches::{Binding, Certainty};
use bytes::Bytes;
use fault_record::MAX_TIMER_DELAY;
pub use fault_record::{BACKPRESSURE_TIMEOUT, ClientHostId, FaultRecord, is_transient};
pub use history::check_history;
use pagefork_protocol::{quota::Rate, retention::TimelineLink, tenant::Position};
use pagefork_types::{Error, ErrorCode, Lsn, TenantId, TimelineId, Timestamp, TokenId};
pub use tokens::TokenModel;

/// Identifies a commit attempt within a simulation. 0 is the empty database.
pub type Tag = u64;

/// Every page of a database, by page number.
pub type Pages = Arc<Vec<Bytes>>;

pub const END_OF_TIME: Timestamp = Timestamp(u64::MAX);

/// The true times between which something happened.
#[derive(Clone, Copy, Debug, Default)]
pub struct Interval {
    pub start: Timestamp,
    pub end: Timestamp,
}

impl Interval {
    pub fn overlaps(self, other: Self) -> bool {
        self.start < other.end && other.start < self.end
    }
}

pub struct TenantModel {
    pub id: TenantId,
    pub retention: Duration,
    /// The rates whose quota is low enough for the workload to exceed it.
    pub limited_rates: &'static [Rate],
    pub faults: Arc<FaultRecord>,
    pub deletions: Vec<TenantDeletion>,
    pub timelines: BTreeMap<TimelineId, TimelineModel>,
    pub bindings: Vec<Binding>,
    pub tokens: BTreeMap<TokenId, TokenModel>,
    pub attempts: BTreeMap<Tag, CommitAttempt>,
    pub lookups: Vec<Lookup>,
    pub lock_requests: Vec<LockRequest>,
    pub failed_reads: Vec<FailedRead>,
    /// Each request to the catalog with a definite response, and whether it found the tenant.
    pub accesses: Vec<(Interval, bool)>,
    /// The commits that returned `OutcomeUnknown` without a fault, which only a purge explains.
    pub purge_races: Vec<Interval>,
    pub max_known_lsn: Lsn,
}

#[derive(Debug)]
pub struct TenantDeletion {
    pub deletion: Interval,
    /// When the tenant is purged, unless it is restored first.
    pub purge: Interval,
    pub restoration: Option<Interval>,
}

#[derive(Debug)]
pub struct TimelineModel {
    pub link: TimelineLink,
    pub creation: Interval,
}

pub struct CommitAttempt {
    pub timeline_id: TimelineId,
    pub base_lsn: Lsn,
    pub base_tag: Tag,
    /// If set, the commit with `base_tag` may be unacknowledged, and follow `base_lsn`.
    pub is_speculative: bool,
    /// When the writer resolved the branch's name.
    pub lookup: Interval,
    pub pages: Pages,
    /// Ends at [`END_OF_TIME`] while the outcome is unknown.
    pub interval: Interval,
    /// `None` while the outcome is unknown.
    pub result: Option<Result<Lsn, Error>>,
}

/// A request for a branch lock that precedes its transaction.
pub struct LockRequest {
    pub interval: Interval,
    /// Of the head at which the lock was granted. `None` if the request failed.
    pub head_tag: Option<Tag>,
}

/// The resolution of a branch name and position, by a snapshot, fork or reset.
#[derive(Debug)]
pub struct Lookup {
    pub name: String,
    pub position: Position,
    pub interval: Interval,
    pub result: Result<ResolvedPosition, Error>,
}

#[derive(Debug)]
pub struct ResolvedPosition {
    pub link: TimelineLink,
    pub lsn: Lsn,
    /// A fork or reset does not report it.
    pub tag: Option<Tag>,
}

#[derive(Debug)]
pub struct FailedRead {
    pub host_id: ClientHostId,
    pub timeline_id: TimelineId,
    pub lsn: Lsn,
    pub opened_at: Timestamp,
    /// When the branch's name was resolved.
    pub lookup: Interval,
    pub interval: Interval,
    pub error: Error,
}

impl TenantModel {
    pub fn new(id: TenantId, retention: Duration, faults: Arc<FaultRecord>) -> Self {
        Self {
            id,
            retention,
            limited_rates: &[],
            faults,
            deletions: Vec::new(),
            timelines: BTreeMap::new(),
            bindings: Vec::new(),
            tokens: BTreeMap::new(),
            attempts: BTreeMap::new(),
            lookups: Vec::new(),
            lock_requests: Vec::new(),
            failed_reads: Vec::new(),
            accesses: Vec::new(),
            purge_races: Vec::new(),
            max_known_lsn: Lsn::ZERO,
        }
    }

    /// Panics unless `tag` belongs to this tenant.
    pub fn get_pages(&self, tag: Tag) -> Pages {
        match self.attempts.get(&tag) {
            Some(attempt) => attempt.pages.clone(),
            None if tag == 0 => Pages::default(),
            None => panic!("tenant_id={} shows tag={tag} of another tenant", self.id),
        }
    }

    /// Returns whether the retention period outlasts a run.
    pub fn has_long_retention(&self) -> bool {
        self.retention > Duration::from_secs(60)
    }

    pub fn is_deleted(&self) -> bool {
        self.deletions.last().is_some_and(|deletion| deletion.restoration.is_none())
    }

    /// Returns whether `error` enforces this tenant's quota on `rate`.
    pub fn is_rate_refusal(&self, error: &Error, rate: Rate) -> bool {
        error.code == ErrorCode::QuotaExceeded
            && self.limited_rates.contains(&rate)
            && error.message.contains(rate.get_quota_name())
    }

    /// Returns when a period of `duration` ends that an operation in `interval` started.
    pub fn get_deadline(&self, interval: Interval, duration: Duration) -> Interval {
        Interval { start: interval.start + duration, end: interval.end + duration }
    }

    /// Returns whether `deadline` has passed for a record in `interval`.
    pub fn has_passed(&self, deadline: Interval, interval: Interval) -> Certainty {
        if interval.end < deadline.start {
            Certainty::No
        } else if interval.start > deadline.end + MAX_TIMER_DELAY {
            Certainty::Yes
        } else {
            Certainty::Maybe
        }
    }
}
