//! Reads blocks of pages for a backup, and computes the digests that backups and restores are checked against.

use std::sync::Arc;

use pagefork_layers::ChangeScan;
use pagefork_protocol::{
    backup::{
        BlockList, ComparePositions, DigestDifferences, PagePosition, ReadBlocks,
        compute_page_digest,
    },
    storage::MAX_PAGES_PER_READ,
    verification::DigestRange,
};
use pagefork_types::{
    ErrorCode, PageBatch, PageBatchBuilder, PageNumber, PageWrite, Result, TenantId, ensure,
    verify_page_checksum,
};

use crate::node::Node;

/// Bounds the duration of one `ComparePositions`. The sender requests the remainder.
const MAX_COMPARED_PAGE_COUNT: usize = 8192;

fn decode_page(tenant_id: TenantId, write: PageWrite<'_>, page: &mut [u8]) -> Result<()> {
    write.apply_to(page)?;
    verify_page_checksum(tenant_id, write.page_number, page, write.checksum)
}

/// Encodes each page of `images` against its version in `base_images`, if that is smaller.
fn encode_deltas(
    tenant_id: TenantId,
    page_size: u32,
    images: &PageBatch,
    base_images: &PageBatch,
) -> Result<PageBatch> {
    let (mut page, mut base_page) = (vec![0; page_size as usize], vec![0; page_size as usize]);
    let (mut batch, mut base_writes) = (PageBatchBuilder::default(), base_images.iter().peekable());
    for write in images.iter() {
        decode_page(tenant_id, write, &mut page)?;
        let base_write = base_writes.next_if(|base| base.page_number == write.page_number);
        if let Some(base_write) = base_write {
            decode_page(tenant_id, base_write, &mut base_page)?;
        }
        batch.add_page(tenant_id, write.page_number, &page, base_write.map(|_| &base_page[..]));
    }
    Ok(batch.take_batch())
}

impl Node {
    pub async fn read_blocks(self: Arc<Self>, request: ReadBlocks) -> Result<BlockList> {
        let ReadBlocks { segment: key, wait_lsn, reads } = request;
        let page_count: usize = reads.iter().map(|read| read.page_numbers.len().max(1)).sum();
        ensure!(
            page_count <= MAX_PAGES_PER_READ,
            TooLarge,
            "page_count={page_count} exceeds {MAX_PAGES_PER_READ}"
        );
        let page_size = self.wait_for_replica(key, wait_lsn).await?.layout.page_size;
        let mut blocks = Vec::with_capacity(reads.len());
        for read in reads {
            let read_images = |position: PagePosition| {
                let page_numbers = read.page_numbers.clone();
                self.clone().read_pages(position.create_read(key, wait_lsn, page_numbers))
            };
            let mut block = read_images(read.position).await?;
            if let Some(base) = read.delta_base {
                block = encode_deltas(key.tenant_id, page_size, &block, &read_images(base).await?)?;
            }
            blocks.push(block);
            tokio::task::yield_now().await;
        }
        Ok(BlockList::new(blocks))
    }

    pub async fn compare_positions(
        self: Arc<Self>,
        request: ComparePositions,
    ) -> Result<DigestDifferences> {
        let key = request.segment;
        let segment = self.wait_for_replica(key, request.wait_lsn).await?;
        segment.check_fence()?;
        let get_sort_key = |range: &DigestRange| (range.timeline.id, range.lsn);
        let mut ranges: Vec<_> =
            request.comparisons.iter().flat_map(|comparison| &comparison.path).copied().collect();
        ranges.sort_unstable_by_key(get_sort_key);
        ranges.dedup();
        let scan = self.run_repair_job(key, ChangeScan::new(&segment, ranges.clone())).await;
        let list_pages =
            scan.inspect_err(|error| self.report_error(key, error))?.into_page_lister();

        let mut page = vec![0; segment.layout.page_size as usize];
        let mut remaining_count = MAX_COMPARED_PAGE_COUNT;
        let mut response = DigestDifferences::default();
        for comparison in &request.comparisons {
            let mut page_numbers: Vec<_> = (comparison.path.iter())
                .map(|range| ranges.partition_point(|it| get_sort_key(it) < get_sort_key(range)))
                .flat_map(&list_pages)
                .filter(|page_number| request.pages.contains(page_number))
                .collect();
            page_numbers.sort_unstable();
            page_numbers.dedup();
            let starts =
                page_numbers.iter().copied().skip(remaining_count).step_by(MAX_COMPARED_PAGE_COUNT);
            let ends = starts.clone().skip(1).chain([request.pages.end]);
            response.remaining_pages = starts.zip(ends).map(|(start, end)| start..end).collect();
            page_numbers.truncate(remaining_count);
            remaining_count -= page_numbers.len();

            let digest = self
                .compute_digest(&request, comparison.position, &page_numbers, &mut page)
                .await?;
            let base_digest = match comparison.base {
                Some(base) => self.compute_digest(&request, base, &page_numbers, &mut page).await?,
                None => Some(0),
            };
            let digests = digest.zip(base_digest);
            response.differences.push(digests.map(|(digest, base)| digest.wrapping_sub(base)));
            if !response.remaining_pages.is_empty() {
                break;
            }
            tokio::task::coop::consume_budget().await;
        }
        Ok(response)
    }

    /// Reads as a query node does. Returns `None` if `position` is not retained.
    async fn compute_digest(
        self: &Arc<Self>,
        request: &ComparePositions,
        position: PagePosition,
        page_numbers: &[PageNumber],
        page: &mut [u8],
    ) -> Result<Option<u64>> {
        // The absence of versions between two positions proves their equality only while both are retained.
        let retention_check =
            (page_numbers.is_empty() && !request.is_pinned).then_some(page_numbers);
        let mut digest = 0;
        for chunk in page_numbers.chunks(MAX_PAGES_PER_READ).chain(retention_check) {
            let read = position.create_read(request.segment, request.wait_lsn, chunk.to_vec());
            let images = match self.clone().read_pages(read).await {
                Err(error) if error.code == ErrorCode::PositionNotRetained => return Ok(None),
                result => result?,
            };
            for write in images.iter() {
                decode_page(request.segment.tenant_id, write, page)?;
                digest += compute_page_digest(request.checksum_tenant_id, write.page_number, page);
            }
            tokio::task::yield_now().await;
        }
        Ok(Some(digest))
    }
}
