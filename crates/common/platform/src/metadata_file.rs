//! Files that hold one value and are replaced atomically.
//!
//! Format: `magic: [u8; 8], version: u32, value, crc32c: u32`, little-endian. The value uses
//! `pagefork_types::codec`, and the checksum covers everything before it.

use std::path::Path;

use pagefork_types::{Result, codec, ensure, error};
use serde::{Serialize, de::DeserializeOwned};

use crate::{FileSystem, IoMode};

/// The identity of one kind of metadata file.
#[derive(Clone, Copy, Debug)]
pub struct MetadataFormat {
    pub magic: [u8; 8],
    pub version: u32,
}

impl MetadataFormat {
    /// Replaces the file at `path` atomically and durably. Blocks.
    pub fn write_file<T: Serialize>(
        &self,
        file_system: &dyn FileSystem,
        path: &Path,
        value: &T,
    ) -> Result<()> {
        let bytes = self.encode_value(value);
        let temporary_path = path.with_added_extension("tmp");
        let file = file_system.create_file(&temporary_path, IoMode::Buffered)?;
        file.write_all_at(&bytes, 0)?;
        file.sync_data()?;
        file_system.rename_file(&temporary_path, path)?;
        Ok(file_system.sync_directory(path.parent().expect("a file path has a parent"))?)
    }

    /// Like [`Self::write_file`], for a file within one sector that must change even on a full disk. It is then
    /// overwritten, so a power loss can leave it corrupt if its length changes. Blocks.
    pub fn replace_small_file<T: Serialize>(
        &self,
        file_system: &dyn FileSystem,
        path: &Path,
        value: &T,
    ) -> Result<()> {
        (self.write_file(file_system, path, value))
            .or_else(|error| self.overwrite_file(file_system, path, value).map_err(|_| error))
    }

    fn overwrite_file<T: Serialize>(
        &self,
        file_system: &dyn FileSystem,
        path: &Path,
        value: &T,
    ) -> Result<()> {
        let (file, bytes) =
            (file_system.open_file(path, IoMode::Buffered)?, self.encode_value(value));
        file.write_all_at(&bytes, 0)?;
        file.set_length(bytes.len() as u64)?;
        Ok(file.sync_data()?)
    }

    fn encode_value<T: Serialize>(&self, value: &T) -> Vec<u8> {
        let mut bytes = [&self.magic[..], &self.version.to_le_bytes()].concat();
        codec::encode_into(value, &mut bytes);
        bytes.extend_from_slice(&crc_fast::crc32_iscsi(&bytes).to_le_bytes());
        bytes
    }

    /// Returns `None` if the file does not exist. Blocks.
    pub fn read_file<T: DeserializeOwned>(
        &self,
        file_system: &dyn FileSystem,
        path: &Path,
    ) -> Result<Option<T>> {
        let Some(bytes) = file_system.read_file(path)? else { return Ok(None) };
        self.decode_value(&bytes).map(Some).map_err(|error| error.add_context(path.display()))
    }

    fn decode_value<T: DeserializeOwned>(&self, bytes: &[u8]) -> Result<T> {
        let (version, value) = bytes
            .split_last_chunk()
            .filter(|(content, checksum)| {
                crc_fast::crc32_iscsi(content).to_le_bytes() == **checksum
            })
            .and_then(|(content, _)| content.strip_prefix(&self.magic)?.split_first_chunk())
            .ok_or_else(|| error!(Corrupt, "checksum or magic number mismatch"))?;
        let version = u32::from_le_bytes(*version);
        ensure!(
            version <= self.version,
            InvalidArgument,
            "file has format version {version}, so a newer release of Pagefork wrote it; this \
             release reads version {}, and has not changed the file",
            self.version
        );
        ensure!(
            version == self.version,
            InvalidArgument,
            "file has format version {version}, but this release reads version {}",
            self.version
        );
        codec::decode(value)
    }
}

#[cfg(test)]
mod tests {
    use pagefork_types::ErrorCode;

    use super::*;
    use crate::OsFileSystem;

    const FORMAT: MetadataFormat = MetadataFormat { magic: *b"PFTESTMD", version: 1 };

    #[test]
    fn detect_missing_corrupt_and_newer_files() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("metadata");
        let read_value = || FORMAT.read_file::<String>(&OsFileSystem, &path);
        assert_eq!(read_value(), Ok(None));

        FORMAT.write_file(&OsFileSystem, &path, &"value").unwrap();
        assert_eq!(read_value(), Ok(Some("value".to_owned())));

        let mut bytes = std::fs::read(&path).unwrap();
        bytes[14] ^= 1;
        std::fs::write(&path, bytes).unwrap();
        assert_eq!(read_value().unwrap_err().code, ErrorCode::Corrupt);

        MetadataFormat { version: 2, ..FORMAT }.write_file(&OsFileSystem, &path, &"value").unwrap();
        assert!(read_value().unwrap_err().message.contains("format version 2"));
    }
}
