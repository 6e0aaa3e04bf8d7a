//! Gives a starting instance the sizes and pages of the relations that it will probably read, in one
//! memory file. That replaces hundreds of FUSE requests and storage reads. `relation_files` of
//! `pagefork-postgres-runtime` has the other side.
//!
//! Invariants: the index has only the instance's own volume's data, as of before the instance's first
//! write. What the node reads back selects later indexes' keys, and has no other effect.

mod history;

use std::{
    fs::File,
    io,
    mem::offset_of,
    os::{fd::OwnedFd, unix::fs::FileExt},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use pagefork_instance_memory::page_index::*;
use pagefork_pagefs::{FileError, FileResult, InodeId, PAGE_SIZE, Transaction};
use pagefork_types::{Result, TenantId};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use rustix::fs::{MemfdFlags, memfd_create};
use tokio::{task, time};

use self::history::AccessHistory;
use crate::branch::Branch;

const MAX_TENANT_COUNT: usize = 512;
/// An instance starts with an empty index if storage nodes or the read quota delay it for longer.
const READ_TIMEOUT: Duration = Duration::from_millis(500);
/// The pages are freed after an interval without a new access, and at the latest after this many intervals.
const IDLE_INTERVAL: Duration = Duration::from_millis(500);
const MAX_INTERVAL_COUNT: usize = 20;
const PAGE_BYTES: u64 = PAGE_SIZE as u64;

pub(crate) struct AccessHistories(Cache<TenantId, Arc<Mutex<AccessHistory>>>);

#[derive(Default)]
struct IndexContent {
    entries: Vec<(BlockKey, u32)>,
    pages: Vec<Bytes>,
}

impl Default for AccessHistories {
    fn default() -> Self {
        Self(Cache::new(MAX_TENANT_COUNT))
    }
}

impl AccessHistories {
    pub async fn create_index(&self, branch: &Branch) -> Result<OwnedFd> {
        let history = self
            .0
            .get_or_insert_with(&branch.claim.tenant_id, || Result::<_>::Ok(Arc::default()))?;
        let keys = history.lock().predict_keys();
        let content = time::timeout(READ_TIMEOUT, read_content(branch, &keys)).await;
        let content = content.ok().and_then(Result::ok).unwrap_or_default();
        let write = task::spawn_blocking(|| content.write_file());
        let file = write.await.map_err(io::Error::from)??;
        let (descriptor, fenced) = (file.try_clone()?.into(), branch.fenced.clone());
        tokio::spawn(async move {
            fenced.run_until_cancelled(wait_until_idle(&file)).await;
            if let Err(error) = record_accesses(&file, &history).and(file.set_len(PAGES_OFFSET)) {
                tracing::warn!(%error, "cannot release a page index");
            }
        });
        Ok(descriptor)
    }
}

async fn wait_until_idle(file: &File) -> io::Result<()> {
    let mut access_count = [0; 4];
    for _ in 0..MAX_INTERVAL_COUNT {
        let previous_count = access_count;
        time::sleep(IDLE_INTERVAL).await;
        file.read_exact_at(&mut access_count, offset_of!(Header, access_count) as u64)?;
        if access_count == previous_count && access_count != [0; 4] {
            break;
        }
    }
    Ok(())
}

fn record_accesses(file: &File, history: &Mutex<AccessHistory>) -> io::Result<()> {
    let mut accesses = vec![[[0; 4]; 4]; MAX_ACCESS_COUNT];
    let bytes = accesses.as_flattened_mut().as_flattened_mut();
    file.read_exact_at(bytes, offset_of!(Header, accesses) as u64)?;
    accesses.retain(|key| *key != [[0; 4]; 4]);
    history.lock().record_instance(accesses.into_iter().map(|key| key.map(u32::from_ne_bytes)));
    Ok(())
}

fn find_database_directory(files: &Transaction<'_>, database_id: u32) -> FileResult<InodeId> {
    let path = if database_id == 0 { "global".to_owned() } else { format!("base/{database_id}") };
    path.split('/').try_fold(InodeId::ROOT, |parent, name| {
        Ok(files.find_file(parent, name.as_bytes())?.ok_or(FileError::NotFound)?.inode_id)
    })
}

fn format_file_name([_, file_number, part_number, _]: BlockKey) -> String {
    let suffix = FORK_SUFFIXES[(part_number % FORK_COUNT) as usize];
    match part_number / FORK_COUNT {
        0 => format!("{file_number}{suffix}"),
        segment_number => format!("{file_number}{suffix}.{segment_number}"),
    }
}

/// `keys` ascend. Omits those that the volume lacks.
async fn read_content(branch: &Branch, keys: &[BlockKey]) -> Result<IndexContent> {
    let keys_by_database = keys.chunk_by(|left, right| left[0] == right[0]).collect();
    let directories = branch.read_in_batches(keys_by_database, |files, keys: &&[BlockKey]| {
        find_database_directory(files, keys[0][0])
    });
    let mut keys_by_file = Vec::new();
    for (keys, directory) in directories.await? {
        let groups = keys.chunk_by(|left, right| left[..3] == right[..3]);
        keys_by_file.extend(groups.map(|keys| (directory, keys)));
    }
    let relations = branch.read_in_batches(keys_by_file, |files, (directory, keys)| {
        let file = files.find_file(*directory, format_file_name(keys[0]).as_bytes())?;
        file.filter(|it| !it.is_directory && it.size % PAGE_BYTES == 0).ok_or(FileError::NotFound)
    });
    let (mut content, mut blocks) = (IndexContent::default(), Vec::new());
    for ((_, keys), file) in relations.await? {
        let [database_id, file_number, part_number, _] = keys[0];
        let block_count = (file.size / PAGE_BYTES) as u32;
        content.entries.push(([database_id, file_number, part_number, WHOLE_FILE], block_count));
        blocks.extend(
            keys.iter().filter(|key| key[3] < block_count).map(|&key| (key, file.inode_id)),
        );
    }
    // A file needs an entry even if only its blocks are among `keys`.
    blocks.truncate(MAX_ENTRY_COUNT - content.entries.len());
    let pages = branch.read_in_batches(blocks, |files, (key, inode_id)| {
        files.read_file(*inode_id, u64::from(key[3]) * PAGE_BYTES, PAGE_SIZE as u32)
    });
    for ((key, _), mut slices) in pages.await? {
        content.entries.push((key, content.pages.len() as u32));
        content.pages.push(slices.pop().expect("the block is within its file"));
    }
    Ok(content)
}

impl IndexContent {
    fn write_file(mut self) -> io::Result<File> {
        let file = File::from(memfd_create("page-index", MemfdFlags::CLOEXEC)?);
        file.set_len(PAGES_OFFSET)?;
        self.entries.sort_unstable();
        let mut words = vec![self.entries.len() as u32];
        for (key, value) in self.entries {
            words.extend(key.into_iter().chain([value]));
        }
        file.write_all_at(&Vec::from_iter(words.into_iter().flat_map(u32::to_ne_bytes)), 0)?;
        // After a short write, the instance reads the remaining pages from its volume.
        let slices = Vec::from_iter(self.pages.iter().map(|page| io::IoSlice::new(page)));
        rustix::io::pwritev(&file, &slices, PAGES_OFFSET)?;
        Ok(file)
    }
}
