//! The durable state of all segments of a node: a snapshot, and a log of later changes.
//!
//! Format, whose version covers the data files too:
//! - `manifest` is a metadata file that holds a log ID and every [`SegmentManifest`].
//! - `<log ID>.log` holds records, little-endian: `length: u32, crc32c: u32, Vec<ManifestChange>`.
//!   The first invalid record ends it.
//!
//! Invariant: after a restart or a failed write, the files may hold changes that a power loss would
//! undo, or that memory lacks. Nothing is appended, and no published data file is removed, until a
//! new snapshot is durable.

use std::{
    collections::BTreeMap,
    io,
    path::PathBuf,
    sync::{Arc, OnceLock, atomic::Ordering},
};

use pagefork_platform::{File, IoMode, MetadataFormat};
use pagefork_types::{Lsn, Result, SegmentKey, StageId, TenantLayout, codec, ensure};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::{
    data_file::{DataFiles, FileId, Location, compute_block_checksum},
    file_layer::{FileLayer, LayerSummary},
    lookup::Layer,
    retained_set::StoredRetainedSet,
    segment::{LayerStack, SegmentState},
};

const FORMAT: MetadataFormat = MetadataFormat { magic: *b"PFLAYERS", version: 1 };
const SNAPSHOT_FILE_NAME: &str = "manifest";
const LOG_SUFFIX: &str = ".log";
/// The approximate size of a segment in a snapshot.
const SEGMENT_BYTES: u64 = 128;

/// Bounds an object's bytes and versions, so that sums of them cannot overflow.
const MAX_OBJECT_SIZE: u64 = 1 << 48;

/// A segment as of its durable LSN.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SegmentManifest {
    pub key: SegmentKey,
    pub layout: TenantLayout,
    pub lsn: Lsn,
    /// Oldest first. A layer with a `StageId` is not yet visible.
    pub(crate) layers: Vec<(Location, LayerSummary, Option<StageId>)>,
    /// With the version of the catalog's snapshot.
    pub(crate) retained_set: Option<(Location, u64)>,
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
            stack.retained_set = Some(StoredRetainedSet { object, version, set: OnceLock::new() });
        }
        (state.applied_lsn, state.durable_lsn, state.stack) = (self.lsn, self.lsn, Arc::new(stack));
        Ok(state)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum ManifestChange {
    Replace(SegmentManifest),
    Remove(SegmentKey),
}

struct Log {
    file: Arc<dyn File>,
    length: u64,
}

pub(crate) struct Manifest {
    files: Arc<DataFiles>,
    pub segments: BTreeMap<SegmentKey, SegmentManifest>,
    /// The bytes of each data file that `segments` refers to.
    pub live_bytes: FxHashMap<FileId, u64>,
    /// `None` while a new snapshot is required.
    log: Option<Log>,
}

impl Manifest {
    pub fn new(files: Arc<DataFiles>) -> Self {
        Self { files, segments: BTreeMap::new(), live_bytes: FxHashMap::default(), log: None }
    }

    fn get_log_path(&self, log_id: u64) -> PathBuf {
        self.files.directory.join(format!("{log_id:016x}{LOG_SUFFIX}"))
    }

    pub fn load_files(&mut self) -> Result<()> {
        let file_system = self.files.environment.file_system.clone();
        let snapshot: Option<(u64, Vec<SegmentManifest>)> =
            FORMAT.read_file(&*file_system, &self.files.directory.join(SNAPSHOT_FILE_NAME))?;
        let Some((log_id, segments)) = snapshot else { return Ok(()) };
        segments.iter().try_for_each(SegmentManifest::validate)?;
        self.apply_changes(segments.into_iter().map(ManifestChange::Replace));

        let file = match file_system.open_file(&self.get_log_path(log_id), IoMode::Buffered) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            result => result?,
        };
        let mut bytes = vec![0; file.get_length()? as usize];
        file.read_exact_at(&mut bytes, 0)?;
        let mut remainder = &bytes[..];
        while let Some((changes, next_records)) = split_record(remainder) {
            for change in &changes {
                if let ManifestChange::Replace(segment) = change {
                    segment.validate()?;
                }
            }
            self.apply_changes(changes);
            remainder = next_records;
        }
        Ok(())
    }

    /// Changes only the state in memory.
    pub fn apply_changes(&mut self, changes: impl IntoIterator<Item = ManifestChange>) {
        for change in changes {
            let previous_segment = match change {
                ManifestChange::Remove(key) => self.segments.remove(&key),
                ManifestChange::Replace(segment) => {
                    for location in segment.list_locations() {
                        *self.live_bytes.entry(location.file_id).or_default() += location.length;
                    }
                    self.segments.insert(segment.key, segment)
                }
            };
            for location in previous_segment.iter().flat_map(SegmentManifest::list_locations) {
                let live_bytes = self.live_bytes.entry(location.file_id).or_default();
                *live_bytes -= location.length;
                if *live_bytes == 0 {
                    self.live_bytes.remove(&location.file_id);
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
        let log_id = self.files.environment.random.generate_u64();
        let snapshot = (log_id, self.segments.values().collect::<Vec<_>>());
        FORMAT.write_file(file_system, &directory.join(SNAPSHOT_FILE_NAME), &snapshot)?;
        for name in file_system.list_directory(directory)? {
            if name.ends_with(LOG_SUFFIX) {
                file_system.remove_file(&directory.join(name))?;
            }
        }
        let file = file_system.create_file(&self.get_log_path(log_id), IoMode::Buffered)?;
        file_system.sync_directory(directory)?;
        self.log = Some(Log { file, length: 0 });
        Ok(())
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

        let payload = codec::encode(&changes);
        let length = u32::try_from(payload.len()).expect("a record is smaller than 4 GiB");
        let record =
            [&length.to_le_bytes(), &compute_block_checksum(&payload), &payload[..]].concat();
        let mut log = self.log.take().expect("the log is prepared");
        log.file.write_all_at(&record, log.length)?;
        log.file.sync_data()?;
        log.length += record.len() as u64;
        self.log = Some(log);
        self.files.counters.written_bytes.fetch_add(record.len() as u64, Ordering::Relaxed);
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
                && (self.log.is_some() || !file.is_published.load(Ordering::Relaxed))
        });
    }
}

fn split_record(bytes: &[u8]) -> Option<(Vec<ManifestChange>, &[u8])> {
    let (length, remainder) = bytes.split_first_chunk()?;
    let (checksum, remainder) = remainder.split_first_chunk()?;
    let (payload, remainder) = remainder.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    let changes = (compute_block_checksum(payload) == *checksum).then(|| codec::decode(payload))?;
    Some((changes.ok()?, remainder))
}
