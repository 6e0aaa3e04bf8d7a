//! Frees the files of a purged tenant while the disk has no space for a change of the manifest.
//!
//! Format: a file `<tenant ID>.purged` removes all of that tenant's segments from the manifest on the
//! disk. Its content is ignored. The next snapshot lacks the segments, and deletes the marker.
//!
//! Invariant: a data file is deleted by renaming it to the marker, which allocates no block or inode.
//! The rename is atomic, so a start never finds the file missing without the marker. A tenant that has only
//! shared files gets an empty marker, which needs an inode, and is durable before a hole is punched in them.

use std::{collections::BTreeMap, sync::atomic::Ordering};

use pagefork_platform::IoMode;
use pagefork_types::{Result, SegmentKey, TenantId};

use crate::{
    FileId,
    manifest::{Manifest, ManifestChange, SegmentManifest},
};

const MARKER_SUFFIX: &str = ".purged";

pub(crate) fn parse_marker_name(file_name: &str) -> Option<TenantId> {
    u64::from_str_radix(file_name.strip_suffix(MARKER_SUFFIX)?, 16).ok().map(TenantId)
}

impl Manifest {
    /// Removes from memory the segments of each tenant that has a marker among `file_names`.
    pub fn apply_purge_markers(&mut self, file_names: &[String]) {
        for tenant_id in file_names.iter().filter_map(|name| parse_marker_name(name)) {
            let keys = self.segments.keys().filter(|key| key.tenant_id == tenant_id);
            self.apply_changes(Vec::from_iter(keys.copied().map(ManifestChange::Remove)));
        }
    }

    /// Deletes the files that only `keys` refer to, which are locked segments of one purged tenant.
    /// Returns whether the tenant has a marker, and in that case removes the segments from memory.
    pub fn purge_with_marker(&mut self, keys: &[SegmentKey]) -> bool {
        // A power loss could otherwise restore a state in which other segments refer to the files.
        if self.may_revert_state {
            return false;
        }
        let marker_path =
            self.files.directory.join(format!("{:016x}{MARKER_SUFFIX}", keys[0].tenant_id.0));
        let files = self.files.clone();
        let file_system = &files.environment.file_system;
        let mut is_marked = false;
        let mut result: Result<()> = self.list_exclusive_files(keys).try_for_each(|file_id| {
            file_system.rename_file(&files.get_path(file_id), &marker_path)?;
            is_marked = true;
            files.files.lock()[&file_id].is_published.store(false, Ordering::Relaxed);
            file_system.sync_directory(&files.directory)?;
            let marker = file_system.open_file(&marker_path, IoMode::Buffered)?;
            marker.set_length(0)?;
            Ok(marker.sync_data()?)
        });
        if result.is_ok() && !is_marked {
            result = (file_system.create_file(&marker_path, IoMode::Buffered))
                .and_then(|_| file_system.sync_directory(&files.directory))
                .map_err(Into::into);
            is_marked = result.is_ok();
        }
        if let Err(error) = result {
            tracing::warn!(%error, "cannot free the data files of a purged tenant");
        }
        if is_marked {
            self.apply_changes(keys.iter().copied().map(ManifestChange::Remove));
        }
        is_marked
    }

    fn list_exclusive_files(&self, keys: &[SegmentKey]) -> impl Iterator<Item = FileId> {
        let mut used_bytes = BTreeMap::<FileId, u64>::new();
        let segments = keys.iter().filter_map(|key| self.segments.get(key));
        for location in segments.flat_map(SegmentManifest::list_locations) {
            *used_bytes.entry(location.file_id).or_default() += location.length;
        }
        used_bytes.retain(|file_id, bytes| {
            self.live_bytes.get(file_id) == Some(bytes) && !self.quarantined_files.contains(file_id)
        });
        used_bytes.into_keys()
    }
}
