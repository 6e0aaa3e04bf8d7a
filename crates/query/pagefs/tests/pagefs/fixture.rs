//! A file system over pages in memory, addressed by paths.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use pagefork_pagefs::{
    BaseImage, BaseImageCache, Changes, Domain, FileError, FileResult, FileSystem, InodeId,
    MemoryBudget, PAGE_SIZE, PageSource, Transaction,
};
use pagefork_types::PageNumber;

pub const SEGMENT_PATH: &str = "pg_wal/000000010000000000000001";
/// Small enough that most tests spill.
const MEMORY_BYTES: u64 = 256 << 10;

/// The committed pages that are not zeros.
pub type Pages = BTreeMap<PageNumber, Bytes>;
/// Each file's content by path. `None` is a directory.
pub type Tree = BTreeMap<String, Option<Vec<u8>>>;

/// The directories of [`Fixture::create`], and four files of `byte` with up to 20 pages.
pub fn create_image_tree(byte: u8) -> Tree {
    let directories = ["base", "global", "pg_wal"].map(|path| (path.into(), None));
    let files = [("base/x", 20), ("base/y", 0), ("global/x", 2), ("global/y", 7)]
        .map(|(path, page_count)| (path.into(), Some(vec![byte; page_count * PAGE_SIZE + 100])));
    directories.into_iter().chain(files).collect()
}

pub struct Fixture {
    pub pages: Pages,
    pub file_system: FileSystem,
    pub is_storage_full: bool,
    pub budget: Arc<MemoryBudget>,
    /// The number of pages that operations have asked for.
    pub read_count: usize,
}

/// No page is at hand at first, so every operation is also interrupted at each of its reads.
fn run_with_pages<T>(
    pages: &Pages,
    read_count: &mut usize,
    mut operation: impl FnMut(PageSource<'_>) -> FileResult<T>,
) -> FileResult<T> {
    let mut fetched = BTreeSet::new();
    loop {
        let zeros = Bytes::from_static(&[0; PAGE_SIZE]);
        let source = |number| {
            fetched.contains(&number).then(|| pages.get(&number).unwrap_or(&zeros).clone())
        };
        match operation(&source) {
            Err(FileError::MissingPages(numbers)) => {
                *read_count += numbers.len();
                fetched.extend(numbers);
            }
            result => return result,
        }
    }
}

fn find_path(files: &Transaction<'_>, path: &str) -> FileResult<InodeId> {
    path.split_terminator('/').try_fold(InodeId::ROOT, |parent, name| {
        Ok(files.find_file(parent, name.as_bytes())?.ok_or(FileError::NotFound)?.inode_id)
    })
}

pub fn split_path(path: &str) -> (&str, &str) {
    path.rsplit_once('/').unwrap_or(("", path))
}

fn find_parent<'a>(files: &Transaction<'_>, path: &'a str) -> FileResult<(InodeId, &'a [u8])> {
    let (parent, name) = split_path(path);
    Ok((find_path(files, parent)?, name.as_bytes()))
}

impl Fixture {
    pub fn open(pages: Pages) -> FileResult<Self> {
        Self::open_with_budget(pages, MemoryBudget::new(MEMORY_BYTES, std::env::temp_dir()))
    }

    pub fn open_with_budget(pages: Pages, budget: MemoryBudget) -> FileResult<Self> {
        Self::open_with_images(pages, budget, &BaseImageCache::default())
    }

    pub fn open_with_images(
        pages: Pages,
        budget: MemoryBudget,
        images: &BaseImageCache,
    ) -> FileResult<Self> {
        let budget = Arc::new(budget);
        let mut read_count = 0;
        let open = |source: PageSource<'_>| FileSystem::open(budget.clone(), images, source);
        let file_system = run_with_pages(&pages, &mut read_count, open)?;
        Ok(Self { pages, file_system, budget, read_count, is_storage_full: false })
    }

    /// Has committed the directories `base`, `global` and `pg_wal`.
    pub fn create() -> Self {
        let mut fixture = Self::open(Pages::new()).unwrap();
        for path in ["base", "global", "pg_wal"] {
            fixture.create_file(path, true).unwrap();
        }
        fixture.commit_all();
        fixture
    }

    /// Has committed a base image with `tree`.
    pub fn create_from_image(tree: &Tree) -> Self {
        let image = BaseImage::create(|files| {
            tree.iter().try_for_each(|(path, content)| {
                let (parent, name) = find_parent(files, path)?;
                let id = files.create_file(parent, name, content.is_none())?.inode_id;
                content.iter().try_for_each(|content| files.write_file(id, 0, content))
            })
        });
        let mut fixture = Self::open(Pages::new()).unwrap();
        fixture.file_system.install_base_image(image.unwrap().into()).unwrap();
        fixture.commit_all();
        fixture
    }

    /// Returns what a crash or a fork would see.
    pub fn reopen(&self) -> Self {
        Self::open(self.pages.clone()).unwrap()
    }

    pub fn run_transaction<T>(
        &mut self,
        operation: impl Fn(&mut Transaction<'_>) -> FileResult<T>,
    ) -> FileResult<T> {
        // Each operation runs while the first batch of each domain is on its way to the disk.
        let batches = Domain::ALL.map(|domain| self.file_system.begin_spill(domain));
        let result = run_with_pages(&self.pages, &mut self.read_count, |source| {
            self.file_system.run_transaction(source, |files| {
                files.set_is_storage_full(self.is_storage_full);
                operation(files)
            })
        });
        for (domain, mut next_batch) in Domain::ALL.into_iter().zip(batches) {
            while let Some(mut batch) =
                next_batch.take().or_else(|| self.file_system.begin_spill(domain))
            {
                let is_written = batch.write_pages();
                self.file_system.end_spill(domain, batch);
                if !is_written {
                    break;
                }
            }
        }
        result
    }

    pub fn freeze_changes(&mut self, domain: Domain) -> Changes {
        let freeze = |source: PageSource<'_>| self.file_system.freeze_changes(domain, source);
        run_with_pages(&self.pages, &mut self.read_count, freeze).unwrap()
    }

    pub fn apply_changes(&mut self, domain: Domain, changes: Changes) {
        for range in changes.pages.list_discards() {
            self.pages.retain(|number, _| !range.contains(number));
        }
        for number in changes.pages.list_page_numbers() {
            assert_eq!(Domain::from_page_number(number), domain);
            self.pages.insert(number, changes.pages.read_page(number).unwrap().unwrap());
        }
        self.pages.retain(|_, page| page[..] != [0; PAGE_SIZE]);
        self.file_system.release_changes(domain);
        for name in &changes.removed_wal_names {
            self.run_transaction(|files| files.purge_wal_segment(name)).unwrap();
        }
    }

    pub fn commit_domain(&mut self, domain: Domain) {
        let changes = self.freeze_changes(domain);
        self.apply_changes(domain, changes);
    }

    pub fn commit_all(&mut self) {
        [Domain::Wal, Domain::Data, Domain::Wal].into_iter().for_each(|d| self.commit_domain(d));
    }

    pub fn find_path(&mut self, path: &str) -> FileResult<InodeId> {
        self.run_transaction(|files| find_path(files, path))
    }

    pub fn create_file(&mut self, path: &str, is_directory: bool) -> FileResult<InodeId> {
        self.run_transaction(|files| {
            let (parent, name) = find_parent(files, path)?;
            Ok(files.create_file(parent, name, is_directory)?.inode_id)
        })
    }

    pub fn remove_file(&mut self, path: &str, is_directory: bool) -> FileResult<()> {
        self.run_transaction(|files| {
            let (parent, name) = find_parent(files, path)?;
            files.remove_file(parent, name, is_directory)
        })
    }

    pub fn rename_file(&mut self, path: &str, new_path: &str) -> FileResult<()> {
        self.run_transaction(|files| {
            files.rename_file(find_parent(files, path)?, find_parent(files, new_path)?)
        })
    }

    pub fn write_file(&mut self, path: &str, offset: usize, data: &[u8]) -> FileResult<()> {
        self.run_transaction(|files| files.write_file(find_path(files, path)?, offset as u64, data))
    }

    pub fn set_file_size(&mut self, path: &str, size: usize) -> FileResult<()> {
        self.run_transaction(|files| files.set_file_size(find_path(files, path)?, size as u64))
    }

    pub fn read_inode(&mut self, id: InodeId) -> FileResult<Vec<u8>> {
        Ok(self.run_transaction(|files| files.read_file(id, 0, 1 << 20))?.concat())
    }

    pub fn read_file(&mut self, path: &str) -> FileResult<Vec<u8>> {
        let id = self.find_path(path)?;
        self.read_inode(id)
    }

    /// Reads at most the first MiB of each file, and descends at most four levels.
    pub fn read_tree(&mut self) -> FileResult<Tree> {
        let (mut tree, mut directories) = (Tree::new(), vec![(String::new(), InodeId::ROOT, 0, 0)]);
        while let Some((prefix, id, position, depth)) = directories.pop() {
            let entries = self.run_transaction(|files| files.list_directory(id, position))?;
            directories
                .extend(entries.last().map(|e| (prefix.clone(), id, e.next_position, depth)));
            for entry in entries {
                let path = format!("{prefix}{}", String::from_utf8_lossy(&entry.name));
                if entry.is_directory && depth < 4 {
                    directories.push((format!("{path}/"), entry.inode_id, 0, depth + 1));
                }
                let content = (!entry.is_directory).then(|| self.read_inode(entry.inode_id));
                tree.insert(path, content.transpose()?);
            }
        }
        Ok(tree)
    }

    /// Returns whether a committed page has a long run of `byte`.
    pub fn contains_run(&self, byte: u8) -> bool {
        self.pages.values().any(|page| page.windows(64).any(|window| window == [byte; 64]))
    }
}
