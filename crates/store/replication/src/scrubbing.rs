//! Reads every file that a restart would need, so that damage does not accumulate unnoticed.
//!
//! The repair uses the state in memory and needs no peer: a metadata file is written again, a snapshot is
//! built again, and `compaction` empties a WAL segment. The replica stays in its quorum meanwhile.
//!
//! Invariant: a repair never changes the state that an intact disk would recover. Any read error
//! therefore counts as damage.

use std::{path::Path, sync::Arc, time::Duration};

use pagefork_platform::{FileSystem, MetadataFormat};
use serde::{Serialize, de::DeserializeOwned};

use crate::host::{Node, OpenGroups};

/// Follows each `BACKGROUND_CHUNK_BYTES`, which limits the scrubber to 50 MiB/s.
const READ_PAUSE: Duration = Duration::from_millis(20);

pub(crate) async fn wait_for_next_read() {
    tokio::time::sleep(READ_PAUSE).await;
}

pub(crate) async fn scrub_files(node: Arc<Node>, groups: Arc<OpenGroups>) {
    loop {
        tokio::time::sleep(node.config.scrub_interval).await;
        node.wal.scrub_files().await;
        for group in groups.list_groups() {
            let Ok(replica) = group.get_replica() else { continue };
            let identity = replica.get_identity();
            group.identity_writer.scrub_file(&node, group.id, identity).await;
            replica.snapshots.scrub_file().await;
        }
    }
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
