//! A tenant's segments: their replicas, and the backlog of records that storage nodes have not made
//! durable yet.

use std::{ops::Bound, sync::Arc};

use imbl::{OrdMap, OrdSet};
use pagefork_protocol::{
    chunk::ChunkReference,
    storage::{SegmentChange, SegmentRecord},
};
use pagefork_types::{Lsn, NodeId, SegmentIndex, StageId};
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

    /// Returns the records of the backlog after `lsn`, in order.
    pub fn list_records_after(&self, lsn: Lsn) -> impl Iterator<Item = &Arc<SegmentRecord>> {
        self.backlog.range((Bound::Excluded(lsn), Bound::Unbounded)).map(|(_, record)| record)
    }

    /// Returns the stage's `UploadedChunk` records in the backlog, in order.
    pub(crate) fn list_uploaded_chunks(
        &self,
        stage_id: StageId,
    ) -> impl Iterator<Item = (&SegmentRecord, ChunkReference)> {
        // A stage's ID is the LSN at which it began.
        self.list_records_after(Lsn(stage_id.0)).filter_map(move |record| match record.change {
            SegmentChange::UploadedChunk(it) if it.stage_id == stage_id => Some((&**record, it)),
            _ => None,
        })
    }
}
