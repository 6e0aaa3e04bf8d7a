//! Generates transactions, and commits them through `CommitBuilder` or as staged records.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use pagefork_protocol::{
    record::{Commit, Record, RecordOutcome},
    tenant::{Position, Principal, TimelineAttributes},
};
use pagefork_store_client::{BranchLock, ChunkRoute, CommitBuilder, Snapshot, StageWriter};
use pagefork_types::{
    Error, ErrorCode, Lsn, PageBatch, PageBatchBuilder, PageNumber, PageRange, Result, StageId,
    error,
};
use rand::{
    RngExt,
    seq::{IndexedRandom, SliceRandom},
};
use tokio::time;

use super::{OpenedSnapshot, Tenant, Worker};
use crate::model::{
    BACKPRESSURE_TIMEOUT, CommitAttempt, END_OF_TIME, Interval, Pages, Tag, is_transient,
};

const MAX_FAILOVER_DURATION: Duration = Duration::from_secs(5);

pub(super) struct Transaction {
    attributes: TimelineAttributes,
    discards: Vec<PageRange>,
    writes: BTreeMap<PageNumber, Bytes>,
    /// The base after the truncation and the discards, which deltas apply to.
    base_pages: Vec<Bytes>,
}

impl Transaction {
    fn get_resulting_pages(&self) -> Pages {
        let mut pages = self.base_pages.clone();
        self.writes.iter().for_each(|(&number, page)| pages[number as usize] = page.clone());
        pages.into()
    }
}

impl Worker {
    /// Commits up to `commit_count` times, each time on the snapshot that the last commit returned.
    pub async fn commit_to_branch(&mut self, tenant: &Arc<Tenant>, name: &str, commit_count: u32) {
        let (mut base, mut lock) = if self.random.random_bool(0.3) {
            self.lock_branch(tenant, name).await.unzip()
        } else {
            (self.open_snapshot(tenant, name, Position::Head).await, None)
        };
        let hot_page_number = (commit_count > 1).then(|| self.random.random_range(0..4));
        for _ in 0..commit_count {
            let Some(opened) = base else { return };
            // The client sends a delta only against a cached page.
            if self.random.random_bool(0.3) {
                self.read_random_pages(&opened).await;
            }
            let transaction = self.generate_transaction(&opened, hot_page_number);
            base = self.commit_transaction(&opened, transaction, lock.take()).await;
        }
    }

    pub(super) async fn commit_on_held_snapshot(&mut self) {
        let held_snapshot = self.held_snapshots.choose(&mut self.random);
        if let Some(opened) = held_snapshot.filter(|opened| opened.is_head).cloned() {
            let transaction = self.generate_transaction(&opened, None);
            self.commit_transaction(&opened, transaction, None).await;
        }
    }

    /// Truncates the branch to no pages.
    pub async fn truncate_branch(&mut self, tenant: &Arc<Tenant>, name: &str) {
        while let Some(opened) = self.open_snapshot(tenant, name, Position::Head).await
            && !opened.expected_pages.is_empty()
        {
            let transaction = self.create_transaction(&opened, 0);
            self.commit_transaction(&opened, transaction, None).await;
        }
    }

    fn create_transaction(&self, base: &OpenedSnapshot, page_count: u32) -> Transaction {
        let mut last_tag = self.workload.last_tag.lock();
        *last_tag += 1;
        let mut base_pages = base.expected_pages.to_vec();
        base_pages.resize(page_count as usize, self.create_zero_page());
        let attributes = TimelineAttributes { page_count, engine_tag: *last_tag };
        Transaction { attributes, discards: Vec::new(), writes: BTreeMap::new(), base_pages }
    }

    fn create_zero_page(&self) -> Bytes {
        vec![0; self.workload.scenario.layout.page_size as usize].into()
    }

    pub(super) fn generate_transaction(
        &mut self,
        base: &OpenedSnapshot,
        hot_page_number: Option<PageNumber>,
    ) -> Transaction {
        let max_page_count = self.workload.scenario.max_page_count;
        let base_page_count = base.expected_pages.len() as u32;
        let page_count = match self.random.random_range(0..100) {
            0..6 => self.random.random_range(0..=base_page_count),
            choice if choice < 20 || base_page_count == 0 => {
                self.random.random_range(base_page_count..=max_page_count)
            }
            _ => base_page_count,
        };
        let mut transaction = self.create_transaction(base, page_count);
        while self.random.random_bool(0.08) {
            let start = self.random.random_range(0..max_page_count);
            let length =
                *[1, 2, 7, 20, PageNumber::MAX].choose(&mut self.random).expect("not empty");
            transaction.discards.push(start..start.saturating_add(length));
            let pages =
                transaction.base_pages.iter_mut().skip(start as usize).take(length as usize);
            pages.for_each(|page| *page = self.create_zero_page());
        }
        let write_probability = match self.random.random_range(0..100) {
            0..3 => 1.0,
            3..15 => 0.3,
            _ => 2.0 / f64::from(page_count.max(2)),
        };
        for page_number in 0..page_count {
            if Some(page_number) == hot_page_number || self.random.random_bool(write_probability) {
                let base_page = &transaction.base_pages[page_number as usize];
                let tag = transaction.attributes.engine_tag;
                let page = self.generate_page(base_page, tag, write_probability == 1.0);
                transaction.writes.insert(page_number, page);
            }
        }
        transaction
    }

    /// A changed page that is not all zeros starts with `tag`, so a mismatch names its writer.
    fn generate_page(&mut self, base_page: &Bytes, tag: Tag, is_bulk_load: bool) -> Bytes {
        let mut page = base_page.to_vec();
        match if is_bulk_load { 2 } else { self.random.random_range(0..20) } {
            0 => return base_page.clone(),
            1 => return self.create_zero_page(),
            2..5 => self.random.fill(&mut page[..]),
            5..7 => page.fill(self.random.random()),
            _ => {
                let start = self.random.random_range(0..page.len() - 4);
                self.random.fill(&mut page[start..start + 4]);
            }
        }
        page[..4].copy_from_slice(&(tag as u32).to_be_bytes());
        page.into()
    }

    /// Returns the new head if the commit succeeded through `CommitBuilder`.
    async fn commit_transaction(
        &mut self,
        base: &OpenedSnapshot,
        transaction: Transaction,
        lock: Option<BranchLock>,
    ) -> Option<OpenedSnapshot> {
        let (tag, pages) =
            (self.record_attempt(base, &transaction), transaction.get_resulting_pages());
        self.workload.write_started.notify_waiters();
        let mut snapshot = None;
        let result = match self.random.random_range(0..100) {
            0..15 => match self.commit_in_stages(base, &transaction).await {
                Some(result) => result,
                None => {
                    self.workload.count_event("abandoned_stages");
                    base.tenant.model.lock().attempts.remove(&tag);
                    return None;
                }
            },
            15..17 => {
                let timeout = Duration::from_millis(self.random.random_range(0..6));
                let commit = commit_with_builder(base, &transaction, lock);
                let result = time::timeout(timeout, commit).await.ok()?;
                result.map(|head| snapshot.insert(head).get_info().lsn)
            }
            _ => (commit_with_builder(base, &transaction, lock).await)
                .map(|head| snapshot.insert(head).get_info().lsn),
        };
        tracing::debug!(tenant_id = %base.tenant.id, tag, ?result);

        let opened_at = self.record_commit_result(&base.tenant, tag, result).start;
        let (tenant, snapshot) = (base.tenant.clone(), snapshot?);
        Some(OpenedSnapshot {
            tenant,
            snapshot,
            expected_pages: pages,
            opened_at,
            lookup: base.lookup,
            is_head: true,
        })
    }

    pub(super) fn record_attempt(&self, base: &OpenedSnapshot, transaction: &Transaction) -> Tag {
        let (tag, info) = (transaction.attributes.engine_tag, base.snapshot.get_info());
        let (timeline_id, base_lsn, lookup) = (info.timeline.id, info.lsn, base.lookup);
        let pages = transaction.get_resulting_pages();
        let interval = Interval { start: self.workload.get_time(), end: END_OF_TIME };
        let attempt = CommitAttempt {
            timeline_id,
            base_lsn,
            base_tag: info.attributes.engine_tag,
            is_speculative: base.snapshot.is_speculative(),
            lookup,
            pages: pages.clone(),
            interval,
            result: None,
        };
        base.tenant.model.lock().attempts.insert(tag, attempt);
        tracing::debug!(
            tenant_id = %base.tenant.id, tag, %timeline_id, %base_lsn, page_count = pages.len(),
            discards = ?transaction.discards, page_numbers = ?transaction.writes.keys(), "commit"
        );
        tag
    }

    pub(super) fn record_commit_result(
        &self,
        tenant: &Tenant,
        tag: Tag,
        result: Result<Lsn>,
    ) -> Interval {
        let mut model = tenant.model.lock();
        let interval = Interval { end: self.workload.get_time(), ..model.attempts[&tag].interval };
        match &result {
            Ok(lsn) => {
                self.workload.count_event("commits");
                self.record_acknowledgement(tenant, interval);
                model.max_known_lsn = model.max_known_lsn.max(*lsn);
                model.accesses.push((interval, true));
            }
            Err(error) if error.code == ErrorCode::OutcomeUnknown => {
                self.workload.count_event("commits_with_unknown_outcome");
                // Without a fault, only a concurrent purge of the tenant explains it, and not a delay.
                if !model.faults.is_caused_by_faults(error, interval) {
                    assert!(
                        interval.end < interval.start + MAX_FAILOVER_DURATION,
                        "tag={tag}: {error:?}"
                    );
                    model.purge_races.push(interval);
                }
                return interval;
            }
            Err(error) if is_transient(error) => self.workload.count_event("refused_commits"),
            Err(_) => self.workload.count_event("conflicting_commits"),
        }
        let attempt = model.attempts.get_mut(&tag).expect("the attempt was recorded");
        (attempt.interval, attempt.result) = (interval, Some(result));
        interval
    }

    /// Stages chunks far smaller than `CommitBuilder` does. Returns `None` if it abandons the stage.
    async fn commit_in_stages(
        &mut self,
        base: &OpenedSnapshot,
        transaction: &Transaction,
    ) -> Option<Result<Lsn>> {
        let writes: Vec<_> = transaction.writes.iter().collect();
        let mut batches: Vec<_> = writes.chunks(self.random.random_range(1..12)).collect();
        batches.shuffle(&mut self.random);
        let inline_writes = batches.pop_if(|_| self.random.random_bool(0.6)).unwrap_or_default();
        let encode_pages = |writes: &[(&PageNumber, &Bytes)], allow_deltas: bool| {
            let mut builder = PageBatchBuilder::default();
            for &(&number, page) in writes {
                let base_page = allow_deltas.then(|| &transaction.base_pages[number as usize][..]);
                builder.add_page(base.tenant.id, number, page, base_page);
            }
            builder.take_batch()
        };

        let chunks = batches.iter().map(|writes| encode_pages(writes, false)).collect();
        let stage = match self.random.random_bool(0.6) {
            true => self.upload_chunks(base, chunks).await.map(|it| (it.get_stage_id(), Some(it))),
            false => self.stage_chunks(base, chunks).await.map(|stage_id| (stage_id, None)),
        };
        let (stage_id, mut writer) = match stage {
            Ok(stage) => stage,
            // The commit record was not sent.
            Err(error) if error.code == ErrorCode::OutcomeUnknown => {
                return Some(Err(Error::new(ErrorCode::Unavailable, error.message)));
            }
            Err(error) => return Some(Err(error)),
        };
        let choice = self.random.random_range(0..10);
        if let Some(writer) = writer.as_mut().filter(|_| choice != 0) {
            match writer.sync_chunks().await {
                Ok(0) => {}
                Ok(_) => self.workload.count_event("synced_uploads"),
                Err(error) => {
                    self.workload.count_event("failed_uploads");
                    return Some(Err(error));
                }
            }
        }
        match choice {
            0 => {
                // As after a crash of the query node, no record aborts the stage.
                writer.into_iter().for_each(StageWriter::mark_committed);
                return None;
            }
            // Flushes and garbage collection run while the chunks are invisible.
            1 => time::sleep(Duration::from_secs(self.random.random_range(1..4))).await,
            _ => {}
        }
        let info = base.snapshot.get_info();
        let commit = Record::Commit(Commit {
            timeline_id: info.timeline.id,
            base_lsn: info.lsn,
            attributes: transaction.attributes,
            discards: transaction.discards.clone(),
            stage_id: Some(stage_id),
            pages: encode_pages(inline_writes, true),
            may_use_storage_reserve: false,
        });
        let result = match choice {
            2 => None,
            _ => Some(self.append_record(base, commit).await.and_then(|outcome| match outcome {
                RecordOutcome::Committed(lsn) => Ok(lsn),
                outcome => Err(error!(Internal, "Commit returned {outcome:?}")),
            })),
        };
        let result = match writer {
            Some(writer) => {
                let result = result.map(|it| it.map_err(|error| writer.convert_error(error)));
                writer.mark_committed();
                result
            }
            None => result,
        };
        match result {
            Some(Ok(_)) => self.workload.count_event("staged_commits"),
            _ => drop(self.append_record(base, Record::AbortStage { stage_id }).await),
        }
        result
    }

    /// Sends most of the chunks directly to storage nodes, and may pause while they are only in memory there.
    async fn upload_chunks(
        &mut self,
        base: &OpenedSnapshot,
        chunks: Vec<PageBatch>,
    ) -> Result<StageWriter> {
        let mut writer = StageWriter::begin_stage(&base.snapshot, Principal::Admin, false).await?;
        let layout = self.workload.scenario.layout;
        for (_, pages) in chunks.iter().flat_map(|chunk| chunk.split_by_segment(layout)) {
            let route =
                if self.random.random_bool(0.9) { ChunkRoute::Direct } else { ChunkRoute::Log };
            writer.add_chunk(pages, route).await?;
        }
        if self.random.random_bool(0.2) {
            time::sleep(Duration::from_millis(self.random.random_range(0..2000))).await;
        }
        Ok(writer)
    }

    async fn stage_chunks(&self, base: &OpenedSnapshot, chunks: Vec<PageBatch>) -> Result<StageId> {
        let record = Record::BeginStage {
            timeline_id: base.snapshot.get_info().timeline.id,
            may_use_storage_reserve: false,
        };
        let stage_id = match self.append_record(base, record).await? {
            RecordOutcome::StageBegun(stage_id) => stage_id,
            outcome => return Err(error!(Internal, "BeginStage returned {outcome:?}")),
        };
        for pages in chunks {
            self.append_record(base, Record::AddStageChunk { stage_id, pages }).await?;
        }
        Ok(stage_id)
    }

    /// Waits out backpressure for as long as `CommitBuilder` does.
    async fn append_record(&self, base: &OpenedSnapshot, record: Record) -> Result<RecordOutcome> {
        let deadline = time::Instant::now() + BACKPRESSURE_TIMEOUT;
        loop {
            let append =
                self.client.append_write_record(&base.snapshot, Principal::Admin, record.clone());
            match append.await {
                Err(error)
                    if error.code == ErrorCode::QuotaExceeded
                        && time::Instant::now() < deadline =>
                {
                    time::sleep(super::RETRY_DELAY).await
                }
                result => return result,
            }
        }
    }
}

pub(super) async fn commit_with_builder(
    base: &OpenedSnapshot,
    transaction: &Transaction,
    lock: Option<BranchLock>,
) -> Result<Snapshot> {
    let mut builder =
        CommitBuilder::new(base.snapshot.clone(), Principal::Admin, transaction.discards.clone());
    for (&page_number, page) in &transaction.writes {
        builder.write_page(page_number, page.clone()).await?;
    }
    builder.commit(transaction.attributes, lock).await
}
