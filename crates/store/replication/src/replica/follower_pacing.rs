//! Delays the entries of the followers that a busy group's quorum does not need.
//!
//! The *fast* followers and the leader are a quorum. Every other follower receives several entries in one
//! request, and syncs them together. It replaces a fast follower as soon as a commit is late. Only the
//! timing of requests changes, so safety does not depend on this module.

use std::{
    collections::VecDeque,
    sync::atomic::{AtomicUsize, Ordering},
    time::Duration,
};

use openraft::raft::AppendEntriesRequest;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::raft_types::{LogId, RaftTypes, ReplicaId, get_entry_size};

/// The longest delay of an entry.
const MAX_DELAY: Duration = Duration::from_millis(25);
/// Entries of this total size are sent at once, so a bulk load is not delayed.
const MAX_DELAYED_BYTES: usize = 192 * 1024;
/// A commit is late after twice the delayed follower's own response time, and at least after this.
const MIN_COMMIT_TIMEOUT: Duration = Duration::from_millis(2);
/// A group is busy while its proposals find this many commands in flight on average, with their own.
const MIN_BUSY_COMMAND_COUNT: usize = 3;
/// The number of samples that a moving average covers.
const AVERAGE_SAMPLE_COUNT: usize = 8;

/// The state that a leader's proposer and its pipelines share.
#[derive(Default)]
pub(crate) struct FollowerPacing {
    /// The moving average of the commands in flight, times `AVERAGE_SAMPLE_COUNT`.
    command_count_sum: AtomicUsize,
    /// The most recently promoted follower is first.
    fast_ids: Mutex<Vec<ReplicaId>>,
}

impl FollowerPacing {
    /// Only the proposer's task calls this.
    pub fn record_entry(&self, commands_in_flight: usize) {
        let sum = self.command_count_sum.load(Ordering::Relaxed);
        let sample = commands_in_flight.min(2 * MIN_BUSY_COMMAND_COUNT);
        self.command_count_sum.store(sum - sum / AVERAGE_SAMPLE_COUNT + sample, Ordering::Relaxed);
    }

    pub fn is_delayed(&self, replica_id: ReplicaId) -> bool {
        self.command_count_sum.load(Ordering::Relaxed)
            >= MIN_BUSY_COMMAND_COUNT * AVERAGE_SAMPLE_COUNT
            && !self.fast_ids.lock().contains(&replica_id)
    }

    /// Makes the voter `replica_id` a fast follower, in place of the one that was promoted first.
    pub fn promote_follower(&self, replica_id: ReplicaId, voter_count: usize) {
        let mut fast_ids = self.fast_ids.lock();
        fast_ids.retain(|&id| id != replica_id);
        fast_ids.insert(0, replica_id);
        fast_ids.truncate(voter_count / 2);
    }
}

/// One follower's unsent entries, merged into one request.
#[derive(Default)]
pub(super) struct DelayedEntries {
    request: Option<AppendEntriesRequest<RaftTypes>>,
    size_bytes: usize,
    first_entry_time: Option<Instant>,
    /// The last log ID and the time of each merged request that is not committed yet, oldest first.
    uncommitted_requests: VecDeque<(Option<LogId>, Instant)>,
    average_response_time: Duration,
}

impl DelayedEntries {
    /// Returns whether `request` continues the unsent entries, as `add_request` requires.
    pub fn can_merge(&self, request: &AppendEntriesRequest<RaftTypes>) -> bool {
        self.request.as_ref().is_none_or(|delayed| {
            delayed.vote == request.vote && delayed.last_log_id() == request.prev_log_id
        })
    }

    pub fn add_request(&mut self, request: AppendEntriesRequest<RaftTypes>, now: Instant) {
        self.size_bytes += request.entries.iter().map(get_entry_size).sum::<usize>();
        self.first_entry_time.get_or_insert(now);
        self.uncommitted_requests.push_back((request.last_log_id(), now));
        match &mut self.request {
            Some(delayed) => {
                delayed.leader_commit = request.leader_commit;
                delayed.entries.extend(request.entries);
            }
            None => self.request = Some(request),
        }
    }

    pub fn is_full(&self) -> bool {
        self.size_bytes >= MAX_DELAYED_BYTES
    }

    pub fn record_commit(&mut self, committed_id: Option<LogId>) {
        while self.uncommitted_requests.pop_front_if(|(id, _)| *id <= committed_id).is_some() {}
    }

    pub fn record_response_time(&mut self, response_time: Duration) {
        let sample_count = AVERAGE_SAMPLE_COUNT as u32;
        self.average_response_time =
            (self.average_response_time * (sample_count - 1) + response_time) / sample_count;
    }

    /// Returns the time from which the commit of an unsent entry is late.
    pub fn get_commit_deadline(&self) -> Option<Instant> {
        let timeout = (self.average_response_time * 2).clamp(MIN_COMMIT_TIMEOUT, MAX_DELAY);
        self.uncommitted_requests.front().map(|&(_, time)| time + timeout)
    }

    /// Returns `None` if there is no unsent request.
    pub fn get_send_time(&self) -> Option<Instant> {
        let send_time = self.first_entry_time? + MAX_DELAY;
        Some(self.get_commit_deadline().map_or(send_time, |deadline| deadline.min(send_time)))
    }

    /// Returns the merged request and the size of its entries.
    pub fn take_request(&mut self) -> Option<(AppendEntriesRequest<RaftTypes>, usize)> {
        self.first_entry_time = None;
        self.uncommitted_requests.clear();
        Some((self.request.take()?, std::mem::take(&mut self.size_bytes)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_only_the_followers_outside_a_busy_quorum() {
        let pacing = FollowerPacing::default();
        let list_delayed_ids = || Vec::from_iter((1..=4).filter(|&id| pacing.is_delayed(id)));
        [1, 2, 3, 3].into_iter().for_each(|id| pacing.promote_follower(id, 5));
        (0..20).for_each(|_| pacing.record_entry(1000));
        assert_eq!(list_delayed_ids(), [1, 4]);
        (0..20).for_each(|_| pacing.record_entry(1));
        assert!(list_delayed_ids().is_empty());
    }
}
