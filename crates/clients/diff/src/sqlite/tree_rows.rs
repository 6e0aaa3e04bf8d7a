//! Reads a `WITHOUT ROWID` table from its pages. SQL cannot read one whose key has an application's collation.

use std::{
    collections::HashSet,
    hash::{BuildHasher, RandomState},
};

use anyhow::{Context, Result};
use futures_util::{Stream, TryStreamExt, stream};
use pagefork_sqlite_format::{
    record::{Field, list_fields},
    tree_page::TreePage,
};

use super::database_file::{DatabaseFile, PageSource};
use crate::{comparison::Table, row_comparison::RowHash};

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
