//! Takes snapshots and purges entries, so that the WAL holds only a window of recent bytes.
//!
//! One rule serves busy and idle groups: an entry that falls out of the window is purged, after a
//! snapshot if none covers it. Each group thus takes at most one snapshot per window, and one more
//! after its state has shrunk, because the window grows with the snapshots. `erasure` and `scrubbing` can
//! expire segments before they leave the window.
//!
//! A group with an empty member list may never have a quorum again, and a replica that waits to rejoin runs
//! no Raft. Neither can purge, nor can a replica that does not learn whether its entries are committed.
//! Their expired entries are copied to the end of the WAL instead.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use openraft::{LogIdOptionExt, async_runtime::WatchReceiver};
use pagefork_types::Result;
use tokio::time::Instant;

use crate::{
    background_io::DISK_RETRY_DELAY,
    node::Node,
    open_groups::OpenGroups,
    raft_types::ReplicaId,
    replica::{Raft, Replica, convert_raft_error},
    snapshot_store::RECEIVING_EXTENSION,
};

/// The window's size relative to all snapshots. Its inverse bounds the writes that snapshots add.
const WAL_BYTES_PER_SNAPSHOT_BYTE: u64 = 3;
const COMPACTION_INTERVAL: Duration = Duration::from_millis(250);
/// A group whose snapshot takes longer no longer delays the others.
const SNAPSHOT_WAIT_TIMEOUT: Duration = Duration::from_secs(10);
/// A follower that needs expired entries for this long gets a snapshot instead.
const PURGE_TIMEOUT: Duration = Duration::from_secs(2);
const RELOCATION_TIMEOUT: Duration = Duration::from_secs(10);
/// A state that shrinks for a shorter time, as under a steady load, causes no snapshot.
const OVERSIZED_SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(20);
/// A snapshot transfer without a chunk for this long is abandoned.
const TRANSFER_IDLE_TIMEOUT: Duration = Duration::from_secs(40);

pub(crate) async fn compact_logs(node: Arc<Node>, groups: Arc<OpenGroups>) {
    let mut oversized_since = BTreeMap::new();
    loop {
        tokio::time::sleep(COMPACTION_INTERVAL).await;
        let replicas = groups.list_replicas();
        oversized_since = request_smaller_snapshots(&replicas, &oversized_since);
        let snapshots = replicas.iter().filter_map(|replica| replica.snapshots.get_current());
        let snapshot_bytes: u64 = snapshots.map(|snapshot| snapshot.length).sum();
        let window_bytes =
            node.config.min_wal_retention_bytes.max(WAL_BYTES_PER_SNAPSHOT_BYTE * snapshot_bytes);
        // A disk that is low on space gives up the window, so that its segments can be reused.
        let window_bytes = if node.is_space_low() { 0 } else { window_bytes };
        node.wal.release_unneeded_segments();
        let first_segment_number = node.wal.find_window_start(window_bytes);
        for replica in replicas {
            remove_abandoned_transfer(&replica).await;
            if let Err(error) = compact_log(&replica, first_segment_number).await {
                tracing::debug!(%error, group_id = replica.group_id, "cannot compact the log");
            }
        }
        // On a full disk, only further compaction lets the copy finish.
        let _ =
            tokio::time::timeout(RELOCATION_TIMEOUT, relocate_inactive_logs(&node, &groups)).await;
    }
}

async fn remove_abandoned_transfer(replica: &Replica) {
    let is_idle = |time: &mut Instant| time.elapsed() >= TRANSFER_IDLE_TIMEOUT;
    let Ok(mut incoming_snapshot) = replica.incoming_snapshot.try_lock() else { return };
    if replica.snapshots.last_chunk_time.lock().take_if(is_idle).is_some() {
        incoming_snapshot.take();
        replica.snapshots.remove_partial(RECEIVING_EXTENSION).await;
    }
}

/// Takes and returns the time since which each replica has had an oversized snapshot.
fn request_smaller_snapshots(
    replicas: &[Arc<Replica>],
    start_times: &BTreeMap<ReplicaId, Instant>,
) -> BTreeMap<ReplicaId, Instant> {
    let mut next_start_times = BTreeMap::new();
    for replica in replicas.iter().filter(|replica| replica.has_oversized_snapshot()) {
        let start_time = start_times.get(&replica.id).copied().unwrap_or_else(Instant::now);
        if start_time.elapsed() >= OVERSIZED_SNAPSHOT_TIMEOUT {
            replica.snapshots.needs_rebuild.store(true, Ordering::Relaxed);
        } else {
            next_start_times.insert(replica.id, start_time);
        }
    }
    next_start_times
}

async fn relocate_inactive_logs(node: &Node, groups: &OpenGroups) {
    let min_window_start = node.wal.find_window_start(node.config.min_wal_retention_bytes);
    let replicas: Vec<_> = (groups.list_groups().iter())
        .filter_map(|group| {
            let replica = group.get_replica().ok()?;
            // Every replica waits after a restart, and its copies must not take the WAL's last space.
            let is_waiting = replica.get_raft().is_err() && !node.is_space_low();
            let has_expired_tail = replica.get_raft().is_ok_and(|raft| {
                let first_index = raft.data_metrics().borrow_watched().last_applied.next_index();
                replica.log.has_entry_before(first_index, min_window_start)
            });
            (is_waiting || has_expired_tail || group.members.borrow().is_empty()).then_some(replica)
        })
        .collect();
    // The window grows with these logs, so that their copies never make each other expire.
    let entry_bytes: u64 = replicas.iter().map(|replica| replica.log.compute_entry_bytes()).sum();
    let window_bytes =
        node.config.min_wal_retention_bytes.max(WAL_BYTES_PER_SNAPSHOT_BYTE * entry_bytes);
    let first_segment_number = node.wal.find_window_start(window_bytes);
    for replica in replicas {
        if let Err(error) = replica.log.relocate_entries_before(first_segment_number).await {
            tracing::debug!(%error, group_id = replica.group_id, "cannot relocate the log");
        }
    }
}

async fn compact_log(replica: &Replica, first_segment_number: u64) -> Result<()> {
    let last_expired_index = replica.log.find_last_index_before(first_segment_number);
    let needs_rebuild = replica.snapshots.needs_rebuild.load(Ordering::Relaxed);
    if last_expired_index.is_none() && !needs_rebuild {
        return Ok(());
    }
    let raft = replica.get_raft()?;
    let (snapshot_log_id, last_applied) = {
        let metrics = raft.data_metrics();
        let metrics = metrics.borrow_watched();
        (metrics.snapshot, metrics.last_applied)
    };
    let is_uncovered = last_expired_index > snapshot_log_id.index();
    if needs_rebuild || (is_uncovered && last_applied > snapshot_log_id) {
        let failure = replica.snapshots.build_failed.notified();
        raft.trigger().snapshot().await.map_err(convert_raft_error)?;
        let mut progress = raft.watch_snapshot_progress();
        let wait = progress.wait_until_ge(&last_applied);
        tokio::select! {
            biased;
            () = failure => tokio::time::sleep(DISK_RETRY_DELAY).await,
            _ = tokio::time::timeout(SNAPSHOT_WAIT_TIMEOUT, wait) => {}
        }
    }
    let Some(index) = last_expired_index else { return Ok(()) };
    cancel_appends_that_delay_purge(replica, &raft, index);
    raft.trigger().purge_log(index).await.map_err(convert_raft_error)
}

/// A leader purges no entry while an append of it is in flight, which on a stalled disk is for ever.
fn cancel_appends_that_delay_purge(replica: &Replica, raft: &Raft, last_expired_index: u64) {
    let metrics = raft.metrics().borrow_watched().clone();
    let Some(purgeable_index) = metrics.snapshot.index().min(Some(last_expired_index)) else {
        return;
    };
    let mut pending_purge = replica.pending_purge.lock();
    pending_purge.take_if(|(index, _)| metrics.purged.index() >= Some(*index));
    let (index, request_time) = *pending_purge.get_or_insert((purgeable_index, Instant::now()));
    if request_time.elapsed() >= PURGE_TIMEOUT {
        let followers = metrics.replication.into_iter().flatten();
        let lagging_followers = followers.filter(|(_, matched)| matched.index() <= Some(index));
        replica.cancelled_followers.send_replace(lagging_followers.map(|(id, _)| id).collect());
    }
}
