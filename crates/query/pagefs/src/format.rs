//! The stored format. Pages have 8 KiB, integers are little-endian, and every page or byte
//! that is not described here is zero.
//!
//! | Pages | Domain |
//! |---|---|
//! | 0 to 8,191, then 2^31 to 3 * 2^30 - 1 | `Wal` |
//! | 8,192 to 2^31 - 1 | `Data` |
//! | From 3 * 2^30 | `Local`, which is never committed |
//!
//! So up to 64 MiB of WAL and 192 MiB of data share the first segment. A domain's first page is its
//! superblock, and the others are allocated in extents.
//!
//! - Superblock: `magic: [u8; 8], version: u32, next_page: u32, used_page_count: u32, free_inode: u32,
//!   free_extents: [u32; 28], inode_table: Inode`.
//! - Inode, 128 bytes: `kind: u8, role: u8, is_orphan: u8, 0: u8, link: u32, size: u64, extents:
//!   [u32; 28]`. Extent 0 holds the file's page 0, and extent `k` its pages `2^(k-1)..2^k`. Each value is
//!   the extent's first page number, or 0 for a hole.
//! - The inode table is a file of inodes. Inode 0 is the domain's root, and inode 1 a directory of
//!   the removed files that were still open.
//! - `free_extents[k]` heads a list of free extents of extent `k`'s length, linked by their first four
//!   bytes. `free_inode` heads a list of free inodes, linked by `link`. Both end with 0.
//! - Directories are specified in `directories.rs`.
//! - `version` is 1, or 2 for a `Data` domain that has a base image. `base_image.rs` specifies that.

use std::ops::Range;

use bytes::{Buf, BufMut};
use pagefork_types::{PageNumber, PageRange};

use crate::{FileError, FileResult, error::ensure_valid};

pub const PAGE_SIZE: usize = 8192;
pub const MAX_NAME_BYTES: usize = 255;
pub(crate) const PAGE_BYTES: u64 = PAGE_SIZE as u64;
pub(crate) const INODE_BYTES: usize = 128;
pub(crate) const EXTENT_COUNT: usize = 28;
pub(crate) const MAX_FILE_BYTES: u64 = PAGE_BYTES << (EXTENT_COUNT - 1);
pub(crate) const MAX_INODE_COUNT: u32 = 1 << 26;

const MAGIC: [u8; 8] = *b"pagefs\0\0";
pub(crate) const FORMAT_VERSION: u32 = 1;
pub(crate) const BASE_IMAGE_FORMAT_VERSION: u32 = 2;

/// A set of files that is committed as a whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Domain {
    /// Everything that PostgreSQL can bring up to date by replaying WAL.
    Data,
    /// The directory `pg_wal`.
    Wal,
    /// Files that PostgreSQL removes or rebuilds when it starts.
    Local,
}

impl Domain {
    pub const ALL: [Self; 3] = [Self::Data, Self::Wal, Self::Local];

    /// Returns the domain's pages, in the order in which they are allocated.
    #[expect(clippy::single_range_in_vec_init, reason = "the elements are ranges")]
    pub(crate) fn list_page_ranges(self) -> &'static [PageRange] {
        match self {
            Self::Wal => &[0..8192, 1 << 31..3 << 30],
            Self::Data => &[8192..1 << 31],
            Self::Local => &[3 << 30..PageNumber::MAX],
        }
    }

    pub fn from_page_number(page_number: PageNumber) -> Self {
        [Self::Data, Self::Wal]
            .into_iter()
            .find(|domain| domain.list_page_ranges().iter().any(|r| r.contains(&page_number)))
            .unwrap_or(Self::Local)
    }

    pub(crate) fn get_superblock_page(self) -> PageNumber {
        self.list_page_ranges()[0].start
    }

    /// Fails unless `start` is 0, or the start of an extent of the domain.
    pub(crate) fn check_extent(self, start: PageNumber, extent_index: usize) -> FileResult<()> {
        let page_count = get_extent_pages(extent_index).len();
        let is_inside =
            |range: &PageRange| range.contains(&start) && (start..range.end).len() >= page_count;
        ensure_valid!(
            start == 0
                || (start != self.get_superblock_page()
                    && self.list_page_ranges().iter().any(is_inside)),
            "the extent of {page_count} pages at page_number={start} is outside domain={self:?}"
        );
        Ok(())
    }
}

/// Returns the index of the extent that holds a file's page.
pub(crate) fn get_extent_index(page_index: u32) -> usize {
    (u32::BITS - page_index.leading_zeros()) as usize
}

/// Returns the indexes of the file's pages that an extent holds.
pub(crate) fn get_extent_pages(extent_index: usize) -> Range<u32> {
    (1 << extent_index) / 2..1 << extent_index
}

/// Identifies a file. It is reused only after the file has been removed and is no longer referenced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct InodeId {
    pub domain: Domain,
    pub(crate) index: u32,
}

impl InodeId {
    pub const ROOT: Self = Self::get_root(Domain::Data);
    /// The width of [`Self::to_bits`].
    pub const BITS: u32 = MAX_INODE_COUNT.ilog2() + 2;
    /// A directory with an entry for each WAL segment whose removal is deferred.
    pub(crate) const REMOVED_WAL: Self = Self { domain: Domain::Local, index: 2 };
    pub(crate) const RESERVED_COUNT: u32 = 3;

    pub(crate) const fn get_root(domain: Domain) -> Self {
        Self { domain, index: 0 }
    }

    pub(crate) const fn get_orphan_directory(domain: Domain) -> Self {
        Self { domain, index: 1 }
    }

    pub fn to_bits(self) -> u32 {
        self.domain as u32 * MAX_INODE_COUNT + self.index
    }

    pub fn from_bits(bits: u32) -> Option<Self> {
        let domain = *Domain::ALL.get((bits / MAX_INODE_COUNT) as usize)?;
        Some(Self { domain, index: bits % MAX_INODE_COUNT })
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Kind {
    #[default]
    Free,
    File,
    Directory,
}

/// What PostgreSQL uses a file for. It follows from the name under which the file was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Role {
    #[default]
    Other,
    /// A file of a table or an index. The server writes each of its pages with one request.
    Relation,
    /// `pg_control`, whose one page the server writes with one request.
    Control,
    /// A directory whose entries are all in the `Local` domain.
    LocalParent,
    /// A temporary relation, `pgsql_tmp`, or a descendant of it. Only in the `Local` domain.
    Temporary,
    /// A file in `pg_notify`. Only in the `Local` domain.
    NotificationQueue,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Inode {
    pub kind: Kind,
    pub role: Role,
    pub is_orphan: bool,
    /// A directory's entry count, or the index of the next free inode.
    pub link: u32,
    pub size: u64,
    pub extents: [PageNumber; EXTENT_COUNT],
}

impl Inode {
    pub fn get_page_count(&self) -> u32 {
        self.size.div_ceil(PAGE_BYTES) as u32
    }

    /// Returns `None` for a page that is known to be zeros: in a hole, or past the end.
    pub fn find_page(&self, page_index: u32) -> Option<PageNumber> {
        let extent_index = get_extent_index(page_index);
        let start = *self.extents.get(extent_index)?;
        (start != 0 && page_index < self.get_page_count())
            .then(|| start + (page_index - get_extent_pages(extent_index).start))
    }

    pub fn encode(&self, mut output: &mut [u8]) {
        output.put_slice(&[self.kind as u8, self.role as u8, self.is_orphan.into(), 0]);
        output.put_u32_le(self.link);
        output.put_u64_le(self.size);
        self.extents.iter().for_each(|&start| output.put_u32_le(start));
    }

    /// `input` has at least `INODE_BYTES`.
    pub fn decode(mut input: &[u8], domain: Domain) -> FileResult<Self> {
        let [kind, role, is_orphan, _] = input.get_u32_le().to_le_bytes();
        let kinds = [Kind::Free, Kind::File, Kind::Directory];
        let roles = [
            Role::Other,
            Role::Relation,
            Role::Control,
            Role::LocalParent,
            Role::Temporary,
            Role::NotificationQueue,
        ];
        let (Some(&kind), Some(&role)) = (kinds.get(kind as usize), roles.get(role as usize))
        else {
            return Err(FileError::Corrupt(format!("an inode has kind={kind} and role={role}")));
        };
        let (link, size) = (input.get_u32_le(), input.get_u64_le());
        ensure_valid!(size <= MAX_FILE_BYTES, "an inode has size={size}");
        let extents = decode_extents(&mut input, domain)?;
        Ok(Self { kind, role, is_orphan: is_orphan != 0, link, size, extents })
    }
}

fn decode_extents(input: &mut &[u8], domain: Domain) -> FileResult<[PageNumber; EXTENT_COUNT]> {
    let extents: [_; EXTENT_COUNT] = std::array::from_fn(|_| input.get_u32_le());
    for (extent_index, &start) in extents.iter().enumerate().filter(|(_, start)| **start != 0) {
        domain.check_extent(start, extent_index)?;
    }
    Ok(extents)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Superblock {
    /// No page from this one on has ever been allocated.
    pub next_page: PageNumber,
    /// The sum of the sizes of the domain's files.
    pub used_page_count: u32,
    pub free_inode: u32,
    pub free_extents: [PageNumber; EXTENT_COUNT],
    pub inode_table: Inode,
}

impl Superblock {
    pub fn encode(&self, version: u32, mut page: &mut [u8]) {
        page.put_slice(&MAGIC);
        let fields = [version, self.next_page, self.used_page_count, self.free_inode];
        fields.iter().chain(&self.free_extents).for_each(|&value| page.put_u32_le(value));
        self.inode_table.encode(page);
    }

    pub fn decode_version(page: &[u8]) -> u32 {
        (&page[MAGIC.len()..]).get_u32_le()
    }

    /// Returns `None` if the domain has never been committed.
    pub fn decode(mut page: &[u8], domain: Domain) -> FileResult<Option<Self>> {
        let magic = page.get_u64_le().to_le_bytes();
        if magic == [0; 8] && page.iter().all(|&byte| byte == 0) {
            return Ok(None);
        }
        let version = page.get_u32_le();
        ensure_valid!(
            magic == MAGIC && (FORMAT_VERSION..=BASE_IMAGE_FORMAT_VERSION).contains(&version),
            "the superblock has magic={magic:02x?} and version={version}, expected version \
             {FORMAT_VERSION} to {BASE_IMAGE_FORMAT_VERSION}"
        );
        let [next_page, used_page_count, free_inode] = [(); 3].map(|()| page.get_u32_le());
        ensure_valid!(
            next_page > domain.get_superblock_page() && free_inode < MAX_INODE_COUNT,
            "the superblock has next_page={next_page} and free_inode={free_inode}"
        );
        let free_extents = decode_extents(&mut page, domain)?;
        let inode_table = Inode::decode(page, domain)?;
        Ok(Some(Self { next_page, used_page_count, free_inode, free_extents, inode_table }))
    }
}
