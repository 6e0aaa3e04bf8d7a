//! Receives the exports of a batch of segments into one data file.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use pagefork_protocol::storage::ExportPosition;
use pagefork_types::{Error, Result, SegmentKey, ensure, error};

use crate::{
    Job, Progress, Scrub, Segment, SegmentGuard, SegmentManifest, Store,
    data_file::{FileWriter, Object},
    location::Location,
    manifest::ManifestChange,
};

struct ImportedSegment {
    /// Has the source's locations until [`SegmentImport::finish_file`].
    manifest: SegmentManifest,
    /// The received objects, each with its location on the source.
    objects: Vec<(Location, Object)>,
}

fn find_object(objects: &[(Location, Object)], source_location: Location) -> Option<&Object> {
    objects.iter().find(|(location, _)| *location == source_location).map(|(_, object)| object)
}

/// Append every part, run the scrub, then install.
///
/// All of its segments are installed, or none. The manifest thus records every tenant with bytes in the
/// file, which a purge relies on.
pub struct SegmentImport {
    store: Arc<Store>,
    segments: BTreeMap<SegmentKey, ImportedSegment>,
    /// The segment, index and source location of each object that has not been received.
    missing_objects: VecDeque<(SegmentKey, usize, Location)>,
    file: FileWriter,
    /// For an increment, the size of the first import.
    first_import_bytes: Option<u64>,
}

impl SegmentImport {
    pub fn new(store: Arc<Store>, manifests: Vec<SegmentManifest>) -> Self {
        let create_segment = |manifest| ImportedSegment { manifest, objects: Vec::new() };
        Self::from_segments(store, manifests.into_iter().map(create_segment))
    }

    fn from_segments(store: Arc<Store>, segments: impl Iterator<Item = ImportedSegment>) -> Self {
        let segments: BTreeMap<_, _> =
            segments.map(|segment| (segment.manifest.key, segment)).collect();
        let missing_objects = segments.iter().flat_map(|(&key, segment)| {
            (segment.manifest.list_locations().enumerate())
                .filter(|&(_, location)| find_object(&segment.objects, location).is_none())
                .map(move |(object_index, location)| (key, object_index, location))
        });
        Self {
            file: FileWriter::new(store.files.clone()),
            store,
            missing_objects: missing_objects.collect(),
            segments,
            first_import_bytes: None,
        }
    }

    /// Begins to import later exports of the same source, without the objects that `self` has received
    /// and verified. Fails if the increment is empty, or at least as large as the first import.
    pub fn create_increment(&self, manifests: Vec<SegmentManifest>) -> Result<Self> {
        let segments = manifests.into_iter().map(|manifest| {
            let objects = (self.segments.get(&manifest.key).into_iter())
                .flat_map(|segment| segment.objects.iter().cloned())
                .filter(|(location, _)| manifest.list_locations().any(|other| other == *location));
            ImportedSegment { objects: objects.collect(), manifest }
        });
        let mut import = Self::from_segments(self.store.clone(), segments);
        let max_bytes = self.first_import_bytes.unwrap_or(self.file.get_length());
        import.first_import_bytes = Some(max_bytes);
        let missing_bytes = import.compute_missing_bytes();
        ensure!(
            (1..max_bytes).contains(&missing_bytes),
            Unavailable,
            "the increment has missing_bytes={missing_bytes}, expected 1..{max_bytes}"
        );
        Ok(import)
    }

    pub fn compute_missing_bytes(&self) -> u64 {
        let lengths = self.missing_objects.iter().map(|(.., location)| location.length);
        lengths.fold(0, u64::saturating_add)
    }

    /// Returns them in key order.
    pub fn list_manifests(&self) -> impl Iterator<Item = &SegmentManifest> {
        self.segments.values().map(|segment| &segment.manifest)
    }

    /// Returns where the next parts begin, for about one step. The result is empty once all parts have
    /// been appended.
    pub fn list_next_positions(&self) -> Vec<ExportPosition> {
        let (mut positions, mut total_bytes) = (Vec::new(), 0u64);
        let mut offset = self.file.get_object_length();
        for &(key, object_index, location) in &self.missing_objects {
            positions.push(ExportPosition { key, object_index, offset });
            total_bytes = total_bytes.saturating_add(location.length - std::mem::take(&mut offset));
            if total_bytes >= self.store.files.options.step_bytes as u64 {
                break;
            }
        }
        positions
    }

    /// Blocks.
    pub fn append_part(&mut self, part: &[u8]) -> Result<()> {
        if self.file.get_length() == 0 {
            // A data file beside no manifest would count as damage at the next start.
            self.store.manifest.lock().prepare_log()?;
        }
        let &(key, _, location) = (self.missing_objects.front())
            .ok_or_else(|| error!(Corrupt, "received a part after the last object"))?;
        let remaining_bytes = location.length - self.file.get_object_length();
        ensure!(
            (1..=remaining_bytes).contains(&(part.len() as u64)),
            Corrupt,
            "received {} bytes of an object that lacks {remaining_bytes}",
            part.len()
        );
        self.file.append_bytes(part);
        if part.len() as u64 == remaining_bytes {
            let segment = self.segments.get_mut(&key).expect("the object is of this import");
            segment.objects.push((location, self.file.finish_object(location.root)));
            self.missing_objects.pop_front();
            self.file.begin_object();
        }
        self.file.check_status()
    }

    /// Syncs the copy, and returns the job that verifies its new objects. Blocks.
    pub fn finish_file(&mut self) -> Result<ImportScrub> {
        assert!(self.missing_objects.is_empty(), "every part must have been appended");
        self.file.sync_file()?;
        let (files, file_id, mut scrubs) = (&self.store.files, self.file.file_id, VecDeque::new());
        for (&key, ImportedSegment { manifest, objects }) in &mut self.segments {
            for location in manifest.list_locations_mut() {
                *location = find_object(objects, *location).expect("it was received").location;
            }
            let mut new_objects = manifest.clone();
            new_objects.layers.retain(|(location, ..)| location.file_id == file_id);
            new_objects.retained_set.take_if(|(location, _)| location.file_id != file_id);
            let state = new_objects.open_state(files)?;
            let segment = Segment::new(files.clone(), key, manifest.layout, state);
            scrubs.push_back((key, segment.create_scrub()));
        }
        Ok(ImportScrub {
            scrubs,
            failures: Vec::new(),
            step_bytes: files.options.step_bytes as u64,
        })
    }

    /// Durably replaces the whole state of `segments`, which are those of [`Self::list_manifests`].
    /// Returns whether that lowered an applied LSN. Blocks.
    pub fn install_copies(self, segments: &[SegmentGuard]) -> Result<bool> {
        let identities = self.list_manifests().map(|manifest| (manifest.key, manifest.layout));
        ensure!(
            segments.iter().map(|segment| (segment.key, segment.layout)).eq(identities),
            InvalidArgument,
            "the copies differ from `segments` in their keys or layouts"
        );
        let states = self.list_manifests().map(|manifest| manifest.open_state(&self.store.files));
        let states: Vec<_> = states.collect::<Result<_>>()?;
        let changes = self.list_manifests().cloned().map(ManifestChange::Replace).collect();
        self.store.manifest.lock().commit_changes(changes)?;
        let mut has_lowered_lsn = false;
        for (segment, state) in segments.iter().zip(states) {
            let lsn = state.applied_lsn;
            let previous_state = std::mem::replace(&mut *segment.state.write(), state);
            segment.lineage.write().is_loaded = false;
            has_lowered_lsn |= previous_state.applied_lsn > lsn;
        }
        Ok(has_lowered_lsn)
    }
}

/// Reads back every block that an [`SegmentImport`] has written.
pub struct ImportScrub {
    scrubs: VecDeque<(SegmentKey, Scrub)>,
    failures: Vec<(SegmentKey, Error)>,
    step_bytes: u64,
}

impl ImportScrub {
    /// Returns the segments whose copy is damaged or unreadable.
    pub fn into_failures(self) -> Vec<(SegmentKey, Error)> {
        self.failures
    }
}

impl Job for ImportScrub {
    fn run_step(&mut self) -> Result<Progress> {
        let mut cost_bytes = 0;
        while cost_bytes < self.step_bytes
            && let Some((key, mut scrub)) = self.scrubs.pop_front()
        {
            match scrub.run_step() {
                Ok(progress) => {
                    cost_bytes += progress.cost_bytes;
                    if !progress.is_finished {
                        self.scrubs.push_front((key, scrub));
                    }
                }
                Err(error) => self.failures.push((key, error)),
            }
        }
        Ok(Progress { cost_bytes, is_finished: self.scrubs.is_empty() })
    }
}
