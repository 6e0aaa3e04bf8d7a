//! A collected set in a data file. The manifest installs it atomically with the layers that it guards.

use std::sync::Arc;

use pagefork_types::Result;

use crate::{
    RetentionRules,
    block_reader::{BlockReader, ReadPurpose, ReadResult},
    collected_set::CollectedSet,
    collected_set_cache::LoadedSet,
    data_file::{DataFiles, FileWriter, Object},
    location::BlockKey,
    position::PositionRange,
};

/// A decoded set of up to this size stays with its segment. Larger ones are in the evicting cache.
const MAX_PINNED_SET_BYTES: usize = 1024;
/// Exceeds the stored bytes of the ranges that one timeline or point of a snapshot can separate.
const MAX_BYTES_PER_BOUNDARY: u64 = 32;
const MIN_SAVED_BYTES: u64 = 256;

/// The positions that merges under `rules` have made unreadable.
pub(crate) struct CollectedRanges {
    pub ranges: Vec<PositionRange>,
    pub rules: Arc<RetentionRules>,
}

#[derive(Clone)]
pub(crate) struct StoredSet {
    pub object: Object,
    /// The version of the newest retention snapshot under which the segment was collected.
    pub version: u64,
    pub set: Arc<LoadedSet>,
}

impl StoredSet {
    /// Writes the successor of `previous`, which also contains `additions`.
    pub fn write_set(
        files: &DataFiles,
        file: &mut FileWriter,
        previous: Option<&Self>,
        additions: &[CollectedRanges],
    ) -> Result<Self> {
        let mut reader = BlockReader::new(files, ReadPurpose::Scan);
        let previous_set = previous.map(|set| set.load_set(files, &mut reader)).transpose()?;
        let mut set = previous_set.unwrap_or_default();
        let mut version = previous.map_or(0, |set| set.version);
        for CollectedRanges { ranges, rules } in additions {
            set = set.add_ranges(ranges, rules).share_set(&files.metadata_memory);
            version = version.max(rules.get_version());
        }
        file.begin_object();
        let root = file.append_block(&set.encode_block());
        let stored_set = Self { object: file.finish_object(root), version, set: Arc::default() };
        stored_set.cache_set(files, set);
        Ok(stored_set)
    }

    fn get_cache_key(&self) -> BlockKey {
        self.object.location.get_block_key(self.object.location.root)
    }

    fn cache_set(&self, files: &DataFiles, set: Arc<CollectedSet>) {
        if set.get_size_bytes() <= MAX_PINNED_SET_BYTES {
            self.set.get_or_init(|| set);
        } else {
            files.collected_sets.insert_set(self.get_cache_key(), set, &self.set);
        }
    }

    /// Returns whether `rules` has so few timelines and points that most ranges of the set would be joined.
    pub fn is_outdated(&self, rules: &RetentionRules) -> bool {
        let max_bytes = rules.count_boundaries() as u64 * MAX_BYTES_PER_BOUNDARY;
        rules.get_version() > self.version
            && self.object.location.length > max_bytes + MIN_SAVED_BYTES
    }

    pub fn load_set(
        &self,
        files: &DataFiles,
        reader: &mut BlockReader,
    ) -> ReadResult<Arc<CollectedSet>> {
        let get_cached_set = || files.collected_sets.get_set(self.get_cache_key());
        if let Some(set) = self.set.get().cloned().or_else(get_cached_set) {
            return Ok(set);
        }
        let block = reader.read_block(files, &self.object, self.object.location.root)?;
        let set = CollectedSet::decode_block(block)?.share_set(&files.metadata_memory);
        self.cache_set(files, set.clone());
        Ok(set)
    }
}
