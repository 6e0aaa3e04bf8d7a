//! Serves page reads.

use std::sync::{Arc, atomic::Ordering};

use pagefork_layers::{DiskAccess, ReadError, Segment};
use pagefork_protocol::{
    retention::GetAncestry,
    storage::{MAX_PAGES_PER_READ, ReadPages},
};
use pagefork_types::{Error, ErrorCode, Lsn, PageBatch, Result, TimelineId, ensure, error};

use crate::node::Node;

/// A collection can remove fetched links before the read uses them, if they are garbage. The next
/// fetch then fails, so a few are enough.
const MAX_ANCESTRY_FETCHES: usize = 3;

impl Node {
    pub async fn read_pages(self: Arc<Self>, mut request: ReadPages) -> Result<PageBatch> {
        let ReadPages { segment: key, wait_lsn, .. } = request;
        let page_count = request.page_numbers.len();
        ensure!(
            page_count <= MAX_PAGES_PER_READ,
            TooLarge,
            "page_count={page_count} exceeds {MAX_PAGES_PER_READ}"
        );
        ensure!(wait_lsn > Lsn::ZERO, InvalidArgument, "wait_lsn must not be 0");
        let is_ready = |segment: &Segment| segment.get_applied_lsn() >= wait_lsn;
        let segment = (self.wait_for_segment(key, self.config.read_wait_timeout, is_ready).await)
            .ok_or_else(|| {
            error!(Unavailable, "segment {key} has not reached wait_lsn={wait_lsn}")
        })?;
        let segment_pages = segment.layout.get_segment_pages(key.index);
        ensure!(
            request.page_numbers.is_sorted_by(|left, right| left < right)
                && request.page_numbers.iter().all(|number| segment_pages.contains(number)),
            InvalidArgument,
            "page_numbers must be ascending and within {segment_pages:?}"
        );

        let mut result = segment.read_pages(&request, DiskAccess::Forbidden);
        let mut fetch_count = 0;
        loop {
            match result {
                Ok(pages) => {
                    self.counters.page_read_count.fetch_add(page_count as u64, Ordering::Relaxed);
                    return Ok(pages);
                }
                Err(ReadError::CacheMiss) => {
                    let segment = segment.clone();
                    let read = move || (segment.read_pages(&request, DiskAccess::Allowed), request);
                    (result, request) = self.read_queue.run_read(key.tenant_id, read).await?;
                }
                Err(ReadError::UnknownAncestor(id)) if fetch_count < MAX_ANCESTRY_FETCHES => {
                    fetch_count += 1;
                    Box::pin(self.fetch_ancestry(&segment, id)).await?;
                    result = segment.read_pages(&request, DiskAccess::Forbidden);
                }
                Err(error) => {
                    let error = Error::from(error);
                    self.report_error(key, &error);
                    return Err(error);
                }
            }
        }
    }

    async fn fetch_ancestry(&self, segment: &Segment, timeline_id: TimelineId) -> Result<()> {
        let tenant_id = segment.key.tenant_id;
        let request = GetAncestry { tenant_id, timeline_id };
        match self.cluster.query_partition(tenant_id.get_partition_id(), &request).await {
            Ok(links) => segment.add_links(&links),
            Err(error) if error.code == ErrorCode::TenantNotFound => {
                Err(Error::new(ErrorCode::PositionNotRetained, error.message))
            }
            Err(error) => Err(error),
        }
    }
}
