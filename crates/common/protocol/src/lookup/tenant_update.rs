//! The changes of a tenant that responses to lookups and appends carry.

use pagefork_types::{Lsn, NodeId, PageBatch, PageNumber, PageRange, SegmentIndex, TimelineId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{record::SessionGeneration, retention::TimelineLink};

/// What changed in a tenant after a client's `known_lsn`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TenantUpdate {
    pub last_lsn: Lsn,
    /// Every segment that was created, written or moved after `known_lsn`. A segment that a client
    /// has never been told about has never been written.
    pub segments: Vec<SegmentInfo>,
    /// Recent events after `known_lsn`, oldest first. Any of them may be missing: they only let a
    /// client keep its cache warm.
    pub events: Vec<TimelineEvent>,
    /// Saves a commit that follows a lookup its own request for this value.
    pub generation: SessionGeneration,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentInfo {
    pub index: SegmentIndex,
    /// The LSN of the segment's last `SegmentRecord`.
    pub last_write_lsn: Lsn,
    pub replicas: SmallVec<[NodeId; 4]>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TimelineEvent {
    Created(TimelineLink),
    /// `pages` and `ranges` together contain every page that changed, and may contain more.
    Committed {
        timeline_id: TimelineId,
        base_lsn: Lsn,
        lsn: Lsn,
        pages: SmallVec<[PageNumber; 6]>,
        ranges: Vec<PageRange>,
        /// The page writes of a small commit to a timeline that has children, or else empty. Its next forks can then
        /// derive the new pages from cached ones, on any node.
        writes: PageBatch,
    },
    /// No branch can read the timeline any more, directly or as an ancestor.
    Removed(TimelineId),
}
