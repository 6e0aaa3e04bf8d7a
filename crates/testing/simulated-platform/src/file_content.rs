//! The bytes of one simulated file, and the versions of them that a power loss can leave.
//!
//! Invariant: sectors that hold only zeros are not stored, and all bytes past `length` are zero.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use rand::{RngExt, seq::IndexedRandom};

use crate::SeededRandom;

const SECTOR_BYTES: usize = 512;
const ZERO_SECTOR: [u8; SECTOR_BYTES] = [0; SECTOR_BYTES];

type Sector = Arc<[u8; SECTOR_BYTES]>;

#[derive(Clone, Default)]
pub(crate) struct FileContent {
    sectors: BTreeMap<u64, Sector>,
    length: u64,
    unsynced_sectors: BTreeMap<u64, UnsyncedSector>,
    /// Every length since the last sync, except the current one.
    earlier_lengths: Vec<u64>,
    /// The sectors that occupy no space.
    punched_sectors: BTreeSet<u64>,
}

#[derive(Clone, Default)]
struct UnsyncedSector {
    /// Starts with the durable version.
    earlier_versions: Vec<Option<Sector>>,
    /// A failed sync clears this, as Linux does, so a later sync does not write the sector.
    is_dirty: bool,
}

/// Yields `(sector_index, range in the sector, range in the buffer)`.
fn split_into_sectors(
    offset: u64,
    length: usize,
) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let first_index = offset / SECTOR_BYTES as u64;
    let start = offset as usize % SECTOR_BYTES;
    (0..(start + length).div_ceil(SECTOR_BYTES)).map(move |index| {
        let base = index * SECTOR_BYTES;
        let (from, to) = (start.max(base), (start + length).min(base + SECTOR_BYTES));
        (first_index + index as u64, from - base..to - base, from - start..to - start)
    })
}

impl FileContent {
    pub fn get_length(&self) -> u64 {
        self.length
    }

    pub fn get_allocated_bytes(&self) -> u64 {
        self.length - (self.punched_sectors.len() * SECTOR_BYTES) as u64
    }

    pub fn punch_hole(&mut self, range: Range<u64>) {
        let sector_bytes = SECTOR_BYTES as u64;
        for index in range.start.div_ceil(sector_bytes)..range.end.min(self.length) / sector_bytes {
            self.write_sector(index, ZERO_SECTOR);
            self.punched_sectors.insert(index);
        }
    }

    fn get_sector(&self, sector_index: u64) -> &[u8; SECTOR_BYTES] {
        self.sectors.get(&sector_index).map_or(&ZERO_SECTOR, |sector| sector)
    }

    fn replace_sector(&mut self, sector_index: u64, sector: Option<Sector>) -> Option<Sector> {
        match sector {
            Some(sector) => self.sectors.insert(sector_index, sector),
            None => self.sectors.remove(&sector_index),
        }
    }

    fn write_sector(&mut self, sector_index: u64, bytes: [u8; SECTOR_BYTES]) {
        self.punched_sectors.remove(&sector_index);
        let sector = (bytes != ZERO_SECTOR).then(|| Arc::new(bytes));
        let is_zero = sector.is_none();
        let previous_version = self.replace_sector(sector_index, sector);
        if is_zero
            && previous_version.is_none()
            && !self.unsynced_sectors.contains_key(&sector_index)
        {
            return;
        }
        let unsynced_sector = self.unsynced_sectors.entry(sector_index).or_default();
        unsynced_sector.earlier_versions.push(previous_version);
        unsynced_sector.is_dirty = true;
    }

    pub fn read_bytes(&self, buffer: &mut [u8], offset: u64) {
        for (sector_index, sector_range, buffer_range) in split_into_sectors(offset, buffer.len()) {
            buffer[buffer_range].copy_from_slice(&self.get_sector(sector_index)[sector_range]);
        }
    }

    pub fn write_bytes(&mut self, buffer: &[u8], offset: u64) {
        if buffer.is_empty() {
            return;
        }
        self.set_length(self.length.max(offset + buffer.len() as u64));
        for (sector_index, sector_range, buffer_range) in split_into_sectors(offset, buffer.len()) {
            let mut bytes = *self.get_sector(sector_index);
            bytes[sector_range].copy_from_slice(&buffer[buffer_range]);
            self.write_sector(sector_index, bytes);
        }
    }

    pub fn set_length(&mut self, length: u64) {
        if length != self.length {
            self.earlier_lengths.push(self.length);
            self.length = length;
            self.clear_bytes_past_length();
        }
    }

    fn clear_bytes_past_length(&mut self) {
        let first_index = self.length / SECTOR_BYTES as u64;
        self.punched_sectors.split_off(&first_index);
        let indexes: Vec<u64> = self.sectors.range(first_index..).map(|entry| *entry.0).collect();
        for sector_index in indexes {
            let mut bytes = *self.get_sector(sector_index);
            let kept_bytes = self.length.saturating_sub(sector_index * SECTOR_BYTES as u64);
            bytes[kept_bytes as usize..].fill(0);
            if bytes != *self.get_sector(sector_index) {
                self.write_sector(sector_index, bytes);
            }
        }
    }

    pub fn complete_sync(&mut self) {
        self.unsynced_sectors.retain(|_, sector| !sector.is_dirty);
        self.earlier_lengths.clear();
    }

    pub fn fail_sync(&mut self) {
        self.unsynced_sectors.values_mut().for_each(|sector| sector.is_dirty = false);
    }

    /// Reverts the length and each unsynced sector to an earlier version with `loss_probability`.
    pub fn lose_power(&mut self, loss_probability: f64, random: &mut SeededRandom) {
        for (sector_index, sector) in std::mem::take(&mut self.unsynced_sectors) {
            if random.random_bool(loss_probability) {
                let version = choose_version(&sector.earlier_versions, random);
                self.replace_sector(sector_index, version);
            }
        }
        if !self.earlier_lengths.is_empty() && random.random_bool(loss_probability) {
            self.length = choose_version(&self.earlier_lengths, random);
        }
        self.clear_bytes_past_length();
        self.complete_sync();
    }

    /// Changes the durable content too.
    pub fn flip_bit(&mut self, bit_index: u64) {
        let byte_index = bit_index / 8;
        assert!(byte_index < self.length, "bit_index={bit_index} is past length={}", self.length);
        let sector_index = byte_index / SECTOR_BYTES as u64;
        let mut bytes = *self.get_sector(sector_index);
        bytes[byte_index as usize % SECTOR_BYTES] ^= 1 << (bit_index % 8);
        self.sectors.insert(sector_index, Arc::new(bytes));
    }

    pub fn get_nonzero_ranges(&self) -> impl Iterator<Item = Range<u64>> {
        self.sectors.keys().map(|sector_index| {
            let start = sector_index * SECTOR_BYTES as u64;
            start..self.length.min(start + SECTOR_BYTES as u64)
        })
    }
}

/// Prefers the durable version, which is the first.
fn choose_version<T: Clone>(versions: &[T], random: &mut SeededRandom) -> T {
    let candidate_count = if random.random_bool(0.75) { 1 } else { versions.len() };
    versions[..candidate_count].choose(random).expect("versions is not empty").clone()
}
