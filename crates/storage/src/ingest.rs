//! Applies the log's records in memory, and reports what is durable.

use std::sync::atomic::Ordering;

use pagefork_layers::IngestOutcome;
use pagefork_protocol::storage::{
    GetSegmentStatus, IngestRecords, IngestResponse, SegmentChange, SegmentRecord,
    SegmentStatusResponse,
};
use pagefork_types::{Lsn, Result};
use rustc_hash::FxHashSet;

use crate::node::Node;

const MAX_DISK_RESERVE_BYTES: u64 = 256 << 20;

impl Node {
    pub fn ingest_records(&self, request: IngestRecords) -> IngestResponse {
        let incarnation = self.get_incarnation();
        self.removal_candidates.keep_segments(request.records.iter().map(|record| record.segment));
        let (mut rejected, mut rejected_keys) = (Vec::new(), FxHashSet::default());
        for record in &request.records {
            let key = record.segment;
            if rejected_keys.contains(&key) {
                continue;
            }
            let is_accepted = self.ingest_record(record).unwrap_or_else(|error| {
                tracing::error!(%error, %key, lsn = %record.lsn, "rejected a malformed record");
                false
            });
            if !is_accepted {
                let segment = self.store.get_segment(key);
                rejected
                    .push((key, segment.map_or(Lsn::ZERO, |segment| segment.get_applied_lsn())));
                rejected_keys.insert(key);
            }
        }
        IngestResponse { incarnation, rejected }
    }

    /// Returns whether the segment now contains the record.
    fn ingest_record(&self, record: &SegmentRecord) -> Result<bool> {
        let key = record.segment;
        let segment = match self.store.get_segment(key) {
            Some(segment) => segment,
            None if record.previous_lsn > Lsn::ZERO => return Ok(false),
            None => self.store.get_or_create_segment(key, record.layout)?,
        };
        let summary = segment.get_summary();
        if record.lsn > summary.applied_lsn && summary.memory_bytes >= self.get_segment_allowance()
        {
            self.counters.throttled_record_count.fetch_add(1, Ordering::Relaxed);
            self.request_flush(key);
            return Ok(false);
        }
        let outcome = segment.ingest_record(record)?;
        if outcome == IngestOutcome::Applied {
            if let SegmentChange::Commit { pages, .. } | SegmentChange::StageChunk { pages, .. } =
                &record.change
            {
                let size_bytes = pages.as_bytes().len() as u64;
                self.counters.ingested_bytes.fetch_add(size_bytes, Ordering::Relaxed);
            }
            self.signal_progress(key);
            self.queue_flush(key, &segment.get_summary());
        }
        Ok(outcome != IngestOutcome::Gap)
    }

    /// Returns the unflushed bytes at which a segment's records are rejected: the memory that is still
    /// free. As memory fills, the largest segments therefore stop first.
    fn get_segment_allowance(&self) -> u64 {
        self.max_unflushed_bytes.saturating_sub(self.store.get_unflushed_bytes())
    }

    pub fn get_segment_status(&self, request: GetSegmentStatus) -> SegmentStatusResponse {
        let incarnation = self.get_incarnation();
        self.removal_candidates.keep_segments(request.segments.iter().copied());
        let get_status = |&key| {
            let summary = self.store.get_segment(key).map(|segment| segment.get_summary());
            let status = summary.unwrap_or_default().to_status();
            if request.request_flush && status.durable_lsn < status.applied_lsn {
                self.request_flush(key);
            }
            status
        };
        let statuses = request.segments.iter().map(get_status).collect();
        SegmentStatusResponse { incarnation, statuses, is_space_low: self.is_space_low() }
    }

    /// The reserve is for the records that are on their way, and for the rewrites that free space.
    fn is_space_low(&self) -> bool {
        let reserve_bytes = (self.max_unflushed_bytes / 4).min(MAX_DISK_RESERVE_BYTES);
        self.available_disk_bytes.load(Ordering::Relaxed)
            < self.store.get_unflushed_bytes() + reserve_bytes
    }
}
