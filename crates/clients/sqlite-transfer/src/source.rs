//! Turns what a user names into one consistent database file, without writing to the user's files.
//!
//! | Files beside the database | Method |
//! |---|---|
//! | None, or the journal of a live writer | Read in place, under SQLite's shared lock |
//! | `-wal` and `-shm` | SQLite's backup of one read transaction, with `-shm` mapped read-only |
//! | `-wal` alone, or a hot journal | Copy them, and let SQLite recover the copy |

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Cursor, Read, Seek},
    os::{fd::AsFd, unix::fs::FileExt},
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use indicatif::ProgressBar;
use pagefork_sdk::encode_path_segment;
use pagefork_sqlite::{LongRow, OverflowScan, erase_tails};
use pagefork_sqlite_format::{
    free_space::FreeSpace,
    header::{HEADER_BYTES, MAGIC, SqliteHeader, describe_foreign_format},
};
use rusqlite::{
    Connection, ErrorCode, OpenFlags,
    backup::{Backup, StepResult},
    config::DbConfig,
    ffi,
};

use crate::{
    dump::build_database,
    full_text::find_stale_fts5_table,
    integrity::{
        find_corruption, find_reference_conflict, find_unverifiable_index, parse_index_mismatch,
        run_import_checks,
    },
    progress::begin_phase,
    shared_lock::acquire_shared_lock,
};

const CHUNK_BYTES: u64 = 1 << 20;
const PREFIX_BYTES: u64 = 4096;
const BACKUP_STEP_PAGES: i32 = 1024;
const BUSY_TIMEOUT: Duration = Duration::from_secs(30);
const COPY_NAME: &str = "database";
const CHANGE_MESSAGE: &str = "the file changed while it was read; try again";

/// A database file that needs no other file.
pub(crate) struct DatabaseFile {
    /// Open for as long as the lock is needed: closing any descriptor of a file releases its locks.
    file: File,
    modified_at: SystemTime,
    pub header: SqliteHeader,
    pub free_space: FreeSpace,
    /// Is false for a corrupt file, whose free space may overlap live rows.
    pub erases_free_space: bool,
    /// The start and the length of each unused end of an overflow page that is not zeros.
    stale_tails: BTreeMap<u64, usize>,
    pub size_bytes: u64,
}

/// Holds a read transaction on a [`DatabaseFile`].
pub(crate) struct DatabaseLock(Connection);

pub(crate) struct SourceReader<'a> {
    /// An empty directory for copies.
    pub temporary_directory: &'a Path,
    pub progress: &'a ProgressBar,
    pub checks_integrity: bool,
}

impl SourceReader<'_> {
    pub fn open_path(&self, path: &Path) -> Result<(DatabaseFile, DatabaseLock)> {
        let mut file = File::open(path)?;
        let metadata = file.metadata()?;
        ensure!(!metadata.is_dir(), "it is a directory; --directory imports the files in one");
        let prefix = read_prefix(&mut file)?;
        if metadata.is_file() && prefix.starts_with(MAGIC) {
            // SQLite looks for the other files beside the target of a symbolic link.
            return self.open_database(file, &fs::canonicalize(path)?, &prefix);
        }
        self.open_stream(
            Cursor::new(prefix).chain(file),
            metadata.is_file().then_some(metadata.len()),
        )
    }

    /// A database that the shell has redirected is read by its path, so that its `-wal` is found.
    pub fn open_standard_input(&self) -> Result<(DatabaseFile, DatabaseLock)> {
        match find_redirected_database() {
            Some(path) => self.open_path(&path),
            None => self.open_stream(io::stdin(), None),
        }
    }

    fn open_stream(
        &self,
        mut input: impl Read,
        size_bytes: Option<u64>,
    ) -> Result<(DatabaseFile, DatabaseLock)> {
        let (prefix, path) = (read_prefix(&mut input)?, self.temporary_directory.join(COPY_NAME));
        begin_phase(self.progress, "Reading", size_bytes);
        let mut input = self.progress.wrap_read(prefix.as_slice().chain(input));
        if is_script(&prefix) {
            build_database(input, &path, self.checks_integrity)?;
        } else {
            SqliteHeader::parse(&prefix)?.check_is_self_contained()?;
            io::copy(&mut input, &mut File::create(&path)?)
                .with_context(|| self.describe_copy())?;
        }
        self.open_copy()
    }

    fn open_database(
        &self,
        mut file: File,
        path: &Path,
        prefix: &[u8],
    ) -> Result<(DatabaseFile, DatabaseLock)> {
        SqliteHeader::parse(prefix)?;
        let has_file = |suffix| add_suffix(path, suffix).try_exists();
        // A writer in exclusive locking mode has no `-shm`, and never releases its lock.
        if has_file("-wal")? && !has_file("-shm")? {
            return self.recover_copy(path);
        }
        // SQLite creates a missing `-wal` even for a read-only connection. This lock prevents other
        // processes from deleting that file and from changing the journal mode.
        let lock_connection = open_read_only(path, "mode=ro").map_err(convert_error)?;
        acquire_shared_lock(&lock_connection, BUSY_TIMEOUT).map_err(convert_error)?;
        file.rewind()?;
        let header = SqliteHeader::parse(&read_prefix(&mut file)?)?;
        let modified_at = file.metadata()?.modified()?;
        if has_file("-wal")? {
            if !has_file("-shm")? {
                return self.recover_copy(path);
            }
            match begin_read(path, "readonly_shm=1") {
                Err(error) if is_hot_journal_error(&error) => return self.recover_copy(path),
                result => self.back_up_database(&result.map_err(convert_error)?)?,
            }
            return self.open_copy();
        }
        // A backup writes its source's mode before it commits, and `immutable=1` would skip its journal.
        if header.is_wal_mode() && has_file("-journal")? {
            return self.recover_copy(path);
        }
        // To lock a database in WAL mode, SQLite would create `-wal` and `-shm`.
        let parameter = if header.is_wal_mode() { "immutable=1" } else { "mode=ro" };
        match begin_read(path, parameter) {
            Ok(connection) => {
                let database = DatabaseFile::new(file)?;
                let is_unchanged = database.modified_at == modified_at;
                ensure!(is_unchanged || !header.is_wal_mode(), CHANGE_MESSAGE);
                Ok((database, DatabaseLock(connection)))
            }
            Err(error) if is_hot_journal_error(&error) => self.recover_copy(path),
            // Truncation is the more precise cause.
            Err(error) => Err(DatabaseFile::new(file).err().unwrap_or(convert_error(error))),
        }
    }

    fn back_up_database(&self, source: &Connection) -> Result<()> {
        let page_size: u32 = source.pragma_query_value(None, "page_size", |row| row.get(0))?;
        let mut copy = Connection::open(self.temporary_directory.join(COPY_NAME))?;
        copy.execute_batch("PRAGMA journal_mode = off; PRAGMA synchronous = off")?;
        let backup = Backup::new(source, &mut copy)?;
        begin_phase(self.progress, "Copying", None);
        loop {
            match backup.step(BACKUP_STEP_PAGES).with_context(|| self.describe_copy())? {
                StepResult::Done => return Ok(()),
                StepResult::More => {}
                result => bail!("SQLite's backup returned {result:?}"),
            }
            self.progress.set_length(backup.progress().pagecount as u64 * u64::from(page_size));
            self.progress.inc(BACKUP_STEP_PAGES as u64 * u64::from(page_size));
        }
    }

    fn recover_copy(&self, path: &Path) -> Result<(DatabaseFile, DatabaseLock)> {
        const SUFFIXES: [&str; 3] = ["", "-wal", "-journal"];
        let copy_path = self.temporary_directory.join(COPY_NAME);
        let get_versions = || {
            SUFFIXES.map(|suffix| {
                let metadata = fs::metadata(add_suffix(path, suffix)).ok()?;
                Some((metadata.len(), metadata.modified().ok()))
            })
        };
        let versions = get_versions();
        for (suffix, _) in
            SUFFIXES.into_iter().zip(versions).filter(|(_, version)| version.is_some())
        {
            let mut file = File::open(add_suffix(path, suffix))?;
            begin_phase(self.progress, "Copying", Some(file.metadata()?.len()));
            let mut copy = File::create(add_suffix(&copy_path, suffix))?;
            loop {
                let mut part = file.by_ref().take(64 * CHUNK_BYTES);
                match io::copy(&mut part, &mut copy).with_context(|| self.describe_copy())? {
                    0 => break,
                    copied_bytes => self.progress.inc(copied_bytes),
                }
            }
        }
        ensure!(versions == get_versions(), CHANGE_MESSAGE);
        let connection = Connection::open(&copy_path)?;
        let recover =
            "PRAGMA writable_schema = on; PRAGMA synchronous = off; PRAGMA journal_mode = delete";
        connection.execute_batch(recover).map_err(convert_error)?;
        drop(connection);
        self.open_copy()
    }

    fn open_copy(&self) -> Result<(DatabaseFile, DatabaseLock)> {
        let path = self.temporary_directory.join(COPY_NAME);
        let database = DatabaseFile::new(File::open(&path)?)?;
        Ok((database, DatabaseLock(begin_read(&path, "immutable=1").map_err(convert_error)?)))
    }

    fn describe_copy(&self) -> String {
        format!("cannot copy it to {:?} (TMPDIR selects the directory)", self.temporary_directory)
    }
}

impl DatabaseFile {
    pub fn new(file: File) -> Result<Self> {
        let metadata = file.metadata()?;
        let mut prefix = vec![0; HEADER_BYTES.min(metadata.len() as usize)];
        file.read_exact_at(&mut prefix, 0)?;
        let mut header = SqliteHeader::parse(&prefix)?;
        let size_bytes = header.normalize(Some(metadata.len()))?;
        let mut free_space = FreeSpace::new(&header, size_bytes);
        let mut page = vec![0; free_space.get_page_size()];
        while let Some(offset) = free_space.get_next_trunk_offset() {
            file.read_exact_at(&mut page, offset)?;
            free_space.add_trunk(&page);
        }
        free_space.classify_all_pages(|page, offset| file.read_exact_at(page, offset))?;
        Ok(Self {
            file,
            modified_at: metadata.modified()?,
            header,
            free_space,
            erases_free_space: true,
            stale_tails: BTreeMap::new(),
            size_bytes,
        })
    }

    pub fn create_overflow_scan(&self) -> OverflowScan {
        OverflowScan::new(&self.header, self.size_bytes)
    }

    /// Returns whether the result of [`Self::read_chunks`] has changed, and a row that SQL cannot read.
    pub fn apply_overflow_scan(&mut self, scan: &OverflowScan) -> (bool, Option<LongRow>) {
        self.stale_tails = scan.find_stale_tails(&self.free_space);
        (!self.stale_tails.is_empty(), scan.find_oversized_row(&self.free_space))
    }

    fn check_unchanged(&self) -> Result<()> {
        ensure!(self.file.metadata()?.modified()? == self.modified_at, CHANGE_MESSAGE);
        Ok(())
    }

    /// Returns the content as a branch stores it. The last chunk is an error if the file has changed.
    pub fn read_chunks(&self) -> impl Iterator<Item = Result<Vec<u8>>> {
        (0..self.size_bytes).step_by(CHUNK_BYTES as usize).map(|offset| {
            let mut chunk = vec![0; CHUNK_BYTES.min(self.size_bytes - offset) as usize];
            self.file.read_exact_at(&mut chunk, offset)?;
            self.check_unchanged()?;
            if offset == 0 {
                chunk[..HEADER_BYTES].copy_from_slice(self.header.as_bytes());
            }
            if self.erases_free_space {
                self.free_space.erase_pages(offset, &mut chunk);
                erase_tails(&self.stale_tails, offset, &mut chunk);
            }
            Ok(chunk)
        })
    }
}

impl DatabaseLock {
    pub fn find_table_name(&self, page_number: u32) -> Result<String> {
        let sql = "SELECT name FROM dbstat WHERE pageno = ?";
        self.0.query_row(sql, [page_number], |row| row.get(0)).map_err(convert_error)
    }

    /// Returns whether erasing the free space of `file` is safe. With `checks_integrity`, a corrupt file
    /// is an error.
    pub fn check_file(&self, file: &DatabaseFile, checks_integrity: bool) -> Result<bool> {
        let result = self.check_structure(file, checks_integrity);
        // With `immutable=1`, a concurrent checkpoint makes an intact file appear corrupt.
        file.check_unchanged().and(result)
    }

    fn check_structure(&self, file: &DatabaseFile, checks_integrity: bool) -> Result<bool> {
        let conflict = find_reference_conflict(&self.0, &file.free_space).map_err(convert_error)?;
        match run_import_checks(&self.0, checks_integrity) {
            Ok(Some(message)) => bail!(message),
            Err(error) if checks_integrity => return Err(convert_error(error)),
            _ => {}
        }
        if !checks_integrity {
            return Ok(conflict.is_none());
        }
        match find_corruption(&self.0).map_err(convert_error)?.or(conflict) {
            Some(text)
                if text.contains("missing from index ")
                    || parse_index_mismatch(&text).is_some() =>
            {
                bail!(
                    "an index is corrupt, or was built by a SQLite whose functions differ from those of \
                 version {}; import the output of `sqlite3 FILE '.dump --preserve-rowids'`, which rebuilds it, or, for a \
                 full-text table with external content, run its 'rebuild' command after an import with \
                 --skip-integrity-check: {text}",
                    rusqlite::version()
                )
            }
            Some(text) => bail!(
                "the file is corrupt (--skip-integrity-check imports it as it is): {}",
                text.trim_start_matches("*** in database main ***\n")
            ),
            None => match find_stale_fts5_table(&self.0).map_err(convert_error)? {
                Some(table) => bail!(
                    "the full-text table {table:?} has indexed real numbers with other digits than \
                     SQLite {} gives them; import with --skip-integrity-check, and then run the \
                     table's 'rebuild' command, or refill a contentless one",
                    rusqlite::version()
                ),
                None => self.check_unverifiable_indexes().map(|()| true),
            },
        }
    }

    fn check_unverifiable_indexes(&self) -> Result<()> {
        match find_unverifiable_index(&self.0).map_err(convert_error)? {
            Some(index) => bail!(
                "the index {index:?} depends on the version of SQLite, and cannot be checked without the \
                 application's collations and functions; import with --skip-integrity-check, and then \
                 run REINDEX on it with SQLite {}",
                rusqlite::version()
            ),
            None => Ok(()),
        }
    }
}

fn find_redirected_database() -> Option<PathBuf> {
    let mut input = File::from(io::stdin().as_fd().try_clone_to_owned().ok()?);
    let path = fs::canonicalize("/dev/stdin").ok()?;
    let mut magic = [0; MAGIC.len()];
    input.read_exact_at(&mut magic, 0).ok()?;
    let is_at_start = input.stream_position().ok()? == 0;
    (magic == *MAGIC && is_at_start && !path.starts_with("/dev/fd")).then_some(path)
}

fn open_read_only(path: &Path, parameter: &str) -> rusqlite::Result<Connection> {
    let path = path.to_str().ok_or_else(|| rusqlite::Error::InvalidPath(path.to_owned()))?;
    let flags = OpenFlags::SQLITE_OPEN_READ_ONLY
        | OpenFlags::SQLITE_OPEN_URI
        | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let uri = format!("file:{}?{parameter}", encode_path_segment(path));
    let connection = Connection::open_with_flags(uri, flags)?;
    connection.busy_timeout(BUSY_TIMEOUT)?;
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    Ok(connection)
}

fn begin_read(path: &Path, parameter: &str) -> rusqlite::Result<Connection> {
    let connection = open_read_only(path, parameter)?;
    connection.execute_batch("BEGIN")?;
    connection.query_row("PRAGMA schema_version", [], |_| Ok(()))?;
    Ok(connection)
}

fn is_hot_journal_error(error: &rusqlite::Error) -> bool {
    error.sqlite_extended_error_code() == Some(ffi::SQLITE_READONLY_ROLLBACK)
}

fn convert_error(error: rusqlite::Error) -> anyhow::Error {
    match error.sqlite_error_code() {
        Some(ErrorCode::DatabaseBusy) => {
            anyhow!("another process has locked it for {BUSY_TIMEOUT:?}")
        }
        Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase) => {
            anyhow!("the file is corrupt, truncated or encrypted: {error}")
        }
        _ => anyhow!("SQLite cannot read the file: {error}"),
    }
}

fn read_prefix(input: &mut impl Read) -> io::Result<Vec<u8>> {
    let mut prefix = Vec::new();
    input.take(PREFIX_BYTES).read_to_end(&mut prefix).map(|_| prefix)
}

/// Ciphertext has control characters in its first line, and can begin with a UTF-16 byte order mark.
fn is_script(prefix: &[u8]) -> bool {
    let is_text = |byte: &u8| !byte.is_ascii_control() || byte.is_ascii_whitespace();
    match prefix {
        _ if MAGIC.starts_with(prefix) || describe_foreign_format(prefix).is_some() => false,
        [0xff, 0xfe, _, 0, ..] | [0xfe, 0xff, 0, ..] => true,
        _ => prefix.iter().take(128).all(is_text),
    }
}

pub(crate) fn add_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(suffix);
    name.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_a_change_during_the_integrity_check() -> Result<()> {
        let (directory, progress) = (tempfile::tempdir()?, ProgressBar::hidden());
        let path = directory.path().join("app.db");
        let sql = "PRAGMA page_size = 4096; PRAGMA journal_mode = wal; CREATE TABLE items (body)";
        Connection::open(&path)?.execute_batch(sql)?;
        File::open(&path)?.set_modified(SystemTime::UNIX_EPOCH)?;
        let reader = SourceReader {
            temporary_directory: directory.path(),
            progress: &progress,
            checks_integrity: true,
        };
        let (file, lock) = reader.open_path(&path)?;
        Connection::open(&path)?
            .execute_batch("INSERT INTO items VALUES (zeroblob(20000)); PRAGMA wal_checkpoint")?;
        assert!(lock.check_structure(&file, true).unwrap_err().to_string().contains("corrupt"));
        assert_eq!(lock.check_file(&file, true).unwrap_err().to_string(), CHANGE_MESSAGE);
        Ok(())
    }

    /// Pages to which nothing refers make the file so large that no B-tree page is recognized by its bytes.
    #[test]
    fn erase_a_very_large_file_like_a_small_one() -> Result<()> {
        const PAGE_COUNT: u32 = 14 << 24;
        for collation in ["nocase", "reversed"] {
            let file = tempfile::NamedTempFile::new()?;
            let connection = Connection::open(&file)?;
            connection.create_collation("reversed", |left: &str, right: &str| {
                left.bytes().rev().cmp(right.bytes().rev())
            })?;
            connection.execute_batch(&format!(
                "PRAGMA page_size = 512; PRAGMA secure_delete = off; CREATE TABLE items (price, name, notes);
                CREATE INDEX by_price ON items (price DESC, name); CREATE INDEX by_name ON items (name COLLATE {collation});
                CREATE INDEX by_notes ON items (notes);
                WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 3000)
                INSERT INTO items SELECT (i % 50 - 25) * 1.5, char(65 + i % 58) || (i * 7919 % 3001),
                    iif(i % 20 = 0, printf('%d%.700c', i, 'x'), -i) FROM n;
                DELETE FROM items WHERE rowid % 3 = 0"
            ))?;
            let read_first_chunk =
                || DatabaseFile::new(file.reopen()?)?.read_chunks().next().unwrap();
            let expected = read_first_chunk()?;
            file.as_file().write_all_at(&PAGE_COUNT.to_be_bytes(), 28)?;
            file.as_file().set_len(u64::from(PAGE_COUNT) * 512)?;
            assert!(read_first_chunk()?[512..expected.len()] == expected[512..]);

            // A commit classifies single pages. Only an application's collation makes it read all interior pages.
            let database = DatabaseFile::new(file.reopen()?)?;
            let free_offsets = Vec::from_iter(database.free_space.list_free_offsets());
            let mut has_read_all_trees = false;
            for (offset, expected_page) in (0..).step_by(512).zip(expected.chunks(512)).skip(1) {
                if free_offsets.contains(&offset) {
                    continue;
                }
                let mut free_space = FreeSpace::new(&database.header, database.size_bytes);
                free_space.classify_page(offset, |page, offset| {
                    database.file.read_exact_at(page, offset)
                })?;
                let mut page = [0; 512];
                database.file.read_exact_at(&mut page, offset)?;
                free_space.erase_pages(offset, &mut page);
                assert!(page == expected_page, "offset={offset}");
                has_read_all_trees |= free_space.is_outside_trees(PAGE_COUNT);
            }
            assert_eq!(has_read_all_trees, collation == "reversed");
        }
        Ok(())
    }
}
