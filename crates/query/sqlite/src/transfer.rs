//! Copies a whole database file into or out of a branch, with memory that depends only on its long rows.
//!
//! Invariants:
//! - An import's data is one commit, which is sent only after the whole file has arrived, and has zeros in
//!   its free space. An upload's stale indexes are rebuilt before it.
//! - An export reads one snapshot, which holds a lease until the stream is dropped.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use pagefork_executor::yield_after_slice;
use pagefork_protocol::{
    record::IdempotencyKey,
    storage::MAX_PAGES_PER_READ,
    tenant::{Position, TimelineAttributes},
};
use pagefork_sqlite_format::{
    free_space::FreeSpace,
    header::{HEADER_BYTES, SqliteHeader, check_completeness},
};
use pagefork_store_client::{BranchAddress, BranchLock, Snapshot};
use pagefork_types::{Lsn, PageNumber, Result, ensure, error};
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Arguments, OverflowScan, Permit, SqlError, SqliteEngine, Value,
    engine_tag::generate_import_tag, file_session::check_engine, import_writer::ImportWriter,
    upload_spool::UploadSpool,
};

const LOCK_TIMEOUT: Duration = Duration::from_secs(5);
/// Other writers go first when an import has waited this long for its next chunk.
const CHUNK_STALL_TIMEOUT: Duration = Duration::from_secs(10);
const CONCURRENT_READ_COUNT: usize = 6;
/// Covers the chunks of an import, or the reads of an export, that are in flight.
const MAX_BUFFER_BYTES: u64 = 8 << 20;
/// The B-tree header of `sqlite_schema` begins like this if it is a leaf without cells.
const EMPTY_SCHEMA_PREFIX: [u8; 5] = [13, 0, 0, 0, 0];
/// Selects a table of samples, or by its shadow table an FTS3, FTS4 or FTS5 table or an R-tree.
const RETAINING_TABLE_QUERY: &str = "SELECT name FROM sqlite_schema WHERE type = 'table'
    AND (name IN ('sqlite_stat2', 'sqlite_stat3', 'sqlite_stat4') OR rootpage = 0 AND EXISTS (
        SELECT 1 FROM (VALUES ('_segdir'), ('_idx'), ('_node'))
        WHERE name || column1 IN (SELECT name FROM sqlite_schema))) LIMIT 1";

/// The right to import into a branch that is empty. Other writers wait until it is dropped or stalls.
pub struct DatabaseImport {
    engine: SqliteEngine,
    branch: BranchAddress,
    key_id: Option<u64>,
    base: Snapshot,
    lock: BranchLock,
}

impl SqliteEngine {
    /// Returns no row on a branch that accepts an import. `sqlite_sequence` cannot be dropped.
    pub const USER_OBJECT_QUERY: &str =
        "SELECT 1 FROM sqlite_schema WHERE substr(name, 1, 7) <> 'sqlite_' LIMIT 1";

    pub async fn begin_import(&self, branch: &BranchAddress) -> Result<DatabaseImport> {
        let (base, lock) = self.0.client.lock_branch(branch, LOCK_TIMEOUT).await?;
        check_engine(&base)?;
        let snapshot = base.clone();
        lock.set_stall_check(move || snapshot.has_stalled_read());
        ensure!(
            base.get_info().attributes.page_count == 0
                || base.read_page(0).await?[HEADER_BYTES..].starts_with(&EMPTY_SCHEMA_PREFIX)
                || self.has_only_internal_tables(branch).await?,
            AlreadyExists,
            "branch {:?} is not empty; import into a new tenant, or drop all tables and views first",
            branch.name
        );
        Ok(DatabaseImport {
            engine: self.clone(),
            branch: branch.clone(),
            key_id: None,
            base,
            lock,
        })
    }

    async fn has_only_internal_tables(&self, branch: &BranchAddress) -> Result<bool> {
        let mut session = self.open_session(branch.clone(), Position::Head);
        let query = async move {
            let (sql, mut rows) = (Self::USER_OBJECT_QUERY, Vec::new());
            session.execute(sql, Arguments::default(), &mut rows).await.map(|_| rows.is_empty())
        };
        let quota = self.get_tenant_quota(branch.tenant_id);
        match self.run_task(branch.tenant_id, &quota, query).await {
            Ok(is_empty) => Ok(is_empty),
            Err(SqlError::Store(error)) => Err(error),
            Err(SqlError::Sql { .. }) => Ok(false),
        }
    }

    /// Fails if the schema at `snapshot` has a table whose live rows keep the values of deleted ones.
    pub async fn check_no_deleted_values(
        &self,
        branch: BranchAddress,
        snapshot: Snapshot,
    ) -> Result<()> {
        check_engine(&snapshot)?;
        let tenant_id = branch.tenant_id;
        let mut file = self.open_scratch_file(branch, snapshot);
        let find_table = async move {
            let mut rows = Vec::new();
            file.run_query(RETAINING_TABLE_QUERY, &mut rows).await?;
            Ok(rows.into_iter().flatten().next())
        };
        let quota = self.get_tenant_quota(tenant_id);
        let reason = match self.run_task(tenant_id, &quota, find_table).await {
            Ok(Some(Value::Text(name))) => format!("table {name:.128} can contain deleted values"),
            Ok(_) => return Ok(()),
            Err(SqlError::Store(error)) => return Err(error),
            Err(error) => format!("the schema cannot be checked for deleted values: {error}"),
        };
        Err(error!(
            InvalidArgument,
            "{reason}; pagefork export removes them, and raw=true exports the pages as they are"
        ))
    }

    /// Returns the size of the snapshot's database file, and its content.
    pub async fn export_database(
        &self,
        snapshot: Snapshot,
    ) -> Result<(u64, impl Stream<Item = Result<Bytes>> + use<>)> {
        check_engine(&snapshot)?;
        let info = snapshot.get_info();
        let page_size = u64::from(info.layout.page_size);
        let stored_bytes = u64::from(info.attributes.page_count) * page_size;
        let header = SqliteHeader::parse(&snapshot.read_page(0).await?).ok();
        let size_bytes = (header.and_then(|header| header.get_size_bytes()))
            .map_or(stored_bytes, |size_bytes| size_bytes.min(stored_bytes));
        let memory_permit = self.reserve_buffers(&snapshot, size_bytes)?;

        let (quota, is_throwaway) =
            (self.get_tenant_quota(snapshot.get_tenant_id()), info.is_throwaway);
        let window_bytes = MAX_PAGES_PER_READ as u64 * page_size;
        let read_window = move |start: u64| {
            let (snapshot, _memory_permit) = (snapshot.clone(), &memory_permit);
            let end = size_bytes.min(start + window_bytes);
            let range = (start / page_size) as PageNumber..end.div_ceil(page_size) as PageNumber;
            AbortOnDropHandle::new(tokio::spawn(async move {
                let mut bytes = snapshot.read_range_uncached(range).await?.concat();
                bytes.truncate((end - start) as usize);
                Ok(bytes.into())
            }))
        };
        let chunks = stream::iter((0..size_bytes).step_by(window_bytes as usize))
            .map(read_window)
            .buffered(CONCURRENT_READ_COUNT)
            .map(|result| result.map_err(|cause| error!(Internal, "a read failed: {cause}"))?)
            .inspect(move |chunk: &Result<Bytes>| {
                quota.add_egress(is_throwaway, chunk.as_ref().map_or(0, Bytes::len))
            });
        Ok((size_bytes, chunks))
    }

    fn reserve_buffers(&self, snapshot: &Snapshot, size_bytes: u64) -> Result<Permit> {
        let budget = &self.0.scratch_space.memory_budget;
        let mut permit = budget.create_permit(snapshot.get_tenant_id());
        permit.grow_to(size_bytes.min(MAX_BUFFER_BYTES) as usize)?;
        Ok(permit)
    }
}

impl DatabaseImport {
    /// Names the key that signed the token of the import.
    pub fn set_signing_key(&mut self, key_id: Option<u64>) {
        self.key_id = key_id;
    }

    /// Commits the file whose content is `chunks`, unless one of them is an error. Returns the commit's
    /// LSN and the database's size. With `is_inspected`, the client has run the [`OverflowScan`] and
    /// erased what is safe to erase, so the file is stored unchanged. `create_key` runs after the last chunk.
    pub async fn import_file(
        self,
        chunks: impl Stream<Item = Result<Bytes>> + Send + Unpin + 'static,
        file_bytes: Option<u64>,
        is_inspected: bool,
        create_key: impl FnOnce() -> Option<IdempotencyKey> + Send + 'static,
    ) -> Result<(Lsn, u64)> {
        let (engine, tenant_id) = (self.engine.clone(), self.base.get_tenant_id());
        let quota = engine.get_tenant_quota(tenant_id);
        engine
            .run_task(
                tenant_id,
                &quota,
                self.commit_chunks(chunks, file_bytes, is_inspected, create_key),
            )
            .await
    }

    async fn commit_chunks(
        self,
        mut chunks: impl Stream<Item = Result<Bytes>> + Unpin,
        file_bytes: Option<u64>,
        is_inspected: bool,
        create_key: impl FnOnce() -> Option<IdempotencyKey>,
    ) -> Result<(Lsn, u64)> {
        let page_size = self.base.get_info().layout.page_size as usize;
        let wait_start_time = Arc::new(Mutex::new(None::<Instant>));
        let (start_time, snapshot) = (wait_start_time.clone(), self.base.clone());
        self.lock.set_stall_check(move || {
            snapshot.has_stalled_read()
                || start_time.lock().is_some_and(|time| time.elapsed() >= CHUNK_STALL_TIMEOUT)
        });
        let mut chunks = stream::poll_fn(move |context| {
            let (poll, mut start_time) = (chunks.poll_next_unpin(context), wait_start_time.lock());
            *start_time = poll.is_pending().then(|| start_time.unwrap_or_else(Instant::now));
            poll
        });
        let mut buffer = Vec::new();
        while buffer.len() < HEADER_BYTES
            && let Some(chunk) = chunks.try_next().await?
        {
            buffer.extend_from_slice(&chunk);
        }
        let mut header = SqliteHeader::parse(&buffer)?;
        header.check_is_self_contained()?;
        let size_bytes = header.normalize(file_bytes)?;
        buffer[..HEADER_BYTES].copy_from_slice(header.as_bytes());
        let count_pages = |size_bytes: u64| {
            PageNumber::try_from(size_bytes.div_ceil(page_size as u64)).map_err(|_| {
                error!(TooLarge, "a file of {size_bytes} bytes exceeds the size limit")
            })
        };
        let mut page_count = count_pages(size_bytes)?;
        let mut memory_permit = self.engine.reserve_buffers(&self.base, size_bytes)?;
        let mut charge_scan = |scan: &OverflowScan| {
            let memory_bytes = size_bytes.min(MAX_BUFFER_BYTES) as usize + scan.get_memory_bytes();
            memory_permit.grow_to(memory_bytes).map_err(|cause| {
                error!(TooLarge, "the file has too many long rows; use pagefork import: {cause}")
            })
        };

        let mut chunks = stream::iter([Ok(Bytes::from(buffer))]).chain(chunks);
        let free_space = FreeSpace::new(&header, size_bytes);
        let mut writer = ImportWriter::new(self.base.clone(), self.branch.principal, free_space);
        writer.builder.set_signing_key(self.key_id);
        let (mut unit, mut offset) = (Vec::new(), 0);
        let mut spool = (!is_inspected).then(|| {
            let file = self.engine.open_scratch_file(self.branch.clone(), self.base.clone());
            UploadSpool::new(file, OverflowScan::new(&header, size_bytes))
        });
        while let Some(chunk) = chunks.try_next().await? {
            let mut remainder = &chunk[..chunk.len().min((size_bytes - offset) as usize)];
            while !remainder.is_empty() {
                let part;
                let missing_bytes = writer.unit_bytes - unit.len();
                (part, remainder) = remainder.split_at(remainder.len().min(missing_bytes));
                unit.extend_from_slice(part);
                offset += part.len() as u64;
                if unit.len() == writer.unit_bytes || offset == size_bytes {
                    let start = offset - unit.len() as u64;
                    unit.resize(unit.len().next_multiple_of(page_size), 0);
                    if let Some(spool) = &mut spool {
                        writer.free_space.erase_pages(start, &mut unit);
                        spool.append_unit(&unit).await?;
                    } else {
                        writer.write_unit(start, &unit).await?;
                    }
                    unit.clear();
                }
            }
            spool.iter().try_for_each(|spool| charge_scan(&spool.scan))?;
            yield_after_slice().await;
        }
        check_completeness(offset, size_bytes)?;
        if let Some(mut spool) = spool {
            page_count = count_pages(
                spool.repair_file(&mut writer.free_space, size_bytes, charge_scan).await?,
            )?;
            spool.write_erased_file(&mut writer).await?;
        }
        let attributes = TimelineAttributes {
            page_count,
            engine_tag: generate_import_tag(self.base.get_info().attributes.engine_tag),
        };
        writer.builder.set_idempotency_key(create_key());
        let snapshot = writer.builder.commit(attributes, Some(self.lock)).await?;
        Ok((snapshot.get_info().lsn, size_bytes))
    }
}
