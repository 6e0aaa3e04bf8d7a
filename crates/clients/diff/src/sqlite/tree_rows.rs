//! Reads a `WITHOUT ROWID` table from its pages. SQL cannot read one whose key has an application's collation.

use std::{
    collections::HashSet,
    hash::{BuildHasher, RandomState},
};

use anyhow::{Context, Result, ensure};
use futures_util::{Stream, TryStreamExt, stream};
use pagefork_sdk::ApiClient;
use pagefork_sqlite_format::{
    header::{MAX_ROW_BYTES, SqliteHeader},
    record::{Field, list_fields},
    tree_page::{Cell, LINK_BYTES, TreePage, read_u32},
};

use crate::comparison::{RowHash, Table};

const RESERVED_BYTES_OFFSET: usize = 20;

#[derive(Clone, Copy)]
pub(super) struct PageSource<'a> {
    pub client: &'a ApiClient,
    pub tenant: &'a str,
    pub branch: &'a str,
    pub lsn: u64,
}

/// A page of the file can be smaller or larger than a stored one.
struct DatabaseFile<'a> {
    source: PageSource<'a>,
    stored_page_size: u64,
    page_size: u64,
    usable_bytes: usize,
}

impl<'a> DatabaseFile<'a> {
    async fn open(source: PageSource<'a>) -> Result<Self> {
        let PageSource { client, tenant, branch, lsn } = source;
        let page = client.read_page(tenant, branch, 0, Some(lsn)).await?;
        let page_size = SqliteHeader::parse(&page)?.get_page_size();
        let usable_bytes = page_size as usize - usize::from(page[RESERVED_BYTES_OFFSET]);
        Ok(Self { source, stored_page_size: page.len() as u64, page_size, usable_bytes })
    }

    /// Omits the page's reserved bytes.
    async fn read_page(&self, page_number: u32) -> Result<Vec<u8>> {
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

    async fn read_record(&self, cell: Cell<'_>) -> Result<Vec<u8>> {
        ensure!(cell.overflow_bytes <= MAX_ROW_BYTES, "a row exceeds {MAX_ROW_BYTES} bytes");
        let (mut record, mut page_number) = (cell.local_payload.to_vec(), cell.first_overflow_page);
        let length = record.len() + cell.overflow_bytes as usize;
        while record.len() < length {
            let page = self.read_page(page_number).await?;
            record.extend(&page[LINK_BYTES..]);
            page_number = read_u32(&page, 0).unwrap_or_default();
        }
        record.truncate(length);
        Ok(record)
    }
}

/// A record begins with the key's fields.
fn hash_record(record: &[u8], key_length: usize, hash_builder: &RandomState) -> RowHash {
    let key = list_fields(record).take(key_length).map(|field| match field {
        Field::Null => (0, 0, 0, &[][..]),
        Field::Number(real, integer) => (1, real.to_bits(), integer, &[][..]),
        Field::Text(bytes) => (2, 0, 0, bytes),
        Field::Blob(bytes) => (3, 0, 0, bytes),
    });
    RowHash {
        key: hash_builder.hash_one(Vec::from_iter(key)),
        values: hash_builder.hash_one(record),
    }
}

/// Without `table`, the result is empty.
pub(super) fn read_tree_rows<'a>(
    source: PageSource<'a>,
    table: Option<&'a Table>,
    hash_builder: &'a RandomState,
) -> impl Stream<Item = Result<RowHash>> + 'a {
    let key_length = table.map_or(0, |it| it.columns.iter().filter(|it| it.is_key).count());
    let state = (None, Vec::from_iter(table.map(|table| table.root_page)), HashSet::new());
    let pages = stream::try_unfold(
        state,
        move |(file, mut pending_pages, mut interior_pages)| async move {
            let Some(page_number) = pending_pages.pop() else { return Ok(None) };
            let file = match file {
                Some(file) => file,
                None => DatabaseFile::open(source).await?,
            };
            let bytes = file.read_page(page_number).await?;
            let page = TreePage::parse(page_number, &bytes)
                .filter(|page| !page.is_interior() || interior_pages.insert(page_number))
                .with_context(|| format!("the table is corrupt: page_number={page_number}"))?;
            if page.is_interior() {
                pending_pages.extend(page.list_children());
            }
            // The cells of an interior page are rows too.
            let mut rows = Vec::new();
            for cell in Vec::from_iter(page.list_cells()) {
                rows.push(Ok(hash_record(
                    &file.read_record(cell).await?,
                    key_length,
                    hash_builder,
                )));
            }
            anyhow::Ok(Some((stream::iter(rows), (Some(file), pending_pages, interior_pages))))
        },
    );
    pages.try_flatten()
}
