//! The page writes of other nodes' recent commits, which the log has sent with an event or a lock. A read applies them to an
//! older cached version, and so needs no storage node. See journal/decisions/writes-in-events.md.
//!
//! Invariant: a derived page has the checksum that its writer computed.

use bytes::Bytes;
use pagefork_types::{
    Lsn, PageBatch, PageBatchBuilder, TenantId, TenantLayout, TimelineId, compute_page_checksum,
};

use crate::{
    change_index::{ChangeIndex, PagePosition},
    page_cache::{ENTRY_OVERHEAD_BYTES, PageCache, PageKey},
};

/// More writes would take about as long as a read from a storage node.
const MAX_APPLIED_WRITE_COUNT: usize = 512;

impl PageCache {
    pub fn add_writes(
        &self,
        tenant_id: TenantId,
        timeline_id: TimelineId,
        lsn: Lsn,
        writes: &PageBatch,
    ) {
        for write in writes.iter() {
            let mut builder = PageBatchBuilder::default();
            builder.add_write(write);
            let size_bytes = builder.get_size_bytes() as u32 + ENTRY_OVERHEAD_BYTES;
            let position = PagePosition { timeline_id, lsn, page_number: write.page_number };
            self.writes.insert((tenant_id, position), builder.take_batch(), size_bytes);
        }
    }

    /// Returns `None` unless every write since an image or a cached version of the page is known.
    pub fn derive_page(
        &self,
        key: PageKey,
        changes: &ChangeIndex,
        layout: TenantLayout,
    ) -> Option<Bytes> {
        let ((tenant_id, mut position), mut batches) = (key, Vec::new());
        let mut page = loop {
            let batch = self.writes.get(&(tenant_id, position))?;
            let is_image = batch.iter().all(|write| write.is_image());
            batches.push(batch);
            if is_image {
                break vec![0; layout.page_size as usize];
            }
            position = changes.find_previous_position(position);
            match self.get(&(tenant_id, position)) {
                Some(base_page) => break base_page.to_vec(),
                None if batches.len() == MAX_APPLIED_WRITE_COUNT => return None,
                None => {}
            }
        };
        let mut checksum = None;
        for write in batches.iter().rev().flat_map(PageBatch::iter) {
            write.apply_to(&mut page).ok()?;
            checksum = Some(write.checksum);
        }
        (checksum? == compute_page_checksum(tenant_id, position.page_number, &page))
            .then(|| page.into())
    }
}
