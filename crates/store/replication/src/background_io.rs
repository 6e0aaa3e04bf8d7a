//! Paced reads and writes, and the repair of metadata files, for background tasks.

use std::{path::Path, sync::Arc, time::Duration};

use pagefork_platform::{AlignedBuffer, Environment, File, FileSystem, MetadataFormat};
use pagefork_types::Result;
use serde::{Serialize, de::DeserializeOwned};

pub(crate) const DISK_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The unit in which snapshots and new segments are written, sent and scrubbed.
pub(crate) const BACKGROUND_CHUNK_BYTES: usize = 1024 * 1024;
const BACKGROUND_WRITE_PAUSE: Duration = Duration::from_millis(2);

/// Writes one chunk and pauses, so that a WAL sync waits behind at most one chunk.
pub(crate) async fn write_paced_chunk(
    environment: &Environment,
    file: &Arc<dyn File>,
    chunk: AlignedBuffer,
    offset: u64,
) -> Result<()> {
    let file = file.clone();
    environment.run_bulk_blocking(move || file.write_all_at(&chunk, offset)).await?;
    tokio::time::sleep(BACKGROUND_WRITE_PAUSE).await;
    Ok(())
}

/// Follows each `BACKGROUND_CHUNK_BYTES`, which limits the scrubber to 50 MiB/s.
const READ_PAUSE: Duration = Duration::from_millis(20);

pub(crate) async fn wait_for_next_read() {
    tokio::time::sleep(READ_PAUSE).await;
}

/// Writes `value` to `path` unless the file there is intact. Blocks.
pub(crate) fn scrub_metadata_file<T: Serialize + DeserializeOwned>(
    file_system: &dyn FileSystem,
    format: MetadataFormat,
    path: &Path,
    value: &T,
) {
    let error = match format.read_file::<T>(file_system, path) {
        Ok(Some(_)) => return,
        result => result.err(),
    };
    let result = format.write_file(file_system, path, value);
    tracing::error!(?error, ?result, path = %path.display(), "replacing a damaged or missing file");
}
