//! The positions that stay readable after a collection.
//!
//! Format: one block that holds a [`RetainedSet`], stored with the layers that were collected under it.

use std::sync::{Arc, OnceLock};

use pagefork_types::{Lsn, Result, TimelineId, codec, ensure};
use serde::{Deserialize, Serialize};

use crate::{
    RetentionRules,
    block_reader::{BlockReader, ReadResult},
    data_file::{DataFiles, FileWriter, Object},
    has_fault,
    lineage::Ancestry,
    memory::{MemoryAccount, MemoryCharge},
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
        let index = find_partition_point(&self.intervals, |&(id, _)| id < timeline_id);
        let interval = self.intervals.get(index).filter(|&&(id, _)| id == timeline_id);
        let is_fork_point = lsn.0 <= timeline_id.0;
        ensure!(
            interval.is_some_and(|&(_, min_lsn)| is_fork_point || lsn >= min_lsn)
                || self.points.binary_search(&(timeline_id, lsn)).is_ok()
                || has_fault!(SkipRetainedSetCheck),
            PositionNotRetained,
            "lsn={lsn} of timeline_id={timeline_id} is no longer retained"
        );
        Ok(())
    }
}

/// A retained set in a data file. It stays in memory once a read has needed it.
#[derive(Clone)]
pub(crate) struct StoredRetainedSet {
    pub object: Object,
    /// The version of the catalog's snapshot.
    pub version: u64,
    pub set: OnceLock<Arc<RetainedSet>>,
}

impl StoredRetainedSet {
    pub fn write_set(file: &mut FileWriter, rules: &RetentionRules) -> Self {
        file.begin_object();
        let root = file.append_block(&codec::encode(&*rules.retained_set));
        let set = rules.retained_set.clone().into();
        Self { object: file.finish_object(root), version: rules.get_version(), set }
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
        reader: &mut BlockReader,
    ) -> ReadResult<&RetainedSet> {
        if let Some(set) = self.set.get() {
            return Ok(set);
        }
        let block = reader.read_block(files, &self.object, self.object.location.root)?;
        let set: RetainedSet = codec::decode(block)?;
        Ok(self.set.get_or_init(|| set.share(&files.metadata_memory)))
    }
}
