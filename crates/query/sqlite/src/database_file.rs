//! The main database file: a byte array over the pages of a snapshot and the transaction's writes.
//!
//! Invariants:
//! - Writes become visible only in [`Transaction::commit`], all together.
//! - The file size is rounded up to whole tenant pages between transactions. SQLite takes the exact
//!   size from its header.
//! - The header's change counter does not identify a position: siblings share values, and a commit
//!   that changes nothing else on the first page leaves that page out.
//! - Two positions with the same nonzero `engine_tag` have the same schema and file format.

use std::{
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use pagefork_executor::get_current_task;
use pagefork_protocol::{
    lookup::SnapshotInfo,
    record::MAX_RECORD_PAGE_BYTES,
    tenant::{Principal, TimelineAttributes},
};
use pagefork_sqlite_format::header::{CACHE_CHECK_READ, HEADER_BYTES, SqliteHeader};
use pagefork_store_client::{BranchAddress, BranchLock, Client, CommitBuilder, Snapshot};
use pagefork_types::{
    Error, ErrorCode, Lsn, PageNumber, PageRange, TenantId, TimelineId, error, split_by_page,
};
use roaring::RoaringBitmap;
use rusqlite::ffi;

use crate::{
    Interrupt, SqlError, SqlResult, coroutine,
    dirty_pages::DirtyPages,
    engine_tag::{generate_import_tag, generate_tag},
    forwarding::commit_slot::{CommitSlot, DeferredCommit},
    read_ahead::ReadAhead,
    spill_file::ScratchSpace,
};

/// The header fields that a connection reads once: page size and reserved bytes; schema cookie,
/// schema format, default cache size, auto-vacuum and text encoding; incremental vacuum.
const SCHEMA_HEADER_FIELDS: [Range<usize>; 3] = [16..21, 40..60, 64..68];

/// The change counter, and its copy with the library version. SQLite writes them in every commit.
const COUNTER_HEADER_FIELDS: [Range<usize>; 2] = [24..28, 92..100];

/// A commit of this size needs no stage.
const MAX_SPECULATIVE_BYTES: usize = MAX_RECORD_PAGE_BYTES / 2;

#[derive(Default)]
pub(crate) struct DatabaseFile {
    pub transaction: Option<Box<Transaction>>,
    /// The position whose pages SQLite's pager may have cached, if it is known.
    pub pager_position: Option<(TimelineId, Lsn)>,
    /// The header bytes by which the pager validates its cache, as it last read or wrote them. The
    /// snapshot has older ones after a commit that left the first page out.
    pub pager_version: [u8; CACHE_CHECK_READ.1],
}

impl DatabaseFile {
    pub fn get_transaction(&mut self) -> SqlResult<&mut Transaction> {
        self.transaction.as_deref_mut().ok_or_else(|| {
            error!(Internal, "SQLite accessed the database without a snapshot").into()
        })
    }

    /// Observes a transfer of `bytes` between the pager and the file.
    pub fn update_pager_version(&mut self, bytes: &[u8], offset: u64) {
        if offset == 0 && bytes.len() > HEADER_BYTES {
            let (start, length) = CACHE_CHECK_READ;
            self.pager_version.copy_from_slice(&bytes[start as usize..][..length]);
        }
    }

    /// Returns whether the pager must discard its cache, which it is then assumed to do.
    pub fn update_pager_position(&mut self) -> SqlResult<bool> {
        let transaction = self.get_transaction()?;
        let info = transaction.get_info();
        let is_identified = !transaction.is_speculative() && !transaction.is_commit_deferred;
        let position = is_identified.then_some((info.timeline.id, info.lsn));
        Ok(std::mem::replace(&mut self.pager_position, position) != position || position.is_none())
    }
}

/// What a transaction needs to become a writer.
pub(crate) struct WriteAccess {
    pub client: Client,
    pub branch: Arc<BranchAddress>,
    /// See [`CommitBuilder::set_signing_key`].
    pub key_id: Option<u64>,
    pub lock: Option<BranchLock>,
    /// Set if the snapshot is speculative. A statement that is still running then is interrupted: on outdated
    /// data it might never end.
    pub speculation_deadline: Option<Instant>,
    /// Receives the commit of a forwarded write, which is sent once its result is complete.
    pub commit_slot: Option<Arc<CommitSlot>>,
}

pub(crate) struct Transaction {
    snapshot: Snapshot,
    /// `None` in a read-only transaction.
    pub write_access: Option<WriteAccess>,
    pub busy_timeout: Duration,
    pub read_ahead: ReadAhead,
    pub dirty_pages: DirtyPages,
    size_bytes: u64,
    /// Truncation has removed the snapshot's pages from this number on.
    visible_page_count: PageNumber,
    /// Whether the writes only build a file. SQLite then writes without a lock, and its commits publish nothing.
    pub is_scratch: bool,
    /// Whether SQLite has begun to write. Never set if `is_scratch` is.
    pub is_writer: bool,
    /// Whether another writer's commit made this transaction fail.
    pub has_conflict: bool,
    pub is_committed: bool,
    /// Whether the commit is in a [`CommitSlot`], so that the snapshot lacks its pages.
    is_commit_deferred: bool,
    /// A query continues after one of its functions has committed, so it stays interruptible.
    pub is_running_query: bool,
    /// A transaction that only removes data commits even at the tenant's storage quota.
    pub may_add_data: bool,
    /// Whether the next commit changes `sqlite_schema` and keeps the cookie.
    pub has_schema_edit: bool,
}

impl Transaction {
    /// Boxed, because each future that passes a transaction on would hold two copies of it.
    pub fn new(
        snapshot: Snapshot,
        write_access: Option<WriteAccess>,
        scratch_space: Arc<ScratchSpace>,
    ) -> Box<Self> {
        let page_size = snapshot.get_info().layout.page_size as usize;
        let tenant_id = snapshot.get_tenant_id();
        let mut transaction = Box::new(Self {
            snapshot,
            write_access,
            busy_timeout: Duration::ZERO,
            read_ahead: ReadAhead::new(scratch_space.clone()),
            dirty_pages: DirtyPages::new(scratch_space, tenant_id, page_size),
            size_bytes: 0,
            visible_page_count: 0,
            is_scratch: false,
            is_writer: false,
            has_conflict: false,
            is_committed: false,
            is_commit_deferred: false,
            is_running_query: false,
            may_add_data: false,
            has_schema_edit: false,
        });
        transaction.discard_writes();
        transaction.watch_progress(&Interrupt::default());
        transaction
    }

    /// The check succeeds while a storage read stalls, and once `interrupt` or the calling task is stopped.
    pub fn create_stall_check(&self, interrupt: Interrupt) -> impl Fn() -> bool + use<> {
        let (snapshot, task) = (self.snapshot.clone(), get_current_task());
        move || {
            snapshot.has_stalled_read() || interrupt.check_request().is_err() || task.is_cancelled()
        }
    }

    /// Applies [`Self::create_stall_check`] to the transaction's lock, if it has one.
    pub fn watch_progress(&self, interrupt: &Interrupt) {
        if let Some(lock) = self.write_access.as_ref().and_then(|access| access.lock.as_ref()) {
            lock.set_stall_check(self.create_stall_check(interrupt.clone()));
        }
    }

    /// After a commit, describes the position of that commit.
    pub fn get_info(&self) -> &SnapshotInfo {
        self.snapshot.get_info()
    }

    pub fn get_tenant_id(&self) -> TenantId {
        self.snapshot.get_tenant_id()
    }

    /// The LSN of a speculative snapshot does not identify its pages.
    pub fn is_speculative(&self) -> bool {
        self.snapshot.is_speculative()
    }

    /// Returns `false` once the commit has begun.
    pub fn is_speculation_expired(&self) -> bool {
        let deadline = self.write_access.as_ref().and_then(|access| access.speculation_deadline);
        deadline.is_some_and(|deadline| Instant::now() >= deadline)
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// Returns `None` if the file has no valid header.
    pub fn read_header(&mut self) -> SqlResult<Option<SqliteHeader>> {
        let mut header = [0; HEADER_BYTES];
        self.read_at(&mut header, 0)?;
        Ok(SqliteHeader::parse(&header).ok())
    }

    /// Returns the file's size in bytes, without those that follow the page count of its header.
    pub fn read_database_size(&mut self) -> SqlResult<u64> {
        let header_size_bytes = self.read_header()?.and_then(|header| header.get_size_bytes());
        Ok(header_size_bytes.unwrap_or(u64::MAX).min(self.size_bytes))
    }

    pub fn get_page_size(&self) -> usize {
        self.get_info().layout.page_size as usize
    }

    pub fn discard_writes(&mut self) {
        self.visible_page_count = self.get_info().attributes.page_count;
        self.dirty_pages.clear(self.visible_page_count);
        self.size_bytes = u64::from(self.visible_page_count) * self.get_page_size() as u64;
    }

    pub fn read_at(&mut self, buffer: &mut [u8], offset: u64) -> SqlResult<()> {
        self.read_range(buffer, offset, Self::read_page)
    }

    /// Like [`Self::read_at`], without the transaction's writes.
    pub fn read_snapshot_at(&mut self, buffer: &mut [u8], offset: u64) -> SqlResult<()> {
        self.read_range(buffer, offset, Self::read_snapshot_page)
    }

    /// Like [`Self::read_snapshot_at`], and also without the transaction's truncations.
    pub fn read_original_at(&mut self, buffer: &mut [u8], offset: u64) -> SqlResult<()> {
        self.read_range(buffer, offset, |this, page_number| {
            (page_number < this.get_info().attributes.page_count)
                .then(|| this.read_ahead.read_page(&this.snapshot, page_number))
                .transpose()
        })
    }

    fn read_range(
        &mut self,
        buffer: &mut [u8],
        offset: u64,
        read_page: impl Fn(&mut Self, PageNumber) -> SqlResult<Option<Bytes>>,
    ) -> SqlResult<()> {
        for (page_number, page_range, buffer_range) in
            split_by_page(offset, buffer.len(), self.get_page_size())
        {
            match read_page(self, page_number)? {
                Some(page) => buffer[buffer_range].copy_from_slice(&page[page_range]),
                None => buffer[buffer_range].fill(0),
            }
        }
        Ok(())
    }

    pub fn write_at(&mut self, bytes: &[u8], offset: u64) -> SqlResult<()> {
        let (page_size, end) = (self.get_page_size(), offset + bytes.len() as u64);
        if end.div_ceil(page_size as u64) >= u64::from(PageNumber::MAX) {
            let message = format!("a database of {end} bytes exceeds the size limit");
            return Err(SqlError::from_result_code(ffi::SQLITE_FULL, message));
        }
        for (page_number, page_range, source_range) in split_by_page(offset, bytes.len(), page_size)
        {
            let page = if page_range.len() == page_size {
                Bytes::copy_from_slice(&bytes[source_range])
            } else {
                let mut page =
                    self.read_page(page_number)?.map_or_else(|| vec![0; page_size], Vec::from);
                page[page_range].copy_from_slice(&bytes[source_range]);
                page.into()
            };
            self.dirty_pages.write_page(page_number, page)?;
        }
        self.size_bytes = self.size_bytes.max(end);
        // A deletion's stage needs the storage reserve, and a speculative transaction is repeated if it is large.
        if let Some(access) = &self.write_access
            && self.is_writer
            && self.may_add_data
            && !self.is_speculative()
        {
            self.dirty_pages.stage_early_pages(&self.snapshot, access.branch.principal);
        }
        Ok(())
    }

    pub fn truncate(&mut self, size_bytes: u64) -> SqlResult<()> {
        if size_bytes < self.size_bytes {
            let page_size = self.get_page_size() as u64;
            let page_count = size_bytes.div_ceil(page_size);
            let tail = vec![0; (page_count * page_size - size_bytes) as usize];
            self.write_at(&tail, size_bytes)?;
            self.dirty_pages.truncate(page_count as PageNumber);
            self.visible_page_count = self.visible_page_count.min(page_count as PageNumber);
            self.size_bytes = size_bytes;
        }
        Ok(())
    }

    /// Returns `None` for a page of zeros.
    fn read_page(&mut self, page_number: PageNumber) -> SqlResult<Option<Bytes>> {
        match self.dirty_pages.read_page(page_number)? {
            None => self.read_snapshot_page(page_number),
            page => Ok(page),
        }
    }

    fn read_snapshot_page(&mut self, page_number: PageNumber) -> SqlResult<Option<Bytes>> {
        if self.is_commit_deferred {
            return Err(SqlError::create_interrupt());
        }
        (page_number < self.visible_page_count)
            .then(|| self.read_ahead.read_page(&self.snapshot, page_number))
            .transpose()
    }

    /// Takes the branch lock unless the lookup already has. Fails if the snapshot is not the head.
    pub fn begin_write(&mut self) -> SqlResult<()> {
        if self.is_scratch {
            return Ok(());
        }
        let info = *self.get_info();
        let Some(access) = self.write_access.as_mut().filter(|_| info.is_writable) else {
            let message = "attempt to write a readonly database";
            return Err(SqlError::from_result_code(ffi::SQLITE_READONLY, message));
        };
        if access.lock.is_none() {
            let request = access.client.lock_same_branch(&access.branch, &info, self.busy_timeout);
            let (head, lock) =
                coroutine::block_until_interrupted(request)?.map_err(convert_lock_error)?;
            if head.get_info().lsn != info.lsn {
                return Err(self.record_conflict());
            }
            access.lock = Some(lock);
            self.watch_progress(coroutine::get_active_interrupt()?);
        }
        self.is_writer = true;
        Ok(())
    }

    /// Publishes the writes. `may_change_schema` forces a new tag although the header is unchanged, and
    /// stores the header's change counter, by which the extension recognizes its next commit.
    pub fn commit(&mut self, may_change_schema: bool) -> SqlResult<()> {
        let base_attributes = self.get_info().attributes;
        if self.dirty_pages.is_empty() && self.visible_page_count == base_attributes.page_count {
            return Ok(());
        }
        if self.is_speculative() {
            self.check_speculative_commit()?;
        }
        let changes_schema =
            may_change_schema || base_attributes.engine_tag == 0 || self.has_new_header()?;
        let attributes = TimelineAttributes {
            page_count: self.size_bytes.div_ceil(self.get_page_size() as u64) as PageNumber,
            engine_tag: if std::mem::take(&mut self.has_schema_edit) {
                generate_import_tag(base_attributes.engine_tag)
            } else if changes_schema {
                generate_tag(base_attributes.engine_tag)
            } else {
                base_attributes.engine_tag
            },
        };
        let regrown_pages =
            self.visible_page_count..base_attributes.page_count.min(attributes.page_count);
        let Some(WriteAccess { client, branch, key_id, lock, commit_slot, .. }) =
            self.write_access.take()
        else {
            return Err(error!(Internal, "SQLite committed a read-only transaction").into());
        };
        // The connection would return to the pool under the tag of the snapshot.
        if changes_schema && commit_slot.is_some() {
            return Err(SqlError::create_interrupt());
        }

        if !may_change_schema {
            self.omit_counter_change()?;
        }
        let mut discards = self.dirty_pages.choose_discards()?;
        discards.extend((!regrown_pages.is_empty()).then_some(regrown_pages));
        let mut builder = self.prepare_builder(branch.principal, discards)?;
        builder.set_signing_key(key_id);
        if let Some(slot) = commit_slot {
            slot.store_commit(DeferredCommit { builder, attributes, lock });
            self.discard_writes();
            (self.is_committed, self.is_commit_deferred) = (true, true);
            return Ok(());
        }
        self.snapshot = match coroutine::block_on(builder.commit(attributes, lock))? {
            Ok(snapshot) => snapshot,
            Err(error) if error.code == ErrorCode::HeadMoved => return Err(self.record_conflict()),
            Err(error) => return Err(error.into()),
        };
        self.read_ahead.clear();
        self.discard_writes();
        self.is_committed = true;
        // A function such as FTS4's `optimize()` can commit several times in one statement.
        self.write_access = Some(WriteAccess {
            client,
            branch,
            key_id,
            lock: None,
            speculation_deadline: None,
            commit_slot: None,
        });
        Ok(())
    }

    /// Returns a builder that has all written pages, and whose chunks are durable.
    fn prepare_builder(
        &mut self,
        principal: Principal,
        discards: Vec<PageRange>,
    ) -> SqlResult<CommitBuilder> {
        let early_stage = self.dirty_pages.take_early_stage();
        let mut add_pages = |mut builder: CommitBuilder, staged_pages| {
            self.dirty_pages.drain_into(&mut builder, &discards, &staged_pages)?;
            coroutine::block_until_interrupted(builder.prepare_commit())??;
            Ok(builder)
        };
        // The early stage may have failed long ago, so a failure at its commit only causes a new stage.
        if let Some((stage, staged_pages)) = early_stage
            && let Ok(mut builder) = coroutine::block_until_interrupted(stage.finish())?
        {
            builder.set_discards(discards.clone());
            if let Ok(builder) = add_pages(builder, staged_pages) {
                return Ok(builder);
            }
        }
        let mut builder = CommitBuilder::new(self.snapshot.clone(), principal, discards.clone());
        if !self.may_add_data {
            builder.allow_storage_reserve();
        }
        add_pages(builder, RoaringBitmap::new())
    }

    /// Fails before the tenant is charged for a commit that has lost its turn, or would lose it while it is sent.
    /// The session then repeats the transaction under the branch lock.
    fn check_speculative_commit(&self) -> SqlResult<()> {
        let lock = self.write_access.as_ref().and_then(|access| access.lock.as_ref());
        let max_page_count = MAX_SPECULATIVE_BYTES / self.get_page_size();
        match lock.is_some_and(BranchLock::has_lost_turn)
            || self.dirty_pages.list_page_numbers().nth(max_page_count).is_some()
        {
            true => Err(SqlError::create_interrupt()),
            false => Ok(()),
        }
    }

    fn has_new_header(&mut self) -> SqlResult<bool> {
        let mut header = [0; HEADER_BYTES];
        self.read_at(&mut header, 0)?;
        let base_page = self.read_ahead.read_page(&self.snapshot, 0)?;
        let is_changed = |field: Range<usize>| base_page.get(field.clone()) != header.get(field);
        Ok(SCHEMA_HEADER_FIELDS.into_iter().any(is_changed))
    }

    fn omit_counter_change(&mut self) -> SqlResult<()> {
        let Some(page) = self.dirty_pages.read_page(0)?.filter(|_| self.visible_page_count > 0)
        else {
            return Ok(());
        };
        let base_page = self.read_ahead.read_page(&self.snapshot, 0)?;
        let [counter, copy] = COUNTER_HEADER_FIELDS;
        let other_ranges = [0..counter.start, counter.end..copy.start, copy.end..page.len()];
        if other_ranges.into_iter().all(|range| page[range.clone()] == base_page[range]) {
            self.dirty_pages.remove_page(0);
        }
        Ok(())
    }

    pub fn record_conflict(&mut self) -> SqlError {
        self.has_conflict = true;
        let message = format!(
            "database is locked: another transaction committed after this one read lsn={}",
            self.get_info().lsn
        );
        SqlError::from_result_code(ffi::SQLITE_BUSY, message)
    }
}

pub(crate) fn convert_lock_error(error: Error) -> SqlError {
    match error.code {
        ErrorCode::LockTimeout => {
            SqlError::from_result_code(ffi::SQLITE_BUSY, format!("database is locked: {error}"))
        }
        _ => error.into(),
    }
}
