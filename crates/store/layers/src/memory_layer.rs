//! Versions that await a flush.

use std::{collections::BTreeMap, convert::Infallible};

use pagefork_types::{Lsn, PageBatch, PageNumber, PageRange, TimelineId};
use rustc_hash::FxHashMap;

use crate::{
    discard::{Discard, DiscardSet},
    lineage::Ancestry,
    memory::{MemoryAccount, MemoryCharge},
    version::{Version, VersionKey},
};

/// The memory of one B-tree entry in a half-full node.
const ENTRY_BYTES: usize = 2 * size_of::<(VersionKey, Version)>();
/// The memory of a batch's reference count and of its timeline's commit count.
const COMMIT_BYTES: usize = 64;

pub(crate) struct MemoryLayer {
    pub versions: BTreeMap<VersionKey, Version>,
    pub discards: DiscardSet,
    /// No version or discard precedes it.
    pub min_lsn: Lsn,
    commit_counts: FxHashMap<TimelineId, u32>,
    /// The most commits of one timeline, which bounds the deltas that it has on any page.
    pub max_commit_count: u32,
    charge: MemoryCharge,
}

impl MemoryLayer {
    pub fn new(account: &MemoryAccount) -> Self {
        let (versions, discards, commit_counts) = Default::default();
        let charge = account.create_charge(0);
        Self { versions, discards, min_lsn: Lsn::MAX, commit_counts, max_commit_count: 0, charge }
    }

    pub fn is_empty(&self) -> bool {
        self.versions.is_empty() && self.discards.is_empty()
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.charge.get_bytes()
    }

    pub fn add_discards(&mut self, timeline_id: TimelineId, lsn: Lsn, ranges: &[PageRange]) {
        let previous_bytes = self.discards.get_size_bytes();
        for &PageRange { start, end } in ranges.iter().filter(|range| !range.is_empty()) {
            self.min_lsn = self.min_lsn.min(lsn);
            self.discards.add_discard(Discard { timeline_id, lsn, start, end });
        }
        self.charge.add_bytes(self.discards.get_size_bytes() - previous_bytes);
    }

    /// Shares the bytes of `pages`.
    pub fn add_pages(&mut self, timeline_id: TimelineId, lsn: Lsn, pages: &PageBatch) {
        if pages.is_empty() {
            return;
        }
        self.min_lsn = self.min_lsn.min(lsn);
        let mut size_bytes = COMMIT_BYTES + pages.as_bytes().len();
        for write in pages.iter() {
            let key = VersionKey::new(write.page_number, timeline_id, lsn);
            self.versions.insert(key, Version::from_write(lsn, pages, write));
            size_bytes += ENTRY_BYTES;
        }
        self.charge.add_bytes(size_bytes);
        let commit_count = self.commit_counts.entry(timeline_id).or_default();
        *commit_count += 1;
        self.max_commit_count = self.max_commit_count.max(*commit_count);
    }

    /// Replaces the delta at `key`, if this layer holds one, with the equivalent `image`.
    pub fn replace_delta(&mut self, key: VersionKey, image: Version) {
        if let Some(version) = self.versions.get_mut(&key).filter(|version| !version.is_image()) {
            self.charge.add_bytes(image.payload.len());
            *version = image;
        }
    }

    /// Returns the visible versions of `page_number` on the last timeline that has any, newest first.
    pub fn list_visible_versions(
        &self,
        ancestry: &Ancestry,
        page_number: PageNumber,
        max_lsn: Lsn,
    ) -> Option<impl Iterator<Item = &Version> + use<'_>> {
        let Ok(visible) = ancestry.find_visible(max_lsn, |step| {
            let bound = VersionKey::new(page_number, step.timeline_id, step.max_lsn);
            let mut entries = self.versions.range(..=bound).rev().peekable();
            let key = entries.peek().map(|(key, _)| **key);
            let key = key.filter(|key| key.page_number == page_number);
            Ok::<_, Infallible>(key.map(|key| (key.timeline_id, entries)))
        });
        let (step, entries) = visible?;
        Some(entries.map_while(move |(key, version)| {
            (key.page_number == page_number && key.timeline_id == step.timeline_id)
                .then_some(version)
        }))
    }
}
