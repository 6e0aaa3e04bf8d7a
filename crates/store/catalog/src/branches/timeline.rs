//! A node of the timeline tree, and the branch that names it.

use std::{num::NonZeroU8, sync::Arc};

use arcstr::ArcStr;
use imbl::OrdMap;
use pagefork_protocol::{
    ownership::BranchOwner,
    passwords::ProtectionEpoch,
    retention::TimelineLink,
    tenant::{TimelineAttributes, TtlOrigin},
};
use pagefork_types::{BranchId, Lsn, PageNumber, TimelineId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::branches::{name_history::state::AmbiguousRange, optional_id::OptionalId};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Timeline {
    pub link: TimelineLink,
    pub created_at: Timestamp,
    pub fork_attributes: TimelineAttributes,
    /// Includes the leases of exports.
    pub child_count: u32,
    /// `None` until one of its fields is set, as by the first commit, which keeps an idle branch small.
    pub commits: Option<Box<CommitState>>,
    /// `None` once only descendants read the timeline.
    pub branch: Option<Branch>,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<9, _, _>")]
    pub extensions: TimelineExtensions,
}

pagefork_types::define_extensions! {
    pub(crate) struct TimelineExtensions {
        0 => pub epoch: ProtectionEpoch,
        /// PostgreSQL's major version, unless it is that of the tenant's `engine`. A child has its parent's.
        1 => pub postgres_version: Option<NonZeroU8>,
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CommitState {
    pub head_lsn: Lsn,
    pub head_attributes: TimelineAttributes,
    pub retained_from: Lsn,
    pub written_bytes: u64,
    /// Ascending. `None` for the root, and once there are too many.
    pub written_pages: Option<Vec<PageNumber>>,
    pub owner: Option<Box<BranchOwner>>,
    /// See `SnapshotInfo::undelete_lsn`.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<2, _, _>")]
    pub undelete_lsn: Option<Lsn>,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<2, _, _>")]
    pub ambiguous_ranges: Vec<AmbiguousRange>,
    /// The last commit with the flag of `TenantPolicy::take_transaction_flag`.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<3, _, _>")]
    pub transaction_lsn: Option<Lsn>,
    /// The tenant's `collected_bytes` at the first commit with pages.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<4, _, _>")]
    pub initial_collected_bytes: u64,
    /// See [`Timeline::get_branch_id`]. Only a timeline without a branch has it.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<9, _, _>")]
    pub former_branch_id: OptionalId,
}

impl Timeline {
    /// Returns the branch that the timeline belongs to, or belonged to. A branch's first timeline has the branch's
    /// ID. For a later one that was purged before `RulesVersion::ProtectionEpochs`, the result names no branch.
    pub fn get_branch_id(&self) -> BranchId {
        let former_id = self.commits.as_ref().and_then(|it| it.former_branch_id.get_value());
        self.branch.as_ref().map_or(BranchId(former_id.unwrap_or(self.link.id.0)), |it| it.id)
    }

    pub fn get_head_lsn(&self) -> Lsn {
        self.commits.as_ref().map_or(self.link.fork_lsn, |commits| commits.head_lsn)
    }

    pub fn get_head_attributes(&self) -> TimelineAttributes {
        self.commits.as_ref().map_or(self.fork_attributes, |commits| commits.head_attributes)
    }

    /// Positions from this LSN on can be read, and so can the fork point.
    pub fn get_retained_from(&self) -> Lsn {
        self.commits.as_ref().map_or(self.link.fork_lsn, |commits| commits.retained_from)
    }

    pub fn get_written_pages(&self) -> Option<&[PageNumber]> {
        self.commits.as_ref().map_or(Some(&[]), |commits| commits.written_pages.as_deref())
    }

    pub fn get_owner(&self) -> Option<&BranchOwner> {
        self.commits.as_ref()?.owner.as_deref()
    }

    pub fn get_undelete_lsn(&self) -> Option<Lsn> {
        self.commits.as_ref()?.undelete_lsn
    }

    pub fn get_transaction_lsn(&self) -> Option<Lsn> {
        self.commits.as_ref()?.transaction_lsn
    }

    pub fn list_ambiguous_ranges(&self) -> &[AmbiguousRange] {
        self.commits.as_ref().map_or(&[], |commits| &commits.ambiguous_ranges)
    }

    pub fn get_commits_mut(&mut self) -> &mut CommitState {
        self.commits.get_or_insert_with(|| {
            Box::new(CommitState {
                head_lsn: self.link.fork_lsn,
                head_attributes: self.fork_attributes,
                retained_from: self.link.fork_lsn,
                written_bytes: 0,
                written_pages: self.link.parent_id.map(|_| Vec::new()),
                owner: None,
                undelete_lsn: None,
                ambiguous_ranges: Vec::new(),
                transaction_lsn: None,
                initial_collected_bytes: 0,
                former_branch_id: OptionalId::default(),
            })
        })
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Branch {
    pub id: BranchId,
    pub name: ArcStr,
    pub parent_name: Option<ArcStr>,
    /// See `BranchInfo::parent_id`.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<2, _, _>")]
    pub parent_id: OptionalId,
    /// The `TokenId` of the token that forked the branch.
    pub creator: OptionalId,
    pub created_at: Timestamp,
    pub state: BranchState,
}

impl Branch {
    pub fn is_protected(&self) -> bool {
        matches!(self.state, BranchState::Protected)
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum BranchState {
    Permanent,
    Protected,
    Expiring {
        ttl_seconds: u32,
        expires_at: Timestamp,
        #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<5, _, _>")]
        origin: TtlOrigin,
    },
    Restorable {
        was_replaced: bool,
        deleted_at: Timestamp,
        until: Timestamp,
    },
}

impl BranchState {
    pub fn is_live(self) -> bool {
        !matches!(self, Self::Restorable { .. })
    }

    pub fn is_replaced(self) -> bool {
        matches!(self, Self::Restorable { was_replaced: true, .. })
    }

    pub fn get_purge_time(self) -> Option<Timestamp> {
        match self {
            Self::Permanent | Self::Protected => None,
            Self::Expiring { expires_at: time, .. } | Self::Restorable { until: time, .. } => {
                Some(time)
            }
        }
    }
}

/// A position that a new timeline can start from.
#[derive(Clone, Copy, Default)]
pub(crate) struct ForkPoint {
    pub timeline_id: Option<TimelineId>,
    pub lsn: Lsn,
    pub attributes: TimelineAttributes,
}

pub(crate) type TimelineMap = OrdMap<TimelineId, Arc<Timeline>>;

/// Iterates from the timeline, if it exists, up to the root.
pub(crate) fn list_ancestors(
    timelines: &TimelineMap,
    timeline_id: TimelineId,
) -> impl Iterator<Item = &Arc<Timeline>> {
    std::iter::successors(timelines.get(&timeline_id), |timeline| {
        timelines.get(&timeline.link.parent_id?)
    })
}
