//! The heads that a tenant's recorded commits superseded. A growing database adds one with nearly every commit.
//!
//! Format: a block has consecutive entries of one timeline. It is a `Vec<i128>` of tokens, which encode the four
//! columns of [`convert_to_row`] one after another, as the differences between consecutive rows. An even token
//! is twice a difference. An odd token `2n + 1` repeats the previous difference `n` times.

use std::{ops::Bound, sync::Arc};

use imbl::OrdMap;
use pagefork_protocol::tenant::TimelineAttributes;
use pagefork_types::{Lsn, TimelineId, codec};
use serde::{Deserialize, Serialize};

pub(crate) const MAX_BLOCK_ENTRY_COUNT: usize = 128;
const COLUMN_COUNT: usize = 4;
/// The memory of a block's allocation header and index entry.
const BLOCK_OVERHEAD_BYTES: u64 = 96;

/// A commit's LSN, and the head that it superseded.
pub(crate) type HeadEntry = (Lsn, (Lsn, TimelineAttributes));
/// A block's timeline, and the LSN of its last commit.
type BlockKey = (TimelineId, Lsn);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct HeadIndex {
    /// Only the first and the last block of a timeline can be partial.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    blocks: OrdMap<BlockKey, Block>,
    /// The memory of the full blocks. `max_branches` limits the number of the others.
    pub charged_bytes: u64,
}

#[derive(Clone, Serialize, Deserialize)]
struct Block {
    entry_count: usize,
    bytes: Arc<[u8]>,
}

fn convert_to_row(&(lsn, (base_lsn, attributes)): &HeadEntry) -> [i64; COLUMN_COUNT] {
    let TimelineAttributes { page_count, engine_tag } = attributes;
    [lsn.0 as i64, (lsn.0 - base_lsn.0) as i64, page_count.into(), engine_tag as i64]
}

fn convert_to_entry([lsn, lsn_distance, page_count, engine_tag]: [i64; COLUMN_COUNT]) -> HeadEntry {
    let attributes =
        TimelineAttributes { page_count: page_count as _, engine_tag: engine_tag as _ };
    (Lsn(lsn as u64), (Lsn((lsn - lsn_distance) as u64), attributes))
}

impl Block {
    fn encode_entries(entries: &[HeadEntry]) -> Self {
        let mut differences = Vec::with_capacity(COLUMN_COUNT * entries.len());
        for column_index in 0..COLUMN_COUNT {
            differences.extend(entries.iter().scan(0, |previous_value, entry| {
                let value = convert_to_row(entry)[column_index];
                Some(value.wrapping_sub(std::mem::replace(previous_value, value)))
            }));
        }
        let mut tokens = Vec::new();
        for run in differences.chunk_by(i64::eq) {
            tokens.push(2 * i128::from(run[0]));
            tokens.extend((run.len() > 1).then(|| 2 * run.len() as i128 - 1));
        }
        Self { entry_count: entries.len(), bytes: codec::encode(&tokens).into() }
    }

    fn decode_entries(&self) -> Vec<HeadEntry> {
        let tokens: Vec<i128> = codec::decode(&self.bytes).expect("encode_entries wrote the block");
        let mut differences = Vec::with_capacity(COLUMN_COUNT * self.entry_count);
        for token in tokens {
            let (value, length) = ((token >> 1) as i64, differences.len());
            match token & 1 {
                0 => differences.push(value),
                _ => differences.resize(length + value as usize, differences[length - 1]),
            }
        }
        let mut row = [0i64; COLUMN_COUNT];
        let decode_entry = |row_index| {
            for (value, column) in row.iter_mut().zip(differences.chunks(self.entry_count)) {
                *value = value.wrapping_add(column[row_index]);
            }
            convert_to_entry(row)
        };
        (0..self.entry_count).map(decode_entry).collect()
    }

    fn get_charged_bytes(&self) -> u64 {
        let is_full = self.entry_count == MAX_BLOCK_ENTRY_COUNT;
        if is_full { BLOCK_OVERHEAD_BYTES + self.bytes.len() as u64 } else { 0 }
    }
}

impl HeadIndex {
    /// `entry` must follow the timeline's other entries.
    pub fn append_entry(&mut self, timeline_id: TimelineId, entry: HeadEntry) {
        let mut entries = match self.blocks.get_prev(&(timeline_id, Lsn::MAX)) {
            Some((&key, block))
                if key.0 == timeline_id && block.entry_count < MAX_BLOCK_ENTRY_COUNT =>
            {
                self.remove_block(key).decode_entries()
            }
            _ => Vec::new(),
        };
        entries.push(entry);
        self.insert_blocks(timeline_id, &entries);
    }

    /// `entries` must ascend, and overlap no block.
    pub fn insert_blocks(&mut self, timeline_id: TimelineId, entries: &[HeadEntry]) {
        for entries in entries.chunks(MAX_BLOCK_ENTRY_COUNT) {
            let block = Block::encode_entries(entries);
            self.charged_bytes += block.get_charged_bytes();
            self.blocks.insert((timeline_id, entries[entries.len() - 1].0), block);
        }
    }

    fn remove_block(&mut self, key: BlockKey) -> Block {
        let block = self.blocks.remove(&key).expect("the block exists");
        self.charged_bytes -= block.get_charged_bytes();
        block
    }

    /// Removes the timeline's entries up to `max_lsn`.
    pub fn remove_entries(&mut self, timeline_id: TimelineId, max_lsn: Lsn) {
        while let Some((&key, _)) = self.find_next_block(timeline_id, Lsn::ZERO) {
            let block = self.remove_block(key);
            if key.1 > max_lsn {
                let mut entries = block.decode_entries();
                entries.retain(|&(lsn, _)| lsn > max_lsn);
                return self.insert_blocks(timeline_id, &entries);
            }
        }
    }

    fn find_next_block(&self, timeline_id: TimelineId, lsn: Lsn) -> Option<(&BlockKey, &Block)> {
        let mut blocks = self.blocks.range((Bound::Excluded((timeline_id, lsn)), Bound::Unbounded));
        blocks.next().filter(|(key, _)| key.0 == timeline_id)
    }

    pub fn has_entries(&self, timeline_id: TimelineId) -> bool {
        self.find_next_block(timeline_id, Lsn::ZERO).is_some()
    }

    /// Returns the timeline's first entry after `lsn`.
    pub fn find_next_entry(&self, timeline_id: TimelineId, lsn: Lsn) -> Option<HeadEntry> {
        let (_, block) = self.find_next_block(timeline_id, lsn)?;
        block.decode_entries().into_iter().find(|entry| entry.0 > lsn)
    }

    /// Returns the timeline's entries below `end_lsn`.
    pub fn list_entries(
        &self,
        timeline_id: TimelineId,
        end_lsn: Lsn,
    ) -> impl DoubleEndedIterator<Item = HeadEntry> {
        let last_lsn = self.find_next_block(timeline_id, end_lsn).map_or(end_lsn, |(key, _)| key.1);
        (self.blocks.range((timeline_id, Lsn::ZERO)..=(timeline_id, last_lsn)))
            .flat_map(|(_, block)| block.decode_entries())
            .filter(move |&(lsn, _)| lsn < end_lsn)
    }
}

#[cfg(test)]
mod tests {
    use pagefork_protocol::{
        cluster::NodeState,
        quota::StorageState,
        record::Commit,
        tenant::{Engine, Principal},
    };
    use pagefork_types::{ErrorCode, NodeId, TenantId, TenantLayout, Timestamp, mix_bits};

    use super::*;
    use crate::{PartitionSettings, RulesVersion, StorageNode, Tenant, tenant::ApplyContext};

    #[test]
    fn refuse_size_changes_at_the_limit() {
        let storage_nodes = vec![StorageNode {
            id: NodeId(0),
            failure_domain: String::new(),
            state: NodeState::Healthy,
            assignment: Default::default(),
        }];
        let context = &mut ApplyContext {
            now: Timestamp(1),
            rules_version: RulesVersion::CURRENT,
            settings: &PartitionSettings {
                storage_nodes,
                storage_replica_count: 1,
                ..Default::default()
            },
            effects: &mut Default::default(),
        };
        let layout = TenantLayout { page_size: 64, pages_per_segment: 10 };
        let mut tenant =
            Tenant::new(TenantId(1), Engine::Sqlite, layout, Default::default(), context).unwrap();
        tenant.retention.head_index.charged_bytes = (64 << 20) - 1;
        let mut set_page_count = |page_count, may_use_storage_reserve| {
            let commit = Commit {
                timeline_id: TimelineId(1),
                base_lsn: tenant.timelines.get_unpacked()[&TimelineId(1)].get_head_lsn(),
                attributes: TimelineAttributes { page_count, engine_tag: 0 },
                discards: Vec::new(),
                stage_id: None,
                pages: Default::default(),
                may_use_storage_reserve,
            };
            let result = tenant.apply_commit(Principal::Admin, commit, context);
            result.map(drop).map_err(|error| error.code)
        };
        (1..=128).for_each(|page_count| set_page_count(page_count, false).unwrap());
        assert_eq!(set_page_count(129, false), Err(ErrorCode::StorageQuotaExceeded));
        set_page_count(128, false).unwrap();
        set_page_count(1, true).unwrap();
        assert_eq!(tenant.get_storage_state(), StorageState::QuotaReached);
    }

    #[test]
    fn return_the_entries_of_an_uncompressed_model() {
        let (mut index, mut model) = (HeadIndex::default(), [Vec::new(), Vec::new(), Vec::new()]);
        for step in 1..5000 {
            let (random_bits, lsn) = (mix_bits(step), Lsn(3 * step));
            let timeline_id = TimelineId(if step % 1000 < 500 { 1 } else { random_bits % 3 });
            let value = if step % 700 < 350 { step } else { random_bits };
            let attributes = TimelineAttributes { page_count: value as _, engine_tag: value as _ };
            let entries: &mut Vec<HeadEntry> = &mut model[timeline_id.0 as usize];
            let entry = (lsn, (entries.last().map_or(Lsn::ZERO, |entry| entry.0), attributes));
            entries.push(entry);
            index.append_entry(timeline_id, entry);

            let random_lsn = Lsn(mix_bits(random_bits) % (lsn.0 + 2));
            if step % 450 == 0 {
                entries.retain(|entry| entry.0 > random_lsn);
                index.remove_entries(timeline_id, random_lsn);
            }
            let expected_entry = entries.iter().copied().find(|entry| entry.0 > random_lsn);
            assert_eq!(index.find_next_entry(timeline_id, random_lsn), expected_entry);
            let expected_entries = entries.iter().copied().filter(|entry| entry.0 < random_lsn);
            assert!(index.list_entries(timeline_id, random_lsn).rev().eq(expected_entries.rev()));
        }
        assert!(index.charged_bytes > 0);
        (0..3).for_each(|id| index.remove_entries(TimelineId(id), Lsn::MAX));
        assert_eq!((index.blocks.len(), index.charged_bytes), (0, 0));
    }
}
