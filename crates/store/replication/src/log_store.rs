//! One replica's Raft log, stored in the shared WAL.

use std::{
    fmt::Debug,
    io,
    ops::RangeBounds,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use openraft::{
    LogIdOptionExt, LogState, RaftLogReader,
    storage::{IOFlushed, RaftLogStorage},
};
use pagefork_types::{Error, Result, ensure};
use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

use crate::{
    generations::Generations,
    history::MembershipHistory,
    node::Node,
    raft_types::{Entry, LogId, Membership, Payload, RaftTypes, ReplicaId, Vote, create_log_id},
    wal::{self, HardState, LogContent, StoredEntry},
};

/// One append request carries entries until it has this size.
const MAX_APPEND_BYTES: usize = 1024 * 1024;
/// The number of consecutive syncs that an election can need after one replica has stored its vote.
const ELECTION_SYNC_COUNT: u32 = 3;
/// Bounds the delay of the next election during one sync that has stalled.
const STALLED_SYNC_TIMEOUT: Duration = Duration::from_secs(3);
/// Bounds that delay after consecutive slow syncs.
const MAX_ELECTION_SYNC_DURATION: Duration = Duration::from_secs(30);

pub(crate) struct LogStore {
    node: Arc<Node>,
    replica_id: ReplicaId,
    content: Mutex<LogContent>,
    /// `openraft`'s state machine worker outlives its shutdown, and must not take a discarded log for a short one.
    is_discarded: AtomicBool,
    /// Set when an entry that is read back fails its checksum.
    pub corruption: Mutex<Option<Error>>,
    /// Set when an entry cannot be read back.
    pub has_read_error: AtomicBool,
    /// The lowest index that [`Self::relocate_entries_before`] has copied. `erasure` resets it.
    pub first_relocated_index: Mutex<Option<u64>>,
    /// Set when unapplied entries leave the log. `erasure` resets it.
    pub has_truncated_entries: AtomicBool,
    /// Notified when the vote changes, and when the first entry of a term is applied.
    pub term_changed: Notify,
    /// Until this time, the election of the latest vote may be waiting for disks.
    election_sync_deadline: Mutex<Instant>,
    last_vote_sync_duration: Mutex<Duration>,
}

impl LogStore {
    pub fn new(node: Arc<Node>, replica_id: ReplicaId, content: LogContent) -> Arc<Self> {
        let (content, corruption) = (Mutex::new(content), Mutex::default());
        let (is_discarded, has_read_error, term_changed) = Default::default();
        Arc::new(Self {
            node,
            replica_id,
            content,
            is_discarded,
            corruption,
            has_read_error,
            first_relocated_index: Mutex::default(),
            has_truncated_entries: false.into(),
            term_changed,
            election_sync_deadline: Mutex::new(Instant::now()),
            last_vote_sync_duration: Mutex::default(),
        })
    }

    /// Returns the latest vote, which changes before any peer learns of the change.
    pub fn get_vote(&self) -> Option<Vote> {
        self.content.lock().state.vote
    }

    pub fn get_term(&self) -> u64 {
        self.get_vote().map_or(0, |vote| vote.leader_id.term)
    }

    pub fn get_generations(&self) -> Generations {
        self.content.lock().state.generations.clone()
    }

    pub fn get_generation(&self, replica_id: ReplicaId) -> u64 {
        self.content.lock().state.generations.get_generation(replica_id)
    }

    pub fn compute_generation_checksum(&self) -> u64 {
        self.content.lock().state.generations.compute_checksum()
    }

    /// Returns the stored generations if any of them is higher than in `generations`.
    pub fn find_higher_generations(&self, generations: &Generations) -> Option<Generations> {
        let stored_generations = &self.content.lock().state.generations;
        (!generations.covers_all(stored_generations)).then(|| stored_generations.clone())
    }

    /// The change is durable before any later vote or entry.
    pub fn merge_generations(&self, generations: &Generations) {
        let content = &mut *self.content.lock();
        if !content.state.generations.covers_all(generations)
            && !self.is_discarded.load(Ordering::Relaxed)
        {
            let mut state = content.state.clone();
            state.generations.merge_from(generations);
            self.node.wal.set_state(self.replica_id, content, state);
        }
    }

    pub fn get_last_log_id(&self) -> Option<LogId> {
        let content = self.content.lock();
        content
            .entries
            .last_key_value()
            .map(|(_, entry)| entry.log_id)
            .or(content.state.last_purged)
    }

    pub fn find_last_membership(&self) -> Option<Membership> {
        let content = self.content.lock();
        content.entries.values().rev().find_map(|entry| entry.membership.as_deref().cloned())
    }

    /// Adds the entries from `first_index` on to `history`, unless a snapshot has replaced some of them.
    pub fn extend_history(&self, history: &mut MembershipHistory, first_index: u64) {
        let content = self.content.lock();
        if content.state.last_purged.next_index() > first_index {
            return;
        }
        for (&index, entry) in content.entries.range(first_index..) {
            if let Some(membership) = &entry.membership {
                history.add_membership(index, membership);
            } else if let Some(time) = entry.recovery_time {
                history.add_recovery(time);
            }
        }
    }

    /// Returns the index of the last entry that lies in a segment before `segment_number`.
    pub fn find_last_index_before(&self, segment_number: u64) -> Option<u64> {
        let is_older = |entry: &&Arc<StoredEntry>| {
            entry.get_segment_number().is_some_and(|number| number < segment_number)
        };
        self.content
            .lock()
            .entries
            .values()
            .take_while(is_older)
            .last()
            .map(|entry| entry.log_id.index)
    }

    /// Returns whether an entry from `first_index` on lies in a segment before `segment_number`.
    pub fn has_entry_before(&self, first_index: u64, segment_number: u64) -> bool {
        (self.content.lock().entries.range(first_index..))
            .any(|(_, entry)| entry.get_segment_number().is_some_and(|it| it < segment_number))
    }

    pub fn compute_entry_bytes(&self) -> u64 {
        self.content.lock().entries.values().map(|entry| entry.size as u64).sum()
    }

    /// Appends the entries that lie in segments before `segment_number` to the WAL again, so that those
    /// segments can be recycled. The log does not change.
    pub async fn relocate_entries_before(&self, segment_number: u64) -> Result<()> {
        let is_older = |entry: &&Arc<StoredEntry>| {
            entry.get_segment_number().is_some_and(|number| number < segment_number)
        };
        let old_entries: Vec<_> =
            self.content.lock().entries.values().filter(is_older).cloned().collect();
        for chunk in old_entries.chunk_by(|a, b| a.get_segment_number() == b.get_segment_number()) {
            let job_chunk = chunk.to_vec();
            let read = move || wal::read_entries(&job_chunk);
            let entries = self.node.environment.run_blocking(read).await?;
            self.node.wal.check_writable()?;
            {
                let content = &mut *self.content.lock();
                // Raft may have purged or replaced an entry during the read.
                let is_current = |old_entry: &Arc<StoredEntry>| {
                    let entry = content.entries.get(&old_entry.log_id.index);
                    entry.is_some_and(|entry| Arc::ptr_eq(entry, old_entry))
                };
                let entries: Vec<_> = (entries.into_iter().zip(chunk))
                    .filter_map(|(entry, old_entry)| is_current(old_entry).then_some(entry))
                    .collect();
                let mut first_index = self.first_relocated_index.lock();
                *first_index = entries.iter().map(|it| it.log_id.index).chain(*first_index).min();
                self.node.wal.append_entries(self.replica_id, content, entries, || {});
            }
            self.node.wal.flush().await;
        }
        Ok(())
    }

    /// Fails if entries are missing between the snapshot that ends at `snapshot_log_id` and the end of
    /// the log.
    pub fn check_continuity(&self, snapshot_log_id: Option<LogId>) -> Result<()> {
        let content = self.content.lock();
        let first_index = snapshot_log_id.next_index();
        ensure!(
            content.state.last_purged.next_index() <= first_index
                && is_consecutive(&content, first_index),
            Corrupt,
            "entries are missing after the snapshot, which has {first_index} entries"
        );
        Ok(())
    }

    /// Drops the entries that do not connect to the snapshot that ends at `snapshot_log_id`. They
    /// remain after a crash during the installation of a snapshot, and after corruption.
    pub fn align_with_snapshot(&self, snapshot_log_id: Option<LogId>) {
        let is_continuous = self.check_continuity(snapshot_log_id).is_ok();
        let content = &mut *self.content.lock();
        let overlapping_log_id =
            snapshot_log_id.and_then(|id| content.entries.get(&id.index)).map(|entry| entry.log_id);
        if !is_continuous || overlapping_log_id.is_some_and(|id| Some(id) != snapshot_log_id) {
            self.node.wal.truncate_log(self.replica_id, content, 0);
            content.last_committed = None;
        }
        let has_prefix = snapshot_log_id.is_some_and(|id| content.entries.contains_key(&id.index))
            && is_consecutive(content, content.state.last_purged.next_index());
        if !has_prefix && content.state.last_purged != snapshot_log_id {
            let state = HardState { last_purged: snapshot_log_id, ..content.state.clone() };
            self.node.wal.set_state(self.replica_id, content, state);
        }
    }

    pub async fn write_vote(&self, vote: Vote) {
        {
            let content = &mut *self.content.lock();
            let state = HardState { vote: Some(vote), ..content.state.clone() };
            self.node.wal.set_state(self.replica_id, content, state);
        }
        self.term_changed.notify_one();
        let start_time = Instant::now();
        let expected_duration = *self.last_vote_sync_duration.lock() * ELECTION_SYNC_COUNT;
        *self.election_sync_deadline.lock() =
            start_time + expected_duration.clamp(STALLED_SYNC_TIMEOUT, MAX_ELECTION_SYNC_DURATION);
        self.node.wal.flush().await;
        // A single slow sync does not predict the next ones, so the shorter of the last two counts.
        let duration = start_time.elapsed();
        let last_duration = std::mem::replace(&mut *self.last_vote_sync_duration.lock(), duration);
        let delay =
            (duration.min(last_duration) * ELECTION_SYNC_COUNT).min(MAX_ELECTION_SYNC_DURATION);
        *self.election_sync_deadline.lock() = Instant::now() + delay;
    }

    pub fn is_election_sync_pending(&self) -> bool {
        Instant::now() < *self.election_sync_deadline.lock()
    }

    /// Appends an entry without a leader. Raft must not be running.
    pub async fn write_entry(&self, term: u64, payload: Payload) {
        let log_id = create_log_id(term, self.get_last_log_id().next_index());
        let entry = Entry { log_id, payload };
        self.node.wal.append_entries(self.replica_id, &mut self.content.lock(), [entry], || {});
        self.node.wal.flush().await;
    }

    pub fn discard_entries(&self) {
        self.is_discarded.store(true, Ordering::Relaxed);
        self.node.wal.discard_log(self.replica_id, &mut self.content.lock());
    }

    /// Returns the entries in `range`, and stops after the one that reaches `max_bytes`.
    async fn read_range(
        self: &Arc<Self>,
        range: impl RangeBounds<u64>,
        max_bytes: usize,
    ) -> io::Result<Vec<Entry>> {
        let mut total_bytes = 0;
        let stored_entries: Vec<_> = (self.content.lock().entries.range(range))
            .map(|(_, entry)| entry.clone())
            .take_while(|entry| {
                total_bytes += entry.size;
                total_bytes - entry.size < max_bytes
            })
            .collect();
        if self.is_discarded.load(Ordering::Relaxed) {
            return Err(io::Error::other(format!("replica_id={} was removed", self.replica_id)));
        }
        if let Some(entries) = stored_entries.iter().map(|entry| entry.get_cached_entry()).collect()
        {
            return Ok(entries);
        }
        let read = move || wal::read_entries(&stored_entries);
        self.node.environment.run_blocking(read).await.map_err(|error| {
            if wal::is_corrupt(&error) {
                *self.corruption.lock() = Some(error.clone());
            } else {
                self.has_read_error.store(true, Ordering::Relaxed);
            }
            io::Error::other(error)
        })
    }
}

/// Returns whether the entries from `first_index` on have no gap.
fn is_consecutive(content: &LogContent, first_index: u64) -> bool {
    let indexes = content.entries.range(first_index..).map(|(index, _)| *index);
    indexes.zip(first_index..).all(|(index, expected_index)| index == expected_index)
}

impl RaftLogReader<RaftTypes> for Arc<LogStore> {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        self.read_range(range, usize::MAX).await
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        self.read_range(start..end, MAX_APPEND_BYTES).await
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.get_vote())
    }
}

impl RaftLogStorage<RaftTypes> for Arc<LogStore> {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<RaftTypes>> {
        let last_purged_log_id = self.content.lock().state.last_purged;
        Ok(LogState { last_purged_log_id, last_log_id: self.get_last_log_id() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.write_vote(*vote).await;
        Ok(())
    }

    /// The position is stored with the next entry. It only lets a restart apply entries earlier.
    async fn save_committed(&mut self, last_committed: Option<LogId>) -> io::Result<()> {
        self.content.lock().last_committed = last_committed;
        Ok(())
    }

    async fn read_committed(&mut self) -> io::Result<Option<LogId>> {
        let content = self.content.lock();
        Ok(content.last_committed.filter(|log_id| {
            content.entries.get(&log_id.index).is_some_and(|entry| entry.log_id == *log_id)
        }))
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<RaftTypes>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let on_synced = move || callback.io_completed(Ok(()));
        self.node.wal.append_entries(self.replica_id, &mut self.content.lock(), entries, on_synced);
        Ok(())
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        let index = last_log_id.next_index();
        self.node.wal.truncate_log(self.replica_id, &mut self.content.lock(), index);
        self.has_truncated_entries.store(true, Ordering::Relaxed);
        Ok(())
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        let content = &mut *self.content.lock();
        let state = HardState { last_purged: Some(log_id), ..content.state.clone() };
        self.node.wal.set_state(self.replica_id, content, state);
        Ok(())
    }
}
