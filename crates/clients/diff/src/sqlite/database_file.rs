//! Reads the pages of one position of a SQLite branch through the REST API.

use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};
use pagefork_sdk::ApiClient;
use pagefork_sqlite_format::{
    header::{MAX_ROW_BYTES, SqliteHeader},
    tree_page::{Cell, LINK_BYTES, read_u32},
};

const RESERVED_BYTES_OFFSET: usize = 20;

#[derive(Clone, Copy)]
pub(super) struct PageSource<'a> {
    pub client: &'a ApiClient,
    pub tenant: &'a str,
    pub branch: &'a str,
    pub lsn: u64,
}

/// A page of the file can be smaller or larger than a stored one.
pub(super) struct DatabaseFile<'a> {
    source: PageSource<'a>,
    stored_page_size: u64,
    page_size: u64,
    usable_bytes: usize,
    pub header: SqliteHeader,
}

impl<'a> DatabaseFile<'a> {
    pub async fn open(source: PageSource<'a>) -> Result<Self> {
        let PageSource { client, tenant, branch, lsn } = source;
        let page = client.read_page(tenant, branch, 0, Some(lsn)).await?;
        let header = SqliteHeader::parse(&page)?;
        let page_size = header.get_page_size();
        let usable_bytes = page_size as usize - usize::from(page[RESERVED_BYTES_OFFSET]);
        Ok(Self { source, stored_page_size: page.len() as u64, page_size, usable_bytes, header })
    }

    pub fn has_same_layout(&self, other: &Self) -> bool {
        (self.page_size, self.usable_bytes) == (other.page_size, other.usable_bytes)
    }

    /// Returns the numbers of the file's pages that overlap a stored page.
    pub fn list_overlapping_pages(&self, stored_page_number: u32) -> RangeInclusive<u64> {
        let start = u64::from(stored_page_number) * self.stored_page_size;
        self.find_page_number(start)..=self.find_page_number(start + self.stored_page_size - 1)
    }

    pub fn find_page_number(&self, offset: u64) -> u64 {
        offset / self.page_size + 1
    }

    /// Omits the page's reserved bytes.
    pub async fn read_page(&self, page_number: u32) -> Result<Vec<u8>> {
        let PageSource { client, tenant, branch, lsn } = self.source;
        let index = page_number.checked_sub(1).context("the table is corrupt: page_number=0")?;
        let (start, mut bytes) = (u64::from(index) * self.page_size, Vec::new());
        while bytes.len() < self.usable_bytes {
            let offset = start + bytes.len() as u64;
            let number = (offset / self.stored_page_size).try_into()?;
            let page = client.read_page(tenant, branch, number, Some(lsn)).await?;
            bytes.extend(&page[(offset % self.stored_page_size) as usize..]);
        }
        bytes.truncate(self.usable_bytes);
        Ok(bytes)
    }

    /// Passes the number and the payload of each page of an overflow chain to `visit_page`.
    pub async fn read_overflow_pages(
        &self,
        (mut page_number, overflow_bytes): (u32, u32),
        mut visit_page: impl FnMut(u32, &[u8]),
    ) -> Result<()> {
        ensure!(overflow_bytes <= MAX_ROW_BYTES, "a row exceeds {MAX_ROW_BYTES} bytes");
        for _ in 0..(overflow_bytes as usize).div_ceil(self.usable_bytes - LINK_BYTES) {
            let page = self.read_page(page_number).await?;
            visit_page(page_number, &page[LINK_BYTES..]);
            page_number = read_u32(&page, 0).unwrap_or_default();
        }
        Ok(())
    }

    pub async fn read_record(&self, cell: Cell<'_>) -> Result<Vec<u8>> {
        let mut record = cell.local_payload.to_vec();
        let chain = (cell.first_overflow_page, cell.overflow_bytes);
        self.read_overflow_pages(chain, |_, payload| record.extend(payload)).await?;
        record.truncate(cell.local_payload.len() + cell.overflow_bytes as usize);
        Ok(record)
    }
}
