//! Reads every file that a restart would need, so that damage does not accumulate unnoticed.
//!
//! The repair uses the state in memory and needs no peer: a metadata file is written again, a snapshot is
//! built again, and `compaction` empties a WAL segment. The replica stays in its quorum meanwhile.
//!
//! Invariant: a repair never changes the state that an intact disk would recover. Any read error
//! therefore counts as damage.

use std::sync::Arc;

use crate::{node::Node, open_groups::OpenGroups};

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
