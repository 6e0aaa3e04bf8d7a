//! Reads small files of a branch that this node need not own.

use std::{path::PathBuf, sync::Arc};

use bytes::Bytes;
use pagefork_pagefs::{
    FileError, FileResult, FileSystem, InodeId, MemoryBudget, PAGE_SIZE, PageSource, Transaction,
};
use pagefork_store_client::Snapshot;
use pagefork_types::Result;
use rustc_hash::FxHashMap;

use crate::branch::{BASE_IMAGES, convert_file_error};

/// Returns up to one page of each file, or `None` for a missing one. `paths` are relative to the data directory.
pub async fn read_committed_files<const N: usize>(
    snapshot: &Snapshot,
    paths: [&str; N],
) -> Result<[Option<Bytes>; N]> {
    let mut pages = FxHashMap::default();
    loop {
        let source =
            |number| pages.get(&number).cloned().or_else(|| snapshot.get_cached_page(number));
        let numbers = match read_files(&source, paths) {
            Err(FileError::MissingPages(numbers)) => numbers,
            result => return result.map_err(convert_file_error),
        };
        let contents = snapshot.read_pages(numbers.iter().copied()).await?;
        pages.extend(numbers.into_iter().zip(contents));
    }
}

fn read_files<const N: usize>(
    source: PageSource<'_>,
    paths: [&str; N],
) -> FileResult<[Option<Bytes>; N]> {
    // Opening a file system writes only the few pages of its empty domains, so nothing spills.
    let budget = Arc::new(MemoryBudget::new(u64::MAX, PathBuf::new()));
    FileSystem::open(budget, &BASE_IMAGES, source)?.run_transaction(source, |files| {
        let mut contents = [const { None }; N];
        for (content, path) in contents.iter_mut().zip(paths) {
            *content = read_file(files, path)?;
        }
        Ok(contents)
    })
}

fn read_file(files: &mut Transaction<'_>, path: &str) -> FileResult<Option<Bytes>> {
    let mut inode_id = InodeId::ROOT;
    for name in path.split('/') {
        let Some(file) = files.find_file(inode_id, name.as_bytes())? else { return Ok(None) };
        inode_id = file.inode_id;
    }
    Ok(Some(files.read_file(inode_id, 0, PAGE_SIZE as u32)?.concat().into()))
}
