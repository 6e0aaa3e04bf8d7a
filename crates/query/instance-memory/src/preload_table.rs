//! The sizes and pages that an instance probably needs, as they were at its start. A process that finds one here
//! sends no request.
//!
//! Invariants:
//! - The node marks a file or a page as changed before it changes it, and never clears a mark. So an entry without a
//!   mark is current, whenever the node has written it.
//! - The node writes each value once, and reads only the bits that say which entries were used.

use std::sync::atomic::{
    AtomicU32, AtomicU64,
    Ordering::{Acquire, Relaxed, Release, SeqCst},
};

use crate::{
    FileId, FileKind, FileStatus,
    atomic_bytes::{WORD_BYTES, read_bytes, write_bytes},
};

pub const PAGE_BYTES: usize = 8192;
pub const MAX_PRELOAD_ENTRY_COUNT: usize = 1536;
const CONTENT_BYTES: usize = 1 << 20;
/// Keys share a mark if their hashes have the same highest bits. That only costs requests.
const MARK_INDEX_BITS: u32 = 15;
const BITS_PER_WORD: usize = u64::BITS as usize;
/// An entry's value is 0 until the node sets it. That of a file is then its inode number and its size, and that of a
/// page the offset and the length of its content.
const PRESENT_BIT: u64 = 1 << 63;
const MISSING_FILE: u64 = u64::MAX;

/// A file precedes its pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PreloadKey {
    pub file_id: FileId,
    /// `None` for the file's existence and size.
    pub page_index: Option<u32>,
}

impl From<FileId> for PreloadKey {
    fn from(file_id: FileId) -> Self {
        Self { file_id, page_index: None }
    }
}

impl PreloadKey {
    /// Keeps the order.
    fn encode(self) -> [u64; 2] {
        let FileId { database_id, relation_number, suffix_index } = self.file_id;
        let page_field = self.page_index.map_or(0, |index| u64::from(index) + 1);
        [
            u64::from(database_id) << 32 | u64::from(relation_number),
            u64::from(suffix_index) << 56 | page_field,
        ]
    }

    fn get_mark_index(self) -> usize {
        const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
        let add_word =
            |hash: u64, word: u64| (hash.rotate_left(29) ^ word).wrapping_mul(MULTIPLIER);
        (self.encode().into_iter().fold(0, add_word) >> (u64::BITS - MARK_INDEX_BITS)) as usize
    }
}

fn get_bit(words: &[AtomicU64], index: usize) -> bool {
    words[index / BITS_PER_WORD].load(SeqCst) & 1 << (index % BITS_PER_WORD) != 0
}

fn set_bit(words: &[AtomicU64], index: usize) {
    if !get_bit(words, index) {
        words[index / BITS_PER_WORD].fetch_or(1 << (index % BITS_PER_WORD), SeqCst);
    }
}

#[repr(C)]
struct Entry {
    key: [AtomicU64; 2],
    value: AtomicU64,
}

#[repr(C)]
pub struct PreloadTable {
    entry_count: AtomicU32,
    used_bits: [AtomicU64; MAX_PRELOAD_ENTRY_COUNT / BITS_PER_WORD],
    marks: [AtomicU64; (1 << MARK_INDEX_BITS) / BITS_PER_WORD],
    /// In the order of their keys.
    entries: [Entry; MAX_PRELOAD_ENTRY_COUNT],
    content: [AtomicU64; CONTENT_BYTES / WORD_BYTES],
}

/// The node's handle. Its methods take the index of a key.
pub struct PreloadWriter<'a> {
    table: &'a PreloadTable,
    content_bytes: usize,
}

impl PreloadWriter<'_> {
    fn set_value(&self, index: usize, value: u64) {
        self.table.entries[index].value.store(PRESENT_BIT | value, Release);
    }

    pub fn add_missing_file(&self, index: usize) {
        self.set_value(index, MISSING_FILE);
    }

    /// `inode_number` has at most 30 bits.
    pub fn add_file(&self, index: usize, inode_number: u32, size: u32) {
        self.set_value(index, u64::from(inode_number) << 32 | u64::from(size));
    }

    /// `content` is the page, or an LZ4 block that is shorter. It is omitted if the table is full.
    pub fn add_page(&mut self, index: usize, content: &[u8]) {
        let offset = self.content_bytes;
        if offset + content.len() <= CONTENT_BYTES {
            write_bytes(&self.table.content, offset, content);
            self.content_bytes += content.len().next_multiple_of(WORD_BYTES);
            self.set_value(index, (offset as u64) << 32 | content.len() as u64);
        }
    }
}

impl PreloadTable {
    /// The node calls it once, with at most [`MAX_PRELOAD_ENTRY_COUNT`] ascending keys.
    pub fn publish_keys(&self, keys: &[PreloadKey]) -> PreloadWriter<'_> {
        for (entry, key) in self.entries[..keys.len()].iter().zip(keys) {
            entry.key.iter().zip(key.encode()).for_each(|(word, value)| word.store(value, Relaxed));
        }
        self.entry_count.store(keys.len() as u32, Release);
        PreloadWriter { table: self, content_bytes: 0 }
    }

    /// The mark of a file also applies to its pages. A file that only grows needs none.
    pub fn mark_as_changed(&self, key: PreloadKey) {
        set_bit(&self.marks, key.get_mark_index());
    }

    pub fn mark_all_as_changed(&self) {
        self.marks.iter().for_each(|word| word.store(u64::MAX, SeqCst));
    }

    pub fn is_changed(&self, key: PreloadKey) -> bool {
        get_bit(&self.marks, key.get_mark_index())
    }

    pub fn is_used(&self, index: usize) -> bool {
        get_bit(&self.used_bits, index)
    }

    /// Also marks the entry as used.
    fn find_value(&self, key: PreloadKey) -> Option<u64> {
        let entries = self.entries.get(..self.entry_count.load(Acquire) as usize)?;
        let read_key = |entry: &Entry| entry.key.each_ref().map(|word| word.load(Relaxed));
        let index = entries.binary_search_by_key(&key.encode(), read_key).ok()?;
        let value = entries[index].value.load(Acquire);
        let is_current =
            value != 0 && !self.is_changed(key) && !self.is_changed(key.file_id.into());
        is_current.then(|| {
            set_bit(&self.used_bits, index);
            value
        })
    }

    /// The inner result is `None` if the file does not exist. Its size is that of the instance's start, as its
    /// `size_version` says.
    pub fn find_file(&self, file_id: FileId) -> Option<Option<FileStatus>> {
        let value = self.find_value(file_id.into())?;
        let (inode_number, size) = (((value & !PRESENT_BIT) >> 32) as u32, (value as u32).into());
        let status = FileStatus { kind: FileKind::Other, inode_number, size, size_version: 0 };
        Some((value != MISSING_FILE).then_some(status))
    }

    /// Returns false if the table lacks the page. The bytes after the end of the file are zeros.
    pub fn read_page(&self, key: PreloadKey, page: &mut [u8; PAGE_BYTES]) -> bool {
        let Some(value) = self.find_value(key) else { return false };
        let (offset, length) = (((value & !PRESENT_BIT) >> 32) as usize, value as u32 as usize);
        if length == PAGE_BYTES {
            read_bytes(&self.content, offset, page);
            return true;
        }
        let block = &mut [0; PAGE_BYTES][..length];
        read_bytes(&self.content, offset, block);
        let result = lz4::block::decompress_to_buffer(block, Some(PAGE_BYTES as i32), page);
        result.is_ok_and(|length| length == PAGE_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use std::array;

    use super::*;

    fn create_key(path: &str, page_index: Option<u32>) -> PreloadKey {
        PreloadKey { file_id: FileId::from_path(path.as_bytes()).unwrap(), page_index }
    }

    fn run_with_table(run_test: fn(&PreloadTable)) {
        let create_and_run = move || {
            run_test(&PreloadTable {
                entry_count: AtomicU32::new(0),
                used_bits: Default::default(),
                marks: array::from_fn(|_| AtomicU64::new(0)),
                entries: array::from_fn(|_| Entry { key: Default::default(), value: 0.into() }),
                content: array::from_fn(|_| AtomicU64::new(0)),
            })
        };
        let thread = std::thread::Builder::new().stack_size(16 * CONTENT_BYTES);
        thread.spawn(create_and_run).unwrap().join().unwrap();
    }

    #[test]
    fn find_only_the_entries_that_are_present_and_unchanged() {
        run_with_table(|table| {
            let keys = [
                create_key("global/7", None),
                create_key("base/5/9", None),
                create_key("base/5/9", Some(0)),
                create_key("base/5/9", Some(1)),
                create_key("base/5/9", Some(u32::MAX)),
                create_key("base/5/9_vm", None),
            ];
            assert!(keys.is_sorted() && keys.map(PreloadKey::encode).is_sorted());
            let read_first_byte = |index: usize| {
                let mut page = [0xff; PAGE_BYTES];
                (table.read_page(keys[index], &mut page) && page[0] == page[8191])
                    .then_some(page[0])
            };
            let mut writer = table.publish_keys(&keys);
            writer.add_file(1, (1 << 30) - 1, u32::MAX);
            writer.add_page(2, &lz4::block::compress(&[2; PAGE_BYTES], None, false).unwrap());
            writer.add_page(3, &[3; PAGE_BYTES]);
            writer.add_missing_file(5);
            let find_file = |index: usize| {
                table
                    .find_file(keys[index].file_id)
                    .map(|it| it.map(|it| (it.inode_number, it.size)))
            };
            let expected_file = ((1 << 30) - 1, u32::MAX.into());
            assert_eq!([0, 1, 5].map(find_file), [None, Some(Some(expected_file)), Some(None)]);
            assert_eq!([2, 3, 4].map(read_first_byte), [Some(2), Some(3), None]);
            assert_eq!(
                array::from_fn(|it| table.is_used(it)),
                [false, true, true, true, false, true]
            );

            table.mark_as_changed(keys[2]);
            assert_eq!([2, 3].map(read_first_byte), [None, Some(3)]);
            table.mark_as_changed(keys[1]);
            assert_eq!((find_file(1), read_first_byte(3), find_file(5)), (None, None, Some(None)));
            table.mark_all_as_changed();
            assert_eq!(find_file(5), None);
        });
    }

    #[test]
    fn omit_the_pages_that_do_not_fit() {
        run_with_table(|table| {
            let keys = Vec::from_iter((0..200).map(|index| create_key("base/5/9", Some(index))));
            let mut writer = table.publish_keys(&keys);
            (0..keys.len()).for_each(|index| writer.add_page(index, &[1; PAGE_BYTES]));
            let page_count = keys.iter().filter(|&&key| table.read_page(key, &mut [0; _])).count();
            assert_eq!(page_count, CONTENT_BYTES / PAGE_BYTES);
        });
    }
}
