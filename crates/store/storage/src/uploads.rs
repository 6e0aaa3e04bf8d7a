//! The chunks that query nodes have uploaded, and whose references the log has not delivered yet.
//!
//! They are only in memory, so an abandoned one takes no disk space. A replica that has lost one is repaired from a
//! peer, or the log aborts its stage.

use std::{collections::BTreeMap, time::Duration};

use pagefork_protocol::{
    chunk::ChunkReference,
    record::STAGE_TIMEOUT,
    storage::{SegmentChange, SegmentRecord},
};
use pagefork_types::{PageBatch, Result, StageId, TenantId, ensure};
use parking_lot::Mutex;
use tokio::time::Instant;

const UPLOAD_LIFETIME: Duration = STAGE_TIMEOUT.saturating_mul(2);

#[derive(Default)]
pub(crate) struct Uploads(Mutex<BTreeMap<TenantId, TenantUploads>>);

#[derive(Default)]
struct TenantUploads {
    /// Each with the time at which it expires.
    chunks: BTreeMap<ChunkReference, (PageBatch, Instant)>,
    size_bytes: u64,
}

impl TenantUploads {
    fn remove_chunks(&mut self, is_removed: impl Fn(StageId, Instant) -> bool) {
        self.chunks.retain(|it, (_, expiry_time)| !is_removed(it.stage_id, *expiry_time));
        self.size_bytes = self.chunks.keys().map(|it| u64::from(it.size_bytes)).sum();
    }
}

impl Uploads {
    /// A tenant is refused once it holds as much of `max_bytes` as is still free.
    pub fn add_chunk(
        &self,
        tenant_id: TenantId,
        reference: ChunkReference,
        pages: PageBatch,
        max_bytes: u64,
    ) -> Result<()> {
        let mut tenants = self.0.lock();
        let total_bytes: u64 = tenants.values().map(|tenant| tenant.size_bytes).sum();
        let tenant = tenants.entry(tenant_id).or_default();
        ensure!(
            tenant.size_bytes + total_bytes < max_bytes,
            Overloaded,
            "uploaded chunks take {total_bytes} of max_bytes={max_bytes}, of which the tenant holds {}",
            tenant.size_bytes
        );
        if tenant.chunks.insert(reference, (pages, Instant::now() + UPLOAD_LIFETIME)).is_none() {
            tenant.size_bytes += u64::from(reference.size_bytes);
        }
        Ok(())
    }

    /// Returns the `StageChunk` that `record` refers to, if it is an `UploadedChunk` whose pages are here.
    pub fn resolve_record(&self, record: &SegmentRecord) -> Option<SegmentRecord> {
        let SegmentChange::UploadedChunk(reference) = record.change else { return None };
        let pages = self.0.lock().get(&record.segment.tenant_id)?.chunks.get(&reference)?.0.clone();
        let change = SegmentChange::StageChunk { stage_id: reference.stage_id, pages };
        Some(SegmentRecord { change, ..*record })
    }

    /// Frees the chunks that no record after `record`, which its segment now contains, can refer to.
    pub fn release_chunks(&self, record: &SegmentRecord) {
        let mut tenants = self.0.lock();
        let Some(tenant) = tenants.get_mut(&record.segment.tenant_id) else { return };
        match record.change {
            SegmentChange::UploadedChunk(reference) => {
                let removed_chunk = tenant.chunks.remove(&reference);
                tenant.size_bytes -= removed_chunk.map_or(0, |_| u64::from(reference.size_bytes));
            }
            SegmentChange::AbortStage { stage_id } => tenant.remove_chunks(|id, _| id == stage_id),
            _ => {}
        }
    }

    /// Keeps the stage's chunks while its commit waits for a slow delivery of their references.
    pub fn renew_chunks(&self, tenant_id: TenantId, stage_id: StageId) {
        let (mut tenants, new_expiry_time) = (self.0.lock(), Instant::now() + UPLOAD_LIFETIME);
        let chunks = tenants.get_mut(&tenant_id).into_iter().flat_map(|tenant| &mut tenant.chunks);
        for (_, (_, expiry_time)) in chunks.filter(|(it, _)| it.stage_id == stage_id) {
            *expiry_time = new_expiry_time;
        }
    }

    pub fn remove_expired(&self) {
        let now = Instant::now();
        self.0.lock().retain(|_, tenant| {
            tenant.remove_chunks(|_, expiry_time| expiry_time <= now);
            !tenant.chunks.is_empty()
        });
    }
}
