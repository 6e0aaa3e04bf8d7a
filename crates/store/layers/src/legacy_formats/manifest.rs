//! Reads manifests of earlier format versions.
//!
//! - Up to version 3, every collected set has the format of [`super::retained_set`].
//! - Version 2 also lacks the tenants of each data file.
//! - Version 1 also lacks the quarantined files and `applied_checksum`. Its log was created after its
//!   snapshot, and so may be missing.

use std::sync::atomic::Ordering;

use pagefork_platform::{DIRECT_IO_ALIGNMENT, MetadataFormat};
use pagefork_types::{ErrorCode, Result, TenantId};
use serde::de::DeserializeOwned;

use crate::{
    manifest::{FORMAT, Manifest, SegmentManifest},
    manifest_log::StoredLog,
};

const VERSION_3_FORMAT: MetadataFormat = MetadataFormat { version: 3, ..FORMAT };
const VERSION_2_FORMAT: MetadataFormat = MetadataFormat { version: 2, ..FORMAT };
const VERSION_1_FORMAT: MetadataFormat = MetadataFormat { version: 1, ..FORMAT };

/// Owns the dead objects of a data file from before format version 3. It never has a segment.
const UNKNOWN_TENANT_ID: TenantId = TenantId(u64::MAX);
/// Twice the largest batch of small segments that a release before format version 3 wrote to one file.
const MAX_LEGACY_SHARED_FILE_BYTES: u64 = 64 << 20;

impl SegmentManifest<()> {
    fn upgrade_format(self) -> SegmentManifest {
        let Self { key, layout, lsn, layers, retained_set, applied_checksum: () } = self;
        SegmentManifest { key, layout, lsn, layers, retained_set, applied_checksum: None }
    }
}

impl Manifest {
    /// Returns `None` unless the snapshot has format version 1, 2 or 3.
    pub fn load_legacy_files(&mut self) -> Result<Option<StoredLog>> {
        if let Some(snapshot) = self.read_snapshot(VERSION_3_FORMAT)? {
            return self.load_snapshot(snapshot).map(Some);
        }
        let result = self.load_files_without_tenants();
        self.add_unknown_tenants();
        result
    }

    /// Returns `None` unless the snapshot has format version 1 or 2.
    fn load_files_without_tenants(&mut self) -> Result<Option<StoredLog>> {
        let files = self.files.clone();
        if let Some((log_id, segments, quarantined_files)) = self.read_snapshot(VERSION_2_FORMAT)? {
            return self
                .load_snapshot((log_id, segments, quarantined_files, Default::default()))
                .map(Some);
        }
        let Some((log_id, segments)) = self.read_snapshot(VERSION_1_FORMAT)? else {
            return Ok(None);
        };
        let log = self.replay_log(log_id, segments, SegmentManifest::upgrade_format)?;
        if !log.is_complete() {
            // Without a count, damage is indistinguishable from an interrupted write.
            let mut file_ids = Vec::from_iter(files.files.lock().keys().copied());
            file_ids.retain(|file_id| !self.live_bytes.contains_key(file_id));
            self.quarantine_files(file_ids)?;
        }
        log.check_tail(&files).map(|()| Some(log))
    }

    /// Returns `None` if the snapshot has another version than `format`.
    fn read_snapshot<T: DeserializeOwned>(&self, format: MetadataFormat) -> Result<Option<T>> {
        match format.read_file(&*self.files.environment.file_system, &self.get_snapshot_path()) {
            Err(error) if error.code == ErrorCode::InvalidArgument => Ok(None),
            result => result,
        }
    }

    /// Adds `UNKNOWN_TENANT_ID` to each file that has dead space and may be shared.
    fn add_unknown_tenants(&mut self) {
        for (file_id, file) in self.files.files.lock().iter() {
            let Some(live_bytes) = self.live_bytes.get(file_id) else { continue };
            let padded_bytes = live_bytes.next_multiple_of(DIRECT_IO_ALIGNMENT as u64);
            let length = file.length.load(Ordering::Relaxed);
            if padded_bytes < length && length <= MAX_LEGACY_SHARED_FILE_BYTES {
                self.file_tenant_ids.entry(*file_id).or_default().insert(UNKNOWN_TENANT_ID);
            }
        }
    }
}
