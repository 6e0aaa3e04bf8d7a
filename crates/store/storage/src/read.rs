//! Serves page reads.

use std::{
    convert::Infallible,
    sync::{Arc, atomic::Ordering},
};

use futures_util::future::join_all;
use pagefork_layers::{FileRange, PageRead, ReadError, Segment, convert_read_error};
use pagefork_platform::{AlignedBuffer, ThreadClass};
use pagefork_protocol::{
    retention::GetAncestry,
    storage::{MAX_PAGES_PER_READ, ReadPages, RequestDelivery, create_lag_error},
};
use pagefork_types::{Error, ErrorCode, Lsn, PageBatch, Result, TenantId, TimelineId, ensure};

use crate::{congestion::OPERATION_COST_BYTES, node::Node};

/// A collection can remove fetched links before the read uses them, if they are garbage. The next
/// fetch then fails, so a few are enough.
const MAX_ANCESTRY_FETCHES: usize = 3;
/// The disk reads that one request has in progress, so that a large request delays others little.
const MAX_CONCURRENT_RANGES: usize = 8;

impl Node {
    /// A bulk read leaves its connection's task, so that one client can use several cores.
    pub async fn serve_read(self: Arc<Self>, request: ReadPages) -> Result<PageBatch> {
        self.check_fence(request.segment)?;
        if !request.is_bulk() {
            return self.read_pages(request).await;
        }
        self.environment.run_bulk(self.clone().read_pages(request)).await
    }

    pub async fn read_pages(self: Arc<Self>, request: ReadPages) -> Result<PageBatch> {
        let ReadPages { segment: key, wait_lsn, .. } = request;
        let page_count = request.page_numbers.len();
        ensure!(
            page_count <= MAX_PAGES_PER_READ,
            TooLarge,
            "page_count={page_count} exceeds {MAX_PAGES_PER_READ}"
        );
        ensure!(wait_lsn > Lsn::ZERO, InvalidArgument, "wait_lsn must not be 0");
        let is_ready = |segment: &Segment| segment.get_applied_lsn() >= wait_lsn;
        let mut segment = self.store.get_segment(key).filter(|segment| is_ready(segment));
        if segment.is_none() {
            let _waiting_read = self.waiting_reads.add_read(key, wait_lsn);
            segment = tokio::select! {
                biased;
                segment = self.wait_for_segment(key, self.config.read_wait_timeout, is_ready) => segment,
                never = Box::pin(self.request_delivery(key.tenant_id)) => match never {},
            };
        }
        let segment = segment.ok_or_else(|| {
            create_lag_error(key, wait_lsn, self.store.get_status(key).applied_lsn)
        })?;
        let segment_pages = segment.layout.get_segment_pages(key.index);
        ensure!(
            request.page_numbers.is_sorted_by(|left, right| left < right)
                && request.page_numbers.iter().all(|number| segment_pages.contains(number)),
            InvalidArgument,
            "page_numbers must be ascending and within {segment_pages:?}"
        );

        let pages = self.run_read(&segment, &request).await;
        let pages = pages.inspect_err(|error| self.report_error(key, error))?;
        self.counters.page_read_count.fetch_add(page_count as u64, Ordering::Relaxed);
        Ok(pages)
    }

    /// Never returns. A failed request costs only the leader's pause between two batches.
    async fn request_delivery(&self, tenant_id: TenantId) -> Infallible {
        if let Some(node_id) = self.cluster.get_map().find_node(&self.address).map(|node| node.id) {
            let request = RequestDelivery { tenant_id, node_id };
            let _ = self.cluster.query_tenant(&request).await;
        }
        std::future::pending().await
    }

    async fn run_read(&self, segment: &Segment, request: &ReadPages) -> Result<PageBatch> {
        let (mut read, mut fetch_count) = (PageRead::new(segment, request)?, 0);
        loop {
            let result = if request.is_bulk() {
                Box::pin(self.continue_bulk_read(segment, request, &mut read)).await
            } else {
                self.continue_small_read(segment.key.tenant_id, &mut read).await
            };
            match result {
                Err(ReadError::UnknownAncestor(id)) if fetch_count < MAX_ANCESTRY_FETCHES => {
                    fetch_count += 1;
                    Box::pin(self.fetch_ancestry(segment, id)).await?;
                }
                result => return Ok(result?),
            }
        }
    }

    async fn continue_small_read(
        &self,
        tenant_id: TenantId,
        read: &mut PageRead<'_>,
    ) -> Result<PageBatch, ReadError> {
        loop {
            match read.continue_read() {
                Err(ReadError::CacheMiss) => {}
                result => return result,
            }
            for ranges in read.take_missing_ranges().chunks(MAX_CONCURRENT_RANGES) {
                let reads = self.read_ranges(read, ranges);
                self.scheduler.run_disk_reads(tenant_id, ranges.len() as u64, reads).await??;
            }
        }
    }

    async fn continue_bulk_read(
        &self,
        segment: &Segment,
        request: &ReadPages,
        read: &mut PageRead<'_>,
    ) -> Result<PageBatch, ReadError> {
        let page_bytes = request.page_numbers.len() as u64 * u64::from(segment.layout.page_size);
        let mut disk_cost_bytes = 0;
        let slot = self.scheduler.begin_bulk_read(segment.key.tenant_id, page_bytes).await?;
        loop {
            // Lets the runtime poll the network.
            tokio::task::yield_now().await;
            match read.continue_read() {
                Err(ReadError::CacheMiss) => {}
                result => {
                    slot.finish_step(page_bytes.max(disk_cost_bytes));
                    return result;
                }
            }
            for ranges in read.take_missing_ranges().chunks(MAX_CONCURRENT_RANGES) {
                self.read_ranges(read, ranges).await?;
                let costs = ranges.iter().map(|range| range.length.max(OPERATION_COST_BYTES));
                disk_cost_bytes += costs.sum::<u64>();
            }
        }
    }

    async fn read_ranges(&self, read: &mut PageRead<'_>, ranges: &[FileRange]) -> Result<()> {
        if let &[range] = ranges {
            read.add_content(range, self.read_range(range).await?);
            return Ok(());
        }
        let buffers = join_all(ranges.iter().map(|&range| self.read_range(range))).await;
        for (&range, buffer) in ranges.iter().zip(buffers) {
            read.add_content(range, buffer?);
        }
        Ok(())
    }

    async fn read_range(&self, range: FileRange) -> Result<AlignedBuffer> {
        let file = match self.store.get_open_file(range.file_id) {
            Some(file) => file,
            None => {
                let store = self.store.clone();
                self.environment.run_blocking(move || store.open_file(range.file_id)).await?
            }
        };
        let buffer = AlignedBuffer::new_for_read(range.length as usize);
        let disk_reader = match ThreadClass::get_current() {
            ThreadClass::Latency => &self.latency_disk_reader,
            ThreadClass::Bulk => &self.bulk_disk_reader,
        };
        let result = disk_reader.read_exact_at(file, buffer, range.offset).await;
        result.map_err(convert_read_error)
    }

    async fn fetch_ancestry(&self, segment: &Segment, timeline_id: TimelineId) -> Result<()> {
        let tenant_id = segment.key.tenant_id;
        if let Some(rules) = self.get_retention_rules(segment.key)
            && let Some(link) = rules.get_link(timeline_id)
        {
            let links = std::iter::successors(Some(link), |link| rules.get_link(link.parent_id?));
            return segment.add_links(&Vec::from_iter(links));
        }
        let request = GetAncestry { tenant_id, timeline_id };
        let result = tokio::select! {
            biased;
            links = self.provided_ancestries.wait_for_ancestry(tenant_id, timeline_id) => Ok(links),
            result = self.cluster.query_tenant(&request) => result,
        };
        match result {
            Ok(links) => segment.add_links(&links),
            Err(error) if error.code == ErrorCode::TenantNotFound => {
                Err(Error::new(ErrorCode::PositionNotRetained, error.message))
            }
            Err(error) => Err(error),
        }
    }
}
