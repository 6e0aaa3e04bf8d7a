//! Rebuilds one tenant's timeline tree from the root down, so that each page version is written once.

use std::{
    collections::BTreeMap,
    num::NonZeroU8,
    sync::{Arc, Mutex},
};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream, stream::FuturesUnordered};
use pagefork_protocol::{
    backup::{
        BeginRestore, MAX_TIMELINES_PER_RESTORE_STEP, PagePosition, RestoreStep, TenantDescription,
    },
    record::{Commit, Record, RecordOutcome, STAGE_RENEWAL_INTERVAL},
    retention::TimelineLink,
    tenant::Engine,
    tenant::TimelineAttributes,
};
use pagefork_types::{
    Lsn, PageBatch, PageBatchBuilder, PageRange, PageWrite, SegmentIndex, StageId, TenantId,
    TenantLayout, TimelineId, compute_page_checksum,
};

use crate::{
    blocks::{BlockPart, visit_cluster_pages},
    cluster::{send_first_request, submit_record},
    format::{Manifest, TenantEntry, TenantKey},
    job::{MAX_CONCURRENT_BLOCKS, RestoreJob},
    spawn_task,
    tree::Tree,
};

mod overwrites;
mod source_digests;
mod tokens;

const MAX_CONCURRENT_TIMELINES: usize = 16;
const MAX_CONCURRENT_INDEXES: usize = 8;
const MAX_DISCARDS_PER_COMMIT: usize = 4096;
/// Small, so that the log can admit other tenants' records between chunks.
const FULL_CHUNK_BYTES: usize = 256 * 1024;

/// An interval across all segments.
#[derive(Default)]
struct IntervalContent {
    discards: Vec<PageRange>,
    blocks: Vec<BlockPart>,
}

/// The images that the new tenant has of a block's pages.
#[derive(Default)]
struct BasePages {
    /// The bases of the deltas in the block.
    at_fork_point: PageBatch,
    /// The bases of the deltas in the block's commits.
    at_head: PageBatch,
}

struct TenantRestore {
    job: Arc<RestoreJob>,
    source_key: TenantKey,
    tree: Tree,
    intervals: BTreeMap<(TimelineId, Lsn), IntervalContent>,
    tenant_id: TenantId,
    layout: TenantLayout,
    attempt: Lsn,
    /// The LSN of the last acknowledged commit that changed each segment.
    segment_lsns: Mutex<BTreeMap<SegmentIndex, Lsn>>,
    /// The copy of each position of `tree`, by index.
    copied_positions: Mutex<BTreeMap<usize, PagePosition>>,
    /// The source's digest of each position of `tree`. A backup before format 5 has none.
    source_digests: Option<Vec<u64>>,
}

/// A new timeline, the one in the backup that it copies, and its head.
#[derive(Clone, Copy)]
struct TimelineCopy {
    source_id: TimelineId,
    link: TimelineLink,
    head_lsn: Lsn,
    attributes: TimelineAttributes,
}

impl TimelineCopy {
    fn get_head(&self) -> PagePosition {
        PagePosition { timeline: self.link, lsn: self.head_lsn }
    }
}

/// Gives the tenant its branches' latest version of PostgreSQL, because its first may no longer be installed.
fn select_newest_engine(description: &mut TenantDescription) {
    let Engine::Postgres { major_version } = &mut description.engine else { return };
    let first_version = NonZeroU8::new(*major_version);
    for timeline in &mut description.timelines {
        let version = &mut timeline.extensions.postgres_version;
        *version = version.or(first_version);
        *major_version = version.map_or(0, NonZeroU8::get).max(*major_version);
    }
}

/// Returns `false` if the tenant has already been restored from `entry`.
pub async fn restore_tenant(
    job: Arc<RestoreJob>,
    entry: TenantEntry,
    name: String,
) -> Result<bool> {
    let mut manifest = job.repository.read_manifest(&entry).await?;
    select_newest_engine(&mut manifest.description);
    let (engine, page_size) = (manifest.description.engine, manifest.description.layout.page_size);
    let request = BeginRestore { name, source: entry.manifest_id, engine, page_size };
    let (tenant_id, outcome) = send_first_request(&job.client, &request).await?;
    let RecordOutcome::RestoreBegun { attempt, layout } = outcome else {
        tokens::check_kept_tokens(&job, &entry, tenant_id).await?;
        return Ok(false);
    };

    let Manifest { lsn, mut description, segments, .. } = manifest;
    for step in tokens::list_access_steps(&job, &entry, lsn, &mut description, attempt).await? {
        submit_record(&job.client, tenant_id, Record::RestoreBackup(step)).await?;
    }

    let tree = Tree::new(&description)?;
    let source_digests = source_digests::sum_source_digests(&tree, segments.values());
    let (repository, source_key) = (job.repository.clone(), entry.key);
    let mut indexes = stream::iter(segments.into_values())
        .map(move |reference| {
            let repository = repository.clone();
            async move { repository.read_index(source_key, reference.index_id).await }
        })
        .buffered(MAX_CONCURRENT_INDEXES);
    let mut intervals = BTreeMap::<_, IntervalContent>::new();
    while let Some(index) = indexes.try_next().await? {
        for (end, interval) in index.intervals {
            let content = intervals.entry(end).or_default();
            content.discards.extend(interval.discards);
            content
                .blocks
                .extend(interval.blocks.iter().map(|(&at, list)| BlockPart::new(at, list)));
        }
    }
    let restore = TenantRestore {
        job,
        source_key,
        tree,
        intervals,
        tenant_id,
        layout,
        attempt,
        segment_lsns: Mutex::default(),
        copied_positions: Mutex::default(),
        source_digests,
    };
    Arc::new(restore).restore_timelines(description).await?;
    Ok(true)
}

/// Divides blocks into groups whose page ranges do not overlap, as those of one stage must not.
fn group_blocks(blocks: &[BlockPart]) -> Vec<Vec<BlockPart>> {
    let mut blocks = blocks.to_vec();
    blocks.sort_by_key(|block| block.page_numbers.min());
    let mut groups = Vec::<Vec<BlockPart>>::new();
    for block in blocks {
        let precedes_block = |last: &BlockPart| last.page_numbers.max() < block.page_numbers.min();
        match groups.iter_mut().find(|group| group.last().is_some_and(precedes_block)) {
            Some(group) => group.push(block),
            None => groups.push(vec![block]),
        }
    }
    groups
}

impl TenantRestore {
    async fn submit_record(&self, record: Record) -> Result<RecordOutcome> {
        submit_record(&self.job.client, self.tenant_id, record).await
    }

    async fn restore_timelines(self: Arc<Self>, description: TenantDescription) -> Result<()> {
        let links = description.timelines.iter().map(|timeline| timeline.link);
        let root_ids: Vec<_> = links.filter(|it| it.parent_id.is_none()).map(|it| it.id).collect();
        let mut pending_copies = self.create_timelines(None, &root_ids).await?;
        let (mut tasks, mut new_ids) = (FuturesUnordered::new(), BTreeMap::new());
        loop {
            while tasks.len() < MAX_CONCURRENT_TIMELINES
                && let Some(copy) = pending_copies.pop()
            {
                new_ids.insert(copy.source_id, copy.link.id);
                tasks.push(spawn_task(self.clone().restore_timeline(copy)));
            }
            let Some(children) = tasks.next().await else { break };
            pending_copies.extend(children?);
        }
        self.check_source_digests().await?;

        // The branches come last, so that no TTL runs during the copy.
        let attempt = self.attempt;
        for timelines in description.timelines.chunks(MAX_TIMELINES_PER_RESTORE_STEP) {
            let branches = timelines.iter().map(|it| (new_ids[&it.link.id], it.branch.clone()));
            let step = RestoreStep::CompleteTimelines { attempt, timelines: branches.collect() };
            self.submit_record(Record::RestoreBackup(step)).await?;
        }
        // A successor has a branch, whose ID its extensions can change.
        let mut timelines = Vec::from_iter(&description.timelines);
        timelines.sort_by_key(|timeline| timeline.branch.is_none());
        for timelines in timelines.chunks(MAX_TIMELINES_PER_RESTORE_STEP) {
            let extensions = timelines.iter().map(|timeline| {
                let mut extensions = timeline.extensions.clone();
                extensions.successor_id = extensions.successor_id.map(|id| new_ids[&id]);
                (new_ids[&timeline.link.id], extensions)
            });
            let step = RestoreStep::ExtendTimelines { attempt, timelines: extensions.collect() };
            self.submit_record(Record::RestoreBackup(step)).await?;
        }
        let branch_parents = description.branch_parents.as_deref();
        for pairs in branch_parents.unwrap_or_default().chunks(MAX_TIMELINES_PER_RESTORE_STEP) {
            let pairs = pairs.iter().map(|(id, parent_id)| (new_ids[id], new_ids[parent_id]));
            let step = RestoreStep::SetParents { attempt, branch_parents: pairs.collect() };
            self.submit_record(Record::RestoreBackup(step)).await?;
        }
        let settings = description.extensions.instance_settings;
        if settings != Default::default() {
            let step = RestoreStep::SetInstanceSettings { attempt, settings: settings.into() };
            self.submit_record(Record::RestoreBackup(step)).await?;
        }
        let settings = description.settings.into();
        let step = match branch_parents {
            Some(_) => RestoreStep::FinishWithKnownParents { attempt, settings },
            None => RestoreStep::Finish { attempt, settings },
        };
        self.submit_record(Record::RestoreBackup(step)).await.map(drop)
    }

    async fn create_timelines(
        &self,
        parent: Option<TimelineCopy>,
        source_ids: &[TimelineId],
    ) -> Result<Vec<TimelineCopy>> {
        let parent_id = parent.map(|parent| parent.link.id);
        let (fork_lsn, attributes) =
            parent.map(|it| (it.head_lsn, it.attributes)).unwrap_or_default();
        let mut copies = Vec::new();
        for source_ids in source_ids.chunks(MAX_TIMELINES_PER_RESTORE_STEP) {
            let (attempt, count) = (self.attempt, source_ids.len() as u32);
            let step = RestoreStep::CreateTimelines { attempt, parent_id, count };
            let new_ids = match self.submit_record(Record::RestoreBackup(step)).await? {
                RecordOutcome::TimelinesCreated(ids) if ids.len() == source_ids.len() => ids,
                outcome => bail!("CreateTimelines returned {outcome:?}"),
            };
            copies.extend(source_ids.iter().zip(new_ids).map(|(&source_id, id)| TimelineCopy {
                source_id,
                link: TimelineLink { id, parent_id, fork_lsn },
                head_lsn: fork_lsn,
                attributes,
            }));
        }
        Ok(copies)
    }

    /// Writes the timeline's positions in order, and returns the children that it has forked at them.
    async fn restore_timeline(
        self: Arc<Self>,
        mut copy: TimelineCopy,
    ) -> Result<Vec<TimelineCopy>> {
        let mut children = Vec::new();
        for index in self.tree.find_positions(copy.source_id) {
            let position = &self.tree.positions[index];
            // The discards include each truncation, so an unreadable position needs no particular size.
            let attributes = position.attributes.unwrap_or(copy.attributes);
            for (_, interval) in self.intervals.range(self.tree.get_interval_keys(index)) {
                for discards in interval.discards.chunks(MAX_DISCARDS_PER_COMMIT) {
                    let commit = Commit { discards: discards.to_vec(), ..create_commit(&copy) };
                    self.submit_commit(&mut copy, commit).await?;
                }
                let (overwrites, new_blocks): (Vec<_>, Vec<_>) = (interval.blocks.iter().cloned())
                    .partition(|block| {
                        block.location.has_deltas
                            || block.page_numbers.min() < Some(copy.attributes.page_count)
                    });
                self.commit_overwrites(&mut copy, &overwrites, attributes).await?;
                for blocks in group_blocks(&new_blocks) {
                    self.commit_blocks(&mut copy, blocks, attributes).await?;
                }
            }
            if position.is_readable() && copy.attributes != attributes {
                let commit = Commit { attributes, ..create_commit(&copy) };
                self.submit_commit(&mut copy, commit).await?;
            }
            children.extend(self.create_timelines(Some(copy), &position.child_ids).await?);
            self.copied_positions.lock().expect("no holder panics").insert(index, copy.get_head());
        }
        Ok(children)
    }

    async fn submit_commit(&self, copy: &mut TimelineCopy, commit: Commit) -> Result<()> {
        let mut discards = commit.discards.clone();
        discards.push(commit.attributes.page_count..copy.attributes.page_count);
        discards.iter_mut().for_each(|range| range.end = range.end.min(copy.attributes.page_count));
        copy.attributes = commit.attributes;
        match self.submit_record(Record::Commit(commit)).await? {
            RecordOutcome::Committed(lsn) => copy.head_lsn = lsn,
            outcome => bail!("a commit returned {outcome:?}"),
        }
        self.record_discards(&discards, copy.head_lsn);
        Ok(())
    }

    /// Commits ascending blocks.
    async fn commit_blocks(
        self: &Arc<Self>,
        copy: &mut TimelineCopy,
        blocks: Vec<BlockPart>,
        attributes: TimelineAttributes,
    ) -> Result<()> {
        let attributes = extend_attributes(attributes, copy, &blocks);
        let mut commit = Commit { attributes, ..create_commit(copy) };
        let staged_blocks = match &blocks[..] {
            [block] if (block.location.length as usize) < FULL_CHUNK_BYTES => {
                let (mut chunks, digest) = self.load_block(block, &BasePages::default()).await?;
                commit.pages = chunks.pop().unwrap_or_default();
                vec![(block.clone(), digest)]
            }
            _ => {
                let timeline_id = copy.link.id;
                let record = Record::BeginStage { timeline_id, may_use_storage_reserve: false };
                let stage_id = match self.submit_record(record).await? {
                    RecordOutcome::StageBegun(stage_id) => *commit.stage_id.insert(stage_id),
                    outcome => bail!("BeginStage returned {outcome:?}"),
                };
                let restore = self.clone();
                let staging = stream::iter(blocks)
                    .map(move |block| spawn_task(restore.clone().stage_block(stage_id, block)))
                    .buffered(MAX_CONCURRENT_BLOCKS)
                    .try_collect();
                // A block can wait for a permit and for its download longer than a stage lasts.
                let renewals = async {
                    loop {
                        tokio::time::sleep(STAGE_RENEWAL_INTERVAL).await;
                        // If the stage is aborted, its next chunk or its commit fails.
                        let _ = self.submit_record(Record::RenewStage { stage_id }).await;
                    }
                };
                tokio::select! {
                    result = staging => result?,
                    blocks = renewals => blocks,
                }
            }
        };
        self.submit_commit(copy, commit).await?;
        for block in staged_blocks.iter().flat_map(|(block, _)| self.split_by_segment(block)) {
            self.record_write(self.get_segment_index(&block)?, copy.head_lsn);
        }
        self.verify_blocks(*copy, staged_blocks).await
    }

    /// Reads each block back and compares it with its digest, unless the source's digests will be checked.
    async fn verify_blocks(
        self: &Arc<Self>,
        copy: TimelineCopy,
        blocks: Vec<(BlockPart, u64)>,
    ) -> Result<()> {
        let page_count: u64 = blocks.iter().map(|(block, _)| block.page_numbers.len()).sum();
        self.job.verified_pages.add_value(page_count as usize);
        if self.source_digests.is_some() {
            return Ok(());
        }
        let restore = self.clone();
        stream::iter(blocks)
            .map(move |(block, digest)| {
                spawn_task(restore.clone().verify_block(copy, block, digest))
            })
            .buffer_unordered(MAX_CONCURRENT_BLOCKS)
            .try_collect()
            .await
    }

    /// Returns the block's pages in chunks, with checksums for the new tenant, and the sum of those.
    async fn load_block(
        &self,
        block: &BlockPart,
        base_pages: &BasePages,
    ) -> Result<(Vec<PageBatch>, u64)> {
        let (mut chunks, mut chunk, mut digest) = (Vec::new(), PageBatchBuilder::default(), 0);
        let mut base_writes = base_pages.at_head.iter().peekable();
        let mut base_page = vec![0; self.layout.page_size as usize];
        let add_page = |write: PageWrite<'_>, page: &[u8]| {
            if chunk.get_size_bytes() >= FULL_CHUNK_BYTES {
                chunks.push(chunk.take_batch());
            }
            let checksum = compute_page_checksum(self.tenant_id, write.page_number, page);
            let base_write = base_writes.next_if(|base| base.page_number == write.page_number);
            if base_write.is_some_and(|base| base.apply_to(&mut base_page).is_ok()) {
                chunk.add_page(self.tenant_id, write.page_number, page, Some(&base_page));
            } else if write.is_image() {
                chunk.add_write(PageWrite { checksum, ..write });
            } else {
                chunk.add_page(self.tenant_id, write.page_number, page, None);
            }
            digest += u64::from(checksum);
        };
        let mut fork_point_writes = base_pages.at_fork_point.iter();
        let find_base = |page_number| {
            let mut page = vec![0; self.layout.page_size as usize];
            let write = fork_point_writes.find(|write| write.page_number == page_number)?;
            write.apply_to(&mut page).ok().map(|()| Bytes::from(page))
        };
        let batch = self.job.repository.read_block(self.source_key, block.location).await?;
        block.visit_pages(&batch, self.source_key, self.layout, find_base, add_page)?;
        chunks.push(chunk.take_batch());
        Ok((chunks, digest))
    }

    async fn stage_block(
        self: Arc<Self>,
        stage_id: StageId,
        block: BlockPart,
    ) -> Result<(BlockPart, u64)> {
        let _permit = self.job.blocks.acquire().await?;
        let (chunks, digest) = self.load_block(&block, &BasePages::default()).await?;
        for pages in chunks {
            self.submit_record(Record::AddStageChunk { stage_id, pages }).await?;
        }
        Ok((block, digest))
    }

    async fn verify_block(
        self: Arc<Self>,
        copy: TimelineCopy,
        block: BlockPart,
        expected_digest: u64,
    ) -> Result<()> {
        let _permit = self.job.blocks.acquire().await?;
        let mut digest = 0;
        for part in self.split_by_segment(&block) {
            let request =
                self.create_read(copy.get_head(), &part)?.context("the block has no commit")?;
            let add_checksum = |write: PageWrite<'_>, _: &[u8]| digest += u64::from(write.checksum);
            visit_cluster_pages(&self.job.client, &request, self.layout, add_checksum).await?;
        }
        ensure!(
            digest == expected_digest,
            "the pages from page_number={:?} on differ from the backup after their restore",
            block.page_numbers.min()
        );
        Ok(())
    }
}

/// Raises `page_count` to cover the pages of `copy` and of `blocks`.
fn extend_attributes(
    attributes: TimelineAttributes,
    copy: &TimelineCopy,
    blocks: &[BlockPart],
) -> TimelineAttributes {
    let page_count = (blocks.iter().filter_map(|block| block.page_numbers.max()))
        .map(|page_number| page_number.saturating_add(1))
        .fold(attributes.page_count.max(copy.attributes.page_count), u32::max);
    TimelineAttributes { page_count, ..attributes }
}

/// Returns a commit that changes nothing.
fn create_commit(copy: &TimelineCopy) -> Commit {
    Commit {
        timeline_id: copy.link.id,
        base_lsn: copy.head_lsn,
        attributes: copy.attributes,
        discards: Vec::new(),
        stage_id: None,
        pages: PageBatch::default(),
        may_use_storage_reserve: false,
    }
}
