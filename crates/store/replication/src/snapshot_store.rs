//! One replica's snapshot file.
//!
//! Format, version 2, little-endian: `"PFSNAPSH", version: u32, body_crc32c: u32, body_length: u64`,
//! the body, and zero padding to 4 KiB. The body is `(StateMachine::FORMAT_VERSION, SnapshotMeta)`, a
//! `MembershipHistory` and the `StateMachine::Snapshot`, in `pagefork_types::codec`. Version 1 lacks the history.
//!
//! Invariant: the file is replaced atomically, and never by an older snapshot.

use std::{
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use bytes::{Buf, BufMut};
use crc_fast::{CrcAlgorithm, Digest};
use pagefork_platform::{AlignedBuffer, DIRECT_IO_ALIGNMENT, File, IoMode};
use pagefork_types::{ErrorCode, Result, codec, ensure, error};
use parking_lot::Mutex;

use crate::{
    background_io::{BACKGROUND_CHUNK_BYTES, wait_for_next_read, write_paced_chunk},
    history::MembershipHistory,
    node::Node,
    raft_types::{ReplicaId, SnapshotMeta},
};

pub(crate) const SNAPSHOT_PREFIX: &str = "snapshot-";
pub(crate) const BUILDING_EXTENSION: &str = "building";
pub(crate) const RECEIVING_EXTENSION: &str = "receiving";
const MAGIC: &[u8; 8] = b"PFSNAPSH";
const VERSION: u32 = 2;
const HEADER_BYTES: usize = 24;

/// A synced snapshot file. The handle stays readable after the file is replaced.
#[derive(Clone)]
pub(crate) struct SnapshotFile {
    pub meta: SnapshotMeta,
    pub file: Arc<dyn File>,
    pub length: u64,
    /// Present until the file is the replica's current snapshot.
    temporary_path: Option<PathBuf>,
}

impl SnapshotFile {
    /// Returns a snapshot without entries, which `openraft` ignores as the result of a build.
    pub fn create_placeholder(file: Arc<dyn File>) -> Self {
        Self { meta: SnapshotMeta::default(), file, length: 0, temporary_path: None }
    }
}

/// The verified content of a snapshot file.
pub(crate) struct SnapshotContent {
    /// The `StateMachine::FORMAT_VERSION` of the node that built the snapshot.
    pub format_version: u32,
    pub meta: SnapshotMeta,
    pub history: MembershipHistory,
    buffer: AlignedBuffer,
    state_range: Range<usize>,
}

impl SnapshotContent {
    pub fn get_encoded_state(&self) -> &[u8] {
        &self.buffer[self.state_range.clone()]
    }
}

/// A snapshot file that is being written.
pub(crate) struct PartialSnapshot {
    path: PathBuf,
    pub file: Arc<dyn File>,
    pub length: u64,
}

pub(crate) struct SnapshotStore {
    node: Arc<Node>,
    path: PathBuf,
    format_version: u32,
    current: Mutex<Option<SnapshotFile>>,
    /// Held while the file is replaced. True once the replica is discarded.
    is_discarded: tokio::sync::Mutex<bool>,
    /// Set when a follower or the scrubber found the current file corrupt.
    pub needs_rebuild: AtomicBool,
    /// Set when [`Self::load_current`] cannot read the file.
    pub has_read_error: AtomicBool,
    pub build_failed: tokio::sync::Notify,
    /// When a leader last sent a chunk. Present while a partial file of that transfer may exist.
    pub last_chunk_time: Mutex<Option<tokio::time::Instant>>,
}

pub(crate) fn get_snapshot_name(replica_id: ReplicaId) -> String {
    format!("{SNAPSHOT_PREFIX}{replica_id:016x}")
}

pub(crate) fn is_partial_snapshot(file_name: &str) -> bool {
    [BUILDING_EXTENSION, RECEIVING_EXTENSION].iter().any(|extension| file_name.ends_with(extension))
}

impl SnapshotStore {
    pub fn new(node: Arc<Node>, replica_id: ReplicaId, format_version: u32) -> Arc<Self> {
        Arc::new(Self {
            path: node.config.directory.join(get_snapshot_name(replica_id)),
            node,
            format_version,
            current: Mutex::default(),
            is_discarded: tokio::sync::Mutex::default(),
            needs_rebuild: AtomicBool::new(false),
            has_read_error: AtomicBool::new(false),
            build_failed: tokio::sync::Notify::new(),
            last_chunk_time: Mutex::default(),
        })
    }

    pub fn get_current(&self) -> Option<SnapshotFile> {
        self.current.lock().clone()
    }

    /// Reads the file from the directory, and makes it the current snapshot.
    pub async fn load_current(&self) -> Result<Option<SnapshotContent>> {
        let _guard = self.is_discarded.lock().await;
        self.current.lock().take();
        let (node, path) = (self.node.clone(), self.path.clone());
        let open = move || {
            let file = node.environment.file_system.open_file(&path, IoMode::Direct)?;
            // The sync after the file's rename may have failed, and the log is about to be purged up to it.
            node.environment.file_system.sync_directory(&node.config.directory).map(|()| file)
        };
        let file = match self.node.environment.run_blocking(open).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        let content = (self.read_content(file.clone()).await).inspect_err(|error| {
            self.has_read_error.store(error.code == ErrorCode::Internal, Ordering::Relaxed)
        })?;
        let (meta, length) = (content.meta.clone(), content.buffer.len() as u64);
        *self.current.lock() = Some(SnapshotFile { meta, file, length, temporary_path: None });
        Ok(Some(content))
    }

    pub async fn read_content(&self, file: Arc<dyn File>) -> Result<SnapshotContent> {
        let format_version = self.format_version;
        let read = move || {
            let length = file.get_length()? as usize / DIRECT_IO_ALIGNMENT * DIRECT_IO_ALIGNMENT;
            let mut buffer = AlignedBuffer::new(length);
            file.read_exact_at(&mut buffer, 0)?;
            decode_snapshot(buffer, format_version)
        };
        let result = self.node.environment.run_blocking(read).await;
        result.map_err(|error| error.add_context(self.path.display()))
    }

    /// Requests a new snapshot if the current one is damaged.
    pub async fn scrub_file(&self) {
        if self.get_current().is_some()
            && let Err(error) = self.verify_file().await
        {
            tracing::error!(%error, path = %self.path.display(), "a snapshot is damaged; building another");
            self.needs_rebuild.store(true, Ordering::Relaxed);
        }
    }

    /// Keeps one chunk in memory at a time.
    async fn verify_file(&self) -> Result<()> {
        let (node, path) = (self.node.clone(), self.path.clone());
        let open = move || -> Result<_> {
            let file = node.environment.file_system.open_file(&path, IoMode::Direct)?;
            let mut first_block = AlignedBuffer::new(HEADER_BYTES);
            file.read_exact_at(&mut first_block, 0)?;
            Ok((decode_header(&first_block, file.get_length()? as usize)?, file))
        };
        let ((_, checksum, end), file) = self.node.environment.run_blocking(open).await?;
        let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
        for offset in (0..end).step_by(BACKGROUND_CHUNK_BYTES) {
            let (file, length) = (file.clone(), BACKGROUND_CHUNK_BYTES.min(end - offset));
            let add_chunk = move || -> Result<_> {
                let mut chunk = AlignedBuffer::new(length);
                file.read_exact_at(&mut chunk, offset as u64)?;
                digest.update(&chunk[HEADER_BYTES.saturating_sub(offset)..length]);
                Ok(digest)
            };
            digest = self.node.environment.run_bulk_blocking(add_chunk).await?;
            wait_for_next_read().await;
        }
        ensure!(digest.finalize() == u64::from(checksum), Corrupt, "checksum mismatch");
        Ok(())
    }

    /// Returns the bytes of a snapshot file. `encode_state` appends the state machine's. Blocks.
    pub fn encode_snapshot(
        &self,
        meta: &SnapshotMeta,
        history: &MembershipHistory,
        encode_state: impl FnOnce(&mut Vec<u8>),
    ) -> Vec<u8> {
        let mut bytes = vec![0; HEADER_BYTES];
        codec::encode_into(&(self.format_version, meta, history), &mut bytes);
        encode_state(&mut bytes);
        write_header(&mut bytes);
        bytes
    }

    /// Writes the result of [`Self::encode_snapshot`], and makes it the current snapshot.
    pub async fn write_snapshot(
        &self,
        mut partial: PartialSnapshot,
        meta: &SnapshotMeta,
        bytes: &[u8],
    ) -> Result<SnapshotFile> {
        self.node.free_space_for_snapshot(bytes.len() as u64).await?;
        self.append_bytes(&mut partial, bytes).await?;
        self.publish_snapshot(self.sync_partial(partial, meta.clone()).await?).await
    }

    /// Only one file with each `extension` may be written at a time.
    pub async fn create_partial(&self, extension: &str) -> Result<PartialSnapshot> {
        let (node, path) = (self.node.clone(), self.path.with_added_extension(extension));
        let create = move || {
            let file = node.environment.file_system.create_file(&path, IoMode::Direct)?;
            Ok(PartialSnapshot { path, file, length: 0 })
        };
        self.node.environment.run_blocking(create).await
    }

    pub async fn remove_partial(&self, extension: &str) {
        self.remove_file(&self.path.with_added_extension(extension)).await;
    }

    /// Pads `bytes` to the I/O alignment. After a failure, the file is removed.
    pub async fn append_bytes(&self, partial: &mut PartialSnapshot, bytes: &[u8]) -> Result<()> {
        for chunk in bytes.chunks(BACKGROUND_CHUNK_BYTES) {
            let mut buffer = AlignedBuffer::new(chunk.len());
            buffer[..chunk.len()].copy_from_slice(chunk);
            let length = buffer.len() as u64;
            let write =
                write_paced_chunk(&self.node.environment, &partial.file, buffer, partial.length);
            if let Err(error) = write.await {
                self.remove_file(&partial.path).await;
                return Err(error);
            }
            partial.length += length;
        }
        Ok(())
    }

    pub async fn sync_partial(
        &self,
        partial: PartialSnapshot,
        meta: SnapshotMeta,
    ) -> Result<SnapshotFile> {
        let PartialSnapshot { path, file, length } = partial;
        let sync = move || {
            file.sync_data()?;
            Ok(SnapshotFile { meta, file, length, temporary_path: Some(path) })
        };
        self.node.environment.run_blocking(sync).await
    }

    /// Makes `snapshot` the current one, unless that is newer, and returns the current one.
    pub async fn publish_snapshot(&self, mut snapshot: SnapshotFile) -> Result<SnapshotFile> {
        let Some(temporary_path) = snapshot.temporary_path.take() else { return Ok(snapshot) };
        let is_discarded = self.is_discarded.lock().await;
        let newer_snapshot = self
            .get_current()
            .filter(|current| current.meta.last_log_id > snapshot.meta.last_log_id);
        if *is_discarded || newer_snapshot.is_some() {
            self.remove_file(&temporary_path).await;
            return Ok(newer_snapshot.unwrap_or(snapshot));
        }
        let (node, path) = (self.node.clone(), self.path.clone());
        let rename = move || {
            node.environment.file_system.rename_file(&temporary_path, &path)?;
            node.environment.file_system.sync_directory(&node.config.directory)
        };
        self.node.environment.run_blocking(rename).await?;
        *self.current.lock() = Some(snapshot.clone());
        self.needs_rebuild.store(false, Ordering::Relaxed);
        Ok(snapshot)
    }

    pub async fn discard_snapshots(&self) {
        let mut is_discarded = self.is_discarded.lock().await;
        *is_discarded = true;
        self.remove_partial(RECEIVING_EXTENSION).await;
        self.remove_file(&self.path).await;
    }

    /// Removes the file that [`Self::load_current`] rejected.
    pub async fn remove_corrupt_file(&self) {
        self.remove_file(&self.path).await;
    }

    /// A file that cannot be removed now is removed at the next startup.
    async fn remove_file(&self, path: &Path) {
        let (node, path) = (self.node.clone(), path.to_owned());
        let remove = move || node.environment.file_system.remove_file(&path);
        if let Err(error) = self.node.environment.run_blocking(remove).await {
            tracing::debug!(%error);
        }
    }
}

/// Fills in the header of `bytes`, whose remainder is the body.
fn write_header(bytes: &mut [u8]) {
    let (mut header, body) = bytes.split_at_mut(HEADER_BYTES);
    header.put_slice(MAGIC);
    header.put_u32_le(VERSION);
    header.put_u32_le(crc_fast::crc32_iscsi(body));
    header.put_u64_le(body.len() as u64);
}

/// Returns the version, and the body's checksum and end offset. `buffer` holds the file's first blocks.
fn decode_header(buffer: &AlignedBuffer, file_length: usize) -> Result<(u32, u32, usize)> {
    let mut bytes = (buffer.strip_prefix(MAGIC))
        .ok_or_else(|| error!(Corrupt, "the snapshot's magic number is missing"))?;
    let (version, checksum) = (bytes.get_u32_le(), bytes.get_u32_le());
    let end = HEADER_BYTES.saturating_add(bytes.get_u64_le() as usize);
    // The data directory's version changes whenever this one does, so another value is damage.
    ensure!(
        (1..=VERSION).contains(&version) && end <= file_length,
        Corrupt,
        "the snapshot has version={version} and ends at offset {end} of {file_length} bytes"
    );
    Ok((version, checksum, end))
}

fn decode_snapshot(buffer: AlignedBuffer, max_format_version: u32) -> Result<SnapshotContent> {
    let (version, checksum, end) = decode_header(&buffer, buffer.len())?;
    let body = &buffer[HEADER_BYTES..end];
    ensure!(
        crc_fast::crc32_iscsi(body) == checksum,
        Corrupt,
        "the snapshot's checksum does not match"
    );
    let ((format_version, meta), state): ((u32, _), _) = postcard::take_from_bytes(body)
        .map_err(|cause| error!(Corrupt, "cannot decode the snapshot's metadata: {cause}"))?;
    ensure!(
        format_version <= max_format_version,
        InvalidArgument,
        "the snapshot has format version {format_version}, expected at most {max_format_version}"
    );
    let (history, state) = match version {
        1 => (MembershipHistory::from_snapshot_meta(&meta), state),
        _ => postcard::take_from_bytes(state)
            .map_err(|cause| error!(Corrupt, "cannot decode the snapshot's history: {cause}"))?,
    };
    let state_range = end - state.len()..end;
    Ok(SnapshotContent { format_version, meta, history, buffer, state_range })
}

#[cfg(test)]
mod tests {
    use pagefork_fuzz::{generate_encoding, mutate_bytes, overwrite_bytes, run_cases};
    use rand::RngExt;

    use super::*;

    #[test]
    fn fuzz_snapshot_files() {
        run_cases("snapshot", 10_000, |random| {
            let mut bytes = vec![0; HEADER_BYTES];
            codec::encode_into(&1u32, &mut bytes);
            bytes.extend(generate_encoding::<(SnapshotMeta, MembershipHistory)>(random));
            mutate_bytes(&mut bytes, random);
            if bytes.len() >= HEADER_BYTES {
                write_header(&mut bytes);
            }
            if random.random_bool(0.2) {
                overwrite_bytes(&mut bytes, random);
            }
            let mut buffer = AlignedBuffer::new(bytes.len());
            buffer[..bytes.len()].copy_from_slice(&bytes);
            decode_snapshot(buffer, 1)
                .is_ok_and(|content| content.get_encoded_state().len() < bytes.len())
        });
    }
}
