//! Chooses the pages that share a storage request with a cache miss. See journal/decisions/page-cache.md.

use pagefork_sqlite_format::header::{HEADER_BYTES, SqliteHeader};
use pagefork_store_client::Snapshot;
use pagefork_types::PageNumber;

const ALIGNED_GROUP_PAGES: PageNumber = 8;
const INTERIOR_TABLE_PAGE_TYPE: u8 = 5;

/// Returns ascending page numbers. `first_page` is that of `snapshot`, or empty.
pub(super) fn choose_page_group(
    snapshot: &Snapshot,
    first_page: &[u8],
    page_number: PageNumber,
) -> Vec<PageNumber> {
    match list_schema_pages(first_page) {
        // SQLite reads all of them before a connection's first statement.
        Some(page_numbers) if page_numbers.contains(&page_number) => page_numbers,
        _ if snapshot.fits_in_free_cache() => {
            let start = page_number - page_number % ALIGNED_GROUP_PAGES;
            (start..start.saturating_add(ALIGNED_GROUP_PAGES)).collect()
        }
        _ => Vec::new(),
    }
}

/// Returns the children of the root of `sqlite_schema`, ascending. Returns `None` if the root is a leaf or
/// malformed, or if SQLite's page size is not that of the tenant.
fn list_schema_pages(first_page: &[u8]) -> Option<Vec<PageNumber>> {
    let header = SqliteHeader::parse(first_page.first_chunk::<HEADER_BYTES>()?).ok()?;
    if header.get_page_size() != first_page.len() as u64
        || first_page[HEADER_BYTES] != INTERIOR_TABLE_PAGE_TYPE
    {
        return None;
    }
    let read_u16 = |offset: usize| {
        Some(usize::from(u16::from_be_bytes(*first_page.get(offset..)?.first_chunk()?)))
    };
    // SQLite numbers pages from 1.
    let read_child = |offset: usize| {
        u32::from_be_bytes(*first_page.get(offset..)?.first_chunk()?).checked_sub(1)
    };
    // The page header has the cell count at offset 3 and the right-most child at 8. The cell pointers follow.
    let mut page_numbers = (0..read_u16(HEADER_BYTES + 3)?)
        .map(|cell_index| read_child(read_u16(HEADER_BYTES + 12 + 2 * cell_index)?))
        .chain([read_child(HEADER_BYTES + 8)])
        .collect::<Option<Vec<_>>>()?;
    page_numbers.sort_unstable();
    page_numbers.dedup();
    Some(page_numbers)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_first_page(cell_offsets: [u16; 2]) -> Vec<u8> {
        let mut page = vec![0; 512];
        page[..24].copy_from_slice(b"SQLite format 3\0\x02\x00\x01\x01\x00\x40\x20\x20");
        page[HEADER_BYTES..][..12].copy_from_slice(&[5, 0, 0, 0, 2, 0, 0, 0, 0, 0, 0, 40]);
        page[HEADER_BYTES + 12..][..4]
            .copy_from_slice(cell_offsets.map(u16::to_be_bytes).as_flattened());
        page[502..].copy_from_slice(&[0, 0, 0, 90, 1, 0, 0, 0, 7, 2]);
        page
    }

    #[test]
    fn list_the_children_of_the_schema_root() {
        assert_eq!(list_schema_pages(&create_first_page([502, 507])), Some(vec![6, 39, 89]));
        assert_eq!(list_schema_pages(&create_first_page([502, 502])), Some(vec![39, 89]));
    }

    #[test]
    fn ignore_a_malformed_schema_root() {
        for cell_offset in [300, 510, u16::MAX] {
            assert_eq!(list_schema_pages(&create_first_page([502, cell_offset])), None);
        }
        assert_eq!(list_schema_pages(&create_first_page([502, 507]).repeat(2)), None);
        assert_eq!(list_schema_pages(&[]), None);
    }
}
