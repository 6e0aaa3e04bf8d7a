//! Entries in memory and in the WAL.
//!
//! Invariant: a [`StoredEntry`] is in memory until it has a location, and its location keeps the
//! segment from being recycled.

use std::{
    collections::VecDeque,
    sync::{Arc, OnceLock, Weak},
};

use pagefork_platform::AlignedBuffer;
use pagefork_types::{Result, Timestamp, codec, ensure, error};
use parking_lot::Mutex;

use super::{
    format::{BLOCK_BYTES, Change, Record},
    segments::Segment,
};
use crate::raft_types::{Entry, LogId, Membership, get_entry_size};

/// Entries that are at most this far apart in a segment are fetched with one read.
const MAX_READ_GAP_BYTES: usize = 64 * 1024;

pub(crate) struct StoredEntry {
    pub log_id: LogId,
    pub size: usize,
    /// Present if the entry changes the membership.
    pub membership: Option<Box<Membership>>,
    /// Present if the entry marks a forced recovery.
    pub recovery_time: Option<Timestamp>,
    cached_entry: Mutex<Option<Entry>>,
    location: OnceLock<Location>,
}

pub(super) struct Location {
    segment: Arc<Segment>,
    start: usize,
    end: usize,
    checksum: u32,
}

impl Location {
    /// Describes the record whose `encoding` ends at offset `end` of `segment`.
    pub fn new(segment: &Arc<Segment>, end: usize, encoding: &[u8]) -> Self {
        let checksum = crc_fast::crc32_iscsi(encoding);
        Self { segment: segment.clone(), start: end - encoding.len(), end, checksum }
    }
}

impl StoredEntry {
    pub(super) fn new(entry: Entry) -> Arc<Self> {
        let (membership, recovery_time) = match &entry.payload {
            openraft::EntryPayload::Membership(membership) => {
                (Some(Box::new(membership.clone())), None)
            }
            openraft::EntryPayload::Normal(batch) => (None, batch.get_recovery_time()),
            openraft::EntryPayload::Blank => (None, None),
        };
        Arc::new(Self {
            log_id: entry.log_id,
            size: get_entry_size(&entry),
            membership,
            recovery_time,
            cached_entry: Mutex::new(Some(entry)),
            location: OnceLock::new(),
        })
    }

    pub fn get_cached_entry(&self) -> Option<Entry> {
        self.cached_entry.lock().clone()
    }

    /// Returns `None` until the entry is synced.
    pub fn get_segment_number(&self) -> Option<u64> {
        self.location.get().map(|location| location.segment.number)
    }
}

/// Keeps the most recently synced entries of all groups in memory.
pub(super) struct EntryCache {
    entries: VecDeque<(Weak<StoredEntry>, usize)>,
    used_bytes: usize,
    capacity_bytes: usize,
}

impl EntryCache {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { entries: VecDeque::new(), used_bytes: 0, capacity_bytes }
    }

    pub fn add_synced_entry(&mut self, entry: &Arc<StoredEntry>, location: Location) {
        assert!(entry.location.set(location).is_ok(), "entry {} was written twice", entry.log_id);
        self.entries.push_back((Arc::downgrade(entry), entry.size));
        self.used_bytes += entry.size;
        while self.used_bytes > self.capacity_bytes
            && let Some((oldest_entry, size)) = self.entries.pop_front()
        {
            self.used_bytes -= size;
            if let Some(oldest_entry) = oldest_entry.upgrade() {
                oldest_entry.cached_entry.lock().take();
            }
        }
    }
}

/// Returns the entries from memory or from their segments. Blocks.
pub(crate) fn read_entries(stored_entries: &[Arc<StoredEntry>]) -> Result<Vec<Entry>> {
    let mut entries = Vec::with_capacity(stored_entries.len());
    while let Some(stored_entry) = stored_entries.get(entries.len()) {
        if let Some(entry) = stored_entry.get_cached_entry() {
            entries.push(entry);
            continue;
        }
        let locations: Vec<&Location> = {
            let mut previous = stored_entry.location.get().expect("an evicted entry is synced");
            (stored_entries[entries.len()..].iter())
                .map_while(|stored_entry| stored_entry.location.get())
                .take_while(|location| {
                    let previous = std::mem::replace(&mut previous, location);
                    location.segment.number == previous.segment.number
                        && (previous.start..=previous.end + MAX_READ_GAP_BYTES)
                            .contains(&location.start)
                })
                .collect()
        };
        read_adjacent_entries(&locations, &mut entries)?;
    }
    Ok(entries)
}

fn read_adjacent_entries(locations: &[&Location], entries: &mut Vec<Entry>) -> Result<()> {
    let (first, last) = (locations[0], locations[locations.len() - 1]);
    let start = first.start - first.start % BLOCK_BYTES;
    let mut buffer = AlignedBuffer::new(last.end - start);
    first.segment.file.read_exact_at(&mut buffer, start as u64).map_err(|cause| {
        match cause.kind() {
            std::io::ErrorKind::UnexpectedEof => error!(Corrupt, "{cause}"),
            _ => cause.into(),
        }
    })?;
    for location in locations {
        let encoding = &buffer[location.start - start..location.end - start];
        ensure!(
            crc_fast::crc32_iscsi(encoding) == location.checksum,
            Corrupt,
            "checksum mismatch at offset {} of WAL segment {}",
            location.start,
            location.segment.number
        );
        let Change::Append { entry, .. } = codec::decode::<Record>(encoding)?.change else {
            unreachable!("only an append has a location");
        };
        entries.push(entry);
    }
    Ok(())
}
