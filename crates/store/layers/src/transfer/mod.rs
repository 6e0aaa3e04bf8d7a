//! Copies a segment's durable state between stores, as the plain bytes of its objects.

mod import;

use std::sync::Arc;

use bytes::Bytes;
use pagefork_protocol::storage::ExportPosition;
use pagefork_types::{Result, SegmentKey, error};

pub use self::import::SegmentImport;
use crate::{
    SegmentManifest, Store,
    data_file::{DataFiles, Object},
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

    /// Returns some bytes at `position`, and whether they end their object. Blocks.
    pub fn read_part(&self, position: ExportPosition) -> Result<(Bytes, bool)> {
        let ExportPosition { object_index, offset, .. } = position;
        let object = self.objects.get(object_index).ok_or_else(|| {
            error!(InvalidArgument, "the export has no object_index={object_index}")
        })?;
        let part = self.files.read_object_part(object, offset, Bytes::copy_from_slice)?;
        let is_last = offset + part.len() as u64 == object.location.length;
        Ok((part, is_last))
    }
}

impl SegmentManifest {
    /// Returns the bytes of all its objects.
    pub fn compute_size_bytes(&self) -> u64 {
        self.list_locations().map(|location| location.length).fold(0, u64::saturating_add)
    }
}
