//! Copies a segment's durable state between stores, as the plain bytes of its objects.

use std::sync::Arc;

use bytes::Bytes;
use pagefork_types::{Result, SegmentKey, ensure, error};

use crate::{
    Scrub, Segment, SegmentGuard, SegmentManifest, Store,
    data_file::{DataFiles, FileWriter, Object},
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
    objects: Vec<Object>,
}

impl SegmentImport {
    pub fn new(store: Arc<Store>, manifest: SegmentManifest) -> Self {
        Self { file: FileWriter::new(store.files.clone()), store, manifest, objects: Vec::new() }
    }

    /// Returns the object index and offset of the next part, or `None` if all have been appended.
    pub fn get_next_position(&self) -> Option<(usize, u64)> {
        self.manifest.list_locations().nth(self.objects.len())?;
        Some((self.objects.len(), self.file.get_object_length()))
    }

    /// Blocks.
    pub fn append_part(&mut self, part: &[u8]) -> Result<()> {
        if self.file.get_length() == 0 {
            // A data file beside no manifest would count as damage at the next start.
            self.store.manifest.lock().prepare_log()?;
        }
        let location = self.manifest.list_locations().nth(self.objects.len());
        let location = location.expect("a part is missing");
        let remaining_bytes = location.length - self.file.get_object_length();
        ensure!(
            (1..=remaining_bytes).contains(&(part.len() as u64)),
            Corrupt,
            "received {} bytes of an object that lacks {remaining_bytes}",
            part.len()
        );
        self.file.append_bytes(part);
        if part.len() as u64 == remaining_bytes {
            self.objects.push(self.file.finish_object(location.root));
            self.file.begin_object();
        }
        self.file.check_status()
    }

    /// Syncs the copy, and returns the job that verifies it. Blocks.
    pub fn finish_file(&mut self) -> Result<Scrub> {
        assert!(self.get_next_position().is_none(), "every part must have been appended");
        self.file.sync_file()?;
        for (location, object) in self.manifest.list_locations_mut().zip(&self.objects) {
            *location = object.location;
        }
        let (files, SegmentManifest { key, layout, .. }) = (&self.store.files, &self.manifest);
        let state = self.manifest.open_state(files)?;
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
