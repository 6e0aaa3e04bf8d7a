//! Serves a branch as a file to SQLite in another process. See [`pagefork_sqlite_format::file_protocol`].
//!
//! The client is not trusted: it can write any bytes. Every commit therefore gets a new `engine_tag`,
//! so no connection of a query node keeps a schema across it.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use pagefork_executor::set_task_priority;
use pagefork_protocol::{
    lookup::SnapshotInfo,
    tenant::{Engine, Position},
};
use pagefork_scheduler::Priority;
use pagefork_sqlite_format::{
    file_protocol::{
        FileOperation, FileRequest, FileResponse, FileSnapshot, MAX_READ_BYTES,
        VALIDATION_INTERVAL, join_index_list,
    },
    free_space::FreeSpace,
    header::{HEADER_BYTES, SCHEMA_COOKIE, SqliteHeader},
};
use pagefork_store_client::{BranchAddress, BranchLock, Snapshot};
use pagefork_types::{ErrorCode, Result, ensure, error, mix_bits};
use roaring::RoaringBitmap;
use rusqlite::ffi;
use tokio::time::{self, Instant};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Interrupt, RowVisitor, SqlError, SqlResult, SqliteEngine,
    context::ContextPointer,
    coroutine,
    database_file::{Transaction, WriteAccess},
    engine_tag::IMPORT_COUNTER,
    erasure::{erase_free_space, read_base_free_space, read_free_space},
    file_connection::FileConnection,
    full_text_writes::WrittenRanges,
    index_repair::rebuild_stale_indexes,
    schema_edits::SchemaPages,
    version_dependent_indexes::{IndexScan, VersionDependentIndexes, create_version_error},
};

/// SQLite's busy handler does not count this wait, and retries about twelve times a second.
const LOCK_WAIT_DURATION: Duration = Duration::from_millis(25);
const LOCK_QUEUE_TIMEOUT: Duration = Duration::from_secs(600);
/// The B-tree of a corrupt schema can have an almost endless scan. The extension waits no longer than this.
const SCHEMA_READ_TIMEOUT: Duration = Duration::from_secs(120);
/// A lookup that fails in an outage delays the reads by this much, once in each `OUTAGE_VALIDATION_INTERVAL`.
const VALIDATION_TIMEOUT: Duration = Duration::from_secs(2);
const OUTAGE_VALIDATION_INTERVAL: Duration = Duration::from_secs(10);
const MAX_CHANGED_RANGES: usize = 4096;
/// Of the header field in which each commit stores the version of its SQLite.
const VERSION_NUMBER_OFFSET: usize = 96;

/// The file ID and the schema cookie.
type SchemaKey = ((u64, u64), [u8; 4]);

enum LockRequest {
    Waiting(AbortOnDropHandle<Result<(Snapshot, BranchLock)>>),
    /// With the head at that time.
    Granted(SnapshotInfo, BranchLock),
}

pub struct FileSession {
    engine: SqliteEngine,
    branch: Arc<BranchAddress>,
    key_id: Option<u64>,
    position: Position,
    context: ContextPointer,
    transaction: Option<Box<Transaction>>,
    /// Outlives the transaction that got `Busy`.
    lock_request: Option<LockRequest>,
    /// See [`Self::observe_lock`].
    lock_flag: Arc<AtomicBool>,
    /// Whether a lock has shown that the transaction's snapshot is not the head, so that it can never write.
    is_snapshot_outdated: bool,
    /// When a validation must next look the branch up, or the error of a lookup that did not find it.
    validation_time: Result<Instant>,
    /// The position whose bytes the client may have cached.
    client_position: Option<SnapshotInfo>,
    /// The pages that commits have erased since the last snapshot. The client has cached the bytes that it sent.
    erased_pages: RoaringBitmap,
    /// Of a write, which has left the transaction incomplete.
    write_error: Option<SqlError>,
    /// The first trunk of the freelist when the lock was taken.
    base_free_space: Option<FreeSpace>,
    /// Of the schema that `dependent_indexes` describes.
    schema_key: Option<SchemaKey>,
    dependent_indexes: Arc<VersionDependentIndexes>,
    schema_pages: SchemaPages,
    /// Since the lock was taken.
    written_ranges: WrittenRanges,
}

impl Drop for FileSession {
    fn drop(&mut self) {
        // SAFETY: the session owns the context, and no call is running.
        drop(unsafe { Box::from_raw(self.context.as_ptr()) });
    }
}

impl SqliteEngine {
    /// Performs no I/O. A session at any position but `Position::Head` is read-only. `key_id` is that of the key
    /// that signed the token.
    pub fn open_file_session(
        &self,
        branch: BranchAddress,
        key_id: Option<u64>,
        position: Position,
    ) -> FileSession {
        FileSession {
            engine: self.clone(),
            context: ContextPointer::allocate(&self.0.scratch_space, branch.tenant_id),
            branch: Arc::new(branch),
            key_id,
            position,
            transaction: None,
            lock_request: None,
            lock_flag: Arc::default(),
            is_snapshot_outdated: false,
            validation_time: Ok(Instant::now()),
            client_position: None,
            erased_pages: RoaringBitmap::new(),
            write_error: None,
            base_free_space: None,
            schema_key: None,
            dependent_indexes: Arc::default(),
            schema_pages: SchemaPages::default(),
            written_ranges: WrittenRanges::default(),
        }
    }

    /// Returns a session whose transaction on `snapshot` cannot commit.
    pub(crate) fn open_scratch_file(
        &self,
        branch: BranchAddress,
        snapshot: Snapshot,
    ) -> FileSession {
        let mut session = self.open_file_session(branch, None, Position::Head);
        let transaction = Transaction::new(snapshot, None, self.0.scratch_space.clone());
        session.transaction.insert(transaction).is_scratch = true;
        session
    }
}

impl FileSession {
    /// Returns `None` for an operation that has no response.
    pub async fn handle_request(
        &mut self,
        request: FileRequest,
    ) -> Option<SqlResult<FileResponse>> {
        let response = self.apply_request(request).await;
        let access = self.transaction.as_ref().and_then(|it| it.write_access.as_ref());
        self.lock_flag.store(access.is_some_and(|it| it.lock.is_some()), Ordering::Relaxed);
        response
    }

    /// Returns a flag that shows whether the transaction holds the branch lock.
    pub fn observe_lock(&self) -> Arc<AtomicBool> {
        self.lock_flag.clone()
    }

    async fn apply_request(&mut self, request: FileRequest) -> Option<SqlResult<FileResponse>> {
        let FileRequest { writes, operation } = request;
        if !writes.is_empty() {
            let mut written_ranges = std::mem::take(&mut self.written_ranges);
            self.modify_file(|transaction| {
                writes.iter().try_for_each(|(offset, bytes)| {
                    coroutine::yield_if_due()?;
                    if *offset > transaction.get_size_bytes() {
                        return Err(
                            error!(InvalidArgument, "offset={offset} is past the end").into()
                        );
                    }
                    written_ranges.add_write(*offset, bytes.len());
                    transaction.write_at(bytes, *offset)
                })
            })
            .await;
            self.written_ranges = written_ranges;
        }
        match operation {
            FileOperation::Begin => return Some(self.begin_transaction().await),
            FileOperation::VALIDATE_BRANCH => return Some(self.validate_branch().await),
            FileOperation::Read { offset, length } => {
                return Some(self.read_at(offset, length).await);
            }
            FileOperation::Lock => return Some(self.lock_branch().await),
            FileOperation::Commit => return Some(self.commit().await),
            FileOperation::Write => {}
            FileOperation::Truncate { size_bytes } => {
                self.modify_file(move |transaction| transaction.truncate(size_bytes)).await;
            }
            FileOperation::Rollback => {
                self.write_error = None;
                if let Some(transaction) = &mut self.transaction {
                    transaction.discard_writes();
                    transaction.write_access = None;
                }
            }
            FileOperation::End => (self.transaction, self.write_error) = (None, None),
        }
        None
    }

    /// Returns `None` outside a transaction.
    pub fn is_throwaway(&self) -> Option<bool> {
        self.transaction.as_ref().map(|transaction| transaction.get_info().is_throwaway)
    }

    pub fn has_transaction(&self) -> bool {
        self.transaction.is_some()
    }

    pub fn has_lock_request(&self) -> bool {
        self.lock_request.is_some()
    }

    /// Leaves the lock's queue, for a client that has not retried after `Busy`.
    pub fn cancel_lock_request(&mut self) {
        self.lock_request = None;
    }

    /// Lets other writers proceed. If one commits, this session's transaction cannot.
    pub fn release_lock(&mut self) {
        if let Some(access) = self.transaction.as_mut().and_then(|it| it.write_access.as_mut()) {
            access.lock = None;
        }
        self.lock_flag.store(false, Ordering::Relaxed);
    }

    async fn begin_transaction(&mut self) -> SqlResult<FileResponse> {
        (self.transaction, self.write_error) = (None, None);
        self.is_snapshot_outdated = false;
        let snapshot =
            self.engine.0.client.open_statement_snapshot(&self.branch, self.position).await?;
        check_engine(&snapshot)?;
        self.validation_time = Ok(Instant::now() + VALIDATION_INTERVAL);
        let info = *snapshot.get_info();
        let page_size = u64::from(info.layout.page_size);
        let erased_ranges =
            std::mem::take(&mut self.erased_pages).into_iter().map(|number| number..number + 1);
        let changed_ranges = (self.client_position.replace(info))
            .filter(|previous| previous.timeline.id == info.timeline.id)
            .and_then(|previous| snapshot.list_changed_pages(previous.lsn))
            .map(|ranges| Vec::from_iter(ranges.into_iter().chain(erased_ranges)))
            .filter(|ranges| ranges.len() <= MAX_CHANGED_RANGES)
            .map(|ranges| {
                let get_offset = |page_number| u64::from(page_number) * page_size;
                ranges.iter().map(|range| get_offset(range.start)..get_offset(range.end)).collect()
            });
        let transaction = Transaction::new(snapshot, None, self.engine.0.scratch_space.clone());
        if let Some(LockRequest::Granted(_, lock)) = &self.lock_request {
            lock.set_stall_check(transaction.create_stall_check(Interrupt::default()));
        }
        self.transaction = Some(transaction);
        // With a size above the header's, SQLite would extend the file again after the commit has truncated it.
        let size_bytes = (self.run_call(Transaction::read_database_size).await)
            .inspect_err(|_| (self.transaction, self.client_position) = (None, None))?;
        let snapshot = FileSnapshot {
            file_id: (
                self.branch.tenant_id.0,
                mix_bits(info.timeline.id.0) ^ (info.attributes.engine_tag & IMPORT_COUNTER),
            ),
            lsn: info.lsn.0,
            size_bytes,
            is_writable: info.is_writable && self.position == Position::Head,
            changed_ranges,
        };
        // The client gets no `changed_ranges` if this fails.
        (self.update_dependent_indexes(snapshot.file_id).await)
            .inspect_err(|_| (self.transaction, self.client_position) = (None, None))?;
        if self.dependent_indexes.indexes.is_empty() {
            return Ok(FileResponse::Begun(snapshot));
        }
        let VersionDependentIndexes { indexes, tables, .. } = &*self.dependent_indexes;
        let (version_number, indexes) =
            (rusqlite::version_number(), join_index_list(indexes, tables));
        Ok(FileResponse::BegunWithIndexes { snapshot, version_number, indexes })
    }

    async fn update_dependent_indexes(&mut self, file_id: (u64, u64)) -> SqlResult<()> {
        let schema_key = Some((file_id, self.read_header_field(SCHEMA_COOKIE.start).await?));
        if self.schema_key != schema_key {
            self.dependent_indexes = self.list_dependent_indexes().await?;
            self.schema_key = schema_key;
        }
        Ok(())
    }

    async fn read_header_field(&mut self, offset: usize) -> SqlResult<[u8; 4]> {
        let mut field = [0; 4];
        self.run_call(|transaction| transaction.read_at(&mut field, offset as u64)).await?;
        Ok(field)
    }

    /// Reads the schema with the transaction's writes. A corrupt one has no such index.
    async fn list_dependent_indexes(&mut self) -> SqlResult<Arc<VersionDependentIndexes>> {
        let mut scan = IndexScan::default();
        let query = time::timeout(SCHEMA_READ_TIMEOUT, self.run_query(IndexScan::QUERY, &mut scan));
        let result = query.await.map_err(|_| {
            error!(Unavailable, "the schema was not read within {SCHEMA_READ_TIMEOUT:?}")
        })?;
        match result {
            Ok(())
            | Err(SqlError::Sql {
                code: "SQLITE_CORRUPT" | "SQLITE_NOTADB" | "SQLITE_ERROR" | "SQLITE_TOOBIG",
                ..
            }) => Ok(Arc::new(scan.result)),
            Err(error) => Err(error),
        }
    }

    /// Runs `sql` on the file with the transaction's writes. Cancelling it ends the transaction.
    pub(crate) async fn run_query(
        &mut self,
        sql: &str,
        visitor: &mut impl RowVisitor,
    ) -> SqlResult<()> {
        let engine = self.engine.clone();
        let transaction = self.transaction.take().expect("the caller has read the file");
        // This setting skips the objects that this version of SQLite cannot parse.
        let mut connection = FileConnection::open(&engine, transaction, "writable_schema").await?;
        let result = connection.run_statement(sql, visitor).await;
        self.transaction = connection.into_transaction();
        result
    }

    /// Applies [`rebuild_stale_indexes`] to a scratch file.
    pub(crate) async fn repair_indexes(&mut self) -> SqlResult<bool> {
        let engine = self.engine.clone();
        let transaction = self.transaction.take().expect("the caller has written the file");
        // The checks would report violations, which are no reason to keep a stale index.
        let mut connection =
            FileConnection::open(&engine, transaction, "ignore_check_constraints").await?;
        let result = rebuild_stale_indexes(&mut connection).await;
        self.transaction = connection.into_transaction();
        result
    }

    /// Fails if another version of SQLite has created a version-dependent index in the transaction, or
    /// written to a full-text table. It cannot read the root page of any other such index, and so cannot
    /// write to it. This version must not index another's stored values. Returns `schema_key` and
    /// `dependent_indexes` for after the commit.
    async fn check_dependent_indexes(
        &mut self,
    ) -> SqlResult<(Option<SchemaKey>, Arc<VersionDependentIndexes>)> {
        let cookie = self.read_header_field(SCHEMA_COOKIE.start).await?;
        let client_version =
            i32::from_be_bytes(self.read_header_field(VERSION_NUMBER_OFFSET).await?);
        let mut indexes = self.dependent_indexes.clone();
        let has_node_version = client_version == rusqlite::version_number();
        let schema_key = self.schema_key.map(|(file_id, _)| (file_id, cookie));
        if schema_key != self.schema_key {
            indexes = self.list_dependent_indexes().await?;
            if has_node_version {
                let names = indexes.list_new_table_indexes(&self.dependent_indexes);
                Box::pin(self.check_stored_columns(&names)).await?;
            } else if let Some(subject) = indexes.find_new_index(&self.dependent_indexes) {
                return Err(create_version_error(&subject, client_version));
            }
        }
        if has_node_version {
            return Ok((schema_key, indexes));
        }
        let (ranges, tables) =
            (std::mem::take(&mut self.written_ranges), &indexes.full_text_tables);
        if !tables.is_empty()
            && let Some(table) = self.run_call(|it| ranges.find_written_table(it, tables)).await?
        {
            let subject = format!("full-text table {:?}", table.name);
            return Err(create_version_error(&subject, client_version));
        }
        Ok((schema_key, indexes))
    }

    async fn check_stored_columns(&mut self, index_names: &[&str]) -> SqlResult<()> {
        if index_names.is_empty() {
            return Ok(());
        }
        let engine = self.engine.clone();
        let transaction = self.transaction.take().expect("the caller has read the file");
        let mut connection = FileConnection::open(&engine, transaction, "writable_schema").await?;
        let result = connection.check_stored_columns(index_names).await;
        self.transaction = connection.into_transaction();
        result
    }

    async fn read_at(&mut self, offset: u64, length: u32) -> SqlResult<FileResponse> {
        if length > MAX_READ_BYTES {
            return Err(error!(TooLarge, "length={length} exceeds {MAX_READ_BYTES}").into());
        }
        self.run_call(move |transaction| {
            let mut bytes = vec![0; length as usize];
            let available_bytes = transaction.get_size_bytes().saturating_sub(offset);
            transaction
                .read_at(&mut bytes[..available_bytes.min(length.into()) as usize], offset)?;
            Ok(FileResponse::Data(bytes.into()))
        })
        .await
    }

    /// Fails once the branch has been reset or deleted. In an outage of the log, the snapshot stays readable.
    async fn validate_branch(&mut self) -> SqlResult<FileResponse> {
        use ErrorCode::{PositionNotRetained, TenantNotFound, TimelineReplaced};
        if let Some(info) = self.transaction.as_ref().map(|it| *it.get_info())
            && self.validation_time.as_ref().is_ok_and(|time| Instant::now() >= *time)
        {
            let lookup = self.engine.0.client.open_same_branch(&self.branch, &info);
            self.validation_time = match Box::pin(time::timeout(VALIDATION_TIMEOUT, lookup)).await {
                Ok(Err(error))
                    if matches!(
                        error.code,
                        TimelineReplaced | PositionNotRetained | TenantNotFound
                    ) =>
                {
                    Err(error)
                }
                Ok(_) => Ok(Instant::now() + VALIDATION_INTERVAL),
                Err(_) => Ok(Instant::now() + OUTAGE_VALIDATION_INTERVAL),
            };
        }
        Ok(self.validation_time.clone().map(|_| FileResponse::Data(Bytes::new()))?)
    }

    async fn lock_branch(&mut self) -> SqlResult<FileResponse> {
        let info = *self.get_transaction()?.get_info();
        if !info.is_writable || self.position != Position::Head {
            return Err(create_read_only_error());
        }
        if self.is_snapshot_outdated {
            self.lock_request = None;
            self.engine.0.client.open_same_branch(&self.branch, &info).await?;
            return Ok(FileResponse::Busy);
        }
        let has_earlier_request = self.lock_request.is_some();
        let mut result = self.wait_for_lock().await.transpose();
        // That request can precede a reset or an undelete which the snapshot follows.
        let get_identity = |info: &SnapshotInfo| (info.timeline.id, info.undelete_lsn);
        let is_outdated = |result: &mut Result<(SnapshotInfo, _)>| {
            !result.as_ref().is_ok_and(|(head, _)| get_identity(head) == get_identity(&info))
        };
        if has_earlier_request && result.take_if(is_outdated).is_some() {
            result = self.wait_for_lock().await.transpose();
        }
        let Some(result) = result else { return Ok(FileResponse::Busy) };
        let head = result.as_ref().map(|(head, _)| head);
        self.engine.0.client.check_same_branch(self.branch.tenant_id, &info, head).await?;
        let (head, lock) = result?;
        if head.lsn > info.lsn {
            self.is_snapshot_outdated = true;
            self.lock_request = Some(LockRequest::Granted(head, lock));
            return Ok(FileResponse::Busy);
        }
        lock.set_stall_check(self.get_transaction()?.create_stall_check(Interrupt::default()));
        self.written_ranges = WrittenRanges::default();
        let mut is_first_trunk = true;
        let should_read_trunk = move |_: &Transaction, _| std::mem::take(&mut is_first_trunk);
        self.base_free_space =
            self.run_call(|transaction| read_free_space(transaction, should_read_trunk)).await?;
        let (client, branch) = (self.engine.0.client.clone(), self.branch.clone());
        self.get_transaction()?.write_access = Some(WriteAccess {
            client,
            branch,
            key_id: self.key_id,
            lock: Some(lock),
            speculation_deadline: None,
            commit_slot: None,
        });
        Ok(FileResponse::Locked)
    }

    /// Returns the head with the lock, or `None` if another writer still holds it.
    async fn wait_for_lock(&mut self) -> Result<Option<(SnapshotInfo, BranchLock)>> {
        let result = match self.lock_request.take() {
            Some(LockRequest::Granted(head, lock)) => return Ok(Some((head, lock))),
            // The leader times this wait, so that a slow network does not look like another writer.
            None => self.engine.0.client.lock_branch(&self.branch, LOCK_WAIT_DURATION).await,
            Some(LockRequest::Waiting(mut task)) => {
                let Ok(result) = time::timeout(LOCK_WAIT_DURATION, &mut task).await else {
                    self.lock_request = Some(LockRequest::Waiting(task));
                    return Ok(None);
                };
                result.map_err(|cause| error!(Internal, "the lock request failed: {cause}"))?
            }
        };
        match result {
            Err(error) if error.code == ErrorCode::LockTimeout => {
                let (client, branch) = (self.engine.0.client.clone(), self.branch.clone());
                let request = async move { client.lock_branch(&branch, LOCK_QUEUE_TIMEOUT).await };
                self.lock_request =
                    Some(LockRequest::Waiting(AbortOnDropHandle::new(tokio::spawn(request))));
                Ok(None)
            }
            result => result.map(|(head, lock)| Some((*head.get_info(), lock))),
        }
    }

    async fn commit(&mut self) -> SqlResult<FileResponse> {
        let (schema_key, indexes) =
            self.check_dependent_indexes().await.inspect_err(|_| self.transaction = None)?;
        let base_free_space = self.base_free_space.take().unwrap_or_default();
        let mut schema_pages = std::mem::take(&mut self.schema_pages);
        let commit = self.run_call(|transaction| {
            if transaction.write_access.is_none() {
                return Err(create_read_only_error());
            }
            if transaction.get_size_bytes() > 0 {
                let mut header = [0; HEADER_BYTES];
                transaction.read_at(&mut header, 0)?;
                if SqliteHeader::parse(&header)?.is_wal_mode() {
                    return Err(error!(InvalidArgument, "a branch cannot be in WAL mode").into());
                }
            }
            let SnapshotInfo { attributes, layout, .. } = *transaction.get_info();
            let base_bytes = u64::from(attributes.page_count) * u64::from(layout.page_size);
            transaction.may_add_data = transaction.get_size_bytes() > base_bytes;
            transaction.has_schema_edit = schema_pages.has_edit(transaction)?;
            transaction.dirty_pages.change_log = Some(RoaringBitmap::new());
            if let Some(base) = read_base_free_space(transaction, base_free_space)? {
                erase_free_space(transaction, Some(&base))?;
            }
            let erased_pages = transaction.dirty_pages.change_log.take().unwrap_or_default();
            transaction.commit(true)?;
            transaction.write_access = None;
            Ok((*transaction.get_info(), erased_pages))
        });
        // A failed commit has consumed some of the writes.
        let (info, erased_pages) = commit.await.inspect_err(|_| self.transaction = None)?;
        (self.client_position, self.schema_pages) = (Some(info), schema_pages);
        self.erased_pages |= erased_pages;
        (self.schema_key, self.dependent_indexes) = (schema_key, indexes);
        Ok(FileResponse::Committed { lsn: info.lsn.0 })
    }

    async fn modify_file(&mut self, modify: impl FnOnce(&mut Transaction) -> SqlResult<()> + Send) {
        let result = self.run_call(|transaction| match transaction.write_access {
            Some(_) => modify(transaction),
            None => Err(create_read_only_error()),
        });
        self.write_error = result.await.err();
    }

    /// Runs `function` on a coroutine, on which the transaction can wait for pages.
    pub(crate) async fn run_call<T: Send>(
        &mut self,
        function: impl FnOnce(&mut Transaction) -> SqlResult<T> + Send,
    ) -> SqlResult<T> {
        let (engine, context) = (self.engine.clone(), self.context);
        let (mut runner, transaction) =
            (engine.0.stacks.create_runner().await?, self.get_transaction()?);
        set_task_priority(Priority::from_protection(transaction.get_info().is_protected));
        // SAFETY: the session owns the context, and `function` runs only what a VFS callback runs.
        let result = unsafe { runner.run_call(context, || function(transaction)) }.await;
        // The client may now stay idle.
        transaction.read_ahead.finish_statement();
        result
    }

    fn get_transaction(&mut self) -> SqlResult<&mut Transaction> {
        self.write_error.clone().map_or(Ok(()), Err)?;
        (self.transaction.as_deref_mut())
            .ok_or_else(|| error!(InvalidArgument, "no transaction is open").into())
    }
}

fn create_read_only_error() -> SqlError {
    SqlError::from_result_code(ffi::SQLITE_READONLY, "attempt to write a readonly database")
}

pub(crate) fn check_engine(snapshot: &Snapshot) -> Result<()> {
    ensure!(
        snapshot.get_info().engine == Engine::Sqlite,
        InvalidArgument,
        "this tenant's engine is postgres, so its branches are not SQLite files"
    );
    Ok(())
}
