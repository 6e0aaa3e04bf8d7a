//! Builds the commit of an import.

use bytes::Bytes;
use pagefork_protocol::tenant::Principal;
use pagefork_sqlite_format::free_space::{FreeSpace, PageReferenceCheck};
use pagefork_store_client::{CommitBuilder, Snapshot};
use pagefork_types::{PageNumber, Result, error};

use crate::{Column, Row, RowVisitor, SqlResult, Value};

/// Writes a file in units of its own or the tenant's page size, whichever is larger.
pub(crate) struct ImportWriter {
    pub builder: CommitBuilder,
    pub free_space: FreeSpace,
    page_size: usize,
    pub unit_bytes: usize,
}

impl ImportWriter {
    pub fn new(base: Snapshot, principal: Principal, free_space: FreeSpace) -> Self {
        let page_size = base.get_info().layout.page_size as usize;
        Self {
            builder: CommitBuilder::new(base, principal, Vec::new()),
            page_size,
            unit_bytes: page_size.max(free_space.get_page_size()),
            free_space,
        }
    }

    pub async fn write_unit(&mut self, offset: u64, unit: &[u8]) -> Result<()> {
        let start = (offset / self.page_size as u64) as PageNumber;
        for (page, page_number) in unit.chunks(self.page_size).zip(start..) {
            // Separate allocations, because the page cache may keep any one of them.
            self.builder.write_page(page_number, Bytes::copy_from_slice(page)).await?;
        }
        Ok(())
    }
}

impl RowVisitor for PageReferenceCheck {
    fn visit_columns(&mut self, _columns: &[Column]) {}

    async fn visit_row(&mut self, mut row: Row<'_>) -> SqlResult<()> {
        let Some(Value::Integer(page_number)) = row.iter_values().next() else {
            return Err(error!(Internal, "dbstat returned a pageno that is not an integer").into());
        };
        Ok(self.add_reference(page_number)?)
    }
}
