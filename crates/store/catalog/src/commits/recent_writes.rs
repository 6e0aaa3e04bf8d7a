//! Finds a timeline's last page writes in the backlog, for the next holder of its lock.

use pagefork_protocol::storage::SegmentChange;
use pagefork_types::{Lsn, PageBatch, TimelineId};

use crate::Tenant;

/// Bounds the time of a search, which also visits the records of the tenant's other timelines.
const MAX_SEARCHED_RECORDS: usize = 1024;
const MAX_RESPONSE_BYTES: usize = 64 << 10;

impl Tenant {
    /// Returns writes after `start_lsn`, oldest first. Each delta applies to its page at the previous LSN. Returns none
    /// if there are many.
    pub fn list_recent_writes(
        &self,
        timeline_id: TimelineId,
        start_lsn: Lsn,
    ) -> Vec<(Lsn, PageBatch)> {
        let mut records = self.list_records_after(start_lsn);
        let (mut writes, mut size_bytes) = (Vec::new(), 0);
        for record in records.by_ref().take(MAX_SEARCHED_RECORDS) {
            if let SegmentChange::Commit { timeline, discards, pages, .. } = &record.change
                && timeline.id == timeline_id
                && discards.is_empty()
            {
                size_bytes += pages.as_bytes().len();
                writes.push((record.lsn, pages.clone()));
            }
        }
        if size_bytes > MAX_RESPONSE_BYTES || records.next().is_some() {
            return Vec::new();
        }
        writes.sort_by_key(|(lsn, _)| *lsn);
        writes
    }
}
