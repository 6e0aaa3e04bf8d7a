//! Maps a time to the last commit of a tenant at or before it.
//!
//! Recent commits are kept exactly. Older ones are thinned to the last of each second and
//! delta-encoded, which takes about four bytes for each second that had a commit.

use std::sync::Arc;

use imbl::Vector;
use pagefork_types::{Lsn, Timestamp, codec};
use serde::{Deserialize, Serialize};

const MICROS_PER_SECOND: u64 = 1_000_000;
const EXACT_ENTRY_COUNT: usize = 128;
const BLOCK_ENTRY_COUNT: usize = 128;

type Entry = (Timestamp, Lsn);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct TimeIndex {
    /// Each block's first entry, and the encoded differences between all its entries.
    blocks: Vector<(Entry, Arc<[u8]>)>,
    thinned: Vec<Entry>,
    exact: std::collections::VecDeque<Entry>,
}

impl TimeIndex {
    /// Times and LSNs must not decrease.
    pub fn add_entry(&mut self, time: Timestamp, lsn: Lsn) {
        self.exact.push_back((time, lsn));
        if self.exact.len() <= EXACT_ENTRY_COUNT {
            return;
        }
        let entry = self.exact.pop_front().expect("the queue is not empty");
        // The tenant's creation is kept, so that the times before the first remaining commit resolve.
        let is_creation = entry.1 == Lsn::ZERO;
        if !is_creation && self.exact[0].0.0 / MICROS_PER_SECOND == entry.0.0 / MICROS_PER_SECOND {
            return;
        }
        self.thinned.push(entry);
        if self.thinned.len() == BLOCK_ENTRY_COUNT {
            let entries = std::mem::take(&mut self.thinned);
            let differences: Vec<_> = entries
                .array_windows()
                .map(|[old, new]| (new.0.0 - old.0.0, new.1.0 - old.1.0))
                .collect();
            self.blocks.push_back((entries[0], codec::encode(&differences).into()));
        }
    }

    /// Returns `None` if `time` precedes every entry.
    pub fn find_lsn(&self, time: Timestamp) -> Option<Lsn> {
        if let Some(&(_, lsn)) =
            self.thinned.iter().chain(&self.exact).rfind(|entry| entry.0 <= time)
        {
            return Some(lsn);
        }
        let (Ok(end) | Err(end)) = self
            .blocks
            .binary_search_by(|(first, _)| first.0.cmp(&time).then(std::cmp::Ordering::Less));
        let entries = decode_block(&self.blocks[end.checked_sub(1)?]);
        entries.take_while(|entry| entry.0 <= time).last().map(|(_, lsn)| lsn)
    }

    /// Returns the time of the commit at `lsn`, or of a later commit in the same second.
    pub fn find_time(&self, lsn: Lsn) -> Option<Timestamp> {
        let (Ok(end) | Err(end)) = self.blocks.binary_search_by(|(first, _)| first.1.cmp(&lsn));
        let block_entries = (end.saturating_sub(1)..self.blocks.len())
            .flat_map(|index| decode_block(&self.blocks[index]));
        let mut entries = block_entries.chain(self.thinned.iter().chain(&self.exact).copied());
        entries.find(|entry| entry.1 >= lsn).map(|(time, _)| time)
    }

    /// Drops entries that precede the last one at or below `cutoff_lsn`.
    pub fn remove_before(&mut self, cutoff_lsn: Lsn) {
        let is_obsolete =
            |successor: Option<&Entry>| successor.is_some_and(|entry| entry.1 <= cutoff_lsn);
        while !self.blocks.is_empty()
            && is_obsolete(
                self.blocks
                    .get(1)
                    .map(|block| &block.0)
                    .or(self.thinned.first())
                    .or(self.exact.front()),
            )
        {
            self.blocks.pop_front();
        }
        if is_obsolete(self.exact.front()) {
            self.thinned = Vec::new();
            while is_obsolete(self.exact.get(1)) {
                self.exact.pop_front();
            }
            self.exact.shrink_to_fit();
        }
    }
}

fn decode_block((first, bytes): &(Entry, Arc<[u8]>)) -> impl Iterator<Item = Entry> {
    let differences: Vec<(u64, u64)> = codec::decode(bytes).expect("add_entry encoded the block");
    [(0, 0)].into_iter().chain(differences).scan(*first, |entry, (time, lsn)| {
        *entry = (Timestamp(entry.0.0 + time), Lsn(entry.1.0 + lsn));
        Some(*entry)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resolve_within_one_second_and_never_later() {
        let times: Vec<_> = (0..5000u64)
            .scan(0, |time, index| {
                *time += (index * 7919 % 13).pow(5) * 9 + 1;
                Some(*time)
            })
            .collect();
        let mut index = TimeIndex::default();
        (0..).zip(&times).for_each(|(lsn, &time)| index.add_entry(Timestamp(time), Lsn(lsn)));
        assert!(index.blocks.len() > 2);
        assert_eq!(index.find_lsn(Timestamp(0)), None);
        assert_eq!(index.find_lsn(Timestamp(times[0])), Some(Lsn::ZERO));

        for (lsn, &time) in (0..).zip(&times) {
            let found_time = index.find_time(Lsn(lsn)).unwrap().0;
            assert!((time..time + MICROS_PER_SECOND).contains(&found_time), "lsn={lsn}");
        }

        for cutoff_lsn in [0, 2500, 4990] {
            index.remove_before(Lsn(cutoff_lsn));
            for time in (times[cutoff_lsn as usize] + MICROS_PER_SECOND..times[4999] + 5_000_000)
                .step_by(130_001)
            {
                let lsn = index.find_lsn(Timestamp(time)).unwrap().0 as usize;
                assert!(times[lsn] <= time);
                assert!(
                    times
                        .get(lsn + 1)
                        .is_none_or(|&next_time| next_time + MICROS_PER_SECOND > time)
                );
            }
        }
        assert!(index.blocks.is_empty() && index.thinned.is_empty());
    }
}
