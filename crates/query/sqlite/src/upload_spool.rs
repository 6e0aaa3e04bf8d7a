//! Holds an upload in a transaction that never commits, so that its stale indexes are rebuilt and its free space is
//! erased before any page is stored. A stream cannot be erased, because a page can precede its freelist entry or its row.

use pagefork_executor::yield_after_slice;
use pagefork_sqlite_format::{
    free_space::{FreeSpace, PageReferenceCheck},
    header::MAX_ROW_BYTES,
};
use pagefork_types::{Error, Result, error};

use crate::{
    FileSession, LongRow, OverflowScan, SqlError, coroutine, erase_tails,
    erasure::{create_reader, read_trunks},
    import_writer::ImportWriter,
};

/// A multiple of every page size.
const CHUNK_BYTES: usize = 256 << 10;

pub(crate) struct UploadSpool {
    file: FileSession,
    pub scan: OverflowScan,
    /// Follows the first `spooled_bytes` of the upload.
    buffer: Vec<u8>,
    spooled_bytes: u64,
}

impl UploadSpool {
    pub fn new(file: FileSession, scan: OverflowScan) -> Self {
        Self { file, scan, buffer: Vec::new(), spooled_bytes: 0 }
    }

    pub async fn append_unit(&mut self, unit: &[u8]) -> Result<()> {
        self.scan.add_pages(self.spooled_bytes + self.buffer.len() as u64, unit);
        self.buffer.extend_from_slice(unit);
        if self.buffer.len() >= CHUNK_BYTES { self.flush_buffer().await } else { Ok(()) }
    }

    async fn flush_buffer(&mut self) -> Result<()> {
        let (buffer, offset) = (&self.buffer, self.spooled_bytes);
        let result = self.file.run_call(|transaction| transaction.write_at(buffer, offset)).await;
        self.spooled_bytes += self.buffer.len() as u64;
        self.buffer.clear();
        result.map_err(convert_error)
    }

    /// Follows the last unit of a file of `size_bytes`. Rebuilds its stale indexes, makes `free_space` describe the
    /// result, and returns the new size. `charge_scan` reserves the memory of a scan.
    pub async fn repair_file(
        &mut self,
        free_space: &mut FreeSpace,
        size_bytes: u64,
        mut charge_scan: impl FnMut(&OverflowScan) -> Result<()> + Send,
    ) -> Result<u64> {
        self.flush_buffer().await?;
        let read_structure = self.file.run_call(|transaction| {
            transaction.truncate(size_bytes)?;
            read_trunks(transaction, free_space, |_, _| true)?;
            free_space.classify_all_pages(create_reader(transaction))
        });
        read_structure.await.map_err(convert_error)?;
        if let Some(LongRow { size_bytes, .. }) = self.scan.find_oversized_row(free_space) {
            return Err(error!(
                TooLarge,
                "the file has a row of {size_bytes} bytes, and SQL on a branch reads at most \
                 {MAX_ROW_BYTES}; split the value, and run VACUUM"
            ));
        }
        if !self.file.repair_indexes().await.map_err(convert_error)? {
            return Ok(size_bytes);
        }
        let Self { file, scan, buffer, spooled_bytes } = self;
        let scan_file = file.run_call(|transaction| {
            let header = (transaction.read_header()?)
                .ok_or_else(|| error!(Internal, "the repaired file has no header"))?;
            let size_bytes = transaction.read_database_size()?;
            *spooled_bytes = size_bytes.next_multiple_of(transaction.get_page_size() as u64);
            *scan = OverflowScan::new(&header, size_bytes);
            *free_space = FreeSpace::new(&header, size_bytes);
            buffer.resize(CHUNK_BYTES, 0);
            for offset in (0..size_bytes).step_by(CHUNK_BYTES) {
                coroutine::yield_if_due()?;
                transaction.read_at(buffer, offset)?;
                scan.add_pages(offset, buffer);
                charge_scan(scan)?;
            }
            read_trunks(transaction, free_space, |_, _| true)?;
            free_space.classify_all_pages(create_reader(transaction))?;
            Ok(size_bytes)
        });
        scan_file.await.map_err(convert_error)
    }

    /// Follows [`Self::repair_file`]. Passes the whole upload to `writer`, with zeros in its free space.
    pub async fn write_erased_file(mut self, writer: &mut ImportWriter) -> Result<()> {
        let free_space = &writer.free_space;
        let tails = self.scan.find_stale_tails(free_space);
        let mut pending_check = Some(free_space.create_reference_check());
        for offset in (0..self.spooled_bytes).step_by(CHUNK_BYTES) {
            let (chunk, free_space) = (&mut self.buffer, &writer.free_space);
            chunk.resize((self.spooled_bytes - offset).min(CHUNK_BYTES as u64) as usize, 0);
            let erase_chunk = self.file.run_call(|transaction| {
                transaction.read_at(chunk, offset)?;
                coroutine::yield_if_due()?;
                Ok(free_space.erase_pages(offset, chunk) | erase_tails(&tails, offset, chunk))
            });
            if erase_chunk.await.map_err(convert_error)?
                && let Some(mut check) = pending_check.take()
            {
                let query = self.file.run_query(PageReferenceCheck::QUERY, &mut check);
                query.await.map_err(convert_error)?;
            }
            writer.write_unit(offset, chunk).await?;
            yield_after_slice().await;
        }
        Ok(())
    }
}

fn convert_error(error: SqlError) -> Error {
    match error {
        SqlError::Store(error) => error,
        cause => error!(
            InvalidArgument,
            "cannot rebuild the file's indexes or erase its free space: {cause}"
        ),
    }
}
