//! The name releases of the retention period that the `NameHistory` no longer holds individually, in about
//! 20 bytes each. They are grouped into generations, which leave the archive whole.

use std::{collections::VecDeque, time::Duration};

use pagefork_types::{Lsn, TimelineId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::branches::packed_map::{Key, PackedMap, Row};

/// A generation has this fraction of the archive's capacity, and of the retention period.
const GENERATION_DIVISOR: u32 = 6;

/// The tenant's last LSN and the time at which a timeline lost a name.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct NameRelease {
    pub lsn: Lsn,
    pub time: Timestamp,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Generation {
    start_time: Timestamp,
    pub last_release: NameRelease,
    /// Maps a name's hash to the LSN and time of its last release, and that LSN's distance from the timeline's ID.
    releases: PackedMap<3>,
}

impl Generation {
    pub fn list_hashes(&self) -> impl Iterator<Item = u64> {
        self.releases.list_rows(Key::default()).map(|row| row.key.numbers[0])
    }
}

#[derive(Clone, Copy)]
pub(crate) struct ArchiveLimits {
    pub retention_period: Duration,
    /// The archive keeps at least this many releases of the retention period.
    pub release_count: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ReleaseArchive {
    /// Oldest first.
    generations: VecDeque<Generation>,
}

impl ReleaseArchive {
    pub fn count_bytes(&self) -> u64 {
        self.generations.iter().map(|generation| generation.releases.count_bytes()).sum()
    }

    /// `release` must not precede an earlier call's.
    pub fn add_release(
        &mut self,
        hash: u64,
        release: NameRelease,
        timeline_id: TimelineId,
        limits: ArchiveLimits,
    ) {
        let has_capacity = |generation: &Generation| {
            generation.releases.get_row_count()
                < limits.release_count / u64::from(GENERATION_DIVISOR)
                && release.time
                    <= generation.start_time + limits.retention_period / GENERATION_DIVISOR
        };
        if !self.generations.back().is_some_and(has_capacity) {
            self.generations.push_back(Generation {
                start_time: release.time,
                last_release: release,
                releases: PackedMap::default(),
            });
        }
        let generation = self.generations.back_mut().expect("a generation has capacity");
        generation.last_release = release;
        let values = [release.lsn.0, release.time.0, release.lsn.0 - timeline_id.0];
        generation.releases.insert_row(&Row::new(Key::new("", [hash, 0]), values));
    }

    /// Returns the name's last release. It can omit one before `min_lsn`.
    pub fn find_release(&self, hash: u64, min_lsn: Lsn) -> Option<(NameRelease, TimelineId)> {
        let [lsn, time, timeline_distance] = (self.generations.iter().rev())
            .take_while(|generation| generation.last_release.lsn >= min_lsn)
            .find_map(|generation| generation.releases.find_row(&Key::new("", [hash, 0])))?
            .values;
        Some((
            NameRelease { lsn: Lsn(lsn), time: Timestamp(time) },
            TimelineId(lsn - timeline_distance),
        ))
    }

    /// Returns the first time at which the oldest generation has left the retention period.
    pub fn get_next_expiry(&self, retention_period: Duration) -> Option<Timestamp> {
        Some(
            self.generations.front()?.last_release.time
                + retention_period
                + Duration::from_micros(1),
        )
    }

    /// Removes the oldest generation, if it has expired or the others fill the archive.
    pub fn evict_generation(
        &mut self,
        now: Timestamp,
        limits: ArchiveLimits,
    ) -> Option<Generation> {
        let is_expired = self.get_next_expiry(limits.retention_period)? <= now;
        let later_count: u64 = self
            .generations
            .iter()
            .skip(1)
            .map(|generation| generation.releases.get_row_count())
            .sum();
        self.generations.pop_front_if(|_| is_expired || later_count >= limits.release_count)
    }
}
