//! Copies a segment's durable state between stores, as the plain bytes of its objects.

use std::sync::Arc;

use bytes::Bytes;
use pagefork_types::{Result, SegmentKey, ensure, error};

use crate::{
    Scrub, Segment, SegmentGuard, SegmentManifest, Store,
    data_file::{DataFiles, FileWriter, Location, Object},
    manifest::ManifestChange,
};

/// Keeps the exported objects on the disk while it exists.
pub struct SegmentExport {
    pub manifest: SegmentManifest,
    files: Arc<DataFiles>,
    objects: Vec<Object>,
}

impl SegmentExport {
    /// Returns `None` if nothing of the segment is durable. Blocks.
    pub fn new(store: &Store, key: SegmentKey) -> Result<Option<Self>> {
        let store_manifest = store.manifest.lock();
        let Some(manifest) = store_manifest.segments.get(&key).cloned() else { return Ok(None) };
        let objects = manifest.list_locations().map(|location| store.files.open_object(location));
        let objects = objects.collect::<Result<_>>()?;
        Ok(Some(Self { manifest, files: store.files.clone(), objects }))
    }

    /// Returns some bytes at a position from [`SegmentImport::get_next_position`]. Blocks.
    pub fn read_part(&self, object_index: usize, offset: u64) -> Result<Bytes> {
        let object = self.objects.get(object_index).ok_or_else(|| {
            error!(InvalidArgument, "the export has no object_index={object_index}")
        })?;
        self.files.read_object_part(object, offset, Bytes::copy_from_slice)
    }
}

/// Receives an export: append every part, run the scrub, then install.
pub struct SegmentImport {
    store: Arc<Store>,
    /// Has the source's locations until [`Self::finish_file`].
    manifest: SegmentManifest,
    file: FileWriter,
    /// The received objects, each with its location on the source.
    objects: Vec<(Location, Object)>,
    /// For an increment, the size of the first import.
    first_import_bytes: Option<u64>,
}

fn find_object(objects: &[(Location, Object)], source_location: Location) -> Option<&Object> {
    objects.iter().find(|(location, _)| *location == source_location).map(|(_, object)| object)
}

impl SegmentImport {
    pub fn new(store: Arc<Store>, manifest: SegmentManifest) -> Self {
        Self {
            file: FileWriter::new(store.files.clone()),
            store,
            manifest,
            objects: Vec::new(),
            first_import_bytes: None,
        }
    }

    /// Begins to import a later export of the same source, without the objects that `self` has received
    /// and verified. Fails if the increment is empty, or at least as large as the first import.
    pub fn create_increment(&self, manifest: SegmentManifest) -> Result<Self> {
        let mut objects = self.objects.clone();
        objects.retain(|(location, _)| manifest.list_locations().any(|other| other == *location));
        let max_bytes = self.first_import_bytes.unwrap_or(self.file.get_length());
        let import = Self {
            objects,
            first_import_bytes: Some(max_bytes),
            ..Self::new(self.store.clone(), manifest)
        };
        let missing_bytes = import.compute_missing_bytes();
        ensure!(
            (1..max_bytes).contains(&missing_bytes),
            Unavailable,
            "the increment has missing_bytes={missing_bytes}, expected 1..{max_bytes}"
        );
        Ok(import)
    }

    pub fn compute_missing_bytes(&self) -> u64 {
        self.list_missing_objects()
            .map(|(_, location)| location.length)
            .fold(0, u64::saturating_add)
    }

    pub fn get_manifest(&self) -> &SegmentManifest {
        &self.manifest
    }

    /// Returns the index and source location of each object that has not been received.
    fn list_missing_objects(&self) -> impl Iterator<Item = (usize, Location)> {
        let locations = self.manifest.list_locations().enumerate();
        locations.filter(|&(_, location)| find_object(&self.objects, location).is_none())
    }

    /// Returns the object index and offset of the next part, or `None` if all have been appended.
    pub fn get_next_position(&self) -> Option<(usize, u64)> {
        let (object_index, _) = self.list_missing_objects().next()?;
        Some((object_index, self.file.get_object_length()))
    }

    /// Blocks.
    pub fn append_part(&mut self, part: &[u8]) -> Result<()> {
        if self.file.get_length() == 0 {
            // A data file beside no manifest would count as damage at the next start.
            self.store.manifest.lock().prepare_log()?;
        }
        let (_, location) = self.list_missing_objects().next().expect("a part is missing");
        let remaining_bytes = location.length - self.file.get_object_length();
        ensure!(
            (1..=remaining_bytes).contains(&(part.len() as u64)),
            Corrupt,
            "received {} bytes of an object that lacks {remaining_bytes}",
            part.len()
        );
        self.file.append_bytes(part);
        if part.len() as u64 == remaining_bytes {
            self.objects.push((location, self.file.finish_object(location.root)));
            self.file.begin_object();
        }
        self.file.check_status()
    }

    /// Syncs the copy, and returns the job that verifies its new objects. Blocks.
    pub fn finish_file(&mut self) -> Result<Scrub> {
        assert!(self.get_next_position().is_none(), "every part must have been appended");
        self.file.sync_file()?;
        for location in self.manifest.list_locations_mut() {
            *location = find_object(&self.objects, *location).expect("it was received").location;
        }
        let (mut new_objects, file_id) = (self.manifest.clone(), self.file.file_id);
        new_objects.layers.retain(|(location, ..)| location.file_id == file_id);
        new_objects.retained_set.take_if(|(location, _)| location.file_id != file_id);
        let (files, SegmentManifest { key, layout, .. }) = (&self.store.files, &self.manifest);
        let state = new_objects.open_state(files)?;
        Ok(Segment::new(files.clone(), *key, *layout, state).create_scrub())
    }

    /// Durably replaces the segment's whole state with the copy. Returns whether that lowered its
    /// applied LSN. Blocks.
    pub fn install_copy(self, segment: &SegmentGuard) -> Result<bool> {
        ensure!(
            (segment.key, segment.layout) == (self.manifest.key, self.manifest.layout),
            InvalidArgument,
            "the copy is not of segment {} with {:?}",
            segment.key,
            segment.layout
        );
        let (state, lsn) = (self.manifest.open_state(&self.store.files)?, self.manifest.lsn);
        self.store.manifest.lock().commit_changes(vec![ManifestChange::Replace(self.manifest)])?;
        let previous_state = std::mem::replace(&mut *segment.state.write(), state);
        segment.lineage.write().is_loaded = false;
        Ok(previous_state.applied_lsn > lsn)
    }
}
