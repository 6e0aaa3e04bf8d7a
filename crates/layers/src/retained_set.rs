//! The positions that stay readable after a collection.
//!
//! Format: one block that holds a [`RetainedSet`], stored with the layers that were collected under it.

use std::sync::{Arc, OnceLock};

use pagefork_protocol::{retention::TimelineLink, storage::MIN_RECOVERED_LSN};
use pagefork_types::{Lsn, Result, TenantId, TimelineId, codec, ensure};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::{
    RetentionRules,
    block_reader::{BlockReader, ReadPurpose, ReadResult},
    data_file::{DataFiles, FileWriter, Object},
    has_fault,
    lineage::Ancestry,
    memory::{MemoryAccount, MemoryCharge},
    retained_set_cache::SetKey,
    search::find_partition_point,
};

#[derive(Serialize, Deserialize)]
pub(crate) struct RetainedSet {
    /// Timelines with a greater ID were not collected.
    pub lsn: Lsn,
    /// Each live timeline, with the LSN from which all its positions are retained. Sorted.
    pub intervals: Vec<(TimelineId, Lsn)>,
    /// Leases, and the fork points of live timelines. Sorted.
    pub points: Vec<(TimelineId, Lsn)>,
    #[serde(skip)]
    pub charge: Option<MemoryCharge>,
}

impl RetainedSet {
    pub fn get_size_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.intervals) + size_of_val(&*self.points)
    }

    pub fn share(mut self, account: &MemoryAccount) -> Arc<Self> {
        self.charge = Some(account.create_charge(self.get_size_bytes()));
        Arc::new(self)
    }

    /// Fails unless every step of a read of `ancestry` at `lsn` is intact. Steps on timelines that are
    /// newer than the set were not collected, and a retained position implies all steps above it, so
    /// one step decides.
    pub fn check_read(&self, ancestry: &Ancestry, lsn: Lsn) -> Result<()> {
        let Some(step) = ancestry.find_step(TimelineId(self.lsn.0), lsn) else { return Ok(()) };
        let (timeline_id, lsn) = (step.timeline_id, step.max_lsn);
        ensure!(
            self.contains_position(timeline_id, lsn) || has_fault!(SkipRetainedSetCheck),
            PositionNotRetained,
            "lsn={lsn} of timeline_id={timeline_id} is no longer retained"
        );
        Ok(())
    }

    /// Applied to each of `ListVersions::timelines`, this is [`Self::check_read`] of every live head and
    /// fork point.
    pub fn check_timeline(&self, link: TimelineLink, head_lsn: Option<Lsn>) -> Result<()> {
        let is_newer = |id: TimelineId| id.0 > self.lsn.0;
        let parent_id = link.parent_id.filter(|_| head_lsn.is_some() || is_newer(link.id));
        let positions =
            [head_lsn.map(|lsn| (link.id, lsn)), parent_id.map(|id| (id, link.fork_lsn))];
        for (id, lsn) in positions.into_iter().flatten() {
            ensure!(
                is_newer(id) || self.contains_position(id, lsn),
                PositionNotRetained,
                "timeline_id={} needs lsn={lsn} of timeline_id={id}, which is no longer retained",
                link.id
            );
        }
        Ok(())
    }

    fn find_min_lsn(&self, timeline_id: TimelineId) -> Option<Lsn> {
        let index = find_partition_point(&self.intervals, |&(id, _)| id < timeline_id);
        self.intervals.get(index).filter(|&&(id, _)| id == timeline_id).map(|&(_, lsn)| lsn)
    }

    fn contains_position(&self, timeline_id: TimelineId, lsn: Lsn) -> bool {
        let is_fork_point = lsn.0 <= timeline_id.0;
        self.find_min_lsn(timeline_id).is_some_and(|min_lsn| is_fork_point || lsn >= min_lsn)
            || self.points.binary_search(&(timeline_id, lsn)).is_ok()
    }

    /// Returns the positions of `rules` that pass [`Self::check_read`].
    fn intersect_rules(&self, rules: &RetentionRules) -> Self {
        let is_intact = |intact_ids: &FxHashSet<_>, id: TimelineId, lsn| match id.0 > self.lsn.0 {
            true => intact_ids.contains(&id),
            false => self.contains_position(id, lsn),
        };
        // The timelines that are newer than this set, and whose fork points are intact.
        let mut intact_ids = FxHashSet::default();
        for link in rules.list_links().filter(|link| link.id.0 > self.lsn.0) {
            if link.parent_id.is_none_or(|id| is_intact(&intact_ids, id, link.fork_lsn)) {
                intact_ids.insert(link.id);
            }
        }
        let Self { lsn, intervals, points, .. } = &*rules.retained_set;
        let intervals =
            intervals.iter().filter_map(|&(id, min_lsn)| match intact_ids.contains(&id) {
                true => Some((id, min_lsn)),
                false => Some((id, min_lsn.max(self.find_min_lsn(id)?))),
            });
        let points = points.iter().copied().filter(|&(id, lsn)| is_intact(&intact_ids, id, lsn));
        Self { lsn: *lsn, intervals: intervals.collect(), points: points.collect(), charge: None }
    }
}

/// A decoded set of up to this size stays with its segment. Larger ones are in the evicting cache.
const MAX_PINNED_SET_BYTES: usize = 1024;

/// Holds a set of at most `MAX_PINNED_SET_BYTES` once a read has needed it.
pub(crate) type LoadedSet = OnceLock<Arc<RetainedSet>>;

/// A retained set in a data file.
#[derive(Clone)]
pub(crate) struct StoredRetainedSet {
    pub object: Object,
    /// The version of the catalog's snapshot.
    pub version: u64,
    pub set: Arc<LoadedSet>,
}

impl StoredRetainedSet {
    /// Writes the successor of `previous`. It admits no position that `previous` refuses.
    pub fn write_set(
        files: &DataFiles,
        tenant_id: TenantId,
        file: &mut FileWriter,
        previous: Option<&Self>,
        rules: &RetentionRules,
    ) -> Result<Self> {
        // Only a forced recovery makes the catalog retain a position again.
        let set = match previous.filter(|_| rules.retained_set.lsn >= MIN_RECOVERED_LSN) {
            None => rules.retained_set.clone(),
            Some(previous) => previous
                .load_set(files, tenant_id, &mut BlockReader::new(files, ReadPurpose::Scan))?
                .intersect_rules(rules)
                .share(&files.metadata_memory),
        };
        file.begin_object();
        let root = file.append_block(&codec::encode(&*set));
        let stored_set = Self {
            object: file.finish_object(root),
            version: rules.get_version(),
            set: Arc::default(),
        };
        stored_set.cache_set(files, tenant_id, set);
        Ok(stored_set)
    }

    fn get_cache_key(&self, tenant_id: TenantId) -> SetKey {
        let root = self.object.location.root;
        (tenant_id, self.version, root.length, root.checksum)
    }

    fn cache_set(&self, files: &DataFiles, tenant_id: TenantId, set: Arc<RetainedSet>) {
        if set.get_size_bytes() <= MAX_PINNED_SET_BYTES {
            self.set.get_or_init(|| set);
        } else {
            files.retained_sets.insert_set(self.get_cache_key(tenant_id), set, &self.set);
        }
    }

    /// Returns whether the set mostly lists positions that `rules` no longer retains.
    pub fn is_outdated(&self, rules: &RetentionRules) -> bool {
        const MIN_SAVED_BYTES: u64 = 256;
        rules.get_version() > self.version
            && self.object.location.length > 2 * rules.encoded_bytes + MIN_SAVED_BYTES
    }

    pub fn load_set(
        &self,
        files: &DataFiles,
        tenant_id: TenantId,
        reader: &mut BlockReader,
    ) -> ReadResult<Arc<RetainedSet>> {
        let get_cached_set = || files.retained_sets.get_set(self.get_cache_key(tenant_id));
        if let Some(set) = self.set.get().cloned().or_else(get_cached_set) {
            return Ok(set);
        }
        let block = reader.read_block(files, &self.object, self.object.location.root)?;
        let mut set: RetainedSet = codec::decode(block)?;
        set.intervals.shrink_to_fit();
        set.points.shrink_to_fit();
        let set = set.share(&files.metadata_memory);
        self.cache_set(files, tenant_id, set.clone());
        Ok(set)
    }
}
