//! The sizes and pages that the node has copied from the volume before the instance's start.
//!
//! Invariant: an entry is invalidated before the system call that outdates it.

use std::{
    fs::File,
    io,
    ops::RangeInclusive,
    os::{fd::AsRawFd, unix::fs::FileExt},
    sync::atomic::Ordering::{Relaxed, SeqCst},
};

use super::{
    file_key::FileKey,
    layout::{Entry, Header, MAX_ACCESS_COUNT, PAGES_OFFSET, WHOLE_FILE},
};
use crate::{bindings::BLCKSZ, global::Global, system};

pub const BLOCK_BYTES: u64 = BLCKSZ as u64;
const INVALID: u32 = u32::MAX;
/// The file still exists.
const UNKNOWN_SIZE: u32 = u32::MAX - 1;

/// Only a clone has an index.
pub static PAGE_INDEX: Global<Option<&PageIndex>> = Global::new(None);

pub struct PageIndex {
    header: &'static Header,
    file: File,
}

/// Runs in the postmaster, before it has a child.
pub unsafe fn attach_page_index(file: File) -> io::Result<()> {
    let header = system::map_shared_memory(Some(file.as_raw_fd()))?;
    PAGE_INDEX.set(Some(Box::leak(PageIndex { header, file }.into())));
    Ok(())
}

impl PageIndex {
    fn find_entries(&self, file: FileKey, blocks: RangeInclusive<u32>) -> &[Entry] {
        let entries = &self.header.entries[..self.header.entry_count as usize];
        let start = entries.partition_point(|it| it.key < file.get_block_key(*blocks.start()));
        &entries[start..entries.partition_point(|it| it.key <= file.get_block_key(*blocks.end()))]
    }

    fn find_value(&self, file: FileKey, block_number: u32) -> Option<u32> {
        let entry = self.find_entries(file, block_number..=block_number).first()?;
        Some(entry.value.load(SeqCst)).filter(|&value| value != INVALID)
    }

    pub fn has_file(&self, file: FileKey) -> bool {
        self.find_value(file, WHOLE_FILE).is_some()
    }

    pub fn find_size(&self, file: FileKey) -> Option<u64> {
        let block_count = self.find_value(file, WHOLE_FILE).filter(|&it| it != UNKNOWN_SIZE)?;
        Some(u64::from(block_count) * BLOCK_BYTES)
    }

    pub fn has_blocks(&self, file: FileKey, offset: u64, length: u64) -> bool {
        get_blocks(offset, length).all(|number| self.find_value(file, number).is_some())
    }

    /// Returns whether it has filled `buffer`. The node frees the pages soon after the start.
    pub fn read_blocks(&self, file: FileKey, offset: u64, buffer: &mut [u8]) -> bool {
        let blocks = get_blocks(offset, buffer.len() as u64);
        offset.is_multiple_of(BLOCK_BYTES)
            && blocks.zip(buffer.chunks_mut(BLCKSZ as usize)).all(|(number, page)| {
                self.find_value(file, number).is_some_and(|page_index| {
                    let offset = PAGES_OFFSET + u64::from(page_index) * BLOCK_BYTES;
                    self.file.read_exact_at(page, offset).is_ok()
                })
            })
    }

    /// Precedes a write to the range, or its allocation.
    pub fn invalidate_range(&self, file: FileKey, offset: u64, length: u64) {
        self.raise_values(file, get_blocks(offset, length), INVALID);
        if self.find_size(file).is_some_and(|size| size < offset + length) {
            self.raise_values(file, WHOLE_FILE..=WHOLE_FILE, UNKNOWN_SIZE);
        }
    }

    pub fn invalidate_file(&self, file: FileKey) {
        self.raise_values(file, 0..=WHOLE_FILE, INVALID);
    }

    fn raise_values(&self, file: FileKey, blocks: RangeInclusive<u32>, value: u32) {
        for entry in self.find_entries(file, blocks) {
            entry.value.fetch_max(value, SeqCst);
        }
    }

    pub fn record_open(&self, file: FileKey) {
        self.record_access(file, WHOLE_FILE);
    }

    pub fn record_read(&self, file: FileKey, offset: u64, length: u64) {
        get_blocks(offset, length).for_each(|number| self.record_access(file, number));
    }

    fn record_access(&self, file: FileKey, block_number: u32) {
        let increment = |count| (count < MAX_ACCESS_COUNT as u32).then_some(count + 1);
        if let Ok(index) = self.header.access_count.try_update(Relaxed, Relaxed, increment) {
            let words = self.header.accesses[index as usize].iter();
            words
                .zip(file.get_block_key(block_number))
                .for_each(|(it, word)| it.store(word, Relaxed));
        }
    }
}

fn get_blocks(offset: u64, length: u64) -> RangeInclusive<u32> {
    (offset / BLOCK_BYTES) as u32..=((offset + length.max(1) - 1) / BLOCK_BYTES) as u32
}
