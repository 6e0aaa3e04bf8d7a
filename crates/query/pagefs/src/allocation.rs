//! Allocates extents and inodes.
//!
//! Invariant: a page that no file holds is zeros, except for the link in a free extent's first page.

use bytes::Buf;
use pagefork_types::PageNumber;

use crate::{
    Domain, FileError, FileResult, FileSystem, InodeId, Transaction,
    dirty_pages::ZERO_PAGE,
    error::ensure_valid,
    format::{
        EXTENT_COUNT, INODE_BYTES, Inode, Kind, MAX_INODE_COUNT, PAGE_SIZE, Superblock,
        get_extent_index, get_extent_pages,
    },
};

const INODES_PER_PAGE: u32 = (PAGE_SIZE / INODE_BYTES) as u32;
/// A job's instance uses about 150 files. A full cache takes 70 KiB, and is cleared.
const MAX_CACHED_INODE_COUNT: usize = 448;

impl FileSystem {
    pub(crate) fn cache_inode(&self, id: InodeId, inode: Inode) {
        let inodes = &mut *self.cached_inodes.borrow_mut();
        if inodes.len() == MAX_CACHED_INODE_COUNT {
            inodes.clear();
        }
        inodes.insert(id, inode);
    }
}

impl Transaction<'_> {
    /// Creates an empty domain, whose pages must be zeros.
    pub(crate) fn format_domain(&mut self, domain: Domain) -> FileResult<()> {
        let next_page = domain.get_superblock_page() + 1;
        self.write_superblock(domain, &Superblock { next_page, ..Superblock::default() });
        for _ in 0..InodeId::RESERVED_COUNT {
            self.allocate_inode(domain, &Inode { kind: Kind::Directory, ..Inode::default() })?;
        }
        Ok(())
    }

    /// Returns the number of a file's page, and allocates its extent if that is a hole.
    pub(crate) fn allocate_page(
        &mut self,
        domain: Domain,
        inode: &mut Inode,
        page_index: u32,
    ) -> FileResult<PageNumber> {
        let extent_index = get_extent_index(page_index);
        if inode.extents[extent_index] == 0 {
            inode.extents[extent_index] = self.allocate_extent(domain, extent_index)?;
        }
        Ok(inode.extents[extent_index] + (page_index - get_extent_pages(extent_index).start))
    }

    fn allocate_extent(&mut self, domain: Domain, extent_index: usize) -> FileResult<PageNumber> {
        let mut superblock = self.read_superblock(domain)?;
        let mut start = superblock.free_extents[extent_index];
        if start == 0 {
            let page_count = get_extent_pages(extent_index).len();
            start = (domain.list_page_ranges().iter())
                .map(|range| range.start.max(superblock.next_page)..range.end)
                .find(|range| range.len() >= page_count)
                .ok_or(FileError::NoSpace)?
                .start;
            superblock.next_page = start + page_count as u32;
        } else {
            let next_start = self.read_page(start)?.get_u32_le();
            domain.check_extent(next_start, extent_index)?;
            superblock.free_extents[extent_index] = next_start;
            self.discard_pages(start..start + 1);
        }
        self.write_superblock(domain, &superblock);
        Ok(start)
    }

    /// Discards the file's pages from `page_count` on, and frees the extents that hold no other.
    pub(crate) fn free_pages(
        &mut self,
        domain: Domain,
        inode: &mut Inode,
        page_count: u32,
    ) -> FileResult<()> {
        let mut superblock = self.read_superblock(domain)?;
        for extent_index in get_extent_index(page_count)..EXTENT_COUNT {
            let (start, indexes) = (inode.extents[extent_index], get_extent_pages(extent_index));
            if start == 0 {
                continue;
            }
            let get_page_number =
                |index: u32| start + (index.clamp(indexes.start, indexes.end) - indexes.start);
            self.discard_pages(
                get_page_number(page_count)..get_page_number(inode.get_page_count()),
            );
            if page_count <= indexes.start {
                inode.extents[extent_index] = 0;
                let link = std::mem::replace(&mut superblock.free_extents[extent_index], start);
                self.edit_page(start, &ZERO_PAGE, |page| {
                    page[..4].copy_from_slice(&link.to_le_bytes());
                });
            }
        }
        self.write_superblock(domain, &superblock);
        Ok(())
    }

    /// Returns the page number and the offset of an inode.
    fn locate_inode(&self, id: InodeId) -> FileResult<(PageNumber, usize)> {
        let table = self.read_superblock(id.domain)?.inode_table;
        let page_number = table.find_page(id.index / INODES_PER_PAGE).ok_or_else(|| {
            FileError::Corrupt(format!("{id:?} is not in the inode table of {} bytes", table.size))
        })?;
        Ok((page_number, (id.index % INODES_PER_PAGE) as usize * INODE_BYTES))
    }

    pub(crate) fn read_inode(&self, id: InodeId) -> FileResult<Inode> {
        if let Some(&(_, inode)) = self.written_inodes.iter().rfind(|it| it.0 == id) {
            return Ok(inode);
        }
        if let Some(&inode) = self.file_system.cached_inodes.borrow().get(&id) {
            return Ok(inode);
        }
        let (page_number, offset) = self.locate_inode(id)?;
        let inode = Inode::decode(&self.read_page(page_number)?[offset..], id.domain)?;
        self.file_system.cache_inode(id, inode);
        Ok(inode)
    }

    pub(crate) fn write_inode(&mut self, id: InodeId, inode: &Inode) -> FileResult<()> {
        let (page_number, offset) = self.locate_inode(id)?;
        let page = self.read_page(page_number)?;
        self.edit_page(page_number, &page, |page| inode.encode(&mut page[offset..]));
        self.written_inodes.push((id, *inode));
        Ok(())
    }

    pub(crate) fn allocate_inode(&mut self, domain: Domain, inode: &Inode) -> FileResult<InodeId> {
        let mut superblock = self.read_superblock(domain)?;
        let mut id = InodeId { domain, index: superblock.free_inode };
        if id.index == 0 {
            let mut table = superblock.inode_table;
            id.index = u32::try_from(table.size / INODE_BYTES as u64)
                .ok()
                .filter(|&index| index < MAX_INODE_COUNT)
                .ok_or(FileError::NoSpace)?;
            if id.index.is_multiple_of(INODES_PER_PAGE) {
                let page_number =
                    self.allocate_page(domain, &mut table, id.index / INODES_PER_PAGE)?;
                self.write_page(page_number, ZERO_PAGE.clone());
            }
            table.size += INODE_BYTES as u64;
            superblock = Superblock { inode_table: table, ..self.read_superblock(domain)? };
        } else {
            let Inode { kind, link, .. } = self.read_inode(id)?;
            ensure_valid!(kind == Kind::Free, "{id:?} is on the free list, but has kind={kind:?}");
            superblock.free_inode = link;
        }
        self.write_superblock(domain, &superblock);
        self.write_inode(id, inode)?;
        Ok(id)
    }

    /// Frees an inode and its pages.
    pub(crate) fn free_inode(&mut self, id: InodeId) -> FileResult<()> {
        let mut inode = self.read_inode(id)?;
        self.resize_file(id.domain, &mut inode, 0)?;
        let mut superblock = self.read_superblock(id.domain)?;
        let link = std::mem::replace(&mut superblock.free_inode, id.index);
        self.write_superblock(id.domain, &superblock);
        self.write_inode(id, &Inode { link, ..Inode::default() })
    }
}
