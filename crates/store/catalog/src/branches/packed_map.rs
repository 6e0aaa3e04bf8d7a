//! An ordered map that takes a few bytes for each row, for the millions of rows that deleted branches leave.
//! A clone costs O(1). A lookup or a change decodes one block.
//!
//! Format: a block has consecutive rows. Each is encoded as its differences from the previous row, and the first
//! as those from `Row::default()`. A row starts with a bit mask of the fields that differ. From the lowest bit on,
//! the fields are `key.text`, `payload`, `key.numbers` and `values`. A differing byte string follows as the length
//! of its common prefix and its remaining bytes, and a differing number as a signed difference, all in `postcard`.

use std::{cmp::Ordering, sync::Arc};

use imbl::OrdMap;
use pagefork_types::codec;
use serde::{Deserialize, Serialize};

const MAX_BLOCK_ROW_COUNT: usize = 96;
/// Only a map's only block can have fewer rows.
const MIN_BLOCK_ROW_COUNT: usize = MAX_BLOCK_ROW_COUNT / 4;
const BYTE_STRING_COUNT: usize = 2;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Key {
    pub text: Vec<u8>,
    pub numbers: [u64; 2],
}

impl Ord for Key {
    fn cmp(&self, other: &Self) -> Ordering {
        // With AVX-512, `memcmp` is very slow on an empty vector's dangling pointer, and most maps have no text.
        let text_order = match self.text.is_empty() || other.text.is_empty() {
            true => self.text.len().cmp(&other.text.len()),
            false => self.text.cmp(&other.text),
        };
        text_order.then_with(|| self.numbers.cmp(&other.numbers))
    }
}

impl PartialOrd for Key {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Key {
    pub fn new(text: &str, numbers: [u64; 2]) -> Self {
        Self { text: text.into(), numbers }
    }

    pub fn into_text(self) -> String {
        String::from_utf8(self.text).expect("Key::new takes UTF-8")
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Row<const VALUE_COUNT: usize> {
    pub key: Key,
    pub values: [u64; VALUE_COUNT],
    pub payload: Vec<u8>,
}

impl<const VALUE_COUNT: usize> Default for Row<VALUE_COUNT> {
    fn default() -> Self {
        Self::new(Key::default(), [0; VALUE_COUNT])
    }
}

fn take_value<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> T {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).expect("encode_differences wrote the block");
    value
}

impl<const VALUE_COUNT: usize> Row<VALUE_COUNT> {
    pub fn new(key: Key, values: [u64; VALUE_COUNT]) -> Self {
        Self { key, values, payload: Vec::new() }
    }

    /// Unlike the derived `clone_from`, this reuses the allocations.
    fn copy_fields(&mut self, source: &Self) {
        self.key.text.clone_from(&source.key.text);
        self.payload.clone_from(&source.payload);
        (self.key.numbers, self.values) = (source.key.numbers, source.values);
    }

    fn encode_differences(&self, previous: &Self, output: &mut Vec<u8>) {
        let (mut field_mask, mut fields) = (0u64, Vec::new());
        let strings = [(&self.key.text, &previous.key.text), (&self.payload, &previous.payload)];
        for (index, (new, old)) in strings.into_iter().enumerate() {
            if new != old {
                field_mask |= 1 << index;
                let prefix_length = new.iter().zip(old).take_while(|(new, old)| new == old).count();
                codec::encode_into(&(prefix_length, &new[prefix_length..]), &mut fields);
            }
        }
        let [new_numbers, old_numbers] =
            [self, previous].map(|row| row.key.numbers.iter().chain(&row.values));
        for (index, (&new, &old)) in (BYTE_STRING_COUNT..).zip(new_numbers.zip(old_numbers)) {
            if new != old {
                field_mask |= 1 << index;
                codec::encode_into(&new.wrapping_sub(old).cast_signed(), &mut fields);
            }
        }
        codec::encode_into(&field_mask, output);
        output.append(&mut fields);
    }

    /// Turns this row into its successor. Returns `false` at the end of the block.
    fn apply_differences(&mut self, bytes: &mut &[u8]) -> bool {
        if bytes.is_empty() {
            return false;
        }
        let mut field_mask: u64 = take_value(bytes);
        while field_mask != 0 {
            let field_index = field_mask.trailing_zeros() as usize;
            field_mask &= field_mask - 1;
            if let Some(index) = field_index.checked_sub(BYTE_STRING_COUNT) {
                let number = match index.checked_sub(self.key.numbers.len()) {
                    None => &mut self.key.numbers[index],
                    Some(value_index) => &mut self.values[value_index],
                };
                *number = number.wrapping_add_signed(take_value(bytes));
            } else {
                let string = if field_index == 0 { &mut self.key.text } else { &mut self.payload };
                string.truncate(take_value(bytes));
                string.extend_from_slice(take_value(bytes));
            }
        }
        true
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Block {
    row_count: usize,
    bytes: Arc<[u8]>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct PackedMap<const VALUE_COUNT: usize> {
    /// By a lower bound of their keys. The first block has `Key::default()`, and none is empty.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    blocks: OrdMap<Key, Block>,
    row_count: u64,
}

impl<const VALUE_COUNT: usize> PackedMap<VALUE_COUNT> {
    pub fn get_row_count(&self) -> u64 {
        self.row_count
    }

    /// Visits every block.
    pub fn count_bytes(&self) -> u64 {
        self.blocks.iter().map(|(key, block)| (key.text.len() + block.bytes.len()) as u64).sum()
    }

    pub fn find_row(&self, key: &Key) -> Option<Row<VALUE_COUNT>> {
        let (_, block) = self.blocks.get_prev(key)?;
        Self::decode_rows(block, key.clone()).next().filter(|row| row.key == *key)
    }

    /// Returns the last row up to `key`.
    pub fn find_previous_row(&self, key: &Key) -> Option<Row<VALUE_COUNT>> {
        self.blocks.range::<_, Key>(..=key).rev().find_map(|(_, block)| {
            Self::decode_rows(block, Key::default()).take_while(|row| row.key <= *key).last()
        })
    }

    pub fn get_first_row(&self) -> Option<Row<VALUE_COUNT>> {
        Self::decode_rows(&self.blocks.get_min()?.1, Key::default()).next()
    }

    /// Iterates over the rows from `start_key` on.
    pub fn list_rows(&self, mut start_key: Key) -> impl Iterator<Item = Row<VALUE_COUNT>> {
        let block_key = self.blocks.get_prev(&start_key).map(|(key, _)| key.clone());
        (self.blocks.range(block_key.unwrap_or_default()..))
            .flat_map(move |(_, block)| Self::decode_rows(block, std::mem::take(&mut start_key)))
    }

    pub fn insert_row(&mut self, row: &Row<VALUE_COUNT>) {
        self.replace_row(&row.key, Some(row));
    }

    pub fn remove_row(&mut self, key: &Key) -> Option<Row<VALUE_COUNT>> {
        self.replace_row(key, None)
    }

    /// Drops the rows with the highest keys. Returns `false` if the map was empty.
    pub fn remove_last_block(&mut self) -> bool {
        let key = self.blocks.get_max().map(|(key, _)| key.clone());
        let Some(block) = key.and_then(|key| self.blocks.remove(&key)) else { return false };
        self.row_count -= block.row_count as u64;
        true
    }

    fn decode_rows(block: &Block, start_key: Key) -> impl Iterator<Item = Row<VALUE_COUNT>> {
        let (mut row, mut bytes) = (Row::default(), &*block.bytes);
        std::iter::from_fn(move || {
            while row.apply_differences(&mut bytes) {
                if row.key >= start_key {
                    return Some(row.clone());
                }
            }
            None
        })
    }

    /// Encodes only `new_row` and its successor, and copies the bytes of the block's other rows.
    fn replace_row(
        &mut self,
        key: &Key,
        new_row: Option<&Row<VALUE_COUNT>>,
    ) -> Option<Row<VALUE_COUNT>> {
        let (block_key, block) = self
            .blocks
            .get_prev(key)
            .map(|(key, block)| (key.clone(), block.clone()))
            .unwrap_or_default();
        let (mut previous_row, mut row) = (Row::default(), Row::default());
        let (mut prefix_length, mut suffix) = (0, &*block.bytes);
        let mut has_row = row.apply_differences(&mut suffix);
        while has_row && row.key < *key {
            previous_row.copy_fields(&row);
            prefix_length = block.bytes.len() - suffix.len();
            has_row = row.apply_differences(&mut suffix);
        }
        let old_row = (has_row && row.key == *key).then(|| row.clone());
        match (&old_row, new_row) {
            (None, None) => return None,
            (None, Some(_)) => {}
            (Some(_), _) => has_row = row.apply_differences(&mut suffix),
        }

        let mut bytes = block.bytes[..prefix_length].to_vec();
        if let Some(new_row) = new_row {
            new_row.encode_differences(&previous_row, &mut bytes);
        }
        if has_row {
            row.encode_differences(new_row.unwrap_or(&previous_row), &mut bytes);
            bytes.extend_from_slice(suffix);
        }
        let row_count =
            block.row_count + usize::from(new_row.is_some()) - usize::from(old_row.is_some());
        self.row_count = self.row_count + row_count as u64 - block.row_count as u64;
        self.store_block(block_key, Block { row_count, bytes: bytes.into() });
        old_row
    }

    /// Splits a block with too many rows, and merges one with too few with an adjacent block.
    fn store_block(&mut self, key: Key, block: Block) {
        let row_count = block.row_count;
        self.blocks.insert(key.clone(), block);
        if self.row_count == 0 {
            self.blocks.clear();
        } else if row_count > MAX_BLOCK_ROW_COUNT {
            self.redistribute_rows(&[key]);
        } else if row_count < MIN_BLOCK_ROW_COUNT && self.blocks.len() > 1 {
            let first_key =
                self.blocks.range::<_, Key>(..&key).next_back().map_or(&key, |(key, _)| key);
            let keys = Vec::from_iter(
                self.blocks.range::<_, Key>(first_key..).take(2).map(|(key, _)| key.clone()),
            );
            self.redistribute_rows(&keys);
        }
    }

    /// Replaces the adjacent blocks with `block_keys` by the fewest blocks of equal size.
    fn redistribute_rows(&mut self, block_keys: &[Key]) {
        let mut rows = Vec::new();
        for key in block_keys {
            let block = self.blocks.remove(key).expect("the block exists");
            rows.extend(Self::decode_rows(&block, Key::default()));
        }
        let block_count = rows.len().div_ceil(MAX_BLOCK_ROW_COUNT);
        for (index, rows) in rows.chunks(rows.len().div_ceil(block_count)).enumerate() {
            let mut bytes = Vec::new();
            for (row, previous_row) in rows.iter().zip([&Row::default()].into_iter().chain(rows)) {
                row.encode_differences(previous_row, &mut bytes);
            }
            let key = if index == 0 { &block_keys[0] } else { &rows[0].key };
            self.blocks.insert(key.clone(), Block { row_count: rows.len(), bytes: bytes.into() });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use pagefork_types::mix_bits;

    use super::*;

    #[test]
    fn return_the_rows_of_an_uncompressed_model() {
        let create_key = |bits: u64| {
            Key::new(
                ["", "é", "è", "è/a"][bits as usize % 4],
                [bits / 4 % 100, bits / 400 % 2 * u64::MAX],
            )
        };
        let (mut map, mut model) = (PackedMap::default(), BTreeMap::new());
        for step in 0..16_000 {
            let (random_bits, key) = (mix_bits(step), create_key(mix_bits(!step)));
            let insertion_percent = if step % 8000 < 4000 { 90 } else { 2 };
            if random_bits % 100 < insertion_percent {
                let payload = random_bits.to_le_bytes()[..step as usize % 3].to_vec();
                let row = Row { key: key.clone(), values: [step / 50, random_bits], payload };
                map.insert_row(&row);
                model.insert(key, row);
            } else {
                assert_eq!(map.remove_row(&key), model.remove(&key));
            }
            let key = create_key(mix_bits(random_bits));
            assert_eq!(map.find_row(&key).as_ref(), model.get(&key));
            assert_eq!(map.get_first_row().as_ref(), model.values().next());
            assert_eq!(map.get_row_count(), model.len() as u64);
            if step % 50 == 0 {
                assert!(
                    map.list_rows(key.clone()).eq(model.range(&key..).map(|(_, row)| row.clone()))
                );
                let expected_row = model.range(..=&key).next_back().map(|(_, row)| row);
                assert_eq!(map.find_previous_row(&key).as_ref(), expected_row);
                assert!(map.blocks.len() <= (model.len() / MIN_BLOCK_ROW_COUNT).max(1));
            }
        }
        model.keys().for_each(|key| assert!(map.remove_row(key).is_some()));
        assert!(map.blocks.is_empty());
    }
}
