//! The HTTP streams that stay on this node between requests.
//!
//! Invariants: a ticket is accepted once, except for a rollback, and a stream has at most one user. A stream
//! whose lease is dropped is gone.

use std::{cmp::Reverse, sync::Arc};

use hashlink::LruCache;
use pagefork_sqlite::{SqlError, SqlResult};
use pagefork_types::TenantId;
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::limits::{
    LOCK_IDLE_TIMEOUT, MAX_IDLE_PINNED_STREAMS, PINNED_STREAM_IDLE_TIMEOUT,
    TRANSACTION_IDLE_TIMEOUT,
};

/// Admits the next request of a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamTicket {
    /// Random, so that a restarted node does not reuse it.
    stream_id: u64,
    sequence_number: u64,
}

const MAX_TOMBSTONE_COUNT: usize = 65_536;

pub struct PinnedStreams<T> {
    entries: Mutex<FxHashMap<u64, Entry<T>>>,
    /// Of the streams that ended last. Locked only while `entries` is.
    tombstones: Mutex<LruCache<u64, Tombstone>>,
}

pub enum StreamLookup<T> {
    Found(T, Lease<T>),
    /// The stream was dropped, and no request since the ticket was issued could commit.
    Expired,
    /// An earlier request may have committed the stream's transaction.
    Unknown,
    /// The stream was dropped, and a request that could commit has used the ticket or a later one.
    Reused(SqlError),
}

#[derive(Clone, Copy)]
struct Tombstone {
    sequence_number: u64,
    first_uncommitted_number: u64,
    was_idle: bool,
}

impl StreamTicket {
    fn check_sequence_number(self, expected_number: u64) -> SqlResult<()> {
        if self.sequence_number == expected_number {
            return Ok(());
        }
        let message = "the baton was already used, by a request that may have been applied; send \
                       that of the last response";
        Err(SqlError::Sql { code: "BATON_REUSED", message: message.into() })
    }
}

struct Entry<T> {
    tenant_id: TenantId,
    sequence_number: u64,
    /// No request with this sequence number or a later one could commit a transaction.
    first_uncommitted_number: u64,
    state: EntryState<T>,
}

enum EntryState<T> {
    Leased(LeaseSignals),
    Idle { stream: Box<T>, is_in_transaction: bool, since: Instant },
}

/// A cursor sends its baton before it has finished, so the next request can arrive during a lease.
#[derive(Clone, Default)]
struct LeaseSignals {
    next_request_arrived: CancellationToken,
    lease_ended: CancellationToken,
}

/// The right to use a stream during one request.
pub struct Lease<T> {
    streams: Arc<PinnedStreams<T>>,
    pub next_ticket: StreamTicket,
    signals: LeaseSignals,
    is_returned: bool,
}

impl<T> Default for PinnedStreams<T> {
    fn default() -> Self {
        Self { entries: Mutex::default(), tombstones: LruCache::new(MAX_TOMBSTONE_COUNT).into() }
    }
}

impl<T> PinnedStreams<T> {
    /// Registers a stream that the caller holds.
    pub fn register_stream(self: &Arc<Self>, tenant_id: TenantId) -> Lease<T> {
        let ticket = StreamTicket { stream_id: rand::random(), sequence_number: 0 };
        let lease = self.create_lease(ticket);
        let state = EntryState::Leased(lease.signals.clone());
        self.entries.lock().insert(
            ticket.stream_id,
            Entry { tenant_id, sequence_number: 0, first_uncommitted_number: 0, state },
        );
        lease
    }

    /// `is_rollback` says whether the request only rolls back, and its client may have no later ticket.
    pub async fn take_stream(
        self: &Arc<Self>,
        ticket: StreamTicket,
        is_rollback: impl Fn() -> bool,
    ) -> SqlResult<StreamLookup<T>> {
        loop {
            let signals = {
                let mut entries = self.entries.lock();
                let Some(entry) = entries.get_mut(&ticket.stream_id) else {
                    let tombstone = self.tombstones.lock().peek(&ticket.stream_id).copied();
                    let Some(tombstone) = tombstone else { return Ok(StreamLookup::Unknown) };
                    let uncommitted_numbers =
                        tombstone.first_uncommitted_number..tombstone.sequence_number;
                    if uncommitted_numbers.contains(&ticket.sequence_number) {
                        return Ok(StreamLookup::Expired);
                    }
                    if let Err(error) = ticket.check_sequence_number(tombstone.sequence_number) {
                        return Ok(StreamLookup::Reused(error));
                    }
                    return Ok(match tombstone.was_idle {
                        true => StreamLookup::Expired,
                        false => StreamLookup::Unknown,
                    });
                };
                if let Err(error) = ticket.check_sequence_number(entry.sequence_number)
                    && !is_rollback()
                {
                    return Err(error);
                }
                match std::mem::replace(&mut entry.state, EntryState::Leased(Default::default())) {
                    EntryState::Leased(signals) => {
                        entry.state = EntryState::Leased(signals.clone());
                        signals
                    }
                    EntryState::Idle { stream, .. } => {
                        entry.sequence_number += 1;
                        let sequence_number = entry.sequence_number;
                        let lease = self.create_lease(StreamTicket { sequence_number, ..ticket });
                        entry.state = EntryState::Leased(lease.signals.clone());
                        return Ok(StreamLookup::Found(*stream, lease));
                    }
                }
            };
            signals.next_request_arrived.cancel();
            signals.lease_ended.cancelled().await;
        }
    }

    fn remove_entry(
        &self,
        entries: &mut FxHashMap<u64, Entry<T>>,
        stream_id: u64,
    ) -> Option<Entry<T>> {
        let entry = entries.remove(&stream_id)?;
        let was_idle = matches!(entry.state, EntryState::Idle { .. });
        let Entry { sequence_number, first_uncommitted_number, .. } = entry;
        let tombstone = Tombstone { sequence_number, first_uncommitted_number, was_idle };
        self.tombstones.lock().insert(stream_id, tombstone);
        Some(entry)
    }

    fn create_lease(self: &Arc<Self>, next_ticket: StreamTicket) -> Lease<T> {
        Lease {
            streams: self.clone(),
            next_ticket,
            signals: Default::default(),
            is_returned: false,
        }
    }

    pub fn remove_idle_streams(&self, should_remove: impl Fn(&T) -> bool) {
        let entries = self.entries.lock();
        let stream_ids: Vec<_> = (entries.iter())
            .filter(|(_, entry)| {
                matches!(&entry.state, EntryState::Idle { stream, .. } if should_remove(stream))
            })
            .map(|(&stream_id, _)| stream_id)
            .collect();
        self.remove_streams(entries, &stream_ids);
    }

    /// Drops the streams that have timed out, and each tenant's least recently used streams outside
    /// a transaction beyond [`MAX_IDLE_PINNED_STREAMS`]. Passes each transaction that has been idle
    /// for [`LOCK_IDLE_TIMEOUT`] to `release_lock`.
    pub fn remove_expired_streams(&self, release_lock: impl Fn(&mut T)) {
        let now = Instant::now();
        let (mut expired_ids, mut evictable_streams) = (Vec::new(), Vec::new());
        let mut entries = self.entries.lock();
        for (&stream_id, entry) in entries.iter_mut() {
            let EntryState::Idle { ref mut stream, is_in_transaction, since } = entry.state else {
                continue;
            };
            let timeout = if is_in_transaction {
                TRANSACTION_IDLE_TIMEOUT
            } else {
                PINNED_STREAM_IDLE_TIMEOUT
            };
            if now >= since + timeout {
                expired_ids.push(stream_id);
            } else if !is_in_transaction {
                evictable_streams.push((entry.tenant_id, Reverse(since), stream_id));
            } else if now >= since + LOCK_IDLE_TIMEOUT {
                release_lock(stream);
            }
        }
        evictable_streams.sort_unstable();
        for tenant_streams in evictable_streams.chunk_by(|left, right| left.0 == right.0) {
            expired_ids
                .extend(tenant_streams.iter().skip(MAX_IDLE_PINNED_STREAMS).map(|key| key.2));
        }
        self.remove_streams(entries, &expired_ids);
    }

    fn remove_streams(
        &self,
        mut entries: MutexGuard<'_, FxHashMap<u64, Entry<T>>>,
        stream_ids: &[u64],
    ) {
        let removed_entries: Vec<_> =
            stream_ids.iter().map(|&id| self.remove_entry(&mut entries, id)).collect();
        // Dropping a stream rolls back its transaction, which must not happen under the lock.
        drop(entries);
        drop(removed_entries);
    }
}

impl<T> Lease<T> {
    /// Returns a token that is cancelled when a request presents `next_ticket` during this lease.
    pub fn subscribe_to_next_request(&self) -> CancellationToken {
        self.signals.next_request_arrived.clone()
    }

    /// Must precede the first statement of a request that can commit a transaction.
    pub fn record_possible_commit(&self) {
        let StreamTicket { stream_id, sequence_number } = self.next_ticket;
        let mut entries = self.streams.entries.lock();
        entries.get_mut(&stream_id).expect("a lease has an entry").first_uncommitted_number =
            sequence_number;
    }

    pub fn return_stream(mut self, stream: T, is_in_transaction: bool) {
        let state =
            EntryState::Idle { stream: Box::new(stream), is_in_transaction, since: Instant::now() };
        let mut entries = self.streams.entries.lock();
        entries.get_mut(&self.next_ticket.stream_id).expect("a lease has an entry").state = state;
        self.is_returned = true;
    }
}

impl<T> Drop for Lease<T> {
    fn drop(&mut self) {
        if !self.is_returned {
            self.streams.remove_entry(&mut self.streams.entries.lock(), self.next_ticket.stream_id);
        }
        self.signals.lease_ended.cancel();
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Duration, advance};

    use super::*;

    type Streams = Arc<PinnedStreams<()>>;

    fn add_stream(streams: &Streams, tenant_id: u64, is_in_transaction: bool) -> StreamTicket {
        let lease = streams.register_stream(TenantId(tenant_id));
        let ticket = lease.next_ticket;
        lease.return_stream((), is_in_transaction);
        ticket
    }

    fn has_stream(streams: &Streams, ticket: StreamTicket) -> bool {
        streams.remove_expired_streams(|()| {});
        streams.entries.lock().contains_key(&ticket.stream_id)
    }

    #[tokio::test(start_paused = true)]
    async fn expire_idle_streams() {
        let streams = Streams::default();
        let (transaction, other) = (add_stream(&streams, 1, true), add_stream(&streams, 1, false));
        advance(Duration::from_secs(60)).await;
        assert!(has_stream(&streams, transaction));
        advance(TRANSACTION_IDLE_TIMEOUT).await;
        assert!(!has_stream(&streams, transaction));
        assert!(matches!(
            streams.take_stream(transaction, || false).await,
            Ok(StreamLookup::Expired)
        ));
        assert!(has_stream(&streams, other));
        advance(PINNED_STREAM_IDLE_TIMEOUT).await;
        assert!(!has_stream(&streams, other));
    }

    #[tokio::test(start_paused = true)]
    async fn evict_oldest_stream_of_same_tenant_outside_transaction() {
        let streams = Streams::default();
        let tickets = [(1, false), (1, true), (2, false)].map(|(tenant_id, is_in_transaction)| {
            add_stream(&streams, tenant_id, is_in_transaction)
        });
        advance(Duration::from_secs(1)).await;
        for _ in 0..MAX_IDLE_PINNED_STREAMS {
            add_stream(&streams, 1, false);
        }
        assert_eq!(tickets.map(|ticket| has_stream(&streams, ticket)), [false, true, true]);
    }

    #[tokio::test]
    async fn admit_one_of_two_requests_that_wait_for_a_lease() {
        let streams = Streams::default();
        let lease = streams.register_stream(TenantId(1));
        let ticket = lease.next_ticket;
        let finish_cursor = async {
            lease.subscribe_to_next_request().cancelled().await;
            lease.return_stream((), true);
        };
        let (first, second, ()) = tokio::join!(
            streams.take_stream(ticket, || false),
            streams.take_stream(ticket, || false),
            finish_cursor
        );
        assert!(matches!(
            (first, second),
            (Ok(StreamLookup::Found(..)), Err(_)) | (Err(_), Ok(StreamLookup::Found(..)))
        ));
    }
}
