//! Backs up one segment of a pinned tenant.

use std::{collections::VecDeque, sync::Arc};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use pagefork_protocol::{
    backup::{BlockRead, ReadBlocks},
    storage::MAX_PAGES_PER_READ,
};
use pagefork_types::{
    Lsn, PageBatch, PageBatchBuilder, PageEncoding, SegmentIndex, SegmentKey, TimelineId,
    verify_page_checksum,
};

use crate::{
    cluster::send_read,
    digests::DigestSource,
    format::{
        BlockLocation, DigestList, ObjectId, ObjectKind, SegmentContent, SegmentReference,
        VersionList, compute_checksum, create_header, generate_object_id,
    },
    segment_plan::{PlannedRead, plan_segment},
    spawn_task,
    tenant_backup::PinnedTenant,
};

const FULL_PACK_BYTES: usize = 8 << 20;
const MAX_CONCURRENT_READS: usize = 4;
const MAX_CONCURRENT_UPLOADS: usize = 2;
/// A segment with more pages to read takes one of the backup's few permits, which bounds the memory.
const MAX_SMALL_COPY_PAGE_COUNT: usize = 256;

impl PinnedTenant {
    pub(crate) async fn back_up_segment(
        self: Arc<Self>,
        index: SegmentIndex,
        last_write_lsn: Lsn,
    ) -> Result<(SegmentIndex, SegmentReference)> {
        let segment = SegmentKey { tenant_id: self.key.id, index };
        let copy = async {
            match self.find_unchanged_segment(index, last_write_lsn) {
                Some(reference) => Ok((reference.index_id, reference.timeline_ids.clone())),
                None => self.copy_segment(segment, last_write_lsn).await,
            }
        };
        let (copy, digests) = tokio::join!(copy, self.fetch_digests(segment, last_write_lsn));
        let (index_id, timeline_ids) = copy?;
        Ok((index, SegmentReference { index_id, timeline_ids, digests: Some(digests?) }))
    }

    fn generate_object_id(&self) -> ObjectId {
        generate_object_id(self.job.object_tag)
    }

    async fn fetch_digests(&self, segment: SegmentKey, last_write_lsn: Lsn) -> Result<DigestList> {
        let previous_digests = self.previous.as_ref().and_then(|previous| {
            let digests = previous.manifest.segments.get(&segment.index)?.digests.as_ref()?;
            Some(digests.expand_digests(&previous.tree))
        });
        let (client, checksum_tenant_id) = (&self.job.client, self.key.id);
        let source = DigestSource {
            client,
            permits: &self.job.digest_requests,
            segment,
            last_write_lsn,
            checksum_tenant_id,
        };
        let digests = self.digest_plan.fetch_digests(&self.tree, source, previous_digests).await?;
        Ok(DigestList::new(&self.tree, digests))
    }

    /// Returns the ID of the segment's index, and the timelines that have an interval in it.
    async fn copy_segment(
        self: &Arc<Self>,
        segment: SegmentKey,
        last_write_lsn: Lsn,
    ) -> Result<(ObjectId, Vec<TimelineId>)> {
        let repository = &self.job.repository;
        let previous_id = (self.previous.as_ref())
            .and_then(|previous| Some(previous.manifest.segments.get(&segment.index)?.index_id));
        let previous = match previous_id {
            Some(index_id) => repository.read_index(self.key, index_id).await?,
            None => SegmentContent::default(),
        };
        let changes = self.list_changes(segment, last_write_lsn).await?;
        let (mut content, reads) = plan_segment(&self.pin.tenant, &self.tree, &changes, &previous);
        drop(changes);
        self.copy_blocks(segment, last_write_lsn, reads, &mut content).await?;

        let index_id = match previous_id.filter(|_| content == previous) {
            Some(index_id) => index_id,
            None => {
                repository
                    .write_object(self.key, ObjectKind::Index, self.job.object_tag, &content)
                    .await?
            }
        };
        let mut timeline_ids: Vec<_> = content.intervals.keys().map(|&(id, _)| id).collect();
        timeline_ids.dedup();
        Ok((index_id, timeline_ids))
    }

    /// Writes the planned blocks to new packs, and enters them in `content`.
    async fn copy_blocks(
        self: &Arc<Self>,
        segment: SegmentKey,
        wait_lsn: Lsn,
        reads: Vec<PlannedRead>,
        content: &mut SegmentContent,
    ) -> Result<()> {
        let page_count: usize = reads.iter().map(|read| read.versions.len()).sum();
        let _permit = if page_count > MAX_SMALL_COPY_PAGE_COUNT {
            Some(self.job.large_copies.acquire().await?)
        } else {
            None
        };
        let (mut remaining_count, tenant) = (reads.len(), self.clone());
        let mut blocks = stream::iter(group_reads(reads))
            .map(move |reads| spawn_task(tenant.clone().read_blocks(segment, wait_lsn, reads)))
            .buffered(MAX_CONCURRENT_READS)
            .map_ok(|blocks| stream::iter(blocks).map(anyhow::Ok))
            .try_flatten();
        let (mut pack_id, mut pack) = (self.generate_object_id(), create_header());
        let mut uploads = VecDeque::new();
        while let Some(block) = blocks.next().await {
            let (read, batch) = block?;
            let (path, offset) =
                (self.key.format_path(ObjectKind::Pack, pack_id), pack.len() as u32);
            let bytes = &self.job.repository.encode_block(&path, offset, batch.as_bytes());
            let location = BlockLocation {
                pack_id,
                offset,
                length: bytes.len() as u32,
                checksum: compute_checksum(&path, bytes),
                has_deltas: batch.iter().any(|write| !write.is_image()),
            };
            pack.extend_from_slice(bytes);
            let owner = &self.tree.positions[read.owner_index];
            let interval = content.intervals.entry((owner.link.id, owner.lsn)).or_default();
            interval.blocks.insert(location, VersionList::new(&read.versions));
            *content.pack_page_counts.entry(pack_id).or_default() += read.versions.len() as u32;

            remaining_count -= 1;
            if pack.len() >= FULL_PACK_BYTES || remaining_count == 0 {
                if uploads.len() == MAX_CONCURRENT_UPLOADS {
                    uploads.pop_front().expect("the queue is full").await?;
                }
                let (repository, bytes) =
                    (self.job.repository.clone(), std::mem::replace(&mut pack, create_header()));
                uploads.push_back(spawn_task(
                    async move { repository.write_bytes(&path, bytes).await },
                ));
                pack_id = self.generate_object_id();
            }
        }
        for upload in uploads {
            upload.await?;
        }
        Ok(())
    }

    async fn read_blocks(
        self: Arc<Self>,
        segment: SegmentKey,
        wait_lsn: Lsn,
        reads: Vec<PlannedRead>,
    ) -> Result<Vec<(PlannedRead, PageBatch)>> {
        let describe_read = |read: &PlannedRead| BlockRead {
            position: self.tree.get_page_position(read.reader_index),
            delta_base: read.delta_base,
            page_numbers: read.versions.iter().map(|&(page_number, _)| page_number).collect(),
        };
        let request =
            ReadBlocks { segment, wait_lsn, reads: reads.iter().map(describe_read).collect() };
        let batches = send_read(&self.job.client, &request).await?.into_verified_blocks()?;
        ensure!(
            batches.len() == reads.len(),
            "segment {segment} returned block_count={}, expected {}",
            batches.len(),
            reads.len()
        );
        let mut blocks = Vec::new();
        for (read, batch) in reads.into_iter().zip(batches) {
            let block = (self.encode_block(&read, &batch))
                .with_context(|| format!("segment {segment} returned wrong pages"))?;
            self.job.read_pages.add_value(read.versions.len());
            blocks.push((read, block));
        }
        Ok(blocks)
    }

    /// Checks that `batch` has the pages of `read`, verifies its images, and compresses them.
    fn encode_block(&self, read: &PlannedRead, batch: &PageBatch) -> Result<PageBatch> {
        let (mut block, mut writes) = (PageBatchBuilder::default(), batch.iter());
        let mut page = vec![0; self.pin.tenant.layout.page_size as usize];
        for &(page_number, _) in &read.versions {
            let write = writes.next().filter(|write| write.page_number == page_number);
            let write = write.with_context(|| format!("page_number={page_number} is missing"))?;
            if write.is_image() {
                write.apply_to(&mut page)?;
                verify_page_checksum(self.key.id, page_number, &page, write.checksum)?;
            }
            match write.encoding {
                PageEncoding::Image => block.add_page(self.key.id, page_number, &page, None),
                _ => block.add_write(write),
            }
        }
        Ok(block.take_batch())
    }
}

/// Combines small reads, so that a branch with a few changed pages does not cost its own request.
fn group_reads(reads: Vec<PlannedRead>) -> Vec<Vec<PlannedRead>> {
    let (mut groups, mut page_count) = (Vec::<Vec<_>>::new(), 0);
    for read in reads {
        page_count += read.versions.len();
        match groups.last_mut().filter(|_| page_count <= MAX_PAGES_PER_READ) {
            Some(group) => group.push(read),
            None => {
                page_count = read.versions.len();
                groups.push(vec![read]);
            }
        }
    }
    groups
}
