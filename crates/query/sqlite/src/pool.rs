//! Idle connections, with their parsed schemas and prepared statements, within a memory budget.
//!
//! Most schemas belong to one throwaway branch, and their connections are used a few times. These are
//! closed first, then those of the tenants above an equal share, then the least recently used.
//!
//! Idle connections count towards the node's SQL memory but not their tenant's, because a refused
//! statement closes none.

use std::cmp::Reverse;

use pagefork_types::TenantId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::{Permit, connection::Connection, memory::MemoryBudget, pragma::PragmaSettings};

/// No tenant has this ID.
const POOL_TENANT_ID: TenantId = TenantId(u64::MAX);
/// Connections that are not established keep at most this fraction of the budget.
const PROBATION_BUDGET_DIVISOR: usize = 4;
/// One search chooses this fraction of the connections as the next ones to close.
const EVICTION_BATCH_DIVISOR: usize = 16;
/// A schema change discards a connection's statements. Beyond this many, parsing the schema again
/// costs less than preparing them again.
const MAX_DISCARDED_STATEMENT_COUNT: usize = 16;

/// Connections with equal keys are interchangeable.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct PoolKey {
    pub tenant_id: TenantId,
    pub engine_tag: u64,
    pub settings: PragmaSettings,
}

pub(crate) struct ConnectionPool {
    state: Mutex<PoolState>,
    max_bytes: usize,
}

#[derive(Default)]
struct PoolState {
    /// The most recently used is last. An empty list stays until the map would grow.
    entries: FxHashMap<PoolKey, Vec<PoolEntry>>,
    /// The next to close is last. One that has been taken since no longer matches an entry.
    eviction_candidates: Vec<(PoolKey, u64)>,
    next_sequence_number: u64,
    size_bytes: usize,
    probation_bytes: usize,
}

struct PoolEntry {
    connection: Box<Connection>,
    sequence_number: u64,
    permit: Permit,
    statement_count: usize,
    is_established: bool,
}

impl PoolState {
    fn remove_entry(
        &mut self,
        key: &PoolKey,
        is_match: impl Fn(&PoolEntry) -> bool,
    ) -> Option<Box<Connection>> {
        let entries = self.entries.get_mut(key)?;
        let entry = entries.remove(entries.iter().rposition(is_match)?);
        let size_bytes = entry.permit.get_amount();
        self.size_bytes -= size_bytes;
        self.probation_bytes -= if entry.is_established { 0 } else { size_bytes };
        Some(entry.connection)
    }

    fn find_eviction_candidates(&mut self, max_bytes: usize) {
        let entries = self
            .entries
            .iter()
            .flat_map(|(key, entries)| entries.iter().map(move |entry| (key, entry)));
        let mut entries: Vec<_> = entries.collect();
        let mut tenant_bytes = FxHashMap::<_, usize>::default();
        for (key, entry) in &entries {
            *tenant_bytes.entry(key.tenant_id).or_default() += entry.permit.get_amount();
        }
        let evicts_probation = self.probation_bytes > max_bytes / PROBATION_BUDGET_DIVISOR;
        let equal_share_bytes = max_bytes / tenant_bytes.len();
        entries.sort_by_cached_key(|(key, entry)| {
            let is_above_share = tenant_bytes[&key.tenant_id] > equal_share_bytes;
            (
                evicts_probation && !entry.is_established,
                is_above_share,
                Reverse(entry.sequence_number),
            )
        });
        let candidates = &entries[entries.len() - entries.len().div_ceil(EVICTION_BATCH_DIVISOR)..];
        self.eviction_candidates =
            candidates.iter().map(|&(key, entry)| (key.clone(), entry.sequence_number)).collect();
    }
}

impl ConnectionPool {
    pub fn new(max_bytes: usize) -> Self {
        Self { state: Mutex::default(), max_bytes }
    }

    pub fn get_size_bytes(&self) -> usize {
        self.state.lock().size_bytes
    }

    pub fn take_connection(&self, key: &PoolKey, changes_schema: bool) -> Option<Box<Connection>> {
        let connection = self.state.lock().remove_entry(key, |entry| {
            !changes_schema || entry.statement_count <= MAX_DISCARDED_STATEMENT_COUNT
        });
        connection
            .inspect(|connection| connection.prefetch_state())
            .filter(|connection| connection.get_context().memory.charge_bytes(0).is_ok())
    }

    pub fn add_connection(&self, key: PoolKey, connection: Box<Connection>, budget: &MemoryBudget) {
        let size_bytes = connection.get_size_bytes();
        // One large connection must not displace all others.
        if size_bytes > self.max_bytes / PROBATION_BUDGET_DIVISOR {
            return;
        }
        connection.get_context().memory.release_reservation();
        let Some(permit) = budget.acquire_spare_bytes(POOL_TENANT_ID, size_bytes) else { return };
        let (statement_count, is_established) =
            (connection.statements.get_count(), connection.is_established());
        // Declared before the guard, so that they are closed after it is released.
        let mut evicted_connections = Vec::new();
        let state = &mut *self.state.lock();
        let sequence_number = state.next_sequence_number;
        state.next_sequence_number += 1;
        state.size_bytes += size_bytes;
        state.probation_bytes += if is_established { 0 } else { size_bytes };
        let entry =
            PoolEntry { connection, sequence_number, permit, statement_count, is_established };
        if state.entries.len() == state.entries.capacity() {
            state.entries.retain(|_, entries| !entries.is_empty());
            state.entries.reserve(state.entries.len());
        }
        state.entries.entry(key).or_default().push(entry);
        while state.size_bytes > self.max_bytes {
            match state.eviction_candidates.pop() {
                Some((key, number)) => evicted_connections
                    .extend(state.remove_entry(&key, |entry| entry.sequence_number == number)),
                None => state.find_eviction_candidates(self.max_bytes),
            }
        }
    }
}
