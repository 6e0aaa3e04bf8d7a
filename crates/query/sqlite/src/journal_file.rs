//! The rollback journal. A large one does not store the pages that the transaction's snapshot has too, so that
//! freeing or rewriting a table does not copy it.
//!
//! A journal is a header followed by records, each a 4-byte page number, the page and a 4-byte checksum, which SQLite
//! writes with one call each. The VFS declares `SQLITE_IOCAP_SAFE_APPEND`, so no second header follows.
//!
//! Invariant: a page is omitted only after a comparison with the snapshot, so a read returns the written bytes.

use pagefork_types::ensure;
use roaring::RoaringBitmap;

use crate::{SqlResult, database_file::DatabaseFile, temporary_file::TemporaryFile};

/// A smaller journal is in memory, where a copy is cheaper than a comparison.
const MIN_OMISSION_OFFSET: u64 = 512 << 10;
const FIELD_BYTES: u64 = 4;
const MIN_PAGE_BYTES: usize = 512;

pub(crate) struct JournalFile {
    /// The journal without the omitted pages.
    file: TemporaryFile,
    omissions: Option<Omissions>,
}

struct Omissions {
    /// Of the first omitted page, whose record has the index 0.
    first_offset: u64,
    page_bytes: u64,
    record_indexes: RoaringBitmap,
    /// The length of `record_indexes`, which takes linear time to compute.
    count: u64,
}

impl Omissions {
    fn get_record_bytes(&self) -> u64 {
        self.page_bytes + 2 * FIELD_BYTES
    }

    /// Returns the index of the record whose page is the last that begins at or before `offset`, and the distance.
    fn locate_offset(&self, offset: u64) -> Option<(u32, u64)> {
        let distance = offset.checked_sub(self.first_offset)?;
        let index = u32::try_from(distance / self.get_record_bytes()).ok()?;
        Some((index, distance % self.get_record_bytes()))
    }
}

impl JournalFile {
    pub fn new(file: TemporaryFile) -> Self {
        Self { file, omissions: None }
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.file.get_size_bytes()
            + self.omissions.as_ref().map_or(0, |it| it.count * it.page_bytes)
    }

    /// The range must lie within the file.
    pub fn read_at(
        &self,
        database: &mut DatabaseFile,
        mut buffer: &mut [u8],
        mut offset: u64,
    ) -> SqlResult<()> {
        let Some(omissions) = &self.omissions else { return self.file.read_at(buffer, offset) };
        let page_bytes = omissions.page_bytes;
        while !buffer.is_empty() {
            let mut split_buffer = |max_bytes: u64| {
                let length = buffer.len().min(max_bytes as usize);
                buffer.split_off_mut(..length).expect("the length is within the buffer")
            };
            let Some((index, distance)) = omissions.locate_offset(offset) else {
                let part = split_buffer(omissions.first_offset - offset);
                self.file.read_at(part, offset)?;
                offset += part.len() as u64;
                continue;
            };
            let omitted_bytes = omissions.record_indexes.rank(index) * page_bytes;
            let part;
            if distance < page_bytes && omissions.record_indexes.contains(index) {
                part = split_buffer(page_bytes - distance);
                let stored_offset = offset - distance + page_bytes - omitted_bytes;
                let page_offset = self.read_page_offset(stored_offset, page_bytes)?;
                database.get_transaction()?.read_original_at(part, page_offset + distance)?;
            } else {
                part = split_buffer(omissions.get_record_bytes() - distance);
                self.file.read_at(part, offset - omitted_bytes)?;
            }
            offset += part.len() as u64;
        }
        Ok(())
    }

    pub fn write_at(
        &mut self,
        database: &mut DatabaseFile,
        bytes: &[u8],
        offset: u64,
    ) -> SqlResult<()> {
        let (size_bytes, stored_bytes) = (self.get_size_bytes(), self.file.get_size_bytes());
        if offset != size_bytes {
            self.check_precedes_omissions(offset + bytes.len() as u64)?;
            return self.file.write_at(bytes, offset);
        }
        if offset >= MIN_OMISSION_OFFSET
            && bytes.len() >= MIN_PAGE_BYTES
            && self.omit_page(database, bytes, offset)?
        {
            return Ok(());
        }
        self.file.write_at(bytes, stored_bytes)
    }

    pub fn truncate(&mut self, size_bytes: u64) -> SqlResult<()> {
        self.check_precedes_omissions(size_bytes)?;
        self.omissions = None;
        self.file.truncate(size_bytes)
    }

    /// SQLite only appends to a journal, rewrites its header, or empties it.
    fn check_precedes_omissions(&self, offset: u64) -> pagefork_types::Result<()> {
        ensure!(
            self.omissions.as_ref().is_none_or(|it| offset <= it.first_offset),
            Internal,
            "SQLite changed the records of its journal at offset={offset}"
        );
        Ok(())
    }

    /// Returns whether it has appended `page` without storing it.
    fn omit_page(
        &mut self,
        database: &mut DatabaseFile,
        page: &[u8],
        offset: u64,
    ) -> SqlResult<bool> {
        // A rollback can now fail with a read of the snapshot. Only a writer's changes are discarded regardless.
        let Some(transaction) = database.transaction.as_mut().filter(|it| it.is_writer) else {
            return Ok(false);
        };
        let page_bytes = page.len() as u64;
        let index =
            match self.omissions.as_ref().map(|it| (it.page_bytes, it.locate_offset(offset))) {
                None => 0,
                Some((expected_bytes, Some((index, 0)))) if expected_bytes == page_bytes => index,
                Some(_) => return Ok(false),
            };
        let page_offset = self.read_page_offset(self.file.get_size_bytes(), page_bytes)?;
        let mut original_page = vec![0; page.len()];
        transaction.read_original_at(&mut original_page, page_offset)?;
        if original_page != page {
            return Ok(false);
        }
        let omissions = self.omissions.get_or_insert_with(|| Omissions {
            first_offset: offset,
            page_bytes,
            record_indexes: RoaringBitmap::new(),
            count: 0,
        });
        omissions.record_indexes.insert(index);
        omissions.count += 1;
        Ok(true)
    }

    /// Returns the offset in the database of the page whose number ends at `stored_offset` of `file`.
    fn read_page_offset(&self, stored_offset: u64, page_bytes: u64) -> SqlResult<u64> {
        let mut number = [0; FIELD_BYTES as usize];
        self.file.read_at(&mut number, stored_offset - FIELD_BYTES)?;
        Ok(u64::from(u32::from_be_bytes(number).saturating_sub(1)) * page_bytes)
    }
}
