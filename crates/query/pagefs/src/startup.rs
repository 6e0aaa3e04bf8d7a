//! The operations that precede PostgreSQL's start: loading the domains, and access to `pg_control`.

use bytes::Bytes;
use pagefork_types::PageNumber;

use crate::{
    BaseImageCache, ControlState, Domain, FileError, FileResult, InodeId, Transaction,
    base_image::BaseLayer, format::PAGE_BYTES, postgres,
};

impl Transaction<'_> {
    pub(crate) fn load_domains(&mut self, images: &BaseImageCache) -> FileResult<()> {
        let stored_domains = [Domain::Wal, Domain::Data];
        self.read_pages(
            stored_domains.map(|domain| Some(domain.get_superblock_page())).into_iter(),
        )?;
        self.format_domain(Domain::Local)?;
        if self.find_superblock(Domain::Data)?.is_none() {
            // An initialization was interrupted after it had committed WAL.
            if self.find_superblock(Domain::Wal)?.is_some() {
                let ranges = Domain::Wal.list_page_ranges().iter().cloned();
                ranges.for_each(|range| self.discard_pages(range));
            }
            self.file_system.is_new = true;
            return stored_domains.into_iter().try_for_each(|domain| self.format_domain(domain));
        }
        let superblock = self.read_page(Domain::Data.get_superblock_page())?;
        self.file_system.base_layer =
            BaseLayer::load(&superblock, images, |numbers| self.read_pages(numbers.map(Some)))?;
        for domain in stored_domains {
            for orphan in self.list_all_entries(InodeId::get_orphan_directory(domain))? {
                self.free_orphan(orphan.inode_id)?;
            }
        }
        if let Some((_, page)) = self.read_control_file()? {
            self.file_system.control = ControlState::decode(&page);
        }
        Ok(())
    }

    /// Returns the stored pages that replace those of the base image, ascending. They are what the tenant has changed
    /// in the catalogs and in the file system's own structures.
    pub fn list_replaced_pages(&self) -> impl Iterator<Item = PageNumber> {
        self.file_system.base_layer.iter().flat_map(BaseLayer::list_replaced_pages)
    }

    pub(crate) fn read_control_file(&self) -> FileResult<Option<(InodeId, Bytes)>> {
        let [directory_name, control_name] = postgres::CONTROL_PATH;
        if let Some(directory) = self.find_file(InodeId::ROOT, directory_name)?
            && let Some(file) = self.find_file(directory.inode_id, control_name)?
        {
            let page = self.read_file_page(&self.read_inode(file.inode_id)?, 0)?;
            return Ok(Some((file.inode_id, page)));
        }
        Ok(None)
    }

    /// Gives a copy of `initdb`'s output its own system identifier, which `pg_control` and each WAL
    /// segment's header must share. Also discards the WAL before its checkpoint.
    pub fn reset_identity(&mut self, system_identifier: u64) -> FileResult<()> {
        let identifier = system_identifier.to_le_bytes();
        let (control_id, control_page) = self.read_control_file()?.ok_or(FileError::NotFound)?;
        let find_file = |parent, name| self.find_file(parent, name)?.ok_or(FileError::NotFound);
        let directory = find_file(InodeId::ROOT, postgres::WAL_DIRECTORY)?;
        let segment = find_file(directory.inode_id, postgres::FIRST_WAL_SEGMENT)?;
        let redo_position = ControlState::decode(&control_page).redo_position;
        let control_page =
            postgres::set_control_field(&control_page, postgres::CONTROL_IDENTIFIER_OFFSET, &identifier)
                .filter(|_| redo_position.checked_div(segment.size) == Some(1))
                .ok_or_else(|| {
                    FileError::Corrupt(format!(
                        "pg_control has an invalid checksum, or its redo_position={redo_position} is outside \
                         the first WAL segment"
                    ))
                })?;

        let tail_offset = (redo_position - segment.size) / PAGE_BYTES * PAGE_BYTES;
        // The checkpoint record can continue in the next page.
        let tail = self.read_file(segment.inode_id, tail_offset, 2 * PAGE_BYTES as u32)?.concat();
        self.set_file_size(segment.inode_id, PAGE_BYTES)?;
        self.set_file_size(segment.inode_id, segment.size)?;
        self.write_file(segment.inode_id, tail_offset, &tail)?;
        self.write_file(segment.inode_id, postgres::WAL_IDENTIFIER_OFFSET, &identifier)?;
        self.write_file(control_id, 0, &control_page)
    }

    /// Removes the statistics counters that a clean shutdown has stored, as a recovery does.
    pub fn remove_statistics(&mut self) -> FileResult<()> {
        let [directory_name, name] = postgres::STATISTICS_PATH;
        if let Some(directory) = self.find_file(InodeId::ROOT, directory_name)?
            && self.find_file(directory.inode_id, name)?.is_some()
        {
            self.remove_file(directory.inode_id, name, false)?;
        }
        Ok(())
    }
}
