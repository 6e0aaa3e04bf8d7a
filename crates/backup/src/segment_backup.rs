//! Backs up one segment of a pinned tenant.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use anyhow::{Context, Result};
use futures_util::{StreamExt, stream};
use pagefork_protocol::{
    backup::{IntervalChanges, ListVersions},
    storage::ReadPages,
};
use pagefork_types::{Lsn, PageBatch, PageBatchBuilder, PageEncoding, SegmentIndex, SegmentKey};

use crate::{
    blocks::visit_cluster_pages,
    cluster::{has_error_code, send_read},
    create::PinnedTenant,
    format::{
        BlockLocation, ObjectId, ObjectKind, SegmentContent, SegmentReference, VersionList,
        compute_checksum, create_header,
    },
    segment_plan::{PlannedRead, plan_segment},
    spawn_task,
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
        if let Some(reference) = self.find_unchanged_segment(index, last_write_lsn) {
            return Ok((index, reference.clone()));
        }
        let (repository, segment) =
            (&self.job.repository, SegmentKey { tenant_id: self.key.id, index });
        let previous_id =
            self.previous.as_ref().and_then(|it| it.segments.get(&index)).map(|it| it.index_id);
        let previous = match previous_id {
            Some(index_id) => repository.read_index(self.key, index_id).await?,
            None => SegmentContent::default(),
        };
        let changes = self.list_changes(segment, last_write_lsn).await?;
        let (mut content, reads) = plan_segment(&self.tree, &changes, &previous);
        drop(changes);
        self.copy_blocks(segment, last_write_lsn, reads, &mut content).await?;

        let index_id = match previous_id.filter(|_| content == previous) {
            Some(index_id) => index_id,
            None => repository.write_object(self.key, ObjectKind::Index, &content).await?,
        };
        let mut timeline_ids: Vec<_> = content.intervals.keys().map(|&(id, _)| id).collect();
        timeline_ids.dedup();
        Ok((index, SegmentReference { index_id, timeline_ids }))
    }

    /// Returns the changes by the index of the position that ends their interval.
    async fn list_changes(
        &self,
        segment: SegmentKey,
        wait_lsn: Lsn,
    ) -> Result<BTreeMap<usize, IntervalChanges>> {
        let (position_indexes, interval_ends): (Vec<_>, _) =
            (self.tree.positions.iter().enumerate())
                .filter(|(_, position)| position.lsn.0 > position.link.id.0)
                .map(|(index, position)| (index, (position.link.id, position.lsn)))
                .unzip();
        let timelines = (self.description.timelines.iter())
            .map(|timeline| (timeline.link, timeline.branch.as_ref().map(|_| timeline.head_lsn)))
            .collect();
        let mut request = ListVersions { segment, wait_lsn, pages: 0..0, interval_ends, timelines };
        let mut ranges = vec![self.description.layout.get_segment_pages(segment.index)];
        let mut all_changes = BTreeMap::<_, IntervalChanges>::new();
        while let Some(pages) = ranges.pop() {
            request.pages = pages.clone();
            let response = match send_read(&self.job.client, &request).await {
                Err(error) if has_error_code(&error, "too_large") && pages.len() > 1 => {
                    let middle = pages.start.midpoint(pages.end);
                    ranges.extend([middle..pages.end, pages.start..middle]);
                    continue;
                }
                Err(error) if has_error_code(&error, "position_not_retained") => {
                    return Err(error.context(
                        "a branch is unreadable; after a forced recovery, delete the branches whose \
                         reads give position_not_retained",
                    ));
                }
                result => result?,
            };
            for (index, changes) in response {
                let index =
                    position_indexes.get(index as usize).context("invalid interval index")?;
                let entry = all_changes.entry(*index).or_default();
                entry.discards.extend(changes.discards);
                entry.versions.extend(changes.versions);
            }
        }
        Ok(all_changes)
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
        let mut blocks = stream::iter(reads)
            .map(move |read| spawn_task(tenant.clone().read_block(segment, wait_lsn, read)))
            .buffered(MAX_CONCURRENT_READS);
        let (mut pack_id, mut pack) = (rand::random::<ObjectId>(), create_header());
        let mut uploads = VecDeque::new();
        while let Some(block) = blocks.next().await {
            let (read, batch) = block?;
            let (path, bytes) = (self.key.format_path(ObjectKind::Pack, pack_id), batch.as_bytes());
            let location = BlockLocation {
                pack_id,
                offset: pack.len() as u32,
                length: bytes.len() as u32,
                checksum: compute_checksum(&path, bytes),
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
                pack_id = rand::random();
            }
        }
        for upload in uploads {
            upload.await?;
        }
        Ok(())
    }

    async fn read_block(
        self: Arc<Self>,
        segment: SegmentKey,
        wait_lsn: Lsn,
        read: PlannedRead,
    ) -> Result<(PlannedRead, PageBatch)> {
        let reader = &self.tree.positions[read.reader_index];
        let page_numbers = read.versions.iter().map(|&(page_number, _)| page_number).collect();
        let request = ReadPages {
            segment,
            timeline: reader.link,
            lsn: reader.lsn,
            wait_lsn,
            page_numbers,
            fork_point_pages: Vec::new(),
            is_fallback: false,
        };
        let mut block = PageBatchBuilder::default();
        visit_cluster_pages(&self.job.client, &request, self.description.layout, |write, page| {
            if write.encoding == PageEncoding::CompressedImage {
                block.add_write(write);
            } else {
                block.add_page(segment.tenant_id, write.page_number, page, None);
            }
        })
        .await?;
        self.job.read_pages.add_value(read.versions.len());
        Ok((read, block.take_batch()))
    }
}
