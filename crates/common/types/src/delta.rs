//! Page deltas: a sequence of operations that apply in order, so concatenated deltas are a delta.
//!
//! Format, little-endian:
//! - `offset: u16, length: u16, bytes` overwrites a range.
//! - `offset + MOVE_FLAG: u16, length: u16, source_offset: u16` copies a range of the saved page. With
//!   a `length` of 0, it saves the page as it is now.
//!
//! A row that grows makes SQLite shift the page's other rows. See journal/decisions/delta-chains.md.

use crate::{Result, error};

const MOVE_FLAG: usize = 0x8000;
const WRITE_HEADER_BYTES: usize = 4;
/// A move has the same length.
const SAVE_OPERATION: [u8; 6] = [0, (MOVE_FLAG >> 8) as u8, 0, 0, 0, 0];
const WORD_BYTES: usize = 8;
/// A shorter move saves little, and a shorter change needs no index of the base.
const MIN_MOVE_BYTES: usize = 24;
const HASH_BITS: u32 = 12;

fn read_word(page: &[u8], offset: usize) -> Option<u64> {
    page[offset..].first_chunk().copied().map(u64::from_le_bytes)
}

fn hash_word(word: u64) -> usize {
    (word.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - HASH_BITS)) as usize
}

/// Returns the offsets of the aligned words of `base`, by their hashes.
fn index_words(base: &[u8]) -> Vec<u16> {
    let mut offsets = vec![0; 1 << HASH_BITS];
    for (index, &word) in base.as_chunks().0.iter().enumerate().rev() {
        offsets[hash_word(u64::from_le_bytes(word))] = (index * WORD_BYTES) as u16;
    }
    offsets
}

fn measure_common_prefix(left: &[u8], right: &[u8]) -> usize {
    let words = left.as_chunks::<WORD_BYTES>().0.iter().zip(right.as_chunks().0);
    let length = words.take_while(|(left, right)| left == right).count() * WORD_BYTES;
    let bytes = left[length..].iter().zip(&right[length..]);
    length + bytes.take_while(|(left, right)| left == right).count()
}

/// Returns the start in `page`, the length and the start in `base` of a move that includes the word at
/// `offset`, and nothing before `min_offset`.
fn find_move(
    base: &[u8],
    word_offsets: &[u16],
    page: &[u8],
    min_offset: usize,
    offset: usize,
) -> Option<[usize; 3]> {
    let word = read_word(page, offset)?;
    let source_offset = usize::from(word_offsets[hash_word(word)]);
    read_word(base, source_offset).filter(|&base_word| base_word == word)?;
    let earlier_bytes =
        page[min_offset..offset].iter().rev().zip(base[..source_offset].iter().rev());
    let earlier_count = earlier_bytes.take_while(|(left, right)| left == right).count();
    let length = earlier_count + measure_common_prefix(&base[source_offset..], &page[offset..]);
    (length >= MIN_MOVE_BYTES)
        .then(|| [offset - earlier_count, length, source_offset - earlier_count])
}

fn append_fields(output: &mut Vec<u8>, fields: &[usize]) {
    output.extend(fields.iter().flat_map(|&field| (field as u16).to_le_bytes()));
}

/// Appends to `output` a delta that turns `base` into `page`, which has the same length. Returns `false`,
/// with `output` unchanged, if the delta would exceed `max_bytes`.
pub(crate) fn encode_delta(
    base: &[u8],
    page: &[u8],
    max_bytes: usize,
    output: &mut Vec<u8>,
) -> bool {
    assert_eq!(base.len(), page.len(), "base and page must have the same length");
    let (initial_length, mut word_offsets, mut has_move) = (output.len(), None, false);
    let mut start = measure_common_prefix(base, page);
    while start < page.len() && output.len() - initial_length <= max_bytes {
        let max_end = page.len().min(start + 1 + max_bytes - (output.len() - initial_length));
        let (mut end, mut found_move) = (start + 1, None);
        while end < max_end
            && read_word(page, end).is_none_or(|word| Some(word) != read_word(base, end))
        {
            if end - start >= MIN_MOVE_BYTES {
                let word_offsets = word_offsets.get_or_insert_with(|| index_words(base));
                found_move = find_move(base, word_offsets, page, start, end);
            }
            if let Some([move_offset, ..]) = found_move {
                end = move_offset;
                break;
            }
            end += 1;
        }
        if end > start {
            append_fields(output, &[start, end - start]);
            output.extend_from_slice(&page[start..end]);
        }
        if let Some([offset, length, source_offset]) = found_move {
            if !std::mem::replace(&mut has_move, true) {
                output.splice(initial_length..initial_length, SAVE_OPERATION);
            }
            append_fields(output, &[offset + MOVE_FLAG, length, source_offset]);
            end += length;
        }
        start = end + measure_common_prefix(&base[end..], &page[end..]);
    }
    let fits = output.len() - initial_length <= max_bytes;
    if !fits {
        output.truncate(initial_length);
    }
    fits
}

enum Operation<'a> {
    Write { offset: usize, bytes: &'a [u8] },
    Move { offset: usize, length: usize, source_offset: usize },
    Save,
}

pub(crate) fn validate_delta(delta: &[u8], page_size: usize) -> Result<()> {
    visit_operations(delta, page_size, |_| ())
}

pub(crate) fn apply_delta(delta: &[u8], page: &mut [u8]) -> Result<()> {
    let mut saved_page = Vec::new();
    visit_operations(delta, page.len(), |operation| match operation {
        Operation::Write { offset, bytes } => page[offset..][..bytes.len()].copy_from_slice(bytes),
        Operation::Move { offset, length, source_offset } => {
            page[offset..][..length].copy_from_slice(&saved_page[source_offset..][..length]);
        }
        Operation::Save => page.clone_into(&mut saved_page),
    })
}

/// Returns `delta` with zeros for the written bytes that cannot reach its result, whatever its base is.
/// Concatenated deltas would otherwise keep the content of their intermediate versions.
pub fn erase_overwritten_bytes(delta: &[u8], page_size: usize) -> Result<Vec<u8>> {
    let mut operations = Vec::new();
    visit_operations(delta, page_size, |operation| operations.push(operation))?;
    // Whether each byte of the page and of the saved page, after the current operation, reaches the result.
    let (mut live_mask, mut saved_live_mask) = (vec![true; page_size], vec![false; page_size]);
    let (mut output, mut end) = (delta.to_vec(), delta.len());
    for operation in operations.into_iter().rev() {
        match operation {
            Operation::Write { offset, bytes } => {
                let written_bytes = &mut output[end - bytes.len()..end];
                for (byte, is_live) in written_bytes.iter_mut().zip(&mut live_mask[offset..]) {
                    *byte *= u8::from(std::mem::take(is_live));
                }
                end -= WRITE_HEADER_BYTES + bytes.len();
            }
            Operation::Move { offset, length, source_offset } => {
                let target_mask = &mut live_mask[offset..][..length];
                move_live_bits(target_mask, &mut saved_live_mask[source_offset..]);
                end -= SAVE_OPERATION.len();
            }
            Operation::Save => {
                move_live_bits(&mut saved_live_mask, &mut live_mask);
                end -= SAVE_OPERATION.len();
            }
        }
    }
    Ok(output)
}

/// Steps back over a copy: its source is live where its target was, and the target's former content is dead.
fn move_live_bits(target_mask: &mut [bool], source_mask: &mut [bool]) {
    for (is_target_live, is_source_live) in target_mask.iter_mut().zip(source_mask) {
        *is_source_live |= std::mem::take(is_target_live);
    }
}

/// Fails at the first operation that is truncated, exceeds `page_size`, or moves before a save.
fn visit_operations<'a>(
    mut delta: &'a [u8],
    page_size: usize,
    mut visit: impl FnMut(Operation<'a>),
) -> Result<()> {
    let mut saved_bytes = 0;
    while !delta.is_empty() {
        let operation = take_operation(&mut delta).filter(|operation| match *operation {
            Operation::Write { offset, bytes } => offset + bytes.len() <= page_size,
            Operation::Move { offset, length, source_offset } => {
                offset.max(source_offset) + length <= saved_bytes
            }
            Operation::Save => {
                saved_bytes = page_size;
                true
            }
        });
        visit(operation.ok_or_else(|| {
            error!(Corrupt, "a delta operation is truncated or exceeds page_size={page_size}")
        })?);
    }
    Ok(())
}

fn take_operation<'a>(delta: &mut &'a [u8]) -> Option<Operation<'a>> {
    let mut take_field = || {
        let field;
        (field, *delta) = delta.split_first_chunk()?;
        Some(usize::from(u16::from_le_bytes(*field)))
    };
    let (offset, length) = (take_field()?, take_field()?);
    let Some(offset) = offset.checked_sub(MOVE_FLAG) else {
        return Some(Operation::Write { offset, bytes: delta.split_off(..length)? });
    };
    let source_offset = take_field()?;
    Some(if length == 0 {
        Operation::Save
    } else {
        Operation::Move { offset, length, source_offset }
    })
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, sample::Index};

    use super::*;

    #[test]
    fn encode_a_shifted_page_in_few_bytes() {
        for page_size in [4096u32, 32_768] {
            let create_byte = |index: u32| hash_word(u64::from(index).pow(3)) as u8;
            let base = Vec::from_iter((0..page_size).map(create_byte));
            let expected_page = [&base[..100], &base[106..3000], b"longer", &base[3000..]].concat();
            let (mut delta, mut page) = (Vec::new(), base.clone());
            assert!(encode_delta(&base, &expected_page, 32, &mut delta));
            apply_delta(&delta, &mut page).unwrap();
            assert_eq!(page, expected_page);
        }
    }

    proptest! {
        #[test]
        fn apply_concatenated_deltas_of_moves_and_writes(
            base in prop_oneof![vec(any::<u8>(), 512), vec(0..2u8, 512)],
            versions in vec(vec(any::<([Index; 3], Option<u8>)>(), 0..4), 1..5),
            max_bytes in 0..600usize,
        ) {
            let (mut expected_page, mut delta) = (base.clone(), Vec::new());
            for edits in versions {
                let mut next_page = expected_page.clone();
                for ([start, length, distance], byte) in edits {
                    let suffix = &mut next_page[start.index(512)..];
                    let length = length.index(suffix.len()) + 1;
                    suffix[..length].rotate_left(distance.index(length));
                    suffix[0] = byte.unwrap_or(suffix[0]);
                }
                let initial_length = delta.len();
                if encode_delta(&expected_page, &next_page, max_bytes, &mut delta) {
                    prop_assert!(delta.len() - initial_length <= max_bytes);
                    expected_page = next_page;
                }
            }
            for delta in [erase_overwritten_bytes(&delta, 512).unwrap(), delta] {
                let mut page = base.clone();
                apply_delta(&delta, &mut page).unwrap();
                prop_assert_eq!(&page, &expected_page);
            }
        }

        /// The base and the writes have distinct bytes, so the result shows which writes reach it.
        #[test]
        fn erase_exactly_the_written_bytes_that_the_result_lacks(
            operations in vec((0..3, 0..16usize, 1..9usize, 0..16usize), 0..14),
        ) {
            const PAGE_SIZE: usize = 24;
            let (mut delta, mut written_indexes) = (SAVE_OPERATION.to_vec(), Vec::new());
            for (kind, offset, length, source_offset) in operations {
                match kind {
                    0 => delta.extend(SAVE_OPERATION),
                    1 => append_fields(&mut delta, &[offset + MOVE_FLAG, length, source_offset]),
                    _ => {
                        append_fields(&mut delta, &[offset, length]);
                        written_indexes.extend(delta.len()..delta.len() + length);
                        delta.extend((delta.len()..).take(length).map(|it| (PAGE_SIZE + it) as u8));
                    }
                }
            }
            let erased_delta = erase_overwritten_bytes(&delta, PAGE_SIZE).unwrap();
            let [page, expected_page] = [&erased_delta, &delta].map(|delta| {
                let mut page = Vec::from_iter(0..PAGE_SIZE as u8);
                apply_delta(delta, &mut page).unwrap();
                page
            });
            prop_assert_eq!(&page, &expected_page);
            for index in written_indexes.into_iter() {
                if !page.contains(&delta[index]) {
                    delta[index] = 0;
                }
            }
            prop_assert_eq!(erased_delta, delta);
        }

        #[test]
        fn apply_exactly_the_valid_deltas(
            delta in vec(prop::sample::select(&[0, 0, 0, 1, 60, 0x80][..]), 0..20),
        ) {
            let is_valid = validate_delta(&delta, 64).is_ok();
            prop_assert_eq!(apply_delta(&delta, &mut [0; 64]).is_ok(), is_valid);
        }
    }
}
