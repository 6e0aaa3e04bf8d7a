//! One storage node's progress in each segment that it may not hold durably yet.

use pagefork_catalog::{Catalog, Segment};
use pagefork_protocol::storage::{SegmentChange, SegmentRecord, SegmentStatus};
use pagefork_scheduler::{FairQueue, Isolation, Priority, QueueLimits};
use pagefork_types::{Lsn, SegmentKey};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::repair_queue::{RepairRequest, WaitingRepairs};

/// A light tenant's record waits for one such batch at most, and is then first in the next.
const MAX_BATCH_BYTES: usize = 768 * 1024;
/// A segment's turn ends after this many bytes, so that one tenant's backlog does not delay others.
const SEGMENT_QUANTUM_BYTES: usize = 64 * 1024;
/// The node applies an uploaded chunk in about the time in which it receives this many bytes.
const CHUNK_REFERENCE_COST_BYTES: usize = 16 * 1024;

pub(super) struct Cursors {
    pub by_segment: FxHashMap<SegmentKey, Cursor>,
    pub waiting_repairs: WaitingRepairs,
    /// The segments that may have unsent records, each at most once.
    ready_segments: FairQueue<SegmentKey>,
}

pub(super) struct Cursor {
    /// The node is assumed to have applied the records up to this LSN.
    pub sent_lsn: Lsn,
    /// The node's last report. Its `durable_lsn` is `Lsn::ZERO` if it is void.
    pub report: Report,
    /// When the node last had nothing to do in this segment, or applied or flushed more of it.
    pub progressed_at: Instant,
    pub repair_request: Option<RepairRequest>,
    /// A replacement waits for this replica's reports.
    pub is_pinned: bool,
    /// The last uploaded chunk that the node has reported as missing, unless it has applied that LSN since.
    pub missing_chunk_lsn: Option<Lsn>,
    is_ready: bool,
    /// The node rejected a record, or has diverged. Nothing more is sent until its next report.
    is_suspended: bool,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Report {
    pub status: SegmentStatus,
    /// The segment's placement epoch before the request was sent.
    pub placement_epoch: Option<u32>,
    pub is_diverged: bool,
}

impl Report {
    /// Returns the status, if it is evidence for the segment's current placement.
    pub fn get_current_status(&self, segment: &Segment) -> Option<SegmentStatus> {
        (self.placement_epoch == Some(segment.placement_epoch) && !self.is_diverged)
            .then_some(self.status)
    }
}

impl Cursors {
    pub fn new(isolation: Isolation) -> Self {
        let ready_segments = FairQueue::new(isolation, QueueLimits::from_item_count(usize::MAX));
        Self {
            by_segment: FxHashMap::default(),
            waiting_repairs: WaitingRepairs::default(),
            ready_segments,
        }
    }

    /// Starts to track the segment, assuming until the next report that the node has `sent_lsn`.
    pub fn track_segment(&mut self, key: SegmentKey, sent_lsn: Lsn) -> &mut Cursor {
        self.by_segment.entry(key).or_insert_with(|| Cursor {
            sent_lsn,
            report: Report::default(),
            progressed_at: Instant::now(),
            repair_request: None,
            is_pinned: false,
            missing_chunk_lsn: None,
            is_ready: false,
            is_suspended: false,
        })
    }

    /// Returns whether the segment was not ready before.
    pub fn mark_ready(&mut self, key: SegmentKey) -> bool {
        let was_added = self
            .by_segment
            .get_mut(&key)
            .is_some_and(|cursor| !std::mem::replace(&mut cursor.is_ready, true));
        if was_added {
            let result = self.ready_segments.push_item(key.tenant_id, Priority::High, 0, key);
            result.expect("the queue has no limit");
        }
        was_added
    }

    /// Returns the next records to send, and moves the cursors past them.
    pub fn take_batch(&mut self, catalog: &Catalog) -> Vec<SegmentRecord> {
        let (mut records, mut batch_bytes) = (Vec::new(), 0);
        while batch_bytes < MAX_BATCH_BYTES
            && let Some(key) = self.ready_segments.pop_item()
        {
            let Some(cursor) = self.by_segment.get_mut(&key) else { continue };
            cursor.is_ready = false;
            // A node that lacks trimmed records waits for repair.
            let Some(segment) = catalog
                .get_segment(key)
                .filter(|segment| !cursor.is_suspended && cursor.sent_lsn >= segment.trimmed_lsn)
            else {
                continue;
            };
            let start_bytes = batch_bytes;
            for record in segment.list_records_after(cursor.sent_lsn) {
                if batch_bytes >= start_bytes + SEGMENT_QUANTUM_BYTES {
                    self.mark_ready(key);
                    break;
                }
                batch_bytes += match record.change {
                    SegmentChange::UploadedChunk(_) => CHUNK_REFERENCE_COST_BYTES,
                    _ => record.get_size_bytes(),
                };
                cursor.sent_lsn = record.lsn;
                records.push(SegmentRecord::clone(record));
            }
            self.ready_segments.charge_tenant(key.tenant_id, (batch_bytes - start_bytes) as u64);
        }
        records
    }

    /// Applies a report that the node made after it had answered every batch.
    pub fn apply_status(&mut self, key: SegmentKey, report: Report, segment: Option<&Segment>) {
        let (Some(segment), Some(cursor)) = (segment, self.by_segment.get_mut(&key)) else {
            self.by_segment.remove(&key);
            return;
        };
        let status = report.status;
        let previous_status = std::mem::replace(&mut cursor.report, report).status;
        cursor.is_suspended = report.is_diverged;
        if report.is_diverged {
            return;
        }
        if status.applied_lsn > previous_status.applied_lsn
            || status.durable_lsn > previous_status.durable_lsn
            || status.durable_lsn >= segment.last_write_lsn
        {
            cursor.progressed_at = Instant::now();
        }
        cursor.repair_request.take_if(|_| status.applied_lsn >= segment.trimmed_lsn);
        cursor.missing_chunk_lsn.take_if(|lsn| status.applied_lsn >= *lsn);
        cursor.sent_lsn = status.applied_lsn;
        if status.applied_lsn < segment.last_write_lsn {
            self.mark_ready(key);
        } else if status.durable_lsn.min(segment.trimmed_lsn) >= segment.last_write_lsn
            && !cursor.is_pinned
        {
            self.by_segment.remove(&key);
        }
    }

    pub fn list_diverged_reports(&self) -> Vec<(SegmentKey, SegmentStatus)> {
        let cursors = self.by_segment.iter().filter(|(_, cursor)| cursor.report.is_diverged);
        cursors.map(|(&key, cursor)| (key, cursor.report.status)).collect()
    }

    pub fn suspend_segment(&mut self, key: SegmentKey) {
        self.by_segment.entry(key).and_modify(|cursor| cursor.is_suspended = true);
    }

    pub fn void_reports(&mut self) {
        self.by_segment
            .values_mut()
            .for_each(|cursor| cursor.report.status.durable_lsn = Lsn::ZERO);
    }
}
