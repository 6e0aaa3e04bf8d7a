//! Idle connections, with their parsed schemas and prepared statements. The least recently used
//! ones are closed to stay within a memory budget.

use std::collections::{BTreeMap, HashMap, VecDeque};

use pagefork_types::TenantId;
use parking_lot::Mutex;

use crate::{connection::Connection, pragma::PragmaSettings};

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
    /// By sequence number, so the least recently used is first.
    entries: BTreeMap<u64, PoolEntry>,
    /// Ascending and never empty.
    sequence_numbers: HashMap<PoolKey, VecDeque<u64>>,
    next_sequence_number: u64,
    size_bytes: usize,
}

struct PoolEntry {
    key: PoolKey,
    connection: Box<Connection>,
    size_bytes: usize,
}

impl PoolState {
    fn remove_entry(
        &mut self,
        key: &PoolKey,
        pop: fn(&mut VecDeque<u64>) -> Option<u64>,
    ) -> Option<Box<Connection>> {
        let sequence_numbers = self.sequence_numbers.get_mut(key)?;
        let entry = self.entries.remove(&pop(sequence_numbers)?)?;
        if sequence_numbers.is_empty() {
            self.sequence_numbers.remove(key);
        }
        self.size_bytes -= entry.size_bytes;
        Some(entry.connection)
    }
}

impl ConnectionPool {
    pub fn new(max_bytes: usize) -> Self {
        Self { state: Mutex::default(), max_bytes }
    }

    pub fn get_size_bytes(&self) -> usize {
        self.state.lock().size_bytes
    }

    pub fn take_connection(&self, key: &PoolKey) -> Option<Box<Connection>> {
        self.state.lock().remove_entry(key, VecDeque::pop_back)
    }

    pub fn add_connection(&self, key: PoolKey, connection: Box<Connection>) {
        let size_bytes = connection.get_size_bytes();
        // One large connection must not displace all others.
        if size_bytes > self.max_bytes / 4 {
            return;
        }
        // Declared before the guard, so that they are closed after it is released.
        let mut evicted_connections = Vec::new();
        let mut state = self.state.lock();
        let sequence_number = state.next_sequence_number;
        state.next_sequence_number += 1;
        state.size_bytes += size_bytes;
        state.sequence_numbers.entry(key.clone()).or_default().push_back(sequence_number);
        state.entries.insert(sequence_number, PoolEntry { key, connection, size_bytes });
        while state.size_bytes > self.max_bytes
            && let Some(key) = state.entries.first_key_value().map(|(_, entry)| entry.key.clone())
        {
            evicted_connections.push(state.remove_entry(&key, VecDeque::pop_front));
        }
    }
}
