//! Encodes a transaction's pages and commits them, in one record or staged in chunks.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use pagefork_protocol::{
    lookup::MAX_EVENT_PAGE_COUNT,
    lookup::SnapshotInfo,
    quota::Rate,
    record::{
        AppendRecord, Commit, ForwardedGroup, ForwardedResult, ForwardedWriteId, IdempotencyKey,
        MAX_RECORD_PAGE_BYTES, Record, RecordOutcome,
    },
    revocations::TokenIdentity,
    tenant::{Principal, TimelineAttributes},
};
use pagefork_scheduler::{Stage, StageFutureExt};
use pagefork_types::{
    Error, Lsn, PageBatchBuilder, PageNumber, PageRange, Result, TenantLayout, ensure, error,
};
use rustc_hash::FxHashSet;
use tokio::{sync::watch, time::Instant};

use crate::{
    BranchLock, CachedPage, ChunkRoute, Snapshot, StageWriter,
    change_index::PagePosition,
    client::{appends::RetryPolicy, pinned::local_branch::LocalBranch, snapshot::SnapshotState},
    completion::run_to_completion,
};

/// A batch of this size is complete: one more page still fits `MAX_RECORD_PAGE_BYTES`.
const FULL_BATCH_BYTES: usize = MAX_RECORD_PAGE_BYTES - 2 * TenantLayout::MAX_PAGE_SIZE as usize;
/// Chunks are smaller, so that the log can admit other tenants' records between them.
const FULL_CHUNK_BYTES: usize = 256 * 1024;
/// The chunks of a smaller stage pass through the log. A direct one makes the commit wait for a flush, whose small
/// layer would be merged again. See journal/decisions/direct-chunks.md.
const MIN_DIRECT_STAGE_BYTES: u64 = 8 << 20;
/// The first pages of a commit enter the cache; those of a bulk load would only evict others.
const MAX_CACHED_PAGES: usize = 2048;
/// Bounds the memory with which a commit remembers its page numbers.
const MAX_WRITTEN_RANGE_COUNT: usize = 32_768;
/// Half of a turn in the write queue.
const MAX_SPECULATIVE_QUOTA_DELAY: Duration = Duration::from_millis(25);

/// One atomic change on top of a snapshot. Its memory use does not depend on the number of pages.
///
/// Dropping it abandons the change.
pub struct CommitBuilder {
    base: Snapshot,
    principal: Principal,
    author_tokens: Vec<TokenIdentity>,
    discards: Vec<PageRange>,
    min_page_number: PageNumber,
    /// The pages of the commit record itself, which may be deltas.
    inline_pages: PageBatchBuilder,
    cached_pages: Vec<(PageNumber, Bytes)>,
    /// The staged pages whose previous versions are cached, and which therefore enter the cache too.
    cached_staged_pages: Vec<(PageNumber, Bytes)>,
    /// Every page of the commit. Once there are too many ranges, the last one also covers other pages.
    written_ranges: Vec<PageRange>,
    /// Once `inline_pages` is full, the remaining pages are staged as images.
    chunk_pages: PageBatchBuilder,
    stage: Option<Box<StageWriter>>,
    /// The first page of each chunk of [`Self::stage_consecutive_pages`].
    early_chunk_starts: BTreeSet<PageNumber>,
    staged_bytes: u64,
    staged_page_count: u64,
    /// The pages that are still to be written, as far as [`Self::set_page_count`] has announced them.
    remaining_page_count: u64,
    may_use_storage_reserve: bool,
    /// Whether the write quota may only slow this commit from now on, and no longer refuse it.
    is_admitted: bool,
    /// Whether [`Self::prepare_commit`] has succeeded.
    is_prepared: bool,
    is_urgent: Option<watch::Receiver<bool>>,
    idempotency_key: Option<IdempotencyKey>,
    forwarded_result: Option<(ForwardedWriteId, Bytes)>,
}

impl CommitBuilder {
    /// `discards` become zeros before any page is written.
    pub fn new(base: Snapshot, principal: Principal, discards: Vec<PageRange>) -> Self {
        let policy = base.get_info().engine.get_policy();
        Self {
            may_use_storage_reserve: !policy.tolerates_io_errors,
            is_admitted: !policy.tolerates_io_errors,
            is_prepared: false,
            is_urgent: None,
            base,
            principal,
            author_tokens: Vec::new(),
            discards,
            min_page_number: 0,
            inline_pages: PageBatchBuilder::default(),
            cached_pages: Vec::new(),
            cached_staged_pages: Vec::new(),
            written_ranges: Vec::new(),
            chunk_pages: PageBatchBuilder::default(),
            idempotency_key: None,
            forwarded_result: None,
            stage: None,
            early_chunk_starts: BTreeSet::new(),
            staged_bytes: 0,
            staged_page_count: 0,
            remaining_page_count: 0,
        }
    }

    /// Replaces the discards of [`Self::new`]. Precedes the first call of [`Self::write_page`].
    pub fn set_discards(&mut self, discards: Vec<PageRange>) {
        self.discards = discards;
    }

    /// Announces how many pages will be written, so that a large commit bypasses the log from its first chunk on.
    pub fn set_page_count(&mut self, page_count: u64) {
        self.remaining_page_count = page_count;
    }

    /// Lets a change that deletes data exceed the tenant's storage quota. Precedes the first page.
    pub fn allow_storage_reserve(&mut self) {
        self.may_use_storage_reserve = true;
    }

    /// See [`AppendRecord::author_tokens`].
    pub fn set_author_tokens(&mut self, tokens: Vec<TokenIdentity>) {
        self.author_tokens = tokens;
    }

    /// Names the key that signed the principal's token, so that the log refuses the commit after that key's end.
    pub fn set_signing_key(&mut self, key_id: Option<u64>) {
        let principal = self.principal;
        self.author_tokens =
            Vec::from_iter(key_id.map(|key_id| TokenIdentity { principal, key_id }));
    }

    /// While `is_urgent` is true, the write quota does not delay an admitted commit.
    pub fn set_urgency(&mut self, is_urgent: watch::Receiver<bool>) {
        self.is_urgent = Some(is_urgent);
    }

    /// The commit fails with `OutcomeUnknown`, and is not applied, if `key` already has an outcome.
    pub fn set_idempotency_key(&mut self, key: Option<IdempotencyKey>) {
        self.idempotency_key = key;
    }

    /// Makes the log store `result` with the commit, unless the forwarded write has been cancelled.
    pub fn set_forwarded_result(&mut self, write_id: ForwardedWriteId, result: Bytes) {
        self.forwarded_result = Some((write_id, result));
    }

    /// Writes a page. Page numbers must ascend. After an error, drop the builder.
    pub async fn write_page(&mut self, page_number: PageNumber, page: Bytes) -> Result<()> {
        let (tenant_id, page_size) =
            (self.base.get_tenant_id(), self.base.get_info().layout.page_size);
        ensure!(
            page.len() == page_size as usize
                && (self.min_page_number..PageNumber::MAX).contains(&page_number),
            InvalidArgument,
            "page_number={page_number} with {} bytes: expected page_number>={} and {page_size} bytes",
            page.len(),
            self.min_page_number
        );
        let skipped_pages = self.min_page_number..page_number;
        // The page ranges of chunks must not overlap.
        if self.chunk_pages.get_size_bytes() > 0
            && self.early_chunk_starts.range(skipped_pages).next().is_some()
        {
            self.send_chunk().await?;
        }
        self.min_page_number = page_number + 1;
        self.remaining_page_count = self.remaining_page_count.saturating_sub(1);

        if self.inline_pages.get_size_bytes() >= FULL_BATCH_BYTES {
            self.chunk_pages.add_page(tenant_id, page_number, &page, None);
            self.staged_page_count += 1;
            if self.cached_staged_pages.len() < MAX_CACHED_PAGES
                && page_number < self.base.get_info().attributes.page_count
                && self.base.get_cache_entry(page_number).is_some()
            {
                self.cached_staged_pages.push((page_number, page));
            }
            self.record_written_page(page_number);
            if self.chunk_pages.get_size_bytes() >= FULL_CHUNK_BYTES {
                self.send_chunk().await?;
            }
            return Ok(());
        }
        let has_base = page_number < self.base.get_info().attributes.page_count
            && !self.discards.iter().any(|range| range.contains(&page_number));
        let base_page = has_base.then(|| self.base.get_cached_page(page_number)).flatten();
        if base_page.as_ref() != Some(&page) {
            self.inline_pages.add_page(tenant_id, page_number, &page, base_page.as_deref());
            self.record_written_page(page_number);
            if self.cached_pages.len() < MAX_CACHED_PAGES {
                self.cached_pages.push((page_number, page));
            }
        }
        Ok(())
    }

    /// Stages `pages` as one chunk, in any order of `first_number`. Precedes the first call of [`Self::write_page`].
    pub(crate) async fn stage_consecutive_pages(
        &mut self,
        first_number: PageNumber,
        pages: &[u8],
    ) -> Result<()> {
        let page_size = self.base.get_info().layout.page_size as usize;
        for (page_number, page) in (first_number..).zip(pages.chunks(page_size)) {
            self.chunk_pages.add_page(self.base.get_tenant_id(), page_number, page, None);
            self.staged_page_count += 1;
            self.record_written_page(page_number);
        }
        self.early_chunk_starts.insert(first_number);
        self.send_chunk().await
    }

    fn record_written_page(&mut self, page_number: PageNumber) {
        let is_full = self.written_ranges.len() == MAX_WRITTEN_RANGE_COUNT;
        match self.written_ranges.last_mut() {
            Some(range) if is_full || range.end == page_number => {
                *range = range.start.min(page_number)..range.end.max(page_number + 1)
            }
            _ => self.written_ranges.push(page_number..page_number + 1),
        }
    }

    /// Builds on a later commit of the same timeline. The commits in between must not have changed any
    /// page that this one writes or discards.
    pub fn replace_base(&mut self, base: Snapshot) {
        self.base = base;
    }

    /// Performs the waits of [`Self::commit`] that precede its record, so cancelling it applies nothing.
    /// No page may follow.
    pub async fn prepare_commit(&mut self) -> Result<()> {
        if self.chunk_pages.get_size_bytes() > 0 {
            self.send_chunk().await?;
        }
        self.charge_write_quota(self.inline_pages.get_size_bytes()).await?;
        if let Some(stage) = &mut self.stage {
            Box::pin(stage.sync_chunks()).await?;
        }
        (self.is_prepared, self.min_page_number) = (true, PageNumber::MAX);
        Ok(())
    }

    /// Commits, releases `lock`, and returns a snapshot at the commit's LSN.
    ///
    /// Fails with `HeadMoved` or `TimelineReplaced` if the base is no longer the branch's head.
    pub async fn commit(
        mut self,
        attributes: TimelineAttributes,
        mut lock: Option<BranchLock>,
    ) -> Result<Snapshot> {
        if !self.is_prepared {
            self.prepare_commit().await?;
        }

        let base = self.base.clone();
        let SnapshotState { client, tenant_id, view, info } = &*base.0;
        // The log reports the pages of a large commit as one range, which would outdate the cached pages between them.
        // So would too many ranges, of which each discard is one.
        let has_ranges = self.stage.is_some()
            || self.cached_pages.len() > MAX_EVENT_PAGE_COUNT
            || !self.discards.is_empty();
        let truncated_range = attributes.page_count..info.attributes.page_count;
        let changed_ranges = has_ranges
            .then(|| [&self.discards[..], &self.written_ranges, &[truncated_range]].concat());
        let record = Commit {
            timeline_id: info.timeline.id,
            base_lsn: info.lsn,
            attributes,
            discards: std::mem::take(&mut self.discards),
            stage_id: self.stage.as_ref().map(|stage| stage.get_stage_id()),
            pages: self.inline_pages.take_batch(),
            may_use_storage_reserve: self.may_use_storage_reserve,
        };
        // A record has one idempotency key, so a commit with a key joins no group.
        let turn =
            lock.as_mut().and_then(|lock| lock.1.take()).filter(|_| self.idempotency_key.is_none());
        let commit = EncodedCommit {
            base: base.clone(),
            author_tokens: std::mem::take(&mut self.author_tokens),
            principal: self.principal,
            idempotency_key: self.idempotency_key,
            forwarded_result: self.forwarded_result.take(),
            record,
            images: std::mem::take(&mut self.cached_pages),
            lock,
        };
        let has_lock = commit.lock.is_some();
        let append = Box::pin(async move {
            match turn {
                Some(turn) => turn.submit_commit(commit).await,
                None => commit.append_alone().await,
            }
        });
        // A release before the outcome would grant the next writer a head that this record then replaces.
        let result = match has_lock {
            true => run_to_completion(&client.0.runtime, append).count_as(Stage::Append).await,
            false => append.count_as(Stage::Append).await,
        };
        let lsn = match self.stage {
            Some(stage) => result
                .map_err(|error| stage.convert_error(error))
                .inspect(|_| stage.mark_committed())?,
            None => result?,
        };
        for (page_number, page) in self.cached_staged_pages {
            let position = PagePosition { timeline_id: info.timeline.id, lsn, page_number };
            client
                .0
                .cache
                .insert((*tenant_id, position), CachedPage::new(info.engine, &page, None));
        }
        if let Some(ranges) = changed_ranges {
            client.0.views.narrow_last_commit(view, info.timeline.id, lsn, &ranges);
        }
        Ok(Snapshot::new(SnapshotState {
            client: client.clone(),
            tenant_id: *tenant_id,
            view: view.clone(),
            info: SnapshotInfo { lsn, attributes, ..*info },
        }))
    }

    async fn charge_write_quota(&mut self, bytes: usize) -> Result<()> {
        let (quota, priority) = (self.base.get_quota(), self.base.get_priority());
        let is_admitted = std::mem::replace(&mut self.is_admitted, true);
        if is_admitted {
            let wait_until_urgent = async {
                self.is_urgent.as_mut()?.wait_for(|&is_urgent| is_urgent).await.map(drop).ok()
            };
            tokio::select! {
                biased;
                () = quota.throttle_work(Rate::WriteBytes, bytes as u64, priority) => {}
                _ = self.base.0.client.0.is_write_throttling_disabled.wait() => {}
                Some(()) = wait_until_urgent => {}
            }
            return Ok(());
        }
        ensure!(
            !self.base.is_speculative()
                || quota.get_delay(Rate::WriteBytes) < MAX_SPECULATIVE_QUOTA_DELAY,
            HeadMoved,
            "the wait for the write quota would outlast the commit's turn"
        );
        quota.admit_work(Rate::WriteBytes, bytes as u64, priority).await
    }

    async fn send_chunk(&mut self) -> Result<()> {
        let size_bytes = self.chunk_pages.get_size_bytes();
        self.charge_write_quota(size_bytes).await?;
        let stage = match &mut self.stage {
            Some(stage) => stage,
            None => {
                let stage = StageWriter::begin_stage(
                    &self.base,
                    self.principal,
                    self.may_use_storage_reserve,
                );
                self.stage.insert(Box::new(stage.await?))
            }
        };
        self.staged_bytes += size_bytes as u64;
        let remaining_bytes =
            self.staged_bytes / self.staged_page_count * self.remaining_page_count;
        let route = match self.staged_bytes + remaining_bytes < MIN_DIRECT_STAGE_BYTES {
            true => ChunkRoute::Log,
            false => ChunkRoute::Direct,
        };
        stage.add_chunk(self.chunk_pages.take_batch(), route).await
    }
}

/// A commit whose chunks are staged and whose quota is charged.
pub(crate) struct EncodedCommit {
    pub base: Snapshot,
    author_tokens: Vec<TokenIdentity>,
    pub principal: Principal,
    idempotency_key: Option<IdempotencyKey>,
    forwarded_result: Option<(ForwardedWriteId, Bytes)>,
    pub record: Commit,
    /// The first `MAX_CACHED_PAGES` pages of `record`, decoded.
    pub images: Vec<(PageNumber, Bytes)>,
    lock: Option<BranchLock>,
}

impl EncodedCommit {
    /// Returns whether `images` are the whole difference from the base.
    pub fn has_all_images(&self) -> bool {
        self.record.stage_id.is_none()
            && self.record.discards.is_empty()
            && self.record.attributes.page_count >= self.base.get_info().attributes.page_count
            && self.images.len() < MAX_CACHED_PAGES
    }

    pub fn get_record_bytes(&self) -> usize {
        let result_bytes = self.forwarded_result.as_ref().map_or(0, |(_, result)| result.len());
        self.record.pages.as_bytes().len() + result_bytes
    }

    pub fn get_image_bytes(&self) -> usize {
        self.images.len() * self.base.get_info().layout.page_size as usize
    }

    fn get_local_branch(&self) -> Option<&LocalBranch> {
        Some(&self.lock.as_ref()?.0.local_lock.as_ref()?.branch)
    }

    async fn append_alone(self) -> Result<Lsn> {
        ensure!(
            !self.base.is_speculative(),
            HeadMoved,
            "a commit on a speculative snapshot has lost its turn"
        );
        let commit_time = Instant::now();
        let pending_commit = self.get_local_branch().map(LocalBranch::begin_commit);
        let (lsns, error) = append_commits(std::slice::from_ref(&self)).await;
        let lsn = error.map_or_else(|| Ok(lsns[0]), Err)?;
        let head =
            SnapshotInfo { lsn, attributes: self.record.attributes, ..*self.base.get_info() };
        if let Some(pending_commit) = pending_commit {
            pending_commit.record_head(head, &self.base.0.view);
        } else if let Some(lock) = &self.lock {
            lock.0.client.0.write_queues.record_head(&lock.0.branch, head, commit_time);
        }
        Ok(lsn)
    }
}

fn create_record(commits: &[EncodedCommit]) -> Record {
    let results =
        Vec::from_iter(commits.iter().enumerate().filter_map(|(commit_index, commit)| {
            let (write_id, result) = commit.forwarded_result.clone()?;
            Some(ForwardedResult { commit_index, write_id, result })
        }));
    let copy_commits = || commits.iter().map(|it| (it.principal, it.record.clone())).collect();
    match commits {
        _ if !results.is_empty() => {
            Record::ForwardedGroup(ForwardedGroup { commits: copy_commits(), results })
        }
        [commit] => Record::Commit(commit.record.clone()),
        _ => Record::CommitGroup(copy_commits()),
    }
}

/// Appends one record with `commits`, each of which builds on the previous one, under the lock of the first.
/// Returns the LSNs of those that were applied, and the error of the next one.
pub(crate) async fn append_commits(commits: &[EncodedCommit]) -> (Vec<Lsn>, Option<Error>) {
    let EncodedCommit { base, principal, idempotency_key, lock, .. } = &commits[0];
    let SnapshotState { client, tenant_id, view, info } = &*base.0;
    let policy = match info.engine.get_policy().tolerates_io_errors {
        true => RetryPolicy::Backpressure,
        false => RetryPolicy::UnknownOutcome,
    };
    let record = create_record(commits);
    let mut author_tokens =
        Vec::from_iter(commits.iter().flat_map(|it| &it.author_tokens).copied());
    author_tokens.dedup();
    let epoch = commits[0].get_local_branch().and_then(LocalBranch::get_epoch);
    let request = AppendRecord {
        tenant_id: *tenant_id,
        principal: *principal,
        request_id: None,
        idempotency_key: *idempotency_key,
        record,
        undelete_lsn: epoch.or(info.undelete_lsn),
        release_lock: lock.as_ref().filter(|_| epoch.is_none()).map(|lock| lock.0.owner),
        known_lsn: Some(view.read().segment_lsn),
        author_tokens,
    };
    let deferred_lock = lock.as_ref().filter(|lock| lock.0.is_deferred);
    let response = client.send_append(request, deferred_lock, policy);
    let (lsns, rejection, update) = match response.await.map(|it| (it.outcome, it.update)) {
        Ok((RecordOutcome::Committed(lsn), Some(update))) => (vec![lsn], None, update),
        Ok((RecordOutcome::GroupCommitted { lsns, rejection }, Some(update))) => {
            (lsns, rejection, update)
        }
        Ok((_, None)) => return (Vec::new(), Some(create_purged_tenant_error())),
        Ok((outcome, _)) => {
            return (Vec::new(), Some(error!(OutcomeUnknown, "a commit returned {outcome:?}")));
        }
        Err(error) => return (Vec::new(), Some(error)),
    };
    lock.iter().for_each(BranchLock::mark_released);
    // No lookup of the head finds a position inside a group, so only the last version of a page is cached.
    let mut later_page_numbers = FxHashSet::default();
    for (commit, &lsn) in commits.iter().zip(&lsns).rev() {
        for (&(page_number, ref page), write) in
            commit.images.iter().zip(commit.record.pages.iter())
        {
            if lsns.len() == 1 || later_page_numbers.insert(page_number) {
                let position = PagePosition { timeline_id: info.timeline.id, lsn, page_number };
                let block =
                    write.get_compressed_image().filter(|_| write.page_number == page_number);
                client
                    .0
                    .cache
                    .insert((*tenant_id, position), CachedPage::new(info.engine, page, block));
            }
        }
    }
    client.0.views.apply_commit_update(view, update);
    (lsns, rejection.map(|error| *error))
}

/// Only a purged tenant has no update for the response to its commit.
pub(crate) fn create_purged_tenant_error() -> Error {
    error!(OutcomeUnknown, "the tenant was purged during the commit")
}
