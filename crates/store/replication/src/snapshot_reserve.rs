//! A file of zeros that holds the space for the next snapshot.
//!
//! On a full disk, deletions use the WAL's preallocated segments, and a segment can be reused only after
//! a new snapshot. The reserve gives that snapshot its space, and takes back the space of the replaced one.
//!
//! Invariant: the file changes only under `Node::snapshot_build_lock`, so it never takes space that it
//! has released for a snapshot in progress.

use std::{io, sync::Arc, time::Duration};

use pagefork_platform::{AlignedBuffer, DIRECT_IO_ALIGNMENT, File, IoMode};
use pagefork_types::{Result, ensure};

use crate::{
    background_io::{BACKGROUND_CHUNK_BYTES, write_paced_chunk},
    node::Node,
    open_groups::OpenGroups,
};

const FILE_NAME: &str = "reserve";
const RESIZE_INTERVAL: Duration = Duration::from_secs(1);
const BLOCK_BYTES: u64 = DIRECT_IO_ALIGNMENT as u64;
/// For a snapshot's padding and the file system's metadata.
const FILE_OVERHEAD_BYTES: u64 = 16 * BLOCK_BYTES;

/// Keeps the reserve at the size of the largest snapshot without its transient state, plus one WAL segment
/// for growth.
pub(crate) async fn maintain_reserve(node: Arc<Node>, groups: Arc<OpenGroups>) {
    loop {
        tokio::time::sleep_until(node.get_next_tick(RESIZE_INTERVAL)).await;
        let max_snapshot_bytes =
            groups.list_replicas().iter().map(|replica| replica.estimate_permanent_bytes()).max();
        let target_bytes = node.config.wal_segment_bytes + max_snapshot_bytes.unwrap_or_default();
        if let Err(error) = node.resize_reserve(target_bytes.next_multiple_of(BLOCK_BYTES)).await {
            tracing::debug!(%error, target_bytes, "cannot resize the snapshot reserve");
        }
    }
}

fn round_down_to_block(bytes: u64) -> u64 {
    bytes - bytes % BLOCK_BYTES
}

impl Node {
    /// Fails with `StorageFull` unless the free space and the reserve together hold `snapshot_bytes`.
    /// The caller holds `snapshot_build_lock`.
    pub async fn free_space_for_snapshot(self: &Arc<Self>, snapshot_bytes: u64) -> Result<()> {
        let node = self.clone();
        let release = move || {
            let file_system = &node.environment.file_system;
            let available_bytes = file_system.get_available_bytes(&node.config.directory)?;
            let missing_bytes =
                (snapshot_bytes + FILE_OVERHEAD_BYTES).saturating_sub(available_bytes);
            if missing_bytes == 0 {
                return Ok(());
            }
            let (file, reserved_bytes) = node.open_reserve()?;
            ensure!(
                snapshot_bytes <= available_bytes + reserved_bytes,
                StorageFull,
                "snapshot_bytes={snapshot_bytes} exceeds available_bytes={available_bytes} and \
                 reserved_bytes={reserved_bytes}"
            );
            file.set_length(round_down_to_block(reserved_bytes.saturating_sub(missing_bytes)))?;
            // A journaling file system reuses freed blocks only after a commit.
            Ok(file.sync_data()?)
        };
        self.environment.run_blocking(release).await
    }

    /// Grows the reserve only as far as the disk has space.
    async fn resize_reserve(self: &Arc<Self>, target_bytes: u64) -> Result<()> {
        let _guard = self.snapshot_build_lock.lock().await;
        let node = self.clone();
        let shrink = move || -> Result<_> {
            let (file, reserved_bytes) = node.open_reserve()?;
            if reserved_bytes > target_bytes {
                file.set_length(target_bytes)?;
            }
            let available_bytes =
                node.environment.file_system.get_available_bytes(&node.config.directory)?;
            let end = target_bytes.min(round_down_to_block(reserved_bytes + available_bytes));
            Ok((file, reserved_bytes..end))
        };
        let (file, missing_range) = self.environment.run_blocking(shrink).await?;
        for offset in missing_range.clone().step_by(BACKGROUND_CHUNK_BYTES) {
            let length = BACKGROUND_CHUNK_BYTES.min((missing_range.end - offset) as usize);
            write_paced_chunk(&self.environment, &file, AlignedBuffer::new(length), offset).await?;
        }
        Ok(())
    }

    /// Returns the file and its length in whole blocks. Blocks.
    fn open_reserve(&self) -> io::Result<(Arc<dyn File>, u64)> {
        let (file_system, path) =
            (&self.environment.file_system, self.config.directory.join(FILE_NAME));
        let file = match file_system.open_file(&path, IoMode::Direct) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                file_system.create_file(&path, IoMode::Direct)?
            }
            result => result?,
        };
        let length = round_down_to_block(file.get_length()?);
        Ok((file, length))
    }
}
