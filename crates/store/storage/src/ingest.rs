//! Applies the log's records in memory, and reports what is durable.

use std::sync::atomic::Ordering;

use pagefork_layers::{IngestOutcome, SegmentSummary};
use pagefork_protocol::storage::{
    GetSegmentStatus, IngestLimits, IngestRecords, IngestResponse, SegmentChange, SegmentRecord,
    SegmentStatus, SegmentStatusResponse,
};
use pagefork_types::{Lsn, Result, SegmentKey};
use rustc_hash::FxHashSet;

use crate::node::Node;

/// Other tasks get the thread after this many bytes of records.
const SLICE_BYTES: usize = 256 << 10;
/// Other tasks also get the thread after the statuses of this many segments.
const SLICE_SEGMENT_COUNT: usize = 128;
/// While its records displace the block cache, a tenant may hold this multiple of the free memory.
const OVERFLOW_SHARE_FACTOR: u64 = 4;
/// This fraction of `max_unflushed_bytes` is reserved for light tenants.
const LIGHT_RESERVE_DIVISOR: u64 = 16;
/// A tenant is light while its unflushed bytes, with the new record, are at most this fraction of the reserve.
const LIGHT_TENANT_DIVISOR: u64 = 64;

impl Node {
    pub async fn ingest_records(&self, request: IngestRecords) -> IngestResponse {
        let incarnation = self.get_incarnation();
        self.removal_candidates.keep_segments(request.records.iter().map(|record| record.segment));
        let (mut rejected, mut rejected_keys) = (Vec::new(), FxHashSet::default());
        let mut slice_bytes = 0;
        for record in &request.records {
            slice_bytes += record.get_size_bytes();
            // Before a large record, so that the reads that the earlier ones woke go first.
            if slice_bytes > SLICE_BYTES {
                tokio::task::yield_now().await;
                slice_bytes = 0;
            }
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
        if self.store.get_unflushed_bytes() > self.max_unflushed_bytes {
            self.resize_cache();
        }
        IngestResponse { incarnation, rejected }
    }

    /// Takes the unflushed bytes above `max_unflushed_bytes` from the block cache.
    pub fn resize_cache(&self) {
        self.store.resize_cache(
            self.store.get_unflushed_bytes().saturating_sub(self.max_unflushed_bytes),
        );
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
        if record.lsn > summary.applied_lsn && self.is_memory_exhausted(&summary, record) {
            self.counters.throttled_record_count.fetch_add(1, Ordering::Relaxed);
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
        if outcome == IngestOutcome::Diverged {
            self.fence_segment(key);
        }
        Ok(matches!(outcome, IngestOutcome::Applied | IngestOutcome::Duplicate))
    }

    pub fn fence_segment(&self, key: SegmentKey) {
        if let Some(segment) = self.store.get_segment(key).filter(|segment| segment.set_fence()) {
            let applied_lsn = segment.get_applied_lsn();
            tracing::error!(%key, %applied_lsn, "a segment has diverged from the log; it is kept, but serves no reads");
        }
    }

    pub fn check_fence(&self, key: SegmentKey) -> Result<()> {
        self.store.get_segment(key).map_or(Ok(()), |segment| segment.check_fence())
    }

    /// Returns the least unflushed bytes at which [`Self::is_memory_exhausted`] can hold. That is the
    /// case when one tenant holds all of them.
    pub fn get_min_rejection_bytes(&self) -> u64 {
        (self.max_unflushed_bytes - self.max_unflushed_bytes / LIGHT_RESERVE_DIVISOR) / 2
    }

    /// A tenant is rejected once it holds as much memory as is still free, so that the largest tenants
    /// stop first, over however many segments they write. Each of them halves the free memory, so a few would use all of it
    /// without the reserve.
    ///
    /// A rejected record is unreadable although the log has acknowledged it. A record may therefore also
    /// displace the block cache while flushes fail, or while a read waits for it. So may a light tenant's,
    /// because those records can use up its reserve.
    fn is_memory_exhausted(&self, summary: &SegmentSummary, record: &SegmentRecord) -> bool {
        let is_isolating = self.config.store.isolation.is_enabled();
        let reserve_bytes = self.max_unflushed_bytes / LIGHT_RESERVE_DIVISOR;
        let record_bytes = record.get_size_bytes() as u64;
        let is_heavy =
            summary.tenant_memory_bytes + record_bytes > reserve_bytes / LIGHT_TENANT_DIVISOR;
        let unflushed_bytes = self.store.get_unflushed_bytes()
            + if is_isolating && is_heavy { reserve_bytes } else { 0 };
        let tenant_bytes = if is_isolating { summary.tenant_memory_bytes } else { 0 };
        if self.max_unflushed_bytes.saturating_sub(unflushed_bytes) > tenant_bytes {
            return false;
        }
        let may_displace_cache = (is_isolating && !is_heavy)
            || self.disk_space.has_failed_flushes()
            || self.waiting_reads.is_record_awaited(record.segment, record.lsn);
        let max_bytes = self.max_unflushed_bytes + self.store.get_reclaimable_cache_bytes();
        !may_displace_cache
            || OVERFLOW_SHARE_FACTOR * max_bytes.saturating_sub(unflushed_bytes) <= tenant_bytes
    }

    pub fn get_replica_status(&self, key: SegmentKey) -> SegmentStatus {
        let is_damaged = self.is_damaged(key);
        // Held while the store is read, so that no copy begins or ends in between.
        let copy_lsns = self.repairs.min_copy_lsns.lock();
        let status = self.store.get_status(key);
        let durable_lsn = status.durable_lsn.min(*copy_lsns.get(&key).unwrap_or(&Lsn::MAX));
        drop(copy_lsns);
        let file_bytes = self.estimate_live_bytes(key, status.file_bytes);
        SegmentStatus { durable_lsn, file_bytes, is_damaged, ..status }
    }

    pub async fn get_segment_status(&self, request: GetSegmentStatus) -> SegmentStatusResponse {
        let incarnation = self.get_incarnation();
        self.removal_candidates.keep_segments(request.segments.iter().copied());
        let get_status = |&key| {
            let status = self.get_replica_status(key);
            if request.request_flush && status.durable_lsn < status.applied_lsn {
                self.request_flush(key);
            }
            status
        };
        let mut statuses = Vec::with_capacity(request.segments.len());
        for keys in request.segments.chunks(SLICE_SEGMENT_COUNT) {
            if !statuses.is_empty() {
                tokio::task::yield_now().await;
            }
            statuses.extend(keys.iter().map(get_status));
        }
        let limits = IngestLimits {
            backlog_capacity_bytes: self.get_backlog_capacity_bytes(),
            write_rates: self.list_write_limits(),
        };
        SegmentStatusResponse {
            incarnation,
            statuses,
            disk_space: self.get_disk_space_status(),
            limits,
        }
    }
}
