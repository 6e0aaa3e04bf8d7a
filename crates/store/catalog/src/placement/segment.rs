//! A tenant's segments: their replicas, and the backlog of records that storage nodes have not made
//! durable yet.

use std::{ops::Bound, sync::Arc};

use imbl::{OrdMap, OrdSet};
use pagefork_protocol::storage::SegmentRecord;
use pagefork_types::{Lsn, NodeId, SegmentIndex};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Segments {
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    pub by_index: OrdMap<SegmentIndex, Segment>,
    pub(super) by_changed_lsn: OrdSet<(Lsn, SegmentIndex)>,
    pub backlog_bytes: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Segment {
    pub replicas: SmallVec<[NodeId; 4]>,
    /// The first replicas serve reads. Any others are being copied to.
    pub(super) serving_count: u8,
    /// Increases with every change of `replicas`.
    pub placement_epoch: u32,
    /// It belongs in the partition's cell, as the first segments of every tenant do.
    pub(crate) is_local: bool,
    pub last_write_lsn: Lsn,
    /// The LSN of the last change that clients must learn: a write, or new serving replicas.
    pub(super) changed_lsn: Lsn,
    /// Records up to this LSN have left the backlog. A replica that lacks one copies the segment from
    /// a peer.
    pub trimmed_lsn: Lsn,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    pub(super) backlog: OrdMap<Lsn, Arc<SegmentRecord>>,
}

impl Segment {
    pub fn list_serving_replicas(&self) -> &[NodeId] {
        &self.replicas[..usize::from(self.serving_count)]
    }

    /// Returns the LSNs of the backlog's records up to `max_lsn`, in order.
    pub fn list_backlog_lsns(&self, max_lsn: Lsn) -> impl Iterator<Item = Lsn> {
        self.backlog.range(..=max_lsn).map(|(&lsn, _)| lsn)
    }

    /// Returns the records of the backlog after `lsn`, in order.
    pub fn list_records_after(&self, lsn: Lsn) -> impl Iterator<Item = &Arc<SegmentRecord>> {
        self.backlog.range((Bound::Excluded(lsn), Bound::Unbounded)).map(|(_, record)| record)
    }
}
