//! Bounds the client connections of a node, before and after they authenticate.
//!
//! A new connection is always admitted. In a full table it displaces the oldest connection of the
//! owner that has the most, so a flood displaces only its own connections.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
};

use pagefork_scheduler::MemoryShare;
use pagefork_types::TenantId;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ConnectionOwner {
    Admin,
    Tenant(TenantId),
    /// All connections whose last request had no valid token, whatever their addresses.
    Unauthenticated,
}

pub struct ConnectionTable {
    max_count: usize,
    /// What each connection adds to `memory_share`.
    connection_bytes: usize,
    memory_share: Arc<MemoryShare>,
    state: Mutex<TableState>,
}

#[derive(Default)]
struct TableState {
    /// Each owner's connections by ID, so the oldest is first. No owner has none.
    connections: HashMap<ConnectionOwner, BTreeMap<u64, CancellationToken>>,
    owners_by_count: BTreeSet<(usize, ConnectionOwner)>,
    owners: HashMap<u64, ConnectionOwner>,
    next_id: u64,
}

impl TableState {
    fn add_entry(&mut self, id: u64, owner: ConnectionOwner, eviction: CancellationToken) {
        let connections = self.connections.entry(owner).or_default();
        self.owners_by_count.remove(&(connections.len(), owner));
        connections.insert(id, eviction);
        self.owners_by_count.insert((connections.len(), owner));
        self.owners.insert(id, owner);
    }

    fn remove_entry(&mut self, id: u64) -> Option<CancellationToken> {
        let owner = self.owners.remove(&id)?;
        let connections = self.connections.get_mut(&owner).expect("an owner has connections");
        self.owners_by_count.remove(&(connections.len(), owner));
        let eviction = connections.remove(&id);
        if connections.is_empty() {
            self.connections.remove(&owner);
        } else {
            self.owners_by_count.insert((connections.len(), owner));
        }
        eviction
    }
}

/// One connection, until it is dropped. A WebSocket takes over that of its HTTP connection.
pub struct ConnectionSlot {
    table: Arc<ConnectionTable>,
    id: u64,
    eviction: CancellationToken,
    owner: Mutex<ConnectionOwner>,
}

impl ConnectionTable {
    pub fn new(
        max_count: usize,
        connection_bytes: usize,
        memory_share: Arc<MemoryShare>,
    ) -> Arc<Self> {
        assert!(max_count > 0, "max_count must not be 0");
        Arc::new(Self { max_count, connection_bytes, memory_share, state: Mutex::default() })
    }

    pub fn add_connection(self: &Arc<Self>) -> Arc<ConnectionSlot> {
        self.add_slot(ConnectionOwner::Unauthenticated, CancellationToken::new())
    }

    /// Adds the connection that has `slot` in another table. Either table can then displace it.
    pub fn add_existing_connection(self: &Arc<Self>, slot: &ConnectionSlot) -> Arc<ConnectionSlot> {
        self.add_slot(slot.get_owner(), slot.eviction.clone())
    }

    fn add_slot(
        self: &Arc<Self>,
        owner: ConnectionOwner,
        eviction: CancellationToken,
    ) -> Arc<ConnectionSlot> {
        self.memory_share.add_allocated_bytes(self.connection_bytes);
        let mut state = self.state.lock();
        if state.owners.len() == self.max_count {
            let (_, owner) = state.owners_by_count.last().expect("a full table has an owner");
            let oldest_id =
                *state.connections[owner].keys().next().expect("an owner has connections");
            state.remove_entry(oldest_id).inspect(CancellationToken::cancel);
        }
        state.next_id += 1;
        let id = state.next_id;
        state.add_entry(id, owner, eviction.clone());
        Arc::new(ConnectionSlot { table: self.clone(), id, eviction, owner: owner.into() })
    }
}

impl ConnectionSlot {
    pub fn get_owner(&self) -> ConnectionOwner {
        *self.owner.lock()
    }

    pub fn set_owner(&self, owner: ConnectionOwner) {
        if std::mem::replace(&mut *self.owner.lock(), owner) == owner {
            return;
        }
        let mut state = self.table.state.lock();
        if let Some(eviction) = state.remove_entry(self.id) {
            state.add_entry(self.id, owner, eviction);
        }
    }

    /// Drops `serve`, and returns `None`, when the connection is displaced.
    pub async fn run_until_evicted<F: Future>(&self, serve: F) -> Option<F::Output> {
        self.eviction.run_until_cancelled(serve).await
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        self.table.state.lock().remove_entry(self.id);
        self.table.memory_share.remove_bytes(self.table.connection_bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn evict_only_connections_of_the_flood() {
        for flood_owner in [ConnectionOwner::Unauthenticated, ConnectionOwner::Tenant(TenantId(9))]
        {
            let table = ConnectionTable::new(100, 1, Arc::default());
            let connect = |owner| {
                let slot = table.add_connection();
                slot.set_owner(owner);
                slot
            };
            let tenant_slots: Vec<_> = (0..40)
                .map(|index| connect(ConnectionOwner::Tenant(TenantId(index % 2))))
                .collect();
            let flood_slots: Vec<_> = (0..1000).map(|_| connect(flood_owner)).collect();
            assert!(tenant_slots.iter().all(|slot| !slot.eviction.is_cancelled()));
            assert_eq!(
                flood_slots.iter().position(|slot| !slot.eviction.is_cancelled()),
                Some(940)
            );
            drop((tenant_slots, flood_slots));
            assert_eq!(table.memory_share.get_used_bytes(), 0);
            let state = table.state.lock();
            assert!(state.connections.is_empty() && state.owners_by_count.is_empty());
        }
    }
}
