//! The timelines of a retention snapshot, in blocks that successive snapshots share.

use std::sync::Arc;

use pagefork_types::{Lsn, TimelineId};

use super::{RetainedTimeline, TimelineLink};

const MAX_BLOCK_LENGTH: usize = 1024;
/// Stands for `None` in a [`PackedTimeline`]. No LSN or timeline ID reaches it.
const NONE_VALUE: u64 = u64::MAX;

/// A [`RetainedTimeline`] in 32 bytes instead of 48.
#[derive(Clone, Copy, Debug)]
struct PackedTimeline {
    id: TimelineId,
    parent_id: u64,
    fork_lsn: Lsn,
    retained_from: u64,
}

impl From<RetainedTimeline> for PackedTimeline {
    fn from(RetainedTimeline { link, retained_from }: RetainedTimeline) -> Self {
        Self {
            id: link.id,
            parent_id: link.parent_id.map_or(NONE_VALUE, |id| id.0),
            fork_lsn: link.fork_lsn,
            retained_from: retained_from.map_or(NONE_VALUE, |lsn| lsn.0),
        }
    }
}

impl From<&PackedTimeline> for RetainedTimeline {
    #[inline]
    fn from(&PackedTimeline { id, parent_id, fork_lsn, retained_from }: &PackedTimeline) -> Self {
        let unpack_value = |value| (value != NONE_VALUE).then_some(value);
        Self {
            link: TimelineLink { id, parent_id: unpack_value(parent_id).map(TimelineId), fork_lsn },
            retained_from: unpack_value(retained_from).map(Lsn),
        }
    }
}

/// Timelines in ID order. A clone copies one pointer per block, and a change copies only its block.
#[derive(Clone, Debug, Default)]
pub struct TimelineTable {
    /// Each block, which is not empty, with its last ID.
    blocks: Vec<(TimelineId, Arc<[PackedTimeline]>)>,
    timeline_count: usize,
}

impl TimelineTable {
    pub fn len(&self) -> usize {
        self.timeline_count
    }

    pub fn is_empty(&self) -> bool {
        self.timeline_count == 0
    }

    pub fn get_size_bytes(&self) -> usize {
        self.timeline_count * size_of::<PackedTimeline>() + size_of_val(&*self.blocks)
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = RetainedTimeline> {
        self.blocks.iter().flat_map(|(_, block)| block.iter().map(RetainedTimeline::from))
    }

    pub fn get_timeline(&self, id: TimelineId) -> Option<RetainedTimeline> {
        self.find_first_timeline(id).filter(|timeline| timeline.link.id == id)
    }

    /// Returns the first timeline whose ID is at least `min_id`.
    pub fn find_first_timeline(&self, min_id: TimelineId) -> Option<RetainedTimeline> {
        let block_index = self.blocks.partition_point(|&(last_id, _)| last_id < min_id);
        let (_, block) = self.blocks.get(block_index)?;
        block.get(block.partition_point(|timeline| timeline.id < min_id)).map(Into::into)
    }

    /// Inserts or replaces `timelines`, and removes `removed_ids`. Both are strictly ascending.
    pub(super) fn apply_changes(
        &mut self,
        mut timelines: &[RetainedTimeline],
        mut removed_ids: &[TimelineId],
    ) {
        // The entries of changed blocks, until they fill at least half of a block.
        let mut entries = Vec::new();
        let mut blocks = std::mem::take(self).blocks.into_iter();
        while let Some((last_id, block)) = blocks.next() {
            let (new_timelines, block_removals);
            (new_timelines, timelines) =
                timelines.split_at(timelines.partition_point(|it| it.link.id <= last_id));
            (block_removals, removed_ids) =
                removed_ids.split_at(removed_ids.partition_point(|&id| id <= last_id));
            let is_extended = blocks.len() == 0 && !timelines.is_empty();
            let is_changed = !new_timelines.is_empty() || !block_removals.is_empty();
            if !is_extended && !is_changed && entries.is_empty() {
                self.push_block(block);
                continue;
            }
            entries.extend(block.iter().copied().filter(|entry| {
                block_removals.binary_search(&entry.id).is_err()
                    && new_timelines.binary_search_by_key(&entry.id, |it| it.link.id).is_err()
            }));
            entries.extend(new_timelines.iter().copied().map(PackedTimeline::from));
            entries.sort_by_key(|entry| entry.id);
            if entries.len() >= MAX_BLOCK_LENGTH / 2 && !is_extended {
                self.push_entries(&std::mem::take(&mut entries));
            }
        }
        entries.extend(timelines.iter().copied().map(PackedTimeline::from));
        self.push_entries(&entries);
    }

    fn push_block(&mut self, block: Arc<[PackedTimeline]>) {
        self.timeline_count += block.len();
        self.blocks.push((block[block.len() - 1].id, block));
    }

    /// Divides `entries` into blocks of similar length.
    fn push_entries(&mut self, entries: &[PackedTimeline]) {
        let block_count = entries.len().div_ceil(MAX_BLOCK_LENGTH).max(1);
        for block in entries.chunks(entries.len().div_ceil(block_count).max(1)) {
            self.push_block(block.into());
        }
    }
}

impl FromIterator<RetainedTimeline> for TimelineTable {
    fn from_iter<T: IntoIterator<Item = RetainedTimeline>>(timelines: T) -> Self {
        let mut entries = Vec::from_iter(timelines.into_iter().map(PackedTimeline::from));
        entries.sort_unstable_by_key(|entry| entry.id);
        let mut table = Self::default();
        table.push_entries(&entries);
        table
    }
}

impl PartialEq for TimelineTable {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    fn create_timeline(id: u64, retained_from: u64) -> RetainedTimeline {
        let link = TimelineLink { id: TimelineId(id), parent_id: None, fork_lsn: Lsn(id / 2) };
        RetainedTimeline { link, retained_from: (retained_from > 0).then_some(Lsn(retained_from)) }
    }

    #[test]
    fn match_a_map_under_insertions_replacements_and_removals() {
        let (mut table, mut expected) = (TimelineTable::default(), BTreeMap::new());
        for round in 0..200 {
            let ids = (round * 7919 % 9000..).step_by(1 + round as usize % 5);
            let (removed_ids, written_ids): (Vec<u64>, _) = (ids.take(round as usize * 37 % 1500))
                .partition(|id| round % 3 == 0 || (id + round) % 7 == 0);
            let timelines = written_ids.into_iter().map(|id| create_timeline(id, round % 4));
            let timelines = Vec::from_iter(timelines);
            let removed_ids = Vec::from_iter(removed_ids.into_iter().map(TimelineId));
            table.apply_changes(&timelines, &removed_ids);
            expected.extend(timelines.iter().map(|&timeline| (timeline.link.id, timeline)));
            expected.retain(|id, _| removed_ids.binary_search(id).is_err());

            assert!(table.iter().eq(expected.values().copied()), "round={round}");
            assert_eq!(table.len(), expected.len());
            assert!(table.blocks.len() <= 3 * table.len() / MAX_BLOCK_LENGTH + 1, "round={round}");
            for id in (0..17_000).step_by(97).map(TimelineId) {
                let expected_timeline = expected.range(id..).next().map(|(_, &timeline)| timeline);
                assert_eq!(table.find_first_timeline(id), expected_timeline);
            }
        }
    }

    #[test]
    fn share_the_unchanged_blocks_with_a_clone() {
        let original = TimelineTable::from_iter((1..100_000).map(|id| create_timeline(id, 1)));
        let mut table = original.clone();
        table.apply_changes(&[create_timeline(100_000, 1)], &[TimelineId(50_000)]);
        let copies = table.blocks.iter().filter(|(_, block)| Arc::strong_count(block) == 1);
        assert_eq!(copies.count(), 2);
    }
}
