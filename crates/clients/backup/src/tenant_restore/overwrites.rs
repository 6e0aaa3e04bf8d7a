//! Restores the pages that a timeline already has as deltas, so that they take as little storage as in the
//! original. A stage accepts no deltas, so each chunk is a commit.

use std::sync::Arc;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use pagefork_protocol::{
    backup::PagePosition, record::Commit, storage::ReadPages, tenant::TimelineAttributes,
};
use pagefork_types::{Lsn, PageBatch, PageRange, SegmentIndex, SegmentKey};

use super::{BasePages, TenantRestore, TimelineCopy, create_commit, extend_attributes};
use crate::{blocks::BlockPart, cluster::send_read};

const BLOCKS_PER_BATCH: usize = 8;

impl TenantRestore {
    pub(super) fn record_write(&self, index: SegmentIndex, lsn: Lsn) {
        let mut segment_lsns = self.segment_lsns.lock().expect("no holder panics");
        let segment_lsn = segment_lsns.entry(index).or_default();
        *segment_lsn = lsn.max(*segment_lsn);
    }

    /// A discard reaches only the segments that exist.
    pub(super) fn record_discards(&self, discards: &[PageRange], lsn: Lsn) {
        let mut segment_lsns = self.segment_lsns.lock().expect("no holder panics");
        for range in discards.iter().filter(|range| !range.is_empty()) {
            let [first, last] =
                [range.start, range.end - 1].map(|it| self.layout.get_segment_index(it));
            segment_lsns.range_mut(first..=last).for_each(|(_, it)| *it = lsn.max(*it));
        }
    }

    /// Commits `blocks`, whose pages are distinct.
    pub(super) async fn commit_overwrites(
        self: &Arc<Self>,
        copy: &mut TimelineCopy,
        blocks: &[BlockPart],
        attributes: TimelineAttributes,
    ) -> Result<()> {
        let attributes = extend_attributes(attributes, copy, blocks);
        let blocks: Vec<_> = blocks.iter().flat_map(|block| self.split_by_segment(block)).collect();
        for blocks in blocks.chunks(BLOCKS_PER_BATCH) {
            let permits = self.job.blocks.acquire_many(blocks.len() as u32).await?;
            let loads: Vec<_> = blocks.iter().map(|block| self.load_deltas(*copy, block)).collect();
            let mut committed_blocks = Vec::new();
            for (block, (chunks, digest)) in blocks.iter().zip(try_join_all(loads).await?) {
                for pages in chunks {
                    self.submit_commit(copy, Commit { attributes, pages, ..create_commit(copy) })
                        .await?;
                }
                self.record_write(self.get_segment_index(block)?, copy.head_lsn);
                committed_blocks.push((block.clone(), digest));
            }
            drop(permits);
            self.verify_blocks(*copy, committed_blocks).await?;
        }
        Ok(())
    }

    /// The new tenant may have smaller segments than the original.
    pub(super) fn split_by_segment(&self, block: &BlockPart) -> Vec<BlockPart> {
        (Vec::from_iter(&block.page_numbers))
            .chunk_by(|&left, &right| {
                self.layout.get_segment_index(left) == self.layout.get_segment_index(right)
            })
            .map(|numbers| BlockPart {
                location: block.location,
                page_numbers: numbers.iter().collect(),
            })
            .collect()
    }

    /// `block` must lie within one segment.
    pub(super) fn get_segment_index(&self, block: &BlockPart) -> Result<SegmentIndex> {
        Ok(self.layout.get_segment_index(block.page_numbers.min().context("a block has no page")?))
    }

    /// Returns a read of `block` at `position`, or `None` if its segment has not been written.
    pub(super) fn create_read(
        &self,
        position: PagePosition,
        block: &BlockPart,
    ) -> Result<Option<ReadPages>> {
        let index = self.get_segment_index(block)?;
        let wait_lsn = self.segment_lsns.lock().expect("no holder panics").get(&index).copied();
        let segment = SegmentKey { tenant_id: self.tenant_id, index };
        Ok(wait_lsn
            .map(|lsn| position.create_read(segment, lsn, Vec::from_iter(&block.page_numbers))))
    }

    async fn read_images(&self, position: PagePosition, block: &BlockPart) -> Result<PageBatch> {
        match self.create_read(position, block)? {
            Some(request) => send_read(&self.job.client, &request).await,
            None => Ok(PageBatch::default()),
        }
    }

    async fn load_deltas(
        &self,
        copy: TimelineCopy,
        block: &BlockPart,
    ) -> Result<(Vec<PageBatch>, u64)> {
        let at_head = self.read_images(copy.get_head(), block).await?;
        let fork_point = PagePosition { timeline: copy.link, lsn: copy.link.fork_lsn };
        let at_fork_point = match block.location.has_deltas {
            true if fork_point == copy.get_head() => at_head.clone(),
            true => self.read_images(fork_point, block).await?,
            false => PageBatch::default(),
        };
        self.load_block(block, &BasePages { at_fork_point, at_head }).await
    }
}
