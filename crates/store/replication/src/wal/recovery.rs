//! Reads the WAL at startup.
//!
//! A batch is written only after its predecessor is synced. An unreadable batch is therefore a torn
//! tail only if no later batch exists; otherwise synced data is corrupt. Damage to the very last
//! batch looks like a torn tail here, and is caught by the high-water mark or by `admission`.

use std::{
    collections::BTreeMap,
    path::Path,
    sync::{Arc, atomic::Ordering},
};

use pagefork_platform::{AlignedBuffer, Environment, FileSystem, IoMode, MetadataFormat};
use pagefork_types::{ErrorCode, Result, codec, ensure, error};

use super::{
    HardState, LogContent, StoredEntry,
    format::{
        BLOCK_BYTES, BatchHeader, Change, HEADER_BYTES, Record, get_batch_length, split_record,
    },
    segments::{SEGMENT_PREFIX, Segment, Segments, get_segment_path},
    stored_entry::{EntryCache, Location},
};
use crate::{ReplicationConfig, raft_types::ReplicaId};

/// Holds the disk ID. It is written after the first segment exists.
pub(super) const DISK_FILE_NAME: &str = "disk";
pub(super) const DISK_FORMAT: MetadataFormat = MetadataFormat { magic: *b"PFWALDSK", version: 1 };
/// The prefix that the segments of a corrupt WAL are kept under.
pub(crate) const QUARANTINE_PREFIX: &str = "corrupt-";

pub(super) struct RecoveredWal {
    pub disk_id: u64,
    pub segments: Segments,
    /// The last batch, and the offset after it in its segment.
    pub last_header: Option<BatchHeader>,
    pub end_offset: usize,
    pub logs: BTreeMap<ReplicaId, LogContent>,
    pub cache: EntryCache,
}

/// Returns `None` if the directory has no WAL, and `Corrupt` if synced data is damaged. Blocks.
pub(super) fn recover_wal(
    file_system: &dyn FileSystem,
    config: &ReplicationConfig,
) -> Result<Option<RecoveredWal>> {
    let directory = &config.directory;
    let Some(disk_id) = DISK_FORMAT.read_file(file_system, &directory.join(DISK_FILE_NAME))? else {
        return Ok(None);
    };
    let numbers = list_segment_numbers(file_system, directory)?;
    ensure!(
        !numbers.is_empty() && numbers.is_sorted_by(|left, right| left + 1 == *right),
        Corrupt,
        "WAL segments are missing: found numbers {numbers:?}"
    );
    let mut wal = RecoveredWal {
        disk_id,
        segments: Segments::default(),
        last_header: None,
        end_offset: 0,
        logs: BTreeMap::new(),
        cache: EntryCache::new(config.entry_cache_bytes),
    };
    let mut buffer = AlignedBuffer::new(0);
    for &number in &numbers {
        let file = file_system.open_file(&get_segment_path(directory, number), IoMode::Direct)?;
        let length = file.get_length()? as usize / BLOCK_BYTES * BLOCK_BYTES;
        if buffer.len() != length {
            buffer = AlignedBuffer::new(length);
        }
        file.read_exact_at(&mut buffer, 0)?;
        let segment = Segment::new(number, file);
        wal.replay_segment(&segment, &buffer)?;
        wal.segments.active.push_back(segment);
    }

    let (first_number, last_number) = (wal.last_header)
        .map_or((0, 0), |header| (header.first_segment_number, header.segment_number));
    ensure!(numbers[0] <= first_number, Corrupt, "WAL segment {first_number} is missing or empty");
    wal.segments.spares = wal.segments.active.split_off((last_number - numbers[0]) as usize + 1);
    wal.remove_incomplete_spares(file_system, config)?;
    wal.sync_last_batch()?;
    file_system.sync_directory(directory)?;
    Ok(Some(wal))
}

impl RecoveredWal {
    fn replay_segment(&mut self, segment: &Arc<Segment>, content: &[u8]) -> Result<()> {
        let mut offset = 0;
        while offset < content.len() {
            let header = BatchHeader::decode_from(&content[offset..]).filter(|header| {
                header.disk_id == self.disk_id && header.segment_number == segment.number
            });
            let Some(header) = header else {
                offset += BLOCK_BYTES;
                continue;
            };
            let expected_sequence = match self.last_header {
                Some(last_header) => last_header.sequence.saturating_add(1),
                None if offset == 0 && self.segments.active.is_empty() => header.sequence,
                None => 0,
            };
            ensure!(
                header.sequence <= expected_sequence,
                Corrupt,
                "the synced batch before sequence={} at offset {offset} of WAL segment {} is damaged",
                header.sequence,
                segment.number
            );
            match header.get_body(&content[offset..]) {
                Some(body) if header.sequence == expected_sequence => {
                    self.replay_body(segment, offset + HEADER_BYTES + body.len(), body)?;
                    offset += get_batch_length(body.len());
                    (self.last_header, self.end_offset) = (Some(header), offset);
                    segment.synced_length.store(offset, Ordering::Relaxed);
                }
                _ => offset += BLOCK_BYTES,
            }
        }
        Ok(())
    }

    fn replay_body(&mut self, segment: &Arc<Segment>, end: usize, mut body: &[u8]) -> Result<()> {
        while !body.is_empty() {
            let encoding = split_record(&mut body)?;
            let Record { replica_id, change } = codec::decode(encoding)?;
            let log = self.logs.entry(replica_id).or_default();
            match change {
                Change::Append { entry, last_committed } => {
                    let entry = StoredEntry::new(entry);
                    let location = Location::new(segment, end - body.len(), encoding);
                    self.cache.add_synced_entry(&entry, location);
                    log.last_committed = last_committed;
                    log.insert_entry(entry);
                }
                Change::Truncate { first_removed_index } => log.truncate(first_removed_index),
                Change::SetLegacyState { vote, last_purged } => {
                    log.set_state(HardState { vote, last_purged, ..HardState::default() });
                }
                Change::SetState(state) => log.set_state(state),
            }
        }
        Ok(())
    }

    /// A crash or a full disk can interrupt the creation of a spare. On a full disk, neither the writer nor an
    /// erasure could fill that file. Later spares are removed first, so that the numbers stay consecutive.
    fn remove_incomplete_spares(
        &mut self,
        file_system: &dyn FileSystem,
        config: &ReplicationConfig,
    ) -> Result<()> {
        let (spares, mut complete_count) = (&mut self.segments.spares, 0);
        while let Some(spare) = spares.get(complete_count)
            && spare.file.get_length()? >= config.wal_segment_bytes
        {
            complete_count += 1;
        }
        for spare in spares.drain(complete_count..).rev() {
            file_system.remove_file(&get_segment_path(&config.directory, spare.number))?;
            file_system.sync_directory(&config.directory)?;
        }
        Ok(())
    }

    /// The previous process may have died before the sync of its last batch, or after that sync
    /// failed. Only a new write makes such a batch durable.
    fn sync_last_batch(&self) -> Result<()> {
        let Some(header) = self.last_header else { return Ok(()) };
        let file = &self.segments.get_current().file;
        let mut batch = AlignedBuffer::new(get_batch_length(header.body_length));
        let offset = (self.end_offset - batch.len()) as u64;
        file.read_exact_at(&mut batch, offset)?;
        file.write_all_at(&batch, offset)?;
        Ok(file.sync_data()?)
    }
}

fn list_segment_numbers(file_system: &dyn FileSystem, directory: &Path) -> Result<Vec<u64>> {
    let names = file_system.list_directory(directory)?;
    Ok(names.iter().filter_map(|name| name.strip_prefix(SEGMENT_PREFIX)?.parse().ok()).collect())
}

/// Creates an empty WAL with a new disk ID, and quarantines any existing segments. Blocks.
pub(super) fn create_wal(
    environment: &Environment,
    config: &ReplicationConfig,
) -> Result<RecoveredWal> {
    let (file_system, directory) = (&*environment.file_system, &config.directory);
    let disk_path = directory.join(DISK_FILE_NAME);
    if file_system.list_directory(directory)?.iter().any(|name| name == DISK_FILE_NAME) {
        file_system.remove_file(&disk_path)?;
        file_system.sync_directory(directory)?;
    }
    let disk_id = environment.random.generate_u64();
    for number in list_segment_numbers(file_system, directory)? {
        let name = format!("{QUARANTINE_PREFIX}{disk_id:016x}-{SEGMENT_PREFIX}{number:012}");
        file_system.rename_file(&get_segment_path(directory, number), &directory.join(name))?;
    }
    let file = file_system.create_file(&get_segment_path(directory, 0), IoMode::Direct)?;
    file.write_all_at(&AlignedBuffer::new(config.wal_segment_bytes as usize), 0)?;
    file.sync_data()?;
    file_system.sync_directory(directory)?;
    DISK_FORMAT.write_file(file_system, &disk_path, &disk_id)?;
    recover_wal(file_system, config)?
        .ok_or_else(|| error!(Internal, "{} disappeared", disk_path.display()))
}

pub(crate) fn is_corrupt(error: &pagefork_types::Error) -> bool {
    error.code == ErrorCode::Corrupt
}
