//! Searches a layer in a data file, which has the format of [`crate::layer_format`].

use std::sync::Arc;

use bytes::Bytes;
use pagefork_protocol::retention::TimelineLink;
use pagefork_types::{Lsn, PageEncoding, PageNumber, codec, error};
use serde::{Deserialize, Serialize};

use crate::{
    block_cache::CachedBlock,
    block_reader::{BlockReader, ReadResult},
    data_file::{DataFiles, Object},
    discard::find_discard,
    layer_discards::{DiscardBlock, LayerDiscards},
    layer_format::{IndexEntry, LayerRoot, StoredRoot, VersionHeader},
    lineage::{Ancestry, AncestryStep},
    location::BlockHandle,
    search::find_partition_point,
    version::{Version, VersionKey},
};

/// The commit of a layer that was written from staged chunks, whose stored keys have neither a
/// timeline nor an LSN.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StageCommit {
    pub timeline: TimelineLink,
    pub lsn: Lsn,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LayerSummary {
    /// No version or discard of the layer precedes it.
    pub min_lsn: Lsn,
    pub version_count: u64,
    pub discard_count: u64,
    pub stage_commit: Option<StageCommit>,
}

#[derive(Clone)]
pub(crate) struct FileLayer {
    pub object: Object,
    pub summary: LayerSummary,
}

impl FileLayer {
    /// Returns the root block with all of its discards, without the cache.
    pub fn read_root(&self, files: &DataFiles, reader: &mut BlockReader) -> ReadResult<StoredRoot> {
        Ok(codec::decode(reader.read_block(files, &self.object, self.object.location.root)?)?)
    }

    pub fn load_root(
        &self,
        files: &DataFiles,
        reader: &mut BlockReader,
    ) -> ReadResult<Arc<LayerRoot>> {
        let handle = self.object.location.root;
        let decode = |bytes: &[u8]| {
            let root =
                LayerRoot::decode_block(bytes, handle.offset, files.options.max_block_discards)?;
            Ok(CachedBlock::Root(root.into()))
        };
        match reader.load_block(files, &self.object, handle, decode)? {
            CachedBlock::Root(root) => Ok(root),
            _ => Err(self.create_format_error().into()),
        }
    }

    pub fn load_index_block(
        &self,
        files: &DataFiles,
        reader: &mut BlockReader,
        handle: BlockHandle,
    ) -> ReadResult<Arc<[IndexEntry]>> {
        let decode = |bytes: &[u8]| Ok(CachedBlock::Index(codec::decode(bytes)?));
        match reader.load_block(files, &self.object, handle, decode)? {
            CachedBlock::Index(entries) => Ok(entries),
            _ => Err(self.create_format_error().into()),
        }
    }

    /// Applies [`find_discard`] to the layer's discards.
    pub fn find_discard(
        &self,
        files: &DataFiles,
        reader: &mut BlockReader,
        root: &LayerRoot,
        ancestry: &Ancestry,
        page_number: PageNumber,
        (mut min_lsn, max_lsn): (Lsn, Lsn),
    ) -> ReadResult<Option<Lsn>> {
        if let LayerDiscards::Inline(set) = &root.discards {
            return Ok(find_discard(set, ancestry, page_number, min_lsn, max_lsn));
        }
        let decode =
            |bytes: &[u8]| Ok(CachedBlock::Discards(DiscardBlock::decode_discards(bytes)?.into()));
        let mut newest_lsn = None;
        for block in root.discards.list_blocks().iter().rev() {
            if !block.may_have_discard(ancestry, page_number, min_lsn, max_lsn) {
                continue;
            }
            let CachedBlock::Discards(set) =
                reader.load_block(files, &self.object, block.handle, decode)?
            else {
                return Err(self.create_format_error().into());
            };
            if let Some(lsn) = find_discard(&set, ancestry, page_number, min_lsn, max_lsn) {
                (newest_lsn, min_lsn) = (Some(lsn), lsn);
            }
        }
        Ok(newest_lsn)
    }

    /// Removes the decoded blocks of a replaced layer from the cache. Only other index blocks
    /// would evict them, so until then they would take the space of runs.
    pub fn evict_index(&self, files: &DataFiles) {
        let location = self.object.location;
        let remove_block = |handle| files.cache.indexes.remove(&location.get_block_key(handle));
        if let Some((_, CachedBlock::Root(root))) = remove_block(location.root) {
            root.index_blocks.iter().for_each(|block| drop(remove_block(block.handle)));
            root.discards.list_blocks().iter().for_each(|block| drop(remove_block(block.handle)));
        }
    }

    pub fn read_links(
        &self,
        files: &DataFiles,
        reader: &mut BlockReader,
    ) -> ReadResult<Vec<TimelineLink>> {
        if let Some(commit) = self.summary.stage_commit {
            return Ok(vec![commit.timeline]);
        }
        let handle = self.load_root(files, reader)?.lineage;
        Ok(codec::decode(reader.read_block(files, &self.object, handle)?)?)
    }

    /// Appends the run's versions up to `max_lsn` to `versions`, oldest first.
    pub fn load_run(
        &self,
        files: &DataFiles,
        reader: &mut BlockReader,
        entry: &IndexEntry,
        max_lsn: Lsn,
        versions: &mut Vec<Version>,
    ) -> ReadResult<()> {
        let run = reader.load_run(files, &self.object, entry)?;
        let mut remainder = &run[..];
        while !remainder.is_empty() {
            let version;
            (version, remainder) = split_version(&run, remainder, entry.key.lsn)
                .ok_or_else(|| self.create_format_error())?;
            if version.lsn > max_lsn {
                break;
            }
            versions.push(version);
        }
        Ok(())
    }

    /// Returns a stored entry with the timeline and LSN that it has for readers.
    pub fn label_entry(&self, mut entry: IndexEntry) -> IndexEntry {
        if let Some(StageCommit { timeline, lsn }) = self.summary.stage_commit {
            entry.key = VersionKey::new(entry.key.page_number, timeline.id, lsn);
        }
        entry
    }

    /// Returns the run with the newest version of `page_number` that `ancestry` sees at `max_lsn`.
    pub fn find_visible_run(
        &self,
        files: &DataFiles,
        reader: &mut BlockReader,
        root: &LayerRoot,
        ancestry: &Ancestry,
        page_number: PageNumber,
        max_lsn: Lsn,
    ) -> ReadResult<Option<(AncestryStep, IndexEntry)>> {
        if !root.pages.contains(page_number) {
            return Ok(None);
        }
        let mut loaded_block: Option<(usize, Arc<[IndexEntry]>)> = None;
        ancestry.find_visible(max_lsn, |step| {
            let bound = VersionKey::new(page_number, step.timeline_id, step.max_lsn);
            let block_count =
                find_partition_point(&root.index_blocks, |block| block.first_key <= bound);
            let has_page =
                |&index: &usize| root.index_blocks[index].last_page_number >= page_number;
            let Some(index) = block_count.checked_sub(1).filter(has_page) else { return Ok(None) };
            let entries = match &loaded_block {
                Some((loaded_index, entries)) if *loaded_index == index => entries,
                _ => {
                    let entries =
                        self.load_index_block(files, reader, root.index_blocks[index].handle)?;
                    &loaded_block.insert((index, entries)).1
                }
            };
            let entry = find_last_entry(entries, bound).map(|entry| self.label_entry(entry));
            Ok(entry.filter(|entry| entry.key <= bound).map(|entry| (entry.key.timeline_id, entry)))
        })
    }

    /// Returns `false` if no run of `page_number` has a base. Loads each index block at most once
    /// while `root` is cached.
    pub fn may_have_chain(
        &self,
        files: &DataFiles,
        reader: &mut BlockReader,
        root: &LayerRoot,
        page_number: PageNumber,
    ) -> ReadResult<bool> {
        let locate_bit = |number: PageNumber| (number as usize / 64 % 2, 1 << (number % 64));
        let (word_index, bit) = locate_bit(page_number);
        let start = root.index_blocks.partition_point(|block| block.last_page_number < page_number);
        let blocks = root.index_blocks[start..].iter();
        for block in blocks.take_while(|block| block.first_key.page_number <= page_number) {
            let filter = match block.chained_pages.get() {
                Some(filter) => filter,
                None => {
                    let (entries, mut filter) =
                        (self.load_index_block(files, reader, block.handle)?, [0; 2]);
                    for entry in entries.iter().filter(|entry| entry.chain_runs > 1) {
                        let (word_index, bit) = locate_bit(entry.key.page_number);
                        filter[word_index] |= bit;
                    }
                    block.chained_pages.get_or_init(|| filter)
                }
            };
            if filter[word_index] & bit != 0 {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn create_format_error(&self) -> pagefork_types::Error {
        error!(Corrupt, "the layer at {:x?} has a malformed block", self.object.location)
    }
}

/// Returns the last of the sorted `entries` that is at or before `bound` on the same page.
pub(crate) fn find_last_entry(entries: &[IndexEntry], bound: VersionKey) -> Option<IndexEntry> {
    let entry = entries[..find_partition_point(entries, |entry| entry.key <= bound)].last()?;
    (entry.key.page_number == bound.page_number).then_some(*entry)
}

/// Decodes the first version of `bytes`, which is a suffix of `run`.
fn split_version<'a>(run: &Bytes, bytes: &'a [u8], first_lsn: Lsn) -> Option<(Version, &'a [u8])> {
    let (header, remainder) = postcard::take_from_bytes::<VersionHeader>(bytes).ok()?;
    let (payload, remainder) =
        remainder.split_at_checked(u16::try_from(header.payload_length).ok()?.into())?;
    let version = Version {
        lsn: Lsn(first_lsn.0.checked_add(header.lsn_offset)?),
        checksum: u32::from_le_bytes(header.checksum),
        encoding: PageEncoding::from_tag(header.encoding)?,
        payload: run.slice_ref(payload),
    };
    Some((version, remainder))
}
