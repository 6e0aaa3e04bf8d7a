//! Byte-range deltas: a sequence of `offset: u16, length: u16, bytes`, little-endian.

use crate::{Result, error};

const RANGE_HEADER_BYTES: usize = 4;
const WORD_BYTES: usize = 8;

/// Appends to `output` the ranges in which `page` differs from `base`. Returns `false`, with
/// `output` unchanged, if the delta would exceed `max_bytes`.
///
/// Both pages have the same length, a multiple of `WORD_BYTES`.
pub(crate) fn encode_delta(
    base: &[u8],
    page: &[u8],
    max_bytes: usize,
    output: &mut Vec<u8>,
) -> bool {
    assert_eq!(base.len(), page.len(), "base and page must have the same length");
    let (base_words, page_words) = (base.as_chunks::<WORD_BYTES>().0, page.as_chunks().0);
    let find_word = |start: usize, is_changed: bool| {
        let mut pairs = base_words[start..].iter().zip(&page_words[start..]);
        pairs.position(|(old, new)| (old != new) == is_changed).map(|offset| start + offset)
    };
    let compute_difference = |index: usize| {
        u64::from_le_bytes(base_words[index]) ^ u64::from_le_bytes(page_words[index])
    };

    let initial_length = output.len();
    let mut end_word = 0;
    while let Some(start_word) = find_word(end_word, true) {
        end_word = find_word(start_word, false).unwrap_or(page_words.len());
        let start =
            start_word * WORD_BYTES + compute_difference(start_word).trailing_zeros() as usize / 8;
        let end =
            end_word * WORD_BYTES - compute_difference(end_word - 1).leading_zeros() as usize / 8;
        if output.len() - initial_length + RANGE_HEADER_BYTES + end - start > max_bytes {
            output.truncate(initial_length);
            return false;
        }
        output.extend_from_slice(&(start as u16).to_le_bytes());
        output.extend_from_slice(&((end - start) as u16).to_le_bytes());
        output.extend_from_slice(&page[start..end]);
    }
    true
}

/// Calls `visit(offset, bytes)` for each range of `delta`, which must lie within `page_size`.
pub(crate) fn visit_ranges(
    mut delta: &[u8],
    page_size: usize,
    mut visit: impl FnMut(usize, &[u8]),
) -> Result<()> {
    while !delta.is_empty() {
        let (offset, bytes, remainder) = split_range(delta)
            .filter(|(offset, bytes, _)| offset + bytes.len() <= page_size)
            .ok_or_else(|| {
                error!(Corrupt, "delta range is truncated or exceeds page_size={page_size}")
            })?;
        visit(offset, bytes);
        delta = remainder;
    }
    Ok(())
}

fn split_range(delta: &[u8]) -> Option<(usize, &[u8], &[u8])> {
    let (offset, remainder) = delta.split_first_chunk()?;
    let (length, remainder) = remainder.split_first_chunk()?;
    let (bytes, remainder) = remainder.split_at_checked(u16::from_le_bytes(*length).into())?;
    Some((u16::from_le_bytes(*offset).into(), bytes, remainder))
}
