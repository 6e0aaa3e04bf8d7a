//! Applies the log's records in memory, and reports what is durable.

use std::sync::atomic::Ordering;

use pagefork_layers::{IngestOutcome, SegmentSummary};
use pagefork_protocol::{
    chunk::ChunkReference,
    stage::UploadChunk,
    storage::{
        GetSegmentStatus, IngestLimits, IngestRecords, IngestResponse, MissingChunk, SegmentChange,
        SegmentRecord, SegmentStatus, SegmentStatusResponse, WriteRestriction,
    },
};
use pagefork_types::{Lsn, Result, SegmentKey, ensure};
use rustc_hash::FxHashSet;

use crate::node::Node;

/// Other tasks get the thread after this many bytes of records.
const SLICE_BYTES: usize = 256 << 10;
/// While its records displace the block cache, a tenant may hold this multiple of the free memory.
const OVERFLOW_SHARE_FACTOR: u64 = 4;
/// This fraction of `max_unflushed_bytes` is reserved for light tenants.
const LIGHT_RESERVE_DIVISOR: u64 = 16;
/// A tenant is light while its unflushed bytes, with the new record, are at most this fraction of the reserve.
const LIGHT_TENANT_DIVISOR: u64 = 64;
/// Uploads may take this fraction of `max_unflushed_bytes`, out of the memory for requests.
const UPLOAD_MEMORY_DIVISOR: u64 = 2;

impl Node {
    /// Refuses a chunk that the node might not be able to flush. The log can hold such a chunk instead.
    pub fn accept_upload(&self, request: UploadChunk) -> Result<()> {
        let UploadChunk { tenant_id, layout, stage_id, pages } = request;
        let status = self.get_disk_space_status();
        ensure!(
            status.get_restriction(tenant_id) == WriteRestriction::Unrestricted
                && !self.disk_space.has_failed_flushes(),
            StorageFull,
            "the node's disk is nearly full, or its flushes fail"
        );
        let reference = ChunkReference::from_pages(tenant_id, layout, stage_id, &pages)?;
        let max_bytes = self.max_unflushed_bytes / UPLOAD_MEMORY_DIVISOR;
        self.uploads.add_chunk(tenant_id, reference, pages, max_bytes)
    }

    pub async fn ingest_records(&self, request: IngestRecords) -> IngestResponse {
        let incarnation = self.get_incarnation();
        self.removal_candidates.keep_segments(request.records.iter().map(|record| record.segment));
        let (mut rejected, mut rejected_keys) = (Vec::new(), FxHashSet::default());
        let (mut slice_bytes, mut missing_chunks) = (0, Vec::new());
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
            let resolved_record = self.uploads.resolve_record(record);
            let result = self.ingest_record(resolved_record.as_ref().unwrap_or(record));
            let outcome = result.unwrap_or_else(|error| {
                tracing::error!(%error, %key, lsn = %record.lsn, "rejected a malformed record");
                None
            });
            if let (Some(IngestOutcome::MissingChunk), SegmentChange::UploadedChunk(reference)) =
                (outcome, &record.change)
            {
                let (lsn, stage_id) = (record.lsn, reference.stage_id);
                missing_chunks.push(MissingChunk { segment: key, lsn, stage_id });
            }
            if matches!(outcome, Some(IngestOutcome::Applied | IngestOutcome::Duplicate)) {
                self.uploads.release_chunks(record);
            } else {
                let segment = self.store.get_segment(key);
                rejected
                    .push((key, segment.map_or(Lsn::ZERO, |segment| segment.get_applied_lsn())));
                rejected_keys.insert(key);
            }
        }
        if self.store.get_unflushed_bytes() > self.max_unflushed_bytes {
            self.resize_cache();
        }
        IngestResponse { incarnation, rejected, missing_chunks }
    }

    /// Takes the unflushed bytes above `max_unflushed_bytes` from the block cache.
    pub fn resize_cache(&self) {
        self.store.resize_cache(
            self.store.get_unflushed_bytes().saturating_sub(self.max_unflushed_bytes),
        );
    }

    /// Returns `None` if the node lacks the segment, or the memory for the record.
    fn ingest_record(&self, record: &SegmentRecord) -> Result<Option<IngestOutcome>> {
        let key = record.segment;
        let segment = match self.store.get_segment(key) {
            Some(segment) => segment,
            None if record.previous_lsn > Lsn::ZERO => return Ok(None),
            None => self.store.get_or_create_segment(key, record.layout)?,
        };
        let summary = segment.get_summary();
        if record.lsn > summary.applied_lsn && self.is_memory_exhausted(&summary, record) {
            self.counters.throttled_record_count.fetch_add(1, Ordering::Relaxed);
            return Ok(None);
        }
        let outcome = segment.ingest_record(record)?;
        if outcome == IngestOutcome::Applied {
            let size_bytes = record.change.get_page_bytes() as u64;
            self.counters.ingested_bytes.fetch_add(size_bytes, Ordering::Relaxed);
            self.signal_progress(key);
            self.queue_flush(key, &segment.get_summary());
        }
        if outcome == IngestOutcome::Diverged {
            self.fence_segment(key);
        }
        Ok(Some(outcome))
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

    pub fn get_segment_status(&self, request: GetSegmentStatus) -> SegmentStatusResponse {
        let incarnation = self.get_incarnation();
        self.removal_candidates.keep_segments(request.segments.iter().copied());
        let get_status = |&key| {
            let status = self.get_replica_status(key);
            if request.request_flush && status.durable_lsn < status.applied_lsn {
                self.request_flush(key);
            }
            status
        };
        let statuses = request.segments.iter().map(get_status).collect();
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
