//! Copies bytes from and to atomic words, which the other side can write during a copy.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

pub const WORD_BYTES: usize = size_of::<u64>();

/// Returns how many of `length` bytes at `offset` precede the first word boundary.
fn count_unaligned_bytes(offset: usize, length: usize) -> usize {
    (offset.next_multiple_of(WORD_BYTES) - offset).min(length)
}

pub fn read_bytes(data: &[AtomicU64], offset: usize, output: &mut [u8]) {
    let read_part = |offset: usize, output: &mut [u8]| {
        if !output.is_empty() {
            let bytes = data[offset / WORD_BYTES].load(Relaxed).to_ne_bytes();
            output.copy_from_slice(&bytes[offset % WORD_BYTES..][..output.len()]);
        }
    };
    let (head, body) = output.split_at_mut(count_unaligned_bytes(offset, output.len()));
    let ((words, tail), first_index) = (body.as_chunks_mut(), offset.div_ceil(WORD_BYTES));
    read_part(offset, head);
    for (source, word) in data[first_index..][..words.len()].iter().zip(&mut *words) {
        *word = source.load(Relaxed).to_ne_bytes();
    }
    read_part((first_index + words.len()) * WORD_BYTES, tail);
}

pub fn write_bytes(data: &[AtomicU64], offset: usize, input: &[u8]) {
    let write_part = |offset: usize, input: &[u8]| {
        if !input.is_empty() {
            let word = &data[offset / WORD_BYTES];
            let mut bytes = word.load(Relaxed).to_ne_bytes();
            bytes[offset % WORD_BYTES..][..input.len()].copy_from_slice(input);
            word.store(u64::from_ne_bytes(bytes), Relaxed);
        }
    };
    let (head, body) = input.split_at(count_unaligned_bytes(offset, input.len()));
    let ((words, tail), first_index) = (body.as_chunks(), offset.div_ceil(WORD_BYTES));
    write_part(offset, head);
    for (target, &word) in data[first_index..][..words.len()].iter().zip(words) {
        target.store(u64::from_ne_bytes(word), Relaxed);
    }
    write_part((first_index + words.len()) * WORD_BYTES, tail);
}
