//! The first 100 bytes of a SQLite database file: <https://sqlite.org/fileformat2.html>.

use std::ops::Range;

use pagefork_types::{Result, ensure, error};

pub const MAGIC: &[u8; 16] = b"SQLite format 3\0";
/// The longest string, blob or row that SQL on a query node can access.
pub const MAX_ROW_BYTES: u32 = 64 << 20;
pub const HEADER_BYTES: usize = 100;
pub const SCHEMA_COOKIE: Range<usize> = 40..44;

/// The read with which the pager validates its cache whenever it takes a shared lock: 16 bytes from
/// the change counter on.
pub const CACHE_CHECK_READ: (u64, usize) = (24, 16);
/// Fills the answer to that read after a change of snapshot, because sibling branches can have equal
/// change counters. No valid header matches it: every page would be on the freelist.
pub const INVALID_HEADER_BYTE: u8 = 0xfe;

/// The write and read versions: 1 for a rollback journal, 2 for WAL mode.
const FORMAT_VERSIONS: Range<usize> = 18..20;
const PAYLOAD_FRACTIONS: Range<usize> = 21..24;
const CHANGE_COUNTER: Range<usize> = 24..28;
const PAGE_COUNT: Range<usize> = 28..32;
/// `PAGE_COUNT` is valid only while this equals `CHANGE_COUNTER`.
const PAGE_COUNT_VERSION: Range<usize> = 92..96;

/// Formats that are mistaken for a database, and what to do about each.
const FOREIGN_FORMATS: [(&[u8], &str); 9] = [
    (b"\x1f\x8b", "compressed with gzip; decompress it first"),
    (b"\x28\xb5\x2f\xfd", "compressed with zstd; decompress it first"),
    (b"\xfd7zXZ\0", "compressed with xz; decompress it first"),
    (b"BZh", "compressed with bzip2; decompress it first"),
    (b"PK\x03\x04", "a ZIP archive; extract the database first"),
    (b"PGDMP", "a PostgreSQL archive"),
    (b"\x37\x7f\x06", "a write-ahead log; name the database beside it"),
    (b"\xd9\xd5\x05\xf9\x20\xa1\x63\xd7", "a rollback journal; name the database beside it"),
    (b"** This file contains an SQLite 2", "a SQLite 2 database; import an SQL dump of it"),
];

/// Describes a file that begins with `prefix`, if its format is known and is not SQLite's.
pub fn describe_foreign_format(prefix: &[u8]) -> Option<&'static str> {
    FOREIGN_FORMATS.iter().find(|(magic, _)| prefix.starts_with(magic)).map(|(_, text)| *text)
}

#[derive(Clone, Copy)]
pub struct SqliteHeader([u8; HEADER_BYTES]);

impl SqliteHeader {
    /// `prefix` is the beginning of a file, or all of a file that is shorter than a header.
    pub fn parse(prefix: &[u8]) -> Result<Self> {
        ensure!(!prefix.is_empty(), InvalidArgument, "the file is empty");
        ensure!(
            MAGIC.starts_with(&prefix[..prefix.len().min(MAGIC.len())]),
            InvalidArgument,
            "the file is not a SQLite database: it is {}",
            describe_foreign_format(prefix).unwrap_or("encrypted or in another format")
        );
        let header = Self(*prefix.first_chunk().ok_or_else(|| {
            error!(InvalidArgument, "the file is truncated: it has only {} bytes", prefix.len())
        })?);
        let page_size = header.get_page_size();
        ensure!(
            page_size.is_power_of_two()
                && page_size >= 512
                && header.0[FORMAT_VERSIONS].iter().all(|version| matches!(version, 1 | 2))
                && header.0[PAYLOAD_FRACTIONS] == [64, 32, 32],
            InvalidArgument,
            "the file is encrypted or corrupt: bytes 16 to 23 of its header are {:02x?}",
            &header.0[16..24]
        );
        Ok(header)
    }

    pub fn as_bytes(&self) -> &[u8; HEADER_BYTES] {
        &self.0
    }

    pub fn is_wal_mode(&self) -> bool {
        self.0[FORMAT_VERSIONS] != [1, 1]
    }

    pub fn get_page_size(&self) -> u64 {
        match u16::from_be_bytes([self.0[16], self.0[17]]) {
            1 => 65_536,
            page_size => page_size.into(),
        }
    }

    /// The WAL mode of a file shows that it may lack commits, but not whether it does.
    pub fn check_is_self_contained(&self) -> Result<()> {
        ensure!(
            !self.is_wal_mode(),
            InvalidArgument,
            "the database is in WAL mode, so its latest commits may be in a -wal file that this stream \
             lacks; pass the database's path to `pagefork import`, or send a copy made with \
             `sqlite3 FILE \"VACUUM INTO 'copy.db'\"`"
        );
        Ok(())
    }

    /// Returns `None` if the last writer was older than SQLite 3.7.0, which did not record the size.
    pub fn get_size_bytes(&self) -> Option<u64> {
        let page_count = u32::from_be_bytes(self.0[PAGE_COUNT].try_into().expect("it has 4 bytes"));
        (page_count > 0 && self.0[CHANGE_COUNTER] == self.0[PAGE_COUNT_VERSION])
            .then(|| u64::from(page_count) * self.get_page_size())
    }

    /// Gives the header the form in which a branch stores it: not in WAL mode, and with a valid size.
    /// Returns that size, which excludes any preallocated space at the end of the file.
    pub fn normalize(&mut self, file_bytes: Option<u64>) -> Result<u64> {
        let page_size = self.get_page_size();
        let size_bytes = (self.get_size_bytes())
            .or(file_bytes.map(|file_bytes| file_bytes.next_multiple_of(page_size)))
            .ok_or_else(|| {
                error!(InvalidArgument, "the header has no size, so Content-Length is required")
            })?;
        check_completeness(file_bytes.unwrap_or(size_bytes), size_bytes)?;
        let page_count = u32::try_from(size_bytes / page_size)
            .map_err(|_| error!(TooLarge, "a file of {size_bytes} bytes has too many pages"))?;
        self.0[FORMAT_VERSIONS].fill(1);
        self.0[PAGE_COUNT].copy_from_slice(&page_count.to_be_bytes());
        self.0.copy_within(CHANGE_COUNTER, PAGE_COUNT_VERSION.start);
        Ok(size_bytes)
    }
}

pub fn check_completeness(file_bytes: u64, expected_bytes: u64) -> Result<()> {
    ensure!(
        file_bytes >= expected_bytes,
        InvalidArgument,
        "the file is truncated: it has {file_bytes} bytes, but its header implies {expected_bytes}"
    );
    Ok(())
}
