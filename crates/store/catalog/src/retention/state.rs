//! A tenant's epochs, leases and pins, and the commits that it has recorded.

use std::collections::{BTreeSet, VecDeque};

use imbl::{OrdMap, OrdSet};
use pagefork_protocol::{
    backup::{PinHistory, PinId},
    retention::LeaseId,
    tenant::{TenantSettings, TimelineAttributes},
};
use pagefork_types::{Lsn, SegmentIndex, TimelineId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{
    RulesVersion,
    branches::timeline::TimelineMap,
    retention::{
        head_index::{HeadEntry, HeadIndex},
        time_index::TimeIndex,
    },
};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Retention {
    pub(super) version: u64,
    /// The end time and last LSN of each closed epoch that is still retained.
    pub(super) epochs: VecDeque<(Timestamp, Lsn)>,
    pub(super) last_closed_lsn: Lsn,
    /// Commits up to this LSN have left the retention window.
    pub(super) cutoff_lsn: Lsn,
    pub(super) has_open_epoch: bool,
    /// The time of the pending `Deadline::AdvanceRetention`.
    pub(super) deadline: Option<Timestamp>,
    /// Empty, except in a snapshot from before format version 4. See `head_index`.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    pub(super) superseded_heads: OrdMap<(TimelineId, Lsn), (Lsn, TimelineAttributes)>,
    /// The first entry of each timeline in `head_index`.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    pub(super) commit_timelines: OrdMap<Lsn, TimelineId>,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    pub(super) leases: OrdMap<LeaseId, Lease>,
    /// Has a timeline's first commit in each epoch, and every commit that changed the attributes.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<4, _, _>")]
    pub(super) head_index: HeadIndex,
    /// No epoch, lease or pin expires before it. `None` before `RulesVersion::OutageDetection`. See `retention/outages.rs`.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<4, _, _>")]
    pub(super) min_expiry_time: Option<Timestamp>,
    /// The consecutive outages that have raised `min_expiry_time`.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<4, _, _>")]
    pub(super) outage_count: u32,
    #[serde(skip)]
    pub(super) change_log: ChangeLog,
    /// `StoredTenant` has this field and the following ones at other positions.
    #[serde(skip)]
    pub(super) time_index: TimeIndex,
    #[serde(skip)]
    pub(super) pins: OrdMap<PinId, Pin>,
    #[serde(skip)]
    pub(super) pin_history: PinHistory,
}

type StoredRetention = (Retention, TimeIndex, OrdMap<PinId, Pin>, PinHistory);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Lease {
    pub(super) timeline_id: TimelineId,
    pub(super) lsn: Lsn,
    pub(super) expires_at: Timestamp,
    /// The lease counts in its timeline's `child_count`, so it outlives the branch.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<4, _, _>")]
    pub(super) is_export: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Pin {
    pub(super) expires_at: Timestamp,
    pub(super) lsn: Lsn,
    pub(super) settings: TenantSettings,
    pub(super) segments: Vec<(SegmentIndex, Lsn)>,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    pub(super) timelines: TimelineMap,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<9, _, _>")]
    pub(super) recovered_timelines: OrdSet<TimelineId>,
}

#[derive(Clone, Default)]
pub(crate) struct ChangeLog {
    /// Each changed timeline, with the retention version at the time of its change.
    pub(super) changes: OrdSet<(u64, TimelineId)>,
    /// `changes` is complete from this version on. `None` stands for the current version.
    pub(super) min_version: Option<u64>,
}

impl ChangeLog {
    /// Must precede every increment of `version`.
    pub fn set_initial_version(&mut self, version: u64) {
        self.min_version.get_or_insert(version);
    }
}

impl Retention {
    pub fn new(rules_version: RulesVersion) -> Self {
        let min_expiry_time = (rules_version.detects_outages()).then_some(Timestamp(0));
        Self { min_expiry_time, ..Self::default() }
    }

    pub fn from_stored((retention, time_index, pins, pin_history): StoredRetention) -> Self {
        Self { time_index, pins, pin_history, ..retention }
    }

    pub fn into_stored(mut self) -> StoredRetention {
        let time_index = std::mem::take(&mut self.time_index);
        let pins = std::mem::take(&mut self.pins);
        let pin_history = std::mem::take(&mut self.pin_history);
        (self, time_index, pins, pin_history)
    }

    pub fn get_time_index(&self) -> &TimeIndex {
        &self.time_index
    }

    /// Afterwards `now` resolves to `lsn`, and no earlier time resolves.
    pub fn restart_time_index(&mut self, now: Timestamp, lsn: Lsn) {
        self.time_index = TimeIndex::default();
        self.time_index.add_entry(now, lsn);
    }

    /// Returns the part of the `HeadIndex` that counts against its limit.
    pub fn get_head_index_bytes(&self) -> u64 {
        self.head_index.charged_bytes
    }

    /// Returns each pin's copy of the unpacked timelines.
    pub fn list_pinned_trees(&self) -> impl Iterator<Item = &TimelineMap> {
        self.pins.values().map(|pin| &pin.timelines)
    }

    /// Moves `superseded_heads` into `head_index`, whose blocks then depend only on its entries.
    pub fn rebuild_head_index(&mut self) {
        let timeline_ids: BTreeSet<_> = self.commit_timelines.values().copied().collect();
        let legacy_heads = std::mem::take(&mut self.superseded_heads);
        let previous_index = std::mem::take(&mut self.head_index);
        self.commit_timelines.clear();
        for id in timeline_ids {
            let entries: Vec<_> = (legacy_heads.range((id, Lsn::ZERO)..(id, Lsn::MAX)))
                .map(|(&(_, lsn), &head)| (lsn, head))
                .chain(previous_index.list_entries(id, Lsn::MAX))
                .collect();
            self.insert_history(id, &entries);
        }
    }

    pub fn increment_version(&mut self) {
        self.change_log.set_initial_version(self.version);
        self.version += 1;
    }

    /// A storage node may hold a skipped version, from lost entries. The log has no changes since that.
    pub fn skip_versions(&mut self, min_version: u64) {
        self.change_log = ChangeLog::default();
        self.version = self.version.max(min_version);
    }

    pub fn remove_history(&mut self, timeline_id: TimelineId) {
        if let Some((lsn, _)) = self.find_next_commit(timeline_id, Lsn::ZERO) {
            self.head_index.remove_entries(timeline_id, Lsn::MAX);
            self.commit_timelines.remove(&lsn);
        }
    }

    /// The timeline must have no history.
    pub fn insert_history(&mut self, timeline_id: TimelineId, entries: &[HeadEntry]) {
        self.commit_timelines.extend(entries.first().map(|&(lsn, _)| (lsn, timeline_id)));
        self.head_index.insert_blocks(timeline_id, entries);
    }

    /// Returns the timeline of each export's lease.
    pub fn list_exported_timelines(&self) -> impl Iterator<Item = TimelineId> {
        self.leases.values().filter(|lease| lease.is_export).map(|lease| lease.timeline_id)
    }

    pub fn get_cutoff_lsn(&self) -> Lsn {
        self.cutoff_lsn
    }

    /// Returns the recorded commits below `end_lsn`, each with the head that it superseded.
    pub fn list_commits(
        &self,
        timeline_id: TimelineId,
        end_lsn: Lsn,
    ) -> impl DoubleEndedIterator<Item = HeadEntry> {
        self.head_index.list_entries(timeline_id, end_lsn)
    }

    /// Returns the first recorded commit after `lsn`, with the head that it superseded.
    pub fn find_next_commit(&self, timeline_id: TimelineId, lsn: Lsn) -> Option<HeadEntry> {
        self.head_index.find_next_entry(timeline_id, lsn)
    }
}
