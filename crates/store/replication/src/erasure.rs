//! Removes from a node's files the data that a state machine has deleted. See journal/decisions/log-erasure.md.
//!
//! Deleted data remains in old entries, in the last snapshot, and in the parts of recycled segments that
//! have not been overwritten. An erasure removes it in two steps:
//!
//! 1. The WAL fills its spare segments with zeros, and continues in one of them.
//! 2. After a delay, all earlier segments expire. `compaction` replaces their entries with new snapshots,
//!    and the WAL removes each of these segments or fills it with zeros.
//!
//! Invariant: an erasure drops an entry only as `compaction` always does, after a durable snapshot covers it.
//! Its progress is not stored, because a state machine repeats its request when it is restored.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use openraft::{LogIdOptionExt, async_runtime::WatchReceiver};
use tokio::time;

use crate::{node::Node, open_groups::OpenGroups, replica::Replica};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The delay grows with the snapshots, so that consecutive erasures write at most this much on average.
const MAX_SNAPSHOT_BYTES_PER_SECOND: u64 = 8 * 1024 * 1024;

/// `quarantined_names` are the files that the node kept at its start because a replica was stale.
pub(crate) async fn erase_deleted_data(
    node: Arc<Node>,
    groups: Arc<OpenGroups>,
    mut quarantined_names: Vec<String>,
) {
    loop {
        time::sleep_until(node.get_next_tick(POLL_INTERVAL)).await;
        let replicas = groups.list_replicas();
        if replicas.iter().filter(|replica| take_erasure_request(replica)).count() == 0 {
            continue;
        }
        let snapshot_bytes: u64 =
            replicas.into_iter().map(|replica| replica.estimate_permanent_bytes()).sum();
        let first_clean_number = node.wal.start_clean_segment().await;
        let pacing_delay = Duration::from_secs(snapshot_bytes / MAX_SNAPSHOT_BYTES_PER_SECOND);
        time::sleep(node.config.erasure_delay + pacing_delay).await;
        node.wal.expire_segments_before(first_clean_number);
        if !quarantined_names.is_empty() && !is_recovery_pending(&node, &groups) {
            quarantined_names = remove_files(&node, quarantined_names).await;
        }
    }
}

fn take_erasure_request(replica: &Replica) -> bool {
    // A relocation may have copied deleted data out of the segments that an earlier erasure expired.
    let has_applied_copy = replica.get_raft().is_ok_and(|raft| {
        let applied_count = raft.data_metrics().borrow_watched().last_applied.next_index();
        replica.log.first_relocated_index.lock().take_if(|index| *index < applied_count).is_some()
    });
    let request = replica.application.with_application(|it| Ok(it.take_erasure_request()));
    // The state machine never sees a truncated entry, so it cannot request the erasure of its data.
    let has_truncated_entries = replica.log.has_truncated_entries.swap(false, Ordering::Relaxed);
    has_applied_copy || has_truncated_entries || request.unwrap_or_default()
}

/// Returns whether an operator may still need the quarantined files.
fn is_recovery_pending(node: &Node, groups: &OpenGroups) -> bool {
    node.config.force_recovery.is_some()
        || !(groups.list_groups().iter())
            .all(|group| group.get_replica().is_ok_and(|replica| !replica.get_identity().is_stale))
}

/// Returns the names of the files that remain.
async fn remove_files(node: &Arc<Node>, mut names: Vec<String>) -> Vec<String> {
    let job_node = node.clone();
    let remove = move || {
        let Node { environment, config, .. } = &*job_node;
        names.retain(|name| {
            let result = environment.file_system.remove_file(&config.directory.join(name));
            result.is_err_and(|error| error.kind() != std::io::ErrorKind::NotFound)
        });
        names
    };
    node.environment.run_blocking(remove).await
}
