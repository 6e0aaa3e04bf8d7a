//! Backup and restore: requests to log and storage nodes, and those that `pagefork backup` sends to a
//! query node over HTTP.
//!
//! [`TenantDescription`] is also part of the stored backup format.

use std::num::NonZeroU8;

use pagefork_types::{
    BootstrapId, BranchId, Lsn, NodeId, PageNumber, PageRange, PartitionId, SegmentIndex,
    SegmentKey, TenantId, TenantLayout, TimelineId, Timestamp, codec, define_extensions,
};
use serde::{Deserialize, Serialize};

pub use self::{
    changes::*,
    pages::*,
    record_submission::{BeginRestore, SubmitRecord},
    tokens::*,
};
use crate::{
    define_request, define_tenant_request,
    instances::InstanceSettings,
    passwords::ProtectionEpoch,
    retention::TimelineLink,
    revocations::{Revocations, TenantRevocations},
    tenant::{Engine, TenantSettings, TimelineAttributes},
};

mod changes;
mod pages;
mod record_submission;
mod tokens;

/// A request is a `POST` to this path plus its method number. Both bodies are in the wire encoding.
pub const HTTP_PATH_PREFIX: &str = "/internal/backup/v1/";

/// A random number chosen by the holder of a pin.
pub type PinId = u64;
/// A pin that is not renewed for this long lapses.
pub const PIN_DURATION: std::time::Duration = std::time::Duration::from_secs(120);

/// A pin keeps the head and the fork point that each live branch has at its creation readable, even
/// if the branch is purged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PinAction {
    /// Renews the pin if it exists. A delayed copy may create it again at a later position after it has
    /// lapsed, so only an unchanged LSN in [`PinnedTimelines`] shows that a position was held throughout.
    Create,
    /// Like `Release`, it fails with `PositionNotRetained` if the pin has lapsed.
    Renew,
    Release,
    /// What a leader proposes for `Create`. See [`PinHistory`].
    CreateInTerm {
        term_nonce: u64,
    },
}

/// Distinguishes the histories of a log that was rolled back, and so reused LSNs.
///
/// Each leader's term has a random nonce, and writes one history. A log that holds a term's pin at some
/// LSN therefore holds all that the term had pinned up to that LSN.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinHistory {
    evicted_count: u64,
    /// The nonce of each recent term that pinned the tenant, and the LSN of its last pin. Oldest first.
    terms: Vec<(u64, Lsn)>,
}

impl PinHistory {
    pub fn add_pin(&mut self, term_nonce: u64, lsn: Lsn, max_term_count: usize) {
        self.terms.pop_if(|(nonce, _)| *nonce == term_nonce);
        if self.terms.len() >= max_term_count {
            self.terms.remove(0);
            self.evicted_count += 1;
        }
        self.terms.push((term_nonce, lsn));
    }

    /// Returns whether no rollback can have abandoned `earlier`. Backups before format 3 have no history.
    pub fn continues_history(&self, earlier: &Self) -> bool {
        self.contains_history(earlier).unwrap_or(earlier.terms.is_empty())
    }

    /// Returns whether this history contains the last pin of `earlier`, or `None` if that is unknown.
    pub fn contains_history(&self, earlier: &Self) -> Option<bool> {
        let (&(earlier_nonce, earlier_lsn), preceding_terms) = earlier.terms.split_last()?;
        let term_number = earlier.evicted_count.checked_add(preceding_terms.len() as u64)?;
        let term = self.terms.get(term_number.checked_sub(self.evicted_count)? as usize);
        Some(term.is_some_and(|&(nonce, lsn)| nonce == earlier_nonce && lsn >= earlier_lsn))
    }
}

/// A tenant's live branches at one position.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantDescription {
    pub engine: Engine,
    pub layout: TenantLayout,
    pub settings: TenantSettings,
    /// Each segment, with the LSN of its last record.
    pub segments: Vec<(SegmentIndex, Lsn)>,
    /// The live branches' timelines and their ancestors, sorted by ID.
    pub timelines: Vec<TimelineDescription>,
    /// The timeline of each live branch whose parent is live, with that of the parent. `None` before
    /// version 3 of the backup format.
    #[serde(deserialize_with = "codec::deserialize_since::<3, _, _>")]
    pub branch_parents: Option<Vec<(TimelineId, TimelineId)>>,
    /// It may end with a later pin than the described one.
    #[serde(deserialize_with = "codec::deserialize_since::<3, _, _>")]
    pub pin_history: PinHistory,
    #[serde(deserialize_with = "codec::deserialize_since::<7, _, _>")]
    pub extensions: TenantDescriptionExtensions,
}

define_extensions! {
    #[derive(Debug, Eq)]
    pub struct TenantDescriptionExtensions {
        /// They may include revocations that followed the pin.
        0 => pub revocations: Option<TenantRevocations>,
        /// A password without an origin counts as set on each branch that precedes this time.
        1 => pub password_upgrade_time: Option<Timestamp>,
        /// Changes with the response to [`ExportTokenList`]. `None` if that is empty.
        2 => pub token_list_checksum: Option<u64>,
        8 => pub instance_settings: InstanceSettings,
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimelineDescription {
    pub link: TimelineLink,
    /// Like `head_attributes`, valid only if the timeline has a `branch`.
    pub fork_attributes: TimelineAttributes,
    pub head_lsn: Lsn,
    pub head_attributes: TimelineAttributes,
    /// `None` for a timeline that only descendants read.
    pub branch: Option<BranchDescription>,
    #[serde(deserialize_with = "codec::deserialize_since::<7, _, _>")]
    pub extensions: TimelineDescriptionExtensions,
}

define_extensions! {
    /// [`RestoreStep::ExtendTimelines`] gives these fields to a restored timeline.
    #[derive(Debug, Eq)]
    pub struct TimelineDescriptionExtensions {
        0 => pub protection_epoch: ProtectionEpoch,
        /// For a timeline that a reset or a forced recovery replaced, the current timeline of its branch.
        1 => pub successor_id: Option<TimelineId>,
        /// See `SnapshotInfo::has_lost_fork_point`.
        2 => pub has_lost_fork_point: bool,
        /// That of a live branch. A restore sends it only if it keeps the tokens, and with translated IDs.
        3 => pub identity: Option<BranchIdentity>,
        /// PostgreSQL's major version, unless it is that of the tenant's `engine`.
        4 => pub postgres_version: Option<NonZeroU8>,
        /// The values that a live branch does not inherit from its tenant.
        8 => pub instance_settings: InstanceSettings,
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BranchDescription {
    pub name: String,
    pub parent_name: Option<String>,
    pub created_at: Timestamp,
    pub is_protected: bool,
    pub ttl_seconds: Option<u32>,
}

/// Describes the tenant as of the pin's creation, except for its timelines.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DescribePin {
    pub tenant_id: TenantId,
    pub pin_id: PinId,
}
define_request!(250, DescribePin => PinDescription);
define_tenant_request!(250, DescribePin => PinDescription);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinDescription {
    /// The tenant's last LSN.
    pub lsn: Lsn,
    pub version: TenantVersion,
    /// Its `timelines` and `branch_parents` are empty. They follow from [`ListPinnedTimelines`].
    pub tenant: TenantDescription,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantVersion {
    /// A checksum of the tenant's settings, segments, live branches, tokens and pin history.
    pub fingerprint: u64,
    /// Whether the tenant has ever been deleted and undeleted.
    pub is_undeleted: bool,
    /// The copy from which the tenant was restored.
    pub restore_source: Option<RestoreSource>,
}

/// The number of timelines that one [`ListPinnedTimelines`] examines.
pub const MAX_TIMELINES_PER_LISTING: usize = 4096;

/// Lists the pin's next timelines that have a live branch or a child, by ascending ID.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListPinnedTimelines {
    pub tenant_id: TenantId,
    pub pin_id: PinId,
    pub start_id: TimelineId,
}
define_request!(265, ListPinnedTimelines => PinnedTimelines);
define_tenant_request!(265, ListPinnedTimelines => PinnedTimelines);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PinnedTimelines {
    /// See [`PinDescription::lsn`].
    pub lsn: Lsn,
    pub timelines: Vec<PinnedTimeline>,
    /// The `start_id` of the next request, or `None` at the end.
    pub next_id: Option<TimelineId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PinnedTimeline {
    /// It has no `successor_id`, which follows from `branch_id`.
    pub description: TimelineDescription,
    /// The branch that the timeline belongs to, or belonged to.
    pub branch_id: BranchId,
    pub parent_branch_id: Option<BranchId>,
}

pub const MAX_TENANTS_PER_SUMMARY: u32 = 1000;

/// A linearizable read of at most [`MAX_TENANTS_PER_SUMMARY`] tenants of one partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetTenantStatuses {
    pub partition_id: PartitionId,
    pub tenant_ids: Vec<TenantId>,
}
define_request!(251, GetTenantStatuses => Vec<TenantStatus>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TenantStatus {
    Live(TenantVersion),
    /// The source is `None` before [`RestoreStep::Begin`].
    Restoring(Option<RestoreSource>),
    /// The tenant is deleted, or its partition lacks it.
    Absent,
    /// The partition has not answered the query node.
    Unavailable,
}

/// Over HTTP, and to a log partition: a linearizable read of whether the tenant is restorable or purged.
/// A tenant that a rollback has lost is neither.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IsTenantDeleted {
    pub tenant_id: TenantId,
}
define_request!(258, IsTenantDeleted => bool);
define_tenant_request!(258, IsTenantDeleted => bool);

impl TenantDescription {
    /// See [`TenantVersion::fingerprint`].
    pub fn compute_fingerprint(&self, timelines: impl Iterator<Item = PinnedTimeline>) -> u64 {
        let mut digest = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc64Nvme);
        digest.update(&codec::encode(self));
        timelines.for_each(|timeline| digest.update(&codec::encode(&timeline)));
        digest.finalize()
    }
}

pub const MAX_LISTED_VERSIONS: usize = 2 << 20;

/// Lists what a replica stores, from its indexes. Fails with `TooLarge` if that is more than
/// [`MAX_LISTED_VERSIONS`], and with `PositionNotRetained` if a live one of `timelines` is unreadable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListVersions {
    pub segment: SegmentKey,
    pub wait_lsn: Lsn,
    pub pages: PageRange,
    /// Sorted. Each ends an interval of its timeline, which begins after the previous one.
    pub interval_ends: Vec<(TimelineId, Lsn)>,
    /// The live timelines with their heads, and their other ancestors with `None`.
    pub timelines: Vec<(TimelineLink, Option<Lsn>)>,
}
define_request!(330, ListVersions => Vec<(u32, IntervalChanges)>);

/// Over HTTP: sends `request` to a replica, whose ID the response includes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListReplicaVersions {
    /// No other replica answers while this node is healthy and has a replica.
    pub node_id: Option<NodeId>,
    pub request: ListVersions,
}
define_request!(458, ListReplicaVersions => (NodeId, Vec<(u32, IntervalChanges)>));

/// The net effect of one interval. A response pairs it with its index, and omits empty ones.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IntervalChanges {
    /// They apply before `versions`.
    pub discards: Vec<PageRange>,
    /// Each page's last version, unless it is discarded later in the interval. Ascending.
    pub versions: Vec<(PageNumber, Lsn)>,
}

/// Identifies the stored copy of a tenant that a restore reads.
pub type RestoreSource = u128;
pub const MAX_TIMELINES_PER_RESTORE_STEP: usize = 128;
pub const MAX_TOKENS_PER_RESTORE_STEP: usize = 16_384;

/// The records that build a tenant which was created with `is_restoring`. Its pages arrive in
/// ordinary commits. `attempt` fences an earlier restore that is still running.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RestoreStep {
    /// Removes what earlier attempts have built. Outcome: `RestoreBegun`, or `Done` if a restore from
    /// `source` is complete. Any other complete tenant gives `AlreadyExists`.
    Begin { source: RestoreSource, engine: Engine, page_size: u32 },
    /// Forks the head of `parent_id`. Outcome: `TimelinesCreated`.
    CreateTimelines { attempt: Lsn, parent_id: Option<TimelineId>, count: u32 },
    /// Gives each timeline its branch, if any, and removes its history. Outcome: `Done`.
    CompleteTimelines { attempt: Lsn, timelines: Vec<(TimelineId, Option<BranchDescription>)> },
    /// Infers each branch's parent from its name, and opens the tenant to clients. Outcome: `Done`.
    Finish { attempt: Lsn, settings: Box<TenantSettings> },
    /// See [`TenantDescription::branch_parents`]. The timelines must be complete. Outcome: `Done`.
    SetParents { attempt: Lsn, branch_parents: Vec<(TimelineId, TimelineId)> },
    /// Like `Finish`, but infers no parent.
    FinishWithKnownParents { attempt: Lsn, settings: Box<TenantSettings> },
    /// The timelines must be complete, and each successor must have its identity. Outcome: `Done`.
    ExtendTimelines { attempt: Lsn, timelines: Vec<(TimelineId, TimelineDescriptionExtensions)> },
    /// Disables the passwords that these tokens of a source tenant have set. Outcome: `Done`.
    AddRevocations { attempt: Lsn, revocations: Box<Revocations> },
    /// See [`TenantDescriptionExtensions::password_upgrade_time`]. Outcome: `Done`.
    SetPasswordUpgradeTime { attempt: Lsn, time: Timestamp },
    /// Sets the generation and the origins, and extends both lists. Precedes `ExtendTimelines`. Outcome: `Done`.
    AddTokens { attempt: Lsn, tokens: Box<TenantTokens> },
    /// Sets those of the tenant. Outcome: `Done`.
    SetInstanceSettings { attempt: Lsn, settings: Box<InstanceSettings> },
}

/// Over HTTP: the tenant called `name`, or the next tenants in the order of their names.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SummarizeTenants {
    Named(String),
    After {
        cursor: Option<(String, TenantId)>,
        /// If present, the tenants of other partitions are `Unavailable`, without a wait for their leaders.
        partition_ids: Option<Vec<PartitionId>>,
    },
}
define_request!(450, SummarizeTenants => Vec<TenantSummary>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TenantSummary {
    pub name: String,
    pub id: TenantId,
    pub partition_id: PartitionId,
    pub created_at: Timestamp,
    pub status: TenantStatus,
}

/// Over HTTP, and to the controller: a linearizable read of `ClusterMap::version`. A forced recovery of the
/// controller raises it to the time in microseconds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetMapVersion;
define_request!(453, GetMapVersion => u64);

/// Over HTTP: the query node's `ClusterMap::bootstrap_id`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetBootstrapId;
define_request!(454, GetBootstrapId => BootstrapId);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn distinguish_continued_abandoned_and_evicted_pins() {
        let mut common = PinHistory::default();
        (0..100).for_each(|nonce| common.add_pin(nonce, Lsn(5), 32));
        let (mut abandoned, mut current) = (common.clone(), common.clone());
        abandoned.add_pin(99, Lsn(6), 32);
        current.add_pin(100, Lsn(7), 32);
        assert_eq!(abandoned.contains_history(&common), Some(true));
        assert_eq!(current.contains_history(&common), Some(true));
        assert_eq!(current.contains_history(&abandoned), Some(false));
        abandoned.add_pin(101, Lsn(6), 32);
        assert_eq!(current.contains_history(&abandoned), Some(false));
        assert_eq!(common.contains_history(&abandoned), Some(false));
        assert_eq!(current.contains_history(&PinHistory::default()), None);
        (200..300).for_each(|nonce| current.add_pin(nonce, Lsn(7), 32));
        assert_eq!(current.contains_history(&common), None);
        assert!(!current.continues_history(&abandoned));
        assert!(current.continues_history(&PinHistory::default()));
    }
}

/// Reports that a backup of all tenants has succeeded. Its only effect is an audit event.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompleteBackup {
    /// `None` reports that the archive is current.
    pub backup_id: Option<String>,
}
define_request!(515, CompleteBackup => ());
