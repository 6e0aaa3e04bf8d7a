//! Reads the structures of <https://sqlite.org/fileformat.html> through the REST API. As there, pages count from 1.

use std::collections::{HashMap, HashSet, hash_map::Entry};

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use pagefork_sdk::{ApiClient, SqlStream};
use pagefork_sqlite_format::varint::split_varint;

use crate::MemoryLimit;

pub(crate) const INDEX_INTERIOR: u8 = 2;
const TABLE_INTERIOR: u8 = 5;
pub(crate) const INDEX_LEAF: u8 = 10;
pub(crate) const TABLE_LEAF: u8 = 13;
/// In a larger file, an overflow page can begin with the byte `INDEX_INTERIOR`.
const MAX_PAGE_COUNT: u32 = (1 << 25) - 1;
const MAX_TREE_DEPTH: usize = 20;
/// An upper bound for an element of a set of page numbers.
const SET_ENTRY_BYTES: usize = 32;
const CONCURRENT_READ_COUNT: usize = 16;

#[derive(Clone, Copy)]
pub(crate) struct Snapshot<'a> {
    pub client: &'a ApiClient,
    pub tenant: &'a str,
    pub branch: &'a str,
    pub lsn: u64,
    pub limit: MemoryLimit,
}

impl Snapshot<'_> {
    pub fn open_stream(self) -> SqlStream {
        self.client.open_stream_at(self.tenant, self.branch, self.lsn)
    }

    async fn fetch_page(self, page_number: u32) -> Result<Vec<u8>> {
        let index = page_number.checked_sub(1).context("a B-tree refers to page_number=0")?;
        Ok(self.client.read_page(self.tenant, self.branch, index, Some(self.lsn)).await?.to_vec())
    }
}

pub(crate) struct LeafCell {
    pub rowid: i64,
    /// 0 if the row fits in its leaf.
    pub first_overflow_page: u32,
}

pub(crate) struct PageReader<'a> {
    snapshot: Snapshot<'a>,
    pages: HashMap<u32, Vec<u8>>,
    usable_bytes: u64,
    pub page_count: u32,
    pub free_pages: HashSet<u32>,
}

impl<'a> PageReader<'a> {
    /// Returns `None` unless the file has the tenant's page size, and each page's first byte determines its type.
    pub async fn open_snapshot(snapshot: Snapshot<'a>) -> Result<Option<Self>> {
        let header = snapshot.fetch_page(1).await?;
        let (page_size, page_count) = (read_u16(&header, 16)?, read_u32(&header, 28)?);
        let has_pointer_maps = read_u32(&header, 52)? != 0;
        let has_large_freelist =
            read_u32(&header, 36)? as usize * SET_ENTRY_BYTES >= snapshot.limit.max_bytes;
        if page_size != header.len()
            || page_count > MAX_PAGE_COUNT
            || has_pointer_maps
            || has_large_freelist
        {
            return Ok(None);
        }
        let (mut free_pages, mut trunk_number) = (HashSet::new(), read_u32(&header, 32)?);
        while trunk_number != 0 {
            ensure!(
                free_pages.insert(trunk_number),
                "the freelist repeats page_number={trunk_number}"
            );
            snapshot.limit.check_size(free_pages.len() * SET_ENTRY_BYTES)?;
            let trunk = snapshot.fetch_page(trunk_number).await?;
            for index in 0..read_u32(&trunk, 4)? as usize {
                free_pages.insert(read_u32(&trunk, 8 + 4 * index)?);
            }
            trunk_number = read_u32(&trunk, 0)?;
        }
        let usable_bytes = page_size as u64 - u64::from(header[20]);
        Ok(Some(Self { snapshot, pages: HashMap::new(), usable_bytes, page_count, free_pages }))
    }

    pub fn is_in_use(&self, page_number: u32) -> bool {
        page_number <= self.page_count && !self.free_pages.contains(&page_number)
    }

    fn check_capacity(&self, added_count: usize) -> Result<()> {
        self.snapshot
            .limit
            .check_size((self.pages.len() + added_count) * self.usable_bytes as usize)
    }

    pub async fn prefetch_pages(&mut self, page_numbers: impl Iterator<Item = u32>) -> Result<()> {
        let snapshot = self.snapshot;
        let page_numbers = Vec::from_iter(page_numbers.filter(|&number| self.is_in_use(number)));
        self.check_capacity(page_numbers.len())?;
        let reads = (page_numbers.into_iter())
            .map(|number| async move { anyhow::Ok((number, snapshot.fetch_page(number).await?)) });
        let pages: Vec<_> =
            stream::iter(reads).buffer_unordered(CONCURRENT_READ_COUNT).try_collect().await?;
        self.pages.extend(pages);
        Ok(())
    }

    pub async fn read_page(&mut self, page_number: u32) -> Result<&[u8]> {
        self.check_capacity(0)?;
        Ok(match self.pages.entry(page_number) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(self.snapshot.fetch_page(page_number).await?),
        })
    }

    /// Returns the leaf in which the table at `root_page` would have `rowid`.
    pub async fn find_leaf(&mut self, root_page: u32, rowid: i64) -> Result<u32> {
        let mut page_number = root_page;
        for _ in 0..MAX_TREE_DEPTH {
            let page = self.read_page(page_number).await?;
            if page[0] != TABLE_INTERIOR {
                return Ok(page_number);
            }
            page_number = read_u32(page, 8)?;
            for index in 0..read_u16(page, 3)? {
                let offset = read_u16(page, 12 + 2 * index)?;
                if rowid <= read_varint(page, &mut (offset + 4))? as i64 {
                    page_number = read_u32(page, offset)?;
                    break;
                }
            }
        }
        bail!("the B-tree at root_page={root_page} has more than {MAX_TREE_DEPTH} levels")
    }

    /// Returns the cells of a `TABLE_LEAF`, ordered by rowid.
    pub async fn list_leaf_cells(&mut self, page_number: u32) -> Result<Vec<LeafCell>> {
        let usable_bytes = self.usable_bytes;
        let (max_local_bytes, min_local_bytes) =
            (usable_bytes - 35, (usable_bytes - 12) * 32 / 255 - 23);
        let page = self.read_page(page_number).await?;
        let parse_cell = |index| {
            let mut offset = read_u16(page, 8 + 2 * index)?;
            let payload_bytes = read_varint(page, &mut offset)?;
            let mut cell =
                LeafCell { rowid: read_varint(page, &mut offset)? as i64, first_overflow_page: 0 };
            if payload_bytes > max_local_bytes {
                let local_bytes =
                    min_local_bytes + (payload_bytes - min_local_bytes) % (usable_bytes - 4);
                let local_bytes =
                    if local_bytes <= max_local_bytes { local_bytes } else { min_local_bytes };
                cell.first_overflow_page = read_u32(page, offset + local_bytes as usize)?;
            }
            Ok(cell)
        };
        (0..read_u16(page, 3)?).map(parse_cell).collect()
    }
}

fn read_bytes<const N: usize>(page: &[u8], offset: usize) -> Result<[u8; N]> {
    (page.get(offset..).and_then(<[u8]>::first_chunk).copied())
        .with_context(|| format!("the database is corrupt: offset={offset} is outside its page"))
}

fn read_u16(page: &[u8], offset: usize) -> Result<usize> {
    Ok(u16::from_be_bytes(read_bytes(page, offset)?).into())
}

pub(crate) fn read_u32(page: &[u8], offset: usize) -> Result<u32> {
    read_bytes(page, offset).map(u32::from_be_bytes)
}

fn read_varint(page: &[u8], offset: &mut usize) -> Result<u64> {
    let (value, remainder) = (page.get(*offset..).and_then(split_varint)).with_context(|| {
        format!("the database is corrupt: the varint at offset={offset} exceeds its page")
    })?;
    *offset = page.len() - remainder.len();
    Ok(value)
}
