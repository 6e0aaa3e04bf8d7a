//! Builds the commits of an import.

use bytes::Bytes;
use pagefork_client::{BranchLock, CommitBuilder, Snapshot};
use pagefork_protocol::tenant::Principal;
use pagefork_types::{
    Lsn, PageNumber, Result, error,
    sqlite_free_space::{FreeSpace, PageReferenceCheck},
};
use roaring::RoaringBitmap;

use crate::{Column, OverflowScan, Row, RowVisitor, SqlResult, Value, erase_tails};

/// Writes a file in units of its own or the tenant's page size, whichever is larger.
pub(crate) struct ImportWriter {
    base: Snapshot,
    pub builder: CommitBuilder,
    pub free_space: FreeSpace,
    page_size: usize,
    pub unit_bytes: usize,
}

impl ImportWriter {
    pub fn new(base: Snapshot, principal: Principal, free_space: FreeSpace) -> Self {
        let page_size = base.get_info().layout.page_size as usize;
        Self {
            builder: CommitBuilder::new(base.clone(), principal, Vec::new()),
            base,
            page_size,
            unit_bytes: page_size.max(free_space.get_page_size()),
            free_space,
        }
    }

    async fn read_unit(&self, offset: u64) -> Result<Vec<u8>> {
        let start = (offset / self.page_size as u64) as PageNumber;
        let page_count = (self.unit_bytes / self.page_size) as PageNumber;
        Ok(self.base.read_range_uncached(start..start + page_count).await?.concat())
    }

    pub async fn write_unit(&mut self, offset: u64, unit: &[u8]) -> Result<()> {
        let start = (offset / self.page_size as u64) as PageNumber;
        for (page, page_number) in unit.chunks(self.page_size).zip(start..) {
            // Separate allocations, because the page cache may keep any one of them.
            self.builder.write_page(page_number, Bytes::copy_from_slice(page)).await?;
        }
        Ok(())
    }

    /// Returns the LSN of the head, which is that of `base` if its free space is zeros.
    pub async fn erase_free_pages<F: Future<Output = Result<()>>>(
        mut self,
        mut nonzero_units: RoaringBitmap,
        scan: &OverflowScan,
        lock: Option<BranchLock>,
        check_references: impl FnOnce(PageReferenceCheck) -> F,
    ) -> Result<Lsn> {
        let unit_bytes = self.unit_bytes as u64;
        while let Some(offset) = self.free_space.get_next_trunk_offset() {
            let unit = self.read_unit(offset / unit_bytes * unit_bytes).await?;
            self.free_space.add_trunk(&unit[(offset % unit_bytes) as usize..]);
        }
        nonzero_units &= RoaringBitmap::from_iter(
            self.free_space.list_free_offsets().map(|offset| (offset / unit_bytes) as u32),
        );
        let tails = scan.find_stale_tails(&self.free_space);
        nonzero_units.extend(tails.keys().map(|offset| (offset / unit_bytes) as u32));
        let mut pending_check = Some(check_references);
        self.builder.allow_storage_reserve();
        for offset in nonzero_units.into_iter().map(|index| u64::from(index) * unit_bytes) {
            let mut unit = self.read_unit(offset).await?;
            if self.free_space.erase_pages(offset, &mut unit)
                | erase_tails(&tails, offset, &mut unit)
            {
                if let Some(check_references) = pending_check.take() {
                    check_references(self.free_space.create_reference_check()).await?;
                }
                self.write_unit(offset, &unit).await?;
            }
        }
        let info = self.base.get_info();
        if pending_check.is_some() {
            return Ok(info.lsn);
        }
        Ok(self.builder.commit(info.attributes, lock).await?.get_info().lsn)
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
