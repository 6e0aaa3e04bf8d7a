//! Detects a commit that changes `sqlite_schema` and keeps the schema cookie, as `writable_schema` allows.
//! SQLite in another process would keep its parsed schema.

use pagefork_sqlite_format::{
    header::{HEADER_BYTES, SCHEMA_COOKIE, SqliteHeader},
    tree_page::{TreePage, read_u32},
};
use pagefork_types::{TimelineId, split_by_page};
use roaring::RoaringBitmap;

use crate::{SqlResult, coroutine, database_file::Transaction, engine_tag::IMPORT_COUNTER};

/// Of the header field with the number of reserved bytes in each page.
const RESERVED_BYTES_OFFSET: usize = 20;
/// Only a corrupt B-tree exceeds this.
const MAX_PENDING_COUNT: usize = 100_000;

/// The pages of one version of `sqlite_schema`, with its overflow pages.
#[derive(Default)]
pub(crate) struct SchemaPages {
    /// The timeline, its import counter and the cookie.
    key: Option<(TimelineId, u64, Option<u32>)>,
    page_numbers: RoaringBitmap,
}

impl SchemaPages {
    /// Called before the commit of `transaction`.
    pub fn has_edit(&mut self, transaction: &mut Transaction) -> SqlResult<bool> {
        let (mut header, mut base_header) = ([0; HEADER_BYTES], [0; HEADER_BYTES]);
        transaction.read_at(&mut header, 0)?;
        transaction.read_snapshot_at(&mut base_header, 0)?;
        let page_size = match SqliteHeader::parse(&base_header) {
            Ok(it) if header[SCHEMA_COOKIE] == base_header[SCHEMA_COOKIE] => it.get_page_size(),
            _ => return Ok(false),
        };
        let (info, cookie) = (transaction.get_info(), read_u32(&header, SCHEMA_COOKIE.start));
        let key = Some((info.timeline.id, info.attributes.engine_tag & IMPORT_COUNTER, cookie));
        let (mut page, mut base_page) = (vec![0; page_size as usize], vec![0; page_size as usize]);
        if self.key != key {
            let usable_bytes = page.len() - usize::from(base_header[RESERVED_BYTES_OFFSET]);
            let page_numbers = list_pages(transaction, page_size, &mut page[..usable_bytes])?;
            *self = Self { key, page_numbers };
        }
        for page_number in &self.page_numbers {
            let offset = u64::from(page_number - 1) * page_size;
            if split_by_page(offset, page.len(), transaction.get_page_size())
                .any(|(number, ..)| transaction.dirty_pages.contains_page(number))
            {
                coroutine::yield_if_due()?;
                transaction.read_at(&mut page, offset)?;
                transaction.read_snapshot_at(&mut base_page, offset)?;
                let start = if page_number == 1 { HEADER_BYTES } else { 0 };
                if page[start..] != base_page[start..] {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}

/// Reads the snapshot, which can be corrupt. `buffer` has the usable size of a page.
fn list_pages(
    transaction: &mut Transaction,
    page_size: u64,
    buffer: &mut [u8],
) -> SqlResult<RoaringBitmap> {
    let (mut page_numbers, mut pending_pages) = (RoaringBitmap::new(), vec![(1, false)]);
    while let Some((page_number, is_overflow)) = pending_pages.pop() {
        if page_number == 0 || !page_numbers.insert(page_number) {
            continue;
        }
        let offset = u64::from(page_number - 1) * page_size;
        if offset >= transaction.get_size_bytes() {
            page_numbers.remove(page_number);
            continue;
        }
        coroutine::yield_if_due()?;
        transaction.read_snapshot_at(buffer, offset)?;
        match TreePage::parse(page_number, buffer) {
            _ if is_overflow => pending_pages.extend(read_u32(buffer, 0).map(|it| (it, true))),
            Some(page) if page.is_interior() => {
                pending_pages.extend(page.list_children().map(|it| (it, false)))
            }
            Some(page) => {
                pending_pages.extend(page.list_cells().map(|it| (it.first_overflow_page, true)))
            }
            None => {}
        }
        if pending_pages.len() > MAX_PENDING_COUNT {
            break;
        }
    }
    Ok(page_numbers)
}
