//! A branch as a file with SQLite's locks.
//!
//! Invariants:
//! - The cache holds the bytes of the last snapshot, with this connection's later writes.
//! - A transaction never continues on a new connection.

use std::{
    collections::HashMap,
    ops::Range,
    time::{Duration, Instant},
};

use bytes::Bytes;
use pagefork_sqlite_format::{
    file_protocol::{
        FileOperation, FileRequest, FileResponse, MAX_REQUEST_BYTES, VALIDATION_INTERVAL,
        VersionDependentIndex, split_index_list,
    },
    header::{CACHE_CHECK_READ, HEADER_BYTES, INVALID_HEADER_BYTE, SCHEMA_COOKIE, SqliteHeader},
};
use pagefork_types::split_by_page;

use crate::{
    block_cache::{BLOCK_BYTES, BlockCache},
    connection::{Connection, Endpoint, RESPONSE_TIMEOUT},
    error::{FileError, Result},
    host::get_host,
};

/// The write and read versions, which are 2 in WAL mode and else 1.
const FORMAT_VERSIONS: Range<usize> = 18..20;
const MIN_PAGE_BYTES: usize = 512;
const PAGE_SIZE_OFFSET: u64 = 16;
const CHANGE_COUNTER: Range<usize> = 24..28;
const MAX_WRITE_BYTES: usize = 65_536;
/// A commit gets another second for this many bytes.
const MIN_COMMIT_BYTES_PER_SECOND: u64 = 1 << 20;

pub struct BranchFile {
    endpoint: Endpoint,
    connection: Option<Connection>,
    /// The error that ended the connection, if its token caused it or a validation received it.
    connection_error: Option<FileError>,
    /// Fails every later transaction.
    pub permanent_error: Option<FileError>,
    cache: BlockCache,
    cookie: SchemaCookie,
    /// Of the last snapshot or commit.
    pub lsn: u64,
    pub size_bytes: u64,
    pub is_writable: bool,
    file_id: Option<(u64, u64)>,
    /// Whether SQLite's pager may have cached the pages of another position.
    is_pager_stale: bool,
    has_snapshot: bool,
    /// When the next validation is due, or the error of one that found the branch lost.
    validation_time: Result<Instant>,
    /// Whether SQLite has read or committed a first page since the file was opened or last empty.
    has_page_count: bool,
    /// Whether SQLite began this transaction with a page count of 0 although the file has pages, or the reverse.
    /// If its first access writes, `ROLLBACK TO` the outermost savepoint would delete all tables, or keep page 1.
    pub needs_statement_restart: bool,
    /// Whether an empty file has replaced the former one. Its cookie is always 0, so a statement that was compiled while
    /// the former file was empty would run with that file's later schema.
    pub needs_statement_expiry: bool,
    /// Whether SQLite may have missed an empty snapshot, so that `has_page_count` is unreliable.
    has_unread_empty_snapshot: bool,
    writer: Option<Writer>,
    /// By page number, for the roots of the indexes that the host's version of SQLite must not use.
    root_page_errors: HashMap<u64, FileError>,
    /// Likewise for the roots of the tables that it may read, but not write.
    table_errors: HashMap<u64, FileError>,
    /// Set once the transaction has read such a table. SQLite could then write to it without reading its root again.
    write_refusal: Option<FileError>,
}

#[derive(Default)]
struct Writer {
    unsent_writes: Vec<(u64, Bytes)>,
    unsent_bytes: usize,
    written_bytes: u64,
    has_changes: bool,
    has_incremented_change_counter: bool,
    /// Whether a commit has failed, so that every later sync belongs to its rollback.
    has_failed_commit: bool,
    base_size_bytes: u64,
}

/// SQLite keeps its parsed schema while the cookie stays the same, which it may when a reset or an
/// import replaces the file. The connection then sees the stored cookie plus an offset.
#[derive(Default)]
struct SchemaCookie {
    offset: u32,
    last_seen_value: u32,
    needs_new_value: bool,
    /// Whether SQLite has itself created the header of the new file, which was empty. It may still have the former
    /// file's schema, because a statement such as `BEGIN IMMEDIATE` checks no cookie. The new value must then wait
    /// for the next snapshot, at which the pager can discard that header.
    is_new_value_deferred: bool,
}

impl SchemaCookie {
    fn get_field(bytes: &mut [u8], offset: u64) -> Option<&mut [u8; 4]> {
        bytes.get_mut(SCHEMA_COOKIE).filter(|_| offset == 0)?.try_into().ok()
    }

    /// A deferred new value must also exceed the former file's cookie.
    fn record_seen_value(&mut self, value: u32) {
        if !self.is_new_value_deferred || value > self.last_seen_value {
            self.last_seen_value = value;
        }
    }

    fn convert_from_stored(&mut self, bytes: &mut [u8], offset: u64) {
        if let Some(field) = Self::get_field(bytes, offset) {
            let stored_value = u32::from_be_bytes(*field);
            if std::mem::take(&mut self.needs_new_value) {
                self.offset = self.last_seen_value.wrapping_add(1).wrapping_sub(stored_value);
            }
            let value = stored_value.wrapping_add(self.offset);
            self.record_seen_value(value);
            *field = value.to_be_bytes();
        }
    }

    fn convert_to_stored(&mut self, bytes: &mut [u8], offset: u64) {
        if let Some(field) = Self::get_field(bytes, offset) {
            // SQLite has read no cookie from the new file, so that file is empty.
            if std::mem::take(&mut self.needs_new_value) {
                (self.offset, self.is_new_value_deferred) = (0, true);
            }
            let value = u32::from_be_bytes(*field);
            self.record_seen_value(value);
            *field = value.wrapping_sub(self.offset).to_be_bytes();
        }
    }
}

impl BranchFile {
    /// Connects, and fetches the header, which SQLite reads without a lock.
    pub fn open(endpoint: Endpoint) -> Result<Self> {
        let mut file = Self {
            endpoint,
            connection: None,
            connection_error: None,
            permanent_error: None,
            cache: BlockCache::new(),
            cookie: SchemaCookie::default(),
            lsn: 0,
            size_bytes: 0,
            is_writable: false,
            file_id: None,
            is_pager_stale: true,
            has_snapshot: false,
            validation_time: Ok(Instant::now()),
            has_page_count: false,
            needs_statement_restart: false,
            needs_statement_expiry: false,
            has_unread_empty_snapshot: false,
            writer: None,
            root_page_errors: HashMap::new(),
            table_errors: HashMap::new(),
            write_refusal: None,
        };
        file.begin_read()?;
        file.fetch_blocks(0..1)?;
        file.end_read();
        Ok(file)
    }

    pub fn begin_read(&mut self) -> Result<()> {
        self.permanent_error.clone().map_or(Ok(()), Err)?;
        self.connection.take_if(|connection| !connection.is_reusable());
        // The node may have closed the idle connection.
        let response = match self.send_request(FileOperation::Begin) {
            Ok(response) => response,
            Err(_) => {
                self.connection = Some(self.endpoint.connect()?);
                self.connection_error = None;
                // The URL may now name another database that has reached the same LSN.
                self.is_pager_stale = true;
                self.send_request(FileOperation::Begin)?
            }
        };
        self.root_page_errors.clear();
        self.table_errors.clear();
        self.is_pager_stale |= self.write_refusal.take().is_some();
        let snapshot = match response {
            Some(FileResponse::Begun(snapshot)) => snapshot,
            Some(FileResponse::BegunWithIndexes { snapshot, version_number, indexes }) => {
                let host_version_number = get_host().version_number;
                let create_entry = |index: &VersionDependentIndex| {
                    let message = index.format_refusal(host_version_number, version_number);
                    (index.root_page_number.into(), FileError::new("invalid_argument", message))
                };
                if host_version_number != version_number {
                    let (indexes, tables) = split_index_list(&indexes);
                    self.root_page_errors.extend(indexes.iter().map(create_entry));
                    self.table_errors.extend(tables.iter().map(create_entry));
                }
                snapshot
            }
            _ => return Err(self.reject_response()),
        };
        for range in snapshot
            .changed_ranges
            .unwrap_or_else(|| Vec::from([Range { start: 0, end: u64::MAX }]))
        {
            self.cache.remove_range(range);
        }
        let is_new_file =
            self.file_id.replace(snapshot.file_id).is_some_and(|id| id != snapshot.file_id)
                | std::mem::take(&mut self.cookie.is_new_value_deferred);
        self.cookie.needs_new_value |= is_new_file;
        self.is_pager_stale |= is_new_file || self.lsn != snapshot.lsn;
        self.has_page_count &= self.size_bytes > 0;
        self.needs_statement_expiry =
            (self.needs_statement_expiry || is_new_file) && snapshot.size_bytes == 0;
        self.needs_statement_restart =
            self.needs_statement_expiry || self.has_page_count != (snapshot.size_bytes > 0);
        (self.lsn, self.size_bytes) = (snapshot.lsn, snapshot.size_bytes);
        (self.is_writable, self.has_snapshot) = (snapshot.is_writable, true);
        self.validation_time = Ok(Instant::now() + VALIDATION_INTERVAL);
        Ok(())
    }

    /// Follows [`Self::begin_read`] for SQLite's shared lock.
    pub fn record_shared_lock(&mut self, may_skip_page_count: impl FnOnce() -> bool) {
        let had_unread_snapshot = self.has_unread_empty_snapshot;
        self.has_unread_empty_snapshot =
            (had_unread_snapshot || self.size_bytes == 0) && may_skip_page_count();
        self.needs_statement_restart |= had_unread_snapshot && !self.has_unread_empty_snapshot;
    }

    pub fn end_read(&mut self) {
        self.discard_writes();
        if std::mem::take(&mut self.has_snapshot) {
            // A failure closes the connection, which has the same effect.
            let _ = self.send_request(FileOperation::End);
        }
    }

    /// Returns `false` if another writer has the lock, or has committed since the snapshot.
    pub fn begin_write(&mut self) -> Result<bool> {
        if self.writer.is_none() {
            self.write_refusal.clone().map_or(Ok(()), Err)?;
            match self.send_request(FileOperation::Lock)? {
                Some(FileResponse::Locked) => {}
                Some(FileResponse::Busy) => return Ok(false),
                _ => return Err(self.reject_response()),
            }
            self.writer = Some(Writer { base_size_bytes: self.size_bytes, ..Writer::default() });
        }
        Ok(true)
    }

    /// Rolls back what has not been committed.
    pub fn end_write(&mut self) {
        if self.discard_writes() {
            // A failure closes the connection, which has the same effect.
            let _ = self.send_request(FileOperation::Rollback);
        }
    }

    /// Returns whether the transaction was a writer.
    fn discard_writes(&mut self) -> bool {
        let Some(writer) = self.writer.take() else { return false };
        if writer.has_changes {
            self.cache.remove_range(0..u64::MAX);
            (self.size_bytes, self.is_pager_stale) = (writer.base_size_bytes, true);
        }
        true
    }

    /// Only a commit increments the header's change counter.
    pub fn is_committing(&self) -> bool {
        self.writer.as_ref().is_some_and(|writer| {
            writer.has_incremented_change_counter && !writer.has_failed_commit
        })
    }

    /// With a super-journal, SQLite's rollback can skip the journal, and so keep the incremented counter.
    pub fn record_failed_commit(&mut self) {
        if let Some(writer) = &mut self.writer {
            writer.has_failed_commit = true;
        }
    }

    pub fn has_changes(&self) -> bool {
        self.writer.as_ref().is_some_and(|writer| writer.has_changes)
    }

    pub fn commit(&mut self) -> Result<()> {
        if self.has_changes() {
            self.truncate_to_header_size()?;
            let Some(FileResponse::Committed { lsn }) = self.send_request(FileOperation::Commit)?
            else {
                return Err(FileError { code: "outcome_unknown".into(), ..self.reject_response() });
            };
            (self.lsn, self.writer, self.has_page_count) = (lsn, None, true);
        }
        Ok(())
    }

    /// Fails once the transaction's branch has been reset or deleted, unless `is_exempt`. Any other error ends the
    /// connection, and fails only the next request, because the cached pages stay readable.
    pub fn validate_branch(&mut self, is_exempt: impl FnOnce() -> bool) -> Result<()> {
        let is_recent = self.validation_time.as_ref().is_ok_and(|time| Instant::now() < *time);
        if is_recent || !self.has_snapshot || is_exempt() {
            return Ok(());
        }
        self.validation_time.clone()?;
        match self.send_request(FileOperation::VALIDATE_BRANCH) {
            Ok(_) => {}
            Err(error) if error.is_branch_lost() => {
                self.validation_time = Err(error.clone());
                return Err(error);
            }
            Err(error) => (self.connection, self.connection_error) = (None, Some(error)),
        }
        self.validation_time = Ok(Instant::now() + VALIDATION_INTERVAL);
        Ok(())
    }

    /// Precedes each read of SQLite. Every search of a table or an index begins at its root page. `is_copy` says
    /// whether the transaction only copies the file's pages.
    pub fn check_root_page(
        &mut self,
        offset: u64,
        length: usize,
        is_copy: impl FnOnce() -> bool,
    ) -> Result<()> {
        let page_number = offset / length.max(1) as u64 + 1;
        let is_listed = self.root_page_errors.contains_key(&page_number)
            || self.table_errors.contains_key(&page_number);
        // `SQLITE_DIRECT_OVERFLOW_READ` reads parts of pages.
        if !is_listed || length != self.read_page_size()? {
            return Ok(());
        }
        if let Some(error) = self.root_page_errors.get(&page_number) {
            if !is_copy() {
                return Err(error.clone());
            }
            self.is_pager_stale = true;
        }
        match self.table_errors.get(&page_number).cloned() {
            Some(error) if self.writer.is_some() => return Err(error),
            Some(error) => self.write_refusal = Some(error),
            None => {}
        }
        Ok(())
    }

    fn read_page_size(&mut self) -> Result<usize> {
        let mut field = [0; 2];
        self.read_at(&mut field, PAGE_SIZE_OFFSET)?;
        Ok(u32::from_le_bytes([0, field[0], field[1], 0]) as usize)
    }

    /// Returns the number of bytes before the end of the file. The others become zeros.
    pub fn read_at(&mut self, buffer: &mut [u8], offset: u64) -> Result<usize> {
        if (offset, buffer.len()) == CACHE_CHECK_READ && std::mem::take(&mut self.is_pager_stale) {
            buffer.fill(INVALID_HEADER_BYTE);
            return Ok(buffer.len());
        }
        let length = self.size_bytes.saturating_sub(offset).min(buffer.len() as u64) as usize;
        buffer[length..].fill(0);
        for (index, block_range, buffer_range) in
            split_by_page(offset, length, BLOCK_BYTES as usize)
        {
            let index = u64::from(index);
            if self.cache.get_block(index).is_none() {
                let end_index = (offset + length as u64).div_ceil(BLOCK_BYTES);
                let window = self.cache.plan_read(index..end_index);
                self.fetch_blocks(window)?;
            }
            let block = self.cache.get_block(index).expect("the window contains the block");
            buffer[buffer_range].copy_from_slice(&block[block_range]);
        }
        // If the header has another page size, `lockBtree` unlocks and retries before it stores the page count.
        self.has_page_count |= offset == 0
            && length >= MIN_PAGE_BYTES
            && buffer.len() == u32::from_le_bytes([0, buffer[16], buffer[17], 0]) as usize;
        self.cookie.convert_from_stored(&mut buffer[..length], offset);
        Ok(length)
    }

    fn fetch_blocks(&mut self, range: Range<u64>) -> Result<()> {
        let range = range.start..range.end.min(self.size_bytes.div_ceil(BLOCK_BYTES));
        if range.is_empty() {
            return Ok(());
        }
        let (offset, length) = (range.start * BLOCK_BYTES, (range.end - range.start) * BLOCK_BYTES);
        match self.send_request(FileOperation::Read { offset, length: length as u32 })? {
            Some(FileResponse::Data(bytes)) if bytes.len() as u64 == length => {
                let blocks = range.zip(bytes.chunks(BLOCK_BYTES as usize));
                blocks.for_each(|(index, block)| self.cache.insert_block(index, block));
                Ok(())
            }
            _ => Err(self.reject_response()),
        }
    }

    pub fn write_at(&mut self, bytes: &[u8], offset: u64) -> Result<()> {
        while self.size_bytes < offset {
            let length = (offset - self.size_bytes).min(MAX_WRITE_BYTES as u64);
            self.queue_write(vec![0; length as usize], self.size_bytes)?;
        }
        if let Some(counter) = bytes.get(CHANGE_COUNTER).filter(|_| offset == 0) {
            let mut old_counter = [0; 4];
            self.read_at(&mut old_counter, CHANGE_COUNTER.start as u64)?;
            let counter = u32::from_be_bytes(counter.try_into().expect("it has four bytes"));
            let writer = self.get_writer()?;
            // SQLite has read no counter from an empty file, and a rollback only truncates that file.
            writer.has_incremented_change_counter = writer.base_size_bytes == 0
                || counter == u32::from_be_bytes(old_counter).wrapping_add(1);
        }
        let mut bytes = bytes.to_vec();
        self.cookie.convert_to_stored(&mut bytes, offset);
        // The backup API copies the header of its source.
        if offset == 0 && bytes.get(FORMAT_VERSIONS) == Some(&[2, 2]) {
            bytes[FORMAT_VERSIONS].fill(1);
            self.is_pager_stale = true;
        }
        self.queue_write(bytes, offset)
    }

    fn queue_write(&mut self, bytes: Vec<u8>, offset: u64) -> Result<()> {
        self.get_writer()?.has_changes = true;
        for (index, block_range, source_range) in
            split_by_page(offset, bytes.len(), BLOCK_BYTES as usize)
        {
            match self.cache.get_block(index.into()) {
                Some(block) => block[block_range].copy_from_slice(&bytes[source_range]),
                None if block_range.len() == BLOCK_BYTES as usize => {
                    self.cache.insert_block(index.into(), &bytes[source_range]);
                }
                None => {}
            }
        }
        self.size_bytes = self.size_bytes.max(offset + bytes.len() as u64);
        let writer = self.get_writer()?;
        writer.unsent_bytes += bytes.len();
        writer.written_bytes += bytes.len() as u64;
        writer.unsent_writes.push((offset, bytes.into()));
        if writer.unsent_bytes >= MAX_REQUEST_BYTES / 2 {
            self.send_request(FileOperation::Write)?;
        }
        Ok(())
    }

    pub fn truncate(&mut self, size_bytes: u64) -> Result<()> {
        if size_bytes < self.size_bytes {
            let writer = self.get_writer()?;
            writer.has_changes = true;
            writer.has_incremented_change_counter &= size_bytes > 0;
            self.cache.remove_range(size_bytes..self.size_bytes);
            self.size_bytes = size_bytes;
            self.send_request(FileOperation::Truncate { size_bytes })?;
        }
        Ok(())
    }

    /// Performs the truncation that SQLite would otherwise perform in the second phase of its commit.
    fn truncate_to_header_size(&mut self) -> Result<()> {
        let mut bytes = [0; HEADER_BYTES];
        self.read_at(&mut bytes, 0)?;
        let size_bytes = SqliteHeader::parse(&bytes).ok().and_then(|it| it.get_size_bytes());
        size_bytes.map_or(Ok(()), |size_bytes| self.truncate(size_bytes))
    }

    /// SQLite writes without a lock when it rolls back after a commit in the first phase.
    fn get_writer(&mut self) -> Result<&mut Writer> {
        self.begin_write()?;
        (self.writer.as_mut()).ok_or_else(|| FileError::new("SQLITE_BUSY", "database is locked"))
    }

    fn send_request(&mut self, operation: FileOperation) -> Result<Option<FileResponse>> {
        self.connection_error.clone().map_or(Ok(()), Err)?;
        let connection = self.connection.as_mut().ok_or_else(|| {
            FileError::new("unavailable", "the transaction has lost its connection; roll it back")
        })?;
        let is_commit = matches!(operation, FileOperation::Commit);
        let (mut writes, mut timeout) = (Vec::new(), RESPONSE_TIMEOUT);
        if let Some(writer) = &mut self.writer {
            (writes, writer.unsent_bytes) = (std::mem::take(&mut writer.unsent_writes), 0);
            if is_commit {
                timeout += Duration::from_secs(writer.written_bytes / MIN_COMMIT_BYTES_PER_SECOND);
            }
        }
        match connection.send_request(&FileRequest { writes, operation }, timeout) {
            Ok(Some(FileResponse::Error { code, message })) => {
                let error = FileError { code, message };
                if error.code == "unauthenticated" {
                    (self.connection, self.connection_error) = (None, Some(error.clone()));
                }
                Err(error)
            }
            Ok(response) => Ok(response),
            Err(mut error) => {
                self.connection = None;
                if is_commit {
                    error.code = "outcome_unknown".into();
                }
                Err(error)
            }
        }
    }

    fn reject_response(&mut self) -> FileError {
        self.connection = None;
        FileError::new("internal", "the query node's response does not match the request")
    }
}
