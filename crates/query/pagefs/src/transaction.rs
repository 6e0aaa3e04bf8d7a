//! One operation's view of the pages. Its changes apply together if it succeeds, and not at all if it
//! fails.

use bytes::Bytes;
use pagefork_types::{PageNumber, PageRange};
use rustc_hash::FxHashMap;

use crate::{
    Domain, FileError, FileResult, FileSystem, InodeId, PageSource,
    dirty_pages::ZERO_PAGE,
    format::{FORMAT_VERSION, Inode, Superblock},
};

pub struct Transaction<'a> {
    /// An operation changes this only after its last step that can fail.
    pub(crate) file_system: &'a mut FileSystem,
    source: PageSource<'a>,
    pages: FxHashMap<PageNumber, Bytes>,
    discards: Vec<PageRange>,
    pub(crate) written_inodes: Vec<(InodeId, Inode)>,
    pub(crate) is_storage_full: bool,
    pub(crate) added_page_count: u32,
}

impl FileSystem {
    /// Runs `operation` atomically. Only its last call may be to a method that changes references or
    /// writes to a file.
    pub fn run_transaction<T>(
        &mut self,
        source: PageSource<'_>,
        operation: impl FnOnce(&mut Transaction<'_>) -> FileResult<T>,
    ) -> FileResult<T> {
        let mut transaction = Transaction {
            file_system: self,
            source,
            pages: FxHashMap::default(),
            discards: Vec::new(),
            written_inodes: Vec::new(),
            is_storage_full: false,
            added_page_count: 0,
        };
        let output = operation(&mut transaction)?;
        let Transaction { pages, discards, written_inodes, added_page_count, .. } = transaction;
        self.added_page_count += u64::from(added_page_count);
        written_inodes.into_iter().for_each(|(id, inode)| self.cache_inode(id, inode));
        for range in discards {
            self.get_layers_mut(range.start).active.discard_pages(range);
        }
        for (page_number, page) in pages {
            self.get_layers_mut(page_number).active.write_page(page_number, page);
        }
        Ok(output)
    }
}

impl Transaction<'_> {
    /// If this is set, the operation fails with `NoSpace` to extend a relation, except during recovery.
    pub fn set_is_storage_full(&mut self, is_storage_full: bool) {
        self.is_storage_full = is_storage_full;
    }

    fn find_page(&self, page_number: PageNumber) -> FileResult<Option<Bytes>> {
        if let Some(page) = self.pages.get(&page_number) {
            return Ok(Some(page.clone()));
        }
        let domain = Domain::from_page_number(page_number);
        if self.discards.iter().any(|range| range.contains(&page_number)) {
            return Ok(Some(ZERO_PAGE.clone()));
        }
        Ok(self.file_system.layers[domain as usize].read_page(page_number)?.or_else(|| {
            if domain == Domain::Local {
                Some(ZERO_PAGE.clone())
            } else {
                let base_layer = self.file_system.base_layer.as_ref();
                base_layer
                    .and_then(|it| it.find_page(page_number))
                    .or_else(|| (self.source)(page_number))
            }
        }))
    }

    pub(crate) fn read_page(&self, page_number: PageNumber) -> FileResult<Bytes> {
        self.find_page(page_number)?.ok_or_else(|| FileError::MissingPages(vec![page_number]))
    }

    /// `None` reads as zeros. The error lists every missing page.
    pub(crate) fn read_pages(
        &self,
        page_numbers: impl Iterator<Item = Option<PageNumber>>,
    ) -> FileResult<Vec<Bytes>> {
        let (mut pages, mut missing_numbers) = (Vec::new(), Vec::new());
        for page_number in page_numbers {
            let Some(page_number) = page_number else {
                pages.push(ZERO_PAGE.clone());
                continue;
            };
            match self.find_page(page_number)? {
                Some(page) => pages.push(page),
                None => missing_numbers.push(page_number),
            }
        }
        if missing_numbers.is_empty() {
            Ok(pages)
        } else {
            Err(FileError::MissingPages(missing_numbers))
        }
    }

    pub(crate) fn write_page(&mut self, page_number: PageNumber, page: Bytes) {
        self.pages.insert(page_number, page);
    }

    /// Writes a modified copy of `page`.
    pub(crate) fn edit_page(
        &mut self,
        page_number: PageNumber,
        page: &[u8],
        edit: impl FnOnce(&mut [u8]),
    ) {
        let mut page = page.to_vec();
        edit(&mut page);
        self.write_page(page_number, page.into());
    }

    /// `range` lies within one domain.
    pub(crate) fn discard_pages(&mut self, range: PageRange) {
        if !range.is_empty() {
            self.pages.retain(|page_number, _| !range.contains(page_number));
            self.discards.push(range);
        }
    }

    pub(crate) fn find_superblock(&self, domain: Domain) -> FileResult<Option<Superblock>> {
        Superblock::decode(&self.read_page(domain.get_superblock_page())?, domain)
    }

    pub(crate) fn read_superblock(&self, domain: Domain) -> FileResult<Superblock> {
        self.find_superblock(domain)?
            .ok_or_else(|| FileError::Corrupt(format!("domain={domain:?} has no superblock")))
    }

    /// A base image is added to it by [`FileSystem::freeze_changes`].
    pub(crate) fn write_superblock(&mut self, domain: Domain, superblock: &Superblock) {
        self.edit_page(domain.get_superblock_page(), &ZERO_PAGE, |page| {
            superblock.encode(FORMAT_VERSION, page)
        });
    }
}
