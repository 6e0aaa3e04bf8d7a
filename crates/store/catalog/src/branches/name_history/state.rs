//! What a tenant and its timelines remember of the names that were released.

use imbl::{OrdMap, OrdSet};
use pagefork_protocol::tenant::Position;
use pagefork_types::{Lsn, TimelineId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::branches::name_history::archive::{NameRelease, ReleaseArchive};

pub(super) const MAX_EVICTED_NAME_COUNT: usize = 4096;
/// The approximate encoded size of an entry of `releases`, with that of `release_order`.
const RELEASE_BYTES: u64 = 48;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct NameHistory {
    /// The last release of each name, by the name's hash.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    pub(super) releases: OrdMap<u64, (NameRelease, TimelineId)>,
    pub(super) release_order: OrdSet<(NameRelease, u64)>,
    pub(super) evicted_hashes: OrdSet<u64>,
    /// An upper bound for each name of `evicted_hashes`.
    pub(super) last_evicted_release: NameRelease,
    /// An upper bound for every other name: `last_evicted_release` when `evicted_hashes` last overflowed.
    pub(super) last_overflow_release: NameRelease,
    /// An upper bound for the releases under `RulesVersion::Initial`, and those that a forced recovery lost.
    pub(super) last_unrecorded_release: NameRelease,
    /// An upper bound for the releases of every name that the catalog can still generate.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<3, _, _>")]
    pub(super) last_generatable_release: NameRelease,
    /// The releases that exceeded `MAX_RELEASE_COUNT` within the retention period.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<5, _, _>")]
    pub(super) archive: ReleaseArchive,
    /// An upper bound for those that `archive` omits: of a generated name, by the timeline that it was generated for.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<5, _, _>")]
    pub(super) last_generated_release: NameRelease,
}

impl NameHistory {
    pub fn estimate_bytes(&self) -> u64 {
        self.releases.len() as u64 * RELEASE_BYTES + self.archive.count_bytes()
    }

    pub(super) fn add_evicted_hash(&mut self, hash: u64, release: NameRelease) {
        self.last_evicted_release = self.last_evicted_release.max(release);
        self.evicted_hashes.insert(hash);
        if self.evicted_hashes.len() > MAX_EVICTED_NAME_COUNT {
            self.clear_evicted_hashes();
        }
    }

    pub(super) fn clear_evicted_hashes(&mut self) {
        self.evicted_hashes.clear();
        self.last_overflow_release = self.last_evicted_release;
    }
}

/// The positions after `head_lsn` and from `start_time` on, up to `end`. The timeline has no commit in it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct AmbiguousRange {
    pub head_lsn: Lsn,
    pub(super) start_time: Timestamp,
    pub(super) end: NameRelease,
}

impl AmbiguousRange {
    pub(super) fn contains_position(&self, position: Position) -> bool {
        match position {
            Position::Head => false,
            Position::Lsn(lsn) => self.head_lsn < lsn && lsn <= self.end.lsn,
            Position::Timestamp(time) => (self.start_time..self.end.time).contains(&time),
        }
    }
}
