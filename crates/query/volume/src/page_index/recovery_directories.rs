//! Finds the directories that recovery need not list. It would list each database three times.

use pagefork_pagefs::{FileError, InodeId};
use pagefork_types::Result;

use super::layout::RECOVERY_DIRECTORIES;
use crate::branch::Branch;

/// These bound the node's work. Recovery lists a larger volume itself.
const MAX_DIRECTORY_BYTES: u64 = 512 << 10;
const MAX_DATABASE_COUNT: usize = 16;

/// Returns `Header::empty_directory_bits` of a volume that no process has accessed.
pub async fn find_empty_directories(branch: &Branch) -> Result<u32> {
    let names = Vec::from_iter(RECOVERY_DIRECTORIES.into_iter().enumerate());
    let listings = branch.read_in_batches(names, |files, (_, name)| {
        let directory = files.find_file(InodeId::ROOT, name.as_bytes())?;
        let directory = directory.filter(|it| it.size <= MAX_DIRECTORY_BYTES);
        files.list_all_entries(directory.ok_or(FileError::NotFound)?.inode_id)
    });
    let mut bits = 0;
    for ((index, name), entries) in listings.await? {
        let is_empty = match name {
            "base" => {
                !may_have_init_fork(branch, entries.iter().map(|it| it.inode_id).collect()).await?
            }
            _ => entries.is_empty(),
        };
        bits |= u32::from(is_empty) << index;
    }
    Ok(bits)
}

async fn may_have_init_fork(branch: &Branch, database_ids: Vec<InodeId>) -> Result<bool> {
    let database_count = database_ids.len();
    if database_count > MAX_DATABASE_COUNT {
        return Ok(true);
    }
    let results = branch.read_in_batches(database_ids, |files, &id| {
        Ok(files.get_metadata(id)?.size > MAX_DIRECTORY_BYTES
            || files.has_name_with_suffix(id, b"_init")?)
    });
    let results = results.await?;
    Ok(results.len() < database_count || results.iter().any(|&(_, may_have_fork)| may_have_fork))
}
