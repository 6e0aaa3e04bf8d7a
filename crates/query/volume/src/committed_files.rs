//! Reads the files of a snapshot, whose branch this node need not own.

use std::{cell::RefCell, collections::hash_map::Entry, path::PathBuf, sync::Arc};

use bytes::Bytes;
use pagefork_pagefs::{FileError, FileResult, FileSystem, MemoryBudget, PAGE_SIZE, Transaction};
use pagefork_store_client::Snapshot;
use pagefork_types::Result;
use rustc_hash::FxHashMap;

use crate::{
    branch::{BASE_IMAGES, convert_file_error},
    requests::VolumePath,
};

/// Repeats `operation` until it has all its pages. Each is looked up and decompressed once.
pub(crate) async fn read_snapshot<T>(
    snapshot: &Snapshot,
    mut operation: impl FnMut(&mut Transaction<'_>) -> FileResult<T>,
) -> Result<T> {
    let mut pages = RefCell::new(FxHashMap::<_, Bytes>::default());
    loop {
        let numbers = {
            let source = &|number| match pages.borrow_mut().entry(number) {
                Entry::Occupied(entry) => Some(entry.get().clone()),
                Entry::Vacant(entry) => {
                    Some(entry.insert(snapshot.get_cached_page(number)?).clone())
                }
            };
            // Opening a file system writes only the few pages of its empty domains, so nothing spills.
            let budget = Arc::new(MemoryBudget::new(u64::MAX, PathBuf::new()));
            let file_system = FileSystem::open(budget, &BASE_IMAGES, source);
            match file_system.and_then(|mut it| it.run_transaction(source, &mut operation)) {
                Err(FileError::MissingPages(numbers)) => numbers,
                result => return result.map_err(convert_file_error),
            }
        };
        let contents = snapshot.read_pages(numbers.iter().copied()).await?;
        pages.get_mut().extend(numbers.into_iter().zip(contents));
    }
}

/// Returns up to one page of each file, or `None` for a missing one. `paths` are relative to the data directory.
pub async fn read_committed_files<const N: usize>(
    snapshot: &Snapshot,
    paths: [&str; N],
) -> Result<[Option<Bytes>; N]> {
    read_snapshot(snapshot, |files| {
        let mut contents = [const { None }; N];
        for (content, path) in contents.iter_mut().zip(paths) {
            if let Some(file) = VolumePath::find_optional_file(files, path)? {
                *content =
                    Some(files.read_file(file.inode_id, 0, PAGE_SIZE as u32)?.concat().into());
            }
        }
        Ok(contents)
    })
    .await
}
