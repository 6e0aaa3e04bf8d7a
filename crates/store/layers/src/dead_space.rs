//! The parts of shared data files that no segment refers to.
//!
//! A relocation frees them by copying the rest of a file. Punching holes needs no free space, but leaves the
//! blocks that a dead object shares with a live one.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, atomic::Ordering},
};

use pagefork_platform::DIRECT_IO_ALIGNMENT;
use pagefork_types::{Result, SegmentKey};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{
    FileId, SegmentManifest, Store,
    data_file::{DataFile, FileRange},
};

const BLOCK_BYTES: u64 = DIRECT_IO_ALIGNMENT as u64;

pub struct SparseFile {
    pub file_id: FileId,
    /// The segment and the length of each live object.
    pub objects: Vec<(SegmentKey, u64)>,
}

/// Returns the whole blocks below `length` that none of `used_ranges` touches.
fn list_gaps(mut used_ranges: Vec<Range<u64>>, length: u64) -> Vec<Range<u64>> {
    used_ranges.push(length..length);
    used_ranges.sort_unstable_by_key(|range| range.start);
    let (mut gaps, mut start) = (Vec::new(), 0);
    for range in used_ranges {
        let end = range.start - range.start % BLOCK_BYTES;
        gaps.extend((start < end).then_some(start..end));
        start = start.max(range.end.next_multiple_of(BLOCK_BYTES));
    }
    gaps
}

impl Store {
    /// Chooses the files to empty, so that dead space is at most `max_dead_ratio` of the live bytes, and all
    /// with data of a removed tenant. Those with the largest dead share come first. With a ratio of 0, no dead object
    /// remains, however small. Blocks.
    pub fn plan_relocation(&self, max_dead_ratio: f64) -> Vec<SparseFile> {
        let mut required_ids = if max_dead_ratio == 0.0 {
            self.list_files_with_used_padding()
        } else {
            FxHashSet::default()
        };
        let manifest = self.manifest.lock();
        let mut candidates: Vec<_> = (self.files.files.lock().iter())
            .filter_map(|(&file_id, file)| {
                let live_bytes = *manifest.live_bytes.get(&file_id)?;
                let padded_bytes = live_bytes.next_multiple_of(BLOCK_BYTES);
                let dead_bytes = file.length.load(Ordering::Relaxed).saturating_sub(padded_bytes);
                Some((dead_bytes as f64 / live_bytes as f64, file_id, dead_bytes))
            })
            .collect();
        candidates.sort_by(|left, right| left.0.total_cmp(&right.0));
        let max_dead_bytes = manifest.live_bytes.values().sum::<u64>() as f64 * max_dead_ratio;
        required_ids.extend(manifest.list_files_of_removed_tenants());
        let (mut files, mut kept_dead_bytes) = (Vec::new(), 0);
        for (_, file_id, dead_bytes) in candidates {
            kept_dead_bytes += dead_bytes;
            if kept_dead_bytes as f64 > max_dead_bytes || required_ids.contains(&file_id) {
                files.push(SparseFile { file_id, objects: Vec::new() });
            }
        }
        if files.is_empty() {
            return files;
        }
        files.reverse();
        let mut files_by_id: FxHashMap<_, _> =
            files.iter_mut().map(|file| (file.file_id, file)).collect();
        for segment in manifest.segments.values() {
            for location in segment.list_locations() {
                if let Some(file) = files_by_id.get_mut(&location.file_id) {
                    file.objects.push((segment.key, location.length));
                }
            }
        }
        files
    }

    /// Returns the files whose dead objects are too small to add a block to their length. Padding is zeros.
    fn list_files_with_used_padding(&self) -> FxHashSet<FileId> {
        let file_ids = Vec::from_iter(self.files.files.lock().keys().copied());
        let has_used_padding = |&file_id: &FileId| {
            let live_bytes = self.manifest.lock().live_bytes.get(&file_id).copied().unwrap_or(0);
            let range = FileRange::new(file_id, live_bytes, live_bytes);
            // The scrubber reports an unreadable file.
            range.length > 0
                && self.files.read_range(range).is_ok_and(|block| {
                    block[(live_bytes - range.offset) as usize..].iter().any(|&byte| byte != 0)
                })
        };
        file_ids.into_iter().filter(has_used_padding).collect()
    }

    /// Frees the blocks that neither the manifest nor a reader refers to. Returns the first error after trying
    /// every file. Blocks.
    pub fn punch_dead_space(&self) -> Result<()> {
        let mut result = Ok(());
        for (file_id, (file, mut used_ranges)) in self.list_manifest_ranges() {
            // A range that the manifest has dropped gains no new object.
            used_ranges.extend(file.list_open_ranges());
            let gaps = list_gaps(used_ranges, file.length.load(Ordering::Relaxed));
            let gap_bytes = gaps.iter().map(|gap| gap.end - gap.start).sum();
            if gap_bytes > file.punched_bytes.load(Ordering::Relaxed) {
                result = result.and(self.files.open_file(file_id).and_then(|handle| {
                    gaps.into_iter().try_for_each(|gap| handle.punch_hole(gap))?;
                    file.punched_bytes.fetch_max(gap_bytes, Ordering::Relaxed);
                    Ok(())
                }));
            }
        }
        result
    }

    /// Returns the files that may have unpunched dead blocks, with the ranges that the manifest refers to.
    fn list_manifest_ranges(&self) -> BTreeMap<FileId, (Arc<DataFile>, Vec<Range<u64>>)> {
        let manifest = self.manifest.lock();
        // The state that a power loss would restore may refer to other ranges.
        if manifest.may_revert_state {
            return BTreeMap::new();
        }
        let mut files: BTreeMap<_, _> = (self.files.files.lock().iter())
            .filter(|(file_id, file)| {
                let has_dead_block = |bytes| bytes + BLOCK_BYTES <= file.get_allocated_bytes();
                manifest.live_bytes.get(file_id).is_some_and(has_dead_block)
                    && !manifest.quarantined_files.contains(file_id)
            })
            .map(|(&file_id, file)| (file_id, (file.clone(), Vec::new())))
            .collect();
        for location in manifest.segments.values().flat_map(SegmentManifest::list_locations) {
            if let Some((_, ranges)) = files.get_mut(&location.file_id) {
                ranges.push(location.offset..location.offset + location.length);
            }
        }
        files
    }
}
