//! The durable state of all segments of a node: a snapshot, and a log of later changes.
//!
//! Format, whose version covers the data files too:
//! - `manifest` is a metadata file that holds a log ID, every [`SegmentManifest`], the IDs of the
//!   quarantined files, and the tenants of each data file.
//! - Each record of the log (see `manifest_log`) holds a `Vec<ManifestChange>`. The log is durable
//!   before its snapshot is written.
//!
//! Invariant: after a restart or a failed write, the files may hold changes that a power loss would
//! undo, or that memory lacks. Nothing is appended, and no published data file is removed, until a
//! new snapshot is durable. The exceptions, for full disks, require that the loaded state was synced in
//! place: files that it does not refer to, and those of purged tenants (see `purge_marker`).

mod purge_marker;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    sync::{Arc, atomic::Ordering},
};

use pagefork_platform::{IoMode, MetadataFormat};
use pagefork_types::{
    ErrorCode, Lsn, Result, SegmentKey, StageId, TenantId, TenantLayout, codec, ensure, error,
};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use self::purge_marker::parse_marker_name;
use crate::{
    data_file::DataFiles,
    file_layer::{FileLayer, LayerSummary},
    location::{FileId, Location},
    lookup::Layer,
    manifest_log::{LogWriter, StoredLog, parse_log_id},
    segment::{LayerStack, SegmentState},
    stored_set::StoredSet,
};

pub(crate) const FORMAT: MetadataFormat = MetadataFormat { magic: *b"PFLAYERS", version: 4 };
const SNAPSHOT_FILE_NAME: &str = "manifest";
/// Of a copy of the snapshot from before the damage was handled.
const QUARANTINE_SUFFIX: &str = ".quarantined";
/// The approximate size of a segment in a snapshot.
const SEGMENT_BYTES: u64 = 128;

/// Bounds an object's bytes and versions, so that sums of them cannot overflow.
const MAX_OBJECT_SIZE: u64 = 1 << 48;

/// A segment as of its durable LSN.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SegmentManifest<Checksum = Option<u32>> {
    pub key: SegmentKey,
    pub layout: TenantLayout,
    pub lsn: Lsn,
    /// Oldest first. A layer with a `StageId` is not yet visible.
    pub(crate) layers: Vec<(Location, LayerSummary, Option<StageId>)>,
    /// With the version of the catalog's snapshot.
    pub(crate) retained_set: Option<(Location, u64)>,
    /// Of the record at `lsn`. Version 1 is decoded with `()`, which occupies no bytes.
    pub(crate) applied_checksum: Checksum,
}

impl SegmentManifest {
    pub(crate) fn list_locations(&self) -> impl Iterator<Item = Location> {
        let layers = self.layers.iter().map(|&(location, ..)| location);
        layers.chain(self.retained_set.map(|(location, _)| location))
    }

    /// Visits the locations in the order of [`Self::list_locations`].
    pub(crate) fn list_locations_mut(&mut self) -> impl Iterator<Item = &mut Location> {
        let layers = self.layers.iter_mut().map(|(location, ..)| location);
        layers.chain(self.retained_set.as_mut().map(|(location, _)| location))
    }

    fn validate(&self) -> Result<()> {
        let counts = (self.layers.iter())
            .flat_map(|(_, summary, _)| [summary.version_count, summary.discard_count]);
        let mut sizes = self.list_locations().map(|location| location.length).chain(counts);
        ensure!(
            self.layout.validate().is_ok() && sizes.all(|size| size <= MAX_OBJECT_SIZE),
            Corrupt,
            "the manifest of segment {} has an invalid layout or size",
            self.key
        );
        Ok(())
    }

    /// Fails if a data file is missing or truncated.
    pub(crate) fn open_state(&self, files: &DataFiles) -> Result<SegmentState> {
        self.validate()?;
        let (mut state, mut stack) =
            (SegmentState::new(files, self.key.tenant_id), LayerStack::default());
        for &(location, summary, stage_id) in &self.layers {
            let layer = FileLayer { object: files.open_object(location)?, summary };
            match stage_id {
                Some(stage_id) => state.stages.entry(stage_id).or_default().layers.push(layer),
                None => stack.layers.push(Layer::File(layer)),
            }
        }
        if let Some((location, version)) = self.retained_set {
            let object = files.open_object(location)?;
            stack.collected_set = Some(StoredSet { object, version, set: Arc::default() });
        }
        (state.applied_lsn, state.durable_lsn, state.stack) = (self.lsn, self.lsn, Arc::new(stack));
        state.applied_checksum = self.applied_checksum;
        Ok(state)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum ManifestChange<Checksum = Option<u32>> {
    Replace(SegmentManifest<Checksum>),
    Remove(SegmentKey),
}

/// The content of the file `manifest`.
type Snapshot = (u64, Vec<SegmentManifest>, BTreeSet<FileId>, BTreeMap<FileId, BTreeSet<TenantId>>);

pub(crate) struct Manifest {
    pub files: Arc<DataFiles>,
    pub segments: BTreeMap<SegmentKey, SegmentManifest>,
    /// The bytes of each data file that `segments` refers to.
    pub live_bytes: FxHashMap<FileId, u64>,
    /// For each file of `live_bytes`, the tenants with a live or dead object in it.
    pub file_tenant_ids: BTreeMap<FileId, BTreeSet<TenantId>>,
    /// The segments that a power loss or a restart could remove or set back. Readable during a write.
    pub unsynced_keys: Arc<Mutex<FxHashSet<SegmentKey>>>,
    /// Whether a power loss or a restart could load an earlier state than `segments`.
    pub may_revert_state: bool,
    /// Data files whose segments were dropped because of damage. They may hold the last copy of
    /// something, so they stay, and so do the earlier logs and snapshots that describe them.
    pub quarantined_files: BTreeSet<FileId>,
    /// The content of a snapshot that must be copied before it is replaced.
    quarantined_snapshot: Option<Vec<u8>>,
    /// `None` while a new snapshot is required.
    log: Option<LogWriter>,
    /// Stays the same until a snapshot is durable, so that failed attempts accumulate no files.
    next_log_id: u64,
}

impl Manifest {
    pub fn new(files: Arc<DataFiles>) -> Self {
        Self {
            next_log_id: files.environment.random.generate_u64(),
            files,
            segments: BTreeMap::new(),
            live_bytes: FxHashMap::default(),
            file_tenant_ids: BTreeMap::new(),
            unsynced_keys: Arc::default(),
            may_revert_state: true,
            quarantined_files: BTreeSet::new(),
            quarantined_snapshot: None,
            log: None,
        }
    }

    pub fn get_snapshot_path(&self) -> PathBuf {
        self.files.directory.join(SNAPSHOT_FILE_NAME)
    }

    /// Returns the log, unless the store is new. After `Corrupt`, `self` has the state before the damage.
    pub fn load_files(&mut self) -> Result<Option<StoredLog>> {
        let (files, path) = (self.files.clone(), self.get_snapshot_path());
        let file_system = &*files.environment.file_system;
        match FORMAT.read_file(file_system, &path) {
            Ok(Some(snapshot)) => self.load_snapshot(snapshot).map(Some),
            Ok(None) => {
                // A new store writes its snapshot before any data file.
                let file_count = files.files.lock().len();
                ensure!(
                    file_count == 0,
                    Corrupt,
                    "{} is missing, but {file_count} layer files exist",
                    path.display()
                );
                Ok(None)
            }
            Err(error) if error.code == ErrorCode::InvalidArgument => {
                self.load_legacy_files()?.map(Some).ok_or(error)
            }
            Err(error) => Err(error),
        }
    }

    pub fn load_snapshot(&mut self, snapshot: Snapshot) -> Result<StoredLog> {
        let (log_id, segments);
        (log_id, segments, self.quarantined_files, self.file_tenant_ids) = snapshot;
        let log = self.replay_log(log_id, segments, std::convert::identity)?;
        log.check_record_count(&self.files).map(|()| log)
    }

    /// Returns the files in use that also hold data of a tenant without a segment, such as a purged one.
    pub fn list_files_of_removed_tenants(&self) -> impl Iterator<Item = FileId> {
        let live_ids: FxHashSet<_> = self.segments.keys().map(|key| key.tenant_id).collect();
        (self.file_tenant_ids.iter())
            .filter(move |(_, tenant_ids)| !tenant_ids.iter().all(|id| live_ids.contains(id)))
            .map(|(&file_id, _)| file_id)
    }

    pub fn replay_log<Checksum: DeserializeOwned>(
        &mut self,
        log_id: u64,
        segments: Vec<SegmentManifest<Checksum>>,
        upgrade_format: fn(SegmentManifest<Checksum>) -> SegmentManifest,
    ) -> Result<StoredLog> {
        let log = StoredLog::read_log(&self.files, log_id)?;
        let snapshot: Vec<_> = segments.into_iter().map(ManifestChange::Replace).collect();
        for changes in std::iter::once(Ok(snapshot)).chain(log.list_payloads().map(codec::decode)) {
            for change in changes? {
                let change = match change {
                    ManifestChange::Remove(key) => ManifestChange::Remove(key),
                    ManifestChange::Replace(segment) => {
                        let segment = upgrade_format(segment);
                        segment.validate()?;
                        ManifestChange::Replace(segment)
                    }
                };
                self.apply_changes([change]);
            }
        }
        Ok(log)
    }

    pub fn quarantine_files(&mut self, file_ids: Vec<FileId>) -> Result<()> {
        if !file_ids.is_empty() {
            self.quarantined_files.extend(file_ids);
            let file_system = &self.files.environment.file_system;
            self.quarantined_snapshot = file_system.read_file(&self.get_snapshot_path())?;
        }
        Ok(())
    }

    /// Fails with `Corrupt`, and writes a new snapshot, if a restart would not load `segments`.
    pub fn scrub_files(&mut self) -> Result<()> {
        let file_system = &self.files.environment.file_system;
        file_system.create_directory(&self.files.directory)?;
        if self.log.is_none() {
            // `remove_unused_files` already retries a new snapshot.
            return Ok(());
        }
        let mut stored = Self::new(self.files.clone());
        let error = match stored.load_files() {
            Ok(Some(_)) if codec::encode(&stored.segments) == codec::encode(&self.segments) => {
                return Ok(());
            }
            Ok(_) => {
                error!(Corrupt, "{} is missing or outdated", self.get_snapshot_path().display())
            }
            Err(cause) => error!(Corrupt, "cannot load the manifest: {cause}"),
        };
        self.unsynced_keys.lock().extend(self.segments.keys());
        (self.log, self.may_revert_state) = (None, true);
        self.remove_unused_files();
        Err(error)
    }

    /// The removal needs no snapshot, for which a full disk has no space: no segment needs the files.
    pub fn release_quarantined_files(&mut self) {
        for file_id in std::mem::take(&mut self.quarantined_files) {
            if let Some(file) = self.files.files.lock().get(&file_id)
                && !self.live_bytes.contains_key(&file_id)
            {
                file.is_published.store(false, Ordering::Relaxed);
            }
        }
        (self.quarantined_snapshot, self.log) = (None, None);
    }

    /// Records that the loaded files are durable, although no new snapshot could be written.
    pub fn confirm_loaded_state(&mut self) {
        self.unsynced_keys.lock().clear();
        self.may_revert_state = false;
        for (file_id, file) in self.files.files.lock().iter() {
            file.is_published.store(self.live_bytes.contains_key(file_id), Ordering::Relaxed);
        }
    }

    /// Changes only the state in memory.
    pub fn apply_changes(&mut self, changes: impl IntoIterator<Item = ManifestChange>) {
        for change in changes {
            let previous_segment = match change {
                ManifestChange::Remove(key) => self.segments.remove(&key),
                ManifestChange::Replace(segment) => {
                    for location in segment.list_locations() {
                        *self.live_bytes.entry(location.file_id).or_default() += location.length;
                        let tenant_ids = self.file_tenant_ids.entry(location.file_id).or_default();
                        tenant_ids.insert(segment.key.tenant_id);
                    }
                    self.segments.insert(segment.key, segment)
                }
            };
            for location in previous_segment.iter().flat_map(SegmentManifest::list_locations) {
                let live_bytes = self.live_bytes.entry(location.file_id).or_default();
                *live_bytes -= location.length;
                if *live_bytes == 0 {
                    self.live_bytes.remove(&location.file_id);
                    self.file_tenant_ids.remove(&location.file_id);
                }
            }
        }
    }

    /// Writes a snapshot if one is required, or if the log has outgrown the last one.
    pub fn prepare_log(&mut self) -> Result<()> {
        let snapshot_bytes = self.segments.len() as u64 * SEGMENT_BYTES;
        let max_log_bytes = self.files.options.min_manifest_log_bytes.max(2 * snapshot_bytes);
        if self.log.as_ref().is_some_and(|log| log.length <= max_log_bytes) {
            return Ok(());
        }
        self.log = None;
        let (file_system, directory) =
            (&*self.files.environment.file_system, &self.files.directory);
        let log_id = self.next_log_id;
        if let Some(bytes) = &self.quarantined_snapshot {
            let path = directory.join(format!("{log_id:016x}{QUARANTINE_SUFFIX}"));
            let file = file_system.create_file(&path, IoMode::Buffered)?;
            file.write_all_at(bytes, 0)?;
            file.sync_data()?;
            self.quarantined_snapshot = None;
        }
        let log = LogWriter::create_log(&self.files, log_id)?;
        let snapshot = (
            log_id,
            Vec::from_iter(self.segments.values()),
            &self.quarantined_files,
            &self.file_tenant_ids,
        );
        FORMAT.write_file(file_system, &self.get_snapshot_path(), &snapshot)?;
        self.unsynced_keys.lock().clear();
        self.may_revert_state = false;
        let file_names = file_system.list_directory(directory)?;
        for name in file_names.iter().filter(|name| parse_marker_name(name).is_some()) {
            file_system.remove_file(&directory.join(name))?;
            file_system.sync_directory(directory)?;
        }
        if self.quarantined_files.is_empty() {
            for name in file_names {
                if parse_log_id(&name).is_some_and(|id| id != log_id)
                    || name.ends_with(QUARANTINE_SUFFIX)
                {
                    file_system.remove_file(&directory.join(name))?;
                }
            }
        }
        (self.log, self.next_log_id) = (Some(log), self.files.environment.random.generate_u64());
        Ok(())
    }

    /// Returns the segment that `change` removes or sets back, if it does.
    fn find_reverted_key(&self, change: &ManifestChange) -> Option<SegmentKey> {
        match change {
            ManifestChange::Remove(key) => Some(*key),
            ManifestChange::Replace(SegmentManifest { key, lsn, .. }) => {
                (*lsn < self.segments.get(key)?.lsn).then_some(*key)
            }
        }
    }

    /// Durably applies all of `changes`, whose data files must be synced. After an error, a restart
    /// finds all of them or none.
    pub fn commit_changes(&mut self, changes: Vec<ManifestChange>) -> Result<()> {
        self.prepare_log()?;
        let new_file_ids: FxHashSet<_> = (changes.iter())
            .filter_map(|change| match change {
                ManifestChange::Replace(segment) => Some(segment.list_locations()),
                ManifestChange::Remove(_) => None,
            })
            .flatten()
            .map(|location| location.file_id)
            .filter(|file_id| !self.live_bytes.contains_key(file_id))
            .collect();
        if !new_file_ids.is_empty() {
            self.files.environment.file_system.sync_directory(&self.files.directory)?;
        }
        for file_id in new_file_ids {
            self.files.files.lock()[&file_id].is_published.store(true, Ordering::Relaxed);
        }

        let mut log = self.log.take().expect("the log is prepared");
        let start_length = log.length;
        if let Err(error) = log.append_record(&codec::encode(&changes)) {
            let keys = changes.iter().filter_map(|change| self.find_reverted_key(change));
            self.unsynced_keys.lock().extend(keys);
            return Err(error);
        }
        self.files.counters.written_bytes.fetch_add(log.length - start_length, Ordering::Relaxed);
        self.log = Some(log);
        self.apply_changes(changes);
        Ok(())
    }

    pub fn remove_unused_files(&mut self) {
        // An idle node has no flush that would write the required snapshot.
        if self.log.is_none()
            && let Err(error) = self.prepare_log()
        {
            tracing::debug!(%error, "cannot write the manifest");
        }
        self.files.remove_files(|file_id, file| {
            !self.live_bytes.contains_key(&file_id)
                && !self.quarantined_files.contains(&file_id)
                && (self.log.is_some() || !file.is_published.load(Ordering::Relaxed))
        });
    }
}
