//! Reads, writes and resizes files.
//!
//! Invariant: the bytes of a file's extents past its size are zeros.

use std::ops::Range;

use bytes::Bytes;
use pagefork_types::PageNumber;

use crate::{
    ControlState, Domain, FileError, FileResult, InodeId, Transaction,
    dirty_pages::ZERO_PAGE,
    format::{Inode, Kind, MAX_FILE_BYTES, PAGE_BYTES, PAGE_SIZE, Role},
    postgres,
};

/// The temporary files and tables of one file system, which only the node's own disk holds: 8 GiB.
const MAX_LOCAL_PAGE_COUNT: u32 = 1 << 20;

/// Where a committed page of a file is.
pub enum PageLocation {
    /// In the base image. It has the page, or an LZ4 block that is shorter.
    Image(Bytes),
    Timeline(PageNumber),
}

/// Divides a byte range into page indexes, each with the range within that page.
fn split_into_pages(bytes: Range<u64>) -> impl Iterator<Item = (u32, Range<usize>)> + Clone {
    let end_index = if bytes.is_empty() { 0 } else { bytes.end.div_ceil(PAGE_BYTES) };
    (bytes.start / PAGE_BYTES..end_index).map(move |page_index| {
        let clamp = |offset: u64| offset.saturating_sub(page_index * PAGE_BYTES).min(PAGE_BYTES);
        (page_index as u32, clamp(bytes.start) as usize..clamp(bytes.end) as usize)
    })
}

fn add_length(offset: u64, length: u64) -> FileResult<u64> {
    offset.checked_add(length).filter(|&end| end <= MAX_FILE_BYTES).ok_or(FileError::FileTooLarge)
}

impl Transaction<'_> {
    fn read_file_inode(&self, id: InodeId) -> FileResult<Inode> {
        let inode = self.read_inode(id)?;
        match inode.kind {
            Kind::File => Ok(inode),
            Kind::Directory => Err(FileError::IsDirectory),
            Kind::Free => Err(FileError::NotFound),
        }
    }

    pub(crate) fn read_file_page(&self, inode: &Inode, page_index: u32) -> FileResult<Bytes> {
        inode.find_page(page_index).map_or(Ok(ZERO_PAGE.clone()), |number| self.read_page(number))
    }

    /// Returns `None` for a hole, and past the end. The file must have no uncommitted changes.
    pub fn locate_page(&self, id: InodeId, page_index: u32) -> FileResult<Option<PageLocation>> {
        Ok(self.read_file_inode(id)?.find_page(page_index).map(|page_number| {
            let base_layer = self.file_system.base_layer.as_ref();
            let content = base_layer.and_then(|it| it.find_compressed_page(page_number));
            content.map_or(PageLocation::Timeline(page_number), PageLocation::Image)
        }))
    }

    /// Returns the pages that a read of `bytes` would take from its [`crate::PageSource`].
    pub fn list_stored_pages(&self, id: InodeId, bytes: Range<u64>) -> FileResult<Vec<PageNumber>> {
        let (inode, layers) =
            (self.read_file_inode(id)?, &self.file_system.layers[id.domain as usize]);
        let base_layer = self.file_system.base_layer.as_ref();
        let is_stored = |&number: &PageNumber| {
            id.domain != Domain::Local
                && !layers.has_page(number)
                && base_layer.is_none_or(|it| it.find_page(number).is_none())
        };
        let parts = split_into_pages(bytes.start..bytes.end.min(inode.size));
        Ok(parts.filter_map(|(index, _)| inode.find_page(index)).filter(is_stored).collect())
    }

    /// Returns consecutive slices. Together they are shorter than `length` only at the end of the file.
    pub fn read_file(&self, id: InodeId, offset: u64, length: u32) -> FileResult<Vec<Bytes>> {
        let inode = self.read_file_inode(id)?;
        let parts = split_into_pages(offset..offset.saturating_add(length.into()).min(inode.size));
        let pages = self.read_pages(parts.clone().map(|(index, _)| inode.find_page(index)))?;
        Ok(pages.iter().zip(parts).map(|(page, (_, range))| page.slice(range)).collect())
    }

    pub fn write_file(&mut self, id: InodeId, offset: u64, data: &[u8]) -> FileResult<()> {
        let old_inode = self.read_file_inode(id)?;
        if id.domain == Domain::Local {
            let pages = &self.file_system.layers[Domain::Local as usize].active;
            // The shutdown checkpoint writes only the server's buffers, and its failure is a crash.
            if pages.is_full_for_role(old_inode.role) && !self.file_system.control.is_shutting_down
            {
                return Err(FileError::NoSpace);
            }
        }
        let end = add_length(offset, data.len() as u64)?;
        let mut inode = old_inode;
        if end > inode.size && !data.is_empty() {
            self.resize_file(id.domain, &mut inode, end)?;
        }
        let mut remainder = data;
        for (page_index, range) in split_into_pages(offset..end) {
            let part;
            (part, remainder) = remainder.split_at(range.len());
            let is_zero_page = page_index >= old_inode.get_page_count()
                || old_inode.find_page(page_index).is_none();
            if is_zero_page && ZERO_PAGE.starts_with(part) {
                continue;
            }
            let page_number = self.allocate_page(id.domain, &mut inode, page_index)?;
            if part.len() == PAGE_SIZE {
                self.write_page(page_number, Bytes::copy_from_slice(part));
                continue;
            }
            let old_page = self.read_file_page(&old_inode, page_index)?;
            self.edit_page(page_number, &old_page, |page| {
                page[range.clone()].copy_from_slice(part)
            });
        }
        if inode != old_inode {
            self.write_inode(id, &inode)?;
        }

        if inode.role == Role::Control && end == PAGE_BYTES {
            self.file_system.control = ControlState::decode(&self.read_file_page(&inode, 0)?);
        } else if id.domain == Domain::Wal
            && let Some(positions) = postgres::find_wal_positions(offset, data)
        {
            let start = self.file_system.written_wal.as_ref().unwrap_or(&positions).start;
            self.file_system.written_wal = Some(start..positions.end);
        }
        Ok(())
    }

    pub fn set_file_size(&mut self, id: InodeId, size: u64) -> FileResult<()> {
        let mut inode = self.read_file_inode(id)?;
        self.resize_file(id.domain, &mut inode, add_length(size, 0)?)?;
        self.write_inode(id, &inode)
    }

    /// The caller writes the inode.
    pub(crate) fn resize_file(
        &mut self,
        domain: Domain,
        inode: &mut Inode,
        size: u64,
    ) -> FileResult<()> {
        let (old_count, new_count) = (inode.get_page_count(), size.div_ceil(PAGE_BYTES) as u32);
        let tail_offset = (size % PAGE_BYTES) as usize;
        if size < inode.size
            && tail_offset > 0
            && let Some(page_number) = inode.find_page(new_count - 1)
        {
            let page = self.read_page(page_number)?;
            self.edit_page(page_number, &page, |page| page[tail_offset..].fill(0));
        }
        if new_count < old_count {
            self.free_pages(domain, inode, new_count)?;
        }
        if new_count != old_count {
            let mut superblock = self.read_superblock(domain)?;
            superblock.used_page_count =
                superblock.used_page_count.saturating_sub(old_count).saturating_add(new_count);
            let is_new_data =
                self.file_system.control.is_in_production && inode.role == Role::Relation;
            if is_new_data {
                self.added_page_count += new_count.saturating_sub(old_count);
            }
            let is_full = match domain {
                Domain::Data => self.is_storage_full && is_new_data,
                Domain::Wal => false,
                // Directories may grow, so that files can be removed at the limit.
                Domain::Local => {
                    inode.kind == Kind::File && superblock.used_page_count > MAX_LOCAL_PAGE_COUNT
                }
            };
            if is_full && new_count > old_count {
                return Err(FileError::NoSpace);
            }
            self.write_superblock(domain, &superblock);
        }
        inode.size = size;
        Ok(())
    }
}
