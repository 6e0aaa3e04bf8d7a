//! Creates a base image, and makes it the content of a new file system.

use std::{path::PathBuf, sync::Arc};

use crate::{
    BaseImage, BaseImageCache, DirtyPages, Domain, FileResult, FileSystem, MemoryBudget, PAGE_SIZE,
    Transaction, base_image::BaseLayer, dirty_pages::ZERO_PAGE, format::Superblock,
};

impl BaseImage {
    /// Returns the `Data` domain of an empty file system after `create_files`. It computes for about 0.3 s.
    pub fn create(
        create_files: impl FnOnce(&mut Transaction<'_>) -> FileResult<()>,
    ) -> FileResult<Self> {
        let budget = Arc::new(MemoryBudget::new(u64::MAX, PathBuf::new()));
        let source = &|_| Some(ZERO_PAGE.clone());
        let mut file_system = FileSystem::open(budget, &BaseImageCache::default(), source)?;
        let pages = file_system.run_transaction(source, |files| {
            create_files(files)?;
            let end = files.read_superblock(Domain::Data)?.next_page;
            files.read_pages((Domain::Data.get_superblock_page()..end).map(Some))
        })?;
        Self::from_pages(&pages)
    }
}

impl FileSystem {
    /// Replaces the `Data` domain of a new file system. It must precede every other operation.
    pub fn install_base_image(&mut self, image: Arc<BaseImage>) -> FileResult<()> {
        assert!(self.is_new && self.base_layer.is_none(), "the file system is not new");
        let superblock = Superblock::decode(&image.pages[0], Domain::Data)?;
        let mut superblock = superblock.expect("`BaseImage::create` formats the domain");
        self.layers[Domain::Data as usize].active = DirtyPages::new(self.budget.clone());
        self.cached_inodes.get_mut().clear();
        self.run_transaction(&|_| None, |files| {
            for part in image.archive.chunks(PAGE_SIZE) {
                files.edit_page(superblock.next_page, &ZERO_PAGE, |page| {
                    page[..part.len()].copy_from_slice(part);
                });
                superblock.next_page += 1;
            }
            files.write_superblock(Domain::Data, &superblock);
            Ok(())
        })?;
        self.base_layer = Some(BaseLayer::new(image));
        Ok(())
    }
}
