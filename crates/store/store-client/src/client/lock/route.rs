//! What a node knows about the committer of one branch. It affects only where writes run.

use std::time::Duration;

use pagefork_protocol::forwarding::{COMMITTER_EXPIRY, COMMITTER_TIMEOUT};
use pagefork_types::{NodeId, TimelineId};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

/// A committer counts the writes of each node for at least this long and this many writes.
const COUNTING_DURATION: Duration = Duration::from_secs(1);
const MIN_COUNTED_WRITES: u32 = 8;

#[derive(Default)]
pub(super) struct WriteRoute {
    /// Another node, and when it was last known to be the committer.
    committer: Option<(RemoteCommitter, Instant)>,
    /// When a committer that other nodes use was last unreachable.
    bypass_time: Option<Instant>,
    probe_time: Option<Instant>,
    /// `None` until a write is forwarded to this node.
    write_counts: Option<WriteCounts>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct RemoteCommitter {
    pub node_id: NodeId,
    pub timeline_id: TimelineId,
}

struct WriteCounts {
    start_time: Instant,
    total_count: u32,
    by_sender: FxHashMap<NodeId, u32>,
}

impl WriteRoute {
    pub fn get_committer(&self) -> Option<RemoteCommitter> {
        let (committer, time) = self.committer?;
        (time.elapsed() < COMMITTER_EXPIRY).then_some(committer)
    }

    pub fn get_committer_id(&self) -> Option<NodeId> {
        self.get_committer().map(|committer| committer.node_id)
    }

    pub fn set_committer(&mut self, node_id: NodeId, timeline_id: TimelineId) {
        self.committer = Some((RemoteCommitter { node_id, timeline_id }, Instant::now()));
        self.write_counts = None;
    }

    /// Has no effect if the committer is no longer `previous`. `None` names this node.
    pub fn replace_committer(&mut self, previous: RemoteCommitter, node_id: Option<NodeId>) {
        if self.committer.take_if(|(committer, _)| *committer == previous).is_some()
            && let Some(node_id) = node_id
        {
            self.set_committer(node_id, previous.timeline_id);
        }
    }

    /// Makes this node's writers compete with `committer` for the lock, for `COMMITTER_EXPIRY`.
    pub fn bypass_committer(&mut self, committer: RemoteCommitter) {
        if self.committer.take_if(|(it, _)| *it == committer).is_some() {
            self.bypass_time = Some(Instant::now());
        }
    }

    pub fn is_bypassed(&self) -> bool {
        self.bypass_time.is_some_and(|time| time.elapsed() < COMMITTER_EXPIRY)
    }

    /// Returns `false` if another write has probed the committer recently.
    pub fn begin_probe(&mut self) -> bool {
        let is_due = self.probe_time.is_none_or(|time| time.elapsed() >= COMMITTER_TIMEOUT);
        if is_due {
            self.probe_time = Some(Instant::now());
        }
        is_due
    }

    pub fn count_own_write(&mut self) {
        if let Some(counts) = &mut self.write_counts {
            counts.total_count = counts.total_count.saturating_add(1);
        }
    }

    /// Returns whether over three quarters of the recent writes are from `sender_id`, which should then be
    /// the committer.
    pub fn count_forwarded_write(&mut self, sender_id: NodeId) -> bool {
        let counts = self.write_counts.get_or_insert_with(|| WriteCounts {
            start_time: Instant::now(),
            total_count: 0,
            by_sender: FxHashMap::default(),
        });
        counts.total_count = counts.total_count.saturating_add(1);
        *counts.by_sender.entry(sender_id).or_default() += 1;
        let is_complete = |counts: &mut WriteCounts| {
            counts.total_count >= MIN_COUNTED_WRITES
                && counts.start_time.elapsed() >= COUNTING_DURATION
        };
        (self.write_counts.take_if(is_complete)).is_some_and(|it| {
            u64::from(it.by_sender[&sender_id]) * 4 > u64::from(it.total_count) * 3
        })
    }
}
